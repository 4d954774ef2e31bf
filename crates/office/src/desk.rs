//! The steps that the jobs share. An account's lists are given only for a [`Proven`] reading, and reach at least as far.

use crate::{Authority, Error, Office};
use archive::{Absence, Archive, ArchivedOperation, ArchivedTransfer, Cursor, Direction, Page};
use client::{Read, ReadToken, Submission, Unknown, fresh, new_operation};
use protocol::{
    AccountAction, AccountOperation, Address, Amount, Authorization, AuthorizationKind, DEPOSIT, Debit, Denial, Hour,
    Leg, NO_AUTHORIZATION, OperationId, Reference, SecretKey, Serial, Time,
};
use std::time::{Duration, Instant};

pub(crate) const PAGE: u32 = 1000;

pub(crate) struct Desk<'a> {
    pub office: &'a mut Office,
    /// None if each answer gets the whole patience.
    began: Option<Instant>,
}

/// A reading of an account that the office's token has seen.
pub(crate) struct Proven {
    account: Address,
    read: Read,
}

impl Proven {
    /// Oldest first.
    pub fn open(&self) -> &[Authorization] {
        self.read.authorizations()
    }

    pub fn find(&self, id: OperationId) -> Option<Authorization> {
        self.open().iter().find(|it| it.id == id).copied()
    }

    pub fn available(&self) -> Amount {
        self.read.available()
    }

    /// D9: deposits and other holds come first. The last repayment frees the lien's own deposit.
    fn repayable(&self, lien: &Authorization) -> Amount {
        let free = u128::from(self.read.balance().0).saturating_sub(Authorization::covered(self.open())) as u64;
        let owed = lien.remaining(self.time());
        if owed.0 <= free.saturating_add(DEPOSIT.0) { owed } else { Amount(free) }
    }

    pub fn time(&self) -> Time {
        self.read.reading.at.header.time
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Standing {
    pub record: Authorization,
    pub is_open: bool,
    /// The most that one debit could take.
    pub spendable: Amount,
}

impl Standing {
    /// Any key may learn what became of one that is closed, and repay a lien.
    pub fn require_key(&self, key: &SecretKey) -> Result<(), Error> {
        if self.is_open && !self.record.is_lien() && self.record.key != key.public() {
            Err(Error::WrongKey(self.record.id))
        } else {
            Ok(())
        }
    }
}

impl<'a> Desk<'a> {
    pub fn with_deadline(office: &'a mut Office) -> Self {
        Self { office, began: Some(Instant::now()) }
    }

    pub fn without_deadline(office: &'a mut Office) -> Self {
        Self { office, began: None }
    }

    fn time_left(&self) -> Result<Duration, Unknown> {
        let patience = self.office.patience;
        match self.began {
            None => Ok(patience),
            Some(began) if began.elapsed() < patience => Ok(fresh::time_left(began, patience)),
            Some(_) => Err(Unknown::TimedOut),
        }
    }

    /// M10: the operation as that number of a series which did not begin before `since`.
    pub fn numbered(&self, operation: AccountOperation, number: u16, since: Time) -> AccountOperation {
        let since = if self.office.trusts_archive { Hour::NEVER } else { Hour::of(since) };
        let tag = *operation.nonce.last_chunk().expect("a nonce is longer");
        AccountOperation { nonce: Serial { since, number, tag }.nonce(), ..operation }
    }

    /// It may be seconds old, unless something was submitted before it.
    pub async fn read(&mut self, account: Address) -> Result<Proven, Error> {
        let patience = self.time_left()?;
        Ok(Proven { account, read: self.office.client.balance(account, &mut self.office.token, patience).await? })
    }

    /// Later readings of the account include all that is final now, whatever the clocks show. It sends a debit under an id
    /// that nothing has, and the token takes the height at which that is denied.
    pub async fn barrier(&mut self, account: Address, key: &SecretKey) -> Result<(), Error> {
        self.swap(self.debit_under_nothing(account, key), key).await.map(drop)
    }

    /// M10: a shard of rules 5 would ignore an operation's number. It is a barrier too.
    pub async fn heeds_numbers(&mut self, account: Address, key: &SecretKey) -> Result<bool, Error> {
        let probe = self.numbered(self.debit_under_nothing(account, key), Serial::PROBE, Time::NEVER);
        match self.swap(probe, key).await {
            Err(Error::Denied(Denial::Repeated)) => Ok(true),
            ended => ended,
        }
    }

    fn debit_under_nothing(&self, account: Address, key: &SecretKey) -> AccountOperation {
        let legs = vec![Leg { payee: account, amount: Amount(1), reference: Reference::default() }];
        self.debit_of(Authority { account, id: NO_AUTHORIZATION, key }, Amount::ZERO, false, legs)
    }

    /// Fails unless the archive can prove this row. The token then has it.
    pub async fn verify(&mut self, row: ArchivedTransfer) -> Result<(), Error> {
        let proving = self.ask(move |archive, _| {
            match &row.part_of {
                Some(whole) => archive.operation_receipt(whole).map(drop)?,
                None => archive.receipt(&row).map(drop)?,
            }
            archive.token_of_transfers([&row])
        });
        let seen = proving.await?;
        self.office.token.merge(&seen);
        Ok(())
    }

    /// An open one's may be seconds old. A debit that expects an old total is denied, and that makes the next reading newer.
    pub async fn standing(&mut self, Authority { account, id, key }: Authority<'_>) -> Result<Standing, Error> {
        // Each of two readings may be older than the authorization: that before the barrier, and that before the archive's word.
        for is_after_barrier in [false, true, true] {
            let proven = self.read(account).await?;
            if let Some(record) = proven.find(id) {
                let now = proven.time();
                let spendable = match record.kind() {
                    _ if record.is_lien() => proven.repayable(&record),
                    AuthorizationKind::Hold => record.remaining(now),
                    _ if now > record.until => Amount::ZERO,
                    _ => record.remaining(now).min(proven.available()),
                };
                return Ok(Standing { record, is_open: true, spendable });
            }
            let asking = self.ask(move |archive, token| {
                let found = Absence::of_own_network(archive.authorization(account, id, token))?;
                Ok((archive.token_of_operations(found.iter().flat_map(|it| &it.last))?, found))
            });
            let (seen, found) = asking.await?;
            self.office.token.merge(&seen);
            match found {
                Some(it) if it.is_open => {}
                Some(it) => return Ok(Standing { record: it.record, is_open: false, spendable: Amount::ZERO }),
                None if !is_after_barrier => self.barrier(account, key).await?,
                None if self.office.archive.continued_at().is_some() => return Err(Error::NotCarriedOver(id)),
                None => return Err(Error::NoSuchAuthorization(id)),
            }
        }
        Err(Unknown::Stale.into())
    }

    pub fn debit_of(&self, under: Authority, expected: Amount, close: bool, legs: Vec<Leg>) -> AccountOperation {
        let debit = Debit { authorization: Some(under.id), expected: Some(expected), close, legs };
        new_operation(self.office.network, under.account, under.key.public(), debit.into())
    }

    /// False if the authorization has changed since it was read.
    pub async fn swap(&mut self, debit: AccountOperation, key: &SecretKey) -> Result<bool, Error> {
        match self.submit(debit, key).await {
            Err(Error::Denied(Denial::UnexpectedTotal | Denial::NotAuthorized)) => Ok(false),
            ended => ended.map(|()| true),
        }
    }

    /// False if it was closed already, or is not overdue.
    pub async fn close(&mut self, Authority { account, id, key }: Authority<'_>) -> Result<bool, Error> {
        let closing = new_operation(self.office.network, account, key.public(), AccountAction::Close(id));
        match self.submit(closing, key).await {
            Err(Error::Denied(Denial::NotAuthorized | Denial::NotOverdue)) => Ok(false),
            ended => ended.map(|()| true),
        }
    }

    pub async fn submit(&mut self, operation: AccountOperation, key: &SecretKey) -> Result<(), Error> {
        let patience = self.time_left()?;
        match self.office.client.submit_after(operation.sign(key), &mut self.office.token, patience).await {
            Submission::Paid(_) | Submission::Done(_) => Ok(()),
            Submission::Denied(Denial::Forgotten, _) => Err(Error::Forgotten),
            Submission::Denied(why, _) => Err(Error::Denied(why)),
            Submission::Declined(_) => Err(Error::Declined),
            Submission::Expired(_) => Err(Error::Expired),
            Submission::Invalid(why) => Err(Error::Invalid(why)),
            Submission::Unknown(why) => Err(why.into()),
        }
    }

    /// Off the runtime's thread, and again while the archive is behind the token.
    pub async fn ask<T: Send + 'static>(
        &self,
        question: impl Fn(&Archive, &ReadToken) -> Result<T, archive::Error> + Send + 'static,
    ) -> Result<T, Error> {
        let (archive, token, patience) = (self.office.archive.clone(), self.office.token.clone(), self.time_left()?);
        let asking = tokio::task::spawn_blocking(move || archive::patiently(patience, || question(&archive, &token)));
        Ok(asking.await.expect("a question does not panic")?)
    }

    /// The operations by which the account has made authorizations with this reference, newest first.
    pub async fn authorized(
        &self,
        &Proven { account, .. }: &Proven,
        reference: Reference,
        since: Time,
    ) -> Result<Vec<ArchivedOperation>, Error> {
        let listing = self.whole_list(since, move |archive, before, token| {
            archive.operations_by_reference(account, &reference, before, PAGE, token)
        });
        Ok(listing
            .await?
            .into_iter()
            .filter(|it| it.settlement.outcome.is_success() && it.left(it.id).is_some())
            .collect())
    }

    /// The transfers and legs that the account has sent with this reference, whatever their outcomes.
    pub async fn sent(
        &self,
        &Proven { account, .. }: &Proven,
        reference: Reference,
        since: Time,
    ) -> Result<Vec<ArchivedTransfer>, Error> {
        let party = (account, Direction::Debit);
        self.whole_list(since, move |archive, before, token| archive.search(party, &reference, before, PAGE, token))
            .await
    }

    /// The same for what was sent to an account. It has all that the account's balance shows, if its shard answers within half
    /// of the time left. P39: what the token has seen of other accounts may be in a shard that is down, so it goes by none.
    pub async fn received(
        &self,
        account: Address,
        reference: Reference,
        since: Time,
    ) -> Result<Vec<ArchivedTransfer>, Error> {
        let (mut seen, patience) = (self.office.token.clone(), self.time_left()? / 2);
        if self.office.client.balance(account, &mut seen, patience).await.is_ok() {
            self.ask(move |archive, _| archive.require_payers(account, since, &seen)).await?;
        }
        let (party, none) = ((account, Direction::Credit), ReadToken::default());
        self.whole_list(since, move |archive, before, _| archive.search(party, &reference, before, PAGE, &none)).await
    }

    /// Every page of a list that goes back in time. It fails if the archive may lack an item from after `since`.
    async fn whole_list<T: Send + 'static>(
        &self,
        since: Time,
        list: impl Fn(&Archive, Cursor, &ReadToken) -> Result<Page<T>, archive::Error> + Clone + Send + 'static,
    ) -> Result<Vec<T>, Error> {
        let (mut items, mut next) = (Vec::new(), Some(Cursor::END));
        while let Some(cursor) = next {
            let list = list.clone();
            let page = self.ask(move |archive, token| list(archive, cursor, token)).await?;
            if let Some(end) = page.freshness.whole_since.filter(|&end| end > since) {
                return Err(Error::Gap(end));
            }
            items.extend(page.items);
            next = page.next;
        }
        Ok(items)
    }
}
