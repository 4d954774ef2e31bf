//! A client's whole behaviour, without I/O.
//!
//! A shell hands over every input that is ready, polls once, carries out the outputs in order, and sleeps until the
//! next input or the deadline. Any number of riders can share a session, since each operation brings its own token.

mod ahead;
mod ballots;
mod checkpoint;
mod detour;
mod govern;
mod leader;
mod pay;
mod query;
mod read;
mod shard;
mod subscription;
mod trust;
mod vouching;

pub use checkpoint::Checkpoint;

use crate::{Done, OpId, Operation, Unknown};
use foldhash::HashMap;
use pay::{Copies, Fare, Unanswered};
use protocol::wire::{CallerId, Refusal, Reply, Request};
use protocol::{
    Address, Committees, Directory, Genesis, Height, Member, Moment, NetworkId, Now, PublicKey, Reading, Seat, ShardId,
    Transaction, TransferId, Verifier,
};
use query::Query;
use shard::{Link, Shard};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use vouching::Vouched;

#[derive(Clone, Debug)]
pub struct Options {
    /// Verify the certificate anew for every receipt and reading, as separate gates would. That costs up to 19 times as much
    /// and proves no more, so it is only for measuring. See journal/decisions/hedging.md.
    pub verify_each: bool,
    /// Verify a transfer's signature before sending it. If not, it is verified only once it seems to have failed.
    pub check_signatures: bool,
    /// L1: ask validators for their ballots, and make receipts of those. It saves one trip across the network, and costs
    /// up to seven more packets for each block that holds a transfer of this session.
    pub direct_ballots: bool,
    /// Ballots are not asked of a shard whose receipts come sooner than this without them, unless this session
    /// brings a sixth of its transfers. That spares validators packets and costs a trip, so it is zero. Set it where dozens of
    /// sessions share the shards. See journal/decisions/ballots-for-many-gateways.md.
    pub unnoticed_wait: Duration,
    /// The least time for which one validator is left alone with a request. It grows when a shard is slow.
    pub hedge_after: Duration,
    /// M4: once receipts have shown a shard to be overloaded for this long, a transfer that it refuses as busy ends as
    /// unknown at once, so that the shard can recover. One that still serves two thirds gets twice as long. When three
    /// followers say busy too, or its payer is over its rate, a refused transfer ends at this age. The leader's word alone ends none.
    pub busy_patience: Duration,
    /// M4: while a leader serves as many as usual and refuses twice as many, send it only what it takes, riders first. The rest end at once
    /// as [`Unknown::Shed`]. It is for a session whose callers decide themselves whether to try again. It keeps waits short in an overload,
    /// and is off since other callers would lose transfers that could have waited. See journal/decisions/overload-at-the-edge.md.
    pub sheds_load: bool,
    /// G4: a transfer for a shard that the directory marks as stalled ends as unknown once it is this old.
    pub stalled_patience: Duration,
    /// Q4: a reading whose header is older, or as far in the future, is refused. It must allow for the error of this
    /// machine's clock.
    pub max_header_age: Duration,
    /// Operations beyond this many at once end as [`Unknown::Overloaded`].
    pub max_pending: usize,
    /// G1: do not wait to hear governance before the first fare or read. It is off, since keys that have left could then forge
    /// a receipt. It is only for a caller who knows that none has left since the genesis. See journal/decisions/switches.md.
    pub trust_genesis: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            verify_each: false,
            check_signatures: true,
            direct_ballots: true,
            unnoticed_wait: Duration::ZERO,
            hedge_after: Duration::from_millis(120),
            busy_patience: Duration::from_secs(1),
            sheds_load: false,
            stalled_patience: Duration::from_secs(1),
            max_header_age: Duration::from_secs(10),
            max_pending: 1 << 20,
            trust_genesis: false,
        }
    }
}

impl Options {
    /// A gateway is one of many, and has gates that decide for how long to try.
    pub fn of_gateway() -> Self {
        Self { sheds_load: true, unnoticed_wait: Duration::from_millis(60), ..Self::default() }
    }
}

#[derive(Debug)]
pub enum Output {
    /// Keep a link to this validator from now on, and dial again whenever it fails.
    Connect(Member),
    Disconnect(PublicKey),
    /// Best effort. Only for links that are up.
    Send(PublicKey, Request),
    Done(OpId, Done),
}

/// What a session has done since it began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Counters {
    /// Every copy of every transfer.
    pub transfers_sent: u64,
    /// How often a transfer was shown to the followers.
    pub hedges: u64,
    /// How often a transfer was sent again to the same leader.
    pub resends: u64,
    pub certificates_verified: u64,
    /// Replies that did not verify. No honest validator sends one.
    pub bad_replies: u64,
}

/// Who sent a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Sender {
    shard: ShardId,
    seat: Seat,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Fare(OpId),
    Detour(OpId),
    Query(OpId),
    /// The shard's budgets allow for more.
    Budget(ShardId),
}

/// Each timer's owner remembers when it is due, so that it can be moved or cancelled without a search.
#[derive(Default)]
struct Timers(BTreeSet<(Moment, Timer)>);

impl Timers {
    fn set(&mut self, timer: Timer, due: &mut Moment, to: Moment) {
        if *due != Moment::NEVER {
            self.0.remove(&(*due, timer));
        }
        *due = to;
        if to != Moment::NEVER {
            self.0.insert((to, timer));
        }
    }

    fn next(&self) -> Moment {
        self.0.first().map_or(Moment::NEVER, |&(due, _)| due)
    }

    fn pop_due(&mut self, now: Moment) -> Option<Timer> {
        if self.next() <= now { self.0.pop_first().map(|(_, timer)| timer) } else { None }
    }
}

pub struct Session {
    options: Options,
    network: NetworkId,
    verifier: Arc<dyn Verifier>,
    committees: Committees,
    vouched: Vouched,
    /// The one that governance has vouched for, or a ledger shard's newer copy.
    directory: Arc<Directory>,
    /// None unless it is such a copy.
    copy_proof: Option<Reading>,
    /// Before this, a mere hint that the directory has changed starts no fetch.
    directory_quiet_until: Moment,
    /// How often something has waited for so long that the directory was fetched.
    doubts: usize,
    /// Of the latest state of governance that was handed out.
    governed_height: Height,
    /// By slot.
    shards: Vec<Shard>,
    senders: BTreeMap<PublicKey, Sender>,
    /// Until the next poll.
    arrivals: Vec<(OpId, Box<Fare>)>,
    /// The order of these four differs from run to run, so nothing may act in it.
    fares: HashMap<OpId, Box<Fare>>,
    fares_by_id: HashMap<TransferId, Copies>,
    /// How many of `fares` each has signed.
    signers: HashMap<Address, u32>,
    unanswered: Unanswered,
    queries: BTreeMap<OpId, Box<Query>>,
    timers: Timers,
    last_op: OpId,
    last_link: u64,
    outputs: Vec<Output>,
    counters: Counters,
}

impl Session {
    /// `genesis` must be valid. Nothing is dialled until it is needed.
    pub fn new(genesis: &Genesis, options: Options, verifier: Arc<dyn Verifier>) -> Self {
        Self {
            vouched: Vouched::new(genesis, options.trust_genesis),
            options: options.clone(),
            network: genesis.network,
            verifier,
            committees: Committees::new(genesis),
            directory: Arc::new(genesis.directory.clone()),
            copy_proof: None,
            directory_quiet_until: Moment(0),
            doubts: 0,
            governed_height: Height(0),
            shards: genesis.directory.committees.iter().map(|it| Shard::new(it.clone(), options.hedge_after)).collect(),
            senders: BTreeMap::new(),
            arrivals: Vec::new(),
            fares: HashMap::default(),
            fares_by_id: HashMap::default(),
            signers: HashMap::default(),
            unanswered: Unanswered::default(),
            queries: BTreeMap::new(),
            timers: Timers::default(),
            last_op: OpId(0),
            last_link: 0,
            outputs: Vec::new(),
            counters: Counters::default(),
        }
    }

    /// It ends in an [`Output::Done`], after `patience` at the latest.
    pub fn start(&mut self, operation: Operation, patience: Duration, now: Now) -> OpId {
        self.start_for(CallerId::default(), operation, patience, now)
    }

    /// M7: the fares of different callers take turns, here and at the validators.
    pub fn start_for(&mut self, caller: CallerId, operation: Operation, patience: Duration, now: Now) -> OpId {
        let op = self.next_op();
        let needs_keys = matches!(operation, Operation::Pay(_) | Operation::Submit(_) | Operation::Read(..));
        let shard = match &operation {
            Operation::Pay(signed) => self.directory.shard_of(&signed.transfer.payer),
            Operation::Submit(signed) => self.directory.shard_of(&signed.operation.account),
            Operation::Read(subject, _) => self.shard_of(*subject),
            Operation::Ask(shard, ..) => *shard,
            Operation::Govern(_) => ShardId::GOVERNANCE,
        };
        // N3: a retired shard's validators stay until their archives have fetched its last blocks.
        let is_there =
            self.knows(shard) || (matches!(operation, Operation::Ask(..)) && shard.slot() < self.shards.len());
        let give_up = now.moment + patience;
        match operation {
            _ if !is_there => self.finish(op, operation.unanswered(Unknown::NoSuchShard(shard))),
            _ if self.pending() >= self.options.max_pending => {
                self.finish(op, operation.unanswered(Unknown::Overloaded))
            }
            Operation::Pay(signed) => {
                self.start_fare(op, caller, Transaction::Transfer(signed), shard, give_up, now.moment)
            }
            Operation::Submit(signed) => {
                self.start_fare(op, caller, Transaction::Operation(signed), shard, give_up, now.moment)
            }
            Operation::Read(subject, token) => self.start_read(op, subject, token, give_up, now.moment),
            Operation::Ask(_, seat, question) => self.start_question(op, shard, seat, question, give_up, now.moment),
            Operation::Govern(command) => self.start_governing(op, command, give_up, now.moment),
        }
        if needs_keys {
            self.consult_governance(now);
        }
        op
    }

    /// Ends a read or a question without an [`Output::Done`]. False if `op` is none that is under way: a fare or a
    /// command is never called back.
    pub fn drop_query(&mut self, op: OpId) -> bool {
        let is_query = self.queries.get(&op).is_some_and(|it| !matches!(it.purpose, query::Purpose::Govern(Some(_))));
        is_query.then(|| self.end_query(op)).is_some()
    }

    /// Dials the validators of `shard` ahead of need.
    pub fn connect(&mut self, shard: ShardId) {
        if let Some(state) = self.shards.get_mut(shard.slot())
            && !std::mem::replace(&mut state.in_use, true)
        {
            self.link_members(shard, |_| false);
        }
    }

    /// Dials those that are not linked for this shard yet, or `has_moved`. A false committee may name the validators of
    /// another shard, and must not take their links.
    fn link_members(&mut self, shard: ShardId, has_moved: impl Fn(&Member) -> bool) {
        let governance = self.shards[ShardId::GOVERNANCE.slot()].proven.iter();
        let others = governance.chain(&self.vouched.directory.committees).filter(|other| other.shard() != shard);
        for (seat, member) in Seat::all().zip(&self.shards[shard.slot()].committee.members) {
            let sender = Sender { shard, seat };
            let is_new = self.senders.get(&member.key).is_none_or(|known| known.shard != shard);
            if is_new && others.clone().any(|other| other.seat_of(&member.key).is_some()) {
                continue;
            }
            self.senders.insert(member.key, sender);
            if is_new || has_moved(member) {
                self.outputs.push(Output::Connect(member.clone()));
            }
        }
    }

    /// The link has proven that the sender holds `from`.
    pub fn handle_reply(&mut self, from: PublicKey, reply: Reply, now: Now) {
        let Some(&from) = self.senders.get(&from) else { return };
        if let Reply::Settled { anchor, settlements } = &reply {
            self.time_receipts(from.shard, anchor.header().height, settlements, now.moment);
        }
        self.take_reply(from, reply, now);
    }

    fn take_reply(&mut self, from: Sender, reply: Reply, now: Now) {
        if !self.shards[from.shard.slot()].peer_mut(from.seat).is_heard(&reply, now.moment) {
            return;
        }
        let Some(reply) = self.hold_if_committee_unknown(from, reply, now.moment) else { return };
        let Some(reply) = self.hold_for_governance(from, reply, now) else { return };
        if let Reply::Refused { ticket, why: Refusal::Moved(to) } = reply {
            self.on_moved(from, ticket, to, now);
        }
        match reply {
            Reply::Settled { anchor, settlements } => self.on_settled(from, *anchor, settlements, now.moment),
            Reply::Proposed { header, settlements } => self.on_proposed(from, *header, settlements, now),
            Reply::Ballot(ballot) => self.on_ballot(from, ballot, now),
            Reply::NotTaken { id, why } => self.on_not_taken(from, id, why, now.moment),
            Reply::Greeting => {
                let state = &mut self.shards[from.shard.slot()];
                let (greeted_at, has_answered) = &mut state.peer_mut(from.seat).greeting;
                if let (Some(at), false) = (*greeted_at, std::mem::replace(has_answered, true)) {
                    state.service.record_round_trip(from.seat, now.moment.since(at));
                }
            }
            Reply::Leadership(leadership) => {
                self.shards[from.shard.slot()].leader.hear(from.seat, leadership);
                self.follow_claimed_epoch(from, now.moment);
                self.follow_leader(from.shard, now.moment);
            }
            Reply::Successions { successions, .. } => self.on_successions(from, &successions, now),
            Reply::Reading { ticket, .. }
            | Reply::Directory { ticket, .. }
            | Reply::Status { ticket, .. }
            | Reply::Blocks { ticket, .. }
            | Reply::Hashes { ticket, .. }
            | Reply::ArchiveReports { ticket, .. }
            | Reply::Snapshot { ticket, .. }
            | Reply::Governance { ticket, .. }
            | Reply::Archived { ticket }
            | Reply::AbsenceAttested { ticket, .. }
            | Reply::BalanceAttested { ticket, .. }
            | Reply::Moving { ticket, .. }
            | Reply::Refused { ticket, .. } => self.on_answer(OpId(ticket), from, reply, now),
        }
    }

    pub fn handle_link_up(&mut self, validator: PublicKey, now: Now) {
        self.last_link += 1;
        self.set_link(validator, Link::Up(self.last_link), now.moment);
    }

    /// The link has closed, or a dial has failed.
    pub fn handle_link_down(&mut self, validator: PublicKey, now: Now) {
        self.set_link(validator, Link::Down, now.moment);
    }

    pub fn poll(&mut self, now: Now) -> Vec<Output> {
        self.admit_arrivals(now.moment);
        while let Some(timer) = self.timers.pop_due(now.moment) {
            match timer {
                Timer::Fare(op) => self.on_fare_timer(op, now.moment),
                Timer::Detour(op) => self.send_copy(op, now.moment),
                Timer::Query(op) => self.on_query_timer(op, now),
                Timer::Budget(shard) => self.spend_budgets(shard, now.moment),
            }
        }
        std::mem::take(&mut self.outputs)
    }

    /// When to poll again if nothing arrives.
    pub fn deadline(&self) -> Moment {
        if self.outputs.is_empty() && self.arrivals.is_empty() { self.timers.next() } else { Moment(0) }
    }

    /// Operations under way, its own fetches of the directory among them.
    pub fn pending(&self) -> usize {
        self.arrivals.len() + self.fares.len() + self.queries.len()
    }

    /// The newest that it has verified.
    pub fn directory(&self) -> &Arc<Directory> {
        &self.directory
    }

    /// Enough to verify every receipt that it has handed out.
    pub fn committees(&self) -> &Committees {
        &self.committees
    }

    /// Its best guess.
    pub fn leader(&self, shard: ShardId) -> Option<Seat> {
        self.shards.get(shard.slot()).map(Shard::leader_seat)
    }

    pub fn counters(&self) -> Counters {
        self.counters
    }

    fn set_link(&mut self, validator: PublicKey, link: Link, now: Moment) {
        let Some(&sender) = self.senders.get(&validator) else { return };
        let peer = self.shards[sender.shard.slot()].peer_mut(sender.seat);
        (peer.link, peer.asked_successions, peer.greeting) = (link, None, (None, false));
        self.tell_name(sender);
        self.follow_leader(sender.shard, now);
        self.requery_after_link_change(sender, now);
        self.look_for_governance(now);
    }

    fn knows(&self, shard: ShardId) -> bool {
        self.directory.committee(shard).is_some() && !self.directory.is_retired(shard)
    }

    fn next_op(&mut self) -> OpId {
        self.last_op.0 += 1;
        self.last_op
    }

    fn finish(&mut self, op: OpId, done: Done) {
        self.outputs.push(Output::Done(op, done));
    }
}
