//! One ride, one charge: the rules of `docs/gateway.md` for a fare gate, which the comments cite by number.

mod charge;
mod fare;
mod folder;
mod ledger;
mod options;
mod till;

pub use charge::Charge;
pub use fare::{Card, HoldTerms, is_past_grace};
pub use folder::save_whole;
pub use ledger::{Ledger, Verdict, blames_gate, is_refusal};
pub use options::GateOptions;
pub use till::{Backlog, Till};

use crate::{AnyReceipt, SavedReceipt, now};
use fare::{is_postdated, is_stale, is_well_signed, penniless_key, price_of};
use folder::{Credit, Folder, Owed};
use futures_util::future::join_all;
use protocol::{
    AbsenceClaim, AccountOperation, Address, Amount, AttestedPayment, DEFAULT_LIFETIME, MAX_CARD_HOLD, OperationId,
    Outcome, SignedOperation, SignedTransfer, Time, Transaction, Transfer, Verified,
};
use std::io::{self, ErrorKind::InvalidInput};
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;
use tokio::sync::Mutex;

/// Rule 2: the expiry of a fare that only shows who has the card's key. No shard can execute it.
const LONG_EXPIRED: Time = Time(0);
/// Each fare of a stalled shard takes a second, and there may be 90 within their grace. They must not keep the others waiting.
const ASKED_AT_ONCE: usize = 8;

/// A fare gate's memory. A restart needs no code of its own. Its calls wait for the disk on the caller's thread.
pub struct Gate<L> {
    pub ledger: L,
    options: GateOptions,
    folder: Folder,
    /// Whoever changes the folder holds it: a tap from start to end, and a late answer for a moment.
    turn: Mutex<()>,
    rounds: AtomicUsize,
    /// Whoever gives money back holds it, so that no answer is taken for a later return's.
    till_paused_until: Mutex<Instant>,
}

impl<L: Ledger> Gate<L> {
    /// It fails if another gate has the folder.
    pub fn open(folder: &Path, ledger: L, options: GateOptions) -> io::Result<Self> {
        if options.hold.as_ref().is_some_and(|hold| hold.lasts.is_zero() || hold.lasts > MAX_CARD_HOLD) {
            return Err(io::Error::new(InvalidInput, "a hold lasts up to 48 hours"));
        }
        if options.till.as_ref().is_some_and(|it| it.under.is_none() && Address(it.key.public()) != options.merchant) {
            return Err(io::Error::new(InvalidInput, "a till needs a card or a hold of the merchant's"));
        }
        let (folder, till_paused_until) = (Folder::open(folder)?, Instant::now().into());
        Ok(Self { ledger, options, folder, turn: Mutex::default(), rounds: 0.into(), till_paused_until })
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
        if self.options.hold.is_some() {
            return Err(io::Error::new(InvalidInput, "this gate makes holds, so it needs `tap_card`"));
        }
        let fare = |amount, expiry| {
            let transfer = self.options.transfer(card, amount, expiry);
            // A card that signed something else has not signed this.
            Ok(SignedTransfer { signature: sign(transfer.clone())?.signature, transfer }.into())
        };
        let probe = |amount| {
            let key = penniless_key();
            self.options.transfer(Address(key.public()), amount, now() + DEFAULT_LIFETIME).sign(&key).into()
        };
        self.ride(card, None, price, fare, probe, |_| open()).await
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
        let fare = |amount, expiry| {
            let operation = self.options.operation(card, amount, expiry);
            Ok(SignedOperation { signature: sign(operation.clone())?.signature, operation }.into())
        };
        let probe = |amount| {
            let key = penniless_key();
            let card = Card { account: Address(key.public()), key: key.public(), ..card };
            self.options.operation(card, amount, now() + DEFAULT_LIFETIME).sign(&key).into()
        };
        self.ride(Address(card.key), self.options.hold.as_ref().map(|_| card.account), price, fare, probe, open).await
    }

    /// Rule 7: what to tell the rider whose tap has just ended so. `card` is the address of the key that signs.
    pub fn advice(&self, card: Address, charge: Charge) -> String {
        let may_leave = charge == Charge::Refused && self.folder.has_nothing_of(card).unwrap_or(false);
        if may_leave { "out of service, use another gate".into() } else { charge.to_string() }
    }

    /// Asks after the unsettled fares, and tells `settled` of each that it settles. It also works the till. Call it
    /// every second, beside the taps. Those past their grace take turns, since the others must be asked after while their
    /// shards still remember them.
    pub async fn ask_after_unsettled(&self, mut settled: impl FnMut(&Transaction, Charge)) -> io::Result<()> {
        let (old, mut young): (Vec<_>, Vec<_>) = self.folder.unsettled()?.into_iter().partition(is_past_grace);
        let round = self.rounds.fetch_add(1, Relaxed);
        young.extend(old.get(round % old.len().max(1)).cloned());
        for fares in young.chunks(ASKED_AT_ONCE) {
            let ended = join_all(fares.iter().map(|fare| self.ask_after(fare))).await;
            for (fare, ended) in fares.iter().zip(&ended) {
                ended.iter().flatten().for_each(|&charge| settled(fare, charge));
            }
            ended.into_iter().try_for_each(|it| it.map(drop))?;
        }
        self.give_back(round).await?;
        let owed = self.folder.all_owed()?;
        let Some(owed) = owed.get(round % owed.len().max(1)) else { return Ok(()) };
        self.restore_proof(owed).await
    }

    /// Rule 8: only a fare that is proven paid is given back, so a proof that is missing is fetched again.
    async fn restore_proof(&self, owed: &Owed) -> io::Result<()> {
        let is_wanted = |it: &Transaction| it.expiry() < now() && self.folder.lacks_proof(owed, self.options.network);
        let Some(fare) = self.folder.owed_fare(owed).filter(is_wanted) else { return Ok(()) };
        let verdict = self.ledger.ask(&fare).await;
        let charge = {
            let _turn = self.turn.lock().await;
            verdict.and_then(|it| self.outcome(&fare, &it))
        };
        match charge {
            Some(Charge::NeverExecuted) => self.folder.note_honoured(&fare),
            Some(_) => Ok(()),
            None => self.attested_payment(&fare).await.map_or(Ok(()), |it| self.folder.keep_attested(&it)),
        }
    }

    /// None if it stays unsettled.
    async fn ask_after(&self, fare: &Transaction) -> io::Result<Option<Charge>> {
        if !self.may_ask_after(fare)? {
            return Ok(None);
        }
        let Some(verdict) = self.ledger.ask(fare).await else {
            return Ok(self.settle_without_receipt(fare).await?.then_some(Charge::Paid));
        };
        let _turn = self.turn.lock().await;
        Ok(self.record(fare, verdict)?.filter(|&it| it != Charge::Refused))
    }

    async fn attested_payment(&self, signed: &Transaction) -> Option<Verified<AttestedPayment>> {
        if !is_past_grace(signed) {
            return None;
        }
        self.ledger.prove_paid(signed).await.filter(|it| it.claim == AbsenceClaim::of(signed))
    }

    /// M9: says whether the fare is now settled as paid. No tap waits for this, since rule 5 gives that ride anyway.
    async fn settle_without_receipt(&self, fare: &Transaction) -> io::Result<bool> {
        let Some(proof) = self.attested_payment(fare).await else { return Ok(false) };
        let _turn = self.turn.lock().await;
        if !self.folder.keeps(fare) {
            return Ok(false);
        }
        self.folder.keep_attested(&proof)?;
        self.folder.owe(fare).map(|()| true)
    }

    /// While its card is not there. Of a damaged fare, "never executed" would be the answer to another question.
    fn may_ask_after(&self, fare: &Transaction) -> io::Result<bool> {
        let is_sound = fare.network() == self.options.network && is_well_signed(fare) && self.folder.keeps(fare);
        Ok(is_sound && (is_past_grace(fare) || !self.folder.is_withdrawn(fare)?))
    }

    /// `held` is the account, if the fare is a hold. `sign` has the card sign a fare of that amount and expiry. `probe` makes
    /// one like it that nobody pays.
    async fn ride(
        &self,
        card: Address,
        held: Option<Address>,
        price: Amount,
        sign: impl FnOnce(Amount, Time) -> io::Result<Transaction>,
        probe: impl Fn(Amount) -> Transaction,
        open: impl FnOnce(OperationId) -> io::Result<()>,
    ) -> io::Result<Charge> {
        let _turn = self.turn.lock().await;
        let credit = || self.folder.credit(card, price, held);
        let (mut charge, due) = (Charge::Paid, credit()?.lacking);
        // A card signs once at each tap.
        let mut sign = Some(sign);
        let mut has_key =
            || sign.take().map_or(Ok(true), |sign| sign(price, LONG_EXPIRED).map(|it| is_well_signed(&it)));
        // Rule 3: nothing new is signed until the card's earlier fare is settled.
        if due > Amount::ZERO && self.folder.file_of(card).try_exists()? {
            // What is in a damaged file may have been paid all the same.
            let Some(earlier) = self.folder.fare_of(card).filter(is_well_signed) else {
                tracing::warn!("{} is damaged", self.folder.file_of(card).display());
                return Ok(Charge::Barred);
            };
            // Rule 7: its rider may have paid elsewhere, so no stranger may have it sent.
            if self.folder.is_withdrawn(&earlier)? && now() <= earlier.expiry() && !has_key()? {
                return Ok(Charge::Invalid);
            }
            charge = self.settle_earlier(&earlier, price, due, &probe).await?;
            if matches!(charge, Charge::Unknown | Charge::Barred | Charge::Refused) {
                return self.leave(&earlier, charge);
            }
            if price_of(&earlier) == due && charge != Charge::NeverExecuted && credit()?.id().is_none() {
                return self.admit(credit()?, charge, open);
            }
        }
        let owed = credit()?;
        if owed.id().is_some() {
            return if has_key()? { self.admit(owed, charge, open) } else { Ok(Charge::Invalid) };
        }
        let Some(sign) = sign else { return Ok(Charge::Unknown) };
        if (self.folder.is_refused(price)? || !self.ledger.can_verify().await)
            && let Some(obstacle) = self.obstacle_to(&probe(owed.lacking)).await?
        {
            return Ok(obstacle);
        }
        let fare = sign(owed.lacking, now() + DEFAULT_LIFETIME)?;
        if !is_well_signed(&fare) {
            return Ok(Charge::Invalid);
        }
        // Rule 5 would honour a card for being slow to sign.
        if now() > fare.expiry() {
            return Ok(Charge::Expired);
        }
        self.folder.keep(&fare)?;
        let charge = self.leave(&fare, self.settle(&fare).await?)?;
        self.admit(credit()?, charge, open)
    }

    /// Opens the barrier, if `credit` pays for the ride.
    fn admit(
        &self,
        credit: Credit,
        charge: Charge,
        open: impl FnOnce(OperationId) -> io::Result<()>,
    ) -> io::Result<Charge> {
        let Some(id) = credit.id() else {
            // Only an overdue hold is settled so, and yet gets no ride.
            return Ok(if matches!(charge, Charge::Paid | Charge::Honoured) { Charge::Expired } else { charge });
        };
        // Rule 2: in this order, a kill may give a ride away, and never charges twice.
        open(id)?;
        self.folder.spend(credit).map(|()| charge)
    }

    /// Rule 7: the rider of a gate that is out of service will not ride here, so must not be charged here.
    fn leave(&self, fare: &Transaction, charge: Charge) -> io::Result<Charge> {
        if charge == Charge::Refused {
            self.folder.withdraw(fare)?;
        }
        Ok(charge)
    }

    async fn settle_earlier(
        &self,
        fare: &Transaction,
        price: Amount,
        due: Amount,
        probe: impl Fn(Amount) -> Transaction,
    ) -> io::Result<Charge> {
        // After a recovery, nobody is left to ask about a fare of the network before.
        if fare.network() == self.options.network {
            let charge = self.settle(fare).await?;
            if !matches!(charge, Charge::Unknown | Charge::Refused) || !(is_past_grace(fare) || is_postdated(fare)) {
                return Ok(charge);
            }
        }
        if is_stale(fare) {
            return self.folder.forget(fare).map(|()| Charge::Expired);
        }
        let (mut amount, mut obstacle) = (self.folder.rest_of(fare)?, None);
        if self.folder.is_refused(amount.max(price))? || self.folder.is_withdrawn(fare)? {
            obstacle = self.obstacle_to(&probe(amount)).await?;
        }
        // A price that this gate may never take must not keep the card from those that it may.
        if obstacle == Some(Charge::Refused) && due < amount {
            (amount, obstacle) = (due, self.obstacle_to(&probe(due)).await?);
        }
        obstacle.map_or_else(|| self.honour(fare, amount), Ok)
    }

    /// Rule 6: none if the probe gets a receipt. No rider's money is staked on finding that out.
    async fn obstacle_to(&self, probe: &Transaction) -> io::Result<Option<Charge>> {
        let is_refused = match self.ledger.ask(probe).await {
            Some(Verdict::Receipt(_) | Verdict::OperationReceipt(_)) => false,
            Some(Verdict::Refused) => true,
            Some(Verdict::NeverExecuted(_)) | None => return Ok(Some(Charge::Unknown)),
        };
        self.folder.set_refused(price_of(probe), is_refused)?;
        Ok(is_refused.then_some(Charge::Refused))
    }

    async fn settle(&self, fare: &Transaction) -> io::Result<Charge> {
        let Some(verdict) = self.ledger.ask(fare).await else { return Ok(Charge::Unknown) };
        Ok(self.record(fare, verdict)?.unwrap_or(Charge::Unknown))
    }

    /// None if it settles nothing.
    fn record(&self, fare: &Transaction, verdict: Verdict) -> io::Result<Option<Charge>> {
        if let Verdict::Refused = verdict {
            // Otherwise it would be charged when its time comes, long after its rider has left.
            if is_postdated(fare) && self.folder.keeps(fare) {
                self.folder.withdraw(fare)?;
            }
            return self.folder.set_refused(price_of(fare), true).map(|()| Some(Charge::Refused));
        }
        let Some(charge) = self.outcome(fare, &verdict) else { return Ok(None) };
        // An older one was only looked up, which shows nothing of what the gate may submit.
        if verdict.is_receipt() && !is_past_grace(fare) {
            self.folder.set_refused(price_of(fare), false)?;
        }
        // A tap or the operator may have settled it while the answer was on its way.
        if !self.folder.keeps(fare) {
            return Ok(None);
        }
        if charge == Charge::Paid { self.folder.owe(fare) } else { self.folder.forget(fare) }.map(|()| Some(charge))
    }

    /// None unless it is a proof, and of this fare.
    fn outcome(&self, fare: &Transaction, verdict: &Verdict) -> Option<Charge> {
        match verdict {
            Verdict::Refused => None,
            Verdict::NeverExecuted(it) => (it.claim == AbsenceClaim::of(fare)).then_some(Charge::NeverExecuted),
            Verdict::Receipt(proven) => self.take_receipt(fare, proven),
            Verdict::OperationReceipt(proven) => self.take_receipt(fare, proven),
        }
    }

    fn take_receipt<R: AnyReceipt>(
        &self,
        fare: &Transaction,
        (receipt, saved): &(Verified<R>, SavedReceipt<R>),
    ) -> Option<Charge> {
        let settlement = Some(R::settled(receipt)).filter(|it| it.id == fare.id())?;
        // Rule 2: the rider has paid, with or without this copy.
        if let Err(why) = self.folder.keep_receipt(settlement.id, saved) {
            tracing::warn!("the receipt of {} cannot be kept: {why}", settlement.id);
        }
        Some(match settlement.outcome {
            Outcome::Paid(_) | Outcome::Done => Charge::Paid,
            Outcome::Expired => Charge::Expired,
            Outcome::Declined => Charge::Declined,
            Outcome::Denied(_) => Charge::Denied,
        })
    }

    /// Rule 5: paid or lost, one signed fare gets one ride, so nobody's word is needed.
    fn honour(&self, fare: &Transaction, amount: Amount) -> io::Result<Charge> {
        if self.folder.honoured_in_a_day()? >= self.options.honours_a_day {
            return Ok(Charge::Barred);
        }
        tracing::warn!("the fare {} gets its ride without a receipt", fare.id());
        self.folder.honour(fare, amount).map(|()| Charge::Honoured)
    }
}
