//! G1: only governance speaks for the network. A ledger shard's newer copy of the directory routes, names whom to dial,
//! and tells of keys that have left. But its signers may have left themselves, so it lasts only while governance's own
//! directory does not show that. The same goes for a shard's successions.

use super::query::Purpose;
use super::shard::{Link, Shard};
use super::trust::DIRECTORY_PATIENCE;
use super::{Output, Sender, Session};
use crate::{OpId, Unknown};
use protocol::wire::{Reply, Request};
use protocol::{
    Address, Bucket, Committees, Directory, Floor, Genesis, Header, Moment, Now, QUORUM, Reading, Seat, ShardId,
    StreamCounts, Time, Verified,
};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// Governance is asked about a ledger shard's news this long after it, so that a burst of news costs it one answer.
const CONFIRM_AFTER: Duration = Duration::from_secs(1);
/// A client that is in use asks governance this often even without news, which a thief would hide.
const REFRESH_AFTER: Duration = Duration::from_secs(60);
/// One that has been idle, or starts from a checkpoint, gives governance a moment before it goes by a word this old.
const OLD_AFTER: Duration = Duration::from_secs(120);
const MOMENT: Duration = Duration::from_millis(300);
const ASK_OWNER_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// Who has said that a bucket has left the shard that governance gave it to, and for where.
struct Departure {
    bucket: Bucket,
    witnesses: BTreeMap<Seat, ShardId>,
    ask_at: Moment,
}

impl Departure {
    fn witnesses_for(&self, shard: ShardId) -> usize {
        self.witnesses.values().filter(|&&to| to == shard).count()
    }
}

/// What governance itself has last proved.
pub(super) struct Vouched {
    pub directory: Arc<Directory>,
    /// None for the directory of the genesis, until governance has proved that.
    pub proof: Option<Reading>,
    time: Time,
    /// Why there is no such word yet. Until there is, no fare is sent and no answer is taken.
    pub lacking: Option<Unknown>,
    /// From when the next operation asks governance about what others have said since.
    confirm_at: Moment,
    asked_at: Option<Moment>,
    /// Whether to go on asking while it is `lacking`, even if no operation waits.
    is_eager: bool,
    /// Whether the last question got no recent answer.
    is_silent: bool,
    /// Since when the copy's word on who sits in governance is set aside, or has been taken up again.
    doubt: (bool, Moment),
    /// By the ticket of the question.
    departures: BTreeMap<u64, Departure>,
}

impl Vouched {
    pub fn new(genesis: &Genesis, is_trusted: bool) -> Self {
        Self {
            directory: Arc::new(genesis.directory.clone()),
            proof: None,
            time: genesis.time,
            lacking: (!is_trusted).then_some(Unknown::Unreachable(ShardId::GOVERNANCE)),
            confirm_at: Moment::NEVER,
            asked_at: None,
            is_eager: false,
            is_silent: false,
            doubt: (false, Moment(0)),
            departures: BTreeMap::new(),
        }
    }

    pub fn confirm_by(&mut self, moment: Moment) {
        self.confirm_at = self.confirm_at.min(moment);
    }

    pub fn confirm_soon(&mut self, now: Moment) {
        self.confirm_by(now + CONFIRM_AFTER);
    }

    /// A validator that has not seen a bucket arrive says `Moved` too, and points to where it was. Its shard tells
    /// governance of an arrival in the same block, so one that has sent all that governance had received has seen it.
    fn floor_of(&self, owner: ShardId) -> Floor {
        let heard = self.proof.as_ref().and_then(|proof| proof.counts.get(owner.slot()));
        let counts = heard.map(|it| (ShardId::GOVERNANCE, StreamCounts { sent: it.received, received: 0 }));
        Floor { counts: counts.into_iter().collect(), ..Floor::default() }
    }

    /// Whether that shard's lineage has passed the listed keys with others, or has a warrant that is known to be false.
    pub fn refutes(&self, committees: &Committees, shard: ShardId) -> bool {
        committees.lineage(shard).zip(self.directory.committee(shard)).is_some_and(|(lineage, listed)| {
            lineage.contradicts(listed) || lineage.require_true_warrants(&self.directory).is_err()
        })
    }

    /// Why an operation that has met with this silence has no answer.
    pub fn explain(&self, silence: Unknown) -> Unknown {
        self.lacking.filter(|_| silence == Unknown::TimedOut).unwrap_or(silence)
    }
}

impl Session {
    /// Asks governance ahead of need, so that the first fare neither waits for it nor goes by an old checkpoint.
    pub fn prepare(&mut self, now: Moment) {
        self.vouched.is_eager = true;
        self.ask_governance(now);
    }

    /// Whether it has a directory from governance, itself or through a checkpoint.
    pub fn has_heard_governance(&self) -> bool {
        self.vouched.proof.is_some()
    }

    /// G1: until then, it sends no fare and takes no answer.
    pub fn can_verify(&self) -> bool {
        self.vouched.lacking.is_none()
    }

    /// The newest that governance itself has proved, or else that of the genesis.
    pub fn governances_directory(&self) -> &Arc<Directory> {
        &self.vouched.directory
    }

    /// Whether a ledger shard's copy, which may be false, gives that shard other members or another end than governance has.
    pub fn is_disputed(&self, shard: ShardId) -> bool {
        let [ours, copy] =
            [&self.vouched.directory, &self.directory].map(|it| (it.committee(shard), it.retirement(shard)));
        ours != copy
    }

    /// None during a dispute. Otherwise a number that is the same later only if there has been none in between.
    pub fn disputes_over(&self, shard: ShardId) -> Option<u64> {
        (!self.is_disputed(shard)).then(|| self.shards.get(shard.slot()).map_or(0, |state| state.disputes))
    }

    /// No later than the header by which governance last proved its directory.
    pub fn governance_time(&self) -> Time {
        self.vouched.time
    }

    /// Before an operation.
    pub(super) fn consult_governance(&mut self, now: Now) {
        // A header that wrong clocks have dated ahead must not stay recent until then.
        self.vouched.time = self.vouched.time.min(now.time);
        let Vouched { lacking, confirm_at, time, .. } = self.vouched;
        if lacking.is_some() || now.moment >= confirm_at || now.time.since(time) > REFRESH_AFTER {
            self.ask_governance(now.moment);
        }
    }

    pub(super) fn ask_governance(&mut self, now: Moment) {
        if self.vouched.asked_at.is_none_or(|at| now.since(at) >= DIRECTORY_PATIENCE) {
            self.vouched.asked_at = Some(now);
            self.start_fetch(self.first_to_ask(ShardId::GOVERNANCE), now);
        }
    }

    /// Returns the reply unless it has to wait for governance. A shard's old keys must not answer for another shard's
    /// accounts, so one that claims such an account waits too, unless governance has just been heard. If that is silent,
    /// the account's owner must say that it has gone there (G2).
    pub(super) fn hold_for_governance(&mut self, from: Sender, reply: Reply, now: Now) -> Option<Reply> {
        // What was asked for, since a forger chooses all that the reply says.
        let mut accounts: Vec<Address> = match &reply {
            Reply::Settled { settlements, .. } => {
                let fares = settlements.iter().flat_map(|(it, _)| self.fares_with(it.id));
                fares.map(|op| self.fares[&op].signed.account()).collect()
            }
            Reply::Reading { ticket, .. } => match self.queries.get(&OpId(*ticket)).map(|query| &query.purpose) {
                Some(Purpose::Read(reader)) => reader.account().into_iter().collect(),
                _ => Vec::new(),
            },
            // A false copy could keep governance silent for its moment.
            Reply::Directory { .. } if from.shard != ShardId::GOVERNANCE && self.vouched.lacking.is_none() => {
                Vec::new()
            }
            _ => return Some(reply),
        };
        let is_weighty = !accounts.is_empty() || matches!(reply, Reply::Directory { .. });
        let Vouched { time, is_silent, asked_at, .. } = self.vouched;
        let is_old = self.vouched.proof.is_some() && now.time.since(time) > OLD_AFTER && is_weighty;
        let has_its_moment = is_old && !is_silent && asked_at.is_none_or(|at| now.moment.since(at) < MOMENT);
        let is_known = self.is_recent(time, now) || (is_silent && self.options.trust_genesis);
        accounts.retain(|account| !is_known && self.vouched.directory.shard_of(account) != from.shard);
        accounts.retain(|account| !(is_silent && self.has_moved_to(from.shard, *account, now.moment)));
        if self.vouched.lacking.is_none() && !has_its_moment && accounts.is_empty() {
            return Some(reply);
        }
        self.shards[from.shard.slot()].peer_mut(from.seat).hold(reply);
        self.ask_governance(now.moment);
        None
    }

    /// Whether five validators of the shard that governance gave it to have said so. If not, it asks them.
    fn has_moved_to(&mut self, shard: ShardId, account: Address, now: Moment) -> bool {
        let bucket = account.bucket();
        // No operation has so high a number.
        let ticket = u64::MAX - bucket.index() as u64;
        let unasked = Departure { bucket, witnesses: BTreeMap::new(), ask_at: now };
        let departure = self.vouched.departures.entry(ticket).or_insert(unasked);
        if departure.witnesses_for(shard) >= QUORUM {
            return true;
        }
        if now >= departure.ask_at {
            departure.ask_at = now + ASK_OWNER_AGAIN_AFTER;
            let owner = self.vouched.directory.shard_of(&account);
            if self.knows(owner) {
                self.connect(owner);
            }
            let state = &self.shards[owner.slot()];
            for seat in Seat::all().filter(|&seat| state.is_up(seat)) {
                let request = Request::Read { ticket, account: Some(account), floor: self.vouched.floor_of(owner) };
                self.outputs.push(Output::Send(state.committee.key(seat), request));
            }
        }
        false
    }

    /// A validator has refused a request as `Moved`. A false copy may have named it, and then it does not count.
    pub(super) fn on_moved(&mut self, from: Sender, ticket: u64, to: ShardId, now: Now) {
        let (Vouched { directory, departures, .. }, state) = (&mut self.vouched, &self.shards[from.shard.slot()]);
        let key = state.committee.key(from.seat);
        let sits =
            directory.committee(from.shard).into_iter().chain(&state.proven).any(|it| it.seat_of(&key).is_some());
        if let Some(departure) = departures.get_mut(&ticket)
            && sits
            && directory.placement.route(departure.bucket).shard == from.shard
            && departure.witnesses.insert(from.seat, to) != Some(to)
            && departure.witnesses_for(to) == QUORUM
        {
            self.release_held_replies(now);
        }
    }

    fn is_recent(&self, time: Time, now: Now) -> bool {
        now.time.since(time) <= self.options.max_header_age
    }

    /// `proof` must be governance's, and hold the directory's hash. An old one may hide a change of keys.
    pub(super) fn hear_governance(
        &mut self,
        directory: Arc<Directory>,
        proof: Verified<Reading>,
        now: Now,
    ) -> Result<(), Unknown> {
        if !self.is_recent(proof.at.header.time, now) {
            match &mut self.vouched.lacking {
                Some(why) => *why = Unknown::WrongClock,
                None => self.vouch(directory, proof, now.moment),
            }
            return Err(Unknown::WrongClock);
        }
        if directory.version < self.vouched.directory.version {
            return Err(Unknown::Stale);
        }
        let time = proof.at.header.time;
        self.vouch(directory, proof, now.moment);
        // Governance's clocks may have gone back (L6).
        (self.vouched.time, self.vouched.is_silent) = (time, false);
        (self.vouched.confirm_at, self.vouched.asked_at) = (Moment::NEVER, None);
        if self.copy_proof.is_some() {
            self.vouched.confirm_soon(now.moment);
        }
        Ok(())
    }

    /// As [`Self::hear_governance`], however old the proof is.
    pub(super) fn vouch(&mut self, directory: Arc<Directory>, proof: Verified<Reading>, now: Moment) {
        let known = &mut self.vouched;
        let is_news = directory.version > known.directory.version;
        if !is_news && (known.proof.is_some() || directory.version < known.directory.version) {
            return;
        }
        (known.directory, known.time) = (directory.clone(), proof.at.header.time);
        known.proof = Some(proof.into_inner());
        known.departures.clear();
        let was_lacking = known.lacking.take().is_some();

        self.forget_false_lineages();
        let copy = self.copy_proof.take().filter(|_| self.directory.version > directory.version);
        self.copy_proof = copy.filter(|copy| self.is_vouched_for(&copy.at.header));
        self.vouched.doubt.0 = false;
        self.route_by(if self.copy_proof.is_some() { self.directory.clone() } else { directory }, now);
        for shard in self.all_shards().filter(|_| was_lacking) {
            self.shards[shard.slot()].followed = None;
            self.follow_leader(shard, now);
        }
    }

    fn is_vouched_for(&self, header: &Header) -> bool {
        self.committees.lineage(header.shard).is_some_and(|lineage| {
            lineage.signers_of(header).is_some()
                && lineage.require_present_keys(header, &self.vouched.directory).is_ok()
        })
    }

    pub(super) fn forget_false_lineages(&mut self) {
        for listed in &self.vouched.directory.committees {
            if self.vouched.refutes(&self.committees, listed.shard()) {
                self.committees.forget(listed.shard());
            }
        }
    }

    /// `proof` must hold its hash. One that is no newer than ours changes nothing.
    pub(super) fn adopt_copy(&mut self, directory: Arc<Directory>, proof: Verified<Reading>, now: Moment) {
        if directory.version > self.directory.version {
            self.copy_proof = Some(proof.into_inner());
            self.vouched.confirm_soon(now);
            self.route_by(directory, now);
        }
    }

    /// Old keys can prove any directory, and the session's tables are indexed by what it says.
    pub(super) fn is_well_formed(&self, directory: &Directory) -> bool {
        let is_listed = |shard: ShardId| shard != ShardId::GOVERNANCE && directory.committee(shard).is_some();
        let known = &self.vouched.directory;
        (directory.version < known.version || directory.committees.len() >= known.committees.len())
            && directory.committees.iter().enumerate().all(|(slot, committee)| committee.shard().slot() == slot)
            && directory.placement.is_whole(is_listed)
            && directory.notices.retired.iter().all(|retirement| is_listed(retirement.shard))
    }

    /// It may be older than the one before, which was then false.
    fn route_by(&mut self, directory: Arc<Directory>, now: Moment) {
        let added = directory.committees.iter().skip(self.shards.len());
        self.shards.extend(added.map(|it| Shard::new(it.clone(), self.options.hedge_after)));
        let before = std::mem::replace(&mut self.directory, directory.clone());
        for shard in self.all_shards() {
            self.shards[shard.slot()].disputes += u64::from(self.is_disputed(shard));
            if !self.knows(shard) && before.version != directory.version {
                self.hang_up_on(shard);
            }
        }
        directory.shards().for_each(|shard| self.adopt_newest_committee(shard, now));
        for shard in directory.shards() {
            if self.shards[shard.slot()].in_use {
                self.link_members(shard, |_| false);
            }
        }
        self.reroute_fares(now);
        self.reroute_reads(&before, now);
    }

    fn hang_up_on(&mut self, shard: ShardId) {
        let state = &mut self.shards[shard.slot()];
        if std::mem::take(&mut state.in_use) {
            state.peers = Default::default();
            let links = self.senders.extract_if(.., |_, sender| sender.shard == shard);
            self.outputs.extend(links.map(|(key, _)| Output::Disconnect(key)));
        }
    }

    /// The copy, if there is one and it is heeded about this shard.
    pub(super) fn copy_about(&self, shard: ShardId) -> Option<&Directory> {
        let is_set_aside = shard == ShardId::GOVERNANCE && self.vouched.doubt.0;
        (self.copy_proof.is_some() && !is_set_aside).then_some(&*self.directory)
    }

    /// A question for governance's directory has got no recent answer. A false copy could name impostors for governance,
    /// and a true one may be all that leads to it. So the copy's committee and the proven one take turns.
    pub(super) fn on_silent_governance(&mut self, now: Now) {
        let governance = ShardId::GOVERNANCE;
        self.vouched.is_silent = true;
        let is_disputed = self.directory.committee(governance) != self.vouched.directory.committee(governance);
        let (is_set_aside, since) = self.vouched.doubt;
        if is_disputed && now.moment.since(since) >= DIRECTORY_PATIENCE {
            self.vouched.doubt = (!is_set_aside, now.moment);
            self.adopt_newest_committee(governance, now.moment);
        }
        let is_awaited =
            !self.fares.is_empty() || self.queries.values().any(|it| matches!(it.purpose, Purpose::Read(_)));
        if (self.vouched.lacking.is_some() && (is_awaited || self.vouched.is_eager)) || (is_awaited && is_disputed) {
            self.ask_governance(now.moment);
            self.ask_the_way_to_governance(now.moment);
        }
        self.release_held_replies(now);
    }

    /// All of governance that a new client knows may have been replaced. The shards that it uses would know.
    pub(super) fn look_for_governance(&mut self, now: Moment) {
        let governance = &self.shards[ShardId::GOVERNANCE.slot()];
        if self.vouched.lacking.is_some() && Seat::all().all(|seat| governance.link(seat) == Link::Down) {
            self.ask_the_way_to_governance(now);
        }
    }

    fn ask_the_way_to_governance(&mut self, now: Moment) {
        let is_busy = |state: &Shard| !state.fares.is_empty() || !state.queries.is_empty();
        let is_fetching = |shard: ShardId| {
            let mut queries = self.shards[shard.slot()].queries.iter();
            queries.any(|op| matches!(self.queries[op].purpose, Purpose::Directory))
        };
        let used =
            self.all_shards().skip(1).filter(|&shard| is_busy(&self.shards[shard.slot()]) && !is_fetching(shard));
        used.collect::<Vec<_>>().into_iter().for_each(|shard| self.fetch_directory(shard, now));
    }

    /// Those that must still wait are held again.
    pub(super) fn release_held_replies(&mut self, now: Now) {
        let mut held = Vec::new();
        for state in &mut self.shards {
            for seat in Seat::all() {
                let key = state.committee.key(seat);
                held.extend(state.peer_mut(seat).take_held().into_iter().map(|reply| (key, reply)));
            }
        }
        held.into_iter().for_each(|(key, reply)| self.handle_reply(key, reply, now));
    }
}
