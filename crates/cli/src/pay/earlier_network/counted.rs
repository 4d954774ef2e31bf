//! D7: what an earlier network's cut counts. Its archive has the most of that, and the export's tail has the rest.

use super::Earlier;
use anyhow::{Result, ensure};
use archive::{Absence, Archive, ArchivedOperation, ArchivedTransfer, Error};
use client::{ErrorCode, ReadToken};
use fleet::{TAIL_FILE, TailBody, TailEntry};
use office::past;
use protocol::{Address, Fare, Height, Rules, ShardId, Time, Transaction, TransferId};

/// What became of something that was signed for the earlier network.
pub enum Fate {
    /// With any outcome, and maybe beyond the cut. The archive can give its receipt.
    Archived(ArchivedTransfer),
    /// It took effect in a counted block that only backups had.
    InTail(ArchivedTransfer),
    NeverExecuted,
    /// It took no effect in any counted block.
    NotCounted,
}

impl Earlier {
    pub fn fate_of(&self, archive: &Archive, id: TransferId, account: Address, expiry: Time) -> Result<Fate> {
        match Absence::of_own_network(archive.transfer(id, Absence::Expired(expiry), &ReadToken::default())) {
            Ok(found) => return Ok(found.map_or(Fate::NeverExecuted, Fate::Archived)),
            // Only the counted blocks of the account's own shards matter here.
            Err(why) if why.is_too_soon() || matches!(why, Error::Gap { .. } | Error::Deleted { .. }) => {}
            Err(why) => return Err(why.into()),
        }
        if let Some(row) = self.in_tail(archive, id)? {
            return Ok(Fate::InTail(row));
        }
        let written = archive.clone().replay()?;
        for (shard, until) in self.needed_of_archive(account)? {
            written.require_no_gap_with(expiry, shard, until)?;
        }
        self.require_reaches_tail(archive, account).map(|()| Fate::NotCounted)
    }

    /// By its id alone, and proven. None if neither the archive nor the tail has it.
    pub fn find(&self, archive: &Archive, id: TransferId) -> Result<Option<ArchivedTransfer>> {
        match archive.transfer(id, Absence::AsOf(Default::default()), &ReadToken::default()) {
            Ok(Some(row)) => Ok(past::prove(archive, &row).map(|_| Some(row))?),
            Err(why) if why.code() == ErrorCode::ArchiveDown => Err(why.into()),
            _ => self.in_tail(archive, id),
        }
    }

    /// Those of a fare's refunds that count here, and have no row in the ledger.
    pub fn refunds_of(&self, archive: Archive, merchant: Address, fare: &Fare) -> Result<Vec<ArchivedTransfer>> {
        let mut refunds = past::earlier_refunds(&archive, merchant, fare, &ReadToken::default())?;
        let (id, rider) = (fare.id().to_string(), fare.payer());
        refunds.extend(self.tail_beyond(&archive, |row| {
            let reference = row.transfer.reference.as_str();
            let names_it = reference == id && row.transfer.payer == merchant || reference == format!("unused/{id:.32}");
            row.transfer.payee == rider && names_it && past::fare_of(row).is_some()
        })?);
        self.require_all_before_keys(&archive, merchant)?;
        refunds.retain(|it| self.has_carried_row(it) || self.may_have_kept(&it.into()));
        Ok(refunds)
    }

    /// The debits under a hold that have paid something, whether or not they are counted.
    pub fn captures_of(&self, archive: &Archive, signed: &Transaction) -> Result<Vec<Fare>> {
        let (account, hold, none) = (signed.account(), signed.id(), ReadToken::default());
        let archived = match Absence::of_own_network(archive.authorization(account, hold, &none)) {
            Ok(Some(_)) => past::debits_under(archive, signed, &none)?,
            Ok(None) => Vec::new(),
            // That archive will never grow, so the tail has all that counts of the hold.
            Err(why) if why.is_too_soon() => self.require_reaches_tail(archive, account).map(|()| Vec::new())?,
            Err(why) => return Err(why.into()),
        };
        let is_under_it = |row: &ArchivedTransfer| {
            row.part_of.as_ref().is_some_and(|it| it.leg == 0 && it.operation.authorization() == Some(hold))
        };
        let later = self.tail_beyond(archive, is_under_it)?;
        self.require_all_before_keys(archive, account)?;
        Ok(archived.into_iter().chain(later.iter().filter_map(past::fare_of)).collect())
    }

    /// As [`Self::require_reaches_tail`], but an export of an earlier release has no tail. It has the rows of all that it counts
    /// from rules 8 on (I8), so an archive will do that has passed the switch, and goes as far as the export's own did.
    pub fn require_all_before_keys(&self, archive: &Archive, account: Address) -> Result<()> {
        let Err(short) = self.require_reaches_tail(archive, account) else { return Ok(()) };
        let written = archive.clone().replay()?;
        for (shard, until) in self.needed_of_archive(account)?.into_iter().filter(|it| !written.reaches(it.0, it.1)) {
            let history = self.claims.as_ref().and_then(|it| it.histories.get(usize::from(shard.0)));
            let archived = history.and_then(|it| it.blocks.keys().next()).map_or(until, |first| Height(first.0 - 1));
            let has_keys = self.genesis().rules() >= Rules::KEYS
                || written.checkpoint(shard)?.is_some_and(|it| it.tip().rules() >= Rules::KEYS);
            if !has_keys || !written.reaches(shard, archived) {
                return Err(short);
            }
        }
        Ok(())
    }

    /// Fails unless the archive and the tail meet in every shard that may have held the account. The archive may have gaps.
    pub fn require_reaches_tail(&self, archive: &Archive, account: Address) -> Result<()> {
        let written = archive.clone().replay()?;
        for (shard, until) in self.needed_of_archive(account)? {
            ensure!(
                written.reaches(shard, until),
                "that archive lacks blocks of shard {shard} that the cut counts. Name one that the export was made from. If \
                 only backups had them, export from the same sources again, and copy {TAIL_FILE} to beside the genesis"
            );
        }
        Ok(())
    }

    /// The shards that may have held the account, each with the last block that the tail lacks.
    fn needed_of_archive(&self, account: Address) -> Result<Vec<(ShardId, Height)>> {
        let (tail, home) = (self.tail()?, self.genesis().directory.shard_of(&account));
        let ends =
            (0..).map(ShardId).zip(&self.kept.cut.shards).filter(|it| it.0 == home || self.may_have_moved(account));
        Ok(ends.map(|(shard, end)| (shard, tail.0.get(&shard).map_or(end.height, |it| it.after))).collect())
    }

    fn in_tail(&self, archive: &Archive, id: TransferId) -> Result<Option<ArchivedTransfer>> {
        Ok(self.tail_beyond(archive, |row| row.id() == id || row.settlement.id == id)?.into_iter().next())
    }

    /// The `wanted` rows of the tail that the archive does not have.
    pub fn tail_beyond(
        &self,
        archive: &Archive,
        wanted: impl Fn(&ArchivedTransfer) -> bool,
    ) -> Result<Vec<ArchivedTransfer>> {
        let (written, mut rows) = (archive.clone().replay()?, Vec::new());
        for (&shard, tail) in self.tail()?.0.iter().filter(|(shard, it)| !written.reaches(**shard, it.until())) {
            for entry in tail.entries() {
                let is_new = |row: &ArchivedTransfer| !written.reaches(shard, row.settlement.position.height);
                rows.extend(rows_of(entry?).into_iter().filter(|row| wanted(row) && is_new(row)));
            }
        }
        Ok(rows)
    }
}

/// As an archive would show it, but for the authorizations that it changed.
fn rows_of(TailEntry { body, settlements, time }: TailEntry) -> Vec<ArchivedTransfer> {
    match body {
        TailBody::Transfer(transfer) => {
            vec![ArchivedTransfer { transfer, settlement: settlements[0], time, part_of: None }]
        }
        TailBody::Operation(operation) => {
            let (id, changed) = (settlements[0].id, Vec::new);
            let of_leg = |(leg, settlement)| {
                ArchivedOperation { id, operation: operation.clone(), settlement, leg, time, changed: changed() }.into()
            };
            (0..).zip(settlements).map(of_leg).collect()
        }
    }
}
