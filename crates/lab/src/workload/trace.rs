//! `trace.csv`: who asks what, and when.

use super::table::{self, parse};
use super::{Account, Population};
use anyhow::{Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::Amount;
use std::collections::HashMap;
use std::path::Path;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Op {
    /// A new transfer.
    Pay,
    /// The client's latest pay again, byte for byte.
    Resend,
    /// The balance of `to`.
    Read,
    /// The client's latest card pays.
    Debit,
    /// The same in two legs: a third goes to the account after `to`.
    Split,
    /// That card reserves the amount for `to`.
    Hold,
    /// The payee of the client's latest hold takes the amount, and closes it.
    Capture,
    /// The owner closes its latest card.
    Close,
    /// The owner authorizes a new card.
    Issue,
    /// A payment under a new idempotency key. The client's latest card signs it, if it has cards.
    Order,
    /// The owner signs the client's latest order anew, under the same key.
    Reorder,
    /// The payee of the client's latest pay or order refunds the amount, which is its key too.
    Refund,
}

impl Op {
    pub const ALL: [Self; 12] = [
        Self::Pay,
        Self::Resend,
        Self::Read,
        Self::Debit,
        Self::Split,
        Self::Hold,
        Self::Capture,
        Self::Close,
        Self::Issue,
        Self::Order,
        Self::Reorder,
        Self::Refund,
    ];

    /// Whether it signs something new. Reports count all those as pays.
    pub fn signs(self) -> bool {
        !matches!(self, Self::Resend | Self::Read)
    }

    pub fn is_operation(self) -> bool {
        self.signs() && self != Self::Pay
    }

    fn needs_cards(self) -> bool {
        self.is_operation() && !matches!(self, Self::Order | Self::Reorder | Self::Refund)
    }

    pub fn word(self) -> &'static str {
        match self {
            Self::Pay => "pay",
            Self::Resend => "resend",
            Self::Read => "read",
            Self::Debit => "debit",
            Self::Split => "split",
            Self::Hold => "hold",
            Self::Capture => "capture",
            Self::Close => "close",
            Self::Issue => "issue",
            Self::Order => "order",
            Self::Reorder => "reorder",
            Self::Refund => "refund",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Row {
    /// The scheduled tap, from the start of the load.
    pub at_us: u64,
    pub op: Op,
    /// The client. Each has its own read token.
    pub from: Account,
    pub to: Account,
    /// Zero for a read.
    pub amount: Amount,
    /// The row of the pay that a resend repeats, whose `to` and `amount` it has too. Any other row's own number.
    pub original: u32,
}

impl Row {
    /// All whose addresses it needs.
    pub fn accounts(&self, population: Population) -> impl Iterator<Item = Account> + use<> {
        [self.from, self.to].into_iter().chain((self.op == Op::Split).then(|| population.after(self.to)))
    }
}

/// For a row that uses or closes an authorization, the row that made it. One that is left out means the opening card.
/// For a reorder or a refund, the row of its order or its fare.
pub type Makers = HashMap<u32, u32>;

pub fn read_trace(path: &Path, population: &Population) -> Result<(Vec<Row>, Makers)> {
    const NONE: u32 = u32::MAX;
    let account = |column, text: &str| -> Result<Account> {
        let account = parse(column, text)?;
        ensure!(population.contains(account), "{column} is {account}, and genesis.json has no such account");
        Ok(account)
    };
    let mut rows: Vec<Row> = Vec::new();
    let mut latest_pay = vec![NONE; population.size()];
    let (mut latest_card, mut latest_hold, mut makers) = (HashMap::new(), HashMap::new(), Makers::new());
    let (mut latest_order, mut latest_fare) = (HashMap::new(), vec![NONE; population.size()]);
    table::read(path, ["at_us", "op", "from", "to", "amount"], |[at_us, op, from, to, amount]| {
        let (at_us, from) = (parse("at_us", at_us)?, account("from", from)?);
        ensure!(rows.last().is_none_or(|last| last.at_us <= at_us), "time goes back here; sort the rows by at_us");
        ensure!(rows.len() < NONE as usize, "there are too many rows");
        let original = rows.len() as u32;
        let latest = &mut latest_pay[population.index(from)];
        let Some(op) = Op::ALL.into_iter().find(|it| it.word() == op) else {
            bail!(
                "op is `{op}`: give pay, resend, read, order, reorder or refund, or with cards debit, split, hold, capture, close or issue"
            )
        };
        ensure!(
            population.cards || !op.needs_cards(),
            "{} needs cards: add `\"cards\": true` to genesis.json",
            op.word()
        );
        if op.signs() {
            *latest = original;
        }
        let bare = Row { at_us, op, from, to: from, amount: Amount::ZERO, original };
        let amount = || parse("amount", amount).map(Amount);
        let row = match op {
            Op::Pay | Op::Debit | Op::Split | Op::Hold | Op::Order => {
                Row { amount: amount()?, to: account("to", to)?, ..bare }
            }
            Op::Resend if *latest == NONE => bail!("{from} resends, but has not paid yet"),
            Op::Resend => Row { at_us, op, ..rows[*latest as usize] },
            Op::Read => Row { to: account("to", to)?, ..bare },
            Op::Capture | Op::Reorder | Op::Refund => {
                let (maker, lack) = match op {
                    Op::Capture => (latest_hold.get(&from), "hold to capture"),
                    Op::Reorder => (latest_order.get(&from), "order to sign anew"),
                    _ => (latest_fare.get(population.index(from)).filter(|&&it| it != NONE), "pay or order to refund"),
                };
                let Some(&maker) = maker else { bail!("{from} has made no {lack}") };
                makers.insert(original, maker);
                Row { to: rows[maker as usize].to, amount: amount()?, ..bare }
            }
            Op::Close | Op::Issue => bare,
        };
        if matches!(op, Op::Debit | Op::Split | Op::Hold | Op::Close | Op::Order) {
            makers.extend(latest_card.get(&from).map(|&card| (original, card)));
        }
        latest_card.extend((op == Op::Issue).then_some((from, original)));
        latest_hold.extend((op == Op::Hold).then_some((from, original)));
        latest_order.extend((op == Op::Order).then_some((from, original)));
        if matches!(op, Op::Pay | Op::Order) {
            latest_fare[population.index(from)] = original;
        }
        rows.push(row);
        Ok(())
    })?;
    Ok((rows, makers))
}
