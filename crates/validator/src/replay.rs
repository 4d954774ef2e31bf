//! How a validator starts again from its log.

use crate::history::retention::Retention;
use crate::storage::block_tree::BlockTree;
use crate::storage::budget::Budget;
use crate::storage::holdings::Holdings;
use crate::storage::record::Stored;
use crate::storage::survey::Survey;
use crate::{Config, Core, Input, Validator};
use chain::{Chain, Skimmable, Unsaved};
use consensus::{Blocks, Replica, VotingState};
use protocol::wire::Archived;
use protocol::{AlreadyChecked, Block, Certificate, Height, Now, SecretKey, Verifier, codec};
use protocol::{Committees, Genesis, Moment, ShardId, WINDOW};
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

/// As many as a validator votes for above its tip, and a window more.
const MAX_ORPHANS: usize = 4 * WINDOW;

pub struct Setup {
    pub key: SecretKey,
    pub config: Config,
    pub verifier: Arc<dyn Verifier>,
    /// Drawn afresh by every process.
    pub entropy: [u8; 32],
}

/// What a disk says of its validator's signing.
#[derive(Clone, Default)]
pub(crate) struct Found {
    pub voting: Option<VotingState>,
    /// R3.
    pub lost: bool,
    /// R6.
    pub admitted: bool,
    pub doubted: bool,
}

impl Setup {
    pub(crate) fn replica(&self, blocks: &BlockTree, found: Found, now: Moment) -> Replica {
        let mut voting = found.voting.unwrap_or_else(|| VotingState::new(blocks.committee().epoch, blocks.origin()));
        // R6: an operator's word holds only beside its bookmark. Otherwise a copy of the disk would repeat it.
        if found.lost || found.doubted && (found.admitted || voting.is_recovering()) {
            voting.distrust();
        } else if found.admitted {
            voting.admit_loss();
        } else if found.doubted {
            voting.doubt();
        }
        Replica::new(self.key.clone(), voting, blocks, self.config.timing(), self.verifier.clone(), self.entropy, now)
    }
}

/// A record of the log, after the work on it that any thread can do.
pub struct Decoded {
    /// None if it is malformed.
    stored: Option<Stored>,
    bytes: u64,
    is_skimmed: bool,
    block: Option<Skimmable>,
}

impl Decoded {
    /// R2: with `skims_above`, blocks above that height are only skimmed, and the replay must be [sealed](Replay::seal).
    pub fn new(bytes: &[u8], skims_above: Option<Height>) -> Self {
        let stored = codec::decode(bytes).ok();
        let block = match (&stored, skims_above) {
            (Some(Stored::Block(it)), Some(base)) if it.header.height > base => Some(Skimmable::new(it.clone())),
            _ => None,
        };
        Self { stored, bytes: bytes.len() as u64, is_skimmed: skims_above.is_some(), block }
    }
}

/// Rebuilds a validator from a base state and the records of its log.
pub struct Replay {
    chain: Chain,
    voting: Option<VotingState>,
    /// The last blocks that lacked their parent. Nobody else may have those that we voted for last.
    orphans: VecDeque<Arc<Block>>,
    /// The highest final certificate whose block was lacking.
    stranded: Option<Certificate>,
    /// Whether the chain only stands in for one of a shard that is not known yet.
    standby: bool,
    born: bool,
    distrusted: bool,
    admitted: bool,
    doubted: bool,
    /// The height of the whole snapshot that it began with.
    base: Height,
    /// That of the state on which the records are executed, and how much log lies between the two.
    start: (Height, u64),
    unsaved: Unsaved,
    unread_up_to: Option<Height>,
    /// The highest block that the records call final, whether or not they lead to it.
    named_final: Height,
    bytes_since_start: u64,
    holdings: Holdings,
    budget: Budget,
    archived: Vec<Archived>,
    older_snapshots: BTreeSet<Height>,
}

impl Replay {
    pub fn new(base: Chain) -> Self {
        Self {
            base: base.tip().id().height,
            start: (base.tip().id().height, 0),
            unsaved: Unsaved::after(&base),
            unread_up_to: None,
            named_final: Height(0),
            chain: base,
            voting: None,
            orphans: VecDeque::new(),
            stranded: None,
            standby: false,
            born: false,
            distrusted: false,
            admitted: false,
            doubted: false,
            bytes_since_start: 0,
            holdings: Holdings::default(),
            budget: Budget::default(),
            archived: Vec::new(),
            older_snapshots: BTreeSet::new(),
        }
    }

    /// R2: on a state that changes have brought from the snapshot of height `base`, in place of so much log.
    pub fn updated(chain: Chain, base: Height, logged_bytes: u64) -> Self {
        Self { base, start: (chain.tip().id().height, logged_bytes), ..Self::new(chain) }
    }

    /// The height of the state on which the records are executed.
    pub fn start(&self) -> Height {
        self.start.0
    }

    /// R2: it is not given all the records up to this height.
    pub fn leave_unread(&mut self, top: Option<Height>) {
        self.unread_up_to = top;
    }

    /// G3: for a validator without a snapshot whose shard is not in the genesis. Governance will say which it is.
    pub fn standby(genesis: Arc<Genesis>) -> Self {
        Self { standby: true, ..Self::new(Chain::stateless(genesis, ShardId::GOVERNANCE)) }
    }

    /// N3: the heights of the snapshots on the disk. Any above the base have been found damaged.
    pub fn snapshots(&mut self, heights: impl IntoIterator<Item = Height>) {
        self.older_snapshots = heights.into_iter().filter(|&height| height < self.base).collect();
    }

    /// Blocks that lack their parent are not executed. Peers have the final ones too.
    pub fn record(&mut self, bytes: &[u8]) {
        self.take(Decoded::new(bytes, None));
    }

    pub fn take(&mut self, Decoded { stored, bytes, is_skimmed, block: skimmable }: Decoded) {
        let chain = &mut self.chain;
        let Some(stored) = stored else { return self.distrust() };
        self.holdings.replay(&stored);
        if chain.tip().id().height > self.start.0 {
            self.bytes_since_start += bytes;
        }
        match stored {
            Stored::Born => self.born = true,
            Stored::Backfilled(_) => {}
            Stored::Archived(words, _) => self.archived = words,
            Stored::Spent(expense, _) => self.budget.note(expense),
            Stored::Voting(voting) => (self.voting, self.admitted) = (Some(*voting), false),
            Stored::Admitted => self.admitted = true,
            Stored::Warrant(warrant) => {
                match Committees::new(chain.genesis()).verify_warrant(*warrant, &AlreadyChecked) {
                    Ok(warrant) if self.standby && warrant.charter.start.is_none() => {
                        (*chain, self.standby) = (Chain::founded(chain.genesis().clone(), warrant), false);
                    }
                    Ok(warrant) => chain.expect(warrant),
                    Err(_) => self.distrust(),
                }
            }
            Stored::Block(block) => {
                let skimmed = skimmable.and_then(|it| chain.skim_prepared(chain.get(&block.header.parent)?, it).ok());
                let follows = skimmed.map(|it| chain.insert(it)).is_some() || chain.insert_checked(block.clone());
                if !follows && block.header.height > chain.tip().id().height {
                    self.orphans.drain(..(self.orphans.len() + 1).saturating_sub(MAX_ORPHANS));
                    self.orphans.push_back(block);
                }
            }
            Stored::Final(certificate) => {
                let block = certificate.block();
                self.named_final = self.named_final.max(block.height);
                if chain.get(&block.hash).is_none() {
                    self.stranded.take_if(|lower| lower.block().height < block.height);
                    self.stranded.get_or_insert(certificate);
                } else if block.height > chain.tip().id().height
                    && let Ok(certificate) = certificate.verify(chain.committee(), &AlreadyChecked)
                {
                    let finalize = if is_skimmed { Chain::finalize_unsealed } else { Chain::finalize };
                    self.unsaved.add(&finalize(chain, &certificate));
                }
            }
        }
    }

    /// R2: hashes what was skimmed, and says whether it has the certified root. If not, this replay is worthless.
    pub fn seal(&mut self) -> bool {
        self.chain.seal_held()
    }

    /// As far as the records so far have brought it.
    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    pub fn into_chain(self) -> Chain {
        self.chain
    }

    /// Above the chain's tip if a snapshot or a part of the log is lost.
    pub fn named_final(&self) -> Height {
        self.named_final
    }

    /// Whether the records are those of a validator that has been started before.
    pub fn has_run(&self) -> bool {
        self.voting.is_some()
    }

    /// R3: the log's end is damaged, or it is a restored backup.
    pub fn distrust(&mut self) {
        self.distrusted = true;
    }

    /// R6: nothing outside this disk shows that it is the newest.
    pub fn doubt(&mut self) {
        self.doubted = true;
    }

    /// R3: whether the validator would start as recovering.
    pub fn is_lost(&self) -> bool {
        self.distrusted || self.admitted || self.voting.as_ref().map_or(!self.born, VotingState::is_recovering)
    }

    /// R6: the record that ends all doubt about a disk that is not lost.
    pub fn trusted(&self) -> Stored {
        let Some(mut voting) = self.voting.clone() else { return Stored::Born };
        if self.doubted {
            voting.doubt();
        }
        voting.vouch();
        Stored::Voting(Box::new(voting))
    }

    pub fn finish(mut self, setup: Setup, now: Now) -> Validator {
        let lost = self.distrusted || (self.voting.is_none() && !self.born && !self.admitted);
        let found = Found { voting: self.voting, lost, admitted: self.admitted, doubted: self.doubted };
        let mut blocks = BlockTree::new(self.chain);
        blocks.stranded = self.stranded;
        for block in self.orphans {
            blocks.keep_branch(block.header.id(), vec![block]);
        }
        let retention = Retention::new(&self.archived, self.older_snapshots);
        let survey = self.unread_up_to.map(|top| Survey::begin(top, &mut self.holdings, now.moment));
        let mut validator = Validator::new(setup, blocks, found, retention, self.standby, now).holding(
            self.holdings,
            survey,
            self.budget,
        );
        validator.snapshots().resume(self.start.1 + self.bytes_since_start, self.bytes_since_start, self.unsaved);
        validator.snapshots().skipped = (self.start.0 > self.base).then(|| self.base.next()..=self.start.0);
        validator.check_skipped_log();
        // N3: a base above the genesis is a saved snapshot. A validator that refuses transfers is long in making another.
        if self.base > Height(0) {
            validator.handle(Input::SnapshotSaved(self.base), now);
        }
        validator
    }
}
