//! Where a time divides an account's movements.

use super::account::Account;
use super::scanning::{Change, Scan};
use super::{CLOSES_AFTER, Cursor};
use crate::index::keys::{Parts, Table, key};
use crate::index::under;
use crate::{Error, timeline};
use protocol::{Generation, Time, codec};

const MAX_STRIDE: u32 = 4096;

impl Account<'_> {
    /// The last movement that is dated before `time`, or else the start. So one that clocks ahead have dated goes with
    /// the next that is dated rightly.
    pub fn last_before(&mut self, time: Time) -> Result<Cursor, Error> {
        self.last_up_to(self.owners.last_generation_before(time), time)
    }

    /// Where a list goes on that is to have all from `time` on. What a new owner does comes after the handover, though its
    /// clocks may date it a few seconds earlier (L6).
    pub fn start_of(&mut self, time: Time) -> Result<Cursor, Error> {
        let mut last = self.owners.last_generation_before(time);
        for (key, date) in self.view.all(under(key![Table::HandoverDates, self.address.bucket()]))?.iter() {
            let ([_, generation], date) = (Parts::of_table(key)?.numbers()?, codec::decode::<Time>(date)?);
            if date >= time && date.since(time) <= CLOSES_AFTER {
                last = last.min(Generation(generation as u32));
            }
        }
        self.last_up_to(last, time)
    }

    fn last_up_to(&mut self, generation: Generation, time: Time) -> Result<Cursor, Error> {
        let mut end = Cursor::at(time, [u64::from(generation.0) + 1, 0, 0]);
        let (time, mut stride) = (Cursor::before(time).time(), 1);
        loop {
            let changes = self.changes(Scan::before(end, stride))?;
            if let Some(found) = changes.iter().find(|it| it.cursor.time() < time) {
                return Ok(found.cursor);
            }
            let Some(oldest) = changes.last() else { return Ok(Cursor::START) };
            // A block's movements have one date. And each generation has its own owner, and so its own heights.
            let [generation, height, _] = oldest.cursor.position();
            let is_new_generation = generation < end.position()[0];
            end = if is_new_generation {
                self.skip_later_dates(oldest, time)?
            } else {
                Cursor::at(time, [generation, height, 0])
            };
            stride = MAX_STRIDE.min(stride + stride.div_ceil(8));
        }
    }

    /// Where to go on back from `later`, by the timeline's word, unless the account's next movement shows that it has lost a row.
    fn skip_later_dates(&mut self, later: &Change, time: Time) -> Result<Cursor, Error> {
        let [generation, latest, _] = later.cursor.position();
        let height = timeline::last_height_before(self.view, later.shard, time)?.0;
        if height >= latest {
            return Ok(later.cursor);
        }
        let skipped = Cursor::at(time, [generation, height + 1, 0]);
        let next = self.changes(Scan::from(skipped, 1))?.pop();
        Ok(if next.is_some_and(|it| it.cursor.time() < time) { later.cursor } else { skipped })
    }
}
