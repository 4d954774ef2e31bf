//! `ridgeline history`, `lookup` and `feed`: a merchant's questions to an archive.

mod books;
mod events;
mod remote;
mod shown;
mod source;
pub mod trial_balance;

pub use archive::patiently;
pub use books::{StatementArgs, TotalsArgs, statement, totals};
pub use events::{EventsArgs, events};

pub use source::code_of;

use crate::accounts::Account;
use crate::saving::save_new;
use crate::terminal::{Code, Terminal};
use anyhow::{Context, Result};
use archive::{Absence, ArchivedOperation, Cursor, Direction, Inquiry, Witnesses, calendar};
use client::{ErrorCode, SavedReceipt};
use protocol::{Reference, Time, TransferId};
use serde_json::json;
use source::{LARGEST_PAGE, OWN_FOLDER, Reader, ReaderArgs, Source, SourceArgs};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};
use tokio::task::spawn_blocking;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// List an account's debits and credits, newest first, from the archive
///
/// It includes all that this client has seen final. It exits with 6 if the list may lack something: the archive is behind
/// or has a gap there, or the validators have not confirmed its newest movement.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  ridgeline history m0\n  ridgeline history m0 --reference order-1042")]
pub struct HistoryArgs {
    /// An address, or a demo account such as m0
    account: Account,
    /// Instead, the transfers to it that bear this reference, declined and expired ones too
    #[arg(long, value_name = "TEXT", value_parser = reference_to_find)]
    reference: Option<Reference>,
    /// With --reference, the transfers from it
    #[arg(long, requires = "reference")]
    outgoing: bool,
    /// Go on from where a page ended
    #[arg(long)]
    cursor: Option<Cursor>,
    /// A gateway gives at most 1,000 at a time
    #[arg(long, value_name = "N", default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    limit: u32,
    #[command(flatten)]
    source: SourceArgs,
}

fn reference_to_find(text: &str) -> Result<Reference, String> {
    if text.is_empty() {
        Err("it is empty, and transfers without one cannot be searched for".into())
    } else {
        text.parse()
    }
}

pub fn history(args: HistoryArgs, terminal: &Terminal) -> Result<Code> {
    let (before, limit) = (args.cursor.unwrap_or(Cursor::END), args.limit);
    Source::run(args.source, args.account, terminal, |source, account| {
        let Some(reference) = &args.reference else {
            return source.current(|| source.history(account, before, limit))?.show(source.opened(), terminal);
        };
        let side = if args.outgoing { Direction::Debit } else { Direction::Credit };
        let mut page = source.current(|| source.search((account, side), reference, before, limit))?;
        page.items.iter_mut().for_each(|it| it.is_outgoing = args.outgoing);
        page.show(source.opened(), terminal)
    })
}

/// Find a transfer or an operation of any age in the archive, and verify its receipt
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
        let (Reader { archive, gate, .. }, token) = (reader, reader.gate.token()?);
        let (asked, id, started) = (archive.clone(), args.id, Instant::now());
        let find = move |absence: Absence, timeout| patiently(timeout, || asked.transfer(id, absence.clone(), &token));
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
        let Some(found) = found? else {
            terminal.result(
                json!({ "found": false, "code": ErrorCode::NotFound }),
                format!("not found: no shard has executed {}", args.id),
            );
            return Ok(Code::NotFound);
        };
        if let Some(whole) = &found.part_of {
            return show_operation(reader, whole, args.receipt.as_deref(), terminal);
        }
        let (receipt, committees) = reader.patiently(|| archive.receipt(&found))?;
        gate.remember_receipt(&receipt).context(OWN_FOLDER)?;
        args.receipt.iter().try_for_each(|path| save_new(path, &SavedReceipt::whole(&receipt, &committees)))?;
        Ok(crate::receipt::show(&receipt, archive.payer_balance(&receipt)?, None, gate.genesis(), terminal))
    })
}

fn show_operation(
    reader: &Reader,
    archived: &ArchivedOperation,
    file: Option<&Path>,
    terminal: &Terminal,
) -> Result<Code> {
    let (receipt, committees) = reader.patiently(|| reader.archive.operation_receipt(archived))?;
    reader.gate.remember_receipt(&receipt).context(OWN_FOLDER)?;
    reader.remember(&reader.patiently(|| reader.archive.token_of_operations([archived]))?)?;
    file.iter().try_for_each(|path| save_new(path, &SavedReceipt::whole(&receipt, &committees)))?;
    Ok(crate::receipt::show(&receipt, None, None, reader.gate.genesis(), terminal))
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
    /// Stop after this many. It then exits with 6 if a gap in the archive may have hidden some
    #[arg(long, value_name = "N")]
    count: Option<u64>,
    #[command(flatten)]
    source: SourceArgs,
}

pub fn feed(args: FeedArgs, terminal: &Terminal) -> Result<Code> {
    Source::run(args.source, args.account, terminal, |source, account| {
        let mut cursor = args.cursor.or(args.from.map(Cursor::before)).unwrap_or(Cursor::START);
        let (mut left, mut warned_of) = (args.count.unwrap_or(u64::MAX), None);
        let (mut next_check, mut has_passed_a_gap) = (Instant::now(), false);
        while left > 0 {
            let limit = left.min(LARGEST_PAGE.into()) as u32;
            let page = source::outlasting_lag(terminal, || source.feed(account, cursor, limit, &mut next_check))?;
            has_passed_a_gap |= page.has_gap_after(cursor, source.opened())?;
            let state = (page.behind, page.whole_since.clone());
            if warned_of.replace(state.clone()) != Some(state) {
                page.warn(terminal);
            }
            for movement in &page.items {
                terminal.stream(movement, format!("{}  {movement}", movement.cursor))?;
                (cursor, left) = (movement.cursor.parse().map_err(anyhow::Error::msg)?, left.saturating_sub(1));
            }
            if page.items.is_empty() {
                thread::sleep(POLL_INTERVAL);
            }
        }
        Ok(if has_passed_a_gap { Code::Unknown } else { Code::Done })
    })
}
