//! Finding a table's separator and its heading.

use crate::number::looks_like_a_number;
use crate::records::{END, Records, SEPARATORS};
use crate::table::Layout;
use crate::text::flaw;
use std::borrow::Cow;
use std::io::{self, Read};

pub(crate) struct Heading<const N: usize> {
    pub line: u64,
    /// Of each of the layout's columns. One that the file lacks is just beyond its last, where cells are empty.
    pub places: [usize; N],
    /// Up to its last name.
    pub width: usize,
}

/// The separator is that of the first heading. Without a heading, it is the one that splits the first row.
pub(crate) fn survey<const N: usize>(head: &[u8], layout: &Layout<N>) -> io::Result<(u8, Option<Heading<N>>)> {
    let (mut headings, mut splits_first_row) = (Vec::new(), None);
    for separator in SEPARATORS {
        let (mut rows, mut is_first) = (Records::new(head.chain(END), separator), true);
        while rows.advance()? {
            // `#` and `#ID` may name a column.
            let is_comment =
                rows.after_hash().is_some_and(|it| it.contains([' ', '#']) || it.contains(char::is_lowercase));
            if rows.is_empty() || is_comment {
                continue;
            }
            if let Some(heading) = Heading::of(&rows, layout).transpose() {
                headings.push((rows.line, separator, heading));
                break;
            }
            if rows.after_hash().is_none() && std::mem::take(&mut is_first) && rows.len() > 1 {
                splits_first_row.get_or_insert(separator);
            }
        }
    }
    match headings.into_iter().min_by_key(|(line, ..)| *line) {
        Some((_, separator, heading)) => Ok((separator, Some(heading?))),
        None => Ok((splits_first_row.unwrap_or(b','), None)),
    }
}

impl<const N: usize> Heading<N> {
    /// A row that holds no data, and names the first column, or either of two. A column is known only by its name.
    pub fn of(row: &Records<impl Read>, layout: &Layout<N>) -> io::Result<Option<Self>> {
        let names: Vec<_> = row.cells().collect();
        let width = names.iter().rposition(|name| !name.is_empty()).map_or(0, |last| last + 1);
        let named = |column| {
            let places = |name| Vec::from_iter((0..width).filter(|&place| is_named(&names[place], name)));
            spellings(column).map(places).find(|places| !places.is_empty()).unwrap_or_default()
        };
        let is_known = !named(layout.columns[0]).is_empty() || N == 2 && width == 2 && named(layout.columns[1]) == [1];
        if width < (N - layout.optional.len()).min(2) || !is_known || names.iter().any(|name| (layout.is_data)(name)) {
            return Ok(None);
        }
        let mut places = [width; N];
        for (place, column) in places.iter_mut().zip(layout.columns) {
            let is_like = |name: &Cow<str>| name.to_lowercase().contains(column);
            match named(column)[..] {
                [only] => *place = only,
                [] if width == 2 && looks_like_a_number(&names[1]) => return Ok(None),
                [] if layout.optional.contains(&column) && !names.iter().any(is_like) => {}
                [] => {
                    let why = format!("the heading has no column `{column}`. Rename one column to `{column}`");
                    let unit = ". Money is counted in minor units, so 12 euros are 1200";
                    return Err(flaw(row.line, if layout.numbers.contains(&column) { why + unit } else { why }));
                }
                _ => return Err(flaw(row.line, format!("the heading has `{column}` twice. Rename one"))),
            }
        }
        Ok(Some(Self { line: row.line, places, width }))
    }
}

/// The best first. Ridgeline's own words for the same thing, and no guesses at others.
fn spellings(column: &str) -> impl Iterator<Item = &str> {
    [column].into_iter().chain((column == "address").then_some("account"))
}

pub(crate) fn names(cell: &str, column: &str) -> bool {
    spellings(column).any(|name| is_named(cell, name))
}

fn is_named(cell: &str, column: &str) -> bool {
    cell.len() == column.len() && cell.replace([' ', '-'], "_").eq_ignore_ascii_case(column)
}
