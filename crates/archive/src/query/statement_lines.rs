//! What a statement says, and how that is written.

use super::{Direction, Movement};
use crate::calendar;
use protocol::{Address, Amount, Time, TransferId};
use std::io::Write;

/// How statements and totals are written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layout {
    Csv,
    /// An object a line, whose keys are the columns.
    JsonLines,
}

#[derive(Clone, Copy, Default)]
pub(super) enum Cell<'a> {
    #[default]
    Empty,
    /// Ours, so it needs no escapes.
    Word(&'a str),
    Number(u128),
    Time(Time),
    Address(Address),
    Id(TransferId),
    /// A payer has chosen it.
    Text(&'a str),
}

pub(super) type Columns = [&'static str; 9];
pub(super) type Line<'a> = [Cell<'a>; 9];

pub(super) const COLUMNS: Columns =
    ["time", "kind", "debit", "credit", "balance", "counterparty", "reference", "transfer", "paid_at"];
/// Few lines are longer.
const LINE_BYTES: usize = 360;

impl From<Option<Amount>> for Cell<'_> {
    fn from(amount: Option<Amount>) -> Self {
        amount.map_or(Self::Empty, |it| Self::Number(it.0.into()))
    }
}

/// A statement's first or last, with the `sums` of its debits and credits.
pub(super) fn end_line<'a>(time: Time, kind: &'a str, sums: Option<[u128; 2]>, balance: Option<Amount>) -> Line<'a> {
    let ([debit, credit], mut line) = (sums.map_or([Cell::Empty; 2], |it| it.map(Cell::Number)), Line::default());
    line[..5].copy_from_slice(&[Cell::Time(time), Cell::Word(kind), debit, credit, balance.into()]);
    line
}

pub(super) fn line_of(movement: &Movement) -> Line<'_> {
    let (is_debit, amount) = (movement.direction == Direction::Debit, movement.amount);
    let [party, reference, id, paid_at] = movement.transfer().map_or([Cell::Empty; 4], |it| {
        let party = Cell::Address(if is_debit { it.transfer.payee } else { it.transfer.payer });
        [party, Cell::Text(it.transfer.reference.as_str()), Cell::Id(it.id()), Cell::Time(it.time)]
    });
    let [debit, credit, balance] =
        [is_debit.then_some(amount), (!is_debit).then_some(amount), Some(movement.balance)].map(Cell::from);
    let (time, kind) = (Cell::Time(movement.time()), Cell::Word(movement.direction.word()));
    [time, kind, debit, credit, balance, party, reference, id, paid_at]
}

impl Layout {
    pub(super) fn heading(self, columns: &Columns) -> String {
        if self == Self::Csv { columns.join(",") + "\r\n" } else { String::new() }
    }

    pub(super) fn render<'a>(self, columns: &Columns, lines: impl IntoIterator<Item = Line<'a>>) -> String {
        let (lines, is_csv) = (lines.into_iter(), self == Self::Csv);
        let mut text = Vec::with_capacity(lines.size_hint().0 * LINE_BYTES);
        for line in lines {
            for (number, (cell, column)) in line.into_iter().zip(columns).enumerate() {
                if !is_csv {
                    let key = [if number == 0 { "{\"" } else { ",\"" }, column, "\":"];
                    key.iter().for_each(|it| text.extend_from_slice(it.as_bytes()));
                } else if number > 0 {
                    text.push(b',');
                }
                cell.write(is_csv, &mut text).expect("memory takes any line");
            }
            text.extend_from_slice(if is_csv { b"\r\n" } else { b"}\n" });
        }
        String::from_utf8(text).expect("it was given text")
    }
}

impl Cell<'_> {
    fn write(self, is_csv: bool, text: &mut Vec<u8>) -> std::io::Result<()> {
        let quote =
            (!is_csv).then_some(b'"').filter(|_| !matches!(self, Self::Empty | Self::Number(_) | Self::Text(_)));
        text.extend(quote);
        match self {
            Self::Empty if is_csv => {}
            Self::Empty => text.extend_from_slice(b"null"),
            Self::Word(word) => text.extend_from_slice(word.as_bytes()),
            Self::Number(number) => serde_json::to_writer(&mut *text, &number)?,
            Self::Time(time) => calendar::write(time, &mut *text),
            Self::Address(address) => write!(text, "{address}")?,
            Self::Id(id) => {
                let mut digits = [0; 64];
                hex::encode_to_slice(id.0, &mut digits).expect("an id has 32 bytes");
                text.extend_from_slice(&digits);
            }
            Self::Text(chosen) if is_csv => write_quoted(chosen, text),
            Self::Text(chosen) => serde_json::to_writer(&mut *text, chosen)?,
        }
        text.extend(quote);
        Ok(())
    }
}

/// It always gets quotes: a spreadsheet may be set to split or trim at blanks. And the payer must not get to choose a formula in
/// the payee's spreadsheet. In many countries that begins a new cell at each semicolon, whatever quotes stand around it.
fn write_quoted(chosen: &str, text: &mut Vec<u8>) {
    let is_risky = chosen.trim_start().starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠', '\'']);
    text.extend_from_slice(if is_risky { b"\"'" } else { b"\"" });
    for letter in chosen.chars() {
        match letter {
            ';' => text.extend_from_slice(b";'"),
            '"' => text.extend_from_slice(b"\"\""),
            _ if letter.is_control() => text.extend_from_slice("\u{fffd}".as_bytes()),
            _ if letter.is_ascii() => text.push(letter as u8),
            _ => text.extend_from_slice(letter.encode_utf8(&mut [0; 4]).as_bytes()),
        }
    }
    text.push(b'"');
}
