//! P8 to P14, done again by hand from the tables of `docs/payments.md`, for the checker and the simulator.
//!
//! It uses an [`Authorization`] only as a row of fields. Its methods and the limits beside it are the ledger's.

use super::control::{CONTROL_ID, OUTLIVED, Rights};
use super::keys::{self, DEPOSITS_ID};
use protocol::Denial::*;
use protocol::{
    AccountAction, AccountOperation, Address, Amount, Authorization, Authorize, Debit, Denial, Domain, Hash, NetworkId,
    Outcome, PayerBalance, Rules, Time,
};
use std::time::Duration;

const DEPOSIT: i128 = 5;
const MOST_RECORDS: usize = 16;
const MOST_WITH_OUTLIVED: usize = 24;
const MOST_HOLDS_OF_A_CARD: usize = 8;
/// P13: what a minute of shift adds to a record's `period`.
const SHIFTED: u64 = 1 << 48;
const LONGEST_HOLD_OF_A_CARD: Duration = Duration::from_secs(48 * 60 * 60);

/// An account as an operation finds it.
#[derive(Clone, Copy)]
pub struct Case<'a> {
    pub operation: &'a AccountOperation,
    pub balance: Amount,
    pub records: &'a [Authorization],
    pub block_time: Time,
    pub steady_clock: Time,
    pub rules: Rules,
}

/// An outcome that moves nothing, and what its settlement has in place of a balance.
#[derive(Clone, Copy)]
pub struct Refusal {
    pub outcome: Outcome,
    pub balance: PayerBalance,
}

impl From<Outcome> for Refusal {
    fn from(outcome: Outcome) -> Self {
        Self { outcome, balance: PayerBalance::Withheld }
    }
}

impl From<Denial> for Refusal {
    fn from(why: Denial) -> Self {
        Outcome::Denied(why).into()
    }
}

/// P14. It is below zero in no true state.
pub fn available(balance: Amount, records: &[Authorization]) -> i128 {
    let reserved = |it: &Authorization| if it.reserve { wide(it.limit) - wide(it.total) } else { 0 };
    wide(balance) - records.iter().map(|it| DEPOSIT + reserved(it)).sum::<i128>()
}

/// P14, C3, C4: the balance after a plain transfer, unless that is declined.
pub fn spend(payer: Address, balance: Amount, records: &[Authorization], amount: Amount) -> Option<Amount> {
    balance
        .checked_sub(amount)
        .filter(|_| Rights::of(payer, records).may_transfer() && wide(amount) <= available(balance, records))
}

/// P10: those above zero. None unless it is a debit.
pub fn paying_legs(operation: &AccountOperation) -> Vec<(Address, Amount)> {
    let Some(debit) = operation.action.debit() else { return Vec::new() };
    debit.legs.iter().filter(|leg| leg.amount != Amount::ZERO).map(|leg| (leg.payee, leg.amount)).collect()
}

/// M4: what makes an operation invalid, its signature aside.
pub fn malformed(operation: &AccountOperation, network: NetworkId) -> Option<&'static str> {
    let is_unusable = |it: &Address| it.0.is_weak() || !it.0.is_usable();
    let (names_bad_key, amount, has_bad_terms) = match (operation.action.terms(), operation.action.debit()) {
        (Some(it), _) => {
            (it.payees.iter().chain([&Address(it.key)]).any(is_unusable), wide(it.limit), it.reserve && it.period_s > 0)
        }
        (_, Some(it)) => (
            it.legs.iter().any(|leg| is_unusable(&leg.payee)),
            sum(operation).max(matches!(&operation.action, AccountAction::Pay(pay) if pay.all).into()),
            it.authorization.is_none() && (it.close || it.expected.is_some()),
        ),
        _ => (
            operation.action.control_change().and_then(|it| it.new_key()).is_some_and(|it| is_unusable(&Address(it))),
            1,
            false,
        ),
    };
    first_of([
        (operation.network != network, "it is for another network"),
        (amount == 0 || amount > u64::MAX.into(), "its amount is zero, or overflows"),
        (has_bad_terms || keys::malformed(operation), "its terms contradict each other"),
        (names_bad_key || operation.account.0.is_weak() || operation.signer.is_weak(), "it names an unusable key"),
    ])
    .err()
}

impl Case<'_> {
    /// The account's records afterwards, if the operation is done or paid. Otherwise its outcome.
    pub fn decide(&self) -> Result<Vec<Authorization>, Outcome> {
        if self.block_time > self.operation.expiry {
            return Err(Outcome::Expired);
        }
        self.decide_in_time()
    }

    /// The same, had it not come late.
    pub fn decide_in_time(&self) -> Result<Vec<Authorization>, Outcome> {
        let action = &self.operation.action;
        if let AccountAction::Control(it) = action {
            let records = self
                .rights()
                .change(self.operation.signer, it.change, self.records, self.rules)
                .map_err(Outcome::Denied)?;
            return if available(self.balance, &records) < 0 { Err(Outcome::Declined) } else { Ok(records) };
        }
        let (named, made) = match (action.terms(), action.debit(), action) {
            (Some(terms), ..) => self.authorize(terms).map(|(card, made)| (card, Some(made))),
            (_, Some(debit), _) => self.debit(debit).map(|named| (named, None)),
            (.., AccountAction::Close(_)) => self.close().map(|()| (None, None)),
            _ => self.signing().map(|_| (None, None)),
        }
        .map_err(Outcome::Denied)?;
        let after = |it: &Authorization| if Some(it.id) == self.operation.authorization() { named } else { Some(*it) };
        let mut records = Vec::from_iter(self.records.iter().filter_map(after).chain(made));
        if self.is_stopped() {
            return Err(if keys::rules_for(self.operation) == Rules::V8 {
                Outcome::Denied(Frozen)
            } else {
                Outcome::Declined
            });
        }
        // P11, P13.
        if let Some(card) = self.named().filter(|before| named.is_some_and(|it| it.period != before.period)) {
            let is_earlier = |it: &&mut Authorization| it.card == Some(card.id) && Some(**it) != made;
            records.iter_mut().filter(is_earlier).for_each(|it| it.period = 0);
        }
        if let Some(hold) = self.named().filter(|it| it.reserve && named.is_none() && it.period == 1)
            && let Some(card) = records.iter_mut().find(|it| Some(it.id) == hold.card)
        {
            card.used.0 -= (wide(hold.limit) - wide(hold.total) - sum(self.operation)) as u64;
        }
        if sum(self.operation) > available(self.balance, &records) { Err(Outcome::Declined) } else { Ok(records) }
    }

    /// C4.
    pub fn is_stopped(&self) -> bool {
        let is_promised = self.named().is_some_and(|it| it.reserve && Address(it.key) != self.operation.account);
        let is_free = matches!(self.operation.action, AccountAction::Close(_) | AccountAction::Control(_));
        self.rights().is_frozen && !is_promised && !is_free
    }

    /// I9: whether it debits a stated amount under a hold or a mandate that is not the account's own.
    pub fn is_of_promise(&self) -> bool {
        keys::stated(self.operation).is_some()
            && self.named().is_some_and(|it| !is_card(&it) && Address(it.key) != self.operation.account)
    }

    /// M3's `now`.
    pub fn steady_time(&self) -> Time {
        self.block_time.min(self.steady_clock)
    }

    /// P8, V1: if it is paid or declined.
    pub fn may_see_balance(&self) -> bool {
        self.is_by_owner() || self.signing().is_ok_and(|it| it.is_some_and(|it| is_card(&it)))
    }

    /// Returns what becomes of the card, and the new record.
    fn authorize(&self, terms: &Authorize) -> Result<(Option<Authorization>, Authorization), Denial> {
        let (card, time) = (self.signing()?, self.block_time);
        let is_short_hold = terms.reserve && terms.until <= time + LONGEST_HOLD_OF_A_CARD;
        let holds = |card: Authorization| self.records.iter().filter(|it| it.card == Some(card.id)).count();
        let open = Vec::from_iter(self.records.iter().filter(|it| it.id != DEPOSITS_ID && it.id != CONTROL_ID));
        let outlived = open.iter().filter(|it| it.reserve && it.period == OUTLIVED).count();
        let is_full = open.len() - outlived >= MOST_RECORDS || open.len() >= MOST_WITH_OUTLIVED;
        let charged = card.and_then(|card| self.charge(card, wide(terms.limit)));
        first_of([
            (card.is_some_and(|it| !is_card(&it) || !is_short_hold), NotPermitted),
            (card.is_some_and(|it| time > it.until) || time > terms.until, Lapsed),
            (card.is_some() && charged.is_none(), OverLimit),
            (is_full || card.is_some_and(|it| holds(it) >= MOST_HOLDS_OF_A_CARD), TooMany),
        ])?;
        let made = Authorization {
            id: self.operation.id(),
            key: if self.is_by_owner() && terms.key == self.operation.signer {
                self.operation.account.0
            } else {
                terms.key
            },
            payees: terms.payees.first().map(|_| Hash::of(Domain::Payees, &terms.payees)),
            limit: terms.limit,
            period_s: terms.period_s,
            until: terms.until,
            reserve: terms.reserve,
            card: terms.card,
            total: Amount::ZERO,
            period: match (charged, &self.operation.action) {
                (Some(_), _) if self.rules >= Rules::V8 => 1,
                (_, AccountAction::AuthorizeShifted(it)) => u64::from(it.shift_minutes) * SHIFTED,
                _ => 0,
            },
            used: Amount::ZERO,
        };
        let is_long = |it: &Authorization| {
            it.reserve && Address(it.key) != self.operation.account && it.until > time + LONGEST_HOLD_OF_A_CARD
        };
        first_of([(is_long(&made) && open.iter().filter(|it| is_long(it)).count() >= MOST_RECORDS, TooMany)])?;
        Ok((charged, made))
    }

    /// Returns what becomes of the named record.
    fn debit(&self, debit: &Debit) -> Result<Option<Authorization>, Denial> {
        let Some(record) = self.signing()? else { return Ok(None) };
        let (payees, sum) = (Vec::from_iter(debit.legs.iter().map(|leg| leg.payee)), sum(self.operation));
        first_of([
            (!record.reserve && debit.close, NotPermitted),
            (!record.reserve && self.block_time > record.until, Lapsed),
            (record.payees.is_some_and(|bound| bound != Hash::of(Domain::Payees, &payees)), WrongPayees),
            (debit.expected.is_some_and(|expected| expected != record.total), UnexpectedTotal),
        ])?;
        let total = Amount(u64::try_from(wide(record.total) + sum).or(Err(OverLimit))?);
        let charged = self.charge(Authorization { total, ..record }, sum).ok_or(OverLimit)?;
        Ok((!debit.close).then_some(charged))
    }

    fn close(&self) -> Result<(), Denial> {
        let record = self.named().ok_or(NotAuthorized)?;
        match (record.reserve, self.rights().key_of(&record) == self.operation.signer, self.is_by_owner()) {
            (true, ..) if record.until < self.steady_time() => Ok(()),
            (true, true, _) | (false, _, true) => Ok(()),
            (true, false, true) => Err(NotOverdue),
            (false, true, false) => Err(NotPermitted),
            (_, false, false) => Err(NotAuthorized),
        }
    }

    /// P11, P13. None if that is over its limit.
    pub(super) fn charge(&self, record: Authorization, amount: i128) -> Option<Authorization> {
        let minutes = record.period / SHIFTED;
        let period_in = |ahead_s: u64| match u64::from(record.period_s) {
            0 => record.period,
            length => {
                minutes * SHIFTED + (self.block_time.0 / 1_000_000 + ahead_s).saturating_sub(60 * minutes) / length
            }
        };
        let has_begun_elsewhere = self.rules >= Rules::V9 && (period_in(0)..=period_in(10)).contains(&record.period);
        let period = if has_begun_elsewhere { record.period } else { period_in(0) };
        let used = amount + if period == record.period { wide(record.used) } else { 0 };
        (used <= wide(record.limit)).then_some(Authorization { period, used: Amount(used as u64), ..record })
    }

    /// The record whose key has signed, or none if the owner has signed for itself.
    fn signing(&self) -> Result<Option<Authorization>, Denial> {
        match self.named() {
            Some(record) if self.rights().key_of(&record) == self.operation.signer => Ok(Some(record)),
            None if self.operation.authorization().is_none() && self.is_by_owner() => Ok(None),
            _ => Err(NotAuthorized),
        }
    }

    pub(super) fn named(&self) -> Option<Authorization> {
        self.records.iter().copied().find(|it| Some(it.id) == self.operation.authorization())
    }

    pub(super) fn is_by_owner(&self) -> bool {
        self.operation.signer == self.rights().key
    }

    fn rights(&self) -> Rights {
        Rights::of(self.operation.account, self.records)
    }
}

fn is_card(record: &Authorization) -> bool {
    !record.reserve && record.payees.is_none()
}

pub(super) fn sum(operation: &AccountOperation) -> i128 {
    paying_legs(operation).into_iter().map(|(_, amount)| wide(amount)).sum()
}

fn wide(amount: Amount) -> i128 {
    amount.0.into()
}

pub(super) fn first_of<T, const N: usize>(reasons: [(bool, T); N]) -> Result<(), T> {
    reasons.into_iter().try_for_each(|(applies, reason)| if applies { Err(reason) } else { Ok(()) })
}
