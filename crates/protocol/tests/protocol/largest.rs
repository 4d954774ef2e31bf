//! M7: no decoder refuses an honest frame. Padding counts towards every limit in bytes, and those limits fit into each other.

use crate::samples::{self, PEER};
use borsh::{BorshDeserialize, BorshSerialize};
use ridgeline_protocol::codec::{decode, encode, encoded_len};
use ridgeline_protocol::merkle::Proof;
use ridgeline_protocol::wire::*;
use ridgeline_protocol::*;
use std::sync::Arc;

#[track_caller]
fn assert_passes<T: BorshSerialize + BorshDeserialize + PartialEq>(message: T) {
    let frame = encode(&message);
    assert!(frame.len() <= MAX_FRAME_BYTES, "{} bytes", frame.len());
    assert!(decode::<T>(&frame).unwrap() == message);
}

/// With the longest names that governance takes.
fn longest_committee() -> Committee {
    let mut committee = samples::committee(1);
    committee.members.iter_mut().for_each(|member| member.endpoint = "x".repeat(255));
    committee
}

fn slice_of(entries: Vec<StreamEntry>) -> Slice {
    let succession = Succession { next: longest_committee(), ..samples::succession(1) };
    let proof = Proof { len: u64::MAX, start: 0, outside: vec![Hash::ZERO; 128] };
    let successions = vec![succession; MAX_SUCCESSIONS];
    Slice { successions, entries, entries_proof: proof.clone(), link_proof: proof, ..samples::slice() }
}

fn smallest_change() -> StreamEntry {
    StreamEntry::Change(Box::new(Change::Stalled(PEER, true)))
}

/// A slice is full of padded entries but for one, and then gets the largest entry of a handover, or of governance.
#[test]
fn the_largest_slices_fit_a_block() {
    let owners = Owners::of(&Vec::from_iter((0..48).map(ShardId)));
    let mut closed = ClosedExpiries::default();
    (0..1000).map(|it| Time(it * 1_000_000_000)).for_each(|time| closed.close(time..=time, time));
    let parcels = [
        Parcel::Accounts(vec![(fixtures::address(0), Amount(1)); Parcel::MAX_ACCOUNTS]),
        Parcel::Memory(vec![samples::settlement(); Parcel::MAX_SETTLEMENTS]),
        Parcel::Title {
            rules: None,
            fingerprints_since: None,
            closed,
            steady_time: Time(0),
            buckets: vec![(Bucket::new(0), owners); 1024],
        },
    ];
    // Ten times Tollway's shards, with all the standbys and access keys that governance lists, and no two buckets alike.
    let mut directory = samples::genesis().directory;
    directory.committees = vec![longest_committee(); 481];
    directory.standbys = vec![longest_committee().members[0].clone(); 1024];
    directory.access_keys = vec![samples::key(0).public(); 1024];
    directory.placement = Placement::even(Bucket::COUNT);
    let whole = StreamEntry::Change(Box::new(Change::Whole(directory)));

    for last in parcels.map(|parcel| StreamEntry::Parcel(Box::new(parcel))).into_iter().chain([whole]) {
        let mut entries = vec![smallest_change(); MAX_SLICE_BYTES / encoded_len(&smallest_change())];
        entries.resize(MAX_SLICE_ENTRIES - 1, samples::credit(0));
        entries.push(last);
        let slice = Box::new(slice_of(entries));
        let body = Body { proposer: Seat::new(0), entries: vec![Entry::Slice(slice.clone())] };
        println!("{} bytes", encoded_len(&body));
        assert!(Block { header: samples::header(), body }.is_within_limits(), "{} bytes", encoded_len(&slice));
        assert_passes(PeerMessage::Relay(Relay::Slice(slice)));
    }
}

/// For a peer and for an archive, and of the entries that padding lengthens most.
#[test]
fn the_longest_runs_fit_a_frame() {
    let command = Command { network: fixtures::NETWORK, sequence: 0, expiry: Time(0), action: Action::Pause };
    for entry in [
        Entry::Transfer(samples::transfer()),
        Entry::Command(Box::new(SignedCommand::unsigned(command))),
        Entry::Successions(SuccessionPage { sender: PEER, successions: Vec::new() }),
        Entry::Slice(Box::new(Slice { entries: vec![smallest_change(); 64], ..samples::slice() })),
    ] {
        let mut block = Block { header: samples::header(), body: Body { proposer: Seat::new(0), entries: Vec::new() } };
        let room = MAX_RUN_BYTES / 16 - encoded_len(&block);
        block.body.entries = vec![entry.clone(); room / encoded_len(&entry)];
        assert!(block.is_within_limits());
        let certificate = samples::reading().at.certificate;
        let run = FinalRun { blocks: std::iter::repeat_n(Arc::new(block), 16).collect(), certificate };
        assert!(encoded_len(&run) > MAX_RUN_BYTES * 98 / 100);
        assert_passes(PeerMessage::CatchUp(CatchUp::Final(run.clone())));
        assert_passes(Reply::Blocks { ticket: 0, run });
    }
}
