//! N4: what another version wrote is refused in plain words, and left as it is. A peer of another version is refused in
//! `net`, and its tests show it.

use crate::rig::{Rig, eventually, seat};
use crate::service::Service;
use serde_json::{Value, json};
use std::fs;

const FOLDER: &str = "network/validators/shard-0-seat-3";
const REFUSAL: &str = "has format version 6, and this build reads version";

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
fn from_the_future(bytes: &mut Vec<u8>) {
    assert!(matches!(serde_json::from_slice::<Value>(bytes).unwrap()["version"].as_u64(), Some(4 | 5)));
    *bytes = json!({ "novelty": [], "version": 6 }).to_string().into();
}

#[test]
fn a_genesis_opening_log_snapshot_or_backup_of_another_version_is_refused_and_left_alone() {
    let rig = Rig::stopped(1, |_| ());
    rig.shell.says("--version", 0, &format!("(format 5) link 5 verifier {} build ", protocol::Zip215::name()));
    let node = format!("node {FOLDER}");
    refused_with(&rig, "network/genesis.json", from_the_future, &[&node, "status", "gateway", "archive"]);

    let raise_opening = |bytes: &mut Vec<u8>| {
        let version = bytes.windows(2).position(|pair| pair == [4, 0]).unwrap();
        bytes[version] = 6;
    };
    refused_with(&rig, "network/openings/shard-0.bin", raise_opening, &[&node]);

    let raise_page = |bytes: &mut Vec<u8>| {
        bytes[6] = 6;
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
    refused_with(&rig, "backup/backup.json", from_the_future, &[&format!("restore backup {FOLDER}")]);
}

#[test]
fn an_archive_of_another_format_is_refused() {
    let rig = Rig::stopped(1, |_| ());
    let archive = Service::start(&rig, "archive");
    let path = rig.shell.path("network/archive.sqlite");
    let raise = || rusqlite::Connection::open(&path)?.execute("UPDATE archive SET format = 99", []);
    eventually("it has made its database", || path.exists() && raise() == Ok(1));
    drop(archive);

    for command in ["archive", "history m0"] {
        rig.shell.says(command, 1, "it has format 99, and this build reads format");
    }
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
