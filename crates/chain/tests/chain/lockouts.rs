//! C3, I3: neither a thief nor a stranger keeps an account from its own money.

use crate::authorizations::*;
use crate::handovers::RIDER;
use crate::keys::*;
use crate::network::*;
use protocol::ControlChange::{SetController, SetKey};
use protocol::*;

const ISSUER: Wallet = (B, 2);
const NEW: Wallet = (B, 3);

/// f8-rules-16.
#[test]
fn a_new_key_has_room_beside_a_thiefs_holds_and_a_second_theft_takes_it_for_two_days_at_most() {
    let mut a = open(A);
    a.run(RIDER, SetController(Some(key(ISSUER).public())));
    let of_thief = |until| Authorize { key: key(STRANGER).public(), until, ..hold(None, 1) };
    let lasting = Authorize { until: Time::NEVER, ..card(100) };
    let kept = Vec::from_iter((0..MAX_AUTHORIZATIONS).map(|_| a.authorize(RIDER, of_thief(Time::NEVER))));
    assert_eq!(a.run(RIDER, card(100)), "too-many");
    a.run(ISSUER, SetKey { key: key(NEW).public(), keeps: false });

    let own = Authorize { key: key(NEW).public(), ..of_thief(Time::NEVER) };
    assert_eq!(
        [a.run(NEW, card(100)), a.run(NEW, own), a.run(NEW, of_thief(Time::NEVER))],
        ["done", "done", "too-many"]
    );
    // A rider may be its own controller, so its holds stand.
    assert_eq!(a.run(NEW, AccountAction::Close(kept[0])), "not-overdue");
    assert_eq!(a.run(STRANGER, debit(kept[0], &[(BUS, 1)])), "paid");

    let brief = Vec::from_iter((0..6).map(|_| a.authorize(NEW, of_thief(seconds(2 * DAY)))));
    assert_eq!(a.run(NEW, card(100)), "too-many");
    a.run(ISSUER, SetKey { key: key(RIDER).public(), keeps: false });
    a.live_until(seconds(2 * DAY + 3600));
    brief.iter().for_each(|&id| assert_eq!(a.run(RIDER, AccountAction::Close(id)), "done"));
    assert_eq!(Vec::from_iter((0..7).map(|_| a.run(RIDER, lasting.clone()))), ["done"; 7]);
}

/// U16.
#[test]
fn an_account_pays_its_whole_balance_though_a_stranger_has_its_buckets_free_rows() {
    for all in [false, true] {
        let mut a = open(A);
        crowd_the_bucket(&mut a);
        let whole = Pay { all, ..invoice("whole", OPENING) };
        let paid = a.send(RIDER, whole.clone());
        assert_eq!((word(paid.outcome), a.funds()), ("paid", (0, 0)));
        a.commit([pay(BUS, RIDER, OPENING, 1)]);
        assert_eq!(a.send(RIDER, whole).first(), Some(paid.id));
    }
}

/// U36.
#[test]
fn an_account_with_more_than_its_free_rows_pays_all_that_is_available() {
    let mut a = open(A);
    fill(&mut a, address(RIDER), 400, 0..Row::FREE_OF_ACCOUNT + 30);
    crowd_the_bucket_from(&mut a, Row::FREE_OF_ACCOUNT);
    assert_eq!((a.says(RIDER, Pay { all: true, ..invoice("all", OPENING - 30) }), a.funds()), ("paid", (30, 0)));
}
