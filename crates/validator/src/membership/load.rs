//! G4: how many transfers the shard pays, and for whom.

use chain::Executed;
use protocol::{Bucket, HOT_BUCKETS, Moment};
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
    /// Settlements that came with a handover were executed elsewhere. Those that are neither paid nor done do not count,
    /// since anyone can make them, with keys that hold nothing.
    pub fn count(&mut self, block: &Executed) {
        let Some(header) = block.block().map(|block| &block.header) else { return };
        let here =
            block.settlements().filter(|it| (it.position.shard, it.position.height) == (header.shard, header.height));
        let paid = here.filter(|settlement| settlement.outcome.is_success());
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

#[cfg(test)]
mod tests {
    use super::*;
    use chain::Chain;
    use protocol::fixtures::{self, START, address, wallet};
    use protocol::{AlreadyChecked, Amount, Authorize, Placement, Seat, ShardId, Transaction};

    /// Where riders tap in and out, holds take half of a shard's rate (M8).
    #[test]
    fn a_hold_is_load_and_a_strangers_operation_is_not() {
        let (file, opening) =
            ledger::opening::write(&Placement::even(1), ShardId(0), &[(address(0), Amount(1000))]).unwrap();
        let chain = Chain::from_genesis(fixtures::genesis(vec![opening]).into(), ShardId(0), &file).unwrap();
        let (mut draft, mut load) = (chain.draft(chain.tip(), START, Seat::new(0)), Load::default());
        for signer in [wallet(0), wallet(1)] {
            let hold = Authorize { reserve: true, ..fixtures::card(address(2).0, 400) };
            let signed = fixtures::operation(address(0), signer.public(), hold, 0).sign(&signer);
            draft.add(Transaction::from(signed).into(), &AlreadyChecked).unwrap();
        }

        load.close_window(Moment(0));
        load.count(&draft.finish());
        load.close_window(Moment(0) + MIN_WINDOW);

        assert_eq!(load.transfers_per_s, 1);
    }
}
