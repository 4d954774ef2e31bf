//! P13, P16, P17: what a back office's jobs do and say when an archive lags, a key changes or a limit is in the way.

use crate::back_office::{PREPARE, RUN, at_once, books, with_archive};
use crate::indexes::Part;
use crate::recipes::{id_of, keygen, run};
use crate::recovery::await_archive;
use crate::rig::{DEADLINE, Rig, eventually, now};
use fleet::Derived::{Merchant, Wallet};
use office::payout::Plan;
use office::{Authority, Office};
use protocol::{Amount, Authorize, AuthorizeOnce, Idempotency, IdempotencyKey, ShardId, fixtures};
use serde_json::json;
use std::time::Duration;

fn card(rig: &Rig, file: &str, limit: u64) -> String {
    let id = id_of(rig, &format!("card issue --owner m0 --key {} --limit {limit}", keygen(rig, file)));
    format!("--account m0 --under {id} --signer {file}")
}

/// As `payout prepare` makes it for the first part of pay.csv.
fn first_hold(rig: &Rig, sum: u64) -> String {
    let hash = &run(rig, &format!("{PREPARE} --dry-run"), 0)["hash"];
    let reference = format!("payout {:.48}/0", hash.as_str().unwrap());
    let (idempotency, until) =
        (Idempotency::new(IdempotencyKey::of_text(&reference)), now() + Duration::from_secs(3600));
    let reference = reference.parse().unwrap();
    let terms = Authorize { reserve: true, until, reference, ..fixtures::card(Merchant(0).address().0, sum) };
    let terms = AuthorizeOnce { idempotency, terms };
    let made = rig.block_on(rig.client.submit(rig.operation(Merchant(0), &Merchant(0).key(), terms), DEADLINE));
    made.receipt().unwrap().settlement().id.to_string()
}

#[test]
fn an_archive_that_lacks_the_shard_which_an_account_has_left_gets_no_payout_paid_again() {
    let (_archive, rig) = with_archive(2);
    keygen(&rig, "second.key");
    let second = Part::both(&rig, "--database second.sqlite --key second.key");
    let (mut shares, home) = (Vec::from(second), rig.shard_of(Merchant(0)).0);
    await_archive(&rig, "second.sqlite", &[ShardId(0), ShardId(1)]);
    drop(shares.remove(home.into()));
    rig.shell.write("pay.csv", "w1,1200,wage\n");
    run(&rig, PREPARE, 0);
    run(&rig, RUN, 0);
    rig.shell.events(&format!("admin place {} --to {}", Merchant(0).address(), 1 - home), 0);

    let prepare = format!("{PREPARE}2 --database second.sqlite");
    rig.shell.says(&format!("{prepare} --state first --timeout 100"), 1, "were prepared before");
    rig.shell.says(&format!("{prepare} --state second --recover --timeout 3"), 6, "unknown");
    assert_eq!(books(&rig, "m0"), json!([100_000_000 - 1200, 0]));
}

#[test]
fn a_mandate_that_has_just_become_final_is_collected_by_a_client_that_has_not_seen_it() {
    let (_archive, rig) = with_archive(1);
    let (genesis, shop) = (rig.network.genesis(), Merchant(0));
    let archive =
        archive::Archive::new(archive::Location::Local(rig.shell.path("network/archive.sqlite")), genesis.clone());
    let (client, network, token) = (rig.another_client(), genesis.network, Default::default());
    let office = Office { client, archive, network, patience: DEADLINE, token };
    for rider in (0..200).map(Wallet) {
        let terms = Authorize { payees: vec![shop.address()], ..fixtures::card(shop.address().0, 9) };
        let made = rig.block_on(rig.client.submit(rig.operation(rider, &rider.key(), terms), DEADLINE));
        let under =
            Authority { account: rider.address(), id: made.receipt().unwrap().settlement().id, key: &shop.key() };
        let collected = rig.block_on(office.clone().collect(under, shop.address(), Amount(9), &Default::default()));
        assert_eq!(collected.map(|it| it.debited), Ok(Amount(9)));
    }
}

#[test]
fn releasing_holds_ends_as_unknown_while_the_archive_is_down() {
    let (archive, rig) = with_archive(1);
    assert_eq!(run(&rig, "holds release", 0)["released"], 0);
    archive.stop();
    assert_eq!(rig.shell.json("holds release --timeout 5", 6)["code"], "behind");
}

#[test]
fn any_key_learns_what_became_of_a_payout_and_a_spoiled_hold_hides_no_others_lines() {
    let (_archive, rig) = with_archive(1);
    rig.shell.write("pay.csv", &"w1,1,wage\n".repeat(600));
    run(&rig, &PREPARE.replace("--signer m0", &card(&rig, "till.key", 600)), 0);
    let plan: Plan = serde_json::from_str(&rig.shell.read("plan")).unwrap();
    run(&rig, &format!("capture {} --account m0 --signer till.key --to w2=3", plan.holds[1]), 0);
    run(&rig, &format!("close {} --account m0 --signer till.key", plan.holds[2]), 0);
    for signer in ["till.key", "m0"] {
        let ended = run(&rig, &RUN.replace("m0", signer), 3);
        let fates = json!([ended["paid"], ended["unknown_lines"], ended["unpaid_lines"]]);
        assert_eq!(fates, json!([256, Vec::from_iter(257..=512), Vec::from_iter(513..=600)]));
    }
    rig.shell.says(&format!("{PREPARE} --timeout 100"), 1, "were prepared before");
}

#[test]
fn a_payout_that_its_card_cannot_bear_locks_nothing_and_two_prepares_at_once_use_the_limit_once() {
    let (_archive, rig) = with_archive(1);
    rig.shell.write("pay.csv", &"w1,1,wage\n".repeat(2048));
    assert_eq!(run(&rig, &PREPARE.replace("--signer m0", &card(&rig, "small.key", 2047)), 3)["outcome"], "denied");
    assert_eq!(books(&rig, "m0")[1], 1);
    let prepare = PREPARE.replace("--signer m0", &card(&rig, "till.key", 2048 + 256));
    assert_eq!(at_once(&rig, "m0", [1, 2].map(|plan| format!("{prepare}{plan}"))), [0, 0]);
    assert_eq!((rig.shell.read("plan1"), &books(&rig, "m0")[1]), (rig.shell.read("plan2"), &json!(10)));
}

#[test]
fn a_prepare_that_cannot_finish_names_the_holds_that_stay_and_the_way_on() {
    let (_archive, rig) = with_archive(1);
    rig.shell.write("pay.csv", &"w1,1,wage\n".repeat(300));
    let hold = first_hold(&rig, 256);
    // Another hold of the second part's sum is taken for that part's, so only the ledger finds that there is no room.
    run(&rig, &format!("hold --signer m0 --key {} --amount 44", Merchant(0).address()), 0);
    run(&rig, &format!("pay --from m0 --to m1 --amount {}", 100_000_000 - 340), 0);
    rig.shell.says(&format!("{PREPARE} --timeout 100"), 3, &hold);
    run(&rig, &format!("close {hold} --signer m0"), 0);
    rig.shell.says(&format!("{PREPARE} --timeout 100"), 1, "give another --name");
    assert_eq!(books(&rig, "m0"), json!([340, 1]));
}

#[test]
fn a_capture_that_is_repeated_is_not_called_unpaid() {
    let (_archive, rig) = with_archive(1);
    let hold = id_of(&rig, &format!("hold --signer w0 --key {} --to m0 --amount 900", keygen(&rig, "office.key")));
    let order = format!("{hold} --account w0 --signer office.key --to m0");
    let [first, again] = [(); 2].map(|()| id_of(&rig, &format!("capture {order}=420")));
    assert_eq!(first, again);
    rig.shell.says(
        &format!("capture {order}=420 --state other --timeout 100"),
        3,
        "an earlier capture may have been paid",
    );
    assert_eq!(run(&rig, &format!("collect {order} --owed 0 --state other"), 0)["total"], 420);
}

#[test]
fn a_cards_period_is_shown_as_it_is_and_so_is_its_end() {
    let rig = Rig::start(1);
    let issue = format!("card issue --owner w0 --key {} --limit 100 --timeout 100", keygen(&rig, "card.key"));
    ["1month", "1M", "1year"].iter().for_each(|it| rig.shell.says(&format!("{issue} --per {it}"), 2, "Give days"));
    rig.shell.says(&format!("{issue} --per 31days"), 0, "100 per 31 days");
    rig.shell.says(&format!("{issue} --per 1m --valid-for 15s"), 0, "100 per minute");
    let last = || run(&rig, "authorizations w0", 0)["authorizations"][1].clone();
    eventually("it has lapsed", || last()["lapsed"] == true);
    assert_eq!(last()["remaining"], 0);
}
