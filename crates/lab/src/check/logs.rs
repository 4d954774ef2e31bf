//! The first pass over each shard's blocks: that they are one chain, final, and signed by those who pay.

use super::agreement::Witnesses;
use super::certificates::Judge;
use super::handovers::Arrivals;
use super::{About, Findings, Promise};
use crate::record::Record;
use anyhow::{Context, Result, ensure};
use protocol::wire::FinalRun;
use protocol::{
    Block, BlockId, Certificate, Charter, Committee, Committees, Entry, Epoch, FinalHeader, Genesis, Hash, Header,
    Height, SEATS, Seat, ShardId, Time, Verifier, Warrant, Zip215,
};
use rayon::prelude::*;

/// Runs wait until they hold about this many signatures, so that even a single shard's fill all cores.
const BATCH: usize = 16_384;
const SIGNATURES_AT_ONCE: usize = 512;

/// The outline of one shard's final log.
pub struct FinalLog {
    pub shard: ShardId,
    /// By height, from the genesis.
    hashes: Vec<Hash>,
    /// In order of epoch. A rescue skips some.
    committees: Vec<Committee>,
    time: Time,
    /// The highest that an honest validator holds, which may be above the recorded copy.
    pub honest_height: Height,
    pub arrivals: Arrivals,
}

/// Why a header that claims to be final is not known to be.
#[derive(Clone, Debug)]
pub enum Flaw {
    NotFinal(String),
    /// It is final, and so is another at its height.
    Fork(String),
    /// It is final, and no honest validator has come as far.
    Vanished(String),
    /// The recorded copy of the log stops short of it.
    NotRecorded(String),
}

impl FinalLog {
    pub fn tip(&self) -> Height {
        Height(self.hashes.len() as u64 - 1)
    }

    pub fn hash(&self, height: Height) -> Option<Hash> {
        self.hashes.get(height.0 as usize).copied()
    }

    fn committee(&self, epoch: Epoch) -> Option<&Committee> {
        self.committees.binary_search_by_key(&epoch, |it| it.epoch).ok().map(|found| &self.committees[found])
    }

    fn holds(&self, header: &Header) -> Result<(), Flaw> {
        let (shard, height, hash) = (self.shard, header.height, header.hash());
        let block = || format!("block {hash:?}, certified at height {height} of shard {shard},");
        match self.hash(height) {
            Some(logged) if logged == hash => Ok(()),
            Some(logged) => Err(Flaw::Fork(format!("{} is not the final log's {logged:?}", block()))),
            None if height <= self.honest_height => {
                Err(Flaw::NotRecorded(format!("the log of shard {shard} is copied only up to height {}", self.tip())))
            }
            None => Err(Flaw::Vanished(format!("{} is above all that honest validators hold", block()))),
        }
    }

    /// The next committee is worked out if it has the same members (R3), else looked up.
    fn append(&mut self, block: &Block, known: &Witnesses, findings: &Findings) -> Result<()> {
        let header = &block.header;
        let (shard, height, hash) = (self.shard, header.height, header.hash());
        let broken = |seen: String| findings.violation(Promise::Agreement, About::Block { shard, height }, seen);
        if let Some(logged) = self.hash(height) {
            if logged != hash {
                broken(format!("both {logged:?} and {hash:?} were served as final"));
            }
            return Ok(());
        }
        ensure!(height == self.tip().next(), "the log of shard {shard} jumps from height {} to {height}", self.tip());

        // G5: a rescue's committee takes over only from the block that its charter names.
        let start = Some(BlockId { height: self.tip(), hash: header.parent });
        let rescues = known.warrants.iter().map(|warrant| &warrant.charter);
        for Charter { committee, .. } in rescues.filter(|it| (it.committee.shard(), it.start) == (shard, start)) {
            if self.committees.last().is_some_and(|last| last.epoch < committee.epoch) {
                self.committees.push(committee.clone());
            }
        }
        let committee = self.committees.last().expect("the genesis names the first");
        if self.hashes.last() != Some(&header.parent) {
            broken(format!("its parent {:?} is not the final block before it", header.parent));
        }
        if (header.shard, header.epoch) != (shard, committee.epoch) {
            broken(format!("it names shard {} and epoch {}, in epoch {}", header.shard, header.epoch, committee.epoch));
        }
        if header.signers != committee.signers() {
            broken(format!("it names other keys than those which sit in epoch {}", committee.epoch));
        }
        if !header.time.may_follow(self.time) {
            broken(format!("its time is only {:?} before its parent's", self.time.since(header.time)));
        }
        if let Some(successor) = header.successor {
            let epoch = committee.epoch.next();
            let mut same_members =
                Seat::all().map(|first_leader| Committee { epoch, first_leader, ..committee.clone() });
            let next = same_members
                .find(|next| next.hash() == successor)
                .or_else(|| known.committees.get(&successor).cloned());
            let next =
                next.with_context(|| format!("the committee of shard {shard} in epoch {epoch} is not recorded"))?;
            if (next.scope, next.epoch) != (committee.scope, epoch) {
                broken(format!("it hands over to epoch {} of shard {}", next.epoch, next.shard()));
            }
            self.committees.push(next);
        }
        for entry in &block.body.entries {
            if let Entry::Slice(slice) = entry {
                self.arrivals.note(slice);
            }
        }
        self.time = header.time;
        self.hashes.push(hash);
        Ok(())
    }

    fn check_certificate(&self, header: &Header, certificate: &Certificate, judge: &Judge) -> Result<(), String> {
        let committee = self.committee(header.epoch).ok_or_else(|| format!("epoch {} never began", header.epoch))?;
        judge.is_final(header, certificate, committee)
    }

    fn check_signatures(&self, runs: &[FinalRun], judge: &Judge, findings: &Findings) {
        let about = |block: &Block| About::Block { shard: self.shard, height: block.header.height };
        runs.par_iter().for_each(|run| {
            let Some(last) = run.blocks.last() else { return };
            if let Err(why) = self.check_certificate(&last.header, &run.certificate, judge) {
                findings.violation(Promise::Finality, about(last), format!("it was served as final, but {why}"));
            }
            for block in run.blocks.iter().filter(|block| block.body.hash() != block.header.body) {
                findings.violation(Promise::Agreement, about(block), "its entries are not those that its header names");
            }
        });

        let mut transfers = Vec::new();
        for block in runs.iter().flat_map(|run| &run.blocks) {
            for (index, entry) in block.body.entries.iter().enumerate() {
                if let Some(transfer) = entry.transaction() {
                    transfers.push((about(block), index, transfer));
                }
            }
        }
        transfers.par_chunks(SIGNATURES_AT_ONCE).for_each(|chunk| {
            let checks: Vec<_> = chunk.iter().map(|(.., transfer)| transfer.check()).collect();
            for (&(about, index, _), _) in chunk.iter().zip(Zip215.each_valid(&checks)).filter(|(_, valid)| !valid) {
                findings.violation(Promise::Money, about, format!("entry {index} is not signed by its payer"));
            }
        });
    }
}

/// Whether `claim` is final by its certificate, and in the final log. `ancestor` is a header that it vouches for.
pub fn place(logs: &[FinalLog], claim: &FinalHeader, ancestor: Option<&Header>, judge: &Judge) -> Result<(), Flaw> {
    let shard = claim.header.shard;
    let log = logs.get(shard.slot()).ok_or_else(|| Flaw::NotFinal(format!("there is no shard {shard}")))?;
    log.check_certificate(&claim.header, &claim.certificate, judge).map_err(Flaw::NotFinal)?;
    ancestor.into_iter().chain([&claim.header]).try_for_each(|header| log.holds(header))
}

/// Whether a slice's header is attested, and in the final log.
pub fn place_attested(logs: &[FinalLog], source: &protocol::AttestedHeader, judge: &Judge) -> Result<(), Flaw> {
    let (shard, epoch) = (source.header.shard, source.epoch());
    let log = logs.get(shard.slot()).ok_or_else(|| Flaw::NotFinal(format!("there is no shard {shard}")))?;
    let committee = log.committee(epoch).ok_or_else(|| Flaw::NotFinal(format!("epoch {epoch} never began")))?;
    judge.is_attested(source, committee).map_err(Flaw::NotFinal)?;
    log.holds(&source.header)
}

impl Flaw {
    /// `promise` is the one that the header's user relied on. A fork is a matter of agreement, whoever saw it.
    pub fn report(&self, promise: Promise, about: About, findings: &Findings) {
        match self {
            Self::NotFinal(why) => findings.violation(promise, about, format!("its header is not final: {why}")),
            Self::Fork(why) => findings.violation(Promise::Agreement, about, why),
            Self::Vanished(why) => findings.violation(promise, about, why),
            Self::NotRecorded(why) => findings.void(why.clone()),
        }
    }
}

/// Every shard's log, in the order of their slots.
pub fn read(record: &Record, witnesses: &Witnesses, judge: &Judge, findings: &Findings) -> Result<Vec<FinalLog>> {
    let genesis = &record.setup.genesis;
    let read_one = |first: &Committee| {
        let shard = first.shard();
        let mut log = FinalLog {
            shard,
            hashes: vec![genesis.origin(shard).hash],
            committees: vec![first.clone()],
            time: genesis.time,
            honest_height: Height(0),
            arrivals: Arrivals::default(),
        };
        let (mut batch, mut weight, mut whole) = (Vec::new(), 0, Ok(()));
        record.log(shard, |run| {
            if whole.is_err() {
                return;
            }
            whole = run.blocks.iter().try_for_each(|block| log.append(block, witnesses, findings));
            if whole.is_ok() {
                weight += run.blocks.iter().map(|block| SEATS + block.body.entries.len()).sum::<usize>();
                batch.push(run);
            }
            if weight >= BATCH {
                log.check_signatures(&std::mem::take(&mut batch), judge, findings);
                weight = 0;
            }
        })?;
        log.check_signatures(&batch, judge, findings);
        whole?;
        ensure!(log.tip() > Height(0), "no block of shard {shard} is recorded");
        Ok(log)
    };
    let founded = witnesses.warrants.iter().filter(|warrant| warrant.charter.start.is_none());
    let mut firsts: Vec<_> =
        genesis.directory.committees.iter().chain(founded.map(|it| &it.charter.committee)).collect();
    firsts.sort_by_key(|first| first.shard().slot());
    let is_complete = firsts.iter().map(|first| first.shard().slot()).eq(0..firsts.len());
    ensure!(is_complete, "it does not have one charter for each shard that was added");
    let logs = firsts.into_par_iter().map(read_one).collect::<Vec<_>>().into_iter().collect::<Result<Vec<_>>>()?;

    witnesses.warrants.iter().for_each(|warrant| check_warrant(warrant, genesis, &logs, judge, findings));
    Ok(logs)
}

/// G1, G5: a committee without a predecessor counts only if governance's final log lists its charter.
fn check_warrant(warrant: &Warrant, genesis: &Genesis, logs: &[FinalLog], judge: &Judge, findings: &Findings) {
    let Charter { committee, start, .. } = &warrant.charter;
    let about = About::Block { shard: committee.shard(), height: start.map_or(Height(0), |it| it.height).next() };
    if let Err(why) = Committees::new(genesis).verify_warrant(warrant.clone(), &Zip215) {
        findings.violation(Promise::Agreement, about, format!("governance did not charter its committee: {why}"));
    }
    if let Err(flaw) = place(logs, &warrant.at, None, judge) {
        flaw.report(Promise::Agreement, about, findings);
    }
}
