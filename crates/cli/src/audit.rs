//! `ridgeline audit`.

use crate::accounts::DEMO_KEYS;
use crate::connection::connected;
use crate::terminal::{Code, Terminal, grouped};
use crate::{NetworkDir, seconds};
use anyhow::Result;
use audit::{Patience, Progress, Report};
use client::Options;
use fleet::Network;
use protocol::ShardId;
use serde::Serialize;
use serde_json::json;
use std::time::Duration;

/// Show that the balances and the money in flight add up to the supply
///
/// It fetches every shard's state from a follower, verifies it from the genesis, adds up every account again, and
/// matches the two ends of every stream between shards. The network goes on serving fares meanwhile. Exits with 7 if
/// the books do not balance, and with 6 if it could not tell.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  ridgeline audit\n  ridgeline audit --json")]
pub struct Args {
    #[command(flatten)]
    network: NetworkDir,
    /// How long the audit may take. One validator has a fifth of that to give its whole state
    #[arg(long, value_name = "SECONDS", default_value = "600", value_parser = seconds)]
    timeout: Duration,
}

#[derive(Serialize)]
struct Verdict<'a> {
    outcome: &'static str,
    #[serde(flatten)]
    report: &'a Report,
}

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    let network = Network::open_as_operator(&args.network.dir)?;
    let genesis = network.genesis();
    fleet::allow_all_open_files()?;
    let draw = |Progress { step, done, total }| terminal.progress(step, done as u64, total as u64);
    let (audited, directory) = connected(&network, Options::default(), async |client| {
        let audited = audit::audit(&client, genesis, Patience::in_all(args.timeout), &draw).await;
        if audited.is_err() {
            let _ = client.governance(Duration::from_secs(1)).await;
        }
        (audited, client.directory().await)
    })?;
    let report = match audited {
        Ok(report) => report,
        Err(why) => {
            if why.shard != ShardId::GOVERNANCE && directory.is_ok_and(|it| it.placement.count_of(why.shard) == 0) {
                terminal.warn(crate::orders::way_past_empty_shard(why.shard));
            }
            terminal.result(json!({ "outcome": "unknown", "reason": why.to_string() }), format!("unknown: {why}"));
            return Ok(Code::Unknown);
        }
    };

    let mut lines = table(&report);
    lines.extend(genesis.derived_keys.then(|| DEMO_KEYS.to_owned()));
    let (outcome, code) = if report.is_balanced() {
        lines.push(format!("balanced: every shard adds up, and all {} streams match.", report.streams_matched));
        ("balanced", Code::Done)
    } else if report.discrepancies.is_empty() {
        let count = report.streams_unmatched.len();
        lines.push(format!("unknown: the two ends of {count} streams were never seen at one position. Try again."));
        ("unknown", Code::Unknown)
    } else {
        lines.push("UNBALANCED: the validators have certified figures that cannot all be true.".into());
        lines.extend(report.discrepancies.iter().map(|discrepancy| format!("  {discrepancy}")));
        ("unbalanced", Code::Unwell)
    };
    terminal.result(Verdict { outcome, report: &report }, lines.join("\n"));
    Ok(code)
}

fn table(report: &Report) -> Vec<String> {
    let row = |[shard, height, accounts, balances, sent, received]: [String; 6]| {
        format!("{shard:>5} {height:>10} {accounts:>11} {balances:>20} {sent:>16} {received:>16}")
    };
    let mut lines = vec![row(["shard", "height", "accounts", "balances", "sent", "received"].map(String::from))];
    for shard in &report.shards {
        let (height, accounts) = (grouped(shard.height.0), grouped(shard.accounts));
        let [balances, sent, received] = [shard.balances, shard.sent, shard.received].map(grouped);
        lines.push(row([shard.shard.to_string(), height, accounts, balances, sent, received]));
    }
    lines.extend(report.retired.iter().map(|shard| format!("{shard:>5}    retired")));
    let total = |label, units| format!("{label:<28} {:>20}", grouped(units));
    lines.extend([String::new(), total("  balances", report.balances), total("+ in flight", report.in_flight)]);
    if report.counted_twice > 0 {
        lines.push(total("- moved between two readings", report.counted_twice));
    }
    lines.push(total("  the supply", report.supply.0.into()));
    lines
}
