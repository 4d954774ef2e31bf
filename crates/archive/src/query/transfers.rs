//! Transfers by id and by reference, whatever their outcome, and their receipts.

use super::account::Account;
use super::owners::Owners;
use super::searching::{Listing, Searcher, records_of};
use super::{Archive, Cursor, Direction, Page};
use crate::index::View;
use crate::index::keys::{Table, after, key};
use crate::{ArchivedTransfer, Error, Inquiry, Progress};
use client::ReadToken;
use protocol::merkle::{Log, Proof};
use protocol::{
    Address, Amount, Anchor, Committees, Epoch, GRACE, Genesis, Introduction, Invalid, MAX_LIFETIME, Outcome, Position,
    QUORUM, Receipt, Record, Reference, Settlement, Time, TransferId, Verified, Zip215, codec,
};

/// What it must mean if a transfer is not found.
#[derive(Clone)]
pub enum Absence {
    /// It was not final when this inquiry began.
    AsOf(Inquiry),
    /// M3: no block has, and none will, given that this is its expiry.
    Expired(Time),
}

impl Absence {
    /// D8: whether a network before this one could have executed the transfer.
    fn predates(&self, genesis: &Genesis) -> bool {
        match *self {
            Self::AsOf(_) => !genesis.continues.is_empty(),
            // The grace leaves room for the two networks' clocks.
            Self::Expired(expiry) => !genesis.is_first() && expiry <= genesis.time + MAX_LIFETIME + GRACE,
        }
    }

    /// D8: the answer to a look-up of what is known to be signed for the archive's own network, so that no other could run it.
    pub fn of_own_network<T>(found: Result<Option<T>, Error>) -> Result<Option<T>, Error> {
        if let Err(Error::Predates { .. }) = found { Ok(None) } else { found }
    }
}

impl Archive {
    /// None only if the token has not seen it, and its `absence` is certain. The id of an operation finds its first leg.
    pub fn transfer(
        &self,
        id: TransferId,
        absence: Absence,
        token: &ReadToken,
    ) -> Result<Option<ArchivedTransfer>, Error> {
        self.ask(|view, coverage| {
            if let Some(found) = (Searcher { view, coverage }).by_id(id)? {
                return Ok(Some(found));
            }
            if let Absence::AsOf(inquiry) = &absence {
                inquiry.pursue();
            }
            coverage.require_transfers(token)?;
            match &absence {
                Absence::AsOf(inquiry) => {
                    let mut running = coverage.shards.iter().filter(|it| !it.retired);
                    running.try_for_each(|it| self.require_later(view, it, inquiry))?;
                    coverage.require_whole(Time(0)..Time(u64::MAX), |_| true)?;
                }
                Absence::Expired(expiry) => coverage.require_closed(*expiry)?,
            }
            if absence.predates(&self.genesis) { Err(Error::Predates { opened: self.genesis.time }) } else { Ok(None) }
        })
    }

    /// Five of those who sign the shard's next block had not signed as high as its last written one, when they were asked.
    fn require_later(&self, view: &View, written: &Progress, inquiry: &Inquiry) -> Result<(), Error> {
        let Progress { shard, epoch, height, .. } = *written;
        let keys = if epoch == Epoch(0) {
            self.genesis.directory.committee(shard).map(|committee| committee.keys())
        } else {
            let lost = || Error::Damaged(format!("it has lost the committee of shard {shard}"));
            // An epoch's row goes only once a later one has come.
            let found = view.first(key![Table::Committees, shard, epoch]..after(key![Table::Committees, shard]))?;
            let introduction = codec::decode::<Introduction>(found.first().ok_or_else(lost)?.1)?;
            (introduction.committee().epoch == epoch).then(|| introduction.committee().keys())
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

    /// The same for the transfers to an account, or for those from it. The legs of paid debits are among them.
    pub fn search(
        &self,
        (account, side): (Address, Direction),
        reference: &Reference,
        before: Cursor,
        limit: u32,
        token: &ReadToken,
    ) -> Result<Page<ArchivedTransfer>, Error> {
        self.ask(|view, coverage| {
            if let Err(why) = coverage.require_transfers(token) {
                if side == Direction::Credit {
                    return Err(why);
                }
                let owners = Owners::load(view, &self.genesis, coverage, account.bucket())?;
                Account { view, archive: self, coverage, address: account, owners }.require_owners(token)?;
            }
            let moves_money =
                |row: ArchivedTransfer| (row.part_of.is_none() || row.transfer.amount > Amount::ZERO).then_some(row);
            let listing = Listing::Reference(account, side, reference);
            let reach = (coverage.slowest(), coverage.freshness());
            Searcher { view, coverage }.page_by_time(listing, (before, limit), reach, moves_money)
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
        let ArchivedTransfer { transfer, settlement, part_of: None, .. } = archived.clone() else {
            return Err(Error::IsOperation(archived.id()));
        };
        self.prove(&[settlement], |mut proofs, anchor, committees| {
            Receipt { transfer, settlement, proof: proofs.remove(0), anchor }.verify(committees, &Zip215)
        })
    }

    /// Has `verify` make a receipt of the proofs of these settlements, which are of one block.
    pub(super) fn prove<T>(
        &self,
        settlements: &[Settlement],
        verify: impl FnOnce(Vec<Proof>, Anchor, &Committees) -> Result<T, Invalid>,
    ) -> Result<(T, Committees), Error> {
        let Position { shard, height, .. } = settlements[0].position;
        let damaged = |why: &dyn std::fmt::Display| Error::Damaged(format!("block {height} of shard {shard}: {why}"));
        let (anchor, records) = self.ask(|view, coverage| {
            let searcher = Searcher { view, coverage };
            let own = || Ok(records_of(&searcher.in_blocks(shard, &(height..=height))?));
            Ok((searcher.anchors(&[(shard, height)])?.remove(0), searcher.records((shard, height), own)?))
        })?;

        let log: Log = records.iter().copied().collect();
        let proofs = settlements.iter().map(|&settlement| {
            let leaf = Record::Settlement(settlement).hash();
            let place = records.iter().position(|&record| record == leaf)? as u64;
            Some(log.prove(place..place + 1, records.len() as u64))
        });
        let proofs = proofs.collect::<Option<_>>().ok_or_else(|| damaged(&"it lacks a record"))?;
        let committees = self.committees(shard)?;
        Ok((verify(proofs, anchor, &committees).map_err(|why| damaged(&why))?, committees))
    }
}
