//! How much work it takes to move a partition to files.

use crate::world::*;
use protocol::Entry;
use std::time::Duration;

const FARES: u64 = 10_000;

/// Between two shards, each with a reference. A block has what a shard pays between two writes in rush hour.
fn trade(count: u64) -> World {
    let mut world = World::new();
    let [rider, shop, _] = SHARDS.map(|shard| world.wallet_in(shard));
    let mut random = fastrand::Rng::with_seed(1);
    for (from, to) in [(rider, shop), (shop, rider)].repeat(count as usize / 500) {
        world.time += Duration::from_millis(250);
        let fare = |_| Entry::Transfer(world.transfer(from, to, 1, &random.u32(..).to_string()));
        let fares = Vec::from_iter((0..250).map(fare));
        world.block(world.holder(from).unwrap(), fares);
        world.deliver();
    }
    world
}

fn bytes_read() -> u64 {
    std::fs::read_to_string("/proc/thread-self/io").unwrap().split_whitespace().nth(1).unwrap().parse().unwrap()
}

/// One shard is written a partition later than the other, as after a catch-up.
#[test]
fn a_partition_moves_without_reading_the_earlier_files_over_and_over() {
    let (world, folder) = (trade(FARES), tempfile::tempdir().unwrap());
    let mut books = Books::new(&world);
    for shard in [SHARDS[0], SHARDS[1]] {
        books.catch_up(&world, [shard, SHARDS[2]]);
        crate::files::export(&books, folder.path(), 0).unwrap();
    }
    let [first, second] = [(); 2].map(|()| {
        let before = bytes_read();
        crate::files::export(&books, folder.path(), 2).unwrap();
        bytes_read() - before
    });
    assert_eq!(books.count(Kept::Transfers), 0);
    assert!(second / FARES < 8192, "it reads {} bytes for each movement, against {}", second / FARES, first / FARES);
}
