//! L4, R3: fetching what we lack from any peer: a branch by its hash, final blocks by height, or a whole snapshot.
//! Everything is verified against certificates, so a liar can only waste some time. Those by keys that have left need more (M5).

mod errand;
mod inquiry;
mod straggling;
mod waking;

pub use errand::USUAL_ANSWER_BYTES;
pub use inquiry::{Doubted, word_on};

use crate::Event;
use crate::outbox::Outbox;
use crate::storage::block_tree::BlockTree;
use chain::{BadSnapshot, Chain, Restore};
use consensus::{Blocks, Replica};
use errand::Errand;
use flow::Patience;
use inquiry::Inquiry;
use protocol::wire::{self, FinalRun, PartId, PeerMessage, SnapshotPart};
use protocol::{
    Block, BlockId, Committee, Directory, FAULTS, Height, Moment, Now, PublicKey, SEATS, Seat, ShardId, Verifier,
    WEAK_QUORUM, WINDOW, codec,
};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use straggling::Straggling;

/// A block further above the tip than this is reached from below, by final runs.
const MAX_BRANCH: u64 = 4 * WINDOW as u64;
/// A peer's word that it is ahead counts only if the leader has not brought us there within this time.
const HEARSAY_DELAY: Duration = Duration::from_millis(150);
/// A working shard makes a block every second (L1). Only when agreement has brought us none for longer than that is the
/// word of fewer than three peers believed.
const STUCK_AFTER: Duration = Duration::from_millis(1250);
/// A run is taken only from a peer that owes an answer to one of this many latest questions.
const MAX_UNANSWERED: usize = 2 * SEATS;
const BULK_PATIENCE: Duration = Duration::from_millis(750);
const UNREACHABLE_PAUSE: Duration = Duration::from_millis(50);
const MIN_PARTS_IN_FLIGHT: u32 = 4;
/// An honest peer sends this fast, some 8 MB a second, unless the network is slow. One that does not loses its turn.
const FAIR_PACE_PER_BYTE: Duration = Duration::from_nanos(125);
const MAX_SLOWDOWNS: u32 = 12;
/// Long enough to hear it from every peer, while two keep us waiting.
const GONE_BELIEVED_FOR: Duration = Duration::from_secs(10);
/// With a tip that has not moved for this long, every peer has been asked for blocks, and a snapshot wastes nothing.
const STRANDED_AFTER: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct CatchUp {
    pub straggling: Straggling,
    pub inquiry: Inquiry,
    branch: Errand,
    wanted: Option<BlockId>,
    runs: Errand,
    /// Whom we have asked for a run, once for each question. A slow peer may answer after we have turned to the next.
    unanswered: VecDeque<PublicKey>,
    /// The highest block that we have held as final or fetched in a run.
    reached: Height,
    /// When agreement last brought us beyond that by itself.
    agreed_at: Moment,
    /// Our tip, and since when it has been that.
    tip: Option<(Height, Moment)>,
    /// A height that peers claim to have, and from when on to believe it.
    hearsay: Option<(Height, Moment)>,
    /// Until when we believe each peer that it no longer has the blocks above our tip.
    gone_until: [Moment; SEATS],
    parts: Errand,
    snapshot: Option<Fetch>,
    /// Who in each seat last offered us a snapshot, and of which block.
    offers: [Option<(PublicKey, BlockId)>; SEATS],
    /// How many snapshots in a row have come too slowly. Each halves the pace that we ask of the next.
    slowdowns: u32,
    /// For the next part of a snapshot.
    between_parts: Patience,
    deadline: Moment,
}

/// Whom to ask: the newest committee that we have heard of. Our own chain may know only those who have left.
pub struct Contacts<'a> {
    pub committee: &'a Committee,
    pub us: PublicKey,
    /// G4: whether governance has marked the shard as stalled.
    pub is_stalled: bool,
}

impl Contacts<'_> {
    /// Whether what the replica knows of that seat is about someone who has left it.
    fn is_newcomer(&self, seat: Seat, replica: &Replica) -> bool {
        self.committee.key(seat) != replica.committee().key(seat)
    }
}

enum Fetch {
    Manifest,
    Parts { restore: Box<Restore>, asked_until: u32, bytes: usize },
}

impl CatchUp {
    pub fn new(always_gently: bool, loaded: &Chain) -> Self {
        Self { straggling: Straggling::new(always_gently, loaded.rough_weight()), ..Self::default() }
    }

    pub fn watch_shard(&mut self, replica: &Replica, blocks: &BlockTree, now: Now) {
        self.straggling.watch(replica, blocks.chain().tip(), self.snapshot.is_some(), now);
    }

    pub fn advance(
        &mut self,
        replica: &Replica,
        contacts: &Contacts,
        blocks: &BlockTree,
        now: Moment,
        out: &mut Outbox,
    ) {
        let tip = blocks.tip().height;
        self.deadline = Moment::NEVER;
        self.wanted = blocks
            .wanted()
            .filter(|wanted| wanted.height.0 <= tip.0 + MAX_BRANCH && !self.straggling.takes_only_runs(now));
        if blocks.is_paused() {
            return;
        }
        if now < self.straggling.rests_until() {
            return self.deadline = self.straggling.rests_until();
        }
        [&mut self.branch, &mut self.runs, &mut self.parts]
            .into_iter()
            .for_each(|it| it.notice_idle_link(replica, now));
        if let Some(wanted) = self.wanted {
            // L3: a view must open within three timeouts, though two liars keep its start from us.
            let haste = if replica.voting().is_open() { Duration::MAX } else { replica.detector().timeout() / 2 };
            let patience = replica.resend_interval().min(haste);
            if let Some(peer) = self.branch.next((replica, contacts), |_| true, patience, now) {
                ask(peer, wire::CatchUp::WantBranch { tip: wanted, above: tip }, out);
            }
            self.deadline = self.branch.due;
        }

        self.weigh_claims(replica, tip, now);
        // Someone without a seat, or in an epoch that is over, is sent nothing unasked.
        let is_outsider = replica.seat().is_none()
            || contacts.committee.epoch > replica.committee().epoch
            || Seat::all().any(|seat| contacts.is_newcomer(seat, replica));
        let certain = blocks.wanted() != self.wanted || replica.known_final().0 > tip.0 + MAX_BRANCH || is_outsider;
        let from = match self.hearsay {
            _ if certain || self.snapshot.is_some() || !blocks.chain().has_state() => now,
            Some((_, believed_at)) => {
                if replica.is_active() {
                    believed_at
                } else {
                    now
                }
            }
            None => return,
        };
        let due = if now >= from { self.ask_for_bulk((replica, contacts), blocks, now, out) } else { from };
        self.deadline = self.deadline.min(due);
    }

    /// Of three peers that claim a height, one is honest. A claim of fewer may be a boast, so it counts only while we
    /// have nothing better to go by.
    fn weigh_claims(&mut self, replica: &Replica, tip: Height, now: Moment) {
        if tip > self.reached {
            (self.reached, self.agreed_at) = (tip, now);
        }
        self.tip = self.tip.filter(|&(height, _)| height == tip).or(Some((tip, now)));
        let peers = replica.peers();
        let is_stuck = !replica.is_active() || now.since(self.agreed_at) > STUCK_AFTER;
        let believed = Seat::all().filter(|&seat| is_stuck && !peers.is_quiet(seat, now));
        let claimed = believed.map(|seat| peers.final_height(seat)).fold(peers.backed_height(), Height::max);
        let standing = self.hearsay.filter(|&(height, _)| tip < height && height <= claimed);
        self.hearsay = standing.or((claimed > tip).then_some((claimed, now + HEARSAY_DELAY)));
    }

    /// Asks for final blocks, or for a snapshot if they are gone, and says when to come back.
    fn ask_for_bulk(
        &mut self,
        peers: (&Replica, &Contacts),
        blocks: &BlockTree,
        now: Moment,
        out: &mut Outbox,
    ) -> Moment {
        let tip = blocks.tip().height;
        if self.snapshot.is_some() && now < self.parts.due {
            self.ask_for_parts(out);
            return self.parts.due;
        }
        if let Some(Fetch::Parts { .. }) = self.snapshot.take() {
            self.slowdowns = MAX_SLOWDOWNS.min(self.slowdowns + 1);
            self.between_parts.ran_out();
        }
        // One peer's word could be a lie that costs us a whole snapshot. But in a stalled shard, fewer than three may
        // be left who are ahead of us (G5), as in a muster (R6). And nobody marks governance, or any shard while governance is down.
        let is_stranded = self.tip.is_some_and(|(_, since)| now.since(since) > STRANDED_AFTER);
        let doubted = if peers.1.is_stalled || is_stranded || peers.0.is_mustering() { 0 } else { FAULTS };
        let blocks_are_gone = self.gone_until.iter().filter(|&&until| now < until).count() > doubted;
        // M5: blocks that too few confirm are of no more use. A snapshot by the present keys needs nobody's word.
        let is_unconfirmed = is_stranded && self.inquiry.is_open();
        if !blocks_are_gone && !is_unconfirmed && blocks.chain().has_state() {
            if let Some(peer) = self.runs.next_ahead(peers, tip, now) {
                ask(peer, wire::CatchUp::WantFinal { from: tip.next() }, out);
                self.unanswered.truncate(MAX_UNANSWERED - 1);
                self.unanswered.push_front(peer);
            }
            return self.runs.due;
        }
        if let Some(peer) = self.parts.next_ahead(peers, tip, now) {
            self.snapshot = Some(Fetch::Manifest);
            ask(peer, wire::CatchUp::WantPart(PartId { height: Height(0), index: 0 }), out);
        }
        self.parts.due
    }

    fn ask_for_parts(&mut self, out: &mut Outbox) {
        if let (Some(Fetch::Parts { restore, asked_until, .. }), Some(peer)) = (&mut self.snapshot, self.parts.asked)
            && let Some(next) = next_part(restore)
        {
            let in_flight = restore.parts_in_flight().max(MIN_PARTS_IN_FLIGHT);
            while *asked_until < restore.parts().min(next.index.saturating_add(in_flight)) {
                ask(peer, wire::CatchUp::WantPart(PartId { index: *asked_until, ..next }), out);
                *asked_until += 1;
            }
        }
    }

    pub fn on_branch(&mut self, from: PublicKey, branch: Vec<Arc<Block>>, blocks: &mut BlockTree, now: Moment) {
        if self.wanted.is_some_and(|wanted| blocks.keep_branch(wanted, branch)) {
            self.branch.answered(now);
            self.branch.succeeded();
        } else if self.branch.asked == Some(from) {
            self.branch.failed(now);
        } else {
            self.branch.was_late = true;
        }
    }

    /// Says whether the run is now held.
    pub fn on_final(
        &mut self,
        from: PublicKey,
        run: &FinalRun,
        blocks: &mut BlockTree,
        verifier: &dyn Verifier,
        clocks: Now,
    ) -> bool {
        let Some(question) = self.unanswered.iter().position(|&asked| asked == from) else { return false };
        self.unanswered.remove(question);
        self.runs.was_late |= self.runs.asked != Some(from);
        if blocks.doubts(&run.certificate) {
            self.inquiry.open(Doubted::Run(from, run.clone()), clocks.moment);
            return false;
        }
        self.adopt(from, run, blocks, verifier, clocks)
    }

    /// The same, for a run that was asked for and is not in doubt.
    pub fn adopt(
        &mut self,
        from: PublicKey,
        run: &FinalRun,
        blocks: &mut BlockTree,
        verifier: &dyn Verifier,
        clocks: Now,
    ) -> bool {
        let (tip, now) = (blocks.chain().tip().clone(), clocks.moment);
        let adopted = blocks.chain().has_state() && !blocks.is_paused() && blocks.adopt(run, verifier);
        if adopted {
            self.reached = self.reached.max(run.certificate.block().height);
        }
        if let Some(last) = run.blocks.last().filter(|_| adopted && self.runs.asked == Some(from)) {
            self.gone_until[self.runs.seat.index()] = now;
            let news = run.blocks.iter().filter(|block| block.header.height > tip.id().height);
            let (bytes, made_at) = (news.map(codec::encoded_len).sum(), last.header.time);
            let ages = (made_at.since(tip.time()), clocks.time.since(made_at));
            self.straggling.rest_after_blocks(bytes, ages, self.runs.asked_at, now);
            self.runs.answered(now);
            if now <= self.runs.asked_at + fair_time(bytes) {
                self.runs.succeeded();
            } else {
                self.runs.due = now;
            }
        }
        adopted
    }

    pub fn on_gone(&mut self, from: PublicKey, now: Moment) {
        if self.snapshot.is_some() && self.parts.asked == Some(from) {
            self.give_up_snapshot(now);
        } else if self.runs.asked == Some(from) {
            self.note_gone(self.runs.seat, now);
            self.runs.failed(now);
        }
    }

    pub fn note_gone(&mut self, seat: Seat, now: Moment) {
        self.gone_until[seat.index()] = now + GONE_BELIEVED_FOR;
    }

    /// No answer will come from there.
    pub fn link_down(&mut self, peer: PublicKey, now: Moment) {
        for errand in [&mut self.branch, &mut self.runs, &mut self.parts] {
            if errand.asked == Some(peer) {
                errand.give_up_at(now + UNREACHABLE_PAUSE);
            }
        }
    }

    fn give_up_snapshot(&mut self, now: Moment) {
        self.snapshot = None;
        self.parts.failed(now);
    }

    /// Gives the new chain once the last part is in.
    pub fn on_part(
        &mut self,
        from: PublicKey,
        part: SnapshotPart,
        known: (&Chain, &Directory),
        verifier: &dyn Verifier,
        now: Moment,
        out: &mut Outbox,
    ) -> Option<Chain> {
        if self.parts.asked != Some(from) {
            self.parts.was_late = true;
            return None;
        }
        self.add_part(from, part, known, verifier, now, out).unwrap_or_else(|why| {
            out.event(Event::BadSnapshot { from, why: why.to_string() });
            self.give_up_snapshot(now);
            None
        })
    }

    fn add_part(
        &mut self,
        from: PublicKey,
        part: SnapshotPart,
        (ours, directory): (&Chain, &Directory),
        verifier: &dyn Verifier,
        now: Moment,
        out: &mut Outbox,
    ) -> Result<Option<Chain>, BadSnapshot> {
        let (restore, asked_until, bytes) = match self.snapshot.take() {
            Some(Fetch::Manifest) if part.id.index == 0 => {
                let mut restore = Restore::begin(ours.genesis().clone(), ours.shard(), &part.bytes, verifier)?;
                let is_backed =
                    self.note_offer(from, &restore, directory) || is_survivor(&from, ours.shard(), directory);
                restore.require_present_keys(&directory_for_snapshots(ours, directory, is_backed))?;
                out.event(Event::FetchingSnapshot { from, height: restore.height(), parts: restore.parts() });
                (Box::new(restore), 1, part.bytes.len())
            }
            Some(Fetch::Parts { mut restore, asked_until, bytes }) if Some(part.id) == next_part(&restore) => {
                restore.add_with(&part.bytes, verifier)?;
                (restore, asked_until, bytes + part.bytes.len())
            }
            unasked => {
                self.snapshot = unasked;
                return Ok(None);
            }
        };
        self.parts.answered(now);
        if ours.has_state() && restore.height() <= ours.tip().id().height {
            self.give_up_snapshot(now);
            return Ok(None);
        }
        if next_part(&restore).is_none() {
            let chain = restore.finish()?;
            // Height 0 has no signers to judge. An added shard's state there follows from the two committees in its warrant.
            let warranted = |chain: &Chain| {
                (chain.lineage().latest().clone(), chain.tip().peer_committee(ShardId::GOVERNANCE).cloned())
            };
            if chain.final_header().is_none() && warranted(&chain) != warranted(ours) {
                return Err(BadSnapshot::Mismatch("warrant"));
            }
            self.straggling.jumped();
            // The next snapshot comes from the next peer: this one may have been too old to go on from.
            (self.gone_until, self.slowdowns, self.between_parts, self.parts.tries, self.parts.due) =
                Default::default();
            self.runs.succeeded();
            return Ok(Some(chain));
        }
        // Our own rests are not held against the peer.
        self.parts.asked_at += self.straggling.rest_after_part(part.bytes.len(), restore.parts(), now);
        let at_fair_pace = self.parts.asked_at + (BULK_PATIENCE * 2 + fair_time(bytes)) * (1 << self.slowdowns);
        let for_one_part = self.between_parts.wait(BULK_PATIENCE * 2, USUAL_ANSWER_BYTES);
        self.parts.due = at_fair_pace.min(now.max(self.straggling.rests_until()) + for_one_part);
        self.snapshot = Some(Fetch::Parts { restore, asked_until, bytes });
        Ok(None)
    }

    /// Says whether three members of the directory's committee have offered this same block. One of them is honest.
    fn note_offer(&mut self, from: PublicKey, restore: &Restore, directory: &Directory) -> bool {
        let Some(header) = restore.header() else { return false };
        let Some(committee) = directory.committee(header.shard) else { return false };
        let block = header.id();
        if let Some(seat) = committee.seat_of(&from) {
            self.offers[seat.index()] = Some((from, block));
        }
        Seat::all().filter(|&seat| self.offers[seat.index()] == Some((committee.key(seat), block))).count()
            >= WEAK_QUORUM
    }

    pub fn deadline(&self) -> Moment {
        self.deadline.min(self.straggling.waking.deadline()).min(self.inquiry.deadline())
    }
}

/// M5: the honest members of the newest committee may hold no final block of its own yet. That happens in a rescue (G5), or
/// if liars keep the certificates to themselves. Their snapshots are then signed by earlier keys. So if an honest
/// member backs it, a snapshot is held only to the keys that our own chain has reached.
fn directory_for_snapshots(ours: &Chain, newest: &Directory, is_backed: bool) -> Directory {
    let mut directory = newest.clone();
    if is_backed {
        directory.committees[ours.shard().slot()] = ours.lineage().latest().clone();
    }
    directory
}

/// G5: whether the operators vouch for that validator, in a rescue that is under way.
pub fn is_survivor(key: &PublicKey, shard: ShardId, directory: &Directory) -> bool {
    directory.is_stalled(shard)
        && directory.notices.halts.iter().any(|it| it.shard == shard && it.survivors.contains(key))
}

fn fair_time(bytes: usize) -> Duration {
    FAIR_PACE_PER_BYTE.mul_f64(bytes as f64)
}

fn next_part(restore: &Restore) -> Option<PartId> {
    restore.next_part().map(|index| PartId { height: restore.height(), index })
}

fn ask(peer: PublicKey, question: wire::CatchUp, out: &mut Outbox) {
    out.send(peer, PeerMessage::CatchUp(question));
}
