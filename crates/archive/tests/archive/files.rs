//! Partitions that have moved to Parquet files. `model.rs` reads while they move.

use crate::large_accounts::trade;
use crate::operations::{OFFICE, debit, hold, operate};
use crate::world::*;
use client::ReadToken;
use protocol::fixtures::address;
use protocol::{Height, TransferId};
use ridgeline_archive::{
    Absence, Archive, Cursor, Direction, Error, Folder, Grouping, Housekeeper, Indexer, Keeping, Origin, calendar,
};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tempfile::TempDir;

const ALL_STEPS: usize = 1000;

pub fn housekeeper(books: &Books, folder: &Path, keep: Duration) -> Housekeeper {
    Housekeeper::new(books.database.clone(), Keeping { partition_size: 1, files: Some(folder.into()), keep })
}

fn take(books: &Books, folder: &Path, keep: Duration) -> Result<Option<Folder>, Error> {
    housekeeper(books, folder, keep).take_folder(&books.location, &books.genesis, None)
}

/// A child of another test may hold a copy of the last lock, until it has begun its program.
pub fn wait_for(books: &Books, path: &Path, keep: Duration) -> Result<Folder, Error> {
    std::iter::repeat_with(|| take(books, path, keep)).find_map(Result::transpose).unwrap()
}

/// And confirms what is written.
pub fn close_partition(books: &Books, path: &Path) -> Result<(), Error> {
    housekeeper(books, path, Duration::ZERO).roll()?;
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

#[track_caller]
pub fn assert_rows(books: &Books, table: &str, count: usize) {
    books.execute(&format!(
        "CREATE TABLE counted (number BIGINT CHECK (number = {count})); INSERT INTO counted SELECT count(*) FROM {table}; DROP TABLE counted"
    ));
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
    replay.check().map(|()| all)
}

#[test]
fn every_answer_is_the_same_from_rows_from_both_stores_from_files_and_from_merged_files() {
    in_both_databases(|mut world, mut books| {
        let folder = TempDir::new().unwrap();
        let ids = fill_partitions(&mut world, &mut books, &folder);
        let from_rows = answers(&world, &mut books, &ids).unwrap();
        for (steps, volumes) in [(9, 5), (ALL_STEPS, 2)] {
            export(&books, folder.path(), steps).unwrap();
            assert_eq!(files(&folder, "credits").len(), volumes);
            assert_eq!(answers(&world, &mut books, &ids).unwrap(), from_rows);
        }
        ["transfers", "ids", "blocks", "streams"].into_iter().for_each(|table| assert_rows(&books, table, 0));
        assert_rows(&books, "movements", 1);
        let unknown =
            books.archive.transfer(TransferId([7; 32]), Absence::Expired(world.genesis.time), &ReadToken::default());
        assert_eq!(unknown, Ok(None));
    });
}

#[test]
fn a_large_accounts_feed_is_exact_across_an_export() {
    in_both_databases(|mut world, mut books| {
        let (folder, shop) = (TempDir::new().unwrap(), trade(&mut world, &mut books));
        let page = |books: &Books, cursor, limit| books.archive.feed(address(shop), cursor, limit).unwrap().items;
        let (all, statement) = (page(&books, Cursor::START, 99_999), books.statement(shop, FIRST_DAY).unwrap());
        std::thread::scope(|scope| {
            let exporting = scope.spawn(|| export(&books, folder.path(), ALL_STEPS).unwrap());
            for start in (0..all.len() - 700).step_by(700).cycle().take_while(|_| !exporting.is_finished()) {
                assert!(page(&books, all[start].cursor, 700) == all[start + 1..=start + 700], "after {start}");
            }
        });
        assert_rows(&books, "movements", 0);
        assert!(books.statement(shop, FIRST_DAY).unwrap() == statement);
        let newest = world.pay(shop, WALLETS, 1, "").settlement;
        books.catch_up(&world, SHARDS);
        let mut fed = page(&books, Cursor::START, 99_999);
        assert!(fed.pop().unwrap().transfer().unwrap().settlement == newest && fed == all);
    });
}

#[test]
fn a_file_that_is_damaged_replaced_or_missing_is_an_error_that_names_it() {
    let (mut world, folder) = (World::new(), TempDir::new().unwrap());
    let (mut books, mut ids) = (Books::in_sqlite(&world), Vec::new());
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
        assert!(matches!(take(&books, folder.path(), DAY), Err(Error::File { path, .. }) if path == *file));
        fs::write(file, whole).unwrap();
    }
    answers(&world, &mut books, &ids).unwrap();
    books.execute("DELETE FROM volumes WHERE first = 1");
    assert!(matches!(answers(&world, &mut books, &ids), Err(Error::Damaged(_))));
}

#[test]
fn no_row_goes_while_it_is_young_or_unconfirmed_or_its_partition_is_damaged() {
    for harm in [
        "DELETE FROM movements WHERE amount = 7",
        "DELETE FROM movements WHERE amount = 5 AND is_credit = 1",
        "DELETE FROM transfers WHERE outcome = 'declined'",
        "DELETE FROM blocks WHERE height = 2",
        "UPDATE transfers SET amount = 8 WHERE amount = 7",
    ] {
        let (mut world, folder) = (World::new(), TempDir::new().unwrap());
        let mut books = Books::in_sqlite(&world);
        live(&mut world, &mut books);
        assert_eq!(housekeeper(&books, folder.path(), DAY).roll(), Ok(true));
        let step = |keep| {
            std::iter::repeat_with(|| take(&books, folder.path(), keep).unwrap())
                .flatten()
                .next()
                .unwrap()
                .export(&|_| true)
        };
        assert_eq!(step(Duration::ZERO), Ok(false), "no mark is confirmed");
        export(&books, folder.path(), 0).unwrap();
        assert_eq!(step(DAY), Ok(false), "it is young");

        books.execute(harm);
        assert!(matches!(export(&books, folder.path(), ALL_STEPS), Err(Error::Damaged(_))), "{harm}");
        assert_rows(&books, "ids WHERE length(id) = 32", 8);
        assert!(files(&folder, "debits").is_empty() && files(&folder, "unfinished").is_empty());
    }
}

#[test]
fn a_credit_waits_for_its_payers_shard_and_one_from_a_gap_stays_without_a_transfer() {
    let (mut world, folder) = (World::new(), TempDir::new().unwrap());
    let (mut books, [rider, shop, _]) = (Books::in_sqlite(&world), SHARDS.map(|shard| world.wallet_in(shard)));
    world.pay(rider, shop, 5, "");
    world.deliver();
    world.pay(shop, WALLETS, 1, "");
    books.catch_up(&world, [SHARDS[1]]);
    assert!(matches!(export(&books, folder.path(), ALL_STEPS), Err(Error::Behind { shard, .. }) if shard == SHARDS[0]));

    books.skip(&world, SHARDS[0]).unwrap();
    let before = books.history(shop, &ReadToken::default()).unwrap();
    export(&books, folder.path(), ALL_STEPS).unwrap();
    assert_rows(&books, "movements", 0);
    assert_eq!(
        (&before[0].origin, books.history(shop, &ReadToken::default()).unwrap()),
        (&Origin::Lost, before.clone())
    );
}

#[test]
fn a_folder_is_one_archives_and_one_processs_and_no_file_in_it_is_overwritten() {
    let (mut world, folder) = (World::new(), TempDir::new().unwrap());
    let mut books = Books::in_sqlite(&world);
    live(&mut world, &mut books);
    let held = take(&books, folder.path(), DAY).unwrap();
    assert!(held.is_some() && take(&books, folder.path(), DAY).unwrap().is_none());
    drop(held);
    let stranger =
        housekeeper(&books, folder.path(), DAY).take_folder(&books.location, &books.genesis, Some(address(1).0));
    assert!(matches!(stranger, Err(Error::Setup(why)) if why.contains("a folder of its own")));

    fs::create_dir(folder.path().join("keys"))
        .and(fs::write(folder.path().join("keys/000000-000000.parquet"), "older"))
        .unwrap();
    export(&books, folder.path(), ALL_STEPS).unwrap();
    assert_eq!(fs::read(&files(&folder, "keys")[1]).unwrap(), b"older");
}

#[test]
fn a_long_autovacuum_does_not_keep_a_partition_from_being_dropped() {
    let (server, mut world, folder) =
        (ridgeline_archive::fixtures::Postgres::start(), World::new(), TempDir::new().unwrap());
    let mut books = Books::at(server.location(), &world);
    server.execute("ALTER TABLE transfers SET (autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1)");
    trade(&mut world, &mut books);
    export(&books, folder.path(), 1).unwrap();
    ["ALTER SYSTEM SET autovacuum_naptime = 1", "SELECT pg_reload_conf()"]
        .into_iter()
        .for_each(|it| server.execute(it));
    server.wait_until("EXISTS (SELECT FROM pg_locks WHERE relation = 'transfers'::regclass)");
    export(&books, folder.path(), 1).unwrap();
    assert_rows(&books, "transfers", 0);
}

/// Enough for a merge, with credits that land in the partition after their own. Returns the ids.
pub fn fill_partitions(world: &mut World, books: &mut Books, folder: &TempDir) -> Vec<TransferId> {
    let mut ids = Vec::new();
    for _ in 0..17 {
        ids.extend(live(world, books));
        assert_eq!(housekeeper(books, folder.path(), DAY).roll(), Ok(true));
    }
    world.deliver();
    world.pass(3 * DAY);
    books.catch_up(world, SHARDS);
    ids
}

#[test]
fn a_merge_that_overtakes_the_dropping_of_rows_changes_no_answer() {
    let (mut world, folder) = (World::new(), TempDir::new().unwrap());
    let mut books = Books::in_sqlite(&world);
    let ids = fill_partitions(&mut world, &mut books, &folder);
    let from_rows = answers(&world, &mut books, &ids).unwrap();
    export(&books, folder.path(), 2 * 16 - 1).unwrap();
    assert_eq!(answers(&world, &mut books, &ids).unwrap(), from_rows);
}

#[test]
fn a_database_that_is_restored_to_before_a_merge_gets_its_files_back() {
    in_both_databases(|mut world, mut books| {
        let folder = TempDir::new().unwrap();
        let ids = fill_partitions(&mut world, &mut books, &folder);
        let from_rows = answers(&world, &mut books, &ids).unwrap();
        export(&books, folder.path(), 0).unwrap();
        let held = |books: &Books, keep| wait_for(books, folder.path(), keep).unwrap();
        while held(&books, Duration::ZERO).export(&|_| true).unwrap() {}
        books.execute("CREATE TABLE v AS SELECT * FROM volumes; CREATE TABLE f AS SELECT * FROM files");
        while held(&books, DAY).merge(&|_| true).unwrap() {}
        assert_eq!(files(&folder, "credits").len(), 2);

        books.execute("DELETE FROM volumes; INSERT INTO volumes SELECT * FROM v");
        books.execute("DELETE FROM files; INSERT INTO files SELECT * FROM f");
        held(&books, Duration::ZERO);
        assert_eq!(answers(&world, &mut books, &ids).unwrap(), from_rows);
        export(&books, folder.path(), 0).unwrap();
        assert!(files(&folder, "superseded/credits").is_empty());
        assert_eq!(answers(&world, &mut books, &ids).unwrap(), from_rows);
    });
}

#[test]
fn no_row_goes_to_a_folder_that_lacks_the_earlier_files() {
    let (mut world, [first, second]) = (World::new(), [(); 2].map(|()| TempDir::new().unwrap()));
    let mut books = Books::in_sqlite(&world);
    let ids = fill_partitions(&mut world, &mut books, &first);
    let from_rows = answers(&world, &mut books, &ids).unwrap();
    export(&books, first.path(), 0).unwrap();
    let [ours, standbys] = [&first, &second].map(|it| wait_for(&books, it.path(), Duration::ZERO).unwrap());
    for _ in 0..2 {
        assert_eq!(ours.export(&|_| true), Ok(true));
        assert!(matches!(standbys.export(&|_| true), Err(Error::File { .. })));
    }
    assert_eq!(answers(&world, &mut books, &ids).unwrap(), from_rows);
}

/// Its rows are truncated, which empties them for earlier snapshots too.
#[test]
fn a_dump_that_begins_just_as_the_first_partition_moves_is_whole() {
    for is_listed in [false, true] {
        let (server, folder) = (ridgeline_archive::fixtures::Postgres::start(), TempDir::new().unwrap());
        let mut world = World::new();
        let mut books = Books::at(server.location(), &world);
        let ids = live(&mut world, &mut books);
        world.deliver();
        world.pass(3 * DAY);
        books.catch_up(&world, SHARDS);
        export(&books, folder.path(), is_listed.into()).unwrap();
        let before = answers(&world, &mut books, &ids).unwrap();

        let copy = server.copy(|| {
            export(&books, folder.path(), (!is_listed).into()).unwrap();
            let (folder, once) = (wait_for(&books, folder.path(), Duration::ZERO).unwrap(), AtomicBool::new(true));
            folder.export(&|_| once.swap(false, Relaxed)).unwrap();
        });

        for mut books in [Books::at(copy.location(), &world), books] {
            assert_eq!(answers(&world, &mut books, &ids).unwrap(), before);
            export(&books, folder.path(), ALL_STEPS).unwrap();
            assert_rows(&books, "transfers", 0);
            assert_eq!(answers(&world, &mut books, &ids).unwrap(), before);
        }
    }
}

#[test]
fn a_replicas_dump_that_begins_just_as_the_first_partition_moves_is_whole() {
    for setting in ["hot_standby_feedback = on", "max_standby_streaming_delay = -1"] {
        let (server, folder) = (ridgeline_archive::fixtures::Postgres::start(), TempDir::new().unwrap());
        server.execute("ALTER SYSTEM SET autovacuum = off");
        let mut world = World::new();
        let mut books = Books::at(server.location(), &world);
        let ids = live(&mut world, &mut books);
        world.deliver();
        world.pass(3 * DAY);
        books.catch_up(&world, SHARDS);
        close_partition(&books, folder.path()).unwrap();
        let (before, held) =
            (answers(&world, &mut books, &ids).unwrap(), wait_for(&books, folder.path(), Duration::ZERO).unwrap());
        let replica = server.replica(&format!("{setting}\nwal_receiver_status_interval = 1"));

        let copy = replica.copy(|| {
            if setting.contains("feedback") {
                server.wait_until("EXISTS (SELECT FROM pg_stat_replication WHERE backend_xmin IS NOT NULL)");
            }
            assert_eq!(held.export(&|_| true), Ok(true));
            let once = AtomicBool::new(true);
            if held.export(&|_| once.swap(false, Relaxed)).unwrap() {
                replica.wait_until(
                    "EXISTS (SELECT FROM catalog WHERE purged = 1)
                     OR EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'RecoveryConflictSnapshot')",
                );
            }
        });
        assert_eq!(answers(&world, &mut Books::at(copy.location(), &world), &ids).unwrap(), before);
    }
}

/// So a restore need not bring them.
#[test]
fn no_answer_needs_the_first_partitions_rows_once_its_files_are_listed() {
    let (server, folder) = (ridgeline_archive::fixtures::Postgres::start(), TempDir::new().unwrap());
    let mut world = World::new();
    let mut books = Books::at(server.location(), &world);
    let ids = live(&mut world, &mut books);
    export(&books, folder.path(), 1).unwrap();
    world.deliver();
    world.pass(3 * DAY);
    books.catch_up(&world, SHARDS);
    let before = answers(&world, &mut books, &ids).unwrap();
    for table in ["transfers", "ids", "blocks", "movements", "streams"] {
        server.execute(&format!("CREATE TABLE kept AS TABLE ONLY {table}; TRUNCATE ONLY {table}"));
        assert_eq!(answers(&world, &mut books, &ids).unwrap(), before, "without {table}");
        server.execute(&format!("INSERT INTO {table} TABLE kept; DROP TABLE kept"));
    }
}

#[test]
fn a_replay_notices_a_lost_row_just_after_the_files() {
    in_both_databases(|mut world, mut books| {
        let (folder, payer) = (TempDir::new().unwrap(), world.wallet_in(SHARDS[0]));
        world.pay(payer, payer, 8, "");
        books.catch_up(&world, SHARDS);
        export(&books, folder.path(), ALL_STEPS).unwrap();
        assert_rows(&books, "transfers", 0);
        [9, 7].into_iter().for_each(|amount| drop(world.pay(payer, payer, amount, "")));
        books.catch_up(&world, SHARDS);
        let replay = || {
            let (replay, shard, after) = (books.archive.clone().replay()?, SHARDS[0], Height(0));
            let until = replay.reach(shard, after)?.unwrap().height;
            replay.read(ridgeline_archive::Stretch { shard, after, until }, &mut drop).and_then(|()| replay.check())
        };
        assert_eq!(replay(), Ok(()));
        books.execute("DELETE FROM transfers WHERE amount = 9");
        assert!(matches!(replay(), Err(Error::Damaged(_))), "{:?}", replay());
    });
}
