//! I1, I9: what rules 9 take for the same payment, and what they do when several parties use one key.

use super::asking::{hashed, order_key, subject_of, terms_of};
use super::start;
use protocol::{
    AccountAction, AccountOperation, Authorize, Debit, IdempotencyKey, Leg, Past, Row, RowSubject, Terms, Time,
};

pub const OWNER: [u8; 8] = [0xff; 8];

/// It is for a key that is neither the signer's nor the account's.
pub fn promise_of(operation: &AccountOperation) -> Option<&Authorize> {
    operation.action.terms().filter(|it| it.reserve && ![operation.signer, operation.account.0].contains(&it.key))
}

/// Unless it pays all there is.
pub fn stated(operation: &AccountOperation) -> Option<&Debit> {
    operation.action.debit().filter(|_| !matches!(&operation.action, AccountAction::Pay(it) if it.all))
}

/// The keys under which it may have been paid. It writes the first.
pub fn keys_of(operation: &AccountOperation) -> Vec<IdempotencyKey> {
    let Some((RowSubject::Payment { key, .. }, _)) = subject_of(operation) else { return Vec::new() };
    let is_chosen = operation.action.idempotency().is_some_and(|it| it.past == Past::None);
    for debit in operation.action.debit().filter(|_| !is_chosen).into_iter() {
        for close in [debit.close, false] {
            let mut order = Debit { close, ..debit.clone() };
            if order_key(&order) == key {
                order.legs.sort_by_key(|leg| borsh::to_vec(leg).expect("it is in memory"));
                let others = if order.legs.len() <= 4 { orders_of(&order.legs) } else { Vec::new() };
                let others = others.into_iter().map(|legs| order_key(&Debit { legs, ..order.clone() }));
                return [order_key(&order), key, order_key(debit)].into_iter().chain(others).collect();
            }
        }
    }
    vec![key]
}

/// What its row has. None if it has no key.
pub fn written_terms(operation: &AccountOperation, time: Time) -> Option<Terms> {
    let Some((RowSubject::Payment { terms, .. }, _)) = subject_of(operation) else { return None };
    Some(match (stated(operation), operation.action.terms()) {
        (Some(debit), _) => {
            let mut sorted = debit.clone();
            sorted.legs.sort_by_key(|leg| (leg.payee.0.0, leg.amount.0));
            terms_of(&sorted)
        }
        (_, Some(hold)) if promise_of(operation).is_some() => {
            let seconds = (hold.until.0.saturating_sub(time.0) / 1_000_000).min(u32::MAX.into()) as u32;
            let promise = hashed(&(3u8, hold.key, &hold.payees, hold.limit));
            Terms(start(&[&promise.0[..12], &seconds.to_le_bytes()].concat()))
        }
        (_, Some(hold)) if hold.reserve => hashed(&(4u8, &hold.payees, hold.limit)),
        _ => terms,
    })
}

pub fn is_same(operation: &AccountOperation, first: &Row, time: Time) -> bool {
    let (RowSubject::Payment { terms, .. } | RowSubject::Beside { terms, .. }) = first.subject else { return false };
    let own = written_terms(operation, time).expect("it has a key");
    let is_as_listed = matches!(subject_of(operation), Some((RowSubject::Payment { terms: it, .. }, _)) if it == terms);
    if promise_of(operation).is_some() {
        let seconds = |it: Terms| u64::from(u32::from_le_bytes(start(&it.0[12..])));
        let lasts = terms.0[..12] == own.0[..12] && seconds(terms) + 60 >= seconds(own);
        return !is_claim(first) && (is_as_listed || lasts);
    }
    let is_reordered = stated(operation).is_some_and(|debit| {
        let legs = Vec::from_iter(debit.legs.iter().filter(|leg| leg.amount.0 > 0).cloned());
        legs.len() <= 4 && orders_of(&legs).into_iter().any(|legs| terms_of(&Debit { legs, ..debit.clone() }) == terms)
    });
    is_as_listed || terms == own || is_reordered
}

fn orders_of(legs: &[Leg]) -> Vec<Vec<Leg>> {
    let Some((last, rest)) = legs.split_last() else { return vec![Vec::new()] };
    let insert = |order: Vec<Leg>| {
        (0..legs.len()).map(move |at| [&order[..at], std::slice::from_ref(last), &order[at..]].concat())
    };
    orders_of(rest).into_iter().flat_map(insert).collect()
}

pub fn is_claim(row: &Row) -> bool {
    row.sponsor == [0; 8] && (row.signer == [0; 8] || row.first.0 == [0; 32])
}

/// The two rows that stand for a payment's.
pub fn beside(row: &Row) -> [Row; 2] {
    let RowSubject::Payment { key, terms } = row.subject else { unreachable!("{row:?} is no payment") };
    [hashed(&(5u8, key, row.signer)), hashed(&(6u8, key, terms))]
        .map(|name| Row { subject: RowSubject::Beside { name: name.0, terms }, ..*row })
}
