//! Finds the transfer behind a movement.

use super::checks::check_transfer;
use super::scanning::Change;
use super::searching::Searcher;
use super::{Movement, Origin};
use crate::catalog::Home;
use crate::files::keys;
use crate::index::keys::{Table, key};
use crate::index::rows::{Moved, decode_transfer, key_of_sent};
use crate::{ArchivedTransfer, Error};
use foldhash::{HashMap, HashMapExt};
use protocol::{Address, Outcome, ShardId};
use std::ops::RangeInclusive;

/// A place in the stream from one shard to another.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct StreamPlace {
    pub sender: ShardId,
    pub receiver: ShardId,
    pub position: u64,
}

impl StreamPlace {
    /// Of its credit, if that was sent.
    pub fn of(archived: &ArchivedTransfer) -> Option<Self> {
        let Outcome::Paid(to) = archived.settlement.outcome else { return None };
        Some(Self { sender: archived.settlement.position.shard, receiver: to.shard, position: to.position? })
    }
}

impl Change {
    pub fn with(self, origin: Origin) -> Movement {
        Movement { cursor: self.cursor, direction: self.direction, amount: self.amount, balance: self.balance, origin }
    }
}

impl Searcher<'_> {
    /// Of one partition, each with its transfer.
    pub fn movements(&self, partition: u64, rows: &[Moved]) -> Result<Vec<Movement>, Error> {
        let mut sent = self.sent_in(partition, rows)?;
        let movement = |&Moved { account, change, place, transfer }: &Moved| {
            let origin = match place.map(|place| (place, sent.remove(&place))) {
                None => Origin::Known(Box::new(decode_transfer(transfer, self.coverage.network)?)),
                Some((_, Some(archived))) => Origin::Known(archived),
                Some((place, None)) => self.trace(account, place)?,
            };
            let movement = change.with(origin);
            check_transfer(account, &movement, change.entry.map(|entry| (change.shard, entry))).map(|()| movement)
        };
        rows.iter().map(movement).collect()
    }

    /// The transfers of these credits, as far as they are in the same partition. Nearly all are. A payee's lie together
    /// for each sender, in the order in which they land.
    fn sent_in(&self, partition: u64, rows: &[Moved]) -> Result<HashMap<StreamPlace, Box<ArchivedTransfer>>, Error> {
        let (mut streams, mut found) = (HashMap::new(), HashMap::with_capacity(rows.len()));
        for (payee, StreamPlace { sender, receiver, position }) in
            rows.iter().filter_map(|it| Some((it.account, it.place?)))
        {
            if self.coverage.has_sent(sender, receiver, position) {
                let (first, last) = streams.entry((payee, sender, receiver)).or_insert((position, position));
                (*first, *last) = (position.min(*first), position.max(*last));
            }
        }
        let ranges = streams.into_iter().map(|((payee, sender, receiver), (first, last))| {
            let key = |position| key_of_sent(partition, payee, StreamPlace { sender, receiver, position });
            key(first)..key(last + 1)
        });
        for (_, value) in self.view.scan(ranges.collect(), false, u32::MAX)?.iter() {
            let archived = Box::new(decode_transfer(value, self.coverage.network)?);
            let place = StreamPlace::of(&archived).filter(|_| self.coverage.shows(archived.settlement.position));
            found.extend(place.map(|place| (place, archived)));
        }
        Ok(found)
    }

    /// G2: follows a credit back through the old owners that sent it on.
    fn trace(&self, payee: Address, place: StreamPlace) -> Result<Origin, Error> {
        let (StreamPlace { sender, receiver, position }, coverage) = (place, self.coverage);
        if !coverage.has_sent(sender, receiver, position) {
            return Ok(Origin::Awaited(sender));
        }
        if coverage.shows_forward(sender, receiver, position)
            && let Some(forward) = self.view.get(key![Table::Forwards, sender, receiver, position])?
        {
            let (_, first_sender, position): (Address, _, _) = forward;
            return self.trace(payee, StreamPlace { sender: first_sender, receiver: sender, position });
        }
        if coverage.horizon().hides_credit(place) {
            return Ok(Origin::Lost);
        }
        let mut found = match coverage.catalog.home_of_credit(self.view, sender, receiver, position)? {
            Home::Partition(number) => self.sent_at(number..=number, payee, place)?,
            Home::Files(volume) => {
                self.read(volume).find(keys::of_place(place), |it| StreamPlace::of(it) == Some(place))?
            }
        };
        if found.is_none() {
            found = self.sent_at(coverage.catalog.partitions(), payee, place)?;
        }
        match found {
            Some(archived) => Ok(Origin::Known(Box::new(archived))),
            // Of any shard, since a thief's row may have led the way here.
            None if coverage.lacks_blocks_after(0..u64::MAX, |_| true) => Ok(Origin::Lost),
            None => Err(Error::Damaged(format!("it has lost the transfer of a credit to {payee}"))),
        }
    }

    fn sent_at(
        &self,
        partitions: RangeInclusive<u64>,
        payee: Address,
        place: StreamPlace,
    ) -> Result<Option<ArchivedTransfer>, Error> {
        let pairs = self.view.get_all(partitions.rev().map(|it| key_of_sent(it, payee, place)).collect())?;
        let mut found = pairs.iter().map(|(_, value)| decode_transfer(value, self.coverage.network));
        found.find(|it| it.as_ref().map_or(true, |it| self.coverage.shows(it.settlement.position))).transpose()
    }
}
