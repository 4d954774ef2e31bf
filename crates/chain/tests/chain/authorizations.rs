//! P8 to P14, block by block.

use crate::handovers::{RIDER, deliver};
use crate::network::*;
use AccountAction::Close;
use protocol::fixtures::{self, START};
use protocol::wire::Refusal;
use protocol::*;
use ridgeline_chain::{Chain, Effect, PROBATION, Rejected};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

/// These keys have no money.
pub const CARD: Wallet = (A, 4);
pub const OFFICE: Wallet = (B, 4);
pub const STRANGER: Wallet = (B, 5);
pub const BUS: Wallet = (A, 1);
pub const TRAM: Wallet = (B, 1);
const DAY: u64 = 86_400;

pub fn by(signer: Wallet, action: impl Into<AccountAction>) -> SignedOperation {
    by_at(START, signer, action)
}

/// On the rider's account, with a nonce of its own.
pub fn by_at(time: Time, signer: Wallet, action: impl Into<AccountAction>) -> SignedOperation {
    static NONCE: AtomicU64 = AtomicU64::new(0);
    let nonce = NONCE.fetch_add(1, Ordering::Relaxed);
    let operation = fixtures::operation(address(RIDER), key(signer).public(), action, nonce);
    AccountOperation { expiry: time + DEFAULT_LIFETIME, ..operation }.sign(key(signer))
}

pub fn entry_of(signed: &SignedOperation) -> Entry {
    Entry::Operation(Arc::new(signed.clone()))
}

pub fn card(limit: u64) -> Authorize {
    fixtures::card(key(CARD).public(), limit)
}

pub fn mandate(limit: u64, payees: &[Wallet]) -> Authorize {
    Authorize { payees: payees.iter().copied().map(address).collect(), ..fixtures::card(key(OFFICE).public(), limit) }
}

/// For the bus, until a minute after the start.
pub fn hold(card: Option<OperationId>, limit: u64) -> Authorize {
    Authorize { card, reserve: true, until: seconds(60), ..mandate(limit, &[BUS]) }
}

pub fn debit(under: impl Into<Option<OperationId>>, legs: &[(Wallet, u64)]) -> Debit {
    fixtures::debit(under.into(), &Vec::from_iter(legs.iter().map(|&(payee, amount)| (address(payee), amount))))
}

pub trait Operate: Drive {
    /// In a block of its own, at the tip's time. Returns the outcome's word, or the denial's.
    fn run(&mut self, signer: Wallet, action: impl Into<AccountAction>) -> &'static str {
        let (before, signed) =
            (self.chain().ledger().unwrap().seal(), by_at(self.chain().tip().time(), signer, action));
        let outcome = self.commit([entry_of(&signed)])[0].outcome;
        assert_eq!(self.proven(&signed).settlement().outcome, outcome);
        assert_eq!(self.chain().ledger().unwrap().seal() != before, outcome.is_success());
        word(outcome)
    }

    fn authorize(&mut self, signer: Wallet, terms: Authorize) -> OperationId {
        assert_eq!(self.run(signer, terms), "done");
        self.rider().records.own.last().unwrap().id
    }

    fn rider(&self) -> AccountProof {
        let reading: Reading =
            codec::decode(&codec::encode(&self.chain().read(Some(&address(RIDER))).unwrap())).unwrap();
        reading.verify(&self.committees(), &Zip215).unwrap().into_inner().account.unwrap()
    }

    /// The rider's balance, and what is available.
    fn funds(&self) -> (u64, u64) {
        (self.rider().balance().0, self.rider().available().0)
    }

    /// What a client gets for a resend.
    fn proven(&self, signed: &SignedOperation) -> Verified<OperationReceipt> {
        let (chain, operation) = (self.chain(), signed.operation.clone());
        let at = chain.recall(&operation.id()).unwrap();
        let settlements = chain.prove(at.height, &chain.with_legs(at.height, &[at.record]));
        let receipt = OperationReceipt { operation, settlements, anchor: chain.anchor(at.height) };
        codec::decode::<OperationReceipt>(&codec::encode(&receipt))
            .unwrap()
            .verify(&self.committees(), &Zip215)
            .unwrap()
    }
}

impl Operate for Chain {}

pub fn word(outcome: Outcome) -> &'static str {
    if let Outcome::Denied(why) = outcome { why.word() } else { outcome.word() }
}

fn together<const N: usize>(chain: &mut Chain, all: [&SignedOperation; N]) -> Vec<&'static str> {
    chain.commit(all.map(entry_of)).iter().map(|it| word(it.outcome)).collect()
}

#[test]
fn a_tap_in_holds_the_highest_fare_and_a_tap_out_takes_the_true_one() {
    let mut a = open(A);
    let card = a.authorize(RIDER, card(500));
    let hold = a.authorize(CARD, hold(Some(card), 400));
    assert_eq!(a.funds(), (OPENING, OPENING - 410));
    assert_eq!(a.run(OFFICE, debit(hold, &[(BUS, 100)])), "paid");
    assert_eq!(a.funds(), (OPENING - 100, OPENING - 410));
    assert_eq!(a.run(OFFICE, debit(hold, &[(BUS, 301)])), "over-limit");
    assert_eq!(a.run(OFFICE, Debit { close: true, ..debit(hold, &[(BUS, 50)]) }), "paid");
    assert_eq!((a.funds(), a.holds(BUS)), ((OPENING - 150, OPENING - 155), OPENING + 150));
    assert_eq!(a.run(CARD, debit(card, &[(BUS, 351)])), "over-limit", "what the hold paid counts");
    assert_eq!(a.run(CARD, debit(card, &[(BUS, 350)])), "paid");
    assert_eq!(a.rider().records.own[0].total, Amount(350));
}

#[test]
fn a_fare_and_a_close_in_one_block_go_by_their_order() {
    let mut a = open(A);
    let card = a.authorize(RIDER, card(500));
    let (fare, close) = (by(CARD, debit(card, &[(BUS, 10)])), by(RIDER, Close(card)));
    let mut other = a.clone();
    assert_eq!((together(&mut a, [&fare, &close]), a.funds()), (vec!["paid", "done"], (990, 990)));
    assert_eq!((together(&mut other, [&close, &fare]), other.funds()), (vec!["done", "not-authorized"], (1000, 1000)));
    assert_eq!(other.ledger().unwrap().seal(), open(A).ledger().unwrap().seal(), "the page is as in format 4 again");
}

#[test]
fn what_a_closed_card_signed_stays_void_when_its_key_is_authorized_again() {
    let mut a = open(A);
    let lost = a.authorize(RIDER, card(500));
    let (fare, tap_in) = (by(CARD, debit(lost, &[(BUS, 10)])), by(CARD, hold(Some(lost), 10)));
    assert_eq!(a.run(RIDER, Close(lost)), "done");
    a.authorize(RIDER, card(500));
    assert_eq!(together(&mut a, [&fare, &tap_in]), ["not-authorized"; 2]);
}

#[test]
fn a_card_makes_only_short_holds_and_no_other_record_makes_any() {
    let mut a = open(A);
    let id = Some(a.authorize(RIDER, card(500)));
    let soon = |terms| Authorize { card: id, until: seconds(60), ..terms };
    assert_eq!(a.run(CARD, soon(mandate(10, &[BUS]))), "not-permitted");
    assert_eq!(a.run(CARD, soon(card(10))), "not-permitted");
    assert_eq!(a.run(CARD, Authorize { until: START + MAX_CARD_HOLD + TICK, ..hold(id, 10) }), "not-permitted");
    assert_eq!(a.run(CARD, Authorize { until: START - TICK, ..hold(id, 10) }), "lapsed");
    assert_eq!(a.run(CARD, hold(id, 501)), "over-limit");
    let longest = a.authorize(CARD, Authorize { until: START + MAX_CARD_HOLD, ..hold(id, 10) });
    for parent in [longest, a.authorize(RIDER, mandate(100, &[BUS]))] {
        assert_eq!(a.run(OFFICE, hold(Some(parent), 1)), "not-permitted");
    }
}

#[test]
fn a_stranger_changes_nothing_and_learns_nothing() {
    let mut a = open(A);
    let ids = [a.authorize(RIDER, card(500)), a.authorize(RIDER, hold(None, 10)), TransferId([7; 32])];
    let mut actions: Vec<AccountAction> = vec![card(1).into(), debit(None, &[(BUS, OPENING + 1)]).into()];
    actions.extend(ids.iter().flat_map(|&id| [hold(Some(id), 1).into(), debit(id, &[(BUS, 1)]).into(), Close(id)]));
    for action in actions {
        assert_eq!(a.run(STRANGER, action.clone()), "not-authorized");
        let late = by_at(START - DEFAULT_LIFETIME - TICK, STRANGER, action.clone());
        let both = a.commit([entry_of(&by(STRANGER, action)), entry_of(&late)]);
        assert_eq!(both[1].outcome, Outcome::Expired);
        assert!(both.iter().all(|it| it.balance == PayerBalance::Withheld));
    }
}

#[test]
fn the_owner_and_a_card_see_the_balance_and_a_back_office_does_not() {
    let mut a = open(A);
    let (card, mandate) = (a.authorize(RIDER, card(5000)), a.authorize(RIDER, mandate(5000, &[BUS])));
    let mut shown = |signed: SignedOperation| {
        let balance = a.commit([entry_of(&signed)])[0].balance;
        assert_eq!(balance.plain(), None);
        balance.open(&signed.signature).map(|it| it.0)
    };
    assert_eq!(shown(by(RIDER, debit(None, &[(BUS, 1), (TRAM, 2)]))), Some(997));
    assert_eq!([7, 2000].map(|it| shown(by(CARD, debit(card, &[(BUS, it)])))), [Some(990); 2]);
    assert_eq!([7, 2000].map(|it| shown(by(OFFICE, debit(mandate, &[(BUS, it)])))), [None; 2]);
    assert_eq!(shown(by(RIDER, Close(card))), None);
}

#[test]
fn there_is_no_17th_record_and_a_stolen_cards_holds_leave_room_for_the_next_card() {
    let mut a = open(A);
    let stolen = a.authorize(RIDER, card(500));
    (0..MAX_HOLDS_OF_A_CARD).for_each(|_| assert_eq!(a.run(CARD, hold(Some(stolen), 1)), "done"));
    assert_eq!(a.run(CARD, hold(Some(stolen), 1)), "too-many");
    assert_eq!(a.run(RIDER, Close(stolen)), "done");
    let next = a.authorize(RIDER, card(500));
    (0..7).for_each(|_| assert_eq!(a.run(CARD, hold(Some(next), 1)), "done"));
    assert_eq!([a.run(CARD, hold(Some(next), 1)), a.run(RIDER, card(1))], ["too-many"; 2]);
    assert_eq!((a.rider().records.own.len(), a.funds().1), (16, OPENING - 16 * 5 - 15));
}

#[test]
fn the_owner_cannot_get_at_held_money_or_deposits() {
    let mut a = open(A);
    assert_eq!(a.run(RIDER, hold(None, OPENING - 4)), "declined");
    let held = a.authorize(RIDER, hold(None, 900));
    assert_eq!(a.run(RIDER, debit(None, &[(BUS, 90), (TRAM, 6)])), "declined");
    assert_eq!(a.run(RIDER, debit(None, &[(RIDER, 90), (RIDER, 6)])), "declined");
    assert_eq!(a.run(RIDER, Debit { close: true, ..debit(held, &[(BUS, 1)]) }), "not-authorized");
    assert_eq!(a.run(RIDER, Close(held)), "not-overdue");
    let fares = a.commit([pay(RIDER, TRAM, 96, 0), pay(RIDER, TRAM, 95, 1)]);
    assert_eq!((word(fares[0].outcome), word(fares[1].outcome), a.funds()), ("declined", "paid", (905, 0)));
    assert_eq!(a.run(RIDER, card(1)), "declined");
    assert_eq!(a.run(OFFICE, debit(held, &[(BUS, 900)])), "paid");

    let same_block = open(A).commit([entry_of(&by(RIDER, hold(None, 900))), pay(RIDER, TRAM, 96, 0)]);
    assert_eq!(same_block[1].outcome, Outcome::Declined);
}

#[test]
fn only_the_owner_closes_a_card_or_a_mandate_and_anyone_an_overdue_hold() {
    let mut a = open(A);
    let (card, mandate) = (a.authorize(RIDER, card(500)), a.authorize(RIDER, mandate(500, &[BUS])));
    for (signer, id) in [(CARD, card), (OFFICE, mandate)] {
        let closing = Debit { close: true, ..debit(id, &[(BUS, 1)]) };
        assert_eq!([a.run(signer, Close(id)), a.run(signer, closing)], ["not-permitted"; 2]);
    }
    let [voided, forgotten] = [(); 2].map(|()| a.authorize(CARD, hold(Some(card), 10)));
    assert_eq!(a.run(CARD, Close(voided)), "not-authorized");
    assert_eq!([a.run(RIDER, Close(card)), a.run(RIDER, Close(mandate)), a.run(OFFICE, Close(voided))], ["done"; 3]);
    a.run_until(seconds(60));
    assert_eq!(a.run(STRANGER, Close(forgotten)), "not-authorized");
    a.run_until(seconds(60) + TICK);
    assert_eq!(a.run(OFFICE, debit(forgotten, &[(BUS, 1)])), "paid", "it outlives its card, and its time");
    assert_eq!((a.run(STRANGER, Close(forgotten)), a.funds()), ("done", (999, 999)));
}

#[test]
fn of_two_captures_at_once_one_is_paid() {
    let mut a = open(A);
    let held = a.authorize(RIDER, hold(None, 400));
    let capture = debit(held, &[(BUS, 100)]);
    for (capture, second) in [
        (Debit { expected: Some(Amount::ZERO), ..capture.clone() }, "unexpected-total"),
        (Debit { close: true, ..capture }, "not-authorized"),
    ] {
        assert_eq!(together(&mut a, [&by(OFFICE, capture.clone()), &by(OFFICE, capture)]), ["paid", second]);
    }
    assert_eq!(a.funds(), (800, 800));
}

#[test]
fn a_split_pays_exactly_the_bound_payees_and_each_leg_has_its_route_and_its_effect() {
    let (mut a, mut b) = (open(A), open(B));
    let id = a.authorize(RIDER, mandate(2000, &[(B, 2), TRAM, RIDER, BUS]));
    assert_eq!(a.run(OFFICE, debit(id, &[(TRAM, 1), ((B, 2), 1), (RIDER, 1), (BUS, 1)])), "wrong-payees");
    assert_eq!(a.run(OFFICE, debit(id, &[((B, 2), 1), (TRAM, 1), (RIDER, 1)])), "wrong-payees");
    assert_eq!(a.run(OFFICE, debit(id, &[((B, 2), 1), (TRAM, 1), (RIDER, 0), (BUS, 994)])), "declined");

    let split = by(OFFICE, debit(id, &[((B, 2), 0), (TRAM, 30), (RIDER, 5), (BUS, 20)]));
    let child = a.child(a.tip(), START, [entry_of(&split)]);
    let (_, effects) = a.execute_with_effects(a.tip(), block(&child), &Zip215).unwrap();
    assert_eq!(a.skim(a.tip(), block(&child)).unwrap().id(), child.id());
    let legs = a.adopt(child);
    let moved = Vec::from_iter(entry_of(&split).movements(legs[0].outcome).map(|it| (it.payee, it.amount.0)));
    assert_eq!(moved, [(address(TRAM), 30), (address(RIDER), 5), (address(BUS), 20)]);
    let record = a.rider().records.own[0];
    let operated = |leg: u8, payer, payee: Option<u64>| {
        let (settlement, payer_balance) = (legs[usize::from(leg)], Amount(payer));
        Effect::Operated { settlement, leg, payer_balance, payee_balance: payee.map(Amount) }
    };
    let changed = Effect::Authorization { entry: 0, account: address(RIDER), record, is_open: true };
    assert_eq!(effects, [changed, operated(0, 970, None), operated(1, 970, Some(970)), operated(2, 950, Some(1020))]);
    let route = |shard, position| Outcome::Paid(CreditRoute { shard, position, generation: Generation(1) });
    let routes = Vec::from_iter(a.proven(&split).settlements.iter().map(|it| it.0.outcome));
    assert_eq!(routes, [route(B, Some(0)), route(A, None), route(A, None)]);
    deliver(&a, &mut b, START);
    assert_eq!((b.holds(TRAM), b.holds((B, 2)), record.total), (OPENING + 30, OPENING, Amount(55)));
    assert_eq!(a.rejection(entry_of(&split)), Rejected::Duplicate);
}

#[test]
fn sums_that_overflow_move_no_money() {
    let mut a = open(A);
    let wrapping = by(RIDER, debit(None, &[(BUS, u64::MAX), (TRAM, 2)]));
    assert_eq!(a.rejection(entry_of(&wrapping)), Rejected::Invalid(Invalid::Overflow));
    assert_eq!(a.run(RIDER, hold(None, u64::MAX)), "declined");
    let id = a.authorize(RIDER, card(u64::MAX));
    assert_eq!(a.run(CARD, hold(Some(id), u64::MAX - 9)), "declined");
    assert_eq!(
        [u64::MAX, 1, u64::MAX].map(|it| a.run(CARD, debit(id, &[(BUS, it)]))),
        ["declined", "paid", "over-limit"]
    );

    let worn = Authorization { total: Amount(u64::MAX), period_s: 1, ..a.rider().records.own[0] };
    let (one_more, clocks) =
        (by(CARD, debit(id, &[(BUS, 1)])).operation, ledger::Clocks { block: START, elapsed: START });
    let verdict = ledger::judge((one_more.id(), &one_more), Amount(OPENING), vec![worn], clocks, Rules::NEWEST);
    assert!(matches!(verdict, Err(ledger::NotAllowed::Denied(Denial::OverLimit))));
}

#[test]
fn a_forged_operation_enters_no_block() {
    let mut theft = by(STRANGER, debit(None, &[(STRANGER, 1)]));
    theft.operation.signer = key(RIDER).public();
    let theft = theft.operation.sign(key(STRANGER));
    assert_eq!(open(A).rejection(entry_of(&theft)), Rejected::Invalid(Invalid::BadSignature));
}

#[test]
fn a_limit_starts_again_with_each_period() {
    let mut a = open(A);
    let id = a.authorize(RIDER, Authorize { period_s: 60, ..card(100) });
    for (time, outcome) in [(START, "paid"), (seconds(60) - TICK, "over-limit"), (seconds(60), "paid")] {
        a.run_until(time);
        assert_eq!(a.run(CARD, debit(id, &[(BUS, 60)])), outcome);
    }
    let record = a.rider().records.own[0];
    assert_eq!((record.total.0, record.remaining(seconds(61)).0, record.remaining(seconds(120)).0), (120, 40, 100));
}

#[test]
fn clocks_that_jump_ahead_and_back_free_no_further_limit() {
    let mut a = open(A);
    let id = a.authorize(RIDER, Authorize { period_s: DAY as u32, until: Time::NEVER, ..card(100) });
    for time in [START, seconds(2 * DAY), seconds(1)] {
        a.commit_at(time, []);
        a.run(CARD, debit(id, &[(BUS, 100)]));
    }
    let spent = a.rider().records.own[0].total.0;
    assert!((100..=300).contains(&spent));
    fixtures::expected_failure("K30", "in one day", || assert!(spent == 100, "it has spent {spent} in one day"));
}

#[test]
fn a_hold_gives_nothing_back_to_a_count_that_started_again_in_its_own_period() {
    let mut a = open(A);
    let id = a.authorize(RIDER, Authorize { period_s: DAY as u32, until: Time::NEVER, ..card(100) });
    let left = |a: &Chain| a.rider().records.own[0].remaining(a.tip().time()).0;
    let [released, captured] = [50, 20].map(|limit| a.authorize(CARD, hold(Some(id), limit)));
    for time in [seconds(2 * DAY), seconds(1)] {
        a.commit_at(time, []);
        assert_eq!(a.run(CARD, debit(id, &[(BUS, 30)])), "paid");
    }
    let counted = a.authorize(CARD, hold(Some(id), 10));
    assert_eq!(a.run(OFFICE, Debit { close: true, ..debit(captured, &[(BUS, 1)]) }), "paid");
    assert_eq!((a.run(OFFICE, Close(released)), left(&a)), ("done", 60));
    assert_eq!((a.run(OFFICE, Close(counted)), left(&a)), ("done", 70));
}

#[test]
fn clocks_that_are_ten_years_ahead_for_an_hour_delete_nothing() {
    let (mut a, ahead) = (open(A), seconds(3650 * DAY));
    let daily = |until| Authorize { period_s: DAY as u32, until, ..card(100) };
    let [yearly, lasting] = [seconds(365 * DAY), Time::NEVER].map(|until| a.authorize(RIDER, daily(until)));
    let held = a.authorize(RIDER, Authorize { until: seconds(DAY), ..hold(None, 50) });
    let spend_the_limit = |a: &mut Chain| {
        assert_eq!([100, 1].map(|it| a.run(CARD, debit(lasting, &[(BUS, it)]))), ["paid", "over-limit"]);
    };
    spend_the_limit(&mut a);

    a.commit_at(ahead, []);
    assert_eq!(a.run(CARD, debit(yearly, &[(BUS, 1)])), "lapsed");
    spend_the_limit(&mut a);
    a.run_until(ahead + PROBATION / 2);
    assert_eq!(a.run(RIDER, Close(held)), "not-overdue");
    a.run_until(ahead + Duration::from_secs(3600));
    assert_eq!(a.run(OFFICE, debit(held, &[(BUS, 10)])), "paid");

    a.commit_at(seconds(3600), []);
    assert_eq!((a.tip().time(), a.rider().records.own.len()), (seconds(3600), 3));
    assert_eq!(a.run(RIDER, Close(held)), "not-overdue");
    assert_eq!([a.run(CARD, debit(yearly, &[(BUS, 1)])), a.run(OFFICE, debit(held, &[(BUS, 40)]))], ["paid"; 2]);
    spend_the_limit(&mut a);
}

#[test]
fn an_operation_or_a_long_reference_needs_a_parent_that_has_switched() {
    let mut all = crate::upgrades::ordered();
    let noted =
        |bytes| signed(&Transfer { reference: "x".repeat(bytes).parse().unwrap(), ..transfer(RIDER, BUS, 1, 0) });
    let (new, order) = ([entry_of(&by(RIDER, card(1))), noted(33)], entry(&all.governance.slice_for(&all.a)));
    all.a.commit([noted(32)]);
    for early in &new {
        assert_eq!(all.a.rejection(early.clone()), Rejected::Refused(Refusal::NeedsUpgrade));
        let mut switching = all.a.draft(all.a.tip(), START, Seat::new(0));
        switching.add(order.clone(), &Zip215).unwrap();
        assert_eq!(switching.add(early.clone(), &Zip215), Err(Rejected::Refused(Refusal::NeedsUpgrade)));
    }
    all.a.commit([order]);
    assert!(all.a.commit(new).iter().map(|it| word(it.outcome)).eq(["done", "paid"]));
}

#[test]
fn each_leg_counts_towards_a_blocks_entries() {
    let (a, split) = (open(A), by(RIDER, debit(None, &[(RIDER, 1); MAX_LEGS])));
    let numbered = |number: usize| {
        let operation = AccountOperation { nonce: (number as u128).to_be_bytes(), ..split.operation.clone() };
        entry_of(&SignedOperation { operation, ..split })
    };
    let (mut draft, most) = (a.draft(a.tip(), START, Seat::new(0)), MAX_BLOCK_ENTRIES / MAX_LEGS);
    (0..most).for_each(|number| draft.add(numbered(number), &AlreadyChecked).unwrap());
    assert_eq!(draft.add(numbered(most), &AlreadyChecked), Err(Rejected::Full));
    let overfull = stuffed(&draft.finish(), [numbered(most)]);
    assert_eq!(a.execute(a.tip(), overfull, &AlreadyChecked).unwrap_err(), ridgeline_chain::BadBlock::TooLarge);
}

#[test]
fn only_an_operation_that_would_succeed_gets_a_turn_of_its_own() {
    let mut a = open(A);
    let id = a.authorize(RIDER, card(500));
    let fare = |signer, amount| Transaction::Operation(Arc::new(by(signer, debit(id, &[(BUS, amount)]))));
    let plain = |amount| pay(RIDER, BUS, amount, 0).transaction().unwrap();
    let all = [fare(CARD, 500), plain(995), fare(CARD, 501), fare(STRANGER, 1), plain(996)];
    let (_, candidates) = a.admission(all.iter());
    assert!(candidates.iter().map(|it| it.is_funded).eq([true, true, false, false, false]));
    assert!(candidates.iter().map(|it| it.id).eq(all.iter().map(Transaction::id)));
}
