//! L4, R3: liars that sign nothing wrong, and only try to keep an honest validator from catching up.

use crate::stage::{Disk, HONEST, Shard, fare, key};
use protocol::wire::{CatchUp, ConsensusMessage, Heartbeat, PartId, PeerMessage, Reply, Request, ValidatorState};
use protocol::{Entry, Epoch, Height, Moment, Rejoin, Seat, View, fixtures};
use ridgeline_validator::{ClientId, Config, Input};
use std::time::Duration;

const AT_ONCE: Option<Duration> = Some(Duration::ZERO);

fn rejoin(shard: &Shard, seat: usize) -> Input {
    let (committee, seat) = (shard.validator(seat).chain().committee(), Seat::new(seat));
    let rejoin = Rejoin::sign(committee, seat, [0; 16], &fixtures::validator_key(committee.shard(), seat));
    Input::Message(key(seat.index()), PeerMessage::Forward(vec![Entry::Rejoin(rejoin)]))
}

/// Seat 6 needs a snapshot: its disk is empty, and nobody has the first blocks any more.
fn needing_a_snapshot(tamper: impl FnMut(usize, usize, &mut PeerMessage) -> Option<Duration> + 'static) -> Shard {
    let mut shard = Shard::honest();
    shard.submit(&fare(0, 10), [0]);
    shard.wait(Duration::from_secs(2));
    for seat in (0..6).rev() {
        shard.restart(seat, shard.disk(seat));
    }
    shard.heal();
    shard.meddling.logs_pruned = true;
    shard.tamper(tamper);
    shard.restart(6, Disk::default());
    (0..6).for_each(|seat| _ = shard.flood(seat, [Input::LinkUp(key(6))]));
    shard
}

#[test]
fn boasting_liars_cannot_hide_the_only_validator_that_is_ahead() {
    let mut shard = Shard::honest();
    shard.wait(Duration::from_millis(100));
    shard.tamper(|_, _, message| {
        AT_ONCE.filter(|_| !matches!(message, PeerMessage::Consensus(ConsensusMessage::Certificate(_))))
    });
    shard.flood(0, [rejoin(&shard, 6)]);
    assert_eq!([0, 1].map(|seat| shard.status(seat).leadership.epoch), [Epoch(1), Epoch(0)]);

    shard.tamper(|from, _, _| AT_ONCE.filter(|_| from < 5));
    let (epoch, view, final_height, sent_at) = (Epoch(0), View(0), Height(u64::MAX), Moment(0));
    let boast =
        Heartbeat { epoch, view, final_height, active: true, proposal: None, sent_at, echo: None, ballot_ms: 0 };
    let boast = |liar| Input::Message(key(liar), PeerMessage::Consensus(ConsensusMessage::Heartbeat(boast.clone())));
    for _ in 0..10 {
        (1..5).for_each(|seat| _ = shard.flood(seat, [5, 6].map(boast)));
        shard.wait(Duration::from_secs(1));
    }

    shard.submit(&fare(0, 10), 0..5);
    shard.wait_until("a fare is final", |shard| !shard.settlements.is_empty());
}

/// Nobody marks governance as stalled, or any shard while governance is down.
#[test]
fn two_peers_are_believed_that_blocks_are_gone_once_nothing_else_has_helped_for_long() {
    let mut shard = Shard::honest_with(Config { recent_blocks_bytes: 0, ..Config::default() });
    for amount in 1..=40 {
        shard.submit(&fare(0, amount), [0]);
        shard.wait(Duration::from_millis(100));
    }
    shard.wait(Duration::from_secs(3));
    shard.meddling.logs_pruned = true;
    let height = shard.status(3).final_height;
    [0, 1, 2, 5, 6].into_iter().for_each(|seat| shard.kill(seat));
    for seat in 0..3 {
        // It loses one of its first blocks, and so the state, and keeps its last vote.
        let disk = shard.disk(seat);
        (1..6).for_each(|page| disk.flip_bit("log-000000000000", page * 8 * store::PAGE_BYTES as u64));
        shard.restart(seat, disk);
        assert!(shard.status(seat).final_height < height);
    }
    for (seat, peer) in (0..5).flat_map(|seat| (0..3).map(move |peer| (seat, peer))).filter(|it| it.0 != it.1) {
        shard.flood(seat, [Input::LinkUp(key(peer))]);
    }

    shard.wait(Duration::from_secs(10));
    shard.wait_until("they have the state", |shard| (0..3).all(|seat| shard.status(seat).final_height >= height));
    let paid = shard.settlements.len();
    shard.submit(&fare(1, 10), 0..5);
    shard.wait_until("a fare is final", |shard| shard.settlements.len() > paid);
}

#[test]
fn liars_that_never_answer_are_not_the_only_ones_asked_for_a_snapshot() {
    for liars in [[1, 2], [2, 4], [4, 5], [1, 5]] {
        let mut shard = needing_a_snapshot(move |from, _, message| {
            AT_ONCE.filter(|_| !(liars.contains(&from) && matches!(message, PeerMessage::CatchUp(_))))
        });
        shard.wait_until("it has rejoined", |shard| shard.status(6).standing == ValidatorState::Active);
    }
}

#[test]
fn a_liar_that_dribbles_blocks_is_passed_over() {
    let mut shard = Shard::honest();
    for amount in 1..=200 {
        shard.submit(&fare(0, amount), [0]);
        shard.wait(Duration::from_millis(10));
    }
    let certificates: Vec<_> = (shard.meddling.sent.iter())
        .filter_map(|(_, _, message)| match message {
            PeerMessage::Consensus(ConsensusMessage::Certificate(it)) if it.is_final() => Some(it.clone()),
            _ => None,
        })
        .collect();
    shard.tamper(move |from, _, message| match message {
        PeerMessage::CatchUp(CatchUp::Final(run)) if from < 2 => {
            let first = certificates.iter().find(|it| it.block() == run.blocks[0].header.id())?;
            run.blocks.truncate(1);
            run.certificate = first.clone();
            Some(Duration::from_millis(700))
        }
        _ => AT_ONCE,
    });

    shard.restart(6, Disk::default());
    shard.wait_until("it has rejoined", |shard| shard.status(6).standing == ValidatorState::Active);
}

#[test]
fn a_liar_that_dribbles_a_snapshot_is_passed_over() {
    let mut shard = Shard::honest();
    for round in 0..24 {
        let fares = (0..1000).map(|number| fixtures::transfer(number % 4, number % 4, 1, round * 1000 + number));
        shard.flood(0, fares.map(|fare| Input::Request(ClientId(0), Request::Pay(fare))));
        shard.wait(Duration::from_millis(100));
    }
    let parts = shard.validator(0).chain().snapshot().unwrap().parts();
    assert!(parts >= 8, "{parts} parts");

    shard.tamper(|from, _, message| match message {
        PeerMessage::CatchUp(CatchUp::Part(part)) if from < 2 => {
            Some(Duration::from_millis(1200) * part.id.index.min(4))
        }
        PeerMessage::CatchUp(CatchUp::Final(_)) => {
            *message = PeerMessage::CatchUp(CatchUp::Gone);
            AT_ONCE.filter(|_| from >= 2)
        }
        _ => AT_ONCE,
    });
    let began = shard.elapsed();
    shard.restart_stateless(6);
    shard.wait_until("it has the state", |shard| shard.validator(6).chain().has_state());

    assert!(shard.elapsed() - began < Duration::from_secs(6), "it took {:?}", shard.elapsed() - began);
}

#[test]
fn clients_that_cling_to_old_snapshots_do_not_get_them_served_to_a_peer() {
    let mut shard = Shard::honest();
    let ask = |client, part| Input::Request(ClientId(client), Request::Snapshot { ticket: 0, part });
    let mut pinned = Vec::new();
    shard.flood(2, (1..=3).map(|client| Input::Connected(ClientId(client), fixtures::access_key().public())));
    for step in 0..100 {
        shard.wait(Duration::from_millis(100));
        if step % 11 == 0 && pinned.len() < 3 {
            let client = 1 + pinned.len() as u64;
            shard.flood(2, [ask(client, PartId { height: Height(0), index: 0 })]);
            pinned.push((client, PartId { height: shard.status(2).final_height, index: 1 }));
        }
        shard.flood(2, pinned.iter().map(|&(client, part)| ask(client, part)));
    }
    assert!(shard.meddling.replies.iter().all(|(_, reply)| !matches!(reply, Reply::Refused { .. })));

    let tip = shard.status(2).final_height;
    let manifest = CatchUp::WantPart(PartId { height: Height(0), index: 0 });
    shard.flood(2, [Input::Message(key(6), PeerMessage::CatchUp(manifest))]);
    shard.wait(Duration::from_millis(100));

    let served = shard.meddling.sent.iter().find_map(|(_, _, message)| match message {
        PeerMessage::CatchUp(CatchUp::Part(part)) => Some(part.id.height),
        _ => None,
    });
    assert!(served >= Some(tip), "{served:?} is older than {tip}");
}

#[test]
fn clients_cannot_crowd_out_a_peer_that_needs_a_block() {
    let mut shard = Shard::honest();
    shard.submit(&fare(0, 10), [0]);
    shard.wait(Duration::from_millis(100));

    let part = PartId { height: Height(0), index: 0 };
    let crowd =
        (0..1000).map(|number| Input::Request(ClientId(1 + number % 50), Request::Snapshot { ticket: 0, part }));
    let wanted = CatchUp::WantBranch { tip: shard.validator(2).chain().tip().id(), above: Height(0) };
    shard.flood(2, crowd.chain([Input::Message(key(6), PeerMessage::CatchUp(wanted))]));
    shard.wait(Duration::from_millis(50));

    assert!(shard.meddling.sent.iter().any(|sent| matches!(sent, (2, _, PeerMessage::CatchUp(CatchUp::Branch(_))))));
}

#[test]
fn a_validator_without_state_survives_what_it_is_asked_to_pass_on() {
    let mut shard = Shard::with_two_liars();
    shard.restart_stateless(HONEST[0]);
    assert_eq!(shard.status(HONEST[0]).standing, ValidatorState::Active);

    shard.flood(HONEST[0], [rejoin(&shard, HONEST[1])]);
}
