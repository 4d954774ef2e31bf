//! How many entries may await their votes: what the shard serves in two unloaded rounds and a little more.
//!
//! A round can be slow for its load, or for distance, disks and jitter. Only the first is mended by turning riders away.
//! So before a deep cut stands, the window times a round with next to nothing in flight, as BBR does.

use protocol::Moment;
use std::time::Duration;

/// A larger block would keep its first transfer waiting while the last is verified.
const FULL_BLOCK: usize = 2048;
const LEAST: usize = 128;
/// On a near network, a round is too short to fill the machines.
const LEAST_AIM: Duration = Duration::from_millis(23);
/// A host that starves one follower soon lets it catch up. So rounds that are slow only for some must stay so for this long.
const STRAGGLING: Duration = Duration::from_secs(1);

pub(super) struct Window {
    limit: usize,
    /// The limit before the cuts that no probe has confirmed yet.
    before_cuts: usize,
    /// What a round takes under a light load, noise included.
    unloaded: Duration,
    pub stalls: Duration,
    last_round: Duration,
    /// Since when every round has been slower than the aim, and the most that any of those has shown to be bearable.
    slow: Option<(Moment, usize)>,
    /// While it probes, one light block is in flight at a time.
    probe: Option<Probe>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Probe {
    /// It may queue behind what the two slowest followers still have to do, so it does not count.
    First,
    /// The last one took so long.
    After(Duration),
}

impl Default for Window {
    fn default() -> Self {
        let (unloaded, stalls, last_round, slow, probe) = Default::default();
        Self { limit: FULL_BLOCK / 2, before_cuts: FULL_BLOCK / 2, unloaded, stalls, last_round, slow, probe }
    }
}

impl Window {
    pub fn limit(&self) -> usize {
        self.limit
    }

    /// Two of these are in flight together, so that the machines work while the other crosses the network.
    pub fn full_block(&self) -> usize {
        FULL_BLOCK.min(self.limit / 2)
    }

    /// How many entries the next block may take, while so many await their votes.
    pub fn room(&self, load: usize) -> usize {
        match self.probe {
            Some(_) if load > 0 => 0,
            Some(_) => LEAST / 4,
            None => self.limit.saturating_sub(load).min(self.full_block()),
        }
    }

    /// A follower knows only the network's share of a round.
    pub fn assume(&mut self, round_trip: Duration) {
        self.unloaded = self.unloaded.max(round_trip);
    }

    pub fn begin_view(&mut self) {
        (self.slow, self.probe) = (None, None);
    }

    /// A block has a quorum's votes. With it, `load` entries were awaiting theirs when it was proposed.
    /// Its first vote came after `quickest`.
    pub fn answered(&mut self, load: usize, quickest: Duration, took: Duration, now: Moment) {
        if let Some(probe) = self.probe {
            return if load <= LEAST / 2 {
                self.probed(probe, took)
            };
        }
        if load <= LEAST.min(self.limit / 8) || took < self.unloaded / 2 {
            self.unloaded = (self.unloaded * 3 + took.min(self.aim() * 2)) / 4;
        }
        let (aim, last_round) = (self.aim(), std::mem::replace(&mut self.last_round, took));
        let bearable = |took: Duration| (load as f64 * aim.div_duration_f64(took).min(2.0)) as usize;
        if took <= aim || load <= LEAST / 2 {
            // One round can be quick by luck, when the blocks ahead of it were nearly done.
            self.slow = None;
            return self.raise_to(bearable(took.max(last_round)));
        }
        // Noise slows some rounds, and a queue slows them all.
        let (since, most) = self.slow.unwrap_or((now, 0));
        let most = most.max(bearable(took));
        self.slow = Some((since, most));
        if now.since(since) + took >= if quickest > aim { aim * 2 } else { STRAGGLING.max(aim * 2) } {
            (self.limit, self.slow) = (most.clamp(LEAST, self.limit), None);
            self.probe = (most < self.before_cuts * 2 / 3).then_some(Probe::First);
        }
    }

    fn probed(&mut self, probe: Probe, took: Duration) {
        let aim = self.aim();
        self.probe = None;
        match probe {
            Probe::After(_) if took <= (self.unloaded + aim) / 2 => {
                (self.before_cuts, self.unloaded) = (self.limit, took.min((self.unloaded + took) / 2));
            }
            Probe::After(last) if took * 2 > last => {
                // The delay is not of our making, and the same rate now needs a larger window.
                self.unloaded = took;
                self.raise_to((self.before_cuts as f64 * self.aim().div_duration_f64(aim)) as usize);
            }
            // One that took half as long as the last met a queue that is still draining, such as receipts on a full link.
            Probe::First | Probe::After(_) => self.probe = Some(Probe::After(took)),
        }
    }

    /// What a round may take with a full window.
    fn aim(&self) -> Duration {
        self.unloaded * 2 + LEAST_AIM.max(self.stalls * 2)
    }

    fn raise_to(&mut self, limit: usize) {
        self.limit = limit.clamp(self.limit, 4 * FULL_BLOCK);
        self.before_cuts = self.before_cuts.max(self.limit);
    }
}
