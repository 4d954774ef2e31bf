//! M2 to M4: sending a transfer or an operation so that it runs at most once, and showing what became of it.

use super::elsewhere::{self, Memory, NotBefore};
use super::{earlier_network, order, unsettled};
use crate::archive::DatabaseArg;
use crate::connection::explain;
use crate::gate::Gate;
use crate::receipt::{self, Described};
use crate::saving::save_new;
use crate::terminal::{Code, Terminal};
use anyhow::{Result, bail, ensure};
use archive::{Absence, Archive, Location, calendar, patiently};
use client::{Client, ErrorCode, Payment, ReadToken, SavedReceipt, Submission, Unknown};
use protocol::wire::Refusal;
use protocol::{
    Committees, Denial, GRACE, Invalid, Outcome, Reference, Second, Time, Timing, Transaction, Verified, Zip215,
};
use serde_json::json;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// An access key may not read at all.
const READ_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Sender<'a> {
    gate: &'a Gate,
    terminal: &'a Terminal,
    receipt_file: Option<PathBuf>,
    archive: Option<Archive>,
    /// What `--database` names, which may be of an earlier network.
    named_database: Option<Location>,
    pub shown: Shown,
}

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
            ensure!(!path.exists(), "{} exists, and a receipt never replaces a file. Name another", path.display());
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
            named_database: database.clone().named(),
            shown: Shown::Receipt,
        })
    }

    /// See [`unsettled::record`].
    pub fn send_new(&self, signed: Transaction, copy: Option<&Path>, may_duplicate: bool) -> Result<Code> {
        self.sign_and_send(|_| Ok(signed.clone()), (&Reference::default(), NotBefore::default()), copy, may_duplicate)
    }

    /// The same for an order, which `sign` gives a nonce. What is sent is signed only after the checks, which may wait.
    pub fn sign_and_send(
        &self,
        sign: impl Fn([u8; 16]) -> Result<Transaction>,
        (reference, not_before): (&Reference, NotBefore),
        copy: Option<&Path>,
        may_duplicate: bool,
    ) -> Result<Code> {
        let (mut nonce, began) = (order::nonce(reference, may_duplicate), Instant::now());
        let signed = sign(nonce)?;
        if let Err(why) = signed.verify(self.gate.genesis().network, &Zip215) {
            return Ok(invalid(why, self.terminal));
        }
        if !may_duplicate {
            earlier_network::forget_if_lost(&signed, self.gate, self.terminal)?;
            let since =
                match elsewhere::unpaid_until(&signed, not_before, (self.archive.as_ref(), self.gate), self.terminal) {
                    Err(ref why) if let Some(elsewhere::Unanswered { code, .. }) = why.downcast_ref() => {
                        self.terminal.error(*code, &format!("{why:#}"));
                        return Ok(Code::Failed);
                    }
                    since => since?,
                };
            if since != Time::NEVER {
                nonce = protocol::once_since(Second::of(since), client::random_nonce());
            }
        }
        let new = sign(nonce)?;
        let (signed, file) = unsettled::record(self.gate, new.clone(), copy, may_duplicate, self.terminal)?;
        let is_new = signed == new;
        self.send(signed, file, is_new, began)
    }

    /// One that is saved in `file`, perhaps by another folder's command.
    pub fn resend(&self, signed: Transaction, file: PathBuf) -> Result<Code> {
        let ours = self.gate.genesis().network;
        let is_foreign = signed.is_of_another_network(ours);
        let cut = if is_foreign { earlier_network::cut_of(signed.network(), &self.gate.network)? } else { None };
        if (cut.is_some() || signed.verify(ours, &Zip215).is_ok())
            && let Err(why) = unsettled::adopt(self.gate, &signed)
        {
            self.terminal.warn(format!("this folder will not remember the order: {why:#}"));
        }
        match cut {
            Some(cut) => Ok(earlier_network::settle(&self.sending(signed, file), &cut, self.named_database.clone())),
            None => self.send(signed, file, false, Instant::now()),
        }
    }

    fn sending(&self, signed: Transaction, file: PathBuf) -> Sending<'a> {
        let Self { gate, terminal, receipt_file, shown, .. } = self.clone();
        Sending { gate, terminal, signed, file, receipt_file, shown, began: Instant::now() }
    }

    fn send(&self, signed: Transaction, file: PathBuf, is_new: bool, began: Instant) -> Result<Code> {
        match signed.verify(self.gate.genesis().network, &Zip215) {
            // From here on money may have moved, so nothing may end in the exit code that says it has not.
            Ok(()) => Sending { began, ..self.sending(signed, file) }.run(self.archive.clone(), is_new),
            // These are faults of the file or of the folder, and not of the transfer.
            Err(why @ (Invalid::WrongNetwork | Invalid::BadSignature)) => bail!(
                "cannot resend {}: {why}. Nothing was sent, but the transfer may have been paid before. Do not pay again: \
                 use its own network's --dir, or an undamaged copy, or `ridgeline lookup {}`",
                file.display(),
                signed.id()
            ),
            Err(why) => Ok(invalid(why, self.terminal)),
        }
    }
}

fn invalid(why: Invalid, terminal: &Terminal) -> Code {
    let text = format!("invalid: {why}. It was not paid, and never can be.");
    terminal.result(json!({ "outcome": "invalid", "code": ErrorCode::Invalid, "reason": why.to_string() }), text);
    Code::Invalid
}

pub(super) struct Sending<'a> {
    pub gate: &'a Gate,
    pub terminal: &'a Terminal,
    pub signed: Transaction,
    /// Where the signed transfer is.
    file: PathBuf,
    receipt_file: Option<PathBuf>,
    shown: Shown,
    /// The timeout counts from here.
    began: Instant,
}

impl Sending<'_> {
    fn time_left(&self) -> Duration {
        let patience = self.gate.patience;
        patience.saturating_sub(self.began.elapsed()).max(patience.min(archive::MIN_PATIENCE))
    }

    /// No archive can have one that `is_new`, and one that hangs would use up its lifetime.
    fn run(&self, archive: Option<Archive>, is_new: bool) -> Result<Code> {
        if let Some(Ok(code)) =
            archive.as_ref().filter(|_| !is_new).map(|archive| self.ask_archive(archive, Duration::ZERO))
        {
            return Ok(code);
        }
        let sent = self.gate.connected(async |client| {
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
        let is_forgotten = why == Unknown::Refused(Refusal::PastGrace)
            || Timing::of(self.signed.expiry(), calendar::now()) == Timing::PastGrace;
        let advice = match archive {
            _ if !is_forgotten || why == Unknown::Stopped => format!(
                "Its shard can say what became of it until {} s after it expires. After that, only an archive can.",
                GRACE.as_secs()
            ),
            Some(archive) => match self.ask_archive(&archive, self.time_left()) {
                Ok(code) => return Ok(code),
                Err(why) => format!("Its shard has forgotten it, and the archive has no answer: {why:#}."),
            },
            None => "Its shard has forgotten it, so only an archive can say. Name one with --database, or run \
                     `ridgeline archive`."
                .into(),
        };
        Ok(self.unknown(error.given_expiry(self.signed.expiry()), &explanation, &advice))
    }

    async fn ask_shard(&self, client: &Client) -> Result<Code, Unknown> {
        // If it is damaged, no new transfer gets this far, and no outcome of an old one is shown.
        let (mut token, patience) = (self.gate.token().unwrap_or_default(), self.time_left());
        match &self.signed {
            Transaction::Transfer(it) => match client.pay_after(it.clone(), &mut token, patience).await {
                Payment::Invalid(why) => Ok(invalid(why, self.terminal)),
                Payment::Unknown(why) => Err(why),
                ended => Ok(self.answered(ended.receipt(), &token, client).await),
            },
            Transaction::Operation(it) => match client.submit_after((**it).clone(), &mut token, patience).await {
                Submission::Invalid(why) => Ok(invalid(why, self.terminal)),
                Submission::Unknown(why) => Err(why),
                ended => Ok(self.answered(ended.receipt(), &token, client).await),
            },
        }
    }

    async fn answered(&self, receipt: Option<&Verified<impl Described>>, seen: &ReadToken, client: &Client) -> Code {
        let receipt = receipt.expect("every final outcome has one");
        let was_paid_before = match self.signed.once() {
            // A transfer's receipt does not say why it was refused. But what is remembered now was remembered then.
            Some(once) if receipt.is_repeat() && !receipt.is_surely_repeat() => {
                let memory = elsewhere::ask_ledger(self.gate, client, self.signed.account(), once.since).await;
                matches!(memory, Ok(Memory::Whole | Memory::Unchecked(Some(_))))
            }
            _ => receipt.is_surely_repeat(),
        };
        let mut seen = seen.clone();
        if was_paid_before {
            // Q2: the refusal does not name that payment's credit, and a reading after it has all that the shard has sent.
            drop(client.balance(self.signed.account(), &mut seen, self.time_left().min(READ_PATIENCE)).await);
        }
        self.settled((receipt, was_paid_before), &seen, client.save(receipt).await.map_err(Into::into))
    }

    fn archived(&self, (receipt, committees): (Verified<impl Described>, Committees), seen: &ReadToken) -> Code {
        self.settled((&receipt, receipt.is_surely_repeat()), seen, Ok(SavedReceipt::whole(&receipt, &committees)))
    }

    /// M3: fails unless the archive has the transfer, or has every block that could have executed it.
    fn ask_archive(&self, archive: &Archive, patience: Duration) -> Result<Code> {
        let (id, absence, token) = (self.signed.id(), Absence::Expired(self.signed.expiry()), self.gate.token()?);
        let find = || {
            let show = |found: archive::ArchivedTransfer| match &found.part_of {
                Some(whole) => archive.operation_receipt(whole).map(|it| self.archived(it, &token)),
                None => archive.receipt(&found).map(|it| self.archived(it, &token)),
            };
            Absence::of_own_network(archive.transfer(id, absence.clone(), &token))?.map(show).transpose()
        };
        Ok(patiently(patience, find)?.unwrap_or_else(|| self.never_executed()))
    }

    pub fn never_executed(&self) -> Code {
        let id = self.signed.id();
        let text = "never executed: no shard has run this transfer, and none can any more. No money moved, so you may pay \
                    again.\nThat is the archive's word: there is no receipt.";
        self.terminal.result(json!({ "outcome": "never-executed", "code": ErrorCode::NeverExecuted, "id": id }), text);
        self.forget();
        Code::NotFound
    }

    pub fn forget(&self) {
        unsettled::forget(self.gate, &self.signed);
    }

    fn settled<R: Described>(
        &self,
        (receipt, was_paid_before): (&Verified<R>, bool),
        seen: &ReadToken,
        saved: Result<SavedReceipt<R>>,
    ) -> Code {
        let (mut seen, settlement) = (seen.clone(), R::settled(receipt));
        R::add_to(receipt, &mut seen);
        if let Err(why) = self.gate.remember(&seen, &self.gate.genesis().directory) {
            return self.unknown(
                ErrorCode::Other,
                &format!("{why:#}"),
                "Mend that first, so that a later balance includes the transfer.",
            );
        }
        if let Some(code) = self.refused_as_repeat::<R>(receipt, was_paid_before) {
            return code;
        }
        let kept = self.keep(saved);
        let balance = settlement.balance.open(self.signed.signature());
        let code = match (self.shown, settlement.outcome.is_success()) {
            (Shown::Nothing, true) => Code::Done,
            (Shown::Id, true) => {
                self.terminal.result(json!({ "id": settlement.id }), settlement.id);
                Code::Done
            }
            _ => receipt::show(receipt, balance, None, self.gate.genesis(), self.terminal),
        };
        match kept {
            Ok(()) if settlement.outcome.is_success() => {
                // If this fails it stays unsettled, which stops a second payment just as well.
                drop(unsettled::note_paid(self.gate, &self.signed));
            }
            Ok(()) => self.forget(),
            Err(why) => self.terminal.warn(format!("{why:#}\nTo get the receipt again: {}", self.resend_command())),
        }
        code
    }

    /// M10. The exit code of `declined` would tell a script that the order is unpaid.
    pub fn refused_as_repeat<R: Described>(&self, receipt: &Verified<R>, was_paid_before: bool) -> Option<Code> {
        if was_paid_before {
            return Some(self.repeated());
        }
        (receipt.is_repeat() || R::settled(receipt).outcome == Outcome::Denied(Denial::Forgotten))
            .then(|| self.in_doubt())
    }

    fn repeated(&self) -> Code {
        self.forget();
        let text = format!(
            "the ledger shows that this order was paid before, and has not paid it again.\nTo find that payment:\n  \
             ridgeline history {} {}\n{}",
            self.signed.account(),
            self.gate.as_options(),
            elsewhere::ADVICE
        );
        self.terminal.error(ErrorCode::Other, &text);
        Code::Failed
    }

    fn in_doubt(&self) -> Code {
        self.forget();
        let text = format!(
            "the ledger has refused this order, since it may have been paid before: only an archive knows all of this \
             payer's orders. This run has paid nothing.\n{}",
            elsewhere::ADVICE_IN_DOUBT
        );
        self.terminal.error(ErrorCode::Gap, &text);
        Code::Failed
    }

    pub fn keep(&self, saved: Result<SavedReceipt<impl Described>>) -> Result<()> {
        self.receipt_file.as_ref().map_or(Ok(()), |path| save_new(path, &saved?))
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
        self.terminal.result(json, text);
        Code::Unknown
    }

    fn resend_command(&self) -> String {
        let receipt = self.receipt_file.as_ref().map(|path| format!(" --receipt {}", input::shell_word(path)));
        unsettled::resend_command(self.gate, &self.signed, &self.file) + &receipt.unwrap_or_default()
    }
}
