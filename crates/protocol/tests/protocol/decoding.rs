//! N4: no bytes panic a decoder or a verifier, and whatever decodes has exactly one encoding.

use crate::samples::{self, PEER, committee};
use crate::vectors::{peer_messages, replies, requests};
use borsh::{BorshDeserialize, BorshSerialize};
use ridgeline_protocol::wire::{ConsensusMessage, PeerMessage, Relay, Reply, Request};
use ridgeline_protocol::*;

const MUTANTS_PER_SAMPLE: usize = 2000;

fn mutate(bytes: &[u8], rng: &mut fastrand::Rng) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..rng.usize(1..4) {
        let start = rng.usize(..=bytes.len());
        let span = start..bytes.len().min(start + rng.usize(1..=8));
        match rng.u8(..8) {
            0 => bytes.truncate(start),
            1 => drop(bytes.drain(span)),
            2 => bytes.insert(start, rng.u8(..)),
            3 => bytes[span].fill(0xff),
            4 => bytes[span].fill(0),
            5 => rng.fill(&mut bytes[start..]),
            _ => bytes[span].iter_mut().take(1).for_each(|byte| *byte = rng.u8(..12)),
        }
    }
    bytes
}

/// Passes every mutant that decodes to `examine`.
fn fuzz<T: BorshSerialize + BorshDeserialize>(samples: Vec<(&str, T)>, examine: impl Fn(T)) {
    let (mut rng, mut decoded) = (fastrand::Rng::with_seed(1), 0);
    for (name, sample) in &samples {
        let bytes = codec::encode(sample);
        assert!((0..bytes.len()).all(|len| codec::decode::<T>(&bytes[..len]).is_err()), "part of {name} decodes");
        assert!(codec::decode::<T>(&[&bytes[..], &[0]].concat()).is_err(), "{name} decodes with a byte to spare");
        for mutant in (0..MUTANTS_PER_SAMPLE).map(|_| mutate(&bytes, &mut rng)) {
            if let Ok(value) = codec::decode::<T>(&mutant) {
                assert_eq!(codec::encode(&value), mutant, "{name} has a second encoding");
                examine(value);
                decoded += 1;
            }
        }
    }
    assert!(decoded > samples.len() * MUTANTS_PER_SAMPLE / 20, "too few mutants reach the verifiers");
}

// Signatures count as good here, so that mutants get past them to the arithmetic behind.

#[test]
fn requests_from_anyone() {
    fuzz(requests(), |request| match request {
        Request::Pay(signed) => {
            drop((signed.transfer.timing(Time::NEVER), signed.verify(fixtures::NETWORK, &AlreadyChecked)))
        }
        Request::Read { account, floor, .. } => {
            _ = (account.map(|a| a.bucket()), floor.is_met(Height(5), &samples::counts()))
        }
        _ => {}
    });
}

#[test]
fn replies_from_a_liar() {
    let (committees, transfer) = (Committees::new(&samples::genesis()), samples::transfer().transfer);
    fuzz(replies(), |reply| match reply {
        Reply::Settled { anchor, settlements } => {
            for (settlement, proof) in settlements {
                let receipt = Receipt { transfer: transfer.clone(), settlement, proof, anchor: (*anchor).clone() };
                _ = receipt.verify(&committees, &AlreadyChecked);
            }
        }
        Reply::Reading { reading, .. } => _ = reading.verify(&committees, &AlreadyChecked),
        Reply::Successions { successions, .. } => {
            successions.iter().for_each(|next| _ = committees.clone().admit(next, &AlreadyChecked));
        }
        Reply::Directory { directory, .. } => _ = directory.committee(directory.placement.route(Bucket::new(0)).shard),
        _ => {}
    });
}

#[test]
fn messages_from_a_lying_peer() {
    let (committee, origin) = (committee(0), samples::genesis().origin(samples::SHARD));
    fuzz(peer_messages(), |message| match message {
        PeerMessage::Consensus(ConsensusMessage::Proposal(proposal)) => _ = proposal.block.header.parent_id(),
        PeerMessage::Consensus(ConsensusMessage::Certificate(certificate)) => {
            _ = (committee.leader(certificate.statement.view), certificate.checks(&committee));
        }
        PeerMessage::Consensus(ConsensusMessage::ViewProof(proof)) => {
            _ = (proof.view(), proof.verify(&committee, &AlreadyChecked))
        }
        PeerMessage::Consensus(ConsensusMessage::Report(report)) => _ = report.checks(&committee, origin),
        PeerMessage::Consensus(ConsensusMessage::Equivocation(proof)) => _ = proof.verify(&committee, &AlreadyChecked),
        PeerMessage::Relay(Relay::Slice(slice)) => _ = (slice.span(), slice.checks(PEER, &committee)),
        _ => {}
    });
}

#[test]
fn numbers_that_serve_as_indices_decode_only_in_range() {
    assert!(codec::decode::<Seat>(&[6]).is_ok() && codec::decode::<Seat>(&[7]).is_err());
    assert!(codec::decode::<Bucket>(&[0xff, 0x3f]).is_ok() && codec::decode::<Bucket>(&[0, 0x40]).is_err());
    assert!(serde_json::from_str::<Seat>("7").is_err() && serde_json::from_str::<Bucket>("16384").is_err());
}

#[test]
fn a_reference_is_short_text() {
    let decodes = |bytes: &[u8]| codec::decode::<Reference>(&codec::encode(bytes)).is_ok();
    assert!(decodes(&[b'a'; 64]) && !decodes(&[b'a'; 65]) && !decodes(&[0xff]));
}

#[test]
fn a_reference_cannot_steer_a_terminal_or_forge_a_line() {
    for text in ["a\nb", "\0", "\u{1b}[2J", "\u{9b}2J", "\u{202e}001", "a\u{2028}b"] {
        assert!(text.parse::<Reference>().is_err(), "{text:?}");
        assert!(codec::decode::<Reference>(&codec::encode(text)).is_err(), "{text:?}");
    }
    assert!(codec::decode::<Reference>(&codec::encode("Zürich → 東京")).is_ok());
}

/// M7. Each is the shortest of its kind, with the size of what it boxes.
#[test]
fn no_entry_takes_over_ten_times_its_bytes_in_memory() {
    fn check<T: BorshSerialize + BorshDeserialize + PartialEq + std::fmt::Debug>(entry: T, boxed: usize) {
        let (bytes, memory) = (codec::encode(&entry), size_of::<T>() + boxed);
        assert!(memory <= 10 * bytes.len(), "{} bytes take {memory}: {entry:?}", bytes.len());
        assert_eq!(codec::decode::<T>(&bytes).unwrap(), entry);
    }
    let resumed = StreamEntry::Confirmation(Box::new(Confirmation::Resumed));
    check(resumed.clone(), size_of::<Confirmation>());
    check(samples::credit(0), 0);
    check(StreamEntry::Change(Box::new(Change::Stalled(PEER, true))), size_of::<Change>());
    check(StreamEntry::Order(Box::new(Order::Flush { round: 0 })), size_of::<Order>());
    check(StreamEntry::Parcel(Box::new(Parcel::Accounts(Vec::new()))), size_of::<Parcel>());

    let command = Command { network: fixtures::NETWORK, sequence: 0, expiry: Time(0), action: Action::Pause };
    let (validator, process) = (samples::key(0).public(), codec::decode(&vec![0; size_of::<Process>()]).unwrap());
    let health = Health {
        validator,
        process,
        time: Time(0),
        directory_version: fixtures::LATEST_VERSION,
        condition: Condition::Spare,
        testimony: None,
        rejoin: None,
    };
    let signature = samples::transfer().signature;
    check(Entry::Transfer(samples::transfer()), 0);
    check(Entry::Rejoin(samples::rejoin()), 0);
    check(Entry::Slice(Box::new(samples::slice_of(0..0))), size_of::<Slice>());
    check(Entry::Command(Box::new(SignedCommand::unsigned(command))), size_of::<SignedCommand>());
    check(Entry::Health(Box::new(SignedHealth { health, signature })), size_of::<SignedHealth>());
    check(Entry::Successions(SuccessionPage { sender: PEER, successions: Vec::new() }), 0);

    let mut bytes = codec::encode(&resumed);
    *bytes.last_mut().unwrap() = 1;
    assert!(codec::decode::<StreamEntry>(&bytes).is_err(), "padding has one encoding too");
}
