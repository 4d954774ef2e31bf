//! `ridgeline give-back`.

use crate::accounts::{Account, Signer};
use crate::archive::DatabaseArg;
use crate::gate::{Gate, GateArgs};
use crate::terminal::{Code, Terminal, grouped};
use anyhow::{Context, Result, ensure};
use archive::{Absence, Archive};
use client::gate::{Backlog, GateOptions, Ledger, Till, Verdict, is_past_grace};
use client::{Client, ReadToken, SavedReceipt};
use protocol::{Address, AttestedPayment, OperationId, Transaction, Verified};
use serde_json::json;
use std::cell::RefCell;
use std::path::PathBuf;
use std::time::{Duration, Instant};

const PAUSE: Duration = Duration::from_millis(200);
const ARCHIVE_PATIENCE: Duration = Duration::from_secs(3);
const EXAMPLES: &str = "\
Examples:
  ridgeline give-back gate-state --account m0 --under CARD --till till.key";

/// Give back the fares that a stopped gate was paid, and has given no ride for
///
/// For a gate that has no till of its own. Each fare is paid back once, and its card is then owed no ride. A fare that has
/// been refunded is left. Run it on the gate's own folder, since a gate knows nothing of what was given back from a copy.
/// It is safe to run again.
/// Of an old fare that the validators cannot settle, it asks the archive.
/// Exits with 3 if the till may not pay them all, and with 6 if anything is still in doubt.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The gate's folder, which has `owed/`
    folder: PathBuf,
    /// The key that signs: a key file, or a demo account such as m0. Without --under, it is the merchant's own
    #[arg(long, value_name = "KEY")]
    till: Signer,
    /// The merchant's account, which the fares were paid to
    #[arg(long, value_name = "ACCOUNT", requires = "under")]
    account: Option<Account>,
    /// The id of the merchant's card or hold for that key
    #[arg(long, value_name = "ID", requires = "account")]
    under: Option<OperationId>,
    #[command(flatten)]
    database: DatabaseArg,
    #[command(flatten)]
    gate: GateArgs,
}

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    let (office, shown) = (Gate::open(args.gate)?, args.folder.display());
    ensure!(args.folder.join("owed").is_dir(), "{shown} is not a gate's folder: it has no `owed`");
    let key = args.till.key(office.genesis())?;
    let merchant = args.account.map_or(Ok(Address(key.public())), |it| it.address(office.genesis()))?;
    let mut options = GateOptions::new(office.genesis().network, merchant);
    options.till = Some(Till { key, under: args.under });
    let (mut given, began) = (Vec::new(), Instant::now());
    let archive = args.database.existing(&office.network).map(|it| Archive::new(it, office.network.genesis().clone()));
    let trouble = RefCell::default();
    let left = office.connected(async |client| {
        let ledger = WithArchive { client, archive: archive.as_ref(), trouble: &trouble };
        let gate = client::gate::Gate::open(&args.folder, ledger, options)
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
    if let Some(why) = trouble.take().filter(|_| left.unsettled + left.unproven + left.returning > 0) {
        terminal.warn(format!("the archive could not tell: {why}"));
    }

    let mut lines = Vec::from_iter(given.iter().map(|(fare, sum)| format!("gave back {} of {fare}", grouped(sum.0))));
    let rest = [
        (left.unclaimed, "paid, and not given back yet. Look up one that has a file in `doubted`, and `refund` it"),
        (left.foreign, "paid to another account than the till's"),
        (
            left.refunded,
            "still owed a ride, and refunded or perhaps so. `refund` pays what is due of those in `refunded`",
        ),
        (left.returning, "perhaps given back. Their files are in `returning`"),
        (
            left.unsettled,
            "perhaps paid. Their files are in `unsettled`. If they stay, name an archive that has them with --database. \
             For a damaged one, see the history of the card that it is named for, `refund` what is due, and delete it",
        ),
        (
            left.unproven,
            "owed, with no file in `receipts`, or with a damaged one in `owed`. Name an archive with --database, or \
             `refund` each and delete its file from `owed`",
        ),
        (left.kept, "still owed a ride, since this network has not proved a payment"),
    ];
    lines.extend(rest.iter().filter(|(count, _)| *count > 0).map(|(count, what)| format!("{count} {what}")));
    let (code, outcome, advice) = ending(left);
    lines.push(format!("{outcome}: {advice}"));
    let given = Vec::from_iter(given.iter().map(|(fare, amount)| json!({ "fare": fare, "amount": amount })));
    let mut result = json!({ "outcome": outcome, "given": given, "left": left });
    if code != Code::Done {
        result["code"] = json!(if code == Code::Unknown { "timed-out" } else { outcome });
    }
    terminal.result(result, lines.join("\n"));
    Ok(code)
}

fn ending(left: Backlog) -> (Code, &'static str, &'static str) {
    match left {
        Backlog { is_paused: true, .. } => (
            Code::Declined,
            "declined",
            "the merchant has too little, or the till's card is closed, another's or at its limit. Mend that, and run this again",
        ),
        Backlog { unsettled: 0, unclaimed: 0, unproven: 0, returning: 0, foreign: 0, .. } => {
            (Code::Done, "done", "nothing is left that a till can give back")
        }
        Backlog { unsettled: 0, unclaimed: 0, unproven: 0, returning: 0, .. } => {
            (Code::Declined, "denied", "run this again with the merchant's --account, and a card of that as --under")
        }
        _ => (Code::Unknown, "unknown", "run this again in two minutes"),
    }
}

/// The validators, and then the archive for a receipt that they have forgotten. Its word that there is none settles nothing.
struct WithArchive<'a> {
    client: Client,
    archive: Option<&'a Archive>,
    trouble: &'a RefCell<Option<archive::Error>>,
}

impl Ledger for WithArchive<'_> {
    async fn ask(&self, fare: &Transaction) -> Option<Verdict> {
        let verdict = Ledger::ask(&self.client, fare).await;
        // A database that is down must not use up the time of fares that the validators can settle.
        let is_down = matches!(*self.trouble.borrow(), Some(archive::Error::Database(_)));
        if verdict.is_some() || is_down || !is_past_grace(fare) {
            return verdict;
        }
        let (archive, fare) = (self.archive?.clone(), fare.clone());
        let find = move || archive::within(ARCHIVE_PATIENCE, || archived_receipt(&archive, &fare));
        tokio::task::spawn_blocking(find).await.expect("a look-up does not panic").unwrap_or_else(|why| {
            self.trouble.replace(Some(why));
            None
        })
    }

    async fn can_verify(&self) -> bool {
        self.client.can_verify().await
    }

    async fn prove_paid(&self, fare: &Transaction) -> Option<Verified<AttestedPayment>> {
        self.client.prove_paid(fare).await
    }
}

fn archived_receipt(archive: &Archive, fare: &Transaction) -> Result<Option<Verdict>, archive::Error> {
    let found = archive.transfer(fare.id(), Absence::Expired(fare.expiry()), &ReadToken::default())?;
    let Some(found) = found else { return Ok(None) };
    Ok(Some(if let Some(whole) = &found.part_of {
        let (receipt, committees) = archive.operation_receipt(whole)?;
        let saved = SavedReceipt::whole(&receipt, &committees);
        Verdict::OperationReceipt(Box::new((receipt, saved)))
    } else {
        let (receipt, committees) = archive.receipt(&found)?;
        let saved = SavedReceipt::whole(&receipt, &committees);
        Verdict::Receipt(Box::new((receipt, saved)))
    }))
}
