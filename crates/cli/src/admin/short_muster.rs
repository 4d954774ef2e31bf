//! R8: `ridgeline admin short-muster`. It goes straight to the validators that wait, so it needs no governance.

use super::send::How;
use super::{Admin, files};
use crate::terminal::Code;
use anyhow::Result;
use client::{Question, Unknown};
use futures_util::future::join_all;
use protocol::wire::{Refusal, Status};
use protocol::{
    Action, Command, Directory, Invalid, ProcessId, QUORUM, Seat, ShardId, SignedCommand, Time, Verifier, Zip215,
};
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

/// Long enough for the client to give up on a recent state, and fetch the directory of governance's last block.
const DIRECTORY_PATIENCE: Duration = Duration::from_secs(3);
const ANSWER_PATIENCE: Duration = Duration::from_secs(2);
/// Without --timeout. Peers and archives that are silent get 10 s, and it may take two musters.
const RESUME_PATIENCE: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Let shards that wait after a reboot go on without the validators that have not come back
///
/// One command serves the whole network. It needs no working governance, and stops no validator. Each shard needs five
/// running, and leaves out only those that have been silent for 10 s. It holds for the validators that are waiting now, and
/// for no later wait.
///
/// With intact disks it loses nothing. If disks were put back from copies, and the silent validators hold the newest, the
/// last fares that no other shard or archive has seen may be lost. Then bring those validators back instead.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  ridgeline admin short-muster\n  ridgeline admin short-muster --draft muster.json")]
pub struct Args {
    /// Only these shards: a number, or `gov`; may be repeated [default: all that wait]
    #[arg(long = "shard", value_name = "SHARD")]
    shards: Vec<ShardId>,
    #[command(flatten)]
    how: How,
}

impl Admin<'_> {
    pub(super) async fn short_muster(&self, Args { shards, how }: &Args) -> Result<Code> {
        let directory = self.learn_seats().await?;
        if let Some(shard) = shards.iter().find(|&&shard| directory.shards().all(|listed| listed != shard)) {
            return Ok(self.refuse(format!("there is no shard {shard}, or it is retired")));
        }
        let chosen = directory.shards().filter(|shard| shards.is_empty() || shards.contains(shard));
        let statuses = self.statuses(&chosen.collect()).await;
        let waiting = statuses.iter().filter(|(.., status)| status.is_mustering());
        let waiting = Vec::from_iter(waiting.map(|(shard, seat, status)| (*shard, *seat, status.process.id)));
        if waiting.is_empty() {
            return Ok(self.refuse("no validator that answers is waiting after a reboot; see `ridgeline status`"));
        }

        let (network, expiry) = (self.network.genesis().network, Time::from(SystemTime::now()) + how.life());
        let action = Action::ShortMuster { waiting: waiting.clone() };
        let mut signed = SignedCommand::unsigned(Command { network, sequence: 0, expiry, action });
        if !how.dry_run {
            files::sign_with(&mut signed, &self.signing_keys(how, |_| true)?, false)?;
        }
        match &how.draft {
            Some(file) => self.save_draft(signed, file, &directory),
            None => self.give_leave(&signed, &waiting, how.dry_run, how.no_wait).await,
        }
    }

    /// Asking for governance's state teaches the client the directory, even if no recent state comes.
    pub(super) async fn learn_seats(&self) -> Result<Arc<Directory>> {
        let _ = self.client.governance(DIRECTORY_PATIENCE.min(self.patience())).await;
        Ok(self.client.directory().await?)
    }

    /// For a dry run: what validators would say of its signatures and its expiry.
    pub(super) async fn judge_leave(&self, signed: &SignedCommand) -> Result<(), Code> {
        let state = self.client.governance(DIRECTORY_PATIENCE.min(self.patience())).await.ok();
        let genesis = self.network.genesis();
        let operators = state.as_ref().map_or(&genesis.constitution.operators, |it| it.state.operators());
        let mut checks = signed.checks().map_err(|why| self.refuse(why))?;
        let signers = checks.len();
        checks.retain(|check| operators.keys.contains(&check.key));
        Zip215.require(&checks).map_err(|why| self.refuse(why))?;
        if signed.command.network != genesis.network || Time::from(SystemTime::now()) > signed.command.expiry {
            Err(self.refuse("the command has expired, or is for another network. Draft it anew"))
        } else if checks.len() >= operators.threshold as usize {
            Ok(())
        } else if state.is_some() || signers == 0 {
            Err(self.refuse(format!("too few operators have signed: {} of {}", checks.len(), operators.threshold)))
        } else {
            let why =
                "too few operators of the genesis have signed, and governance does not say whether they have changed";
            self.terminal.result(json!({ "event": "unknown", "reason": why }), format!("unknown: {why}."));
            Err(Code::Unknown)
        }
    }

    pub(super) async fn give_leave(
        &self,
        signed: &SignedCommand,
        waiting: &[(ShardId, Seat, ProcessId)],
        dry_run: bool,
        no_wait: bool,
    ) -> Result<Code> {
        let says = signed.command.action.to_string();
        let plan = json!({ "event": "plan", "says": says, "acts": [], "warnings": [] });
        self.terminal.result(plan, format!("Command: {says}."));
        if dry_run {
            return Ok(Code::Done);
        }
        let tell = async |&(shard, seat, _): &(ShardId, Seat, ProcessId)| {
            let question = Question::ShortMuster(Box::new(signed.clone()));
            let why = self.client.ask(shard, seat, question, ANSWER_PATIENCE).await.err()?;
            Some((explain(why), format!("{shard}/{seat}")))
        };
        let mut refusals = BTreeMap::<_, Vec<_>>::new();
        for (why, name) in join_all(waiting.iter().map(tell)).await.into_iter().flatten() {
            refusals.entry(why).or_default().push(name);
        }
        let taken = waiting.len() - refusals.values().map(Vec::len).sum::<usize>();
        if taken == 0 {
            return Ok(
                self.refuse(format!("no validator took it: {}", Vec::from_iter(refusals.into_keys()).join("; ")))
            );
        }
        refusals
            .iter()
            .for_each(|(why, names)| self.terminal.warn(format!("{} did not take it: {why}", names.join(", "))));
        self.terminal
            .result(json!({ "event": "allowed", "validators": taken }), format!("{taken} validators took it."));
        Ok(if no_wait { Code::Done } else { self.await_quorums(waiting.iter().map(|it| it.0).collect()).await })
    }

    async fn await_quorums(&self, mut shards: BTreeSet<ShardId>) -> Code {
        let (began, patience) = (Instant::now(), self.timeout.map_or(RESUME_PATIENCE, |_| self.patience()));
        loop {
            let statuses = self.statuses(&shards).await;
            shards.retain(|&shard| statuses.iter().filter(|it| it.0 == shard && it.2.takes_part()).count() < QUORUM);
            if shards.is_empty() {
                let seconds = began.elapsed().as_secs_f64();
                let words = format!("Each of those shards has a quorum again, after {seconds:.1} s.");
                self.terminal.result(json!({ "event": "done", "seconds": seconds }), words);
                return Code::Done;
            }
            if began.elapsed() >= patience {
                let words = format!("Still waiting: {:?}. `ridgeline status` says for what.", Vec::from_iter(&shards));
                self.terminal.result(json!({ "event": "waiting", "shards": shards }), words);
                return Code::Unwell;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Of those that answer.
    async fn statuses(&self, shards: &BTreeSet<ShardId>) -> Vec<(ShardId, Seat, Status)> {
        let seats = || shards.iter().flat_map(|&shard| Seat::all().map(move |seat| (shard, seat)));
        let statuses = self.client.statuses(seats(), ANSWER_PATIENCE).await;
        seats().zip(statuses).filter_map(|((shard, seat), status)| Some((shard, seat, status?))).collect()
    }
}

fn explain(why: Unknown) -> String {
    match why {
        Unknown::Refused(Refusal::Gone) => "the command has expired, by the validator's clock. Give it anew".into(),
        Unknown::Refused(Refusal::Invalid(Invalid::WrongSubject)) => {
            "the command was made for an earlier wait. Give it anew".into()
        }
        Unknown::Refused(Refusal::Invalid(Invalid::NoQuorum)) => {
            "too few operators have signed. Name their keys with --key, or collect signatures with --draft. Before \
             `ridgeline admin upgrade`, a ledger shard knows only the operators of the genesis"
                .into()
        }
        Unknown::TooLarge => "too many wait for one command. Give it for some shards at a time, with --shard".into(),
        _ => why.to_string(),
    }
}
