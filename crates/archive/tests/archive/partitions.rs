//! PostgreSQL's partitions. `model.rs` reads across them.

use crate::world::*;
use client::ReadToken;
use ridgeline_archive::fixtures::Postgres;
use ridgeline_archive::{Archive, Database, Error, Location, MAX_PARTITIONS};

/// Each credit lands in the partition after its transfer's. Returns the payee.
fn pay_in_partitions(world: &mut World, books: &mut Books, count: u64) -> u64 {
    let [rider, shop, _] = SHARDS.map(|shard| world.wallet_in(shard));
    for _ in 0..count {
        world.pay(rider, shop, 1, "fare");
        books.catch_up(world, SHARDS);
        assert_eq!((books.roll(), books.roll()), (Ok(true), Ok(false)));
        world.deliver();
    }
    books.catch_up(world, SHARDS);
    shop
}

#[test]
fn new_rows_go_to_the_newest_partition_which_an_old_role_may_read_up_to_a_limit() {
    let (server, mut world) = (Postgres::start(), World::new());
    let mut books = Books::at(server.location(), &world);
    server.execute("CREATE ROLE reader LOGIN; GRANT SELECT ON ALL TABLES IN SCHEMA public TO reader");
    books.archive =
        Archive::new(Location::Postgres(server.url().replace("ridgeline@", "reader@")), world.genesis.clone());
    let shop = pay_in_partitions(&mut world, &mut books, MAX_PARTITIONS - 1);
    server.execute(
        "DO $$ BEGIN ASSERT (SELECT count(*) FROM ONLY transfers) = 1 AND (SELECT count(*) FROM ids_7) = 4; END $$",
    );

    world.pay(shop, WALLETS, 1, "");
    books.catch_up(&world, SHARDS);
    assert!(matches!(books.roll(), Err(Error::Setup(why)) if why.contains("the last one grows")));
    assert_eq!(books.history(shop, &ReadToken::default()).unwrap().len() as u64, MAX_PARTITIONS);
}

#[test]
fn credits_whose_transfers_are_in_other_partitions_are_not_traced_one_by_one() {
    let (server, mut world) = (Postgres::start(), World::new());
    let mut books = Books::at(server.location(), &world);
    let shop = pay_in_partitions(&mut world, &mut books, 3);
    server.execute("ALTER TABLE forwards RENAME sender_position TO only_tracing_would_miss_this");
    assert_eq!(books.history(shop, &ReadToken::default()).unwrap().iter().filter_map(|it| it.transfer()).count(), 3);
}

#[test]
fn a_partition_that_was_not_restored_gives_no_answer() {
    let (server, mut world) = (Postgres::start(), World::new());
    let mut books = Books::at(server.location(), &world);
    pay_in_partitions(&mut world, &mut books, 3);
    server.execute("DELETE FROM transfers_1; DELETE FROM ids_1");
    let answer = Archive::new(server.location(), world.genesis.clone()).progress();
    assert!(matches!(&answer, Err(Error::Database(why)) if why.contains("restore")), "{answer:?}");
}

#[test]
fn nor_does_one_that_lacks_any_one_table_or_its_indexes() {
    let (server, mut world) = (Postgres::start(), World::new());
    let mut books = Books::at(server.location(), &world);
    pay_in_partitions(&mut world, &mut books, 3);
    let ask = || Archive::new(server.location(), world.genesis.clone()).progress().map(drop);
    let write = || Database::for_writing(server.location(), world.genesis.network).map(drop);
    let is_refused =
        || [ask(), write()].iter().all(|it| matches!(it, Err(Error::Database(why)) if why.contains("restore")));
    for table in ["transfers_1", "ids_1", "blocks_1", "movements_1", "streams_1"] {
        server.execute(&format!("CREATE TABLE kept AS TABLE {table}; TRUNCATE {table}"));
        assert!(is_refused(), "{table}");
        server.execute(&format!("INSERT INTO {table} TABLE kept; DROP TABLE kept"));
        assert_eq!(ask(), Ok(()));
    }
    server.execute("ALTER TABLE movements_3 DROP CONSTRAINT movements_3_pkey");
    assert!(is_refused());
}

#[test]
fn a_partition_that_never_had_movements_or_streams_is_whole() {
    let (server, mut world) = (Postgres::start(), World::new());
    let (mut books, rider) = (Books::at(server.location(), &world), world.wallet_in(SHARDS[0]));
    for (amount, next_shard) in [(1, 1), (u64::MAX, 2), (1, 0)] {
        world.pay(rider, rider, amount, "");
        world.move_to(rider, SHARDS[next_shard]);
        books.catch_up(&world, SHARDS);
        assert_eq!(books.roll(), Ok(true));
    }
    Archive::new(server.location(), world.genesis.clone()).progress().unwrap();
}

#[test]
fn a_connection_that_outlasts_a_restore_looks_at_the_partitions_again() {
    let (server, mut world) = (Postgres::start(), World::new());
    let mut books = Books::at(server.location(), &world);
    pay_in_partitions(&mut world, &mut books, 3);
    books.archive.progress().unwrap();
    server.execute("ALTER TABLE archive RENAME TO old; CREATE TABLE archive AS TABLE old; TRUNCATE transfers_1, ids_1");
    assert!(matches!(books.archive.progress(), Err(Error::Database(why)) if why.contains("restore")));
}
