//! Q6, Q10: whoever has seen a top-up as final is not declined for want of it, nor is any card once it has landed.

use crate::admin::{admin, start_planned};
use crate::rig::{DEADLINE, Rig, SHARD, eventually, now, seats_of};
use crate::service::{Service, gateway};
use base64::prelude::{BASE64_STANDARD, Engine};
use client::{Payment, ReadToken, Submission, Unknown};
use fleet::Derived::{self, Merchant, Wallet};
use protocol::{Idempotency, IdempotencyKey, Pay, ShardId, SignedOperation, Transfer, codec, fixtures};
use serde_json::json;
use std::time::Duration;

const RIDERS_SHARD: ShardId = ShardId(1);
/// A wallet opens with 10,000.
const DEAR: u64 = 10_250;

fn cast(rig: &Rig) -> (Derived, impl Iterator<Item = Derived>) {
    let treasury = (0..).map(Merchant).find(|&it| rig.shard_of(it) == SHARD).unwrap();
    (treasury, (0..).map(Wallet).filter(|&it| rig.shard_of(it) == RIDERS_SHARD))
}

#[test]
fn a_tap_right_after_a_top_up_is_never_declined() {
    let rig = Rig::start(2);
    let (_gateway, newcomer) = gateway(&rig, "--anonymous pay");
    let (treasury, mut riders) = cast(&rig);
    let rider = riders.next().unwrap();
    let mut app = newcomer.having_seen(&newcomer.pay(&rig.fare(rider, treasury, 10_000)));
    for round in 0..40 {
        app = app.having_seen(&app.pay(&rig.fare(treasury, rider, 250)));
        let tap = app.pay(&rig.fare(rider, treasury, 250));
        assert_eq!(tap.status, 200, "round {round}: {}", tap.text);
        app = app.having_seen(&tap);
    }
}

#[test]
fn while_a_top_up_is_on_its_way_only_its_payees_fares_are_held_back() {
    let rig = Rig::start(2);
    let (treasury, mut riders) = cast(&rig);
    let [by_gateway, by_list, by_command, by_client, bystander] = [(); 5].map(|()| riders.next().unwrap());
    let fare = |rider, amount, expiry| Transfer { expiry, ..rig.transfer(rider, treasury, amount) }.sign(&rider.key());
    let _archive = Service::start(&rig, "archive");
    let (_gateway, newcomer) = gateway(&rig, "--anonymous pay,history:all --archive network/archive.sqlite");

    // The two shards are never up together, so the riders' cannot learn of the credits.
    rig.kill(seats_of(RIDERS_SHARD));
    let app = newcomer.having_seen(&newcomer.pay(&rig.fare(treasury, by_gateway, 250)));
    let history = format!("/v1/accounts/{}/history", treasury.address());
    let is_archived = newcomer.having_seen(&newcomer.pay(&rig.fare(treasury, by_list, 250))).get_patiently(&history);
    assert_eq!(is_archived.status, 200);
    let reader = newcomer.having_seen(&newcomer.get_patiently(&history));
    rig.shell.json(&format!("pay --from {treasury} --to {by_command} --amount 250 --timeout 100"), 0);
    let mut token = ReadToken::default();
    let top_up = rig.block_on(rig.client.pay_after(rig.fare(treasury, by_client, 250), &mut token, DEADLINE));
    assert_eq!(top_up.word(), "paid");
    rig.kill(seats_of(SHARD));
    rig.restart(seats_of(RIDERS_SHARD));
    rig.wait_ready();

    let later = now() + Duration::from_secs(110);
    let small = fare(bystander, 1, later);
    assert_eq!(app.pay(&small).status, 200);
    assert_eq!(rig.block_on(rig.client.pay_after(small, &mut token, DEADLINE)).word(), "paid");
    rig.shell.json(&format!("pay --from {bystander} --to {treasury} --amount 2 --timeout 100"), 0);
    let expired = fare(by_gateway, 1, now() - Duration::from_secs(15));
    assert_eq!(app.pay(&expired).kind(), (410, "expired"), "what cannot be declined is settled at once");

    let held = [(&app, fare(by_gateway, DEAR, later)), (&reader, fare(by_list, DEAR, later))];
    for (caller, fare) in &held {
        let answer = caller.submit(fare, 700);
        assert_eq!((answer.kind(), &answer.json["reason"]), ((504, "unknown"), &"awaiting-credit".into()));
    }
    let order = format!("pay --from {by_command} --to {treasury} --amount {DEAR} --expires-in 110");
    let unknown = rig.shell.json(&format!("{order} --timeout 0.7"), 6);
    let dear = fare(by_client, DEAR, later);
    let payment = rig.block_on(rig.client.pay_after(dear.clone(), &mut token, Duration::from_millis(700)));
    assert_eq!(payment, Payment::Unknown(Unknown::AwaitingCredit));

    // Had any been sent, it would have been declined for good.
    rig.restart(seats_of(SHARD));
    held.iter().for_each(|(caller, fare)| assert_eq!(caller.pay(fare).status, 200));
    rig.shell.json(&format!("pay --resend {} --timeout 100", unknown["transfer_file"].as_str().unwrap()), 0);
    assert_eq!(rig.block_on(rig.client.pay_after(dear, &mut token, DEADLINE)).word(), "paid");
    assert_eq!(token.awaited_by(by_client.address()), None, "the next fare would wait again");
}

fn top_up(rig: &Rig, from: Derived, to: Derived, key: &str) -> SignedOperation {
    let idempotency = Idempotency::new(IdempotencyKey::of_text(key));
    let debit = fixtures::debit(None, &[(to.address(), 250)]);
    rig.operation(from, &from.key(), Pay { idempotency, all: false, debit })
}

/// The two shards are never up together until the end. A card's fare carries no read token.
#[test]
fn a_top_up_is_unknown_while_its_credit_is_stuck_and_can_be_spent_once_it_is_done() {
    let rig = Rig::start(2);
    let (treasury, mut riders) = cast(&rig);
    let [by_command, by_gateway, by_client] = [(); 3].map(|()| riders.next().unwrap());
    let (_gateway, kiosk) = gateway(&rig, "--anonymous pay");
    let line = format!("top-up --from {treasury} --to {by_command} --amount 250 --idempotency-key a");
    let post = |wait_ms: u32| {
        let bytes = BASE64_STANDARD.encode(codec::encode(&top_up(&rig, treasury, by_gateway, "b")));
        kiosk.call("POST", &format!("/v1/top-ups?wait_ms={wait_ms}"), &json!({ "bytes": bytes }).to_string())
    };
    let call = |patience| {
        rig.block_on(rig.client.top_up(top_up(&rig, treasury, by_client, "c"), &mut ReadToken::default(), patience))
    };

    rig.kill(seats_of(RIDERS_SHARD));
    // The second round is of repeats, each signed anew.
    for round in 0..2 {
        let command = || rig.shell.json(&format!("{line} --timeout 2 --state {round}"), 6);
        eventually("the command's is paid", || command()["code"] == "awaiting-credit");
        eventually("the gateway's is paid", || {
            let answer = post(2000);
            assert_eq!(answer.kind(), (504, "unknown"));
            answer.json["code"] == "awaiting-credit"
        });
        eventually("the client's is paid", || match call(Duration::from_secs(2)) {
            Submission::Unknown(why) => why == Unknown::NotLanded,
            ended => panic!("{ended:?}"),
        });
    }
    rig.kill(seats_of(SHARD));
    rig.restart(seats_of(RIDERS_SHARD));
    rig.wait_ready();
    rig.shell.json(&format!("{line} --timeout 2"), 6);

    rig.restart(seats_of(SHARD));
    assert_eq!(rig.shell.json(&format!("{line} --timeout 100"), 0)["outcome"], "repeated");
    eventually("the gateway's has landed", || post(10_000).json["outcome"] == "repeated");
    assert!(call(DEADLINE).first().is_some());
    rig.kill(seats_of(SHARD));
    for rider in [by_command, by_gateway, by_client] {
        let words = [DEAR, 1].map(|amount| rig.pay(&[rig.fare(rider, treasury, amount)])[0].word());
        assert_eq!(words, ["paid", "declined"]);
    }
}

/// No stall of the paying shard matters any more, nor what a follower of the rider's has missed.
#[test]
fn a_card_can_spend_a_top_up_at_once_though_its_shard_then_stalls_and_a_follower_is_behind() {
    let rig = Rig::start(2);
    let (treasury, mut riders) = cast(&rig);
    let (rider, follower) = (riders.next().unwrap(), rig.leader_first(RIDERS_SHARD)[3]);
    assert_eq!(rig.pay(&[rig.fare(rider, treasury, 10_000)])[0].word(), "paid");
    for round in 0..10 {
        rig.validators.pause(follower).unwrap();
        let signed = top_up(&rig, treasury, rider, &round.to_string());
        assert_eq!(rig.block_on(rig.client.top_up(signed, &mut ReadToken::default(), DEADLINE)).word(), "paid");
        seats_of(SHARD).for_each(|id| rig.validators.pause(id).unwrap());
        let tap = rig.send(&[rig.fare(rider, treasury, 250)], DEADLINE);
        rig.validators.resume(follower).unwrap();
        assert_eq!(tap.finish()[0].word(), "paid", "round {round}");
        seats_of(SHARD).for_each(|id| rig.validators.resume(id).unwrap());
    }
}

#[test]
fn every_top_up_of_a_batch_is_awaited_in_a_token_that_was_handed_on_as_text() {
    let rig = Rig::start(2);
    let (treasury, mut riders) = cast(&rig);
    let (bystander, riders) = (riders.next().unwrap(), Vec::from_iter(riders.take(20)));
    let (_gateway, mut kiosk) = gateway(&rig, "--anonymous pay");
    rig.kill(seats_of(RIDERS_SHARD));
    for &rider in &riders {
        kiosk = kiosk.having_seen(&kiosk.pay(&rig.fare(treasury, rider, 250)));
    }
    rig.kill(seats_of(SHARD));
    rig.restart(seats_of(RIDERS_SHARD));
    rig.wait_ready();

    assert_eq!(kiosk.pay(&rig.fare(bystander, treasury, 1)).status, 200, "whoever has enough waits for nobody");
    let (key, until) = (bystander.key(), now() + Duration::from_secs(3600));
    let (payees, limit, reference) = (vec![treasury.address()], protocol::Amount(900), Default::default());
    let hold = protocol::Authorize {
        card: None,
        key: treasury.address().0,
        payees,
        limit,
        period_s: 0,
        until,
        reserve: true,
        reference,
    };
    let hold = client::new_operation(rig.network.genesis().network, bystander.address(), key.public(), hold.into());
    let mut token = kiosk.pay(&rig.fare(bystander, treasury, 1)).json["read_token"].as_str().unwrap().parse().unwrap();
    assert_eq!(
        rig.block_on(rig.client.submit_after(hold.sign(&key), &mut token, Duration::from_secs(25))).word(),
        "done"
    );
    let most = rig.fare(bystander, treasury, 6000);
    for fare in [&most, &most, &rig.fare(bystander, treasury, 250)] {
        assert_eq!(
            kiosk.submit(fare, 20_000).status,
            200,
            "a settled fare, or a copy, has counted against the balance"
        );
    }
    let expiry = now() + Duration::from_secs(110);
    let dear = Transfer { expiry, ..rig.transfer(riders[0], treasury, DEAR) }.sign(&riders[0].key());
    assert_eq!(kiosk.submit(&dear, 3000).json["reason"], "awaiting-credit");
    let half = |_| Transfer { expiry, ..rig.transfer(riders[1], treasury, DEAR / 2) }.sign(&riders[1].key());
    let halves = [0, 1].map(half);
    std::thread::scope(|scope| halves.iter().for_each(|it| drop(scope.spawn(|| kiosk.submit(it, 3000)))));
    rig.restart(seats_of(SHARD));
    assert_eq!(kiosk.pay(&dear).status, 200);
    assert_eq!(halves.map(|it| kiosk.pay(&it).status), [200; 2], "each alone needs no top-up, and both do");
}

#[test]
fn a_funded_payer_waits_for_no_strangers_top_up_though_the_access_key_only_pays() {
    let rig = start_planned(2, 0, |plan| plan.government.client_roles = fleet::Government::default().client_roles);
    let (treasury, mut riders) = cast(&rig);
    let (bystander, key) = (riders.next().unwrap(), protocol::SecretKey::derived("kiosk", 0));
    admin(&rig, &format!("grant-access {}", key.public()));
    let only_pays = rig.block_on(async { client::Client::new(rig.network.genesis(), key, Default::default()) });
    let pay = |client: &client::Client, mut token: ReadToken, patience| {
        rig.block_on(client.pay_after(rig.fare(bystander, treasury, 1), &mut token, patience))
    };
    let is_let_in = || pay(&only_pays, ReadToken::default(), Duration::from_secs(3)).word() == "paid";
    eventually("the key is let in", is_let_in);

    // Twenty have landed, one of them as a repeat, and twenty are stuck.
    let (riders, mut token) = (Vec::from_iter(riders.take(40)), ReadToken::default());
    let mut send = |rider: Derived, patience| {
        rig.block_on(only_pays.top_up(top_up(&rig, treasury, rider, &rider.to_string()), &mut token, patience))
    };
    riders[..20].iter().for_each(|&rider| assert_eq!(send(rider, DEADLINE).word(), "paid"));
    assert!(send(riders[0], DEADLINE).first().is_some());
    rig.kill(seats_of(RIDERS_SHARD));
    riders[20..].iter().for_each(|&rider| assert_eq!(send(rider, Duration::from_millis(300)).word(), "unknown"));
    let token: ReadToken = token.to_string().parse().unwrap();
    rig.kill(seats_of(SHARD));
    rig.restart(seats_of(RIDERS_SHARD));
    rig.wait_ready();
    eventually("the key is let in again", is_let_in);
    assert_eq!(pay(&only_pays, token, DEADLINE).word(), "paid");
}
