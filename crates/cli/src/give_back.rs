//! `ridgeline give-back`.

use crate::archive::DatabaseArg;
use crate::gate::{Gate, GateArgs};
use crate::terminal::{Code, Terminal, grouped};
use crate::till::{TillArgs, WithArchive};
use anyhow::{Context, Result, ensure};
use archive::Archive;
use client::gate::{Backlog, Charge, GateOptions, Setback, Settled};
use protocol::Transaction;
use serde_json::json;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout_at};

const PAUSE: Duration = Duration::from_millis(200);
const EXAMPLES: &str = "\
Examples:
  ridgeline give-back gate-state --account m0 --under CARD --till till.key";

/// Refund the fares that a stopped gate was paid, and has given no ride for
///
/// For a gate that will not run again, or cannot reach its refund service. Run it on the gate's own folder: a copy may list a
/// fare that has had its ride since. It is safe to run again, and no fare is refunded twice.
/// Of an old fare that the validators cannot settle, it asks the archive.
/// Exits with 3 if a fare needs you, and with 6 if one is still in doubt.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The gate's folder, which has `unsettled/`
    folder: PathBuf,
    #[command(flatten)]
    till: TillArgs,
    #[command(flatten)]
    database: DatabaseArg,
    #[command(flatten)]
    gate: GateArgs,
}

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    let (office, shown) = (Gate::open(args.gate)?, args.folder.display());
    let is_a_gates = ["unsettled", "receipts"].iter().all(|it| args.folder.join(it).is_dir());
    ensure!(is_a_gates, "{shown} is not a gate's folder: it has no `unsettled` or no `receipts`");
    let (till, merchant) = args.till.open(office.genesis())?;
    let options = GateOptions { till: Some(till), ..GateOptions::new(office.genesis().network, merchant) };
    let archive = args.database.existing(&office.network).map(|it| Archive::new(it, office.network.genesis().clone()));
    let (mut given, mut setbacks) = (Vec::new(), BTreeMap::new());
    let seen = Arc::<Mutex<_>>::default();
    let left = office.connected(async |client| {
        let deadline = Instant::now() + office.patience;
        let mut ledger = WithArchive::new(office.network.clone(), client, archive, args.till.old_database);
        ledger.seen = Some(seen.clone());
        let gate = client::gate::Gate::open(&args.folder, ledger, options)
            .with_context(|| format!("cannot use {shown}. If its gate runs, stop that first"))?;
        loop {
            let note = |file: &Path, ended: Result<(&Transaction, Settled), Setback>| match ended {
                Ok((fare, settled)) => {
                    setbacks.remove(file);
                    given.extend(Some((fare.id(), settled.amount)).filter(|_| settled.outcome == Charge::Refunded));
                }
                Err(why) => drop(setbacks.insert(file.to_owned(), why)),
            };
            timeout_at(deadline, gate.give_back_all(note)).await.unwrap_or(Ok(()))?;
            let left = gate.backlog()?;
            // A proof may yet come, as from validators that have just started.
            let stuck = setbacks.values().filter(|it| it.is_lasting() && **it != Setback::LongUnproven).count();
            if left.unsettled + left.unused == stuck || Instant::now() >= deadline {
                return anyhow::Ok(left);
            }
            sleep(PAUSE).await;
        }
    })??;
    office.remember(&seen.lock().expect("nothing panics under this lock"), &office.genesis().directory)?;

    given.retain(|(_, amount)| amount.0 > 0);
    let (code, outcome, advice) = match setbacks.values().find(|it| it.is_lasting()) {
        Some(Setback::Declined) => (Code::Declined, "declined", "mend that, and run this again"),
        Some(_) => (Code::Declined, "denied", "mend that, and run this again"),
        None if left == Backlog::default() => (Code::Done, "done", "nothing is left to give back"),
        None => (Code::Unknown, "unknown", "some fares are still in doubt. Run this again in two minutes"),
    };
    let mut lines = Vec::from_iter(given.iter().map(|(fare, sum)| format!("gave back {} of {fare}", grouped(sum.0))));
    lines.extend(setbacks.iter().map(|(file, why)| format!("{}: {why}", file.display())));
    lines.push(format!("{outcome}: {advice}"));
    let given = Vec::from_iter(given.iter().map(|(fare, amount)| json!({ "fare": fare, "amount": amount })));
    let setbacks = setbacks.iter().map(|(file, why)| json!({ "file": file.to_string_lossy(), "why": why.to_string() }));
    let mut result = json!({ "outcome": outcome, "given": given, "left": left, "setbacks": Vec::from_iter(setbacks) });
    if code != Code::Done {
        result["code"] = json!(if code == Code::Unknown { "timed-out" } else { outcome });
    }
    terminal.result(result, lines.join("\n"));
    Ok(code)
}
