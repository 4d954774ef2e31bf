//! Rule 8: a gate gives back what a card has paid it, and has not ridden for.
//!
//! A return is the first refund of its fare (P18). So the ledger pays it only if the fare has had none, and each refund counts it.

use super::fare::{is_past_grace, is_well_signed, payee_of, penniless_key, price_of};
use super::folder::Owed;
use super::{ASKED_AT_ONCE, Charge, Gate, Ledger, Verdict};
use crate::{new_operation, now, random_nonce};
use futures_util::future::try_join3;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use protocol::{
    AccountOperation, Amount, Debit, Denial, Hour, Leg, OperationId, Outcome, SecretKey, Serial, Time, Transaction,
    TransferId,
};
use std::io;
use std::time::{Duration, Instant};

/// After a return that was declined or denied.
const PAUSE: Duration = Duration::from_secs(60);
/// So long, a fare is given back whatever the ledger has forgotten. That counts in hours, so the returns after one outage would
/// otherwise stop each other.
const YOUNG: Duration = Duration::from_secs(600);

/// What may debit the merchant's account, to give fares back.
pub struct Till {
    pub key: SecretKey,
    /// The id of its card or hold. None if it is the merchant's own key.
    pub under: Option<OperationId>,
}

/// What [`Gate::give_back_all`] has left in the folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Backlog {
    /// Fares that may have been paid, even if their files cannot be read.
    pub unsettled: usize,
    /// Paid fares that have yet to be given back.
    pub unclaimed: usize,
    /// Owed fares whose proof of payment is missing, or whose own file is damaged.
    pub unproven: usize,
    /// Returns that may have been paid.
    pub returning: usize,
    /// Paid fares that have been refunded, or may have been. Their cards keep their rides.
    pub refunded: usize,
    /// Paid fares that another merchant's till must give back.
    pub foreign: usize,
    /// Owed rides that no till gives back: holds, fares of another network, and what is left of honoured ones.
    pub kept: usize,
    /// Whether a return has just been declined or denied.
    #[serde(skip)]
    pub is_paused: bool,
}

enum Return {
    /// With the id of its fare. None if its file cannot be read.
    Begun(TransferId, Option<Transaction>),
    Due(Owed, Transaction),
}

impl<L: Ledger> Gate<L> {
    /// Gives back all that is due, and asks once after each fare that is past its grace. It sends no fare that could still be
    /// paid. `given` is told of each fare that is given back.
    pub async fn give_back_all(&self, mut given: impl FnMut(TransferId, Amount)) -> io::Result<Backlog> {
        let mut paused_until = self.till_paused_until.lock().await;
        let begun = self.folder.returns()?.into_iter().map(|(fare, back)| Return::Begun(fare, back));
        let returns =
            shuffled(begun.chain(self.due_by(now())?.into_iter().map(|(owed, fare)| Return::Due(owed, fare))));
        let returning = async {
            for it in returns {
                match it {
                    Return::Begun(fare, back) => {
                        if self.settle_return(fare, back.as_ref(), &mut paused_until).await? {
                            back.iter().for_each(|back| given(fare, price_of(back)));
                        }
                    }
                    Return::Due(owed, fare) => {
                        if self.make_return(&owed, &fare, &mut paused_until).await? {
                            given(owed.id, Amount(owed.amount));
                        }
                    }
                }
            }
            Ok(())
        };
        let old = stream::iter(shuffled(self.folder.unsettled()?.into_iter().filter(is_past_grace))).map(Ok);
        let asking =
            old.try_for_each_concurrent(ASKED_AT_ONCE, |it| async move { self.ask_after(&it).await.map(drop) });
        let owed = stream::iter(shuffled(self.folder.all_owed()?)).map(Ok);
        let proving = owed.try_for_each_concurrent(ASKED_AT_ONCE, |it| async move { self.restore_proof(&it).await });
        try_join3(returning, asking, proving).await?;
        drop(paused_until);
        self.backlog().await
    }

    pub async fn backlog(&self) -> io::Result<Backlog> {
        let (paused_until, network) = (self.till_paused_until.lock().await, self.options.network);
        let (unsettled, returning) = (self.folder.count_unsettled()?, self.folder.returns()?.len());
        let paid = self.folder.unclaimed(network, Time(u64::MAX))?;
        let refunded = paid.iter().filter(|(owed, _)| self.folder.is_refunded(owed.id)).count();
        let unclaimed = self.due_by(Time(u64::MAX))?.len();
        let foreign = paid.len().saturating_sub(refunded + unclaimed);
        let owed = self.folder.all_owed()?;
        let unproven = owed.iter().filter(|it| self.folder.lacks_proof(it, network)).count();
        let kept = owed.len().saturating_sub(paid.len() + unproven + returning);
        let is_paused = Instant::now() < *paused_until;
        Ok(Backlog { unsettled, unclaimed, unproven, returning, refunded, foreign, kept, is_paused })
    }

    /// What this till is to give back by then, each with its fare.
    fn due_by(&self, time: Time) -> io::Result<Vec<(Owed, Transaction)>> {
        let mut due = self.folder.unclaimed(self.options.network, time)?;
        due.retain(|(owed, fare)| payee_of(fare) == Some(self.options.merchant) && !self.folder.is_refunded(owed.id));
        Ok(due)
    }

    /// In each round it asks after one return, and begins another.
    pub(super) async fn give_back(&self, round: usize) -> io::Result<()> {
        let Ok(mut paused_until) = self.till_paused_until.try_lock() else { return Ok(()) };
        if let Some((fare, back)) = in_turn(self.folder.returns()?, round) {
            self.settle_return(fare, back.as_ref(), &mut paused_until).await?;
        }
        if self.options.till.is_some()
            && let Some((owed, fare)) = in_turn(self.due_by(now())?, round)
        {
            self.make_return(&owed, &fare, &mut paused_until).await?;
        }
        Ok(())
    }

    /// Says whether it is paid.
    async fn make_return(&self, owed: &Owed, fare: &Transaction, paused_until: &mut Instant) -> io::Result<bool> {
        let Some(till) = self.options.till.as_ref().filter(|_| *paused_until <= Instant::now()) else {
            return Ok(false);
        };
        let earlier = self.folder.doubted_return(owed.id);
        let is_doubted = self.folder.is_return_doubted(owed.id)?;
        // M10: the ledger would pay this return beside one that has no number.
        if is_doubted && !earlier.as_ref().is_some_and(is_numbered) {
            if let Some(earlier) = earlier
                && self.attested_payment(&earlier).await.is_some()
            {
                let _turn = self.turn.lock().await;
                return self.folder.end_return(owed.id, true).map(|()| true);
            }
            tracing::warn!("doubted/{} may have given that fare back, and the ledger cannot tell", owed.id);
            return Ok(false);
        }
        let reference = owed.id.to_string().parse().expect("a reference holds an id");
        let leg = Leg { payee: fare.account(), amount: Amount(owed.amount), reference };
        // While it could not be sent, the card had better keep its ride.
        let Some(heeds_numbers) = self.probe_return(leg.clone()).await else { return Ok(false) };
        let mut back = self.debit(till, leg);
        if heeds_numbers {
            let is_young = !is_doubted && now().since(fare.expiry()) < YOUNG;
            let since = if is_young { Hour::NEVER } else { Hour::of(Serial::start_of_refunds(fare.expiry())) };
            back.nonce = numbered(&back, 0, since);
        }
        let (back, turn) = (back.sign(&till.key).into(), self.turn.lock().await);
        let is_begun = self.folder.begin_return(owed, &back)?;
        drop(turn);
        Ok(is_begun && self.settle_return(owed.id, Some(&back), paused_until).await?)
    }

    /// None unless it is denied. Otherwise whether the merchant's shard heeds a debit's number (M10).
    async fn probe_return(&self, leg: Leg) -> Option<bool> {
        let stranger = Till { key: penniless_key(), under: None };
        let mut probe = self.debit(&stranger, leg);
        probe.nonce = numbered(&probe, Serial::PROBE, Hour::NEVER);
        let verdict = self.ledger.ask(&probe.sign(&stranger.key).into()).await?;
        Some(denial_in(&verdict)? == Denial::Repeated)
    }

    fn debit(&self, by: &Till, leg: Leg) -> AccountOperation {
        let debit = Debit { authorization: by.under, expected: None, close: false, legs: vec![leg] };
        new_operation(self.options.network, self.options.merchant, by.key.public(), debit.into())
    }

    /// Says whether it is paid.
    async fn settle_return(
        &self,
        fare: TransferId,
        back: Option<&Transaction>,
        paused_until: &mut Instant,
    ) -> io::Result<bool> {
        // M10: any till can sign it anew, paid or not.
        let may_sign_anew = back.is_some_and(is_numbered);
        let Some(back) = back.filter(|it| is_well_signed(it)) else {
            tracing::warn!("returning/{fare} is damaged");
            let _turn = self.turn.lock().await;
            return if may_sign_anew { self.folder.doubt_return(fare).map(|()| false) } else { Ok(false) };
        };
        let verdict = self.ledger.ask(back).await;
        let denial = verdict.as_ref().and_then(denial_in);
        let has_had_one = matches!(denial, Some(Denial::Repeated | Denial::Forgotten));
        let charge = match verdict.as_ref().and_then(|it| self.outcome(back, it)) {
            Some(_) if matches!(&verdict, Some(Verdict::Receipt(proven)) if proven.0.is_repeat()) => Charge::Paid,
            Some(_) if has_had_one && self.is_doubted_return_paid(fare).await => Charge::Paid,
            // The refund may have been of a part, so the card keeps its ride.
            Some(_) if has_had_one => {
                tracing::warn!("the fare {fare} may have been refunded, so it is left to the back office");
                let _turn = self.turn.lock().await;
                return self.folder.leave_to_refunds(fare).map(|()| false);
            }
            Some(charge) => charge,
            None if self.attested_payment(back).await.is_some() => Charge::Paid,
            None if may_sign_anew && is_past_grace(back) => {
                let _turn = self.turn.lock().await;
                return self.folder.doubt_return(fare).map(|()| false);
            }
            None => return Ok(false),
        };
        if charge != Charge::Paid {
            let why = denial.map_or(charge.to_string(), |it| it.to_string());
            tracing::warn!("the till has not given back the fare {fare}: {why}");
        }
        // One that only came too late is made anew at once.
        if matches!(charge, Charge::Declined | Charge::Denied) {
            *paused_until = Instant::now() + PAUSE;
        }
        let _turn = self.turn.lock().await;
        self.folder.end_return(fare, charge == Charge::Paid).map(|()| charge == Charge::Paid)
    }

    /// Only by a proof: what the ledger has had in its place may be the refund of a part.
    async fn is_doubted_return_paid(&self, fare: TransferId) -> bool {
        let Some(earlier) = self.folder.doubted_return(fare).filter(is_well_signed) else { return false };
        match self.ledger.ask(&earlier).await.and_then(|it| self.outcome(&earlier, &it)) {
            Some(charge) => charge == Charge::Paid,
            None => self.attested_payment(&earlier).await.is_some(),
        }
    }
}

fn numbered(operation: &AccountOperation, number: u16, since: Hour) -> [u8; 16] {
    Serial { since, number, tag: *operation.nonce.last_chunk().expect("a nonce is longer") }.nonce()
}

/// One of rules 5 is not, nor is a transfer from a till that had an account of its own.
fn is_numbered(back: &Transaction) -> bool {
    matches!(back, Transaction::Operation(it) if Serial::of(&it.operation.nonce).is_some())
}

fn denial_in(verdict: &Verdict) -> Option<Denial> {
    let Verdict::OperationReceipt(proven) = verdict else { return None };
    if let Outcome::Denied(why) = proven.0.settlement().outcome { Some(why) } else { None }
}

/// A pass may be cut short, so those that nothing can settle must not always come first.
fn shuffled<T>(all: impl IntoIterator<Item = T>) -> Vec<T> {
    let mut all = Vec::from_iter(all);
    all.sort_by_cached_key(|_| random_nonce());
    all
}

fn in_turn<T>(all: Vec<T>, round: usize) -> Option<T> {
    let at = round.checked_rem(all.len())?;
    all.into_iter().nth(at)
}
