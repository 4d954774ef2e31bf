//! The folder of `--out`. Only what an earlier run put there is ever deleted.

use anyhow::{Context, Result, ensure};
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

/// In a validator's folder: the copy that `save-disk` keeps.
pub const SAVED_DISK: &str = "saved-data";
/// Beside it: what was on the disk that it lost last.
pub const LOST_DISK: &str = "lost-data";
const MARK: &str = ".ridgeline-lab";
const NETWORK: &str = "network";
const PRODUCTS: [&str; 6] = [NETWORK, "record", "findings", "requests.csv", "report.json", "report.html"];

pub fn network(out: &Path) -> PathBuf {
    out.join(NETWORK)
}

/// Makes it, or clears an earlier run out of it.
pub fn claim(out: &Path) -> Result<()> {
    let is_ours = out.join(MARK).exists();
    for path in PRODUCTS.map(|name| out.join(name)).iter().filter(|path| path.exists()) {
        ensure!(is_ours, "{} is in the way, and no run made it: name another folder with --out", path.display());
        remove(path)?;
    }
    let mark = fs::create_dir_all(out).and_then(|()| fs::write(out.join(MARK), ""));
    mark.with_context(|| format!("cannot write to {}", out.display()))
}

/// The bulk of a network: disks, archives and opening balances. Its genesis, configs and logs stay.
pub fn remove_data(out: &Path) -> Result<()> {
    let validators = fs::read_dir(network(out).join("validators")).into_iter().flatten().flatten();
    let disks =
        validators.flat_map(|folder| [node::DATA_FOLDER, SAVED_DISK, LOST_DISK].map(|name| folder.path().join(name)));
    let files = fs::read_dir(network(out)).into_iter().flatten().flatten();
    let databases =
        files.map(|it| it.path()).filter(|it| it.extension().is_some_and(|it| it == "index" || it == "record"));
    disks.chain(databases).chain([network(out).join("openings")]).try_for_each(|path| remove(&path))
}

pub fn remove(path: &Path) -> Result<()> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot delete {}", path.display())),
    }
}
