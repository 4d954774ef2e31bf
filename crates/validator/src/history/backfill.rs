//! N3: a validator fetches the final blocks below its tip that it lacks and that some archive has not signed for. So
//! they outlast the validators who made them, and those validators' disks.
//!
//! It goes in passes, one question at a time. A pass ends when no peer has more to give.
//!
//! Keys that have left can sign anything. So a hole is filled from the top down, and each run must end in a block whose
//! hash we have from the blocks above. Below a block that is lost no hash leads on. There a run by keys that have
//! left counts once three peers have given its last block, since one of them is honest.

use crate::catch_up::{Contacts, USUAL_ANSWER_BYTES};
use crate::outbox::Outbox;
use crate::storage::holdings::Holdings;
use chain::Chain;
use flow::Patience;
use protocol::wire::{CatchUp, FinalRun, MAX_RUN_BLOCKS, MAX_RUN_BYTES, PeerMessage};
use protocol::{
    Block, BlockId, Epoch, FAULTS, FinalHeader, Height, Introduction, Lineage, Moment, PublicKey, WEAK_QUORUM,
};
use protocol::{Verifier, codec};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

const PATIENCE: Duration = Duration::from_secs(2);
/// In one pass, a peer is asked until it has failed to answer this many times in a row...
const MAX_MISSES: u32 = 3;
/// ...or has named this many holes of its own.
const MAX_HOLES: u32 = 32;
/// So many answers in a row that stop short of a hole's top count as silence.
const MAX_SHORT: u32 = 32;
/// About 10 MB a second, which share the votes' syncs.
const PAUSE_PER_BYTE: Duration = Duration::from_nanos(100);
const BETWEEN_PASSES: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Backfill {
    peers: BTreeMap<PublicKey, Peer>,
    asked: Option<Question>,
    due: Moment,
    /// That two peers never answer says nothing about the links.
    patience: Patience<{ FAULTS as u32 * MAX_MISSES }>,
    is_waiting: bool,
    /// A pass has shown that what we still lack is not to be had.
    is_in_vain: bool,
    /// The tops of the holes that the last such pass left.
    lost: BTreeSet<Height>,
    /// The same for the last pass in which at most two peers were silent.
    tried: BTreeSet<Height>,
    /// How many have ended.
    pub passes: u64,
}

#[derive(Default)]
struct Peer {
    /// The tops of our holes that it lacks too.
    lacks: BTreeSet<Height>,
    /// How many blocks its next run is likely to have.
    run_length: Option<u64>,
    short: u32,
    /// Below a block that all lack, we go from the bottom up. It has nothing for us below this.
    from: Height,
    holes: u32,
    /// On the way up: a run by keys that have left, which waits for other peers to bear it out.
    offer: Option<FinalRun>,
    /// Where its offers began that too few have borne out.
    unproven: Vec<Height>,
    misses: u32,
    /// The last question that it did not answer in time. A late answer still counts.
    overdue: Option<Question>,
    /// Whoever has kept us waiting the least is asked next, so that a slow liar wastes only its share of the time.
    waited: Duration,
}

impl Peer {
    fn offers_from(&self) -> Option<Height> {
        self.offer.as_ref().map(|run| run.blocks[0].header.height)
    }

    fn fell_short(&mut self, run_length: u64) {
        (self.run_length, self.short) = (Some(run_length), self.short + 1);
        self.misses = if self.short < MAX_SHORT { 0 } else { MAX_MISSES };
    }
}

struct Question {
    peer: PublicKey,
    from: Height,
    /// The top of the hole, which the run must reach. None on the way up.
    top: Option<Height>,
    at: Moment,
    has_words: bool,
}

impl Backfill {
    /// Whether it lacks some of those blocks, and may still get them.
    pub fn is_busy(&self, needed: &RangeInclusive<Height>, holdings: &Holdings) -> bool {
        !self.is_in_vain && needed.contains(&holdings.next_missing(*needed.start()))
    }

    /// Whether it has all of those blocks, but for what every peer has said that it lacks too.
    pub fn is_complete(&self, needed: &RangeInclusive<Height>, holdings: &Holdings) -> bool {
        holdings.hole_tops(needed).all(|top| self.lost.contains(&top))
    }

    /// Whether it has all of those blocks that it can get without waiting for a peer that may have failed.
    pub fn has_tried(&self, needed: &RangeInclusive<Height>, holdings: &Holdings) -> bool {
        holdings.hole_tops(needed).all(|top| self.tried.contains(&top))
    }

    pub fn advance(
        &mut self,
        needed: &RangeInclusive<Height>,
        holdings: &Holdings,
        lineage: &Lineage,
        contacts: &Contacts,
        now: Moment,
        out: &mut Outbox,
    ) {
        let missing =
            |from: Height| Some(holdings.next_missing(from.max(*needed.start()))).filter(|it| needed.contains(it));
        self.is_waiting = missing(Height(0)).is_some();
        if !self.is_waiting || now < self.due {
            return;
        }
        if let Some((peer, asked)) = self.close(now) {
            (peer.misses, peer.overdue) = (peer.misses + 1, Some(asked));
            self.patience.ran_out();
        }
        let keys = contacts.committee.keys();
        self.peers.retain(|key, _| keys.contains(key));
        keys.into_iter().filter(|&key| key != contacts.us).for_each(|key| _ = self.peers.entry(key).or_default());
        for peer in self.peers.values_mut() {
            peer.offer.take_if(|run| missing(run.blocks[0].header.height) != Some(run.blocks[0].header.height));
        }

        let willing = self.peers.iter().filter(|(_, peer)| peer.misses < MAX_MISSES && peer.holes < MAX_HOLES);
        let downward = willing.clone().filter_map(|(&key, peer)| {
            let top = holdings.hole_tops(needed).find(|top| !peer.lacks.contains(top))?;
            let from = top.next().0.saturating_sub(peer.run_length.unwrap_or(MAX_RUN_BLOCKS as u64));
            Some((peer.waited, key, missing(Height(from))?, Some(top)))
        });
        let silent = self.peers.values().filter(|peer| peer.misses >= MAX_MISSES).count();
        let upward = willing.filter(|(_, peer)| peer.offer.is_none() && silent <= FAULTS);
        let upward = upward.filter_map(|(&key, peer)| Some((peer.waited, key, missing(peer.from)?, None)));
        if let Some((_, peer, from, top)) = downward.min().or_else(|| upward.min()) {
            self.asked = Some(Question { peer, from, top, at: now, has_words: false });
            self.due = now + self.patience.wait(PATIENCE, USUAL_ANSWER_BYTES);
            out.send(peer, PeerMessage::CatchUp(CatchUp::WantPast { from, top }));
        } else if !self.pass_over_lowest_offer(lineage) {
            // Whoever has not answered may hold the last copy, and so may one whom nobody bears out.
            let mut unproven = self.peers.values().flat_map(|peer| &peer.unproven);
            self.is_in_vain = silent == 0 && unproven.all(|&height| missing(height) != Some(height));
            if self.is_in_vain {
                self.lost = holdings.hole_tops(needed).collect();
            }
            if silent <= FAULTS {
                (self.tried, self.patience) = (holdings.hole_tops(needed).collect(), Patience::default());
            }
            self.peers.clear();
            self.passes += 1;
            self.due = now + BETWEEN_PASSES;
        }
    }

    /// Its peer goes on where others may bear it out, or at a block that a later committee names. Says whether there was one.
    fn pass_over_lowest_offer(&mut self, lineage: &Lineage) -> bool {
        let starts = Vec::from_iter(self.peers.values().filter_map(Peer::offers_from));
        let Some(&lowest) = starts.iter().min() else { return false };
        let named = lineage.since(Epoch(0)).iter().filter_map(Introduction::origin).map(|block| block.height);
        let next = named.chain(starts).filter(|&height| height > lowest).min().unwrap_or(Height(u64::MAX));
        for peer in self.peers.values_mut().filter(|peer| peer.offers_from() == Some(lowest)) {
            (peer.offer, peer.from, peer.holes) = (None, next, peer.holes + 1);
            peer.unproven.push(lowest);
        }
        true
    }

    /// The longest offer whose last block is in enough of them.
    fn take_backed_offer(&mut self) -> Option<FinalRun> {
        let offers = self.peers.iter().filter_map(|(&key, peer)| Some((key, peer.offer.as_ref()?)));
        let has = |run: &FinalRun, last: BlockId| {
            run.blocks.iter().any(|block| block.header.height == last.height && block.header.id() == last)
        };
        let ends = offers.clone().map(|(key, run)| (run.certificate.block(), key));
        let (_, key) =
            ends.filter(|&(last, _)| offers.clone().filter(|(_, run)| has(run, last)).count() >= WEAK_QUORUM).max()?;
        self.peers.get_mut(&key)?.offer.take()
    }

    /// Whether to check the archives' words that this peer passes on: once for each question.
    pub fn takes_words(&mut self, from: PublicKey) -> bool {
        self.asked.as_mut().is_some_and(|asked| asked.peer == from && !std::mem::replace(&mut asked.has_words, true))
    }

    /// Returns a run to keep: this one, or an earlier one that it bears out.
    pub fn on_run(
        &mut self,
        from: PublicKey,
        run: FinalRun,
        chain: &Chain,
        holdings: &Holdings,
        verifier: &dyn Verifier,
        now: Moment,
    ) -> Option<FinalRun> {
        let first = run.blocks.first().map(|block| block.header.height);
        let fits = |asked: &Question| first.is_some_and(|it| asked.top.map_or(it == asked.from, |top| it <= top));
        let (peer, top) = self.answered(from, fits, now)?;
        let (last, length) = (run.certificate.block(), run.blocks.len() as u64);
        let (header, pause) = (&run.blocks.last()?.header, PAUSE_PER_BYTE * codec::encoded_len(&run) as u32);
        let is_ours = match holdings.hash_at(last.height).or_else(|| chain.final_hash(last.height)) {
            Some(hash) => Some(hash == last.hash),
            // The peer may be ahead of us.
            None if top.is_some() => Some(header.epoch >= chain.committee().epoch),
            None => (!chain.lineage().has_superseded(header)).then_some(true),
        };
        let (is_genuine, is_short) = (is_genuine(&run, chain.lineage(), verifier), Some(last.height) < top);
        let mut kept = None;
        if is_genuine && is_short {
            peer.fell_short((length * 3 / 4).max(1));
        } else if !is_genuine || is_ours == Some(false) {
            peer.misses = MAX_MISSES;
        } else {
            (peer.run_length, peer.short, peer.misses) = (Some(length), 0, 0);
            *(if is_ours.is_some() { &mut kept } else { &mut peer.offer }) = Some(run);
        }
        self.go_on_at(now + pause);
        kept.or_else(|| self.take_backed_offer())
    }

    /// Its last run does not fit the budget, so it is asked no more in this pass.
    pub fn turn_down(&mut self, peer: PublicKey) {
        self.peers.entry(peer).and_modify(|peer| peer.misses = MAX_MISSES);
    }

    pub fn on_lacking(&mut self, from: PublicKey, height: Height, next: Height, now: Moment) {
        let Some((peer, top)) = self.answered(from, |asked| asked.from == height, now) else { return };
        let next = next.max(height.next());
        match top {
            Some(top) if next <= top => peer.fell_short(top.next().0 - next.0),
            Some(top) => (_, peer.short, peer.misses) = (peer.lacks.insert(top), 0, 0),
            None => (peer.from, peer.holes, peer.misses) = (next, peer.holes + 1, 0),
        }
        self.go_on_at(now);
    }

    /// After a late answer, another peer's may still be on its way.
    fn go_on_at(&mut self, moment: Moment) {
        if self.asked.is_none() {
            self.due = moment;
        }
    }

    fn answered(
        &mut self,
        peer: PublicKey,
        fits: impl Fn(&Question) -> bool,
        now: Moment,
    ) -> Option<(&mut Peer, Option<Height>)> {
        if let Some(asked) = self.asked.as_ref().filter(|asked| asked.peer == peer && fits(asked)) {
            self.patience.answered(now.since(asked.at), PATIENCE);
            return self.close(now).map(|(peer, asked)| (peer, asked.top));
        }
        let peer = self.peers.get_mut(&peer)?;
        let top = peer.overdue.take_if(|asked| fits(asked))?.top;
        Some((peer, top))
    }

    fn close(&mut self, now: Moment) -> Option<(&mut Peer, Question)> {
        let asked = self.asked.take()?;
        let peer = self.peers.get_mut(&asked.peer)?;
        peer.waited += now.since(asked.at) + Duration::from_millis(1);
        Some((peer, asked))
    }

    pub fn deadline(&self) -> Moment {
        if self.is_waiting { self.due } else { Moment::NEVER }
    }
}

/// Whether the blocks are final, and whoever follows the shard could take them as one run.
fn is_genuine(run: &FinalRun, lineage: &Lineage, verifier: &dyn Verifier) -> bool {
    let Some(last) = run.blocks.last() else { return false };
    // S8: the end of an epoch has a certificate of its own, unless a rescue starts from it (G5).
    let follows = |pair: &[Arc<Block>]| {
        let (parent, child) = (&pair[0].header, &pair[1].header);
        child.parent_id() == parent.id() && child.epoch != parent.epoch.next()
    };
    run.blocks.len() <= MAX_RUN_BLOCKS
        && run.blocks.iter().map(codec::encoded_len).sum::<usize>() <= MAX_RUN_BYTES
        && run.blocks.windows(2).all(follows)
        && run.blocks.iter().all(|block| block.body.hash() == block.header.body)
        && lineage
            .verify(FinalHeader { header: last.header.clone(), certificate: run.certificate.clone() }, verifier)
            .is_ok()
}
