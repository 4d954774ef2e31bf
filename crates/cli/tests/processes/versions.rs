//! N4: what another version wrote is refused in plain words, and left as it is. A peer of another version is refused in
//! `net`, and its tests show it.

use crate::rig::{Rig, eventually, seat};
use crate::service::Service;
use fleet::ValidatorId;
use protocol::Rules;
use serde_json::{Value, json};
use std::fs;

const FOLDER: &str = "network/validators/shard-0-seat-3";
const REFUSAL: &str = "has format version 10, and this build reads version";

/// Runs the commands while the file is changed.
fn refused_with(rig: &Rig, file: &str, change: impl FnOnce(&mut Vec<u8>), commands: &[&str]) {
    let (path, before) = (rig.shell.path(file), fs::read(rig.shell.path(file)).unwrap());
    let mut changed = before.clone();
    change(&mut changed);
    fs::write(&path, changed).unwrap();
    commands.iter().for_each(|command| rig.shell.refuses(command, 1, REFUSAL));
    fs::write(&path, before).unwrap();
}

/// Nothing but the version need be where it was.
fn from_the_future(present: u16) -> impl FnOnce(&mut Vec<u8>) {
    move |bytes| {
        assert_eq!(serde_json::from_slice::<Value>(bytes).unwrap()["version"], present);
        *bytes = json!({ "novelty": [], "version": 10 }).to_string().into();
    }
}

#[test]
fn a_genesis_opening_log_snapshot_or_backup_of_another_version_is_refused_and_left_alone() {
    let rig = Rig::stopped(1, |_| ());
    rig.shell.says("--version", 0, &format!("(format 9) link 7 verifier {} build ", protocol::Zip215::name()));
    let node = format!("node {FOLDER}");
    refused_with(&rig, "network/genesis.json", from_the_future(9), &[&node, "status", "gateway", "archive"]);

    rig.shell.write("receipt.json", r#"{ "novelty": [], "version": 10 }"#);
    rig.shell.refuses("verify receipt.json", 1, REFUSAL);

    let raise_opening = |bytes: &mut Vec<u8>| {
        let version = bytes.windows(2).position(|pair| pair == [4, 0]).unwrap();
        bytes[version] = 10;
    };
    refused_with(&rig, "network/openings/shard-0.bin", raise_opening, &[&node]);

    let raise_page = |bytes: &mut Vec<u8>| {
        bytes[6] = 10;
        let checksum = crc32fast::hash(&bytes[4..4096]);
        bytes[..4].copy_from_slice(&checksum.to_le_bytes());
    };
    let back_up = format!("backup {FOLDER} backup");
    refused_with(&rig, &format!("{FOLDER}/data/log-000000000000"), raise_page, &[&node, &back_up]);

    let snapshot = format!("{FOLDER}/data/snapshot-000000000009");
    let mut page = vec![0; 4096];
    page[4..6].copy_from_slice(b"RS");
    fs::write(rig.shell.path(&snapshot), page).unwrap();
    refused_with(&rig, &snapshot, raise_page, &[&node, &back_up]);

    rig.shell.refuses(&back_up, 1, "it has had height 9, and yields only 0");
    fs::remove_file(rig.shell.path(&snapshot)).unwrap();
    rig.shell.json(&back_up, 0);
    fs::remove_dir_all(rig.network.data(seat(3))).unwrap();
    refused_with(&rig, "backup/backup.json", from_the_future(4), &[&format!("restore backup {FOLDER}")]);
}

fn answer_as_older_build(rig: &Rig, id: ValidatorId, link_version: u16) -> tokio::task::AbortHandle {
    let key = node::key_file::read(&rig.shell.path(&format!("network/validators/{id}/validator.key"))).unwrap();
    rig.block_on(async {
        let listener = tokio::net::TcpListener::bind(&rig.network.member(id).endpoint).await.unwrap();
        let network = rig.network.genesis().network;
        tokio::spawn(net::fixtures::older_build(link_version, key, network, listener)).abort_handle()
    })
}

#[test]
fn an_old_validator_that_misses_a_hello_still_holds_up_an_upgrade() {
    let rig = Rig::opening_with(Rules::V7, |_| ());
    rig.validators.start_all(&|_| ()).unwrap();
    rig.wait_ready();
    rig.kill([seat(2)]);
    let key = node::key_file::read(&rig.shell.path("network/validators/shard-0-seat-2/validator.key")).unwrap();
    let _old = rig.block_on(async {
        let listener = tokio::net::TcpListener::bind(&rig.network.member(seat(2)).endpoint).await.unwrap();
        let network = rig.network.genesis().network;
        tokio::spawn(async move {
            tokio::time::sleep(std::time::Duration::from_secs(8)).await;
            net::fixtures::older_build(6, key, network, listener).await
        })
        .abort_handle()
    });
    rig.shell.says("admin upgrade --timeout 100", 8, "0/2 (shard-0-seat-2)");
}

#[test]
fn an_upgrade_is_refused_beside_a_build_of_the_last_release() {
    let rig = Rig::opening_with(Rules::V7, |plan| plan.standbys = 1);
    rig.validators.start_all(&|_| ()).unwrap();
    rig.wait_ready();
    rig.kill([seat(2), ValidatorId::Standby(0)]);
    let _old = [seat(2), ValidatorId::Standby(0)].map(|id| answer_as_older_build(&rig, id, 6));

    let refusal = rig.shell.json("admin upgrade --timeout 100", 8);
    let reason = refusal["reason"].as_str().unwrap();
    assert!(reason.contains("0/2 (shard-0-seat-2)") && reason.contains("standby (standby-0)"), "{refusal}");
    assert_eq!((reason.matches(" at ").count(), reason.contains("silent")), (2, false), "{refusal}");
    assert_eq!(rig.shell.json("status --timeout 30", 0)["governance"]["rules"], 7);
}

#[test]
fn an_upgrade_is_refused_by_name_while_anyone_is_too_old_and_lists_the_silent() {
    let rig = Rig::opening_with(Rules::V4, |plan| plan.standbys = 1);
    rig.validators.start_all(&|_| ()).unwrap();
    rig.wait_ready();
    rig.kill([seat(2), seat(5), ValidatorId::Standby(0)]);
    let old = [seat(2), ValidatorId::Standby(0)].map(|id| answer_as_older_build(&rig, id, 5));
    let rules = || {
        // With two seats dead, it exits with 0 only while none of the other five is slow.
        let mut status = None;
        eventually("every shard has a quorum", || {
            status.insert(rig.shell.command("status --timeout 30 --json").output().unwrap()).status.success()
        });
        serde_json::from_slice::<Value>(&status.unwrap().stdout).unwrap()["governance"]["rules"].clone()
    };

    let refusal = rig.shell.json("admin upgrade --timeout 100", 8);
    let (too_old, silent) = refusal["reason"].as_str().unwrap().split_once("Mind").unwrap();
    assert!(too_old.contains("0/2 (shard-0-seat-2)") && too_old.contains("standby (standby-0)"), "{refusal}");
    assert!(silent.contains("0/5 (shard-0-seat-5)") && rules() == 4, "{refusal}");

    old.iter().for_each(|task| task.abort());
    let plan = rig.shell.events("admin upgrade --draft upgrade.json --timeout 100", 0).remove(0);
    let warnings = plan["warnings"].as_array().unwrap().iter().map(|it| it.as_str().unwrap());
    assert_eq!(warnings.filter(|it| !it.starts_with("shard 0 is stalled")).count(), 3, "{plan}");

    let drafted = rig.shell.read("upgrade.json");
    let sign = |file, text: String| {
        rig.shell.write(file, &text);
        rig.shell.json(
            &format!("admin sign {file} --key network/operators/operator-0.key --key network/operators/operator-1.key"),
            0,
        )
    };
    sign("later.json", drafted.replace("\"rules\": 9", "\"rules\": 10"));
    rig.shell.says("admin submit later.json --timeout 100", 8, "this build knows no rules 10");
    rig.shell.write("novel.json", &drafted.replace("upgrade", "novelty"));
    assert_eq!(rules(), 4);

    sign("upgrade.json", drafted);
    rig.shell.events("admin submit upgrade.json --timeout 100", 0);
    assert_eq!(rules(), 9);

    // Validators that run would change their own files meanwhile.
    rig.kill(crate::rig::seats_of(protocol::ShardId::GOVERNANCE).chain([0, 1, 3, 4, 6].map(seat)));
    rig.shell.refuses("admin show novel.json", 1, "a newer build drafted it");
}

#[test]
fn an_index_of_another_format_is_not_read_until_its_archive_has_made_it_again() {
    let rig = Rig::stopped(1, |_| ());
    let archive = Service::start(&rig, "archive");
    let path = rig.shell.path("network/archive.index/format");
    eventually("it has made its index", || path.metadata().is_ok_and(|it| it.len() > 0));
    drop(archive);
    let ours = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, ours.replacen("index ", "index 9", 1)).unwrap();

    rig.shell.says("history m0", 1, "it has another build's format");
    let _archive = Service::start(&rig, "archive");
    eventually("it has made it again", || std::fs::read_to_string(&path).is_ok_and(|it| it == ours));
}

#[test]
fn another_verifier_can_be_asked_for_and_an_unknown_one_is_refused() {
    let ask = |name| {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_ridgeline"));
        let said = command.env("RIDGELINE_VERIFIER", name).arg("--version").output().unwrap();
        (said.status.success(), String::from_utf8([said.stdout, said.stderr].concat()).unwrap())
    };
    assert!(matches!(ask("portable"), (true, said) if said.contains(" verifier portable ")));
    assert!(matches!(ask("neon"), (false, said) if said.contains("RIDGELINE_VERIFIER is `neon`")));
}
