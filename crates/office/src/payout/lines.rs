//! A payout's lines, and the file that they come from.

use input::{Doubt, Layout, Table};
use protocol::{Address, Amount, Hash, Leg, MAX_HOLDS_OF_A_CARD, codec, gist};
use sha2::{Digest, Sha256};
use std::io::Read;
use unicode_normalization::UnicodeNormalization;

/// A smaller part would lock a deposit and a record for a second's gain.
const LEAST_LINES_OF_A_PART: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Line {
    /// In its file, for people.
    pub number: u64,
    pub leg: Leg,
}

impl Line {
    /// What is sorted and hashed: the same however its accents are encoded. The reference is paid as it was written.
    fn canonical(&self) -> Vec<u8> {
        let Leg { payee, amount, reference } = &self.leg;
        codec::encode(&(payee, amount, String::from_iter(reference.as_str().nfc())))
    }
}

/// Its lines are sorted, so a file that was sorted or saved anew is the same payout.
pub struct Payout(Vec<Line>);

impl Payout {
    pub fn new(mut lines: Vec<Line>) -> Result<Self, String> {
        if let Some(Line { number, .. }) = lines.iter().find(|it| it.leg.amount == Amount::ZERO) {
            return Err(format!("line {number}: an amount of 0 cannot be paid. Take the line out"));
        }
        match lines.iter().try_fold(Amount::ZERO, |sum, it| sum.checked_add(it.leg.amount)) {
            None => return Err(format!("its amounts add up to more than {}", u64::MAX)),
            Some(Amount::ZERO) => return Err("it has no line to pay".into()),
            Some(_) => {}
        }
        lines.sort_by_cached_key(Line::canonical);
        Ok(Self(lines))
    }

    /// CSV with the columns `payee`, `amount` and `reference`, as a spreadsheet may save it. `address` reads a payee.
    /// A new payout that comes with a doubt needs [`input::check_total`].
    pub fn read(
        file: impl Read,
        address: impl Fn(&str) -> Result<Address, String>,
    ) -> Result<(Self, Option<Doubt>), String> {
        let layout = Layout {
            columns: ["payee", "amount", "reference"],
            numbers: &["amount"],
            optional: &[],
            is_data: &is_data,
        };
        let (mut table, mut lines) = (Table::new(file, layout).map_err(|why| why.to_string())?, Vec::new());
        while let Some(row) = table.next_row().map_err(|why| why.to_string())? {
            let leg = row.cells.and_then(|[payee, amount, reference]| {
                let payee = address(&payee).map_err(|why| format!("the payee `{}`: {why}", gist(&payee)))?;
                let amount =
                    input::whole_number(&amount).map_err(|why| format!("the amount `{}` {why}", gist(&amount)))?;
                if reference.contains(char::REPLACEMENT_CHARACTER) {
                    return Err("the reference is not UTF-8. Save the file as CSV in UTF-8".into());
                }
                Ok(Leg { payee, amount: Amount(amount), reference: reference.parse()? })
            });
            lines.push(Line { number: row.line, leg: leg.map_err(|why| format!("line {}: {why}", row.line))? });
        }
        Ok((Self::new(lines)?, table.doubt().cloned()))
    }

    pub fn lines(&self) -> &[Line] {
        &self.0
    }

    pub fn sum(&self) -> Amount {
        sum(&self.0)
    }

    pub fn hash(&self, name: &str) -> Hash {
        hash_of([codec::encode(&String::from_iter(name.nfc()))].into_iter().chain(self.0.iter().map(Line::canonical)))
    }

    /// The lines of each hold. Saved plans depend on this division.
    pub(super) fn parts(&self) -> impl Iterator<Item = &[Line]> {
        self.0.chunks(self.0.len().div_ceil(MAX_HOLDS_OF_A_CARD).max(LEAST_LINES_OF_A_PART))
    }
}

pub(super) fn sum(lines: &[Line]) -> Amount {
    Amount(lines.iter().map(|it| it.leg.amount.0).sum())
}

pub(super) fn hash_of(pieces: impl IntoIterator<Item = Vec<u8>>) -> Hash {
    Hash(pieces.into_iter().fold(Sha256::new(), Sha256::chain_update).finalize().into())
}

/// An address, or the name of a demo account.
fn is_data(cell: &str) -> bool {
    let cell = cell.to_ascii_lowercase();
    cell.contains("toll1") || cell.strip_prefix(['w', 'm']).is_some_and(|number| number.parse::<u64>().is_ok())
}
