//! Closed partitions, as Parquet files that any tool can read. A volume is the five files of a run of partitions.
//! The index lists them with their checksums, and every byte that is read is checked against those.

mod checked;
pub mod keys;
pub mod lines;
pub mod places;
mod reading;
pub mod schema;
mod table;
mod table_writer;
mod value;
mod writing;

pub use checked::{Checksums, FileName, pieces, read_listed};
pub use reading::{Reader, StoredBlock};
pub use table::{Caches, Table};
pub use table_writer::TableWriter;
pub(crate) use value::{Value, values};
pub use writing::{Writer, Written};

use crate::Error;
use borsh::{BorshDeserialize, BorshSerialize};
use schema::Kind;
use std::fmt::Display;
use std::path::{Path, PathBuf};

/// Beside the folders of files: which archive has them, and the SQL by which analysts read them.
pub const OWNER: &str = "owner";
pub const VIEWS: &str = "views.sql";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Volume {
    pub first: u64,
    pub last: u64,
}

impl Volume {
    pub fn name(self) -> String {
        format!("{:06}-{:06}", self.first, self.last)
    }

    pub fn path(self, folder: &Path, kind: Kind) -> PathBuf {
        folder.join(kind.name()).join(self.name() + ".parquet")
    }
}

/// For `map_err`.
pub fn failed<E: Display>(path: &Path) -> impl Fn(E) -> Error {
    move |why| Error::File { path: path.into(), why: why.to_string() }
}

/// They hold riders' travel, so only the archive's user and group may enter. A new one outlasts a power cut.
pub fn make_folder(path: &Path) -> Result<(), Error> {
    use std::os::unix::fs::DirBuilderExt;
    let path = &std::path::absolute(path).map_err(failed(path))?;
    let new = path.ancestors().take_while(|it| !it.exists()).count();
    std::fs::DirBuilder::new().recursive(true).mode(0o750).create(path).map_err(failed(path))?;
    path.ancestors().take(new).for_each(|it| let_group(0o050, it));
    path.ancestors().skip(1).take(new).try_for_each(sync)
}

/// One that analysts read. They are of the archive's group, whatever its umask.
pub fn create_file(path: &Path) -> std::io::Result<std::fs::File> {
    std::fs::File::create(path).inspect(|_| let_group(0o040, path))
}

/// A mount whose modes are fixed refuses this, and that must not stop the archive.
fn let_group(bits: u32, path: &Path) {
    use std::os::unix::fs::PermissionsExt;
    let wider = path.metadata().map(|it| std::fs::Permissions::from_mode(it.permissions().mode() | bits));
    if let Err(why) = wider.and_then(|it| std::fs::set_permissions(path, it)) {
        tracing::debug!("cannot let the group read {}: {why}", path.display());
    }
}

pub fn sync(folder: &Path) -> Result<(), Error> {
    std::fs::File::open(folder).and_then(|it| it.sync_all()).map_err(failed(folder))
}
