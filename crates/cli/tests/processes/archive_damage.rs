//! An archive's database is damaged or lost, and restored, while merchants ask.

use crate::history::replace_database;
use crate::indexes::{harm, index_of};
use crate::rig::{Rig, eventually, now};
use crate::service::{Service, gateway};
use archive::calendar;
use fleet::Derived::Merchant;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

const LISTEN: &str = "gateway --listen 127.0.0.1:0 --anonymous history:all --archive network/archive.sqlite";

pub fn pay(rig: &Rig, amount: u64, reference: &str) {
    rig.shell.json(&format!("pay --from w0 --to m0 --amount {amount} --reference {reference} --timeout 100"), 0);
}

/// Until it has all that was paid, and the validators bear that out.
pub fn await_archived(rig: &Rig, database: &str) {
    eventually("it is archived", || {
        let output = rig.shell.command(&format!("history m0 --database {database}")).output().unwrap();
        output.status.success() && output.stderr.is_empty()
    });
}

#[test]
fn a_lost_newest_row_is_noticed_by_the_balance_that_the_validators_prove() {
    let rig = Rig::start(2);
    let archive = Service::start(&rig, "archive");
    let (_gateway, api) = gateway(&rig, "--anonymous history:all --archive network/archive.sqlite");
    [111, 222].into_iter().for_each(|amount| pay(&rig, amount, "fare"));
    await_archived(&rig, "network/archive.sqlite");
    let (shop, today) = (Merchant(0).address(), &calendar::show(now())[..10]);
    let history = format!("/v1/accounts/{shop}/history");
    eventually("the gateway has checked it", || api.get(&history).json["unchecked"] == false);
    let page = api.get(&history).json;
    let first = page["items"][1]["cursor"].as_str().unwrap();

    archive.stop();
    harm(&rig, "network/archive", |it| it.movements(|it| it.amount != 222));
    let _archive = Service::start(&rig, "archive");

    // A loaded machine may not give the proof in time, and the answer then says so.
    for line in ["history m0".into(), format!("statement m0 {today}")] {
        eventually("the command has had its proof", || {
            let output = rig.shell.command(&line).output().unwrap();
            let said = String::from_utf8(output.stderr).unwrap();
            let is_refused = output.status.code() == Some(1) && said.contains("lost the newest movements");
            assert!(is_refused || said.contains("was not checked") || said.contains("behind"), "{line}: {said}");
            is_refused
        });
    }
    for page in ["history?".into(), format!("feed?cursor={first}&"), format!("statements/{today}?")] {
        let path = format!("/v1/accounts/{shop}/{page}wait_ms=2000");
        eventually("the gateway has had its proof", || api.get(&path).kind() == (503, "archive-down"));
    }
}

#[test]
fn a_list_is_given_while_the_validators_are_down_and_says_that_it_is_unchecked() {
    let rig = Rig::start(1);
    let _archive = Service::start(&rig, "archive");
    pay(&rig, 1, "fare");
    await_archived(&rig, "network/archive.sqlite");
    let gateway = Service::start(&rig, LISTEN);
    let (listening, days) = (gateway.json(), days_of(&rig));
    rig.kill(crate::rig::seats_of(crate::rig::SHARD));

    for source in [String::new(), format!("--gateway {}", listening["url"].as_str().unwrap())] {
        let page = rig.shell.json(&format!("history m0 --timeout 3 {source}"), 6);
        assert_eq!((page["items"].as_array().unwrap().len(), &page["unchecked"]), (1, &true.into()));
        for command in ["statement", "totals"] {
            let [out, said] = rig.shell.run(&format!("{command} m0 {days} --so-far --timeout 3 {source}"), 6);
            assert!(out.contains(",so far,") && said.contains("was not checked"), "{command} {source}: {out}{said}");
        }
    }
}

/// From the network's first day up to tomorrow, so that midnight may pass.
fn days_of(rig: &Rig) -> String {
    let [first, last] = [rig.network.genesis().time, now() + Duration::from_secs(86_400)].map(calendar::show);
    format!("{first:.10} --last-day {last:.10}")
}

/// It speaks HTTP/1.0, as nginx does to its upstream, where the end of the connection is the end of the body.
/// It keeps as much of a statement as `cut` says.
fn proxy_that_cuts(gateway: &str, cut: fn(&str) -> usize) -> String {
    let (listener, gateway) = (TcpListener::bind("127.0.0.1:0").unwrap(), gateway.replace("http://", ""));
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut client in listener.incoming().map(Result::unwrap) {
            let head = BufReader::new(&client).lines().map(Result::unwrap).take_while(|line| !line.is_empty());
            let request = Vec::from_iter(head).join("\r\n").replace("HTTP/1.1", "HTTP/1.0");
            let mut upstream = TcpStream::connect(&gateway).unwrap();
            write!(upstream, "{request}\r\n\r\n").unwrap();
            let answer = std::io::read_to_string(upstream).unwrap();
            let (head, body) = answer.split_once("\r\n\r\n").unwrap();
            let kept = if request.contains("/statements/") { cut(body) } else { body.len() };
            write!(client, "{head}\r\n\r\n{}", &body[..kept]).unwrap();
        }
    });
    url
}

#[test]
fn a_statement_that_a_proxy_ends_early_fails_and_has_no_half_line() {
    let rig = Rig::start(1);
    let _archive = Service::start(&rig, "archive");
    let gateway = Service::start(&rig, LISTEN);
    let url = gateway.json()["url"].as_str().unwrap().to_owned();
    pay(&rig, 1, "x,closing,so-far");
    await_archived(&rig, "network/archive.sqlite");
    let cuts: [fn(&str) -> usize; 4] =
        [|body| body.trim_end().rfind('\n').unwrap() + 1, |body| body.len() - 3, |body| body.len() - 1, |_| 0];
    for layout in ["", "--json"] {
        let ask = |cut| {
            format!("statement m0 {} {layout} --timeout 100 --gateway {}", days_of(&rig), proxy_that_cuts(&url, cut))
        };
        assert!(rig.shell.run(&ask(str::len), 0)[0].contains("so far"));
        for cut in cuts {
            let [out, said] = rig.shell.run(&ask(cut), 1);
            assert!(!out.contains("so far") && (out.is_empty() || out.ends_with('\n')), "{out}");
            assert!(format!("{out}{said}").contains("lacks its last line"), "{out}{said}");
        }
    }
}

#[test]
fn a_crashed_archive_is_restored_from_a_copy_under_a_running_gateway() {
    let rig = Rig::start(1);
    let [good, lost] = ["good", "lost"].map(|name| Service::start(&rig, &format!("archive --database {name}.sqlite")));
    let (_gateway, api) = gateway(&rig, "--anonymous history:all --archive lost.sqlite");
    let path = format!("/v1/accounts/{}/history", Merchant(0).address());
    let fares = || api.get_patiently(&path).json["items"].as_array().unwrap().len();
    pay(&rig, 1, "first");
    await_archived(&rig, "lost.sqlite");
    assert_eq!(fares(), 1);

    drop(lost);
    fs::remove_dir_all(index_of(&rig, "lost.sqlite")).unwrap();
    pay(&rig, 1, "second");
    await_archived(&rig, "good.sqlite");
    good.stop();
    replace_database(&rig, "lost.sqlite", Some("good.sqlite"));
    assert_eq!(fares(), 2);

    let _restored = Service::start(&rig, "archive --database lost.sqlite");
    pay(&rig, 1, "third");
    await_archived(&rig, "lost.sqlite");
    assert_eq!(fares(), 3);
}
