//! I4: a refund carries its fare, so that the merchant's shard knows whom it pays, and how much it may.

use crate::codec::refuse;
use crate::error::require;
use crate::{
    AccountAction, AccountOperation, Address, Amount, Day, Debit, IdempotencyKey, Invalid, Leg, MAX_LEGS, MAX_LIFETIME,
    NetworkId, OperationId, Pay, Reference, Time, Transaction, Transfer, TransferId,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::io;
use std::time::Duration;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Refund {
    pub key: IdempotencyKey,
    pub earlier: Option<EarlierRefunds>,
    pub fare: Fare,
    /// Its one leg pays the fare's account, with the fare's id as its reference.
    pub debit: Debit,
}

/// I6: what an archive lists of a fare's refunds that were sent as plain debits or transfers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EarlierRefunds {
    /// How many numbers of the fare's [series](crate::Serial) they take.
    pub count: u16,
    /// The ledger counts it against the fare. So a till that owes only a part of the fare adds the rest here.
    pub sum: Amount,
}

/// Without its signature. Nothing here shows that it was paid: the refund's signer answers for that.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Fare {
    Transfer(Transfer),
    Operation(#[borsh(deserialize_with = "read_payment")] AccountOperation),
}

/// A fare holds no refund, or a frame could nest them until the stack ends.
fn read_payment(reader: &mut impl io::Read) -> io::Result<AccountOperation> {
    let (network, account, signer, nonce, expiry, tag): (_, _, _, _, _, u8) =
        BorshDeserialize::deserialize_reader(reader)?;
    let action = match tag {
        1 => Debit::deserialize_reader(reader)?.into(),
        3 => Pay::deserialize_reader(reader)?.into(),
        _ => return refuse("a fare is a transfer or a debit"),
    };
    Ok(AccountOperation { network, account, signer, nonce, expiry, action })
}

impl Fare {
    /// The start of the nonce of a fare that a gate has a card sign.
    pub const OF_A_GATE: &[u8] = b"gate:";
    /// So long after a tap, its rider may have left, and the gate no longer opens.
    pub const RIDER_WAITS: Duration = Duration::from_secs(5);

    /// None unless it is a payment, and no refund.
    pub fn of(signed: &Transaction) -> Option<Self> {
        Some(match signed {
            Transaction::Transfer(it) => Self::Transfer(it.transfer.clone()),
            Transaction::Operation(it) => Self::Operation(it.operation.clone()),
        })
        .filter(Self::is_payment)
    }

    fn is_payment(&self) -> bool {
        let Self::Operation(operation) = self else { return true };
        matches!(&operation.action, AccountAction::Debit(debit) | AccountAction::Pay(Pay { debit, .. })
            if debit.legs.len() <= MAX_LEGS)
    }

    pub fn id(&self) -> TransferId {
        match self {
            Self::Transfer(it) => it.id(),
            Self::Operation(it) => it.id(),
        }
    }

    fn head(&self) -> (NetworkId, Address, Time) {
        match self {
            Self::Transfer(it) => (it.network, it.payer, it.expiry),
            Self::Operation(it) => (it.network, it.account, it.expiry),
        }
    }

    pub fn network(&self) -> NetworkId {
        self.head().0
    }

    pub fn payer(&self) -> Address {
        self.head().1
    }

    pub fn expiry(&self) -> Time {
        self.head().2
    }

    /// What it pays `merchant`.
    pub fn share_of(&self, merchant: Address) -> Amount {
        match self {
            Self::Transfer(it) => Amount(if it.payee == merchant { it.amount.0 } else { 0 }),
            Self::Operation(it) => {
                let own = it.paying_legs().filter(|leg| leg.payee == merchant);
                Amount(own.fold(0, |sum, leg| leg.amount.0.saturating_add(sum)))
            }
        }
    }

    /// How long a second tap can still get a ride for it, if a gate has made it. An office's refund waits that out.
    pub fn may_open_for(&self, now: Time) -> Duration {
        let nonce = match self {
            Self::Transfer(it) => it.nonce,
            Self::Operation(it) => it.nonce,
        };
        let last = if nonce.starts_with(Self::OF_A_GATE) { self.expiry().min(now + MAX_LIFETIME) } else { Time(0) };
        // A gate goes by its own clock, which may be as far behind as the readings that it accepts.
        (last + Self::RIDER_WAITS + 2 * crate::CLOCK_TOLERANCE).since(now)
    }

    /// On which it can be refunded.
    pub fn last_day(&self) -> Day {
        Day::of(self.expiry()).plus(Refund::DAYS)
    }

    fn reference(&self) -> Reference {
        self.id().to_string().parse().expect("a reference holds an id")
    }
}

impl Debit {
    /// The id in its reference, if it has the one leg of a refund.
    pub fn refunded_fare(&self) -> Option<TransferId> {
        if let [only] = &self.legs[..] { only.reference.as_str().parse().ok() } else { None }
    }
}

impl Refund {
    pub const DAYS: u16 = 90;

    pub fn new(fare: Fare, amount: Amount, key: IdempotencyKey, authorization: Option<OperationId>) -> Self {
        let legs = vec![Leg { payee: fare.payer(), amount, reference: fare.reference() }];
        Self { key, earlier: None, fare, debit: Debit { authorization, expected: None, close: false, legs } }
    }

    pub fn amount(&self) -> Amount {
        self.debit.legs.first().map_or(Amount::ZERO, |leg| leg.amount)
    }

    pub(crate) fn check_form(&self, merchant: Address) -> Result<(), Invalid> {
        let Self { fare, debit, .. } = self;
        let pays_back = |leg: &Leg| leg.payee == fare.payer() && leg.reference == fare.reference();
        require(fare.is_payment() && fare.share_of(merchant) > Amount::ZERO, Invalid::BadTerms)?;
        require(matches!(&debit.legs[..], [only] if pays_back(only)), Invalid::BadTerms)
    }
}
