//! The riders' cards. A card signs, not the gate, so transfers are signed ahead of their taps, and none of that counts as
//! the clients' work. A short run's are all signed before the clock starts; a long run signs the rest as it goes.

use super::book::Book;
use super::clock::{Clock, calendar};
use super::lock;
use super::progress::Step;
use crate::workload::{Account, Signing, Workload};
use protocol::{Address, NetworkId, Signature, SignedOperation, SignedTransfer, Time, Transaction};
use rayon::prelude::*;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// Rows of the trace are signed, and forgotten, so many at a time.
const BATCH: usize = 512;
/// About the most signatures that are kept: a little more than rush hour's minute. That is 450 MB, or 2 GB of operations.
pub const KEPT: usize = 4_000_000;
/// A batch makes way for another this long after its last tap, when nearly all of it has been answered.
const KEPT_FOR_US: u64 = 5_000_000;
/// How soon a signer notices that the load has been stopped.
const LOOK_UP_EVERY_US: u64 = 100_000;

#[derive(Clone)]
enum Signed {
    /// The rest follows from its row. A look into the book for the payer would miss every cache.
    Transfer(Address, Signature),
    Operation(Arc<SignedOperation>),
}

/// In order of row.
type Batch = Box<[(u32, Signed)]>;

pub struct Cards<'a> {
    pub book: &'a Book,
    workload: &'a Workload,
    /// This machine's, in order.
    rows: &'a [u32],
    network: NetworkId,
    /// Keeps this run's transfers apart from any other's.
    salt: u64,
    /// When the load is expected to begin. A transfer expires the usual time after its tap, counted from here.
    pub planned_start: Time,
    /// Each is empty unless it is among the `window` that are kept.
    batches: Vec<Mutex<Batch>>,
    window: usize,
    next_batch: AtomicUsize,
}

impl<'a> Cards<'a> {
    /// Signs about the first `kept` pays among `rows`, for a load that begins at `start` or else as soon as they are signed.
    pub fn sign(
        book: &'a Book,
        workload: &'a Workload,
        rows: &'a [u32],
        network: NetworkId,
        start: Option<Time>,
        kept: usize,
    ) -> Self {
        let count = workload.rows.len().div_ceil(BATCH);
        let window = (count * kept).div_ceil(rows.len().max(1)).min(count);
        let (batches, next_batch) = ((0..count).map(|_| Mutex::default()).collect(), window.into());
        let (salt, planned_start) = (fastrand::u64(..), Time(0));
        let mut cards = Self { book, workload, rows, network, salt, planned_start, batches, window, next_batch };
        cards.planned_start = start.unwrap_or_else(|| {
            let signing = cards.time_to_sign(&rows[..kept.min(rows.len())]);
            calendar() + signing
        });

        let step = Step::counted("signing the transfers", window as u64);
        (0..window).into_par_iter().for_each(|batch| {
            cards.sign_batch(batch);
            step.advance(1);
        });
        cards
    }

    /// Estimated by signing one row in 32.
    fn time_to_sign(&self, rows: &[u32]) -> Duration {
        let began = Instant::now();
        rows.par_iter().step_by(32).for_each(|&row| _ = std::hint::black_box(self.sign_row(row)));
        began.elapsed() * 32
    }

    /// Signs a later batch for each that is done with, until there is none or the load is `stopped`. Threads may share it.
    pub fn keep_ahead(&self, clock: Clock, stopped: &AtomicBool) {
        loop {
            let batch = self.next_batch.fetch_add(1, Ordering::Relaxed);
            if batch >= self.batches.len() {
                return;
            }
            let oldest = batch - self.window;
            let due_us = self.workload.rows[(oldest + 1) * BATCH - 1].at_us + KEPT_FOR_US;
            while clock.now_us() < due_us {
                if stopped.load(Ordering::Relaxed) {
                    return;
                }
                clock.sleep_until(due_us.min(clock.now_us() + LOOK_UP_EVERY_US));
            }
            *lock(&self.batches[oldest]) = Box::default();
            self.sign_batch(batch);
        }
    }

    /// What the pay or resend of this row sends. One that is not kept is signed again, which gives the same bytes.
    pub fn signed(&self, row: u32) -> Transaction {
        let original = self.workload.rows[row as usize].original;
        match self.kept(original).unwrap_or_else(|| self.sign_row(original)) {
            Signed::Transfer(payer, signature) => {
                SignedTransfer { transfer: self.signing().transfer(original, payer), signature }.into()
            }
            Signed::Operation(signed) => Transaction::Operation(signed),
        }
    }

    fn kept(&self, row: u32) -> Option<Signed> {
        let batch = lock(&self.batches[row as usize / BATCH]);
        batch.binary_search_by_key(&row, |&(row, _)| row).ok().map(|found| batch[found].1.clone())
    }

    fn sign_batch(&self, batch: usize) {
        let [from, to] = [batch, batch + 1].map(|edge| self.rows.partition_point(|&row| (row as usize) < edge * BATCH));
        let pays = self.rows[from..to].iter().filter(|&&row| self.workload.rows[row as usize].op.signs());
        let signed = pays.map(|&row| (row, self.sign_row(row))).collect();
        *lock(&self.batches[batch]) = signed;
    }

    fn sign_row(&self, number: u32) -> Signed {
        let row = &self.workload.rows[number as usize];
        if row.op.is_operation() {
            return Signed::Operation(Arc::new(self.signing().operation(number)));
        }
        let key = row.from.key();
        let payer = Address(key.public());
        Signed::Transfer(payer, self.signing().transfer(number, payer).sign(&key).signature)
    }

    fn signing(&self) -> Signing<'_, impl Fn(Account) -> Address> {
        let Self { workload, network, salt, planned_start: start, book, .. } = *self;
        Signing { workload, network, salt, start, address: |account| book.address(account) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::{Op, Population, Traffic};

    #[test]
    fn a_long_run_keeps_few_signatures_and_a_forgotten_pay_is_resent_with_the_same_bytes() {
        let population = Population { shards: 1, wallets: 100_000, merchants: 10, cards: false };
        let workload = Traffic { pays_per_s: 5_000.0, seconds: 1.0, seed: 1 }.generate(population).unwrap();
        let pays: Vec<u32> = workload.rows.iter().filter(|row| row.op == Op::Pay).map(|row| row.original).collect();
        let book = Book::derive(population, workload.rows.iter(), 1);
        let cards = Cards::sign(&book, &workload, &pays, NetworkId([1; 16]), None, 900);
        let kept = || -> Vec<u32> { pays.iter().copied().filter(|&row| cards.kept(row).is_some()).collect() };
        let (before, first) = (kept(), cards.signed(0));

        cards.keep_ahead(Clock::starting_at(calendar()), &AtomicBool::new(false));

        let after = kept();
        assert!(pays.starts_with(&before) && pays.ends_with(&after));
        assert!([before, after].iter().all(|kept| (BATCH..=2 * BATCH).contains(&kept.len())));
        assert_eq!((cards.signed(0), first.account()), (first, book.address(workload.rows[0].from)));
    }
}
