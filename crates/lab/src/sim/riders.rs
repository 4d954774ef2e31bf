//! The load. Each rider has an account and a read token, taps at any gate, and asks again until it has an answer.

use super::cast::Cast;
use super::checks::Seen;
use super::mix::{Mix, ms, pick, span};
use super::network::Party;
use super::world::World;
use client::{Done, OpId, Operation, Payment, ReadToken, Subject};
use protocol::{Address, Amount, Moment, Reference, SignedTransfer, Time, Timing, Transfer};
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

/// The account that operators pass round.
pub const FAVOURITE: usize = 1;

pub struct Riders {
    pub tokens: Vec<ReadToken>,
    /// Those that have no answer yet, by number.
    pub errands: BTreeMap<u64, Errand>,
    pub errands_begun: u64,
    under_way: BTreeMap<(usize, OpId), u64>,
    /// The first few transfers that got a receipt, each with its rider.
    pub first_settled: Vec<(usize, Box<SignedTransfer>)>,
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
    Read(Address),
}

impl fmt::Display for Errand {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match &self.wish {
            Wish::Pay(signed) => write!(f, "rider {}'s transfer {:?}", self.rider, signed.transfer.id()),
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
        let rider = pick(&mut self.rng, &self.riders.travelling);
        // Some riders go by a validator's clock, as a liar would, so that transfers run under wrong clocks too.
        let skew = if self.rng.u8(..3) == 0 { self.machines[self.rng.usize(..self.machines.len())].skew } else { 0 };
        let (time, rng) = (Time(self.time().0.saturating_add_signed(skew)), &mut self.rng);
        let favours = self.riders.favour_one_payee && rng.u8(..3) == 0;
        let payee = if favours { FAVOURITE } else { rng.usize(..self.cast.accounts.len()) };
        let transfer = Transfer {
            network: self.cast.genesis.network,
            payer: self.cast.address(rider),
            payee: self.cast.address(payee),
            amount: Amount(if rng.u8(..40) == 0 { pick(rng, &[0, 9_000, u64::MAX]) } else { rng.u64(1..=400) }),
            nonce: rng.u128(..).to_le_bytes(),
            reference: Reference::default(),
            expiry: time + pick(rng, &[ms(0), ms(400), ms(30_000), ms(30_000), ms(30_000), ms(110_000), ms(110_000)]),
        };
        let mut signed = transfer.sign(&self.cast.accounts[rider].0);
        if rng.u8(..60) == 0 {
            signed.signature.0[0] ^= 1;
        }
        self.begin_errand(rider, Wish::Pay(Box::new(signed)));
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
        match (done, errand.wish) {
            (Done::Read(Ok(read)), Wish::Read(account)) => {
                token.merge(&read.token);
                token.forget_retired(self.gates[gate].session.governances_directory());
                self.read_the_other_half(number, errand.rider, account);
            }
            (Done::Pay(Payment::Invalid(_)), _) => {}
            (Done::Pay(payment), _) if is_of_rush => {
                payment.receipt().into_iter().for_each(|it| token.observe_receipt(it))
            }
            (Done::Pay(payment), Wish::Pay(signed)) if payment.receipt().is_some() => {
                payment.receipt().inspect(|receipt| token.observe_receipt(receipt));
                payment.receipt().inspect(|receipt| self.spring_disaster(receipt));
                self.follow_up(errand.rider, signed);
            }
            (_, Wish::Pay(signed)) if self.is_out_of_time(&signed.transfer) => {}
            _ => return self.agenda.after(ms(50), move |world| world.attempt(number)),
        }
        self.riders.errands.remove(&number);
    }

    /// The oldest errand that can still be answered.
    pub fn unanswered(&self) -> Option<&Errand> {
        let is_lost =
            |errand: &Errand| matches!(&errand.wish, Wish::Pay(signed) if self.is_out_of_time(&signed.transfer));
        self.riders.errands.values().find(|errand| !is_lost(errand))
    }

    /// M3: it is too early, or only the archive knows its fate. A block time that is wrong excuses nothing.
    fn is_out_of_time(&self, transfer: &Transfer) -> bool {
        let shard = *self.checks.truth.books.owners(&transfer.payer).last().expect("an account has an owner");
        let (true_time, block_time) = (self.time(), self.checks.truth.time(shard));
        transfer.timing(true_time) == Timing::Early || transfer.timing(true_time.min(block_time)) == Timing::PastGrace
    }

    /// Reads that would miss the transfer if anything let them, and resends that would pay it twice.
    fn follow_up(&mut self, rider: usize, signed: Box<SignedTransfer>) {
        if self.riders.first_settled.len() < 8 {
            self.riders.first_settled.push((rider, signed.clone()));
        }
        match self.rng.u8(..12) {
            0 | 1 => self.begin_errand(rider, Wish::Read(signed.transfer.payee)),
            2 => self.begin_errand(rider, Wish::Read(signed.transfer.payer)),
            3 => self.begin_later(rider, Wish::Read(signed.transfer.payee), ms(200)),
            4 => self.begin_later(rider, Wish::Pay(signed), ms(4000)),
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

    fn begin_later(&mut self, rider: usize, wish: Wish, at_most: Duration) {
        self.agenda.after(span(&mut self.rng, ms(1), at_most), move |world| {
            if world.now() <= world.riders.last_tap {
                world.begin_errand(rider, wish);
            }
        });
    }
}
