//! M2: when two signed transfers or operations are one order.

use protocol::{
    AccountAction, AccountOperation, Authorize, Debit, IdempotencyKey, Leg, NetworkId, Past, Reference, Time,
    Transaction, Transfer, TransferId,
};

/// None unless it is a payment, or a hold with a reference.
pub fn name_of(signed: &Transaction) -> Option<IdempotencyKey> {
    match signed {
        Transaction::Transfer(it) => Some(IdempotencyKey::name_of(&it.transfer.as_debit())),
        Transaction::Operation(it) => match &it.operation.action {
            AccountAction::Refund(_) => None,
            action => {
                action.debit().map(IdempotencyKey::name_of).or(action.terms().and_then(IdempotencyKey::name_of_hold))
            }
        },
    }
}

pub fn has_reference(signed: &Transaction) -> bool {
    match signed {
        Transaction::Transfer(it) => it.transfer.as_debit().has_reference(),
        Transaction::Operation(it) => {
            it.operation.action.debit().map_or(name_of(signed).is_some(), Debit::has_reference)
        }
    }
}

pub fn has_chosen_key(signed: &Transaction) -> bool {
    let Transaction::Operation(it) = signed else { return false };
    it.operation.action.refund().is_some() || it.operation.action.idempotency().is_some_and(|it| it.past == Past::None)
}

/// The same whenever one command is run: it leaves out the nonce, and the times that are counted from now.
pub fn order_of(signed: &Transaction) -> TransferId {
    match signed {
        Transaction::Transfer(it) => of_transfer(signed.network(), &it.transfer),
        Transaction::Operation(it) => of_operation(signed.network(), &it.operation),
    }
}

/// What that may be for the same order in `network`. An owner pays one payee by a transfer or by a debit, and without a
/// reference the ledger cannot tell that they are one order.
pub fn orders_in(network: NetworkId, signed: &Transaction) -> Vec<TransferId> {
    let (account, leg) = match signed {
        Transaction::Transfer(it) if is_named(signed) => return vec![of_transfer(network, &it.transfer)],
        Transaction::Transfer(it) => {
            let Transfer { payer, payee, amount, reference, .. } = it.transfer.clone();
            (payer, Leg { payee, amount, reference })
        }
        Transaction::Operation(it) => match &it.operation.action {
            AccountAction::Debit(Debit { authorization: None, legs, .. }) if legs.len() == 1 && !is_named(signed) => {
                (it.operation.account, legs[0].clone())
            }
            _ => return vec![of_operation(network, &it.operation)],
        },
    };
    let (Leg { payee, amount, reference }, nonce, expiry) = (leg.clone(), [0; 16], Time(0));
    let action = Debit { authorization: None, expected: None, close: false, legs: vec![leg] }.into();
    vec![
        Transfer { network, payer: account, payee, amount, nonce, reference, expiry }.id(),
        AccountOperation { network, account, signer: account.0, nonce, expiry, action }.id(),
    ]
}

fn of_transfer(network: NetworkId, transfer: &Transfer) -> TransferId {
    Transfer { network, nonce: [0; 16], expiry: Time(0), ..transfer.clone() }.id()
}

fn of_operation(network: NetworkId, operation: &AccountOperation) -> TransferId {
    let mut order = AccountOperation { network, nonce: [0; 16], expiry: Time(0), ..operation.clone() };
    match &mut order.action {
        AccountAction::Authorize(terms) => terms.until = Time(0),
        AccountAction::AuthorizeShifted(it) => it.terms.until = Time(0),
        AccountAction::AuthorizeOnce(it) if it.idempotency.past != Past::None => {
            order.action = Authorize { until: Time(0), ..it.terms.clone() }.into();
        }
        // Its key says no more than its terms do, and folders of format 7 have such an order with none.
        AccountAction::Pay(pay) if pay.idempotency.past != Past::None => order.action = pay.debit.clone().into(),
        _ => {}
    }
    // C3: the owner's payment is the same one after a change of key.
    if matches!(order.action, AccountAction::Debit(Debit { authorization: None, .. })) {
        order.signer = order.account.0;
    }
    order.id()
}

/// What tells one `--valid-for` from another. None if there was none. It is rounded to seconds, since a stored order
/// of format 5 counts its two times from different instants.
pub fn validity(signed: &Transaction) -> Option<i128> {
    let Transaction::Operation(it) = signed else { return None };
    let terms = it.operation.action.terms().filter(|_| !has_chosen_key(signed))?;
    let micros = i128::from(terms.until.0) - i128::from(it.operation.expiry.0);
    (terms.until != Time::NEVER).then_some((micros + 500_000).div_euclid(1_000_000))
}

/// Whether the same again can only be meant as the same order.
pub fn is_named(signed: &Transaction) -> bool {
    let is_some = |reference: &Reference| !reference.as_str().is_empty();
    match signed {
        Transaction::Transfer(it) => is_some(&it.transfer.reference),
        Transaction::Operation(it) => match &it.operation.action {
            AccountAction::Authorize(terms) => is_some(&terms.reference),
            AccountAction::AuthorizeShifted(it) => is_some(&it.terms.reference),
            AccountAction::Debit(debit) => debit.close || debit.has_reference(),
            _ => true,
        },
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pay::{alike, derived, unsettled};
    use protocol::{AuthorizeOnce, Pay, SignedOperation};

    /// The files of a `paid/` that format 8 has written, each with its name.
    fn stored() -> Vec<(String, Transaction)> {
        let files = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored/paid-8")).unwrap();
        let files = files.map(|it| it.unwrap().path());
        files.map(|it| (it.file_stem().unwrap().to_str().unwrap().into(), unsettled::load(&it).unwrap())).collect()
    }

    /// As the same command sends it now.
    fn with_derived_key(old: &Transaction) -> Transaction {
        let Transaction::Operation(it) = old else { return old.clone() };
        let mut new = SignedOperation::clone(it);
        new.operation.action = match (new.operation.action, name_of(old).map(derived)) {
            (AccountAction::Authorize(terms), Some(idempotency)) => AuthorizeOnce { idempotency, terms }.into(),
            (AccountAction::Debit(debit), Some(idempotency)) if debit.close => {
                Pay { idempotency, all: false, debit }.into()
            }
            (other, _) => other,
        };
        new.into()
    }

    #[test]
    fn a_folder_of_format_8_knows_each_of_its_orders_and_takes_none_for_another() {
        let stored = stored();
        assert_eq!(stored.iter().filter(|(_, old)| with_derived_key(old) != *old).count(), 2);
        for (name, old) in &stored {
            let new = with_derived_key(old);
            assert_eq!((&order_of(&new).to_string(), validity(&new)), (name, validity(old)));
            assert!(stored.iter().all(|(other, it)| other == name || !alike::may_repeat(&new, it, false)));
        }
    }
}
