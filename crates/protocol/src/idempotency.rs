//! I1: a payment may carry a key of its caller's, and its account then has one success for that key.

use crate::codec::{hex_bytes, read_at_most};
use crate::error::require;
use crate::{Authorize, Debit, Domain, Hash, Invalid, RowSubject, Transaction, TransferId};
use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest, Sha256};

hex_bytes!(
    /// It belongs to the paying account, whoever signs. That of a refund belongs to its fare.
    IdempotencyKey,
    16
);

hex_bytes!(
    /// What must be the same for a second use of a key to be a repeat: the start of a hash.
    Terms,
    16
);

pub(crate) fn start_of<const N: usize>(bytes: &[u8]) -> [u8; N] {
    *bytes.first_chunk().expect("it is shorter than what it is cut from")
}

impl IdempotencyKey {
    /// I4: under it, gates give back a fare that opened nothing.
    pub const UNUSED: Self = Self([0; 16]);

    pub fn of_text(text: &str) -> Self {
        Self(start_of(&Sha256::digest(text)))
    }

    /// For a payment that is known only by its payees, amounts and references. Each hold has a capture of its own, and each total of an
    /// authorization a debit that expects it.
    pub fn of_order(debit: &Debit) -> Self {
        let legs = Vec::from_iter(debit.paying_legs());
        let hash = match debit.expected {
            Some(total) => Hash::of(Domain::OrderKey, &(legs, debit.authorization, total)),
            None => Hash::of(Domain::OrderKey, &(legs, debit.authorization.filter(|_| debit.close))),
        };
        Self(start_of(&hash.0))
    }
}

impl Terms {
    pub(crate) fn of(terms: &impl BorshSerialize) -> Self {
        Self(start_of(&Hash::of(Domain::Terms, terms).0))
    }

    /// As its legs are listed. The ledger knows them so too, whatever it writes itself.
    pub fn of_debit(debit: &Debit) -> Self {
        Self::of(&(0u8, Vec::from_iter(debit.paying_legs().map(|leg| (leg.payee, leg.amount)))))
    }

    /// A hold is the same whichever of a back office's keys it is for.
    pub fn of_authorization(terms: &Authorize) -> Self {
        let Authorize { key, payees, limit, period_s, reserve, .. } = terms;
        Self::of(&(2u8, (!reserve).then_some(key), payees, limit, period_s, reserve))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Idempotency {
    pub key: IdempotencyKey,
    /// The key is kept for the rest of the day, and so many more.
    pub days: u16,
    pub past: Past,
}

/// I6: whether the same may have been paid before rules 8, when it would have left a fingerprint and no key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Past {
    /// Its caller chose the key, so it has no past.
    None,
    /// It is denied if the fingerprints have it, or may have it under another signer, or may have lost it.
    Ask,
    /// Its signer has looked in an archive, or has made the key from its authorization or its payout. It is denied only if the fingerprints have it.
    Checked,
}

impl Idempotency {
    /// And the default.
    pub const MAX_DAYS: u16 = 400;

    /// For a key that its caller chose.
    pub fn new(key: IdempotencyKey) -> Self {
        Self { key, days: Self::MAX_DAYS, past: Past::None }
    }

    pub(crate) fn check_days(days: u16) -> Result<(), Invalid> {
        require((1..=Self::MAX_DAYS).contains(&days), Invalid::BadTerms)
    }
}

/// A debit with a key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pay {
    pub idempotency: Idempotency,
    /// Its one leg pays what its signer found available, which may be nothing. So its amount is not among its terms.
    pub all: bool,
    pub debit: Debit,
}

impl Pay {
    pub fn terms(&self) -> Terms {
        match &self.debit.legs[..] {
            [only] if self.all => Terms::of(&(1u8, only.payee)),
            _ => Terms::of_debit(&self.debit),
        }
    }
}

/// An authorization with a key. A repeat names it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AuthorizeOnce {
    pub idempotency: Idempotency,
    pub terms: Authorize,
}

/// I7: the owner tells the ledger of payments that it has no rows for. No money moves.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Import {
    #[borsh(deserialize_with = "read_at_most::<{ Import::MAX_ENTRIES }, _>")]
    pub entries: Vec<Imported>,
    /// With these, the account's rows have all its past.
    pub is_complete: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Imported {
    /// A payment or a refund.
    pub subject: RowSubject,
    /// What a repeat will name.
    pub first: TransferId,
    pub days: u16,
}

impl Import {
    pub const MAX_ENTRIES: usize = 16;

    pub(crate) fn check_form(&self) -> Result<(), Invalid> {
        require(self.entries.len() <= Self::MAX_ENTRIES, Invalid::TooLong)?;
        require(self.is_complete || !self.entries.is_empty(), Invalid::BadTerms)?;
        self.entries.iter().try_for_each(|it| {
            require(matches!(it.subject, RowSubject::Payment { .. } | RowSubject::Refund { .. }), Invalid::BadTerms)?;
            Idempotency::check_days(it.days)
        })
    }
}

impl Imported {
    /// None if it has no key, and is no refund.
    pub fn of(paid: &Transaction) -> Option<Self> {
        let (subject, days) = paid.unsigned().subject()?;
        Some(Self { subject, first: paid.id(), days })
    }
}
