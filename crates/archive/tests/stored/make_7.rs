//! It made `archives-7.tar.xz`, as a module of `crates/archive/tests/archive` in a checkout of `054f3004`, beside a copy of
//! `questions.rs`. It writes to the folder that `OUT` names, and needs `pg_dump`.

use crate::files::{export, live};
use crate::operations::hold;
use crate::world::*;
use protocol::*;
use ridgeline_archive::fixtures::Postgres;
use ridgeline_archive::{Archive, IfMissing, Indexer, Location, calendar};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// Returns the ids to look up.
fn tell(world: &mut World, books: &mut Books, files: &Path) -> Vec<TransferId> {
    let ([rider, shop, tram], mut ids) = (SHARDS.map(|shard| world.wallet_in(shard)), vec![TransferId([7; 32])]);
    // One partition is only in files, one is in both places, one is closed, and one is open.
    for steps in [2, 1, 0] {
        ids.extend(live(world, books));
        export(books, files, steps).unwrap();
    }
    // Enough for a run of sums.
    for (from, to) in [(tram, shop), (shop, tram)].repeat(3) {
        let fares = Vec::from_iter((0..360).map(|_| Entry::Transfer(world.transfer(from, to, 1, ""))));
        world.block(world.holder(from).unwrap(), fares);
        world.deliver();
    }
    ids.push(hold(world, shop, Duration::from_secs(60), "a"));
    world.end_epoch(SHARDS[1]);
    world.pass(DAY);
    // A credit is sent on.
    ids.push(world.pay(tram, rider, 3, "a").settlement.id);
    assert!(world.order_move(rider, SHARDS[1]));
    let is_open = |from, to| (from, to) != (SHARDS[2], SHARDS[0]);
    world.deliver_until(is_open, |directory| directory.shard_of(&fixtures::address(rider)) == SHARDS[1]);
    (0..3).for_each(|_| world.deliver());
    // The first shard retires.
    assert!(world.order(Action::Drain { shard: SHARDS[0] }));
    world.deliver_until(|_, _| true, |directory| directory.placement.count_of(SHARDS[0]) == 0);
    world.deliver();
    assert!(world.order(Action::Retire { shard: SHARDS[0] }));
    world.deliver_until(|_, _| true, |directory| directory.is_retired(SHARDS[0]));
    world.pass(DAY);
    books.catch_up(world, SHARDS);
    assert_eq!(Indexer::retire(&books.database, world.directory(), SHARDS[0], IfMissing::Wait), Ok(true));
    // The third has a gap, with a fare in it.
    ids.push(world.pay(tram, shop, 4, "a").settlement.id);
    world.deliver();
    books.skip(world, SHARDS[2]).unwrap();
    books.catch_up(world, SHARDS);
    books.scribe(SHARDS[1]).checkpoint().unwrap();
    Indexer::mark(&books.database, SHARDS[1], calendar::now() + DAY).unwrap();
    world.pass(2 * DAY);
    books.catch_up(world, SHARDS);
    // A credit's transfer is not written yet.
    ids.push(world.pay(tram, shop, 5, "a").settlement.id);
    world.deliver();
    books.catch_up(world, [SHARDS[1]]);
    ids
}

#[test]
fn make() {
    let (out, server) = (PathBuf::from(std::env::var("OUT").unwrap()), Postgres::start());
    let sqlite = Location::Sqlite(out.join("archive.sqlite"));
    for (name, location) in [("sqlite", sqlite), ("postgres", server.location())] {
        let mut world = World::new();
        let mut books = Books::at(location.clone(), &world);
        let ids = tell(&mut world, &mut books, &out.join(format!("{name}-files")));
        let as_before = crate::questions::AsBefore { whole_since: |it| it, lines: |it| it };
        let answers = crate::questions::ask_everything(&Archive::new(location, world.genesis.clone()), &ids, as_before);
        fs::write(out.join(format!("{name}.answers")), answers.join("\n")).unwrap();
        fs::write(out.join("genesis"), codec::encode(&*world.genesis)).unwrap();
        fs::write(out.join("ids"), codec::encode(&ids)).unwrap();
        // The blocks after the checkpoints, as validators would still have them.
        let after = [SHARDS[1], SHARDS[2]].map(|shard| {
            books.crash(&world, shard);
            world.run_for(books.scribe(shard), 1024).unwrap()
        });
        fs::write(out.join("later-blocks"), codec::encode(&after)).unwrap();
    }
    let dump = std::process::Command::new("pg_dump").args(["--rows-per-insert=100", "--no-owner", &server.url()]).output();
    let dump = String::from_utf8(dump.unwrap().stdout).unwrap();
    fs::write(out.join("postgres.sql"), Vec::from_iter(dump.lines().filter(|it| !it.starts_with('\\'))).join("\n")).unwrap();
}
