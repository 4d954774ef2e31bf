//! M5, G1: follows the committees and the directory from the genesis, by certificates alone.

use super::ahead::Remembering;
use super::query::Purpose;
use super::shard::Link;
use super::{Output, Sender, Session};
use crate::{OpId, Unknown};
use protocol::wire::{Reply, Request};
use protocol::{
    AlreadyChecked, Anchor, Committees, Directory, Epoch, FinalHeader, Header, Introduction, Invalid, Lineage, Moment,
    Now, PublicKey, Reading, Seat, ShardId, Verified, Verifier,
};
use std::sync::Arc;
use std::time::Duration;

const CERTIFICATES_REMEMBERED: usize = 4;
const ASK_SUCCESSIONS_AGAIN_AFTER: Duration = Duration::from_millis(500);

pub(super) const DIRECTORY_PATIENCE: Duration = Duration::from_secs(2);
/// The least time between two fetches from one shard: a liar can say `Moved` to everything.
const DIRECTORY_PAUSE: Duration = Duration::from_millis(100);
/// An operation that takes this long may be knocking at a shard whose validators have all been replaced.
const DOUBT_DIRECTORY_AFTER: Duration = Duration::from_secs(2);

impl Session {
    pub(super) fn verify_anchor(
        &mut self,
        from: Sender,
        anchor: Anchor,
        now: Moment,
    ) -> Result<Verified<Anchor>, Invalid> {
        self.verify(from, anchor.certified.clone(), now, |committees, verifier| anchor.verify(committees, verifier))
    }

    pub(super) fn verify_reading(
        &mut self,
        from: Sender,
        reading: Reading,
        now: Moment,
    ) -> Result<Verified<Reading>, Invalid> {
        self.verify(from, reading.at.clone(), now, |committees, verifier| reading.verify(committees, verifier))
    }

    /// Verifies something whose only signatures are those of `claim`, and learns what that header has to teach.
    fn verify<T>(
        &mut self,
        from: Sender,
        claim: FinalHeader,
        now: Moment,
        verify: impl FnOnce(&Committees, &dyn Verifier) -> Result<T, Invalid>,
    ) -> Result<T, Invalid> {
        if claim.header.shard != from.shard {
            return Err(Invalid::WrongCommittee);
        }
        let is_checked = !self.options.verify_each && self.shards[from.shard.slot()].verified.contains(&claim);
        let is_ours =
            self.shards[from.shard.slot()].assembly.certified.take().is_some_and(|it| *it == claim.certificate);
        let checking = Remembering { ahead: &self.shards[from.shard.slot()].ahead, rest: &*self.verifier };
        let verifier: &dyn Verifier = if is_checked || is_ours { &AlreadyChecked } else { &checking };
        let verified = verify(&self.committees, verifier)?;
        self.require_present_keys(&self.committees, &claim.header)?;
        if is_checked {
            return Ok(verified);
        }
        self.counters.certificates_verified += 1;
        let state = &mut self.shards[from.shard.slot()];
        state.leader.prove(claim.header.epoch, claim.certificate.statement.view);
        let newer_directory = claim.header.directory_version > self.directory.version;
        state.verified.truncate(CERTIFICATES_REMEMBERED - 1);
        state.verified.push_front(claim);
        // Every shard shows the news at about the same time, and one copy is enough.
        if newer_directory && now >= self.directory_quiet_until {
            self.directory_quiet_until = now + DIRECTORY_PAUSE;
            self.fetch_directory(from.shard, now);
        }
        Ok(verified)
    }

    /// M5: refuses a verified header whose keys are known to have left. Nobody guards those, and five of them can sign
    /// anything below their last block. Whoever sits now can prove all that they could.
    pub(super) fn require_present_keys(&self, committees: &Committees, header: &Header) -> Result<(), Invalid> {
        let shard = header.shard;
        let lineage = committees.lineage(shard).ok_or(Invalid::UnknownCommittee(shard, header.epoch))?;
        let is_since = |known: Option<&_>| known.is_none_or(|known| lineage.is_signed_since(header, known));
        let proven = self.shards.get(shard.slot()).and_then(|state| state.proven.as_ref());
        // The block that hands over is the shard's newest until the next committee has made one.
        let is_present = is_since(proven) || lineage.hands_over_at(header.id());
        let mut directories = [&*self.vouched.directory].into_iter().chain(self.copy_about(shard));
        if is_present && directories.all(|it| is_since(it.committee(shard)) && !it.is_retired(shard)) {
            Ok(())
        } else {
            Err(Invalid::RetiredKeys(shard))
        }
    }

    /// A warrant by earlier keys of governance counts only if governance's own directory lists its charter.
    pub(super) fn admit(&self, committees: &mut Committees, introduction: &Introduction) -> Result<(), Invalid> {
        let committee = introduction.committee();
        if let Introduction::Warrant(warrant) = introduction
            && committees.lineage(committee.shard()).is_none_or(|known| known.latest().epoch < committee.epoch)
            && !self.vouched.directory.notices.charters.contains(&warrant.charter)
        {
            let warrant = committees.verify_warrant((**warrant).clone(), &*self.verifier)?;
            self.require_present_keys(committees, &warrant.at.header)?;
        }
        committees.admit(introduction, &*self.verifier)
    }

    /// M5: keys that have left can name successors of their own, so a peer's successions count only once they lead to
    /// the keys that governance lists. Until then they are its `trial`. Says whether the shard's lineage has changed.
    fn follow_introductions(&mut self, from: Sender, introductions: &[Introduction]) -> (bool, Result<(), Invalid>) {
        let (shard, directory) = (from.shard, self.vouched.directory.clone());
        let reaches = |lineage: &Lineage| directory.committee(shard).is_none_or(|listed| lineage.reaches(listed));
        let epoch = |all: &Committees| all.lineage(shard).map(|lineage| lineage.latest().epoch);
        let is_behind = !self.committees.lineage(shard).is_some_and(reaches);
        let trial = self.shards[shard.slot()].peer_mut(from.seat).trial.take().filter(|_| is_behind);
        let (mut committees, was_on_trial) = (self.committees.clone(), trial.is_some());
        trial.into_iter().for_each(|trial| committees.replace(trial));

        let before = epoch(&committees);
        let verdict = introductions.iter().try_for_each(|introduction| {
            if introduction.committee().shard() != shard {
                return Err(Invalid::WrongCommittee);
            }
            self.admit(&mut committees, introduction)
        });
        // A warrant brings governance's successions with it.
        if let Some(robbed) = [shard, ShardId::GOVERNANCE].into_iter().find(|&it| self.vouched.refutes(&committees, it))
        {
            return (false, verdict.and(Err(Invalid::RetiredKeys(robbed))));
        }
        let has_grown = epoch(&committees) > before;
        if has_grown && committees.lineage(shard).is_some_and(reaches) {
            self.committees = committees;
            return (true, verdict);
        }
        let lineage = committees.lineage(shard);
        self.shards[shard.slot()].peer_mut(from.seat).trial = if has_grown {
            lineage.filter(|_| verdict.is_ok()).cloned()
        } else {
            // What we hold may be false, and the reason why nothing follows from it.
            let beginning = lineage.filter(|_| is_behind && !was_on_trial).map(Lineage::beginning);
            beginning.filter(|beginning| Some(beginning.latest().epoch) < before)
        };
        (false, verdict)
    }

    pub(super) fn charge_bad_proof(&mut self, from: Sender, why: Invalid, now: Moment) {
        let may_be_honest = self.count_bad_reply(why);
        self.shards[from.shard.slot()].peer_mut(from.seat).debt_for_proofs.charge(may_be_honest, now);
    }

    /// Says whether it may be honest: a validator that is a moment behind a change of keys still shows the old ones.
    fn count_bad_reply(&mut self, why: Invalid) -> bool {
        let may_be_honest = matches!(why, Invalid::RetiredKeys(shard) if !self.directory.is_retired(shard));
        self.counters.bad_replies += u64::from(!may_be_honest);
        may_be_honest
    }

    /// Returns the reply unless it has to wait for successions. Whoever shows a new committee is the one asked for
    /// them, so a liar's tales of future epochs hold up nobody else.
    pub(super) fn hold_if_committee_unknown(&mut self, from: Sender, reply: Reply, now: Moment) -> Option<Reply> {
        let header = match &reply {
            Reply::Settled { anchor, .. } => &anchor.certified.header,
            Reply::Reading { reading, .. } | Reply::Directory { reading, .. } | Reply::Governance { reading, .. } => {
                &reading.at.header
            }
            _ => return Some(reply),
        };
        if header.epoch <= self.known_epoch(from.shard) {
            return Some(reply);
        }
        self.ask_successions(from, now);
        // After a rejoin the keys are the same, and the succession only tells who leads.
        if self.committees.lineage(from.shard).is_some_and(|lineage| lineage.signers_of(header).is_some()) {
            return Some(reply);
        }
        self.shards[from.shard.slot()].peer_mut(from.seat).hold(reply);
        None
    }

    pub(super) fn follow_claimed_epoch(&mut self, from: Sender, now: Moment) {
        let claim = self.shards[from.shard.slot()].leader.claim(from.seat);
        if claim.is_some_and(|claim| claim.epoch > self.known_epoch(from.shard)) {
            self.ask_successions(from, now);
        }
    }

    pub(super) fn on_successions(&mut self, from: Sender, successions: &[Introduction], now: Now) {
        let Sender { shard, seat } = from;
        let Some((_, asked_after)) = self.shards[shard.slot()].peer_mut(seat).asked_successions.take() else { return };
        let was_on_trial = self.shards[shard.slot()].peer_mut(seat).trial.is_some();
        let (has_changed, verdict) = self.follow_introductions(from, successions);
        let may_be_honest = verdict.err().is_none_or(|why| self.count_bad_reply(why));
        if !has_changed {
            self.shards[shard.slot()].peer_mut(seat).debt_for_successions.charge(may_be_honest, now.moment);
        }
        if verdict == Err(Invalid::RetiredKeys(ShardId::GOVERNANCE)) {
            self.fetch_directory(ShardId::GOVERNANCE, now.moment);
        }

        let known = self.known_epoch(shard);
        let state = &mut self.shards[shard.slot()];
        if state.peer_mut(seat).trial.is_some() {
            return self.ask_successions(from, now.moment);
        }
        if !has_changed && (was_on_trial || known == asked_after) {
            // It could not back its claim.
            let dropped = state.peer_mut(seat).take_held();
            state.has_dropped_receipts |= dropped.iter().any(|it| matches!(it, Reply::Settled { .. }));
            return;
        }
        let mut held = Vec::new();
        for other in Seat::all().filter(|&other| other == seat || has_changed) {
            let key = state.committee.key(other);
            held.extend(state.peer_mut(other).take_held().into_iter().map(|reply| (key, reply)));
        }
        self.vouched.confirm_soon(now.moment);
        // Before the committee changes hands, which would lose what a departing validator has passed on.
        for (key, reply) in held {
            self.handle_reply(key, reply, now);
        }
        self.follow_claimed_epoch(from, now.moment);
        self.adopt_newest_committee(shard, now.moment);
        // A warrant brings governance's successions with it.
        self.adopt_newest_committee(ShardId::GOVERNANCE, now.moment);
        if has_changed && std::mem::take(&mut self.shards[shard.slot()].has_dropped_receipts) {
            self.offer_again(shard, now.moment);
        }
    }

    pub(super) fn fetch_directory(&mut self, shard: ShardId, now: Moment) {
        let known = self.knows(shard);
        let Some(state) = self.shards.get_mut(shard.slot()).filter(|_| known) else { return };
        let (seat, not_before) = state.directory_turn;
        if now >= not_before {
            state.directory_turn = (seat.after(1), now + DIRECTORY_PAUSE);
            self.start_fetch(Sender { shard, seat }, now);
        }
    }

    pub(super) fn start_fetch(&mut self, first: Sender, now: Moment) {
        let op = self.next_op();
        self.start_query(op, Purpose::Directory, first, now + DIRECTORY_PATIENCE, now);
    }

    /// Turns to governance if something that began at `started` has waited suspiciously long, or has nobody to wait
    /// for. If governance cannot be reached either, each other shard has its turn.
    pub(super) fn doubt_directory(&mut self, shard: ShardId, started: Moment, now: Moment) {
        let is_gone = |shard: ShardId| Seat::all().all(|seat| self.shards[shard.slot()].link(seat) == Link::Down);
        if (now.since(started) >= DOUBT_DIRECTORY_AFTER || is_gone(shard)) && now >= self.directory_quiet_until {
            let governance = &self.shards[ShardId::GOVERNANCE.slot()];
            let is_silent = governance.in_use && !Seat::all().any(|seat| governance.is_up(seat));
            let source =
                if is_silent { ShardId::from_slot(self.doubts % self.shards.len()) } else { ShardId::GOVERNANCE };
            (self.doubts, self.directory_quiet_until) = (self.doubts.wrapping_add(1), now + DOUBT_DIRECTORY_AFTER);
            self.fetch_directory(source, now);
        }
    }

    pub(super) fn hush_directory(&mut self, now: Moment) {
        self.directory_quiet_until = self.directory_quiet_until.max(now + DIRECTORY_PAUSE);
    }

    /// An old copy ends the fetch too. Whatever called for a newer one will call again, on the next seat.
    pub(super) fn on_directory(
        &mut self,
        op: OpId,
        from: Sender,
        reading: Reading,
        directory: Directory,
        now: Now,
    ) -> Result<(), Unknown> {
        if directory.hash() != reading.roots.directory || !self.is_well_formed(&directory) {
            return Err(Unknown::BadAnswer(Invalid::BadProof));
        }
        // This header's news of a directory is the very one in hand.
        self.hush_directory(now.moment);
        let reading = self.verify_reading(from, reading, now.moment).map_err(Unknown::BadAnswer)?;
        if from.shard == ShardId::GOVERNANCE {
            self.hear_governance(Arc::new(directory), reading, now)?;
        } else {
            self.adopt_copy(Arc::new(directory), reading, now.moment);
        }
        self.end_query(op);
        Ok(())
    }

    /// The key that a question to that seat goes to.
    pub fn key_asked(&self, shard: ShardId, seat: Seat) -> Option<PublicKey> {
        Some(self.shards.get(shard.slot())?.committee.key(seat))
    }

    /// A shard that the genesis lacks begins in epoch 1, so asking for what follows 0 fetches its charter.
    fn known_epoch(&self, shard: ShardId) -> Epoch {
        self.committees.lineage(shard).map_or(Epoch(0), |lineage| lineage.latest().epoch)
    }

    fn ask_successions(&mut self, from: Sender, now: Moment) {
        let known = self.known_epoch(from.shard);
        let state = &mut self.shards[from.shard.slot()];
        let known = state.peer_mut(from.seat).trial.as_ref().map_or(known, |trial| trial.latest().epoch);
        let (key, up) = (state.committee.key(from.seat), state.is_up(from.seat));
        let asked = &mut state.peer_mut(from.seat).asked_successions;
        if up && asked.is_none_or(|(at, _)| now.since(at) >= ASK_SUCCESSIONS_AGAIN_AFTER) {
            *asked = Some((now, known));
            self.outputs.push(Output::Send(key, Request::Successions { ticket: 0, known }));
        }
    }

    /// The directory may say whom to dial before the successions that prove their certificates have been fetched.
    pub(super) fn adopt_newest_committee(&mut self, shard: ShardId, now: Moment) {
        let proven = self.committees.lineage(shard).map(|lineage| lineage.latest().clone());
        let listed = self.copy_about(shard).into_iter().chain([&*self.vouched.directory]);
        // Of equals, the last counts.
        let candidates = proven.iter().chain(listed.filter_map(|directory| directory.committee(shard)));
        let newest = candidates.max_by_key(|next| next.epoch).cloned();
        let state = &mut self.shards[shard.slot()];
        state.proven = proven;
        let Some(next) = newest.filter(|next| *next != state.committee) else { return };
        let old = std::mem::replace(&mut state.committee, next.clone());
        if next.epoch <= old.epoch {
            // The old one was false, and so may be what its certificates said of the leader.
            state.leader = Default::default();
        }
        if !state.in_use {
            return;
        }

        for member in old.members.iter().filter(|member| next.seat_of(&member.key).is_none()) {
            if self.senders.get(&member.key).is_some_and(|sender| sender.shard == shard) {
                self.senders.remove(&member.key);
                self.outputs.push(Output::Disconnect(member.key));
            }
        }
        let mut old_peers = std::mem::take(&mut state.peers);
        for (seat, member) in Seat::all().zip(&next.members) {
            if let Some(old_seat) = old.seat_of(&member.key) {
                *state.peer_mut(seat) = std::mem::take(&mut old_peers[old_seat.index()]);
            }
        }
        self.link_members(shard, |member| !old.members.contains(member));
        self.follow_leader(shard, now);
    }
}
