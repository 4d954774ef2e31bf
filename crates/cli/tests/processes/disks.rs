//! R3: validators that come back without the disk that they left with.

use crate::books::Books;
use crate::rig::{DEADLINE, Rig, SHARD, eventually, seat, seats_of};
use client::{Question, Unknown};
use fleet::Tuning;
use protocol::wire::Refusal;
use protocol::{Epoch, Height};
use std::fs;
use std::path::Path;

pub fn copy_disk(from: &Path, to: &Path) {
    fs::create_dir(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), to.join(entry.file_name())).unwrap();
    }
}

pub fn keep_little_log(config: &mut Tuning) {
    config.validator.snapshot_every_bytes = 100_000;
    config.store.segment_bytes = 64 << 10;
    config.store.retain_bytes = 0;
}

/// Seat 2 comes back on an empty disk, and seat 5 on an old one. `while_down` is given the old disk's height.
fn empty_and_old_disk_at_once(rig: &mut Rig, while_down: impl FnOnce(&Rig, &mut Books, Height)) {
    let (emptied, rolled_back) = (seat(2), seat(5));
    let mut books = Books::open();
    books.pay(rig, &rig.fares(500));

    rig.kill([rolled_back]);
    let old_height = books.pay(rig, &rig.fares(1))[0].receipt().unwrap().settlement.position.height;
    let backup = rig.shell.path("backup");
    copy_disk(&rig.network.data(rolled_back), &backup);
    rig.restart([rolled_back]);
    let remembered = rig.fares(500);
    books.pay(rig, &remembered);
    wait_until_all_have_seen_all_sign(rig, &mut books, old_height);
    assert_eq!(rig.status(seat(0)).leadership.epoch, Epoch(0));

    rig.kill([emptied, rolled_back]);
    fs::remove_dir_all(rig.network.data(emptied)).unwrap();
    fs::remove_dir_all(rig.network.data(rolled_back)).unwrap();
    copy_disk(&backup, &rig.network.data(rolled_back));
    books.pay(rig, &rig.fares(500));
    while_down(rig, &mut books, old_height);

    let in_flight = rig.send(&rig.fares(2000), DEADLINE);
    rig.restart([emptied, rolled_back]);
    books.enter(&in_flight.finish());
    books.pay_until_all_seven_sign(rig);
    assert!(rig.status(seat(0)).leadership.epoch > Epoch(0), "they signed again without a rejoin");
    assert_eq!(seats_that_logged(rig, "signing nothing until a rejoin"), [2, 5]);

    // Now there is no quorum without both of them, and a new client has to follow the change of epoch.
    rig.kill([seat(0), seat(1)]);
    rig.replace_client();
    books.pay(rig, &remembered);
    books.pay(rig, &rig.fares(500));
    books.check(rig);
}

/// R4: an old disk is found out only by a signature that a peer can show. A receipt is not enough for that: its
/// certificate may be known to the leader alone, whose disk may be the other one lost.
fn wait_until_all_have_seen_all_sign(rig: &Rig, books: &mut Books, above: Height) {
    eventually("all are past the old disk", || seats_of(SHARD).all(|id| rig.status(id).final_height >= above));
    let before: Vec<_> = seats_of(SHARD).map(|id| (id, rig.status(id).fast_certificates)).collect();
    eventually("every validator has seen a new fast certificate", || {
        books.pay(rig, &rig.fares(1));
        before.iter().all(|&(id, count)| rig.status(id).fast_certificates > count)
    });
}

fn seats_that_logged(rig: &Rig, phrase: &str) -> Vec<usize> {
    (0..7).filter(|&index| fs::read_to_string(rig.network.log(seat(index))).unwrap().contains(phrase)).collect()
}

#[test]
fn empty_and_old_disks_rejoin_and_all_seven_sign_again() {
    empty_and_old_disk_at_once(&mut Rig::start(1), |_, _, _| ());
}

#[test]
fn empty_and_old_disks_rejoin_by_snapshot_when_the_log_is_pruned() {
    let mut rig = Rig::tuned(1, keep_little_log);
    empty_and_old_disk_at_once(&mut rig, |rig, books, old_height| {
        eventually("no peer has the blocks that the two lack", || {
            books.pay(rig, &rig.fares(500));
            let mut peers = seats_of(SHARD).filter(|&id| rig.validators.pid(id).is_some());
            peers.all(|id| rig.ask(id, Question::Blocks(old_height)) == Err(Unknown::Refused(Refusal::Gone)))
        });
    });
    let fetched = seats_that_logged(&rig, "installed the snapshot");
    assert!(fetched.contains(&2) && fetched.contains(&5), "only {fetched:?} fetched a snapshot");
}

#[test]
fn all_seven_restart_from_their_snapshots() {
    let mut rig = Rig::tuned(1, keep_little_log);
    let mut books = Books::open();
    let early = rig.fares(500);
    books.pay(&rig, &early);
    eventually("every log is pruned", || {
        books.pay(&rig, &rig.fares(500));
        seats_of(SHARD).all(|id| rig.ask(id, Question::Blocks(Height(1))) == Err(Unknown::Refused(Refusal::Gone)))
    });

    rig.kill(seats_of(SHARD));
    rig.replace_client();
    rig.restart(seats_of(SHARD));

    books.pay(&rig, &early);
    books.pay_until_all_seven_sign(&rig);
    books.check(&rig);
}

#[test]
fn a_disk_that_has_run_is_refused_under_another_genesis_of_the_same_keys() {
    let rig = Rig::start(1);
    rig.kill([seat(0)]);
    let (first, network) = (rig.shell.read("network/genesis.json"), protocol::NetworkId([7; 16]));
    let second = first.replace(&rig.network.genesis().network.to_string(), &network.to_string());
    rig.shell.write("network/genesis.json", &second);
    rig.restart([seat(0)]);
    eventually("it exits", || !rig.validators.exits().is_empty());
    assert_eq!(seats_that_logged(&rig, "put the first genesis back"), [0]);
    rig.shell.write("network/genesis.json", &first);
    rig.restart([seat(0)]);
    Books::open().pay_until_all_seven_sign(&rig);
}
