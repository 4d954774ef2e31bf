//! Q1 to Q5, and the token.

use crate::forge::*;
use crate::stage::{PATIENCE_MS, Stage};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use protocol::fixtures::START;
use protocol::wire::{Refusal, Reply, Request};
use protocol::*;
use ridgeline_client::*;
use std::time::Duration;

/// Has seen A pay at height 5, with the 41st credit of its stream to `to`.
fn token_after_paying(to: ShardId, generation: u32) -> ReadToken {
    let mut stage = Stage::new();
    let op = stage.pay(&fare(0));
    let credit = CreditRoute { shard: to, position: Some(40), generation: Generation(generation) };
    stage.reply(A, 0, Settled::new(header(A, 5), &[fare(0)], |_| Outcome::Paid(credit)).fast());
    let mut token = ReadToken::default();
    token.observe_receipt(stage.payment(op).receipt().unwrap());
    token
}

fn token_after_reading(mut token: ReadToken, state: &State) -> ReadToken {
    token.observe_reading(&state.reading().verify(&Committees::new(&genesis()), &Zip215).unwrap());
    token
}

fn needing(peer: ShardId, sent: u64, received: u64) -> (ShardId, StreamCounts) {
    (peer, StreamCounts { sent, received })
}

/// The bad reading ends nothing and is named if nothing better comes; the next seat is asked at once.
#[track_caller]
fn assert_refused(why: Unknown, token: &ReadToken, bad: Reading, good: &State) {
    let account = account_in(good.header.shard);
    let mut stage = Stage::new();
    let op = stage.read(account, token);
    assert_eq!(stage.answer_with(bad.clone()).seat, 0);
    assert_eq!(stage.done(op), None);
    assert_eq!(stage.answer(good).seat, 1);
    assert_eq!(*stage.result(op).reading, good.reading());

    let mut stage = Stage::new();
    let op = stage.read(account, token);
    stage.answer_with(bad);
    stage.wait_ms(PATIENCE_MS);
    assert_eq!(stage.done(op), Some(&Done::Read(Err(why))));
}

#[test]
fn a_payer_sees_the_debit() {
    let at = |height| State::of(A, height).holding(account_in(A), 10);
    assert_refused(Unknown::Stale, &token_after_paying(B, 1), at(4).reading(), &at(5));
}

#[test]
fn a_payer_sees_the_credit_on_another_shard() {
    let applied = |count| State::of(B, 900).received(A, count).holding(account_in(B), 10);
    assert_refused(Unknown::Stale, &token_after_paying(B, 1), applied(40).reading(), &applied(41));
}

#[test]
fn whoever_has_read_a_debit_sees_its_credit() {
    let token = token_after_reading(ReadToken::default(), &State::of(A, 5).sent(B, 8));
    let applied = |count| State::of(B, 900).received(A, count).holding(account_in(B), 10);
    assert_refused(Unknown::Stale, &token, applied(7).reading(), &applied(8));
}

#[test]
fn whoever_has_read_a_credit_sees_its_debit() {
    let token = token_after_reading(ReadToken::default(), &State::of(B, 5).received(A, 8));
    let sent = |count| State::of(A, 900).sent(B, count).holding(account_in(A), 10);
    assert_refused(Unknown::Stale, &token, sent(7).reading(), &sent(8));
}

#[test]
fn a_new_client_is_not_fed_the_distant_past() {
    let aged = |seconds| {
        let mut state = State::of(A, 5).holding(account_in(A), 10);
        state.header.time = START - Duration::from_secs(seconds);
        state
    };
    assert_refused(Unknown::WrongClock, &ReadToken::default(), aged(11).reading(), &aged(10));
}

/// A header that was made under clocks a year ahead would otherwise pass as fresh for a year.
#[test]
fn a_new_client_is_not_fed_a_header_from_the_future() {
    let early = |seconds| {
        let mut state = State::of(A, 5).holding(account_in(A), 10);
        state.header.time = START + Duration::from_secs(seconds);
        state
    };
    assert_refused(Unknown::WrongClock, &ReadToken::default(), early(11).reading(), &early(10));
}

#[test]
fn forged_readings_are_refused() {
    let good = State::of(A, 5).holding(account_in(A), 10);
    let forged = |why, change: fn(&mut Reading)| {
        let mut reading = good.reading();
        change(&mut reading);
        assert_refused(Unknown::BadAnswer(why), &ReadToken::default(), reading, &good);
    };
    forged(Invalid::BadProof, |reading| reading.account.as_mut().unwrap().page[0].1 = Amount(11));
    forged(Invalid::BadProof, |reading| reading.account.as_mut().unwrap().page.clear());
    forged(Invalid::BadProof, |reading| reading.account.as_mut().unwrap().owners.hand_to(A));
    forged(Invalid::BadProof, |reading| reading.counts[B.slot()].received = 41);
    forged(Invalid::BadProof, |reading| reading.roots.bookkeeping = Hash([1; 32]));
    forged(Invalid::WrongBlock, |reading| reading.at.header.height = Height(6));
    forged(Invalid::NotFinal, |reading| reading.at.certificate.signatures.truncate(6));
    forged(Invalid::WrongSubject, |reading| reading.account = None);
    forged(Invalid::WrongSubject, |reading| *reading = State::of(A, 5).holding(account_in(B), 10).reading());
    forged(Invalid::WrongCommittee, |reading| *reading = State::of(B, 5).holding(account_in(A), 10).reading());
}

#[test]
fn a_silent_validator_costs_one_wait_and_its_late_answer_still_counts() {
    let mut stage = Stage::new();
    let op = stage.read(account_in(A), &ReadToken::default());
    let first = stage.only_request();
    stage.wait_ms(120);
    assert_eq!((first.seat, stage.only_request().seat), (0, 1));
    stage.link_down(A, 1);
    assert_eq!(stage.only_request().seat, 2);

    let reading = Box::new(State::of(A, 5).holding(account_in(A), 10).reading());
    stage.reply(A, 0, Reply::Reading { ticket: first.ticket(), reading });
    assert_eq!(stage.result(op).balance(), Amount(10));
}

#[test]
fn refusals_send_a_read_round_the_table_once_and_then_it_waits() {
    let mut stage = Stage::new();
    stage.read(account_in(A), &ReadToken::default());
    for seat in 0..SEATS {
        let sent = stage.only_request();
        assert_eq!(sent.seat, seat);
        stage.reply(A, seat, Reply::Refused { ticket: sent.ticket(), why: Refusal::Behind });
    }
    assert!(stage.sent().is_empty());
    stage.wait_ms(120);
    assert_eq!(stage.only_request().seat, 0);
}

#[test]
fn a_question_goes_to_one_validator_and_only_that_one_can_answer() {
    let mut stage = Stage::new();
    let op = stage.start(Operation::Ask(B, Seat::new(4), Question::Hashes(Height(3))));
    let sent = stage.only_request();
    let Request::Hashes { ticket, from } = sent.request else { panic!("{sent:?}") };
    let hashes = Reply::Hashes { ticket, from, hashes: vec![Hash::ZERO] };
    stage.reply(B, 3, hashes.clone());
    assert_eq!((sent.shard, sent.seat, stage.done(op)), (B, 4, None));
    stage.reply(B, 4, hashes.clone());
    assert_eq!(stage.done(op), Some(&Done::Ask(Ok(Box::new(hashes)))));

    let op = stage.start(Operation::Ask(B, Seat::new(4), Question::Status));
    let ticket = stage.only_request().ticket();
    stage.reply(B, 4, Reply::Hashes { ticket, from, hashes: Vec::new() });
    assert_eq!(stage.done(op), Some(&Done::Ask(Err(Unknown::BadAnswer(Invalid::WrongSubject)))));

    let op = stage.start(Operation::Ask(B, Seat::new(4), Question::Status));
    stage.link_down(B, 4);
    assert_eq!(stage.done(op), Some(&Done::Ask(Err(Unknown::Unreachable(B)))));

    let op = stage.start(Operation::Ask(ShardId(3), Seat::new(0), Question::Status));
    assert_eq!(stage.done(op), Some(&Done::Ask(Err(Unknown::NoSuchShard(ShardId(3))))));
}

/// A client that has fetched `directory`, after the old owner of B's account said that it had moved.
fn stage_knowing(directory: &Directory) -> Stage {
    let mut stage = Stage::new();
    let op = stage.read(account_in(B), &ReadToken::default());
    let ticket = stage.only_request().ticket();
    stage.reply(B, 0, Reply::Refused { ticket, why: Refusal::Moved(C) });
    stage.show_directory(directory, directory);
    let last = stage.sent().pop().unwrap();
    let state = State::of(last.shard, 1).settled(account_in(B), 0, 9);
    stage.reply(last.shard, last.seat, Reply::Reading { ticket, reading: Box::new(state.reading()) });
    stage.result(op);
    stage
}

#[test]
fn a_credit_is_followed_through_an_earlier_owner_when_the_directory_is_newer_than_the_token() {
    let payee = account_in(B);
    let mut stage = stage_knowing(&directory_moving(payee, C, 2));
    let op = stage.read(payee, &token_after_paying(B, 1));
    let new_owner = |applied, balance| State::of(C, 9).received(B, applied).inheriting(payee, balance, &[B, C]);

    stage.answer(&new_owner(1, 0));
    stage.answer(&State::of(B, 19).received(A, 40).sent(C, 1));
    let visit = stage.answer(&State::of(B, 20).received(A, 41).sent(C, 2));
    assert_eq!(visit.floor().counts, [needing(A, 0, 41)]);
    stage.answer(&new_owner(1, 0));
    assert_eq!(stage.done(op), None);
    stage.answer(&new_owner(2, 250));
    assert_eq!(stage.result(op).balance(), Amount(250));
}

#[test]
fn a_credit_is_followed_through_a_bucket_that_moves_back() {
    let payee = account_in(B);
    let mut stage = stage_knowing(&directory_moving(payee, B, 3));
    let op = stage.read(payee, &token_after_paying(B, 1));
    let owner = |height| State::of(B, height).received(A, 41).sent(C, 2);

    stage.answer(&owner(20).received(C, 1).inheriting(payee, 0, &[B, C, B]));
    stage.answer(&owner(20).received(C, 1));
    let visit = stage.answer(&State::of(C, 9).received(B, 2).sent(B, 2));
    assert_eq!(visit.floor().counts, [needing(B, 1, 2)]);
    let last = stage.answer(&owner(21).received(C, 2).inheriting(payee, 250, &[B, C, B]));
    assert_eq!(last.floor(), &Floor { height: Height(20), counts: vec![needing(C, 2, 2)] });
    assert_eq!(stage.result(op).balance(), Amount(250));
}

#[test]
fn an_earlier_owner_is_not_visited_once_the_move_has_settled() {
    let payee = account_in(B);
    let mut stage = stage_knowing(&directory_moving(payee, C, 2));
    let op = stage.read(payee, &token_after_paying(B, 1));
    stage.answer(&State::of(C, 9).settled(payee, 250, 2));
    assert_eq!(stage.result(op).balance(), Amount(250));
}

#[test]
fn an_earlier_owner_is_heard_only_from_after_the_handover_and_its_debits_join_the_token() {
    let payer = account_in(B);
    let mut stage = stage_knowing(&directory_moving(payer, C, 2));
    let op = stage.read(payer, &ReadToken::default());
    let new_owner = State::of(C, 9).depending_on(B, 20).inheriting(payer, 750, &[B, C]);
    stage.answer(&new_owner);
    stage.answer(&State::of(B, 19));
    stage.answer(&State::of(B, 20).sent(A, 8));
    stage.answer(&new_owner);
    assert_eq!(stage.result(op).token.floor(A).counts, [needing(B, 0, 8)]);
}

#[test]
fn a_bucket_that_settles_and_moves_again_during_a_read_has_its_new_earlier_owner_visited() {
    let payee = account_in(B);
    let mut stage = stage_knowing(&directory_moving(payee, C, 2));
    let op = stage.read(payee, &ReadToken::default());
    stage.answer(&State::of(C, 9).inheriting(payee, 0, &[B, C]));
    stage.answer(&State::of(B, 20));
    let mut moved_again = State::of(C, 30).inheriting(payee, 0, &[C, A, C]);
    moved_again.account.as_mut().unwrap().owners.generation = Generation(4);
    stage.answer(&moved_again);
    [State::of(C, 30), State::of(A, 5), moved_again].iter().for_each(|state| _ = stage.answer(state));
    stage.result(op);
}

#[test]
fn an_old_owner_is_refused_by_whoever_has_seen_a_header_that_depends_on_its_handover() {
    let token = token_after_reading(ReadToken::default(), &State::of(C, 5).depending_on(A, 20));
    let at = |height| State::of(A, height).holding(account_in(A), 10);
    assert_refused(Unknown::Stale, &token, at(19).reading(), &at(20));
}

#[test]
fn a_header_from_before_the_flush_that_the_directory_lists_is_refused() {
    let mut directory = directory_moving(account_in(B), C, 2);
    directory.apply(&Change::Flushed { heights: [0, 20, 0, 0].map(Height).into(), settled: Vec::new() });
    let mut stage = stage_knowing(&directory);
    let op = stage.read(account_in(A), &ReadToken::default());
    stage.answer(&State::of(A, 19).holding(account_in(A), 10));
    assert_eq!(stage.done(op), None);
}

#[test]
fn an_old_owner_is_refused_when_the_directory_is_older_than_the_token() {
    let (payee, directory) = (account_in(B), directory_moving(account_in(B), C, 2));
    let token = token_after_reading(ReadToken::default(), &State::of(A, 5).sent(C, 41).knowing(&directory));
    let mut stage = Stage::new();
    let op = stage.read(payee, &token);
    stage.answer(&State::of(B, 19).holding(payee, 0));
    assert_eq!(stage.done(op), None);

    stage.show_directory(&directory, &directory);
    let sent = stage.sent().pop().unwrap();
    assert_eq!((sent.shard, &sent.floor().counts[..]), (C, &[needing(A, 0, 41)][..]));
}

#[test]
fn a_bucket_that_moved_back_is_not_read_as_it_was_before_it_left() {
    let payee = account_in(B);
    let mut stage = stage_knowing(&directory_moving(payee, B, 3));
    let op = stage.read(payee, &ReadToken::default());
    stage.answer(&State::of(B, 3).holding(payee, 0));
    assert_eq!(stage.done(op), None);
}

#[test]
fn a_token_drops_the_counts_that_a_height_implies_and_no_others() {
    let token = token_after_paying(B, 1);
    let behind = token_after_reading(token.clone(), &State::of(B, 7).received(A, 40));
    assert_eq!(behind.floor(B), Floor { height: Height(7), counts: vec![needing(A, 0, 41)] });
    let level = token_after_reading(token, &State::of(B, 8).received(A, 41));
    assert_eq!(level.floor(B), Floor { height: Height(8), counts: Vec::new() });
}

#[test]
fn merged_tokens_demand_all_that_either_did() {
    let one = token_after_paying(B, 2);
    let other = token_after_reading(ReadToken::default(), &State::of(A, 3).sent(B, 7).received(B, 2).sent(C, 1));
    let (mut both, mut reversed) = (one.clone(), other.clone());
    both.merge(&other);
    reversed.merge(&one);

    assert_eq!(both, reversed);
    assert_eq!(both.floor(A).height, Height(5));
    assert_eq!(both.floor(B).counts, [needing(A, 2, 41)]);
    assert_eq!(both.floor(C).counts, [needing(A, 0, 1)]);
}

#[test]
fn a_token_travels_as_text_and_no_part_of_one_passes_for_a_token() {
    let token = token_after_paying(B, 2);
    let text = token.to_string();
    assert_eq!(text.parse(), Ok(token.clone()));
    assert_eq!(serde_json::from_value::<ReadToken>(serde_json::to_value(&token).unwrap()).unwrap(), token);
    assert!((0..text.len()).all(|len| text[..len].parse::<ReadToken>() == Err(BadToken)));
    assert_eq!(token_after_paying(B, 1).to_string().len(), 138);
}

/// A validator closes the link on a request that is too large, and at a gateway that link carries everybody's reads.
#[test]
fn a_false_token_that_fits_no_request_is_not_sent() {
    let no_bounds = Vec::<u8>::new;
    let received: Vec<_> = (0..2_000).map(|peer| ((A, ShardId(peer)), 1u64)).collect();
    let bytes = codec::encode(&(no_bounds(), no_bounds(), received, 0u64));
    let token: ReadToken = format!("seen1.{}", BASE64.encode(bytes)).parse().unwrap();

    let mut stage = Stage::new();
    let op = stage.read(account_in(A), &token);
    stage.wait_ms(1);
    assert_eq!(stage.sent().len(), 0);
    assert_eq!(stage.done(op), Some(&Done::Read(Err(Unknown::TooLarge))));
}
