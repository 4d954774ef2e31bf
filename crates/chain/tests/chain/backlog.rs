//! X4: a stalled receiver.

use crate::network::*;
use protocol::fixtures::{self, START};
use protocol::wire::Refusal;
use protocol::*;
use ridgeline_chain::{Chain, LONG_BACKLOG, MAX_BACKLOG, MAX_TOTAL_BACKLOG, Rejected};
use std::sync::Arc;

/// Shard 0, whose one account is rich, among shards that each have one payee.
struct Stalled {
    chain: Chain,
    accounts: Vec<Address>,
    nonce: u64,
}

impl Stalled {
    fn among(shards: usize) -> (Self, Chain) {
        let placement = Placement::even(shards);
        let ids = || (0..shards as u16).map(ShardId);
        let account_in = |shard| (0..).map(fixtures::address).find(|at| placement.route(at.bucket()).shard == shard);
        let accounts: Vec<_> = ids().filter_map(account_in).collect();
        let write =
            |(shard, &account)| ledger::opening::write(&placement, shard, &[(account, Amount(1 << 30))]).unwrap();
        let (files, openings): (Vec<_>, Vec<_>) = ids().zip(&accounts).map(write).unzip();
        let genesis = Arc::new(fixtures::genesis(openings));
        let [chain, b] =
            [A, B].map(|shard| Chain::from_genesis(genesis.clone(), shard, &files[usize::from(shard.0)]).unwrap());
        (Self { chain, accounts, nonce: 0 }, b)
    }

    fn fare(&mut self, to: usize) -> Transfer {
        self.nonce += 1;
        Transfer { payer: self.accounts[0], payee: self.accounts[to], ..transfer((A, 0), (A, 0), 1, self.nonce) }
    }

    fn owe(&mut self, to: usize, entries: u64) {
        for first in (0..entries).step_by(MAX_BLOCK_ENTRIES) {
            let fares: Vec<_> = (first..entries).take(MAX_BLOCK_ENTRIES).map(|_| self.fare(to)).collect();
            self.chain.commit_unsigned(fares);
        }
    }

    fn is_busy(&mut self, to: usize) -> bool {
        let fare = self.fare(to);
        let admitted = self.chain.admit(&fare, START);
        let added = self.chain.draft(self.chain.tip(), START, Seat::new(0)).add(unsigned(fare), &AlreadyChecked);
        assert_eq!(added, admitted.map_err(Rejected::Refused));
        matches!(admitted, Err(Refusal::Limited(wire::Limit::Backlog(_))))
    }
}

#[test]
fn only_transfers_to_shards_far_behind_are_refused_and_every_credit_lands() {
    let (mut a, mut b) = Stalled::among(4);
    a.owe(1, MAX_BACKLOG - 1);
    assert!(!a.is_busy(1));
    a.owe(1, 1);
    assert!(a.is_busy(1));
    let late = a.fare(1);
    assert_eq!(a.chain.admit(&late, late.expiry + TICK), Ok(()), "an expired transfer sends nothing");

    a.owe(3, LONG_BACKLOG - 1);
    a.owe(2, MAX_TOTAL_BACKLOG - MAX_BACKLOG - LONG_BACKLOG);
    assert!(!a.is_busy(2));
    a.owe(2, 1);
    assert_eq!([0, 1, 2, 3].map(|to| a.is_busy(to)), [false, true, true, false]);
    a.owe(3, 1);
    assert!(a.is_busy(3));

    while b.tip().counts(A).received < MAX_BACKLOG {
        b.commit([entry(&a.chain.slice_for(&b))]);
    }
    assert_eq!(b.balance(&a.accounts[1]), Some(Amount((1 << 30) + MAX_BACKLOG)));
    a.chain.commit([entry(&b.slice_for(&a.chain))]);
    assert_eq!([1, 2, 3].map(|to| a.is_busy(to)), [false; 3]);
}

#[test]
fn a_backlog_longer_than_a_slice_survives_a_snapshot() {
    let (mut a, mut b) = Stalled::among(2);
    a.owe(1, 300);
    b.commit([entry(&a.chain.slice_for(&b))]);
    a.chain.commit([entry(&b.slice_for(&a.chain))]);
    a.owe(1, 10_000);

    let parts = parts(&a.chain);
    let mut restore = ridgeline_chain::Restore::begin(a.chain.genesis().clone(), A, &parts[0], &Zip215).unwrap();
    parts[1..].iter().for_each(|part| restore.add(part).unwrap());
    let restored = restore.finish().unwrap();
    for received in [4396, 8492, 10_300] {
        b.commit([entry(&restored.slice_for(&b))]);
        assert_eq!(b.balance(&a.accounts[1]), Some(Amount((1 << 30) + received)));
    }
}

#[test]
fn a_split_with_one_leg_to_a_stalled_shard_is_refused_whole() {
    let (mut stalled, _) = Stalled::among(3);
    stalled.owe(1, MAX_BACKLOG);
    let Stalled { mut chain, accounts, .. } = stalled;
    let owner = (0..).map(fixtures::wallet).find(|key| key.public() == accounts[0].0).unwrap();
    let split = |to_stalled| {
        let debit = fixtures::debit(None, &[(accounts[2], 5), (accounts[1], to_stalled)]);
        Entry::Operation(Arc::new(fixtures::operation(accounts[0], owner.public(), debit, 0).sign(&owner)))
    };
    assert_eq!(chain.rejection(split(1)), Rejected::Refused(Refusal::Limited(wire::Limit::Backlog(B))));
    assert!(matches!(chain.commit([split(0)])[..], [Settlement { outcome: Outcome::Paid(_), .. }]));
}
