//! N3: how many archives must hold a block before validators drop it.

use crate::{Genesis, PublicKey, SecretKey};
use std::sync::LazyLock;

/// With fewer, one lost database is lost history.
pub const MIN_ARCHIVES: usize = 2;

/// Not an archive. While the directory lists this key among them, the operators accept that history can be lost, and the
/// other archives are enough, however few. So the choice is signed like any command, and reaches every validator.
pub static WAIVER: LazyLock<PublicKey> = LazyLock::new(|| SecretKey::derived("archive waiver", 0).public());

/// Those of a list that are archives.
pub fn without_waiver(listed: &[PublicKey]) -> Vec<PublicKey> {
    listed.iter().copied().filter(|key| *key != *WAIVER).collect()
}

/// How many more than these distinct keys it takes before any block may go. A demo network's history is worth nothing.
pub fn missing(genesis: &Genesis, listed: &[PublicKey]) -> usize {
    if genesis.derived_keys || listed.contains(&WAIVER) { 0 } else { MIN_ARCHIVES.saturating_sub(listed.len()) }
}

/// For the operators of a network that [misses](missing) some.
pub const TOO_FEW: &str = "fewer than two archives are listed, so validators keep every block, and refuse transfers \
    once their disks fill. Add archives with `ridgeline admin add-archive`, or accept that history can be lost with \
    `ridgeline admin lose-history`. See docs/runbooks.md, \"Too few archives are listed\"";
