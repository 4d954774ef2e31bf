//! A gateway with several cores is still one gateway, to its callers and to the validators.

use crate::rig::{Rig, eventually, overlook_standstills, seats_of};
use crate::service::{Caller, Service, add_token, decode, gateway};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use fleet::Derived::{Merchant, Wallet};
use protocol::{Committees, Receipt, ShardId, Zip215, codec};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
use std::collections::HashSet;
use std::io::Write;
use std::net::{SocketAddrV4, TcpStream};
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

    rig.shell.json("token remove gate", 0);
    eventually("one thread refuses it", || gates[0].get(&path).status == 401);
    assert!(gates.iter().all(|gate| gate.get(&path).status == 401));
}

#[test]
fn a_lone_fare_waits_for_no_fuller_batch_though_a_crowd_is_under_way() {
    let rig = Rig::planned(|plan| {
        plan.shards = 2;
        overlook_standstills(plan);
    });
    rig.validators.start_all(&|_| ()).unwrap();
    rig.wait_ready();
    let (_service, gate) = gateway(&rig, "--cores 1 --anonymous pay");
    let fare_in = |shard| rig.fare((0..).map(Wallet).find(|&it| rig.shard_of(it) == shard).unwrap(), Merchant(0), 1);
    rig.kill(seats_of(ShardId(1)));
    let join_crowd = |_| {
        let body = format!(r#"{{"bytes":"{}"}}"#, BASE64.encode(codec::encode(&fare_in(ShardId(1)))));
        let head = format!("host: gateway\r\nread-token: none\r\ncontent-length: {}", body.len());
        let mut stream = TcpStream::connect(gate.url.replace("http://", "")).unwrap();
        write!(stream, "POST /v1/transfers?wait_ms=30000 HTTP/1.1\r\n{head}\r\n\r\n{body}").unwrap();
        stream.set_nonblocking(true).unwrap();
        stream
    };
    let crowd = Vec::from_iter((0..40).map(join_crowd));
    (0..3).for_each(|_| assert_eq!(gate.pay(&fare_in(ShardId(0))).status, 200));
    assert!(crowd.iter().all(|stream| stream.peek(&mut [0]).is_err()), "the crowd has had an answer");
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
        ("connection", "close"),
    ];
    expected.into_iter().for_each(|(name, value)| assert_eq!(answer.headers()[name], value));
    assert!(answer.body_mut().read_to_string().unwrap().contains("no such parameter"));
    assert_eq!(gate.get("/v1/transfers").kind(), (405, "wrong-method"));
}
