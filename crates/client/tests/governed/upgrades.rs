//! U4, U5: the switch to rules 5, under load and with other work in flight.

use crate::network::{A, B, C, GOV, Network, Setting, secs};
use protocol::wire::{ConsensusMessage, PeerMessage};
use protocol::{Action, Rules, ShardId};
use std::cell::Cell;
use std::rc::Rc;

const UPGRADE: Action = Action::Upgrade { rules: Rules::V5 };

fn start(standbys: u64) -> Network {
    let mut network = Network::start_with(Rules::V4, Setting::paused(2, standbys));
    network.open_gates();
    network
}

fn rules<const N: usize>(network: &Network, shards: [ShardId; N]) -> [u16; N] {
    shards.map(|shard| network.foremost(shard).chain().tip().rules().0)
}

#[test]
fn it_ends_no_epoch_and_a_shard_that_is_added_later_switches_first_of_all() {
    let mut network = start(7);
    let (began, committees) = (network.now().moment, [GOV, A, B].map(|shard| network.committee(shard)));
    network.carry_out(UPGRADE);
    network.wait(secs(1));
    assert_eq!(rules(&network, [GOV, A, B]), [5; 3]);
    assert_eq!([GOV, A, B].map(|shard| network.committee(shard)), committees);
    assert!(network.gate.longest_wait(began, network.now().moment) < secs(1) / 10);

    let founding = network.order(Action::AddShard { standbys: Vec::new() });
    network.until("it is founded", |network| {
        let chains = network.machines.values().filter_map(|it| Some(it.validator.as_ref()?.chain()));
        for tip in chains.filter(|chain| chain.shard() == C).map(|chain| chain.tip()) {
            assert_eq!(tip.rules() == Rules::V5, tip.counts(GOV).received > 0);
        }
        network.state().is_done(founding)
    });
    assert_eq!(rules(&network, [C]), [5]);
    network.audit();
}

#[test]
fn a_move_a_replacement_and_a_founding_that_are_under_way_finish() {
    let mut network = start(8);
    let actions = [
        Action::Move { from: A, to: Some(B), buckets: 4000 },
        Action::Replace { validator: network.committee(B).keys()[2], standby: None },
        Action::AddShard { standbys: Vec::new() },
        UPGRADE,
    ];
    let orders = actions.map(|action| network.order(action));
    assert!(orders[..3].iter().all(|&order| !network.state().is_done(order)));
    orders.into_iter().for_each(|order| _ = network.see_through(order));
    assert_eq!(rules(&network, [GOV, A, B, C]), [5; 4]);
    network.audit();
}

#[test]
fn a_stalled_shard_switches_once_it_is_rescued() {
    let mut network = start(3);
    let keys = network.committee(B).keys();
    network.kill(keys[4..].to_vec());
    network.until("it is marked", |network| network.state().directory().is_stalled(B));
    let upgrade = network.order(UPGRADE);
    network.wait(secs(3));
    assert_eq!(rules(&network, [GOV, A, B]), [5, 5, 4]);
    assert_eq!(network.state().upgrade_under_way(), Some((upgrade, vec![B])));

    network.carry_out(Action::Rescue { shard: B, survivors: keys[..4].to_vec() });
    network.see_through(upgrade);
    assert_eq!(rules(&network, [B]), [5]);
    network.audit();
}

#[test]
fn a_view_change_drops_the_switching_block_and_the_next_leader_switches() {
    let mut network = start(0);
    let (leader, dropped) = (network.leader(A), Rc::new(Cell::new(None)));
    let noted = dropped.clone();
    network.meddle(move |from, _, message| {
        if let PeerMessage::Consensus(ConsensusMessage::Proposal(it)) = message
            && from == leader
            && it.block.body.entries.iter().any(switches)
        {
            noted.set(noted.get().or(Some(it.block.header.id())));
        }
        from != leader || noted.get().is_none()
    });
    network.carry_out(UPGRADE);
    network.meddle(|_, _, _| true);
    network.wait(secs(3));

    let (dropped, chain) = (dropped.get().unwrap(), network.validator(leader).unwrap().chain());
    assert!(chain.final_hash(dropped.height).is_some_and(|hash| hash != dropped.hash));
    assert_eq!(chain.tip().rules(), Rules::V5);
    network.audit();
}

/// R9. Every fare of a lone shard wants a mark.
#[test]
fn marks_neither_pile_up_nor_slow_fares_while_governance_is_down() {
    let [before, after] = [Rules::V4, Rules::V5].map(|rules| {
        let mut network = Network::start_with(rules, Setting::paused(1, 0));
        network.open_gates();
        network.wait(secs(2));
        let (began, keys) = (network.now().moment, network.committee(GOV).keys());
        network.kill(keys);
        network.wait(secs(30));
        assert_eq!(network.foremost(A).chain().backlog(), u64::from(rules == Rules::V5));
        let longest_wait = network.gate.longest_wait(began, network.now().moment);

        network.close_gates();
        network.boot(keys);
        network.until("the marks are acknowledged", |network| network.foremost(A).chain().backlog() == 0);
        longest_wait
    });
    assert!(after <= before + before / 10, "{after:?} against {before:?}");
}

fn switches(entry: &protocol::Entry) -> bool {
    matches!(entry, protocol::Entry::Slice(slice) if slice.entries.iter().any(|it| it.rules() == Rules::V5))
}
