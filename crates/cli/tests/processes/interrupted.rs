//! The operator's tools say what is so, also of a command that is interrupted or overtaken.

use crate::admin::{self, admin};
use crate::rig::{SHARD, eventually, overlook_standstills, seats_of};
use crate::service::Service;
use protocol::ShardId;
use rustix::process::Signal;
use serde_json::Value;

fn next_of(command: &Service, events: &[&str]) -> Value {
    std::iter::repeat_with(|| command.json()).find(|it| events.iter().any(|event| it["event"] == *event)).unwrap()
}

#[test]
fn a_command_that_is_interrupted_before_its_answer_is_saved_and_can_be_finished() {
    let rig = admin::start_planned(1, 0, overlook_standstills);
    let three = Vec::from_iter(seats_of(ShardId::GOVERNANCE).take(3));
    // It is sent only once the standby answers, and by then governance stands still.
    let host = crate::shell::private_host();
    let made = rig.shell.json(&format!("standby {host}:7900"), 0);
    let line = format!("admin add-standby {} {host}:7900 --timeout 200 --json", made["key"].as_str().unwrap());
    let mut command = Service::spawn(&mut rig.shell.command(&line));
    next_of(&command, &["plan"]);
    three.iter().for_each(|&id| rig.validators.pause(id).unwrap());
    let _standby = Service::spawn(&mut rig.shell.command("node network/validators/standby-0"));
    let is_saved = |file: std::fs::DirEntry| file.file_name().to_string_lossy().starts_with("command-");
    eventually("it is saved", || rig.network.dir().read_dir().unwrap().flatten().any(is_saved));

    command.signal(Signal::INT);
    let again = format!("admin submit {}", next_of(&command, &["unknown"])["file"].as_str().unwrap());
    assert_eq!(command.child.wait().unwrap().code(), Some(6));
    rig.shell.says(&format!("{again} --timeout 1"), 6, "do not give it anew");
    three.iter().for_each(|&id| rig.validators.resume(id).unwrap());
    assert_eq!(rig.shell.events(&format!("{again} --timeout 100"), 0).pop().unwrap()["event"], "done");

    rig.kill(seats_of(ShardId::GOVERNANCE));
    rig.shell.says(&format!("{again} --timeout 1"), 6, "do not give it anew");
    rig.shell.says(&format!("{again} --dry-run --timeout 1"), 1, "governance");
}

#[test]
fn a_suspension_that_a_reopening_overtakes_is_not_called_done() {
    let rig = admin::start_planned(1, 0, overlook_standstills);
    seats_of(SHARD).take(3).for_each(|id| rig.validators.pause(id).unwrap());
    let suspend = Service::spawn(&mut rig.shell.command("admin suspend --timeout 200 --json"));
    next_of(&suspend, &["decided"]);
    admin(&rig, "reopen --no-wait");
    assert_eq!(next_of(&suspend, &["done", "called-off"])["event"], "called-off");
}

#[test]
fn a_suspended_network_is_not_well_even_without_governance_and_can_still_be_waited_for() {
    let rig = admin::start_planned(1, 0, overlook_standstills);
    admin(&rig, "suspend");
    rig.wait_until_all_are_current(SHARD);
    rig.shell.json("status --wait 100 --timeout 100", 0);
    rig.shell.json("status --timeout 100", 7);
    eventually("it is named", || {
        rig.shell.json("status --shard 0 --timeout 100", 7)["shards"][0]["health"] == "refusing"
    });
    rig.kill(seats_of(ShardId::GOVERNANCE));
    rig.shell.says("status", 7, "No shard above takes fares");
}

#[test]
fn a_shard_that_is_added_while_its_donor_stands_still_is_done_only_once_it_has_its_share() {
    let rig = admin::start(1, 7);
    let state = || rig.block_on(rig.client.governance(crate::rig::DEADLINE)).unwrap().state;
    seats_of(SHARD).take(3).for_each(|id| rig.validators.pause(id).unwrap());
    eventually("governance misses the donor", || !state().is_beating(SHARD));
    let decision = admin(&rig, "add-shard --no-wait")["decision"]["number"].as_u64().unwrap();
    eventually("the new shard makes blocks", || state().is_beating(ShardId(1)));
    std::thread::sleep(std::time::Duration::from_secs(5));
    seats_of(SHARD).take(3).for_each(|id| rig.validators.resume(id).unwrap());
    eventually("it is done", || {
        let state = state();
        assert!(!state.is_done(decision) || state.directory().placement.count_of(ShardId(1)) == 8192);
        state.is_done(decision)
    });
}

#[test]
fn cancelling_the_moves_calls_off_a_shard_that_still_waits_for_its_share() {
    let rig = admin::start(1, 7);
    let state = || rig.block_on(rig.client.governance(crate::rig::DEADLINE)).unwrap().state;
    seats_of(SHARD).take(3).for_each(|id| rig.validators.pause(id).unwrap());
    eventually("governance misses the donor", || !state().is_beating(SHARD));
    admin(&rig, "add-shard --no-wait");
    eventually("the new shard waits", || state().role(ShardId(1)) == Some(governance::Role::Filling));
    admin(&rig, "cancel-moves");
    assert_eq!(state().role(ShardId(1)), Some(governance::Role::Serving));
}

#[test]
fn a_shard_that_is_added_while_another_fills_is_done_only_once_it_has_its_share() {
    let rig = admin::start_planned(1, 14, |plan| {
        overlook_standstills(plan);
        plan.government.policy.step_bytes = 60;
    });
    admin(&rig, "add-shard --no-wait");
    let directory = || rig.block_on(rig.client.governance(crate::rig::DEADLINE)).unwrap().state.directory().clone();
    eventually("the first has begun to fill", || directory().placement.count_of(ShardId(1)) > 0);
    admin(&rig, "add-shard --no-wait");
    rig.shell.run("admin watch --timeout 600", 0);
    rig.wait_until_all_are_current(ShardId::GOVERNANCE);
    assert!(directory().placement.count_of(ShardId(2)) >= 5461, "{}", directory().placement.count_of(ShardId(2)));
}
