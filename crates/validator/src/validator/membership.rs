//! What this validator tells governance, and how it follows governance's word.

use super::Validator;
use crate::membership::RightsTally;
use crate::{Event, Output};
use protocol::wire::{Membership, PeerMessage};
use protocol::{
    CLOCK_TOLERANCE, Committee, Condition, Directory, Entry, Health, Member, Moment, Now, Observations, PublicKey,
    Seated, ShardId, SignedHealth,
};
use std::time::Duration;

/// A validator that sees nothing become final for this long may be missing what governance has to say.
const STALE_AFTER: Duration = Duration::from_secs(3);
/// A follower whose newest block is younger than this has caught up. L6: a block may be dated 5 s before its voters'
/// clocks, the follower's may be 5 s after theirs, and an idle shard makes a block a second.
const CAUGHT_UP_WITHIN: Duration = Duration::from_secs(12);
const REPORTS_WAIT_FOR: Duration = Duration::from_millis(200);

impl Validator {
    pub(super) fn on_oversight(&mut self, from: PublicKey, message: Membership, now: Now) {
        let governance = self.governance_committee().clone();
        match (message, governance.seat_of(&from)) {
            (Membership::Health(report), _) if report.health.validator == from => self.on_health(report, now),
            (Membership::Heard(hint), Some(seat)) => self.reporter.on_heard(seat, hint, &governance, now.moment),
            (Membership::Probe, Some(seat)) => self.reporter.on_probe(seat, &governance, now.moment),
            (Membership::WantBulletin { version, known }, _) => {
                self.bulletins.answer(from, (version, known), self.blocks.chain(), now.moment, &mut self.out);
            }
            (Membership::Bulletin(bulletin), _) => {
                let known = (self.blocks.chain(), &self.setup.config.acquaintances);
                let is_new_witness = self.bulletins.note_witness(from, &bulletin);
                if self.bulletins.on_bulletin(from, *bulletin, known, &*self.verifier) || is_new_witness {
                    self.take_up_shard(now);
                    self.heed_directory();
                }
            }
            (Membership::Page(shard, page), _) => {
                self.bulletins.on_page(from, (shard, &page), self.blocks.chain(), &*self.verifier, now.moment);
            }
            (Membership::AmSpare(nonce), _) => {
                if self.blocks.chain().governance().is_some_and(|state| state.is_spare_since(&from, nonce)) {
                    self.out.send(from, PeerMessage::Membership(Membership::StillSpare(nonce)));
                }
            }
            (Membership::StillSpare(nonce), Some(_)) => self.on_still_spare(from, nonce, &governance),
            (Membership::WantRights, _) => {
                if let Some(rights) = self.blocks.chain().governance().and_then(|state| state.rights()) {
                    self.out.send(from, PeerMessage::Membership(Membership::Rights(Box::new(rights))));
                }
            }
            (Membership::Rights(rights), seat) => {
                if seat.is_some() && self.bulletins.rights.add(from, &rights, &governance) {
                    self.clients.access.learn(*rights);
                }
            }
            (Membership::Health(_) | Membership::Heard(_) | Membership::Probe | Membership::StillSpare(_), _) => {}
        }
    }

    /// G3: its key may have been stolen. It gets the proof that it has left, in its turn, and no more.
    pub(super) fn on_departed(&mut self, from: PublicKey, message: PeerMessage) {
        if let PeerMessage::Membership(Membership::WantBulletin { version, known }) = message {
            self.bulletins.join_line(from, (version, known));
        }
    }

    fn on_health(&mut self, report: Box<SignedHealth>, now: Now) {
        let Some(state) = self.blocks.chain().governance().filter(|_| self.replica.is_active()) else { return };
        let (health, leadership) = (&report.health, self.replica.leadership());
        if health.validator == self.key {
            let governance = self.replica.committee();
            self.reporter.on_heard(self.reporter.target_in(governance), leadership, governance, now.moment);
        } else {
            self.out.send(health.validator, PeerMessage::Membership(Membership::Heard(leadership)));
        }
        if let Some((shard, seat)) = state.directory().seat_of(&health.validator) {
            self.lookout.on_report(health, now);
            if health.observations().is_some_and(|observed| observed.stalled_ms.is_none()) {
                self.lookout.on_beating(shard, seat, now.moment);
            }
        }
        let chain = self.blocks.chain();
        if self.replica.is_leader() {
            // L3: our followers may have it too, and wait only three timeouts.
            self.offer_report(report, REPORTS_WAIT_FOR.min(self.replica.timeout()), now);
        } else if state.would_hear(health, now.time, chain.closed_expiries())
            && report.checks(chain.genesis().network).is_ok()
            // L6: an honest leader's clock may be 5 s from ours, and it must be able to take what we hold it to.
            && health.time.distance(now.time) <= CLOCK_TOLERANCE
        {
            self.pass_on(Entry::Health(report), now);
        }
    }

    /// The leader is held to it (L3), so it waits less long.
    pub(super) fn on_forwarded_health(&mut self, report: Box<SignedHealth>, now: Now) {
        self.offer_report(report, self.replica.timeout() / 4, now);
    }

    /// L4: it is verified first, or a forged one could displace a true one to which our followers hold us.
    fn offer_report(&mut self, report: Box<SignedHealth>, wait: Duration, now: Now) {
        let chain = self.blocks.chain();
        if chain.governance().is_some_and(|state| state.would_hear(&report.health, now.time, chain.closed_expiries()))
            && report.checks(chain.genesis().network).is_ok_and(|checks| self.verifier.all_valid(&checks))
        {
            self.clients.docket.offer_report(report, now.moment + wait);
        }
    }

    /// Its own word is newer than the directory's, if we have a stream from it (X5).
    pub(super) fn governance_committee(&self) -> &Committee {
        let chain = self.blocks.chain();
        let listed = &self.bulletins.directory(chain).committees[ShardId::GOVERNANCE.slot()];
        chain.tip().peer_committee(ShardId::GOVERNANCE).filter(|known| known.epoch > listed.epoch).unwrap_or(listed)
    }

    pub(super) fn on_link_down_to_governance(&mut self, peer: &PublicKey) {
        let governance = self.governance_committee().clone();
        self.reporter.link_down(peer, &governance);
    }

    pub(super) fn oversee(&mut self, now: Now) {
        self.bulletins.move_line(self.blocks.chain(), now.moment, &mut self.out);
        if self.bulletins.is_due(now.moment) {
            self.bulletins.ask_for_pages(now.moment, &mut self.out);
            self.bulletins.ask_for_witnesses(&mut self.out);
            if let Some(nonce) = self.unanswered_nonce() {
                let asked = PeerMessage::Membership(Membership::AmSpare(nonce));
                self.out.push(Output::Send(self.governance_committee().keys().into(), asked));
            }
            if self.needs_bulletins(now.moment) {
                let governance = self.governance_committee().clone();
                let target = self.reporter.target_in(&governance);
                if !self.is_standby() {
                    let chain = self.blocks.chain();
                    let in_force = self
                        .clients
                        .access
                        .newer_than(chain)
                        .map_or(chain.directory().version, |it| it.directory_version);
                    RightsTally::ask(in_force, (chain, self.bulletins.directory(chain)), &governance, &mut self.out);
                }
                self.bulletins.ask(self.blocks.chain(), (&governance, target), &self.setup.config, &mut self.out);
            }
        }
        if self.reporter.should_look(now.moment) {
            match self.condition(now) {
                Some(condition) => self.report(condition, now),
                None => self.reporter.skip(now.moment),
            }
        }
    }

    pub(super) fn oversight_deadline(&self) -> Moment {
        let asking = if self.waits_for_governance() { self.bulletins.deadline() } else { Moment::NEVER };
        self.reporter.deadline().min(asking).min(self.bulletins.line_deadline())
    }

    fn waits_for_governance(&self) -> bool {
        self.is_standby() || self.replica.seat().is_none() || self.replica.voting().halted().is_some()
    }

    /// A shard that retires is told so by no stream, since nobody takes its acknowledgements any more.
    fn needs_bulletins(&self, now: Moment) -> bool {
        let chain = self.blocks.chain();
        let may_retire = chain.governance().is_none() && chain.directory().placement.count_of(chain.shard()) == 0;
        // G4: leaders can hold a stream back, and must not put off the policy's decisions that way.
        let is_awaited = chain.governance().is_none() && self.reporter.expects_a_challenge();
        let has_leads = self.bulletins.leads(chain).next().is_some();
        let is_stale = self.reporter.quiet_for(now) > STALE_AFTER;
        self.waits_for_governance() || is_stale || may_retire || is_awaited || has_leads
    }

    fn condition(&mut self, now: Now) -> Option<Condition> {
        let (chain, directory) = (self.blocks.chain(), self.bulletins.directory(self.blocks.chain()));
        if let Some(standby) = &self.standby {
            return standby.voting.is_none().then_some(if standby.lost { Condition::Wiped } else { Condition::Spare });
        }
        if self.replica.seat().is_none() {
            let tip = chain.tip().time();
            let is_recent = now.time.since(tip) < CAUGHT_UP_WITHIN && !tip.is_in_future(now.time);
            let is_current = is_recent || directory.is_stalled(chain.shard());
            let is_stored = self.durability.has_synced() && self.durability.leads_to_tip();
            let caught_up = chain.final_header().is_some() && is_current && is_stored;
            // It waits for every peer: the one whose seat it takes may be silent, and hold the last copy.
            let is_busy = self.presumes_past() || self.backfill.is_busy(&self.unarchived(), &self.server.holdings);
            return Some(if caught_up && (is_busy || self.is_finishing_backfill()) {
                Condition::Backfilling
            } else {
                Condition::Following { caught_up }
            });
        }
        let state = chain.governance().filter(|_| self.replica.is_active());
        let silent = state.map(|state| self.lookout.look(state, now.moment, &mut self.out)).unwrap_or_default();
        let ahead_s =
            state.map(|it| self.lookout.ahead_s(it.directory(), silent.len(), now.moment)).unwrap_or_default();
        let observed = self.reporter.observe(&self.replica, chain, self.durability.sync_time(), silent, now.moment);
        let archived = self.retention.archived().min(chain.tip().id().height);
        let holds_unarchived = self.replica.is_active()
            && self.durability.has_synced()
            && !self.has_past_in_memory_only()
            && !self.presumes_past()
            && self.backfill.is_complete(&self.unarchived(), &self.server.holdings);
        let set_aside = chain.set_aside().filter(|it| chain.committee().seat_of(&it.leaving).is_some()).map(Box::new);
        let seated = self.unlisted_committee().map(Box::new);
        Some(Condition::Seated(Observations { ahead_s, archived, holds_unarchived, set_aside, seated, ..observed }))
    }

    /// G3. A rescue supersedes it, and a testimony needs the room.
    fn unlisted_committee(&self) -> Option<Seated> {
        let (committee, proof) = (self.chain().committee(), self.chain().final_header()?);
        let listed = self.bulletins.directory(self.chain()).committee(committee.shard())?;
        let is_news = listed.epoch < committee.epoch && listed.members != committee.members;
        (is_news && proof.header.epoch == committee.epoch && self.testimony().is_none()).then(|| Seated {
            seated_by: committee.seated_by,
            committee: committee.hash(),
            members: committee.keys(),
            proof: proof.clone(),
        })
    }

    /// N3: whether its disk lacks something that the archives may need, and that the peers who answer may still give.
    pub(super) fn is_backfilling(&self) -> bool {
        !self.backfill.has_tried(&self.unarchived(), &self.server.holdings) || self.is_finishing_backfill()
    }

    /// N3: it has yet to store blocks that it has fetched, or to fetch a base for them.
    fn is_finishing_backfill(&self) -> bool {
        self.has_past_in_memory_only() || (self.lacks_base_below().is_some() && !self.base.has_tried_all())
    }

    /// N3: it has yet to read some of the blocks that the archives may need.
    pub(super) fn presumes_past(&self) -> bool {
        self.server.survey.as_ref().is_some_and(|survey| survey.covers(*self.unarchived().start()))
    }

    /// N3: unarchived blocks that were backfilled, and that a crash would lose.
    fn has_past_in_memory_only(&self) -> bool {
        let archived = self.retention.archived();
        self.pieces.has_above(archived) || self.durability.is_syncing_past_above(archived)
    }

    fn report(&mut self, condition: Condition, now: Now) {
        let health = Health {
            validator: self.key,
            process: self.process,
            time: now.time,
            directory_version: self.bulletins.directory(self.blocks.chain()).version,
            condition,
            testimony: self.testimony(),
            rejoin: if self.is_standby() {
                self.unanswered_nonce()
            } else {
                self.replica.voting().seating_nonce().filter(|_| self.replica.seat().is_none())
            },
        };
        let (governance, signer) = (self.governance_committee().clone(), (self.blocks.chain(), &self.setup.key));
        let Some((mut to, report)) = self.reporter.report(health, signer, &governance, now.moment) else { return };
        if let Some(search) = self.reporter.should_search(self.bulletins.directory(self.blocks.chain()).version) {
            let dice = u64::from(search) * 257 + u64::from(self.key.0[0]);
            self.bulletins.ask_another_shard(self.blocks.chain(), &self.setup.config.contacts, dice, &mut self.out);
        }
        if to.extract_if(.., |key| *key == self.key).count() > 0 {
            self.on_health(report.clone(), now);
        }
        self.out.push(Output::Send(to, PeerMessage::Membership(Membership::Health(report))));
    }

    /// After any change of the newest directory that we know, or of the chain itself.
    pub(super) fn heed_directory(&mut self) {
        while self.blocks.chain().has_state()
            && let Some(warrant) = self.bulletins.warrant(|it| self.blocks.chain().lacks(it), &*self.verifier)
        {
            self.blocks.expect(warrant);
        }
        self.refresh_roster();
        self.heed_successors();
        self.remember_handover();
        let (chain, directory) = (self.blocks.chain(), self.bulletins.directory(self.blocks.chain()));
        let halts = directory.notices.halts.iter().filter(|halt| halt.survivors.contains(&self.key));
        for halt in halts.filter(|halt| self.standby.is_none() && halt.number > chain.charter_number()) {
            self.replica.halt(halt.number);
        }
        self.retention.heed(chain, directory, &self.setup.config, &mut self.out);
        // N3: when a whole shard retires, nobody else is left to give the archives its last blocks.
        let last = directory.retirement(chain.shard()).map(|notice| notice.history.height);
        // They ask and tell only its last committee.
        let listed = directory.committee(chain.shard()).filter(|listed| listed.epoch >= chain.committee().epoch);
        let sits = listed.unwrap_or(chain.committee()).seat_of(&self.key).is_some();
        let is_needed =
            sits && last.is_some_and(|last| self.retention.archived_by_all() < last.min(chain.tip().id().height));
        let is_leaving = directory.is_leaving(&self.key) || directory.is_retired(chain.shard()) || self.is_forgotten();
        if is_leaving && !is_needed && !std::mem::replace(&mut self.retired, true) {
            self.out.event(Event::Retired);
            self.out.push(Output::Retire);
        }
    }

    /// G3: whether the newest directory lacks our key, though an earlier one had it. A key that has left never returns.
    pub(super) fn is_forgotten(&self) -> bool {
        let (chain, kept) = (self.chain(), &self.setup.config.acquaintances);
        let (newest, is_us) = (self.bulletins.directory(chain), |member: &Member| member.key == self.key);
        let had_us = |earlier: &Directory| earlier.version < newest.version && earlier.validators().any(is_us);
        let is_remembered = kept.directory_version < newest.version && kept.validators.iter().any(is_us);
        !newest.validators().any(is_us)
            && (had_us(&chain.genesis().directory) || had_us(chain.directory()) || is_remembered)
    }
}
