//! X2: what a shard shows to another in place of a certificate.
//!
//! Votes and commits are cast before a block is final, so three keys can complete a certificate of a block that was
//! dropped. A validator attests only a block that it holds as final, so there it takes five.

use crate::certificate::distinct_signers;
use crate::error::require;
use crate::{
    BlockId, Check, Committee, Domain, Epoch, Hash, Header, Invalid, PublicKey, QUORUM, Scope, Seat, Signature, View,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// "This block is final."
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestation {
    pub block: BlockId,
    /// The signer has reached this epoch and view. They only tell the receiver who leads (X3).
    pub reached: (Epoch, View),
}

impl Attestation {
    pub fn digest(&self, scope: &Scope) -> Hash {
        scope.digest(Domain::Attestation, self)
    }
}

/// A header that five have attested. They are of the committee that sits after it, so a validator that leaves with the
/// block is not needed, and the succession that it makes is attested too.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AttestedHeader {
    pub header: Header,
    /// Of that committee's epoch.
    pub view: View,
    /// In ascending order of seat.
    pub signatures: Vec<(Seat, Signature)>,
    /// X5: if one of the five is set aside, the attestation of the standby that is to have its seat. It is never one of the five.
    pub standby: Option<(PublicKey, Signature)>,
}

impl AttestedHeader {
    /// The epoch of those who attest it.
    pub fn epoch(&self) -> Epoch {
        Epoch(self.header.epoch.0.saturating_add(self.header.successor.is_some().into()))
    }

    pub fn attestation(&self) -> Attestation {
        Attestation { block: self.header.id(), reached: (self.epoch(), self.view) }
    }

    /// Checks all but the signatures, and returns those for the caller's batch.
    pub fn checks(&self, committee: &Committee) -> Result<Vec<Check>, Invalid> {
        self.checks_of(QUORUM, committee)
    }

    pub(crate) fn checks_of(&self, needed: usize, committee: &Committee) -> Result<Vec<Check>, Invalid> {
        let header = &self.header;
        let names_them = header.successor.map_or(header.signers == committee.signers(), |it| it == committee.hash());
        let is_theirs = header.shard == committee.shard() && self.epoch() == committee.epoch && names_them;
        require(is_theirs, Invalid::WrongCommittee)?;
        let digest = self.attestation().digest(&committee.scope);
        let mut checks = distinct_signers(&self.signatures, digest, committee)?;
        require(checks.len() >= needed, Invalid::NoQuorum)?;
        checks.extend(self.standby.map(|(key, signature)| Check { key, digest, signature }));
        Ok(checks)
    }
}
