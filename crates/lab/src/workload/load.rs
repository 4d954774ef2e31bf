//! The options that say what load is offered, and how its clients behave.

use super::{Population, Traffic, Workload, read_faults};
use anyhow::{Result, ensure};
use std::path::{Path, PathBuf};
use std::time::Duration;

#[derive(Clone, Debug, clap::Args)]
pub struct Load {
    /// Ledger shards, besides governance [default: 4]
    #[arg(long, value_name = "N", help_heading = "Load")]
    pub shards: Option<u16>,
    /// [default: 100000]
    #[arg(long, value_name = "N", help_heading = "Load")]
    pub wallets: Option<u32>,
    /// [default: 9000]
    #[arg(long, value_name = "N", help_heading = "Load")]
    pub merchants: Option<u32>,
    /// Every account opens with a card, and the cards pay the fares
    #[arg(long, help_heading = "Load", conflicts_with = "workload")]
    pub cards: bool,
    /// Each fare has an idempotency key. One in four is an earlier one that is signed anew, or refunded
    #[arg(long, help_heading = "Load", conflicts_with = "workload")]
    pub keys: bool,
    /// Fares a second [default: 1250 for each shard]
    #[arg(long, value_name = "PER_S", help_heading = "Load", conflicts_with = "workload")]
    pub rate: Option<f64>,
    /// For how long load is offered [default: 10]
    #[arg(long, value_name = "T", help_heading = "Load", conflicts_with = "workload")]
    pub seconds: Option<f64>,
    /// After that, so many fares a second for so many seconds, such as 50000:60. May be repeated
    #[arg(long, value_name = "PER_S:T", help_heading = "Load", conflicts_with = "workload", value_parser = step)]
    pub then: Vec<(f64, f64)>,
    /// Fixes the built-in traffic, which followers are hit, and which bits are flipped
    #[arg(long, value_name = "S", default_value_t = 1, help_heading = "Load")]
    pub seed: u64,
    /// A folder with genesis.json, trace.csv and perhaps faults.csv, in place of the built-in traffic
    #[arg(long, value_name = "DIR", help_heading = "Load")]
    pub workload: Option<PathBuf>,
    /// Verify the certificate for every fare, as separate gates would
    #[arg(long, help_heading = "Load")]
    pub verify_each: bool,
    /// How long a client tries before it calls the outcome unknown
    #[arg(long, value_name = "MS", default_value_t = 35_000, help_heading = "Load")]
    pub patience_ms: u64,
    /// The same, once followers or receipts show that the shard is busy
    #[arg(long, value_name = "MS", default_value_t = 1_000, help_heading = "Load")]
    pub busy_patience_ms: u64,
}

fn step(text: &str) -> Result<(f64, f64), &'static str> {
    let positive = |number: &str| number.parse().ok().filter(|&number| number > 0.0);
    let step = text.split_once(':').and_then(|(rate, seconds)| positive(rate).zip(positive(seconds)));
    step.ok_or("give the fares a second and the seconds, both above zero, such as 50000:60")
}

impl Load {
    pub fn patience(&self) -> Duration {
        Duration::from_millis(self.patience_ms)
    }

    /// `shards` is that of a network that is already running, and `faults` takes the place of the workload's own.
    pub fn workload(&self, shards: Option<u16>, faults: Option<&Path>) -> Result<Workload> {
        let mut workload = match &self.workload {
            Some(folder) => Workload::read(folder)?,
            None => {
                let shards = self.shards.or(shards).unwrap_or(4);
                let (wallets, merchants) = (self.wallets.unwrap_or(100_000), self.merchants.unwrap_or(9_000));
                let pays_per_s = self.rate.unwrap_or(1250.0 * f64::from(shards));
                let traffic = Traffic { pays_per_s, seconds: self.seconds.unwrap_or(10.0), seed: self.seed };
                let mut workload = traffic.generate(Population { shards, wallets, merchants, cards: self.cards })?;
                let mut seeds = fastrand::Rng::with_seed(self.seed);
                for &(pays_per_s, seconds) in &self.then {
                    let traffic = Traffic { pays_per_s, seconds, seed: seeds.u64(..) };
                    workload.append(traffic.generate(workload.population)?)?;
                }
                if self.keys {
                    workload.add_keys(&mut seeds);
                }
                workload
            }
        };
        let population = workload.population;
        let agrees = self.shards.is_none_or(|shards| shards == population.shards)
            && self.wallets.is_none_or(|wallets| wallets == population.wallets)
            && self.merchants.is_none_or(|merchants| merchants == population.merchants);
        ensure!(agrees, "--shards, --wallets or --merchants contradicts the workload's genesis.json: leave it out");
        if let Some(path) = faults {
            workload.faults = read_faults(path, population.shards)?;
        }
        Ok(workload)
    }
}
