//! The Rust `Gate` over a `Client`, with no gateway between it and the validators.

use crate::example_gate::{debited, leave, never_sent};
use crate::recipes::{id_of, run};
use crate::rig::{DEADLINE, Rig, SHARD, eventually, now, seats_of};
use crate::service::{Service, gateway};
use client::gate::{Card, Charge, Gate, GateOptions, HoldTerms, Ledger, Till, Verdict, is_past_grace, is_refusal};
use client::{Client, ErrorCode, Payment, Unknown};
use fleet::Derived::{Merchant, Wallet};
use protocol::fixtures::expected_failure;
use protocol::{
    AccountAction, AccountOperation, Amount, MAX_CARD_HOLD, MAX_LIFETIME, SecretKey, ShardId, Transaction, Transfer,
};
use std::io;
use std::time::Duration;

const HOUR: Duration = Duration::from_secs(3600);

fn options(rig: &Rig) -> GateOptions {
    GateOptions::new(rig.network.genesis().network, Merchant(0).address())
}

fn gate_in(rig: &Rig, folder: &str, client: Client) -> Gate<Client> {
    Gate::open(&rig.shell.path(folder), client, options(rig)).unwrap()
}

fn entry_gate(rig: &Rig, lasts: Duration) -> io::Result<Gate<Client>> {
    let hold = Some(HoldTerms { key: Merchant(1).address().0, other_payees: Vec::new(), lasts });
    Gate::open(&rig.shell.path("entry"), rig.client.clone(), GateOptions { hold, ..options(rig) })
}

fn tap(rig: &Rig, gate: &Gate<Client>, wallet: u64) -> Charge {
    let sign = |fare: Transfer| Ok(fare.sign(&Wallet(wallet).key()));
    rig.block_on(gate.tap(Wallet(wallet).address(), Amount(250), sign, || Ok(()))).unwrap()
}

/// For a rider who taps as often as told to.
fn ride(mut tap: impl FnMut() -> Charge) -> Charge {
    let mut charge = Charge::Unknown;
    eventually("the gate has an outcome", || {
        charge = tap();
        charge != Charge::Unknown
    });
    charge
}

#[test]
fn no_card_signs_before_the_gate_has_heard_governance() {
    let rig = Rig::start(1);
    seats_of(ShardId::GOVERNANCE).for_each(|id| rig.validators.pause(id).unwrap());
    let gate = gate_in(&rig, "gate", rig.another_client());
    let early = gate.tap(Wallet(0).address(), Amount(250), |_| panic!("it signed"), || panic!("it opened"));
    assert_eq!(rig.block_on(early).unwrap(), Charge::Unknown);
    seats_of(ShardId::GOVERNANCE).for_each(|id| rig.validators.resume(id).unwrap());
    assert_eq!((ride(|| tap(&rig, &gate, 0)), debited(&rig, 0)), (Charge::Paid, 250));
}

#[test]
fn an_owed_ride_goes_only_to_whoever_has_the_key_and_showing_that_costs_nothing() {
    let rig = Rig::start(1);
    let (gate, mut shown) = (gate_in(&rig, "gate", rig.client.clone()), None);
    let mut tap_by = |signer, opened: io::Result<()>| {
        let sign = |fare: Transfer| Ok(shown.insert(fare.sign(&Wallet(signer).key())).clone());
        rig.block_on(gate.tap(Wallet(0).address(), Amount(250), sign, || opened))
    };
    eventually("the barrier jams", || tap_by(0, Err(io::Error::other("jammed"))).is_err());
    assert_eq!(tap_by(1, Ok(())).unwrap(), Charge::Invalid);
    assert_eq!(tap_by(0, Ok(())).unwrap(), Charge::Paid);
    assert!(rig.block_on(rig.client.pay(shown.unwrap(), Duration::from_secs(1))).receipt().is_none());
    assert_eq!(debited(&rig, 0), 250);
}

#[test]
fn a_fare_that_was_signed_an_hour_ahead_is_withdrawn_and_keeps_nobody_out() {
    let rig = Rig::start(1);
    let early = Transfer { expiry: now() + HOUR, ..rig.transfer(Wallet(1), Merchant(0), 250) };
    leave(&rig, 1, &early.clone().sign(&Wallet(1).key()));
    let gate = gate_in(&rig, "gate", rig.client.clone());
    eventually("the shard refuses it", || {
        rig.block_on(gate.ask_after_unsettled(|_, charge| panic!("it is {charge}"))).unwrap();
        rig.shell.path("gate/refused/250").exists()
    });
    assert!(rig.shell.path(&format!("gate/withdrawn/{}", early.id())).exists());
    assert_eq!((ride(|| tap(&rig, &gate, 0)), debited(&rig, 0)), (Charge::Paid, 250));
}

/// Sends the validators, in place of each fare, one that is dated by a clock an hour ahead.
struct HourAhead<'a>(&'a Rig);

impl Ledger for HourAhead<'_> {
    async fn ask(&self, fare: &Transaction) -> Option<Verdict> {
        let early = Transfer { expiry: fare.expiry() + HOUR, ..self.0.transfer(Wallet(1), Merchant(0), 250) };
        let early = early.sign(&Wallet(1).key()).into();
        Ledger::ask(&self.0.client, &early).await
    }

    async fn can_verify(&self) -> bool {
        Ledger::can_verify(&self.0.client).await
    }
}

#[test]
fn a_gate_whose_clock_is_an_hour_ahead_gives_no_ride_away() {
    let rig = Rig::start(1);
    let dated = |expiry| Transfer { expiry, ..rig.transfer(Wallet(0), Merchant(0), 250) }.sign(&Wallet(0).key());
    let ((_gateway, api), early) = (gateway(&rig, "--anonymous pay"), dated(now() + HOUR));
    eventually("a gateway's answer is a refusal", || {
        let answer = api.submit(&early, 1000);
        answer.json["reason"] == "too-early" && is_refusal(&early.clone().into(), answer.status, &answer.json)
    });

    // So that the client has heard governance, and only the clock is wrong.
    rig.pay(&rig.fares(1));
    leave(&rig, 0, &never_sent(&rig, 0));
    let gate = Gate::open(&rig.shell.path("gate"), HourAhead(&rig), options(&rig)).unwrap();
    let tap = |wallet, may_sign: bool| {
        let sign = |fare: Transfer| {
            assert!(may_sign || fare.expiry == protocol::Time(0), "it signed anew");
            Ok(fare.sign(&Wallet(wallet).key()))
        };
        rig.block_on(gate.tap(Wallet(wallet).address(), Amount(250), sign, || panic!("it opened"))).unwrap()
    };
    tap(1, true);
    for wallet in [1, 0, 2] {
        assert_eq!(ride(|| tap(wallet, false)), Charge::Refused);
    }
}

#[test]
fn one_validator_that_does_not_know_the_access_key_puts_no_gate_out_of_service() {
    let (rig, key) = (Rig::start(2), SecretKey::derived("gate", 0));
    let seats = Vec::from_iter(seats_of(SHARD));
    rig.kill([seats[0]]);
    rig.shell.says(&format!("admin grant-access {} --timeout 100", key.public()), 0, "access key");
    let client = rig.block_on(async { Client::new(rig.network.genesis(), key, Default::default()) });
    let gate = gate_in(&rig, "gate", client.clone());
    let [here, elsewhere] = [true, false].map(|it| (0..).find(|&n| (rig.shard_of(Wallet(n)) == SHARD) == it).unwrap());
    for wallet in [here, elsewhere] {
        eventually("it opens", || tap(&rig, &gate, wallet) == Charge::Paid);
    }

    seats[1..].iter().for_each(|&id| rig.validators.pause(id).unwrap());
    rig.restart([seats[0]]);
    let last_error = || rig.block_on(client.last_link_error()).unwrap_or_default();
    eventually("it turns the key away", || last_error().contains("not in the validator's directory"));
    assert_eq!(tap(&rig, &gate, here), Charge::Unknown);
    assert_eq!(ride(|| tap(&rig, &gate, elsewhere)), Charge::Paid);
    assert_eq!(rig.block_on(client.code_of(Unknown::Unreachable(SHARD))), ErrorCode::Unreachable);
}

#[test]
fn a_gate_that_makes_holds_takes_no_transfer_and_no_hold_of_over_48_hours() {
    let rig = Rig::stopped(1, |_| ());
    assert!(entry_gate(&rig, MAX_CARD_HOLD + HOUR).is_err());
    let gate = entry_gate(&rig, HOUR).unwrap();
    let tap = gate.tap(Wallet(0).address(), Amount(900), |_| panic!("it signed"), || panic!("it opened"));
    assert!(rig.block_on(tap).unwrap_err().to_string().contains("tap_card"));
}

#[test]
fn a_mended_entry_gate_makes_a_hold_of_48_hours_that_fits_any_clock_that_takes_it() {
    let (rig, key) = (Rig::start(1), SecretKey::derived("card", 0));
    let id = id_of(&rig, &format!("card issue --owner w0 --key {} --limit 5000", key.public()));
    let card = Card { account: Wallet(0).address(), authorization: id.parse().unwrap(), key: key.public() };
    let gate = entry_gate(&rig, MAX_CARD_HOLD).unwrap();
    rig.shell.write("entry/refused/900", "");
    let sign = |fare: AccountOperation| {
        let AccountAction::Authorize(hold) = &fare.action else { panic!("{fare:?}") };
        assert!(hold.until <= fare.expiry - MAX_LIFETIME + MAX_CARD_HOLD && hold.until > now() + 47 * HOUR);
        Ok(fare.sign(&key))
    };
    assert_eq!(ride(|| rig.block_on(gate.tap_card(card, Amount(900), sign, |_| Ok(()))).unwrap()), Charge::Paid);
}

fn till(rig: &Rig) -> Till {
    let card = id_of(rig, &format!("card issue --owner m0 --key {} --limit 9000", Wallet(2).address()));
    Till { key: Wallet(2).key(), under: Some(card.parse().unwrap()) }
}

fn given_back(rig: &Rig) -> u64 {
    run(rig, "authorizations m0", 0)["authorizations"][0]["total"].as_u64().unwrap()
}

/// Returns the first gate, once it has learnt what became of its fare.
fn walk_to_another_gate(has_till: bool) -> (Rig, Gate<Client>) {
    let rig = Rig::start(1);
    let till = has_till.then(|| till(&rig));
    let first =
        Gate::open(&rig.shell.path("first"), rig.client.clone(), GateOptions { till, ..options(&rig) }).unwrap();
    let second = gate_in(&rig, "second", rig.client.clone());
    rig.send(&[rig.fare(Wallet(1), Merchant(1), 1)], DEADLINE).finish();
    seats_of(SHARD).skip(4).for_each(|id| rig.validators.pause(id).unwrap());
    assert_eq!(tap(&rig, &first, 0), Charge::Unknown);
    seats_of(SHARD).skip(4).for_each(|id| rig.validators.resume(id).unwrap());
    assert_eq!(ride(|| tap(&rig, &second, 0)), Charge::Paid);
    let mut is_settled = false;
    eventually("the first gate has an answer", || {
        rig.block_on(first.ask_after_unsettled(|_, _| is_settled = true)).unwrap();
        is_settled
    });
    (rig, first)
}

#[test]
fn a_rider_who_walks_to_another_gate_after_unknown_pays_once() {
    let (rig, first) = walk_to_another_gate(true);
    eventually("the first fare is given back", || {
        rig.block_on(first.ask_after_unsettled(|_, _| ())).unwrap();
        std::fs::read_dir(rig.shell.path("first/owed")).unwrap().next().is_none()
    });
    assert_eq!([debited(&rig, 0), given_back(&rig)], [250; 2]);
}

#[test]
fn a_rider_who_walks_away_from_a_gate_without_a_till_pays_once() {
    let (rig, _) = walk_to_another_gate(false);
    expected_failure("K2", "paid at both gates", || assert_eq!(debited(&rig, 0), 250, "paid at both gates"));
}

/// As under a credential whose limit is 500.
struct Limited(Client);

impl Ledger for Limited {
    async fn ask(&self, fare: &Transaction) -> Option<Verdict> {
        let is_above = matches!(fare, Transaction::Transfer(it) if it.transfer.amount > Amount(500));
        if is_above && !is_past_grace(fare) { Some(Verdict::Refused) } else { Ledger::ask(&self.0, fare).await }
    }

    async fn can_verify(&self) -> bool {
        Ledger::can_verify(&self.0).await
    }
}

/// Wallet 0 has paid 600. The gate's folder has that fare as unsettled, and its shard has forgotten it.
fn after_a_fare_was_paid_unseen() -> Rig {
    let rig = Rig::start(1);
    let mut paid = None;
    eventually("a fare that expires soon is paid", || {
        let fare = Transfer { expiry: now() + Duration::from_secs(3), ..rig.transfer(Wallet(0), Merchant(0), 600) };
        matches!(rig.pay(&[paid.insert(fare.sign(&Wallet(0).key())).clone()])[..], [Payment::Paid(_)])
    });
    let paid = paid.unwrap();
    leave(&rig, 0, &paid);
    eventually("its grace is over", || is_past_grace(&paid.clone().into()));
    eventually("its shard has forgotten it", || rig.pay(std::slice::from_ref(&paid))[0].receipt().is_none());
    rig
}

#[test]
fn a_till_gives_back_a_fare_that_was_paid_unseen_though_there_is_no_archive() {
    let rig = after_a_fare_was_paid_unseen();
    let options = GateOptions { till: Some(till(&rig)), ..options(&rig) };
    let gate = Gate::open(&rig.shell.path("gate"), rig.client.clone(), options).unwrap();
    eventually("it is given back", || {
        rig.block_on(gate.ask_after_unsettled(|_, _| ())).unwrap();
        debited(&rig, 0) == 0
    });
    assert_eq!(given_back(&rig), 600);
}

#[test]
fn a_fare_that_was_paid_unseen_keeps_its_change_though_the_gate_may_no_longer_take_as_much() {
    let rig = after_a_fare_was_paid_unseen();
    let gate = Gate::open(&rig.shell.path("gate"), Limited(rig.client.clone()), options(&rig)).unwrap();
    let tap = |wallet, price| {
        let sign = |fare: Transfer| Ok(fare.sign(&Wallet(wallet).key()));
        ride(|| rig.block_on(gate.tap(Wallet(wallet).address(), Amount(price), sign, || Ok(()))).unwrap())
    };
    assert_eq!(tap(1, 600), Charge::Refused);
    assert_eq!(([tap(0, 250), tap(0, 250)], debited(&rig, 0)), ([Charge::Honoured; 2], 600));
    assert_eq!((tap(0, 250), debited(&rig, 0)), (Charge::Paid, 750));
}

#[test]
fn a_card_whose_fare_was_lost_in_a_long_outage_pays_for_its_next_ride() {
    let rig = Rig::start(1);
    leave(&rig, 0, &never_sent(&rig, 0));
    let (gate, mut settled) = (gate_in(&rig, "gate", rig.client.clone()), None);
    eventually("its shard denies it", || {
        rig.block_on(gate.ask_after_unsettled(|_, charge| settled = Some(charge))).unwrap();
        settled == Some(Charge::NeverExecuted)
    });
    assert_eq!((ride(|| tap(&rig, &gate, 0)), debited(&rig, 0)), (Charge::Paid, 250));
}

#[test]
fn a_stranger_who_shows_a_cards_address_gets_no_withdrawn_fare_sent() {
    let rig = Rig::start(1);
    let (fare, gate) = (rig.fare(Wallet(0), Merchant(0), 250), gate_in(&rig, "gate", rig.client.clone()));
    leave(&rig, 0, &fare);
    rig.shell.write(&format!("gate/withdrawn/{}", fare.transfer.id()), "");
    let tap = gate.tap(Wallet(0).address(), Amount(250), |it| Ok(it.sign(&Wallet(1).key())), || panic!("it opened"));
    assert_eq!((rig.block_on(tap).unwrap(), debited(&rig, 0)), (Charge::Invalid, 0));
}

#[test]
fn a_fare_that_has_expired_by_the_time_that_it_is_signed_is_not_kept() {
    let rig = Rig::start(1);
    rig.pay(&rig.fares(1));
    rig.kill(seats_of(SHARD));
    let sign = |fare: Transfer| {
        eventually("it has expired", || now() > fare.expiry);
        Ok(fare.sign(&Wallet(0).key()))
    };
    let gate = gate_in(&rig, "gate", rig.client.clone());
    let tap = gate.tap(Wallet(0).address(), Amount(250), sign, || panic!("it opened"));
    assert_eq!(rig.block_on(tap).unwrap(), Charge::Expired);
    assert_eq!(std::fs::read_dir(rig.shell.path("gate/unsettled")).unwrap().count(), 0);
}

#[test]
fn give_back_keeps_to_its_timeout_however_many_fares_are_in_doubt() {
    let rig = Rig::stopped(1, |_| ());
    drop(gate_in(&rig, "gate", rig.client.clone()));
    (0..60).for_each(|wallet| leave(&rig, wallet, &never_sent(&rig, wallet)));
    let began = std::time::Instant::now();
    assert_eq!(rig.shell.json("give-back gate --till m0 --timeout 2", 6)["left"]["unsettled"], 60);
    assert!(began.elapsed() < Duration::from_secs(30), "it took {:?}", began.elapsed());
}

#[test]
fn give_back_is_not_done_with_a_paid_fare_whose_receipt_or_file_is_lost() {
    let rig = Rig::start(1);
    drop(gate_in(&rig, "gate", rig.client.clone()));
    let expiry = now() + Duration::from_secs(30);
    let fares =
        [0, 1].map(|it| Transfer { expiry, ..rig.transfer(Wallet(it), Merchant(0), 250) }.sign(&Wallet(it).key()));
    assert!(rig.pay(&fares).iter().all(|it| it.word() == "paid"));
    let files = fares.each_ref().map(|it| format!("gate/owed/{}-250-{}", it.transfer.payer, it.transfer.id()));
    std::fs::write(rig.shell.path(&files[0]), protocol::codec::encode(&fares[0])).unwrap();
    rig.shell.write(&files[1], "damaged");
    assert_eq!(rig.shell.json("give-back gate --till m0 --timeout 1", 6)["left"]["kept"], 0);

    std::fs::remove_file(rig.shell.path(&files[1])).unwrap();
    assert_eq!(rig.shell.json("give-back gate --till m0 --timeout 110", 0)["given"][0]["amount"], 250);
    assert_eq!(debited(&rig, 0), 0);
}

#[test]
fn give_back_is_not_done_while_an_unsettled_file_cannot_be_read() {
    let rig = Rig::stopped(1, |_| ());
    drop(gate_in(&rig, "gate", rig.client.clone()));
    rig.shell.write(&format!("gate/unsettled/{}", Wallet(0).address()), "");
    assert_eq!(rig.shell.json("give-back gate --till m0 --timeout 1", 6)["left"]["unsettled"], 1);
}

/// It never answers, and notes whom it is asked about.
#[derive(Default)]
struct Silent(std::cell::RefCell<std::collections::BTreeSet<protocol::Address>>);

impl Ledger for Silent {
    async fn ask(&self, fare: &Transaction) -> Option<Verdict> {
        self.0.borrow_mut().insert(fare.account());
        std::future::pending().await
    }

    async fn can_verify(&self) -> bool {
        true
    }
}

#[test]
fn passes_of_give_back_that_are_cut_short_come_to_every_fare() {
    let rig = Rig::stopped(1, |_| ());
    let gate = Gate::open(&rig.shell.path("gate"), Silent::default(), options(&rig)).unwrap();
    (0..20).for_each(|wallet| leave(&rig, wallet, &never_sent(&rig, wallet)));
    for _ in 0..60 {
        let pass = async { tokio::time::timeout(Duration::from_millis(20), gate.give_back_all(|_, _| ())).await };
        assert!(rig.block_on(pass).is_err());
    }
    assert_eq!(gate.ledger.0.borrow().len(), 20);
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
    drop(gate_in(&rig, "gate", rig.client.clone()));
    leave(&rig, 0, &fare);
    eventually("its shard has forgotten it", || is_past_grace(&fare.clone().into()) && !has_receipt(fare.clone()));
    rig.pay(&[rig.fare(Wallet(1), Merchant(1), 1)]);
    rig.wait_until_all_are_current(SHARD);
    eventually("the archive has it", || {
        let found = rig.shell.command(&format!("lookup {} --json", fare.transfer.id())).output().unwrap();
        String::from_utf8_lossy(&found.stdout).contains("\"expired\"")
    });

    let without = rig.shell.json("give-back gate --till w2 --database missing.sqlite --timeout 2", 6);
    assert_eq!(without["left"]["unsettled"], 1);
    assert_eq!(rig.shell.json("give-back gate --till w2 --timeout 100", 0)["left"]["unsettled"], 0);
    assert_eq!([0, 2].map(|wallet| debited(&rig, wallet)), [0; 2]);
}
