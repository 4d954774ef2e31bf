//! One session, whose riders pay merchants a unit at a time. After each receipt it reads that merchant's balance, which
//! must include every fare that it has seen paid.

use crate::network::{GATE, Network, millis, secs};
use governance::Decision;
use protocol::{
    Action, Address, Amount, DEFAULT_LIFETIME, Genesis, Moment, Outcome, PublicKey, Receipt, SignedCommand,
    SignedTransfer, Transfer, Verified, Verifier, fixtures,
};
use ridgeline_client::{CommandError, Done, OpId, Operation, Options, Output, Read, ReadToken, Session, Subject};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use validator::Input;

pub const RIDERS: Range<u64> = 0..64;
pub const MERCHANTS: Range<u64> = 64..80;
const OPENING_BALANCE: u64 = 1_000_000;
const PATIENCE: Duration = secs(80);

pub fn address(account: u64) -> Address {
    static ALL: LazyLock<Vec<Address>> = LazyLock::new(|| (0..MERCHANTS.end).map(fixtures::address).collect());
    ALL[account as usize]
}

pub fn funding() -> impl Iterator<Item = (Address, Amount)> {
    RIDERS.map(|rider| (address(rider), Amount(OPENING_BALANCE)))
}

pub struct Fare {
    pub signed: SignedTransfer,
    pub tapped: Moment,
    pub answer: Option<(Verified<Receipt>, Duration)>,
}

enum Errand {
    Fare(usize),
    /// With the least balance that it may show.
    Read(Address, u64),
}

pub struct Gate {
    pub session: Session,
    pub token: ReadToken,
    pub fares: Vec<Fare>,
    /// Who taps, in turn, and how often.
    pub traffic: Option<(Vec<u64>, Duration)>,
    pub reads_after_paying: bool,
    /// How many requests it has sent, and how many bytes of replies it has had.
    pub exchanged: (usize, usize),
    links: BTreeSet<PublicKey>,
    errands: BTreeMap<OpId, Errand>,
    done: BTreeMap<OpId, Done>,
    earned: BTreeMap<Address, u64>,
}

pub fn patient() -> Options {
    Options { stalled_patience: PATIENCE, busy_patience: PATIENCE, ..Options::default() }
}

impl Gate {
    pub fn new(genesis: &Genesis, verifier: Arc<dyn Verifier>) -> Self {
        let (token, fares, traffic, links, errands, done, earned) = Default::default();
        let session = Session::new(genesis, patient(), verifier);
        Self {
            session,
            token,
            fares,
            traffic,
            reads_after_paying: true,
            exchanged: (0, 0),
            links,
            errands,
            done,
            earned,
        }
    }

    /// Whether a payment that was started on the session itself has ended with a receipt.
    #[allow(dead_code)]
    pub fn has_receipt(&self, op: OpId) -> bool {
        matches!(self.done.get(&op), Some(Done::Pay(payment)) if payment.receipt().is_some())
    }

    pub fn take_exchanged(&mut self) -> (usize, usize) {
        std::mem::take(&mut self.exchanged)
    }

    /// Of the fares tapped since then, answered or not.
    pub fn longest_wait(&self, since: Moment, now: Moment) -> Duration {
        let wait = |fare: &Fare| fare.answer.as_ref().map_or(now.since(fare.tapped), |&(_, wait)| wait);
        self.fares.iter().filter(|fare| fare.tapped >= since).map(wait).max().expect("somebody has tapped")
    }
}

impl Network {
    /// Returns once every rider has tapped.
    pub fn open_gates(&mut self) {
        self.gate.traffic = Some((RIDERS.collect(), millis(25)));
        self.wait(millis(25) * RIDERS.end as u32);
    }

    pub fn sign(&self, rider: u64, merchant: u64) -> SignedTransfer {
        let nonce = (self.gate.fares.len() as u128).to_le_bytes();
        let Transfer { network, amount, reference, .. } = fixtures::transfer(0, 0, 1, 0).transfer;
        let (payer, payee, expiry) = (address(rider), address(merchant), self.now().time + DEFAULT_LIFETIME * 3);
        Transfer { network, payer, payee, amount, nonce, reference, expiry }.sign(&fixtures::wallet(rider))
    }

    /// Returns the fare's number.
    pub fn tap(&mut self, rider: u64, merchant: u64) -> usize {
        let (signed, now, gate) = (self.sign(rider, merchant), self.now(), &mut self.gate);
        gate.errands
            .insert(gate.session.start(Operation::Pay(signed.clone()), PATIENCE, now), Errand::Fare(gate.fares.len()));
        gate.fares.push(Fare { signed, tapped: now.moment, answer: None });
        gate.fares.len() - 1
    }

    pub fn perform(&mut self, operation: Operation) -> Done {
        let now = self.now();
        let op = self.gate.session.start(operation, PATIENCE, now);
        self.finish(op)
    }

    pub fn finish(&mut self, op: OpId) -> Done {
        self.until("the operation ends", |network| network.gate.done.contains_key(&op));
        self.gate.done.remove(&op).unwrap()
    }

    pub fn balance(&mut self, account: u64) -> u64 {
        match self.perform(Operation::Read(Subject::Account(address(account)), self.gate.token.clone())) {
            Done::Read(Ok(read)) => read.balance().0,
            other => panic!("{other:?}"),
        }
    }

    /// As `balance`, but the gate's token remembers the reading.
    pub fn read(&mut self, account: u64) -> Read {
        match self.perform(Operation::Read(Subject::Account(address(account)), self.gate.token.clone())) {
            Done::Read(Ok(read)) => {
                self.gate.token.merge(&read.token);
                self.gate.token.forget_retired(self.gate.session.directory());
                *read
            }
            other => panic!("{other:?}"),
        }
    }

    pub fn wait_until_settled(&mut self) {
        self.until("every move has settled, and every shard knows", |network| {
            let (state, directory) = (network.state(), network.state().directory());
            let is_informed = |shard| network.foremost(shard).chain().directory().version == directory.version;
            let mut owners = directory.placement.routes().map(|route| route.shard);
            state.has_settled() && owners.all(is_informed)
        });
    }

    pub fn submit(&mut self, signed: &SignedCommand) -> Result<Decision, CommandError> {
        let Done::Govern(governed) = self.perform(Operation::Govern(Some(Box::new(signed.clone())))) else { panic!() };
        governed?.decision_on(signed).cloned()
    }

    pub fn endorse(&self, action: Action) -> SignedCommand {
        fixtures::endorse(self.state().draft(action, self.now().time + secs(60)))
    }

    /// Returns the number of the decision, which must not be a refusal.
    #[track_caller]
    pub fn order(&mut self, action: Action) -> u64 {
        let decision = self.submit(&self.endorse(action)).unwrap();
        assert!(decision.outcome.is_ok(), "{decision}");
        decision.number
    }

    #[track_caller]
    pub fn see_through(&mut self, decision: u64) -> Duration {
        self.until("the decision is carried out", |it| {
            it.state().totals().decisions >= decision && it.state().is_done(decision)
        })
    }

    /// For a replacement in governance, which is not done until every shard has heard of it.
    #[track_caller]
    pub fn see_seated(&mut self, decision: u64) {
        self.until("the seat has changed hands", |it| {
            it.state().totals().decisions >= decision && it.state().seatings().iter().all(|it| it.decision != decision)
        });
    }

    #[track_caller]
    pub fn carry_out(&mut self, action: Action) -> Duration {
        let decision = self.order(action);
        self.see_through(decision)
    }

    /// A client that knows only the genesis takes over, with the same token.
    pub fn replace_session(&mut self, options: Options) {
        self.close_gates();
        let session = Session::new(&self.genesis, options, self.verifier.clone());
        (self.gate.session, self.gate.links) = (session, BTreeSet::new());
        self.wait(millis(100));
    }

    pub fn close_gates(&mut self) {
        self.gate.traffic = None;
        self.until("every fare and read is answered", |network| network.gate.errands.is_empty());
    }

    /// Every fare was paid exactly once, a resend gets the same result, and the shards hold all the money and no more.
    pub fn audit(&mut self) {
        self.close_gates();
        let now = self.now();
        let is_remembered = |fare: &&Fare| fare.signed.transfer.expiry > now.time;
        let remembered: Vec<_> = self.gate.fares.iter().filter(is_remembered).collect();
        let sample = remembered.iter().step_by(remembered.len() / 256 + 1);
        let sample: Vec<_> =
            sample.map(|fare| (fare.signed.clone(), fare.answer.as_ref().unwrap().0.settlement)).collect();
        for (signed, settlement) in sample {
            let Done::Pay(again) = self.perform(Operation::Pay(signed)) else { panic!() };
            assert_eq!(again.receipt().map(|receipt| receipt.settlement), Some(settlement), "{again:?}");
        }
        for account in 0..MERCHANTS.end {
            let count = |side: fn(&Transfer) -> Address| {
                self.gate.fares.iter().filter(|fare| side(&fare.signed.transfer) == address(account)).count() as u64
            };
            let opening = if RIDERS.contains(&account) { OPENING_BALANCE } else { 0 };
            let due = opening + count(|it| it.payee) - count(|it| it.payer);
            assert_eq!(self.balance(account), due, "account {account}");
        }
        self.until("the shards hold the supply", |network| {
            let ledgers = network.state().directory().shards().filter_map(|it| network.foremost(it).chain().ledger());
            ledgers.map(|ledger| ledger.total()).sum::<u128>() == u128::from(network.genesis.supply().0)
        });
        assert_eq!(self.gate.session.counters().bad_replies, 0);
    }

    pub fn redial(&mut self, key: PublicKey) {
        let now = self.now();
        if self.gate.links.contains(&key) && self.validator(key).is_some() {
            self.gate.session.handle_link_up(key, now);
            self.give(key, Input::Connected(GATE, fixtures::access_key().public()), Duration::ZERO);
        } else {
            self.gate.session.handle_link_down(key, now);
        }
    }

    pub fn drive_gate(&mut self) {
        let (now, number) = (self.now(), self.gate.fares.len());
        if let Some((riders, every)) = &self.gate.traffic
            && self.gate.fares.last().is_none_or(|last| now.moment.since(last.tapped) >= *every)
        {
            let merchant =
                MERCHANTS.start + (number + number / riders.len()) as u64 % (MERCHANTS.end - MERCHANTS.start);
            self.tap(riders[number % riders.len()], merchant);
        }
        for output in self.gate.session.poll(now) {
            match output {
                Output::Connect(member) => {
                    self.gate.links.insert(member.key);
                    self.redial(member.key);
                }
                Output::Disconnect(key) => drop(self.gate.links.remove(&key)),
                Output::Send(key, request) => {
                    self.gate.exchanged.0 += 1;
                    self.give(key, Input::Request(GATE, request), millis(1));
                }
                Output::Done(op, done) => self.on_done(op, done),
            }
        }
    }

    fn on_done(&mut self, op: OpId, done: Done) {
        let (now, gate) = (self.now(), &mut self.gate);
        match (gate.errands.remove(&op), done) {
            (None, done) => drop(gate.done.insert(op, done)),
            (Some(Errand::Fare(number)), Done::Pay(payment)) => {
                let receipt = payment.receipt().unwrap_or_else(|| panic!("fare {number}: {payment:?}"));
                assert!(matches!(receipt.settlement.outcome, Outcome::Paid(_)));
                let (fare, merchant) = (&mut gate.fares[number], receipt.transfer.payee);
                fare.answer = Some((receipt.clone(), now.moment.since(fare.tapped)));
                gate.token.observe_receipt(receipt);
                let earned = gate.earned.entry(merchant).and_modify(|earned| *earned += 1).or_insert(1);
                if gate.reads_after_paying {
                    let read = gate.session.start(
                        Operation::Read(Subject::Account(merchant), gate.token.clone()),
                        PATIENCE,
                        now,
                    );
                    gate.errands.insert(read, Errand::Read(merchant, *earned));
                }
            }
            (Some(Errand::Read(merchant, least)), Done::Read(Ok(read))) => {
                assert!(read.balance().0 >= least, "{merchant:?} shows {}, after {least} receipts", read.balance());
                gate.token.merge(&read.token);
            }
            (Some(_), other) => panic!("{other:?}"),
        }
    }
}
