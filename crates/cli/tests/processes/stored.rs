//! N4: every build opens the network that an earlier release wrote, and killed with work under way.
//!
//! `tests/stored/make.py` says what happened to it. Its clocks stood in 2020, and no bookmark is left. When one of these
//! tests fails, the build has lost something that users have stored: mend the build, and never the stored network.

use crate::rig::{DEADLINE, eventually};
use crate::service::{Caller, Service};
use crate::shell::{Shell, private_host};
use archive::fixtures::Postgres;
use clap::Parser;
use serde_json::{Map, Value, json};
use std::collections::BTreeSet;
use std::fs;
use std::process::{Child, Command};

const STORED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored");
pub const WAIT_S: u64 = DEADLINE.as_secs();
const LOAD_VARIABLE: &str = "STORED_LOAD";

pub struct Stored {
    pub shell: Shell,
    /// What `localhost` means to this copy.
    pub host: String,
    /// What the release said before it was killed, and the balances by the script's own count.
    expected: Value,
}

impl Stored {
    pub fn unpack(format: u16) -> Self {
        Self::of(&format!("format-{format}.tar.xz"))
    }

    pub fn of(file: &str) -> Self {
        let (mut shell, host) = (Shell::new(), private_host());
        let succeed = |command: &mut Command| assert!(command.current_dir(STORED).status().unwrap().success());
        succeed(Command::new("tar").args(["--no-same-owner", "-xf", file, "-C"]).arg(shell.path("")));
        succeed(Command::new("cc").args(["-shared", "-fPIC", "elsewhere.c", "-o"]).arg(shell.path("elsewhere.so")));
        shell.env = vec![
            ("LD_PRELOAD", shell.path("elsewhere.so").into()),
            ("STORED_HOST", host.clone().into()),
            (node::MEMORY_VARIABLE, shell.path("bookmarks").into()),
        ];
        Self { expected: serde_json::from_str(&shell.read("expected.json")).unwrap(), shell, host }
    }

    pub fn each(&self, name: &str) -> &Map<String, Value> {
        self.expected[name].as_object().filter(|it| !it.is_empty()).unwrap()
    }

    pub fn text(&self, name: &str) -> &str {
        self.expected[name].as_str().unwrap()
    }

    /// The file of the fare that was sent while its shard had no quorum.
    fn unsettled(&self) -> String {
        let file = fs::read_dir(self.shell.path("network/client/unsettled")).unwrap().next().unwrap();
        file.unwrap().file_name().into_string().unwrap()
    }

    pub fn start(&self, line: &str) -> Service {
        Service::spawn(self.shell.command(line).arg("--json"))
    }

    /// Every validator that still has its key. No operator says a word.
    pub fn start_validators(&self) -> Vec<Service> {
        let folders = fs::read_dir(self.shell.path("network/validators")).unwrap().map(|it| it.unwrap().path());
        let keyed = folders.filter(|folder| folder.join(node::KEY_FILE).exists());
        keyed.map(|folder| Service::spawn(self.shell.command("node").arg(folder))).collect()
    }

    pub fn migrate(&self, options: &str) {
        assert_eq!(self.shell.json(&format!("migrate-archive {options}"), 0)["event"], "migrated");
    }

    fn start_archives(&self) -> [Service; 2] {
        let postgres = Postgres::start();
        postgres.execute(&self.shell.read("postgres.sql"));
        self.migrate("network/archive.sqlite");
        self.migrate(&format!("{} --database second", postgres.url()));
        ["", "--key postgres.key --database second"].map(|it| self.start(&format!("archive --sign-after 1 {it}")))
    }

    /// The running test once more, as the lab: only a new process can be given this copy's address.
    fn start_load(&self) -> Child {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["--exact", std::thread::current().name().unwrap(), "--nocapture"]);
        command.env(LOAD_VARIABLE, "run --network network --out run --rate 25 --seconds 20 --wallets 24 --merchants 3");
        command.envs(self.shell.env.clone()).current_dir(self.shell.path("")).spawn().unwrap()
    }

    /// Of all pages of all validators' logs and snapshots.
    fn layouts(&self) -> BTreeSet<u8> {
        let folders = fs::read_dir(self.shell.path("network/validators")).unwrap();
        let files = folders.flat_map(|folder| fs::read_dir(folder.unwrap().path().join("data"))).flatten();
        let of_file = |bytes: Vec<u8>| {
            let pages = bytes.as_chunks::<4096>().0.iter().filter(|page| page[4] == b'R');
            Vec::from_iter(pages.map(|page| page[6]))
        };
        files.flat_map(|file| fs::read(file.unwrap().path())).flat_map(of_file).collect()
    }

    fn let_the_orders_finish(&self) {
        let (shell, mut status) = (&self.shell, Value::Null);
        assert_eq!(self.expected["orders"].as_array().unwrap().len(), 3);
        eventually("the orders are done, and every shard is whole", || {
            status = serde_json::from_slice(&shell.command("status --json").output().unwrap().stdout).unwrap();
            println!("{}", status["governance"]["orders"]);
            status["governance"]["orders"] == json!([])
                && status["shards"].as_array().unwrap().iter().all(|shard| shard["ready"] == 7)
        });

        // Done, and not called off.
        let of = |shard: usize| &status["shards"][1 + shard];
        let seat = |shard, seat: usize| of(shard)["members"][seat]["folder"].as_str().unwrap();
        assert_eq!([0, 1, 2].map(|shard| of(shard)["buckets"].clone()), [1310, 10705, 4369]);
        assert!(seat(1, 3).ends_with("standby-1"), "{}", of(1));
        assert!((4..7).all(|lost| seat(2, lost).contains("standby")), "{}", of(2));
    }

    fn read_the_balances(&self, balances: &Map<String, Value>) {
        let gateway = self.start("gateway --listen 127.0.0.1:0");
        let caller = Caller::of(&gateway).with("Read-Token", self.shell.read("sdk/read-token"));
        let balance = |token: &str, account: &str| {
            caller.bearing(&self.shell.read(token)).get_patiently(&format!("/v1/accounts/{account}/balance"))
        };
        for (account, due) in balances {
            assert_eq!(balance("books.token", account).json["balance"], due.to_string(), "{account}");
        }
        assert_eq!(balance("gate.token", self.text("alice")).status, 403);
    }

    /// It must have what the release put in it, and go on from there without a gap.
    pub fn read_the_history(&self, database: &str, new_fare: &Value) {
        let ask = |line: &str, code| self.shell.json(&format!("{line} --database {database} --timeout {WAIT_S}"), code);
        assert_eq!(ask(&format!("lookup {}", new_fare["id"].as_str().unwrap()), 0)["amount"], new_fare["amount"]);
        let (items, old) = (&ask("history m0 --limit 1000", 0)["items"], &self.expected["history"]["items"]);
        let but_the_load =
            items.as_array().unwrap().iter().filter(|item| item["time"].to_string().contains(self.text("day")));
        assert_keeps(&but_the_load.cloned().collect(), old);

        let line = format!("statement m0 {} --database {database} --timeout {WAIT_S}", self.text("day"));
        let [statement, _] = self.shell.run(&line, 0);
        // The last line said `so far`, and the day has closed since.
        let but_the_last = |text: &str| text.lines().rev().skip(1).map(String::from).collect::<Vec<_>>();
        assert_eq!(but_the_last(&statement), but_the_last(self.text("statement")));

        for (name, said) in self.each("receipts") {
            assert_keeps(&ask(&format!("verify receipts/{name}.json --online"), exit_code(said)), said);
        }
    }

    fn read_the_archive(&self, database: &str, new_fare: &Value) {
        self.read_the_history(database, new_fare);
        for (name, said) in self.each("receipts") {
            let resend = format!("pay --resend transfers/{name}.json --database {database} --timeout {WAIT_S}");
            let again = self.shell.json(&resend, exit_code(said));
            assert_eq!((&again["id"], &again["height"]), (&said["id"], &said["height"]));
        }
    }
}

fn exit_code(receipt: &Value) -> i32 {
    if receipt["outcome"] == "declined" || receipt["outcome"] == "denied" { 3 } else { 0 }
}

/// A later build may say more than the release did, but nothing else.
#[track_caller]
fn assert_keeps(now: &Value, then: &Value) {
    match (now, then) {
        (Value::Object(_), Value::Object(then)) => then.iter().for_each(|(name, then)| assert_keeps(&now[name], then)),
        (Value::Array(now), Value::Array(then)) if now.len() == then.len() => {
            now.iter().zip(then).for_each(|(now, then)| assert_keeps(now, then))
        }
        _ => assert_eq!(now, then),
    }
}

#[test]
fn it_finishes_its_orders_takes_fares_and_has_all_its_money_and_history() {
    let stored = Stored::unpack(4);
    let shell = &stored.shell;
    let _validators = stored.start_validators();
    let _archives = stored.start_archives();

    stored.let_the_orders_finish();
    stored.read_the_balances(stored.each("balances"));

    // The wallets are in all three shards.
    let pay = |from: &str, to| shell.json(&format!("pay --from {from} --to {to} --amount 7 --timeout {WAIT_S}"), 0);
    (0..24).for_each(|wallet| drop(pay(&format!("w{wallet}"), stored.text("alice"))));
    let fare = pay("alice.key", "m1");
    assert_eq!(shell.json(&format!("balance {} --timeout {WAIT_S}", stored.text("alice")), 0)["balance"], 900 + 23 * 7);
    assert_eq!(shell.json(&format!("audit --timeout {WAIT_S}"), 0)["outcome"], "balanced");
    shell.events(&format!("admin set-policy step_bytes=400000 --timeout {WAIT_S}"), 0);

    stored.read_the_archive("network/archive.sqlite", &fare);
    stored.read_the_archive("second", &fare);
    let resend = format!("pay --resend network/client/unsettled/{} --timeout {WAIT_S}", stored.unsettled());
    assert_eq!(shell.json(&resend, 0)["amount"], 5);
}

/// U7. Every fare of the stored network is replayed by the checker too, from the genesis.
#[test]
fn it_is_upgraded_under_load_and_all_that_was_saved_goes_on_working() {
    if let Ok(line) = std::env::var(LOAD_VARIABLE) {
        return offer_load(&line);
    }
    let stored = Stored::unpack(4);
    let shell = &stored.shell;
    let validators = stored.start_validators();
    let _archives = stored.start_archives();
    stored.let_the_orders_finish();
    shell.says("status", 0, "Rules: 4. `ridgeline admin upgrade`");
    assert_eq!(stored.layouts(), BTreeSet::from([4]), "the last release could not take over again");

    let mut load = stored.start_load();
    let takings = || shell.json(&format!("balance m0 --timeout {WAIT_S}"), 0)["balance"].clone();
    let before = takings();
    eventually("fares flow", || takings() != before);
    shell.events(&format!("admin upgrade --timeout {WAIT_S}"), 0);
    let at_the_switch = takings();
    assert!(load.wait().unwrap().success(), "the lab's checker has not passed");
    assert_ne!(takings(), at_the_switch, "the load ended before the switch");
    assert_eq!(shell.json("status", 0)["governance"]["rules"], 9);
    assert_eq!(stored.layouts(), BTreeSet::from([4, 9]));
    shell.says("admin upgrade", 8, "has rules 9 already");

    // Logs that hold both rules are replayed, and a backup of rules 4 catches up across the switch.
    drop(validators);
    fs::remove_dir_all(shell.path("network/validators/shard-1-seat-0/data")).unwrap();
    shell.json("restore backups/shard-1-seat-0 network/validators/shard-1-seat-0", 0);
    let _validators = stored.start_validators();
    shell.json(&format!("status --wait {WAIT_S}"), 0);

    let fare = shell.json(&format!("pay --from alice.key --to m1 --amount 7 --timeout {WAIT_S}"), 0);
    assert_eq!(fare["balance"], 893);
    stored.read_the_balances(json!({ stored.text("alice"): 893 }).as_object().unwrap());
    assert_eq!(shell.json(&format!("audit --timeout {WAIT_S}"), 0)["outcome"], "balanced");
    stored.read_the_archive("network/archive.sqlite", &fare);
    stored.read_the_archive("second", &fare);
}

fn offer_load(line: &str) {
    #[derive(Parser)]
    struct Arguments {
        #[command(flatten)]
        options: lab::run::Options,
    }
    let options = Arguments::parse_from(line.split(' ')).options;
    let report = lab::run::run(&options, &Default::default()).unwrap().unwrap();
    println!("{report}");
    assert_eq!(report.verdict as u8, 0);
    let report = serde_json::to_value(&report).unwrap();
    assert_eq!(report["unknown_because"], json!({}));
}

/// One at a time, since in a running shard the peers would make up for a file that is no longer read.
#[test]
fn each_disk_and_the_backup_yield_the_height_that_they_did() {
    let all @ [stored, ..] = &[4, 5, 7].map(Stored::unpack);
    for stored in all {
        for (name, height) in stored.each("heights") {
            let copy = stored.shell.json(&format!("backup network/validators/{name} new-{name}"), 0);
            assert_eq!(&copy["height"], height, "{name}");
        }
    }

    let manifest: Value = serde_json::from_str(&stored.shell.read("backups/shard-1-seat-0/backup.json")).unwrap();
    fs::remove_dir_all(stored.shell.path("network/validators/shard-1-seat-0/data")).unwrap();
    let restored = stored.shell.json("restore backups/shard-1-seat-0 network/validators/shard-1-seat-0", 0);
    assert_eq!(restored["height"], manifest["height"]);
}

#[test]
fn its_receipts_verify_from_the_genesis_alone() {
    for stored in [4, 5, 7].map(Stored::unpack) {
        fs::create_dir(stored.shell.path("stranger")).unwrap();
        fs::copy(stored.shell.path("network/genesis.json"), stored.shell.path("stranger/genesis.json")).unwrap();
        for (name, said) in stored.each("receipts") {
            let verify = format!("verify receipts/{name}.json --dir stranger --state state-{name}");
            assert_keeps(&stored.shell.json(&verify, exit_code(said)), said);
        }
    }
}

#[test]
fn its_client_remembers_which_keys_have_left_and_what_it_has_ordered() {
    let stored = Stored::unpack(4);
    let shell = &stored.shell;

    assert_eq!(shell.json("verify receipts/old-keys.json", 6)["outcome"], "unknown");
    assert_eq!(shell.json("verify receipts/new-keys.json", 0)["outcome"], "paid");
    shell.says(&format!("pay --from {} --to m1 --amount 5", stored.text("stranded")), 1, &stored.unsettled());
    shell.says("admin show drain.json", 0, "shard 1");
}

/// D4, D7. No process of this build has opened any of it.
#[test]
fn its_archive_and_its_backups_give_the_same_export_which_carries_its_receipts_over() {
    let stored = Stored::unpack(4);
    let shell = &stored.shell;
    for shard in 0..3 {
        shell.run(&format!("backup network/validators/shard-{shard}-seat-1 {shard}"), 0);
    }
    shell.run("export states --backups 0 1 2", 0);
    shell.says("export last --archive network/archive.sqlite", 1, "`ridgeline migrate-archive network/archive.sqlite`");
    stored.migrate("network/archive.sqlite");
    shell.run("export last --archive network/archive.sqlite --backups backups/shard-1-seat-0", 0);
    assert_eq!(shell.read("last/balances.csv"), shell.read("states/balances.csv"));
    // The script's count includes the unsettled fare of 5, which never ran.
    let excess = |row: &str| {
        let (account, balance) = row.split_once(',').unwrap();
        balance.parse::<i64>().unwrap() - stored.each("balances")[account].as_i64().unwrap()
    };
    let excesses = Vec::from_iter(shell.read("last/balances.csv").lines().skip(1).map(excess).filter(|&it| it != 0));
    assert_eq!(excesses, [5, -5]);
    shell.run("init --dir new --balances last", 0);
    for (name, said) in stored.each("receipts") {
        let line = format!("verify receipts/{name}.json --dir new --database network/archive.sqlite");
        shell.says(&line, exit_code(said), "\ncarried over");
    }
}
