//! `ridgeline payout` (P17).

use super::{Desk, DeskArgs};
use crate::accounts::{Account, Signer};
use crate::operations::{Party, span};
use crate::pay::earlier_network::Earlier;
use crate::saving::{parse, write_whole};
use crate::terminal::{Code, Terminal, grouped};
use anyhow::{Context, Error, Result, ensure};
use archive::calendar;
use clap::builder::NonEmptyStringValueParser;
use office::Spender;
use office::payout::{Line, Payout, Plan};
use protocol::{Genesis, OperationId};
use serde_json::json;
use std::cell::Cell;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

const EXAMPLES: &str = "\
Examples:
  ridgeline payout prepare wages.csv --signer m0 --plan wages.plan
  ridgeline payout run wages.csv --signer m0 --plan wages.plan";

/// Pay every line of a CSV file, each once, however often it is killed and run again
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct PayoutArgs {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Check the file, reserve its money in up to 8 holds, and write the plan. It pays nobody
    ///
    /// It refuses lines that were paid before, in any order, under the same --name.
    Prepare(Prepare),
    /// Pay the lines that are not paid yet. It exits with 3 if some never will be, since their hold is gone
    Run(Run),
}

#[derive(clap::Args)]
struct Files {
    /// CSV with the columns payee, amount and reference
    file: PathBuf,
    /// The file that ties these lines to their holds
    #[arg(long, value_name = "FILE")]
    plan: PathBuf,
}

#[derive(clap::Args)]
struct Prepare {
    #[command(flatten)]
    files: Files,
    #[command(flatten)]
    party: Party,
    /// The id of the card that signs, unless the owner does
    #[arg(long, value_name = "ID", requires = "account")]
    under: Option<OperationId>,
    /// It tells this payout from an earlier one of the same lines, such as last month's
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    name: String,
    /// Your name for this payout, which is also its --name. For 400 days, other lines under it are denied as `key-reused`
    #[arg(long, value_name = "TEXT", value_parser = NonEmptyStringValueParser::new(), conflicts_with = "name")]
    idempotency_key: Option<String>,
    /// The sum of the amounts, from your own books. A file with commas needs it if a digit follows an amount's comma
    #[arg(long, value_name = "AMOUNT", value_parser = input::whole_number)]
    total: Option<u64>,
    /// After this, anyone may release the money of the lines that are still unpaid
    #[arg(long, value_name = "TIME", value_parser = span, default_value = "24h")]
    valid_for: Duration,
    /// Only write the plan again, of a payout that was prepared and may have begun. It needs an archive
    #[arg(long)]
    recover: bool,
    /// Only check the file, and print its count of lines and their sum
    #[arg(long, conflicts_with = "recover")]
    dry_run: bool,
    #[command(flatten)]
    desk: DeskArgs,
}

#[derive(clap::Args)]
struct Run {
    #[command(flatten)]
    files: Files,
    /// The key that prepared it
    #[arg(long, value_name = "KEY")]
    signer: Signer,
    #[command(flatten)]
    desk: DeskArgs,
}

pub fn payout(args: PayoutArgs, terminal: &Terminal) -> Result<Code> {
    match args.command {
        Command::Prepare(args) => prepare(args, terminal),
        Command::Run(args) => run(args, terminal),
    }
}

fn prepare(args: Prepare, terminal: &Terminal) -> Result<Code> {
    let (desk, path) = (Desk::open(args.desk, terminal)?, &args.files.plan);
    let name = args.idempotency_key.as_ref().unwrap_or(&args.name);
    let ((payout, doubt), (account, key)) =
        (read(&args.files.file, desk.gate.genesis())?, args.party.open(desk.gate.genesis())?);
    let (count, sum) = (payout.lines().len() as u64, payout.sum());
    let checked = input::check_total(sum.0, args.total, doubt.as_ref()).map_err(Error::msg);
    checked.with_context(|| format!("cannot use {}", args.files.file.display()))?;
    let show = |outcome: &str| {
        let json = json!({ "outcome": outcome, "lines": count, "sum": sum, "hash": payout.hash(name) });
        terminal.answer(json, format!("{outcome}: {} lines, of {} in all", grouped(count), grouped(sum.0)))
    };
    if args.dry_run {
        return show("checked");
    }
    ensure!(
        !path.exists() || load(path).is_ok_and(|it| (it.account, it.hash) == (account, payout.hash(name))),
        "{} exists, and is not this payout's plan. Name a new file",
        path.display()
    );
    let (from, until) = (Spender { account, under: args.under, key: &key }, calendar::now() + args.valid_for);
    let written = load(path).ok();
    desk.run(
        async |office| match written {
            _ if args.recover => office.recover_plan(&payout, name, account).await,
            // Its holds' keys may have lapsed, or been lost in a recovery.
            Some(plan) if plan.is_for(&payout) => office.require_unused(&plan, from).await.map(|()| plan),
            _ if args.idempotency_key.is_some() => office.prepare_keyed_payout(&payout, name, from, until).await,
            _ => office.prepare_payout(&payout, name, from, until).await,
        },
        |plan| {
            let written = write_whole(path, 0o644, |file| Ok(serde_json::to_writer_pretty(file, &plan)?));
            written.context("the money is reserved, so run this again").and_then(|()| show("prepared"))
        },
    )
}

fn run(args: Run, terminal: &Terminal) -> Result<Code> {
    let (desk, plan) = (Desk::open(args.desk, terminal)?, load(&args.files.plan)?);
    // The plan has the hash of the lines whose total was checked.
    let ((payout, _), key) = (read(&args.files.file, desk.gate.genesis())?, args.signer.key(desk.gate.genesis())?);
    let (count, paid) = (payout.lines().len() as u64, Cell::new(0));
    let progress = |more: usize| {
        paid.set(paid.get() + more as u64);
        terminal.progress("paying", paid.get(), count);
    };
    let show = |unpaid: Vec<&Line>| {
        let mut text =
            format!("{} of {} lines are paid, by this run or an earlier one", grouped(paid.get()), grouped(count));
        if !unpaid.is_empty() {
            text += ". The holds of these are gone, so put them in a new file:";
            text.extend(
                unpaid.iter().map(|Line { number, leg }| format!("\n  line {number}: {} to {}", leg.amount, leg.payee)),
            );
        }
        let (outcome, code) = if unpaid.is_empty() { ("paid", Code::Done) } else { ("incomplete", Code::Declined) };
        let unpaid = Vec::from_iter(unpaid.iter().map(|line| line.number));
        terminal
            .result(json!({ "outcome": outcome, "lines": count, "paid": paid.get(), "unpaid_lines": unpaid }), text);
        Ok(code)
    };
    let loss = Earlier::all(&desk.gate.network)?.first().and_then(|it| it.loss(plan.account));
    desk.run(
        async |office| match (office.run_payout(&payout, &plan, &key, progress).await, loss) {
            (Err(why), Some(loss)) => loss.resolve(why, &payout, &plan),
            (ended, _) => ended,
        },
        show,
    )
}

fn read(path: &Path, genesis: &Genesis) -> Result<(Payout, Option<input::Doubt>)> {
    let address = |cell: &str| cell.parse::<Account>()?.payee(genesis);
    let read =
        || Payout::read(File::open(path)?, |cell| address(cell).map_err(|why| why.to_string())).map_err(Error::msg);
    read().with_context(|| format!("cannot use {}", path.display()))
}

fn load(path: &Path) -> Result<Plan> {
    let plan = fs::read(path).map_err(Error::from).and_then(|json| parse(&json));
    plan.with_context(|| format!("cannot use the plan {}, which `payout prepare` writes", path.display()))
}
