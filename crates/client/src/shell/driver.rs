//! The task that joins a session to its links, the clocks and its callers.

use crate::{Done, OpId, Operation, Output, Session};
use net::{Event, LinkError, Links, Remote};
use protocol::wire::{CallerId, Reply};
use protocol::{Member, Moment, Now, PublicKey, ShardId, WEAK_QUORUM, codec};
use std::collections::{BTreeSet, HashMap};
use std::future::poll_fn;
use std::iter;
use std::task::Poll;
use std::time::{Duration, SystemTime};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

/// So that replies are read between the commands of a burst.
const COMMANDS_PER_TURN: usize = 256;
/// M7: a liar's short replies take far more room once they are decoded.
const NEWS_AT_ONCE: usize = 256;
const FIRST_REDIAL_PAUSE: Duration = Duration::from_millis(10);
const MAX_REDIAL_PAUSE: Duration = Duration::from_millis(500);
/// It looks for callers that have gone after this many new operations, or a quarter as many as are under way.
const STARTS_PER_SWEEP: usize = 256;
const MAX_SLEEP: Duration = Duration::from_secs(3600);

#[expect(clippy::large_enum_variant, reason = "nearly every command is the large one")]
pub(super) enum Command {
    /// With the caller's patience, and since when that has run.
    Start(Operation, Duration, Instant, Caller),
    Visit(Box<dyn FnOnce(&mut Driver) + Send>),
}

pub(super) enum Caller {
    Waiting(oneshot::Sender<Done>),
    /// With something that is dropped only when the operation ends, even if the caller has left.
    Holding(oneshot::Sender<Done>, CallerId, Box<dyn Send>),
    Lane(u64, mpsc::UnboundedSender<(u64, Done)>),
}

enum News {
    Reply(Reply),
    Up,
    Down(LinkError),
}

/// The tasks that were woken with this one may bring fares, which then share its turn. Tokio's `yield_now` would take a system call.
fn let_others_run() -> impl Future<Output = ()> {
    let mut has_yielded = false;
    poll_fn(move |context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
}

struct Wanted {
    member: Member,
    redial_pause: Duration,
    /// What it said of the access key. None while it cannot be reached.
    takes_key: Option<bool>,
}

pub(super) struct Driver {
    pub session: Session,
    pub last_link_error: Option<(String, LinkError)>,
    links: Links,
    wanted: HashMap<PublicKey, Wanted>,
    /// Those of them whose last word was that the key has too many connections.
    full: BTreeSet<PublicKey>,
    redials: BTreeSet<(Moment, PublicKey)>,
    callers: foldhash::HashMap<OpId, Caller>,
    starts_since_sweep: usize,
    began: Instant,
}

impl Driver {
    pub fn new(session: Session, links: Links) -> Self {
        Self {
            session,
            last_link_error: None,
            links,
            wanted: HashMap::new(),
            full: BTreeSet::new(),
            redials: BTreeSet::new(),
            callers: HashMap::default(),
            starts_since_sweep: 0,
            began: Instant::now(),
        }
    }

    pub async fn run(mut self, mut inbox: mpsc::Receiver<Command>) {
        let mut commands = Vec::new();
        let mut alarm = std::pin::pin!(tokio::time::sleep(MAX_SLEEP));
        loop {
            let mut rang = false;
            tokio::select! {
                count = inbox.recv_many(&mut commands, COMMANDS_PER_TURN) => if count == 0 { return },
                () = self.links.ready() => {}
                () = &mut alarm => rang = true,
            }
            if commands.len() < COMMANDS_PER_TURN {
                let_others_run().await;
                commands.extend(iter::from_fn(|| inbox.try_recv().ok()).take(COMMANDS_PER_TURN - commands.len()));
            }
            let now = self.now();
            commands.drain(..).for_each(|command| self.obey(command, now));
            self.receive(now);
            self.carry_out(now);

            // Nearly every receipt moves the deadline later. An alarm that rings early is cheaper than setting it.
            let redial = self.redials.first().map_or(Moment::NEVER, |&(at, _)| at);
            let due = self.session.deadline().min(redial).min(now.moment + MAX_SLEEP);
            let due = self.began + Duration::from_micros(due.0);
            if rang || due < alarm.deadline() {
                alarm.as_mut().reset(due);
            }
        }
    }

    pub fn now(&self) -> Now {
        Now { moment: Moment(0) + self.began.elapsed(), time: SystemTime::now().into() }
    }

    /// One validator may lie, or have missed the key's grant. So it takes the word of three, and no three against it.
    pub fn is_key_refused(&self, shard: ShardId) -> bool {
        let Some(committee) = self.session.directory().committee(shard) else { return false };
        let words = committee.members.iter().filter_map(|member| self.wanted.get(&member.key)?.takes_key);
        let count = |takes_key| words.clone().filter(|&word| word == takes_key).count();
        count(false) >= WEAK_QUORUM && count(true) < WEAK_QUORUM
    }

    pub fn refused_links(&self) -> usize {
        self.full.len()
    }

    /// One validator may lie, so it takes the word of three.
    pub fn shard_without_room(&self) -> Option<ShardId> {
        let is_full = |member: &&Member| self.full.contains(&member.key) && self.links.is_kept_out(member.key);
        let mut committees = self.session.directory().sitting();
        committees.find(|it| it.members.iter().filter(is_full).count() >= WEAK_QUORUM).map(|it| it.shard())
    }

    fn obey(&mut self, command: Command, now: Now) {
        match command {
            Command::Start(operation, patience, since, caller) => {
                let patience = patience.saturating_sub(self.began + now.moment.since(Moment(0)) - since);
                let id = if let Caller::Holding(_, id, _) = caller { id } else { CallerId::default() };
                self.callers.insert(self.session.start_for(id, operation, patience, now), caller);
                self.starts_since_sweep += 1;
                if self.starts_since_sweep >= STARTS_PER_SWEEP.max(self.callers.len() / 4) {
                    self.drop_forsaken_queries();
                }
            }
            Command::Visit(visit) => visit(self),
        }
    }

    /// M7: otherwise whoever asks a gateway and hangs up could fill its session at no cost.
    fn drop_forsaken_queries(&mut self) {
        let is_gone = |caller: &Caller| matches!(caller, Caller::Waiting(caller) if caller.is_closed());
        self.callers.retain(|&op, caller| !(is_gone(caller) && self.session.drop_query(op)));
        self.starts_since_sweep = 0;
    }

    fn receive(&mut self, now: Now) {
        let mut take_in = |all: Vec<(PublicKey, News)>| {
            let replies =
                all.iter().filter_map(|(key, news)| if let News::Reply(it) = news { Some((*key, it)) } else { None });
            self.session.check_ahead(replies, now.moment);
            for (key, news) in all {
                match news {
                    News::Down(LinkError::Full) if self.wanted.contains_key(&key) => drop(self.full.insert(key)),
                    News::Up | News::Down(_) => drop(self.full.remove(&key)),
                    News::Reply(_) => {}
                }
                match news {
                    News::Reply(reply) => self.session.handle_reply(key, reply, now),
                    News::Up => {
                        self.session.handle_link_up(key, now);
                        if let Some(wanted) = self.wanted.get_mut(&key) {
                            (wanted.redial_pause, wanted.takes_key) = (FIRST_REDIAL_PAUSE, Some(true));
                        }
                    }
                    News::Down(why) => {
                        self.session.handle_link_down(key, now);
                        if let Some(wanted) = self.wanted.get_mut(&key) {
                            wanted.takes_key = matches!(why, LinkError::NotListed(_)).then_some(false);
                            self.redials.insert((now.moment + wanted.redial_pause, key));
                            wanted.redial_pause = MAX_REDIAL_PAUSE.min(2 * wanted.redial_pause);
                            if why.is_refusal() || !self.last_link_error.as_ref().is_some_and(|(_, e)| e.is_refusal()) {
                                self.last_link_error = Some((wanted.member.endpoint.clone(), why));
                            }
                        }
                    }
                }
            }
        };
        let mut all = Vec::new();
        self.links.receive(|event| {
            all.push(match event {
                Event::Frame(Remote::Validator(key), bytes) => (key, News::Reply(codec::decode(bytes)?)),
                Event::Up(Remote::Validator(key), _) => (key, News::Up),
                Event::Down(Remote::Validator(key), why) => (key, News::Down(why)),
                Event::Frame(..) | Event::Up(..) | Event::Down(..) => unreachable!("a client has no clients"),
            });
            if all.len() == NEWS_AT_ONCE {
                take_in(std::mem::take(&mut all));
            }
            Ok(())
        });
        take_in(all);
    }

    fn carry_out(&mut self, now: Now) {
        let mut roster_changed = false;
        for output in self.session.poll(now) {
            match output {
                Output::Connect(member) => {
                    self.redials.insert((now.moment, member.key));
                    self.wanted
                        .insert(member.key, Wanted { member, redial_pause: FIRST_REDIAL_PAUSE, takes_key: None });
                    roster_changed = true;
                }
                Output::Disconnect(key) => roster_changed |= self.wanted.remove(&key).is_some(),
                Output::Send(key, request) => {
                    self.links.expect_word(key);
                    // The session sends again whatever a full queue drops.
                    self.links.send_to_each([Remote::Validator(key)], |frame| codec::encode_onto(frame, &request));
                }
                // A caller may have stopped listening.
                Output::Done(op, done) => match self.callers.remove(&op).expect("every operation has a caller") {
                    Caller::Waiting(caller) => drop(caller.send(done)),
                    Caller::Holding(caller, _, held) => {
                        drop(held);
                        let _ = caller.send(done);
                    }
                    Caller::Lane(tag, lane) => drop(lane.send((tag, done))),
                },
            }
        }
        if roster_changed {
            self.full.retain(|key| self.wanted.contains_key(key));
            self.links.set_roster(self.wanted.values().map(|wanted| &wanted.member), &[]);
        }
        while let Some(&(at, key)) = self.redials.first()
            && at <= now.moment
        {
            self.redials.pop_first();
            self.links.dial(key);
        }
        if !self.callers.is_empty() {
            self.full.iter().for_each(|&key| self.links.insist(key));
        }
        self.links.flush();
    }
}
