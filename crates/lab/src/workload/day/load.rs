//! A day's `trace.csv`: two rush hours, trains that empty at once, events, payouts, top-ups, resends and polls.

use crate::workload::traffic::{FARES, READ_AFTER_US, READS_PER_PAY, Zipf};
use crate::workload::{Account, Op, Population};
use fastrand::Rng;
use std::collections::BTreeMap;
use std::io::{self, Write};

const SECOND_US: u64 = 1_000_000;
/// The load between the rush hours, as a share of what they add.
const LULL: f64 = 0.45;
/// So many of the wallets make so many of the rides.
const REGULARS: (f64, f64) = (0.1, 0.5);
const TOP_UPS_PER_FARE: f64 = 0.03;
const RESENDS_PER_FARE: f64 = 0.01;
/// The busiest merchants watch their takings, once a second.
const WATCHERS: u32 = 10;
/// The most that one account pays out in a second. It is within `payer_rate`, so that all can be paid.
const MAX_PAYOUTS: f64 = 2_000.0;

const LOST_CARDS_PER_FARE: f64 = 0.005;

/// Something that lasts a few seconds.
struct Spell {
    until: u32,
    merchant: Account,
    /// Of the riders' fares.
    share: f64,
}

struct Trace {
    population: Population,
    rng: Rng,
    merchants: Zipf,
    /// By time, and then in the order in which they were drawn.
    coming: BTreeMap<(u64, u64), (Op, Account, Account, u64)>,
    drawn: u64,
}

pub fn write(file: &mut impl Write, population: Population, peak: f64, seconds: u32, mut rng: Rng) -> io::Result<()> {
    let shape = shape(seconds, &mut rng);
    let merchants = Zipf::new(population.merchants);
    let mut trace = Trace { population, rng, merchants, coming: BTreeMap::new(), drawn: 0 };
    let (mut event, mut payout) = (None, None);
    writeln!(file, "at_us,op,from,to,amount")?;
    for (second, share) in (0..).zip(shape) {
        let (start_us, rate) = (u64::from(second) * SECOND_US, peak * share);
        trace.renew(&mut event, second, 0.3..0.8);
        trace.renew(&mut payout, second, 0.05..0.2);
        trace.arrivals(start_us, rate, |trace, at_us| trace.ride(at_us, event.as_ref()));
        trace.arrivals(start_us, rate * TOP_UPS_PER_FARE, Trace::top_up);
        if let Some(Spell { merchant, share, .. }) = payout {
            trace.arrivals(start_us, MAX_PAYOUTS.min(peak * share), |trace, at_us| {
                let (wallet, amount) = (trace.rider(), trace.rng.u64(FARES));
                trace.add(at_us, Op::Pay, merchant, wallet, amount);
            });
        }
        for watcher in (0..WATCHERS.min(population.merchants)).map(Account::merchant) {
            let at_us = start_us + trace.rng.u64(..SECOND_US);
            trace.add(at_us, Op::Read, watcher, watcher, 0);
        }
        let later = trace.coming.split_off(&(start_us + SECOND_US, 0));
        for ((at_us, _), (op, from, to, amount)) in std::mem::replace(&mut trace.coming, later) {
            writeln!(file, "{at_us},{},{from},{to},{amount}", op.word())?;
        }
    }
    Ok(())
}

/// Each second's share of the peak.
fn shape(seconds: u32, rng: &mut Rng) -> Vec<f64> {
    let rushes = [0.15, 0.6].map(|earliest| (earliest + 0.2 * rng.f64(), 0.08 + 0.08 * rng.f64()));
    let at = |second| {
        let time = f64::from(second) / f64::from(seconds);
        let rush = rushes.iter().map(|(middle, width)| (-((time - middle) / width).powi(2)).exp()).fold(0.0, f64::max);
        let train = if rng.u8(..8) == 0 { 1.25 } else { 1.0 };
        (LULL + rush) * train * (0.9 + 0.2 * rng.f64())
    };
    let shape: Vec<f64> = (0..seconds).map(at).collect();
    let busiest = shape.iter().copied().fold(0.0, f64::max);
    shape.into_iter().map(|load| load / busiest).collect()
}

impl Trace {
    fn add(&mut self, at_us: u64, op: Op, from: Account, to: Account, amount: u64) {
        self.drawn += 1;
        self.coming.insert((at_us, self.drawn), (op, from, to, amount));
    }

    /// Poisson, for one second.
    fn arrivals(&mut self, start_us: u64, per_s: f64, mut arrive: impl FnMut(&mut Self, u64)) {
        let mut time = 0.0;
        loop {
            time -= (1.0 - self.rng.f64()).ln() / per_s;
            if time >= 1.0 {
                return;
            }
            arrive(self, start_us + (time * 1e6) as u64);
        }
    }

    /// Ends a spell that is over, and begins one about every 12 s.
    fn renew(&mut self, spell: &mut Option<Spell>, second: u32, shares: std::ops::Range<f64>) {
        spell.take_if(|spell| spell.until <= second);
        if spell.is_none() && self.rng.u8(..12) == 0 {
            let share = shares.start + (shares.end - shares.start) * self.rng.f64();
            *spell = Some(Spell { until: second + self.rng.u32(2..=6), merchant: self.any_merchant(), share });
        }
    }

    fn any_merchant(&mut self) -> Account {
        Account::merchant(self.rng.u32(..self.population.merchants))
    }

    fn rider(&mut self) -> Account {
        let among = if self.rng.f64() < REGULARS.1 { REGULARS.0 } else { 1.0 };
        Account::wallet(self.rng.u32(..(f64::from(self.population.wallets) * among).ceil() as u32))
    }

    fn ride(&mut self, at_us: u64, event: Option<&Spell>) {
        let (from, amount) = (self.rider(), self.rng.u64(FARES));
        let at_event = event.filter(|event| self.rng.f64() < event.share).map(|event| event.merchant);
        let to = at_event.unwrap_or_else(|| Account::merchant(self.merchants.draw(&mut self.rng)));
        if self.population.cards {
            self.pay_by_card(at_us, from, to, amount);
        } else {
            self.add(at_us, Op::Pay, from, to, amount);
        }
        // A gate that has lost its answer, or has not had it yet.
        if self.rng.f64() < RESENDS_PER_FARE {
            let again_us = at_us + self.rng.u64(10_000..2 * SECOND_US);
            self.add(again_us, Op::Resend, from, to, amount);
        }
        if self.rng.f64() < READS_PER_PAY {
            self.add(at_us + READ_AFTER_US, Op::Read, from, from, 0);
        }
    }

    /// One rider in five still pays by a transfer.
    fn pay_by_card(&mut self, at_us: u64, from: Account, to: Account, amount: u64) {
        match self.rng.u8(..10) {
            0..2 => self.add(at_us, Op::Pay, from, to, amount),
            2..6 => self.add(at_us, Op::Debit, from, to, amount),
            6 => self.add(at_us, Op::Split, from, to, amount),
            _ => {
                let exit_us = at_us + self.rng.u64(SECOND_US / 2..5 * SECOND_US);
                self.add(at_us, Op::Hold, from, to, *FARES.end());
                // Now and then, two of the back office's machines capture at once.
                for _ in 0..if self.rng.u8(..50) == 0 { 2 } else { 1 } {
                    self.add(exit_us, Op::Capture, from, to, amount);
                }
            }
        }
        if self.rng.f64() < LOST_CARDS_PER_FARE {
            // The finder taps it as it is closed, and afterwards. Then its owner taps the new one.
            for (after_ms, op) in
                [(500, Op::Close), (500, Op::Debit), (900, Op::Debit), (1000, Op::Issue), (2000, Op::Debit)]
            {
                self.add(at_us + after_ms * 1000, op, from, to, amount);
            }
        }
    }

    /// A kiosk pays a wallet, which polls for the money.
    fn top_up(&mut self, at_us: u64) {
        let (kiosk, wallet, amount) = (self.any_merchant(), self.rider(), 500 * self.rng.u64(2..=10));
        self.add(at_us, Op::Pay, kiosk, wallet, amount);
        for poll in 1..=self.rng.u64(1..=3) {
            self.add(at_us + poll * 250_000, Op::Read, wallet, wallet, 0);
        }
    }
}
