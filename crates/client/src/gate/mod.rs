//! One ride, one charge: the rules of `docs/gateway.md` for a fare gate, which the comments cite by number.

mod folder;

pub use folder::save_whole;

use crate::{Client, Payment, SavedReceipt};
use folder::Folder;
use protocol::{
    Address, Amount, DEFAULT_LIFETIME, GRACE, NetworkId, Outcome, Receipt, Reference, SignedTransfer, Time, Transfer,
    Verified, Zip215,
};
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};
use std::{fmt, io};
use tokio::sync::Mutex;

/// How long a [`Client`] keeps a rider waiting.
const PATIENCE: Duration = Duration::from_secs(1);

/// A fare gate's memory. A restart needs no code of its own. Its calls wait for the disk on the caller's thread.
pub struct Gate<L> {
    pub ledger: L,
    options: GateOptions,
    folder: Folder,
    /// Whoever changes the folder holds it: a tap from start to end, and a late answer for a moment.
    turn: Mutex<()>,
    rounds: AtomicUsize,
}

pub struct GateOptions {
    pub network: NetworkId,
    pub merchant: Address,
    pub reference: Reference,
    /// Rule 5: how many fares in 24 hours get their ride without a receipt. Beyond that, their cards are barred.
    pub honours_a_day: usize,
}

impl GateOptions {
    pub fn new(network: NetworkId, merchant: Address) -> Self {
        Self { network, merchant, reference: Reference::default(), honours_a_day: 1000 }
    }
}

/// How a gate reaches the network: a [`Client`], or a gateway as in `examples/gate.rs`.
pub trait Ledger {
    /// Sends the fare, or looks it up if it [`is_past_grace`]. None leaves it unsettled.
    fn ask(&self, fare: &SignedTransfer) -> impl Future<Output = Option<Verdict>>;

    /// G1: a rider is not charged by a gate that could believe no receipt.
    fn can_verify(&self) -> impl Future<Output = bool>;
}

/// Rule 4: what settles a fare.
pub enum Verdict {
    Receipt(Box<(Verified<Receipt>, SavedReceipt)>),
    /// Only from somebody whom the operator trusts for that. If it is a lie, the rider pays twice.
    NeverExecuted,
}

/// What became of a tap, or of a fare. Only for the first two is a ride given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Charge {
    /// Also for a ride that was owed from earlier.
    Paid,
    /// Nobody can tell whether it was paid, and the operator bears that risk.
    Honoured,
    Declined,
    Expired,
    NeverExecuted,
    Invalid,
    /// The rider should tap again.
    Unknown,
    /// The card's earlier fare is damaged, or is in doubt and cannot be honoured.
    Barred,
}

impl fmt::Display for Charge {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::Paid => "paid",
            Self::Honoured => "honoured",
            Self::Declined => "declined",
            Self::Expired => "expired",
            Self::NeverExecuted => "never executed",
            Self::Invalid => "invalid",
            Self::Unknown => "unknown, tap again",
            Self::Barred => "barred until an earlier fare is settled, see staff",
        })
    }
}

impl<L: Ledger> Gate<L> {
    /// It fails if another gate has the folder.
    pub fn open(folder: &Path, ledger: L, options: GateOptions) -> io::Result<Self> {
        Ok(Self { ledger, options, folder: Folder::open(folder)?, turn: Mutex::default(), rounds: 0.into() })
    }

    /// Charges the card at most once for this ride. `sign` has the card sign, and `open` opens the barrier. If that
    /// fails, the ride stays owed.
    pub async fn tap(
        &self,
        card: Address,
        price: Amount,
        sign: impl FnOnce(Transfer) -> io::Result<SignedTransfer>,
        open: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<Charge> {
        let _turn = self.turn.lock().await;
        let is_owed = self.folder.owed_ride(card, price)?.is_some();
        let charge = if is_owed { Charge::Paid } else { self.charge(card, price, sign).await? };
        if let Some(ride) = self.folder.owed_ride(card, price)? {
            // Rule 2: in this order, a kill may give a ride away, and never charges twice.
            open()?;
            folder::remove(&ride)?;
        }
        Ok(charge)
    }

    /// Asks after the unsettled fares, and tells `settled` of each that it settles. Call it every second, beside the taps.
    /// Those past their grace take turns, since the others must be asked after while their shards still remember them.
    pub async fn ask_after_unsettled(&self, mut settled: impl FnMut(&Transfer, Charge)) -> io::Result<()> {
        let (old, young): (Vec<_>, Vec<_>) = self.folder.unsettled()?.into_iter().partition(is_past_grace);
        let fares = young.iter().chain(old.get(self.rounds.fetch_add(1, Relaxed) % old.len().max(1)));
        // Of a damaged fare, "never executed" would be the answer to another question.
        for fare in fares.filter(|fare| self.is_valid(fare)) {
            let Some(verdict) = self.ledger.ask(fare).await else { continue };
            let turn = self.turn.lock().await;
            let charge = self.record(fare, verdict)?;
            drop(turn);
            charge.into_iter().for_each(|charge| settled(&fare.transfer, charge));
        }
        Ok(())
    }

    async fn charge(
        &self,
        payer: Address,
        amount: Amount,
        sign: impl FnOnce(Transfer) -> io::Result<SignedTransfer>,
    ) -> io::Result<Charge> {
        // Rule 3: nothing new is signed until the card's earlier fare is settled.
        if self.folder.file_of(payer).try_exists()? {
            // What is in a damaged file, or is another network's, may have been paid all the same.
            let Some(earlier) = self.folder.fare_of(payer).filter(|fare| self.is_valid(fare)) else {
                tracing::warn!("{} is damaged, or of another network", self.folder.file_of(payer).display());
                return Ok(Charge::Barred);
            };
            let charge = match self.settle(&earlier).await? {
                Charge::Unknown if is_past_grace(&earlier) => self.honour(&earlier)?,
                charge => charge,
            };
            if earlier.transfer.amount == amount || matches!(charge, Charge::Unknown | Charge::Barred) {
                return Ok(charge);
            }
        }
        if !self.ledger.can_verify().await {
            return Ok(Charge::Unknown);
        }
        let (GateOptions { network, merchant: payee, .. }, mut nonce) = (&self.options, [0; 16]);
        aws_lc_rs::rand::fill(&mut nonce).expect("the system has randomness");
        let (reference, expiry) = (self.options.reference.clone(), now() + DEFAULT_LIFETIME);
        let transfer = Transfer { network: *network, payer, payee: *payee, amount, nonce, reference, expiry };
        // A card that signed something else has not signed this.
        let fare = SignedTransfer { signature: sign(transfer.clone())?.signature, transfer };
        if !self.is_valid(&fare) {
            return Ok(Charge::Invalid);
        }
        self.folder.keep(&fare)?;
        self.settle(&fare).await
    }

    async fn settle(&self, fare: &SignedTransfer) -> io::Result<Charge> {
        let Some(verdict) = self.ledger.ask(fare).await else { return Ok(Charge::Unknown) };
        Ok(self.record(fare, verdict)?.unwrap_or(Charge::Unknown))
    }

    /// None if it settles nothing.
    fn record(&self, fare: &SignedTransfer, verdict: Verdict) -> io::Result<Option<Charge>> {
        let charge = match verdict {
            Verdict::NeverExecuted => Charge::NeverExecuted,
            Verdict::Receipt(proven) => {
                let (receipt, saved) = *proven;
                if receipt.transfer != fare.transfer {
                    return Ok(None);
                }
                self.folder.keep_receipt(fare.transfer.id(), &saved)?;
                match receipt.settlement.outcome {
                    Outcome::Paid(_) => Charge::Paid,
                    Outcome::Expired => Charge::Expired,
                    _ => Charge::Declined,
                }
            }
        };
        // A tap or the operator may have settled it while the answer was on its way.
        if self.folder.fare_of(fare.transfer.payer).as_ref() != Some(fare) {
            return Ok(None);
        }
        if charge == Charge::Paid { self.folder.owe(fare) } else { self.folder.forget(fare) }.map(|()| Some(charge))
    }

    /// Rule 5: paid or lost, one signed fare gets one ride, so nobody's word is needed.
    fn honour(&self, fare: &SignedTransfer) -> io::Result<Charge> {
        if self.folder.honoured_in_a_day()? >= self.options.honours_a_day {
            return Ok(Charge::Barred);
        }
        tracing::warn!("the fare {} gets its ride without a receipt", fare.transfer.id());
        self.folder.honour(fare).map(|()| Charge::Honoured)
    }

    fn is_valid(&self, fare: &SignedTransfer) -> bool {
        fare.clone().verify(self.options.network, &Zip215).is_ok()
    }
}

/// It has no archive, so it settles no fare that is past its grace.
impl Ledger for Client {
    async fn ask(&self, fare: &SignedTransfer) -> Option<Verdict> {
        let payment = self.pay(fare.clone(), PATIENCE).await;
        if let Payment::Unknown(why) = &payment {
            tracing::info!("the fare {} is unsettled: {why}", fare.transfer.id());
        }
        let receipt = payment.receipt()?;
        Some(Verdict::Receipt(Box::new((receipt.clone(), self.save(receipt).await.ok()?))))
    }

    /// Its session hears governance by itself.
    async fn can_verify(&self) -> bool {
        true
    }
}

/// M3: whether its shard has forgotten it, and can no longer execute it, by this machine's clock.
pub fn is_past_grace(fare: &SignedTransfer) -> bool {
    now() > fare.transfer.expiry + GRACE
}

fn now() -> Time {
    Time(0) + UNIX_EPOCH.elapsed().unwrap_or_default()
}
