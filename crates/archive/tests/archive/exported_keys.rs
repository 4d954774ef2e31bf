//! I8: an export has the rows of exactly the payments that it counts, and doubts every account that paid in lost blocks.

use crate::exports::{BEARER, Site, Twins};
use crate::operations::{OFFICE, operate};
use crate::world::*;
use export::States;
use fastrand::Rng;
use fleet::DebtKind::{BlocksLost, CreditWithoutDebit};
use fleet::Export;
use protocol::fixtures::{self, address};
use protocol::*;
use rayon::prelude::*;
use std::collections::BTreeMap;

/// What a row decides, whoever paid for its room.
type Verdicts = BTreeMap<RowId, (RowSubject, TransferId, Day)>;

fn verdicts<'a>(rows: impl IntoIterator<Item = &'a Row>) -> Verdicts {
    rows.into_iter().map(|it| (it.identity(), (it.subject, it.first, it.last_day))).collect()
}

fn in_ledger(world: &World) -> Verdicts {
    verdicts(SHARDS.into_iter().flat_map(|it| world.chain(it).rows()))
}

fn of_states(world: &World) -> Export {
    let states = States::default();
    SHARDS.into_iter().for_each(|it| states.add(world.chain(it)));
    states.export(&world.genesis).unwrap()
}

fn keyed(key: u64, days: u16) -> Idempotency {
    Idempotency { days, ..Idempotency::new(IdempotencyKey::of_text(&key.to_string())) }
}

fn pay(key: u64, days: u16, payee: u64) -> AccountAction {
    Pay { idempotency: keyed(key, days), all: false, debit: fixtures::debit(None, &[(address(payee), 1)]) }.into()
}

fn refund(fare: &Transfer, key: u64, amount: u64) -> AccountAction {
    Refund::new(Fare::Transfer(fare.clone()), Amount(amount), keyed(key, 1).key, None).into()
}

/// Keys are few, so many of these are repeats, and many imports find a row.
fn any_action(world: &mut World, rng: &mut Rng, account: u64) -> AccountAction {
    let (key, other) = (rng.u64(..6), rng.u64(..BEARER));
    match rng.u8(..6) {
        0 => refund(&world.pay(other, account, 3, "").transfer, key, 2),
        1 => {
            let terms = Authorize { reserve: true, until: world.time + DAY, ..fixtures::card(address(OFFICE).0, 1) };
            AuthorizeOnce { idempotency: keyed(key, 400), terms }.into()
        }
        2 => {
            let subject = RowSubject::payment(keyed(key, 1).key, Terms([9; 16]));
            Import {
                entries: vec![Imported { subject, first: TransferId([9; 32]), days: 400 }],
                is_complete: rng.bool(),
            }
            .into()
        }
        _ => pay(key, rng.u16(1..400), other),
    }
}

#[test]
fn an_export_has_the_rows_of_what_it_counts_and_doubts_each_payer_of_the_rest() {
    let lost = (0..16).into_par_iter().map(|seed| {
        let (mut rng, mut world) = (Rng::with_seed(seed), World::new());
        let (site, mut twins, mut whole) = (Site::of(&world), Twins::of(&world), Books::new(&world));
        let (mut written, mut bases, last_base) = (Vec::new(), Vec::new(), rng.usize(..40));
        for step in 0..80 {
            let (shard, account) = (SHARDS[rng.usize(..3)], rng.u64(..BEARER));
            match rng.u8(..20) {
                0..12 => {
                    let action = any_action(&mut world, &mut rng, account);
                    let (before, holder) = (in_ledger(&world), world.holder(account).unwrap());
                    operate(&mut world, account, account, action);
                    let at = (holder, world.chain(holder).tip().id().height);
                    written
                        .extend(in_ledger(&world).into_keys().filter(|it| !before.contains_key(it)).map(|it| (at, it)));
                }
                12 => world.deliver(),
                13..17 => twins.catch_up(&world, &[shard]),
                17 if step > 30 => twins.skip(&world, shard),
                18 if world.holder(account) != Some(shard) => world.move_to(account, shard),
                _ => twins.file(&mut world),
            }
            if step <= last_base && step % 10 == 9 {
                whole.catch_up(&world, SHARDS);
                bases.push(site.base(bases.last().map(AsRef::as_ref), &[&whole]));
            }
        }
        world.deliver();
        let (all, mut lost) = (in_ledger(&world), 0);
        whole.catch_up(&world, SHARDS);
        twins.file(&mut world);
        assert_eq!(verdicts(&of_states(&world).keys.rows), all, "seed {seed}");
        for from in [None, bases.last().map(AsRef::as_ref)] {
            assert_eq!(verdicts(&site.last(from, &[&whole]).keys.rows), all, "seed {seed}");
            for export in [&twins.plain, &twins.filed].map(|it| site.last(from, &[it])) {
                let (rows, in_doubt) = (verdicts(&export.keys.rows), export.buckets_in_doubt());
                for &((shard, height), id) in &written {
                    if export.cut.history_with(shard, height).is_some() {
                        assert_eq!(rows.get(&id), all.get(&id), "seed {seed}");
                    } else {
                        assert!(in_doubt.contains(&id.bucket()), "seed {seed}");
                        // An import that the ledger skipped may be counted in its place.
                        assert!(
                            rows.get(&id)
                                .is_none_or(|it| it.1 == TransferId([9; 32]) || it.0 == RowSubject::Reconciled)
                        );
                        lost += 1;
                    }
                }
                assert!(rows.keys().all(|it| all.contains_key(it)), "seed {seed}");
            }
        }
        lost
    });
    assert!(lost.sum::<usize>() > 100, "the gaps must hide some payments");
}

#[test]
fn states_from_any_moment_of_a_move_give_every_row_and_no_deposit() {
    let mut world = World::new();
    let (payer, count) = (world.wallet_in(SHARDS[0]), u64::from(Row::FREE_OF_ACCOUNT) + 20);
    for key in 0..count {
        operate(&mut world, payer, payer, pay(key, 400, payer));
    }
    let all = in_ledger(&world);
    assert_eq!(all.len() as u64, count);
    world.deliver();
    assert!(world.order_move(payer, SHARDS[1]));
    let mut moments_without_an_owner = 0;
    for (from, to) in (0..4).flat_map(|from| (0..4).map(move |to| (from, to))).cycle().take(16 * 12) {
        world.deliver_only(|sender, receiver| (sender.slot(), receiver.slot()) == (from, to));
        let export = of_states(&world);
        assert_eq!((verdicts(&export.keys.rows), export.records.authorized), (all.clone(), Vec::new()));
        moments_without_an_owner += usize::from(world.holder(payer).is_none());
    }
    assert!(moments_without_an_owner > 0 && world.holder(payer) == Some(SHARDS[1]));
}

#[test]
fn rows_whose_days_are_over_are_left_out_and_their_fares_stay_too_old() {
    let mut world = World::new();
    let (site, mut books, [shop, rider, _]) =
        (Site::of(&world), Books::new(&world), SHARDS.map(|it| world.wallet_in(it)));
    let fare = world.pay(rider, shop, 9, "").transfer.clone();
    for action in [refund(&fare, 0, 9), pay(1, 1, rider), pay(2, 400, rider)] {
        operate(&mut world, shop, shop, action);
    }
    let mut after = |days| {
        world.pass(DAY * days);
        books.catch_up(&world, SHARDS);
        let [rolled, of_states] =
            [site.last(None, &[&books]), of_states(&world)].map(|it| (verdicts(&it.keys.rows), it.keys.swept));
        assert_eq!(rolled, of_states);
        (rolled.0.len(), rolled.1)
    };
    assert_eq!(after(1), (3, Day(0)));
    assert_eq!(after(89), (2, Day(0)));
    assert_eq!(after(1), (1, Fare::Transfer(fare).last_day()));
}

#[test]
fn clocks_that_have_jumped_ahead_drop_no_row() {
    let mut world = World::founded_at(ridgeline_archive::calendar::now());
    operate(&mut world, 0, 0, pay(1, 1, 0));
    world.time += DAY * 9;
    SHARDS.into_iter().for_each(|shard| world.block(shard, []));
    assert_eq!((in_ledger(&world).len(), of_states(&world).keys.rows.len()), (1, 1));
}

/// The payee's shard ends at a gap, so no header names the payer's (Q5). The credit seems to come from the one that sent it on.
#[test]
fn a_kept_credit_that_a_lost_block_may_have_sent_on_puts_every_payer_in_doubt() {
    let mut world = World::new();
    let ([a, b, c], [payer, shop, _]) = (SHARDS, SHARDS.map(|it| world.wallet_in(it)));
    let (site, mut books) = (Site::of(&world), Books::new(&world));
    world.deliver();
    assert!(world.order_move(shop, c));
    let has_moved = |directory: &Directory| directory.shard_of(&address(shop)) == c;
    world.deliver_until(|from, to| from != a && to != a, has_moved);
    books.catch_up(&world, SHARDS);
    world.block(c, []);
    books.skip(&world, c).unwrap();
    operate(&mut world, payer, payer, pay(1, 400, shop));
    [a, b].into_iter().for_each(|sender| world.deliver_only(|from, _| from == sender));
    books.catch_up(&world, [c]);

    let export = site.last(None, &[&books]);
    let debts = Vec::from_iter(export.claims.debts.iter().map(|it| (it.kind, it.shard)));
    assert_eq!(debts, [(BlocksLost, Some(b)), (BlocksLost, Some(c)), (CreditWithoutDebit, Some(b))]);
    assert!(export.buckets_in_doubt().contains(&address(payer).bucket()));
}
