//! `ridgeline top-up` (Q10).

use super::once::{Order, key_days};
use super::{Sender, Shown, units};
use crate::accounts::{Account, Signer};
use crate::archive::DatabaseArg;
use crate::gate::{Gate, GateArgs};
use crate::terminal::{Code, Terminal};
use anyhow::Result;
use clap::builder::NonEmptyStringValueParser;
use protocol::{Address, Amount, DEPOSIT, Idempotency, IdempotencyKey, Leg, PublicKey, Reference};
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
    /// The paying account's address, if its key has been changed
    #[arg(long, value_name = "ADDRESS")]
    account: Option<Account>,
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
    let ((account, key), payee) = (args.from.open(args.account, gate.genesis())?, args.to.payee(gate.genesis())?);
    let leg = Leg { payee, amount: args.amount, reference: args.reference.unwrap_or_default() };
    let chosen =
        Idempotency { days: args.key_days, ..Idempotency::new(IdempotencyKey::of_text(&args.idempotency_key)) };
    let order = Order { chosen: Some(chosen), ..Order::of_owner(gate.genesis().network, (account, &key), leg) };
    let mut sender = Sender::new(&gate, args.receipt, &args.database, terminal)?;
    sender.awaits_landing = true;
    sender.pay(&order, None, false)
}

/// P14: pays the deposit of the authorization with this key, or else of the account's control, if the account lacks it.
/// An account without money does not exist, so a new one needs that first.
pub fn deposit(
    payer: &Signer,
    payee: Address,
    authorized: Option<PublicKey>,
    (gate, database): (&Gate, &DatabaseArg),
    terminal: &Terminal,
) -> Result<Code> {
    let (account, key) = payer.open(None, gate.genesis())?;
    let Some(read) = crate::balance::read(gate, payee, terminal)? else { return Ok(Code::Unknown) };
    let is_locked =
        authorized.map_or(read.control().is_some(), |key| read.authorizations().iter().any(|it| it.key == key));
    if is_locked || read.available() >= DEPOSIT {
        return Ok(Code::Done);
    }
    let name = IdempotencyKey::of_text(&format!("deposit/{payee}/{}", authorized.unwrap_or(payee.0)));
    let leg = Leg { payee, amount: DEPOSIT, reference: "deposit".parse().expect("it is short") };
    let chosen = Some(Idempotency { days: 1, ..Idempotency::new(name) });
    let mut sender = Sender::new(gate, None, database, terminal)?;
    (sender.awaits_landing, sender.shown) = (true, Shown::Nothing);
    sender.pay(&Order { chosen, ..Order::of_owner(gate.genesis().network, (account, &key), leg) }, None, false)
}
