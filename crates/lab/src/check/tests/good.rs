//! What must pass.

use super::story::{Deed, Story, Told, WALLETS};
use super::{EAST, WEST, assert_passes, busy_morning, stage};
use crate::check::{About, Promise};
use crate::record::Attempt;
use client::ReadToken;
use protocol::{Committees, DEFAULT_LIFETIME, Epoch, GRACE, Hash, Outcome, Seat, ShardId, Zip215};
use std::collections::BTreeSet;
use std::time::Duration;

#[test]
fn a_true_record_passes_and_all_of_it_is_looked_at() {
    let story = busy_morning();
    let tally = assert_passes(&story).tally;
    assert_eq!((tally.requests, tally.receipts, tally.reads, tally.transfers), (10, 7, 1, 6));
    // Each block has a certificate, and three are also attested for slices: two of credits, and one of a mark.
    assert_eq!((tally.blocks, tally.certificates), (story.blocks.len() as u64, story.blocks.len() as u64 + 3));
    assert_eq!((tally.validator_hashes, tally.closing_balances), (7 * tally.blocks, WALLETS + 1));
    assert!(tally.credits >= 2);
}

#[test]
fn a_record_in_several_parts_comes_to_the_same() {
    let mut story = busy_morning();
    let whole = assert_passes(&story).tally;
    story.setup.parts = 3;
    assert_eq!(assert_passes(&story).tally, whole);
}

/// So when a test colludes, what the checker then finds is what that test planted.
#[test]
fn colluding_on_a_true_story_changes_nothing() {
    let mut story = busy_morning();
    let hashes = story.hashes.clone();
    story.collude();
    assert_eq!(story.hashes, hashes);
    assert_passes(&story);
}

/// M3, L6.
#[test]
fn a_transfer_that_ran_under_clocks_a_year_ahead_may_be_proven_by_a_later_block() {
    let mut story = Story::new(2);
    let ([payer, payee], true_time) = (story.wallets(EAST), story.time);
    story.time += Duration::from_secs(365 * 86_400);
    let fare = story.pay(payer, payee, 5);
    let paid_at = story.chain(EAST).tip().id().height;
    story.time = true_time;
    for _ in 0..20 {
        story.time += Duration::from_secs(4);
        story.block(EAST, []);
    }
    assert!(story.chain(EAST).first_remembered() > paid_at);
    story.resend(fare);
    story.close();
    assert_passes(&story);
}

#[test]
fn blocks_may_be_copied_twice() {
    let mut story = busy_morning();
    story.blocks.extend(story.blocks.clone());
    assert_eq!(assert_passes(&story).tally.transfers, 6);
}

#[test]
fn a_liars_hashes_prove_nothing() {
    let mut story = busy_morning();
    story.hashes.get_mut(&(EAST, Seat::new(2))).unwrap()[1] = Hash::ZERO;
    story.liars.push((EAST, Seat::new(2)));
    assert_passes(&story);
}

#[test]
fn a_transfer_in_its_grace_expires() {
    let (mut story, [payer, _], [payee, _]) = stage();
    let late = story.sign(payer, payee, 10);
    story.time += DEFAULT_LIFETIME;
    story.execute(&late);
    let row = story.send(payer, Attempt::First, late);
    assert_eq!(story.receipt(row).settlement.outcome, Outcome::Expired);
    assert_passes(&story);
}

#[test]
fn a_read_need_not_include_a_receipt_that_came_after_it_was_asked() {
    let (mut story, [payer, _], [payee, _]) = stage();
    let pay = story.pay(payer, payee, 10);
    let read = story.read(payer, payee);
    story.requests[pay].0.answered.order = story.requests[read].0.asked.order + 1;
    story.requests[read].0.answered.order += 1;
    story.close();
    assert_passes(&story);
}

#[test]
fn the_closing_resend_may_settle_an_unknown_pay() {
    let (mut story, [payer, _], [payee, _]) = stage();
    let transfer = story.sign(payer, payee, 10);
    story.request(payer, Deed::Pay(Attempt::First, transfer.clone(), Told::Unknown));
    story.execute(&transfer);
    story.send(payer, Attempt::Closing, transfer);
    story.close();
    assert_eq!(assert_passes(&story).settled_from_log, []);
}

#[test]
fn pays_that_are_unknown_past_their_grace_are_settled_from_the_log() {
    let (mut story, [payer, _], [payee, _]) = stage();
    let [ran, dropped] = [5000, 10].map(|amount| story.sign(payer, payee, amount));
    story.execute(&ran);
    story.time += DEFAULT_LIFETIME + GRACE;
    let rows = [ran, dropped].map(|it| story.request(payer, Deed::Pay(Attempt::Closing, it, Told::Unknown)) as u64);
    assert_eq!(assert_passes(&story).settled_from_log, [(rows[0], Some(Outcome::Declined)), (rows[1], None)]);
}

/// The client's token and the checker say in their own ways what a read must include. Clients here ask without
/// waiting, and the checker must object to exactly the reads that their tokens would have refused.
#[test]
fn the_checker_and_the_read_token_agree_on_random_runs() {
    let (mut fresh, mut stale) = (0, 0);
    for seed in 0..40 {
        let (mut random, mut story) = (fastrand::Rng::with_seed(seed), Story::new(3));
        let (mut tokens, mut refused) = (vec![ReadToken::default(); 4], BTreeSet::new());
        for _ in 0..60 {
            let (client, wallet) = (random.u64(..4), random.u64(..=WALLETS));
            let [from, to] = [(); 2].map(|()| ShardId(random.u16(..3)));
            let token = &mut tokens[client as usize];
            match random.u8(..20) {
                0..6 => {
                    let transfer = story.sign(random.u64(..WALLETS), wallet, random.u64(1..1300));
                    story.execute(&transfer);
                    let row = story.send(client, Attempt::First, transfer);
                    let committees = committees(&story);
                    token.observe_receipt(&story.receipt(row).clone().verify(&committees, &Zip215).unwrap());
                }
                6..10 if refused.len() < 8 => {
                    let (row, committees) = (story.read(client, wallet), committees(&story));
                    let reading = story.reading(row).clone().verify(&committees, &Zip215).unwrap();
                    if reading.meets(&token.floor(reading.at.header.shard)) {
                        fresh += 1;
                    } else {
                        refused.insert((Promise::Reads, About::Request { row: row as u64 }));
                    }
                    token.observe_reading(&reading);
                }
                10 => story.end_epoch(from),
                _ => story.relay(from, to, random.u64(..3)),
            }
        }
        story.close();
        let verdict = story.verdict();
        let objections: BTreeSet<_> = verdict.violations.iter().map(|it| (it.promise, it.about)).collect();
        assert_eq!((&objections, &verdict.void), (&refused, &Vec::new()), "seed {seed}:\n{verdict}");
        stale += refused.len();
    }
    assert!(fresh > 50 && stale > 50, "{fresh} fresh reads and {stale} stale ones test too little");
}

fn committees(story: &Story) -> Committees {
    let mut committees = Committees::new(&story.setup.genesis);
    for shard in story.setup.genesis.directory.shards() {
        story.chain(shard).lineage().since(Epoch(0)).iter().for_each(|it| committees.admit(it, &Zip215).unwrap());
    }
    committees
}

#[test]
fn an_acknowledgement_from_above_the_senders_copy_is_no_credit() {
    let (mut story, [payer, _], [payee, _]) = stage();
    story.pay(payee, payer, 10);
    story.close();
    story.block(EAST, []);
    let known = story.chain(WEST).tip().peer_committee(EAST).unwrap().epoch;
    let acknowledgement = story.chain(EAST).slice(WEST, u64::MAX, known).map(protocol::fixtures::attested).unwrap();
    story.blocks.pop();
    story.block(WEST, [protocol::Entry::Slice(Box::new(acknowledgement))]);
    assert_passes(&story);
}
