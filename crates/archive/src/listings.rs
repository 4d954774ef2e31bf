//! A disk that loses a write leaves an older page, whose checksum is good. Only another page can show what it lacks. So `ids`
//! has one more row for each list that a transfer is in, and a reader requires all of those. A lost credit needs none: the
//! balances show it, unless debits are lost too.
//!
//! Such a row's `id` is a hash of the list's name, and then the start of its cursor. The housekeeper adds those of older builds.

use crate::progress::Coverage;
use crate::query::Listing;
use crate::sql::{Connection, Value, values};
use crate::{Cursor, Direction, Error};
use protocol::{Address, Height, Position, ShardId, Time, codec};
use sha2::{Digest, Sha256};
use std::collections::BTreeSet;
use std::ops::Range;

/// It is added to these rows' `shard`, so that whoever counts a shard's ids leaves them out.
pub(crate) const SHARD_OFFSET: u64 = 1 << u16::BITS;
const NAME_BYTES: usize = 12;

/// Only a reference's cursors have a time.
#[derive(Clone, Copy)]
pub(crate) enum List<'a> {
    Transfers(Listing<'a>),
    Debits(Address),
}

impl List<'_> {
    /// Of `ids`, for what this shard has put at that place of the list.
    pub fn row(self, shard: ShardId, cursor: Cursor) -> Vec<Value> {
        let [_, height, entry] = cursor.position();
        values![self.id(cursor), u64::from(shard.0) + SHARD_OFFSET, height, entry]
    }

    /// Fails unless `found` has all that the list had within those cursors when the coverage was loaded.
    pub fn require_whole(
        self,
        sql: &mut dyn Connection,
        coverage: &Coverage,
        within: Range<Cursor>,
        found: impl Iterator<Item = Cursor>,
    ) -> Result<(), Error> {
        self.lacking(sql, coverage, within, found)?.first().map_or(Ok(()), |(shard, height)| {
            Err(Error::Damaged(format!("a list has lost a line from block {height} of shard {shard}")))
        })
    }

    /// The blocks of the lines that it does not have.
    pub fn lacking(
        self,
        sql: &mut dyn Connection,
        coverage: &Coverage,
        within: Range<Cursor>,
        found: impl Iterator<Item = Cursor>,
    ) -> Result<BTreeSet<(ShardId, Height)>, Error> {
        let mut lacking = BTreeSet::new();
        let query = "SELECT id, shard, height, entry FROM ids WHERE id >= $1 AND id <= $2 AND shard >= $3";
        let rows = sql.query(query, &values![self.id(within.start), self.id(within.end), SHARD_OFFSET])?;
        let found = if rows.is_empty() { BTreeSet::new() } else { found.collect() };
        for mut row in rows {
            let id = row.bytes()?;
            let first = id.get(NAME_BYTES..).and_then(<[u8]>::first_chunk).map_or(0, |it| u64::from_be_bytes(*it));
            let (shard, height, entry) = (ShardId(row.number()? as u16), Height(row.number()?), row.number()?);
            let cursor = match self {
                Self::Transfers(Listing::Reference(..)) => Cursor::at(Time(first), [shard.0.into(), height.0, entry]),
                _ => Cursor::at(Time(0), [first, height.0, entry]),
            };
            if within.contains(&cursor)
                && !found.contains(&cursor)
                && height <= coverage.of(shard).height
                && coverage.shows(Position { shard, height, index: 0 })
            {
                lacking.insert((shard, height));
            }
        }
        Ok(lacking)
    }

    fn id(self, cursor: Cursor) -> Vec<u8> {
        let [generation, height, _] = cursor.position();
        let (name, start) = match self {
            Self::Transfers(Listing::Reference(account, side, text)) => {
                (codec::encode(&(0u8, account, side == Direction::Credit, text)), vec![cursor.time().0])
            }
            Self::Transfers(Listing::Authorization(id)) => (codec::encode(&(1u8, id)), vec![generation, height]),
            Self::Debits(account) => (codec::encode(&(2u8, account)), vec![generation, height]),
        };
        Sha256::digest(name).into_iter().take(NAME_BYTES).chain(start.into_iter().flat_map(u64::to_be_bytes)).collect()
    }
}
