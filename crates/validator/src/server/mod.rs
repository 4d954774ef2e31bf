//! Serves blocks and snapshots to peers that are behind, and to clients that follow or audit the shard. The work is
//! queued and paced, so that however much is asked, voting goes on.

mod history;
mod shelf;

use crate::outbox::Outbox;
use crate::storage::RUN_BYTES;
use crate::storage::block_tree::BlockTree;
use crate::storage::holdings::Holdings;
use crate::storage::survey::Survey;
use crate::{ClientId, Output, ReadId};
use chain::{Chain, Finalized};
use consensus::Blocks;
use history::{NoRun, Recent, Splice};
use protocol::wire::{
    CatchUp, ConsensusMessage, FinalRun, MAX_FRAME_BYTES, PartId, PeerMessage, Refusal, Reply, SnapshotPart,
};
use protocol::{BlockId, Certificate, Height, Moment, PublicKey, codec};
use shelf::Shelf;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// About 125 MB a second to all askers together, which takes about a fifth of a core.
const PAUSE_PER_BYTE: Duration = Duration::from_nanos(8);
const BURST: Duration = Duration::from_millis(2);
/// Of each lane, as are the reads.
const MAX_JOBS: usize = 256;
const MAX_JOBS_OF_ONE: usize = 16;
const MAX_LOG_READS: usize = 4;
/// Room for the longest run, and for the abandoned blocks that dozens of failed views may have left in between.
const MAX_READ_BYTES: usize = 16 * MAX_FRAME_BYTES;
const BRANCH_BYTES: usize = 1 << 20;
/// Taking a snapshot and cutting it into parts costs about as much as sending this.
const NEW_SNAPSHOT_BYTES: usize = 2 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Asker {
    Peer {
        key: PublicKey,
        is_member: bool,
    },
    Client(ClientId, u64),
    /// N3: a validator that backfills. If we fail to find its block, we have none below `next` either.
    Backfiller {
        key: PublicKey,
        from: Height,
        next: Height,
    },
    /// N3: a validator that lacks a base.
    Baseless(PublicKey),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Want {
    Final(Height),
    Branch {
        tip: BlockId,
        above: Height,
    },
    Part(PartId),
    /// Of a snapshot on the disk.
    SavedPart(PartId),
}

#[derive(Default)]
pub struct Server {
    recent: Recent,
    pub holdings: Holdings,
    /// Until it ends, some of those are only presumed.
    pub survey: Option<Survey>,
    /// For our committee, for other validators and for clients, served in turns. Agreement waits for the first, and
    /// only two of its askers can be hostile.
    lanes: [Lane; 3],
    turn: usize,
    reading: BTreeMap<ReadId, Reading>,
    reading_parts: BTreeMap<ReadId, (Asker, PartId)>,
    /// Its asker must not be told that anything is gone: an archive might then give those blocks up.
    pub failed_read: Option<ReadId>,
    reads_issued: u64,
    rested_at: Moment,
}

/// A read of the log that is under way.
struct Reading {
    asker: Asker,
    splice: Splice,
    max_bytes: usize,
}

#[derive(Default)]
struct Lane {
    jobs: VecDeque<(Asker, Want)>,
    /// Those who want a block that is not final yet.
    early: Vec<(Asker, Height)>,
    shelf: Shelf,
}

impl Server {
    pub fn new(recent_bytes: usize) -> Self {
        Self { recent: Recent::new(recent_bytes), ..Self::default() }
    }

    pub fn ask(&mut self, asker: Asker, want: Want, out: &mut Outbox) {
        let jobs = &mut self.lanes[asker.lane()].jobs;
        if jobs.len() >= MAX_JOBS || jobs.iter().filter(|(other, _)| other.is(asker)).count() >= MAX_JOBS_OF_ONE {
            return asker.refuse(Refusal::Busy, out);
        }
        jobs.push_back((asker, want));
    }

    /// The log may have dropped the blocks up to `released`.
    pub fn ask_for_past(
        &mut self,
        key: PublicKey,
        from: Height,
        top: Option<Height>,
        released: Height,
        out: &mut Outbox,
    ) {
        // A run that we backfilled ourselves is passed on whole, so that copies of copies are cut no finer.
        let start = top.and_then(|top| self.holdings.start_of_run_with(top, released)).unwrap_or(from);
        match self.holdings.next_held(start) {
            next if next > start || from.is_apart() => Asker::Backfiller { key, from, next }.refuse(Refusal::Gone, out),
            _ => self.ask(Asker::Backfiller { key, from, next: from.max(released).next() }, Want::Final(start), out),
        }
    }

    pub fn forget(&mut self, client: ClientId) {
        let gone = Asker::Client(client, 0);
        let Lane { jobs, early, shelf } = &mut self.lanes[gone.lane()];
        jobs.retain(|(asker, _)| !asker.is(gone));
        early.retain(|(asker, _)| !asker.is(gone));
        shelf.forget(gone);
    }

    pub fn finalized(&mut self, finalized: &Finalized, certificate: &Certificate) {
        let tip = certificate.block();
        for executed in &finalized.blocks {
            let block = executed.block().expect("only the base has no block").clone();
            self.holdings.add(&[executed.id(), block.header.parent_id()]);
            self.recent.push(block, executed.block_bytes(), (executed.id() == tip).then(|| certificate.clone()));
        }
        for Lane { jobs, early, .. } in &mut self.lanes {
            let due = early.extract_if(.., |&mut (_, from)| from <= tip.height);
            jobs.extend(due.map(|(asker, from)| (asker, Want::Final(from))));
        }
    }

    /// The log can serve the final blocks up to this height.
    pub fn on_synced(&mut self, height: Height) {
        self.recent.trim(height);
    }

    pub fn advance(&mut self, blocks: &BlockTree, now: Moment, out: &mut Outbox) {
        self.lanes.iter_mut().for_each(|lane| lane.shelf.expire(now));
        self.rested_at = self.rested_at.max(now - BURST);
        while self.rested_at <= now
            && let Some((asker, want)) = self.next_job()
        {
            let bytes = match want {
                Want::Final(from) => self.serve_final(asker, from.max(Height(1)), blocks, out),
                Want::Branch { tip, above } => self.serve_branch(asker, tip, above, blocks, out),
                Want::Part(id) => self.serve_part(asker, id, blocks.chain(), now, out),
                Want::SavedPart(id) => self.read_part(asker, id, out),
            };
            self.rested_at += PAUSE_PER_BYTE * bytes as u32;
        }
    }

    fn next_job(&mut self) -> Option<(Asker, Want)> {
        (0..self.lanes.len()).find_map(|_| {
            self.turn = (self.turn + 1) % self.lanes.len();
            self.lanes[self.turn].jobs.pop_front()
        })
    }

    fn serve_final(&mut self, asker: Asker, from: Height, blocks: &BlockTree, out: &mut Outbox) -> usize {
        let mut readers = self.reading.values().map(|other| other.asker).filter(|other| other.lane() == asker.lane());
        if from > blocks.tip().height {
            let early = &mut self.lanes[asker.lane()].early;
            early.retain(|(other, _)| !other.is(asker));
            early.drain(..(early.len() + 1).saturating_sub(MAX_JOBS));
            early.push((asker, from));
        } else if let Some(run) = self.recent.run(from, self.run_bytes(asker)) {
            return asker.give_run(run, out);
        } else if readers.clone().count() >= MAX_LOG_READS || readers.any(|other| other.is(asker)) {
            asker.refuse(Refusal::Busy, out);
        } else {
            let max_bytes = self.run_bytes(asker);
            self.read_log(Reading { asker, splice: Splice::new(from), max_bytes }, out);
            return max_bytes;
        }
        0
    }

    fn run_bytes(&self, asker: Asker) -> usize {
        if matches!(asker, Asker::Backfiller { .. }) { RUN_BYTES } else { self.recent.run_bytes_to_catch_up() }
    }

    fn read_log(&mut self, reading: Reading, out: &mut Outbox) {
        self.reads_issued += 1;
        let id = ReadId(self.reads_issued);
        out.push(Output::ReadLog {
            id,
            from: self.holdings.filed_under(reading.splice.next),
            max_bytes: reading.max_bytes,
        });
        self.reading.insert(id, reading);
    }

    /// `newest` is the certificate of our newest final block.
    pub fn on_log_read(&mut self, id: ReadId, records: &[Vec<u8>], newest: Option<&Certificate>, out: &mut Outbox) {
        let Some(Reading { asker, mut splice, max_bytes }) = self.reading.remove(&id) else { return };
        let (from, was_cut_short) = (splice.next, records.iter().map(Vec::len).sum::<usize>() >= max_bytes);
        if self.holdings.filed_under(from).is_apart() {
            splice.add_pieces(records);
        } else {
            match history::run_in_records(records, from, self.run_bytes(asker)) {
                Ok(run) => splice.add_run(run),
                Err(NoRun::EndsTooSoon) if was_cut_short && max_bytes < MAX_READ_BYTES => {
                    return self.read_on(Reading { asker, splice, max_bytes: 4 * max_bytes }, out);
                }
                Err(_) => {}
            }
        }
        // The newest blocks may not be in the log yet.
        while !splice.is_whole()
            && let Some(run) = self.recent.run(splice.next, RUN_BYTES)
        {
            splice.add_run(run);
        }
        if !splice.is_whole() && splice.next > from {
            self.read_on(Reading { asker, splice, max_bytes: RUN_BYTES }, out);
        } else if let Some(run) = splice.finish() {
            asker.give_run(run, out);
        } else {
            // L4: we may have it from a snapshot, and be the only honest validator who does. Those who committed to
            // its block still hold that block, and lack only the certificate.
            if let (Asker::Peer { key, is_member: true }, Some(certificate)) = (asker, newest) {
                out.send(key, PeerMessage::Consensus(ConsensusMessage::Certificate(certificate.clone())));
            }
            // One that catches up loses nothing if it turns to a snapshot.
            let is_unread =
                self.survey.as_ref().is_some_and(|it| it.covers(from)) && !matches!(asker, Asker::Peer { .. });
            asker
                .refuse(if self.failed_read == Some(id) || is_unread { Refusal::NotReady } else { Refusal::Gone }, out);
        }
    }

    fn read_on(&mut self, reading: Reading, out: &mut Outbox) {
        self.rested_at += PAUSE_PER_BYTE * reading.max_bytes as u32;
        self.read_log(reading, out);
    }

    fn serve_branch(&self, asker: Asker, tip: BlockId, above: Height, blocks: &BlockTree, out: &mut Outbox) -> usize {
        let Asker::Peer { key: peer, .. } = asker else { return 0 };
        let final_tip = if blocks.branch(tip).next().is_some() { blocks.tip() } else { tip };
        let (mut branch, mut bytes) = (Vec::new(), 0);
        for block in blocks.branch(tip).chain(self.recent.down_from(final_tip)) {
            if block.header.height <= above || bytes >= BRANCH_BYTES {
                break;
            }
            bytes += codec::encoded_len(block);
            branch.push(block.clone());
        }
        out.send(peer, PeerMessage::CatchUp(CatchUp::Branch(branch)));
        bytes
    }

    fn serve_part(&mut self, asker: Asker, id: PartId, chain: &Chain, now: Moment, out: &mut Outbox) -> usize {
        let shelf = &mut self.lanes[asker.lane()].shelf;
        let is_new = id.index == 0 && shelf.lend(asker, chain, now);
        let part = shelf.find(asker, id, now).and_then(|snapshot| {
            Some(SnapshotPart { id: PartId { height: snapshot.height(), ..id }, bytes: snapshot.part(id.index)? })
        });
        let bytes = part.as_ref().map_or(0, |part| part.bytes.len()) + if is_new { NEW_SNAPSHOT_BYTES } else { 0 };
        asker.give_part(part, out);
        bytes
    }

    fn read_part(&mut self, asker: Asker, part: PartId, out: &mut Outbox) -> usize {
        let mut readers = self.reading_parts.values().map(|&(other, _)| other).filter(|it| it.lane() == asker.lane());
        if readers.clone().count() >= MAX_LOG_READS || readers.any(|other| other.is(asker)) {
            asker.refuse(Refusal::Busy, out);
            return 0;
        }
        self.reads_issued += 1;
        let id = ReadId(self.reads_issued);
        self.reading_parts.insert(id, (asker, part));
        out.push(Output::ReadSnapshot(id, part));
        // A part is about as long as a run.
        RUN_BYTES
    }

    pub fn on_snapshot_read(&mut self, read: ReadId, bytes: Option<Vec<u8>>, out: &mut Outbox) {
        match self.reading_parts.remove(&read) {
            Some((asker, _)) if self.failed_read == Some(read) => asker.refuse(Refusal::NotReady, out),
            Some((asker, id)) => asker.give_part(bytes.map(|bytes| SnapshotPart { id, bytes }), out),
            None => {}
        }
    }

    /// It rests for half a burst longer than it must, so that one wake-up serves many small answers.
    pub fn deadline(&self) -> Moment {
        if self.lanes.iter().all(|lane| lane.jobs.is_empty()) { Moment::NEVER } else { self.rested_at + BURST / 2 }
    }
}

impl Asker {
    fn lane(self) -> usize {
        match self {
            Self::Peer { is_member: true, .. } => 0,
            Self::Peer { is_member: false, .. } | Self::Backfiller { .. } | Self::Baseless(_) => 1,
            Self::Client(..) => 2,
        }
    }

    /// Whether it is the same peer or connection, whatever the ticket.
    fn is(self, other: Self) -> bool {
        match (self, other) {
            (Self::Client(one, _), Self::Client(other, _)) => one == other,
            (Self::Backfiller { key, .. }, Self::Backfiller { key: other, .. }) => key == other,
            _ => self == other,
        }
    }

    fn give_run(self, run: FinalRun, out: &mut Outbox) -> usize {
        let bytes = codec::encoded_len(&run);
        match self {
            Self::Peer { key, .. } => out.send(key, PeerMessage::CatchUp(CatchUp::Final(run))),
            Self::Backfiller { key, .. } => out.send(key, PeerMessage::CatchUp(CatchUp::Past(run))),
            Self::Baseless(_) => {}
            Self::Client(client, ticket) => out.reply(client, Reply::Blocks { ticket, run }),
        }
        bytes
    }

    fn give_part(self, part: Option<SnapshotPart>, out: &mut Outbox) {
        match (part, self) {
            (part, Self::Baseless(key)) => out.send(key, PeerMessage::CatchUp(CatchUp::Base(part))),
            (None, _) => self.refuse(Refusal::Gone, out),
            (Some(part), Self::Peer { key, .. } | Self::Backfiller { key, .. }) => {
                out.send(key, PeerMessage::CatchUp(CatchUp::Part(part)))
            }
            (Some(part), Self::Client(client, ticket)) => out.reply(client, Reply::Snapshot { ticket, part }),
        }
    }

    /// A peer that is not answered asks another in time.
    fn refuse(self, why: Refusal, out: &mut Outbox) {
        match self {
            Self::Peer { key, .. } if why == Refusal::Gone => out.send(key, PeerMessage::CatchUp(CatchUp::Gone)),
            Self::Backfiller { key, from, next } if why == Refusal::Gone => {
                out.send(key, PeerMessage::CatchUp(CatchUp::NoPast { from, next }));
            }
            Self::Peer { .. } | Self::Backfiller { .. } | Self::Baseless(_) => {}
            Self::Client(client, ticket) => out.reply(client, Reply::Refused { ticket, why }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_that_ends_before_any_certificate_is_repeated_with_more_but_not_for_ever() {
        let (mut server, mut out, mut sizes) = (Server::default(), Outbox::default(), Vec::new());
        let asker = Asker::Client(ClientId(0), 0);
        server.read_log(Reading { asker, splice: Splice::new(Height(1)), max_bytes: RUN_BYTES }, &mut out);
        let answer = loop {
            match out.take().pop() {
                Some(Output::ReadLog { id, max_bytes, .. }) => {
                    sizes.push(max_bytes);
                    server.on_log_read(id, &[vec![0; max_bytes]], None, &mut out);
                }
                other => break other,
            }
        };
        assert_eq!(sizes, [1, 4, 16, 64, 256, 1024].map(|times| times * RUN_BYTES));
        assert!(matches!(answer, Some(Output::Reply(_, Reply::Refused { why: Refusal::Gone, .. }))));
    }
}
