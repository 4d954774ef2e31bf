//! One ride, one charge, for a card's debit and for its hold.

use crate::client_gates::{options, ride};
use crate::recipes::{id_of, run};
use crate::rig::{Rig, SHARD, eventually, seats_of};
use client::gate::{Authority, Card, Charge, Gate, GateOptions, HoldTerms};
use fleet::Derived::{Merchant, Wallet};
use protocol::{AccountOperation, Amount, SecretKey};
use std::cell::Cell;
use std::time::Duration;

#[test]
fn a_card_signs_once_for_a_ride_through_an_outage_and_a_restart_and_is_denied_once_it_is_closed() {
    let (rig, key, office) = (Rig::start(1), SecretKey::derived("card", 0), Merchant(5));
    let id = id_of(&rig, &format!("card issue --owner w0 --key {} --limit 5000", key.public()));
    let card = Card { account: Wallet(0).address(), authorization: id.parse().unwrap(), key: key.public() };
    let (signatures, opened_for) = (Cell::new(0), Cell::new(None));
    let open = |folder: &str, hold: &Option<HoldTerms>| {
        Gate::open(&rig.shell.path(folder), rig.client.clone(), GateOptions { hold: hold.clone(), ..options(&rig) })
            .unwrap()
    };
    let tap = |gate: &Gate<_>| {
        let sign = |it: AccountOperation| {
            // What only shows that the card has its key expired before the network began.
            signatures.update(|count| count + u32::from(it.expiry > rig.network.genesis().time));
            Ok(it.sign(&key))
        };
        let barrier = |id| {
            opened_for.set(Some(id));
            Ok(())
        };
        rig.block_on(gate.tap_card(card, Amount(900), sign, barrier)).unwrap()
    };
    rig.pay(&[rig.fare(Wallet(1), Merchant(1), 1)]);

    let hold = HoldTerms { key: office.address().0, other_payees: Vec::new(), lasts: Duration::from_secs(3600) };
    for (folder, hold, action) in [("flat", None, "debit"), ("entry", Some(hold), "authorize")] {
        let stopped = Vec::from_iter(seats_of(SHARD).skip(4));
        stopped.iter().for_each(|&id| rig.validators.pause(id).unwrap());
        assert_eq!([(); 2].map(|()| tap(&open(folder, &hold))), [Charge::Unknown; 2]);
        stopped.iter().for_each(|&id| rig.validators.resume(id).unwrap());
        eventually("it opens", || tap(&open(folder, &hold)) == Charge::Paid);
        let receipt = run(&rig, &format!("verify {folder}/receipts/{}", opened_for.get().unwrap()), 0);
        assert_eq!((signatures.take(), &receipt["action"]), (1, &action.into()));
    }
    run(&rig, &format!("capture {} --account w0 --signer {office} --to m0=250", opened_for.take().unwrap()), 0);
    run(&rig, &format!("close {id} --signer w0"), 0);
    eventually("it is denied", || tap(&open("flat", &None)) == Charge::Denied);
    assert_eq!((opened_for.get(), &run(&rig, "balance w0", 0)["available"]), (None, &8850.into()));
}

#[test]
fn a_kept_hold_opens_nothing_for_another_account_or_once_half_of_its_time_is_over() {
    let (rig, key, lasts) = (Rig::start(1), SecretKey::derived("card", 0), Duration::from_secs(6));
    let id = id_of(&rig, &format!("card issue --owner w0 --key {} --limit 5000", key.public()));
    let card = Card { account: Wallet(0).address(), authorization: id.parse().unwrap(), key: key.public() };
    let mut options = options(&rig);
    options.hold = Some(HoldTerms { key: Merchant(0).address().0, other_payees: Vec::new(), lasts });
    let gate = Gate::open(&rig.shell.path("entry"), rig.client.clone(), options).unwrap();
    let hold_at_a_jammed_barrier = || {
        let hold = Cell::new(None);
        let jam = |id| {
            hold.set(Some(id));
            Err(std::io::Error::other("jammed"))
        };
        eventually("it jams", || rig.block_on(gate.tap_card(card, Amount(9), |it| Ok(it.sign(&key)), jam)).is_err());
        hold.get().unwrap()
    };
    let first = hold_at_a_jammed_barrier();
    let other = Card { account: Wallet(1).address(), ..card };
    rig.block_on(gate.tap_card(other, Amount(9), |it| Ok(it.sign(&key)), |_| panic!("it opened"))).unwrap();
    std::thread::sleep(lasts / 2);
    assert_ne!(hold_at_a_jammed_barrier(), first);

    let mut released = 0;
    eventually("both are released", || {
        let count = |_: &_, charge| released += usize::from(charge == Charge::Released);
        rig.block_on(gate.ask_after_unsettled(count)).unwrap();
        released >= 2 && gate.backlog().unwrap() == Default::default()
    });
    assert_eq!(run(&rig, "balance w0", 0)["available"], 9995);
}

#[test]
fn a_changed_key_pays_and_holds_for_its_account_and_the_old_key_does_not() {
    let (rig, new, old) = (Rig::start(1), SecretKey::derived("heir", 0), Wallet(0).key());
    run(&rig, &format!("account set-key w0 {} --signer w0", new.public()), 0);
    let hold = HoldTerms { key: Merchant(5).address().0, other_payees: Vec::new(), lasts: Duration::from_secs(3600) };
    for (folder, hold) in [("flat", None), ("entry", Some(hold))] {
        let gate =
            Gate::open(&rig.shell.path(folder), rig.client.clone(), GateOptions { hold, ..options(&rig) }).unwrap();
        for (key, charge) in [(&new, Charge::Paid), (&old, Charge::Denied)] {
            let owner = Authority { account: Wallet(0).address(), authorization: None, key: key.public() };
            let tap = || rig.block_on(gate.tap_card(owner, Amount(900), |it| Ok(it.sign(key)), |_| Ok(()))).unwrap();
            assert_eq!(ride(tap), charge);
        }
    }
    assert_eq!(crate::example_gate::debited(&rig, 0), 900);
}
