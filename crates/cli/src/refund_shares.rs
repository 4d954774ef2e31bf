//! No one gate can use up the limit of the refund service's card: each leaves the others at least as much as it has taken.

use client::gate::Setback;
use protocol::Amount;
use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// For a card whose limit is never renewed.
const DAY: Duration = Duration::from_secs(24 * 3600);

/// By the name of a token or a credential. It is kept in memory: a second service or a restart lets a thief take half of
/// the rest, and never all.
#[derive(Default)]
pub struct Shares(Mutex<HashMap<String, Taken>>);

struct Taken {
    since: Instant,
    paid: u128,
    /// By refunds that are under way, of which the card may know nothing yet.
    reserved: u128,
}

/// It is given back when it is dropped.
pub struct Reservation<'a> {
    shares: &'a Shares,
    reporter: &'a str,
    amount: u128,
}

impl Shares {
    /// `left` is what the card has left of this `period`.
    pub fn reserve<'a>(
        &'a self,
        reporter: &'a str,
        amount: Amount,
        left: Amount,
        period: Duration,
    ) -> Result<Reservation<'a>, Setback> {
        let (mut all, amount, since) = (self.lock(), u128::from(amount.0), Instant::now());
        let taken = all.entry(reporter.into()).or_insert(Taken { since, paid: 0, reserved: 0 });
        if taken.since.elapsed() >= if period.is_zero() { DAY } else { period } {
            (taken.since, taken.paid) = (since, 0);
        }
        if taken.paid + 2 * (taken.reserved + amount) > u128::from(left.0) {
            return Err(Setback::OverShare);
        }
        taken.reserved += amount;
        Ok(Reservation { shares: self, reporter, amount })
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<String, Taken>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl Reservation<'_> {
    /// A refund's key may cost the card a unit too.
    pub fn spend(self, paid: Amount) {
        self.change(|it| it.paid += u128::from(paid.0) + u128::from(paid > Amount::ZERO));
    }

    fn change(&self, change: impl FnOnce(&mut Taken)) {
        change(self.shares.lock().get_mut(self.reporter).expect("no reporter is removed"));
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.change(|it| it.reserved -= self.amount);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_at_once_take_no_more_than_reports_in_turn() {
        let shares = Shares::default();
        let reserve = |name, left| shares.reserve(name, Amount(100), Amount(left), DAY).ok();
        let at_once = Vec::from_iter((0..10).filter_map(|_| reserve("thief", 1_000)));
        assert_eq!(at_once.len(), 5);
        drop(at_once);
        let in_turn = (0..10).map_while(|paid| reserve("thief", 1_010 - 101 * paid).map(|it| it.spend(Amount(100))));
        assert_eq!(in_turn.count(), 5);
        assert!(reserve("honest", 505).is_some());
        assert!(shares.reserve("thief", Amount(100), Amount(505), Duration::from_nanos(1)).is_ok());
    }
}
