//! R3: `ridgeline backup` and `ridgeline restore`.

use crate::admin::{self, admin};
use crate::books::Books;
use crate::disks::{copy_disk, keep_little_log};
use crate::rig::{DEADLINE, Rig, SHARD, eventually, seat, seats_of};
use protocol::wire::ValidatorState;
use protocol::{Epoch, ShardId};
use std::fs;

const GUIDE: &str = include_str!("../../../../docs/deploying.md");
const FOLDER: &str = "network/validators/shard-0-seat-3";

fn back_up(rig: &Rig, to: &str) -> u64 {
    rig.shell.json(&format!("backup {FOLDER} {to}"), 0)["height"].as_u64().unwrap()
}

#[test]
fn a_backup_taken_under_load_is_whole_and_its_restored_validator_rejoins() {
    // Snapshots succeed each other, and segments are recycled, while they are being copied.
    let rig = Rig::tuned(1, keep_little_log);
    let mut books = Books::open();
    let early = rig.fares(500);
    books.pay(&rig, &early);
    let mut height = 0;
    for round in 0..8 {
        let known = rig.status(seat(3)).final_height;
        eventually("it goes on", || rig.status(seat(3)).final_height.0 > known.0 + 1);
        // What it has only fetched may not be on its disk yet. All of that is written before its next vote (S7).
        books.pay_until_all_seven_sign(&rig);
        let in_flight = rig.send(&rig.fares(2000), DEADLINE);
        height = back_up(&rig, &format!("backup-{round}"));
        assert!(height >= known.0, "the backup reaches {height}, and the validator had reached {known}");
        books.enter(&in_flight.finish());
    }
    assert!(!rig.shell.path("backup-7").join(node::KEY_FILE).exists());
    rig.shell.says(&format!("backup {FOLDER} backup-7"), 1, "already exists");
    rig.shell.says(&format!("restore backup-7 {FOLDER}"), 1, "`ridgeline admin pause`");

    rig.kill([seat(3)]);
    rig.shell.says(&format!("restore backup-7 {FOLDER}"), 1, "holds a log");
    rig.shell.says("restore backup-7 network/validators/shard-0-seat-4", 1, "a backup of another validator");
    fs::remove_dir_all(rig.network.data(seat(3))).unwrap();
    rig.shell.json(&format!("restore backup-7 {FOLDER}"), 0);
    books.pay(&rig, &rig.fares(500));
    rig.restart([seat(3)]);

    books.pay_until_all_seven_sign(&rig);
    let log = fs::read_to_string(rig.network.log(seat(3))).unwrap();
    assert!(log.contains(&format!("at height {height}\n")), "it did not start from the backup");
    assert!(rig.status(seat(0)).leadership.epoch > Epoch(0), "it signed again without a rejoin");
    // Now there is no quorum without it.
    rig.kill([seat(0), seat(1)]);
    books.pay(&rig, &early);
    books.pay(&rig, &rig.fares(500));
    books.check(&rig);
}

/// R4: peers cannot find out a copy that is as new as all that they have seen. Only its mark can tell.
#[test]
fn a_backup_that_is_put_back_by_hand_starts_as_recovering_and_stays_so_through_a_crash() {
    let rig = Rig::start(1);
    rig.kill(seats_of(ShardId(0)));
    back_up(&rig, "backup");
    fs::remove_dir_all(rig.network.data(seat(3))).unwrap();
    copy_disk(&rig.shell.path("backup/data"), &rig.network.data(seat(3)));

    for _ in 0..2 {
        rig.restart([seat(3)]);
        assert_eq!(rig.status(seat(3)).standing, ValidatorState::Recovering);
        rig.kill([seat(3)]);
    }
    rig.restart(seats_of(ShardId(0)));
    Books::open().pay_until_all_seven_sign(&rig);

    // From here on its disk is its own again.
    let epoch = rig.status(seat(3)).leadership.epoch;
    rig.kill([seat(3)]);
    rig.restart([seat(3)]);
    eventually("it is back", || rig.status(seat(3)).standing == ValidatorState::Active);
    assert_eq!(rig.status(seat(3)).leadership.epoch, epoch);
}

#[test]
fn a_backup_of_a_standby_that_has_taken_a_seat_since_needs_only_one_rejoin() {
    let rig = admin::start(1, 1);
    let (standby, folder) = (fleet::ValidatorId::Standby(0), "network/validators/standby-0");
    rig.shell.json(&format!("backup {folder} backup"), 0);
    admin(&rig, "replace 0/3");
    let epoch_when_active = || {
        let status = || rig.block_on(rig.client.status(SHARD, protocol::Seat::new(3), DEADLINE)).ok();
        let is_back = |it: &protocol::wire::Status| {
            it.standing == ValidatorState::Active && it.key == rig.network.member(standby).key
        };
        eventually("it takes part", || status().filter(is_back).is_some());
        Books::open().pay_until_all_seven_sign(&rig);
        rig.status(seat(0)).leadership.epoch
    };
    let seated = epoch_when_active();

    rig.kill([standby]);
    fs::remove_dir_all(rig.network.data(standby)).unwrap();
    rig.shell.json(&format!("restore backup {folder}"), 0);
    rig.restart([standby]);
    let rejoined = epoch_when_active();
    assert!(rejoined > seated);

    rig.kill([standby]);
    rig.restart([standby]);
    assert_eq!(epoch_when_active(), rejoined, "a plain restart has cost another rejoin");
}

#[test]
fn a_backup_that_is_damaged_or_unfinished_is_not_restored() {
    let rig = Rig::start(1);
    let height = Books::open().pay(&rig, &rig.fares(1))[0].receipt().unwrap().settlement.position.height;
    eventually("it has the fare", || rig.status(seat(3)).final_height.0 > height.0 + 1);
    // It may only have fetched those blocks. They are on its disk once it has voted (S7).
    Books::open().pay_until_all_seven_sign(&rig);
    rig.kill([seat(3)]);
    back_up(&rig, "backup");
    fs::remove_dir_all(rig.network.data(seat(3))).unwrap();

    let segment = rig.shell.path("backup/data/log-000000000000");
    fs::write(&segment, vec![0; fs::read(&segment).unwrap().len()]).unwrap();
    rig.shell.says(&format!("restore backup {FOLDER}"), 1, "it is damaged");
    assert!(!rig.network.data(seat(3)).join("log-000000000000").exists());

    fs::remove_file(rig.shell.path("backup/backup.json")).unwrap();
    rig.shell.says(&format!("restore backup {FOLDER}"), 1, "cannot read the backup's manifest");
}

#[test]
fn a_validator_whose_disk_does_not_yield_its_state_is_not_backed_up() {
    let rig = Rig::tuned(1, keep_little_log);
    let data = rig.network.data(seat(3));
    let files = |prefix: &str| {
        let entries = fs::read_dir(&data).unwrap().map(Result::unwrap);
        Vec::from_iter(entries.filter(|it| it.file_name().to_string_lossy().starts_with(prefix)).map(|it| it.path()))
    };
    // The first blocks need not be in the first segment. But a validator that has voted has written them (S7).
    Books::open().pay_until_all_seven_sign(&rig);
    let with_first_blocks = files("log-");
    eventually("its log is pruned", || {
        rig.pay(&rig.further_fares(500));
        !with_first_blocks.iter().any(|segment| segment.exists())
    });
    // It has also saved any snapshot that it has fetched.
    Books::open().pay_until_all_seven_sign(&rig);
    rig.kill([seat(3)]);
    assert!(back_up(&rig, "intact") > 0);
    let snapshots = files("snapshot-0");

    for snapshot in &snapshots {
        let mut bytes = fs::read(snapshot).unwrap();
        bytes[100] ^= 1;
        fs::write(snapshot, bytes).unwrap();
    }
    rig.shell.says(&format!("backup {FOLDER} backup"), 1, "is damaged or missing");
    assert!(!rig.shell.path("backup").exists());

    snapshots.iter().for_each(|snapshot| fs::remove_file(snapshot).unwrap());
    rig.shell.says(&format!("backup {FOLDER} backup"), 1, "is damaged or missing");
    assert!(!rig.shell.path("backup").exists());
}

/// Runs the commands of the guide's section in their order. The operator is slow: the validator stays down for longer
/// than governance allows.
#[test]
fn following_the_guide_to_the_letter_does_not_get_the_validator_replaced() {
    let rig = admin::start(1, 1);
    admin(&rig, "set-policy dead_after_ms=5000");
    admin(&rig, "resume");
    let key = rig.network.member(seat(3)).key;
    let governance = || rig.block_on(rig.client.governance(DEADLINE)).unwrap().state;
    let is_replaced = || {
        governance()
            .decisions()
            .any(|it| matches!(it.cause, governance::Cause::Dead { validator, .. } if validator == key))
    };

    let section = GUIDE.split("\n## ").find(|section| section.starts_with("Backups\n")).unwrap();
    for line in section.lines().filter_map(|line| line.strip_prefix("    ")) {
        let line = line.replace("/var/lib/ridgeline", "network").replace("/backups/", "");
        let line = line.replace("shard-3-seat-5", "shard-0-seat-3").replace("--shard 3", "--shard 0");
        match line.split_whitespace().collect::<Vec<_>>()[..] {
            ["systemctl", "stop", _] => {
                rig.kill([seat(3)]);
                eventually("it has been missed for long", || {
                    governance().assess(SHARD).absent_ms[3] > 5000 || is_replaced()
                });
            }
            ["systemctl", "start", _] => rig.restart([seat(3)]),
            ["mv", from, to] => fs::rename(rig.shell.path(from), rig.shell.path(to)).unwrap(),
            ["ridgeline", "admin", action] => drop(admin(&rig, action)),
            ["ridgeline", ref rest @ ..] => drop(rig.shell.events(&rest.join(" "), 0)),
            _ => panic!("this test cannot run `{line}`"),
        }
    }

    rig.wait_until_all_are_current(ShardId::GOVERNANCE);
    let resumed = governance();
    assert!(!resumed.policy().paused);
    eventually("the old reports have lapsed", || governance().time().since(resumed.time()).as_secs() > 5);
    assert!(!is_replaced());
    assert_eq!(rig.status(seat(3)).key, key);
    assert!(rig.status(seat(3)).leadership.epoch > Epoch(0), "it did not start from the backup");
}

#[test]
fn a_restore_that_was_killed_can_be_run_again() {
    let rig = Rig::start(1);
    Books::open().pay_until_all_seven_sign(&rig);
    rig.kill([seat(3)]);
    let (height, data) = (back_up(&rig, "backup"), rig.network.data(seat(3)));
    fs::remove_dir_all(&data).unwrap();
    // It waits for ever to open this one.
    let pipe = rig.shell.path("backup/data/log-000000009999");
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let mut first = rig.shell.command(&format!("restore backup {FOLDER}")).spawn().unwrap();
    eventually("it has begun to copy", || data.join("log-000000000000").exists());
    first.kill().and_then(|()| first.wait()).and_then(|_| fs::remove_file(pipe)).unwrap();

    assert_eq!(rig.shell.json(&format!("restore backup {FOLDER}"), 0)["height"], height);
    rig.shell.says(&format!("restore backup {FOLDER}"), 1, "holds a log");
}
