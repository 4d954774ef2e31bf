//! G3: whom a validator asks for the directory when those whom its disk names are gone. None of them is trusted.
//! The file also shows a validator that it was once listed.

use protocol::Member;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use validator::Acquaintances;

/// Beside the key, and not in the data folder: it is needed most when that is lost.
const FILE: &str = "acquaintances.json";
const UNFINISHED_FILE: &str = "acquaintances.new";

/// A file that is missing or damaged names nobody, and is written anew.
pub(crate) fn read(folder: &Path) -> Acquaintances {
    serde_json::from_slice(&fs::read(folder.join(FILE)).unwrap_or_default()).unwrap_or_default()
}

pub(crate) fn write(folder: &Path, acquaintances: &Acquaintances) -> io::Result<()> {
    let mut file = File::create(folder.join(UNFINISHED_FILE))?;
    file.write_all(&serde_json::to_vec(acquaintances)?)?;
    file.sync_all()?;
    fs::rename(folder.join(UNFINISHED_FILE), folder.join(FILE))
}

/// From the file that `ridgeline contacts` prints, beside the genesis. A line that makes no sense is passed over.
pub(crate) fn read_contacts(genesis: &Path) -> Vec<Member> {
    let parse = |line: &str| {
        let (key, endpoint) = line.trim().split_once(char::is_whitespace)?;
        Some(Member { key: key.parse().ok()?, endpoint: endpoint.trim().into() })
    };
    fs::read_to_string(genesis.with_file_name("contacts")).unwrap_or_default().lines().filter_map(parse).collect()
}
