//! A folder's file `owner` names its archive. Two archives on one folder would be one copy of the history, and each would
//! merge and delete files that the other lists.

use super::Housekeeper;
use crate::catalog::load_volumes;
use crate::files::failed;
use crate::sql::{Durability, values};
use crate::{Error, calendar};
use protocol::{NetworkId, PublicKey};
use std::fs::{self, File, TryLockError};
use std::io::Write;
use std::path::{Path, PathBuf};

const OWNER: &str = "owner";

/// The lock on a folder.
pub(super) struct Ownership {
    path: PathBuf,
    file: File,
    /// What the file must say, if it does not yet.
    unwritten: Option<String>,
}

impl Ownership {
    pub fn record(&self) -> Result<(), Error> {
        let (Some(text), mut file) = (&self.unwritten, &self.file) else { return Ok(()) };
        let written = file.set_len(0).and_then(|()| file.write_all(text.as_bytes()));
        written.and_then(|()| file.sync_all()).map_err(failed(&self.path))
    }
}

impl Housekeeper {
    /// None while another process of this archive has it.
    pub(super) fn own(
        &self,
        folder: &Path,
        network: NetworkId,
        key: Option<PublicKey>,
    ) -> Result<Option<Ownership>, Error> {
        let (path, ours) = (folder.join(OWNER), self.name(network, key)?);
        let file = File::options().append(true).create(true).open(&path).map_err(failed(&path))?;
        let locked = file.try_lock();
        let found = fs::read_to_string(&path).map_err(failed(&path))?;
        if self.names_another(&found, &ours)? {
            return Err(Error::Setup(format!(
                "{} names another archive, and each needs a folder of its own. If this is a copy for this archive, or its key has changed, delete that file",
                path.display()
            )));
        }
        match locked {
            Err(TryLockError::WouldBlock) => return Ok(None),
            locked => locked.map_err(failed(&path))?,
        }
        Ok(Some(Ownership { path, file, unwritten: (found != ours).then_some(ours) }))
    }

    /// For a process that is given no folder: a copy of another archive's database lists that one's files.
    pub fn require_own_files(&self, network: NetworkId, key: PublicKey) -> Result<(), Error> {
        let (folder, volumes) = self.database.with(load_volumes)?;
        // The folder may be on another machine.
        if !volumes.is_empty()
            && let Ok(found) = fs::read_to_string(folder.join(OWNER))
            && self.names_another(&found, &self.name(network, Some(key))?)?
        {
            return Err(Error::Setup(format!(
                "the database lists history in {}, which is another archive's folder. Copy that folder, without its \
                 file `owner`, and start this archive with the copy as --files",
                folder.display()
            )));
        }
        Ok(())
    }

    /// An archive without a key goes by a name that its database keeps, and so do that one's backups.
    fn name(&self, network: NetworkId, key: Option<PublicKey>) -> Result<String, Error> {
        if let Some(key) = key {
            return Ok(format!("network {network}, archive {key}\n"));
        }
        let upsert =
            "INSERT INTO signers VALUES ($1, $2) ON CONFLICT (place) DO UPDATE SET place = $1 RETURNING signer";
        let row = values![*b"without a key", calendar::now().0.to_be_bytes()];
        let name = self.database.transaction(Durability::Synced, |sql| sql.query(upsert, &row)?[0].array())?;
        Ok(format!("network {network}, archive without a key\ndatabase {}\n", u64::from_be_bytes(name)))
    }

    /// A file that names no database is good for any that has had a folder.
    fn names_another(&self, found: &str, ours: &str) -> Result<bool, Error> {
        if found.is_empty() || found == ours {
            return Ok(false);
        }
        let query = "SELECT version FROM catalog WHERE folder IS NOT NULL";
        Ok(!ours.starts_with(found) || self.database.with(|sql| sql.query(query, &[]))?.is_empty())
    }
}
