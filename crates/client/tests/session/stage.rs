//! A session, its clock, and a record of what it has put out. Every dial succeeds at once.

use crate::forge::{A, State, committee_in, genesis};
use protocol::fixtures::{START, validator_key};
use protocol::wire::{Refusal, Reply, Request};
use protocol::*;
use ridgeline_client::*;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

pub const PATIENCE_MS: u64 = 20_000;
const PATIENCE: Duration = Duration::from_millis(PATIENCE_MS);

#[derive(Debug)]
pub struct Sent {
    pub shard: ShardId,
    pub seat: usize,
    pub request: Request,
}

impl Sent {
    pub fn ticket(&self) -> u64 {
        use Request::*;
        match self.request {
            Read { ticket, .. } | Successions { ticket, .. } | Directory { ticket } | Status { ticket } => ticket,
            _ => panic!("{self:?} has no ticket that these tests use"),
        }
    }

    pub fn floor(&self) -> &Floor {
        let Request::Read { floor, .. } = &self.request else { panic!("{self:?} is not a read") };
        floor
    }
}

pub struct Stage {
    pub session: Session,
    pub connected: BTreeMap<PublicKey, Member>,
    /// Each seat that was told a name, and that name.
    pub subscriptions: Vec<(usize, u64)>,
    pub greeted: Vec<usize>,
    seats: BTreeMap<PublicKey, (ShardId, usize)>,
    moment: Moment,
    sent: Vec<Sent>,
    done: BTreeMap<OpId, Done>,
}

/// A validator that has no seat in the genesis. It is given seat 6 of shard A.
pub fn standby() -> SecretKey {
    SecretKey::derived("standby", 0)
}

impl Stage {
    pub fn new() -> Self {
        Self::with(Options::default())
    }

    pub fn with(options: Options) -> Self {
        let genesis = genesis();
        let committees = genesis.directory.committees.iter();
        let seats = committees.flat_map(|c| Seat::all().map(|seat| (c.key(seat), (c.shard(), seat.index()))));
        let newcomers = (1..=2).map(|epoch| committee_in(epoch).key(Seat::new(6)));
        Self {
            session: Session::new(&genesis, Options { trust_genesis: true, ..options }, Arc::new(Zip215)),
            connected: BTreeMap::new(),
            seats: seats.chain(newcomers.chain([standby().public()]).map(|key| (key, (A, 6)))).collect(),
            subscriptions: Vec::new(),
            greeted: Vec::new(),
            moment: Moment(0),
            sent: Vec::new(),
            done: BTreeMap::new(),
        }
    }

    pub fn now(&self) -> Now {
        Now { moment: self.moment, time: START + self.moment.since(Moment(0)) }
    }

    pub fn connect(&mut self, shard: ShardId) {
        self.session.connect(shard);
        self.poll();
    }

    pub fn start(&mut self, operation: Operation) -> OpId {
        let op = self.session.start(operation, PATIENCE, self.now());
        self.poll();
        op
    }

    pub fn pay(&mut self, fare: &SignedTransfer) -> OpId {
        self.start(Operation::Pay(fare.clone()))
    }

    pub fn read(&mut self, account: Address, token: &ReadToken) -> OpId {
        self.start(Operation::Read(Subject::Account(account), token.clone()))
    }

    pub fn reply(&mut self, shard: ShardId, seat: usize, reply: Reply) {
        self.session.handle_reply(validator_key(shard, Seat::new(seat)).public(), reply, self.now());
        self.poll();
    }

    pub fn refuse_fare(&mut self, seat: usize, fare: &SignedTransfer, why: Refusal) {
        self.reply(A, seat, Reply::NotTaken { id: fare.transfer.id(), why });
    }

    /// Answers the one request that is out, and returns it.
    pub fn answer(&mut self, state: &State) -> Sent {
        assert_eq!(self.sent.first().map(|sent| sent.shard), Some(state.header.shard), "asked: {:?}", self.sent);
        self.answer_with(state.reading())
    }

    pub fn answer_with(&mut self, reading: Reading) -> Sent {
        let sent = self.only_request();
        self.reply(sent.shard, sent.seat, Reply::Reading { ticket: sent.ticket(), reading: Box::new(reading) });
        sent
    }

    /// Answers the request for the directory, and leaves other requests alone.
    pub fn show_directory(&mut self, certified: &Directory, shown: &Directory) -> Sent {
        let index = self.sent.iter().position(|sent| matches!(sent.request, Request::Directory { .. }));
        let sent = self.sent.remove(index.expect("a request for the directory"));
        let reading = Box::new(State::of(sent.shard, 50).knowing(certified).reading());
        self.reply(
            sent.shard,
            sent.seat,
            Reply::Directory { ticket: sent.ticket(), reading, directory: Box::new(shown.clone()) },
        );
        sent
    }

    pub fn link_down(&mut self, shard: ShardId, seat: usize) {
        self.session.handle_link_down(validator_key(shard, Seat::new(seat)).public(), self.now());
        self.poll();
    }

    pub fn link_up(&mut self, shard: ShardId, seat: usize) {
        self.session.handle_link_up(validator_key(shard, Seat::new(seat)).public(), self.now());
        self.poll();
    }

    /// Polls only when the session asks for it.
    pub fn wait_ms(&mut self, ms: u64) {
        let until = self.moment + Duration::from_millis(ms);
        while self.session.deadline() <= until {
            self.moment = self.moment.max(self.session.deadline());
            self.poll();
        }
        self.moment = until;
    }

    /// Since the last look.
    pub fn sent(&mut self) -> Vec<Sent> {
        std::mem::take(&mut self.sent)
    }

    pub fn only_request(&mut self) -> Sent {
        assert_eq!(self.sent.len(), 1, "expected one request: {:?}", self.sent);
        self.sent.remove(0)
    }

    /// The seat and transfer of every `Pay` since the last look.
    pub fn pays(&mut self) -> Vec<(usize, SignedTransfer)> {
        let pay = |sent: Sent| if let Request::Pay(signed) = sent.request { Some((sent.seat, signed)) } else { None };
        self.sent().into_iter().filter_map(pay).collect()
    }

    pub fn paid_to(&mut self) -> Vec<usize> {
        self.pays().into_iter().map(|(seat, _)| seat).collect()
    }

    pub fn done(&self, op: OpId) -> Option<&Done> {
        self.done.get(&op)
    }

    pub fn payment(&self, op: OpId) -> &Payment {
        let Some(Done::Pay(payment)) = self.done(op) else { panic!("not a payment: {:?}", self.done(op)) };
        payment
    }

    pub fn result(&self, op: OpId) -> &Read {
        let Some(Done::Read(Ok(read))) = self.done(op) else { panic!("not a good read: {:?}", self.done(op)) };
        read
    }

    fn poll(&mut self) {
        while self.session.deadline() <= self.moment {
            for output in self.session.poll(self.now()) {
                match output {
                    Output::Connect(member) => {
                        self.session.handle_link_up(member.key, self.now());
                        self.connected.insert(member.key, member);
                    }
                    Output::Disconnect(key) => assert!(self.connected.remove(&key).is_some()),
                    Output::Send(key, request) => {
                        assert!(self.connected.contains_key(&key));
                        let (shard, seat) = self.seats[&key];
                        match request {
                            Request::Subscribe { name } => self.subscriptions.push((seat, name)),
                            _ if request == Request::GREETING => self.greeted.push(seat),
                            _ => self.sent.push(Sent { shard, seat, request }),
                        }
                    }
                    Output::Done(op, done) => assert!(self.done.insert(op, done).is_none(), "{op:?} ended twice"),
                }
            }
        }
    }
}
