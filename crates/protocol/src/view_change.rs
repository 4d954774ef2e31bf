//! What validators sign to leave a view (L2), and to start the next (S4).

use crate::certificate::distinct_signers;
use crate::error::require;
use crate::{
    BlockId, Certificate, Check, Committee, Domain, Epoch, Hash, Invalid, QUORUM, Scope, Seat, SecretKey, Signature,
    Verified, Verifier, View,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// The most blocks that a validator votes for above its lock.
pub const WINDOW: usize = 8;

/// L2: a wish to leave `view`. It binds nobody.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Suspect {
    pub epoch: Epoch,
    pub view: View,
    pub signature: Signature,
}

impl Suspect {
    fn digest(committee: &Committee, view: View) -> Hash {
        committee.scope.digest(Domain::Suspect, &(committee.epoch, view))
    }

    pub fn sign(committee: &Committee, view: View, key: &SecretKey) -> Self {
        Self { epoch: committee.epoch, view, signature: key.sign(&Self::digest(committee, view)) }
    }

    pub fn verify(self, seat: Seat, committee: &Committee, verifier: &dyn Verifier) -> Result<Verified<Self>, Invalid> {
        require(self.epoch == committee.epoch, Invalid::WrongCommittee)?;
        verifier.require(&[committee.check(seat, Self::digest(committee, self.view), self.signature)])?;
        Ok(Verified(self))
    }
}

/// Why a validator is in its view. Shown to one that is behind, it moves that one there too.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ViewProof {
    /// Five suspected the view before.
    Suspected { epoch: Epoch, left: View, signatures: Vec<(Seat, Signature)> },
    /// Five signed something in the view itself.
    Certified(Certificate),
}

impl ViewProof {
    pub fn view(&self) -> View {
        match self {
            Self::Suspected { left, .. } => left.next(),
            Self::Certified(certificate) => certificate.statement.view,
        }
    }

    pub fn verify(self, committee: &Committee, verifier: &dyn Verifier) -> Result<Verified<Self>, Invalid> {
        let checks = match &self {
            Self::Suspected { epoch, left, signatures } => {
                require(*epoch == committee.epoch, Invalid::WrongCommittee)?;
                require(signatures.len() >= QUORUM, Invalid::NoQuorum)?;
                distinct_signers(signatures, Suspect::digest(committee, *left), committee)?
            }
            Self::Certified(certificate) => certificate.checks(committee)?,
        };
        verifier.require(&checks)?;
        Ok(Verified(self))
    }
}

impl From<Verified<Certificate>> for Verified<ViewProof> {
    fn from(certificate: Verified<Certificate>) -> Self {
        Verified(ViewProof::Certified(certificate.0))
    }
}

/// The signed part of a report.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReportClaim {
    pub epoch: Epoch,
    /// The view being entered.
    pub view: View,
    pub lock_view: View,
    pub lock: BlockId,
    /// The blocks voted for above the lock, lowest first.
    pub tail: Vec<Hash>,
}

/// S4: what a validator holds as it enters a view.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    pub seat: Seat,
    pub claim: ReportClaim,
    pub signature: Signature,
    /// None if the lock is still the block with which the epoch began (S8).
    pub lock: Option<Certificate>,
}

impl ReportClaim {
    /// R10: says only that its signer has started in this view without a bookmark. No view can start from it.
    pub fn arrival(epoch: Epoch, view: View) -> Self {
        let lock = BlockId { height: crate::Height(u64::MAX), hash: Hash::ZERO };
        Self { epoch, view, lock_view: view, lock, tail: Vec::new() }
    }

    pub fn is_arrival(&self) -> bool {
        *self == Self::arrival(self.epoch, self.view)
    }

    pub fn digest(&self, scope: &Scope) -> Hash {
        scope.digest(Domain::Report, self)
    }
}

impl Report {
    /// `origin` is the block with which the committee's epoch began.
    pub fn verify(
        self,
        committee: &Committee,
        origin: BlockId,
        verifier: &dyn Verifier,
    ) -> Result<Verified<Self>, Invalid> {
        verifier.require(&self.checks(committee, origin)?)?;
        Ok(Verified(self))
    }

    /// Checks all but the signatures, and returns those for the caller's batch.
    pub fn checks(&self, committee: &Committee, origin: BlockId) -> Result<Vec<Check>, Invalid> {
        let claim = &self.claim;
        require(claim.epoch == committee.epoch, Invalid::WrongCommittee)?;
        require(claim.tail.len() <= WINDOW, Invalid::TooLong)?;
        require(claim.lock_view < claim.view, Invalid::BadReport)?;
        let (shown, mut checks) = match &self.lock {
            Some(lock) => ((lock.statement.view, lock.block()), lock.checks(committee)?),
            None => ((View(0), origin), Vec::new()),
        };
        require(shown == (claim.lock_view, claim.lock), Invalid::WrongBlock)?;
        checks.push(committee.check(self.seat, claim.digest(&committee.scope), self.signature));
        Ok(checks)
    }
}
