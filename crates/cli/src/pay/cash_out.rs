//! `ridgeline cash-out`.

use super::once::Order;
use super::{Sender, Shown, units};
use crate::accounts::{Account, Signer};
use crate::archive::DatabaseArg;
use crate::gate::{Gate, GateArgs};
use crate::terminal::{Code, Terminal, grouped};
use anyhow::Result;
use clap::builder::NonEmptyStringValueParser;
use client::{ErrorCode, Submission, new_operation};
use protocol::{AccountAction, Amount, Idempotency, IdempotencyKey, Leg, Pay, Reference, SignedOperation};
use serde_json::json;
use std::path::PathBuf;

const EXAMPLES: &str = "\
Example:
  ridgeline cash-out --from rider.key --to toll1… --idempotency-key bank-9 --json

Exit codes: 0 paid, now or before, 3 declined or denied, 4 expired, 5 invalid, 6 unknown: run it again.";

/// Pay an account's money back to a reserve, once
///
/// Pay out at the bank what its receipt shows. A repeat names the first payment, which `ridgeline lookup` finds.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The account's key: a key file, or a demo account such as w0
    #[arg(long, value_name = "KEY")]
    from: Signer,
    /// The account's address, if its key has been changed
    #[arg(long, value_name = "ADDRESS")]
    account: Option<Account>,
    /// The reserve: an address, or a demo account such as m0
    #[arg(long, value_name = "ADDRESS")]
    to: Account,
    /// Whole minor units [default: all that is available]
    #[arg(long, value_name = "UNITS", value_parser = units, allow_negative_numbers = true)]
    amount: Option<Amount>,
    /// First close its cards and mandates, so that their deposits are paid too
    #[arg(long, conflicts_with = "amount")]
    close_authorizations: bool,
    /// Your name for this payment, such as its id at the bank. It is kept for 400 days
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

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    let gate = Gate::open(args.gate)?;
    let ((account, key), network) = (args.from.open(args.account, gate.genesis())?, gate.genesis().network);
    let (payee, sender) = (args.to.payee(gate.genesis())?, Sender::new(&gate, args.receipt, &args.database, terminal)?);
    let sign = |action| new_operation(network, account, key.public(), action).sign(&key);
    let payment = |amount| {
        let leg = Leg { payee, amount, reference: args.reference.clone().unwrap_or_default() };
        let debit = Order::of_owner(network, (account, &key), leg).debit;
        let idempotency = Idempotency::new(IdempotencyKey::of_text(&args.idempotency_key));
        sign(Pay { idempotency, all: args.amount.is_none(), debit }.into())
    };
    let closes = match args.close_authorizations {
        true => is_payable(payment(Amount::ZERO), &gate, terminal)?,
        false => Some(false),
    };
    let Some(closes) = closes else { return Ok(Code::Unknown) };
    let amount = match args.amount {
        Some(amount) => amount,
        None => loop {
            let Some(read) = crate::balance::read(&gate, account, terminal)? else { return Ok(Code::Unknown) };
            let Some(open) = read.authorizations().iter().find(|it| closes && !it.reserve) else {
                let locked = read.balance().0 - read.available().0;
                if locked > 0 {
                    terminal.warn(format!(
                        "deposits and holds keep {}. `ridgeline authorizations` lists them",
                        grouped(locked)
                    ));
                }
                break read.available();
            };
            let mut closer = Sender::new(&gate, None, &args.database, terminal)?;
            closer.shown = Shown::Nothing;
            match closer.send_new(sign(AccountAction::Close(open.id)).into(), None, true)? {
                Code::Done => {}
                code => return Ok(code),
            }
        },
    };
    sender.send_new(payment(amount).into(), None, true)
}

/// A repeat or a refusal must close no card. The ledger denies a payment of nothing wherever it would deny the real one, and
/// otherwise declines it. None if no proof comes, which it has then told the user.
fn is_payable(of_nothing: SignedOperation, gate: &Gate, terminal: &Terminal) -> Result<Option<bool>> {
    let (code, why) = match gate.connected(async |client| client.submit(of_nothing, gate.patience).await)? {
        Submission::Declined(_) => return Ok(Some(true)),
        Submission::Unknown(why) => (ErrorCode::from(why), why.to_string()),
        Submission::Expired(_) => (ErrorCode::Expired, "the shard answered too late".into()),
        _ => return Ok(Some(false)),
    };
    let text = format!("unknown: {why}. Run the same command again, which can never pay twice.");
    terminal.result(json!({ "outcome": "unknown", "code": code, "reason": why }), text);
    Ok(None)
}
