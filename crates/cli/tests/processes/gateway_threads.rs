//! A gateway with several cores is still one gateway, to its callers and to the validators.

use crate::rig::{Rig, eventually, overlook_standstills, seats_of};
use crate::service::{Caller, Service, add_token, decode, gateway};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use fleet::Derived::{Merchant, Wallet};
use protocol::{Committees, Receipt, ShardId, SignedTransfer, Zip215, codec};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
use std::collections::HashSet;
use std::io::{Read, Write};
use std::net::{SocketAddrV4, TcpStream};
use std::time::Duration;
use std::{fs, thread};

/// How many of its threads have a name that starts so.
fn threads(gateway: &Service, name: &str) -> usize {
    let tasks = fs::read_dir(format!("/proc/{}/task", gateway.child.id())).unwrap().flatten();
    tasks.filter(|task| fs::read_to_string(task.path().join("comm")).is_ok_and(|it| it.starts_with(name))).count()
}

fn links(gateway: &Service, to: SocketAddrV4) -> usize {
    let files = fs::read_dir(format!("/proc/{}/fd", gateway.child.id())).unwrap().flatten();
    let files: HashSet<_> = files.flat_map(|file| fs::read_link(file.path())).map(|it| it.into_os_string()).collect();
    let remote = format!("{:08X}:{:04X}", u32::from_ne_bytes(to.ip().octets()), to.port());
    let table = fs::read_to_string("/proc/net/tcp").unwrap();
    let rows = table.lines().map(|row| Vec::from_iter(row.split_whitespace())).filter(|row| row[2] == remote);
    let sockets: HashSet<_> = rows.map(|row| format!("socket:[{}]", row[9]).into()).collect();
    sockets.intersection(&files).count()
}

/// Each keeps a connection of its own, and connections are dealt round the threads.
fn gates(of: &Caller, count: usize) -> Vec<Caller> {
    let agent = || ureq::Agent::new_with_config(of.agent.config().clone());
    (0..count).map(|_| Caller { agent: agent(), ..of.clone() }).collect()
}

#[test]
fn it_has_threads_for_the_cores_that_it_may_use_or_is_told_to() {
    let rig = Rig::stopped(1, |_| ());
    let expect = |options: &str, expected| {
        let (service, app) = gateway(&rig, options);
        assert_eq!(app.get("/v1/genesis").status, 200);
        eventually("it has those threads", || (threads(&service, "http-"), threads(&service, "pay-")) == expected);
        service.stop();
    };
    let cores = thread::available_parallelism().unwrap().get().min(4);
    expect("", (cores, cores / 2));
    expect("--share-port", (1, 0));

    let mut only_this = CpuSet::new();
    only_this.set(sched_getcpu());
    sched_setaffinity(None, &only_this).unwrap();
    expect("", (1, 0));
    expect("--cores 6", (6, 3));
    rig.shell.says("gateway --cores 0", 2, "--cores");
}

#[test]
fn a_validator_has_one_link_for_fares_whichever_thread_they_came_by() {
    let rig = Rig::start(3);
    let (service, gate) = gateway(&rig, "--cores 4 --anonymous pay");
    let (fares, committees) = (rig.fares(96), Committees::new(rig.network.genesis()));
    thread::scope(|scope| {
        for (gate, fares) in gates(&gate, 8).into_iter().zip(fares.chunks(12)) {
            let committees = &committees;
            scope.spawn(move || {
                for fare in fares {
                    let receipt = decode::<Receipt>(&gate.pay(fare).json["receipt"]);
                    assert_eq!(receipt.verify(committees, &Zip215).unwrap().transfer, fare.transfer);
                }
            });
        }
    });
    for shard in (0..3).map(ShardId) {
        for member in &rig.network.genesis().directory.committee(shard).unwrap().members {
            eventually("it has one link", || links(&service, member.endpoint.parse().unwrap()) == 1);
        }
    }
}

#[test]
fn what_one_thread_has_answered_another_reads_and_a_removed_token_works_on_none() {
    let rig = Rig::start(2);
    let secret = add_token(&rig, "gate", "pay,balance:all");
    let (_service, gate) = gateway(&rig, "--cores 4");
    let (gates, shop) = (gates(&gate.bearing(&secret), 4), Merchant(0));
    let path = format!("/v1/accounts/{}/balance", shop.address());
    let balance = |gate: &Caller| gate.get_patiently(&path).json["balance"].as_str().unwrap().parse::<u64>().unwrap();
    let (before, mut seen) = (balance(&gates[0]), "none".to_string());
    for nth in 0..8 {
        let [payer, reader] = [nth, nth + 1].map(|it| &gates[it % 4]);
        let fare = rig.fare(Wallet(nth as u64), shop, 1);
        seen = payer.with("Read-Token", seen).pay(&fare).read_token.unwrap();
        assert_eq!(balance(&reader.with("Read-Token", &seen)), before + nth as u64 + 1);
    }

    rig.shell.json("token remove gate", 6);
    eventually("one thread refuses it", || gates[0].get(&path).status == 401);
    assert!(gates.iter().all(|gate| gate.get(&path).status == 401));
}

fn begin_to_pay(gate: &Caller, fare: &SignedTransfer) -> TcpStream {
    let body = format!(r#"{{"bytes":"{}"}}"#, BASE64.encode(codec::encode(fare)));
    let head = format!("host: gateway\r\nread-token: none\r\ncontent-length: {}", body.len());
    let mut stream = TcpStream::connect(gate.url.replace("http://", "")).unwrap();
    write!(stream, "POST /v1/transfers?wait_ms=30000 HTTP/1.1\r\n{head}\r\n\r\n{body}").unwrap();
    stream
}

/// The crowd waits for a dead shard. The test can make fares of the other one.
fn beside_a_crowd(test: impl FnOnce(&Rig, &Caller, &dyn Fn() -> SignedTransfer)) {
    let rig = Rig::planned(|plan| {
        plan.shards = 2;
        overlook_standstills(plan);
    });
    rig.validators.start_all(&|_| ()).unwrap();
    rig.wait_ready();
    let (_service, gate) = gateway(&rig, "--cores 1 --anonymous pay");
    let fare_in = |shard| rig.fare((0..).map(Wallet).find(|&it| rig.shard_of(it) == shard).unwrap(), Merchant(0), 1);
    rig.kill(seats_of(ShardId(1)));
    let crowd = Vec::from_iter((0..40).map(|_| begin_to_pay(&gate, &fare_in(ShardId(1)))));
    crowd.iter().for_each(|stream| stream.set_nonblocking(true).unwrap());
    test(&rig, &gate, &|| fare_in(ShardId(0)));
    assert!(crowd.iter().all(|stream| stream.peek(&mut [0]).is_err()), "the crowd has had an answer");
}

#[test]
fn a_lone_fare_waits_for_no_fuller_batch_though_a_crowd_is_under_way() {
    beside_a_crowd(|_, gate, fare| (0..3).for_each(|_| assert_eq!(gate.pay(&fare()).status, 200)));
}

#[test]
fn a_tokens_fares_that_wait_for_one_shard_leave_it_room_for_another() {
    beside_a_crowd(|rig, gate, fare| {
        let stuck = (0..).map(Wallet).find(|&it| rig.shard_of(it) == ShardId(1)).unwrap();
        // A fare counts for its 30 s, though its caller hangs up.
        for _ in 0..200 {
            let _callers = Vec::from_iter((0..128).map(|_| begin_to_pay(gate, &rig.fare(stuck, Merchant(0), 1))));
            assert_ne!(gate.submit(&fare(), 100).json["reason"], "busy", "a fare of the sound shard is turned away");
        }
    });
}

/// V4: how long a validator takes over a forgery depends on its payer's balance.
#[test]
fn a_forgery_is_refused_without_asking_its_shard_though_a_crowd_is_under_way() {
    beside_a_crowd(|rig, gate, fare| {
        assert_eq!(gate.pay(&fare()).status, 200);
        rig.kill(seats_of(ShardId(0)));
        let mut stream = begin_to_pay(gate, &SignedTransfer { signature: fare().signature, ..fare() });
        stream.set_read_timeout(Some(Duration::from_secs(15))).unwrap();
        let mut status = [0; 12];
        stream.read_exact(&mut status).expect("it does not wait for the dead shard");
        assert_eq!(&status, b"HTTP/1.1 422");
    });
}

#[test]
fn in_a_crowd_forged_copies_get_no_receipt_and_do_not_stop_the_true_fare() {
    beside_a_crowd(|_, gate, fare| {
        assert_eq!(gate.pay(&fare()).status, 200);
        let true_fare = fare();
        let forged = &SignedTransfer { signature: fare().signature, ..true_fare.clone() };
        thread::scope(|scope| {
            scope.spawn(|| assert_eq!(gate.pay(&true_fare).status, 200));
            for thief in gates(gate, 24) {
                scope.spawn(move || (0..10).for_each(|_| assert_eq!(thief.pay(forged).kind(), (422, "invalid"))));
            }
        });
    });
}

/// A fare goes past the router, and must lose nothing by that.
#[test]
fn a_fare_has_its_parameters_checked_and_gets_the_headers_of_every_answer() {
    let rig = Rig::stopped(1, |_| ());
    let (_service, gate) = gateway(&rig, "--anonymous pay --allow-origin https://app.example");
    let request = gate.agent.post(format!("{}/v1/transfers?wait=5", gate.url)).header("read-token", "none");
    let mut answer = request.send("{}").unwrap();
    let expected = [
        ("access-control-allow-origin", "https://app.example"),
        ("cache-control", "no-store"),
        ("keep-alive", "timeout=120"),
    ];
    expected.into_iter().for_each(|(name, value)| assert_eq!(answer.headers()[name], value));
    assert!(answer.body_mut().read_to_string().unwrap().contains("no such parameter"));
    assert_eq!(gate.get("/v1/transfers").kind(), (405, "wrong-method"));
}

#[test]
fn pipelined_requests_get_the_same_answers_before_a_chunked_one_as_after() {
    let rig = Rig::start(1);
    let (_service, gate) = gateway(&rig, "--anonymous pay --allow-origin https://app.example");
    let body = |amount| {
        format!(r#"{{"bytes":"{}"}}"#, BASE64.encode(codec::encode(&rig.fare(Wallet(0), Merchant(0), amount))))
    };
    let head = "POST /v1/transfers HTTP/1.1\r\nread-token: none\r\n";
    let post = |body: String| format!("{head}content-length: {}\r\n\r\n{body}", body.len());
    let three = || post(body(1)) + &post(body(0)) + "GET /v1/genesis HTTP/1.1\r\n\r\n";
    let chunk = body(1);
    let chunked = format!("{head}transfer-encoding: chunked\r\n\r\n{:x}\r\n{chunk}\r\n0\r\n\r\n", chunk.len());
    let last = "GET /v1/genesis HTTP/1.1\r\nconnection: close\r\n\r\n";
    let mut stream = TcpStream::connect(gate.url.replace("http://", "")).unwrap();
    stream.write_all((three() + &chunked + &three() + last).as_bytes()).unwrap();

    let answers = std::io::read_to_string(stream).unwrap();
    let heads = Vec::from_iter(answers.split("HTTP/1.1 ").skip(1).map(|answer| {
        let (head, body) = answer.split_once("\r\n\r\n").unwrap();
        let length = format!("content-length: {}", body.len());
        assert!(head.lines().any(|line| line == length) && head.contains("\ndate: "), "{answer}");
        Vec::from_iter(head.lines().filter(|line| *line != length && !line.starts_with("date: ")))
    }));
    let statuses = Vec::from_iter(heads.iter().map(|head| &head[0][..3]));
    assert_eq!(statuses, ["200", "422", "200", "200", "200", "422", "200", "200"]);
    assert_eq!(heads[..3], heads[4..7]);
    // No two fares have the same receipt.
    let bodies = Vec::from_iter(answers.split("HTTP/1.1 ").filter_map(|it| Some(it.split_once("\r\n\r\n")?.1)));
    assert_eq!(bodies[1..3], bodies[5..7]);
}

#[test]
fn a_gateway_that_was_idle_while_its_only_shard_retired_reads_without_governance() {
    let rig = Rig::planned(|plan| (plan.shards, plan.standbys) = (1, 7));
    rig.validators.start_all(&|_| ()).unwrap();
    rig.wait_ready();
    let (_gateway, api) = gateway(&rig, "--anonymous balance:all");
    for order in ["add-shard", "drain 0", "retire 0"] {
        rig.shell.says(&format!("admin {order} --timeout 100"), 0, "");
    }
    // Four times its interval. Asking whether it has heard would make it hear.
    thread::sleep(Duration::from_secs(20));
    rig.kill(seats_of(ShardId::GOVERNANCE));
    assert_eq!(api.get_patiently(&format!("/v1/accounts/{}/balance", Wallet(0).address())).json["balance"], "10000");
}
