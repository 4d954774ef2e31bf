//! M9: a shard's word that a transfer or an operation never ran, and never will; or that it was paid.

use crate::certificate::distinct_signers;
use crate::error::require;
use crate::{
    Address, Directory, Domain, Hash, Invalid, NetworkId, QUORUM, Scope, Seat, Signature, Time, Transaction,
    TransferId, Verified, Verifier,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// "Nothing of this network, account, id and expiry has been executed, and nothing can be."
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AbsenceClaim {
    pub network: NetworkId,
    pub account: Address,
    pub id: TransferId,
    pub expiry: Time,
}

impl AbsenceClaim {
    pub fn of(signed: &Transaction) -> Self {
        Self { network: signed.network(), account: signed.account(), id: signed.id(), expiry: signed.expiry() }
    }

    pub fn digest(&self, fate: Fate, scope: &Scope) -> Hash {
        scope.digest(if fate == Fate::Paid { Domain::Payment } else { Domain::Absence }, self)
    }

    fn verify(
        &self,
        fate: Fate,
        signatures: &[(Seat, Signature)],
        directory: &Directory,
        verifier: &dyn Verifier,
    ) -> Result<(), Invalid> {
        let committee = directory.committee(directory.shard_of(&self.account)).ok_or(Invalid::WrongCommittee)?;
        require(self.network == committee.scope.network, Invalid::WrongNetwork)?;
        let checks = distinct_signers(signatures, self.digest(fate, &committee.scope), committee)?;
        require(checks.len() >= QUORUM, Invalid::NoQuorum)?;
        verifier.require(&checks)
    }
}

/// What a validator can sign of the transaction that a claim names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    NeverRan,
    Paid,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AttestedAbsence {
    pub claim: AbsenceClaim,
    /// By the keys of the account's shard, in ascending order of seat.
    pub signatures: Vec<(Seat, Signature)>,
}

impl AttestedAbsence {
    /// `directory` must be a recent one of governance's own. See for yourself that the claim is of your transaction.
    pub fn verify(self, directory: &Directory, verifier: &dyn Verifier) -> Result<Verified<Self>, Invalid> {
        self.claim.verify(Fate::NeverRan, &self.signatures, directory, verifier).map(|()| Verified(self))
    }
}

/// "The transaction of this id and expiry was paid." It stands in for a receipt that the shard has forgotten.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AttestedPayment {
    /// Validators go by its id, so only the transaction of that id shows that the account is the payer.
    pub claim: AbsenceClaim,
    pub signatures: Vec<(Seat, Signature)>,
}

impl AttestedPayment {
    /// That `signed` was paid. `directory` must be a recent one of governance's own.
    pub fn verify(
        self,
        signed: &Transaction,
        directory: &Directory,
        verifier: &dyn Verifier,
    ) -> Result<Verified<Self>, Invalid> {
        require(self.claim == AbsenceClaim::of(signed), Invalid::WrongSubject)?;
        self.claim.verify(Fate::Paid, &self.signatures, directory, verifier).map(|()| Verified(self))
    }
}
