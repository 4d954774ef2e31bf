//! N3: a validator fetches the final blocks below its tip that it lacks and that some archive has not signed for. So
//! they outlast the validators who made them, and those validators' disks.
//!
//! It goes in passes, one question at a time. A pass ends when no peer has more to give.

use crate::catch_up::Contacts;
use crate::outbox::Outbox;
use crate::server::Holdings;
use protocol::wire::{CatchUp, FinalRun, MAX_RUN_BLOCKS, MAX_RUN_BYTES, PeerMessage};
use protocol::{Block, FinalHeader, Height, Lineage, Moment, PublicKey, Verifier, codec};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

const PATIENCE: Duration = Duration::from_secs(2);
/// In one pass, a peer is asked until it has failed to answer this many times in a row...
const MOST_MISSES: u32 = 3;
/// ...or has named this many holes of its own.
const MOST_HOLES: u32 = 32;
/// About 10 MB a second, which share the votes' syncs.
const PAUSE_PER_BYTE: Duration = Duration::from_nanos(100);
const BETWEEN_PASSES: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Backfill {
    peers: BTreeMap<PublicKey, Peer>,
    asked: Option<Question>,
    due: Moment,
    is_waiting: bool,
    /// A pass has shown that what we still lack is not to be had.
    is_in_vain: bool,
    /// Whether a run has come since the last write.
    pub must_sync: bool,
}

#[derive(Default)]
struct Peer {
    /// It has nothing for us below this.
    from: Height,
    holes: u32,
    misses: u32,
    /// Whoever has kept us waiting the least is asked next, so that a slow liar wastes only its share of the time.
    waited: Duration,
}

struct Question {
    peer: PublicKey,
    from: Height,
    at: Moment,
    has_words: bool,
}

impl Backfill {
    /// Whether it lacks some of those blocks, and may still get them.
    pub fn is_busy(&self, needed: &RangeInclusive<Height>, holdings: &Holdings) -> bool {
        !self.is_in_vain && needed.contains(&holdings.next_missing(*needed.start()))
    }

    pub fn advance(
        &mut self,
        needed: &RangeInclusive<Height>,
        holdings: &Holdings,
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
        if let Some(peer) = self.close(now) {
            peer.misses += 1;
        }
        let keys = contacts.committee.keys();
        self.peers.retain(|key, _| keys.contains(key));
        keys.into_iter().filter(|&key| key != contacts.us).for_each(|key| _ = self.peers.entry(key).or_default());

        let willing = self.peers.iter().filter(|(_, peer)| peer.misses < MOST_MISSES && peer.holes < MOST_HOLES);
        let offers = willing.filter_map(|(&key, peer)| Some((peer.waited, key, missing(peer.from)?)));
        if let Some((_, peer, from)) = offers.min() {
            (self.asked, self.due) = (Some(Question { peer, from, at: now, has_words: false }), now + PATIENCE);
            out.send(peer, PeerMessage::CatchUp(CatchUp::WantPast { from }));
        } else {
            // Whoever has not answered may hold the last copy.
            self.is_in_vain = self.peers.values().all(|peer| peer.misses < MOST_MISSES);
            self.peers.clear();
            self.due = now + BETWEEN_PASSES;
        }
    }

    /// Whether to check the archives' words that this peer passes on: once for each question.
    pub fn takes_words(&mut self, from: PublicKey) -> bool {
        self.asked.as_mut().is_some_and(|asked| asked.peer == from && !std::mem::replace(&mut asked.has_words, true))
    }

    /// Says whether to keep it.
    pub fn on_run(
        &mut self,
        from: PublicKey,
        run: &FinalRun,
        lineage: &Lineage,
        verifier: &dyn Verifier,
        now: Moment,
    ) -> bool {
        let first = run.blocks.first().map(|block| block.header.height);
        let Some(peer) = first.and_then(|first| self.answered(from, first, now)) else { return false };
        let is_genuine = is_genuine(run, lineage, verifier);
        peer.misses = if is_genuine { 0 } else { MOST_MISSES };
        self.due = now + PAUSE_PER_BYTE * codec::encoded_len(run) as u32;
        self.must_sync |= is_genuine;
        is_genuine
    }

    pub fn on_lacking(&mut self, from: PublicKey, height: Height, next: Height, now: Moment) {
        if let Some(peer) = self.answered(from, height, now) {
            (peer.from, peer.holes, peer.misses) = (next.max(height.next()), peer.holes + 1, 0);
            self.due = now;
        }
    }

    fn answered(&mut self, peer: PublicKey, from: Height, now: Moment) -> Option<&mut Peer> {
        self.asked.as_ref().filter(|asked| (asked.peer, asked.from) == (peer, from))?;
        self.close(now)
    }

    fn close(&mut self, now: Moment) -> Option<&mut Peer> {
        let asked = self.asked.take()?;
        let peer = self.peers.get_mut(&asked.peer)?;
        peer.waited += now.since(asked.at) + Duration::from_millis(1);
        Some(peer)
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
