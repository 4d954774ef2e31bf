//! Gaps and moves together. A gap may cost the answers that lie in it, and must not falsify any other.

use crate::world::*;
use fastrand::Rng;
use protocol::{ShardId, Transfer, fixtures};
use ridgeline_archive::{Absence, Cursor, Error, Movement, Page};

const A: ShardId = SHARDS[0];
const B: ShardId = SHARDS[1];
const C: ShardId = SHARDS[2];

fn feed(books: &Books, wallet: u64, after: Cursor) -> Result<Page<Movement>, Error> {
    books.archive.feed(fixtures::address(wallet), after, 1000)
}

fn amounts(page: &Page<Movement>) -> Vec<u64> {
    page.items.iter().map(|movement| movement.amount.0).collect()
}

fn end_day(world: &mut World) {
    world.pass(DAY);
    world.deliver();
}

#[test]
fn a_gap_in_a_shard_that_never_held_an_account_does_not_hide_its_earlier_owner() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let [rider, shop, _] = SHARDS.map(|shard| world.wallet_in(shard));
    world.pay(rider, shop, 5, "");
    world.move_to(rider, B);
    world.pay(rider, shop, 6, "");
    end_day(&mut world);
    books.catch_up(&world, [B]);
    books.skip(&world, C).unwrap();

    assert_eq!(amounts(&feed(&books, rider, Cursor::START).unwrap()), [0; 0]);
    assert!(matches!(books.money(rider, FIRST_DAY), Err(Error::Behind { shard: A, .. })));
    books.catch_up(&world, [A]);
    assert_eq!(amounts(&feed(&books, rider, Cursor::START).unwrap()), [5, 6]);
    let lines = books.money(rider, FIRST_DAY).unwrap();
    assert_eq!(lines, ["opening,,,1000", "debit,5,,995", "debit,6,,989", "closing,11,0,989"]);
}

#[test]
fn a_bucket_that_moved_twice_during_a_gap_is_followed_only_once_the_owner_between_is_written() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let rider = world.wallet_in(A);
    for (owner, amount) in [(B, 5), (C, 6)] {
        world.move_to(rider, owner);
        world.pay(rider, WALLETS, amount, "");
    }
    books.skip(&world, A).unwrap();
    books.catch_up(&world, [C]);

    assert!(matches!(feed(&books, rider, Cursor::START), Err(Error::Behind { shard: B, .. })));
    books.catch_up(&world, [B]);
    assert_eq!(amounts(&feed(&books, rider, Cursor::START).unwrap()), [5, 6]);
}

#[test]
fn a_gap_does_not_end_while_a_bucket_is_back_and_the_directory_says_that_it_never_left() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let rider = world.wallet_in(A);
    let route = |directory: &protocol::Directory| directory.placement.route(fixtures::address(rider).bucket());
    world.deliver();
    assert!(world.order_move(rider, B));
    world.deliver();
    let deaf_to_governance = |from, to| (from, to) != (ShardId::GOVERNANCE, A);
    world.deliver_until(deaf_to_governance, |directory| route(directory).shard == B);
    assert!(world.order_move(rider, A));
    world.deliver_until(deaf_to_governance, |directory| route(directory).shard == A);
    assert!(matches!(books.skip(&world, A), Err(Error::Behind { .. })));

    world.deliver();
    books.skip(&world, A).unwrap();
    world.pay(rider, WALLETS, 7, "");
    books.catch_up(&world, SHARDS);
    assert_eq!(amounts(&feed(&books, rider, Cursor::START).unwrap()), [7]);
}

/// Random payments and moves over several days. One archive is written in a random order, with random gaps, and
/// whatever it answers is compared with another that has everything.
#[test]
fn whatever_an_archive_with_gaps_gives_as_complete_is_complete() {
    let (mut statements, mut pages_with_gaps, mut refusals) = (0, 0, 0);
    for seed in 0..12 {
        let (mut world, mut random) = (World::new(), Rng::with_seed(seed));
        let (mut books, mut truth) = (Books::new(&world), Books::new(&world));
        for step in 1..=480 {
            let (shard, wallet) = (SHARDS[random.usize(..3)], random.u64(..WALLETS));
            match random.u32(..100) {
                _ if step % 120 == 0 => end_day(&mut world),
                0..20 if world.holder(wallet).is_some() => drop(world.pay(wallet, random.u64(..WALLETS), 1, "")),
                0..50 => {
                    let open = random.u16(..) | random.u16(..);
                    world.deliver_only(|from, to| open >> (4 * from.slot() + to.slot()) & 1 == 1);
                }
                50..60 => drop(world.order_move(wallet, shard)),
                60..66 => books.catch_up(&world, [shard]),
                66 => assert!(matches!(books.skip(&world, shard), Ok(()) | Err(Error::Behind { .. }))),
                _ => {
                    truth.catch_up(&world, SHARDS);
                    let date = format!("2020-03-0{}", random.u32(1..=4));
                    match books.money(wallet, &date) {
                        Err(Error::Behind { .. } | Error::Gap { .. }) => refusals += 1,
                        lines => {
                            assert_same_statement(&lines.unwrap(), &truth.money(wallet, &date).unwrap(), seed);
                            statements += 1;
                        }
                    }
                    match feed(&books, wallet, Cursor::START) {
                        Err(Error::Behind { .. }) => {}
                        page => {
                            let page = page.unwrap();
                            assert_misses_nothing(&page, &feed(&truth, wallet, Cursor::START).unwrap(), seed);
                            pages_with_gaps += u32::from(page.freshness.whole_since.is_some());
                        }
                    }
                }
            }
        }
    }
    assert!(statements > 50 && pages_with_gaps > 50 && refusals > 50, "{statements}, {pages_with_gaps}, {refusals}");
}

/// A day without movements may have blank balances, if no movement beside it shows them.
fn assert_same_statement(lines: &[String], truth: &[String], seed: u64) {
    let is_blank = lines == ["opening,,,", "closing,0,0,"] && truth.len() == 2;
    assert!(lines == truth || is_blank, "seed {seed}: {lines:?} is not {truth:?}");
}

/// Between the end of its last gap and the later of its `as_of` and its last movement.
fn assert_misses_nothing(page: &Page<Movement>, truth: &Page<Movement>, seed: u64) {
    let until = Cursor::before(page.freshness.as_of).max(page.next.unwrap());
    let is_promised = |it: &&Movement| Some(it.time()) > page.freshness.whole_since && it.cursor <= until;
    for promised in truth.items.iter().filter(is_promised) {
        assert!(page.items.iter().any(|it| it.cursor == promised.cursor), "seed {seed}: it lacks {promised:?}");
    }
}

/// Without a key, it holds no validator back. So the blocks after its last checkpoint may be gone, written or not.
#[test]
fn a_gap_after_a_crash_leaves_what_was_written_since_the_last_checkpoint() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let rider = world.wallet_in(A);
    let written = world.pay(rider, WALLETS, 5, "");
    end_day(&mut world);
    books.catch_up(&world, SHARDS);
    let statement = books.money(rider, FIRST_DAY).unwrap();
    let lost = world.pay(rider, WALLETS, 6, "").transfer.clone();
    end_day(&mut world);

    books.crash(&world, A);
    assert_eq!(books.scribe(A).height(), protocol::Height(0));
    books.skip(&world, A).unwrap();
    books.catch_up(&world, SHARDS);

    assert_eq!(books.money(rider, FIRST_DAY).unwrap(), statement);
    assert!(matches!(books.money(rider, SECOND_DAY), Err(Error::Gap { .. })));
    let look = |it: &Transfer| books.archive.transfer(it.id(), Absence::Expired(it.expiry), &Default::default());
    assert!(books.archive.receipt(&look(&written.transfer).unwrap().unwrap()).is_ok());
    assert!(matches!(look(&lost), Err(Error::Gap { .. })));
}

/// D5: a credit that seems to be still on its way would cancel an equal one from the gap.
#[test]
fn an_export_learns_which_credits_had_landed_before_a_gap_though_they_are_in_files() {
    for files_before_the_gap in [false, true] {
        let (mut world, folder) = (World::new(), tempfile::TempDir::new().unwrap());
        let (mut books, [shop, rider, other]) = (Books::new(&world), SHARDS.map(|it| world.wallet_in(it)));
        let fares = |world: &mut World, payers: &[u64]| {
            payers.iter().for_each(|&payer| drop(world.pay(payer, shop, 7, "")));
            world.deliver();
            world.live(DAY / 24);
        };
        let file = |world: &World, books: &mut Books| {
            books.catch_up(world, SHARDS);
            crate::files::export(books, folder.path(), 9).unwrap();
        };
        fares(&mut world, &[rider, rider, other]);
        if files_before_the_gap {
            file(&world, &mut books);
        }
        fares(&mut world, &[rider]);
        books.catch_up(&world, SHARDS);
        let end = world.chain(A).tip().id().height;
        let truth = Vec::from_iter(world.chain(A).counts().iter().map(|it| it.received));
        fares(&mut world, &[rider]);
        books.skip(&world, A).unwrap();
        fares(&mut world, &[rider, other]);
        file(&world, &mut books);

        let received = books.archive.clone().replay().unwrap().received(A, end).unwrap();
        assert_eq!([B, C].map(|it| received[it.slot()]), [B, C].map(|it| truth[it.slot()]));
        assert_eq!([B, C].map(|it| truth[it.slot()]), [3, 1]);
    }
}
