//! M9: a shard says "never executed" only of what never ran, and never can.

use crate::handovers::{Parties, RIDER, deliver};
use crate::network::*;
use protocol::wire::Refusal;
use protocol::*;

const LATER_S: u64 = 200;
const TOO_MUCH: u64 = 1 << 50;

fn claim(nonce: u64) -> AbsenceClaim {
    AbsenceClaim::of(&transfer(RIDER, (A, 1), 1, nonce).sign(key(RIDER)).into())
}

/// Transfer 0 has been paid, and forgotten. Transfer 1 was never sent, and a third was declined.
fn long_after_a_fare() -> Parties {
    let mut all = Parties::new();
    all.a.commit([pay(RIDER, (A, 1), 1, 0), pay(RIDER, (A, 1), TOO_MUCH, 2)]);
    assert_eq!(all.a.check_absence(&claim(1)), Err(Refusal::Behind));
    for time in (5..=LATER_S).step_by(5).map(seconds) {
        for chain in [&mut all.governance, &mut all.a, &mut all.b] {
            chain.commit_at(time, []);
        }
        assert_eq!(all.a.check_absence(&claim(0)), Err(Refusal::Gone));
        assert_eq!(all.a.check_absence(&claim(1)).is_ok(), time > claim(1).expiry + GRACE);
        assert_eq!(all.a.fate(&claim(0)), Ok(Fate::Paid));
    }
    assert_eq!(all.a.recall(&claim(0).id), None);
    all
}

#[test]
fn only_the_accounts_own_shard_and_network_deny_a_transfer() {
    let all = long_after_a_fare();
    assert_eq!(all.b.check_absence(&claim(0)), Err(Refusal::Moved(A)));
    let foreign = AbsenceClaim { network: NetworkId([0xab; 16]), ..claim(1) };
    assert_eq!(all.a.check_absence(&foreign), Err(Refusal::Invalid(Invalid::WrongNetwork)));
}

#[test]
fn what_was_forgotten_before_a_snapshot_is_not_denied() {
    let restored = restore(A, &parts(&long_after_a_fare().a)).unwrap();
    assert_eq!(restored.check_absence(&claim(0)), Err(Refusal::Gone));
}

#[test]
fn what_was_forgotten_before_a_move_is_not_denied() {
    let (mut all, now) = (long_after_a_fare(), seconds(LATER_S));
    all.order(B, now);
    deliver(&all.governance, &mut all.a, now);
    deliver(&all.a, &mut all.b, now);
    assert_eq!([&all.a, &all.b].map(|it| it.check_absence(&claim(0))), [Err(Refusal::Moved(B)), Err(Refusal::Gone)]);
}

#[test]
fn of_what_is_forgotten_only_what_was_paid_is_called_paid() {
    let all = long_after_a_fare();
    let declined = AbsenceClaim::of(&transfer(RIDER, (A, 1), TOO_MUCH, 2).sign(key(RIDER)).into());
    let fates = [claim(0), claim(1), declined].map(|it| all.a.fate(&it));
    assert_eq!(fates, [Ok(Fate::Paid), Ok(Fate::NeverRan), Err(Refusal::Gone)]);
}
