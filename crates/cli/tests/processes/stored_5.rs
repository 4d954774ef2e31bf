//! N4, for all that format 5 added. `tests/stored/make_5.py` says what happened to this network, and [`crate::stored`] has
//! the tests that it shares with the first. Mend the build, and never the stored network.

use crate::credentials::serve_list;
use crate::rig::eventually;
use crate::service::Caller;
use crate::stored::{Stored, WAIT_S};
use archive::fixtures::Postgres;
use serde_json::json;
use std::net::TcpListener;

const DATABASE: &str = "network/archive.sqlite";

#[test]
fn its_cards_holds_and_jobs_go_on_where_they_were_and_it_has_all_its_money_and_history() {
    let stored = Stored::unpack(5);
    let run = |line: &str, code| stored.shell.json(&format!("{line} --timeout {WAIT_S}"), code);
    let _validators = stored.start_validators();
    stored.migrate(&format!("{DATABASE} --files history"));
    let _archive = stored.start("archive --sign-after 1 --files history");
    stored.shell.says(&format!("status --wait {WAIT_S} --timeout {WAIT_S}"), 0, "SUSPENDED");
    stored.shell.events(&format!("admin reopen --timeout {WAIT_S}"), 0);
    for (account, due) in stored.each("balances") {
        assert_eq!(&run(&format!("balance {account}"), 0)["balance"], due, "{account}");
    }
    admits_whom_it_did(&stored);

    let [card, lost, hold, mandate, till, split] =
        ["card", "lost", "hold", "mandate", "till", "split"].map(|name| stored.text(name));
    run(&format!("debit --account w0 --under {card} --signer card.key --to m1=7"), 0);
    assert_eq!(run(&format!("debit --account w0 --under {lost} --signer lost.key --to m1=8"), 3)["outcome"], "denied");
    run(&format!("capture {hold} --account w0 --signer office.key --to m0=0 --to m1=900"), 0);
    run(&format!("collect {mandate} --account w1 --signer office.key --to m0 --owed 750"), 0);
    let refund =
        format!("refund {split} --account m0 --under {till} --signer office.key --amount 120 --timeout {WAIT_S}");
    stored.shell.events(&format!("admin upgrade --timeout {WAIT_S}"), 0);
    stored.shell.says(&format!("{refund} --idempotency-key case-1"), 0, "and not again");
    stored.shell.says(&format!("{refund} --idempotency-key case-2"), 1, "120 was refunded already");
    run("payout run wages.csv --signer m2 --plan wages.plan", 0);
    let balances = ["w0", "w1", "w3", "w4"].map(|name| run(&format!("balance {name}"), 0)["balance"].clone());
    assert_eq!(balances, [10_000 - 250 - 300 + 120 - 7 - 900, 10_000 - 750, 11_200, 13_400]);

    let fare = run("pay --from w2 --to m1 --amount 7", 0);
    assert_eq!(fare["balance"], 9_743);
    assert_eq!(run("audit", 0)["outcome"], "balanced");
    stored.read_the_history(DATABASE, &fare);
    assert_eq!(run("pay --resend sealed.json", 0)["balance"], 9_750);
}

fn admits_whom_it_did(stored: &Stored) {
    let shell = &stored.shell;
    let roles = &shell.json(&format!("admin settings --timeout {WAIT_S}"), 0)["roles"];
    let key = &shell.json("address paying.key", 0)["key"];
    assert_eq!(roles[key.as_str().unwrap()], json!({ "read": false, "follow": false }));

    serve_list(TcpListener::bind((stored.host.as_str(), 27399)).unwrap(), shell);
    let gateway = stored.start("gateway --listen 127.0.0.1:0");
    let (caller, account) = (Caller::of(&gateway), stored.each("balances").keys().next().unwrap());
    let status = |bearer: &str| caller.bearing(bearer).get_patiently(&format!("/v1/accounts/{account}/balance")).status;
    let rows = csv::Reader::from_path(shell.path("credentials.csv")).unwrap().into_records();
    let [gate, stolen] = &Vec::from_iter(rows.map(|row| row.unwrap()[2].to_owned()))[..] else { panic!() };
    eventually("the gate is known, as one that only pays", || status(gate) == 403);
    assert_eq!([status(stolen), status(&shell.read("books.token"))], [401, 200]);
}

/// D4, D6.
#[test]
fn its_export_opens_a_network_and_is_what_its_archive_and_history_files_give() {
    let stored = Stored::unpack(5);
    let shell = &stored.shell;
    stored.migrate(&format!("{DATABASE} --files history"));
    assert_eq!(shell.json(&format!("export again --archive {DATABASE}"), 0)["authorizations"], 5);
    let [then, now] = ["export", "again"].map(|it| fleet::Export::read(&shell.path(it), &|_| ()).unwrap());
    assert_eq!((then.balances, then.records), (now.balances, now.records));
    assert_eq!(shell.json(&format!("export next --from export --archive {DATABASE}"), 0)["completeness"], "whole");
    shell.says("init --dir new --balances export", 0, "does not list all that it leaves out");
    shell.says(&format!("verify receipts/split.json --dir new --database {DATABASE}"), 0, "\ncarried over");
}

/// `tests/stored/make_postgres_5.py` wrote it.
#[test]
fn a_postgres_archive_of_that_release_gives_its_balances_and_history() {
    let (stored, postgres) = (Stored::of("postgres-5.tar.xz"), Postgres::start());
    let (shell, url) = (&stored.shell, "migrated");
    postgres.execute(&shell.read("postgres.sql"));
    stored.migrate(&format!("{} --database {url} --files history", postgres.url()));
    drop(postgres);
    assert_eq!(shell.json(&format!("export last --archive {url}"), 0)["completeness"], "whole");
    let exported = shell.read("last/balances.csv");
    stored.each("balances").iter().for_each(|(account, due)| assert!(exported.contains(&format!("{account},{due}\n"))));

    let _validators = stored.start_validators();
    let _archive = stored.start(&format!("archive --database {url} --sign-after 1 --files history --keep 99years"));
    let fare = shell.json(&format!("pay --from w2 --to m1 --amount 7 --timeout {WAIT_S}"), 0);
    stored.read_the_history(url, &fare);

    let search = |reference| format!("history m0 --reference {reference} --database {url} --timeout {WAIT_S}");
    for (reference, count) in [("early", 5), ("split", 1), ("capture", 1)] {
        assert_eq!(shell.json(&search(reference), 0)["items"].as_array().unwrap().len(), count, "{reference}");
    }
}

#[test]
fn damage_to_migrated_history_is_shown_before_an_index_needs_it() {
    let stored = Stored::unpack(5);
    stored.migrate(&format!("{DATABASE} --files history"));
    let kept = stored.shell.path("network/archive.record/files").read_dir().unwrap().map(|it| it.unwrap().path());
    let kept = Vec::from_iter(kept);
    for kind in ["rows", "parquet"] {
        let file = kept.iter().find(|it| it.extension().is_some_and(|it| it == kind)).unwrap();
        let mut bytes = std::fs::read(file).unwrap();
        let mut flip = || {
            bytes[40] ^= 1;
            std::fs::remove_file(file).and_then(|()| std::fs::write(file, &bytes)).unwrap();
        };
        flip();
        let monitored = crate::monitoring::Monitored::anywhere();
        let _archive = stored.start(&format!("archive --files history --monitor {}", monitored.0));
        monitored.says("/metrics", 200, "ridgeline_archive_damaged_files 1\n");
        flip();
    }
}

#[test]
fn migrated_history_is_deleted_too_and_is_not_migrated_again() {
    let stored = Stored::unpack(5);
    let (shell, _validators) = (&stored.shell, stored.start_validators());
    stored.migrate(&format!("{DATABASE} --files history"));
    let archive = stored.start("archive --sign-after 1 --files history --delete-after 8s --confirm-delete 2026-01-01");
    let has = |folder: &str, kind: &str| {
        shell
            .path(folder)
            .read_dir()
            .into_iter()
            .flatten()
            .flatten()
            .any(|it| it.path().extension().is_some_and(|it| it == kind))
    };
    let is_deleted = || has("network/archive.record/files", "base") && !has("network/archive.record/files", "rows");
    eventually("its rows and its files have gone", || is_deleted() && !has("network/archive.record/files", "parquet"));
    archive.stop();

    std::fs::remove_dir_all(shell.path("network/archive.index")).unwrap();
    shell.run("archive --reindex", 0);
    assert!(is_deleted() && shell.path(DATABASE).exists());
    shell.says("events --catch-up", 6, "no longer keeps the history from before");
    shell.run("export last --record network/archive.record", 0);
    let exported = shell.read("last/balances.csv");
    stored.each("balances").iter().for_each(|(account, due)| assert!(exported.contains(&format!("{account},{due}\n"))));
}
