//! P14: operations by id, by authorization and by reference; an authorization's last state; and the holds that are overdue.

use super::account::Account;
use super::owners::Owners;
use super::searching::{Listing, Searcher};
use super::{Absence, Archive, Cursor, Freshness, Page};
use crate::index::keys::{Parts, Table, after, key};
use crate::{ArchivedOperation, ArchivedTransfer, Direction, Error, holds};
use client::ReadToken;
use protocol::{
    Address, Authorization, Committees, OperationId, OperationReceipt, Reference, Time, Verified, Zip215, codec,
};

const PASSED_OVER_AT_ONCE: u32 = 1000;

/// An authorization, as far as the archive has its account's shard.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArchivedAuthorization {
    /// Once it is closed, its `total` is final.
    pub record: Authorization,
    pub is_open: bool,
    pub account: Address,
    /// The one that left it so. None if the network has opened with it so (D6), or if it was made in a gap.
    pub last: Option<ArchivedOperation>,
    pub freshness: Freshness,
}

impl Archive {
    /// Whatever its outcome. None only if the token has not seen it, and its `absence` is certain.
    pub fn operation(
        &self,
        id: OperationId,
        absence: Absence,
        token: &ReadToken,
    ) -> Result<Option<ArchivedOperation>, Error> {
        let whole = |found: ArchivedTransfer| found.part_of.map(|it| *it).ok_or(Error::IsTransfer(id));
        self.transfer(id, absence, token)?.map(whole).transpose()
    }

    /// M5: as [`Self::receipt`].
    pub fn operation_receipt(
        &self,
        archived: &ArchivedOperation,
    ) -> Result<(Verified<OperationReceipt>, Committees), Error> {
        let legs = self.ask(|view, coverage| Searcher { view, coverage }.legs_of(archived))?;
        let (operation, settlements) =
            (archived.operation.clone(), Vec::from_iter(legs.iter().map(|it| it.settlement)));
        self.prove(&settlements, |proofs, anchor, committees| {
            let settlements = settlements.iter().copied().zip(proofs).collect();
            OperationReceipt { operation, settlements, anchor }.verify(committees, &Zip215)
        })
    }

    /// It includes all that the token has seen, or fails as behind. None if the account had no such authorization by then.
    pub fn authorization(
        &self,
        account: Address,
        id: OperationId,
        token: &ReadToken,
    ) -> Result<Option<ArchivedAuthorization>, Error> {
        self.account(account, |account| {
            account.require_owners(token)?;
            let found = account.authorization(id)?;
            if found.as_ref().is_none_or(|it| it.is_open) {
                let since = found.as_ref().and_then(|it| it.last.as_ref()).map_or(Time(0), |last| last.time);
                account.coverage.require_unbroken(since..Time(u64::MAX), |shard| account.was_in(shard))?;
            }
            account.owner().require(found.is_some() || !account.freshness().is_behind())?;
            found.as_ref().map_or_else(|| account.coverage.horizon().require(Time(0)), |_| Ok(()))?;
            match account.coverage.continued_at {
                Some(opened) if found.is_none() => Err(Error::Predates { opened }),
                _ => Ok(found),
            }
        })
    }

    /// The operation that made an authorization. None if the archive lacks it, although it has all that the token has seen.
    pub fn opening_of(
        &self,
        account: Address,
        id: OperationId,
        token: &ReadToken,
    ) -> Result<Option<ArchivedOperation>, Error> {
        self.account(account, |account| {
            account.require_owners(token)?;
            account.opening_of(id)
        })
    }

    /// Those that have used or closed it, last first. The one that made it has its id, and is not among them.
    pub fn operations_under(
        &self,
        account: Address,
        id: OperationId,
        before: Cursor,
        limit: u32,
        token: &ReadToken,
    ) -> Result<Page<ArchivedOperation>, Error> {
        self.operations_shown_under(account, id, (before, limit), token, |_| true)
    }

    /// Only those that `is_shown`. Neither the page's length nor its cursor tells of the others.
    pub fn operations_shown_under(
        &self,
        account: Address,
        id: OperationId,
        (before, limit): (Cursor, u32),
        token: &ReadToken,
        is_shown: impl Fn(&ArchivedOperation) -> bool,
    ) -> Result<Page<ArchivedOperation>, Error> {
        self.account(account, |account| {
            account.require_owners(token)?;
            account.require_reached(before)?;
            let mut page = account.operations_under(id, before, limit)?;
            page.items.retain(&is_shown);
            while let Some(next) = page.next.filter(|_| page.items.len() < limit as usize) {
                let more = account.operations_under(id, next, limit.max(PASSED_OVER_AT_ONCE))?;
                page.items.extend(more.items.into_iter().filter(&is_shown));
                page.next = more.next;
                if let Some(last) = page.items.get(limit as usize - 1) {
                    page.next = Some(Listing::Authorization(id).cursor_of(&last.clone().into()));
                    page.items.truncate(limit as usize);
                }
            }
            Ok(page)
        })
    }

    /// The account's paid debits of which a leg bears the reference, and the authorizations made with it, newest first.
    pub fn operations_by_reference(
        &self,
        payer: Address,
        reference: &Reference,
        before: Cursor,
        limit: u32,
        token: &ReadToken,
    ) -> Result<Page<ArchivedOperation>, Error> {
        self.account(payer, |account| {
            account.require_owners(token)?;
            // As with movements, a later owner's are shown only once the earlier one's are all written.
            let latest = account.generation();
            let once = |row: ArchivedTransfer| {
                let whole = *row.part_of.filter(|it| it.settlement.generation <= latest)?;
                let first = whole.operation.paying_legs().position(|leg| leg.reference == *reference);
                (first.unwrap_or(0) == usize::from(whole.leg)).then_some(whole)
            };
            let listing = Listing::Reference(payer, Direction::Debit, reference);
            let reach = (account.owner(), account.freshness());
            account.searcher().page_by_time(listing, (before, limit), reach, once)
        })
    }

    /// P13: the open holds that anyone may close, the longest overdue first. A page may be short, or empty, and yet not the last.
    pub fn overdue_holds(
        &self,
        after: Cursor,
        limit: u32,
        token: &ReadToken,
    ) -> Result<Page<ArchivedAuthorization>, Error> {
        self.ask(|view, coverage| {
            coverage.require_transfers(token)?;
            // A cursor has the `as_of` of its page, and then a 1. Those of earlier releases have zeros there.
            let (freshness, [tag, as_of, has_as_of]) = (coverage.freshness(), after.position());
            coverage.slowest().require(freshness.as_of >= if has_as_of == 1 { Time(as_of) } else { after.needs() })?;
            let latest = coverage.shards.iter().map(|it| it.steady_time).max().unwrap_or_default();
            let due = self::after(key![Table::Holds, after.time(), tag])..key![Table::Holds, latest];
            let rows = view.scan(vec![due], false, limit)?;
            let (is_full, mut items, mut last) = (rows.iter().count() == limit as usize, Vec::new(), after);
            for (key, value) in rows.iter() {
                let mut parts = Parts::of_table(key)?;
                let (until, id, address) =
                    (Time(parts.numbers::<2>()?[0]), parts.id()?, codec::decode::<Address>(value)?);
                last = Cursor::at(until, [holds::tag(id), freshness.as_of.0, 1]);
                let owners = Owners::load(view, &self.genesis, coverage, address.bucket())?;
                let mut account = Account { view, archive: self, coverage, address, owners };
                let found = account.authorization(id)?;
                items.extend(found.filter(|it| it.is_open && until < account.owner().steady_time));
            }
            Ok(Page { items, next: is_full.then_some(last), freshness, newest: None })
        })
    }

    /// D8: when the network opened, if it continues another. It knows nothing of what ended before that.
    pub fn continued_at(&self) -> Option<Time> {
        (!self.genesis.continues.is_empty()).then_some(self.genesis.time)
    }

    /// Fails as behind until it has every shard's blocks from before `time`.
    pub fn require_blocks_until(&self, time: Time) -> Result<(), Error> {
        self.ask(|_, coverage| coverage.slowest().require(coverage.freshness().as_of >= time))
    }

    /// Q2: as if the reader had the receipt of each.
    pub fn token_of_operations<'a>(
        &self,
        shown: impl IntoIterator<Item = &'a ArchivedOperation>,
    ) -> Result<ReadToken, Error> {
        let shown = Vec::from_iter(shown);
        let legs: Vec<_> =
            self.ask(|view, coverage| shown.iter().map(|it| Searcher { view, coverage }.legs_of(it)).collect())?;
        self.token_of_transfers(legs.iter().flatten())
    }
}

impl Searcher<'_> {
    /// The row of each of its settlements.
    fn legs_of(&self, whole: &ArchivedOperation) -> Result<Vec<ArchivedTransfer>, Error> {
        let legs = (0..).take(whole.operation.settlements(whole.settlement.outcome));
        let lost = || Error::Damaged(format!("it has lost a leg of {}", whole.id));
        legs.map(|leg| {
            if leg == whole.leg { Ok(whole.clone().into()) } else { self.by_id(whole.id.of_leg(leg))?.ok_or_else(lost) }
        })
        .collect()
    }
}

impl Account<'_> {
    pub fn searcher(&self) -> Searcher<'_> {
        Searcher { view: self.view, coverage: self.coverage }
    }

    fn authorization(&mut self, id: OperationId) -> Result<Option<ArchivedAuthorization>, Error> {
        let used = self.operations_under(id, Cursor::END, 1)?.items.pop();
        let last = if used.is_some() { used } else { self.opening_of(id)? };
        let state =
            if let Some(last) = &last { last.left(id) } else { self.carried_over(id)?.map(|record| (record, true)) };
        let (account, freshness) = (self.address, self.freshness());
        Ok(state.map(|(record, is_open)| ArchivedAuthorization { record, is_open, account, last, freshness }))
    }

    /// As it was at the horizon, or as the network has opened with it (D6). Or a hold as it was made, if that was in a gap.
    fn carried_over(&mut self, id: OperationId) -> Result<Option<Authorization>, Error> {
        let opened = || self.view.get(key![Table::OpeningAuthorizations, self.address, id]);
        let Some(horizon) = self.coverage.horizon().since() else { return opened() };
        match self.view.get(key![Table::Carried, horizon, self.address, id])? {
            None if self.coverage.lacks_blocks_after(0..u64::MAX, |shard| self.was_in(shard)) => opened(),
            carried => Ok(carried),
        }
    }

    fn opening_of(&mut self, id: OperationId) -> Result<Option<ArchivedOperation>, Error> {
        let found = self.searcher().by_id(id)?.and_then(|row| row.part_of);
        let is_ours = |it: &ArchivedOperation| {
            it.operation.account == self.address && it.settlement.generation >= self.owners.first().generation
        };
        Ok(found.map(|it| *it).filter(|it| is_ours(it) && it.left(id).is_some()))
    }

    fn operations_under(
        &mut self,
        id: OperationId,
        before: Cursor,
        limit: u32,
    ) -> Result<Page<ArchivedOperation>, Error> {
        // As with movements, a later owner's are shown only once the earlier one's are all written.
        let (address, known) = (self.address, self.owners.first().generation..=self.generation());
        let ours = |row: ArchivedTransfer| {
            row.part_of
                .map(|it| *it)
                .filter(|it| it.operation.account == address && known.contains(&it.settlement.generation))
        };
        let (items, next) =
            self.searcher().page(Listing::Authorization(id), Cursor::at(Time(0), before.position()), limit, ours)?;
        let freshness = self.freshness();
        let total = |it: &ArchivedOperation| it.left(id).map_or(0, |(record, _)| u128::from(record.total.0));
        let spent =
            |it: &ArchivedOperation| it.operation.paying_legs().map(|leg| u128::from(leg.amount.0)).sum::<u128>();
        let at_first = self.carried_over(id)?.map_or(0, |record| record.total.0.into());
        let totals_before = items.iter().skip(1).map(total).chain(next.is_none().then_some(at_first));
        if freshness.whole_since == self.coverage.continued_at
            && items.iter().zip(totals_before).any(|(it, before)| before + spent(it) != total(it))
        {
            return Err(Error::Damaged(format!("the debits under the authorization {id} do not add up")));
        }
        Ok(Page { items, next, freshness, newest: None })
    }
}
