//! A fare gate that opens on a verified receipt, or has the fare refunded. Comments cite the rules of `docs/gates.md`.

mod charge;
mod fare;
mod folder;
pub mod hedge;
mod ledger;
mod options;
mod refund_service;
mod remote;
mod reports;
mod till;

pub use charge::{Charge, Setback, Settled};
pub use fare::{Authority, Card, HoldTerms, decode, is_past_grace, paid_to};
pub use folder::{Backlog, save_whole};
pub use ledger::{Ledger, Verdict, blames_gate, is_refusal};
pub use options::GateOptions;
pub use refund_service::RefundService;
pub use remote::Remote;
pub use reports::Report;
pub use till::{Allowance, Till};

use crate::now;
use fare::{is_live, is_same_ride, is_well_signed};
use folder::Folder;
use protocol::{
    AccountOperation, Address, Amount, DEFAULT_LIFETIME, Fare, MAX_CARD_HOLD, MAX_LEGS, OperationId, Signature,
    SignedOperation, SignedTransfer, Time, Transaction, Transfer,
};
use reports::Retries;
use std::io::{self, ErrorKind::InvalidInput};
use std::path::Path;
use std::time::Instant;
use tokio::sync::Mutex;

/// Rule 3: the expiry of a fare that only shows who has the card's key. No shard can execute it.
const LONG_EXPIRED: Time = Time(0);

/// A restart needs no code of its own. Its calls wait for the disk on the caller's thread.
pub struct Gate<L> {
    pub ledger: L,
    options: GateOptions,
    folder: Folder,
    /// A tap holds it from start to end, so no fare is taken for unused while it can still open the barrier.
    turn: Mutex<()>,
    retries: Retries,
}

impl<L: Ledger> Gate<L> {
    /// It fails if another gate has the folder, or if the options give no way to refund a fare.
    pub fn open(folder: &Path, ledger: L, options: GateOptions) -> io::Result<Self> {
        if options.hold.as_ref().is_some_and(|hold| hold.lasts.is_zero() || hold.lasts > MAX_CARD_HOLD) {
            return Err(io::Error::new(InvalidInput, "a hold lasts up to 48 hours"));
        }
        if options.hold.as_ref().is_some_and(|hold| hold.other_payees.len() >= MAX_LEGS) {
            return Err(io::Error::new(InvalidInput, format!("a hold has up to {MAX_LEGS} payees, with the merchant")));
        }
        match (&options.refunds, &options.till) {
            (None, Some(Till { key, under: None })) if Address(key.public()) != options.merchant => {
                tracing::warn!("the till has no card, so it refunds only if its key is the merchant's present one");
            }
            (Some(_), None) | (None, Some(_)) => {}

            _ => {
                let why = "a gate needs `refunds`, the merchant's `ridgeline refund-service`, or a till, and not both";
                return Err(io::Error::new(InvalidInput, why));
            }
        }
        Ok(Self { ledger, options, folder: Folder::open(folder)?, turn: Mutex::default(), retries: Retries::default() })
    }

    /// `sign` has the card sign, and `open` opens the barrier. If that fails, the card's next tap opens it or the fare is
    /// refunded. After an error that follows `open`, stop the gate: it could not note that the fare has had its ride.
    pub async fn tap(
        &self,
        card: Address,
        price: Amount,
        sign: impl FnOnce(Transfer) -> io::Result<SignedTransfer>,
        open: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<Charge> {
        self.tap_transfer(card, price, sign, |_| open()).await
    }

    /// As [`Self::tap`], and `open` is given the fare's id.
    pub async fn tap_transfer(
        &self,
        card: Address,
        price: Amount,
        sign: impl FnOnce(Transfer) -> io::Result<SignedTransfer>,
        open: impl FnOnce(OperationId) -> io::Result<()>,
    ) -> io::Result<Charge> {
        self.tap_transfer_since(Instant::now(), card, price, sign, open).await
    }

    /// As [`Self::tap_transfer`], for a tap that has been waiting in its caller's own queue.
    pub async fn tap_transfer_since(
        &self,
        tapped_at: Instant,
        card: Address,
        price: Amount,
        sign: impl FnOnce(Transfer) -> io::Result<SignedTransfer>,
        open: impl FnOnce(OperationId) -> io::Result<()>,
    ) -> io::Result<Charge> {
        if self.options.hold.is_some() {
            return Err(io::Error::new(InvalidInput, "this gate makes holds, so it needs `tap_card`"));
        }
        let transfer = |expiry| self.options.transfer(card, price, expiry);
        let ride = SignedTransfer { transfer: transfer(LONG_EXPIRED), signature: Signature([0; 64]) };
        let fare = |expiry| {
            let transfer = transfer(expiry);
            // A card that signed something else has not signed this.
            Ok(SignedTransfer { signature: sign(transfer.clone())?.signature, transfer }.into())
        };
        self.ride(tapped_at, &ride.into(), fare, open).await
    }

    /// As [`Self::tap`], for a [`Card`] or an [`Authority`] that signs a debit, or else the options' hold. `open` is given
    /// the operation's id. The back office needs that to capture a hold, so record it before the barrier opens.
    pub async fn tap_card(
        &self,
        card: impl Into<Authority>,
        price: Amount,
        sign: impl FnOnce(AccountOperation) -> io::Result<SignedOperation>,
        open: impl FnOnce(OperationId) -> io::Result<()>,
    ) -> io::Result<Charge> {
        self.tap_card_since(Instant::now(), card, price, sign, open).await
    }

    /// As [`Self::tap_card`], for a tap that has been waiting in its caller's own queue.
    pub async fn tap_card_since(
        &self,
        tapped_at: Instant,
        card: impl Into<Authority>,
        price: Amount,
        sign: impl FnOnce(AccountOperation) -> io::Result<SignedOperation>,
        open: impl FnOnce(OperationId) -> io::Result<()>,
    ) -> io::Result<Charge> {
        let card = card.into();
        let operation = |expiry| self.options.operation(card, price, expiry);
        let ride = SignedOperation { operation: operation(LONG_EXPIRED), signature: Signature([0; 64]) };
        let fare = |expiry| {
            let operation = operation(expiry);
            Ok(SignedOperation { signature: sign(operation.clone())?.signature, operation }.into())
        };
        self.ride(tapped_at, &ride.into(), fare, open).await
    }

    /// What to tell the rider whose tap has just ended so.
    pub fn advice(&self, _card: Address, charge: Charge) -> String {
        charge.to_string()
    }

    /// `ride` is the fare as it would be signed now. `sign` has the card sign it with that expiry, once at each tap.
    async fn ride(
        &self,
        tapped_at: Instant,
        ride: &Transaction,
        sign: impl FnOnce(Time) -> io::Result<Transaction>,
        open: impl FnOnce(OperationId) -> io::Result<()>,
    ) -> io::Result<Charge> {
        let _turn = self.turn.lock().await;
        if !self.ledger.can_verify().await {
            return Ok(if self.ledger.is_refused().await { Charge::Refused } else { Charge::Unknown });
        }
        if tapped_at.elapsed() > Fare::RIDER_WAITS {
            tracing::warn!("a tap has waited {:?} for its turn, too long for its rider", tapped_at.elapsed());
            return Ok(Charge::Unknown);
        }
        let mut kept = self.folder.unsettled_of(ride.signer())?;
        let earlier = kept.find(|(_, fare)| is_live(fare) && is_same_ride(fare, ride));
        let signed = sign(if earlier.is_some() { LONG_EXPIRED } else { now() + DEFAULT_LIFETIME })?;
        if !is_well_signed(&signed) {
            return Ok(Charge::Invalid);
        }
        let is_new = earlier.is_none();
        let (file, fare) = match earlier {
            Some(earlier) => self.folder.require_writable().map(|()| earlier)?,
            None => (self.folder.keep(&signed)?, signed),
        };
        let Some(verdict) = self.ledger.ask(&fare).await else { return Ok(Charge::Unknown) };
        let charge = verdict.charge_of(&fare);
        if matches!(charge, Charge::Unknown | Charge::Refused) {
            return Ok(charge);
        }
        if tapped_at.elapsed() > Fare::RIDER_WAITS {
            tracing::warn!("the receipt of {} came after {:?}, too late for its rider", fare.id(), tapped_at.elapsed());
            return Ok(Charge::Unknown);
        }
        // Rule 2: in this order, a kill may give a ride away, and never keeps a fare that had none.
        if charge == Charge::Paid {
            open(fare.id())?;
        }
        self.folder.forget(&file)?;
        verdict.receipt_file().iter().for_each(|receipt| self.folder.keep_receipt(fare.id(), receipt));
        if charge == Charge::Expired && is_new {
            tracing::warn!("a new fare has expired at once, so this gate's clock is behind");
            return Ok(Charge::Refused);
        }
        Ok(charge)
    }
}
