//! `ridgeline roll`.

mod hosts;

use crate::connection::runtime;
use crate::terminal::{Code, Terminal};
use crate::{NetworkDir, seconds};
use anyhow::{Context, Result, bail, ensure};
use client::{Client, Options, fresh};
use fleet::Network;
use governance::Governance;
use hosts::{Hosts, Turn, host_and_port};
use protocol::wire::Status;
use protocol::{BuildId, Directory, Height, Member, Process, PublicKey, Seat, ShardId, Time};
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};
use std::{io, thread};
use tokio::runtime::Handle;

const LOOK_INTERVAL: Duration = Duration::from_millis(50);
const DIRECTORY_INTERVAL: Duration = Duration::from_secs(1);
const STATUS_PATIENCE: Duration = Duration::from_secs(1);

const EXAMPLES: &str = r#"Examples:
  ridgeline roll --restart 'ssh $HOST systemctl restart ridgeline-validator@$NAME'
  ridgeline roll --restart 'kubectl -n tollway delete pod $NAME-0' --at-once 8
  ridgeline roll --restart '…' --build 675de23d143901ef              an upgrade to the build that `--version` shows
  ridgeline roll --dry-run --shard 3                                 shows the order, and restarts nothing"#;

/// Restart every validator, one of a shard at a time, and only while all seven of that shard take part
///
/// The standbys go first, so that a build which does not start costs no seat. Each shard's leader goes last, so that the
/// shard changes its leader once. A restart counts only once the validator answers from a new process. It stops at the first
/// command that fails or restarts nothing, and at the first validator that does not come back.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    network: NetworkDir,
    /// A shell command that restarts one validator. It is given $HOST, $PORT and $KEY, and $NAME if the genesis or this
    /// folder has the validator
    #[arg(long, value_name = "COMMAND", required_unless_present = "dry_run")]
    restart: Option<String>,
    /// Skip the validators that run this build, and stop if a restarted one comes back with any other
    #[arg(long, value_name = "ID", value_parser = known_build)]
    build: Option<BuildId>,
    /// Only show who would be restarted, in order
    #[arg(long)]
    dry_run: bool,
    /// Only this shard, and no standby: a number, or `gov`. May be repeated
    #[arg(long)]
    shard: Vec<ShardId>,
    /// How many shards to work on side by side. A host still restarts only one validator at a time, or one in 32
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    at_once: u16,
    /// How long to wait for the command to end, for a validator to come back, and for a shard to be whole
    #[arg(long, value_name = "SECONDS", default_value = "120", value_parser = seconds)]
    timeout: Duration,
}

fn known_build(text: &str) -> Result<BuildId, String> {
    let build = text.parse().ok().filter(|&build| build != BuildId::UNKNOWN);
    build.ok_or_else(|| "expected the 16 digits after `build` in `ridgeline --version`, and not all zeros".into())
}

/// Where a validator says which process it runs in.
#[derive(Clone, Copy)]
enum Place {
    /// In its status.
    Seat(ShardId),
    /// In its reports to governance.
    Standby,
}

#[derive(Default)]
struct Tally {
    visited: BTreeSet<PublicKey>,
    /// By the build that they came back with.
    restarted: BTreeMap<BuildId, usize>,
    /// They ran the wanted build already.
    skipped: usize,
    /// The endpoints for which the command was run, and of which no restart was seen.
    unconfirmed: Vec<String>,
}

struct Roll<'a> {
    args: &'a Args,
    network: &'a Network,
    terminal: &'a Terminal,
    client: Client,
    runtime: Handle,
    tally: Mutex<Tally>,
    has_failed: AtomicBool,
    hosts: Hosts,
}

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    let network = Network::open_as_operator(&args.network.dir)?;
    fleet::allow_all_open_files()?;
    let runtime = runtime()?;
    let (stop, stopped) = tokio::sync::oneshot::channel::<()>();
    let connector = network.connector()?;
    let client = runtime.block_on(async { connector.connect(Options::default()) });
    let (tally, has_failed, hosts) = Default::default();
    let roll = Roll {
        args: &args,
        network: &network,
        terminal,
        client,
        runtime: runtime.handle().clone(),
        tally,
        has_failed,
        hosts,
    };
    thread::spawn(move || runtime.block_on(stopped));

    let began = Instant::now();
    roll.all()?;
    drop(stop);
    let (Tally { restarted, skipped, unconfirmed, .. }, seconds) = (&*roll.tally(), began.elapsed().as_secs_f64());
    let count: usize = restarted.values().sum();
    let mut lines = vec![format!("Restarted {count} validators in {seconds:.1} s.")];
    lines.extend(restarted.iter().map(|(build, count)| format!("  {count} came back with build {build}")));
    lines.extend((*skipped > 0).then(|| format!("  {skipped} more ran the wanted build already")));
    lines.extend(unconfirmed.iter().map(|endpoint| format!("  not seen to restart: {endpoint}")));
    let json = json!({
        "event": if unconfirmed.is_empty() { "done" } else { "unknown" },
        "restarted": count,
        "builds": restarted,
        "skipped": skipped,
        "unconfirmed": unconfirmed,
        "seconds": seconds,
    });
    terminal.result(json, lines.join("\n"));
    Ok(if unconfirmed.is_empty() { Code::Done } else { Code::Unknown })
}

impl Roll<'_> {
    fn all(&self) -> Result<()> {
        let state = self.governance()?;
        if !state.policy().paused {
            let grace_s = state.policy().dead_after_ms / 1000;
            self.terminal
                .warn(format!("governance replaces whoever is away for {grace_s} s, unless `ridgeline admin pause`d"));
        }
        let sitting: Vec<_> = state.directory().sitting().map(|committee| committee.shard()).collect();
        if let Some(shard) = self.args.shard.iter().find(|shard| !sitting.contains(shard)) {
            bail!("there is no shard {shard}, or it is retired: `ridgeline status` lists the shards");
        }
        // Shards may be added, and seats change hands, while it is at others.
        let mut directory = Directory::clone(state.directory());
        loop {
            let standbys = directory.standbys.iter().filter(|it| self.args.shard.is_empty() && self.is_due(it));
            let is_chosen = |shard| self.args.shard.is_empty() || self.args.shard.contains(&shard);
            let due =
                directory.sitting().filter(|it| is_chosen(it.shard()) && it.members.iter().any(|it| self.is_due(it)));
            let (standbys, shards) = (Vec::from_iter(standbys), Vec::from_iter(due.map(|it| it.shard())));
            if standbys.is_empty() && shards.is_empty() {
                return Ok(());
            }
            for standby in standbys {
                // One that has been given a seat meanwhile goes with its shard.
                let state = self.governance()?;
                if state.directory().standbys.contains(standby) {
                    let before = state.report(&standby.key).map(|health| health.process);
                    self.restart(standby, Place::Standby, before, "a standby")?;
                }
            }
            self.shards(shards)?;
            directory = Directory::clone(self.governance()?.directory());
        }
    }

    fn is_due(&self, member: &Member) -> bool {
        !self.tally().visited.contains(&member.key)
    }

    fn shards(&self, shards: Vec<ShardId>) -> Result<()> {
        let left = Mutex::new(shards.into_iter());
        let next = || left.lock().expect("taking a shard does not panic").next();
        let work = || {
            let done = std::iter::from_fn(next).try_for_each(|shard| self.shard(shard));
            done.inspect_err(|_| self.has_failed.store(true, Relaxed))
        };
        thread::scope(|scope| {
            let workers: Vec<_> = (0..self.args.at_once).map(|_| scope.spawn(work)).collect();
            workers.into_iter().try_for_each(|worker| worker.join().expect("a worker does not panic"))
        })
    }

    fn governance(&self) -> Result<Governance> {
        let state = self.runtime.block_on(fresh::governance(&self.client, self.args.timeout));
        state.context("governance does not say who sits where; see `ridgeline status`")
    }

    fn tally(&self) -> MutexGuard<'_, Tally> {
        self.tally.lock().expect("counting does not panic")
    }

    /// Seats and leaders are looked up anew at each step, since either may change meanwhile.
    fn shard(&self, shard: ShardId) -> Result<()> {
        let mut turn = None::<Turn>;
        while !self.has_failed.load(Relaxed) {
            let (members, leader) = self.wait_until_whole(shard)?;
            // The next leader first, so that it has long been back when its turn comes.
            let mut seats = leader.after(1).round();
            let Some(seat) = seats.find(|seat| self.is_due(&members[seat.index()].0)) else { break };
            let (member, process) = &members[seat.index()];
            turn.take_if(|turn| !turn.covers(member));
            if turn.is_none() {
                let directory = self.runtime.block_on(self.client.directory())?;
                let (taken, has_waited) = self.hosts.take_turn(member, directory.validators());
                turn = Some(taken);
                // The shard may no longer be whole.
                if has_waited {
                    continue;
                }
            }
            if !self.has_failed.load(Relaxed) {
                let role = if seat == leader { "the leader" } else { "a follower" };
                self.restart(
                    member,
                    Place::Seat(shard),
                    Some(*process),
                    &format!("seat {seat} of shard {shard}, {role}"),
                )?;
                turn = None;
            }
        }
        Ok(())
    }

    /// All seven take part under one leader, and each has a final block that none of them had when the wait began.
    fn wait_until_whole(&self, shard: ShardId) -> Result<(Vec<(Member, Process)>, Seat)> {
        let (began, mut height) = (Instant::now(), None::<Height>);
        let (mut directory, mut looked_up) = (self.directory()?, began);
        loop {
            if looked_up.elapsed() > DIRECTORY_INTERVAL {
                (directory, looked_up) = (self.directory()?, Instant::now());
            }
            let statuses =
                self.runtime.block_on(self.client.statuses(Seat::all().map(|seat| (shard, seat)), STATUS_PATIENCE));
            let leadership = statuses.iter().flatten().map(|status| status.leadership).max();
            height = height.or(statuses.iter().flatten().map(|status| status.final_height).max());
            let committee = directory.committee(shard).with_context(|| format!("shard {shard} is gone"))?;
            let is_in_step = |seat: Seat| {
                let is_current = |it: &Status| Some(it.leadership) == leadership && Some(it.final_height) > height;
                let status = statuses[seat.index()].as_ref();
                status.is_some_and(|it| it.key == committee.key(seat) && it.is_ready() && is_current(it))
            };
            let missing: Vec<_> = Seat::all().filter(|&seat| !is_in_step(seat)).map(|seat| seat.to_string()).collect();
            if let Some(leadership) = leadership.filter(|_| missing.is_empty()) {
                let processes = statuses.iter().flatten().map(|status| status.process);
                return Ok((committee.members.iter().cloned().zip(processes).collect(), leadership.leader));
            }
            let is_late = began.elapsed() >= self.args.timeout;
            if is_late && shard != ShardId::GOVERNANCE && directory.placement.count_of(shard) == 0 {
                self.terminal.warn(crate::orders::way_past_empty_shard(shard));
            }
            ensure!(
                !is_late,
                "shard {shard} is not whole (seat {}), so nobody else is restarted. See `ridgeline status --shard {shard}`",
                missing.join(", ")
            );
            thread::sleep(LOOK_INTERVAL);
        }
    }

    /// The latest that it can come by.
    fn directory(&self) -> Result<Arc<Directory>> {
        let _ = self.runtime.block_on(self.client.governance(STATUS_PATIENCE));
        Ok(self.runtime.block_on(self.client.directory())?)
    }

    /// `before` is none for a standby that does not report. It may be down for good, so nothing waits for it.
    fn restart(&self, member: &Member, place: Place, before: Option<Process>, role: &str) -> Result<()> {
        let Member { key, endpoint } = member;
        self.tally().visited.insert(*key);
        if before.is_some_and(|before| Some(before.build) == self.args.build) {
            self.tally().skipped += 1;
            return Ok(());
        }
        let name = self.network.find(key).map(|id| id.to_string());
        let announce = |event: &str, words: &str| {
            let json = json!({ "event": event, "validator": name, "key": key, "endpoint": endpoint, "role": role });
            self.terminal.result(json, format!("{words} {endpoint}: {role}"));
        };
        let Some(command) = self.args.restart.as_deref().filter(|_| !self.args.dry_run) else {
            announce("would-restart", "Would restart");
            return Ok(());
        };
        announce("restarting", "Restarting");
        run_command(command, member, name.as_deref(), self.args.timeout)?;

        let after = before.map(|before| self.wait_for_new_process(member, place, before)).transpose()?;
        let Some(Process { build, .. }) = after else {
            self.terminal.warn(format!("{endpoint} was silent before, so no restart was seen"));
            self.tally().unconfirmed.push(endpoint.clone());
            return Ok(());
        };
        if let Some(wanted) = self.args.build.filter(|&wanted| wanted != build) {
            bail!(
                "{endpoint} came back with build {build}, not {wanted}, so nobody else is restarted. Install the program there"
            );
        }
        *self.tally().restarted.entry(build).or_default() += 1;
        Ok(())
    }

    fn wait_for_new_process(&self, member: &Member, place: Place, before: Process) -> Result<Process> {
        let (Member { key, endpoint }, began) = (member, Instant::now());
        let (mut directory, mut looked_up) = (self.runtime.block_on(self.client.directory())?, began);
        let (began_at, mut is_unchanged) = (Time::from(SystemTime::now()), false);
        while began.elapsed() < self.args.timeout {
            if looked_up.elapsed() > DIRECTORY_INTERVAL {
                (directory, looked_up) = (self.directory()?, Instant::now());
            }
            ensure!(
                directory.validators().any(|listed| listed.key == *key),
                "{endpoint} was replaced before it came back, so nobody else is restarted. See its log"
            );
            let seen = match place {
                Place::Seat(shard) => directory.seat_of(key).and_then(|(_, seat)| {
                    let status = self.runtime.block_on(self.client.status(shard, seat, STATUS_PATIENCE)).ok()?;
                    (status.key == *key).then_some(status.process)
                }),
                Place::Standby => {
                    let governed = self.runtime.block_on(self.client.governance(STATUS_PATIENCE)).ok();
                    let report = governed.as_ref().and_then(|governed| governed.state.report(key));
                    // What the old process said before the command ended is no sign that it still runs.
                    report.filter(|it| it.process.id != before.id || it.time > began_at).map(|it| it.process)
                }
            };
            if let Some(seen) = seen.filter(|seen| seen.id != before.id) {
                return Ok(seen);
            }
            is_unchanged = seen.is_some();
            thread::sleep(LOOK_INTERVAL);
        }
        ensure!(
            !is_unchanged,
            "the command succeeded, but {endpoint} was not restarted: it last answered from the same process as before. \
             Nobody else is restarted. Check that --restart names the right host and unit"
        );
        bail!("{endpoint} is not back, so nobody else is restarted. See its log")
    }
}

fn run_command(line: &str, member: &Member, name: Option<&str>, patience: Duration) -> Result<()> {
    let (Member { key, endpoint }, (host, port)) = (member, host_and_port(member));
    let mut command = Command::new("/bin/sh");
    command.args(["-c", line]).stdin(Stdio::null()).stdout(io::stderr());
    command.envs([("HOST", host), ("PORT", port), ("KEY", &key.to_string()), ("NAME", name.unwrap_or_default())]);
    let (mut shell, began) = (command.spawn().context("cannot run /bin/sh")?, Instant::now());
    let status = loop {
        if let Some(status) = shell.try_wait()? {
            break status;
        }
        if began.elapsed() > patience {
            // Not waited for: a process that hangs on a dead disk does not end even so.
            let _ = shell.kill();
            bail!(
                "the command for {endpoint} has not ended within --timeout, so nobody else is restarted. Its shell is \
                 killed, but what that has started may still restart the validator"
            );
        }
        thread::sleep(LOOK_INTERVAL);
    };
    ensure!(status.success(), "the command for {endpoint} has failed ({status}), so nobody else is restarted");
    Ok(())
}
