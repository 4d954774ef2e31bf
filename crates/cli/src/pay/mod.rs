//! `ridgeline pay`.

mod alike;
pub mod deposit;
pub mod earlier_network;
mod once;
mod order;
mod repeats;
pub mod reserve;
mod sending;
pub mod unsettled;

pub use earlier_network::inherit_orders;
pub use once::{Keying, Order, derived};
pub use repeats::UNKNOWN_ID;
pub use sending::{Sender, Shown, require_room_for_receipt};

use crate::accounts::{Account, Signer};
use crate::archive::DatabaseArg;
use crate::gate::{Gate, GateArgs};
use crate::terminal::{Code, Terminal};
use anyhow::{Context, Result};
use protocol::{Amount, DEFAULT_LIFETIME, Leg, MAX_LIFETIME, Reference};
use std::path::PathBuf;
use std::time::Duration;

const EXAMPLES: &str = "\
Examples:
  ridgeline pay --from w0 --to m0 --amount 250 --reference order-1042 --receipt fare.json
  ridgeline pay --from alice.key --to toll1… --amount 1000 --idempotency-key invoice-7 --json
  ridgeline pay --resend network/client/unsettled/5f0c….json

Exit codes: 0 paid, 3 declined, 4 expired, 5 invalid, 6 unknown, 9 never executed, 10 not carried over.
With 1 or 2, this run has paid nothing.";

/// Pay, and wait for a receipt that is verified here
///
/// The signed transfer is saved before it is sent. If the outcome is unknown, it may yet be paid: send the same
/// transfer again with --resend, which can never pay twice. A shard forgets a transfer a minute after its expiry, so
/// --resend also asks the archive, if there is one.
///
/// With an --idempotency-key, the ledger pays it once, from whichever machine, and a repeat names the first payment. With only a
/// --reference, the key is derived from the payee, the amount and the reference. A repeat from the same --state folder, until a
/// minute after the first's expiry, warns and exits with 0 and the first's receipt. Any other repeat exits with 1.
///
/// With neither, it is paid once from one --state folder, and two folders make two payments.
///
/// After a recovery, --resend settles a transfer of the old network by the old archive, which --database must name.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    order: Option<Payment>,
    /// Send a saved transfer or operation again, byte for byte, to learn its outcome
    #[arg(long, value_name = "FILE", conflicts_with_all = ["Payment", "idempotency_key"], required_unless_present = "Payment")]
    resend: Option<PathBuf>,
    /// Save the receipt to this new file, for `ridgeline verify`
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    #[command(flatten)]
    keying: Keying,
    #[command(flatten)]
    database: DatabaseArg,
    #[command(flatten)]
    gate: GateArgs,
}

#[derive(clap::Args)]
struct Payment {
    /// The payer: a key file, or a demo account such as w0
    #[arg(long, value_name = "KEY")]
    from: Signer,
    /// The account's address, if its key has been changed
    #[arg(long, value_name = "ADDRESS")]
    account: Option<Account>,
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

pub fn units(text: &str) -> Result<Amount, String> {
    text.parse().map(Amount).map_err(|_| format!("an amount is a whole number of units, at most {}", u64::MAX))
}

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    let gate = Gate::open(args.gate)?;
    let sender = Sender::new(&gate, args.receipt, &args.database, terminal)?;
    if let Some(order) = &args.order {
        let ((account, key), payee) =
            (order.from.open(order.account, gate.genesis())?, order.to.payee(gate.genesis())?);
        let leg = Leg { payee, amount: order.amount, reference: order.reference.clone().unwrap_or_default() };
        let lifetime = order.expires_in.map_or(DEFAULT_LIFETIME, Duration::from_secs);
        let terms = Order {
            lifetime,
            chosen: args.keying.chosen(),
            ..Order::of_owner(gate.genesis().network, (account, &key), leg)
        };
        return sender.pay(&terms, order.save_transfer.as_deref(), order.allow_duplicate);
    }
    let file = args.resend.context("name a payment, or --resend")?;
    sender.resend(unsettled::load_or_follow(&file)?, file)
}
