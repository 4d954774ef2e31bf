//! M3: "never executed" is true for ever. Each shard has clocks of its own that jump about. Buckets move, a shard is
//! drained, refilled and retired, and the archive has each shard up to a different height, with gaps.

use crate::world::*;
use client::ReadToken;
use fastrand::Rng;
use protocol::{Action, Entry, ShardId, SignedTransfer, TransferId};
use ridgeline_archive::{Absence, IfMissing, Indexer};
use std::collections::BTreeSet;
use std::time::Duration;

/// The fares expire at intervals of this, from the genesis on.
const SPACING: Duration = Duration::from_secs(20);
const FARES: u32 = 90;

struct Story {
    world: World,
    books: Books,
    random: Rng,
    /// The archive gets none of its blocks for now.
    neglected: Option<ShardId>,
    fares: Vec<SignedTransfer>,
    ran: BTreeSet<TransferId>,
    denied: BTreeSet<TransferId>,
}

impl Story {
    /// Two beginnings that chance would seldom bring about.
    fn begin(&mut self, seed: u64) {
        let (world, shard) = (&mut self.world, SHARDS[0]);
        match seed % 3 {
            // The steady clocks leap over an outage, and leave most of its expiries open.
            0 => world.pass(SPACING * FARES),
            // The archive last saw a shard without buckets, which is about to get some.
            1 => {
                world.deliver();
                assert!(world.order(Action::Drain { shard }));
                world.deliver_until(|_, _| true, |directory| directory.placement.count_of(shard) == 0);
                self.books.catch_up(world, SHARDS);
                assert!(world.order(Action::Refill { shard }));
                self.neglected = Some(shard);
            }
            _ => {}
        }
    }

    fn step(&mut self) {
        let (shard, wallet) = (SHARDS[self.random.usize(..3)], self.random.u64(..WALLETS));
        match self.random.u32(..100) {
            0..50 if !self.world.directory().is_retired(shard) => self.block(shard),
            50..65 => {
                let slices = SHARDS.map(|from| self.world.slice(from, ShardId::GOVERNANCE));
                self.world.block(ShardId::GOVERNANCE, slices.into_iter().flatten());
            }
            65..68 => drop(self.world.order_move(wallet, shard)),
            68..71 => {
                let shard = SHARDS[0];
                let actions = [Action::Drain { shard }, Action::Refill { shard }, Action::Retire { shard }];
                self.world.order(self.random.choice(actions).unwrap());
            }
            71..89 if self.neglected != Some(shard) => {
                let scribe = self.books.scribe(shard);
                self.world
                    .run_for(scribe, self.random.usize(1..20))
                    .into_iter()
                    .for_each(|it| take(scribe, it).unwrap());
                scribe.write().unwrap();
            }
            89 if self.random.u32(..3) == 0 => self.neglected = Some(shard),
            90 => drop(self.books.skip(&self.world, shard)),
            91 => {
                let if_missing = if self.random.bool() { IfMissing::Wait } else { IfMissing::RecordGap };
                Indexer::retire(
                    &self.books.database,
                    self.world.directory(),
                    shard,
                    if_missing,
                    ridgeline_archive::calendar::now(),
                )
                .unwrap();
            }
            92.. => self.ask(),
            _ => {}
        }
    }

    /// It takes some of its streams and a few fares. Then no clock must get a denied fare into its next block.
    fn block(&mut self, shard: ShardId) {
        let parent = self.world.chain(shard).tip().time();
        let clock = match self.random.u32(..25) {
            0 => self.world.genesis.time + SPACING * self.random.u32(..FARES),
            _ => parent + Duration::from_secs(self.random.u64(..20)),
        };
        let senders = (0..4).map(ShardId::from_slot).filter(|_| self.random.bool());
        let mut entries: Vec<_> = senders.filter_map(|from| self.world.slice(from, shard)).collect();
        let offered = self.fares.iter().filter(|_| self.random.u32(..20) == 0);
        entries.extend(offered.cloned().map(Entry::Transfer));
        self.world.at(clock.for_child_of(parent), |world| world.block(shard, entries));

        let chain = self.world.chain(shard);
        self.ran.extend(chain.tip().settlements().map(|settlement| settlement.id));
        for fare in self.fares.iter().map(|it| &it.transfer).filter(|it| self.denied.contains(&it.id())) {
            assert!(!self.ran.contains(&fare.id()), "a fare that was denied has run");
            assert!(chain.admit(fare, fare.expiry).is_err(), "shard {shard} could run a fare that was denied");
        }
    }

    fn ask(&mut self) {
        for fare in self.fares.iter().map(|it| &it.transfer) {
            let answer = self.books.archive.transfer(fare.id(), Absence::Expired(fare.expiry), &ReadToken::default());
            if answer == Ok(None) {
                assert!(!self.ran.contains(&fare.id()), "a fare that had run was denied");
                self.denied.insert(fare.id());
            }
        }
    }
}

#[test]
fn a_fare_that_is_denied_has_not_run_and_never_can() {
    let (mut ran, mut denied, mut retired) = (0, 0, 0);
    for seed in 0..18 {
        println!("seed {seed}");
        let (mut world, random) = (World::new(), Rng::with_seed(seed));
        let fare = |number: u32| {
            let (payer, tapped) = (u64::from(number) % WALLETS, world.time + SPACING * number);
            world.at(tapped, |world| world.transfer(payer, 0, 1, ""))
        };
        let (fares, books) = ((0..FARES).map(fare).collect(), Books::new(&world));
        let mut story =
            Story { world, books, random, neglected: None, fares, ran: BTreeSet::new(), denied: BTreeSet::new() };
        story.begin(seed);
        (0..800).for_each(|_| story.step());
        (ran, denied) = (ran + story.ran.len(), denied + story.denied.len());
        retired += usize::from(story.world.directory().is_retired(SHARDS[0]));
    }
    assert!(ran > 0 && denied > 0 && retired > 0, "the stories were too tame: {ran}, {denied}, {retired}");
}
