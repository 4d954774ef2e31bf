//! An account with more movements than are read at a time.

use crate::world::*;
use client::ReadToken;
use protocol::{Entry, fixtures};
use ridgeline_archive::{Cursor, Error, Statement};
use std::time::Duration;

const MOVEMENTS: usize = 22_001;

/// A shop pays a supplier in the third shard once, and then trades with a rider all day.
pub fn trade(world: &mut World, books: &mut Books) -> u64 {
    let [rider, shop, supplier] = SHARDS.map(|shard| world.wallet_in(shard));
    world.pay(shop, supplier, 5, "stock");
    for (from, to) in [(rider, shop), (shop, rider)].repeat(MOVEMENTS / 2000) {
        world.time += Duration::from_secs(2);
        let fares = Vec::from_iter((0..1000).map(|_| Entry::Transfer(world.transfer(from, to, 1, ""))));
        world.block(world.holder(from).unwrap(), fares);
        world.deliver();
    }
    world.pass(DAY);
    books.catch_up(world, SHARDS);
    shop
}

fn statement(books: &Books, shop: u64) -> Statement {
    books.archive.statement(fixtures::address(shop), day(FIRST_DAY), &ReadToken::default()).unwrap()
}

#[test]
fn a_large_statement_has_each_movement_once_and_never_ends_if_one_is_lost() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let shop = trade(&mut world, &mut books);
    let lines = books.statement(shop, FIRST_DAY).unwrap();
    let all = books.archive.feed(fixtures::address(shop), Cursor::START, 99_999).unwrap().items;
    assert_eq!((lines.len(), all.len()), (MOVEMENTS + 2, MOVEMENTS));
    let ids = all.iter().map(|it| it.transfer().unwrap().settlement.id.to_string());
    assert!(lines[1..].iter().zip(ids).all(|(line, id)| line.contains(&id)));
    assert!(lines[MOVEMENTS + 1].contains(",closing,11005,11000,995,"), "{}", lines[MOVEMENTS + 1]);

    // Within a piece, at the start of one, and at the end of one.
    for lost in [21_000, 256 + 3 * 4096, 256 + 2 * 4096 - 1] {
        let mut download = statement(&books, shop);
        let mut text = download.next_piece().unwrap().unwrap();
        let cursor = all[lost].cursor.to_string();
        let [_, _, height, step] = Vec::from_iter(cursor.split('-'))[..] else { panic!("{cursor}") };
        let lost_at = [height, step].map(|it| it.parse::<u64>().unwrap());
        books.harm().movements(|it| it.shard != SHARDS[1] || it.position[1..] != lost_at);
        let failure = loop {
            match download.next_piece() {
                Ok(piece) => text += &piece.expect("it does not end"),
                Err(why) => break why,
            }
        };
        assert!(matches!(failure, Error::Damaged(_)), "{failure}");
        assert!(text.lines().count() <= lost + 2 && !text.contains("closing"));
    }
}

#[test]
fn the_token_of_its_first_piece_has_seen_every_line() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let shop = trade(&mut world, &mut books);
    // The second payment to the supplier is far from both ends of the two days.
    trade(&mut world, &mut books);
    let days = day(FIRST_DAY).start..day(SECOND_DAY).end;
    let mut download = books.archive.statement(fixtures::address(shop), days, &ReadToken::default()).unwrap();
    download.next_piece().unwrap();

    let with_shop = |shard| download.token().floor(shard).counts.into_iter().find(|it| it.0 == SHARDS[1]).unwrap().1;
    for peer in [SHARDS[0], SHARDS[2]] {
        assert_eq!(with_shop(peer), world.chain(peer).tip().counts(SHARDS[1]));
    }
    assert!(books.archive.history(fixtures::address(shop), Cursor::END, 1, download.token()).is_ok());
}

#[test]
fn an_old_date_or_page_is_found_without_reading_the_later_movements() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let shop = fixtures::address(trade(&mut world, &mut books));
    let early = Cursor::before(day(FIRST_DAY).start + Duration::from_secs(3));
    let all = books.archive.feed(shop, Cursor::START, 99_999).unwrap().items;
    let pages = |books: &Books| {
        let page = books.archive.history(shop, early, 10, &ReadToken::default()).unwrap();
        (books.archive.history(shop, page.next.unwrap(), 10, &ReadToken::default()).unwrap().items, page.items)
    };
    let found = pages(&books);
    assert_eq!(found.1[0].balance.0, OPENING - 5 + 1000);
    // Whoever read these would take one for the last before that date.
    let (from, until) = (all[2100].time(), all[MOVEMENTS - 1].time());
    books.harm().movements(|it| {
        it.time = if from < it.time && it.time < until { world.genesis.time } else { it.time };
        true
    });
    assert_eq!(pages(&books), found);
}

#[test]
fn dates_are_found_alike_with_the_timeline_lost() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let shop = fixtures::address(trade(&mut world, &mut books));
    let before = |books: &Books, second| {
        let date = Cursor::before(day(FIRST_DAY).start + Duration::from_secs(second));
        books.archive.history(shop, date, 1, &ReadToken::default()).unwrap().items
    };
    let found = Vec::from_iter((0..50).map(|second| before(&books, second)));
    books.harm().lose(Kept::Timeline);
    assert_eq!(Vec::from_iter((0..50).map(|second| before(&books, second))), found);
}
