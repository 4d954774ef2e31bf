//! `examples/gate.rs`, which `cargo test` builds, as a process that is killed in mid-fare.

use crate::credentials::{issue, new_issuer};
use crate::rig::{Rig, SHARD, eventually, now, seats_of};
use crate::service::{Service, add_token, gateway};
use crate::shell::BINARY;
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use fleet::Derived::{Merchant, Wallet};
use protocol::{Amount, Debit, GRACE, Leg, Receipt, SignedTransfer, Transaction, Transfer, codec};
use rustix::process::Signal;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{fs, thread};

const UNKNOWN: &str = "closed: unknown, tap again";
const REFUSED: &str = "closed: out of service, use another gate";
/// A refund service that is down.
pub const NOWHERE: &str = "http://127.0.0.1:1";

struct Gate(Service);

impl Gate {
    fn start(rig: &Rig, url: &str, token: &str) -> Self {
        Self(Service::spawn(&mut Self::command(rig, url, token)))
    }

    fn command(rig: &Rig, url: &str, token: &str) -> Command {
        let program = Path::new(BINARY).with_file_name("examples/gate");
        assert!(program.exists(), "run `cargo test` without --test, so that it builds the examples");
        let mut command = Command::new(program);
        command.args([url, "network/genesis.json", "gate", &Merchant(0).address().to_string()]);
        command.current_dir(rig.shell.path("")).env_clear().env("RIDGELINE_TOKEN", token).stdin(Stdio::piped());
        command.env("RIDGELINE_REFUNDS", NOWHERE).env("RIDGELINE_REFUNDS_TOKEN", "another");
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
}

#[test]
fn a_gate_takes_only_a_proxy_that_is_meant_for_its_gateway() {
    let rig = Rig::start(1);
    let token = add_token(&rig, "gate", "pay");
    let (_gateway, api) = gateway(&rig, "");
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    proxy.set_nonblocking(true).unwrap();
    let at = format!("http://{}", proxy.local_addr().unwrap());
    let start = |variable, exempt| {
        Gate(Service::spawn(Gate::command(&rig, &api.url, &token).env(variable, &at).env("NO_PROXY", exempt)))
    };
    for (wallet, (variable, exempt)) in
        (0..).zip([("HTTPS_PROXY", ""), ("ALL_PROXY", "example.org, 127.0.0.0/8"), ("HTTP_PROXY", "127.*")])
    {
        let mut gate = start(variable, exempt);
        eventually("it opens", || {
            let said = gate.tap(wallet, 250);
            assert!(proxy.accept().is_err(), "it has asked the proxy in {variable}");
            said.starts_with("open")
        });
    }
    let mut gate = start("http_proxy", "10.0.0.0/8");
    gate.present(2, 250);
    eventually("it asks its own proxy", || proxy.accept().is_ok());
}

fn unsettled(rig: &Rig, wallet: u64) -> PathBuf {
    rig.shell.path(&format!("gate/unsettled/{}", Wallet(wallet).address()))
}

/// Without the spare.
pub fn fares_in(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()).filter(|it| !it.ends_with(".spare")).collect()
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

pub fn never_sent(rig: &Rig, wallet: u64) -> SignedTransfer {
    Transfer { expiry: now() - 2 * GRACE, ..rig.transfer(Wallet(wallet), Merchant(0), 250) }.sign(&Wallet(wallet).key())
}

#[test]
fn it_does_not_start_without_a_way_to_refund_or_with_one_token_for_both() {
    let rig = Rig::stopped(1, |_| ());
    let ended = Gate::command(&rig, NOWHERE, "any").env_remove("RIDGELINE_REFUNDS").output().unwrap();
    assert!(!ended.status.success() && String::from_utf8_lossy(&ended.stderr).contains("refund-service"));
    let ended = Gate::command(&rig, NOWHERE, "any").env("RIDGELINE_REFUNDS_TOKEN", "any").output().unwrap();
    assert!(!ended.status.success() && String::from_utf8_lossy(&ended.stderr).contains("service alone"));
}

#[test]
fn a_rider_pays_once_through_unknown_outcomes_and_kills() {
    let rig = Rig::start(1);
    let token = add_token(&rig, "gate", "pay");
    let (_gateway, api) = gateway(&rig, "");
    let mut gate = Gate::start(&rig, &api.url, &token);
    let said = [250, 20_000, 0].map(|price| gate.ride(0, price));
    assert_eq!(said, ["open", "closed: declined", "closed: invalid"]);

    let stopped = Vec::from_iter(seats_of(SHARD).skip(4));
    stopped.iter().for_each(|&id| rig.validators.pause(id).unwrap());
    assert_eq!([gate.tap(1, 250), gate.tap(1, 250)], [UNKNOWN; 2]);
    gate.present(2, 300);
    eventually("the next fare is on disk", || fares_in(&rig.shell.path("gate/unsettled")).len() == 2);
    drop(gate);
    stopped.iter().for_each(|&id| rig.validators.resume(id).unwrap());
    let mut gate = Gate::start(&rig, &api.url, &token);
    assert_eq!([gate.ride(1, 250), gate.ride(2, 300)], ["open"; 2]);
    let receipts = rig.shell.path("gate/receipts");
    let count = || fares_in(&receipts).iter().filter(|it| it.extension().is_none()).count();
    let await_receipts = |due| eventually("it has kept each receipt", || count() == due);
    await_receipts(4);
    drop(gate);

    // It dies just as it would open, since nobody reads its output.
    let mut doomed = Gate::command(&rig, &api.url, &token).stdout(Stdio::piped()).spawn().unwrap();
    drop(doomed.stdout.take());
    writeln!(doomed.stdin.as_ref().unwrap(), "3 250").unwrap();
    assert!(!doomed.wait().unwrap().success());
    let mut gate = Gate::start(&rig, &api.url, &token);
    assert_eq!([gate.ride(3, 250), gate.ride(0, 250)], ["open"; 2]);
    assert_eq!([0, 1, 2, 3].map(|wallet| debited(&rig, wallet)), [500, 250, 300, 250]);

    await_receipts(6);
    for file in fares_in(&receipts) {
        let saved: client::SavedReceipt = serde_json::from_slice(&fs::read(file).unwrap()).unwrap();
        saved.verify(rig.network.genesis()).unwrap();
    }
}

#[test]
fn a_gate_turns_to_its_spare_while_its_gateway_hangs_and_back_when_the_spare_is_gone() {
    let rig = Rig::start(1);
    let token = add_token(&rig, "gate", "pay");
    let [(home, first), (spare, second)] = [(); 2].map(|()| gateway(&rig, ""));
    let mut gate = Gate::start(&rig, &format!("{},{}", first.url, second.url), &token);
    assert_eq!(gate.ride(0, 250), "open");
    home.signal(Signal::STOP);
    assert_eq!(gate.ride(1, 250), "open");
    home.signal(Signal::CONT);
    drop(spare);
    assert_eq!(gate.ride(2, 250), "open");
    assert_eq!([0, 1, 2].map(|wallet| debited(&rig, wallet)), [250; 3]);
}

/// clients-10.
#[test]
fn no_ride_is_given_away_while_a_long_outage_lasts_and_no_card_is_barred_after_it() {
    let rig = Rig::start(1);
    let token = add_token(&rig, "gate", "pay");
    let (_gateway, api) = gateway(&rig, "");
    assert_eq!(Gate::start(&rig, &api.url, &token).ride(1, 250), "open");
    leave(&rig, 0, &never_sent(&rig, 0));
    let mut cut_off = Gate::start(&rig, NOWHERE, &token);
    assert_eq!([cut_off.tap(0, 250), cut_off.tap(0, 250)], [UNKNOWN; 2]);
    drop(cut_off);
    assert_eq!((Gate::start(&rig, &api.url, &token).ride(0, 250), debited(&rig, 0)), ("open".into(), 250));
}

/// The first gateway says that of everything, and the second is right for its own network.
#[test]
fn no_gateway_is_believed_that_a_fare_never_ran() {
    let (rig, other) = (Rig::stopped(1, |_| ()), Rig::start(1));
    let token = add_token(&other, "gate", "pay");
    let _archive = Service::start(&other, "archive");
    let (_gateway, api) = gateway(&other, "--archive network/archive.sqlite");
    let fare = never_sent(&rig, 0);
    let (id, expiry) = (fare.transfer.id(), archive::calendar::show(fare.transfer.expiry));
    let look_up = || api.bearing(&token).get(&format!("/v1/transfers/{id}?expiry={expiry}"));
    eventually("it never ran there", || look_up().status == 404);
    leave(&rig, 0, &fare);
    for url in [denier(), api.url.clone()] {
        let service = TcpListener::bind("127.0.0.1:0").unwrap();
        let refunds = format!("http://{}", service.local_addr().unwrap());
        let _gate = Service::spawn(Gate::command(&rig, &url, &token).env("RIDGELINE_REFUNDS", refunds));
        service.set_nonblocking(true).unwrap();
        eventually("it reports the fare", || service.accept().is_ok());
        assert_eq!(fs::read(&fares_in(&rig.shell.path("gate/unused"))[0]).unwrap(), codec::encode(&fare));
    }
}

#[test]
fn a_gate_that_is_refused_gives_no_ride_away_and_takes_what_it_may() {
    let rig = Rig::start(1);
    new_issuer(&rig);
    let (token, limited) = (add_token(&rig, "gate", "pay"), issue(&rig, "gate,m0,100").remove("gate").unwrap().1);
    let (_gateway, api) = gateway(&rig, "");
    leave(&rig, 0, &never_sent(&rig, 0));
    assert_eq!(Gate::start(&rig, &api.url, "removed").ride(0, 250), REFUSED);

    let mut gate = Gate::start(&rig, &api.url, &limited);
    let said = [(1, 250), (2, 250), (2, 100)].map(|(wallet, fare)| gate.ride(wallet, fare));
    assert_eq!(said, [REFUSED, REFUSED, "open"]);
    drop(gate);

    let mut mended = Gate::start(&rig, &api.url, &token);
    assert_eq!([0, 1].map(|wallet| mended.ride(wallet, 250)), ["open"; 2]);
    assert_eq!([0, 1, 2].map(|wallet| debited(&rig, wallet)), [250, 250, 100]);
}

#[test]
fn the_directory_of_the_network_before_a_recovery_is_ignored() {
    let (rig, earlier) = (Rig::start(1), Rig::stopped(1, |_| ()));
    let token = add_token(&rig, "gate", "pay");
    let (_gateway, api) = gateway(&rig, "");
    let directory = protocol::Directory { version: 9, ..earlier.network.genesis().directory.clone() };
    fs::create_dir_all(rig.shell.path("gate")).unwrap();
    fs::write(rig.shell.path("gate/directory"), codec::encode(&(now(), directory))).unwrap();
    assert_eq!((Gate::start(&rig, &api.url, &token).ride(0, 250), debited(&rig, 0)), ("open".into(), 250));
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
    slow.env("LD_PRELOAD", library).env("STORED_SKEW_S", "-12");
    assert_eq!(Gate(Service::spawn(&mut slow)).ride(rider, 250), "open");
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
    let folder = rig.shell.path("gate/unsettled");

    thread::spawn(move || {
        let is_fare = |mut stream: &TcpStream| {
            let mut method = [0; 4];
            stream.read_exact(&mut method).is_ok() && method == *b"POST"
        };
        for (turn, mut stream) in liar.incoming().flatten().filter(|it| is_fare(it)).enumerate() {
            let mut receipt = genuine.clone();
            // An old receipt, and then that receipt rewritten to be this fare's.
            if turn > 0 {
                receipt.transfer =
                    codec::decode::<SignedTransfer>(&fs::read(&fares_in(&folder)[0]).unwrap()).unwrap().transfer;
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
