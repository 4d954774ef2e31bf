//! L3, L4: validators that come back to a shard which has gone on without them.

use crate::stage::{Shard, fare, key};
use consensus::{Note, Reason};
use protocol::wire::{ConsensusMessage, PeerMessage};
use ridgeline_validator::{Config, Input};
use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

const ROOMY: bool = false;
const FULL: bool = true;
const AWAY: Duration = Duration::from_secs(4);

/// A shard whose leader gets 400 fares a second.
struct Busy {
    shard: Shard,
    fares: u64,
}

impl Busy {
    fn new(catch_up_gently: bool) -> Self {
        Self { shard: Shard::honest_with(Config { catch_up_gently, ..Config::default() }), fares: 0 }
    }

    /// Seats 5 and 6 have just been let in again.
    fn after_an_absence(crowding: bool) -> Self {
        Self::new(crowding).shut_two_out_for_a_while()
    }

    fn shut_two_out_for_a_while(mut self) -> Self {
        self.shard.set_network(|from, to, _| from < 5 && to < 5);
        self.go_on_until(|shard| shard.elapsed() >= AWAY);
        self.shard.set_network(|_, _, _| true);
        self
    }

    /// Says how long it took.
    fn go_on_until(&mut self, holds: impl Fn(&Shard) -> bool) -> Duration {
        let began = self.shard.elapsed();
        while !holds(&self.shard) {
            assert!(self.shard.elapsed() < began + 5 * AWAY, "it never happened");
            for _ in 0..8 {
                self.fares += 1;
                self.shard.submit(&fare(self.fares % 4, self.fares), [0]);
            }
            self.shard.wait(Duration::from_millis(20));
        }
        self.shard.elapsed() - began
    }

    fn go_on_for(&mut self, span: Duration) {
        let until = self.shard.elapsed() + span;
        self.go_on_until(|shard| shard.elapsed() >= until);
    }

    /// Returns what waits in its sockets when it is resumed.
    fn pause(&mut self, seat: usize, span: Duration) -> Vec<Input> {
        let (paused, backlog) = (self.shard.swap(seat, None), Rc::new(RefCell::new(Vec::new())));
        let sockets = backlog.clone();
        self.shard.tamper(move |from, to, message| {
            sockets.borrow_mut().extend((to == seat).then(|| Input::Message(key(from), message.clone())));
            Some(Duration::ZERO)
        });
        self.go_on_for(span);
        self.shard.tamper(|_, _, _| Some(Duration::ZERO));
        self.shard.swap(seat, paused);
        backlog.take()
    }

    fn time_to_catch_up(&mut self) -> Duration {
        self.go_on_until(|shard| shard.status(6).final_height.0 + 8 >= shard.status(0).final_height.0)
    }
}

#[test]
fn a_straggler_takes_its_time_only_on_a_crowded_machine() {
    let [roomy, full] = [ROOMY, FULL].map(|crowding| Busy::after_an_absence(crowding).time_to_catch_up());

    assert!(roomy < AWAY / 4 && full > 2 * roomy, "{roomy:?}, {full:?}");
}

#[test]
fn by_default_a_straggler_takes_its_time_if_the_leader_spaces_its_blocks() {
    let [close, spaced] = [0, 30].map(|shortest_block_interval_ms| {
        let shard = Shard::honest_with(Config { shortest_block_interval_ms, ..Config::default() });
        let mut busy = Busy { shard, fares: 0 };
        busy.go_on_for(Duration::from_millis(500));
        busy.shut_two_out_for_a_while().time_to_catch_up()
    });

    assert!(spaced > 2 * close && spaced < AWAY, "{close:?}, {spaced:?}");
}

#[test]
fn stragglers_hurry_when_a_new_view_needs_them() {
    let mut busy = Busy::after_an_absence(FULL);
    busy.go_on_until(|shard| shard.elapsed() >= AWAY + Duration::from_millis(200));
    let Busy { mut shard, .. } = busy;
    let (reached, began) = (shard.status(1).final_height, shard.elapsed());
    assert!([5, 6].iter().all(|&seat| shard.status(seat).final_height.0 + 100 < reached.0), "both are far behind");

    shard.kill(0);
    let before = shard.settlements.len();
    shard.submit(&fare(0, u64::MAX), 1..5);
    shard.wait_until("the fare is final", |shard| shard.settlements.len() > before);

    let stalled = shard.elapsed() - began;
    assert!(stalled < Duration::from_millis(400), "{stalled:?}");
}

#[test]
fn on_a_crowded_machine_nothing_that_waited_through_a_pause_is_verified_and_all_seven_soon_sign_again() {
    let checks_of_the_backlog = |crowding| {
        let mut busy = Busy::new(crowding);
        busy.go_on_for(Duration::from_millis(1500));
        let backlog = busy.pause(6, Duration::from_millis(600));
        let fast = busy.shard.status(0).fast_certificates;

        let checks = busy.shard.flood(6, backlog);
        let took = busy.go_on_until(|shard| shard.status(0).fast_certificates > fast);

        assert!(took < Duration::from_millis(300), "{took:?}");
        assert!(!busy.shard.notes.iter().any(|note| matches!(note, Note::Suspected(..))));
        checks
    };

    assert!(checks_of_the_backlog(ROOMY) > 100);
    assert_eq!(checks_of_the_backlog(FULL), 0);
}

#[test]
fn a_proposal_that_the_shard_was_waiting_for_gets_its_vote_after_a_pause_without_being_sent_again() {
    let mut busy = Busy::new(FULL);
    [4, 5].into_iter().for_each(|seat| busy.shard.kill(seat));
    busy.go_on_for(Duration::from_millis(1500));
    let backlog = busy.pause(6, Duration::from_millis(380));
    let Busy { mut shard, .. } = busy;
    let (before, began) = (shard.settlements.len(), shard.elapsed());
    shard.set_network(|_, to, message| {
        to != 6 || !matches!(message, PeerMessage::Consensus(ConsensusMessage::Proposal(_)))
    });

    assert_eq!(shard.flood(6, backlog), 0, "it has noticed the pause");
    shard.wait_until("fares are final again", |shard| shard.settlements.len() > before);

    assert!(shard.elapsed() - began <= Duration::from_millis(100), "{:?}", shard.elapsed() - began);
}

#[test]
fn a_link_that_closed_while_we_were_paused_is_not_held_against_the_leader() {
    let suspects_at_once = |pause| {
        let mut shard = Shard::honest();
        shard.wait(Duration::from_secs(1));
        shard.pause(6, pause, Input::LinkDown(key(0)));
        shard.notes.iter().any(|note| matches!(note, Note::Suspected(_, Reason::Unreachable)))
    };

    assert!(suspects_at_once(Duration::ZERO));
    assert!(!suspects_at_once(Duration::from_secs(5)));
}

#[test]
fn a_validator_that_is_seldom_polled_has_not_been_paused() {
    let mut shard =
        Shard::honest_with(Config { leader_timeout_ms: 30_000, catch_up_gently: FULL, ..Config::default() });
    shard.wait(Duration::from_millis(2250));

    shard.sleep(Duration::from_millis(600));
    shard.submit(&fare(0, 10), [0]);

    assert_eq!(shard.settlements.len(), 1);
}
