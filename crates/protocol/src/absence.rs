//! M9: a shard's word that a transfer or an operation never ran, and never will.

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

    pub fn digest(&self, scope: &Scope) -> Hash {
        scope.digest(Domain::Absence, self)
    }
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
        let committee = directory.committee(directory.shard_of(&self.claim.account));
        let committee = committee.ok_or(Invalid::WrongCommittee)?;
        require(self.claim.network == committee.scope.network, Invalid::WrongNetwork)?;
        let checks = distinct_signers(&self.signatures, self.claim.digest(&committee.scope), committee)?;
        require(checks.len() >= QUORUM, Invalid::NoQuorum)?;
        verifier.require(&checks)?;
        Ok(Verified(self))
    }
}
