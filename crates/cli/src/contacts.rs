//! `ridgeline contacts`.

use crate::connection::{connected, explain};
use crate::terminal::{Code, Terminal};
use crate::{NetworkDir, seconds};
use anyhow::{Context, Result, anyhow};
use client::{Options, fresh};
use fleet::Network;
use protocol::ShardId;
use serde_json::json;
use std::time::Duration;

/// Print the validators that sit in governance now, for a client that knows only validators that are gone
///
/// Run it where the network can be reached, and save what it prints as the file `contacts`, beside the other client's
/// genesis.json. Every command, gateway and archive there then asks them who sits where. A contact is not trusted: its
/// answer is verified from the genesis. Any seated validator will do, and one that answers is enough.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  ridgeline contacts > contacts && scp contacts gate-17:network/")]
pub struct Args {
    #[command(flatten)]
    network: NetworkDir,
    /// How long to wait for governance
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = seconds)]
    timeout: Duration,
}

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    let network = Network::open(&args.network.dir)?;
    let state = connected(&network, Options::default(), async |client| {
        match fresh::governance(&client, args.timeout).await {
            Ok(state) => Ok(state),
            Err(why) => Err(anyhow!("governance does not say who sits where: {}", explain(why, &client).await)),
        }
    })??;
    let members = &state.directory().committee(ShardId::GOVERNANCE).context("the directory lacks governance")?.members;
    let lines: Vec<_> = members.iter().map(|member| format!("{} {}", member.key, member.endpoint)).collect();
    terminal.answer(json!({ "contacts": members }), lines.join("\n"))
}
