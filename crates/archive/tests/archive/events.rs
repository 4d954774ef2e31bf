//! The feed of all events gives each once, in any archive, and passes no gap unasked.

use crate::world::*;
use protocol::{Position, Time};
use ridgeline_archive::{Error, EventCursor};

/// Goes on until there is no more, or an error.
fn read(books: &Books, cursor: &mut EventCursor, limit: u32, accepts_gaps: bool) -> (Vec<Position>, Option<Error>) {
    let mut all = Vec::new();
    loop {
        let page = match books.archive.events(cursor, limit, accepts_gaps) {
            Ok(page) => page,
            Err(why) => return (all, Some(why)),
        };
        all.extend(page.items.iter().map(|it| it.settlement.position));
        *cursor = page.next.to_string().parse().unwrap();
        if !page.has_more && books.archive.events(cursor, limit, accepts_gaps).is_ok() {
            return (all, None);
        }
    }
}

#[test]
fn each_is_given_once_by_archives_that_lag_in_turn() {
    let (mut world, mut random) = (World::new(), fastrand::Rng::with_seed(1));
    let mut archives = [Books::new(&world), Books::new(&world)];
    let (mut cursor, mut executed, mut given) = (EventCursor::Start, Vec::new(), Vec::new());
    for round in 0..40 {
        for _ in 0..random.u32(..6) {
            // The large ones are declined.
            let amount = if random.bool() { 1 } else { 99 * OPENING };
            executed.push(world.pay(random.u64(..WALLETS), random.u64(..WALLETS), amount, "").settlement.position);
        }
        (0..random.u32(..3) * 150).for_each(|_| world.block(SHARDS[round % 3], []));
        (round == 20).then(|| world.move_to(world.wallet_in(SHARDS[0]), SHARDS[1]));
        let books = &mut archives[random.usize(..2)];
        books.catch_up(&world, SHARDS.into_iter().filter(|_| round == 39 || random.bool()));
        let (news, failure) = read(books, &mut cursor, random.u32(1..5), false);
        assert_eq!(failure, None);
        given.extend(news);
    }
    given.sort_by_key(|it| it.shard);
    executed.sort();
    assert_eq!(given, executed);

    let [books, _] = &mut archives;
    books.catch_up(&world, SHARDS);
    let mut cursor = EventCursor::Now;
    assert_eq!(read(books, &mut cursor, 9, false), (vec![], None));
    let later = world.pay(0, 1, 1, "").settlement.position;
    books.catch_up(&world, SHARDS);
    assert_eq!(read(books, &mut cursor, 9, false), (vec![later], None));
}

#[test]
fn it_stops_at_a_gap_and_inside_one_unless_it_is_told_to_go_on() {
    let (mut world, shard) = (World::new(), SHARDS[0]);
    let (mut books, mut other, rider) = (Books::new(&world), Books::new(&world), world.wallet_in(shard));
    let before = world.pay(rider, rider, 1, "").settlement.position;
    books.catch_up(&world, SHARDS);
    world.pay(rider, rider, 2, "");
    other.catch_up(&world, SHARDS);
    world.pay(rider, rider, 3, "");
    books.skip(&world, shard).unwrap();
    let after = world.pay(rider, rider, 4, "").settlement.position;
    books.catch_up(&world, SHARDS);

    let (mut at, mut inside) = (EventCursor::Start, EventCursor::Start);
    assert!(matches!(read(&books, &mut at, 9, false), (given, Some(Error::Gap { .. })) if given == [before]));
    assert_eq!(read(&other, &mut inside, 9, false).0.len(), 2);
    assert!(matches!(read(&books, &mut inside, 9, false), (given, Some(Error::Gap { .. })) if given.is_empty()));
    for mut cursor in [at, inside] {
        assert_eq!(read(&books, &mut cursor, 9, true), (vec![after], None));
        assert_eq!(read(&books, &mut cursor, 9, false), (vec![], None));
    }
}

#[test]
fn a_cursor_that_is_cut_short_or_of_another_network_is_refused() {
    let (world, other) = (World::new(), World::founded(|it| (it.time, it.network.0[0]) = (Time(1), !it.network.0[0])));
    let cursor = Books::new(&other).archive.events(&EventCursor::Now, 1, false).unwrap().next;
    assert_eq!(Books::new(&world).archive.events(&cursor, 1, false).err(), Some(Error::OtherNetworksCursor));
    let text = cursor.to_string();
    assert!((0..text.len()).all(|length| text[..length].parse::<EventCursor>().is_err()));
}
