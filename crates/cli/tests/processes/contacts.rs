//! Clients of a network in which no validator of the genesis is left.

use crate::admin::{self, admin};
use crate::rig::{Rig, eventually, seats_of};
use crate::service::{Service, gateway};
use client::SavedReceipt;
use fleet::Derived::{Merchant, Wallet};
use protocol::{PublicKey, ShardId};
use std::fs;
use std::path::PathBuf;

/// A client's machine, which has only the genesis, the access key and the opening balances.
fn new_machine(rig: &Rig, name: &str) {
    fs::create_dir_all(rig.shell.path(name).join("openings")).unwrap();
    for file in ["genesis.json", "access.key", "openings/shard-0.bin"] {
        fs::copy(rig.shell.path("network").join(file), rig.shell.path(name).join(file)).unwrap();
    }
}

fn checkpoint_of(rig: &Rig, machine: &str) -> PathBuf {
    rig.shell.path(&format!("{machine}/client/checkpoint-{:.8}", rig.network.genesis().network))
}

#[test]
fn commands_gateways_and_archives_start_from_their_checkpoints_or_from_contacts() {
    let rig = admin::start(1, 14);
    let shell = &rig.shell;
    ["front", "back", "newcomer"].into_iter().for_each(|name| new_machine(&rig, name));
    let serve = |dir: &str| gateway(&rig, &format!("--dir {dir} --anonymous pay,balance:all"));
    let (idle_gateway, archive) = (serve("front"), Service::start(&rig, "archive --dir back"));

    // f8-clients-14: as a refund service's before its first report.
    let connector = client::Connector { checkpoint_file: None, ..rig.network.connector().unwrap() };
    let unused = rig.block_on(async { connector.connect(Default::default()) });

    let first: Vec<_> = [ShardId(0), ShardId::GOVERNANCE].into_iter().flat_map(seats_of).collect();
    for id in &first {
        admin(&rig, &format!("replace {id}"));
    }
    eventually("all of them have retired", || first.iter().all(|&id| !node::is_running(&rig.network.folder(id))));
    let fare = rig.fare(Wallet(3), Merchant(1), 1);
    assert!(rig.block_on(unused.pay(fare, std::time::Duration::from_secs(30))).receipt().is_some());
    assert_eq!(idle_gateway.1.pay(&rig.fare(Wallet(1), Merchant(1), 1)).status, 200);
    for machine in ["front", "back"] {
        eventually("it has saved a checkpoint", || checkpoint_of(&rig, machine).exists());
    }
    drop((idle_gateway, archive));

    // Each of these is a new process.
    shell.json("pay --from w0 --to m0 --amount 250 --timeout 100", 0);
    let (_gateway, api) = serve("front");
    assert_eq!(api.pay(&rig.fare(Wallet(1), Merchant(1), 1)).status, 200);
    assert_eq!(api.get_patiently(&format!("/v1/accounts/{}/balance", Wallet(0).address())).status, 200);
    // It was killed, and the new validators never had the oldest blocks.
    let _archive = Service::start(&rig, "archive --dir back --accept-gaps");
    eventually("the archive follows the new validators", || {
        let id = rig.pay(&[rig.fare(Wallet(2), Merchant(2), 1)])[0].receipt().unwrap().settlement.id;
        shell.command(&format!("lookup {id} --dir back --timeout 2")).output().unwrap().status.success()
    });

    // As if the shard had replaced more validators than a saved receipt has room for.
    let receipt = rig.pay(&[rig.fare(Wallet(2), Merchant(2), 1)])[0].receipt().unwrap().clone();
    let saved = SavedReceipt::within(3000, &receipt, &rig.block_on(rig.client.committees()).unwrap());
    shell.write("short.json", &serde_json::to_string(&saved).unwrap());
    shell.says("verify short.json --dir newcomer --offline", 6, "Copy the payer's checkpoint");
    assert_eq!(shell.json("verify short.json --offline", 0)["outcome"], "paid");

    let balance = |timeout| format!("balance w0 --dir newcomer --timeout {timeout}");
    shell.says(&balance(1), 6, "ridgeline contacts");
    let contacts = String::from_utf8(shell.command("contacts --timeout 100").output().unwrap().stdout).unwrap();
    shell.write("newcomer/contacts", &format!("{contacts}nonsense\n"));
    shell.says("pay --from w0 --to m0 --amount 1 --dir newcomer", 1, "line 8 of newcomer/contacts");
    // One that is gone, one that has another key than it is said to, and one that is right.
    let (gone, right) = (rig.network.member(first[0]), contacts.lines().next().unwrap());
    let wrong = format!("{} {}", PublicKey([9; 32]), right.split_once(' ').unwrap().1);
    shell.write(
        "newcomer/contacts",
        &format!("# From the operators\n{} {}\n{wrong}\n{right}\n", gone.key, gone.endpoint),
    );
    assert_eq!(shell.json(&balance(100), 0)["balance"], 9750);

    let checkpoint = checkpoint_of(&rig, "newcomer");
    let whole = fs::read(&checkpoint).unwrap();
    let mut flipped = whole.clone();
    flipped[100] ^= 1;
    for damaged in [&whole[..whole.len() / 2], &flipped] {
        fs::write(&checkpoint, damaged).unwrap();
        assert_eq!(shell.json(&balance(100), 0)["balance"], 9750);
    }
    fs::remove_file(shell.path("newcomer/contacts")).unwrap();
    shell.json("status --dir newcomer --wait 100 --timeout 100", 0);
    shell.json("audit --dir newcomer --timeout 500", 0);
}

#[test]
fn validators_find_the_network_after_every_seat_has_changed_hands() {
    // Standbys of the genesis would be found where it lists them. These come later.
    let rig = admin::start(1, 0);
    new_machine(&rig, "elsewhere");
    let host = rig.network.member(crate::rig::seat(0)).endpoint.rsplit_once(':').unwrap().0.to_owned();
    let make = |port| (port, rig.shell.json(&format!("standby {host}:{port} --dir elsewhere"), 0)["key"].clone());
    let made: Vec<_> = (7900..7915).map(make).collect();
    let elsewhere = crate::rig::supervise(fleet::Network::open(rig.shell.path("elsewhere")).unwrap());
    elsewhere.start_all(&|_| ()).unwrap();
    for (port, key) in made {
        admin(&rig, &format!("add-standby {} {host}:{port}", key.as_str().unwrap()));
    }
    let first: Vec<_> = [ShardId(0), ShardId::GOVERNANCE].into_iter().flat_map(seats_of).collect();
    for id in &first {
        admin(&rig, &format!("replace {id}"));
    }
    eventually("all of them have retired", || first.iter().all(|&id| !node::is_running(&rig.network.folder(id))));
    let state = || rig.block_on(rig.client.governance(crate::rig::DEADLINE)).unwrap().state;
    let directory = state().directory().clone();
    let keys = [directory.committee(ShardId(0)).unwrap().members[3].key, directory.standbys[0].key];
    let processes =
        || keys.map(|key| state().report(&key).map(|health| (health.process, health.observations().is_some())));
    eventually("both report", || processes().iter().all(Option::is_some));

    let [seated, spare] = keys.map(|key| elsewhere.network().find(&key).unwrap());
    let before = processes();
    [seated, spare].into_iter().for_each(|id| elsewhere.kill(id).unwrap());
    fs::remove_dir_all(elsewhere.network().folder(seated).join(node::DATA_FOLDER)).unwrap();
    [seated, spare].into_iter().for_each(|id| elsewhere.start(id).unwrap());
    eventually("governance hears from both new processes", || {
        processes()
            .iter()
            .zip(before)
            .all(|(now, before)| now.zip(before).is_some_and(|(now, before)| now.0 != before.0 && now.1 == before.1))
    });
}
