//! A second word on the balances of the busiest accounts, written with each batch of blocks.
//!
//! A busy account's proven balance is always ahead of the archive. Its newest row is then borne out by the next, whose
//! balance comes from the writer's state. This gives readers that same word without the wait for the next write.

use crate::Error;
use crate::index::keys::{Table, key};
use crate::index::{Pairs, View};
use chain::Chain;
use protocol::{Address, Amount, Height, ShardId, Time};
use std::cmp::Reverse;
use std::collections::HashMap;
use std::time::Duration;

/// An account that rests for longer seldom moves between a write and a question.
const LONGEST_REST: Duration = Duration::from_secs(10);
/// Of one shard. It keeps a write's note within 10 KB.
const MAX_ACCOUNTS: usize = 256;

/// Of each account that has moved lately: how often since it last rested, and when last.
#[derive(Default)]
pub(crate) struct BusyAccounts(HashMap<Address, (u64, Time)>);

impl BusyAccounts {
    pub fn count(&mut self, account: Address, time: Time) {
        let (count, last) = self.0.entry(account).or_default();
        (*count, *last) = (*count + 1, time);
    }

    /// In the batch that writes the chain's tip.
    pub fn write(&mut self, batch: &mut Pairs, chain: &Chain) {
        let tip = chain.tip();
        self.0.retain(|_, (_, last)| last.distance(tip.time()) <= LONGEST_REST);
        let mut busiest = Vec::from_iter(self.0.iter().filter(|(_, (count, _))| *count > 1));
        busiest.sort_unstable_by_key(|(_, (count, _))| Reverse(*count));
        let balances = busiest.into_iter().filter_map(|(account, _)| Some((*account, chain.balance(account)?)));
        let balances = Vec::from_iter(balances.take(MAX_ACCOUNTS));
        if !balances.is_empty() {
            batch.put(&key![Table::Busy, chain.shard()], &(tip.id().height, balances));
        }
    }
}

/// The account's balance at that height of its shard or at a later one, if it is noted.
pub(crate) fn balance_since(
    view: &View,
    account: Address,
    (shard, height): (ShardId, Height),
) -> Result<Option<Amount>, Error> {
    let noted: Option<(Height, Vec<(Address, Amount)>)> = view.get(key![Table::Busy, shard])?;
    let balances = noted.filter(|&(noted_at, _)| noted_at >= height).unwrap_or_default().1;
    Ok(balances.into_iter().find(|&(address, _)| address == account).map(|(_, balance)| balance))
}
