//! Money is conserved, and credits land exactly once: at each of its final heights, a validator's balances, authorizations, rows and streams
//! are those of the books. It serves just the accounts that they give it, and parcels count as money in streams.

use super::books::Item;
use super::{Checker, Seen, Truth, Verdict, ensure};
use crate::check::keys::checksum;
use protocol::{Height, ShardId};
use std::collections::BTreeMap;

/// With more accounts than this, only some heights are checked, so that the work for each height stays the same.
const ACCOUNTS_A_HEIGHT: usize = 64;

pub struct Money {
    every: u64,
    checked: BTreeMap<usize, u64>,
}

impl Money {
    pub fn new(accounts: usize) -> Self {
        Self { every: accounts.div_ceil(ACCOUNTS_A_HEIGHT).max(1) as u64, checked: BTreeMap::new() }
    }
}

impl Checker for Money {
    fn observe(&mut self, seen: Seen, truth: &mut Truth) -> Verdict {
        let (Seen::Started(who, validator) | Seen::Polled { who, validator, .. }) = seen else { return Ok(()) };
        let (chain, height, books) = (validator.chain(), validator.chain().tip().id().height, &truth.books);
        let step = height.0 / self.every;
        let is_checked = |it: &mut Self| it.checked.insert(who.machine, step) == Some(step);
        if !chain.has_state() || is_checked(self) && matches!(seen, Seen::Polled { .. }) {
            return Ok(());
        }
        for account in books.accounts() {
            let held = books.holding(account, who.shard, height);
            let due = held.map(|(stage, balance)| (balance, books.records(account, stage).to_vec()));
            let found = chain.balance(account).map(|balance| (balance, chain.authorizations(account)));
            ensure(found == due, || {
                format!("{who:?} has {found:?} for {account:?} at height {height}; the books have {due:?}")
            })?;
        }
        let (found, due) =
            ((chain.rows().map(checksum).fold(0, u64::wrapping_add), chain.swept()), books.rows_at(who.shard, height));
        ensure(found == due, || format!("{who:?} has the rows {found:?} at height {height}; the books have {due:?}"))?;
        let sum = |run: &[(Height, Item)]| (run.len() as u64, run.iter().map(|(_, item)| item.value()).sum());
        for link in chain.links().filter(|link| ![link.peer, who.shard].contains(&ShardId::GOVERNANCE)) {
            let (out, back) = (books.stream(who.shard, link.peer), books.stream(link.peer, who.shard));
            let sent = sum(&out.sent[..out.sent.partition_point(|&(at, _)| at <= height)]);
            let received = sum(&back.sent[..back.landed.partition_point(|&at| at <= height)]);
            let holds =
                [(link.counts.sent, link.sent_value), (link.counts.received, link.received_value)] == [sent, received];
            ensure(holds, || {
                format!("{who:?} has {link:?} at height {height}; the books have {sent:?}, {received:?}")
            })?;
        }
        Ok(())
    }
}
