//! N3: what the archive signs for, and when. Its word lets validators drop blocks and cannot be taken back. So it waits
//! until those blocks have been sealed and stored for a while, and a restore that goes back by less loses nothing.
//! And only one key signs for a record, or validators would count one copy as two.

use super::storage::{note, noted};
use crate::Error;
use crate::record::Writer;
use protocol::{Height, PublicKey};
use std::collections::VecDeque;
use std::path::Path;
use std::time::{Duration, Instant};

/// A validator that has restarted, or was down, must hear it again.
const REMINDER_INTERVAL: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_secs(3);
const CLAIM: &str = "signer";

#[derive(Default)]
pub(super) struct Signing {
    /// Heights that are stored, each with since when. Oldest first.
    fresh: VecDeque<(Height, Instant)>,
    settled: Height,
    due_at: Option<Instant>,
}

impl Signing {
    pub fn note(&mut self, height: Height) {
        if height > self.fresh.back().map_or(self.settled, |&(last, _)| last) {
            self.fresh.push_back((height, Instant::now()));
        }
    }

    /// The height to tell the validators now, if any.
    pub fn due(&mut self, sign_after: Duration) -> Option<Height> {
        while let Some((height, _)) = self.fresh.pop_front_if(|(_, since)| since.elapsed() >= sign_after) {
            (self.settled, self.due_at) = (height, None);
        }
        self.due_at.is_none_or(|at| at < Instant::now()).then(|| {
            self.due_at = Some(Instant::now() + REMINDER_INTERVAL);
            self.settled
        })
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
