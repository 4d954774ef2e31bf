//! `--sites`: where validators and gates stand, and how far apart.

use super::table::{self, parse};
use anyhow::{Context, Result, ensure};
use protocol::{SEATS, Seat};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

const MAX_ROUND_TRIP_MS: f64 = 60_000.0;

/// One end of a link. Each kind is dealt round the sites, so with four sites the first has seats 0 and 4 of every shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Party {
    /// The validator that has this seat in the genesis, in any shard.
    Seat(Seat),
    /// It stays where it is when it takes a seat.
    Standby(usize),
    Gate(usize),
}

/// At least one site, numbered in the order in which the file names them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sites {
    one_way: Vec<Vec<Duration>>,
}

impl Default for Sites {
    fn default() -> Self {
        Self::uniform(Duration::ZERO)
    }
}

impl Sites {
    /// Every link has the same round trip.
    pub fn uniform(round_trip: Duration) -> Self {
        Self { one_way: vec![vec![round_trip / 2]] }
    }

    /// So many, with no delay of the lab's between them.
    pub fn adjacent(count: usize) -> Self {
        Self { one_way: vec![vec![Duration::ZERO; count]; count] }
    }

    /// By the options `--sites` and `--rtt-ms`.
    pub fn choose(file: Option<&Path>, rtt_ms: f64) -> Result<Self> {
        let round_trip = Duration::try_from_secs_f64(rtt_ms / 1e3).context("--rtt-ms must be zero or more")?;
        file.map_or_else(|| Ok(Self::uniform(round_trip)), Self::read)
    }

    /// Reads `from,to,rtt_ms`, with a row for each pair. A site is no distance from itself, unless a row says so.
    pub fn read(path: &Path) -> Result<Self> {
        let (mut names, mut pairs) = (Vec::<String>::new(), BTreeMap::new());
        table::read(path, ["from", "to", "rtt_ms"], |[from, to, rtt_ms]| {
            ensure!(!from.is_empty() && !to.is_empty(), "a site has no name");
            let ms: f64 = parse("rtt_ms", rtt_ms)?;
            ensure!((0.0..=MAX_ROUND_TRIP_MS).contains(&ms), "rtt_ms is `{rtt_ms}`: give 0 to {MAX_ROUND_TRIP_MS}");
            let [a, b] = [from, to].map(|name| {
                names.iter().position(|known| known == name).unwrap_or_else(|| {
                    names.push(name.into());
                    names.len() - 1
                })
            });
            ensure!(names.len() <= SEATS, "there are more sites than the {SEATS} seats of a shard");
            let earlier = pairs.insert((a.min(b), a.max(b)), Duration::from_secs_f64(ms / 2e3));
            ensure!(earlier.is_none(), "{from} and {to} have a row already: a round trip is the same both ways");
            Ok(())
        })?;
        ensure!(!names.is_empty(), "{} names no site: add a row such as `north,south,20`", path.display());
        let between = |a: usize, b: usize| {
            let given = pairs.get(&(a.min(b), a.max(b))).copied().or((a == b).then_some(Duration::ZERO));
            given.with_context(|| format!("{} has no row for {} and {}: add one", path.display(), names[a], names[b]))
        };
        let one_way = (0..names.len()).map(|a| (0..names.len()).map(|b| between(a, b)).collect());
        Ok(Self { one_way: one_way.collect::<Result<_>>()? })
    }

    pub fn count(&self) -> usize {
        self.one_way.len()
    }

    pub fn site_of(&self, party: Party) -> usize {
        match party {
            Party::Seat(seat) => seat.index() % self.count(),
            Party::Standby(number) | Party::Gate(number) => number % self.count(),
        }
    }

    /// Half of their round trip.
    pub fn one_way(&self, from: Party, to: Party) -> Duration {
        self.one_way[self.site_of(from)][self.site_of(to)]
    }

    /// The longest of any link.
    pub fn longest_round_trip(&self) -> Duration {
        self.one_way.iter().flatten().max().map_or(Duration::ZERO, |&one_way| one_way * 2)
    }
}
