//! P9 to P14: who may do what to an account. These rules see one account and the clocks, and move no money themselves.

use protocol::AuthorizationKind::{Card, Hold};
use protocol::{
    AccountAction, AccountOperation, Amount, Authorization, Authorize, Debit, Denial, MAX_AUTHORIZATIONS,
    MAX_CARD_HOLD, MAX_HOLDS_OF_A_CARD, MAX_WITH_LIENS, OperationId, Time,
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
    /// The one that it closes, with its last total.
    pub closed: Option<Authorization>,
    /// How much more it could lock.
    spare: u128,
}

impl Allowed {
    /// I3: the same with one more row that locks a unit, which makes so many `rows`. A card or a mandate spends that unit too.
    pub(crate) fn with_key_deposit(
        &self,
        rows: u32,
        operation: &AccountOperation,
        now: Time,
    ) -> Result<Self, NotAllowed> {
        let mut records = self.records.clone();
        if let Some(named) = records.iter_mut().find(|it| Some(it.id) == operation.authorization() && !it.reserve) {
            use_limit(named, Amount(1), now).map_err(NotAllowed::Denied)?;
        }
        set_key_deposit(&mut records, rows);
        require(records.len() <= MAX_WITH_LIENS, Denial::TooManyKeys).map_err(NotAllowed::Denied)?;
        let more = Authorization::locked(&records) - Authorization::locked(&self.records);
        Ok(Self { records, closed: self.closed, spare: self.spare.checked_sub(more).ok_or(NotAllowed::Declined)? })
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
) -> Result<Allowed, NotAllowed> {
    // D9: a lien stands in the way of no close, and of no debit under a hold.
    let only_unlocks = matches!(operation.action, AccountAction::Close(_))
        || records.iter().any(|it| it.reserve && Some(it.id) == operation.authorization());
    let mut case = Case { operation, records, clocks };
    let action = &operation.action;
    let (closed, spent) = match (action.debit(), action.terms(), action) {
        (Some(debit), ..) => {
            let sum = debit.sum().ok_or(NotAllowed::Declined)?;
            (case.debit(debit, sum), sum)
        }
        (_, Some(terms), _) => (case.authorize(id, terms).map(|()| None), Amount::ZERO),
        (.., AccountAction::Close(id)) => (case.close(*id).map(Some), Amount::ZERO),
        _ => (case.signed_under(None).map(|_| None), Amount::ZERO),
    };
    let closed = closed.map_err(NotAllowed::Denied)?;
    // M7: keys are free, so nothing succeeds without money. Only an import, and a debit of all that there is, could.
    if balance == Amount::ZERO || action.debit().is_some() && spent == Amount::ZERO {
        return Err(NotAllowed::Declined);
    }
    // P14: one test covers a new deposit, a new hold and a debit. A hold's debit has just unlocked what it spends.
    let needed = if only_unlocks { Authorization::covered } else { Authorization::locked };
    let spare = u128::from(balance.0).checked_sub(needed(&case.records) + u128::from(spent.0));
    Ok(Allowed { records: case.records, closed, spare: spare.ok_or(NotAllowed::Declined)? })
}

/// V1: the owner and its cards may see the balance. A back office, which signs for holds and mandates, may not.
pub fn may_see_balance(operation: &AccountOperation, records: &[Authorization]) -> bool {
    let named = records.iter().find(|it| Some(it.id) == operation.authorization());
    operation.is_by_owner() || named.is_some_and(|it| it.key == operation.signer && it.kind() == Card)
}

struct Case<'a> {
    operation: &'a AccountOperation,
    records: Vec<Authorization>,
    clocks: Clocks,
}

impl Case<'_> {
    /// P9.
    fn authorize(&mut self, id: OperationId, terms: &Authorize) -> Result<(), Denial> {
        let (&Authorize { card, key, limit, period_s, until, reserve, .. }, now) = (terms, self.clocks.block);
        if let Some(at) = self.signed_under(card)? {
            let card = &mut self.records[at];
            require(card.kind() == Card && reserve && until <= now + MAX_CARD_HOLD, Denial::NotPermitted)?;
            require(now <= card.until.min(until), Denial::Lapsed)?;
            use_limit(card, limit, now)?;
        }
        require(now <= until, Denial::Lapsed)?;
        let of_card = self.records.iter().filter(|it| card.is_some() && it.card == card).count();
        let open = self.records.iter().filter(|it| !it.is_key_deposit()).count();
        require(open < MAX_AUTHORIZATIONS && of_card < MAX_HOLDS_OF_A_CARD, Denial::TooMany)?;
        let (payees, total, used) = (Authorization::bind(&terms.payees), Amount::ZERO, Amount::ZERO);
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
            period: 0,
            used,
        });
        Ok(())
    }

    /// P10, P11. Returns the hold that it closes.
    fn debit(&mut self, debit: &Debit, sum: Amount) -> Result<Option<Authorization>, Denial> {
        let lien = self.records.iter().position(|it| it.is_lien() && Some(it.id) == debit.authorization);
        let at = if lien.is_some() { lien } else { self.signed_under(debit.authorization)? };
        let Some(at) = at else { return Ok(None) };
        // With a reference, a stranger could pass a repayment off as the payment of an order.
        let is_bare = || !debit.close && debit.legs.iter().all(|leg| leg.reference.as_str().is_empty());
        require(lien.is_none() || is_bare(), Denial::NotPermitted)?;
        let (record, now) = (&mut self.records[at], self.clocks.block);
        if record.kind() != Hold {
            require(!debit.close, Denial::NotPermitted)?;
            require(now <= record.until, Denial::Lapsed)?;
        }
        let named = || Authorization::bind(&Vec::from_iter(debit.legs.iter().map(|leg| leg.payee)));
        require(record.payees.is_none() || record.payees == named(), Denial::WrongPayees)?;
        require(debit.expected.is_none_or(|expected| expected == record.total), Denial::UnexpectedTotal)?;
        use_limit(record, sum, now)?;
        record.total = record.total.checked_add(sum).ok_or(Denial::OverLimit)?;
        let is_repaid = lien.is_some() && record.total == record.limit;
        Ok((debit.close || is_repaid).then(|| self.records.remove(at)))
    }

    /// P12.
    fn close(&mut self, id: OperationId) -> Result<Authorization, Denial> {
        let at = self.records.iter().position(|it| it.id == id).ok_or(Denial::NotAuthorized)?;
        let record = &self.records[at];
        let (is_owner, is_its_key) = (self.operation.is_by_owner(), self.operation.signer == record.key);
        if record.kind() == Hold {
            let why = if is_owner { Denial::NotOverdue } else { Denial::NotAuthorized };
            require(is_its_key || record.until < self.clocks.elapsed && !record.is_lien(), why)?;
        } else {
            require(is_owner, if is_its_key { Denial::NotPermitted } else { Denial::NotAuthorized })?;
        }
        Ok(self.records.remove(at))
    }

    /// The place of the named record, whose key must be the signer. If none is named, the owner must be. The owner cannot
    /// stand in for a record's key, or a rider could empty a hold before the exit.
    fn signed_under(&self, named: Option<OperationId>) -> Result<Option<usize>, Denial> {
        let Some(id) = named else {
            return require(self.operation.is_by_owner(), Denial::NotAuthorized).map(|()| None);
        };
        let at = self.records.iter().position(|it| it.id == id && it.key == self.operation.signer);
        at.map(Some).ok_or(Denial::NotAuthorized)
    }
}

/// P11.
fn use_limit(record: &mut Authorization, amount: Amount, now: Time) -> Result<(), Denial> {
    let left = record.remaining(now).checked_sub(amount).ok_or(Denial::OverLimit)?;
    (record.period, record.used) = (record.period_at(now), Amount(record.limit.0 - left.0));
    Ok(())
}

fn require(holds: bool, otherwise: Denial) -> Result<(), Denial> {
    if holds { Ok(()) } else { Err(otherwise) }
}
