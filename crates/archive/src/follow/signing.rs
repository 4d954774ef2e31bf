//! N3: when the archive tells validators how far its [`Custody`](crate::record::Custody) lets it sign.
//! Only one key signs for a record, or validators would count one copy as two.

use super::storage::{note, noted};
use crate::Error;
use crate::record::Writer;
use protocol::{Height, PublicKey};
use std::path::Path;
use std::time::{Duration, Instant};

/// A validator that has restarted, or was down, must hear it again.
const REMINDER_INTERVAL: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_secs(3);
const CLAIM: &str = "signer";

#[derive(Default)]
pub(super) struct Signing {
    told: Height,
    due_at: Option<Instant>,
}

impl Signing {
    /// Whether to tell the validators this height now.
    pub fn is_due(&mut self, height: Height) -> bool {
        let is_due =
            std::mem::replace(&mut self.told, height) < height || self.due_at.is_none_or(|at| at < Instant::now());
        if is_due {
            self.due_at = Some(Instant::now() + REMINDER_INTERVAL);
        }
        is_due
    }

    /// The height that was due has not been told.
    pub fn put_off(&mut self) {
        self.due_at = Some(Instant::now() + RETRY_INTERVAL);
    }
}

/// Makes `key` the one that signs for this record, unless another does.
pub(super) fn claim(writer: &Writer, key: PublicKey, listed: &[PublicKey]) -> Result<(), Error> {
    require_unclaimed(writer.folder(), key, listed).and_then(|()| note(writer, CLAIM, Some(key)))
}

/// A key that governance lists takes over from one that it does not, which is how an archive's key is changed.
pub(super) fn require_unclaimed(folder: &Path, key: PublicKey, listed: &[PublicKey]) -> Result<(), Error> {
    match noted(folder, CLAIM)? {
        Some(signer) if signer != key && (listed.contains(&signer) || !listed.contains(&key)) => {
            Err(Error::Setup(format!(
                "the archive {signer} signs for {}, and two keys on one record are only one copy of the history. Give the \
             archive {key} a record and a database of its own, which may begin as copies of these. To change this \
             archive's key instead, first `ridgeline admin add-archive` the new key and `remove-archive` the old",
                folder.display()
            )))
        }
        _ => Ok(()),
    }
}
