//! R5, R6, R8: power cuts, old and empty disks, and the operators' words.

use crate::admin::{admin, start_planned};
use crate::books::Books;
use crate::disks::copy_disk;
use crate::rig::{DEADLINE, Rig, SHARD, eventually, overlook_standstills, seat, seats_of};
use client::Payment;
use fleet::{Derived, ValidatorId};
use protocol::wire::ValidatorState;
use protocol::{Seat, ShardId};
use std::fs;
use std::time::{Duration, Instant};

pub fn cut_power(rig: &Rig, ids: impl IntoIterator<Item = ValidatorId>) {
    let ids = Vec::from_iter(ids);
    rig.kill(ids.iter().copied().filter(|&id| rig.validators.pid(id).is_some()));
    ids.iter().for_each(|&id| fs::remove_file(node::bookmark_path(rig.network.member(id).key)).unwrap());
}

fn word(rig: &Rig, word: &str, id: ValidatorId) -> String {
    format!("{word} {}", rig.network.data(id).parent().unwrap().display())
}

#[test]
fn a_shard_resumes_from_a_power_cut_by_itself_with_seven_and_on_its_operators_word_with_six() {
    let (rig, mut books) = (Rig::start(1), Books::open());
    books.pay(&rig, &rig.fares(100));
    cut_power(&rig, seats_of(SHARD));
    rig.restart(seats_of(SHARD));
    books.pay_until_all_seven_sign(&rig);

    cut_power(&rig, seats_of(SHARD));
    rig.restart((0..6).map(seat));
    eventually("they wait for the seventh", || (0..6).all(|it| rig.status(seat(it)).waits_for == [Seat::new(6)]));
    rig.shell.says("status", 7, "a muster waits for seat 6");
    rig.shell.says(&word(&rig, "trust-disk", seat(0)), 1, "stop it first");
    rig.kill((0..5).map(seat));
    rig.shell.says(&word(&rig, "muster", seat(0)), 1, "not known to be lost");
    (0..5).for_each(|it| drop(rig.shell.json(&word(&rig, "trust-disk", seat(it)), 0)));
    rig.restart((0..5).map(seat));
    books.pay(&rig, &rig.fares(100));

    // The word has acted once.
    cut_power(&rig, (0..6).map(seat));
    rig.restart([seat(0)]);
    assert_eq!(rig.status(seat(0)).standing, ValidatorState::InDoubt);
    rig.restart((1..7).map(seat));
    books.pay_until_all_seven_sign(&rig);
    books.check(&rig);
}

#[test]
fn standbys_that_have_rebooted_found_a_shard_though_one_is_dead() {
    let rig = start_planned(1, 7, |plan| {
        overlook_standstills(plan);
        // The dead one must still count as spare.
        plan.government.policy.report_life_ms = u32::MAX;
    });
    let standbys = || (0..7).map(ValidatorId::Standby);
    let reports = || {
        let state = rig.block_on(rig.client.governance(DEADLINE)).unwrap().state;
        Vec::from_iter(standbys().map(|id| state.report(&rig.network.member(id).key).cloned()))
    };
    cut_power(&rig, standbys());
    let rebooted = crate::rig::now();
    rig.restart(standbys());
    eventually("no standby is in doubt", || {
        reports().iter().all(|it| it.as_ref().is_some_and(|it| it.time > rebooted && it.rejoin.is_none()))
    });
    rig.kill([ValidatorId::Standby(6)]);
    admin(&rig, "add-shard");
}

#[test]
fn three_empty_disks_in_a_shard_and_in_governance_come_back_on_their_operators_word() {
    let (rig, mut books) = (Rig::start(1), Books::open());
    books.pay(&rig, &rig.fares(100));
    let lost = Vec::from_iter([SHARD, ShardId::GOVERNANCE].into_iter().flat_map(|shard| seats_of(shard).take(3)));
    rig.kill(lost.clone());
    lost.iter().for_each(|&id| fs::remove_dir_all(rig.network.data(id)).unwrap());
    rig.restart(lost.clone());
    lost.iter().for_each(|&id| assert_eq!(rig.status(id).standing, ValidatorState::Recovering));
    rig.shell.says("status", 7, "3 disks are lost");

    rig.kill(lost.clone());
    for &id in &lost {
        rig.shell.says(&word(&rig, "trust-disk", id), 1, "known to be lost");
        rig.shell.json(&word(&rig, "muster", id), 0);
    }
    rig.restart(lost);
    rig.wait_ready();
    rig.wait_until_all_are_current(ShardId::GOVERNANCE);
    books.pay_until_all_seven_sign(&rig);
    books.check(&rig);
}

/// Nobody lies. Seats 5 and 6 are down while a wallet pays most of what it has. Seats 2, 3 and 4 then come back on copies
/// from before that, while seats 0 and 1 are paused.
fn spend_twice(reboots: bool) {
    let mut rig = Rig::start(1);
    let (old, copy) = ([2, 3, 4].map(seat), |rig: &Rig, id| rig.network.data(id).with_file_name("copy"));
    rig.kill((2..7).map(seat));
    old.iter().for_each(|&id| copy_disk(&rig.network.data(id), &copy(&rig, id)));
    rig.restart(old);
    let [first, second] = [6000, 7000].map(|amount| [rig.fare(Derived::Wallet(0), Derived::Merchant(0), amount)]);
    assert!(matches!(rig.pay(&first)[0], Payment::Paid(_)));

    [0, 1].into_iter().for_each(|it| rig.validators.pause(seat(it)).unwrap());
    if reboots {
        cut_power(&rig, (2..7).map(seat))
    } else {
        rig.kill(old)
    }
    for id in old {
        fs::remove_dir_all(rig.network.data(id)).unwrap();
        fs::rename(copy(&rig, id), rig.network.data(id)).unwrap();
    }
    rig.replace_client();
    rig.restart((2..7).map(seat));
    let early = rig.send(&second, Duration::from_secs(5)).finish();
    assert!(early[0].receipt().is_none(), "the five that know nothing of the first fare have settled the second");

    [0, 1].into_iter().for_each(|it| rig.validators.resume(seat(it)).unwrap());
    // A disk that the bookmark or a peer exposes needs the word. One that is only in doubt does not.
    eventually("all take part", || {
        for id in old.into_iter().filter(|&id| rig.status(id).standing == ValidatorState::Recovering) {
            if rig.status(id).waits_for.is_empty() {
                rig.kill([id]);
                rig.shell.command(&word(&rig, "muster", id)).output().unwrap();
                rig.restart([id]);
            }
        }
        seats_of(SHARD).all(|id| rig.status(id).standing == ValidatorState::Active) || {
            std::thread::sleep(Duration::from_secs(2));
            false
        }
    });
    let late = rig.send(&second, DEADLINE).finish();
    assert!(late[0].receipt().is_some() && !matches!(late[0], Payment::Paid(_)), "{late:?}");
}

#[test]
fn three_old_folders_do_not_spend_the_same_money_twice() {
    spend_twice(false);
}

#[test]
fn three_old_folders_after_a_reboot_do_not_spend_the_same_money_twice() {
    spend_twice(true);
}

/// R8. The operator's folder has heard neither of the new seat nor of the new shard.
#[test]
fn one_command_resumes_a_network_that_has_lost_machines_in_a_power_cut_and_serves_no_later_one() {
    let (rig, mut books) = (start_planned(1, 8, overlook_standstills), Books::open());
    rig.shell.says("admin short-muster", 8, "no validator that answers is waiting");
    admin(&rig, "replace 0/6 --with standby-7");
    admin(&rig, "add-shard");
    books.pay(&rig, &rig.fares(100));
    eventually("the old key is erased", || !rig.network.can_run(seat(6)));
    let committees = [
        Vec::from_iter(seats_of(ShardId::GOVERNANCE)),
        (0..6).map(seat).chain([ValidatorId::Standby(7)]).collect(),
        (0..7).map(ValidatorId::Standby).collect(),
    ];
    let back = Vec::from_iter(committees.iter().flat_map(|ids| &ids[2..]).copied());
    cut_power(&rig, committees.concat());
    fs::remove_dir_all(rig.network.client_folder()).unwrap();
    rig.restart(back.clone());
    let await_advice = || {
        eventually("`status` names the command for every shard", || {
            let shown = rig.shell.command("status").output().unwrap().stdout;
            String::from_utf8_lossy(&shown).matches("`ridgeline admin short-muster`").count() == committees.len()
        })
    };
    await_advice();
    fs::remove_dir_all(rig.network.client_folder()).unwrap();
    let pids = || Vec::from_iter(back.iter().map(|&id| rig.validators.pid(id)));
    let (before, began) = (pids(), Instant::now());
    rig.shell.says("admin short-muster", 0, "15 validators took it");
    books.pay(&rig, &rig.fares(100));
    println!("paying again after {:?}", began.elapsed());
    assert!(began.elapsed() < Duration::from_secs(30) && pids() == before);

    // With the keys on separate machines.
    cut_power(&rig, back.clone());
    rig.restart(back.clone());
    await_advice();
    rig.shell.says("admin short-muster --draft muster.json", 0, "nobody yet");
    rig.shell.says("admin submit muster.json --dry-run", 8, "too few operators");
    rig.shell.says(
        "admin sign muster.json --key network/operators/operator-0.key",
        0,
        "15 validators that are waiting",
    );
    rig.shell.says("admin submit muster.json", 8, "too few operators");
    rig.shell.says("admin sign muster.json --key network/operators/operator-1.key", 0, "put back from copies");
    rig.shell.run("admin submit muster.json --dry-run", 0);
    rig.shell.says("admin submit muster.json", 0, "has a quorum again");
    books.pay(&rig, &rig.fares(100));
    books.check(&rig);

    cut_power(&rig, back.clone());
    rig.restart(back.clone());
    rig.status(seat(2));
    rig.shell.says("admin submit muster.json", 8, "made for an earlier wait");
}
