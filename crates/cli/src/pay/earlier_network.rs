//! D8: orders, and signed transfers, of a network that this one continues.

mod counted;
mod kept;
pub mod places;

pub use counted::Fate;
pub use kept::{SentCredit, Whose};

use super::sending::{Ended, Sending};
use super::unsettled;
use crate::gate::Gate;
use crate::receipt::{self, Basis, Described};
use crate::saving::write_whole;
use crate::terminal::{Code, Terminal};
use anyhow::{Context, Result, anyhow};
use archive::{Archive, ArchivedTransfer, Location};
use client::{ErrorCode, SavedReceipt};
use fleet::{Claims, Completeness, Debt, DebtKind, KeptCut, Network, Tail};
use office::payout::Loss;
use protocol::{
    Address, AuthorizationKind, Committees, Debit, Genesis, NetworkId, Outcome, Position, Transaction, TransferId,
    Verified,
};
use serde_json::json;
use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::OnceLock;

/// A network that this one continues, by the cut at which it ended.
pub struct Earlier {
    kept: KeptCut,
    /// None in layout 5.
    claims: Option<Claims>,
    /// It can be large, so it is read only once it is needed.
    tail: OnceLock<Tail>,
}

impl Earlier {
    /// Newest first, as far as the network's folder has their cuts.
    pub fn all(network: &Network) -> Result<Vec<Self>> {
        let (mut all, mut next) = (Vec::new(), network.kept_cut()?);
        while let Some(kept) = next {
            next = kept.earlier()?;
            all.push(Self { claims: kept.claims()?, kept, tail: OnceLock::new() });
        }
        Ok(all)
    }

    pub fn of(id: NetworkId, network: &Network) -> Result<Option<Self>> {
        Ok(Self::all(network)?.into_iter().find(|it| it.genesis().network == id))
    }

    /// The network `id` and those that came after it, oldest first, each with its archive. What was paid or held in one can be
    /// paid back or captured in any later one.
    pub fn since(id: NetworkId, network: &Network, databases: &[Location]) -> Result<Vec<(Self, Archive)>> {
        let mut all = Self::all(network)?;
        let oldest = all.iter().position(|it| it.genesis().network == id);
        all.truncate(1 + oldest.context("this network does not continue its own")?);
        let with_archive = |it: Self| {
            let (id, archive) = (it.genesis().network, it.archive_among(databases));
            Ok((
                it,
                archive
                    .with_context(|| format!("give an archive of the earlier network {id} as --old-database too"))?,
            ))
        };
        all.into_iter().rev().map(with_archive).collect()
    }

    pub fn genesis(&self) -> &Genesis {
        &self.kept.cut.genesis
    }

    fn tail(&self) -> Result<&Tail> {
        match self.tail.get() {
            Some(tail) => Ok(tail),
            None => self.kept.tail().map(|tail| self.tail.get_or_init(|| tail)),
        }
    }

    fn is_whole(&self) -> bool {
        self.kept.cut.completeness == Completeness::Whole
    }

    /// D7: for what was executed at this position.
    pub fn has_carried(&self, id: TransferId, at: Position) -> bool {
        self.kept.cut.history_with(at.shard, at.height).is_some()
            && !self.claims.as_ref().is_some_and(|it| it.has_undone(id))
    }

    /// The same, for all of the debit that this row may be a leg of.
    pub fn has_carried_row(&self, row: &ArchivedTransfer) -> bool {
        self.has_carried(row.id(), row.settlement.position)
    }

    /// An export of layout 5 does not, even once it has been given liens.
    pub fn lists_all_debts(&self) -> bool {
        self.claims.as_ref().is_some_and(|it| !it.doubts_totals())
    }

    /// For the payouts of this account.
    pub fn loss(&self, payer: Address) -> Option<Loss> {
        let heights = self.kept.cut.shards.iter().map(|end| end.height).collect();
        let kept = self.kept_credits(payer).filter_map(|it| Some((it.payee?, it.amount))).collect();
        self.lists_all_debts().then(|| Loss { network: self.genesis().network, heights, kept })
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
}

/// Nothing is sent. That network's archive says what became of it, and the cut whether that counts here.
pub(super) fn settle(sending: &Sending, kept: &Earlier) -> Ended {
    let database = sending.by.database.clone().named();
    let archive = database.map(|it| Archive::new(it, kept.genesis().clone().into())).context("no archive was named");
    archive.and_then(|archive| ask(sending, kept, archive)).unwrap_or_else(|why| {
        let why = format!("it is of the earlier network {}, and {why:#}", kept.genesis().network);
        let advice = if may_be_kept(&sending.signed, kept) {
            "Name an archive of that network with --database. Do not pay it again: its payee has kept a credit like it, whose \
             debit is lost, so the payer's balance proves nothing. `ridgeline verify` tells from its receipt whose that is."
        } else {
            "Name an archive of that network with --database. If there is none, and the payer's exported balance shows that it \
             was not paid, run its order with --allow-duplicate."
        };
        Some(sending.unknown(ErrorCode::OtherNetwork, &why, advice))
    })
}

fn may_be_kept(signed: &Transaction, kept: &Earlier) -> bool {
    let (id, payer) = (signed.id(), signed.account());
    let debit = match signed {
        Transaction::Transfer(it) => Some(it.transfer.as_debit()),
        Transaction::Operation(it) => it.operation.action.debit().cloned(),
    };
    let mut legs = debit.iter().flat_map(Debit::paying_legs);
    legs.any(|leg| kept.may_have_kept(&SentCredit { id, payer, payee: leg.payee, amount: leg.amount, route: None }))
}

fn ask(sending: &Sending, kept: &Earlier, archive: Archive) -> Result<Ended> {
    let (signed, id, terminal) = (&sending.signed, sending.signed.id(), sending.by.terminal);
    match kept.fate_of(&archive, id, signed.account(), signed.expiry())? {
        Fate::Archived(found) => match &found.part_of {
            Some(whole) => show(sending, kept, archive.operation_receipt(whole)?),
            None => show(sending, kept, archive.receipt(&found)?),
        },
        Fate::NeverExecuted => Ok(Some(sending.never_executed())),
        Fate::InTail(found) if kept.has_carried_row(&found) => {
            let outcome = if let Outcome::Paid(_) = found.settlement.outcome { "paid" } else { "done" };
            let text = format!(
                "{outcome}, and carried over: it is of the old network, and this one's opening balances include it.\n\
                 That is the export's word. Only backups had its block, so there is no receipt."
            );
            terminal.result(json!({ "outcome": outcome, "carried_over": true, "id": id }), text);
            drop(unsettled::note_paid(sending.by.gate, signed));
            Ok(Some(Code::Done))
        }
        Fate::InTail(_) | Fate::NotCounted => {
            let text = "not carried over: it is of the old network, and this one's opening balances leave it out.\n\
                        That is the word of the archive and the export: there is no receipt.";
            terminal.result(json!({ "outcome": "not-carried-over", "carried_over": false, "id": id }), text);
            release(sending, kept);
            Ok(Some(Code::NotCarriedOver))
        }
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
    let basis = Basis::Cut { is_carried_over: kept.has_carried(settlement.id, settlement.position) };
    let balance = settlement.balance.open(sending.signed.signature());
    if let Err(why) = sending.keep(Ok(SavedReceipt::whole(&receipt, &committees))) {
        sending.by.terminal.warn(format!("{why:#}"));
    }
    let code = receipt::show(&receipt, balance, Some(basis), kept.genesis(), sending.by.terminal);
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
    if kept.is_whole() {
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
    // D5.2 undoes no credit for a card's sake, and layout 5 has no claims to go by.
    let Some(claims) = kept.claims.as_ref().filter(|_| under != AuthorizationKind::Card) else {
        return kept.is_whole();
    };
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
    let kinds = ["paid", "unsettled", unsettled::VOID_FOLDER, places::FOLDER];
    for (state, kind) in states.iter().flat_map(|it| kinds.map(|kind| (it, kind))) {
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
