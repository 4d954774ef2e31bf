//! Rule 8: a gate gives back what a card has paid it, and has not ridden for.

use super::fare::penniless_key;
use super::folder::Owed;
use super::{Charge, Gate, Ledger};
use crate::{now, random_nonce};
use protocol::{Address, Amount, DEFAULT_LIFETIME, SecretKey, Transaction, Transfer, TransferId};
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
        let probe = self.transfer_back(&penniless_key(), &owed, account);
        if !self.ledger.ask(&probe).await.is_some_and(|it| it.is_receipt()) {
            return Ok(());
        }
        let (back, turn) = (self.transfer_back(till, &owed, account), self.turn.lock().await);
        let is_begun = self.folder.begin_return(&owed, &back)?;
        drop(turn);
        if is_begun { self.settle_return(owed.id, &back, &mut paused_until).await } else { Ok(()) }
    }

    fn transfer_back(&self, from: &SecretKey, owed: &Owed, payee: Address) -> Transaction {
        let (network, payer, amount) = (self.options.network, Address(from.public()), Amount(owed.amount));
        let reference = format!("unused/{}", &owed.id.to_string()[..32]).parse().expect("it is short and plain");
        let (nonce, expiry) = (random_nonce(), now() + DEFAULT_LIFETIME);
        Transfer { network, payer, payee, amount, nonce, reference, expiry }.sign(from).into()
    }

    async fn settle_return(&self, fare: TransferId, back: &Transaction, paused_until: &mut Instant) -> io::Result<()> {
        let Some(charge) = self.ledger.ask(back).await.and_then(|it| self.outcome(back, &it)) else { return Ok(()) };
        if charge != Charge::Paid {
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
