//! G4: how many transfers the shard pays, and for whom.

use chain::Executed;
use protocol::{Bucket, HOT_BUCKETS, Moment, Outcome};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

/// A rate over a shorter time would be mostly noise.
const MIN_WINDOW: Duration = Duration::from_secs(1);
/// A bucket stands out if it has one part in this many of the load.
const HOT_SHARE: u32 = 50;

#[derive(Default)]
pub struct Load {
    since: Option<Moment>,
    counted: BTreeMap<Bucket, u64>,
    /// Both over the last window.
    pub transfers_per_s: u32,
    pub hot: Vec<(Bucket, u32)>,
}

impl Load {
    /// Settlements that came with a handover were executed elsewhere. Those that are not paid do not count, since
    /// anyone can make them, with keys that hold nothing.
    pub fn count(&mut self, block: &Executed) {
        let Some(header) = block.block().map(|block| &block.header) else { return };
        let here =
            block.settlements().filter(|it| (it.position.shard, it.position.height) == (header.shard, header.height));
        let paid = here.filter(|settlement| matches!(settlement.outcome, Outcome::Paid(_)));
        paid.for_each(|settlement| *self.counted.entry(settlement.bucket).or_default() += 1);
    }

    pub fn close_window(&mut self, now: Moment) {
        let window = now.since(*self.since.get_or_insert(now));
        if window >= MIN_WINDOW {
            let per_second =
                |count: u64| u32::try_from(u128::from(count) * 1000 / window.as_millis()).unwrap_or(u32::MAX);
            let counted = std::mem::take(&mut self.counted);
            (self.since, self.transfers_per_s) = (Some(now), per_second(counted.values().sum()));
            let rates = counted.into_iter().map(|(bucket, count)| (bucket, per_second(count)));
            self.hot = rates.filter(|&(_, rate)| rate > self.transfers_per_s / HOT_SHARE).collect();
            self.hot.sort_by_key(|&(_, rate)| Reverse(rate));
            self.hot.truncate(HOT_BUCKETS);
        }
    }
}
