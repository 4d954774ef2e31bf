//! I1: the name of an order that has no key of its caller's. It is the same whoever signs, and however the payees are listed.

use crate::idempotency::start_of;
use crate::{Authorize, Debit, Domain, Hash, IdempotencyKey};

impl Debit {
    pub fn has_reference(&self) -> bool {
        self.legs.iter().any(|leg| !leg.reference.as_str().is_empty())
    }

    /// A capture with a reference is the order that a plain debit would pay. One with none is known only by its hold.
    pub fn as_order(&self) -> Self {
        Self { close: self.close && !self.has_reference(), ..self.clone() }
    }
}

impl IdempotencyKey {
    pub fn name_of(debit: &Debit) -> Self {
        let mut order = debit.as_order();
        order.legs.sort_by_cached_key(crate::codec::encode);
        Self::of_order(&order)
    }

    /// None unless it is a hold with a reference.
    pub fn name_of_hold(terms: &Authorize) -> Option<Self> {
        let mut payees = terms.payees.clone();
        payees.sort_by_key(|payee| payee.0.0);
        // No list of legs begins as this text does.
        let name = Hash::of(Domain::OrderKey, &(b"hold", payees, terms.limit, &terms.reference));
        (terms.reserve && !terms.reference.as_str().is_empty()).then(|| Self(start_of(&name.0)))
    }
}
