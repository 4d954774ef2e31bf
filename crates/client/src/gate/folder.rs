//! What a gate keeps on disk. Every change is whole, and safe from a power cut when it returns.
//!
//! ```text
//! unsettled/CARD        the card's signed fare, from before it is sent until it is settled
//! owed/CARD-PRICE-ID    a fare that is good for a ride, until the barrier has opened for it
//! honoured/ID           a fare that got its ride without a receipt, for the operator's books
//! refused/PRICE         a fare of this price was refused, and none has been executed since
//! receipts/ID           every receipt, as `ridgeline verify` reads it
//! ```

use super::fare::{self, is_overdue, price_of};
use crate::{AnyReceipt, SavedReceipt, lock_folder};
use protocol::{Address, Amount, Transaction, TransferId};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

const DAY: Duration = Duration::from_secs(86_400);

pub(super) struct Folder {
    unsettled: PathBuf,
    owed: PathBuf,
    honoured: PathBuf,
    refused: PathBuf,
    receipts: PathBuf,
    _lock: File,
}

impl Folder {
    pub fn open(path: &Path) -> io::Result<Self> {
        let folders = ["unsettled", "owed", "honoured", "refused", "receipts"].map(|name| path.join(name));
        folders.iter().try_for_each(fs::create_dir_all)?;
        sync(path)?;
        let [unsettled, owed, honoured, refused, receipts] = folders;
        Ok(Self { unsettled, owed, honoured, refused, receipts, _lock: lock_folder(path, Duration::ZERO)? })
    }

    pub fn file_of(&self, card: Address) -> PathBuf {
        self.unsettled.join(card.to_string())
    }

    /// None also if its file is damaged.
    pub fn fare_of(&self, card: Address) -> Option<Transaction> {
        load(&self.file_of(card)).filter(|fare| fare.signer() == card)
    }

    pub fn unsettled(&self) -> io::Result<Vec<Transaction>> {
        let fares = files_in(&self.unsettled)?.iter().filter_map(|file| load(file)).collect();
        // Rule 1: one of them may have been saved this instant.
        sync(&self.unsettled).map(|()| fares)
    }

    pub fn keep(&self, fare: &Transaction) -> io::Result<()> {
        save_whole(&self.file_of(fare.signer()), &fare.to_bytes())
    }

    pub fn keep_receipt(&self, id: TransferId, receipt: &SavedReceipt<impl AnyReceipt>) -> io::Result<()> {
        save_whole(&self.receipts.join(id.to_string()), &serde_json::to_vec_pretty(receipt)?)
    }

    pub fn forget(&self, fare: &Transaction) -> io::Result<()> {
        remove(&self.file_of(fare.signer()))
    }

    pub fn owe(&self, fare: &Transaction) -> io::Result<()> {
        let name = format!("{}-{}-{}", fare.signer(), price_of(fare).0, fare.id());
        fs::rename(self.file_of(fare.signer()), self.owed.join(name))?;
        sync(&self.owed).and_then(|()| sync(&self.unsettled))
    }

    pub fn honour(&self, fare: &Transaction) -> io::Result<()> {
        save_whole(&self.honoured.join(fare.id().to_string()), &fare.to_bytes())?;
        self.owe(fare)
    }

    pub fn honoured_in_a_day(&self) -> io::Result<usize> {
        let is_old = |file: &PathBuf| {
            file.metadata().and_then(|it| it.modified()).is_ok_and(|at| at.elapsed().is_ok_and(|age| age > DAY))
        };
        Ok(files_in(&self.honoured)?.iter().filter(|file| !is_old(file)).count())
    }

    pub fn is_refused(&self, price: Amount) -> io::Result<bool> {
        self.refused.join(price.0.to_string()).try_exists()
    }

    pub fn set_refused(&self, price: Amount, is_refused: bool) -> io::Result<()> {
        let file = self.refused.join(price.0.to_string());
        match (self.is_refused(price)?, is_refused) {
            (false, true) => save_whole(&file, &[]),
            (true, false) => remove(&file),
            _ => Ok(()),
        }
    }

    /// Its file, and its fare's id.
    pub fn owed_ride(&self, card: Address, price: Amount) -> io::Result<Option<(PathBuf, TransferId)>> {
        let start = format!("{card}-{}-", price.0);
        let id_in = |file: &Path| file.file_name()?.to_str()?.strip_prefix(&start)?.parse().ok();
        for file in files_in(&self.owed)? {
            match id_in(&file) {
                Some(_) if load(&file).is_some_and(|fare| is_overdue(&fare)) => remove(&file)?,
                Some(id) => return Ok(Some((file, id))),
                None => {}
            }
        }
        Ok(None)
    }
}

/// Whole or not at all, and safe from a power cut when it returns.
pub fn save_whole(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = path.with_extension("new");
    File::create(&draft).and_then(|mut file| file.write_all(bytes).and_then(|()| file.sync_all()))?;
    fs::rename(draft, path)?;
    sync(&path.with_file_name("."))
}

pub(super) fn remove(file: &Path) -> io::Result<()> {
    fs::remove_file(file).and_then(|()| sync(&file.with_file_name(".")))
}

fn sync(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

fn load(file: &Path) -> Option<Transaction> {
    fare::decode(&fs::read(file).ok()?)
}

/// Without the drafts that [`save_whole`] was cut short in.
fn files_in(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let files = fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    Ok(files.into_iter().filter(|file| file.extension().is_none()).collect())
}
