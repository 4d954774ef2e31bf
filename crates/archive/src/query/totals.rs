//! What each day's statement would add up to, in all and by the start of the references, without its lines.

use super::statement_lines::{Cell, Columns, Layout, Line};
use super::{Archive, Cursor, Movement, Newest, Statement};
use crate::Error;
use crate::calendar::Day;
use crate::sums::Sum;
use client::ReadToken;
use protocol::{Address, Amount};
use std::collections::BTreeMap;

/// Of all days together. They are held in memory, and payers choose the references.
const MAX_PREFIXES: usize = 100_000;

/// Which references are added up apart. Both parts may be empty.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Grouping {
    /// Only those that start with this.
    pub prefix: String,
    /// They are grouped by their text up to and with its first occurrence after the prefix. Those without one go under the prefix itself.
    pub delimiter: String,
}

/// The key is None for credits whose transfers are in a gap.
type Groups = BTreeMap<Option<String>, Sum>;

impl Grouping {
    /// None if neither part is given.
    pub fn of(prefix: Option<String>, delimiter: Option<String>) -> Option<Self> {
        let is_asked = prefix.is_some() || delimiter.is_some();
        is_asked.then(|| Self { prefix: prefix.unwrap_or_default(), delimiter: delimiter.unwrap_or_default() })
    }

    fn group<'a>(&self, reference: &'a str) -> Option<&'a str> {
        let more =
            reference.strip_prefix(&self.prefix)?.find(&self.delimiter).map_or(0, |at| at + self.delimiter.len());
        Some(&reference[..self.prefix.len() + more])
    }

    fn add_up(&self, movements: &[Movement]) -> Groups {
        let mut groups = BTreeMap::<_, Sum>::new();
        for movement in movements {
            let group = movement.transfer().map(|it| self.group(it.transfer.reference.as_str()));
            if group != Some(None) {
                *groups.entry(group.flatten()).or_default() += Sum::of(movement.direction, movement.amount);
            }
        }
        groups.into_iter().map(|(group, sum)| (group.map(String::from), sum)).collect()
    }
}

const COLUMNS: Columns =
    ["day", "kind", "prefix", "debit_count", "debit", "credit_count", "credit", "opening_balance", "balance"];

struct Total {
    day: String,
    kind: &'static str,
    prefix: Option<String>,
    sum: Sum,
    /// Before it, and after.
    balances: [Option<Amount>; 2],
}

impl Total {
    fn line(&self) -> Line<'_> {
        let (Sum { debit_count, debit, credit_count, credit }, [opening, closing]) = (self.sum, self.balances);
        let [debits, debit, credits, credit] =
            [debit_count.into(), debit, credit_count.into(), credit].map(Cell::Number);
        let (day, prefix) = (Cell::Word(&self.day), self.prefix.as_deref().map_or(Cell::Empty, Cell::Text));
        [day, Cell::Word(self.kind), prefix, debits, debit, credits, credit, opening.into(), closing.into()]
    }
}

/// They are worked out in steps, none of which takes long.
pub struct Totals {
    archive: Archive,
    account: Address,
    grouping: Option<Grouping>,
    floor: ReadToken,
    /// The first that is not done, with what there is of it.
    day: Option<Day>,
    later_days: Box<dyn Iterator<Item = Day> + Send>,
    begun: Option<Statement>,
    groups: Groups,
    lines: Vec<Total>,
    /// The last movement that is counted.
    last: Cursor,
    token: ReadToken,
    newest: Option<Newest>,
}

impl Archive {
    /// Days that ended before the network began are left out, and so are those that have not begun. There must be one.
    pub fn totals(
        &self,
        account: Address,
        days: impl IntoIterator<Item = Day, IntoIter: Send + 'static>,
        grouping: Option<Grouping>,
        token: &ReadToken,
    ) -> Totals {
        let (mut later_days, mut day) = (Box::new(days.into_iter()), None);
        for next in &mut later_days {
            if day.insert(next).span.end > self.genesis.time {
                break;
            }
        }
        let (archive, floor, last) = (self.clone(), token.clone(), Cursor::START);
        let (begun, groups, lines, token, newest) = Default::default();
        Totals { archive, account, grouping, floor, day, later_days, begun, groups, lines, last, token, newest }
    }
}

impl Totals {
    /// Takes one step, and says whether it was the last. A failed call changes nothing that a later one would count twice.
    pub fn advance(&mut self) -> Result<bool, Error> {
        let Some(day) = &self.day else {
            if self.last != Cursor::START {
                self.token = self.archive.account(self.account, |account| account.token_up_to(self.last))?;
            }
            return Ok(true);
        };
        let statement = match &mut self.begun {
            Some(begun) => begun,
            None => self.begun.insert(self.archive.statement(self.account, day.span.clone(), &self.floor)?),
        };
        match &self.grouping {
            _ if statement.tally.rest.is_empty() => {}
            None => statement.skim()?,
            Some(grouping) => {
                for (group, sum) in statement.go_on(|movements| grouping.add_up(movements))?.into_iter().flatten() {
                    *self.groups.entry(group).or_default() += sum;
                }
            }
        }
        if self.lines.len() + self.groups.len() > MAX_PREFIXES {
            return Err(Error::TooManyPrefixes(MAX_PREFIXES));
        }
        if !statement.tally.rest.is_empty() {
            return Ok(false);
        }
        for (prefix, sum) in std::mem::take(&mut self.groups) {
            let kind = if prefix.is_some() { "prefix" } else { "unknown" };
            self.lines.push(Total { day: day.date.clone(), kind, prefix, sum, balances: [None; 2] });
        }
        let (kind, sum, balances) =
            (statement.last_line, statement.tally.sum, [statement.opening, statement.tally.balance]);
        self.lines.push(Total { day: day.date.clone(), kind, prefix: None, sum, balances });
        (self.last, self.newest) = (statement.tally.rest.last, Newest::of_both(self.newest, statement.newest()));
        self.day = self.later_days.next().filter(|_| statement.has_next_day);
        self.begun = None;
        Ok(false)
    }

    /// Whether its steps read lines, on as many connections as those of a large statement.
    pub fn reads_lines(&self) -> bool {
        self.grouping.is_some()
    }

    /// Q2: of all that they count, after the last step.
    pub fn token(&self) -> &ReadToken {
        &self.token
    }

    /// As a statement's.
    pub fn newest(&self) -> Option<Newest> {
        self.newest
    }

    /// After the last step: each day's prefixes, and then its whole.
    pub fn into_text(self, layout: Layout) -> String {
        layout.heading(&COLUMNS) + &layout.render(&COLUMNS, self.lines.iter().map(Total::line))
    }
}
