//! M5, G1: what a gate has verified of who sits where. No lock is held while a gateway is asked, since that one may hang.

use super::gateway::{Gateway, PATIENCE, decode};
use crate::{AnyReceipt, SavedReceipt, now};
use anyhow::{Context, Result, ensure};
use protocol::{
    Committees, Directory, Epoch, Genesis, Header, Height, HistoryRoot, Reading, ShardId, Time, Verified, Zip215,
};
use serde_json::Value;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

/// An older header of governance may hide a change of keys.
const RECENT: Duration = Duration::from_secs(10);

/// With the time at which governance proved it.
pub(super) type Heard = (Time, Arc<Directory>);

/// Governance goes unheard for a reason that the gate's operator must mend.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct OwnFault(&'static str);

pub(super) struct Trust(Mutex<Known>);

struct Known {
    /// Grows as the shards change committees.
    committees: Committees,
    heard: Option<Heard>,
}

fn is_recent(time: Time) -> bool {
    now().distance(time) <= RECENT
}

impl Trust {
    pub fn new(genesis: &Genesis, kept: Option<Heard>) -> Self {
        // After a recovery, a gate's folder has the directory of the network before.
        let is_ours = |(_, kept): &Heard| kept.committees.first().is_some_and(|it| it.scope.network == genesis.network);
        Self(Known { committees: Committees::new(genesis), heard: kept.filter(is_ours) }.into())
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.0.lock().expect("nothing panics under this lock")
    }

    pub fn heard(&self) -> Option<Heard> {
        self.known().heard.clone()
    }

    /// A receipt counts if the keys that sit have signed it, or vouch for its block.
    pub fn verify<R: AnyReceipt>(&self, receipt: R, gateway: &Gateway) -> Result<(Verified<R>, SavedReceipt<R>)> {
        let signed = receipt.anchor().certified.header.clone();
        // One shard's old keys must not answer for another's accounts. But the account may have moved.
        if self.heard().is_none_or(|(_, known)| known.shard_of(&receipt.account()) != signed.shard) {
            self.recent_directory(gateway).context("nothing shows that its shard has the account")?;
        }
        let known = self.meet_signers(&signed, gateway)?;
        let receipt = receipt.verified(&known.committees).context("the receipt is forged")?;
        let (saved, has_left) = (SavedReceipt::new(&receipt, &known.committees), known.has_left(&signed));
        drop(known);
        if has_left {
            let (history, block) = (self.history_of(signed.shard, gateway)?, receipt.anchor().header());
            let span = format!("height={}&until={}", block.height, history.height);
            let proof = decode(&gateway.get(&format!("/v1/shards/{}/history-proof?{span}", signed.shard))?);
            let is_included = proof.is_ok_and(|proof| history.includes(block, &proof).is_ok());
            ensure!(is_included, "its keys have left, and nothing shows that its block is in the shard's history");
        }
        Ok((receipt, saved))
    }

    pub fn recent_directory(&self, gateway: &Gateway) -> Result<Arc<Directory>> {
        let recent = || self.heard().filter(|(time, _)| is_recent(*time));
        if recent().is_none() {
            self.hear_governance(gateway, PATIENCE)?;
        }
        Ok(recent().context("no recent word of governance")?.1)
    }

    /// The gateway sends only the proof of a directory that the gate has.
    pub fn hear_governance(&self, gateway: &Gateway, wait: Duration) -> Result<()> {
        let held = self.heard().map(|(_, directory)| (directory.hash(), directory));
        let header = held.as_ref().map(|(hash, _)| ("Known-Directory", hash.to_string()));
        let answer = gateway.ask("/v1/directory", header, wait)?;
        let (status, answer) = (answer.status, answer.json);
        ensure!(!matches!(status, 401 | 403), OwnFault("no directory: the gateway does not take this gate's token"));
        ensure!(status == 200, "no directory: the gateway says {status}, and {}", answer["detail"]);
        let reading = self.reading(&answer["reading"], gateway)?;
        let Header { shard, time, .. } = reading.at.header;
        ensure!(shard == ShardId::GOVERNANCE, "no word of governance");
        let directory = match held {
            Some((hash, held)) if hash == reading.roots.directory => held,
            _ => Arc::new(decode::<Directory>(&answer)?),
        };
        ensure!(directory.hash() == reading.roots.directory, "the directory is forged");
        let heard = &mut self.known().heard;
        let is_older = heard.as_ref().is_some_and(|(_, known)| known.version > directory.version);
        ensure!(!is_older && !directory.committees.is_empty(), "the directory is out of date");
        // A gate whose clock has gone wrong must still follow moves. Such a word does not count as recent.
        let time = Some(time).filter(|&it| is_recent(it)).or(heard.as_ref().map(|it| it.0));
        *heard = Some((time.ok_or(OwnFault("no recent word of governance; check this machine's clock"))?, directory));
        Ok(())
    }

    fn reading(&self, json: &Value, gateway: &Gateway) -> Result<Verified<Reading>> {
        let reading: Reading = decode(json)?;
        let known = self.meet_signers(&reading.at.header, gateway)?;
        let reading = reading.verify(&known.committees, &Zip215)?;
        ensure!(!known.has_left(&reading.at.header), "it is signed by keys that have left");
        Ok(reading)
    }

    /// As governance recorded it when the shard retired, or else as the shard's present keys sign it.
    fn history_of(&self, shard: ShardId, gateway: &Gateway) -> Result<HistoryRoot> {
        if let Some(history) = self.heard().and_then(|(_, known)| Some(known.retirement(shard)?.history)) {
            return Ok(history);
        }
        let answer = gateway.get(&format!("/v1/shards/{shard}/reading"))?;
        let present = self.reading(&answer["reading"], gateway)?.into_inner().at.header;
        ensure!(present.shard == shard, "the reading is another shard's");
        Ok(HistoryRoot { height: Height(present.height.0.saturating_sub(1)), root: present.history })
    }

    /// Learns the shard's later committees as it needs them, each proven by an earlier one.
    fn meet_signers(&self, header: &Header, gateway: &Gateway) -> Result<MutexGuard<'_, Known>> {
        let (shard, mut known) = (header.shard, self.known());
        let latest = |all: &Committees| all.lineage(shard).map_or(Epoch(0), |lineage| lineage.latest().epoch);
        let knows = |all: &Committees| all.lineage(shard).is_some_and(|lineage| lineage.signers_of(header).is_some());
        // Keys that have left can name successors of their own, from which no true committee follows.
        let listed = known.heard.as_ref().and_then(|(_, directory)| directory.committee(shard));
        if known.committees.lineage(shard).zip(listed).is_some_and(|(it, listed)| !it.reaches(listed)) {
            known.committees.forget(shard);
        }
        while !knows(&known.committees) {
            let after = latest(&known.committees);
            drop(known);
            let answer = gateway.get(&format!("/v1/shards/{shard}/committees?after={after}"))?;
            known = self.known();
            for introduction in answer["introductions"].as_array().into_iter().flatten() {
                known.committees.admit(&decode(introduction)?, &Zip215)?;
            }
            let why = "nobody vouches for the committee that signed it; check that the genesis is this network's";
            ensure!(latest(&known.committees) > after, why);
        }
        Ok(known)
    }
}

impl Known {
    /// Of a verified header.
    fn has_left(&self, header: &Header) -> bool {
        let lineage = self.committees.lineage(header.shard).expect("it has vouched for the header");
        let is_gone = |(_, known): &Heard| lineage.require_present_keys(header, known).is_err();
        lineage.has_superseded(header) || self.heard.as_ref().is_some_and(is_gone)
    }
}
