//! D3, C6: an export takes the base from which its sources prove most, and all the control that a later state shows.

use crate::exports::{BEARER, Site};
use crate::operations::operate;
use crate::world::*;
use fleet::{Completeness, DebtKind, Export};
use protocol::fixtures::{self, address};
use protocol::{Action, Amount, Authorization, Authorize, ChangeControl, Control, ControlChange, ShardId};
use ridgeline_archive::record::{Entry, Tip, Writer};
use std::sync::Arc;
use tempfile::TempDir;

const A: ShardId = SHARDS[0];

pub struct Recorded {
    pub world: World,
    pub site: Site,
    pub writer: Writer,
    pub folder: TempDir,
}

impl Recorded {
    pub fn new() -> Self {
        let (world, folder) = (World::new(), TempDir::new().unwrap());
        let writer = Writer::open(folder.path(), None, world.genesis.network).unwrap().unwrap();
        SHARDS.into_iter().for_each(|shard| writer.begin(&world.opening(shard)).unwrap());
        Self { site: Site::of(&world), world, writer, folder }
    }

    pub fn keep(&self) {
        for shard in SHARDS {
            while let Some(run) = self.world.run_after(shard, self.writer.tip(shard).unwrap().id.height, 3) {
                self.writer.append(shard, &Entry::Blocks { warrants: Vec::new(), run });
            }
        }
        self.writer.sync().unwrap();
    }

    pub fn snapshot(&self, shard: ShardId) {
        self.writer.record().keep_snapshot(self.world.chain(shard)).unwrap();
    }

    pub fn travel(&mut self) {
        let [payer, payee] = [A, SHARDS[1]].map(|it| self.world.wallet_in(it));
        self.world.pay(payer, payee, 7, "");
        self.world.deliver();
    }

    pub fn nightly(&self) -> std::path::PathBuf {
        let mut books = Books::new(&self.world);
        books.catch_up(&self.world, SHARDS);
        self.site.base(None, &[&books])
    }

    pub fn assert_whole(&self, export: &Export) {
        let mut all = Vec::from_iter((0..WALLETS).map(|it| (address(it), self.world.balance(it))));
        all.sort();
        assert_eq!((export.cut.completeness, &export.balances), (Completeness::Whole, &all));
    }
}

fn records_of(export: &Export, wallet: u64) -> Vec<Authorization> {
    export.records.authorized.iter().filter(|it| it.0 == address(wallet)).flat_map(|it| it.1.clone()).collect()
}

fn change(world: &mut World, account: u64, signer: u64, change: ControlChange) {
    operate(world, account, signer, ChangeControl { change, reference: Default::default() }.into());
}

#[test]
fn a_records_snapshots_after_a_gap_take_the_place_of_an_older_export() {
    let mut it = Recorded::new();
    it.travel();
    it.keep();
    let tuesday = it.nightly();
    it.travel();
    it.snapshot(A);
    it.writer.append(A, &Entry::Gap(Tip::of(it.world.chain(A))));
    SHARDS[1..].iter().for_each(|&shard| it.snapshot(shard));
    it.travel();
    it.keep();
    it.assert_whole(&it.site.last_of_record(&tuesday, it.folder.path()));
}

#[test]
fn a_record_is_whole_though_a_shard_has_retired_since_its_snapshot() {
    let mut it = Recorded::new();
    it.travel();
    assert!(it.world.order(Action::Drain { shard: A }));
    it.world.deliver_until(|_, _| true, |directory| directory.placement.count_of(A) == 0);
    it.world.deliver();
    (0..3).for_each(|_| it.world.block(A, []));
    it.keep();
    SHARDS.into_iter().for_each(|shard| it.snapshot(shard));
    let snapshot = it.world.chain(A).tip().id().height;
    assert!(it.world.order(Action::Retire { shard: A }));
    it.world.deliver_until(|_, _| true, |directory| directory.retirement(A).is_some());
    assert!(it.world.directory().retirement(A).unwrap().history.height < snapshot);
    it.keep();
    it.writer.append(A, &Entry::End(Arc::new(it.world.directory().clone())));
    it.writer.sync().unwrap();
    it.assert_whole(&it.site.of_record(it.folder.path()));
}

#[test]
fn a_snapshot_whose_blocks_a_record_lacks_is_counted_or_else_gives_its_control() {
    for do_all_fit in [true, false] {
        let mut it = Recorded::new();
        it.travel();
        it.keep();
        let (tuesday, owner) = (it.nightly(), it.world.wallet_in(A));
        let [payer, key] = [it.world.wallet_in(SHARDS[1]), 50];
        it.world.pay(payer, owner, 3, "");
        it.world.deliver();
        change(&mut it.world, owner, owner, ControlChange::SetKey { key: address(key).0, keeps: true });
        SHARDS.into_iter().filter(|&shard| do_all_fit || shard == A).for_each(|shard| it.snapshot(shard));

        let export = it.site.last_of_record(&tuesday, it.folder.path());
        assert_eq!(Control::of(address(owner), &records_of(&export, owner)).key, address(key).0);
        let lost = export.claims.debts.iter().filter(|it| it.kind == DebtKind::BlocksLost);
        assert_eq!(Vec::from_iter(lost.map(|it| it.shard)), Vec::from_iter((!do_all_fit).then_some(Some(A))));
    }
}

/// The archive skips blocks at random, and ends with every shard. So its blocks and states show each account's last keys.
#[test]
fn no_key_that_a_source_shows_replaced_comes_back() {
    const OWNERS: u64 = 4;
    for seed in 0..40 {
        let (mut world, mut random) = (World::new(), fastrand::Rng::with_seed(seed));
        let (site, mut books) = (Site::of(&world), Books::new(&world));
        let terms = Authorize { payees: vec![address(BEARER)], ..fixtures::card(address(60).0, 100) };
        let mandates = Vec::from_iter((0..OWNERS).map(|it| operate(&mut world, it, it, terms.clone().into())));
        // By wallet: that of the owner's key, of the controller's, and of the mandate's.
        let mut keys = Vec::from_iter((0..OWNERS).map(|it| (it, None, 60)));
        // An index keeps one state of each shard, and a later one would lack the accounts that have left.
        let (mut tuesday, mut donors) = (None, Vec::new());
        for step in 0..30 {
            let owner = random.u64(..OWNERS);
            let (key, controller, office) = &mut keys[owner as usize];
            let (signer, new) = (controller.unwrap_or(*key), random.u64(50..53));
            let changed = match random.u8(..3) {
                0 => {
                    *key = if random.bool() { owner } else { new };
                    ControlChange::SetKey { key: address(*key).0, keeps: true }
                }
                1 => {
                    *controller = random.bool().then_some(new + 20);
                    ControlChange::SetController(controller.map(|it| address(it).0))
                }
                _ => {
                    *office = new + 10;
                    ControlChange::SetMandateKey { mandate: mandates[owner as usize], key: address(*office).0 }
                }
            };
            change(&mut world, owner, signer, changed);
            let shard = world.holder(owner).unwrap();
            if step > 10 && random.u8(..3) == 0 && !donors.contains(&shard) {
                books.skip(&world, shard).unwrap();
            }
            let to = SHARDS[random.usize(..3)];
            if seed % 2 == 1 && random.u8(..8) == 0 && to != shard {
                world.move_to(owner, to);
                donors.push(shard);
            }
            books.catch_up(&world, SHARDS);
            tuesday = tuesday.or_else(|| (step == 10).then(|| site.base(None, &[&books])));
        }
        let export = site.last(tuesday.as_deref().filter(|_| random.bool()), &[&books]);
        for (owner, (key, controller, office)) in (0..).zip(keys) {
            let records = records_of(&export, owner);
            let control = Control::of(address(owner), &records);
            let mandate = records.iter().find(|it| it.limit == Amount(100)).map(|it| it.key);
            let expected = (address(key).0, controller.map(|it| address(it).0), Some(address(office).0));
            assert_eq!((control.key, control.controller, mandate), expected, "seed {seed}, wallet {owner}");
        }
    }
}

/// C5: otherwise `collect` would doubt a total that its own key has made.
#[test]
fn a_mandate_whose_keys_changed_before_its_first_debit_is_not_marked_by_a_gap() {
    let mut world = World::new();
    let (site, mut books, owner) = (Site::of(&world), Books::new(&world), world.wallet_in(A));
    let terms = Authorize { payees: vec![address(BEARER)], ..fixtures::card(address(60).0, 100) };
    let mandate = operate(&mut world, owner, owner, terms.into());
    for office in [61, 62] {
        change(&mut world, owner, owner, ControlChange::SetMandateKey { mandate, key: address(office).0 });
    }
    operate(&mut world, owner, 62, fixtures::debit(Some(mandate), &[(address(BEARER), 5)]).into());
    books.catch_up(&world, SHARDS);
    world.block(SHARDS[1], []);
    books.skip(&world, SHARDS[1]).unwrap();
    let [record] = records_of(&site.last(None, &[&books]), owner)[..] else { panic!("it has one") };
    assert_eq!((record.key, record.total, record.has_had_another_key()), (address(62).0, Amount(5), false));
}
