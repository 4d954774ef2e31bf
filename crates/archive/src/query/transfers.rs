//! Transfers by id and by reference, whatever their outcome, and their receipts.

use super::{Archive, Cursor, Direction, Freshness, Page};
use crate::sql::{Connection, Row, values};
use crate::{Error, Inquiry, Progress};
use client::ReadToken;
use protocol::merkle::Log;
use protocol::{
    Address, Amount, Committees, Hash, Introduction, NetworkId, Outcome, Position, QUORUM, Receipt, Record, Reference,
    Settlement, Time, Transfer, TransferId, Verified, Zip215, codec,
};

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
#[derive(Clone)]
pub enum Absence {
    /// It was not final when this inquiry began.
    AsOf(Inquiry),
    /// M3: no block has, and none will, given that this is its expiry.
    Expired(Time),
}

impl ArchivedTransfer {
    /// The account that it debits, or credits.
    pub fn party(&self, side: Direction) -> Address {
        if side == Direction::Debit { self.transfer.payer } else { self.transfer.payee }
    }

    pub(super) fn from_row(row: &mut Row, network: NetworkId) -> Result<Self, Error> {
        let (time, payer, payee, amount) = (Time(row.number()?), row.address()?, row.address()?, Amount(row.number()?));
        let (reference, nonce) = (codec::decode(&codec::encode(&row.bytes()?))?, row.array()?);
        let settlement: Settlement = codec::decode(&row.bytes()?)?;
        let transfer = Transfer { network, payer, payee, amount, nonce, reference, expiry: settlement.expiry };
        if transfer.id() != settlement.id {
            return Err(Error::Damaged(format!("the transfer with the id {} is not as it was written", settlement.id)));
        }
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
            // This is asked first, or a transfer that was written between the two questions would pass for a lost one.
            let query = format!("SELECT t.shard FROM ids t WHERE t.id = $1{}", coverage.and_shows("t"));
            let is_listed = !sql.query(&query, &values![id.0])?.is_empty();
            let query = format!("SELECT {COLUMNS} FROM transfers t WHERE t.id = $1{}", coverage.and_shows("t"));
            if let Some(mut row) = sql.query(&query, &values![id.0])?.pop() {
                let found = ArchivedTransfer::from_row(&mut row, self.genesis.network)?;
                if found.settlement.id != id {
                    return Err(Error::Damaged(format!("another transfer is listed under the id {id}")));
                }
                return Ok(Some(found));
            }
            if is_listed {
                return Err(Error::Damaged(format!("it lists the id {id}, and has lost that transfer")));
            }
            if let Absence::AsOf(inquiry) = &absence {
                inquiry.pursue();
            }
            coverage.require_transfers(token)?;
            match &absence {
                Absence::AsOf(inquiry) => {
                    let mut running = coverage.shards.iter().filter(|it| !it.retired);
                    running.try_for_each(|it| self.require_later(sql, it, inquiry))?;
                    coverage.require_whole(Time(0)..Time(u64::MAX), |_| true)?;
                }
                Absence::Expired(expiry) => coverage.require_closed(*expiry)?,
            }
            Ok(None)
        })
    }

    /// Five of those who sign the shard's next block had not signed as high as its last written one, when they were asked.
    fn require_later(&self, sql: &mut dyn Connection, written: &Progress, inquiry: &Inquiry) -> Result<(), Error> {
        let Progress { shard, epoch, height, .. } = *written;
        let query = "SELECT introduction FROM committees WHERE shard = $1 AND epoch <= $2 ORDER BY epoch DESC LIMIT 1";
        let keys = match sql.query(query, &values![shard, epoch.0])?.pop() {
            Some(mut row) => Some(codec::decode::<Introduction>(&row.bytes()?)?.committee().keys()),
            None => self.genesis.directory.committee(shard).map(|committee| committee.keys()),
        };
        let Some(keys) = keys.filter(|_| height.0 > 0) else { return written.require(false) };
        let signed = inquiry.heights(shard, &keys);
        if signed.len() < QUORUM {
            return Err(Error::Unheard(shard));
        }
        written.require(signed.iter().filter(|&&signed| signed < height).count() >= QUORUM)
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
        self.search((payee, Direction::Credit), reference, before, limit, token)
    }

    /// The same for the transfers to an account, or for those from it.
    pub fn search(
        &self,
        (account, side): (Address, Direction),
        reference: &Reference,
        before: Cursor,
        limit: u32,
        token: &ReadToken,
    ) -> Result<Page<ArchivedTransfer>, Error> {
        let party = if side == Direction::Debit { "payer" } else { "payee" };
        self.ask(|sql, coverage| {
            coverage.require_transfers(token)?;
            let and_shown = coverage.and_shows("t");
            let query = format!(
                "SELECT t.time, t.shard, t.height, t.entry, {COLUMNS} FROM transfers t
                 WHERE t.{party} = $1 AND t.reference = $2 AND length(t.reference) > 0{and_shown}
                   AND (t.time, t.shard, t.height, t.entry) < ($4, $5, $6, $7)
                 ORDER BY t.time DESC, t.shard DESC, t.height DESC, t.entry DESC LIMIT $3"
            );
            let mut parameters = values![account, reference.as_str().as_bytes().to_vec(), limit];
            parameters.extend(before.values());
            let (mut items, mut last) = (Vec::new(), None);
            for mut row in sql.query(&query, &parameters)? {
                last = Some(Cursor::from_row(&mut row)?);
                let found = ArchivedTransfer::from_row(&mut row, self.genesis.network)?;
                if (found.party(side), &found.transfer.reference) != (account, reference) {
                    return Err(Error::Damaged(format!("{} is listed under another reference", found.settlement.id)));
                }
                items.push(found);
            }
            let freshness = Freshness { as_of: coverage.slowest().time, whole_since: coverage.whole_since(|_| true) };
            Ok(Page { next: last.filter(|_| items.len() == limit as usize), items, freshness, newest: None })
        })
    }

    /// The payer's balance after a transfer. If that is sealed (V1), it comes from the payer's movement, so it is known only
    /// for a paid one. Damage to the movements costs the balance alone, since the receipt is good without it.
    pub fn payer_balance(&self, Receipt { transfer, settlement, .. }: &Receipt) -> Result<Option<Amount>, Error> {
        let plain = settlement.balance.plain();
        if plain.is_some() || !matches!(settlement.outcome, Outcome::Paid(_)) {
            return Ok(plain);
        }
        match self.account(transfer.payer, |payer| payer.balance_after(transfer, settlement)) {
            Err(why @ Error::Damaged(_)) => {
                tracing::warn!("the balance after {} is left out: {why}", settlement.id);
                Ok(None)
            }
            balance => balance.map(Some),
        }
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
