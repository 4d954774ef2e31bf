//! I3: who pays for a row. The first are free, so that an account can be emptied, and all later ones lock a unit each.

use super::{Rows, Tally, span_of, tree::Span};
use crate::{Account, Allowed, NotAllowed};
use protocol::{AccountOperation, Authorization, Backing, Denial, Row, Rules, Time};

impl Rows {
    /// Names the sponsor of some new rows of an account with these `records`, unless it has too many.
    pub fn sponsor(
        &self,
        (account, records): (&Account, &[Authorization]),
        operation: &AccountOperation,
        new: &mut [Row],
    ) -> Result<(), Denial> {
        let named = records.iter().find(|it| Some(it.id) == operation.authorization());
        let (sponsor, most) = named.map_or(([0; 8], Row::MAX_OF_OWNER), |it| {
            (*it.maker().unwrap_or(it.id).0.first_chunk().expect("an id is longer"), Row::MAX_OF_AUTHORIZATION)
        });
        new.iter_mut().filter(|_| named.is_some()).for_each(|row| row.sponsor = sponsor);
        let fits_fare = |row: &Row| {
            let beside = new.iter().filter(|it| it.subject.is_like(&row.subject));
            self.like(account, row.subject).count() + beside.count() <= Row::MAX_OF_FARE
        };
        let fits = self.counted(account, Tally::Sponsor(sponsor)) + new.len() as u32 <= most;
        if fits && new.iter().all(fits_fare) { Ok(()) } else { Err(Denial::TooManyKeys) }
    }

    /// Finds a backing for each of the `new` rows of an operation that is allowed without them.
    pub fn back(
        &self,
        (account, operation): (&Account, &AccountOperation),
        new: &mut [Row],
        mut allowed: Allowed,
        (now, rules): (Time, Rules),
    ) -> Result<Allowed, NotAllowed> {
        let mut of_bucket = self.tree.summary_of(Span::ALL, span_of(account.bucket())).free;
        let (mut of_account, mut deposits) = (self.counted(account, Tally::Free), self.deposits(account));
        let mut may_be_last = rules >= Rules::LAST_ROWS && self.has_last_row_for(account);
        for row in new {
            let has_room = of_bucket < Row::FREE_OF_BUCKET.into();
            let is_due = !has_room || of_account >= Row::FREE_OF_ACCOUNT;
            match is_due.then(|| allowed.with_key_deposit(deposits + 1, operation, (now, rules))) {
                Some(Ok(with_it)) => (row.backing, allowed, deposits) = (Backing::Deposit, with_it, deposits + 1),
                Some(Err(NotAllowed::Declined)) if !has_room && may_be_last => {
                    (row.backing, may_be_last) = (Backing::Last, false);
                }
                Some(Err(why)) if !has_room => return Err(why),
                _ => (row.backing, of_bucket, of_account) = (Backing::Allowance, of_bucket + 1, of_account + 1),
            }
        }
        Ok(allowed)
    }

    /// An account has only one of these, so it takes as many accounts in a bucket to use them up as there are rows.
    fn has_last_row_for(&self, account: &Account) -> bool {
        let of_bucket = self.tallies.get(&(account.bucket(), Row::NOBODY, Tally::Last));
        self.counted(account, Tally::Last) == 0 && of_bucket.is_none_or(|&it| it < Row::LAST_OF_BUCKET)
    }

    /// How many of the account's rows lock a unit.
    pub fn deposits(&self, account: &Account) -> u32 {
        self.counted(account, Tally::Deposits)
    }
}
