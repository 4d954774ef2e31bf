//! `ridgeline admin`: what operators tell governance (G1), and what it has decided.

mod access;
mod actions;
mod decisions;
mod files;
mod follow;
mod history;
mod names;
mod outcome;
mod send;
mod short_muster;
mod upgrade;
mod whereabouts;

use crate::connection::connected;
use crate::seconds;
use crate::terminal::{Code, Terminal};
use anyhow::{Result, anyhow, ensure};
use client::{Client, Options, Unknown, fresh};
use fleet::Network;
use governance::Governance;
use protocol::SecretKey;
use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

/// For each of governance's answers, without --timeout.
const PATIENCE: Duration = Duration::from_secs(15);

const EXAMPLES: &str = "\
Examples:
  ridgeline admin replace 3/5 --dry-run          what would replacing seat 5 of shard 3 do?
  ridgeline admin replace 3/5                    do it, with the keys in the folder's operators/
  ridgeline admin decisions --shard 3            what has governance done there, and why?

With the operators' keys on separate machines:
  ridgeline admin drain 3 --draft drain.json     anyone with an access key
  ridgeline admin sign drain.json --key me.key   each operator, offline, on this file or a copy
  ridgeline admin submit drain.json copy.json    anyone with an access key

docs/runbooks.md says what to do about each kind of failure.";

/// Move load, replace validators, add and retire shards, and see what governance has decided
///
/// Every command first shows its plan, which is what governance would do with it now. One that governance would refuse
/// is not signed or sent, and exits with 8. Otherwise it is signed, sent, and followed until all that it began is done.
/// Ctrl-C and --timeout stop the following, not the work.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(subcommand)]
    verb: Verb,
    /// The network's folder
    #[arg(short, long, global = true, env = "RIDGELINE_DIR", default_value = "network", display_order = 99)]
    dir: PathBuf,
    /// How long the command may take, following included [default: 15 s for each of governance's answers, and the work
    /// is followed until it is done]
    #[arg(long, global = true, value_name = "SECONDS", value_parser = seconds, display_order = 98)]
    timeout: Option<Duration>,
}

#[derive(clap::Subcommand)]
enum Verb {
    #[command(flatten)]
    Command(actions::Wish),
    ShortMuster(short_muster::Args),
    Sign(files::SignArgs),
    Combine(files::CombineArgs),
    Show(files::ShowArgs),
    Submit(send::SubmitArgs),
    Decisions(decisions::Args),
    /// Follow all pending orders until they are done
    Watch {
        /// Instead, wait until every validator has the present access keys, roles and operators
        #[arg(long)]
        access: bool,
    },
    /// Show the policy, the operators and the access keys
    Settings,
}

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    match &args.verb {
        Verb::Sign(sign) => return files::sign(sign, &args.dir, terminal),
        Verb::Combine(combine) => return files::combine(combine, &args.dir, terminal),
        Verb::Show(show) => return files::show(show, &args.dir, terminal),
        _ => {}
    }
    let network = Network::open_as_operator(&args.dir)?;
    fleet::allow_all_open_files()?;
    connected(&network, Options::default(), async |client| {
        let admin = Admin { network: &network, client, began: Instant::now(), timeout: args.timeout, terminal };
        match args.verb {
            Verb::Command(wish) => {
                let state = admin.state().await?;
                let (action, how) = wish.resolve(&names::Names { network: &network, state: &state })?;
                admin.command(action, &how, &state).await
            }
            Verb::Submit(args) => admin.submit(&args).await,
            Verb::ShortMuster(args) => admin.short_muster(&args).await,
            Verb::Decisions(args) => decisions::list(&args, &admin.state().await?, terminal),
            Verb::Settings => decisions::settings(&admin.state().await?, terminal),
            Verb::Watch { access: true } => {
                let state = admin.state().await?;
                if let Err(code) = admin.confirm_rights(&state).await.and_then(|()| admin.confirm_operators(&state)) {
                    return Ok(code);
                }
                let words = "Every validator has the present access keys, roles and operators.";
                terminal.result(serde_json::json!({ "event": "done" }), words);
                Ok(Code::Done)
            }
            Verb::Watch { access: false } => {
                admin.state().await?;
                if admin.follow(None).await.is_none() {
                    return Ok(admin.leave_unfinished("orders are still pending, or governance does not answer"));
                }
                terminal.result(serde_json::json!({ "event": "done" }), "No order is pending.");
                Ok(Code::Done)
            }
            Verb::Sign(_) | Verb::Combine(_) | Verb::Show(_) => unreachable!("those need no network"),
        }
    })?
}

/// A connection to governance.
struct Admin<'a> {
    network: &'a Network,
    client: Client,
    began: Instant,
    timeout: Option<Duration>,
    terminal: &'a Terminal,
}

impl Admin<'_> {
    /// For the next wait.
    fn patience(&self) -> Duration {
        self.timeout.map_or(PATIENCE, |timeout| fresh::time_left(self.began, timeout))
    }

    /// Verified from the genesis, and with all that was decided before now.
    async fn state(&self) -> Result<Governance> {
        let (deadline, decided) = (Instant::now() + self.patience(), self.last_decision());
        loop {
            let state = self.recent_state().await?;
            if state.totals().decisions >= decided {
                return Ok(state);
            }
            ensure!(
                Instant::now() < deadline,
                "no validator of governance has shown decision {decided}, which {} says was made; see `ridgeline status`",
                self.decision_note().display()
            );
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// To a clock that is behind, a lagging validator's state looks recent. So commands leave their decision's number.
    fn decision_note(&self) -> PathBuf {
        self.network.client_folder().join(format!("decided-{:.8}", self.network.genesis().network))
    }

    fn last_decision(&self) -> u64 {
        fs::read_to_string(self.decision_note()).ok().and_then(|text| text.parse().ok()).unwrap_or(0)
    }

    /// A folder that cannot be written to is no reason to fail a command that is decided.
    fn note_decision(&self, number: u64) {
        let highest = number.max(self.last_decision()).to_string();
        let _ =
            fs::create_dir_all(self.network.client_folder()).and_then(|()| fs::write(self.decision_note(), highest));
    }

    async fn recent_state(&self) -> Result<Governance> {
        match fresh::governance(&self.client, self.patience()).await {
            Ok(state) => Ok(state),
            Err(Unknown::Stale | Unknown::WrongClock) => Err(anyhow!(
                "governance has no recent block: it lacks a quorum, or this machine's clock is ahead. Fares do not need \
                 it; see `ridgeline status`"
            )),
            Err(why) => {
                let detail = self.client.last_link_error().await.map(|it| format!(" ({it})")).unwrap_or_default();
                Err(anyhow!("governance does not answer: {why}{detail}. Fares do not need it; see `ridgeline status`"))
            }
        }
    }
}

fn read_keys(files: &[PathBuf]) -> Result<Vec<SecretKey>> {
    files.iter().map(|file| crate::signer_command::key_named(file)).collect()
}
