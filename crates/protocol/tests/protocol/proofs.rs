//! M5, Q1, X2, X5: receipts, readings and slices.

use crate::samples::*;
use borsh::{BorshDeserialize, BorshSerialize};
use ridgeline_protocol::fixtures::{address, certify, finalize};
use ridgeline_protocol::*;

/// Returns the sender's latest epoch.
fn verify_slice(slice: &Slice, known: u64) -> Result<Epoch, Invalid> {
    let known = committee(known);
    let (checks, latest) = slice.checks(PEER, &known)?;
    Zip215.require(&checks).map(|()| latest.epoch)
}

/// Flips a bit of each byte in turn, and returns those of the results that still decode and verify.
fn survivors<T: BorshSerialize + BorshDeserialize>(value: T, verifies: impl Fn(T) -> bool) -> Vec<T> {
    let bytes = codec::encode(&value);
    assert!(verifies(value));
    let flipped = (0..bytes.len()).map(|index| {
        let mut bytes = bytes.clone();
        bytes[index] ^= 1;
        bytes
    });
    let alive = flipped.filter(|bytes| codec::decode(bytes).is_ok_and(&verifies));
    alive.map(|bytes| codec::decode(&bytes).unwrap()).collect()
}

#[test]
fn no_flipped_bit_changes_what_a_receipt_proves() {
    let committees = Committees::new(&genesis());
    for honest in [receipt(), late_receipt()] {
        for other in survivors(honest.clone(), |receipt| receipt.verify(&committees, &Zip215).is_ok()) {
            assert_eq!((&other.transfer, other.settlement), (&honest.transfer, honest.settlement));
            assert_eq!((other.anchor.header(), &other.anchor.certified), (&header(), &honest.anchor.certified));
        }
    }
}

#[test]
fn no_flipped_bit_changes_what_a_reading_proves() {
    let committees = Committees::new(&genesis());
    assert_eq!(survivors(reading(), |reading| reading.verify(&committees, &Zip215).is_ok()), []);
}

#[test]
fn no_flipped_bit_changes_what_a_slice_proves() {
    for other in survivors(slice(), |slice| verify_slice(&slice, 0).is_ok()) {
        assert_eq!(Slice { link_proof: slice().link_proof, ..other }, slice());
    }
}

#[test]
fn one_accounts_page_does_not_show_another_to_be_empty() {
    let elsewhere = AccountProof { account: address(1), ..account_proof() };
    assert_eq!((elsewhere.balance(), elsewhere.verify(&roots().machine)), (Amount::ZERO, Err(Invalid::BadProof)));
}

#[test]
fn a_path_longer_than_a_place_is_refused() {
    let of_depth = |depth| AccountProof { within_bucket: vec![Hash::ZERO; depth - Bucket::BITS], ..account_proof() };
    assert_eq!(of_depth(Place::BITS).verify(&roots().machine), Err(Invalid::BadProof));
    assert_eq!(of_depth(Place::BITS + 1).verify(&roots().machine), Err(Invalid::TooLong));
}

#[test]
fn a_floor_is_met_only_in_every_part() {
    let meets = |height, peer, sent, received| {
        reading().meets(&Floor { height: Height(height), counts: vec![(peer, StreamCounts { sent, received })] })
    };
    assert!(meets(5, PEER, 5, 3) && meets(0, ShardId(900), 0, 0));
    assert!(!meets(6, PEER, 5, 3) && !meets(5, PEER, 6, 3) && !meets(5, PEER, 5, 4) && !meets(0, ShardId(900), 0, 1));
}

#[test]
fn any_run_of_a_stream_makes_a_slice_for_its_receiver_alone() {
    for run in [0..5, 4..5, 3..3, 5..5] {
        let slice = slice_of(run.clone());
        assert_eq!((verify_slice(&slice, 0), slice.span()), (Ok(Epoch(0)), run));
        assert_eq!(slice.checks(ShardId(2), &committee(0)).map(drop), Err(Invalid::WrongSubject));
        assert_eq!(slice.checks(PEER, &fixtures::committee(ShardId(2))).map(drop), Err(Invalid::WrongCommittee));
    }
}

/// The last of five leaves hangs from the root exactly as the last of three or of nine would.
#[test]
fn a_credit_cannot_be_replayed_at_another_position_by_claiming_another_length() {
    let mut slice = slice_of(4..5);
    (slice.entries_proof.start, slice.entries_proof.len) = (8, 9);
    assert_eq!(slice.entries_proof.verify(&[credit(4).hash()], &link().stream), Ok(()));
    assert_eq!(verify_slice(&slice, 0), Err(Invalid::BadProof));
}

#[test]
fn a_slice_needs_an_attested_header_and_has_a_bounded_length() {
    let mut other = slice_of(0..5);
    other.source.signatures.pop();
    assert_eq!(verify_slice(&other, 0), Err(Invalid::NoQuorum));
    other.source.signatures.push(other.source.signatures[3]);
    assert_eq!(verify_slice(&other, 0), Err(Invalid::RepeatedSigner));
    other.source.signatures = finalize(&other.source.header).certificate.signatures;
    assert_eq!(verify_slice(&other, 0), Err(Invalid::BadSignature));
    let long = Slice { entries: vec![credit(0); MAX_SLICE_ENTRIES + 1], ..slice_of(0..5) };
    assert_eq!(verify_slice(&long, 0), Err(Invalid::TooLong));
}

#[test]
fn a_slice_brings_the_committees_that_its_receiver_lacks_and_never_an_older_one() {
    let signed_in = |epoch, successions: &[u64]| Slice {
        successions: successions.iter().copied().map(succession).collect(),
        source: fixtures::attest(&header_at(epoch, 10 * epoch + 1)),
        ..slice_of(0..5)
    };
    for known in 0..=2 {
        assert_eq!(verify_slice(&signed_in(2, &[1, 2]), known), Ok(Epoch(2)));
        // Epoch 1 changed no key.
        assert_eq!(verify_slice(&signed_in(2, &[2]), known), Ok(Epoch(2)));
    }
    for (epoch, successions, known) in
        [(1, &[][..], 0), (2, &[1], 0), (1, &[1, 1], 0), (0, &[], 1), (0, &[1], 0), (1, &[1], 2)]
    {
        assert_eq!(verify_slice(&signed_in(epoch, successions), known), Err(Invalid::WrongCommittee));
    }
}

/// A rival of that block may have been dropped, and have a certificate all the same.
#[test]
fn the_block_that_ends_an_epoch_is_a_source_only_with_its_own_succession() {
    let end = succession(1).end;
    let commits = certify(SHARD, Statement { kind: Kind::Commit, ..end.certificate.statement }, 0..5);
    let honest = Slice { source: fixtures::attest(&end.header), ..slice() };
    for certificate in [end.certificate.clone(), commits] {
        let mut slice = honest.clone();
        slice.successions[0].end.certificate = certificate;
        assert_eq!(verify_slice(&slice, 0), Ok(Epoch(1)));
    }
    let next = Committee { first_leader: succession(1).next.first_leader.after(1), ..succession(1).next };
    let rival = Succession { end: finalize(&Header { successor: Some(next.hash()), ..end.header }), next };
    for successions in [vec![rival], Vec::new()] {
        assert_eq!(verify_slice(&Slice { successions, ..honest.clone() }, 0), Err(Invalid::WrongCommittee));
    }
}
