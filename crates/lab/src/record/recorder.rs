//! Writes one part of the record, from any number of threads.

use super::frames::Writer;
use super::trickle::Trickle;
use super::{
    ANCHORS, AUDIT, AnchorId, Attempt, ClosingBalance, Exchange, Heard, LANES, Request, SEAL, Seal, Seen, Stamp,
    Subject, TESTIMONY, Testimony, lane_file, log_file, part_folder,
};
use anyhow::{Context, Result};
use protocol::merkle::Proof;
use protocol::wire::FinalRun;
use protocol::{
    Address, Amount, Anchor, Authorization, Committee, FinalHeader, Hash, Header, Height, OperationReceipt, PublicKey,
    Reading, Settlement, ShardId, Time, Transaction, Warrant,
};
use std::collections::{BTreeMap, VecDeque};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

/// A block's receipts arrive together, so a short memory is enough to store their anchor once.
const RECENT_ANCHORS: usize = 32;

/// What a client was told of a pay.
#[derive(Clone, Copy, Debug)]
pub enum Answer<'a> {
    Settled(&'a Settlement, &'a Anchor),
    Operated(&'a OperationReceipt),
    Invalid,
    Unknown,
}

impl<'a> Answer<'a> {
    /// Of a debit, its first leg's.
    pub fn receipt(self) -> Option<(&'a Settlement, &'a Anchor)> {
        match self {
            Self::Settled(settlement, anchor) => Some((settlement, anchor)),
            Self::Operated(receipt) => Some((&receipt.settlements.first()?.0, &receipt.anchor)),
            Self::Invalid | Self::Unknown => None,
        }
    }
}

/// No call fails or waits for a sync. The first error comes out of [`Self::finish`], and leaves the part unsealed.
pub struct Recorder {
    folder: PathBuf,
    order: AtomicU64,
    lanes: Vec<Mutex<Writer>>,
    anchors: Mutex<Writer>,
    /// Newest first, in the lane of their shard.
    recent_anchors: Vec<Mutex<VecDeque<(Anchor, AnchorId)>>>,
    logs: Mutex<BTreeMap<ShardId, Arc<Mutex<Result<Writer>>>>>,
    testimony: Mutex<Writer>,
    audit: Mutex<Writer>,
    _trickle: Trickle,
}

impl Recorder {
    pub fn create(run: &Path, part: u32) -> Result<Self> {
        let folder = part_folder(run, part);
        fs::create_dir_all(&folder).with_context(|| format!("cannot create {}", folder.display()))?;
        let writer = |name: &str| Writer::create(folder.join(name)).map(Mutex::new);
        Ok(Self {
            order: AtomicU64::new(0),
            lanes: (0..LANES).map(|lane| writer(&lane_file(lane))).collect::<Result<_>>()?,
            anchors: writer(ANCHORS)?,
            recent_anchors: (0..LANES).map(|_| Mutex::default()).collect(),
            logs: Mutex::default(),
            testimony: writer(TESTIMONY)?,
            audit: writer(AUDIT)?,
            _trickle: Trickle::start(folder.clone()).context("cannot start a thread")?,
            folder,
        })
    }

    /// Stamps are ordered within one part, so a client must stay in one.
    pub fn stamp(&self, time: Time) -> Stamp {
        Stamp { order: self.order.fetch_add(1, Ordering::SeqCst), time }
    }

    pub fn pay(&self, exchange: Exchange, attempt: Attempt, sent: &Transaction, answer: Answer) {
        let number = |anchor: &Anchor| self.anchor(&anchor.certified, &anchor.ancestor);
        let heard = match (answer, sent) {
            (Answer::Settled(settlement, anchor), _) => Heard::Settled(*settlement, number(anchor)),
            (Answer::Operated(it), _) => {
                Heard::Operated(it.settlements.iter().map(|it| it.0).collect(), number(&it.anchor))
            }
            (Answer::Invalid, Transaction::Transfer(sent)) => Heard::Invalid(Box::new(sent.clone())),
            (Answer::Invalid, Transaction::Operation(sent)) => Heard::InvalidOperation(Box::new((**sent).clone())),
            (Answer::Unknown, _) => Heard::Unknown,
        };
        self.request(exchange, Subject::Pay { attempt, id: sent.id(), expiry: sent.expiry(), heard });
    }

    /// A reading without an account is no answer.
    pub fn read(&self, exchange: Exchange, account: &Address, reading: Option<&Reading>) {
        let seen = reading.and_then(|reading| Some(self.seen(&reading.at, reading.account.as_ref()?.balance())));
        if let Some(proof) = reading.and_then(|reading| reading.account.as_ref()) {
            self.authorizations(Some(exchange.row), *account, &proof.records.own);
        }
        self.request(exchange, Subject::Read { account: *account, seen });
    }

    /// Those that came with a balance, to the read of that row or else to the audit.
    pub fn authorizations(&self, read: Option<u64>, account: Address, records: &[Authorization]) {
        if !records.is_empty() {
            let digest = Authorization::digest(records);
            lock(&self.testimony).push(&Testimony::Authorizations { read, account, digest });
        }
    }

    /// Each shard's runs come in order, and may overlap.
    pub fn blocks(&self, run: &FinalRun) {
        let Some(shard) = run.blocks.first().map(|block| block.header.shard) else { return };
        let create = || Arc::new(Mutex::new(Writer::create(self.folder.join(log_file(shard)))));
        let log = lock(&self.logs).entry(shard).or_insert_with(create).clone();
        if let Ok(log) = &mut *lock(&log) {
            log.push(run);
        }
    }

    pub fn hashes(&self, validator: PublicKey, shard: ShardId, from: Height, hashes: &[Hash]) {
        lock(&self.testimony).push(&Testimony::Hashes { validator, shard, from, hashes: hashes.to_vec() });
    }

    pub fn liar(&self, validator: PublicKey) {
        lock(&self.testimony).push(&Testimony::Liar(validator));
    }

    /// Needed only for a committee whose members differ from its predecessor's.
    pub fn committee(&self, committee: &Committee) {
        lock(&self.testimony).push(&Testimony::Committee(Box::new(committee.clone())));
    }

    pub fn warrant(&self, warrant: &Warrant) {
        lock(&self.testimony).push(&Testimony::Warrant(Box::new(warrant.clone())));
    }

    /// Taken after the last request has ended and every credit has landed.
    pub fn closing_balance(&self, at: &FinalHeader, account: Address, balance: Amount) {
        let seen = self.seen(at, balance);
        lock(&self.audit).push(&ClosingBalance { account, seen });
    }

    /// Seals the part. `requests` is the caller's own count of pays, resends and reads: if the record holds another
    /// number, the run is void.
    pub fn finish(&self, requests: u64) -> Result<()> {
        let files = self.lanes.iter().chain([&self.anchors, &self.testimony, &self.audit]);
        let mut file_bytes: BTreeMap<_, _> = files.map(|file| lock(file).finish()).collect::<Result<_>>()?;
        for log in lock(&self.logs).values() {
            match &mut *lock(log) {
                Ok(log) => file_bytes.extend([log.finish()?]),
                Err(error) => anyhow::bail!("{error:#}"),
            }
        }
        let path = self.folder.join(SEAL);
        let seal = serde_json::to_vec_pretty(&Seal { requests, file_bytes })?;
        fs::write(&path, seal).with_context(|| format!("cannot write {}", path.display()))
    }

    fn request(&self, exchange: Exchange, subject: Subject) {
        lock(&self.lanes[(exchange.client % LANES as u64) as usize]).push(&Request { exchange, subject });
    }

    fn seen(&self, at: &FinalHeader, balance: Amount) -> Seen {
        Seen { shard: at.header.shard, height: at.header.height, anchor: self.anchor(at, &None), balance }
    }

    /// Compares whole anchors, so that one bad certificate cannot hide behind a good one for the same block.
    fn anchor(&self, certified: &FinalHeader, ancestor: &Option<(Header, Proof)>) -> AnchorId {
        let mut recent = lock(&self.recent_anchors[certified.header.shard.slot() % LANES]);
        let known = recent.iter().find(|(anchor, _)| anchor.certified == *certified && anchor.ancestor == *ancestor);
        if let Some(&(_, id)) = known {
            return id;
        }
        let anchor = Anchor { certified: certified.clone(), ancestor: ancestor.clone() };
        let id = AnchorId(lock(&self.anchors).push(&anchor).try_into().expect("a run has under 2^32 anchors"));
        recent.truncate(RECENT_ANCHORS - 1);
        recent.push_front((anchor, id));
        id
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread panics while it records")
}
