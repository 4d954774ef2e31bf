//! `ridgeline-lab day`: a realistic day from a seed, as an ordinary workload folder. The day is squeezed into the
//! length of the run, and has far more faults than a real one.

mod load;
mod mishaps;
#[cfg(test)]
mod tests;

use super::Population;
use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;

const FILES: [&str; 3] = ["genesis.json", "trace.csv", "faults.csv"];

#[derive(Clone, Debug, clap::Args)]
pub struct Day {
    /// The folder to write genesis.json, trace.csv and faults.csv into. It must have none of them
    #[arg(long, value_name = "DIR")]
    pub out: PathBuf,
    /// The same seed and options give the same day
    #[arg(long, value_name = "S", default_value_t = 1)]
    pub seed: u64,
    /// Ledger shards, besides governance
    #[arg(long, value_name = "N", default_value_t = 4)]
    pub shards: u16,
    /// Riders' fares in the busiest second [default: 1250 for each shard]
    #[arg(long, value_name = "PER_S")]
    pub rate: Option<f64>,
    /// How long the day lasts
    #[arg(long, value_name = "T", default_value_t = 60)]
    pub seconds: u32,
    #[arg(long, value_name = "N", default_value_t = 100_000)]
    pub wallets: u32,
    #[arg(long, value_name = "N", default_value_t = 9_000)]
    pub merchants: u32,
    /// Most rides are by card: flat fares, split fares, and holds with their captures. Some cards are lost
    #[arg(long)]
    pub cards: bool,
}

impl Day {
    pub fn write(&self) -> Result<()> {
        let Self { ref out, shards, wallets, merchants, seconds, cards, .. } = *self;
        let (population, rate) =
            (Population { shards, wallets, merchants, cards }, self.rate.unwrap_or(1250.0 * f64::from(shards)));
        population.check_traffic(rate, seconds.into())?;
        for path in FILES.map(|name| out.join(name)) {
            ensure!(!path.exists(), "{} is in the way: name another folder with --out", path.display());
        }
        // Each has dice of its own, so that a seed has the same faults at any rate.
        let mut rng = Rng::with_seed(self.seed);
        let (for_load, for_faults) = (rng.fork(), rng.fork());
        let write = || -> io::Result<()> {
            fs::create_dir_all(out)?;
            let [genesis, trace, faults] = FILES.map(|name| File::create(out.join(name)).map(BufWriter::new));
            let [mut genesis, mut trace, mut faults] = [genesis?, trace?, faults?];
            writeln!(genesis, "{}", serde_json::to_string(&population)?)?;
            load::write(&mut trace, population, rate, seconds, for_load)?;
            mishaps::write(&mut faults, shards, u64::from(seconds) * 1000, for_faults)?;
            [genesis, trace, faults].iter_mut().try_for_each(Write::flush)
        };
        write().with_context(|| format!("cannot write the day into {}", out.display()))
    }
}
