//! What a card signs at a gate: a transfer, a debit, or a hold.

use crate::now;
use protocol::{
    AccountAction, Address, Amount, DEFAULT_LIFETIME, GRACE, MAX_LIFETIME, OperationId, PublicKey, SecretKey, Time,
    Transaction, Zip215, codec,
};
use std::time::Duration;

const MAX_HOLD_AGE: Duration = Duration::from_secs(600);

/// P9: a card that debits another key's account, as it presents itself.
#[derive(Clone, Copy, Debug)]
pub struct Card {
    pub account: Address,
    pub authorization: OperationId,
    pub key: PublicKey,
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

/// M2: whether no shard takes it yet, by this machine's clock. It was signed under one that was ahead.
pub(super) fn is_postdated(fare: &Transaction) -> bool {
    fare.expiry() > now() + MAX_LIFETIME
}

/// For the network that it names.
pub(super) fn is_well_signed(fare: &Transaction) -> bool {
    fare.verify(fare.network(), &Zip215).is_ok()
}

pub(super) fn price_of(fare: &Transaction) -> Amount {
    match fare {
        Transaction::Transfer(signed) => signed.transfer.amount,
        Transaction::Operation(signed) => match &signed.operation.action {
            AccountAction::Debit(debit) => debit.sum().unwrap_or(Amount::ZERO),
            AccountAction::Authorize(hold) => hold.limit,
            _ => Amount::ZERO,
        },
    }
}

/// None for a hold.
pub(super) fn payee_of(fare: &Transaction) -> Option<Address> {
    match fare {
        Transaction::Transfer(signed) => Some(signed.transfer.payee),
        Transaction::Operation(signed) => signed.operation.paying_legs().next().map(|leg| leg.payee),
    }
}

/// P13: if it is a hold, the time from which anyone may release it.
pub(super) fn held_until(fare: &Transaction) -> Option<Time> {
    let Transaction::Operation(signed) = fare else { return None };
    if let AccountAction::Authorize(hold) = &signed.operation.action { Some(hold.until) } else { None }
}

/// Whether it is a hold that could be released in mid-journey. That pays for no ride.
pub(super) fn is_stale(fare: &Transaction) -> bool {
    let signed = fare.expiry() - DEFAULT_LIFETIME;
    held_until(fare).is_some_and(|until| now().since(signed) > MAX_HOLD_AGE.min(until.since(signed) / 2))
}

/// Of an account that nobody has ever paid.
pub(super) fn penniless_key() -> SecretKey {
    let mut seed = [0; 32];
    aws_lc_rs::rand::fill(&mut seed).expect("the system has randomness");
    SecretKey::from_seed(seed)
}

/// The bytes of one kind never verify as the other.
pub(super) fn decode(bytes: &[u8]) -> Option<Transaction> {
    let operation = || codec::decode(bytes).map(Transaction::Operation);
    codec::decode(bytes).map(Transaction::Transfer).or_else(|_| operation()).ok()
}
