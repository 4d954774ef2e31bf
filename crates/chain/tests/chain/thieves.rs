//! Each stolen key of `docs/guarantees.md` does its worst, and gets no more than is stated there.

use crate::authorizations::*;
use crate::handovers::RIDER;
use crate::network::*;
use protocol::AccountAction::Close;
use protocol::*;

const THIEF: Wallet = (B, 5);

fn hold_for_the_thief(under: OperationId, limit: u64) -> Authorize {
    Authorize { key: key(THIEF).public(), payees: Vec::new(), ..hold(Some(under), limit) }
}

#[test]
fn a_stolen_card_gets_one_limit_however_it_mixes_holds_and_debits() {
    let mut a = open(A);
    let (id, before) = (a.authorize(RIDER, card(100)), a.funds().0);
    let [voided, kept] = [20, 50].map(|limit| a.authorize(CARD, hold_for_the_thief(id, limit)));
    assert_eq!(a.run(THIEF, Close(voided)), "done");
    assert_eq!(a.run(THIEF, hold_for_the_thief(kept, 1)), "not-permitted");
    assert_eq!([51, 50].map(|it| a.run(CARD, debit(id, &[(THIEF, it)]))), ["over-limit", "paid"]);
    assert_eq!(a.run(RIDER, Close(id)), "done");
    assert_eq!([51, 50, 1].map(|it| a.run(THIEF, debit(kept, &[(THIEF, it)]))), ["over-limit", "paid", "over-limit"]);
    assert_eq!(a.funds().0, before - 100);
}

#[test]
fn what_a_stolen_gate_had_signed_for_later_periods_keeps_to_each_limit_and_ends_with_the_close() {
    let mut a = open(A);
    let id = a.authorize(RIDER, Authorize { period_s: 300, ..card(100) });
    let ahead = [0, 0, 300, 300, 600].map(|at| (seconds(at), by_at(seconds(at), CARD, debit(id, &[(THIEF, 100)]))));
    let outcomes = ahead.map(|(time, signed)| {
        a.run_until(time);
        if time == seconds(600) {
            a.run(RIDER, Close(id));
        }
        a.commit([entry_of(&signed)])[0].outcome.word()
    });
    assert_eq!(outcomes, ["paid", "denied", "paid", "denied", "denied"]);
}

#[test]
fn a_stolen_back_office_key_pays_the_thief_nothing() {
    let mut a = open(A);
    let [card, mandate, held] = [card(100), mandate(100, &[BUS]), hold(None, 100)].map(|it| a.authorize(RIDER, it));
    for id in [mandate, held] {
        for legs in [&[(THIEF, 1)][..], &[(BUS, 0), (THIEF, 1)], &[(THIEF, 1), (BUS, 1)]] {
            assert_eq!(a.run(OFFICE, debit(id, legs)), "wrong-payees");
        }
        assert_eq!(a.run(OFFICE, hold_for_the_thief(id, 1)), "not-permitted");
        assert_eq!([101, 100].map(|it| a.run(OFFICE, debit(id, &[(BUS, it)]))), ["over-limit", "paid"]);
    }
    assert_eq!([a.run(OFFICE, debit(card, &[(THIEF, 1)])), a.run(OFFICE, Close(card))], ["not-authorized"; 2]);
}

#[test]
fn a_stolen_owner_key_takes_all_but_what_is_held() {
    let mut a = open(A);
    let held = a.authorize(RIDER, hold(None, 100));
    let own = a.authorize(RIDER, card(u64::MAX));
    let available = a.funds().1;
    assert_eq!([available + 1, available].map(|it| a.run(CARD, debit(own, &[(THIEF, it)]))), ["declined", "paid"]);
    assert_eq!(a.run(OFFICE, debit(held, &[(BUS, 100)])), "paid");
}

/// L6: voters let a date be 5 s off, and time does not go back by as little as twice that.
#[test]
fn a_leader_that_dates_its_blocks_to_and_fro_across_the_end_of_a_period_frees_no_third_limit() {
    let mut a = open(A);
    let id = a.authorize(RIDER, Authorize { period_s: 60, ..card(100) });
    let outcomes = [55, 65, 55, 65].map(|at| {
        a.commit_at(seconds(at), []);
        a.run(CARD, debit(id, &[(THIEF, 100)]))
    });
    assert_eq!(outcomes, ["paid", "paid", "over-limit", "over-limit"]);
    assert!(!seconds(55).may_follow(seconds(65)));
}

/// f8-wardens-1.
#[test]
fn a_move_to_a_shard_whose_clock_is_still_in_the_last_period_frees_no_third_limit() {
    let mut all = crate::upgrades::opening_with(Rules::NEWEST);
    let id = all.a.authorize(RIDER, Authorize { period_s: 60, ..card(100) });
    let spend_at = |chain: &mut ridgeline_chain::Chain, at| {
        chain.commit_at(seconds(at), []);
        chain.run(CARD, debit(id, &[(THIEF, 100)]))
    };
    assert_eq!([55, 61].map(|at| spend_at(&mut all.a, at)), ["paid"; 2]);
    crate::authorized_moves::move_rider(&mut all, 1);
    assert_eq!([57, 61, 120].map(|at| spend_at(&mut all.b, at)), ["over-limit", "over-limit", "paid"]);
    assert!(all.b.rider().records.own[0].total == Amount(300));
}
