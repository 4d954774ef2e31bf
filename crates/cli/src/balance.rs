//! `ridgeline balance`.

use crate::accounts::Account;
use crate::connection::explain;
use crate::gate::{Gate, GateArgs};
use crate::terminal::{Code, Terminal, grouped};
use anyhow::Result;
use client::{Client, ErrorCode, Read, ReadToken, Unknown};
use protocol::{Address, Header};
use serde_json::json;

const EXAMPLES: &str = "\
Examples:
  ridgeline balance m0
  ridgeline balance $(ridgeline address alice.key) --json";

/// Read an account's balance, with a proof that is verified here
///
/// The answer includes every transfer that earlier commands saw final, even a credit from another shard: the read token
/// is kept between commands. An account that has never been paid has a balance of 0. Exits with 6 if no proof comes.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// An address, or a demo account such as w0
    account: Account,
    #[command(flatten)]
    gate: GateArgs,
}

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    let gate = Gate::open(args.gate)?;
    let address = args.account.address(gate.genesis())?;
    let Some(read) = read(&gate, address, terminal)? else { return Ok(Code::Unknown) };
    let (balance, Header { shard, height, .. }) = (read.balance(), &read.reading.at.header);
    let demo = if gate.genesis().derived_keys { " (a demo network)" } else { "" };
    let available = read.available();
    let locked = if available < balance { format!("\n  available {}", grouped(available.0)) } else { String::new() };
    let frozen = if read.control().is_some_and(|it| it.is_frozen) { "\n  frozen   by its controller" } else { "" };
    terminal.answer(
        json!({ "outcome": "read", "address": address, "balance": balance, "available": available, "shard": shard, "height": height }),
        format!("{}\n  account  {address}{demo}\n  proven   at height {height} of shard {shard}{locked}{frozen}", grouped(balance.0)),
    )
}

/// None if no proof comes, which it has then told the user.
pub fn read(gate: &Gate, address: Address, terminal: &Terminal) -> Result<Option<Read>> {
    read_after(async |_, _| Ok(()), gate, address, terminal)
}

/// The same, with all that was final when the call began.
pub fn read_anew(gate: &Gate, address: Address, terminal: &Terminal) -> Result<Option<Read>> {
    let mark = async |client: &Client, token: &mut ReadToken| {
        client.observe_present(gate.genesis().network, address, token, gate.patience).await
    };
    read_after(mark, gate, address, terminal)
}

fn read_after(
    first: impl AsyncFnOnce(&Client, &mut ReadToken) -> Result<(), Unknown>,
    gate: &Gate,
    address: Address,
    terminal: &Terminal,
) -> Result<Option<Read>> {
    let mut token = gate.token()?;
    let read = async |client: &Client| {
        first(client, &mut token).await?;
        client.balance(address, &mut token, gate.patience).await
    };
    let answer = gate.connected(async |client| match read(&client).await {
        Ok(read) => client
            .governances_directory()
            .await
            .map(|directory| (read, directory))
            .map_err(|why| (ErrorCode::from(why), why.to_string())),
        Err(why) => Err((client.code_of(why).await, explain(why, &client).await)),
    })?;
    let (read, directory) = match answer {
        Ok(answer) => answer,
        Err((code, why)) => {
            let json = json!({ "outcome": "unknown", "code": code, "address": address, "reason": why });
            terminal.result(json, format!("unknown: {why}. `ridgeline status` shows which validators answer."));
            return Ok(None);
        }
    };
    gate.remember(&token, &directory)?;
    Ok(Some(read))
}
