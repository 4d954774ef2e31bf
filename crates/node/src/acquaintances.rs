//! G3: whom a validator asks for the directory when those whom its disk names are gone. The file also shows a
//! validator that it was once listed, and which keys of governance and of its own shard it may believe.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;
use validator::Acquaintances;

/// Beside the key, and not in the data folder: it is needed most when that is lost.
const FILE: &str = "acquaintances.json";
const UNFINISHED_FILE: &str = "acquaintances.new";

/// With one wrong key of governance, a validator would refuse every true bulletin.
#[derive(serde::Serialize, serde::Deserialize)]
struct Checked {
    checksum: u32,
    #[serde(flatten)]
    acquaintances: Acquaintances,
}

fn checksum(acquaintances: &Acquaintances) -> u32 {
    crc32fast::hash(&serde_json::to_vec(acquaintances).expect("it holds only numbers and strings"))
}

/// A file that is missing or damaged names nobody, and is written anew.
pub(crate) fn read(folder: &Path) -> Acquaintances {
    let found = serde_json::from_slice::<Checked>(&fs::read(folder.join(FILE)).unwrap_or_default()).ok();
    found.filter(|it| it.checksum == checksum(&it.acquaintances)).map(|it| it.acquaintances).unwrap_or_default()
}

/// X5: a failed write stops the validator, as one of its log does. On a full disk it waits instead, since only a validator
/// that runs can be told by an archive what it may drop (N3).
pub(crate) struct Keeper<'a> {
    folder: &'a Path,
    unwritten: Option<Acquaintances>,
}

impl<'a> Keeper<'a> {
    pub fn new(folder: &'a Path) -> Self {
        Self { folder, unwritten: None }
    }

    /// While it does, no attestation or vote may leave.
    pub fn waits(&self) -> bool {
        self.unwritten.is_some()
    }

    pub fn keep(&mut self, acquaintances: Acquaintances) -> Result<(), store::Error> {
        let has_waited = self.unwritten.replace(acquaintances).is_some();
        self.try_again()?;
        if self.waits() && !has_waited {
            tracing::warn!("there is no room for {FILE}, so this validator signs nothing until there is");
        }
        Ok(())
    }

    pub fn try_again(&mut self) -> Result<(), store::Error> {
        match self.unwritten.as_ref().map(|it| write(self.folder, it)) {
            Some(Err(cause)) if matches!(cause.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {}
            // The message goes on to name the data folder.
            Some(Err(cause)) => return Err(store::Error::Io { action: "write", file: format!("../{FILE}"), cause }),
            Some(Ok(())) | None => self.unwritten = None,
        }
        Ok(())
    }
}

fn write(folder: &Path, acquaintances: &Acquaintances) -> io::Result<()> {
    let mut file = File::create(folder.join(UNFINISHED_FILE))?;
    let checked = Checked { checksum: checksum(acquaintances), acquaintances: acquaintances.clone() };
    file.write_all(&serde_json::to_vec(&checked)?)?;
    file.sync_all()?;
    fs::rename(folder.join(UNFINISHED_FILE), folder.join(FILE))?;
    File::open(folder)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::{Hash, ShardId, fixtures};

    /// A new field would void its checksum, and nothing else would show that.
    #[test]
    fn the_file_of_a_stored_network_is_read() {
        const PACKED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../cli/tests/stored/format-4.tar.xz");
        let (folder, validator) = (tempfile::tempdir().unwrap(), "network/validators/shard-0-seat-1");
        let mut tar = std::process::Command::new("tar");
        assert!(tar.args(["-xf", PACKED, validator]).current_dir(&folder).status().unwrap().success());

        let found = read(&folder.path().join(validator));

        assert!(found.committee.is_some() && found.handover.is_some() && !found.validators.is_empty(), "{found:?}");
    }

    #[test]
    fn a_file_with_one_wrong_bit_names_nobody() {
        let (folder, validators) = (tempfile::tempdir().unwrap(), fixtures::committee(ShardId::GOVERNANCE).members);
        let kept = Acquaintances {
            network: Some(fixtures::NETWORK),
            directory_version: 4,
            validators: validators.into(),
            committee: Some(fixtures::committee(ShardId(0))),
            handover: Some(validator::Handover { shard: ShardId(0), block: Hash([0x12; 32]), keys: Hash([0x34; 32]) }),
        };
        write(folder.path(), &kept).unwrap();
        assert_eq!(read(folder.path()), kept);
        let whole = fs::read(folder.path().join(FILE)).unwrap();
        for at in 0..whole.len() {
            let mut damaged = whole.clone();
            damaged[at] ^= 1;
            fs::write(folder.path().join(FILE), damaged).unwrap();
            assert_eq!(read(folder.path()), Acquaintances::default(), "byte {at}");
        }
    }
}
