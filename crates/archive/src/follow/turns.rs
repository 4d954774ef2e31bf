//! Whose turn it is to be asked. Each seat gets an equal share of the archive's time, and not of its requests, so one
//! that is slow, or gives little, wastes only its own share.

use protocol::{SEATS, Seat};
use std::time::Duration;

#[derive(Default)]
pub(super) struct Turns {
    pub seat: Seat,
    /// How much more time each has had than the one that was last chosen.
    lead: [Duration; SEATS],
}

impl Turns {
    /// The turn that ends has lasted so long. If no seat is good, all are asked one after another.
    pub fn pass(&mut self, lasted: Duration, is_good: impl Fn(&Seat) -> bool) {
        self.lead[self.seat.index()] += lasted;
        let next = self.seat.after(1);
        self.seat = next.round().filter(is_good).min_by_key(|seat| self.lead[seat.index()]).unwrap_or(next);
        let chosen = self.lead[self.seat.index()];
        self.lead = self.lead.map(|lead| lead.saturating_sub(chosen));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_bad_seats_waste_no_more_than_their_share_of_the_time() {
        for (honest_ms, bad_ms) in [(20, 2700), (20, 290), (400, 2700), (400, 1)] {
            let (mut turns, mut spent) = (Turns::default(), [0, 0]);
            while spent[0] + spent[1] < 300_000 {
                let is_bad = [3, 5].contains(&turns.seat.index());
                let lasted = if is_bad { bad_ms } else { honest_ms };
                spent[usize::from(is_bad)] += lasted;
                turns.pass(Duration::from_millis(lasted), |seat| seat.index() != 0);
            }
            assert!(spent[0] > 190_000, "with turns of {honest_ms} and {bad_ms} ms, the time went {spent:?}");
        }
    }
}
