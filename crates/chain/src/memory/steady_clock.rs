//! M3: the clock by which a shard forgets. It runs with block time, but follows a jump only after a probation.
//!
//! A shard cannot tell a month's outage from clocks that are a month ahead. So it serves by the new time at once, and
//! goes on remembering by the old one until the new one has lasted.

use borsh::{BorshDeserialize, BorshSerialize};
use protocol::Time;
use std::time::Duration;

/// A longer step from one block's time to the next, or any step back, is a jump. Voters accept times that span 10 s (L6),
/// so a leader can make each step that much longer than its pause between blocks. It must not stop this clock that way.
pub const MAX_STEP: Duration = Duration::from_secs(20);
/// A step counts for no more than this while the steady clock is ahead of block time. Clocks that go to and fro would
/// otherwise push it further ahead with every step forward. A working shard's blocks are closer than this (L1).
pub const MAX_STEP_WHILE_AHEAD: Duration = Duration::from_secs(2);
/// A jump that is undone sooner than this leaves no trace. A longer one costs memory after every real outage.
pub const PROBATION: Duration = Duration::from_secs(15 * 60);

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct SteadyClock {
    time: Time,
    /// The lead over `time` that block time has kept throughout this probation. Negative if it is behind.
    lead_us: i128,
    /// How long this probation has lasted.
    waited_us: u64,
}

impl SteadyClock {
    pub fn at(time: Time) -> Self {
        Self { time, lead_us: 0, waited_us: 0 }
    }

    pub fn time(&self) -> Time {
        self.time
    }

    /// Moves up to another shard's steady clock, as far as the time of our own `block` bears it out.
    pub fn catch_up(&mut self, other: Time, block: Time) {
        self.time = self.time.max(other.min(block));
    }

    /// Takes the step from the time of a block's `parent` to its own. Returns how much of it counts as time that has passed.
    pub fn advance(&mut self, parent: Time, block: Time) -> Duration {
        let step = block.since(parent);
        let passed = match step {
            _ if step > MAX_STEP => Duration::ZERO,
            _ if self.time > parent => step.min(MAX_STEP_WHILE_AHEAD),
            _ => step,
        };
        self.time += passed;
        let lead_us = i128::from(block.0) - i128::from(self.time.0);
        let kept_us = lead_us.clamp(self.lead_us.min(0), self.lead_us.max(0));
        let waited = Duration::from_micros(self.waited_us) + step.min(MAX_STEP);
        (self.lead_us, self.waited_us) = if kept_us == 0 {
            (lead_us, 0)
        } else if waited < PROBATION {
            (kept_us, waited.as_micros() as u64)
        } else {
            // This lies between two times, so it fits.
            self.time = Time((i128::from(self.time.0) + kept_us) as u64);
            (lead_us - kept_us, 0)
        };
        passed
    }
}
