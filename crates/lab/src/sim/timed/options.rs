//! The command line of `ridgeline-lab virtual`.

use crate::run::with_settings;
use crate::sim::Detail;
use crate::sim::checks::MAX_SHARDS;
use crate::workload::Load;
use anyhow::{Context, Result, ensure};
use fleet::Tuning;
use protocol::Policy;
use std::path::PathBuf;
use std::time::Duration;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    pub load: Load,
    /// Clients that the taps are spread over, each with links to every shard
    #[arg(long, value_name = "N", default_value_t = 12, help_heading = "Load")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=100))]
    pub gateways: u16,
    /// They behave as `ridgeline gateway` does: they shed an overload, and go without ballots where nobody would notice
    #[arg(long)]
    pub as_gateways: bool,

    /// A faults.csv, in place of the workload's own
    #[arg(long, value_name = "FILE", help_heading = "Validators")]
    pub faults: Option<PathBuf>,
    /// The round trip of every link, clients' included
    #[arg(long, value_name = "MS", default_value_t = 0.0, help_heading = "Validators")]
    pub rtt_ms: f64,
    /// A CSV file of from,to,rtt_ms with a row for each pair of sites, in place of --rtt-ms
    #[arg(long, value_name = "FILE", help_heading = "Validators", conflicts_with = "rtt_ms")]
    pub sites: Option<PathBuf>,
    /// A further delay of each packet, exponential with this mean, as between virtual machines on busy hosts
    #[arg(long, value_name = "MS", default_value_t = 0.0, help_heading = "Validators")]
    pub jitter_ms: f64,
    /// What a sync takes, give or take a quarter
    #[arg(long, value_name = "MS", default_value_t = 1.0, help_heading = "Validators")]
    pub sync_ms: f64,
    /// Processors that all validators queue for [default: one each]
    #[arg(long, value_name = "N", help_heading = "Validators", value_parser = clap::value_parser!(u16).range(1..))]
    pub cores: Option<u16>,
    /// Spare validators, besides those that the faults ask for
    #[arg(long, value_name = "N", default_value_t = 0, help_heading = "Validators")]
    pub standbys: usize,
    /// A setting of node.toml, such as leader_timeout_ms=300. May be repeated
    #[arg(long = "set", value_name = "KEY=VALUE", help_heading = "Validators")]
    pub settings: Vec<String>,
    /// A setting of governance's policy, such as paused=true. May be repeated
    #[arg(long, value_name = "NAME=VALUE", help_heading = "Validators")]
    pub policy: Vec<String>,

    /// Count only what happens from this time of the load on
    #[arg(long, value_name = "MS", default_value_t = 0, help_heading = "Report")]
    pub from_ms: u64,
    /// Print the figures as JSON
    #[arg(long, help_heading = "Report")]
    pub json: bool,
    /// Write a row for each request: the first five columns of a run's requests.csv
    #[arg(long, value_name = "FILE", help_heading = "Report")]
    pub requests: Option<PathBuf>,
    /// Print what happens. The load begins at 2.5 s
    #[arg(long, value_enum, num_args = 0..=1, default_missing_value = "story", help_heading = "Report")]
    #[arg(conflicts_with = "json")]
    pub trace: Option<Detail>,
}

impl Options {
    pub(super) fn sync(&self) -> Result<Duration> {
        ensure!((0.002..=10_000.0).contains(&self.sync_ms), "--sync-ms must be from 0.002 to 10000");
        Ok(Duration::from_secs_f64(self.sync_ms / 1e3))
    }

    pub(super) fn jitter(&self) -> Result<Duration> {
        ensure!((0.0..=10_000.0).contains(&self.jitter_ms), "--jitter-ms must be from 0 to 10000");
        Ok(Duration::from_secs_f64(self.jitter_ms / 1e3))
    }

    pub(super) fn tuning(&self) -> Result<Tuning> {
        with_settings(&Tuning::default().rated_for(&self.policy()?), &self.settings)
    }

    pub(super) fn policy(&self) -> Result<Policy> {
        let mut policy = Policy::default();
        for setting in &self.policy {
            fleet::set_policy(&mut policy, setting).with_context(|| format!("--policy {setting}"))?;
        }
        Ok(policy)
    }

    pub(super) fn check_size(&self, shards: usize, standbys: usize) -> Result<()> {
        let most = shards + standbys / protocol::SEATS;
        ensure!(most <= MAX_SHARDS, "the virtual clock plays at most {MAX_SHARDS} shards, standbys included");
        Ok(())
    }
}
