//! The blocks as agreement sees them: the chain, those at hand that are not executed yet, and what of all this still
//! has to be written down.

use crate::replay::Stored;
use chain::{Chain, Executed, Finalized};
use consensus::Blocks;
use protocol::wire::FinalRun;
use protocol::{
    AlreadyChecked, Block, BlockId, Certificate, Check, Committee, Epoch, Genesis, Hash, Height, MAX_BLOCK_BYTES, Seat,
    Share, Time, Verified, Verifier, WINDOW, Warrant, codec,
};
use std::collections::BTreeMap;
use std::sync::Arc;

const MOST_PROPOSED: usize = 4 * WINDOW;
const MOST_FETCHED: usize = 16 * WINDOW;
/// Each block that is not final lists all such blocks below it, so a run takes memory by the square of its length.
pub const LONGEST_RUN: usize = 4096;

pub struct BlockTree {
    chain: Chain,
    /// What the leader has sent. It saves fetching a block that we did not vote for.
    proposed: BTreeMap<BlockId, Arc<Block>>,
    fetched: BTreeMap<BlockId, Arc<Block>>,
    /// S9: how much of each held block's signatures we have checked since we started.
    checked: BTreeMap<BlockId, Share>,
    wanted: Option<BlockId>,
    paused: bool,
    unwritten: Vec<Stored>,
    finalized: Vec<(Finalized, Certificate)>,
}

impl BlockTree {
    pub fn new(chain: Chain) -> Self {
        let (proposed, fetched, checked, unwritten, finalized) = Default::default();
        Self { chain, proposed, fetched, checked, wanted: None, paused: false, unwritten, finalized }
    }

    /// Of a new shard, for one of its founders.
    pub fn found(genesis: Arc<Genesis>, warrant: Verified<Warrant>) -> Self {
        let unwritten = vec![Stored::Warrant(Box::new(Warrant::clone(&warrant)))];
        Self { unwritten, ..Self::new(Chain::founded(genesis, warrant)) }
    }

    /// G5.
    pub fn expect(&mut self, warrant: Verified<Warrant>) {
        self.unwritten.push(Stored::Warrant(Box::new(Warrant::clone(&warrant))));
        self.chain.expect(warrant);
    }

    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    /// Before each turn of agreement. While the disk is far behind, no more blocks are taken on.
    pub fn begin_turn(&mut self, disk_is_behind: bool) {
        (self.wanted, self.paused) = (None, disk_is_behind);
    }

    pub fn is_paused(&self) -> bool {
        self.paused
    }

    /// The first block for want of which `obtain` has failed in this turn.
    pub fn wanted(&self) -> Option<BlockId> {
        self.wanted
    }

    pub fn take_unwritten(&mut self) -> impl Iterator<Item = Stored> {
        self.unwritten.drain(..)
    }

    /// What has become final since the last call, each with its certificate.
    pub fn take_finalized(&mut self) -> Vec<(Finalized, Certificate)> {
        std::mem::take(&mut self.finalized)
    }

    /// Goes on from a snapshot that is ahead of us, or from any if we have no state.
    pub fn install(&mut self, chain: Chain) {
        assert!(
            !self.chain.has_state() || chain.tip().id().height > self.tip().height,
            "a final block is never given up"
        );
        self.chain = chain;
    }

    pub fn hold(&mut self, executed: Executed, checked: Share) -> Arc<Block> {
        self.checked.insert(executed.id(), checked);
        let block = executed.block().expect("only the base has no block").clone();
        self.unwritten.push(Stored::Block(block.clone()));
        self.chain.insert(executed);
        block
    }

    /// Says whether it is small enough to be a block at all.
    pub fn keep_proposed(&mut self, block: &Arc<Block>) -> bool {
        let fits = codec::encoded_len(&block.body) <= MAX_BLOCK_BYTES;
        // One far above the tip would never be cleared away, and would push out those that we need.
        let above_tip = block.header.height.0.saturating_sub(self.tip().height.0);
        if fits && (1..=2 * MOST_PROPOSED as u64).contains(&above_tip) {
            self.proposed.insert(block.header.id(), block.clone());
            if self.proposed.len() > MOST_PROPOSED {
                self.proposed.pop_first();
            }
        }
        fits
    }

    /// Keeps as much of a branch, newest first, as is really the wanted block and its ancestors.
    pub fn keep_branch(&mut self, mut wanted: BlockId, branch: Vec<Arc<Block>>) -> bool {
        let tip = wanted;
        for block in branch.into_iter().take(MOST_FETCHED / 2) {
            if block.header.id() != wanted || block.body.hash() != block.header.body {
                break;
            }
            let parent = block.header.parent_id();
            self.fetched.insert(wanted, block);
            if self.fetched.len() > MOST_FETCHED {
                self.fetched.pop_last();
            }
            wanted = parent;
        }
        wanted != tip
    }

    /// Holds the blocks of a run that leads from our tip to a final certificate. Agreement then makes them final.
    pub fn adopt(&mut self, run: &FinalRun, verifier: &dyn Verifier) -> bool {
        let tip = self.tip();
        let blocks = &run.blocks[run.blocks.iter().take_while(|block| block.header.height <= tip.height).count()..];
        let follows = |parent, block: &Arc<Block>| {
            (block.header.parent_id() == parent && block.body.hash() == block.header.body).then(|| block.header.id())
        };
        let signers = self.signers(run.certificate.statement.epoch);
        let genuine = (1..=LONGEST_RUN).contains(&blocks.len())
            && blocks.iter().try_fold(tip, follows) == Some(run.certificate.block())
            && run.certificate.is_final()
            && run.certificate.checks(signers).is_ok_and(|checks| verifier.all_valid(&checks));
        if genuine {
            let signers = signers.clone();
            blocks.iter().for_each(|block| self.hold_vouched(block));
            // G5: agreement has gone over to a rescue's committee, and takes no more of the last one's certificates.
            if signers.epoch < self.committee().epoch {
                self.finalize(&run.certificate.clone().verify(&signers, &AlreadyChecked).expect("just checked"));
            }
        }
        genuine
    }

    /// G5: around a rescue's start, a run may be signed by the committee before it or by the one after.
    fn signers(&self, epoch: Epoch) -> &Committee {
        let awaited = self.chain.awaited_charter().map(|charter| &charter.committee);
        let mut others = awaited.into_iter().chain([self.chain.lineage().latest()]);
        others.find(|committee| committee.epoch == epoch).unwrap_or(self.committee())
    }

    fn hold_vouched(&mut self, block: &Arc<Block>) {
        if self.chain.get(&block.header.hash()).is_none() {
            let parent = self.chain.get(&block.header.parent).expect("blocks are held from the tip up");
            match self.chain.skim(parent, block.clone()) {
                Ok(executed) => drop(self.hold(executed, Share::default())),
                Err(why) => panic!("block {} has an honest vote, but is bad here: {why}", block.header.height),
            }
        }
    }

    fn at_hand(&self, block: BlockId) -> Option<&Arc<Block>> {
        let proposed = || self.proposed.get(&block).filter(|block| block.body.hash() == block.header.body);
        self.fetched.get(&block).or_else(proposed)
    }

    /// A held block and its ancestors above the tip, newest first.
    pub fn branch(&self, tip: BlockId) -> impl Iterator<Item = &Arc<Block>> {
        let held =
            |hash: &Hash| self.chain.get(hash).filter(|held| held.id() != self.tip()).and_then(|held| held.block());
        std::iter::successors(held(&tip.hash), move |block| held(&block.header.parent))
    }
}

impl Blocks for BlockTree {
    fn tip(&self) -> BlockId {
        self.chain.tip().id()
    }

    fn tip_certificate(&self) -> Option<&Certificate> {
        self.chain.final_header().map(|tip| &tip.certificate)
    }

    fn committee(&self) -> &Committee {
        self.chain.committee()
    }

    fn origin(&self) -> BlockId {
        self.chain.origin()
    }

    fn charter_number(&self) -> u64 {
        self.chain.charter_number()
    }

    fn last_rejoin(&self, seat: Seat) -> Option<(Epoch, [u8; 16])> {
        self.chain.tip().last_rejoin(seat).map(|rejoined| (rejoined.epoch, rejoined.nonce))
    }

    fn ancestor(&self, of: BlockId, height: Height) -> Option<Hash> {
        if height <= self.tip().height {
            return self.chain.final_hash(height);
        }
        self.branch(of).find(|block| block.header.height == height).map(|block| block.header.hash())
    }

    fn parent_time(&self, block: BlockId) -> Option<Time> {
        let parent = self.chain.get(&block.hash).filter(|_| self.chain.has_state() && !self.paused)?;
        (!parent.ends_epoch() || block == self.origin()).then(|| parent.time())
    }

    fn obtain(&mut self, block: BlockId) -> bool {
        if self.paused || !self.chain.has_state() {
            return false;
        }
        let (mut missing, mut at) = (Vec::new(), block);
        while self.chain.get(&at.hash).is_none() {
            if at.height <= self.tip().height {
                return false;
            }
            let Some(found) = self.at_hand(at) else {
                self.wanted.get_or_insert(at);
                return false;
            };
            at = found.header.parent_id();
            missing.push(found.clone());
        }
        missing.iter().rev().for_each(|block| self.hold_vouched(block));
        true
    }

    fn execute(&mut self, block: &Arc<Block>, share: Share, verifier: &dyn Verifier) -> bool {
        let (id, parent) = (block.header.id(), block.header.parent_id());
        if let Some(held) = self.chain.get(&id.hash) {
            return held.block() == Some(block) && self.sound_up_to(id, |_| share, verifier) == id;
        }
        let share = if block.is_routine() { share } else { Share::ALL };
        if !block.is_routine() && self.sound_up_to(parent, |_| Share::ALL, verifier) != parent {
            return false;
        }
        let parent = self.chain.get(&parent.hash).expect("the parent was obtained");
        let executed = self.chain.execute(parent, block.clone(), &Sharing { share, verifier });
        executed.map(|executed| self.hold(executed, share)).is_ok()
    }

    fn sound_up_to(&mut self, block: BlockId, share: impl Fn(Seat) -> Share, verifier: &dyn Verifier) -> BlockId {
        let branch: Vec<_> = self.branch(block).cloned().collect();
        for block in branch.iter().rev() {
            let checked = self.checked.entry(block.header.id()).or_default();
            let rest = share(block.body.proposer).without(*checked);
            let holds = |checks: Vec<Check>| verifier.all_valid(&rest.pick(&checks));
            if rest != Share::default() && !self.chain.signatures(block).is_ok_and(holds) {
                return block.header.parent_id();
            }
            *checked = checked.with(rest);
        }
        block
    }

    fn finalize(&mut self, certificate: &Verified<Certificate>) {
        let finalized = self.chain.finalize(certificate);
        let tip = self.tip().height;
        self.proposed.retain(|block, _| block.height > tip);
        self.fetched.retain(|block, _| block.height > tip);
        self.checked.retain(|block, _| block.height > tip);
        self.unwritten.push(Stored::Final(Certificate::clone(certificate)));
        self.finalized.push((finalized, Certificate::clone(certificate)));
    }
}

/// S9: checks only our share of a block's batch.
struct Sharing<'a> {
    share: Share,
    verifier: &'a dyn Verifier,
}

impl Verifier for Sharing<'_> {
    fn all_valid(&self, checks: &[Check]) -> bool {
        self.verifier.all_valid(&self.share.pick(checks))
    }
}
