//! P8 to P12: what opens, uses and closes an [`Authorization`](crate::Authorization). M2 to M6 hold as for a transfer.

use crate::codec::read_at_most;
use crate::error::require;
use crate::{
    Address, Amount, AuthorizationKind, AuthorizeOnce, ChangeControl, Check, ControlChange, Domain, Hash, Idempotency,
    Import, Invalid, NetworkId, Pay, PublicKey, Reference, Refund, Rules, SecretKey, Signature, Time, TransferId,
    Verified, Verifier, payees,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// Of a debit, and so the most payees of an authorization.
pub const MAX_LEGS: usize = 8;

/// Shards remember transfers and operations together (M3). Their hash domains keep them apart.
pub type OperationId = TransferId;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountOperation {
    pub network: NetworkId,
    pub account: Address,
    /// The account's present key, its owner; its controller; or the key of the authorization that the action names.
    pub signer: PublicKey,
    pub nonce: [u8; 16],
    pub expiry: Time,
    pub action: AccountAction,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AccountAction {
    Authorize(Authorize),
    Debit(Debit),
    /// P12.
    Close(OperationId),
    Pay(Pay),
    AuthorizeOnce(Box<AuthorizeOnce>),
    Refund(Box<Refund>),
    Import(Import),
    Control(ChangeControl),
    AuthorizeShifted(Box<AuthorizeShifted>),
}

/// P13: a card or a mandate whose periods begin so much later, as a day does west of Greenwich.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AuthorizeShifted {
    /// Less than a period.
    pub shift_minutes: u16,
    pub terms: Authorize,
}

/// P9. The fields are those of the [`Authorization`](crate::Authorization) that it makes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Authorize {
    /// The card that signs. None if the owner does.
    pub card: Option<OperationId>,
    pub key: PublicKey,
    #[borsh(deserialize_with = "read_at_most::<MAX_LEGS, _>")]
    pub payees: Vec<Address>,
    pub limit: Amount,
    pub period_s: u32,
    pub until: Time,
    pub reserve: bool,
    pub reference: Reference,
}

/// P10: all its legs are paid, or none.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Debit {
    /// The one whose key signs. None if the owner spends what is available.
    pub authorization: Option<OperationId>,
    /// P11: it is denied unless this is the authorization's `total`.
    pub expected: Option<Amount>,
    /// P12: closes the hold once it is paid.
    pub close: bool,
    #[borsh(deserialize_with = "read_at_most::<MAX_LEGS, _>")]
    pub legs: Vec<Leg>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Leg {
    pub payee: Address,
    pub amount: Amount,
    pub reference: Reference,
}

impl AccountAction {
    pub fn word(&self) -> &'static str {
        match self {
            Self::Authorize(_) | Self::AuthorizeOnce(_) | Self::AuthorizeShifted(_) => "authorize",
            Self::Debit(_) | Self::Pay(_) | Self::Refund(_) => "debit",
            Self::Close(_) => "close",
            Self::Import(_) => "import",
            Self::Control(it) => it.change.word(),
        }
    }

    /// What it pays, with a key or without.
    pub fn debit(&self) -> Option<&Debit> {
        match self {
            Self::Debit(debit) | Self::Pay(Pay { debit, .. }) => Some(debit),
            Self::Refund(refund) => Some(&refund.debit),
            _ => None,
        }
    }

    /// What it authorizes, with a key or without.
    pub fn terms(&self) -> Option<&Authorize> {
        match self {
            Self::Authorize(terms) => Some(terms),
            Self::AuthorizeOnce(once) => Some(&once.terms),
            Self::AuthorizeShifted(shifted) => Some(&shifted.terms),
            _ => None,
        }
    }

    pub fn shift_minutes(&self) -> u16 {
        if let Self::AuthorizeShifted(it) = self { it.shift_minutes } else { 0 }
    }

    pub fn control_change(&self) -> Option<ControlChange> {
        if let Self::Control(it) = self { Some(it.change) } else { None }
    }

    pub fn refund(&self) -> Option<&Refund> {
        if let Self::Refund(refund) = self { Some(refund) } else { None }
    }

    pub fn idempotency(&self) -> Option<Idempotency> {
        match self {
            Self::Pay(pay) => Some(pay.idempotency),
            Self::AuthorizeOnce(once) => Some(once.idempotency),
            _ => None,
        }
    }

    /// U4: the first under which it can execute.
    pub fn rules(&self) -> Rules {
        match self {
            Self::Authorize(_) | Self::Debit(_) | Self::Close(_) => Rules::OPERATIONS,
            Self::Pay(_) | Self::AuthorizeOnce(_) | Self::Refund(_) | Self::Import(_) => Rules::KEYS,
            Self::Control(_) => Rules::CONTROL,
            Self::AuthorizeShifted(_) => Rules::FAIR_LIMITS,
        }
    }
}

impl From<Pay> for AccountAction {
    fn from(pay: Pay) -> Self {
        Self::Pay(pay)
    }
}

impl From<AuthorizeOnce> for AccountAction {
    fn from(once: AuthorizeOnce) -> Self {
        Self::AuthorizeOnce(Box::new(once))
    }
}

impl From<Refund> for AccountAction {
    fn from(refund: Refund) -> Self {
        Self::Refund(Box::new(refund))
    }
}

impl From<Import> for AccountAction {
    fn from(import: Import) -> Self {
        Self::Import(import)
    }
}

impl From<ChangeControl> for AccountAction {
    fn from(change: ChangeControl) -> Self {
        Self::Control(change)
    }
}

impl From<ControlChange> for AccountAction {
    fn from(change: ControlChange) -> Self {
        Self::Control(ChangeControl { change, reference: Reference::default() })
    }
}

impl From<Authorize> for AccountAction {
    fn from(terms: Authorize) -> Self {
        Self::Authorize(terms)
    }
}

impl From<Debit> for AccountAction {
    fn from(debit: Debit) -> Self {
        Self::Debit(debit)
    }
}

impl Authorize {
    /// In the oldest form that can say so.
    pub fn shifted(self, shift_minutes: u16) -> AccountAction {
        match shift_minutes {
            0 => self.into(),
            _ => AccountAction::AuthorizeShifted(Box::new(AuthorizeShifted { shift_minutes, terms: self })),
        }
    }

    pub fn kind(&self) -> AuthorizationKind {
        AuthorizationKind::of(self.reserve, !self.payees.is_empty())
    }

    fn check_form(&self) -> Result<(), Invalid> {
        require(self.payees.len() <= MAX_LEGS, Invalid::TooLong)?;
        require(self.limit > Amount::ZERO, Invalid::ZeroAmount)?;
        require(!self.reserve || self.period_s == 0, Invalid::BadTerms)?;
        let are_usable = payees::is_usable(&self.key) && self.payees.iter().all(|payee| payees::is_usable(&payee.0));
        require(are_usable, Invalid::WeakKey)
    }
}

impl Debit {
    /// None if it overflows.
    pub fn sum(&self) -> Option<Amount> {
        self.legs.iter().try_fold(Amount::ZERO, |sum, leg| sum.checked_add(leg.amount))
    }

    /// One of zero only names a payee, and gets no credit and no settlement.
    pub fn paying_legs(&self) -> impl Iterator<Item = &Leg> + Clone {
        self.legs.iter().filter(|leg| leg.amount > Amount::ZERO)
    }

    fn check_form(&self, is_of_all: bool) -> Result<(), Invalid> {
        require(self.legs.len() <= MAX_LEGS, Invalid::TooLong)?;
        require(self.sum().ok_or(Invalid::Overflow)? > Amount::ZERO || is_of_all, Invalid::ZeroAmount)?;
        require(self.authorization.is_some() || (self.expected.is_none() && !self.close), Invalid::BadTerms)?;
        require(!is_of_all || self.legs.len() == 1, Invalid::BadTerms)?;
        require(self.legs.iter().all(|leg| payees::is_usable(&leg.payee.0)), Invalid::WeakKey)
    }
}

impl AccountOperation {
    pub fn id(&self) -> OperationId {
        TransferId(Hash::of(Domain::Operation, self).0)
    }

    pub fn sign(self, signer: &SecretKey) -> SignedOperation {
        SignedOperation { signature: signer.sign(&Hash(self.id().0)), operation: self }
    }

    /// The one that it uses or closes.
    pub fn authorization(&self) -> Option<OperationId> {
        match &self.action {
            AccountAction::Close(id) => Some(*id),
            action => action.debit().map_or_else(|| action.terms()?.card, |debit| debit.authorization),
        }
    }

    /// The legs that move money if it is paid.
    pub fn paying_legs(&self) -> impl Iterator<Item = &Leg> + Clone {
        self.action.debit().into_iter().flat_map(Debit::paying_legs)
    }

    /// M8: as how many transfers it counts.
    pub fn weight(&self) -> usize {
        let entries = if let AccountAction::Import(import) = &self.action { import.entries.len() } else { 0 };
        self.paying_legs().count().max(entries).max(1)
    }

    /// Before [`Self::check_form`].
    pub fn warm<'a>(operations: impl Iterator<Item = &'a Self> + Clone) {
        payees::warm(operations.flat_map(Self::paying_legs).map(|leg| &leg.payee.0));
    }

    /// M4: everything that makes an operation invalid, but for its signature.
    pub fn check_form(&self, network: NetworkId) -> Result<(), Invalid> {
        require(self.network == network, Invalid::WrongNetwork)?;
        let action = &self.action;
        action.terms().map_or(Ok(()), Authorize::check_form)?;
        action.debit().map_or(Ok(()), |it| it.check_form(matches!(action, AccountAction::Pay(pay) if pay.all)))?;
        action.idempotency().map_or(Ok(()), |it| Idempotency::check_days(it.days))?;
        action.refund().map_or(Ok(()), |it| it.check_form(self.account))?;
        match action {
            AccountAction::Import(import) => import.check_form()?,
            AccountAction::Control(it) => it.change.check_form()?,
            AccountAction::AuthorizeShifted(it) => {
                require(60 * u32::from(it.shift_minutes) < it.terms.period_s, Invalid::BadTerms)?;
            }
            _ => {}
        }
        require(!self.account.0.is_weak() && !self.signer.is_weak(), Invalid::WeakKey)
    }
}

impl TransferId {
    /// P10: the id in the settlement of this debit's paying leg of that number. The first has the debit's own.
    pub fn of_leg(self, leg: u8) -> Self {
        if leg == 0 { self } else { Self(Hash::of(Domain::Leg, &(self, leg)).0) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedOperation {
    pub operation: AccountOperation,
    pub signature: Signature,
}

impl SignedOperation {
    pub fn check(&self) -> Check {
        self.check_by(self.operation.id())
    }

    /// The same, for a caller who has worked out its id.
    pub fn check_by(&self, id: OperationId) -> Check {
        Check { key: self.operation.signer, digest: Hash(id.0), signature: self.signature }
    }

    /// Whether the signer has the right is decided only when it executes (P8).
    pub fn verify(self, network: NetworkId, verifier: &dyn Verifier) -> Result<Verified<Self>, Invalid> {
        self.operation.check_form(network)?;
        verifier.require(&[self.check()])?;
        Ok(Verified(self))
    }
}
