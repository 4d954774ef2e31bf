//! An archive that is misnamed, has a standby, or is frozen.

use crate::admin;
use crate::archives::short_log;
use crate::history::DATABASE;
use crate::rig::{Rig, SHARD, eventually, seats_of};
use crate::service::{Service, gateway};
use crate::shell::Shell;
use client::{Question, Unknown};
use protocol::wire::Refusal;
use protocol::{SecretKey, TransferId};
use rustix::process::Signal;
use std::thread;
use std::time::{Duration, Instant};

fn pay(rig: &Rig) -> TransferId {
    rig.pay(&rig.further_fares(1))[0].receipt().unwrap().settlement.id
}

#[track_caller]
fn assert_found(rig: &Rig, id: TransferId, database: &str) {
    eventually("the archive has made its tables", || {
        rig.shell.command(&format!("history m0 --database {database}")).output().unwrap().status.success()
    });
    rig.shell.json(&format!("lookup {id} --timeout 90 --database {database}"), 0);
}

/// Pays until no validator has the blocks of the next moments.
fn see_blocks_dropped(rig: &Rig) {
    let height = rig.pay(&rig.further_fares(1))[0].receipt().unwrap().settlement.position.height;
    eventually("the validators have dropped those blocks", || {
        drop(rig.pay(&rig.further_fares(200)));
        let is_gone = |id| matches!(rig.ask(id, Question::Blocks(height)), Err(Unknown::Refused(Refusal::Gone)));
        seats_of(SHARD).all(is_gone)
    });
}

/// The standby is paused while the first archive signs for blocks, which the validators drop. Then the first dies.
fn a_standby_takes_over(options: &str) {
    let key = SecretKey::derived("archive", 0);
    let rig = Rig::tuned(1, |tuning| {
        short_log(tuning);
        tuning.validator.archives = vec![key.public()];
    });
    node::key_file::write(&rig.shell.path("network/archive.key"), &key).unwrap();
    let line = format!("archive --checkpoint-every 10000 --sign-after 0 {options}");
    let first = Service::start(&rig, &line);
    assert_found(&rig, pay(&rig), DATABASE);
    let standby = Service::start(&rig, &line);
    standby.json();
    standby.signal(Signal::STOP);
    see_blocks_dropped(&rig);
    drop(first);

    let fare = pay(&rig);
    standby.signal(Signal::CONT);
    assert_found(&rig, fare, DATABASE);
}

#[test]
fn a_standby_that_once_fell_behind_takes_over() {
    a_standby_takes_over("");
}

#[test]
fn a_standby_that_may_accept_gaps_makes_none_where_no_block_is_lost() {
    a_standby_takes_over("--accept-gaps");
}

#[test]
fn an_archive_refuses_a_name_that_is_no_folders() {
    let rig = Rig::stopped(1, |_| ());
    for name in ["", "..", "file:books?mode=memory", "postgres://archive@127.0.0.1:1/tollway"] {
        let mut archive = Service::spawn(rig.shell.command("archive").env("RIDGELINE_ARCHIVE", name));
        eventually("the archive has refused", || archive.child.try_wait().unwrap().is_some());
        assert_eq!(archive.child.wait().unwrap().code(), Some(1));
    }
}

#[test]
fn the_password_in_a_mistyped_address_of_a_database_is_not_shown() {
    let shell = Shell::new();
    shell.json("init --shards 1", 0);
    for address in [
        "postgres://reader:hunter2@127.0.0.1:port/tollway",
        "postgresql+psycopg://reader:hunter2@db/tollway",
        "postgresql+psycopg://reader:hunter2@db/tollway?sslmode=disable",
        "postgres:/reader:hunter2@db/tollway",
        "reader:hunter2@db/tollway",
        "//reader:hunter2@db/tollway",
        "reader/hunter2@db/tollway",
        "host=/nowhere user=reader password = hunter2",
        "host=/nowhere password=my hunter2=yes",
        "postgres://reader:my@127.0.0.1?hunter2=@127.0.0.1/tollway",
        "postgres://reader@127.0.0.1/tollway?password=my&hunter2",
    ] {
        let output = shell.command("history m0 --timeout 1").env("RIDGELINE_ARCHIVE", address).output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(output.status.code() == Some(1) && !said.contains("hunter2"), "{said}");
    }
}

#[test]
fn an_option_that_cannot_work_is_refused_by_name_at_the_start() {
    let shell = Shell::new();
    shell.json("init --shards 1", 0);
    for option in [
        "target_session_attrs=primary",
        "client_encoding=LATIN1",
        "sslmode=verify",
        "sslcrl=revoked.pem",
        "sslrootcert=missing.pem&sslmode=require",
        "sslcert=alone.pem",
        "port=none",
        "sslmod=require",
    ] {
        let name = format!("`{}`", option.split_once('=').unwrap().0);
        let said =
            shell.run(&format!("migrate-archive postgres://reader:hunter2@127.0.0.1:1/tollway?{option}"), 1).concat();
        assert!(said.contains(&name) && !said.contains("hunter2"), "{option}: {said}");
    }
}

#[track_caller]
pub fn exit_code_within(seconds: u64, what: &str, service: &mut Service) -> Option<i32> {
    let started = Instant::now();
    while service.child.try_wait().unwrap().is_none() {
        assert!(started.elapsed().as_secs() < seconds, "`{what}` has not ended after {seconds} s");
        thread::sleep(Duration::from_millis(20));
    }
    service.child.wait().unwrap().code()
}

/// The limits leave a busy machine room, and are still below the 30 s after which any connection is given up.
#[test]
fn no_command_route_or_signal_waits_for_a_frozen_archive() {
    let rig = admin::start(1, 1);
    // Only an archive can vouch for a receipt whose keys have left.
    rig.shell.json("pay --from w1 --to m0 --amount 1 --receipt old.json --timeout 100", 0);
    admin::admin(&rig, "replace 0/3");
    let (url, shop) = (DATABASE, fleet::Derived::Merchant(0).address());
    let archive = Service::start(&rig, &format!("archive --database {url}"));
    let (mut front, api) = gateway(&rig, &format!("--anonymous history:all --archive {url}"));
    let paid = rig.shell.json("pay --from w0 --to m0 --amount 250 --save-transfer fare.json --timeout 100", 0);
    let id = paid["id"].as_str().unwrap();
    assert_eq!(api.get_patiently(&format!("/v1/transfers/{id}")).status, 200);

    archive.signal(Signal::STOP);
    for (line, code) in [
        ("pay --resend fare.json --timeout 10", 0),
        (&format!("lookup {id} --timeout 1"), 1),
        ("verify old.json --online --timeout 4", 6),
        ("history m0 --timeout 1", 1),
        ("feed m0 --timeout 1", 1),
        ("statement m0 2020-01-01 --timeout 1", 1),
    ] {
        let mut command = Service::start(&rig, &format!("{line} --database {url}"));
        assert_eq!(exit_code_within(15, line, &mut command), Some(code), "{line}");
    }
    let of_shop = ["history?", "feed?", "transfers?reference=a&", "statements/2020-01-01?"];
    let others = [format!("transfers/{id}?"), "shards/0/history-proof?height=1&until=1&".into()];
    let started = Instant::now();
    thread::scope(|scope| {
        for path in of_shop.map(|it| format!("accounts/{shop}/{it}")).into_iter().chain(others) {
            let api = &api;
            scope.spawn(move || assert_eq!(api.get(&format!("/v1/{path}wait_ms=1000")).kind(), (503, "archive-down")));
        }
        scope.spawn(|| api.get("/v1/shards/0/committees?after=0&wait_ms=1000"));
    });
    assert!(started.elapsed().as_secs() < 15, "the routes took {:?}", started.elapsed());

    let mut late = Service::start(&rig, &format!("archive --database {url}"));
    late.json();
    [&front, &late].iter().for_each(|service| service.signal(Signal::TERM));
    assert_eq!(exit_code_within(15, "gateway", &mut front), Some(0));
    assert_eq!(exit_code_within(15, "an archive that is starting", &mut late), Some(0));

    archive.signal(Signal::CONT);
    assert_found(&rig, pay(&rig), url);
}
