//! The protocol's types as SQL values, and back.

use crate::Error;
use protocol::{Address, Amount, Bucket, Epoch, Generation, Height, PublicKey, ShardId, Time};

#[derive(Clone, Debug)]
pub(crate) enum Value {
    /// Only numbers are ever null.
    Null,
    Number(i64),
    Bytes(Vec<u8>),
    Word(&'static str),
}

impl Value {
    /// In bytes, roughly.
    pub fn size(&self) -> usize {
        if let Self::Bytes(bytes) = self { bytes.len() } else { 8 }
    }
}

macro_rules! values {
    ($($value:expr),* $(,)?) => { Vec::from([$(crate::sql::Value::from($value)),*]) };
}
pub(crate) use values;

macro_rules! value_from {
    ($($type:ty: $name:ident => $value:expr;)*) => {
        $(impl From<$type> for Value {
            fn from($name: $type) -> Self {
                $value.into()
            }
        })*
    };
}

value_from! {
    u64: number => Value::Number(number.cast_signed());
    u32: number => u64::from(number);
    bool: truth => u64::from(truth);
    Amount: amount => amount.0;
    Bucket: bucket => bucket.index() as u64;
    Epoch: epoch => epoch.0;
    Generation: generation => generation.0;
    Height: height => height.0;
    ShardId: shard => u64::from(shard.0);
    Time: time => time.0;
    Option<u64>: number => number.map_or(Value::Null, Value::from);
    Vec<u8>: bytes => Value::Bytes(bytes);
    Address: address => address.0.0;
}

impl<const N: usize> From<[u8; N]> for Value {
    fn from(bytes: [u8; N]) -> Self {
        Self::Bytes(bytes.into())
    }
}

/// Its columns are taken in order.
pub(crate) struct Row(pub std::vec::IntoIter<Value>);

impl Row {
    pub fn of(columns: usize, value: impl Fn(usize) -> Result<Value, Error>) -> Result<Self, Error> {
        // Collecting results would grow the list several times for each row.
        let mut values = Vec::with_capacity(columns);
        for column in 0..columns {
            values.push(value(column)?);
        }
        Ok(Self(values.into_iter()))
    }

    pub fn number_or_null(&mut self) -> Result<Option<u64>, Error> {
        match self.0.next() {
            Some(Value::Null) => Ok(None),
            Some(Value::Number(number)) => Ok(Some(number.cast_unsigned())),
            _ => Err(mistyped()),
        }
    }

    pub fn number(&mut self) -> Result<u64, Error> {
        self.number_or_null()?.ok_or_else(mistyped)
    }

    pub fn shard(&mut self) -> Result<ShardId, Error> {
        self.number()?.try_into().map(ShardId).map_err(|_| mistyped())
    }

    pub fn bytes(&mut self) -> Result<Vec<u8>, Error> {
        if let Some(Value::Bytes(bytes)) = self.0.next() { Ok(bytes) } else { Err(mistyped()) }
    }

    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], Error> {
        self.bytes()?.try_into().map_err(|_| mistyped())
    }

    pub fn address(&mut self) -> Result<Address, Error> {
        Ok(Address(PublicKey(self.array()?)))
    }

    pub fn next_is_null(&self) -> bool {
        matches!(self.0.as_slice().first(), Some(Value::Null))
    }
}

pub(crate) fn mistyped() -> Error {
    Error::Damaged("a column holds something that was never written to it".into())
}
