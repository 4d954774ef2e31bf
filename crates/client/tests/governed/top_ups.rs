//! A top-up's receipt comes from the payer's shard, before the rider's shard has the credit.

use crate::gate::{MERCHANTS, RIDERS, address};
use crate::moves::{cut_stream, move_account};
use crate::network::{A, B, C, GOV, Network, Setting, millis, secs};
use protocol::wire::{PeerMessage, Refusal, Relay, Reply};
use protocol::{AccessRole, Action, Amount, Outcome, Roles, Transfer, fixtures};
use ridgeline_client::{Done, Operation, Subject, Unknown};
use std::time::Duration;

const LACKS_READ: Refusal = Refusal::Lacks(AccessRole::Read);

fn pay(network: &mut Network, payer: u64, payee: u64, amount: u64) -> Outcome {
    let expiry = network.now().time + secs(30);
    let transfer = Transfer { expiry, ..fixtures::transfer(payer, payee, amount, 0).transfer };
    let Done::Pay(payment) = network.perform(Operation::Pay(transfer.sign(&fixtures::wallet(payer)))) else { panic!() };
    let receipt = payment.receipt().unwrap();
    network.gate.token.observe_receipt(receipt);
    receipt.settlement.outcome
}

/// An empty wallet is topped up from another shard, whose credits are lost on the way for now. Returns its number.
fn top_up(network: &mut Network) -> u64 {
    let home = |account: u64| network.genesis.directory.shard_of(&address(account));
    let treasury = RIDERS.clone().find(|&it| home(it) == A).unwrap();
    let rider = MERCHANTS.clone().find(|&it| home(it) == B).unwrap();
    network.meddle(|_, _, message| !matches!(message, PeerMessage::Relay(_)));
    assert!(matches!(pay(network, treasury, rider, 1000), Outcome::Paid(_)));
    network.wait(secs(3));
    rider
}

#[test]
fn a_rider_who_holds_the_receipt_of_a_top_up_is_not_declined_for_want_of_it() {
    let mut network = Network::start(Setting::paused(2, 0));
    let rider = top_up(&mut network);
    let awaited = network.gate.token.awaited_by(address(rider)).unwrap();
    let wait = Operation::Read(Subject::Account(address(rider)), awaited);
    assert!(matches!(network.perform(wait.clone()), Done::Read(Err(_))));
    network.meddle(|_, _, _| true);
    assert!(matches!(network.perform(wait), Done::Read(Ok(_))));
    assert!(matches!(pay(&mut network, rider, RIDERS.start, 250), Outcome::Paid(_)));
}

/// The credit is addressed to the rider's old shard, which must pass it on. Each of its two legs is held up in turn.
#[test]
fn a_fare_waits_for_a_top_up_that_follows_its_rider_to_another_shard() {
    let mut network = Network::start(Setting::paused(3, 0));
    let rider = top_up(&mut network);
    let wait =
        Operation::Read(Subject::Account(address(rider)), network.gate.token.awaited_by(address(rider)).unwrap());
    cut_stream(&mut network, A, B);
    let decision = network.order(move_account(rider, C));
    network.see_through(decision);
    assert!(matches!(network.perform(wait.clone()), Done::Read(Err(_))));
    cut_stream(&mut network, B, C);
    assert!(matches!(network.perform(wait.clone()), Done::Read(Err(_))));
    assert_eq!(network.foremost(C).chain().balance(&address(rider)), Some(Amount::ZERO));

    network.meddle(|_, _, _| true);
    assert!(matches!(network.perform(wait.clone()), Done::Read(Ok(read)) if read.balance().0 == 1000));
    assert!(matches!(pay(&mut network, rider, RIDERS.start, 250), Outcome::Paid(_)));
    // A token that is used only much later must not wait for ever for a shard that has gone.
    network.carry_out(Action::Retire { shard: B });
    network.wait_until_settled();
    assert!(matches!(network.perform(wait), Done::Read(Ok(read)) if read.balance().0 == 750));
}

/// A card carries no read token, so this is when its app may call the top-up usable.
#[test]
fn a_top_up_can_be_spent_once_a_balance_shows_it() {
    let mut network = Network::start(Setting::paused(2, 0));
    let rider = top_up(&mut network);
    network.meddle(|_, _, _| true);
    assert_eq!(network.balance(rider), 1000);
    assert!(matches!(pay(&mut network, rider, RIDERS.start, 250), Outcome::Paid(_)));
}

/// V4: whether a key without `read` would now send the rider's fare.
fn is_released(network: &mut Network, rider: u64) -> bool {
    let awaited = network.gate.token.awaited_by(address(rider)).unwrap();
    let done = network.perform(Operation::Read(Subject::Account(address(rider)), awaited));
    matches!(done, Done::Read(Err(Unknown::Refused(LACKS_READ))))
}

#[test]
fn a_key_that_only_pays_waits_for_a_top_up_that_follows_its_rider() {
    let mut network = Network::start(Setting::paused(3, 0));
    crate::roles::set(&mut network, Roles::NONE);
    let rider = top_up(&mut network);
    cut_stream(&mut network, A, B);
    let decision = network.order(move_account(rider, C));
    network.see_through(decision);
    assert!(!is_released(&mut network, rider));
    cut_stream(&mut network, B, C);
    assert!(!is_released(&mut network, rider));
    assert_eq!(network.foremost(C).chain().balance(&address(rider)), Some(Amount::ZERO));

    network.meddle(|_, _, _| true);
    network.wait_until_settled();
    assert!(is_released(&mut network, rider));
    assert!(matches!(pay(&mut network, rider, RIDERS.start, 250), Outcome::Paid(_)));
}

/// The treasury's shard is cut off from governance, so the move does not settle.
#[test]
fn a_key_that_only_pays_does_not_wait_for_a_move_to_settle() {
    let mut network = Network::start(Setting::paused(3, 0));
    crate::roles::set(&mut network, Roles::NONE);
    let rider = top_up(&mut network);
    network.meddle(|_, _, _| true);
    let has_landed = |it: &Network, shard| it.foremost(shard).chain().balance(&address(rider)) == Some(Amount(1000));
    network.until("the credit has landed", |network| has_landed(network, B));
    cut_stream(&mut network, A, GOV);
    let decision = network.order(move_account(rider, C));
    network.see_through(decision);
    network.wait(secs(5));
    assert!(has_landed(&network, C) && !network.state().has_settled());
    assert!(is_released(&mut network, rider), "the fare waits");
}

#[test]
fn two_liars_and_a_validator_with_an_old_directory_release_no_fare() {
    let mut network = Network::start(Setting::paused(2, 0));
    network.order(Action::GrantAccess { key: crate::network::standby(9).1.key });
    crate::roles::set(&mut network, Roles::NONE);
    let rider = top_up(&mut network);
    let (keys, directory_version) = (network.committee(B).keys(), network.gate.token.directory_version() - 1);
    network.retell = Box::new(move |from, reply| match reply {
        Reply::Refused { ticket, .. } => match keys.iter().position(|&key| key == from) {
            Some(0 | 1) => vec![Reply::Refused { ticket, why: LACKS_READ }],
            Some(2) => vec![Reply::Refused { ticket, why: Refusal::Withheld { directory_version } }],
            _ => Vec::new(),
        },
        reply => vec![reply],
    });
    assert!(!is_released(&mut network, rider));
}

/// Slices are lost for so long after the top-up's receipt. Returns what became of the rider's fare, and how long that took.
fn tap_at_once(amount: u64, lost_for: Duration) -> (Outcome, Duration) {
    tap_at_once_in(Network::start(Setting::paused(3, 0)), amount, lost_for)
}

fn tap_at_once_in(mut network: Network, amount: u64, lost_for: Duration) -> (Outcome, Duration) {
    let home = |account: u64| network.genesis.directory.shard_of(&address(account));
    let treasury = RIDERS.clone().find(|&it| home(it) == A).unwrap();
    let rider = MERCHANTS.clone().find(|&it| home(it) == B).unwrap();
    network.balance(rider);
    network.meddle(|_, _, message| !matches!(message, PeerMessage::Relay(Relay::Slice(_))));
    if amount > 0 {
        assert!(matches!(pay(&mut network, treasury, rider, amount), Outcome::Paid(_)));
    }
    let (now, transfer) = (network.now(), fixtures::transfer(rider, treasury, 250, 0).transfer);
    let fare = Transfer { expiry: now.time + secs(30), ..transfer }.sign(&fixtures::wallet(rider));
    let op = network.gate.session.start(Operation::Pay(fare), secs(30), now);
    network.wait(lost_for);
    network.meddle(|_, _, _| true);
    let Done::Pay(payment) = network.finish(op) else { panic!() };
    assert_eq!(network.foremost(B).status().view_changes, 0);
    let took = network.now().moment.since(now.moment);
    (payment.receipt().unwrap().settlement.outcome, took)
}

/// Q9. Its client has long turned to the followers by then.
#[test]
fn a_cards_fare_waits_for_a_top_up_that_its_gate_has_not_seen() {
    assert!(matches!(tap_at_once(1000, millis(300)), (Outcome::Paid(_), took) if took < millis(450)));
}

#[test]
fn a_fare_that_no_credit_will_cover_is_still_declined_in_time() {
    assert!(matches!(tap_at_once(0, millis(0)), (Outcome::Declined, took) if took < millis(50)));
    assert!(matches!(tap_at_once(100, millis(0)), (Outcome::Declined, took) if took < millis(600)));
}

#[test]
fn a_shard_that_does_not_answer_slows_only_the_first_decline() {
    let mut network = Network::start(Setting::paused(2, 0));
    network.balance(MERCHANTS.start);
    network.meddle(|_, _, message| !matches!(message, PeerMessage::Relay(Relay::Payees { .. })));
    let [first, second] = [1, 2].map(|amount| {
        let began = network.now().moment;
        assert_eq!(pay(&mut network, MERCHANTS.start, RIDERS.start, amount), Outcome::Declined);
        network.now().moment.since(began)
    });
    assert!((millis(500)..millis(600)).contains(&first) && second < millis(50), "{first:?}, {second:?}");
}

#[test]
fn two_fares_at_once_wait_for_a_top_up_that_they_need_only_together() {
    let mut network = Network::start(Setting::paused(2, 0));
    let home = |account: u64| network.genesis.directory.shard_of(&address(account));
    let [treasury, rider] = [A, B].map(|shard| RIDERS.clone().find(|&it| home(it) == shard).unwrap());
    let balance = network.balance(rider);
    network.meddle(|_, _, message| !matches!(message, PeerMessage::Relay(Relay::Slice(_))));
    assert!(matches!(pay(&mut network, treasury, rider, balance), Outcome::Paid(_)));
    let now = network.now();
    let fares = [0, 1].map(|nonce| {
        let transfer = fixtures::transfer(rider, treasury, balance, nonce).transfer;
        let fare = Transfer { expiry: now.time + secs(30), ..transfer }.sign(&fixtures::wallet(rider));
        network.gate.session.start(Operation::Pay(fare), secs(30), now)
    });
    network.wait(millis(300));
    network.meddle(|_, _, _| true);
    let words = fares.map(|op| if let Done::Pay(payment) = network.finish(op) { payment.word() } else { panic!() });
    assert_eq!(words, ["paid"; 2]);
}

#[test]
fn a_fare_waits_for_seconds_if_three_seats_say_that_its_credit_is_coming() {
    assert!(matches!(tap_at_once(1000, secs(3)), (Outcome::Paid(_), took) if took < millis(3200)));
}

/// The top-up's leader is cut off, with its links still up, before it has sent the credit.
fn tap_as_the_leader_is_lost(amount: u64) -> (Outcome, Duration) {
    let mut network = Network::start(Setting::paused(3, 0));
    let home = |account: u64| network.genesis.directory.shard_of(&address(account));
    let treasury = RIDERS.clone().find(|&it| home(it) == A).unwrap();
    let rider = MERCHANTS.clone().find(|&it| home(it) == B).unwrap();
    network.balance(rider);
    network.meddle(|_, _, message| !matches!(message, PeerMessage::Relay(Relay::Slice(_))));
    if amount > 0 {
        assert!(matches!(pay(&mut network, treasury, rider, amount), Outcome::Paid(_)));
    }
    let leader = network.committee(A).key(network.foremost(A).status().leadership.leader);
    network.meddle(move |from, to, _| from != leader && to != leader);
    let began = network.now().moment;
    let outcome = pay(&mut network, rider, treasury, 250);
    assert_eq!(network.foremost(B).status().view_changes, 0);
    (outcome, network.now().moment.since(began))
}

#[test]
fn a_change_of_leader_in_the_shard_of_a_top_up_declines_nobody() {
    let (outcome, took) = tap_as_the_leader_is_lost(1000);
    assert!(matches!(outcome, Outcome::Paid(_)) && took < secs(1), "{outcome:?} after {took:?}");
    let (outcome, took) = tap_as_the_leader_is_lost(0);
    assert!(outcome == Outcome::Declined && took < millis(200), "{outcome:?} after {took:?}");
}

#[test]
fn a_shard_that_was_silent_once_is_waited_for_again() {
    let mut network = Network::start(Setting::paused(3, 0));
    let penniless = MERCHANTS.clone().find(|&it| network.genesis.directory.shard_of(&address(it)) == B).unwrap();
    network.meddle(|_, _, message| !matches!(message, PeerMessage::Relay(Relay::Payees { .. })));
    assert_eq!(pay(&mut network, penniless, RIDERS.start, 1), Outcome::Declined);
    network.meddle(|_, _, _| true);
    network.wait(millis(200));
    assert!(matches!(tap_at_once_in(network, 1000, millis(300)), (Outcome::Paid(_), _)));
}

#[test]
fn two_liars_who_promise_a_credit_hold_up_a_decline_for_only_half_a_second() {
    let mut network = Network::start(Setting::paused(2, 0));
    let penniless = MERCHANTS.clone().find(|&it| network.genesis.directory.shard_of(&address(it)) == B).unwrap();
    network.balance(penniless);
    let (committee, leader) = (network.committee(A), network.foremost(A).status().leadership.leader);
    let liars = [leader, leader.after(1)].map(|seat| committee.key(seat));
    network.meddle(move |from, _, message| {
        if let (PeerMessage::Relay(Relay::Payees { payees, .. }), true) = (message, liars.contains(&from)) {
            payees.push(protocol::wire::PayeeTag::of(&address(penniless)));
        }
        true
    });
    let began = network.now().moment;
    assert_eq!(pay(&mut network, penniless, RIDERS.start, 1), Outcome::Declined);
    assert!((millis(500)..millis(600)).contains(&network.now().moment.since(began)));
}

#[test]
fn a_cards_fare_waits_for_a_top_up_that_goes_by_way_of_its_old_shard() {
    let mut network = Network::start(Setting::paused(3, 0));
    let rider = top_up(&mut network);
    cut_stream(&mut network, A, B);
    let decision = network.order(move_account(rider, C));
    network.see_through(decision);
    let (now, transfer) = (network.now(), fixtures::transfer(rider, RIDERS.start, 250, 0).transfer);
    let fare = Transfer { expiry: now.time + secs(30), ..transfer }.sign(&fixtures::wallet(rider));
    let op = network.gate.session.start(Operation::Pay(fare), secs(30), now);
    network.wait(millis(100));
    network.meddle(|_, _, _| true);
    // The stream has been cut for long, so it would be slow to try again by itself.
    network.perform(Operation::Read(Subject::Counts(B), network.gate.token.clone()));
    assert!(matches!(network.finish(op), Done::Pay(payment) if payment.word() == "paid"));
}

#[test]
fn a_shard_that_is_back_is_waited_for_though_governance_cannot_say_so() {
    let mut network = Network::start(Setting::paused(3, 0));
    network.balance(RIDERS.start);
    let three = network.committee(A).keys()[4..].to_vec();
    network.kill(three.clone());
    network.until("it is marked", |it| it.foremost(B).chain().directory().is_stalled(A));
    network.balance(MERCHANTS.clone().find(|&it| network.genesis.directory.shard_of(&address(it)) == B).unwrap());
    network.wait(secs(1));
    network.kill(network.committee(GOV).keys());
    network.boot(three);
    network.wait(secs(5));
    assert!(matches!(tap_at_once_in(network, 1000, millis(300)), (Outcome::Paid(_), _)));
}

/// An empty wallet of B is topped up from each of these shards, and sends a fare for each. The credits are lost for now.
fn fares_for_top_ups_from(network: &mut Network, shards: &[protocol::ShardId]) -> Vec<ridgeline_client::OpId> {
    let directory = network.genesis.directory.clone();
    let home = |account: u64| directory.shard_of(&address(account));
    let rider = MERCHANTS.clone().find(|&it| home(it) == B).unwrap();
    network.balance(rider);
    network.meddle(|_, _, message| !matches!(message, PeerMessage::Relay(Relay::Slice(_))));
    for &shard in shards {
        let treasury = RIDERS.clone().find(|&it| home(it) == shard).unwrap();
        assert!(matches!(pay(network, treasury, rider, 250), Outcome::Paid(_)));
    }
    let now = network.now();
    Vec::from_iter((0..shards.len() as u64).map(|nonce| {
        let fare = Transfer {
            expiry: now.time + secs(30),
            ..fixtures::transfer(rider, RIDERS.start, 250, nonce as _).transfer
        };
        network.gate.session.start(Operation::Pay(fare.sign(&fixtures::wallet(rider))), secs(30), now)
    }))
}

fn assert_paid_once_all_is_well(mut network: Network, fares: Vec<ridgeline_client::OpId>) {
    network.meddle(|_, _, _| true);
    for op in fares {
        assert!(matches!(network.finish(op), Done::Pay(payment) if payment.word() == "paid"));
    }
}

#[test]
fn a_fare_waits_for_a_second_top_up_if_another_has_taken_the_first() {
    let mut network = Network::start(Setting::paused(3, 0));
    let fares = fares_for_top_ups_from(&mut network, &[A, C]);
    network.wait(millis(20));
    cut_stream(&mut network, C, B);
    network.wait(millis(250));
    assert_paid_once_all_is_well(network, fares);
}

#[test]
fn any_three_seats_of_a_top_ups_shard_keep_its_fare_waiting() {
    let mut network = Network::start(Setting::paused(3, 0));
    let fares = fares_for_top_ups_from(&mut network, &[A]);
    let (committee, leader) = (network.committee(A), network.foremost(A).status().leadership.leader);
    let mute = [1, 2, 3].map(|steps| committee.key(leader.after(steps)));
    network.meddle(move |from, _, message| match message {
        PeerMessage::Relay(Relay::Payees { .. }) => !mute.contains(&from),
        other => !matches!(other, PeerMessage::Relay(Relay::Slice(_))),
    });
    network.wait(secs(1));
    assert_paid_once_all_is_well(network, fares);
}

/// Three followers of the rider's shard are cut off for a second, which costs its leader the lead. Credits to another payee keep coming.
fn tap_in_a_stall(top_up_at: u64) -> &'static str {
    let mut network = Network::start(Setting::paused(3, 0));
    let home = |account: u64| network.genesis.directory.shard_of(&address(account));
    let [treasury, shop] = [A, B].map(|shard| RIDERS.clone().find(|&it| home(it) == shard).unwrap());
    let rider = MERCHANTS.clone().find(|&it| home(it) == B).unwrap();
    network.balance(rider);
    let (committee, leader) = (network.committee(B), network.foremost(B).status().leadership.leader);
    let paused = [1, 2, 3].map(|steps| committee.key(leader.after(steps)));
    network.meddle(move |from, to, _| !paused.contains(&from) && !paused.contains(&to));
    let (began, mut op) = (network.now().moment, None);
    for step in 0.. {
        pay(&mut network, treasury, shop, step + 1);
        if step == top_up_at {
            assert!(matches!(pay(&mut network, treasury, rider, 1000), Outcome::Paid(_)));
            let (now, transfer) = (network.now(), fixtures::transfer(rider, shop, 250, 0).transfer);
            let fare = Transfer { expiry: now.time + secs(30), ..transfer }.sign(&fixtures::wallet(rider));
            op = Some(network.gate.session.start(Operation::Pay(fare), secs(30), now));
        }
        network.wait(millis(20));
        if op.is_some() && network.now().moment.since(began) >= secs(1) {
            break;
        }
    }
    network.meddle(|_, _, _| true);
    let Done::Pay(payment) = network.finish(op.unwrap()) else { panic!() };
    payment.word()
}

#[test]
fn a_stall_of_the_riders_own_shard_declines_nobody() {
    assert_eq!([0, 1, 3, 6, 10, 15, 20, 25].map(tap_in_a_stall), ["paid"; 8]);
}

/// No other shard answers, so the new leader would hold the forwarded fare for longer than its followers allow.
#[test]
fn a_new_leader_is_not_replaced_for_holding_an_empty_cards_fare() {
    let mut network = Network::start(Setting::paused(3, 0));
    let penniless = MERCHANTS.clone().find(|&it| network.genesis.directory.shard_of(&address(it)) == B).unwrap();
    network.balance(penniless);
    let (committee, leader) = (network.committee(B), network.foremost(B).status().leadership.leader);
    let paused = [1, 2, 3].map(|steps| committee.key(leader.after(steps)));
    network.meddle(move |from, to, _| !paused.contains(&from) && !paused.contains(&to));
    let (now, transfer) = (network.now(), fixtures::transfer(penniless, RIDERS.start, 250, 0).transfer);
    let fare = Transfer { expiry: now.time + secs(30), ..transfer }.sign(&fixtures::wallet(penniless));
    let op = network.gate.session.start(Operation::Pay(fare), secs(30), now);
    network.wait(secs(1));
    network.meddle(|_, _, message| !matches!(message, PeerMessage::Relay(Relay::Payees { .. })));
    assert!(matches!(network.finish(op), Done::Pay(payment) if payment.word() == "declined"));
    let took = network.now().moment.since(now.moment);
    assert!(took < millis(1400), "{took:?}");
    network.wait(secs(2));
    assert_eq!(network.foremost(B).status().view_changes, 1);
}

/// The rider's shard changes its leader while the fare waits. For `late_by` after that, only what `passes` reaches it from other shards.
fn tap_under_a_new_leader(amount: u64, late_by: Duration, passes: fn(&Relay) -> bool) -> (&'static str, Duration) {
    let mut network = Network::start(Setting::paused(3, 0));
    let home = |account: u64| network.genesis.directory.shard_of(&address(account));
    let treasury = RIDERS.clone().find(|&it| home(it) == A).unwrap();
    let rider = MERCHANTS.clone().find(|&it| home(it) == B).unwrap();
    network.balance(rider);
    let (committee, leader) = (network.committee(B), network.foremost(B).status().leadership.leader);
    let (seats, paused) = (committee.keys(), [1, 2, 3].map(|steps| committee.key(leader.after(steps))));
    let is_kept_out = move |from, to, message: &PeerMessage| {
        matches!(message, PeerMessage::Relay(it) if !passes(it)) && seats.contains(&to) && !seats.contains(&from)
    };
    network.meddle(move |from, to, it| !paused.contains(&from) && !paused.contains(&to) && !is_kept_out(from, to, it));
    assert!(matches!(pay(&mut network, treasury, rider, amount), Outcome::Paid(_)));
    let (now, transfer) = (network.now(), fixtures::transfer(rider, treasury, 250, 0).transfer);
    let fare = Transfer { expiry: now.time + secs(30), ..transfer }.sign(&fixtures::wallet(rider));
    let op = network.gate.session.start(Operation::Pay(fare), secs(30), now);
    network.wait(secs(1));
    network.meddle(move |from, to, it| !is_kept_out(from, to, it));
    network.wait(late_by);
    network.meddle(|_, _, _| true);
    let Done::Pay(payment) = network.finish(op) else { panic!() };
    let took = network.now().moment.since(now.moment);
    network.wait(secs(2));
    assert_eq!(network.foremost(B).status().view_changes, 1);
    (payment.word(), took)
}

fn is_no_slice(message: &Relay) -> bool {
    !matches!(message, Relay::Slice(_))
}

#[test]
fn a_new_leader_waits_for_a_late_credit_that_it_has_heard_of() {
    assert_eq!([400, 700, 2000].map(|ms| tap_under_a_new_leader(1000, millis(ms), is_no_slice).0), ["paid"; 3]);
}

#[test]
fn a_new_leader_declines_a_fare_that_its_late_credit_does_not_cover() {
    let (word, took) = tap_under_a_new_leader(100, millis(400), is_no_slice);
    assert!(word == "declined" && took < secs(3), "{word} after {took:?}");
}

/// Q10: what [`Client::top_up`](ridgeline_client::Client::top_up) waits for.
fn has_landed(network: &mut Network, rider: u64) -> bool {
    let awaited = network.gate.token.awaited_by(address(rider)).unwrap();
    matches!(network.perform(Operation::Read(Subject::Account(address(rider)), awaited)), Done::Read(Ok(_)))
}

#[test]
fn a_top_up_that_has_landed_is_spent_under_a_new_leader_though_its_shard_is_silent() {
    let mut network = Network::start(Setting::paused(3, 0));
    let rider = top_up(&mut network);
    assert!(!has_landed(&mut network, rider));
    network.meddle(|_, _, _| true);
    assert!(has_landed(&mut network, rider));
    let leader = network.committee(B).key(network.foremost(B).status().leadership.leader);
    network.meddle(move |from, to, it| from != leader && to != leader && !matches!(it, PeerMessage::Relay(_)));
    assert!(matches!(pay(&mut network, rider, RIDERS.start, 1000), Outcome::Paid(_)));
    assert!(network.foremost(B).status().view_changes > 0);
}

/// The credit reaches only the leader, whose block reaches only its successor, and is dropped. It comes again after a second.
fn tap_after_a_dropped_credit(tap_after_ms: u64) -> &'static str {
    let mut network = Network::start(Setting::paused(3, 0));
    let home = |account: u64| network.genesis.directory.shard_of(&address(account));
    let treasury = RIDERS.clone().find(|&it| home(it) == A).unwrap();
    let rider = MERCHANTS.clone().find(|&it| home(it) == B).unwrap();
    network.balance(rider);
    let (committee, seat) = (network.committee(B), network.foremost(B).status().leadership.leader);
    let (seats, leader, successor) = (committee.keys(), committee.key(seat), committee.key(seat.after(1)));
    network.meddle(move |from, to, message| match message {
        PeerMessage::Relay(Relay::Slice(_)) if seats.contains(&to) => to == leader,
        PeerMessage::Consensus(_) if from == leader => to == successor,
        _ => from != leader || !seats.contains(&to),
    });
    assert!(matches!(pay(&mut network, treasury, rider, 1000), Outcome::Paid(_)));
    network.wait(millis(tap_after_ms));
    let (now, transfer) = (network.now(), fixtures::transfer(rider, treasury, 250, 0).transfer);
    let fare = Transfer { expiry: now.time + secs(30), ..transfer }.sign(&fixtures::wallet(rider));
    let op = network.gate.session.start(Operation::Pay(fare), secs(30), now);
    network.wait(secs(1));
    network.meddle(|_, _, _| true);
    let Done::Pay(payment) = network.finish(op) else { panic!() };
    assert_eq!(network.foremost(B).status().view_changes, 1);
    payment.word()
}

#[test]
fn a_new_leader_that_has_executed_a_dropped_block_waits_for_a_top_up() {
    assert_eq!([0, 20, 50, 100, 150].map(tap_after_a_dropped_credit), ["paid"; 5]);
}

/// The successor's own wait has run out before the leader gets the credit. Only then does the leader's block go as above.
fn tap_long_before_a_dropped_credit(ms: u64) -> &'static str {
    let mut network = Network::start(Setting::paused(3, 0));
    let home = |account: u64| network.genesis.directory.shard_of(&address(account));
    let treasury = RIDERS.clone().find(|&it| home(it) == A).unwrap();
    let rider = MERCHANTS.clone().find(|&it| home(it) == B).unwrap();
    network.balance(rider);
    let (committee, seat) = (network.committee(B), network.foremost(B).status().leadership.leader);
    let (seats, leader, successor) = (committee.keys(), committee.key(seat), committee.key(seat.after(1)));
    network.meddle(move |from, to, message| match message {
        PeerMessage::Relay(Relay::Slice(_)) => !seats.contains(&to),
        PeerMessage::Relay(Relay::Payees { .. }) => to != successor,
        PeerMessage::Forward(_) => from != successor,
        _ => true,
    });
    assert!(matches!(pay(&mut network, treasury, rider, 1000), Outcome::Paid(_)));
    let (now, transfer) = (network.now(), fixtures::transfer(rider, treasury, 250, 0).transfer);
    let fare = Transfer { expiry: now.time + secs(30), ..transfer }.sign(&fixtures::wallet(rider));
    let op = network.gate.session.start(Operation::Pay(fare), secs(30), now);
    network.wait(millis(ms));
    network.meddle(move |from, to, message| match message {
        PeerMessage::Relay(Relay::Slice(_)) if seats.contains(&to) => to == leader,
        PeerMessage::Consensus(_) if from == leader => to == successor,
        PeerMessage::Forward(_) if to == leader => false,
        _ => from != leader || !seats.contains(&to),
    });
    network.wait(secs(1));
    network.meddle(|_, _, _| true);
    let Done::Pay(payment) = network.finish(op) else { panic!() };
    assert_eq!(network.foremost(B).status().view_changes, 1);
    payment.word()
}

#[test]
fn a_dropped_block_does_not_end_a_fares_last_wait() {
    assert_eq!([650, 700, 750, 800, 850, 900, 1000, 1100].map(tap_long_before_a_dropped_credit), ["paid"; 8]);
}

/// The leader is cut off, and puts the credit and the fare in blocks that nobody gets. The next one waits for the credit.
fn tap_under_a_leader_that_is_cut_off(returns_first: bool) -> &'static str {
    let mut network = Network::start(Setting::paused(3, 0));
    let home = |account: u64| network.genesis.directory.shard_of(&address(account));
    let treasury = RIDERS.clone().find(|&it| home(it) == A).unwrap();
    let rider = MERCHANTS.clone().find(|&it| home(it) == B).unwrap();
    network.balance(rider);
    let committee = network.committee(B);
    let (seats, leader) = (committee.keys(), committee.key(network.foremost(B).status().leadership.leader));
    let is_cut = move |from, to| from == leader && seats.contains(&to) || to == leader && seats.contains(&from);
    network.meddle(move |from, to, message| match message {
        PeerMessage::Relay(Relay::Slice(_)) if seats.contains(&to) => to == leader,
        _ => !is_cut(from, to),
    });
    assert!(matches!(pay(&mut network, treasury, rider, 1000), Outcome::Paid(_)));
    let (now, transfer) = (network.now(), fixtures::transfer(rider, treasury, 250, 0).transfer);
    let fare = Transfer { expiry: now.time + secs(30), ..transfer }.sign(&fixtures::wallet(rider));
    let op = network.gate.session.start(Operation::Pay(fare), secs(30), now);
    network.wait(secs(1));
    network.meddle(move |from, to, message| match message {
        PeerMessage::Relay(Relay::Slice(_)) => !seats.contains(&to),
        _ => returns_first || !is_cut(from, to),
    });
    network.wait(secs(1));
    network.meddle(move |from, to, _| !is_cut(from, to));
    let Done::Pay(payment) = network.finish(op) else { panic!() };
    payment.word()
}

#[test]
fn a_deposed_leader_that_returns_does_not_end_a_fares_wait() {
    assert_eq!([false, true].map(tap_under_a_leader_that_is_cut_off), ["paid"; 2]);
}

/// A follower hears nothing of its peers, from before the card has spent all that it had, or from after. The next top-up is late.
fn tap_beside_a_deaf_follower(misses_the_last_fare: bool) -> &'static str {
    let mut network = Network::start(Setting::paused(3, 0));
    let home = |account: u64| network.genesis.directory.shard_of(&address(account));
    let treasury = RIDERS.clone().find(|&it| home(it) == A).unwrap();
    let rider = MERCHANTS.clone().find(|&it| home(it) == B).unwrap();
    assert!(matches!(pay(&mut network, treasury, rider, 300), Outcome::Paid(_)));
    network.wait(secs(1));
    let committee = network.committee(B);
    let (seats, leader) = (committee.keys(), committee.key(network.foremost(B).status().leadership.leader));
    let follower = seats[(seats.iter().position(|&it| it == leader).unwrap() + 3) % seats.len()];
    network.meddle(move |_, to, _| !misses_the_last_fare || to != follower);
    assert!(matches!(pay(&mut network, rider, treasury, 300), Outcome::Paid(_)));
    network.wait(millis(100));
    network.meddle(move |_, to, message| match message {
        PeerMessage::Relay(Relay::Slice(_)) => !seats.contains(&to),
        _ => to != follower,
    });
    assert!(matches!(pay(&mut network, treasury, rider, 1000), Outcome::Paid(_)));
    if misses_the_last_fare {
        // Q10: such a follower ends the wait of Q9, so only a top-up that has landed is safe.
        assert!(!has_landed(&mut network, rider));
        network.meddle(move |_, to, _| to != follower);
        assert!(has_landed(&mut network, rider));
    }
    let (now, transfer) = (network.now(), fixtures::transfer(rider, treasury, 250, 0).transfer);
    let fare = Transfer { expiry: now.time + secs(30), ..transfer }.sign(&fixtures::wallet(rider));
    let op = network.gate.session.start(Operation::Pay(fare), secs(30), now);
    network.wait(millis(450));
    network.meddle(|_, _, _| true);
    let Done::Pay(payment) = network.finish(op) else { panic!() };
    payment.word()
}

#[test]
fn a_follower_that_is_behind_has_no_fare_declined_whose_top_up_is_done() {
    assert_eq!([false, true].map(tap_beside_a_deaf_follower), ["paid"; 2]);
}

/// A stranger's debits of the rider, and then the rider's fare. Returns how long the denials took, and the fare's outcome.
fn tap_after_a_strangers_debits(top_up: u64) -> (Duration, &'static str) {
    let mut network = Network::start(Setting::paused(3, 0));
    let home = |account: u64| network.genesis.directory.shard_of(&address(account));
    let treasury = RIDERS.clone().find(|&it| home(it) == A).unwrap();
    let rider = MERCHANTS.clone().find(|&it| home(it) == B).unwrap();
    network.balance(rider);
    network.meddle(|_, _, message| !matches!(message, PeerMessage::Relay(Relay::Slice(_))));
    if top_up > 0 {
        assert!(matches!(pay(&mut network, treasury, rider, top_up), Outcome::Paid(_)));
    }
    let now = network.now();
    let debits = [1, 2, 3, 4].map(|amount| {
        let signed = crate::cards::sign(&network, rider, 100, fixtures::debit(None, &[(address(treasury), amount)]));
        network.gate.session.start(Operation::Submit(signed), secs(30), now)
    });
    let transfer = Transfer { expiry: now.time + secs(30), ..fixtures::transfer(rider, treasury, 250, 0).transfer };
    let fare = network.gate.session.start(Operation::Pay(transfer.sign(&fixtures::wallet(rider))), secs(30), now);
    for op in debits {
        assert!(matches!(network.finish(op), Done::Submit(it) if it.word() == "denied"));
    }
    let took = network.now().moment.since(now.moment);
    network.wait(millis(300));
    network.meddle(|_, _, _| true);
    let Done::Pay(payment) = network.finish(fare) else { panic!() };
    (took, payment.word())
}

#[test]
fn a_strangers_debit_waits_for_no_top_up_and_takes_no_place_of_the_fares_that_do() {
    let [(plain, declined), (beside_a_credit, paid)] = [0, 1000].map(tap_after_a_strangers_debits);
    assert!(plain.max(beside_a_credit) < millis(50), "{plain:?}, and beside a credit {beside_a_credit:?}");
    assert_eq!([declined, paid], ["declined", "paid"]);
}
