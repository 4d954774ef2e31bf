//! The built-in traffic: riders tap at random, and a few merchants take most of the fares.

use super::{Account, Op, Population, Row, Workload};
use anyhow::{Result, ensure};
use fastrand::Rng;
use protocol::Amount;
use std::collections::VecDeque;
use std::ops::RangeInclusive;

pub const READS_PER_PAY: f64 = 0.02;
pub const FARES: RangeInclusive<u64> = 100..=400;
/// A rider who looks at a balance has just paid: this long ago, so that the receipt is usually in the read token
/// while the credit is still on its way (Q2).
pub const READ_AFTER_US: u64 = 100_000;

#[derive(Clone, Copy, Debug)]
pub struct Traffic {
    pub pays_per_s: f64,
    pub seconds: f64,
    pub seed: u64,
}

impl Traffic {
    /// Poisson arrivals, from wallets chosen evenly to merchants chosen by Zipf's law with s = 1. Half of the reads are
    /// of the rider's own balance, and half of the merchant's.
    pub fn generate(&self, population: Population) -> Result<Workload> {
        population.check_traffic(self.pays_per_s, self.seconds)?;
        let expected = self.pays_per_s * self.seconds * (1.0 + READS_PER_PAY);

        let span_us = (self.seconds * 1e6) as u64;
        let merchants = Zipf::new(population.merchants);
        let mut rng = Rng::with_seed(self.seed);
        let mut rows: Vec<Row> = Vec::with_capacity((expected * 1.01) as usize);
        let mut reads: VecDeque<Row> = VecDeque::new();
        let op = if population.cards { Op::Debit } else { Op::Pay };
        let mut clock_us = 0.0;
        loop {
            clock_us -= (1.0 - rng.f64()).ln() * 1e6 / self.pays_per_s;
            let at_us = (clock_us as u64).min(span_us);
            while let Some(&read) = reads.front().filter(|read| read.at_us < at_us) {
                rows.push(Row { original: rows.len() as u32, ..read });
                reads.pop_front();
            }
            if at_us == span_us {
                return Ok(Workload { population, rows, makers: Default::default(), faults: Vec::new(), span_us });
            }
            let from = Account::wallet(rng.u32(..population.wallets));
            let to = Account::merchant(merchants.draw(&mut rng));
            let pay = Row { at_us, op, from, to, amount: Amount(rng.u64(FARES)), original: rows.len() as u32 };
            rows.push(pay);
            if rng.f64() < READS_PER_PAY {
                let to = if rng.bool() { from } else { to };
                reads.push_back(Row { at_us: at_us + READ_AFTER_US, op: Op::Read, to, amount: Amount::ZERO, ..pay });
            }
        }
    }
}

impl Workload {
    /// Makes its fares orders, and some of them the repeats and refunds of earlier ones. Half of those race their order.
    pub(super) fn add_keys(&mut self, rng: &mut Rng) {
        let (mut orders, mut revisited) = (Vec::<Row>::new(), Vec::new());
        for row in self.rows.iter_mut().filter(|row| row.op.signs()) {
            if orders.is_empty() || rng.u8(..4) > 0 {
                row.op = Op::Order;
                orders.push(*row);
                continue;
            }
            if revisited.is_empty() || rng.bool() {
                revisited.push(orders[orders.len() - 1]);
            }
            let order = revisited[if rng.bool() { revisited.len() - 1 } else { rng.usize(..revisited.len()) }];
            let price = order.amount.0;
            let (op, amount) = match rng.u8(..8) {
                0..3 => (Op::Reorder, price),
                3 => (Op::Reorder, price + 1),
                4 => (Op::Refund, price + 1),
                _ => (Op::Refund, price / rng.u64(1..=4)),
            };
            *row = Row { op, amount: Amount(amount), from: order.from, to: order.to, ..*row };
            self.makers.insert(row.original, order.original);
        }
    }
}

impl Population {
    /// Whether these accounts can make so many fares a second, for so long.
    pub(super) fn check_traffic(&self, per_s: f64, seconds: f64) -> Result<()> {
        self.validate()?;
        ensure!(self.wallets > 0 && self.merchants > 0, "fares need at least one wallet and one merchant");
        ensure!(per_s > 0.0 && seconds > 0.0, "--rate and --seconds must be above zero");
        let rows = per_s * seconds * (1.0 + READS_PER_PAY);
        ensure!(rows < 4e9, "--rate times --seconds is more than the 4,000,000,000 rows that a run can have");
        Ok(())
    }
}

/// The running sums of 1, 1/2, 1/3…
pub struct Zipf(Vec<f64>);

impl Zipf {
    pub fn new(count: u32) -> Self {
        let sums = (1..=count).scan(0.0, |sum, rank| {
            *sum += 1.0 / f64::from(rank);
            Some(*sum)
        });
        Self(sums.collect())
    }

    pub fn draw(&self, rng: &mut Rng) -> u32 {
        let last = self.0.len() - 1;
        let point = rng.f64() * self.0[last];
        self.0.partition_point(|&sum| sum <= point).min(last) as u32
    }
}
