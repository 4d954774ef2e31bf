//! G3, G4: ordinary work on hosts retires no key.

use crate::network::{A, B, GOV, Network, Setting, secs, standby};
use protocol::wire::PeerMessage;
use protocol::{Action, Policy, PublicKey, Rules, SEATS, fixtures};

fn causes(network: &Network) -> Vec<&'static str> {
    network.state().decisions().map(|decision| decision.cause.word()).collect()
}

#[test]
fn a_new_network_outlasts_five_minutes_without_a_host_and_reboots_in_turn_and_still_replaces_the_dead() {
    let mut network = Network::start(Setting { shards: 1, standbys: 2, policy: Policy::for_new_networks() });
    network.is_quiet = true;
    let committees = [GOV, A].map(|shard| network.committee(shard).keys());
    for seat in 0..SEATS {
        let host = committees.map(|keys| keys[seat]);
        network.crash(host, true);
        network.wait(secs(if seat == 0 { 300 } else { 16 }));
        network.open_gates();
        network.boot(host);
        network.until("the host is back", |it| host.iter().all(|&key| it.is_active(key)));
    }
    network.audit();
    assert_eq!((causes(&network), network.state().spares().len()), (vec![], 2));

    network.kill([committees[1][0]]);
    network.wait(secs(590));
    assert!(causes(&network).is_empty());
    network.until("it is replaced", |it| it.state().totals().seats_replaced == 1);
}

/// Returns once its replacement is decided. No standby can catch up, until the caller meddles otherwise.
pub fn stay_away(network: &mut Network, key: PublicKey) {
    let standbys = [0, 1].map(|number| standby(number).1.key);
    network.is_quiet = true;
    network.meddle(move |_, to, message| !(standbys.contains(&to) && matches!(message, PeerMessage::CatchUp(_))));
    network.crash([key], true);
    network.until("it is to be replaced", |it| !it.state().seatings().is_empty());
}

#[test]
fn a_validator_that_is_back_in_time_keeps_its_seat_and_the_standby_serves_the_next_one() {
    for shard in [A, GOV] {
        let mut network = Network::start(Setting::unpaused(1, 2));
        let keys = network.committee(shard).keys();
        stay_away(&mut network, keys[1]);
        network.boot([keys[1]]);
        network.until("it takes part", |it| it.is_active(keys[1]));
        network.wait(secs(1));
        network.meddle(|_, _, _| true);
        network.wait(secs(20));
        assert_eq!(causes(&network), ["dead", "back"]);
        assert_eq!((network.committee(shard).keys(), network.state().spares().len()), (keys, 1));
        assert!(network.machines.values().all(|it| !it.retired));

        network.open_gates();
        network.kill([keys[3]]);
        network.until("the dead one is replaced", |it| it.state().totals().seats_replaced == 1);
        assert_eq!(network.state().spares().len(), 1);
        network.audit();
    }
}

#[test]
fn operators_can_move_a_reserve_and_remove_it() {
    let mut network = Network::start(Setting::unpaused(1, 2));
    let late = network.committee(A).keys()[1];
    stay_away(&mut network, late);
    let reserve = network.state().seatings()[0].incoming.key;
    let move_it = Action::SetEndpoint { validator: reserve, endpoint: "elsewhere:7000".into() };
    assert_eq!(network.state().plan(&move_it), Err(governance::Refused::SeatsBusy(A)));
    network.boot([late]);
    network.until("it keeps its seat", |it| it.state().seatings().is_empty());
    network.meddle(|_, _, _| true);

    network.carry_out(move_it);
    assert_eq!(network.state().directory().standby(&reserve).unwrap().endpoint, "elsewhere:7000");
    network.carry_out(Action::RemoveStandby { key: reserve });
    network.until("its key is retired", |it| it.machines[&reserve].retired);
}

#[test]
fn it_is_replaced_all_the_same_under_rules_4_or_on_the_operators_order() {
    for rules in [Rules::V4, Rules::V5] {
        let mut network = Network::start_with(rules, Setting::unpaused(1, 2));
        let late = network.committee(A).keys()[1];
        if rules == Rules::V5 {
            network.meddle(|_, _, message| !matches!(message, PeerMessage::CatchUp(_)));
            network.order(Action::Replace { validator: late, standby: None });
        }
        stay_away(&mut network, late);
        network.boot([late]);
        network.wait(secs(10));
        network.meddle(|_, _, _| true);
        network.until("it is retired", |it| it.machines[&late].retired);
    }
}

#[test]
fn many_standbys_are_listed_all_or_none() {
    let network = Network::start(Setting::paused(1, 1));
    let plan = |numbers: Vec<u64>| {
        let standbys = numbers.into_iter().map(|number| (standby(number).1, Some("north".into()))).collect();
        network.state().plan(&Action::AddStandbys { standbys }).map(|plan| plan.acts.len())
    };
    use governance::Refused::*;
    assert_eq!(plan((1..=100).collect()), Ok(200));
    assert_eq!(plan((1..=200).collect()), Err(TooManyAtOnce));
    assert_eq!(plan(vec![1, 0]), Err(KeyTaken(standby(0).1.key)));
    assert_eq!(plan(vec![1, 2, 1]), Err(KeyTaken(standby(1).1.key)));
    assert_eq!(plan(vec![]), Err(NothingToDo));
}

#[test]
fn a_dead_validator_is_replaced_while_another_shard_is_stalled() {
    let mut network = Network::start(Setting::paused(2, 1));
    network.is_quiet = true;
    let (stalled, dead) = (network.committee(A).keys(), network.committee(B).keys()[3]);
    network.kill([stalled[0], stalled[1], stalled[2], dead]);
    let decision = network.order(Action::Replace { validator: dead, standby: None });
    network.wait(secs(60));
    let is_done = network.state().is_done(decision);
    fixtures::expected_failure("K67", "it still sits", || assert!(is_done, "it still sits"));
    network.boot([stalled[0], stalled[1], stalled[2]]);
    network.see_through(decision);
}

#[test]
fn peers_that_restart_while_the_standby_catches_up_do_not_call_a_replacement_off() {
    for pause in [1, 3, 6].map(secs) {
        let mut network = Network::start(Setting::unpaused(1, 2));
        let keys = network.committee(A).keys();
        stay_away(&mut network, keys[1]);
        network.kill(keys[3..].to_vec());
        network.boot(keys[3..].to_vec());
        network.wait(pause);
        network.meddle(|_, _, _| true);
        network.until("it is replaced", |it| it.state().totals().seats_replaced == 1);
        assert!(!causes(&network).contains(&"back"), "after {pause:?}");
    }
}

#[test]
fn nor_does_a_shard_that_is_out_of_touch_meanwhile() {
    let mut network = Network::start(Setting::unpaused(1, 2));
    let (keys, governors) = (network.committee(A).keys(), network.committee(GOV).keys());
    let standbys = [0, 1].map(|number| standby(number).1.key);
    stay_away(&mut network, keys[1]);
    let passes = move |from, to| !(keys.contains(&from) && governors.contains(&to));
    network.meddle(move |from, to, _| passes(from, to) && !(keys.contains(&from) && standbys.contains(&to)));
    network.wait(secs(7));
    network.meddle(move |from, to, _| passes(from, to));
    network.wait(secs(10 + u64::from(network.state().policy().catch_up_limit_ms) / 1_000));
    assert!(!causes(&network).contains(&"back"), "{:?}", causes(&network));
    network.meddle(|_, _, _| true);
    network.until("it is replaced", |it| it.state().totals().seats_replaced == 1);
    assert!(!causes(&network).contains(&"back"), "{:?}", causes(&network));
}
