//! One ride, one charge: the rules of `docs/gateway.md` for a fare gate, which the comments cite by number.

mod fare;
mod folder;
mod ledger;

pub use fare::{Card, HoldTerms, is_past_grace};
pub use folder::save_whole;
pub use ledger::{Ledger, Verdict};

use crate::{AnyReceipt, SavedReceipt, new_operation, now, random_nonce};
use fare::price_of;
use folder::Folder;
use protocol::{
    AccountAction, AccountOperation, Address, Amount, Authorize, DEFAULT_LIFETIME, Debit, Leg, NetworkId, OperationId,
    Outcome, Reference, SignedOperation, SignedTransfer, Transaction, Transfer, Verified, Zip215,
};
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{fmt, io};
use tokio::sync::Mutex;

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
    /// With these, [`Gate::tap_card`] holds the price, and does not debit it.
    pub hold: Option<HoldTerms>,
}

impl GateOptions {
    pub fn new(network: NetworkId, merchant: Address) -> Self {
        Self { network, merchant, reference: Reference::default(), honours_a_day: 1000, hold: None }
    }

    fn action(&self, card: Card, price: Amount) -> AccountAction {
        let (card, reference) = (Some(card.authorization), self.reference.clone());
        let Some(HoldTerms { key, other_payees, lasts }) = &self.hold else {
            let legs = vec![Leg { payee: self.merchant, amount: price, reference }];
            return Debit { authorization: card, expected: None, close: false, legs }.into();
        };
        let (payees, until) = ([&[self.merchant], &other_payees[..]].concat(), now() + *lasts);
        Authorize { card, key: *key, payees, limit: price, period_s: 0, until, reserve: true, reference }.into()
    }
}

/// What became of a tap, or of a fare. Only for the first two is a ride given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Charge {
    /// Also for a hold that was made, and for a ride that was owed from earlier.
    Paid,
    /// Nobody can tell whether it was paid, and the operator bears that risk.
    Honoured,
    Declined,
    /// The card is closed, has lapsed, or is over its limit.
    Denied,
    Expired,
    NeverExecuted,
    Invalid,
    /// The rider should tap again.
    Unknown,
    /// The card's earlier fare is damaged, or is in doubt and cannot be honoured.
    Barred,
    /// Rule 6: the gate needs its operator.
    Refused,
}

impl fmt::Display for Charge {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::Paid => "paid",
            Self::Honoured => "honoured",
            Self::Declined => "declined",
            Self::Denied => "denied",
            Self::Expired => "expired",
            Self::NeverExecuted => "never executed",
            Self::Invalid => "invalid",
            Self::Unknown => "unknown, tap again",
            Self::Barred => "barred until an earlier fare is settled, see staff",
            Self::Refused => "out of service, use another gate",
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
        let fare = || {
            let (&GateOptions { network, merchant: payee, .. }, nonce) = (&self.options, random_nonce());
            let (reference, expiry) = (self.options.reference.clone(), now() + DEFAULT_LIFETIME);
            let transfer = Transfer { network, payer: card, payee, amount: price, nonce, reference, expiry };
            // A card that signed something else has not signed this.
            Ok(SignedTransfer { signature: sign(transfer.clone())?.signature, transfer }.into())
        };
        self.ride(card, price, fare, |_| open()).await
    }

    /// As [`Self::tap`], for a card that signs a debit, or else the options' hold. `open` is given the operation's id. The
    /// back office needs that to capture a hold, so record it before the barrier opens.
    pub async fn tap_card(
        &self,
        card: Card,
        price: Amount,
        sign: impl FnOnce(AccountOperation) -> io::Result<SignedOperation>,
        open: impl FnOnce(OperationId) -> io::Result<()>,
    ) -> io::Result<Charge> {
        let fare = || {
            let operation =
                new_operation(self.options.network, card.account, card.key, self.options.action(card, price));
            Ok(SignedOperation { signature: sign(operation.clone())?.signature, operation }.into())
        };
        self.ride(Address(card.key), price, fare, open).await
    }

    async fn ride(
        &self,
        card: Address,
        price: Amount,
        sign: impl FnOnce() -> io::Result<Transaction>,
        open: impl FnOnce(OperationId) -> io::Result<()>,
    ) -> io::Result<Charge> {
        let _turn = self.turn.lock().await;
        let is_owed = self.folder.owed_ride(card, price)?.is_some();
        let charge = if is_owed { Charge::Paid } else { self.charge(card, price, sign).await? };
        let Some((ride, id)) = self.folder.owed_ride(card, price)? else {
            // Only an overdue hold is settled so, and yet gets no ride.
            return Ok(if matches!(charge, Charge::Paid | Charge::Honoured) { Charge::Expired } else { charge });
        };
        // Rule 2: in this order, a kill may give a ride away, and never charges twice.
        open(id)?;
        folder::remove(&ride).map(|()| charge)
    }

    /// Asks after the unsettled fares, and tells `settled` of each that it settles. Call it every second, beside the taps.
    /// Those past their grace take turns, since the others must be asked after while their shards still remember them.
    pub async fn ask_after_unsettled(&self, mut settled: impl FnMut(&Transaction, Charge)) -> io::Result<()> {
        let (old, young): (Vec<_>, Vec<_>) = self.folder.unsettled()?.into_iter().partition(is_past_grace);
        let fares = young.iter().chain(old.get(self.rounds.fetch_add(1, Relaxed) % old.len().max(1)));
        // Of a damaged fare, "never executed" would be the answer to another question.
        for fare in fares.filter(|fare| self.is_valid(fare)) {
            let Some(verdict) = self.ledger.ask(fare).await else { continue };
            let turn = self.turn.lock().await;
            let charge = self.record(fare, verdict)?;
            drop(turn);
            charge.into_iter().filter(|&it| it != Charge::Refused).for_each(|charge| settled(fare, charge));
        }
        Ok(())
    }

    async fn charge(
        &self,
        payer: Address,
        amount: Amount,
        sign: impl FnOnce() -> io::Result<Transaction>,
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
            if price_of(&earlier) == amount || matches!(charge, Charge::Unknown | Charge::Barred | Charge::Refused) {
                return Ok(charge);
            }
        }
        // Rule 6: one fare at a time finds out whether the gate has been mended.
        let is_finding_out =
            |fare: &Transaction| price_of(fare) == amount && !is_past_grace(fare) && self.is_valid(fare);
        if self.folder.is_refused(amount)? && self.folder.unsettled()?.iter().any(is_finding_out) {
            return Ok(Charge::Refused);
        }
        if !self.ledger.can_verify().await {
            return Ok(Charge::Unknown);
        }
        let fare = sign()?;
        if !self.is_valid(&fare) {
            return Ok(Charge::Invalid);
        }
        self.folder.keep(&fare)?;
        self.settle(&fare).await
    }

    async fn settle(&self, fare: &Transaction) -> io::Result<Charge> {
        let Some(verdict) = self.ledger.ask(fare).await else { return Ok(Charge::Unknown) };
        Ok(self.record(fare, verdict)?.unwrap_or(Charge::Unknown))
    }

    /// None if it settles nothing.
    fn record(&self, fare: &Transaction, verdict: Verdict) -> io::Result<Option<Charge>> {
        let charge = match verdict {
            Verdict::Refused => return self.folder.set_refused(price_of(fare), true).map(|()| Some(Charge::Refused)),
            Verdict::NeverExecuted => Some(Charge::NeverExecuted),
            Verdict::Receipt(proven) => self.take_receipt(fare, &proven)?,
            Verdict::OperationReceipt(proven) => self.take_receipt(fare, &proven)?,
        };
        let Some(charge) = charge else { return Ok(None) };
        // A tap or the operator may have settled it while the answer was on its way.
        if self.folder.fare_of(fare.signer()).as_ref() != Some(fare) {
            return Ok(None);
        }
        if charge == Charge::Paid { self.folder.owe(fare) } else { self.folder.forget(fare) }.map(|()| Some(charge))
    }

    /// None if it is another fare's.
    fn take_receipt<R: AnyReceipt>(
        &self,
        fare: &Transaction,
        (receipt, saved): &(Verified<R>, SavedReceipt<R>),
    ) -> io::Result<Option<Charge>> {
        let settlement = R::settled(receipt);
        if settlement.id != fare.id() {
            return Ok(None);
        }
        self.folder.keep_receipt(settlement.id, saved)?;
        // An older one was only looked up, which shows nothing of what the gate may submit.
        if !is_past_grace(fare) {
            self.folder.set_refused(price_of(fare), false)?;
        }
        Ok(Some(match settlement.outcome {
            Outcome::Paid(_) | Outcome::Done => Charge::Paid,
            Outcome::Expired => Charge::Expired,
            Outcome::Declined => Charge::Declined,
            Outcome::Denied(_) => Charge::Denied,
        }))
    }

    /// Rule 5: paid or lost, one signed fare gets one ride, so nobody's word is needed.
    fn honour(&self, fare: &Transaction) -> io::Result<Charge> {
        if self.folder.is_refused(price_of(fare))? {
            return Ok(Charge::Refused);
        }
        if self.folder.honoured_in_a_day()? >= self.options.honours_a_day {
            return Ok(Charge::Barred);
        }
        tracing::warn!("the fare {} gets its ride without a receipt", fare.id());
        self.folder.honour(fare).map(|()| Charge::Honoured)
    }

    fn is_valid(&self, fare: &Transaction) -> bool {
        fare.verify(self.options.network, &Zip215).is_ok()
    }
}
