//! Merchants who wait for their feeds at a gateway.

use crate::archive_damage::{await_archived, pay};
use crate::rig::{Rig, eventually};
use crate::service::{Caller, Service, add_token, gateway};
use fleet::Derived::Merchant;
use std::io::{Read, Write};
use std::net::TcpStream;

/// Returns a way to wait for the answer.
fn poll(api: &Caller, path: &str, headers: &str) -> impl FnOnce() -> String + use<> {
    let mut stream = TcpStream::connect(api.url.trim_start_matches("http://")).unwrap();
    let request =
        format!("GET {path} HTTP/1.1\r\nHost: localhost\r\nRead-Token: none\r\nConnection: close\r\n{headers}\r\n");
    stream.write_all(request.as_bytes()).unwrap();
    move || {
        let mut answer = String::new();
        stream.read_to_string(&mut answer).map(|_| answer).unwrap()
    }
}

#[test]
fn a_crowd_of_idle_polls_is_not_blamed_on_the_archive_and_one_with_news_gets_it() {
    let rig = Rig::start(1);
    let _archive = Service::start(&rig, "archive");
    pay(&rig, 1, "first");
    await_archived(&rig, "network/archive");
    // Each question takes 50 ms or more, so a few hundred polls are a crowd.
    crate::indexes::relay(&rig, "slow", "network/archive", |_| std::thread::sleep(std::time::Duration::from_millis(5)));
    let (_gateway, api) = gateway(&rig, "--anonymous history:all --archive slow");
    let feed = |merchant, query: &str| format!("/v1/accounts/{}/feed?{query}", Merchant(merchant).address());

    let polls = Vec::from_iter((1..=200).map(|merchant| poll(&api, &feed(merchant, "wait_ms=2000"), "")));
    let answers = Vec::from_iter(polls.into_iter().map(|answer| answer()));
    assert!(answers.iter().any(|it| it.starts_with("HTTP/1.1 200")));
    for answer in answers {
        assert!(answer.starts_with("HTTP/1.1 200") || answer.contains(r#""code":"busy""#), "{answer}");
    }

    let cursor = api.get_patiently(&feed(0, "wait_ms=30000")).json["next"].as_str().unwrap().to_owned();
    let (waiting, began) =
        (poll(&api, &feed(0, &format!("cursor={cursor}&wait_ms=30000")), ""), std::time::Instant::now());
    pay(&rig, 2, "second");
    assert!(waiting().contains("second") && began.elapsed().as_secs() < 30);
}

#[test]
fn a_poll_whose_token_is_removed_meanwhile_is_shown_no_later_fare() {
    let rig = Rig::start(1);
    let (_archive, token) = (Service::start(&rig, "archive"), add_token(&rig, "till", "history:all"));
    await_archived(&rig, "network/archive.sqlite");
    let (_gateway, api) = gateway(&rig, "--archive network/archive.sqlite");
    let (feed, till) = (format!("/v1/accounts/{}/feed?wait_ms=", Merchant(0).address()), api.bearing(&token));
    let waiting = poll(&api, &format!("{feed}30000"), &format!("Authorization: Bearer {token}\r\n"));
    assert_eq!(till.get_patiently(&format!("{feed}1000")).status, 200);

    rig.shell.json("token remove till", 6);
    eventually("the token is refused", || till.get(&format!("{feed}0")).status == 401);
    pay(&rig, 1, "later");
    let answer = waiting();
    assert!(answer.starts_with("HTTP/1.1 401") && answer.contains("cache-control: no-store"), "{answer}");
}
