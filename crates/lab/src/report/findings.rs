//! What a run measured, before any statistics. The checker sees none of this: it has the record.

use super::ArchiveFindings;
use crate::workload::Op;
use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use governance::{Act, Governance};
use protocol::wire::Status;
use protocol::{
    Amount, Anchor, Bucket, Certificate, CreditRoute, Epoch, Height, Outcome, Placement, PublicKey, Reading, Seat,
    Settlement, ShardId, Strength, Time, View,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Write};
use std::path::Path;

const FILE: &str = "findings";

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Findings {
    #[borsh(serialize_with = "RunSetup::store", deserialize_with = "RunSetup::fetch")]
    pub setup: RunSetup,
    pub part: u32,
    /// The first moment of the load.
    pub began: Time,
    /// When the last request had ended and the last fault was applied.
    pub ended: Time,
    /// One for each thread.
    pub gates: Vec<GateFindings>,
    /// By slot.
    pub shards: Vec<ShardFindings>,
    pub governance: GovernanceFindings,
    pub archives: Vec<ArchiveFindings>,
    pub faults: Vec<AppliedFault>,
    pub usage: Vec<Usage>,
    pub footprints: Vec<Footprint>,
    /// The CPU time of the other parts' gateways.
    other_gateways_us: u64,
    /// How many of `usage` lie between the first tap and the end of the last request.
    pub samples_under_load: u32,
    /// None if the validators ran elsewhere.
    pub peak_rss_bytes: Option<u64>,
    pub largest_rss_bytes: Option<u64>,
    pub closing_pss_bytes: Option<u64>,
    pub lab_rss_bytes: Option<u64>,
    /// Of the wrapped validators, under load.
    pub syncs_us: Vec<u64>,
    /// By M4's words.
    pub resent_at_close: BTreeMap<String, u64>,
    pub void: Vec<String>,
    pub warnings: Vec<String>,
}

impl Findings {
    pub fn new(setup: RunSetup, part: u32) -> Self {
        Self {
            setup,
            part,
            began: Time(0),
            ended: Time(0),
            gates: Vec::new(),
            shards: Vec::new(),
            governance: GovernanceFindings::default(),
            archives: Vec::new(),
            faults: Vec::new(),
            usage: Vec::new(),
            footprints: Vec::new(),
            other_gateways_us: 0,
            samples_under_load: 0,
            peak_rss_bytes: None,
            largest_rss_bytes: None,
            closing_pss_bytes: None,
            lab_rss_bytes: None,
            syncs_us: Vec::new(),
            resent_at_close: BTreeMap::new(),
            void: Vec::new(),
            warnings: Vec::new(),
        }
    }

    /// From the first tap to the end of the last request.
    pub fn usage_under_load(&self) -> Option<Usage> {
        let samples = self.usage.get(..self.samples_under_load as usize)?;
        Some(samples.last()?.since(*samples.first()?))
    }

    /// The same, of all parts' gateways.
    pub fn gateways_us(&self) -> u64 {
        self.other_gateways_us + self.usage_under_load().map_or(0, |spent| spent.gateways_us)
    }

    /// For each shard, the highest block that a gate has a receipt of.
    pub fn last_receipts(&self) -> BTreeMap<ShardId, Height> {
        let mut last = BTreeMap::new();
        for answer in self.gates.iter().flat_map(|gate| &gate.answers).filter(|answer| answer.op != Op::Read) {
            if let Some(Proven { height, .. }) = answer.proven {
                last.entry(answer.shard).and_modify(|it| *it = height.max(*it)).or_insert(height);
            }
        }
        last
    }

    pub fn warn_of(&mut self, validators: &[String], what: &str) {
        let some = validators[..validators.len().min(5)].join(", ");
        self.warnings.push(format!("{} validators {what}, among them {some}", validators.len()));
    }

    /// `self` is the first part, which alone observed the network.
    pub fn joined_with(mut self, other: Self) -> Self {
        if other.began != self.began || other.setup.seed != self.setup.seed || other.setup.seconds != self.setup.seconds
        {
            self.void.push(format!("part {} had another start or another workload than part 0", other.part));
        }
        self.ended = self.ended.max(other.ended);
        self.other_gateways_us += other.gateways_us();
        self.gates.extend(other.gates);
        let share = crate::run::Share { index: other.part, count: other.setup.parts };
        for (slot, (ours, theirs)) in self.shards.iter_mut().zip(other.shards).enumerate() {
            if share.observes(ShardId::from_slot(slot)) {
                *ours = theirs;
            }
        }
        for (word, count) in other.resent_at_close {
            *self.resent_at_close.entry(word).or_default() += count;
        }
        self.void.extend(other.void);
        self.warnings.extend(other.warnings);
        self
    }

    pub fn save(&self, out: &Path) -> Result<()> {
        let save = || {
            let mut file = BufWriter::new(File::create(out.join(FILE))?);
            borsh::to_writer(&mut file, self).and_then(|()| file.flush())
        };
        save().with_context(|| format!("cannot write {}", out.join(FILE).display()))
    }

    /// Leaves no file.
    pub fn take(out: &Path) -> Result<Self> {
        let findings = Self::load(out)?;
        std::fs::remove_file(out.join(FILE))?;
        Ok(findings)
    }

    pub fn load(out: &Path) -> Result<Self> {
        let load = || borsh::from_reader(&mut BufReader::new(File::open(out.join(FILE))?));
        load().with_context(|| format!("{} does not hold a finished `run --part`", out.display()))
    }
}

/// `setup` in `report.json`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RunSetup {
    pub shards: u16,
    pub wallets: u32,
    pub merchants: u32,
    pub validator_processes: u64,
    /// Those that ran inside the lab's binary, to be delayed, cut off or made to lie.
    pub wrapped_processes: u64,
    pub cores: u64,
    pub rtt_ms: f64,
    pub build: String,
    pub verify_each: bool,
    pub seed: u64,
    /// For how long load was offered.
    pub seconds: f64,
    pub patience_ms: u64,
    pub parts: u32,
    pub gateways: u16,
    pub https: bool,
    pub archives: u8,
    pub noise: u8,
    pub settings: serde_json::Value,
}

impl RunSetup {
    fn store(&self, writer: &mut impl Write) -> io::Result<()> {
        borsh::to_writer(writer, &serde_json::to_vec(self)?)
    }

    fn fetch(reader: &mut impl io::Read) -> io::Result<Self> {
        Ok(serde_json::from_slice(&Vec::deserialize_reader(reader)?)?)
    }
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct GateFindings {
    /// In the order in which they ended.
    pub answers: Vec<Answer>,
    pub cpu_us: u64,
    /// The part of that which was spent before its last tap had gone out.
    pub offering_cpu_us: u64,
    pub had_precedence: bool,
    /// How often a gate had to connect to its gateway again.
    pub reconnections: u64,
    pub failovers: u64,
    pub hedges: u64,
    pub declined_hedges: u64,
    pub queued: u64,
    pub unknown_because: BTreeMap<String, u64>,
}

/// How one row of the trace ended.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Answer {
    pub row: u32,
    /// See [`Row::original`](crate::workload::Row::original).
    pub original: u32,
    pub op: Op,
    pub at_us: u64,
    /// How long after `at_us` the lab handed it to the client library.
    pub late_us: u32,
    /// When the answer was verified, or the client gave up.
    pub ended_us: u64,
    pub word: Word,
    pub shard: ShardId,
    /// Its client's own.
    pub bucket: Bucket,
    pub proven: Option<Proven>,
}

/// M4's words, and `read` for a read that was answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Word {
    Paid,
    Declined,
    Invalid,
    Expired,
    Unknown,
    Read,
    Done,
    Denied,
}

impl Word {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Paid => "paid",
            Self::Declined => "declined",
            Self::Invalid => "invalid",
            Self::Expired => "expired",
            Self::Unknown => "unknown",
            Self::Read => "read",
            Self::Done => "done",
            Self::Denied => "denied",
        }
    }
}

impl fmt::Display for Word {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.as_str())
    }
}

/// What a receipt or a reading showed. The epoch and view are its certificate's.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Proven {
    pub epoch: Epoch,
    pub view: View,
    pub is_fast: bool,
    pub height: Height,
    /// None for a reading.
    pub index: Option<u32>,
    /// None if the gate's signature does not open it (V1).
    pub balance: Option<Amount>,
    pub credit: Option<CreditRoute>,
}

impl Proven {
    pub fn by_receipt(settlement: &Settlement, anchor: &Anchor, signature: &protocol::Signature) -> Self {
        let position = settlement.position;
        let credit = if let Outcome::Paid(route) = settlement.outcome { Some(route) } else { None };
        let proven = Self::under(&anchor.certified.certificate, position.height, settlement.balance.open(signature));
        Self { index: Some(position.index), credit, ..proven }
    }

    pub fn by_reading(reading: &Reading, balance: Amount) -> Self {
        Self::under(&reading.at.certificate, reading.at.header.height, Some(balance))
    }

    fn under(certificate: &Certificate, height: Height, balance: Option<Amount>) -> Self {
        let (statement, is_fast) = (certificate.statement, certificate.strength() == Some(Strength::Fast));
        Self { epoch: statement.epoch, view: statement.view, is_fast, height, index: None, balance, credit: None }
    }
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct ShardFindings {
    /// In the order of the log.
    pub landings: Vec<Landing>,
    /// When a final certificate first showed a later view, and by how many.
    pub view_changes: Vec<(Time, u64)>,
    pub epochs: u64,
    pub newcomers: Vec<Newcomer>,
    /// Of the validators that a row restarted.
    pub returns: Vec<Return>,
    pub largest_pool: u64,
    pub largest_backlog: u64,
    /// Why the observer last had to turn to another validator.
    pub last_trouble: String,
}

impl ShardFindings {
    pub fn note(&mut self, status: &Status) {
        self.largest_pool = self.largest_pool.max(status.pool);
        self.largest_backlog = self.largest_backlog.max(status.backlog);
    }
}

/// When a process was started, and when the lab first saw its signature in the final certificate of a later block.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Return {
    pub key: PublicKey,
    pub started: Option<Time>,
    pub voting: Option<Time>,
}

/// A validator that was given a seat, and when the lab saw that.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Newcomer {
    pub seat: Seat,
    pub seated: Time,
    pub signing: Option<Time>,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct GovernanceFindings {
    pub decisions: Vec<SeenDecision>,
    pub buckets_moved: u64,
    /// The latest.
    pub placement: Option<Placement>,
    pub retired: Vec<ShardId>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SeenDecision {
    pub number: u64,
    pub kind: String,
    pub text: String,
    pub moves_buckets: bool,
    pub time: Time,
    /// Of the first state that the lab saw with nothing of it left to do.
    pub done: Option<Time>,
}

impl GovernanceFindings {
    /// `state` is later than the last.
    pub fn note(&mut self, state: &Governance) {
        let newest = self.decisions.last().map_or(0, |decision| decision.number);
        let moves = |act: &Act| matches!(act, Act::Move { .. } | Act::Found(..) | Act::SetRole(..));
        self.decisions.extend(state.decisions().filter(|it| it.number > newest).map(|it| SeenDecision {
            number: it.number,
            kind: it.cause.word().into(),
            text: it.to_string(),
            moves_buckets: it.outcome.iter().flatten().any(moves),
            time: it.time,
            done: None,
        }));
        for decision in self.decisions.iter_mut().filter(|it| it.done.is_none() && state.is_done(it.number)) {
            decision.done = Some(state.time());
        }
        let directory = state.directory();
        self.buckets_moved = state.totals().buckets_moved;
        self.placement = Some(directory.placement.clone());
        self.retired = directory.notices.retired.iter().map(|retirement| retirement.shard).collect();
    }
}

/// The lab saw a final block in which this shard applied `sender`'s stream up to `end`.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Landing {
    pub sender: ShardId,
    pub end: u64,
    pub seen: Time,
}

#[derive(Clone, Debug, Serialize, BorshSerialize, BorshDeserialize)]
pub struct AppliedFault {
    pub what: String,
    /// When it was due.
    pub at_ms: u64,
    /// Just before the first of its validators was hit, and just after the last.
    pub began_us: u64,
    pub ended_us: u64,
    pub restores: bool,
    pub validators: Vec<String>,
    /// For a row about one shard: how far its healthy validators had shown its log to be final.
    pub final_height: Option<Height>,
}

/// The memory and the disks of the running validators at one time: together, and the largest.
#[derive(Clone, Copy, Debug, Default, Serialize, BorshSerialize, BorshDeserialize)]
pub struct Footprint {
    pub at_ms: u64,
    pub rss_bytes: u64,
    pub largest_rss_bytes: u64,
    pub disk_bytes: u64,
    pub largest_disk_bytes: u64,
    pub lab_rss_bytes: u64,
}

/// CPU time and writes so far.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Usage {
    pub at_us: u64,
    pub validators_us: u64,
    pub gateways_us: u64,
    pub archives_us: u64,
    /// By the validators.
    pub written_bytes: u64,
    /// This process: gates, observer and all.
    pub lab_us: u64,
    /// Everything on this machine.
    pub machine_us: u64,
    /// The part of that for which its host ran something else.
    pub steal_us: u64,
}

impl Usage {
    pub fn since(self, earlier: Self) -> Self {
        Self {
            at_us: self.at_us.saturating_sub(earlier.at_us),
            validators_us: self.validators_us.saturating_sub(earlier.validators_us),
            gateways_us: self.gateways_us.saturating_sub(earlier.gateways_us),
            archives_us: self.archives_us.saturating_sub(earlier.archives_us),
            steal_us: self.steal_us.saturating_sub(earlier.steal_us),
            written_bytes: self.written_bytes.saturating_sub(earlier.written_bytes),
            lab_us: self.lab_us.saturating_sub(earlier.lab_us),
            machine_us: self.machine_us.saturating_sub(earlier.machine_us),
        }
    }
}
