//! N3: no block of a real network goes until two separate archives hold it, unless its operators say so.

use crate::admin::{self, admin};
use crate::archives::{assert_archived, has_first_block, short_log};
use crate::history::{DATABASE, key, pay_until_first_block_is_gone, replace_database, wait_for_archive};
use crate::monitoring::Monitored;
use crate::rig::{DEADLINE, MERCHANTS, Rig, SHARD, WALLETS, eventually, seat, seats_of};
use crate::service::Service;
use crate::shell::Shell;
use client::{Payment, Question, Unknown};
use fleet::{Accounts, Derived};
use node::NodeConfig;
use protocol::archives::WAIVER;
use protocol::wire::Refusal;
use protocol::{Height, ShardId};
use rustix::process::Signal;
use serde_json::json;
use std::fs;

const NOT_APART: &str = "ridgeline_archive_not_apart";

/// A real network, whose genesis lists that many archives. `0.key` to `2.key` hold archives' keys.
pub fn start(archives: u64) -> Rig {
    start_shards(1, 0, archives)
}

fn start_shards(shards: usize, standbys: usize, archives: u64) -> Rig {
    let desk = Shell::new();
    let accounts = (0..WALLETS).map(Derived::Wallet).chain((0..MERCHANTS).map(Derived::Merchant));
    desk.write("balances.csv", &accounts.map(|it| format!("{},100000\n", it.address())).collect::<String>());
    let rig = admin::start_planned(shards, standbys, |plan| {
        plan.accounts = Accounts::Csv(desk.path("balances.csv"), None);
        plan.government.archives = (0..archives).map(|number| key(number).public()).collect();
        short_log(&mut plan.config);
    });
    (0..3).for_each(|number| node::key_file::write(&rig.shell.path(&format!("{number}.key")), &key(number)).unwrap());
    rig
}

fn archive(number: u64, database: &str) -> String {
    format!("archive --checkpoint-every 50000 --sign-after 0 --key {number}.key --database {database}")
}

fn logged(rig: &Rig, id: fleet::ValidatorId, phrase: &str) -> usize {
    fs::read_to_string(rig.network.log(id)).unwrap().matches(phrase).count()
}

/// By then a validator that waits for nobody has dropped its first block.
pub fn pay_for_several_snapshots(rig: &Rig) -> Vec<Payment> {
    let saved = || seats_of(SHARD).map(|id| logged(rig, id, "saved the snapshot"));
    let (before, mut payments) = (Vec::from_iter(saved()), Vec::new());
    eventually("each has saved several snapshots", || {
        payments.extend(rig.pay(&rig.further_fares(200)));
        saved().zip(&before).all(|(now, before)| now >= before + 4)
    });
    payments
}

#[track_caller]
fn assert_nothing_is_dropped(rig: &Rig) {
    assert!(seats_of(SHARD).all(|id| has_first_block(rig, id)), "a block has gone that two archives do not hold");
}

#[test]
fn a_network_without_archives_keeps_every_block_and_says_so_until_its_operators_give_history_up() {
    let rig = start(0);
    assert!(logged(&rig, seat(0), "ridgeline admin add-archive") > 0, "it says so at once");
    rig.shell.says("status --wait 100", 0, "fewer than two archives are listed");
    pay_for_several_snapshots(&rig);
    assert_nothing_is_dropped(&rig);

    // As for a disk that is too full to hear of a command.
    rig.kill([seat(6)]);
    let (folder, mut config) = (rig.network.folder(seat(6)), NodeConfig::load(&rig.network.folder(seat(6))).unwrap());
    config.validator.lose_history = true;
    config.save(&folder).unwrap();
    rig.restart([seat(6)]);
    eventually("that one drops its blocks", || {
        drop(rig.pay(&rig.further_fares(200)));
        !has_first_block(&rig, seat(6))
    });

    admin(&rig, "lose-history");
    pay_until_first_block_is_gone(&rig, &mut Vec::new());
    assert_eq!(rig.shell.json("status --wait 100", 0)["missing_archives"], 0);
    let settings = rig.shell.json("admin settings", 0);
    assert_eq!((&settings["archives"], &settings["lose_history"]), (&json!([]), &json!(true)));

    rig.shell.says("admin keep-history", 0, "Mind: fewer than two archives");
    assert_eq!(rig.shell.json("status --wait 100", 0)["missing_archives"], 2);
}

#[test]
fn a_lone_archive_that_loses_its_database_can_fetch_its_history_again() {
    let rig = start(1);
    let first = Service::start(&rig, &archive(0, DATABASE));
    let mut payments = pay_for_several_snapshots(&rig);
    wait_for_archive(&rig, DATABASE);
    payments.extend(pay_for_several_snapshots(&rig));
    assert_nothing_is_dropped(&rig);
    drop(first);
    replace_database(&rig, DATABASE, None);

    let _first = Service::start(&rig, &archive(0, DATABASE));
    assert_archived(&rig, DATABASE, &payments);

    admin(&rig, &format!("add-archive {}", key(1).public()));
    let _second = Service::start(&rig, &archive(1, "second.sqlite"));
    pay_until_first_block_is_gone(&rig, &mut payments);
    assert_archived(&rig, "second.sqlite", &payments);
}

pub fn status_says(rig: &Rig, phrase: &str) -> bool {
    String::from_utf8(rig.shell.command("status").output().unwrap().stdout).unwrap().contains(phrase)
}

#[test]
fn one_key_on_two_databases_is_noticed() {
    let rig = start(2);
    let mut first = Service::start(&rig, &archive(0, "first.sqlite"));
    let _second = Service::start(&rig, &archive(1, "second.sqlite"));
    let mut payments = Vec::new();
    pay_until_first_block_is_gone(&rig, &mut payments);

    // Its share has no shard in common with the first's.
    let mut twin = Service::start(&rig, &format!("{} --share 2/2", archive(0, "twin.sqlite")));
    eventually("status says so", || status_says(&rig, "is in use on two records"));
    eventually("the later one stops", || twin.child.try_wait().unwrap().is_some_and(|it| it.code() == Some(1)));
    pay_until_the_log_has_turned_over(&rig, &mut payments);
    assert!(first.child.try_wait().unwrap().is_none());
    assert_archived(&rig, "first.sqlite", &payments);
}

#[test]
fn an_archive_that_restarts_beside_a_second_database_with_its_key_is_still_the_first() {
    let rig = start(2);
    let first = Service::start(&rig, &archive(0, "first.sqlite"));
    let _second = Service::start(&rig, &archive(1, "second.sqlite"));
    pay_until_first_block_is_gone(&rig, &mut Vec::new());
    let mut twin = Service::start(&rig, &format!("{} --share 2/2", archive(0, "twin.sqlite")));
    eventually("status says so", || status_says(&rig, "is in use on two records"));

    drop(first);
    let mut first = Service::start(&rig, &archive(0, "first.sqlite"));
    let mut have_stopped = || [&mut first, &mut twin].map(|it| it.child.try_wait().unwrap().is_some());
    eventually("one stops", || have_stopped().contains(&true));
    assert_eq!(have_stopped(), [false, true]);
}

#[test]
fn archives_beside_the_validators_go_on_signing_when_one_validators_folder_is_deleted() {
    let (rig, mut payments) = (start(2), Vec::new());
    let _archives =
        [(0, "first.sqlite"), (1, "second.sqlite")].map(|(key, at)| Service::start(&rig, &archive(key, at)));
    pay_until_first_block_is_gone(&rig, &mut payments);
    let first = rig.network.validators()[0];
    rig.kill([first]);
    fs::remove_dir_all(rig.network.folder(first)).unwrap();
    let since = std::time::Instant::now();
    // They compare their places every second.
    while since.elapsed().as_secs() < 8 {
        assert!(!status_says(&rig, "share a machine"));
    }
    pay_until_the_log_has_turned_over(&rig, &mut payments);
}

#[test]
fn an_archive_that_is_not_listed_yet_does_not_count_as_lying_apart() {
    let (rig, front) = (start(1), Monitored::anywhere());
    let _unlisted = Service::start(&rig, &format!("{} --monitor {}", archive(1, "second.sqlite"), front.0));
    (0..5).for_each(|_| crate::recovery::await_archive(&rig, "second.sqlite", &[SHARD]));
    assert_eq!(front.figure(NOT_APART), 1.0);
}

#[test]
fn an_archive_signs_again_after_a_restart_though_the_other_is_down() {
    let (rig, front) = (start(2), Monitored::anywhere());
    let other = Service::start(&rig, &archive(0, "first.sqlite"));
    let line = format!("{} --monitor {}", archive(1, "second.sqlite"), front.0);
    let ours = Service::start(&rig, &line);
    pay_until_first_block_is_gone(&rig, &mut Vec::new());
    other.stop();
    std::thread::sleep(protocol::wire::ArchiveReport::LIFETIME);
    drop(ours);
    let _ours = Service::start(&rig, &line);
    front.says("/health", 200, "healthy");
    eventually("it signs again", || front.figure(NOT_APART) == 0.0);
}

fn start_together(rig: &Rig, databases: [&str; 2]) -> ([Service; 2], Vec<Payment>) {
    let archives = [0, 1].map(|number| Service::start(rig, &archive(number, databases[number as usize])));
    let mut payments = pay_for_several_snapshots(rig);
    databases.iter().for_each(|database| wait_for_archive(rig, database));
    payments.extend(pay_for_several_snapshots(rig));
    assert_nothing_is_dropped(rig);
    eventually("status says so", || status_says(rig, "share a machine, a bucket or a disk"));
    (archives, payments)
}

#[test]
fn two_databases_on_one_disk_release_no_block_until_one_has_moved() {
    let (rig, disk) = (start(2), tempfile::tempdir_in("/dev/shm").unwrap());
    let [one, two] = ["one", "two"].map(|name| disk.path().join(name).display().to_string());
    let ([_first, second], mut payments) = start_together(&rig, [&one, &two]);

    second.stop();
    replace_database(&rig, "moved.sqlite", Some(&two));
    let _second = Service::start(&rig, &archive(1, "moved.sqlite"));
    eventually("status is content", || !status_says(&rig, "HISTORY"));
    pay_until_first_block_is_gone(&rig, &mut payments);
    assert_archived(&rig, "moved.sqlite", &payments);
}

#[test]
fn two_records_on_one_disk_release_no_block_until_the_operators_accept_that() {
    let (rig, disk) = (start(2), tempfile::tempdir_in("/dev/shm").unwrap());
    let [one, two] = ["one", "two"].map(|name| disk.path().join(name).display().to_string());
    let (_archives, mut payments) = start_together(&rig, [&one, &two]);
    admin(&rig, "lose-history");
    pay_until_first_block_is_gone(&rig, &mut payments);
}

fn final_height(rig: &Rig) -> Height {
    seats_of(SHARD).map(|id| rig.status(id).final_height).max().unwrap()
}

/// Until no validator keeps the block that is the newest now.
fn pay_until_the_log_has_turned_over(rig: &Rig, payments: &mut Vec<Payment>) {
    let newest = final_height(rig);
    eventually("the newest block is gone", || {
        payments.extend(rig.pay(&rig.further_fares(200)));
        seats_of(SHARD).all(|id| matches!(rig.ask(id, Question::Blocks(newest)), Err(Unknown::Refused(Refusal::Gone))))
    });
}

#[test]
fn one_of_three_archives_that_stops_holds_no_block_and_catches_up_from_a_copy() {
    let rig = start(3);
    let run = |number: u64| Service::start(&rig, &archive(number, &format!("{number}.sqlite")));
    let [first, second, third] = [0, 1, 2].map(run);
    let mut payments = rig.pay(&rig.fares(200));
    wait_for_archive(&rig, "2.sqlite");
    third.stop();
    (0..3).for_each(|_| pay_until_the_log_has_turned_over(&rig, &mut payments));

    // As the runbook says.
    wait_for_archive(&rig, "1.sqlite");
    second.stop();
    let unsigned = final_height(&rig).next();
    replace_database(&rig, "2.sqlite", Some("1.sqlite"));
    payments.extend(pay_for_several_snapshots(&rig));
    eventually("one archive alone releases nothing", || {
        seats_of(SHARD).all(|id| rig.ask(id, Question::Blocks(unsigned)).is_ok())
    });
    let _third = run(2);
    wait_for_archive(&rig, "2.sqlite");
    pay_until_the_log_has_turned_over(&rig, &mut payments);
    assert!(payments.iter().all(|payment| payment.word() == "paid"));
    assert_archived(&rig, "2.sqlite", &payments);
    drop(first);
}

#[test]
fn an_archive_that_crashes_goes_on_although_two_others_have_released_the_blocks_after_its_checkpoint() {
    let rig = start(3);
    let others = [0, 1].map(|number| Service::start(&rig, &archive(number, &format!("{number}.sqlite"))));
    let seldom = "archive --key 2.key --database 2.sqlite --checkpoint-every 1000000000";
    let (third, mut payments) = (Service::start(&rig, seldom), Vec::new());
    eventually("the first block is gone", || {
        wait_for_archive(&rig, "2.sqlite");
        others.iter().for_each(|other| other.signal(Signal::STOP));
        payments.extend(rig.pay(&rig.further_fares(400)));
        wait_for_archive(&rig, "2.sqlite");
        others.iter().for_each(|other| other.signal(Signal::CONT));
        seats_of(SHARD).all(|id| !has_first_block(&rig, id))
    });
    drop(third);

    let _third = Service::start(&rig, seldom);
    wait_for_archive(&rig, "2.sqlite");
    payments.extend(rig.pay(&rig.further_fares(10)));
    assert_archived(&rig, "2.sqlite", &payments);
}

/// It follows docs/runbooks.md, "An archive has lost its record".
#[test]
fn an_archive_that_has_lost_its_disk_is_restored_from_the_finished_files_of_one_that_runs() {
    let (rig, mut payments) = (start(2), Vec::new());
    let [first, _second] = [(0, DATABASE), (1, "second")].map(|(key, at)| Service::start(&rig, &archive(key, at)));
    pay_until_first_block_is_gone(&rig, &mut payments);
    drop(first);
    replace_database(&rig, DATABASE, None);
    payments.extend(pay_for_several_snapshots(&rig));

    fs::create_dir(rig.shell.path("network/archive.record")).unwrap();
    let mut copy = std::process::Command::new("cp");
    copy.args(["-r", "second.record/segments", "second.record/snapshots", "network/archive.record"]);
    assert!(copy.current_dir(rig.shell.path("")).status().unwrap().success());
    let _first = Service::start(&rig, &archive(0, DATABASE));
    pay_until_the_log_has_turned_over(&rig, &mut payments);
    assert_archived(&rig, DATABASE, &payments);
}

#[test]
fn the_last_two_archives_are_not_removed_without_a_word() {
    let rig = start(3);
    let remove = |number| format!("remove-archive {}", key(number).public());
    admin(&rig, &remove(2));
    rig.shell.says(&format!("admin {}", remove(1)), 8, "ridgeline admin lose-history");
    assert_eq!(rig.shell.json("admin settings", 0)["archives"], json!([key(0).public(), key(1).public()]));

    let said = rig.shell.run("admin lose-history", 0).concat();
    assert!(said.contains("may be lost for good") && said.contains("`ridgeline admin remove-archive`"), "{said}");
    rig.shell.says("admin lose-history", 8, "said so already");
    rig.shell.says(&format!("admin {}", remove(1)), 0, "the only copy");
    rig.shell.says(&format!("admin {}", remove(0)), 0, "this is the last archive");
}

/// `alias` is another name of `database`, and `copy` makes a copy of it, and names that.
fn one_key_signs_for_a_database(rig: &Rig, database: &str, alias: &str, copy: impl FnOnce() -> String) {
    let first = Service::start(rig, &archive(0, database));
    let mut payments = pay_for_several_snapshots(rig);
    wait_for_archive(rig, database);
    rig.shell.says(&archive(1, alias), 1, "a database of its own");
    first.stop();
    rig.shell.says(&archive(1, alias), 1, "a database of its own");
    assert_nothing_is_dropped(rig);

    let _second = Service::start(rig, &archive(1, &copy()));
    admin(rig, &format!("add-archive {}", key(2).public()));
    admin(rig, &format!("remove-archive {}", key(0).public()));
    let mut with_new_key = Service::start(rig, &archive(2, database));
    pay_until_first_block_is_gone(rig, &mut payments);
    assert!(with_new_key.child.try_wait().unwrap().is_none());
    rig.shell.says(&archive(0, database), 1, "a database of its own");
}

#[test]
fn two_keys_cannot_share_a_file_but_a_copy_is_separate_and_a_key_can_be_changed() {
    let rig = start(2);
    std::os::unix::fs::symlink(rig.shell.path(DATABASE), rig.shell.path("alias.sqlite")).unwrap();
    one_key_signs_for_a_database(&rig, DATABASE, "alias.sqlite", || {
        replace_database(&rig, "copy.sqlite", Some(DATABASE));
        "copy.sqlite".into()
    });
}

#[test]
fn init_lists_two_archives_for_a_real_network_unless_it_is_told_to_lose_history() {
    let shell = Shell::new();
    shell.write("balances.csv", &format!("{},1000\n", protocol::Address(key(9).public())));
    let real = "--balances balances.csv";
    // The keys that are listed, whether the waiver is among them, those that `up` runs, and whether one is the operator's.
    for (dir, options, expected) in [
        ("real", real.to_owned(), (2, false, 2, false)),
        ("own", format!("{real} --archive"), (2, false, 1, true)),
        ("lossy", format!("{real} --lose-history"), (1, true, 0, false)),
        ("demo", "--wallets 10".into(), (0, false, 0, false)),
        ("demo-with-one", "--wallets 10 --archive".into(), (1, false, 0, true)),
    ] {
        shell.json(&format!("init {options} --dir {dir} --ignore-size"), 0);
        let network = fleet::Network::open(shell.path(dir)).unwrap();
        let (listed, run) = (&network.genesis().directory.archives, network.archives().unwrap());
        let has_own = network.dir().join("archive.key").exists();
        assert_eq!((listed.len(), listed.contains(&WAIVER), run.len(), has_own), expected, "{options}");
        assert!(run.iter().all(|it| listed.contains(&node::key_file::read(&it.key_file).unwrap().public())));
    }
}

#[test]
fn a_shard_keeps_its_history_for_archives_that_are_listed_and_get_their_access_key_after_its_retirement() {
    let (rig, shard) = (start_shards(2, 0, 0), ShardId(1));
    let state = || rig.block_on(rig.client.governance(DEADLINE)).unwrap().state;
    let payments = rig.pay(&rig.fares(50));
    rig.shell.says("admin drain 1 --no-wait --timeout 100", 0, "keep their folders");
    eventually("its buckets have settled", || state().is_unneeded(shard));
    assert_eq!(state().role_in_words(shard).unwrap(), "draining");
    rig.kill(seats_of(shard));
    eventually("it is marked stalled", || state().directory().is_stalled(shard));
    rig.shell.says("admin retire 1 --timeout 100", 8, "add-archive");

    rig.restart(seats_of(shard));
    admin(&rig, "retire 1");
    fs::remove_file(rig.shell.path("network/archives-access.key")).unwrap();
    let granted = rig.shell.json("keygen network/archives-access.key", 0)["key"].as_str().unwrap().to_owned();
    admin(&rig, &format!("grant-access {granted} --roles read,follow"));

    // They hear of a role that is taken away too, but nobody can show that.
    let take = format!("admin set-roles {} read", rig.network.access_key().unwrap().public());
    rig.shell.says(&take, 6, "retired and waiting for the archives: 1/0");
    let lacks = Err(Unknown::Refused(Refusal::Lacks(protocol::AccessRole::Follow)));
    eventually("all refuse it", || seats_of(shard).all(|id| rig.ask(id, Question::Blocks(Height(1))) == lacks));

    (0..2).for_each(|number| drop(admin(&rig, &format!("add-archive {}", key(number).public()))));
    let _archives = [archive(0, DATABASE), archive(1, "second.sqlite")].map(|line| Service::start(&rig, &line));
    eventually("its validators have left", || seats_of(shard).all(|id| !rig.network.can_run(id)));
    assert_archived(&rig, DATABASE, &payments);
    rig.shell.says("admin watch --access --timeout 100", 0, "Every validator");
}

#[test]
fn the_runbooks_command_for_a_gap_runs_under_the_key_of_its_own_archive() {
    let runbooks = include_str!("../../../../docs/runbooks.md");
    let step =
        runbooks.split('`').find_map(|it| it.strip_prefix("ridgeline archive --accept-gaps --database")).unwrap();
    let rig = start(2);
    fs::copy(rig.shell.path("0.key"), rig.shell.path("network/archive.key")).unwrap();
    let step = step.replace("DATABASE", "second.sqlite").replace("FILE", "1.key");
    let second = format!("archive --checkpoint-every 50000 --sign-after 0 --accept-gaps --database{step}");
    let _archives = [archive(0, DATABASE), second].map(|line| Service::start(&rig, &line));
    // That takes both keys' signatures.
    pay_until_first_block_is_gone(&rig, &mut Vec::new());
}

#[test]
fn a_dead_seat_is_replaced_after_history_was_given_up_and_is_kept_again() {
    let rig = start_shards(1, 1, 1);
    let _archive = Service::start(&rig, &archive(0, DATABASE));
    admin(&rig, "lose-history");
    pay_until_first_block_is_gone(&rig, &mut Vec::new());
    admin(&rig, "keep-history");
    admin(&rig, "set-policy dead_after_ms=10000");
    admin(&rig, "resume");
    rig.kill([seat(6)]);
    eventually("it is replaced", || {
        let state = rig.block_on(rig.client.governance(DEADLINE)).unwrap().state;
        !state.directory().committee(SHARD).unwrap().keys().contains(&rig.network.member(seat(6)).key)
    });
}

#[test]
fn lose_history_lets_a_network_do_without_an_archive_that_has_never_run_but_not_one_that_is_down() {
    let rig = start(2);
    admin(&rig, "lose-history");
    let (first, mut payments) = (Service::start(&rig, &archive(0, DATABASE)), Vec::new());
    pay_until_first_block_is_gone(&rig, &mut payments);
    first.stop();
    replace_database(&rig, "second.sqlite", Some(DATABASE));

    // So the log turns over only once the second has signed.
    admin(&rig, "keep-history");
    let [_first, second] = [archive(0, DATABASE), archive(1, "second.sqlite")].map(|it| Service::start(&rig, &it));
    pay_until_the_log_has_turned_over(&rig, &mut payments);
    second.stop();
    let unsigned = final_height(&rig).next();
    admin(&rig, "lose-history");
    pay_for_several_snapshots(&rig);
    wait_for_archive(&rig, DATABASE);
    pay_for_several_snapshots(&rig);
    eventually("all keep it", || seats_of(SHARD).all(|id| rig.ask(id, Question::Blocks(unsigned)).is_ok()));
}

#[test]
fn a_retired_shard_keeps_its_last_blocks_for_a_third_archive_that_is_down() {
    let (rig, shard) = (start_shards(2, 0, 3), ShardId(1));
    let run = |number: u64| Service::start(&rig, &archive(number, &format!("{number}.sqlite")));
    let [_first, _second, third] = [0, 1, 2].map(run);
    wait_for_archive(&rig, "2.sqlite");
    third.stop();
    let payments = rig.pay(&rig.fares(20));
    admin(&rig, "retire 1");
    ["0.sqlite", "1.sqlite"].into_iter().for_each(|it| wait_for_archive(&rig, it));
    let _third = run(2);
    assert_archived(&rig, "2.sqlite", &payments);
    wait_for_archive(&rig, "2.sqlite");
    eventually("its validators have left", || seats_of(shard).all(|id| !rig.network.can_run(id)));
}
