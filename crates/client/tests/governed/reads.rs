//! Q2, Q3 and Q5: what a read includes while buckets move, and what it costs once they have settled.

use crate::gate::{MERCHANTS, RIDERS, address, patient};
use crate::moves::{cut_stream, held_by, holds, move_account};
use crate::network::{A, B, C, GOV, Network, Setting, millis, secs};
use protocol::wire::{PeerMessage, Relay};
use protocol::{Action, Change, Height, PublicKey, ShardId, StreamEntry, codec};
use ridgeline_client::ReadToken;
use std::{cell::Cell, rc::Rc};

const D: ShardId = ShardId(3);
const OPENING_BALANCE: u64 = 1_000_000;

fn quiet_network(shards: usize) -> Network {
    let mut network = Network::start(Setting::paused(shards, 0));
    network.gate.reads_after_paying = false;
    network
}

fn pay(network: &mut Network, rider: u64, merchant: u64) {
    let fare = network.tap(rider, merchant);
    network.until("it is paid", |network| network.gate.fares[fare].answer.is_some());
}

fn wait_for_credit(network: &mut Network, shard: ShardId, merchant: u64) {
    let address = address(merchant);
    network.until("the credit lands", |it| it.foremost(shard).chain().balance(&address).is_some_and(|it| it.0 > 0));
}

fn listed_by(network: &Network, shard: ShardId) -> Vec<(ShardId, Height)> {
    network.foremost(shard).chain().read(None).unwrap().at.header.dependencies
}

/// Cuts a validator off from all others, and loses the slices of some streams. Clients still reach that validator, and
/// it answers them from its last block.
fn cut_off(network: &mut Network, validator: PublicKey, streams: &'static [(ShardId, ShardId)]) {
    network.meddle(move |from, to, message| match message {
        _ if [from, to].contains(&validator) => false,
        PeerMessage::Relay(Relay::Slice(slice)) => !streams.contains(&(slice.sender(), slice.link.peer)),
        _ => true,
    });
}

/// It holds no receipt, and asks the first leader of each shard first.
fn become_a_stranger(network: &mut Network) {
    network.replace_session(patient());
    network.gate.token = ReadToken::default();
}

/// X3: each request may cost the sender a round of attestations.
#[test]
fn a_read_asks_for_no_credit_that_a_block_in_flight_has() {
    let mut network = quiet_network(2);
    let (rider, merchant) = (held_by(&network, A, RIDERS), held_by(&network, B, MERCHANTS));
    let (leader, asked) = (network.leader(B), Rc::new(Cell::new(0)));
    for follower in network.committee(B).keys().into_iter().filter(|&key| key != leader) {
        network.machine(follower).delay = millis(120);
    }
    let count = asked.clone();
    network.meddle(move |from, _, it| {
        count
            .update(|sum| sum + u32::from(from == leader && matches!(it, PeerMessage::Relay(Relay::WantSlice { .. }))));
        true
    });
    pay(&mut network, rider, merchant);
    network.until("the credit is proposed, and not final", |network| {
        let (chain, head) = network.validator(leader).map(|it| (it.chain(), it.replica().voting().head())).unwrap();
        chain.get(&head.hash).unwrap().counts(A).received > chain.tip().counts(A).received
    });

    assert_eq!((network.read(merchant).balance().0, asked.get()), (1, 0));
}

#[test]
fn whoever_has_read_a_credit_sees_the_debit_of_a_payer_that_has_just_moved() {
    let mut network = quiet_network(3);
    let (rider, merchant) = (held_by(&network, A, RIDERS), held_by(&network, C, MERCHANTS));
    // Governance never hears that the move is done, so no directory shows it.
    let first_leader = network.leader(A);
    cut_off(&mut network, first_leader, &[(B, GOV)]);
    network.order(move_account(rider, B));
    network.until("the rider has moved", |network| holds(network, B, rider));
    pay(&mut network, rider, merchant);
    wait_for_credit(&mut network, C, merchant);

    become_a_stranger(&mut network);
    assert_eq!(network.read(merchant).balance().0, 1);
    assert_eq!(network.read(rider).balance().0, OPENING_BALANCE - 1);
}

/// The credit either follows the payee to its new shard, or has landed before and travels in its balance.
#[test]
fn whoever_has_read_a_credit_in_a_payee_that_has_moved_sees_the_debit() {
    for (is_forwarded, has_settled) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut network = quiet_network(3);
        let (rider, merchant) = (held_by(&network, C, RIDERS), held_by(&network, A, MERCHANTS));
        let (first_leader, cut_at) = (network.leader(C), network.now().moment);
        cut_off(&mut network, first_leader, if is_forwarded { &[(C, A)] } else { &[] });
        pay(&mut network, rider, merchant);
        if !is_forwarded {
            wait_for_credit(&mut network, A, merchant);
        }
        network.carry_out(move_account(merchant, B));
        cut_off(&mut network, first_leader, &[]);
        wait_for_credit(&mut network, B, merchant);
        if has_settled {
            network.wait_until_settled();
        } else if is_forwarded {
            // The reader's visit to the old owner may come before the credit does.
            let debited = network.gate.fares[0].answer.as_ref().unwrap().0.settlement.position.height;
            assert!(listed_by(&network, B).iter().any(|&(shard, height)| shard == C && height >= debited));
        }

        become_a_stranger(&mut network);
        assert_eq!(network.read(merchant).balance().0, 1);
        assert_eq!(network.read(rider).balance().0, OPENING_BALANCE - 1, "{is_forwarded} {has_settled}");
        assert!(network.now().moment.since(cut_at) < patient().max_header_age, "Q4 alone would refuse the old header");
    }
}

#[test]
fn whoever_has_read_a_debit_in_a_payer_that_has_moved_sees_the_credit() {
    let mut network = quiet_network(3);
    let (rider, merchant) = (held_by(&network, A, RIDERS), held_by(&network, C, MERCHANTS));
    cut_stream(&mut network, A, C);
    pay(&mut network, rider, merchant);
    network.carry_out(move_account(rider, B));

    become_a_stranger(&mut network);
    assert_eq!(network.read(rider).balance().0, OPENING_BALANCE - 1);
    // The stream comes back only well into the next read.
    let mut lost = 0;
    network.meddle(move |_, _, message| {
        let is_held_up =
            matches!(message, PeerMessage::Relay(Relay::Slice(it)) if (it.sender(), it.link.peer) == (A, C));
        lost += usize::from(is_held_up);
        !is_held_up || lost > 8
    });
    assert_eq!(network.read(merchant).balance().0, 1);
}

#[test]
fn a_read_after_many_settled_moves_is_as_quick_and_as_small_as_before_the_first() {
    let mut network = quiet_network(2);
    let (rider, merchant) = (held_by(&network, B, RIDERS), held_by(&network, A, MERCHANTS));
    let mut cost_after = |round_trips| {
        for to in [B, A].repeat(round_trips) {
            pay(&mut network, rider, merchant);
            network.carry_out(move_account(merchant, to));
        }
        pay(&mut network, rider, merchant);
        network.wait_until_settled();
        network.read(merchant);
        let (began, read) = (network.now().moment, network.read(merchant));
        // The certificate apart, whose size depends on how many voted in time.
        let bytes = codec::encoded_len(&read.reading.at.header) + codec::encoded_len(&read.reading.account);
        (network.now().moment.since(began), bytes, read.token.to_string().len())
    };
    let (unmoved, after_2, after_40) = (cost_after(0), cost_after(1), cost_after(19));
    assert_eq!((after_2.0, after_2.1), (unmoved.0, unmoved.1));
    assert_eq!(after_40, after_2);
}

#[test]
fn a_token_does_not_grow_with_the_moved_buckets_that_it_has_seen() {
    let mut network = quiet_network(2);
    network.carry_out(Action::Drain { shard: A });
    network.wait_until_settled();
    let mut length_after = |riders: std::ops::Range<u64>| {
        riders.for_each(|rider| pay(&mut network, rider, MERCHANTS.start + rider % 16));
        network.gate.token.to_string().len()
    };
    assert_eq!(length_after(0..1), length_after(1..RIDERS.end));
}

#[test]
fn an_emptied_shard_that_dies_holds_up_no_read_no_later_move_and_not_its_own_retirement() {
    let mut network = quiet_network(3);
    let (rider, merchant) = (held_by(&network, B, RIDERS), held_by(&network, A, MERCHANTS));
    pay(&mut network, rider, merchant);
    network.carry_out(Action::Drain { shard: A });
    network.kill(network.committee(A).keys());

    // The token still awaits the credit that it saw leave for the dead shard.
    assert_eq!([(); 2].map(|()| network.read(merchant).balance().0), [1, 1]);
    network.carry_out(move_account(rider, C));
    network.wait_until_settled();
    network.carry_out(Action::Retire { shard: A });
    network.audit();
}

/// The stalled shard has a credit for the old owner, which nobody else can know of.
#[test]
fn a_move_does_not_settle_while_a_shard_that_has_accounts_is_stalled() {
    let mut network = quiet_network(3);
    let (rider, merchant) = (held_by(&network, C, RIDERS), held_by(&network, A, MERCHANTS));
    cut_stream(&mut network, C, A);
    pay(&mut network, rider, merchant);
    let stalled = network.committee(C).keys();
    network.kill(stalled);
    network.meddle(|_, _, _| true);
    network.carry_out(move_account(merchant, B));
    network.wait(secs(10));
    assert_eq!(network.state().awaited_flushes(), [C]);

    network.boot(stalled);
    assert_eq!(network.read(merchant).balance().0, 1);
    network.wait_until_settled();
}

#[test]
fn a_header_lists_a_dependency_until_the_directory_of_every_shard_covers_it() {
    let mut network = quiet_network(3);
    let rider = held_by(&network, A, RIDERS);
    // Shard C never hears that the first round has ended.
    network.meddle(|_, _, message| {
        let ends_round = |entry: &_| matches!(entry, StreamEntry::Change(it) if matches!(**it, Change::Flushed { .. }));
        !matches!(message, PeerMessage::Relay(Relay::Slice(it)) if it.link.peer == C && it.entries.iter().any(ends_round))
    });
    network.carry_out(move_account(rider, B));
    network.wait(secs(5));
    let [(A, handover)] = listed_by(&network, B)[..] else { panic!("{:?}", listed_by(&network, B)) };
    let covers = |shard| network.foremost(shard).chain().directory().flushed_height(A) >= handover;
    assert!(covers(B) && !covers(C));

    network.meddle(|_, _, _| true);
    network.wait_until_settled();
    assert!([GOV, A, B, C].into_iter().all(|shard| listed_by(&network, shard).is_empty()));
}

/// Shard C gets the bucket from B before it hears that the bucket had settled in B.
#[test]
fn late_news_of_an_earlier_settling_does_not_make_a_new_owner_forget_the_last() {
    let mut network = quiet_network(3);
    let merchant = held_by(&network, A, MERCHANTS);
    network.meddle(|_, _, message| {
        let settles = |entry: &StreamEntry| {
            matches!(entry, StreamEntry::Change(it) if matches!(&**it, Change::Flushed { settled, .. } if !settled.is_empty()))
        };
        !matches!(message, PeerMessage::Relay(Relay::Slice(it)) if it.link.peer == C && it.entries.iter().any(settles))
    });
    network.carry_out(move_account(merchant, B));
    network.until("it has settled", |network| network.state().has_settled());
    network.carry_out(move_account(merchant, C));

    // No further round can end.
    cut_stream(&mut network, A, GOV);
    let version = network.state().directory().version;
    network.until("the news has come", |network| network.foremost(C).chain().directory().version >= version);
    assert_eq!(network.read(merchant).reading.account.as_ref().unwrap().owners.shards, [B, C]);
}

#[test]
fn a_shard_settles_and_retires_while_other_buckets_never_stop_moving() {
    let mut network = quiet_network(4);
    network.open_gates();
    let (mover, stayer) = (held_by(&network, C, RIDERS), held_by(&network, A, RIDERS));
    network.carry_out(Action::Move { from: A, to: Some(B), buckets: 4096 });
    let retirement = network.order(Action::Retire { shard: A });
    // The next move is always ordered before the last is done.
    let others: Vec<_> = RIDERS.filter(|&rider| holds(&network, C, rider)).take(2).collect();
    let mut pending = network.order(move_account(mover, D));
    for turn in 1.. {
        let next = network.order(move_account(others[turn % 2], [D, C][turn / 2 % 2]));
        network.see_through(std::mem::replace(&mut pending, next));
        if network.state().is_done(retirement) {
            break;
        }
        assert!(turn < 1000, "the retirement never came");
    }
    network.wait(secs(1));
    assert_eq!(network.read(stayer).reading.account.as_ref().unwrap().owners.shards, [B]);
    network.audit();
}
