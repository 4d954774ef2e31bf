//! What new networks allow their hosts, and what operators sign to grow and mend one.

use crate::admin::{admin, start_planned};
use crate::rig::{overlook_standstills, seat, supervise};
use crate::shell::{Shell, private_host};
use fleet::{Network, ValidatorId};
use protocol::Policy;

#[test]
fn init_gives_hosts_ten_minutes_unless_it_is_told_otherwise() {
    for (option, dead_after_ms) in [("", 600_000), (" --policy dead_after_ms=10000", 10_000)] {
        let shell = Shell::new();
        shell.json(&format!("init --wallets 2 --ignore-size --host {}{option}", private_host()), 0);
        let network = Network::open(shell.path("network")).unwrap();
        assert_eq!(network.genesis().constitution.policy, Policy { dead_after_ms, ..Policy::default() });
    }
}

#[test]
fn a_shard_is_added_in_two_rounds_of_signing() {
    let (rig, host) = (start_planned(1, 0, overlook_standstills), private_host());
    let make = |number| {
        let made = rig.shell.json(&format!("standby {host}:790{number}"), 0);
        format!("{},{host}:790{number},site-{number}", made["key"].as_str().unwrap())
    };
    let line = format!("add-standbys {}", Vec::from_iter((0..7).map(make)).join(" "));
    let standbys = supervise(Network::open(rig.network.dir()).unwrap());
    (0..6).for_each(|number| standbys.start(ValidatorId::Standby(number)).unwrap());
    rig.shell.says(&format!("admin {line} --timeout 10"), 8, "does not answer at");
    rig.shell.says(&format!("admin add-standbys {host}:7906"), 2, "expected KEY,HOST:PORT");
    standbys.start(ValidatorId::Standby(6)).unwrap();
    assert_eq!(admin(&rig, &line)["decision"], 1);
    assert_eq!(admin(&rig, "add-shard")["decision"], 2);
    rig.shell.says("status --shard 1 --wait 100", 0, "site-6");
}

#[test]
fn a_signer_is_shown_shard_seat_and_host_and_a_false_description_is_found_out() {
    let (rig, offline) = (start_planned(1, 1, overlook_standstills), Shell::new());
    let place = format!("is seat 5 of shard 0, at {}", rig.network.member(seat(5)).endpoint);
    rig.shell.says("admin replace 0/5 --dry-run", 0, &place);
    rig.shell.says("admin replace 0/5 --with standby-0 --draft it.json", 0, "is a standby, at");
    offline.write("it.json", &rig.shell.read("it.json"));
    offline.says("admin show it.json", 0, &format!("{place}, says the drafter"));
    let keys = "--key network/operators/operator-0.key --key network/operators/operator-1.key";
    rig.shell.says(&format!("admin sign it.json {keys}"), 0, &format!("{place}, by your genesis"));

    let misleading = rig.shell.read("it.json").replace(&rig.network.member(seat(5)).endpoint, "dead\\u001b[2J:1");
    rig.shell.write("false.json", &misleading);
    rig.shell.says("admin show false.json", 0, "\"dead\\u{1b}[2J:1\", says the drafter. BUT by your genesis");
    rig.shell.says("admin submit false.json", 8, "told its signers otherwise");
    rig.shell.says("admin submit it.json --timeout 100", 0, &place);
}
