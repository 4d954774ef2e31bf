//! Q2: the read token of whoever has been shown a list.

use super::account::{Account, Walk};
use super::owners::Owners;
use super::{Archive, ArchivedTransfer, Cursor, Movement};
use crate::Error;
use crate::progress::{Coverage, Progress};
use client::ReadToken;
use protocol::{Address, Outcome, Position};
use std::collections::{BTreeMap, BTreeSet};

/// Q6: a token remembers the payees of only its latest credits. These many movements are searched for them.
const LATEST_MOVEMENTS: u32 = 1000;

impl Archive {
    /// As if the reader had the receipt of each.
    pub fn token_of_transfers<'a>(
        &self,
        shown: impl IntoIterator<Item = &'a ArchivedTransfer>,
    ) -> Result<ReadToken, Error> {
        let shown = Vec::from_iter(shown);
        self.ask(|view, coverage| {
            let mut token = token_of(coverage, shown.iter().copied())?;
            // Such a denial shows an earlier payment, and not where its credit went.
            let denials = shown
                .iter()
                .filter(|it| matches!(it.settlement.outcome, Outcome::Denied(why) if why.shows_a_payment()));
            for bucket in BTreeSet::from_iter(denials.map(|it| it.settlement.bucket)) {
                let owners = Owners::load(view, &self.genesis, coverage, bucket)?;
                coverage
                    .shards
                    .iter()
                    .filter(|it| owners.all.contains(&it.shard))
                    .for_each(|it| observe_debits(&mut token, it));
            }
            // Q8: a page of many shards' events would otherwise wait for their validators to shorten it.
            if token.is_long() {
                let running = coverage.shards.iter().filter(|it| !it.retired);
                running.for_each(|it| token.replace_counts(it.shard, it.height, &it.counts));
            }
            Ok(token)
        })
    }

    /// As a balance's: it covers all that the account has done so far, and names none of it.
    pub fn token_of_account(&self, account: Address) -> Result<ReadToken, Error> {
        self.account(account, |account| {
            let mut token = ReadToken::default();
            observe_owners(&mut token, account.coverage, &account.owners);
            Ok(token)
        })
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
        observe_owners(&mut token, self.coverage, &self.owners);
        Ok(token)
    }

    pub fn token_of(&mut self, shown: &[Movement]) -> Result<ReadToken, Error> {
        let mut token = token_of(self.coverage, shown.iter().filter_map(Movement::transfer))?;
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

/// All that they have done, as far as it is written.
fn observe_owners(token: &mut ReadToken, coverage: &Coverage, owners: &Owners) {
    observe_shards(token, coverage.shards.iter().filter(|progress| owners.all.contains(&progress.shard)));
}

pub(super) fn observe_shards<'a>(token: &mut ReadToken, shards: impl Iterator<Item = &'a Progress>) {
    for progress in shards {
        observe_debits(token, progress);
        if !progress.retired {
            token.observe_credits(progress.shard, progress.height, &progress.counts);
        }
    }
}

/// As if the reader had the receipt of each. The credits that the shard has applied may be of blocks that the archive lacks.
fn observe_debits(token: &mut ReadToken, progress: &Progress) {
    // Q5: the directory that retired a shard stands for all that it did.
    if progress.retired {
        token.observe_dependencies(&[], progress.directory_version);
    } else {
        token.observe_credits(progress.shard, progress.height, &[]);
        token.observe_debits(progress.shard, &progress.counts);
        token.observe_dependencies(&progress.dependencies, progress.directory_version);
    }
}

fn token_of<'a>(coverage: &Coverage, shown: impl Iterator<Item = &'a ArchivedTransfer>) -> Result<ReadToken, Error> {
    let (mut token, mut last) = (ReadToken::default(), BTreeMap::new());
    for ArchivedTransfer { transfer, settlement, time, .. } in shown {
        token.observe_settlement(settlement);
        token.observe_payee(transfer.payee, settlement, *time);
        let Position { shard, height, .. } = settlement.position;
        last.entry(shard).and_modify(|it| *it = height.max(*it)).or_insert(height);
    }
    for (shard, height) in last {
        // Q5: the causes of a shard's last block stand for those of its earlier ones, which are on the disk.
        let progress = coverage.of(shard);
        progress.require(progress.height >= height)?;
        token.observe_dependencies(&progress.dependencies, progress.directory_version);
    }
    Ok(token)
}
