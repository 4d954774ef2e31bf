//! N3: what the archive signs for, and when. Its word lets validators drop blocks and cannot be taken back. So it waits
//! until the database has held those blocks for a while, and a restore or a failover that goes back by less loses nothing.

use protocol::Height;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A validator that has restarted, or was down, must hear it again.
const REMINDER_INTERVAL: Duration = Duration::from_secs(30);

/// It starts afresh whenever the database may have gone back.
#[derive(Default)]
pub(super) struct Signing {
    /// Heights that the database will not need again, each with since when. Oldest first.
    fresh: VecDeque<(Height, Instant)>,
    settled: Height,
    told_at: Option<Instant>,
}

impl Signing {
    pub fn note(&mut self, height: Height) {
        if height > self.fresh.back().map_or(self.settled, |&(last, _)| last) {
            self.fresh.push_back((height, Instant::now()));
        }
    }

    /// The height to tell the validators now, if any.
    pub fn due(&mut self, sign_after: Duration) -> Option<Height> {
        while let Some((height, _)) = self.fresh.pop_front_if(|(_, since)| since.elapsed() >= sign_after) {
            (self.settled, self.told_at) = (height, None);
        }
        self.told_at.is_none_or(|at| at.elapsed() > REMINDER_INTERVAL).then(|| {
            self.told_at = Some(Instant::now());
            self.settled
        })
    }
}
