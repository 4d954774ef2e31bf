//! The state machine of the governance shard. It holds the original of the directory (G1), and no money.
//!
//! Two things make [`Decision`]s: operators' commands, through [`Governance::plan`], and the [`policy`]. Both are pure
//! functions from the state to [`Act`]s. What an act begins is then seen through, block by block and confirmation by
//! confirmation, in `moves` and `settling` (G2), `seats` (G3), `shards` and `rescue` (G5).

mod access;
mod act;
mod challenge;
mod commands;
mod decision;
mod health;
mod moves;
mod plan;
mod planner;
pub mod policy;
mod refusal;
mod rescue;
mod seats;
mod settling;
mod shards;
mod site;
mod suspension;
mod upgrade;

pub use act::Act;
pub use challenge::Basis;
pub use commands::BadCommand;
pub use decision::{Cause, Decision, Witnesses};
pub use health::{Assessment, Verdict};
pub use moves::Move;
pub use plan::Plan;
pub use refusal::{Refused, Warning};
pub use rescue::Rescue;
pub use seats::{Departure, Seating};
pub use shards::Role;
pub use site::is_same_site;
pub use upgrade::WrongRules;

use borsh::{BorshDeserialize, BorshSerialize};
use challenge::Challenge;
use health::Heard;
use protocol::{
    Change, Confirmation, Directory, Domain, Extension, Genesis, Hash, Operators, Order, Policy, PublicKey, Seat,
    ShardId, StreamEntry, Time,
};
use settling::{Flush, Settling};
use shards::Shard;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Governance {
    directory: Arc<Directory>,
    operators: Operators,
    policy: Policy,
    sites: BTreeMap<PublicKey, String>,
    /// Of the latest block.
    time: Time,
    /// When governance itself last came back from a stall, or its time jumped. What it has not heard meanwhile is nobody's fault.
    resumed_at: Time,
    /// Who proposed its last block, and the time of the block with which that seat took over.
    leader: Seat,
    leader_since: Time,
    /// When the operators last ended a pause.
    unpaused_at: Time,
    /// When they last listed a new archive.
    archive_added_at: Time,
    next_sequence: u64,
    /// M3: the shard works these out. They are copied here so that a client can see why its command is refused.
    closed_expiries: Vec<(Time, Time)>,
    /// The directory's version just after governance's time last jumped. A report that names an older one may be of any age.
    jump_version: u64,
    /// Each until its decision is made, or it expires.
    challenges: Vec<Challenge>,
    /// Each validator's latest.
    reports: BTreeMap<PublicKey, Heard>,
    /// By slot.
    shards: Vec<Shard>,
    moves: Vec<Move>,
    seatings: Vec<Seating>,
    departures: Vec<Departure>,
    rescues: Vec<Rescue>,
    settling: Settling,
    /// Each with when it was retired. None is ever taken again, so no key sits in two shards, or twice in one.
    retired_keys: BTreeMap<PublicKey, Time>,
    decisions: VecDeque<Arc<Decision>>,
    /// The decisions of which some work was dropped, in the order in which that happened.
    called_off: VecDeque<u64>,
    totals: Totals,
    /// U2: it stays last, and no field is added beside it.
    extension: Extension<upgrade::Added>,
    /// What the block in the making appends to the streams.
    #[borsh(skip)]
    outbox: Vec<(ShardId, StreamEntry)>,
}

/// Since the genesis.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Totals {
    pub decisions: u64,
    pub buckets_moved: u64,
    pub seats_replaced: u64,
}

impl Governance {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let constitution = &genesis.constitution;
        Self {
            directory: Arc::new(genesis.directory.clone()),
            operators: constitution.operators.clone(),
            policy: constitution.policy.clone(),
            sites: constitution.sites.iter().cloned().collect(),
            time: genesis.time,
            resumed_at: genesis.time,
            leader: Seat::default(),
            leader_since: genesis.time,
            unpaused_at: Time(0),
            archive_added_at: Time(0),
            next_sequence: 0,
            closed_expiries: Vec::new(),
            jump_version: 0,
            challenges: Vec::new(),
            reports: BTreeMap::new(),
            shards: vec![Shard::new(Role::Serving, genesis.time); genesis.directory.committees.len()],
            moves: Vec::new(),
            seatings: Vec::new(),
            departures: Vec::new(),
            rescues: Vec::new(),
            settling: Settling::default(),
            retired_keys: BTreeMap::new(),
            decisions: VecDeque::new(),
            called_off: VecDeque::new(),
            totals: Totals::default(),
            extension: Extension::opening(genesis.rules(), upgrade::Added::at_genesis(genesis)),
            outbox: Vec::new(),
        }
    }

    /// The block's entries come between this and [`Self::end_block`].
    pub fn begin_block(&mut self, time: Time) {
        let is_jump = self.would_jump_to(time);
        let last = std::mem::replace(&mut self.time, time);
        if is_jump {
            self.change(Change::Challenge);
            self.jump_version = self.directory.version;
        }
        if time < last || self.has_passed(self.policy.report_life_ms, last) {
            self.resumed_at = time;
        }
        if time < last {
            // Their dates would hold every newer report back.
            self.reports.clear();
        }
        self.excuse_spares(time.since(last));
        self.expire_challenges();
    }

    /// Names the block's proposer. A leader that fails or restarts is always replaced, however short the outage, and the
    /// reports that it had acknowledged are lost with it.
    pub fn set_leader(&mut self, leader: Seat) {
        if std::mem::replace(&mut self.leader, leader) != leader {
            self.leader_since = self.time;
        }
    }

    /// The next entry of a shard's stream. Governance's own committee confirms its changes this way too.
    pub fn confirm(&mut self, shard: ShardId, confirmation: &Confirmation) {
        match confirmation {
            Confirmation::Holds(buckets) => self.on_holds(shard, buckets),
            Confirmation::Sits(committee) if self.may_sit(shard, committee) => self.on_sits(committee),
            Confirmation::Sits(_) => {}
            Confirmation::KeepsRejoining { validator, rejoins } => self.on_rejoins(shard, *validator, *rejoins),
            &Confirmation::Flushed { round, height, history } => {
                self.settling.on_flushed(shard, Flush { round, height, history })
            }
            Confirmation::Resumed | Confirmation::Mark => {}
            &Confirmation::Suspended { decision } => self.on_suspended(shard, decision),
            &Confirmation::Switched(rules) => self.on_switched(shard, rules),
            &Confirmation::SetAside { keys, decision, attempt } => self.on_confirmed(shard, keys, decision, attempt),
        }
    }

    /// Lets the policy decide, takes every next step that has become possible, and returns what is to be sent.
    pub fn end_block(&mut self) -> Vec<(ShardId, StreamEntry)> {
        self.pass_verdicts();
        self.excuse_unheard_standbys();
        // Each decision removes its own cause. The bound only spreads very many over several blocks.
        for _ in 0..16 {
            if policy::decide(self, Basis::AllReports).is_none() {
                break;
            }
            if let Some((cause, acts)) = policy::decide(self, Basis::Answers) {
                self.close_challenge(&cause);
                self.decide(cause, Ok(acts));
            } else if !self.issue_challenges() {
                break;
            }
        }
        // X5: rescues first. A charter does not show a seat that changes in its own block.
        self.advance_rescues();
        self.advance_seatings();
        self.advance_settling();
        self.advance_shards();
        self.advance_moves();
        self.forget_those_who_left();
        std::mem::take(&mut self.outbox)
    }

    /// What the governance shard's headers certify as the root of their machine.
    pub fn root(&self) -> Hash {
        Hash::of(Domain::Governance, self)
    }

    /// M7: a liar's bytes could swell a hundredfold in memory, so they are held to a proven root before they are decoded.
    pub fn decode_under(root: &Hash, bytes: &[u8]) -> Option<Self> {
        struct Encoded<'a>(&'a [u8]);
        impl BorshSerialize for Encoded<'_> {
            fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
                writer.write_all(self.0)
            }
        }
        (Hash::of(Domain::Governance, &Encoded(bytes)) == *root).then(|| protocol::codec::decode(bytes).ok())?
    }

    pub fn directory(&self) -> &Arc<Directory> {
        &self.directory
    }

    /// G3: every key that has left, in order.
    pub fn retired_keys(&self) -> impl Iterator<Item = PublicKey> {
        self.retired_keys.keys().copied()
    }

    pub fn operators(&self) -> &Operators {
        &self.operators
    }

    pub fn policy(&self) -> &Policy {
        &self.policy
    }

    pub fn site(&self, validator: &PublicKey) -> Option<&str> {
        self.sites.get(validator).map(String::as_str)
    }

    pub fn time(&self) -> Time {
        self.time
    }

    pub fn totals(&self) -> Totals {
        self.totals
    }

    /// Whether governance has been watching for that long since.
    fn has_watched(&self, span_ms: u32, since: Time) -> bool {
        self.has_passed(span_ms, since) && self.has_passed(span_ms, self.resumed_at)
    }

    /// L6: block time may have gone back. What is dated far in the future then counts as long ago, and delays nothing.
    fn has_passed(&self, span_ms: u32, since: Time) -> bool {
        self.time.distance(since) >= Duration::from_millis(span_ms.into())
    }

    /// G1: changes the original, and every shard's copy after it.
    fn change(&mut self, change: Change) {
        let informed: Vec<_> = self.ledger_shards().collect();
        Arc::make_mut(&mut self.directory).apply(&change);
        for shard in informed.into_iter().filter(|&shard| !self.directory.is_retired(shard)) {
            self.outbox.push((shard, StreamEntry::Change(Box::new(change.clone()))));
        }
        for member in &self.directory.notices.leaving {
            self.retired_keys.entry(member.key).or_insert(self.time);
            self.reports.remove(&member.key);
            self.sites.remove(&member.key);
        }
    }

    fn order(&mut self, shard: ShardId, order: Order) {
        self.outbox.push((shard, StreamEntry::Order(Box::new(order))));
    }

    /// Those that are not retired.
    fn ledger_shards(&self) -> impl Iterator<Item = ShardId> {
        self.directory.shards().filter(|&shard| shard != ShardId::GOVERNANCE)
    }
}
