//! Which hedges a gateway takes. A gate cannot tell a slow gateway from a slow network, but its spare sees thousands of
//! fares. `journal/decisions/leaving-a-slow-gateway.md` has the reasons.

use crate::Gateway;
use protocol::ShardId;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Mutex;
use std::time::{Duration, Instant};

const KEPT_FOR: Duration = Duration::from_secs(2);
/// So the fares that a new leader answers all at once count for little.
const SAMPLE_EVERY: Duration = Duration::from_millis(10);
/// So few samples show no overload.
const FEW: usize = 16;

impl Gateway {
    /// A fare that has waited less at another gateway would most likely wait as long here, so its hedge would only add load.
    pub(crate) fn takes_hedges_after(&self, shard: ShardId) -> Duration {
        self.waits.median(shard, Instant::now()).map_or(Duration::ZERO, |it| 2 * (it + self.stalls.lag()))
    }
}

/// Samples of the latest receipts, the oldest first: when each came, and how long it took.
type Samples = VecDeque<(Instant, Duration)>;

/// By shard, since a slow one says nothing of a fare for another.
#[derive(Default)]
pub(crate) struct Waits(Mutex<BTreeMap<ShardId, Samples>>);

impl Waits {
    pub fn record(&self, shard: ShardId, began: Instant, ended: Instant) {
        self.with_recent(shard, ended, |samples| {
            if samples.back().is_none_or(|&(last, _)| ended >= last + SAMPLE_EVERY) {
                samples.push_back((ended, ended - began));
            }
        });
    }

    fn median(&self, shard: ShardId, now: Instant) -> Option<Duration> {
        let mut waits = self.with_recent(shard, now, |samples| Vec::from_iter(samples.iter().map(|&(_, wait)| wait)));
        let middle = waits.len() / 2;
        (waits.len() > FEW).then(|| *waits.select_nth_unstable(middle).1)
    }

    fn with_recent<T>(&self, shard: ShardId, now: Instant, work: impl FnOnce(&mut Samples) -> T) -> T {
        let mut all = self.0.lock().expect("nothing panics under this lock");
        let samples = all.entry(shard).or_default();
        while samples.front().is_some_and(|&(ended, _)| now >= ended + KEPT_FOR) {
            samples.pop_front();
        }
        work(samples)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each row is a count of receipts, how far apart they come, and their wait.
    fn median_ms(rows: &[(usize, u64, u64)], later: Duration) -> Option<u128> {
        let (waits, mut now) = (Waits::default(), Instant::now() + KEPT_FOR);
        for &(count, apart_ms, wait_ms) in rows {
            for _ in 0..count {
                now += Duration::from_millis(apart_ms);
                waits.record(ShardId(0), now - Duration::from_millis(wait_ms), now);
            }
        }
        assert_eq!(waits.median(ShardId(1), now), None);
        waits.median(ShardId(0), now + later).map(|it| it.as_millis())
    }

    #[test]
    fn an_overload_makes_a_long_wait_usual_and_a_change_of_leader_does_not() {
        let calm = (5000, 1, 50);
        assert_eq!(median_ms(&[calm, (1200, 1, 700)], Duration::ZERO), Some(700));
        assert_eq!(median_ms(&[calm, (5000, 0, 300), (100, 1, 300)], Duration::ZERO), Some(50));
        assert_eq!(median_ms(&[(FEW, 50, 700)], Duration::ZERO), None);
        assert_eq!(median_ms(&[calm], KEPT_FOR), None);
    }
}
