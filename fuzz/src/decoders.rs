//! N4: whatever decodes has exactly one encoding, since hashes and signatures are made over it.

use crate::samples::{SAMPLES, tagged};
use crate::shard::{OPENED, Remembering, SHARD, genesis};
use borsh::{BorshDeserialize, BorshSerialize};
use client::{Checkpoint, ReadToken, SavedReceipt};
use governance::Governance;
use protocol::wire::{PeerMessage, Reply, Request};
use protocol::{Address, ClosedExpiries, Entry, GRACE, Genesis, Parcel, Reference, StreamEntry, codec, fixtures};
use std::fmt::{Debug, Display};
use std::str::FromStr;
use validator::Stored;

fn canonical<T: BorshDeserialize + BorshSerialize>(bytes: &[u8]) {
    if let Ok(value) = codec::decode::<T>(bytes) {
        assert_eq!(codec::encode(&value), bytes);
    }
}

pub fn wire(input: &[u8]) {
    match input {
        [0, bytes @ ..] => canonical::<PeerMessage>(bytes),
        [1, bytes @ ..] => canonical::<Request>(bytes),
        [2, bytes @ ..] => canonical::<Reply>(bytes),
        [3, bytes @ ..] => canonical::<Stored>(bytes),
        [4, bytes @ ..] => canonical::<Genesis>(bytes),
        [5, bytes @ ..] => canonical::<Governance>(bytes),
        [6, bytes @ ..] => canonical::<Checkpoint>(bytes),
        [7, bytes @ ..] => canonical::<Parcel>(bytes),
        [8, bytes @ ..] => canonical::<Entry>(bytes),
        [9, bytes @ ..] => canonical::<StreamEntry>(bytes),
        [10, bytes @ ..] => canonical::<fleet::Claims>(bytes),
        _ => {}
    }
}

pub fn wire_seeds() -> Vec<Vec<u8>> {
    let records = SAMPLES.records.iter().map(|record| [&[3], &record[..]].concat()).collect();
    let roles = vec![(fixtures::access_key().public(), protocol::Roles::READ)];
    let recovered = Genesis { roles, continues: vec![protocol::NetworkId([1; 16])], ..(**genesis()).clone() };
    let genesis = [tagged(4, [&**genesis(), &recovered]), tagged(5, [&Governance::from_genesis(genesis())])].concat();
    let mut closed = ClosedExpiries::default();
    for expiry in [fixtures::START, fixtures::START + 2 * GRACE] {
        closed.close(expiry..=expiry, fixtures::START);
    }
    [
        tagged(0, &SAMPLES.messages),
        tagged(1, &SAMPLES.requests),
        tagged(2, &SAMPLES.replies),
        records,
        crate::kinds::wire_seeds(),
        genesis,
        tagged(6, [&crate::proofs::true_checkpoint()]),
        tagged(
            7,
            [&Parcel::Title {
                rules: None,
                fingerprints_since: None,
                closed,
                steady_time: fixtures::START,
                buckets: Vec::new(),
            }],
        ),
    ]
    .concat()
}

fn printable<T: FromStr + Display + PartialEq + Debug>(text: &str) -> Option<T> {
    let value = text.parse::<T>().ok()?;
    assert_eq!(value.to_string().parse::<T>().ok().as_ref(), Some(&value));
    Some(value)
}

/// What people hand over: addresses, references, read tokens, saved receipts and the genesis.
pub fn text(input: &[u8]) {
    let Ok(text) = str::from_utf8(input) else { return };
    printable::<Address>(text);
    let _ = text.parse::<Reference>();
    if let Some(token) = printable::<ReadToken>(text) {
        let mut merged = true_token();
        merged.merge(&token);
        assert!(merged.floor(SHARD).height >= token.floor(SHARD).height);
    }
    if let Some(receipt) = serde_json::from_str::<SavedReceipt>(text).ok().and_then(|it| it.verify(genesis()).ok()) {
        crate::proofs::assert_true(&receipt);
    }
    let _ = serde_json::from_str::<Genesis>(text).map(|genesis| genesis.validate());
}

fn true_token() -> ReadToken {
    let mut token = ReadToken::default();
    for receipt in SAMPLES.receipts.iter().take(4) {
        token.observe_receipt(&receipt.clone().verify(&SAMPLES.committees, &Remembering).unwrap());
    }
    token.observe_reading(&SAMPLES.readings[0].clone().verify(&SAMPLES.committees, &Remembering).unwrap());
    token
}

pub fn text_seeds() -> Vec<Vec<u8>> {
    let saved = SAMPLES.receipts.iter().step_by(8).map(|receipt| {
        let receipt = receipt.clone().verify(&SAMPLES.committees, &Remembering).unwrap();
        serde_json::to_string(&SavedReceipt::new(&receipt, &SAMPLES.committees)).unwrap()
    });
    let address = SAMPLES.fares[0].transfer.payee.to_string();
    let others = [address, true_token().to_string(), serde_json::to_string(&**genesis()).unwrap()];
    saved.chain(others).map(String::into_bytes).collect()
}

/// Only the file that the genesis vouches for opens a shard.
pub fn opening(input: &[u8]) {
    let listed = |file| ledger::opening::balances(file).map(Iterator::collect::<Vec<_>>).ok();
    let (placement, summary) = (&genesis().directory.placement, &genesis().openings[0]);
    let theirs = listed(input);
    if ledger::opening::read(placement, SHARD, input, summary, || ()).is_ok() {
        assert_eq!(theirs, listed(&OPENED[0].1));
    }
}

pub fn opening_seeds() -> Vec<Vec<u8>> {
    OPENED.iter().map(|(_, file)| file.clone()).collect()
}
