//! A checksum on each page of a SQLite file. SQLite keeps none, but leaves room for one, and lets a layer beneath it (a VFS)
//! see every read and write. This is the default VFS with three methods replaced.
//!
//! A page gets its checksum as it is written to the main file, and loses it again as it is read. So in SQLite's cache, and in
//! the write-ahead log, that place holds zero. Zero in the main file means "none": any program that opens the database, even
//! only to look, may copy pages from the log to there. For the same reason the file's header, which a backup rewrites, is left out.

#![allow(unsafe_code, reason = "SQLite's VFS is an interface in C")]

mod log;

pub(super) use log::{hides_commits, restores_damage};

use rusqlite::ffi::{self, sqlite3_file, sqlite3_filename, sqlite3_io_methods, sqlite3_vfs};
use std::ffi::{CStr, c_int, c_void};
use std::sync::LazyLock;
use std::{ptr, slice};

/// At the end of each page. A file whose header reserves just so many bytes has checksums.
pub(super) const CHECKSUM_BYTES: usize = 4;
const DEFAULT_PAGE_BYTES: usize = 4096;
const HEADER_BYTES: usize = 100;
/// The least that a disk loses at once.
const SECTOR_BYTES: usize = 512;

/// The name by which to open a database with this VFS.
pub(super) static VFS: LazyLock<&CStr> = LazyLock::new(|| {
    let name = c"ridgeline-checksums";
    // SAFETY: the default VFS lives as long as the process, and so does the leaked copy.
    let registered = unsafe {
        let base = *default_vfs();
        let size = c_int::try_from(layer_offset() + size_of::<Layer>()).expect("a file's state is small");
        let vfs = sqlite3_vfs { zName: name.as_ptr(), szOsFile: size, xOpen: Some(open), ..base };
        ffi::sqlite3_vfs_register(Box::leak(Box::new(vfs)), 0)
    };
    assert_eq!(registered, ffi::SQLITE_OK, "SQLite takes a new VFS");
    name
});

/// Null unless the database is open with this VFS. The file is open and idle while the connection is borrowed.
fn main_file(connection: &rusqlite::Connection) -> *mut sqlite3_file {
    let mut file: *mut sqlite3_file = ptr::null_mut();
    // SAFETY: this control writes a pointer to the main file.
    unsafe {
        ffi::sqlite3_file_control(
            connection.handle(),
            c"main".as_ptr(),
            ffi::SQLITE_FCNTL_FILE_POINTER,
            (&raw mut file).cast(),
        );
        let is_ours = file.as_ref().is_some_and(|it| it.pMethods.addr() == file.addr() + layer_offset());
        if is_ours { file } else { ptr::null_mut() }
    }
}

pub(super) fn has_checksums(connection: &rusqlite::Connection) -> bool {
    let file = main_file(connection);
    // SAFETY: see `main_file`.
    !file.is_null() && unsafe { layout(file) }.is_ok_and(|layout| layout.has_checksums)
}

/// Leaves a page that differs from its checksum without one. False if the file has failed.
pub(super) fn clear_if_stale(connection: &rusqlite::Connection, number: u32) -> bool {
    let file = main_file(connection);
    // SAFETY: see `main_file`. Each buffer has the length that is given with it.
    unsafe {
        let Some(Ok(Layout { page_bytes, .. })) = (!file.is_null()).then(|| layout(file)) else { return false };
        let (mut page, offset) = (vec![0u8; page_bytes], i64::from(number - 1) * page_bytes as i64);
        match read_plainly(file, page.as_mut_ptr().cast(), page_bytes as c_int, offset) {
            ffi::SQLITE_OK if !check_and_clear(&mut page, offset) => {
                let write_plainly = (*layer(file)).base.xWrite.expect("a file can be written");
                let (none, place) = ([0u8; CHECKSUM_BYTES], offset + (page_bytes - CHECKSUM_BYTES) as i64);
                write_plainly(file, none.as_ptr().cast(), CHECKSUM_BYTES as c_int, place) == ffi::SQLITE_OK
            }
            // The last pages may be only in the log.
            code => matches!(code, ffi::SQLITE_OK | ffi::SQLITE_IOERR_SHORT_READ),
        }
    }
}

/// Never zero. It covers the page's place, so a write that went astray shows too.
fn checksum(page: &[u8], offset: i64) -> [u8; CHECKSUM_BYTES] {
    let mut crc = crc32fast::Hasher::new();
    crc.update(&offset.to_le_bytes());
    crc.update(&page[if offset == 0 { HEADER_BYTES } else { 0 }..page.len() - CHECKSUM_BYTES]);
    crc.finalize().max(1).to_le_bytes()
}

/// Leaves zero in the checksum's place.
fn check_and_clear(page: &mut [u8], offset: i64) -> bool {
    let expected = checksum(page, offset);
    let found = std::mem::take(page.last_chunk_mut().expect("a page has at least 512 bytes"));
    found == expected || (found == [0; CHECKSUM_BYTES] && !has_erased_end(page, offset))
}

/// Whether a page's checksum is zero because the disk has erased it, with the rows before it. SQLite fills a page of a table or
/// an index from its end, and notes what it has freed there. Its other pages may well end in zeros: they list free pages, or
/// hold the rest of a long value, which has a hash or a seal of its own.
fn has_erased_end(page: &[u8], offset: i64) -> bool {
    let Some(last_written) = page.iter().rposition(|&byte| byte != 0) else { return true };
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

/// What a file's header says of its pages.
#[derive(Clone, Copy)]
struct Layout {
    page_bytes: usize,
    has_checksums: bool,
}

impl Layout {
    fn of(header: &[u8]) -> Self {
        let page_bytes = match u16::from_be_bytes([header[16], header[17]]) {
            1 => 1 << 16,
            bytes => usize::from(bytes),
        };
        Self { page_bytes, has_checksums: usize::from(header[20]) == CHECKSUM_BYTES && page_bytes >= 512 }
    }

    fn guards(self, bytes: usize) -> bool {
        self.has_checksums && bytes == self.page_bytes
    }
}

/// Our state of an open main file or log. It lies behind the default VFS's, in the memory that SQLite gives each file.
#[repr(C)]
struct Layer {
    /// First, so that the file's pointer to its methods points to the whole.
    methods: sqlite3_io_methods,
    base: sqlite3_io_methods,
    /// As the first page had it when this connection last read that, from the file or from the log. SQLite's own restore may
    /// change it, and a connection reads the first page anew after any other's write.
    layout: Option<Layout>,
    /// Of a log: whether this connection has written frames that it has not committed.
    has_open_frames: bool,
    /// The main file, which outlives its log.
    main: *mut sqlite3_file,
}

fn default_vfs() -> *mut sqlite3_vfs {
    // SAFETY: a null name asks for the default, which the bundled SQLite always has.
    unsafe { ffi::sqlite3_vfs_find(ptr::null()) }
}

fn layer_offset() -> usize {
    // SAFETY: see `default_vfs`.
    (unsafe { (*default_vfs()).szOsFile } as usize).next_multiple_of(align_of::<Layer>())
}

unsafe extern "C" fn open(
    _: *mut sqlite3_vfs,
    name: sqlite3_filename,
    file: *mut sqlite3_file,
    flags: c_int,
    opened_as: *mut c_int,
) -> c_int {
    // SAFETY: `file` has `szOsFile` bytes, aligned to 8, which stay in place until it is closed.
    unsafe {
        let vfs = default_vfs();
        let code = (*vfs).xOpen.expect("a VFS opens files")(vfs, name, file, flags, opened_as);
        if code == ffi::SQLITE_OK && flags & (ffi::SQLITE_OPEN_MAIN_DB | ffi::SQLITE_OPEN_WAL) != 0 {
            let (base, is_log) = (*(*file).pMethods, flags & ffi::SQLITE_OPEN_WAL != 0);
            let methods = sqlite3_io_methods {
                // Version 3 adds mapping to memory, which would pass us by.
                iVersion: base.iVersion.min(2),
                xRead: Some(if is_log { log::read } else { read }),
                xWrite: Some(if is_log { log::write } else { write }),
                xDeviceCharacteristics: Some(characteristics),
                ..base
            };
            let layer = file.byte_add(layer_offset()).cast::<Layer>();
            let main = if is_log { ffi::sqlite3_database_file_object(name) } else { file };
            layer.write(Layer { methods, base, layout: None, has_open_frames: false, main });
            (*file).pMethods = layer.cast();
        }
        code
    }
}

/// # Safety
/// `file` is a main file or a log that [`open`] has opened. SQLite makes one call at a time on it.
unsafe fn layer(file: *mut sqlite3_file) -> *mut Layer {
    unsafe { (*file).pMethods.cast_mut().cast() }
}

/// # Safety
/// As for [`layer`], and `buffer` has so many bytes.
unsafe fn read_plainly(file: *mut sqlite3_file, buffer: *mut c_void, bytes: c_int, offset: i64) -> c_int {
    unsafe { (*layer(file)).base.xRead.expect("a file can be read")(file, buffer, bytes, offset) }
}

/// # Safety
/// As for [`layer`], of a main file.
unsafe fn note_first_page(file: *mut sqlite3_file, page: &[u8]) {
    if page.len() >= HEADER_BYTES && page[0] != 0 {
        unsafe { (*layer(file)).layout = Some(Layout::of(page)) }
    }
}

/// # Safety
/// As for [`layer`].
unsafe fn layout(file: *mut sqlite3_file) -> Result<Layout, c_int> {
    unsafe { (*layer(file)).layout.map_or_else(|| layout_on_disk(file), Ok) }
}

/// # Safety
/// As for [`layer`].
unsafe fn layout_on_disk(file: *mut sqlite3_file) -> Result<Layout, c_int> {
    let mut header = [0u8; HEADER_BYTES];
    match unsafe { read_plainly(file, header.as_mut_ptr().cast(), HEADER_BYTES as c_int, 0) } {
        ffi::SQLITE_OK if header[0] != 0 => Ok(Layout::of(&header)),
        // A file that is filled by `VACUUM INTO` gets its first page last. Only the archive makes one through this VFS.
        ffi::SQLITE_OK | ffi::SQLITE_IOERR_SHORT_READ => {
            Ok(Layout { page_bytes: DEFAULT_PAGE_BYTES, has_checksums: true })
        }
        code => Err(code),
    }
}

unsafe extern "C" fn read(file: *mut sqlite3_file, buffer: *mut c_void, bytes: c_int, offset: i64) -> c_int {
    // SAFETY: SQLite lends `buffer` for this call, and a read that succeeds has filled it.
    unsafe {
        let code = read_plainly(file, buffer, bytes, offset);
        if code != ffi::SQLITE_OK {
            return code;
        }
        let page = slice::from_raw_parts_mut(buffer.cast::<u8>(), bytes as usize);
        if offset == 0 {
            note_first_page(file, page);
        }
        match layout(file) {
            Ok(layout) if layout.guards(page.len()) && !check_and_clear(page, offset) => ffi::SQLITE_IOERR_DATA,
            Ok(_) => ffi::SQLITE_OK,
            Err(code) => code,
        }
    }
}

unsafe extern "C" fn write(file: *mut sqlite3_file, buffer: *const c_void, bytes: c_int, offset: i64) -> c_int {
    // SAFETY: SQLite lends `buffer` for this call. The copy is as long.
    unsafe {
        let write_plainly = (*layer(file)).base.xWrite.expect("a file can be written");
        let page = slice::from_raw_parts(buffer.cast::<u8>(), bytes as usize);
        let has_room = if offset == 0 && page.len() >= HEADER_BYTES {
            note_first_page(file, page);
            Ok(Layout::of(page).guards(page.len()))
        } else {
            // A checkpoint may move what another program has logged since this connection's last look, and may leave the
            // first page for later. So either may be out of date. A page can do without a checksum, but not without its rows.
            layout(file).and_then(|it| Ok(it.guards(page.len()) && layout_on_disk(file)?.guards(page.len())))
        };
        match has_room {
            Ok(true) => {
                let copy = [&page[..page.len() - CHECKSUM_BYTES], &checksum(page, offset)].concat();
                write_plainly(file, copy.as_ptr().cast(), bytes, offset)
            }
            Ok(false) => write_plainly(file, buffer, bytes, offset),
            Err(code) => code,
        }
    }
}

/// SQLite must read whole pages only.
unsafe extern "C" fn characteristics(file: *mut sqlite3_file) -> c_int {
    // SAFETY: as for `layer`.
    let of_base = unsafe { (*layer(file)).base.xDeviceCharacteristics.expect("a file has characteristics")(file) };
    of_base & !ffi::SQLITE_IOCAP_SUBPAGE_READ
}
