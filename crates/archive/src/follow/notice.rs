//! G2: nobody guards a retired shard's keys, so its blocks count only under the root in its retirement notice. No
//! validator proves an old block in that history. So the archive reads on to the notice's height, and compares the root.

use super::Stop;
use super::canvass::Canvass;
use super::source::{PATIENCE, is_busy};
use client::{Client, Unknown};
use protocol::merkle::Frontier;
use protocol::wire::FinalRun;
use protocol::{BlockId, Hash, Height, HistoryRoot, SEATS, Seat, ShardId, WEAK_QUORUM, codec};
use std::collections::BTreeMap;
use std::time::Instant;
use tokio::runtime::Handle;

/// Of one search. The blocks beyond these need another.
const MAX_HASHES: usize = 1 << 19;
/// Of the runs that one search keeps, since the validators may leave before they are asked again.
const MAX_BYTES: usize = 16 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Finding {
    Proven,
    /// The blocks lead to another root, or nobody gives the next.
    Unproven,
    /// The seat's time is up, it has just broken off, or honest validators are busy. Its next search goes on from there.
    Unfinished,
}

pub(super) struct Notice<'a> {
    client: Client,
    canvass: Canvass<'a>,
    shard: ShardId,
    /// Each seat has its own, so that a liar can spoil no other's.
    searches: [Option<Search>; SEATS],
    /// The last search that came to the root.
    proven: Option<Search>,
    /// How many failed searches each seat has given blocks to.
    failures: [u32; SEATS],
}

struct Search {
    from: BlockId,
    at: BlockId,
    history: Frontier,
    /// Of the blocks from `from` on.
    hashes: Vec<Hash>,
    /// By their first heights.
    runs: BTreeMap<Height, FinalRun>,
    bytes: usize,
    /// The last one is asked first.
    givers: Vec<Seat>,
    /// `at`, `history` and `bytes` as they were before another seat added to it.
    own: (BlockId, Frontier, usize),
    /// Where it was begun, or last taken back to.
    resumed_at: BlockId,
}

impl Search {
    fn is_continued_by(&self, run: &FinalRun) -> bool {
        let mut headers = run.blocks.iter().map(|block| &block.header);
        let last = headers.try_fold(self.at, |parent, header| (header.parent_id() == parent).then(|| header.id()));
        last.is_some_and(|last| last.height > self.at.height)
    }

    fn add(&mut self, run: FinalRun, end: Height) {
        let first = self.at.height.next();
        for block in run.blocks.iter().take_while(|block| block.header.height <= end) {
            self.at = block.header.id();
            self.history.push(self.at.hash);
            if self.hashes.len() < MAX_HASHES {
                self.hashes.push(self.at.hash);
            }
        }
        self.bytes = self.bytes.saturating_add(codec::encoded_len(&run));
        if self.bytes <= MAX_BYTES {
            self.runs.insert(first, run);
        }
        if self.givers.len() == 1 {
            self.own = (self.at, self.history.clone(), self.bytes);
        }
    }

    /// Drops all but what its own seat gave first, and says whether that has grown since the last time.
    fn take_back(&mut self, seat: Seat) -> bool {
        (self.at, self.history, self.bytes) = self.own.clone();
        self.hashes.truncate((self.at.height.0 - self.from.height.0) as usize + 1);
        self.runs.retain(|&first, _| first <= self.at.height);
        self.givers = vec![seat];
        std::mem::replace(&mut self.resumed_at, self.at) != self.at
    }

    fn hash_at(&self, height: Height) -> Option<Hash> {
        self.hashes.get(usize::try_from(height.0.checked_sub(self.from.height.0)?).ok()?).copied()
    }
}

impl<'a> Notice<'a> {
    pub fn new(client: Client, runtime: Handle, stop: &'a Stop, shard: ShardId) -> Self {
        let canvass = Canvass::new(runtime, stop);
        Self { client, canvass, shard, searches: Default::default(), proven: None, failures: [0; SEATS] }
    }

    /// A run that a search has read. The caller must verify it like any other.
    pub fn kept_run(&mut self, from: Height) -> Option<FinalRun> {
        self.proven.as_mut()?.runs.remove(&from)
    }

    /// Whether `block`, with which `history` ends, is under the root. It must not be above the root's height.
    pub fn prove(&mut self, seat: Seat, block: BlockId, history: Frontier, end: HistoryRoot) -> Finding {
        if let Some(hash) = self.proven.as_ref().and_then(|proven| proven.hash_at(block.height)) {
            return if hash == block.hash { Finding::Proven } else { Finding::Unproven };
        }
        let begun = self.searches[seat.index()].take().filter(|search| search.from == block);
        let mut search = begun.unwrap_or_else(|| {
            let (hashes, runs, givers) = (vec![block.hash], BTreeMap::new(), vec![seat]);
            let own = (block, history.clone(), 0);
            Search { from: block, at: block, history, hashes, runs, bytes: 0, givers, own, resumed_at: block }
        });
        let (before, finding) = (search.at, self.read_on(&mut search, end));
        // To begin again would need holders who never falter, or read up to the same dead end for ever.
        if finding == Finding::Unproven && search.at.height < end.height && !self.may_be_astray(seat, &search) {
            let finding = if search.at == before { Finding::Unproven } else { Finding::Unfinished };
            self.searches[seat.index()] = Some(search);
            return finding;
        }
        match finding {
            Finding::Proven => (self.proven, self.searches) = (Some(search), Default::default()),
            Finding::Unproven => {
                search.givers.iter().for_each(|giver| self.failures[giver.index()] += 1);
                // The other seat may be the liar, and must not undo what this one has given.
                if search.givers != [seat] {
                    let has_grown = search.take_back(seat);
                    self.searches[seat.index()] = Some(search);
                    return if has_grown { Finding::Unfinished } else { Finding::Unproven };
                }
            }
            Finding::Unfinished => self.searches[seat.index()] = Some(search),
        }
        finding
    }

    /// Whether another seat has added to it, and somebody gives another block in place of its last.
    fn may_be_astray(&self, seat: Seat, search: &Search) -> bool {
        let disputes = |run: FinalRun| run.blocks.first().is_some_and(|block| block.header.id() != search.at);
        search.givers != [seat]
            && self.ask(Seat::all(), search.at.height).into_iter().any(|(_, answer)| answer.is_ok_and(disputes))
    }

    fn read_on(&self, search: &mut Search, end: HistoryRoot) -> Finding {
        let began = Instant::now();
        while search.at.height < end.height {
            if began.elapsed() > PATIENCE {
                return Finding::Unfinished;
            }
            let is_good = |answer: &Result<_, _>| answer.as_ref().is_ok_and(|run| search.is_continued_by(run));
            let mut answers = self.ask(search.givers.last().copied(), search.at.height.next());
            if !answers.iter().any(|(_, answer)| is_good(answer)) {
                answers = self.ask(Seat::all(), search.at.height.next());
            }
            let busy = answers.iter().filter(|(_, answer)| is_busy(answer.as_ref().err())).count();
            answers.retain(|(_, answer)| is_good(answer));
            let best = answers.into_iter().min_by_key(|(seat, _)| self.failures[seat.index()]);
            let Some((giver, Ok(run))) = best else {
                return if busy >= WEAK_QUORUM { Finding::Unfinished } else { Finding::Unproven };
            };
            search.givers.retain(|&other| other != giver);
            search.givers.push(giver);
            search.add(run, end.height);
        }
        let is_root = search.history.len() == end.height.0 + 1 && search.history.root() == end.root;
        if is_root { Finding::Proven } else { Finding::Unproven }
    }

    /// All at once.
    fn ask(&self, seats: impl IntoIterator<Item = Seat>, from: Height) -> Vec<(Seat, Result<FinalRun, Unknown>)> {
        self.canvass.ask_for_blocks(&self.client, self.shard, seats, from)
    }
}
