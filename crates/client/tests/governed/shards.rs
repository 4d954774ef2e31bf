//! G2: adding, draining and retiring shards.

use crate::gate::{MERCHANTS, RIDERS, address, patient};
use crate::network::{A, B, C, Disk, GOV, Network, Setting, millis, secs};
use governance::Role;
use protocol::wire::{PeerMessage, Relay};
use protocol::{Action, Bucket, Seat, ShardId};
use ridgeline_client::SavedReceipt;

fn add_shard() -> Action {
    Action::AddShard { standbys: Vec::new() }
}

fn shares(network: &Network) -> Vec<usize> {
    let directory = network.state().directory();
    directory.shards().skip(1).map(|shard| directory.placement.count_of(shard)).collect()
}

#[test]
fn a_network_grows_from_four_shards_to_six_and_shrinks_to_three_under_load() {
    let mut network = Network::start(Setting::paused(4, 14));
    network.open_gates();
    let began = network.now().moment;
    let foundings = [network.order(add_shard()), network.order(add_shard())];
    foundings.into_iter().for_each(|decision| _ = network.see_through(decision));
    assert!(shares(&network).iter().all(|share| share.abs_diff(Bucket::COUNT / 6) <= 4), "{:?}", shares(&network));
    network.wait(secs(2));

    let leaving = [A, ShardId(4), C];
    let keys: Vec<_> = leaving.iter().flat_map(|&shard| network.committee(shard).keys()).collect();
    leaving.map(|shard| network.order(Action::Retire { shard })).into_iter().for_each(|it| _ = network.see_through(it));
    network.until("their keys are erased", |network| keys.iter().all(|key| network.machines[key].retired));
    assert!(shares(&network).iter().all(|share| share.abs_diff(Bucket::COUNT / 3) <= 400), "{:?}", shares(&network));
    assert!(network.gate.longest_wait(began, network.now().moment) < secs(1));
    network.audit();

    // Receipts of retired shards and of new ones verify from the genesis alone.
    for shard in [A, ShardId(4), ShardId(5)] {
        let mut receipts = network.gate.fares.iter().map(|fare| &fare.answer.as_ref().unwrap().0);
        let receipt = receipts.find(|receipt| receipt.anchor.header().shard == shard).unwrap();
        SavedReceipt::new(receipt, network.gate.session.committees()).verify(&network.genesis).unwrap();
    }
    network.replace_session(patient());
    network.open_gates();
    network.audit();
}

#[test]
fn a_shard_does_not_retire_while_a_credit_is_on_its_way_to_it() {
    let mut network = Network::start(Setting::paused(3, 0));
    network.gate.reads_after_paying = false;
    let home = |account: &u64| network.genesis.directory.shard_of(&address(*account));
    let (rider, merchant) =
        (RIDERS.clone().find(|it| home(it) == B).unwrap(), MERCHANTS.clone().find(|it| home(it) == A).unwrap());
    network.meddle(|_, _, message| {
        !matches!(message, PeerMessage::Relay(Relay::Slice(slice)) if (slice.sender(), slice.link.peer) == (B, A))
    });
    network.tap(rider, merchant);
    network.carry_out(Action::Move { from: A, to: Some(C), buckets: Bucket::COUNT as u32 / 3 });
    let decision = network.order(Action::Retire { shard: A });
    network.wait(secs(15));
    assert_eq!((network.state().role(A), network.state().awaited_flushes()), (Some(Role::Retiring), vec![B]));

    network.meddle(|_, _, _| true);
    let keys = network.committee(A).keys();
    network.see_through(decision);
    network.until("it has gone", |network| keys.iter().all(|key| network.machines[key].retired));
    // The token still awaits a credit to the retired shard, and a new client does not know that it has gone.
    network.replace_session(patient());
    assert_eq!(network.balance(merchant), 1);
}

#[test]
fn a_new_shard_survives_power_cuts_from_its_founding_on_and_takes_newcomers() {
    hit_a_new_shard_again_and_again(true);
}

#[test]
fn a_new_shard_survives_crashes_from_its_founding_on_and_takes_newcomers() {
    hit_a_new_shard_again_and_again(false);
}

fn hit_a_new_shard_again_and_again(cuts_power: bool) {
    let mut network = Network::start(Setting::paused(1, 8));
    network.open_gates();
    let decision = network.order(add_shard());
    let founders = network.state().directory().committee(B).unwrap().keys();
    for pause in [0, 300, 600, 900, 1500] {
        network.wait(millis(pause));
        network.crash(founders, cuts_power);
        network.boot(founders);
    }
    network.see_through(decision);
    assert_eq!(shares(&network), [Bucket::COUNT / 2; 2]);

    network.kill([founders[1]]);
    network.machine(founders[1]).disk = Disk::default();
    network.boot([founders[1]]);
    network.until("it has rejoined", |network| network.is_active(founders[1]));
    network.carry_out(Action::Replace { validator: founders[2], standby: None });
    network.audit();
}

/// Governance changes a seat before the charter and another after it, while one founder is down. So the founders start
/// from different warrants, and must come to the same state.
#[test]
fn a_new_shard_needs_no_slice_for_the_changes_that_governance_made_before_its_charter() {
    let mut network = Network::start(Setting::paused(1, 9));
    let replace = |network: &mut Network, seat| {
        let validator = network.committee(GOV).key(Seat::new(seat));
        network.carry_out(Action::Replace { validator, standby: None });
    };
    replace(&mut network, 1);
    let author = network.committee(GOV);
    network.meddle(|_, _, message| !matches!(message, PeerMessage::Relay(Relay::Slice(it)) if it.link.peer == B));
    let decision = network.order(add_shard());
    let founders = network.state().directory().committee(B).unwrap().keys();
    network.kill([founders[6]]);
    network.until("the others have founded it", |it| founders[..6].iter().all(|&key| it.is_active(key)));
    network.order(Action::GoOnWithout { shard: B });
    replace(&mut network, 2);
    network.boot([founders[6]]);
    network.until("the last has too", |network| network.is_active(founders[6]));

    for key in founders {
        assert_eq!(network.validator(key).unwrap().chain().tip().peer_committee(GOV), Some(&author));
    }
    network.meddle(|_, _, _| true);
    network.see_through(decision);
    network.audit();
}

#[test]
fn a_drained_shard_stays_empty_until_it_is_refilled_and_gets_its_own_buckets_back() {
    let mut network = Network::start(Setting::unpaused(3, 0));
    network.open_gates();
    network.carry_out(Action::Drain { shard: B });
    network.wait(secs(2));
    assert_eq!(shares(&network)[1], 0);
    network.carry_out(Action::Refill { shard: B });
    let (placement, first) = (&network.state().directory().placement, &network.genesis.directory.placement);
    assert!(first.buckets_of(B).filter(|&bucket| placement.route(bucket).shard != B).count() <= 1);
    network.audit();
}
