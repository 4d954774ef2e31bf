//! What validators say about blocks, and what enough of them saying it amounts to.

use crate::error::require;
use crate::{
    BlockId, Check, Committee, Domain, Epoch, Hash, Invalid, PublicKey, QUORUM, SEATS, Scope, Seat, SecretKey,
    Signature, Verified, Verifier, View,
};
use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Kind {
    /// The leader's offer of a block. It counts towards no certificate; it is signed so that equivocation can be shown.
    Propose,
    /// S1: the first round.
    Vote,
    /// S6: the start of a new view.
    Open,
    /// S2: the second round.
    Commit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Statement {
    pub kind: Kind,
    pub epoch: Epoch,
    pub view: View,
    pub block: BlockId,
}

impl Statement {
    pub fn digest(&self, scope: &Scope) -> Hash {
        scope.digest(Domain::Statement, self)
    }

    /// Whether it says of one block what `other` says of another, on the same occasion.
    pub fn contradicts(&self, other: &Self) -> bool {
        let occasion = |it: &Self| (it.kind, it.epoch, it.view, it.block.height);
        occasion(self) == occasion(other) && self.block != other.block
    }

    pub fn sign(self, scope: &Scope, key: &SecretKey) -> SignedStatement {
        SignedStatement { statement: self, signature: key.sign(&self.digest(scope)) }
    }
}

/// One validator's signed statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedStatement {
    pub statement: Statement,
    pub signature: Signature,
}

impl SignedStatement {
    pub fn check(&self, scope: &Scope, key: PublicKey) -> Check {
        Check { key, digest: self.statement.digest(scope), signature: self.signature }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Strength {
    /// 5 or 6 votes, or at least 5 opens. Not final.
    Lock,
    /// At least 5 commits. Final.
    Commit,
    /// All 7 votes. Final.
    Fast,
}

/// One statement under several signatures, so that all of them cover the same kind, view and block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    pub statement: Statement,
    /// In ascending order of seat.
    pub signatures: Vec<(Seat, Signature)>,
}

impl Certificate {
    /// S3: what it amounts to, if its signatures hold.
    pub fn strength(&self) -> Option<Strength> {
        match (self.statement.kind, self.signatures.len()) {
            (Kind::Vote, SEATS) => Some(Strength::Fast),
            (Kind::Commit, QUORUM..) => Some(Strength::Commit),
            (Kind::Vote | Kind::Open, QUORUM..) => Some(Strength::Lock),
            _ => None,
        }
    }

    pub fn is_final(&self) -> bool {
        matches!(self.strength(), Some(Strength::Fast | Strength::Commit))
    }

    pub fn block(&self) -> BlockId {
        self.statement.block
    }

    /// Checks all but the signatures, and returns those for the caller's batch.
    pub fn checks(&self, committee: &Committee) -> Result<Vec<Check>, Invalid> {
        self.checks_in(committee.epoch, committee)
    }

    /// The same, for an epoch in which the keys of `committee` still sit.
    pub(crate) fn checks_in(&self, epoch: Epoch, committee: &Committee) -> Result<Vec<Check>, Invalid> {
        require(self.statement.epoch == epoch, Invalid::WrongCommittee)?;
        let checks = distinct_signers(&self.signatures, self.statement.digest(&committee.scope), committee)?;
        require(self.strength().is_some(), Invalid::NoQuorum)?;
        Ok(checks)
    }

    pub fn verify(self, committee: &Committee, verifier: &dyn Verifier) -> Result<Verified<Self>, Invalid> {
        verifier.require(&self.checks(committee)?)?;
        Ok(Verified(self))
    }
}

pub(crate) fn distinct_signers(
    signatures: &[(Seat, Signature)],
    digest: Hash,
    committee: &Committee,
) -> Result<Vec<Check>, Invalid> {
    require(signatures.is_sorted_by(|a, b| a.0 < b.0), Invalid::RepeatedSigner)?;
    Ok(signatures.iter().map(|&(seat, signature)| committee.check(seat, digest, signature)).collect())
}

/// Proof that a validator said the same thing of two blocks at one height in one view, as no honest one does.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Equivocation {
    pub seat: Seat,
    pub ballots: [SignedStatement; 2],
}

impl Equivocation {
    pub fn verify(self, committee: &Committee, verifier: &dyn Verifier) -> Result<Verified<Self>, Invalid> {
        let [a, b] = self.ballots.map(|ballot| ballot.statement);
        require(a.epoch == committee.epoch, Invalid::WrongCommittee)?;
        require(a.contradicts(&b), Invalid::NoConflict)?;
        verifier.require(&self.ballots.map(|ballot| ballot.check(&committee.scope, committee.key(self.seat))))?;
        Ok(Verified(self))
    }
}
