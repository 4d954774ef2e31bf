//! Governance knows work that was dropped from work that was done.

use crate::bench::*;
use protocol::*;

/// Gives the commands before any of their work is done, and says of each whether it was called off.
fn called_off<const N: usize>(actions: [Action; N]) -> [bool; N] {
    let mut bench = Bench::new(3, |genesis| genesis.directory.standbys = (0..7).map(|n| standby(n, "x")).collect());
    let numbers = actions.map(|action| {
        bench.command(action);
        bench.state.totals().decisions
    });
    bench.run(2, |_, _, _| ());
    numbers.map(|number| bench.state.is_called_off(number))
}

#[test]
fn a_move_is_called_off_by_a_cancellation_or_a_drain_of_its_recipient() {
    let moving = || Action::Move { from: A, to: Some(B), buckets: 100 };
    assert_eq!(called_off([moving()]), [false]);
    assert_eq!(called_off([moving(), Action::CancelMoves]), [true, false]);
    assert_eq!(called_off([moving(), Action::Drain { shard: B }]), [true, false]);
}

#[test]
fn a_drain_outlasts_the_cancelling_of_its_moves_but_not_another_role() {
    let drain = |shard| Action::Drain { shard };
    assert_eq!(called_off([drain(A), Action::CancelMoves]), [false, false]);
    assert_eq!(called_off([drain(A), drain(B)]), [false, false]);
    assert_eq!(called_off([drain(A), Action::Retire { shard: A }]), [true, false]);
    assert_eq!(called_off([Action::Retire { shard: A }, Action::Refill { shard: A }]), [true, false]);
}

#[test]
fn a_replacement_is_called_off_with_its_standby_and_a_founding_with_its_shard() {
    let chosen = standby(0, "x").key;
    let replace = Action::Replace { validator: key(A, 0), standby: Some(chosen) };
    assert_eq!(called_off([replace, Action::RemoveStandby { key: chosen }]), [true, false]);
    let found = Action::AddShard { standbys: Vec::new() };
    assert_eq!(called_off([found, Action::Retire { shard: ShardId(3) }]), [true, false]);
}
