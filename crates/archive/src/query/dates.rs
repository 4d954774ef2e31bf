//! Where a time divides an account's movements.

use super::Cursor;
use super::account::Account;
use crate::sql::{Format, Row, Value, values};
use crate::{Error, timeline};
use protocol::{Height, ShardId, Time};

const ANY_HEIGHT: Height = Height(i64::MAX as u64);

impl Account<'_> {
    /// The last movement that is dated before `time`, or else the start. So one that clocks ahead have dated goes with
    /// the next that is dated rightly.
    pub fn last_before(&mut self, time: Time) -> Result<Cursor, Error> {
        let mut highest = Some(u64::from(self.owners.last_generation_before(time).0));
        let time = Cursor::before(time).time();
        // Each generation has its own owner, and so its own heights.
        while let Some(most) = highest
            && let Some(mut row) = self.first_where("generation <= $2", "DESC", values![most])?
        {
            let (last, shard) = (Cursor::from_row(&mut row)?, row.shard()?);
            if last.time() < time {
                return Ok(last);
            }
            let [generation, ..] = last.position();
            let parameters = values![generation, self.last_height_before(time, generation, shard)?, time];
            if let Some(mut row) =
                self.first_where("generation = $2 AND height <= $3 AND time < $4", "DESC", parameters)?
            {
                return Cursor::from_row(&mut row);
            }
            highest = generation.checked_sub(1);
        }
        Ok(Cursor::START)
    }

    /// The timeline's word, unless the account's next movement shows that it has lost a row.
    fn last_height_before(&mut self, time: Time, generation: u64, shard: ShardId) -> Result<Height, Error> {
        if self.coverage.format < Format::SHORTCUTS {
            return Ok(ANY_HEIGHT);
        }
        let height = timeline::last_height_before(self.sql, shard, time)?;
        let next = self.first_where("generation = $2 AND height > $3", "ASC", values![generation, height])?;
        let next = next.map(|mut row| Cursor::from_row(&mut row)).transpose()?;
        Ok(if next.is_some_and(|it| it.time() < time) { ANY_HEIGHT } else { height })
    }

    /// The movement that is `count` after the cursor's.
    pub fn skip(&mut self, cursor: Cursor, count: u32) -> Result<Option<Cursor>, Error> {
        let (condition, position) = ("(generation, height, step) > ($2, $3, $4)", cursor.position().map(Value::from));
        let row = self.nth_where(count - 1, condition, "ASC", position.into())?;
        row.map(|mut row| Cursor::from_row(&mut row)).transpose()
    }

    fn first_where(&mut self, condition: &str, order: &str, parameters: Vec<Value>) -> Result<Option<Row>, Error> {
        self.nth_where(0, condition, order, parameters)
    }

    /// A movement's cursor and shard. The condition's parameters begin with `$2`.
    fn nth_where(
        &mut self,
        nth: u32,
        condition: &str,
        order: &str,
        parameters: Vec<Value>,
    ) -> Result<Option<Row>, Error> {
        let query = format!(
            "SELECT time, generation, height, step, shard FROM movements WHERE account = $1 AND {condition}{}
             ORDER BY generation {order}, height {order}, step {order} LIMIT 1 OFFSET {nth}",
            self.coverage.and_shows("movements")
        );
        Ok(self.sql.query(&query, &[values![self.address], parameters].concat())?.pop())
    }
}
