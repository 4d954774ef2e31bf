//! P14: debits with several legs, authorizations and holds.

use crate::world::*;
use client::ReadToken;
use protocol::fixtures::{address, wallet};
use protocol::*;
use ridgeline_archive::{Absence, Cursor, Direction, Error, Indexer, calendar};
use std::sync::Arc;
use std::time::Duration;

pub const OFFICE: u64 = 77;
const MINUTE: Duration = Duration::from_secs(60);

fn draft(world: &mut World, account: u64, signer: u64, action: AccountAction) -> SignedOperation {
    let Transfer { network, payer: account, nonce, expiry, .. } = world.transfer(account, 0, 1, "").transfer;
    AccountOperation { network, account, signer: address(signer).0, nonce, expiry, action }.sign(&wallet(signer))
}

pub fn operate(world: &mut World, account: u64, signer: u64, action: AccountAction) -> OperationId {
    let signed = draft(world, account, signer, action);
    let id = signed.operation.id();
    world.block(world.holder(account).unwrap(), [Entry::Operation(Arc::new(signed))]);
    id
}

pub fn hold(world: &mut World, account: u64, life: Duration, reference: &str) -> OperationId {
    let (key, until, reference) = (address(OFFICE).0, world.time + life, reference.parse().unwrap());
    let terms =
        Authorize { card: None, key, payees: vec![], limit: Amount(100), period_s: 0, until, reserve: true, reference };
    operate(world, account, account, AccountAction::Authorize(terms))
}

pub fn debit(authorization: Option<OperationId>, close: bool, legs: &[(u64, u64, &str)]) -> AccountAction {
    let leg = |&(payee, amount, text): &(_, _, &str)| Leg {
        payee: address(payee),
        amount: Amount(amount),
        reference: text.parse().unwrap(),
    };
    AccountAction::Debit(Debit { authorization, expected: None, close, legs: legs.iter().map(leg).collect() })
}

#[test]
fn each_leg_is_a_plain_line_and_the_debit_has_one_receipt() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let ([rider, bus, tram], none) = (SHARDS.map(|shard| world.wallet_in(shard)), ReadToken::default());
    let legs = [(bus, 1, "a"), (tram, 0, "b"), (tram, 2, "b"), (rider, 4, ""), (bus, 8, "b")];
    let id = operate(&mut world, rider, rider, debit(None, false, &legs));
    let denied = operate(&mut world, rider, OFFICE, debit(None, false, &legs));
    let unsent = draft(&mut world, rider, rider, debit(None, false, &legs)).operation;
    let plain = world.pay(rider, bus, 16, "b").settlement.id;
    world.deliver();
    world.pass(DAY);
    books.catch_up(&world, SHARDS);

    let debits = ["debit,1,,999", "debit,2,,997", "debit,4,,993", "credit,,4,997", "debit,8,,989", "debit,16,,973"];
    assert_eq!(books.money(rider, FIRST_DAY).unwrap()[1..7], debits);
    let fed = books.archive.feed(address(bus), Cursor::START, 9).unwrap().items;
    let lines = fed.iter().map(|it| it.transfer().map(|it| (it.id(), it.leg(), it.transfer.amount.0)).unwrap());
    assert_eq!(Vec::from_iter(lines), [(id, Some(0), 1), (id, Some(3), 8), (plain, None, 16)]);
    assert!(books.statement(bus, FIRST_DAY).unwrap()[2].contains(&format!(",{},\"b\",{id},", address(rider))));
    let seen = books.archive.token_of_movements(address(bus), &[fed[1].clone(), fed[0].clone()]).unwrap();
    assert!(seen.floor(SHARDS[1]).counts.iter().any(|(_, least)| least.received >= 2), "{seen:?}");

    let reference = "b".parse().unwrap();
    let sent = books.archive.search((address(rider), Direction::Debit), &reference, Cursor::END, 9, &none).unwrap();
    assert_eq!(Vec::from_iter(sent.items.iter().map(|it| it.transfer.amount.0)), [16, 8, 2]);
    let found = books.archive.operations_by_reference(address(rider), &reference, Cursor::END, 2, &none).unwrap();
    assert_eq!((Vec::from_iter(found.items.iter().map(|it| it.id)), found.next), (vec![id], None));
    assert_eq!(books.archive.operation_receipt(&found.items[0]).unwrap().0.settlements.len(), 4);

    let look = |id| books.archive.operation(id, Absence::Expired(unsent.expiry), &none);
    let (receipt, _) = books.archive.operation_receipt(&look(denied).unwrap().unwrap()).unwrap();
    assert_eq!(receipt.settlement().outcome, Outcome::Denied(Denial::NotAuthorized));
    assert_eq!((look(unsent.id()), look(plain)), (Ok(None), Err(Error::IsTransfer(plain))));
    assert_eq!(books.archive.receipt(&sent.items[1]).map(drop), Err(Error::IsOperation(id)));

    books.harm().transfers(|it| {
        if let Some(whole) = it.part_of.as_mut().filter(|_| it.transfer.amount.0 == 2) {
            whole.leg = 0;
        }
        true
    });
    assert!(matches!(books.history(rider, &none), Err(Error::Damaged(_))));
}

#[test]
fn an_authorization_is_followed_across_a_move_to_its_final_total() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let ([rider, bus, _], none) = (SHARDS.map(|shard| world.wallet_in(shard)), ReadToken::default());
    let id = hold(&mut world, rider, MINUTE, "file-7");
    let capture =
        |world: &mut World, amount, close| operate(world, rider, OFFICE, debit(Some(id), close, &[(bus, amount, "")]));
    let state = |books: &Books, of| {
        books.archive.authorization(address(of), id, &none).map(|it| it.map(|it| (it.is_open, it.record.total.0)))
    };
    books.catch_up(&world, SHARDS);
    assert_eq!(state(&books, rider), Ok(Some((true, 0))));

    let early = [capture(&mut world, 10, false), capture(&mut world, 20, false)];
    capture(&mut world, 500, false);
    world.move_to(rider, SHARDS[2]);
    let last = capture(&mut world, 40, true);
    books.catch_up(&world, [SHARDS[2]]);
    assert_eq!(state(&books, rider), Ok(Some((true, 0))), "the earlier owner's debits are not written yet");
    books.catch_up(&world, SHARDS);
    assert_eq!(state(&books, rider), Ok(Some((false, 70))));
    assert!(matches!(state(&books, bus), Err(Error::Behind { .. })), "it is another's, and the archive is years old");

    let page = |cursor| books.archive.operations_under(address(rider), id, cursor, 2, &none);
    let first = page(Cursor::END).unwrap();
    let all = [first.items, page(first.next.unwrap()).unwrap().items].concat();
    assert_eq!(Vec::from_iter(all.iter().map(|it| it.id)), [last, early[1], early[0]]);
    let reference = "file-7".parse().unwrap();
    let made = books.archive.operations_by_reference(address(rider), &reference, Cursor::END, 9, &none).unwrap();
    assert_eq!(made.items[0].id, id);
    assert_eq!(books.archive.by_reference(address(rider), &reference, Cursor::END, 9, &none).unwrap().items, []);

    books.harm().transfers(|it| it.transfer.amount.0 != 20);
    assert!(matches!(page(Cursor::END), Err(Error::Damaged(_))));
}

#[test]
fn only_open_holds_whose_time_has_passed_are_overdue_and_closed_ones_leave_the_list() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let [rider, bus, other] = SHARDS.map(|shard| world.wallet_in(shard));
    let [used, closed, _] = [MINUTE, MINUTE, DAY].map(|life| hold(&mut world, rider, life, ""));
    let unused = hold(&mut world, other, 2 * MINUTE, "");
    operate(&mut world, rider, OFFICE, debit(Some(used), false, &[(bus, 1, "")]));
    operate(&mut world, rider, OFFICE, AccountAction::Close(closed));
    let overdue = |world: &World, books: &mut Books| {
        books.catch_up(world, SHARDS);
        let page = |cursor| books.archive.overdue_holds(cursor, 1, &ReadToken::default()).unwrap();
        let pages = std::iter::successors(Some(page(Cursor::START)), |last| last.next.map(page));
        Vec::from_iter(pages.flat_map(|page| page.items).map(|it| it.record.id))
    };
    assert_eq!(overdue(&world, &mut books), []);
    world.live(3 * MINUTE);
    assert_eq!(overdue(&world, &mut books), [used, unused]);
    operate(&mut world, rider, bus, AccountAction::Close(used));
    world.live(MINUTE);
    assert_eq!(overdue(&world, &mut books), [unused]);

    (0..2).for_each(|_| {
        Indexer::mark(&books.database, SHARDS[0], calendar::now() + MINUTE, (Height(u64::MAX), calendar::now()))
            .unwrap()
    });
    assert_eq!(books.count(Kept::Holds) + books.count(Kept::ClosedHolds), 2);
    assert_eq!(overdue(&world, &mut books), [unused]);
}

#[test]
fn a_hold_that_was_made_in_a_gap_and_moved_to_another_shard_falls_due_unless_it_was_closed() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let rider = world.wallet_in(SHARDS[0]);
    let [open, closed_before, closed_after] = [MINUTE; 3].map(|life| hold(&mut world, rider, life, ""));
    operate(&mut world, rider, OFFICE, AccountAction::Close(closed_before));
    world.move_to(rider, SHARDS[1]);
    books.skip(&world, SHARDS[0]).unwrap();
    books.catch_up(&world, SHARDS);
    operate(&mut world, rider, OFFICE, AccountAction::Close(closed_after));
    world.live(3 * MINUTE);
    books.catch_up(&world, SHARDS);
    let overdue = books.archive.overdue_holds(Cursor::START, 9, &ReadToken::default()).unwrap();
    assert_eq!(Vec::from_iter(overdue.items.iter().map(|it| (it.account, it.record.id))), [(address(rider), open)]);
}

/// D6.
#[test]
fn a_hold_with_which_the_network_has_opened_is_found_falls_due_and_goes_on_from_its_total() {
    let (id, key, until, none) =
        (TransferId([9; 32]), address(OFFICE).0, day(FIRST_DAY).start + MINUTE, ReadToken::default());
    let (limit, total) = (Amount(100), Amount(30));
    let record = Authorization {
        id,
        key,
        payees: None,
        limit,
        period_s: 0,
        until,
        reserve: true,
        card: None,
        total,
        period: 0,
        used: total,
    };
    let mut world = World::founded_with(&[record], |_| ());
    let mut books = Books::new(&world);
    let state = |books: &Books| {
        books.archive.authorization(address(0), id, &none).unwrap().map(|it| (it.is_open, it.record.total.0))
    };
    let overdue = |books: &Books| {
        books.archive.overdue_holds(Cursor::START, 9, &none).unwrap().items.pop().map(|it| (it.account, it.record))
    };
    world.live(2 * MINUTE);
    books.catch_up(&world, SHARDS);
    assert_eq!((state(&books), overdue(&books)), (Some((true, 30)), Some((address(0), record))));

    operate(&mut world, 0, OFFICE, debit(Some(id), true, &[(1, 5, "")]));
    books.crash(&world, world.holder(0).unwrap());
    books.catch_up(&world, SHARDS);
    assert_eq!((state(&books), overdue(&books)), (Some((false, 35)), None));
}

#[test]
fn keyed_payments_refunds_and_their_denials_read_the_same_from_rows_and_from_files() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let ([rider, bus, _], none) = (SHARDS.map(|shard| world.wallet_in(shard)), ReadToken::default());
    let (held, key) = (hold(&mut world, rider, DAY, "a"), IdempotencyKey::of_text("17"));
    let debit = debit(None, false, &[(bus, 250, "a")]).debit().unwrap().clone();
    let pay = AccountAction::from(Pay { idempotency: Idempotency::new(key), all: false, debit });
    let [paid, repeat] = [0, 1].map(|_| operate(&mut world, rider, rider, pay.clone()));
    world.deliver();
    books.catch_up(&world, SHARDS);
    let look = |books: &Books, id| books.archive.operation(id, Absence::Expired(Time(0)), &none).unwrap().unwrap();
    let fare = Fare::Operation(look(&books, paid).operation);
    let [refund, excess] = [(100, key), (151, IdempotencyKey::UNUSED)].map(|(amount, key)| {
        operate(&mut world, bus, bus, Refund::new(fare.clone(), Amount(amount), key, None).into())
    });
    let import = operate(&mut world, rider, rider, Import { entries: Vec::new(), is_complete: true }.into());
    world.deliver();
    world.pass(3 * DAY);
    books.catch_up(&world, SHARDS);

    let (ids, folder) = ([held, paid, repeat, refund, excess, import], tempfile::TempDir::new().unwrap());
    let from_rows = crate::files::answers(&world, &mut books, &ids).unwrap();
    crate::files::export(&books, folder.path(), 1000).unwrap();
    assert_eq!(crate::files::answers(&world, &mut books, &ids).unwrap(), from_rows);
    assert_eq!(books.count(Kept::Transfers), 0);

    assert_eq!(books.money(rider, FIRST_DAY).unwrap()[1..3], ["debit,250,,750", "credit,,100,850"]);
    let proven = |id| *books.archive.operation_receipt(&look(&books, id)).unwrap().0.settlement();
    assert_eq!((proven(repeat).first(), proven(import).outcome), (Some(paid), Outcome::Done));
    assert_eq!(proven(excess).outcome, Outcome::Denied(Denial::ExceedsFare(Amount(100))));
    let of_fare = paid.to_string().parse().unwrap();
    let refunds = books.archive.operations_by_reference(address(bus), &of_fare, Cursor::END, 9, &none).unwrap();
    assert_eq!(Vec::from_iter(refunds.items.iter().map(|it| it.id)), [refund]);
}
