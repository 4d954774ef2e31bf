//! What an operation's bytes ask for: its key or its fare, whether it says so itself or by an old nonce.

use super::start;
use protocol::{
    AccountAction, AccountOperation, Address, Amount, Debit, Domain, Fare, Hash, IdempotencyKey, Leg, RowSubject,
    Rules, Terms, Time, Transfer, TransferId,
};

pub const MOST_DAYS: u16 = 400;
pub const DAYS_TO_REFUND: u32 = 90;

/// U4.
pub fn rules_for(operation: &AccountOperation) -> Rules {
    let is_old =
        matches!(operation.action, AccountAction::Authorize(_) | AccountAction::Debit(_) | AccountAction::Close(_));
    if is_old { Rules::V5 } else { Rules::V8 }
}

/// I6: a transfer that is to run once is judged as this.
pub fn as_operation(transfer: &Transfer) -> AccountOperation {
    let &Transfer { network, payer, payee, amount, nonce, expiry, .. } = transfer;
    let legs = vec![Leg { payee, amount, reference: transfer.reference.clone() }];
    let action = Debit { authorization: None, expected: None, close: false, legs }.into();
    AccountOperation { network, account: payer, signer: payer.0, nonce, expiry, action }
}

fn paying(debit: &Debit) -> impl Iterator<Item = &Leg> {
    debit.legs.iter().filter(|leg| leg.amount != Amount::ZERO)
}

pub fn order_key(debit: &Debit) -> IdempotencyKey {
    if let Some(total) = debit.expected {
        let order = (Vec::from_iter(paying(debit)), debit.authorization, total);
        return IdempotencyKey(start(&Hash::of(Domain::OrderKey, &order).0));
    }
    let hold = if debit.close { debit.authorization } else { None };
    IdempotencyKey(start(&Hash::of(Domain::OrderKey, &(Vec::from_iter(paying(debit)), hold)).0))
}

pub fn terms_of(debit: &Debit) -> Terms {
    hashed(&(0u8, Vec::from_iter(paying(debit).map(|leg| (leg.payee, leg.amount)))))
}

pub fn hashed(terms: &impl borsh::BorshSerialize) -> Terms {
    Terms(start(&Hash::of(Domain::Terms, terms).0))
}

/// M10: of a nonce in a series.
pub fn number_of(operation: &AccountOperation) -> Option<u16> {
    operation.nonce.starts_with(b"next:").then(|| u16::from_le_bytes(start(&operation.nonce[8..])))
}

/// M10: the time before which the signer of an old nonce answers for it.
pub fn since_of(nonce: &[u8; 16]) -> Time {
    let seconds = match nonce {
        [b'n', b'e', b'x', b't', b':', a, b, c, ..] => u32::from_le_bytes([*a, *b, *c, 0]).saturating_mul(3600),
        _ => nonce.strip_prefix(b"once:since").map_or(u32::MAX, |rest| u32::from_le_bytes(start(rest))),
    };
    Time(u64::from(seconds) * 1_000_000)
}

/// M10: the fare, the number and the amount of a refund as programs before rules 8 send it.
pub fn old_refund_of(operation: &AccountOperation) -> Option<(TransferId, u16, Amount)> {
    let AccountAction::Debit(Debit { expected: None, legs, .. }) = &operation.action else { return None };
    let [leg] = &legs[..] else { return None };
    Some((leg.reference.as_str().parse().ok()?, number_of(operation)?, leg.amount))
}

/// The row that its success writes, and for how many days. An import's are its entries.
pub fn subject_of(operation: &AccountOperation) -> Option<(RowSubject, u16)> {
    let refund = |fare: TransferId, key: &[u8], amount, is_numbered| {
        (RowSubject::Refund { fare: start(&fare.0), key: start(&key[10..]), amount, is_numbered }, 0)
    };
    let (idempotency, terms) = match &operation.action {
        AccountAction::Pay(it) if it.all => (it.idempotency, hashed(&(1u8, it.debit.legs[0].payee))),
        AccountAction::Pay(it) => (it.idempotency, terms_of(&it.debit)),
        AccountAction::AuthorizeOnce(once) => {
            let (it, key) = (&once.terms, if once.terms.reserve { None } else { Some(once.terms.key) });
            (once.idempotency, hashed(&(2u8, key, &it.payees, it.limit, it.period_s, it.reserve)))
        }
        AccountAction::Refund(it) => return Some(refund(it.fare.id(), &it.key.0, it.debit.legs[0].amount, false)),
        AccountAction::Debit(debit) if operation.nonce.starts_with(b"once:") => {
            return Some((RowSubject::Payment { key: order_key(debit), terms: terms_of(debit) }, MOST_DAYS));
        }
        _ => {
            let (fare, _, amount) = old_refund_of(operation).filter(|&(_, number, _)| number == 0)?;
            return Some(refund(fare, &operation.nonce, amount, true));
        }
    };
    Some((RowSubject::Payment { key: idempotency.key, terms }, idempotency.days))
}

/// What a fare pays that merchant.
pub fn share_of(fare: &Fare, merchant: Address) -> u128 {
    let legs = match fare {
        Fare::Transfer(it) => vec![(it.payee, it.amount)],
        Fare::Operation(it) => crate::check::authorizations::paying_legs(it),
    };
    legs.into_iter().filter(|&(payee, _)| payee == merchant).map(|(_, amount)| u128::from(amount.0)).sum()
}

/// M4: whether what rules 8 add to it contradicts itself.
pub fn malformed(operation: &AccountOperation) -> bool {
    let is_bad = |days: u16| days == 0 || days > MOST_DAYS;
    match &operation.action {
        AccountAction::Pay(it) => is_bad(it.idempotency.days) || it.all && it.debit.legs.len() != 1,
        AccountAction::AuthorizeOnce(it) => is_bad(it.idempotency.days),
        AccountAction::Refund(it) => {
            let pays_back =
                |leg: &Leg| leg.payee == it.fare.payer() && leg.reference.as_str() == it.fare.id().to_string();
            share_of(&it.fare, operation.account) == 0 || !matches!(&it.debit.legs[..], [leg] if pays_back(leg))
        }
        AccountAction::Import(it) => {
            let is_mark =
                |subject| matches!(subject, RowSubject::Reconciled | RowSubject::Gap(_) | RowSubject::Beside { .. });
            it.entries.is_empty() && !it.is_complete
                || it.entries.iter().any(|it| is_bad(it.days) || is_mark(it.subject))
        }
        AccountAction::AuthorizeShifted(it) => u32::from(it.shift_minutes) * 60 >= it.terms.period_s,
        AccountAction::Authorize(_) | AccountAction::Debit(_) | AccountAction::Close(_) | AccountAction::Control(_) => {
            false
        }
    }
}
