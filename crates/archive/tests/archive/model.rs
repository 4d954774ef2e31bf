//! Random payments, bucket moves and changes of epoch, archived in a random order by scribes that crash. What readers
//! are told along the way is checked against the receipts that the gates got.

use crate::world::*;
use client::ReadToken;
use fastrand::Rng;
use protocol::{Amount, Entry, Generation, Outcome, Receipt, ShardId, TransferId, Verified, fixtures};
use ridgeline_archive::{Absence, Cursor, Direction, Error, Movement};
use std::time::Duration;

#[derive(Default)]
struct Tally {
    covered: u32,
    behind: u32,
    forwarded: u32,
}

struct Story {
    world: World,
    books: Books,
    random: Rng,
    receipts: Vec<Verified<Receipt>>,
    /// Each wallet's reader of the feed: all that it has been given.
    feeds: Vec<Vec<Movement>>,
    tally: Tally,
}

impl Story {
    fn step(&mut self) {
        let (shard, wallet) = (SHARDS[self.random.usize(..3)], self.random.u64(..WALLETS));
        match self.random.u32(..100) {
            0..35 => self.ledger_block(shard),
            35..45 => self.ledger_block(ShardId::GOVERNANCE),
            45..48 => drop(self.world.order_move(wallet, shard)),
            48 => self.world.end_epoch(shard),
            49..68 => {
                let scribe = self.books.scribe(shard);
                if let Some(run) = self.world.run_for(scribe, self.random.usize(1..6)) {
                    take(scribe, run).unwrap();
                }
                if self.random.u32(..5) > 0 {
                    scribe.write().unwrap();
                }
            }
            68..72 => self.books.scribe(shard).checkpoint().unwrap(),
            72 => self.books.crash(&self.world, shard),
            73..85 => self.read_feed(wallet),
            _ => self.ask_about_a_receipt(),
        }
    }

    /// Some streams are left waiting, so that credits chase their buckets.
    fn ledger_block(&mut self, shard: ShardId) {
        let senders = (0..4).map(ShardId::from_slot).filter(|_| self.random.bool());
        let mut entries: Vec<_> = senders.filter_map(|from| self.world.slice(from, shard)).collect();
        let mut transfers = Vec::new();
        for _ in 0..8 {
            let (payer, payee) = (self.random.u64(..WALLETS), self.random.u64(..WALLETS));
            let amount = [1, 1, 1, 40, 900, u64::MAX][self.random.usize(..6)];
            transfers.push(self.world.transfer(payer, payee, amount, ""));
        }
        entries.extend(transfers.iter().cloned().map(Entry::Transfer));
        self.random.shuffle(&mut entries);
        self.world.block(shard, entries);
        self.receipts.extend(transfers.iter().filter_map(|signed| self.world.receipt(shard, &signed.transfer)));
    }

    fn read_feed(&mut self, wallet: u64) {
        let seen = &mut self.feeds[wallet as usize];
        let cursor = seen.last().map_or(Cursor::START, |last| last.cursor);
        seen.extend(self.books.archive.feed(fixtures::address(wallet), cursor, 50).unwrap().items);
    }

    /// With its token, a transfer is there or the archive is behind. Nothing else will do.
    fn ask_about_a_receipt(&mut self) {
        let Some(receipt) = self.random.choice(self.receipts.iter().rev().take(60)) else { return };
        let (token, id) = (token_of(receipt), receipt.settlement.id);
        match self.books.archive.transfer(id, Absence::AsOf(Default::default()), &token) {
            Err(Error::Behind { .. }) => {}
            found => assert_eq!(found.unwrap().unwrap().settlement, receipt.settlement),
        }
        let sides = [(receipt.transfer.payer, Direction::Debit), (receipt.transfer.payee, Direction::Credit)];
        for (account, direction) in sides.into_iter().filter(|_| matches!(receipt.settlement.outcome, Outcome::Paid(_)))
        {
            match self.books.archive.history(account, Cursor::END, 1000, &token) {
                Err(Error::Behind { .. }) => self.tally.behind += 1,
                page => {
                    let items = page.unwrap().items;
                    assert_eq!(items.iter().filter(|it| side(it) == Some((id, direction.word()))).count(), 1);
                    self.tally.covered += 1;
                }
            }
        }
    }

    fn finish(mut self) -> Tally {
        self.world.pass(Duration::from_secs(86_400));
        (0..40).for_each(|_| self.world.deliver());
        self.books.catch_up(&self.world, SHARDS);
        for wallet in 0..WALLETS {
            (0..20).for_each(|_| self.read_feed(wallet));
            self.check_account(wallet);
        }
        for receipt in &self.receipts {
            let found = self
                .books
                .archive
                .transfer(receipt.settlement.id, Absence::AsOf(Default::default()), &token_of(receipt))
                .unwrap()
                .unwrap();
            let (again, _) = self.books.archive.receipt(&found).unwrap();
            assert_eq!((&again.transfer, again.settlement), (&receipt.transfer, receipt.settlement));
        }
        self.tally
    }

    fn check_account(&mut self, wallet: u64) {
        let (address, history) =
            (fixtures::address(wallet), self.books.history(wallet, &ReadToken::default()).unwrap());
        assert_eq!(history, self.feeds[wallet as usize], "the feed missed or repeated something");

        let paid = self.receipts.iter().filter(|receipt| matches!(receipt.settlement.outcome, Outcome::Paid(_)));
        let debits = paid.clone().filter(|it| it.transfer.payer == address).map(|it| (it.settlement.id, "debit"));
        let credits = paid.filter(|it| it.transfer.payee == address).map(|it| (it.settlement.id, "credit"));
        let (mut expected, mut listed) =
            (Vec::from_iter(debits.chain(credits).map(Some)), Vec::from_iter(history.iter().map(side)));
        expected.sort();
        listed.sort();
        assert_eq!(listed, expected);

        for movement in history.iter().filter(|movement| movement.direction == Direction::Credit) {
            let Outcome::Paid(route) = movement.transfer().unwrap().settlement.outcome else { panic!("it was paid") };
            let landed = Generation(movement.cursor.to_string().split('-').nth(1).unwrap().parse().unwrap());
            self.tally.forwarded += u32::from(landed > route.generation);
        }
        let statement = self.books.statement(wallet, FIRST_DAY).unwrap();
        let (first, later): (Vec<_>, Vec<_>) = history.iter().partition(|it| day(FIRST_DAY).contains(&it.time()));
        assert_eq!(statement.len(), first.len() + 2);
        let column = |line: &String| Amount(line.split(',').nth(4).unwrap().parse().unwrap());
        let landed_since: u64 = later.iter().map(|movement| movement.amount.0).sum();
        assert_eq!(column(&statement[0]), Amount(OPENING));
        assert_eq!(column(statement.last().unwrap()).0 + landed_since, self.world.balance(wallet).0);
    }
}

fn side(movement: &Movement) -> Option<(TransferId, &'static str)> {
    Some((movement.transfer()?.settlement.id, movement.direction.word()))
}

fn tell(seed: u64, books: impl FnOnce(&World) -> Books) -> Tally {
    tell_with_chore(seed, books, |_| ())
}

/// The chore is done after every so many steps.
fn tell_with_chore(seed: u64, books: impl FnOnce(&World) -> Books, chore: impl Fn(&Books)) -> Tally {
    println!("seed {seed}");
    let world = World::new();
    let (books, feeds) = (books(&world), vec![Vec::new(); WALLETS as usize]);
    let mut story =
        Story { world, books, random: Rng::with_seed(seed), receipts: vec![], feeds, tally: Tally::default() };
    for _ in 0..20 {
        (0..40).for_each(|_| story.step());
        chore(&story.books);
    }
    story.finish()
}

fn assert_hard_enough(tallies: &[Tally]) {
    let sum = |of: fn(&Tally) -> u32| tallies.iter().map(of).sum::<u32>();
    let counts = [sum(|it| it.covered), sum(|it| it.behind), sum(|it| it.forwarded)];
    println!("covered, behind, forwarded: {counts:?}");
    assert!(counts.iter().all(|&count| count > 0), "the stories were too tame: {counts:?}");
}

#[test]
fn readers_are_told_the_truth_in_any_order_of_archiving() {
    assert_hard_enough(&Vec::from_iter((0..12).chain(100..103).map(|seed| tell(seed, Books::new))));
}

#[test]
fn so_they_are_with_partitions() {
    let story = |seed| tell_with_chore(seed, Books::new, |books| _ = books.roll().unwrap());
    assert_hard_enough(&Vec::from_iter((100..103).map(story)));
}

#[test]
fn so_they_are_while_partitions_move_to_files() {
    let story = |seed| {
        let folder = tempfile::TempDir::new().unwrap();
        // An odd number, so that readers also meet rows that are in both stores.
        let tally = tell_with_chore(seed, Books::new, |books| match crate::files::export(books, folder.path(), 3) {
            Err(Error::Behind { .. }) => {}
            ended => ended.unwrap(),
        });
        assert!(folder.path().join("debits").read_dir().unwrap().count() > 0);
        tally
    };
    assert_hard_enough(&[0, 1, 2, 3, 100, 101].map(story));
}
