//! I1 to I3 and I5, block by block.

use crate::authorizations::*;
use crate::authorized_moves::commit_all;
use crate::handovers::RIDER;
use crate::network::*;
use protocol::fixtures::{self, START};
use protocol::*;
use ridgeline_chain::{Chain, MAX_STEP, MAX_SWEPT, PROBATION};
use std::ops::Range;

pub const DAY: u64 = 86_400;

pub fn keyed(key: &str, debit: Debit) -> Pay {
    kept_for(Idempotency::MAX_DAYS, key, debit)
}

pub fn kept_for(days: u16, key: &str, debit: Debit) -> Pay {
    Pay { idempotency: Idempotency { days, ..Idempotency::new(IdempotencyKey::of_text(key)) }, all: false, debit }
}

/// The owner's, to the bus.
pub fn invoice(key: &str, amount: u64) -> Pay {
    keyed(key, debit(None, &[(BUS, amount)]))
}

pub trait Keep: Operate {
    /// On the rider's account, in a block of its own. The settlement comes out of a verified receipt.
    fn send(&mut self, signer: Wallet, action: impl Into<AccountAction>) -> Settlement {
        let signed = by_at(self.chain().tip().time(), signer, action);
        self.commit([entry_of(&signed)]);
        *self.proven(&signed).settlement()
    }

    fn says(&mut self, signer: Wallet, action: impl Into<AccountAction>) -> &'static str {
        word(self.send(signer, action).outcome)
    }

    /// The clocks jump there, and stay until the steady clock has followed.
    fn live_until(&mut self, time: Time) {
        let mut now = time;
        while self.chain().tip().steady_time() != now - MAX_STEP {
            assert!(now < time + 3 * PROBATION);
            self.commit_at(now, []);
            now += MAX_STEP;
        }
    }

    fn kept(&self) -> usize {
        self.chain().rows_of(&address(RIDER)).count()
    }
}

impl Keep for Chain {}

/// The account pays itself a unit under each of these numbers.
pub fn fill(chain: &mut Chain, account: Address, days: u16, numbers: Range<u32>) -> Vec<SignedOperation> {
    let pay = |number: u32| kept_for(days, &number.to_string(), fixtures::debit(None, &[(account, 1)]));
    commit_all(chain, numbers.map(|number| fixtures::operation(account, account.0, pay(number), number.into())))
}

/// A stranger in the rider's bucket takes all its free rows.
pub fn crowd_the_bucket(chain: &mut Chain) {
    crowd_the_bucket_from(chain, chain.kept() as u32);
}

pub fn crowd_the_bucket_from(chain: &mut Chain, taken: u32) {
    let in_bucket = |it: &Address| it.bucket() == address(RIDER).bucket() && *it != address(RIDER) && it.0.is_usable();
    let mut keys = (0u64..).map(|number| Address(PublicKey(Hash::of(Domain::Derived, &number).0)));
    let stranger = keys.find(in_bucket).unwrap();
    chain.commit_unsigned([Transfer { payee: stranger, ..transfer(BUS, BUS, 1, 0) }]);
    fill(chain, stranger, 400, taken..Row::FREE_OF_BUCKET);
}

#[test]
fn a_key_has_one_success_whoever_signs_and_a_repeat_names_it() {
    let mut a = open(A);
    let (lost, mandate) = (a.authorize(RIDER, card(500)), a.authorize(RIDER, mandate(500, &[BUS])));
    assert_eq!(a.says(RIDER, invoice("17", OPENING)), "declined");
    let first = a.send(CARD, keyed("17", debit(lost, &[(BUS, 120)])));
    assert_eq!((word(first.outcome), first.first()), ("paid", None));

    assert_eq!(a.run(RIDER, AccountAction::Close(lost)), "done");
    let new = a.authorize(RIDER, card(500));
    for (signer, under) in [(CARD, Some(new)), (RIDER, None), (OFFICE, Some(mandate))] {
        let mut again = keyed("17", debit(under, &[(BUS, 120)]));
        again.debit.legs[0].reference = "another note".parse().unwrap();
        let repeat = a.send(signer, again);
        assert_eq!((word(repeat.outcome), repeat.first()), ("repeated", Some(first.id)));
    }
    assert_eq!(a.says(RIDER, invoice("17", 121)), "key-reused");
    assert_eq!(a.says(RIDER, keyed("17", debit(None, &[(TRAM, 120)]))), "key-reused");
    assert_eq!((a.says(RIDER, invoice("18", 120)), a.holds(BUS)), ("paid", OPENING + 240));

    let of_another = fixtures::operation(address(BUS), key(BUS).public(), invoice("17", 120), 0).sign(key(BUS));
    assert_eq!(word(a.commit([entry_of(&of_another)])[0].outcome), "paid");
}

#[test]
fn two_uses_of_a_key_in_one_block_or_on_one_branch_pay_once_and_a_dropped_block_leaves_no_row() {
    let mut a = open(A);
    let attempt = || entry_of(&by(RIDER, invoice("17", 120)));
    let words = |block: &ridgeline_chain::Executed| Vec::from_iter(block.settlements().map(|it| word(it.outcome)));
    let dropped = a.insert(a.child(a.tip(), START, [attempt(), attempt()]));
    assert_eq!(words(&dropped), ["paid", "repeated"]);
    assert_eq!(words(&a.child(&dropped, START, [attempt()])), ["repeated"]);

    a.commit([]);
    assert_eq!((a.kept(), word(a.commit([attempt()])[0].outcome), a.holds(BUS)), (0, "paid", OPENING + 120));
}

#[test]
fn a_stranger_learns_nothing_but_the_signer_hears_of_a_capture_that_closed_its_hold() {
    let mut a = open(A);
    let (hold, of_tram) = (a.authorize(RIDER, hold(None, 400)), a.authorize(RIDER, mandate(500, &[TRAM])));
    let capture = |key, amount| keyed(key, Debit { close: true, ..debit(hold, &[(BUS, amount)]) });
    let first = a.send(OFFICE, capture("ride", 400));
    assert_eq!(a.send(OFFICE, capture("ride", 400)).first(), Some(first.id));
    assert_eq!(
        [a.says(OFFICE, capture("ride", 1)), a.says(OFFICE, capture("new", 1))],
        ["key-reused", "not-authorized"]
    );
    assert_eq!(a.says(RIDER, invoice("own", 5)), "paid");
    for key in ["ride", "own", "new"] {
        assert_eq!([a.says(STRANGER, capture(key, 400)), a.says(STRANGER, invoice(key, 5))], ["not-authorized"; 2]);
    }
    assert_eq!(a.says(OFFICE, keyed("own", debit(of_tram, &[(BUS, 5)]))), "wrong-payees");
    let import = Import { entries: Vec::new(), is_complete: true };
    assert_eq!((a.says(OFFICE, import), a.kept()), ("not-authorized", 2));
}

#[test]
fn a_hold_with_a_key_is_made_once_and_a_repeat_names_it() {
    let mut a = open(A);
    let card = a.authorize(RIDER, card(900));
    let once = |terms| AuthorizeOnce { idempotency: Idempotency::new(IdempotencyKey::of_text("wages")), terms };
    let first = a.send(CARD, once(hold(Some(card), 400)));
    assert_eq!(a.says(OFFICE, Debit { close: true, ..debit(first.id, &[(BUS, 400)]) }), "paid");
    assert_eq!(a.send(RIDER, once(Authorize { until: seconds(99), ..hold(None, 400) })).first(), Some(first.id));
    assert_eq!((a.says(RIDER, once(hold(None, 401))), a.rider().records.own.len()), ("key-reused", 1));
}

#[test]
fn a_cash_out_empties_the_account_and_its_retry_is_a_repeat_whatever_it_finds() {
    let mut a = open(A);
    let all = |key, amount| Pay { all: true, ..invoice(key, amount) };
    let first = a.send(RIDER, all("closing", OPENING));
    assert_eq!((word(first.outcome), a.funds()), ("paid", (0, 0)));
    assert_eq!(
        (a.send(RIDER, all("closing", 0)).first(), a.says(RIDER, all("other", 0))),
        (Some(first.id), "declined")
    );
    assert_eq!(a.says(RIDER, Import { entries: Vec::new(), is_complete: true }), "declined");
    a.commit([pay(BUS, RIDER, 7, 0)]);
    assert_eq!(a.says(RIDER, all("other", 0)), "declined");
    assert_eq!((a.send(RIDER, all("closing", 7)).first(), a.funds(), a.kept()), (Some(first.id), (7, 7), 1));
}

#[test]
fn a_card_pays_its_exact_limit_and_an_owner_the_whole_balance() {
    let mut a = open(A);
    let card = a.authorize(RIDER, card(500));
    assert_eq!(a.says(CARD, keyed("1", debit(card, &[(BUS, 500)]))), "paid");
    assert_eq!((a.says(RIDER, invoice("2", OPENING - 500 - DEPOSIT.0)), a.funds()), ("paid", (DEPOSIT.0, 0)));
}

#[test]
fn rows_beyond_the_free_ones_lock_a_unit_each_until_they_are_swept() {
    let mut a = open(A);
    fill(&mut a, address(RIDER), 400, 0..Row::FREE_OF_ACCOUNT);
    assert_eq!(a.funds(), (OPENING, OPENING));
    fill(&mut a, address(RIDER), 1, 2000..2030);
    fill(&mut a, address(RIDER), 3, 3000..3020);
    assert_eq!(a.funds(), (OPENING, OPENING - 50));
    assert_eq!(a.commit([pay(RIDER, BUS, OPENING - 49, 0)])[0].outcome, Outcome::Declined);

    let deposit = a.rider().records.own[0];
    assert!(deposit.is_key_deposit());
    assert_eq!(a.run(RIDER, AccountAction::Close(deposit.id)), "not-overdue");
    assert_eq!(a.run(RIDER, debit(deposit.id, &[(BUS, 1)])), "not-authorized");
    (0..MAX_AUTHORIZATIONS).for_each(|_| _ = a.authorize(RIDER, card(1)));

    let of_cards = MAX_AUTHORIZATIONS as u64 * DEPOSIT.0;
    a.live_until(seconds(2 * DAY));
    assert_eq!(a.funds(), (OPENING, OPENING - of_cards - 20));
    a.live_until(seconds(4 * DAY));
    assert_eq!((a.funds(), a.rider().records.own.len()), ((OPENING, OPENING - of_cards), MAX_AUTHORIZATIONS));
}

#[test]
fn an_account_with_no_unit_to_spare_has_free_rows_until_its_bucket_has_none() {
    let mut a = open(A);
    a.commit([pay(RIDER, BUS, OPENING - 1, 0)]);
    fill(&mut a, address(RIDER), 400, 0..Row::FREE_OF_BUCKET);
    assert_eq!(a.says(RIDER, keyed("last", debit(None, &[(RIDER, 1)]))), "paid");
    assert_eq!((a.says(RIDER, invoice("more", 1)), a.funds()), ("declined", (1, 1)));
}

/// receipts-5.
#[test]
fn a_stranger_who_fills_the_bucket_makes_it_forget_no_key_and_costs_others_only_a_deposit() {
    let mut a = open(A);
    let (card, hold) = (a.authorize(RIDER, card(100)), a.authorize(RIDER, hold(None, 400)));
    let firsts = Vec::from_iter((0..20).map(|it| a.send(RIDER, invoice(&format!("old {it}"), 1)).id));
    crowd_the_bucket(&mut a);
    for (it, first) in firsts.into_iter().enumerate() {
        assert_eq!(a.send(RIDER, invoice(&format!("old {it}"), 1)).first(), Some(first));
    }
    // The rider cannot dodge a capture by leaving nothing for its row.
    a.commit([pay(RIDER, BUS, a.funds().1, 0)]);
    assert_eq!(a.says(OFFICE, keyed("ride", Debit { close: true, ..debit(hold, &[(BUS, 400)]) })), "paid");
    a.commit([pay(BUS, RIDER, 500, 1)]);

    assert_eq!(a.says(CARD, keyed("1", debit(card, &[(BUS, 100)]))), "over-limit");
    assert_eq!(a.says(CARD, keyed("1", debit(card, &[(BUS, 99)]))), "paid");
    let record = a.rider().records.own[0];
    assert_eq!((record.total, record.remaining(START), a.funds()), (Amount(99), Amount::ZERO, (411, 401)));
}

#[test]
fn a_key_lasts_for_its_days_and_clocks_that_jump_and_return_sweep_nothing() {
    let mut a = open(A);
    let pay = |key, days| kept_for(days, key, debit(None, &[(BUS, 1)]));
    assert_eq!([a.says(RIDER, pay("short", 1)), a.says(RIDER, pay("long", 400))], ["paid"; 2]);
    a.commit_at(seconds(900 * DAY), []);
    a.run_until(seconds(900 * DAY + 600));
    assert_eq!([a.says(RIDER, pay("short", 1)), a.says(RIDER, pay("long", 400))], ["repeated"; 2]);

    a.live_until(seconds(DAY));
    assert_eq!((a.says(RIDER, pay("short", 1)), a.kept()), ("repeated", 2));
    a.live_until(seconds(400 * DAY));
    assert_eq!((a.kept(), a.says(RIDER, pay("long", 400)), a.says(RIDER, pay("short", 9))), (1, "repeated", "paid"));
    a.live_until(seconds(401 * DAY));
    assert_eq!((a.kept(), a.says(RIDER, pay("long", 400))), (1, "paid"));
}

#[test]
fn a_key_outlasts_clocks_that_are_days_ahead_for_over_a_quarter_of_an_hour() {
    let (mut a, pay) = (open(A), kept_for(7, "top-up", debit(None, &[(BUS, 1)])));
    assert_eq!(a.says(RIDER, pay.clone()), "paid");
    a.live_until(seconds(9 * DAY));
    a.commit_at(seconds(7200), []);
    let again = a.says(RIDER, pay);
    fixtures::expected_failure("clocks-x9", "it is paid", || assert!(again == "repeated", "it is {again}"));
}

#[test]
fn clocks_that_are_behind_do_not_shorten_a_key_s_life() {
    let mut a = open(A);
    a.live_until(seconds(30 * DAY));
    a.commit_at(seconds(10 * DAY), []);
    assert_eq!(a.says(RIDER, kept_for(1, "17", debit(None, &[(BUS, 1)]))), "paid");
    a.live_until(seconds(31 * DAY));
    assert_eq!(a.kept(), 1);
}

#[test]
fn a_block_sweeps_a_bounded_number_of_rows_and_a_shard_with_none_left_has_no_trace_of_them() {
    let mut a = open(A);
    fill(&mut a, address(RIDER), 1, 0..MAX_SWEPT as u32 + 500);
    let mut counts = vec![a.kept()];
    for step in 0..60 {
        a.commit_at(seconds(2 * DAY) + MAX_STEP * step, []);
        counts.push(a.kept());
    }
    counts.dedup();
    assert_eq!(counts, [MAX_SWEPT + 500, 500, 0]);
    assert_eq!(a.ledger().unwrap().seal(), open(A).ledger().unwrap().seal());
}

#[test]
fn days_beyond_the_limits_are_invalid() {
    for days in [0, Idempotency::MAX_DAYS + 1] {
        let why = open(A).rejection(entry_of(&by(RIDER, kept_for(days, "17", debit(None, &[(BUS, 1)])))));
        assert_eq!(why, ridgeline_chain::Rejected::Invalid(Invalid::BadTerms));
    }
}

#[test]
fn a_card_and_its_holds_have_a_bounded_number_of_rows_that_takes_none_from_the_owner() {
    let mut a = crate::key_moves::rich().a;
    let card = a.authorize(RIDER, card(u64::MAX));
    let hold = a.authorize(CARD, hold(Some(card), 9));
    let (account, signer) = (address(RIDER), key(CARD).public());
    let pay = |number: u32| keyed(&number.to_string(), fixtures::debit(Some(card), &[(account, 1)]));
    commit_all(&mut a, (0..Row::MAX_OF_AUTHORIZATION).map(|it| fixtures::operation(account, signer, pay(it), 0)));
    assert_eq!([u32::MAX, 7].map(|number| a.says(CARD, pay(number))), ["too-many-keys", "repeated"]);
    assert_eq!(a.says(OFFICE, keyed("ride", debit(hold, &[(BUS, 1)]))), "too-many-keys");
    assert_eq!(a.says(OFFICE, keyed("ride", Debit { close: true, ..debit(hold, &[(BUS, 1)]) })), "paid");
    assert_eq!([a.says(CARD, debit(card, &[(BUS, 1)])), a.says(RIDER, invoice("own", 1))], ["paid"; 2]);
}
