//! How files move. After an index is made again, a name is used for other rows. So none is ever renamed over another.

use super::schema::Kind;
use super::{Volume, failed, make_folder, sync};
use crate::{Error, calendar};
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

/// The files in a folder that bear a volume's name, and are not set aside.
pub fn volumes_in(folder: &Path) -> Result<Vec<(Volume, Kind)>, Error> {
    let mut found = Vec::new();
    for kind in Kind::ALL {
        let volume_at = |path: PathBuf| {
            let (first, last) = path.file_stem()?.to_str()?.split_once('-')?;
            let volume = Volume { first: first.parse().ok()?, last: last.parse().ok()? };
            (volume.path(folder, kind) == path).then_some((volume, kind))
        };
        found.extend(entries(&folder.join(kind.name()))?.into_iter().filter_map(volume_at));
    }
    Ok(found)
}

/// A file that is in the way is set aside.
pub fn move_file(from: &Path, to: &Path) -> Result<(), Error> {
    make_folder(parent(to))?;
    if to.try_exists().map_err(failed(to))? {
        set_aside(to)?;
    }
    fs::rename(from, to).map_err(failed(from)).and_then(|()| sync(parent(to)))
}

/// The archive never deletes such a file. It may be an earlier release's, with history that is nowhere else.
pub fn set_aside(file: &Path) -> Result<(), Error> {
    let aside = file.with_extension(format!("replaced-{}", calendar::now().0));
    move_file(file, &aside)?;
    tracing::warn!("the index does not list {}: see \"Parquet files\" in docs/archive.md", aside.display());
    Ok(())
}

fn parent(file: &Path) -> &Path {
    file.parent().expect("it is in a folder")
}

pub fn entries(folder: &Path) -> Result<Vec<PathBuf>, Error> {
    match folder.read_dir() {
        Err(why) if why.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries.and_then(|all| all.map(|it| Ok(it?.path())).collect()).map_err(failed(folder)),
    }
}
