//! `ridgeline reconcile` (I7).

use super::findings::Findings;
use super::kept_credits::Advanced;
use super::{Desk, DeskArgs};
use crate::accounts::{Account, Signer};
use crate::gate::Gate;
use crate::pay::earlier_network::{Earlier, SentCredit, Whose, places};
use crate::pay::{units, unsettled};
use crate::terminal::{Code, Terminal, grouped};
use anyhow::{Context, Error, Result, anyhow};
use archive::{Location, calendar};
use client::{ErrorCode, ReadToken, fresh};
use governance::Act;
use protocol::{MAX_LIFETIME, Rules, gist};
use serde_json::json;
use std::fs;
use std::path::PathBuf;

const EXAMPLES: &str = "\
Examples:
  ridgeline reconcile --owner m0
  ridgeline reconcile --owner m0 --dir new --old-database network/archive.index wages.plan receipts/*.json

Exit codes: 0 the account is reconciled, 6 something cannot be ruled out, or no proof came. It is safe to run it again.";

/// Tell the ledger what an account has paid before an upgrade or a recovery, so that it no longer answers `gap`
///
/// It moves no money. It writes the keys of the orders, refunds and payouts that the archives show from before rules 8. After
/// a recovery it also writes those of lost payments whose payees have kept the money, as far as the old archive, the --state
/// folder and your files prove them. It writes nothing while anything else may be missing.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The account's own key: a key file, or a demo account such as m0
    #[arg(long, value_name = "KEY")]
    owner: Signer,
    /// The account's address, if its key has been changed
    #[arg(long, value_name = "ADDRESS")]
    account: Option<Account>,
    /// Receipts, saved payments and payout plans from before a recovery. Each plan's lines can then not be prepared again
    files: Vec<PathBuf>,
    /// A payment whose payee has kept the money, by its idempotency key or else its reference. Give it once for each
    #[arg(long, num_args = 3, value_names = ["KEY", "ADDRESS", "UNITS"])]
    paid: Vec<String>,
    /// The same for a refund, by its fare's id and its idempotency key
    #[arg(long, num_args = 3, value_names = ["FARE", "KEY", "UNITS"])]
    refunded: Vec<String>,
    /// An archive of a network that this one continues. Give it once for each
    #[arg(long, value_name = "DATABASE")]
    old_database: Vec<Location>,
    /// Your word that what this lists as open hides no payment of the account's
    #[arg(long)]
    nothing_else: bool,
    #[command(flatten)]
    desk: DeskArgs,
}

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    let desk = Desk::open(args.desk, terminal)?;
    let (gate, (account, key)) = (&desk.gate, args.owner.open(args.account, desk.gate.genesis())?);
    let networks = Earlier::all(&gate.network)?;
    let mut found = Findings::new(account, &networks);
    if networks.len() < gate.genesis().continues.len() {
        found.open.push("this folder lacks the cut of an earlier network. Copy it to beside the genesis".into());
    }
    for paid in args.paid.chunks(3) {
        let payee = paid[1].parse::<Account>().map_err(Error::msg)?.payee(gate.genesis())?;
        found.add_named(&paid[0], payee, units(&paid[2]).map_err(Error::msg)?);
    }
    for refund in args.refunded.chunks(3) {
        let fare = refund[0].parse().map_err(|_| anyhow!("`{}` is not the id of a fare", gist(&refund[0])))?;
        found.add_refund(fare, &refund[1], units(&refund[2]).map_err(Error::msg)?);
    }
    for path in &args.files {
        found.read_file(path, |id| places::of(gate, id)).with_context(|| format!("cannot use {}", path.display()))?;
    }
    for paid in fs::read_dir(gate.paid_folder()).into_iter().flatten() {
        let signed = unsettled::load(&paid?.path())?;
        if signed.account() == account && signed.network() != gate.genesis().network {
            found.consider(signed.unsigned(), places::of(gate, signed.id()));
        }
    }
    let mut archives = Vec::new();
    if gate.genesis().rules() < Rules::KEYS {
        if gate.genesis().rules() < Rules::FINGERPRINTS && !args.nothing_else {
            found.open.extend(outwait_old_payments(gate, terminal)?);
        }
        let Some(_) = crate::balance::read(gate, account, terminal)? else { return Ok(Code::Unknown) };
        if let Err(why) = found.read_archive(&desk.archive, &gate.token()?, gate.patience) {
            found.open.push(format!("this network's archive cannot show all of the time before rules 8: {why}"));
        }
        archives.extend(desk.archive.progress().is_ok().then(|| desk.archive.clone()));
    }
    for earlier in &networks {
        let network = earlier.genesis().network;
        let read = earlier.archive_among(&args.old_database).and_then(|archive| {
            archives.push(archive.clone());
            found.read_archive(&archive, &ReadToken::default(), gate.patience)?;
            if earlier.require_reaches_tail(&archive, account).is_ok() {
                found.knows_all_counted(earlier);
            }
            earlier.require_all_before_keys(&archive, account)
        });
        // The export has the keys of all that it counts, from rules 8 on.
        if let Some(why) = read.err().filter(|_| earlier.genesis().rules() < Rules::KEYS) {
            found.open.push(format!("the network {network} began before rules 8, and {why:#}"));
        }
        if !earlier.lists_all_debts() {
            found.open.push(format!("the export of {network} does not list all that it leaves out"));
        }
    }
    let advanced = found.match_kept_credits();
    found.drop_false_refunds(&archives)?;
    if !found.open.is_empty() && !args.nothing_else {
        return show(&found, &advanced, false, terminal).map(|_| Code::Unknown);
    }
    desk.run(
        async |office| office.import(account, &key, &found.entries).await,
        |()| show(&found, &advanced, true, terminal),
    )
}

/// I7: what was signed under rules 5 has no fingerprint and leaves no row, and it can run until it expires. So the past is
/// complete only a lifetime after the switch. Waits for that if --timeout allows, and otherwise says what is open.
fn outwait_old_payments(gate: &Gate, terminal: &Terminal) -> Result<Option<String>> {
    gate.connected(async |client| {
        let unheard = |why| Some(format!("governance cannot say when the rules last changed: {why}"));
        let state = match client.governance(gate.patience).await {
            Ok(it) => it.state,
            Err(why) => return unheard(why),
        };
        if state.upgrade_under_way().is_some() {
            return Some(
                "a shard has yet to switch to the new rules. Run this again once `admin upgrade` has ended".into(),
            );
        }
        let is_switch = |acts: &Vec<Act>| acts.iter().any(|it| matches!(it, Act::Upgrade(_)));
        let switch = state.decisions().rfind(|it| it.outcome.as_ref().is_ok_and(is_switch))?;
        let end = switch.time + MAX_LIFETIME + 2 * protocol::CLOCK_TOLERANCE;
        let (left, end_shown) = (end.since(state.time()), calendar::show(end));
        if left >= gate.patience {
            return Some(format!(
                "what was signed before the upgrade can still be paid. Run this again after {end_shown}"
            ));
        }
        if !left.is_zero() {
            terminal
                .warn(format!("waiting until {end_shown}, when all that was signed before the upgrade has expired"));
        }
        fresh::governance_after(end, &client, 2 * gate.patience).await.err().and_then(unheard)
    })
}

fn show(found: &Findings, advanced: &[Advanced], is_done: bool, terminal: &Terminal) -> Result<Code> {
    let (count, mut unpaid, mut unknown) = (found.entries.len() as u64, Vec::new(), Vec::new());
    let mut text = match is_done {
        true => format!("reconciled: the ledger has the {} keys that were found", grouped(count)),
        false => format!("unknown: {} keys were found, and none is written yet", grouped(count)),
    };
    for it @ Advanced { id, legs, .. } in advanced {
        text += &match it.is_proven() {
            true => format!("\n  {id} counts as paid:"),
            false => format!("\n  {id} may have been paid, so a retry of it will be denied as `key-reused`:"),
        };
        for (SentCredit { payee, amount, .. }, whose) in legs {
            let leg = json!({ "id": id, "payee": payee, "amount": amount });
            text += &match whose {
                Whose::Its => format!("\n    {payee} has kept a credit of {amount}"),
                Whose::Unknown => {
                    unknown.push(leg);
                    format!(
                        "\n    {payee} has kept somebody's {amount}. If it says that yours is missing, pay under a new key"
                    )
                }
                Whose::Others => {
                    unpaid.push(leg);
                    format!("\n    {payee} has NOT kept its {amount}. Pay that under a new key")
                }
            };
        }
    }
    let mut json = json!({
        "outcome": if is_done { "reconciled" } else { "unknown" },
        "keys": count,
        "counted_as_paid": Vec::from_iter(advanced.iter().filter(|it| it.is_proven()).map(|it| it.id)),
        "unpaid_legs": unpaid,
        "unknown_legs": unknown,
        "open": found.open,
    });
    if !is_done {
        json["code"] = json!(ErrorCode::Gap);
        text += "\nThese are open:";
        text.extend(found.open.iter().map(|it| format!("\n  {it}")));
        text += "\nCheck them against your books. For each that is yours, add a file, --paid or --refunded. Then add \
                 --nothing-else.";
    }
    terminal.answer(json, text)
}
