//! V4: the access keys that `init` makes, and the commands that change their roles.

use crate::admin::{admin, start_planned};
use crate::rig::{eventually, seat};
use crate::service::Service;
use client::{Question, Unknown};
use protocol::wire::Refusal;
use protocol::{AccessRole, Height};
use serde_json::json;

#[test]
fn each_key_sees_only_what_its_roles_allow_and_is_told_which_it_lacks() {
    let rig = start_planned(2, 0, |plan| plan.government.client_roles = fleet::Government::default().client_roles);
    let shell = &rig.shell;
    let works = |line: &str| shell.command(line).output().unwrap().status.success();
    let warns = || shell.run("status --wait 100 --timeout 100", 0)[0].contains("PRIVACY");
    std::fs::create_dir(shell.path("payer")).unwrap();
    shell.write("payer/genesis.json", &shell.read("network/genesis.json"));
    let payer = shell.json("keygen payer/access.key", 0)["key"].as_str().unwrap().to_owned();
    let gateways = rig.network.access_key().unwrap().public().to_string();

    admin(&rig, &format!("grant-access {payer}"));
    let roles = &shell.json("admin settings --timeout 100", 0)["roles"];
    assert_eq!(roles[&gateways], json!({ "read": true, "follow": false }));
    assert_eq!(roles[&payer], json!({ "read": false, "follow": false }));
    assert!(!warns());

    // Each but the first follows a top-up (Q6).
    let pay = |from: u32| {
        shell.json(&format!("pay --from w{from} --to w{} --amount 1 --dir payer --timeout 100", from + 1), 0)
    };
    let fares = Vec::from_iter((0..6).map(pay));
    shell.says("balance w0 --dir payer --timeout 3000", 6, "lacks the role `read`");
    admin(&rig, &format!("set-roles {payer} read"));
    eventually("it may read", || works("balance w0 --dir payer"));
    shell.says("audit --dir payer --timeout 3000", 6, "lacks the role `follow`");
    shell.says(&format!("admin set-roles {payer} write"), 2, "`read,follow`");

    let _archive = Service::start(&rig, "archive");
    eventually("the archive follows", || works(&format!("lookup {}", fares[0]["id"].as_str().unwrap())));
    eventually("operators audit", || works("audit --timeout 100"));

    for key in [&payer, &gateways] {
        admin(&rig, &format!("set-roles {key} read,follow"));
    }
    assert!(warns());
}

#[test]
fn a_stalled_shard_hears_that_a_role_is_gone_and_the_command_names_those_who_cannot_show_it() {
    let rig = start_planned(1, 0, |_| ());
    rig.kill((4..7).map(seat));
    let take = format!("admin set-roles {} read", rig.network.access_key().unwrap().public());
    let unconfirmed = &rig.shell.events(&take, 6).pop().unwrap()["validators"];
    let names = |doubt: &str, name: &str| unconfirmed[doubt].as_array().unwrap().contains(&json!(name));
    assert!(names("behind", "0/0") && names("silent", "0/6"), "{unconfirmed}");
    let lacks = Err(Unknown::Refused(Refusal::Lacks(AccessRole::Follow)));
    let refuses = |index| rig.ask(seat(index), Question::Blocks(Height(1))) == lacks;
    eventually("those who run refuse it", || (0..4).all(refuses));

    rig.restart((4..7).map(seat));
    rig.shell.says("admin watch --access --timeout 100", 0, "Every validator");
    eventually("all refuse it", || (0..7).all(refuses));
}
