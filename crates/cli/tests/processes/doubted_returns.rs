//! Rule 8 of the gates, where the table of cases has no step for it: a return is neither paid twice, nor begun in vain.

use crate::example_gate::debited;
use crate::forgotten::flood_with_refunds;
use crate::rig::{DEADLINE, Rig, eventually, now};
use crate::tills::owe_rides;
use client::gate::{Backlog, Gate, GateOptions, Ledger, Till, Verdict};
use fleet::Derived::{Merchant, Wallet};
use protocol::{AccountOperation, Amount, Debit, Hour, Leg, Outcome, Serial, Transaction};
use std::cell::Cell;
use std::time::Duration;

/// The first refund of a fare of 250 from w0.
fn return_of(rig: &Rig, fare: &str) -> AccountOperation {
    let legs = vec![Leg { payee: Wallet(0).address(), amount: Amount(250), reference: fare.parse().unwrap() }];
    let (debit, merchant) = (Debit { authorization: None, expected: None, close: false, legs }, Merchant(0).address());
    let back = client::new_operation(rig.network.genesis().network, merchant, merchant.0, debit.into());
    AccountOperation { nonce: Serial { since: Hour::NEVER, number: 0, tag: [0; 6] }.nonce(), ..back }
}

/// The gate owes w0 a ride, and doubts a return that was paid. Returns the fare's id.
fn doubt_a_paid_return(rig: &Rig) -> String {
    let [fare] = owe_rides(rig, [0]);
    let back = return_of(rig, &fare).sign(&Merchant(0).key());
    assert_eq!(rig.block_on(rig.client.submit(back.clone(), DEADLINE)).word(), "paid");
    std::fs::write(rig.shell.path(&format!("gate/doubted/{fare}")), Transaction::from(back).to_bytes()).unwrap();
    fare
}

fn gate_over<L: Ledger>(rig: &Rig, ledger: L) -> Gate<L> {
    let till = Some(Till { key: Merchant(0).key(), under: None });
    let options = GateOptions { till, ..GateOptions::new(rig.network.genesis().network, Merchant(0).address()) };
    Gate::open(&rig.shell.path("gate"), ledger, options).unwrap()
}

fn give_back(rig: &Rig, gate: &Gate<impl Ledger>) -> Backlog {
    rig.block_on(gate.give_back_all(|_, _| ())).unwrap()
}

fn assert_it_is_given_back_once(rig: &Rig, gate: &Gate<impl Ledger>) {
    eventually("the till is done with it", || {
        let left = give_back(rig, gate);
        left.unclaimed + left.returning == 0
    });
    assert_eq!(debited(rig, 0), 0);
}

/// A ledger that answers as its function does.
struct Answering<F>(F);

impl<F: AsyncFn(&Transaction) -> Option<Verdict>> Ledger for Answering<F> {
    async fn ask(&self, fare: &Transaction) -> Option<Verdict> {
        self.0(fare).await
    }

    async fn can_verify(&self) -> bool {
        true
    }
}

#[test]
fn a_doubted_return_is_not_paid_again_once_the_ledger_has_forgotten_it() {
    let rig = Rig::start(1);
    doubt_a_paid_return(&rig);
    flood_with_refunds(&rig, Merchant(0));
    assert_it_is_given_back_once(&rig, &gate_over(&rig, rig.client.clone()));
}

#[test]
fn a_doubted_return_is_not_paid_again_after_a_probe_that_expired() {
    let rig = Rig::start(1);
    let (fare, mut expired) = (doubt_a_paid_return(&rig), None);
    eventually("an operation has expired", || {
        let late = AccountOperation { expiry: now() - Duration::from_secs(5), ..return_of(&rig, &fare) };
        expired = rig.block_on(Ledger::ask(&rig.client, &late.sign(&Merchant(0).key()).into()));
        matches!(&expired, Some(Verdict::OperationReceipt(it)) if it.0.settlement().outcome == Outcome::Expired)
    });
    let expired = Cell::new(expired);
    let ledger = Answering(async |asked: &Transaction| match expired.take() {
        Some(verdict) => Some(verdict),
        None => Ledger::ask(&rig.client, asked).await,
    });
    assert_it_is_given_back_once(&rig, &gate_over(&rig, ledger));
}

#[test]
fn no_return_is_begun_while_only_the_merchants_account_cannot_be_reached() {
    let rig = Rig::start(1);
    owe_rides(&rig, [0]);
    let is_down = Cell::new(true);
    let ledger = Answering(async |asked: &Transaction| {
        let is_lost = is_down.get() && asked.account() == Merchant(0).address();
        if is_lost { None } else { Ledger::ask(&rig.client, asked).await }
    });
    let gate = gate_over(&rig, ledger);
    let left = give_back(&rig, &gate);
    assert_eq!((left.unclaimed, left.returning), (1, 0));
    is_down.set(false);
    assert_it_is_given_back_once(&rig, &gate);
}

#[test]
fn a_paid_return_leaves_no_ride_though_the_next_is_doubted_too() {
    let rig = Rig::start(1);
    let fare = doubt_a_paid_return(&rig);
    let next = AccountOperation { expiry: now() - Duration::from_secs(120), ..return_of(&rig, &fare) };
    let next = Transaction::from(next.sign(&Merchant(0).key()));
    std::fs::write(rig.shell.path(&format!("gate/returning/{fare}")), next.to_bytes()).unwrap();
    let ledger = Answering(
        async |asked: &Transaction| {
            if asked.id() == next.id() { None } else { Ledger::ask(&rig.client, asked).await }
        },
    );
    let gate = gate_over(&rig, ledger);
    assert_it_is_given_back_once(&rig, &gate);
    let rides = rig.block_on(gate.backlog()).unwrap().refunded;
    protocol::fixtures::expected_failure("porters-5", "keeps its ride", || {
        assert_eq!(rides, 0, "the card keeps its ride")
    });
}
