//! N3: how many archives must hold a block before validators drop it.

use crate::wire::ArchiveReport;
use crate::{Genesis, PublicKey, SecretKey, Time};
use std::sync::LazyLock;

/// With fewer, one lost record is lost history.
pub const MIN_ARCHIVES: usize = 2;

/// Not an archive. While the directory lists this key among them, the operators accept that history can be lost, and the
/// other archives are enough, however few. So the choice is signed like any command, and reaches every validator.
pub static WAIVER: LazyLock<PublicKey> = LazyLock::new(|| SecretKey::derived("archive waiver", 0).public());

/// Those of a list that are archives.
pub fn without_waiver(listed: &[PublicKey]) -> Vec<PublicKey> {
    listed.iter().copied().filter(|key| *key != *WAIVER).collect()
}

/// Whether two separate archives must hold each block. A demo network's history is worth nothing.
pub fn keeps_history(genesis: &Genesis, listed: &[PublicKey]) -> bool {
    !genesis.derived_keys && !listed.contains(&WAIVER)
}

/// How many more than these distinct keys it takes before any block may go.
pub fn missing(genesis: &Genesis, listed: &[PublicKey]) -> usize {
    if keeps_history(genesis, listed) { MIN_ARCHIVES.saturating_sub(listed.len()) } else { 0 }
}

/// For the operators of a network that [misses](missing) some.
pub const TOO_FEW: &str = "fewer than two archives are listed, so validators keep every block, and refuse transfers \
    once their disks fill. Add archives with `ridgeline admin add-archive`, or accept that history can be lost with \
    `ridgeline admin lose-history`. See docs/runbooks.md, \"Too few archives are listed\"";

/// Why the listed archives are fewer copies than they seem.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error(
        "the key of the archive {0} is in use on two records. Give all its processes the same record, or the \
         second a key of its own. See docs/runbooks.md, \"Archives are not apart\""
    )]
    TwoDatabases(PublicKey),
    #[error(
        "the archives {} and {} share a machine, a bucket or a disk, so neither signs, and validators keep \
         every block. Move one of them. See docs/runbooks.md, \"Archives are not apart\"", .0[0], .0[1]
    )]
    NotApart([PublicKey; 2]),
    #[error(
        "the archive {0} has history files that are damaged or missing, and its log names them. See docs/runbooks.md, \
         \"A history file is damaged\""
    )]
    DamagedFiles(PublicKey),
}

/// An archive that has stopped is taken to be as it last was.
pub fn faults(genesis: &Genesis, listed: &[PublicKey], reports: &[ArchiveReport], now: Time) -> Vec<Fault> {
    let last_of = |key: PublicKey| {
        let all = reports.iter().filter(move |it| it.archive == key && it.time <= now + ArchiveReport::LIFETIME);
        let latest = all.clone().map(|it| it.time).max().unwrap_or_default();
        all.filter(move |it| it.is_recent(latest))
    };
    let any_pair = |first, second, holds: &dyn Fn(&ArchiveReport, &ArchiveReport) -> bool| {
        last_of(first).any(|one| last_of(second).any(|other| holds(one, other)))
    };
    let overlap = |one: &ArchiveReport, other: &ArchiveReport| {
        let were_at_once = one.time.min(other.time) > one.since.max(other.since);
        one.storage.database != other.storage.database && were_at_once && one.is_recent(now)
    };
    let mut faults = Vec::new();
    for (index, &key) in listed.iter().enumerate() {
        faults.extend(any_pair(key, key, &overlap).then_some(Fault::TwoDatabases(key)));
        for &other in listed[..index].iter().filter(|_| keeps_history(genesis, listed)) {
            let are_together = any_pair(other, key, &|one, other| one.storage.fails_with(&other.storage));
            faults.extend(are_together.then_some(Fault::NotApart([other, key])));
        }
        faults.extend(last_of(key).any(|it| it.has_damaged_files).then_some(Fault::DamagedFiles(key)));
    }
    faults
}
