//! L3: how long a quorum needs for a round of ballots. See `journal/decisions/one-rule-for-patience.md`.
//!
//! Each validator times its own syncs, and says so in its heartbeats, which also time its link. A leader can do without two
//! followers, so it needs the third slowest, and two liars cannot raise that. It can spare none that is gone. Liars can also
//! promise to be quick and never vote, which no follower sees. But once two views have failed in a row, either both liars have
//! had their turn or an honest leader was given too little. So the next gets the time of the slowest, until a quorum has been quicker.

use crate::tuning::{MAX_DELAY, SYNCS_PER_ROUND};
use protocol::{FAULTS, Rules, WINDOW};
use std::time::Duration;

/// A heartbeat has one byte for it. That counts ms up to [`MAX_DELAY`], and then steps that double from this one.
const FIRST_STEP: Duration = Duration::from_millis(400);
const LAST_EXACT: u8 = MAX_DELAY.as_millis() as u8;
/// A liar that comes to lead after two failed views could live on its accomplice's word. So two leaders get the slowest's
/// time for only so long, and a third that needs it too keeps it.
const TRIAL: Duration = Duration::from_secs(60);

/// Rounds up, as far as 6.4 s. With slower syncs, proposals are too old for a vote (L6).
pub fn lateness_to_byte(lateness: Duration, rules: Rules) -> u8 {
    // Until rules 9 a peer may be of the last release, which is patient only with a disk that says this.
    if rules < Rules::V9 && lateness >= Duration::from_millis(750) {
        return u8::MAX;
    }
    if lateness <= MAX_DELAY {
        return lateness.as_millis() as u8;
    }
    (LAST_EXACT + 1..u8::MAX).find(|&byte| lateness <= lateness_of_byte(byte)).unwrap_or(u8::MAX)
}

pub fn lateness_of_byte(byte: u8) -> Duration {
    match byte.checked_sub(LAST_EXACT + 1) {
        Some(doublings) => FIRST_STEP * (1 << doublings),
        None => Duration::from_millis(byte.into()),
    }
}

/// What the others are measured to need.
#[derive(Clone, Copy, Debug, Default)]
pub struct PeerTimes {
    /// By its own word.
    pub leaders_sync: Duration,
    /// A round with each of the slowest followers that are not gone, slowest first.
    pub rounds: [Duration; FAULTS + 1],
    pub followers_gone: usize,
}

impl PeerTimes {
    pub fn add_follower(&mut self, round_trip: Duration, sync: Duration) {
        // The round trip is the least that was measured, so it gets a margin too.
        let round = round_trip * 5 / 4 + sync * SYNCS_PER_ROUND;
        if let Some(rank) = self.rounds.iter().position(|&slower| slower < round) {
            self.rounds[rank..].rotate_right(1);
            self.rounds[rank] = round;
        }
    }
}

#[derive(Default)]
pub(crate) struct Quorum {
    /// Our last two syncs, newest first.
    own: [Duration; 2],
    pub peers: PeerTimes,
    failed_views: usize,
    trials: usize,
    /// In a row. One may seem quick only because we signed it late.
    quick_blocks: usize,
}

impl Quorum {
    pub fn synced(&mut self, took: Duration) {
        self.own = [took.min(lateness_of_byte(u8::MAX)), self.own[0]];
    }

    pub fn own_last(&self) -> Duration {
        self.own[0]
    }

    /// One long sync may have been a pause.
    pub fn own_usual(&self) -> Duration {
        self.own[0].min(self.own[1])
    }

    /// Our disk counts at once, since the others' word is slow to come. If fewer than three are so slow, the rest can change the
    /// view without us.
    pub fn round(&self) -> Duration {
        self.peers.rounds[self.spared()].max(self.own[0] * SYNCS_PER_ROUND)
    }

    /// How many of the followers that are there a leader can do without.
    pub fn spared(&self) -> usize {
        if self.failed_views < FAULTS { FAULTS.saturating_sub(self.peers.followers_gone) } else { 0 }
    }

    /// A leader's own word counts only as far as its successor would be held up too.
    pub fn leaders_sync(&self) -> Duration {
        self.peers.leaders_sync.min(self.round() / SYNCS_PER_ROUND).max(self.own[0])
    }

    pub fn view_failed(&mut self) {
        (self.failed_views, self.quick_blocks) = ((self.failed_views + 1).min(FAULTS), 0);
    }

    /// A block has become final, which `took` so long after we signed it, in a view that has `lasted` so long.
    pub fn finalized(&mut self, took: Duration, lasted: Duration, timeout: Duration) {
        let slowest = self.peers.rounds[0];
        let allowed_for = self.peers.rounds[FAULTS.saturating_sub(self.peers.followers_gone)];
        let is_of_no_account = slowest <= allowed_for.max(timeout / 2);
        self.quick_blocks = if took < slowest / (SYNCS_PER_ROUND * 2) { self.quick_blocks + 1 } else { 0 };
        let was_done_without = self.quick_blocks >= WINDOW || self.failed_views < FAULTS && lasted >= TRIAL * 2;
        if is_of_no_account || was_done_without {
            (self.failed_views, self.trials) = (0, 0);
        } else if self.failed_views == FAULTS && self.trials < FAULTS && lasted >= TRIAL {
            (self.failed_views, self.trials) = (FAULTS - 1, self.trials + 1);
        }
    }
}

#[test]
fn a_byte_says_no_less_than_a_disk_takes_and_no_more_than_twice_that() {
    for lateness in (0..=6_400).map(Duration::from_millis) {
        assert!(
            (lateness..=lateness * 2).contains(&lateness_of_byte(lateness_to_byte(lateness, Rules::V9))),
            "{lateness:?}"
        );
    }
    assert_eq!(lateness_to_byte(Duration::MAX, Rules::V9), u8::MAX);
    assert_eq!([700, 750].map(|ms| lateness_to_byte(Duration::from_millis(ms), Rules::V8)), [252, u8::MAX]);
}
