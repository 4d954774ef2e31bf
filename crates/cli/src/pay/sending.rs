//! M2 to M4: sending a transfer or an operation so that it runs at most once, and showing what became of it.

use super::earlier_network::{self, Earlier};
use super::order::has_chosen_key;
use super::unsettled::{self, Duplicate};
use crate::archive::DatabaseArg;
use crate::connection::explain;
use crate::gate::Gate;
use crate::receipt::{self, Described};
use crate::saving::save_new;
use crate::terminal::{Code, Terminal};
use anyhow::{Result, bail, ensure};
use archive::{Absence, Archive, calendar, patiently};
use client::{Client, ErrorCode, Payment, ReadToken, SavedReceipt, Submission, Unknown};
use protocol::wire::Refusal;
use protocol::{
    Committees, Denial, Fare, GRACE, Invalid, Outcome, RowSubject, Timing, Transaction, TransferId, Unsigned, Verified,
    Zip215,
};
use serde_json::json;
use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

#[derive(Clone)]
pub struct Sender<'a> {
    pub(super) gate: &'a Gate,
    pub(super) terminal: &'a Terminal,
    pub(super) receipt_file: Option<PathBuf>,
    pub(super) archive: Option<Archive>,
    /// It may name an archive of an earlier network.
    pub(super) database: DatabaseArg,
    pub shown: Shown,
    /// Q10: whether it sends top-ups.
    pub(super) awaits_landing: bool,
    /// Whether it has seen a success of its own, which a repeat is not.
    pub(super) has_succeeded: Cell<bool>,
    /// While it is set, the next decline clears it, and is not shown.
    pub(super) expects_decline: Cell<bool>,
    /// The timeout counts from here.
    began: Instant,
}

/// None if the ledger has refused it because it may have been paid before. Nothing has then been shown.
pub(super) type Ended = Option<Code>;

/// What is printed of a success.
#[derive(Clone, Copy)]
pub enum Shown {
    Receipt,
    Id,
    Nothing,
}

impl<'a> Sender<'a> {
    pub fn new(
        gate: &'a Gate,
        receipt_file: Option<PathBuf>,
        database: &DatabaseArg,
        terminal: &'a Terminal,
    ) -> Result<Self> {
        gate.connector()?;
        if let Some(path) = &receipt_file {
            require_room_for_receipt(path, |kept| subject_of(kept).is_some())?;
            let has_folder = std::path::absolute(path)?.parent().is_some_and(Path::is_dir);
            ensure!(has_folder, "there is no folder for the receipt {}", path.display());
        }
        let archive =
            database.clone().existing(&gate.network).map(|it| Archive::new(it, gate.network.genesis().clone()));
        Ok(Self {
            gate,
            terminal,
            receipt_file,
            archive,
            database: database.clone(),
            shown: Shown::Receipt,
            awaits_landing: false,
            has_succeeded: Cell::new(false),
            expects_decline: Cell::new(false),
            began: Instant::now(),
        })
    }

    /// See [`unsettled::record`].
    pub fn send_new(&self, signed: Transaction, copy: Option<&Path>, may_duplicate: bool) -> Result<Code> {
        Ok(self.attempt(signed, copy, may_duplicate)?.unwrap_or_else(|| self.in_doubt("")))
    }

    /// A command that is safe to run again finds the receipt that its first run has saved.
    fn require_room_for_receipt_of(&self, signed: &Transaction) -> Result<()> {
        let name = (signed.account(), signed.unsigned().subject().map(|(subject, _)| subject));
        let is_repeated = |kept: &Fare| {
            kept.id() == signed.id() || has_chosen_key(signed) && (kept.payer(), subject_of(kept)) == name
        };
        self.receipt_file.iter().try_for_each(|path| require_room_for_receipt(path, is_repeated))
    }

    /// Where to save the receipt of `id`, unless it is there already.
    pub(super) fn file_for_receipt_of(&self, id: TransferId) -> Option<&Path> {
        self.receipt_file.as_deref().filter(|path| payment_in(path).is_none_or(|kept| kept.id() != id))
    }

    pub(super) fn attempt(&self, new: Transaction, copy: Option<&Path>, may_duplicate: bool) -> Result<Ended> {
        self.require_room_for_receipt_of(&new)?;
        if let Err(why) = new.verify(self.gate.genesis().network, &Zip215) {
            return Ok(Some(invalid(why, self.terminal)));
        }
        if !may_duplicate && !has_chosen_key(&new) {
            earlier_network::forget_if_lost(&new, self.gate, self.terminal)?;
        }
        let folder = (self.gate, &self.database);
        let (signed, file) = match unsettled::record(folder, new.clone(), copy, may_duplicate, self.terminal) {
            Ok(recorded) => recorded,
            Err(why) => return why.downcast().map(|Duplicate { text, first }| Some(self.duplicate(&text, first))),
        };
        let is_new = signed == new;
        self.send(signed, file, is_new)
    }

    /// One that is saved in `file`, perhaps by another folder's command.
    pub fn resend(&self, signed: Transaction, file: PathBuf) -> Result<Code> {
        self.require_room_for_receipt_of(&signed)?;
        let ours = self.gate.genesis().network;
        let is_foreign = signed.is_of_another_network(ours);
        let cut = if is_foreign { Earlier::of(signed.network(), &self.gate.network)? } else { None };
        if (cut.is_some() || signed.verify(ours, &Zip215).is_ok())
            && let Err(why) = unsettled::adopt(self.gate, &signed)
        {
            self.terminal.warn(format!("this folder will not remember the order: {why:#}"));
        }
        let ended = match cut {
            Some(cut) => earlier_network::settle(&Sending { by: self, signed, file }, &cut),
            None => self.send(signed, file, false)?,
        };
        Ok(ended.unwrap_or_else(|| self.refused()))
    }

    fn send(&self, signed: Transaction, file: PathBuf, is_new: bool) -> Result<Ended> {
        match signed.verify(self.gate.genesis().network, &Zip215) {
            // From here on money may have moved, so nothing may end in the exit code that says it has not.
            Ok(()) => Sending { by: self, signed, file }.run(is_new),
            // These are faults of the file or of the folder, and not of the transfer.
            Err(why @ (Invalid::WrongNetwork | Invalid::BadSignature)) => bail!(
                "cannot resend {}: {why}. Nothing was sent, but the transfer may have been paid before. Do not pay again: \
                 use its own network's --dir, or an undamaged copy, or `ridgeline lookup {}`",
                file.display(),
                signed.id()
            ),
            Err(why) => Ok(Some(invalid(why, self.terminal))),
        }
    }
}

fn subject_of(payment: &Fare) -> Option<RowSubject> {
    let unsigned = match payment {
        Fare::Transfer(it) => Unsigned::Transfer(it),
        Fare::Operation(it) => Unsigned::Operation(it),
    };
    unsigned.subject().map(|(subject, _)| subject)
}

fn payment_in(receipt_file: &Path) -> Option<Fare> {
    let bytes = receipt_file.is_file().then(|| std::fs::read(receipt_file).ok())??;
    crate::verify::unverified_payment(&bytes).map(|(payment, _)| payment)
}

pub fn require_room_for_receipt(path: &Path, may_stay: impl Fn(&Fare) -> bool) -> Result<()> {
    let has_room = !path.exists() || payment_in(path).is_some_and(|kept| may_stay(&kept));
    ensure!(has_room, "{} exists, and a receipt never replaces a file. Name another", path.display());
    Ok(())
}

fn invalid(why: Invalid, terminal: &Terminal) -> Code {
    let text = format!("invalid: {why}. It was not paid, and never can be.");
    terminal.result(json!({ "outcome": "invalid", "code": ErrorCode::Invalid, "reason": why.to_string() }), text);
    Code::Invalid
}

pub(super) struct Sending<'a> {
    pub by: &'a Sender<'a>,
    pub signed: Transaction,
    /// Where the signed transfer is.
    file: PathBuf,
}

impl Sending<'_> {
    fn time_left(&self) -> Duration {
        let patience = self.by.gate.patience;
        patience.saturating_sub(self.by.began.elapsed()).max(patience.min(archive::MIN_PATIENCE))
    }

    /// No archive can have one that `is_new`, and one that hangs would use up its lifetime.
    fn run(&self, is_new: bool) -> Result<Ended> {
        let archive = self.by.archive.as_ref();
        if let Some(Ok(code)) = archive.filter(|_| !is_new).map(|archive| self.ask_archive(archive, Duration::ZERO)) {
            return Ok(code);
        }
        let sent = self.by.gate.connected(async |client| {
            let ended = tokio::select! {
                biased;
                Ok(()) = tokio::signal::ctrl_c() => Err(Unknown::Stopped),
                ended = self.ask_shard(&client) => ended,
            };
            match ended {
                Ok(code) => Ok(code),
                Err(why) => Err((why, client.code_of(why).await, explain(why, &client).await)),
            }
        })?;
        let (why, error, explanation) = match sent {
            Ok(code) => return Ok(code),
            Err(unknown) => unknown,
        };
        let error = error.given_expiry(self.signed.expiry());
        // Its key makes a new run safe, and a resend would say too little: neither that it has landed, nor anything before the
        // upgrade.
        if is_new
            && self.signed.unsigned().subject().is_some()
            && (self.by.awaits_landing || error == ErrorCode::NeedsUpgrade)
        {
            match error {
                ErrorCode::NeedsUpgrade => self.forget(),
                _ => unsettled::leave_to_key(self.by.gate, &self.signed),
            }
            return Ok(Some(self.run_again(error, &explanation)));
        }
        let is_forgotten = why == Unknown::Refused(Refusal::PastGrace)
            || Timing::of(self.signed.expiry(), calendar::now()) == Timing::PastGrace;
        let advice = match archive {
            _ if !is_forgotten || why == Unknown::Stopped => format!(
                "Its shard can say what became of it until {} s after it expires. After that, only an archive can.",
                GRACE.as_secs()
            ),
            Some(archive) => match self.ask_archive(archive, self.time_left()) {
                Ok(code) => return Ok(code),
                Err(why) => format!("Its shard has forgotten it, and the archive has no answer: {why:#}."),
            },
            None => "Its shard has forgotten it, so only an archive can say. Name one with --database, or run \
                     `ridgeline archive`."
                .into(),
        };
        Ok(Some(self.unknown(error, &explanation, &advice)))
    }

    async fn ask_shard(&self, client: &Client) -> Result<Ended, Unknown> {
        // If it is damaged, no new transfer gets this far, and no outcome of an old one is shown.
        let (mut token, patience) = (self.by.gate.token().unwrap_or_default(), self.time_left());
        let operation = match &self.signed {
            Transaction::Transfer(it) => {
                return match client.pay_after(it.clone(), &mut token, patience).await {
                    Payment::Invalid(why) => Ok(Some(invalid(why, self.by.terminal))),
                    Payment::Unknown(why) => Err(why),
                    ended => self.answered(ended.receipt(), token, client).await,
                };
            }
            Transaction::Operation(it) => (**it).clone(),
        };
        let submission = match self.by.awaits_landing {
            true => client.top_up(operation, &mut token, patience).await,
            false => client.submit_after(operation, &mut token, patience).await,
        };
        match submission {
            Submission::Invalid(why) => Ok(Some(invalid(why, self.by.terminal))),
            Submission::Unknown(why) => Err(why),
            ended => self.answered(ended.receipt(), token, client).await,
        }
    }

    async fn answered<R: Described>(
        &self,
        receipt: Option<&Verified<R>>,
        seen: ReadToken,
        client: &Client,
    ) -> Result<Ended, Unknown> {
        let receipt = receipt.expect("every final outcome has one");
        Ok(self.settled(receipt, &seen, client.save(receipt).await.map_err(Into::into)))
    }

    fn has_chosen_key(&self) -> bool {
        has_chosen_key(&self.signed)
    }

    fn run_again(&self, error: ErrorCode, why: &str) -> Code {
        let advice = "Run the command that made this payment again, which can never pay twice.";
        let json = json!({ "outcome": "unknown", "code": error, "reason": why, "advice": advice });
        self.by.terminal.result(json, format!("unknown: {why}.\n{advice}"));
        Code::Unknown
    }

    /// I1: this attempt's end is not the payment's. Even a receipt may be of rules 8, or for a signer that is not shown the key.
    fn key_unheard(&self, end: &str) -> Code {
        self.forget();
        self.run_again(ErrorCode::Other, &format!("this attempt {end}, but another may have been paid under its key"))
    }

    fn archived(&self, (receipt, committees): (Verified<impl Described>, Committees), seen: &ReadToken) -> Ended {
        self.settled(&receipt, seen, Ok(SavedReceipt::whole(&receipt, &committees)))
    }

    /// M3: fails unless the archive has the transfer, or has every block that could have executed it.
    fn ask_archive(&self, archive: &Archive, patience: Duration) -> Result<Ended> {
        let (id, absence, token) = (self.signed.id(), Absence::Expired(self.signed.expiry()), self.by.gate.token()?);
        let find = || {
            let show = |found: archive::ArchivedTransfer| match &found.part_of {
                Some(whole) => {
                    let mut seen = archive.token_of_operations([&**whole])?;
                    seen.merge(&token);
                    archive.operation_receipt(whole).map(|it| self.archived(it, &seen))
                }
                None => archive.receipt(&found).map(|it| self.archived(it, &token)),
            };
            Absence::of_own_network(archive.transfer(id, absence.clone(), &token))?.map(show).transpose()
        };
        Ok(patiently(patience, find)?.unwrap_or_else(|| Some(self.never_executed())))
    }

    pub fn never_executed(&self) -> Code {
        if self.has_chosen_key() {
            return self.key_unheard("was never executed");
        }
        let id = self.signed.id();
        let text = "never executed: no shard has run this transfer, and none can any more. No money moved, so you may pay \
                    again.\nThat is the archive's word: there is no receipt.";
        self.by
            .terminal
            .result(json!({ "outcome": "never-executed", "code": ErrorCode::NeverExecuted, "id": id }), text);
        self.forget();
        Code::NotFound
    }

    pub fn forget(&self) {
        unsettled::forget(self.by.gate, &self.signed);
    }

    fn settled<R: Described>(&self, receipt: &Verified<R>, seen: &ReadToken, saved: Result<SavedReceipt<R>>) -> Ended {
        let (mut seen, settlement) = (seen.clone(), R::settled(receipt));
        R::add_to(receipt, &mut seen);
        if let Err(why) = self.by.gate.remember(&seen, &self.by.gate.genesis().directory) {
            let advice = "Mend that first, so that a later balance includes the transfer.";
            return Some(self.unknown(ErrorCode::Other, &format!("{why:#}"), advice));
        }
        if let Some(ended) = self.refused_by_key(receipt) {
            return ended;
        }
        if settlement.outcome == Outcome::Declined && self.by.expects_decline.take() {
            self.forget();
            return Some(Code::Declined);
        }
        let kept = self.keep(saved);
        let balance = settlement.balance.open(self.signed.signature());
        self.by.has_succeeded.set(settlement.outcome.is_success());
        let code = match (self.by.shown, settlement.outcome.is_success()) {
            (Shown::Nothing, true) => Code::Done,
            (Shown::Id, true) => {
                self.by.terminal.result(json!({ "id": settlement.id }), settlement.id);
                Code::Done
            }
            _ => receipt::show(receipt, balance, None, self.by.gate.genesis(), self.by.terminal),
        };
        match kept {
            Ok(()) if settlement.outcome.is_success() => {
                // If this fails it stays unsettled, which stops a second payment just as well.
                drop(unsettled::note_paid(self.by.gate, &self.signed));
                earlier_network::places::note(self.by.gate, receipt);
            }
            Ok(()) => self.forget(),
            Err(why) => self.by.terminal.warn(format!("{why:#}\nTo get the receipt again: {}", self.resend_command())),
        }
        Some(code)
    }

    /// I1: none unless it was refused because it has been paid before, or may have been.
    fn refused_by_key<R: Described>(&self, receipt: &Verified<R>) -> Option<Ended> {
        let settlement = R::settled(receipt);
        let ended = match (settlement.outcome, settlement.first()) {
            (_, Some(_)) if matches!(self.by.shown, Shown::Nothing) => Some(Code::Done),
            (_, Some(first)) if self.has_chosen_key() => Some(self.by.repeated(first)),
            (Outcome::Denied(Denial::Repeated), _) if self.signed.once().is_some() => None,
            (Outcome::Denied(why), first) if why.is_repeat() => {
                Some(self.by.paid_before("ledger", self.signed.account(), first))
            }
            (Outcome::Denied(Denial::Gap), _) => Some(self.by.in_doubt("")),
            (Outcome::Denied(Denial::Forgotten), _) => None,
            (Outcome::Expired, _) if self.has_chosen_key() => {
                Some(self.key_unheard("came after its expiry, as all do if this machine's clock is slow"))
            }
            _ if receipt.is_refused_transfer() => None,
            _ => return None,
        };
        match settlement.first() {
            Some(_) if self.has_chosen_key() => unsettled::leave_to_key(self.by.gate, &self.signed),
            _ => self.forget(),
        }
        Some(ended)
    }

    pub fn keep(&self, saved: Result<SavedReceipt<impl Described>>) -> Result<()> {
        self.by.file_for_receipt_of(self.signed.id()).map_or(Ok(()), |path| save_new(path, &saved?))
    }

    pub fn unknown(&self, error: ErrorCode, why: &str, advice: &str) -> Code {
        let resend = self.resend_command();
        let json = json!({
            "outcome": "unknown",
            "code": error,
            "id": self.signed.id(),
            "reason": why,
            "advice": advice,
            "transfer_file": self.file.to_string_lossy(),
            "resend": resend,
        });
        let what = match self.signed {
            Transaction::Transfer(_) => "transfer may or may not be paid",
            Transaction::Operation(_) => "operation may or may not run",
        };
        let text = format!(
            "unknown: {why}.\nThis {what}. Do not pay again: send the same one, which can \
             never pay twice.\n{advice}\n  {resend}"
        );
        self.by.terminal.result(json, text);
        Code::Unknown
    }

    fn resend_command(&self) -> String {
        let receipt = self.by.receipt_file.as_ref().map(|path| format!(" --receipt {}", input::shell_word(path)));
        unsettled::resend_command(self.by.gate, &self.by.database, &self.signed, &self.file)
            + &receipt.unwrap_or_default()
    }
}
