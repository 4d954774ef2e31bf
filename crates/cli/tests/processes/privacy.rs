//! M5, Q7: a narrow token learns nothing of other accounts' balances, and can still verify its own.

use crate::admin::{self, admin};
use crate::rig::{Rig, SHARD, WALLETS, seat};
use crate::service::{Answer, Caller, Service, add_token, decode, gateway};
use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD, Engine};
use curve25519_dalek::EdwardsPoint;
use curve25519_dalek::scalar::{Scalar, clamp_integer};
use fleet::Derived::{self, Merchant, Wallet};
use net::{Event, Links};
use protocol::wire::{Reply, Request};
use protocol::*;
use serde_json::Value;
use sha2::{Digest, Sha512};
use std::collections::HashMap;

/// In its text, or in any of its bytes.
fn holds(json: &Value, text: &str, bytes: &[u8]) -> bool {
    match json {
        Value::Object(fields) => fields.values().any(|it| holds(it, text, bytes)),
        Value::Array(items) => items.iter().any(|it| holds(it, text, bytes)),
        Value::String(it) => {
            let token = it.split_once('.').and_then(|(_, rest)| BASE64_URL_SAFE_NO_PAD.decode(rest).ok());
            let decoded = token.or(BASE64_STANDARD.decode(it).ok()).unwrap_or_default();
            it == text || decoded.windows(bytes.len()).any(|window| window == bytes)
        }
        _ => false,
    }
}

fn shows_balance(answer: &Answer, balance: u64) -> bool {
    holds(&answer.json, &balance.to_string(), &balance.to_le_bytes())
}

fn shows_address(answer: &Answer, address: Address) -> bool {
    holds(&answer.json, &address.to_string(), &codec::encode(&address))
}

fn read(caller: &Caller, account: Address) -> Answer {
    caller.get_patiently(&format!("/v1/accounts/{account}/balance"))
}

/// As a rider's app does it, from the genesis.
fn verified_balance(rig: &Rig, caller: &Caller, account: Address) -> BalanceClaim {
    let (answer, mut committees) = (read(caller, account), Committees::new(rig.network.genesis()));
    let reading: Reading = decode(&answer.json["reading"]);
    let later = caller.get_patiently(&format!("/v1/shards/{}/committees", reading.at.header.shard));
    for introduction in later.json["introductions"].as_array().unwrap() {
        committees.admit(&decode(introduction), &Zip215).unwrap();
    }
    let reading = reading.verify(&committees, &Zip215).unwrap();
    let attested = decode::<AttestedBalance>(&answer.json["attestation"]).verify(&reading, &committees, &Zip215);
    let claim = attested.unwrap().into_inner().claim;
    assert_eq!((claim.account, &reading.account), (account, &None));
    assert_eq!(answer.json["balance"], claim.balance.0.to_string());
    claim
}

/// As a signer with another nonce would.
fn signed_anew(transfer: &Transfer, payer: &SecretKey) -> SignedTransfer {
    let secret = Scalar::from_bytes_mod_order(clamp_integer(*Sha512::digest(payer.seed()).first_chunk().unwrap()));
    let nonce = Scalar::from(0xd1ce_u64);
    let r = EdwardsPoint::mul_base(&nonce).compress().0;
    let k = Scalar::from_bytes_mod_order_wide(&Sha512::digest([r, payer.public().0, transfer.id().0].concat()).into());
    let signature = Signature([r, (nonce + k * secret).to_bytes()].concat().try_into().unwrap());
    SignedTransfer { transfer: transfer.clone(), signature }
}

#[test]
fn a_receipt_of_rules_4_goes_only_to_the_payers_scope_or_to_whoever_has_the_signed_transfer() {
    who_sees_the_payers_balance(Rules::V4);
}

#[test]
fn a_sealed_receipt_goes_to_the_payee_too_and_opens_only_to_the_signature_that_was_executed() {
    who_sees_the_payers_balance(Rules::V5);
}

fn who_sees_the_payers_balance(rules: Rules) {
    const LEFT: u64 = 10_000 - 1234;
    let (rig, is_sealed) = (Rig::opening_with(rules, |_| ()), rules >= Rules::V5);
    rig.validators.start_all(&|_| ()).unwrap();
    rig.wait_ready();
    let (rider, shop) = (Wallet(0).address(), Merchant(0).address());
    let scopes =
        ["pay".into(), format!("history:{shop},balance:{shop}"), format!("history:{rider}"), "history:all".into()];
    let tokens = [0, 1, 2, 3].map(|n| add_token(&rig, &format!("t{n}"), &scopes[n]));
    let _archive = Service::start(&rig, "archive");
    let (_gateway, nobody) = gateway(&rig, "--archive network/archive.sqlite");
    let fare = Transfer { reference: "r".parse().unwrap(), ..rig.transfer(Wallet(0), Merchant(0), 1234) };
    let fare = fare.sign(&Wallet(0).key());
    let paid = nobody.bearing(&tokens[0]).pay(&fare);
    let [gate, payee, payer, auditor] = tokens.map(|token| nobody.bearing(&token).having_seen(&paid));
    let look_up = |caller: &Caller| caller.get_patiently(&format!("/v1/transfers/{}", fare.transfer.id()));

    for entitled in [&payer, &auditor, &gate.with("Transfer-Signature", fare.signature)] {
        let found = look_up(entitled);
        decode::<Receipt>(&found.json["receipt"]).verify(&Committees::new(rig.network.genesis()), &Zip215).unwrap();
        assert!(shows_balance(&found, LEFT));
    }
    for narrow in [&payee, &gate] {
        let found = look_up(narrow);
        assert_eq!((&found.json["outcome"], &found.json["receipt"]["amount"]), (&"paid".into(), &"1234".into()));
        assert!(!shows_balance(&found, LEFT), "{}", found.text);
        assert_eq!(found.json["receipt"]["bytes"].is_string(), is_sealed);
    }
    assert!(shows_balance(&paid, LEFT));
    let twin = signed_anew(&fare.transfer, &Wallet(0).key());
    for answer in [gate.pay(&twin), look_up(&gate.with("Transfer-Signature", twin.signature))] {
        assert_eq!((answer.status, shows_balance(&answer, LEFT)), (200, !is_sealed), "{}", answer.text);
    }

    assert_eq!(
        rig.shell.json("pay --from w1 --to m1 --amount 1234 --receipt r.json --timeout 100", 0)["balance"],
        LEFT
    );
    let file: Value = serde_json::from_str(&rig.shell.read("r.json")).unwrap();
    assert_eq!((&file["version"], holds(&file, "-", &LEFT.to_le_bytes())), (&rules.0.into(), !is_sealed));
    assert_eq!(
        [&file["summary"], &rig.shell.json("verify r.json", 0)].map(|it| it["balance"].is_null()),
        [is_sealed; 2]
    );

    let today = &archive::calendar::show(crate::rig::now())[..10];
    for page in ["history", "feed", "transfers?reference=r", "balance", &format!("statements/{today}")] {
        let answer = payee.get_patiently(&format!("/v1/accounts/{shop}/{page}"));
        let in_csv = answer.text.split([',', '\r', '\n']).any(|field| field == LEFT.to_string());
        assert!(answer.status == 200 && !shows_balance(&answer, LEFT) && !in_csv, "{page}: {}", answer.text);
    }

    // All but the signature is right.
    let forged = fare.transfer.clone().sign(&Merchant(0).key());
    assert_eq!(look_up(&gate.with("Transfer-Signature", forged.signature)).kind(), (400, "malformed"));
    assert_eq!(look_up(&gate.with("Transfer-Signature", "00")).kind(), (400, "malformed"));
    assert_eq!(gate.pay(&forged).kind(), (422, "invalid"));
}

#[test]
fn a_narrow_token_verifies_its_balance_and_sees_no_neighbour_even_at_zero() {
    let rig = Rig::start(1);
    let mut by_bucket = HashMap::new();
    let pair = |wallet: Derived| by_bucket.insert(wallet.address().bucket(), wallet).map(|other| (wallet, other));
    let (rider, neighbour) = (0..WALLETS).map(Wallet).find_map(pair).unwrap();
    let own = add_token(&rig, "rider", &format!("pay,balance:{}", rider.address()));
    let all = add_token(&rig, "auditor", "balance:all");
    let (_gateway, nobody) = gateway(&rig, "");
    let (mut app, auditor) = (nobody.bearing(&own), nobody.bearing(&all));

    for (amount, left) in [(1, 9_999), (9_999, 0)] {
        app = app.having_seen(&app.pay(&rig.fare(rider, Merchant(0), amount)));
        assert_eq!(verified_balance(&rig, &app, rider.address()).balance, Amount(left));
        let [narrow, wide] = [&app, &auditor].map(|caller| read(caller, rider.address()));
        assert!(shows_address(&wide, neighbour.address()) && shows_balance(&wide, 10_000), "they share no page");
        assert!(!shows_address(&narrow, neighbour.address()) && !shows_balance(&narrow, 10_000), "{}", narrow.text);
    }
    assert_eq!(read(&app, neighbour.address()).kind(), (403, "forbidden"));
}

#[test]
fn a_narrow_balance_is_exact_while_its_account_moves_and_a_seat_changes_hands() {
    let rig = admin::start(2, 1);
    let [rider, payer] =
        [SHARD, ShardId(1)].map(|shard| (0..).map(Wallet).find(|&it| rig.shard_of(it) == shard).unwrap());
    let (_gateway, mut app) = gateway(&rig, &format!("--anonymous pay,balance:{}", rider.address()));
    let (mut expected, mut owners) = (10_000, Owners::default());
    for line in ["replace 0/3".into(), format!("place {} --to 1", rider.address().bucket().index())] {
        std::thread::scope(|scope| {
            let command = scope.spawn(|| admin(&rig, &line));
            loop {
                let is_last = command.is_finished();
                app = app.having_seen(&app.pay(&rig.fare(payer, rider, 1)));
                expected += 1;
                let claim = verified_balance(&rig, &app, rider.address());
                assert_eq!(claim.balance, Amount(expected));
                owners = claim.owners;
                if is_last {
                    break;
                }
            }
        });
    }
    assert_eq!((owners.generation, owners.shards.last()), (Generation(2), Some(&ShardId(1))));
}

/// Stands in for a validator of the rig. It signs a balance that is one too high at once, and answers nothing else.
async fn inflate_balances(rig: &Rig, liar: usize) {
    let key = node::key_file::read(&rig.network.folder(seat(liar)).join(node::KEY_FILE)).unwrap();
    let listener = std::net::TcpListener::bind(&rig.network.member(seat(liar)).endpoint).unwrap();
    listener.set_nonblocking(true).unwrap();
    let genesis = rig.network.genesis().clone();
    let mut links = Links::validator(&key, genesis.network, listener).unwrap();
    links.set_roster([], &genesis.directory.access_keys);
    tokio::spawn(async move {
        loop {
            links.ready().await;
            let mut replies = Vec::new();
            links.receive(|event| {
                if let Event::Frame(from, bytes) = event
                    && let Request::AttestBalance { ticket, proof } = codec::decode(bytes)?
                {
                    let mut claim = proof.claim().unwrap();
                    claim.balance.0 += 1;
                    let signature = key.sign(&claim.digest(&genesis.scope(SHARD)));
                    replies.push((from, Reply::BalanceAttested { ticket, signature }));
                }
                Ok(())
            });
            for (to, reply) in replies {
                links.send(to, &codec::encode(&reply));
            }
            links.flush();
        }
    });
}

#[test]
fn two_liars_neither_change_nor_withhold_a_narrow_balance_and_a_third_fault_shows_no_page() {
    let rig = Rig::start(1);
    for liar in [5, 6] {
        rig.kill([seat(liar)]);
        rig.block_on(inflate_balances(&rig, liar));
    }
    let rider = Wallet(0).address();
    let (_gateway, mut app) = gateway(&rig, &format!("--anonymous pay,balance:{rider}"));
    for paid in 1..=10 {
        app = app.having_seen(&app.pay(&rig.fare(Wallet(0), Merchant(0), 1)));
        assert_eq!(verified_balance(&rig, &app, rider).balance, Amount(10_000 - paid));
    }
    rig.kill([seat(4)]);
    assert_eq!(app.get(&format!("/v1/accounts/{rider}/balance?wait_ms=1500")).kind(), (504, "unknown"));
}
