//! CSV, as spreadsheets save it: any usual separator, quotes, a title, empty rows, and more columns in any order.
//!
//! A row that may be data is read, or refused by its line.

use crate::heading::{Heading, names, survey};
use crate::number::{looks_like_a_number, may_end_a_number};
use crate::records::{END, Records};
use crate::text::{Decoded, refuse_binary};
use std::borrow::Cow;
use std::fmt;
use std::io::{self, Chain, Cursor, Read};

/// The heading, if there is one, is within these.
const HEAD_BYTES: u64 = 64 << 10;

/// What a table is expected to hold. Its reader must refuse a `#` at the start of the first column, and of a number.
#[derive(Clone, Copy)]
pub struct Layout<'a, const N: usize> {
    /// In the order that they have in a file without a heading.
    pub columns: [&'static str; N],
    /// Those of them that hold numbers.
    pub numbers: &'static [&'static str],
    /// Those that a heading may leave out, unless it has one with a like name.
    pub optional: &'static [&'static str],
    /// Whether a cell is one that only data has, such as an address, right or wrong.
    pub is_data: &'a (dyn Fn(&str) -> bool + Sync),
}

pub struct Row<'a, const N: usize> {
    /// On which it begins.
    pub line: u64,
    /// Trimmed, and in the layout's order; those that the row lacks are empty. Or why the row is ambiguous.
    pub cells: Result<[Cow<'a, str>; N], String>,
}

/// Where commas separate, a typed `1,200` is also a number and the next cell, and no reader can know which was meant.
/// So a number is in doubt if the next cell may be the rest of it, and neither is in quotes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Doubt {
    pub line: u64,
    text: String,
}

impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(
            f,
            "line {}: `{:.40}` may be one number or two. Write one in plain digits; for two, put the second in quotes, or \
             save the file with semicolons",
            self.line, self.text
        )
    }
}

/// Holds the `sum` of a file's amounts against the `total` from its sender's books. That settles a `doubt`, since a number
/// that was cut in two makes the sum smaller.
pub fn check_total(sum: u64, total: Option<u64>, doubt: Option<&Doubt>) -> Result<(), String> {
    match (total, doubt) {
        (None, Some(doubt)) => Err(format!("{doubt}. Or give the sum from your own books as --total")),
        (Some(total), _) if total != sum => {
            let cause = doubt.map(|it| format!(". Perhaps it is {it}")).unwrap_or_default();
            Err(format!("its amounts add up to {sum}, and --total is {total}{cause}"))
        }
        _ => Ok(()),
    }
}

type Source<R> = Chain<Chain<Cursor<Vec<u8>>, Decoded<R>>, &'static [u8]>;

pub struct Table<'a, R, const N: usize> {
    layout: Layout<'a, N>,
    records: Records<Source<R>>,
    heading: Option<Heading<N>>,
    /// Of each of the layout's columns.
    places: [usize; N],
    /// The place of each column of numbers.
    numbers: Vec<usize>,
    doubt: Option<Doubt>,
    has_given_a_row: bool,
    may_have_a_title: bool,
}

impl<'a, R: Read, const N: usize> Table<'a, R, N> {
    pub fn new(source: R, layout: Layout<'a, N>) -> io::Result<Self> {
        let (mut source, mut head) = (Decoded::new(source), Vec::new());
        source.by_ref().take(HEAD_BYTES).read_to_end(&mut head)?;
        refuse_binary(&head)?;
        let (separator, heading) = survey(&head, &layout)?;
        let records = Records::new(Cursor::new(head).chain(source).chain(END), separator);
        let places = heading.as_ref().map_or_else(in_order, |heading| heading.places);
        let numbers = places.into_iter().zip(layout.columns).filter(|(_, column)| layout.numbers.contains(column));
        let numbers = numbers.map(|(place, _)| place).collect();
        Ok(Self {
            layout,
            records,
            heading,
            places,
            numbers,
            doubt: None,
            has_given_a_row: false,
            may_have_a_title: true,
        })
    }

    /// For rows that begin with a name, since nothing tells a title from such a row. Only a comment is then passed over.
    pub fn without_a_title(self) -> Self {
        Self { may_have_a_title: false, ..self }
    }

    /// The first so far. Its row was given as two cells, so act on none of them until this is settled.
    pub fn doubt(&self) -> Option<&Doubt> {
        self.doubt.as_ref()
    }

    pub fn has_heading(&self) -> bool {
        self.heading.is_some()
    }

    /// Roughly, for a progress bar.
    pub fn bytes_read(&self) -> u64 {
        self.records.bytes_read()
    }

    /// Passes over empty rows, comments, the title and the heading, and nothing else. After the last row, ask for the [`Self::doubt`].
    pub fn next_row(&mut self) -> io::Result<Option<Row<'_, N>>> {
        while self.records.advance()? {
            let checked = if self.records.may_hide_rows() {
                Err("a quote opens here and runs over lines that may be rows. Close it, or put the cell on one line"
                    .into())
            } else if self.is_a_heading_in_a_comment() {
                Err("this comment may be a heading, with other columns or another order. Take away the `#`, or the line"
                    .into())
            } else if self.records.is_empty() || self.is_heading() || self.is_comment() || self.is_title() {
                continue;
            } else {
                self.check_row()
            };
            self.has_given_a_row = true;
            let cells = checked.map(|()| self.places.map(|place| self.records.cell(place)));
            return Ok(Some(Row { line: self.records.line, cells }));
        }
        Ok(None)
    }

    fn as_heading(&self) -> Option<Heading<N>> {
        let is_likely =
            self.layout.columns.into_iter().zip(self.places).take(2).any(|(it, at)| names(&self.records.cell(at), it));
        is_likely.then(|| Heading::of(&self.records, &self.layout).ok()?)?
    }

    /// Files that were joined each bring their own.
    fn is_heading(&self) -> bool {
        self.as_heading().is_some_and(|it| it.places == self.places)
    }

    /// As NumPy writes one. Passing it over would read the rows below it in the wrong order, or by the wrong names.
    fn is_a_heading_in_a_comment(&self) -> bool {
        let is_elsewhere =
            |(column, place)| self.records.place_of_piece(|piece| names(piece, column)).is_some_and(|it| it != place);
        let is_another = |place| {
            self.records.piece(place).is_some_and(|it| !self.layout.columns.iter().any(|column| names(&it, column)))
        };
        let names_another = || {
            self.heading.is_none()
                && self.records.piece(0).is_some_and(|it| names(&it, self.layout.columns[0]))
                && (1..N).any(is_another)
        };
        self.records.after_hash().is_some()
            && self.heading.as_ref().is_none_or(|heading| self.records.line > heading.line)
            && !self.has_data()
            && (self.layout.columns.into_iter().zip(self.places).any(is_elsewhere) || names_another())
    }

    fn has_data(&self) -> bool {
        self.records.any_piece(self.layout.is_data)
    }

    fn has_a_number(&self) -> bool {
        self.numbers.iter().any(|place| looks_like_a_number(&self.records.cell(*place)))
    }

    fn begins_with_a_number(&self) -> bool {
        self.numbers.contains(&0)
    }

    fn is_above_the_heading(&self) -> bool {
        self.heading.as_ref().is_some_and(|heading| self.records.line < heading.line)
    }

    fn is_title(&self) -> bool {
        if self.has_given_a_row || !self.is_above_the_heading() || self.records.after_hash().is_some() {
            return false;
        }
        // A row may lack its first cell, where a title would have its words.
        let is_filled = |&place: &usize| place == 0 || !self.records.cell(place).is_empty();
        let may_be_a_row = if self.numbers.is_empty() || !self.may_have_a_title {
            // In a list of names, nothing tells a title from a mistyped entry. Excel's `sep=;` is neither.
            self.records.line > 1 || self.records.cell(0) != "sep="
        } else {
            self.has_a_number() && self.places.iter().all(is_filled)
        };
        !may_be_a_row && !self.has_data()
    }

    /// A remark that holds no data, or a row whose `#` stands before a value that cannot begin with one.
    fn is_comment(&self) -> bool {
        let Some(rest) = self.records.after_hash() else { return false };
        let value = rest.trim_matches([' ', '"', '#']);
        let is_out_of_use = self.places[0] == 0 && (self.layout.is_data)(value)
            || self.begins_with_a_number() && looks_like_a_number(value);
        // A spreadsheet's error is two of: one word, in capitals, and beside other cells. So are `#N/A`, `#Error;7` and `#VALEUR !;7`.
        let is_in_capitals = rest.contains(char::is_uppercase) && !rest.contains(char::is_lowercase);
        let is_alone = self.records.cells().skip(1).all(|cell| cell.is_empty());
        let names_a_column = self.records.any_piece(|piece| names(piece, self.layout.columns[0]));
        let signs_of_error = [!rest.contains(char::is_whitespace), is_in_capitals, !is_alone];
        let is_remark = signs_of_error.into_iter().filter(|&it| it).count() < 2 || names_a_column;
        let is_error_at = |place| place > 0 && self.records.cell(place).starts_with('#');
        is_out_of_use
            || is_remark && !self.has_data() && !self.has_a_number() && !self.places.into_iter().any(is_error_at)
    }

    fn check_row(&mut self) -> Result<(), String> {
        let (row, places) = (&self.records, self.places);
        if places[0] != 0 && !self.begins_with_a_number() && row.after_hash().is_some() {
            return Err(format!(
                "this may be a comment or a row. Take away the `#`, or the line, or make `{}` the first column",
                self.layout.columns[0]
            ));
        }
        if self.as_heading().is_some() {
            return Err("this heading has its columns in other places than the first. Give all rows one order".into());
        }
        if self.is_above_the_heading() && places != in_order() {
            return Err(
                "this may be a row, and it stands above the heading. Move it below, or put `# ` before it".into()
            );
        }
        let is_first = self.heading.is_none() && !self.has_given_a_row;
        if is_first && !row.cell(1).is_empty() && !self.has_data() && !self.has_a_number() {
            return Err(format!("expected a row, or a heading with the columns `{}`", self.layout.columns.join(",")));
        }
        let width = self.heading.as_ref().map_or(N, |heading| heading.width);
        if (width..row.len()).any(|place| !row.cell(place).is_empty()) {
            return Err(format!(
                "there are more than {width} fields. Write numbers without separators, and name every column in a heading"
            ));
        }
        for &place in self.numbers.iter().filter(|_| row.separator == b',') {
            let (high, low) = (row.cell(place), row.cell(place + 1));
            if self.doubt.is_none()
                && high.ends_with(char::is_numeric)
                && may_end_a_number(&low)
                && !row.is_parted_by_a_quote(place)
            {
                self.doubt =
                    Some(Doubt { line: row.line, text: format!("{high},{low}").replace(char::is_control, " ") });
            }
        }
        Ok(())
    }
}

/// The places of a file without a heading.
fn in_order<const N: usize>() -> [usize; N] {
    std::array::from_fn(|place| place)
}
