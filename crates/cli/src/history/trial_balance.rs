//! `ridgeline trial-balance`: what the reserves have issued, and so what the bank must hold.

use super::books::{date, time_of_day, zone};
use super::{Reader, ReaderArgs};
use crate::accounts::Account;
use crate::terminal::{Code, Terminal, grouped};
use anyhow::{Context, Result, bail, ensure};
use archive::{Cutoff, Layout, calendar};
use client::ReadToken;
use protocol::{Address, Time};
use serde::Deserialize;
use serde_json::json;
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

/// A credit can be dated before its payment, if its shard's clocks are behind the payer's.
const SKEW: Duration = Duration::from_secs(3600);

/// Show what reserve accounts have issued and redeemed in a day, and what is outstanding
///
/// A payment belongs to the day on which its payer was debited, whenever its credit landed. So no money is counted twice or
/// missed. It reads the reserves' history from that day until now. It exits with 6 if the archive cannot tell yet.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  ridgeline trial-balance 2027-01-31 --reserve toll1… --zone America/Los_Angeles")]
#[command(override_usage = "ridgeline trial-balance <DAY> --reserve <ADDRESS>... [OPTIONS]")]
pub struct Args {
    /// YYYY-MM-DD. Of today, it covers the day so far
    #[arg(value_parser = date)]
    day: String,
    /// An account that holds money which is not issued. Name them all
    #[arg(long, value_name = "ADDRESS", required = true, num_args = 1.., value_delimiter = ',')]
    reserve: Vec<Account>,
    /// Where the day is reckoned
    #[arg(long, default_value = "UTC", value_parser = zone)]
    zone: String,
    /// When the business day starts there
    #[arg(long, value_name = "HH:MM", default_value = "00:00", value_parser = time_of_day)]
    day_starts: String,
    #[command(flatten)]
    reader: ReaderArgs,
}

/// The reserves' money at an instant.
#[derive(Clone, Copy, Default)]
struct Cut {
    held: i128,
    /// Paid to a reserve before then, and credited later.
    in_transit: i128,
}

struct Books {
    day: Range<Time>,
    present: Time,
    /// It has seen all that were paid before the day's end.
    payments: ReadToken,
    reserves: BTreeSet<Address>,
    /// At the day's start, and at its end.
    cuts: [Cut; 2],
    issued: i128,
    redeemed: i128,
    /// Of the lines that were read, those that show money.
    lines_with_money: u64,
}

/// Of a statement.
#[derive(Deserialize)]
struct Line {
    time: String,
    kind: String,
    debit: Option<i128>,
    credit: Option<i128>,
    balance: Option<u64>,
    counterparty: Option<Address>,
    paid_at: Option<String>,
}

impl Books {
    fn add_movement(&mut self, line: &Line) -> Result<()> {
        let time = |text| calendar::parse(text).map_err(anyhow::Error::msg);
        let lacks = || format!("the archive lacks the payment of a credit at {}. Name a whole one", line.time);
        let (other, paid_at) = line.counterparty.zip(line.paid_at.as_deref()).with_context(lacks)?;
        let (moved_at, paid_at) = (time(&line.time)?, time(paid_at)?);
        self.lines_with_money += 1;
        let (debit, credit) = (line.debit.unwrap_or(0), line.credit.unwrap_or(0));
        for (cut, at) in self.cuts.iter_mut().zip([self.day.start, self.day.end]).filter(|&(_, at)| paid_at < at) {
            *if moved_at < at { &mut cut.held } else { &mut cut.in_transit } += credit - debit;
        }
        if self.day.contains(&paid_at) && !self.reserves.contains(&other) {
            (self.issued, self.redeemed) = (self.issued + debit, self.redeemed + credit);
        }
        Ok(())
    }

    /// False if the archive does not know its balance, as after a gap.
    fn add_statement(&mut self, reserve: Address, reader: &Reader) -> Result<bool> {
        let (span, mut token) = (self.day.start - SKEW..self.present + SKEW, reader.gate.token()?);
        token.merge(&self.payments);
        let mut statement = reader.patiently(|| reader.archive.statement(reserve, span.clone(), &token))?;
        while let Some(piece) = reader.patiently(|| statement.next_as(Layout::JsonLines))? {
            for line in piece.lines() {
                let line: Line = serde_json::from_str(line)?;
                match line.kind.as_str() {
                    "debit" | "credit" => self.add_movement(&line)?,
                    "opening" => {
                        let Some(balance) = line.balance else { return Ok(false) };
                        self.add_opening(balance);
                    }
                    _ => {}
                }
            }
        }
        reader.remember(statement.token()).map(|()| true)
    }

    fn add_opening(&mut self, balance: u64) {
        self.lines_with_money += u64::from(balance > 0);
        self.cuts.iter_mut().for_each(|cut| cut.held += i128::from(balance));
    }
}

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    let days = calendar::days(&args.day, None, &args.zone, &args.day_starts).map_err(anyhow::Error::msg)?;
    let span = calendar::span_of(&days);
    Reader::run(args.reader, terminal, |reader| {
        let genesis = reader.gate.genesis();
        if span.end <= genesis.time {
            bail!("the network began later, at {}", calendar::show(genesis.time));
        }
        let reserves = args.reserve.iter().map(|it| it.address(genesis)).collect::<Result<BTreeSet<_>>>()?;
        let token = reader.gate.token()?;
        let present = reader.patiently(|| reader.archive.present(&token))?;
        ensure!(span.start < present, "that day has not begun. It is {} now", calendar::show(present));
        let Cutoff { until, is_closed, token: payments } =
            reader.patiently(|| reader.archive.cutoff(span.end, present))?;
        let (day, cuts) = (span.start.max(genesis.time)..until, Default::default());
        let mut books = Books {
            day,
            present,
            payments,
            reserves: reserves.clone(),
            cuts,
            issued: 0,
            redeemed: 0,
            lines_with_money: 0,
        };
        for reserve in reserves {
            let before = books.lines_with_money;
            if !books.add_statement(reserve, reader)? {
                // The next statement includes all that this reading has seen. If that is empty too, the balance never changed.
                let Some(read) = crate::balance::read(&reader.gate, reserve, terminal)? else {
                    return Ok(Code::Unknown);
                };
                if !books.add_statement(reserve, reader)? {
                    books.add_opening(read.balance().0);
                }
            }
            if books.lines_with_money == before {
                terminal
                    .warn(format!("the reserve {reserve} has had no money since that day began. Check its address"));
            }
        }
        show(&books, genesis.supply().0.into(), is_closed, terminal)
    })
}

fn show(books: &Books, supply: i128, is_closed: bool, terminal: &Terminal) -> Result<Code> {
    let Books { issued, redeemed, cuts: [_, Cut { held, in_transit }], .. } = *books;
    let [before, after] = books.cuts.map(|it| supply - it.held - it.in_transit);
    let figures = [
        ("outstanding_before", before),
        ("issued", issued),
        ("redeemed", redeemed),
        ("outstanding", after),
        ("in_transit", in_transit),
        ("in_reserve", held),
        ("supply", supply),
    ];
    let (outcome, code) = match (before + issued - redeemed == after, is_closed) {
        (false, _) => ("unbalanced", Code::Unwell),
        (true, true) => ("closed", Code::Done),
        (true, false) => ("so far", Code::Done),
    };
    let [from, until] = [books.day.start, books.day.end].map(calendar::show);
    let mut text = format!("{outcome}: from {from} until {until}");
    let mut json = json!({ "outcome": outcome, "from": from, "until": until });
    for (name, units) in figures {
        let shown = format!("{}{}", if units < 0 { "-" } else { "" }, grouped(units.unsigned_abs()));
        text += &format!("\n  {:<18} {shown:>26}", name.replace('_', " "));
        json[name] = serde_json::to_value(units)?;
    }
    terminal.answer(json, text).map(|_| code)
}
