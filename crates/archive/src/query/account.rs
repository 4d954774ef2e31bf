//! An account's movements, in the one order in which its balance changed: by its bucket's owners in turn, and within
//! each by that shard's log. History reads them backwards, and the feed and statements forwards.

use super::owners::Owners;
use super::scanning::Scan;
use super::{Archive, ArchivedTransfer, CLOSES_AFTER, Cursor, Freshness, Newest, Page};
use crate::index::keys::{Parts, Table, key};
use crate::index::{View, under};
use crate::progress::{Coverage, Progress};
use crate::{Error, calendar};
use client::ReadToken;
use protocol::{Address, Amount, Generation, Position, Settlement, ShardId, Time, Transfer};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Debit,
    Credit,
}

/// One change of a balance.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Movement {
    pub cursor: Cursor,
    pub direction: Direction,
    pub amount: Amount,
    /// After it, as the shard's certified state had it.
    pub balance: Amount,
    pub origin: Origin,
}

/// The transfer behind a movement. A credit's is in the payer's shard, which the archive follows apart.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Origin {
    Known(Box<ArchivedTransfer>),
    /// The archive does not have that shard so far yet.
    Awaited(ShardId),
    /// It is in a gap.
    Lost,
}

impl Direction {
    pub(crate) fn of(is_credit: bool) -> Self {
        if is_credit { Self::Credit } else { Self::Debit }
    }

    pub fn word(self) -> &'static str {
        match self {
            Self::Debit => "debit",
            Self::Credit => "credit",
        }
    }
}

impl Movement {
    /// When the balance changed. For a credit from another shard, that is a moment after the time on its receipt.
    pub fn time(&self) -> Time {
        self.cursor.time()
    }

    pub fn transfer(&self) -> Option<&ArchivedTransfer> {
        if let Origin::Known(archived) = &self.origin { Some(archived) } else { None }
    }

    pub(super) fn balance_before(&self) -> Amount {
        Amount(match self.direction {
            Direction::Debit => self.balance.0.saturating_add(self.amount.0),
            Direction::Credit => self.balance.0.saturating_sub(self.amount.0),
        })
    }
}

pub(crate) fn does_not_add_up(account: Address, time: Time) -> Error {
    Error::Damaged(format!("the movements of {account} do not add up at {}", calendar::show(time)))
}

#[derive(Clone, Copy)]
pub(super) enum Walk {
    After(Cursor),
    Before(Cursor),
}

/// One account, as far as the archive has it without a hole.
pub(super) struct Account<'a> {
    pub view: &'a View,
    pub archive: &'a Archive,
    pub coverage: &'a Coverage,
    pub address: Address,
    pub owners: Owners,
}

impl Archive {
    /// Newest first. It includes the debits and credits of all that the token has seen, or fails as behind.
    pub fn history(
        &self,
        account: Address,
        before: Cursor,
        limit: u32,
        token: &ReadToken,
    ) -> Result<Page<Movement>, Error> {
        self.account(account, |account| account.history(before, limit, token))
    }

    /// With the read token of whoever is shown the page. One question takes half the round trips of two.
    pub fn history_and_token(
        &self,
        account: Address,
        before: Cursor,
        limit: u32,
        token: &ReadToken,
    ) -> Result<(Page<Movement>, ReadToken), Error> {
        self.account(account, |account| {
            let page = account.history(before, limit, token)?;
            account.token_of(&page.items).map(|seen| (page, seen))
        })
    }

    /// Oldest first, and never past a movement that is not written yet: whoever goes on from `next` each time sees every
    /// movement once. It has no last page.
    pub fn feed(&self, account: Address, after: Cursor, limit: u32) -> Result<Page<Movement>, Error> {
        self.account(account, |account| account.feed(after, limit, &ReadToken::default()))
    }

    /// With the read token of whoever is shown the page. One that is not full reaches all that `token` has seen, or is behind.
    pub fn feed_and_token(
        &self,
        account: Address,
        after: Cursor,
        limit: u32,
        token: &ReadToken,
    ) -> Result<(Page<Movement>, ReadToken), Error> {
        self.account(account, |account| {
            let page = account.feed(after, limit, token)?;
            account.token_of(&page.items).map(|seen| (page, seen))
        })
    }

    /// Fails as behind until it has the payer's block of each of the account's latest credits, from `since` on, that the
    /// token has seen. It waits for no other shard (P39).
    pub fn require_payers(&self, address: Address, since: Time, token: &ReadToken) -> Result<(), Error> {
        const LATEST: u32 = 1000;
        self.account(address, |account| {
            account.require_owners(token)?;
            account.movements(Walk::Before(Cursor::END), LATEST)?.iter().try_for_each(|it| match it.origin {
                Origin::Awaited(shard) => account.coverage.of(shard).require(it.time() < since),
                _ => Ok(()),
            })
        })
    }

    pub(super) fn account<T>(
        &self,
        address: Address,
        mut question: impl FnMut(&mut Account) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.ask(|view, coverage| {
            let owners = Owners::load(view, &self.genesis, coverage, address.bucket())?;
            question(&mut Account { view, archive: self, coverage, address, owners })
        })
    }
}

impl Account<'_> {
    pub fn owner(&self) -> Progress {
        self.coverage.of(self.owners.latest.shard)
    }

    /// The time by which one day is under way. Ours may be behind that of the blocks, by any amount if the archive's clock
    /// has borne those out.
    pub fn present(&self) -> Time {
        let (now, owners) = (calendar::now(), self.coverage.shards.iter().filter(|it| self.was_in(it.shard)));
        owners.map(|it| it.passed.max(it.time.min(now + CLOSES_AFTER))).fold(now, Time::max)
    }

    pub fn generation(&self) -> Generation {
        self.owners.latest.generation
    }

    pub fn was_in(&self, shard: ShardId) -> bool {
        self.owners.all.contains(&shard)
    }

    fn history(&mut self, before: Cursor, limit: u32, token: &ReadToken) -> Result<Page<Movement>, Error> {
        self.require(token)?;
        let before = self.in_this_network(before)?;
        self.require_reached(before)?;
        self.require_kept(before)?;
        let (items, newest) = self.page(Walk::Before(before), limit)?;
        let next = items.last().map(|last| last.cursor).filter(|_| items.len() == limit as usize);
        Ok(Page { items, next, freshness: self.freshness(), newest })
    }

    fn feed(&mut self, after: Cursor, limit: u32, token: &ReadToken) -> Result<Page<Movement>, Error> {
        let start = self.in_this_network(after)?;
        self.require_kept(start)?;
        let ((mut items, mut newest), mut freshness) = (self.page(Walk::After(start), limit)?, self.freshness());
        // G2: what a shard in doubt did after its mark may be shown later, so no later owner's movement may pass it.
        let must_wait = |it: &Movement| matches!(it.origin, Origin::Awaited(_)) || self.may_follow_doubt(it);
        let is_full = items.len() == limit as usize;
        let held_back = items.split_off(items.iter().position(must_wait).unwrap_or(items.len()));
        if items.len() < limit as usize {
            self.require_movements(token)?;
        }
        if let Some(first) = held_back.first() {
            (freshness.as_of, newest) = (freshness.as_of.min(first.time()), None);
            // Behind a full page there may be any others. And the token may have seen a transfer that is awaited.
            let may_lack = (is_full && *token != ReadToken::default())
                || held_back.iter().any(|it| self.may_be_seen(it, token))
                || self.coverage.require_transfers(token).is_err();
            if may_lack && !freshness.excuses(&items) {
                let shard = if let Origin::Awaited(shard) = first.origin { shard } else { self.owners.latest.shard };
                return Err(Error::Behind { shard, time: self.coverage.of(shard).time.min(first.time()) });
            }
        }
        Ok(Page { next: Some(items.last().map_or(after, |last| last.cursor)), items, freshness, newest })
    }

    /// Whether the token has seen its block, or that of its transfer.
    fn may_be_seen(&self, movement: &Movement, token: &ReadToken) -> bool {
        let is_seen = |shard, height| token.floor(shard).height.0 >= height;
        let paid_at = movement.transfer().map(|it| it.settlement.position);
        let [generation, height, _] = movement.cursor.position();
        // An earlier owner's heights are not known here, but all its movements come before the latest one's.
        is_seen(self.owners.latest.shard, if generation == u64::from(self.generation().0) { height } else { 1 })
            || paid_at.is_some_and(|it| is_seen(it.shard, it.height.0))
    }

    /// Whether it is by an owner that came after blocks which may be in doubt.
    fn may_follow_doubt(&self, movement: &Movement) -> bool {
        let mut marks = self.coverage.in_doubt().filter(|it| self.was_in(it.shard));
        marks.any(|mark| {
            self.owners.left_after(mark).is_some_and(|last| movement.cursor.position()[0] > u64::from(last.0))
        })
    }

    pub fn freshness(&self) -> Freshness {
        let marks = self.coverage.in_doubt().filter(|it| self.was_in(it.shard));
        let as_of = marks.map(|it| it.time).fold(self.owner().time, Time::min);
        Freshness {
            as_of,
            whole_since: self.coverage.whole_since(|shard| self.was_in(shard)).max(self.coverage.continued_at),
        }
    }

    /// Q2, Q3: the archive has the bucket's latest owner that the token can know of, and every credit that the token
    /// has seen has been through every owner that it was sent to.
    pub fn require(&mut self, token: &ReadToken) -> Result<(), Error> {
        self.coverage.require_transfers(token).and_then(|()| self.require_movements(token))
    }

    /// The same, though the transfer behind a credit may still be awaited. So it waits for no shard but the owners (P39).
    fn require_movements(&mut self, token: &ReadToken) -> Result<(), Error> {
        if *token == ReadToken::default() {
            return Ok(());
        }
        self.require_owners(token)?;
        // The last credit of each stream that was sent on to it.
        let mut streams = under(key![Table::ForwardsByPayee, self.address]);
        while let Some((key, _)) = self.view.last(streams.clone())?.first() {
            let mut parts = Parts::of_table(key)?.skip(size_of::<Address>())?;
            let (sender, receiver, position) = (parts.shard()?, self.coverage.of(parts.shard()?), parts.number()?);
            streams.end = key![Table::ForwardsByPayee, self.address, sender, receiver.shard];
            // Q3: whoever has heard of a retirement has all that the shard sent on. A row beyond that is a thief's.
            let from = self.coverage.of(sender);
            let has_all = from.retired && receiver.directory_version >= from.directory_version;
            receiver.require(has_all || receiver.counts(sender).received > position)?;
        }
        Ok(())
    }

    /// Q2: enough for what the account itself has signed, which only its owners execute. P39: another shard may be down,
    /// with a last block whose credits the token has seen.
    pub fn require_owners(&self, token: &ReadToken) -> Result<(), Error> {
        self.coverage.require_flushed(token.directory_version())?;
        let owner = self.owner();
        owner.require(owner.directory_version >= token.directory_version())?;
        let mut owners = self.owners.all.iter().map(|&shard| self.coverage.of(shard));
        owners.try_for_each(|it| it.require(token.floor(it.shard).is_met(it.height, &it.counts)))
    }

    /// D8: the position in a cursor of the network before this one means nothing here. But wrong clocks may have dated this
    /// network's own movements before its opening.
    fn in_this_network(&mut self, cursor: Cursor) -> Result<Cursor, Error> {
        let is_early = self.coverage.continued_at.is_some_and(|opened| cursor.time() < opened);
        Ok(if is_early && self.last_before(Time(cursor.time().0 + 1))? == Cursor::START {
            Cursor::START
        } else {
            cursor
        })
    }

    /// The start stands for the oldest movement that is kept, and its page says since when that is.
    fn require_kept(&self, cursor: Cursor) -> Result<(), Error> {
        let before = self.coverage.horizon().time;
        let is_old =
            if cursor.has_position() { cursor.position() < self.first_position() } else { cursor.time() < before };
        if is_old && cursor != Cursor::START { Err(Error::OldCursor { before }) } else { Ok(()) }
    }

    /// A cursor may come from an archive that has more. Going back from it would skip what this one lacks.
    pub fn require_reached(&self, cursor: Cursor) -> Result<(), Error> {
        let (owner, [generation, height, _]) = (self.owner(), cursor.position());
        owner.require(cursor == Cursor::END || [generation, height] <= [self.generation().0.into(), owner.height.0])
    }

    pub fn movements(&mut self, walk: Walk, limit: u32) -> Result<Vec<Movement>, Error> {
        Ok(self.page(walk, limit)?.0)
    }

    /// After a transfer that this account has paid. Its movement is checked against those on both sides, as in a list.
    pub fn balance_after(&mut self, transfer: &Transfer, settlement: &Settlement) -> Result<Amount, Error> {
        // G2: a later owner's blocks may be written before an earlier one's.
        self.owner().require(settlement.generation <= self.generation())?;
        let Position { height, index, .. } = settlement.position;
        let [first, last] =
            [0, u32::MAX].map(|step| Cursor::at(Time(0), [settlement.generation.0.into(), height.0, step.into()]));
        // A transfer to oneself ends with its credit.
        let sought = (Some(u64::from(index)), Direction::of(transfer.payee == self.address));
        let mut scan = Scan::from(first, 16);
        loop {
            let changes = self.changes(scan.until(last))?;
            if let Some(found) = changes.iter().find(|it| (it.entry, it.direction) == sought) {
                return self.page(Walk::Before(found.cursor.next()), 2).map(|_| found.balance);
            }
            let lost = || Error::Damaged(format!("it has lost a movement of {}", self.address));
            scan = Scan::from(changes.last().ok_or_else(lost)?.cursor.next(), 1024);
        }
    }

    /// They are checked against each other, and against the nearest on the other side of the cursor, so no loss hides between
    /// two pages. With them comes the account's newest, if they reach that far.
    pub fn page(&mut self, walk: Walk, limit: u32) -> Result<(Vec<Movement>, Option<Newest>), Error> {
        let (Walk::After(given) | Walk::Before(given)) = walk;
        let cursor = match walk {
            _ if given.has_position() => given.place(),
            Walk::After(_) => self.start_of(given.time())?,
            Walk::Before(_) => self.last_before(given.time())?,
        };
        let split = if matches!(walk, Walk::Before(_)) && given.has_position() { cursor } else { cursor.next() };
        let (most_older, most_newer) = if let Walk::After(_) = walk { (1, limit) } else { (limit, 1) };
        let newer = self.rows(Scan::from(split, most_newer))?;
        let older = self.rows(Scan::before(split, most_older))?;
        self.check_balances(older.iter().rev().chain(&newer))?;
        let reaches_oldest = older.len() < most_older as usize;
        let opening = if reaches_oldest { self.check_oldest(older.last().or(newer.first()))? } else { None };
        let lacks_opening = reaches_oldest && opening.is_none();
        let last = newer.last().or(older.first()).map(|it| (it.cursor, it.balance));
        let (last, balance) = last.unwrap_or((Cursor::START, opening.unwrap_or_default()));
        let began_with_money = older.last().or(newer.first()).is_some_and(|it| it.balance_before() > Amount::ZERO);
        let newest = (newer.len() < most_newer as usize || (lacks_opening && began_with_money))
            .then(|| self.newest(last, balance, lacks_opening && (began_with_money || last == Cursor::START)));
        Ok((if let Walk::After(_) = walk { newer } else { older }, newest))
    }
}
