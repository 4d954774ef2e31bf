//! R1 to R3: two liars and one validator that forgot could fork a shard, so none may sign from a disk that forgot.

use crate::stage::{Disk, HONEST, Shard, fare};
use protocol::Kind::{self, Commit, Open, Vote};
use protocol::wire::{ConsensusMessage, PeerMessage, ValidatorState};
use std::time::Duration;

/// Seats 2, 3 and 4 commit to a block, and only a client sees the certificate. Seat 2 then comes back on `disk`.
fn commit_and_forget(shard: &mut Shard, disk: Disk) {
    let origin = shard.origin();
    let committed = shard.propose(0, &origin, [fare(0, 600)], [2, 3, 4]);
    shard.show(Vote, 0, &committed, [2, 3, 4]);
    assert!(shard.certificate(Commit, 0, &committed).is_final());
    shard.restore_with_memory(2, disk);

    shard.skip_to_view(1);
    if shard.report(2, 1).is_some() {
        shard.new_view(shard.five_reports(shard.forged_reports(1, None, &[]), [2, 5, 6]), HONEST);
        shard.try_to_build_on(1, &origin, fare(0, 700));
    }
}

#[test]
fn a_validator_on_an_empty_disk_does_not_report() {
    let mut shard = Shard::with_two_liars();
    commit_and_forget(&mut shard, Disk::default());

    shard.assert_one_history();
    assert!(shard.report(2, 1).is_none());
    assert_eq!(shard.status(2).standing, ValidatorState::Recovering);
}

#[test]
fn a_validator_on_an_old_disk_learns_so_from_its_peers() {
    let mut shard = Shard::with_two_liars();
    let old = shard.disk(2);
    commit_and_forget(&mut shard, old);

    shard.assert_one_history();
    assert!(shard.report(2, 1).is_none());
    assert_eq!(shard.status(2).standing, ValidatorState::Recovering);
}

#[test]
fn a_validator_that_reboots_on_an_old_disk_learns_so_from_its_peers() {
    let mut shard = Shard::honest();
    let old = shard.disk(3);
    shard.heal();
    shard.reboot(3, old);
    assert_eq!(shard.status(3).standing, ValidatorState::Recovering);
}

#[test]
fn a_disk_that_its_peers_have_exposed_cannot_be_trusted() {
    let mut shard = Shard::honest();
    let old = shard.disk(3);
    shard.heal();
    shard.separate();
    shard.reboot(3, old);
    assert!(matches!(shard.vouch(3, node::Word::Current), Err(node::Error::KnownLost)));
}

/// Any one kind of signature may be all that the peers have seen since the backup.
#[test]
fn each_kind_of_signature_is_enough_to_expose_an_old_disk() {
    let is_exposed_by = |kind: Option<Kind>, report: bool| {
        let mut shard = Shard::honest();
        let old = shard.disk(3);
        shard.kill(0);
        shard.kill(6);
        shard.heal();
        shard.tamper(move |_, _, message| {
            if let PeerMessage::Consensus(ConsensusMessage::RollAnswer(answer)) = message {
                answer.ballots.retain(|ballot| Some(ballot.statement.kind) == kind);
                answer.report.take_if(|_| !report);
            }
            Some(Duration::ZERO)
        });
        shard.restore_with_memory(3, old);
        shard.status(3).standing == ValidatorState::Recovering
    };

    assert_eq!([Vote, Open, Commit].map(|kind| is_exposed_by(Some(kind), false)), [true; 3]);
    assert!(is_exposed_by(None, true));
    assert!(!is_exposed_by(None, false), "R4");
}

#[test]
fn a_restart_does_not_let_a_validator_open_a_view_twice() {
    let mut shard = Shard::with_two_liars();
    let origin = shard.origin();
    let block = shard.propose(0, &origin, [fare(0, 600)], [2]);
    shard.skip_to_view(1);

    shard.new_view(shard.five_reports(shard.forged_reports(1, None, &[&block]), [2, 3, 4]), [2, 3, 4]);
    shard.restart(2, shard.disk(2));
    assert_eq!(shard.status(2).standing, ValidatorState::Active);
    shard.new_view(shard.five_reports(shard.forged_reports(1, None, &[]), [2, 3, 4]), [2, 5, 6]);

    assert_eq!(shard.signers(Open, 1, &block), [2, 3, 4]);
    assert_eq!(shard.signers(Open, 1, &origin), [5, 6]);
}

#[test]
fn a_restart_does_not_let_a_validator_vote_for_a_rival() {
    let mut shard = Shard::with_two_liars();
    let origin = shard.origin();
    shard.propose(0, &origin, [fare(0, 600)], [2]);

    shard.restart(2, shard.disk(2));
    let rival = shard.propose(0, &origin, [fare(0, 700)], HONEST);

    assert_eq!(shard.signers(Vote, 0, &rival), [3, 4, 5, 6]);
}

#[test]
fn after_a_rejoin_the_same_disk_is_trusted_again() {
    let mut shard = Shard::honest();
    shard.submit(&fare(0, 10), [0]);
    shard.kill(0);
    shard.heal();

    shard.restart(3, Disk::default());
    shard.wait_until("it has rejoined", |shard| shard.status(3).standing == ValidatorState::Active);
    let epoch = shard.status(3).leadership.epoch;
    shard.restart(3, shard.disk(3));

    assert_eq!((shard.status(3).standing, shard.status(3).leadership.epoch), (ValidatorState::Active, epoch));
}

/// The liars can show a receipt that no honest validator has heard of. The archive's "not found" goes by this height.
#[test]
fn a_status_counts_a_vote_for_a_block_that_only_the_leader_may_know_to_be_final() {
    let mut shard = Shard::with_two_liars();
    let block = shard.propose(0, &shard.origin(), [fare(1, 5)], HONEST);
    assert_eq!(shard.signers(Vote, 0, &block), HONEST);
    for seat in HONEST {
        let status = shard.status(seat);
        assert_eq!((status.final_height.0, status.signed_height.0), (0, 1));
    }
}
