//! The command line of `ridgeline-lab run`.

use crate::workload::{Action, Load, Row, Sites, Workload};
use anyhow::{Context, Result, ensure};
use client::gate::hedge::Spares;
use protocol::{ShardId, Time};
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The folder for the network, the record and the reports. An earlier run in it is replaced
    #[arg(long, value_name = "DIR")]
    pub out: PathBuf,

    #[command(flatten)]
    pub load: Load,
    /// Threads that play the gates [default: by the peak rate]
    #[arg(long, value_name = "N", help_heading = "Load", value_parser = clap::value_parser!(u16).range(1..))]
    pub threads: Option<u16>,
    /// A thread sends its due taps at most this often. The wait for that counts against the system
    #[arg(long, value_name = "US", default_value_t = 1000, help_heading = "Load")]
    pub tick_us: u64,
    /// Pay and read over HTTP, through so many gateways on this machine. Rush hour has 12
    #[arg(long, value_name = "N", default_value_t = 0, help_heading = "Load", group = "front")]
    pub gateways: u16,
    /// The connections to each gateway. Rush hour has 50,000 to all of them
    #[arg(long, value_name = "N", default_value_t = 4167, help_heading = "Load", requires = "gateways")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    pub gates: u16,
    /// Gates use TLS, and each has a credential of its own
    #[arg(long, help_heading = "Load", requires = "gateways")]
    pub https: bool,
    /// The least wait after which a gate asks its spare gateway too [default: a real gate's 50 with --via or a gateway's fault, or else never]
    #[arg(long, value_name = "MS", help_heading = "Load", requires = "front")]
    pub spare_after_ms: Option<u64>,
    /// A rider who has queued so long for a free gate walks away, and the fare is unknown
    #[arg(long, value_name = "MS", default_value_t = 5000, help_heading = "Load", requires = "front")]
    pub walk_away_ms: u64,
    /// Run so many archives, which the validators wait for
    #[arg(long, value_name = "N", default_value_t = 0, help_heading = "Validators")]
    pub archives: u8,
    /// So many busy loops for each core while load is offered, to stand for a crowded host
    #[arg(long, value_name = "N", default_value_t = 0, help_heading = "Validators")]
    pub noise: u8,

    /// A faults.csv, in place of the workload's own
    #[arg(long, value_name = "FILE", help_heading = "Validators")]
    pub faults: Option<PathBuf>,
    /// The round trip to add to every link, clients' included
    #[arg(long, value_name = "MS", default_value_t = 0.0, help_heading = "Validators")]
    pub rtt_ms: f64,
    /// A file of `from,to,rtt_ms` with a round trip for each pair of sites. Seats and gates are dealt round the sites
    #[arg(long, value_name = "FILE", help_heading = "Validators", conflicts_with = "rtt_ms")]
    pub sites: Option<PathBuf>,
    /// Spare validators, besides one for each seat of a `replace`, seven for each `add-shard` and four for each `rescue`
    #[arg(long, value_name = "N", default_value_t = 0, help_heading = "Validators")]
    pub standbys: usize,
    /// A setting of node.toml, such as leader_timeout_ms=300 or store.retain_bytes=0. May be repeated
    #[arg(long = "set", value_name = "KEY=VALUE", help_heading = "Validators")]
    pub settings: Vec<String>,
    /// A setting of governance's policy, such as dead_after_ms=3000 or paused=true. May be repeated
    #[arg(long, value_name = "NAME=VALUE", help_heading = "Validators")]
    pub policy: Vec<String>,
    /// The program that runs plain validators and gateways [default: `ridgeline`, beside this one]
    #[arg(long, value_name = "FILE", help_heading = "Validators")]
    pub node: Option<PathBuf>,
    /// Keep the validators' disks afterwards
    #[arg(long, help_heading = "Validators")]
    pub keep_data: bool,

    /// Drive the running network of this folder (its genesis and access key) instead of making one
    #[arg(long, value_name = "DIR", help_heading = "Other machines")]
    #[arg(conflicts_with_all = ["faults", "rtt_ms", "sites", "standbys", "settings", "policy", "keep_data", "archives"])]
    pub network: Option<PathBuf>,
    /// Pay by HTTPS through gateways that are running: the gates' own, and then their spares. The network's folder has
    /// credentials.csv, with a row for each gate, and tls.pem, the gateways' certificate for `localhost`
    #[arg(long, value_name = "HOST:PORT,...", help_heading = "Other machines", value_delimiter = ',')]
    #[arg(requires = "network", group = "front")]
    pub via: Vec<String>,
    /// Play only this share of the clients, such as 0/4; `merge` then checks and reports on all the parts
    #[arg(long, value_name = "I/N", help_heading = "Other machines", requires_all = ["network", "start_at"])]
    pub part: Option<Share>,
    /// When the load begins, in seconds since 1970: the same for every part
    #[arg(long, value_name = "SECONDS", help_heading = "Other machines")]
    pub start_at: Option<u64>,
}

/// Which of several machines this is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    pub index: u32,
    pub count: u32,
}

impl Share {
    /// Each client stays on one machine.
    pub fn has(self, workload: &Workload, row: &Row) -> bool {
        workload.population.index(row.from) % self.count as usize == self.index as usize
    }

    /// Each shard's log is recorded, and its balances audited, by one machine.
    pub fn observes(self, shard: ShardId) -> bool {
        shard.slot() % self.count as usize == self.index as usize
    }
}

impl FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse =
            |(index, count): (&str, &str)| Some(Self { index: index.parse().ok()?, count: count.parse().ok()? });
        let share = text.split_once('/').and_then(parse).filter(|share| share.index < share.count);
        share.ok_or("give the part, from 0, and the number of parts, such as 0/4")
    }
}

impl Options {
    pub fn share(&self) -> Share {
        self.part.unwrap_or(Share { index: 0, count: 1 })
    }

    pub fn agreed_start(&self) -> Option<Time> {
        self.start_at.map(|seconds| Time(0) + Duration::from_secs(seconds))
    }

    /// `ridgeline`.
    pub fn program(&self) -> Result<PathBuf> {
        let own = std::env::current_exe().context("cannot find this program's own file")?;
        let program = self.node.clone().unwrap_or_else(|| own.with_file_name("ridgeline"));
        ensure!(
            program.exists(),
            "{} is missing: build it with `cargo build --release`, or name another with --node",
            program.display()
        );
        Ok(program)
    }

    pub fn load_sites(&self) -> Result<Sites> {
        let sites = Sites::choose(self.sites.as_deref(), self.rtt_ms)?;
        let (gateways, count) = (usize::from(self.gateways), sites.count());
        ensure!(gateways == 0 || gateways >= count, "each of the {count} sites needs a gateway: raise --gateways");
        Ok(sites)
    }

    /// `shards` is that of a network that is already running.
    pub fn load_workload(&self, shards: Option<u16>) -> Result<Workload> {
        let (workload, gateways) = (self.load.workload(shards, self.faults.as_deref())?, self.gateways);
        if let Some(number) = workload.last_gateway_hit() {
            ensure!(number < gateways.into(), "a fault hits gateway {number}, but --gateways is {gateways}");
        }
        let retires = workload.faults.iter().any(|fault| fault.action == Action::Retire);
        // Any two archives release a block, so the shard could be gone before the lab has recorded its last.
        ensure!(!retires || self.archives < 2, "a run with a `retire` row takes at most one archive");
        Ok(workload)
    }

    pub fn spare_after(&self, workload: &Workload) -> Option<Duration> {
        let expects_faults = workload.last_gateway_hit().is_some() || !self.via.is_empty();
        self.spare_after_ms.map(Duration::from_millis).or(expects_faults.then_some(Spares::LEAST_DELAY))
    }

    pub fn uses_gateways(&self) -> bool {
        self.gateways > 0 || !self.via.is_empty()
    }

    pub fn standbys_for(&self, workload: &Workload) -> usize {
        self.standbys + workload.standbys()
    }
}
