//! Finds the transfer behind a movement.

use super::checks::check_transfer;
use super::scanning::Change;
use super::searching::Searcher;
use super::{Movement, Origin};
use crate::catalog::Home;
use crate::files::keys;
use crate::sql::{Format, Row, values};
use crate::{ArchivedTransfer, Error};
use protocol::{Address, Outcome, ShardId};
use std::collections::HashMap;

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

    /// The transfer must itself name the place at which it was found.
    fn holds(self, archived: Box<ArchivedTransfer>) -> Result<Origin, Error> {
        if Self::of(&archived) == Some(self) {
            return Ok(Origin::Known(archived));
        }
        Err(Error::Damaged(format!("the transfer {} is listed for another's credit", archived.settlement.id)))
    }
}

/// What follows `SELECT`: a [`Change`], and then what [`Searcher::movements`] takes. Nearly every transfer has its movements' home.
pub(crate) fn movements_with_transfers(home: &Home, format: Format) -> String {
    let [movements, streams, transfers] = ["movements", "streams", "transfers"].map(|table| home.table(table));
    format!(
        "{}, m.sender, m.position, {} FROM {movements} m
         LEFT JOIN {streams} s ON s.shard = m.sender AND s.receiver = m.shard AND s.position = m.position
         LEFT JOIN {transfers} t ON t.shard = m.sender
              AND t.height = coalesce(s.height, m.height) AND t.entry = coalesce(s.entry, m.entry)",
        Change::COLUMNS,
        ArchivedTransfer::columns(format)
    )
}

impl Change {
    pub fn with(self, origin: Origin) -> Movement {
        Movement { cursor: self.cursor, direction: self.direction, amount: self.amount, balance: self.balance, origin }
    }
}

impl Searcher<'_> {
    /// From each one's account, its change, and the rest of its row. A credit comes with the place from which it landed.
    pub fn movements(
        &mut self,
        rows: impl IntoIterator<Item = (Address, Change, Row)>,
    ) -> Result<Vec<(Movement, Option<StreamPlace>)>, Error> {
        let mut joined = Vec::new();
        for (account, change, mut row) in rows {
            let (sender, receiver) = (row.shard()?, change.shard);
            let place = row.number_or_null()?.map(|position| StreamPlace { sender, receiver, position });
            let is_there = place.is_none() || !row.next_is_null();
            let archived = is_there
                .then(|| ArchivedTransfer::from_row(&mut row, self.coverage.network).map(Box::new))
                .transpose()?;
            joined.push((account, change, place, archived));
        }
        let mut apart =
            self.in_other_partitions(joined.iter().filter(|(.., archived)| archived.is_none()).filter_map(|it| it.2))?;
        let movement =
            |(account, change, place, archived): (_, Change, Option<StreamPlace>, Option<Box<ArchivedTransfer>>)| {
                let origin = match (place, archived.or_else(|| apart.remove(&place?))) {
                    (Some(place), Some(archived)) if self.coverage.shows(archived.settlement.position) => {
                        place.holds(archived)?
                    }
                    (Some(place), _) => self.trace(account, place)?,
                    (None, archived) => Origin::Known(archived.expect("one of the same block is in the row")),
                };
                let movement = change.with(origin);
                check_transfer(account, &movement, change.entry.map(|entry| (change.shard, entry)))
                    .map(|()| (movement, place))
            };
        joined.into_iter().map(movement).collect()
    }

    /// Shards that catch up at different speeds put many credits in another partition than their transfers. Each is asked once.
    fn in_other_partitions(
        &mut self,
        places: impl Iterator<Item = StreamPlace>,
    ) -> Result<HashMap<StreamPlace, Box<ArchivedTransfer>>, Error> {
        let (coverage, mut wanted, mut found) = (self.coverage, HashMap::<_, [Vec<String>; 3]>::new(), HashMap::new());
        for StreamPlace { sender, receiver, position } in places {
            if let Home::Partition(number) = *coverage.catalog.home_of_credit(self.sql, sender, receiver, position)? {
                let columns = wanted.entry(number).or_default().iter_mut();
                columns
                    .zip([sender.0.into(), receiver.0.into(), position])
                    .for_each(|(all, it): (_, u64)| all.push(it.to_string()));
            }
        }
        for (number, columns) in wanted {
            let [streams, transfers] = ["streams", "transfers"].map(|table| Home::Partition(number).table(table));
            let lists =
                [1, 2, 3].map(|it| format!("string_to_array(convert_from(${it}, 'UTF8'), ',')::bigint[]")).join(", ");
            let query = format!(
                "SELECT {} FROM unnest({lists}) AS w (shard, receiver, position)
                 JOIN LATERAL (SELECT * FROM {streams} WHERE (shard, receiver, position) = (w.shard, w.receiver, w.position) LIMIT 1) s ON true
                 JOIN {transfers} t ON t.shard = s.shard AND t.height = s.height AND t.entry = s.entry",
                ArchivedTransfer::columns(coverage.format)
            );
            for mut row in self.sql.query(&query, &columns.map(|all| all.join(",").into_bytes().into()))? {
                let archived = ArchivedTransfer::from_row(&mut row, coverage.network)?;
                found.extend(StreamPlace::of(&archived).map(|place| (place, Box::new(archived))));
            }
        }
        Ok(found)
    }

    /// G2: follows a credit back through the old owners that sent it on.
    fn trace(&mut self, payee: Address, place: StreamPlace) -> Result<Origin, Error> {
        let (StreamPlace { sender, receiver, position }, coverage) = (place, self.coverage);
        let progress = coverage.of(sender);
        if progress.require(progress.counts(receiver).sent > position).is_err() {
            return Ok(Origin::Awaited(sender));
        }
        let query = "SELECT sender, sender_position FROM forwards WHERE shard = $1 AND receiver = $2 AND position = $3";
        if coverage.shows_forward(sender, receiver, position)
            && let Some(mut row) = self.sql.query(query, &values![sender, receiver, position])?.pop()
        {
            return self.trace(payee, StreamPlace { sender: row.shard()?, receiver: sender, position: row.number()? });
        }
        let likely = coverage.catalog.home_of_credit(self.sql, sender, receiver, position)?;
        let mut found = self.sent_at(likely, place)?;
        if found.is_none() && *likely != Home::Database {
            found = self.sent_at(&Home::Database, place)?;
        }
        match found {
            Some(archived) => place.holds(Box::new(archived)),
            // Of any shard, since a thief's row may have led the way here.
            None if coverage.lacks_blocks_after(0..u64::MAX, |_| true) => Ok(Origin::Lost),
            None => Err(Error::Damaged(format!("it has lost the transfer of a credit to {payee}"))),
        }
    }

    fn sent_at(&mut self, home: &Home, place: StreamPlace) -> Result<Option<ArchivedTransfer>, Error> {
        if let Home::Files(volume) = *home {
            return self.read(volume).find(keys::of_place(place), |it| StreamPlace::of(it) == Some(place));
        }
        let query = format!(
            "SELECT {} FROM {} s JOIN {} t ON t.shard = s.shard AND t.height = s.height AND t.entry = s.entry
             WHERE s.shard = $1 AND s.receiver = $2 AND s.position = $3{}",
            ArchivedTransfer::columns(self.coverage.format),
            home.table("streams"),
            home.table("transfers"),
            self.coverage.and_shows("t")
        );
        let row = self.sql.query(&query, &values![place.sender, place.receiver, place.position])?.pop();
        row.map(|mut row| ArchivedTransfer::from_row(&mut row, self.coverage.network)).transpose()
    }
}
