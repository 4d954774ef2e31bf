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
    fn holds(self, archived: ArchivedTransfer) -> Result<Origin, Error> {
        if Self::of(&archived) == Some(self) {
            return Ok(Origin::Known(Box::new(archived)));
        }
        Err(Error::Damaged(format!("the transfer {} is listed for another's credit", archived.settlement.id)))
    }
}

/// What follows `SELECT`: a [`Change`], and then what [`Searcher::movement`] takes. Nearly every transfer has its movements' home.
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
    pub fn movement(&mut self, account: Address, change: Change, mut row: Row) -> Result<Movement, Error> {
        let (sender, receiver) = (row.shard()?, change.shard);
        let origin = match row.number_or_null()?.map(|position| StreamPlace { sender, receiver, position }) {
            Some(place) if row.next_is_null() => self.trace(account, place)?,
            place => {
                let archived = ArchivedTransfer::from_row(&mut row, self.coverage.network)?;
                match place {
                    Some(place) if self.coverage.shows(archived.settlement.position) => place.holds(archived)?,
                    Some(place) => self.trace(account, place)?,
                    None => Origin::Known(Box::new(archived)),
                }
            }
        };
        let movement = change.with(origin);
        check_transfer(account, &movement, change.entry.map(|entry| (receiver, entry))).map(|()| movement)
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
            Some(archived) => place.holds(archived),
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
