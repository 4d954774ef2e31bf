//! What a card signs at a gate: a transfer, a debit, or a hold.

use crate::now;
use protocol::{
    Address, Amount, Authorize, DEFAULT_LIFETIME, GRACE, MAX_LIFETIME, OperationId, PublicKey, Transaction, Zip215,
    codec,
};
use std::time::Duration;

/// P9: a card that debits another key's account, as it presents itself.
#[derive(Clone, Copy, Debug)]
pub struct Card {
    pub account: Address,
    pub authorization: OperationId,
    pub key: PublicKey,
}

/// A key that signs for an account: under a card, or with no `authorization` as the account's own. So an account
/// whose key has been changed pays.
#[derive(Clone, Copy, Debug)]
pub struct Authority {
    pub account: Address,
    pub authorization: Option<OperationId>,
    pub key: PublicKey,
}

impl From<Card> for Authority {
    fn from(Card { account, authorization, key }: Card) -> Self {
        Self { account, authorization: Some(authorization), key }
    }
}

/// The hold that an entry gate asks of each card.
#[derive(Clone, Debug)]
pub struct HoldTerms {
    /// The back office's, which captures it.
    pub key: PublicKey,
    /// Those who may share the fare, after the gate's merchant.
    pub other_payees: Vec<Address>,
    /// At most 48 hours, of which the last two minutes are left as leeway for the gate's clock.
    pub lasts: Duration,
}

/// M3: whether its shard has forgotten it, and can no longer execute it, by this machine's clock.
pub fn is_past_grace(fare: &Transaction) -> bool {
    now() > fare.expiry() + GRACE
}

/// Rule 3: whether it may still open the barrier. One that is dated too far ahead was signed under a wrong clock, and a hold
/// that is half over could be released in mid-journey.
pub(super) fn is_live(fare: &Transaction) -> bool {
    let (now, signed) = (now(), fare.expiry() - DEFAULT_LIFETIME);
    let is_stale = hold_of(fare).is_some_and(|hold| now.since(signed) > hold.until.since(signed) / 2);
    (now..=now + MAX_LIFETIME).contains(&fare.expiry()) && !is_stale
}

/// Rule 3: whether both take the same sum from the same account, in the same way, for the same merchant.
pub(super) fn is_same_ride(one: &Transaction, other: &Transaction) -> bool {
    let terms = |it: &Transaction| (it.network(), it.account(), it.signer(), legs_of(it), hold_of(it).map(|it| it.key));
    terms(one) == terms(other)
}

/// For the network that it names.
pub(super) fn is_well_signed(fare: &Transaction) -> bool {
    fare.verify(fare.network(), &Zip215).is_ok()
}

/// Whom it pays or may pay, and how much at most.
fn legs_of(fare: &Transaction) -> Vec<(Address, Amount)> {
    match (fare, hold_of(fare)) {
        (_, Some(hold)) => hold.payees.iter().map(|&payee| (payee, hold.limit)).collect(),
        (Transaction::Transfer(signed), _) => vec![(signed.transfer.payee, signed.transfer.amount)],
        (Transaction::Operation(signed), _) => signed.operation.paying_legs().map(|it| (it.payee, it.amount)).collect(),
    }
}

/// What it pays `merchant`, or holds for it.
pub fn paid_to(merchant: Address, fare: &Transaction) -> Amount {
    let legs = legs_of(fare).into_iter().filter(|(payee, _)| *payee == merchant);
    Amount(legs.fold(0, |sum, (_, amount)| sum.saturating_add(amount.0)))
}

pub(super) fn price_of(fare: &Transaction) -> Amount {
    legs_of(fare).first().map_or(Amount::ZERO, |&(_, amount)| amount)
}

pub(super) fn hold_of(fare: &Transaction) -> Option<&Authorize> {
    let Transaction::Operation(signed) = fare else { return None };
    signed.operation.action.terms().filter(|it| it.reserve)
}

/// None unless it is a well-signed transfer or operation. The bytes of one kind never verify as the other.
pub fn decode(bytes: &[u8]) -> Option<Transaction> {
    let kinds = [codec::decode(bytes).map(Transaction::Transfer), codec::decode(bytes).map(Transaction::Operation)];
    kinds.into_iter().flatten().find(is_well_signed)
}
