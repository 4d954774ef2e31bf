//! A folder's file `owner` names its archive. Two archives on one folder would be one copy of the history, and each would
//! merge and delete files that the other lists.

use crate::Error;
use crate::files::{OWNER, failed};
use crate::locked::Locked;
use protocol::{NetworkId, PublicKey};
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

/// Returns the lock on the folder. An archive without a key goes by its index's path.
pub(super) fn take(folder: &Path, network: NetworkId, key: Option<PublicKey>, index: &Path) -> Result<Locked, Error> {
    let (path, index) = (folder.join(OWNER), index.canonicalize().map_err(failed(index))?);
    let keyless = format!("network {network}, archive without a key\n");
    let ours = key
        .map_or(format!("{keyless}index {}\n", index.display()), |key| format!("network {network}, archive {key}\n"));
    let file = File::options().append(true).create(true).open(&path).map(Locked).map_err(failed(&path))?;
    let (is_locked, found) = (file.try_lock().is_ok(), fs::read_to_string(&path).map_err(failed(&path))?);
    // Earlier releases named no index.
    let is_earlier = key.is_none() && found.strip_prefix(&keyless).is_some_and(|rest| !rest.starts_with("index "));
    if !is_locked || !(found.is_empty() || found == ours || is_earlier) {
        return Err(Error::Setup(format!(
            "{} names another archive, and each needs a folder of its own. If this is a copy for this archive, or its key has \
             changed, delete that file",
            path.display()
        )));
    }
    if found != ours {
        let written = file.set_len(0).and_then(|()| (&*file).write_all(ours.as_bytes()));
        written.and_then(|()| file.sync_all()).map_err(failed(&path))?;
    }
    Ok(file)
}
