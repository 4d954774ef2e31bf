//! I2, I8: rows go with their bucket through moves, snapshots, replays and recoveries.

use crate::authorizations::*;
use crate::authorized_moves::move_rider;
use crate::fingerprints::{order, order_with};
use crate::handovers::{Parties, RIDER, deliver};
use crate::keys::*;
use crate::network::*;
use crate::refunds::{exceeds, fare, refund};
use crate::upgrades::restored;
use ledger::opening::{self, Carried};
use protocol::fixtures::{self, START};
use protocol::*;
use ridgeline_chain::{BadBlock, BadSnapshot, Chain, Rejected};
use std::sync::Arc;

/// The rider has enough for the deposits of thousands of rows.
pub fn rich() -> Parties {
    opened_with(&[(address(RIDER), Amount(1_000_000))], &Vec::new(), &Carried::default()).0
}

/// With the first shard's file.
pub fn opened_with(
    balances: &[(Address, Amount)],
    records: &ledger::Authorized,
    carried: &Carried,
) -> (Parties, Vec<u8>) {
    let (file, summary) = opening::write_carrying(&Placement::even(2), A, balances, records, carried).unwrap();
    let genesis = Arc::new(fixtures::genesis(vec![summary, genesis().openings[1].clone()]));
    let open = |shard, file: &[u8]| Chain::from_genesis(genesis.clone(), shard, file).unwrap();
    (Parties { governance: open(ShardId::GOVERNANCE, &[]), a: open(A, &file), b: open(B, opening_file(B)) }, file)
}

fn rows(chain: &Chain) -> Vec<Row> {
    chain.rows().copied().collect()
}

fn again(chain: &mut Chain, number: u32) -> Option<TransferId> {
    let signed = by(RIDER, keyed(&number.to_string(), debit(None, &[(RIDER, 1)])));
    chain.commit([entry_of(&signed)])[0].first()
}

#[test]
fn rows_and_their_deposits_move_in_bounded_batches_through_snapshots_of_both_shards() {
    let mut all = rich();
    let paid = fill(&mut all.a, address(RIDER), 1, 0..12_000);
    let (before, available) = (rows(&all.a), all.a.funds().1);
    assert!(move_rider(&mut all, 4) > 5);
    assert_eq!((rows(&all.a), rows(&all.b), all.b.funds().1), (Vec::new(), before, available));
    for number in [0, 5_000, 11_999] {
        assert_eq!(again(&mut all.b, number), Some(paid[number as usize].operation.id()));
    }
    all.b.live_until(seconds(2 * DAY));
    (0..12).for_each(|_| drop(all.b.commit([])));
    assert_eq!((all.b.kept(), all.b.funds().1), (0, 1_000_000));
}

#[test]
fn a_bucket_is_served_while_its_rows_go_and_those_that_are_written_meanwhile_follow() {
    let mut all = rich();
    fill(&mut all.a, address(RIDER), 400, 0..20_000);
    all.order(B, START);
    deliver(&all.governance, &mut all.a, START);
    let mut late = Vec::new();
    while all.b.balance(&address(RIDER)).is_none() {
        let (number, first) =
            (50_000 + late.len() as u32, fixtures::operation(address(RIDER), key(RIDER).public(), invoice("", 1), 0));
        let admits =
            |it: &Chain| it.draft(it.tip(), START, Seat::new(0)).add(entry_of(&first.sign(key(RIDER))), &Zip215);
        match admits(&all.a) {
            Ok(()) => late.extend(fill(&mut all.a, address(RIDER), 400, number..number + 40)),
            Err(why) => assert!(matches!(
                why,
                Rejected::Refused(wire::Refusal::Limited(wire::Limit::Moving) | wire::Refusal::Moved(B))
            )),
        }
        all.acknowledge_batches();
        deliver(&all.a, &mut all.b, START);
    }
    assert!(late.len() >= 200, "{}", late.len());
    assert_eq!((all.a.rows().count(), all.b.kept()), (0, 20_000 + late.len()));
    for (number, signed) in (50_000..).zip(&late).step_by(13) {
        assert_eq!(again(&mut all.b, number), Some(signed.operation.id()));
    }
}

#[test]
fn a_bucket_that_comes_back_has_each_row_once() {
    let mut all = Parties::new();
    fill(&mut all.a, address(RIDER), 400, 0..1_100);
    move_rider(&mut all, 1);
    fill(&mut all.b, address(RIDER), 400, 2_000..2_010);
    deliver(&all.b, &mut all.governance, START);
    all.order(A, seconds(1));
    deliver(&all.governance, &mut all.a, START);
    deliver(&all.governance, &mut all.b, START);
    while all.a.balance(&address(RIDER)).is_none() {
        deliver(&all.b, &mut all.a, START);
        deliver(&all.a, &mut all.b, START);
    }
    fill(&mut all.a, address(RIDER), 400, 3_000..3_001);
    assert_eq!((all.b.kept(), all.a.kept(), all.a.funds()), (0, 1_111, (OPENING, OPENING - 87)));
}

#[test]
fn a_snapshot_with_a_row_changed_or_left_out_is_refused() {
    let mut a = rich().a;
    let paid = fill(&mut a, address(RIDER), 400, 0..5_000);
    let whole = parts(&a);
    assert_eq!(rows(&restored(&a, &whole).unwrap()), rows(&a));
    let row = codec::encode(a.rows().find(|it| it.first == paid[77].operation.id()).unwrap());
    let find = |part: &Vec<u8>| part.windows(row.len()).position(|it| it == row);
    let (index, at) = whole.iter().enumerate().find_map(|(index, part)| Some((index, find(part)?))).unwrap();
    for offset in 0..=row.len() {
        let mut parts = whole.clone();
        parts[index][at + offset] ^= 1;
        assert!(restored(&a, &parts[..=index]).is_err_and(|why| !matches!(why, BadSnapshot::Incomplete)), "{offset}");
    }

    let mut without = rich().a;
    fill(&mut without, address(RIDER), 400, 0..4_999);
    let mixed = [&whole[..1], &parts(&without)[1..]].concat();
    assert!(restored(&a, &mixed).is_err());
}

#[test]
fn a_leader_cannot_pay_a_key_twice_or_leave_its_row_out() {
    let (mut a, mut forgetful) = (open(A), open(A));
    a.send(RIDER, invoice("17", 120));
    forgetful.send(RIDER, debit(None, &[(BUS, 120)]));
    let second = entry_of(&by(RIDER, invoice("17", 120)));
    let (honest, lie) = (a.child(a.tip(), START, [second.clone()]), forgetful.child(forgetful.tip(), START, [second]));
    let claiming = |change: &dyn Fn(&mut Header)| {
        let mut block = Block::clone(&block(&honest));
        change(&mut block.header);
        a.execute(a.tip(), Arc::new(block), &Zip215).unwrap_err()
    };
    assert_eq!(claiming(&|it| it.records = block(&lie).header.records), BadBlock::Header("records"));
    let no_row = forgetful.child(forgetful.tip(), START, []);
    assert_eq!(claiming(&|it| it.state = block(&no_row).header.state), BadBlock::Header("state"));
}

#[test]
fn a_replay_that_skims_comes_to_the_same_rows() {
    let (mut a, mut replayed) = (open(A), open(A));
    for number in 0..40 {
        a.send(RIDER, invoice(&(number % 30).to_string(), 1));
        let skimmed = replayed.skim(replayed.tip(), block(a.tip())).unwrap();
        replayed.adopt(skimmed);
    }
    assert_eq!((parts(&replayed), replayed.kept()), (parts(&a), 30));
}

fn recovered(old: &Chain, gaps: &[Bucket]) -> (Parties, Vec<u8>) {
    let fingerprints = old.fingerprints().map(|(bucket, it)| (bucket, it.clone())).collect();
    let (rows, gaps) = ([rows(old), rows(old)].concat(), gaps.to_vec());
    let carried = Carried { rows, gaps, opened: START, swept: old.swept(), fingerprints, fingerprints_since: None };
    opened_with(&[(address(RIDER), Amount(300))], &Vec::new(), &carried)
}

#[test]
fn a_recovered_network_opens_with_rows_that_lock_nothing_and_that_its_genesis_vouches_for() {
    let mut old = rich().a;
    let paid = fill(&mut old, address(RIDER), 400, 0..3_000);
    old.send(RIDER, refund(&fare(0), 200, "1", None));
    let (mut new, _) = recovered(&old, &[]);
    assert_eq!(new.a.kept(), 3_001);

    // G5: a rescue may start from the snapshot of height 0.
    new.a = restored(&new.a, &parts(&new.a)).unwrap();
    assert_eq!((again(&mut new.a, 2_999), new.a.funds().1), (Some(paid[2_999].operation.id()), 300));
    assert_eq!(new.a.send(RIDER, refund(&fare(0), 51, "2", None)).outcome, exceeds(200));
    assert_eq!(new.a.says(RIDER, invoice("new", 300)), "paid");

    let (bare, bare_file) = recovered(&open(A), &[]);
    assert!(Chain::from_genesis(new.a.genesis().clone(), A, &bare_file).is_err());
    assert!(restored(&new.a, &parts(&bare.a)).is_err());
}

#[test]
fn an_account_that_may_have_lost_a_debit_pays_nothing_under_a_key_until_its_owner_has_reconciled() {
    let mut old = open(A);
    let kept = old.send(RIDER, invoice("kept", 1));
    let lost = Transaction::from(by(RIDER, invoice("lost", 2)));
    let (mut new, _) = recovered(&old, &[address(RIDER).bucket()]);
    move_rider(&mut new, 1);
    let b = &mut new.b;
    let of_old_network = Fare::Transfer(Transfer { network: NetworkId([1; 16]), ..transfer(TRAM, RIDER, 250, 0) });
    assert_eq!(b.send(RIDER, invoice("kept", 1)).first(), Some(kept.id));
    assert_eq!([b.says(RIDER, invoice("lost", 2)), b.says(RIDER, refund(&of_old_network, 1, "1", None))], ["gap"; 2]);
    assert_eq!([order(b, 1, 0), order_with(b, 1, once_only([0; 16]))], ["refused", "declined"]);
    assert_eq!(b.says(STRANGER, invoice("lost", 2)), "not-authorized");
    assert_eq!([b.says(RIDER, debit(None, &[(BUS, 1)])), b.says(RIDER, refund(&fare(0), 1, "1", None))], ["paid"; 2]);

    let import = |is_complete| Import { entries: vec![Imported::of(&lost).unwrap(); 2], is_complete };
    assert_eq!([b.says(RIDER, import(false)), b.says(RIDER, invoice("new", 1))], ["done", "gap"]);
    assert_eq!([b.says(RIDER, import(true)), b.says(RIDER, invoice("new", 1))], ["done", "paid"]);
    assert_eq!((b.send(RIDER, invoice("lost", 2)).first(), b.holds(RIDER)), (Some(lost.id()), 297));

    assert_eq!(recovered(b, &[]).0.a.says(RIDER, invoice("newer", 1)), "paid");
    let mut third = recovered(b, &[address(RIDER).bucket()]).0.a;
    assert_eq!(third.says(RIDER, invoice("newer", 1)), "gap");
    third.live_until(seconds(401 * DAY));
    assert_eq!(third.says(RIDER, invoice("newer", 1)), "paid");
}

#[test]
fn a_back_office_captures_and_collects_in_a_gap_without_its_riders() {
    let mut a = recovered(&open(A), &[address(RIDER).bucket()]).0.a;
    let [card, mandate, hold] = [card(50), mandate(50, &[BUS]), hold(None, 50)].map(|it| a.authorize(RIDER, it));
    let part = |under| debit(under, &[(BUS, 1)]);
    let derived = |key, debit| {
        let pay = keyed(key, debit);
        Pay { idempotency: Idempotency { past: Past::Checked, ..pay.idempotency }, ..pay }
    };
    let expecting = |under| Debit { expected: Some(Amount::ZERO), ..part(under) };
    for (signer, debit) in [(CARD, expecting(card)), (OFFICE, part(mandate)), (OFFICE, part(hold))] {
        assert_eq!(a.says(signer, derived("any", debit)), "gap");
    }
    for (key, debit) in [("1", expecting(mandate)), ("2", expecting(hold)), ("3", Debit { close: true, ..part(hold) })]
    {
        assert_eq!([0, 1].map(|_| a.says(OFFICE, derived(key, debit.clone()))), ["paid", "repeated"]);
    }
}

#[test]
fn a_capture_in_a_gap_does_not_pay_the_key_of_a_lost_payment() {
    let mut a = recovered(&open(A), &[address(RIDER).bucket()]).0.a;
    let hold = a.authorize(RIDER, hold(None, 50));
    assert_eq!(a.says(RIDER, invoice("lost", 2)), "gap");
    let capture = Debit { close: true, ..debit(hold, &[(BUS, 2)]) };
    let collecting =
        Debit { expected: Some(Amount::ZERO), ..debit(a.authorize(RIDER, mandate(50, &[BUS])), &[(BUS, 2)]) };
    assert_eq!([capture.clone(), collecting].map(|it| a.says(OFFICE, keyed("lost", it))), ["gap"; 2]);
    assert_eq!(a.says(OFFICE, capture), "paid", "with no key, only its hold guards it");
}

#[test]
fn whoever_repays_a_lien_writes_no_row() {
    let lien = Authorization::lien(TransferId([9; 32]), address(BUS), Amount(50));
    let records = vec![(address(RIDER), vec![lien])];
    let mut a = opened_with(&[(address(RIDER), Amount(300))], &records, &Carried::default()).0.a;
    assert_eq!(a.says(RIDER, invoice("own", 1)), "paid");
    assert_eq!(
        ["own", "new"].map(|key| a.says(STRANGER, keyed(key, debit(lien.id, &[(BUS, 1)])))),
        ["not-permitted"; 2]
    );
    assert_eq!((a.says(STRANGER, debit(lien.id, &[(BUS, 50)])), a.kept()), ("paid", 1));
}
