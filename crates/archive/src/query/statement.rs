//! A day's movements as CSV, between its opening and its closing balance.
//!
//! Each line is checked against the one before: the balances are those of the certified state, so a statement that
//! reaches its last line has reconciled, and one that lacked or repeated a movement would not reach it.

use super::account::{Account, Walk};
use super::{Archive, BEHIND_AFTER, CLOSES_AFTER, Cursor, Direction, Movement, Origin};
use crate::{Error, calendar};
use client::ReadToken;
use protocol::{Address, Amount, Time};
use std::fmt::Write;
use std::ops::Range;

const HEADING: &str = "time,kind,debit,credit,balance,counterparty,reference,transfer,paid_at\r\n";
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
}

impl Archive {
    /// Of a day that is not over, it covers as much as the archive has, and all that the token has seen.
    pub fn statement(&self, address: Address, day: Range<Time>, token: &ReadToken) -> Result<Statement, Error> {
        self.account(address, |account| {
            account.require(token)?;
            let (owner, now) = (account.owner(), calendar::now());
            let is_over = owner.time.min(now) >= day.end + CLOSES_AFTER;
            owner.require(is_over || (now < day.end && now.since(owner.time) <= BEHIND_AFTER))?;
            // Until the steady clock is there too, clocks that go back could still date a movement in this day (M3).
            let is_closed = is_over && owner.passed >= day.end + CLOSES_AFTER;
            let end = if is_over { day.end } else { Time(owner.time.0 + 1).min(day.end) };
            let start = day.start.min(end);
            Ok(Statement {
                archive: self.clone(),
                account: address,
                start,
                end,
                last_line: if is_closed { "closing" } else { "so far" },
                cursor: account.last_before(start)?,
                last: account.last_before(if is_over { end } else { Time::NEVER })?,
                begun: false,
                balance: opening_balance(account, start..end)?,
                debits: 0,
                credits: 0,
                ended: false,
                token: ReadToken::default(),
            })
        })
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

    /// None after the last. A failed call changes nothing, so one that fails as behind can be made again.
    pub fn next_piece(&mut self) -> Result<Option<String>, Error> {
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
                    let (account, time) = (self.account, calendar::show(movement.time()));
                    return Err(Error::Damaged(format!("the movements of {account} do not add up at {time}")));
                }
            }
            account.token_of(&movements).map(|token| (movements, token))
        })?;
        self.token.merge(&token);

        let mut text = String::new();
        let known = |balance: Option<Amount>| balance.map(|balance| balance.to_string()).unwrap_or_default();
        if !std::mem::replace(&mut self.begun, true) {
            text = format!("{HEADING}{},opening,,,{},,,,\r\n", calendar::show(self.start), known(self.balance));
        }
        movements.iter().for_each(|movement| self.list(movement, &mut text));
        if movements.len() < LINES_PER_PIECE as usize {
            let Self { last_line, debits, credits, .. } = self;
            let (time, balance) = (calendar::show(self.end), known(self.balance));
            let _ = write!(text, "{time},{last_line},{debits},{credits},{balance},,,,\r\n");
            self.ended = true;
        }
        Ok(Some(text))
    }

    fn list(&mut self, movement: &Movement, text: &mut String) {
        let Movement { direction, amount, balance, .. } = *movement;
        (self.cursor, self.balance) = (movement.cursor, Some(balance));
        let (total, amounts) = match direction {
            Direction::Debit => (&mut self.debits, format!("{amount},")),
            Direction::Credit => (&mut self.credits, format!(",{amount}")),
        };
        *total += u128::from(amount.0);
        let details = movement.transfer().map_or(",,,".into(), |archived| {
            let transfer = &archived.transfer;
            let other = if direction == Direction::Debit { transfer.payee } else { transfer.payer };
            let (reference, paid_at) = (cell(transfer.reference.as_str()), calendar::show(archived.time));
            format!("{other},{reference},{},{paid_at}", archived.settlement.id)
        });
        let _ =
            write!(text, "{},{},{amounts},{balance},{details}\r\n", calendar::show(movement.time()), direction.word());
    }
}

/// The payer chooses the reference, and must not get to choose a formula in the payee's spreadsheet. In many countries
/// that begins a new cell at each semicolon, whatever quotes stand around it.
fn cell(text: &str) -> String {
    let is_risky = text.trim_start().starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠', '\'']);
    let printable = text.replace(char::is_control, "\u{fffd}").replace('"', "\"\"").replace(';', ";'");
    format!("\"{}{printable}\"", if is_risky { "'" } else { "" })
}
