//! N3: the last copies of a block never go before the archives have it.

use crate::admin::{self, admin};
use crate::archives::{assert_archived, has_first_block, short_log};
use crate::indexes::index_of;
use crate::rig::{DEADLINE, Rig, SHARD, eventually, seat, seats_of, supervise};
use crate::service::Service;
use client::Payment;
use fleet::{Network, Tuning, ValidatorId};
use node::NodeConfig;
use protocol::{SecretKey, ShardId};
use std::path::PathBuf;
use std::time::Duration;
use std::{fs, thread};

pub const DATABASE: &str = "network/archive.sqlite";

pub fn key(number: u64) -> SecretKey {
    SecretKey::derived("archive", number)
}

/// The genesis lists that many archives. The first one's key is in the network's folder, and the second's in `second.key`.
fn start(shards: usize, standbys: usize, archives: u64, tune: fn(&mut Tuning)) -> Rig {
    let rig = admin::start_planned(shards, standbys, |plan| {
        plan.government.archives = (0..archives).map(|number| key(number).public()).collect();
        tune(&mut plan.config);
    });
    node::key_file::write(&rig.shell.path("network/archive.key"), &key(0)).unwrap();
    node::key_file::write(&rig.shell.path("second.key"), &key(1)).unwrap();
    rig
}

/// "Not found" is said only once every shard is archived up to now.
pub fn wait_for_archive(rig: &Rig, database: &str) {
    let line = format!("lookup {} --timeout 30 --database {database}", "0".repeat(64));
    eventually("the archive is up to date", || rig.shell.command(&line).output().unwrap().status.code() == Some(9));
}

pub fn record_of(rig: &Rig, database: &str) -> PathBuf {
    rig.shell.path(database).with_extension("record")
}

/// Of a database that nobody has open, with its record.
pub fn replace_database(rig: &Rig, database: &str, copy_of: Option<&str>) {
    replace_folder(record_of(rig, database), copy_of.map(|it| record_of(rig, it)));
    replace_index(rig, database, copy_of);
}

pub fn replace_index(rig: &Rig, database: &str, copy_of: Option<&str>) {
    replace_folder(index_of(rig, database), copy_of.map(|it| index_of(rig, it)));
}

fn replace_folder(folder: PathBuf, copy_of: Option<PathBuf>) {
    let _ = fs::remove_dir_all(&folder);
    if let Some(original) = copy_of {
        assert!(std::process::Command::new("cp").arg("-r").args([original, folder]).status().unwrap().success());
    }
}

pub fn pay_until_first_block_is_gone(rig: &Rig, payments: &mut Vec<Payment>) {
    eventually("the first block is gone", || {
        payments.extend(rig.pay(&rig.further_fares(200)));
        seats_of(SHARD).all(|id| !has_first_block(rig, id))
    });
}

#[test]
fn all_seven_seats_change_hands_while_the_archive_is_down_and_it_misses_nothing() {
    let rig = start(1, 7, 1, |_| ());
    let mut payments = rig.pay(&rig.fares(300));
    for seat in 0..7 {
        admin(&rig, &format!("replace 0/{seat}"));
        payments.extend(rig.pay(&rig.further_fares(40)));
    }
    eventually("the old validators have left", || seats_of(SHARD).all(|id| !rig.network.can_run(id)));

    let _archive = Service::start(&rig, "archive");
    assert_archived(&rig, DATABASE, &payments);
}

#[test]
fn standbys_that_are_told_of_no_archive_keep_their_new_shard_for_the_one_that_governance_lists() {
    let (rig, added) = (start(1, 0, 0, |_| ()), ShardId(1));
    admin(&rig, &format!("add-archive {}", key(0).public()));
    let host = rig.network.member(seat(0)).endpoint.rsplit_once(':').unwrap().0.to_owned();
    fs::create_dir(rig.shell.path("elsewhere")).unwrap();
    rig.shell.write("elsewhere/genesis.json", &rig.shell.read("network/genesis.json"));
    let mut listings = Vec::new();
    for port in 7900..7907 {
        let made = rig.shell.json(&format!("standby {host}:{port} --dir elsewhere"), 0);
        let folder = rig.shell.path(made["folder"].as_str().unwrap());
        let config = NodeConfig::load(&folder).unwrap();
        let mut tuning = Tuning { verify_threads: 0, store: config.store.clone(), validator: config.validator.clone() };
        short_log(&mut tuning);
        NodeConfig { store: tuning.store, validator: tuning.validator, ..config }.save(&folder).unwrap();
        listings.push(format!("add-standby {} {host}:{port}", made["key"].as_str().unwrap()));
    }
    let elsewhere = supervise(Network::open(rig.shell.path("elsewhere")).unwrap());
    elsewhere.start_all(&|_| ()).unwrap();
    listings.iter().for_each(|line| _ = admin(&rig, line));
    admin(&rig, "add-shard");

    let mut payments = Vec::new();
    eventually("each has saved several snapshots", || {
        payments.extend(rig.pay(&rig.further_fares(200)));
        let log = |number| fs::read_to_string(elsewhere.network().log(ValidatorId::Standby(number))).unwrap();
        (0..7).all(|number| log(number).matches("saved the snapshot").count() >= 4)
    });
    assert!(seats_of(added).all(|id| has_first_block(&rig, id)), "the added shard has dropped unarchived blocks");

    admin(&rig, &format!("remove-archive {}", key(0).public()));
    eventually("the log is released", || {
        drop(rig.pay(&rig.further_fares(200)));
        seats_of(added).all(|id| !has_first_block(&rig, id))
    });
}

#[test]
fn a_shard_that_is_switched_off_retires_only_once_it_is_archived_and_the_commands_that_it_stops_say_so() {
    let (rig, shard) = (start(2, 0, 1, |_| ()), ShardId(1));
    let state = || rig.block_on(rig.client.governance(DEADLINE)).unwrap().state;
    let switch_off = || {
        rig.kill(seats_of(shard));
        eventually("it is marked stalled", || state().directory().is_stalled(shard));
    };
    let payments = rig.pay(&rig.fares(300));
    admin(&rig, "drain 1 --no-wait");
    eventually("its buckets have settled", || state().is_unneeded(shard));
    rig.shell.says("status --wait 100 --timeout 100", 0, "waiting for the archives");
    switch_off();
    rig.shell.says("admin retire 1", 8, "the archives have not signed");

    rig.restart(seats_of(shard));
    let _archive = Service::start(&rig, "archive --sign-after 1");
    eventually("the drain is done", || state().role_in_words(shard).unwrap() == "drained");
    eventually("the first mark is off", || !state().directory().is_stalled(shard));
    switch_off();
    let lookup = format!("lookup {} --timeout 3", "0".repeat(64));
    for (line, code) in [("audit --timeout 25", 6), ("status", 7), ("roll --dry-run --shard 1 --timeout 3", 1)] {
        rig.shell.says(line, code, "ridgeline admin retire 1");
    }
    rig.shell.says(&lookup, 6, "ridgeline admin retire 1");

    admin(&rig, "retire 1");
    assert_eq!(rig.shell.json("audit", 0)["outcome"], "balanced");
    wait_for_archive(&rig, DATABASE);
    assert_archived(&rig, DATABASE, &payments);
}

#[test]
fn an_archive_whose_database_goes_back_by_seconds_still_gets_the_shard_that_retired_meanwhile() {
    let rig = start(2, 0, 1, |_| ());
    let archive = Service::start(&rig, "archive");
    wait_for_archive(&rig, DATABASE);
    archive.stop();
    replace_database(&rig, "backup.sqlite", Some(DATABASE));
    let payments = rig.pay(&rig.fares(300));
    admin(&rig, "retire 0");

    // However slow the machine is, the database does not go back by as much as the archive waits.
    let archive = Service::start(&rig, "archive --sign-after 600");
    wait_for_archive(&rig, DATABASE);
    thread::sleep(Duration::from_secs(5));
    drop(archive);
    replace_database(&rig, DATABASE, Some("backup.sqlite"));
    assert!(seats_of(SHARD).all(|id| rig.network.can_run(id)), "its validators have left with its blocks");

    let _archive = Service::start(&rig, "archive --sign-after 1");
    assert_archived(&rig, DATABASE, &payments);
    eventually("its validators have erased their keys", || seats_of(SHARD).all(|id| !rig.network.can_run(id)));
}

#[test]
fn validators_that_were_down_when_their_retired_shard_was_archived_still_erase_their_keys() {
    let rig = start(2, 0, 1, |_| ());
    drop(rig.pay(&rig.fares(40)));
    admin(&rig, "retire 0");
    rig.kill([0, 1].map(seat));
    let _archive = Service::start(&rig, "archive --sign-after 0");
    eventually("five have left", || (2..7).all(|index| !rig.network.can_run(seat(index))));
    thread::sleep(Duration::from_secs(8));

    rig.restart([0, 1].map(seat));
    eventually("the last two have erased their keys", || seats_of(SHARD).all(|id| !rig.network.can_run(id)));
}

#[test]
fn a_validator_that_missed_its_replacement_and_its_shards_retirement_erases_its_key() {
    let rig = start(2, 1, 1, |_| ());
    drop(rig.pay(&rig.fares(40)));
    rig.kill([seat(3)]);
    admin(&rig, "replace 0/3");
    admin(&rig, "retire 0");
    rig.restart([seat(3)]);
    eventually("it has erased its key", || !rig.network.can_run(seat(3)));
}

/// It follows docs/runbooks.md, "An archive has lost its record".
#[test]
fn an_archive_that_loses_its_database_is_restored_from_the_other() {
    let rig = start(1, 0, 2, short_log);
    let start = |more| Service::start(&rig, &format!("archive --checkpoint-every 100000 --sign-after 0 {more}"));
    let of_second = "--key second.key --database second.sqlite";
    let (first, second, mut payments) = (start(""), start(of_second), Vec::new());
    pay_until_first_block_is_gone(&rig, &mut payments);
    drop(first);
    replace_database(&rig, DATABASE, None);
    payments.extend((0..10).flat_map(|_| rig.pay(&rig.further_fares(200))));

    wait_for_archive(&rig, "second.sqlite");
    second.stop();
    replace_folder(record_of(&rig, DATABASE), Some(record_of(&rig, "second.sqlite")));
    let _second = start(of_second);
    payments.extend((0..10).flat_map(|_| rig.pay(&rig.further_fares(200))));
    let _first = start("");
    assert_archived(&rig, DATABASE, &payments);
}
