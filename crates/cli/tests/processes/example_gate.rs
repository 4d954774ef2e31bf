//! `examples/gate.rs`, which `cargo test` builds, as a process that is killed in mid-fare.

use crate::credentials::{issue, new_issuer};
use crate::rig::{Rig, SHARD, eventually, now, seats_of};
use crate::service::{Service, add_token, gateway};
use crate::shell::BINARY;
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use client::gate::{Charge, GateOptions};
use fleet::Derived::{Merchant, Wallet};
use protocol::{Amount, Debit, GRACE, Leg, Receipt, SignedTransfer, Transaction, Transfer, codec};
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime};
use std::{fs, thread};

const UNKNOWN: &str = "closed: unknown, tap again";
const BARRED: &str = "closed: barred until an earlier fare is settled, see staff";
const REFUSED: &str = "closed: out of service, see staff before you pay elsewhere";
const SENT_AWAY: &str = "closed: out of service, use another gate";

struct Gate(Service);

impl Gate {
    fn start(rig: &Rig, url: &str, token: &str) -> Self {
        Self(Service::spawn(&mut Self::command(rig, url, token)))
    }

    /// It gives no ride without a receipt.
    fn strict(rig: &Rig, url: &str, token: &str) -> Self {
        Self(Service::spawn(Self::command(rig, url, token).env("RIDGELINE_HONOURS_A_DAY", "0")))
    }

    fn command(rig: &Rig, url: &str, token: &str) -> Command {
        let program = Path::new(BINARY).with_file_name("examples/gate");
        assert!(program.exists(), "run `cargo test` without --test, so that it builds the examples");
        let mut command = Command::new(program);
        command.args([url, "network/genesis.json", "gate", &Merchant(0).address().to_string()]);
        command.current_dir(rig.shell.path("")).env_clear().env("RIDGELINE_TOKEN", token).stdin(Stdio::piped());
        command
    }

    fn present(&mut self, wallet: u64, fare: u64) {
        writeln!(self.0.child.stdin.as_ref().unwrap(), "{wallet} {fare}").unwrap();
    }

    fn tap(&mut self, wallet: u64, fare: u64) -> String {
        self.present(wallet, fare);
        self.0.line()
    }

    /// What the barrier does in the end, for a rider who taps as often as told to.
    fn ride(&mut self, wallet: u64, fare: u64) -> String {
        let mut said = String::new();
        eventually("the gate has an outcome", || {
            said = self.tap(wallet, fare);
            while said.starts_with("late: ") {
                said = self.0.line();
            }
            said != UNKNOWN
        });
        said
    }

    /// The outcome, whether it came while the rider stood there or afterwards.
    fn outcome(&mut self, wallet: u64, fare: u64) -> String {
        let said = self.tap(wallet, fare);
        let said = if said == UNKNOWN { self.0.line() } else { said };
        said.replace("open", "paid").rsplit(": ").next().unwrap().into()
    }
}

fn unsettled(rig: &Rig, wallet: u64) -> PathBuf {
    rig.shell.path(&format!("gate/unsettled/{}", Wallet(wallet).address()))
}

/// As if the gate had been killed with it.
pub fn leave(rig: &Rig, wallet: u64, fare: &SignedTransfer) {
    fs::create_dir_all(rig.shell.path("gate/unsettled")).unwrap();
    fs::write(rig.shell.path("draft"), codec::encode(fare)).unwrap();
    fs::rename(rig.shell.path("draft"), unsettled(rig, wallet)).unwrap();
}

/// After another payment in the one shard, so that it includes all that is final by now.
pub fn debited(rig: &Rig, wallet: u64) -> u64 {
    rig.shell.json("pay --from w99 --to m1 --amount 1 --allow-duplicate --timeout 100", 0);
    10_000 - rig.shell.json(&format!("balance w{wallet} --timeout 100"), 0)["balance"].as_u64().unwrap()
}

/// The URL of a gateway that says of everything that it was never executed.
fn denier() -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let body = r#"{"type":"urn:ridgeline:problem:not-found"}"#;
            let _ = write!(
                stream,
                "HTTP/1.1 404 Not Found\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}",
                body.len()
            );
            let _ = stream.read_to_end(&mut Vec::new());
        }
    });
    url
}

/// Under rules 5, nothing proves that a fare never ran.
fn without_absences() -> Rig {
    let rig = Rig::opening_with(protocol::Rules::V5, |plan| plan.shards = 1);
    rig.validators.start_all(&|_| ()).unwrap();
    rig.wait_ready();
    rig
}

pub fn never_sent(rig: &Rig, wallet: u64) -> SignedTransfer {
    Transfer { expiry: now() - 2 * GRACE, ..rig.transfer(Wallet(wallet), Merchant(0), 250) }.sign(&Wallet(wallet).key())
}

#[test]
fn a_fare_that_is_paid_late_opens_the_barrier_once_and_counts_only_for_its_own_amount() {
    let rig = Rig::start(1);
    let token = add_token(&rig, "gate", "pay");
    let (_gateway, api) = gateway(&rig, "");
    let mut gate = Gate::start(&rig, &api.url, &token);

    let stopped = Vec::from_iter(seats_of(SHARD).skip(4));
    stopped.iter().for_each(|&id| rig.validators.pause(id).unwrap());
    assert_eq!(gate.tap(0, 250), UNKNOWN);
    stopped.iter().for_each(|&id| rig.validators.resume(id).unwrap());
    assert_eq!(gate.0.line(), "late: paid");
    assert_eq!((gate.ride(0, 250), debited(&rig, 0)), ("open".into(), 250));
    assert_eq!((gate.ride(0, 250), debited(&rig, 0)), ("open".into(), 500));

    leave(&rig, 1, &rig.fare(Wallet(1), Merchant(0), 1));
    assert_eq!((gate.ride(1, 5000), debited(&rig, 1)), ("open".into(), 5000));
    assert_eq!((gate.ride(1, 1), debited(&rig, 1)), ("open".into(), 5001));
    drop(gate);

    // It dies just as it would open, since nobody reads its output.
    let mut doomed = Gate::command(&rig, &api.url, &token).stdout(Stdio::piped()).spawn().unwrap();
    drop(doomed.stdout.take());
    writeln!(doomed.stdin.as_ref().unwrap(), "2 250").unwrap();
    assert!(!doomed.wait().unwrap().success());
    assert_eq!((Gate::start(&rig, &api.url, &token).ride(2, 250), debited(&rig, 2)), ("open".into(), 250));
}

#[test]
fn a_card_whose_fare_nobody_can_settle_is_told_so_and_holds_up_no_other() {
    let rig = without_absences();
    let token = add_token(&rig, "gate", "pay");
    let (_gateway, api) = gateway(&rig, "");
    (0..8).for_each(|wallet| leave(&rig, wallet, &never_sent(&rig, wallet)));
    let mut damaged = rig.fare(Wallet(8), Merchant(0), 250);
    rig.pay(std::slice::from_ref(&damaged));
    damaged.signature = rig.fare(Wallet(8), Merchant(0), 250).signature;
    leave(&rig, 8, &damaged);
    fs::write(unsettled(&rig, 9), "damaged").unwrap();

    let mut gate = Gate::strict(&rig, &api.url, &token);
    assert_eq!([gate.tap(0, 250), gate.tap(0, 300), gate.tap(8, 250), gate.tap(9, 250)], [BARRED; 4]);
    leave(&rig, 10, &rig.fare(Wallet(10), Merchant(0), 250));
    assert_eq!(gate.0.line(), "late: paid");
    assert_eq!(gate.ride(11, 250), "open");
    assert_eq!([debited(&rig, 0), debited(&rig, 8)], [0, 250]);

    // The operator settles it.
    fs::remove_file(unsettled(&rig, 0)).unwrap();
    assert_eq!((gate.ride(0, 250), debited(&rig, 0)), ("open".into(), 250));
}

#[test]
fn no_gateway_is_believed_that_a_fare_never_ran() {
    let rig = Rig::stopped(1, |_| ());
    let fare = never_sent(&rig, 0);
    leave(&rig, 0, &fare);
    let mut gate = Gate::strict(&rig, &denier(), "any");
    assert_eq!([gate.tap(0, 250), gate.tap(0, 250)], [BARRED; 2]);
    assert_eq!(fs::read(unsettled(&rig, 0)).unwrap(), codec::encode(&fare));
}

#[test]
fn no_ride_is_given_away_while_a_long_outage_lasts() {
    let rig = Rig::stopped(1, |_| ());
    leave(&rig, 0, &never_sent(&rig, 0));
    let said = Gate::start(&rig, &denier(), "any").tap(0, 250);
    protocol::fixtures::expected_failure("clients-10", "it says open", || assert!(said == UNKNOWN, "it says {said}"));
}

#[test]
fn a_card_whose_fare_was_lost_in_a_long_outage_rides_again_without_the_operator() {
    let rig = without_absences();
    let token = add_token(&rig, "gate", "pay");
    let (_gateway, api) = gateway(&rig, "");
    leave(&rig, 0, &never_sent(&rig, 0));
    let mut gate = Gate::start(&rig, &api.url, &token);
    assert_eq!(gate.ride(1, 250), "open");
    assert_eq!((gate.ride(0, 250), debited(&rig, 0)), ("open".into(), 0));
    assert_eq!((gate.ride(0, 250), debited(&rig, 0)), ("open".into(), 250));

    // It is good for its own amount, and no more.
    leave(&rig, 2, &never_sent(&rig, 2));
    assert_eq!((gate.ride(2, 5000), debited(&rig, 2)), ("open".into(), 4750));
    assert_eq!((gate.ride(2, 250), debited(&rig, 2)), ("open".into(), 5000));
}

#[test]
fn a_gateway_that_denies_fares_gets_none_signed_anew_and_only_so_many_rides_a_day() {
    let rig = Rig::stopped(1, |_| ());
    let fares = [0, 1, 2].map(|wallet| never_sent(&rig, wallet));
    (0..).zip(&fares).for_each(|(wallet, fare)| leave(&rig, wallet, fare));
    let mut gate = Gate(Service::spawn(Gate::command(&rig, &denier(), "any").env("RIDGELINE_HONOURS_A_DAY", "2")));
    assert_eq!([0, 1, 2].map(|wallet| gate.tap(wallet, 250)), ["open", "open", BARRED]);
    assert_eq!([0, 1, 2].map(|wallet| unsettled(&rig, wallet).exists()), [false, false, true]);
    assert_eq!(gate.tap(0, 250), UNKNOWN);

    let record = rig.shell.path(&format!("gate/honoured/{}", fares[0].transfer.id()));
    assert_eq!(fs::read(&record).unwrap(), codec::encode(&fares[0]));
    fs::File::open(record).unwrap().set_modified(SystemTime::now() - Duration::from_secs(86_401)).unwrap();
    assert_eq!(gate.tap(2, 250), "open");
}

#[test]
fn a_gate_that_is_refused_gives_no_ride_away_and_has_no_further_card_sign() {
    let rig = without_absences();
    new_issuer(&rig);
    let (token, limited) = (add_token(&rig, "gate", "pay"), issue(&rig, "gate,m0,100").remove("gate").unwrap().1);
    let (_gateway, api) = gateway(&rig, "");
    leave(&rig, 0, &never_sent(&rig, 0));
    assert_eq!(Gate::start(&rig, &api.url, "removed").tap(0, 250), REFUSED);
    fs::remove_file(rig.shell.path("gate/refused/250")).unwrap();

    // This one may look fares up, and take cheaper ones.
    let mut gate = Gate::start(&rig, &api.url, &limited);
    let said = [(1, 250), (2, 250), (3, 100), (0, 250)].map(|(wallet, fare)| gate.ride(wallet, fare));
    assert_eq!(said, [REFUSED, SENT_AWAY, "open", REFUSED]);
    assert_eq!([1, 2].map(|wallet| unsettled(&rig, wallet).exists()), [true, false]);
    drop(gate);

    let mut mended = Gate::start(&rig, &api.url, &token);
    assert_eq!([1, 2, 0].map(|wallet| mended.ride(wallet, 250)), ["open"; 3]);
    assert_eq!([1, 2, 0].map(|wallet| debited(&rig, wallet)), [250, 250, 0]);
}

#[test]
fn the_directory_of_the_network_before_a_recovery_is_ignored() {
    let (rig, earlier) = (Rig::start(1), Rig::stopped(1, |_| ()));
    let token = add_token(&rig, "gate", "pay");
    let (_gateway, api) = gateway(&rig, "");
    let directory = protocol::Directory { version: 9, ..earlier.network.genesis().directory.clone() };
    fs::create_dir_all(rig.shell.path("gate")).unwrap();
    fs::write(rig.shell.path("gate/directory"), codec::encode(&(now(), directory))).unwrap();
    assert_eq!((Gate::strict(&rig, &api.url, &token).ride(0, 250), debited(&rig, 0)), ("open".into(), 250));
}

#[test]
fn a_gate_whose_clock_has_gone_12_seconds_wrong_still_follows_a_move() {
    let rig = Rig::start(2);
    let token = add_token(&rig, "gate", "pay");
    let (_gateway, api) = gateway(&rig, "");
    let rider = (0..).find(|&it| rig.shard_of(Wallet(it)) == SHARD).unwrap();
    fs::create_dir_all(rig.shell.path("gate")).unwrap();
    let heard = (now() - 10 * GRACE, rig.network.genesis().directory.clone());
    fs::write(rig.shell.path("gate/directory"), codec::encode(&heard)).unwrap();
    rig.shell.run("admin move --from 0 --to 1 --percent 100 --timeout 100", 0);

    let (source, library) =
        (concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored/elsewhere.c"), rig.shell.path("skew.so"));
    assert!(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status().unwrap().success());
    let mut slow = Gate::command(&rig, &api.url, &token);
    slow.env("LD_PRELOAD", library).env("STORED_SKEW_S", "-12").env("RIDGELINE_HONOURS_A_DAY", "0");
    assert_eq!(Gate(Service::spawn(&mut slow)).ride(rider, 250), "open");
}

#[test]
fn a_gateway_of_another_network_settles_no_fare() {
    let (ours, other) = (Rig::stopped(1, |_| ()), Rig::start(1));
    let token = add_token(&other, "gate", "pay");
    let _archive = Service::start(&other, "archive");
    let (_gateway, api) = gateway(&other, "--archive network/archive.sqlite");
    let fare = never_sent(&ours, 0);
    let (id, expiry) = (fare.transfer.id(), archive::calendar::show(fare.transfer.expiry));
    let look_up = || api.bearing(&token).get(&format!("/v1/transfers/{id}?expiry={expiry}"));
    eventually("it never ran there", || look_up().status == 404);
    leave(&ours, 0, &fare);
    assert_eq!(Gate::strict(&ours, &api.url, &token).tap(0, 250), BARRED);
}

#[test]
fn a_gate_whose_access_key_is_not_listed_gives_no_ride_away() {
    let rig = Rig::start(1);
    let stranger = async { client::Client::new(rig.network.genesis(), Wallet(9).key(), Default::default()) };
    let options = GateOptions::new(rig.network.genesis().network, Merchant(0).address());
    leave(&rig, 0, &never_sent(&rig, 0));
    let gate = client::gate::Gate::open(&rig.shell.path("gate"), rig.block_on(stranger), options).unwrap();
    let tap = gate.tap(Wallet(0).address(), Amount(250), |_| panic!("it signed anew"), || panic!("it opened"));
    assert_eq!(rig.block_on(tap).unwrap(), Charge::Refused);
}

#[test]
fn a_gate_on_the_rust_client_charges_once_though_its_barrier_jams() {
    let rig = Rig::start(1);
    let options = GateOptions::new(rig.network.genesis().network, Merchant(0).address());
    let gate = client::gate::Gate::open(&rig.shell.path("gate"), rig.client.clone(), options).unwrap();
    let tap = |signed_amount, opened: io::Result<()>| {
        let sign = |fare| Ok(Transfer { amount: Amount(signed_amount), ..fare }.sign(&Wallet(0).key()));
        rig.block_on(gate.tap(Wallet(0).address(), Amount(250), sign, || opened))
    };
    assert_eq!(tap(1, Ok(())).unwrap(), Charge::Invalid);
    eventually("the barrier jams", || tap(250, Err(io::Error::other("jammed"))).is_err());
    assert_eq!((tap(250, Ok(())).unwrap(), debited(&rig, 0)), (Charge::Paid, 250));
}

#[test]
fn a_rider_pays_once_through_unknown_outcomes_and_restarts() {
    let rig = Rig::start(1);
    let token = add_token(&rig, "gate", "pay");
    let _archive = Service::start(&rig, "archive");
    let (_gateway, api) = gateway(&rig, "--archive network/archive.sqlite");
    let balance =
        |wallet: u64| rig.shell.json(&format!("balance w{wallet} --timeout 100"), 0)["balance"].as_u64().unwrap();

    // Paid at once, and past its grace a minute later: a gate that was off for that long must ask the archive.
    let old = Transfer { expiry: now() + Duration::from_secs(20), ..rig.transfer(Wallet(3), Merchant(0), 40) };
    let old = old.sign(&Wallet(3).key());
    let old_outcome = rig.pay(std::slice::from_ref(&old))[0].word();

    let mut gate = Gate::start(&rig, &api.url, &token);
    assert_eq!([gate.outcome(0, 250), gate.outcome(0, 20_000), gate.outcome(0, 0)], ["paid", "declined", "invalid"]);

    let stopped = Vec::from_iter(seats_of(SHARD).skip(4));
    stopped.iter().for_each(|&id| rig.validators.pause(id).unwrap());
    assert_eq!([gate.tap(1, 250), gate.tap(1, 250), gate.tap(1, 250)], [UNKNOWN; 3]);
    gate.present(2, 300);
    eventually("the next fare is on disk", || unsettled(&rig, 2).exists());
    drop(gate);

    let gate = Gate::start(&rig, &api.url, &token);
    stopped.iter().for_each(|&id| rig.validators.resume(id).unwrap());
    assert_eq!([gate.0.line(), gate.0.line()], ["late: paid"; 2]);
    let mut seen = client::ReadToken::default();
    for file in fs::read_dir(rig.shell.path("gate/receipts")).unwrap() {
        let saved: client::SavedReceipt = serde_json::from_slice(&fs::read(file.unwrap().path()).unwrap()).unwrap();
        seen.observe_receipt(&saved.verify(rig.network.genesis()).unwrap());
    }
    let read =
        |wallet| rig.block_on(rig.client.balance(Wallet(wallet).address(), &mut seen.clone(), crate::rig::DEADLINE));
    assert_eq!([0, 1, 2].map(|wallet| read(wallet).unwrap().balance()), [9_750, 9_750, 9_700].map(Amount));
    drop(gate);

    let never_sent = Transfer { payer: Wallet(4).address(), ..old.transfer.clone() }.sign(&Wallet(4).key());
    thread::sleep((old.transfer.expiry + GRACE).since(now()));
    let mut deceived = Gate::strict(&rig, &denier(), &token);
    leave(&rig, 3, &old);
    assert_eq!([deceived.tap(3, 40), deceived.tap(3, 40)], [BARRED; 2]);
    drop(deceived);

    let mut gate = Gate::start(&rig, &api.url, &token);
    assert_eq!(gate.0.line(), format!("late: {old_outcome}"));
    leave(&rig, 4, &never_sent);
    assert_eq!(gate.0.line(), "late: never executed");
    assert_eq!((gate.ride(3, 40), debited(&rig, 3)), ("open".into(), 40));
    assert_eq!(balance(4), 10_000);
}

#[test]
fn an_old_debit_is_settled_by_the_archives_receipt() {
    let rig = Rig::start(1);
    let token = add_token(&rig, "gate", "pay");
    let _archive = Service::start(&rig, "archive");
    let (_gateway, api) = gateway(&rig, "--archive network/archive.sqlite");
    let (rider, payee, mut debit) = (Wallet(0).address(), Merchant(0).address(), None);
    eventually("a debit runs at the end of its grace", || {
        let legs = vec![Leg { payee, amount: Amount(250), reference: Default::default() }];
        let action = Debit { authorization: None, expected: None, close: false, legs }.into();
        let mut late = client::new_operation(rig.network.genesis().network, rider, rider.0, action);
        late.expiry = now() - GRACE + Duration::from_secs(5);
        let signed = debit.insert(late.sign(&Wallet(0).key())).clone();
        rig.block_on(rig.client.submit(signed, Duration::from_secs(2))).receipt().is_some()
    });
    let debit = Transaction::from(debit.unwrap());
    eventually("its grace is over", || client::gate::is_past_grace(&debit));
    fs::create_dir_all(rig.shell.path("gate/unsettled")).unwrap();
    fs::write(unsettled(&rig, 0), debit.to_bytes()).unwrap();
    assert_eq!(Gate::start(&rig, &api.url, &token).0.line(), "late: expired");
}

#[test]
fn a_lying_gateway_cannot_open_the_barrier() {
    let rig = Rig::start(1);
    let payment = rig.pay(&[rig.fare(Wallet(0), Merchant(0), 250)]).remove(0);
    let genuine = Receipt::clone(payment.receipt().unwrap());
    let liar = TcpListener::bind("127.0.0.1:0").unwrap();
    // It has heard governance, so that nothing but the receipts can keep it closed.
    fs::create_dir_all(rig.shell.path("gate")).unwrap();
    fs::write(rig.shell.path("gate/directory"), codec::encode(&(now(), rig.network.genesis().directory.clone())))
        .unwrap();
    let mut gate = Gate::start(&rig, &format!("http://{}", liar.local_addr().unwrap()), "any");
    let file = unsettled(&rig, 0);

    thread::spawn(move || {
        let is_fare = |mut stream: &TcpStream| {
            let mut method = [0; 4];
            stream.read_exact(&mut method).is_ok() && method == *b"POST"
        };
        for (turn, mut stream) in liar.incoming().flatten().filter(|it| is_fare(it)).enumerate() {
            let mut receipt = genuine.clone();
            // An old receipt, and then that receipt rewritten to be this fare's.
            if turn > 0 {
                receipt.transfer = codec::decode::<SignedTransfer>(&fs::read(&file).unwrap()).unwrap().transfer;
                receipt.settlement.id = receipt.transfer.id();
            }
            let body = serde_json::json!({ "outcome": "paid", "receipt": { "bytes": BASE64.encode(codec::encode(&receipt)) } });
            let body = body.to_string();
            let _ =
                write!(stream, "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}", body.len());
            let _ = stream.read_to_end(&mut Vec::new());
        }
    });
    assert_eq!([gate.tap(0, 250), gate.tap(0, 250)], [UNKNOWN; 2]);
}
