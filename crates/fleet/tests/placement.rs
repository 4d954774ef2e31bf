//! Where a topology puts its validators.

use protocol::{Address, SEATS, SecretKey};
use ridgeline_fleet::deploy::{Crowding, Post, Topology, files};
use std::collections::BTreeMap;

/// `sites` has the number of hosts in each.
fn topology(shards: usize, sites: &[usize], more: &str) -> anyhow::Result<Topology> {
    let key = Address(SecretKey::derived("operator", 0).public());
    let mut text =
        format!("shards = {shards}\noperators = ['{key}']\nthreshold = 1\naccess_keys = ['{key}']\n{more}\n");
    for (site, &hosts) in sites.iter().enumerate() {
        text.extend((0..hosts).map(|host| format!("[[hosts]]\nname = 'h{site}-{host}'\nsite = 's{site}'\n")));
    }
    Topology::parse(text)
}

fn counts<'a>(posts: impl IntoIterator<Item = &'a Post>, by: fn(&Post) -> &str) -> Vec<usize> {
    let mut counts = BTreeMap::<_, usize>::new();
    posts.into_iter().for_each(|post| *counts.entry(by(post)).or_default() += 1);
    let mut counts: Vec<_> = counts.into_values().collect();
    counts.sort();
    counts
}

#[test]
fn a_shard_has_one_seat_on_a_host_and_two_in_a_site_whenever_that_can_be_and_otherwise_is_refused() {
    let mut dice = fastrand::Rng::with_seed(1);
    let mut accepted = 0;
    for _ in 0..500 {
        let sites: Vec<_> = (0..dice.usize(1..8)).map(|_| dice.usize(1..7)).collect();
        let (shards, standbys) = (dice.usize(1..50), dice.usize(..9));
        let can_be = sites.iter().map(|&hosts| hosts.min(2)).sum::<usize>() >= SEATS;
        let made = topology(shards, &sites, &format!("standbys = {standbys}"));
        assert_eq!(made.is_ok(), can_be, "{sites:?}");
        let Ok(made) = made else { continue };

        accepted += 1;
        assert_eq!(counts(made.posts(), |post| &post.endpoint), vec![1; SEATS * (shards + 1) + standbys]);
        for shard in made.posts().chunks(SEATS).take(shards + 1) {
            assert_eq!(counts(shard, |post| &post.host), [1; SEATS], "{sites:?}");
            assert!(counts(shard, |post| &post.site).iter().all(|&seats| seats <= 2), "{sites:?}");
            let shares_with_next = |seat: usize| shard[seat].site == shard[(seat + 1) % SEATS].site;
            assert!(!(0..SEATS).any(shares_with_next), "a site has two leaders in a row: {shard:?}");
        }
    }
    assert!(accepted > 100);
}

#[test]
fn at_full_size_hosts_get_equal_shares_of_validators_leaders_and_standbys() {
    let made = topology(48, &[6; 4], "standbys = 8").unwrap();
    let (seated, standbys) = made.posts().split_at(343);

    let spread = |counts: Vec<usize>| (counts.len(), counts[counts.len() - 1] - counts[0]);
    assert_eq!(spread(counts(made.posts(), |post| &post.host)), (24, 1));
    assert!(matches!(spread(counts(seated.iter().step_by(SEATS), |post| &post.host)), (24, ..=2)));
    assert_eq!(counts(standbys, |post| &post.site), [2; 4]);
}

#[test]
fn with_successors_spread_hosts_share_the_lead_in_every_view() {
    for (shards, sites) in [(8, [2, 2, 2, 1]), (48, [6, 5, 5, 5]), (48, [6; 4])] {
        let [plain, spread] = ["", "spread_successors = true"].map(|more| topology(shards, &sites, more).unwrap());
        let most_led = |made: &Topology| {
            let led = |seat| counts(made.posts()[seat..].iter().step_by(SEATS), |post| &post.host);
            (0..SEATS).flat_map(led).max().unwrap()
        };
        let (before, after, even) = (most_led(&plain), most_led(&spread), (shards + 1).div_ceil(sites.iter().sum()));
        assert!(after < before && after <= even + 1, "{sites:?}: {before}, then {after}");
        for shard in spread.posts().chunks(SEATS) {
            assert_eq!(counts(shard, |post| &post.host), [1; SEATS]);
            assert!((0..SEATS).all(|seat| shard[seat].site != shard[(seat + 1) % SEATS].site), "{shard:?}");
        }
    }
}

#[test]
fn crowding_must_be_asked_for_and_is_the_least_that_can_be() {
    let refusal = topology(4, &[3; 3], "").unwrap_err().to_string();
    assert!(refusal.contains("3 seats in one site") && refusal.contains("allow_crowding"), "{refusal}");

    let crowding = |sites| topology(4, sites, "allow_crowding = true").unwrap().crowding();
    assert_eq!(crowding(&[3; 3]), Crowding { on_a_host: 1, in_a_site: 3 });
    assert_eq!(crowding(&[1; 4]), Crowding { on_a_host: 2, in_a_site: 2 });
    assert_eq!(crowding(&[1]), Crowding { on_a_host: 7, in_a_site: 7 });
}

#[test]
fn names_that_would_escape_a_path_or_a_manifest_and_ports_that_would_clash_are_refused() {
    for (more, phrase) in [
        ("[[hosts]]\nname = '../x'\nsite = 'a'", "neither a host name"),
        ("[[hosts]]\nname = 'x'\nsite = 'a\" }'", "the site"),
        ("[[hosts]]\nname = 'h0-0'\nsite = 'a'", "listed twice"),
        ("first_monitor_port = 7002", "needs more ports"),
        ("first_port = 65534", "within 1 to 65535"),
        ("shard = 1", "unknown field"),
    ] {
        let refusal = topology(4, &[2; 4], more).unwrap_err().to_string();
        assert!(refusal.contains(phrase), "{refusal}");
    }
}

#[test]
fn the_example_has_two_whole_archives_and_a_topology_with_fewer_is_warned_of() {
    let example = include_str!("../../../deploy/topology.toml");
    let file = |topology: &Topology, path: &str| {
        files(topology).into_iter().find(|(name, _)| name.ends_with(path)).unwrap_or_else(|| panic!("no {path}")).1
    };
    let plain = Topology::parse(example.into()).unwrap();
    assert_eq!(plain.archive_warning(), None);
    for number in [1, 2] {
        assert!(
            file(&plain, &format!("archive-{number}.example/ridgeline.target"))
                .contains("ridgeline-archive@1-1.service")
        );
        let unit = file(&plain, &format!("archive-{number}.example/ridgeline-archive@.service"));
        assert!(unit.contains(&format!("This is archive {number}:")));
    }

    let (start, end) = example.split_at(example.find("# [kubernetes]").unwrap());
    let clustered = Topology::parse(start.to_owned() + &end.replace("# ", "")).unwrap();
    for name in ["archive", "archive2"] {
        let manifest = file(&clustered, &format!("{name}.yaml"));
        assert!(manifest.contains("replicas: 1") && manifest.contains(&format!("{{ secretName: {name} }}")));
    }

    let one = format!("archive_keys = ['{}']", Address(SecretKey::derived("archive", 0).public()));
    for too_few in [&one, ""] {
        assert!(topology(1, &[2; 4], too_few).unwrap().archive_warning().unwrap().contains("will keep every block"));
    }
    assert_eq!(topology(1, &[2; 4], "lose_history = true").unwrap().archive_warning(), None);

    let gateway = file(&clustered, "gateway.yaml");
    assert!(gateway.contains("{ name: gateway, key: database") && !gateway.contains("name: archive"));
}
