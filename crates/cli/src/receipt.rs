//! How a receipt is shown.

use crate::terminal::{Code, Terminal, grouped};
use client::Summary;
use protocol::{Amount, Genesis, Outcome, Receipt, SEATS, Strength, Verified};
use serde::Serialize;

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
struct Shown {
    #[serde(flatten)]
    summary: Summary,
    #[serde(skip_serializing_if = "Option::is_none")]
    rests_on: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    carried_over: Option<bool>,
}

/// `balance` is the payer's after it, if that is known (V1).
pub fn show(
    receipt: &Verified<Receipt>,
    balance: Option<Amount>,
    rests_on: Option<Basis>,
    genesis: &Genesis,
    terminal: &Terminal,
) -> Code {
    let Receipt { transfer, settlement, anchor, .. } = &**receipt;
    let amount = grouped(transfer.amount.0);
    let headline = match settlement.outcome {
        Outcome::Paid(route) => {
            format!("paid {amount}, from shard {} to shard {}", settlement.position.shard, route.shard)
        }
        Outcome::Declined => format!("declined: the payer has less than {amount}. No money moved."),
        Outcome::Expired => format!("expired: the transfer of {amount} came too late. No money moved, and none will."),
        Outcome::Done | Outcome::Denied(_) => unreachable!("no such receipt of a transfer verifies"),
    };
    let certificate = &anchor.certified.certificate;
    let kind = if certificate.strength() == Some(Strength::Fast) { "fast" } else { "commit" };
    let position = settlement.position;
    let after = balance.map(|balance| format!("  (balance after: {})", grouped(balance.0))).unwrap_or_default();
    let mut lines = vec![
        headline,
        format!("  from      {}{after}", transfer.payer),
        format!("  to        {}", transfer.payee),
        format!("  transfer  {}", settlement.id),
        format!("  final     in shard {}, at height {}, entry {}", position.shard, position.height, position.index),
        format!("  verified  {kind} certificate, signed by {} of {SEATS}", certificate.signatures.len()),
    ];
    if !transfer.reference.as_str().is_empty() {
        lines.insert(3, format!("  for       {:?}", transfer.reference.as_str()));
    }
    if genesis.derived_keys {
        lines.push("  network   a demo, with public keys: this is not money".into());
    }
    let carried_over = if let Some(Basis::Cut { is_carried_over }) = rests_on { Some(is_carried_over) } else { None };
    lines.extend(carried_over.map(|is_carried_over| match is_carried_over {
        true => "carried over: it is of the old network, and this one's opening balances include it".into(),
        false => "not carried over: it is of the old network, and this one's opening balances leave it out".into(),
    }));
    let (summary, rests_on) = (Summary { balance, ..Summary::of(receipt) }, rests_on.map(Basis::word));
    terminal.result(Shown { summary, rests_on, carried_over }, lines.join("\n"));
    match settlement.outcome.into() {
        Code::Done if carried_over == Some(false) => Code::NotCarriedOver,
        code => code,
    }
}
