//! `ridgeline pay`.

use crate::accounts::{Account, Signer};
use crate::connection::explain;
use crate::gate::{Gate, GateArgs};
use crate::receipt;
use crate::saving::save_new;
use crate::terminal::{Code, Terminal};
use anyhow::{Context, Result, anyhow, ensure};
use client::{Client, Payment, ReadToken, SavedReceipt, Unknown};
use protocol::{
    Address, Amount, DEFAULT_LIFETIME, GRACE, Invalid, MAX_LIFETIME, Receipt, Reference, SignedTransfer, Time,
    Transfer, TransferId, Verified, Zip215, codec,
};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

const EXAMPLES: &str = "\
Examples:
  ridgeline pay --from w0 --to m0 --amount 250 --reference 'gate 12' --receipt fare.json
  ridgeline pay --from alice.key --to toll1… --amount 1000 --json
  ridgeline pay --resend network/client/unsettled/5f0c….json

Exit codes: 0 paid, 3 declined, 4 expired, 5 invalid, 6 unknown. With 1 or 2, nothing was sent.";

/// Pay, and wait for a receipt that is verified here
///
/// The signed transfer is saved before it is sent. If the outcome is unknown, it may yet be paid: send the same
/// transfer again with --resend, which can never pay twice. Running the first command again would be a second payment.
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
    /// A note of up to 32 bytes for the payee's books
    #[arg(long, value_name = "TEXT")]
    reference: Option<Reference>,
    /// How long the transfer may wait to be executed [default: 30]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..=MAX_LIFETIME.as_secs()))]
    expires_in: Option<u64>,
    /// Save the signed transfer to this new file, and keep it whatever the outcome
    #[arg(long, value_name = "FILE")]
    save_transfer: Option<PathBuf>,
}

fn units(text: &str) -> Result<Amount, String> {
    text.parse().map(Amount).map_err(|_| format!("an amount is a whole number of units, at most {}", u64::MAX))
}

impl Order {
    fn sign(&self, gate: &Gate) -> Result<SignedTransfer> {
        let (key, payee) = (self.from.key(gate.genesis())?, self.to.address(gate.genesis())?);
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

/// Only `signed` is sent; the rest is for people, and must agree with it.
#[derive(PartialEq, Serialize, Deserialize)]
struct SavedTransfer {
    id: TransferId,
    payer: String,
    payee: String,
    amount: Amount,
    signed: String,
}

impl SavedTransfer {
    fn of(signed: &SignedTransfer) -> Self {
        let Transfer { payer, payee, amount, .. } = signed.transfer;
        let (id, signed) = (signed.transfer.id(), hex::encode(codec::encode(signed)));
        Self { id, payer: payer.to_string(), payee: payee.to_string(), amount, signed }
    }

    fn load(path: &Path) -> Result<SignedTransfer> {
        let load = || {
            let saved: Self = serde_json::from_slice(&fs::read(path)?)?;
            let signed = codec::decode(&hex::decode(&saved.signed)?)?;
            ensure!(Self::of(&signed) == saved, "it has been edited: its fields differ from what was signed");
            Ok(signed)
        };
        load().with_context(|| format!("cannot resend the transfer in {}", path.display()))
    }
}

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    let gate = Gate::open(args.gate)?;
    gate.network.access_key()?;
    if let Some(path) = &args.receipt {
        ensure!(!path.exists(), "{} exists, and a receipt never replaces a file. Name another", path.display());
        let has_folder = std::path::absolute(path)?.parent().is_some_and(Path::is_dir);
        ensure!(has_folder, "there is no folder for the receipt {}", path.display());
    }
    let (signed, file) = match (&args.order, args.resend) {
        (Some(order), _) => (order.sign(&gate)?, order.save_transfer.clone()),
        (None, path) => (SavedTransfer::load(path.as_deref().context("name a payment, or --resend")?)?, path),
    };
    if let Err(why) = signed.clone().verify(gate.genesis().network, &Zip215) {
        return Ok(invalid(why, terminal));
    }

    let id = signed.transfer.id();
    let unsettled = gate.unsettled_file(id);
    let file = file.unwrap_or_else(|| unsettled.clone());
    if args.order.is_some() {
        if let Some(folder) = unsettled.parent().filter(|_| file == unsettled) {
            fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
        }
        save_new(&file, &SavedTransfer::of(&signed))?;
    }

    // From here on money may have moved, so nothing may end in the exit code that says it has not.
    let sending = Sending { gate: &gate, terminal, id, file, receipt_file: args.receipt };
    gate.connected(async |client| {
        let payment = tokio::select! {
            biased;
            Ok(()) = tokio::signal::ctrl_c() => Payment::Unknown(Unknown::Stopped),
            payment = client.pay(signed, gate.patience) => payment,
        };
        match payment {
            Payment::Paid(receipt) | Payment::Declined(receipt) | Payment::Expired(receipt) => {
                sending.settled(&client, &receipt).await
            }
            Payment::Invalid(why) => invalid(why, terminal),
            Payment::Unknown(why) => sending.unknown(&explain(why, &client).await),
        }
    })
}

fn invalid(why: Invalid, terminal: &Terminal) -> Code {
    let text = format!("invalid: {why}. It was not paid, and never can be.");
    terminal.result(json!({ "outcome": "invalid", "reason": why.to_string() }), text);
    Code::Invalid
}

struct Sending<'a> {
    gate: &'a Gate,
    terminal: &'a Terminal,
    id: TransferId,
    /// Where the signed transfer is.
    file: PathBuf,
    receipt_file: Option<PathBuf>,
}

impl Sending<'_> {
    async fn settled(&self, client: &Client, receipt: &Verified<Receipt>) -> Code {
        let kept = self.keep(client, receipt).await;
        let code = receipt::show(receipt, self.gate.genesis(), self.terminal);
        match kept {
            Ok(()) => drop(fs::remove_file(self.gate.unsettled_file(self.id))),
            Err(why) => self.terminal.warn(format!("{why:#}\nTo get the receipt again: {}", self.resend_command())),
        }
        code
    }

    async fn keep(&self, client: &Client, receipt: &Verified<Receipt>) -> Result<()> {
        let mut token = ReadToken::default();
        token.observe_receipt(receipt);
        let remembered = self.gate.remember(&token);
        if let Some(path) = &self.receipt_file {
            let saved: SavedReceipt = client.save(receipt).await?;
            save_new(path, &saved)?;
        }
        remembered
    }

    fn unknown(&self, why: &str) -> Code {
        let resend = self.resend_command();
        let json = json!({
            "outcome": "unknown",
            "id": self.id,
            "reason": why,
            "transfer_file": self.file.to_string_lossy(),
            "resend": resend,
        });
        let text = format!(
            "unknown: {why}.\nThis transfer may or may not be paid. Do not pay again: send the same one, which can \
             never pay twice.\nIts shard can say what became of it until {} s after it expires.\n  {resend}",
            GRACE.as_secs()
        );
        self.terminal.result(json, text);
        Code::Unknown
    }

    fn resend_command(&self) -> String {
        let receipt = self.receipt_file.as_ref().map(|path| format!(" --receipt {}", path.display()));
        format!(
            "ridgeline pay {} --resend {}{}",
            self.gate.as_options(),
            self.file.display(),
            receipt.unwrap_or_default()
        )
    }
}
