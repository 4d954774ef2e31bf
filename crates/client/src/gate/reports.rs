//! Rule 4: a fare that had no ride is reported, again and again, until it is proven unpaid or refunded.

use super::fare::{hold_of, paid_to};
use super::{Backlog, Charge, Gate, GateOptions, Ledger, Setback, Settled, is_past_grace};
use crate::now;
use futures_util::stream::{self, StreamExt};
use protocol::{AbsenceClaim, Address, Amount, AttestedPayment, Transaction};
use serde_json::Value;
use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// Each fare of a stalled shard takes seconds. It must not keep the others waiting.
const AT_ONCE: usize = 8;
/// A round ends soon, since a shard forgets a receipt a minute after the fare has expired.
const IN_A_ROUND: usize = 2 * AT_ONCE;
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

/// What a gate knows of a fare that had no ride.
#[derive(Clone, Debug)]
pub struct Report {
    pub fare: Transaction,
    /// How much of it had no ride, unless that is all of it.
    pub amount: Option<Amount>,
    /// The file of its receipt.
    pub receipt: Option<Value>,
    pub attested: Option<AttestedPayment>,
}

impl Report {
    /// The most that it asks `merchant` to pay back.
    pub fn claim(&self, merchant: Address) -> Amount {
        let paid = paid_to(merchant, &self.fare);
        self.amount.filter(|_| hold_of(&self.fare).is_none()).map_or(paid, |part| part.min(paid))
    }

    /// Asks the network whether the fare was paid, and adds the proof. It sends no fare that could still be paid.
    pub async fn look_up(&mut self, ledger: &impl Ledger) -> Charge {
        if now() <= self.fare.expiry() {
            return Charge::Unknown;
        }
        if let Some(verdict) = ledger.ask(&self.fare).await {
            let charge = verdict.charge_of(&self.fare);
            if !matches!(charge, Charge::Unknown | Charge::Refused) {
                self.receipt = verdict.receipt_file();
                return charge;
            }
        }
        if is_past_grace(&self.fare)
            && let Some(proof) = ledger.prove_paid(&self.fare).await
            && proof.claim == AbsenceClaim::of(&self.fare)
        {
            self.attested = Some(proof.into_inner());
            return Charge::Paid;
        }
        if is_past_grace(&self.fare) && ledger.is_absent(&self.fare).await {
            Charge::NeverExecuted
        } else {
            Charge::Unknown
        }
    }

    /// Only for the proofs in the gate's own folder, which it verified before it kept them.
    fn claims_payment(&self) -> bool {
        let is_paid = |it: &Value| it["outcome"] == "paid" && it["id"] == self.fare.id().to_string();
        self.receipt.as_ref().is_some_and(|it| is_paid(&it["summary"]))
            || self.attested.as_ref().is_some_and(|it| it.claim == AbsenceClaim::of(&self.fare))
    }
}

/// For each file that has been reported: when it is due again, and the pause that led to that.
#[derive(Default)]
pub(super) struct Retries(Mutex<HashMap<PathBuf, (Instant, Duration)>>);

impl Retries {
    /// Those that were never tried come first, and then those that have waited the longest.
    fn due_by(&self, time: Instant, mut files: Vec<PathBuf>) -> Vec<PathBuf> {
        let tried = self.lock();
        let due = |file: &PathBuf| tried.get(file).map(|&(due, _)| due);
        files.retain(|file| due(file) <= Some(time));
        files.sort_by_key(due);
        files
    }

    fn back_off(&self, file: &Path) {
        let mut tried = self.lock();
        let pause = tried.get(file).map_or(FIRST_PAUSE, |&(_, last)| LONGEST_PAUSE.min(2 * last));
        tried.insert(file.into(), (Instant::now() + pause, pause));
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<PathBuf, (Instant, Duration)>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl<L: Ledger> Gate<L> {
    /// Reports the fares that have expired without a ride, and tells `settled` of each that ends. Call it every second, beside
    /// the taps.
    pub async fn ask_after_unsettled(&self, mut settled: impl FnMut(&Transaction, Charge)) -> io::Result<()> {
        let tell = |file: &Path, ended: Result<(&Transaction, Settled), Setback>| match ended {
            Ok((fare, ended)) => settled(fare, ended.outcome),
            Err(why) => tracing::warn!("{} had no ride, and {why}", file.display()),
        };
        self.report_unused(Instant::now(), IN_A_ROUND, tell).await
    }

    /// The same, but it reports every such fare now, and tells `each` how that went.
    pub async fn give_back_all(
        &self,
        each: impl FnMut(&Path, Result<(&Transaction, Settled), Setback>),
    ) -> io::Result<()> {
        self.report_unused(Instant::now() + LONGEST_PAUSE, usize::MAX, each).await
    }

    pub fn backlog(&self) -> io::Result<Backlog> {
        self.folder.backlog()
    }

    async fn report_unused(
        &self,
        due: Instant,
        most: usize,
        mut each: impl FnMut(&Path, Result<(&Transaction, Settled), Setback>),
    ) -> io::Result<()> {
        let turn = self.turn.lock().await;
        let retired = self.folder.retire_expired();
        drop(turn);
        let files = self.retries.due_by(due, self.folder.unused()?).into_iter().take(most);
        let attempt = |file: PathBuf| async move {
            self.retries.back_off(&file);
            (self.report(&file).await, file)
        };
        let mut attempts = stream::iter(files).map(attempt).buffer_unordered(AT_ONCE);
        while let Some((ended, file)) = attempts.next().await {
            match ended {
                Ok((fare, settled)) => {
                    self.folder.forget_unused(&file)?;
                    self.retries.lock().remove(&file);
                    each(&file, Ok((&fare, settled)));
                }
                Err(why) => each(&file, Err(why)),
            }
        }
        retired
    }

    async fn report(&self, file: &Path) -> Result<(Transaction, Settled), Setback> {
        let mut report = self.folder.report_of(file).ok_or(Setback::Damaged)?;
        let GateOptions { network, merchant, .. } = self.options;
        // The proof is kept, since the shard may have forgotten the fare by the time that it can be refunded.
        if report.fare.network() == network && !report.claims_payment() {
            let charge = report.look_up(&self.ledger).await;
            report.receipt.iter().for_each(|it| self.folder.keep_receipt(report.fare.id(), it));
            report.attested.iter().for_each(|it| self.folder.keep_attested(it));
            if charge.costs_nothing() {
                return Ok((report.fare, charge.into()));
            }
        }
        let settled = match (&self.options.refunds, &self.options.till) {
            (Some(service), _) => service.report(&report).await,
            (None, till) => {
                let till = till.as_ref().expect("a gate has one or the other");
                till.reverse(&self.ledger, network, merchant, &report, report.claims_payment(), &mut ()).await
            }
        };
        Ok((report.fare, settled?))
    }
}
