//! G5: where a rescue starts.

use crate::bench::*;
use protocol::*;
use ridgeline_governance::Rescue;

/// Blocks are named by numbers whose last digit is their height.
fn block(name: u8) -> BlockId {
    BlockId { height: Height(u64::from(name % 10)), hash: Hash([name; 32]) }
}

fn holds(epoch: u64, view: u64, lock: u8, tail: &[u8]) -> Testimony {
    Testimony {
        halt: 1,
        epoch: Epoch(epoch),
        members: fixtures::committee(A).keys(),
        lock_view: View(view),
        lock: block(lock),
        tail: tail.iter().map(|&name| block(name).hash).collect(),
        ending: None,
        proof: None,
    }
}

fn start(testimonies: impl IntoIterator<Item = impl Into<Option<Testimony>>>) -> Option<(u64, BlockId)> {
    let survivors = (0..).map(|seat| key(A, seat % SEATS)).zip(testimonies.into_iter().map(Into::into)).collect();
    let members = fixtures::committee(A).members;
    let rescue = Rescue { shard: A, decision: 1, halt: 1, survivors, members, chartered: false };
    rescue.start().map(|(epoch, block)| (epoch.0, block))
}

/// The first survivor has lost its seat.
fn without_the_first() -> [PublicKey; SEATS] {
    let mut members = fixtures::committee(A).keys();
    members[0] = standby(0, "x").key;
    members
}

#[test]
fn it_goes_as_far_as_three_have_voted() {
    assert_eq!(
        start([holds(0, 0, 1, &[2, 3, 4]), holds(0, 0, 2, &[3]), holds(0, 0, 0, &[1, 2, 3, 14])]),
        Some((0, block(3)))
    );
    let four = [holds(0, 0, 1, &[12]), holds(0, 0, 1, &[2, 3]), holds(0, 0, 1, &[2, 3]), holds(0, 0, 1, &[2])];
    assert_eq!(start(four), Some((0, block(2))));
}

#[test]
fn one_lock_is_enough_and_locks_rank_by_epoch_then_view_then_height() {
    let behind = || holds(0, 5, 1, &[2, 3]);
    assert_eq!(start([behind(), holds(0, 5, 6, &[7]), behind()]), Some((0, block(6))));
    assert_eq!(start([holds(0, 5, 6, &[]), holds(0, 6, 14, &[]), behind()]), Some((0, block(14))));
    assert_eq!(start([holds(0, 9, 6, &[]), behind(), holds(1, 0, 14, &[])]), Some((1, block(14))));
}

#[test]
fn it_waits_for_every_survivor() {
    assert_eq!(start([Some(holds(0, 0, 1, &[])), Some(holds(0, 0, 1, &[])), Some(holds(0, 0, 1, &[])), None]), None);
}

/// Otherwise that committee could have finalized blocks of which no survivor knows.
#[test]
fn three_survivors_must_sit_in_the_latest_committee_and_in_one_that_the_start_brings_in() {
    let ends = || Testimony { ending: Some((block(2), without_the_first())), ..holds(0, 0, 1, &[2]) };
    assert_eq!(start([ends(), ends(), ends()]), None);
    assert_eq!(start([ends(), ends(), ends(), ends()]), Some((0, block(2))));
    assert_eq!(start([ends(), ends(), holds(0, 0, 1, &[])]), Some((0, block(1))));

    let has_moved_on = Testimony { members: without_the_first(), ..holds(1, 0, 2, &[]) };
    assert_eq!(start([ends(), ends(), has_moved_on]), None);
}
