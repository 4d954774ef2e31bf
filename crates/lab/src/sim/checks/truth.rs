//! Each shard's one final log, put together from whatever anyone has been shown to be final.

use super::books::Books;
use super::{Verdict, ensure};
use crate::sim::cast::Cast;
use crate::sim::machine::{Machine, Role};
use crate::sim::memo::Memo;
use governance::{Decision, Governance};
use protocol::wire::{ConsensusMessage, PeerMessage};
use protocol::{
    Block, BlockId, Committee, Entry, Epoch, FinalHeader, Genesis, Hash, Height, PublicKey, ShardId, Strength, Time,
};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use validator::Output;

pub const MAX_SHARDS: usize = 16;

pub struct Truth {
    pub genesis: Arc<Genesis>,
    pub books: Books,
    /// The newest final state that a validator has had, and its height.
    pub governance: Arc<Governance>,
    governed: Height,
    pub traitors: BTreeSet<PublicKey>,
    /// Every block that has been proposed. Only ever looked up.
    blocks: HashMap<Hash, Arc<Block>>,
    committees: BTreeMap<(ShardId, Epoch), Committee>,
    /// By slot, with room for the shards that may be added.
    logs: Vec<FinalLog>,
}

struct FinalLog {
    hashes: Vec<Hash>,
    time: Time,
    last_fast: Height,
}

impl Truth {
    pub fn new(cast: &Cast, machines: &[Machine], verifier: Arc<Memo>) -> Self {
        let genesis = &cast.genesis;
        let log =
            |shard| FinalLog { hashes: vec![genesis.origin(shard).hash], time: genesis.time, last_fast: Height(0) };
        Self {
            genesis: genesis.clone(),
            governance: Arc::new(Governance::from_genesis(genesis)),
            governed: Height(0),
            books: Books::new(cast, verifier),
            traitors: machines.iter().filter(|it| it.who.role != Role::Honest).map(|it| it.who.key).collect(),
            blocks: HashMap::new(),
            committees: BTreeMap::new(),
            logs: (0..=MAX_SHARDS).map(ShardId::from_slot).map(log).collect(),
        }
    }

    pub fn catalogue(&mut self, output: &Output) {
        if let Output::Send(_, PeerMessage::Consensus(ConsensusMessage::Proposal(proposal))) = output
            && let (block, hash) = (&proposal.block, proposal.block.header.hash())
            && !self.blocks.contains_key(&hash)
            && block.body.hash() == block.header.body
        {
            self.blocks.insert(hash, block.clone());
        }
    }

    pub fn block(&self, hash: &Hash) -> Option<&Arc<Block>> {
        self.blocks.get(hash)
    }

    pub fn note_committee(&mut self, committee: &Committee) {
        self.committees.entry((committee.shard(), committee.epoch)).or_insert_with(|| committee.clone());
    }

    pub fn note_governance(&mut self, height: Height, state: &Arc<Governance>) {
        if height > self.governed {
            (self.governed, self.governance) = (height, state.clone());
        }
    }

    /// Those that are numbered above `seen`, newest first. It moves `seen` past them.
    pub fn decisions_after(&self, seen: &mut u64) -> impl Iterator<Item = &Decision> + use<'_> {
        let seen = std::mem::replace(seen, self.governance.totals().decisions);
        self.governance.decisions().rev().take_while(move |decision| decision.number > seen)
    }

    pub fn committee(&self, shard: ShardId, epoch: Epoch) -> Option<&Committee> {
        self.committees.get(&(shard, epoch))
    }

    /// By height, from the genesis.
    pub fn log(&self, shard: ShardId) -> &[Hash] {
        &self.logs[shard.slot()].hashes
    }

    pub fn height(&self, shard: ShardId) -> Height {
        Height(self.log(shard).len() as u64 - 1)
    }

    pub fn time(&self, shard: ShardId) -> Time {
        self.logs[shard.slot()].time
    }

    /// The highest block known to have a certificate of all seven.
    pub fn last_fast(&self, shard: ShardId) -> Height {
        self.logs[shard.slot()].last_fast
    }

    /// The blocks that `block` would add to `log`, oldest first. It fails if they conflict.
    pub fn extension(&self, log: &[Hash], block: BlockId) -> Verdict<Vec<(Hash, Arc<Block>)>> {
        let (mut added, mut at) = (Vec::new(), block);
        while at.height.0 >= log.len() as u64 {
            let found = self.blocks.get(&at.hash).ok_or_else(|| format!("{at:?} is final, and was never proposed"))?;
            added.push((at.hash, found.clone()));
            at = found.header.parent_id();
        }
        let ours = log[at.height.0 as usize];
        ensure(ours == at.hash, || format!("a fork: {block:?} stands on {at:?}, where {ours:?} is final"))?;
        added.reverse();
        Ok(added)
    }

    /// Why `block` is neither in a shard's final log up to `height`, nor built on it. A leader's blocks may go out
    /// in another order than they were made, so a gap in the branch is no conflict.
    pub fn conflict(&self, shard: ShardId, height: Height, block: BlockId) -> Option<String> {
        let mut at = block;
        while at.height > height {
            at = self.blocks.get(&at.hash)?.header.parent_id();
        }
        let ours = self.log(shard).get(at.height.0 as usize).filter(|&&ours| ours != at.hash)?;
        Some(format!("at height {} it has {:?}, where {ours:?} is final", at.height, at.hash))
    }

    /// Someone honest holds this header as final.
    pub fn finalize(&mut self, FinalHeader { header, certificate }: &FinalHeader) -> Verdict {
        self.extend_to(header)?;
        if certificate.strength() == Some(Strength::Fast) {
            let log = &mut self.logs[header.shard.slot()];
            log.last_fast = log.last_fast.max(header.height);
        }
        Ok(())
    }

    /// It is final. So are its ancestors then, and the sources of the slices in them.
    fn extend_to(&mut self, header: &protocol::Header) -> Verdict {
        let shard = header.shard;
        for (hash, block) in self.extension(self.log(shard), header.id()).map_err(|why| format!("{shard:?}: {why}"))? {
            for entry in &block.body.entries {
                if let Entry::Slice(slice) = entry {
                    self.extend_to(&slice.source.header)?;
                }
            }
            let (log, height) = (&mut self.logs[shard.slot()], block.header.height);
            ensure(block.header.time.may_follow(log.time), || {
                format!("{shard:?}: time goes back a little at height {height}")
            })?;
            log.time = block.header.time;
            log.hashes.push(hash);
            self.books.enter(&block).map_err(|why| format!("{shard:?}, height {height}: {why}"))?;
        }
        Ok(())
    }
}
