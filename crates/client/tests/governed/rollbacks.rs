//! R7: a shard whose disks were put back signs nothing, once anybody outside it has seen more. One whose disks are the
//! newest always goes on.

use crate::gate::{MERCHANTS, RIDERS, address};
use crate::network::{A, B, Disk, GATE, GOV, Network, Setting, millis, secs};
use protocol::wire::{ConsensusMessage, FloorMessage, Outsider, PeerMessage, Request, ValidatorState, Witnessed};
use protocol::{Action, Height, PublicKey, SecretKey, ShardId, StreamCounts};
use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;
use validator::Input;

/// Of whole folders.
type Copies = Vec<(PublicKey, Disk, validator::Acquaintances)>;

pub fn start(shards: usize) -> Network {
    let mut network = Network::start(Setting::paused(shards, 4));
    (network.is_quiet, network.gate.reads_after_paying) = (true, false);
    network.wait(secs(3));
    network
}

pub fn keys(network: &Network, shard: ShardId) -> [PublicKey; 7] {
    network.genesis.directory.committee(shard).unwrap().keys()
}

pub fn seated(network: &Network) -> Vec<PublicKey> {
    network.genesis.directory.shards().flat_map(|shard| keys(network, shard)).collect()
}

pub fn copy(network: &Network, keys: &[PublicKey]) -> Copies {
    keys.iter()
        .map(|key| (*key, network.machines[key].disk.clone(), network.machines[key].acquaintances.clone()))
        .collect()
}

pub fn reboot(network: &mut Network, keys: &[PublicKey]) {
    network.crash(keys.to_vec(), true);
    network.boot(keys.to_vec());
}

/// With a reboot. Returns what they had.
pub fn put_back(network: &mut Network, copies: Copies) -> Copies {
    let keys = Vec::from_iter(copies.iter().map(|copy| copy.0));
    let newest = copy(network, &keys);
    network.crash(keys.clone(), true);
    for (key, disk, acquaintances) in copies {
        (network.machine(key).disk, network.machine(key).acquaintances) = (disk, acquaintances);
    }
    network.boot(keys);
    newest
}

/// Returns the moment that the credit is final.
pub fn pay(network: &mut Network, from: ShardId, to: ShardId) {
    let of = |mut accounts: Range<u64>, shard| {
        accounts.find(|&it| network.genesis.directory.shard_of(&address(it)) == shard).unwrap()
    };
    let (rider, merchant) = (of(RIDERS, from), of(MERCHANTS, to));
    let balance = move |network: &Network| network.foremost(to).chain().balance(&address(merchant));
    let (before, fare) = (balance(network), network.tap(rider, merchant));
    network.until("the credit has landed", |it| balance(it) > before && it.gate.fares[fare].answer.is_some());
}

fn is_rolled_back(network: &Network, key: PublicKey) -> bool {
    network.validator(key).is_some_and(|it| it.status().floor.is_rolled_back)
}

/// Also for long after the silent have had their time.
#[track_caller]
fn assert_rolled_back(network: &mut Network, shard: ShardId, by: Outsider) {
    let keys = keys(network, shard);
    let end = network.now().moment + secs(25);
    network.until("the time is up", |network| {
        assert!(!keys.iter().any(|&key| network.is_active(key)), "it has gone on");
        network.now().moment >= end
    });
    for key in keys {
        let floor = network.validator(key).unwrap().status().floor;
        assert!(floor.is_rolled_back && floor.seen_more.contains(&by), "{floor:?}");
    }
}

/// Returns how long it took.
#[track_caller]
pub fn assert_goes_on(network: &mut Network, keys: &[PublicKey]) -> Duration {
    network.until("all take part", |network| {
        assert!(!keys.iter().any(|&key| is_rolled_back(network, key)), "the newest disks pass for old ones");
        keys.iter().all(|&key| network.is_active(key))
    })
}

fn archive() -> SecretKey {
    SecretKey::derived("archive", 0)
}

pub fn list_archive(network: &mut Network) {
    network.carry_out(Action::AddArchive { key: archive().public() });
    network.wait(secs(3));
}

fn tell(network: &mut Network, word: Witnessed) {
    for key in keys(network, A) {
        network.give(key, Input::Request(GATE, Request::Witnessed { ticket: u64::MAX, word }), millis(1));
    }
}

/// As an archive answers each process that runs now.
fn answers(network: &Network, height: Height) -> [Witnessed; 7] {
    let process = |key| network.machines[&key].validator.as_ref().unwrap().status().process.id;
    keys(network, A).map(|key| Witnessed::sign_for(process(key), &network.genesis.scope(A), height, &archive()))
}

fn tell_each(network: &mut Network, words: [Witnessed; 7]) {
    for (key, word) in keys(network, A).into_iter().zip(words) {
        network.give(key, Input::Request(GATE, Request::Witnessed { ticket: u64::MAX, word }), millis(1));
    }
}

fn witnessed(network: &Network, height: Height) -> Witnessed {
    Witnessed::sign(&network.genesis.scope(A), height, &archive())
}

fn height(network: &Network) -> Height {
    network.foremost(A).chain().tip().id().height
}

#[test]
fn seven_old_disks_sign_nothing_and_the_newest_go_on_unaided() {
    for (governance_is_down, pause) in [(false, secs(5)), (true, secs(5)), (false, secs(0))] {
        let mut network = start(2);
        let (ours, governance) = (keys(&network, A), keys(&network, GOV));
        let old = copy(&network, &ours);
        pay(&mut network, A, B);
        network.wait(pause);
        network.kill(governance.into_iter().filter(|_| governance_is_down));
        let newest = put_back(&mut network, old);
        assert_rolled_back(&mut network, A, Outsider::Shard(B));

        put_back(&mut network, newest);
        assert_goes_on(&mut network, &ours);
        network.boot(governance);
        network.open_gates();
        network.audit();
    }
}

#[test]
fn nor_do_five_beside_two_that_missed_the_fare() {
    let mut network = start(2);
    let ours = keys(&network, A);
    network.crash(ours[5..].to_vec(), true);
    network.wait(secs(1));
    let old = copy(&network, &ours[..5]);
    pay(&mut network, A, B);
    put_back(&mut network, old);
    network.boot(ours);
    assert_rolled_back(&mut network, A, Outsider::Shard(B));
}

#[test]
fn nor_does_a_shard_that_has_only_taken_credits() {
    let mut network = start(2);
    let old = copy(&network, &keys(&network, A));
    pay(&mut network, B, A);
    network.until("it is acknowledged", |it| it.foremost(B).chain().acknowledged(A).entries > 0);
    assert_eq!(network.foremost(B).chain().acknowledged(A).sent_by, Height(0));
    put_back(&mut network, old);
    assert_rolled_back(&mut network, A, Outsider::Shard(B));
}

/// R9. The second fare runs while the first one's mark is under way.
#[test]
fn nor_does_a_lone_shard_whose_only_trace_is_a_mark() {
    for earlier_fares in [0, 1] {
        let mut network = start(1);
        let ours = keys(&network, A);
        (0..earlier_fares).for_each(|_| pay(&mut network, A, A));
        let old = copy(&network, &ours);
        pay(&mut network, A, A);
        network.wait(millis(1500));
        let newest = put_back(&mut network, old);
        assert_rolled_back(&mut network, A, Outsider::Shard(GOV));

        put_back(&mut network, newest);
        assert_goes_on(&mut network, &ours);
    }
}

/// R10. No peer is left to remember the move, and every bookmark matches.
fn move_and_fall_back(network: &mut Network, keys: &[PublicKey]) -> Copies {
    move_for(network, keys, |network| {
        network.wait(secs(10));
        network.open_gates();
        network.wait(secs(3));
        network.close_gates();
    })
}

fn move_for(network: &mut Network, keys: &[PublicKey], work: impl FnOnce(&mut Network)) -> Copies {
    let left_behind = copy(network, keys);
    reboot(network, keys);
    assert_goes_on(network, keys);
    work(network);
    let newest = copy(network, keys);
    network.kill(keys.to_vec());
    left_behind.into_iter().for_each(|(key, disk, _)| network.machine(key).disk = disk);
    network.boot(keys.to_vec());
    newest
}

#[test]
fn nor_do_seven_that_move_together_and_fall_back_to_their_old_hosts() {
    let mut network = start(1);
    let ours = keys(&network, A);
    let newest = move_and_fall_back(&mut network, &ours);
    assert_rolled_back(&mut network, A, Outsider::Shard(GOV));

    put_back(&mut network, newest);
    assert_goes_on(&mut network, &ours);
}

/// R9: governance then has no mark. Credits that the shard has only taken leave no height anywhere.
#[test]
fn nor_do_they_if_only_another_ledger_shard_has_seen_one_fare() {
    for (from, to) in [(A, B), (B, A)] {
        let mut network = start(2);
        let ours = keys(&network, A);
        move_for(&mut network, &ours, |network| {
            pay(network, from, to);
            network.until("it is acknowledged", |it| it.foremost(from).chain().acknowledged(to).entries > 0);
        });
        assert_rolled_back(&mut network, A, Outsider::Shard(B));
    }
}

#[test]
fn five_that_are_killed_under_load_are_not_taken_for_fallen_back() {
    for after_ms in (500..900).step_by(37) {
        let mut network = start(2);
        let ours = keys(&network, A);
        network.open_gates();
        network.wait(millis(after_ms));
        network.kill(vec![ours[6]]);
        network.wait(millis(after_ms % 3 * 100));
        network.kill(ours[..6].to_vec());
        network.wait(millis(300));
        network.boot(ours[2..].to_vec());
        assert!(assert_goes_on(&mut network, &ours[2..]) < secs(3));
    }
}

#[test]
fn nor_do_they_if_governance_falls_back_too() {
    let mut network = start(1);
    let all = seated(&network);
    move_and_fall_back(&mut network, &all);
    network.wait(millis(200));
    protocol::fixtures::expected_failure("muster-3", "it has gone on", || {
        assert!(!keys(&network, A).iter().any(|&key| network.is_active(key)), "it has gone on");
    });
}

#[test]
fn five_that_are_only_killed_go_on_without_governance() {
    let mut network = start(1);
    let five = keys(&network, A)[..5].to_vec();
    network.kill(seated(&network));
    network.boot(five.clone());
    assert!(assert_goes_on(&mut network, &five) < secs(3));
}

#[test]
fn nor_does_governance() {
    let mut network = start(1);
    let old = copy(&network, &keys(&network, GOV));
    list_archive(&mut network);
    put_back(&mut network, old);
    assert_rolled_back(&mut network, GOV, Outsider::Shard(A));
}

#[test]
fn an_archive_alone_is_witness_enough_also_if_the_whole_network_is_put_back() {
    for is_whole in [false, true] {
        let mut network = start(1);
        list_archive(&mut network);
        let old = copy(&network, &if is_whole { seated(&network) } else { keys(&network, A).to_vec() });
        pay(&mut network, A, A);
        let word = witnessed(&network, height(&network));
        let newest = put_back(&mut network, old);
        network.wait(secs(8));
        tell(&mut network, word);
        assert_rolled_back(&mut network, A, Outsider::Archive(archive().public()));

        put_back(&mut network, newest);
        let words = answers(&network, word.height);
        tell_each(&mut network, words);
        let ours = keys(&network, A);
        assert!(assert_goes_on(&mut network, &ours) < secs(3));
    }
}

#[test]
fn old_words_of_an_archive_do_not_cut_short_the_wait_for_it() {
    let mut network = start(1);
    list_archive(&mut network);
    let (plain, for_earlier_processes) = (witnessed(&network, Height(1)), answers(&network, Height(1)));
    let old = copy(&network, &seated(&network));
    pay(&mut network, A, A);
    let written = height(&network);
    put_back(&mut network, old);
    network.wait(secs(1));
    tell(&mut network, plain);
    tell_each(&mut network, for_earlier_processes);
    network.wait(secs(7));
    let words = answers(&network, written);
    tell_each(&mut network, words);
    assert_rolled_back(&mut network, A, Outsider::Archive(archive().public()));
}

#[test]
fn no_word_but_a_listed_archives_own_stops_a_shard() {
    let mut network = start(1);
    list_archive(&mut network);
    let (ours, scope, far) = (keys(&network, A), network.genesis.scope(A), Height(u64::MAX));
    reboot(&mut network, &ours);
    let stranger = Witnessed::sign(&scope, far, &SecretKey::derived("archive", 1));
    let signature = protocol::wire::Archived::sign(&scope, far, &archive()).signature;
    let of_another_shard = Witnessed::sign(&network.genesis.scope(B), far, &archive());
    let forged = Witnessed { archive: archive().public(), ..stranger };
    for word in [stranger, forged, Witnessed { signature, ..forged }, of_another_shard] {
        tell(&mut network, word);
    }
    assert!(assert_goes_on(&mut network, &ours) > secs(9), "one of them has passed for the archive's answer");
}

#[test]
fn a_rescue_charters_no_shard_that_is_rolled_back_until_the_newest_disks_are_there() {
    let mut network = start(2);
    let ours = keys(&network, A);
    let old = copy(&network, &ours);
    pay(&mut network, A, B);
    let mut newest = put_back(&mut network, old);
    network.kill(ours[3..].to_vec());
    network.until("it is marked", |network| network.state().directory().is_stalled(A));
    let decision = network.order(Action::Rescue { shard: A, survivors: ours[..3].to_vec() });
    network.wait(secs(20));
    reboot(&mut network, &ours[..3]);
    network.wait(secs(20));
    assert_eq!(network.state().rescues()[0].awaited().count(), 3, "a survivor has testified");
    for &key in &ours[..3] {
        assert_eq!(network.validator(key).unwrap().status().standing, ValidatorState::Halted);
        assert!(is_rolled_back(&network, key));
    }

    newest.truncate(3);
    put_back(&mut network, newest);
    network.see_through(decision);
    network.audit();
}

#[test]
fn a_shard_that_is_cut_off_waits_until_it_is_connected() {
    let mut network = start(2);
    let ours = keys(&network, A);
    let old = copy(&network, &ours);
    pay(&mut network, A, B);
    network.meddle(move |from, to, _| ours.contains(&from) == ours.contains(&to));
    put_back(&mut network, old);
    network.wait(secs(60));
    for key in ours {
        let status = network.validator(key).unwrap().status();
        assert_eq!((status.standing, status.floor.awaited.len()), (ValidatorState::InDoubt, 2));
    }
    network.meddle(|_, _, _| true);
    assert_rolled_back(&mut network, A, Outsider::Shard(B));
}

/// The instants differ, so that final blocks are caught in tails and slices in blocks that are not final.
#[test]
fn a_network_comes_back_whole_from_power_cuts_under_load() {
    for (shards, has_archive) in [(1, false), (2, false), (1, true), (2, true), (5, false)] {
        let mut network = start(shards);
        if has_archive {
            list_archive(&mut network);
        }
        network.open_gates();
        let all = seated(&network);
        for step in 0..if has_archive { 1 } else { 6 } {
            network.wait(millis(700 + 3 * step));
            reboot(&mut network, &all);
            let took = assert_goes_on(&mut network, &all);
            assert!(took < secs(if has_archive { 12 } else { 2 }), "{shards} shards took {took:?}");
        }
        network.audit();
    }
}

/// In every other shard, two give this floor.
fn lie(network: &mut Network, floor: u64) {
    let liars = [GOV, B].map(|shard| keys(network, shard)[..2].to_vec()).concat();
    lie_as(network, liars, floor);
}

pub fn lie_as(network: &mut Network, liars: Vec<PublicKey>, floor: u64) {
    network.meddle(move |from, _, message| {
        if let PeerMessage::Floor(FloorMessage::Answer { height, counts, .. }) = message
            && liars.contains(&from)
        {
            (*height, *counts) = (Height(floor), StreamCounts { sent: floor, received: floor });
        }
        true
    });
}

#[test]
fn two_liars_in_every_other_shard_neither_stop_a_muster_nor_hide_a_rollback() {
    let mut network = start(2);
    let ours = keys(&network, A);
    lie(&mut network, u64::MAX);
    reboot(&mut network, &ours);
    assert!(assert_goes_on(&mut network, &ours) < secs(2));

    network.wait(secs(5));
    let old = copy(&network, &ours);
    pay(&mut network, A, B);
    lie(&mut network, 0);
    put_back(&mut network, old);
    assert_rolled_back(&mut network, A, Outsider::Shard(B));
}

/// All seven have voted for a rejoin when the disks are copied, and nobody knows yet.
#[test]
fn a_muster_whose_adopted_block_ends_the_epoch_is_held_to_the_floors_too() {
    for is_put_back in [false, true] {
        let mut network = start(2);
        let ours = keys(&network, A);
        let ends = Rc::new(Cell::new(false));
        let its_end = ends.clone();
        network.meddle(move |_, to, message| match message {
            PeerMessage::Consensus(ConsensusMessage::Proposal(it)) if ours.contains(&to) => {
                its_end.set(its_end.get() || it.block.header.successor.is_some());
                true
            }
            PeerMessage::Consensus(ConsensusMessage::SignedStatement(_)) => !(its_end.get() && ours.contains(&to)),
            _ => true,
        });
        let follower = ours.into_iter().find(|&key| key != network.leader(A)).unwrap();
        reboot(&mut network, &[follower]);
        network.until("its rejoin is proposed", |_| ends.get());
        network.wait(millis(5));
        let old = copy(&network, &ours);
        network.meddle(|_, _, _| true);
        if is_put_back {
            pay(&mut network, A, B);
            put_back(&mut network, old);
            assert_rolled_back(&mut network, A, Outsider::Shard(B));
        } else {
            put_back(&mut network, old);
            assert_goes_on(&mut network, &ours);
        }
    }
}

#[test]
fn one_reboot_in_a_shard_that_works_troubles_no_outsider() {
    let mut network = start(2);
    network.meddle(|_, _, message| {
        assert!(!matches!(message, PeerMessage::Floor(_)));
        true
    });
    network.open_gates();
    for key in keys(&network, A) {
        reboot(&mut network, &[key]);
        assert_goes_on(&mut network, &[key]);
        network.wait(secs(1));
    }
}

fn everybody(network: &Network) -> Vec<PublicKey> {
    network.machines.keys().copied().collect()
}

fn sitting(network: &Network) -> Vec<PublicKey> {
    network.state().directory().sitting().flat_map(|committee| committee.keys()).collect()
}

#[test]
fn a_network_comes_back_whole_beside_two_liars_in_every_shard() {
    for shards in [1, 3] {
        let mut network = start(shards);
        let all = seated(&network);
        let liars = Vec::from_iter(all.chunks(7).flat_map(|keys| &keys[..2]).copied());
        lie_as(&mut network, liars, u64::MAX);
        network.open_gates();
        network.wait(secs(1));
        reboot(&mut network, &all);
        assert!(assert_goes_on(&mut network, &all) < secs(2));
        network.audit();
    }
}

/// Governance needs the floors of half of the shards, and most of them are still standbys, who give none.
#[test]
fn a_network_comes_back_from_a_power_cut_while_most_of_its_shards_are_being_founded() {
    for pause in [None, Some(0), Some(20)] {
        let mut network = Network::start(Setting::paused(1, 21));
        network.is_quiet = true;
        network.wait(secs(3));
        let all = everybody(&network);
        let spares = Vec::from_iter(network.state().spares().iter().map(|it| it.key));
        network.kill(spares.iter().copied().filter(|_| pause.is_none()));
        let orders =
            Vec::from_iter(spares.chunks(7).map(|it| network.order(Action::AddShard { standbys: it.to_vec() })));
        network.wait(millis(pause.unwrap_or(500)));
        reboot(&mut network, &all);
        assert!(assert_goes_on(&mut network, &all) < secs(3));
        orders.into_iter().for_each(|order| _ = network.see_through(order));
    }
}

#[test]
fn a_network_comes_back_from_power_cuts_during_moves_replacements_and_a_retirement() {
    for pause in [0, 15, 400] {
        let mut network = start(3);
        network.open_gates();
        let actions = [
            Action::Replace { validator: keys(&network, A)[1], standby: None },
            Action::Replace { validator: keys(&network, GOV)[1], standby: None },
            Action::Drain { shard: B },
            Action::Retire { shard: B },
        ];
        for action in actions {
            let order = network.order(action);
            network.wait(millis(pause));
            let running =
                Vec::from_iter(everybody(&network).into_iter().filter(|&key| network.validator(key).is_some()));
            reboot(&mut network, &running);
            network.until("all take part", |it| {
                assert!(!running.iter().any(|&key| is_rolled_back(it, key)));
                sitting(it).into_iter().all(|key| it.is_active(key))
            });
            network.see_through(order);
            network.wait(secs(3));
        }
        network.audit();
    }
}
