//! A statement's movements, a piece at a time. Each line takes a hash and some text, which
//! is too much for one core. So several pieces are read at once, and the statement joins them.

use super::account::{Account, Walk, does_not_add_up};
use super::scanning::Scan;
use super::{Archive, Cursor, Movement, Origin};
use crate::sums::{RUN_LENGTH, Sum};
use crate::{Error, time_left, within};
use client::ReadToken;
use protocol::{Address, Time};
use std::iter::successors;
use std::ops::Range;
use std::sync::LazyLock;
use std::thread;

/// Of the sums. Each piece must find its place among the transfers from every shard.
const RUNS_PER_PIECE: usize = 2;
/// A statement of up to so many lines is one piece, so it is given whole or not at all.
const LINES_PER_PIECE: u32 = RUNS_PER_PIECE as u32 * RUN_LENGTH as u32;
/// Of a statement that has several, so that it begins soon.
const LINES_OF_FIRST_PIECE: u32 = 256;
/// The most links that one statement uses.
const MAX_PIECES_AT_ONCE: usize = 8;
/// Two for each core, since a reader waits for the archive about half of the time.
pub(super) static PIECES_AT_ONCE: LazyLock<usize> =
    LazyLock::new(|| (2 * thread::available_parallelism().map_or(1, usize::from)).min(MAX_PIECES_AT_ONCE));
/// Of the threads that read them, so that a gateway's fares go first. Linux keeps it for each thread.
const NICENESS: i32 = 10;

/// The movements after one, up to and with another.
#[derive(Clone, Copy)]
pub(super) struct Span {
    pub after: Cursor,
    pub last: Cursor,
}

impl Span {
    pub fn is_empty(&self) -> bool {
        self.after.position() >= self.last.position()
    }
}

/// Movements of which each follows from the one before.
pub(super) struct Piece<T> {
    /// What was made of them.
    pub digest: T,
    pub last: Option<Movement>,
    pub sum: Sum,
    /// Whether some credit's payer and reference may yet come.
    pub awaits_transfers: bool,
}

impl<T> Piece<T> {
    pub fn of(mut movements: Vec<Movement>, digest: impl Fn(&[Movement]) -> T) -> Self {
        let mut sum = Sum::default();
        movements.iter().for_each(|it| sum += Sum::of(it.direction, it.amount));
        let awaits_transfers = movements.iter().any(|it| matches!(it.origin, Origin::Awaited(_)));
        Self { digest: digest(&movements), last: movements.pop(), sum, awaits_transfers }
    }
}

impl Account<'_> {
    /// The first pieces of a span: at least one, and at most `most`. The runs of a busy account's sums spare reading it twice.
    pub fn divide(&mut self, mut rest: Span, most: usize) -> Result<Vec<Span>, Error> {
        let (runs, mut spans) = (self.runs(rest, most * RUNS_PER_PIECE)?, Vec::new());
        let run_after = |at: &Cursor| {
            let has_next = |run: &Span| (run.after.position()..run.last.position()).contains(&at.position());
            runs.iter().find(|(run, sums)| sums.is_some() && has_next(run)).map(|(run, _)| run.last)
        };
        loop {
            let span = match successors(run_after(&rest.after), run_after).take(RUNS_PER_PIECE).last() {
                Some(last) => Span { last, ..rest },
                None => self.cut(rest, LINES_PER_PIECE)?,
            };
            rest.after = span.last;
            spans.push(span);
            if rest.is_empty() || spans.len() == most {
                return Ok(spans);
            }
        }
    }

    /// The first movements of the statement of `period`, and the read token of all of it (Q2).
    pub fn read_first_piece(&mut self, all: Span, period: Range<Time>) -> Result<(Vec<Movement>, ReadToken), Error> {
        if self.cut(all, LINES_PER_PIECE)?.last == all.last {
            let movements = self.read_piece(all, LINES_PER_PIECE, period)?;
            return self.token_of(&movements).map(|token| (movements, token));
        }
        let first = self.cut(all, LINES_OF_FIRST_PIECE)?;
        Ok((self.read_piece(first, LINES_OF_FIRST_PIECE, period)?, self.token_up_to(all.last)?))
    }

    /// Its first movements, at most so many.
    fn cut(&mut self, span: Span, lines: u32) -> Result<Span, Error> {
        let changes = self.changes(Scan::from(span.after.next(), lines).until(span.last))?;
        let last = changes.get(lines as usize - 1).map(|it| it.cursor);
        Ok(Span { last: last.unwrap_or(span.last), ..span })
    }

    /// All of a span that was cut to so many lines.
    fn read_piece(&mut self, span: Span, lines: u32, period: Range<Time>) -> Result<Vec<Movement>, Error> {
        let mut movements = self.movements(Walk::After(span.after), lines)?;
        movements.retain(|movement| movement.cursor.position() <= span.last.position());
        // The index may have been replaced since the statement began, by one that has less.
        self.coverage.require_whole(period, |shard| self.was_in(shard))?;
        if movements.last().map_or(span.after, |last| last.cursor).position() < span.last.position() {
            let owner = self.owner();
            return Err(Error::Behind { shard: owner.shard, time: owner.time });
        }
        let mut balance = None;
        for movement in &movements {
            // The debit of a network that has stopped may never come. Its credit is then shown without it.
            if let Origin::Awaited(shard) = movement.origin
                && !self.archive.accepts_lag
            {
                self.coverage.of(shard).require(false)?;
            }
            if balance.replace(movement.balance).is_some_and(|it| it != movement.balance_before()) {
                return Err(does_not_add_up(self.address, movement.time()));
            }
        }
        Ok(movements)
    }
}

impl Archive {
    /// Each on a thread of its own, within the caller's time. The caller's thread does something else `meanwhile`.
    pub(super) fn read_pieces<D: Send, T>(
        &self,
        address: Address,
        spans: &[Span],
        period: &Range<Time>,
        digest: &(impl Fn(&[Movement]) -> D + Sync),
        meanwhile: impl FnOnce() -> T,
    ) -> (Vec<Result<Piece<D>, Error>>, T) {
        let patience = time_left();
        let read = move |span| {
            // It is only slower for others if this is refused.
            let _ = rustix::process::nice(NICENESS);
            let movements =
                within(patience, || self.account(address, |it| it.read_piece(span, LINES_PER_PIECE, period.clone())))?;
            Ok(Piece::of(movements, digest))
        };
        thread::scope(|scope| {
            let readers = Vec::from_iter(spans.iter().map(|&span| scope.spawn(move || read(span))));
            let other = meanwhile();
            (readers.into_iter().map(|it| it.join().expect("reading does not panic")).collect(), other)
        })
    }
}
