//! What can happen to a validator's disk. Its data folder is flat.

use super::folder::{LOST_DISK, remove};
use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use store::{FileKind, PAGE_BYTES};

const FLIPS_PER_FILE: usize = 16;
const NEWEST_BATCHES: u64 = 8;
const TRIES_PER_FLIP: usize = 256;
/// Files' times are coarse.
const TIME_SLACK: Duration = Duration::from_millis(50);

/// Keeps the disk as a crash would have left it. The bulk is copied while the validator runs, and only what changed
/// meanwhile inside `frozen`, since a copy that straddled a write would look damaged and not merely old.
pub fn save(data: &Path, copy: &Path, frozen: impl FnOnce(&dyn Fn() -> Result<()>) -> Result<()>) -> Result<()> {
    remove(copy)?;
    fs::create_dir(copy)?;
    let began = SystemTime::now() - TIME_SLACK;
    mirror(data, copy, began)?;
    frozen(&|| mirror(data, copy, began))
}

/// The copy stays, for another time.
pub fn bring_back(copy: &Path, data: &Path) -> Result<()> {
    ensure!(copy.exists(), "there is no old disk: put a save-disk row before this one");
    empty(data)?;
    mirror(copy, data, SystemTime::now())
}

/// The files are only put aside until the run ends: freeing them would hold up the syncs of everyone on the same disk.
pub fn empty(data: &Path) -> Result<()> {
    let lost = data.with_file_name(LOST_DISK);
    remove(&lost)?;
    fs::create_dir(&lost)?;
    let put_aside = |file: &PathBuf| fs::rename(file, lost.join(file.file_name().unwrap_or_default()));
    files(data)?.iter().try_for_each(put_aside).with_context(|| format!("cannot empty {}", data.display()))
}

/// Flips bits in every file. Log segments are zeroed ahead of use, so only bytes that are not zero count.
pub fn corrupt(data: &Path, rng: &mut Rng) -> Result<()> {
    corrupt_the_logs_end(data)?;
    let mut flips = 0;
    for path in files(data)? {
        let file = File::options().read(true).write(true).open(&path)?;
        let len = file.metadata()?.len();
        let mut left = if len == 0 { 0 } else { FLIPS_PER_FILE };
        for _ in 0..left * TRIES_PER_FLIP {
            let (at, mut byte) = (rng.u64(..len), [0]);
            file.read_exact_at(&mut byte, at)?;
            if byte != [0] {
                file.write_all_at(&[byte[0] ^ 1 << rng.u8(..8)], at)?;
                (flips, left) = (flips + 1, left - 1);
            }
            if left == 0 {
                break;
            }
        }
    }
    ensure!(flips > 0, "{} holds nothing to corrupt", data.display());
    Ok(())
}

/// R3: harm to older batches alone would cost no rejoin. A page has its kind at byte 4, and its batch's number at byte 16.
fn corrupt_the_logs_end(data: &Path) -> Result<()> {
    let mut pages = Vec::new();
    let kind = |path: &PathBuf| FileKind::of(path.file_name()?.to_str()?);
    for path in files(data)?.into_iter().filter(|path| kind(path) == Some(FileKind::Segment)) {
        let bytes = fs::read(&path)?;
        for (at, page) in (0..).step_by(PAGE_BYTES).zip(bytes.chunks_exact(PAGE_BYTES)) {
            if page[4..6] == *b"RL" {
                pages.push((u64::from_le_bytes(page[16..24].try_into()?), path.clone(), at, page[0]));
            }
        }
    }
    let newest = pages.iter().map(|(batch, ..)| *batch).max().unwrap_or(0);
    for (_, path, at, byte) in pages.into_iter().filter(|(batch, ..)| newest - batch < NEWEST_BATCHES) {
        File::options().write(true).open(path)?.write_all_at(&[byte ^ 1], at)?;
    }
    Ok(())
}

/// Makes `to` like `from`, trusting the files that it has unless they were written after `since`.
fn mirror(from: &Path, to: &Path, since: SystemTime) -> Result<()> {
    let twin = |folder: &Path, file: &Path| folder.join(file.file_name().unwrap_or_default());
    for file in files(to)?.iter().filter(|file| !twin(from, file).exists()) {
        remove(file)?;
    }
    for file in files(from)? {
        let is_current =
            twin(to, &file).exists() && fs::metadata(&file).and_then(|it| it.modified()).is_ok_and(|at| at < since);
        match if is_current { Ok(0) } else { fs::copy(&file, twin(to, &file)) } {
            // A running validator has pruned it.
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => drop(result.with_context(|| format!("cannot copy {}", file.display()))?),
        }
    }
    Ok(())
}

fn files(folder: &Path) -> Result<Vec<PathBuf>> {
    let list = || fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<std::io::Result<Vec<_>>>();
    let mut files = list().with_context(|| format!("cannot list {}", folder.display()))?;
    files.sort();
    Ok(files)
}
