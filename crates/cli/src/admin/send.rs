//! A command's way: its plan, its signatures, and the last checks before it is sent.

use super::files::Draft;
use super::whereabouts::Whereabouts;
use super::{Admin, files, history, read_keys};
use crate::saving::save_new;
use crate::seconds;
use crate::terminal::Code;
use anyhow::Result;
use futures_util::future::try_join_all;
use governance::{BadCommand, Governance, Refused, Verdict};
use net::LinkError;
use protocol::{Action, Directory, Member, PublicKey, SecretKey, SignedCommand, Zip215};
use serde_json::json;
use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// Of a command that is sent at once: if its fate is unknown, that does not last long.
const PROMPT_EXPIRY: Duration = Duration::from_secs(120);
const DRAFT_EXPIRY: Duration = Duration::from_secs(3600);
/// How long an address is tried, since its validator may have been started just now.
const MAX_START: Duration = Duration::from_secs(30);
const REDIAL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
#[command(next_help_heading = "Signing and sending")]
pub struct How {
    /// Show the plan, and do no more
    #[arg(long)]
    pub(super) dry_run: bool,
    /// Write the command to a new file for the operators to sign, and do not send it
    #[arg(long, value_name = "FILE", conflicts_with = "dry_run")]
    pub(super) draft: Option<PathBuf>,
    /// An operator's key file; may be repeated [default, except for a draft: those in the folder's operators/]
    #[arg(id = "keys", long = "key", value_name = "FILE")]
    keys: Vec<PathBuf>,
    /// For how long the command can be sent [default: 120, and 3600 for a draft]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    expires_in: Option<Duration>,
    /// Return once it is decided, without following the work
    #[arg(long)]
    pub(super) no_wait: bool,
    /// Needed to sign a rescue, or go-on-without: you vouch for what its sentence says
    #[arg(long)]
    vouch: bool,
}

impl How {
    pub(super) fn life(&self) -> Duration {
        self.expires_in.unwrap_or(if self.draft.is_some() { DRAFT_EXPIRY } else { PROMPT_EXPIRY })
    }
}

/// Send a drafted command that enough operators have signed
///
/// It is safe to send it again: governance obeys a command once. Commands are numbered, so if another has been decided
/// since this one was drafted, it must be drafted and signed anew.
#[derive(clap::Args)]
pub struct SubmitArgs {
    /// The command, or several copies of it with different signatures
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    /// Check its signatures and show the plan, and do no more
    #[arg(long)]
    dry_run: bool,
    /// Return once it is decided, without following the work
    #[arg(long)]
    no_wait: bool,
}

impl Admin<'_> {
    pub(super) async fn command(&self, action: Action, how: &How, state: &Governance) -> Result<Code> {
        let state = &self.await_reports(&action, state).await?;
        let planned = self.show_plan(&action, state).await;
        if planned != Code::Done || how.dry_run {
            return self.terminal.delivered(planned);
        }
        let mut signed = SignedCommand::unsigned(state.draft(action, state.time() + how.life()));
        let keys = self.signing_keys(how, |key| state.operators().keys.contains(&key.public()))?;
        files::sign_with(&mut signed, &keys, how.vouch)?;

        if let Some(file) = &how.draft {
            return self.save_draft(signed, file, state.directory());
        }
        if let Err(why) = state.authorize(&signed, state.time(), &Zip215) {
            return Ok(self.refuse(with_advice(why)));
        }
        self.send(signed, how.no_wait).await
    }

    /// Those that are named. Otherwise, unless it is a draft, the wanted ones of the folder's.
    pub(super) fn signing_keys(&self, how: &How, is_wanted: impl Fn(&SecretKey) -> bool) -> Result<Vec<SecretKey>> {
        if how.keys.is_empty() && how.draft.is_none() {
            return Ok(self.network.operator_keys()?.into_iter().filter(is_wanted).collect());
        }
        read_keys(&how.keys)
    }

    pub(super) fn save_draft(&self, signed: SignedCommand, file: &Path, directory: &Directory) -> Result<Code> {
        let draft = Draft { validators: Whereabouts::of_all(&signed.command.action, directory), signed };
        save_new(file, &draft)?;
        Ok(files::present(&draft, file, self.network.dir(), self.terminal))
    }

    pub(super) async fn submit(&self, args: &SubmitArgs) -> Result<Code> {
        let Draft { signed, validators } = files::read(&args.files)?;
        if let Action::ShortMuster { waiting } = &signed.command.action {
            self.learn_seats().await?;
            if args.dry_run
                && let Err(code) = self.judge_leave(&signed).await
            {
                return Ok(code);
            }
            return self.give_leave(&signed, waiting, args.dry_run, args.no_wait).await;
        }
        let state = &match self.state().await {
            Ok(state) => state,
            Err(why) if args.dry_run => return Err(why),
            Err(why) => {
                return Ok(self.leave_unknown(format!("{why:#}"), &args.files, &signed));
            }
        };
        if let Some(decision) = state.decision_on(&signed.command) {
            self.terminal.warn("this command was decided before, and is not sent again");
            return Ok(self.conclude(decision, args.no_wait || args.dry_run, fleet::stop_signal()?).await);
        }
        if let Err(why) = state.authorize(&signed, state.time(), &Zip215) {
            return Ok(self.turn_down(why));
        }
        let listed = Whereabouts::of_all(&signed.command.action, state.directory());
        if let Some(truth) = listed.iter().find(|&truth| validators.iter().any(|it| it.key == truth.key && it != truth))
        {
            return Ok(self.refuse(format!("{truth}, and the file told its signers otherwise. Draft it anew")));
        }
        let state = &self.await_reports(&signed.command.action, state).await?;
        let planned = self.show_plan(&signed.command.action, state).await;
        if planned != Code::Done || args.dry_run {
            return self.terminal.delivered(planned);
        }
        self.send(signed, args.no_wait).await
    }

    /// Governance that has just come back has heard from nobody. Whoever is running reports within a report's life.
    async fn await_reports(&self, action: &Action, state: &Governance) -> Result<Governance> {
        let lacks_reports = |state: &Governance| state.plan(action).is_err_and(|why| silence(&why, state).is_some());
        let life = Duration::from_millis(state.policy().report_life_ms.into());
        let (mut state, deadline) = (state.clone(), Instant::now() + life.min(self.patience()));
        while lacks_reports(&state) && Instant::now() < deadline {
            state = self.state().await?;
        }
        Ok(state)
    }

    async fn show_plan(&self, action: &Action, state: &Governance) -> Code {
        let of_history = match history::judge(action, self.network.genesis(), state) {
            Ok(warning) => warning.map(String::from),
            Err(why) => return self.refuse(why),
        };
        let plan = match state.plan(action) {
            Ok(plan) => plan,
            Err(why) => return self.refuse(silence(&why, state).unwrap_or_else(|| why.to_string())),
        };
        let of_builds = match self.judge_builds(action, state.directory()).await {
            Ok(warnings) => warnings,
            Err(why) => return self.refuse(why),
        };
        let acts: Vec<_> = plan.acts.iter().map(ToString::to_string).collect();
        let warnings: Vec<_> =
            plan.warnings.iter().map(ToString::to_string).chain(of_history).chain(of_builds).collect();
        let validators = Vec::from_iter(Whereabouts::of_all(action, state.directory()).iter().map(ToString::to_string));
        let mut lines = vec![format!("Command: {action}.")];
        lines.extend(validators.iter().map(|it| format!("  {it}")).chain(["Plan:".into()]));
        lines.extend(acts.iter().map(|act| format!("  {act}")));
        lines.extend(warnings.iter().map(|warning| format!("Mind: {warning}.")));
        let json = json!({ "event": "plan", "says": action.to_string(), "validators": validators, "acts": acts, "warnings": warnings });
        self.terminal.result(json, lines.join("\n"));
        Code::Done
    }

    pub(super) fn refuse(&self, why: impl Display) -> Code {
        self.terminal.result(json!({ "event": "refused", "reason": why.to_string() }), format!("refused: {why}."));
        Code::Refused
    }

    /// A refusal says that nothing changed, which nobody can say of a command whose decision is forgotten.
    pub(super) fn turn_down(&self, why: BadCommand) -> Code {
        if why != BadCommand::Forgotten {
            return self.refuse(why);
        }
        self.terminal.result(json!({ "event": "unknown", "reason": why.to_string() }), format!("unknown: {why}."));
        Code::Unknown
    }

    /// Governance cannot dial, and enough seats at wrong addresses would put it beyond every later command.
    async fn try_addresses(&self, action: &Action) -> Result<(), String> {
        let members = match action.clone() {
            Action::SetEndpoint { validator, endpoint } => vec![Member { key: validator, endpoint }],
            Action::AddStandby { member, .. } => vec![member],
            Action::AddStandbys { standbys } => standbys.into_iter().map(|(member, _)| member).collect(),
            _ => Vec::new(),
        };
        try_join_all(members.into_iter().map(|member| self.try_address(member))).await.map(drop)
    }

    async fn try_address(&self, member: Member) -> Result<(), String> {
        let (stranger, network) = (node::key_file::generate(), self.network.genesis().network);
        let mut why = LinkError::TimedOut;
        let tries = async {
            while let Err(error) = net::probe(&stranger, network, &member).await {
                why = error;
                tokio::time::sleep(REDIAL_INTERVAL).await;
            }
        };
        let answered = tokio::time::timeout(self.patience().min(MAX_START), tries).await;
        answered
            .map_err(|_| format!("that validator does not answer at {} ({why}). Start it there first", member.endpoint))
    }

    async fn send(&self, signed: SignedCommand, no_wait: bool) -> Result<Code> {
        if signed.command.action == (Action::RevokeAccess { key: self.network.access_key()?.public() }) {
            return Ok(
                self.refuse("it revokes the key with which this command connects. Send it from a folder with another")
            );
        }
        match self.try_addresses(&signed.command.action).await {
            Ok(()) => self.have_decided(signed, no_wait).await,
            Err(why) => Ok(self.refuse(why)),
        }
    }
}

/// Of a command that was signed here and now.
fn with_advice(why: BadCommand) -> String {
    match why {
        BadCommand::UnderSigned { .. } | BadCommand::Stranger(_) => {
            format!("{why}. Name their keys with --key, or collect signatures with --draft")
        }
        _ => why.to_string(),
    }
}

/// The refusal in other words, if it may be only because somebody has not reported.
fn silence(why: &Refused, state: &Governance) -> Option<String> {
    let directory = state.directory();
    let is_silent = |key: &PublicKey| directory.assignment(key).is_none() && state.report(key).is_none();
    let silent: Vec<_> = directory.standbys.iter().map(|it| it.key).filter(is_silent).collect();
    let is_unheard = |shard| state.verdict(shard).is_some_and(|(verdict, _)| verdict == Verdict::Unheard);
    match *why {
        Refused::TooFewSpares { needed, spare } if spare as usize + silent.len() >= needed as usize => Some(format!(
            "it takes {needed} standbys that are free and reporting; {spare} are, and {} more are listed but silent. \
             See `ridgeline status --standbys`, and start them or mend their links",
            silent.len()
        )),
        Refused::NotSpare(key) if silent.contains(&key) => {
            Some(format!("the standby {key} is silent; start it, or mend its links"))
        }
        Refused::Unfit(shard) if is_unheard(shard) => Some(why.to_string()),
        Refused::NoRecipient if directory.shards().any(is_unheard) => {
            Some("no other shard is serving and reports that it is healthy; see `ridgeline status`".into())
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_are_asked_for_only_if_they_would_help() {
        assert!(with_advice(BadCommand::UnderSigned { signed: 1, needed: 2 }).contains("--key"));
        assert!(!with_advice(BadCommand::ExpiryClosed { until: protocol::Time(0) }).contains("--key"));
    }
}
