//! SQLite sums each frame of its write-ahead log, but looks at those sums only after a crash. This checks them whenever a page is
//! read from there, and so before it gets its checksum in the main file. See "WAL File Format" in SQLite's manual.

use super::{layer, read_plainly};
use rusqlite::ffi::{self, sqlite3_file};
use std::ffi::{c_int, c_void};
use std::slice;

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

pub(super) unsafe extern "C" fn read(file: *mut sqlite3_file, buffer: *mut c_void, bytes: c_int, offset: i64) -> c_int {
    let (frame, page_bytes) = (offset - i64::from(FRAME_HEADER_BYTES), i64::from(bytes));
    let is_page = bytes >= 512 && (bytes as usize).is_power_of_two() && frame >= LOG_HEADER_BYTES;
    let sum_before = frame - i64::from(SUM_BYTES) - if frame == LOG_HEADER_BYTES { 0 } else { page_bytes };
    let (mut header, mut before) = ([0u8; FRAME_HEADER_BYTES as usize], [0u8; SUM_BYTES as usize]);
    // SAFETY: SQLite lends `buffer` for this call, and a read that succeeds has filled it. The other two have their lengths.
    unsafe {
        let code = read_plainly(file, buffer, bytes, offset);
        // A transaction that outgrows its cache writes over its own frames, and sums them only as it commits.
        if code != ffi::SQLITE_OK || !is_page || (*layer(file)).has_open_frames {
            return code;
        }
        let codes = [
            read_plainly(file, header.as_mut_ptr().cast(), FRAME_HEADER_BYTES, frame),
            read_plainly(file, before.as_mut_ptr().cast(), SUM_BYTES, sum_before),
        ];
        let is_sound =
            header.ends_with(&sum_of_frame(before, &header, slice::from_raw_parts(buffer.cast(), bytes as usize)));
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
