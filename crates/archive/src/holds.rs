//! P13: the list from which overdue holds are found. A write only adds rows, and closed holds are taken out later, many at a time.

use crate::Error;
use crate::progress::Progress;
use crate::sql::{Connection, values};
use chain::Chain;
use protocol::{Amount, Authorization, CLOCK_TOLERANCE, OperationId, ShardId, Time, codec};

pub(crate) fn tag(id: OperationId) -> u64 {
    u64::from_be_bytes(*id.0.first_chunk().expect("an id is longer")) >> 1
}

/// Of the holds that the shard has closed in blocks which can never be doubted (G2). One that another shard made may not be
/// written yet, so all shards must have passed its closing.
pub(crate) fn forget_closed(sql: &mut dyn Connection, shard: ShardId) -> Result<(), Error> {
    let mut slowest = sql.query("SELECT coalesce(min(time), 0) FROM shards WHERE retired = 0", &[])?;
    let passed = Time(slowest[0].number()?.saturating_sub(2 * CLOCK_TOLERANCE.as_micros() as u64));
    let parameters = values![shard, Progress::confirmed(sql, shard)?.height, passed];
    let due = "FROM closed_holds WHERE shard = $1 AND height <= $2 AND time < $3";
    sql.query(&format!("DELETE FROM holds WHERE (until, tag, id) IN (SELECT until, tag, id {due})"), &parameters)?;
    sql.query(&format!("DELETE {due}"), &parameters).map(drop)
}

/// If the shard has a gap, lists all the holds that are open in this state, each as it was when it was made.
pub(crate) fn list_those_of_gaps(sql: &mut dyn Connection, chain: &Chain) -> Result<(), Error> {
    let shard = chain.shard();
    let has_gap = !sql.query("SELECT shard FROM gaps WHERE shard = $1 LIMIT 1", &values![shard])?.is_empty();
    let Some(ledger) = chain.ledger().filter(|_| has_gap) else { return Ok(()) };
    for (account, _, records) in ledger.authorized() {
        for &hold in records.iter().filter(|it| it.reserve && !it.is_internal()) {
            let query = "INSERT INTO holds VALUES ($1, $2, $3, $4, $5) ON CONFLICT DO NOTHING";
            sql.query(query, &values![hold.until, tag(hold.id), hold.id.0, shard, account])?;
            let as_made = Authorization { total: Amount::ZERO, used: Amount::ZERO, ..hold };
            let query = "INSERT INTO opening_authorizations VALUES ($1, $2, $3) ON CONFLICT DO NOTHING";
            sql.query(query, &values![account, hold.id.0, codec::encode(&as_made)])?;
        }
    }
    Ok(())
}
