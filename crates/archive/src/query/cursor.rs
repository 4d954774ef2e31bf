use crate::Error;
use crate::sql::{Row, Value};
use protocol::Time;
use std::fmt;

/// A place in a list: a block time, and a position in the ledger. It comes from the ledger and not from the database, so
/// it is as good in any other archive of the network, or after a restore. Block time can go back (L6), so an account's
/// movements are ordered by their positions alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cursor([u64; 4]);

/// SQL's numbers are signed.
const LARGEST: u64 = i64::MAX as u64;

impl Cursor {
    pub const START: Self = Self([0; 4]);
    pub const END: Self = Self([LARGEST; 4]);

    /// After everything of an earlier time, and before everything of this one: no block has height 0.
    pub fn before(time: Time) -> Self {
        Self([time.0.min(LARGEST), 0, 0, 0])
    }

    pub(crate) fn at(time: Time, [first, second, third]: [u64; 3]) -> Self {
        Self([time.0, first, second, third])
    }

    pub fn time(&self) -> Time {
        Time(self.0[0])
    }

    /// False for one that names only a time.
    pub(crate) fn has_position(&self) -> bool {
        self.position() != [0; 3] || *self == Self::START
    }

    /// Of a movement: its generation, height and step.
    pub(crate) fn position(&self) -> [u64; 3] {
        let [_, position @ ..] = self.0;
        position
    }

    /// Just after this movement.
    pub(crate) fn next(self) -> Self {
        let [time, generation, height, step] = self.0;
        Self([time, generation, height, step.saturating_add(1).min(LARGEST)])
    }

    pub(crate) fn from_row(row: &mut Row) -> Result<Self, Error> {
        Ok(Self([row.number()?, row.number()?, row.number()?, row.number()?]))
    }

    pub(crate) fn values(self) -> [Value; 4] {
        self.0.map(Value::from)
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(&self.0.map(|number| number.to_string()).join("-"))
    }
}

impl std::str::FromStr for Cursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let number = |part: &str| part.bytes().all(|byte| byte.is_ascii_digit()).then(|| part.parse::<u64>().ok())?;
        let numbers: Option<Vec<_>> = text.split('-').map(|part| Some(number(part)?.min(LARGEST))).collect();
        numbers.and_then(|numbers| numbers.try_into().ok()).map(Self).ok_or("not a cursor: copy it from an answer")
    }
}
