//! L4: final blocks can always be fetched, and nobody is made to fetch or check what it does not need.

use crate::stage::{Block, HONEST, Shard, fare, key, neighbour, own_transfer};
use protocol::Kind::{Commit, Vote};
use protocol::wire::{CatchUp, ConsensusMessage, FinalRun, PeerMessage, Reply, Request};
use protocol::{Certificate, Height, MAX_BLOCK_ENTRIES, Seat};
use ridgeline_validator::{ClientId, Config, Input};
use std::time::Duration;

/// 1.5 MB, so that eleven outgrow a frame.
fn full_block(shard: &mut Shard, parent: &Block) -> Block {
    let first = parent.id().height.0 * MAX_BLOCK_ENTRIES as u64;
    shard.block(0, parent, (first..first + MAX_BLOCK_ENTRIES as u64).map(own_transfer))
}

/// M8 would spread these stories' blocks over many seconds. The bounds on runs must hold at any rate.
fn at_any_rate(config: Config) -> Shard {
    let mut shard = Shard::with_liars(&[0, 1], Config { shard_rate: u32::MAX, ..config });
    shard.separate();
    shard
}

/// Asks a validator for all its final blocks, as an archive does. The stage refuses an answer that fits no frame.
fn assert_serves_all_blocks(shard: &mut Shard, seat: usize) {
    let (mut from, tip) = (Height(1), shard.status(seat).final_height);
    while from <= tip {
        shard.meddling.replies.clear();
        shard.flood(seat, [Input::Request(ClientId(0), Request::Blocks { ticket: 0, from })]);
        let is_answer = |(_, reply): &(_, Reply)| matches!(reply, Reply::Blocks { .. } | Reply::Refused { .. });
        shard.wait_until("it answers", |shard| shard.meddling.replies.iter().any(is_answer));
        match shard.meddling.replies.drain(..).find(is_answer) {
            Some((_, Reply::Blocks { run, .. })) => from = run.certificate.block().height.next(),
            other => panic!("seat {seat} has block {from} on its disk, and says {other:?}"),
        }
    }
}

#[test]
fn a_leader_that_withholds_final_certificates_cannot_make_a_run_too_long_to_serve() {
    let mut shard = at_any_rate(Config::default());
    let mut head = shard.origin();
    for _ in 0..12 {
        let next = full_block(&mut shard, &head);
        shard.offer(0, &next, HONEST);
        if shard.signers(Vote, 0, &next).is_empty() {
            break;
        }
        shard.show_lock(0, &next, HONEST);
        head = next;
    }
    shard.show(Commit, 0, &head, HONEST);
    assert!(head.id().height > Height(3) && shard.is_final(&head));
    shard.heal();

    assert_serves_all_blocks(&mut shard, 2);
    shard.restart(2, shard.disk(2));
    assert_serves_all_blocks(&mut shard, 2);
}

#[test]
fn an_archive_that_asks_four_times_a_second_gains_on_a_busy_shard() {
    let mut shard = at_any_rate(Config::default());
    let mut head = shard.origin();
    // 10,000 fares a second.
    for step in 0..15 {
        head = shard.block(0, &head, (500 * step..500 * (step + 1)).map(own_transfer));
        shard.finalize(0, &head, [2, 3, 4]);
        shard.wait(Duration::from_millis(50));
    }

    shard.meddling.replies.clear();
    shard.flood(2, [Input::Request(ClientId(0), Request::Blocks { ticket: 0, from: Height(4) })]);
    let fares = |shard: &Shard| {
        shard.meddling.replies.iter().find_map(|(_, reply)| match reply {
            Reply::Blocks { run, .. } => Some(run.blocks.iter().map(|it| it.body.entries.len()).sum::<usize>()),
            _ => None,
        })
    };
    shard.wait_until("it answers", |shard| fares(shard).is_some());
    assert!(fares(&shard) > Some(10_000 / 3), "{:?}", fares(&shard));
}

/// Seat 6 misses twelve blocks, each with a certificate of its own. It is shown only the last certificate, and is
/// offered the blocks by hash, and as one run. Its own log must still be one that it can serve.
#[test]
fn liars_cannot_feed_a_validator_more_under_one_certificate_than_it_can_pass_on() {
    let mut shard = at_any_rate(Config::default());
    let mut head = shard.origin();
    for _ in 0..12 {
        head = full_block(&mut shard, &head);
        shard.finalize(0, &head, [2, 3, 4]);
    }
    shard.show(Commit, 0, &head, [6]);
    shard.wait(Duration::from_secs(2));

    shard.set_network(|_, _, _| true);
    shard.wait_until("it has caught up", |shard| shard.status(6).final_height >= head.id().height);
    shard.restart(6, shard.disk(6));
    assert_serves_all_blocks(&mut shard, 6);
}

/// Seat 6 holds 13 MB of blocks for a lock, and learns from a snapshot that they are final. Then come 6 MB more under one
/// certificate. An archive keeps it from pruning any of them.
#[test]
fn a_snapshot_leaves_no_stretch_of_the_log_that_is_too_long_to_serve() {
    let config = Config { recent_blocks_bytes: 0, archives: vec![neighbour(0)], ..Config::default() };
    let mut shard = at_any_rate(config);
    let mut head = shard.origin();
    for height in 1..=18 {
        head = if height <= 9 { full_block(&mut shard, &head) } else { shard.block(0, &head, []) };
        shard.finalize(0, &head, [2, 3, 4]);
    }
    shard.show(Vote, 0, &head, [6]);
    shard.wait_until("it has the lock", |shard| shard.signers(Commit, 0, &head).contains(&6));

    shard.meddling.logs_pruned = true;
    shard.set_network(|from, to, message| match message {
        PeerMessage::CatchUp(_) => from == 6 || to == 6,
        _ => to == 6 && matches!(message, PeerMessage::Consensus(ConsensusMessage::Heartbeat(_))),
    });
    shard.wait_until("it has a snapshot", |shard| shard.snapshots_installed == 1);
    shard.meddling.logs_pruned = false;
    shard.wait(Duration::from_millis(50));
    shard.separate();

    for _ in 0..4 {
        head = full_block(&mut shard, &head);
        shard.offer(0, &head, [2, 3, 6]);
    }
    shard.show(Vote, 0, &head, [2, 3, 6]);
    shard.show(Commit, 0, &head, [6]);
    assert_eq!(shard.status(6).final_height, head.id().height);
    shard.wait(Duration::from_secs(3));
    assert_serves_all_blocks(&mut shard, 6);
}

#[test]
fn runs_that_nobody_asked_for_are_not_checked() {
    let mut shard = Shard::with_two_liars();
    let block = shard.block(0, &shard.origin(), []);
    let signatures = Seat::all().map(|seat| (seat, fare(0, 1).signature)).collect();
    let certificate = Certificate { signatures, ..shard.certificate(Vote, 0, &block) };
    let run = CatchUp::Final(FinalRun { blocks: vec![block.block().unwrap().clone()], certificate });
    let flood = |from| vec![from; 1000].into_iter().map(|from| Input::Message(from, PeerMessage::CatchUp(run.clone())));

    assert_eq!(shard.flood(2, flood(neighbour(0)).chain(flood(key(1)))), 0);

    // A member that gets itself asked is heard once for each question.
    shard.claim_height(1, Height(1), [2]);
    shard.wait_until("it asks", |shard| questions(shard) > 0);
    assert!((7..=14).contains(&shard.flood(2, flood(key(1)))));
}

fn questions(shard: &Shard) -> usize {
    let is_question = |message: &PeerMessage| matches!(message, PeerMessage::CatchUp(CatchUp::WantFinal { .. }));
    shard.meddling.sent.iter().filter(|(_, _, message)| is_question(message)).count()
}

#[test]
fn two_boasters_cannot_make_a_working_shard_fetch_anything() {
    for boast in [|_| u64::MAX, |height| height + 30] {
        let mut shard = Shard::honest();
        shard.tamper(move |from, _, message| {
            if let (5 | 6, PeerMessage::Consensus(ConsensusMessage::Heartbeat(heartbeat))) = (from, message) {
                heartbeat.final_height = Height(boast(heartbeat.final_height.0));
            }
            Some(Duration::ZERO)
        });
        shard.wait(Duration::from_secs(3));
        for number in 0..100 {
            shard.submit(&own_transfer(number), [0]);
            shard.wait(Duration::from_millis(20));
        }
        assert_eq!((shard.settlements.len(), questions(&shard)), (100, 0));
    }
}

#[test]
fn a_boast_that_was_believed_in_a_stall_is_dropped_when_the_shard_goes_on() {
    let mut shard = Shard::with_two_liars();
    shard.claim_height(1, Height(u64::MAX), HONEST);
    shard.wait_until("they ask", |shard| questions(shard) > 0);
    shard.heal();
    shard.wait(Duration::from_secs(2));

    shard.meddling.sent.clear();
    for _ in 0..5 {
        shard.claim_height(1, Height(u64::MAX), HONEST);
        shard.wait(Duration::from_secs(1));
    }
    assert_eq!(questions(&shard), 0);
}
