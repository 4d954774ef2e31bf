//! The riders' cards. A card signs, not the gate, so keys are derived and transfers signed before the clock starts,
//! and none of that counts as the clients' work.

use super::clock::calendar;
use super::progress::Step;
use crate::workload::{Account, Op, Workload};
use protocol::{Address, DEFAULT_LIFETIME, NetworkId, PublicKey, Signature, SignedTransfer, Time, Transfer};
use rayon::prelude::*;
use std::time::{Duration, Instant};

/// How many untouched accounts the closing audit looks at.
const SAMPLE: usize = 10_000;
/// Of work for one core between updates of the progress bar.
const CHUNK: usize = 1024;

/// The addresses of every account that the workload names, and of a sample of the rest.
pub struct Book<'a> {
    workload: &'a Workload,
    /// By the population's index; zeros for the accounts left out.
    keys: Vec<[u8; 32]>,
}

impl<'a> Book<'a> {
    pub fn derive(workload: &'a Workload, seed: u64) -> Self {
        let population = workload.population;
        let mut wanted = vec![false; population.size()];
        for account in workload.rows.iter().flat_map(|row| [row.from, row.to]) {
            wanted[population.index(account)] = true;
        }
        let mut rng = fastrand::Rng::with_seed(!seed);
        for _ in 0..SAMPLE.min(population.size()) {
            wanted[rng.usize(..population.size())] = true;
        }

        let step = Step::counted("deriving the clients' keys", population.size() as u64);
        let mut keys = vec![[0; 32]; population.size()];
        keys.par_chunks_mut(CHUNK).enumerate().for_each(|(chunk, keys)| {
            for (index, slot) in (chunk * CHUNK..).zip(keys.iter_mut()).filter(|&(index, _)| wanted[index]) {
                *slot = population.account(index).key().public().0;
            }
            step.advance(keys.len() as u64);
        });
        Self { workload, keys }
    }

    pub fn address(&self, account: Account) -> Address {
        Address(PublicKey(self.keys[self.workload.population.index(account)]))
    }

    pub fn addresses(&self) -> impl ParallelIterator<Item = Address> {
        self.keys.par_iter().filter(|&key| *key != [0; 32]).map(|&key| Address(PublicKey(key)))
    }
}

/// Only the signatures and their keys are kept: the rest of a transfer follows from its row.
pub struct Cards<'a> {
    pub book: &'a Book<'a>,
    network: NetworkId,
    /// Keeps this run's transfers apart from any other's.
    salt: u64,
    /// When the load is expected to begin. A transfer expires the usual time after its tap, counted from here.
    pub planned_start: Time,
    /// By row.
    signatures: Vec<[u8; 64]>,
    /// By row too. A look into the book, of a gigabyte at rush hour, would miss every cache.
    payers: Vec<[u8; 32]>,
}

impl<'a> Cards<'a> {
    /// Signs the pays among `rows`, for a load that begins at `start` or else as soon as they are signed.
    pub fn sign(book: &'a Book<'a>, rows: &[u32], network: NetworkId, start: Option<Time>) -> Self {
        let all = &book.workload.rows;
        let mut wanted = vec![false; all.len()];
        for &row in rows.iter().filter(|&&row| all[row as usize].op == Op::Pay) {
            wanted[row as usize] = true;
        }
        let payers = all.par_iter().map(|row| book.address(row.from).0.0).collect();
        let mut cards =
            Self { book, network, payers, salt: fastrand::u64(..), planned_start: Time(0), signatures: Vec::new() };
        cards.planned_start = start.unwrap_or_else(|| {
            let signing = cards.time_to_sign(rows);
            calendar() + signing
        });

        let step = Step::counted("signing the transfers", all.len() as u64);
        let mut signatures = vec![[0; 64]; all.len()];
        signatures.par_chunks_mut(CHUNK).enumerate().for_each(|(chunk, signatures)| {
            for (row, slot) in (chunk * CHUNK..).zip(signatures.iter_mut()).filter(|&(row, _)| wanted[row]) {
                *slot = cards.signature(row as u32).0;
            }
            step.advance(signatures.len() as u64);
        });
        Self { signatures, ..cards }
    }

    /// Estimated by signing one row in 32.
    fn time_to_sign(&self, rows: &[u32]) -> Duration {
        let began = Instant::now();
        rows.par_iter().step_by(32).for_each(|&row| _ = std::hint::black_box(self.signature(row)));
        began.elapsed() * 32
    }

    /// What the pay or resend of this row sends.
    pub fn signed(&self, row: u32) -> SignedTransfer {
        let original = self.book.workload.rows[row as usize].original;
        SignedTransfer { transfer: self.transfer(original), signature: Signature(self.signatures[original as usize]) }
    }

    fn signature(&self, row: u32) -> Signature {
        self.transfer(row).sign(&self.book.workload.rows[row as usize].from.key()).signature
    }

    fn transfer(&self, number: u32) -> Transfer {
        let row = &self.book.workload.rows[number as usize];
        Transfer {
            network: self.network,
            payer: Address(PublicKey(self.payers[number as usize])),
            payee: self.book.address(row.to),
            amount: row.amount,
            nonce: (u128::from(self.salt) << 64 | u128::from(number)).to_le_bytes(),
            reference: Default::default(),
            expiry: self.planned_start + Duration::from_micros(row.at_us) + DEFAULT_LIFETIME,
        }
    }
}
