//! The Rust `Gate` over a `Client`, with no gateway between it and the validators.

use crate::example_gate::{NOWHERE, debited, fares_in, leave, never_sent};
use crate::recipes::id_of;
use crate::rig::{Rig, SHARD, eventually, now, seats_of};
use crate::service::gateway;
use client::gate::{Card, Charge, Gate, GateOptions, HoldTerms, Ledger, RefundService, Till, Verdict, is_refusal};
use client::{Client, ErrorCode, Unknown};
use fleet::Derived::{Merchant, Wallet};
use protocol::{
    AccountAction, AccountOperation, Amount, MAX_CARD_HOLD, MAX_LIFETIME, SecretKey, ShardId, Transaction, Transfer,
};
use std::io;
use std::time::Duration;

const HOUR: Duration = Duration::from_secs(3600);

/// With the merchant's own key as the till.
pub fn options(rig: &Rig) -> GateOptions {
    let till = Some(Till { key: Merchant(0).key(), under: None });
    GateOptions { till, ..GateOptions::new(rig.network.genesis().network, Merchant(0).address()) }
}

fn gate_in(rig: &Rig, folder: &str, client: Client) -> Gate<Client> {
    Gate::open(&rig.shell.path(folder), client, options(rig)).unwrap()
}

fn entry_gate(rig: &Rig, lasts: Duration) -> io::Result<Gate<Client>> {
    let hold = Some(HoldTerms { key: Merchant(1).address().0, other_payees: Vec::new(), lasts });
    Gate::open(&rig.shell.path("entry"), rig.client.clone(), GateOptions { hold, ..options(rig) })
}

pub fn tap(rig: &Rig, gate: &Gate<impl Ledger>, wallet: u64) -> Charge {
    let sign = |fare: Transfer| Ok(fare.sign(&Wallet(wallet).key()));
    rig.block_on(gate.tap(Wallet(wallet).address(), Amount(250), sign, || Ok(()))).unwrap()
}

/// For a rider who taps as often as told to.
pub fn ride(mut tap: impl FnMut() -> Charge) -> Charge {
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
fn a_kept_fare_opens_only_for_whoever_has_the_key_and_showing_that_costs_nothing() {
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
    for wallet in [1, 1, 0] {
        assert_eq!(ride(|| tap(&rig, &gate, wallet)), Charge::Refused);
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
fn an_entry_gate_makes_a_hold_of_48_hours_that_fits_any_clock_that_takes_it() {
    let (rig, key) = (Rig::start(1), SecretKey::derived("card", 0));
    let id = id_of(&rig, &format!("card issue --owner w0 --key {} --limit 5000", key.public()));
    let card = Card { account: Wallet(0).address(), authorization: id.parse().unwrap(), key: key.public() };
    let gate = entry_gate(&rig, MAX_CARD_HOLD).unwrap();
    let sign = |fare: AccountOperation| {
        let AccountAction::Authorize(hold) = &fare.action else { panic!("{fare:?}") };
        assert!(hold.until <= fare.expiry - MAX_LIFETIME + MAX_CARD_HOLD && hold.until > now() + 47 * HOUR);
        Ok(fare.sign(&key))
    };
    assert_eq!(ride(|| rig.block_on(gate.tap_card(card, Amount(900), sign, |_| Ok(()))).unwrap()), Charge::Paid);
}

#[test]
fn a_gate_opens_only_with_one_way_to_refund_that_could_work() {
    let rig = Rig::stopped(1, |_| ());
    let service = || Some(RefundService::new(NOWHERE, "any").unwrap());
    let usual = || options(&rig);
    for bad in [GateOptions { till: None, ..usual() }, GateOptions { refunds: service(), ..usual() }] {
        let refusal = Gate::open(&rig.shell.path("gate"), rig.client.clone(), bad).err().unwrap();
        assert_eq!(refusal.kind(), io::ErrorKind::InvalidInput);
    }
    assert!(RefundService::new("127.0.0.1:8090", "any").is_err());
}

#[test]
fn a_gate_whose_access_key_is_not_listed_is_out_of_service() {
    let rig = Rig::start(1);
    let stranger = async { Client::new(rig.network.genesis(), Wallet(9).key(), Default::default()) };
    leave(&rig, 0, &never_sent(&rig, 0));
    let gate = gate_in(&rig, "gate", rig.block_on(stranger));
    let tap = || gate.tap(Wallet(0).address(), Amount(250), |_| panic!("it signed"), || panic!("it opened"));
    assert_eq!(ride(|| rig.block_on(tap()).unwrap()), Charge::Refused);
}

#[test]
fn a_rider_pays_once_though_the_barrier_jams_and_a_card_that_signs_something_else_pays_nothing() {
    let rig = Rig::start(1);
    rig.pay(&[rig.fare(Wallet(1), Merchant(1), 1)]);
    let gate = gate_in(&rig, "gate", rig.client.clone());
    let tap = |signed_amount, opened: io::Result<()>| {
        let sign = |fare| Ok(Transfer { amount: Amount(signed_amount), ..fare }.sign(&Wallet(0).key()));
        rig.block_on(gate.tap(Wallet(0).address(), Amount(250), sign, || opened))
    };
    assert_eq!(tap(1, Ok(())).unwrap(), Charge::Invalid);
    eventually("the barrier jams", || tap(250, Err(io::Error::other("jammed"))).is_err());
    assert_eq!((ride(|| tap(250, Ok(())).unwrap()), debited(&rig, 0)), (Charge::Paid, 250));
    assert_eq!(fares_in(&rig.shell.path("gate/unsettled")).len(), 0);
}

#[test]
fn a_stranger_who_shows_a_cards_address_gets_no_kept_fare_sent() {
    let rig = Rig::start(1);
    rig.pay(&[rig.fare(Wallet(1), Merchant(1), 1)]);
    let (fare, gate) = (rig.fare(Wallet(0), Merchant(0), 250), gate_in(&rig, "gate", rig.client.clone()));
    leave(&rig, 0, &fare);
    let tap = gate.tap(Wallet(0).address(), Amount(250), |it| Ok(it.sign(&Wallet(1).key())), || panic!("it opened"));
    assert_eq!((rig.block_on(tap).unwrap(), debited(&rig, 0)), (Charge::Invalid, 0));
}
