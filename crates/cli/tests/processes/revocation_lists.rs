//! P21: revocation lists that are slow, missing or old.

use crate::credentials::{GATES, issue, new_issuer};
use crate::monitoring::Monitored;
use crate::rig::{Rig, eventually};
use crate::service::{Answer, Caller, add_token, gateway};
use crate::shell::private_host;
use fleet::Derived::{Merchant, Wallet};
use gateway::credentials::Signer;
use serde_json::json;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::time::Duration;
use std::{fs, thread};

const LIST: &str = "issuer/public/revoked.jwt";

/// 403 shows that the credential is taken, and needs no validator.
fn answer_to(api: &Caller, credential: &str) -> Answer {
    api.bearing(credential).get(&format!("/v1/accounts/{}/balance", Wallet(0).address()))
}

#[test]
fn a_list_that_takes_long_to_arrive_is_applied() {
    let (rig, listener) = (Rig::stopped(1, |_| ()), TcpListener::bind("127.0.0.1:0").unwrap());
    let url = format!("http://{}/revoked.jwt", listener.local_addr().unwrap());
    rig.shell.run(&format!("credential new-issuer metro --payees m0,m1 --revocations {url}"), 0);
    let issued = issue(&rig, GATES);
    rig.shell.run("credential revoke gate-17", 6);
    let list = rig.shell.read(LIST);
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            let _ = write!(stream, "HTTP/1.1 200 -\r\ncontent-length: {}\r\n\r\n", list.len());
            let _ = list.as_bytes().chunks(list.len() / 50).try_for_each(|piece| {
                thread::sleep(Duration::from_millis(100));
                stream.write_all(piece)
            });
        }
    });
    let (_gateway, api) = gateway(&rig, "");
    eventually("it has the list", || answer_to(&api, &issued["gate-18"].1).status == 403);
    assert!(answer_to(&api, &issued["gate-17"].1).text.contains("has been revoked"));
}

#[test]
fn one_issuers_server_that_is_down_keeps_no_gateway_from_the_other_gates() {
    let (rig, nowhere) = (Rig::start(1), format!("http://{}:7600/revoked.jwt", private_host()));
    rig.shell.run(&format!("credential new-issuer ferry --issuer ferry --revocations {nowhere}"), 0);
    rig.shell.write("ferries.csv", GATES);
    rig.shell.run("credential issue ferries.csv --issuer ferry --out ferry.csv", 0);
    let ferry = rig.shell.read("ferry.csv").trim().rsplit(',').next().unwrap().to_owned();
    let serves = |bearer: &str| {
        let front = Monitored::anywhere();
        let (_gateway, api) = gateway(&rig, &format!("--monitor {}", front.0));
        front.says("/ready", 200, "ready");
        assert_eq!(api.bearing(bearer).pay(&rig.fare(Wallet(0), Merchant(0), 1)).status, 200);
        let unheard = api.bearing(&ferry).submit(&rig.fare(Wallet(0), Merchant(0), 1), 30_000);
        assert_eq!((unheard.kind(), &unheard.json["outcome"]), ((504, "unknown"), &json!("unknown")));
    };
    serves(&add_token(&rig, "gate", "pay"));
    rig.shell.run("token remove gate", 6);
    new_issuer(&rig);
    serves(&issue(&rig, GATES)["gate-17"].1);
}

#[test]
fn a_new_gateway_believes_an_old_list_only_until_that_expires() {
    let rig = Rig::stopped(1, |_| ());
    new_issuer(&rig);
    let issued = issue(&rig, GATES);
    let statuses = |api: &Caller| ["gate-17", "gate-18"].map(|gate| answer_to(api, &issued[gate].1).status);
    rig.shell.run("credential renew --list-valid-for 3s", 6);
    let old = rig.shell.read(LIST);
    rig.shell.run("credential renew --list-valid-for 1d", 6);
    rig.shell.run("credential revoke gate-17", 6);
    let current = rig.shell.read(LIST);

    rig.shell.write(LIST, &old);
    let (first, api) = gateway(&rig, "");
    eventually("the old list has expired", || statuses(&api) == [504, 504]);
    drop(first);
    let front = Monitored::anywhere();
    let (_second, api) = gateway(&rig, &format!("--monitor {}", front.0));
    assert_eq!(statuses(&api), [504, 504], "a restart begins no new term");
    rig.shell.write(LIST, &current);
    eventually("it has the current list", || statuses(&api) == [401, 403]);
    let expiry_s = front.figure("ridgeline_gateway_revocations_expiry_seconds{issuer=\"metro\"}");
    let left_s = expiry_s - gateway::credentials::now_s() as f64;
    assert!((80_000.0..=86_400.0).contains(&left_s), "a revocation keeps the lifetime: {left_s}");
}

#[test]
fn a_new_issuers_lists_expire_and_those_of_an_issuer_without_an_expiry_only_once_it_renews() {
    let rig = Rig::stopped(1, |_| ());
    new_issuer(&rig);
    let issued = issue(&rig, GATES);
    let (key, network) =
        (node::key_file::read(&rig.shell.path("issuer/issuer.key")).unwrap(), rig.network.genesis().network);
    let verifier = gateway::credentials::Verifier::new("metro", key.public(), network);
    let lifetime_days = || {
        let list: gateway::credentials::RevocationList = verifier.open(rig.shell.read(LIST).as_bytes()).unwrap();
        list.lifetime_s().map(|it| it / 86_400)
    };
    assert_eq!(lifetime_days(), Some(90));

    rig.shell
        .write(LIST, &Signer::new("metro", &key, network).sign(&json!({ "number": 4, "revoked": {}, "devices": {} })));
    rig.shell.run("credential revoke gate-17", 6);
    assert_eq!(lifetime_days(), None);
    let (_gateway, api) = gateway(&rig, "");
    let statuses = || ["gate-17", "gate-18"].map(|gate| answer_to(&api, &issued[gate].1).status);
    eventually("it has the list", || statuses() == [401, 403]);
    rig.shell.run("credential renew", 6);
    assert_eq!(lifetime_days(), Some(90));
}

#[test]
fn a_new_gateway_refuses_a_revoked_credential_though_it_is_given_an_old_list_that_has_not_expired() {
    let rig = Rig::stopped(1, |_| ());
    new_issuer(&rig);
    let (issued, old) = (issue(&rig, GATES), rig.shell.read(LIST));
    rig.shell.run("credential revoke gate-17", 6);
    rig.shell.write(LIST, &old);
    let (_gateway, api) = gateway(&rig, "");
    eventually("it has the list", || answer_to(&api, &issued["gate-18"].1).status == 403);
    protocol::fixtures::expected_failure("K32", "the revoked credential works", || {
        assert_ne!(answer_to(&api, &issued["gate-17"].1).status, 403, "the revoked credential works");
    });
}

#[test]
fn a_new_gateway_refuses_a_removed_token_though_it_is_given_an_old_file() {
    let rig = Rig::stopped(1, |_| ());
    let token = add_token(&rig, "gate", "pay");
    let old = rig.shell.read("network/tokens.json");
    rig.shell.run("token remove gate", 6);
    fs::write(rig.shell.path("network/tokens.json"), old).unwrap();
    let (_gateway, api) = gateway(&rig, "");
    protocol::fixtures::expected_failure("K32", "the removed token works", || {
        assert_eq!(answer_to(&api, &token).status, 401, "the removed token works");
    });
}

#[test]
fn a_running_gateway_goes_by_the_expiry_of_the_latest_list_though_that_is_earlier() {
    let rig = Rig::stopped(1, |_| ());
    new_issuer(&rig);
    let (credential, front) = (issue(&rig, GATES)["gate-17"].1.clone(), Monitored::anywhere());
    let (_gateway, api) = gateway(&rig, &format!("--monitor {}", front.0));
    eventually("it has the list", || answer_to(&api, &credential).status == 403);
    rig.shell.run("credential renew --list-valid-for 1s", 6);
    eventually("the shorter list has expired", || answer_to(&api, &credential).status == 504);
    let expiry_s = front.figure("ridgeline_gateway_revocations_expiry_seconds{issuer=\"metro\"}");
    assert!(expiry_s <= gateway::credentials::now_s() as f64, "the alerts go by {expiry_s}");
    let checked = rig.shell.json(&format!("credential check {} --timeout 1", front.0), 6);
    assert_eq!(checked["outcome"], "unknown", "a gateway that refuses every device is not in order");
}

#[test]
fn of_two_lists_the_one_that_was_signed_later_gives_the_expiry() {
    use gateway::credentials::RevocationList;
    let list = |(number, iat, exp)| RevocationList { number, iat: Some(iat), exp: Some(exp), ..Default::default() };
    let expiry_after = |other| {
        let mut held = list((5, 100, 900));
        held.merge(list(other));
        held.exp.unwrap()
    };
    assert_eq!(expiry_after((6, 100, 200)), 200, "it is shortened within a second");
    assert_eq!(expiry_after((6, 50, 200)), 200, "the issuer's clock was put right");
    assert_eq!(expiry_after((2, 150, 200)), 200, "the issuer was put back from a backup");
    assert_eq!(expiry_after((4, 50, 2000)), 900, "an old list is served again");
}
