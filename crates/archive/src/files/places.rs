//! Where a file may lie, and how it moves. After a restore or a failover, a name is used again for other rows. So a file is
//! known by its checksums, wherever it lies, and none is ever renamed over another.

use super::checked::{CheckedFile, Checksums};
use super::schema::Kind;
use super::{Volume, failed, make_folder, sync};
use crate::{Error, calendar};
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Files wait in this folder after a merge, since a backup or a replica of the database may still list them.
/// Its name sorts last, so a copy that goes by the alphabet misses no file that moves meanwhile.
pub const SUPERSEDED: &str = "superseded";

/// The file of that name which ends as the checksums say. Failing that, whatever is in its place.
pub(super) fn find(
    folder: &Path,
    (volume, kind): (Volume, Kind),
    checksums: &Arc<Checksums>,
) -> Result<CheckedFile, Error> {
    let places = [folder, &folder.join(SUPERSEDED)].map(|it| volume.path(it, kind));
    let set_aside = places.iter().flat_map(|place| {
        let neighbours = entries(parent(place)).unwrap_or_default();
        neighbours.into_iter().filter(|it| it.file_stem() == place.file_stem())
    });
    let mut namesakes = places.iter().cloned().chain(set_aside).flat_map(|it| CheckedFile::open(it, checksums.clone()));
    namesakes
        .find(CheckedFile::ends_rightly)
        .map_or_else(|| CheckedFile::open(places[0].clone(), checksums.clone()), Ok)
}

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

/// The archive never deletes such a file. If the database has gone back, the file may hold history that is nowhere else.
pub fn set_aside(file: &Path) -> Result<(), Error> {
    let aside = file.with_extension(format!("replaced-{}", calendar::now().0));
    move_file(file, &aside)?;
    tracing::warn!(
        "the database does not list {}: see \"Files that are set aside\" in docs/history-files.md",
        aside.display()
    );
    Ok(())
}

fn parent(file: &Path) -> &Path {
    file.parent().expect("it is in a folder")
}

fn entries(folder: &Path) -> Result<Vec<PathBuf>, Error> {
    match folder.read_dir() {
        Err(why) if why.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries.and_then(|all| all.map(|it| Ok(it?.path())).collect()).map_err(failed(folder)),
    }
}
