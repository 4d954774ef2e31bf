//! No one gate can use up the limit of the refund service's card: each leaves the others at least as much as it has taken.

use client::gate::{Allowance, Setback};
use protocol::Amount;
use std::collections::HashMap;
use std::sync::Mutex;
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

/// For one report. What it has reserved is given back when it is dropped.
pub struct Share<'a> {
    shares: &'a Shares,
    reporter: &'a str,
    left: Amount,
    period: Duration,
    reserved: u128,
}

impl Shares {
    /// `left` is what the card has left of this `period`.
    pub fn of<'a>(&'a self, reporter: &'a str, left: Amount, period: Duration) -> Share<'a> {
        Share { shares: self, reporter, left, period: if period.is_zero() { DAY } else { period }, reserved: 0 }
    }
}

impl Share<'_> {
    fn change<T>(&self, change: impl FnOnce(&mut Taken) -> T) -> T {
        let (mut all, since) = (self.shares.0.lock().expect("nothing panics under this lock"), Instant::now());
        let taken = all.entry(self.reporter.into()).or_insert(Taken { since, paid: 0, reserved: 0 });
        if taken.since.elapsed() >= self.period {
            (taken.since, taken.paid) = (since, 0);
        }
        change(taken)
    }
}

impl Allowance for Share<'_> {
    fn reserve(&mut self, most: Amount) -> Result<(), Setback> {
        let most = u128::from(most.0);
        self.change(|taken| {
            if most > 0 && taken.paid + 2 * (taken.reserved + most) > u128::from(self.left.0) {
                return Err(Setback::OverShare);
            }
            taken.reserved += most;
            Ok(())
        })?;
        self.reserved += most;
        Ok(())
    }

    /// A refund's key may cost the card a unit too.
    fn spend(&mut self, paid: Amount) {
        self.change(|taken| taken.paid += u128::from(paid.0) + u128::from(paid > Amount::ZERO));
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        self.change(|taken| taken.reserved -= self.reserved);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_at_once_take_no_more_than_reports_in_turn() {
        let shares = Shares::default();
        let reserve = |name, left, period| {
            let mut share = shares.of(name, Amount(left), period);
            share.reserve(Amount(100)).ok().map(|()| share)
        };
        let at_once = Vec::from_iter((0..10).filter_map(|_| reserve("thief", 1_000, DAY)));
        assert_eq!(at_once.len(), 5);
        drop(at_once);
        let pay = |paid: u64| reserve("thief", 1_010 - 101 * paid, DAY).map(|mut it| it.spend(Amount(100)));
        assert_eq!((0..10).map_while(pay).count(), 5);
        assert!(reserve("honest", 505, DAY).is_some());
        assert!(reserve("thief", 505, Duration::from_nanos(1)).is_some());
    }
}
