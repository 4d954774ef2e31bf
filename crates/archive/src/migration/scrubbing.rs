//! Migrated history is read only when an index is made again, which is too late to learn that it is damaged.

use super::dump::{self, Table};
use super::volumes::File;
use crate::index::keys::{Table::Migrated, key};
use crate::index::under;
use crate::record::{Record, why_of};
use crate::{Database, Error, Findings, Pause, lock};
use std::time::Instant;

/// It reads for one part of its time, and rests for so many.
const RESTS: u32 = 19;

/// Reads all of it once, and notes what is damaged.
pub(crate) fn scrub(record: &Record, database: &Database, findings: &Findings, pause: Pause) -> Result<(), Error> {
    let scratch = &database.index.folder.path;
    if database.view().first(under(key![Migrated]))?.first().is_none() || record.base()?.is_some() {
        return Ok(());
    }
    // Says whether to go on.
    let check = |name: &str, read: &mut dyn FnMut() -> Result<(), Error>| {
        let (began, path) = (Instant::now(), record.path_of_file(name));
        match record.judge(name, read)? {
            Ok(()) => _ = lock(&findings.damaged_record).remove(&path),
            Err(_) if record.base()?.is_some() => return Ok(false),
            Err(why) => findings.note_damage(path, why_of(why)),
        }
        Ok::<_, Error>(pause(began.elapsed() * RESTS))
    };
    let (mut pieces, mut files) = (Vec::new(), Vec::new());
    check(dump::LIST, &mut || {
        pieces = dump::listed(record, scratch)?.ok_or_else(|| dump::unreadable(dump::LIST))?;
        Ok(())
    })?;
    for piece in pieces {
        let before = files.len();
        let mut read = || {
            files.truncate(before);
            let mut rows = dump::read(record, scratch, piece)?.into_iter().filter(|(table, _)| *table == Table::Files);
            rows.try_for_each(|(_, mut row)| {
                files.push(File::from_row(&mut row)?);
                Ok(())
            })
        };
        if !check(&dump::name_of(piece), &mut read)? {
            return Ok(());
        }
    }
    for file in files {
        if !check(&file.name(), &mut || file.verify_kept(record, scratch))? {
            break;
        }
    }
    Ok(())
}
