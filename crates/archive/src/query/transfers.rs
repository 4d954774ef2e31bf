//! Transfers by id and by reference, whatever their outcome, and their receipts.

use super::{Archive, Cursor, Freshness, Page};
use crate::sql::{Row, values};
use crate::{Error, calendar};
use client::ReadToken;
use protocol::merkle::Log;
use protocol::{
    Address, Amount, CLOCK_TOLERANCE, Committees, Hash, NetworkId, Position, Receipt, Record, Reference, Settlement,
    Time, Transfer, TransferId, Verified, Zip215, codec,
};
use std::time::Duration;

/// L6: a leader may date a block ahead of its validators' clocks, and those may be as far ahead of the reader's. So only a
/// block that is dated this long after a question is sure to have been made after it.
pub const ABSENCE_MARGIN: Duration = CLOCK_TOLERANCE.saturating_mul(2);

/// Of `transfers t`.
pub(super) const COLUMNS: &str = "t.time, t.payer, t.payee, t.amount, t.reference, t.nonce, t.settlement";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArchivedTransfer {
    pub transfer: Transfer,
    pub settlement: Settlement,
    /// Of its block in the payer's shard.
    pub time: Time,
}

/// What it must mean if a transfer is not found.
#[derive(Clone, Copy, Debug)]
pub enum Absence {
    /// It was not final at this moment of the reader's clock. That is known only [`ABSENCE_MARGIN`] later.
    AsOf(Time),
    /// M3: no block has, and none will, given that this is its expiry.
    Expired(Time),
}

impl ArchivedTransfer {
    pub(super) fn from_row(row: &mut Row, network: NetworkId) -> Result<Self, Error> {
        let (time, payer, payee, amount) = (Time(row.number()?), row.address()?, row.address()?, Amount(row.number()?));
        let (reference, nonce) = (codec::decode(&codec::encode(&row.bytes()?))?, row.array()?);
        let settlement: Settlement = codec::decode(&row.bytes()?)?;
        let transfer = Transfer { network, payer, payee, amount, nonce, reference, expiry: settlement.expiry };
        Ok(Self { transfer, settlement, time })
    }
}

impl Archive {
    /// None only if the token has not seen it, and its `absence` is certain.
    pub fn transfer(
        &self,
        id: TransferId,
        absence: Absence,
        token: &ReadToken,
    ) -> Result<Option<ArchivedTransfer>, Error> {
        self.ask(|sql, coverage| {
            let query = format!("SELECT {COLUMNS} FROM transfers t WHERE t.id = $1");
            if let Some(mut row) = sql.query(&query, &values![id.0])?.pop() {
                return ArchivedTransfer::from_row(&mut row, self.genesis.network).map(Some);
            }
            coverage.require_transfers(token)?;
            match absence {
                Absence::AsOf(time) => {
                    // A date that is further ahead than the margin shows a wrong clock, and nothing else.
                    let (after, latest) = (time + ABSENCE_MARGIN, calendar::now() + ABSENCE_MARGIN);
                    coverage.shards.iter().try_for_each(|it| it.require(after < it.time && it.time <= latest))?;
                    coverage.require_whole(Time(0)..Time(after.0.saturating_add(1)), |_| true)?;
                }
                Absence::Expired(expiry) => coverage.require_closed(expiry)?,
            }
            Ok(None)
        })
    }

    /// The transfers to `payee` that bear a reference, newest first. An empty reference finds none.
    pub fn by_reference(
        &self,
        payee: Address,
        reference: &Reference,
        before: Cursor,
        limit: u32,
        token: &ReadToken,
    ) -> Result<Page<ArchivedTransfer>, Error> {
        self.ask(|sql, coverage| {
            coverage.require_transfers(token)?;
            let query = format!(
                "SELECT t.time, t.shard, t.height, t.entry, {COLUMNS} FROM transfers t
                 WHERE t.payee = $1 AND t.reference = $2 AND length(t.reference) > 0
                   AND (t.time, t.shard, t.height, t.entry) < ($4, $5, $6, $7)
                 ORDER BY t.time DESC, t.shard DESC, t.height DESC, t.entry DESC LIMIT $3"
            );
            let mut parameters = values![payee, reference.as_str().as_bytes().to_vec(), limit];
            parameters.extend(before.values());
            let (mut items, mut last) = (Vec::new(), None);
            for mut row in sql.query(&query, &parameters)? {
                last = Some(Cursor::from_row(&mut row)?);
                items.push(ArchivedTransfer::from_row(&mut row, self.genesis.network)?);
            }
            let freshness = Freshness { as_of: coverage.slowest().time, whole_since: coverage.whole_since(|_| true) };
            Ok(Page { next: last.filter(|_| items.len() == limit as usize), items, freshness })
        })
    }

    /// M5: as good as the one that the gate got, with the committees by which it was verified here.
    pub fn receipt(&self, archived: &ArchivedTransfer) -> Result<(Verified<Receipt>, Committees), Error> {
        let ArchivedTransfer { transfer, settlement, .. } = archived.clone();
        let Position { shard, height, .. } = settlement.position;
        let damaged = |why: &dyn std::fmt::Display| Error::Damaged(format!("block {height} of shard {shard}: {why}"));
        let query = "SELECT anchor, records FROM blocks WHERE shard = $1 AND height = $2";
        let row = self.database.with(|sql| sql.query(query, &values![shard, height]))?.pop();
        let mut row = row.ok_or_else(|| damaged(&"it is missing"))?;
        let (anchor, records) = (codec::decode(&row.bytes()?)?, codec::decode::<Vec<Hash>>(&row.bytes()?)?);

        let leaf = Record::Settlement(settlement).hash();
        let place =
            records.iter().position(|&record| record == leaf).ok_or_else(|| damaged(&"it lacks a record"))? as u64;
        let proof = records.iter().copied().collect::<Log>().prove(place..place + 1, records.len() as u64);
        let committees = self.committees(shard)?;
        let receipt = Receipt { transfer, settlement, proof, anchor }.verify(&committees, &Zip215);
        Ok((receipt.map_err(|why| damaged(&why))?, committees))
    }
}
