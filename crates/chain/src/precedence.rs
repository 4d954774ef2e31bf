//! G2: a genuine slice may follow from final blocks of ours that this branch does not hold, because its validator is
//! behind or its leader lies. A bucket that has gone round through other shards then comes back before it has left.
//! Such a branch can never become final, but executing it must not stop the process. On the true one, all of this holds.

use crate::Rejected;
use crate::departure::Departures;
use crate::machine::Machine;
use crate::state::State;
use governance::{Governance, Move};
use ledger::Version;
use protocol::{Bucket, Change, Confirmation, Generation, Parcel, Rules, ShardId, Slice, StreamEntry};
use std::collections::{BTreeMap, BTreeSet};

impl State {
    /// Whether the state is ready for the new entries of a slice that its stream admits.
    pub(crate) fn is_ready_for(&self, slice: &Slice) -> Result<(), Rejected> {
        let seen = self.streams.counts(slice.sender()).received - slice.span().start;
        let mut fresh = slice.entries.iter().skip(seen as usize);
        let rules = fresh.clone().map(StreamEntry::rules).max().unwrap_or(Rules::OLDEST);
        if rules > Rules::NEWEST {
            return Err(Rejected::TooNew(rules));
        }
        let is_ready = match &self.machine {
            Machine::Ledger(ledger) => {
                let (shard, departures) = (self.committee.shard(), &self.extension.departures);
                let mut holdings = Holdings { shard, ledger, departures, changed: BTreeMap::new() };
                fresh.all(|entry| holdings.follow(entry))
            }
            // U4: governance is the first to switch.
            Machine::Governance(governance) if rules > governance.rules() => false,
            Machine::Governance(governance) => {
                let mut confirmed = BTreeSet::new();
                fresh.all(|entry| awaits(governance, slice.sender(), entry, &mut confirmed))
            }
        };
        if is_ready { Ok(()) } else { Err(Rejected::Gap) }
    }
}

/// Which buckets a ledger would serve, part of the way through a slice.
struct Holdings<'a> {
    shard: ShardId,
    ledger: &'a Version,
    departures: &'a Departures,
    changed: BTreeMap<Bucket, Option<Generation>>,
}

impl Holdings<'_> {
    fn generation(&self, bucket: Bucket) -> Option<Generation> {
        self.changed.get(&bucket).copied().unwrap_or_else(|| self.ledger.generation(bucket))
    }

    /// Says whether the bucket was served before.
    fn change(&mut self, bucket: Bucket, generation: Option<Generation>) -> bool {
        let was_served = self.generation(bucket).is_some();
        self.changed.insert(bucket, generation);
        was_served
    }

    /// Says whether the entry can come next.
    fn follow(&mut self, entry: &StreamEntry) -> bool {
        match entry {
            StreamEntry::Parcel(parcel) => match &**parcel {
                Parcel::Accounts(accounts) => accounts.iter().all(|(it, _)| self.generation(it.bucket()).is_none()),
                Parcel::Fingerprints(of) => of.iter().all(|&(bucket, _)| self.generation(bucket).is_none()),
                Parcel::Authorizations(of) => of.iter().all(|(it, _)| self.generation(it.bucket()).is_none()),
                Parcel::Rows { rows, .. } => rows.iter().all(|row| self.generation(row.bucket()).is_none()),
                Parcel::Copies(copies) => copies.iter().all(|it| self.generation(it.address.bucket()).is_none()),
                Parcel::Claim(bucket, _) => self.generation(*bucket).is_none(),
                Parcel::Memory(_) => true,
                Parcel::Title { buckets, .. } => {
                    buckets.iter().all(|(bucket, owners)| !self.change(*bucket, Some(owners.generation)))
                }
            },
            StreamEntry::Order(order) if let Some((run, _)) = order.step() => {
                run.buckets().all(|bucket| self.change(bucket, None) && !self.departures.contain(bucket))
            }
            StreamEntry::Change(change) if let Change::Routes(routes) = &**change => {
                let mut ours = routes.iter().filter(|(_, route)| route.shard == self.shard);
                ours.all(|(run, route)| run.buckets().all(|bucket| self.generation(bucket) == Some(route.generation)))
            }
            _ => true,
        }
    }
}

/// Governance hears that a shard holds some buckets only once, and only of a step that it has ordered.
fn awaits(governance: &Governance, sender: ShardId, entry: &StreamEntry, confirmed: &mut BTreeSet<usize>) -> bool {
    let StreamEntry::Confirmation(confirmation) = entry else { return true };
    let Confirmation::Holds(buckets) = &**confirmation else { return true };
    // The old owner may have cut the step short.
    let most = if governance.rules() >= Rules::SHORTENED_STEPS { buckets.len().max(1) } else { usize::MAX };
    let is_it = |it: &Move| {
        let held = buckets.iter().map(|&(bucket, _)| bucket);
        it.to == sender && it.under_way.is_some_and(|run| run.buckets().take(most).eq(held))
    };
    governance.moves().iter().position(is_it).is_some_and(|index| confirmed.insert(index))
}
