//! What gets into the database, and what does not.

use crate::world::*;
use client::ReadToken;
use protocol::wire::{FinalRun, MAX_RUN_BLOCKS};
use protocol::{Amount, Entry, Invalid, Kind, NetworkId, Signature, Statement, fixtures};
use ridgeline_archive::fixtures::Postgres;
use ridgeline_archive::{Absence, Database, Error, Indexer, Location};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

#[test]
fn a_liars_blocks_change_nothing() {
    let mut world = World::new();
    let (mut books, payer) = (Books::in_sqlite(&world), world.wallet_in(SHARDS[0]));
    (0..3).for_each(|_| drop(world.pay(payer, payer, 5, "")));
    let honest = world.run_for(&books.scribes[0], 3).unwrap();
    let mut refuses = |why: Invalid, forge: &dyn Fn(&mut FinalRun)| {
        let mut run = honest.clone();
        forge(&mut run);
        assert_eq!(take(&mut books.scribes[0], run), Err(Error::Forged(why)));
    };
    let raise = |run: &mut FinalRun, index: usize| {
        let Entry::Transfer(signed) = &mut Arc::make_mut(&mut run.blocks[index]).body.entries[0] else { panic!() };
        signed.transfer.amount = Amount(500);
    };

    refuses(Invalid::WrongBlock, &|run| raise(run, 1));
    for index in 0..3 {
        refuses(Invalid::WrongBlock, &|run| drop(run.blocks.remove(index)));
        refuses(Invalid::WrongBlock, &|run| {
            raise(run, index);
            let block = Arc::make_mut(&mut run.blocks[index]);
            block.header.body = block.body.hash();
        });
    }
    refuses(Invalid::WrongBlock, &|run| run.blocks.clear());
    refuses(Invalid::NotFinal, &|run| run.certificate.signatures.truncate(6));
    refuses(Invalid::BadSignature, &|run| run.certificate.signatures[2].1.0[0] ^= 1);
    refuses(Invalid::BadSignature, &|run| {
        run.certificate =
            fixtures::certify(SHARDS[1], Statement { kind: Kind::Commit, ..run.certificate.statement }, 0..5);
    });

    books.catch_up(&world, SHARDS);
    let amounts = books.history(payer, &ReadToken::default()).unwrap().into_iter().map(|movement| movement.amount);
    assert!(amounts.eq([Amount(5); 6]));
}

#[test]
fn a_run_of_true_blocks_that_is_longer_than_any_honest_one_is_not_executed() {
    let mut world = World::new();
    let mut books = Books::in_sqlite(&world);
    (0..=MAX_RUN_BLOCKS).for_each(|_| world.block(SHARDS[0], []));
    let run = world.run_for(&books.scribes[0], usize::MAX).unwrap();
    assert_eq!(take(&mut books.scribes[0], run), Err(Error::Forged(Invalid::TooLong)));

    books.catch_up(&world, SHARDS);
    assert_eq!(books.scribes[0].height(), world.chain(SHARDS[0]).tip().id().height);
}

/// It takes more liars than a shard tolerates to make such a block final.
#[test]
fn a_final_block_with_a_forged_payment_or_credit_is_not_archived() {
    let forged_payment = |world: &mut World, [payer, _, thief]: [u64; 3]| {
        let signed = world.transfer(payer, thief, 900, "");
        Entry::Transfer(signed.transfer.sign(&fixtures::wallet(thief)))
    };
    let forged_credit = |world: &mut World, [payee, payer, _]: [u64; 3]| {
        world.pay(payer, payee, 900, "");
        let Some(Entry::Slice(mut slice)) = world.slice(SHARDS[1], SHARDS[0]) else { panic!("a credit is waiting") };
        slice.source.signatures[4].1 = Signature([1; 64]);
        Entry::Slice(slice)
    };
    for forge in [forged_payment, forged_credit] {
        let mut world = World::new();
        let (mut books, wallets) = (Books::in_sqlite(&world), SHARDS.map(|shard| world.wallet_in(shard)));
        let entry = forge(&mut world, wallets);
        world.block(SHARDS[0], [entry]);
        assert_ne!(world.balance(wallets[0]), Amount(OPENING));

        let run = world.run_for(&books.scribes[0], 1).unwrap();
        assert!(matches!(take(&mut books.scribes[0], run), Err(Error::ForgeryIsFinal { .. })));
        books.scribes[0].write().unwrap();
        assert_eq!(books.history(wallets[0], &ReadToken::default()), Ok(Vec::new()));
    }
}

#[test]
fn a_run_longer_than_a_shards_memory_still_gives_receipts() {
    let mut world = World::new();
    let mut books = Books::in_sqlite(&world);
    let first = world.pay(0, 1, 5, "");
    for _ in 0..25 {
        world.time += Duration::from_secs(4);
        world.deliver();
    }
    assert!(world.receipt(first.settlement.position.shard, &first.transfer).is_none());

    books.catch_up(&world, SHARDS);
    let found = books
        .archive
        .transfer(first.settlement.id, Absence::AsOf(Default::default()), &token_of(&first))
        .unwrap()
        .unwrap();
    let (receipt, _) = books.archive.receipt(&found).unwrap();
    assert!(receipt.settlement == first.settlement && receipt.anchor.ancestor.is_some());
}

fn race_on_one_shard(world: &mut World, location: Location) {
    let (payer, rounds) = (world.wallet_in(SHARDS[0]), 100);
    (0..rounds).for_each(|_| drop(world.pay(payer, payer, 1, "")));
    thread::scope(|scope| {
        for pace in 1..=4 {
            let (world, location) = (&*world, location.clone());
            scope.spawn(move || {
                let database = Database::for_writing(location, world.genesis.network).unwrap();
                let mut scribe = Indexer::new(Arc::new(database), world.opening(SHARDS[0]));
                while let Some(run) = world.run_for(&scribe, pace) {
                    take(&mut scribe, run).unwrap();
                    if scribe.height().0.is_multiple_of(7) { scribe.checkpoint() } else { scribe.write() }.unwrap();
                }
            });
        }
    });
    let mut books = Books::at(location, world);
    assert_eq!(books.history(payer, &ReadToken::default()).unwrap().len(), 2 * rounds);
    books.crash(world, SHARDS[0]);
    assert_eq!(books.scribes[0].height().0, 98);
}

#[test]
fn four_archives_on_one_shard_of_an_empty_database_write_each_block_once() {
    let (server, folder) = (Postgres::start(), tempfile::tempdir().unwrap());
    race_on_one_shard(&mut World::new(), server.location());
    race_on_one_shard(&mut World::new(), Location::Local(folder.path().join("archive.sqlite")));
}

#[test]
fn a_database_that_has_gone_back_in_time_gets_no_hole() {
    let mut world = World::new();
    let (mut books, payer) = (Books::in_sqlite(&world), world.wallet_in(SHARDS[0]));
    world.pay(payer, payer, 1, "");
    books.catch_up(&world, SHARDS);
    world.pay(payer, payer, 2, "");

    let mut restored = Books::in_sqlite(&world);
    let mut scribe = Indexer::new(restored.database.clone(), books.scribes[0].chain().clone());
    assert_eq!(scribe.checkpoint(), Err(Error::Rewound(SHARDS[0])));
    let run = world.run_for(&scribe, 1).unwrap();
    take(&mut scribe, run).unwrap();
    assert_eq!(scribe.write(), Err(Error::Rewound(SHARDS[0])));

    restored.catch_up(&world, SHARDS);
    assert_eq!(restored.history(payer, &ReadToken::default()).unwrap().len(), 4);
}

/// Going back to the checkpoint would need blocks that nobody keeps for an archive without a key.
#[test]
fn a_crash_of_postgres_undoes_no_write() {
    let (server, mut world) = (Postgres::start(), World::new());
    let (mut books, payer) = (Books::at(server.location(), &world), world.wallet_in(SHARDS[0]));
    for _ in 0..10 {
        world.pay(payer, payer, 1, "");
        books.catch_up(&world, [SHARDS[0]]);
    }
    server.crash();
    server.restart();
    assert_eq!(books.history(payer, &ReadToken::default()).unwrap().len(), 20);
}

#[test]
fn another_networks_database_is_refused() {
    let books = Books::in_sqlite(&World::new());
    let refusal = Database::for_writing(books.location.clone(), NetworkId([9; 16])).err().unwrap();
    assert!(matches!(refusal, Error::Unfit(why) if why.contains(&fixtures::NETWORK.to_string())));
}

#[test]
fn of_many_rejoins_only_the_latest_succession_is_kept() {
    let mut world = World::new();
    let mut books = Books::in_sqlite(&world);
    for _ in 0..3 {
        world.end_epoch(SHARDS[0]);
        books.catch_up(&world, [SHARDS[0]]);
    }
    let kept = books.archive.introductions(SHARDS[0], protocol::Epoch(0)).unwrap();
    assert_eq!(kept.iter().map(|it| it.committee()).collect::<Vec<_>>(), [world.chain(SHARDS[0]).committee()]);
}

/// `pg_restore` makes the tables, fills them by their names' order, and makes the indexes last.
#[test]
fn a_database_whose_restore_has_not_ended_gives_no_answer() {
    let (server, mut world) = (Postgres::start(), World::new());
    let (mut books, payer) = (Books::at(server.location(), &world), world.wallet_in(SHARDS[0]));
    let paid = world.pay(payer, payer, 1, "");
    world.live(Duration::from_secs(300));
    books.catch_up(&world, SHARDS);
    let absence = Absence::Expired(paid.transfer.expiry);
    let is_found =
        || books.archive.transfer(paid.settlement.id, absence.clone(), &ReadToken::default()).map(|it| it.is_some());
    assert_eq!(is_found(), Ok(true));

    server.execute("CREATE TABLE dump AS TABLE transfers; DELETE FROM transfers; DROP INDEX transfers_by_id");
    assert!(matches!(is_found(), Err(Error::Database(why)) if why.contains("restore")), "{:?}", is_found());
    assert!(Database::for_writing(server.location(), world.genesis.network).is_err());

    server.execute("INSERT INTO transfers TABLE dump; CREATE INDEX transfers_by_id ON transfers (id)");
    assert_eq!(is_found(), Ok(true));
}

/// Without `--single-transaction`, `pg_restore` goes on after a table has failed. That table stays empty, and gets its indexes.
#[test]
fn a_database_of_which_one_table_was_not_restored_gives_no_answer() {
    let (server, mut world) = (Postgres::start(), World::new());
    let (mut books, payer) = (Books::at(server.location(), &world), world.wallet_in(SHARDS[0]));
    let paid = world.pay(payer, world.wallet_in(SHARDS[1]), 1, "");
    world.live(Duration::from_secs(300));
    books.catch_up(&world, SHARDS);
    let absence = Absence::Expired(paid.transfer.expiry);
    let is_found =
        || books.archive.transfer(paid.settlement.id, absence.clone(), &ReadToken::default()).map(|it| it.is_some());

    for table in ["transfers", "ids", "blocks", "movements", "streams", "subtrees", "shards", "archive"] {
        assert_eq!(is_found(), Ok(true));
        server.execute(&format!("CREATE TABLE dump AS TABLE {table}; DELETE FROM {table}"));
        assert!(
            matches!(is_found(), Err(Error::Database(why)) if why.contains("restore")),
            "{table}: {:?}",
            is_found()
        );
        assert!(Database::for_writing(server.location(), world.genesis.network).is_err(), "{table}");
        server.execute(&format!("INSERT INTO {table} TABLE dump; DROP TABLE dump"));
    }

    // A restore over the tables of another database adds to those that have no key.
    server.execute("INSERT INTO archive TABLE archive");
    assert!(matches!(is_found(), Err(Error::Database(why)) if why.contains("restore")), "{:?}", is_found());
}
