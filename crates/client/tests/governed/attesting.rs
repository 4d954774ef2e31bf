//! X2: slices need five attestations, and must not stall for want of them.

use crate::gate::{MERCHANTS, RIDERS, address};
use crate::network::{A, B, C, Disk, GOV, Network, Setting, millis, secs, standby};
use protocol::wire::{PeerMessage, Relay};
use protocol::{Action, Epoch, PublicKey, SEATS, ShardId, fixtures};
use std::{cell::Cell, ops::Range, rc::Rc};
use validator::Input;

fn busy(shards: usize, standbys: u64) -> Network {
    let mut network = Network::start(Setting::paused(shards, standbys));
    network.is_quiet = true;
    network.open_gates();
    network
}

/// The newcomer is then one of the only five who can attest its own seating.
#[test]
fn a_sound_validator_is_replaced_though_two_others_die_as_it_is_ordered() {
    for (shard, outgoing, dead) in [(A, 0, [1, 2]), (A, 4, [0, 1]), (GOV, 0, [1, 2]), (GOV, 4, [0, 1])] {
        let mut network = busy(2, 1);
        let first = network.committee(shard).keys();
        let decision = network.order(Action::Replace { validator: first[outgoing], standby: None });
        network.kill(dead.map(|seat| first[seat]));
        network.see_through(decision);
        assert!(network.committee(shard).keys().contains(&standby(0).1.key));
        network.audit();
    }
}

/// No slice ever tells governance of that seating.
#[test]
fn a_shard_that_loses_its_quorum_before_a_seating_is_attested_is_rescued() {
    for survivors in [&[0, 1, 2][..], &[0, 1, 4], &[0, 1, 2, 4]] {
        let mut network = busy(2, 5);
        let first = network.committee(A).keys();
        let mut next = first;
        next[4] = standby(0).1.key;
        network.meddle(|_, _, it| !matches!(it, PeerMessage::Relay(Relay::Attested(of, _)) if of.reached.0 > Epoch(0)));
        network.order(Action::Replace { validator: first[4], standby: Some(next[4]) });
        let has_seen = |it: &Network, key| it.validator(key).unwrap().chain().committee().epoch == Epoch(1);
        network.until("all have seen it", |it| next.iter().all(|&key| has_seen(it, key)));
        let survivors: Vec<PublicKey> = survivors.iter().map(|&seat| next[seat]).collect();
        network.kill(next.into_iter().filter(|key| !survivors.contains(key)));
        network.meddle(|_, _, _| true);
        network.until("it is marked", |it| it.state().directory().is_stalled(A));
        assert_eq!(network.state().directory().committee(A).unwrap().keys(), first);
        network.carry_out(Action::Rescue { shard: A, survivors });
        network.audit();
    }
}

/// The liars lead and vote, so the shard runs without the third, whose attestation every slice needs.
#[test]
fn two_liars_that_shut_a_slow_third_out_hold_no_credit_back() {
    let mut network = Network::start(Setting::paused(2, 0));
    network.is_quiet = true;
    let keys = network.committee(B).keys();
    network.machine(keys[6]).delay = millis(400);
    network.meddle(move |from, to, message| {
        !keys[..2].contains(&from) || to != keys[6] && !matches!(message, PeerMessage::Relay(_))
    });
    network.open_gates();
    let sent = network.foremost(B).chain().tip().counts(A).sent;
    let waited = network.until("they land", |it| it.foremost(A).chain().tip().counts(B).received >= sent);
    assert!(sent > 0 && waited < secs(10) && network.leader(B) == keys[0], "{sent} credits after {waited:?}");
}

/// In every shard, governance too. The other five are restarted, in turn, once the work has begun.
#[test]
fn a_shard_is_added_and_another_retires_though_two_of_each_attest_and_relay_nothing() {
    let mut network = busy(2, 7);
    let first = [GOV, A, B].map(|shard| network.committee(shard).keys());
    let mut liars = Vec::from_iter(first.iter().flat_map(|keys| keys[5..].to_vec()));
    liars.extend([5, 6].map(|number| standby(number).1.key));
    network.meddle(move |from, _, it| !(liars.contains(&from) && matches!(it, PeerMessage::Relay(_))));
    network.carry_out(Action::AddShard { standbys: Vec::new() });
    let decision = network.order(Action::Retire { shard: A });
    for seat in 0..5 {
        let keys = first.map(|keys| keys[seat]).into_iter().filter(|key| !network.machines[key].retired);
        let keys = Vec::from_iter(keys);
        network.kill(keys.clone());
        network.wait(millis(100));
        network.boot(keys);
        network.wait(millis(100));
    }
    network.see_through(decision);
    network.until("its keys are erased", |it| first[1].iter().all(|key| it.machines[key].retired));
    network.audit();
}

/// However often slices are asked for, a validator attests a block about once for each of its peers.
#[test]
fn liars_that_ask_for_slices_all_the_time_cause_few_attestations() {
    let mut network = busy(3, 0);
    let (victims, signed) = (network.committee(B).keys(), Rc::new(Cell::new(0)));
    let count = signed.clone();
    network.meddle(move |from, _, it| {
        count.set(count.get() + u64::from(from == victims[3] && matches!(it, PeerMessage::Relay(Relay::Attested(..)))));
        true
    });
    let liars = Vec::from_iter([A, C, GOV].into_iter().flat_map(|it| network.committee(it).keys()[5..].to_vec()));
    let (began, height) = (network.now().moment, network.foremost(B).status().final_height);
    for _ in 0..400 {
        for (&liar, to) in liars.iter().flat_map(|liar| victims.map(|to| (liar, to))) {
            let request = PeerMessage::Relay(Relay::WantSlice { from: 0, known: Epoch(0) });
            network.give(to, Input::Message(liar, request), millis(1));
        }
        network.wait(millis(5));
    }
    let blocks = network.foremost(B).status().final_height.0 - height.0;
    assert!((blocks..SEATS as u64 * blocks).contains(&signed.get()), "{} for {blocks} blocks", signed.get());
    assert!(network.gate.longest_wait(began, network.now().moment) < millis(100));
    network.audit();
}

/// They vote, so their shard runs on.
fn let_two_relay_nothing(network: &mut Network, liars: [PublicKey; 2]) {
    network.meddle(move |from, _, it| !(liars.contains(&from) && matches!(it, PeerMessage::Relay(_))));
}

/// A rider of B pays a merchant of A. Says whether all of B's credits have landed a minute later.
fn a_credit_lands(network: &mut Network) -> bool {
    let directory = network.genesis.directory.clone();
    let of = |shard, mut all: Range<u64>| all.find(|&it| directory.shard_of(&address(it)) == shard).unwrap();
    network.gate.reads_after_paying = false;
    network.tap(of(B, RIDERS), of(A, MERCHANTS));
    network.close_gates();
    network.wait(secs(60));
    network.foremost(A).chain().tip().counts(B).received == network.foremost(B).chain().tip().counts(A).sent
}

/// The shard has two liars, and a third validator dies for good as a sound one is replaced: before the key is set aside, or
/// as the seat changes hands. Only four attest from then on, until the dead one is replaced too.
fn a_third_dies_during_a_replacement(shard: ShardId, dies_early: bool) {
    let mut network = Network::start(Setting::unpaused(2, 2));
    network.is_quiet = true;
    let first = network.committee(shard).keys();
    let_two_relay_nothing(&mut network, [first[0], first[1]]);
    network.order(Action::Replace { validator: first[2], standby: None });
    if dies_early {
        assert_eq!(network.state().seatings()[0].aware, None);
    } else {
        network.until("the seat is to change", |it| it.state().seatings().first().is_none_or(|it| it.ordered));
    }
    network.kill([first[3]]);
    network.until("both are replaced", |it| it.state().totals().seats_replaced == 2);
    assert!(a_credit_lands(&mut network));
    network.audit();
}

#[test]
fn a_validator_that_dies_beside_two_liars_during_a_replacement_is_replaced_too() {
    a_third_dies_during_a_replacement(B, false);
}

#[test]
fn so_is_one_that_dies_before_its_shard_has_confirmed_anything() {
    a_third_dies_during_a_replacement(B, true);
}

#[test]
fn two_validators_that_die_together_beside_two_liars_are_both_replaced() {
    let mut network = Network::start(Setting::unpaused(2, 2));
    network.is_quiet = true;
    let first = network.committee(B).keys();
    let_two_relay_nothing(&mut network, [first[0], first[1]]);
    network.kill([first[2], first[3]]);
    network.until("both are replaced", |it| it.state().totals().seats_replaced == 2);
    assert!(a_credit_lands(&mut network));
}

/// A stands still. One of governance dies, beside two liars, and A comes back.
fn a_seat_of_governance_that_waits_for_its_own_slices() -> Network {
    let mut network = Network::start(Setting::paused(2, 3));
    network.is_quiet = true;
    let (first, sleepers) = (network.committee(GOV).keys(), network.committee(A).keys());
    let_two_relay_nothing(&mut network, [first[5], first[6]]);
    network.kill(sleepers);
    network.kill([first[2]]);
    network.wait(secs(25));
    network.boot(sleepers);
    network.order(Action::Replace { validator: first[2], standby: None });
    network
}

#[test]
fn a_dead_seat_of_governance_beside_two_liars_is_filled_once_every_shard_is_back() {
    let mut network = a_seat_of_governance_that_waits_for_its_own_slices();
    assert!(a_credit_lands(&mut network), "the seat and the shard wait for each other");
    assert_eq!(network.state().totals().seats_replaced, 1);
    network.audit();
}

/// The shards then set two keys aside before they hear of either change.
#[test]
fn so_is_one_that_falls_empty_during_another_replacement() {
    for dies_early in [false, true] {
        a_third_dies_during_a_replacement(GOV, dies_early);
    }
}

/// B has heard that governance's key is set aside, and its answer is slow. Its own seat is ordered meanwhile, so
/// each takes the other's slices only with a standby's attestation.
#[test]
fn sound_validators_of_governance_and_a_shard_are_replaced_at_once_though_two_of_each_relay_nothing() {
    let mut network = Network::start(Setting::paused(2, 2));
    network.is_quiet = true;
    let [late, slow, governance] = [A, B, GOV].map(|shard| network.committee(shard).keys());
    let hold_up = |network: &mut Network, senders: Vec<PublicKey>| {
        network.meddle(move |from, to, it| {
            let is_mute = slow[5..].contains(&from) || governance[5..].contains(&from);
            !(matches!(it, PeerMessage::Relay(_)) && (is_mute || senders.contains(&from) && governance.contains(&to)))
        })
    };
    hold_up(&mut network, late.to_vec());
    let first = network.order(Action::Replace { validator: slow[1], standby: None });
    network.until("B has heard", |it| it.state().seatings()[0].aware.as_ref().is_some_and(|it| it.contains(&B)));
    hold_up(&mut network, [late, slow].concat());
    let second = network.order(Action::Replace { validator: governance[1], standby: None });
    network.wait(secs(2));
    hold_up(&mut network, slow.to_vec());
    network.until("A has heard", |it| it.state().seatings()[0].aware.as_ref().is_some_and(|it| it.contains(&A)));
    hold_up(&mut network, Vec::new());
    [first, second].into_iter().for_each(|decision| _ = network.see_through(decision));
    assert!(a_credit_lands(&mut network));
}

/// B cannot confirm anything until the standby sits.
#[test]
fn a_validator_that_dies_beside_two_liars_is_replaced() {
    let mut network = Network::start(Setting::unpaused(2, 1));
    network.is_quiet = true;
    let first = network.committee(B).keys();
    let_two_relay_nothing(&mut network, [first[5], first[6]]);
    network.kill([first[3]]);
    network.until("it is replaced", |it| it.state().totals().seats_replaced == 1);
    assert!(a_credit_lands(&mut network));
}

/// C stalls before it has confirmed. Then two others of the key's shard fall silent.
fn a_shard_drops_out_as_a_sound_key_is_set_aside(shard: ShardId) -> (Network, u64) {
    let mut network = Network::start(Setting::paused(3, 5));
    network.is_quiet = true;
    let (sleepers, keys) = (network.committee(C).keys(), network.committee(shard).keys());
    network.meddle(move |from, _, it| !(sleepers.contains(&from) && matches!(it, PeerMessage::Relay(_))));
    let decision = network.order(Action::Replace { validator: keys[1], standby: None });
    network.until("A and B have heard", |it| it.state().seatings()[0].aware.as_ref().is_some_and(|it| it.len() == 3));
    network.kill(sleepers[..3].to_vec());
    let_two_relay_nothing(&mut network, [keys[5], keys[6]]);
    (network, decision)
}

#[test]
fn a_shard_that_drops_out_as_a_sound_key_is_set_aside_holds_back_no_credit_between_two_others() {
    let (mut network, _) = a_shard_drops_out_as_a_sound_key_is_set_aside(B);
    assert!(a_credit_lands(&mut network), "the credit waits for a third shard");
}

/// The key must then be counted again.
#[test]
fn nor_if_the_standby_has_died_too() {
    let (mut network, _) = a_shard_drops_out_as_a_sound_key_is_set_aside(B);
    network.kill([network.state().seatings()[0].incoming.key]);
    assert!(a_credit_lands(&mut network));
}

/// A takes nothing from B while the key is set aside, so a dead one is counted again too.
#[test]
fn nor_if_the_key_is_dead() {
    let (mut network, seating) = a_shard_drops_out_as_a_sound_key_is_set_aside(B);
    network.meddle(|_, _, _| true);
    network.kill([network.committee(B).keys()[1]]);
    assert!(a_credit_lands(&mut network), "the credit waits for a third shard");
    network.boot(fixtures::committee(C).keys()[..3].to_vec());
    network.see_through(seating);
    network.audit();
}

/// B has heard that its key is set aside, and C is added. Returns C's validators, which are down, and both decisions.
fn a_shard_that_does_not_start_is_added_as_a_key_is_set_aside() -> (Network, Vec<PublicKey>, [u64; 2]) {
    let mut network = Network::start(Setting::paused(2, 8));
    network.is_quiet = true;
    let (late, keys) = (network.committee(A).keys(), network.committee(B).keys());
    network.meddle(move |from, _, it| !(late.contains(&from) && matches!(it, PeerMessage::Relay(_))));
    let seating = network.order(Action::Replace { validator: keys[1], standby: None });
    network.until("B has heard", |it| it.state().seatings()[0].aware.as_ref().is_some_and(|it| it.contains(&B)));
    let founders = Vec::from_iter(network.state().spares().iter().map(|it| it.key));
    network.kill(founders.clone());
    let founding = network.order(Action::AddShard { standbys: Vec::new() });
    network.meddle(|_, _, _| true);
    (network, founders, [seating, founding])
}

/// A shard that has never started is never marked stalled.
#[test]
fn nor_does_a_shard_that_is_added_meanwhile_and_does_not_start() {
    let (mut network, founders, [seating, founding]) = a_shard_that_does_not_start_is_added_as_a_key_is_set_aside();
    let keys = fixtures::committee(B).keys();
    assert!(a_credit_lands(&mut network), "the credit waits for a third shard");
    assert_eq!(
        (network.state().seating_awaits(&network.state().seatings()[0]), network.committee(B).keys()),
        (Some(C), keys)
    );
    network.boot(founders);
    [seating, founding].into_iter().for_each(|decision| _ = network.see_through(decision));
    network.audit();
}

/// The key dies beside two liars, and the operators give C up. B cannot show that it has heard of that until the standby sits.
fn a_seat_and_a_retirement_that_wait_for_each_other() -> (Network, [u64; 2]) {
    let (mut network, _, [seating, _]) = a_shard_that_does_not_start_is_added_as_a_key_is_set_aside();
    let keys = network.committee(B).keys();
    let_two_relay_nothing(&mut network, [keys[5], keys[6]]);
    network.kill([keys[1]]);
    network.wait(secs(20));
    let retirement = network.order(Action::Retire { shard: C });
    (network, [seating, retirement])
}

#[test]
fn a_dead_key_beside_two_liars_leaves_once_the_shard_that_does_not_start_is_given_up() {
    let (mut network, _) = a_seat_and_a_retirement_that_wait_for_each_other();
    fixtures::expected_failure("money-x64", "the two orders wait for each other", || {
        assert!(a_credit_lands(&mut network), "the two orders wait for each other");
    });
}

/// The runbook's way out of money-x64.
#[test]
fn it_does_once_the_operators_go_on_without_that_shard() {
    let (mut network, orders) = a_seat_and_a_retirement_that_wait_for_each_other();
    network.wait(secs(30));
    let state = network.state();
    assert_eq!((state.seating_awaits(&state.seatings()[0]), state.retirement_awaits(C)), (Some(C), Some(B)));
    network.order(Action::GoOnWithout { shard: C });
    orders.into_iter().for_each(|decision| _ = network.see_through(decision));
    assert!(a_credit_lands(&mut network));
    network.audit();
}

/// The key is dead, beside two liars. So B cannot show that it has heard of C's halt until the standby sits.
#[test]
fn a_dead_key_that_was_counted_again_leaves_once_the_shard_is_rescued() {
    let (mut network, seating) = a_shard_drops_out_as_a_sound_key_is_set_aside(B);
    network.kill([network.committee(B).keys()[1]]);
    network.wait(secs(60));
    let survivors = network.committee(C).keys()[3..].to_vec();
    let rescue = network.order(Action::Rescue { shard: C, survivors });
    [seating, rescue].into_iter().for_each(|decision| _ = network.see_through(decision));
    assert!(a_credit_lands(&mut network));
    network.audit();
}

/// The fare is paid, and its credit waits for governance and no longer.
fn a_credit_waits_until_governance_is_back(mut network: Network, governance: [PublicKey; SEATS]) {
    assert!(!a_credit_lands(&mut network));
    network.boot(governance);
    assert!(a_credit_lands(&mut network));
}

/// B has no fault, and A has not heard that the key counts again. Returns the keys of governance, which is down.
fn governance_goes_down_before_all_have_heard_that_a_key_counts_again() -> (Network, [PublicKey; SEATS]) {
    let (mut network, _) = a_shard_drops_out_as_a_sound_key_is_set_aside(B);
    let [late, governance] = [A, GOV].map(|shard| network.committee(shard).keys());
    network.meddle(move |from, to, it| {
        !(governance.contains(&from) && late.contains(&to) && matches!(it, PeerMessage::Relay(_)))
    });
    network.until("it counts again", |it| it.state().seatings()[0].aware.is_none());
    network.wait(secs(1));
    network.kill(governance);
    (network, governance)
}

#[test]
fn credits_flow_though_governance_goes_down_before_all_have_heard_that_a_key_counts_again() {
    let (mut network, _) = governance_goes_down_before_all_have_heard_that_a_key_counts_again();
    fixtures::expected_failure("money-x63", "the credit waits for governance", || {
        assert!(a_credit_lands(&mut network), "the credit waits for governance");
    });
}

#[test]
fn credits_wait_if_governance_goes_down_before_all_have_heard_that_a_key_counts_again() {
    let (mut network, governance) = governance_goes_down_before_all_have_heard_that_a_key_counts_again();
    network.meddle(|_, _, _| true);
    a_credit_waits_until_governance_is_back(network, governance);
}

/// C has confirmed, but that arrives only after the key has been counted again, and set aside anew. C may be counting it.
#[test]
fn a_confirmation_from_before_a_key_was_counted_again_lets_no_key_leave() {
    let (mut network, seating) = a_shard_drops_out_as_a_sound_key_is_set_aside(B);
    let (sleepers, governance) = (network.committee(C).keys(), network.committee(GOV).keys());
    let is_slice = |it: &PeerMessage| matches!(it, PeerMessage::Relay(Relay::Slice(_)));
    network.until("it counts again", |it| it.state().seatings()[0].aware.is_none());
    network.meddle(move |from, to, it| !(is_slice(it) && (sleepers.contains(&from) || sleepers.contains(&to))));
    network.boot(sleepers[..3].to_vec());
    network.until("A and B have heard", |it| it.state().seatings()[0].aware.as_ref().is_some_and(|it| it.len() == 3));
    let received = |it: &Network| it.foremost(GOV).chain().tip().counts(C).received;
    let (before, sent) = (received(&network), network.foremost(C).chain().tip().counts(GOV).sent);
    network.meddle(move |from, to, it| !(is_slice(it) && governance.contains(&from) && sleepers.contains(&to)));
    network.until("the confirmation arrives", |it| before < sent && received(it) >= sent);
    network.wait(secs(3));
    assert_eq!(network.committee(B).keys(), fixtures::committee(B).keys());
    network.meddle(|_, _, _| true);
    network.see_through(seating);
}

/// Nobody has ordered C's rescue, and the key is governance's.
#[test]
fn a_shard_that_drops_out_as_a_sound_key_of_governance_is_set_aside_holds_back_no_order_for_another() {
    let (mut network, _) = a_shard_drops_out_as_a_sound_key_is_set_aside(GOV);
    network.wait(secs(60));
    let sent = network.foremost(GOV).chain().tip().counts(A).sent;
    network.wait(secs(60));
    assert!(network.foremost(A).chain().tip().counts(GOV).received >= sent, "the order waits for a third shard");
}

/// Nobody is left to tell A that the key counts again.
#[test]
fn credits_flow_beside_two_faults_while_a_sound_key_is_set_aside_and_governance_is_down() {
    let (mut network, _) = a_shard_drops_out_as_a_sound_key_is_set_aside(B);
    network.kill(network.committee(GOV).keys());
    fixtures::expected_failure("money-x63", "the credit waits for governance", || {
        assert!(a_credit_lands(&mut network), "the credit waits for governance");
    });
}

#[test]
fn credits_wait_beside_two_faults_while_a_sound_key_is_set_aside_and_governance_is_down() {
    let (mut network, _) = a_shard_drops_out_as_a_sound_key_is_set_aside(B);
    let governance = network.committee(GOV).keys();
    network.kill(governance);
    a_credit_waits_until_governance_is_back(network, governance);
}

/// The runbook's way on if the shard cannot be rescued.
#[test]
fn that_key_leaves_once_the_operators_go_on_without_the_shard() {
    for shard in [B, GOV] {
        let (mut network, seating) = a_shard_drops_out_as_a_sound_key_is_set_aside(shard);
        network.wait(secs(60));
        assert_eq!(network.state().seating_awaits(&network.state().seatings()[0]), Some(C));
        network.order(Action::GoOnWithout { shard: C });
        network.see_through(seating);
        assert!(a_credit_lands(&mut network));
    }
}

/// The standby attests nothing before it sits. If the key is governance's, the others then cannot hear of the halt until it has
/// left. So the seat must not wait for the rescue.
#[test]
fn that_key_leaves_once_the_shard_is_rescued() {
    for shard in [B, GOV] {
        let (mut network, seating) = a_shard_drops_out_as_a_sound_key_is_set_aside(shard);
        let (keys, incoming) = (network.committee(shard).keys(), network.state().seatings()[0].incoming.key);
        network.meddle(move |from, _, it| match it {
            PeerMessage::Relay(Relay::Attested(of, _)) if from == incoming => of.reached.0 > Epoch(0),
            PeerMessage::Relay(_) => !keys[5..].contains(&from),
            _ => true,
        });
        network.until("it is marked", |it| it.state().directory().is_stalled(C));
        let survivors = network.committee(C).keys()[3..].to_vec();
        let rescue = network.order(Action::Rescue { shard: C, survivors });
        [seating, rescue].into_iter().for_each(|decision| _ = network.see_through(decision));
        assert!(a_credit_lands(&mut network));
        network.audit();
    }
}

/// Neither shard can confirm that it has set the other's dead key aside.
fn two_shards_with_three_faults_each() -> Network {
    let mut network = Network::start(Setting::unpaused(2, 2));
    network.is_quiet = true;
    let [a, b] = [A, B].map(|shard| network.committee(shard).keys());
    let liars = [a[5], a[6], b[5], b[6]];
    network.meddle(move |from, _, it| !(liars.contains(&from) && matches!(it, PeerMessage::Relay(_))));
    network.kill([a[3], b[3]]);
    network
}

#[test]
fn validators_that_die_beside_two_liars_in_each_of_two_shards_are_replaced() {
    fixtures::expected_failure("meet-x4", "the two shards wait for each other", || {
        assert!(a_credit_lands(&mut two_shards_with_three_faults_each()), "the two shards wait for each other");
    });
}

/// The runbook's ways out of meet-x4.
#[test]
fn they_are_once_one_dead_key_runs_again_or_the_operators_go_on_without_one_shard() {
    for has_key in [true, false] {
        let mut network = two_shards_with_three_faults_each();
        assert!(!a_credit_lands(&mut network));
        if has_key {
            let dead = network.committee(A).keys()[3];
            network.machine(dead).disk = Disk::default();
            network.boot([dead]);
        } else {
            network.order(Action::GoOnWithout { shard: A });
        }
        network.until("both are replaced", |it| it.state().totals().seats_replaced == 2);
        network.audit();
    }
}

/// To dismiss that standby takes the answers of a ledger shard, and no slice can bring it the challenge.
#[test]
fn a_dead_seat_of_governance_beside_two_liars_is_filled_though_its_first_standby_dies() {
    let mut network = Network::start(Setting::unpaused(2, 2));
    network.is_quiet = true;
    let first = network.committee(GOV).keys();
    let_two_relay_nothing(&mut network, [first[5], first[6]]);
    network.kill([first[2]]);
    network.until("a standby is chosen", |it| !it.state().seatings().is_empty());
    network.kill([network.state().seatings()[0].incoming.key]);
    network.until("the seat is filled", |it| it.state().totals().seats_replaced == 1);
    assert!(a_credit_lands(&mut network));
}

/// Keys leave governance without waiting for A, whose answer to that word is late. Then another dies, beside two liars.
fn a_dead_seat_of_governance_after_changes_that_a_shard_has_missed(missed: usize) -> Network {
    let mut network = Network::start(Setting::paused(2, missed as u64 + 1));
    network.is_quiet = true;
    let [late, first] = [A, GOV].map(|shard| network.committee(shard).keys());
    let is_slice = |it: &PeerMessage| matches!(it, PeerMessage::Relay(Relay::Slice(_)));
    network.meddle(move |from, _, it| !(is_slice(it) && late.contains(&from)));
    network.order(Action::GoOnWithout { shard: A });
    let version = network.state().directory().version;
    network.until("A has heard", |it| it.foremost(A).chain().directory().version == version);
    network.meddle(move |from, to, it| !(is_slice(it) && (late.contains(&from) || late.contains(&to))));
    first[..missed].iter().for_each(|&validator| _ = network.carry_out(Action::Replace { validator, standby: None }));
    network.kill([first[2]]);
    let is_mute = move |from, it: &PeerMessage| first[5..].contains(&from) && matches!(it, PeerMessage::Relay(_));
    network.meddle(move |from, to, it| !(is_mute(from, it) || is_slice(it) && late.contains(&to)));
    // A stands still, and so has something to send.
    network.leap(secs(21));
    network.wait(secs(15));
    let_two_relay_nothing(&mut network, [first[5], first[6]]);
    network.order(Action::Replace { validator: first[2], standby: None });
    network.wait(secs(60));
    network
}

#[test]
fn a_dead_seat_of_governance_beside_two_liars_is_filled_though_a_shard_has_missed_the_change_before() {
    let mut network = a_dead_seat_of_governance_after_changes_that_a_shard_has_missed(1);
    assert!(network.state().seatings().is_empty(), "the shard heeds no preview");
    assert!(a_credit_lands(&mut network));
    assert_eq!(network.state().totals().seats_replaced, 2);
    network.audit();
}

#[test]
fn or_the_two_changes_before() {
    let network = a_dead_seat_of_governance_after_changes_that_a_shard_has_missed(2);
    fixtures::expected_failure("meet-x7", "the shard heeds no preview", || {
        assert!(network.state().seatings().is_empty(), "the shard heeds no preview");
    });
}

/// The way out of meet-x7.
#[test]
fn it_is_once_the_operators_go_on_without_that_shard_again() {
    let mut network = a_dead_seat_of_governance_after_changes_that_a_shard_has_missed(2);
    assert_eq!(network.state().seating_awaits(&network.state().seatings()[0]), Some(A));
    network.order(Action::GoOnWithout { shard: A });
    assert!(a_credit_lands(&mut network));
    assert_eq!(network.state().totals().seats_replaced, 3);
    network.audit();
}

/// Keys have left governance in the past. Another dies beside two liars, and C is added before A has set that one aside.
fn a_shard_is_added_as_a_dead_seat_of_governance_waits(past_changes: usize) -> Network {
    let mut network = Network::start(Setting::paused(2, past_changes as u64 + 8));
    network.is_quiet = true;
    let [late, first] = [A, GOV].map(|shard| network.committee(shard).keys());
    for &validator in &first[..past_changes] {
        network.carry_out(Action::Replace { validator, standby: None });
    }
    network.kill([first[2]]);
    network.meddle(move |from, _, it| {
        !(matches!(it, PeerMessage::Relay(_)) && (first[5..].contains(&from) || late.contains(&from)))
    });
    network.order(Action::Replace { validator: first[2], standby: None });
    network.until("the orders are out", |it| it.state().seatings()[0].aware.is_some());
    network.order(Action::AddShard { standbys: Vec::new() });
    let_two_relay_nothing(&mut network, [first[5], first[6]]);
    network.wait(secs(60));
    network
}

#[test]
fn a_dead_seat_of_governance_beside_two_liars_is_filled_though_a_shard_is_added_meanwhile() {
    let mut network = a_shard_is_added_as_a_dead_seat_of_governance_waits(1);
    assert!(network.state().seatings().is_empty(), "the added shard heeds no preview");
    network.audit();
}

/// Until governance has sent it one, its directory is that of the genesis. So it counts from its charter.
#[test]
fn also_if_two_keys_have_left_governance_since_the_genesis() {
    let mut network = a_shard_is_added_as_a_dead_seat_of_governance_waits(2);
    assert!(network.state().seatings().is_empty(), "the added shard heeds no preview");
    network.until("C serves", |it| it.state().role(C) == Some(governance::Role::Serving));
    assert_eq!(network.state().totals().seats_replaced, 3);
    network.audit();
}
