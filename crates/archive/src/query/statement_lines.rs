//! What a statement says, and how that is written.

use super::{Direction, Movement};
use crate::calendar;
use csv::{QuoteStyle, Terminator, WriterBuilder};
use protocol::{Amount, Time};
use serde::Serialize;

/// How statements and totals are written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layout {
    Csv,
    /// An object a line, whose keys are the columns.
    JsonLines,
}

/// A line whose fields are the columns.
pub(super) trait Listed: Serialize {
    const HEADING: &str;

    /// What a payer has chosen of it.
    fn strangers_text(&mut self) -> Option<&mut String>;
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub(super) struct Line {
    time: String,
    kind: &'static str,
    debit: Option<u128>,
    credit: Option<u128>,
    balance: Option<u64>,
    counterparty: Option<String>,
    reference: Option<String>,
    transfer: Option<String>,
    paid_at: Option<String>,
}

impl Line {
    pub(super) fn opening(time: Time, balance: Option<Amount>) -> Self {
        Self { time: calendar::show(time), kind: "opening", balance: balance.map(|it| it.0), ..Self::default() }
    }

    pub(super) fn last(time: Time, kind: &'static str, debits: u128, credits: u128, balance: Option<Amount>) -> Self {
        Self { kind, debit: Some(debits), credit: Some(credits), ..Self::opening(time, balance) }
    }

    pub(super) fn of(movement: &Movement) -> Self {
        let (is_debit, amount) = (movement.direction == Direction::Debit, u128::from(movement.amount.0));
        let archived = movement.transfer();
        Self {
            time: calendar::show(movement.time()),
            kind: movement.direction.word(),
            debit: is_debit.then_some(amount),
            credit: (!is_debit).then_some(amount),
            balance: Some(movement.balance.0),
            counterparty: archived.map(|it| if is_debit { it.transfer.payee } else { it.transfer.payer }.to_string()),
            reference: archived.map(|it| it.transfer.reference.as_str().into()),
            transfer: archived.map(|it| it.id().to_string()),
            paid_at: archived.map(|it| calendar::show(it.time)),
        }
    }
}

impl Listed for Line {
    const HEADING: &str = "time,kind,debit,credit,balance,counterparty,reference,transfer,paid_at";

    fn strangers_text(&mut self) -> Option<&mut String> {
        self.reference.as_mut()
    }
}

impl Layout {
    pub(super) fn heading<T: Listed>(self) -> String {
        if self == Self::Csv { format!("{}\r\n", T::HEADING) } else { String::new() }
    }

    pub(super) fn render<T: Listed>(self, lines: impl IntoIterator<Item = T>) -> String {
        let lines = lines.into_iter();
        if self == Self::JsonLines {
            return lines.map(|line| serde_json::to_string(&line).expect("a line is JSON") + "\n").collect();
        }
        // Only a reference can need quotes, and it always gets them: a spreadsheet may be set to split or trim at blanks.
        let mut style = WriterBuilder::new();
        style.has_headers(false).terminator(Terminator::CRLF).quote_style(QuoteStyle::Never);
        let mut csv = style.from_writer(Vec::new());
        for mut line in lines {
            line.strangers_text().into_iter().for_each(|text| *text = cell(text));
            csv.serialize(line).expect("memory takes any line");
        }
        String::from_utf8(csv.into_inner().expect("memory takes any line")).expect("it was given text")
    }
}

/// The payer chooses the reference, and must not get to choose a formula in the payee's spreadsheet. In many countries
/// that begins a new cell at each semicolon, whatever quotes stand around it.
fn cell(text: &str) -> String {
    let is_risky = text.trim_start().starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠', '\'']);
    let printable = text.replace(char::is_control, "\u{fffd}").replace(';', ";'");
    format!("\"{}{}\"", if is_risky { "'" } else { "" }, printable.replace('"', "\"\""))
}
