//! L4: what is large and still on its way is waited for.

use crate::stage::{Shard, key, own_transfer};
use protocol::wire::{CatchUp, ConsensusMessage, PeerMessage, Request};
use ridgeline_validator::{ClientId, Input};
use std::time::Duration;

#[test]
fn a_bulky_proposal_goes_again_if_it_was_lost_and_not_while_it_is_queued() {
    let copies = |is_lost: bool| {
        let mut shard = Shard::honest();
        shard.wait(Duration::from_secs(2));
        let is_bulky = |message: &PeerMessage| matches!(message, PeerMessage::Consensus(ConsensusMessage::Proposal(it)) if it.block.body.entries.len() > 60);
        shard.tamper(move |from, _, message| match is_lost {
            true => (!is_bulky(message)).then_some(Duration::ZERO),
            false => Some(Duration::from_millis(if from == 0 { 0 } else { 500 })),
        });
        let pay = |number| Input::Request(ClientId(0), Request::Pay(own_transfer(number)));
        shard.flood(0, (0..100).map(pay));
        shard.wait(Duration::from_millis(450));
        shard.meddling.sent.iter().filter(|(_, to, message)| *to == key(1) && is_bulky(message)).count()
    };
    assert_eq!([false, true].map(copies), [1, 2]);
}

#[test]
fn a_snapshot_is_fetched_though_each_part_takes_seconds() {
    let mut shard = Shard::honest();
    shard.wait(Duration::from_secs(2));
    shard.tamper(|_, to, message| match message {
        PeerMessage::CatchUp(CatchUp::Part(_)) => Some(Duration::from_secs(2)),
        // All else waits behind the parts.
        _ => (to != 3).then_some(Duration::ZERO),
    });
    shard.restart_stateless(3);
    for _ in 0..90 {
        shard.wait(Duration::from_secs(u64::from(shard.snapshots_installed == 0)));
    }
    assert!(shard.snapshots_installed > 0);
}
