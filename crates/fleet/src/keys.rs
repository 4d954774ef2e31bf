//! I8: what an export hands on, so that the new network pays nothing again.

use crate::{DebtKind, Export};
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{Bucket, Day, Generation, Genesis, Row, Rules, Second, Time};
use std::collections::BTreeSet;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExportKeys {
    /// Of the payments that are counted, in order of identity.
    pub rows: Vec<Row>,
    /// Refunds' rows with a last day up to this one may be gone.
    pub swept: Day,
    /// I6: the fingerprints may lack what was paid before this.
    pub fingerprints_since: Option<Second>,
}

impl ExportKeys {
    /// As far as the genesis alone tells. Only a state says when rules 6 began, and before rules 8 no opening had fingerprints.
    pub fn at(genesis: &Genesis) -> Self {
        let fingerprints_since = if genesis.rules() < Rules::V6 {
            Some(Second::NEVER)
        } else {
            (genesis.rules() < Rules::KEYS && !genesis.is_first()).then(|| Second::of(genesis.time).next())
        };
        Self { fingerprints_since, ..Self::default() }
    }
}

impl Export {
    /// Those that may have had a debit in lost blocks. Such blocks may have held any bucket that has ever moved, and may
    /// have sent on a credit to it from any other.
    pub fn buckets_in_doubt(&self) -> Vec<Bucket> {
        let lost = self.claims.debts.iter().filter(|it| it.kind == DebtKind::BlocksLost);
        let lost = BTreeSet::from_iter(lost.filter_map(|it| it.shard));
        if lost.is_empty() {
            return Vec::new();
        }
        let (owners, generations) = (&self.claims.carried.owners, &self.records.generations);
        let has_moved = |it: Bucket| owners[it.index()].generation.max(generations[it.index()]) > Generation(1);
        let doubts_all = self.claims.shortfalls().filter_map(|it| it.payee).any(|it| has_moved(it.bucket()));
        Bucket::all().filter(|&it| doubts_all || has_moved(it) || lost.contains(&owners[it.index()].shard)).collect()
    }

    /// For a network that opens from it `now`.
    pub(crate) fn take_carried(&mut self, now: Time) -> ledger::opening::Carried {
        let ExportKeys { rows, swept, fingerprints_since } = std::mem::take(&mut self.keys);
        ledger::opening::Carried {
            rows,
            gaps: self.buckets_in_doubt(),
            opened: now,
            swept,
            fingerprints: Vec::from_iter(std::mem::take(&mut self.claims.carried.fingerprints)),
            fingerprints_since: fingerprints_since.map(|it| it.min(Second::of(now).next())),
        }
    }
}
