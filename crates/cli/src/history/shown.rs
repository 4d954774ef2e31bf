//! Lists as the commands print them, whether a database or a gateway has given them.

use crate::terminal::{Code, Terminal, grouped};
use anyhow::Result;
use archive::{ArchivedTransfer, Cursor, Movement, Page, calendar};
use protocol::Time;
use serde::{Deserialize, Deserializer, Serialize};
use std::fmt::{self, Display};

/// Why an end of an answer may lack something.
#[derive(Clone, Copy, Default)]
pub enum Unchecked {
    NoAccess,
    ValidatorsSilent,
    ArchiveLags,
    NoOpening,
    /// A gateway does not say why.
    #[default]
    ByGateway,
}

impl Display for Unchecked {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (end, why) = match self {
            Self::NoAccess => ("the newest", "this folder cannot connect to the validators. Give it an access.key"),
            Self::ValidatorsSilent => ("the newest", "the validators did not answer"),
            Self::ArchiveLags => ("the newest", "the archive lags"),
            Self::NoOpening => ("the oldest", "the archive lacks the balance before it"),
            Self::ByGateway => {
                ("the newest or the oldest", "the gateway could not do that. Ask again, or ask its operator")
            }
        };
        write!(f, "{end} movement was not checked against a proven balance, since {why}")
    }
}

/// Of an answer that is printed whole. Only one whose ends were checked is a success.
pub fn verdict(unchecked: Option<Unchecked>, terminal: &Terminal) -> Code {
    let Some(why) = unchecked else { return Code::Done };
    terminal.warn(why);
    Code::Unknown
}

pub fn warn_of_start(since: &str, terminal: &Terminal) {
    terminal.warn(format!("the archive has a gap or has deleted old history, or its network continues another: it is complete only from {since}"));
}

#[derive(Serialize, Deserialize)]
pub struct ShownPage<T> {
    pub items: Vec<T>,
    next: Option<String>,
    as_of: String,
    pub whole_since: Option<String>,
    pub behind: bool,
    pub unchecked: bool,
    #[serde(skip)]
    why_unchecked: Unchecked,
}

impl<T: Serialize + Display> ShownPage<T> {
    pub fn of<'a, A>(page: &'a Page<A>, unchecked: Option<Unchecked>) -> Self
    where
        T: From<&'a A>,
    {
        Self {
            items: page.items.iter().map(T::from).collect(),
            next: page.next.map(|cursor| cursor.to_string()),
            as_of: calendar::show(page.freshness.as_of),
            whole_since: page.freshness.whole_since.map(calendar::show),
            behind: page.freshness.is_behind(),
            unchecked: unchecked.is_some(),
            why_unchecked: unchecked.unwrap_or_default(),
        }
    }

    /// Whether a gap may hide something after `cursor`. What came before the network `opened` is not this archive's to have.
    pub fn has_gap_after(&self, cursor: Cursor, opened: Time) -> Result<bool> {
        let since = self.whole_since.as_deref().map(calendar::parse).transpose().map_err(anyhow::Error::msg)?;
        Ok(since.is_some_and(|since| since > opened && cursor < Cursor::before(since)))
    }

    /// Of a page that goes back in time.
    fn is_whole(&self, opened: Time) -> Result<bool> {
        let oldest = self.next.as_deref().map_or(Ok(Cursor::START), str::parse).map_err(anyhow::Error::msg)?;
        Ok(!self.unchecked && !self.behind && !self.has_gap_after(oldest, opened)?)
    }

    pub fn show(&self, opened: Time, terminal: &Terminal) -> Result<Code> {
        let more = self.next.as_ref().map(|next| format!("For more, add: --cursor {next}"));
        let end = if self.whole_since.is_some() { "This archive has no more." } else { "There are no more." };
        let lines = self.items.iter().map(T::to_string).chain([more.unwrap_or(end.into())]);
        self.warn(terminal);
        terminal.answer(self, Vec::from_iter(lines).join("\n"))?;
        Ok(if self.is_whole(opened)? { Code::Done } else { Code::Unknown })
    }

    pub fn warn(&self, terminal: &Terminal) {
        if self.behind {
            terminal.warn(format!("the archive is behind: it is complete only up to {}", self.as_of));
        }
        if let Some(since) = &self.whole_since {
            warn_of_start(since, terminal);
        }
        if self.unchecked {
            terminal.warn(self.why_unchecked);
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct ShownMovement {
    pub cursor: String,
    time: String,
    kind: String,
    #[serde(deserialize_with = "from_text")]
    amount: u64,
    #[serde(deserialize_with = "from_text")]
    balance: u64,
    transfer: Option<ShownTransfer>,
}

impl From<&Movement> for ShownMovement {
    fn from(movement: &Movement) -> Self {
        Self {
            cursor: movement.cursor.to_string(),
            time: calendar::show(movement.time()),
            kind: movement.direction.word().into(),
            amount: movement.amount.0,
            balance: movement.balance.0,
            transfer: movement.transfer().map(ShownTransfer::from),
        }
    }
}

impl Display for ShownMovement {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let is_debit = self.kind == "debit";
        let change = format!("{}{}", if is_debit { '-' } else { '+' }, grouped(self.amount));
        write!(f, "{:.19}Z {change:>9} = {:<13} ", self.time, grouped(self.balance))?;
        let Some(transfer) = &self.transfer else { return f.write_str("from a block that the archive lacks") };
        let (word, other) = if is_debit { ("to  ", &transfer.payee) } else { ("from", &transfer.payer) };
        write!(f, "{word} {other:.16}…  {}  {:?}", transfer.id, transfer.reference)
    }
}

#[derive(Serialize, Deserialize)]
pub struct ShownTransfer {
    outcome: String,
    id: String,
    payer: String,
    payee: String,
    #[serde(deserialize_with = "from_text")]
    amount: u64,
    reference: String,
    time: String,
    /// Of a debit, whose id is `id`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    leg: Option<u8>,
    /// Whether the reader is its payer.
    #[serde(skip)]
    pub is_outgoing: bool,
}

impl From<&ArchivedTransfer> for ShownTransfer {
    fn from(archived @ ArchivedTransfer { transfer, settlement, time, .. }: &ArchivedTransfer) -> Self {
        Self {
            outcome: settlement.outcome.word().into(),
            id: archived.id().to_string(),
            payer: transfer.payer.to_string(),
            payee: transfer.payee.to_string(),
            amount: transfer.amount.0,
            reference: transfer.reference.as_str().into(),
            time: calendar::show(*time),
            leg: archived.leg(),
            is_outgoing: false,
        }
    }
}

impl Display for ShownTransfer {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (word, other) = if self.is_outgoing { ("to", &self.payee) } else { ("from", &self.payer) };
        write!(f, "{:.19}Z {:8} {:>9} {word} {other:.16}…  {}", self.time, self.outcome, grouped(self.amount), self.id)
    }
}

/// A gateway writes numbers as text.
fn from_text<'de, D: Deserializer<'de>>(json: D) -> Result<u64, D::Error> {
    String::deserialize(json)?.parse().map_err(serde::de::Error::custom)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_is_whole_unless_it_is_behind_or_reaches_back_to_a_gap() {
        let [opened, before, gap_end, after] = [1, 2, 3, 4].map(|seconds| Time(seconds * 1_000_000));
        for (since, next, behind, is_whole) in [
            (None, None, false, true),
            (None, None, true, false),
            (Some(opened), None, false, true),
            (Some(gap_end), None, false, false),
            (Some(gap_end), Some(before), false, false),
            (Some(gap_end), Some(after), false, true),
        ] {
            let page = ShownPage::<ShownMovement> {
                items: Vec::new(),
                next: next.map(|time| Cursor::before(time).to_string()),
                as_of: calendar::show(after),
                whole_since: since.map(calendar::show),
                behind,
                unchecked: false,
                why_unchecked: Unchecked::default(),
            };
            assert_eq!(page.is_whole(opened).unwrap(), is_whole, "{since:?} {next:?} {behind}");
        }
    }
}
