//! Leaders that harm nothing but time, and followers that must cost none.

use crate::stage::{HONEST, Shard, fare};
use consensus::{Note, Reason};
use protocol::Kind::Vote;
use protocol::wire::{ConsensusMessage, PeerMessage};
use protocol::{DEFAULT_LIFETIME, Entry, Transfer, View, fixtures};
use ridgeline_validator::Input;
use std::time::Duration;

fn suspected_for(shard: &Shard, why: Reason) -> bool {
    shard.notes.iter().any(|note| matches!(note, Note::Suspected(_, reason) if *reason == why))
}

#[test]
fn a_leader_that_hands_out_locks_and_withholds_commits_is_replaced() {
    let mut shard = Shard::with_two_liars();
    shard.set_network(|_, _, _| true);
    let (mut head, mut locked) = (shard.origin(), Vec::new());
    while shard.status(2).leadership.view == View(0) {
        assert!(shard.elapsed() < Duration::from_secs(1), "it still leads");
        head = shard.propose(0, &head, [fare(0, 1 + locked.len() as u64)], [2, 3, 4, 5]);
        shard.show(Vote, 0, &head, HONEST);
        locked.push(head.clone());
        shard.wait(Duration::from_millis(50));
    }
    shard.heal();

    shard.assert_one_history();
    assert!(suspected_for(&shard, Reason::Stalled));
    assert!(locked.iter().all(|block| shard.is_final(block)));
}

#[test]
fn a_leader_that_censors_one_payer_is_replaced() {
    let mut shard = Shard::honest();
    let is_victims = |entry: &Entry| matches!(entry, Entry::Transfer(it) if it.transfer.payer == fixtures::address(0));
    shard.set_network(move |_, to, message| {
        !(to == 0 && matches!(message, PeerMessage::Forward(entries) if entries.iter().any(is_victims)))
    });

    let censored = fare(0, 250);
    shard.submit(&censored, [2, 3, 4]);
    for amount in 1..=20 {
        shard.submit(&fare(1, amount), [0]);
        shard.wait(Duration::from_millis(50));
    }

    assert!(suspected_for(&shard, Reason::Censors));
    assert_eq!(shard.status(2).leadership.view, View(1));
    assert!(shard.settlements.iter().any(|settlement| settlement.id == censored.transfer.id()));
}

#[test]
fn dead_followers_cost_a_second_round_and_no_time() {
    let mut shard = Shard::honest();
    for (dead, amount) in [(5, 10), (6, 20)] {
        shard.kill(dead);
        shard.wait(Duration::from_millis(100));
        let (fare, commits) = (fare(0, amount), shard.status(0).commit_certificates);

        shard.submit(&fare, [0]);

        assert_eq!(shard.settlements.last().map(|settlement| settlement.id), Some(fare.transfer.id()));
        assert_eq!((shard.status(0).commit_certificates, shard.status(0).view_changes), (commits + 1, 0));
    }
}

#[test]
fn one_follower_with_a_bad_link_does_not_leave_alone() {
    let mut shard = Shard::honest();
    shard.set_network(|from, to, _| (from, to) != (0, 6));
    shard.wait(Duration::from_secs(3));
    assert!(suspected_for(&shard, Reason::Silent));

    shard.heal();
    let fast = shard.status(0).fast_certificates;
    shard.wait_until("all seven vote again", |shard| shard.status(0).fast_certificates > fast);

    assert!((0..7).all(|seat| shard.status(seat).leadership.view == View(0)));
}

#[test]
fn a_restarted_leader_proposes_no_more_in_its_view() {
    let mut shard = Shard::honest();
    shard.set_network(|_, _, message| !matches!(message, PeerMessage::Consensus(ConsensusMessage::SignedStatement(_))));
    shard.wait(Duration::from_millis(50));
    shard.submit(&fare(0, 10), [0]);

    shard.restart(0, shard.disk(0));
    shard.heal();

    assert!(suspected_for(&shard, Reason::SteppedDown));
    assert_eq!(shard.status(0).leadership.view, View(1));
    assert!(
        shard.validator(0).chain().recall(&fare(0, 10).transfer.id()).is_some(),
        "L5: nothing in flight is dropped"
    );
}

#[test]
fn a_leader_whose_disk_is_nearly_full_steps_down_but_seven_do_not_take_turns_for_ever() {
    let mut shard = Shard::honest();
    shard.flood(0, [Input::DiskLow(true)]);
    assert!(shard.status(0).refuses_transfers && !shard.status(1).refuses_transfers);
    shard.wait(Duration::from_millis(200));
    assert_eq!(shard.status(2).leadership.view, View(1));

    (1..7).for_each(|seat| _ = shard.flood(seat, [Input::DiskLow(true)]));
    shard.wait(Duration::from_secs(5));
    assert_eq!(shard.status(2).leadership.view, View(7));
}

/// The clocks raced ahead in steps too short for a probation, so the shard has closed expiries that are yet to come (M3).
#[test]
fn validators_say_that_they_refuse_transfers_for_as_long_as_a_fresh_expiry_is_closed() {
    let mut shard = Shard::honest();
    let refusing = |shard: &Shard| (0..7).filter(|&seat| shard.status(seat).refuses_transfers).count();
    let is_paid = |shard: &mut Shard| {
        let expiry = shard.status(0).final_time + DEFAULT_LIFETIME;
        let transfer = Transfer { expiry, ..fare(0, 1).transfer };
        let id = transfer.id();
        shard.submit(&transfer.sign(&fixtures::wallet(0)), 0..7);
        shard.wait(Duration::from_millis(200));
        shard.validator(0).chain().recall(&id).is_some()
    };
    (0..4).for_each(|_| shard.wait(Duration::from_secs(20)));
    assert_eq!(refusing(&shard), 0);

    shard.clocks_set_back = Duration::from_secs(100);
    shard.wait(Duration::from_secs(3));
    assert_eq!((refusing(&shard), is_paid(&mut shard)), (7, false));

    shard.wait_until("the closed expiries are past", |shard| refusing(shard) == 0);
    assert!(is_paid(&mut shard));
}

/// First leaders are spread over the servers, and later ones are not.
#[test]
fn a_first_leader_that_is_back_from_a_restart_leads_again() {
    let mut shard = Shard::honest();
    shard.wait(Duration::from_secs(1));
    let first = shard.status(1).leadership.leader;
    shard.kill(first.index());
    shard.wait(Duration::from_secs(2));
    shard.restart(first.index(), shard.disk(first.index()));
    (0..3).for_each(|_| shard.wait(Duration::from_secs(20)));
    assert!(shard.validator(first.index()).replica().is_active());
    let leader = shard.status(1).leadership.leader;
    assert!(leader == first, "{leader:?} still leads");
}

#[test]
fn so_does_it_after_all_seven_have_restarted() {
    let mut shard = Shard::honest();
    shard.wait(Duration::from_secs(1));
    let first = shard.status(1).leadership.leader;
    (0..protocol::SEATS).for_each(|seat| shard.kill(seat));
    (0..protocol::SEATS).for_each(|seat| shard.restart(seat, shard.disk(seat)));
    shard.wait(Duration::from_secs(5));
    assert!(shard.status(1).leadership.leader != first, "the restarts have passed the lead on");
    (0..3).for_each(|_| shard.wait(Duration::from_secs(20)));
    assert!(shard.status(1).leadership.leader == first);
}

/// Each new process wishes for it alone at first, since the others have learned to wait longer.
#[test]
fn so_does_it_if_the_others_restart_a_minute_apart() {
    let mut shard = Shard::honest();
    let restart = |shard: &mut Shard, seat| {
        shard.kill(seat);
        shard.wait(Duration::from_secs(2));
        shard.restart(seat, shard.disk(seat));
        (0..3).for_each(|_| shard.wait(Duration::from_secs(20)));
    };
    shard.wait(Duration::from_secs(1));
    let first = shard.status(1).leadership.leader;
    [0, 0, 6, 5, 4, 3, 2].into_iter().for_each(|seat| restart(&mut shard, seat));
    (0..3).for_each(|_| shard.wait(Duration::from_secs(20)));
    assert!(shard.status(1).leadership.leader == first);
}
