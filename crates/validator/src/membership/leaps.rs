//! G4: the policy's timers run by block time, and a leap of it lapses every report. Voters accept times that span 10 s
//! (L6), so governance's followers also hold their leader's dates against their own stopwatches.

use chain::Chain;
use consensus::Replica;
use protocol::{Moment, Now};
use std::time::Duration;

const MAX_LEAP: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Leaps {
    /// The time of that block of this leader's which was oldest when it became final here, and when that was.
    oldest: Option<Now>,
}

impl Leaps {
    /// Whether the new tip has gained too much on the stopwatch, at once or in several steps.
    pub fn is_leap(&mut self, replica: &Replica, chain: &Chain, now: Moment) -> bool {
        let (tip, time) = (chain.tip(), chain.tip().time());
        let is_the_leaders = tip.block().is_some_and(|block| block.body.proposer == replica.leadership().leader);
        // While we catch up, blocks become final faster than they were made.
        if chain.governance().is_none() || !is_the_leaders || replica.known_final() > tip.id().height {
            return false;
        }
        let gain = self.oldest.map_or(Duration::ZERO, |oldest| time.since(oldest.time + now.since(oldest.moment)));
        if gain.is_zero() || gain > MAX_LEAP {
            self.oldest = Some(Now { time, moment: now });
        }
        gain > MAX_LEAP
    }
}
