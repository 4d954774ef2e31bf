//! M4, M8: a follower cannot see its leader's queue, but it sees whether the shard runs at its rate. It then backs the
//! leader's `busy`. A client cannot tell that by itself, since it knows neither the rate nor what other clients get.

use crate::TokenBucket;
use protocol::Moment;
use std::collections::BTreeMap;
use std::time::Duration;

/// A shard is saturated once its blocks have gained the first span on eight ninths of its rate. They gain at most the second.
const GAINED: (Duration, Duration) = (Duration::from_millis(500), Duration::from_millis(750));
/// L3: a liar can fill the blocks itself. So a follower still takes a fare this often from each access key, and holds the leader to it.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Saturation {
    blocks: TokenBucket,
    /// Small blocks can fill a low rate with their headers, and yet have room for more fares. This lapses without a large one.
    crowded_until: Moment,
    next_samples: BTreeMap<u64, Moment>,
}

impl Saturation {
    /// A block is final that has used so much of the shard's rate.
    pub fn count_block(&mut self, used: Duration, is_large: bool, now: Moment) {
        if is_large {
            self.crowded_until = now + GAINED.0;
        }
        self.blocks.charge(used * 9 / 8, now);
        self.blocks.cap_debt(GAINED.1.max(GAINED.0 + used), now);
        self.next_samples.retain(|_, due| *due > now);
    }

    pub fn is_reached(&self, now: Moment) -> bool {
        self.blocks.debt(now) > GAINED.0 && now < self.crowded_until
    }

    /// Whether a follower takes a fare from this access key. What it forwards only takes another fare's place.
    pub fn admits(&mut self, key: u64, now: Moment) -> bool {
        if !self.is_reached(now) {
            return true;
        }
        let due = self.next_samples.entry(key).or_default();
        let is_due = *due <= now;
        if is_due {
            *due = now + SAMPLE_INTERVAL;
        }
        is_due
    }
}

#[test]
fn only_a_shard_that_keeps_to_its_rate_has_its_followers_turn_fares_away() {
    let admitted_at = |percent: u64| {
        let (mut saturation, end) = (Saturation::default(), Moment(10_000_000));
        (0..=100)
            .for_each(|block| saturation.count_block(Duration::from_millis(percent), true, Moment(100_000 * block)));
        [(1, end), (1, end), (2, end), (1, end + SAMPLE_INTERVAL)].map(|(key, now)| saturation.admits(key, now))
    };
    assert_eq!([85, 100].map(admitted_at), [[true; 4], [true, false, true, true]]);
}
