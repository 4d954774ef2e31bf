//! The snapshots that are being served. Each keeps an old version of the state alive, so there are few.

use super::Asker;
use chain::{Chain, Snapshot};
use protocol::wire::PartId;
use protocol::{FAULTS, Moment};
use std::collections::BTreeSet;
use std::time::Duration;

/// Each asker holds one at most, so two liars cannot hold them all.
const MAX_HEIGHTS: usize = FAULTS + 1;
const FRESH: Duration = Duration::from_millis(500);
const IDLE: Duration = Duration::from_secs(5);
/// One that is this old makes room for a new one, even if it is in use.
const MAX_CLAIM: Duration = Duration::from_secs(60);

/// Oldest first.
#[derive(Default)]
pub struct Shelf(Vec<Loan>);

struct Loan {
    to: Asker,
    snapshot: Snapshot,
    taken_at: Moment,
    used_at: Moment,
}

impl Shelf {
    /// Lends the newest snapshot that there is room for, and says whether it had to be taken now.
    pub fn lend(&mut self, to: Asker, chain: &Chain, now: Moment) -> bool {
        let newest = |shelf: &Self| shelf.0.last().map(|loan| (loan.snapshot.clone(), loan.taken_at));
        let fresh = newest(self).filter(|&(_, taken_at)| now.since(taken_at) < FRESH);
        self.forget(to);
        if fresh.is_none() && self.is_full() {
            self.0.retain(|loan| now.since(loan.used_at) < FRESH * 2 && now.since(loan.taken_at) < MAX_CLAIM);
        }
        let taken = (fresh.is_none() && !self.is_full()).then(|| chain.snapshot()).flatten();
        let is_new = taken.is_some();
        let lent = fresh.or(taken.map(|snapshot| (snapshot, now))).or_else(|| newest(self));
        self.0.extend(lent.map(|(snapshot, taken_at)| Loan { to, snapshot, taken_at, used_at: now }));
        is_new
    }

    fn is_full(&self) -> bool {
        self.0.iter().map(|loan| loan.snapshot.height()).collect::<BTreeSet<_>>().len() >= MAX_HEIGHTS
    }

    /// The snapshot of which this is a part, if it was lent to that asker.
    pub fn find(&mut self, asker: Asker, part: PartId, now: Moment) -> Option<&Snapshot> {
        let loan = self.0.iter_mut().find(|loan| loan.to.is(asker))?;
        loan.used_at = now;
        Some(&loan.snapshot).filter(|snapshot| part.index == 0 || snapshot.height() == part.height)
    }

    pub fn forget(&mut self, asker: Asker) {
        self.0.retain(|loan| !loan.to.is(asker));
    }

    pub fn expire(&mut self, now: Moment) {
        self.0.retain(|loan| now.since(loan.used_at) < IDLE);
    }
}
