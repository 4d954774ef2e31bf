//! CSV, as spreadsheets save it: any usual separator, quotes, a title, empty rows, and more columns in any order.

use crate::text::{BYTE_ORDER_MARK, Decoded, flaw, line_ends, refuse_binary};
use csv::{ByteRecord, ReaderBuilder, Terminator};
use std::borrow::Cow;
use std::io::{self, Chain, Cursor, Read};

/// The comma is last, since it is the likeliest to stand inside a cell.
const SEPARATORS: [u8; 4] = *b"\t;|,";
/// The heading, if there is one, is within these.
const HEAD_BYTES: u64 = 64 << 10;
/// Follows every source, so that its last row ends as the others do.
const END: &[u8] = b"\n\n";

/// What a table is expected to hold.
#[derive(Clone, Copy)]
pub struct Layout<const N: usize> {
    /// In the order that they have in a file without a heading.
    pub columns: [&'static str; N],
    /// Whether a cell looks like data, right or wrong. A row with such a cell never passes for a title.
    pub is_data: fn(&str) -> bool,
}

pub struct Row<'a, const N: usize> {
    /// On which it begins.
    pub line: u64,
    /// Trimmed, and in the layout's order; those that the row lacks are empty. Or why the row is ambiguous.
    pub cells: Result<[Cow<'a, str>; N], String>,
}

type Source<R> = Chain<Chain<Cursor<Vec<u8>>, Decoded<R>>, &'static [u8]>;

pub struct Table<R, const N: usize> {
    layout: Layout<N>,
    records: Records<Source<R>>,
    heading: Option<Heading<N>>,
}

struct Heading<const N: usize> {
    line: u64,
    /// Of each of the layout's columns.
    places: [usize; N],
    /// Up to its last name.
    width: usize,
}

impl<R: Read, const N: usize> Table<R, N> {
    pub fn new(source: R, layout: Layout<N>) -> io::Result<Self> {
        let (mut source, mut head) = (Decoded::new(source), Vec::new());
        source.by_ref().take(HEAD_BYTES).read_to_end(&mut head)?;
        refuse_binary(&head)?;
        let (separator, heading) = survey(&head, &layout)?;
        let records = Records::new(Cursor::new(head).chain(source).chain(END), separator);
        Ok(Self { layout, records, heading })
    }

    pub fn has_heading(&self) -> bool {
        self.heading.is_some()
    }

    /// Roughly, for a progress bar.
    pub fn bytes_read(&self) -> u64 {
        self.records.reader.position().byte()
    }

    /// Passes over empty rows, comments, the title and the heading, and nothing else.
    pub fn next_row(&mut self) -> io::Result<Option<Row<'_, N>>> {
        while self.records.advance()? {
            let line = self.records.line;
            if self.records.may_hide_rows() {
                let why =
                    "a quote opens here and runs over lines that may be rows. Close it, or put the cell on one line";
                return Ok(Some(Row { line, cells: Err(why.into()) }));
            }
            if !self.holds_no_data() {
                return Ok(Some(Row { line, cells: self.cells() }));
            }
        }
        Ok(None)
    }

    fn places(&self) -> [usize; N] {
        self.heading.as_ref().map_or(std::array::from_fn(|place| place), |heading| heading.places)
    }

    fn holds_no_data(&self) -> bool {
        let (row, places) = (&self.records, self.places());
        let has_data = || row.cells().any(|cell| (self.layout.is_data)(&cell));
        if row.is_comment(self.layout.is_data) {
            // In a column of free text, `#` may begin a name.
            return places.contains(&0) || !has_data();
        }
        let is_title = self.heading.as_ref().is_some_and(|heading| row.line < heading.line);
        // Files that were joined each bring their own heading.
        let is_in_order = || Heading::of(row, &self.layout).is_ok_and(|it| it.is_none_or(|it| it.places == places));
        row.is_empty() || (is_title || self.names_first_column() && is_in_order()) && !has_data()
    }

    fn names_first_column(&self) -> bool {
        is_named(&self.records.cell(self.places()[0]), self.layout.columns[0])
    }

    fn cells(&self) -> Result<[Cow<'_, str>; N], String> {
        let (row, places) = (&self.records, self.places());
        if row.is_comment(self.layout.is_data) {
            return Err("this may be a comment or a row. Take away the `#`, or the line".into());
        }
        if self.names_first_column() && !row.cells().any(|cell| (self.layout.is_data)(&cell)) {
            return Err("this heading has its columns in other places than the first. Give all rows one order".into());
        }
        let width = self.heading.as_ref().map_or(N, |heading| heading.width);
        if (width..row.record.len()).any(|place| !row.cell(place).is_empty()) {
            return Err(format!(
                "there are more than {width} fields. Write numbers without separators, and name every column in a heading"
            ));
        }
        // Where the next column is one that nobody reads, nothing else would notice an unquoted `1,000`.
        let is_split = |&place: &usize| {
            let digits = |place| Some(row.cell(place)).filter(|it| it.bytes().all(|it| it.is_ascii_digit()));
            let (Some(high), Some(low)) = (digits(place), digits(place + 1)) else { return false };
            (1..=3).contains(&high.len()) && low.len() == 3 && (low.starts_with('0') || row.record.len() != width)
        };
        let mut before_unread = places.into_iter().filter(|place| place + 1 < width && !places.contains(&(place + 1)));
        if let Some(place) = before_unread.find(|place| row.separator == b',' && is_split(place)) {
            let (high, low) = (row.cell(place), row.cell(place + 1));
            return Err(format!("`{high},{low}` may be one number or two. Mend it, or take away the second column"));
        }
        Ok(places.map(|place| row.cell(place)))
    }
}

/// The separator is the one with which a heading is found. Without a heading, it is the one that splits the first row.
fn survey<const N: usize>(head: &[u8], layout: &Layout<N>) -> io::Result<(u8, Option<Heading<N>>)> {
    let mut splits_first_row = None;
    for separator in SEPARATORS {
        let (mut rows, mut is_first) = (Records::new(head.chain(END), separator), true);
        while rows.advance()? {
            if rows.is_empty() || rows.is_comment(layout.is_data) {
                continue;
            }
            if let Some(heading) = Heading::of(&rows, layout)? {
                return Ok((separator, Some(heading)));
            }
            if std::mem::take(&mut is_first) && rows.record.len() > 1 {
                splits_first_row.get_or_insert(separator);
            }
        }
    }
    Ok((splits_first_row.unwrap_or(b','), None))
}

impl<const N: usize> Heading<N> {
    /// A row of two names or more, among which is the first column's.
    fn of(row: &Records<impl Read>, layout: &Layout<N>) -> io::Result<Option<Self>> {
        let names: Vec<_> = row.cells().collect();
        let width = names.iter().rposition(|name| !name.is_empty()).map_or(0, |last| last + 1);
        let named = |column| (0..width).filter(|&place| is_named(&names[place], column)).collect::<Vec<_>>();
        if width < 2 || named(layout.columns[0]).is_empty() || names.iter().any(|name| (layout.is_data)(name)) {
            return Ok(None);
        }
        let mut places = [0; N];
        for (place, column) in places.iter_mut().zip(layout.columns) {
            *place = match named(column)[..] {
                [only] => only,
                // Of two columns, the second can only be the other one.
                [] if N == 2 && width == 2 && is_named(&names[0], layout.columns[0]) => 1,
                [] => return Err(flaw(row.line, format!("the heading has no column `{column}`"))),
                _ => return Err(flaw(row.line, format!("the heading has `{column}` twice. Rename one"))),
            };
        }
        Ok(Some(Self { line: row.line, places, width }))
    }
}

fn is_named(cell: &str, column: &str) -> bool {
    cell.len() == column.len() && cell.replace([' ', '-'], "_").eq_ignore_ascii_case(column)
}

/// One record at a time, with its line.
struct Records<R> {
    reader: csv::Reader<R>,
    separator: u8,
    record: ByteRecord,
    line: u64,
}

impl<R: Read> Records<R> {
    /// `source` ends with [`END`].
    fn new(source: R, separator: u8) -> Self {
        let mut builder = ReaderBuilder::new();
        builder.has_headers(false).flexible(true).buffer_capacity(1 << 16);
        let reader = builder.delimiter(separator).terminator(Terminator::Any(b'\n')).from_reader(source);
        Self { reader, separator, record: ByteRecord::new(), line: 0 }
    }

    fn advance(&mut self) -> io::Result<bool> {
        let more = self.reader.read_byte_record(&mut self.record)?;
        // The record's own position is before the blank lines above it, so count back from its end. A quote that is
        // never closed takes the last line end into its cell, which the source's two at the end give away.
        let bytes = self.record.as_slice();
        let lines = line_ends(bytes) + u64::from(!bytes.ends_with(END));
        self.line = self.reader.position().line().saturating_sub(lines);
        Ok(more)
    }

    /// Bytes that are not UTF-8 matter only in a cell that is read, and there they fail to parse.
    fn cell(&self, place: usize) -> Cow<'_, str> {
        fn trim(text: &str) -> &str {
            let text = text.trim_matches(|it: char| it.is_whitespace() || it == BYTE_ORDER_MARK);
            // After a space, quotes are part of the cell to the parser.
            text.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')).unwrap_or(text)
        }
        let bytes = self.record.get(place).unwrap_or_default();
        str::from_utf8(bytes)
            .map_or_else(|_| trim(&String::from_utf8_lossy(bytes)).to_owned().into(), |it| trim(it).into())
    }

    fn cells(&self) -> impl Iterator<Item = Cow<'_, str>> {
        (0..self.record.len()).map(|place| self.cell(place))
    }

    fn is_empty(&self) -> bool {
        !self.record.as_slice().iter().any(u8::is_ascii_alphanumeric) && self.cells().all(|cell| cell.is_empty())
    }

    /// A remark, or a row that was put out of use. A spreadsheet's errors begin with `#` too, and are one word, mostly
    /// in capitals or signs: `#N/A`, `#BEZUG!`, `####`.
    fn is_comment(&self, is_data: fn(&str) -> bool) -> bool {
        self.record.as_slice().contains(&b'#')
            && self.cell(0).strip_prefix('#').is_some_and(|rest| {
                let is_word_without_data = || rest.contains(char::is_lowercase) && !self.cells().any(|it| is_data(&it));
                // Beside other cells, a bare `#` may name a column of numbers, or stand for a missing value.
                let is_bare = || rest.is_empty() && self.cells().skip(1).all(|cell| cell.is_empty());
                let is_prose = is_bare() || rest.contains(char::is_whitespace) || self.record.len() == 1;
                is_prose || is_data(rest) || is_word_without_data()
            })
    }

    fn may_hide_rows(&self) -> bool {
        let hides = |cell: &[u8]| cell.split(|&byte| byte == b'\n').skip(1).any(|line| line.contains(&self.separator));
        self.record.as_slice().contains(&b'\n') && self.record.iter().any(hides)
    }
}
