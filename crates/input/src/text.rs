//! From bytes to text: UTF-8, or UTF-16 with a byte order mark, and any kind of line end.

use encoding_rs_io::DecodeReaderBytesBuilder;
use std::fmt::Display;
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

pub(crate) const BYTE_ORDER_MARK: char = '\u{feff}';

pub fn read_text(path: impl AsRef<Path>) -> io::Result<String> {
    text(File::open(path)?)
}

/// Every line end becomes `\n`. An error never quotes the text, which may be a secret.
pub fn text(source: impl Read) -> io::Result<String> {
    let mut bytes = Vec::new();
    Decoded::new(source).read_to_end(&mut bytes)?;
    refuse_binary(&bytes)?;
    let text = String::from_utf8(bytes).map_err(|why| not_text(why.as_bytes(), why.utf8_error().valid_up_to()))?;
    // Files that were joined each bring their own mark.
    Ok(text.replace(&format!("\n{BYTE_ORDER_MARK}"), "\n"))
}

/// The entries of a list with one on each line, by line number. Blank lines and `#` comments are left out.
pub fn entries(text: &str) -> impl Iterator<Item = (usize, &str)> {
    let entries = text.lines().map(|line| line.split_once('#').map_or(line, |(entry, _)| entry).trim());
    (1..).zip(entries).filter(|(_, entry)| !entry.is_empty())
}

/// Such as a workbook, or UTF-16 without its mark.
pub(crate) fn refuse_binary(bytes: &[u8]) -> io::Result<()> {
    bytes.iter().position(|&byte| byte == 0).map_or(Ok(()), |at| Err(not_text(bytes, at)))
}

fn not_text(bytes: &[u8], at: usize) -> io::Error {
    flaw(1 + line_ends(&bytes[..at]), "this is not UTF-8 text. Save the file as plain text or CSV, in UTF-8")
}

pub(crate) fn flaw(line: u64, why: impl Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("line {line}: {why}"))
}

pub(crate) fn line_ends(bytes: &[u8]) -> u64 {
    // Nearly every row has none, and searching is far faster than counting.
    if bytes.contains(&b'\n') { bytes.iter().filter(|&&byte| byte == b'\n').count() as u64 } else { 0 }
}

/// A file's bytes as UTF-8, with `\n` in place of `\r\n` and of `\r`.
pub(crate) struct Decoded<R> {
    source: encoding_rs_io::DecodeReaderBytes<R, Vec<u8>>,
    is_after_return: bool,
}

impl<R: Read> Decoded<R> {
    pub fn new(source: R) -> Self {
        let source = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(source);
        Self { source, is_after_return: false }
    }
}

impl<R: Read> Read for Decoded<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let read = self.source.read(buffer)?;
            if read == 0 || !self.is_after_return && !buffer[..read].contains(&b'\r') {
                return Ok(read);
            }
            let mut kept = 0;
            for at in 0..read {
                let byte = buffer[at];
                buffer[kept] = if byte == b'\r' { b'\n' } else { byte };
                kept += usize::from(!(self.is_after_return && byte == b'\n'));
                self.is_after_return = byte == b'\r';
            }
            if kept > 0 {
                return Ok(kept);
            }
        }
    }
}
