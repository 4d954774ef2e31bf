//! `ridgeline roll`. How long fares wait meanwhile is measured by `benchmarks/rolling.py`.

use crate::admin;
use crate::books::Books;
use crate::rig::{DEADLINE, Rig, eventually, seat, seats_of};
use crate::service::Service;
use crate::shell::BINARY;
use fleet::ValidatorId;
use protocol::Epoch;
use protocol::wire::ValidatorState;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::fs;
use std::process::{Command, Stdio};
use std::time::Duration;

/// Asks the test to stop a validator, and returns once it has.
const RESTART: &str = "echo $NAME > asking; mv asking asked; while [ -e asked ]; do sleep 0.02; done";

#[test]
fn every_validator_is_restarted_once_and_only_while_its_shard_is_whole_and_no_fare_is_lost() {
    let rig = admin::start(1, 1);
    let mut books = Books::open();
    let mut roll =
        rig.shell.command("roll --timeout 100 --restart").arg(RESTART).stdout(Stdio::null()).spawn().unwrap();
    let mut restarted = Vec::new();
    while roll.try_wait().unwrap().is_none() {
        let Ok(name) = fs::read_to_string(rig.shell.path("asked")) else {
            books.pay(&rig, &rig.further_fares(20));
            continue;
        };
        let id = rig.network.validators().into_iter().find(|id| id.to_string() == name.trim()).unwrap();
        if let ValidatorId::Seated(shard, _) = id {
            assert!(
                seats_of(shard).all(|id| rig.status(id).standing == ValidatorState::Active),
                "it did not wait for all"
            );
        }
        let in_flight = rig.send(&rig.fares(200), DEADLINE);
        kill_process(Pid::from_raw(rig.validators.pid(id).unwrap() as i32).unwrap(), Signal::TERM).unwrap();
        eventually("it has stopped", || !node::is_running(&rig.network.folder(id)));
        fs::remove_file(rig.shell.path("asked")).unwrap();
        books.enter(&in_flight.finish());

        std::thread::sleep(Duration::from_millis(300));
        assert!(!rig.shell.path("asked").exists(), "it went on while {id} was down");
        eventually("it starts again", || rig.validators.start(id).is_ok());
        restarted.push(id);
    }

    assert!(roll.wait().unwrap().success());
    restarted.sort();
    let mut all = rig.network.validators();
    all.sort();
    assert_eq!(restarted, all);
    assert_eq!(rig.status(seat(0)).leadership.epoch, Epoch(0), "a clean restart needs no rejoin");
    books.check(&rig);
}

#[test]
fn it_takes_the_leader_last_and_stops_at_a_failed_command_or_a_shard_that_is_not_whole() {
    let rig = admin::start(1, 0);
    let events = rig.shell.events("roll --shard 0 --timeout 100 --dry-run", 0);
    assert_eq!((&events[6]["event"], &events[7]["restarted"]), (&"would-restart".into(), &0.into()));
    assert!(events[..5].iter().all(|event| event["role"].as_str().unwrap().ends_with("a follower")), "{events:?}");

    let events = rig.shell.events("roll --timeout 100 --restart false", 1);
    assert!(events[1]["error"].as_str().unwrap().contains("has failed"), "{events:?}");
    rig.shell.says("roll --shard 5 --restart true", 1, "there is no shard 5");

    rig.kill([seat(4)]);
    let events = rig.shell.events("roll --shard 0 --timeout 5 --restart true", 1);
    assert!(events[0]["error"].as_str().unwrap().contains("shard 0 is not whole"), "{events:?}");
}

#[test]
fn a_standby_that_does_not_come_back_stops_it_before_any_seat_is_touched() {
    let rig = admin::start(1, 1);
    let pid = rig.validators.pid(ValidatorId::Standby(0)).unwrap();
    rig.shell.write("restart.sh", &format!("echo $NAME >> restarted; kill -STOP {pid}"));

    let roll = rig.shell.command("roll --timeout 10 --restart").arg(". ./restart.sh").output().unwrap();

    assert!(String::from_utf8_lossy(&roll.stderr).contains("is not back"), "{roll:?}");
    assert_eq!(rig.shell.read("restarted"), "standby-0\n");
}

#[test]
fn a_command_that_restarts_nothing_is_found_out_at_the_first_seat_or_standby() {
    let rig = admin::start(1, 1);
    for only in ["--shard 0", ""] {
        eventually("it is found out", || {
            let events = rig.shell.events(&format!("roll {only} --timeout 3 --restart true"), 1);
            let is_found_out = events.last().unwrap()["error"].as_str().unwrap().contains("was not restarted");
            // On a busy machine, three seconds may run out before it has tried anyone.
            assert!(events.len() <= 2, "it went on: {events:?}");
            is_found_out
        });
    }
}

#[test]
fn a_command_that_does_not_return_stops_it_after_its_timeout() {
    let rig = admin::start(1, 0);
    let mut said = String::new();
    // On a busy machine, three seconds may run out before it has tried anyone.
    eventually("it runs the command", || {
        let roll = rig.shell.command("roll --shard 0 --timeout 3 --restart").arg("exec sleep 30").output().unwrap();
        assert_eq!(roll.status.code(), Some(1));
        said = String::from_utf8([roll.stdout, roll.stderr].concat()).unwrap();
        said.contains("Restarting")
    });
    assert!(said.contains("has not ended within --timeout"), "{said}");
}

/// Runs `roll`, and restarts each validator that it names with the program given. Returns its last event.
fn roll_onto(rig: &Rig, options: &str, program: &str, started: &mut Vec<Service>) -> Value {
    let mut roll = rig.shell.command(&format!("roll --shard 0 --timeout 100 --json {options} --restart"));
    let mut roll = roll.arg(RESTART).stdout(Stdio::piped()).spawn().unwrap();
    eventually("the roll ends", || {
        if let Ok(name) = fs::read_to_string(rig.shell.path("asked")) {
            let id = rig.network.validators().into_iter().find(|id| id.to_string() == name.trim()).unwrap();
            rig.kill([id]);
            if program == BINARY {
                eventually("it starts again", || rig.validators.start(id).is_ok());
            } else {
                eventually("its port is free", || rig.validators.check_free(&[id]).is_ok());
                started.push(Service::spawn(Command::new(program).arg("node").arg(rig.network.folder(id))));
            }
            fs::remove_file(rig.shell.path("asked")).unwrap();
        }
        roll.try_wait().unwrap().is_some()
    });
    let said = String::from_utf8(roll.wait_with_output().unwrap().stdout).unwrap();
    serde_json::from_str(said.lines().last().unwrap()).unwrap()
}

fn build_of(program: &str) -> String {
    let said = String::from_utf8(Command::new(program).arg("--version").output().unwrap().stdout).unwrap();
    said.split_once(" build ").unwrap().1.trim().into()
}

/// A copy of the program with another build id. Other processes write it, since a file cannot be run while a child of
/// this one has inherited it open for writing.
fn another_build(rig: &Rig) -> String {
    let (path, id) = (rig.shell.path("upgraded"), hex::decode(build_of(BINARY)).unwrap());
    let at = fs::read(BINARY).unwrap().windows(id.len()).position(|bytes| bytes == id).unwrap();
    let script = format!(r#"cp "$0" "$1" && printf upgraded | dd of="$1" bs=1 seek={at} conv=notrunc status=none"#);
    assert!(Command::new("sh").args(["-c", &script, BINARY]).arg(&path).status().unwrap().success());
    path.to_str().unwrap().into()
}

#[test]
fn an_upgrade_shows_in_the_status_and_stops_at_a_host_that_lacks_the_new_build() {
    let (rig, mut started) = (admin::start(1, 1), Vec::new());
    let upgraded = another_build(&rig);
    let (old, new) = (build_of(BINARY), build_of(&upgraded));
    let wanted = format!("--build {new}");
    assert_ne!(old, new);
    rig.shell.says("status --standbys --timeout 100", 0, &old);

    let failed = roll_onto(&rig, &wanted, BINARY, &mut started);
    assert!(failed["error"].as_str().unwrap().contains(&format!("with build {old}, not {new}")), "{failed}");

    assert_eq!(roll_onto(&rig, &wanted, &upgraded, &mut started)["builds"][&new], 7);
    rig.shell.says("status --wait 100 --timeout 100", 0, &format!("{new} on 7 validators"));
    rig.shell.says("status --shard gov --timeout 100", 0, &old);
    let again = roll_onto(&rig, &wanted, &upgraded, &mut started);
    assert_eq!([&again["restarted"], &again["skipped"]], [0, 7]);
}

#[test]
fn a_roll_that_has_not_seen_a_silent_standby_restart_is_no_success() {
    let rig = admin::start(1, 1);
    rig.kill([ValidatorId::Standby(0)]);
    let line = format!("roll --restart true --build {} --json", build_of(BINARY));
    // Until its last report has lapsed, it is skipped like the others.
    eventually("it is silent", || {
        let roll = rig.shell.command(&line).output().unwrap();
        let last: Value = serde_json::from_str(String::from_utf8_lossy(&roll.stdout).lines().last().unwrap()).unwrap();
        let is_silent = last["unconfirmed"] != serde_json::json!([]);
        assert_eq!(roll.status.code(), Some(if is_silent { 6 } else { 0 }), "{last}");
        is_silent
    });
}

#[test]
fn it_stops_at_a_validator_that_is_replaced_before_it_comes_back() {
    let rig = admin::start(1, 2);
    admin::admin(&rig, "resume");
    let stop = |id| format!("[ $NAME != {id} ] || kill -KILL {}\n", rig.validators.pid(id).unwrap());
    let stops = String::from_iter(seats_of(crate::rig::SHARD).map(stop));
    rig.shell.write("restart.sh", &format!("echo $NAME >> restarted\n{stops}"));

    let roll = rig.shell.command("roll --shard 0 --timeout 300 --restart").arg(". ./restart.sh").output().unwrap();

    assert_eq!((rig.shell.read("restarted").lines().count(), rig.validators.exits().len()), (1, 1), "{roll:?}");
    assert!(String::from_utf8_lossy(&roll.stderr).contains("was replaced before it came back"), "{roll:?}");
}

#[test]
fn a_shard_that_is_added_meanwhile_is_restarted_too() {
    let rig = admin::start(1, 8);
    let mut roll =
        rig.shell.command("roll --timeout 300 --restart").arg(RESTART).stdout(Stdio::null()).spawn().unwrap();
    let mut restarted = Vec::new();
    while roll.try_wait().unwrap().is_none() {
        let Ok(name) = fs::read_to_string(rig.shell.path("asked")) else {
            std::thread::sleep(Duration::from_millis(20));
            continue;
        };
        let id = rig.network.validators().into_iter().find(|id| id.to_string() == name.trim()).unwrap();
        if restarted.is_empty() {
            let others = (0..8).map(ValidatorId::Standby).filter(|&it| it != id).map(|it| it.to_string());
            admin::admin(&rig, &format!("add-shard {}", Vec::from_iter(others).join(" ")));
        }
        rig.kill([id]);
        eventually("it starts again", || rig.validators.start(id).is_ok());
        fs::remove_file(rig.shell.path("asked")).unwrap();
        restarted.push(id);
    }
    assert!(roll.wait().unwrap().success());
    assert_eq!(restarted.len(), 22);
}
