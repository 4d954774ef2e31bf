//! The records of a CSV file, whatever they mean.

use crate::text::{BYTE_ORDER_MARK, line_ends};
use csv::{ByteRecord, ReaderBuilder, Terminator};
use std::borrow::Cow;
use std::io::{self, Read};

/// The comma is last, since it is the likeliest to stand inside a cell.
pub(crate) const SEPARATORS: [u8; 4] = *b"\t;|,";
/// Follows every source, so that its last row ends as the others do.
pub(crate) const END: &[u8] = b"\n\n";

/// One record at a time, with its line.
pub(crate) struct Records<R> {
    reader: csv::Reader<Recalling<R>>,
    pub separator: u8,
    record: ByteRecord,
    pub line: u64,
}

/// Keeps the bytes of the current record, since the parser does not tell which cells were in quotes.
struct Recalling<R> {
    source: R,
    recent: Vec<u8>,
    /// The offset of `recent` in the source.
    start: u64,
    needed_from: u64,
}

impl<R: Read> Read for Recalling<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.source.read(buffer)?;
        self.recent.drain(..(self.needed_from - self.start) as usize);
        self.start = self.needed_from;
        self.recent.extend(&buffer[..count]);
        Ok(count)
    }
}

impl<R: Read> Records<R> {
    /// `source` ends with [`END`].
    pub fn new(source: R, separator: u8) -> Self {
        let mut builder = ReaderBuilder::new();
        builder.has_headers(false).flexible(true).buffer_capacity(1 << 16);
        let reader = builder.delimiter(separator).terminator(Terminator::Any(b'\n')).from_reader(Recalling {
            source,
            recent: Vec::new(),
            start: 0,
            needed_from: 0,
        });
        Self { reader, separator, record: ByteRecord::new(), line: 0 }
    }

    pub fn bytes_read(&self) -> u64 {
        self.reader.position().byte()
    }

    pub fn advance(&mut self) -> io::Result<bool> {
        self.reader.get_mut().needed_from = self.bytes_read();
        let more = self.reader.read_byte_record(&mut self.record)?;
        // The record's own position is before the blank lines above it, so count back from its end. A quote that is
        // never closed takes the last line end into its cell, which the source's two at the end give away.
        let bytes = self.record.as_slice();
        let lines = line_ends(bytes) + u64::from(!bytes.ends_with(END));
        self.line = self.reader.position().line().saturating_sub(lines);
        Ok(more)
    }

    /// Bytes that are not UTF-8 matter only in a cell that is read, and there they fail to parse.
    pub fn cell(&self, place: usize) -> Cow<'_, str> {
        fn trim(text: &str) -> &str {
            let text = text.trim_matches(|it: char| it.is_whitespace() || it == BYTE_ORDER_MARK);
            // After a space, quotes are part of the cell to the parser.
            text.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')).unwrap_or(text)
        }
        let bytes = self.record.get(place).unwrap_or_default();
        str::from_utf8(bytes)
            .map_or_else(|_| trim(&String::from_utf8_lossy(bytes)).to_owned().into(), |it| trim(it).into())
    }

    /// Whether a quote stands between this cell and the next, where commas separate.
    pub fn is_parted_by_a_quote(&self, place: usize) -> bool {
        let Recalling { recent, start, needed_from, .. } = self.reader.get_ref();
        let raw = &recent[(needed_from - start) as usize..(self.bytes_read() - start) as usize];
        if !raw.contains(&b'"') {
            return false;
        }
        let bare = |text: &str| text.replace(char::is_whitespace, "");
        let (raw, high, low) =
            (bare(&String::from_utf8_lossy(raw)), bare(&self.cell(place)), bare(&self.cell(place + 1)));
        let has = |between| raw.contains(&format!("{high}{between}{low}"));
        !has(",") && [r#"",""#, r#"","#, r#",""#].into_iter().any(has)
    }

    pub fn cells(&self) -> impl Iterator<Item = Cow<'_, str>> {
        (0..self.record.len()).map(|place| self.cell(place))
    }

    pub fn len(&self) -> usize {
        self.record.len()
    }

    pub fn is_empty(&self) -> bool {
        !self.record.as_slice().iter().any(u8::is_ascii_alphanumeric) && self.cells().all(|cell| cell.is_empty())
    }

    /// Its cells, and what they would be under any separator, since a joined file may have another. Without quotes or a `#`.
    pub fn any_piece(&self, test: impl Fn(&str) -> bool) -> bool {
        self.cells().any(|cell| cell.split(is_break).chain([&*cell]).any(|piece| test(piece.trim_matches(is_padding))))
    }

    /// The place of the first such piece that passes.
    pub fn place_of_piece(&self, test: impl Fn(&str) -> bool) -> Option<usize> {
        let cells = Vec::from_iter(self.cells());
        cells.iter().flat_map(|cell| cell.split(is_break)).position(|piece| test(piece.trim_matches(is_padding)))
    }

    /// The piece in that place, unless it is empty.
    pub fn piece(&self, place: usize) -> Option<String> {
        let cells = Vec::from_iter(self.cells());
        let piece = cells.iter().flat_map(|cell| cell.split(is_break)).nth(place)?.trim_matches(is_padding);
        (!piece.is_empty()).then(|| piece.into())
    }

    /// The rest of the first cell, if that begins with `#`.
    pub fn after_hash(&self) -> Option<String> {
        self.record.get(0).filter(|cell| cell.contains(&b'#'))?;
        self.cell(0).strip_prefix('#').map(String::from)
    }

    pub fn may_hide_rows(&self) -> bool {
        let hides = |cell: &[u8]| cell.split(|&byte| byte == b'\n').skip(1).any(|line| line.contains(&self.separator));
        self.record.as_slice().contains(&b'\n') && self.record.iter().any(hides)
    }
}

fn is_break(character: char) -> bool {
    character == '\n' || u8::try_from(character).is_ok_and(|it| SEPARATORS.contains(&it))
}

fn is_padding(character: char) -> bool {
    character.is_whitespace() || matches!(character, '"' | '#')
}
