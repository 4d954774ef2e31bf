//! A SQLite file of an earlier release. Those put a checksum at the end of each page, where SQLite leaves room for one.

use super::row::{Cell, damaged, mistyped};
use super::source::{Connection, Visit, in_use};
use crate::Error;
use crate::files::failed;
use crate::locked::Locked;
use rusqlite::OpenFlags;
use rusqlite::types::ValueRef;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

const CHECKSUM_BYTES: usize = 4;
const HEADER_BYTES: usize = 100;
/// The least that a disk loses at once.
const SECTOR_BYTES: usize = 512;
const LOG_HEADER_BYTES: i64 = 32;
const FRAME_HEADER_BYTES: i64 = 24;
/// Each header of the log ends with its sum.
const SUM_BYTES: i64 = 8;

pub(super) struct Sqlite {
    connection: rusqlite::Connection,
    /// Archives of earlier releases share it while they run.
    _lock: Option<Locked>,
}

impl Sqlite {
    pub fn open(path: &Path) -> Result<Self, Error> {
        let path = path.canonicalize().map_err(|why| Error::Unfit(format!("{}: {why}", path.display())))?;
        let beside = |suffix: &str| PathBuf::from_iter([[path.as_os_str(), suffix.as_ref()].join("".as_ref())]);
        let lock = File::open(beside("-lock")).ok().map(Locked);
        lock.iter().try_for_each(|lock| lock.try_lock().map_err(|_| in_use()))?;
        if let Some(page) = File::open(&path).and_then(|file| first_bad_page(&file)).map_err(failed(&path))? {
            return Err(damaged(format!(
                "its page {page} differs from its checksum (if another program has written to it, `VACUUM` in sqlite3 \
                 removes the checksums)"
            )));
        }
        // SQLite would take the bad page for the log's end, and say nothing.
        if File::open(beside("-wal")).is_ok_and(|log| hides_commits(&log).unwrap_or(true)) {
            return Err(damaged("a bad page in its -wal file hides later blocks (`VACUUM` in sqlite3 gives those up)"));
        }
        let connection = rusqlite::Connection::open_with_flags(&path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
        connection.execute_batch("BEGIN")?;
        Ok(Self { connection, _lock: lock })
    }
}

impl Connection for Sqlite {
    fn each(&mut self, query: &str, visit: Visit) -> Result<(), Error> {
        let mut statement = self.connection.prepare(query)?;
        let (columns, mut rows) = (statement.column_count(), statement.query([])?);
        while let Some(row) = rows.next()? {
            let cell = |column| match row.get_ref(column)? {
                ValueRef::Null => Ok(Cell::Null),
                ValueRef::Integer(number) => Ok(Cell::Number(number.cast_unsigned())),
                ValueRef::Blob(bytes) => Ok(Cell::Bytes(bytes.into())),
                ValueRef::Real(_) | ValueRef::Text(_) => Err(mistyped()),
            };
            visit((0..columns).map(cell).collect::<Result<_, _>>()?)?;
        }
        Ok(())
    }

    /// Its lock has kept them out.
    fn require_unchanged(&mut self) -> Result<(), Error> {
        Ok(())
    }
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        Self::Unfit(format!("SQLite cannot read it as an archive: {error}"))
    }
}

/// Zero in a checksum's place means that the page has none: other programs copy pages from the log without one.
fn first_bad_page(file: &File) -> io::Result<Option<u64>> {
    let mut header = [0; HEADER_BYTES];
    if !read_at(file, &mut header, 0)? || usize::from(header[20]) != CHECKSUM_BYTES {
        return Ok(None);
    }
    let bytes = Some(usize::from(u16::from_be_bytes([header[16], header[17]]))).filter(|&it| it >= SECTOR_BYTES);
    let (mut page, mut offset) = (vec![0; bytes.unwrap_or(1 << 16)], 0);
    while read_at(file, &mut page, offset as u64)? {
        let found = std::mem::take(page.last_chunk_mut().expect("a page has at least 512 bytes"));
        if found != checksum(&page, offset) && (found != [0; CHECKSUM_BYTES] || has_erased_end(&page, offset)) {
            return Ok(Some(offset as u64 / page.len() as u64 + 1));
        }
        offset += page.len() as i64;
    }
    Ok(None)
}

/// Never zero. It covers the page's place, so a write that went astray shows too.
fn checksum(page: &[u8], offset: i64) -> [u8; CHECKSUM_BYTES] {
    let mut crc = crc32fast::Hasher::new();
    crc.update(&offset.to_le_bytes());
    crc.update(&page[if offset == 0 { HEADER_BYTES } else { 0 }..page.len() - CHECKSUM_BYTES]);
    crc.finalize().max(1).to_le_bytes()
}

/// Whether a page's checksum is zero because the disk has erased it, with the rows before it. SQLite fills a page of a table or
/// an index from its end, and notes what it has freed there. Its other pages may well end in zeros: they list free pages, or
/// hold the rest of a long value, which has a hash or a seal of its own.
fn has_erased_end(page: &[u8], offset: i64) -> bool {
    let Some(last_written) = page.iter().rposition(|&byte| byte != 0) else { return false };
    let number = |at: usize| page.get(at..at + 2).map_or(0, |it| usize::from(u16::from_be_bytes([it[0], it[1]])));
    // See "B-tree Pages" in SQLite's file format.
    let header = if offset == 0 { HEADER_BYTES } else { 0 };
    let pointers = match page[header] {
        2 | 5 => header + 12,
        10 | 13 => header + 8,
        _ => return false,
    };
    let cells = number(header + 3);
    let free_blocks = std::iter::successors(Some(header + 1), |&at| Some(number(at)).filter(|&next| next > at));
    let is_end_free = free_blocks.skip(1).any(|at| at + number(at + 2) == page.len() - CHECKSUM_BYTES);
    (0..cells).any(|cell| number(pointers + 2 * cell) > last_written)
        || (cells > 0 && !is_end_free && last_written < page.len() - SECTOR_BYTES)
}

/// It goes on from the sum before it.
fn sum_of_frame(before: [u8; 8], header: &[u8], page: &[u8]) -> [u8; 8] {
    let before = u64::from_be_bytes(before);
    let (mut first, mut second) = ((before >> 32) as u32, before as u32);
    for &word in [&header[..8], page].into_iter().flat_map(|bytes| bytes.as_chunks().0) {
        (first, second) = (second, first.wrapping_add(u32::from_ne_bytes(word)).wrapping_add(second));
    }
    (u64::from(first) << 32 | u64::from(second)).to_be_bytes()
}

/// False if the log ends before.
fn read_at(log: &File, bytes: &mut [u8], offset: u64) -> io::Result<bool> {
    match log.read_exact_at(bytes, offset) {
        Err(why) if why.kind() == ErrorKind::UnexpectedEof => Ok(false),
        read => read.map(|()| true),
    }
}

/// Whether a commit follows a bad frame. After a crash, SQLite takes that frame for the end of the log, and says nothing.
fn hides_commits(log: &File) -> io::Result<bool> {
    let read = |bytes: &mut [u8], offset| read_at(log, bytes, offset);
    let [mut head, mut head_now] = [[0; LOG_HEADER_BYTES as usize]; 2];
    if !read(&mut head, 0)? {
        return Ok(false);
    }
    if !head.ends_with(&sum_of_frame([0; 8], &head, &head[8..24])) {
        return Ok(read(&mut head_now, 0)? && head_now == head);
    }
    let page_bytes = u32::from_be_bytes(head.as_chunks().0[2]).min(1 << 16) as usize;
    let mut frame = vec![0; FRAME_HEADER_BYTES as usize + page_bytes];
    // Whether it is sound, and whether it commits. Frames of an earlier log have another salt.
    let mut judge = |number: u64| {
        let (offset, mut before) = (LOG_HEADER_BYTES as u64 + number * frame.len() as u64, [0; SUM_BYTES as usize]);
        let sum_before = offset - SUM_BYTES as u64 - if number == 0 { 0 } else { page_bytes as u64 };
        let is_there = read(&mut frame, offset)? && read(&mut before, sum_before)?;
        let (header, page) = frame.split_at(FRAME_HEADER_BYTES as usize);
        let is_sound = header[8..16] == head[16..24] && header.ends_with(&sum_of_frame(before, header, page));
        io::Result::Ok(is_there.then_some((is_sound, header[4..8] != [0; 4])))
    };
    let (mut first_bad, mut number) = (None, 0);
    while let Some(verdict) = judge(number)? {
        match (verdict, first_bad) {
            ((false, _), None) => first_bad = Some(number),
            // A writer may have been at work there, or have begun the log anew.
            ((true, true), Some(bad)) => {
                return Ok(matches!(judge(bad)?, Some((false, _))) && read(&mut head_now, 0)? && head_now == head);
            }
            _ => {}
        }
        number += 1;
    }
    Ok(false)
}
