//! D1 to D4 in networks that have a past: load, gaps, and changes of shards and of validators.

use crate::admin::{self, admin};
use crate::archives::short_log;
use crate::recipes::run;
use crate::recovery::{ARCHIVE, TREASURY, await_archive, exported, pay};
use crate::rig::{Rig, SHARD, eventually, seat, seats_of};
use crate::service::Service;
use client::{Payment, Question, Unknown};
use protocol::wire::Refusal;
use protocol::{Height, ShardId, codec};
use std::fs;
use std::path::Path;
use std::time::Duration;
use validator::Stored;

const DATABASE: &str = "network/archive.sqlite";

fn export_live(rig: &Rig) -> String {
    eventually("no money moves", || rig.shell.command("export live").output().unwrap().status.success());
    rig.shell.read("live/balances.csv")
}

#[test]
fn all_sources_agree_after_a_replacement_a_rescue_a_retirement_and_a_shard_added_while_suspended() {
    let rig = admin::start(2, 12);
    let (shell, _archive) = (&rig.shell, Service::start(&rig, "archive"));
    let payer = (0..).map(fleet::Derived::Wallet).find(|&it| rig.shard_of(it) == ShardId(1)).unwrap();
    run(&rig, &format!("pay --from {payer} --to m0 --amount 9 --receipt first.json"), 0);
    pay(&rig, 300);
    await_archive(&rig, DATABASE, &[0, 1].map(ShardId));
    shell.run(&format!("export earlier {ARCHIVE}"), 0);
    admin(&rig, "replace 1/2");
    rig.kill([0, 2, 4, 6].map(seat));
    admin(&rig, "rescue 0 --survivors 1,3,5 --vouch");
    pay(&rig, 300);
    ["suspend", "add-shard"].iter().for_each(|line| drop(admin(&rig, line)));
    let during = rig.fares(100);
    assert!(rig.send(&during, Duration::from_secs(3)).finish().iter().all(|it| it.word() == "unknown"));
    admin(&rig, "reopen");
    assert!(rig.pay(&during).iter().any(|it| it.receipt().unwrap().settlement.position.shard == ShardId(2)));
    admin(&rig, "retire 1");
    pay(&rig, 300);
    admin(&rig, "suspend");
    await_archive(&rig, DATABASE, &[0, 2].map(ShardId));

    let live = export_live(&rig);
    for shard in [1, 2] {
        let status = run(&rig, "status --wait 100", 0);
        let name = status["shards"][shard]["members"][0]["folder"].as_str().unwrap().rsplit('/').next().unwrap();
        shell.run(&format!("backup network/validators/{name} backup-{shard}"), 0);
    }
    let backups = "--backups backup-1 backup-2";
    let sources = [
        ARCHIVE,
        &format!("--from earlier {ARCHIVE}"),
        backups,
        &format!("--from 1 {ARCHIVE} {backups}"),
        &format!("--from live {ARCHIVE}"),
    ];
    for (number, source) in sources.iter().enumerate() {
        assert_eq!(shell.json(&format!("export {number} {source}"), 0)["completeness"], "whole", "{source}");
        assert!(shell.read(&format!("{number}/balances.csv")) == live, "{source}");
        shell.run(&format!("init --dir new-{number} --balances {number}"), 0);
        shell.says(&format!("verify first.json --dir new-{number} --database {DATABASE}"), 0, "\ncarried over");
    }
}

#[test]
fn a_suspension_under_load_deposes_no_leader_and_an_export_at_once_has_every_fare_that_was_paid() {
    let rig = Rig::start(2);
    let leaders = || [0, 1].map(|shard| seats_of(ShardId(shard)).map(|id| rig.status(id).leadership).max());
    pay(&rig, 1);
    let (before, mut waves) = (leaders(), Vec::new());
    let mut suspending = rig.shell.command("admin suspend --timeout 100").spawn().unwrap();
    eventually("it is suspended", || {
        waves.push(rig.send(&rig.further_fares(40), Duration::from_secs(10)));
        suspending.try_wait().unwrap().is_some()
    });
    assert!(suspending.wait().unwrap().success());
    export_live(&rig);

    let payments = Vec::from_iter(waves.into_iter().flat_map(|wave| wave.finish()));
    let paid: u64 = payments.iter().filter_map(Payment::receipt).map(|it| it.transfer.amount.0).sum();
    let opening = fleet::Derived::Merchant(0).opening_balance().0;
    let earned: u64 = exported(&rig, "live").balances.iter().map(|(_, it)| it.0.saturating_sub(opening)).sum();
    assert!(paid > 0);
    assert_eq!((earned, leaders()), (1 + paid, before));
}

#[test]
fn a_state_from_before_the_suspension_is_not_exported() {
    let rig = Rig::start(1);
    pay(&rig, 1);
    seats_of(SHARD).skip(4).for_each(|id| rig.validators.pause(id).unwrap());
    rig.shell.run("admin suspend --no-wait --timeout 100", 0);
    // A validator serves one snapshot for half a second.
    std::thread::sleep(Duration::from_secs(1));
    rig.wait_until_all_are_current(ShardId::GOVERNANCE);
    rig.shell.says("export live --timeout 5", 1, "no validator of shard 0 gave a snapshot");
    seats_of(SHARD).skip(4).for_each(|id| rig.validators.resume(id).unwrap());
    rig.shell.run("export live", 0);
}

/// Pays until no validator has that block.
pub fn outrun(rig: &Rig, missed: Height) {
    eventually("that block is gone", || {
        pay(rig, 200);
        seats_of(SHARD).all(|id| matches!(rig.ask(id, Question::Blocks(missed)), Err(Unknown::Refused(Refusal::Gone))))
    });
}

#[test]
fn a_gap_that_is_accepted_ends_its_shard_before_it() {
    let rig = Rig::tuned(1, short_log);
    let (shell, archive) = (&rig.shell, Service::start(&rig, "archive"));
    run(&rig, "pay --from w0 --to m0 --amount 9 --receipt before.json", 0);
    // Only an archive's writer may list the holds that are open across a gap.
    run(&rig, &format!("hold --signer m1 --key {} --amount 9 --valid-for 1h", TREASURY.address()), 0);
    await_archive(&rig, DATABASE, &[SHARD]);
    archive.stop();
    shell.run(&format!("export before {ARCHIVE}"), 0);
    let missed = rig.pay(&rig.fares(1))[0].receipt().unwrap().settlement.position.height;
    outrun(&rig, missed);
    let _archive = Service::start(&rig, "archive --accept-gaps");
    run(&rig, "pay --from w500 --to m0 --amount 9 --receipt after.json", 0);
    await_archive(&rig, DATABASE, &[SHARD]);

    let line = format!("export last {ARCHIVE} --shortfalls-from {}", TREASURY.address());
    shell.says(&line, 1, "--accept-gaps gives up");
    shell.run(&format!("{line} --accept-gaps"), 0);
    assert!(shell.read("last/balances.csv") == shell.read("before/balances.csv"));
    shell.run("init --dir new --balances last", 0);
    for (file, code) in [("before", 0), ("after", 10)] {
        shell.says(&format!("verify {file}.json --dir new --database {DATABASE}"), code, "carried over");
    }
}

/// As if its validator had been killed between its vote for the block at this height and that block's certificate.
fn end_before_the_certificate(backup: &Path, height: Height) {
    let (data, whole, mut records) = (backup.join("data"), backup.join("whole"), Vec::new());
    fs::rename(&data, &whole).and_then(|()| fs::create_dir(&data)).unwrap();
    let open = |folder: &Path, visit: &mut dyn FnMut(Height, &[u8])| {
        store::Log::open(store::Folder::lock(folder).unwrap(), store::Config::default(), visit).unwrap().0
    };
    open(&whole, &mut |height, record| records.push((height, record.to_vec())));
    let certifies =
        |record: &[u8]| matches!(codec::decode(record), Ok(Stored::Final(it)) if it.block().height >= height);
    let earlier = records.iter().map(|(height, record)| (*height, &record[..])).take_while(|it| !certifies(it.1));
    open(&data, &mut |_, _| ()).append(earlier).unwrap();
    let manifest = backup.join("backup.json");
    let named: node::Backup = serde_json::from_slice(&fs::read(&manifest).unwrap()).unwrap();
    fs::write(manifest, serde_json::to_vec(&node::Backup { height: Height(0), ..named }).unwrap()).unwrap();
}

#[test]
fn a_backup_of_a_log_that_has_lost_its_end_says_so_and_its_export_lists_the_shard() {
    let rig = Rig::start(1);
    let (shell, id) = (&rig.shell, seat(3));
    let log = format!("network/validators/{id}/data");
    let segments = || {
        let files = fs::read_dir(shell.path(&log)).unwrap().map(Result::unwrap);
        files.filter(|it| store::FileKind::of(&it.file_name().to_string_lossy()).is_some()).map(|it| it.path())
    };
    let earlier = Vec::from_iter(segments().map(|path| (fs::read(&path).unwrap(), path)));
    (1..=5).for_each(|amount| drop(run(&rig, &format!("pay --from w0 --to w1 --amount {amount}"), 0)));
    rig.wait_until_all_are_current(SHARD);
    assert_eq!(shell.json(&format!("backup network/validators/{id} sound"), 0)["lacks_end"], false);
    rig.kill(seats_of(SHARD));
    earlier.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());

    shell.says(&format!("backup network/validators/{id} cut"), 0, "has lost its end");
    shell.run(&format!("export last --backups cut --shortfalls-from {}", TREASURY.address()), 0);
    assert!(shell.read("last/debts.csv").contains("blocks-lost"));
}

#[test]
fn an_older_backup_does_not_vouch_for_a_log_that_a_later_one_shows_as_cut() {
    let rig = Rig::start(1);
    let (shell, id) = (&rig.shell, seat(3));
    run(&rig, "pay --from w0 --to w1 --amount 1", 0);
    rig.wait_until_all_are_current(SHARD);
    rig.kill([id]);
    shell.run(&format!("backup network/validators/{id} older"), 0);
    let files = fs::read_dir(rig.network.data(id)).unwrap().map(Result::unwrap);
    let segments = files.filter(|it| store::FileKind::of(&it.file_name().to_string_lossy()).is_some());
    let earlier = Vec::from_iter(segments.map(|it| (fs::read(it.path()).unwrap(), it.path())));
    rig.restart([id]);
    (2..=6).for_each(|amount| drop(run(&rig, &format!("pay --from w0 --to w1 --amount {amount}"), 0)));
    rig.wait_until_all_are_current(SHARD);
    rig.kill(seats_of(SHARD));
    earlier.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());

    shell.says(&format!("backup network/validators/{id} cut"), 0, "has lost its end");
    let line = format!("export last --backups older cut --shortfalls-from {}", TREASURY.address());
    assert_eq!(shell.json(&line, 0)["completeness"], "final");
    assert!(shell.read("last/debts.csv").contains("blocks-lost"));
}

#[test]
fn a_log_that_has_lost_its_end_lists_its_shard_though_an_archive_has_more_and_its_validator_has_started() {
    let rig = Rig::start(1);
    let (shell, id, archive) = (&rig.shell, seat(3), Service::start(&rig, "archive"));
    let files = fs::read_dir(rig.network.data(id)).unwrap().map(Result::unwrap);
    let segments = files.filter(|it| store::FileKind::of(&it.file_name().to_string_lossy()).is_some());
    let earlier = Vec::from_iter(segments.map(|it| (fs::read(it.path()).unwrap(), it.path())));
    (1..=3).for_each(|amount| drop(run(&rig, &format!("pay --from w0 --to w1 --amount {amount}"), 0)));
    await_archive(&rig, DATABASE, &[SHARD]);
    archive.stop();
    run(&rig, "pay --from w0 --to w1 --amount 9", 0);
    rig.wait_until_all_are_current(SHARD);
    rig.kill(seats_of(SHARD));
    earlier.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    let export = |name: &str| {
        shell
            .run(&format!("export {name} {ARCHIVE} --backups {name}-disk --shortfalls-from {}", TREASURY.address()), 0);
        assert!(shell.path(name).join("debts.csv").exists(), "`{name}` lists nothing");
        assert!(shell.read(&format!("{name}/debts.csv")).contains("blocks-lost"));
    };
    shell.says(&format!("backup network/validators/{id} cut-disk"), 0, "has lost its end");
    export("cut");

    rig.restart([id]);
    eventually("it has mended the marks of its end", || {
        drop(fs::remove_dir_all(shell.path("started-disk")));
        let made = shell.command(&format!("backup network/validators/{id} started-disk --json")).output().unwrap();
        serde_json::from_slice::<serde_json::Value>(&made.stdout).is_ok_and(|it| it["lacks_end"] == false)
    });
    export("started");
}

#[test]
fn a_validator_that_came_back_on_an_empty_disk_vouches_for_no_end() {
    let rig = Rig::start(1);
    let (shell, emptied) = (&rig.shell, [0, 1, 2, 3].map(seat));
    let paid = run(&rig, "pay --from w0 --to w1 --amount 9", 0);
    rig.wait_until_all_are_current(SHARD);
    rig.kill(emptied);
    emptied.iter().for_each(|&id| fs::remove_dir_all(rig.network.data(id)).unwrap());
    rig.restart(emptied);
    eventually("it has fetched the fare", || {
        drop(fs::remove_dir_all(shell.path("emptied")));
        let made = shell.command(&format!("backup network/validators/{} emptied --json", seat(0))).output().unwrap();
        serde_json::from_slice::<node::Backup>(&made.stdout)
            .is_ok_and(|it| Some(it.height.0) >= paid["height"].as_u64())
    });
    shell.run(&format!("export last --backups emptied --shortfalls-from {}", TREASURY.address()), 0);
    assert!(shell.read("last/debts.csv").contains("blocks-lost"));
}

#[test]
fn a_fare_is_counted_whose_validators_all_stopped_before_they_logged_its_certificate() {
    let rig = Rig::start(1);
    let (shell, archive) = (&rig.shell, Service::start(&rig, "archive"));
    await_archive(&rig, DATABASE, &[SHARD]);
    archive.stop();
    let paid = run(&rig, "pay --from w0 --to w1 --amount 9 --receipt last.json", 0);
    rig.wait_until_all_are_current(SHARD);
    rig.kill(seats_of(SHARD));
    for id in seats_of(SHARD) {
        shell.run(&format!("backup network/validators/{id} {id}"), 0);
        end_before_the_certificate(&shell.path(&id.to_string()), Height(paid["height"].as_u64().unwrap()));
    }
    let sources = format!("{ARCHIVE} --backups {}", Vec::from_iter(seats_of(SHARD).map(|id| id.to_string())).join(" "));

    let last = shell.json(&format!("export last {sources} --shortfalls-from {}", TREASURY.address()), 0);
    assert!(shell.read("last/balances.csv").contains(&format!("{},10009\n", fleet::Derived::Wallet(1).address())));
    assert_eq!(last["completeness"], "whole");
    shell.run("init --dir new --balances last", 0);
    shell.says(&format!("verify last.json --dir new --database {DATABASE}"), 0, "\ncarried over");
    assert_eq!(shell.json(&format!("export nightly {sources}"), 0)["completeness"], "base-only");
    assert!(shell.read("nightly/debts.csv").contains("blocks-lost"));
}

#[test]
fn a_backup_of_governance_shows_that_a_lost_shard_paid_after_its_archive_stopped() {
    let rig = Rig::start(1);
    let (shell, archive) = (&rig.shell, Service::start(&rig, "archive"));
    let export = |name: &str| {
        shell.run(&format!("backup network/validators/shard-gov-seat-0 backup-{name}"), 0);
        let line = format!("export {name} {ARCHIVE} --backups backup-{name} --shortfalls-from {}", TREASURY.address());
        shell.json(&line, 0)["completeness"] != "whole"
            && shell.read(&format!("{name}/debts.csv")).contains("blocks-lost")
    };
    await_archive(&rig, DATABASE, &[SHARD]);
    archive.stop();
    assert!(!export("before"));
    pay(&rig, 1);
    let mut tries = 0..;
    eventually("governance has the shard's mark", || export(&tries.next().unwrap().to_string()));
}
