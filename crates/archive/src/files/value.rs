//! The protocol's types as the values of a table.

use protocol::{Address, Amount, Generation, Height, ShardId, Time};

#[derive(Clone, Debug)]
pub(crate) enum Value {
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
    ($($value:expr),* $(,)?) => { Vec::from([$(crate::files::Value::from($value)),*]) };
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
    Amount: amount => amount.0;
    Generation: generation => generation.0;
    Height: height => height.0;
    ShardId: shard => u64::from(shard.0);
    Time: time => time.0;
    Vec<u8>: bytes => Value::Bytes(bytes);
    Address: address => address.0.0;
}

impl<const N: usize> From<[u8; N]> for Value {
    fn from(bytes: [u8; N]) -> Self {
        Self::Bytes(bytes.into())
    }
}
