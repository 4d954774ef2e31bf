//! How a receipt is shown.

use crate::terminal::{Code, Terminal, grouped};
use archive::calendar;
use client::{AnyReceipt, ErrorCode};
use protocol::{
    AccountAction, Address, Amount, ChangeControl, ControlChange, Genesis, OperationReceipt, Outcome, PayerBalance,
    Receipt, Reference, SEATS, Settlement, Strength, Time, Verified,
};
use serde::Serialize;

/// P14: a receipt shows the balance, which may be enough.
const LOCKED: &str = "\nDeposits and holds are in the balance, but are not available. `ridgeline authorizations` shows them.\nA payment with an idempotency key or a reference may need up to 5 more, as the deposit of its key.";

/// What `verify` went by, to judge whether the receipt's keys still sit.
#[derive(Clone, Copy)]
pub enum Basis {
    Network,
    Checkpoint,
    Genesis,
    /// D7: it is of the network that this one has replaced.
    Cut {
        is_carried_over: bool,
    },
}

impl Basis {
    fn word(self) -> &'static str {
        match self {
            Self::Network => "network",
            Self::Checkpoint => "checkpoint",
            Self::Genesis => "genesis",
            Self::Cut { .. } => "cut",
        }
    }
}

#[derive(Serialize)]
struct Shown<S> {
    #[serde(flatten)]
    summary: S,
    #[serde(skip_serializing_if = "Option::is_none")]
    code: Option<ErrorCode>,
    /// Of a decline, which no summary has.
    #[serde(skip_serializing_if = "Option::is_none")]
    denial: Option<&'static str>,
    /// A sealed one, which no summary has.
    #[serde(skip_serializing_if = "Option::is_none")]
    balance: Option<Amount>,
    #[serde(skip_serializing_if = "Option::is_none")]
    rests_on: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    carried_over: Option<bool>,
}

/// `balance` is the payer's after it, if that is known (V1).
pub fn show<R: Described>(
    receipt: &Verified<R>,
    balance: Option<Amount>,
    rests_on: Option<Basis>,
    genesis: &Genesis,
    terminal: &Terminal,
) -> Code {
    let (settlement, certificate) = (R::settled(receipt), &receipt.anchor().certified.certificate);
    let kind = if certificate.strength() == Some(Strength::Fast) { "fast" } else { "commit" };
    let position = settlement.position;
    let after = balance.map(|balance| format!("  (balance after: {})", grouped(balance.0))).unwrap_or_default();
    let mut lines = receipt.describe(settlement, &after);
    lines.extend([
        format!("  final     in shard {}, at height {}, entry {}", position.shard, position.height, position.index),
        format!("  verified  {kind} certificate, signed by {} of {SEATS}", certificate.signatures.len()),
    ]);
    if genesis.derived_keys {
        lines.push("  network   a demo, with public keys: this is not money".into());
    }
    let carried_over = if let Some(Basis::Cut { is_carried_over }) = rests_on { Some(is_carried_over) } else { None };
    lines.extend(carried_over.map(|is_carried_over| match is_carried_over {
        true => "carried over: it is of the old network, and this one's opening balances include it".into(),
        false => "not carried over: it is of the old network, and this one's opening balances leave it out".into(),
    }));
    let (summary, rests_on) = (receipt.summary(), rests_on.map(Basis::word));
    let balance = balance.filter(|_| settlement.balance.plain().is_none());
    let code = ErrorCode::of_outcome(settlement.outcome);
    let denial = settlement.denial().filter(|_| settlement.outcome == Outcome::Declined).map(protocol::Denial::word);
    terminal.result(Shown { code, denial, balance, summary, rests_on, carried_over }, lines.join("\n"));
    match settlement.outcome.into() {
        Code::Done if carried_over == Some(false) => Code::NotCarriedOver,
        code => code,
    }
}

pub trait Described: AnyReceipt {
    /// What was asked, and what became of it. `after` follows the account.
    fn describe(&self, settlement: &Settlement, after: &str) -> Vec<String>;
    /// The payee, the amount and the outcome of each payment in it.
    fn payments(&self) -> Vec<(Address, Amount, Outcome)>;
    /// I6: whether it is of a transfer that was declined for its key, and not for want of money.
    fn is_refused_transfer(&self) -> bool {
        false
    }
}

impl Described for Receipt {
    fn is_refused_transfer(&self) -> bool {
        self.is_repeat()
    }

    fn payments(&self) -> Vec<(Address, Amount, Outcome)> {
        vec![(self.transfer.payee, self.transfer.amount, self.settlement.outcome)]
    }

    fn describe(&self, settlement: &Settlement, after: &str) -> Vec<String> {
        let transfer = &self.transfer;
        let amount = grouped(transfer.amount.0);
        let headline = match settlement.outcome {
            Outcome::Paid(route) => {
                format!("paid {amount}, from shard {} to shard {}", settlement.position.shard, route.shard)
            }
            Outcome::Declined if self.is_repeat() => {
                "declined: another payment has paid this order, or may have. This one moved no money.".into()
            }
            Outcome::Declined | Outcome::Expired if settlement.balance == PayerBalance::FOR_REPLACED_KEY => {
                format!(
                    "{}: the account has a new key, and this one no longer pays. No money moved.",
                    settlement.outcome.word()
                )
            }
            Outcome::Declined if let Some(why) = settlement.denial() => format!("declined: {why}. No money moved."),
            Outcome::Declined => format!("declined: too little is available to pay {amount}. No money moved.{LOCKED}"),
            Outcome::Expired => {
                format!("expired: the transfer of {amount} came too late. No money moved, and none will.")
            }
            Outcome::Done | Outcome::Denied(_) => unreachable!("no such receipt of a transfer verifies"),
        };

        let mut lines =
            vec![headline, format!("  from      {}{after}", transfer.payer), format!("  to        {}", transfer.payee)];
        lines.extend(purpose(&transfer.reference));
        lines.push(format!("  transfer  {}", settlement.id));
        lines
    }
}

impl Described for OperationReceipt {
    fn payments(&self) -> Vec<(Address, Amount, Outcome)> {
        let legs = self.operation.paying_legs().zip(&self.settlements);
        legs.map(|(leg, (settlement, _))| (leg.payee, leg.amount, settlement.outcome)).collect()
    }

    fn describe(&self, settlement: &Settlement, after: &str) -> Vec<String> {
        let mut lines = vec![format!("  account   {}{after}", self.operation.account)];
        lines.extend(self.operation.authorization().map(|id| format!("  under     {id}")));
        let (asked, success) = match (self.operation.action.terms(), self.operation.action.debit()) {
            (Some(terms), _) => {
                lines.push(format!("  key       {}", Address(terms.key)));
                lines.push(format!("  limit     {}", limits(terms.limit, terms.period_s, terms.until)));
                lines.extend(terms.payees.iter().map(|payee| format!("  to        {payee}")));
                lines.extend(purpose(&terms.reference));
                (terms.kind().word().into(), format!("done: the {} {} was made", terms.kind().word(), settlement.id))
            }
            (_, Some(debit)) => {
                for leg in self.operation.paying_legs() {
                    lines.push(format!("  to        {}  {}", leg.payee, grouped(leg.amount.0)));
                    lines.extend(purpose(&leg.reference));
                }
                let sum = grouped(debit.legs.iter().map(|leg| u128::from(leg.amount.0)).sum::<u128>());
                (format!("debit of {sum}"), format!("paid {sum}"))
            }
            _ if let AccountAction::Control(ChangeControl { change, reference }) = &self.operation.action => {
                lines.extend(change.new_key().map(|key| format!("  key       {}", Address(key))));
                lines.extend(purpose(reference));
                (change.word().into(), format!("done: {}", in_words(*change)))
            }
            _ if matches!(self.operation.action, AccountAction::Import(_)) => {
                ("import".into(), "done: the keys are written".into())
            }
            _ => ("close".into(), "done: the authorization is closed".into()),
        };
        lines.extend(settlement.first().map(|first| format!("  first     {first}")));
        let is_capture = self.operation.action.debit().is_some_and(|debit| debit.close);
        let headline = match settlement.outcome {
            Outcome::Paid(_) | Outcome::Done => success,
            Outcome::Declined if let Some(why) = settlement.denial() => format!("declined: {why}. Nothing changed."),
            Outcome::Declined if self.operation.action.debit().is_some_and(|it| it.sum() == Some(Amount::ZERO)) => {
                "declined: nothing is available, so nothing was paid. Its idempotency key can be used again.".into()
            }
            Outcome::Declined => format!("declined: too little is available for the {asked}. Nothing changed.{LOCKED}"),
            Outcome::Denied(why @ protocol::Denial::NotAuthorized) if is_capture => format!(
                "denied: {why}. This {asked} changed nothing, but an earlier capture may have been paid: \
                 `ridgeline collect --owed 0` shows the hold's total."
            ),
            Outcome::Denied(why) => format!("denied: {why}. The {asked} changed nothing."),
            Outcome::Expired => format!("expired: the {asked} came too late. Nothing changed, and nothing will."),
        };
        [vec![headline], lines, vec![format!("  operation {}", settlement.id)]].concat()
    }
}

fn in_words(change: ControlChange) -> String {
    match change {
        ControlChange::SetKey { keeps: true, .. } => {
            "the account has a new key. Its cards, mandates and holds stay open".into()
        }
        ControlChange::SetKey { .. } => {
            "the account has a new key, and no cards or mandates. Its holds stay open".into()
        }
        ControlChange::SetController(Some(_)) => "this key is the account's controller".into(),
        ControlChange::SetController(None) => "the account has no controller".into(),
        ControlChange::SetFrozen(true) => "the account is frozen. Holds for other keys can still be captured".into(),
        ControlChange::SetFrozen(false) => "the account is not frozen".into(),
        ControlChange::SetMandateKey { mandate, .. } => format!("the mandate {mandate} has a new key"),
    }
}

fn purpose(reference: &Reference) -> Option<String> {
    Some(reference.as_str()).filter(|text| !text.is_empty()).map(|text| format!("  for       {text:?}"))
}

/// In no months or years, since a period does not follow the calendar (P13).
fn period_in_words(seconds: u32) -> String {
    let mut units = [(86_400, "day"), (3600, "hour"), (60, "minute")].into_iter();
    let (length, unit) = units.find(|&(length, _)| seconds.is_multiple_of(length)).unwrap_or((1, "second"));
    if seconds == length { unit.into() } else { format!("{} {unit}s", grouped(seconds / length)) }
}

pub fn limits(limit: Amount, period_s: u32, until: Time) -> String {
    let renewal = if period_s == 0 { "in all".into() } else { format!("per {}", period_in_words(period_s)) };
    let end = if until == Time::NEVER { "it is closed".into() } else { calendar::show(until) };
    format!("{} {renewal}, until {end}", grouped(limit.0))
}
