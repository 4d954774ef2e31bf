//! Kills leaders, and brings them back. Only the supervisor's own children can be hit.

use crate::terminal::Terminal;
use anyhow::{Context, Result, ensure};
use client::{Client, ReadToken, Subject};
use fleet::{Supervisor, ValidatorId};
use protocol::ShardId;
use serde_json::json;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// Long enough for governance to give the seat to a standby, if it has one and `dead_after_ms` is 10,000.
const DEAD_FOR: Duration = Duration::from_secs(25);
const PATIENCE: Duration = Duration::from_secs(10);

pub struct Mishaps<'a> {
    supervisor: &'a Supervisor,
    client: Client,
    terminal: &'a Terminal,
    kills: usize,
    dead: VecDeque<(ValidatorId, Instant)>,
}

impl<'a> Mishaps<'a> {
    pub fn new(supervisor: &'a Supervisor, client: Client, terminal: &'a Terminal) -> Self {
        Self { supervisor, client, terminal, kills: 0, dead: VecDeque::new() }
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
        self.dead.push_back((id, Instant::now()));
        self.terminal.result(
            json!({ "event": "killed", "shard": shard, "seat": seat, "validator": id.to_string() }),
            format!("Killed the leader of shard {shard}, in seat {seat} (SIGKILL to process {pid})."),
        );
        Ok(shard)
    }

    /// Restarts the dead when their time is up, and reports those who have stopped by themselves.
    pub fn tend(&mut self) {
        let say = |event, id: ValidatorId, text| {
            self.terminal.result(json!({ "event": event, "validator": id.to_string() }), format!("{id} {text}"));
        };
        while let Some((id, _)) = self.dead.pop_front_if(|(_, at)| at.elapsed() >= DEAD_FOR) {
            match self.supervisor.start(id) {
                Ok(()) => say("started", id, "is started again from its folder."),
                Err(why) => self.terminal.warn(format!("{why:#}")),
            }
        }
        self.supervisor.exits().iter().for_each(|exit| self.terminal.warn(exit));
        for id in self.supervisor.retirements() {
            say("retired", id, "has learnt that a standby took its seat, and has retired.");
        }
    }
}
