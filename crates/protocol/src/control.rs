//! C1 to C6: who signs for an account, and who may freeze it. The address never changes.

use crate::error::require;
use crate::{Address, Amount, Authorization, Hash, Invalid, OperationId, PublicKey, Reference, TransferId, payees};
use borsh::{BorshDeserialize, BorshSerialize};

const CONTROL_ID: OperationId = TransferId([0xfe; 32]);

/// C1. An account that has no record of it has its address for a key, and no controller.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Control {
    /// The owner's.
    pub key: PublicKey,
    pub controller: Option<PublicKey>,
    pub is_frozen: bool,
}

/// C2: the controller signs it, or the owner if there is none.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChangeControl {
    pub change: ControlChange,
    /// Why, such as the number of a case.
    pub reference: Reference,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ControlChange {
    /// C3: it closes all cards and mandates, unless it `keeps` them.
    SetKey {
        key: PublicKey,
        keeps: bool,
    },
    SetController(Option<PublicKey>),
    /// C4.
    SetFrozen(bool),
    /// C5: a back office has changed its key.
    SetMandateKey {
        mandate: OperationId,
        key: PublicKey,
    },
}

impl Control {
    pub fn of(account: Address, records: &[Authorization]) -> Self {
        records.iter().find_map(Authorization::control).unwrap_or(Self::ordinary(account))
    }

    fn ordinary(account: Address) -> Self {
        Self { key: account.0, controller: None, is_frozen: false }
    }

    /// C1: it looks like a hold of nothing that nobody can use. So it locks a deposit, and goes wherever records go.
    pub fn record(self, account: Address) -> Option<Authorization> {
        (self != Self::ordinary(account)).then(|| Authorization {
            card: Some(TransferId(self.key.0)),
            payees: self.controller.map(|it| Hash(it.0)),
            used: Amount(self.is_frozen.into()),
            ..Authorization::nobodys(CONTROL_ID, Amount::ZERO)
        })
    }

    /// C3: the key that signs under one of the account's records. Its address stands for the present key, so the old key does
    /// not go on through what the owner has granted to itself.
    pub fn signer_of(self, account: Address, record: &Authorization) -> PublicKey {
        if record.key == account.0 { self.key } else { record.key }
    }

    /// C3, C4: whether the key that is the address can pay, as a plain transfer needs.
    pub fn allows_transfers(self, account: Address) -> bool {
        self.key == account.0 && !self.is_frozen
    }
}

impl Authorization {
    /// What it says, if it is the account's record of [`Control`].
    pub fn control(&self) -> Option<Control> {
        let key = PublicKey(self.card.filter(|_| self.id == CONTROL_ID)?.0);
        Some(Control { key, controller: self.payees.map(|it| PublicKey(it.0)), is_frozen: self.used != Amount::ZERO })
    }
}

impl ControlChange {
    pub fn word(self) -> &'static str {
        match self {
            Self::SetKey { .. } => "set-key",
            Self::SetController(_) => "set-controller",
            Self::SetFrozen(true) => "freeze",
            Self::SetFrozen(false) => "unfreeze",
            Self::SetMandateKey { .. } => "set-mandate-key",
        }
    }

    /// The one that it gives a right to.
    pub fn new_key(self) -> Option<PublicKey> {
        match self {
            Self::SetKey { key, .. } | Self::SetMandateKey { key, .. } => Some(key),
            Self::SetController(key) => key,
            Self::SetFrozen(_) => None,
        }
    }

    pub(crate) fn check_form(self) -> Result<(), Invalid> {
        require(self.new_key().is_none_or(|key| payees::is_usable(&key)), Invalid::WeakKey)
    }
}
