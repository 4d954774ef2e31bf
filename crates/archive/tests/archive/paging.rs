//! A list's next page may come from another database. It lacks nothing that the page before was complete for, or fails as behind.

use crate::operations::{OFFICE, debit, hold, operate};
use crate::world::*;
use client::ReadToken;
use protocol::fixtures::address;
use ridgeline_archive::{Archive, Cursor, Error, Page};
use std::fmt::Debug;
use std::time::Duration;

const MINUTE: Duration = Duration::from_secs(60);

fn copy_of(world: &World) -> Books {
    let mut books = Books::new(world);
    books.catch_up(world, SHARDS);
    books
}

/// The first item comes from `ahead`, and the cursor travels as text. Returns that text.
#[track_caller]
fn assert_goes_on_only_once_caught_up<T: Debug + PartialEq>(
    world: &World,
    (ahead, behind): (&Books, &mut Books),
    (start, length): (Cursor, usize),
    list: impl Fn(&Archive, Cursor, u32) -> Result<Page<T>, Error>,
) -> String {
    let text = list(&ahead.archive, start, 1).unwrap().next.unwrap().to_string();
    let rest = |books: &Books| list(&books.archive, text.parse().unwrap(), 9).map(|page| page.items);
    assert_eq!(rest(ahead).unwrap().len(), length - 1);
    assert!(
        matches!(rest(behind), Err(Error::Behind { .. })),
        "of {}: {:?}",
        length - 1,
        rest(behind).map(|it| it.len())
    );
    behind.catch_up(world, SHARDS);
    assert_eq!(rest(behind), rest(ahead));
    text
}

#[test]
fn a_search_waits_for_every_shard_and_its_cursor_is_one_that_earlier_releases_know() {
    let (mut world, order, none) = (World::new(), "order".parse().unwrap(), ReadToken::default());
    let [first, second, shop] = SHARDS.map(|shard| world.wallet_in(shard));
    world.live(MINUTE);
    let mut behind = copy_of(&world);
    [first, second, first].into_iter().for_each(|payer| drop(world.pay(payer, shop, 1, "order")));
    world.live(MINUTE);
    behind.catch_up(&world, [SHARDS[0], SHARDS[2]]);
    let list = |archive: &Archive, before, limit| archive.by_reference(address(shop), &order, before, limit, &none);
    let cursor = assert_goes_on_only_once_caught_up(&world, (&copy_of(&world), &mut behind), (Cursor::END, 3), list);
    assert_eq!(cursor.split('-').count(), 4);
}

#[test]
fn a_stalled_shard_stops_no_search_and_excuses_no_copy_that_is_further_behind() {
    let (mut world, order, none) = (World::new(), "order".parse().unwrap(), ReadToken::default());
    let [first, second, shop] = SHARDS.map(|shard| world.wallet_in(shard));
    world.live(MINUTE);
    let mut behind = copy_of(&world);
    world.pay(second, shop, 1, "order");
    world.live(MINUTE);
    // Only the first shard goes on.
    (0..2).for_each(|_| drop(world.pay(first, shop, 1, "order")));
    behind.catch_up(&world, [SHARDS[0], SHARDS[2]]);
    let list = |archive: &Archive, before, limit| archive.by_reference(address(shop), &order, before, limit, &none);
    assert_goes_on_only_once_caught_up(&world, (&copy_of(&world), &mut behind), (Cursor::END, 3), list);

    let pages = |last: &Page<_>| last.next.map(|cursor| list(&behind.archive, cursor, 1).unwrap());
    let all = std::iter::successors(list(&behind.archive, Cursor::END, 1).ok(), pages);
    assert_eq!(all.flat_map(|page| page.items).count(), 3);
    let from = Cursor::before(world.time + MINUTE);
    assert_eq!(list(&behind.archive, from, 9).unwrap().items.len(), 3, "a time to start at is no cursor of a page");
}

#[test]
fn a_list_of_operations_waits_for_the_accounts_owners_and_for_no_other_shard() {
    for (moves, is_by_reference) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut world, file, none) = (World::new(), "file".parse().unwrap(), ReadToken::default());
        let [rider, bus, _] = SHARDS.map(|shard| world.wallet_in(shard));
        let id = hold(&mut world, rider, DAY, "");
        let capture = |world: &mut World| operate(world, rider, OFFICE, debit(Some(id), false, &[(bus, 1, "file")]));
        capture(&mut world);
        let mut behind = copy_of(&world);
        capture(&mut world);
        if moves {
            world.move_to(rider, SHARDS[2]);
        }
        capture(&mut world);
        behind.catch_up(&world, [SHARDS[2]]);
        let list = |archive: &Archive, before, limit| match is_by_reference {
            true => archive.operations_by_reference(address(rider), &file, before, limit, &none),
            false => archive.operations_under(address(rider), id, before, limit, &none),
        };
        let ahead = copy_of(&world);
        let cursor = assert_goes_on_only_once_caught_up(&world, (&ahead, &mut behind), (Cursor::END, 3), list);

        let mut owners_only = Books::new(&world);
        owners_only.catch_up(&world, [SHARDS[0], SHARDS[2]]);
        assert_eq!(list(&owners_only.archive, cursor.parse().unwrap(), 9).unwrap().items.len(), 2);
    }
}

#[test]
fn the_list_of_overdue_holds_waits_for_every_shard_as_far_as_the_page_before_had_them() {
    let (mut world, none) = (World::new(), ReadToken::default());
    let [first, second, _] = SHARDS.map(|shard| world.wallet_in(shard));
    hold(&mut world, first, MINUTE, "");
    world.live(2 * MINUTE);
    let mut behind = copy_of(&world);
    [second, first].into_iter().for_each(|rider| _ = hold(&mut world, rider, MINUTE, ""));
    world.live(2 * MINUTE);
    behind.catch_up(&world, [SHARDS[0], SHARDS[2]]);
    let list = |archive: &Archive, after, limit| {
        let Page { items, next, freshness, newest } = archive.overdue_holds(after, limit, &none)?;
        Ok(Page { items: Vec::from_iter(items.iter().map(|it| it.record)), next, freshness, newest })
    };
    let cursor = assert_goes_on_only_once_caught_up(&world, (&copy_of(&world), &mut behind), (Cursor::START, 3), list);

    // An earlier release wrote no time into it.
    let [until, tag, _, _] = Vec::from_iter(cursor.split('-'))[..] else { panic!("{cursor}") };
    let earlier = format!("{until}-{tag}-0-0").parse().unwrap();
    assert_eq!(list(&behind.archive, earlier, 9).unwrap().items.len(), 2);
    let mut lacking = Books::new(&world);
    lacking.catch_up(&world, [SHARDS[0], SHARDS[2]]);
    assert!(matches!(list(&lacking.archive, earlier, 9), Err(Error::Behind { .. })));
}
