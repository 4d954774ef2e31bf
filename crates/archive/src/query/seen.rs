//! Q2: the read token of whoever has been shown a list.

use super::account::{Account, Walk};
use super::{Archive, ArchivedTransfer, Cursor, Movement, Searcher};
use crate::Error;
use client::ReadToken;
use protocol::{Address, Outcome, Settlement};
use std::collections::BTreeMap;

/// Q6: a token remembers the payees of only its latest credits. These many movements are searched for them.
const LATEST_MOVEMENTS: u32 = 1000;

impl Archive {
    /// As if the reader had the receipt of each.
    pub fn token_of_transfers<'a>(
        &self,
        shown: impl IntoIterator<Item = &'a ArchivedTransfer>,
    ) -> Result<ReadToken, Error> {
        let shown = Vec::from_iter(shown);
        self.ask(|view, coverage| token_of(Searcher { view, coverage }, &shown))
    }

    pub fn token_of_movements(&self, account: Address, shown: &[Movement]) -> Result<ReadToken, Error> {
        if shown.is_empty() {
            return Ok(ReadToken::default());
        }
        self.account(account, |account| account.token_of(shown))
    }
}

impl Account<'_> {
    /// Covers every movement up to `last` without reading them all: it has seen all that the account's owners have done,
    /// as the reader of a balance has. `last` must have been written before this question began.
    pub fn token_up_to(&mut self, last: Cursor) -> Result<ReadToken, Error> {
        let latest = self.movements(Walk::Before(last.next()), LATEST_MOVEMENTS)?;
        // The index may have been replaced by one that has less.
        self.owner().require(latest.first().is_some_and(|it| it.cursor == last))?;
        let mut token = self.token_of(&latest)?;
        for progress in self.coverage.shards.iter().filter(|progress| self.was_in(progress.shard)) {
            // Q5: the directory that retired a shard stands for all that it did.
            if progress.retired {
                token.observe_dependencies(&[], progress.directory_version);
            } else {
                token.observe_credits(progress.shard, progress.height, &progress.counts);
                token.observe_debits(progress.shard, &progress.counts);
                token.observe_dependencies(&progress.dependencies, progress.directory_version);
            }
        }
        Ok(token)
    }

    pub fn token_of(&mut self, shown: &[Movement]) -> Result<ReadToken, Error> {
        let mut token = token_of(self.searcher(), &Vec::from_iter(shown.iter().filter_map(Movement::transfer)))?;
        // A credit that is listed without its transfer has no receipt here. It is among those that the owners have applied.
        if shown.iter().any(|movement| movement.transfer().is_none()) {
            for progress in self.coverage.shards.iter().filter(|progress| self.was_in(progress.shard)) {
                token.observe_credits(progress.shard, progress.height, &progress.counts);
                // Q5: the payer may have just moved, or an earlier owner may have sent the credit on.
                token.observe_dependencies(&progress.dependencies, progress.directory_version);
            }
        }
        Ok(token)
    }
}

/// A shard's later transfer to the same shard stands for its earlier ones.
fn last_of_each_stream(shown: &[&ArchivedTransfer]) -> Vec<Settlement> {
    let (mut last, place) = (BTreeMap::new(), |it: &ArchivedTransfer| (it.settlement.position.height, it.entry()));
    for &archived in shown {
        let Settlement { outcome, position, .. } = archived.settlement;
        let receiver = if let Outcome::Paid(credit) = outcome { Some(credit.shard) } else { None };
        let kept = last.entry((position.shard, receiver)).or_insert(archived);
        if place(kept) < place(archived) {
            *kept = archived;
        }
    }
    last.into_values().map(|it| it.settlement).collect()
}

fn token_of(searcher: Searcher, shown: &[&ArchivedTransfer]) -> Result<ReadToken, Error> {
    let mut token = ReadToken::default();
    let settlements = last_of_each_stream(shown);
    let blocks = Vec::from_iter(settlements.iter().map(|it| (it.position.shard, it.position.height)));
    for (settlement, anchor) in settlements.iter().zip(searcher.anchors(&blocks)?) {
        token.observe_settlement(settlement, anchor.header());
    }
    shown.iter().for_each(|it| token.observe_payee(it.transfer.payee, &it.settlement, it.time));
    Ok(token)
}
