//! The steps that the jobs share.

use crate::{Authority, Error, Office};
use archive::{Absence, Archive};
use client::{Read, ReadToken, Submission, Unknown, fresh, new_operation};
use protocol::{
    AccountAction, Address, Amount, Authorization, AuthorizationKind, Control, DEPOSIT, Debit, Denial, Leg,
    OperationId, Outcome, SecretKey, Settlement, Time,
};
use std::time::{Duration, Instant};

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

    /// With the key that signs under it now (C3).
    pub fn find(&self, id: OperationId) -> Option<Authorization> {
        let record = self.open().iter().find(|it| it.id == id)?;
        Some(Authorization { key: Control::of(self.account, self.open()).signer_of(self.account, record), ..*record })
    }

    /// C3: whether it was made for the account's address, under which an earlier key of the account could sign.
    fn has_changed_hands(&self, id: OperationId) -> bool {
        self.find(id).is_some_and(|found| self.open().iter().any(|it| it.id == id && it.key != found.key))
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
    /// Whether a key other than the record's may have debited under it.
    pub has_had_another_key: bool,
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

    /// It may be seconds old, unless something was submitted before it.
    pub async fn read(&mut self, account: Address) -> Result<Proven, Error> {
        let patience = self.time_left()?;
        Ok(Proven { account, read: self.office.client.balance(account, &mut self.office.token, patience).await? })
    }

    /// A reading that has what was final when this call began, as all later ones then do.
    pub async fn catch_up(&mut self, account: Address) -> Result<Proven, Error> {
        let (patience, office) = (self.time_left()?, &mut *self.office);
        office.client.observe_present(office.network, account, &mut office.token, patience).await?;
        self.read(account).await
    }

    /// Q2: after a repeat, so that later readings have the first payment's credits.
    pub async fn observe_payments_of(&mut self, account: Address) -> Result<(), Error> {
        let patience = self.time_left()?;
        Ok(self.office.client.observe_payments_of(account, &mut self.office.token, patience).await?)
    }

    /// An open one's may be seconds old. A debit that expects an old total is denied, and that makes the next reading newer.
    pub async fn standing(&mut self, Authority { account, id, .. }: Authority<'_>) -> Result<Standing, Error> {
        // Each of two readings may be older than the authorization: that before it has caught up, and that before the archive's word.
        for has_caught_up in [false, true, true] {
            let proven = self.read(account).await?;
            if let Some(record) = proven.find(id) {
                let now = proven.time();
                let spendable = match record.kind() {
                    _ if record.is_lien() => proven.repayable(&record),
                    AuthorizationKind::Hold => record.remaining(now),
                    _ if now > record.until => Amount::ZERO,
                    _ => record.remaining(now).min(proven.available()),
                };
                let has_had_another_key = record.has_had_another_key() || proven.has_changed_hands(id);
                return Ok(Standing { record, is_open: true, has_had_another_key, spendable });
            }
            let asking = self.ask(move |archive, token| {
                let found = Absence::of_own_network(archive.authorization(account, id, token))?;
                Ok((archive.token_of_operations(found.iter().flat_map(|it| &it.last))?, found))
            });
            let (seen, found) = asking.await?;
            self.office.token.merge(&seen);
            match found {
                Some(it) if it.is_open => {}
                Some(it) => {
                    let has_had_another_key = it.record.has_had_another_key();
                    return Ok(Standing {
                        record: it.record,
                        is_open: false,
                        has_had_another_key,
                        spendable: Amount::ZERO,
                    });
                }
                None if !has_caught_up => drop(self.catch_up(account).await?),
                None if self.office.archive.continued_at().is_some() => return Err(Error::NotCarriedOver(id)),
                None => return Err(Error::NoSuchAuthorization(id)),
            }
        }
        Err(Unknown::Stale.into())
    }

    /// False if the authorization has changed since it was read with this `total`.
    pub async fn swap(&mut self, under: Authority<'_>, total: Amount, leg: Leg) -> Result<bool, Error> {
        let debit = Debit { authorization: Some(under.id), expected: Some(total), close: false, legs: vec![leg] };
        match self.settle(under.account, under.key, debit).await?.outcome {
            Outcome::Paid(_) => Ok(true),
            Outcome::Denied(Denial::UnexpectedTotal | Denial::NotAuthorized) => Ok(false),
            failure => Err(Error::of_failure(failure)),
        }
    }

    /// False if it was closed already, or is not overdue.
    pub async fn close(&mut self, Authority { account, id, key }: Authority<'_>) -> Result<bool, Error> {
        match self.settle(account, key, AccountAction::Close(id)).await?.outcome {
            Outcome::Done => Ok(true),
            Outcome::Denied(Denial::NotAuthorized | Denial::NotOverdue) => Ok(false),
            failure => Err(Error::of_failure(failure)),
        }
    }

    /// Signs it, and gets its final outcome, whatever that is.
    pub async fn settle(
        &mut self,
        account: Address,
        key: &SecretKey,
        action: impl Into<AccountAction>,
    ) -> Result<Settlement, Error> {
        let (patience, office) = (self.time_left()?, &mut *self.office);
        let signed = new_operation(office.network, account, key.public(), action.into()).sign(key);
        match office.client.submit_after(signed, &mut office.token, patience).await {
            Submission::Invalid(why) => Err(Error::Invalid(why)),
            Submission::Unknown(why) => Err(why.into()),
            ended => {
                let settlement = ended.receipt().expect("every final outcome has one").settlement();
                Ok(Settlement { outcome: settlement.verdict(), ..*settlement })
            }
        }
    }

    /// Off the runtime's thread, and again while the archive is behind the token.
    pub fn ask<T, Q>(&self, question: Q) -> impl Future<Output = Result<T, Error>> + use<T, Q>
    where
        T: Send + 'static,
        Q: Fn(&Archive, &ReadToken) -> Result<T, Error> + Send + 'static,
    {
        let (archive, token, patience) = (self.office.archive.clone(), self.office.token.clone(), self.time_left());
        async move {
            let patience = patience?;
            let asking = move || crate::past::patiently(patience, || question(&archive, &token));
            tokio::task::spawn_blocking(asking).await.expect("a question does not panic")
        }
    }
}
