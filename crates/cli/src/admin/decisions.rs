//! `ridgeline admin decisions` and `ridgeline admin settings`.

use crate::terminal::{Code, Terminal};
use anyhow::Result;
use governance::{Act, Cause, Decision, Governance};
use protocol::archives::{WAIVER, without_waiver};
use protocol::{Caught, PublicKey, ShardId, Time, codec};
use serde::Serialize;
use serde_json::{Value, json};
use std::time::UNIX_EPOCH;

/// List governance's latest decisions, each with its reason and its evidence
///
/// They come from its certified state, which keeps the last 256. With --json, the evidence has whole keys.
#[derive(clap::Args)]
pub struct Args {
    /// Only those that concern this shard
    #[arg(long)]
    shard: Option<ShardId>,
    /// How many
    #[arg(long, value_name = "N", default_value_t = 20)]
    last: usize,
}

#[derive(Serialize)]
pub struct Entry {
    number: u64,
    time: String,
    kind: &'static str,
    reason: String,
    evidence: Value,
    acts: Vec<String>,
    refused: Option<String>,
}

impl Entry {
    pub fn of(decision: &Decision) -> Self {
        Self {
            number: decision.number,
            time: date(decision.time),
            kind: decision.cause.word(),
            reason: decision.cause.to_string(),
            evidence: evidence(&decision.cause),
            acts: decision.outcome.iter().flatten().map(Act::to_string).collect(),
            refused: decision.outcome.as_ref().err().map(ToString::to_string),
        }
    }

    /// For the operator who gave the command, and has seen the reason.
    pub fn outline(&self) -> String {
        self.acts.iter().fold(format!("Decision {}:", self.number), |text, act| format!("{text}\n  {act}"))
    }

    fn in_full(&self) -> String {
        let mut lines = vec![format!("{:>4}  {}  {}", self.number, self.time, self.reason)];
        lines.extend(self.acts.iter().map(|act| format!("        so: {act}")));
        lines.extend(self.refused.iter().map(|why| format!("        refused: {why}")));
        lines.join("\n")
    }
}

fn evidence(cause: &Cause) -> Value {
    match cause {
        Cause::Command { command, signers } => json!({ "command": command, "signers": signers }),
        Cause::Stalled { shard, ms } => json!({ "shard": shard, "stalled_ms": ms }),
        Cause::Resumed { shard, beating } => json!({ "shard": shard, "witnesses": beating }),
        Cause::Dead { validator, absent_ms } => json!({ "validator": validator, "absent_ms": absent_ms }),
        Cause::Lied(caught) => {
            let Caught { liar, ballots } = &**caught;
            json!({ "validator": liar, "ballots": ballots.map(|ballot| hex::encode(codec::encode(&ballot))) })
        }
        Cause::Forged { validator, witnesses } | Cause::Back { validator, witnesses } => {
            json!({ "validator": validator, "witnesses": witnesses })
        }
        Cause::KeepsRejoining { validator, rejoins } => json!({ "validator": validator, "rejoins": rejoins }),
        Cause::NeverCaughtUp { standby } => json!({ "standby": standby }),
        Cause::Slow { shard, delay_ms } => json!({ "shard": shard, "delay_ms": delay_ms }),
        Cause::StaysStalled { shard, since } => json!({ "shard": shard, "since": date(*since) }),
        Cause::KeepsStalling { shard, at } => {
            json!({ "shard": shard, "at": at.iter().copied().map(date).collect::<Vec<_>>() })
        }
        Cause::Well { shard, since } => json!({ "shard": shard, "since": date(*since) }),
        Cause::Overloaded { shard, transfers_per_s } => {
            json!({ "shard": shard, "transfers_per_s": transfers_per_s })
        }
        Cause::Testified { shard, heads } => json!({ "shard": shard, "epochs_and_heights": heads }),
        Cause::Settled { shard } => json!({ "shard": shard }),
    }
}

fn concerns(decision: &Decision, wanted: ShardId) -> bool {
    decision.outcome.iter().flatten().any(|act| match *act {
        Act::Move { from, to, .. } => from == wanted || to == wanted,
        Act::SetRole(shard, _)
        | Act::Found(shard, _)
        | Act::Retire(shard)
        | Act::GiveUp(shard)
        | Act::CallOffSeating(shard)
        | Act::MarkStalled(shard, _) => shard == wanted,
        Act::Seat { shard, .. } | Act::Halt { shard, .. } | Act::Charter { shard, .. } => shard == wanted,
        _ => false,
    })
}

pub fn list(args: &Args, state: &Governance, terminal: &Terminal) -> Result<Code> {
    let wanted = state.decisions().rev().filter(|decision| args.shard.is_none_or(|shard| concerns(decision, shard)));
    let mut entries: Vec<_> = wanted.take(args.last).map(Entry::of).collect();
    entries.reverse();
    let text = entries.iter().map(Entry::in_full).reduce(|text, next| text + "\n" + &next);
    terminal
        .answer(json!({ "decisions": entries }), text.unwrap_or("Governance has decided nothing of the kind.".into()))
}

pub fn settings(state: &Governance, terminal: &Terminal) -> Result<Code> {
    let (operators, access_keys) = (state.operators(), &state.directory().access_keys);
    let policy = json!(state.policy());
    let listed = |keys: &[PublicKey]| keys.iter().map(|key| format!("  {key}")).collect::<Vec<_>>();
    let mut lines = vec!["Policy".to_owned()];
    lines.extend(policy.as_object().into_iter().flatten().map(|(name, value)| format!("  {name:<24}{value}")));
    lines.push(format!("Operators: any {} of", operators.threshold));
    lines.extend(listed(&operators.keys));
    lines.push("Access keys".into());
    lines.extend(state.access_keys().map(|(key, roles)| format!("  {key}  roles: {roles}")));
    let roles: Value = state.access_keys().map(|(key, roles)| (key.to_string(), json!(roles))).collect();
    let loses_history = state.directory().archives.contains(&WAIVER);
    let archives = without_waiver(&state.directory().archives);
    lines.push("Archives".into());
    lines.extend(listed(&archives));
    lines.extend(
        loses_history.then(|| "  and they are enough, however few: the operators have said `lose-history`".into()),
    );
    let next = state.next_sequence();
    let json = json!({ "policy": policy, "operators": operators, "access_keys": access_keys, "roles": roles, "archives": archives, "lose_history": loses_history, "next_command": next });
    terminal.answer(json, lines.join("\n"))
}

/// In UTC. A drafted command may name any time at all, and the calendar ends with the year 9999.
pub fn date(time: Time) -> String {
    const LAST_SECOND: u64 = 253_402_300_799;
    let span = time.since(Time(0));
    if span.as_secs() > LAST_SECOND {
        "never".into()
    } else {
        humantime::format_rfc3339_seconds(UNIX_EPOCH + span).to_string()
    }
}
