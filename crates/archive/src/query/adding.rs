//! Adds up an account's movements without their transfers: by the writer's runs, and one by one between those.

use super::Cursor;
use super::account::{Account, does_not_add_up};
use super::scanning::{Change, Scan};
use super::statement_pieces::Span;
use crate::Error;
use crate::index::keys::{Parts, Table, after, key};
use crate::sums::{Run, Sum};
use protocol::{Address, Amount, codec};

/// Of runs and of movements, in one question.
const MAX_ROWS: usize = 32_768;
const MOVEMENTS_PER_QUERY: u32 = 1024;

/// The movements so far, each of which has followed from the balance before it.
#[derive(Clone, Copy)]
pub(super) struct Tally {
    /// What is still to be added.
    pub rest: Span,
    pub sum: Sum,
    /// None if the archive does not know it, as after a gap.
    pub balance: Option<Amount>,
}

impl Tally {
    /// Says whether these movements, which end with `last`, lead to that balance. If not, it stays as it was.
    pub fn add(&mut self, sum: Sum, last: Cursor, balance: Amount) -> bool {
        let follows = self.balance.is_some_and(|before| sum.leads(before, balance));
        if follows {
            (self.rest.after, self.balance) = (last, Some(balance));
            self.sum += sum;
        }
        follows
    }
}

impl Account<'_> {
    /// Adds some of the rest, or all of it.
    pub fn add_up(&mut self, mut tally: Tally) -> Result<Tally, Error> {
        let runs = self.runs(tally.rest, MAX_ROWS)?;
        let (has_all_runs, mut budget) = (runs.len() < MAX_ROWS, MAX_ROWS);
        for (Span { after, last }, run) in runs {
            if after.position() >= self.first_position() {
                self.add_each(&mut tally, after, &mut budget)?;
            }
            if let Some(run) = run.filter(|_| tally.rest.after.position() == after.position()) {
                tally.add(run.sum, last, run.balance);
            }
        }
        if has_all_runs {
            let last = tally.rest.last;
            self.add_each(&mut tally, last, &mut budget)?;
        }
        Ok(tally)
    }

    /// The first that end within the span. Each has its sums, unless no answer may show its block.
    pub fn runs(&self, within: Span, most: usize) -> Result<Vec<(Span, Option<Run>)>, Error> {
        let bound = |end: Cursor| after(key![Table::Sums, self.address, end.position()]);
        let read = |(key, value)| {
            let (mut parts, run) = (Parts::of_table(key)?.skip(size_of::<Address>())?, codec::decode::<Run>(value)?);
            let [last, after] = [parts.numbers()?, run.after].map(|it| Cursor::at(within.after.time(), it));
            Ok((Span { after, last }, self.shows(parts.shard()?, last.position()).then_some(run)))
        };
        self.view.scan(vec![bound(within.after)..bound(within.last)], false, most as u32)?.iter().map(read).collect()
    }

    fn add_each(&mut self, tally: &mut Tally, last: Cursor, budget: &mut usize) -> Result<(), Error> {
        while *budget > 0 && tally.rest.after.position() < last.position() {
            let changes = self.changes(Scan::from(tally.rest.after.next(), MOVEMENTS_PER_QUERY).until(last))?;
            let mut add = |it: &Change| tally.add(Sum::of(it.direction, it.amount), it.cursor, it.balance);
            if changes.is_empty() || !changes.iter().all(&mut add) {
                return Err(does_not_add_up(self.address, tally.rest.after.time()));
            }
            *budget = budget.saturating_sub(changes.len());
        }
        Ok(())
    }
}
