//! Where commas separate cells, a typed `1,200` or `12,50` looks like a number and the next column's cell.
//!
//! They are two cells only if the file shows it: every row has as many cells as the heading, and the next column has a
//! number in every row, or in one where that cannot be the end of the first.

use crate::number::whole_number;

/// What the rows so far show about a column of numbers and the one after it.
#[derive(Default)]
pub(crate) struct Commas {
    /// The line of the first row that can be read in both ways, and its refusal.
    doubt: Option<(u64, String)>,
    /// The same for the first with a unit, which nothing settles.
    unit_doubt: Option<(u64, String)>,
    /// The same for the longest row that could be an amount with some unit or a short fraction, and its count of cells.
    slight_doubt: Option<(usize, u64, String)>,
    fewest_cells: Option<usize>,
    is_ragged: bool,
    lacks_a_number: bool,
    has_a_sure_number: bool,
}

impl Commas {
    /// `fits` says whether a heading has as many `cells` as the row. Fails if this row alone is reason to refuse it.
    pub fn note(
        &mut self,
        line: u64,
        [high, low]: [&str; 2],
        cells: usize,
        fits: bool,
        is_low_read: bool,
        is_quoted: impl Fn() -> bool,
    ) -> Result<(), String> {
        let is_number = is_digits(low) && low.contains(|it| it != '0');
        self.is_ragged |= !fits;
        self.lacks_a_number |= !is_number;
        self.fewest_cells = Some(self.fewest_cells.map_or(cells, |it| it.min(cells)));
        let why = || {
            format!(
                "`{high},{low}` may be one number or two. Write one in plain digits; for two, save the file with semicolons or \
                 tabs, or give it a heading and move the second column"
            )
        };
        if self.slight_doubt.as_ref().is_none_or(|it| it.0 < cells) && may_be_one_amount(high, low) && !is_quoted() {
            self.slight_doubt = Some((cells, line, why()));
        }
        if !may_be_one_number(high, low) || is_quoted() {
            self.has_a_sure_number |= is_number;
            return Ok(());
        }
        if !fits || low == "000" || !is_low_read && low.len() == 3 && low.starts_with('0') {
            return Err(why());
        }
        // Numbers in other rows explain only a cell that is a number too.
        if !split_unit(low).1.is_empty() {
            self.unit_doubt.get_or_insert_with(|| (line, why()));
        }
        self.doubt.get_or_insert_with(|| (line, why()));
        Ok(())
    }

    /// After the last row: the first whose doubt the file has not settled.
    pub fn take_unsettled(&mut self) -> Option<(u64, String)> {
        let longer = self.slight_doubt.take().filter(|it| Some(it.0) > self.fewest_cells);
        let doubt = self.doubt.take().filter(|_| self.is_ragged || self.lacks_a_number && !self.has_a_sure_number);
        doubt.or(self.unit_doubt.take()).or(longer.map(|(_, line, why)| (line, why)))
    }
}

fn may_be_one_number(high: &str, low: &str) -> bool {
    let is_currency = |unit: &str| unit.len() == 3 && unit.bytes().all(|it| it.is_ascii_uppercase());
    let (number, unit) = split_unit(low);
    let (group, fraction) = number.split_once('.').unwrap_or((number, "0"));
    let is_thousands = group.len() == 3 && high.len() <= 3;
    // After two digits, another word may be a month.
    let is_cents = number.len() == 2 && (is_currency(unit) || !unit.contains(char::is_alphanumeric));
    (is_thousands || is_cents)
        && is_digits(group)
        && is_digits(fraction)
        && whole_number(high).is_ok()
        && !is_an_id(low)
}

/// As a UUID, a hash or a serial begins. No unit is so long in hexadecimal digits, or mixes them with letters.
fn is_an_id(cell: &str) -> bool {
    let word = cell.split(|it: char| !it.is_ascii_alphanumeric()).next().unwrap_or_default();
    let is_mixed = word.trim_start_matches(|it: char| it.is_ascii_digit()).contains(|it: char| it.is_ascii_digit());
    // Not `500x3days`.
    let is_serial = is_mixed && (word.len() >= 16 || !word.contains(char::is_lowercase));
    word.len() >= 8 && (is_serial || word.bytes().all(|it| it.is_ascii_hexdigit()))
}

/// It may as well be an amount and a reference such as `12 March`.
fn may_be_one_amount(high: &str, low: &str) -> bool {
    let number = low.trim_end_matches(|it: char| !it.is_ascii_digit());
    let rest = low.trim_start_matches(|it: char| it.is_ascii_digit());
    let head = &low[..low.len() - rest.len()];
    // Whatever follows three digits, and a rate after two.
    let is_cut = (head.len() == 3 || rest.starts_with('/') && rest.ends_with(char::is_alphabetic))
        && may_be_one_number(high, head);
    !is_an_id(low) && (is_cut || may_be_one_number(high, number) || number.len() == 1 && whole_number(high).is_ok())
}

/// Its first number, and whatever follows. A reference such as `101-2027` is one number, and no amount.
fn split_unit(cell: &str) -> (&str, &str) {
    let first = cell.split(|it| !matches!(it, '0'..='9' | '.' | '-' | '/')).next().unwrap_or_default();
    // With a unit, as in `200/8h`, a slash begins a rate.
    let first = if first.len() < cell.len() { first.split('/').next().unwrap_or_default() } else { first };
    let number = first.trim_end_matches(['.', '-', '/']);
    (number, cell[number.len()..].trim())
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit())
}
