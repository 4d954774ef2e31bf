//! Which program this process runs.

use protocol::BuildId;
use std::fs::File;
use std::io::Read;
use std::sync::LazyLock;

/// Linkers put their notes right after the program headers.
const SEARCHED_BYTES: u64 = 16 << 10;
/// What precedes the id in its ELF note: the type `NT_GNU_BUILD_ID`, and the owner's name.
const NOTE_HEAD: &[u8] = b"\x03\0\0\0GNU\0";

/// The linker's hash of the running program, even if its file has been replaced since. It differs between any two
/// builds that differ, which a version number does not.
pub fn build_id() -> BuildId {
    static ID: LazyLock<BuildId> = LazyLock::new(|| read().unwrap_or(BuildId::UNKNOWN));
    *ID
}

fn read() -> Option<BuildId> {
    let mut start = Vec::new();
    File::open("/proc/self/exe").ok()?.take(SEARCHED_BYTES).read_to_end(&mut start).ok()?;
    let at = start.windows(NOTE_HEAD.len()).position(|bytes| bytes == NOTE_HEAD)?;
    start[at + NOTE_HEAD.len()..].first_chunk().copied().map(BuildId)
}
