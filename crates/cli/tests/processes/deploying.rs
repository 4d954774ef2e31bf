//! N1: a network whose keys are made on their own hosts. Each host is a folder and a loopback address.

use crate::monitoring::Monitored;
use crate::rig::eventually;
use crate::service::Service;
use crate::shell::{Shell, private_host};
use serde_json::Value;
use std::fs;

struct Host {
    name: String,
    shell: Shell,
}

/// Eight hosts in four sites, which have the topology and have made their keys; and the operator's desk.
fn prepare(more: &str) -> (Shell, Vec<Host>) {
    let desk = Shell::new();
    let [operator, access, rider] =
        ["operator", "access", "rider"].map(|name| desk.json(&format!("keygen {name}.key"), 0)["address"].clone());
    desk.write("balances.csv", &format!("{},1000\n", rider.as_str().unwrap()));
    let hosts: Vec<_> = (0..8).map(|_| Host { name: private_host(), shell: Shell::new() }).collect();
    let mut topology =
        format!("shards = 1\nstandbys = 1\noperators = [{operator}]\nthreshold = 1\naccess_keys = [{access}]\n");
    for (index, Host { name, .. }) in hosts.iter().enumerate() {
        topology += &format!("[[hosts]]\nname = \"{name}\"\nsite = \"site-{}\"\n", index / 2);
    }
    hosts
        .iter()
        .map(|host| &host.shell)
        .chain([&desk])
        .for_each(|it| it.write("topology.toml", &(topology.clone() + more)));
    (desk, hosts)
}

fn gather_keys(desk: &Shell, hosts: &[Host]) -> Vec<Value> {
    let keys: Vec<_> =
        hosts.iter().flat_map(|it| it.shell.events(&format!("deploy keys --host {}", it.name), 0)).collect();
    write_keys(desk, &keys);
    keys
}

fn write_keys(desk: &Shell, keys: &[Value]) {
    desk.write("all.keys", &keys.iter().map(|key| format!("{key}\n")).collect::<String>());
}

fn hand_out(desk: &Shell, dir: &str, host: &Shell) {
    fs::create_dir_all(host.path("network/openings")).unwrap();
    for file in ["genesis.json", "openings/shard-0.bin"] {
        fs::copy(desk.path(dir).join(file), host.path("network").join(file)).unwrap();
    }
}

#[test]
fn a_network_made_from_public_keys_alone_pays_and_outlasts_the_loss_of_a_site() {
    let (desk, hosts) = prepare("");
    let keys = gather_keys(&desk, &hosts);
    assert_eq!((keys.len(), &keys), (15, &gather_keys(&desk, &hosts)), "a second run must make no new key");
    assert!(keys.iter().all(|key| key.as_object().unwrap().keys().eq(["endpoint", "key", "validator"])));
    crate::saved_files::save_as_utf16(&desk, "all.keys");
    let fingerprint = desk.json("deploy genesis --balances balances.csv all.keys", 0)["fingerprint"].clone();
    assert_eq!(
        fingerprint,
        gateway::genesis_hash(fleet::Network::open(desk.path("network")).unwrap().genesis()).to_string()
    );
    let mut made: Vec<_> = fs::read_dir(desk.path("network")).unwrap().map(|it| it.unwrap().file_name()).collect();
    made.sort();
    assert_eq!(made, ["genesis.json", "openings"]);

    let plan = desk.json("deploy plan", 0)["validators"].as_array().unwrap().clone();
    let mut running = Vec::new();
    for Host { name, shell } in &hosts {
        hand_out(&desk, "network", shell);
        assert_eq!(shell.json(&format!("deploy check --host {name}"), 0)["fingerprint"], fingerprint);
        for post in plan.iter().filter(|post| post["host"] == **name) {
            let key = keys.iter().find(|key| key["validator"] == post["validator"]).unwrap()["key"].as_str().unwrap();
            let validator = shell.json(&format!("deploy name {key}"), 0)["validator"].clone();
            assert_eq!(validator, post["validator"]);
            let node = format!("node network/validators/{}", validator.as_str().unwrap());
            running.push((post["site"].clone(), Service::spawn(&mut shell.command(&node))));
        }
    }
    plan.iter().for_each(|post| drop(Monitored(post["monitor"].as_str().unwrap().into()).says("/ready", 200, "ready")));

    fs::copy(desk.path("access.key"), desk.path("network/access.key")).unwrap();
    let payee = desk.json("keygen payee.key", 0)["address"].as_str().unwrap().to_owned();
    let pay = format!("pay --from rider.key --to {payee} --amount 250 --allow-duplicate --timeout 100");
    desk.json(&pay, 0);
    desk.says(&pay.replace(&payee, &fleet::Derived::Merchant(3).address().to_string()), 1, "m3 is a demo account");
    let leaders = &plan[7];
    assert_eq!(
        desk.json("status --shard 0 --wait 100 --timeout 100", 0)["shards"][0]["members"][0]["site"],
        leaders["site"]
    );

    running.retain(|(site, _)| *site != leaders["site"]);
    desk.json(&pay, 0);
    assert_eq!(desk.json(&format!("balance {payee} --timeout 100"), 0)["balance"], 500);
    eventually("the books are audited", || desk.command("audit --timeout 500").output().unwrap().status.success());
}

#[test]
fn the_making_of_keys_can_be_run_again_after_it_was_killed() {
    let (_desk, hosts) = prepare("");
    let (shell, keys) = (&hosts[0].shell, format!("deploy keys --host {}", hosts[0].name));
    // The system ends it when it fills the first segment of the first log.
    let limited = format!("ulimit -c 0; ulimit -f 16; exec '{}' {keys}", crate::shell::BINARY);
    let killed = std::process::Command::new("sh").args(["-c", &limited]).current_dir(shell.path("")).output().unwrap();
    let mut folders = fs::read_dir(shell.path("network/validators")).unwrap();
    assert!(!killed.status.success() && folders.next().unwrap().unwrap().path().join(node::DATA_FOLDER).exists());

    assert_eq!(shell.events(&keys, 0), shell.events(&keys, 0));
}

#[test]
fn keys_that_are_missing_doubled_or_slipped_in_are_found_out() {
    let (desk, hosts) = prepare("");
    let keys = gather_keys(&desk, &hosts);
    let stranger = desk.json("keygen stranger.key", 0)["key"].clone();
    let with = |field: &str, value: Value| {
        let mut changed = keys.clone();
        changed[0][field] = value;
        changed
    };
    let genesis = "deploy genesis --balances balances.csv all.keys";
    for (keys, phrase) in [
        (keys[1..].to_vec(), format!("run `ridgeline deploy keys` on {}", hosts[0].name)),
        ([keys.clone(), with("key", stranger.clone())].concat(), "two different keys".into()),
        (with("endpoint", "elsewhere:1".into()), "from another topology".into()),
        (with("key", keys[1]["key"].clone()), "listed twice".into()),
    ] {
        write_keys(&desk, &keys);
        desk.refuses(genesis, 1, &phrase);
    }

    let (host, check) = (&hosts[0].shell, format!("deploy check --host {}", hosts[0].name));
    write_keys(&desk, &with("key", stranger));
    desk.json(&format!("{genesis} --dir swapped"), 0);
    hand_out(&desk, "swapped", host);
    host.refuses(&check, 1, "another key than the one made here");

    write_keys(&desk, &keys);
    let (topology, address) = (desk.read("topology.toml"), desk.json("address stranger.key", 0)["address"].clone());
    desk.write("topology.toml", &topology.replace("operators = [", &format!("operators = [{address}, ")));
    desk.json(&format!("{genesis} --dir usurped"), 0);
    hand_out(&desk, "usurped", host);
    host.refuses(&check, 1, "other operators");

    // R3: once there is a genesis, a lost key is not made anew.
    fs::remove_dir_all(host.path("network/validators")).unwrap();
    host.refuses(&format!("deploy keys --host {}", hosts[0].name), 1, "has no key, and the genesis is made");
}

/// Whoever assembles the genesis is trusted with the balances, and with nothing else.
#[test]
fn a_genesis_that_would_not_serve_does_not_pass_the_check() {
    let (desk, hosts) = prepare("");
    for shell in hosts.iter().map(|host| &host.shell).chain([&desk]) {
        shell.write("topology.toml", &shell.read("topology.toml").replace("shards = 1", "shards = 2"));
    }
    gather_keys(&desk, &hosts);
    desk.json("deploy genesis --balances balances.csv all.keys", 0);
    let (host, check) = (&hosts[0].shell, "deploy check --validator shard-gov-seat-0");
    hand_out(&desk, "network", host);
    host.json(check, 0);

    let mut passed = Vec::new();
    let next_year = crate::rig::now() + std::time::Duration::from_secs(365 * 86_400);
    for (field, value, phrase) in [
        ("/directory/version", Value::from(u64::MAX - 2), "not of version 0"),
        // Every expiry before it is closed, so the shards get ready, and then refuse all fares and commands.
        ("/time", next_year.0.into(), "ahead of this machine's clock"),
        ("/directory/placement/1/0", 16_383.into(), "evenly"),
    ] {
        let mut genesis: Value = serde_json::from_str(&desk.read("network/genesis.json")).unwrap();
        *genesis.pointer_mut(field).unwrap() = value;
        host.write("network/genesis.json", &genesis.to_string());
        let output = host.command(check).output().unwrap();
        if output.status.code() != Some(1) || !String::from_utf8_lossy(&output.stderr).contains(phrase) {
            passed.push((field, output));
        }
    }
    assert!(passed.is_empty(), "{passed:#?}");
}

/// It would show the fingerprint that the other hosts have.
#[test]
fn a_false_genesis_cannot_have_the_check_seem_to_pass() {
    let (desk, hosts) = prepare("");
    gather_keys(&desk, &hosts);
    desk.json("deploy genesis --balances balances.csv all.keys", 0);
    let (host, genesis) = (&hosts[0].shell, desk.read("network/genesis.json"));
    hand_out(&desk, "network", host);
    for gap in ["\\n".repeat(100), " ".repeat(8000)] {
        let lie = format!("{gap}It fits the topology and the keys here.");
        let as_field = genesis.replacen('{', &format!("{{\"{lie}\": 0,"), 1);
        for false_genesis in [as_field, genesis.replacen(&hosts[0].name, &lie, 1)] {
            host.write("network/genesis.json", &false_genesis);
            let output = host.command(&format!("deploy check --host {}", hosts[0].name)).output().unwrap();
            let said = String::from_utf8(output.stderr).unwrap();
            assert!(said.starts_with("error") && said.lines().count() == 1 && said.len() < 800, "{said}");
        }
    }
}

#[test]
fn under_kubernetes_each_validator_makes_its_key_in_a_folder_of_its_own() {
    let settings = "namespace = 'tollway'\nimage = 'ridgeline'\nstorage_class = 'fast'\nstorage_gib = 1\nmemory_mib = 1\nmillicores = 1";
    let (desk, hosts) = prepare(&format!("[kubernetes]\n{settings}"));
    let plan = desk.json("deploy plan", 0)["validators"].as_array().unwrap().clone();
    let make = |post: &Value| {
        let name = post["validator"].as_str().unwrap();
        let dir = if name == "shard-0-seat-2" { "network" } else { name };
        hosts[0].shell.json(&format!("deploy keys --validator {name} --dir {dir}"), 0)
    };
    let keys: Vec<_> = plan.iter().map(make).collect();
    assert_eq!(keys[9]["endpoint"], "shard-0-seat-2.tollway.svc:7000");
    write_keys(&desk, &keys);
    desk.json("deploy genesis --balances balances.csv all.keys", 0);

    let (pod, check) = (&hosts[0].shell, "deploy check --validator shard-0-seat-2");
    pod.refuses(check, 1, "it has no genesis.json");
    hand_out(&desk, "network", pod);
    pod.json(check, 0);
    // As it is while it is being copied.
    pod.write("network/openings/shard-0.bin", "");
    pod.refuses(check, 1, "cannot start from");
}

#[test]
fn nothing_is_made_from_a_topology_that_has_a_key_of_the_example_or_of_a_demo() {
    let (shell, example) = (Shell::new(), include_str!("../../../../deploy/topology.toml"));
    let theirs: Vec<_> = example.split('"').filter(|text| text.starts_with("toll1")).collect();
    let address = |line: &str| shell.json(line, 0)["address"].as_str().unwrap().to_owned();
    let ours: Vec<_> = (0..theirs.len()).map(|number| address(&format!("keygen {number}.key"))).collect();
    let edited = theirs.iter().zip(&ours).fold(example.to_owned(), |text, (old, new)| text.replace(old, new));
    let make_keys = "deploy keys --host north-1.example";

    shell.write("topology.toml", example);
    shell.says("deploy plan", 0, "from the example");
    for step in
        [make_keys, "deploy genesis --wallets 1 all.keys", "deploy check --host north-1.example", "deploy files out"]
    {
        shell.refuses(step, 1, "from the example");
    }
    for (forgotten, own) in theirs.iter().zip(&ours) {
        shell.write("topology.toml", &edited.replace(own, forgotten));
        shell.refuses(make_keys, 1, &forgotten[..16]);
    }
    shell.write("topology.toml", &edited.replace(&ours[0], &address("address w7")));
    shell.refuses(make_keys, 1, "`operators` has the demo account w7");

    shell.write("topology.toml", &edited);
    shell.events(make_keys, 0);
}

#[test]
fn a_deployed_network_begins_paused_so_that_late_hosts_keep_their_seats() {
    let (desk, hosts) = prepare("");
    gather_keys(&desk, &hosts);
    desk.says("deploy genesis --balances balances.csv all.keys", 0, "admin resume");
    assert!(node::read_genesis(&desk.path("network/genesis.json")).unwrap().constitution.policy.paused);
}

/// M8, G4. A network whose capacity is 10,000, as those of format 4 have, gets validators like the ones that it has.
#[test]
fn init_deploy_and_standby_give_a_shard_the_rate_that_its_policy_needs() {
    let rate = |shell: &Shell, validator: &str| {
        node::NodeConfig::load(&shell.path("network/validators").join(validator)).unwrap().validator.shard_rate
    };
    for (setting, expected) in
        [("paused=false", 30_000), ("capacity_per_s=10000", 10_000), ("capacity_per_s=50000", 60_000)]
    {
        let shell = Shell::new();
        shell.run(&format!("init --wallets 1 --host {} --policy {setting}", private_host()), 0);
        shell.run(&format!("standby {}:7000", private_host()), 0);
        let (_, hosts) = prepare(&format!("[policy]\n{setting}\n"));
        let keys = hosts[0].shell.events(&format!("deploy keys --host {}", hosts[0].name), 0);
        let deployed = rate(&hosts[0].shell, keys[0]["validator"].as_str().unwrap());

        assert_eq!([rate(&shell, "shard-0-seat-0"), rate(&shell, "standby-0"), deployed], [expected; 3], "{setting}");
    }
}

#[test]
fn hosts_get_ten_minutes_beside_other_settings_and_a_genesis_of_rules_4_still_passes_the_check() {
    let (desk, hosts) = prepare("[policy]\nslow_ms = 70\n");
    gather_keys(&desk, &hosts);
    desk.json("deploy genesis --balances balances.csv all.keys", 0);
    let mut genesis = node::read_genesis(&desk.path("network/genesis.json")).unwrap();
    let policy = &mut genesis.constitution.policy;
    assert_eq!((policy.dead_after_ms, policy.slow_ms), (600_000, 70));

    policy.capacity_per_s = 10_000;
    (policy.dead_after_ms, genesis.version, genesis.roles) = (10_000, 4, Vec::new());
    desk.write("network/genesis.json", &serde_json::to_string(&genesis).unwrap());
    hand_out(&desk, "network", &hosts[0].shell);
    hosts[0].shell.json(&format!("deploy check --host {}", hosts[0].name), 0);
    prepare("[policy]\ndead_after = 1\n").0.says("deploy plan", 1, "unknown field `dead_after`");
}

#[test]
fn validators_on_separate_machines_space_their_blocks_less_readily_than_those_that_share_one() {
    let factor = |shell: &Shell| {
        let folder = fs::read_dir(shell.path("network/validators")).unwrap().next().unwrap().unwrap().path();
        node::NodeConfig::load(&folder).unwrap().validator.block_spacing_factor
    };
    let ([together, apart], (_, hosts)) = ([Shell::new(), Shell::new()], prepare(""));
    together.run("init --wallets 1 --ignore-size", 0);
    apart.write("endpoints", &(0..14).map(|_| format!("{}:7000\n", private_host())).collect::<String>());
    apart.run("init --wallets 1 --endpoints endpoints", 0);
    hosts[0].shell.run(&format!("deploy keys --host {}", hosts[0].name), 0);

    assert_eq!([&together, &apart, &hosts[0].shell].map(factor), [6, 2, 2]);
}

/// D6.
#[test]
fn an_export_opens_a_deployment_but_not_with_the_old_validators_keys() {
    let ((old, old_hosts), (desk, hosts)) = (prepare(""), prepare(""));
    gather_keys(&old, &old_hosts);
    old.json("deploy genesis --balances balances.csv all.keys", 0);
    fs::copy(old.path("access.key"), old.path("network/access.key")).unwrap();
    let _archive = Service::spawn(&mut old.command("archive"));
    let export = || old.command("export last --archive network/archive.sqlite").output().unwrap().status.success();
    eventually("it is exported", export);
    old.says("deploy genesis --dir new --balances last all.keys", 1, "make new keys on every host");

    gather_keys(&desk, &hosts);
    desk.json(&format!("deploy genesis --balances {} all.keys", old.path("last").display()), 0);
    let [old, new] = [&old, &desk].map(|it| fleet::Network::open(it.path("network")).unwrap());
    assert_eq!((new.genesis().supply().0, &new.cut().unwrap().unwrap().genesis), (1000, &**old.genesis()));
    hand_out(&desk, "network", &hosts[0].shell);
    hosts[0].shell.json(&format!("deploy check --host {}", hosts[0].name), 0);
}
