//! D4 to D7: what an export counts and lists when its sources end at different moments.

use crate::admin::{self, admin};
use crate::archives::short_log;
use crate::indexes::{Part, reader};
use crate::recipes::{id_of, run};
use crate::recovery::{ARCHIVE, TREASURY, await_archive, back_up, keep_only_the_newest_snapshot, pay};
use crate::rig::{DEADLINE, Rig, WALLETS, eventually, seats_of};
use crate::service::Service;
use crate::shell::private_host;
use archive::fixtures::{Kept, Peek};
use client::{Question, Unknown};
use fleet::Derived::{self, Wallet};
use protocol::wire::Refusal;
use protocol::{Height, ShardId};
use std::collections::BTreeMap;
use std::fs;

const DATABASE: &str = "network/archive.sqlite";
const BOTH: [ShardId; 2] = [ShardId(0), ShardId(1)];

pub type Row = BTreeMap<String, String>;

/// None if there is no such file.
pub fn rows(rig: &Rig, file: &str) -> Vec<Row> {
    csv::Reader::from_path(rig.shell.path(file))
        .into_iter()
        .flat_map(|it| it.into_deserialize())
        .map(Result::unwrap)
        .collect()
}

pub fn balances(rig: &Rig, export: &str) -> impl Fn(Derived) -> u64 + use<> {
    let rows = rows(rig, &format!("{export}/balances.csv"));
    move |account| {
        let address = account.address().to_string();
        rows.iter().find(|it| it["address"] == address).map_or(0, |it| it["balance"].parse().unwrap())
    }
}

/// An archive of one of so many shards. A record has them all, so it gets its own, which no later archive reads.
pub fn share(rig: &Rig, database: &str, shard: usize, shards: usize) -> Part {
    let options = format!("--database {database} --record {}-shares.record", database.replace('/', "-"));
    let archive = Part::start(rig, &options, shard, shards);
    await_archive(rig, database, &[ShardId(shard as u16)]);
    archive
}

pub fn open_anew(rig: &Rig, export: &str, dir: &str) -> [Service; 2] {
    rig.shell
        .run(&format!("init --dir {dir} --balances {export} --shards 1 --lose-history --host {}", private_host()), 0);
    let services = ["up", "archive"].map(|it| Service::start(rig, &format!("{it} --dir {dir}")));
    let history = format!("history m0 --dir {dir}");
    eventually("its archive answers", || rig.shell.command(&history).output().unwrap().status.success());
    services
}

/// As an owner who knows of no lost payment.
pub fn reconcile(rig: &Rig, owner: Derived) {
    run(rig, &format!("reconcile --owner {owner} --dir new --state blank --nothing-else"), 0);
}

/// Those from `first` on that open in that shard. From `WALLETS` on they open with nothing.
pub fn wallets<const N: usize>(rig: &Rig, shard: u16, first: u64) -> [Derived; N] {
    let mut all = (first..).map(Wallet).filter(|&it| rig.shard_of(it) == ShardId(shard));
    [(); N].map(|()| all.next().unwrap())
}

pub fn export(rig: &Rig, line: &str) -> serde_json::Value {
    rig.shell.json(&format!("export {line} --shortfalls-from {}", TREASURY.address()), 0)
}

/// The kind, the amount, the debtor and the creditor of each that has an amount.
fn debts(rig: &Rig, export: &str) -> Vec<String> {
    let rows = rows(rig, &format!("{export}/debts.csv")).into_iter().filter(|it| !it["amount"].is_empty());
    rows.map(|it| ["kind", "amount", "debtor", "creditor"].map(|column| &*it[column]).join(" ")).collect()
}

/// It keeps no claims, and takes an archive's word that those shards have retired.
pub fn rewrite_in_layout_5(rig: &Rig, export: &str, retired: &[usize]) {
    let file = format!("{export}/cut.json");
    let mut cut: serde_json::Value = serde_json::from_str(&rig.shell.read(&file)).unwrap();
    cut["version"] = 5.into();
    cut.as_object_mut().unwrap().retain(|key, _| !["claims", "keys", "checksum"].contains(&key.as_str()));
    retired.iter().for_each(|&shard| cut["shards"][shard]["retired"] = true.into());
    rig.shell.write(&file, &cut.to_string());
    fs::remove_file(rig.shell.path(export).join("claims.bin")).unwrap();
}

pub fn await_gone(rig: &Rig, shard: ShardId, height: Height) {
    let [payer, payee] = wallets(rig, shard.0, 500);
    eventually("that block is gone", || {
        rig.pay(&Vec::from_iter((0..100).flat_map(|_| [rig.fare(payer, payee, 1), rig.fare(payee, payer, 1)])));
        seats_of(shard).all(|id| matches!(rig.ask(id, Question::Blocks(height)), Err(Unknown::Refused(Refusal::Gone))))
    });
}

#[test]
fn blocks_below_a_backups_newest_snapshot_are_counted_and_their_receipts_are_checked() {
    let rig = admin::start_tuned(2, 1, |tuning| tuning.validator.snapshot_every_bytes = 20_000);
    let (shell, archive) = (&rig.shell, Service::start(&rig, "archive --checkpoint-every 1"));
    let ([payer], [payee]) = (wallets(&rig, 0, 900), wallets(&rig, 0, WALLETS));
    let fare =
        |amount| run(&rig, &format!("pay --from {payer} --to {payee} --amount {amount} --receipt {amount}.json"), 0);
    fare(1);
    (0..2).for_each(|_| await_archive(&rig, DATABASE, &BOTH));
    archive.stop();
    shell.run(&format!("export tuesday {ARCHIVE}"), 0);
    fare(20);
    (0..5).for_each(|_| pay(&rig, 800));
    fare(300);
    back_up(&rig, 0, "backup");
    shell.run("backup network/validators/standby-0 spare", 0);

    let check = |name: &str, sources: &str| {
        export(&rig, &format!("{name} {sources} --backups spare backup"));
        assert_eq!(balances(&rig, name)(payee), 321, "{name}");
        shell.run(&format!("init --dir new-{name} --balances {name}"), 0);
        for amount in [1, 20, 300] {
            let [out, err] = shell.run(&format!("verify {amount}.json --dir new-{name} --database {DATABASE}"), 0);
            assert!(out.contains("\ncarried over") && !err.contains("forged"), "{out}{err}");
        }
    };
    check("from-the-opening", "--from tuesday");
    keep_only_the_newest_snapshot(&rig, "backup");
    fs::rename(shell.path("network/openings"), shell.path("openings")).unwrap();
    check("from-the-checkpoint", &format!("--from tuesday {ARCHIVE}"));
}

#[test]
fn a_retired_shard_whose_last_blocks_no_source_has_is_a_gap_unless_backups_hold_its_money() {
    let rig = admin::start(2, 0);
    let (shell, archive) = (&rig.shell, Service::start(&rig, "archive"));
    let ([payer], [payee]) = (wallets(&rig, 1, 0), wallets(&rig, 0, WALLETS));
    run(&rig, &format!("pay --from {} --to m0 --amount 9 --receipt early.json", wallets::<1>(&rig, 1, 500)[0]), 0);
    await_archive(&rig, DATABASE, &BOTH);
    archive.stop();
    shell.run(&format!("export monday {ARCHIVE}"), 0);
    run(&rig, &format!("pay --from {payer} --to {payee} --amount 700"), 0);
    admin(&rig, "retire 1");
    rig.kill(seats_of(ShardId(1)).filter(|&it| rig.validators.pid(it).is_some()));
    let _archive = Service::start(&rig, "archive --accept-gaps --without 1");
    let reader = reader(&rig, DATABASE);
    eventually("the archive has given the shard up", || reader.progress().is_ok_and(|all| all[1].retired));
    await_archive(&rig, DATABASE, &BOTH[..1]);

    shell.says(&format!("export tuesday --from monday {ARCHIVE}"), 1, "no source goes on from height");
    assert_eq!(export(&rig, &format!("last --from monday {ARCHIVE} --accept-gaps"))["completeness"], "final");
    assert_eq!(debts(&rig, "last"), [format!("credit-without-debit 700 payer {}", TREASURY.address())]);
    back_up(&rig, 0, "backup");
    assert_eq!(export(&rig, "whole --from monday --backups backup")["completeness"], "whole");
    assert_eq!([payer, payee].map(balances(&rig, "whole")), [9_300, 700]);
    shell.run("init --dir next --balances whole", 0);
    shell.says(&format!("verify early.json --dir next --database {DATABASE}"), 0, "\ncarried over");

    rewrite_in_layout_5(&rig, "monday", &[1]);
    shell.says(&format!("export tuesday --from monday {ARCHIVE}"), 1, "no source goes on from height");
    assert_eq!(shell.json("export alone --from monday", 0)["completeness"], "base-only");
    shell.says("init --dir new --balances monday", 0, "It may lack the last payments of retired shard 1");
}

#[test]
fn an_archive_that_ends_a_retired_shard_earlier_than_the_export_still_proves_its_receipts() {
    let rig = admin::start(2, 0);
    let (shell, archive, [payer]) = (&rig.shell, Service::start(&rig, "archive"), wallets(&rig, 1, 0));
    let other = Service::start(&rig, "archive --database other.sqlite");
    run(&rig, &format!("pay --from {payer} --to m0 --amount 9 --receipt fare.json"), 0);
    await_archive(&rig, "other.sqlite", &BOTH);
    other.stop();
    admin(&rig, "retire 1");
    let reader = reader(&rig, DATABASE);
    eventually("the archive has ended the shard", || reader.progress().is_ok_and(|all| all[1].retired));
    await_archive(&rig, DATABASE, &BOTH[..1]);
    archive.stop();
    shell.run(&format!("export last {ARCHIVE}"), 0);
    shell.run("init --dir new --balances last", 0);
    shell.says("verify fare.json --dir new --database other.sqlite", 0, "\ncarried over");
}

#[test]
fn only_an_authorization_that_could_have_paid_a_credit_undoes_it_and_each_is_listed() {
    let rig = Rig::start(2);
    let ([rider, other], [stranger], [shop, bus]) =
        (wallets(&rig, 0, 0), wallets(&rig, 1, 0), wallets(&rig, 1, WALLETS));
    let [lagging, _other] = [0, 1].map(|shard| share(&rig, DATABASE, shard, 2));
    let key = Derived::Merchant(2).address();
    for terms in [
        format!("hold --signer {stranger} --amount 9000 --valid-for 1h"),
        format!("hold --signer {other} --amount 2000 --valid-for 1h"),
        format!("mandate --owner {other} --to m0,m1 --limit 1000000"),
        format!("mandate --owner {other} --to m0,{bus} --limit 3000"),
    ] {
        run(&rig, &format!("{terms} --key {key}"), 0);
    }
    await_archive(&rig, DATABASE, &BOTH);
    drop(lagging);
    for payee in [shop, bus] {
        run(&rig, &format!("pay --from {rider} --to {payee} --amount 2500 --receipt {payee}.json"), 0);
        run(&rig, &format!("balance {payee}"), 0);
    }
    await_archive(&rig, DATABASE, &BOTH[1..]);
    rig.shell.run(&format!("export tuesday {ARCHIVE}"), 0);

    export(&rig, "last --from tuesday");
    assert_eq!([rider, shop, bus].map(balances(&rig, "last")), [10_000, 2500, 0]);
    let listed = [("credit-without-debit", TREASURY), ("credit-undone", bus)];
    assert_eq!(debts(&rig, "last"), listed.map(|(kind, to)| format!("{kind} 2500 payer {}", to.address())));
    rig.shell.run("init --dir new --balances last", 0);
    rig.shell.says(
        &format!("verify {bus}.json --dir new"),
        10,
        "line 4 of the export's debts.csv lists it, as `credit-undone`",
    );
}

#[test]
fn a_base_of_layout_5_hands_on_its_credits_without_debits_until_those_are_counted() {
    let rig = Rig::start(2);
    let ([payer], [payee]) = (wallets(&rig, 0, 0), wallets(&rig, 1, WALLETS));
    let [lagging, _other] = [0, 1].map(|shard| share(&rig, DATABASE, shard, 2));
    drop(lagging);
    run(&rig, &format!("pay --from {payer} --to {payee} --amount 700"), 0);
    run(&rig, &format!("balance {payee}"), 0);
    await_archive(&rig, DATABASE, &BOTH[1..]);
    (0..2).for_each(|shard| back_up(&rig, shard, &format!("b{shard}")));
    rig.shell.run(&format!("export old {ARCHIVE}"), 0);
    rewrite_in_layout_5(&rig, "old", &[]);
    rig.shell.run("export next --from old", 0);
    for (name, (sources, borne)) in
        [("next", 700), ("old --backups b1", 700), ("next --backups b0", 0)].iter().enumerate()
    {
        assert_eq!(export(&rig, &format!("{name} --from {sources}"))["shortfall"], *borne, "{sources}");
        assert_eq!(balances(&rig, &name.to_string())(payee), 700, "{sources}");
    }
}

#[test]
fn blocks_that_a_newcomer_fetched_for_the_archives_are_counted() {
    let rig = admin::start_planned(2, 1, |plan| plan.government.archives.push(Wallet(WALLETS).address().0));
    let ([payer], [payee]) = (wallets(&rig, 0, 0), wallets(&rig, 0, WALLETS + 1));
    (0..30).for_each(|_| assert_eq!(rig.pay(&[rig.fare(payer, payee, 10)])[0].word(), "paid"));
    admin(&rig, "replace 0/2");
    let line = format!("export last --backups backup --shortfalls-from {}", TREASURY.address());
    let succeeds = |line: &str| rig.shell.command(line).output().unwrap().status.success();
    eventually("a backup of it gives them all", || {
        ["backup", "last"].iter().for_each(|it| drop(fs::remove_dir_all(rig.shell.path(it))));
        succeeds("backup network/validators/standby-0 backup")
            && succeeds(&line)
            && balances(&rig, "last")(payee) == 300
    });
    assert!(keep_only_the_newest_snapshot(&rig, "backup") > 0);
}

#[test]
fn operations_after_lost_ones_keep_their_records_and_a_card_that_a_backup_shows_closed_stays_so() {
    let rig = admin::start(2, 0);
    let (shell, _live) = (&rig.shell, Service::start(&rig, "archive"));
    let ([payer], [bus, worker]) = (wallets(&rig, 0, 0), wallets(&rig, 0, WALLETS));
    await_archive(&rig, DATABASE, &BOTH);
    let key = Derived::Merchant(2).address();
    let [stolen, kept] =
        [1, 2].map(|limit| id_of(&rig, &format!("card issue --owner {payer} --key {key} --limit {limit}")));
    let mandate = id_of(&rig, &format!("mandate --owner {payer} --key {key} --to {bus} --limit 3000"));
    let collect = format!("collect {mandate} --account {payer} --signer m2 --to {bus} --owed");
    let payout = format!("wages.csv --signer {payer} --plan plan");
    shell.write("wages.csv", &format!("{worker},10,\n").repeat(72));
    run(&rig, &format!("payout prepare {payout}"), 0);
    back_up(&rig, 0, "early");
    let plan: serde_json::Value = serde_json::from_str(&shell.read("plan")).unwrap();
    let first_lines = format!(
        "debit --under {} --account {payer} --signer {payer} --expected 0 {}",
        plan["holds"][0].as_str().unwrap(),
        format!("--to {worker}=10 ").repeat(8)
    );
    for lost in [format!("{collect} 500"), first_lines, format!("close {stolen} --signer {payer}")] {
        run(&rig, &lost, 0);
    }
    admin(&rig, "move --from 0 --to 1 --percent 100");
    let jobs = [format!("{collect} 750"), format!("payout run {payout}")];
    jobs.iter().for_each(|job| drop(run(&rig, job, 0)));
    back_up(&rig, 1, "late");

    assert_eq!(export(&rig, "last --backups early late")["completeness"], "final");
    let (listed, [from, to_bus, to_worker]) = (debts(&rig, "last"), [payer, bus, worker].map(Derived::address));
    assert!(listed.contains(&format!("debit-lost 500 {from} {to_bus}")), "{listed:?}");
    assert!(listed.contains(&format!("credit-undone 10 {from} {to_worker}")), "{listed:?}");
    let _new = open_anew(&rig, "last", "new");
    jobs.iter().for_each(|job| drop(shell.command(&format!("{job} --dir new --timeout 100")).output().unwrap()));
    let balance = |account| run(&rig, &format!("balance {account} --dir new"), 0)["balance"].clone();
    assert_eq!([payer, bus, worker].map(balance), [8_530, 750, 720]);
    let open = run(&rig, &format!("authorizations {payer} --dir new"), 0).to_string();
    assert!(open.contains(&kept) && !open.contains(&stolen), "{open}");
}

#[test]
fn a_wage_that_was_spent_before_its_debit_was_lost_repays_the_bearer_and_only_once() {
    let rig = Rig::start(2);
    let (bosses, [worker, savings]) = (wallets::<2>(&rig, 0, 0), wallets(&rig, 1, WALLETS));
    let [lagging, _other] = [0, 1].map(|shard| share(&rig, DATABASE, shard, 2));
    rig.shell.write("wages.csv", &format!("{worker},1200,wage\n"));
    let [first, second] = bosses.map(|boss| format!("wages.csv --signer {boss} --plan {boss}.plan"));
    [&first, &second].iter().for_each(|it| drop(run(&rig, &format!("payout prepare {it}"), 0)));
    await_archive(&rig, DATABASE, &BOTH);
    drop(lagging);
    run(&rig, &format!("payout run {first}"), 0);
    run(&rig, &format!("balance {worker}"), 0);
    run(&rig, &format!("pay --from {worker} --to {savings} --amount 700"), 0);
    await_archive(&rig, DATABASE, &BOTH[1..]);
    export(&rig, &format!("last {ARCHIVE}"));

    let _new = open_anew(&rig, "last", "new");
    let balance = |account| run(&rig, &format!("balance {account} --dir new"), 0)["balance"].clone();
    for (payout, wages) in [(&first, 1200), (&first, 1200), (&second, 2400)] {
        run(&rig, &format!("payout run {payout} --dir new"), 0);
        assert_eq!([bosses[0], worker, savings, TREASURY].map(balance), [8_800, wages - 700, 700, 10_000]);
    }
    assert_eq!(debts(&rig, "last"), [format!("credit-spent 1200 {} {}", worker.address(), TREASURY.address())]);
}

#[test]
fn what_was_collected_or_captured_and_then_spent_before_its_debit_was_lost_reaches_its_payee_once() {
    let rig = Rig::start(2);
    let ([rider, guest], [bus, hotel, savings]) = (wallets(&rig, 0, 0), wallets(&rig, 1, WALLETS));
    let [lagging, _other] = [0, 1].map(|shard| share(&rig, DATABASE, shard, 2));
    let key = Derived::Merchant(2).address();
    let mandate = id_of(&rig, &format!("mandate --owner {rider} --key {key} --to {bus} --limit 3000"));
    let hold = id_of(&rig, &format!("hold --signer {guest} --key {key} --to {hotel} --amount 1200 --valid-for 1h"));
    let jobs = [
        (bus, format!("collect {mandate} --account {rider} --signer m2 --to {bus} --owed 1200")),
        (hotel, format!("capture {hold} --account {guest} --signer m2 --to {hotel}=1200")),
    ];
    await_archive(&rig, DATABASE, &BOTH);
    drop(lagging);
    for (payee, job) in &jobs {
        run(&rig, job, 0);
        run(&rig, &format!("balance {payee}"), 0);
        run(&rig, &format!("pay --from {payee} --to {savings} --amount 700"), 0);
    }
    await_archive(&rig, DATABASE, &BOTH[1..]);
    export(&rig, &format!("last {ARCHIVE}"));

    let _new = open_anew(&rig, "last", "new");
    let balance = |account| run(&rig, &format!("balance {account} --dir new"), 0)["balance"].clone();
    for (payee, job) in jobs {
        assert!(debts(&rig, "last").contains(&format!("credit-spent 1200 {} {}", payee.address(), TREASURY.address())));
        run(&rig, &format!("{job} --dir new"), 0);
        let got = balance(payee).as_u64().unwrap() + 700;
        assert_eq!(got, 1200, "{payee}");
    }
    assert_eq!([rider, guest, TREASURY].map(balance), [8_800, 8_800, 10_000]);
}

#[test]
fn a_wage_that_was_spent_before_its_debit_was_lost_is_not_paid_again_by_the_library() {
    let rig = Rig::start(2);
    let ([boss], [worker, savings]) = (wallets(&rig, 0, 0), wallets(&rig, 1, WALLETS));
    let [lagging, _other] = [0, 1].map(|shard| share(&rig, DATABASE, shard, 2));
    let (wages, job) = (format!("{worker},1200,wage\n"), format!("wages.csv --signer {boss} --plan plan"));
    rig.shell.write("wages.csv", &wages);
    run(&rig, &format!("payout prepare {job}"), 0);
    await_archive(&rig, DATABASE, &BOTH);
    drop(lagging);
    run(&rig, &format!("payout run {job}"), 0);
    run(&rig, &format!("balance {worker}"), 0);
    run(&rig, &format!("pay --from {worker} --to {savings} --amount 700"), 0);
    await_archive(&rig, DATABASE, &BOTH[1..]);
    export(&rig, &format!("last {ARCHIVE}"));

    let _new = open_anew(&rig, "last", "new");
    let new = fleet::Network::open(rig.shell.path("new")).unwrap();
    let (genesis, database) = (new.genesis(), archive::Location::Local(rig.shell.path("new/archive.sqlite")));
    let payout = office::payout::Payout::read(wages.as_bytes(), |_| Ok(worker.address())).unwrap().0;
    let plan = serde_json::from_str(&rig.shell.read("plan")).unwrap();
    let left = rig.block_on(async {
        let options = client::Options { busy_patience: DEADLINE, stalled_patience: DEADLINE, ..Default::default() };
        let client = client::Client::new(genesis, new.access_key().unwrap(), options);
        let (archive, network) = (archive::Archive::new(database, genesis.clone()), genesis.network);
        let mut office = office::Office { client, archive, network, patience: DEADLINE, token: Default::default() };
        assert!(office.run_payout(&payout, &plan, &boss.key(), drop).await.unwrap().is_empty());
        office.client.balance(worker.address(), &mut office.token, DEADLINE).await.unwrap().balance()
    });
    assert_eq!(left.0 + 700, 1200);
}

#[test]
fn a_spent_wage_whose_hold_was_lost_is_paid_anew_and_only_the_bearer_can_have_it() {
    let rig = Rig::start(2);
    let ([boss, stranger], [worker, savings]) = (wallets(&rig, 0, 0), wallets(&rig, 1, WALLETS));
    let [lagging, _other] = [0, 1].map(|shard| share(&rig, DATABASE, shard, 2));
    run(&rig, &format!("hold --signer {stranger} --key {} --amount 5000 --valid-for 1h", stranger.address()), 0);
    await_archive(&rig, DATABASE, &BOTH);
    drop(lagging);
    rig.shell.write("wages.csv", &format!("{worker},1200,wage\n"));
    let (job, _live) =
        (format!("wages.csv --signer {boss} --plan plan"), Service::start(&rig, "archive --database live.sqlite"));
    await_archive(&rig, "live.sqlite", &BOTH);
    let spend = format!("pay --from {worker} --to {savings} --allow-duplicate --amount");
    for line in
        [format!("payout prepare {job} --database live.sqlite"), format!("payout run {job}"), format!("{spend} 1200")]
    {
        run(&rig, &line, 0);
    }
    await_archive(&rig, DATABASE, &BOTH[1..]);
    export(&rig, &format!("last {ARCHIVE}"));

    let _new = open_anew(&rig, "last", "new");
    let anew = |line: &str, code| run(&rig, &format!("{line} --dir new"), code);
    assert_eq!(anew(&format!("payout run {job}"), 3)["unpaid_lines"], serde_json::json!([1]));
    let lien = anew(&format!("authorizations {worker}"), 0)["authorizations"][0]["id"].as_str().unwrap().to_owned();
    anew(&format!("close {lien} --signer {worker}"), 3);
    for (part, released) in [(700, 0), (500, 1)] {
        anew(&format!("pay --from {boss} --to {worker} --amount {part}"), 0);
        anew(&format!("{spend} 1"), 3);
        assert_eq!(anew("holds release", 0)["released"], released);
    }
    let balance = |account| anew(&format!("balance {account}"), 0)["balance"].clone();
    assert_eq!([boss, worker, savings, TREASURY].map(balance), [8_800, 0, 1_200, 10_000]);
    rig.shell.run("audit --dir new", 0);
    anew(&format!("history {worker}"), 0);
    rig.shell.run("export next --dir new --archive new/archive.sqlite", 0);
    assert_eq!([worker, TREASURY].map(balances(&rig, "next")), [0, 10_000]);
}

#[test]
fn a_payee_that_moved_off_the_lost_shard_gets_a_spent_credit_once() {
    let rig = admin::start(2, 0);
    let ([guest], [hotel, savings]) = (wallets(&rig, 0, 0), wallets(&rig, 0, WALLETS));
    let hold = id_of(&rig, &format!("hold --signer {guest} --key {} --amount 1200 --valid-for 1h", guest.address()));
    let capture = format!("capture {hold} --account {guest} --signer {guest} --to {hotel}=1200");
    back_up(&rig, 0, "early");
    run(&rig, &capture, 0);
    admin(&rig, "move --from 0 --to 1 --percent 100");
    run(&rig, &format!("pay --from {hotel} --to {savings} --amount 700"), 0);
    back_up(&rig, 1, "late");
    export(&rig, "last --backups early late");

    let _new = open_anew(&rig, "last", "new");
    run(&rig, &format!("{capture} --dir new"), 0);
    let balance = |account| run(&rig, &format!("balance {account} --dir new"), 0)["balance"].clone();
    assert_eq!([guest, hotel, savings, TREASURY].map(balance), [8_800, 500, 700, 10_000]);
}

/// The archive lacks a capture of 1,200. It shows its payee spend 700 of that, and issue so many cards. Returns the capture.
fn lose_a_spent_capture(rig: &Rig, cards: u32) -> (String, [Derived; 4]) {
    let ([guest], [hotel, savings]) = (wallets(rig, 0, 0), wallets(rig, 1, WALLETS));
    let [lagging, _other] = [0, 1].map(|shard| share(rig, DATABASE, shard, 2));
    let hold = id_of(rig, &format!("hold --signer {guest} --key {} --amount 1200 --valid-for 1h", guest.address()));
    let capture = format!("capture {hold} --account {guest} --signer {guest} --to {hotel}=1200");
    await_archive(rig, DATABASE, &BOTH);
    drop(lagging);
    let cards =
        (1..=cards).map(|limit| format!("card issue --owner {hotel} --key {} --limit {limit}", guest.address()));
    for line in [capture.clone(), format!("pay --from {hotel} --to {savings} --amount 700")].into_iter().chain(cards) {
        run(rig, &line, 0);
    }
    await_archive(rig, DATABASE, &BOTH[1..]);
    (capture, [guest, hotel, savings, TREASURY])
}

#[test]
fn a_payee_with_sixteen_records_gets_a_spent_credit_once() {
    let rig = Rig::start(2);
    let (capture, accounts @ [guest, hotel, ..]) = lose_a_spent_capture(&rig, 16);
    export(&rig, &format!("last {ARCHIVE}"));

    let _new = open_anew(&rig, "last", "new");
    let anew = |line: &str, code| run(&rig, &format!("{line} --dir new"), code);
    let records = || anew(&format!("authorizations {hotel}"), 0)["authorizations"].as_array().unwrap().len();
    assert_eq!(records(), 17);
    let refusal = anew(&format!("card issue --owner {hotel} --key {} --limit 17", guest.address()), 3);
    assert!(refusal.to_string().contains("too-many"), "{refusal}");
    rig.shell.run("audit --dir new", 0);
    anew(&capture, 0);
    assert_eq!(accounts.map(|it| anew(&format!("balance {it}"), 0)["balance"].clone()), [8_800, 500, 700, 10_000]);
    assert_eq!(records(), 16);
}

#[test]
fn a_lost_card_is_closed_though_a_lien_leaves_no_room_for_the_new_one_which_a_later_run_issues() {
    let rig = Rig::start(2);
    let (capture, [_, hotel, savings, _]) = lose_a_spent_capture(&rig, 16);
    export(&rig, &format!("last {ARCHIVE}"));
    let _new = open_anew(&rig, "last", "new");
    let anew = |line: &str| run(&rig, &format!("{line} --dir new"), 0);
    let cards = || {
        let all = anew(&format!("authorizations {hotel}"))["authorizations"].as_array().unwrap().clone();
        Vec::from_iter(
            all.into_iter().filter(|it| it["kind"] == "card").map(|it| it["id"].as_str().unwrap().to_owned()),
        )
    };
    let (lost, key) = (cards().remove(0), savings.address());
    let replace = format!("card replace {lost} --owner {hotel} --key {key} --limit 99");
    rig.shell.says(&format!("{replace} --dir new --timeout 100"), 3, "is closed, and the new one was not issued");
    assert_eq!(cards().len(), 15);
    anew(&capture);
    anew(&replace);
    assert!(cards().len() == 16 && !cards().contains(&lost));
}

#[test]
fn a_folder_without_its_claims_takes_a_new_order_and_no_old_one() {
    let rig = Rig::start(1);
    let order = |reference| format!("pay --from w0 --to m0 --amount 250 --timeout 100 --reference {reference}");
    rig.shell.run(&order("old"), 0);
    eventually("no money moves", || rig.shell.command("export live").output().unwrap().status.success());
    let _new = open_anew(&rig, "live", "new");
    fs::remove_file(rig.shell.path("new/claims.bin")).unwrap();
    rig.shell.says(&order("old --dir new --state blank"), 1, "was paid before");
    rig.shell.says(&order("new --dir new --state blank"), 0, "paid");
}

#[test]
fn history_gives_all_that_follows_the_credit_at_which_a_lost_networks_feed_waits() {
    let rig = Rig::start(2);
    let (_, [_, hotel, ..]) = lose_a_spent_capture(&rig, 0);
    // The archive of one shard has stopped, so after 10 s the list is behind, and no success.
    let listed =
        rig.shell.command(&format!("history {hotel} --state fresh --database {DATABASE} --json")).output().unwrap();
    let history: serde_json::Value = serde_json::from_slice(&listed.stdout).unwrap();
    assert_eq!(listed.status.code(), Some(if history["behind"] == true { 6 } else { 0 }), "{history}");
    let [debit, credit] = &history["items"].as_array().unwrap()[..] else { panic!("{history}") };
    assert_eq!([&debit["amount"], &credit["amount"]], [700, 1200]);
    let cursor = credit["cursor"].as_str().unwrap();
    let feed = format!("feed {hotel} --cursor {cursor} --count 1 --state fresh --database {DATABASE}");
    assert_eq!(&rig.shell.json(&feed, 0), debit);
}

#[test]
fn a_final_export_of_layout_5_gets_its_liens_without_its_sources() {
    let rig = Rig::start(2);
    let (capture, accounts @ [_, hotel, ..]) = lose_a_spent_capture(&rig, 0);
    export(&rig, &format!("last {ARCHIVE}"));
    // That layout let the payee keep the credit, with no lien.
    let fleet::Export { cut, balances, mut records, keys, mut claims, .. } =
        fleet::Export::read(&rig.shell.path("last"), &|_| ()).unwrap();
    records.authorized.retain(|(account, _)| *account != hotel.address());
    claims.debts.retain(|it| it.kind == fleet::DebtKind::CreditSpent);
    claims.debts[0].kind = fleet::DebtKind::CreditWithoutDebit;
    fs::create_dir(rig.shell.path("old")).unwrap();
    let old = fleet::Export::new(cut.genesis, cut.shards, cut.completeness, balances, records, keys, claims);
    old.write(&rig.shell.path("old"), &|_| ()).unwrap();
    rewrite_in_layout_5(&rig, "old", &[]);

    assert_eq!(export(&rig, "mended --from old")["shortfall"], 1200);
    rig.shell.says("init --dir unmended --balances old", 0, "It has no liens");
    for sources in [format!("old {ARCHIVE}"), "mended".into()] {
        rig.shell.says(&format!("export no --from {sources} --shortfalls-from {}", TREASURY.address()), 1, "no base");
    }
    let _new = open_anew(&rig, "mended", "new");
    run(&rig, &format!("{capture} --dir new"), 0);
    let balance = |account| run(&rig, &format!("balance {account} --dir new"), 0)["balance"].clone();
    assert_eq!(accounts.map(balance), [8_800, 500, 700, 10_000]);
}

#[test]
fn a_credit_that_a_move_sent_on_is_counted_once_whichever_shard_loses_its_tail() {
    let rig = admin::start(3, 0);
    let (payers, payees) = (wallets::<100>(&rig, 0, 0), wallets::<100>(&rig, 1, WALLETS));
    let mut archives = [0, 1].map(|lost| [0, 1, 2].map(|shard| Some(share(&rig, &format!("{lost}.sqlite"), shard, 3))));
    (0..2).for_each(|lost| archives[lost][lost] = None);
    let (database, mut paid) = (Peek(reader(&rig, "0.sqlite")), 0);
    eventually("shard 1 has sent a credit on", || {
        std::thread::scope(|scope| {
            let moving = scope.spawn(|| admin(&rig, "move --from 1 --to 2 --percent 100"));
            while !moving.is_finished() {
                let fares = Vec::from_iter(payers.iter().zip(payees).map(|(&from, to)| rig.fare(from, to, 1)));
                paid += rig.pay(&fares).iter().filter(|it| it.word() == "paid").count() as u64;
            }
        });
        eventually("all have landed", || database.movements().iter().filter(|it| it.1).count() as u64 == paid);
        database.count(Kept::Forwards) > 0 || admin(&rig, "move --from 2 --to 1 --percent 100").is_null()
    });
    await_archive(&rig, "1.sqlite", &[0, 2].map(ShardId));
    await_archive(&rig, "0.sqlite", &[1, 2].map(ShardId));
    (0..3).for_each(|shard| back_up(&rig, shard, &format!("b{shard}")));

    let cases =
        [("--archive 0.sqlite", paid), ("--backups b1 b2", paid), ("--archive 1.sqlite", 0), ("--backups b0 b2", 0)];
    for (number, (sources, borne)) in cases.into_iter().enumerate() {
        assert_eq!(export(&rig, &format!("{number} {sources}"))["shortfall"], borne, "{sources}");
        assert_eq!(payees.map(balances(&rig, &number.to_string())).iter().sum::<u64>(), paid, "{sources}");
    }
}

#[test]
fn all_that_follows_an_accepted_gap_is_listed_even_from_history_files() {
    let rig = Rig::tuned(2, short_log);
    let (shell, [payer], [near], [far]) =
        (&rig.shell, wallets(&rig, 0, 0), wallets(&rig, 0, WALLETS), wallets(&rig, 1, WALLETS));
    let [lagging, other] = [0, 1].map(|shard| share(&rig, DATABASE, shard, 2));
    let key = Derived::Merchant(2).address();
    let card = id_of(&rig, &format!("card issue --owner {payer} --key {key} --limit 9"));
    await_archive(&rig, DATABASE, &BOTH);
    lagging.stop();
    let lost = run(&rig, &format!("pay --from {payer} --to {far} --amount 7 --receipt lost.json"), 0);
    await_gone(&rig, BOTH[0], Height(lost["height"].as_u64().unwrap()));
    other.stop();
    let archive = Service::start(&rig, "archive --accept-gaps --files old --keep 0s --partition-size 100");
    await_archive(&rig, DATABASE, &BOTH);
    for (payee, amount) in [(near, 30), (far, 500)] {
        run(&rig, &format!("pay --from {payer} --to {payee} --amount {amount}"), 0);
        run(&rig, &format!("balance {payee}"), 0);
    }
    run(&rig, &format!("close {card} --signer {payer}"), 0);
    await_archive(&rig, DATABASE, &BOTH);
    let (database, [a, b]) = (Peek(reader(&rig, DATABASE)), wallets(&rig, 1, 500));
    eventually("they have left the database", || {
        rig.pay(&[rig.fare(a, b, 1), rig.fare(b, a, 1)]);
        database.movements().iter().all(|&(amount, _)| amount <= 1)
    });
    archive.stop();

    let said = export(&rig, &format!("last {ARCHIVE} --accept-gaps"));
    assert_eq!([payer, near, far].map(balances(&rig, "last")), [10_000, 0, 507]);
    assert_eq!((&said["completeness"], &said["authorizations"]), (&"final".into(), &0.into()));
    let [payer, near, bearer] = [payer, near, TREASURY].map(Derived::address);
    let listed = Vec::from_iter(debts(&rig, "last").into_iter().filter(|it| !it.starts_with("left-out 1 ")));
    let kept = [format!("500 {payer}"), "7 payer".into()].map(|it| format!("credit-without-debit {it} {bearer}"));
    assert_eq!(listed, [&kept[..], &[format!("left-out 30 {payer} {near}")]].concat());
    shell.run("init --dir new --balances last", 0);
    shell.says("verify lost.json --dir new", 10, "lists it, as `credit-without-debit`");
}

#[test]
fn equal_fares_in_a_gap_and_after_it_are_each_kept_whether_files_or_the_database_have_them() {
    let rig = Rig::tuned(2, short_log);
    let ([payer], [shop]) = (wallets(&rig, 0, 0), wallets(&rig, 1, WALLETS));
    let [lagging, other] = [0, 1].map(|shard| share(&rig, DATABASE, shard, 2));
    lagging.stop();
    let fares = |count| {
        let paid = rig.pay(&Vec::from_iter((0..count).map(|_| rig.fare(payer, shop, 7))));
        paid.iter().map(|it| it.receipt().unwrap().settlement.position.height).max().unwrap()
    };
    await_gone(&rig, BOTH[0], fares(5));
    other.stop();
    let archive = Service::start(&rig, "archive --accept-gaps --files old --keep 0s --partition-size 100");
    await_archive(&rig, DATABASE, &BOTH);
    fares(2);
    let (database, [a, b]) = (Peek(reader(&rig, DATABASE)), wallets(&rig, 1, 500));
    let await_landing = |sum: u64| {
        eventually("they have landed", || run(&rig, &format!("balance {shop}"), 0)["balance"] == sum);
        await_archive(&rig, DATABASE, &BOTH);
    };
    await_landing(49);
    eventually("they have left the database", || {
        rig.pay(&[rig.fare(a, b, 1), rig.fare(b, a, 1)]);
        database.movements().iter().all(|&(amount, _)| amount <= 1)
    });
    archive.stop();
    let archive = Service::start(&rig, "archive --files old --keep 99years");
    fares(1);
    await_landing(56);
    archive.stop();

    export(&rig, &format!("last {ARCHIVE} --accept-gaps"));
    assert_eq!(balances(&rig, "last")(shop), 56);
}

#[test]
fn a_receipt_of_the_first_network_is_carried_over_after_a_second_recovery() {
    let rig = Rig::start(1);
    let (shell, _archive) = (&rig.shell, Service::start(&rig, "archive"));
    run(&rig, "pay --from w0 --to m0 --amount 9 --receipt kept.json", 0);
    await_archive(&rig, DATABASE, &BOTH[..1]);
    shell.run(&format!("export first {ARCHIVE}"), 0);
    run(&rig, "pay --from w1 --to m0 --amount 9 --receipt lost.json", 0);
    drop(open_anew(&rig, "first", "second"));
    shell.run("export last --dir second --archive second/archive.sqlite", 0);
    shell.run("init --dir third --balances last", 0);
    shell.says(&format!("verify kept.json --dir third --database {DATABASE}"), 0, "\ncarried over");
    shell.says(&format!("verify lost.json --dir third --database {DATABASE}"), 10, "\nnot carried over");
    fs::remove_dir_all(shell.path("third/earlier")).unwrap();
    assert_eq!(shell.json("verify kept.json --dir third", 6)["code"], "other-network");
}

#[test]
fn a_final_fare_that_no_archive_has_outlasts_all_disks() {
    let rig = Rig::start(1);
    drop(share(&rig, DATABASE, 0, 1));
    run(&rig, "pay --from w0 --to w1 --amount 250", 0);
    export(&rig, &format!("last {ARCHIVE}"));
    let has = balances(&rig, "last")(Wallet(1));
    protocol::fixtures::expected_failure("K10", "has 10000", || assert!(has == 10_250, "its payee has {has}"));
}
