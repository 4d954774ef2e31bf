//! D8: orders, and signed transfers, of a network that this one continues.

use super::sending::{Ended, Sending};
use super::unsettled;
use crate::gate::Gate;
use crate::receipt::{self, Basis, Described};
use crate::saving::write_whole;
use crate::terminal::{Code, Terminal};
use anyhow::{Context, Result, anyhow, ensure};
use archive::{Absence, Archive, ArchivedTransfer, Location};
use client::{ErrorCode, ReadToken, SavedReceipt};
use fleet::{Claims, Completeness, Cut, Debt, DebtKind, Network};
use office::past;
use office::payout::Loss;
use protocol::{
    Address, Amount, AuthorizationKind, Committees, Debit, Fare, Genesis, Height, NetworkId, Outcome, Rules,
    Settlement, ShardId, Transaction, Verified,
};
use serde_json::json;
use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

/// A network that this one continues, by the cut at which it ended.
pub struct Earlier {
    cut: Cut,
    /// None in layout 5.
    claims: Option<Claims>,
}

impl Earlier {
    /// Newest first, as far as the network's folder has their cuts.
    pub fn all(network: &Network) -> Result<Vec<Self>> {
        let (mut all, mut next) = (Vec::new(), network.kept_cut()?);
        while let Some(kept) = next {
            next = kept.earlier()?;
            all.push(Self { claims: kept.claims()?, cut: kept.cut });
        }
        Ok(all)
    }

    pub fn of(id: NetworkId, network: &Network) -> Result<Option<Self>> {
        Ok(Self::all(network)?.into_iter().find(|it| it.genesis().network == id))
    }

    pub fn genesis(&self) -> &Genesis {
        &self.cut.genesis
    }

    /// D7.
    pub fn has_carried(&self, Settlement { id, position: at, .. }: &Settlement) -> bool {
        self.cut.history_with(at.shard, at.height).is_some()
            && !self.claims.as_ref().is_some_and(|it| it.has_undone(*id))
    }

    /// The same, for all of the debit that this row may be a leg of.
    pub fn has_carried_row(&self, row: &ArchivedTransfer) -> bool {
        self.has_carried(&row.part_of.as_ref().map_or(row.settlement, |it| Settlement { id: it.id, ..it.settlement }))
    }

    /// Those of a fare's refunds that count here, and have no row in the ledger. None if this network can have had none such.
    pub fn refunds_of(
        &self,
        archive: Archive,
        merchant: Address,
        fare: &Fare,
    ) -> Result<Option<Vec<ArchivedTransfer>>> {
        if self.genesis().rules() >= Rules::KEYS {
            return Ok(None);
        }
        let mut refunds = past::earlier_refunds(&archive, merchant, fare, &ReadToken::default())?;
        self.require_reaches_cut(archive)?;
        let kept = self.kept_credits();
        refunds
            .retain(|it| self.has_carried(&it.settlement) || kept.contains(&(it.transfer.payee, it.transfer.amount)));
        Ok(Some(refunds))
    }

    /// An export of layout 5 does not, even once it has been given liens.
    pub fn lists_all_debts(&self) -> bool {
        self.claims.as_ref().is_some_and(|it| !it.doubts_totals())
    }

    /// D5: the credits that their payees have kept for good, though their debits were lost.
    pub fn kept_credits(&self) -> Vec<(Address, Amount)> {
        let kept = self.claims.iter().flat_map(|it| &it.debts).filter(|it| it.kind == DebtKind::CreditWithoutDebit);
        kept.filter_map(|it| Some((it.payee?, it.amount))).collect()
    }

    pub fn loss(&self) -> Option<Loss> {
        let heights = self.cut.shards.iter().map(|end| end.height).collect();
        self.lists_all_debts().then(|| Loss { network: self.genesis().network, heights, kept: self.kept_credits() })
    }

    /// The first of these that is an archive of this network.
    pub fn archive_among(&self, databases: &[Location]) -> Result<Archive> {
        let mut failure = anyhow!("no archive of it was named with --old-database");
        for database in databases {
            let archive = Archive::new(database.clone(), self.genesis().clone().into());
            match archive.progress() {
                Ok(_) => return Ok(archive),
                Err(why) => failure = why.into(),
            }
        }
        Err(failure)
    }

    pub fn require_reaches_cut(&self, archive: Archive) -> Result<()> {
        let written = archive.replay()?;
        for (shard, end) in (0..).map(ShardId).zip(&self.cut.shards) {
            let reach = written.reach(shard, Height(0))?.map_or(Height(0), |it| it.height);
            ensure!(reach >= end.height, "that archive lacks blocks of shard {shard} that the cut counts");
        }
        Ok(())
    }
}

/// Nothing is sent. That network's archive says what became of it, and the cut whether that counts here.
pub(super) fn settle(sending: &Sending, kept: &Earlier) -> Ended {
    let database = sending.by.database.clone().named();
    let archive = database.map(|it| Archive::new(it, kept.genesis().clone().into())).context("no archive was named");
    archive.and_then(|archive| ask(sending, kept, archive)).unwrap_or_else(|why| {
        let why = format!("it is of the earlier network {}, and {why:#}", kept.genesis().network);
        let advice = "Name an archive of that network, which reaches the cut, with --database. If there is none, and the \
                      payer's exported balance shows that it was not paid, run its order with --allow-duplicate.";
        Some(sending.unknown(ErrorCode::OtherNetwork, &why, advice))
    })
}

fn ask(sending: &Sending, kept: &Earlier, archive: Archive) -> Result<Ended> {
    let (id, absence) = (sending.signed.id(), Absence::Expired(sending.signed.expiry()));
    match Absence::of_own_network(archive.transfer(id, absence, &ReadToken::default())) {
        Ok(Some(found)) => match &found.part_of {
            Some(whole) => show(sending, kept, archive.operation_receipt(whole)?),
            None => show(sending, kept, archive.receipt(&found)?),
        },
        Ok(None) => Ok(Some(sending.never_executed())),
        // That network stopped before it had closed this expiry. Only its blocks within the cut matter here.
        Err(why) if why.is_too_soon() => {
            kept.require_reaches_cut(archive)?;
            let text = "not carried over: it is of the old network, and no block that this one counts has executed it.\n\
                        That is the archive's word: there is no receipt.";
            sending.by.terminal.result(json!({ "outcome": "not-carried-over", "carried_over": false, "id": id }), text);
            release(sending, kept);
            Ok(Some(Code::NotCarriedOver))
        }
        Err(why) => Err(why.into()),
    }
}

fn show<R: Described>(
    sending: &Sending,
    kept: &Earlier,
    (receipt, committees): (Verified<R>, Committees),
) -> Result<Ended> {
    let settlement = R::settled(&receipt);
    // A repeat there says nothing of this network, which may have lost the first payment.
    if receipt.is_refused_transfer() || matches!(settlement.outcome, Outcome::Denied(why) if why.is_repeat()) {
        sending.forget();
        return Ok(None);
    }
    let basis = Basis::Cut { is_carried_over: kept.has_carried(settlement) };
    let balance = settlement.balance.open(sending.signed.signature());
    if let Err(why) = sending.keep(Ok(SavedReceipt::whole(&receipt, &committees))) {
        sending.by.terminal.warn(format!("{why:#}"));
    }
    let code = receipt::show(&receipt, balance, Some(basis), &kept.cut.genesis, sending.by.terminal);
    match code {
        // If this fails it stays unsettled, which stops a second payment just as well.
        Code::Done => drop(unsettled::note_paid(sending.by.gate, &sending.signed)),
        Code::NotCarriedOver => release(sending, kept),
        _ => sending.forget(),
    }
    Ok(Some(code))
}

/// The payer still has the money, so the order may be run anew. But where there are debts, its payee may have it too (D5).
fn release(sending: &Sending, kept: &Earlier) {
    if kept.cut.completeness == Completeness::Whole {
        return sending.forget();
    }
    sending.by.terminal.warn(
        "the export lists debts. If this is a `credit-without-debit` among them, its payee has the money, and the payer owes \
         it to the account that bore that. If not, run its order with --allow-duplicate",
    );
}

/// A capture, or a debit with `expected`, shows in its authorization, and the ledger denies a second one. So if an earlier
/// network's does not show there, and that network's cut leaves no doubt, the recovery has lost it, and its order is run anew.
pub(super) fn forget_if_lost(signed: &Transaction, gate: &Gate, terminal: &Terminal) -> Result<()> {
    let Transaction::Operation(it) = signed else { return Ok(()) };
    let Some(debit @ &Debit { authorization: Some(id), close, expected, .. }) = it.operation.action.debit() else {
        return Ok(());
    };
    if gate.genesis().is_first() || !close && expected.is_none() {
        return Ok(());
    }
    let paid = unsettled::success_of(gate, signed)?.and_then(|file| unsettled::load(&file).ok());
    let earlier = unsettled::earlier(gate, signed, terminal)?.map(|(it, _)| it).or(paid);
    let Some(earlier) = earlier.filter(|it| it.network() != signed.network()) else { return Ok(()) };
    let Some(kept) = Earlier::of(earlier.network(), &gate.network)? else { return Ok(()) };
    let mut token = gate.token()?;
    let read = gate.connected(async |client| client.balance(signed.account(), &mut token, gate.patience).await)?;
    let mut open = read.iter().flat_map(|it| it.authorizations());
    if let Some(record) = open.find(|it| it.id == id && expected.is_none_or(|total| total == it.total))
        && leaves_no_doubt(&kept, debit, record.kind())
    {
        unsettled::forget(gate, &earlier);
    }
    Ok(())
}

/// Whether a debit that does not show in its authorization is certainly due to its payees.
fn leaves_no_doubt(kept: &Earlier, debit: &Debit, under: AuthorizationKind) -> bool {
    let is_whole = kept.cut.completeness == Completeness::Whole;
    // D5.2 undoes no credit for a card's sake, and layout 5 has no claims to go by.
    let Some(claims) = kept.claims.as_ref().filter(|_| under != AuthorizationKind::Card) else { return is_whole };
    if debit.expected.is_some() && claims.doubts_totals() {
        return false;
    }
    if debit.close && under == AuthorizationKind::Hold {
        return true;
    }
    // D5.4: the total then lacks another debit, so it may be the expected one although this one is counted.
    let lowers_total = |it: &Debt| it.kind == DebtKind::DebitLost && it.authorization == debit.authorization;
    let is_its_credit = |it: &Debt| debit.legs.iter().any(|leg| it.payee == Some(leg.payee) && it.amount == leg.amount);
    !claims.debts.iter().any(lowers_total) && !claims.shortfalls().any(is_its_credit)
}

/// Copies the orders that the old network's default `--state` folder remembers into the new one's. The old folder is
/// looked for beside the new one and beside the export. Says whether it was found.
pub fn inherit_orders(network: &Network, export: &Path) -> Result<bool> {
    let beside =
        [network.dir(), export].into_iter().filter_map(|it| fs::read_dir(it.join("..")).ok()).flatten().flatten();
    let mut folders = Vec::from_iter(beside.filter_map(|it| it.path().canonicalize().ok()));
    folders.sort();
    folders.dedup();
    let is_earlier = |old: &Network| network.genesis().continues.first() == Some(&old.genesis().network);
    let old = folders.iter().filter_map(|it| Network::open(it).ok()).filter(is_earlier);
    let states = Vec::from_iter(old.map(|it| it.client_folder()));
    for (state, kind) in states.iter().flat_map(|it| [(it, "paid"), (it, "unsettled"), (it, unsettled::VOID_FOLDER)]) {
        let (from, to) = (state.join(kind), network.client_folder().join(kind));
        if !from.try_exists()? {
            continue;
        }
        fs::create_dir_all(&to)?;
        for entry in fs::read_dir(from)? {
            let entry = entry?;
            write_whole(&to.join(entry.file_name()), entry.metadata()?.permissions().mode(), |mut copy| {
                Ok(std::io::copy(&mut File::open(entry.path())?, &mut copy).map(drop)?)
            })?;
        }
    }
    Ok(!states.is_empty())
}
