//! History that is deleted is said to be, and all that is kept is answered as before: in use, and after a rebuild.

use crate::exports::Site;
use crate::files;
use crate::operations::{OFFICE, debit, hold, operate};
use crate::world::*;
use client::ReadToken;
use fastrand::Rng;
use protocol::fixtures::address;
use protocol::{Action, Height, OperationId, Receipt, ShardId, Time, Verified};
use rayon::prelude::*;
use ridgeline_archive::record::{Entry, Record, Writer};
use ridgeline_archive::*;
use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::time::Duration;
use tempfile::TempDir;

const KEPT: Duration = Duration::from_secs(8 * 86_400);
const RETIRING: ShardId = SHARDS[2];

/// A network, an archive that keeps all, and one that may delete.
struct Years {
    world: World,
    whole: Books,
    live: Books,
    writer: Writer,
    folder: TempDir,
    random: Rng,
    receipts: Vec<Verified<Receipt>>,
    holds: Vec<(u64, OperationId)>,
    /// Their buckets have moved between two snapshots of one day.
    restless: BTreeSet<u64>,
}

impl Years {
    fn new(seed: u64, has_store: bool) -> Self {
        let (world, folder) = (World::new(), TempDir::new().unwrap());
        let store = folder.path().join("store");
        let store = store.to_str().filter(|_| has_store);
        let writer = Writer::open(&folder.path().join("record"), store, world.genesis.network).unwrap().unwrap();
        SHARDS.into_iter().for_each(|shard| writer.begin(&world.opening(shard)).unwrap());
        let ((whole, live), (receipts, holds, restless)) =
            ((Books::new(&world), Books::new(&world)), Default::default());
        Self { world, whole, live, writer, folder, random: Rng::with_seed(seed), receipts, holds, restless }
    }

    fn running(&self) -> Vec<ShardId> {
        SHARDS.into_iter().filter(|&it| self.writer.tip(it).is_some_and(|tip| !tip.has_ended)).collect()
    }

    fn trade(&mut self) {
        // The last wallets never pay, and are never paid.
        for _ in 0..self.random.u32(1..4) {
            let [payer, payee] = [(); 2].map(|()| self.random.u64(..WALLETS - 2));
            self.receipts.push(self.world.pay(payer, payee, if self.random.bool() { 3 } else { 9_999 }, "a"));
        }
        match self.random.choice(self.holds.clone()).filter(|_| self.random.bool()) {
            Some((payer, id)) => {
                _ = operate(&mut self.world, payer, OFFICE, debit(Some(id), self.random.bool(), &[(0, 1, "a")]))
            }
            None if self.holds.len() < 9 => {
                let payer = self.random.u64(..WALLETS - 2);
                self.holds.push((payer, hold(&mut self.world, payer, 25 * DAY, "")));
            }
            None => {}
        }
    }

    /// The snapshots are of different moments, with credits on their way and a move between them.
    fn live_a_day(&mut self, number: u32) {
        self.world.deliver();
        let mut shards = self.running();
        self.random.shuffle(&mut shards);
        for &shard in &shards {
            self.trade();
            self.writer.record().keep_snapshot(self.world.chain(shard)).unwrap();
            let (wallet, to) = (self.random.u64(..3), SHARDS[self.random.usize(..2)]);
            if self.random.u32(..3) == 0 && self.world.holder(wallet) != Some(to) {
                self.world.move_to(wallet, to);
                self.restless.insert(wallet);
            }
        }
        self.world.deliver();
        self.trade();
        self.world.deliver();
        if number == 2 {
            assert!(self.world.order(Action::Drain { shard: RETIRING }));
            self.world.deliver_until(|_, _| true, |directory| directory.placement.count_of(RETIRING) == 0);
            self.world.deliver();
            assert!(self.world.order(Action::Retire { shard: RETIRING }));
            self.world.deliver_until(|_, _| true, |directory| directory.is_retired(RETIRING));
            self.world.deliver();
        }
        self.pass(day(FIRST_DAY).start + DAY * (number + 1) + Duration::from_secs(60));
    }

    fn pass(&mut self, until: Time) {
        self.world.pass(until.since(self.world.time));
        for shard in self.running() {
            while let Some(run) = self.world.run_after(shard, self.writer.tip(shard).unwrap().id.height, 200) {
                self.writer.append(shard, &Entry::Blocks { warrants: Vec::new(), run });
            }
            for books in [&mut self.whole, &mut self.live] {
                books.catch_up(&self.world, [shard]);
                Indexer::retire(&books.database, self.world.directory(), shard, IfMissing::Wait, calendar::now())
                    .unwrap();
            }
            if self.world.directory().is_retired(shard) {
                self.writer.append(shard, &Entry::End(self.world.directory().clone().into()));
            }
        }
        self.writer.seal().and_then(|()| self.writer.store()).unwrap();
    }

    fn tidy(&self, span: Duration, confirmed: Option<Time>, exports: bool) -> Result<(), Error> {
        let (path, retention) =
            (self.folder.path().join("files"), Retention::new(&self.world.genesis, span, confirmed)?);
        files::export(&self.live, &path, if exports { 99 } else { 0 })?;
        drop(files::wait_for(&self.live, &path, DAY)?);
        let keeping = Keeping { retention: Some(retention), ..Keeping::default() };
        let housekeeper =
            || Housekeeper::new(self.live.database.clone(), self.world.genesis.clone(), keeping.clone(), None);
        let housekeeper = (0..1000).find_map(|_| housekeeper().ok()).unwrap();
        for _ in 0..2 {
            housekeeper.delete_old(self.writer.record(), &|_| true)?;
            self.writer.store()?;
        }
        while housekeeper.merge(&|_| true)? {}
        Ok(())
    }

    fn rebuilt(&self, since: Option<Time>) -> Books {
        let location = Location::Local(TempDir::new_in(&self.folder).unwrap().keep().join("archive.index"));
        let (genesis, record, show): (_, _, Show) = (&self.world.genesis, self.writer.record(), &|_, _, _| ());
        let folders = Folders { genesis, record, location: &location, files: None };
        let index = since.map_or_else(|| folders.open_index(show), |time| folders.begin_index_since(time, show));
        catch_up(folders, index.unwrap(), show).unwrap();
        Books::at(location, &self.world)
    }

    /// Holds every answer to that of the archive that has all, and returns them.
    fn answers(&self, books: &Books, before: Time) -> Vec<String> {
        let (none, deleted, mut all) = (ReadToken::default(), Error::Deleted { before }, Vec::new());
        let (archive, whole) = (&books.archive, &self.whole.archive);
        for wallet in 0..WALLETS {
            let (account, kept, full) =
                (address(wallet), books.history(wallet, &none).unwrap(), self.whole.history(wallet, &none).unwrap());
            let (gone, rest) = full.split_at(full.len() - kept.len());
            assert!(gone.iter().all(|it| it.time() < before));
            for (kept, full) in kept.iter().zip(rest) {
                assert!(
                    kept == full
                        || (kept.time() < before && *kept == Movement { origin: Origin::Lost, ..full.clone() })
                );
            }
            archive.token_of_movements(account, &kept).unwrap();
            let page = archive.feed(account, Cursor::START, 999).unwrap();
            assert_eq!((&page.items, page.freshness.whole_since), (&kept, Some(before)));
            for old in gone.iter().map(|it| it.cursor).chain([Cursor::before(Time(before.0 - 1))]) {
                assert_eq!(archive.feed(account, old, 9), Err(Error::OldCursor { before }));
                assert_eq!(archive.history(account, old, 9, &none), Err(Error::OldCursor { before }));
            }
            let since = |archive: &Archive| archive.feed(account, Cursor::before(before), 999).unwrap().items;
            assert_eq!(since(archive), since(whole));
            let search = |archive: &Archive| {
                archive.by_reference(account, &"a".parse().unwrap(), Cursor::END, 999, &none).unwrap()
            };
            let (found, full_list) = (search(archive), search(whole).items);
            assert!(full_list.iter().all(|it| it.time < before || found.items.contains(it)));
            all.push(format!("{kept:?} {:?}", (found.items, found.freshness.whole_since)));

            for start in (0..).map(|it| day(FIRST_DAY).start + DAY * it).take_while(|&it| it + DAY < self.world.time) {
                let date = &calendar::show(start)[..10];
                match books.statement(wallet, date) {
                    refusal if start < before => assert_eq!(refusal, Err(deleted.clone())),
                    // No snapshot has its bucket, so the archive has never seen this balance.
                    Ok(lines)
                        if kept.is_empty() && self.restless.contains(&wallet) && lines[0].ends_with("g,,,,,,,") =>
                    {
                        assert_eq!(books.money(wallet, date).unwrap(), ["opening,,,", "so far,0,0,"])
                    }
                    lines => assert_eq!(lines, self.whole.statement(wallet, date)),
                }
            }
        }
        for receipt in &self.receipts {
            let (id, absence) = (receipt.settlement.id, Absence::Expired(receipt.transfer.expiry));
            let found = archive.transfer(id, absence.clone(), &none);
            match &found {
                Ok(Some(archived)) => {
                    assert_eq!(archive.receipt(archived).unwrap().0.settlement, receipt.settlement);
                    let (at, until) = (archived.settlement.position, archive.progress().unwrap());
                    let proof =
                        |it: &Archive| it.prove_block(at.shard, at.height, until[usize::from(at.shard.0)].height);
                    assert_eq!(proof(archive), proof(whole));
                }
                other => assert!(*other == Err(deleted.clone()) && receipt.anchor.header().time < before, "{other:?}"),
            }
            all.push(format!("{found:?}"));
        }
        for expiry in self.receipts.iter().map(|it| it.transfer.expiry) {
            let never_sent = |it: &Archive| it.transfer(protocol::TransferId([7; 32]), Absence::Expired(expiry), &none);
            assert_eq!(never_sent(whole), Ok(None));
            assert_eq!(
                never_sent(archive),
                if expiry < before + protocol::MAX_LIFETIME + protocol::GRACE {
                    Err(deleted.clone())
                } else {
                    Ok(None)
                }
            );
        }
        for &(wallet, id) in &self.holds {
            let state = |it: &Archive| {
                it.authorization(address(wallet), id, &none).map(|it| it.map(|it| (it.record, it.is_open)))
            };
            let (kept, full) = (state(archive), state(whole));
            let may_be_gone = self.restless.contains(&wallet) || !matches!(full, Ok(Some((_, true))));
            assert!(
                kept == full
                    || (may_be_gone && (kept == Err(deleted.clone()) || matches!(kept, Err(Error::Behind { .. })))),
                "{kept:?} {full:?}"
            );
            all.push(format!("{:?}", kept.ok()));
        }

        assert_eq!(archive.events(&EventCursor::Start, 9, false).err(), Some(Error::OldCursor { before }));
        let (kept, full) = (events(archive), events(whole));
        assert!(kept.iter().all(|it| full.contains(it)) && full.iter().all(|it| it.time < before || kept.contains(it)));
        all.extend(BTreeSet::from_iter(kept.iter().map(|it| format!("{it:?}"))));
        all
    }

    fn count(&self, folder: &str) -> usize {
        fn count(path: &Path) -> usize {
            fs::read_dir(path).map_or(usize::from(path.exists()), |all| all.map(|it| count(&it.unwrap().path())).sum())
        }
        ["record", "store", "files"].iter().map(|it| count(&self.folder.path().join(it).join(folder))).sum()
    }
}

/// Only its first page accepts gaps.
fn events(archive: &Archive) -> Vec<ArchivedTransfer> {
    let mut page = archive.events(&EventCursor::Start, 9, true).unwrap();
    let mut all = page.items;
    while page.has_more {
        page = archive.events(&page.next, 9, false).unwrap();
        all.append(&mut page.items);
    }
    all
}

#[test]
fn what_is_kept_is_answered_as_before_and_alike_after_a_rebuild_and_the_rest_is_said_to_be_deleted() {
    (0..4).into_par_iter().for_each(|seed| {
        let mut years = Years::new(seed, seed % 2 == 1);
        for number in 0..15 {
            years.live_a_day(number);
            years.tidy(KEPT, None, seed < 3 || number == 14).unwrap();
            if [8, 10, 14].contains(&number) {
                let before = day(FIRST_DAY).start + DAY * (number + 1) - KEPT;
                assert_eq!(
                    years.answers(&years.live, before),
                    years.answers(&years.rebuilt(None), before),
                    "seed {seed}"
                );
            }
        }
        // Two shards have one for each day since the base, and the retired one has its last.
        assert_eq!(["segments", "snapshots", "files"].map(|it| years.count(it)), [9, 2 * 9 + 1, 1]);
        assert_eq!(years.count("debits"), 9, "seed {seed}");
        let (rows, all_rows) = (years.live.count(Kept::Subtrees), years.whole.count(Kept::Subtrees));
        assert!(rows < all_rows * 2 / 3, "{rows} of {all_rows}");
        years
            .writer
            .record()
            .scrub(|path, verdict| verdict.map(|_| true).unwrap_or_else(|why| panic!("{path:?}: {why}")))
            .unwrap();

        let exported = Site::of(&years.world).of_record(&years.folder.path().join("record"));
        let balances = (0..WALLETS).map(|it| (address(it), years.world.balance(it)));
        assert_eq!(BTreeSet::from_iter(exported.balances), balances.collect());
    });
}

#[test]
fn an_index_may_begin_at_any_day_of_a_record_that_keeps_all() {
    let mut years = Years::new(9, false);
    (0..6).for_each(|number| years.live_a_day(number));
    let since = day(FIRST_DAY).start + 4 * DAY;
    years.answers(&years.rebuilt(Some(since)), since);
    assert_eq!(events(&years.rebuilt(None).archive).len(), events(&years.whole.archive).len());
}

#[test]
fn a_mistyped_span_or_clocks_that_jump_delete_nothing_until_that_is_confirmed() {
    let real = World::founded(|genesis| genesis.derived_keys = false).genesis;
    assert_eq!([30, 401, 402].map(|days| Retention::new(&real, days * DAY, None).is_ok()), [false, false, true]);
    assert!(Retention::new(&real, 500 * DAY, Some(calendar::now() - 400 * DAY)).is_err());

    let mut years = Years::new(5, false);
    (0..2).for_each(|number| years.live_a_day(number));
    let is_whole =
        |years: &Years| years.writer.record().base() == Ok(None) && years.live.statement(0, FIRST_DAY).is_ok();
    // Our own clock is years ahead of the shards'.
    assert!(years.tidy(KEPT, None, true).is_ok() && is_whole(&years));
    years.pass(years.world.time + 100 * DAY);
    for confirmed in [None, Some(day(SECOND_DAY).start)] {
        let refusal = years.tidy(KEPT, confirmed, true).unwrap_err().to_string();
        assert!(refusal.contains("--confirm-delete 2020-06-03") && is_whole(&years), "{refusal}");
    }
    years.tidy(KEPT, Some(day("2020-06-03").start), true).unwrap();
    assert_eq!(years.live.statement(0, FIRST_DAY), Err(Error::Deleted { before: day("2020-06-03").start }));
}

#[test]
fn an_old_copy_of_the_index_is_made_again_and_a_lost_or_damaged_base_is_named() {
    let mut years = Years::new(6, false);
    years.live_a_day(0);
    let location = Location::Local(years.folder.path().join("old.index"));
    Books::at(location.clone(), &years.world).catch_up(&years.world, SHARDS);
    (1..12).for_each(|number| years.live_a_day(number));
    years.tidy(KEPT, None, true).unwrap();
    let (genesis, record, show): (_, &Record, Show) = (&years.world.genesis, years.writer.record(), &|_, _, _| ());
    let folders = Folders { genesis, record, location: &location, files: None };
    let index = || catch_up(folders, folders.open_index(show)?, show);
    assert!(matches!(index(), Err(Error::Corrupt(_))));
    index().unwrap();
    years.answers(&Books::at(location.clone(), &years.world), day(FIRST_DAY).start + 4 * DAY);

    let damaged = || {
        let mut found = Vec::new();
        let note = |path, verdict: Result<_, _>| {
            found.extend(verdict.is_err().then_some(path));
            true
        };
        record.scrub(note).map(|()| found.len()).unwrap()
    };
    let snapshots = fs::read_dir(years.folder.path().join("record/snapshots/0")).unwrap();
    let (oldest, aside) = (snapshots.map(|it| it.unwrap().path()).min().unwrap(), years.folder.path().join("aside"));
    assert_eq!(
        [(&oldest, &aside), (&aside, &oldest)].map(|(from, to)| fs::rename(from, to).map(|()| damaged()).unwrap()),
        [1, 0]
    );

    let base = fs::read_dir(years.folder.path().join("record/files")).unwrap().next().unwrap().unwrap().path();
    fs::write(&base, &fs::read(&base).unwrap()[1..]).unwrap();
    assert!(matches!(folders.give_up_index().and_then(|()| index()), Err(Error::File { path, .. }) if path == base));
    fs::remove_file(&base).unwrap();
    assert!(matches!(index(), Err(Error::File { why, .. }) if why == "it is missing"));
}

#[test]
fn no_file_that_is_deleted_during_a_scrub_is_called_lost_and_a_store_can_be_added_afterwards() {
    let mut years = Years::new(8, false);
    (0..12).for_each(|number| years.live_a_day(number));
    let deleted = std::cell::OnceCell::new();
    let delete = |path, verdict: Result<u64, String>| {
        deleted.get_or_init(|| years.tidy(KEPT, None, true).unwrap());
        verdict.map(|_| true).unwrap_or_else(|why| panic!("{path:?}: {why}"))
    };
    years.writer.record().scrub(delete).unwrap();

    let Years { writer, folder, world, .. } = years;
    let (base, store) = (writer.record().base().unwrap().unwrap(), folder.path().join("store"));
    drop(writer);
    let open = || Writer::open(&folder.path().join("record"), store.to_str(), world.genesis.network).unwrap();
    std::iter::repeat_with(open).flatten().next().unwrap().store().unwrap();
    let stored = Record::open(&store, world.genesis.network).unwrap();
    assert_eq!((stored.sealed(), stored.base()), (Ok(Some(base.segment..=11)), Ok(Some(base))));
}

#[test]
fn a_copy_that_is_made_while_a_day_is_deleted_begins_at_the_next() {
    // The first deletion leaves the copy without any base.
    for (days, limit, old) in [(9, Some(KEPT), "segments"), (11, None, "segments"), (11, None, "")] {
        let mut years = Years::new(5, false);
        let [folder, backup] = ["record", "backup"].map(|it| years.folder.path().join(it));
        let take = |name: &str| {
            fs::create_dir_all(backup.join(name)).unwrap();
            folder.join(name).exists().then(|| crate::record::copy(&folder.join(name), &backup.join(name)));
        };
        for number in 0..days {
            years.tidy(KEPT, None, true).unwrap();
            years.live_a_day(number);
        }
        ["files", old].into_iter().filter(|it| !it.is_empty()).for_each(take);
        years.tidy(KEPT, None, true).unwrap();
        ["segments", "snapshots"].into_iter().for_each(take);

        let exported = crate::exports::Site::of(&years.world).of_record(&backup).balances;
        assert!((0..WALLETS).all(|it| exported.contains(&(protocol::fixtures::address(it), years.world.balance(it)))));

        years.writer = Writer::open_copy_too(&backup, None, &years.world.genesis, limit).unwrap().unwrap();
        let (rebuilt, since) = (years.rebuilt(None), day(FIRST_DAY).start + DAY * days - KEPT);
        let (kept, all) = (events(&rebuilt.archive), events(&years.whole.archive));
        assert!(kept.iter().all(|it| all.contains(it)) && all.iter().all(|it| it.time < since || kept.contains(it)));
        assert_eq!(crate::record::damaged(&years.world, &backup), [] as [&Path; 0]);
    }
}

#[test]
fn an_export_counts_no_deleted_block_as_an_empty_one() {
    let mut years = Years::new(7, false);
    (0..11).for_each(|number| years.live_a_day(number));
    years.tidy(KEPT, None, true).unwrap();
    let replay = years.live.archive.clone().replay().unwrap();
    assert!(SHARDS.into_iter().all(|shard| replay.reach(shard, Height(0)).unwrap().is_none()));
}

#[test]
fn a_cursor_that_has_all_of_a_retired_shards_events_is_never_too_old() {
    let mut years = Years::new(3, false);
    (0..12).for_each(|number| years.live_a_day(number));
    years.tidy(KEPT, None, true).unwrap();
    let last = years.world.directory().retirement(RETIRING).unwrap().history.height;
    for books in [&years.live, &years.rebuilt(None)] {
        let EventCursor::After { network, mut heights } =
            books.archive.events(&EventCursor::Now, 9, false).unwrap().next
        else {
            panic!("a page ends at some heights")
        };
        assert!(last < heights[2], "this archive has idle blocks that another may lack");
        for (height, is_too_old) in [(last, false), (Height(last.0 - 1), true)] {
            heights[2] = height;
            let page = books.archive.events(&EventCursor::After { network, heights: heights.clone() }, 9, false);
            assert_eq!(matches!(page, Err(Error::OldCursor { .. })), is_too_old, "{:?}", page.err());
        }
    }
}

#[test]
fn a_lost_segment_brings_no_deletion_nearer() {
    let mut years = Years::new(7, false);
    (0..12).for_each(|number| years.live_a_day(number));
    let (record, genesis) = (years.writer.record(), &years.world.genesis);
    let first_kept = || record.base_before(genesis, day(FIRST_DAY).start + DAY * 4).ok()?.map(|it| it.segment);
    let right = first_kept().unwrap();
    let inside = |folder: &Path| Vec::from_iter(fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()));
    let mut segments =
        Vec::from_iter(inside(&years.folder.path().join("record/segments")).iter().flat_map(|it| inside(it)));
    segments.retain(|it| it.extension().is_some_and(|it| it == "segment"));
    assert!(right > 0 && segments.len() >= 12, "{right}: {segments:?}");
    for path in segments {
        let whole = fs::read(&path).unwrap();
        let mut flipped = whole.clone();
        flipped[20] ^= 1;
        fs::write(&path, flipped).unwrap();
        assert!(first_kept().is_none_or(|it| (right - 1..=right).contains(&it)), "{path:?} is damaged");
        fs::remove_file(&path).unwrap();
        assert!(first_kept().is_none_or(|it| (right - 1..=right).contains(&it)), "{path:?} is missing");
        fs::write(&path, whole).unwrap();
    }
}

#[test]
fn the_loss_of_the_oldest_kept_segments_leads_no_base_and_no_reader_into_what_is_deleted() {
    let mut years = Years::new(7, false);
    (0..12).for_each(|number| years.live_a_day(number));
    let (record, genesis) = (years.writer.record(), &years.world.genesis);
    let base_of = |days: u32| record.base_before(genesis, day(FIRST_DAY).start + DAY * days).unwrap().unwrap();
    let (old, next) = (base_of(6), base_of(7));
    assert!(record.declare(&old).and_then(|()| record.delete_before(&old, &|| Ok(()))).unwrap());
    for lost in old.segment..=next.segment {
        fs::remove_file(crate::record::segment(years.writer.folder(), lost)).unwrap();
        let (new, height) = (base_of(7), old.starts[&SHARDS[0]].snapshot.unwrap().height);
        assert!(new.segment >= old.segment && new.starts == next.starts, "{new:?}");
        assert_eq!(record.read_from(SHARDS[0], height).unwrap().segment(), old.segment);
    }
}

#[test]
fn a_reader_leaves_out_the_days_between_a_shards_end_and_the_others_snapshots() {
    let mut years = Years::new(7, false);
    (0..12).for_each(|number| years.live_a_day(number));
    let record = years.writer.record();
    let heights = SHARDS.map(|shard| (shard, record.snapshots(shard).unwrap().pop().unwrap().height));
    let all_of = |mut reader: ridgeline_archive::record::Reader| {
        Vec::from_iter(std::iter::from_fn(|| reader.next_frame().unwrap()))
    };
    let read = Vec::from_iter(all_of(record.read_from_all(heights).unwrap()).into_iter().map(|it| it.position));
    for (shard, height) in heights {
        let mut needed = all_of(record.read_after(None).unwrap()).into_iter();
        assert!(needed.all(|it| it.shard != shard || it.height < height || read.contains(&it.position)));
    }
    assert!(read.iter().all(|it| !(4..9).contains(&it.segment)), "{read:?}");
}
