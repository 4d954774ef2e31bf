//! SQLite sums each frame of its write-ahead log, but looks at those sums only after a crash. This checks them whenever a page is
//! read from there, and so before it gets its checksum in the main file. See "WAL File Format" in SQLite's manual.

use super::{
    CHECKSUM_BYTES, HEADER_BYTES, Layout, check_and_clear, checksum, layer, layout, note_first_page, read_plainly,
};
use rusqlite::ffi::{self, sqlite3_file};
use std::ffi::{c_int, c_void};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::{fs::File, slice};

const LOG_HEADER_BYTES: i64 = 32;
const FRAME_HEADER_BYTES: c_int = 24;
/// Each kind of header ends with its sum.
const SUM_BYTES: c_int = 8;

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

fn number_at(header: &[u8], word: usize) -> u32 {
    u32::from_be_bytes(header.as_chunks().0[word])
}

/// Whether SQLite's own restore has logged a page that differs from its checksum. A checkpoint would give it a good one.
/// A restore is a transaction that writes every page. Smaller ones leave old checksums on what they change, as `ANALYZE` does.
pub(in crate::sql) fn restores_damage(log: &File) -> io::Result<bool> {
    let mut head = [0; LOG_HEADER_BYTES as usize];
    if !read_at(log, &mut head, 0)? {
        return Ok(false);
    }
    let mut frame = vec![0; FRAME_HEADER_BYTES as usize + number_at(&head, 2).clamp(512, 1 << 16) as usize];
    let (mut offset, mut sum) = (LOG_HEADER_BYTES as u64, *head.last_chunk().expect("a header ends with its sum"));
    let (mut verdict, mut pages, mut has_checksums, mut has_mismatch) = (false, 0, false, false);
    while read_at(log, &mut frame, offset)? {
        offset += frame.len() as u64;
        let (header, page) = frame.split_at_mut(FRAME_HEADER_BYTES as usize);
        sum = sum_of_frame(sum, header, page);
        if header[8..16] != head[16..24] || !header.ends_with(&sum) {
            break;
        }
        let (number, size) = (i64::from(number_at(header, 0)), number_at(header, 1));
        if number == 1 {
            has_checksums = Layout::of(page).guards(page.len());
        }
        // A free page may be blank. SQLite notices any other that is.
        has_mismatch |= page.iter().any(|&byte| byte != 0) && !check_and_clear(page, (number - 1) * page.len() as i64);
        pages += 1;
        // Only the frame that commits gives the size. SQLite never writes the page that holds its locks.
        if size > 0 {
            verdict = if pages + 1 >= size { has_checksums && has_mismatch } else { verdict };
            (pages, has_checksums, has_mismatch) = (0, false, false);
        }
    }
    Ok(verdict)
}

/// Whether a commit follows a bad frame. After a crash, SQLite takes that frame for the end of the log, and says nothing.
pub(in crate::sql) fn hides_commits(log: &File) -> io::Result<bool> {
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

/// SQLite's own restore puts pages into the log with their checksums. One that stayed would be stale after the next change.
/// Other bytes are kept: the backup may be of a file that has rows there.
fn clear_checksum(frame_header: &[u8], page: &mut [u8]) {
    let (number, bytes) = (number_at(frame_header, 0), page.len());
    if page.ends_with(&checksum(page, (i64::from(number) - 1) * bytes as i64)) {
        page[bytes - CHECKSUM_BYTES..].fill(0);
    }
}

/// What [`restores_damage`] says of a whole log, for the one committed page whose frame is at `frame`.
///
/// # Safety
/// As for [`layer`], of a log.
unsafe fn is_restored_damage(log: *mut sqlite3_file, frame: i64, number: u32, page: &[u8]) -> bool {
    let is_blank = page.iter().all(|&byte| byte == 0);
    if is_blank || check_and_clear(&mut page.to_vec(), (i64::from(number) - 1) * page.len() as i64) {
        return false;
    }
    let head_at = |at: i64| {
        let mut head = [0u8; FRAME_HEADER_BYTES as usize + HEADER_BYTES];
        let is_read = at >= LOG_HEADER_BYTES
            && unsafe { read_plainly(log, head.as_mut_ptr().cast(), head.len() as c_int, at) } == ffi::SQLITE_OK;
        is_read.then_some(head)
    };
    let step = i64::from(FRAME_HEADER_BYTES) + page.len() as i64;
    let is_open = |at: &i64| head_at(*at).is_some_and(|head| number_at(&head, 1) == 0);
    let first = (1..).map(|back| frame - back * step).take_while(is_open).last().unwrap_or(frame);
    let mut has_checksums = false;
    for (pages, head) in (1..).zip((0..).map_while(|nth| head_at(first + nth * step))) {
        has_checksums |=
            number_at(&head, 0) == 1 && Layout::of(&head[FRAME_HEADER_BYTES as usize..]).guards(page.len());
        if number_at(&head, 1) > 0 {
            return has_checksums && pages + 1 >= number_at(&head, 1);
        }
    }
    false
}

pub(super) unsafe extern "C" fn read(file: *mut sqlite3_file, buffer: *mut c_void, bytes: c_int, offset: i64) -> c_int {
    let (frame, page_bytes) = (offset - i64::from(FRAME_HEADER_BYTES), i64::from(bytes));
    let is_page = bytes >= 512 && (bytes as usize).is_power_of_two() && frame >= LOG_HEADER_BYTES;
    let sum_before = frame - i64::from(SUM_BYTES) - if frame == LOG_HEADER_BYTES { 0 } else { page_bytes };
    let (mut header, mut before) = ([0u8; FRAME_HEADER_BYTES as usize], [0u8; SUM_BYTES as usize]);
    // SAFETY: SQLite lends `buffer` for this call, and a read that succeeds has filled it. The other two have their lengths.
    unsafe {
        let code = read_plainly(file, buffer, bytes, offset);
        if code != ffi::SQLITE_OK || !is_page {
            return code;
        }
        let codes = [
            read_plainly(file, header.as_mut_ptr().cast(), FRAME_HEADER_BYTES, frame),
            read_plainly(file, before.as_mut_ptr().cast(), SUM_BYTES, sum_before),
        ];
        let page = slice::from_raw_parts_mut(buffer.cast(), bytes as usize);
        // A transaction that outgrows its cache writes over its own frames, and sums them only as it commits.
        let is_sound = (*layer(file)).has_open_frames || header.ends_with(&sum_of_frame(before, &header, page));
        if is_sound && number_at(&header, 0) == 1 {
            note_first_page((*layer(file)).main, page);
        }
        let has_checksums = layout((*layer(file)).main).is_ok_and(|it| it.guards(page.len()));
        if has_checksums
            && !(*layer(file)).has_open_frames
            && is_restored_damage(file, frame, number_at(&header, 0), page)
        {
            return ffi::SQLITE_IOERR_DATA;
        }
        if has_checksums && !page.ends_with(&[0; CHECKSUM_BYTES]) {
            clear_checksum(&header, page);
        }
        let verdict = if is_sound { ffi::SQLITE_OK } else { ffi::SQLITE_IOERR_DATA };
        codes.into_iter().find(|&code| code != ffi::SQLITE_OK).unwrap_or(verdict)
    }
}

pub(super) unsafe extern "C" fn write(
    file: *mut sqlite3_file,
    buffer: *const c_void,
    bytes: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: SQLite lends `buffer` for this call.
    unsafe {
        if bytes == FRAME_HEADER_BYTES {
            // Only the frame that commits gives the size of the database.
            (*layer(file)).has_open_frames = slice::from_raw_parts(buffer.cast::<u8>(), 8)[4..] == [0; 4];
        }
        (*layer(file)).base.xWrite.expect("a file can be written")(file, buffer, bytes, offset)
    }
}
