//! N3: blocks are of no use to an archive without a state to execute them on, and it may lose its own. So a validator
//! also keeps a **base**: a snapshot that the archives have passed, with every block after it. One that lacks a base
//! asks all its peers for theirs, and tries the newest first, since a liar may have kept the shard's whole past.
//!
//! The blocks are [backfilled](crate::history::backfill) first, and their hashes vouch for the snapshot, whatever keys signed it.
//! They do not vouch for its warrants, so we put our own in.

use crate::catch_up::Contacts;
use crate::outbox::Outbox;
use crate::storage::holdings::Holdings;
use chain::{Chain, Restore, Snapshot};
use protocol::wire::{CatchUp, PartId, PeerMessage, SnapshotPart};
use protocol::{Height, Moment, PublicKey, Verifier};
use std::collections::BTreeSet;
use std::time::Duration;

const PATIENCE: Duration = Duration::from_secs(2);
/// After a restart, the first question goes out before any link is up.
const MAX_ASKED: u32 = 3;
/// About 10 MB a second, as for a backfill.
const PAUSE_PER_BYTE: Duration = Duration::from_nanos(100);
/// A peer that sends under 100 KB a second is given up.
const MAX_PER_BYTE: Duration = Duration::from_micros(10);
/// An honest base is a snapshot or so below the archives' height, and those blocks take under a minute.
const MAX_LINKING: Duration = Duration::from_secs(180);
const BETWEEN_ROUNDS: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Base {
    stage: Stage,
    /// Those of this round that have not been tried.
    offers: Vec<Offer>,
    due: Moment,
    has_tried_all: bool,
    /// The blocks of an offer have not fitted the disk.
    pub lacks_room: bool,
}

#[derive(Default)]
enum Stage {
    #[default]
    Unneeded,
    Resting,
    /// Those who have not answered, and how often they have been asked.
    Asking(BTreeSet<PublicKey>, u32),
    Choosing,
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
    /// Whether the backfill is in its first pass for the blocks above the archives' height. Those come first.
    pub is_early: bool,
}

impl Base {
    /// Whether a round has ended since the base went missing. No seat waits for longer, unless room is all that it lacks:
    /// the holder must not leave with what may be the last.
    pub fn has_tried_all(&self) -> bool {
        self.has_tried_all && !self.lacks_room
    }

    /// The backfill is to fetch the blocks above this too.
    pub fn floor(&self) -> Option<Height> {
        let Stage::Linking(offer, _) = &self.stage else { return None };
        Some(offer.as_ref().map_or(Height(0), |offer| offer.restore.height()))
    }

    pub fn advance(&mut self, known: Known, contacts: &Contacts, now: Moment, out: &mut Outbox) {
        let Known { chain, holdings, lacks_below, passes, is_early } = known;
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
            Stage::Linking(..) if !is_linked && now >= self.due => self.rest(now),
            stage @ Stage::Linking(_, pass) if !is_linked && passes <= pass => stage,
            Stage::Linking(None, _) => self.rest(now),
            Stage::Linking(..) | Stage::Choosing => self.try_newest(archived, passes, now),
            Stage::Unneeded if is_early => Stage::Unneeded,
            Stage::Unneeded => self.ask_all(contacts, now, out),
            stage @ Stage::Fetched(_) => stage,
            stage if now < self.due => stage,
            Stage::Resting => self.ask_all(contacts, now, out),
            Stage::Fetching(offer, limit, false) => self.ask_for_part(offer, limit, now, out),
            Stage::Asking(peers, asked) if asked < MAX_ASKED => self.ask(peers, asked, now, out),
            Stage::Asking(..) | Stage::Fetching(..) => self.try_newest(archived, passes, now),
        };
    }

    fn ask_all(&mut self, contacts: &Contacts, now: Moment, out: &mut Outbox) -> Stage {
        self.offers.clear();
        self.ask(contacts.committee.keys().into_iter().filter(|&key| key != contacts.us).collect(), 0, now, out)
    }

    fn ask(&mut self, peers: BTreeSet<PublicKey>, asked: u32, now: Moment, out: &mut Outbox) -> Stage {
        for &peer in &peers {
            out.send(peer, PeerMessage::CatchUp(CatchUp::WantBase(PartId { height: Height(1), index: 0 })));
        }
        self.due = now + PATIENCE;
        Stage::Asking(peers, asked + 1)
    }

    fn try_newest(&mut self, archived: Height, passes: u64, now: Moment) -> Stage {
        self.offers.retain(|offer| offer.restore.height() <= archived);
        self.offers.sort_by_key(|offer| offer.restore.height());
        self.due = now + MAX_LINKING;
        Stage::Linking(self.offers.pop(), passes)
    }

    fn ask_for_part(&mut self, offer: Offer, limit: Moment, now: Moment, out: &mut Outbox) -> Stage {
        let part = PartId { height: offer.restore.height(), index: offer.restore.next_part().unwrap_or(u32::MAX) };
        out.send(offer.peer, PeerMessage::CatchUp(CatchUp::WantBase(part)));
        self.due = limit.min(now + PATIENCE);
        Stage::Fetching(offer, limit, true)
    }

    fn rest(&mut self, now: Moment) -> Stage {
        (self.offers, self.due, self.has_tried_all) = (Vec::new(), now + BETWEEN_ROUNDS, true);
        Stage::Resting
    }

    pub fn on_part(
        &mut self,
        from: PublicKey,
        part: Option<SnapshotPart>,
        chain: &Chain,
        verifier: &dyn Verifier,
        now: Moment,
    ) {
        let next = match std::mem::take(&mut self.stage) {
            Stage::Asking(mut peers, asked) if peers.contains(&from) => {
                let begin =
                    |it: SnapshotPart| Restore::begin(chain.genesis().clone(), chain.shard(), &it.bytes, verifier).ok();
                self.offers.extend(part.and_then(begin).map(|it| Offer { peer: from, restore: Box::new(it) }));
                peers.remove(&from);
                (!peers.is_empty()).then_some(Stage::Asking(peers, asked))
            }
            Stage::Fetching(mut offer, limit, true) if offer.peer == from => part.and_then(|part| {
                let bytes = part.bytes.len() as u32;
                offer.restore.add_with(&part.bytes, verifier).ok()?;
                self.due = now + PAUSE_PER_BYTE * bytes;
                match offer.restore.next_part() {
                    None => offer.restore.finish().ok()?.with_warrants(chain, |_| None)?.snapshot().map(Stage::Fetched),
                    _ if offer.restore.has_outgrown(chain.lineage()) => None,
                    _ => Some(Stage::Fetching(offer, limit + MAX_PER_BYTE * bytes, false)),
                }
            }),
            unasked => Some(unasked),
        };
        self.stage = next.unwrap_or(Stage::Choosing);
    }

    /// If it is not saved in time, another round begins.
    pub fn take_fetched(&mut self, now: Moment) -> Option<Snapshot> {
        let Stage::Fetched(snapshot) = &self.stage else { return None };
        let snapshot = snapshot.clone();
        (self.stage, self.due) = (Stage::Resting, now + BETWEEN_ROUNDS);
        Some(snapshot)
    }

    pub fn deadline(&self) -> Moment {
        match self.stage {
            Stage::Resting | Stage::Asking(..) | Stage::Linking(..) | Stage::Fetching(..) => self.due,
            Stage::Unneeded | Stage::Choosing | Stage::Fetched(_) => Moment::NEVER,
        }
    }
}
