//! A back office's jobs (P13, P16 to P18). `docs/payments.md` is the manual.
//!
//! None keeps a journal. Each reads an authorization's `total`, and debits with that as `expected` (P11). So each may be
//! killed at any point and run again, or run twice at once, and moves its money once.

mod collect;
mod error;
pub mod payout;
mod refund;
mod release;

pub use collect::Collected;
pub use error::Error;
pub use refund::Refunded;

use archive::{Archive, Cursor, Page};
use client::{Client, ReadToken, Submission, new_operation};
use protocol::{
    AccountAction, AccountOperation, Address, Amount, Authorization, AuthorizationKind, Debit, Denial, Leg, NetworkId,
    OperationId, SecretKey, Time,
};
use std::time::Duration;

const PAGE: u32 = 1000;

#[derive(Clone)]
pub struct Office {
    /// Its access key needs the role `read`.
    pub client: Client,
    /// It is believed, so it should be your own.
    pub archive: Archive,
    pub network: NetworkId,
    /// For each answer.
    pub patience: Duration,
    /// Q2: every job adds what it sees, also if it fails.
    pub token: ReadToken,
}

/// An authorization, and the key that may debit under it.
#[derive(Clone, Copy)]
pub struct Authority<'a> {
    pub account: Address,
    pub id: OperationId,
    pub key: &'a SecretKey,
}

struct Standing {
    record: Authorization,
    is_open: bool,
    /// The most that one debit could take.
    spendable: Amount,
}

impl Office {
    /// It may be seconds old. A debit that expects an old total is denied, and its receipt makes the next reading newer.
    async fn standing(&mut self, Authority { account, id, key }: Authority<'_>) -> Result<Standing, Error> {
        let own = |it: Standing| if it.record.key == key.public() { Ok(it) } else { Err(Error::WrongKey(id)) };
        // The first reading may be older than the authorization, and the second is not.
        for _ in 0..2 {
            let read = self.client.balance(account, &mut self.token, self.patience).await?;
            if let Some(&record) = read.authorizations().iter().find(|it| it.id == id) {
                let now = read.reading.at.header.time;
                let spendable = match record.kind() {
                    AuthorizationKind::Hold => record.remaining(now),
                    _ if now > record.until => Amount::ZERO,
                    _ => record.remaining(now).min(read.available()),
                };
                return own(Standing { record, is_open: true, spendable });
            }
            let (seen, found) = self
                .ask(move |archive, token| {
                    let found = archive.authorization(account, id, token)?;
                    Ok((archive.token_of_operations(found.iter().flat_map(|it| &it.last))?, found))
                })
                .await?;
            self.token.merge(&seen);
            let found = found.ok_or(Error::NoSuchAuthorization(id))?;
            if !found.is_open {
                return own(Standing { record: found.record, is_open: false, spendable: Amount::ZERO });
            }
        }
        Err(client::Unknown::Stale.into())
    }

    fn debit_of(&self, under: Authority, expected: Amount, close: bool, legs: Vec<Leg>) -> AccountOperation {
        let debit = Debit { authorization: Some(under.id), expected: Some(expected), close, legs };
        new_operation(self.network, under.account, under.key.public(), debit.into())
    }

    /// False if the authorization has changed since it was read.
    async fn swap(&mut self, debit: AccountOperation, key: &SecretKey) -> Result<bool, Error> {
        match self.submit(debit, key).await {
            Err(Error::Denied(Denial::UnexpectedTotal | Denial::NotAuthorized)) => Ok(false),
            ended => ended.map(|()| true),
        }
    }

    /// False if it was closed already, or is not overdue.
    async fn close(&mut self, Authority { account, id, key }: Authority<'_>) -> Result<bool, Error> {
        match self.submit(new_operation(self.network, account, key.public(), AccountAction::Close(id)), key).await {
            Err(Error::Denied(Denial::NotAuthorized | Denial::NotOverdue)) => Ok(false),
            ended => ended.map(|()| true),
        }
    }

    async fn submit(&mut self, operation: AccountOperation, key: &SecretKey) -> Result<(), Error> {
        match self.client.submit_after(operation.sign(key), &mut self.token, self.patience).await {
            Submission::Paid(_) | Submission::Done(_) => Ok(()),
            Submission::Denied(why, _) => Err(Error::Denied(why)),
            Submission::Declined(_) => Err(Error::Declined),
            Submission::Expired(_) => Err(Error::Expired),
            Submission::Invalid(why) => Err(Error::Invalid(why)),
            Submission::Unknown(why) => Err(why.into()),
        }
    }

    /// Off the runtime's thread, and again while the archive is behind the token.
    async fn ask<T: Send + 'static>(
        &self,
        question: impl Fn(&Archive, &ReadToken) -> Result<T, archive::Error> + Send + 'static,
    ) -> Result<T, Error> {
        let (archive, token, patience) = (self.archive.clone(), self.token.clone(), self.patience);
        let asking = tokio::task::spawn_blocking(move || archive::patiently(patience, || question(&archive, &token)));
        Ok(asking.await.expect("a question does not panic")?)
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
