//! `ridgeline top-up` (Q10) and `cash-out`: money out of a reserve and back, under a key that the caller must choose.

use super::once::{Order, key_days};
use super::{Sender, units};
use crate::accounts::{Account, Signer};
use crate::archive::DatabaseArg;
use crate::gate::{Gate, GateArgs};
use crate::terminal::{Code, Terminal, grouped};
use anyhow::Result;
use clap::builder::NonEmptyStringValueParser;
use client::new_operation;
use protocol::{Amount, DEPOSIT, Idempotency, IdempotencyKey, Leg, Pay, Reference};
use std::path::PathBuf;

#[derive(clap::Args)]
struct Keyed {
    /// The payer: a key file, or a demo account such as w0
    #[arg(long, value_name = "KEY")]
    from: Signer,
    /// The payer's address, if its key has been changed
    #[arg(long, value_name = "ADDRESS")]
    account: Option<Account>,
    /// The payee: an address, or a demo account such as m0
    #[arg(long, value_name = "ADDRESS")]
    to: Account,
    /// Your name for this payment, such as its id at the payment provider or the bank
    #[arg(long, value_name = "TEXT", value_parser = NonEmptyStringValueParser::new())]
    idempotency_key: String,
    /// A note of up to 64 bytes for both histories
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

/// Put money in an account, once, and wait until it can be spent there
///
/// It succeeds only once the payee's shard shows the credit. Until then the outcome is unknown, and the same command can be
/// run again from any machine. A key belongs to the paying account, so a retry must have the same --from.
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  ridgeline top-up --from reserve.key --to toll1… --amount 2000 --idempotency-key psp-123

Exit codes: 0 it can be spent, 3 declined or denied, 5 invalid, 6 unknown: run it again.")]
pub struct TopUpArgs {
    /// Whole minor units
    #[arg(long, value_name = "UNITS", value_parser = units, allow_negative_numbers = true)]
    amount: Amount,
    #[command(flatten)]
    keyed: Keyed,
    /// For how many days the ledger keeps the idempotency key. A retry that comes later is paid again
    #[arg(long, value_name = "DAYS", value_parser = key_days(), default_value = "7")]
    key_days: u16,
}

pub fn top_up(TopUpArgs { amount, keyed: args, key_days: days }: TopUpArgs, terminal: &Terminal) -> Result<Code> {
    let gate = Gate::open(args.gate)?;
    let ((account, key), payee) = (args.from.open(args.account, gate.genesis())?, args.to.payee(gate.genesis())?);
    let leg = Leg { payee, amount, reference: args.reference.unwrap_or_default() };
    let chosen = Some(Idempotency { days, ..Idempotency::new(IdempotencyKey::of_text(&args.idempotency_key)) });
    let mut sender = Sender::new(&gate, args.receipt, &args.database, terminal)?;
    sender.awaits_landing = true;
    sender.pay(&Order { chosen, ..Order::of_owner(gate.genesis().network, (account, &key), leg) }, None, false)
}

/// Pay an account's money back to a reserve, once
///
/// Pay out at the bank what its receipt shows. For 400 days a repeat names the first payment, which `ridgeline lookup` finds.
/// Deposits and holds stay in the account, so to empty it, first close its cards with `ridgeline close`.
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  ridgeline cash-out --from rider.key --to toll1… --idempotency-key bank-9 --json

Exit codes: 0 paid, now or before, 3 declined or denied, 5 invalid, 6 unknown: run it again.")]
pub struct CashOutArgs {
    #[command(flatten)]
    keyed: Keyed,
    /// Whole minor units [default: all that is available]
    #[arg(long, value_name = "UNITS", value_parser = units, allow_negative_numbers = true)]
    amount: Option<Amount>,
}

pub fn cash_out(CashOutArgs { keyed: args, amount: asked }: CashOutArgs, terminal: &Terminal) -> Result<Code> {
    let gate = Gate::open(args.gate)?;
    let ((account, key), network) = (args.from.open(args.account, gate.genesis())?, gate.genesis().network);
    let (payee, sender) = (args.to.payee(gate.genesis())?, Sender::new(&gate, args.receipt, &args.database, terminal)?);
    let reference = args.reference.unwrap_or_default();
    let idempotency = Idempotency::new(IdempotencyKey::of_text(&args.idempotency_key));
    let send = |amount| {
        let debit =
            Order::of_owner(network, (account, &key), Leg { payee, amount, reference: reference.clone() }).debit;
        let action = Pay { idempotency, all: asked.is_none(), debit }.into();
        sender.send_new(new_operation(network, account, key.public(), action).sign(&key).into(), None, true)
    };
    if let Some(amount) = asked {
        return send(amount);
    }
    let Some(read) = crate::balance::read_anew(&gate, account, terminal)? else { return Ok(Code::Unknown) };
    let locked = read.balance().0 - read.available().0;
    if locked > 0 {
        terminal.warn(format!(
            "deposits and holds keep {}. `ridgeline authorizations` lists them, and `ridgeline close` frees them",
            grouped(locked)
        ));
    }
    // With nothing available it is still sent, since only the ledger can say whether its key has been paid.
    sender.expects_decline.set(true);
    let code = send(read.available())?;
    if sender.expects_decline.take() {
        return Ok(code);
    }
    let Some(again) = crate::balance::read_anew(&gate, account, terminal)? else { return Ok(Code::Unknown) };
    // I3: if nothing was spent meanwhile, its key has found no free row.
    let deposit = if again.authorizations().iter().any(|it| it.is_key_deposit()) { Amount(1) } else { DEPOSIT };
    match again
        .available()
        .checked_sub(deposit)
        .filter(|&rest| rest > Amount::ZERO && again.available() >= read.available())
    {
        Some(rest) => {
            terminal.warn(format!("{deposit} stays in the account, as the deposit for this idempotency key"));
            send(rest)
        }
        None => send(again.available()),
    }
}
