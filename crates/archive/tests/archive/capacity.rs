//! What the archive is known to do too slowly.

use crate::world::*;
use protocol::Entry;
use protocol::fixtures::expected_failure;
use protocol::wire::MAX_RUN_BLOCKS;
use std::time::{Duration, Instant};

const FARES: u64 = 10_000;

/// Between two shards, each with a reference.
fn trade() -> World {
    let mut world = World::new();
    let [rider, shop, _] = SHARDS.map(|shard| world.wallet_in(shard));
    for (from, to) in [(rider, shop), (shop, rider)].repeat(FARES as usize / 2000) {
        world.time += Duration::from_secs(2);
        let fares = Vec::from_iter((0..1000).map(|it| Entry::Transfer(world.transfer(from, to, 1, &format!("r{it}")))));
        world.block(world.holder(from).unwrap(), fares);
        world.deliver();
    }
    world
}

/// SQLite has one writer, so more cores would not help.
#[test]
fn the_default_database_is_written_as_fast_as_rush_hour_pays() {
    let (world, mut took) = (trade(), Duration::ZERO);
    let mut books = Books::in_sqlite(&world);
    for shard in SHARDS {
        let scribe = books.scribe(shard);
        while let Some(run) = world.run_for(scribe, MAX_RUN_BLOCKS) {
            take(scribe, run).unwrap();
        }
        let began = Instant::now();
        scribe.write().unwrap();
        took += began.elapsed();
    }
    let rate = FARES as f64 / took.as_secs_f64();
    expected_failure("K50", "fares a second", || assert!(rate > 60_000.0, "{rate} fares a second"));
}

fn bytes_read() -> u64 {
    std::fs::read_to_string("/proc/self/io").unwrap().split_whitespace().nth(1).unwrap().parse().unwrap()
}

/// One shard is written a partition later than the other, as after a catch-up.
#[test]
fn a_partition_moves_without_reading_the_earlier_files_over_and_over() {
    let (world, folder) = (trade(), tempfile::tempdir().unwrap());
    let mut books = Books::in_sqlite(&world);
    for shard in [SHARDS[0], SHARDS[1]] {
        books.catch_up(&world, [shard, SHARDS[2]]);
        crate::files::export(&books, folder.path(), 0).unwrap();
    }
    let [first, second] = [(); 2].map(|()| {
        let (before, began) = (bytes_read(), Instant::now());
        crate::files::export(&books, folder.path(), 2).unwrap();
        println!("it took {:?}", began.elapsed());
        bytes_read() - before
    });
    crate::files::assert_rows(&books, "transfers", 0);
    expected_failure("K51", "bytes for each", || {
        assert!(
            second / FARES < 8192,
            "it reads {} bytes for each movement, against {}",
            second / FARES,
            first / FARES
        );
    });
}
