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
    path.ancestors()
        .take(new)
        .try_for_each(|it| let_group(0o050, &std::fs::File::open(it).map_err(failed(it))?).map_err(failed(it)))?;
    path.ancestors().skip(1).take(new).try_for_each(sync)
}

/// One that analysts read. They are of the archive's group, whatever its umask.
pub fn create_file(path: &Path) -> std::io::Result<std::fs::File> {
    let file = std::fs::File::create(path)?;
    let_group(0o040, &file).map(|()| file)
}

fn let_group(bits: u32, file: &std::fs::File) -> std::io::Result<()> {
    use std::os::unix::fs::PermissionsExt;
    match file.metadata()?.permissions().mode() {
        mode if mode & bits == bits => Ok(()),
        mode => file.set_permissions(std::fs::Permissions::from_mode(mode | bits)),
    }
}

pub fn sync(folder: &Path) -> Result<(), Error> {
    std::fs::File::open(folder).and_then(|it| it.sync_all()).map_err(failed(folder))
}
