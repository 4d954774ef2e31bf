//! Folders and sizing. The supervisor is tested with real validators, in the `cli` crate.

use protocol::{Address, Amount, Fingerprints, Hour, Seat, Second, ShardId, Transfer, once_only};
use ridgeline_fleet::{
    Accounts, Claims, Completeness, Debt, DebtKind, Derived, Endpoints, Export, ExportRecords, Machine, Network, Plan,
    Size, Step, Tuning, ValidatorId,
};
use std::collections::BTreeMap;
use std::fs;
use std::sync::Mutex;
use std::time::Duration;

const RUSH_HOUR: Size = Size { shards: 48, standbys: 0, accounts: 30_009_000 };
const LARGE: Machine = Machine { cores: 32, memory_bytes: 120 << 30, disk_bytes: 100 << 30, open_files: 4096 };

fn plan(accounts: Accounts) -> Plan {
    let endpoints = Endpoints::Consecutive { host: "::1".into(), base_port: 9000 };
    Plan { shards: 3, standbys: 1, accounts, endpoints, config: Tuning::default(), government: Default::default() }
}

/// From the files that the validators' configs point to, each checked against the genesis.
fn opening_balances(network: &Network) -> BTreeMap<Address, Amount> {
    let mut balances = BTreeMap::new();
    for (shard, summary) in (0..).map(ShardId).zip(&network.genesis().openings) {
        let folder = network.folder(ValidatorId::Seated(shard, Seat::new(6)));
        let file = fs::read(folder.join(node::NodeConfig::load(&folder).unwrap().opening.unwrap())).unwrap();
        ledger::opening::read(&network.genesis().directory.placement, shard, &file, summary, || ()).unwrap();
        balances.extend(ledger::opening::balances(&file).unwrap());
    }
    balances
}

#[test]
fn every_derived_account_opens_and_every_validator_has_its_own_key_and_port() {
    let dir = tempfile::tempdir().unwrap();
    let reached = Mutex::new(Vec::new());
    let note = |progress: ridgeline_fleet::Progress| {
        reached.lock().unwrap().extend((progress.done == progress.total).then_some(progress.step));
    };

    let network = Network::create(&dir, &plan(Accounts::Derived { wallets: 20_000, merchants: 3 }), &note).unwrap();

    let accounts = (0..20_000).map(Derived::Wallet).chain((0..3).map(Derived::Merchant));
    assert!(opening_balances(&network) == accounts.map(|one| (one.address(), one.opening_balance())).collect());
    assert_eq!((network.genesis().supply(), network.genesis().derived_keys), (Amount(500_000_000), true));
    assert_eq!(*reached.lock().unwrap(), [Step::DerivingKeys, Step::WritingOpenings, Step::MakingValidators]);
    assert_eq!(network.validators().len(), 29);
    for (port, id) in (9000..).zip(network.validators()) {
        let key = node::key_file::read(&network.folder(id).join(node::KEY_FILE)).unwrap();
        assert_eq!((network.member(id).key, &network.member(id).endpoint), (key.public(), &format!("[::1]:{port}")));
    }
}

#[test]
fn a_spreadsheets_export_is_read_and_may_hold_all_of_64_bits() {
    let dir = tempfile::tempdir().unwrap();
    let [a, b] = [0, 1].map(|number| Derived::Wallet(number).address());
    let csv = dir.path().join("balances.csv");
    fs::write(&csv, format!("\u{feff}Address,Balance\r\n# treasury\r\n{a}, {}\r\n\r\n{b},1", u64::MAX - 1)).unwrap();

    let network = Network::create(dir.path().join("network"), &plan(Accounts::Csv(csv, None)), &|_| ()).unwrap();

    assert_eq!(opening_balances(&network), BTreeMap::from([(a, Amount(u64::MAX - 1)), (b, Amount(1))]));
    assert!(!network.genesis().derived_keys);
}

#[test]
fn a_network_that_fails_halfway_leaves_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let mut plan = plan(Accounts::Derived { wallets: 1, merchants: 0 });
    plan.config.verify_threads = usize::MAX >> 1;

    assert!(Network::create(&dir, &plan, &|_| ()).is_err());

    assert_eq!(fs::read_dir(&dir).unwrap().count(), 0);
}

#[test]
fn a_small_machine_says_what_it_lacks_and_what_would_fit() {
    assert!(LARGE.check(RUSH_HOUR).is_ok());
    assert_eq!(LARGE.fit(RUSH_HOUR), RUSH_HOUR);

    for (machine, lack) in [
        (Machine { memory_bytes: 8 << 30, ..LARGE }, "memory: it needs 37.5 GB"),
        (Machine { disk_bytes: 10 << 30, ..LARGE }, "disk"),
        (Machine { open_files: 256, ..LARGE }, "open files"),
    ] {
        let too_small = machine.check(RUSH_HOUR).unwrap_err();
        assert!(matches!(&too_small.shortages[..], [only] if only.starts_with(lack)), "{too_small}");
        let fits = too_small.fits.unwrap();
        let one_more = Size { shards: fits.shards + 1, accounts: fits.accounts + RUSH_HOUR.accounts / 48, ..fits };
        assert!(machine.check(fits).is_ok() && machine.check(one_more).is_err(), "{too_small}");
    }
    assert_eq!(Machine { memory_bytes: 1 << 20, ..LARGE }.check(RUSH_HOUR).unwrap_err().fits, None);
}

/// As it is written to a folder, and read again.
fn stored_export(claims: Claims) -> (Export, tempfile::TempDir) {
    let folder = tempfile::TempDir::new().unwrap();
    let genesis = protocol::fixtures::genesis(vec![protocol::Opening {
        accounts: 0,
        total: Amount(0),
        root: protocol::Hash::ZERO,
    }]);
    let records = ExportRecords { authorized: Vec::new(), overdrawn: Vec::new(), generations: Vec::new() };
    let balances = vec![(Derived::Wallet(0).address(), Amount(1))];
    let export = Export::new(genesis, Vec::new(), Completeness::Whole, balances, records, Default::default(), claims);
    export.write(folder.path(), &|_| ()).unwrap();
    (Export::read(folder.path(), &|_| ()).unwrap(), folder)
}

/// Layout 6 kept the last fingerprints of its base, and not since when those were whole.
#[test]
fn an_export_whose_bucket_is_full_may_have_forgotten_orders_whatever_it_says() {
    let (model, hour) = (protocol::fixtures::transfer(0, 1, 1, 0).transfer, Hour::of(protocol::fixtures::START));
    let order =
        |amount| Transfer { nonce: once_only([0; 16]), amount: Amount(amount), ..model.clone() }.once().unwrap();
    for count in [Fingerprints::MAX - 1, Fingerprints::MAX] {
        let (mut claims, bucket) = (Claims::default(), model.payer.bucket());
        let kept = claims.carried.fingerprints.entry(bucket).or_default();
        (0..count).for_each(|it| kept.keep_in_pool(hour, order(it as u64).fingerprint));
        let kept = &stored_export(claims).0.claims.carried.fingerprints[&bucket];
        assert_eq!(kept.has_forgotten(order(0).list, hour.into()), count == Fingerprints::MAX);
        assert!(!kept.has_forgotten(order(0).list, Second::of(protocol::fixtures::START + Duration::from_secs(3600))));
    }
}

#[test]
fn a_credit_without_its_place_is_laid_to_no_shard_and_is_no_shortfall() {
    for lost in [&[1][..], &[0, 1]] {
        let loss = |&shard| Debt { shard: Some(ShardId(shard)), ..Debt::new(DebtKind::BlocksLost, Amount::ZERO) };
        let credit =
            Debt { payee: Some(Derived::Wallet(0).address()), ..Debt::new(DebtKind::CreditUnplaced, Amount(7)) };
        let debts = lost.iter().map(loss).chain([credit]).collect();
        let (_, folder) = stored_export(Claims { debts, ..Claims::default() });
        let text = fs::read_to_string(folder.path().join("debts.csv")).unwrap();
        let row = Vec::from_iter(text.lines().last().unwrap().split(','));
        assert!(row.contains(&"credit-unplaced") && row[6].is_empty(), "{text}");
        assert!(!folder.path().join("shortfalls.csv").exists());
    }
}

/// As a base export of layout 7 lists it.
#[test]
fn a_credit_without_its_place_is_laid_to_no_shard_if_several_have_lost_blocks() {
    for (lost, from_shard) in [(&[1][..], "1"), (&[0, 1], "")] {
        let of = |shard, kind| Debt { shard: Some(ShardId(shard)), ..Debt::new(kind, Amount(7)) };
        let credit = Debt { payee: Some(Derived::Wallet(0).address()), ..of(1, DebtKind::CreditWithoutDebit) };
        let debts = lost.iter().map(|&it| of(it, DebtKind::BlocksLost)).chain([credit]).collect();
        let (_, folder) = stored_export(Claims { debts, ..Claims::default() });
        for (table, column) in [("debts.csv", 6), ("shortfalls.csv", 3)] {
            let text = fs::read_to_string(folder.path().join(table)).unwrap();
            assert_eq!(text.lines().last().unwrap().split(',').nth(column), Some(from_shard), "{table}");
        }
    }
}
