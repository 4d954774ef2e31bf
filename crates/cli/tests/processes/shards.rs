//! Shards that pay each other.

use crate::books::Books;
use crate::rig::{DEADLINE, MERCHANTS, Rig, WALLETS, eventually, overlook_standstills, seats_of};
use client::{ReadToken, Subject};
use fleet::Derived;
use protocol::{ShardId, SignedTransfer};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

const PAYERS: ShardId = ShardId(0);
const PAYEES: ShardId = ShardId(1);

fn crossing_fares(rig: &Rig, count: usize) -> Vec<SignedTransfer> {
    let wallets: Vec<_> = (0..WALLETS).map(Derived::Wallet).filter(|&w| rig.shard_of(w) == PAYERS).collect();
    let merchants: Vec<_> = (0..MERCHANTS).map(Derived::Merchant).filter(|&m| rig.shard_of(m) == PAYEES).collect();
    let fare = |n: usize| rig.fare(wallets[n % wallets.len()], merchants[n % merchants.len()], 1 + n as u64 % 7);
    (0..count).map(fare).collect()
}

fn wait_until_acknowledged(rig: &Rig, shard: ShardId) {
    eventually("every credit is acknowledged", || seats_of(shard).all(|id| rig.status(id).backlog == 0));
}

#[test]
fn payers_are_served_while_the_payees_shard_is_down_and_every_credit_lands_once() {
    let rig = Rig::start(2);
    let mut books = Books::open();
    books.pay(&rig, &crossing_fares(&rig, 500));
    rig.kill(seats_of(PAYEES));

    // More than one slice holds.
    let fares = crossing_fares(&rig, 6000);
    books.pay(&rig, &fares);
    books.pay(&rig, &fares[..500]);
    assert!(rig.status(rig.leader_first(PAYERS)[0]).backlog >= 6000);

    // The backlog outlives its own shard too.
    rig.kill(seats_of(PAYERS));
    rig.restart(seats_of(PAYERS).chain(seats_of(PAYEES)));
    books.check(&rig);

    wait_until_acknowledged(&rig, PAYERS);
    let read = rig.block_on(rig.client.read(Subject::Counts(PAYEES), &mut ReadToken::default(), DEADLINE)).unwrap();
    assert_eq!(read.reading.counts[PAYERS.slot()].received, 6500);
    books.check(&rig);
    let audit = rig.shell.json("audit", 0);
    assert_eq!((&audit["balances"], &audit["in_flight"]), (&audit["supply"], &0.into()));
}

#[test]
fn credits_land_once_while_both_shards_lose_their_leaders() {
    let rig = Rig::start(2);
    let mut books = Books::open();

    for _ in 0..3 {
        let leaders = [PAYERS, PAYEES].map(|shard| rig.leader_first(shard)[0]);
        let mut in_flight = rig.send(&rig.fares(2000), DEADLINE);
        in_flight.wait_for(500);
        rig.kill(leaders);
        books.enter(&in_flight.finish());
        rig.restart(leaders);
        rig.wait_ready();
    }

    books.check(&rig);
    [PAYERS, PAYEES].into_iter().for_each(|shard| wait_until_acknowledged(&rig, shard));
    books.check(&rig);
}

#[test]
fn audit_balances_under_load_and_claims_nothing_without_every_shard() {
    let rig = Rig::planned(|plan| {
        plan.shards = 3;
        overlook_standstills(plan);
    });
    rig.validators.start_all(&|_| ()).unwrap();
    rig.wait_ready();
    let loaded = AtomicBool::new(true);
    rig.pay(&rig.fares(200));

    let audits = thread::scope(|scope| {
        scope.spawn(|| {
            while loaded.load(Ordering::Relaxed) {
                rig.pay(&rig.fares(200));
            }
        });
        let audits = scope.spawn(|| [(); 3].map(|()| rig.shell.json("audit", 0))).join();
        loaded.store(false, Ordering::Relaxed);
        audits.unwrap()
    });

    for audit in audits {
        let figure = |name| audit[name].as_u64().unwrap();
        assert_eq!(figure("supply"), WALLETS * 10_000 + MERCHANTS * 100_000_000);
        assert_eq!(figure("balances") + figure("in_flight") - figure("counted_twice"), figure("supply"));
        assert_eq!(figure("streams_matched"), 6);
    }
    rig.kill(seats_of(PAYEES));
    rig.shell.says("audit --timeout 15", 6, "shard 1");
}
