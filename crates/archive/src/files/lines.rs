//! A movement with a copy of its transfer, as one row. So a statement reads rows that lie together.
//! No id is stored: it is the transfer's hash.

use super::failed;
use super::schema::{Column, Kind};
use super::table::Table;
use super::{Value, values};
use crate::query::{Change, StreamPlace};
use crate::{ArchivedTransfer, Cursor, Direction, Error};
use protocol::{
    Address, Amount, CreditRoute, Generation, Height, NetworkId, Outcome, PayerBalance, Position, PublicKey,
    Settlement, ShardId, Time, Transfer, TransferId, codec,
};

/// Stands for the place of a credit that was applied in its transfer's block, or that an older file has not kept. It reads as -1.
const NOT_SENT: u64 = u64::MAX;

pub struct Line {
    pub account: Address,
    pub change: Change,
    /// None for a credit whose transfer is in a gap.
    pub transfer: Option<ArchivedTransfer>,
    /// Of a credit, in the stream from which it landed.
    pub landed_from: Option<StreamPlace>,
}

impl Line {
    /// Of a transfer or an operation that moved no money. It has no step and no balance.
    pub fn of_other(archived: ArchivedTransfer) -> Self {
        let Settlement { position: Position { shard, height, .. }, generation, .. } = archived.settlement;
        let (cursor, amount) =
            (Cursor::at(archived.time, [generation.0.into(), height.0, 0]), archived.transfer.amount);
        let change = Change {
            cursor,
            direction: Direction::Debit,
            amount,
            balance: Amount::ZERO,
            shard,
            entry: Some(archived.entry()),
        };
        Self { account: archived.transfer.payer, change, transfer: Some(archived), landed_from: None }
    }

    pub fn kind(&self) -> Kind {
        match (self.change.direction, self.transfer.as_ref().map(|it| it.settlement.outcome)) {
            (Direction::Credit, _) => Kind::Credits,
            (Direction::Debit, Some(Outcome::Paid(_))) => Kind::Debits,
            (Direction::Debit, _) => Kind::Others,
        }
    }

    /// All of it, by another way than its row.
    pub fn encode(&self) -> Vec<u8> {
        let Change { cursor, amount, balance, shard, entry, .. } = self.change;
        let transfer = self.transfer.as_ref().map(|it| (&it.transfer, it.settlement, it.time, it.encoded_operation()));
        let place = self.landed_from.map(|it| (it.sender, it.receiver, it.position));
        codec::encode(&(self.account, cursor.time(), cursor.position(), amount, balance, shard, entry, transfer, place))
    }

    pub fn to_row(&self) -> Vec<Value> {
        let Change { cursor, direction, amount, balance, shard, .. } = self.change;
        let (time, [generation, height, step]) = (cursor.time(), cursor.position());
        let mut row = values![self.account, time, generation, height, step, shard, amount, balance];
        let place = self.landed_from.map_or([NOT_SENT; 2], |it| [it.sender.0.into(), it.position]).map(Value::from);
        let Some(archived @ ArchivedTransfer { transfer, settlement, time, .. }) = &self.transfer else {
            row.resize(Column::Sender as usize, Value::Null);
            row.extend(place);
            return row;
        };
        let route = if let Outcome::Paid(route) = settlement.outcome { Some(route) } else { None };
        row.extend(values![
            if direction == Direction::Debit { transfer.payee } else { transfer.payer },
            transfer.reference.as_str().as_bytes().to_vec(),
            *time,
            Value::Word(settlement.outcome.word()),
            transfer.nonce,
            transfer.expiry.0.wrapping_sub(time.0),
            archived.entry(),
            route.map_or(ShardId(0), |it| it.shard),
            route.and_then(|it| it.position).unwrap_or(NOT_SENT),
            route.map_or(Generation(0), |it| it.generation),
            match (settlement.outcome, settlement.balance) {
                (Outcome::Denied(why), balance) => {
                    let mut bytes = Vec::new();
                    why.write(balance, &mut bytes).expect("encoding into memory cannot fail");
                    bytes
                }
                (_, PayerBalance::Plain(bytes)) => bytes.into(),
                (_, PayerBalance::Sealed { check, masked }) => [&check[..], &masked].concat(),
                (_, PayerBalance::Withheld | PayerBalance::EndOfFirst(_)) => Vec::new(),
            },
            archived.encoded_operation(),
            settlement.position.shard,
            settlement.position.height,
            settlement.generation
        ]);
        row.extend(place);
        row
    }
}

impl Table<'_> {
    fn numbers<const N: usize>(&mut self, row: u64, columns: [Column; N]) -> Result<[u64; N], Error> {
        let mut numbers = [0; N];
        for (number, column) in numbers.iter_mut().zip(columns) {
            *number = self.number(row, column as usize)?;
        }
        Ok(numbers)
    }

    fn parsed<T>(&mut self, row: u64, column: Column, parse: impl FnOnce(&[u8]) -> Option<T>) -> Result<T, Error> {
        parse(self.bytes(row, column as usize)?)
            .ok_or_else(|| failed(&self.path)(format!("this build cannot read its row {row}")))
    }

    fn address(&mut self, row: u64, column: Column) -> Result<Address, Error> {
        self.parsed(row, column, |bytes| bytes.try_into().ok()).map(|key| Address(PublicKey(key)))
    }

    pub fn account(&mut self, row: u64) -> Result<Address, Error> {
        self.address(row, Column::Account)
    }

    pub fn position(&mut self, row: u64) -> Result<[u64; 3], Error> {
        self.numbers(row, [Column::Generation, Column::Height, Column::Step])
    }

    pub fn change(&mut self, row: u64) -> Result<Change, Error> {
        let columns =
            [Column::Time, Column::Amount, Column::Balance, Column::Shard, Column::Entry, Column::CreditPosition];
        let ([time, amount, balance, shard, entry, sent_at], is_credit) =
            (self.numbers(row, columns)?, self.kind() == Kind::Credits);
        Ok(Change {
            cursor: Cursor::at(Time(time), self.position(row)?),
            direction: Direction::of(is_credit),
            amount: Amount(amount),
            balance: Amount(balance),
            shard: ShardId(shard as u16),
            entry: (!is_credit || sent_at == NOT_SENT).then_some(entry),
        })
    }

    pub fn line(&mut self, row: u64, network: NetworkId) -> Result<Line, Error> {
        let (account, change) = (self.account(row)?, self.change(row)?);
        let landed_from = self.landed_from(row, change.shard)?;
        let Some((outcome, balance)) = self.outcome(row)? else {
            return Ok(Line { account, change, transfer: None, landed_from });
        };
        let other = self.address(row, Column::Counterparty)?;
        let (payer, payee, place) = match change.direction {
            Direction::Debit => (account, other, [Column::Shard, Column::Height, Column::Generation]),
            Direction::Credit => (other, account, [Column::PayerShard, Column::PayerHeight, Column::PayerGeneration]),
        };
        let [shard, height, generation] = self.numbers(row, place)?;
        let [time, lifetime, entry] = self.numbers(row, [Column::PaidAt, Column::Lifetime, Column::Entry])?;
        let (time, expiry) = (Time(time), Time(time.wrapping_add(lifetime)));
        let position = Position { shard: ShardId(shard as u16), height: Height(height), index: entry as u32 };
        let (id, bucket, generation) = (TransferId([0; 32]), payer.bucket(), Generation(generation as u32));
        let settlement = Settlement { id, expiry, position, outcome, balance, bucket, generation };
        let archived = match self.bytes(row, Column::Operation as usize)? {
            [] => {
                let nonce = self.parsed(row, Column::Nonce, |bytes| bytes.try_into().ok())?;
                let reference = self.parsed(row, Column::Reference, |text| codec::decode(&codec::encode(text)).ok())?;
                let transfer = Transfer { network, payer, payee, amount: change.amount, nonce, reference, expiry };
                ArchivedTransfer {
                    settlement: Settlement { id: transfer.id(), ..settlement },
                    transfer,
                    time,
                    part_of: None,
                }
            }
            operation => ArchivedTransfer::decode_operation(operation, settlement, time)?,
        };
        Ok(Line { account, change, transfer: Some(archived), landed_from })
    }

    fn landed_from(&mut self, row: u64, receiver: ShardId) -> Result<Option<StreamPlace>, Error> {
        if !self.has_column(Column::Position as usize) {
            return Ok(None);
        }
        let [sender, position] = self.numbers(row, [Column::Sender, Column::Position])?;
        Ok((position != NOT_SENT).then_some(StreamPlace { sender: ShardId(sender as u16), receiver, position }))
    }

    /// None if the row has no transfer.
    fn outcome(&mut self, row: u64) -> Result<Option<(Outcome, PayerBalance)>, Error> {
        let [shard, position, generation] =
            self.numbers(row, [Column::CreditShard, Column::CreditPosition, Column::CreditGeneration])?;
        let (shard, position, generation) =
            (ShardId(shard as u16), Some(position).filter(|&it| it != NOT_SENT), Generation(generation as u32));
        let outcome = match self.bytes(row, Column::Outcome as usize)? {
            b"" => return Ok(None),
            b"paid" => Outcome::Paid(CreditRoute { shard, position, generation }),
            b"declined" => Outcome::Declined,
            b"expired" => Outcome::Expired,
            b"done" => Outcome::Done,
            _ => {
                let read = |mut seal: &[u8]| protocol::Denial::read(&mut seal).ok().filter(|_| seal.is_empty());
                let (why, balance) = self.parsed(row, Column::Seal, read)?;
                return Ok(Some((Outcome::Denied(why), balance)));
            }
        };
        let seal = self.bytes(row, Column::Seal as usize)?;
        let sealed = seal
            .split_first_chunk()
            .and_then(|(&check, rest)| Some(PayerBalance::Sealed { check, masked: rest.try_into().ok()? }));
        Ok(Some((outcome, sealed.or(seal.try_into().ok().map(PayerBalance::Plain)).unwrap_or(PayerBalance::Withheld))))
    }
}
