//! N2, S7: the threads that a node starts for slow syncs, and when it has cores to spare.

use crate::shard::Shard;
use protocol::SEATS;
use ridgeline_node::{NodeConfig, Options, SLOW_SYNC};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread::sleep;
use std::time::Duration;

/// Only five run, so nothing is final without the last, whose syncs take `during_sync` longer.
async fn bare_quorum(during_sync: fn()) -> Shard {
    let mut shard = Shard::create();
    (0..4).for_each(|seat| shard.start(seat));
    shard.try_start(4, Options { during_sync: Some(during_sync), ..Options::default() }).unwrap();
    shard.pay(4).await;
    shard
}

#[tokio::test]
async fn a_node_answers_in_the_middle_of_a_slow_sync() {
    /// Odd during a sync.
    static EDGES: AtomicU64 = AtomicU64::new(0);
    let shard = bare_quorum(|| {
        EDGES.fetch_add(1, SeqCst);
        sleep(Duration::from_millis(100));
        EDGES.fetch_add(1, SeqCst);
    })
    .await;

    // The second answer was asked for after the first had come.
    let last = AtomicU64::new(0);
    let within_one_sync = |edges: u64| last.swap(edges, SeqCst) == edges && edges % 2 == 1;
    shard.status_when(4, |_| within_one_sync(EDGES.load(SeqCst))).await;
}

#[tokio::test]
async fn no_vote_leaves_before_another_thread_has_finished_its_sync() {
    static IS_STUCK: AtomicBool = AtomicBool::new(false);
    let mut shard = bare_quorum(|| {
        sleep(2 * SLOW_SYNC);
        while IS_STUCK.load(SeqCst) {
            sleep(SLOW_SYNC);
        }
    })
    .await;

    IS_STUCK.store(true, SeqCst);
    let paying = async {
        shard.pay(1).await;
        IS_STUCK.load(SeqCst)
    };
    let mending = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        IS_STUCK.store(false, SeqCst);
    };
    assert!(!tokio::join!(paying, mending).0, "the fare was final without the sync");
    shard.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn nodes_with_a_thread_for_their_sockets_pay_and_free_their_ports_when_they_stop() {
    let mut shard = Shard::create();
    for folder in (0..SEATS).map(|seat| shard.folder(seat)) {
        NodeConfig { verify_threads: 4, ..NodeConfig::load(&folder).unwrap() }.save(&folder).unwrap();
    }
    for _ in 0..2 {
        (0..SEATS).for_each(|seat| shard.start(seat));
        shard.pay(20).await;
        shard.assert_nothing_is_lost().await;
        (0..SEATS).for_each(|seat| shard.stop(seat));
    }
}
