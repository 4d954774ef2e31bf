//! What a frame says of its shard.

use crate::Error;
use borsh::{BorshDeserialize, BorshSerialize};
use chain::{BadBlock, Chain, Effect, Executed};
use protocol::merkle::Frontier;
use protocol::wire::{FinalRun, MAX_RUN_BLOCKS};
use protocol::{
    AlreadyChecked, Block, BlockId, Charter, Committee, Committees, Directory, Epoch, FinalHeader, Header, Invalid,
    ShardId, Time, Verifier, Warrant, Zip215,
};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Variants are only ever added at the end.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Entry {
    /// The shard goes on from its snapshot at this tip. At height 0 that is its opening. Above that, the archive had the
    /// earlier history before it had this record.
    Base(Tip),
    /// The blocks up to this tip are lost, and the shard goes on from its snapshot there.
    Gap(Tip),
    /// They follow the tip, and are final. The signatures in their bodies are for whoever executes them to check.
    Blocks {
        /// G5: of the rescues that begin among them.
        warrants: Vec<Warrant>,
        run: FinalRun,
    },
    /// G2: the shard had not retired by this time of the keeper's clock.
    Mark { served_at: Time },
    /// G2: governance lists the shard as retired, and its notice does not prove what is recorded.
    Notice(Arc<Directory>),
    /// G2: the same, and no more of the shard will come. What is missing up to its notice is lost.
    End(Arc<Directory>),
    /// An operator's word that the clock of this frame is right, and that any later one before it was ahead.
    Reopen,
}

/// How far a shard is recorded.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tip {
    pub id: BlockId,
    pub time: Time,
    /// That of the next block, unless the shard is rescued.
    pub epoch: Epoch,
    /// Of the hashes of all blocks up to it.
    pub history: Frontier,
    pub has_ended: bool,
}

pub type Tips = BTreeMap<ShardId, Tip>;

impl Tip {
    pub fn of(chain: &Chain) -> Self {
        let (tip, epoch) = (chain.tip(), chain.lineage().latest().epoch);
        Self { id: tip.id(), time: tip.time(), epoch, history: chain.history().clone(), has_ended: false }
    }

    fn push(&mut self, header: &Header) {
        (self.id, self.time) = (header.id(), header.time);
        self.epoch = if header.successor.is_some() { header.epoch.next() } else { header.epoch };
        self.history.push(self.id.hash);
    }
}

impl Entry {
    /// The shard's tip after it. A shard that ends before the record has any of it has the tip of height 0.
    pub(super) fn leads_to(&self, before: Option<&Tip>) -> Tip {
        let mut tip = before.cloned().unwrap_or_else(|| {
            let (height, time, epoch, history) = Default::default();
            Tip { id: BlockId { height, hash: protocol::Hash::ZERO }, time, epoch, history, has_ended: false }
        });
        match self {
            Self::Base(state) | Self::Gap(state) => tip.clone_from(state),
            Self::Blocks { run, .. } => run.blocks.iter().for_each(|block| tip.push(&block.header)),
            Self::End(_) => tip.has_ended = true,
            Self::Mark { .. } | Self::Notice(_) | Self::Reopen => {}
        }
        tip
    }
}

/// Ties every byte of a run to its certificate, and to the tip. `committee` is trusted to have the keys of its last block.
pub fn certify(tip: &Tip, rescues: &[Warrant], run: &FinalRun, committee: &Committee) -> Result<(), Invalid> {
    // L4: a run is held in memory until its last block, each block with a list of those before it.
    if run.blocks.len() > MAX_RUN_BLOCKS {
        return Err(Invalid::TooLong);
    }
    // S8: an epoch that ends by itself needs a certificate of its own, before any later block is executed.
    let reaches = |epoch| {
        let mut charters = rescues.iter().map(|it| &it.charter).filter(|it| it.committee.epoch <= epoch);
        let follow = |reached, it: &Charter| (reached >= it.last_reported_epoch()).then_some(it.committee.epoch);
        charters.try_fold(tip.epoch, follow) == Some(epoch)
    };
    if !run.blocks.iter().all(|block| reaches(block.header.epoch)) {
        return Err(Invalid::WrongCommittee);
    }
    let mut parent = tip.id;
    for block in &run.blocks {
        if block.header.parent_id() != parent || block.header.body != block.body.hash() {
            return Err(Invalid::WrongBlock);
        }
        parent = block.header.id();
    }
    let header = run.blocks.last().ok_or(Invalid::WrongBlock)?.header.clone();
    Zip215.require(&FinalHeader { header, certificate: run.certificate.clone() }.checks(committee)?)
}

/// Executes an [`Entry::Blocks`] that follows the chain's tip. `visit` is shown the chain as it was before the run, and
/// each block with what it did. After an error the chain is of no use.
pub fn execute(
    chain: &mut Chain,
    warrants: Vec<Warrant>,
    run: FinalRun,
    verifier: &dyn Verifier,
    mut visit: impl FnMut(&Chain, &Block, &Executed, Vec<Effect>),
) -> Result<(), Error> {
    for warrant in warrants {
        chain.expect(Committees::new(chain.genesis()).verify_warrant(warrant, &Zip215).map_err(Error::Forged)?);
    }
    let mut parent = chain.tip().clone();
    for block in run.blocks {
        let (shard, height) = (block.header.shard, block.header.height);
        let (executed, effects) =
            chain.execute_with_effects(&parent, block.clone(), verifier).map_err(|why| match why {
                BadBlock::BadSignature => Error::ForgeryIsFinal { shard, height },
                _ => Error::Diverged { shard, height, why: why.to_string() },
            })?;
        visit(chain, &block, &executed, effects);
        parent = chain.insert(executed);
    }
    // The keeper has checked it.
    let certificate = run.certificate.verify(chain.committee(), &AlreadyChecked).map_err(Error::Forged)?;
    chain.finalize(&certificate);
    Ok(())
}
