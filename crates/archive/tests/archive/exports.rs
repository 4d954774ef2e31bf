//! D5: an export counts each credit once, whether the database or a history file has it. All fares cost the same.

use crate::files;
use crate::world::*;
use export::Remains;
use fastrand::Rng;
use fleet::{Completeness, Debt, DebtKind, Export, Network};
use parquet::column::reader::ColumnReader;
use parquet::data_type::{ByteArrayType, Int64Type};
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::Type;
use protocol::fixtures::address;
use protocol::{Address, Amount, ShardId};
use rayon::prelude::*;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tempfile::TempDir;

const FARE: u64 = 7;
/// It neither pays nor is paid.
pub const BEARER: u64 = WALLETS - 1;

/// A network's folder, with its exports.
pub struct Site {
    network: Network,
    folder: TempDir,
}

impl Site {
    pub fn of(world: &World) -> Self {
        let folder = TempDir::new().unwrap();
        fs::write(folder.path().join("genesis.json"), serde_json::to_vec(&*world.genesis).unwrap()).unwrap();
        let network = Network::open(folder.path()).unwrap();
        fs::create_dir(network.opening(SHARDS[0]).parent().unwrap()).unwrap();
        SHARDS.into_iter().for_each(|it| fs::write(network.opening(it), &world.openings[it.slot()]).unwrap());
        Self { network, folder }
    }

    fn work_out(&self, from: Option<&Path>, archives: &[&Books], bearer: Option<Address>) -> Export {
        let (from, archives) = (from.map(Into::into), archives.iter().map(|it| it.location.clone()).collect());
        let remains = Remains { from, archives, bearer, accepts_gaps: bearer.is_some(), ..Remains::default() };
        export::from_remains(&self.network, &remains, self.folder.path(), &|_| ()).unwrap()
    }

    /// A nightly one, in a folder of its own.
    pub fn base(&self, from: Option<&Path>, archives: &[&Books]) -> PathBuf {
        let folder = TempDir::new_in(&self.folder).unwrap().keep();
        self.work_out(from, archives, None).write(&folder, &|_| ()).unwrap();
        folder
    }

    /// From nothing else.
    pub fn of_record(&self, record: &Path) -> Export {
        self.with_record(Remains::default(), record)
    }

    /// After the disaster.
    pub fn last_of_record(&self, from: &Path, record: &Path) -> Export {
        let (from, bearer) = (Some(from.into()), Some(address(BEARER)));
        self.with_record(Remains { from, bearer, accepts_gaps: true, ..Remains::default() }, record)
    }

    fn with_record(&self, remains: Remains, record: &Path) -> Export {
        self.attempt(remains, &[record.into()]).unwrap()
    }

    /// As the command does it.
    pub fn attempt(&self, mut remains: Remains, records: &[PathBuf]) -> Result<Export, String> {
        let scratch = TempDir::new_in(&self.folder).unwrap();
        let added = remains.add_needed_records(records, &self.network, scratch.path(), &|_| ());
        let export = added.and_then(|_| export::from_remains(&self.network, &remains, scratch.path(), &|_| ()));
        export.map_err(|why| format!("{why:#}"))
    }

    /// After the disaster.
    pub fn last(&self, from: Option<&Path>, archives: &[&Books]) -> Export {
        self.work_out(from, archives, Some(address(BEARER)))
    }
}

/// Two archives with the same blocks and the same gaps. One moves its rows to files.
pub struct Twins {
    pub plain: Books,
    pub filed: Books,
    folder: TempDir,
}

impl Twins {
    pub fn of(world: &World) -> Self {
        Self { plain: Books::new(world), filed: Books::new(world), folder: TempDir::new().unwrap() }
    }

    pub fn catch_up(&mut self, world: &World, shards: &[ShardId]) {
        [&mut self.plain, &mut self.filed].into_iter().for_each(|it| it.catch_up(world, shards.iter().copied()));
    }

    /// No gap ends in the middle of some moves, nor where the archive is.
    pub fn skip(&mut self, world: &World, shard: ShardId) {
        assert_eq!(self.plain.skip(world, shard).is_ok(), self.filed.skip(world, shard).is_ok());
    }

    /// Only a partition with a transfer is closed.
    pub fn file(&mut self, world: &mut World) {
        world.pay(0, 0, 1, "");
        self.catch_up(world, &SHARDS);
        files::export(&self.filed, self.folder.path(), 100).unwrap();
    }

    /// As they were written before credits kept their places.
    fn drop_places(&self) {
        for path in files::files(&self.folder, "credits") {
            let bytes = first_columns(&path, 23);
            fs::write(&path, &bytes).unwrap();
            let first: u64 = path.file_name().unwrap().to_str().unwrap()[..6].parse().unwrap();
            self.filed.harm().list_credits(first, &bytes);
        }
    }
}

fn first_columns(path: &Path, count: usize) -> Vec<u8> {
    let reader = SerializedFileReader::new(fs::File::open(path).unwrap()).unwrap();
    let fields = reader.metadata().file_metadata().schema().get_fields()[..count].to_vec();
    let schema = Arc::new(Type::group_type_builder("credits").with_fields(fields).build().unwrap());
    let mut writer = SerializedFileWriter::new(Vec::new(), schema, Arc::default()).unwrap();
    for from in (0..reader.num_row_groups()).map(|it| reader.get_row_group(it).unwrap()) {
        let (mut group, rows) = (writer.next_row_group().unwrap(), from.metadata().num_rows() as usize);
        for index in 0..count {
            let (mut column, mut numbers, mut bytes) = (group.next_column().unwrap().unwrap(), vec![], vec![]);
            let copied = match from.get_column_reader(index).unwrap() {
                ColumnReader::Int64ColumnReader(mut it) => it
                    .read_records(rows, None, None, &mut numbers)
                    .and_then(|_| column.typed::<Int64Type>().write_batch(&numbers, None, None)),
                ColumnReader::ByteArrayColumnReader(mut it) => it
                    .read_records(rows, None, None, &mut bytes)
                    .and_then(|_| column.typed::<ByteArrayType>().write_batch(&bytes, None, None)),
                _ => unreachable!("the files have no other type"),
            };
            copied.and_then(|_| column.close()).unwrap();
        }
        group.close().unwrap();
    }
    writer.into_inner().unwrap()
}

fn balance(export: &Export, wallet: u64) -> u64 {
    export.balances.iter().find(|it| it.0 == address(wallet)).map_or(0, |it| it.1.0)
}

fn debts_of(export: &Export, kind: DebtKind) -> Vec<&Debt> {
    export.claims.debts.iter().filter(|it| it.kind == kind).collect()
}

/// Riders pay three shops, which open with nothing. Streams stall, and the archives lose blocks at random.
struct Story {
    world: World,
    site: Site,
    archives: [Twins; 2],
    base: PathBuf,
}

const SHOPS: std::ops::Range<u64> = WALLETS..WALLETS + 3;

impl Story {
    fn of(seed: u64, has_moves: bool) -> Self {
        Self::with_first(Twins::of, seed, has_moves)
    }

    fn with_first(first: impl Fn(&World) -> Twins, seed: u64, has_moves: bool) -> Self {
        let (mut rng, mut world) = (Rng::with_seed(seed), World::new());
        let (site, mut archives) = (Site::of(&world), [first(&world), Twins::of(&world)]);
        let (base_step, mut base, mut whole) = (rng.usize(..30), None, Books::new(&world));
        for step in 0..60 {
            let (shard, twins) = (SHARDS[rng.usize(..3)], &mut archives[rng.usize(..2)]);
            match rng.u8(..20) {
                0..7 => drop(world.pay(rng.u64(..BEARER), rng.u64(SHOPS), FARE, "")),
                7..10 => world.deliver_only(|from, _| from == shard),
                10..13 => twins.catch_up(&world, &[shard]),
                13..17 => twins.skip(&world, shard),
                17 => twins.file(&mut world),
                18 if has_moves => {
                    let shop = rng.u64(SHOPS);
                    if world.holder(shop) != Some(shard) {
                        world.move_to(shop, shard);
                    }
                }
                _ => world.live(Duration::from_secs(30)),
            }
            if step == base_step {
                whole.catch_up(&world, SHARDS);
                base = Some(site.base(None, &[&whole]));
            }
        }
        world.deliver();
        archives.iter_mut().for_each(|it| it.file(&mut world));
        Self { world, site, archives, base: base.unwrap() }
    }

    /// From one archive and from two, and with and without a base: the export without files, and the one with them.
    fn exports(&self) -> impl Iterator<Item = (String, [Export; 2])> {
        let sets = [&self.archives[..1], &self.archives[..]];
        sets.into_iter().flat_map(|it| [(it, None), (it, Some(&*self.base))]).map(|(set, from)| {
            let (plain, filed): (Vec<_>, Vec<_>) = set.iter().map(|it| (&it.plain, &it.filed)).unzip();
            (format!("{} archives from {from:?}", set.len()), [plain, filed].map(|it| self.site.last(from, &it)))
        })
    }
}

#[test]
fn exports_with_and_without_history_files_are_equal() {
    let kept = (0..24).into_par_iter().map(|seed| {
        let (story, mut kept) = (Story::of(seed, seed % 2 == 1), 0);
        for (case, [plain, filed]) in story.exports() {
            assert_eq!(filed.balances, plain.balances, "seed {seed}, {case}");
            assert_eq!(filed.claims.debts, plain.claims.debts, "seed {seed}, {case}");
            for shop in SHOPS {
                assert!(balance(&filed, shop) <= story.world.balance(shop).0, "seed {seed}, {case}");
            }
            kept += debts_of(&filed, DebtKind::CreditWithoutDebit).len();
        }
        kept
    });
    assert!(kept.sum::<usize>() > 100, "the gaps must hide some debits");
}

/// The fare's block is counted. Its payee moves while it is on its way, and the block that sends it on is in a gap.
#[test]
fn a_credit_that_a_gap_sent_on_and_that_only_a_history_file_shows_counts_once() {
    let mut world = World::new();
    let ([a, b, c], [rider, shop, _]) = (SHARDS, SHARDS.map(|it| world.wallet_in(it)));
    let (site, mut archive) = (Site::of(&world), Twins::of(&world));
    world.deliver();
    world.pay(rider, shop, FARE, "");
    assert!(world.order_move(shop, c));
    world.deliver_only(|from, to| (from, to) != (a, b));
    assert_eq!((world.holder(shop), world.balance(shop).0), (Some(c), OPENING));
    archive.catch_up(&world, &SHARDS);
    world.deliver_until(|_, _| true, |directory| directory.shard_of(&address(shop)) == c);
    (0..3).for_each(|_| world.deliver());
    [&mut archive.plain, &mut archive.filed].into_iter().for_each(|it| it.skip(&world, b).unwrap());
    archive.file(&mut world);
    assert!(!files::files(&archive.folder, "credits").is_empty());
    for books in [&archive.plain, &archive.filed] {
        let export = site.last(None, &[books]);
        assert_eq!((balance(&export, shop), debts_of(&export, DebtKind::CreditSentOn).len()), (OPENING + FARE, 1));
    }
}

/// B's gap is filled by the second archive, and C's is not. One fare lands before the base. The next is paid just after it,
/// and lands after both gaps.
#[test]
fn a_landing_that_the_base_has_judged_stands_for_no_later_fare() {
    let mut world = World::new();
    let ([a, b, c], [shop, rider, other]) = (SHARDS, SHARDS.map(|it| world.wallet_in(it)));
    let (site, mut first, mut second) = (Site::of(&world), Twins::of(&world), Books::new(&world));
    world.live(DAY / 24);
    first.catch_up(&world, &SHARDS);
    world.pay(rider, shop, FARE, "");
    world.deliver();
    second.catch_up(&world, [a, b]);
    let base = site.base(None, &[&second]);
    world.pay(rider, shop, FARE, "");
    second.catch_up(&world, [a, b]);
    first.skip(&world, b);
    world.pay(other, other, 1, "");
    world.live(DAY / 24);
    first.skip(&world, c);
    world.deliver();
    first.file(&mut world);
    assert!(!files::files(&first.folder, "credits").is_empty());
    assert_eq!(balance(&site.last(Some(&base), &[&first.filed, &second]), shop), OPENING + 2 * FARE);
}

#[test]
fn credits_without_a_place_in_older_files_are_listed_and_never_guessed() {
    let listed = (100..116).into_par_iter().map(|seed| {
        let (story, mut listed) = (Story::of(seed, false), 0);
        story.archives.iter().for_each(Twins::drop_places);
        for (case, [plain, filed]) in story.exports() {
            let unplaced = debts_of(&filed, DebtKind::CreditUnplaced);
            for shop in SHOPS {
                let rows = unplaced.iter().filter(|it| (it.payee, it.amount) == (Some(address(shop)), Amount(FARE)));
                let (has, due) = (balance(&filed, shop), balance(&plain, shop));
                assert!((has..=has + FARE * rows.count() as u64).contains(&due), "seed {seed}, {case}");
            }
            let kept = debts_of(&plain, DebtKind::CreditWithoutDebit);
            assert!(debts_of(&filed, DebtKind::CreditWithoutDebit).iter().all(|it| kept.contains(it)));
            assert!(unplaced.is_empty() || filed.cut.completeness == Completeness::Final);
            listed += unplaced.len();
        }
        listed
    });
    assert!(listed.sum::<usize>() > 100, "the gaps must hide some debits");
}

/// With a fare in a gap of its first archive, whose older files have the credit.
fn with_a_fare_in_a_gap() -> (World, Site, Twins, u64) {
    let mut world = World::new();
    let (site, mut first, [shop, rider, _]) =
        (Site::of(&world), Twins::of(&world), SHARDS.map(|it| world.wallet_in(it)));
    world.pay(rider, shop, FARE, "");
    world.deliver();
    first.skip(&world, SHARDS[1]);
    first.file(&mut world);
    first.drop_places();
    (world, site, first, shop)
}

#[test]
fn a_credit_without_a_place_is_not_listed_if_another_source_places_it_or_has_its_debit() {
    let (world, site, first, shop) = with_a_fare_in_a_gap();
    let judged = |others: &[&Books]| {
        let export = site.last(None, &[&[&first.filed], others].concat());
        (balance(&export, shop) - OPENING, debts_of(&export, DebtKind::CreditUnplaced).len())
    };
    assert_eq!(judged(&[]), (0, 1));
    assert_eq!(judged(&[&first.filed]), (0, 1));
    for shard in &SHARDS[..2] {
        let mut second = Books::new(&world);
        second.catch_up(&world, [*shard]);
        assert_eq!(judged(&[&second]), (FARE, 0), "with shard {shard}");
    }
}

#[test]
fn a_merge_gives_no_place_to_the_credits_of_older_files() {
    let (mut world, site, mut first, shop) = with_a_fare_in_a_gap();
    (1..16).for_each(|_| first.file(&mut world));
    assert_eq!(files::files(&first.folder, "credits").len(), 1);
    let export = site.last(None, &[&first.filed]);
    assert_eq!((balance(&export, shop), debts_of(&export, DebtKind::CreditUnplaced).len()), (OPENING, 1));
}
