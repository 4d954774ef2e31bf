//! No one gate can use up the limit of the refund service's card: each leaves the others at least as much as it has taken.

use client::gate::{Allowance, Setback};
use protocol::{Amount, TransferId};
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
    /// Each fare counts once, however often it is reported.
    fares: HashMap<TransferId, Claim>,
    /// The sum of their [`Claim::weight`]s.
    weight: u128,
}

#[derive(Clone, Copy, Default)]
struct Claim {
    due: Amount,
    is_paid: bool,
}

impl Claim {
    /// What the card must have left for it. A refund's key may cost the card a unit, and one that is under way must still be paid.
    fn weight(self) -> u128 {
        let due = u128::from(self.due.0);
        if self.is_paid { due + 1 } else { 2 * due }
    }
}

impl Taken {
    fn since(since: Instant) -> Self {
        Self { since, fares: HashMap::new(), weight: 0 }
    }

    fn set(&mut self, fare: TransferId, claim: Claim) {
        self.weight = self.weight + claim.weight() - self.fares.insert(fare, claim).unwrap_or_default().weight();
    }
}

/// For one report.
pub struct Share<'a> {
    shares: &'a Shares,
    reporter: &'a str,
    left: Amount,
    period: Duration,
    /// What its fare counted for before it reserved more.
    before: Option<Claim>,
}

impl Shares {
    /// `left` is what the card has left of this `period`.
    pub fn of<'a>(&'a self, reporter: &'a str, left: Amount, period: Duration) -> Share<'a> {
        Share { shares: self, reporter, left, period: if period.is_zero() { DAY } else { period }, before: None }
    }
}

impl Share<'_> {
    fn change<T>(&self, change: impl FnOnce(&mut Taken) -> T) -> T {
        let (mut all, now) = (self.shares.0.lock().expect("nothing panics under this lock"), Instant::now());
        let taken = all.entry(self.reporter.into()).or_insert_with(|| Taken::since(now));
        if taken.since.elapsed() >= self.period {
            *taken = Taken::since(now);
        }
        change(taken)
    }
}

impl Allowance for Share<'_> {
    fn reserve(&mut self, fare: TransferId, due: Amount) -> Result<(), Setback> {
        self.before = self.change(|taken| {
            let (old, new) = (taken.fares.get(&fare).copied().unwrap_or_default(), Claim { due, is_paid: false });
            if due <= old.due {
                return Ok(None);
            }
            if taken.weight + new.weight() - old.weight() > u128::from(self.left.0) {
                return Err(Setback::OverShare);
            }
            taken.set(fare, new);
            Ok(Some(old))
        })?;
        Ok(())
    }

    /// A fare that another has refunded costs its reporter nothing. One that an earlier report had reserved may have been paid by that.
    fn settle(&mut self, fare: TransferId, paid: Amount) {
        self.change(|taken| {
            let now = taken.fares.get(&fare).copied().unwrap_or_default();
            match self.before {
                Some(before) if !now.is_paid && paid == Amount::ZERO => taken.set(fare, before),
                Some(before) if !now.is_paid => {
                    taken.set(fare, Claim { due: Amount(before.due.0 + paid.0), is_paid: true })
                }
                _ => taken.set(fare, Claim { due: now.due.max(paid), is_paid: true }),
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fare(number: u64) -> TransferId {
        TransferId([number as u8; 32])
    }

    #[test]
    fn reports_at_once_take_no_more_than_reports_in_turn() {
        let shares = Shares::default();
        let reserve = |name, number, left, period| {
            let mut share = shares.of(name, Amount(left), period);
            share.reserve(fare(number), Amount(100)).ok().map(|()| share)
        };
        assert_eq!((0..10).filter_map(|it| reserve("at once", it, 1_000, DAY)).count(), 5);
        let pay = |paid: u64| {
            reserve("thief", paid, 1_010 - 101 * paid, DAY).map(|mut it| it.settle(fare(paid), Amount(100)))
        };
        assert_eq!((0..10).map_while(pay).count(), 5);
        assert!(reserve("honest", 6, 505, DAY).is_some());
        assert!(reserve("thief", 7, 505, Duration::from_nanos(1)).is_some());
    }

    #[test]
    fn fares_that_another_has_refunded_take_nothing() {
        let shares = Shares::default();
        for number in 0..10 {
            let mut share = shares.of("gate", Amount(500), DAY);
            assert!(share.reserve(fare(number), Amount(100)).is_ok());
            share.settle(fare(number), Amount::ZERO);
        }
    }

    #[test]
    fn a_refund_that_got_no_answer_counts_once_however_often_it_is_sent() {
        let shares = Shares::default();
        let reserve = |number| shares.of("gate", Amount(500), DAY).reserve(fare(number), Amount(100)).is_ok();
        assert_eq!([0, 0, 0, 1, 2, 0, 1].map(reserve), [true, true, true, true, false, true, true]);
    }
}
