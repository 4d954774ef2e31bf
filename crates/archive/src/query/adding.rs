//! Adds up an account's movements without their transfers: by the writer's runs, and one by one between those.

use super::Cursor;
use super::account::{Account, does_not_add_up};
use super::scanning::{Change, Scan};
use super::statement_pieces::Span;
use crate::Error;
use crate::sql::{Format, Value};
use crate::sums::{RUN_LENGTH, Sum};
use protocol::Amount;

/// Of both tables, in one use of the database.
const MAX_ROWS: usize = 32_768;
const MOVEMENTS_PER_QUERY: u32 = 1024;

/// The movements so far, each of which has followed from the balance before it.
#[derive(Clone, Copy)]
pub(super) struct Tally {
    /// What is still to be added.
    pub rest: Span,
    pub sum: Sum,
    /// None if the archive has never seen the account's balance change, and so does not know it.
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
        let query = format!(
            "SELECT generation, height, step, after_height, after_step, debit_count, debit, credit_count, credit, balance
             FROM sums WHERE account = $1{} AND {} ORDER BY generation, height, step LIMIT {MAX_ROWS}",
            self.coverage.and_shows("sums"), within(tally.rest)
        );
        let has_runs = self.coverage.format >= Format::ACCOUNTING;
        let runs = if has_runs { self.sql.query(&query, &self.parameters(tally.rest))? } else { Vec::new() };
        let (has_all_runs, mut budget) = (runs.len() < MAX_ROWS, MAX_ROWS);
        for mut row in runs {
            let (generation, time) = (row.number()?, tally.rest.after.time());
            let last = Cursor::at(time, [generation, row.number()?, row.number()?]);
            let after = Cursor::at(time, [generation, row.number()?, row.number()?]);
            let (debit_count, debit) = (row.number()?, row.number()?.into());
            let sum = Sum { debit_count, debit, credit_count: row.number()?, credit: row.number()?.into() };
            self.add_each(&mut tally, after, &mut budget)?;
            // Two writers' runs overlap. And if one is damaged, the movements themselves may not be.
            if tally.rest.after.position() == after.position() && sum.count() == RUN_LENGTH {
                tally.add(sum, last, Amount(row.number()?));
            }
        }
        if has_all_runs {
            let last = tally.rest.last;
            self.add_each(&mut tally, last, &mut budget)?;
        }
        Ok(tally)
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

    fn parameters(&self, span: Span) -> Vec<Value> {
        let ends = [span.after, span.last].into_iter().flat_map(|end| end.position());
        [self.address.into()].into_iter().chain(ends.map(Value::from)).collect()
    }
}

/// The condition for [`Account::parameters`]. PostgreSQL ends a walk of an index only by the first column of such a comparison.
fn within(span: Span) -> &'static str {
    if span.after.position()[0] == span.last.position()[0] {
        "generation = $2 AND $2 = $5 AND (height, step) > ($3, $4) AND (height, step) <= ($6, $7)"
    } else {
        "(generation, height, step) > ($2, $3, $4) AND (generation, height, step) <= ($5, $6, $7)"
    }
}
