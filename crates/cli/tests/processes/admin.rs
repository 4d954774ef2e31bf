//! `ridgeline admin`, `standby` and `status`, as operators use them.

use crate::books::Books;
use crate::rig::{DEADLINE, Rig, SHARD, eventually, overlook_standstills, seat, seats_of};
use client::{CommandError, Options, Payment, Unknown};
use fleet::{Derived, Plan, Tuning, ValidatorId};
use governance::BadCommand;
use protocol::*;
use serde_json::{Value, json};
use std::process::{Child, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

pub fn start(shards: usize, standbys: usize) -> Rig {
    start_tuned(shards, standbys, |_| ())
}

pub fn start_tuned(shards: usize, standbys: usize, tune: impl FnOnce(&mut Tuning)) -> Rig {
    start_planned(shards, standbys, |plan| tune(&mut plan.config))
}

pub fn start_planned(shards: usize, standbys: usize, change: impl FnOnce(&mut Plan)) -> Rig {
    let rig = Rig::planned(|plan| {
        change(plan);
        (plan.shards, plan.standbys, plan.config.validator.report_interval_ms) = (shards, standbys, 300);
    });
    rig.validators.start_all(&|_| ()).unwrap();
    rig.wait_ready();
    eventually("governance has heard from everyone", || {
        let state = rig.block_on(rig.client.governance(DEADLINE)).unwrap().state;
        // A shard that started late has been marked, and its mark comes off only after a challenge.
        let runs = |shard| state.is_beating(shard) && !state.directory().is_stalled(shard);
        state.spares().len() == standbys && state.directory().shards().all(runs)
    });
    rig
}

/// Returns its last event. A refusal may pass on a busy machine, where reports come late, so the plan is awaited first.
#[track_caller]
pub fn admin(rig: &Rig, line: &str) -> Value {
    let dry_run = format!("admin {line} --dry-run");
    eventually(&format!("governance would {line}"), || rig.shell.command(&dry_run).output().unwrap().status.success());
    rig.shell.events(&format!("admin {line} --timeout 100"), 0).pop().unwrap()
}

fn status(rig: &Rig) -> Value {
    rig.shell.json("status --wait 100 --timeout 100", 0)
}

fn decisions(rig: &Rig) -> Vec<Value> {
    rig.shell.json("admin decisions --timeout 100", 0)["decisions"].as_array().unwrap().clone()
}

#[test]
fn a_command_is_drafted_signed_apart_and_obeyed_once_and_only_whole() {
    let rig = start_planned(2, 0, overlook_standstills);
    let shell = &rig.shell;
    std::fs::rename(shell.path("network/operators"), shell.path("keys")).unwrap();
    shell.says("admin move --from 0 --to 1 --buckets 100 --dry-run", 0, "from shard 0 to shard 1");
    shell.says("admin move --from 0 --to 1 --buckets 100", 8, "has 0 of the 2 operators' signatures");
    shell.says("admin move --from 0 --buckets 9000", 8, "has only 8192 buckets");
    shell.says("admin replace 0/3", 8, "add and start more");
    shell.says("admin rescue 0 --survivors 0,1,2 --vouch", 8, "not marked stalled");

    shell.says("admin move --from 0 --to 1 --buckets 100 --draft a.json", 0, "nobody yet");
    shell.write("b.json", &shell.read("a.json"));
    shell.says(
        "admin sign a.json --key keys/operator-0.key --dir nowhere",
        0,
        "move 100 buckets from shard 0 to shard 1",
    );
    shell.says("admin sign b.json --key keys/operator-2.key --dir nowhere", 0, "signed by");
    shell.says("admin submit a.json", 8, "has 1 of the 2");
    shell.says("admin combine a.json b.json --out both.json", 0, "signed by");
    shell.write("altered.json", &shell.read("both.json").replace("\"buckets\": 100", "\"buckets\": 8000"));
    shell.says("admin submit altered.json", 1, "changed after it was signed");

    // The validators refuse these too, and not only the command line.
    let parse = |file| serde_json::from_str::<SignedCommand>(&shell.read(file)).unwrap();
    let mut by_a_stranger = parse("a.json");
    by_a_stranger.sign(&Derived::Wallet(0).key());
    for bad in [parse("a.json"), parse("altered.json"), by_a_stranger] {
        assert!(matches!(rig.block_on(rig.client.command(bad, DEADLINE)), Err(CommandError::Bad(_))));
    }
    assert_eq!(decisions(&rig), [] as [Value; 0]);

    let events = shell.events("admin submit both.json --timeout 100", 0);
    assert_eq!(
        [&events[0]["event"], &events[1]["event"], &events.last().unwrap()["event"]],
        ["plan", "decided", "done"]
    );
    assert_eq!(events[0]["acts"], events[1]["decision"]["acts"]);
    shell.says("admin submit both.json", 0, "decided before");
    let mut outdated = SignedCommand::unsigned(Command { action: Action::Resume, ..parse("a.json").command });
    [0, 1]
        .map(|n| node::key_file::read(&shell.path(&format!("keys/operator-{n}.key"))).unwrap())
        .iter()
        .for_each(|key| outdated.sign(key));
    assert_eq!(rig.block_on(rig.client.command(outdated, DEADLINE)), Err(BadCommand::Replayed { next: 1 }.into()));

    assert_eq!(decisions(&rig).len(), 1);
    assert_eq!([1, 2].map(|slot| status(&rig)["shards"][slot]["buckets"].clone()), [8092, 8292]);
}

/// Returns once governance has work to do for it.
fn begin(rig: &Rig, line: &str) -> Child {
    let command = rig.shell.command(&format!("admin {line} --timeout 100 --json")).stdout(Stdio::piped()).spawn();
    eventually("it is decided", || {
        let state = rig.block_on(rig.client.governance(DEADLINE)).unwrap().state;
        !state.moves().is_empty() || !state.seatings().is_empty()
    });
    command.unwrap()
}

#[track_caller]
fn assert_called_off(command: Child) {
    let output = command.wait_with_output().unwrap();
    let said = String::from_utf8(output.stdout).unwrap();
    let last: Value = serde_json::from_str(said.lines().last().unwrap()).unwrap();
    assert_eq!((output.status.code(), &last["event"]), (Some(1), &json!("called-off")), "{said}");
}

#[test]
fn a_replacement_whose_standby_is_dismissed_does_not_end_as_done() {
    let rig = start(1, 1);
    admin(&rig, "set-policy report_life_ms=1000000");
    rig.kill([ValidatorId::Standby(0)]);
    let replacing = begin(&rig, "replace 0/5");

    admin(&rig, "remove-standby standby-0");

    assert_called_off(replacing);
}

/// Shard 1 is being drained, a bucket at a time.
fn slow_drain() -> (Rig, Child) {
    let rig = start(2, 0);
    admin(&rig, "set-policy step_bytes=1 report_life_ms=1000000");
    let draining = begin(&rig, "drain 1");
    (rig, draining)
}

#[test]
fn a_drain_that_is_called_off_does_not_end_as_done() {
    let (rig, draining) = slow_drain();
    admin(&rig, "refill 1 --no-wait");
    assert_called_off(draining);
}

#[test]
fn a_shard_is_not_called_drained_while_it_has_buckets() {
    let (rig, mut draining) = slow_drain();
    draining.kill().and_then(|()| draining.wait()).unwrap();
    rig.wait_until_all_are_current(ShardId::GOVERNANCE);

    rig.shell.says("admin drain 1 --timeout 100", 8, "shard 1 is still being drained");
    assert_eq!(status(&rig)["shards"][2]["assessed"]["role"], "draining");
}

/// Whatever the clock says. Here no validator has the decision, as a lagging one would not.
#[test]
fn no_state_is_shown_that_is_older_than_the_last_commands_decision() {
    let rig = start(1, 0);
    let number = admin(&rig, "set-policy dead_after_ms=77000")["decision"].as_u64().unwrap();
    let note = format!("network/client/decided-{:.8}", rig.network.genesis().network);
    let noted = std::fs::read_to_string(rig.shell.path(&note)).ok();

    std::fs::create_dir_all(rig.network.client_folder()).unwrap();
    rig.shell.write(&note, "1000");
    rig.shell.says("admin settings --timeout 10", 1, "decision 1000");
    assert_eq!(noted, Some(number.to_string()));
}

#[test]
fn a_wait_for_all_validators_that_runs_out_is_a_failure() {
    let rig = start(1, 0);
    rig.kill([seat(3)]);
    let exits_with_0 = || rig.shell.command("status --shard 0").output().unwrap().status.success();
    eventually("six take transfers", exits_with_0);

    rig.shell.says("status --shard 0 --wait 1", 7, "Not all validators were ready");
}

#[test]
fn old_receipts_outlast_all_seven_seats_and_the_old_keys_prove_nothing_new() {
    let mut rig = start(1, 6);
    let mut books = Books::open();
    let old_keys: Vec<_> =
        seats_of(SHARD).map(|id| node::key_file::read(&rig.network.folder(id).join(node::KEY_FILE)).unwrap()).collect();
    let old = books.pay(&rig, &rig.fares(1))[0].receipt().unwrap().clone();
    rig.shell.json("pay --from w1 --to w1 --amount 5 --receipt old.json --timeout 100", 0);

    // The seventh standby is made on a host that has nothing but the genesis.
    let host = rig.network.member(seat(0)).endpoint.rsplit_once(':').unwrap().0.to_owned();
    std::fs::create_dir(rig.shell.path("elsewhere")).unwrap();
    rig.shell.write("elsewhere/genesis.json", &rig.shell.read("network/genesis.json"));
    let made = rig.shell.json(&format!("standby {host}:7900 --dir elsewhere"), 0);
    let elsewhere = crate::rig::supervise(fleet::Network::open(rig.shell.path("elsewhere")).unwrap());
    elsewhere.start_all(&|_| ()).unwrap();
    admin(&rig, &format!("add-standby {} {host}:7900 --site north", made["key"].as_str().unwrap()));

    for seat in 0..7 {
        let in_flight = rig.send(&rig.fares(200), DEADLINE);
        admin(&rig, &format!("replace 0/{seat}"));
        books.enter(&in_flight.finish());
    }
    eventually("the old validators have erased their keys", || seats_of(SHARD).all(|id| !rig.network.can_run(id)));
    assert!(rig.validators.exits().is_empty() && elsewhere.exits().is_empty());

    // A client that knows only the genesis finds the shard, though nobody is left at any of its endpoints.
    rig.replace_client();
    books.pay_until_all_seven_sign(&rig);
    rig.shell.says("status --shard 0 --wait 100", 0, "north");
    assert_eq!(rig.shell.json("verify old.json --dir elsewhere --offline", 0)["outcome"], "paid");
    rig.shell.says("verify old.json --offline", 6, "Check it with --online");
    let committees = rig.block_on(rig.client.committees()).unwrap();
    assert!(Receipt::clone(&old).verify(&committees, &Zip215).is_ok());

    let end = committees.lineage(SHARD).unwrap().since(Epoch(0))[0].origin().unwrap().height;
    let FinalHeader { header, certificate } = old.anchor.certified.clone();
    let header = Header { height: end.next(), ..header };
    let statement = Statement { kind: Kind::Vote, block: header.id(), ..certificate.statement };
    let digest = statement.digest(&rig.network.genesis().scope(SHARD));
    let signatures = Seat::all().zip(&old_keys).map(|(seat, key)| (seat, key.sign(&digest))).collect();
    let forged = FinalHeader { header, certificate: Certificate { statement, signatures } };
    assert!(Committees::new(rig.network.genesis()).verify(forged.clone(), &Zip215).is_ok());
    assert_eq!(committees.verify(forged, &Zip215).err(), Some(Invalid::OutsideEpoch(end)));
}

#[test]
fn the_audit_balances_under_load_while_one_shard_is_added_and_another_retired() {
    let rig = start(2, 7);
    let changing = AtomicBool::new(true);

    thread::scope(|scope| {
        scope.spawn(|| {
            while changing.load(Ordering::Relaxed) {
                assert!(rig.pay(&rig.further_fares(50)).iter().all(|payment| payment.word() == "paid"));
            }
        });
        scope.spawn(|| {
            while changing.load(Ordering::Relaxed) {
                assert_eq!(rig.shell.json("audit", 0)["outcome"], "balanced");
            }
        });
        let changed =
            scope.spawn(|| ["add-shard", "drain 1", "refill 1", "retire 0"].map(|line| admin(&rig, line))).join();
        changing.store(false, Ordering::Relaxed);
        changed.unwrap();
    });

    rig.wait_until_all_are_current(ShardId::GOVERNANCE);
    let (audit, status) = (rig.shell.json("audit", 0), status(&rig));
    assert_eq!((&audit["retired"], audit["shards"].as_array().unwrap().len()), (&json!(["0"]), 3));
    let shards = status["shards"].as_array().unwrap();
    assert_eq!(shards.iter().map(|it| it["shard"].as_str().unwrap()).collect::<Vec<_>>(), ["gov", "1", "2"]);
    assert_eq!(status["governance"]["orders"], json!([]));
    rig.shell.says("admin decisions --shard 0", 0, "every credit that was routed to shard 0 has landed");
}

/// An audit learns of the shards from one validator's snapshot, which may be newer than its client's directory.
#[test]
fn an_audit_finds_a_new_shard_of_which_its_client_has_not_heard() {
    let rig = start(1, 7);
    admin(&rig, "add-shard");
    let uninformed = rig.another_client();

    let pulled = rig.block_on(audit::pull(&uninformed, rig.network.genesis(), ShardId(1), DEADLINE));

    assert_eq!(pulled.unwrap().shard(), ShardId(1));
}

#[test]
fn a_standby_that_is_listed_but_silent_is_waited_for_and_not_called_missing() {
    let rig = Rig::planned(|plan| plan.standbys = 7);
    rig.restart(seats_of(ShardId::GOVERNANCE).chain(seats_of(SHARD)));
    rig.wait_ready();
    rig.shell.says("admin add-shard --timeout 100", 8, "0 are, and 7 more are listed but silent");

    // It waits for as long as a report lives.
    admin(&rig, "set-policy report_life_ms=100000");
    let mut adding = rig.shell.command("admin add-shard --dry-run --timeout 100").spawn().unwrap();
    thread::sleep(std::time::Duration::from_secs(4));
    rig.restart((0..7).map(ValidatorId::Standby));
    assert!(adding.wait().unwrap().success());
}

#[test]
fn a_shard_that_lost_four_is_shown_stalled_fails_fast_and_is_rescued() {
    let rig = start(2, 4);
    let mut books = Books::open();
    books.pay(&rig, &rig.fares(300));
    rig.kill([0, 2, 4, 6].map(seat));
    eventually("it is marked stalled", || rig.shell.json("status", 7)["shards"][1]["assessed"]["verdict"] == "stalled");
    rig.shell.says("status", 7, "not ready: seat 0, 2, 4, 6");
    rig.shell.says("admin decisions --shard 0", 0, "shard 0 finalizes nothing");
    rig.shell.says("admin move --from 1 --to 0 --percent 1", 8, "nothing is moved onto it");
    admin(&rig, "move --from 0 --percent 10 --no-wait");
    rig.shell.says("status", 7, "waiting for shard 0 to have a quorum again");

    let payer = (0..).map(Derived::Wallet).find(|&wallet| rig.shard_of(wallet) == SHARD).unwrap();
    let fare = rig.fare(payer, Derived::Merchant(0), 3);
    let impatient = rig.client_with(Options::default());
    assert_eq!(rig.block_on(impatient.pay(fare.clone(), DEADLINE)), Payment::Unknown(Unknown::Stalled(SHARD)));
    drop(impatient);

    rig.shell.says("admin rescue 0 --survivors 1,3,5", 1, "final fares may be lost");
    admin(&rig, "rescue 0 --survivors 1,3,5 --vouch");
    rig.shell.says("admin watch", 0, "No order is pending");

    books.pay(&rig, &[fare]);
    books.pay(&rig, &rig.fares(300));
    books.check_balances(&rig);
    assert_eq!(status(&rig)["shards"][1]["buckets"], 8192 - 820);
    assert_eq!(rig.shell.json("audit", 0)["outcome"], "balanced");
}

#[test]
fn a_rescue_that_waits_for_another_shard_says_so_and_does_not_succeed() {
    let rig = start(2, 3);
    rig.kill(seats_of(SHARD).take(3).chain(seats_of(ShardId(1))));
    let rescue = "admin rescue 0 --survivors 3,4,5,6";
    let shows = |line: &str, text: &str| {
        let output = rig.shell.command(line).output().unwrap();
        String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).contains(text)
    };
    eventually("the dry run warns", || shows(&format!("{rescue} --dry-run"), "shard 1 is not seen to run"));
    rig.shell.says(&format!("{rescue} --vouch --timeout 10"), 6, "unknown");
    eventually("status names the shard", || shows("status", "waiting for shard 1 to hear of the halt"));
    rig.shell.says("admin go-on-without 1", 1, "add --vouch");
    admin(&rig, "go-on-without 1 --vouch");
    eventually("it is rescued", || {
        let state = rig.block_on(rig.client.governance(DEADLINE)).unwrap().state;
        state.rescues().is_empty() && state.totals().seats_replaced == 3
    });
}

#[test]
fn access_keys_endpoints_the_policy_and_the_operators_are_changed() {
    let rig = start(1, 1);
    let shell = &rig.shell;
    let [gate, heir] = ["gate", "heir"].map(|name| shell.json(&format!("keygen {name}.key"), 0));
    std::fs::create_dir(shell.path("gate")).unwrap();
    std::fs::rename(shell.path("gate.key"), shell.path("gate/access.key")).unwrap();
    shell.write("gate/genesis.json", &shell.read("network/genesis.json"));
    let gate_can_read = || shell.command("balance m0 --dir gate --timeout 2").output().unwrap().status.success();

    assert!(!gate_can_read());
    admin(&rig, &format!("grant-access {} --roles read", gate["address"].as_str().unwrap()));
    eventually("the gate is let in", gate_can_read);
    shell.says(
        &format!("admin revoke-access {} --dir gate", gate["key"].as_str().unwrap()),
        1,
        "this command connects",
    );
    admin(&rig, &format!("revoke-access {}", gate["key"].as_str().unwrap()));
    eventually("the gate is shut out", || !gate_can_read());

    let (moved, folder) = (rig.network.member(seat(3)).endpoint.replace(":70", ":79"), rig.network.folder(seat(3)));
    rig.kill([seat(3)]);
    node::NodeConfig { listen: moved.clone(), ..node::NodeConfig::load(&folder).unwrap() }.save(&folder).unwrap();
    rig.restart([seat(3)]);
    admin(&rig, &format!("set-endpoint shard-0-seat-3 {moved}"));
    let shard = &status(&rig)["shards"][1];
    assert_eq!((&shard["ready"], &shard["members"][3]["endpoint"]), (&7.into(), &moved.as_str().into()));

    admin(&rig, "remove-standby standby-0");
    eventually("the standby has erased its key", || !rig.network.can_run(ValidatorId::Standby(0)));
    shell.says("admin set-policy dead_after=1", 1, "dead_after_ms");
    admin(&rig, "set-policy dead_after_ms=77000");
    admin(&rig, &format!("set-operators {} --threshold 1", heir["address"].as_str().unwrap()));
    shell.says("admin resume --key network/operators/operator-0.key", 8, "no operator's key");
    admin(&rig, "resume --key heir.key");
    let settings = shell.json("admin settings", 0);
    assert_eq!([&settings["policy"]["dead_after_ms"], &settings["policy"]["paused"]], [&json!(77000), &json!(false)]);

    rig.kill(seats_of(ShardId::GOVERNANCE));
    shell.says("status", 7, "GOVERNANCE DOES NOT ANSWER");
    shell.says("status --shard 0", 0, &moved);
    shell.says("admin pause --key heir.key --timeout 1", 1, "governance does not answer");
}

#[test]
fn a_command_whose_decision_is_forgotten_ends_as_unknown() {
    let rig = start(1, 0);
    let keys = rig.network.operator_keys().unwrap();
    let state = rig.block_on(rig.client.governance(DEADLINE)).unwrap().state;
    let first = state.draft(Action::Pause, state.time() + 10 * DEADLINE);
    // Governance keeps 256 decisions.
    for sequence in 0..=256 {
        let mut signed = SignedCommand::unsigned(Command { sequence, ..first.clone() });
        keys.iter().for_each(|key| signed.sign(key));
        if sequence == 0 {
            rig.shell.write("old.json", &serde_json::to_string(&signed).unwrap());
        }
        rig.block_on(rig.client.command(signed, DEADLINE)).unwrap();
    }
    let height = rig.block_on(rig.client.governance(DEADLINE)).unwrap().at.header.height;
    eventually("all have forgotten", || seats_of(ShardId::GOVERNANCE).all(|id| rig.status(id).final_height >= height));
    rig.shell.says("admin submit old.json --timeout 100", 6, "may have been carried out");
}

#[test]
fn an_address_at_which_the_validator_does_not_answer_is_refused() {
    let rig = start(1, 0);
    let (own, anothers) = (rig.network.member(seat(3)).endpoint.clone(), &rig.network.member(seat(4)).endpoint);
    let (nobodys, stranger) = (own.replace(":70", ":79"), node::key_file::generate().public());
    for line in [
        format!("set-endpoint 0/3 {nobodys}"),
        format!("set-endpoint 0/3 {anothers}"),
        format!("add-standby {stranger} {nobodys}"),
    ] {
        eventually("it is refused", || {
            let output = rig.shell.command(&format!("admin {line} --no-wait --timeout 3")).output().unwrap();
            assert!(!output.status.success(), "`{line}` was accepted");
            output.status.code() == Some(8) && String::from_utf8_lossy(&output.stdout).contains("does not answer at")
        });
    }
    assert_eq!(status(&rig)["shards"][1]["members"][3]["endpoint"], own.as_str());
}

#[test]
fn status_names_a_site_with_which_a_shard_would_stop() {
    let rig = start(1, 0);
    for index in 0..3 {
        admin(&rig, &format!("set-site 0/{index} north"));
    }
    rig.shell.says("status --wait 100 --timeout 100", 0, "shard 0: it would stop with the site north");
}
