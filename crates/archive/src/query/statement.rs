//! A day's movements, between its opening and its closing balance.
//!
//! Each line is checked against the one before: the balances are those of the certified state, so a statement that
//! reaches its last line has reconciled, and one that lacked or repeated a movement would not reach it.

use super::account::{Account, Walk};
use super::statement_pieces::{PIECES_AT_ONCE, Piece, Render, Span};
use super::{Archive, BEHIND_AFTER, CLOSES_AFTER, Cursor, Line, Movement, Newest, to_csv};
use crate::{Error, calendar};
use client::ReadToken;
use protocol::{Address, Amount, Time};
use std::ops::Range;
use std::time::Duration;

/// Tomorrow has begun in some zone, and a clerk may wait for it. A later day is a slip.
const MAX_AHEAD: Duration = Duration::from_secs(86_400);

/// It is read a piece at a time, since a large merchant's day does not fit in memory.
pub struct Statement {
    archive: Archive,
    account: Address,
    start: Time,
    /// The day's end, or as much of it as there is so far.
    end: Time,
    last_line: &'static str,
    /// What is still to be listed.
    rest: Span,
    /// The pieces that it will begin with if all goes well.
    planned: Vec<Span>,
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
                rest: Span { after: account.last_before(start)?, last },
                newest: account.page(Walk::After(last), 1)?.1,
                planned: Vec::new(),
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
    /// Q2: of all its lines, as soon as the first piece is read.
    pub fn token(&self) -> &ReadToken {
        &self.token
    }

    /// If no movement follows the statement's last: what [`Archive::check_newest`] has yet to check.
    pub fn newest(&self) -> Option<Newest> {
        self.newest
    }

    /// The next lines, as CSV.
    pub fn next_piece(&mut self) -> Result<Option<String>, Error> {
        self.next_as(to_csv)
    }

    /// None after the last. A failed call changes nothing, so one that fails as behind can be made again.
    pub fn next_as(&mut self, render: Render) -> Result<Option<String>, Error> {
        if self.ended {
            return Ok(None);
        }
        let mut text = if self.begun { self.go_on(render) } else { self.begin(render) }?;
        if self.rest.is_empty() {
            text += &render(vec![Line::last(self.end, self.last_line, self.debits, self.credits, self.balance)]);
            self.ended = true;
        }
        Ok(Some(text))
    }

    /// Whether its last line has been given.
    pub fn has_ended(&self) -> bool {
        self.ended
    }

    fn begin(&mut self, render: Render) -> Result<String, Error> {
        let (movements, token) =
            self.archive.account(self.account, |it| it.read_first_piece(self.rest, self.start..self.end))?;
        let text = render(vec![Line::opening(self.start, self.balance)]) + &self.join(Piece::of(&movements, render))?;
        (self.token, self.begun) = (token, true);
        Ok(text)
    }

    fn go_on(&mut self, render: Render) -> Result<String, Error> {
        let mut spans = std::mem::take(&mut self.planned);
        let divide = |rest| self.archive.account(self.account, |account| account.divide(rest, *PIECES_AT_ONCE));
        if spans.first().is_none_or(|first| first.after != self.rest.after) {
            spans = divide(self.rest)?;
        }
        let later = Span { after: spans[spans.len() - 1].last, ..self.rest };
        let (pieces, planned) =
            self.archive.read_pieces(self.account, &spans, &(self.start..self.end), render, || divide(later));
        self.planned = planned.unwrap_or_default();
        let mut texts = pieces.into_iter().map(|piece| self.join(piece?));
        let first = texts.next().expect("there is a span")?;
        // The next call begins with the piece that has failed.
        Ok([first].into_iter().chain(texts.map_while(Result::ok)).collect::<Vec<_>>().concat())
    }

    /// Returns its text, if it follows from the lines so far.
    fn join(&mut self, piece: Piece) -> Result<String, Error> {
        if let Some((first, last)) = piece.ends {
            if self.balance != Some(first.balance_before()) {
                return Err(first.does_not_add_up(self.account));
            }
            (self.rest.after, self.balance) = (last.cursor, Some(last.balance));
        }
        self.debits += piece.debits;
        self.credits += piece.credits;
        Ok(piece.text)
    }
}
