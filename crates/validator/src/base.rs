//! N3: blocks are of no use to an archive without a state to execute them on, and it may lose its own. So a validator
//! also keeps a **base**: a snapshot that the archives have passed, with every block after it. One that lacks a base
//! asks its peers for theirs in turn.
//!
//! The blocks are [backfilled](crate::backfill) first, and their hashes vouch for the snapshot, whatever keys signed it.

use crate::catch_up::Contacts;
use crate::outbox::Outbox;
use crate::server::Holdings;
use chain::{Chain, Restore, Snapshot};
use protocol::wire::{CatchUp, PartId, PeerMessage, SnapshotPart};
use protocol::{Epoch, Height, Moment, PublicKey, Verifier};
use std::collections::BTreeSet;
use std::time::Duration;

const PATIENCE: Duration = Duration::from_secs(2);
/// About 10 MB a second, as for a backfill.
const PAUSE_PER_BYTE: Duration = Duration::from_nanos(100);
/// A peer that sends under 100 KB a second is given up.
const LONGEST_PER_BYTE: Duration = Duration::from_micros(10);
const BETWEEN_ROUNDS: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Base {
    stage: Stage,
    /// In this round.
    tried: BTreeSet<PublicKey>,
    due: Moment,
    has_tried_all: bool,
}

#[derive(Default)]
enum Stage {
    #[default]
    Unneeded,
    Resting,
    Asking(PublicKey),
    /// Until the backfill has the blocks after the offer, or has ended this pass. With no offer, they are all the blocks:
    /// a young shard's base is its opening.
    Linking(Option<Offer>, u64),
    /// The moment is when it is given up, and the flag says whether the next part has been asked for.
    Fetching(Offer, Moment, bool),
    Fetched(Snapshot),
}

struct Offer {
    peer: PublicKey,
    restore: Box<Restore>,
}

/// What the rest of the validator knows.
pub struct Known<'a> {
    pub chain: &'a Chain,
    pub holdings: &'a Holdings,
    /// The archives' height, if there is no base at or below it.
    pub lacks_below: Option<Height>,
    /// How many passes the backfill has ended.
    pub passes: u64,
}

impl Base {
    /// Whether a round has ended since the base went missing. No seat waits for longer.
    pub fn has_tried_all(&self) -> bool {
        self.has_tried_all
    }

    /// The backfill is to fetch the blocks above this too.
    pub fn floor(&self) -> Option<Height> {
        let Stage::Linking(offer, _) = &self.stage else { return None };
        Some(offer.as_ref().map_or(Height(0), |offer| offer.restore.height()))
    }

    pub fn advance(&mut self, known: Known, contacts: &Contacts, now: Moment, out: &mut Outbox) {
        let Known { chain, holdings, lacks_below, passes } = known;
        let Some(archived) = lacks_below else { return *self = Self::default() };
        let is_linked = self.floor().is_some_and(|floor| holdings.next_missing(floor.next()) > archived);
        let is_ours = |offer: &Offer| {
            let height = offer.restore.height();
            let hash = holdings.hash_at(height).or_else(|| chain.final_hash(height));
            offer.restore.header().is_some_and(|header| Some(header.hash()) == hash)
        };
        self.stage = match std::mem::take(&mut self.stage) {
            Stage::Linking(Some(offer), _) if is_linked && is_ours(&offer) => {
                self.ask_for_part(offer, now + PATIENCE, now, out)
            }
            stage @ Stage::Linking(_, pass) if !is_linked && passes <= pass => stage,
            Stage::Linking(None, _) => self.rest(now),
            Stage::Linking(..) | Stage::Unneeded => self.ask_next(contacts, passes, now, out),
            stage @ Stage::Fetched(_) => stage,
            stage if now < self.due => stage,
            Stage::Fetching(offer, limit, false) => self.ask_for_part(offer, limit, now, out),
            Stage::Resting | Stage::Asking(_) | Stage::Fetching(..) => self.ask_next(contacts, passes, now, out),
        };
    }

    fn ask_next(&mut self, contacts: &Contacts, passes: u64, now: Moment, out: &mut Outbox) -> Stage {
        let mut peers = contacts.committee.keys().into_iter().filter(|&key| key != contacts.us);
        let Some(peer) = peers.find(|&key| self.tried.insert(key)) else { return Stage::Linking(None, passes) };
        out.send(peer, PeerMessage::CatchUp(CatchUp::WantBase(PartId { height: Height(1), index: 0 })));
        self.due = now + PATIENCE;
        Stage::Asking(peer)
    }

    fn ask_for_part(&mut self, offer: Offer, limit: Moment, now: Moment, out: &mut Outbox) -> Stage {
        let part = PartId { height: offer.restore.height(), index: offer.restore.next_part().unwrap_or(u32::MAX) };
        out.send(offer.peer, PeerMessage::CatchUp(CatchUp::WantBase(part)));
        self.due = limit.min(now + PATIENCE);
        Stage::Fetching(offer, limit, true)
    }

    fn rest(&mut self, now: Moment) -> Stage {
        (self.tried, self.due, self.has_tried_all) = (BTreeSet::new(), now + BETWEEN_ROUNDS, true);
        Stage::Resting
    }

    pub fn on_part(
        &mut self,
        from: PublicKey,
        part: Option<SnapshotPart>,
        known: Known,
        verifier: &dyn Verifier,
        now: Moment,
    ) {
        let Known { chain, lacks_below, passes, .. } = known;
        let next = match std::mem::take(&mut self.stage) {
            Stage::Asking(peer) if peer == from => part
                .and_then(|it| Restore::begin(chain.genesis().clone(), chain.shard(), &it.bytes, verifier).ok())
                .filter(|restore| Some(restore.height()) <= lacks_below)
                .map(|restore| Stage::Linking(Some(Offer { peer, restore: Box::new(restore) }), passes)),
            Stage::Fetching(mut offer, limit, true) if offer.peer == from => part.and_then(|part| {
                let (index, bytes) = (offer.restore.next_part()?, part.bytes.len() as u32);
                offer.restore.add_with(&part.bytes, verifier).ok()?;
                self.due = now + PAUSE_PER_BYTE * bytes;
                match offer.restore.next_part() {
                    None => offer.restore.finish().ok()?.snapshot().map(Stage::Fetched),
                    // Old keys could go on with pages for ever.
                    _ if offer.restore.is_paging() && index as usize > chain.lineage().since(Epoch(0)).len() => None,
                    _ => Some(Stage::Fetching(offer, limit + LONGEST_PER_BYTE * bytes, false)),
                }
            }),
            unasked => Some(unasked),
        };
        self.stage = next.unwrap_or_else(|| {
            self.due = now;
            Stage::Resting
        });
    }

    /// If it is not saved in time, the next peer is asked.
    pub fn take_fetched(&mut self, now: Moment) -> Option<Snapshot> {
        let Stage::Fetched(snapshot) = &self.stage else { return None };
        let snapshot = snapshot.clone();
        (self.stage, self.due) = (Stage::Resting, now + BETWEEN_ROUNDS);
        Some(snapshot)
    }

    pub fn deadline(&self) -> Moment {
        match self.stage {
            Stage::Resting | Stage::Asking(_) | Stage::Fetching(..) => self.due,
            Stage::Unneeded | Stage::Linking(..) | Stage::Fetched(_) => Moment::NEVER,
        }
    }
}
