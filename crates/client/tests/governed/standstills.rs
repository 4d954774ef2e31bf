//! X5, M5: keys that have left must prove nothing to a shard that was out of touch meanwhile.

use crate::gate::{MERCHANTS, RIDERS, address};
use crate::network::{A, B, C, GATE, GOV, Network, Setting, millis, secs, standby};
use chain::Chain;
use protocol::merkle::Log;
use protocol::wire::{CatchUp, ConsensusMessage, FinalRun, Membership, PeerMessage, Relay, Request, Word};
use protocol::*;
use ridgeline_client::{Done, Operation};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use validator::{Acquaintances, Input};

/// A credit that `robbed` never sent, for an account of C. The keys that have left sign it, and two liars.
fn forged_slice(network: &Network, robbed: ShardId, cursor: u64, amount: u64) -> Slice {
    let payee = (0..).map(address).find(|thief| network.state().directory().shard_of(thief) == C).unwrap();
    forged_slice_of(network, robbed, cursor, StreamEntry::Credit(Credit { payee, amount: Amount(amount) }))
}

fn forged_slice_of(network: &Network, robbed: ShardId, cursor: u64, entry: StreamEntry) -> Slice {
    let (first, present) = (fixtures::committee(robbed).keys(), network.committee(robbed).keys());
    let stolen = (0..SEATS).filter(|&seat| seat >= 5 || !present.contains(&first[seat]));
    let model = network.foremost(robbed).chain().slice(A, 0, Epoch(0)).unwrap();
    let stream: Log = (0..cursor).map(|_| Hash::ZERO).chain([entry.hash()]).collect();
    let counts = StreamCounts { sent: cursor + 1, ..model.link.counts };
    let link = Link { counts, stream: stream.root(), ..model.link };
    let links: Log = [link.hash()].into_iter().collect();
    let signers = fixtures::committee(robbed).signers();
    let header = Header { epoch: Epoch(0), signers, links: links.root(), successor: None, ..model.source.header };
    Slice {
        successions: Vec::new(),
        source: attested_by(stolen, header),
        link,
        link_proof: links.prove(0..1, 1),
        entries: vec![entry],
        entries_proof: stream.prove(cursor..cursor + 1, cursor + 1),
    }
}

/// Under the first keys of those seats.
fn attested_by(seats: impl IntoIterator<Item = usize>, header: Header) -> AttestedHeader {
    let (shard, mut source) = (header.shard, fixtures::attest(&header));
    let digest = source.attestation().digest(&fixtures::committee(shard).scope);
    let sign = |seat| (seat, fixtures::validator_key(shard, seat).sign(&digest));
    source.signatures = seats.into_iter().map(Seat::new).map(sign).collect();
    source
}

#[derive(PartialEq)]
enum Meanwhile {
    Runs,
    IsSwitchedOff,
    IsSwitchedOffBriefly,
    IsCutOff,
}

/// How three keys of one committee are to leave.
enum By {
    Replacements,
    Rescue,
    RescueThatGoesOnWithoutA,
}

/// G2: "A drain is done, and the shard may be switched off, once those buckets have settled."
fn no_money_is_made_by_old_keys(robbed: ShardId, meanwhile: Meanwhile, by: By) {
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
    let replace = |seat: usize| Action::Replace { validator: first[seat], standby: None };
    let last = match by {
        By::Replacements => order_until_one_waits(&mut network, (0..3).map(replace)),
        By::Rescue | By::RescueThatGoesOnWithoutA => lose_three_and_order_the_rescue(&mut network, robbed),
    };
    if matches!(by, By::RescueThatGoesOnWithoutA) {
        network.order(Action::GoOnWithout { shard: A });
        network.see_through(last);
    }
    // The last order takes less than this, unless it waits.
    network.wait(secs(3));
    network.wait(secs(if meanwhile == Meanwhile::IsSwitchedOffBriefly { 1 } else { 60 }));

    let slice = forged_slice(&network, robbed, cursor, 1_000_000_000);
    show_to_a(&mut network, slice, first[6]);
    // A shard that has taken a false entry of governance would stop at the true ones.
    network.meddle(move |_, to, _| robbed != GOV || !sleepers.contains(&to));
    network.wait(secs(20));
    assert_no_money_is_made(&network);

    network.meddle(|_, _, _| true);
    network.see_through(last);
    for seat in [1, 2] {
        if matches!(by, By::Replacements) && network.committee(robbed).keys().contains(&first[seat]) {
            network.carry_out(replace(seat));
        }
    }
    assert!(first[..3].iter().all(|key| !network.committee(robbed).keys().contains(key)));
}

/// Returns the last decision.
fn order_until_one_waits(network: &mut Network, actions: impl Iterator<Item = Action>) -> u64 {
    let mut last = 0;
    for action in actions {
        last = network.order(action);
        network.wait(secs(3));
        if !network.state().is_done(last) {
            break;
        }
    }
    last
}

fn lose_three_and_order_the_rescue(network: &mut Network, shard: ShardId) -> u64 {
    let keys = network.committee(shard).keys();
    network.kill(keys[..3].to_vec());
    network.until("it is marked", |network| network.state().directory().is_stalled(shard));
    network.order(Action::Rescue { shard, survivors: keys[3..].to_vec() })
}

/// For half a second, the liar is the only one of another shard whose link to A is up.
fn show_to_a(network: &mut Network, slice: Slice, liar: PublicKey) {
    let sleepers = fixtures::committee(A).keys();
    network.meddle(move |from, to, _| !sleepers.contains(&to) || sleepers.contains(&from));
    network.boot(sleepers);
    for _ in 0..50 {
        for to in sleepers {
            let message = PeerMessage::Relay(Relay::Slice(Box::new(slice.clone())));
            network.give(to, Input::Message(liar, message), millis(1));
        }
        network.wait(millis(10));
    }
}

fn assert_no_money_is_made(network: &Network) {
    let held = [A, B, C].map(|shard| network.foremost(shard).chain().ledger().unwrap().total());
    assert_eq!(held.iter().sum::<u128>(), u128::from(network.genesis.supply().0), "balances, and the supply");
}

#[test]
fn a_drained_shard_that_is_switched_on_again_passes_on_no_credit_by_keys_that_have_left() {
    no_money_is_made_by_old_keys(B, Meanwhile::IsSwitchedOff, By::Replacements);
}

/// The rescue does not wait, so only the rule on standstills is in the thief's way.
#[test]
fn nor_by_keys_that_have_left_in_a_rescue() {
    no_money_is_made_by_old_keys(B, Meanwhile::IsSwitchedOff, By::RescueThatGoesOnWithoutA);
}

/// L6: one liar of A dates the last block before its standstill as late as voters accept, and the other dates the next as early.
#[test]
fn nor_if_its_two_liars_make_a_standstill_of_over_20_s_look_shorter() {
    for (standstill, skews_ms) in [(21, [0, 0]), (29, [4_900, 4_900]), (21, [4_900, 4_900]), (21, [4_900, 0])] {
        let mut network = Network::start(Setting::paused(3, 3));
        network.is_quiet = true;
        network.carry_out(Action::Drain { shard: A });
        let (sleepers, first) = (network.committee(A).keys(), network.committee(B).keys());
        assert_eq!(network.leader(A), sleepers[0]);
        network.machine(sleepers[0]).clock = Box::new(move |time| time + millis(skews_ms[0]));
        network.wait(secs(3));
        let height = network.foremost(A).status().final_height;
        network.until("a block is final", |it| it.foremost(A).status().final_height > height);
        let (cursor, began) = (network.foremost(A).chain().tip().counts(B).received, network.now().moment);
        network.kill(sleepers);
        let rescue = lose_three_and_order_the_rescue(&mut network, B);
        network.order(Action::GoOnWithout { shard: A });
        network.see_through(rescue);
        network.wait(secs(standstill) - network.now().moment.since(began));

        for liar in &sleepers[..2] {
            network.machine(*liar).clock = Box::new(move |time| time - millis(skews_ms[1]));
        }
        let slice = forged_slice(&network, B, cursor, 1_000_000_000);
        (0..4).for_each(|_| show_to_a(&mut network, slice.clone(), first[6]));
        network.meddle(|_, _, _| true);
        network.wait(secs(20));
        assert!(network.now().time.distance(network.foremost(A).chain().tip().time()) < secs(7), "A runs");
        assert_no_money_is_made(&network);
    }
}

/// Three of A are cut off, so nothing becomes final. The other four go on voting, and those blocks are carried over.
#[test]
fn nor_if_four_of_it_went_on_voting_without_a_quorum() {
    let mut network = Network::start(Setting::paused(3, 3));
    network.is_quiet = true;
    network.carry_out(Action::Drain { shard: A });
    let (sleepers, first) = (network.committee(A).keys(), network.committee(B).keys());
    let (cursor, began) = (network.foremost(A).chain().tip().counts(B).received, network.now().moment);
    network.meddle(move |from, to, _| sleepers[..4].contains(&from) == sleepers[..4].contains(&to));
    network.kill(sleepers[4..].to_vec());
    let rescue = lose_three_and_order_the_rescue(&mut network, B);
    network.order(Action::GoOnWithout { shard: A });
    network.see_through(rescue);
    network.wait(secs(21) - network.now().moment.since(began));
    // Two stay down.
    sleepers[5..].iter().for_each(|&key| network.machine(key).retired = true);
    let slice = forged_slice(&network, B, cursor, 1_000_000_000);
    (0..4).for_each(|_| show_to_a(&mut network, slice.clone(), first[6]));
    network.meddle(|_, _, _| true);
    network.wait(secs(20));
    fixtures::expected_failure("stops-x4", "balances, and the supply", || assert_no_money_is_made(&network));
}

/// A is cut off and runs on. B is rescued, and the operators go on without A. Returns the thief's slice.
fn rescue_b_without_a(network: &mut Network, down: Range<usize>) -> Slice {
    network.is_quiet = true;
    network.carry_out(Action::Drain { shard: A });
    let (sleepers, first) = (network.committee(A).keys(), network.committee(B).keys());
    network.kill(first[..3].to_vec());
    network.until("it is marked", |network| network.state().directory().is_stalled(B));
    let cursor = network.foremost(A).chain().tip().counts(B).received;
    network.meddle(move |from, to, _| sleepers.contains(&from) == sleepers.contains(&to));
    network.kill(sleepers[down].to_vec());
    let rescue = network.order(Action::Rescue { shard: B, survivors: first[3..].to_vec() });
    network.order(Action::GoOnWithout { shard: A });
    network.see_through(rescue);
    forged_slice(network, B, cursor, 1_000_000_000)
}

/// No rule can stop this, if a shard is to be rescued while another is out of touch. Nobody in A lies, and none is down.
#[test]
fn nor_if_it_ran_on_while_it_was_cut_off_and_the_operators_went_on_without_it() {
    let mut network = Network::start(Setting::paused(3, 3));
    let slice = rescue_b_without_a(&mut network, 0..0);
    network.wait(secs(60));
    show_to_a(&mut network, slice, fixtures::committee(B).keys()[6]);
    network.meddle(|_, _, _| true);
    network.wait(secs(20));
    fixtures::expected_failure("money-9", "balances, and the supply", || assert_no_money_is_made(&network));
}

/// Nor can a rule on standstills stop this. Four vote for the credit while the other three might only be slow. Then all seven
/// are off for a minute, which A notices. But that block may have been final, so it is carried over (S5).
#[test]
fn nor_if_four_of_it_voted_for_the_credit_before_a_standstill_that_it_noticed() {
    let mut network = Network::start(Setting::paused(3, 3));
    let slice = rescue_b_without_a(&mut network, 4..7);
    let sleepers = network.committee(A).keys();
    sleepers[4..].iter().for_each(|&key| network.machine(key).retired = true);
    (0..2).for_each(|_| show_to_a(&mut network, slice.clone(), fixtures::committee(B).keys()[6]));
    network.kill(sleepers[..4].to_vec());
    network.wait(secs(60));

    let has_noticed = Arc::new(Mutex::new(false));
    let note = has_noticed.clone();
    network.meddle(move |from, _, message| {
        if let PeerMessage::Relay(Relay::Slice(slice)) = message
            && sleepers.contains(&from)
        {
            let is_resumed =
                |it: &StreamEntry| matches!(it, StreamEntry::Confirmation(it) if **it == Confirmation::Resumed);
            *note.lock().unwrap() |= slice.entries.iter().any(is_resumed);
        }
        true
    });
    // Two stay down.
    network.machine(sleepers[4]).retired = false;
    network.boot(sleepers);
    network.wait(secs(20));
    assert!(*has_noticed.lock().unwrap());
    fixtures::expected_failure("money-9", "balances, and the supply", || assert_no_money_is_made(&network));
}

#[test]
fn control_a_drained_shard_that_kept_running_refuses_those_keys() {
    no_money_is_made_by_old_keys(B, Meanwhile::Runs, By::Replacements);
}

#[test]
fn a_shard_that_ran_on_while_it_was_cut_off_takes_no_credit_by_keys_that_have_left() {
    no_money_is_made_by_old_keys(B, Meanwhile::IsCutOff, By::Replacements);
}

#[test]
fn a_shard_that_was_switched_off_for_a_few_seconds_takes_no_credit_by_keys_that_have_left() {
    no_money_is_made_by_old_keys(B, Meanwhile::IsSwitchedOffBriefly, By::Replacements);
}

#[test]
fn a_shard_that_was_switched_off_takes_no_credit_by_old_keys_of_governance() {
    no_money_is_made_by_old_keys(GOV, Meanwhile::IsSwitchedOff, By::Replacements);
}

/// A is cut off and closed, and runs on. It cannot retire, since no slice of B reaches governance. Nobody would take a false credit
/// from it, but clients, archives and the audit still believe it. So B's keys must stay, though that is the wait of money-x64.
#[test]
fn a_closed_shard_that_is_still_listed_takes_no_accounts_by_keys_that_have_left() {
    let mut network = Network::start(Setting::paused(3, 3));
    network.is_quiet = true;
    network.carry_out(Action::Drain { shard: A });
    let [sleepers, first, governance] = [A, B, GOV].map(|shard| network.committee(shard).keys());
    let cursor = network.foremost(A).chain().tip().counts(B).received;
    let mute = Vec::from_iter((0..3).map(|number| standby(number).1.key).chain(first));
    let is_held = move |from, to, it: &PeerMessage| {
        mute.contains(&from) && governance.contains(&to) && matches!(it, PeerMessage::Relay(Relay::Slice(_)))
    };
    let is_cut = move |from, to| sleepers.contains(&from) != sleepers.contains(&to);
    network.meddle(move |from, to, it| !is_cut(from, to) && !is_held(from, to, it));
    network.order(Action::Retire { shard: A });
    network.until("A is closed", |it| it.state().retirement_awaits(A) == Some(B));
    for validator in first.into_iter().take(3) {
        if network.state().seatings().is_empty() {
            network.order(Action::Replace { validator, standby: None });
            network.until("the seat has changed hands, or waits for A", |it| {
                let (state, has_left) = (it.state(), it.state().directory().seat_of(&validator).is_none());
                has_left || state.seatings().first().is_some_and(|seating| state.seating_awaits(seating) == Some(A))
            });
        }
    }

    let parcel = Parcel::Accounts(vec![(address(0), Amount(1_000_000_000))]);
    let slice = forged_slice_of(&network, B, cursor, StreamEntry::Parcel(Box::new(parcel)));
    for to in sleepers {
        network.give(
            to,
            Input::Message(first[6], PeerMessage::Relay(Relay::Slice(Box::new(slice.clone())))),
            millis(1),
        );
    }
    network.wait(secs(5));
    assert!(!network.state().directory().is_retired(A));
    assert_no_money_is_made(&network);
}

/// The wait outlasts the standby's time to catch up. The operators' word lasts only until the shard is heard again.
#[test]
fn a_seat_waits_for_a_shard_that_is_down_until_the_operators_go_on_without_it() {
    let mut network = Network::start(Setting::paused(2, 6));
    network.is_quiet = true;
    let (sleepers, first) = (network.committee(A).keys(), network.committee(B).keys());
    let mut replacements = first.into_iter().map(|validator| Action::Replace { validator, standby: None });
    let limit = millis(network.state().policy().catch_up_limit_ms.into());
    for wait in [limit + secs(5), secs(5)] {
        network.kill(sleepers);
        let decision = network.order(replacements.next().unwrap());
        network.wait(wait);
        let state = network.state();
        assert_eq!(state.seating_awaits(&state.seatings()[0]), Some(A));
        network.order(Action::GoOnWithout { shard: A });
        network.see_through(decision);
        replacements.by_ref().take(2).for_each(|it| _ = network.carry_out(it));
        network.boot(sleepers);
        network.wait(secs(15));
    }
    assert_eq!(network.state().totals().seats_replaced, 6);
}

/// The operators' word comes when the shard is back already, and the directory does not change afterwards.
#[test]
fn a_word_to_go_on_without_a_shard_that_is_heard_does_not_last_until_its_next_outage() {
    let mut network = Network::start(Setting::paused(3, 3));
    network.is_quiet = true;
    network.order(Action::GoOnWithout { shard: A });
    network.wait(secs(60));
    let (sleepers, first) = (network.committee(A).keys(), network.committee(B).keys());
    network.meddle(move |from, to, _| sleepers.contains(&from) == sleepers.contains(&to));
    order_until_one_waits(&mut network, (0..3).map(|seat| Action::Replace { validator: first[seat], standby: None }));
    let slice = forged_slice(&network, B, 0, 1_000_000_000);
    show_to_a(&mut network, slice, first[6]);
    network.meddle(|_, _, _| true);
    network.wait(secs(20));
    assert_no_money_is_made(&network);
}

#[test]
fn a_shard_that_was_cut_off_during_anothers_rescue_takes_no_credit_by_the_lost_keys() {
    no_money_is_made_by_old_keys(B, Meanwhile::IsCutOff, By::Rescue);
}

fn brings(message: &PeerMessage, is_it: impl Fn(&Change) -> bool) -> bool {
    let PeerMessage::Relay(Relay::Slice(slice)) = message else { return false };
    slice.entries.iter().any(|entry| matches!(entry, StreamEntry::Change(change) if is_it(change)))
}

#[test]
fn nor_does_one_that_has_heard_of_the_halt_but_not_of_the_charter() {
    let mut network = Network::start(Setting::paused(3, 3));
    network.is_quiet = true;
    let (sleepers, first) = (network.committee(A).keys(), network.committee(B).keys());
    network.meddle(move |_, to, it| !(sleepers.contains(&to) && brings(it, |it| matches!(it, Change::Charter(_)))));
    let rescue = lose_three_and_order_the_rescue(&mut network, B);
    network.see_through(rescue);
    assert_eq!(network.foremost(A).chain().tip().peer_committee(B).unwrap().keys(), first);
    let slice = forged_slice(&network, B, 0, 1_000_000_000);
    show_to_a(&mut network, slice, first[6]);
    network.meddle(|_, _, _| true);
    network.wait(secs(20));
    assert_no_money_is_made(&network);
}

/// A is back within 20 s, and the thief reaches it before any slice of governance does.
#[test]
fn two_rescues_do_not_wait_for_each_other_and_neither_shard_takes_the_others_lost_keys() {
    let mut network = Network::start(Setting::paused(3, 6));
    network.is_quiet = true;
    let ([of_a, of_b], began) = ([A, B].map(|shard| network.committee(shard).keys()), network.now());
    network.kill(of_a[..3].to_vec());
    let first = lose_three_and_order_the_rescue(&mut network, B);
    network.wait(secs(3));
    let state = network.state();
    assert_eq!((state.rescue_awaits(&state.rescues()[0]), state.is_done(first)), (Some(A), false));
    let again = state.plan(&Action::Rescue { shard: B, survivors: of_b[3..].to_vec() }).unwrap();
    assert!(again.warnings.contains(&governance::Warning::MustHearOfHalt(A)), "{:?}", again.warnings);

    let spares = Vec::from_iter(state.spares().iter().map(|it| it.key));
    let deaf = [&of_a[..], &spares].concat();
    network.meddle(move |from, to, it| {
        !(deaf.contains(&to) && !deaf.contains(&from) && matches!(it, PeerMessage::Relay(_)))
    });
    let second = network.order(Action::Rescue { shard: A, survivors: of_a[3..].to_vec() });
    network.until("both are chartered", |it| it.state().rescues().iter().all(|rescue| rescue.chartered));
    network.until("A runs", |network| network.foremost(A).chain().lineage().latest().epoch == Epoch(2));
    network.until("B runs", |network| network.foremost(B).chain().lineage().latest().epoch == Epoch(2));
    assert!(network.now().time < began.time + secs(14));
    let slice = forged_slice(&network, B, 0, 1_000_000_000);
    for to in network.committee(A).keys() {
        network.give(to, Input::Message(of_b[6], PeerMessage::Relay(Relay::Slice(Box::new(slice.clone())))), millis(1));
    }
    network.wait(millis(500));
    network.meddle(|_, _, _| true);
    [first, second].into_iter().for_each(|order| _ = network.see_through(order));
    network.wait(secs(20));
    assert_no_money_is_made(&network);
    network.open_gates();
    network.audit();
}

/// B is drained and switched off, and the operators retire it to let A's rescue go on. A is back within 20 s, and a lying
/// leader has a slice by five of B's keys before any of governance has come.
#[test]
fn a_rescue_and_a_retirement_do_not_wait_for_each_other_and_the_retired_keys_prove_nothing() {
    let mut network = Network::start(Setting::paused(3, 3));
    network.is_quiet = true;
    network.carry_out(Action::Drain { shard: B });
    network.wait(secs(3));
    let ([of_a, of_b], began) = ([A, B].map(|shard| network.committee(shard).keys()), network.now());
    let cursor = network.foremost(A).chain().tip().counts(B).received;
    let mut slice = forged_slice(&network, B, cursor, 1_000_000_000);
    slice.source = attested_by(0..5, slice.source.header);
    let deaf = Vec::from_iter(network.state().spares().iter().map(|it| it.key).chain(of_a));
    network.meddle(move |from, to, it| {
        !(deaf.contains(&to) && !deaf.contains(&from) && matches!(it, PeerMessage::Relay(_)))
    });
    network.kill(of_b);
    let rescue = lose_three_and_order_the_rescue(&mut network, A);
    network.wait(secs(2));
    assert_eq!(network.state().rescue_awaits(&network.state().rescues()[0]), Some(B));

    network.carry_out(Action::Retire { shard: B });
    network.until("A runs", |network| network.foremost(A).chain().lineage().latest().epoch == Epoch(2));
    assert!(network.now().time < began.time + secs(14));
    let chain = network.foremost(A).chain();
    let mut draft = chain.draft(chain.tip(), chain.tip().time(), Seat::new(0));
    assert_eq!(draft.add(Entry::Slice(Box::new(slice)), &Zip215), Err(chain::Rejected::AwaitsGovernance));
    network.meddle(|_, _, _| true);
    network.see_through(rescue);
}

/// A stalls before it hears that a key is set aside, and no slice reaches it or its rescuers afterwards. Its rescue is
/// chartered at once, or else only after the seat has changed hands, since C is late to hear of the halt.
fn rescue_a_shard_that_a_seating_awaits(robbed: ShardId, is_chartered_at_once: bool) -> (Network, [u64; 2]) {
    let mut network = Network::start(Setting::paused(3, 4));
    network.is_quiet = true;
    let ([of_a, of_c, first], incoming) = ([A, C, robbed].map(|it| network.committee(it).keys()), standby(0).1.key);
    let deaf = Vec::from_iter((1..4).map(|number| standby(number).1.key).chain(of_a));
    let hold_up = |network: &mut Network, holds_halt: bool| {
        let deaf = deaf.clone();
        network.meddle(move |from, to, it| {
            !(deaf.contains(&to) && !deaf.contains(&from) && matches!(it, PeerMessage::Relay(_))
                || holds_halt && of_c.contains(&to) && brings(it, |it| matches!(it, Change::Halt(_))))
        })
    };
    hold_up(&mut network, !is_chartered_at_once);
    let began = network.now();
    let seating = network.order(Action::Replace { validator: first[1], standby: Some(incoming) });
    network.until("B and C have heard", |it| it.state().seatings()[0].aware.as_ref().is_some_and(|it| it.len() == 3));
    // Nothing is skipped for a shard whose survivors have not all testified.
    network.kill([of_a[3]]);
    let rescue = lose_three_and_order_the_rescue(&mut network, A);
    network.wait(secs(1));
    assert_eq!(network.state().seating_awaits(&network.state().seatings()[0]), Some(A));
    network.boot([of_a[3]]);
    if !is_chartered_at_once {
        network.see_seated(seating);
        hold_up(&mut network, false);
    }
    network.until("A runs", |network| network.foremost(A).chain().lineage().latest().epoch == Epoch(2));
    assert!(network.now().time < began.time + secs(14));
    (network, [seating, rescue])
}

/// money-x12, against a shard for which the seat did not wait. The key that has left attests, with two liars and two
/// validators that have missed the change. They reach A before any true slice does.
fn a_rescued_shard_takes_no_credit_by_a_key_that_left_while_it_was_halted(robbed: ShardId) {
    let (mut network, orders) = rescue_a_shard_that_a_seating_awaits(robbed, false);
    let cursor = network.foremost(A).chain().tip().counts(robbed).received;
    let mut slice = forged_slice(&network, robbed, cursor, 1_000_000_000);
    slice.source = attested_by([1, 2, 3, 5, 6], slice.source.header);
    let (liar, chain) = (network.committee(robbed).keys()[6], network.foremost(A).chain());
    let mut draft = chain.draft(chain.tip(), chain.tip().time(), Seat::new(0));
    let refusal = if robbed == GOV { chain::Rejected::Stale } else { chain::Rejected::AwaitsGovernance };
    assert_eq!(draft.add(Entry::Slice(Box::new(slice.clone())), &Zip215), Err(refusal), "a lying leader's block");
    for to in network.committee(A).keys() {
        network.give(to, Input::Message(liar, PeerMessage::Relay(Relay::Slice(Box::new(slice.clone())))), millis(1));
    }
    network.wait(millis(500));
    network.meddle(|_, _, _| true);
    orders.into_iter().for_each(|order| _ = network.see_through(order));
    network.wait(secs(20));
    assert_no_money_is_made(&network);
    network.open_gates();
    network.audit();
}

#[test]
fn a_rescued_shard_takes_no_credit_by_a_key_that_left_governance_while_it_was_halted() {
    a_rescued_shard_takes_no_credit_by_a_key_that_left_while_it_was_halted(GOV);
}

#[test]
fn a_rescued_shard_takes_no_credit_by_a_key_that_left_another_shard_while_it_was_halted() {
    a_rescued_shard_takes_no_credit_by_a_key_that_left_while_it_was_halted(B);
}

/// money-x61: A halts before the key is even set aside. The key is dead beside two liars, so the seat changes before the charter.
#[test]
fn nor_by_one_that_was_set_aside_only_after_it_had_halted() {
    let mut network = Network::start(Setting::paused(3, 4));
    network.is_quiet = true;
    let ([of_a, first], incoming) = ([A, B].map(|it| network.committee(it).keys()), standby(0).1.key);
    let deaf = Vec::from_iter((1..4).map(|number| standby(number).1.key).chain(of_a));
    network.meddle(move |from, to, it| {
        let is_lost = deaf.contains(&to) && !deaf.contains(&from) || first[5..].contains(&from);
        !(is_lost && matches!(it, PeerMessage::Relay(_)))
    });
    network.kill([first[1]]);
    network.wait(secs(15));
    network.kill(of_a[..3].to_vec());
    network.until("it is marked", |network| network.state().directory().is_stalled(A));
    let seating = network.order(Action::Replace { validator: first[1], standby: Some(incoming) });
    network.wait(millis(500));
    assert_eq!(network.state().seatings()[0].aware, None);
    let rescue = network.order(Action::Rescue { shard: A, survivors: of_a[3..].to_vec() });
    network.until("A runs", |network| network.foremost(A).chain().lineage().latest().epoch == Epoch(2));
    assert!(network.state().is_done(seating));

    let mut slice = forged_slice(&network, B, 0, 1_000_000_000);
    slice.source = attested_by([1, 2, 3, 5, 6], slice.source.header);
    let chain = network.foremost(A).chain();
    let mut draft = chain.draft(chain.tip(), chain.tip().time(), Seat::new(0));
    assert_eq!(draft.add(Entry::Slice(Box::new(slice)), &Zip215), Err(chain::Rejected::AwaitsGovernance));
    network.meddle(|_, _, _| true);
    network.see_through(rescue);
    network.open_gates();
    network.audit();
}

/// Its warrant could not show that change.
#[test]
fn a_rescued_shard_is_awaited_again_from_its_charter_on() {
    let (mut network, orders) = rescue_a_shard_that_a_seating_awaits(GOV, true);
    network.wait(secs(10));
    assert_eq!(network.committee(GOV).keys(), fixtures::committee(GOV).keys());
    network.meddle(|_, _, _| true);
    orders.into_iter().for_each(|order| _ = network.see_through(order));
}

/// Nor could it show a change in the charter's own block. Here the seat and the charter both wait for C alone.
#[test]
fn no_key_leaves_governance_in_the_block_that_charters_a_shard_which_still_counts_it() {
    let mut network = Network::start(Setting::paused(3, 4));
    network.is_quiet = true;
    let [of_a, of_c, first] = [A, C, GOV].map(|it| network.committee(it).keys());
    let deaf = Vec::from_iter((1..4).map(|number| standby(number).1.key).chain(of_a).chain(of_c));
    network.meddle(move |_, to, it| !(deaf.contains(&to) && matches!(it, PeerMessage::Relay(Relay::Slice(_)))));
    let seating = network.order(Action::Replace { validator: first[1], standby: Some(standby(0).1.key) });
    let rescue = lose_three_and_order_the_rescue(&mut network, A);
    network.until("both wait for C", |it| {
        let state = it.state();
        [state.rescue_awaits(&state.rescues()[0]), state.seating_awaits(&state.seatings()[0])] == [Some(C); 2]
    });
    network.order(Action::GoOnWithout { shard: C });
    network.until("A runs", |network| network.foremost(A).chain().lineage().latest().epoch == Epoch(2));
    assert_eq!(network.committee(GOV).keys(), first);
    network.meddle(|_, _, _| true);
    [seating, rescue].into_iter().for_each(|order| _ = network.see_through(order));
}

#[test]
fn the_only_serving_shard_is_rescued_once_the_drained_one_that_it_awaits_is_retired() {
    let mut network = Network::start(Setting::paused(2, 3));
    network.is_quiet = true;
    network.carry_out(Action::Drain { shard: B });
    network.kill(network.committee(B).keys());
    let rescue = lose_three_and_order_the_rescue(&mut network, A);
    network.carry_out(Action::Retire { shard: B });
    network.see_through(rescue);
    network.open_gates();
    network.audit();
}

/// A has taken some of B's credits. The slices with the rest reach it while B is halted, and again after the rescue.
#[test]
fn credits_that_a_halt_held_back_land_once_after_the_rescue() {
    let mut network = Network::start(Setting::paused(2, 3));
    (network.is_quiet, network.gate.reads_after_paying) = (true, false);
    network.open_gates();
    let [of_a, of_b] = [A, B].map(|shard| network.committee(shard).keys());
    let kept = Arc::new(Mutex::new(Vec::new()));
    let keep = kept.clone();
    network.meddle(move |from, to, it| {
        let is_kept = of_b.contains(&from) && of_a.contains(&to) && matches!(it, PeerMessage::Relay(Relay::Slice(_)));
        keep.lock().unwrap().extend(is_kept.then(|| it.clone()));
        !is_kept
    });
    network.wait(secs(2));
    network.close_gates();
    let received = |network: &Network| network.foremost(A).chain().tip().counts(B).received;
    let (taken, sent) = (received(&network), network.foremost(B).chain().tip().counts(A).sent);
    assert!(0 < taken && taken < sent);
    let slices = kept.lock().unwrap().clone();
    let deliver = |network: &mut Network| {
        for slice in &slices {
            network.give(network.leader(A), Input::Message(of_b[6], slice.clone()), millis(1));
            network.wait(millis(50));
        }
    };

    // The rescue waits for this survivor.
    network.kill([of_b[3]]);
    let rescue = lose_three_and_order_the_rescue(&mut network, B);
    network.until("A has heard", |network| network.foremost(A).chain().directory().is_halted(B));
    deliver(&mut network);
    assert_eq!(received(&network), taken);
    network.boot([of_b[3]]);
    network.meddle(|_, _, _| true);
    network.see_through(rescue);
    network.until("the rest land", |network| received(network) == sent);
    deliver(&mut network);
    network.audit();
}

/// A is cut off before the retirement is ordered, or once it has heard that B is closed. Five of B's keys are stolen if
/// they have left.
#[test]
fn a_shard_that_was_cut_off_during_anothers_retirement_takes_no_credit_by_its_keys() {
    for has_heard in [false, true] {
        let mut network = Network::start(Setting::paused(3, 0));
        network.is_quiet = true;
        network.carry_out(Action::Drain { shard: B });
        network.wait(secs(3));
        let cursor = network.foremost(A).chain().tip().counts(B).received;
        let (sleepers, first) = (network.committee(A).keys(), network.committee(B).keys());
        let mut slice = forged_slice(&network, B, cursor, 1_000_000_000);
        slice.source = attested_by(0..5, slice.source.header);
        network.meddle(move |from, to, message| {
            let is_notice =
                |it: &StreamEntry| matches!(it, StreamEntry::Change(it) if matches!(**it, Change::Retire(..)));
            match message {
                _ if sleepers.contains(&from) == sleepers.contains(&to) => true,
                PeerMessage::Relay(Relay::Slice(slice)) => has_heard && !slice.entries.iter().any(is_notice),
                _ => has_heard,
            }
        });
        let retirement = network.order(Action::Retire { shard: B });
        network.wait(secs(60));
        assert!(!network.foremost(A).chain().directory().is_retired(B));
        let has_left = network.state().directory().is_retired(B);
        if has_left {
            show_to_a(&mut network, slice, first[6]);
        }
        network.meddle(|_, _, _| true);
        network.wait(secs(20));
        let held = [A, C].map(|shard| network.foremost(shard).chain().ledger().unwrap().total());
        assert_eq!(held.iter().sum::<u128>(), u128::from(network.genesis.supply().0), "balances, and the supply");
        assert_eq!(has_left, has_heard);
        network.see_through(retirement);
        network.until("the keys are erased", |network| first.iter().all(|key| network.machines[key].retired));
    }
}

#[test]
fn a_retirement_waits_for_a_shard_that_is_down_until_that_retires_too_or_the_operators_go_on_without_it() {
    for way_out in [Action::Retire { shard: A }, Action::Abandon { shard: A }, Action::GoOnWithout { shard: A }] {
        let mut network = Network::start(Setting::paused(3, 0));
        network.is_quiet = true;
        [A, B].into_iter().for_each(|shard| _ = network.carry_out(Action::Drain { shard }));
        network.kill([A, B].map(|shard| network.committee(shard).keys()).concat());
        let retirement = network.order(Action::Retire { shard: B });
        network.wait(secs(10));
        let state = network.state();
        assert_eq!((state.retirement_awaits(B), state.is_done(retirement)), (Some(A), false));
        for action in [Action::Refill { shard: B }, Action::Drain { shard: B }] {
            assert_eq!(state.plan(&action), Err(governance::Refused::Closed(B)));
        }
        network.carry_out(way_out);
        network.see_through(retirement);
        assert!(network.state().directory().is_retired(B));
    }
}

/// A is closed and cut off, and its keys stay for an archive's sake. So governance still listens to it.
#[test]
fn a_closed_shard_that_cannot_retire_yet_takes_no_order_by_the_keys_of_another() {
    for abandons in [false, true] {
        let mut network = Network::start(Setting::paused(3, 0));
        network.is_quiet = true;
        [A, B].into_iter().for_each(|shard| _ = network.carry_out(Action::Drain { shard }));
        network.order(Action::AddArchive { key: SecretKey::derived("archive", 0).public() });
        network.wait(secs(3));
        let [sleepers, first, others] = [A, B, C].map(|shard| network.committee(shard).keys());
        let thief = standby(99).1;
        let order =
            Order::Seat { sitting: Box::new(sleepers), seat: Seat::new(6), member: thief.clone(), rejoin: None };
        let cursor = network.foremost(A).chain().tip().counts(B).received;
        let mut slice = forged_slice_of(&network, B, cursor, StreamEntry::Order(Box::new(order)));
        slice.source = attested_by(0..5, slice.source.header);

        // C hears of the closings only once A's reports have lapsed.
        let passes = move |from, to| sleepers.contains(&from) == sleepers.contains(&to);
        network.meddle(move |from, to, it| {
            passes(from, to) && !(others.contains(&to) && matches!(it, PeerMessage::Relay(_)))
        });
        let [_, retirement] = [A, B].map(|shard| network.order(Action::Retire { shard }));
        network.until("A is not heard", |network| !network.state().is_beating(A));
        network.meddle(move |from, to, _| passes(from, to));
        network.wait(secs(15));
        assert_eq!(network.state().plan(&Action::Refill { shard: A }), Err(governance::Refused::Closed(A)));
        if abandons {
            network.carry_out(Action::Abandon { shard: A });
        }
        assert_eq!(network.state().directory().is_retired(B), abandons);
        if abandons {
            show_to_a(&mut network, slice, first[6]);
        }
        network.meddle(|_, _, _| true);
        network.wait(secs(10));
        let listed = network.state().directory().committee(A).unwrap();
        assert_eq!(listed.seat_of(&thief.key), None, "governance lists the thief's key");
        network.see_through(retirement);
    }
}

/// A and B retire in one block, so neither waits for the other. A's reports arrive, but it hears nothing. N3: its validators
/// must keep their keys, since only they can give an archive its last blocks.
#[test]
fn nor_does_one_that_has_retired_with_the_other_and_still_owes_an_archive_its_blocks() {
    let mut network = Network::start(Setting::paused(3, 0));
    network.is_quiet = true;
    [A, B].into_iter().for_each(|shard| _ = network.carry_out(Action::Drain { shard }));
    network.order(Action::AddArchive { key: SecretKey::derived("archive", 0).public() });
    network.wait(secs(3));
    let [sleepers, first] = [A, B].map(|shard| network.committee(shard).keys());
    let cursor = network.foremost(A).chain().tip().counts(B).received;
    let change = Change::Retire(A, HistoryRoot::default());
    let mut slice = forged_slice_of(&network, B, cursor, StreamEntry::Change(Box::new(change)));
    slice.source = attested_by(0..5, slice.source.header);

    network.meddle(move |from, to, _| !sleepers.contains(&to) || sleepers.contains(&from));
    [A, B].into_iter().for_each(|shard| _ = network.order(Action::Retire { shard }));
    network.until("both have retired", |network| [A, B].iter().all(|&it| network.state().directory().is_retired(it)));
    show_to_a(&mut network, slice, first[6]);
    network.meddle(|_, _, _| true);
    network.wait(secs(10));
    assert_eq!(sleepers.map(|key| network.machines[&key].retired), [false; SEATS], "erased keys");
}

/// A goes down once it has heard of the halt, so B stays closed meanwhile. A survivor is late.
#[test]
fn a_closed_shard_can_be_rescued_and_one_that_never_started_retires_with_it() {
    let mut network = Network::start(Setting::paused(3, 10));
    network.is_quiet = true;
    [A, B].into_iter().for_each(|shard| _ = network.carry_out(Action::Drain { shard }));
    let (sleepers, first) = (network.committee(A).keys(), network.committee(B).keys());
    network.kill([first[3]]);
    let rescue = lose_three_and_order_the_rescue(&mut network, B);
    network.wait(secs(3));
    network.kill(sleepers);
    let retirement = network.order(Action::Retire { shard: B });
    let (added, standbys) = (ShardId(3), Vec::from_iter(network.state().spares().iter().map(|it| it.key)));
    network.kill(standbys.clone());
    network.order(Action::AddShard { standbys });
    let giving_up = network.order(Action::Retire { shard: added });
    assert_eq!((network.state().retirement_awaits(B), network.state().rescues()[0].chartered), (Some(A), false));
    network.boot([first[3]]);
    network.see_through(rescue);
    assert_eq!([B, added].map(|shard| network.state().retirement_awaits(shard)), [Some(A); 2]);
    network.boot(sleepers);
    [retirement, giving_up].into_iter().for_each(|order| _ = network.see_through(order));
    assert!([B, added].iter().all(|&shard| network.state().directory().is_retired(shard)));
    network.carry_out(Action::Refill { shard: A });
    let held = [A, C].map(|shard| network.foremost(shard).chain().ledger().unwrap().total());
    assert_eq!(held.iter().sum::<u128>(), u128::from(network.genesis.supply().0), "balances, and the supply");
}

/// The directory that a new shard starts from does not list the closed shards.
#[test]
fn a_shard_that_is_added_while_a_retirement_waits_is_awaited_too() {
    let mut network = Network::start(Setting::paused(3, 7));
    network.is_quiet = true;
    [A, B].into_iter().for_each(|shard| _ = network.carry_out(Action::Drain { shard }));
    network.kill(network.committee(A).keys());
    let retirement = network.order(Action::Retire { shard: B });
    network.wait(secs(3));
    let (added, keys) = (ShardId(3), Vec::from_iter(network.state().spares().iter().map(|it| it.key)));
    network.meddle(move |_, to, it| !(keys.contains(&to) && matches!(it, PeerMessage::Relay(_))));
    network.order(Action::AddShard { standbys: Vec::new() });
    network.order(Action::GoOnWithout { shard: A });
    network.wait(secs(10));
    assert_eq!(
        (network.state().role(B), network.state().retirement_awaits(B)),
        (Some(governance::Role::Retiring), Some(added))
    );
    network.meddle(|_, _, _| true);
    network.see_through(retirement);
}

/// Two validators of the drained shard and of the added one, the leader among them, relay nothing. No retirement waits for them either.
#[test]
fn no_seat_waits_for_a_shard_that_is_idle_drained_added_or_retired_or_for_its_liars() {
    let mut network = Network::start(Setting::paused(3, 13));
    network.is_quiet = true;
    network.carry_out(Action::AddShard { standbys: Vec::new() });
    network.carry_out(Action::Drain { shard: A });
    network.carry_out(Action::Retire { shard: C });
    let pair = |shard| {
        let leader = network.leader(shard);
        [leader, network.committee(shard).keys().into_iter().find(|&key| key != leader).unwrap()]
    };
    let liars = [pair(A), pair(ShardId(3))].concat();
    network.meddle(move |from, to, it| {
        !(matches!(it, PeerMessage::Relay(_)) && (liars.contains(&from) || liars.contains(&to)))
    });
    for shard in [B, GOV] {
        for validator in network.committee(shard).keys().into_iter().take(3) {
            network.carry_out(Action::Replace { validator, standby: None });
        }
    }
    assert_eq!(network.state().totals().seats_replaced, 6);
    network.carry_out(Action::Retire { shard: B });
}

#[test]
fn a_standby_that_dies_while_its_seat_waits_is_dismissed_once_the_wait_ends() {
    let mut network = Network::start(Setting::paused(2, 4));
    network.is_quiet = true;
    let (sleepers, first) = (network.committee(A).keys(), network.committee(B).keys());
    let replace = |seat: usize| Action::Replace { validator: first[seat], standby: None };
    network.kill(sleepers);
    network.until("it is marked", |network| network.state().directory().is_stalled(A));
    network.order(replace(2));
    network.wait(secs(3));
    network.kill([network.state().seatings()[0].incoming.key]);
    network.wait(secs(20));
    network.boot(sleepers);
    network.until("it is dismissed", |network| network.state().seatings().is_empty());
    assert_eq!(network.state().totals().seats_replaced, 0);
    network.carry_out(replace(2));
}

#[test]
fn a_shard_that_was_cut_off_during_two_replacements_takes_no_credit_from_a_block_that_was_dropped() {
    no_money_is_made_by_a_dropped_block(&[], Unaware::AndLeftOut);
}

#[test]
fn nor_if_a_validator_that_voted_for_that_block_has_been_cut_off_ever_since() {
    no_money_is_made_by_a_dropped_block(&[2], Unaware::OfAll);
}

#[test]
fn nor_if_two_have_and_the_shard_has_heard_only_that_a_key_is_set_aside() {
    no_money_is_made_by_a_dropped_block(&[2, 3], Unaware::OfTheSeating);
}

#[test]
fn a_validator_that_has_heard_of_a_replacement_and_lost_its_state_attests_no_branch_of_the_old_committee() {
    lead_an_emptied_validator_astray(|kept| Acquaintances { handover: None, ..kept });
}

/// All that it remembers then is the block of its own log.
#[test]
fn nor_does_one_that_lost_it_before_governance_had_listed_the_change() {
    lead_an_emptied_validator_astray(|kept| Acquaintances {
        committee: None,
        directory_version: 0,
        validators: Vec::new(),
        ..kept
    });
}

#[test]
fn control_an_emptied_validator_attests_again_once_its_log_has_the_change() {
    let mut network = Network::start(Setting::paused(2, 2));
    let first = network.committee(B).keys();
    network.carry_out(Action::Replace { validator: first[0], standby: None });
    network.kill([first[4]]);
    network.machine(first[4]).disk = Default::default();
    network.carry_out(Action::Replace { validator: first[1], standby: None });
    network.boot([first[4]]);
    network.until("it has rejoined", |network| network.is_active(first[4]));
    network.kill([first[5], first[6]]);
    network.open_gates();
    network.wait(secs(2));
    network.audit();
}

/// It does attest that branch. But A takes nothing from the committee whose key it has set aside.
#[test]
fn nor_does_one_that_has_lost_its_acquaintances_too() {
    lead_an_emptied_validator_astray(|_| Acquaintances::default());
}

/// Every shard has set seat 0 of B aside, and the order to replace it is on its way.
fn until_the_order() -> (Network, u64) {
    let mut network = Network::start(Setting::paused(3, 1));
    network.is_quiet = true;
    network.meddle(|_, _, message| !orders_a_seat(message));
    let decision = network.order(Action::Replace { validator: network.committee(B).keys()[0], standby: None });
    network.until("every shard has set the key aside", |network| network.state().seatings()[0].ordered);
    (network, decision)
}

fn orders_a_seat(message: &PeerMessage) -> bool {
    let is_order = |it: &StreamEntry| matches!(it, StreamEntry::Order(it) if matches!(**it, Order::Seat { .. }));
    matches!(message, PeerMessage::Relay(Relay::Slice(slice)) if slice.entries.iter().any(is_order))
}

/// A sets seat 0 of B aside, and is then cut off. Seats 2 and 3 miss the change. Seat 4 attests it, and then loses its disk.
/// The key that has left and two liars go on with those three as if the order had never come. A second network plays that.
fn lead_an_emptied_validator_astray(recall: fn(Acquaintances) -> Acquaintances) {
    let [first, sleepers] = [B, A].map(|shard| fixtures::committee(shard).keys());
    let ((mut network, decision), (mut branch, _)) = (until_the_order(), until_the_order());
    let (behind, emptied) = ([first[2], first[3]], first[4]);
    network.meddle(move |from, to, _| {
        sleepers.contains(&from) == sleepers.contains(&to) && !behind.contains(&from) && !behind.contains(&to)
    });
    network.see_through(decision);
    network.until("the key has left", |network| network.machines[&first[0]].retired);
    network.wait(secs(3));
    network.kill([emptied]);

    branch.kill([emptied]);
    branch.machine(emptied).disk = Default::default();
    let remembered = network.machines[&emptied].acquaintances.clone();
    branch.machine(emptied).acquaintances = recall(remembered);
    let (kept, slices) = std::sync::mpsc::channel();
    branch.meddle(move |from, to, message| {
        if let PeerMessage::Relay(Relay::Slice(slice)) = message
            && (slice.sender(), slice.link.peer, slice.entries.len()) == (B, A, 1)
        {
            kept.send(Slice::clone(slice)).unwrap();
        }
        [from, to].iter().all(|key| first.contains(key) && *key != first[1])
    });
    branch.boot([emptied]);
    branch.until("it has rejoined", |branch| branch.is_active(emptied));
    let directory = branch.genesis.directory.clone();
    let of = |shard, mut all: Range<u64>| all.find(|&it| directory.shard_of(&address(it)) == shard).unwrap();
    let (fare, leader) = (branch.sign(of(B, RIDERS), of(A, MERCHANTS)), branch.leader(B));
    branch.give(leader, Input::Connected(GATE, fixtures::access_key().public()), millis(1));
    branch.give(leader, Input::Request(GATE, Request::Pay(fare)), millis(2));
    branch.wait(secs(3));

    let best = slices.try_iter().min_by_key(|it| it.source.signatures[0].0 == Seat::new(0));
    show_to_a(&mut network, best.expect("the branch has sent its credit"), first[6]);
    assert_no_money_is_made(&network);
}

#[test]
fn a_validator_that_has_seen_a_seat_change_hands_attests_no_branch_that_seats_the_same_key() {
    replay_the_order_on_a_false_branch(true);
}

/// It does attest that branch. But its headers name other signers than the true ones.
#[test]
fn if_it_has_forgotten_that_the_branch_deceives_nobody_who_knows_of_the_change() {
    replay_the_order_on_a_false_branch(false);
}

/// As above, but the false branch carries out the order too, and so reaches the true keys in the true epoch. Five who sit
/// can then attest it. So A hears everything, and knows of the change.
fn replay_the_order_on_a_false_branch(has_acquaintances: bool) {
    let first = fixtures::committee(B).keys();
    let ((mut network, decision), (mut branch, _)) = (until_the_order(), until_the_order());
    let (behind, emptied, liar) = ([first[2], first[3]], first[4], Seat::new(6));
    let is_heard = move |from, to| !behind.contains(&from) && !behind.contains(&to);
    let (kept, orders) = std::sync::mpsc::channel();
    network.meddle(move |from, to, message| {
        let is_order = orders_a_seat(message);
        if is_order {
            kept.send(message.clone()).unwrap();
        }
        is_heard(from, to) && !is_order
    });
    // The false branch will need an epoch for the rejoin of seat 4. So a liar ends one in the true branch.
    let rejoin = network.needless_rejoin(B, first[liar.index()]);
    for to in [first[0], first[1], first[4], first[5]] {
        network.give(
            to,
            Input::Message(first[6], PeerMessage::Forward(vec![Entry::Rejoin(rejoin.clone())])),
            millis(1),
        );
    }
    network.until("the epoch has ended", |network| network.committee(B).epoch == Epoch(1));
    network.wait(secs(1));
    let order = orders.try_recv().unwrap();
    network.meddle(move |from, to, _| is_heard(from, to));
    network.see_through(decision);
    network.until("the key has left", |network| network.machines[&first[0]].retired);
    network.wait(secs(3));
    network.kill([emptied]);
    assert_eq!(network.foremost(A).chain().tip().peer_committee(B), Some(&network.committee(B)));

    branch.kill([emptied]);
    branch.machine(emptied).disk = Default::default();
    let remembered = network.machines[&emptied].acquaintances.clone();
    branch.machine(emptied).acquaintances = if has_acquaintances { remembered } else { Default::default() };
    let (kept, slices) = std::sync::mpsc::channel();
    branch.meddle(move |from, to, message| {
        if let PeerMessage::Relay(Relay::Slice(slice)) = message
            && (slice.sender(), slice.link.peer, slice.entries.len()) == (B, A, 1)
        {
            kept.send(Slice::clone(slice)).unwrap();
        }
        [from, to].iter().all(|key| first.contains(key) && *key != first[1])
    });
    branch.boot([emptied]);
    branch.until("it has rejoined", |branch| branch.is_active(emptied));
    for to in first {
        branch.give(to, Input::Message(branch.committee(GOV).keys()[6], order.clone()), millis(1));
    }
    let seated = network.committee(B);
    if let Err(why) = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| branch.wait(secs(3)))) {
        assert!(why.downcast_ref::<String>().is_some_and(|why| why.contains("have both seated the same keys")));
        branch.kill([emptied]);
        branch.wait(secs(3));
    }
    assert_eq!(branch.committee(B).keys(), seated.keys());
    assert_eq!(branch.committee(B).epoch, seated.epoch);
    let directory = branch.genesis.directory.clone();
    let of = |shard, mut all: Range<u64>| all.find(|&it| directory.shard_of(&address(it)) == shard).unwrap();
    let (fare, leader) = (branch.sign(of(B, RIDERS), of(A, MERCHANTS)), branch.leader(B));
    branch.give(leader, Input::Connected(GATE, fixtures::access_key().public()), millis(1));
    branch.give(leader, Input::Request(GATE, Request::Pay(fare)), millis(2));
    branch.wait(secs(3));

    let false_chain = branch.foremost(B).chain();
    if has_acquaintances {
        assert_eq!(false_chain.tip().counts(A).sent, 0, "five who sit have made a false fare final");
        return assert!(slices.try_recv().is_err());
    }
    let slice = slices.try_recv().expect("the branch has sent its credit");
    let page = false_chain.lineage().since(Epoch(0)).iter().filter_map(Introduction::succession).cloned().collect();
    for successions in [Vec::new(), page] {
        show_to_a(&mut network, Slice { successions, ..slice.clone() }, first[6]);
        assert_no_money_is_made(&network);
    }

    // M5: a receipt rests on such a header. A client may hold the true successions, or the false ones and a true directory.
    let signed = false_chain.final_header().unwrap();
    let verdict = network.foremost(B).chain().lineage().verify(signed.clone(), &Zip215);
    assert_eq!(verdict.err(), Some(Invalid::UnknownCommittee(B, seated.epoch)));
    let verdict = false_chain.lineage().require_present_keys(&signed.header, network.state().directory());
    assert_eq!(verdict, Err(Invalid::RetiredKeys(B)));
}

/// The false branch shows A its own succession, to the true keys.
#[test]
fn a_shard_that_has_not_heard_of_a_change_takes_the_new_committee_only_from_governance() {
    assert_no_money_is_made(&show_a_false_succession(true));
}

/// The thief has the key before the replacement is done. Governance lists the false committee, and A believes the directory.
#[test]
fn governance_that_has_not_heard_of_a_change_lists_no_false_committee() {
    let network = show_a_false_succession(false);
    fixtures::expected_failure("money-x32", "balances, and the supply", || assert_no_money_is_made(&network));
}

/// B replaces seat 0, and either governance or A is kept from hearing of that. A false branch carries out the same order one
/// epoch later, and speaks to both.
fn show_a_false_succession(has_governance_heard: bool) -> Network {
    let [first, sleepers, governance] = [B, A, GOV].map(|shard| fixtures::committee(shard).keys());
    let ((mut network, decision), (mut branch, _)) = (until_the_order(), until_the_order());
    let (behind, emptied) = ([first[2], first[3]], first[4]);
    let (kept, orders) = std::sync::mpsc::channel();
    network.meddle(move |from, to, message| {
        if orders_a_seat(message) {
            kept.send(message.clone()).unwrap();
        }
        let is_of_b = first.contains(&from) || from == standby(0).1.key;
        let is_lost = if has_governance_heard {
            sleepers.contains(&from) != sleepers.contains(&to)
        } else {
            is_of_b && governance.contains(&to)
        };
        !(behind.contains(&from) || behind.contains(&to) || is_lost)
    });
    network.until("the seat has changed hands", |network| network.committee(B).keys() != first);
    network.wait(secs(2));
    assert_eq!([network.state().is_done(decision), network.machines[&first[0]].retired], [has_governance_heard; 2]);

    branch.kill([emptied]);
    (branch.machine(emptied).disk, branch.machine(emptied).acquaintances) = Default::default();
    let (kept, slices) = std::sync::mpsc::channel();
    branch.meddle(move |from, to, message| {
        if let PeerMessage::Relay(Relay::Slice(slice)) = message
            && slice.sender() == B
        {
            kept.send(Slice::clone(slice)).unwrap();
        }
        [from, to].iter().all(|key| first.contains(key) && *key != first[1])
    });
    branch.boot([emptied]);
    branch.until("it has rejoined", |branch| branch.is_active(emptied));
    let order = orders.try_recv().unwrap();
    for to in first {
        branch.give(to, Input::Message(governance[6], order.clone()), millis(1));
    }
    branch.wait(secs(3));
    let directory = branch.genesis.directory.clone();
    let of = |shard, mut all: Range<u64>| all.find(|&it| directory.shard_of(&address(it)) == shard).unwrap();
    let (fare, leader) = (branch.sign(of(B, RIDERS), of(A, MERCHANTS)), branch.leader(B));
    branch.give(leader, Input::Connected(GATE, fixtures::access_key().public()), millis(1));
    branch.give(leader, Input::Request(GATE, Request::Pay(fare)), millis(2));
    branch.wait(secs(3));
    assert_eq!(branch.committee(B).keys(), network.committee(B).keys());

    let slices = Vec::from_iter(slices.try_iter());
    let longest = |peer| slices.iter().filter(|it| it.link.peer == peer).max_by_key(|it| it.entries.len()).unwrap();
    for to in governance {
        let message = PeerMessage::Relay(Relay::Slice(Box::new(longest(GOV).clone())));
        network.give(to, Input::Message(first[6], message), millis(1));
    }
    network.wait(secs(3));
    show_to_a(&mut network, longest(A).clone(), first[6]);
    network
}

#[test]
fn a_replacement_in_governance_is_done_only_once_its_key_can_mislead_no_shard() {
    let network = show_a_false_order(true);
    assert_eq!(network.foremost(A).chain().tip().counts(B).sent, 0, "A has obeyed a false order");
}

#[test]
fn nor_does_that_key_mislead_a_shard_before_then() {
    let network = show_a_false_order(false);
    fixtures::expected_failure("money-x32", "A has obeyed a false order", || {
        assert_eq!(network.foremost(A).chain().tip().counts(B).sent, 0, "A has obeyed a false order");
    });
}

/// The same five, in governance. A has set seat 0 aside, and is cut off for a while. On the false branch the seat never changes
/// hands, and A is ordered to hand a bucket to B.
fn show_a_false_order(thief_waits_until_done: bool) -> Network {
    let [first, sleepers, late] = [GOV, A, C].map(|shard| fixtures::committee(shard).keys());
    let is_late = move |from, it: &PeerMessage| late.contains(&from) && matches!(it, PeerMessage::Relay(_));
    let until_it_waits_for_c = || {
        let mut network = Network::start(Setting::paused(3, 1));
        network.is_quiet = true;
        network.meddle(move |from, _, it| !is_late(from, it));
        let decision = network.order(Action::Replace { validator: first[0], standby: None });
        network
            .until("A and B have heard", |it| it.state().seatings()[0].aware.as_ref().is_some_and(|it| it.len() == 3));
        (network, decision)
    };
    let ((mut network, decision), (mut branch, _)) = (until_it_waits_for_c(), until_it_waits_for_c());
    let (behind, emptied) = ([first[2], first[3]], first[4]);
    let is_in_touch = move |from, to| !behind.contains(&from) && !behind.contains(&to);
    network.meddle(move |from, to, _| is_in_touch(from, to) && sleepers.contains(&from) == sleepers.contains(&to));
    network.see_seated(decision);
    network.wait(secs(10));
    if thief_waits_until_done && !network.state().is_done(decision) {
        assert_eq!(network.state().departure_awaits(&network.state().departures()[0]), Some(A));
        network.meddle(move |from, to, _| is_in_touch(from, to));
        network.see_through(decision);
    }

    branch.kill([first[1], emptied, standby(0).1.key]);
    (branch.machine(emptied).disk, branch.machine(emptied).acquaintances) = Default::default();
    let (kept, slices) = std::sync::mpsc::channel();
    branch.meddle(move |from, _, message| {
        if let PeerMessage::Relay(Relay::Slice(slice)) = message
            && (slice.sender(), slice.link.peer) == (GOV, A)
        {
            kept.send(Slice::clone(slice)).unwrap();
            return false;
        }
        !is_late(from, message)
    });
    branch.boot([emptied]);
    branch.until("it has rejoined", |branch| branch.is_active(emptied));
    branch.order(Action::Move { from: A, to: Some(B), buckets: 1 });
    branch.wait(secs(3));
    let slice = slices.try_iter().max_by_key(|it| it.entries.len()).unwrap();
    let hands_over = |it: &StreamEntry| matches!(it, StreamEntry::Order(it) if it.step().is_some());
    assert!(slice.entries.iter().any(hands_over));
    show_to_a(&mut network, slice, first[6]);
    network
}

#[test]
fn a_rejoin_on_a_false_branch_clears_no_validator_for_the_true_one() {
    rejoin_on_a_false_branch_and_fork_the_true_one(Seat::new(6), Twist::None);
}

/// Seat 4 had rejoined on the true branch before it lost its disk, as it does when it has stopped voting (S2).
#[test]
fn nor_if_the_true_one_has_a_rejoin_of_its_own_in_a_later_epoch() {
    rejoin_on_a_false_branch_and_fork_the_true_one(Seat::new(4), Twist::None);
}

#[test]
fn nor_if_the_liars_repeat_that_rejoin_on_the_false_branch() {
    rejoin_on_a_false_branch_and_fork_the_true_one(Seat::new(4), Twist::Repeated);
}

#[test]
fn nor_if_it_has_lost_its_state_since_the_false_rejoin() {
    rejoin_on_a_false_branch_and_fork_the_true_one(Seat::new(6), Twist::StateLost);
}

#[test]
fn nor_if_it_crashes_with_only_the_true_snapshot_saved() {
    rejoin_on_a_false_branch_and_fork_the_true_one(Seat::new(4), Twist::OnlySnapshotSaved);
}

#[test]
fn nor_if_it_crashes_with_only_its_log_saved() {
    rejoin_on_a_false_branch_and_fork_the_true_one(Seat::new(4), Twist::OnlyLogSaved);
}

#[test]
fn nor_if_a_muster_has_cleared_it_since() {
    rejoin_on_a_false_branch_and_fork_the_true_one(Seat::new(4), Twist::MusteredSince);
}

#[test]
fn nor_if_an_operator_has_trusted_its_disk_since() {
    rejoin_on_a_false_branch_and_fork_the_true_one(Seat::new(4), Twist::TrustedSince);
}

#[test]
fn a_muster_of_the_old_keys_clears_no_old_disk_for_the_new_ones() {
    rejoin_on_a_false_branch_and_fork_the_true_one(Seat::new(6), Twist::MusteredInstead { remembers: true });
}

#[test]
fn nor_if_the_news_of_the_new_keys_has_gone_with_that_disk() {
    rejoin_on_a_false_branch_and_fork_the_true_one(Seat::new(6), Twist::MusteredInstead { remembers: false });
}

#[test]
fn nor_does_the_rejoin_that_follows_that_muster() {
    rejoin_on_a_false_branch_and_fork_the_true_one(Seat::new(6), Twist::MusteredFirst);
}

/// What else befalls the validator that has rejoined on the false branch.
#[derive(Clone, Copy, PartialEq)]
enum Twist {
    None,
    /// Both branches then have the same last rejoin of its seat.
    Repeated,
    /// It keeps its voting state.
    StateLost,
    OnlySnapshotSaved,
    OnlyLogSaved,
    MusteredSince,
    TrustedSince,
    /// It never rejoins. Its disk and seat 1's are put back to before the change, and the key that has left answers their muster.
    MusteredInstead {
        remembers: bool,
    },
    /// The same, with no news of the change. But its rejoin then becomes final on the false branch.
    MusteredFirst,
}

/// The false branch only serves to let seat 4 rejoin. The liars then show a true snapshot to it and to the two that missed the
/// change. Those five go on from there under the true signers, though the true log has gone on too. Everyone else knows of the change.
fn rejoin_on_a_false_branch_and_fork_the_true_one(truly_rejoins: Seat, twist: Twist) {
    let first = fixtures::committee(B).keys();
    let ((mut network, decision), (mut branch, _)) = (until_the_order(), until_the_order());
    let (behind, emptied, liars) = ([first[2], first[3]], first[4], [first[5], first[6]]);
    network.meddle(move |from, to, _| !behind.contains(&from) && !behind.contains(&to));
    network.see_through(decision);
    // The true branch must be in a later epoch than the false one.
    let key = fixtures::validator_key(B, truly_rejoins);
    let rejoin = Entry::Rejoin(network.needless_rejoin(B, key.public()));
    for to in network.committee(B).keys() {
        network.give(to, Input::Message(key.public(), PeerMessage::Forward(vec![rejoin.clone()])), millis(1));
    }
    network.until("the epoch has ended", |network| network.committee(B).epoch == Epoch(2));
    network.open_gates();
    network.until("the liars have only snapshots to give", |network| {
        let disks = liars.map(|it| &network.machines[&it].disk);
        disks.iter().all(|it| it.oldest_snapshot().is_some() && !it.holds(Height(150)))
    });
    network.audit();
    network.wait(secs(2));

    let musters = matches!(twist, Twist::MusteredSince | Twist::MusteredInstead { .. } | Twist::MusteredFirst);
    if musters && twist != Twist::MusteredSince {
        let remembers = twist == Twist::MusteredInstead { remembers: true };
        // The liars only pretend to be in doubt, so that no rejoin can become final before the muster.
        branch.crash([first[0], first[1], emptied, liars[0], liars[1]], true);
        for key in [first[1], emptied].into_iter().filter(|_| remembers) {
            branch.machine(key).acquaintances = network.machines[&key].acquaintances.clone();
        }
    } else {
        branch.kill([emptied]);
        (branch.machine(emptied).disk, branch.machine(emptied).acquaintances) = Default::default();
    }
    let (kept, slices) = std::sync::mpsc::channel();
    // A rejoin would take the muster's place.
    let loses_rejoins = Arc::new(Mutex::new(matches!(twist, Twist::MusteredInstead { .. })));
    let are_rejoins_lost = loses_rejoins.clone();
    branch.meddle(move |from, to, message| {
        if matches!(message, PeerMessage::Forward(it) if matches!(it[..], [Entry::Rejoin(_)]))
            && *are_rejoins_lost.lock().unwrap()
        {
            return false;
        }
        if let PeerMessage::Relay(Relay::Slice(slice)) = message
            && (slice.sender(), slice.link.peer, slice.entries.len()) == (B, A, 1)
        {
            kept.send(Slice::clone(slice)).unwrap();
        }
        if let PeerMessage::Consensus(ConsensusMessage::RollAnswer(answer)) = message
            && liars.contains(&from)
        {
            (answer.ballots, answer.report) = Default::default();
        }
        // R7: the other shards of this branch have seen no more than it holds, so their floors let its musters end.
        matches!(message, PeerMessage::Floor(_))
            || [from, to].iter().all(|key| first.contains(key) && (*key != first[1] || musters))
    });
    branch.boot(first);
    branch.until("it has rejoined", |branch| branch.is_active(emptied));
    if twist == Twist::MusteredFirst {
        branch.until("it is cleared for good", |it| it.validator(emptied).unwrap().replica().voting().is_cleared());
    }
    if twist == Twist::Repeated {
        branch.wait(chain::REJOIN_INTERVAL);
        let forward = PeerMessage::Forward(vec![rejoin]);
        branch.give(branch.leader(B), Input::Message(liars[0], forward), millis(1));
        branch.until("it is repeated", |it| it.validator(emptied).unwrap().chain().committee().epoch == Epoch(2));
        // So that the false branch has left no lock in the true one's epoch.
        network.rejoin_needlessly(B, liars[0]);
        network.until("the epoch has ended", |network| network.committee(B).epoch == Epoch(3));
        let height = network.foremost(B).chain().tip().id().height;
        network.open_gates();
        network.until("the liars have later snapshots", |network| {
            liars.iter().all(|it| network.machines[it].disk.oldest_snapshot() > Some(height))
        });
        network.audit();
        network.wait(secs(2));
    }
    if twist == Twist::MusteredSince {
        branch.wait(secs(3));
        *loses_rejoins.lock().unwrap() = true;
        branch.crash(first, true);
        branch.boot(first);
        branch.until("it has mustered", |branch| branch.is_active(emptied));
    }
    if musters {
        branch.kill([first[1]]);
    }
    branch.kill([first[0], first[5], first[6]]);
    if twist == Twist::TrustedSince {
        branch.wait(secs(1));
        branch.kill([emptied]);
        branch.machine(emptied).disk.trust_after_reboot(network.at_genesis(B));
    }
    if twist == Twist::StateLost {
        branch.wait(secs(1));
        branch.kill([emptied]);
        branch.machine(emptied).disk.lose_state_up_to(Height(u64::MAX));
    }
    // Those two would give it the false branch again, and once they have the true snapshot they expose it (R1).
    let restarts = !musters && !matches!(twist, Twist::None | Twist::Repeated);
    if restarts {
        branch.kill(behind);
    }
    branch.wait(network.now().time.since(branch.now().time));
    for liar in liars {
        branch.machine(liar).disk = network.machines[&liar].disk.clone();
        branch.machine(liar).acquaintances = network.machines[&liar].acquaintances.clone();
    }
    network.wait(secs(3));
    assert_eq!(network.foremost(A).chain().tip().peer_committee(B), Some(&network.committee(B)));

    branch.boot(liars);
    let signers = network.committee(B).signers();
    let has_jumped = |branch: &Network, key| branch.validator(key).unwrap().chain().committee().signers() == signers;
    let before = branch.machines[&emptied].disk.clone();
    if restarts {
        branch.boot([emptied]);
        branch.until("it has the true snapshot", |branch| has_jumped(branch, emptied));
    }
    if twist == Twist::OnlySnapshotSaved {
        branch.kill([emptied]);
        assert!(branch.machines[&emptied].disk.newest_snapshot() > before.newest_snapshot());
        assert_eq!(branch.machines[&emptied].disk.log_bytes(), before.log_bytes());
    } else if twist == Twist::OnlyLogSaved {
        branch.wait(millis(1));
        branch.kill([emptied]);
        branch.machine(emptied).disk.take_snapshots_of(&before);
    }
    branch.boot([emptied, behind[0], behind[1]]);
    branch.wait(secs(30));
    assert!(behind.iter().all(|&key| has_jumped(&branch, key)));
    let directory = branch.genesis.directory.clone();
    let of = |shard, mut all: Range<u64>| all.find(|&it| directory.shard_of(&address(it)) == shard).unwrap();
    let (fare, leader) = (branch.sign(of(B, RIDERS), of(A, MERCHANTS)), branch.leader(B));
    branch.give(leader, Input::Connected(GATE, fixtures::access_key().public()), millis(1));
    branch.give(leader, Input::Request(GATE, Request::Pay(fare)), millis(2));
    branch.wait(secs(3));
    if let Some(slice) = slices.try_iter().last() {
        show_to_a(&mut network, slice, first[6]);
    }
    assert_no_money_is_made(&network);
    assert!(has_jumped(&branch, emptied));
    let is_lost = !matches!(twist, Twist::MusteredInstead { .. });
    let standing = if is_lost { wire::ValidatorState::Recovering } else { wire::ValidatorState::InDoubt };
    assert_eq!(branch.validator(emptied).unwrap().status().standing, standing);

    // Beside the true shard it mends itself.
    network.meddle(|_, _, _| true);
    network.kill([emptied]);
    network.machine(emptied).disk = branch.machines[&emptied].disk.clone();
    network.boot([emptied]);
    network.until("it has rejoined", |network| network.is_active(emptied));
}

/// What A misses of B's replacements.
#[derive(Clone, Copy, PartialEq)]
enum Unaware {
    OfAll,
    /// The operators go on without it.
    AndLeftOut,
    OfTheSeating,
}

#[test]
fn a_validator_that_catches_up_across_a_replacement_takes_no_block_that_was_dropped() {
    catch_up_beside_liars(News::Heard, false);
}

#[test]
fn nor_if_the_certificate_comes_through_agreement() {
    catch_up_beside_liars(News::Heard, true);
}

#[test]
fn nor_if_it_has_restarted_since_it_heard_of_the_replacement() {
    catch_up_beside_liars(News::HeardBeforeRestart, false);
}

#[test]
fn nor_if_the_liar_speaks_before_it_has_heard() {
    fixtures::expected_failure("money-x24", "honest validators have forked", || {
        catch_up_beside_liars(News::Missed, true)
    });
}

#[derive(Clone, Copy, PartialEq)]
enum News {
    Heard,
    HeardBeforeRestart,
    Missed,
}

/// One key has left, and no shard is cut off. The validator was down since its vote. One liar shows it the dropped block, and
/// both say that this is final. At last they fall silent, and it must catch up without them, and without governance.
fn catch_up_beside_liars(news: News, through_agreement: bool) {
    let Dropped { mut network, header, certificate, mut branch } = drop_a_block(&[2]);
    let first = fixtures::committee(B).keys();
    let (victim, liars) = (first[2], [first[6], first[1]]);
    network.kill([victim]);
    network.meddle(|_, _, _| true);
    network.carry_out(Action::Replace { validator: first[0], standby: None });
    network.wait(secs(3));
    let is_news = |it: &PeerMessage| matches!(it, PeerMessage::Membership(_));
    network.meddle(move |_, to, message| to != victim || (is_news(message) && news != News::Missed));
    network.boot([victim]);
    if news != News::Missed {
        network.until("it has heard", |it| {
            let known = &it.machines[&victim].acquaintances.validators;
            !known.is_empty() && known.iter().all(|it| it.key != first[0])
        });
    }
    if news == News::HeardBeforeRestart {
        network.kill([victim]);
        network.meddle(move |_, to, _| to != victim);
        network.boot([victim]);
    }

    let blocks =
        branch.finalize(&verified(B, &certificate)).blocks.iter().map(|it| it.block().unwrap().clone()).collect();
    let shown = PeerMessage::Consensus(ConsensusMessage::Certificate(certificate.clone()));
    let run = PeerMessage::CatchUp(CatchUp::Final(FinalRun { blocks, certificate }));
    let (dropped, asked) = (header.id(), Arc::new(Mutex::new(through_agreement)));
    let was_asked = asked.clone();
    network.meddle(move |from, to, message| match message {
        PeerMessage::CatchUp(CatchUp::Final(_)) if to == victim && from == liars[0] && !through_agreement => {
            (*message, *was_asked.lock().unwrap()) = (run.clone(), true);
            true
        }
        PeerMessage::CatchUp(CatchUp::Word { .. }) => true,
        // It has no news, so it looks for blocks only if a peer says that it is ahead.
        PeerMessage::Consensus(ConsensusMessage::Heartbeat(_)) if from == liars[0] => true,
        _ => to != victim || (is_news(message) && news == News::Heard),
    });
    for _ in 0..150 {
        if through_agreement {
            network.give(victim, Input::Message(liars[0], shown.clone()), millis(1));
        }
        let lie = PeerMessage::CatchUp(CatchUp::Word { block: dropped, word: Word::Final });
        liars.into_iter().for_each(|liar| network.give(victim, Input::Message(liar, lie.clone()), millis(2)));
        network.wait(millis(100));
    }
    assert!(*asked.lock().unwrap(), "it must have asked the liar");
    let held = network.validator(victim).unwrap().chain().final_hash(header.height);
    assert_ne!(held, Some(header.hash()), "honest validators have forked");

    let (target, governance) = (network.foremost(B).status().final_height, network.committee(GOV).keys());
    network.kill([&liars[..], &governance].concat());
    network.meddle(|_, _, it| !matches!(it, PeerMessage::CatchUp(CatchUp::Part(_))));
    network.until("it votes again", |it| it.validator(victim).unwrap().status().final_height.0 > target.0 + 5);
}

/// The others have forgotten the hashes of the blocks that it lacks, or none of their answers arrives.
#[test]
fn a_validator_whose_blocks_by_old_keys_nobody_confirms_takes_a_snapshot() {
    for (absence, is_answered, limit) in [(secs(200), true, secs(3)), (secs(3), false, secs(30))] {
        let mut network = Network::start(Setting::paused(1, 1));
        network.is_quiet = true;
        network.wait(secs(3));
        let first = network.committee(A).keys();
        let victim = first[2];
        let is_news = |it: &PeerMessage| matches!(it, PeerMessage::Membership(_));
        network.meddle(move |_, to, message| to != victim || is_news(message));
        network.carry_out(Action::Replace { validator: first[6], standby: Some(standby(0).1.key) });
        network.wait(absence + secs(5));
        let target = network.foremost(A).status().final_height;
        let height = |network: &Network| network.validator(victim).unwrap().status().final_height;
        assert!(height(&network) < target);
        assert!(network.machines[&victim].acquaintances.committee.as_ref().is_some_and(|it| it.keys() != first));
        network.meddle(move |_, _, it| {
            is_answered || !matches!(it, PeerMessage::CatchUp(CatchUp::Word { .. } | CatchUp::Gone))
        });
        let waited = network.until("it has caught up", |it| height(it) > target);
        assert!(waited < limit, "{waited:?}");
    }
}

/// Two are behind, and only one is left to confirm their blocks. The rescue waits for one of them. They are sent no snapshot.
#[test]
fn a_survivor_that_has_missed_a_replacement_catches_up_on_the_word_of_another() {
    let mut network = Network::start(Setting::paused(1, 5));
    network.is_quiet = true;
    network.wait(secs(3));
    let (first, newcomer) = (network.committee(A).keys(), standby(0).1.key);
    let behind = [first[2], first[4]];
    network.meddle(move |_, to, message| !behind.contains(&to) || matches!(message, PeerMessage::Membership(_)));
    network.carry_out(Action::Replace { validator: first[6], standby: Some(newcomer) });
    network.wait(secs(45));
    network.kill([first[0], first[1], first[3], newcomer]);
    network.until("it is marked", |network| network.state().directory().is_stalled(A));
    network.meddle(move |_, to, message| {
        !behind.contains(&to) || !matches!(message, PeerMessage::CatchUp(CatchUp::Part(_)))
    });
    network.carry_out(Action::Rescue { shard: A, survivors: vec![first[2], first[4], first[5]] });
}

/// G5: the survivor that is left is far behind. One standby has the state, but its word is enough only once it is named.
#[test]
fn a_rescue_that_loses_two_survivors_before_its_first_block_can_be_ordered_again() {
    let mut network = Network::start(Setting::paused(1, 8));
    network.is_quiet = true;
    network.wait(secs(3));
    let first = network.committee(A).keys();
    let spares = Vec::from_iter(network.state().spares().iter().map(|it| it.key));
    let deaf = [&spares[1..], &[first[4]]].concat();
    network.meddle(move |_, to, it| !deaf.contains(&to) || matches!(it, PeerMessage::Membership(_)));
    network.wait(secs(60));
    network.kill(first[..4].to_vec());
    network.until("it is marked", |network| network.state().directory().is_stalled(A));
    let tip = network.foremost(A).chain().tip().id();
    network.order(Action::Rescue { shard: A, survivors: first[4..].to_vec() });
    network.until("it is chartered, and one standby has the state", |it| {
        it.state().rescues()[0].chartered && it.validator(spares[0]).unwrap().chain().tip().id() == tip
    });
    network.kill([first[5], first[6]]);
    network.meddle(|_, _, _| true);
    network.wait(secs(30));
    network.carry_out(Action::Rescue { shard: A, survivors: vec![first[4], spares[0], spares[1]] });
    assert_eq!(network.foremost(A).chain().final_hash(tip.height), Some(tip.hash));
    network.audit();
}

#[test]
fn a_shard_whose_founders_are_shown_the_warrant_of_a_dropped_block_serves_its_riders() {
    add_a_shard_after_a_dropped_block(false);
    add_a_shard_after_a_dropped_block(true);
}

/// Governance's leader has the block with a command to add a shard dropped. It is replaced, and the command is given again.
/// The founders hear none of that, and may first be shown the dropped block. Its charter has another number than the true one.
fn add_a_shard_after_a_dropped_block(is_shown: bool) {
    let mut network = Network::start(Setting::paused(2, 8));
    network.is_quiet = true;
    network.wait(secs(3));
    let founders = Vec::from_iter((0..7).map(|number| standby(number).1.key));
    let (add, first) = (Action::AddShard { standbys: founders.clone() }, network.committee(GOV).keys());
    let command = Box::new(fixtures::endorse(network.state().draft(add.clone(), network.now().time + millis(100))));
    let request = Request::Governance { ticket: 0, command: Some(command.clone()) };
    let asked = (Entry::Command(command), Input::Request(GATE, request));
    let Dropped { mut network, certificate, mut branch, .. } = drop_the_block_with(network, GOV, asked, &[]);
    branch.finalize(&verified(GOV, &certificate));
    let (dropped, deaf, liar) = (branch.bulletin().unwrap(), founders.clone(), first[1]);
    let is_bulletin = |it: &PeerMessage| matches!(it, PeerMessage::Membership(Membership::Bulletin(_)));
    network.meddle(move |_, to, message| !(deaf.contains(&to) && is_bulletin(message)));
    network.wait(secs(3));
    network.carry_out(Action::Replace { validator: first[0], standby: Some(standby(7).1.key) });
    network.wait(secs(3));
    let founding = network.order(add);

    let lie = PeerMessage::Membership(Membership::Bulletin(Box::new(dropped)));
    for _ in 0..if is_shown { 60 } else { 0 } {
        founders.iter().for_each(|&to| network.give(to, Input::Message(liar, lie.clone()), millis(1)));
        network.wait(millis(250));
    }
    network.meddle(|_, _, _| true);
    network.see_through(founding);
    network.wait(secs(30));
    let directory = network.state().directory().clone();
    let rider = RIDERS.into_iter().find(|&it| directory.shard_of(&address(it)) == C).unwrap();

    let pay = |network: &mut Network| {
        let fare = network.sign(rider, MERCHANTS.start);
        matches!(network.perform(Operation::Pay(fare)), Done::Pay(payment) if payment.word() == "paid")
    };
    let is_served = pay(&mut network);
    network.carry_out(Action::Retire { shard: C });
    assert!(pay(&mut network), "a retirement brings the riders back");
    assert!(is_served, "a fare in the added shard");
}

#[test]
fn a_shard_whose_rescuers_are_shown_the_warrant_of_a_dropped_block_serves_its_riders() {
    rescue_after_a_dropped_block(0..0);
    rescue_after_a_dropped_block(0..4);
}

/// The block with the last testimony, and so with the charter, is dropped. That survivor is down until governance's leader
/// and its accomplice are replaced, so the true charter has another number. Their keys and two liars may show the dropped one.
fn rescue_after_a_dropped_block(showing: Range<usize>) {
    let mut network = Network::start(Setting::paused(2, 5));
    network.is_quiet = true;
    network.wait(secs(3));
    let (first, struck) = (network.committee(GOV).keys(), network.committee(B).keys());
    network.kill(struck[..3].to_vec());
    network.until("it is marked", |network| network.state().directory().is_stalled(B));
    let (last, kept) = (struck[6], Arc::new(Mutex::new(None)));
    let keep = kept.clone();
    network.meddle(move |from, _, message| match message {
        PeerMessage::Membership(Membership::Health(it)) if from == last && it.health.testimony.is_some() => {
            *keep.lock().unwrap() = Some(it.clone());
            false
        }
        _ => true,
    });
    let rescue = network.order(Action::Rescue { shard: B, survivors: struck[3..].to_vec() });
    network.wait(secs(5));
    network.kill([last]);
    let report = kept.lock().unwrap().take().unwrap();
    let given =
        (Entry::Health(report.clone()), Input::Message(last, PeerMessage::Membership(Membership::Health(report))));
    let Dropped { mut network, certificate, mut branch, .. } = drop_the_block_with(network, GOV, given, &[]);
    branch.finalize(&verified(GOV, &certificate));
    let dropped = branch.bulletin().unwrap();
    let charter = dropped.directory.notices.charters[0].clone();
    let rescuers = charter.committee.keys();
    let is_bulletin = |it: &PeerMessage| matches!(it, PeerMessage::Membership(Membership::Bulletin(_)));
    network.meddle(move |_, to, message| !(rescuers.contains(&to) && is_bulletin(message)));
    network.wait(secs(3));
    // No replacement is to wait for the stalled shard.
    network.order(Action::GoOnWithout { shard: B });
    for validator in [first[0], first[1]] {
        network.carry_out(Action::Replace { validator, standby: None });
    }
    network.boot([last]);
    network.until("it is chartered", |network| !network.state().directory().notices.charters.is_empty());
    assert_ne!(network.state().directory().notices.charters[0], charter);

    let lie = PeerMessage::Membership(Membership::Bulletin(Box::new(dropped)));
    for _ in 0..60 {
        for &thief in &[first[0], first[1], first[5], first[6]][showing.clone()] {
            rescuers.iter().for_each(|&to| network.give(to, Input::Message(thief, lie.clone()), millis(1)));
        }
        network.wait(millis(250));
    }
    // The two liars fall silent, so it takes all of the honest five.
    network.meddle(move |from, _, _| !first[5..].contains(&from));
    network.see_through(rescue);
    network.wait(secs(30));
    let rider = RIDERS.into_iter().find(|&it| network.state().directory().shard_of(&address(it)) == B).unwrap();
    let fare = network.sign(rider, MERCHANTS.start);
    let is_served = matches!(network.perform(Operation::Pay(fare)), Done::Pay(payment) if payment.word() == "paid");
    assert!(is_served, "a fare in the rescued shard, after {} keys have shown the dropped block", showing.len());
}

/// Two of governance are down from the start. The other five are just enough to bear out a charter.
#[test]
fn a_shard_is_founded_and_rescued_while_two_of_governance_are_down() {
    let mut network = Network::start(Setting::paused(2, 10));
    network.is_quiet = true;
    network.kill(network.committee(GOV).keys()[..2].to_vec());
    network.wait(secs(5));
    network.carry_out(Action::AddShard { standbys: Vec::new() });
    let founders = network.committee(C).keys();
    network.kill(founders[..3].to_vec());
    network.until("it is marked", |network| network.state().directory().is_stalled(C));
    network.carry_out(Action::Rescue { shard: C, survivors: founders[3..].to_vec() });
    assert!(founders[..3].iter().all(|key| !network.committee(C).keys().contains(key)));
}

#[test]
fn a_standby_takes_no_snapshot_that_brings_the_warrant_of_a_dropped_block() {
    offer_a_snapshot_with_a_dropped_warrant(false);
    offer_a_snapshot_with_a_dropped_warrant(true);
}

/// The true charter has the same committee as the dropped one, so the shard's true state verifies under either warrant.
/// A standby has taken up the true one. It has not heard that governance's leader was replaced since.
fn offer_a_snapshot_with_a_dropped_warrant(is_of_height_0: bool) {
    let mut network = Network::start(Setting::paused(2, 10));
    network.is_quiet = true;
    network.wait(secs(3));
    let founders = Vec::from_iter((0..7).map(|number| standby(number).1.key));
    let (add, first) = (Action::AddShard { standbys: founders.clone() }, network.committee(GOV).keys());
    let command = Box::new(fixtures::endorse(network.state().draft(add.clone(), network.now().time + millis(100))));
    let request = Request::Governance { ticket: 0, command: Some(command.clone()) };
    let asked = (Entry::Command(command), Input::Request(GATE, request));
    let Dropped { mut network, certificate, mut branch, .. } = drop_the_block_with(network, GOV, asked, &[]);
    branch.finalize(&verified(GOV, &certificate));
    let dropped = branch.bulletin().unwrap().warrant(|_| true).unwrap();
    network.meddle(|_, _, _| true);
    network.wait(secs(3));
    // Any change of the directory gives the true charter another number.
    network.carry_out(Action::Replace { validator: network.committee(B).keys()[3], standby: Some(standby(7).1.key) });
    network.carry_out(add);
    let charter = network.state().directory().notices.charters[0].clone();
    assert!(charter != dropped.charter && charter.committee == dropped.charter.committee);

    let (joiner, liar) = (standby(8).1.key, founders[6]);
    let is_part = |it: &PeerMessage| matches!(it, PeerMessage::CatchUp(CatchUp::Part(_)));
    network.meddle(move |_, _, message| !is_part(message));
    let replacement = network.order(Action::Replace { validator: founders[3], standby: Some(joiner) });
    network.until("it follows", |network| network.validator(joiner).unwrap().chain().shard() == C);
    let is_bulletin = |it: &PeerMessage| matches!(it, PeerMessage::Membership(Membership::Bulletin(_)));
    network.meddle(move |_, to, message| to != joiner || !(is_part(message) || is_bulletin(message)));
    network.carry_out(Action::Replace { validator: first[0], standby: Some(standby(9).1.key) });

    let Introduction::Warrant(held) = &network.validator(liar).unwrap().chain().lineage().since(Epoch(0))[0] else {
        panic!("an added shard begins with its warrant")
    };
    let (held, swapped) = (codec::encode(&held.bare()), Arc::new(Mutex::new(0)));
    let warrant = Committees::new(&network.genesis).verify_warrant(dropped.clone(), &Zip215).unwrap();
    let beginning = Chain::founded(network.genesis.clone(), warrant).snapshot().unwrap();
    let (count, mut first_asked, mut index) = (swapped.clone(), None, 0);
    network.meddle(move |from, to, message| match message {
        // The liar's own code would not answer for that height.
        PeerMessage::CatchUp(CatchUp::WantPart(id)) if is_of_height_0 && (from, to) == (joiner, liar) => {
            (index, *id) = (id.index, *first_asked.get_or_insert(*id));
            true
        }
        PeerMessage::CatchUp(CatchUp::Part(part)) if is_of_height_0 && (from, to) == (liar, joiner) => {
            (part.id.height, part.id.index, part.bytes) = (Height(0), index, beginning.part(index).unwrap());
            *count.lock().unwrap() += 1;
            true
        }
        PeerMessage::CatchUp(CatchUp::Part(part)) if to == joiner => {
            if let Some(at) = part.bytes.windows(held.len()).position(|it| it == held).filter(|_| from == liar) {
                part.bytes.splice(at..at + held.len(), codec::encode(&dropped.bare()));
                *count.lock().unwrap() += 1;
            }
            from == liar
        }
        _ => to != joiner || !is_bulletin(message),
    });
    network.until("the liar is asked", |_| *swapped.lock().unwrap() > 0);
    network.wait(secs(3));
    network.meddle(|_, _, _| true);
    network.see_through(replacement);
    let held = network.validator(joiner).unwrap().chain().charter_number();
    assert_eq!(held, charter.number, "the number of its charter (height 0: {is_of_height_0})");
}

/// The founders know of their charter from one bulletin. Four whom it lists in governance then leave or crash.
#[test]
fn a_shard_is_founded_while_the_witnesses_of_its_charter_are_replaced() {
    let mut network = Network::start(Setting::paused(2, 9));
    network.is_quiet = true;
    let (founders, first) = (Vec::from_iter((0..7).map(|it| standby(it).1.key)), network.committee(GOV).keys());
    let deaf = founders.clone();
    network.meddle(move |from, to, message| {
        !(deaf.contains(&to) && from != first[0] && matches!(message, PeerMessage::Membership(Membership::Bulletin(_))))
    });
    let founding = network.order(Action::AddShard { standbys: founders.clone() });
    network.wait(secs(15));
    let deaf = founders.clone();
    network.meddle(move |_, to, message| {
        !(deaf.contains(&to) && matches!(message, PeerMessage::Membership(Membership::Bulletin(_))))
    });
    network.order(Action::GoOnWithout { shard: C });
    for (validator, number) in [(first[0], 7), (first[1], 8)] {
        network.carry_out(Action::Replace { validator, standby: Some(standby(number).1.key) });
    }
    network.kill(first[..4].to_vec());
    assert!(founders.iter().all(|&key| network.validator(key).unwrap().chain().shard() == GOV));
    network.meddle(|_, _, _| true);
    network.see_through(founding);
}

/// Five of governance run, and for each restart none. A charter that is on the disk needs no witness.
#[test]
fn a_shard_that_was_added_and_rescued_restarts_and_pays_without_governance() {
    let mut network = Network::start(Setting::paused(2, 10));
    network.is_quiet = true;
    let governance = network.committee(GOV).keys();
    network.kill(governance[..2].to_vec());
    network.wait(secs(5));
    let restart_alone = |network: &mut Network| {
        let (members, directory) = (network.committee(C).keys(), network.state().directory().clone());
        let of_c = |mut all: Range<u64>| all.find(|&it| directory.shard_of(&address(it)) == C).unwrap();
        let (rider, merchant) = (of_c(RIDERS), of_c(MERCHANTS));
        for has_governance in [true, false] {
            if !has_governance {
                network.kill(governance[2..].to_vec());
                network.kill(members);
                network.boot(members);
                network.until("all take part", |network| members.iter().all(|&key| network.is_active(key)));
            }
            let fare = network.sign(rider, merchant);
            assert!(matches!(network.perform(Operation::Pay(fare)), Done::Pay(payment) if payment.word() == "paid"));
        }
        network.boot(governance[2..].to_vec());
        network.wait(secs(30));
    };
    network.carry_out(Action::AddShard { standbys: Vec::new() });
    network.wait(secs(30));
    restart_alone(&mut network);

    let founders = network.committee(C).keys();
    network.kill(founders[..3].to_vec());
    network.until("it is marked", |network| network.state().directory().is_stalled(C));
    network.carry_out(Action::Rescue { shard: C, survivors: founders[3..].to_vec() });
    restart_alone(&mut network);

    let emptied = founders[3];
    network.kill([emptied]);
    network.machine(emptied).disk = Default::default();
    network.boot([emptied]);
    network.until("one with an empty disk takes part", |network| network.is_active(emptied));
}

fn verified(shard: ShardId, certificate: &Certificate) -> Verified<Certificate> {
    certificate.clone().verify(&fixtures::committee(shard), &Zip215).unwrap()
}

struct Dropped {
    network: Network,
    header: Header,
    /// Four honest votes, and those of seats 0, 1 and 6.
    certificate: Certificate,
    /// It holds the block above its tip.
    branch: Chain,
}

/// It holds a fare from B to A.
fn drop_a_block(left_behind: &'static [usize]) -> Dropped {
    let mut network = Network::start(Setting::paused(3, 2));
    network.is_quiet = true;
    network.wait(secs(3));
    let directory = network.genesis.directory.clone();
    let of = |shard, mut all: Range<u64>| all.find(|&it| directory.shard_of(&address(it)) == shard).unwrap();
    let transfer = network.sign(of(B, RIDERS), of(A, MERCHANTS)).transfer;
    let signed =
        Transfer { expiry: network.now().time + millis(100), ..transfer }.sign(&fixtures::wallet(of(B, RIDERS)));
    drop_the_block_with(
        network,
        B,
        (Entry::Transfer(signed.clone()), Input::Request(GATE, Request::Pay(signed))),
        left_behind,
    )
}

/// The leader shows a block to four honest validators, keeps their votes, and has it dropped. Once it is replaced, the
/// validator that never saw the block may turn. With their accomplice they make up the seven votes. A is cut off meanwhile.
fn drop_the_block_with(
    mut network: Network,
    shard: ShardId,
    (entry, input): (Entry, Input),
    left_behind: &'static [usize],
) -> Dropped {
    let (sleepers, first) = (network.committee(A).keys(), network.committee(shard).keys());
    let is_linked = move |from, to| sleepers.contains(&from) == sleepers.contains(&to);
    let (leader, accomplice, unaware) = (0, 1, 6);
    let is_in_touch = move |ends: [PublicKey; 2]| left_behind.iter().all(|&seat| !ends.contains(&first[seat]));
    assert_eq!(network.leader(shard), first[leader]);

    let kept = Arc::new(Mutex::new((None::<Header>, BTreeMap::new())));
    let keep = kept.clone();
    network.meddle(move |from, to, message| {
        let (header, votes) = &mut *keep.lock().unwrap();
        let Some(seat) = first.iter().position(|&key| key == from) else { return is_linked(from, to) };
        let is_shown = ![first[accomplice], first[unaware]].contains(&to);
        match message {
            PeerMessage::Consensus(ConsensusMessage::Proposal(it)) if header.is_none() => {
                *header = it.block.body.entries.contains(&entry).then(|| it.block.header.clone());
                header.is_none() || is_shown
            }
            _ if header.is_none() => is_linked(from, to),
            PeerMessage::Consensus(ConsensusMessage::Proposal(it)) if seat == leader => {
                Some(&it.block.header) == header.as_ref() && is_shown
            }
            PeerMessage::Consensus(ConsensusMessage::SignedStatement(it)) if to == first[leader] => {
                if it.statement.kind == Kind::Vote && Some(it.statement.block) == header.as_ref().map(Header::id) {
                    votes.insert(seat, *it);
                }
                false
            }
            _ if !is_in_touch([from, to]) => false,
            PeerMessage::Consensus(ConsensusMessage::Report(report)) if seat == leader => {
                report.claim.tail.clear();
                let digest = report.claim.digest(&fixtures::committee(shard).scope);
                report.signature = fixtures::validator_key(shard, Seat::new(leader)).sign(&digest);
                true
            }
            PeerMessage::Consensus(ConsensusMessage::Report(_)) => !matches!(seat, 2 | 3),
            PeerMessage::Consensus(ConsensusMessage::Suspect(_)) => true,
            // With two left behind, the next view needs the old leader's vote.
            _ => (seat != leader || left_behind.len() == 2) && is_linked(from, to),
        }
    });
    network.give(first[leader], Input::Connected(GATE, fixtures::access_key().public()), millis(1));
    network.give(first[leader], input, millis(2));
    network.wait(millis(50));
    network.until("four have voted", |_| kept.lock().unwrap().1.len() == 4);
    let (header, votes) = kept.lock().unwrap().clone();
    let (header, branch) = (header.unwrap(), network.validator(first[leader]).unwrap().chain().clone());
    network
        .until("another block is final in its place", |it| it.foremost(shard).status().final_height >= header.height);
    assert_ne!(network.foremost(shard).chain().final_hash(header.height), Some(header.hash()));
    let mut certificate = fixtures::certify(shard, votes[&2].statement, [leader, accomplice, unaware]);
    certificate.signatures.extend(votes.iter().map(|(&seat, vote)| (Seat::new(seat), vote.signature)));
    certificate.signatures.sort_by_key(|&(seat, _)| seat);
    Dropped { network, header, certificate, branch }
}

/// The leader and its accomplice are replaced, and two more turn. They show the certificate to the others, and ask them to
/// attest the block. Nobody turns for a replacement that waits, since B would then have three liars.
fn no_money_is_made_by_a_dropped_block(left_behind: &'static [usize], a_is: Unaware) {
    let Dropped { mut network, header, certificate, mut branch } = drop_a_block(left_behind);
    let (sleepers, first) = (fixtures::committee(A).keys(), fixtures::committee(B).keys());
    let is_linked = move |from, to| sleepers.contains(&from) == sleepers.contains(&to);
    let (leader, accomplice, unaware, fourth) = (0, 1, 6, 5);
    let is_in_touch = move |ends: [PublicKey; 2]| left_behind.iter().all(|&seat| !ends.contains(&first[seat]));
    let given = Arc::new(Mutex::new(BTreeMap::new()));
    let (give, governance) = (given.clone(), network.committee(GOV).keys());
    network.meddle(move |from, to, message| {
        if let PeerMessage::Relay(Relay::Attested(attestation, signature)) = message {
            give.lock().unwrap().insert((attestation.block, from), *signature);
        }
        let a_hears = a_is == Unaware::OfTheSeating
            && (governance.contains(&from) || governance.contains(&to))
            && !matches!(message, PeerMessage::Membership(Membership::Bulletin(_)))
            && !brings(message, |it| matches!(it, Change::Committee(_)));
        (is_linked(from, to) || a_hears) && is_in_touch([from, to])
    });
    if a_is == Unaware::AndLeftOut {
        network.order(Action::GoOnWithout { shard: A });
    }
    let replace = |seat: usize| Action::Replace { validator: first[seat], standby: None };
    order_until_one_waits(&mut network, [leader, accomplice].into_iter().take(3 - left_behind.len()).map(replace));
    network.wait(secs(10));
    let have_left = first.iter().filter(|key| !network.committee(B).keys().contains(key)).count();
    assert_eq!(network.foremost(A).chain().tip().peer_committee(B).unwrap().keys(), first);
    if have_left == 0 {
        assert!(a_is == Unaware::OfAll && network.state().seating_awaits(&network.state().seatings()[0]) == Some(A));
        return;
    }
    assert_eq!(have_left, if a_is == Unaware::OfTheSeating { 1 } else { 2 });

    branch.finalize(&verified(B, &certificate));
    let mut source = attested_by([leader, accomplice, unaware, fourth].into_iter().take(2 + have_left), header.clone());
    for to in 2..fourth {
        let (shown, asked) =
            (ConsensusMessage::Certificate(certificate.clone()), Relay::WantAttested(source.attestation()));
        network.give(first[to], Input::Message(first[unaware], PeerMessage::Consensus(shown)), millis(1));
        network.give(first[to], Input::Message(first[unaware], PeerMessage::Relay(asked)), millis(2));
    }
    network.wait(millis(500));
    for (seat, key) in Seat::all().zip(first) {
        let signature = given.lock().unwrap().get(&(header.id(), key)).copied();
        source.signatures.extend(signature.map(|it| (seat, it)));
    }
    source.signatures.sort_by_key(|&(seat, _)| seat);
    source.signatures.dedup();

    let slice = branch.slice(A, 0, Epoch(0)).unwrap();
    let voted = AttestedHeader { signatures: certificate.signatures, ..source.clone() };
    show_to_a(&mut network, Slice { source, ..slice.clone() }, first[unaware]);
    show_to_a(&mut network, Slice { source: voted, ..slice }, first[fourth]);
    assert_no_money_is_made(&network);
}

/// X5: the two leave only four who can attest without the key that is set aside. Those who have not heard must take the fifth.
#[test]
fn a_sound_validator_is_replaced_though_two_others_attest_nothing_and_a_shard_is_late_to_hear() {
    for shard in [B, GOV] {
        let mut network = Network::start(Setting::paused(3, 1));
        network.is_quiet = true;
        network.open_gates();
        let (late, keys) = (network.committee(A).keys(), network.committee(shard).keys());
        let is_mute = move |from, it: &PeerMessage| keys[5..].contains(&from) && matches!(it, PeerMessage::Relay(_));
        network.meddle(move |from, to, it| {
            !(is_mute(from, it) || late.contains(&to) && !late.contains(&from) && matches!(it, PeerMessage::Relay(_)))
        });
        let decision = network.order(Action::Replace { validator: keys[1], standby: None });
        network.wait(secs(15));
        let seating = network.state().seatings()[0].clone();
        assert!(seating.aware.as_ref().unwrap().contains(&C) && network.state().seating_awaits(&seating) == Some(A));
        network.meddle(move |from, _, it| !is_mute(from, it));
        network.see_through(decision);
        network.audit();
    }
}

#[test]
fn a_shard_that_is_added_while_a_key_is_set_aside_is_told_and_awaited_too() {
    let mut network = Network::start(Setting::paused(2, 8));
    network.is_quiet = true;
    let (late, keys, added) = (network.committee(A).keys(), network.committee(B).keys(), C);
    network.meddle(move |from, to, it| {
        !(late.contains(&to) && !late.contains(&from) && matches!(it, PeerMessage::Relay(_)))
    });
    let decision = network.order(Action::Replace { validator: keys[1], standby: None });
    network.until("B has heard", |it| it.state().seatings()[0].aware.as_ref().is_some_and(|it| it.contains(&B)));
    let founders = Vec::from_iter(network.state().spares().iter().map(|it| it.key));
    network.meddle(move |_, to, it| {
        !((late.contains(&to) || founders.contains(&to)) && matches!(it, PeerMessage::Relay(Relay::Slice(_))))
    });
    let founding = network.order(Action::AddShard { standbys: Vec::new() });
    network.order(Action::GoOnWithout { shard: A });
    network.wait(secs(5));
    assert_eq!(network.state().seating_awaits(&network.state().seatings()[0]), Some(added));
    network.meddle(|_, _, _| true);
    [decision, founding].into_iter().for_each(|order| _ = network.see_through(order));
    network.open_gates();
    network.audit();
}

#[test]
fn credits_flow_while_a_key_is_set_aside_and_governance_is_down() {
    let mut network = Network::start(Setting::paused(3, 1));
    network.is_quiet = true;
    let [late, keys, governance] = [A, B, GOV].map(|shard| network.committee(shard).keys());
    network.open_gates();
    network.meddle(move |from, to, it| {
        !(governance.contains(&from) && late.contains(&to) && matches!(it, PeerMessage::Relay(_)))
    });
    network.order(Action::Replace { validator: keys[0], standby: None });
    network.until("C has heard", |it| it.state().seatings()[0].aware.as_ref().is_some_and(|it| it.contains(&C)));
    network.kill(governance);
    network.wait(secs(1));
    let sent = network.foremost(B).chain().tip().counts(C).sent;
    network.wait(secs(1));
    fixtures::expected_failure("money-x63", "the credits wait for governance", || {
        assert!(network.foremost(C).chain().tip().counts(B).received >= sent, "the credits wait for governance");
    });
}

/// X5: only governance can tell C who sits in B. A has set nothing aside.
#[test]
fn while_a_key_is_set_aside_its_shards_credits_wait_for_governance_and_fares_do_not() {
    let mut network = Network::start(Setting::paused(3, 1));
    network.is_quiet = true;
    let [late, keys, governance] = [A, B, GOV].map(|shard| network.committee(shard).keys());
    network.gate.reads_after_paying = false;
    network.open_gates();
    network.meddle(move |from, to, it| {
        !(governance.contains(&from) && late.contains(&to) && matches!(it, PeerMessage::Relay(_)))
    });
    let decision = network.order(Action::Replace { validator: keys[0], standby: None });
    network.until("C has heard", |it| it.state().seatings()[0].aware.as_ref().is_some_and(|it| it.contains(&C)));
    network.kill(governance);
    let received = |it: &Network, from, to| it.foremost(to).chain().tip().counts(from).received;
    let sent = |it: &Network, from, to| it.foremost(from).chain().tip().counts(to).sent;
    let before = received(&network, B, C);
    network.wait(secs(1));
    for (from, to) in [(B, A), (A, B), (C, B), (A, C), (C, A)] {
        let due = sent(&network, from, to);
        let waited = network.until("the others land", |it| received(it, from, to) >= due);
        assert!(waited < secs(1), "{waited:?}");
    }
    assert!(received(&network, B, C) == before && sent(&network, B, C) > before);

    network.meddle(|_, _, _| true);
    network.boot(governance);
    network.see_through(decision);
    let due = sent(&network, B, C);
    let waited = network.until("they land", |it| received(it, B, C) >= due);
    assert!(waited < secs(3), "{waited:?}");
    network.audit();
}

/// X2: they vote, so their shard goes on and keeps its leader. One of them spoils its attestations, the other gives none.
#[test]
fn two_liars_that_attest_nothing_hold_no_credit_back() {
    for (liars, limit) in [([1, 2], millis(200)), ([1, 0], secs(8))] {
        let mut network = Network::start(Setting::paused(2, 0));
        network.is_quiet = true;
        let (keys, directory) = (network.committee(B).keys(), network.genesis.directory.clone());
        let [spoiler, mute] = liars.map(|seat| keys[seat]);
        network.meddle(move |from, _, message| {
            if let PeerMessage::Relay(Relay::Attested(_, signature)) = message {
                signature.0[0] ^= u8::from(from == spoiler);
            }
            from != mute || !matches!(message, PeerMessage::Relay(_))
        });
        let of = |shard, mut all: Range<u64>| all.find(|&it| directory.shard_of(&address(it)) == shard).unwrap();
        let fare = network.sign(of(B, RIDERS), of(A, MERCHANTS));
        assert!(matches!(network.perform(Operation::Pay(fare)), Done::Pay(payment) if payment.word() == "paid"));
        let waited = network.until("the credit lands", |it| it.foremost(A).chain().tip().counts(B).received == 1);
        assert!(waited < limit && network.leader(B) == keys[0], "{waited:?} with the liars {liars:?}");
    }
}

#[test]
fn credits_flow_after_a_standstill_while_governance_is_down() {
    let mut network = Network::start(Setting::paused(2, 0));
    network.is_quiet = true;
    let (directory, sleepers) = (network.genesis.directory.clone(), network.committee(A).keys());
    let of = |shard, mut all: Range<u64>| all.find(|&it| directory.shard_of(&address(it)) == shard).unwrap();
    let pay = |network: &mut Network, from, to| {
        let fare = network.sign(of(from, RIDERS), of(to, MERCHANTS));
        assert!(matches!(network.perform(Operation::Pay(fare)), Done::Pay(payment) if payment.word() == "paid"));
    };
    pay(&mut network, A, B);
    network.kill([sleepers, network.committee(GOV).keys()].concat());
    network.wait(secs(25));
    network.boot(sleepers);
    pay(&mut network, A, B);
    pay(&mut network, B, A);
    network.wait(secs(60));
    fixtures::expected_failure("money-x63", "the credit waits for governance", || {
        assert_eq!(network.foremost(A).chain().tip().counts(B).received, 1, "the credit waits for governance");
    });
}

#[test]
fn after_a_standstill_credits_wait_for_governance_and_fares_do_not() {
    let mut network = Network::start(Setting::paused(2, 0));
    network.is_quiet = true;
    let directory = network.genesis.directory.clone();
    let of = |shard, mut all: Range<u64>| all.find(|&it| directory.shard_of(&address(it)) == shard).unwrap();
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
