//! Q1 to Q5: accepts a reading only if it is proven, covers the token, and is recent.

use super::query::Purpose;
use super::{Sender, Session};
use crate::{Done, OpId, Read, ReadToken, Subject, Unknown};
use protocol::wire::{Moving, Refusal, Request};
use protocol::{
    AccessRole, Address, Directory, Floor, Generation, Invalid, Moment, Now, Owners, Reading, Route, SEATS, Seat,
    ShardId, WEAK_QUORUM,
};

pub(super) struct Reader {
    subject: Subject,
    token: ReadToken,
    /// What is being read now: the subject, or the counts of one of its earlier owners.
    step: Subject,
    /// Q3: the owners of the account's bucket, and the generation of the last that has been visited.
    owners: Owners,
    visited: Generation,
    /// G2: where each seat of the shard that is being asked says that the account has gone.
    pointers: [Option<ShardId>; SEATS],
    hops: u32,
    /// V4: the owners that seats of that shard name, to a key that gets no proof of them.
    named: Vec<(Seat, Owners)>,
}

/// While a bucket is on its way, each of two shards points to the other. After this many hops the timer sets the pace.
const HASTY_HOPS: u32 = 2;

impl Reader {
    pub fn request(&self, ticket: u64, shard: ShardId, was_behind: bool) -> Request {
        let mut floor = self.token.floor(shard);
        floor.counts.extend(self.account().filter(|_| was_behind).map(|_| Floor::ASKS_FOR_OWNERS));
        Request::Read { ticket, account: self.account(), floor }
    }

    pub fn account(&self) -> Option<Address> {
        match self.step {
            Subject::Account(account) => Some(account),
            Subject::Counts(_) => None,
        }
    }

    /// Q6: a validator with an older directory than the token's may not know that the bucket has left its shard.
    pub fn judge_withheld(&self, directory_version: u64) -> Refusal {
        let is_informed = directory_version >= self.token.directory_version();
        if is_informed { Refusal::Lacks(AccessRole::Read) } else { Refusal::Behind }
    }

    /// Q3: until a move has settled, a credit may be on its way through an earlier owner, and the balance may reflect
    /// transfers of which only that owner's counts tell. Reading them waits until the owner has dealt with the credits
    /// that the token knows of, and tells the token how much the next owner must have applied.
    fn next_owner_to_visit(&self) -> Option<(Generation, ShardId)> {
        self.owners.earlier().find(|&(generation, _)| generation > self.visited)
    }

    /// The shard that three seats point to, so an honest one among them.
    fn pointed_to(&self) -> Option<ShardId> {
        let pointers = self.pointers.iter().flatten();
        pointers.clone().find(|&to| pointers.clone().filter(|&other| other == to).count() >= WEAK_QUORUM).copied()
    }
}

impl Session {
    pub(super) fn shard_of(&self, subject: Subject) -> ShardId {
        match subject {
            Subject::Account(account) => self.directory.shard_of(&account),
            Subject::Counts(shard) => shard,
        }
    }

    pub(super) fn start_read(&mut self, op: OpId, subject: Subject, token: ReadToken, give_up: Moment, now: Moment) {
        let (owners, visited, pointers, hops, named) = Default::default();
        let reader = Reader { subject, token, step: subject, owners, visited, pointers, hops, named };
        self.start_query(op, Purpose::Read(Box::new(reader)), self.first_to_ask(self.shard_of(subject)), give_up, now);
    }

    /// After a change of directory.
    pub(super) fn reroute_reads(&mut self, before: &Directory, now: Moment) {
        let directory = self.directory.clone();
        let reads = self.queries.iter().filter(|(_, query)| matches!(query.purpose, Purpose::Read(_)));
        for (op, shard) in reads.map(|(&op, query)| (op, query.shard)).collect::<Vec<_>>() {
            let reader = self.reader(op);
            let subject = reader.subject;
            let has_moved = reader.account().is_some_and(|account| {
                let owner = directory.shard_of(&account);
                owner != shard && owner != before.shard_of(&account)
            });
            if has_moved || !self.knows(shard) {
                self.take_step(op, subject, now);
            }
        }
    }

    pub(super) fn on_reading(&mut self, op: OpId, from: Sender, reading: Reading, now: Now) -> Result<(), Unknown> {
        if reading.account.as_ref().map(|proof| proof.account) != self.reader(op).account() {
            return Err(Unknown::BadAnswer(Invalid::WrongSubject));
        }
        let reading = self.verify_reading(from, reading, now.moment).map_err(Unknown::BadAnswer)?;
        let header = &reading.at.header;
        if now.time.distance(header.time) > self.options.max_header_age {
            return Err(Unknown::WrongClock);
        }
        if !reading.meets(&self.reader(op).token.floor(from.shard)) {
            return Err(Unknown::Stale);
        }
        self.check_against_directory(op, &reading, now.moment)?;

        let reader = self.reader(op);
        let (subject, visiting) = (reader.subject, reader.step != reader.subject);
        if let Some(proof) = &reading.account {
            reader.token.observe_causes(header);
            reader.owners.clone_from(&proof.owners);
        } else if visiting {
            reader.token.observe_reading(&reading);
            reader.visited = reader.next_owner_to_visit().map_or(reader.visited, |(generation, _)| generation);
        }
        match reader.next_owner_to_visit() {
            // A shard retires only after its buckets have settled, so this is from before that.
            Some((_, owner)) if self.directory.is_retired(owner) && !visiting => return Err(Unknown::Stale),
            Some((_, owner)) if !self.directory.is_retired(owner) => {
                self.take_step(op, Subject::Counts(owner), now.moment)
            }
            _ if visiting => self.take_step(op, subject, now.moment),
            _ => {
                let mut token = std::mem::take(&mut self.reader(op).token);
                token.observe_reading(&reading);
                reading.account.iter().for_each(|proof| token.mark_landed(proof.account));
                token.forget_retired(&self.vouched.directory);
                self.end_query(op);
                self.finish(op, Done::Read(Ok(Box::new(Read { reading, token }))));
            }
        }
        Ok(())
    }

    /// Q3 for a key that may not read. It visits the earlier owners that three seats name, and the answer then counts as withheld.
    pub(super) fn on_moving(&mut self, op: OpId, from: Sender, moving: Moving, now: Moment) -> Result<(), Unknown> {
        let (Moving { owners, directory_version, height, counts }, reader) = (moving, self.reader(op));
        // It may answer a request from before the last visit.
        if reader.account().is_none() || !reader.token.floor(from.shard).is_met(height, &counts) {
            return Err(Unknown::Refused(Refusal::Behind));
        }
        let Some((_, owner)) = owners.earlier().find(|&(generation, _)| generation > reader.visited) else {
            return Err(Unknown::Refused(reader.judge_withheld(directory_version)));
        };
        reader.named.retain(|(seat, _)| *seat != from.seat);
        reader.named.push((from.seat, owners.clone()));
        if reader.named.iter().filter(|(_, named)| *named == owners).count() < WEAK_QUORUM
            || self.directory.is_retired(owner)
        {
            return Err(Unknown::Refused(Refusal::Behind));
        }
        self.reader(op).owners = owners;
        self.take_step(op, Subject::Counts(owner), now);
        Ok(())
    }

    /// Q5: what the token has seen of moves that have settled, it holds only as a version of the directory. So either the
    /// header is from after that version, or we hold as new a one, and the header is from after the flush that it lists.
    /// A ledger shard's copy can claim any version (G1). So it can refuse a reading, but never make up for governance's own.
    fn check_against_directory(&mut self, op: OpId, reading: &Reading, now: Moment) -> Result<(), Unknown> {
        let (header, slots) = (&reading.at.header, self.directory.committees.len());
        let allows = |directory: &Directory| {
            header.height >= directory.flushed_height(header.shard)
                && reading.account.as_ref().is_none_or(|proof| {
                    proof.generation() >= directory.placement.route(proof.account.bucket()).generation
                        && proof.owners.shards.iter().all(|owner| owner.slot() < slots)
                })
        };
        let is_allowed = allows(&self.vouched.directory) && allows(&self.directory);
        let version = header.directory_version.max(self.vouched.directory.version);
        let token = &self.reader(op).token;
        let is_informed = version >= token.directory_version();
        if is_informed && is_allowed {
            return Ok(());
        }
        let sources: Vec<_> = token.shards().filter(|_| is_informed).chain([ShardId::GOVERNANCE]).collect();
        self.fetch_directory(sources[self.queries[&op].asked as usize % sources.len()], now);
        Err(Unknown::Stale)
    }

    fn take_step(&mut self, op: OpId, step: Subject, now: Moment) {
        // The directory names a new owner later than the bucket itself does.
        let Owners { generation, shards } = self.reader(op).owners.clone();
        let shard = match (step, shards.last()) {
            (Subject::Account(account), Some(&owner)) if generation > self.routed(&account).generation => owner,
            _ => self.shard_of(step),
        };
        if !self.knows(shard) {
            return self.abandon_query(op, Unknown::NoSuchShard(shard));
        }
        self.reader(op).step = step;
        self.read_at(op, shard, now);
    }

    fn read_at(&mut self, op: OpId, shard: ShardId, now: Moment) {
        self.reader(op).pointers = [None; SEATS];
        self.reader(op).named.clear();
        self.point_query(op, self.first_to_ask(shard), now);
    }

    fn routed(&self, account: &Address) -> Route {
        self.directory.placement.route(account.bucket())
    }

    /// G2: notes where a seat points. Says whether there is no need to ask another.
    pub(super) fn on_read_moved(&mut self, op: OpId, from: Seat, to: ShardId, now: Moment) -> bool {
        let known = self.knows(to);
        let Some(Purpose::Read(reader)) = self.queries.get_mut(&op).map(|query| &mut query.purpose) else {
            return false;
        };
        reader.pointers[from.index()] = Some(to).filter(|_| known && reader.account().is_some());
        reader.pointed_to().is_some() && (reader.hops >= HASTY_HOPS || self.read_where_pointed(op, now))
    }

    /// Says whether there was a place to go to.
    pub(super) fn read_where_pointed(&mut self, op: OpId, now: Moment) -> bool {
        let Some(Purpose::Read(reader)) = self.queries.get_mut(&op).map(|query| &mut query.purpose) else {
            return false;
        };
        let Some(to) = reader.pointed_to().filter(|&to| !self.directory.is_retired(to)) else { return false };
        reader.hops = reader.hops.saturating_add(1);
        self.read_at(op, to, now);
        true
    }

    /// The leader learns first that a block is final, so it is the least likely to be behind the token.
    pub(super) fn first_to_ask(&self, shard: ShardId) -> Sender {
        Sender { shard, seat: self.shards[shard.slot()].target() }
    }

    fn reader(&mut self, op: OpId) -> &mut Reader {
        match self.queries.get_mut(&op).map(|query| &mut query.purpose) {
            Some(Purpose::Read(reader)) => reader,
            _ => unreachable!("{op:?} is a pending read"),
        }
    }
}
