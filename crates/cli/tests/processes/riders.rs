//! P23: riders at a gateway.

use crate::credentials::both_paths;
use crate::old_keys_at_the_gate::{genesis, header, receipt};
use crate::rig::{Rig, eventually, seats_of};
use crate::service::{Caller, gateway};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use fleet::Derived::{self, Merchant, Wallet};
use gateway::credentials::{Signer, now_s};
use protocol::fixtures::{card, committee, debit};
use protocol::{AccountAction, Authorize, Committees, NetworkId, Outcome, PublicKey, SecretKey, Zip215};
use serde_json::json;
use std::io::Write;
use std::net::TcpStream;

const RIDER: Derived = Wallet(0);

fn jwt(key: &SecretKey, network: NetworkId, lasts_s: u64) -> String {
    Signer::new(&key.public().to_string(), key, network)
        .sign(&json!({ "sub": RIDER.address(), "exp": now_s() + lasts_s }))
}

fn status(app: &Caller, account: Derived, what: &str) -> u16 {
    app.get_patiently(&format!("/v1/accounts/{}/{what}", account.address())).status
}

#[test]
fn a_rider_reads_its_own_account_and_submits_what_its_own_key_signed() {
    let (rig, key, shop) = (Rig::start(1), SecretKey::derived("card", 0), Merchant(0));
    let ((_gateway, api), network) = (gateway(&rig, "--riders"), rig.network.genesis().network);
    let [owners, phones] = [&RIDER.key(), &key].map(|key| both_paths(&api, &jwt(key, network, 290)));
    for (owner, phone) in owners.iter().zip(&phones) {
        assert_eq!(status(phone, RIDER, "balance"), 401);
        let issuing = rig.operation(RIDER, &RIDER.key(), card(key.public(), 500));
        assert_eq!([phone, owner].map(|app| app.operate(&issuing).status), [403, 200]);
        eventually("the card may read", || status(phone, RIDER, "balance") == 200);
        for app in [owner, phone] {
            let read = app.get_patiently(&format!("/v1/accounts/{}/balance", RIDER.address())).json;
            assert!(read["attestation"].is_object(), "it must not see its neighbours: {read}");
            // This gateway has no archive, so 501 is as far as anybody gets.
            assert_eq!(
                [status(app, RIDER, "history"), status(app, shop, "history"), status(app, shop, "balance")],
                [501, 403, 403]
            );
        }
        let id = issuing.operation.id();
        let fare = |account| rig.operation(account, &key, debit(Some(id), &[(shop.address(), 1)]));
        assert_eq!([RIDER, Wallet(1)].map(|account| phone.operate(&fare(account)).status), [200, 403]);
        assert_eq!([RIDER, Wallet(1)].map(|payer| owner.pay(&rig.fare(payer, shop, 1)).status), [200, 403]);

        assert_eq!(owner.operate(&rig.operation(RIDER, &RIDER.key(), AccountAction::Close(id))).status, 200);
        eventually("the closed card reads nothing", || status(phone, RIDER, "balance") == 401);
        assert_eq!(phone.operate(&fare(RIDER)).kind(), (402, "denied"));
    }
    let mandate = Authorize { payees: vec![shop.address()], ..card(key.public(), 500) };
    let made = owners[0].operate(&rig.operation(RIDER, &RIDER.key(), mandate));
    assert_eq!([&owners[0], &phones[0]].map(|app| status(&app.having_seen(&made), RIDER, "balance")), [200, 401]);
}

#[test]
fn a_riders_jwt_must_be_short_lived_well_signed_and_wanted() {
    let rig = Rig::stopped(1, |_| ());
    let ((_open, api), (_closed, closed)) = (gateway(&rig, "--riders"), gateway(&rig, ""));
    let (key, network) = (RIDER.key(), rig.network.genesis().network);
    let (good, claims) = (jwt(&key, network, 290), json!({ "sub": RIDER.address(), "exp": now_s() + 290 }));
    let in_name_of = |issuer: PublicKey| Signer::new(&issuer.to_string(), &Wallet(1).key(), network).sign(&claims);
    let with_algorithm =
        |name| format!("{}.{}", BASE64.encode(json!({ "alg": name }).to_string()), good.split_once('.').unwrap().1);
    for (gateway, jwt, phrase) in [
        (&closed, good.clone(), "without --riders"),
        (&api, jwt(&key, network, 0), "has expired"),
        (&api, jwt(&key, network, 3600), "within 5 minutes"),
        (&api, jwt(&key, NetworkId([7; 16]), 290), "another network"),
        (&api, in_name_of(key.public()), "signature"),
        (&api, in_name_of(PublicKey([0; 32])), "weak"),
        (&api, with_algorithm("HS256"), "EdDSA"),
        (&api, with_algorithm("none"), "refused"),
    ] {
        let answer = gateway.bearing(&jwt).get(&format!("/v1/accounts/{}/history", RIDER.address()));
        assert!(answer.status == 401 && answer.text.contains(phrase), "{phrase}: {answer:?}");
    }
    rig.restart(rig.network.validators());
    assert_eq!(status(&api.bearing(&good), RIDER, "history"), 501);
}

#[test]
fn a_replaced_key_reads_nothing_and_the_new_one_reads_all() {
    let (rig, key) = (Rig::start(1), SecretKey::derived("new", 0));
    let ((_gateway, api), network) = (gateway(&rig, "--riders"), rig.network.genesis().network);
    let [old, new] = [&RIDER.key(), &key].map(|key| api.bearing(&jwt(key, network, 290)));
    assert_eq!([&old, &new].map(|app| status(app, RIDER, "history")), [501, 401]);
    let change = protocol::ControlChange::SetKey { key: key.public(), keeps: false };
    let new = new.having_seen(&old.operate(&rig.operation(RIDER, &RIDER.key(), change)));
    let read = new.get_patiently(&format!("/v1/accounts/{}/balance", RIDER.address())).json;
    assert_eq!(read["control"], json!({ "key": protocol::Address(key.public()), "frozen": false }));
    eventually("the old key reads nothing", || ["balance", "history"].map(|it| status(&old, RIDER, it)) == [401; 2]);
}

#[test]
fn a_card_that_the_read_token_has_seen_is_not_refused_on_the_word_of_a_validator_that_lags() {
    let (rig, key) = (Rig::start(1), SecretKey::derived("card", 0));
    let ((_gateway, api), network) = (gateway(&rig, "--riders"), rig.network.genesis().network);
    let phone = api.bearing(&jwt(&key, network, 290));
    assert_eq!(status(&phone, RIDER, "balance"), 401);

    // Every validator lags behind the block that this token has seen, in which the card may have been made.
    let ahead = header(&committee(rig.shard_of(RIDER)), 1 << 30);
    let seen = receipt(protocol::fixtures::transfer(0, 1, 5, 0).transfer, Outcome::Declined, ahead);
    let mut token = client::ReadToken::default();
    token.observe_receipt(&seen.verify(&Committees::new(&genesis()), &Zip215).unwrap());
    let path = format!("/v1/accounts/{}/balance?wait_ms=1000", RIDER.address());
    assert_eq!(phone.with("Read-Token", token).get(&path).status, 504);
}

#[test]
fn cardholders_of_a_shard_that_is_down_keep_no_other_rider_out() {
    let (rig, key) = (Rig::start(2), SecretKey::derived("card", 0));
    let ((_gateway, api), network) = (gateway(&rig, "--riders"), rig.network.genesis().network);
    let [owner, phone] = [&RIDER.key(), &key].map(|key| api.bearing(&jwt(key, network, 290)));
    let phone = phone.having_seen(&owner.operate(&rig.operation(RIDER, &RIDER.key(), card(key.public(), 500))));
    let stranded = (1..).map(Wallet).find(|&it| rig.shard_of(it) != rig.shard_of(RIDER)).unwrap();
    rig.kill(seats_of(rig.shard_of(stranded)));

    let claims = json!({ "sub": stranded.address(), "exp": now_s() + 290 });
    let bearer = Signer::new(&key.public().to_string(), &key, network).sign(&claims);
    let path = format!("/v1/accounts/{}/balance", stranded.address());
    fleet::allow_all_open_files().unwrap();
    let mut waiting = Vec::new();
    eventually("that shard's places are taken", || {
        for _ in 0..256 {
            let mut app = TcpStream::connect(api.url.trim_start_matches("http://")).unwrap();
            let head =
                format!("GET {path}?wait_ms=30000 HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {bearer}\r\n\r\n");
            app.write_all(head.as_bytes()).unwrap();
            waiting.push(app);
        }
        api.bearing(&bearer).get(&format!("{path}?wait_ms=0")).json["code"] == "busy"
    });
    assert_eq!(owner.submit(&rig.fare(RIDER, RIDER, 1), 30_000).status, 200);
    assert_eq!(phone.get(&format!("/v1/accounts/{}/history?wait_ms=30000", RIDER.address())).status, 501);
}

#[test]
fn a_riders_long_poll_does_not_wait_a_second_time_for_a_shard_that_has_stopped() {
    let (rig, wait) = (Rig::start(1), std::time::Duration::from_secs(12));
    let _archive = crate::service::Service::start(&rig, "archive");
    crate::history::wait_for_archive(&rig, crate::history::DATABASE);
    let (_gateway, api) = gateway(&rig, &format!("--riders --archive {}", crate::history::DATABASE));
    let app = api.bearing(&jwt(&RIDER.key(), rig.network.genesis().network, 290));
    assert_eq!(status(&app, RIDER, "balance"), 200);
    let (path, began) = (format!("/v1/accounts/{}/feed?wait_ms=12000", RIDER.address()), std::time::Instant::now());
    std::thread::scope(|scope| {
        scope.spawn(|| app.get(&path));
        // The poll has begun by the time that these are answered, or else it waits only for its first check.
        (0..20).for_each(|_| _ = status(&app, RIDER, "balance"));
        seats_of(crate::rig::SHARD).for_each(|id| rig.validators.pause(id).unwrap());
    });
    assert!(began.elapsed() < 2 * wait, "{:?}", began.elapsed());
}
