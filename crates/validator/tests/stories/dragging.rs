//! Leaders that sign nothing wrong, and cost a shard its service or its memory for as long as they like.

use crate::stage::{HONEST, Shard, key, own_transfer};
use consensus::{Note, Reason};
use protocol::Kind::Vote;
use protocol::wire::{ConsensusMessage, PeerMessage, Request};
use protocol::{Entry, Height, MAX_BLOCK_ENTRIES, SignedTransfer, Transfer, fixtures};
use ridgeline_validator::{ClientId, Config, Input};
use std::collections::BTreeSet;
use std::time::Duration;

fn suspicions(shard: &Shard) -> usize {
    shard.notes.iter().filter(|note| matches!(note, Note::Suspected(..))).count()
}

/// The leader pauses for each of `lessons` ms. Then it ignores clients, and every 900 ms makes a block of all that was
/// forwarded. The riders are as lucky as can be: each of 1,200 fares a second goes at once to an honest follower.
fn assert_served_or_deposed(lessons: &[u64], beat_every: usize) {
    let mut shard = Shard::with_two_liars();
    shard.set_network(|_, _, _| true);
    for &pause in lessons {
        shard.claim_height(0, Height(0), HONEST);
        shard.wait(Duration::from_millis(pause));
    }

    let (mut head, mut taken, mut offered) = (shard.origin(), BTreeSet::new(), 0);
    for tick in 0..1800 {
        if shard.status(2).leadership.view.0 > 0 {
            return;
        }
        let fares = (offered..offered + 12).map(|it| Input::Request(ClientId(0), Request::Pay(own_transfer(it))));
        shard.flood(HONEST[tick % HONEST.len()], fares);
        offered += 12;
        if tick % beat_every == 0 {
            shard.claim_height(0, Height(0), HONEST);
        }
        if tick % 90 == 0 {
            let forwarded = shard.meddling.sent.drain(..).filter_map(|(_, to, message)| match message {
                PeerMessage::Forward(entries) if to == key(0) => Some(entries),
                _ => None,
            });
            let fares = forwarded.flatten().filter_map(|entry| match entry {
                Entry::Transfer(it) if taken.insert(it.transfer.id()) => Some(it),
                _ => None,
            });
            let fares: Vec<_> = fares.collect();
            head = shard.propose(0, &head, fares, HONEST);
            shard.show(Vote, 0, &head, HONEST);
        }
        shard.wait(Duration::from_millis(10));
    }

    let (served, timeout) = (shard.settlements.len() as u64, shard.validator(2).replica().timeout());
    assert!(
        served > offered / 2,
        "of {offered} fares in 18 s, {served} got receipts, and it still leads; timeout {timeout:?}, {} suspicions",
        suspicions(&shard)
    );
}

/// L3: two pauses, each just short of the present timeout, teach the followers a timeout of 1 s.
#[test]
fn a_leader_that_teaches_its_followers_patience_cannot_starve_the_shard() {
    assert_served_or_deposed(&[190, 400], 45);
}

/// The control: the same leader, whose heartbeats come on time.
#[test]
fn a_leader_that_starves_the_shard_without_teaching_patience_is_deposed() {
    assert_served_or_deposed(&[], 5);
}

/// Each is checked, written and remembered for minutes by all seven. The bound is generous, and any other would do.
fn assert_bounded(junk: impl Fn(u64) -> SignedTransfer) {
    let mut shard = Shard::with_two_liars();
    shard.set_network(|_, _, _| true);
    let (mut head, mut blocks, full) = (shard.origin(), Vec::new(), MAX_BLOCK_ENTRIES as u64);
    for block in 0..10 {
        head = shard.propose(0, &head, (0..full).map(|it| junk(block * full + it)), HONEST);
        shard.show(Vote, 0, &head, HONEST);
        blocks.push(head.clone());
        shard.wait(Duration::from_millis(100));
    }

    let junk: usize = blocks.iter().filter(|block| shard.is_final(block)).map(|it| it.settlements().count()).sum();
    assert!(
        junk <= 25_000,
        "{junk} free transfers of one payer became final in 1 s, with {} suspicions",
        suspicions(&shard)
    );
}

/// M3, M7: an honest leader gives a payer who has nothing 1,250 transfers a second.
#[test]
fn a_leader_cannot_fill_block_after_block_with_transfers_of_a_payer_who_has_nothing() {
    assert_bounded(|nonce| fixtures::transfer(9, 4, 1, nonce));
}

/// An honest leader gives one payer 5,000 a second.
#[test]
fn a_leader_cannot_fill_block_after_block_with_one_payers_transfers_to_itself() {
    assert_bounded(|nonce| fixtures::transfer(0, 0, 1, nonce));
}

/// M8: it keeps to the shard's rate, here 100 a second, with transfers that are remembered for as long as can be.
#[test]
fn a_leader_under_which_the_memory_of_transfers_keeps_growing_is_deposed() {
    let mut shard = Shard::with_liars(&[0, 1], Config { shard_rate: 100, ..Config::default() });
    let (mut head, mut sent) = (shard.origin(), 0);
    while shard.status(2).leadership.view.0 == 0 {
        assert!(sent < 12_000, "it still leads, with {:?} remembered", shard.validator(2).chain().memory_size());
        let expiry = shard.now().time + Duration::from_secs(110);
        let junk = |it| Transfer { expiry, ..fixtures::transfer(9, 4, 1, it).transfer }.sign(&fixtures::wallet(9));
        head = shard.propose(0, &head, (sent..sent + 9).map(junk), HONEST);
        shard.show(Vote, 0, &head, HONEST);
        sent += 9;
        shard.wait(Duration::from_millis(130));
    }
    assert!(shard.notes.iter().any(|note| matches!(note, Note::Suspected(_, Reason::Bloats))), "after {sent}");
}

/// M3: after an outage the shard forgets nothing for as long again. Its riders offer 60% of its rate.
#[test]
fn an_honest_leader_is_not_deposed_for_the_fares_that_are_kept_after_an_outage() {
    let is_blamed_after = |outage| {
        let mut shard = Shard::honest_with(Config { shard_rate: 100, ..Config::default() });
        shard.wait(Duration::from_secs(1));
        shard.sleep(outage);
        for nonce in 0..12_000 {
            let expiry = shard.now().time + Duration::from_secs(10);
            let fare = Transfer { expiry, ..fixtures::transfer(0, 0, 1, nonce).transfer }.sign(&fixtures::wallet(0));
            shard.submit(&fare, [shard.status(2).leadership.leader.index()]);
            if nonce % 30 == 29 {
                shard.wait(Duration::from_millis(500));
            }
        }
        shard.notes.iter().any(|note| matches!(note, Note::Suspected(_, Reason::Bloats)))
    };
    let [without, with] = [0, 600].map(Duration::from_secs).map(is_blamed_after);
    assert!(!without);
    fixtures::expected_failure("stops-x40", "is blamed", || assert!(!with, "an honest leader is blamed"));
}

/// M8: an honest leader that is offered twice the shard's rate keeps to it, and its followers keep voting.
#[test]
fn an_honest_leader_keeps_to_the_shards_rate_and_is_not_suspected() {
    let mut shard = Shard::honest_with(Config { shard_rate: 1_000, ..Config::default() });
    shard.tamper(|_, _, _| Some(Duration::from_millis(10)));
    for tick in 0..500 {
        let fares = (0..20).map(|it| Input::Request(ClientId(0), Request::Pay(own_transfer(tick * 20 + it))));
        shard.flood(0, fares);
        shard.wait(Duration::from_millis(10));
    }
    let paid = shard.settlements.len();
    assert!((4_000..=5_600).contains(&paid) && suspicions(&shard) == 0, "{paid} in 5 s, and {:?}", shard.notes);
}

/// For seven views no proposal and no new view gets through, as under wrong clocks or heavy loss. Then the network is
/// perfect, and the two liars lead in turn. They send a heartbeat every `beat_every`, and nothing else.
fn stall_after_a_bad_spell(beat_every: Duration) -> Duration {
    let mut shard = Shard::with_two_liars();
    let beat_until = |shard: &mut Shard, beat_every: Duration, is_over: fn(&Shard) -> bool| {
        let began = shard.elapsed();
        while !is_over(shard) && shard.elapsed() - began < Duration::from_secs(600) {
            (0..2).for_each(|liar| shard.claim_height(liar, Height(0), HONEST));
            shard.wait(beat_every);
        }
        shard.elapsed() - began
    };
    shard.set_network(|_, _, message| {
        !matches!(message, PeerMessage::Consensus(ConsensusMessage::Proposal(_) | ConsensusMessage::NewView(_)))
    });
    let spell = beat_until(&mut shard, Duration::from_millis(50), |shard| shard.status(2).leadership.view.0 >= 7);
    assert!(spell < Duration::from_secs(30));

    shard.set_network(|_, _, _| true);
    beat_until(&mut shard, beat_every, |shard| shard.status(2).final_height > Height(0))
}

/// L3. The limit is the simulator's own, for all of a recovery.
#[test]
fn two_liars_that_teach_patience_cannot_prolong_a_bad_spell_by_minutes() {
    let stall = stall_after_a_bad_spell(Duration::from_millis(400));
    assert!(stall < Duration::from_secs(60), "nothing became final for {stall:?} after the network was whole");
}

/// The control: their heartbeats come on time.
#[test]
fn two_liars_that_teach_nothing_prolong_a_bad_spell_by_less_than_a_minute() {
    let stall = stall_after_a_bad_spell(Duration::from_millis(50));
    assert!(stall < Duration::from_secs(60), "nothing became final for {stall:?} after the network was whole");
}

/// L3: `leader_timeout_ms` is the least for which a leader may be silent, whether or not fares wait for it.
#[test]
fn fares_at_the_followers_do_not_cut_a_long_leader_timeout_short() {
    let mut shard = Shard::with_liars(&[0, 1], Config { leader_timeout_ms: 10_000, ..Config::default() });
    shard.set_network(|_, _, _| true);
    for tick in 0..180 {
        shard.claim_height(0, Height(0), HONEST);
        for seat in HONEST {
            shard.flood(seat, [Input::Request(ClientId(0), Request::Pay(own_transfer(tick)))]);
        }
        shard.wait(Duration::from_millis(50));
    }
    assert_eq!(suspicions(&shard), 0, "{:?}", shard.notes);
}
