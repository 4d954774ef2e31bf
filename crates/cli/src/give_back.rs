//! `ridgeline give-back`.

use crate::accounts::Signer;
use crate::gate::{Gate, GateArgs};
use crate::terminal::{Code, Terminal, grouped};
use anyhow::{Context, Result, ensure};
use client::gate::{Backlog, GateOptions};
use protocol::Address;
use serde_json::json;
use std::path::PathBuf;
use std::time::{Duration, Instant};

const PAUSE: Duration = Duration::from_millis(200);
const EXAMPLES: &str = "\
Examples:
  ridgeline give-back gate-state --till till.key";

/// Give back the fares that a stopped gate was paid, and has given no ride for
///
/// For a gate that has no till of its own. Each fare is paid back once, and its card is then owed no ride. Run it on the
/// gate's own folder, since a gate knows nothing of what was given back from a copy. It is safe to run again.
/// Exits with 3 if the till has too little, and with 6 if anything is still in doubt.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The gate's folder, which has `owed/`
    folder: PathBuf,
    /// The account that pays: a key file, or a demo account such as m0
    #[arg(long, value_name = "KEY")]
    till: Signer,
    #[command(flatten)]
    gate: GateArgs,
}

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    let (office, shown) = (Gate::open(args.gate)?, args.folder.display());
    ensure!(args.folder.join("owed").is_dir(), "{shown} is not a gate's folder: it has no `owed`");
    let till = args.till.key(office.genesis())?;
    let mut options = GateOptions::new(office.genesis().network, Address(till.public()));
    options.till = Some(till);
    let (mut given, began) = (Vec::new(), Instant::now());
    let left = office.connected(async |client| {
        let gate = client::gate::Gate::open(&args.folder, client, options)
            .with_context(|| format!("cannot use {shown}. If its gate runs, stop that first"))?;
        loop {
            let pass = gate.give_back_all(|fare, amount| given.push((fare, amount)));
            let left = match tokio::time::timeout(office.patience.saturating_sub(began.elapsed()), pass).await {
                Ok(left) => left?,
                Err(_) => gate.backlog().await?,
            };
            if ending(left).0 != Code::Unknown || began.elapsed() >= office.patience {
                return anyhow::Ok(left);
            }
            tokio::time::sleep(PAUSE).await;
        }
    })??;

    let mut lines = Vec::from_iter(given.iter().map(|(fare, sum)| format!("gave back {} of {fare}", grouped(sum.0))));
    let rest = [
        (left.unclaimed, "paid, and not given back yet. One with a file in `doubted` needs the till that signed that"),
        (left.returning, "perhaps given back. Their files are in `returning`"),
        (
            left.unsettled,
            "perhaps paid. Their files are in `unsettled`. If they stay, run the gate first, at a gateway with an archive",
        ),
        (left.kept, "still owed a ride, since this network has not proved a payment"),
    ];
    lines.extend(rest.iter().filter(|(count, _)| *count > 0).map(|(count, what)| format!("{count} {what}")));
    let (code, outcome, advice) = ending(left);
    lines.push(format!("{outcome}: {advice}"));
    let given = Vec::from_iter(given.iter().map(|(fare, amount)| json!({ "fare": fare, "amount": amount })));
    let mut result = json!({ "outcome": outcome, "given": given, "left": left });
    if code != Code::Done {
        result["code"] = json!(if left.is_paused { client::ErrorCode::Declined } else { client::ErrorCode::TimedOut });
    }
    terminal.result(result, lines.join("\n"));
    Ok(code)
}

fn ending(left: Backlog) -> (Code, &'static str, &'static str) {
    match left {
        Backlog { is_paused: true, .. } => (Code::Declined, "declined", "top the till up, and run this again"),
        Backlog { unsettled: 0, unclaimed: 0, returning: 0, .. } => {
            (Code::Done, "done", "nothing is left to give back")
        }
        _ => (Code::Unknown, "unknown", "run this again in two minutes, with the same till"),
    }
}
