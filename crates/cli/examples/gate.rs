//! A fare gate, in full. It trusts the genesis and nothing else: not the gateway, and not any one validator.
//!
//! ```text
//! export RIDGELINE_TOKEN=rlt_… RIDGELINE_REFUNDS=http://127.0.0.1:8090 RIDGELINE_REFUNDS_TOKEN=rlt_…
//! echo "0 250" | cargo run --example gate -- http://127.0.0.1:8080 network/genesis.json gate-state toll1…
//! ```
//!
//! Each line of input is a tap: a demo wallet's number, and the fare. Each line of output is what the gate does. The
//! rules of docs/gates.md are in `client::gate`. Give a spare gateway's URL too, after a comma.
//!
//! `RIDGELINE_REFUNDS` is the merchant's `ridgeline refund-service`, with a token of its own. In their place, `RIDGELINE_TILL`
//! has the gate sign refunds itself. That is a demo wallet's number, a colon, and the id of the merchant's card for that key.

use anyhow::{Context, Result, bail, ensure};
use client::gate::{Charge, Gate, GateOptions, RefundService, Till};
use protocol::{Address, Amount, Genesis, SecretKey, Transfer};
use std::io::{self, Write};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

/// Between two rounds of asking after the unsettled fares.
const PAUSE: Duration = Duration::from_secs(1);

fn main() -> Result<()> {
    let Ok([urls, genesis, state, merchant]) = <[String; 4]>::try_from(Vec::from_iter(std::env::args().skip(1))) else {
        bail!("usage: gate GATEWAY_URL[,SPARE_URL] GENESIS_FILE STATE_FOLDER MERCHANT_ADDRESS");
    };
    monitor::log_to_stderr();
    let genesis: Genesis = serde_json::from_str(&input::read_text(genesis)?)?;
    let bearer = setting("RIDGELINE_TOKEN").context("set RIDGELINE_TOKEN")?;
    let mut options = GateOptions::new(genesis.network, merchant.parse()?);
    options.reference = "gate-17".parse().map_err(anyhow::Error::msg)?;
    if let Some(url) = setting("RIDGELINE_REFUNDS") {
        let token = setting("RIDGELINE_REFUNDS_TOKEN").filter(|it| it.trim() != bearer.trim());
        let token = token.context("set RIDGELINE_REFUNDS_TOKEN to a token for the refund service alone")?;
        options.refunds = Some(RefundService::new(&url, &token)?);
    }
    if let Some(till) = setting("RIDGELINE_TILL") {
        let (wallet, card) = till.split_once(':').context("RIDGELINE_TILL must be WALLET:CARD")?;
        let under = Some(card.parse().map_err(anyhow::Error::msg)?);
        options.till = Some(Till { key: SecretKey::derived("wallet", wallet.parse()?), under });
    }
    let has_refunds = options.refunds.is_some() || options.till.is_some();
    ensure!(has_refunds, "set RIDGELINE_REFUNDS to the URL of the merchant's `ridgeline refund-service`");
    let gateways = Vec::from_iter(urls.split(','));
    let gate = Arc::new(Gate::connect(state.as_ref(), &genesis, &gateways, &bearer, options)?);

    // On a thread of its own, so that no rider waits for another's fare.
    let runtime = Arc::new(tokio::runtime::Builder::new_current_thread().build()?);
    let (asker, beside) = (gate.clone(), runtime.clone());
    thread::spawn(move || {
        loop {
            thread::sleep(PAUSE);
            let asked = beside.block_on(asker.ask_after_unsettled(|_, charge| println!("late: {charge}")));
            asked.unwrap_or_else(log);
        }
    });
    for tap in io::stdin().lines().map_while(Result::ok) {
        let (wallet, fare) = tap.split_once(' ').context("a tap is a wallet's number and a fare")?;
        // A real card signs for itself, and the gate never sees its key.
        let (card, mut barrier) = (SecretKey::derived("wallet", wallet.parse()?), io::stdout().lock());
        let (address, mut is_open) = (Address(card.public()), false);
        let (sign, open) =
            (|fare: Transfer| Ok(fare.sign(&card)), || writeln!(barrier, "open").map(|()| is_open = true));
        let tapped = runtime.block_on(gate.tap(address, Amount(fare.parse()?), sign, open));
        if is_open {
            // A fare that cannot be forgotten would open the barrier again, and then be refunded.
            tapped?;
        } else {
            // As on a full disk. The gate goes on, since it may have fares to report.
            let charge = tapped.inspect_err(|why| log(why)).unwrap_or(Charge::Refused);
            writeln!(barrier, "closed: {}", gate.advice(address, charge))?;
        }
    }
    Ok(())
}

/// Unlike `eprintln!`, it does not panic if the log's disk is full.
fn log(line: impl std::fmt::Display) {
    let _ = writeln!(io::stderr(), "{line}");
}

fn setting(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}
