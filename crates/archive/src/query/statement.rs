//! A day's movements, between its opening and its closing balance.
//!
//! Each line is checked against the one before: the balances are those of the certified state, so a statement that
//! reaches its last line has reconciled, and one that lacked or repeated a movement would not reach it.

use super::account::{Account, Walk};
use super::{Archive, BEHIND_AFTER, CLOSES_AFTER, Cursor, Direction, Line, Movement, Newest, Origin, to_csv};
use crate::{Error, calendar};
use client::ReadToken;
use protocol::{Address, Amount, Time};
use std::ops::Range;
use std::time::Duration;

/// Tomorrow has begun in some zone, and a clerk may wait for it. A later day is a slip.
const MAX_AHEAD: Duration = Duration::from_secs(86_400);
const LINES_PER_PIECE: u32 = 4096;

/// It is read a piece at a time, since a large merchant's day does not fit in memory.
#[derive(Clone)]
pub struct Statement {
    archive: Archive,
    account: Address,
    start: Time,
    /// The day's end, or as much of it as there is so far.
    end: Time,
    last_line: &'static str,
    /// The movements after the first of these are still to be listed, up to and with the second.
    cursor: Cursor,
    last: Cursor,
    begun: bool,
    /// None if the archive has never seen the account's balance change, and so does not know it.
    balance: Option<Amount>,
    debits: u128,
    credits: u128,
    ended: bool,
    token: ReadToken,
    newest: Option<Newest>,
}

impl Archive {
    /// Of a day that is not over, it covers as much as the archive has, and all that the token has seen.
    pub fn statement(&self, address: Address, day: Range<Time>, token: &ReadToken) -> Result<Statement, Error> {
        self.account(address, |account| {
            self.require_day(&day)?;
            account.require(token)?;
            let (owner, now) = (account.owner(), calendar::now());
            let is_over = owner.time.min(now) >= day.end + CLOSES_AFTER;
            owner.require(is_over || (now < day.end && now.since(owner.time) <= BEHIND_AFTER))?;
            // Until the steady clock is there too, clocks that go back could still date a movement in this day (M3).
            let is_closed = is_over && owner.passed >= day.end + CLOSES_AFTER;
            let end = if is_over { day.end } else { Time(owner.time.0 + 1).min(day.end) };
            let start = day.start.min(end);
            let last = account.last_before(if is_over { end } else { Time::NEVER })?;
            Ok(Statement {
                archive: self.clone(),
                account: address,
                start,
                end,
                last_line: if is_closed { "closing" } else { "so far" },
                cursor: account.last_before(start)?,
                last,
                newest: account.page(Walk::After(last), 1)?.1,
                begun: false,
                balance: opening_balance(account, start..end)?,
                debits: 0,
                credits: 0,
                ended: false,
                token: ReadToken::default(),
            })
        })
    }

    fn require_day(&self, day: &Range<Time>) -> Result<(), Error> {
        let (began, now) = (self.genesis.time, calendar::now());
        if day.end <= began {
            return Err(Error::NoSuchDay(format!("the network began later, at {}", calendar::show(began))));
        }
        if day.start > now + MAX_AHEAD {
            return Err(Error::NoSuchDay(format!("it has not come yet. It is {} now", calendar::show(now))));
        }
        Ok(())
    }
}

/// From the nearest movement on either side that no gap lies before.
fn opening_balance(account: &mut Account, span: Range<Time>) -> Result<Option<Amount>, Error> {
    let start = Cursor::before(span.start);
    let (before, after) = (account.movements(Walk::Before(start), 1)?, account.movements(Walk::After(start), 1)?);
    let whole = |span| account.coverage.require_whole(span, |shard| account.was_in(shard));
    whole(span.clone())?;
    let before = before.first().filter(|last| whole(last.time()..span.start).is_ok());
    // A new owner's clocks may have dated it earlier than it was. Then any later gap may lie before it.
    let latest = |first: &Movement| if first.time() < span.start { Time::NEVER } else { first.time() };
    let after = after.first().filter(|first| whole(span.start..latest(first)).is_ok());
    Ok(before.map(|last| last.balance).or(after.map(Movement::balance_before)))
}

impl Statement {
    /// Q2: of the pieces so far.
    pub fn token(&self) -> &ReadToken {
        &self.token
    }

    /// If no movement follows the statement's last: what [`Archive::check_newest`] has yet to check.
    pub fn newest(&self) -> Option<Newest> {
        self.newest
    }

    /// The next lines, as CSV.
    pub fn next_piece(&mut self) -> Result<Option<String>, Error> {
        Ok(self.next_lines()?.as_deref().map(to_csv))
    }

    /// None after the last. A failed call changes nothing, so one that fails as behind can be made again.
    pub fn next_lines(&mut self) -> Result<Option<Vec<Line>>, Error> {
        if self.ended {
            return Ok(None);
        }
        let (movements, token) = self.archive.account(self.account, |account| {
            let mut movements = account.movements(Walk::After(self.cursor), LINES_PER_PIECE)?;
            movements.retain(|movement| movement.cursor.position() <= self.last.position());
            // The database may have been replaced since the statement began, by one that has less.
            account.coverage.require_whole(self.start..self.end, |shard| account.was_in(shard))?;
            let reached = movements.last().map_or(self.cursor, |last| last.cursor);
            if movements.len() < LINES_PER_PIECE as usize && reached.position() < self.last.position() {
                let owner = account.owner();
                return Err(Error::Behind { shard: owner.shard, time: owner.time });
            }
            let mut balance = self.balance;
            for movement in &movements {
                if let Origin::Awaited(shard) = movement.origin {
                    account.coverage.of(shard).require(false)?;
                }
                if balance.replace(movement.balance) != Some(movement.balance_before()) {
                    return Err(account.does_not_add_up(movement));
                }
            }
            account.token_of(&movements).map(|token| (movements, token))
        })?;
        self.token.merge(&token);

        let mut lines = Vec::new();
        if !std::mem::replace(&mut self.begun, true) {
            lines.push(Line::opening(self.start, self.balance));
        }
        for movement in &movements {
            (self.cursor, self.balance) = (movement.cursor, Some(movement.balance));
            let total = if movement.direction == Direction::Debit { &mut self.debits } else { &mut self.credits };
            *total += u128::from(movement.amount.0);
            lines.push(Line::of(movement));
        }
        if movements.len() < LINES_PER_PIECE as usize {
            lines.push(Line::last(self.end, self.last_line, self.debits, self.credits, self.balance));
            self.ended = true;
        }
        Ok(Some(lines))
    }
}
