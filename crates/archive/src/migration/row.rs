//! A row of an earlier release's tables.

use crate::progress::Progress;
use crate::{ArchivedTransfer, Error};
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{Address, Amount, Epoch, Height, NetworkId, PublicKey, Settlement, ShardId, Time, Transfer, codec};

/// Records keep these, so variants are only ever added at the end.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Cell {
    Null,
    Number(u64),
    Bytes(Vec<u8>),
}

/// Its columns are taken in order.
pub(super) struct Row(pub std::vec::IntoIter<Cell>);

pub(super) fn mistyped() -> Error {
    damaged("a column holds something that was never written to it")
}

pub(super) fn damaged(why: impl std::fmt::Display) -> Error {
    Error::Unfit(format!("it is damaged: {why}. Migrate a backup, or the other archive's database"))
}

impl Row {
    pub fn number_or_null(&mut self) -> Result<Option<u64>, Error> {
        match self.0.next() {
            Some(Cell::Null) => Ok(None),
            Some(Cell::Number(number)) => Ok(Some(number)),
            _ => Err(mistyped()),
        }
    }

    pub fn number(&mut self) -> Result<u64, Error> {
        self.number_or_null()?.ok_or_else(mistyped)
    }

    pub fn numbers<const N: usize>(&mut self) -> Result<[u64; N], Error> {
        let mut numbers = [0; N];
        numbers.iter_mut().try_for_each(|number| self.number().map(|it| *number = it)).map(|()| numbers)
    }

    pub fn shard(&mut self) -> Result<ShardId, Error> {
        self.number()?.try_into().map(ShardId).map_err(|_| mistyped())
    }

    pub fn time(&mut self) -> Result<Time, Error> {
        self.number().map(Time)
    }

    /// Null counts as none.
    pub fn bytes(&mut self) -> Result<Vec<u8>, Error> {
        match self.0.next() {
            Some(Cell::Bytes(bytes)) => Ok(bytes),
            Some(Cell::Null) => Ok(Vec::new()),
            _ => Err(mistyped()),
        }
    }

    pub fn decoded<T: BorshDeserialize>(&mut self) -> Result<T, Error> {
        codec::decode(&self.bytes()?).map_err(damaged)
    }

    pub fn address(&mut self) -> Result<Address, Error> {
        self.decoded().map(|key| Address(PublicKey(key)))
    }

    /// From the columns of `shards`.
    pub fn progress(&mut self) -> Result<Progress, Error> {
        Ok(Progress {
            shard: self.shard()?,
            height: Height(self.number()?),
            time: self.time()?,
            steady_time: self.time()?,
            passed: self.time()?,
            epoch: Epoch(self.number()?),
            directory_version: self.number()?,
            counts: self.decoded()?,
            flushed: self.decoded()?,
            dependencies: self.decoded()?,
            closed: self.decoded()?,
            is_empty: self.number()? != 0,
            retired: self.number()? != 0,
            is_in_doubt: self.number()? != 0,
        })
    }

    /// From the columns of `transfers`. It is checked against its id.
    pub fn transfer(&mut self, network: NetworkId) -> Result<ArchivedTransfer, Error> {
        let (time, payer, payee, amount) = (self.time()?, self.address()?, self.address()?, Amount(self.number()?));
        let (reference, nonce) = (codec::decode(&codec::encode(&self.bytes()?)).map_err(damaged)?, self.decoded()?);
        let (settlement, operation): (Settlement, _) = (self.decoded()?, self.bytes()?);
        let transfer = Transfer { network, payer, payee, amount, nonce, reference, expiry: settlement.expiry };
        let checked = if operation.is_empty() {
            (transfer.id() == settlement.id).then_some(ArchivedTransfer { transfer, settlement, time, part_of: None })
        } else {
            let decoded = ArchivedTransfer::decode_operation(&operation, settlement, time).ok();
            decoded.filter(|it| it.settlement == settlement && it.transfer == transfer)
        };
        checked.ok_or_else(|| damaged(format!("the transfer with the id {} is not as it was written", settlement.id)))
    }
}
