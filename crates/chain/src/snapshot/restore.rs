//! Rebuilds a chain from a stranger's snapshot. Nothing is kept until a certified root vouches for it, so a liar can
//! neither plant state nor fill our memory.

use super::trust::{Paging, Trust};
use super::unpacked::{Hashed, Unpacked};
use super::{Head, Item, PART_BYTES, Tip};
use crate::backlog::Backlog;
use crate::epoch::KeyChanges;
use crate::error::certified;
use crate::fingerprints::Arrival;
use crate::machine::Machine;
use crate::memory::{BlockResults, Memory};
use crate::state::State;
use crate::streams::{Sent, Streams};
use crate::{BadSnapshot, Chain, Executed};
use governance::Governance;
use ledger::opening::Remembered;
use ledger::{FingerprintTable, Import, Ledger, PieceRecords, RowImport, Rows};
use protocol::merkle::{Frontier, Proof};
use protocol::{
    Committees, Directory, Epoch, Genesis, Hash, Header, Height, Lineage, Link, ShardId, StreamEntry, Verifier, Zip215,
    is_full_page,
};
use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

/// A snapshot is fetched in about this many round trips...
const ROUND_TRIPS: u32 = 64;
/// ...but with no more under way than a validator serves in 25 ms, which is fewer questions than it queues for one asker.
const MAX_PARTS_IN_FLIGHT: u32 = 12;

pub struct Restore {
    genesis: Arc<Genesis>,
    trust: Trust,
    head: Head,
    /// None after a bad part.
    next: Option<u32>,
    /// By slot. All but the last are whole.
    streams: Vec<(Frontier, Backlog)>,
    machine: Arriving,
    fingerprints: Arrival,
    rows: RowImport,
    /// Newest first, each with its hash.
    blocks: Vec<(Hash, Arc<BlockResults>)>,
    forgotten: Option<Frontier>,
}

enum Arriving {
    Nothing,
    Ledger(Import),
    Governance(Arc<Governance>),
}

impl Restore {
    /// Follows the shard's committees from the genesis to the snapshot's certificate.
    pub fn begin(
        genesis: Arc<Genesis>,
        shard: ShardId,
        part_0: &[u8],
        verifier: &dyn Verifier,
    ) -> Result<Self, BadSnapshot> {
        let (head, mut committees) = (Head::decode(part_0)?, Committees::new(&genesis));
        for introduction in &head.introductions {
            committees.admit(introduction, verifier)?;
        }
        let paging = Paging { shard, committees, count: head.introductions.len(), known: None };
        let has_more = is_full_page(&head.introductions);
        let trust = if has_more { Trust::Paging(paging) } else { paging.vouch(&head, &genesis, verifier)? };
        let (streams, blocks) = (Vec::new(), Vec::new());
        Ok(Self {
            genesis,
            trust,
            rows: RowImport::begin(head.extension.rows),
            head,
            next: Some(1),
            streams,
            machine: Arriving::Nothing,
            fingerprints: Arrival::default(),
            blocks,
            forgotten: None,
        })
    }

    /// M5: old keys verify from the genesis too. So a stranger's snapshot must pass this, with the newest directory that
    /// is known, before any more of it is fetched. If pages are still to come, it is they that must pass.
    pub fn require_present_keys(&mut self, known: &Directory) -> Result<(), BadSnapshot> {
        match &mut self.trust {
            Trust::Paging(paging) => paging.known = Some(Box::new(known.clone())),
            Trust::Vouched(lineage) => self.head.require_present_keys(lineage, known)?,
        }
        Ok(())
    }

    /// The shard that a snapshot claims to be of: a standby's configuration does not say.
    pub fn shard_of(part_0: &[u8]) -> Result<ShardId, BadSnapshot> {
        Ok(Head::decode(part_0)?.tip.shard())
    }

    pub fn height(&self) -> Height {
        self.head.tip.height()
    }

    /// None at height 0. While pages are still to come, it is only a claim.
    pub fn header(&self) -> Option<&Header> {
        self.head.tip.header()
    }

    /// Whether pages are still to come.
    pub fn is_paging(&self) -> bool {
        matches!(self.trust, Trust::Paging(_))
    }

    /// Old keys could go on with pages for ever. A true snapshot's hold no more than its shard's present lineage.
    pub fn has_outgrown(&self, present: &Lineage) -> bool {
        matches!(&self.trust, Trust::Paging(paging) if paging.count > present.unfold(Epoch(0), Epoch(0)).count())
    }

    pub fn parts(&self) -> u32 {
        self.head.parts
    }

    /// How many to ask for at once. Its sender keeps an old state alive until the last has come.
    pub fn parts_in_flight(&self) -> u32 {
        (self.parts() / ROUND_TRIPS).clamp(1, MAX_PARTS_IN_FLIGHT)
    }

    /// About how large all the parts are together.
    pub fn rough_bytes(&self) -> u64 {
        u64::from(self.parts()) * PART_BYTES as u64
    }

    /// X6: each link with the kept entries of its stream, which are its last. None until all of them have come.
    pub fn streams(&self) -> Option<impl Iterator<Item = (&Link, impl Iterator<Item = &StreamEntry>)>> {
        let kept = self.streams.iter().map(|(_, backlog)| backlog.entries().run(backlog.kept()));
        (self.next.is_some() && self.has_streams()).then(|| self.head.links().zip(kept))
    }

    /// X6: a height of `peer` by which it had sent all that this shard has received from it.
    pub fn sent_by(&self, peer: ShardId) -> Height {
        self.head.peers.get(peer.slot()).map_or(Height(0), |(_, _, acknowledged)| acknowledged.sent_by)
    }

    fn has_streams(&self) -> bool {
        matches!(self.trust, Trust::Vouched(_))
            && self.streams.len() == self.head.peers.len()
            && self.open_link().is_none()
    }

    /// None once all have come, or a bad one has.
    pub fn next_part(&self) -> Option<u32> {
        self.next.filter(|&next| next < self.parts())
    }

    /// A part that is malformed or out of turn changes nothing. After any other error, begin again.
    pub fn add(&mut self, part: &[u8]) -> Result<(), BadSnapshot> {
        self.add_with(part, &Zip215)
    }

    /// The same, with a verifier of the caller's for the pages.
    pub fn add_with(&mut self, part: &[u8], verifier: &dyn Verifier) -> Result<(), BadSnapshot> {
        self.add_unpacked(Unpacked::new(part)?, verifier)
    }

    pub fn add_unpacked(&mut self, part: Unpacked, verifier: &dyn Verifier) -> Result<(), BadSnapshot> {
        let Unpacked { index, items } = part;
        if Some(index) != self.next_part() || items.is_empty() {
            return Err(BadSnapshot::OutOfOrder);
        }
        self.next = None;
        items.into_iter().try_for_each(|(item, hashed)| self.add_item(item, hashed, verifier))?;
        match (self.is_whole(), index + 1 == self.parts()) {
            (true, false) => return Err(BadSnapshot::OutOfOrder),
            (false, true) => return Err(BadSnapshot::Incomplete),
            _ => self.next = Some(index + 1),
        }
        Ok(())
    }

    pub(super) fn add_item(&mut self, item: Item, hashed: Hashed, verifier: &dyn Verifier) -> Result<(), BadSnapshot> {
        if let Trust::Paging(paging) = &mut self.trust {
            let Item::Introductions(page) = item else { return Err(BadSnapshot::OutOfOrder) };
            paging.committees.admit_page(paging.shard, &page, paging.known.as_deref(), verifier)?;
            paging.count += page.len();
            if !is_full_page(&page) {
                self.trust = paging.vouch(&self.head, &self.genesis, verifier)?;
            }
            return Ok(());
        }
        let root = self.head.roots.machine;
        match (item, &mut self.machine) {
            (Item::Stream(forgotten), _) => self.begin_stream(forgotten)?,
            (Item::Entries(proof, entries), _) => self.add_entries(&proof, entries)?,
            (Item::Governance(bytes), Arriving::Nothing) => {
                let governance = Governance::decode_under(&root, &bytes);
                certified(governance.is_some(), "state of governance")?;
                self.machine = governance.map(Arc::new).map_or(Arriving::Nothing, Arriving::Governance);
            }
            (Item::Outline(outline), Arriving::Nothing) => {
                self.machine = Arriving::Ledger(Import::begin(outline, &root)?)
            }
            (Item::Accounts(piece), Arriving::Ledger(import)) => {
                import.add_built(&piece, &PieceRecords::default(), hashed.accounts)?
            }
            (Item::PackedAccounts(piece, records), Arriving::Ledger(import)) => {
                import.add_built(&piece, &records, hashed.accounts)?
            }
            (
                Item::Governance(_)
                | Item::Outline(_)
                | Item::Accounts(_)
                | Item::AccountsWithRecords(..)
                | Item::PackedAccounts(..)
                | Item::AccountEdits(_)
                | Item::RowEdits(_)
                | Item::FingerprintEdit(..)
                | Item::Introductions(_),
                _,
            ) => {
                return Err(BadSnapshot::OutOfOrder);
            }
            (Item::Block(header, _), _) => {
                let minutes = hashed.block.expect("it was unpacked");
                certified(minutes.header == *header, "memory")?;
                self.add_block(minutes)?
            }
            (Item::FingerprintOutline(outline), _) => {
                self.fingerprints.begin(outline, self.head.extension.fingerprints)?
            }
            (Item::Fingerprints(kept), _) => self.fingerprints.add(kept)?,
            (Item::Rows(piece), _) => self.rows.add(&piece, hashed.rows)?,
            (Item::History(forgotten), _) => self.add_history(forgotten)?,
        }
        Ok(())
    }

    /// The link of the latest stream to begin, unless that stream is whole.
    fn open_link(&self) -> Option<&Link> {
        let ((stream, _), (link, ..)) = self.streams.iter().zip(&self.head.peers).next_back()?;
        (stream.len() < link.counts.sent).then_some(link)
    }

    fn begin_stream(&mut self, forgotten: Frontier) -> Result<(), BadSnapshot> {
        let next = self.head.peers.get(self.streams.len()).filter(|_| self.open_link().is_none());
        let (_, _, acknowledged) = next.ok_or(BadSnapshot::OutOfOrder)?;
        certified(forgotten.len() == acknowledged.entries, "streams")?;
        let backlog = Backlog::after(&forgotten);
        self.streams.push((forgotten, backlog));
        self.verify_stream_if_whole()
    }

    fn add_entries(&mut self, proof: &Proof, entries: Vec<StreamEntry>) -> Result<(), BadSnapshot> {
        let link = self.open_link().ok_or(BadSnapshot::OutOfOrder)?.clone();
        let (stream, backlog) = self.streams.last_mut().expect("an open link has a stream");
        let leaves: Vec<_> = entries.iter().map(StreamEntry::hash).collect();
        let follows = !entries.is_empty() && (proof.start, proof.len) == (stream.len(), link.counts.sent);
        certified(follows && proof.verify(&leaves, &link.stream).is_ok(), "streams")?;
        leaves.iter().for_each(|&leaf| stream.push(leaf));
        entries.into_iter().zip(leaves).for_each(|(entry, leaf)| backlog.push(entry, leaf));
        self.verify_stream_if_whole()
    }

    /// This is what vouches for the stream's forgotten beginning.
    fn verify_stream_if_whole(&self) -> Result<(), BadSnapshot> {
        let mut streams = self.streams.iter().zip(&self.head.peers);
        let matches = streams.next_back().is_some_and(|((stream, _), (link, ..))| stream.root() == link.stream);
        certified(self.open_link().is_some() || matches, "streams")
    }

    fn oldest_header(&self) -> Option<&Header> {
        self.blocks.last().map(|(_, minutes)| &minutes.header)
    }

    pub(super) fn add_block(&mut self, minutes: Arc<BlockResults>) -> Result<(), BadSnapshot> {
        let tip = self.header().ok_or(BadSnapshot::OutOfOrder)?;
        let expected = self.oldest_header().map_or_else(|| tip.id(), Header::parent_id);
        certified(minutes.header.id() == expected && expected.height >= self.head.horizon.first_remembered, "memory")?;
        self.blocks.push((expected.hash, minutes));
        Ok(())
    }

    fn add_history(&mut self, forgotten: Frontier) -> Result<(), BadSnapshot> {
        let first = self.oldest_header().filter(|header| header.height == self.head.horizon.first_remembered);
        let first = first.filter(|_| self.forgotten.is_none()).ok_or(BadSnapshot::OutOfOrder)?;
        certified((forgotten.len(), forgotten.root()) == (first.height.0, first.history), "history")?;
        self.forgotten = Some(forgotten);
        Ok(())
    }

    fn is_whole(&self) -> bool {
        let has_machine = match &self.machine {
            Arriving::Nothing => false,
            Arriving::Ledger(import) => import.is_complete(),
            Arriving::Governance(_) => true,
        };
        self.has_streams()
            && has_machine
            && self.fingerprints.is_whole(self.head.extension.fingerprints)
            && self.rows.is_complete()
            && (self.forgotten.is_some() || self.header().is_none())
    }

    pub fn finish(mut self) -> Result<Chain, BadSnapshot> {
        if self.next != Some(self.parts()) || !self.is_whole() {
            return Err(BadSnapshot::Incomplete);
        }
        let ledger = match std::mem::replace(&mut self.machine, Arriving::Nothing) {
            Arriving::Ledger(import) => import.finish(),
            other => {
                self.machine = other;
                None
            }
        };
        let rows = std::mem::replace(&mut self.rows, RowImport::begin(None)).finish();
        let fingerprints = std::mem::take(&mut self.fingerprints.table);
        self.finish_with(ledger, fingerprints, rows)
    }

    /// The same, with large state that has come by another way.
    pub(super) fn finish_with(
        self,
        ledger: Option<Ledger>,
        fingerprints: FingerprintTable,
        rows: Rows,
    ) -> Result<Chain, BadSnapshot> {
        certified(self.has_streams(), "streams")?;
        let Self { genesis, trust, head, streams, machine, blocks, forgotten, .. } = self;
        let Trust::Vouched(lineage) = trust else { return Err(BadSnapshot::Incomplete) };
        let lineage = *lineage;
        let machine = match machine {
            Arriving::Governance(governance) => Some(Machine::Governance(governance)),
            _ => ledger.map(|ledger| Machine::Ledger(ledger.into())),
        };
        certified(fingerprints.root() == head.extension.fingerprints, "fingerprints")?;
        let Tip::Final(tip) = head.tip else {
            let (swept, fingerprints_since) = (head.extension.swept, head.extension.fingerprints_since);
            let carried = Remembered { rows, swept, fingerprints, fingerprints_since };
            return Ok(Chain::carrying(lineage, genesis, Some(machine.ok_or(BadSnapshot::Incomplete)?), carried));
        };
        let (machine, mut history) = machine.zip(forgotten).ok_or(BadSnapshot::Incomplete)?;

        let mut memory = Memory::after(&history);
        memory.tombstones.lack(&head.horizon.closed, tip.header.time);
        for (hash, minutes) in blocks.into_iter().rev() {
            history.push(hash);
            memory.push(hash, minutes);
        }
        let (frontiers, backlogs): (Vec<_>, Vec<_>) = streams.into_iter().unzip();
        let mut streams = Streams::default();
        for ((link, committee, acknowledged), stream) in head.peers.into_iter().zip(&frontiers) {
            streams.add_peer(link, stream, committee, acknowledged);
        }
        let mut state = State {
            machine,
            streams,
            directory: head.directory,
            directory_hash: Some(head.roots.directory),
            duties: head.duties,
            committee: Arc::new(lineage.latest().clone()),
            key_changes: KeyChanges::of(&lineage, tip.header.id()),
            rejoins: head.rejoins,
            horizon: head.horizon,
            extension: head.extension,
            fingerprints,
            rows,
            history,
        };
        let roots = state.seal();
        certified(roots == head.roots, "roots")?;

        let (header, minutes) = (&tip.header, memory.newest_first().next().cloned());
        let (id, time) = (header.id(), header.time);
        Ok(Chain {
            genesis_hash: genesis.origin(header.shard).hash,
            genesis,
            has_state: true,
            tip: Arc::new(Executed {
                id,
                time,
                block: None,
                block_bytes: 0,
                log_bytes: 0,
                minutes,
                state,
                roots: Some(roots),
                sent: Sent::default(),
                edits: Arc::default(),
                branch: vec![],
            }),
            final_header: Some(*tip),
            lineage,
            warrants: Vec::new(),
            memory,
            backlogs,
            above: BTreeMap::new(),
        })
    }
}

impl fmt::Debug for Restore {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Restore(at height {}, wanting part {:?} of {})", self.height(), self.next_part(), self.parts())
    }
}
