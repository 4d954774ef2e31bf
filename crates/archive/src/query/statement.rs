//! The movements of a day or several, between the opening and the closing balance.
//!
//! Each line is checked against the one before: the balances are those of the certified state, so a statement that
//! reaches its last line has reconciled, and one that lacked or repeated a movement would not reach it.

use super::account::{Account, Walk, does_not_add_up};
use super::adding::Tally;
use super::statement_lines::{COLUMNS, Layout, end_line, line_of};
use super::statement_pieces::{PIECES_AT_ONCE, Piece, Span};
use super::{Archive, BEHIND_AFTER, CLOSES_AFTER, Cursor, Movement, Newest};
use crate::sums::Sum;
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
    /// Whether it stops at the day's end, so that the next day has the later movements.
    pub(super) has_next_day: bool,
    pub(super) last_line: &'static str,
    pub(super) opening: Option<Amount>,
    /// Of the lines so far.
    pub(super) tally: Tally,
    /// The pieces that it will begin with if all goes well.
    planned: Vec<Span>,
    begun: bool,
    ended: bool,
    token: ReadToken,
    newest: Option<Newest>,
}

impl Archive {
    /// Of a day that is not over, it covers as much as the archive has, and all that the token has seen.
    pub fn statement(&self, address: Address, day: Range<Time>, token: &ReadToken) -> Result<Statement, Error> {
        self.account(address, |account| {
            self.require_day(&day)?;
            account.coverage.horizon().require(day.start)?;
            if !self.accepts_lag {
                account.require(token)?;
            }
            let (owner, now) = (account.owner(), account.present());
            let reached = owner.time.max(owner.passed);
            let is_over = reached.min(now) >= day.end + CLOSES_AFTER;
            let is_current = calendar::now().since(owner.time) <= BEHIND_AFTER;
            owner.require(is_over || self.accepts_lag || (now < day.end && is_current))?;
            // The opening balance is not known before then.
            owner.require(now < day.start || reached >= day.start)?;
            // Until the steady clock is there too, clocks that go back could still date a movement in this day (M3).
            let is_closed = owner.passed >= day.end + CLOSES_AFTER;
            let end = if is_over { day.end } else { Time(reached.0 + 1).min(day.end) };
            let start = self.continued_after(day.start).unwrap_or(day.start).min(end);
            // Only one day is under way, and that has all that is dated later.
            let last = account.last_before(if now < day.end { Time::NEVER } else { day.end })?;
            let rest = Span { after: if now < day.start { last } else { account.last_before(day.start)? }, last };
            let newest = account.newest_of(rest)?;
            let opening = opening_balance(account, rest.after, start..end)?;
            let newest =
                if opening.is_some() { newest } else { Some(account.newest(Cursor::START, Amount::ZERO, true)) };
            Ok(Statement {
                archive: self.clone(),
                account: address,
                start,
                end,
                has_next_day: reached.min(now) >= day.end,
                last_line: if is_closed && opening.is_some() { "closing" } else { "so far" },
                opening,
                tally: Tally { rest, sum: Sum::default(), balance: opening },
                newest,
                planned: Vec::new(),
                begun: false,
                ended: false,
                token: ReadToken::default(),
            })
        })
    }

    /// D8: when the network opened, if that is after `start`, and what came before is in another's archive.
    pub fn continued_after(&self, start: Time) -> Option<Time> {
        self.continued_at().filter(|&opened| opened > start)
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

/// From the nearest movement on either side that no gap lies before, or else from where the history begins.
fn opening_balance(account: &mut Account, previous: Cursor, span: Range<Time>) -> Result<Option<Amount>, Error> {
    let before = account.movements(Walk::Before(previous.next()), 1)?;
    let after = account.movements(Walk::After(previous), 1)?;
    let whole = |span| account.coverage.require_whole(span, |shard| account.was_in(shard));
    whole(span.clone())?;
    let is_unmoved = before.is_empty() && whole(account.coverage.horizon().time..span.end).is_ok();
    let before = before.first().filter(|last| whole(last.time()..span.start).is_ok());
    // A new owner's clocks may have dated it earlier than it was. Then any later gap may lie before it.
    let latest = |first: &Movement| if first.time() < span.start { Time::NEVER } else { first.time() };
    let after = after.first().filter(|first| whole(span.start..latest(first)).is_ok());
    match before.map(|last| last.balance).or(after.map(Movement::balance_before)) {
        None if is_unmoved => account.first_balance(),
        balance => Ok(balance),
    }
}

impl Statement {
    /// Q2: of all its lines, as soon as the first piece is read.
    pub fn token(&self) -> &ReadToken {
        &self.token
    }

    /// If it reaches either end of the account's movements: what [`Archive::check_newest`] has yet to check.
    pub fn newest(&self) -> Option<Newest> {
        self.newest
    }

    /// The next lines, as CSV.
    pub fn next_piece(&mut self) -> Result<Option<String>, Error> {
        self.next_as(Layout::Csv)
    }

    /// None after the last. A failed call changes nothing, so one that fails as behind can be made again.
    pub fn next_as(&mut self, layout: Layout) -> Result<Option<String>, Error> {
        if self.ended {
            return Ok(None);
        }
        let render = |movements: &[Movement]| layout.render(&COLUMNS, movements.iter().map(line_of));
        let mut text = if self.begun {
            self.go_on(render)?.concat()
        } else {
            layout.heading(&COLUMNS)
                + &layout.render(&COLUMNS, [end_line(self.start, "opening", None, self.opening)])
                + &self.begin(render)?
        };
        if let Tally { rest, sum, balance } = self.tally
            && rest.is_empty()
        {
            text +=
                &layout.render(&COLUMNS, [end_line(self.end, self.last_line, Some([sum.debit, sum.credit]), balance)]);
            self.ended = true;
        }
        Ok(Some(text))
    }

    /// Whether its last line has been given.
    pub fn has_ended(&self) -> bool {
        self.ended
    }

    fn begin<T>(&mut self, digest: impl Fn(&[Movement]) -> T) -> Result<T, Error> {
        let (movements, token) =
            self.archive.account(self.account, |it| it.read_first_piece(self.tally.rest, self.start..self.end))?;
        let digest = self.join(Piece::of(movements, digest))?;
        (self.token, self.begun) = (token, true);
        Ok(digest)
    }

    /// Reads the next pieces, and gives what `digest` makes of each.
    pub(super) fn go_on<T: Send>(&mut self, digest: impl Fn(&[Movement]) -> T + Sync) -> Result<Vec<T>, Error> {
        let (mut spans, rest) = (std::mem::take(&mut self.planned), self.tally.rest);
        let divide = |rest| self.archive.account(self.account, |account| account.divide(rest, *PIECES_AT_ONCE));
        if spans.first().is_none_or(|first| first.after != rest.after) {
            spans = divide(rest)?;
        }
        let later = Span { after: spans[spans.len() - 1].last, ..rest };
        let (pieces, planned) =
            self.archive.read_pieces(self.account, &spans, &(self.start..self.end), &digest, || divide(later));
        self.planned = planned.unwrap_or_default();
        let mut digests = pieces.into_iter().map(|piece| self.join(piece?));
        let first = digests.next().expect("there is a span")?;
        // The next call begins with the piece that has failed.
        Ok([first].into_iter().chain(digests.map_while(Result::ok)).collect())
    }

    /// Counts the next movements without reading their lines.
    pub(super) fn skim(&mut self) -> Result<(), Error> {
        self.tally = self.archive.account(self.account, |account| {
            account.coverage.require_whole(self.start..self.end, |shard| account.was_in(shard))?;
            account.add_up(self.tally)
        })?;
        Ok(())
    }

    /// Returns its digest, if it follows from the lines so far.
    fn join<T>(&mut self, piece: Piece<T>) -> Result<T, Error> {
        if piece.awaits_transfers {
            self.last_line = "so far";
        }
        match piece.last {
            Some(last) if !self.tally.add(piece.sum, last.cursor, last.balance) => {
                Err(does_not_add_up(self.account, last.time()))
            }
            _ => Ok(piece.digest),
        }
    }
}
