//! P9 to P14: who may do what to an account. These rules see one account and the clocks, and move no money themselves.

use crate::control::{change_under, judge_change};
use protocol::AuthorizationKind::{Card, Hold};
use protocol::{
    AccountAction, AccountOperation, Amount, Authorization, Authorize, CLOCK_TOLERANCE, Control, Debit, Denial,
    MAX_AUTHORIZATIONS, MAX_CARD_HOLD, MAX_HOLDS_OF_A_CARD, MAX_WITH_LIENS, OperationId, Rules, Time,
};

/// P13.
#[derive(Clone, Copy)]
pub struct Clocks {
    pub block: Time,
    /// M3's `now`, which clocks that jump ahead do not move at once.
    pub elapsed: Time,
}

/// An operation may go ahead: what is available with these records covers all its legs.
pub struct Allowed {
    /// The account's, after it.
    pub records: Vec<Authorization>,
    /// Those that it closes, with their last totals.
    pub closed: Vec<Authorization>,
    /// How much more it could lock.
    spare: u128,
}

impl Allowed {
    /// I3: the same with one more row that locks a unit, which makes so many `rows`. A card or a mandate spends that unit too.
    pub(crate) fn with_key_deposit(
        &self,
        rows: u32,
        operation: &AccountOperation,
        now: (Time, Rules),
    ) -> Result<Self, NotAllowed> {
        let mut records = self.records.clone();
        if let Some(at) = records.iter().position(|it| Some(it.id) == operation.authorization() && !it.reserve) {
            use_limit(&mut records, at, Amount(1), now).map_err(NotAllowed::Denied)?;
        }
        set_key_deposit(&mut records, rows);
        require(records.len() <= MAX_WITH_LIENS, Denial::TooManyKeys).map_err(NotAllowed::Denied)?;
        let more = Authorization::locked(&records) - Authorization::locked(&self.records);
        Ok(Self {
            records,
            closed: self.closed.clone(),
            spare: self.spare.checked_sub(more).ok_or(NotAllowed::Declined)?,
        })
    }
}

/// I3: makes an account's records lock what so many `rows` need.
pub fn set_key_deposit(records: &mut Vec<Authorization>, rows: u32) {
    let at = records.iter().position(Authorization::is_key_deposit).unwrap_or(records.len());
    records.splice(at..records.len().min(at + 1), Authorization::key_deposit(rows));
}

pub enum NotAllowed {
    Denied(Denial),
    /// Too little is available. Only a signer who has the right to the operation learns so.
    Declined,
}

/// Judges a well-formed operation, given its account's balance and records.
pub fn judge(
    (id, operation): (OperationId, &AccountOperation),
    balance: Amount,
    records: Vec<Authorization>,
    clocks: Clocks,
    rules: Rules,
) -> Result<Allowed, NotAllowed> {
    let (action, control) = (&operation.action, Control::of(operation.account, &records));
    // D9: a lien stands in the way of no close, no change of control, and no debit under a hold.
    let only_unlocks = spends_nothing(action) || named_hold(operation, &records).is_some();
    let is_stopped = is_stopped_by_freeze(operation, &records);
    let mut case = Case { operation, records, clocks, rules, control };
    let (closed, spent) = match (action.debit(), action.terms(), action) {
        (Some(debit), ..) => {
            let sum = debit.sum().ok_or(NotAllowed::Declined)?;
            (case.debit(debit, sum), sum)
        }
        (_, Some(terms), _) => (case.authorize(id, terms).map(|()| Vec::new()), Amount::ZERO),
        (.., AccountAction::Close(id)) => (case.close(*id), Amount::ZERO),
        (.., AccountAction::Control(it)) => {
            let allowed = judge_change(it.change, operation.signer, control, &case.records);
            (allowed.map(|()| change_under(rules, operation.account, &mut case.records, it.change)), Amount::ZERO)
        }
        _ => (case.signed_under(None).map(|_| Vec::new()), Amount::ZERO),
    };
    let closed = closed.map_err(NotAllowed::Denied)?;
    if is_stopped {
        return Err(if action.rules() < Rules::CONTROL {
            NotAllowed::Declined
        } else {
            NotAllowed::Denied(Denial::Frozen)
        });
    }
    // M7: keys are free, so nothing succeeds without money. Only an import, and a debit of all that there is, could.
    if balance == Amount::ZERO || action.debit().is_some() && spent == Amount::ZERO {
        return Err(NotAllowed::Declined);
    }
    // P14: one test covers a new deposit, a new hold and a debit. A hold's debit has just unlocked what it spends.
    let needed = if only_unlocks { Authorization::covered } else { Authorization::locked };
    let spare = u128::from(balance.0).checked_sub(needed(&case.records) + u128::from(spent.0));
    Ok(Allowed { records: case.records, closed, spare: spare.ok_or(NotAllowed::Declined)? })
}

/// C4: a hold for another key was promised before the freeze. Otherwise a rider could freeze itself before the exit.
pub fn is_stopped_by_freeze(operation: &AccountOperation, records: &[Authorization]) -> bool {
    Control::of(operation.account, records).is_frozen
        && !spends_nothing(&operation.action)
        && named_hold(operation, records).is_none_or(|it| it.key == operation.account.0)
}

fn spends_nothing(action: &AccountAction) -> bool {
    matches!(action, AccountAction::Close(_) | AccountAction::Control(_))
}

fn named_hold<'a>(operation: &AccountOperation, records: &'a [Authorization]) -> Option<&'a Authorization> {
    records.iter().find(|it| it.reserve && Some(it.id) == operation.authorization())
}

/// V1: the owner and its cards may see the balance. A back office, which signs for holds and mandates, may not.
pub fn may_see_balance(operation: &AccountOperation, records: &[Authorization]) -> bool {
    let named = records.iter().find(|it| Some(it.id) == operation.authorization());
    let (&AccountOperation { account, signer, .. }, control) = (operation, Control::of(operation.account, records));
    signer == control.key || named.is_some_and(|it| control.signer_of(account, it) == signer && it.kind() == Card)
}

struct Case<'a> {
    operation: &'a AccountOperation,
    records: Vec<Authorization>,
    clocks: Clocks,
    rules: Rules,
    control: Control,
}

impl Case<'_> {
    /// P9.
    fn authorize(&mut self, id: OperationId, terms: &Authorize) -> Result<(), Denial> {
        let (&Authorize { card, key, limit, period_s, until, reserve, .. }, now) = (terms, self.clocks.block);
        let mut period = Authorization::first_period(self.operation.action.shift_minutes());
        if let Some(at) = self.signed_under(card)? {
            let card = &self.records[at];
            require(card.kind() == Card && reserve && until <= now + MAX_CARD_HOLD, Denial::NotPermitted)?;
            require(now <= card.until.min(until), Denial::Lapsed)?;
            use_limit(&mut self.records, at, limit, (now, self.rules))?;
            period = (self.rules >= Rules::FAIR_LIMITS).into();
        }
        require(now <= until, Denial::Lapsed)?;
        let of_card = self.records.iter().filter(|it| card.is_some() && it.card == card).count();
        require(Authorization::room(&self.records) > 0 && of_card < MAX_HOLDS_OF_A_CARD, Denial::TooMany)?;
        let (payees, total, used) = (Authorization::bind(&terms.payees), Amount::ZERO, Amount::ZERO);
        // C3: only a key that has signed for it follows the account's. A rider could otherwise take an operator's key for a
        // moment, and its holds with it.
        let key = if self.is_by_owner() && key == self.control.key { self.operation.account.0 } else { key };
        self.records.push(Authorization {
            id,
            key,
            payees,
            limit,
            period_s,
            until,
            reserve,
            card,
            total,
            period,
            used,
        });
        self.limit_long_holds()
    }

    /// C3: only its own key closes a hold, so those that last must never fill the room that each new key gets.
    fn limit_long_holds(&self) -> Result<(), Denial> {
        let is_long = |it: &&Authorization| {
            let is_promised = it.reserve && !it.is_internal() && it.key != self.operation.account.0;
            is_promised && it.until > self.clocks.block + MAX_CARD_HOLD
        };
        let adds_one = self.records.last().as_ref().is_some_and(is_long);
        require(!adds_one || self.records.iter().filter(is_long).count() <= MAX_AUTHORIZATIONS, Denial::TooMany)
    }

    /// P10, P11. Returns the hold that it closes.
    fn debit(&mut self, debit: &Debit, sum: Amount) -> Result<Vec<Authorization>, Denial> {
        let lien = self.records.iter().position(|it| it.is_lien() && Some(it.id) == debit.authorization);
        let at = if lien.is_some() { lien } else { self.signed_under(debit.authorization)? };
        let Some(at) = at else { return Ok(Vec::new()) };
        // With a reference, a stranger could pass a repayment off as the payment of an order.
        let is_bare = || !debit.close && debit.legs.iter().all(|leg| leg.reference.as_str().is_empty());
        require(lien.is_none() || is_bare(), Denial::NotPermitted)?;
        let (record, now) = (&self.records[at], self.clocks.block);
        if record.kind() != Hold {
            require(!debit.close, Denial::NotPermitted)?;
            require(now <= record.until, Denial::Lapsed)?;
        }
        let named = || Authorization::bind(&Vec::from_iter(debit.legs.iter().map(|leg| leg.payee)));
        require(record.payees.is_none() || record.payees == named(), Denial::WrongPayees)?;
        require(debit.expected.is_none_or(|expected| expected == record.total), Denial::UnexpectedTotal)?;
        use_limit(&mut self.records, at, sum, (now, self.rules))?;
        let record = &mut self.records[at];
        record.total = record.total.checked_add(sum).ok_or(Denial::OverLimit)?;
        let is_repaid = lien.is_some() && record.total == record.limit;
        Ok(if debit.close || is_repaid { self.remove(at) } else { Vec::new() })
    }

    /// P12.
    fn close(&mut self, id: OperationId) -> Result<Vec<Authorization>, Denial> {
        let at = self.records.iter().position(|it| it.id == id).ok_or(Denial::NotAuthorized)?;
        let record = &self.records[at];
        let (is_owner, is_its_key) = (self.is_by_owner(), self.is_signed_by(record));
        if record.kind() == Hold {
            let why = if is_owner { Denial::NotOverdue } else { Denial::NotAuthorized };
            require(is_its_key || record.until < self.clocks.elapsed && !record.is_lien(), why)?;
        } else {
            require(is_owner, if is_its_key { Denial::NotPermitted } else { Denial::NotAuthorized })?;
        }
        Ok(self.remove(at))
    }

    /// P11: what a hold has not paid goes back to its card, if that still counts it.
    fn remove(&mut self, at: usize) -> Vec<Authorization> {
        let closed = self.records.remove(at);
        let counts_it = |it: &&mut Authorization| Some(it.id) == closed.card && closed.period > 0;
        if let Some(card) = self.records.iter_mut().find(counts_it) {
            card.used = Amount(card.used.0.saturating_sub(closed.limit.0 - closed.total.0));
        }
        vec![closed]
    }

    /// The place of the named record, whose key must be the signer. If none is named, the owner must be. The owner cannot
    /// stand in for a record's key, or a rider could empty a hold before the exit.
    fn signed_under(&self, named: Option<OperationId>) -> Result<Option<usize>, Denial> {
        let Some(id) = named else {
            return require(self.is_by_owner(), Denial::NotAuthorized).map(|()| None);
        };
        let at = self.records.iter().position(|it| it.id == id && self.is_signed_by(it));
        at.map(Some).ok_or(Denial::NotAuthorized)
    }

    fn is_by_owner(&self) -> bool {
        self.operation.signer == self.control.key
    }

    fn is_signed_by(&self, record: &Authorization) -> bool {
        self.operation.signer == self.control.signer_of(self.operation.account, record)
    }
}

/// P11, P13. A count that starts again has none of the card's holds in it, even if the clocks have returned to their period.
fn use_limit(
    records: &mut [Authorization],
    at: usize,
    amount: Amount,
    (now, rules): (Time, Rules),
) -> Result<(), Denial> {
    let record = records[at];
    // An account's next shard may be behind its last by twice what a block's date may be off.
    let (start, skew) = (record.start_of_period(), 2 * CLOCK_TOLERANCE);
    let now = if rules >= Rules::STEADY_PERIODS && start <= now + skew { now.max(start) } else { now };
    let (left, period) = (record.remaining(now).checked_sub(amount).ok_or(Denial::OverLimit)?, record.period_at(now));
    if period != record.period {
        records.iter_mut().filter(|it| it.card == Some(record.id)).for_each(|hold| hold.period = 0);
    }
    records[at] = Authorization { period, used: Amount(record.limit.0 - left.0), ..record };
    Ok(())
}

pub(crate) fn require(holds: bool, otherwise: Denial) -> Result<(), Denial> {
    if holds { Ok(()) } else { Err(otherwise) }
}
