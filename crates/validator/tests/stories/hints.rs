//! M6: hints save followers time, and can do nothing else.

use crate::stage::{Shard, own_transfer};
use protocol::wire::{ConsensusMessage, PeerMessage, Request};
use protocol::{Zip215, codec};
use ridgeline_validator::{ClientId, Input};
use std::time::Duration;

const FARES: u64 = 12;

/// Pays some fares in one block, and says for how many of them a follower had the right hint.
fn hints_used(spoil: fn(&mut [u8])) -> usize {
    let mut shard = Shard::with_liars(&[], Default::default());
    shard.tamper(move |_, _, message| {
        if let PeerMessage::Consensus(ConsensusMessage::Hints(_, hints)) = message {
            let mut bytes = codec::encode(hints);
            spoil(&mut bytes[size_of::<u32>()..]);
            *hints = codec::decode(&bytes).unwrap();
        }
        Some(Duration::ZERO)
    });
    let (client, fares) = (ClientId(9), Vec::from_iter((0..FARES).map(own_transfer)));
    let requests = fares.iter().map(|fare| Input::Request(client, Request::Pay(fare.clone())));
    shard.flood(0, [Input::Connected(client, protocol::fixtures::access_key().public())].into_iter().chain(requests));
    shard.wait(Duration::from_millis(300));
    assert!(fares.iter().all(|fare| shard.validator(2).chain().recall(&fare.transfer.id()).is_some()));
    assert_eq!(shard.validator(2).status().view_changes, 0);
    shard.hints_used(2)
}

#[test]
fn a_follower_has_the_leaders_hint_for_every_fare() {
    assert_eq!(hints_used(|_| {}) as u64, if Zip215::name() == "portable" { 0 } else { FARES });
}

#[test]
fn a_block_with_false_hints_becomes_final_all_the_same() {
    assert_eq!(hints_used(|hints| hints.chunks_mut(68).for_each(|hint| hint[9] ^= 1)), 0);
    assert_eq!(hints_used(<[u8]>::reverse), 0);
}
