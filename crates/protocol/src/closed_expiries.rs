//! M3: the expiries that a shard refuses for ever, because it may have forgotten a transfer that has one.
//!
//! The set only grows, whatever block time does. That alone keeps a forgotten transfer from running again.

use crate::codec::refuse;
use crate::{GRACE, Time};
use borsh::{BorshDeserialize, BorshSerialize};
use std::io;
use std::ops::RangeInclusive;
use std::time::Duration;

/// It is several ranges and not one horizon, so that closing an expiry in the far future leaves the present open.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct ClosedExpiries(
    /// The first and last expiry of each range, in ascending order. They are more than the grace apart.
    Vec<(Time, Time)>,
);

impl ClosedExpiries {
    pub const MAX_RANGES: usize = 16;

    pub fn contains(&self, expiry: Time) -> bool {
        self.0.iter().rfind(|&&(first, _)| first <= expiry).is_some_and(|&(_, last)| expiry <= last)
    }

    pub fn ranges(&self) -> impl Iterator<Item = RangeInclusive<Time>> {
        self.0.iter().map(|&(first, last)| first..=last)
    }

    /// Closes `expiries`, and any gap of at most the grace beside them. If that makes too many ranges, one more gap is
    /// closed: the one that is narrowest for its distance from `now`.
    pub fn close(&mut self, expiries: RangeInclusive<Time>, now: Time) {
        let (first, last) = expiries.into_inner();
        let from = self.0.partition_point(|&(_, end)| end + GRACE < first);
        let to = self.0.partition_point(|&(start, _)| start <= last + GRACE);
        let joined = self.0.drain(from..to).fold((first, last), |all, one| (all.0.min(one.0), all.1.max(one.1)));
        self.0.insert(from, joined);
        if self.0.len() > Self::MAX_RANGES {
            let relative_width = |&after: &usize| {
                let (start, end) = (self.0[after].1, self.0[after + 1].0);
                (end.since(start).as_micros() << 32) / now.distance(start).max(now.distance(end)).as_micros()
            };
            let after = (0..Self::MAX_RANGES).min_by_key(relative_width).expect("there are several gaps");
            self.0[after].1 = self.0.remove(after + 1).1;
        }
    }

    /// Moves the end of each range later by `step`, but not past `limit`. It never begins a range.
    pub fn grow(&mut self, step: Duration, limit: Time) {
        let ends: Vec<_> = self.0.iter().map(|&(_, end)| end).filter(|&end| end < limit).collect();
        for end in ends {
            self.close(end..=limit.min(end + step), limit);
        }
    }
}

impl BorshDeserialize for ClosedExpiries {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let ranges = Vec::<(Time, Time)>::deserialize_reader(reader)?;
        let are_apart = ranges.is_sorted_by(|earlier, later| earlier.1 + GRACE < later.0);
        if ranges.len() > Self::MAX_RANGES || !are_apart || ranges.iter().any(|(first, last)| first > last) {
            return refuse("the ranges of closed expiries are too many, or out of order");
        }
        Ok(Self(ranges))
    }
}
