//! The invariant `service`: once faults have ended, a fresh fare is paid in every shard, and then every balance is read.
//!
//! Answers to earlier fares do not show this, since a shard that refuses or declines everything has answered them all.
//! The trial uses nothing but gates. It restarts no validator, gives no command and moves no clock.

use super::riders::Wish;
use super::world::World;
use crate::check::authorizations::available;
use client::{Done, Payment};
use protocol::{Amount, DEFAULT_LIFETIME, Reference, ShardId, Transfer};
use std::collections::{BTreeMap, BTreeSet};

/// One trial. Fares and reads are known by the numbers of their errands.
#[derive(Default)]
pub struct Service {
    /// The latest fare that was signed on behalf of each shard.
    fares: BTreeMap<ShardId, u64>,
    paid: BTreeSet<ShardId>,
    reads: Vec<u64>,
}

impl Service {
    pub fn hear(&mut self, errand: u64, done: &Done) {
        if let Done::Pay(Payment::Paid(receipt)) = done
            && self.fares.values().any(|&fare| fare == errand)
        {
            self.paid.insert(receipt.settlement.position.shard);
        }
    }
}

impl World {
    /// Takes the trial a step further, and says what it still lacks.
    pub fn try_service(&mut self) -> Option<String> {
        let unpaid = self.shards().filter(|shard| !self.service.paid.contains(shard));
        let unpaid: Vec<_> = unpaid.filter_map(|shard| Some((shard, self.richest(Some(shard))?))).collect();
        for &(shard, payer) in &unpaid {
            if self.service.fares.get(&shard).is_none_or(|fare| !self.riders.errands.contains_key(fare)) {
                self.offer_fare(shard, payer);
            }
        }
        if let Some((shard, _)) = unpaid.first() {
            return Some(format!("shard {shard} has paid no fresh fare"));
        }
        for rider in self.service.reads.len()..self.cast.accounts.len() {
            self.begin_errand(rider, Wish::Read(self.cast.address(rider)));
            self.service.reads.push(self.riders.errands_begun);
        }
        let unread = self.service.reads.iter().find_map(|read| self.riders.errands.get(read))?;
        Some(format!("{unread} has no answer"))
    }

    /// If the shard's richest account has nothing, it is paid first.
    fn offer_fare(&mut self, shard: ShardId, account: usize) {
        let (payer, payee) = if self.balance(account) > Amount::ZERO {
            (account, self.rng.usize(..self.cast.accounts.len()))
        } else {
            (self.richest(None).expect("there are accounts"), account)
        };
        let transfer = Transfer {
            network: self.cast.genesis.network,
            payer: self.cast.address(payer),
            payee: self.cast.address(payee),
            amount: Amount(1),
            nonce: self.rng.u128(..).to_le_bytes(),
            reference: Reference::default(),
            expiry: self.time() + DEFAULT_LIFETIME,
        };
        self.begin_errand(payer, Wish::Pay(Box::new(transfer.sign(&self.cast.accounts[payer].0))));
        self.service.fares.insert(shard, self.riders.errands_begun);
    }

    /// Of one shard's accounts, or of all. Governance has none, and neither has a shard that is drained.
    fn richest(&self, shard: Option<ShardId>) -> Option<usize> {
        let is_there = |&account: &usize| shard.is_none_or(|shard| self.owner(account) == shard);
        // C3, C4: a plain fare of any other is rightly declined.
        (0..self.cast.accounts.len())
            .filter(is_there)
            .filter(|&it| self.rights(it).may_transfer())
            .max_by_key(|&account| self.balance(account))
    }

    fn owner(&self, account: usize) -> ShardId {
        *self.checks.truth.books.owners(&self.cast.address(account)).last().expect("an account has an owner")
    }

    /// What it can spend (P14). Nothing while the account is between two owners.
    fn balance(&self, account: usize) -> Amount {
        let (truth, owner) = (&self.checks.truth, self.owner(account));
        let account = &self.cast.address(account);
        let spendable = |(stage, balance)| Amount(available(balance, truth.books.records(account, stage)) as u64);
        truth.books.holding(account, owner, truth.height(owner)).map_or(Amount::ZERO, spendable)
    }
}
