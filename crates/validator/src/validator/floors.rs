//! R7: asking the other shards what they have seen of ours, hearing the archives, and answering other shards in turn.

use super::Validator;
use crate::clients::Work;
use crate::rations::Rationed;
use crate::{ClientId, Event, Output};
use chain::Chain;
use consensus::{FLOOR_PATIENCE_AT_START, Floors};
use protocol::wire::{FloorMessage, PeerMessage, Refusal, Reply, Witnessed};
use protocol::{Committee, Height, Invalid, Moment, PublicKey, QUORUM, SEATS, Seat, ShardId, StreamCounts};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// After a general power cut every validator dials every other, so each calls only so many at a time.
const CALLS_AT_A_TIME: usize = 4 * SEATS;
/// R7: a validator in doubt calls for floors once nothing has become final for this long. An idle shard takes half of it.
const FLOOR_CALL_WHEN_STILL_FOR: Duration = Duration::from_secs(2);
/// R7: between two batches of calls for floors. The validators of 48 shards are all called within 2.4 s.
const FLOOR_CALL_INTERVAL: Duration = Duration::from_millis(200);
/// R7: how long silent shards and archives are waited for. It is what each of them, when down, adds to a power cut.
const FLOOR_PATIENCE: Duration = Duration::from_secs(10);
/// R7: the turn that those who were silent for all that time get in each later muster of the same doubt. An archive that is
/// back speaks within 2 s of a shard's last block.
const FLOOR_PATIENCE_AGAIN: Duration = Duration::from_secs(3);
/// R7: while the doubt lasts, a validator that has answered is called again this often, since a slice may reach it later.
const FLOOR_REFRESH_INTERVAL: Duration = Duration::from_secs(5);

/// The calls of one spell of doubt, in rounds.
#[derive(Default)]
pub(super) struct FloorCalls {
    due: Moment,
    /// Those who are still to be called in this round.
    round: VecDeque<PublicKey>,
    answered_at: BTreeMap<PublicKey, Moment>,
    /// Since everybody was first called. It is counted in turns, so that a pause of our own uses up nobody's time.
    waited: Option<Duration>,
    has_warned: bool,
}

/// R10: the calls of a start that finds its shard stopped.
#[derive(Default)]
pub(super) struct StartCalls {
    due: Moment,
    round: VecDeque<PublicKey>,
    waited: Option<Duration>,
    floors: Floors,
}

impl Validator {
    pub(super) fn floor_deadline(&self) -> Moment {
        let at_start = self.start_calls.as_ref().map_or(Moment::NEVER, |calls| calls.due);
        self.floor_calls.as_ref().map_or(at_start, |calls| calls.due)
    }

    /// R10: any other shard may be the only one that has seen our last blocks. Governance has no marks of those that sent credits (R9).
    fn call_at_start(&mut self, now: Moment) {
        if !self.replica.needs_outside_floors() {
            self.start_calls = None;
            return;
        }
        let call = FloorMessage::Call { shard: self.chain().shard(), nonce: self.floor_nonce() };
        let (shards, calls) = (self.other_shards(), self.start_calls.get_or_insert_default());
        calls.floors.expect(shards, Vec::new());
        if calls.floors.has_five_of_each() || calls.waited >= Some(FLOOR_PATIENCE_AT_START) {
            self.replica.set_outside_floors(std::mem::take(&mut calls.floors));
            self.start_calls = None;
        } else if now >= calls.due {
            calls.due = now + FLOOR_CALL_INTERVAL;
            if calls.round.is_empty() {
                calls.round = calls.floors.silent().collect();
            }
            self.out.push(Output::Send(next_calls(&mut calls.round, &mut calls.waited), PeerMessage::Floor(call)));
        }
    }

    /// Comes before agreement's turn, in which a muster may then end.
    pub(super) fn call_for_floors(&mut self, now: Moment) {
        self.call_at_start(now);
        if !self.replica.needs_floors() {
            self.floor_calls = None;
            self.replica.put_floors_away();
            return;
        }
        if self.setup.config.short_muster {
            self.replica.allow_short_muster();
        }
        let is_due = self.floor_calls.as_ref().map_or_else(|| !self.expects_rejoin(now), |calls| now >= calls.due);
        if !is_due {
            return;
        }
        let shards = self.other_shards();
        let calls = self.floor_calls.get_or_insert_default();
        calls.due = now + FLOOR_CALL_INTERVAL;
        if calls.round.is_empty() {
            let is_fresh =
                |key: &_| calls.answered_at.get(key).is_some_and(|&at| now.since(at) < FLOOR_REFRESH_INTERVAL);
            calls.round = shards.iter().flat_map(|&(_, keys)| keys).filter(|key| !is_fresh(key)).collect();
        }
        let called = next_calls(&mut calls.round, &mut calls.waited);

        let floors = self.replica.floors_mut();
        floors.expect(shards, self.retention.archives().collect());
        floors.has_recalled = calls.waited >= Some(FLOOR_PATIENCE_AGAIN);
        if calls.waited >= Some(FLOOR_PATIENCE) && !floors.is_overdue {
            floors.give_up();
        }
        let check = self.replica.floor_check(&self.blocks);
        if !std::mem::replace(&mut calls.has_warned, check.is_rolled_back) && check.is_rolled_back {
            self.out.event(Event::RolledBack(check.seen_more));
        }
        if !called.is_empty() {
            let call = FloorMessage::Call { shard: self.chain().shard(), nonce: self.floor_nonce() };
            self.out.push(Output::Send(called, PeerMessage::Floor(call)));
        }
    }

    /// While five peers work, a rejoin clears us, and nobody outside need be troubled.
    fn expects_rejoin(&self, now: Moment) -> bool {
        let (replica, peers) = (&self.replica, self.replica.peers());
        let works = |&seat: &Seat| Some(seat) != replica.seat() && peers.is_active(seat) && !peers.is_link_down(seat);
        replica.is_mustering()
            && !replica.is_held_up_by_floors()
            && Seat::all().filter(works).count() >= QUORUM
            && self.reporter.quiet_for(now) < FLOOR_CALL_WHEN_STILL_FOR
    }

    /// By the newest keys that we know (X5). Those after our own shard come first, so that not all call the same at once.
    fn other_shards(&self) -> Vec<(ShardId, [PublicKey; SEATS])> {
        let (chain, ours) = (self.chain(), self.chain().shard());
        let newest = |listed: &Committee| {
            let known = chain.tip().peer_committee(listed.shard()).filter(|known| known.epoch > listed.epoch);
            (listed.shard(), known.unwrap_or(listed).keys())
        };
        let others = self.bulletins.directory(chain).sitting().filter(|listed| listed.shard() != ours);
        let mut shards = Vec::from_iter(others.map(newest));
        shards.sort_by_key(|(shard, _)| shard.slot() < ours.slot());
        shards
    }

    /// An answer that repeats it is younger than all that this process may have forgotten.
    fn floor_nonce(&self) -> [u8; 16] {
        self.setup.entropy.as_chunks().0[0]
    }

    pub(super) fn on_floor_message(&mut self, from: PublicKey, message: FloorMessage, now: Moment) {
        if !self.rations.allow(from, Rationed::Floor, now) {
            return;
        }
        let voting = self.replica.voting();
        match message {
            // As in R1: in doubt we answer, so that a whole network can start. A lost disk would vouch for anything.
            FloorMessage::Call { .. } if voting.is_recovering() && !voting.may_muster() => {}
            FloorMessage::Call { shard, nonce } => {
                let (height, counts) = floor_of(shard, self.blocks.chain());
                self.out.send(from, PeerMessage::Floor(FloorMessage::Answer { nonce, height, counts }));
            }
            FloorMessage::Answer { nonce, height, counts } => {
                let is_ours = nonce == self.floor_nonce();
                if let Some(calls) = self.start_calls.as_mut().filter(|_| is_ours) {
                    calls.floors.hear(from, height, counts);
                }
                if let Some(calls) = self.floor_calls.as_mut().filter(|_| is_ours) {
                    calls.answered_at.insert(from, now);
                    self.replica.floors_mut().hear(from, height, counts);
                }
            }
        }
    }

    pub(super) fn on_witnessed(
        &mut self,
        client: ClientId,
        ticket: u64,
        word: &Witnessed,
        now: Moment,
    ) -> Result<(), Refusal> {
        if !self.retention.archives().any(|archive| archive == word.archive) {
            return Err(Refusal::Invalid(Invalid::WrongSubject));
        }
        if self.replica.needs_floors() && !self.replica.floors_mut().has_heard(&word.archive, word.height) {
            self.clients.afford(client, Work::Listing, now)?;
            let scope = self.chain().committee().scope;
            if self.verifier.all_valid(&[word.check_for(self.process.id, &scope)]) {
                self.replica.floors_mut().hear(word.archive, word.height, StreamCounts::default());
            } else {
                self.verifier.require(&[word.check(&scope)]).map_err(Refusal::Invalid)?;
                self.replica.floors_mut().raise(word.archive, word.height, StreamCounts::default());
            }
        }
        self.out.reply(client, Reply::Archived { ticket });
        Ok(())
    }
}

/// The wait counts from the end of the first round.
fn next_calls(round: &mut VecDeque<PublicKey>, waited: &mut Option<Duration>) -> Vec<PublicKey> {
    let called = Vec::from_iter(round.drain(..round.len().min(CALLS_AT_A_TIME)));
    *waited = waited.map(|waited| waited + FLOOR_CALL_INTERVAL).or(round.is_empty().then_some(Duration::ZERO));
    called
}

/// The most that any block that we hold shows of `shard`. Those above the tip count: after a power cut one of them may be
/// final, and a slice is attested (X2) whatever becomes of its block. The height moves only with our cursor, so it would
/// miss a shard that has only taken credits. Hence the counts.
fn floor_of(shard: ShardId, chain: &Chain) -> (Height, StreamCounts) {
    // G2: all that was sent to a retired shard counts as acknowledged, whether or not it arrived.
    let blocks = chain.held().filter(|_| !chain.directory().is_retired(shard));
    blocks.fold(Default::default(), |(height, most): (Height, StreamCounts), block| {
        let acknowledged = block.acknowledged(shard);
        let (sent, received) = (block.counts(shard).received, acknowledged.entries);
        let most = StreamCounts { sent: most.sent.max(sent), received: most.received.max(received) };
        (height.max(acknowledged.sent_by), most)
    })
}
