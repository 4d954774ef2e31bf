//! `ridgeline debit`, `capture` and `close` (P10 to P12).

use super::{Party, Sending};
use crate::accounts::Account;
use crate::pay::{self, Keying, units};
use crate::terminal::{Code, Terminal};
use anyhow::{Result, ensure};
use protocol::{AccountAction, Amount, DEFAULT_LIFETIME, Debit, Leg, MAX_LEGS, OperationId, Reference};

const EXAMPLES: &str = "\
Examples:
  ridgeline debit --account w0 --under CARD --signer card.key --to m0=250 --reference ride-17
  ridgeline debit --signer w0 --to m0=200 --to m1=50

Exit codes: 0 paid, 3 declined or denied, 4 expired, 5 invalid, 6 unknown. With 1 or 2, this run has paid nothing.";

/// Pay by a card or a mandate, or split a fare among up to 8 payees
///
/// All are paid, or none. It is paid once as `pay` is: by its --idempotency-key, or else by its payees, amounts and --reference,
/// whichever key signs.
///
/// After an unknown outcome, `ridgeline pay --resend` sends the same one again.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct DebitArgs {
    /// The id of the card, mandate or hold whose key signs, unless the owner does. A hold stays open
    #[arg(long, value_name = "ID", requires = "account")]
    under: Option<OperationId>,
    #[command(flatten)]
    order: Order,
}

/// Take a fare from a hold, and release the rest
#[derive(clap::Args)]
#[command(after_help = "Example:\n  ridgeline capture HOLD --account w0 --signer office.key --to m0=250")]
pub struct CaptureArgs {
    /// The hold's id
    #[arg(value_name = "HOLD", requires = "account")]
    under: OperationId,
    #[command(flatten)]
    order: Order,
}

#[derive(clap::Args)]
struct Order {
    #[command(flatten)]
    party: Party,
    /// A payee and its minor units. Give it once for each payee. One that the authorization names may get 0
    #[arg(long, value_name = "ADDRESS=UNITS", value_parser = share, required = true)]
    to: Vec<(Account, Amount)>,
    /// A note of up to 64 bytes for the payees' books. It tells this order from others of the same amounts
    #[arg(long, value_name = "TEXT")]
    reference: Option<Reference>,
    /// Be denied unless this is all that was debited under the authorization so far
    #[arg(long, value_name = "UNITS", value_parser = units, requires = "under")]
    expected: Option<Amount>,
    #[command(flatten)]
    keying: Keying,
    #[command(flatten)]
    sending: Sending,
}

fn share(text: &str) -> Result<(Account, Amount), String> {
    let (payee, amount) = text.split_once('=').ok_or("expected a payee and an amount, such as m0=250")?;
    Ok((payee.parse::<Account>().map_err(|why| why.to_string())?, units(amount)?))
}

/// Close a card, a mandate or a hold, and unlock its deposit
///
/// The owner closes a card or a mandate. A hold is closed by its own key, or by anyone once it is overdue.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  ridgeline close CARD --signer w0\n  ridgeline close HOLD --account w0 --signer office.key"
)]
pub struct CloseArgs {
    /// As `ridgeline authorizations` lists it
    id: OperationId,
    #[command(flatten)]
    party: Party,
    #[command(flatten)]
    sending: Sending,
}

pub fn debit(args: DebitArgs, terminal: &Terminal) -> Result<Code> {
    send(args.order, args.under, false, terminal)
}

pub fn capture(args: CaptureArgs, terminal: &Terminal) -> Result<Code> {
    send(args.order, Some(args.under), true, terminal)
}

fn send(order: Order, authorization: Option<OperationId>, close: bool, terminal: &Terminal) -> Result<Code> {
    ensure!(order.to.len() <= MAX_LEGS, "a debit has at most {MAX_LEGS} payees. For more, see `ridgeline payout`");
    let (gate, reference) = (order.sending.gate()?, order.reference.unwrap_or_default());
    let leg = |&(payee, amount): &(Account, _)| {
        Ok(Leg { payee: payee.payee(gate.genesis())?, amount, reference: reference.clone() })
    };
    let legs = order.to.iter().map(leg).collect::<Result<_>>()?;
    let debit = Debit { authorization, expected: order.expected, close, legs };
    let ((account, key), sending) = (order.party.open(gate.genesis())?, &order.sending);
    let payees = debit.paying_legs().map(|leg| leg.payee).collect();
    let (network, chosen) = (gate.genesis().network, order.keying.chosen());
    let terms =
        pay::Order { network, account, key: &key, debit, lifetime: DEFAULT_LIFETIME, is_transfer: false, chosen };
    let code =
        sending.sender(&gate, terminal)?.pay(&terms, sending.save_operation.as_deref(), sending.allow_duplicate)?;
    let code = sending.ended(code, terminal);
    if code == Code::Done {
        crate::jobs::repay_liens(&gate, &order.sending.database, payees, &key);
    }
    Ok(code)
}

pub fn close(args: CloseArgs, terminal: &Terminal) -> Result<Code> {
    args.sending.send(&args.party, AccountAction::Close(args.id), &args.sending.gate()?, terminal)
}
