//! M3.

use crate::network::*;
use protocol::fixtures::START;
use protocol::wire::Refusal;
use protocol::*;
use ridgeline_chain::{BadBlock, Rejected};

#[test]
fn a_transfer_is_a_duplicate_in_its_block_in_its_branch_and_once_final() {
    let (mut a, fare) = (open(A), pay((A, 0), (B, 0), 1, 0));
    let first = a.child(a.tip(), START, [fare.clone()]);
    let twice = a.execute(a.tip(), stuffed(&first, [fare.clone()]), &Zip215).unwrap_err();
    assert_eq!(twice, BadBlock::Entry { index: 1, why: Rejected::Duplicate });

    let second = a.child(&first, START, []);
    assert_eq!(a.rejection_on(&second, START, fare.clone()), Rejected::Duplicate);
    a.adopt(first);
    assert_eq!(a.rejection_on(&second, START, fare.clone()), Rejected::Duplicate);
    a.adopt(second);
    assert_eq!(a.rejection(fare), Rejected::Duplicate);
}

#[test]
fn a_declined_transfer_stays_declined_when_the_money_comes() {
    let (mut a, fare) = (open(A), transfer((A, 4), (B, 0), 10, 0));
    let declined = a.commit([signed(&fare)])[0];
    a.commit([pay((A, 0), (A, 4), 500, 0)]);
    assert_eq!(a.rejection(signed(&fare)), Rejected::Duplicate);
    assert_eq!((a.receipt(&fare), declined.outcome), (Some(declined), Outcome::Declined));
}

#[test]
fn a_new_transfer_is_live_then_expired_then_refused() {
    let (a, fare) = (open(A), Transfer { expiry: seconds(200), ..transfer((A, 0), (B, 0), 1, 0) });
    let result = |time| {
        let executed = a.child(a.tip(), time, [signed(&fare)]);
        let settled = *executed.settlements().next().unwrap();
        (settled.outcome.word(), opened(&settled, &fare), executed.counts(B).sent)
    };
    let refusal = |time| a.rejection_on(a.tip(), time, signed(&fare));
    assert_eq!(refusal(fare.expiry - MAX_LIFETIME - TICK), Rejected::Refused(Refusal::TooEarly));
    assert_eq!(result(fare.expiry - MAX_LIFETIME), ("paid", 999, 1));
    assert_eq!(result(fare.expiry), ("paid", 999, 1));
    assert_eq!(result(fare.expiry + TICK), ("expired", 1000, 0));
    assert_eq!(result(fare.expiry + GRACE), ("expired", 1000, 0));
    assert_eq!(refusal(fare.expiry + GRACE + TICK), Rejected::Refused(Refusal::PastGrace));
}

#[test]
fn a_transfer_is_remembered_for_exactly_as_long_as_it_could_execute() {
    let (mut a, fare) = (open(A), transfer((A, 0), (B, 0), 1, 0));
    let paid = a.commit([signed(&Transfer { expiry: seconds(1), ..fare.clone() }), signed(&fare)])[1];

    a.run_until(fare.expiry + GRACE);
    assert_eq!((a.receipt(&fare), a.first_remembered()), (Some(paid), Height(1)));
    assert_eq!(a.rejection(signed(&fare)), Rejected::Duplicate);

    a.commit_at(fare.expiry + GRACE + TICK, []);
    assert_eq!((a.receipt(&fare), a.final_hash(Height(1))), (None, None));
    assert_eq!(a.rejection(signed(&fare)), Rejected::Refused(Refusal::PastGrace));
}

#[test]
fn what_is_forgotten_does_not_depend_on_when_blocks_became_final() {
    let (mut prompt, mut late) = (open(A), open(A));
    let mut parent = late.tip().clone();
    // One block is dated a day ahead. Its settlement is renewed, and the steady clock loses the two steps beside it.
    let times = (0..=470).step_by(5).map(|time| if time == 100 { 86_400 } else { time });
    for (nonce, time) in (0..).zip(times) {
        let fare = Transfer { expiry: seconds(time + nonce % 3 * 60), ..transfer((A, 0), (B, 0), 1, nonce) };
        prompt.commit_at(seconds(time), [signed(&fare)]);
        parent = late.insert(late.execute(&parent, block(prompt.tip()), &Zip215).unwrap());
    }
    late.make_final(&parent);
    assert_eq!(late.first_remembered(), Height(57));
    assert!(late.receipt(&Transfer { expiry: seconds(86_520), ..transfer((A, 0), (B, 0), 1, 20) }).is_some());
    assert_eq!(parts(&late), parts(&prompt));
}

#[test]
fn every_record_is_proven_whatever_the_size_of_its_block() {
    let (mut a, mut nonces) = (open(A), 0..);
    for size in [1, 2, 31, 32, 33, 64, 97, 300] {
        let fares: Vec<_> = nonces.by_ref().take(size).map(|nonce| transfer((A, 0), (B, 0), 1, nonce)).collect();
        let settled = a.commit_unsigned(fares.clone());
        let height = a.tip().id().height;
        let anchor = a.anchor(height).verify(&a.committees(), &Zip215).unwrap();
        let proven = a.prove(height, &Vec::from_iter((0..size as u32).rev()));
        assert!(proven.iter().map(|(settlement, _)| settlement).eq(settled.iter().rev()));
        for (fare, (settlement, proof)) in fares.into_iter().rev().zip(proven) {
            Receipt::under(&anchor, fare, settlement, proof).unwrap();
        }
    }
}

#[test]
fn the_index_keeps_up_as_the_memory_grows_and_slides() {
    let (mut a, mut executed) = (open(A), Vec::new());
    for round in 0..30 {
        let time = seconds(20 * round);
        a.run_until(time);
        let fare = |nonce| Transfer { expiry: time, ..transfer((A, 0), (A, 0), 1, nonce) };
        executed.extend(a.commit_unsigned((0..round % 7 * 100).map(fare)));
        for settled in &executed {
            let found = a.recall(&settled.id).map(|recalled| (recalled.height, recalled.record));
            let expected =
                (time <= settled.expiry + GRACE).then_some((settled.position.height, settled.position.index));
            assert_eq!(found, expected);
        }
    }
}
