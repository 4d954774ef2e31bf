//! `ANALYZE` and `CREATE INDEX` in another program change pages, and leave their old checksums. Those pages hold none of the
//! archive's rows: they are the schema's, the list of free pages, and the new object's. SQLite's own check covers all that
//! the archive needs of them. So if that passes, they go without checksums until the archive next writes them.

use super::checksums::{VFS, clear_if_stale};
use crate::Error;
use crate::sql::migrations::is_ours;
use rusqlite::{Connection, OpenFlags, ffi};
use std::collections::HashSet;
use std::path::Path;

/// Each such command changes a page of the schema.
pub(super) fn has_stale_schema(connection: &Connection) -> bool {
    let read = connection.execute_batch("SELECT count(sql) FROM sqlite_schema");
    read.is_err_and(|error| error.sqlite_error().is_some_and(|why| why.extended_code.get() == ffi::SQLITE_IOERR_DATA))
}

/// It reads the whole file, and needs the right to write to it. Says whether the file has passed.
pub(super) fn accept_changes(path: &Path) -> Result<bool, Error> {
    let plain = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
    let checked = Connection::open_with_flags_and_vfs(path, OpenFlags::SQLITE_OPEN_READ_WRITE, *VFS)?;
    plain.execute_batch("BEGIN")?;
    if checked.is_readonly(rusqlite::MAIN_DB)?
        || plain.query_row("PRAGMA integrity_check(1)", [], |row| row.get::<_, String>(0))? != "ok"
    {
        return Ok(false);
    }
    let (mut statement, mut ours) = (plain.prepare("SELECT name, pageno FROM dbstat")?, HashSet::<u32>::new());
    let mut rows = statement.query([])?;
    while let Some(row) = rows.next()? {
        let name: String = row.get(0)?;
        if name.starts_with("sqlite_autoindex_") || is_ours(&name) {
            ours.insert(row.get(1)?);
        }
    }
    let count: u32 = plain.query_row("PRAGMA page_count", [], |row| row.get(0))?;
    // The schema's pages are the only sign that there is work left, and they are among the first.
    Ok((1..=count).rev().filter(|page| !ours.contains(page)).all(|page| clear_if_stale(&checked, page)))
}
