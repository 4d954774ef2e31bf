//! A fare's refunds never pass what it is owed, whichever way its money went back.

use crate::back_office::{till, with_archive};
use crate::client_gates::{options, ride};
use crate::credentials::serve_list;
use crate::example_gate::debited;
use crate::lost_tails::{export, open_anew};
use crate::recipes::{id_of, keygen, run};
use crate::recovery::{await_archive, back_up};
use crate::rig::{Rig, SHARD, eventually, now};
use crate::service::{Answer, Caller, Service, add_token};
use crate::unused_fares::paid_fare;
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use client::gate::{Charge, Gate};
use fleet::Derived::{Merchant, Wallet};
use protocol::{AccountOperation, Amount, Authorize, Transaction, Transfer};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::cell::Cell;
use std::net::TcpListener;
use std::time::Duration;

const ARCHIVE: &str = "--archive network/archive.index";

/// For m0, with a caller for each gate's token.
fn service<const N: usize>(rig: &Rig, options: &str, gates: [&str; N]) -> (Service, [Caller; N]) {
    let tokens = gates.map(|name| add_token(rig, name, &format!("refund:{}", Merchant(0).address())));
    let service = Service::start(rig, &format!("refund-service --listen 127.0.0.1:0 {options}"));
    let caller = Caller::of(&service);
    (service, tokens.map(|it| caller.bearing(&it)))
}

fn report(caller: &Caller, fare: impl Into<Transaction>, part: Option<u64>) -> Answer {
    let body = json!({ "bytes": BASE64.encode(fare.into().to_bytes()), "amount": part.map(|it| it.to_string()) });
    caller.call("POST", "/v1/unused-fares", &body.to_string())
}

/// The first answer that is not `unknown`.
fn decided(caller: &Caller, fare: &(impl Into<Transaction> + Clone), part: Option<u64>) -> Answer {
    let mut answer = None;
    eventually("it is decided", || answer.insert(report(caller, fare.clone(), part)).status != 504);
    answer.unwrap()
}

fn outcome(answer: Answer) -> Value {
    answer.json["outcome"].clone()
}

/// It is made, and has expired.
fn old_hold(rig: &Rig, wallet: u64, payees: &[u64]) -> Transaction {
    let (key, until) = (Merchant(0).address().0, now() + Duration::from_secs(3600));
    let (payees, limit) = (Vec::from_iter(payees.iter().map(|&it| Merchant(it).address())), Amount(900));
    let terms =
        Authorize { card: None, key, payees, limit, period_s: 0, until, reserve: true, reference: Default::default() };
    let mut hold = None;
    eventually("a hold that expires soon is made", || {
        let operation = rig.operation(Wallet(wallet), &Wallet(wallet).key(), terms.clone()).operation;
        let signed =
            AccountOperation { expiry: now() + Duration::from_secs(3), ..operation }.sign(&Wallet(wallet).key());
        rig.block_on(rig.client.submit(hold.insert(signed).clone(), Duration::from_secs(100))).word() == "done"
    });
    hold.unwrap().into()
}

/// refunds-x1.
#[test]
fn a_fare_that_was_paid_back_by_hand_is_not_refunded_again_by_an_office_or_a_gate() {
    let (archive, rig) = with_archive(1);
    let (refund, (_service, [gate])) = (till(&rig, "till.key"), service(&rig, &format!("--till m0 {ARCHIVE}"), ["a"]));
    let fares = [0, 1, 2, 3].map(|wallet| paid_fare(&rig, wallet, 0));
    let ids = fares.each_ref().map(|it| it.transfer.id().to_string());
    let by_hand =
        |line: String, wallet: usize| run(&rig, &format!("{line} --reference {} --state desk", ids[wallet]), 0);
    by_hand("pay --from m0 --to w0 --amount 250".into(), 0);
    rig.shell.says(&format!("{} --timeout 100", refund(&ids[0], 250, "a")), 1, "250 was refunded already");
    by_hand("debit --signer m0 --to w1=100".into(), 1);
    rig.shell.write("storm.csv", &format!("fare,route\n{},38\n", ids[1]));
    run(&rig, "refund --file storm.csv --signer m0 --amount 151 --idempotency-key a", 3);
    assert_eq!(run(&rig, "refund --file storm.csv --signer m0 --amount 150 --idempotency-key a", 0)["amount"], 150);
    by_hand("pay --from m0 --to w2 --amount 100".into(), 2);
    assert_eq!(outcome(decided(&gate, &fares[2], None)), "refunded");

    // A report waits for the archive, and is not lost.
    archive.stop();
    by_hand("pay --from m0 --to w3 --amount 250".into(), 3);
    eventually("it has expired", || now() > fares[3].transfer.expiry);
    assert_eq!(report(&gate, fares[3].clone(), None).kind(), (504, "unknown"));
    let _archive = Service::start(&rig, "archive");
    assert_eq!(outcome(decided(&gate, &fares[3], None)), "refunded");
    assert_eq!([0, 1, 2, 3].map(|wallet| debited(&rig, wallet)), [0; 4]);
}

/// f8-gateway-11.
#[test]
fn a_report_of_a_part_brings_the_fares_refunds_up_to_that_part() {
    let (_archive, rig) = with_archive(1);
    let (refund, (_service, [gate])) = (till(&rig, "till.key"), service(&rig, &format!("--till m0 {ARCHIVE}"), ["a"]));
    let fares = [0, 1].map(|wallet| paid_fare(&rig, wallet, 0));
    run(&rig, &refund(&fares[0].transfer.id().to_string(), 100, "a"), 0);
    for (wallet, part, short) in [(0, 100, 150), (0, 120, 130), (1, 100, 150), (1, 200, 50), (1, 100, 50), (1, 999, 0)]
    {
        assert_eq!(outcome(decided(&gate, &fares[wallet], Some(part))), "refunded");
        assert_eq!(debited(&rig, wallet as u64), short, "after a report of {part}");
    }
}

/// U4.
#[test]
fn a_hold_that_an_office_has_captured_is_refunded_and_never_called_released() {
    let (_archive, rig) = with_archive(1);
    let (_service, [gate]) = service(&rig, &format!("--till m0 {ARCHIVE}"), ["a"]);
    let (_blind, [at_the_blind]) = service(&rig, "--till m0", ["b"]);
    let holds = [old_hold(&rig, 0, &[0]), old_hold(&rig, 1, &[0]), old_hold(&rig, 2, &[0, 1]), old_hold(&rig, 3, &[0])];
    let under = |wallet: usize| format!("{} --account w{wallet} --signer m0", holds[wallet].id());
    run(&rig, &format!("capture {} --to m0=900", under(0)), 0);
    run(&rig, &format!("debit --under {} --to m0=200", under(1)), 0);
    run(&rig, &format!("capture {} --to m0=200 --to m1=100", under(2)), 0);

    assert_eq!(decided(&at_the_blind, &holds[0], None).kind(), (402, "denied"));
    for _ in 0..2 {
        let outcomes = [0, 1, 3].map(|wallet| outcome(decided(&gate, &holds[wallet], None)));
        assert_eq!(outcomes, ["refunded", "refunded", "released"]);
    }
    assert!(decided(&gate, &holds[2], None).json["detail"].to_string().contains("paid other payees too"));
    assert_eq!([0, 1, 2, 3].map(|wallet| debited(&rig, wallet)), [0, 0, 100, 0]);
}

/// f8-turnkeys-6, f8-turnkeys-7.
#[test]
fn after_a_recovery_a_holds_debits_are_refunded_whether_the_old_archive_has_it_open_or_not_at_all() {
    let (archive, rig) = with_archive(1);
    let debited_hold = |wallet| {
        let hold = old_hold(&rig, wallet, &[0]);
        run(&rig, &format!("debit --under {} --account w{wallet} --signer m0 --to m0=300", hold.id()), 0);
        hold
    };
    let open = debited_hold(0);
    await_archive(&rig, "network/archive.index", &[SHARD]);
    archive.stop();
    let holds = [open, debited_hold(1)];
    back_up(&rig, 0, "backup");
    export(&rig, &format!("export {ARCHIVE} --backups backup"));
    let _new = open_anew(&rig, "export", "new");
    // So that the old archive is no longer fresh, as it will be for good.
    let stale = holds[1].expiry() + Duration::from_secs(10);
    eventually("the old network is long gone", || now() > stale);

    let token = rig.shell.json(&format!("token add a --dir new --scope refund:{}", Merchant(0).address()), 0);
    let archives = "--archive new/archive.index --old-database network/archive.index";
    let service = Service::start(&rig, &format!("refund-service --listen 127.0.0.1:0 --dir new --till m0 {archives}"));
    let gate = Caller::of(&service).bearing(token["token"].as_str().unwrap());
    for (wallet, hold) in holds.iter().enumerate() {
        assert_eq!(decided(&gate, hold, None).json["amount"], "300", "w{wallet}");
    }
}

/// U13.
#[test]
fn one_gate_cannot_use_up_the_limit_of_the_services_card() {
    let rig = Rig::start(1);
    let card =
        id_of(&rig, &format!("card issue --owner m0 --key {} --limit 1260 --per 1day", keygen(&rig, "till.key")));
    let (_service, [stolen, honest]) =
        service(&rig, &format!("--account m0 --under {card} --till till.key"), ["a", "b"]);
    let fares = [0, 1, 2, 3, 4, 5].map(|wallet| paid_fare(&rig, wallet, 0));
    let statuses = Vec::from_iter(fares[1..].iter().map(|fare| decided(&stolen, fare, None).status));
    assert_eq!(statuses, [200, 200, 402, 402, 402]);
    assert_eq!(outcome(decided(&honest, &fares[0], None)), "refunded");
    assert_eq!(debited(&rig, 0), 0);
}

/// f8-porters-8.
#[test]
fn nor_can_it_by_a_hold_that_was_captured() {
    let (_archive, rig) = with_archive(1);
    let card = id_of(&rig, &format!("card issue --owner m0 --key {} --limit 1000 --per 1day", Merchant(0).address()));
    let (_service, [stolen]) = service(&rig, &format!("--account m0 --under {card} --till m0 {ARCHIVE}"), ["a"]);
    let hold = old_hold(&rig, 0, &[0]);
    run(&rig, &format!("capture {} --account w0 --signer m0 --to m0=900", hold.id()), 0);
    assert!(decided(&stolen, &hold, None).json["detail"].to_string().contains("have taken half"));
    assert_eq!(debited(&rig, 0), 900);
}

/// f8-clerks-4.
#[test]
fn a_fare_that_was_refunded_is_called_so_to_a_token_that_has_had_its_share() {
    let rig = Rig::start(1);
    let card = id_of(&rig, &format!("card issue --owner m0 --key {} --limit 600 --per 1day", Merchant(0).address()));
    let options = format!("--account m0 --under {card} --till m0");
    let fares = [0, 1].map(|wallet| paid_fare(&rig, wallet, 0));
    // The second service knows nothing of what the first has counted.
    for name in ["a", "b"] {
        let (_service, [gate]) = service(&rig, &options, [name]);
        assert_eq!([0, 0, 1, 0].map(|it| decided(&gate, &fares[it], None).status), [200, 200, 402, 200]);
    }
    assert_eq!([0, 1].map(|wallet| debited(&rig, wallet)), [0, 250]);
}

/// f8-clerks-3.
#[test]
fn a_report_whose_gate_hangs_up_is_settled_all_the_same() {
    let (archive, rig) = with_archive(1);
    let (_service, [gate]) = service(&rig, &format!("--till m0 {ARCHIVE}"), ["a"]);
    let fare = paid_fare(&rig, 0, 0);
    let body = json!({ "bytes": BASE64.encode(Transaction::from(fare.clone()).to_bytes()) }).to_string();
    eventually("it has expired", || now() > fare.transfer.expiry);
    let hasty = ureq::Agent::config_builder().timeout_global(Some(Duration::from_millis(500))).proxy(None).build();
    let hasty = ureq::Agent::from(hasty);
    eventually("it is refunded", || {
        // A report waits for the archive, so it is under way when its gate leaves.
        archive.signal(Signal::STOP);
        let request = hasty.post(format!("{}/v1/unused-fares", gate.url));
        let request = gate.headers.iter().fold(request, |request, (name, value)| request.header(*name, value));
        assert!(request.send(&body).is_err());
        archive.signal(Signal::CONT);
        (0..20).any(|_| debited(&rig, 0) == 0)
    });
}

/// f8-gateway-7.
#[test]
fn a_credentials_bounds_hold_for_the_fares_that_it_reports() {
    let (rig, listener) = (Rig::start(1), TcpListener::bind("127.0.0.1:0").unwrap());
    let (shell, scope) = (&rig.shell, format!("--scope refund:{}", Merchant(0).address()));
    let url = format!("http://{}/revoked.jwt", listener.local_addr().unwrap());
    shell.run(&format!("credential new-issuer metro --revocations {url} {scope} --max-amount 500"), 0);
    serve_list(listener, shell);
    shell.write("gates.csv", "device,payees,max_amount\nsmall,any,249\nother,m1,500\nright,m0,250\n");
    shell.run(&format!("credential issue gates.csv {scope} --out issued.csv"), 0);
    let (_service, [plain]) = service(&rig, "--till m0", ["a"]);
    let (issued, fare) = (shell.read("issued.csv"), paid_fare(&rig, 0, 0));
    let gates = issued.lines().skip(1).map(|line| plain.bearing(line.rsplit(',').next().unwrap()));
    let status = |gate: Caller| {
        eventually("it has the issuer's list", || ![401, 503].contains(&report(&gate, fare.clone(), None).status));
        decided(&gate, &fare, None).status
    };
    assert_eq!(Vec::from_iter(gates.map(status)), [403, 403, 200]);

    shell.write("gates.csv", "device,payees,max_amount\nunbounded,any,any\n");
    shell.says(&format!("credential issue gates.csv {scope} --out more.csv"), 1, "may not grant amounts over 500");
}

/// booths-7.
#[test]
fn a_fare_that_an_office_has_refunded_opens_no_gate() {
    let (_archive, rig) = with_archive(1);
    let gate = Gate::open(&rig.shell.path("gate"), rig.client.clone(), options(&rig)).unwrap();
    let (sign, jammed) = (|it: Transfer| Ok(it.sign(&Wallet(0).key())), Cell::new(None));
    let jam = |id| {
        jammed.set(Some(id));
        Err(std::io::Error::other("jammed"))
    };
    eventually("the barrier jams", || {
        rig.block_on(gate.tap_transfer(Wallet(0).address(), Amount(250), sign, jam)).is_err()
    });
    run(&rig, &format!("refund {} --signer m0 --amount 250 --idempotency-key a", jammed.get().unwrap()), 0);
    let tap = || rig.block_on(gate.tap(Wallet(0).address(), Amount(250), sign, || Ok(()))).unwrap();
    assert_eq!((ride(tap), debited(&rig, 0)), (Charge::Paid, 250));
}

/// f8-clients-7.
#[test]
fn give_back_takes_the_merchants_new_key_and_keeps_a_fare_that_another_key_cannot_refund() {
    let rig = Rig::start(1);
    crate::unused_fares::paid_unseen(&rig, 0);
    run(&rig, &format!("account set-key m0 {} --signer m0", keygen(&rig, "new.key")), 0);
    for wrong in ["w2", "m0"] {
        assert_eq!(run(&rig, &format!("give-back gate --account m0 --till {wrong}"), 3)["left"]["unused"], 1);
    }
    assert_eq!(run(&rig, "give-back gate --account m0 --till new.key --state desk", 0)["given"][0]["amount"], 250);
    let mut files = rig.shell.path("desk").read_dir().unwrap().map(|it| it.unwrap().file_name());
    assert!(files.any(|it| it.to_string_lossy().starts_with("read-token")));
    assert_eq!(run(&rig, "balance w0 --state desk", 0)["balance"], 10_000);
}
