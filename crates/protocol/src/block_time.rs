//! L6: a block's time follows its proposer's clock. It can go back, so clocks that were ahead leave nothing behind.

use crate::Time;
use std::time::Duration;

/// How far a new block's time may be from a voter's clock.
pub const CLOCK_TOLERANCE: Duration = Duration::from_secs(5);
/// Block time goes back by more than this, or not at all. It is the width of what one voter accepts, so a leader cannot
/// move block time to and fro while the voters' clocks are right.
pub const MIN_SETBACK: Duration = Duration::from_secs(10);

impl Time {
    /// The time that a leader with this clock gives to a child of a block of time `parent`.
    pub fn for_child_of(self, parent: Time) -> Time {
        if self.may_follow(parent) { self } else { parent }
    }

    /// Whether a block of this time is a valid child of a block of time `parent`.
    pub fn may_follow(self, parent: Time) -> bool {
        self >= parent || parent.since(self) > MIN_SETBACK
    }

    /// Whether a voter accepts a new block of this time: it is near the voter's `clock`, or it repeats the time of a
    /// parent that is a little ahead.
    pub fn is_timely(self, parent: Time, clock: Time) -> bool {
        self.distance(clock) <= CLOCK_TOLERANCE || (self == parent && self > clock && !self.is_in_future(clock))
    }

    /// Whether this block time is further ahead of `clock` than a voter with that clock would ever accept.
    pub fn is_in_future(self, clock: Time) -> bool {
        self.since(clock) > MIN_SETBACK + CLOCK_TOLERANCE
    }
}
