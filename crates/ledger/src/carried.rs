//! I8: what a recovered network opens with, so that it pays nothing that the old one has paid.

use crate::{FingerprintTable, Rows};
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{Backing, Bucket, Day, Domain, Fingerprints, Hash, Placement, Row, RowSubject, Second, ShardId, Time};
use std::collections::BTreeSet;
use std::sync::Arc;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Carried {
    /// In any order, and perhaps several times.
    pub rows: Vec<Row>,
    /// The buckets that may have lost a debit.
    pub gaps: Vec<Bucket>,
    /// The gaps are counted from then.
    pub opened: Time,
    pub swept: Day,
    pub fingerprints: Vec<(Bucket, Fingerprints)>,
    pub fingerprints_since: Option<Second>,
}

/// The same, as a shard holds it.
#[derive(Clone, Default)]
pub struct Remembered {
    pub rows: Rows,
    pub swept: Day,
    pub fingerprints: FingerprintTable,
    pub fingerprints_since: Option<Second>,
}

impl Carried {
    /// Of one shard's buckets. Who had reconciled must do so again where there is a new gap.
    pub(crate) fn open(&self, placement: &Placement, shard: ShardId) -> Remembered {
        let is_held = |bucket| placement.route(bucket).shard == shard;
        let gaps = BTreeSet::from_iter(self.gaps.iter().copied());
        let rows = self.rows.iter().filter(|it| it.subject != RowSubject::Reconciled || !gaps.contains(&it.bucket()));
        let rows = rows.map(|&row| Row { backing: Backing::Carried, ..row });
        let rows = rows.chain(gaps.iter().map(|&bucket| Row::gap(bucket, self.opened)));
        let mut fingerprints = FingerprintTable::default();
        for (bucket, kept) in self.fingerprints.iter().filter(|(bucket, kept)| is_held(*bucket) && kept.count() > 0) {
            fingerprints.set(*bucket, Some(Arc::new(kept.clone())));
        }
        let (rows, swept) = (Rows::of(rows.filter(|row| is_held(row.bucket()))), self.swept);
        Remembered { rows, swept, fingerprints, fingerprints_since: self.fingerprints_since }
    }
}

impl Remembered {
    /// Each row once, and gaps as rows.
    pub(crate) fn carried(&self) -> Carried {
        Carried {
            rows: self.rows.iter().copied().collect(),
            swept: self.swept,
            fingerprints: self.fingerprints.iter().map(|(bucket, kept)| (bucket, Fingerprints::clone(kept))).collect(),
            fingerprints_since: self.fingerprints_since,
            ..Carried::default()
        }
    }

    pub fn roots(&self) -> RememberedRoots {
        let Self { rows, swept, fingerprints, fingerprints_since } = self;
        let (swept, fingerprints_since) = (*swept, *fingerprints_since);
        RememberedRoots { rows: rows.root(), swept, fingerprints: fingerprints.root(), fingerprints_since }
    }
}

/// What a shard's bookkeeping holds of it.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize)]
pub struct RememberedRoots {
    pub rows: Option<Hash>,
    pub swept: Day,
    pub fingerprints: Option<Hash>,
    pub fingerprints_since: Option<Second>,
}

impl RememberedRoots {
    /// The root in the genesis. With nothing carried over, it is that of the `accounts`.
    pub fn opening_root(self, accounts: Hash) -> Hash {
        if self == Self::default() { accounts } else { Hash::of(Domain::Carried, &(accounts, self)) }
    }
}
