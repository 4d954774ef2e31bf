//! M5, Q7: what a validator tells a client of a balance, and what it signs.

use crate::stage::{HONEST, OPENING_BALANCE, Shard, fare};
use protocol::wire::{Refusal, Reply, Request};
use protocol::{Amount, BalanceProof, Hash, Invalid, Seat, SignedTransfer, Verifier, Zip215, fixtures};
use ridgeline_validator::{ClientId, Input};
use std::time::Duration;

fn after_a_fare() -> Shard {
    let mut shard = Shard::honest();
    shard.submit(&fare(0, 10), [0]);
    shard.wait(Duration::from_millis(100));
    shard
}

fn proof_at(shard: &Shard, seat: usize) -> BalanceProof {
    BalanceProof::of(&shard.validator(seat).chain().read(Some(&fixtures::address(0))).unwrap()).unwrap()
}

fn attest(proof: &BalanceProof) -> Request {
    Request::AttestBalance { ticket: 0, proof: Box::new(proof.clone()) }
}

fn ask(shard: &mut Shard, seat: usize, request: Request) -> Reply {
    shard.meddling.replies.clear();
    shard.flood(seat, [Input::Request(ClientId(0), request)]);
    shard.meddling.replies.pop().expect("it answers at once").1
}

#[test]
fn a_resend_gets_the_receipt_only_under_the_payers_signature() {
    let (mut shard, genuine) = (after_a_fare(), fare(0, 10));
    let forged = SignedTransfer { signature: fare(0, 11).signature, ..genuine.clone() };
    let refusal = Reply::NotTaken { id: genuine.transfer.id(), why: Refusal::Invalid(Invalid::BadSignature) };
    for seat in [0, 3] {
        assert_eq!(ask(&mut shard, seat, Request::Pay(forged.clone())), refusal);
        assert!(matches!(ask(&mut shard, seat, Request::Pay(genuine.clone())), Reply::Settled { .. }));
    }
}

#[test]
fn a_true_balance_is_signed_even_after_it_has_changed() {
    let mut shard = after_a_fare();
    let proof = proof_at(&shard, 0);
    shard.submit(&fare(0, 20), [0]);
    shard.wait(Duration::from_millis(100));

    let (claim, committee) = (proof.claim().unwrap(), shard.validator(0).chain().committee().clone());
    assert_eq!(claim.balance, Amount(OPENING_BALANCE - 10));
    for seat in Seat::all() {
        let Reply::BalanceAttested { signature, .. } = ask(&mut shard, seat.index(), attest(&proof)) else { panic!() };
        let (key, digest) = (committee.key(seat), claim.digest(&committee.scope));
        assert!(Zip215.all_valid(&[protocol::Check { key, digest, signature }]));
    }
}

#[test]
fn nothing_is_signed_for_a_false_proof_or_a_block_that_is_not_final_here() {
    let mut shard = after_a_fare();
    let lies: [(fn(&mut BalanceProof), _); 5] = [
        (|it| it.account.page[0].1.0 += 1, Refusal::Invalid(Invalid::BadProof)),
        (|it| it.account.owners.generation.0 += 1, Refusal::Invalid(Invalid::BadProof)),
        (|it| it.roots.counts = Hash::ZERO, Refusal::Invalid(Invalid::BadProof)),
        (|it| it.header.body = Hash([1; 32]), Refusal::Invalid(Invalid::WrongBlock)),
        (|it| it.header.height.0 += 1, Refusal::Behind),
    ];
    for (lie, why) in lies {
        for seat in HONEST {
            let mut proof = proof_at(&shard, seat);
            lie(&mut proof);
            assert_eq!(ask(&mut shard, seat, attest(&proof)), Reply::Refused { ticket: 0, why });
        }
    }
}

#[test]
fn one_connection_gets_only_its_allowance_of_signatures() {
    let mut shard = after_a_fare();
    let request = attest(&proof_at(&shard, 2));
    shard.flood(2, [Input::Connected(ClientId(1), fixtures::access_key().public())]);
    shard.flood(2, (0..4000).map(|_| Input::Request(ClientId(1), request.clone())));

    let count = |is: fn(&Reply) -> bool| shard.meddling.replies.iter().filter(|(_, reply)| is(reply)).count();
    let signed = count(|it| matches!(it, Reply::BalanceAttested { .. }));
    assert!((1..3000).contains(&signed), "{signed} were signed");
    assert_eq!(count(|it| matches!(it, Reply::Refused { why: Refusal::Busy, .. })), 4000 - signed);
    assert!(matches!(ask(&mut shard, 2, request), Reply::BalanceAttested { .. }), "another connection is served");
}
