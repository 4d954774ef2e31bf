//! Another index takes the place of the one that a reader began with, as after a rebuild or a failover.

use crate::world::*;
use client::ReadToken;
use protocol::{Height, fixtures};
use ridgeline_archive::{Archive, Cursor, Error, Stretch};
use std::fs;

fn fares(archive: &Archive) -> Result<usize, Error> {
    Ok(archive.history(fixtures::address(0), Cursor::END, 99, &ReadToken::default())?.items.len())
}

/// One with 2 fares, and one with 20. Both archives were killed.
fn two() -> (World, [Books; 2]) {
    let mut world = World::new();
    let both = [2, 18].map(|fares| {
        let mut books = Books::new(&world);
        (0..fares).for_each(|_| drop(world.pay(0, 1, 1, "")));
        books.catch_up(&world, SHARDS);
        books.database.abandon();
        books
    });
    (world, both)
}

fn replace(books: &Books, by: &Books) {
    let [lost, other] = [books, by].map(|it| it.location.index().unwrap());
    fs::remove_dir_all(&lost).and_then(|()| fs::rename(other, lost)).unwrap();
}

#[test]
fn a_reader_turns_to_the_copy_and_does_not_go_on_with_an_index_that_is_deleted() {
    let (_, [short, long]) = two();
    assert_eq!([&short, &long].map(|it| fares(&it.archive)), [Ok(2), Ok(20)]);
    replace(&short, &long);
    assert_eq!(fares(&short.archive), Ok(20));
    assert!(matches!(fares(&long.archive), Err(Error::Database(why)) if why.contains("does not exist")));
}

#[test]
fn a_replay_answers_nothing_once_its_index_has_gone_back_or_has_a_new_gap() {
    for skips in [false, true] {
        let (world, [short, long]) = two();
        let (shard, replay) = (world.holder(0).unwrap(), long.archive.clone().replay().unwrap());
        let stretch =
            Stretch { shard, after: Height(0), until: replay.reach(shard, Height(0)).unwrap().unwrap().height };
        let read = || {
            let mut fares = 0;
            replay.read(stretch, &mut |_| fares += 1).map(|()| fares)
        };
        replace(&long, &short);
        let mut books = Books::at(long.location.clone(), &world);
        if skips {
            books.skip(&world, shard).unwrap();
        }
        assert!(read().is_err(), "{:?} of 20 fares", read());
        let others = [replay.history(shard, stretch.until).err(), replay.forwards().err()];
        assert!(others.iter().all(Option::is_some) && replay.last_transfer(stretch).is_err(), "{others:?}");
        books.catch_up(&world, SHARDS);
        assert_eq!(read().ok(), (!skips).then_some(20));
    }
}

#[test]
fn a_search_does_not_go_on_in_a_copy_that_ends_before_its_cursor() {
    let (mut world, order, none) = (World::new(), "order".parse().unwrap(), ReadToken::default());
    let [behind, ahead] = [1, 2].map(|fares| {
        let mut books = Books::new(&world);
        (0..fares).for_each(|_| drop(world.pay(0, 1, 1, "order")));
        books.catch_up(&world, SHARDS);
        books
    });
    let page = |books: &Books, before| books.archive.by_reference(fixtures::address(1), &order, before, 1, &none);
    let second = page(&behind, page(&ahead, Cursor::END).unwrap().next.unwrap());
    assert!(matches!(second, Err(Error::Behind { .. })), "the second of three is skipped: {second:?}");
}

#[test]
fn a_search_does_not_go_on_in_a_copy_that_is_behind_in_another_shard() {
    let (mut world, order, none) = (World::new(), "order".parse().unwrap(), ReadToken::default());
    let [mut ahead, mut first, mut second] = [(); 3].map(|()| Books::new(&world));
    [0, 2, 3, 4, 5].into_iter().for_each(|payer| drop(world.pay(payer, 1, 1, "order")));
    ahead.catch_up(&world, SHARDS);
    first.catch_up(&world, [SHARDS[0]]);
    second.catch_up(&world, [SHARDS[1]]);
    let page =
        |books: &Books, before, limit| books.archive.by_reference(fixtures::address(1), &order, before, limit, &none);
    let cursor = page(&ahead, Cursor::END, 1).unwrap().next.unwrap();
    assert_eq!(page(&ahead, cursor, 9).unwrap().items.len(), 4);
    for rest in [&first, &second].into_iter().filter_map(|books| page(books, cursor, 9).ok()) {
        assert!(rest.items.len() == 4, "some are skipped");
    }
}
