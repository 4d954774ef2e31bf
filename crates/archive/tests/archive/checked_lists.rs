//! Rows change or vanish in an index whose files are sound. A list is then right, or it is an error.

use crate::world::*;
use client::ReadToken;
use protocol::{ShardId, fixtures};
use ridgeline_archive::fixtures::StoredMovement;
use ridgeline_archive::{Archive, Cursor, Error, Movement, Newest, ProvenBalance};
use tempfile::TempDir;

/// A shop gets 11, 22 and 33 from another shard, and 44 from its own, and then pays 55.
struct Shop {
    world: World,
    books: Books,
    wallet: u64,
    openings: TempDir,
}

impl Shop {
    fn new() -> Self {
        let mut world = World::new();
        let mut books = Books::new(&world);
        let (far, wallet) = (world.wallet_in(SHARDS[0]), world.wallet_in(SHARDS[1]));
        let near = (0..WALLETS).find(|&it| it != wallet && world.holder(it) == Some(SHARDS[1])).unwrap();
        for (payer, payee, amount) in [(far, wallet, 11), (far, wallet, 22), (far, wallet, 33), (near, wallet, 44)] {
            world.pay(payer, payee, amount, "fare");
            world.deliver();
        }
        world.pay(wallet, far, 55, "refund");
        world.pass(DAY * 2);
        world.deliver();
        books.catch_up(&world, SHARDS);

        let openings = TempDir::new().unwrap();
        let file = |shard: ShardId| openings.path().join(shard.to_string());
        SHARDS.into_iter().for_each(|shard| std::fs::write(file(shard), &world.openings[shard.slot()]).unwrap());
        books.archive = books.archive.with_openings(file);
        Self { world, books, wallet, openings }
    }

    /// As a reader does, with the validators' present word.
    fn check(&self, newest: Option<Newest>) -> Result<(), Error> {
        let (shard, balance) = (self.world.holder(self.wallet).unwrap(), self.world.balance(self.wallet));
        let proven = ProvenBalance { shard, height: self.world.chain(shard).tip().id().height, balance };
        newest.map_or(Ok(()), |newest| self.archive().check_newest(&newest, &proven))
    }

    fn archive(&self) -> &Archive {
        &self.books.archive
    }

    fn history(&self, limit: u32) -> Result<Vec<Movement>, Error> {
        let (mut all, mut next) = (Vec::new(), Some(Cursor::END));
        while let Some(cursor) = next {
            let page = self.archive().history(fixtures::address(self.wallet), cursor, limit, &ReadToken::default())?;
            self.check(page.newest)?;
            all.extend(page.items);
            next = page.next;
        }
        Ok(all)
    }

    fn feed(&self, limit: u32) -> Result<Vec<Movement>, Error> {
        let mut all = Vec::<Movement>::new();
        loop {
            let after = all.last().map_or(Cursor::START, |it| it.cursor);
            let page = self.archive().feed(fixtures::address(self.wallet), after, limit)?;
            if page.items.is_empty() {
                return self.check(page.newest).map(|()| all);
            }
            all.extend(page.items);
        }
    }

    fn statement(&self) -> Result<Vec<String>, Error> {
        let statement =
            self.archive().statement(fixtures::address(self.wallet), day(FIRST_DAY), &ReadToken::default())?;
        self.check(statement.newest())?;
        self.books.statement(self.wallet, FIRST_DAY)
    }

    /// With pages of one, each loss lies between two pages.
    fn lengths(&self) -> [Result<usize, Error>; 5] {
        let [a, b, c, d] = [self.history(1), self.history(9), self.feed(1), self.feed(9)].map(|it| Ok(it?.len()));
        [a, b, c, d, self.statement().map(|lines| lines.len() - 2)]
    }

    fn assert_damaged(&self, harm: usize) {
        let lengths = self.lengths();
        assert!(lengths.iter().all(|it| matches!(it, Err(Error::Damaged(_)))), "{lengths:?} after harm {harm}");
    }
}

fn change(harm: Harm, amount: u64, change: impl Fn(&mut StoredMovement)) {
    harm.movements(|it| {
        if it.amount == amount {
            change(it);
        }
        true
    });
}

const HARMS: [fn(Harm); 13] = [
    |harm| change(harm, 22, |it| it.amount = 4318),
    |harm| change(harm, 22, |it| it.balance += 1),
    |harm| change(harm, 22, |it| it.is_credit = false),
    |harm| change(harm, 44, |it| (it.amount, it.balance) = (45, it.balance + 1)),
    |harm| {
        [11, 22, 33, 44, 55].into_iter().for_each(|amount| change(Harm(harm.0, harm.1), amount, |it| it.balance += 1))
    },
    |harm| harm.movements(|it| it.amount != 11),
    |harm| harm.movements(|it| it.amount != 22),
    |harm| harm.movements(|it| it.amount != 55),
    |harm| harm.lose(Kept::Movements),
    |harm| harm.lose(Kept::Sent),
    |harm| harm.transfers(|it| it.transfer.amount.0 != 22),
    |harm| harm.transfers(|it| it.transfer.amount.0 != 44),
    |harm| {
        let sent = harm.rows(Kept::Sent);
        let first = sent.iter().find(|it| it.0.starts_with(&sent[1].0[..34])).unwrap().1.clone();
        harm.put(sent.into_iter().map(|(key, _)| (key, first.clone())).collect());
    },
];

#[test]
fn no_list_is_given_with_a_row_changed_or_lost() {
    for (number, harm) in HARMS.into_iter().enumerate() {
        let shop = Shop::new();
        assert_eq!(shop.lengths(), [const { Ok(5) }; 5]);
        harm(shop.books.harm());
        shop.assert_damaged(number);
    }
}

/// V1. Wallet 0 pays its oldest movement, one in the middle, one to itself, and its newest.
#[test]
fn a_look_up_shows_no_sealed_balance_from_a_row_that_is_changed_or_lost() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let fares = [(WALLETS, 1), (WALLETS, 2), (0, 3), (WALLETS, 4)];
    let fares = fares.map(|(payee, amount)| (world.pay(0, payee, amount, ""), world.balance(0)));
    let declined = world.pay(0, WALLETS, OPENING, "");
    books.catch_up(&world, SHARDS);
    assert_eq!(books.archive.payer_balance(&declined), Ok(None));
    for (receipt, left) in &fares {
        let amount = receipt.transfer.amount.0;
        change(books.harm(), amount, |it| it.balance += 1);
        assert_eq!(books.archive.payer_balance(receipt), Ok(None), "{amount}");
        change(books.harm(), amount, |it| it.balance -= 1);
        assert_eq!(books.archive.payer_balance(receipt), Ok(Some(*left)), "{amount}");
    }
    books.harm().movements(|it| it.amount != 3 || !it.is_credit);
    assert_eq!(books.archive.payer_balance(&fares[2].0), Ok(None));
}

#[test]
fn an_archive_that_lags_the_proven_balance_is_behind_and_not_damaged() {
    let mut shop = Shop::new();
    let page = shop.archive().history(fixtures::address(shop.wallet), Cursor::END, 9, &ReadToken::default()).unwrap();
    shop.world.pay(shop.wallet, WALLETS, 1, "");
    assert!(matches!(shop.check(page.newest), Err(Error::Behind { .. })));

    shop.books.catch_up(&shop.world, SHARDS);
    assert_eq!(shop.check(page.newest), Ok(()));
}

#[test]
fn movements_that_are_lost_in_a_gap_are_no_damage() {
    let mut shop = Shop::new();
    shop.world.pay(shop.wallet, WALLETS, 1, "");
    shop.books.skip(&shop.world, SHARDS[1]).unwrap();
    assert_eq!(shop.history(9).map(|it| it.len()), Ok(5));

    shop.world.pay(shop.wallet, WALLETS, 2, "");
    shop.books.catch_up(&shop.world, SHARDS);
    assert_eq!(shop.history(1).map(|it| it.len()), Ok(6));
}

#[test]
fn a_damaged_file_of_opening_balances_is_not_held_against_the_database() {
    let shop = Shop::new();
    shop.books.harm().lose(Kept::Balances);
    let mut bytes = shop.world.openings[SHARDS[1].slot()].clone();
    bytes.rchunks_exact_mut(40).for_each(|account| account[32] ^= 1);
    std::fs::write(shop.openings.path().join(SHARDS[1].to_string()), bytes).unwrap();
    assert_eq!(shop.lengths(), [const { Ok(5) }; 5]);
}

#[test]
fn a_busy_account_is_checked_without_waiting_for_the_next_write_and_no_loss_passes() {
    for (loses_newest, loses_note) in [(false, false), (true, false), (true, true)] {
        let (mut shop, mut old_note) = (Shop::new(), Vec::new());
        for amount in 1..=3 {
            old_note = shop.books.harm().rows(Kept::Busy);
            shop.world.pay(shop.wallet, WALLETS, amount, "");
            shop.books.catch_up(&shop.world, SHARDS);
        }
        shop.world.pay(shop.wallet, WALLETS, 4, "");
        if !loses_newest {
            assert_eq!(shop.history(9).map(|it| it.len()), Ok(8));
            continue;
        }
        shop.books.harm().movements(|it| it.amount != 3);
        if loses_note {
            shop.books.harm().put(old_note);
        }
        assert!(matches!(shop.history(9), Err(Error::Behind { .. })), "{loses_note}");
        shop.books.catch_up(&shop.world, SHARDS);
        assert!(matches!(shop.history(9), Err(Error::Damaged(_))), "{loses_note}");
    }
}

#[test]
fn lost_first_movements_show_by_the_indexs_opening_balances_alone_or_by_the_readers() {
    for (harm, has_files) in [(5, false), (8, false), (5, true), (8, true)] {
        let mut shop = Shop::new();
        HARMS[harm](shop.books.harm());
        if has_files {
            shop.books.harm().lose(Kept::Balances);
        } else {
            shop.books.archive = Archive::new(shop.books.location.clone(), shop.world.genesis.clone());
        }
        let lengths = shop.lengths();
        assert!(lengths[..4].iter().all(|it| matches!(it, Err(Error::Damaged(_)))), "{lengths:?} after harm {harm}");
    }
}

#[test]
fn a_reader_without_the_openings_does_not_vouch_for_the_first_movements() {
    for harm in [5, 8] {
        let shop = Shop::new();
        HARMS[harm](shop.books.harm());
        shop.books.harm().lose(Kept::Balances);
        let archive = Archive::new(shop.books.location.clone(), shop.world.genesis.clone());
        let (account, none) = (fixtures::address(shop.wallet), ReadToken::default());
        let proven =
            ProvenBalance { shard: SHARDS[1], height: Default::default(), balance: shop.world.balance(shop.wallet) };
        let history = archive.history(account, Cursor::END, 9, &none).unwrap().newest;
        let feed = archive.feed(account, Cursor::START, 1).unwrap().newest;
        for newest in [history, feed, archive.statement(account, day(FIRST_DAY), &none).unwrap().newest()] {
            assert!(newest.is_some_and(|it| !it.is_start_checked(&proven)), "{harm}");
        }
    }
}

#[test]
fn nothing_is_denied_on_the_word_of_a_committee_whose_successor_is_lost() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    world.end_epoch(SHARDS[0]);
    let inquiry = world.inquire();
    world.deliver();
    books.catch_up(&world, SHARDS);
    let absence = ridgeline_archive::Absence::AsOf(inquiry);
    let look_up = || books.archive.transfer(protocol::TransferId([7; 32]), absence.clone(), &ReadToken::default());
    assert_eq!(look_up(), Ok(None));
    books.harm().lose(Kept::Committees);
    assert!(matches!(look_up(), Err(Error::Damaged(_))), "{:?}", look_up());
}

#[test]
fn a_lost_handover_or_block_gives_no_list_that_passes_for_whole() {
    for table in [Kept::Owners, Kept::Anchors] {
        let mut shop = Shop::new();
        shop.world.move_to(shop.wallet, SHARDS[2]);
        shop.world.pay(shop.wallet, WALLETS, 1, "");
        shop.books.catch_up(&shop.world, SHARDS);
        let receipts = || {
            let list = shop.history(9)?;
            list.iter().map(|it| shop.archive().receipt(it.transfer().unwrap())).collect::<Result<Vec<_>, _>>()
        };
        receipts().unwrap();
        let whole = shop.history(9);
        shop.books.harm().lose(table);
        assert!(receipts().is_err(), "{table:?}");
        // A list rests on no block's anchor.
        assert!(shop.history(9).is_err() || (matches!(table, Kept::Anchors) && shop.history(9) == whole), "{table:?}");
    }
}

#[test]
fn nor_do_totals_of_several_days_vouch_for_a_first_movement_without_the_openings() {
    let shop = Shop::new();
    shop.books.harm().movements(|it| it.amount != 11);
    shop.books.harm().lose(Kept::Balances);
    let archive = Archive::new(shop.books.location.clone(), shop.world.genesis.clone());
    let days = [FIRST_DAY, SECOND_DAY].map(|it| ridgeline_archive::calendar::Day { date: it.into(), span: day(it) });
    let mut totals = archive.totals(fixtures::address(shop.wallet), days, None, &ReadToken::default());
    while !totals.advance().unwrap() {}
    let proven =
        ProvenBalance { shard: SHARDS[1], height: Default::default(), balance: shop.world.balance(shop.wallet) };
    assert!(totals.newest().is_some_and(|it| !it.is_start_checked(&proven)));
}

#[test]
fn no_list_shows_a_transfer_with_another_amount_or_other_parties() {
    let harms: [fn(&mut protocol::Transfer); 2] =
        [|it| it.amount.0 += 1, |it| (it.payer, it.payee) = (it.payee, it.payer)];
    for (number, change) in harms.into_iter().enumerate() {
        let shop = Shop::new();
        shop.books.harm().transfers(|it| {
            change(&mut it.transfer);
            true
        });
        shop.assert_damaged(number);
    }
}

#[test]
fn no_list_shows_a_transfer_with_another_reference_or_nonce() {
    let harms: [fn(&mut protocol::Transfer); 2] = [|it| it.reference = "other".parse().unwrap(), |it| it.nonce[0] ^= 1];
    for (number, change) in harms.into_iter().enumerate() {
        let shop = Shop::new();
        shop.books.harm().transfers_beside_their_ids(|it| {
            change(&mut it.transfer);
            true
        });
        shop.assert_damaged(number);
    }
}

#[test]
fn no_search_lacks_a_transfer_whose_entry_is_lost() {
    fixtures::expected_failure("U6", "the search lacks", || {
        let shop = Shop::new();
        shop.books.harm().lose(Kept::Listed);
        let (payee, fare) = (fixtures::address(shop.wallet), "fare".parse().unwrap());
        let found = shop.books.archive.by_reference(payee, &fare, Cursor::END, 9, &ReadToken::default());
        assert!(!found.is_ok_and(|it| it.items.len() < 4), "the search lacks fares");
    });
}

#[test]
fn no_list_lacks_two_lost_movements_that_cancel_out() {
    fixtures::expected_failure("U6", "the list lacks", || {
        let mut world = World::new();
        let mut books = Books::new(&world);
        for (payer, payee, amount) in [(0, 1, 3), (0, 1, 5), (1, 0, 5), (0, 1, 7)] {
            world.pay(payer, payee, amount, "");
            world.deliver();
        }
        books.catch_up(&world, SHARDS);
        books.harm().movements(|it| it.amount != 5);
        assert!(!books.history(0, &ReadToken::default()).is_ok_and(|it| it.len() < 4), "the list lacks movements");
    });
}
