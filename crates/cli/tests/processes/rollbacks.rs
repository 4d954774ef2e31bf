//! R7: a shard's volumes are put back from a snapshot of one instant, and its machines reboot.

use crate::books::Books;
use crate::disks::copy_disk;
use crate::reboots::cut_power;
use crate::rig::{DEADLINE, MERCHANTS, Rig, SHARD, WALLETS, eventually, seats_of};
use crate::service::Service;
use client::Payment;
use fleet::{Derived, ValidatorId};
use protocol::{QUORUM, SEATS, SecretKey, ShardId, SignedTransfer};
use std::fs;
use std::time::Duration;

fn snapshot(rig: &Rig, ids: &[ValidatorId]) {
    ids.iter().for_each(|&id| rig.validators.pause(id).unwrap());
    ids.iter().for_each(|&id| copy_disk(&rig.network.data(id), &rig.network.data(id).with_file_name("other")));
    ids.iter().for_each(|&id| rig.validators.resume(id).unwrap());
}

/// Of stopped validators. A second call undoes the first.
fn swap_disks(rig: &Rig, ids: &[ValidatorId]) {
    for data in ids.iter().map(|&id| rig.network.data(id)) {
        let [other, aside] = ["other", "aside"].map(|name| data.with_file_name(name));
        [(&data, &aside), (&other, &data), (&aside, &other)]
            .iter()
            .for_each(|(from, to)| fs::rename(from, to).unwrap());
    }
}

/// Two fares that each take all the money of one wallet of [`SHARD`].
fn rival_fares(rig: &Rig, to: ShardId) -> [[SignedTransfer; 1]; 2] {
    let payer = (0..WALLETS).map(Derived::Wallet).find(|&it| rig.shard_of(it) == SHARD).unwrap();
    let mut payees = (0..MERCHANTS).map(Derived::Merchant).filter(|&it| rig.shard_of(it) == to);
    [(); 2].map(|()| [rig.fare(payer, payees.next().unwrap(), payer.opening_balance().0)])
}

fn assert_rolled_back(rig: &Rig, second: &[SignedTransfer], witness: &str) {
    // Five leave the first view. One that hears its peers only after that has a later fence, and never ends its muster.
    eventually("five know", || seats_of(SHARD).filter(|&id| rig.status(id).floor.is_rolled_back).count() >= QUORUM);
    // For longer than silent outsiders are waited for.
    let early = rig.send(second, Duration::from_secs(12)).finish();
    assert!(early[0].receipt().is_none(), "the wallet's money is spent twice");
    rig.shell.says("status", 7, "ROLLED BACK");
    rig.shell.says("status --shard 0", 7, &format!("were seen by {witness}"));
    assert_eq!(rig.shell.json("status --shard 0", 7)["shards"][0]["health"], "rolled-back");
}

fn assert_declined(rig: &Rig, books: &mut Books, second: &[SignedTransfer]) {
    let late = rig.send(second, DEADLINE).finish();
    assert!(matches!(late[0], Payment::Declined(_)), "{late:?}");
    books.enter(&late);
    books.check(rig);
}

/// The seats whose disks are not put back have missed the fare.
fn restore(count: usize) {
    let (mut rig, mut books) = (Rig::start(2), Books::open());
    let (seats, [first, second]) = (Vec::from_iter(seats_of(SHARD)), rival_fares(&rig, ShardId(1)));
    let (old, unaware) = seats.split_at(count);
    rig.kill(unaware.to_vec());
    snapshot(&rig, old);
    books.pay(&rig, &first);
    books.check_balances(&rig);

    cut_power(&rig, seats.clone());
    swap_disks(&rig, old);
    rig.replace_client();
    rig.restart(seats.clone());
    assert_rolled_back(&rig, &second, "shard 1");

    // No reboot, and no word of an operator.
    rig.kill(old.to_vec());
    swap_disks(&rig, old);
    rig.restart(old.to_vec());
    assert_declined(&rig, &mut books, &second);
}

#[test]
fn seven_restored_disks_spend_nothing_twice() {
    restore(SEATS);
}

#[test]
fn five_restored_disks_spend_nothing_twice() {
    restore(5);
}

#[test]
fn nor_does_a_whole_network_that_is_restored_beside_its_archive() {
    let key = SecretKey::derived("archive", 0);
    let mut rig = Rig::tuned(1, |tuning| tuning.validator.archives = vec![key.public()]);
    node::key_file::write(&rig.shell.path("network/archive.key"), &key).unwrap();
    let archive = Service::start(&rig, "archive");
    let (all, mut books) = (Vec::from_iter(seats_of(SHARD).chain(seats_of(ShardId::GOVERNANCE))), Books::open());
    let [first, second] = rival_fares(&rig, SHARD);
    snapshot(&rig, &all);
    books.pay(&rig, &first);
    rig.shell.json(&format!("lookup {} --timeout 100", first[0].transfer.id()), 0);

    archive.stop();
    cut_power(&rig, all.clone());
    swap_disks(&rig, &all);
    rig.replace_client();
    let _archive = Service::start(&rig, "archive");
    rig.restart(all.clone());
    assert_rolled_back(&rig, &second, "the archive");

    // Governance has gone on, since nobody had seen more of it.
    let seats = Vec::from_iter(seats_of(SHARD));
    cut_power(&rig, seats.clone());
    swap_disks(&rig, &seats);
    rig.restart(seats);
    assert_declined(&rig, &mut books, &second);
}

#[test]
fn a_network_comes_back_whole_from_a_power_cut_under_load_with_its_archive_off() {
    for shards in [1, 2] {
        let rig =
            Rig::tuned(shards, |tuning| tuning.validator.archives = vec![SecretKey::derived("archive", 0).public()]);
        let (all, mut books) = (Vec::from_iter(rig.network.validators()), Books::open());
        let mut flying = rig.send(&rig.fares(2000), DEADLINE);
        flying.wait_for(500);
        cut_power(&rig, all.clone());
        rig.restart(all.clone());
        books.enter(&flying.finish());
        books.check(&rig);
        assert!(all.iter().all(|&id| !fs::read_to_string(rig.network.log(id)).unwrap().contains("ROLLED BACK")));
    }
}
