//! `ridgeline history`, `lookup`, `feed` and `statement`: a merchant's questions to an archive.

use crate::accounts::Account;
use crate::archive::DatabaseArg;
use crate::gate::{Gate, GateArgs};
use crate::saving::save_new;
use crate::terminal::{Code, Terminal, grouped};
use anyhow::{Context, Result};
use archive::{
    Absence, Archive, ArchivedTransfer, Cursor, Direction, Error, Freshness, Inquiry, Line, Movement, Newest,
    PROOF_PATIENCE, Page, Witnesses, calendar, to_csv,
};
use client::{ReadToken, SavedReceipt};
use protocol::{Reference, Time, TransferId};
use serde_json::{Value, json};
use std::io::{Write, stdout};
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};
use tokio::task::spawn_blocking;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How often a feed without news checks that it lacks none.
const CHECK_INTERVAL: Duration = Duration::from_secs(10);
const UNCHECKED: &str = "the newest movement was not checked against a proven balance, since the validators did \
                         not answer, or the archive lags";
const OWN_FOLDER: &str = "name a folder for this client's own files with --state";

#[derive(clap::Args)]
struct ReaderArgs {
    #[command(flatten)]
    database: DatabaseArg,
    #[command(flatten)]
    gate: GateArgs,
}

struct Reader {
    archive: Archive,
    gate: Gate,
}

impl Reader {
    /// An archive that cannot tell is "unknown", as a shard that cannot is.
    fn run(args: ReaderArgs, terminal: &Terminal, work: impl FnOnce(&Self) -> Result<Code>) -> Result<Code> {
        let gate = Gate::open(args.gate)?;
        let archive = Archive::new(args.database.location(&gate.network), gate.network.genesis().clone());
        let reader = Self { archive: archive.with_openings(|shard| gate.network.opening(shard)), gate };
        work(&reader).or_else(|error| {
            let problem = match error.downcast_ref() {
                Some(why) if why.is_too_soon() => "behind",
                Some(Error::Gap { .. }) => "gap",
                _ => return Err(error),
            };
            terminal.warn(&error);
            let shards = archive::within(Duration::ZERO, || reader.archive.progress()).unwrap_or_default();
            let shards = shards.into_iter().filter(|it| !it.retired);
            if let Some(slowest) = shards.min_by_key(|it| it.time).filter(|it| problem == "behind" && it.is_empty) {
                terminal.warn(crate::orders::way_past_empty_shard(slowest.shard));
            }
            terminal
                .result(json!({ "outcome": "unknown", "problem": problem, "reason": error.to_string() }), "unknown");
            Ok(Code::Unknown)
        })
    }

    /// Q2: before anything is shown, so that no kill can come between.
    fn remember(&self, seen: &ReadToken) -> Result<()> {
        if *seen == ReadToken::default() {
            return Ok(());
        }
        self.gate.remember(seen, &self.gate.genesis().directory).context(OWN_FOLDER)
    }

    /// Whether the end of an answer is known to lack nothing. It is not if the validators are silent, or the archive lags.
    fn check_end(&self, newest: Option<Newest>) -> Result<bool, Error> {
        let (Some(newest), patience) = (newest, self.gate.patience.min(PROOF_PATIENCE)) else { return Ok(true) };
        // What the archive has can be read without an access key.
        let proof = self.gate.connected(async |client| newest.ask_validators(&client, patience).await);
        let Ok(Some(proven)) = proof else { return Ok(false) };
        match patiently(patience, || self.archive.check_newest(&newest, &proven)) {
            Err(why) if why.is_too_soon() => Ok(false),
            checked => checked.map(|()| true),
        }
    }

    fn patiently<T>(&self, question: impl FnMut() -> Result<T, Error>) -> Result<T, Error> {
        patiently(self.gate.patience, question)
    }
}

/// Asks again while the archive is behind, up to the timeout. That also limits the wait for its database.
pub fn patiently<T>(timeout: Duration, mut question: impl FnMut() -> Result<T, Error>) -> Result<T, Error> {
    let started = Instant::now();
    loop {
        match archive::within(timeout.saturating_sub(started.elapsed()), &mut question) {
            Err(why) if why.is_too_soon() && started.elapsed() < timeout => {
                thread::sleep(archive::pause_after(started.elapsed()))
            }
            answer => return answer,
        }
    }
}

/// List an account's debits and credits, newest first, from the archive
///
/// It includes all that this client has seen final, or says that the archive is behind.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  ridgeline history m0\n  ridgeline history m0 --reference order-1042")]
pub struct HistoryArgs {
    /// An address, or a demo account such as m0
    account: Account,
    /// Instead, the transfers to it that bear this reference, declined and expired ones too
    #[arg(long, value_name = "TEXT", value_parser = reference_to_find)]
    reference: Option<Reference>,
    /// Go on from where a page ended
    #[arg(long)]
    cursor: Option<Cursor>,
    #[arg(long, value_name = "N", default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    limit: u32,
    #[command(flatten)]
    reader: ReaderArgs,
}

fn reference_to_find(text: &str) -> Result<Reference, String> {
    if text.is_empty() {
        Err("it is empty, and transfers without one cannot be searched for".into())
    } else {
        text.parse()
    }
}

pub fn history(args: HistoryArgs, terminal: &Terminal) -> Result<Code> {
    Reader::run(args.reader, terminal, |reader| {
        let Reader { archive, gate } = reader;
        let (account, token) = (args.account.address(gate.genesis())?, gate.token()?);
        let (before, limit) = (args.cursor.unwrap_or(Cursor::END), args.limit);
        if let Some(reference) = &args.reference {
            let page = reader.patiently(|| archive.by_reference(account, reference, before, limit, &token))?;
            reader.remember(&reader.patiently(|| archive.token_of_transfers(&page.items))?)?;
            show_page(&page, true, describe_transfer, terminal)
        } else {
            let page = reader.patiently(|| archive.history(account, before, limit, &token))?;
            let is_checked = reader.check_end(page.newest)?;
            reader.remember(&reader.patiently(|| archive.token_of_movements(account, &page.items))?)?;
            show_page(&page, is_checked, describe, terminal)
        }
    })
}

/// Find a transfer of any age in the archive, and verify its receipt
///
/// It exits as `pay` would have; with 9 if there is no such transfer; and with 6 if the archive cannot tell. Without
/// --expiry, it must reach the validators to be sure that there is none.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  ridgeline lookup 3f1c…9a --receipt fare.json")]
pub struct LookupArgs {
    /// The transfer's id
    id: TransferId,
    /// The transfer's expiry. With it, "not found" means that it never was executed, and never will be
    #[arg(long, value_name = "TIME", value_parser = calendar::parse)]
    expiry: Option<Time>,
    /// Save the receipt, for `ridgeline verify`
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    #[command(flatten)]
    reader: ReaderArgs,
}

pub fn lookup(args: LookupArgs, terminal: &Terminal) -> Result<Code> {
    Reader::run(args.reader, terminal, |reader| {
        let (Reader { archive, gate }, token) = (reader, reader.gate.token()?);
        let (asked, id, started) = (archive.clone(), args.id, Instant::now());
        let find = move |absence: Absence, timeout| {
            patiently(timeout, || asked.transfer(id, absence.clone(), &token)?.map(|it| asked.receipt(&it)).transpose())
        };
        let found = match args.expiry {
            Some(expiry) => find(Absence::Expired(expiry), gate.patience),
            None => {
                let left = || gate.patience.saturating_sub(started.elapsed());
                let asking = async |client| {
                    let (find, absence, left) = (find.clone(), Absence::AsOf(Witnesses::new(client).inquire()), left());
                    spawn_blocking(move || find(absence, left)).await.expect("a look-up does not panic")
                };
                // What the archive has can be found without an access key.
                gate.connected(asking).unwrap_or_else(|why| {
                    let found = find(Absence::AsOf(Inquiry::default()), left());
                    found.inspect_err(|_| terminal.warn(format!("cannot ask the validators: {why:#}")))
                })
            }
        };
        let Some((receipt, committees)) = found? else {
            terminal.result(json!({ "found": false }), format!("not found: no shard has executed {}", args.id));
            return Ok(Code::NotFound);
        };
        gate.remember_receipt(&receipt).context(OWN_FOLDER)?;
        args.receipt.iter().try_for_each(|path| save_new(path, &SavedReceipt::whole(&receipt, &committees)))?;
        Ok(crate::receipt::show(&receipt, archive.payer_balance(&receipt)?, None, gate.genesis(), terminal))
    })
}

/// Print an account's debits and credits as they happen, until Ctrl-C
///
/// Each line starts with a cursor. Given the last one that was dealt with, it goes on with none missed or repeated.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  ridgeline feed m0 --json --cursor 1798761600123456-1-5012-3")]
pub struct FeedArgs {
    /// An address, or a demo account such as m0
    account: Account,
    /// Go on after this movement [default: from the account's first]
    #[arg(long)]
    cursor: Option<Cursor>,
    /// Start at this time
    #[arg(long, value_name = "TIME", value_parser = calendar::parse, conflicts_with = "cursor")]
    from: Option<Time>,
    /// Stop after this many
    #[arg(long, value_name = "N")]
    count: Option<u64>,
    #[command(flatten)]
    reader: ReaderArgs,
}

pub fn feed(args: FeedArgs, terminal: &Terminal) -> Result<Code> {
    Reader::run(args.reader, terminal, |reader @ Reader { archive, gate }| {
        let account = args.account.address(gate.genesis())?;
        let mut cursor = args.cursor.or(args.from.map(Cursor::before)).unwrap_or(Cursor::START);
        let (mut left, mut was_behind) = (args.count.unwrap_or(u64::MAX), None);
        let mut next_check = Instant::now();
        while left > 0 {
            let Page { items, freshness, newest, .. } =
                reader.patiently(|| archive.feed(account, cursor, left.min(1000) as u32))?;
            if was_behind.replace(freshness.is_behind()) != Some(freshness.is_behind()) {
                warn_of(freshness, terminal);
            }
            reader.remember(&reader.patiently(|| archive.token_of_movements(account, &items))?)?;
            for movement in &items {
                let (json, text) = describe(movement);
                terminal.stream(json, format!("{}  {text}", movement.cursor))?;
                (cursor, left) = (movement.cursor, left - 1);
            }
            if items.is_empty() && Instant::now() >= next_check {
                reader.check_end(newest)?;
                next_check = Instant::now() + CHECK_INTERVAL;
            } else if items.is_empty() {
                thread::sleep(POLL_INTERVAL);
            }
        }
        Ok(Code::Done)
    })
}

/// Print a day's statement as CSV, from the opening balance to the closing one
///
/// With --json, each line is an object whose keys are the columns.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  ridgeline statement m0 2027-01-31 --zone Europe/Oslo > statement.csv")]
pub struct StatementArgs {
    /// An address, or a demo account such as m0
    account: Account,
    /// YYYY-MM-DD. Of today, it covers the day so far
    day: String,
    /// Where the day runs from midnight to midnight
    #[arg(long, default_value = "UTC")]
    zone: String,
    #[command(flatten)]
    reader: ReaderArgs,
}

pub fn statement(args: StatementArgs, terminal: &Terminal) -> Result<Code> {
    let day = calendar::day(&args.day, &args.zone).map_err(anyhow::Error::msg)?;
    Reader::run(args.reader, terminal, |reader| {
        let (account, token) = (args.account.address(reader.gate.genesis())?, reader.gate.token()?);
        let mut statement = reader.patiently(|| reader.archive.statement(account, day.clone(), &token))?;
        if !reader.check_end(statement.newest())? {
            terminal.warn(UNCHECKED);
        }
        let render = if terminal.is_json() { to_json_lines } else { to_csv };
        let mut piece = reader.patiently(|| statement.next_as(render))?;
        reader.remember(statement.token())?;
        while let Some(text) = piece {
            piece = thread::scope(|scope| {
                let writing = scope.spawn(|| stdout().write_all(text.as_bytes()));
                let next = reader.patiently(|| statement.next_as(render));
                writing.join().expect("writing does not panic")?;
                anyhow::Ok(next?)
            })?;
        }
        Ok(Code::Done)
    })
}

fn to_json_lines(lines: Vec<Line>) -> String {
    lines.into_iter().map(|line| serde_json::to_string(&line).expect("a line is JSON") + "\n").collect()
}

fn show_page<T>(
    page: &Page<T>,
    is_checked: bool,
    describe: impl Fn(&T) -> (Value, String),
    terminal: &Terminal,
) -> Result<Code> {
    let (items, mut lines): (Vec<_>, Vec<_>) = page.items.iter().map(describe).unzip();
    let (Freshness { as_of, whole_since }, next) = (page.freshness, page.next.map(|cursor| cursor.to_string()));
    lines.push(next.as_ref().map_or("There are no more.".into(), |next| format!("For more, add: --cursor {next}")));
    warn_of(page.freshness, terminal);
    if !is_checked {
        terminal.warn(UNCHECKED);
    }
    let (as_of, whole_since, behind) =
        (calendar::show(as_of), whole_since.map(calendar::show), page.freshness.is_behind());
    let json = json!({
        "items": items,
        "next": next,
        "as_of": as_of,
        "whole_since": whole_since,
        "behind": behind,
        "unchecked": !is_checked,
    });
    terminal.answer(json, lines.join("\n"))
}

fn warn_of(freshness: Freshness, terminal: &Terminal) {
    if freshness.is_behind() {
        terminal.warn(format!("the archive is behind: it is complete only up to {}", calendar::show(freshness.as_of)));
    }
    if let Some(since) = freshness.whole_since {
        terminal.warn(format!("the archive has a gap: it is complete only from {}", calendar::show(since)));
    }
}

fn describe(movement: &Movement) -> (Value, String) {
    let &Movement { cursor, direction, amount, balance, .. } = movement;
    let (time, is_debit) = (calendar::show(movement.time()), direction == Direction::Debit);
    let details = movement.transfer().map_or(
        "from a block that the archive lacks".into(),
        |ArchivedTransfer { transfer, .. }| {
            let (word, other) = if is_debit { ("to  ", transfer.payee) } else { ("from", transfer.payer) };
            format!("{word} {other:.16}…  {}  {:?}", transfer.id(), transfer.reference.as_str())
        },
    );
    let change = format!("{}{}", if is_debit { '-' } else { '+' }, grouped(amount.0));
    let text = format!("{time:.19}Z {change:>9} = {:<13} {details}", grouped(balance.0));
    let transfer = movement.transfer().map(|archived| describe_transfer(archived).0);
    let (cursor, kind) = (cursor.to_string(), direction.word());
    let json = json!({ "cursor": cursor, "time": time, "kind": kind, "amount": amount, "balance": balance, "transfer": transfer });
    (json, text)
}

fn describe_transfer(ArchivedTransfer { transfer, settlement, time }: &ArchivedTransfer) -> (Value, String) {
    let (time, outcome, id) = (calendar::show(*time), settlement.outcome.word(), settlement.id);
    let text = format!("{time:.19}Z {outcome:8} {:>9} from {:.16}…  {id}", grouped(transfer.amount.0), transfer.payer);
    let json = json!({
        "outcome": outcome,
        "id": id,
        "payer": transfer.payer,
        "payee": transfer.payee,
        "amount": transfer.amount,
        "reference": transfer.reference.as_str(),
        "time": time,
    });
    (json, text)
}
