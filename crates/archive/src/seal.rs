//! What says how much the archive holds of a shard: its row in `shards`, its marks and its gaps. Every "not found" rests
//! on those rows, and neither database need keep checksums. So the shard's row holds one checksum of them all, its seal.
//! Whoever reads them checks it, and each transaction that may change them checks it first and renews it last.

use crate::Error;
use crate::progress::COLUMNS;
use crate::sql::{Connection, Row, Value, values};
use protocol::{ShardId, StreamCounts, codec};
use std::collections::BTreeMap;

/// The first column of a row that is read here says which table it is from.
const SHARDS: u64 = 0;
const UNCONFIRMED_MARK: u64 = 1;
const CONFIRMED_MARK: u64 = 2;
const GAPS: u64 = 3;

/// Rows that agree with their seals. They begin with the columns of [`COLUMNS`].
#[derive(Default)]
pub(crate) struct Sealed {
    pub shards: Vec<Row>,
    pub confirmed_marks: BTreeMap<ShardId, Row>,
    /// These begin with the columns of `gaps`.
    pub gaps: Vec<Row>,
}

/// Of all shards.
pub(crate) fn load(sql: &mut dyn Connection) -> Result<Sealed, Error> {
    let mut sealed = Sealed::default();
    for (shard, rows) in read(sql, None)? {
        rows.check(shard)?;
        for row in rows.rows {
            let mut row = Row(row.into_iter());
            match row.number()? {
                SHARDS => sealed.shards.push(row),
                CONFIRMED_MARK => drop(sealed.confirmed_marks.insert(shard, row)),
                GAPS => {
                    let columns = row.0.as_slice();
                    let gap = [&columns[..4], &columns[7..9]].concat();
                    sealed.gaps.push(Row(gap.into_iter()));
                }
                _ => {}
            }
        }
    }
    Ok(sealed)
}

/// In a transaction: waits for any other writer of the shard, and gives `work` the shard's row. Nothing else may change
/// sealed rows. Damage is not sealed over, since they are checked first.
pub(crate) fn change<T>(
    sql: &mut dyn Connection,
    shard: ShardId,
    work: impl FnOnce(&mut dyn Connection, Row) -> Result<T, Error>,
) -> Result<T, Error> {
    let query = format!(
        "INSERT INTO shards VALUES ($1, 0, 0, 0, 0, 0, 0, $2, $2, $2, $2, 0, 0, 0, $3)
         ON CONFLICT (shard) DO UPDATE SET shard = excluded.shard RETURNING {COLUMNS}"
    );
    let empty_list = codec::encode::<[StreamCounts]>(&[]);
    // A new row, as it will be read.
    let mut new = values![SHARDS, shard];
    new.extend([vec![Value::Number(0); 6], vec![empty_list.clone().into(); 4], vec![Value::Number(0); 4]].concat());
    let seal = Rows { rows: vec![new], seal: None }.checksum();
    let row = sql.query(&query, &values![shard, empty_list, seal])?.pop().expect("an upsert returns its row");
    read_one(sql, shard)?.check(shard)?;
    let result = work(sql, row)?;
    let seal = read_one(sql, shard)?.checksum();
    sql.query("UPDATE shards SET seal = $2 WHERE shard = $1", &values![shard, seal])?;
    Ok(result)
}

/// Of one shard.
#[derive(Default)]
struct Rows {
    rows: Vec<Vec<Value>>,
    seal: Option<u64>,
}

impl Rows {
    fn check(&self, shard: ShardId) -> Result<(), Error> {
        if self.seal == Some(self.checksum()) {
            return Ok(());
        }
        Err(Error::Damaged(format!("its record of how much it holds of shard {shard} is not as it was written")))
    }

    /// The same in whatever order the rows come.
    fn checksum(&self) -> u64 {
        let of_row = |row: &Vec<Value>| {
            let mut crc = crc32fast::Hasher::new();
            for value in row {
                match value {
                    Value::Number(number) => crc.update(&number.to_le_bytes()),
                    Value::Bytes(bytes) => {
                        crc.update(&(bytes.len() as u64).to_le_bytes());
                        crc.update(bytes);
                    }
                    Value::Null | Value::Word(_) => {}
                }
            }
            // So that no row adds nothing.
            u64::from(crc.finalize()) + (1 << 32)
        };
        self.rows.iter().map(of_row).fold(0, u64::wrapping_add)
    }
}

fn read_one(sql: &mut dyn Connection, shard: ShardId) -> Result<Rows, Error> {
    Ok(read(sql, Some(shard))?.remove(&shard).unwrap_or_default())
}

/// One statement, so that all rows are of one moment, whoever is writing.
fn read(sql: &mut dyn Connection, only: Option<ShardId>) -> Result<BTreeMap<ShardId, Rows>, Error> {
    let filter = if only.is_some() { "WHERE shard = $1" } else { "" };
    let query = format!(
        "SELECT CAST({SHARDS} AS BIGINT), {COLUMNS}, 0, seal FROM shards {filter}
         UNION ALL SELECT {UNCONFIRMED_MARK} + is_confirmed, {COLUMNS}, set_at, NULL FROM marks {filter}
         UNION ALL SELECT {GAPS}, shard, from_height, from_time, until_time, 0, 0, 0, closed_before, used_after,
                          NULL, NULL, 0, 0, 0, 0, NULL FROM gaps {filter}"
    );
    let mut shards = BTreeMap::<_, Rows>::new();
    for Row(columns) in sql.query(&query, &Vec::from_iter(only.map(Value::from)))? {
        let mut row = Vec::from_iter(columns);
        let seal = Row(row.split_off(row.len() - 1).into_iter()).number_or_null()?;
        let of_shard = shards.entry(Row(vec![row[1].clone()].into_iter()).shard()?).or_default();
        of_shard.seal = of_shard.seal.or(seal);
        of_shard.rows.push(row);
    }
    Ok(shards)
}
