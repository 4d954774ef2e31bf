//! Where buckets and validators go.

use crate::bench::*;
use protocol::*;
use ridgeline_governance::{Act, Governance, Refused, Warning};

fn chosen(bench: &Bench, standby: Option<PublicKey>) -> Result<(PublicKey, Vec<Warning>), Refused> {
    let plan = bench.state.plan(&Action::Replace { validator: key(A, 0), standby })?;
    let [Act::Seat { incoming, .. }] = &plan.acts[..] else { panic!("{plan:?}") };
    Ok((incoming.key, plan.warnings))
}

#[test]
fn no_two_seats_share_a_host_nor_three_a_site_where_the_fleet_allows_it() {
    let [same_host, same_site, apart] = [standby(0, "shard-0-seat-1.invalid"), standby(1, "x"), standby(2, "y")];
    let mut bench = Bench::new(1, |genesis| {
        genesis.directory.standbys = vec![same_host.clone(), same_site.clone(), apart.clone()];
        genesis.constitution.sites = [key(A, 1), key(A, 2), same_site.key].map(|key| (key, "north".into())).into();
    });
    assert_eq!(chosen(&bench, None), Ok((apart.key, vec![])));
    for crowding in [same_host.key, same_site.key] {
        assert_eq!(chosen(&bench, Some(crowding)), Err(Refused::Crowded { chosen: crowding, better: apart.key }));
    }
    bench.command(Action::RemoveStandby { key: apart.key });
    assert_eq!(chosen(&bench, None), Ok((same_site.key, vec![Warning::Crowded(same_site.key)])));
}

#[test]
fn a_site_is_one_however_its_name_is_capitalized() {
    let third = standby(0, "x");
    let bench = Bench::new(1, |genesis| {
        genesis.directory.standbys = vec![third.clone()];
        let names = [(key(A, 1), "östra"), (key(A, 2), "Östra"), (third.key, "ÖSTRA ")];
        genesis.constitution.sites = names.map(|(key, name)| (key, name.into())).into();
    });
    assert_eq!(chosen(&bench, None), Ok((third.key, vec![Warning::Crowded(third.key)])));
}

#[test]
fn a_key_is_changed_by_a_standby_on_the_same_host() {
    let twin = standby(0, "shard-0-seat-0.invalid");
    let bench = Bench::new(1, |genesis| genesis.directory.standbys = vec![standby(1, "y"), twin.clone()]);
    assert_eq!(chosen(&bench, Some(twin.key)), Ok((twin.key, vec![])));
}

#[test]
fn one_seat_at_a_time_and_never_one_that_the_quorum_hangs_on() {
    let mut bench = Bench::new(1, |genesis| genesis.directory.standbys = vec![standby(0, "x"), standby(1, "y")]);
    bench.run(1, |_, _, observed| observed.absent_ms = vec![(key(A, 5), 1), (key(A, 6), 1)]);
    assert_eq!(chosen(&bench, None), Err(Refused::QuorumAtRisk(A)));
    bench.command(Action::Replace { validator: key(A, 5), standby: None });
    assert_eq!(bench.state.plan(&Action::Replace { validator: key(A, 6), standby: None }), Err(Refused::SeatsBusy(A)));
    bench.run(5, |_, _, _| ());
    assert_eq!(bench.orders, [], "the standby has not caught up");
}

#[test]
fn a_step_is_about_as_large_as_the_policy_says() {
    let mut bench = Bench::new(48, |_| ());
    let rush_hour = |_: &Directory, _, it: &mut Observations| (it.accounts, it.transfers_per_s) = (625_000, 1_250);
    bench.run(1, rush_hour);
    bench.command(Action::Move { from: A, to: Some(B), buckets: 85 });
    bench.run(1, rush_hour);
    let mut steps = bench.orders.iter().filter(|(_, order)| !matches!(order, Order::Flush { .. }));
    assert!(
        steps.all(|(_, order)| matches!(order, Order::HandOverInBatches { run, batch: 4_444, .. } if run.len <= 4))
    );
    assert_eq!((bench.share(A), bench.state.directory().placement.runs().count()), (341 - 85, 49));
}

#[test]
fn no_bucket_is_in_two_moves_and_rebalancing_undoes_them() {
    let mut bench = Bench::new(4, |_| ());
    bench.command(Action::Move { from: A, to: Some(B), buckets: 4000 });
    let too_many = Action::Move { from: A, to: None, buckets: 97 };
    assert_eq!(bench.state.plan(&too_many), Err(Refused::TooFewBuckets { shard: A, free: 96 }));
    for (first, len) in [(90, 7), (4090, 10), (16_380, 5)] {
        let run = Run { first: Bucket::new(first), len };
        assert_eq!(bench.state.plan(&Action::MoveRun { run, to: ShardId(2) }), Err(Refused::BadRun));
    }
    bench.run(1, |_, _, _| ());
    bench.command(Action::Rebalance);
    bench.run(1, |_, _, _| ());
    let first = Placement::even(4);
    assert!(Bucket::all().all(|it| bench.state.directory().placement.route(it).shard == first.route(it).shard));
    assert_eq!(bench.state.plan(&Action::Rebalance), Err(Refused::NothingToDo));
}

#[test]
fn the_root_vouches_for_the_decoded_state() {
    let mut bench = Bench::new(2, |_| ());
    bench.command(Action::Pause);
    let bytes = codec::encode(&bench.state);
    assert_eq!(codec::decode::<Governance>(&bytes).unwrap(), bench.state);
    let root = |bytes: &[u8]| codec::decode::<Governance>(bytes).map(|state| state.root());
    // U2: without its extension, it is a state of rules 4.
    let extension = (0..bytes.len()).rfind(|&end| root(&bytes[..end]).is_ok()).unwrap();
    assert_ne!(root(&bytes[..extension]).unwrap(), bench.state.root());
    for at in [0, extension - 1] {
        let mut bytes = bytes.clone();
        bytes[at] ^= 1;
        assert_ne!(root(&bytes).unwrap(), bench.state.root());
    }
}

/// The seats of shard A's first two validators are in the north, as is the only standby, unless `site` says otherwise.
fn missing_the_last_seat(site: &str, absent_ms: u32) -> Bench {
    let mut bench = Bench::new(1, |genesis| {
        genesis.directory.standbys = vec![standby(0, "x")];
        genesis.constitution.sites = [key(A, 0), key(A, 1)].map(|key| (key, "north".into())).into();
        genesis.constitution.sites.extend([(standby(0, "x").key, site.into())]);
    });
    bench.run(10, |_, _, observed| observed.absent_ms = vec![(key(A, 6), absent_ms)]);
    bench
}

#[test]
fn a_late_host_keeps_its_seat_for_five_minutes_if_the_standby_would_be_a_third_in_its_site() {
    assert_eq!(missing_the_last_seat("south", 10_000).state.seatings().len(), 1);
    assert_eq!(missing_the_last_seat("north", 299_000).state.seatings().len(), 0);
    assert_eq!(missing_the_last_seat("north", 300_000).state.seatings().len(), 1);
}
