//! `ridgeline card`, `mandate` and `hold` (P9).

use super::replace::Replacement;
use super::{Party, Sending, span};
use crate::accounts::{Account, Signer};
use crate::keys::public_key;
use crate::pay::{Keying, derived, units};
use crate::terminal::{Code, Terminal};
use anyhow::{Result, ensure};
use protocol::{
    AccountAction, Address, Amount, Authorize, AuthorizeOnce, Genesis, IdempotencyKey, MAX_LEGS, OperationId,
    PublicKey, Reference, Time,
};
use std::time::Duration;

const CARD_EXAMPLES: &str = "\
Examples:
  ridgeline card issue --owner w0 --key $(ridgeline keygen card.key) --limit 2000 --per 1day
  ridgeline card replace 5f0c…9a --owner w0 --key $(ridgeline keygen new.key) --limit 2000 --per 1day";

/// Issue a card, or replace a lost one
///
/// A card is a key that may pay anyone from an account, and make holds, up to a limit. It locks a deposit of 5 units.
#[derive(clap::Args)]
#[command(after_help = CARD_EXAMPLES)]
pub struct CardArgs {
    #[command(subcommand)]
    command: CardCommand,
}

#[derive(clap::Subcommand)]
enum CardCommand {
    /// Let a new key spend from the account
    Issue(Grant),
    /// Close a card, and then issue another. If it is cut short, run it again
    Replace {
        /// The lost card's id, as `ridgeline authorizations` lists it
        card: OperationId,
        #[command(flatten)]
        new: Grant,
    },
}

/// Let a back office debit an account later, to these payees alone
#[derive(clap::Args)]
#[command(after_help = "Example:\n  ridgeline mandate --owner w0 --key toll1… --to m0 --limit 900 --per 1day")]
pub struct MandateArgs {
    /// Up to 8 payees. Each debit must name them all, in this order
    #[arg(long, value_name = "ADDRESS", value_delimiter = ',', required = true)]
    to: Vec<Account>,
    #[command(flatten)]
    grant: Grant,
}

#[derive(clap::Args)]
struct Grant {
    /// The account's own key: a key file, or a demo account such as w0
    #[arg(long, value_name = "KEY")]
    owner: Signer,
    /// The account's address, if its key has been changed
    #[arg(long, value_name = "ADDRESS")]
    account: Option<Account>,
    /// A key whose account pays the deposit of 5 units if this one lacks it, as a new one does
    #[arg(long, value_name = "KEY")]
    deposit_from: Option<Signer>,
    /// The key that may debit, as `ridgeline keygen` printed it
    #[arg(long, value_name = "ADDRESS", value_parser = public_key)]
    key: PublicKey,
    /// The most that it may debit, in minor units
    #[arg(long, value_name = "UNITS", value_parser = units, allow_negative_numbers = true)]
    limit: Amount,
    /// Renew the limit this often, such as 1day. [default: never]
    #[arg(long, value_name = "TIME", value_parser = period)]
    per: Option<Duration>,
    /// Begin its days at midnight in this fixed time zone, such as -08:00 [default: +00:00]
    #[arg(long, value_name = "OFFSET", value_parser = utc_offset, requires = "per", allow_hyphen_values = true)]
    utc_offset: Option<i64>,
    /// [default: until it is closed]
    #[arg(long, value_name = "TIME", value_parser = span)]
    valid_for: Option<Duration>,
    /// A note of up to 64 bytes, such as the card's number
    #[arg(long, value_name = "TEXT")]
    reference: Option<Reference>,
    #[command(flatten)]
    sending: Sending,
}

/// Reserve money for a fare that is not known yet
///
/// The hold's key then takes the fare with `ridgeline capture`, or lets it all go with `ridgeline close`.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  ridgeline hold --account w0 --under CARD --signer card.key --key toll1… --to m0 --amount 900"
)]
pub struct HoldArgs {
    #[command(flatten)]
    party: Party,
    /// The id of the card that signs, unless the owner does
    #[arg(long, value_name = "ID", requires = "account")]
    under: Option<OperationId>,
    /// The key that may capture it, as `ridgeline keygen` printed it
    #[arg(long, value_name = "ADDRESS", value_parser = public_key)]
    key: PublicKey,
    /// Up to 8 payees. A capture must name them all, in this order [default: it may pay anyone]
    #[arg(long, value_name = "ADDRESS", value_delimiter = ',')]
    to: Vec<Account>,
    /// Whole minor units
    #[arg(long, value_name = "UNITS", value_parser = units, allow_negative_numbers = true)]
    amount: Amount,
    /// After this, anyone may release it. A card's hold has at most 48 hours
    #[arg(long, value_name = "TIME", value_parser = span, default_value = "24h")]
    valid_for: Duration,
    /// A note of up to 64 bytes, such as the ride's name. With the same payees and amount, it is held once, from whichever machine
    #[arg(long, value_name = "TEXT")]
    reference: Option<Reference>,
    #[command(flatten)]
    keying: Keying,
    #[command(flatten)]
    sending: Sending,
}

/// P13: periods are all of one length, so none follows the calendar.
fn period(text: &str) -> Result<Duration, String> {
    let is_of_the_calendar = |unit: &str| unit.starts_with(['M', 'y']) || unit.starts_with("month");
    if text.split(|it: char| !it.is_alphabetic()).any(is_of_the_calendar) {
        return Err("a limit is not renewed by the calendar's months or years. Give days, such as 30days".into());
    }
    span(text)
}

/// In minutes.
fn utc_offset(text: &str) -> Result<i64, String> {
    let parse = || {
        let (sign, rest) = text.strip_prefix('+').map(|it| (1, it)).or(text.strip_prefix('-').map(|it| (-1, it)))?;
        let (hours, minutes) = rest.split_once(':')?;
        let (hours, minutes) = (hours.parse::<u8>().ok()?, minutes.parse::<u8>().ok()?);
        (hours < 24 && minutes < 60).then(|| sign * (60 * i64::from(hours) + i64::from(minutes)))
    };
    parse().ok_or_else(|| "expected a sign, hours and minutes, such as -08:00 or +05:30".into())
}

pub fn card(args: CardArgs, terminal: &Terminal) -> Result<Code> {
    match args.command {
        CardCommand::Issue(new) => grant(new, &[], None, terminal),
        CardCommand::Replace { card, new } => grant(new, &[], Some(card), terminal),
    }
}

pub fn mandate(args: MandateArgs, terminal: &Terminal) -> Result<Code> {
    grant(args.grant, &args.to, None, terminal)
}

fn grant(args: Grant, payees: &[Account], lost: Option<OperationId>, terminal: &Terminal) -> Result<Code> {
    let (gate, owner) = (args.sending.gate()?, Party { signer: args.owner, account: args.account });
    let terms = Authorize {
        period_s: args.per.map_or(0, |span| span.as_secs() as u32),
        ..terms(args.key, payees, args.limit, args.reference, gate.genesis())?
    };
    let is_of_minutes = args.utc_offset.is_none() || terms.period_s.is_multiple_of(60);
    ensure!(is_of_minutes, "with --utc-offset, --per must be whole minutes");
    let shift = args.utc_offset.map_or(0, |it| (-it).rem_euclid(24 * 60) % i64::from(terms.period_s / 60)) as u16;
    let sign = || owner.sign_terms(terms.clone(), |it| it.shifted(shift), args.valid_for, gate.genesis());
    let (sending, (account, _)) = (&args.sending, owner.open(gate.genesis())?);
    let deposit = sending.deposit(args.deposit_from.as_ref(), (account, Some(args.key)), &gate, terminal)?;
    if let Some(lost) = lost {
        return Replacement { lost, new_key: args.key, owner: &owner, sending, gate: &gate, terminal }
            .run(&deposit, sign);
    }
    if deposit.payer.is_some() {
        // A mistake in the terms must cost nothing.
        sign()?.check_form(gate.genesis().network)?;
    }
    deposit.before(|| sending.issue(sign()?, &gate, terminal))
}

pub fn hold(args: HoldArgs, terminal: &Terminal) -> Result<Code> {
    let (gate, sending) = (args.sending.gate()?, &args.sending);
    let terms = terms(args.key, &args.to, args.amount, args.reference, gate.genesis())?;
    let terms = Authorize { card: args.under, reserve: true, ..terms };
    let key = match (args.keying.chosen(), IdempotencyKey::name_of_hold(&terms)) {
        (None, Some(name)) if !sending.allow_duplicate && sending.sender(&gate, terminal)?.may_use_keys()? => {
            Some(derived(name))
        }
        (chosen, _) => chosen,
    };
    let form = |terms| match key {
        Some(idempotency) => AuthorizeOnce { idempotency, terms }.into(),
        None => AccountAction::Authorize(terms),
    };
    let signed = args.party.sign_terms(terms.clone(), form, Some(args.valid_for), gate.genesis())?;
    if key.is_some()
        && args.keying.chosen().is_none()
        && let Some(code) = sending.sender(&gate, terminal)?.refuse_older_hold(&signed, &terms)?
    {
        return Ok(sending.ended(code, terminal));
    }
    sending.send_signed(signed, &gate, terminal)
}

fn terms(
    key: PublicKey,
    payees: &[Account],
    limit: Amount,
    reference: Option<Reference>,
    genesis: &Genesis,
) -> Result<Authorize> {
    ensure!(payees.len() <= MAX_LEGS, "there can be at most {MAX_LEGS} payees. For more, name a clearing account");
    // A demo account's key would let anyone spend.
    Account::Address(Address(key)).payee(genesis)?;
    let payees = payees.iter().map(|it| it.payee(genesis)).collect::<Result<_>>()?;
    let reference = reference.unwrap_or_default();
    Ok(Authorize { card: None, key, payees, limit, period_s: 0, until: Time::NEVER, reserve: false, reference })
}
