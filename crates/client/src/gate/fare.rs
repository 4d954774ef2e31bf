//! What a card signs at a gate: a transfer, a debit, or a hold.

use crate::now;
use protocol::{AccountAction, Address, Amount, GRACE, OperationId, PublicKey, Transaction, codec};
use std::time::Duration;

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
    /// At most 48 hours.
    pub lasts: Duration,
}

/// M3: whether its shard has forgotten it, and can no longer execute it, by this machine's clock.
pub fn is_past_grace(fare: &Transaction) -> bool {
    now() > fare.expiry() + GRACE
}

pub(super) fn price_of(fare: &Transaction) -> Amount {
    match fare {
        Transaction::Transfer(signed) => signed.transfer.amount,
        Transaction::Operation(signed) => match &signed.operation.action {
            AccountAction::Debit(debit) => debit.sum().unwrap_or(Amount::ZERO),
            AccountAction::Authorize(hold) => hold.limit,
            AccountAction::Close(_) => Amount::ZERO,
        },
    }
}

/// P13: whether it is a hold that anyone may have released. That pays for no ride.
pub(super) fn is_overdue(fare: &Transaction) -> bool {
    let Transaction::Operation(signed) = fare else { return false };
    matches!(&signed.operation.action, AccountAction::Authorize(hold) if hold.until < now())
}

/// The bytes of one kind never verify as the other.
pub(super) fn decode(bytes: &[u8]) -> Option<Transaction> {
    let operation = || codec::decode(bytes).map(Transaction::Operation);
    codec::decode(bytes).map(Transaction::Transfer).or_else(|_| operation()).ok()
}
