//! D5: what an export needs to know of the credits that have landed.

use super::{Forward, Landed, Replay, StreamPlace};
use crate::Error;
use crate::catalog::{Home, Store};
use crate::files::lines::Line;
use crate::files::schema::Kind;
use crate::index::keys::{Rows, key};
use crate::index::rows::Moved;
use crate::index::{View, next_page, under};
use crate::progress::Coverage;
use protocol::{Address, Amount, Credit, Height, ShardId, StreamCounts};
use std::collections::{BTreeSet, HashMap};
use std::iter::successors;
use std::ops::Range;

/// In one question, so that none holds a moment of the index for long.
const ROWS_AT_ONCE: u32 = 32_768;

/// A credit whose transfer is in a gap, in a file from before files kept places.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Unplaced {
    /// Where it landed. All archives agree on these three.
    pub shard: ShardId,
    pub height: Height,
    pub step: u64,
    pub payee: Address,
    pub amount: Amount,
}

/// One that came by a stream.
struct Landing {
    at: Unplaced,
    /// An older file has only the place to which its transfer first sent it, and only if it has the transfer.
    place: Option<StreamPlace>,
}

impl Landing {
    fn of(account: Address, change: super::Change, place: Option<StreamPlace>) -> Self {
        let [_, height, step] = change.cursor.position();
        let at = Unplaced { shard: change.shard, height: Height(height), step, payee: account, amount: change.amount };
        Self { at, place }
    }

    fn of_line(Line { account, change, transfer, landed_from }: Line) -> Option<Self> {
        let place = landed_from.or_else(|| StreamPlace::of(transfer.as_ref()?));
        (place.is_some() || transfer.is_none()).then(|| Self::of(account, change, place))
    }
}

impl Replay {
    /// Those that have landed from beyond these lengths of each sender's streams, by slot. With them come the credits
    /// without a place that may have.
    pub fn credits_beyond(&self, floors: &[Vec<u64>]) -> Result<(Vec<Landed>, BTreeSet<Unplaced>), Error> {
        let floor = |from: ShardId, to: ShardId| {
            floors.get(usize::from(from.0)).map_or(u64::MAX, |it| it.get(to.slot()).copied().unwrap_or(0))
        };
        let (mut placed, mut unplaced) = (Vec::new(), BTreeSet::new());
        for store in &self.coverage.catalog.stores {
            // It is read only if some shard had passed a floor by its end.
            let mut ahead = Vec::new();
            for shard in self.coverage.shards.iter().map(|it| it.shard) {
                let mut cursors = (0..).map(ShardId).zip(self.counts_after(store, shard)?.into_iter().skip(1));
                ahead.extend(cursors.any(|(sender, it)| it.received > floor(sender, shard)).then_some(shard));
            }
            if ahead.is_empty() {
                continue;
            }
            self.each_landing(store, |Landing { at, place }| match place {
                _ if !ahead.contains(&at.shard) || at.height > self.coverage.shards[usize::from(at.shard.0)].height => {
                }
                Some(StreamPlace { sender, receiver, position }) if position >= floor(sender, receiver) => placed
                    .push(Landed { sender, receiver, position, credit: Credit { payee: at.payee, amount: at.amount } }),
                Some(_) => {}
                None => drop(unplaced.insert(at)),
            })?;
        }
        Ok((placed, unplaced))
    }

    /// The shard's cursors, by slot, at the end of a [reach](Self::reach). Before a gap, they may be too low.
    pub fn received(&self, shard: ShardId, height: Height) -> Result<Vec<u64>, Error> {
        let last = self.coverage.of(shard);
        if height == last.height {
            return Ok(last.counts.iter().map(|it| it.received).collect());
        }
        let stores = &self.coverage.catalog.stores;
        let (earlier, later) = stores.split_at(stores.partition_point(|it| *it.heights(shard).end() <= height.0));
        let counts = earlier.last().map_or(Ok(Vec::new()), |store| self.counts_after(store, shard))?;
        let mut cursors = Vec::from_iter(counts.iter().map(|it| it.received));
        cursors.resize(last.counts.len(), 0);
        let steps = |it: Forward| ((it.from.0, it.shard, it.from.1), (it.shard, it.to.0, it.to.1));
        let forwards = HashMap::<_, _>::from_iter(self.forwards()?.into_iter().map(steps));
        self.each_landing(&later[0], |Landing { at, place }| {
            let first = place.filter(|_| at.shard == shard && at.height <= height);
            let places =
                successors(first.map(|at| (at.sender, at.receiver, at.position)), |at| forwards.get(at).copied());
            if let Some((sender, _, position)) = places.take(forwards.len() + 1).last().filter(|at| at.1 == shard) {
                cursors.get_mut(sender.slot()).into_iter().for_each(|cursor| *cursor = (position + 1).max(*cursor));
            }
        })?;
        Ok(cursors)
    }

    fn counts_after(&self, store: &Store, shard: ShardId) -> Result<Vec<StreamCounts>, Error> {
        let catalog = &self.coverage.catalog;
        if store.last_partition() == catalog.contents.newest() {
            return Ok(self.coverage.of(shard).counts);
        }
        self.ask(|view, now| now.catalog.counts_at(view, shard, store.last_partition()))
    }

    fn each_landing(&self, store: &Store, mut visit: impl FnMut(Landing)) -> Result<(), Error> {
        let (mut keys, mut rows) = (under(key![store.last_partition(), Rows::Movements]), 0..u64::MAX);
        while !keys.is_empty() && !rows.is_empty() {
            let found = self.ask(|view, now| {
                let heights =
                    |it: &Store| Vec::from_iter(self.coverage.shards.iter().map(|of| *it.heights(of.shard).start()));
                if !now.catalog.stores.iter().any(|it| it.home == store.home && heights(it) == heights(store)) {
                    return Err(Error::Database("rows have moved to files meanwhile; try again".into()));
                }
                self.next_landings(view, now, store.home, &mut keys, &mut rows)
            })?;
            found.into_iter().filter(|it| self.coverage.shows_block(it.at.shard, it.at.height.0)).for_each(&mut visit);
        }
        Ok(())
    }

    /// Leaves the `keys` of a partition, or the `rows` of a file, that are still to be read.
    fn next_landings(
        &self,
        view: &View,
        now: &Coverage,
        home: Home,
        keys: &mut Range<Vec<u8>>,
        rows: &mut Range<u64>,
    ) -> Result<Vec<Landing>, Error> {
        let mut found = Vec::new();
        if let Home::Files(volume) = home {
            let mut credits = now.catalog.read(view, volume, now.network).open(Kind::Credits)?;
            let end = credits.rows().end.min(rows.start + u64::from(ROWS_AT_ONCE));
            for row in rows.start..end {
                found.extend(Landing::of_line(credits.line(row, now.network)?));
            }
            *rows = end..credits.rows().end;
            return Ok(found);
        }
        for pair in next_page(view, keys, ROWS_AT_ONCE)?.iter() {
            let Moved { account, change, place, .. } = Moved::read(pair)?;
            found.extend(place.map(|_| Landing::of(account, change, place)));
        }
        Ok(found)
    }
}
