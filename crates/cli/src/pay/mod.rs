//! `ridgeline pay`.

mod unsettled;

use crate::accounts::{Account, Signer};
use crate::archive::DatabaseArg;
use crate::connection::explain;
use crate::gate::{Gate, GateArgs};
use crate::history::patiently;
use crate::receipt;
use crate::saving::save_new;
use crate::terminal::{Code, Terminal};
use anyhow::{Context, Result, anyhow, bail, ensure};
use archive::{Absence, Archive, calendar};
use client::{Payment, ReadToken, SavedReceipt, Unknown};
use protocol::wire::Refusal;
use protocol::{
    Address, Amount, DEFAULT_LIFETIME, GRACE, Invalid, MAX_LIFETIME, Outcome, Receipt, Reference, Signature,
    SignedTransfer, Time, Timing, Transfer, Verified, Zip215,
};
use serde_json::json;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};
use unsettled::SavedTransfer;

const EXAMPLES: &str = "\
Examples:
  ridgeline pay --from w0 --to m0 --amount 250 --reference order-1042 --receipt fare.json
  ridgeline pay --from alice.key --to toll1… --amount 1000 --json
  ridgeline pay --resend network/client/unsettled/5f0c….json

Exit codes: 0 paid, 3 declined, 4 expired, 5 invalid, 6 unknown, 9 never executed. With 1 or 2, nothing was sent.";

/// Pay, and wait for a receipt that is verified here
///
/// The signed transfer is saved before it is sent. If the outcome is unknown, it may yet be paid: send the same
/// transfer again with --resend, which can never pay twice. A shard forgets a transfer a minute after its expiry, so
/// --resend also asks the archive, if there is one.
///
/// An order is its payer, payee, amount and reference, and is paid once from one --state folder, however often it is
/// run. Only that folder remembers it: from another folder or machine it is paid again, so take its saved transfer there and
/// use --resend. To pay the same again, give it a --reference of its own.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    order: Option<Order>,
    /// Send a saved transfer again, byte for byte, to learn its outcome
    #[arg(long, value_name = "FILE", conflicts_with = "Order", required_unless_present = "Order")]
    resend: Option<PathBuf>,
    /// Save the receipt to this new file, for `ridgeline verify`
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    #[command(flatten)]
    database: DatabaseArg,
    #[command(flatten)]
    gate: GateArgs,
}

#[derive(clap::Args)]
struct Order {
    /// The payer: a key file, or a demo account such as w0
    #[arg(long, value_name = "KEY")]
    from: Signer,
    /// The payee: an address, or a demo account such as m0
    #[arg(long, value_name = "ADDRESS")]
    to: Account,
    /// Whole minor units
    #[arg(long, value_name = "UNITS", value_parser = units, allow_negative_numbers = true)]
    amount: Amount,
    /// A note of up to 64 bytes for the payee's books. It tells this order from others of the same amount
    #[arg(long, value_name = "TEXT")]
    reference: Option<Reference>,
    /// How long the transfer may wait to be executed [default: 30]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..=MAX_LIFETIME.as_secs()))]
    expires_in: Option<u64>,
    /// Save the signed transfer to this new file, and keep it whatever the outcome
    #[arg(long, value_name = "FILE")]
    save_transfer: Option<PathBuf>,
    /// Pay even though the same order is unsettled, or was paid. Every run is then another payment
    #[arg(long)]
    allow_duplicate: bool,
}

fn units(text: &str) -> Result<Amount, String> {
    text.parse().map(Amount).map_err(|_| format!("an amount is a whole number of units, at most {}", u64::MAX))
}

impl Order {
    fn sign(&self, gate: &Gate) -> Result<SignedTransfer> {
        let (key, payee) = (self.from.key(gate.genesis())?, self.to.payee(gate.genesis())?);
        let mut nonce = [0; 16];
        aws_lc_rs::rand::fill(&mut nonce).map_err(|_| anyhow!("the system has no random numbers to give"))?;
        let now = Time(0) + UNIX_EPOCH.elapsed().context("this machine's clock is set before 1970")?;
        let transfer = Transfer {
            network: gate.genesis().network,
            payer: Address(key.public()),
            payee,
            amount: self.amount,
            nonce,
            reference: self.reference.clone().unwrap_or_default(),
            expiry: now + self.expires_in.map_or(DEFAULT_LIFETIME, Duration::from_secs),
        };
        Ok(transfer.sign(&key))
    }
}

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    let gate = Gate::open(args.gate)?;
    gate.connector()?;
    if let Some(path) = &args.receipt {
        ensure!(!path.exists(), "{} exists, and a receipt never replaces a file. Name another", path.display());
        let has_folder = std::path::absolute(path)?.parent().is_some_and(Path::is_dir);
        ensure!(has_folder, "there is no folder for the receipt {}", path.display());
    }
    let (signed, file) = match (&args.order, args.resend) {
        (Some(order), _) => {
            let signed = order.sign(&gate)?;
            if let Err(why) = signed.clone().verify(gate.genesis().network, &Zip215) {
                return Ok(invalid(why, terminal));
            }
            unsettled::record(&gate, signed, order.save_transfer.as_deref(), order.allow_duplicate, terminal)?
        }
        (None, path) => {
            let path = path.context("name a payment, or --resend")?;
            (SavedTransfer::load(&path)?, path)
        }
    };
    match signed.clone().verify(gate.genesis().network, &Zip215) {
        Ok(_) => {}
        // These are faults of the file or of the folder, and not of the transfer.
        Err(why @ (Invalid::WrongNetwork | Invalid::BadSignature)) => bail!(
            "cannot resend {}: {why}. Nothing was sent, but the transfer may have been paid before. Do not pay again: \
             use its own network's --dir, or an undamaged copy, or `ridgeline lookup {}`",
            file.display(),
            signed.transfer.id()
        ),
        Err(why) => return Ok(invalid(why, terminal)),
    }

    // From here on money may have moved, so nothing may end in the exit code that says it has not.
    let archive = args.database.existing(&gate.network).filter(|_| args.order.is_none());
    let archive = archive.map(|location| Archive::new(location, gate.network.genesis().clone()));
    let sending = Sending {
        gate: &gate,
        terminal,
        transfer: signed.transfer.clone(),
        signature: signed.signature,
        file,
        receipt_file: args.receipt,
    };
    if let Some(Ok(code)) = archive.as_ref().map(|archive| sending.ask_archive(archive, Duration::ZERO)) {
        return Ok(code);
    }
    // If it is damaged, no new transfer gets this far, and no outcome of an old one is shown.
    let mut token = gate.token().unwrap_or_default();
    let sent_at = std::time::Instant::now();
    let sent = gate.connected(async |client| {
        let payment = tokio::select! {
            biased;
            Ok(()) = tokio::signal::ctrl_c() => Payment::Unknown(Unknown::Stopped),
            payment = client.pay_after(signed, &mut token, gate.patience) => payment,
        };
        match payment {
            Payment::Paid(receipt) | Payment::Declined(receipt) | Payment::Expired(receipt) => {
                Ok(sending.settled(&receipt, &token, client.save(&receipt).await.map_err(Into::into)))
            }
            Payment::Invalid(why) => Ok(invalid(why, terminal)),
            Payment::Unknown(why) => Err((why, explain(why, &client).await)),
        }
    })?;
    Ok(sent.unwrap_or_else(|(why, explanation)| {
        let is_forgotten = why == Unknown::Refused(Refusal::PastGrace) || sending.transfer.timing(calendar::now()) == Timing::PastGrace;
        let advice = match archive {
            _ if !is_forgotten || why == Unknown::Stopped => format!(
                "Its shard can say what became of it until {} s after it expires. After that, only an archive can.",
                GRACE.as_secs()
            ),
            Some(archive) => match sending.ask_archive(&archive, gate.patience.saturating_sub(sent_at.elapsed())) {
                Ok(code) => return code,
                Err(why) => format!("Its shard has forgotten it, and the archive has no answer: {why:#}."),
            },
            None => "Its shard has forgotten it, so only an archive can say. Name one with --database, or run `ridgeline archive`.".into(),
        };
        sending.unknown(&explanation, &advice)
    }))
}

fn invalid(why: Invalid, terminal: &Terminal) -> Code {
    let text = format!("invalid: {why}. It was not paid, and never can be.");
    terminal.result(json!({ "outcome": "invalid", "reason": why.to_string() }), text);
    Code::Invalid
}

struct Sending<'a> {
    gate: &'a Gate,
    terminal: &'a Terminal,
    transfer: Transfer,
    signature: Signature,
    /// Where the signed transfer is.
    file: PathBuf,
    receipt_file: Option<PathBuf>,
}

impl Sending<'_> {
    /// M3: fails unless the archive has the transfer, or has every block that could have executed it.
    fn ask_archive(&self, archive: &Archive, patience: Duration) -> Result<Code> {
        let (id, absence, token) = (self.transfer.id(), Absence::Expired(self.transfer.expiry), self.gate.token()?);
        let find = || archive.transfer(id, absence.clone(), &token)?.map(|it| archive.receipt(&it)).transpose();
        if let Some((receipt, committees)) = patiently(patience, find)? {
            return Ok(self.settled(&receipt, &token, Ok(SavedReceipt::whole(&receipt, &committees))));
        }
        let text = "never executed: no shard has run this transfer, and none can any more. No money moved, so you may pay \
                    again.\nThat is the archive's word: there is no receipt.";
        self.terminal.result(json!({ "outcome": "never-executed", "id": id }), text);
        self.forget();
        Ok(Code::NotFound)
    }

    fn forget(&self) {
        drop(fs::remove_file(self.gate.unsettled_file(self.transfer.id())));
    }

    fn settled(&self, receipt: &Verified<Receipt>, seen: &ReadToken, saved: Result<SavedReceipt>) -> Code {
        let mut seen = seen.clone();
        seen.observe_receipt(receipt);
        if let Err(why) = self.gate.remember(&seen, &self.gate.genesis().directory) {
            return self
                .unknown(&format!("{why:#}"), "Mend that first, so that a later balance includes the transfer.");
        }
        let kept = self.keep(saved);
        let balance = receipt.settlement.balance.open(&self.signature);
        let code = receipt::show(receipt, balance, None, self.gate.genesis(), self.terminal);
        match kept {
            Ok(()) if matches!(receipt.settlement.outcome, Outcome::Paid(_)) => {
                // If this fails it stays unsettled, which stops a second payment just as well.
                drop(unsettled::note_paid(self.gate, &self.transfer));
            }
            Ok(()) => self.forget(),
            Err(why) => self.terminal.warn(format!("{why:#}\nTo get the receipt again: {}", self.resend_command())),
        }
        code
    }

    fn keep(&self, saved: Result<SavedReceipt>) -> Result<()> {
        self.receipt_file.as_ref().map_or(Ok(()), |path| save_new(path, &saved?))
    }

    fn unknown(&self, why: &str, advice: &str) -> Code {
        let resend = self.resend_command();
        let json = json!({
            "outcome": "unknown",
            "id": self.transfer.id(),
            "reason": why,
            "advice": advice,
            "transfer_file": self.file.to_string_lossy(),
            "resend": resend,
        });
        let text = format!(
            "unknown: {why}.\nThis transfer may or may not be paid. Do not pay again: send the same one, which can \
             never pay twice.\n{advice}\n  {resend}"
        );
        self.terminal.result(json, text);
        Code::Unknown
    }

    fn resend_command(&self) -> String {
        let receipt = self.receipt_file.as_ref().map(|path| format!(" --receipt {}", input::shell_word(path)));
        format!(
            "ridgeline pay {} --resend {}{}",
            self.gate.as_options(),
            input::shell_word(&self.file),
            receipt.unwrap_or_default()
        )
    }
}
