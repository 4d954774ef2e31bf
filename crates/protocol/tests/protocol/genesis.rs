//! The genesis and its placement.

use crate::samples::{PEER, SHARD, genesis};
use ridgeline_protocol::*;

fn run(first: usize, shard: ShardId, generation: u32) -> (Bucket, Route) {
    (Bucket::new(first), Route { shard, generation: Generation(generation) })
}

#[test]
fn a_genesis_survives_json() {
    let loaded: Genesis = serde_json::from_str(&serde_json::to_string(&genesis()).unwrap()).unwrap();
    assert_eq!(
        (loaded.validate(), loaded.supply(), loaded.origin(SHARD)),
        (Ok(()), Amount(30_000), genesis().origin(SHARD))
    );
    assert_ne!(loaded.origin(SHARD), loaded.origin(PEER));
}

#[test]
fn each_flaw_of_a_genesis_is_named() {
    let refused = |why, change: &dyn Fn(&mut Genesis)| {
        let mut genesis = genesis();
        change(&mut genesis);
        assert_eq!(genesis.validate(), Err(why));
    };
    refused(GenesisError::Version(0), &|genesis| genesis.version = 0);
    refused(GenesisError::Changed, &|genesis| genesis.directory.version = u64::MAX - 2);
    refused(GenesisError::Changed, &|genesis| genesis.directory.version = 1);
    refused(GenesisError::Supply, &|genesis| genesis.openings[0].total = Amount(u64::MAX));
    refused(GenesisError::Committees, &|genesis| genesis.directory.committees.swap(1, 2));
    refused(GenesisError::Committees, &|genesis| genesis.directory.committees[1].epoch = Epoch(1));
    refused(GenesisError::Committees, &|genesis| genesis.network = NetworkId([1; 16]));
    refused(GenesisError::Committees, &|genesis| genesis.openings.truncate(1));

    for run in [run(0, ShardId(2), 1), run(0, ShardId::GOVERNANCE, 1), run(0, SHARD, 2)] {
        refused(GenesisError::Placement, &|genesis| genesis.directory.placement = vec![run].try_into().unwrap());
    }
    let off_the_curve = PublicKey(std::array::from_fn(|index| if index == 0 { 2 } else { 0 }));
    let seated = fixtures::committee(PEER).key(Seat::new(3));
    for key in [PublicKey([0; 32]), off_the_curve, seated, fixtures::access_key().public()] {
        refused(GenesisError::Key(key), &|genesis| genesis.directory.committees[1].members[0].key = key);
    }
}

#[test]
fn a_placement_that_leaves_a_bucket_without_a_route_does_not_decode() {
    for runs in [vec![], vec![run(1, SHARD, 1)], vec![run(0, SHARD, 1), run(9, PEER, 1), run(9, SHARD, 1)]] {
        assert!(codec::decode::<Placement>(&codec::encode(&runs)).is_err());
        assert!(serde_json::from_value::<Placement>(serde_json::to_value(&runs).unwrap()).is_err());
    }
}

#[test]
fn an_even_placement_is_even() {
    for shards in [1, 3, 48] {
        let placement = Placement::even(shards);
        let shares: Vec<_> = (0..shards).map(|shard| placement.buckets_of(ShardId(shard as u16)).count()).collect();
        assert_eq!(shares.iter().sum::<usize>(), Bucket::COUNT);
        assert!(shares.iter().all(|share| share.abs_diff(Bucket::COUNT / shards) <= 1));
    }
}

#[test]
fn what_it_continues_ends_its_bytes_from_version_6_on() {
    use ridgeline_protocol::codec::{decode, encode};
    let roles =
        Vec::from_iter(genesis().directory.access_keys.iter().map(|&key| (key, ridgeline_protocol::Roles::ALL)));
    let [old, first] = [5, 6].map(|version| Genesis { version, roles: roles.clone(), ..genesis() });
    let continuing = |it: &Genesis| Genesis { continues: vec![ridgeline_protocol::NetworkId([7; 16])], ..it.clone() };

    assert_eq!(encode(&continuing(&old)), encode(&old));
    let bytes = encode(&continuing(&first));
    assert_eq!(bytes, [encode(&first), vec![1, 0, 0, 0], vec![7; 16]].concat());
    assert_eq!(decode::<Genesis>(&bytes).unwrap().continues, continuing(&first).continues);
    assert_eq!([&old, &first, &continuing(&first)].map(Genesis::is_first), [false, true, false]);
    assert_eq!(Genesis { roles: Vec::new(), ..continuing(&first) }.validate(), Err(GenesisError::Continues));
}
