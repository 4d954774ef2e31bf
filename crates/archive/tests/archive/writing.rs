//! What gets into the database, and what does not.

use crate::world::*;
use client::ReadToken;
use protocol::wire::{FinalRun, MAX_RUN_BLOCKS};
use protocol::{Amount, Entry, Invalid, Kind, NetworkId, Signature, Statement, fixtures};
use ridgeline_archive::{Absence, Database, Error, Indexer};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

#[test]
fn a_liars_blocks_change_nothing() {
    let mut world = World::new();
    let (mut books, payer) = (Books::new(&world), world.wallet_in(SHARDS[0]));
    (0..3).for_each(|_| drop(world.pay(payer, payer, 5, "")));
    let honest = world.run_for(&books.scribes[0], 3).unwrap();
    let mut refuses = |why: Invalid, forge: &dyn Fn(&mut FinalRun)| {
        let mut run = honest.clone();
        forge(&mut run);
        assert_eq!(take(&mut books.scribes[0], run), Err(Error::Forged(why)));
    };
    let raise = |run: &mut FinalRun, index: usize| {
        let Entry::Transfer(signed) = &mut Arc::make_mut(&mut run.blocks[index]).body.entries[0] else { panic!() };
        signed.transfer.amount = Amount(500);
    };

    refuses(Invalid::WrongBlock, &|run| raise(run, 1));
    for index in 0..3 {
        refuses(Invalid::WrongBlock, &|run| drop(run.blocks.remove(index)));
        refuses(Invalid::WrongBlock, &|run| {
            raise(run, index);
            let block = Arc::make_mut(&mut run.blocks[index]);
            block.header.body = block.body.hash();
        });
    }
    refuses(Invalid::WrongBlock, &|run| run.blocks.clear());
    refuses(Invalid::NotFinal, &|run| run.certificate.signatures.truncate(6));
    refuses(Invalid::BadSignature, &|run| run.certificate.signatures[2].1.0[0] ^= 1);
    refuses(Invalid::BadSignature, &|run| {
        run.certificate =
            fixtures::certify(SHARDS[1], Statement { kind: Kind::Commit, ..run.certificate.statement }, 0..5);
    });

    books.catch_up(&world, SHARDS);
    let amounts = books.history(payer, &ReadToken::default()).unwrap().into_iter().map(|movement| movement.amount);
    assert!(amounts.eq([Amount(5); 6]));
}

#[test]
fn a_run_of_true_blocks_that_is_longer_than_any_honest_one_is_not_executed() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    (0..=MAX_RUN_BLOCKS).for_each(|_| world.block(SHARDS[0], []));
    let run = world.run_for(&books.scribes[0], usize::MAX).unwrap();
    assert_eq!(take(&mut books.scribes[0], run), Err(Error::Forged(Invalid::TooLong)));

    books.catch_up(&world, SHARDS);
    assert_eq!(books.scribes[0].height(), world.chain(SHARDS[0]).tip().id().height);
}

/// It takes more liars than a shard tolerates to make such a block final.
#[test]
fn a_final_block_with_a_forged_payment_or_credit_is_not_archived() {
    let forged_payment = |world: &mut World, [payer, _, thief]: [u64; 3]| {
        let signed = world.transfer(payer, thief, 900, "");
        Entry::Transfer(signed.transfer.sign(&fixtures::wallet(thief)))
    };
    let forged_credit = |world: &mut World, [payee, payer, _]: [u64; 3]| {
        world.pay(payer, payee, 900, "");
        let Some(Entry::Slice(mut slice)) = world.slice(SHARDS[1], SHARDS[0]) else { panic!("a credit is waiting") };
        slice.source.signatures[4].1 = Signature([1; 64]);
        Entry::Slice(slice)
    };
    for forge in [forged_payment, forged_credit] {
        let mut world = World::new();
        let (mut books, wallets) = (Books::new(&world), SHARDS.map(|shard| world.wallet_in(shard)));
        let entry = forge(&mut world, wallets);
        world.block(SHARDS[0], [entry]);
        assert_ne!(world.balance(wallets[0]), Amount(OPENING));

        let run = world.run_for(&books.scribes[0], 1).unwrap();
        assert!(matches!(take(&mut books.scribes[0], run), Err(Error::ForgeryIsFinal { .. })));
        books.scribes[0].write().unwrap();
        assert_eq!(books.history(wallets[0], &ReadToken::default()), Ok(Vec::new()));
    }
}

#[test]
fn a_run_longer_than_a_shards_memory_still_gives_receipts() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let first = world.pay(0, 1, 5, "");
    for _ in 0..25 {
        world.time += Duration::from_secs(4);
        world.deliver();
    }
    assert!(world.receipt(first.settlement.position.shard, &first.transfer).is_none());

    books.catch_up(&world, SHARDS);
    let found = books
        .archive
        .transfer(first.settlement.id, Absence::AsOf(Default::default()), &token_of(&first))
        .unwrap()
        .unwrap();
    let (receipt, _) = books.archive.receipt(&found).unwrap();
    assert!(receipt.settlement == first.settlement && receipt.anchor.ancestor.is_some());
}

#[test]
fn four_writers_on_one_shard_write_each_block_once() {
    let world = &mut World::new();
    let mut books = Books::new(world);
    let (payer, rounds) = (world.wallet_in(SHARDS[0]), 100);
    (0..rounds).for_each(|_| drop(world.pay(payer, payer, 1, "")));
    thread::scope(|scope| {
        for pace in 1..=4 {
            let (world, database) = (&*world, books.database.clone());
            scope.spawn(move || {
                let mut scribe = Indexer::new(database, world.opening(SHARDS[0]));
                while let Some(run) = world.run_for(&scribe, pace) {
                    take(&mut scribe, run).unwrap();
                    if scribe.height().0.is_multiple_of(7) { scribe.checkpoint() } else { scribe.write() }.unwrap();
                }
            });
        }
    });
    assert_eq!(books.history(payer, &ReadToken::default()).unwrap().len(), 2 * rounds);
    books.crash(world, SHARDS[0]);
    assert_eq!(books.scribes[0].height().0, 98);
}

#[test]
fn a_database_that_has_gone_back_in_time_gets_no_hole() {
    let mut world = World::new();
    let (mut books, payer) = (Books::new(&world), world.wallet_in(SHARDS[0]));
    world.pay(payer, payer, 1, "");
    books.catch_up(&world, SHARDS);
    world.pay(payer, payer, 2, "");

    let mut restored = Books::new(&world);
    let mut scribe = Indexer::new(restored.database.clone(), books.scribes[0].chain().clone());
    assert_eq!(scribe.checkpoint(), Err(Error::Rewound(SHARDS[0])));
    let run = world.run_for(&scribe, 1).unwrap();
    take(&mut scribe, run).unwrap();
    assert_eq!(scribe.write(), Err(Error::Rewound(SHARDS[0])));

    restored.catch_up(&world, SHARDS);
    assert_eq!(restored.history(payer, &ReadToken::default()).unwrap().len(), 4);
}

#[test]
fn another_networks_database_is_refused() {
    let books = Books::new(&World::new());
    books.database.abandon();
    let refusal = Database::for_writing(books.location.clone(), NetworkId([9; 16])).err().unwrap();
    assert!(matches!(refusal, Error::Unfit(why) if why.contains(&fixtures::NETWORK.to_string())));
}

#[test]
fn of_many_rejoins_only_the_latest_succession_is_kept() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    for _ in 0..3 {
        world.end_epoch(SHARDS[0]);
        books.catch_up(&world, [SHARDS[0]]);
    }
    let kept = books.archive.introductions(SHARDS[0], protocol::Epoch(0)).unwrap();
    assert_eq!(kept.iter().map(|it| it.committee()).collect::<Vec<_>>(), [world.chain(SHARDS[0]).committee()]);
}

#[test]
fn progress_is_told_while_blocks_gaps_and_marks_are_written_at_the_same_time() {
    let mut world = World::new();
    let books = Books::new(&world);
    let step = |_| {
        world.block(SHARDS[0], []);
        world.clone()
    };
    let (worlds, now) = (Vec::from_iter((0..60).map(step)), ridgeline_archive::calendar::now);
    let write = || {
        for three in worlds.chunks(3) {
            let mut scribe =
                Indexer::skip_to(books.database.clone(), three[0].chain(SHARDS[0]).clone(), now()).unwrap();
            let run = three[2].run_for(&scribe, 2).unwrap();
            take(&mut scribe, run).and_then(|()| scribe.write()).unwrap();
            Indexer::mark(&books.database, SHARDS[0], now() + DAY, (protocol::Height(u64::MAX), now())).unwrap();
        }
    };
    let height = || books.archive.progress().unwrap()[0].height.0;
    thread::scope(|scope| {
        let (writers, mut last) = ([(); 2].map(|()| scope.spawn(write)), 0);
        while !writers.iter().all(|it| it.is_finished()) {
            assert!(std::mem::replace(&mut last, height()) <= last);
        }
    });
    assert_eq!(height(), 60);
}
