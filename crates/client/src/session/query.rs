//! Requests with tickets. Any one validator can answer them, so they go round the table, one seat at a time.

use super::read::Reader;
use super::shard::Link;
use super::{Output, Sender, Session, Timer};
use crate::{Done, OpId, Question, Unknown};
use flow::{Backoff, Patience};
use protocol::wire::{MAX_FRAME_BYTES, MAX_REQUEST_BYTES, Refusal, Reply, Request};
use protocol::{Invalid, Moment, Now, SEATS, Seat, ShardId, SignedCommand, WEAK_QUORUM, codec};
use std::time::Duration;

/// A question has no other seat to turn to, and its answer may be large or wait for the next block.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(5);

pub(super) enum Purpose {
    Read(Box<Reader>),
    /// The session's own: no caller hears of it.
    Directory,
    Question(Seat, Question),
    Govern(Option<Box<SignedCommand>>),
}

/// Its ticket is its [`OpId`].
pub(super) struct Query {
    pub purpose: Purpose,
    pub shard: ShardId,
    next: Seat,
    /// How many requests this shard has had.
    pub asked: u32,
    awaited: [bool; SEATS],
    /// V4: the seats that say that our access key lacks a role.
    forbidden: [bool; SEATS],
    why: Option<Unknown>,
    started: Moment,
    due: Moment,
    give_up: Moment,
}

impl Session {
    pub(super) fn start_query(&mut self, op: OpId, purpose: Purpose, first: Sender, give_up: Moment, now: Moment) {
        let query = Query {
            purpose,
            shard: first.shard,
            next: first.seat,
            asked: 0,
            awaited: [false; SEATS],
            forbidden: [false; SEATS],
            why: None,
            started: now,
            due: Moment::NEVER,
            give_up,
        };
        self.queries.insert(op, Box::new(query));
        self.point_query(op, first, now);
    }

    pub(super) fn start_question(
        &mut self,
        op: OpId,
        shard: ShardId,
        seat: Seat,
        question: Question,
        give_up: Moment,
        now: Moment,
    ) {
        self.start_query(op, Purpose::Question(seat, question), Sender { shard, seat }, give_up, now);
    }

    /// Begins a new round, in this shard or another.
    pub(super) fn point_query(&mut self, op: OpId, first: Sender, now: Moment) {
        self.connect(first.shard);
        let query = self.queries.get_mut(&op).expect("the query is pending");
        self.shards[query.shard.slot()].queries.remove(&op);
        self.shards[first.shard.slot()].queries.insert(op);
        (query.shard, query.next, query.asked, query.awaited) = (first.shard, first.seat, 0, [false; SEATS]);
        query.forbidden = [false; SEATS];
        self.ask_next(op, now);
    }

    pub(super) fn on_answer(&mut self, op: OpId, from: Sender, reply: Reply, now: Now) {
        let Some(query) = self.queries.get_mut(&op) else { return };
        if query.shard != from.shard || !std::mem::take(&mut query.awaited[from.seat.index()]) {
            return;
        }
        let asks_governance =
            from.shard == ShardId::GOVERNANCE && matches!(query.purpose, Purpose::Directory | Purpose::Govern(_));
        let verdict = match (&query.purpose, reply) {
            (Purpose::Read(reader), Reply::Refused { why: Refusal::Withheld { directory_version }, .. }) => {
                Err(Unknown::Refused(reader.judge_withheld(directory_version)))
            }
            (Purpose::Read(_), Reply::Moving { moving, .. }) => self.on_moving(op, from, *moving, now.moment),
            (_, Reply::Refused { why, .. }) => Err(Unknown::Refused(why)),
            (Purpose::Read(_), Reply::Reading { reading, .. }) => self.on_reading(op, from, *reading, now),
            (Purpose::Directory, Reply::Directory { reading, directory, .. }) => {
                self.on_directory(op, from, *reading, *directory, now)
            }
            (Purpose::Govern(_), Reply::Governance { reading, state, .. }) => {
                self.on_governance(op, from, *reading, &state, now)
            }
            (Purpose::Question(_, question), reply) if answers(&reply, question) => {
                self.end_query(op);
                return self.finish(op, Done::Ask(Ok(Box::new(reply))));
            }
            _ => Err(Unknown::BadAnswer(Invalid::WrongSubject)),
        };
        if let Err(why) = verdict {
            self.on_no_answer(op, from, why, now.moment);
        }
        self.follow_leader(from.shard, now.moment);
        if asks_governance {
            self.release_held_replies(now);
        }
    }

    pub(super) fn on_query_timer(&mut self, op: OpId, clocks: Now) {
        let (query, now) = (&self.queries[&op], clocks.moment);
        if now >= query.give_up {
            let state = &self.shards[query.shard.slot()];
            let why = match query.purpose {
                Purpose::Question(seat, _) if !state.is_up(seat) => Unknown::Unreachable(query.shard),
                _ => query.why.unwrap_or_else(|| state.silence()),
            };
            return match query.purpose {
                Purpose::Read(_) => self.abandon_query(op, self.vouched.explain(why)),
                Purpose::Directory if query.shard == ShardId::GOVERNANCE => {
                    self.end_query(op);
                    self.on_silent_governance(clocks)
                }
                _ => self.abandon_query(op, why),
            };
        }
        if matches!(query.purpose, Purpose::Directory) && query.shard == ShardId::GOVERNANCE {
            self.ask_next(op, now);
            return self.release_held_replies(clocks);
        }
        if let Purpose::Read(_) | Purpose::Govern(_) = query.purpose {
            self.doubt_directory(query.shard, query.started, now);
        }
        if !self.read_where_pointed(op, now) {
            self.ask_next(op, now);
        }
    }

    pub(super) fn requery_after_link_change(&mut self, peer: Sender, now: Moment) {
        let state = &self.shards[peer.shard.slot()];
        let link = state.link(peer.seat);
        for op in state.queries.clone() {
            let query = self.queries.get_mut(&op).expect("a shard lists only pending queries");
            let lost = std::mem::take(&mut query.awaited[peer.seat.index()]);
            match query.purpose {
                Purpose::Question(seat, _) if seat != peer.seat => {}
                Purpose::Question(..) if link == Link::Down => self.abandon_query(op, Unknown::Unreachable(peer.shard)),
                _ if lost || (link != Link::Down && !query.awaited.contains(&true)) => self.ask_next(op, now),
                _ => {}
            }
        }
    }

    pub(super) fn end_query(&mut self, op: OpId) -> Purpose {
        let mut query = self.queries.remove(&op).expect("a query ends once");
        self.shards[query.shard.slot()].queries.remove(&op);
        self.timers.set(Timer::Query(op), &mut query.due, Moment::NEVER);
        query.purpose
    }

    pub(super) fn abandon_query(&mut self, op: OpId, why: Unknown) {
        match self.end_query(op) {
            Purpose::Read(_) => self.finish(op, Done::Read(Err(why))),
            Purpose::Question(..) => self.finish(op, Done::Ask(Err(why))),
            Purpose::Govern(_) => self.finish(op, Done::Govern(Err(why))),
            Purpose::Directory => {}
        }
    }

    fn on_no_answer(&mut self, op: OpId, from: Sender, why: Unknown, now: Moment) {
        if let Unknown::BadAnswer(why) = why {
            self.charge_bad_proof(from, why, now);
        }
        let query = self.queries.get_mut(&op).expect("a query without an answer goes on");
        let shard = query.shard;
        let forbids = matches!(why, Unknown::Refused(Refusal::Lacks(_)));
        query.forbidden[from.seat.index()] = forbids;
        // Fewer than three are not believed, even when time runs out.
        if !forbids {
            query.why = Some(why);
        }
        // One of three is honest, so asking on is no use.
        let is_forbidden = query.forbidden.iter().filter(|&&said| said).count() >= WEAK_QUORUM;
        if is_forbidden || matches!(query.purpose, Purpose::Question(..)) {
            return self.abandon_query(op, why);
        }
        // Once every seat has been asked, haste is no use: the timer sets the pace.
        let ask_another = (query.asked as usize) < SEATS;
        if let Unknown::Refused(Refusal::Moved(to)) = why {
            self.fetch_directory(shard, now);
            if self.on_read_moved(op, from.seat, to, now) {
                return;
            }
        }
        if ask_another {
            self.ask_next(op, now);
        }
    }

    fn ask_next(&mut self, op: OpId, now: Moment) {
        let query = self.queries.get_mut(&op).expect("the query is pending");
        let state = &self.shards[query.shard.slot()];
        let (seat, wait) = match query.purpose {
            Purpose::Question(seat, Question::Blocks(_) | Question::Snapshot(_) | Question::SavedSnapshot(_)) => {
                let wait = <Patience>::after(query.asked).wait(ASK_AGAIN_AFTER, MAX_FRAME_BYTES);
                (state.is_up(seat).then_some(seat), wait)
            }
            Purpose::Question(seat, _) => (state.is_up(seat).then_some(seat), ASK_AGAIN_AFTER),
            _ => {
                let usual = state.service.usual_wait().max(Duration::from_millis(1));
                (query.next.round().find(|&seat| state.is_up(seat)), Backoff::pause(usual, query.asked / SEATS as u32))
            }
        };
        if let Some(seat) = seat {
            let request = match &query.purpose {
                Purpose::Read(reader) => {
                    reader.request(op.0, query.shard, query.why == Some(Unknown::Refused(Refusal::Behind)))
                }
                Purpose::Directory => Request::Directory { ticket: op.0 },
                Purpose::Govern(command) => Request::Governance { ticket: op.0, command: command.clone() },
                Purpose::Question(_, question) => request(op.0, question),
            };
            if codec::encoded_len(&request) > MAX_REQUEST_BYTES {
                // The validator would close the link, which all of this session's operations share.
                (query.why, query.give_up) = (Some(Unknown::TooLarge), now);
            } else {
                self.outputs.push(Output::Send(state.committee.key(seat), request));
                (query.next, query.asked) = (seat.after(1), query.asked.saturating_add(1));
                query.awaited[seat.index()] = true;
            }
        }
        self.timers.set(Timer::Query(op), &mut query.due, (now + wait).min(query.give_up));
    }
}

fn request(ticket: u64, question: &Question) -> Request {
    match question.clone() {
        Question::Status => Request::Status { ticket },
        Question::Directory => Request::Directory { ticket },
        Question::Blocks(from) => Request::Blocks { ticket, from },
        Question::Hashes(from) => Request::Hashes { ticket, from },
        Question::Snapshot(part) => Request::Snapshot { ticket, part },
        Question::SavedSnapshot(part) => Request::SavedSnapshot { ticket, part },
        Question::Archived(word) => Request::Archived { ticket, word },
        Question::ArchiveReports(own) => Request::ArchiveReports { ticket, own },
        Question::AttestAbsence(claim) => Request::AttestAbsence { ticket, claim },
        Question::AttestBalance(proof) => Request::AttestBalance { ticket, proof },
        Question::ShortMuster(command) => Request::ShortMuster { ticket, command },
        Question::Witnessed(word) => Request::Witnessed { ticket, word },
    }
}

fn answers(reply: &Reply, question: &Question) -> bool {
    matches!(
        (question, reply),
        (Question::Status | Question::ShortMuster(_), Reply::Status { .. })
            | (Question::Directory, Reply::Directory { .. })
            | (Question::Blocks(_), Reply::Blocks { .. })
            | (Question::ArchiveReports(_), Reply::ArchiveReports { .. })
            | (Question::Hashes(_), Reply::Hashes { .. })
            | (Question::Snapshot(_) | Question::SavedSnapshot(_), Reply::Snapshot { .. })
            | (Question::Archived(_) | Question::Witnessed(_), Reply::Archived { .. })
            | (Question::AttestAbsence(_), Reply::AbsenceAttested { .. })
            | (Question::AttestBalance(_), Reply::BalanceAttested { .. })
    )
}
