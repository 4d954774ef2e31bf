//! Rule 4 of the gates, with a till and with `give-back`: a fare that had no ride is refunded, and only once.

use crate::back_office::{till, with_archive};
use crate::client_gates::{options, ride, tap};
use crate::example_gate::{debited, fares_in, leave, never_sent};
use crate::recipes::{id_of, run};
use crate::recovery::{ARCHIVE, await_archive};
use crate::rig::{Rig, SHARD, eventually, now, seats_of};
use crate::service::Service;
use crate::shell::private_host;
use client::gate::{Backlog, Charge, Gate, Ledger, Verdict, is_past_grace};
use fleet::Derived::{Merchant, Wallet};
use protocol::{Amount, SignedTransfer, Time, Transaction, Transfer};
use serde_json::json;
use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

/// It expires within three seconds.
pub fn paid_fare(rig: &Rig, wallet: u64, merchant: u64) -> SignedTransfer {
    let mut fare = None;
    eventually("a fare that expires soon is paid", || {
        let expiry = now() + Duration::from_secs(3);
        let signed = Transfer { expiry, ..rig.transfer(Wallet(wallet), Merchant(merchant), 250) };
        rig.pay(&[fare.insert(signed.sign(&Wallet(wallet).key())).clone()])[0].word() == "paid"
    });
    fare.unwrap()
}

/// The folder `gate` has a fare of 250 from that wallet, whose receipt was lost.
pub fn paid_unseen(rig: &Rig, wallet: u64) -> SignedTransfer {
    drop(gate_over(rig, rig.client.clone()));
    let fare = paid_fare(rig, wallet, 0);
    leave(rig, wallet, &fare);
    fare
}

fn gate_over<L: Ledger>(rig: &Rig, ledger: L) -> Gate<L> {
    Gate::open(&rig.shell.path("gate"), ledger, options(rig)).unwrap()
}

/// Returns how its fares have ended.
pub fn report_all(rig: &Rig, gate: &Gate<impl Ledger>) -> Vec<Charge> {
    let mut ended = Vec::new();
    eventually("its folder has no fare", || {
        rig.block_on(gate.ask_after_unsettled(|_, charge| ended.push(charge))).unwrap();
        gate.backlog().unwrap() == Backlog::default()
    });
    ended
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

/// booths-7, and porters-5.
#[test]
fn a_refund_whose_answers_are_lost_is_paid_once_and_leaves_no_ride() {
    let (rig, lost) = (Rig::start(1), Cell::new(0));
    paid_unseen(&rig, 0);
    let losing = Answering(async |asked: &Transaction| {
        let verdict = Ledger::ask(&rig.client, asked).await?;
        let is_refund = asked.account() == Merchant(0).address();
        lost.update(|count| count + u32::from(is_refund));
        (!is_refund).then_some(verdict)
    });
    let gate = gate_over(&rig, losing);
    eventually("three answers are lost", || {
        rig.block_on(gate.ask_after_unsettled(|_, charge| panic!("it is {charge}"))).unwrap();
        lost.get() >= 3
    });
    assert_eq!(debited(&rig, 0), 0);
    assert_eq!((ride(|| tap(&rig, &gate, 0)), debited(&rig, 0)), (Charge::Paid, 250));
    drop(gate);
    assert_eq!(report_all(&rig, &gate_over(&rig, rig.client.clone())), [Charge::Refunded]);
    assert_eq!(debited(&rig, 0), 250);
}

/// refunds-x1.
#[test]
fn an_office_and_a_gate_refund_a_fare_once_between_them() {
    let (_archive, rig) = with_archive(1);
    let (refund, fares) = (till(&rig, "till.key"), [0, 1, 2].map(|it| paid_unseen(&rig, it).transfer.id().to_string()));
    run(&rig, &refund(&fares[0], 100, "a"), 0);
    run(&rig, &refund(&fares[1], 250, "a"), 0);
    let mut given = run(&rig, "give-back gate --till m0", 0)["given"].as_array().unwrap().clone();
    given.sort_by_key(|it| it["amount"].as_u64());
    assert_eq!(given, [json!({ "fare": fares[0], "amount": 150 }), json!({ "fare": fares[2], "amount": 250 })]);
    for fare in &fares {
        assert!(!rig.shell.command(&format!("{} --timeout 100", refund(fare, 1, "b"))).status().unwrap().success());
    }
    assert_eq!([0, 1, 2].map(|wallet| debited(&rig, wallet)), [0; 3]);
}

#[test]
fn a_fare_that_expires_during_its_tap_has_its_ride_or_its_refund_and_never_both() {
    let rig = Rig::start(1);
    let expiry = paid_unseen(&rig, 0).transfer.expiry;
    let until = |time: Time| tokio::time::sleep(time.since(now()));
    let is_first = Cell::new(true);
    let slow = Answering(async |it: &Transaction| {
        until(if is_first.take() { expiry + Duration::from_secs(1) } else { now() }).await;
        Ledger::ask(&rig.client, it).await
    });
    let gate = gate_over(&rig, slow);
    let tap = gate.tap(Wallet(0).address(), Amount(250), |it| Ok(it.sign(&Wallet(0).key())), || Ok(()));
    let round = async {
        until(expiry + Duration::from_millis(100)).await;
        gate.ask_after_unsettled(|_, _| ()).await
    };
    let (tapped, _) = rig.block_on(async { tokio::join!(tap, round) });
    let due = if tapped.unwrap() == Charge::Paid { 250 } else { 0 };
    report_all(&rig, &gate);
    assert_eq!(debited(&rig, 0), due);
}

#[test]
fn a_receipt_that_comes_after_its_rider_has_left_opens_nothing_and_is_refunded() {
    let rig = Rig::start(1);
    let is_first = Cell::new(true);
    let slow = Answering(async |it: &Transaction| {
        tokio::time::sleep(Duration::from_secs(if is_first.take() { 6 } else { 0 })).await;
        Ledger::ask(&rig.client, it).await
    });
    rig.pay(&[rig.fare(Wallet(1), Merchant(1), 1)]);
    let gate = gate_over(&rig, slow);
    let tap = gate.tap(Wallet(0).address(), Amount(250), |it| Ok(it.sign(&Wallet(0).key())), || panic!("it opened"));
    assert_eq!(rig.block_on(tap).unwrap(), Charge::Unknown);
    report_all(&rig, &gate);
    assert_eq!(debited(&rig, 0), 0);
}

/// f8-clients-2.
#[test]
fn a_tap_that_has_waited_for_its_turn_until_its_rider_has_left_charges_nothing() {
    let rig = Rig::start(1);
    let is_first = Cell::new(true);
    let slow = Answering(async |it: &Transaction| {
        tokio::time::sleep(Duration::from_secs(if is_first.take() { 6 } else { 0 })).await;
        Ledger::ask(&rig.client, it).await
    });
    rig.pay(&[rig.fare(Wallet(2), Merchant(1), 1)]);
    let gate = gate_over(&rig, slow);
    let tap = |card| {
        gate.tap(
            Wallet(card).address(),
            Amount(250),
            move |it| Ok(it.sign(&Wallet(card).key())),
            || panic!("it opened"),
        )
    };
    let (_, second) = rig.block_on(async { tokio::join!(tap(0), tap(1)) });
    assert_eq!((second.unwrap(), debited(&rig, 1)), (Charge::Unknown, 0));
}

#[test]
fn a_fare_whose_renaming_a_power_cut_has_undone_is_refunded() {
    let rig = Rig::start(1);
    paid_unseen(&rig, 0);
    let folder = rig.shell.path("gate/unsettled");
    std::fs::rename(&fares_in(&folder)[0], folder.join(".spare")).unwrap();
    assert_eq!(report_all(&rig, &gate_over(&rig, rig.client.clone())), [Charge::Refunded]);
    assert_eq!(debited(&rig, 0), 0);
}

#[test]
fn fares_that_their_shard_has_forgotten_are_settled_though_there_is_no_archive() {
    let rig = Rig::start(1);
    let paid = paid_unseen(&rig, 0);
    eventually("its grace is over", || is_past_grace(&paid.clone().into()));
    eventually("its shard has forgotten it", || rig.pay(std::slice::from_ref(&paid))[0].receipt().is_none());
    leave(&rig, 1, &never_sent(&rig, 1));
    let ended = report_all(&rig, &gate_over(&rig, rig.client.clone()));
    assert!(ended.len() == 2 && ended.contains(&Charge::Refunded) && ended.contains(&Charge::NeverExecuted));
    assert_eq!([debited(&rig, 0), debited(&rig, 1)], [0; 2]);
}

#[test]
fn give_back_says_which_fares_need_the_operator_and_keeps_them() {
    let rig = Rig::start(1);
    paid_unseen(&rig, 0);
    rig.shell.write(&format!("gate/unsettled/{}", Wallet(1).address()), "damaged");
    let card = id_of(&rig, &format!("card issue --owner m0 --key {} --limit 249", Wallet(2).address()));
    let small = format!("give-back gate --account m0 --under {card} --till w2");
    for (line, why) in [("give-back gate --till w2", "not a fare of the merchant"), (&small, "limit")] {
        let ended = run(&rig, line, 3);
        assert!(ended["left"]["unused"] == 2 && ended["setbacks"].to_string().contains(why), "{ended}");
    }
    let ended = run(&rig, "give-back gate --till m0", 3);
    assert!(ended["given"][0]["amount"] == 250 && ended["setbacks"][0]["why"].to_string().contains("damaged"));
    assert_eq!((debited(&rig, 0), &ended["left"]["unused"]), (0, &json!(1)));
}

#[test]
fn give_back_lists_a_refund_whose_receipt_comes_late() {
    let rig = Rig::start(1);
    let fare = paid_unseen(&rig, 0).transfer.id().to_string();
    // There is no such card. But the folder gets its proof of payment, so only the next refund waits for the validators.
    run(&rig, &format!("give-back gate --till w2 --account m0 --under {fare}"), 3);
    seats_of(SHARD).skip(4).for_each(|id| rig.validators.pause(id).unwrap());
    let giving = Service::start(&rig, "give-back gate --till m0 --timeout 100");
    std::thread::sleep(Duration::from_secs(4));
    seats_of(SHARD).skip(4).for_each(|id| rig.validators.resume(id).unwrap());
    assert_eq!(giving.json()["given"], json!([{ "fare": fare, "amount": 250 }]));
    assert_eq!(debited(&rig, 0), 0);
}

#[test]
fn give_back_keeps_to_its_timeout_however_many_fares_are_in_doubt() {
    let rig = Rig::stopped(1, |_| ());
    drop(gate_over(&rig, rig.client.clone()));
    (0..60).for_each(|wallet| leave(&rig, wallet, &never_sent(&rig, wallet)));
    let began = Instant::now();
    assert_eq!(rig.shell.json("give-back gate --till m0 --timeout 2", 6)["left"]["unused"], 60);
    assert!(began.elapsed() < Duration::from_secs(30), "it took {:?}", began.elapsed());
}

#[test]
fn passes_of_give_back_that_are_cut_short_come_to_every_fare() {
    let (rig, asked) = (Rig::stopped(1, |_| ()), RefCell::new(BTreeSet::new()));
    let silent = Answering(async |fare: &Transaction| {
        asked.borrow_mut().insert(fare.account());
        std::future::pending().await
    });
    let gate = gate_over(&rig, silent);
    (0..20).for_each(|wallet| leave(&rig, wallet, &never_sent(&rig, wallet)));
    for _ in 0..3 {
        let pass = async { tokio::time::timeout(Duration::from_millis(20), gate.give_back_all(|_, _| ())).await };
        assert!(rig.block_on(pass).is_err());
    }
    assert_eq!(asked.borrow().len(), 20);
}

#[test]
fn give_back_settles_a_fare_whose_outcome_only_the_archive_knows() {
    let rig = Rig::start(1);
    let _archive = Service::start(&rig, "archive");
    // It runs and pays nothing, as a declined one does.
    let mut fare = None;
    let has_receipt = |fare| rig.block_on(rig.client.pay(fare, Duration::from_secs(2))).receipt().is_some();
    eventually("a fare runs at the end of its grace", || {
        let expiry = now() - protocol::GRACE + Duration::from_secs(5);
        let late = Transfer { expiry, ..rig.transfer(Wallet(0), Merchant(0), 250) };
        has_receipt(fare.insert(late.sign(&Wallet(0).key())).clone())
    });
    let fare = fare.unwrap();
    drop(gate_over(&rig, rig.client.clone()));
    leave(&rig, 0, &fare);
    eventually("its shard has forgotten it", || is_past_grace(&fare.clone().into()) && !has_receipt(fare.clone()));
    rig.pay(&[rig.fare(Wallet(1), Merchant(1), 1)]);
    rig.wait_until_all_are_current(SHARD);
    eventually("the archive has it", || {
        let found = rig.shell.command(&format!("lookup {} --json", fare.transfer.id())).output().unwrap();
        String::from_utf8_lossy(&found.stdout).contains("\"expired\"")
    });

    let without = rig.shell.json("give-back gate --till m0 --database missing.sqlite --timeout 2", 6);
    assert_eq!(without["left"]["unused"], 1);
    assert_eq!(rig.shell.json("give-back gate --till m0 --timeout 100", 0)["given"], json!([]));
    assert_eq!(debited(&rig, 0), 0);
}

/// U31. The validators are stopped here. After a restart they sign no absence of an old expiry either.
#[test]
fn a_fare_that_was_never_sent_is_settled_by_the_archive_when_the_validators_cannot_tell() {
    let (_archive, rig) = with_archive(1);
    drop(gate_over(&rig, rig.client.clone()));
    leave(&rig, 0, &never_sent(&rig, 0));
    rig.pay(&[rig.fare(Wallet(1), Merchant(1), 1)]);
    await_archive(&rig, "network/archive.sqlite", &[SHARD]);
    seats_of(SHARD).for_each(|id| rig.validators.pause(id).unwrap());
    assert_eq!(rig.shell.json("give-back gate --till m0 --timeout 40", 0)["left"]["unused"], 0);
}

#[test]
fn after_a_recovery_only_the_fares_that_were_carried_over_are_refunded() {
    let (_archive, rig) = with_archive(1);
    let shell = &rig.shell;
    let refunded = [0, 1].map(|wallet| paid_unseen(&rig, wallet))[1].transfer.id();
    run(&rig, &format!("refund {refunded} --account m0 --signer m0 --amount 100 --idempotency-key a"), 0);
    await_archive(&rig, "network/archive.sqlite", &[SHARD]);
    shell.run(&format!("export export {ARCHIVE}"), 0);
    paid_unseen(&rig, 2);
    leave(&rig, 3, &never_sent(&rig, 3));
    await_archive(&rig, "network/archive.sqlite", &[SHARD]);
    shell.run(&format!("init --dir new --balances export --shards 1 --lose-history --host {}", private_host()), 0);
    let _up = Service::start(&rig, "up --dir new");
    shell.run("status --dir new --wait 100", 0);

    let give_back = "give-back gate --dir new --till m0";
    assert!(run(&rig, give_back, 3)["setbacks"].to_string().contains("--old-database"));
    assert_eq!(run(&rig, &format!("{give_back} --old-database network/archive.sqlite"), 0)["left"]["unused"], 0);
    run(&rig, "pay --dir new --from w99 --to m1 --amount 1", 0);
    for wallet in 0..4 {
        assert_eq!(run(&rig, &format!("balance w{wallet} --dir new"), 0)["balance"], 10_000, "w{wallet}");
    }
}

#[test]
fn a_fare_that_nothing_has_proven_for_minutes_needs_the_operator() {
    let rig = Rig::stopped(1, |_| ());
    drop(gate_over(&rig, rig.client.clone()));
    let old = Transfer { expiry: now() - Duration::from_secs(400), ..rig.transfer(Wallet(0), Merchant(0), 250) };
    leave(&rig, 0, &old.sign(&Wallet(0).key()));
    let ended = rig.shell.json("give-back gate --till m0 --timeout 15", 3);
    assert!(ended["setbacks"].to_string().contains("ridgeline lookup"), "{ended}");
}
