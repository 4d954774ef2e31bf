//! S2, S5: a validator that jumps to a snapshot is still bound by its final log, and by all that it has signed.

use crate::stage::{Block, NOBODY, Shard, fare, key, own_transfer};
use protocol::Kind::{Commit, Open, Vote};
use protocol::wire::{CatchUp, ConsensusMessage, PeerMessage, ValidatorState};
use protocol::{Epoch, Height, View};
use ridgeline_validator::{Config, Input};
use std::time::Duration;

/// More blocks than a validator keeps in memory when it is told to keep none.
const LONG_RUN: u64 = 18;

/// Nobody can serve an old block, so whoever lacks one needs a snapshot.
fn forgetful(liars: &[usize]) -> Shard {
    let mut shard = Shard::with_liars(liars, Config { recent_blocks_bytes: 0, ..Config::default() });
    shard.meddling.logs_pruned = true;
    shard
}

/// The snapshot reaches the disk, and the view that came with it does not, since no signature waits for that.
#[test]
fn a_restart_just_after_a_snapshot_does_not_go_back_to_the_view_before_it() {
    let (ahead, restarted) = ([2, 3, 4], 6);
    let mut shard = forgetful(&[0, 1]);
    shard.separate();
    let origin = shard.origin();

    // View 0 gets as far as a lock, which the liars keep to themselves. View 1 abandons that block.
    let abandoned = shard.propose(0, &origin, [fare(0, 600)], [2, 5, restarted]);
    shard.bring_to_view(1, &ahead);
    shard.new_view(shard.five_reports(shard.forged_reports(1, None, &[]), ahead), ahead);
    shard.show(Open, 1, &origin, ahead);
    let mut head = origin;
    for _ in 0..LONG_RUN {
        head = shard.block(1, &head, []);
        shard.finalize(1, &head, ahead);
    }

    shard.set_network(move |from, to, message| {
        let is_catching_up =
            matches!(message, PeerMessage::CatchUp(_) | PeerMessage::Consensus(ConsensusMessage::Heartbeat(_)));
        is_catching_up && (from == restarted && to != 5 || to == restarted)
    });
    shard.wait_until("it has the snapshot", |shard| shard.status(restarted).final_height == head.id().height);
    shard.separate();
    shard.wait(Duration::from_millis(50));

    // Once the epoch is over, no answer to its roll call holds a certificate that it can use.
    let end = shard.end_of_epoch(1, &head);
    shard.finalize(1, &end, ahead);
    assert_eq!(shard.status(2).leadership.epoch, Epoch(1));
    shard.tamper(|_, _, message| {
        if let PeerMessage::Consensus(ConsensusMessage::RollAnswer(answer)) = message {
            (answer.certificates, answer.final_height) = (Vec::new(), Height(0));
        }
        Some(Duration::ZERO)
    });
    shard.restart(restarted, shard.disk(restarted));
    let status = shard.status(restarted);
    assert_eq!((status.standing, status.final_height), (ValidatorState::Active, head.id().height));

    // The first time a lock is taken, and the second time it is answered (L4).
    (0..2).for_each(|_| shard.show(Vote, 0, &abandoned, [restarted]));

    assert_eq!(shard.signers(Commit, 0, &abandoned), NOBODY);
    assert_eq!(shard.status(restarted).leadership.view, View(1));
    shard.assert_one_history();
}

#[test]
fn validators_that_jump_to_a_snapshot_keep_the_blocks_that_they_have_locked() {
    let mut shard = forgetful(&[0]);
    let locked = leave_a_lock_above_a_run(&mut shard, 1);

    shard.wait_until("the locked block is final", |shard| shard.is_final(&locked));
    assert!(shard.snapshots_installed >= 4);
    shard.assert_one_history();
}

#[test]
fn they_still_have_those_blocks_after_a_restart() {
    let mut shard = forgetful(&[0]);
    let locked = leave_a_lock_above_a_run(&mut shard, 1);

    assert!(shard.snapshots_installed >= 4);
    (3..7).for_each(|seat| shard.restart(seat, shard.disk(seat)));

    shard.wait_until("the locked block is final", |shard| shard.is_final(&locked));
    shard.assert_one_history();
}

/// Nothing is pruned, and the settings are the defaults, but that M8 lets the blocks come at once. 4.6 MB of them have only
/// one certificate.
#[test]
fn a_long_run_under_one_certificate_sends_nobody_for_a_snapshot() {
    let mut shard = Shard::with_liars(&[0], Config { shard_rate: u32::MAX, ..Config::default() });
    let locked = leave_a_lock_above_a_run(&mut shard, 1400);

    shard.wait_until("the locked block is final", |shard| shard.is_final(&locked));
    assert_eq!(shard.snapshots_installed, 0);
}

/// The one liar leads. Seats 1 and 2 learn that a run is final, while the other four lock two blocks above it, which
/// nobody else has. The liar keeps its view until those four have caught up with the run, and then falls silent.
fn leave_a_lock_above_a_run(shard: &mut Shard, transfers_a_block: u64) -> Block {
    let (all, told, others) = ([1, 2, 3, 4, 5, 6], [1, 2], [3, 4, 5, 6]);
    shard.meddling.liars_withhold = true;
    // The run's certificate alone would spare the four any fetching, so that is lost too.
    let keeps_the_view = |_, _, message: &PeerMessage| {
        !matches!(message, PeerMessage::Consensus(ConsensusMessage::Suspect(_) | ConsensusMessage::Certificate(_)))
    };
    shard.set_network(keeps_the_view);
    let mut run = shard.origin();
    for block in 0..LONG_RUN {
        let first = block * transfers_a_block;
        run = shard.propose(0, &run, (first..first + transfers_a_block).map(own_transfer), all);
        shard.show_lock(0, &run, all);
    }
    shard.show(Commit, 0, &run, told);
    let between = shard.propose(0, &run, [], others);
    let locked = shard.propose(0, &between, [], others);
    shard.show_lock(0, &locked, others);
    shard.push_out_spare_proposals(&locked, others);

    if shard.meddling.logs_pruned {
        // The two keep the run in memory until they have written its certificate.
        shard.set_network(|_, _, _| false);
        shard.wait(Duration::from_secs(3));
        shard.set_network(keeps_the_view);
    }

    for _ in 0..500 {
        if others.iter().all(|&seat| shard.status(seat).final_height == run.id().height) {
            shard.wait(Duration::from_millis(50));
            shard.set_network(|_, _, _| true);
            return locked;
        }
        shard.claim_height(0, run.id().height, others);
        for seat in others {
            shard.flood(seat, [Input::Message(key(0), PeerMessage::CatchUp(CatchUp::Gone))]);
        }
        shard.wait(Duration::from_millis(20));
    }
    panic!("the four have not caught up with the run");
}

/// The liar leads, and tells only seat 1 that the epoch is over. Seat 6 takes a snapshot from seat 1, which then dies.
/// Seat 6 is in the next epoch and has no blocks to give. The other four are too few to change their view.
#[test]
fn a_certificate_that_only_a_snapshot_holds_still_reaches_the_others() {
    let (voters, doomed, jumper) = ([1, 2, 3, 4, 5], 1, 6);
    let mut shard = forgetful(&[0]);
    shard.set_network(|_, _, _| false);
    let mut head = shard.origin();
    for _ in 0..LONG_RUN {
        head = shard.propose(0, &head, [], voters);
        shard.show(Vote, 0, &head, voters);
        shard.show(Commit, 0, &head, voters);
    }
    let end = shard.end_of_epoch(0, &head);
    shard.offer(0, &end, voters);
    shard.show(Vote, 0, &end, voters);
    shard.show(Commit, 0, &end, [doomed]);

    shard.set_network(move |from, to, message| match message {
        PeerMessage::CatchUp(CatchUp::Part(_)) => from == doomed && to == jumper,
        PeerMessage::CatchUp(_) => from == jumper || to == jumper,
        _ => to == jumper && matches!(message, PeerMessage::Consensus(ConsensusMessage::Heartbeat(_))),
    });
    shard.wait_until("it has the snapshot", |shard| shard.status(jumper).final_height == end.id().height);
    assert_eq!((shard.snapshots_installed, shard.status(2).leadership.epoch), (1, Epoch(0)));
    shard.kill(doomed);

    shard.heal();
    shard.assert_one_history();
}
