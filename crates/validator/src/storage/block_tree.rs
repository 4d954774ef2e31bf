//! The blocks as agreement sees them: the chain, those at hand that are not executed yet, and what of all this still
//! has to be written down.

use crate::intake::Intake;
use crate::storage::budget::Expense;
use crate::storage::pieces::Piece;
use crate::storage::record::Stored;
use chain::{Chain, Executed, Finalized};
use consensus::Blocks;
use protocol::wire::{Archived, FinalRun, MAX_RUN_BLOCKS, MAX_RUN_BYTES};
use protocol::{
    AlreadyChecked, Block, BlockId, Certificate, Committee, Epoch, Genesis, Hash, Height, MAX_BLOCK_BYTES, Rules, Seat,
    StreamCounts, Time, Verified, Verifier, WINDOW, Warrant, codec,
};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

const MAX_PROPOSED: usize = 4 * WINDOW;
const MAX_FETCHED: usize = 16 * WINDOW;
/// L1: no block is proposed or voted for on top of this many bytes that are not final. That leaves room below
/// [`MAX_HELD_BYTES`] for the block itself.
const MAX_UNFINAL_BYTES: usize = 3 * MAX_BLOCK_BYTES;
/// L4: the most that is held above the tip without a final certificate. The rest of a run is for the first blocks of
/// rescues (G5), which are empty, and are held however far their start is.
const MAX_HELD_BYTES: usize = MAX_RUN_BYTES - (256 << 10);

pub struct BlockTree {
    chain: Chain,
    pub intake: Intake,
    /// What the leader has sent. It saves fetching a block that we did not vote for.
    proposed: BTreeMap<BlockId, Arc<Block>>,
    fetched: BTreeMap<BlockId, Arc<Block>>,
    wanted: Option<BlockId>,
    paused: bool,
    unwritten: Vec<Stored>,
    /// Of any block that was held here, even if it was abandoned.
    newest_rules: Rules,
    finalized: Vec<(Finalized, Certificate)>,
    /// L4: from the log, of a snapshot that was never saved. The voting state may be in the epoch after it, and no other
    /// honest validator need have it.
    pub stranded: Option<Certificate>,
    /// M5: the newest committee that we have heard of. A certificate by earlier keys counts only for a confirmed block.
    pub successors: Option<Committee>,
    confirmed: BTreeSet<BlockId>,
}

impl BlockTree {
    pub fn new(chain: Chain) -> Self {
        let (proposed, fetched, unwritten, finalized) = Default::default();
        Self {
            chain,
            intake: Intake::default(),
            proposed,
            fetched,
            wanted: None,
            paused: false,
            newest_rules: Rules::OLDEST,
            unwritten,
            finalized,
            stranded: None,
            successors: None,
            confirmed: BTreeSet::new(),
        }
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

    /// U6: those that it takes to replay all that is to be written.
    pub fn newest_rules(&self) -> Rules {
        self.newest_rules.max(self.chain.tip().rules())
    }

    /// What has become final since the last call, each with its certificate.
    pub fn take_finalized(&mut self) -> Vec<(Finalized, Certificate)> {
        std::mem::take(&mut self.finalized)
    }

    /// Goes on from a snapshot that is ahead of us, or from any if we have no state.
    pub fn install(&mut self, chain: Chain) {
        self.chain.jump_to(chain);
        self.drop_settled();
        // L4: the log may have blocks up to the snapshot. Without a certificate, they would lengthen the run after it.
        self.unwritten.extend(self.tip_certificate().cloned().map(Stored::Final));
    }

    /// L4: blocks up to the tip are of no more use, and would keep out those that are.
    fn drop_settled(&mut self) {
        let tip = self.tip().height;
        self.proposed.retain(|block, _| block.height > tip);
        self.fetched.retain(|block, _| block.height > tip);
        self.confirmed.retain(|block| block.height > tip);
    }

    /// M5.
    pub fn confirm(&mut self, block: BlockId) {
        self.confirmed.insert(block);
    }

    pub fn hold(&mut self, executed: Executed) -> Arc<Block> {
        let block = executed.block().expect("only the base has no block").clone();
        self.unwritten.push(Stored::Block(block.clone()));
        self.newest_rules = self.newest_rules.max(executed.rules()).max(block.previewed_rules());
        self.chain.insert(executed);
        block
    }

    /// N3.
    pub fn backfill(&mut self, piece: Piece) {
        self.unwritten.push(Stored::Backfilled(Box::new(piece)));
    }

    /// N3.
    pub fn note_spent(&mut self, expense: Expense) {
        self.unwritten.push(Stored::Spent(expense, self.tip().height));
    }

    /// N3.
    pub fn note_archived(&mut self, words: Vec<Archived>) {
        self.unwritten.push(Stored::Archived(words, self.tip().height));
    }

    /// Says whether it is small enough to be a block at all.
    pub fn keep_proposed(&mut self, block: &Arc<Block>) -> bool {
        let fits = block.is_within_limits();
        // One far above the tip would never be cleared away, and would push out those that we need.
        let above_tip = block.header.height.0.saturating_sub(self.tip().height.0);
        if fits && (1..=2 * MAX_PROPOSED as u64).contains(&above_tip) {
            self.proposed.insert(block.header.id(), block.clone());
            if self.proposed.len() > MAX_PROPOSED {
                self.proposed.pop_first();
            }
        }
        fits
    }

    /// Keeps as much of a branch, newest first, as is really the wanted block and its ancestors above the tip.
    pub fn keep_branch(&mut self, mut wanted: BlockId, branch: Vec<Arc<Block>>) -> bool {
        let (tip, above_ours) = (wanted, wanted.height.0.saturating_sub(self.tip().height.0));
        for block in branch.into_iter().take(above_ours.min(MAX_FETCHED as u64 / 2) as usize) {
            if block.header.id() != wanted || block.body.hash() != block.header.body {
                break;
            }
            let parent = block.header.parent_id();
            self.fetched.insert(wanted, block);
            if self.fetched.len() > MAX_FETCHED {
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
        let genuine = (1..=MAX_RUN_BLOCKS).contains(&blocks.len())
            && blocks.iter().map(codec::encoded_len).sum::<usize>() <= MAX_RUN_BYTES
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

    /// G5: around a rescue's start, a run may be signed by the committee before it or by the one after. With several
    /// rescues in a row, that is any of theirs.
    fn signers(&self, epoch: Epoch) -> &Committee {
        let charters = self.chain.charters_in_force().chain(self.chain.awaited_charter());
        let mut others = charters.map(|charter| &charter.committee).chain([self.chain.lineage().latest()]);
        others.find(|committee| committee.epoch == epoch).unwrap_or(self.committee())
    }

    /// Holds a block that has an honest vote, and its ancestors, if all of them are at hand. It fetches nothing.
    pub fn hold_if_at_hand(&mut self, block: BlockId) {
        self.unheld(block).iter().flatten().for_each(|block| self.hold_vouched(block));
    }

    /// As [`Self::unheld`], and has what is lacking fetched.
    fn gather(&mut self, block: BlockId) -> Option<Vec<Arc<Block>>> {
        self.unheld(block).map_err(|lacking| self.wanted = self.wanted.or(lacking)).ok()
    }

    /// Those of a block and its ancestors that are not held, oldest first, if all of them are at hand. Fails with the
    /// newest that is lacking, or with none if fetching by hash would not help.
    fn unheld(&self, block: BlockId) -> Result<Vec<Arc<Block>>, Option<BlockId>> {
        if self.paused || !self.chain.has_state() {
            return Err(None);
        }
        let (mut missing, mut at) = (Vec::new(), block);
        let base = loop {
            match self.chain.get(&at.hash) {
                Some(held) => break held,
                None if at.height <= self.tip().height => return Err(None),
                None => missing.push(self.at_hand(at).ok_or(Some(at))?.clone()),
            }
            at = missing[missing.len() - 1].header.parent_id();
        };
        // The voter had a final certificate nearer to the block than this. We must get that one first (L4).
        let bytes = base.bytes_since(self.chain.tip()) + missing.iter().map(codec::encoded_len).sum::<usize>();
        let count = block.height.0.saturating_sub(self.tip().height.0);
        let ends_rescue =
            matches!(&missing[..], [first] if base.id() == self.origin() && first.body.entries.is_empty());
        if !missing.is_empty() && !ends_rescue && (bytes > MAX_HELD_BYTES || count > MAX_RUN_BLOCKS as u64) {
            return Err(None);
        }
        missing.reverse();
        Ok(missing)
    }

    fn check(&mut self, block: &Arc<Block>, verifier: &dyn Verifier) -> bool {
        // A block is held only once we or an honest voter have checked it.
        if let Some(held) = self.chain.get(&block.header.hash()) {
            return held.block() == Some(block);
        }
        let parent = self.chain.get(&block.header.parent).expect("the parent was obtained");
        self.chain.execute(parent, block.clone(), verifier).map(|executed| self.hold(executed)).is_ok()
    }

    fn hold_vouched(&mut self, block: &Arc<Block>) {
        if self.chain.get(&block.header.hash()).is_none() {
            let parent = self.chain.get(&block.header.parent).expect("blocks are held from the tip up");
            match self.chain.skim(parent, block.clone()) {
                Ok(executed) => drop(self.hold(executed)),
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

    fn counts_after(&self, block: BlockId) -> (Height, Vec<StreamCounts>) {
        let held = self.chain.get(&block.hash).unwrap_or(self.chain.tip());
        (held.id().height, held.all_counts())
    }

    fn tip_rules(&self) -> Rules {
        self.chain.tip().rules()
    }

    fn tip_time(&self) -> Time {
        self.chain.tip().time()
    }

    fn parent_time(&self, block: BlockId) -> Option<Time> {
        let parent = self.chain.get(&block.hash).filter(|_| self.chain.has_state() && !self.paused)?;
        (!parent.ends_epoch() || block == self.origin()).then(|| parent.time())
    }

    fn has_room_after(&self, parent: BlockId) -> bool {
        // G5: a rescue's start becomes final only with its first child, which is empty.
        let is_small = |parent: &Arc<Executed>| parent.bytes_since(self.chain.tip()) < MAX_UNFINAL_BYTES;
        (self.chain.get(&parent.hash).is_some_and(is_small) || parent == self.origin()) && self.intake.allows_vote()
    }

    fn obtain(&mut self, block: BlockId) -> bool {
        self.gather(block).inspect(|unheld| unheld.iter().for_each(|block| self.hold_vouched(block))).is_some()
    }

    fn obtain_checked(&mut self, block: BlockId, verifier: &dyn Verifier) -> bool {
        self.gather(block).is_some_and(|unheld| unheld.iter().all(|block| self.check(block, verifier)))
    }

    fn execute(&mut self, block: &Arc<Block>, verifier: &dyn Verifier) -> bool {
        self.intake.checked(block, self.chain.get(&block.header.parent).expect("the parent was obtained"));
        self.check(block, verifier)
    }

    fn holds_forgery(&self, block: &Block, verifier: &dyn Verifier) -> bool {
        self.chain.holds_forgery(block, verifier)
    }

    fn doubts(&self, certificate: &Certificate) -> bool {
        let (signers, block) = (self.signers(certificate.statement.epoch), certificate.block());
        self.successors.as_ref().is_some_and(|later| signers.epoch < later.epoch && signers.keys() != later.keys())
            && !self.confirmed.contains(&block)
            && self.stranded.as_ref().is_none_or(|ours| ours.block() != block)
    }

    fn finalize(&mut self, certificate: &Verified<Certificate>) {
        let finalized = self.chain.finalize(certificate);
        self.drop_settled();
        self.unwritten.push(Stored::Final(Certificate::clone(certificate)));
        self.finalized.push((finalized, Certificate::clone(certificate)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::{
        Amount, Body, Bulletin, Charter, Committees, Entry, Header, MAX_BLOCK_ENTRIES, Placement, ShardId, StateRoots,
        fixtures,
    };

    const SHARD: ShardId = ShardId(0);

    /// With as many of these fares as a leader may put in.
    fn child(chain: &Chain, parent: BlockId, fares: usize) -> Arc<Block> {
        let mut draft = chain.draft(chain.get(&parent.hash).unwrap(), chain.genesis().time, Seat::new(0));
        let mut fare = fixtures::transfer(0, 0, 1, 0);
        for index in 0..fares as u128 {
            fare.transfer.nonce = (u128::from(parent.height.0) << 64 | index).to_le_bytes();
            draft.add(Entry::Transfer(fare.clone()), &AlreadyChecked).ok();
        }
        draft.finish().block().unwrap().clone()
    }

    fn warrant(genesis: &Arc<Genesis>, number: u64, start: BlockId) -> Verified<Warrant> {
        let governance = Chain::from_genesis(genesis.clone(), ShardId::GOVERNANCE, &[]).unwrap();
        let first = governance.draft(governance.tip(), genesis.time, Seat::new(0)).finish();
        let (mut directory, zero) = (genesis.directory.clone(), Hash::ZERO);
        let committee = Committee { epoch: Epoch(2 * number), ..fixtures::committee(SHARD) };
        let author = fixtures::committee(ShardId::GOVERNANCE);
        directory.notices.charters.push(Charter { number, committee, start: Some(start), author });
        let roots = StateRoots { machine: zero, counts: zero, directory: directory.hash(), bookkeeping: zero };
        let at = fixtures::finalize(&Header { state: roots.hash(), ..first.block().unwrap().header.clone() });
        let warrant =
            Bulletin { introductions: Vec::new(), at, roots, other_books: zero, directory }.warrant(|_| true).unwrap();
        Committees::new(genesis).verify_warrant(warrant, &AlreadyChecked).unwrap()
    }

    fn fetch(blocks: &mut BlockTree, block: &Arc<Block>) -> bool {
        blocks.keep_branch(block.header.id(), vec![block.clone()]) && blocks.obtain(block.header.id())
    }

    fn at_genesis() -> Chain {
        let funds = [(fixtures::address(0), Amount(1))];
        let (file, opening) = ledger::opening::write(&Placement::even(1), SHARD, &funds).unwrap();
        Chain::from_genesis(Arc::new(fixtures::genesis(vec![opening])), SHARD, &file).unwrap()
    }

    #[test]
    fn a_voter_far_behind_a_rescues_start_makes_no_run_that_it_cannot_serve() {
        let chain = at_genesis();
        let (genesis, mut voter, mut peer) =
            (chain.genesis().clone(), BlockTree::new(chain.clone()), BlockTree::new(chain));
        // The start is as far above the voter's tip as it will hold: not even an empty block fits on top.
        let mut start = voter.tip();
        for fares in [MAX_BLOCK_ENTRIES, 1024, 128, 16, 0] {
            while let block = child(&voter.chain, start, fares)
                && fetch(&mut voter, &block)
            {
                start = block.header.id();
            }
        }
        assert!(voter.chain.get(&start.hash).unwrap().bytes_since(voter.chain.tip()) > 14 << 20);

        // Each rescue starts from the first block of the one before, which never became final.
        for number in 1..=3 {
            voter.expect(warrant(&genesis, number, start));
            assert!(voter.origin() == start && voter.has_room_after(start), "the rescue would never end");
            let first = child(&voter.chain, start, MAX_BLOCK_ENTRIES);
            assert!(fetch(&mut voter, &first), "it cannot hold the first block of rescue {number}");
            start = first.header.id();
            assert!(!voter.has_room_after(start));
            if number == 1 {
                let mut blocks: Vec<_> = voter.branch(start).cloned().collect();
                blocks.reverse();
                peer.expect(warrant(&genesis, number, first.header.parent_id()));
                let run = FinalRun { blocks, certificate: fixtures::finalize(&first.header).certificate };
                assert!(peer.adopt(&run, &AlreadyChecked), "it has a run that it cannot serve");
            }
        }
        assert!(voter.branch(start).map(codec::encoded_len).sum::<usize>() <= MAX_RUN_BYTES);
    }

    #[test]
    fn a_lying_leader_gets_no_vote_for_a_first_block_that_is_not_empty() {
        let mut voter = BlockTree::new(at_genesis());
        let (genesis, start) = (voter.chain.genesis().clone(), voter.tip());
        let fares = child(&voter.chain, start, 1).body.entries.clone();
        voter.expect(warrant(&genesis, 1, start));
        let honest = child(&voter.chain, start, 0);
        let body = Body { entries: fares, ..honest.body.clone() };
        let lie = Arc::new(Block { header: Header { body: body.hash(), ..honest.header.clone() }, body });
        let verdict = voter.chain.execute(voter.chain.tip(), lie, &AlreadyChecked).err();
        assert_eq!(verdict, Some(chain::BadBlock::TooLarge));
        assert!(voter.execute(&honest, &AlreadyChecked));
    }
}
