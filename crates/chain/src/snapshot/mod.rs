//! R3, N3: the final state as a sequence of parts. The same parts go to disk, to peers and to an audit.
//!
//! Part 0 is the [`Head`]: a final header, the committees that lead to it, and the small state. The other parts hold
//! [`Item`]s: the streams, then the machine and its fingerprints and rows, then the memory. Each item is proven by those before it. If the committees
//! fill more than a page, the further pages come first, one to a part, and the head counts only once the last is in.
//! Only those parts hold certificates, so all validators make the same items after them for one height.
//!
//! A chain that has no final block yet has a snapshot too, of height 0. It needs no certificate, because the genesis
//! fixes its roots. The standbys of a rescue start from it when no survivor holds a final certificate (G5).

mod changes;
mod restore;
mod trust;
mod unpacked;
mod update;

pub use changes::{Changes, LogNote, Preface, Unsaved};
pub use restore::Restore;
pub use unpacked::Unpacked;
pub use update::Update;

use crate::backlog::Entries;
use crate::duties::Duties;
use crate::epoch::Rejoins;
use crate::extension::Extension;
use crate::machine::Machine;
use crate::memory::{BlockResults, Horizon};
use crate::state::State;
use crate::{Acknowledged, Chain};
use borsh::{BorshDeserialize, BorshSerialize};
use ledger::{Authorized, BucketEdits, Cutting, Outline, Piece, PieceRecords, RowCutting, RowEdit, RowPiece};
use protocol::codec::{encode, encoded_len};
use protocol::merkle::{Frontier, Proof};
use protocol::{
    Bucket, Committee, Directory, Epoch, FinalHeader, Fingerprints, Hash, Header, Height, Introduction, Link, Record,
    Rules, ShardId, StateRoots, StreamEntry, is_full_page, take_page,
};
use std::fmt;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

/// A part is larger only if a single item is.
const PART_BYTES: usize = 256 << 10;

#[derive(BorshSerialize, BorshDeserialize)]
struct Head {
    version: u16,
    /// How many there are, this one included.
    parts: u32,
    /// The first page.
    introductions: Vec<Introduction>,
    tip: Tip,
    roots: StateRoots,
    directory: Arc<Directory>,
    horizon: Horizon,
    rejoins: Rejoins,
    duties: Arc<Duties>,
    /// By slot.
    peers: Vec<(Link, Arc<Committee>, Acknowledged)>,
    /// U2: it stays last, and no field is added beside it.
    extension: Extension,
}

/// The block whose state a snapshot holds.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
enum Tip {
    /// Height 0, which has no header.
    Genesis(ShardId),
    Final(Box<FinalHeader>),
}

impl Tip {
    fn header(&self) -> Option<&Header> {
        match self {
            Self::Genesis(_) => None,
            Self::Final(certified) => Some(&certified.header),
        }
    }

    fn shard(&self) -> ShardId {
        match self {
            Self::Genesis(shard) => *shard,
            Self::Final(certified) => certified.header.shard,
        }
    }

    fn height(&self) -> Height {
        self.header().map_or(Height(0), |header| header.height)
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Part {
    index: u32,
    items: Vec<Item>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
enum Item {
    /// Begins the stream of the next slot, with the entries that are acknowledged.
    Stream(Frontier),
    /// The next run of that stream's backlog.
    Entries(Proof, Vec<StreamEntry>),
    /// Encoded, so that it can be checked before it is decoded.
    Governance(Vec<u8>),
    Outline(Outline),
    Accounts(Piece),
    /// The tip first and then each one's parent, so that every header is proven by the one before.
    Block(Box<Header>, Vec<Record>),
    /// The blocks before the first that is remembered. The snapshot of height 0 has neither these nor blocks.
    History(Frontier),
    /// The next page, after one that was full.
    Introductions(Vec<Introduction>),
    /// P15: in place of `Accounts`, if any of them has records. It is made only before rules 8.
    AccountsWithRecords(Piece, Authorized),
    /// M10: the buckets that have fingerprints, each with their hash.
    FingerprintOutline(Vec<(Bucket, Hash)>),
    /// Those of the next of these.
    Fingerprints(Arc<Fingerprints>),
    /// I2.
    Rows(RowPiece),
    /// The same as `AccountsWithRecords`, in two thirds of the bytes.
    PackedAccounts(Piece, PieceRecords),
    /// This and the next two are only in [`Changes`].
    AccountEdits(BucketEdits),
    RowEdits(Vec<RowEdit>),
    FingerprintEdit(Bucket, Option<Arc<Fingerprints>>),
}

/// An item that is yet to be copied out of the state.
#[derive(Clone)]
enum Source {
    Ready(Item),
    Entries(Proof, Arc<Entries>, Range<u64>),
    Accounts(Cutting),
    Rows(RowCutting),
    Block(Arc<BlockResults>),
}

impl Source {
    /// About how many bytes its item has.
    fn weight(&self) -> usize {
        match self {
            Self::Ready(item) => encoded_len(item),
            Self::Entries(proof, entries, run) => {
                encoded_len(proof) + entries.run(run.clone()).map(encoded_len).sum::<usize>()
            }
            Self::Accounts(cutting) => cutting.encoded_len(),
            Self::Rows(cutting) => cutting.encoded_len(),
            Self::Block(minutes) => encoded_len(&minutes.header) + size_of_val(&*minutes.records),
        }
    }

    fn item(&self, rules: Rules) -> Item {
        match self {
            Self::Ready(item) => item.clone(),
            Self::Entries(proof, entries, run) => {
                Item::Entries(proof.clone(), entries.run(run.clone()).cloned().collect())
            }
            Self::Accounts(it) if !it.has_records() => Item::Accounts(it.piece()),
            Self::Accounts(it) if rules >= Rules::PACKED_RECORDS => Item::PackedAccounts(it.piece(), it.records()),
            Self::Accounts(it) => Item::AccountsWithRecords(it.piece(), it.listed_records()),
            Self::Rows(cutting) => Item::Rows(cutting.piece()),
            Self::Block(minutes) => Item::Block(Box::new(minutes.header.clone()), minutes.records.to_vec()),
        }
    }
}

fn encode_part(index: u32, sources: &[Source], rules: Rules) -> Vec<u8> {
    encode(&Part { index, items: sources.iter().map(|it| it.item(rules)).collect() })
}

/// It shares the state instead of copying it, so that it is cheap to take, and another thread can write it out.
#[derive(Clone)]
pub struct Snapshot {
    taken: Arc<Taken>,
    /// N3: its validator signs nothing until it is saved.
    pub is_awaited: bool,
}

struct Taken {
    state: State,
    roots: StateRoots,
    tip: Tip,
    /// Of the lineage. There is at least one.
    pages: Vec<Vec<Introduction>>,
    streams: Vec<TakenStream>,
    /// Newest first.
    blocks: Vec<Arc<BlockResults>>,
    history: Frontier,
    /// Some if it holds only changes. Its state then has no accounts.
    changes: Option<Unsaved>,
    /// The parts after the pages. Worked out by whoever first asks, so that taking a snapshot need not.
    plan: OnceLock<Vec<Vec<Source>>>,
}

struct TakenStream {
    forgotten: Frontier,
    entries: Arc<Entries>,
    runs: Vec<(Range<u64>, Proof)>,
}

impl Chain {
    /// Of the tip. None if the chain has no state.
    pub fn snapshot(&self) -> Option<Snapshot> {
        self.snapshot_of(None)
    }

    fn snapshot_of(&self, changes: Option<Unsaved>) -> Option<Snapshot> {
        if !self.has_state {
            return None;
        }
        let streams = self.backlogs.iter().map(|backlog| {
            let runs = std::iter::successors(Some(backlog.run_from(backlog.kept().start)), |last| {
                Some(backlog.run_from(last.end))
            });
            let runs = runs.take_while(|run| !run.is_empty()).map(|run| (run.clone(), backlog.prove(run))).collect();
            TakenStream { forgotten: backlog.forgotten(), entries: Arc::new(backlog.entries().clone()), runs }
        });
        // A tree of its own, or all later blocks would have to remember the way back to it.
        let machine = match &self.tip.state.machine {
            Machine::Ledger(_) if changes.is_some() => Machine::Ledger(Default::default()),
            Machine::Ledger(version) => Machine::Ledger(version.ledger().into()),
            governance => governance.clone(),
        };
        let since = changes.as_ref().map_or(Height(0), Unsaved::since);
        let mut rest = self.lineage.unfold(Epoch(0), Epoch(0));
        let mut pages = vec![take_page(&mut rest)];
        while is_full_page(&pages[pages.len() - 1]) {
            pages.push(take_page(&mut rest));
        }
        let taken = Arc::new(Taken {
            state: State { machine, ..self.tip.state.clone() },
            roots: self.roots(),
            tip: self.final_header.clone().map(Box::new).map_or(Tip::Genesis(self.shard()), Tip::Final),
            pages,
            streams: streams.collect(),
            blocks: self.memory.newest_first().take_while(|it| it.header.height > since).cloned().collect(),
            history: self.memory.history().forgotten(),
            changes,
            plan: OnceLock::new(),
        });
        Some(Snapshot { taken, is_awaited: false })
    }
}

impl Snapshot {
    pub fn height(&self) -> Height {
        self.taken.tip.height()
    }

    /// They give it its layout.
    pub fn rules(&self) -> Rules {
        self.taken.state.extension.rules()
    }

    pub fn parts(&self) -> u32 {
        (self.taken.pages.len() + self.plan().len()) as u32
    }

    pub fn part(&self, index: u32) -> Option<Vec<u8>> {
        Some(match (index as usize).checked_sub(self.taken.pages.len()) {
            None if index == 0 => encode(&self.head()),
            None => encode(&Part { index, items: vec![Item::Introductions(self.taken.pages[index as usize].clone())] }),
            Some(after_pages) => encode_part(index, self.plan().get(after_pages)?, self.rules()),
        })
    }

    /// All the parts in order, letting go of the state as it passes. A page of accounts that changes while a snapshot
    /// shares it is in memory twice.
    pub fn into_parts(self) -> impl Iterator<Item = Vec<u8>> {
        let pages = self.taken.pages.len() as u32;
        let first = Vec::from_iter((0..pages).filter_map(|index| self.part(index)));
        let (rest, rules) = ((pages..).zip(self.plan().to_vec()), self.rules());
        first.into_iter().chain(rest.map(move |(index, sources)| encode_part(index, &sources, rules)))
    }

    fn head(&self) -> Head {
        let Taken { state, roots, .. } = &*self.taken;
        let peers = state.streams.peers().map(|peer| (peer.link.clone(), peer.committee.clone(), peer.acknowledged));
        Head {
            version: self.rules().0,
            parts: self.parts(),
            introductions: self.taken.pages[0].clone(),
            tip: self.taken.tip.clone(),
            roots: roots.clone(),
            directory: state.directory.clone(),
            horizon: state.horizon.clone(),
            rejoins: state.rejoins.clone(),
            duties: state.duties.clone(),
            peers: peers.collect(),
            extension: state.extension.clone(),
        }
    }

    fn plan(&self) -> &[Vec<Source>] {
        self.taken.plan.get_or_init(|| {
            let (mut parts, mut bytes) = (Vec::<Vec<_>>::new(), 0);
            for source in self.taken.sources() {
                let weight = source.weight();
                bytes += weight;
                match parts.last_mut() {
                    Some(part) if bytes <= PART_BYTES => part.push(source),
                    _ => {
                        parts.push(vec![source]);
                        bytes = weight;
                    }
                }
            }
            parts
        })
    }
}

impl Taken {
    fn sources(&self) -> Vec<Source> {
        let mut sources = Vec::new();
        for TakenStream { forgotten, entries, runs } in &self.streams {
            sources.push(Source::Ready(Item::Stream(forgotten.clone())));
            sources
                .extend(runs.iter().map(|(run, proof)| Source::Entries(proof.clone(), entries.clone(), run.clone())));
        }
        if let Machine::Governance(governance) = &self.state.machine {
            sources.push(Source::Ready(Item::Governance(encode(governance))));
        }
        match &self.changes {
            Some(changes) => sources.extend(changes.sources(&self.state)),
            None => self.add_accounts(&mut sources),
        }
        sources.extend(self.blocks.iter().cloned().map(Source::Block));
        sources.extend(self.tip.header().map(|_| Source::Ready(Item::History(self.history.clone()))));
        sources
    }

    /// With their fingerprints and rows.
    fn add_accounts(&self, sources: &mut Vec<Source>) {
        if let Machine::Ledger(version) = &self.state.machine {
            let ledger = version.ledger();
            sources.push(Source::Ready(Item::Outline(ledger.outline())));
            sources.extend(ledger.cuttings().map(Source::Accounts));
        }
        let fingerprints = &self.state.fingerprints;
        sources.extend(
            self.state.extension.fingerprints.map(|_| Source::Ready(Item::FingerprintOutline(fingerprints.outline()))),
        );
        sources.extend(fingerprints.iter().map(|(_, kept)| Source::Ready(Item::Fingerprints(kept.clone()))));
        sources.extend(self.state.rows.cuttings().map(Source::Rows));
    }
}

impl fmt::Debug for Snapshot {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Snapshot(at height {})", self.height())
    }
}
