//! M7: for how long the loop hands a leader fares without polling it. Fares that are admitted together share their hashes'
//! lanes and overlap their cache misses, and still make the same block. `journal/decisions/gathering.md` has the gain.

use protocol::Moment;
use std::time::Duration;

/// A refusal, or the answer to a resend, may be this late.
const MAX_DELAY: Duration = Duration::from_millis(8);
/// So many fill the lanes. They may also have filled a block, which the deadline does not know.
const ENOUGH_FARES: usize = 16;

/// From one poll to the next.
pub(crate) struct Gathering {
    deadline: Moment,
    is_open: bool,
    fares: usize,
    fares_before_this_turn: usize,
}

impl Gathering {
    pub fn new(deadline: Moment, fares_can_wait: bool) -> Self {
        Self { deadline, is_open: fares_can_wait, fares: 0, fares_before_this_turn: 0 }
    }

    pub fn deadline(&self) -> Moment {
        self.deadline
    }

    pub fn end(&mut self) {
        self.is_open = false;
    }

    /// For each input.
    pub fn note(&mut self, is_fare: bool) {
        self.is_open &= is_fare;
        self.fares += usize::from(is_fare);
    }

    /// After each turn: whether the poll can be left out.
    pub fn goes_on(&mut self, now: Moment) -> bool {
        let brought_fares = std::mem::replace(&mut self.fares_before_this_turn, self.fares) < self.fares;
        self.deadline = self.deadline.min(now + MAX_DELAY);
        self.is_open && brought_fares && self.fares < ENOUGH_FARES && now < self.deadline
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When the first poll comes, in microseconds, if a fare arrives at every `step`.
    fn polled_at(mut gathering: Gathering, step: usize) -> Option<u64> {
        (0..100_000).step_by(step).find(|&now| {
            gathering.note(true);
            !gathering.goes_on(Moment(now))
        })
    }

    #[test]
    fn fares_wait_until_the_deadline_or_the_longest_delay_or_until_there_are_enough() {
        assert_eq!(polled_at(Gathering::new(Moment(3_000), true), 1_000), Some(3_000));
        assert_eq!(polled_at(Gathering::new(Moment::NEVER, true), 1_000), Some(8_000));
        assert_eq!(polled_at(Gathering::new(Moment::NEVER, true), 10), Some(150));
        assert_eq!(polled_at(Gathering::new(Moment::NEVER, false), 10), Some(0));
    }

    #[test]
    fn a_lone_fare_sets_the_alarm_and_any_other_turn_is_polled_at_once() {
        for next_turn in [&[][..], &[false], &[false, true]] {
            let mut gathering = Gathering::new(Moment::NEVER, true);
            gathering.note(true);
            assert!(gathering.goes_on(Moment(500)));
            assert_eq!(gathering.deadline(), Moment(8_500));
            next_turn.iter().for_each(|&is_fare| gathering.note(is_fare));
            assert!(!gathering.goes_on(Moment(600)), "{next_turn:?}");
        }
    }
}
