//! Kills and pauses validators, and brings them back. Only the supervisor's own children can be hit.

use super::buttons::{Button, Press};
use crate::terminal::Terminal;
use anyhow::{Context, Result, ensure};
use client::{Client, ReadToken, Subject};
use fleet::{Supervisor, ValidatorId};
use protocol::ShardId;
use serde_json::{Value, json};
use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant, SystemTime};

/// Long enough for governance to give the seat to a standby, if it has one and `dead_after_ms` is 10,000.
const DOWN_FOR: Duration = Duration::from_secs(25);
const PATIENCE: Duration = Duration::from_secs(10);
const EVENTS_KEPT: usize = 100;

pub struct Mishaps<'a> {
    supervisor: &'a Supervisor,
    client: Client,
    terminal: &'a Terminal,
    kills: usize,
    /// Since when. Those that still have a process are paused, and the others dead.
    down: BTreeMap<ValidatorId, Instant>,
    events: VecDeque<Value>,
}

impl<'a> Mishaps<'a> {
    pub fn new(supervisor: &'a Supervisor, client: Client, terminal: &'a Terminal) -> Self {
        Self { supervisor, client, terminal, kills: 0, down: BTreeMap::new(), events: VecDeque::new() }
    }

    /// Of `shard`, or else of each ledger shard in turn. Returns which it was.
    pub async fn kill_leader(&mut self, shard: Option<ShardId>) -> Result<ShardId> {
        let shards: Vec<_> = self.client.directory().await?.shards().collect();
        let shard = shard.unwrap_or(shards[1 + self.kills % (shards.len() - 1)]);
        ensure!(shards.contains(&shard), "there is no shard {shard}");
        // A proven header tells the client who leads, and who sits there now.
        let mut token = ReadToken::default();
        self.client.read(Subject::Counts(shard), &mut token, PATIENCE).await.context("no leader can be found")?;
        let seat = self.client.leader(shard).await.context("no leader can be found")?;
        let committees = self.client.committees().await?;
        let key = committees.lineage(shard).context("no leader can be found")?.latest().key(seat);
        let id = self.supervisor.network().find(&key).context("its leader was not started by this demo")?;

        let pid = self.supervisor.pid(id).with_context(|| format!("{id} is dead already, and nobody leads yet"))?;
        self.supervisor.kill(id)?;
        self.kills += 1;
        self.down.insert(id, Instant::now());
        self.record(
            json!({ "event": "killed", "shard": shard, "seat": seat, "validator": id.to_string() }),
            format!("Killed the leader of shard {shard}, in seat {seat} (SIGKILL to process {pid})."),
        );
        Ok(shard)
    }

    /// Does what was pressed, if anything. Returns the state of each validator's process, and what was done of late.
    pub fn answer(&mut self, press: Option<Press>) -> Result<Value> {
        let network = self.supervisor.network();
        if let Some(Press { validator, button }) = press {
            self.press(network.find(&validator).context("that validator was not started by this demo")?, button)?;
        }
        let state = |id| match self.supervisor.pid(id) {
            None => "dead",
            Some(_) if self.down.contains_key(&id) => "paused",
            Some(_) => "running",
        };
        let processes = network.validators().into_iter().map(|id| (network.member(id).key.to_string(), state(id)));
        Ok(json!({ "processes": BTreeMap::from_iter(processes), "events": self.events }))
    }

    fn press(&mut self, id: ValidatorId, button: Button) -> Result<()> {
        let supervisor = self.supervisor;
        ensure!(supervisor.network().can_run(id), "{id} has retired");
        let (event, done) = match button {
            Button::Kill => ("killed", supervisor.kill(id)),
            Button::Pause => ("paused", supervisor.pause(id)),
            Button::Resume => ("resumed", supervisor.resume(id)),
            Button::Restart if supervisor.pid(id).is_none() => ("started", supervisor.start(id)),
            Button::Restart => ("restarted", supervisor.kill(id).and_then(|()| supervisor.start(id))),
        };
        done?;
        match button {
            Button::Kill | Button::Pause => self.down.insert(id, Instant::now()),
            Button::Resume | Button::Restart => self.down.remove(&id),
        };
        let text = format!("The validator at {} was {event}.", supervisor.network().member(id).endpoint);
        self.record(json!({ "event": event, "validator": id.to_string() }), text);
        Ok(())
    }

    fn record(&mut self, json: Value, text: String) {
        self.terminal.result(json, &text);
        let time = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
        self.events.push_front(json!({ "time": time, "text": text }));
        self.events.truncate(EVENTS_KEPT);
    }

    /// Brings back those whose time is up, and reports those who have stopped by themselves.
    pub fn tend(&mut self) {
        for (id, _) in Vec::from_iter(self.down.extract_if(.., |_, since| since.elapsed() >= DOWN_FOR)) {
            let button = if self.supervisor.pid(id).is_some() { Button::Resume } else { Button::Restart };
            if let Err(why) = self.press(id, button) {
                self.terminal.warn(format!("{why:#}"));
            }
        }
        self.supervisor.exits().iter().for_each(|exit| self.terminal.warn(exit));
        for id in self.supervisor.retirements() {
            let text = format!("{id} has learnt that a standby took its seat, and has retired.");
            self.terminal.result(json!({ "event": "retired", "validator": id.to_string() }), text);
        }
    }
}
