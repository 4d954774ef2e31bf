//! S3, S4, S8, L2: what validators' signatures amount to.

use crate::samples::*;
use ridgeline_protocol::fixtures::{self, certify, finalize};
use ridgeline_protocol::*;

fn verify(certificate: Certificate) -> Result<Strength, Invalid> {
    certificate.verify(&committee(0), &Zip215).map(|verified| verified.strength().unwrap())
}

#[test]
fn every_set_of_signers_of_every_kind_has_the_strength_of_the_table() {
    for kind in [Kind::Propose, Kind::Vote, Kind::Open, Kind::Commit] {
        let all = certify(SHARD, statement(kind, 2), 0..7);
        for set in 0..1_u32 << 7 {
            let mut certificate = all.clone();
            certificate.signatures.retain(|(seat, _)| set >> seat.index() & 1 == 1);
            let expected = match (kind, set.count_ones()) {
                (Kind::Propose, _) | (_, 0..=4) => Err(Invalid::NoQuorum),
                (Kind::Vote, 7) => Ok(Strength::Fast),
                (Kind::Commit, _) => Ok(Strength::Commit),
                _ => Ok(Strength::Lock),
            };
            assert_eq!(verify(certificate.clone()), expected);
            let is_final = FinalHeader { header: header(), certificate }.checks(&committee(0)).is_ok();
            assert_eq!(is_final, matches!(expected, Ok(Strength::Fast | Strength::Commit)));
        }
    }
}

#[test]
fn a_signer_counts_once_and_only_in_its_own_seat() {
    for seats in [&[0, 1, 2, 3, 3][..], &[0, 1, 2, 3, 0], &[1, 0, 2, 3, 4], &[0, 1, 2, 3, 4, 5, 6, 6]] {
        assert_eq!(verify(certify(SHARD, statement(Kind::Commit, 2), seats.to_vec())), Err(Invalid::RepeatedSigner));
    }
    let mut borrowed = certify(SHARD, statement(Kind::Commit, 2), [0, 1, 2, 3, 3]);
    borrowed.signatures[4].0 = Seat::new(4);
    assert_eq!(verify(borrowed), Err(Invalid::BadSignature));
}

#[test]
fn a_signature_covers_its_kind_network_shard_epoch_view_height_and_hash() {
    let changes: [fn(&mut Statement, &mut Committee); 7] = [
        |statement, _| statement.kind = Kind::Commit,
        |_, committee| committee.scope.network = NetworkId([1; 16]),
        |_, committee| committee.scope.shard = PEER,
        |statement, committee| (statement.epoch, committee.epoch) = (Epoch(1), Epoch(1)),
        |statement, _| statement.view = View(3),
        |statement, _| statement.block.height = Height(6),
        |statement, _| statement.block.hash = filler(1),
    ];
    for change in changes {
        let (mut certificate, mut committee) = (certify(SHARD, statement(Kind::Vote, 2), 0..7), committee(0));
        change(&mut certificate.statement, &mut committee);
        assert_eq!(certificate.verify(&committee, &Zip215), Err(Invalid::BadSignature));
    }
    let old = certify(SHARD, statement(Kind::Vote, 2), 0..7);
    assert_eq!(old.verify(&committee(1), &Zip215), Err(Invalid::WrongCommittee));
}

#[test]
fn only_two_blocks_on_one_occasion_prove_equivocation() {
    let verdict = |change: fn(&mut Statement), signer| {
        let mut proof = equivocation();
        change(&mut proof.ballots[1].statement);
        proof.ballots[1] = proof.ballots[1].statement.sign(&committee(0).scope, &key(signer));
        proof.verify(&committee(0), &Zip215).map(drop)
    };
    assert_eq!(verdict(|_| (), 2), Ok(()));
    assert_eq!(verdict(|_| (), 3), Err(Invalid::BadSignature));
    assert_eq!(verdict(|second| second.block = header().id(), 2), Err(Invalid::NoConflict));
    assert_eq!(verdict(|second| second.block.height = Height(6), 2), Err(Invalid::NoConflict));
    assert_eq!(verdict(|second| second.view = View(3), 2), Err(Invalid::NoConflict));
    assert_eq!(verdict(|second| second.epoch = Epoch(1), 2), Err(Invalid::NoConflict));
    assert_eq!(verdict(|second| second.kind = Kind::Vote, 2), Err(Invalid::NoConflict));
}

#[test]
fn a_view_is_entered_on_five_distinct_suspicions_of_the_one_before() {
    let entered = |proof: ViewProof, epoch| proof.verify(&committee(epoch), &Zip215).map(|proof| proof.view());
    assert_eq!(entered(suspected(&[0, 1, 2, 4, 6]), 0), Ok(View(3)));
    assert_eq!(entered(suspected(&[0, 1, 2, 4, 6]), 1), Err(Invalid::WrongCommittee));
    assert_eq!(entered(suspected(&[0, 1, 2, 4]), 0), Err(Invalid::NoQuorum));
    assert_eq!(entered(suspected(&[0, 1, 2, 4, 4]), 0), Err(Invalid::RepeatedSigner));

    let ViewProof::Suspected { signatures, .. } = suspected(&[0, 1, 2, 4, 6]) else { unreachable!() };
    for (epoch, left) in [(0, 3), (1, 2)] {
        let replayed = ViewProof::Suspected { epoch: Epoch(epoch), left: View(left), signatures: signatures.clone() };
        assert_eq!(entered(replayed, epoch), Err(Invalid::BadSignature));
    }
    assert_eq!(entered(ViewProof::Certified(certify(SHARD, statement(Kind::Open, 2), 0..5)), 0), Ok(View(2)));
    assert_eq!(
        entered(ViewProof::Certified(certify(SHARD, statement(Kind::Open, 2), 0..4)), 0),
        Err(Invalid::NoQuorum)
    );
}

#[test]
fn a_report_must_show_the_very_lock_that_it_claims() {
    let origin = genesis().origin(SHARD);
    let verify = |report: Report| report.verify(&committee(0), origin, &Zip215).map(drop);
    let Report { claim, lock, .. } = report();
    let claiming = |change: &dyn Fn(&mut ReportClaim), lock: &Option<Certificate>| {
        let mut claim = claim.clone();
        change(&mut claim);
        verify(sign_report(claim, lock.clone()))
    };

    assert_eq!(claiming(&|claim| claim.tail = vec![filler(1); WINDOW], &lock), Ok(()));
    assert_eq!(claiming(&|claim| claim.tail = vec![filler(1); WINDOW + 1], &lock), Err(Invalid::TooLong));
    assert_eq!(claiming(&|claim| claim.view = View(2), &lock), Err(Invalid::BadReport));
    assert_eq!(claiming(&|claim| claim.lock_view = View(1), &lock), Err(Invalid::WrongBlock));
    assert_eq!(claiming(&|claim| claim.lock.hash = filler(1), &lock), Err(Invalid::WrongBlock));
    assert_eq!(claiming(&|claim| claim.epoch = Epoch(1), &lock), Err(Invalid::WrongCommittee));
    assert_eq!(claiming(&|_| (), &Some(certify(SHARD, statement(Kind::Vote, 2), 0..4))), Err(Invalid::NoQuorum));
    assert_eq!(claiming(&|_| (), &Some(certify(PEER, statement(Kind::Vote, 2), 0..5))), Err(Invalid::BadSignature));

    // S8: only the epoch's origin needs no certificate, and it ranks as view 0.
    assert_eq!(claiming(&|claim| (claim.lock_view, claim.lock) = (View(0), origin), &None), Ok(()));
    assert_eq!(claiming(&|claim| claim.lock = origin, &None), Err(Invalid::WrongBlock));
    assert_eq!(claiming(&|claim| claim.lock_view = View(0), &None), Err(Invalid::WrongBlock));

    let mut trimmed = report();
    trimmed.claim.tail.clear();
    assert_eq!(verify(trimmed), Err(Invalid::BadSignature));
    assert_eq!(verify(Report { seat: Seat::new(2), ..report() }), Err(Invalid::BadSignature));
}

#[test]
fn a_rejoin_holds_for_one_seat_epoch_and_nonce() {
    let verify = |rejoin: Rejoin, epoch| Zip215.require(&[rejoin.check(&committee(epoch))?]);
    assert_eq!(verify(rejoin(), 0), Ok(()));
    assert_eq!(verify(rejoin(), 1), Err(Invalid::WrongCommittee));
    assert_eq!(verify(Rejoin { epoch: Epoch(1), ..rejoin() }, 1), Err(Invalid::BadSignature));
    assert_eq!(verify(Rejoin { seat: Seat::new(5), ..rejoin() }, 0), Err(Invalid::BadSignature));
    assert_eq!(verify(Rejoin { nonce: [0; 16], ..rejoin() }, 0), Err(Invalid::BadSignature));
}

#[test]
fn a_lineage_grows_only_by_the_next_committee_that_its_last_one_finalized() {
    let mut lineage = Lineage::new(committee(0));
    let usurpers = Committee { members: fixtures::committee(PEER).members, ..committee(1) };
    let mut only_locked = succession(1);
    only_locked.end.certificate.signatures.pop();
    let mut self_appointed = Succession { next: usurpers.clone(), ..succession(1) };
    self_appointed.end = finalize(&Header { successor: Some(usurpers.hash()), ..header() });
    self_appointed.end.certificate = certify(PEER, self_appointed.end.certificate.statement, 0..7);

    for (forged, why) in [
        (Succession { next: committee(2), ..succession(1) }, Invalid::WrongCommittee),
        (Succession { next: usurpers, ..succession(1) }, Invalid::WrongSubject),
        (Succession { end: finalize(&header()), ..succession(1) }, Invalid::WrongSubject),
        (only_locked, Invalid::NotFinal),
        (self_appointed, Invalid::BadSignature),
    ] {
        assert_eq!(lineage.extend(&forged, &Zip215), Err(why));
        assert_eq!(lineage.latest(), &committee(0));
    }
}

/// Ends the epoch before at ten times `epoch`, and seats the keys of another shard's fixture.
fn replacement(epoch: u64) -> Succession {
    let next = Committee { members: fixtures::committee(PEER).members, ..committee(epoch) };
    Succession { end: finalize(&Header { successor: Some(next.hash()), ..header_at(epoch - 1, 10 * epoch) }), next }
}

#[test]
fn a_lineage_keeps_a_succession_that_changes_no_key_only_until_the_next() {
    let mut lineage = Lineage::new(committee(0));
    for epoch in [1, 2, 1, 7, 2] {
        lineage.extend(&succession(epoch), &Zip215).unwrap();
    }
    assert_eq!((lineage.since(Epoch(0)), lineage.path_to(Epoch(7))), (&[succession(7).into()][..], &[][..]));

    lineage.extend(&replacement(9), &Zip215).unwrap();
    assert_eq!(lineage.extend(&succession(10), &Zip215), Err(Invalid::WrongCommittee));
    assert_eq!(lineage.since(Epoch(0)), [replacement(9).into()]);
    assert_eq!((lineage.path_to(Epoch(8)), lineage.path_to(Epoch(9))), (&[][..], lineage.since(Epoch(0))));
}

#[test]
fn a_superseded_committee_counts_only_up_to_its_end() {
    let mut committees = Committees::new(&genesis());
    committees.extend(&replacement(3), &Zip215).unwrap();
    let verify = |header: Header| committees.verify(finalize(&header), &Zip215).map(drop);

    for epoch in 0..3 {
        assert_eq!(verify(header_at(epoch, 30)), Ok(()));
        assert_eq!(verify(header_at(epoch, 31)), Err(Invalid::OutsideEpoch(Height(30))));
    }
    assert_eq!(verify(header_at(3, 31)), Err(Invalid::UnknownCommittee(SHARD, Epoch(3))));
    assert_eq!(verify(Header { shard: ShardId(2), ..header() }), Err(Invalid::UnknownCommittee(ShardId(2), Epoch(0))));
}
