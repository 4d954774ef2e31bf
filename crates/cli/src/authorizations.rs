//! `ridgeline authorizations`.

use crate::accounts::Account;
use crate::gate::{Gate, GateArgs};
use crate::receipt::limits;
use crate::terminal::{Code, Terminal, grouped};
use anyhow::Result;
use protocol::{Address, Amount, Authorization, Control, Time};
use serde_json::json;

/// List an account's open cards, mandates and holds, its key and its controller, with a proof that is verified here
///
/// It is as fresh as `balance` is, and exits with 6 if no proof comes.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  ridgeline authorizations w0")]
pub struct Args {
    /// An address, or a demo account such as w0
    account: Account,
    #[command(flatten)]
    gate: GateArgs,
}

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    let gate = Gate::open(args.gate)?;
    let address = args.account.address(gate.genesis())?;
    let Some(read) = crate::balance::read(&gate, address, terminal)? else { return Ok(Code::Unknown) };
    let (records, control) = (read.authorizations(), Control::of(address, read.authorizations()));
    let open = Vec::from_iter(records.iter().filter(|it| !it.is_internal()));
    let (balance, available, count) = (read.balance(), read.available(), open.len());
    let for_keys =
        Amount(Authorization::locked(&Vec::from_iter(records.iter().copied().filter(Authorization::is_key_deposit)))
            as u64);
    let mut lines = vec![format!("{count} open. Of {}, {} is available", grouped(balance.0), grouped(available.0))];
    let mut records = Vec::new();
    lines.extend((for_keys > Amount::ZERO).then(|| format!("Idempotency keys lock {}", grouped(for_keys.0))));
    lines.extend(control.is_frozen.then(|| "It is frozen".into()));
    lines.extend((control.key != address.0).then(|| format!("Its key is {}", Address(control.key))));
    lines.extend(control.controller.map(|key| format!("Its controller is {}", Address(key))));
    for it in open {
        let (kind, key, now) = (it.kind().word(), Address(control.signer_of(address, it)), read.reading.at.header.time);
        // P13: a hold can be debited until it is closed.
        let has_lapsed = now > it.until && !it.reserve;
        let remaining = if has_lapsed { Amount::ZERO } else { it.remaining(now) };
        lines.extend([
            format!("{kind} {}{}", it.id, if has_lapsed { "  (lapsed)" } else { "" }),
            format!("  key       {key}"),
            format!("  limit     {}", limits(it.limit, it.period_s, it.until)),
            format!("  left      {}  (debited in all: {})", grouped(remaining.0), grouped(it.total.0)),
        ]);
        lines.extend(
            (it.shift_minutes() > 0).then(|| format!("  renewed   {} minutes later than by UTC", it.shift_minutes())),
        );
        records.push(json!({
            "id": it.id,
            "kind": kind,
            "key": key,
            "limit": it.limit,
            "period_s": it.period_s,
            "shift_minutes": it.shift_minutes(),
            "remaining": remaining,
            "lapsed": has_lapsed,
            "total": it.total,
            "until": (it.until != Time::NEVER).then_some(it.until),
            "card": it.maker(),
        }));
    }
    let json = json!({
        "outcome": "read",
        "address": address,
        "balance": balance,
        "available": available,
        "key": Address(control.key),
        "controller": control.controller.map(Address),
        "frozen": control.is_frozen,
        "locked_by_keys": for_keys,
        "authorizations": records,
    });
    terminal.answer(json, lines.join("\n"))
}
