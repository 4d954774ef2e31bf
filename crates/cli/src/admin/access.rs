//! V4, R8: a command that may take a right away is done only once every validator has it in a final block.

use super::Admin;
use crate::terminal::Code;
use client::Question;
use futures_util::future::join_all;
use governance::{Cause, Decision, Governance};
use protocol::wire::Reply;
use protocol::{Action, Reading, Rules, Seat, ShardId, WEAK_QUORUM};
use serde_json::json;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

const ANSWER_PATIENCE: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
enum Doubt {
    Silent,
    Behind,
    Retired,
}

impl Doubt {
    fn words(self) -> &'static str {
        match self {
            Self::Silent => "not answering",
            Self::Behind => "behind, or in a shard that has not heard",
            Self::Retired => "retired and waiting for the archives",
        }
    }
}

pub(super) fn may_take_rights(decision: &Decision) -> bool {
    matches!(&decision.cause, Cause::Command { command, .. }
        if matches!(command.action, Action::SetRoles { .. } | Action::RevokeAccess { .. } | Action::SetOperators { .. }))
}

impl Admin<'_> {
    /// Waits until every seat has all that governance had sent by `state`. Otherwise it says which may not, and fails.
    pub(super) async fn confirm_rights(&self, state: &Governance) -> Result<(), Code> {
        let mut names = BTreeMap::<_, Vec<_>>::new();
        for ((shard, seat), doubt) in self.doubts(state).await {
            names.entry(doubt).or_default().push(format!("{shard}/{seat}"));
        }
        if names.is_empty() {
            return Ok(());
        }
        let why = "governance has decided, but earlier keys, roles or operators may still work at some validators";
        let lines = String::from_iter(
            names.iter().map(|(doubt, names)| format!("  {}: {}\n", doubt.words(), names.join(", "))),
        );
        let text = format!(
            "unknown: {why}.\n{lines}Do not give the command anew. Bring those back, or keep clients from them. \
             `ridgeline admin watch --access` asks them again."
        );
        self.terminal.result(json!({ "event": "unknown", "reason": why, "validators": names }), text);
        Err(Code::Unknown)
    }

    /// Rules 4 can store no other operators in a ledger shard.
    pub(super) fn confirm_operators(&self, state: &Governance) -> Result<(), Code> {
        if state.rules() >= Rules::PUBLISHED_OPERATORS
            || *state.operators() == self.network.genesis().constitution.operators
        {
            return Ok(());
        }
        let why = "governance obeys the new operators, but ledger shards take `short-muster` from those of the genesis \
                   until you run `ridgeline admin upgrade`";
        self.terminal.result(json!({ "event": "unknown", "reason": why }), format!("unknown: {why}."));
        Err(Code::Unknown)
    }

    async fn doubts(&self, state: &Governance) -> BTreeMap<(ShardId, Seat), Doubt> {
        let (directory, deadline) = (state.directory(), Instant::now() + self.patience());
        let seats = directory.committees.iter().flat_map(|it| Seat::all().map(|seat| (it.shard(), seat)));
        let mut doubts = BTreeMap::from_iter(seats.map(|seat| (seat, Doubt::Silent)));
        // Of governance's validators, each from after `state`.
        let mut sent = Vec::new();
        loop {
            let asked = Vec::from_iter(doubts.keys().copied());
            let readings = join_all(asked.iter().map(|&seat| self.reading(seat))).await;
            let mut answers = Vec::from_iter(asked.into_iter().zip(readings));
            answers.sort_by_key(|((shard, _), _)| *shard != ShardId::GOVERNANCE);
            doubts.clear();
            for (seat @ (shard, _), reading) in answers {
                let doubt = match reading {
                    reading if directory.is_retired(shard) => reading.map(|_| Doubt::Retired),
                    None => Some(Doubt::Silent),
                    Some(reading) if shard != ShardId::GOVERNANCE => {
                        (!has_received(shard, &reading, &sent)).then_some(Doubt::Behind)
                    }
                    Some(reading) if reading.at.header.time <= state.time() => Some(Doubt::Behind),
                    Some(reading) => {
                        sent.push(reading);
                        None
                    }
                };
                doubts.extend(doubt.map(|doubt| (seat, doubt)));
            }
            if doubts.values().all(|&doubt| doubt == Doubt::Retired) || Instant::now() >= deadline {
                return doubts;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// It is not verified: a validator that lies can show its data to anybody in any case.
    async fn reading(&self, (shard, seat): (ShardId, Seat)) -> Option<Reading> {
        match self.client.ask(shard, seat, Question::Directory, ANSWER_PATIENCE).await {
            Ok(Reply::Directory { reading, .. }) => Some(*reading),
            _ => None,
        }
    }
}

/// As much as three of governance say that it has sent, so that two liars can neither hurry the answer nor hold it up.
fn has_received(shard: ShardId, reading: &Reading, of_governance: &[Reading]) -> bool {
    let received = reading.counts.get(ShardId::GOVERNANCE.slot()).map_or(0, |counts| counts.received);
    let sent = of_governance.iter().filter_map(|it| it.counts.get(shard.slot()));
    sent.filter(|counts| counts.sent <= received).count() >= WEAK_QUORUM
}
