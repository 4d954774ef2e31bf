//! R10: a validator moves to another host, and falls back to the folder and the bookmark that it left.

use crate::crooks::pays_within;
use crate::stage::{HONEST, Shard, fare};
use node::Word;
use protocol::fixtures::expected_failure;
use protocol::wire::{ConsensusMessage, PeerMessage, ValidatorState};
use protocol::{Entry, Kind, Outcome};
use std::time::Duration;

const ALL: [usize; 7] = [0, 1, 2, 3, 4, 5, 6];
const SECOND: Duration = Duration::from_secs(1);

#[test]
fn a_bookmark_that_a_move_left_behind_does_not_vouch_for_the_folder_beside_it() {
    for is_started_before_the_word in [true, false] {
        let mut shard = Shard::with_liars(&[0, 1], Default::default());
        let left_behind = shard.disk(2);
        if is_started_before_the_word {
            shard.reboot(2, shard.disk(2));
        } else {
            shard.reboot_without_starting(2);
        }
        shard.vouch(2, Word::Current).unwrap();
        shard.separate();
        let block = shard.propose(0, &shard.origin(), [fare(0, 600)], HONEST);
        assert!(shard.certificate(Kind::Vote, 0, &block).is_final());
        let newest = shard.disk(2);

        shard.restore_with_memory(2, left_behind);
        assert!(!shard.validator(2).replica().is_active(), "it signs from an old folder");
        shard.restore_with_memory(2, newest);
        assert!(shard.validator(2).replica().is_active(), "its own arrival tells against the newest folder");
    }
}

/// Seats 2 to 4 move together. Seats 5 and 6 miss a fare, and are all that the three hear once they have fallen back.
fn three_fall_back(lets_rejoins_through: bool) {
    let passes = move |message: &PeerMessage| {
        lets_rejoins_through || !matches!(message, PeerMessage::Forward(it) if matches!(it[..], [Entry::Rejoin(_)]))
    };
    let (mut shard, movers) = (Shard::honest(), [2, 3, 4]);
    shard.wait(SECOND / 2);
    movers.into_iter().for_each(|seat| shard.kill(seat));
    let left_behind = movers.map(|seat| (seat, shard.disk(seat)));
    shard.set_network(move |_, _, message| passes(message));
    movers.into_iter().for_each(|seat| shard.reboot(seat, shard.disk(seat)));
    shard.wait(SECOND * 5);
    shard.set_network(move |from, to, message| from < 5 && to < 5 && passes(message));
    shard.submit(&fare(0, 600), 0..5);
    shard.wait_until("the fare has its receipt", |shard| !shard.settlements.is_empty());

    movers.into_iter().for_each(|seat| shard.kill(seat));
    shard.set_network(|from, to, _| from >= 2 && to >= 2);
    // The worst case: no ballot of theirs is remembered, and where a rejoin must do, no report or arrival either.
    shard.tamper(move |_, _, message| {
        if let PeerMessage::Consensus(ConsensusMessage::RollAnswer(answer)) = message {
            answer.ballots.clear();
            answer.report.take_if(|_| lets_rejoins_through);
        }
        Some(Duration::ZERO)
    });
    left_behind.into_iter().for_each(|(seat, disk)| shard.restore_with_memory(seat, disk));
    shard.wait(SECOND * 5);
    shard.submit(&fare(0, 700), HONEST);
    shard.wait(SECOND * 5);
    let rival = shard.settlements.iter().find(|it| it.id == fare(0, 700).transfer.id());
    assert!(!rival.is_some_and(|it| matches!(it.outcome, Outcome::Paid(_))), "the money is spent twice");
    for standing in movers.map(|seat| shard.status(seat).standing) {
        assert!(matches!(standing, ValidatorState::InDoubt | ValidatorState::Recovering), "{standing:?}");
    }

    shard.set_network(|_, _, _| true);
    shard.wait(SECOND);
    // R3: the other two may prove all three disks old.
    if !lets_rejoins_through && movers.iter().all(|&seat| shard.status(seat).standing == ValidatorState::Recovering) {
        movers.into_iter().for_each(|seat| shard.vouch(seat, Word::Muster).unwrap());
    }
    assert!(pays_within(&mut shard, SECOND * 20, &ALL));
    shard.assert_one_history();
}

#[test]
fn three_that_fall_back_are_stopped_by_their_rejoins() {
    three_fall_back(true);
}

#[test]
fn three_that_fall_back_before_they_have_rejoined_are_stopped_by_their_arrivals() {
    three_fall_back(false);
}

/// They answer each other's roll calls at once. What the other two say comes `late`, or never. Says whether money is spent twice.
fn five_fall_back(late: Option<Duration>) -> bool {
    let (mut shard, movers) = (Shard::honest(), [0, 1, 2, 3, 4]);
    let is_paid = |shard: &mut Shard, amount| {
        shard.wait(SECOND * 5);
        shard.set_network(|from, to, _| from < 5 && to < 5);
        shard.submit(&fare(0, amount), movers);
        shard.wait(SECOND * 5);
        let id = fare(0, amount).transfer.id();
        shard.settlements.iter().any(|it| it.id == id && matches!(it.outcome, Outcome::Paid(_)))
    };
    shard.wait(SECOND / 2);
    movers.into_iter().for_each(|seat| shard.kill(seat));
    let left_behind = movers.map(|seat| (seat, shard.disk(seat)));
    movers.into_iter().for_each(|seat| shard.reboot(seat, shard.disk(seat)));
    assert!(is_paid(&mut shard, 600));

    movers.into_iter().for_each(|seat| shard.kill(seat));
    shard.set_network(|_, _, _| true);
    shard.tamper(move |from, to, _| if from < 5 && to < 5 { Some(Duration::ZERO) } else { late });
    left_behind.into_iter().for_each(|(seat, disk)| shard.restore_with_memory(seat, disk));
    is_paid(&mut shard, 700)
}

#[test]
fn five_that_fall_back_together_spend_no_money_twice() {
    let is_spent_twice = five_fall_back(None);
    expected_failure("muster-3", "spent twice", || assert!(!is_spent_twice, "the money is spent twice"));
}

#[test]
fn five_that_fall_back_together_wait_for_the_two_that_remember() {
    assert!(!five_fall_back(Some(SECOND / 2)), "the money is spent twice");
}

/// Its process has never ended, so it calls no roll.
#[test]
fn a_validator_that_was_suspended_while_its_key_ran_elsewhere_rejoins_before_it_signs() {
    let mut shard = Shard::honest();
    shard.wait(SECOND / 2);
    let (disk, suspended) = (shard.disk(3), shard.swap(3, None));
    shard.reboot(3, shard.disk(3));
    shard.wait(SECOND * 3);
    let epoch = shard.status(3).leadership.epoch;
    assert_eq!(shard.status(3).standing, ValidatorState::Active);

    shard.set_network(|from, to, _| from != 3 && to != 3);
    shard.restore_with_memory(3, disk);
    shard.swap(3, suspended);
    shard.heal();
    shard.wait(SECOND * 3);
    assert_eq!((shard.status(3).standing, shard.status(3).leadership.epoch), (ValidatorState::Active, epoch.next()));
}

/// Beside two that are dead, a second doubt would stop the shard again.
#[test]
fn a_rejoin_that_was_asked_for_before_an_operators_word_does_not_undo_it() {
    let mut shard = Shard::honest();
    [5, 6].into_iter().for_each(|seat| shard.kill(seat));
    shard.reboot(3, shard.disk(3));
    assert!(!pays_within(&mut shard, SECOND * 3, &ALL));
    shard.vouch(3, Word::Current).unwrap();
    shard.wait(SECOND * 10);
    assert!(pays_within(&mut shard, SECOND * 5, &ALL));
    assert!(!shard.validator(3).replica().awaits_clearing(), "no rejoin shuts out the folder that it came from");
}

/// It moved after an operator's word, and before its own rejoin.
#[test]
fn a_folder_that_owes_a_rejoin_is_stopped_once_its_key_has_run_elsewhere() {
    let signs_again = |owes: bool, peers_remember: bool| {
        let mut shard = Shard::honest();
        let hold_rejoins = |shard: &mut Shard| shard.set_network(|_, _, it| !matches!(it, PeerMessage::Forward(_)));
        shard.wait(SECOND / 2);
        hold_rejoins(&mut shard);
        if owes {
            shard.reboot(3, shard.disk(3));
            shard.vouch(3, Word::Current).unwrap();
        }
        shard.wait(SECOND);
        let left_behind = shard.disk(3);
        shard.reboot(3, shard.disk(3));
        shard.heal();
        shard.wait(SECOND * 5);
        assert!(!shard.validator(3).replica().awaits_clearing());

        hold_rejoins(&mut shard);
        shard.tamper(move |_, _, message| {
            if !peers_remember && let PeerMessage::Consensus(ConsensusMessage::RollAnswer(answer)) = message {
                (answer.ballots, answer.report) = Default::default();
            }
            Some(Duration::ZERO)
        });
        shard.restore_with_memory(3, left_behind);
        shard.wait(SECOND * 3);
        shard.validator(3).replica().is_active()
    };
    assert!(!signs_again(false, false) && !signs_again(true, true));
    expected_failure("muster-3", "old folder", || assert!(!signs_again(true, false), "it signs from an old folder"));
}
