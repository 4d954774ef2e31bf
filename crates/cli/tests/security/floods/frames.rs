//! N1, M7: frames that are costly to decode do not stop a shard that has no fault of its own.

use super::{assert_served, pay_directly, time_fares};
use crate::rig::{Rig, SHARD, seat, seats_of};
use crate::tools::*;
use client::Question;
use fleet::ValidatorId;
use net::{Links, Remote};
use protocol::merkle::Proof;
use protocol::wire::{CatchUp, MAX_FRAME_BYTES, PartId, PeerMessage, Reply, SnapshotPart};
use protocol::*;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

/// A block of nearly 2 MB, within every limit: slices of 4,096 entries that take five bytes each on the wire.
fn swelling_block(rig: &Rig) -> (Arc<Block>, Certificate) {
    let Ok(Reply::Blocks { run, .. }) = rig.ask(seat(0), Question::Blocks(Height(1))) else { panic!("no blocks") };
    let (mut block, proof) = ((*run.blocks[0]).clone(), Proof { len: 0, start: 0, outside: Vec::new() });
    let (counts, peer_epoch) = Default::default();
    let slice = Box::new(Slice {
        successions: Vec::new(),
        source: protocol::fixtures::attest(&block.header),
        link: Link { peer: SHARD, counts, stream: Hash::ZERO, sent_value: 0, received_value: 0, peer_epoch },
        link_proof: proof.clone(),
        entries: vec![StreamEntry::Change(Box::new(Change::Stalled(SHARD, true))); MAX_SLICE_ENTRIES],
        entries_proof: proof,
    });
    block.body.entries = vec![Entry::Slice(slice.clone()); (MAX_BLOCK_BYTES - 4096) / codec::encoded_len(&slice)];
    assert!(block.is_within_limits());
    (Arc::new(block), run.certificate)
}

fn swelling_message(rig: &Rig, bytes: usize) -> Vec<u8> {
    codec::encode(&PeerMessage::CatchUp(CatchUp::Branch(vec![swelling_block(rig).0; bytes / MAX_BLOCK_BYTES])))
}

fn plain_part(bytes: usize) -> SnapshotPart {
    SnapshotPart { id: PartId { height: Height(0), index: 0 }, bytes: vec![0; bytes - 100] }
}

/// At most `most` frames to each victim, and at most 11 MB a second.
fn pour(rig: &Rig, key: &SecretKey, victims: &[ValidatorId], frame: &[u8], most: usize, seconds: u64) {
    run(async {
        let mut links = Links::validator_that_only_dials(key, rig.network.genesis().network);
        let members: Vec<_> = victims.iter().map(|&id| rig.network.member(id)).collect();
        links.set_roster(members.iter().copied(), &[]);
        let (began, mut sent) = (Instant::now(), vec![0; members.len()]);
        while began.elapsed() < Duration::from_secs(seconds) {
            let due = most.min(1 + (began.elapsed().as_secs_f64() * 11e6) as usize / frame.len());
            for (member, sent) in members.iter().zip(&mut sent).filter(|(_, sent)| **sent < due) {
                *sent += usize::from(links.send(Remote::Validator(member.key), frame));
            }
            let _ = tokio::time::timeout(Duration::from_millis(5), links.ready()).await;
            links.receive(|_| Ok(()));
        }
        println!("frames of {} bytes sent: {sent:?}", frame.len());
    });
}

/// Nineteen bytes in twenty are plain hashes.
fn thinned_out(rig: &Rig) -> Vec<u8> {
    let mut block = (*swelling_block(rig).0).clone();
    let kept = block.body.entries.len() / 20;
    for entry in &mut block.body.entries[kept..] {
        let Entry::Slice(slice) = entry else { unreachable!() };
        slice.entries_proof.outside = vec![Hash::ZERO; codec::encoded_len(&slice.entries) / 32];
        slice.entries.clear();
    }
    let block = Arc::new(block);
    codec::encode(&PeerMessage::CatchUp(CatchUp::Branch(vec![block; 8])))
}

/// Its frames are half the largest, so that seven victims fit in 7 GB.
#[test]
fn two_liars_in_each_of_three_other_shards_do_not_stop_this_one() {
    let _alone = take_the_sockets();
    let rig = start(3, 0);
    let liars = [ShardId(1), ShardId(2), ShardId::GOVERNANCE].into_iter().flat_map(|shard| seats_of(shard).skip(5));
    let (keys, victims) = (Vec::from_iter(liars.map(|id| take_over(&rig, id))), Vec::from_iter(seats_of(SHARD)));
    let under = |frame: Vec<u8>| {
        thread::scope(|scope| {
            for key in &keys {
                scope.spawn(|| pour(&rig, key, &victims, &frame, usize::MAX, 17));
            }
            thread::sleep(Duration::from_secs(2));
            time_fares(&rig, 14, |fare| pay_directly(&rig, fare))
        })
    };
    let bytes = MAX_FRAME_BYTES / 2;
    let swelling = swelling_message(&rig, bytes);
    assert_served(under(codec::encode(&PeerMessage::CatchUp(CatchUp::Part(plain_part(bytes))))), "in the control");
    let served = under(swelling);
    println!("view changes: {}", rig.status(seat(0)).view_changes);
    assert_served(served, "with no fault in their own shard");
    assert_served(under(thinned_out(&rig)), "under frames that swell less");
}
