//! `ridgeline statement` and `totals`: an accountant's questions to an archive.

use super::remote::Query;
use super::shown::{verdict, warn_of_start};
use super::{Reader, Source, SourceArgs};
use crate::accounts::Account;
use crate::terminal::{Code, Terminal};
use anyhow::Result;
use archive::calendar::{self, Day};
use archive::{Grouping, Layout};
use std::io::{Write, stdout};
use std::thread;

#[derive(clap::Args)]
struct Period {
    /// YYYY-MM-DD. Of today, it covers the day so far
    #[arg(value_parser = date)]
    day: String,
    /// Go on up to and with this day
    #[arg(long, value_name = "DAY", value_parser = date)]
    last_day: Option<String>,
    /// Where the days are reckoned
    #[arg(long, default_value = "UTC", value_parser = zone)]
    zone: String,
    /// When the business day starts there. It is named by the date on which it starts
    #[arg(long, value_name = "HH:MM", default_value = "00:00", value_parser = time_of_day)]
    day_starts: String,
    /// If the archive is behind, end with `so far` at its last block. Use it for the last day of a network that has stopped
    #[arg(long)]
    so_far: bool,
}

const ANY_DATE: &str = "2000-01-01";

pub(super) fn date(text: &str) -> Result<String, String> {
    calendar::day(text, "UTC").map(|_| text.into())
}

pub(super) fn zone(text: &str) -> Result<String, String> {
    calendar::day(ANY_DATE, text).map(|_| text.into())
}

pub(super) fn time_of_day(text: &str) -> Result<String, String> {
    calendar::days(ANY_DATE, None, "UTC", text).map(|_| text.into())
}

impl Period {
    fn days(&self) -> Result<Vec<Day>> {
        calendar::days(&self.day, self.last_day.as_deref(), &self.zone, &self.day_starts).map_err(anyhow::Error::msg)
    }

    fn into_query(self, terminal: &Terminal) -> Query {
        let format = terminal.is_json().then(|| "jsonl".into());
        vec![
            ("last_day", self.last_day),
            ("zone", Some(self.zone)),
            ("day_starts", Some(self.day_starts)),
            ("format", format),
            ("so_far", self.so_far.then(|| "true".into())),
        ]
    }
}

fn layout(terminal: &Terminal) -> Layout {
    if terminal.is_json() { Layout::JsonLines } else { Layout::Csv }
}

fn check_start(reader: &Reader, days: &[calendar::Day], terminal: &Terminal) {
    if let Some(opened) = reader.archive.continued_after(calendar::span_of(days).start) {
        warn_of_start(&calendar::show(opened), terminal);
    }
}

/// Print the statement of a day or several as CSV, from the opening balance to the closing one
///
/// With --json, each line is an object whose keys are the columns. It exits with 1 if it is broken off, and with 6 if the
/// validators have not confirmed its end within --timeout.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  ridgeline statement m0 2027-01-31 --zone Europe/Oslo > statement.csv\n  \
    ridgeline statement toll1… 2027-01-01 --last-day 2027-01-31 --day-starts 04:00 --gateway https://pay.example")]
pub struct StatementArgs {
    /// An address, or a demo account such as m0
    account: Account,
    #[command(flatten)]
    period: Period,
    #[command(flatten)]
    source: SourceArgs,
}

pub fn statement(args: StatementArgs, terminal: &Terminal) -> Result<Code> {
    let (days, layout) = (args.period.days()?, layout(terminal));
    Source::run(args.source, args.account, terminal, |source, account| {
        let reader = match source {
            Source::Database(reader) => reader,
            Source::Gateway(remote) => {
                let path = format!("statements/{}", days[0].date);
                return remote.download(account, &path, args.period.into_query(terminal), terminal);
            }
        };
        check_start(reader, &days, terminal);
        let (archive, token) = (reader.archive.clone().accepting_lag(args.period.so_far), reader.gate.token()?);
        let mut statement = reader.patiently(|| archive.statement(account, calendar::span_of(&days), &token))?;
        let unchecked = reader.check_end(statement.newest(), reader.time_left())?;
        let mut piece = reader.patiently(|| statement.next_as(layout))?;
        reader.remember(statement.token())?;
        while let Some(text) = piece {
            piece = thread::scope(|scope| {
                let writing = scope.spawn(|| stdout().write_all(text.as_bytes()));
                let next = reader.patiently(|| statement.next_as(layout));
                writing.join().expect("writing does not panic")?;
                anyhow::Ok(next?)
            })?;
        }
        Ok(verdict(unchecked, terminal))
    })
}

/// Print each day's totals as CSV, without the lines, and by the start of the references
///
/// With --json, each line is an object whose keys are the columns.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  ridgeline totals m0 2027-01-01 --last-day 2027-01-31 --day-starts 04:00\n  \
    ridgeline totals m0 2027-01-31 --prefix bus/ --delimiter /     a line for each of bus/4/, bus/31/ and so on")]
pub struct TotalsArgs {
    /// An address, or a demo account such as m0
    account: Account,
    #[command(flatten)]
    period: Period,
    /// Also add up the movements whose references start with this. That takes as long as the statement would
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    prefix: Option<String>,
    /// Group those by their text up to the first of this after the prefix
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    delimiter: Option<String>,
    #[command(flatten)]
    source: SourceArgs,
}

pub fn totals(args: TotalsArgs, terminal: &Terminal) -> Result<Code> {
    let days = args.period.days()?;
    Source::run(args.source, args.account, terminal, |source, account| match source {
        Source::Gateway(remote) => {
            let mut query = args.period.into_query(terminal);
            query.extend([("prefix", args.prefix), ("delimiter", args.delimiter)]);
            remote.download(account, &format!("totals/{}", days[0].date), query, terminal)
        }
        Source::Database(reader) => {
            check_start(reader, &days, terminal);
            let grouping = Grouping::of(args.prefix, args.delimiter);
            let archive = reader.archive.clone().accepting_lag(args.period.so_far);
            let mut totals = archive.totals(account, days, grouping, &reader.gate.token()?);
            while !reader.patiently(|| totals.advance())? {}
            let unchecked = reader.check_end(totals.newest(), reader.time_left())?;
            reader.remember(totals.token())?;
            stdout().write_all(totals.into_text(layout(terminal)).as_bytes())?;
            Ok(verdict(unchecked, terminal))
        }
    })
}
