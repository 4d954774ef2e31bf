use crate::{Check, Domain, Hash, NetworkId, PublicKey, SecretKey, Signature, Time};
use borsh::{BorshDeserialize, BorshSerialize};
use std::time::Duration;

/// N3: what one process of an archive says of its copy of the history. Governance's validators pass it on to the other
/// archives, and to operators.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchiveReport {
    pub archive: PublicKey,
    /// By the archive's clock.
    pub time: Time,
    /// When this process first reported this database.
    pub since: Time,
    pub storage: Storage,
    pub has_damaged_files: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Storage {
    /// The same for all processes on one database.
    pub database: Hash,
    /// The machine, the server and the disks whose loss would take this copy, as far as the archive can see them.
    pub failure_domains: [Option<Hash>; 3],
}

impl Storage {
    pub fn fails_with(&self, other: &Self) -> bool {
        self.failure_domains.iter().any(|domain| domain.is_some() && other.failure_domains.contains(domain))
    }
}

impl ArchiveReport {
    /// An archive that runs reports many times within this.
    pub const LIFETIME: Duration = Duration::from_secs(15);

    pub fn is_recent(&self, now: Time) -> bool {
        self.time.distance(now) <= Self::LIFETIME
    }

    pub fn sign(self, network: NetworkId, key: &SecretKey) -> SignedArchiveReport {
        SignedArchiveReport { report: self, signature: key.sign(&self.digest(network)) }
    }

    fn digest(&self, network: NetworkId) -> Hash {
        Hash::of(Domain::ArchiveReport, &(network, self))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedArchiveReport {
    pub report: ArchiveReport,
    pub signature: Signature,
}

impl SignedArchiveReport {
    /// A validator keeps so many different ones of each archive.
    pub const MAX_PER_ARCHIVE: usize = 8;

    pub fn check(&self, network: NetworkId) -> Check {
        Check { key: self.report.archive, digest: self.report.digest(network), signature: self.signature }
    }
}
