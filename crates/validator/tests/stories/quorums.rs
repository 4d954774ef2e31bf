//! For each quorum and each rule of the view change, the attack that would fork the shard if it were any weaker.

use crate::stage::{Block, HONEST, NOBODY, Shard, fare};
use protocol::Kind::{Commit, Open, Vote};
use protocol::{ReportClaim, View};

/// All seven vote for a block, and the leader shows the certificate only to a client.
fn with_hidden_fast_block() -> (Shard, Block) {
    let mut shard = Shard::with_two_liars();
    let block = shard.propose(0, &shard.origin(), [fare(0, 600)], HONEST);
    assert!(shard.certificate(Vote, 0, &block).is_final());
    (shard, block)
}

#[test]
fn a_fast_block_that_only_a_client_saw_survives_two_view_changes() {
    let (mut shard, fast) = with_hidden_fast_block();

    shard.skip_to_view(1);
    shard.new_view(shard.five_reports(shard.forged_reports(1, None, &[]), [2, 3, 4]), HONEST);
    shard.try_to_build_on(1, &shard.origin(), fare(0, 700));
    shard.skip_to_view(2);
    shard.heal_after_reporting(shard.forged_reports(2, None, &[]));

    shard.assert_one_history();
    assert!(shard.is_final(&fast));
}

#[test]
fn two_liars_cannot_back_a_rival_of_a_fast_block() {
    let (mut shard, fast) = with_hidden_fast_block();
    let rival = shard.block(0, &shard.origin(), [fare(0, 700)]);

    shard.skip_to_view(1);
    shard.new_view(shard.five_reports(shard.forged_reports(1, None, &[&rival]), [2, 3, 4]), HONEST);
    shard.try_to_build_on(1, &rival, fare(1, 10));

    shard.assert_one_history();
    assert_eq!(shard.signers(Open, 1, &fast), HONEST);
}

#[test]
fn a_new_view_needs_five_different_validators() {
    let (mut shard, _) = with_hidden_fast_block();

    shard.skip_to_view(1);
    let mut reports = shard.five_reports(shard.forged_reports(1, None, &[]), [2, 3, 4]);
    reports[4] = reports[0].clone();
    shard.new_view(reports, HONEST);
    shard.try_to_build_on(1, &shard.origin(), fare(0, 700));

    shard.assert_one_history();
}

#[test]
fn a_leader_cannot_cut_the_tail_off_a_report() {
    let (mut shard, _) = with_hidden_fast_block();

    shard.skip_to_view(1);
    let mut reports = shard.five_reports(shard.forged_reports(1, None, &[]), [2, 3, 4]);
    reports[4].claim.tail.clear();
    shard.new_view(reports, HONEST);
    shard.try_to_build_on(1, &shard.origin(), fare(0, 700));

    shard.assert_one_history();
}

#[test]
fn six_first_round_votes_are_not_final() {
    let mut shard = Shard::with_two_liars();
    let origin = shard.origin();
    shard.propose(0, &origin, [fare(0, 600)], [2, 3, 4, 5]);

    shard.skip_to_view(1);
    shard.new_view(shard.five_reports(shard.forged_reports(1, None, &[]), [4, 5, 6]), HONEST);
    let rival = shard.try_to_build_on(1, &origin, fare(0, 700));

    shard.assert_one_history();
    assert!(shard.is_final(&rival));
}

#[test]
fn four_votes_are_no_lock() {
    let mut shard = Shard::with_two_liars();
    let origin = shard.origin();
    let a = shard.propose(0, &origin, [fare(0, 600)], [2, 3]);
    let b1 = shard.propose(0, &origin, [fare(0, 700)], [4, 5, 6]);
    let b2 = shard.propose(0, &b1, [fare(1, 10)], [4, 5, 6]);

    shard.show(Vote, 0, &a, HONEST);
    shard.show(Vote, 0, &b2, HONEST);

    shard.assert_one_history();
    assert!(shard.certificate(Commit, 0, &b2).is_final());
}

#[test]
fn four_commits_are_not_final() {
    let mut shard = Shard::with_two_liars();
    let origin = shard.origin();
    let locked = shard.propose(0, &origin, [fare(0, 600)], [2, 3, 4]);
    shard.show(Vote, 0, &locked, [2, 3]);

    shard.skip_to_view(1);
    shard.new_view(shard.five_reports(shard.forged_reports(1, None, &[]), [4, 5, 6]), HONEST);
    let rival = shard.try_to_build_on(1, &origin, fare(0, 700));

    shard.assert_one_history();
    assert!(shard.is_final(&rival));
}

#[test]
fn nobody_commits_in_a_view_after_reporting_on_it() {
    let mut shard = Shard::with_two_liars();
    let origin = shard.origin();
    let locked = shard.propose(0, &origin, [fare(0, 600)], [2, 3, 4]);

    shard.skip_to_view(1);
    let reports = shard.five_reports(shard.forged_reports(1, None, &[]), [4, 5, 6]);
    shard.show(Vote, 0, &locked, HONEST);
    shard.new_view(reports, HONEST);
    let rival = shard.try_to_build_on(1, &origin, fare(0, 700));

    shard.assert_one_history();
    assert!(shard.is_final(&rival));
}

#[test]
fn seven_opens_are_not_final() {
    let mut shard = Shard::with_two_liars();
    let origin = shard.origin();
    let opened = shard.propose(0, &origin, [fare(0, 600)], [2]);

    shard.skip_to_view(1);
    shard.new_view(shard.five_reports(shard.forged_reports(1, None, &[&opened]), [2, 3, 4]), HONEST);
    assert_eq!(shard.signers(Open, 1, &opened), HONEST);
    shard.skip_to_view(2);
    shard.heal_after_reporting(shard.forged_reports(2, None, &[]));

    shard.assert_one_history();
    assert!(!shard.is_final(&opened));
}

#[test]
fn nobody_votes_in_a_view_before_its_opening_round() {
    let mut shard = Shard::with_two_liars();
    let origin = shard.origin();
    let a = shard.propose(0, &origin, [fare(0, 600)], [2, 3, 4]);
    let hidden_lock = shard.certificate(Vote, 0, &a);
    let b = shard.block(0, &origin, [fare(0, 700)]);
    shard.offer(0, &b, [5, 6]);

    // Votes cast now would leave no lock behind them, and the old one would outrank them in the next view.
    shard.skip_to_view(1);
    shard.new_view(shard.five_reports(shard.forged_reports(1, None, &[&b]), [2, 5, 6]), HONEST);
    let after_b = shard.propose(1, &b, [fare(1, 10)], HONEST);
    shard.skip_to_view(2);
    shard.heal_after_reporting(shard.forged_reports(2, Some(hidden_lock), &[]));

    shard.assert_one_history();
    assert_eq!(shard.signers(Vote, 1, &after_b), NOBODY);
}

#[test]
fn an_epochs_first_lock_ranks_as_view_zero() {
    let mut shard = Shard::with_two_liars();
    shard.skip_to_view(1);
    shard.new_view(shard.five_reports(shard.forged_reports(1, None, &[]), [2, 3, 4]), HONEST);
    shard.show(Open, 1, &shard.origin(), HONEST);
    shard.end_epoch(1, &shard.origin());
    let origin = shard.origin();
    let committed = shard.propose(0, &origin, [fare(0, 600)], [2, 3, 4]);
    shard.show(Vote, 0, &committed, [2, 3, 4]);
    assert!(shard.certificate(Commit, 0, &committed).is_final());

    // The origin was certified in view 1, of the epoch before.
    shard.skip_to_view(6);
    let [honestly, _] = shard.forged_reports(6, None, &[]);
    let boast = shard.sign_report(1, ReportClaim { lock_view: View(1), ..honestly.claim.clone() }, None);
    shard.new_view(shard.five_reports([honestly, boast], [4, 5, 6]), HONEST);
    shard.try_to_build_on(6, &origin, fare(0, 700));

    shard.assert_one_history();
}
