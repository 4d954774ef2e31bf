//! X5, M5: keys that have left must prove nothing to a shard that was switched off meanwhile.

use crate::gate::{MERCHANTS, RIDERS, address};
use crate::network::{A, B, C, GOV, Network, Setting, millis, secs};
use protocol::merkle::Log;
use protocol::wire::{PeerMessage, Relay};
use protocol::*;
use ridgeline_client::{Done, Operation};
use validator::Input;

/// A credit that `robbed` never sent, for an account of C. Three keys that have left sign it, and two liars.
fn forged_slice(network: &Network, robbed: ShardId, cursor: u64, amount: u64) -> Slice {
    let model = network.foremost(robbed).chain().slice(A, 0, Epoch(0)).unwrap();
    let payee = (0..).map(address).find(|thief| network.state().directory().shard_of(thief) == C).unwrap();
    let entry = StreamEntry::Credit(Credit { payee, amount: Amount(amount) });
    let stream: Log = (0..cursor).map(|_| Hash::ZERO).chain([entry.hash()]).collect();
    let counts = StreamCounts { sent: cursor + 1, ..model.link.counts };
    let link = Link { counts, stream: stream.root(), ..model.link };
    let links: Log = [link.hash()].into_iter().collect();
    let signers = fixtures::committee(robbed).signers();
    let header = Header { epoch: Epoch(0), signers, links: links.root(), successor: None, ..model.source.header };
    let statement = Statement { kind: Kind::Commit, epoch: Epoch(0), view: View(0), block: header.id() };
    Slice {
        successions: Vec::new(),
        source: FinalHeader { header, certificate: fixtures::certify(robbed, statement, [0, 1, 2, 5, 6]) },
        link,
        link_proof: links.prove(0..1, 1),
        entries: vec![entry],
        entries_proof: stream.prove(cursor..cursor + 1, cursor + 1),
    }
}

#[derive(PartialEq)]
enum Meanwhile {
    Runs,
    IsSwitchedOff,
    IsSwitchedOffBriefly,
    IsCutOff,
}

/// G2: "A drain is done, and the shard may be switched off, once those buckets have settled."
fn no_money_is_made_by_old_keys(robbed: ShardId, meanwhile: Meanwhile) {
    let mut network = Network::start(Setting::paused(3, 3));
    network.is_quiet = true;
    network.carry_out(Action::Drain { shard: A });
    let (sleepers, first) = (network.committee(A).keys(), network.committee(robbed).keys());
    let cursor = network.foremost(A).chain().tip().counts(robbed).received;
    match meanwhile {
        Meanwhile::Runs => {}
        Meanwhile::IsSwitchedOff | Meanwhile::IsSwitchedOffBriefly => network.kill(sleepers),
        Meanwhile::IsCutOff => network.meddle(move |from, to, _| sleepers.contains(&from) == sleepers.contains(&to)),
    }
    first[..3].iter().for_each(|&validator| _ = network.carry_out(Action::Replace { validator, standby: None }));
    network.wait(secs(if meanwhile == Meanwhile::IsSwitchedOffBriefly { 1 } else { 60 }));

    let slice = forged_slice(&network, robbed, cursor, 1_000_000_000);
    // For half a second, the liar is the only one of another shard whose link to A is up.
    network.meddle(move |from, to, _| !sleepers.contains(&to) || sleepers.contains(&from));
    network.boot(sleepers);
    for _ in 0..50 {
        for to in sleepers {
            let message = PeerMessage::Relay(Relay::Slice(Box::new(slice.clone())));
            network.give(to, Input::Message(first[6], message), millis(1));
        }
        network.wait(millis(10));
    }
    // A shard that has taken a false entry of governance would stop at the true ones.
    network.meddle(move |_, to, _| robbed != GOV || !sleepers.contains(&to));
    network.wait(secs(20));
    let held = [A, B, C].map(|shard| network.foremost(shard).chain().ledger().unwrap().total());
    assert_eq!(held.iter().sum::<u128>(), u128::from(network.genesis.supply().0), "balances, and the supply");
}

#[test]
fn a_drained_shard_that_is_switched_on_again_passes_on_no_credit_by_keys_that_have_left() {
    no_money_is_made_by_old_keys(B, Meanwhile::IsSwitchedOff);
}

#[test]
fn control_a_drained_shard_that_kept_running_refuses_those_keys() {
    no_money_is_made_by_old_keys(B, Meanwhile::Runs);
}

#[test]
fn a_shard_that_ran_on_while_it_was_cut_off_takes_no_credit_by_keys_that_have_left() {
    let story = || no_money_is_made_by_old_keys(B, Meanwhile::IsCutOff);
    fixtures::expected_failure("money-9", "balances, and the supply", story);
}

#[test]
fn a_shard_that_was_switched_off_for_a_few_seconds_takes_no_credit_by_keys_that_have_left() {
    let story = || no_money_is_made_by_old_keys(B, Meanwhile::IsSwitchedOffBriefly);
    fixtures::expected_failure("money-9", "balances, and the supply", story);
}

#[test]
fn a_shard_that_was_switched_off_takes_no_credit_by_old_keys_of_governance() {
    let story = || no_money_is_made_by_old_keys(GOV, Meanwhile::IsSwitchedOff);
    fixtures::expected_failure("money-9", "balances, and the supply", story);
}

#[test]
fn after_a_standstill_credits_wait_for_governance_and_fares_do_not() {
    let mut network = Network::start(Setting::paused(2, 0));
    network.is_quiet = true;
    let directory = network.genesis.directory.clone();
    let of = |shard, mut all: std::ops::Range<u64>| all.find(|&it| directory.shard_of(&address(it)) == shard).unwrap();
    let pay = |network: &mut Network, from, to| {
        let fare = network.sign(of(from, RIDERS), of(to, MERCHANTS));
        assert!(matches!(network.perform(Operation::Pay(fare)), Done::Pay(payment) if payment.word() == "paid"));
    };
    let takings = |network: &Network, shard| network.foremost(shard).chain().balance(&address(of(shard, MERCHANTS)));
    pay(&mut network, B, A);
    network.until("the first credit lands", |network| takings(network, A) == Some(Amount(1)));

    let (sleepers, governance) = (network.committee(A).keys(), network.committee(GOV).keys());
    network.kill([sleepers, governance].concat());
    network.wait(secs(25));
    network.boot(sleepers);
    pay(&mut network, A, B);
    pay(&mut network, B, A);
    network.wait(secs(15));
    assert_eq!([A, B].map(|shard| takings(&network, shard)), [Some(Amount(1)); 2]);

    network.boot(governance);
    let waited = network.until("the second credit lands", |network| takings(network, A) == Some(Amount(2)));
    assert!(waited < secs(10), "{waited:?}");
}
