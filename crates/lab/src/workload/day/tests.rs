use super::Day;
use crate::workload::{Action, Disk, Op, Shards, Workload};
use std::collections::{BTreeMap, BTreeSet};

fn day(seed: u64, shards: u16, rate: f64, seconds: u32) -> Workload {
    let folder = tempfile::tempdir().unwrap();
    let day = Day {
        out: folder.path().into(),
        seed,
        shards,
        rate: Some(rate),
        seconds,
        wallets: 50_000,
        merchants: 100,
        cards: false,
    };
    day.write().unwrap();
    assert!(day.write().unwrap_err().to_string().contains("is in the way"));
    Workload::read(folder.path()).unwrap()
}

#[test]
fn the_load_swings_below_its_peak_and_has_every_kind_of_request() {
    let rows = day(1, 4, 2_000.0, 90).rows;
    let seconds: Vec<_> = rows.chunk_by(|a, b| a.at_us / 1_000_000 == b.at_us / 1_000_000).collect();
    let fares = seconds.iter().map(|rows| rows.iter().filter(|it| it.op == Op::Pay && !it.from.is_merchant()).count());
    let most_by_one = |rows: &&[crate::workload::Row]| {
        let mut counts = BTreeMap::new();
        rows.iter().for_each(|row| *counts.entry(row.from).or_insert(0) += 1);
        counts.into_values().max()
    };

    assert_eq!(seconds.len(), 90);
    assert!((1_850..2_150).contains(&fares.clone().max().unwrap()) && fares.min().unwrap() < 800);
    assert!(seconds.iter().filter_map(most_by_one).max().unwrap() > 100, "no payer is hot");
    assert!(rows.iter().any(|it| it.op == Op::Pay && !it.to.is_merchant() && it.amount.0 >= 1_000), "no top-up");
    assert!([Op::Resend, Op::Read].iter().all(|&op| rows.iter().any(|row| row.op == op)));
}

#[test]
fn a_seed_fixes_the_day() {
    let [first, again, other] = [5, 5, 6].map(|seed| day(seed, 2, 100.0, 30));

    assert!(first.rows == again.rows && first.faults == again.faults);
    assert!(first.rows != other.rows && first.faults != other.faults);
}

#[test]
fn faults_overlap_but_never_three_in_a_shard_and_all_of_them_end() {
    let (mut words, mut most) = (BTreeSet::new(), 0);
    for (seed, shards, seconds) in [(1, 1, 1), (2, 1, 600), (3, 48, 120), (4, 4, 60)] {
        // For each shard, the remedies that are owed.
        let mut owed: BTreeMap<_, Vec<Action>> = BTreeMap::new();
        for fault in day(seed, shards, 1.0, seconds).faults {
            let Shards::One(shard) = fault.shards else { panic!("{fault}") };
            let owed = owed.entry(shard).or_default();
            words.insert(fault.action.to_string().split(' ').next().unwrap().to_owned());
            let action =
                if let Action::Restart(_) = fault.action { Action::Restart(Disk::Intact) } else { fault.action };
            match action {
                _ if owed.contains(&action) => owed.retain(|remedy| *remedy != action),
                Action::Kill => owed.push(Action::Restart(Disk::Intact)),
                Action::Pause => owed.push(Action::Resume),
                Action::Isolate | Action::Split => owed.push(Action::Heal),
                Action::Delay { ms: 1.. } => owed.push(Action::Delay { ms: 0 }),
                Action::SlowDisk { ms: 1.. } => owed.push(Action::SlowDisk { ms: 0 }),
                Action::Throttle { kbit_per_s: 1.. } => owed.push(Action::Throttle { kbit_per_s: 0 }),
                Action::Clock { ms } if ms != 0 => owed.push(Action::Clock { ms: 0 }),
                Action::Lie(Some(_)) => owed.push(Action::Lie(None)),
                Action::Destroy | Action::Replace => assert!(owed.is_empty(), "{fault} in the middle of a bout"),
                Action::Move { .. } => {}
                _ => panic!("{fault} has nothing to restore"),
            }
            most = most.max(owed.len());
        }
        assert!(owed.values().all(Vec::is_empty));
    }

    assert_eq!(most, 2);
    let expected =
        "clock delay destroy heal isolate kill lie move pause replace restart resume slow-disk split throttle";
    assert_eq!(Vec::from_iter(words).join(" "), expected);
}
