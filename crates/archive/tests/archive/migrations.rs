//! Databases of other formats. `processes/stored.rs` of the command's tests opens those that an older build really wrote.

use crate::world::*;
use client::ReadToken;
use protocol::{Entry, Time, fixtures};
use ridgeline_archive::fixtures::Postgres;
use ridgeline_archive::{Archive, Cursor, Database, Error, Location};
use std::time::Duration;

/// Turns a database with one partition into what the oldest release wrote.
const TO_FORMAT_3: &str = "
    DROP TABLE signers; DROP TABLE timeline; DROP TABLE busy_accounts;
    DROP TABLE sums; DROP INDEX transfers_by_payer;
    DROP TABLE holds; DROP TABLE closed_holds; DROP INDEX transfers_by_authorization;
    ALTER TABLE transfers DROP COLUMN generation; ALTER TABLE transfers DROP COLUMN authorization_id;
    ALTER TABLE transfers DROP COLUMN operation; DROP TABLE opening_authorizations;
    DROP TABLE partitions; DROP TABLE partition_shards; DROP TABLE volumes; DROP TABLE files;
    UPDATE archive SET format = 3, filled = filled & 32767;
    DROP TABLE catalog;
";

/// Wallet 0 pays under clocks that jump both ways, and moves to another shard half-way.
fn live_under_wild_clocks(world: &mut World, books: &mut Books) {
    let mut random = fastrand::Rng::with_seed(7);
    for round in 0..60 {
        world.time += Duration::from_millis(random.u64(..1500));
        let ahead = Duration::from_secs(if random.u32(..4) == 0 { random.u64(3600..86_400) } else { 0 });
        world.time += ahead;
        for _ in 0..random.u32(1..4) {
            let fare = Entry::Transfer(world.transfer(0, WALLETS, 1, ""));
            world.block(world.holder(0).unwrap(), [fare]);
        }
        world.time = world.time - ahead;
        if round == 30 {
            world.pass(Duration::from_secs(1800));
            world.move_to(0, SHARDS.into_iter().find(|&it| Some(it) != world.holder(0)).unwrap());
        }
        if random.u32(..4) == 0 {
            books.catch_up(world, SHARDS);
        }
    }
    books.catch_up(world, SHARDS);
}

/// Where each of many times divides the account's movements.
fn divisions(books: &Books) -> Vec<Option<Cursor>> {
    let all = books.history(0, &ReadToken::default()).unwrap();
    assert!(all.len() > 30 && !all.is_sorted_by_key(|it| it.time()), "{} dates never went back", all.len());
    let times = all.iter().flat_map(|it| [0, 1, 1_000_000].map(|later| Time(it.time().0 + later)));
    let page = |time| books.archive.history(fixtures::address(0), Cursor::before(time), 1, &ReadToken::default());
    times.map(|time| page(time).unwrap().items.pop().map(|it| it.cursor)).collect()
}

#[test]
fn dates_are_found_alike_before_a_migration_after_it_and_with_rows_of_the_timeline_lost() {
    in_both_databases(|mut world, mut books| {
        live_under_wild_clocks(&mut world, &mut books);
        let as_written = divisions(&books);
        books.execute("CREATE TABLE written AS SELECT * FROM timeline");
        books.execute(TO_FORMAT_3);
        assert_eq!(divisions(&books), as_written, "by reading back through every movement");

        drop(Database::for_writing(books.location.clone(), world.genesis.network).unwrap());
        books.execute(
            "CREATE TABLE differences (shard BIGINT CHECK (shard < 0), second BIGINT, height BIGINT);
             INSERT INTO differences SELECT * FROM written EXCEPT SELECT * FROM timeline;
             INSERT INTO differences SELECT * FROM timeline EXCEPT SELECT * FROM written",
        );
        assert_eq!(divisions(&books), as_written);
        books.execute("DELETE FROM timeline WHERE second = (SELECT min(second) FROM timeline)");
        assert_eq!(divisions(&books), as_written);
    });
}

#[test]
fn a_database_with_only_the_tables_of_format_3_is_read_whole() {
    let mut world = World::new();
    let mut books = Books::in_sqlite(&world);
    world.pay(0, WALLETS, 1, "");
    books.catch_up(&world, SHARDS);
    let before = books.history(0, &ReadToken::default()).unwrap();
    books.execute(TO_FORMAT_3);

    let released = rusqlite::Connection::open_in_memory().unwrap();
    released.execute_batch(include_str!("../../src/sql/migrations/003-tables.sql")).unwrap();
    released.execute_batch("INSERT INTO archive VALUES (3, '', 0)").unwrap();
    let query = "SELECT group_concat(name ORDER BY name) || (SELECT format FROM archive) FROM sqlite_schema
                 WHERE name NOT LIKE 'sqlite%'";
    let [found, expected] = [rusqlite::Connection::open(books.location.to_string()).unwrap(), released]
        .map(|it| it.query_row(query, [], |row| row.get::<_, String>(0)).unwrap());
    assert_eq!((found, books.history(0, &ReadToken::default())), (expected, Ok(before)));
}

#[test]
fn a_format_that_is_too_new_is_refused_by_its_number_also_on_open_connections() {
    in_both_databases(|mut world, mut books| {
        world.pay(0, WALLETS, 1, "");
        books.catch_up(&world, SHARDS);
        let before = books.history(0, &ReadToken::default()).unwrap();
        books.execute("UPDATE archive SET format = 99");

        world.pay(0, WALLETS, 1, "");
        let scribe = books.scribe(world.holder(0).unwrap());
        let run = world.run_for(scribe, 9).unwrap();
        let written = take(scribe, run).and_then(|()| scribe.write());
        let opened = Database::for_writing(books.location.clone(), world.genesis.network).map(drop);
        for refused in [written, opened, books.history(0, &ReadToken::default()).map(drop)] {
            assert!(matches!(&refused, Err(Error::Unfit(why)) if why.contains("it has format 99")), "{refused:?}");
        }
        books.execute("UPDATE archive SET format = format - 94");
        assert_eq!(books.history(0, &ReadToken::default()), Ok(before));
    });
}

#[test]
fn a_role_that_could_read_before_a_migration_can_read_after_it() {
    let (server, mut world) = (Postgres::start(), World::new());
    let mut books = Books::at(server.location(), &world);
    world.pay(0, WALLETS, 1, "");
    world.pass(DAY * 2);
    books.catch_up(&world, SHARDS);
    server.execute(TO_FORMAT_3);
    server.execute("CREATE ROLE \"Reader\" LOGIN; GRANT SELECT ON ALL TABLES IN SCHEMA public TO \"Reader\"");
    books.archive =
        Archive::new(Location::Postgres(server.url().replace("ridgeline@", "Reader@")), world.genesis.clone());
    let before = books.statement(0, FIRST_DAY).unwrap();

    drop(Database::for_writing(server.location(), world.genesis.network).unwrap());
    assert_eq!(books.statement(0, FIRST_DAY), Ok(before));
    server.execute("DO $$ BEGIN ASSERT NOT has_table_privilege('Reader', 'timeline', 'INSERT'); END $$");
}

#[test]
fn a_migration_that_fails_leaves_the_older_format() {
    in_both_databases(|mut world, mut books| {
        world.pay(0, WALLETS, 1, "");
        books.catch_up(&world, SHARDS);
        books.execute(TO_FORMAT_3);
        books.execute("CREATE VIEW busy_accounts AS SELECT 1");
        assert!(Database::for_writing(books.location.clone(), world.genesis.network).is_err());
        // This fails if the step before the failed one has stayed.
        books.execute("CREATE TABLE signers (place BIGINT)");
        assert_eq!(books.history(0, &ReadToken::default()).map(|it| it.len()), Ok(1));
    });
}
