//! What a gate keeps on disk. Every change is whole, and safe from a power cut when it returns.
//!
//! ```text
//! unsettled/CARD-ID   a signed fare, from before it is sent until its tap has a receipt or it expires
//! unsettled/.spare    empty. It becomes the next fare's file, whose name then needs no sync
//! unused/CARD-ID      a fare that opens nothing any more, until it is proven unpaid or refunded
//! receipts/ID         every fare's receipt, as `ridgeline verify` reads it
//! attested/ID         the validators' word that a fare was paid, where no receipt could be had
//! ```
//!
//! Folders of formats 5 and 7 also have `unsettled/CARD`; `owed/CARD-AMOUNT-ID`, a fare of which that amount had no ride; and
//! `honoured/ID-SUM`, an unsettled fare that has had rides for that sum. What had no ride moves to `unused/`.

use super::Report;
use super::fare::{decode, is_live, price_of};
use crate::{lock_folder, random_nonce};
use protocol::{Address, Amount, AttestedPayment, Transaction, TransferId, codec};
use serde_json::Value;
use std::fs::{self, File};
use std::io::{self, ErrorKind::NotFound, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

const SPARE: &str = "unsettled/.spare";

pub(super) struct Folder {
    root: PathBuf,
    lock: File,
    /// The id of the process that took the lock.
    locker: u32,
}

/// How many fares a gate's folder has left.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Backlog {
    /// They have no receipt, and could still open the barrier.
    pub unsettled: usize,
    /// They had no ride, and may have been paid.
    pub unused: usize,
}

/// Closing the file would not be enough, since a process that the host has forked holds a copy of it.
impl Drop for Folder {
    fn drop(&mut self) {
        // A child that drops its copy of the gate must not free its parent's folder.
        if std::process::id() == self.locker {
            let _ = self.lock.unlock();
        }
    }
}

impl Folder {
    pub fn open(path: &Path) -> io::Result<Self> {
        let root = std::path::absolute(path)?;
        let missing = root.ancestors().take_while(|it| !it.exists()).count();
        ["unsettled", "unused", "receipts", "attested"].iter().try_for_each(|it| fs::create_dir_all(root.join(it)))?;
        // A new folder outlasts a power cut only once the one that names it is synced.
        root.ancestors().take(missing + 1).try_for_each(sync)?;
        let folder = Self { lock: lock_folder(&root, Duration::ZERO)?, locker: std::process::id(), root };
        // A power cut has undone its renaming, so it may have been sent.
        if folder.path(SPARE).metadata().is_ok_and(|it| it.len() > 0) {
            folder.move_to_unused(&folder.path(SPARE), &format!("{:x}", u128::from_le_bytes(random_nonce())))?;
        }
        folder.sync_with_spare().map(|()| folder)
    }

    /// Rule 1, with one sync. Returns the fare's file.
    pub fn keep(&self, fare: &Transaction) -> io::Result<PathBuf> {
        let (spare, file) = (self.path(SPARE), self.path(&format!("unsettled/{}-{}", fare.signer(), fare.id())));
        self.ready_spare()?;
        let write = |mut it: File| it.write_all(&fare.to_bytes()).and_then(|()| it.sync_data());
        let kept = File::options().write(true).truncate(true).open(&spare).and_then(write);
        kept.and_then(|()| fs::rename(&spare, &file)).inspect_err(|_| drop(fs::remove_file(&spare))).map(|()| file)
    }

    /// A fare that could not be forgotten would open the barrier after every restart. This needs no room.
    pub fn require_writable(&self) -> io::Result<()> {
        remove_if_there(&self.path(SPARE)).and_then(|()| self.sync_with_spare())
    }

    /// For a file of `unsettled/`.
    pub fn forget(&self, file: &Path) -> io::Result<()> {
        fs::remove_file(file).and_then(|()| self.sync_with_spare())
    }

    /// For a file of `unused/`. If a power cut brings it back, its next report changes nothing.
    pub fn forget_unused(&self, file: &Path) -> io::Result<()> {
        remove_if_there(file)
    }

    /// Those that are sound, each with its file.
    pub fn unsettled_of(&self, card: Address) -> io::Result<impl Iterator<Item = (PathBuf, Transaction)>> {
        let card = card.to_string();
        let files = self.files_in("unsettled")?.into_iter().filter(move |file| name_of(file).starts_with(&card));
        Ok(files.filter_map(|file| load(&file).map(|fare| (file, fare))))
    }

    /// Rule 3: no tap looks in `unused/`, so a fare that is reported opens nothing, whatever the clock does later.
    pub fn retire_expired(&self) -> io::Result<()> {
        for file in self.files_in("owed")? {
            self.move_to_unused(&file, name_of(&file))?;
        }
        for file in self.files_in("unsettled")? {
            match load(&file) {
                Some(fare) if is_live(&fare) => {}
                Some(fare) => self.move_to_unused(&file, &self.unused_name(&fare)?)?,
                None => self.move_to_unused(&file, name_of(&file))?,
            }
        }
        self.ready_spare()
    }

    fn unused_name(&self, fare: &Transaction) -> io::Result<String> {
        let (card, id) = (fare.signer(), fare.id());
        let sum_in = |file: &PathBuf| name_of(file).strip_prefix(&format!("{id}-"))?.parse().ok();
        Ok(match self.files_in("honoured")?.iter().filter_map(sum_in).max() {
            Some(ridden) => format!("{card}-{}-{id}", price_of(fare).0.saturating_sub(ridden)),
            None => format!("{card}-{id}"),
        })
    }

    pub fn unused(&self) -> io::Result<Vec<PathBuf>> {
        self.files_in("unused")
    }

    /// With the proofs of payment that the folder has. None if the file is damaged.
    pub fn report_of(&self, file: &Path) -> Option<Report> {
        let fare = load(file)?;
        let read = |part| fs::read(self.path(&format!("{part}/{}", fare.id()))).ok();
        let amount = match Vec::from_iter(name_of(file).split('-'))[..] {
            [_, amount, _] => Some(Amount(amount.parse().ok()?)),
            _ => None,
        };
        let receipt = read("receipts").and_then(|bytes| serde_json::from_slice(&bytes).ok());
        let attested = read("attested").and_then(|bytes| codec::decode(&bytes).ok());
        Some(Report { fare, amount, receipt, attested })
    }

    pub fn backlog(&self) -> io::Result<Backlog> {
        let unused = self.unused()?.len() + self.files_in("owed")?.len();
        Ok(Backlog { unsettled: self.files_in("unsettled")?.len(), unused })
    }

    pub fn keep_receipt(&self, id: TransferId, receipt: &Value) {
        self.keep_proof(&format!("receipts/{id}"), format!("{receipt:#}").as_bytes());
    }

    pub fn keep_attested(&self, proof: &AttestedPayment) {
        self.keep_proof(&format!("attested/{}", proof.claim.id), &codec::encode(proof));
    }

    /// A full disk holds up no ride and no refund.
    fn keep_proof(&self, name: &str, bytes: &[u8]) {
        save_whole(&self.path(name), bytes).unwrap_or_else(|why| tracing::warn!("{name} cannot be kept: {why}"));
    }

    fn move_to_unused(&self, file: &Path, name: &str) -> io::Result<()> {
        fs::rename(file, self.path("unused").join(name))?;
        sync(&self.path("unused")).and_then(|()| sync(&file.with_file_name(".")))
    }

    fn ready_spare(&self) -> io::Result<()> {
        if self.path(SPARE).exists() { Ok(()) } else { self.sync_with_spare() }
    }

    /// If there is no room for the spare, the next fare fails for lack of it.
    fn sync_with_spare(&self) -> io::Result<()> {
        drop(File::create_new(self.path(SPARE)));
        sync(&self.path("unsettled")).inspect_err(|_| drop(fs::remove_file(self.path(SPARE))))
    }

    /// Without the spare, and the drafts that [`save_whole`] was cut short in.
    fn files_in(&self, part: &str) -> io::Result<Vec<PathBuf>> {
        let files = match fs::read_dir(self.path(part)) {
            Err(why) if why.kind() == NotFound => Vec::new(),
            entries => entries?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?,
        };
        Ok(files.into_iter().filter(|file| !name_of(file).contains('.')).collect())
    }

    fn path(&self, name: &str) -> PathBuf {
        self.root.join(name)
    }
}

/// Whole or not at all, and safe from a power cut when it returns.
pub fn save_whole(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = path.with_extension("new");
    let written = File::create(&draft).and_then(|mut file| file.write_all(bytes).and_then(|()| file.sync_all()));
    // On a full disk, the next fare needs the room.
    written.inspect_err(|_| drop(fs::remove_file(&draft)))?;
    fs::rename(draft, path)?;
    sync(&path.with_file_name("."))
}

fn remove_if_there(file: &Path) -> io::Result<()> {
    fs::remove_file(file).or_else(|why| if why.kind() == NotFound { Ok(()) } else { Err(why) })
}

fn sync(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

fn name_of(file: &Path) -> &str {
    file.file_name().and_then(|name| name.to_str()).unwrap_or_default()
}

fn load(file: &Path) -> Option<Transaction> {
    decode(&fs::read(file).ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// f8-outside-5.
    #[test]
    fn a_copy_of_the_lock_does_not_keep_a_closed_gates_folder() {
        let place = tempfile::tempdir().unwrap();
        let folder = Folder::open(place.path()).unwrap();
        let _of_a_fork = folder.lock.try_clone().unwrap();
        assert!(Folder::open(place.path()).is_err());
        drop(folder);
        Folder::open(place.path()).unwrap();
    }
}
