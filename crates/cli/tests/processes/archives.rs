//! Archives as processes, beside real validators, and a merchant who reads them.

use crate::admin::{self, admin};
use crate::books::Books;
use crate::rig::{DEADLINE, MERCHANTS, Rig, SHARD, eventually, now, seat, seats_of};
use crate::service::{Caller, Service, add_token, decode, gateway};
use client::{Payment, Question, ReadToken, Unknown};
use fleet::Derived::{Merchant, Wallet};
use fleet::Tuning;
use protocol::wire::{Archived, Refusal};
use protocol::{Committees, Height, Receipt, SecretKey, TransferId, Zip215};
use serde_json::Value;
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

fn token_of(payments: &[Payment]) -> ReadToken {
    let mut token = ReadToken::default();
    payments.iter().for_each(|payment| token.observe_receipt(payment.receipt().unwrap()));
    token
}

/// Every page of a merchant's history, oldest first.
fn history(api: &Caller, merchant: u64) -> Vec<Value> {
    let (mut items, mut cursor) = (Vec::new(), Some(String::new()));
    while let Some(after) = cursor {
        let page = api.get_patiently(&format!("/v1/accounts/{}/history?limit=40{after}", Merchant(merchant).address()));
        items.extend(page.json["items"].as_array().unwrap_or_else(|| panic!("{page:?}")).clone());
        cursor = page.json["next"].as_str().map(|next| format!("&cursor={next}"));
    }
    items.reverse();
    items
}

/// Each merchant's history is exactly the fares that were paid to it, and ends at its proven balance.
pub fn assert_archived(rig: &Rig, database: &str, payments: &[Payment]) {
    let (_gateway, api) = gateway(rig, &format!("--anonymous history:all,balance:all --archive {database}"));
    let api = api.with("Read-Token", token_of(payments));
    for merchant in 0..MERCHANTS {
        let address = Merchant(merchant).address();
        let receipts = payments.iter().filter_map(Payment::receipt).filter(|receipt| receipt.transfer.payee == address);
        let expected: BTreeSet<_> = receipts.map(|receipt| receipt.settlement.id.to_string()).collect();
        let listed = history(&api, merchant);
        assert_eq!(listed.len(), expected.len());
        assert_eq!(
            BTreeSet::from_iter(listed.iter().map(|it| it["transfer"]["id"].as_str().unwrap().into())),
            expected
        );
        let proven = api.get_patiently(&format!("/v1/accounts/{address}/balance"));
        assert_eq!(listed.last().unwrap()["balance"], proven.json["balance"]);
    }
}

/// It is killed while fares flow, and once its index is lost too. A merchant follows its feed throughout.
#[test]
fn an_archive_survives_crashes_with_no_gap_and_no_double() {
    let (rig, database) = (Rig::start(2), "archive.index");
    let start = || Service::start(&rig, &format!("archive --database {database} --checkpoint-every 100000"));
    let mut archive = start();
    let (_gateway, api) = gateway(&rig, &format!("--anonymous history:all --archive {database}"));
    let (mut payments, mut fed) = (Vec::new(), Vec::<Value>::new());
    let mut read_feed = |at_least: usize| {
        eventually("the feed has moved on", || {
            let cursor = fed.last().map(|last| format!("?cursor={}", last["cursor"].as_str().unwrap()));
            let page = api.get(&format!("/v1/accounts/{}/feed{}", Merchant(0).address(), cursor.unwrap_or_default()));
            fed.extend(page.json["items"].as_array().into_iter().flatten().cloned());
            fed.len() >= at_least
        });
    };
    for round in 0..8 {
        let mut flying = rig.send(&rig.fares(600), DEADLINE);
        read_feed(round * 30 + 1);
        flying.wait_for(300);
        drop(archive);
        if round == 4 {
            crate::history::replace_index(&rig, database, None);
        }
        archive = start();
        payments.extend(flying.finish());
    }
    read_feed(8 * 30);
    assert_archived(&rig, database, &payments);
    assert_eq!(fed, history(&api, 0));
    archive.stop();
}

#[test]
fn a_merchant_finds_its_own_transfers_and_is_told_when_the_archive_is_behind() {
    let rig = Rig::start(2);
    let (shop, today) = (Merchant(0).address(), archive::calendar::show(now())[..10].to_owned());
    let tokens = [0, 1].map(|n| add_token(&rig, &format!("m{n}"), &format!("history:{}", Merchant(n).address())));
    let pays = add_token(&rig, "gate", "pay");
    let (_gateway, nobody) = gateway(&rig, "--archive network/archive.sqlite");
    let gate = nobody.bearing(&pays);
    let [api, rival] = tokens.map(|token| nobody.bearing(&token));
    assert_eq!(api.get(&format!("/v1/accounts/{shop}/history")).kind(), (503, "archive-down"));

    let archive = Service::start(&rig, "archive");
    let first = rig.shell.json("pay --from w0 --to m0 --amount 250 --reference order-1 --timeout 100", 0);
    let id = first["id"].as_str().unwrap();
    let found = api.get_patiently(&format!("/v1/transfers/{id}"));
    assert_eq!((&found.json["outcome"], &found.json["receipt"]["id"]), (&"paid".into(), &id.into()));
    assert_eq!(rival.get_patiently(&format!("/v1/transfers/{id}")).kind(), (403, "forbidden"));
    assert_eq!(api.get_patiently(&format!("/v1/transfers/{}", "0".repeat(64))).kind(), (404, "not-found"));
    rig.shell.json(&format!("lookup {} --timeout 100", "0".repeat(64)), 9);
    assert_eq!(rig.shell.json(&format!("lookup {id} --receipt old.json --timeout 100"), 0)["balance"], 9_750);
    assert_eq!(rig.shell.json("verify old.json", 0)["id"], id);

    archive.stop();
    let second = gate.pay(&rig.fare(Wallet(1), Merchant(0), 40));
    let (api, id) = (api.having_seen(&second), second.json["receipt"]["id"].as_str().unwrap());
    let pages = ["history?", "transfers?reference=a&", &format!("statements/{today}?")]
        .map(|it| format!("accounts/{shop}/{it}"));
    for path in pages.into_iter().chain([format!("transfers/{id}?")]) {
        assert_eq!(api.get(&format!("/v1/{path}wait_ms=0")).kind(), (503, "behind"));
    }
    let third = rig.shell.json("pay --from m0 --to w2 --amount 9 --timeout 100", 0);
    rig.shell.says(&format!("lookup {} --timeout 0", third["id"].as_str().unwrap()), 6, "behind");
    rig.shell.says("history m0 --timeout 0", 6, "behind");

    let _archive = Service::start(&rig, "archive");
    let feed = Service::start(&rig, "feed m0");
    let fed = [(); 3].map(|()| feed.json());
    assert_eq!(fed[2]["balance"], 100_000_281);
    assert_eq!(
        Service::start(&rig, &format!("feed m0 --cursor {}", fed[0]["cursor"].as_str().unwrap())).json(),
        fed[1]
    );
    assert_eq!(rig.shell.json("history m0 --limit 1 --timeout 100", 0)["items"][0], fed[2]);
    assert_eq!(rig.shell.json("history m0 --reference order-1 --timeout 100", 0)["items"][0]["id"], first["id"]);
    assert_eq!(
        api.get_patiently(&format!("/v1/accounts/{shop}/transfers?reference=order-1")).json["items"][0]["id"],
        first["id"]
    );

    // Midnight may have passed meanwhile, so it is the day of the last movement that ends at the balance.
    let day = &fed[2]["time"].as_str().unwrap()[..10];
    assert!(api.get_patiently(&format!("/v1/accounts/{shop}/statements/{day}")).text.ends_with(",100000281,,,,\r\n"));
    rig.shell.says(&format!("statement m0 {day} --timeout 100"), 0, ",100000281,,,,\r\n");
}

pub fn short_log(tuning: &mut Tuning) {
    (tuning.store.retain_bytes, tuning.store.segment_bytes) = (0, 64 << 10);
    (tuning.validator.snapshot_every_bytes, tuning.validator.recent_blocks_bytes) = (128 << 10, 0);
}

pub fn has_first_block(rig: &Rig, id: fleet::ValidatorId) -> bool {
    loop {
        match rig.ask(id, Question::Blocks(Height(1))) {
            Err(Unknown::Refused(Refusal::Gone)) => return false,
            Err(_) => {}
            Ok(_) => return true,
        }
    }
}

#[test]
fn validators_keep_their_log_for_the_configured_archive_and_for_nobody_else() {
    let key = SecretKey::derived("archive", 0);
    let rig = Rig::tuned(1, |tuning| {
        short_log(tuning);
        tuning.validator.archives = vec![key.public()];
    });
    let scope = rig.network.genesis().scope(SHARD);
    let stranger = Archived::sign(&scope, Height(u64::MAX), &SecretKey::derived("stranger", 0));
    let replayed = Archived::sign(&rig.network.genesis().scope(protocol::ShardId(1)), Height(u64::MAX), &key);
    for id in seats_of(SHARD) {
        for word in [stranger, Archived { archive: key.public(), ..stranger }, replayed] {
            assert!(matches!(rig.ask(id, Question::Archived(word)), Err(Unknown::Refused(Refusal::Invalid(_)))));
        }
    }
    let mut payments: Vec<_> = (0..40).flat_map(|_| rig.pay(&rig.fares(200))).collect();
    rig.kill([seat(2)]);
    rig.restart([seat(2)]);
    payments.extend((0..20).flat_map(|_| rig.pay(&rig.fares(200))));
    // It warns at its fourth snapshot, and how many these fares have led to depends on the disk.
    eventually("it warns of the archive", || {
        payments.extend(rig.pay(&rig.fares(200)));
        std::fs::read_to_string(rig.network.log(seat(0))).unwrap().contains("far behind or down")
    });
    assert!(seats_of(SHARD).all(|id| has_first_block(&rig, id)));

    node::key_file::write(&rig.shell.path("network/archive.key"), &key).unwrap();
    let _archive = Service::start(&rig, "archive --checkpoint-every 100000 --sign-after 0");
    eventually("the log is released", || {
        payments.extend(rig.pay(&rig.fares(200)));
        seats_of(SHARD).all(|id| !has_first_block(&rig, id))
    });
    assert_archived(&rig, "network/archive.sqlite", &payments);
}

#[test]
fn an_archive_that_comes_too_late_records_a_gap_only_when_told_to() {
    let rig = Rig::tuned(1, short_log);
    let missed = rig.pay(&rig.fares(20))[0].receipt().unwrap().settlement.id;
    eventually("the first block is gone", || {
        drop(rig.pay(&rig.fares(200)));
        seats_of(SHARD).all(|id| !has_first_block(&rig, id))
    });
    let waiting = rig.shell.command("archive").stderr(std::fs::File::create(rig.shell.path("log")).unwrap()).spawn();
    let mut waiting = waiting.unwrap();
    eventually("it complains", || rig.shell.read("log").contains("--accept-gaps"));
    waiting.kill().and_then(|()| waiting.wait()).unwrap();
    rig.shell.says(&format!("lookup {missed} --timeout 0"), 6, "behind");

    let _archive = Service::start(&rig, "archive --accept-gaps");
    assert_eq!(rig.shell.json(&format!("lookup {missed} --timeout 100"), 6)["problem"], "gap");
    let later = rig.shell.json("pay --from w0 --to m0 --amount 1 --timeout 100", 0);
    rig.shell.json(&format!("lookup {} --timeout 100", later["id"].as_str().unwrap()), 0);
}

#[test]
fn a_list_that_reaches_a_gap_or_that_is_behind_is_printed_and_is_no_success() {
    let rig = Rig::tuned(1, short_log);
    eventually("the first block is gone", || {
        drop(rig.pay(&rig.fares(200)));
        seats_of(SHARD).all(|id| !has_first_block(&rig, id))
    });
    let archive = Service::start(&rig, "archive --accept-gaps");
    for amount in 1..=3 {
        rig.shell.json(&format!("pay --from w0 --to m0 --amount {amount} --timeout 100"), 0);
    }
    let newest = rig.shell.json("history m0 --limit 2 --timeout 100", 0);
    let cursor = newest["items"][1]["cursor"].as_str().unwrap();
    let (_gateway, api) = gateway(&rig, "--anonymous history:all --archive network/archive.sqlite");
    let sources = [String::new(), format!("--gateway {}", api.url)];
    for source in &sources {
        let ask = |question: &str, code| rig.shell.json(&format!("{question} {source} --timeout 100"), code);
        assert_eq!(ask(&format!("feed m0 --count 1 --cursor {cursor}"), 0)["amount"], 3);
        assert!(ask("feed m0 --count 1", 6)["cursor"].is_string());
        assert!(ask("history m0 --reference lost", 6)["whole_since"].is_string());
        let first_day = archive::calendar::show(rig.network.genesis().time);
        for command in ["statement", "totals"] {
            assert_eq!(ask(&format!("{command} m0 {first_day:.10}"), 6)["problem"], "gap");
        }
    }

    archive.stop();
    for source in &sources {
        let history = format!("history m0 --limit 1 --state fresh --timeout 1 {source}");
        eventually("it is behind", || {
            let listed = rig.shell.command(&format!("{history} --json")).output().unwrap();
            serde_json::from_slice::<Value>(&listed.stdout).is_ok_and(|it| it["behind"] == true)
        });
        assert_eq!(rig.shell.json(&history, 6)["items"][0]["amount"], 3);
    }
}

/// The archive has signed for some blocks, and lost its database. Returns a later fare, whose block the validators keep.
fn lose_the_database(shards: usize, standbys: usize) -> (Rig, TransferId) {
    let key = SecretKey::derived("archive", 0);
    let rig = admin::start_tuned(shards, standbys, |tuning| {
        short_log(tuning);
        tuning.validator.archives = vec![key.public()];
    });
    let pay = |count| {
        let payments = rig.pay(&rig.fares(count));
        let mut receipts = payments.iter().filter_map(Payment::receipt);
        receipts.find(|receipt| receipt.anchor.header().shard == SHARD).unwrap().settlement
    };
    eventually("the first block is gone", || {
        let word = Archived::sign(&rig.network.genesis().scope(SHARD), pay(200).position.height, &key);
        seats_of(SHARD).for_each(|id| drop(rig.ask(id, Question::Archived(word))));
        seats_of(SHARD).all(|id| !has_first_block(&rig, id))
    });
    let kept = pay(40);
    // There is one warning for each snapshot that it has saved while the archive was far behind.
    let warnings = |id| std::fs::read_to_string(rig.network.log(id)).unwrap().matches("far behind or down").count();
    let before = Vec::from_iter(seats_of(SHARD).map(|id| (id, warnings(id))));
    eventually("all have a later snapshot", || {
        drop(rig.pay(&rig.fares(200)));
        before.iter().all(|&(id, count)| warnings(id) >= count + 2)
    });
    eventually("they serve its block", || rig.ask(seat(0), Question::Blocks(kept.position.height)).is_ok());
    (rig, kept.id)
}

fn is_found_after_a_gap(rig: &Rig, id: TransferId) -> bool {
    let _archive = Service::start(rig, "archive --accept-gaps");
    let mut is_found = false;
    eventually("the archive has an answer", || {
        let answer = rig.shell.command(&format!("lookup {id} --timeout 100 --json")).output().unwrap();
        is_found = answer.status.success();
        is_found || serde_json::from_slice::<Value>(&answer.stdout).is_ok_and(|it| it["problem"] == "gap")
    });
    is_found
}

#[test]
fn a_gap_leaves_out_no_block_that_the_validators_still_keep() {
    let (rig, kept) = lose_the_database(1, 0);
    assert!(is_found_after_a_gap(&rig, kept), "the fare is in the gap");
}

#[test]
fn a_gap_leaves_out_no_kept_block_after_a_change_of_keys_and_a_restart_of_all() {
    let (rig, kept) = lose_the_database(1, 1);
    admin(&rig, "replace 0/3");
    let others = [0, 1, 2, 4, 5, 6].map(seat);
    rig.kill(others);
    rig.restart(others);
    assert!(is_found_after_a_gap(&rig, kept), "the fare is in the gap");
}

/// The archive has no warrant of that rescue, and governance's first keys did not sign it.
#[test]
fn an_archive_goes_on_from_a_gap_that_holds_a_rescue() {
    let rig = admin::start_tuned(1, 5, short_log);
    admin(&rig, "replace gov/3");
    let missed = rig.pay(&rig.fares(20))[0].receipt().unwrap().settlement.id;
    rig.kill([0, 2, 4, 6].map(seat));
    admin(&rig, "rescue 0 --survivors 1,3,5 --vouch");
    let after = rig.pay(&rig.fares(20))[0].receipt().unwrap().settlement;
    eventually("the blocks around the rescue are gone", || {
        drop(rig.pay(&rig.fares(200)));
        let ask = |id| rig.ask(id, Question::Blocks(after.position.height));
        seats_of(SHARD).all(|id| matches!(ask(id), Err(Unknown::Refused(Refusal::Gone))))
    });

    // The second run reads the checkpoint of the first.
    for _ in 0..2 {
        let archive = Service::start(&rig, "archive --accept-gaps");
        eventually("the archive has a gap", || {
            let answer = rig.shell.command(&format!("lookup {missed} --timeout 100 --json")).output().unwrap();
            serde_json::from_slice::<Value>(&answer.stdout).is_ok_and(|it| it["problem"] == "gap")
        });
        let later = rig.pay(&rig.fares(1))[0].receipt().unwrap().settlement.id;
        rig.shell.json(&format!("lookup {later} --receipt {later}.json --timeout 100"), 0);
        rig.shell.json(&format!("verify {later}.json --offline"), 0);
        archive.stop();
    }
}

#[test]
fn a_gap_leaves_out_no_block_that_a_retired_shard_still_keeps() {
    let (rig, kept) = lose_the_database(2, 0);
    admin(&rig, "retire 0");
    assert!(is_found_after_a_gap(&rig, kept), "the fare is in the gap");
}

#[test]
fn an_archive_that_is_waited_for_accepts_no_gap_for_want_of_the_opening_balances() {
    let rig = start_awaiting_an_archive(0);
    std::fs::remove_file(rig.network.opening(SHARD)).unwrap();
    rig.shell.says("archive --accept-gaps", 1, "still keep all their blocks");
}

/// Every twentieth, from the command line: each comes with the committees that it needs, and verifies from the genesis alone.
fn assert_receipts(rig: &Rig, payments: &[Payment]) {
    std::fs::create_dir_all(rig.shell.path("stranger")).unwrap();
    rig.shell.write("stranger/genesis.json", &rig.shell.read("network/genesis.json"));
    for receipt in payments.iter().step_by(payments.len() / 20).filter_map(Payment::receipt) {
        let id = receipt.settlement.id;
        let found = rig.shell.json(&format!("lookup {id} --receipt {id}.json --timeout 100"), 0);
        let payer = (0..).map(Wallet).find(|wallet| wallet.address() == receipt.transfer.payer).unwrap();
        let signature = receipt.transfer.clone().sign(&payer.key()).signature;
        assert_eq!(found["balance"], receipt.settlement.balance.open(&signature).unwrap().0);
        let verified = rig.shell.json(&format!("verify {id}.json --dir stranger"), 0);
        assert_eq!(
            (&verified["id"], &verified["block"], verified.get("balance")),
            (&found["id"], &found["block"], None)
        );
    }
}

/// N3: two shards, whose validators stay after a retirement until the archive has their last blocks.
pub fn start_awaiting_an_archive(standbys: usize) -> Rig {
    let key = SecretKey::derived("archive", 0);
    let rig = admin::start_tuned(2, standbys, |tuning| tuning.validator.archives = vec![key.public()]);
    node::key_file::write(&rig.shell.path("network/archive.key"), &key).unwrap();
    rig
}

#[test]
fn history_follows_its_accounts_into_a_new_shard_and_out_of_a_retired_one() {
    let rig = start_awaiting_an_archive(8);
    let _archive = Service::start(&rig, "archive");
    let (changing, mut payments) = (AtomicBool::new(true), Vec::new());
    thread::scope(|scope| {
        scope.spawn(|| {
            while changing.load(Ordering::Relaxed) {
                payments.extend(rig.pay(&rig.further_fares(40)));
            }
        });
        let changed = scope.spawn(|| ["add-shard", "replace 2/1", "retire 0"].map(|line| admin(&rig, line))).join();
        changing.store(false, Ordering::Relaxed);
        changed.unwrap();
    });
    payments.extend(rig.pay(&rig.fares(200)));

    assert_archived(&rig, "network/archive.sqlite", &payments);
    assert_receipts(&rig, &payments);
    rig.shell.json(&format!("lookup {} --timeout 100", "0".repeat(64)), 9);

    // A gateway that starts now knows only the genesis, and has no archive.
    let (_gateway, api) = gateway(&rig, "--anonymous pay");
    let mut committees = Committees::new(rig.network.genesis());
    for introduction in api.get_patiently("/v1/shards/2/committees").json["introductions"].as_array().unwrap() {
        committees.admit(&decode(introduction), &Zip215).unwrap();
    }
    let paid = (0..40).map(|wallet| api.pay(&rig.fare(Wallet(wallet), Merchant(0), 1)).json["receipt"].take());
    let in_new_shard = paid.filter(|receipt| receipt["shard"] == "2").map(|receipt| decode::<Receipt>(&receipt));
    let verdicts = Vec::from_iter(in_new_shard.map(|receipt| receipt.verify(&committees, &Zip215)));
    assert!(!verdicts.is_empty() && verdicts.iter().all(Result::is_ok));
}

#[test]
fn history_goes_on_across_a_rescue() {
    let rig = admin::start(2, 4);
    let _archive = Service::start(&rig, "archive");
    let mut payments = rig.pay(&rig.fares(300));
    let mut flying = rig.send(&rig.fares(900), DEADLINE);
    flying.wait_for(50);
    rig.kill([0, 2, 4, 6].map(seat));
    admin(&rig, "rescue 0 --survivors 1,3,5 --vouch");
    payments.extend(flying.finish());
    payments.extend(rig.pay(&rig.fares(300)));

    assert_archived(&rig, "network/archive.sqlite", &payments);
    assert_receipts(&rig, &payments);
}

#[test]
fn a_shard_that_retires_while_its_archive_is_down_waits_for_it() {
    let rig = start_awaiting_an_archive(0);
    let mut payments = rig.pay(&rig.fares(300));
    admin(&rig, "retire 0");
    // Time enough for its validators to hear of it, and to go if they were going to.
    thread::sleep(std::time::Duration::from_secs(8));
    payments.extend(rig.pay(&rig.fares(300)));
    assert!(seats_of(SHARD).all(|id| rig.network.can_run(id)));

    let _archive = Service::start(&rig, "archive");
    assert_archived(&rig, "network/archive.sqlite", &payments);
    assert_receipts(&rig, &payments);
    eventually("its validators have erased their keys", || seats_of(SHARD).all(|id| !rig.network.can_run(id)));
    rig.shell.json(&format!("lookup {} --timeout 100", "0".repeat(64)), 9);
}

#[test]
fn an_archive_that_nobody_waits_for_has_no_gap_if_it_saw_the_retired_shard_drained() {
    let rig = admin::start(2, 0);
    let _archive = Service::start(&rig, "archive");
    let mut books = Books::open();
    let mut payments = books.pay(&rig, &rig.fares(300));
    // Every credit has landed, so none is forwarded later.
    books.check_balances(&rig);
    admin(&rig, "drain 0");
    // "Not found" is said only once every shard is archived up to now.
    let look_up_nothing = || rig.shell.json(&format!("lookup {} --timeout 100", "0".repeat(64)), 9);
    look_up_nothing();
    admin(&rig, "retire 0");
    eventually("its validators have erased their keys", || seats_of(SHARD).all(|id| !rig.network.can_run(id)));
    payments.extend(rig.pay(&rig.fares(300)));

    assert_archived(&rig, "network/archive.sqlite", &payments);
    assert_receipts(&rig, &payments);
    look_up_nothing();
}
