//! `ridgeline status`.

mod health;
mod restarts;
mod survey;
mod tables;

use crate::accounts::DEMO_KEYS;
use crate::connection::{CONTACTS_HINT, connected};
use crate::terminal::{Code, Terminal};
use crate::{NetworkDir, seconds};
use anyhow::{Result, ensure};
use client::Options;
use fleet::Network;
use protocol::{SEATS, ShardId};
use std::time::{Duration, Instant};
use survey::Survey;

const WAIT_INTERVAL: Duration = Duration::from_millis(200);
/// The waits that may follow each other: for governance, twice for the shards' directory, and twice for the statuses.
const STEPS: u32 = 5;

const ALL_ROLES: &str = "PRIVACY: every access key can read all riders' travel. Under rules 5, \
    `ridgeline admin set-roles KEY read` takes that from a gateway's.";

const EXAMPLES: &str = "\
Examples:
  ridgeline status
  ridgeline status --shard gov
  ridgeline status --wait 60 --json";

/// Show every shard's health, leader, fast share, backlog and pending orders
///
/// Verdicts, loads and orders are from governance's certified state; the rest is the validators' own word, and is shown
/// even while governance is down. It watches for a second, to count certificates. Exits with 7 if any shard cannot
/// take transfers: it is rolled back, has no quorum, finalizes nothing, has the wrong time, or refuses them.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    network: NetworkDir,
    /// Show the seven validators of one shard: a number, or `gov`
    #[arg(long)]
    shard: Option<ShardId>,
    /// Show the standbys
    #[arg(long, conflicts_with = "shard")]
    standbys: bool,
    /// First wait up to this long for all validators to be ready, and exit with 7 if they are not. A suspension then
    /// counts as no fault
    #[arg(long, value_name = "SECONDS", default_value = "0", value_parser = seconds)]
    wait: Duration,
    /// How long it may take, after --wait. A validator has a fifth of that to answer
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = seconds)]
    timeout: Duration,
}

impl Args {
    /// Operators wait between restarts during a suspension too.
    fn is_content(&self, survey: &Survey) -> bool {
        let may_refuse = !self.wait.is_zero() && survey.governance.as_ref().is_some_and(|it| it.suspended);
        survey.shards.iter().all(|shard| if may_refuse { shard.finalizes() } else { shard.takes_transfers() })
    }
}

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    let network = Network::open_as_operator(&args.network.dir)?;
    let genesis = network.genesis();
    fleet::allow_all_open_files()?;
    let (survey, link_error) = connected(&network, Options::default(), async |client| {
        let (started, patience) = (Instant::now(), args.timeout / STEPS);
        loop {
            let mut survey = Survey::take(&client, &network, args.shard, patience).await?;
            ensure!(!survey.shards.is_empty(), "no such shard, or it is retired: `ridgeline status` lists the shards");
            if survey.shards.iter().all(|shard| shard.ready == SEATS) && args.is_content(&survey)
                || started.elapsed() >= args.wait
            {
                survey.count_certificates(&client, patience).await;
                return Ok((survey, client.last_link_error().await));
            }
            tokio::time::sleep(WAIT_INTERVAL).await;
        }
    })??;

    let mut lines = vec![format!("Network {}", genesis.network)];
    lines.extend(genesis.derived_keys.then(|| DEMO_KEYS.to_owned()));
    lines.extend(match args.shard {
        Some(_) => tables::by_validator(&survey),
        None if args.standbys => tables::standbys(&survey),
        None => tables::by_shard(&survey),
    });
    if survey.shards.iter().all(|shard| shard.validators.iter().all(Option::is_none)) {
        lines.extend(link_error.map(|why| format!("The last link to fail: {why}")));
        lines.push(format!("Nobody answers. To start it: ridgeline up --dir {}", input::shell_word(network.dir())));
        lines.push(CONTACTS_HINT.into());
    }
    lines.extend((survey.missing_archives > 0).then(|| format!("HISTORY: {}.", protocol::archives::TOO_FEW)));
    lines.extend(survey.archive_faults.iter().flatten().map(|fault| format!("HISTORY: {fault}.")));
    lines.extend(survey.all_keys_have_all_roles.then(|| ALL_ROLES.to_owned()));
    let is_empty = |it: &&survey::Shard| it.shard != ShardId::GOVERNANCE && it.buckets == 0 && !it.takes_transfers();
    lines.extend(survey.shards.iter().filter(is_empty).map(|it| crate::orders::way_past_empty_shard(it.shard)));
    let waited_in_vain = !args.wait.is_zero() && survey.shards.iter().any(|shard| shard.ready < SEATS);
    lines.extend(waited_in_vain.then(|| "Not all validators were ready within --wait.".into()));
    terminal.result(&survey, lines.join("\n"));
    Ok(if !waited_in_vain && args.is_content(&survey) { Code::Done } else { Code::Unwell })
}
