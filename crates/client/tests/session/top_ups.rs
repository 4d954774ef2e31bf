//! Q6: what the read token remembers of credits.

use crate::forge::*;
use crate::stage::Stage;
use protocol::*;
use ridgeline_client::ReadToken;

fn see_credit(token: &mut ReadToken, payee: Address, from: ShardId, position: u64) {
    let route = CreditRoute { shard: B, position: Some(position), generation: Generation(1) };
    let block = Settled::new(header(from, 5), &[fare(0)], |_| Outcome::Paid(route));
    token.observe_settlement(&block.settlements[0].0);
    token.observe_payee(payee, &block.settlements[0].0, Time(position));
}

#[test]
fn a_fare_waits_for_its_payers_credits_and_for_no_others() {
    let (mut token, [rider, neighbour, stranger]) = (ReadToken::default(), [1, 2, 3].map(fixtures::address));
    see_credit(&mut token, rider, A, 40);
    see_credit(&mut token, rider, A, 30);
    see_credit(&mut token, neighbour, A, 50);
    see_credit(&mut token, neighbour, C, 7);
    let token: ReadToken = token.to_string().parse().unwrap();
    assert_eq!(token.awaited_by(rider).unwrap().floor(B).counts, [(A, StreamCounts { sent: 0, received: 41 })]);
    assert_eq!(token.awaited_by(neighbour).unwrap().floor(B).counts.len(), 2);
    assert_eq!(token.awaited_by(stranger), None);
}

#[test]
fn a_balance_ends_the_waiting_until_the_next_credit() {
    let (mut before, rider, mut stage) = (ReadToken::default(), account_in(B), Stage::new());
    see_credit(&mut before, rider, A, 40);
    let op = stage.read(rider, &before);
    stage.answer(&State::of(B, 9).received(A, 41).holding(rider, 250));
    let mut after = stage.result(op).token.clone();
    after.merge(&before);
    assert_eq!(after.awaited_by(rider), None);
    see_credit(&mut after, rider, A, 41);
    assert!(after.awaited_by(rider).is_some());
}

#[test]
fn the_text_keeps_only_the_latest_credits_and_one_payees_push_out_no_others() {
    let (mut token, rider, merchant) = (ReadToken::default(), fixtures::address(0), fixtures::address(1));
    see_credit(&mut token, rider, A, 1);
    (2..50).for_each(|shard| see_credit(&mut token, merchant, ShardId(shard), shard.into()));
    assert!(token.to_string().parse::<ReadToken>().unwrap().awaited_by(rider).is_some());

    (100..200).for_each(|number| see_credit(&mut token, fixtures::address(number), A, number));
    let token: ReadToken = token.to_string().parse().unwrap();
    let kept = (0..200).filter(|&number| token.awaited_by(fixtures::address(number)).is_some());
    assert!(kept.eq(184..200));
}

#[test]
fn a_token_without_credits_keeps_its_first_form() {
    let text = "seen1.AQAAAAAABQAAAAAAAAAAAAAAAQAAAAEAAAAFAAAAAAAAAAAAAAAAAAAA";
    let token: ReadToken = text.parse().unwrap();
    assert_eq!(token.floor(B).counts, [(A, StreamCounts { sent: 0, received: 5 })]);
    assert_eq!(token.to_string(), text);
}

fn after_500_top_ups() -> ReadToken {
    let mut token = ReadToken::default();
    (0..500).for_each(|number| see_credit(&mut token, fixtures::address(number), A, number));
    token
}

fn awaiting(token: &ReadToken) -> usize {
    (0..500).filter(|&number| token.awaited_by(fixtures::address(number)).is_some()).count()
}

#[test]
fn every_top_up_of_a_batch_is_awaited_in_a_token_its_copies_and_its_file() {
    let (token, mut merged, first) = (after_500_top_ups(), ReadToken::default(), fixtures::address(0));
    merged.merge(&token);
    assert_eq!([&token, &merged, &token.long_text(1_000).parse().unwrap()].map(awaiting), [500; 3]);
    assert_eq!(token.for_account(first).awaited_by(first), token.awaited_by(first));
    assert_eq!(token.awaited_by(fixtures::address(500)), None);
}

#[test]
fn a_text_that_has_no_room_for_some_payees_says_so_for_ten_minutes() {
    let token = after_500_top_ups();
    let [short, long] = [0, 1_000].map(|more| token.long_text(more).parse::<ReadToken>().unwrap());
    let again: ReadToken = short.to_string().parse().unwrap();
    assert_eq!([&token, &long, &short, &again].map(|it| it.has_unnamed_credits(Time(500))), [false, false, true, true]);
    assert!(!short.has_unnamed_credits(Time(601_000_000)));
}
