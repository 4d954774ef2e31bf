//! The load. Each rider has an account and a read token, taps at any gate, and asks again until it has an answer.

use super::cast::Cast;
use super::checks::Seen;
use super::mix::{Mix, ms, pick, span};
use super::network::Party;
use super::world::World;
use crate::answers::{heard, observe};
use crate::check::keys::rules_for;
use crate::record::Answer;
use client::{Done, OpId, Operation, ReadToken, Subject};
use protocol::{
    Address, Amount, Moment, Reference, ShardId, SignedOperation, SignedTransfer, Time, Timing, Transaction, Transfer,
};
use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

/// The account that operators pass round.
pub const FAVOURITE: usize = 1;

pub const LIFETIMES: [Duration; 7] = [ms(0), ms(400), ms(30_000), ms(30_000), ms(30_000), ms(110_000), ms(110_000)];

pub struct Riders {
    pub tokens: Vec<ReadToken>,
    /// Those that have no answer yet, by number.
    pub errands: BTreeMap<u64, Errand>,
    pub errands_begun: u64,
    under_way: BTreeMap<(usize, OpId), u64>,
    /// The first few transfers that got a receipt, each with its rider.
    pub first_settled: Vec<(usize, Transaction)>,
    /// By authorization: the operation that made it, and those that have used it since.
    pub signed_under: BTreeMap<protocol::OperationId, Vec<Arc<SignedOperation>>>,
    /// A few that were paid, for refunds.
    pub fares: Vec<protocol::Fare>,
    /// The riders who tap. The others are only paid.
    pub travelling: Vec<usize>,
    /// Whether a third of all fares go to the [`FAVOURITE`].
    pub favour_one_payee: bool,
    /// When the riders stop coming.
    pub last_tap: Moment,
}

#[derive(Clone)]
pub struct Errand {
    pub rider: usize,
    pub wish: Wish,
}

#[derive(Clone)]
pub enum Wish {
    Pay(Box<SignedTransfer>),
    Submit(Arc<SignedOperation>),
    Read(Address),
}

impl From<Transaction> for Wish {
    fn from(transaction: Transaction) -> Self {
        match transaction {
            Transaction::Transfer(signed) => Self::Pay(Box::new(signed)),
            Transaction::Operation(signed) => Self::Submit(signed),
        }
    }
}

impl fmt::Display for Errand {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match &self.wish {
            Wish::Pay(signed) => write!(f, "rider {}'s transfer {:?}", self.rider, signed.transfer.id()),
            Wish::Submit(it) => {
                write!(f, "rider {}'s {} {:?}", self.rider, it.operation.action.word(), it.operation.id())
            }
            Wish::Read(account) => write!(f, "rider {}'s read of {account:?}", self.rider),
        }
    }
}

impl Riders {
    pub fn new(cast: &Cast, mix: &Mix) -> Self {
        let (errands, under_way) = Default::default();
        let tokens = vec![ReadToken::default(); cast.accounts.len()];
        Self {
            travelling: (0..tokens.len()).collect(),
            tokens,
            errands,
            errands_begun: 0,
            under_way,
            first_settled: Vec::new(),
            signed_under: BTreeMap::new(),
            fares: Vec::new(),
            favour_one_payee: mix.government.wishes.iter().any(|wish| wish.name == "pass_one_account_round"),
            last_tap: Moment::NEVER,
        }
    }
}

impl World {
    pub fn keep_tapping(&mut self) {
        if self.now() <= self.riders.last_tap {
            let may_burst = self.riders.errands_begun < 2 * self.mix.largest_burst as u64 + 200;
            let burst =
                if may_burst && self.rng.u8(..16) == 0 { self.rng.usize(1..=self.mix.largest_burst) } else { 1 };
            // Some bursts fill one block, and some fill the pipeline.
            let spread = pick(&mut self.rng, &[0, 2, 8]) * self.mix.one_way.as_micros() as u64;
            for _ in 0..burst {
                self.agenda.after(Duration::from_micros(self.rng.u64(..=spread)), Self::tap);
            }
            let pause = self.rng.u64(..=2 * self.mix.between_taps.as_micros() as u64);
            self.agenda.after(Duration::from_micros(pause), Self::keep_tapping);
        }
    }

    pub fn tap(&mut self) {
        if self.mix.has_control && self.rng.u8(..6) == 0 {
            return self.change_control();
        }
        if self.mix.has_keys && self.rng.bool() {
            return self.tap_with_a_key();
        }
        if self.mix.has_operations && self.rng.u8(..3) > 0 {
            return self.tap_a_card();
        }
        let rider = pick(&mut self.rng, &self.riders.travelling);
        let (time, rng) = (self.riders_time(), &mut self.rng);
        let favours = self.riders.favour_one_payee && rng.u8(..3) == 0;
        let payee = if favours { FAVOURITE } else { rng.usize(..self.cast.accounts.len()) };
        let transfer = Transfer {
            network: self.cast.genesis.network,
            payer: self.cast.address(rider),
            payee: self.cast.address(payee),
            amount: Amount(if rng.u8(..40) == 0 { pick(rng, &[0, 9_000, u64::MAX]) } else { rng.u64(1..=400) }),
            nonce: rng.u128(..).to_le_bytes(),
            reference: Reference::default(),
            expiry: time + pick(rng, &LIFETIMES),
        };
        let is_order = self.mix.seed >= super::mix::FIRST_WITH_ORDERS && rng.bool();
        let transfer = if is_order {
            // There are so few that most are signed again, and that no bucket forgets one.
            let (payee, amount) = (self.cast.address(payee % 2), Amount(rng.u64(1..=3)));
            // One in eight is dated as a command of format 7 does when it cannot read the archive.
            let date = if transfer.nonce[0] < 32 { protocol::Second::default() } else { protocol::Second::OF_KEYS };
            let dated = protocol::once_since(date, transfer.nonce);
            Transfer { payee, amount, nonce: pick(rng, &[dated, protocol::once_only(transfer.nonce)]), ..transfer }
        } else {
            transfer
        };
        let mut signed = transfer.sign(&self.cast.accounts[rider].0);
        if rng.u8(..60) == 0 {
            signed.signature.0[0] ^= 1;
        }
        self.begin_errand(rider, Wish::Pay(Box::new(signed)));
    }

    /// Some riders go by a validator's clock, as a liar would, so that transfers run under wrong clocks too.
    pub fn riders_time(&mut self) -> Time {
        let skew = if self.rng.u8(..3) == 0 { self.machines[self.rng.usize(..self.machines.len())].skew } else { 0 };
        Time(self.time().0.saturating_add_signed(skew))
    }

    pub fn begin_errand(&mut self, rider: usize, wish: Wish) {
        self.riders.errands_begun += 1;
        self.riders.errands.insert(self.riders.errands_begun, Errand { rider, wish });
        self.attempt(self.riders.errands_begun);
    }

    fn attempt(&mut self, number: u64) {
        let errand = &self.riders.errands[&number];
        self.checks.observe(Seen::Asked(number, errand));
        let operation = match &errand.wish {
            Wish::Pay(signed) => Operation::Pay((**signed).clone()),
            Wish::Submit(signed) => Operation::Submit(signed.clone()),
            Wish::Read(account) => {
                Operation::Read(Subject::Account(*account), self.riders.tokens[errand.rider].clone())
            }
        };
        let (gate, patience) = (self.rng.usize(..self.gates.len()), span(&mut self.rng, ms(1000), ms(16_000)));
        let op = self.operate(gate, operation, patience);
        self.riders.under_way.insert((gate, op), number);
    }

    pub fn hear_answer(&mut self, gate: usize, op: OpId, done: Done) {
        let number = self.riders.under_way.remove(&(gate, op)).expect("an operation ends once");
        let errand = self.riders.errands[&number].clone();
        self.trace.answer(self.now(), Party::Gate(gate), &errand, &done);
        self.checks.observe(Seen::Answered(number, &errand, &done));
        self.service.hear(number, &done);
        let is_of_rush = self.rush.hear(number, &done, self.now());
        let token = &mut self.riders.tokens[errand.rider];
        observe(token, &done);
        match (heard(&done), errand.wish) {
            (_, Wish::Read(account)) if let Done::Read(Ok(read)) = &done => {
                token.merge(&read.token);
                token.forget_retired(self.gates[gate].session.governances_directory());
                self.read_the_other_half(number, errand.rider, account);
            }
            (Answer::Invalid, _) => {}
            (_, Wish::Pay(_)) if is_of_rush => {}
            (Answer::Settled(_, anchor), Wish::Pay(signed)) => {
                self.spring_disaster(anchor);
                self.follow_up(errand.rider, signed.transfer.payee, Transaction::Transfer(*signed));
            }
            (Answer::Operated(receipt), Wish::Submit(signed)) => {
                self.spring_disaster(&receipt.anchor);
                let payee = signed.operation.paying_legs().last().map_or(signed.operation.account, |leg| leg.payee);
                self.follow_up(errand.rider, payee, Transaction::Operation(signed.clone()));
                self.follow_operation(errand.rider, signed, receipt.settlements[0].0.outcome);
            }
            (_, wish) if self.is_lost(&wish) => {}
            _ => return self.agenda.after(ms(50), move |world| world.attempt(number)),
        }
        self.riders.errands.remove(&number);
    }

    /// The oldest errand that can still be answered.
    pub fn unanswered(&self) -> Option<&Errand> {
        self.riders.errands.values().find(|errand| !self.is_lost(&errand.wish))
    }

    /// U4: an operation waits for an upgrade only for as long as riders come.
    fn is_lost(&self, wish: &Wish) -> bool {
        match wish {
            Wish::Pay(signed) => self.is_out_of_time(signed.transfer.payer, signed.transfer.expiry),
            Wish::Submit(signed) => {
                let (account, is_late) = (signed.operation.account, self.now() > self.riders.last_tap);
                let lacks_upgrade = self.checks.truth.books.rules(self.home(account)) < rules_for(&signed.operation);
                is_late && lacks_upgrade || self.is_out_of_time(account, signed.operation.expiry)
            }
            Wish::Read(_) => false,
        }
    }

    /// M3: it is too early, or only the archive knows its fate. A block time that is wrong excuses nothing.
    fn is_out_of_time(&self, payer: Address, expiry: Time) -> bool {
        let (true_time, block_time) = (self.time(), self.checks.truth.time(self.home(payer)));
        Timing::of(expiry, true_time) == Timing::Early
            || Timing::of(expiry, true_time.min(block_time)) == Timing::PastGrace
    }

    pub fn home(&self, account: Address) -> ShardId {
        *self.checks.truth.books.owners(&account).last().expect("an account has an owner")
    }

    /// Reads that would miss the transfer if anything let them, and resends that would pay it twice.
    fn follow_up(&mut self, rider: usize, payee: Address, signed: Transaction) {
        if self.mix.has_keys && self.checks.truth.books.fate(&signed.id()).is_some_and(|it| it.outcome == "paid") {
            self.note_fare(&signed);
        }
        if self.riders.first_settled.len() < 8 {
            self.riders.first_settled.push((rider, signed.clone()));
        }
        match self.rng.u8(..12) {
            0 | 1 => self.begin_errand(rider, Wish::Read(payee)),
            2 => self.begin_errand(rider, Wish::Read(signed.account())),
            3 => self.begin_later(rider, Wish::Read(payee), ms(200)),
            4 => self.begin_later(rider, signed.into(), ms(4000)),
            _ => {}
        }
    }

    /// Q5: a read that would miss a transfer which the rider knows only from a balance, if a move could hide it.
    fn read_the_other_half(&mut self, number: u64, rider: usize, account: Address) {
        let books = &self.checks.truth.books;
        let has_moved = |account| books.owners(&account).len() > 1;
        let other = books.last_counterparty(account).filter(|&other| has_moved(account) || has_moved(other));
        if let Some(other) = other.filter(|_| self.now() <= self.riders.last_tap && !number.is_multiple_of(3)) {
            self.begin_errand(rider, Wish::Read(other));
        }
    }

    pub fn begin_later(&mut self, rider: usize, wish: Wish, at_most: Duration) {
        self.agenda.after(span(&mut self.rng, ms(1), at_most), move |world| {
            if world.now() <= world.riders.last_tap {
                world.begin_errand(rider, wish);
            }
        });
    }
}
