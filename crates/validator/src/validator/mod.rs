//! The parts put together. `handle` routes each input to its part; `poll` lets each do what has become possible.

mod agreement;
mod floors;
mod membership;
mod messages;
mod requests;
mod rescue;
mod sending;
mod short_muster;
mod standby;
mod succession;
mod top_ups;

use crate::catch_up::{CatchUp, Contacts};
use crate::clients::ClientService;
use crate::config::millis;
use crate::forwarder::Forwarder;
use crate::history::backfill::Backfill;
use crate::history::base::{self, Base};
use crate::history::reports::ArchiveReports;
use crate::history::retention::Retention;
use crate::membership::roster::Known;
use crate::membership::{Bulletins, Lookout, Reporter};
use crate::outbox::Outbox;
use crate::proposer::{Proposer, Sources};
use crate::rations::PeerRateLimits;
use crate::relay::Relay;
use crate::replay::Found;
use crate::server::Server;
use crate::storage::block_tree::BlockTree;
use crate::storage::budget::Budget;
use crate::storage::durability::Durability;
use crate::storage::holdings::Holdings;
use crate::storage::pieces::Unwritten;
use crate::storage::snapshots::Snapshots;
use crate::storage::survey::Survey;
use crate::{Core, Event, Input, Output, Setup};
use chain::{Chain, MAX_OPTIONAL_REJOINS};
use consensus::{Blocks, Replica};
use floors::FloorCalls;
use protocol::wire::{Leadership, PeerMessage, Status, ValidatorState};
use protocol::{BuildId, Entry, Height, Moment, Now, Process, PublicKey, Rejoin, Verifier};
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

const SWEEP_INTERVAL: Duration = Duration::from_millis(500);
/// A leader with so many fares for its next block sleeps through the next ones, for up to this long. Reads share their links,
/// and wait too, so it is not worth doing for fewer.
const REST: (usize, Duration) = (16, Duration::from_millis(12));

pub struct Validator {
    key: PublicKey,
    process: Process,
    verifier: Arc<dyn Verifier>,
    setup: Setup,
    /// G3: what its disk said, for as long as it has no shard. Until then the replica and the blocks are only
    /// stand-ins, and nothing is written.
    standby: Option<Found>,
    /// R6: those of governance who have told this standby that it is still spare.
    vouchers: BTreeSet<PublicKey>,
    retired: bool,
    replica: Replica,
    blocks: BlockTree,
    durability: Durability,
    retention: Retention,
    archive_reports: ArchiveReports,
    clients: ClientService,
    /// The transfers among the latest inputs, until they are admitted together.
    arrived: Vec<requests::Arrival>,
    proposer: Proposer,
    forwarder: Forwarder,
    relay: Relay,
    catch_up: CatchUp,
    backfill: Backfill,
    pieces: Unwritten,
    base: Base,
    budget: Budget,
    server: Server,
    known: Known,
    rations: PeerRateLimits,
    reporter: Reporter,
    bulletins: Bulletins,
    lookout: Lookout,
    /// R7: None unless it is in doubt, and has turned to the other shards.
    floor_calls: Option<FloorCalls>,
    start_calls: Option<floors::StartCalls>,
    /// The leadership that the other parts were last told of.
    leadership: Option<Leadership>,
    /// Until when a follower may be waiting to learn that something it forwarded is final.
    follower_waits_until: Moment,
    rejoin_due: Moment,
    sweep_due: Moment,
    /// The deadline of all but the next block. None once an input may have changed it, or have given `poll` work.
    duties_due: Option<Moment>,
    counters: Counters,
    out: Outbox,
}

#[derive(Default)]
struct Counters {
    fast_certificates: u64,
    commit_certificates: u64,
    view_changes: u64,
    /// The last of governance's that is in the operator's log.
    decision: u64,
}

impl Core for Validator {
    fn handle(&mut self, input: Input, now: Now) {
        let is_fare = matches!(&input, Input::Request(_, request) if request.is_fare());
        if !is_fare {
            self.admit_arrived(now);
        }
        // Most of a leader's turns bring only fares. Those are answered at once, or wait for a block.
        if !(is_fare && self.replica.is_leader()) {
            self.duties_due = None;
        }
        match input {
            Input::Message(from, message) => self.on_message(from, message, now),
            Input::LinkUp(peer) => self.on_link(peer, true, now.moment),
            Input::LinkDown(peer) => self.on_link(peer, false, now.moment),
            Input::Connected(client, key) => {
                self.clients.connect(client, key, self.replica.leadership(), &mut self.out)
            }
            Input::Request(client, request) => self.on_request(client, request, now),
            Input::Disconnected(client) => {
                self.clients.disconnect(client);
                self.server.forget(client);
            }
            Input::Synced(write) => {
                self.replica.synced(self.durability.on_synced(write, now.moment), now.moment);
                let synced = self.durability.synced_final();
                self.server.on_synced(synced);
                self.durability.snapshots.on_synced(synced, &mut self.out);
            }
            Input::SnapshotSaved(height) => {
                self.durability.on_snapshot_saved(height);
                self.retention.on_snapshot_saved(height, &mut self.out);
            }
            Input::SnapshotFailed(_) => self.durability.snapshots.on_failed(now.moment),
            Input::Surveyed(records) => self.on_surveyed(records, now.moment),
            Input::LogRead(read, records) => {
                self.server.on_log_read(read, &records, self.blocks.tip_certificate(), &mut self.out)
            }
            Input::ReadFailed(read) => self.server.failed_read = Some(read),
            Input::SnapshotRead(read, bytes) => self.server.on_snapshot_read(read, bytes, &mut self.out),
            Input::DiskLow(low) => {
                if std::mem::replace(&mut self.clients.disk_low, low) != low {
                    self.out.event(Event::DiskLow(low));
                }
            }
            Input::DiskRoom(bytes) => self.budget.room = bytes,
            Input::Queued(each_turn) => {
                self.clients.pool.crowding.queued(each_turn, now.moment);
                self.replica.pacer_mut().queued(each_turn);
            }
        }
    }

    fn poll(&mut self, now: Now) -> Vec<Output> {
        self.admit_arrived(now);
        if self.duties_due.is_some() && now.moment < self.deadline() {
            self.clients.send_receipts(self.blocks.chain(), &mut self.out);
            return self.take_outputs();
        }
        self.oversee(now);
        if self.is_standby() {
            self.server.advance(&self.blocks, now.moment, &mut self.out);
            return self.take_outputs();
        }
        self.call_for_floors(now.moment);
        self.release_synced(now);
        loop {
            self.agree(now);
            self.feed_leader(now);
            self.send_and_write(now.moment);
            if !self.release_synced(now) {
                break;
            }
        }
        self.catch_up.watch_shard(&self.replica, &self.blocks, now);
        self.do_chores(now.moment);
        self.attest(now.moment);
        self.duties_due = Some(self.next_duty());
        self.take_outputs()
    }

    fn deadline(&self) -> Moment {
        if self.is_standby() {
            return self.oversight_deadline();
        }
        self.duties_due.unwrap_or_else(|| self.next_duty()).min(self.next_block())
    }

    fn longest_rest(&self) -> Duration {
        let (gathered, longest) = REST;
        if self.is_gathering_fares() && self.clients.pool.queued() >= gathered { longest } else { Duration::ZERO }
    }
}

impl Validator {
    pub(crate) fn new(
        mut setup: Setup,
        blocks: BlockTree,
        found: Found,
        retention: Retention,
        standby: bool,
        now: Now,
    ) -> Self {
        let chain = blocks.chain();
        // G3: another network's versions say nothing of this one's.
        let network = Some(chain.genesis().network);
        if setup.config.acquaintances.network != network {
            setup.config.acquaintances = crate::Acquaintances { network, ..Default::default() };
        }
        let Setup { key, config, verifier, entropy } = &setup;
        let known = Known::at_tip(chain, &Bulletins::default(), config);
        let decision = chain.governance().map_or(0, |state| state.totals().decisions);
        let mut out = Outbox::default();
        out.push(Output::Roster(known.roster.clone()));
        let mut validator = Self {
            key: key.public(),
            process: Process::new(entropy),
            standby: standby.then(|| found.clone()),
            vouchers: BTreeSet::new(),
            retired: false,
            replica: setup.replica(&blocks, found, now.moment),
            reporter: Reporter::new(millis(config.report_interval_ms), entropy[1], now.moment),
            bulletins: Bulletins::default(),
            lookout: Lookout::new(now.moment),
            floor_calls: None,
            start_calls: None,
            durability: Durability::new(Snapshots::new(config.snapshot_every_bytes, chain, entropy[0])),
            retention,
            archive_reports: ArchiveReports::default(),
            clients: ClientService::new(config.payer_rate, config.shard_rate),
            arrived: Vec::new(),
            proposer: Proposer::default(),
            forwarder: Forwarder::new(config),
            relay: Relay::new(millis(config.slice_interval_ms)),
            catch_up: CatchUp::new(config.catch_up_gently, chain),
            backfill: Backfill::default(),
            pieces: Unwritten::default(),
            base: Base::default(),
            budget: Budget::default(),
            server: Server::new(config.recent_blocks_bytes),
            rations: PeerRateLimits::default(),
            leadership: None,
            follower_waits_until: now.moment,
            rejoin_due: now.moment,
            sweep_due: now.moment,
            duties_due: None,
            counters: Counters { decision, ..Counters::default() },
            verifier: verifier.clone(),
            setup,
            blocks,
            known,
            out,
        };
        validator.heed_directory();
        validator
    }

    pub(crate) fn holding(mut self, holdings: Holdings, survey: Option<Survey>, budget: Budget) -> Self {
        (self.server.holdings, self.server.survey, self.budget) = (holdings, survey, budget);
        self
    }

    pub(crate) fn snapshots(&mut self) -> &mut Snapshots {
        &mut self.durability.snapshots
    }

    pub(crate) fn check_skipped_log(&mut self) {
        self.durability.snapshots.check_skipped(&self.server.holdings);
    }

    fn on_surveyed(&mut self, records: Option<Vec<Vec<u8>>>, now: Moment) {
        if let Some((survey, records)) = self.server.survey.as_mut().zip(records) {
            let scope = self.blocks.chain().committee().scope;
            for word in survey.take(&records, now) {
                let _ = self.retention.on_archived(&word, &scope, &protocol::AlreadyChecked, &mut self.out);
            }
        } else if let Some(survey) = self.server.survey.take() {
            survey.finish(&mut self.server.holdings);
            self.check_skipped_log();
            self.backfill = Backfill::default();
        }
    }

    fn next_block(&self) -> Moment {
        self.proposer.deadline(&self.replica, &self.blocks, &self.clients, &self.relay)
    }

    fn next_duty(&self) -> Moment {
        let deadlines = [
            self.replica.deadline(),
            self.forwarder.deadline(&self.replica, &self.clients),
            self.relay.deadline(),
            self.clients.reads.deadline(),
            self.clients.top_ups.deadline(self.replica.is_leader()),
            self.catch_up.deadline(),
            self.backfill.deadline(),
            self.pieces.deadline(),
            self.base.deadline(),
            self.server.deadline(),
            self.server.survey.as_ref().map_or(Moment::NEVER, Survey::deadline),
            self.durability.deadline(),
            self.rejoin_due,
            self.floor_deadline(),
            self.oversight_deadline(),
        ];
        deadlines.into_iter().fold(Moment::NEVER, Moment::min)
    }

    /// N3: the heights of the final blocks that an archive may still need.
    fn unarchived(&self) -> RangeInclusive<Height> {
        let tip = self.blocks.tip().height;
        self.retention.archived().min(tip).next()..=tip
    }

    /// N3: the archives' height, if it has no base for them.
    fn lacks_base_below(&self) -> Option<Height> {
        self.retention.lacks_base_below(self.blocks.tip().height, &self.server.holdings)
    }

    fn refresh_roster(&mut self) {
        let known = Known::at_tip(self.chain(), &self.bulletins, &self.setup.config);
        if known.roster != self.known.roster {
            self.out.push(Output::Roster(known.roster.clone()));
        }
        self.known = known;
        // What is remembered may be our only proof that we were once listed, and it decides whose keys we believe.
        if self.is_forgotten() {
            return;
        }
        let (chain, kept) = (self.blocks.chain(), &mut self.setup.config.acquaintances);
        let directory = self.bulletins.directory(chain);
        let committee = directory.committee(chain.shard()).filter(|_| self.standby.is_none());
        let is_new = !directory.validators().eq(&kept.validators) && directory.version > kept.directory_version;
        let has_other_keys = committee.is_some_and(|it| {
            it.keys() != kept.committee.as_ref().unwrap_or(chain.lineage().latest()).keys()
                && it.epoch > chain.lineage().latest().epoch
        });
        if is_new || (has_other_keys && directory.version >= kept.directory_version) {
            kept.committee = committee.cloned();
            (kept.directory_version, kept.validators) = (directory.version, directory.validators().cloned().collect());
            self.out.push(Output::Remember(Box::new(kept.clone())));
        }
    }

    /// A leader puts what waits in a block; a follower passes some of it on.
    fn feed_leader(&mut self, now: Now) {
        self.ask_to_rejoin(now);
        self.await_top_ups(now.moment);
        let Self { replica, blocks, clients, relay, out, .. } = self;
        let verifier = &*self.verifier;
        self.proposer.propose_if_due(replica, blocks, Sources { clients, relay, verifier }, now, out);
        let branch = top_ups::branch(replica, blocks);
        self.forwarder.advance(replica, branch, clients, verifier, now, out);
    }

    /// R3: everyone is asked, so that a leader who leaves the rejoin out is replaced.
    fn ask_to_rejoin(&mut self, now: Now) {
        let caught_up =
            self.blocks.chain().has_state() && self.blocks.tip().height.0 + 8 >= self.replica.known_final().0;
        if !self.replica.needs_rejoin(now.moment) {
            self.rejoin_due = Moment::NEVER;
        } else if self.rejoin_due == Moment::NEVER || now.moment >= self.rejoin_due {
            self.rejoin_due = now.moment + self.replica.resend_interval();
            if let Some(rejoin) = self.replica.rejoin().filter(|rejoin| caught_up && self.can_afford(rejoin)) {
                // R6: it may lead as soon as its muster ends, and so must ask itself too.
                if self.replica.is_leader() && self.replica.awaits_clearing() {
                    self.proposer.offer_rejoin(rejoin.clone());
                }
                let peers =
                    self.replica.committee().members.iter().map(|member| member.key).filter(|&key| key != self.key);
                self.out.push(Output::Send(peers.collect(), PeerMessage::Forward(vec![Entry::Rejoin(rejoin)])));
            }
        }
    }

    /// G4: whoever keeps rejoining is replaced. A lost disk takes one rejoin, and leaves no choice. Any other can wait.
    fn can_afford(&self, rejoin: &Rejoin) -> bool {
        let tip = self.blocks.chain().tip();
        tip.last_rejoin(rejoin.seat).is_none_or(|last| {
            let is_needed = self.replica.awaits_clearing() && last.nonce != rejoin.nonce;
            is_needed || last.unforgiven(tip.time()) < MAX_OPTIONAL_REJOINS
        })
    }

    /// All that no fare waits for.
    fn do_chores(&mut self, now: Moment) {
        let has_room = !self.clients.disk_low && !self.blocks.is_paused();
        let unarchived = self.unarchived();
        let lacks_below = self.lacks_base_below();
        if lacks_below.is_none() && self.server.holdings.next_missing(*unarchived.start()) > *unarchived.end() {
            self.budget.clear();
        }
        let lacks_below = lacks_below.filter(|_| has_room && self.durability.leads_to_tip());
        self.inquire(now);
        let next_block = self.next_block();
        let Self { replica, blocks, clients, relay, out, .. } = self;
        let chain = blocks.chain();
        relay.advance(replica, chain, next_block, now, out);
        clients.reads.expire(now, out);
        let head = top_ups::branch(replica, blocks).head;
        clients.reads.awaited(chain, head).for_each(|peer| relay.hurry(peer, chain, now, out));
        let listed = blocks.successors.as_ref();
        let committee = listed.filter(|listed| listed.epoch > chain.committee().epoch).unwrap_or(chain.committee());
        let is_stalled = self.bulletins.directory(chain).is_stalled(chain.shard());
        let with_survivors = rescue::with_survivors(committee, self.bulletins.directory(chain));
        let contacts = Contacts { committee: with_survivors.as_ref().unwrap_or(committee), us: self.key, is_stalled };
        self.catch_up.advance(replica, &contacts, blocks, now, out);
        let (holdings, passes) = (&self.server.holdings, self.backfill.passes);
        let is_early = passes == 0 && self.backfill.is_busy(&unarchived, holdings);
        let known = base::Known { chain: blocks.chain(), holdings, lacks_below, passes, is_early };
        self.base.advance(known, &contacts, now, out);
        let first = self.base.floor().map_or(*unarchived.start(), Height::next);
        let wanted = if has_room { first..=*unarchived.end() } else { Height(1)..=Height(0) };
        self.backfill.advance(&wanted, &self.server.holdings, blocks.chain().lineage(), &contacts, now, out);
        self.server.advance(blocks, now, out);
        self.server.survey.iter_mut().for_each(|survey| survey.advance(now, out));
        self.durability.snapshots.save_if_idle(|| self.base.take_fetched(now), out);
        if now >= self.sweep_due {
            self.sweep_due = now + SWEEP_INTERVAL;
            clients.sweep(now, out);
        }
        let is_awaited = !self.durability.leads_to_tip();
        if self.durability.snapshots.is_due(is_awaited, now) {
            self.digest_final_blocks(now);
            let is_log_whole = !self.is_backfilling();
            self.durability.snapshots.take(self.blocks.chain(), is_awaited, is_log_whole, now, &mut self.out);
        }
    }

    pub fn chain(&self) -> &Chain {
        self.blocks.chain()
    }

    pub fn replica(&self) -> &Replica {
        &self.replica
    }

    /// Whether it leads, and already has fares for its next block. One more would only join them.
    pub fn is_gathering_fares(&self) -> bool {
        self.clients.pool.queued() > 0 && self.replica.next_parent(&self.blocks).is_some()
    }

    /// N3: how many more archives must be listed before it drops any block.
    pub fn missing_archives(&self) -> usize {
        self.retention.missing()
    }

    /// Names the program in its status and its health reports.
    pub fn with_build(mut self, build: BuildId) -> Self {
        self.process.build = build;
        self
    }

    pub fn status(&self) -> Status {
        let chain = self.chain();
        Status {
            key: self.key,
            process: self.process,
            shard: chain.shard(),
            seat: self.replica.seat(),
            standing: match self.replica.standing() {
                _ if self.is_standby() => ValidatorState::Standby,
                ValidatorState::Active if self.catch_up.straggling.is_straggler() || !self.durability.has_synced() => {
                    ValidatorState::CatchingUp
                }
                standing => standing,
            },
            leadership: self.replica.leadership(),
            final_height: chain.tip().id().height,
            final_time: chain.tip().time(),
            signed_height: self.replica.signed_height().max(chain.tip().id().height),
            fast_certificates: self.counters.fast_certificates,
            commit_certificates: self.counters.commit_certificates,
            view_changes: self.counters.view_changes,
            pool: self.clients.pool.len() as u64,
            backlog: chain.backlog(),
            waits_for: self.replica.waits_for(),
            is_backfilling: self.is_backfilling() || self.presumes_past() || self.durability.snapshots.covers_a_hole(),
            floor: self.replica.floor_check(&self.blocks),
            may_leave_out_peers: self.replica.may_leave_out_peers(),
            refuses_transfers: chain.governance().is_none()
                && (self.clients.disk_low
                    || chain.tip().is_suspended()
                    || chain.closed_expiries().contains(chain.tip().time() + protocol::DEFAULT_LIFETIME)),
        }
    }
}
