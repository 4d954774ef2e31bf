//! Transfers and operations, where they are treated alike: on their way into a block, and as the money that they moved.

use crate::wire::Request;
use crate::{
    AccountAction, AccountOperation, Address, Amount, Check, ControlChange, Entry, Invalid, NetworkId, Outcome,
    Reference, Signature, SignedOperation, SignedTransfer, Time, Transfer, TransferId, Verifier, Zip215,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::sync::Arc;

/// What a client signs, and a shard settles exactly once (M2, M3).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Transaction {
    Transfer(SignedTransfer),
    Operation(Arc<SignedOperation>),
}

impl Transaction {
    pub fn id(&self) -> TransferId {
        match self {
            Self::Transfer(signed) => signed.transfer.id(),
            Self::Operation(signed) => signed.operation.id(),
        }
    }

    pub fn network(&self) -> NetworkId {
        match self {
            Self::Transfer(signed) => signed.transfer.network,
            Self::Operation(signed) => signed.operation.network,
        }
    }

    /// D8: whether it is sound, and yet not for `ours`. It cannot run here, and may have been paid there.
    pub fn is_of_another_network(&self, ours: NetworkId) -> bool {
        self.network() != ours && self.verify(self.network(), &Zip215).is_ok()
    }

    /// The account in whose shard it runs.
    pub fn account(&self) -> Address {
        match self {
            Self::Transfer(signed) => signed.transfer.payer,
            Self::Operation(signed) => signed.operation.account,
        }
    }

    /// M7: whose turn it takes. So whoever has stolen a card cannot use up the owner's.
    pub fn signer(&self) -> Address {
        match self {
            Self::Transfer(signed) => signed.transfer.payer,
            Self::Operation(signed) => Address(signed.operation.signer),
        }
    }

    /// X4: whether it may pay an account that `is_meant`.
    pub fn pays(&self, is_meant: impl Fn(&Address) -> bool) -> bool {
        match self {
            Self::Transfer(signed) => is_meant(&signed.transfer.payee),
            Self::Operation(signed) => signed.operation.paying_legs().any(|leg| is_meant(&leg.payee)),
        }
    }

    pub fn signature(&self) -> &Signature {
        match self {
            Self::Transfer(signed) => &signed.signature,
            Self::Operation(signed) => &signed.signature,
        }
    }

    /// The canonical bytes of the signed transfer or operation, which do not say which it is.
    pub fn to_bytes(&self) -> Vec<u8> {
        match self {
            Self::Transfer(signed) => crate::codec::encode(signed),
            Self::Operation(signed) => crate::codec::encode(signed),
        }
    }

    pub fn expiry(&self) -> Time {
        match self {
            Self::Transfer(signed) => signed.transfer.expiry,
            Self::Operation(signed) => signed.operation.expiry,
        }
    }

    /// M8: as how many transfers it counts.
    pub fn weight(&self) -> usize {
        if let Self::Operation(signed) = self { signed.operation.weight() } else { 1 }
    }

    /// Q6: whether it can be declined. A lost card is closed, and an account frozen, without waiting for a top-up.
    pub fn needs_money(&self) -> bool {
        let Self::Operation(signed) = self else { return true };
        let action = &signed.operation.action;
        !matches!(
            (action, action.control_change()),
            (AccountAction::Close(_), _) | (_, Some(ControlChange::SetFrozen(_)))
        )
    }

    pub fn check_form(&self, network: NetworkId) -> Result<(), Invalid> {
        match self {
            Self::Transfer(signed) => signed.transfer.check_form(network),
            Self::Operation(signed) => signed.operation.check_form(network),
        }
    }

    /// Its form, and its signature.
    pub fn verify(&self, network: NetworkId, verifier: &dyn Verifier) -> Result<(), Invalid> {
        self.check_form(network).and_then(|()| verifier.require(&[self.check()]))
    }

    pub fn check(&self) -> Check {
        self.check_by(self.id())
    }

    /// The same, for a caller who has worked out its id.
    pub fn check_by(&self, id: TransferId) -> Check {
        match self {
            Self::Transfer(signed) => signed.check_by(id),
            Self::Operation(signed) => signed.check_by(id),
        }
    }
}

impl From<SignedTransfer> for Transaction {
    fn from(signed: SignedTransfer) -> Self {
        Self::Transfer(signed)
    }
}

impl From<SignedOperation> for Transaction {
    fn from(signed: SignedOperation) -> Self {
        Self::Operation(Arc::new(signed))
    }
}

impl From<Transaction> for Entry {
    fn from(transaction: Transaction) -> Self {
        match transaction {
            Transaction::Transfer(signed) => Self::Transfer(signed),
            Transaction::Operation(signed) => Self::Operation(signed),
        }
    }
}

impl From<Transaction> for Request {
    fn from(transaction: Transaction) -> Self {
        match transaction {
            Transaction::Transfer(signed) => Self::Pay(signed),
            Transaction::Operation(signed) => Self::Submit(signed),
        }
    }
}

/// Money that went from one account to another: a line of a statement (P14).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Movement<'a> {
    pub payer: Address,
    pub payee: Address,
    pub amount: Amount,
    pub reference: &'a Reference,
}

impl Transfer {
    /// What it moves if it is paid.
    pub fn movement(&self) -> Movement<'_> {
        Movement { payer: self.payer, payee: self.payee, amount: self.amount, reference: &self.reference }
    }
}

impl AccountOperation {
    /// What it moves if it is paid.
    pub fn movements(&self) -> impl Iterator<Item = Movement<'_>> {
        let payer = self.account;
        self.paying_legs().map(move |it| Movement {
            payer,
            payee: it.payee,
            amount: it.amount,
            reference: &it.reference,
        })
    }
}

impl Entry {
    /// A copy of it, if it is one.
    pub fn transaction(&self) -> Option<Transaction> {
        match self {
            Self::Transfer(signed) => Some(Transaction::Transfer(signed.clone())),
            Self::Operation(signed) => Some(Transaction::Operation(signed.clone())),
            _ => None,
        }
    }

    /// M8: as how many entries it counts, in a block's limit and in a shard's rate.
    pub fn weight(&self) -> usize {
        if let Self::Operation(signed) = self { signed.operation.weight() } else { 1 }
    }

    /// All the money that it moved, given its outcome. A paid entry has one settlement for each of these, in this order.
    pub fn movements(&self, outcome: Outcome) -> impl Iterator<Item = Movement<'_>> {
        let (transfer, legs) = match (self, outcome) {
            (Self::Transfer(signed), Outcome::Paid(_)) => (Some(signed.transfer.movement()), None),
            (Self::Operation(signed), Outcome::Paid(_)) => (None, Some(signed.operation.movements())),
            _ => (None, None),
        };
        transfer.into_iter().chain(legs.into_iter().flatten())
    }
}
