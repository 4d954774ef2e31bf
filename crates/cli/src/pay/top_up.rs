//! `ridgeline top-up` (Q10).

use super::once::{Order, key_days};
use super::{Sender, units};
use crate::accounts::{Account, Signer};
use crate::archive::DatabaseArg;
use crate::gate::{Gate, GateArgs};
use crate::terminal::{Code, Terminal};
use anyhow::Result;
use clap::builder::NonEmptyStringValueParser;
use protocol::{Amount, Idempotency, IdempotencyKey, Leg, Reference};
use std::path::PathBuf;

const EXAMPLES: &str = "\
Example:
  ridgeline top-up --from reserve.key --to toll1… --amount 2000 --idempotency-key psp-123

Exit codes: 0 it can be spent, 3 declined or denied, 4 expired, 5 invalid, 6 unknown: run it again.";

/// Put money in an account, once, and wait until it can be spent there
///
/// It succeeds only once the payee's shard shows the credit. Until then the outcome is unknown, and the same command can be
/// run again from any machine. A key belongs to the paying account, so a retry must have the same --from.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The paying account: a key file, or a demo account such as m0
    #[arg(long, value_name = "KEY")]
    from: Signer,
    /// The rider: an address, or a demo account such as w0
    #[arg(long, value_name = "ADDRESS")]
    to: Account,
    /// Whole minor units
    #[arg(long, value_name = "UNITS", value_parser = units, allow_negative_numbers = true)]
    amount: Amount,
    /// Your name for this top-up, such as its id at the payment provider
    #[arg(long, value_name = "TEXT", value_parser = NonEmptyStringValueParser::new())]
    idempotency_key: String,
    /// For how many days the ledger keeps that key. A retry that comes later is paid again
    #[arg(long, value_name = "DAYS", value_parser = key_days(), default_value = "7")]
    key_days: u16,
    /// A note of up to 64 bytes for the rider's history
    #[arg(long, value_name = "TEXT")]
    reference: Option<Reference>,
    /// Save the receipt to this new file, for `ridgeline verify`
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    #[command(flatten)]
    database: DatabaseArg,
    #[command(flatten)]
    gate: GateArgs,
}

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    let gate = Gate::open(args.gate)?;
    let (key, payee) = (args.from.key(gate.genesis())?, args.to.payee(gate.genesis())?);
    let leg = Leg { payee, amount: args.amount, reference: args.reference.unwrap_or_default() };
    let chosen =
        Idempotency { days: args.key_days, ..Idempotency::new(IdempotencyKey::of_text(&args.idempotency_key)) };
    let order = Order { chosen: Some(chosen), ..Order::of_owner(gate.genesis().network, &key, leg) };
    let mut sender = Sender::new(&gate, args.receipt, &args.database, terminal)?;
    sender.awaits_landing = true;
    sender.pay(&order, None, false)
}
