//! D1 to D7: suspending a network, exporting it, and opening another with its money.

use crate::history::replace_index;
use crate::indexes::{Part, harm};
use crate::rig::{DEADLINE, Rig, WALLETS, eventually, now, seats_of};
use crate::service::Service;
use crate::shell::{BINARY, private_host};
use archive::fixtures::{Harm, Kept};
use client::{Client, Payment, ReadToken, Unknown};
use fleet::Derived::{self, Merchant, Wallet};
use fleet::{Export, Network};
use protocol::wire::Refusal;
use protocol::{
    AccountAction, AccountOperation, Amount, Authorize, Debit, NetworkId, OperationId, Outcome, ShardId,
    SignedOperation, fixtures,
};
use std::collections::BTreeMap;
use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

const SHARDS: [ShardId; 2] = [ShardId(0), ShardId(1)];
pub const ARCHIVE: &str = "--archive network/archive.sqlite";
/// No fare of these tests goes to it.
pub const TREASURY: Derived = Wallet(WALLETS - 1);
const CARD: Derived = Wallet(WALLETS);

fn wallet_in(rig: &Rig, shard: usize) -> Derived {
    (0..).map(Wallet).find(|&it| rig.shard_of(it) == SHARDS[shard]).unwrap()
}

fn sign(network: NetworkId, account: Derived, signer: Derived, action: impl Into<AccountAction>) -> SignedOperation {
    let operation = fixtures::operation(account.address(), signer.address().0, action, fastrand::u64(..));
    AccountOperation { network, expiry: now() + DEADLINE, ..operation }.sign(&signer.key())
}

fn operate(rig: &Rig, account: Derived, signer: Derived, action: impl Into<AccountAction>) -> OperationId {
    let signed = sign(rig.network.genesis().network, account, signer, action);
    let submission = rig.block_on(rig.client.submit(signed, DEADLINE));
    let settlement = *submission.receipt().unwrap().settlement();
    assert!(matches!(settlement.outcome, Outcome::Paid(_) | Outcome::Done), "{settlement:?}");
    settlement.id
}

pub fn pay(rig: &Rig, count: u64) {
    assert!(rig.pay(&rig.fares(count)).iter().all(|it| it.word() == "paid"));
}

pub fn await_archive(rig: &Rig, location: &str, shards: &[ShardId]) {
    let location =
        if location.contains(':') { location.into() } else { rig.shell.path(location).display().to_string() };
    let (archive, since) = (archive::Archive::new(location.parse().unwrap(), rig.network.genesis().clone()), now());
    let has_all = |all: Vec<archive::Progress>| shards.iter().all(|it| all[usize::from(it.0)].time > since);
    eventually("the archive has all so far", || archive.progress().is_ok_and(has_all));
}

pub fn back_up(rig: &Rig, shard: usize, to: &str) {
    let shard = ShardId(shard as u16);
    (0..2).for_each(|_| rig.wait_until_all_are_current(shard));
    rig.shell.run(&format!("backup network/validators/{} {to}", rig.leader_first(shard)[0]), 0);
}

/// As backups of format 5 did. Returns how many it had.
pub fn keep_only_the_newest_snapshot(rig: &Rig, backup: &str) -> usize {
    let files = fs::read_dir(rig.shell.path(backup).join("data")).unwrap().map(|it| it.unwrap());
    let snapshots = files.filter(|it| it.file_name().to_str().unwrap().starts_with("snapshot-"));
    let snapshots = std::collections::BTreeSet::from_iter(snapshots.map(|it| it.path()));
    snapshots.iter().rev().skip(1).for_each(|it| fs::remove_file(it).unwrap());
    snapshots.len()
}

pub fn exported(rig: &Rig, folder: &str) -> Export {
    Export::read(&rig.shell.path(folder), &|_| ()).unwrap()
}

fn balance(export: &Export, account: Derived) -> u64 {
    export.balances.iter().find(|(address, _)| *address == account.address()).map_or(0, |(_, balance)| balance.0)
}

#[test]
fn a_suspended_network_takes_no_new_payment_and_keeps_its_leaders_until_it_is_reopened() {
    let rig = Rig::start(2);
    let [before, during] = [1, 2].map(|amount| rig.fare(wallet_in(&rig, 0), wallet_in(&rig, 1), amount));
    let first = rig.block_on(rig.client.pay(before.clone(), DEADLINE));
    rig.shell.events("admin suspend", 0);
    rig.wait_until_all_are_current(SHARDS[0]);
    rig.shell.says("status", 7, "SUSPENDED");

    let refused = rig.block_on(rig.client.pay(during.clone(), Duration::from_secs(4)));
    assert_eq!(refused, Payment::Unknown(Unknown::Refused(Refusal::Suspended)));
    let resent = rig.block_on(rig.client.pay(before, DEADLINE));
    assert_eq!(resent.receipt().unwrap().settlement, first.receipt().unwrap().settlement);
    let logs: String = seats_of(SHARDS[0]).map(|id| fs::read_to_string(rig.network.log(id)).unwrap()).collect();
    assert!(!logs.contains("stays out"), "{logs}");

    rig.shell.events("admin reopen", 0);
    assert_eq!(rig.block_on(rig.client.pay(during, DEADLINE)).word(), "paid");
}

#[test]
fn validators_backups_and_two_archives_give_the_same_export() {
    let rig = Rig::start(2);
    let _archives = ["archive", "archive --database second"].map(|it| Service::start(&rig, it));
    let (shell, rider, legs) =
        (&rig.shell, wallet_in(&rig, 0), [(Merchant(0).address(), 30), (Merchant(1).address(), 12)]);
    let card = operate(&rig, rider, rider, Authorize { period_s: 86_400, ..fixtures::card(CARD.address().0, 1000) });
    let lost = operate(&rig, rider, rider, fixtures::card(CARD.address().0, 5));
    pay(&rig, 300);
    await_archive(&rig, "network/archive.sqlite", &SHARDS);
    shell.run(&format!("export earlier {ARCHIVE}"), 0);

    // Its operations are now in two shards, and those of the higher come first.
    shell.events("admin move --from 0 --to 1 --percent 100", 0);
    let terms =
        Authorize { card: Some(card), reserve: true, until: now() + DEADLINE, ..fixtures::card(CARD.address().0, 50) };
    let hold = operate(&rig, rider, CARD, terms);
    operate(&rig, rider, rider, AccountAction::Close(lost));
    shell.events("admin move --from 1 --to 0 --percent 100", 0);
    operate(&rig, rider, CARD, fixtures::debit(Some(hold), &legs));
    operate(&rig, rider, CARD, fixtures::debit(Some(card), &legs));
    pay(&rig, 300);
    shell.events("admin suspend", 0);
    ["network/archive.sqlite", "second"].into_iter().for_each(|it| await_archive(&rig, it, &SHARDS));
    (0..2).for_each(|shard| back_up(&rig, shard, &format!("backup-{shard}")));

    assert_eq!(shell.json("export live", 0)["authorizations"], 2);
    let live = exported(&rig, "live");
    let read = rig.block_on(rig.client.balance(rider.address(), &mut ReadToken::default(), DEADLINE)).unwrap();
    assert_eq!(live.records.authorized, [(rider.address(), read.authorizations().to_vec())]);
    assert_eq!(balance(&live, rider), read.balance().0);
    let sources = [
        ARCHIVE.into(),
        "--archive second".into(),
        format!("--from earlier {ARCHIVE}"),
        "--backups backup-0 backup-1".into(),
        "--from earlier --backups backup-0 backup-1".into(),
    ];
    for (number, source) in sources.iter().enumerate() {
        assert_eq!(shell.json(&format!("export {number} {source}"), 0)["completeness"], "whole");
        assert!(shell.read(&format!("{number}/balances.csv")) == shell.read("live/balances.csv"), "{source}");
        assert_eq!(exported(&rig, &number.to_string()).records.authorized, live.records.authorized, "{source}");
    }
}

#[test]
fn the_runbook_takes_a_network_that_dies_in_mid_move_to_one_that_pays() {
    let text = fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/recovery.md")).unwrap();
    let lines = Vec::from_iter(
        text.lines().filter(|it| it.starts_with("    ")).filter_map(|it| it.trim().strip_prefix("ridgeline ")),
    );
    let [monday, tuesday, last, init, up, status, audit, reindex, verify] = lines[..] else { panic!("{lines:?}") };
    let (rig, host) = (Rig::start(2), private_host());
    let command = |line: &str| {
        let mut command = Command::new("sh");
        command.args(["-c", &format!("exec {BINARY} {line}")]).current_dir(rig.shell.path(""));
        command.env("TREASURY", TREASURY.address().to_string()).env("HOST", &host);
        command
    };
    let run = |line: &str| {
        let output = command(line).output().unwrap();
        assert!(output.status.success(), "{line}: {output:?}");
    };

    let (archive, rider) = (Service::start(&rig, "archive"), Wallet(WALLETS - 2));
    let card = operate(&rig, rider, rider, fixtures::card(CARD.address().0, 1000));
    for nightly in [monday, tuesday] {
        operate(&rig, rider, CARD, fixtures::debit(Some(card), &[(Merchant(0).address(), 100)]));
        await_archive(&rig, "network/archive.sqlite", &SHARDS);
        run(nightly);
    }
    run(&format!("lookup {card} --receipt early.json --timeout 100"));
    fs::create_dir(rig.shell.path("backups")).unwrap();
    // Each wallet pays once, so its balance tells whether its fare is counted.
    let fares = rig.fares(900);
    let mut waves = fares.chunks(100).map(|wave| rig.send(wave, Duration::from_secs(5)));
    let mut payments = waves.next().unwrap().finish();
    back_up(&rig, 0, "backups/0");
    payments.extend(waves.next().unwrap().finish());
    back_up(&rig, 1, "backups/1");
    rig.shell.run("admin move --from 0 --to 1 --percent 100 --no-wait", 0);
    payments.extend(waves.by_ref().take(3).flat_map(|wave| wave.finish()));
    drop(archive);
    payments.extend(waves.by_ref().take(2).flat_map(|wave| wave.finish()));
    run("debit --signer w950 --to m0=1 --to m1=2 --receipt late.json --timeout 100");
    let in_flight = Vec::from_iter(waves);
    thread::sleep(Duration::from_millis(10));
    rig.kill(rig.network.validators());
    payments.extend(in_flight.into_iter().flat_map(|wave| wave.finish()));
    fs::remove_dir_all(rig.shell.path("network/validators")).unwrap();

    [last, init].into_iter().for_each(run);
    let _new = Service::spawn(&mut command(up));
    [status, audit, reindex].into_iter().for_each(run);

    let (export, mut verdicts) = (exported(&rig, "last"), BTreeMap::new());
    for receipt in payments.iter().filter_map(Payment::receipt) {
        let at = receipt.settlement.position;
        let is_carried = *verdicts.entry((at.shard, at.height)).or_insert_with(|| {
            rig.shell
                .write("fare.json", &serde_json::to_string(&rig.block_on(rig.client.save(receipt)).unwrap()).unwrap());
            let output = command(verify).output().unwrap();
            let said = String::from_utf8_lossy(&output.stdout);
            match output.status.code() {
                Some(0) if said.contains("\ncarried over") => true,
                Some(10) if said.contains("\nnot carried over") => false,
                _ => panic!("{output:?}"),
            }
        });
        let after = Amount(Wallet(0).opening_balance().0 - if is_carried { receipt.transfer.amount.0 } else { 0 });
        assert!(export.balances.contains(&(receipt.transfer.payer, after)), "{at:?}");
    }
    assert!([true, false].iter().all(|verdict| verdicts.values().any(|it| it == verdict)), "{verdicts:?}");
    for (operation, code, verdict) in [("early.json", 0, "\ncarried over"), ("late.json", 10, "\nnot carried over")] {
        let output = command(&verify.replace("fare.json", operation)).output().unwrap();
        assert!(
            output.status.code() == Some(code) && String::from_utf8_lossy(&output.stdout).contains(verdict),
            "{output:?}"
        );
    }

    let new = Network::open(rig.shell.path("new")).unwrap();
    rig.block_on(async {
        let client = Client::new(new.genesis(), new.access_key().unwrap(), Default::default());
        let debit =
            Debit { expected: Some(Amount(200)), ..fixtures::debit(Some(card), &[(Merchant(0).address(), 100)]) };
        assert_eq!(client.submit(sign(new.genesis().network, rider, CARD, debit), DEADLINE).await.word(), "paid");
        assert_eq!(client.pay(fares[899].clone(), DEADLINE).await, Payment::Unknown(Unknown::OtherNetwork));
    });
}

#[test]
fn a_payee_keeps_a_credit_whose_debit_the_archive_lacks_and_a_later_source_finds_the_debit() {
    let rig = Rig::start(2);
    let (shell, payer, payee, shop) = (&rig.shell, wallet_in(&rig, 0), wallet_in(&rig, 1), Wallet(WALLETS + 1));
    let [lagging, _other] = Part::both(&rig, "");
    await_archive(&rig, "network/archive.sqlite", &SHARDS);
    drop(lagging);
    let mut token = ReadToken::default();
    for fare in [rig.fare(payer, payee, 700), rig.fare(payee, shop, 10_600)] {
        assert_eq!(rig.block_on(rig.client.pay_after(fare, &mut token, DEADLINE)).word(), "paid");
    }
    await_archive(&rig, "network/archive.sqlite", &SHARDS[1..]);
    back_up(&rig, 0, "backup");
    let balances = |folder| [payer, payee, shop, TREASURY].map(|it| balance(&exported(&rig, folder), it));

    let base = shell.json(&format!("export base {ARCHIVE}"), 0);
    assert_eq!((&base["completeness"], &base["shortfall"]), (&"base-only".into(), &700.into()));
    shell.says("init --dir new --balances base/balances.csv", 1, "--shortfalls-from");
    shell.says(&format!("export poor {ARCHIVE} --shortfalls-from {}", CARD.address()), 1, "has only 0");

    shell.run(&format!("export borne --from base {ARCHIVE} --shortfalls-from {}", TREASURY.address()), 0);
    assert_eq!(balances("borne"), [10_000, 100, 10_600, 9_300]);
    assert!(
        shell.read("borne/shortfalls.csv").ends_with(&format!("\n{},700,credit-without-debit,0\n", payee.address()))
    );
    shell.says("export next --from borne --backups backup", 1, "it is no base");
    shell.run(&format!("export alone --from base --shortfalls-from {}", TREASURY.address()), 0);
    assert_eq!(balances("alone"), [10_000, 100, 10_600, 9_300]);

    assert_eq!(shell.json(&format!("export whole --from base {ARCHIVE} --backups backup"), 0)["shortfalls"], 0);
    assert_eq!(balances("whole"), [9_300, 100, 10_600, 10_000]);
}

#[test]
fn a_payout_a_collection_and_a_capture_whose_debits_were_lost_pay_once_when_they_are_run_again() {
    let rig = Rig::start(2);
    let (shell, payer) = (&rig.shell, wallet_in(&rig, 0));
    let mut others = (0..).map(Wallet).filter(|&it| rig.shard_of(it) == SHARDS[1]);
    let [worker, bus, shop] = [(); 3].map(|()| others.next().unwrap());
    let run = |line: &str| shell.json(&format!("{line} --timeout 100"), 0);
    let [lagging, _other] = Part::both(&rig, "");
    await_archive(&rig, "network/archive.sqlite", &SHARDS);
    shell.write("wages.csv", &format!("{worker},10,wage\n").repeat(10));
    run(&format!("payout prepare wages.csv --signer {payer} --plan plan"));
    let terms = Authorize { payees: vec![bus.address()], ..fixtures::card(bus.address().0, 1000) };
    let payees = vec![worker.address(), shop.address()];
    let hold = Authorize { payees, reserve: true, ..fixtures::card(bus.address().0, 300) };
    let [mandate, hold] = [terms, hold].map(|terms| operate(&rig, payer, payer, terms));
    await_archive(&rig, "network/archive.sqlite", &SHARDS);
    drop(lagging);

    let run_jobs = |dir| {
        run(&format!("payout run wages.csv --signer {payer} --plan plan --dir {dir}"));
        run(&format!("collect {mandate} --account {payer} --signer {bus} --to {bus} --owed 500 --dir {dir}"));
        // Each leg is more than the payout's hold could have paid.
        run(&format!("capture {hold} --account {payer} --signer {bus} --to {worker}=160 --to {shop}=140 --dir {dir}"));
    };
    run_jobs("network");
    run(&format!("pay --from {payer} --to {shop} --amount 700"));
    // A read waits for the credits.
    run(&format!("balance {shop}"));
    await_archive(&rig, "network/archive.sqlite", &SHARDS[1..]);
    let said = shell.json(&format!("export last {ARCHIVE} --shortfalls-from {}", TREASURY.address()), 0);

    shell.run(&format!("init --dir new --balances last --shards 1 --host {}", private_host()), 0);
    let _new = ["up", "archive"].map(|it| Service::start(&rig, &format!("{it} --dir new")));
    eventually("its archive answers", || shell.command("history m0 --dir new").output().unwrap().status.success());
    crate::lost_tails::reconcile(&rig, payer);
    run_jobs("new");
    let balance = |account| run(&format!("balance {account} --dir new"))["balance"].clone();
    assert_eq!([payer, worker, bus, shop, TREASURY].map(balance), [9_100, 10_260, 10_500, 10_840, 9_300]);
    assert_eq!([&said["credits_undone"], &said["shortfalls"]], [13, 1]);
}

#[test]
fn damaged_false_and_ill_fitting_sources_are_refused_and_leave_nothing() {
    let rig = Rig::tuned(2, |tuning| tuning.validator.snapshot_every_bytes = 20_000);
    let (shell, archive) = (&rig.shell, Service::start(&rig, "archive"));
    back_up(&rig, 1, "early");
    pay(&rig, 100);
    await_archive(&rig, "network/archive.sqlite", &SHARDS);
    archive.stop();
    (0..3).for_each(|_| pay(&rig, 900));
    back_up(&rig, 0, "late");
    shell.run(&format!("export good {ARCHIVE} --shortfalls-from {}", TREASURY.address()), 0);

    let refuses = |sources: &str, why| {
        shell.says(&format!("export bad {sources}"), 1, why);
        assert!(!shell.path("bad").exists());
    };
    refuses("--backups early late", "from different moments");
    // Without a state from before the archive's end, the backup's older blocks are of no use.
    shell.run(&format!("export base {ARCHIVE}"), 0);
    keep_only_the_newest_snapshot(&rig, "late");
    fs::rename(shell.path("network/openings"), shell.path("openings")).unwrap();
    refuses("--from base --backups late", "no source goes on from height");
    fs::rename(shell.path("openings"), shell.path("network/openings")).unwrap();
    let is_lost = |it: &archive::ArchivedTransfer| it.transfer.payer == Wallet(0).address();
    type Change<'a> = &'a dyn Fn(Harm);
    let harms: [(Change, _); 4] = [
        (&|it| it.transfers(|it| !is_lost(it)), "damaged"),
        (
            &|it| {
                it.transfers(|it| {
                    it.transfer.amount.0 += u64::from(is_lost(it));
                    true
                })
            },
            "does not verify",
        ),
        (&|it| it.overwrite(Kept::Anchors, &[0; 4]), "damaged"),
        (&|it| it.overwrite(Kept::Subtrees, &[0; 32]), "has other blocks of shard 0"),
    ];
    for (number, (change, why)) in harms.into_iter().enumerate() {
        let copy = number.to_string();
        replace_index(&rig, &copy, Some("network/archive"));
        harm(&rig, &copy, change);
        refuses(&format!("--archive {copy} {ARCHIVE}"), why);
    }
    shell.says(&format!("export good {ARCHIVE}"), 1, "needs a new folder");

    let (table, cut) = (shell.read("good/balances.csv"), shell.read("good/cut.json"));
    shell.write("good/balances.csv", &table.replacen(",10000\n", ",10001\n", 1));
    shell.says("init --dir new --balances good", 1, "is not as it was exported");
    shell.write("good/balances.csv", &format!("\u{feff}{}", table.replace('\n', "\r\n")));
    shell.write("good/cut.json", &cut.replacen("\"version\": 8", "\"version\": 9", 1));
    shell.says("init --dir new --balances good", 1, "has format version 9");
    shell.write("good/cut.json", &cut.replacen("\"height\": ", "\"height\": 1", 1));
    shell.says(&format!("export next --from good {ARCHIVE}"), 1, "cut.json in good is not as it was exported");
    shell.write("good/cut.json", &cut);
    shell.run("init --dir new --balances good", 0);
    shell.write("new/cut.json", &cut.replacen("\"height\": ", "\"height\": 1", 1));
    shell.says("verify good/balances.csv --dir new", 1, "is not the cut from which this network opened");
}
