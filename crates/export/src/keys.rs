//! I8: the rows and fingerprints of one bucket, after exactly the transactions that are counted.

use archive::{Effective, Signed};
use protocol::{AccountAction, Day, Evidence, Fingerprints, Once, Row, RowSubject, Rules, Second, Time, Unsigned};
use std::cmp::Reverse;

#[derive(Default)]
pub(crate) struct Keys {
    /// Each with the time at which it was imported, if it was.
    rows: Vec<(Option<Time>, Row)>,
    base_fingerprints: Fingerprints,
    fingerprints: Vec<(Second, Once)>,
}

/// What one transaction adds.
pub(crate) struct Written {
    rows: Vec<(Option<Time>, Row)>,
    fingerprint: Option<(Second, Once)>,
}

impl Written {
    /// None for a plain fare.
    pub fn by(Effective { signed, time, .. }: &Effective) -> Option<Self> {
        let (body, once) = match signed {
            Signed::Transfer(it) => (Unsigned::from(it), it.once()),
            Signed::Operation(it) => (it.into(), it.once()),
        };
        let is_import = matches!(signed, Signed::Operation(it) if matches!(it.action, AccountAction::Import(_)));
        let dated = |row| (is_import.then_some(*time), row);
        let rows = Vec::from_iter(Row::written_by(body, *time, Rules::NEWEST).into_iter().map(dated));
        (once.is_some() || !rows.is_empty()).then(|| Self { rows, fingerprint: once.map(|it| (Second::of(*time), it)) })
    }
}

impl Keys {
    pub fn add_row(&mut self, row: Row) {
        self.rows.push((None, row));
    }

    pub fn add_fingerprints(&mut self, some: &Fingerprints) {
        self.base_fingerprints.merge(some);
    }

    pub fn count(&mut self, written: Written) {
        self.rows.extend(written.rows);
        self.fingerprints.extend(written.fingerprint);
    }

    /// Those that are still kept `today`, in order of identity, and the last day of the refunds' rows that are not.
    pub fn rows(&self, today: Day) -> (Vec<Row>, Day) {
        let mut all = self.rows.clone();
        all.sort_by_cached_key(|(imported, row)| (row.identity(), *imported, row.last_day));
        let of_identity = |same: &[(Option<Time>, Row)]| {
            // A key that succeeded again had lost its row by then. An import leaves a row as it is.
            same.iter().fold(same[0].1, |kept, &(imported, row)| {
                if imported.is_some_and(|it| Day::of(it) <= kept.last_day) { kept } else { row }
            })
        };
        let (mut rows, mut beside) = (Vec::new(), Vec::new());
        for same in all.chunk_by(|a, b| a.1.identity() == b.1.identity()) {
            let kept = of_identity(same);
            // I9: payments that share a key each need a row.
            let is_displaced = |row: &&Row| row.first != kept.first && row.evidence() != Evidence::Claim;
            beside.extend(same.iter().map(|(_, row)| row).filter(is_displaced).flat_map(Row::beside));
            rows.push(kept);
        }
        rows.extend(beside);
        rows.sort_by_cached_key(|row| (row.identity(), Reverse(row.last_day)));
        rows.dedup_by_key(|row| row.identity());
        let (kept, gone): (Vec<_>, Vec<_>) = rows.into_iter().partition(|it| today <= it.last_day);
        let refunds = gone.iter().filter(|it| matches!(it.subject, RowSubject::Refund { .. }));
        (kept, refunds.map(|it| it.last_day).max().unwrap_or_default())
    }

    /// M10: the newest. `are_frozen` if the network has had rules 8 from its start, and so has added none.
    pub fn fingerprints(&self, are_frozen: bool) -> Fingerprints {
        let (mut added, mut kept) = (self.fingerprints.clone(), self.base_fingerprints.clone());
        added.sort_by_key(|&(at, _)| at);
        added.into_iter().filter(|_| !are_frozen).for_each(|(at, it)| kept.keep(it.list, at, it.fingerprint));
        kept
    }
}
