//! Rule 8: a gate gives back what a card has paid it, and has not ridden for.

use super::fare::{is_past_grace, penniless_key};
use super::folder::Owed;
use super::{Charge, Gate, Ledger, Verdict};
use crate::{new_operation, now, random_nonce};
use protocol::{
    Address, Amount, DEFAULT_LIFETIME, Debit, Denial, Hour, Leg, Outcome, SecretKey, Serial, Transaction, Transfer,
    TransferId, once_only,
};
use std::io;
use std::time::{Duration, Instant};

/// After a return that was not paid, as from an empty till.
const PAUSE: Duration = Duration::from_secs(60);

impl<L: Ledger> Gate<L> {
    /// In each round it asks after one return, and begins another.
    pub(super) async fn give_back(&self, round: usize) -> io::Result<()> {
        let Ok(mut paused_until) = self.till_paused_until.try_lock() else { return Ok(()) };
        if let Some((fare, back)) = in_turn(self.folder.returns()?, round) {
            self.settle_return(fare, &back, &mut paused_until).await?;
        }
        let Some(till) = self.options.till.as_ref().filter(|_| *paused_until <= Instant::now()) else { return Ok(()) };
        let Some((owed, account)) = in_turn(self.folder.unclaimed(self.options.network)?, round) else { return Ok(()) };
        // While it could not be sent, the card had better keep its ride.
        let Some(is_once_only) = self.probe_return(account, Amount(owed.amount)).await else { return Ok(()) };
        let nonce = if is_once_only { once_only(random_nonce()) } else { random_nonce() };
        let (back, turn) = (self.transfer_back(till, &owed, account, nonce), self.turn.lock().await);
        let is_begun = self.folder.begin_return(&owed, &back)?;
        drop(turn);
        if is_begun { self.settle_return(owed.id, &back, &mut paused_until).await } else { Ok(()) }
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

    async fn settle_return(&self, fare: TransferId, back: &Transaction, paused_until: &mut Instant) -> io::Result<()> {
        let verdict = self.ledger.ask(back).await;
        let charge = match verdict.as_ref().and_then(|it| self.outcome(back, it)) {
            Some(_) if matches!(&verdict, Some(Verdict::Receipt(proven)) if proven.0.is_repeat()) => Charge::Paid,
            Some(charge) => charge,
            // M10: it can be signed anew, paid or not.
            None if is_past_grace(back) && back.fingerprint().is_some() => Charge::Unknown,
            None => return Ok(()),
        };
        if !matches!(charge, Charge::Paid | Charge::Unknown) {
            tracing::warn!("the till has not given back the fare {fare}: {charge}");
            *paused_until = Instant::now() + PAUSE;
        }
        let _turn = self.turn.lock().await;
        self.folder.end_return(fare, charge == Charge::Paid)
    }
}

fn in_turn<T>(all: Vec<T>, round: usize) -> Option<T> {
    let at = round.checked_rem(all.len())?;
    all.into_iter().nth(at)
}
