//! The answer to an operation from rules 8 on, in the order of the denials that `docs/system.md` gives.

use super::asking::{DAYS_TO_REFUND, MOST_DAYS, number_of, rules_for, share_of, since_of, subject_of};
use super::sharing::{self, OWNER};
use super::{Count, Place, Table, day_of, start, with_deposits};
use crate::check::authorizations::{Case, Refusal, available, first_of, paying_legs, sum};
use protocol::Denial::*;
use protocol::{
    AccountAction, AccountOperation, Address, Amount, Authorization, Backing, Day, Debit, Denial, MAX_LIFETIME,
    Outcome, Past, Refund, Row, RowSubject, Rules, Second, Time, TransferId,
};
use std::time::Duration;

const DAY: Duration = Duration::from_secs(86_400);
const FREE_OF_ACCOUNT: u32 = 1024;
const FREE_OF_BUCKET: u32 = 2048;
const LAST_OF_BUCKET: u32 = 2048;
const MOST_OF_OWNER: u32 = 1 << 20;
const MOST_OF_AUTHORIZATION: u32 = 1 << 18;
const MOST_OF_FARE: usize = 256;
const PROBE: u16 = u16::MAX;

/// I6: what has run under rules 7. No bucket has forgotten any.
pub trait Fingerprints {
    /// Whether the account has paid the same as a transfer.
    fn has_order(&self, account: Address, debit: &Debit) -> bool;
    /// Whether the account has paid any order from that second on.
    fn has_any_order(&self, account: Address, since: Second) -> bool;
    /// Whether the fare with an id that starts so has had a refund of that number, or a higher one.
    fn has_refund(&self, account: Address, fare: [u8; 16], number: u16) -> bool;
}

/// The lab's clients send no old nonces.
pub struct NoFingerprints;

impl Fingerprints for NoFingerprints {
    fn has_order(&self, _: Address, _: &Debit) -> bool {
        false
    }

    fn has_any_order(&self, _: Address, _: Second) -> bool {
        false
    }

    fn has_refund(&self, _: Address, _: [u8; 16], _: u16) -> bool {
        false
    }
}

struct Hearing<'a> {
    table: &'a Table,
    case: &'a Case<'a>,
    past: &'a dyn Fingerprints,
    /// Its signer has no right to the account, and so learns only of rows that it has signed.
    is_stranger: bool,
}

impl Table {
    /// [`Case::decide`], under rules 8. A success writes its rows.
    pub fn decide(&mut self, case: &Case, past: &dyn Fingerprints) -> Result<Vec<Authorization>, Refusal> {
        let is_by_nonce = rules_for(case.operation) < Rules::V8;
        let ruling = self.hear(case, case.operation.id(), past).map_err(|refusal| match refusal.outcome {
            Outcome::Denied(RepeatOf(_) | KeyReused) if !is_by_nonce && case.rules >= Rules::V9 => refusal,
            _ if case.block_time > case.operation.expiry => Outcome::Expired.into(),
            Outcome::Denied(RepeatOf(_)) if is_by_nonce => Repeated.into(),
            Outcome::Denied(KeyReused | TooManyKeys | Gap) if is_by_nonce => Forgotten.into(),
            _ => refusal,
        })?;
        Ok(self.write(ruling))
    }

    /// I6: the same for a transfer whose nonce asks to run once. It is refused for its key even if it is late.
    pub fn decide_order(
        &mut self,
        id: TransferId,
        case: &Case,
        past: &dyn Fingerprints,
    ) -> Result<Vec<Authorization>, Outcome> {
        let ruling = self.hear(case, id, past).map_err(|it| it.outcome)?;
        Ok(self.write(ruling))
    }

    fn write(&mut self, (records, rows): (Vec<Authorization>, Vec<Row>)) -> Vec<Authorization> {
        rows.into_iter().for_each(|row| self.insert(row).expect("only new rows are written"));
        records
    }

    fn hear(
        &self,
        case: &Case,
        id: TransferId,
        past: &dyn Fingerprints,
    ) -> Result<(Vec<Authorization>, Vec<Row>), Refusal> {
        let (operation, verdict) = (case.operation, case.decide());
        // What comes late is heard too.
        let is_stranger =
            matches!(case.decide_in_time(), Err(Outcome::Denied(NotAuthorized | NotPermitted | WrongPayees)));
        let hearing = Hearing { table: self, case, past, is_stranger };
        let mut rows = hearing.new_rows(id);
        match (&operation.action, rows.first()) {
            (AccountAction::Import(_), _) => {}
            (_, None) => hearing.judge_series()?,
            (AccountAction::Refund(refund), Some(row)) => hearing.judge_refund(refund, row)?,
            (_, Some(row)) if number_of(operation).is_some() => hearing.judge_return(row)?,
            (_, Some(&row)) => rows = hearing.judge_payment(row)?,
        }
        let is_capture = hearing.is_owed() && operation.action.debit().is_some_and(|it| it.close);
        first_of([(!is_stranger && !is_capture && !hearing.have_room(&rows), TooManyKeys)])?;
        let records = verdict?;
        let pays_nothing = operation.action.debit().is_some() && paying_legs(operation).is_empty();
        first_of([(pays_nothing || case.balance == Amount::ZERO, Outcome::Declined)])?;
        Ok((hearing.back(&mut rows, records)?, rows))
    }
}

impl Hearing<'_> {
    fn account(&self) -> Address {
        self.case.operation.account
    }

    fn has(&self, subject: RowSubject) -> bool {
        self.table.like(self.account(), subject).next().is_some()
    }

    /// I8.
    fn has_gap(&self) -> bool {
        self.has(RowSubject::Gap(self.account().bucket())) && !self.has(RowSubject::Reconciled)
    }

    fn predates_fingerprints(&self, since: Time) -> bool {
        Some(Second::of(since)) < self.table.fingerprints_since
    }

    /// I5: neither wrong clock shortens a row's life.
    fn latest_time(&self) -> Time {
        self.case.block_time.max(self.case.steady_clock)
    }

    /// What a success would write, still without their backing.
    fn new_rows(&self, id: TransferId) -> Vec<Row> {
        let &AccountOperation { account, signer, ref action, .. } = self.case.operation;
        let sponsor = self.case.named().map_or([0; 8], |it| start(&it.card.filter(|_| it.reserve).unwrap_or(it.id).0));
        let row = |subject, first, days: u16| {
            let last_day = Day(match (action, subject) {
                (AccountAction::Refund(it), _) => day_of(it.fare.expiry()).0 + DAYS_TO_REFUND,
                (_, RowSubject::Refund { .. }) => day_of(self.latest_time()).0 + DAYS_TO_REFUND + 1,
                _ => day_of(self.latest_time()).0 + u32::from(days),
            });
            let signer = start(&signer.0);
            self.amended(Row { account, subject, first, signer, sponsor, last_day, backing: Backing::Allowance })
        };
        let AccountAction::Import(import) = action else {
            return Vec::from_iter(subject_of(self.case.operation).map(|(subject, days)| row(subject, id, days)));
        };
        let (mut new, mark) =
            (Vec::<Row>::new(), import.is_complete.then(|| row(RowSubject::Reconciled, id, MOST_DAYS)));
        for row in import.entries.iter().map(|it| row(it.subject, it.first, it.days)).chain(mark) {
            let place = Place::of_row(&row);
            if !self.table.rows.contains_key(&place) && new.iter().all(|it| Place::of_row(it) != place) {
                new.push(row);
            }
        }
        new
    }

    /// What rules 9 make of a payment's row.
    fn amended(&self, row: Row) -> Row {
        let operation = self.case.operation;
        if self.case.rules < Rules::V9 || !matches!(row.subject, RowSubject::Payment { .. }) {
            return row;
        }
        let Some(terms) = sharing::written_terms(operation, self.latest_time()) else {
            return Row { signer: [0; 8], ..row };
        };
        let sponsor = if self.case.named().is_some() { row.sponsor } else { OWNER };
        Row { subject: RowSubject::Payment { key: sharing::keys_of(operation)[0], terms }, sponsor, ..row }
    }

    /// I9.
    fn is_owed(&self) -> bool {
        self.case.rules >= Rules::V9 && !self.is_stranger && self.case.is_of_promise()
    }

    /// I9: the rows that it writes, and whether its payer has claimed its key.
    fn judge_key(&self, new: Row) -> Result<(Vec<Row>, bool), Refusal> {
        let (operation, find) = (self.case.operation, |subject| self.table.like(new.account, subject).next());
        if self.case.rules < Rules::V9 {
            return self.judge_repeat(find(new.subject), |it| it == new.subject).map(|()| (vec![new], false));
        }
        let is_same = |row: &Row| sharing::is_same(operation, row, self.latest_time());
        let beside = Vec::from_iter(sharing::beside(&new).iter().filter_map(|it| find(it.subject)));
        let (mut rows, mut is_claimed) = (vec![new], false);
        let subjects = sharing::keys_of(operation)
            .into_iter()
            .map(|key| RowSubject::Payment { key, terms: protocol::Terms([0; 16]) });
        let keyed = Vec::from_iter(subjects.filter_map(find));
        let binds = |row: &Row| !self.is_owed() || row.signer == new.signer || is_same(row) && row.sponsor != [0; 8];
        for &row in beside.iter().chain(keyed.iter().filter(|it| binds(it))).filter(|it| is_same(it)) {
            self.judge_repeat(Some(row), |_| true)?;
        }
        for row in beside {
            self.judge_repeat(Some(row), |_| false)?;
        }
        for row in keyed {
            if binds(row) {
                self.judge_repeat(Some(row), |_| false)?;
                continue;
            }
            first_of([(is_same(row) && !sharing::is_claim(row), Gap)])?;
            (rows, is_claimed) = (sharing::beside(&new).into(), is_claimed || sharing::is_claim(row));
        }
        Ok((rows, is_claimed))
    }

    fn judge_repeat(&self, first: Option<&Row>, is_same: impl Fn(RowSubject) -> bool) -> Result<(), Refusal> {
        match first.filter(|row| !self.is_stranger || self.case.operation.signer.0.starts_with(&row.signer)) {
            Some(row) if is_same(row.subject) => {
                let (why, balance) = Denial::repeat_of(row.first);
                Err(Refusal { outcome: Outcome::Denied(why), balance })
            }
            Some(_) => Err(KeyReused.into()),
            None => Ok(()),
        }
    }

    fn judge_payment(&self, new: Row) -> Result<Vec<Row>, Refusal> {
        let Case { operation, block_time, .. } = *self.case;
        let (rows, is_claimed) = self.judge_key(new)?;
        let (idempotency, debit) = match &operation.action {
            _ if self.is_stranger => return Ok(rows),
            AccountAction::Pay(it) => (Some(it.idempotency), Some(&it.debit)),
            AccountAction::AuthorizeOnce(it) => (Some(it.idempotency), None),
            AccountAction::Debit(debit) => (None, Some(debit)),
            _ => unreachable!("nothing else has a key"),
        };
        let date = idempotency.is_none().then(|| since_of(&operation.nonce).0 / 1_000_000);
        let days =
            idempotency.map_or((date == Some(1)).then_some(MOST_DAYS), |it| (it.past == Past::Ask).then_some(it.days));
        let is_unknown = days.map(|it| block_time - DAY * (1 + u32::from(it))).is_some_and(|since| {
            self.predates_fingerprints(since)
                || debit.is_some() && self.past.has_any_order(new.account, Second::of(since))
        });
        let has_a_past = idempotency.is_none_or(|it| it.past != Past::None);
        let plain = debit.map(|it| protocol::Debit { close: false, expected: None, ..it.clone() });
        let order =
            plain.as_ref().filter(|it| idempotency.is_some_and(|own| own.key == super::order_key(it))).or(debit);
        let was_paid = has_a_past && order.is_some_and(|it| self.past.has_order(new.account, it));
        let is_of_job = has_a_past
            && debit.is_some_and(|it| it.close || it.expected.is_some())
            && self.case.named().is_some_and(|it| it.reserve || it.payees.is_some());
        first_of([
            (was_paid, Repeated),
            (is_claimed && self.has(RowSubject::Gap(new.account.bucket())), Gap),
            (self.has_gap() && !is_of_job, Gap),
            (date.is_some_and(|it| it != 1 && it != u64::from(u32::MAX)), Forgotten),
            (is_unknown && (is_claimed || !self.has(RowSubject::Reconciled)), Forgotten),
        ])?;
        Ok(rows)
    }

    fn judge_refund(&self, refund: &Refund, new: &Row) -> Result<(), Refusal> {
        let (Refund { fare, earlier: listed, .. }, (id, key, amount, _)) = (refund, refund_in(new));
        let rows = Vec::from_iter(self.table.like(new.account, new.subject));
        let same_key = rows.iter().find(|row| refund_in(row).1 == key);
        let old_return = rows.iter().find(|row| refund.key.0 == [0; 16] && refund_in(row).3);
        let is_same = |it| matches!(it, RowSubject::Refund { amount: its, .. } if its == amount);
        self.judge_repeat(same_key.or(old_return).copied(), is_same)?;
        if self.is_stranger {
            return Ok(());
        }
        let (count, listed_sum) = listed.map_or((0, 0), |it| (it.count, it.sum.0));
        let amounts =
            |numbered| rows.iter().map(|row| refund_in(row)).filter(move |it| it.3 == numbered).map(|it| it.2.0);
        let older = amounts(true).fold(0, u64::saturating_add).max(listed_sum);
        let refunded = amounts(false).fold(older, u64::saturating_add);
        let since = fare.expiry() - MAX_LIFETIME - Duration::from_secs(300);
        Ok(first_of([
            (fare.expiry() > self.latest_time() + DAY, NotPermitted),
            (new.last_day < day_of(self.case.steady_time()) || new.last_day <= self.table.swept, TooOld),
            (fare.network() != self.case.operation.network && self.has_gap(), Gap),
            (self.past.has_refund(new.account, id, count), Forgotten),
            (u128::from(refunded) + u128::from(amount.0) > share_of(fare, new.account), ExceedsFare(Amount(refunded))),
            (self.predates_fingerprints(since) && !self.has(RowSubject::Reconciled), Gap),
        ])?)
    }

    /// I6: an older gate's till makes a fare's first refund, or none.
    fn judge_return(&self, new: &Row) -> Result<(), Denial> {
        let has_had_one = self.has(new.subject) || self.past.has_refund(new.account, refund_in(new).0, 0);
        let since =
            since_of(&self.case.operation.nonce).min(self.case.operation.expiry - std::time::Duration::from_secs(900));
        let may_be_swept = day_of(since).0 + DAYS_TO_REFUND <= self.table.swept.0;
        first_of([(!self.is_stranger && has_had_one, Repeated), (!self.is_stranger && may_be_swept, Forgotten)])
    }

    /// I6: a till's probe is answered, and no other number runs.
    fn judge_series(&self) -> Result<(), Denial> {
        let operation = self.case.operation;
        let has_run =
            |(fare, number, _): (TransferId, _, _)| self.past.has_refund(self.account(), start(&fare.0), number);
        match number_of(operation) {
            Some(PROBE) => {
                Err(if self.predates_fingerprints(since_of(&operation.nonce)) { Forgotten } else { Repeated })
            }
            Some(_) if !self.is_stranger => {
                Err(if super::old_refund_of(operation).is_some_and(has_run) { Repeated } else { Forgotten })
            }
            None if !self.is_stranger && self.has_refunds_of_reference() => Err(Forgotten),
            _ => Ok(()),
        }
    }

    /// I6: rules 5 knew a refund only by its `expected` and its reference.
    fn has_refunds_of_reference(&self) -> bool {
        let AccountAction::Debit(Debit { expected: Some(_), legs, .. }) = &self.case.operation.action else {
            return false;
        };
        let fare = if let [leg] = &legs[..] { leg.reference.as_str().parse::<TransferId>().ok() } else { None };
        fare.is_some_and(|it| {
            self.has(RowSubject::Refund { fare: start(&it.0), key: [0; 6], amount: Amount::ZERO, is_numbered: false })
        })
    }

    /// I3.
    fn have_room(&self, new: &[Row]) -> bool {
        let most = if self.case.named().is_some() { MOST_OF_AUTHORIZATION } else { MOST_OF_OWNER };
        new.iter().all(|row| {
            let is_alike = |other: &&Row| Place::of_row(other).3 == Place::of_row(row).3;
            let alike = self.table.like(row.account, row.subject).count() + new.iter().filter(is_alike).count();
            self.table.counted(Count::of_sponsor(row)) + new.len() as u32 <= most && alike <= MOST_OF_FARE
        })
    }

    /// I3: gives each row its backing. Returns the records with the deposits.
    fn back(&self, new: &mut [Row], mut records: Vec<Authorization>) -> Result<Vec<Authorization>, Outcome> {
        let account = self.account();
        let [mut of_bucket, mut free, mut deposits] =
            [Count::FreeOfBucket(account.bucket()), Count::Free(account), Count::Deposits(account)]
                .map(|it| self.table.counted(it));
        let mut has_last = self.case.rules >= Rules::V9
            && self.table.counted(Count::Last(account)) == 0
            && self.table.counted(Count::LastOfBucket(account.bucket())) < LAST_OF_BUCKET;
        for row in new {
            let has_room = of_bucket < FREE_OF_BUCKET;
            match (!has_room || free >= FREE_OF_ACCOUNT).then(|| self.deposit(&records, deposits + 1)) {
                Some(Ok(after)) => (row.backing, records, deposits) = (Backing::Deposit, after, deposits + 1),
                Some(Err(Outcome::Declined)) if !has_room && has_last => {
                    (row.backing, has_last) = (Backing::Last, false)
                }
                Some(Err(why)) if !has_room => return Err(why),
                _ => (of_bucket, free) = (of_bucket + 1, free + 1),
            }
        }
        Ok(records)
    }

    /// A card or a mandate spends the unit too.
    fn deposit(&self, records: &[Authorization], rows: u32) -> Result<Vec<Authorization>, Outcome> {
        let (mut records, operation) = (with_deposits(records, rows), self.case.operation);
        if let Some(named) = records.iter_mut().find(|it| Some(it.id) == operation.authorization() && !it.reserve) {
            *named = self.case.charge(*named, 1).ok_or(Outcome::Denied(OverLimit))?;
        }
        first_of([(sum(operation) > available(self.case.balance, &records), Outcome::Declined)]).map(|()| records)
    }
}

fn refund_in(row: &Row) -> ([u8; 16], [u8; 6], Amount, bool) {
    let RowSubject::Refund { fare, key, amount, is_numbered } = row.subject else {
        unreachable!("{row:?} is no refund")
    };
    (fare, key, amount, is_numbered)
}
