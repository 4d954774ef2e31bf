//! PostgreSQL's sessions are closed, shared through a pooler, or set up by their operator.

use crate::world::*;
use client::ReadToken;
use ridgeline_archive::Location;
use ridgeline_archive::fixtures::{Postgres, execute_at};

const CLOSE_SESSIONS: &str = "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity
                              WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()";

fn pay_and_count(world: &mut World, books: &mut Books) -> usize {
    world.pay(0, WALLETS, 1, "fare");
    books.catch_up(world, SHARDS);
    books.history(0, &ReadToken::default()).unwrap().len()
}

#[test]
fn no_read_or_write_fails_because_idle_sessions_were_closed() {
    let (server, mut world) = (Postgres::start(), World::new());
    let mut books = Books::at(server.location(), &world);
    assert_eq!(pay_and_count(&mut world, &mut books), 1);
    server.execute(CLOSE_SESSIONS);
    assert_eq!(pay_and_count(&mut world, &mut books), 2);
    server.crash();
    server.restart();
    assert_eq!(pay_and_count(&mut world, &mut books), 3);
}

#[test]
fn a_question_whose_session_is_closed_half_way_is_asked_again() {
    let (server, mut world) = (Postgres::start(), World::new());
    let mut books = Books::at(server.location(), &world);
    pay_and_count(&mut world, &mut books);
    server.execute(
        "CREATE SEQUENCE reads; ALTER TABLE movements RENAME TO kept;
         CREATE VIEW movements AS SELECT * FROM kept
         WHERE CASE nextval('reads') WHEN 1 THEN pg_terminate_backend(pg_backend_pid()) ELSE true END",
    );
    assert_eq!(books.history(0, &ReadToken::default()).map(|it| it.len()), Ok(1));
}

#[test]
fn a_pooler_in_transaction_mode_serves_all_and_its_sessions_keep_nothing_of_ours() {
    let (server, mut world) = (Postgres::start(), World::new());
    let pooler = server.pooler(2);
    let mut archives = [(); 2].map(|()| Books::at(Location::Postgres(pooler.url.clone()), &world));
    for round in 0..8 {
        let books = &mut archives[round % 2];
        assert_eq!(pay_and_count(&mut world, books), round + 1);
        books.scribe(world.holder(0).unwrap()).checkpoint().unwrap();
        books.crash(&world, world.holder(0).unwrap());
        execute_at(
            &format!("{}&application_name=other", pooler.url),
            "DO $$ BEGIN
               ASSERT NOT EXISTS (TABLE pg_prepared_statements), 'a statement';
               ASSERT NOT EXISTS (SELECT FROM pg_settings WHERE source = 'session' AND setting NOT IN ('UTF8', 'other')), 'a setting';
             END $$",
        );
        if round == 5 {
            server.execute(CLOSE_SESSIONS);
        }
    }
}

#[test]
fn commits_are_synced_and_a_stricter_setting_stays() {
    let (server, mut world) = (Postgres::start(), World::new());
    drop(Books::at(server.location(), &world));
    for (given, used) in [("off", "on"), ("local", "on"), ("remote_write", "on"), ("remote_apply", "remote_apply")] {
        server.execute(&format!(
            "ALTER DATABASE postgres SET synchronous_commit = {given};
             CREATE OR REPLACE FUNCTION watch() RETURNS trigger LANGUAGE plpgsql AS
             $$ BEGIN ASSERT current_setting('synchronous_commit') = '{used}'; RETURN NULL; END $$;
             CREATE OR REPLACE TRIGGER watch AFTER UPDATE ON shards EXECUTE FUNCTION watch()"
        ));
        let mut books = Books::at(server.location(), &world);
        assert!(pay_and_count(&mut world, &mut books) > 0);
    }
}

#[test]
fn a_question_that_a_replica_cancels_for_its_replay_is_put_again() {
    let (server, world) = (Postgres::start(), World::new());
    let books = Books::at(server.location(), &world);
    server.execute(
        "CREATE SEQUENCE tries; CREATE SCHEMA ridgeline;
         CREATE FUNCTION once() RETURNS SETOF owners LANGUAGE plpgsql AS
           $$ BEGIN IF nextval('tries') = 1 THEN RAISE serialization_failure; END IF; END $$;
         CREATE VIEW ridgeline.owners AS SELECT * FROM once()",
    );
    assert_eq!(books.history(0, &ReadToken::default()), Ok(Vec::new()));
}

/// The server ends a session that is idle in a transaction for 30 s, and a large file takes longer.
#[test]
fn a_long_search_of_a_history_file_keeps_its_session() {
    const CREDITS: usize = 32;
    let (server, mut world, folder) = (Postgres::start(), World::new(), tempfile::TempDir::new().unwrap());
    let (mut books, [payer, shop, _]) = (Books::at(server.location(), &world), SHARDS.map(|it| world.wallet_in(it)));
    world.pay(payer, payer, 1, "");
    books.skip(&world, SHARDS[0]).unwrap();
    (0..CREDITS).for_each(|_| drop(world.pay(payer, shop, 1, "")));
    world.deliver();
    books.catch_up(&world, SHARDS);
    assert!(books.roll().unwrap());
    world.live(DAY / 24);
    books.catch_up(&world, SHARDS);
    crate::files::export(&books, folder.path(), 2).unwrap();

    let slowly = |from, to| {
        if [from, to] == SHARDS[..2] {
            std::thread::sleep(std::time::Duration::from_secs(1));
        }
        0
    };
    let found = books.archive.clone().replay().unwrap().credits_in_files(slowly);
    assert_eq!(found.map(|it| it.0.len()), Ok(CREDITS));
}
