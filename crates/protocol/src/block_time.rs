//! L6: a block's time follows its proposer's clock. It can go back, so clocks that were ahead leave nothing behind.

use crate::Time;
use std::time::Duration;

/// How far a new block's time may be from a voter's clock.
pub const CLOCK_TOLERANCE: Duration = Duration::from_secs(5);
/// Block time goes back by more than this, or not at all. It is the width of what one voter accepts, so a leader cannot
/// move block time to and fro while the voters' clocks are right.
pub const MIN_SETBACK: Duration = Duration::from_secs(10);
/// X5: a longer step is a standstill. A parent may be dated 5 s off, so that is every one of over 20 s, and none of up to 10.
const MAX_PAUSE: Duration = Duration::from_secs(15);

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
    /// parent that is a little ahead. X5: it must also agree with that clock on whether the shard has stood still.
    pub fn is_timely(self, parent: Time, clock: Time) -> bool {
        let is_near =
            self.distance(clock) <= CLOCK_TOLERANCE && self.is_long_after(parent) == clock.is_long_after(parent);
        is_near || (self == parent && self > clock && !self.is_in_future(clock))
    }

    /// X5: whether the step from `parent` to this time is a standstill.
    pub fn is_long_after(self, parent: Time) -> bool {
        self.since(parent) > MAX_PAUSE
    }

    /// Whether this block time is further ahead of `clock` than a voter with that clock would ever accept.
    pub fn is_in_future(self, clock: Time) -> bool {
        self.since(clock) > MIN_SETBACK + CLOCK_TOLERANCE
    }
}
