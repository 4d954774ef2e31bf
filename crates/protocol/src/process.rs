//! How a validator names the process that it runs in, so that an operator can see an upgrade or a restart take effect.

use crate::codec::hex_bytes;
use crate::{Domain, Hash};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

hex_bytes!(
    /// The start of a program's ELF build id. `ridgeline --version` prints it.
    BuildId,
    8
);
hex_bytes!(
    /// Drawn at random whenever a validator starts. Unlike a start time, it does not depend on a clock.
    ProcessId,
    8
);

/// A validator's own word. Only an archive's word (R7) and a leave for a short muster (R8) depend on it, and on the id alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Process {
    pub build: BuildId,
    pub id: ProcessId,
}

impl Process {
    /// `entropy` must be new in every process. It is hashed, since it has other uses that must stay secret.
    pub fn new(entropy: &[u8; 32]) -> Self {
        let Hash(digest) = Hash::of(Domain::Derived, &("process", entropy));
        Self { build: BuildId::UNKNOWN, id: ProcessId(std::array::from_fn(|at| digest[at])) }
    }
}

impl BuildId {
    /// Of a program that was linked without a build id.
    pub const UNKNOWN: Self = Self([0; 8]);
}
