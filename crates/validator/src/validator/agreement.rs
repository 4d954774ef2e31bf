//! What consensus has decided, passed on to the other parts.

use super::Validator;
use crate::Event;
use chain::Executed;
use consensus::Blocks;
use protocol::{Moment, Now, Strength};

impl Validator {
    /// Lets agreement move, and tells the other parts what came of it.
    pub(super) fn agree(&mut self, now: Now) {
        self.blocks.begin_turn(self.durability.is_backed_up());
        self.blocks.intake.begin_turn(self.setup.config.shard_rate, now.moment);
        self.replica.detector_mut().set_hold_by_rate(self.blocks.intake.longest_hold());
        self.replica.detector_mut().set_at_rate(self.blocks.intake.is_strained());
        while let Some((leader, message)) = self.catch_up.straggling.waking.release(now.moment) {
            self.replica.handle(leader, message, &mut self.blocks, now);
        }
        self.obtain_start();
        self.offer_stranded_certificate(now.moment);
        self.replica.advance(&mut self.blocks, now);
        self.obtain_head();
        self.digest_final_blocks(now.moment);
        self.clients.send_receipts(self.blocks.chain(), &mut self.out);

        let leadership = self.replica.leadership();
        let before = self.leadership.replace(leadership);
        if before != Some(leadership) {
            self.clients.announce(leadership, &mut self.out);
            let leads_on = before.is_some_and(|it| it.leader == leadership.leader && it.epoch < leadership.epoch);
            if leads_on && !self.replica.is_leader() {
                self.forwarder.begin_epoch(&self.replica, self.blocks.chain(), now.moment);
            } else {
                self.clients.pool.begin_view(self.replica.is_leader());
                self.forwarder.begin_view(now.moment);
                if self.replica.is_leader() {
                    self.clients.top_ups.begin_to_lead(now.moment);
                }
                self.replica.detector_mut().leader_changed(now.moment);
            }
            if !leads_on {
                self.blocks.intake.begin_view();
                if self.replica.is_leader() {
                    self.relay.take_over(self.replica.pacer().excess(), now.moment);
                }
            }
            self.relay.begin_view(now.moment);
            self.rejoin_due = now.moment;
        }
    }

    /// L4: agreement then fetches its block, as for any other.
    pub(super) fn offer_stranded_certificate(&mut self, now: Moment) {
        let (tip, epoch) = (self.blocks.tip().height, self.replica.committee().epoch);
        self.blocks.stranded.take_if(|it| it.block().height <= tip);
        if let Some(certificate) = self.blocks.stranded.clone().filter(|it| it.statement.epoch == epoch) {
            self.replica.on_certificate(certificate, &self.blocks, now);
        }
    }

    pub(super) fn digest_final_blocks(&mut self, now: Moment) {
        let news = self.blocks.take_finalized();
        if news.is_empty() {
            return;
        }
        for (finalized, certificate) in news {
            match certificate.strength() {
                Some(Strength::Fast) => self.counters.fast_certificates += 1,
                _ => self.counters.commit_certificates += 1,
            }
            for block in &finalized.blocks {
                let paid = self.clients.finalized(block, now);
                if !self.replica.is_leader() {
                    self.replica.detector_mut().count_paid(paid.brought, paid.others, now);
                }
                if let Some(block) = block.block() {
                    let (used, is_large) =
                        (self.blocks.intake.used_by(block, paid.all), self.blocks.intake.is_large(block));
                    self.clients.pool.saturation.count_block(used, is_large, now);
                }
                self.relay.finalized(block, now);
                self.reporter.finalized(block, now);
            }
            finalized.abandoned.iter().for_each(|block| self.give_back(block, now));
            self.server.finalized(&finalized, &certificate);
            self.durability.snapshots.unsaved.add(&finalized);
            if finalized.blocks.iter().any(|block| self.known.may_change_with(block)) {
                self.heed_directory();
            }
        }
        self.retention.heed_rules(self.blocks.chain(), &mut self.out);
        self.clients.pool.limit.has_run_dry = self.replica.has_nothing_in_flight() && self.clients.pool.queued() == 0;
        let interval = self.replica.pacer().interval();
        self.relay.block_interval = (!self.blocks.intake.is_strained()).then_some(interval);
        self.forwarder.finalized(&self.clients, &self.replica, self.blocks.chain(), now);
        self.clients.reads.retry(self.blocks.chain(), &mut self.out);
        self.announce_decisions();
        if now < self.follower_waits_until {
            self.replica.announce_final();
        }
    }

    pub(super) fn announce_decisions(&mut self) {
        let Some(state) = self.blocks.chain().governance() else { return };
        let logged = std::mem::replace(&mut self.counters.decision, state.totals().decisions);
        for decision in state.decisions().filter(|decision| decision.number > logged) {
            self.out.event(Event::Decided(Box::new(decision.clone())));
        }
        self.clients.docket.answer_decided(self.blocks.chain(), &mut self.out);
    }

    /// L5: the transfers of an abandoned block return to the pool.
    pub(super) fn give_back(&mut self, abandoned: &Executed, now: Moment) {
        for entry in abandoned.block().iter().flat_map(|block| &block.body.entries) {
            if let Some(signed) = entry.transaction()
                && let id = signed.id()
                && self.blocks.chain().recall(&id).is_none()
            {
                self.clients.pool.give_back(id, signed, now);
            }
        }
    }
}
