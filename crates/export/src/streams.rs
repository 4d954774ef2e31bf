//! D5: which credits have landed though their debits are not counted. A move may have sent them on (G2).

use crate::books::lock;
use crate::rolling::{Shown, Source};
use anyhow::{Context, Result};
use archive::{Effective, Unplaced};
use fleet::{Carried, ShardEnd, StreamPlace};
use protocol::{Address, Amount, Credit, Height, Outcome, Settlement, ShardId};
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

type Placed = (StreamPlace, Credit);

pub(crate) struct Streams {
    /// From where each was sent on, to where.
    forwards: BTreeMap<StreamPlace, StreamPlace>,
    /// By receiver, at the cut.
    received: Vec<Vec<u64>>,
    landed: Vec<Placed>,
    in_flight: Mutex<Vec<Placed>>,
    /// Those that a base of layout 5 lists. None if there are none.
    unplaced: Option<Mutex<Tally>>,
}

/// A credit without its debit.
pub(crate) struct Orphan {
    /// The first shard that it is known to have come from.
    pub sender: ShardId,
    pub place: Option<StreamPlace>,
    pub credit: Credit,
    /// An equal one that is counted was on its way to that shard, or to an earlier owner.
    pub is_sent_on: bool,
}

/// How many credits there are of each shard, payee and amount.
#[derive(Default)]
struct Tally(BTreeMap<(ShardId, Address, Amount), usize>);

impl Tally {
    fn of(credits: impl IntoIterator<Item = (ShardId, Credit)>) -> Self {
        let mut tally = Self::default();
        credits.into_iter().for_each(|(shard, it)| *tally.0.entry((shard, it.payee, it.amount)).or_default() += 1);
        tally
    }

    fn take(&mut self, shard: ShardId, Credit { payee, amount }: Credit) -> bool {
        self.0.get_mut(&(shard, payee, amount)).filter(|count| **count > 0).map(|count| *count -= 1).is_some()
    }
}

/// Of its credit, if that was sent.
pub(crate) fn place_of(settlement: &Settlement) -> Option<StreamPlace> {
    let Outcome::Paid(route) = settlement.outcome else { return None };
    Some(StreamPlace { sender: settlement.position.shard, receiver: route.shard, position: route.position? })
}

pub(crate) fn count_with(counts: &[u64], peer: ShardId) -> u64 {
    counts.get(peer.slot()).copied().unwrap_or(0)
}

/// Each step goes to a later generation of one bucket, so only damage could make a circle.
fn last_of(steps: &BTreeMap<StreamPlace, StreamPlace>, from: StreamPlace) -> StreamPlace {
    std::iter::successors(Some(from), |it| steps.get(it).copied()).take(steps.len() + 1).last().unwrap_or(from)
}

impl Streams {
    /// `base` has the cursors of the new cut already.
    pub fn new(base: Carried, unplaced: Vec<(ShardId, Credit)>, sources: &[&dyn Source]) -> Result<Self> {
        let mut forwards = BTreeMap::from_iter(base.forwards);
        for source in sources {
            forwards.extend(source.forwards().with_context(|| source.to_string())?);
        }
        let unplaced = (!unplaced.is_empty()).then(|| Mutex::new(Tally::of(unplaced)));
        let (received, landed) = (base.received, base.landed);
        let streams = Self { forwards, received, landed, in_flight: Mutex::default(), unplaced };
        base.in_flight.into_iter().for_each(|(place, credit)| streams.send(place, credit));
        Ok(streams)
    }

    pub fn count(&self, effective: &Effective) {
        for (movement, settlement) in effective.signed.movements().zip(&effective.settlements) {
            let Some(place) = place_of(settlement) else { continue };
            let credit = Credit { payee: movement.payee, amount: movement.amount };
            // A stream keeps its order, so the first such debit is that credit's.
            self.unplaced.iter().for_each(|it| _ = lock(it).take(place.sender, credit));
            self.send(place, credit);
        }
    }

    fn send(&self, place: StreamPlace, credit: Credit) {
        let place = last_of(&self.forwards, place);
        let cursors = self.received.get(usize::from(place.receiver.0));
        if cursors.is_none_or(|it| place.position >= count_with(it, place.sender)) {
            lock(&self.in_flight).push((place, credit));
        }
    }

    /// Once all shards are counted up to `ends`. Also returns the credits that no source places, and its part of what the
    /// next export needs. `moved` are the shards that handed buckets over in lost blocks.
    pub fn close(
        self,
        ends: &[ShardEnd],
        moved: &BTreeSet<ShardId>,
        sources: &[&dyn Source],
    ) -> Result<(Vec<Orphan>, BTreeSet<Unplaced>, Carried)> {
        let mut unplaced = self.unplaced.unwrap_or_default().into_inner().expect("counting does not panic");
        let backwards = BTreeMap::from_iter(self.forwards.iter().map(|(&from, &to)| (to, from)));
        let lacks_debit = |place: StreamPlace| {
            let first = last_of(&backwards, place);
            let end = ends.get(usize::from(first.sender.0));
            end.is_none_or(|end| !end.retired && first.position >= count_with(&end.sent, first.receiver))
        };
        let forwards =
            Vec::from_iter(self.forwards.iter().map(|(&from, &to)| (from, to)).filter(|it| lacks_debit(it.0)));
        let length =
            |end: &ShardEnd, slot| if end.retired { u64::MAX } else { end.sent.get(slot).copied().unwrap_or(0) };
        let lengths = |end| Vec::from_iter((0..=ends.len()).map(|slot| length(end, slot)));
        let mut floors = Vec::from_iter(ends.iter().map(lengths));
        for (_, to) in &forwards {
            let floor = floors.get_mut(usize::from(to.sender.0)).and_then(|it| it.get_mut(to.receiver.slot()));
            floor.into_iter().for_each(|floor| *floor = to.position.min(*floor));
        }

        let shown = |source: &&dyn Source| source.credits_from(&floors).with_context(|| source.to_string());
        let shown = sources.par_iter().map(shown).collect::<Result<Vec<_>>>()?;
        let in_older_files = placed_by_none(sources, &shown)?;
        let shown = shown.into_iter().flat_map(|it| it.placed).chain(self.landed);
        let shown = shown.filter(|&(at, _)| lacks_debit(at)).map(|(at, credit)| (last_of(&backwards, at), credit));
        let landed = Vec::from_iter(BTreeMap::from_iter(shown));

        let mut in_flight = self.in_flight.into_inner().expect("counting does not panic");
        in_flight.retain(|(place, _)| ends.get(usize::from(place.receiver.0)).is_none_or(|end| !end.retired));
        in_flight.sort_by_key(|&(place, _)| place);
        let mut awaited = Tally::of(in_flight.iter().map(|&(place, credit)| (place.receiver, credit)));
        let mut orphans = Vec::new();
        for &(place, credit) in &landed {
            unplaced.take(place.sender, credit);
            let is_sent_on = awaited.take(place.sender, credit);
            orphans.push(Orphan { sender: place.sender, place: Some(place), credit, is_sent_on });
        }
        // One such shard may have sent it on to another.
        for orphan in orphans.iter_mut().filter(|it| !it.is_sent_on && moved.contains(&it.sender)) {
            let mut earlier = moved.iter().filter(|&&it| orphan.place.is_some_and(|place| place.receiver != it));
            orphan.is_sent_on = earlier.any(|&it| awaited.take(it, orphan.credit));
        }
        for ((sender, payee, amount), count) in unplaced.0 {
            let credit = Credit { payee, amount };
            orphans.extend((0..count).map(|_| Orphan { sender, place: None, credit, is_sent_on: false }));
        }
        Ok((
            orphans,
            in_older_files,
            Carried { landed, in_flight, forwards, received: self.received, ..Carried::default() },
        ))
    }
}

/// A source that has a credit's block, and does not show it as unplaced, has placed it or knows its debit to be counted.
fn placed_by_none(sources: &[&dyn Source], shown: &[Shown]) -> Result<BTreeSet<Unplaced>> {
    let mut left = BTreeSet::from_iter(shown.iter().flat_map(|it| it.unplaced.iter().copied()));
    for (source, shown) in sources.iter().zip(shown) {
        let mut judged = BTreeSet::new();
        for (shard, height) in BTreeSet::from_iter(left.difference(&shown.unplaced).map(|it| (it.shard, it.height))) {
            let reach = source.reach(shard, Height(height.0 - 1)).with_context(|| source.to_string())?;
            judged.extend(reach.filter(|end| height <= end.height).map(|_| (shard, height)));
        }
        left.retain(|it| shown.unplaced.contains(it) || !judged.contains(&(it.shard, it.height)));
    }
    Ok(left)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_counted_credit_that_two_lost_shards_sent_on_is_not_paid_again() {
        let credit = Credit { payee: Address(protocol::PublicKey([7; 32])), amount: Amount(250) };
        let place = |from, to| StreamPlace { sender: ShardId(from), receiver: ShardId(to), position: 0 };
        for (moved, is_sent_on) in [(&[1, 2][..], true), (&[1], false), (&[2], false)] {
            let (in_flight, landed) = (vec![(place(0, 1), credit)], vec![(place(2, 3), credit)]);
            let streams = Streams::new(Carried { in_flight, landed, ..Carried::default() }, Vec::new(), &[]).unwrap();
            let moved = moved.iter().copied().map(ShardId).collect();
            let (orphans, ..) = streams.close(&vec![ShardEnd::default(); 4], &moved, &[]).unwrap();
            assert_eq!(Vec::from_iter(orphans.iter().map(|it| it.is_sent_on)), [is_sent_on]);
        }
    }
}
