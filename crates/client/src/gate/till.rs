//! Rule 8: a gate gives back what a card has paid it, and has not ridden for.

use super::fare::{is_past_grace, is_well_signed, penniless_key, price_of};
use super::folder::Owed;
use super::{Charge, Gate, Ledger, Verdict};
use crate::{new_operation, now, random_nonce};
use protocol::{
    Address, Amount, DEFAULT_LIFETIME, Debit, Denial, Hour, Leg, Outcome, SecretKey, Serial, Time, Transaction,
    Transfer, TransferId, once_only,
};
use std::io;
use std::time::{Duration, Instant};

/// After a return that was declined.
const PAUSE: Duration = Duration::from_secs(60);

/// What [`Gate::give_back_all`] has left in the folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Backlog {
    /// Fares that may have been paid.
    pub unsettled: usize,
    /// Paid fares that have yet to be given back.
    pub unclaimed: usize,
    /// Returns that may have been paid.
    pub returning: usize,
    /// Owed rides that no till gives back: holds, fares of another network, and what is left of honoured ones.
    pub kept: usize,
    /// Whether a return has just been declined.
    #[serde(skip)]
    pub is_paused: bool,
}

impl<L: Ledger> Gate<L> {
    /// Gives back all that is due, and asks once after each fare that is past its grace. It sends no fare that could still be
    /// paid. `given` is told of each fare that is given back.
    pub async fn give_back_all(&self, mut given: impl FnMut(TransferId, Amount)) -> io::Result<Backlog> {
        let (mut paused_until, network) = (self.till_paused_until.lock().await, self.options.network);
        for (fare, back) in self.folder.returns()? {
            if self.settle_return(fare, back.as_ref(), &mut paused_until).await? {
                back.iter().for_each(|back| given(fare, price_of(back)));
            }
        }
        for (owed, account) in self.folder.unclaimed(network, now())? {
            if self.make_return(&owed, account, &mut paused_until).await? {
                given(owed.id, Amount(owed.amount));
            }
        }
        for fare in self.folder.unsettled()?.iter().filter(|it| is_past_grace(it)) {
            self.ask_after(fare).await?;
        }
        drop(paused_until);
        self.backlog().await
    }

    pub async fn backlog(&self) -> io::Result<Backlog> {
        let (paused_until, network) = (self.till_paused_until.lock().await, self.options.network);
        let (unsettled, returning) = (self.folder.unsettled()?.len(), self.folder.returns()?.len());
        let unclaimed = self.folder.unclaimed(network, Time(u64::MAX))?.len();
        let kept = self.folder.count_owed()?.saturating_sub(unclaimed + returning);
        Ok(Backlog { unsettled, unclaimed, returning, kept, is_paused: Instant::now() < *paused_until })
    }

    /// In each round it asks after one return, and begins another.
    pub(super) async fn give_back(&self, round: usize) -> io::Result<()> {
        let Ok(mut paused_until) = self.till_paused_until.try_lock() else { return Ok(()) };
        if let Some((fare, back)) = in_turn(self.folder.returns()?, round) {
            self.settle_return(fare, back.as_ref(), &mut paused_until).await?;
        }
        if self.options.till.is_some()
            && let Some((owed, account)) = in_turn(self.folder.unclaimed(self.options.network, now())?, round)
        {
            self.make_return(&owed, account, &mut paused_until).await?;
        }
        Ok(())
    }

    /// Says whether it is paid.
    async fn make_return(&self, owed: &Owed, account: Address, paused_until: &mut Instant) -> io::Result<bool> {
        let Some(till) = self.options.till.as_ref().filter(|_| *paused_until <= Instant::now()) else {
            return Ok(false);
        };
        // M10: the ledger would pay another till's return beside this one's.
        let earlier = self.folder.doubted_return(owed.id);
        if earlier.is_none() && self.folder.is_return_doubted(owed.id)? {
            tracing::warn!("doubted/{} cannot be read, so any till may have given that fare back", owed.id);
            return Ok(false);
        }
        if let Some(earlier) = earlier.filter(|it| it.account() != Address(till.public())) {
            if self.attested_payment(&earlier).await.is_none() {
                tracing::warn!("the till {} may have given back the fare {}", earlier.account(), owed.id);
                return Ok(false);
            }
            let _turn = self.turn.lock().await;
            return self.folder.end_return(owed.id, true).map(|()| true);
        }
        // While it could not be sent, the card had better keep its ride.
        let Some(is_once_only) = self.probe_return(account, Amount(owed.amount)).await else { return Ok(false) };
        let nonce = if is_once_only { once_only(random_nonce()) } else { random_nonce() };
        let (back, turn) = (self.transfer_back(till, owed, account, nonce), self.turn.lock().await);
        let is_begun = self.folder.begin_return(owed, &back)?;
        drop(turn);
        Ok(is_begun && self.settle_return(owed.id, Some(&back), paused_until).await?)
    }

    /// None without a receipt. Otherwise whether the ledger runs a once-only transfer once (M10).
    async fn probe_return(&self, payee: Address, amount: Amount) -> Option<bool> {
        let (key, legs) = (penniless_key(), vec![Leg { payee, amount, reference: Default::default() }]);
        let debit = Debit { authorization: None, expected: None, close: false, legs };
        let mut probe = new_operation(self.options.network, Address(key.public()), key.public(), debit.into());
        probe.nonce = Serial { since: Hour::NEVER, number: Serial::PROBE, tag: [0; 6] }.nonce();
        let Verdict::OperationReceipt(proven) = self.ledger.ask(&probe.sign(&key).into()).await? else { return None };
        Some(proven.0.settlement().outcome == Outcome::Denied(Denial::Repeated))
    }

    fn transfer_back(&self, from: &SecretKey, owed: &Owed, payee: Address, nonce: [u8; 16]) -> Transaction {
        let (network, payer, amount) = (self.options.network, Address(from.public()), Amount(owed.amount));
        let reference = format!("unused/{}", &owed.id.to_string()[..32]).parse().expect("it is short and plain");
        let expiry = now() + DEFAULT_LIFETIME;
        Transfer { network, payer, payee, amount, nonce, reference, expiry }.sign(from).into()
    }

    /// Says whether it is paid.
    async fn settle_return(
        &self,
        fare: TransferId,
        back: Option<&Transaction>,
        paused_until: &mut Instant,
    ) -> io::Result<bool> {
        // M10: the same till can sign it anew, paid or not.
        let till = self.options.till.as_ref().map(|till| Address(till.public()));
        let may_sign_anew = back.is_some_and(|it| Some(it.account()) == till && it.fingerprint().is_some());
        let Some(back) = back.filter(|it| is_well_signed(it)) else {
            tracing::warn!("returning/{fare} is damaged");
            let _turn = self.turn.lock().await;
            return if may_sign_anew { self.folder.doubt_return(fare).map(|()| false) } else { Ok(false) };
        };
        let verdict = self.ledger.ask(back).await;
        let charge = match verdict.as_ref().and_then(|it| self.outcome(back, it)) {
            Some(_) if matches!(&verdict, Some(Verdict::Receipt(proven)) if proven.0.is_repeat()) => Charge::Paid,
            Some(charge) => charge,
            None if self.attested_payment(back).await.is_some() => Charge::Paid,
            None if may_sign_anew && is_past_grace(back) => {
                let _turn = self.turn.lock().await;
                return self.folder.doubt_return(fare).map(|()| false);
            }
            None => return Ok(false),
        };
        if charge != Charge::Paid {
            tracing::warn!("the till has not given back the fare {fare}: {charge}");
        }
        // One that only came too late is made anew at once.
        if charge == Charge::Declined {
            *paused_until = Instant::now() + PAUSE;
        }
        let _turn = self.turn.lock().await;
        self.folder.end_return(fare, charge == Charge::Paid).map(|()| charge == Charge::Paid)
    }
}

fn in_turn<T>(all: Vec<T>, round: usize) -> Option<T> {
    let at = round.checked_rem(all.len())?;
    all.into_iter().nth(at)
}
