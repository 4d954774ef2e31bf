//! Partitions that have moved to Parquet files. `model.rs` reads while they move.

use crate::large_accounts::trade;
use crate::operations::{OFFICE, debit, hold, operate};
use crate::world::*;
use client::ReadToken;
use protocol::fixtures::address;
use protocol::{Height, TransferId};
use ridgeline_archive::{Absence, Archive, Cursor, Direction, Error, Grouping, Housekeeper, Indexer, Origin, calendar};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tempfile::TempDir;

const ALL_STEPS: usize = 1000;

/// A child of another test may hold a copy of the last lock, until it has begun its program.
pub fn wait_for(books: &Books, path: &Path, keep: Duration) -> Result<Housekeeper, Error> {
    let is_held = || fs::File::open(path.join("owner")).is_ok_and(|it| it.try_lock().is_err());
    while is_held() {
        std::thread::yield_now();
    }
    books.housekeeper(Some(path), keep)
}

/// And confirms what is written.
pub fn close_partition(books: &Books, path: &Path) -> Result<(), Error> {
    wait_for(books, path, DAY)?.roll()?;
    SHARDS.repeat(2).into_iter().try_for_each(|shard| {
        Indexer::mark(&books.database, shard, calendar::now() + DAY, (Height(u64::MAX), calendar::now()))
    })
}

/// Closes the newest partition, and takes at most so many steps of exporting. Then it merges.
pub fn export(books: &Books, path: &Path, steps: usize) -> Result<(), Error> {
    close_partition(books, path)?;
    let folder = wait_for(books, path, Duration::ZERO)?;
    for _ in 0..steps {
        if !folder.export(&|span| span.is_zero())? {
            break;
        }
    }
    while folder.merge(&|_| true)? {}
    Ok(())
}

pub fn files(folder: &TempDir, kind: &str) -> Vec<PathBuf> {
    let mut paths =
        Vec::from_iter(folder.path().join(kind).read_dir().into_iter().flatten().map(|it| it.unwrap().path()));
    paths.sort();
    paths
}

/// Every kind of row. The last credits are still on their way. Returns the ids, of which the first is a hold's.
pub fn live(world: &mut World, books: &mut Books) -> Vec<TransferId> {
    let [rider, bus, tram] = SHARDS.map(|shard| world.wallet_in(shard));
    world.deliver();
    let held = hold(world, rider, DAY, "a");
    let legs = [(bus, 1, "a"), (rider, 2, "a"), (tram, 3, "ø")];
    let mut ids = vec![held, operate(world, rider, OFFICE, debit(Some(held), true, &legs))];
    ids.push(operate(world, rider, OFFICE, debit(Some(held), true, &legs)));
    world.deliver();
    for (payee, amount, reference) in [(rider, 5, ""), (bus, u64::MAX, "a"), (bus, 7, "a")] {
        ids.push(world.pay(rider, payee, amount, reference).settlement.id);
    }
    books.catch_up(world, SHARDS);
    ids
}

/// To every kind of question, by a reader that remembers nothing.
pub fn answers(world: &World, books: &mut Books, ids: &[TransferId]) -> Result<Vec<String>, Error> {
    books.archive = Archive::new(books.location.clone(), books.genesis.clone());
    let (archive, none, reference) = (&books.archive, ReadToken::default(), "a".parse().unwrap());
    let mut all = Vec::new();
    let mut note = |answer: &dyn std::fmt::Debug| all.push(format!("{answer:?}"));
    for wallet in SHARDS.map(|shard| world.wallet_in(shard)) {
        let history = books.history(wallet, &none)?;
        note(&(archive.token_of_movements(address(wallet), &history)?, history));
        note(&(books.statement(wallet, FIRST_DAY)?, archive.feed(address(wallet), Cursor::START, 1000)?));
        note(&(
            books.totals(wallet, "00:00", None)?,
            books.totals(wallet, "00:00", Grouping::of(Some("a".into()), None))?,
        ));
        for side in [Direction::Debit, Direction::Credit] {
            let mut next = Some(Cursor::END);
            while let Some(cursor) = next {
                let page = archive.search((address(wallet), side), &reference, cursor, 5, &none)?;
                next = page.next;
                note(&page);
            }
        }
    }
    for &id in ids {
        let found = archive.transfer(id, Absence::Expired(world.genesis.time), &none)?.expect("it was executed");
        match &found.part_of {
            Some(whole) => note(&archive.operation_receipt(whole)?.0),
            None => archive
                .receipt(&found)
                .and_then(|(it, _)| archive.payer_balance(&it).map(|balance| note(&(it, balance))))?,
        }
    }
    note(&archive.authorization(address(world.wallet_in(SHARDS[0])), ids[0], &none)?.expect("it was made"));
    let replay = archive.clone().replay()?;
    for (shard, until) in replay.last_blocks() {
        replay
            .read(ridgeline_archive::Stretch { shard, after: Height(2), until }, &mut |effective| note(&effective))?;
        note(&replay.history(shard, Height(2))?);
    }
    Ok(all)
}

#[test]
fn every_answer_is_the_same_from_rows_from_both_stores_from_files_and_from_merged_files() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let folder = TempDir::new().unwrap();
    let ids = fill_partitions(&mut world, &mut books, &folder);
    let from_rows = answers(&world, &mut books, &ids).unwrap();
    for (steps, volumes) in [(9, 5), (ALL_STEPS, 2)] {
        export(&books, folder.path(), steps).unwrap();
        assert_eq!(files(&folder, "credits").len(), volumes);
        assert_eq!(answers(&world, &mut books, &ids).unwrap(), from_rows);
    }
    let kinds = [Kept::Transfers, Kept::Ids, Kept::Anchors, Kept::Sent, Kept::Movements];
    assert_eq!(kinds.map(|kept| books.count(kept)), [0, 0, 0, 0, 1]);
    let unknown =
        books.archive.transfer(TransferId([7; 32]), Absence::Expired(world.genesis.time), &ReadToken::default());
    assert_eq!(unknown, Ok(None));
}

#[test]
fn a_large_accounts_feed_is_exact_across_an_export() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let (folder, shop) = (TempDir::new().unwrap(), trade(&mut world, &mut books));
    let page = |books: &Books, cursor, limit| books.archive.feed(address(shop), cursor, limit).unwrap().items;
    let (all, statement) = (page(&books, Cursor::START, 99_999), books.statement(shop, FIRST_DAY).unwrap());
    std::thread::scope(|scope| {
        let exporting = scope.spawn(|| export(&books, folder.path(), ALL_STEPS).unwrap());
        for start in (0..all.len() - 700).step_by(700).cycle().take_while(|_| !exporting.is_finished()) {
            assert!(page(&books, all[start].cursor, 700) == all[start + 1..=start + 700], "after {start}");
        }
    });
    assert_eq!(books.count(Kept::Movements), 0);
    assert!(books.statement(shop, FIRST_DAY).unwrap() == statement);
    let newest = world.pay(shop, WALLETS, 1, "").settlement;
    books.catch_up(&world, SHARDS);
    let mut fed = page(&books, Cursor::START, 99_999);
    assert!(fed.pop().unwrap().transfer().unwrap().settlement == newest && fed == all);
}

#[test]
fn a_file_that_is_damaged_replaced_or_missing_is_an_error_that_names_it() {
    let (mut world, folder) = (World::new(), TempDir::new().unwrap());
    let (mut books, mut ids) = (Books::new(&world), Vec::new());
    for _ in 0..2 {
        ids.extend(live(&mut world, &mut books));
        export(&books, folder.path(), ALL_STEPS).unwrap();
    }
    world.pass(3 * DAY);
    books.catch_up(&world, SHARDS);
    for kind in ["debits", "credits", "others", "blocks", "keys"] {
        let [file, other] = &files(&folder, kind)[..] else { panic!("{kind}") };
        let whole = fs::read(file).unwrap();
        let mut flipped = whole.clone();
        flipped[40] ^= 1;
        for harmed in [Some(flipped), Some(whole[..whole.len() / 2].into()), fs::read(other).ok(), None] {
            harmed.map_or_else(|| fs::remove_file(file), |bytes| fs::write(file, bytes)).unwrap();
            let failure = answers(&world, &mut books, &ids).unwrap_err();
            assert!(failure.to_string().contains(file.to_str().unwrap()), "{failure}");
        }
        fs::write(file, whole).unwrap();
    }
    answers(&world, &mut books, &ids).unwrap();
}

#[test]
fn no_row_goes_while_it_is_young_or_unconfirmed_or_its_partition_is_damaged() {
    let harms: [fn(Harm); 6] = [
        |_| (),
        |harm| harm.movements(|it| it.amount != 7),
        |harm| harm.movements(|it| it.amount != 5 || !it.is_credit),
        |harm| harm.transfers(|it| it.settlement.outcome != protocol::Outcome::Declined),
        |harm| harm.lose(Kept::Anchors),
        |harm| {
            harm.transfers(|it| {
                it.transfer.amount.0 += u64::from(it.transfer.amount.0 == 7);
                true
            })
        },
    ];
    for (number, harm) in harms.into_iter().enumerate() {
        let (mut world, folder) = (World::new(), TempDir::new().unwrap());
        let mut books = Books::new(&world);
        live(&mut world, &mut books);
        assert_eq!(books.roll(), Ok(true));
        let step = |keep| wait_for(&books, folder.path(), keep).unwrap().export(&|_| true);
        assert_eq!(step(Duration::ZERO), Ok(false), "no mark is confirmed");
        export(&books, folder.path(), 0).unwrap();

        harm(books.harm());
        if number == 0 {
            assert_eq!([step(Duration::MAX), step(Duration::MAX)], [Ok(true), Ok(false)], "it is young");
        } else {
            assert!(matches!(export(&books, folder.path(), ALL_STEPS), Err(Error::Damaged(_))), "{number}");
            assert!(files(&folder, "debits").is_empty() && files(&folder, "unfinished").is_empty());
        }
        assert_eq!(books.count(Kept::Ids), 8);
    }
}

#[test]
fn a_partition_closes_with_its_day_unless_it_is_empty() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let housekeeper =
        Housekeeper::new(books.database.clone(), world.genesis.clone(), Default::default(), None).unwrap();
    for (pays, passes, closes) in
        [(true, DAY / 2, false), (false, DAY / 2, true), (false, DAY, false), (true, DAY, true)]
    {
        pays.then(|| world.pay(0, 1, 1, ""));
        world.pass(passes);
        books.catch_up(&world, SHARDS);
        assert_eq!(housekeeper.roll(), Ok(closes));
    }
}

#[test]
fn a_credit_waits_for_its_payers_shard_and_one_from_a_gap_stays_without_a_transfer() {
    let (mut world, folder) = (World::new(), TempDir::new().unwrap());
    let (mut books, [rider, shop, _]) = (Books::new(&world), SHARDS.map(|shard| world.wallet_in(shard)));
    world.pay(rider, shop, 5, "");
    world.deliver();
    world.pay(shop, WALLETS, 1, "");
    books.catch_up(&world, [SHARDS[1]]);
    assert!(matches!(export(&books, folder.path(), ALL_STEPS), Err(Error::Behind { shard, .. }) if shard == SHARDS[0]));

    books.skip(&world, SHARDS[0]).unwrap();
    let before = books.history(shop, &ReadToken::default()).unwrap();
    export(&books, folder.path(), ALL_STEPS).unwrap();
    assert_eq!(books.count(Kept::Movements), 0);
    assert_eq!(
        (&before[0].origin, books.history(shop, &ReadToken::default()).unwrap()),
        (&Origin::Lost, before.clone())
    );
}

#[test]
fn a_folder_is_one_archives_and_one_processs_and_no_file_in_it_is_overwritten() {
    let (mut world, folder) = (World::new(), TempDir::new().unwrap());
    let mut books = Books::new(&world);
    live(&mut world, &mut books);
    let held = wait_for(&books, folder.path(), DAY).unwrap();
    assert!(books.housekeeper(Some(folder.path()), DAY).is_err());
    drop(held);
    let stranger =
        Housekeeper::new(books.database.clone(), books.genesis.clone(), Default::default(), Some(address(1).0));
    assert!(matches!(stranger.map(drop), Err(Error::Setup(why)) if why.contains("a folder of its own")));

    fs::create_dir(folder.path().join("keys"))
        .and(fs::write(folder.path().join("keys/000000-000000.parquet"), "older"))
        .unwrap();
    export(&books, folder.path(), ALL_STEPS).unwrap();
    assert_eq!(fs::read(&files(&folder, "keys")[1]).unwrap(), b"older");
}

/// Enough for a merge, with credits that land in the partition after their own. Returns the ids.
pub fn fill_partitions(world: &mut World, books: &mut Books, folder: &TempDir) -> Vec<TransferId> {
    let mut ids = Vec::new();
    for _ in 0..17 {
        ids.extend(live(world, books));
        assert_eq!(wait_for(books, folder.path(), DAY).unwrap().roll(), Ok(true));
    }
    world.deliver();
    world.pass(3 * DAY);
    books.catch_up(world, SHARDS);
    ids
}

#[test]
fn a_merge_that_overtakes_the_dropping_of_rows_changes_no_answer() {
    let (mut world, folder) = (World::new(), TempDir::new().unwrap());
    let mut books = Books::new(&world);
    let ids = fill_partitions(&mut world, &mut books, &folder);
    let from_rows = answers(&world, &mut books, &ids).unwrap();
    export(&books, folder.path(), 2 * 16 - 1).unwrap();
    assert_eq!(answers(&world, &mut books, &ids).unwrap(), from_rows);
}

#[test]
fn no_row_goes_to_a_folder_that_lacks_the_earlier_files() {
    let (mut world, [first, second]) = (World::new(), [(); 2].map(|()| TempDir::new().unwrap()));
    let mut books = Books::new(&world);
    let ids = fill_partitions(&mut world, &mut books, &first);
    let from_rows = answers(&world, &mut books, &ids).unwrap();
    export(&books, first.path(), 0).unwrap();
    export(&books, first.path(), 1).unwrap();
    assert!(matches!(export(&books, second.path(), ALL_STEPS), Err(Error::File { .. })));
    export(&books, first.path(), ALL_STEPS).unwrap();
    assert_eq!(answers(&world, &mut books, &ids).unwrap(), from_rows);
}

#[test]
fn a_replay_notices_a_lost_row_just_after_the_files() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let (folder, payer) = (TempDir::new().unwrap(), world.wallet_in(SHARDS[0]));
    world.pay(payer, payer, 8, "");
    books.catch_up(&world, SHARDS);
    export(&books, folder.path(), ALL_STEPS).unwrap();
    assert_eq!(books.count(Kept::Transfers), 0);
    [9, 7].into_iter().for_each(|amount| drop(world.pay(payer, payer, amount, "")));
    books.catch_up(&world, SHARDS);
    let replay = || {
        let (replay, shard, after) = (books.archive.clone().replay()?, SHARDS[0], Height(0));
        let until = replay.reach(shard, after)?.unwrap().height;
        replay.read(ridgeline_archive::Stretch { shard, after, until }, &mut drop)
    };
    assert_eq!(replay(), Ok(()));
    books.harm().transfers(|it| it.transfer.amount.0 != 9);
    assert!(matches!(replay(), Err(Error::Damaged(_))), "{:?}", replay());
}
