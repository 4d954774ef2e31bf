//! A gate's settings, and the fares that follow from them.

use super::{Authority, HoldTerms, RefundService, Till};
use crate::{new_operation, now, random_nonce};
use protocol::{
    AccountAction, AccountOperation, Address, Amount, Authorize, Debit, Fare, Leg, MAX_CARD_HOLD, MAX_LIFETIME,
    NetworkId, Reference, Time, Transfer,
};

pub struct GateOptions {
    pub network: NetworkId,
    pub merchant: Address,
    pub reference: Reference,
    /// With these, [`Gate::tap_card`](super::Gate::tap_card) holds the price, and does not debit it.
    pub hold: Option<HoldTerms>,
    /// Rule 4: who refunds the fares that had no ride. A gate needs this or a `till`.
    pub refunds: Option<RefundService>,
    /// With this, the gate signs those refunds itself. Whoever steals it can spend what the till can.
    pub till: Option<Till>,
}

impl GateOptions {
    pub fn new(network: NetworkId, merchant: Address) -> Self {
        Self { network, merchant, reference: Reference::default(), hold: None, refunds: None, till: None }
    }

    pub(super) fn transfer(&self, payer: Address, amount: Amount, expiry: Time) -> Transfer {
        let (&Self { network, merchant: payee, .. }, reference) = (self, self.reference.clone());
        Transfer { network, payer, payee, amount, nonce: nonce(), reference, expiry }
    }

    pub(super) fn operation(&self, card: Authority, amount: Amount, expiry: Time) -> AccountOperation {
        let operation = new_operation(self.network, card.account, card.key, self.action(card, amount));
        AccountOperation { nonce: nonce(), expiry, ..operation }
    }

    fn action(&self, card: Authority, price: Amount) -> AccountAction {
        let (card, reference) = (card.authorization, self.reference.clone());
        let Some(HoldTerms { key, other_payees, lasts }) = &self.hold else {
            let legs = vec![Leg { payee: self.merchant, amount: price, reference }];
            return Debit { authorization: card, expected: None, close: false, legs }.into();
        };
        // P9's limit goes by the shard's clock, which takes no fare from one that is further ahead than this leeway.
        let until = now() + (MAX_CARD_HOLD - MAX_LIFETIME).min(*lasts);
        let payees = [&[self.merchant], &other_payees[..]].concat();
        Authorize { card, key: *key, payees, limit: price, period_s: 0, until, reserve: true, reference }.into()
    }
}

fn nonce() -> [u8; 16] {
    let mut nonce = random_nonce();
    nonce[..Fare::OF_A_GATE.len()].copy_from_slice(Fare::OF_A_GATE);
    nonce
}
