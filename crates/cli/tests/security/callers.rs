//! M7: neither a stranger nor one stolen gate keeps the other gates from a gateway.

use crate::rig::{DEADLINE, Rig, eventually, now};
use crate::service::{Caller, Service, add_token, gateway};
use crate::shell::BINARY;
use crate::tools::*;
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use fleet::Derived::{Merchant, Wallet};
use protocol::{SignedTransfer, Transfer, codec};
use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::time::Duration;

/// It may open that many files, and writes to `gateway.log`.
fn logging_gateway(rig: &Rig, files: usize) -> (Service, Caller) {
    let options = format!("--dir network --listen 127.0.0.1:0 --monitor {}", monitor_of(rig));
    let script = format!("ulimit -n {files} && exec \"$0\" gateway {options} --json 2> gateway.log");
    let service = Service::spawn(Command::new("sh").args(["-c", &script, BINARY]).current_dir(rig.shell.path("")));
    let url = service.json()["url"].as_str().unwrap().into();
    (service, Caller { url, agent: ureq::Agent::new_with_defaults(), headers: Vec::new() })
}

fn monitor_of(rig: &Rig) -> String {
    format!("{}:7500", rig.network.member(crate::rig::seat(0)).endpoint.rsplit_once(':').unwrap().0)
}

fn monitored(rig: &Rig, path: &str) -> String {
    let (mut socket, mut answer) = (TcpStream::connect(monitor_of(rig)).unwrap(), String::new());
    socket.write_all(format!("GET {path} HTTP/1.1\r\n\r\n").as_bytes()).unwrap();
    socket.read_to_string(&mut answer).unwrap();
    answer
}

fn dial(gate: &Caller, bytes: &[u8]) -> TcpStream {
    let mut socket = TcpStream::connect(gate.url.trim_start_matches("http://")).unwrap();
    socket.set_read_timeout(Some(DEADLINE)).unwrap();
    // It may be turned out meanwhile.
    let _ = socket.write_all(bytes);
    socket
}

fn submission(token: &str, fare: &SignedTransfer) -> Vec<u8> {
    let body = serde_json::json!({ "bytes": BASE64.encode(codec::encode(fare)) }).to_string();
    let head =
        format!("Host: x\r\nAuthorization: Bearer {token}\r\nRead-Token: none\r\nContent-Length: {}", body.len());
    format!("POST /v1/transfers?wait_ms=30000 HTTP/1.1\r\n{head}\r\n\r\n{body}").into()
}

/// The status and the body of the next answer.
fn answer(socket: &TcpStream) -> (u16, String) {
    let mut reader = BufReader::new(socket);
    let head: Vec<_> = reader.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect();
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")).expect("an answer");
    let mut body = vec![0; length.parse().unwrap()];
    reader.read_exact(&mut body).unwrap();
    (head[0][9..12].parse().unwrap(), String::from_utf8(body).unwrap())
}

/// How many have been neither answered nor closed.
fn waiting(sockets: &[TcpStream]) -> usize {
    let waits = |socket: &&TcpStream| {
        socket.set_nonblocking(true).unwrap();
        socket.peek(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    };
    sockets.iter().filter(waits).count()
}

#[test]
fn a_strangers_idle_connections_keep_no_gate_out() {
    let _sockets = take_the_sockets();
    let rig = start(1, 0);
    let token = add_token(&rig, "gate", "pay");
    // With so few files, it has places for 256.
    let (_service, gate) = logging_gateway(&rig, 512);
    let fare = || submission(&token, &rig.fare(Wallet(0), Merchant(0), 1));
    let mut early = dial(&gate, &fare());
    assert_eq!(answer(&early).0, 200);

    let idle: Vec<_> = (0..600).map(|_| dial(&gate, b"GET /v1/gene")).collect();
    eventually("the idlest are turned out", || waiting(&idle) == 255);
    assert_eq!(answer(&dial(&gate, &fare())).0, 200);
    early.write_all(&fare()).unwrap();
    assert_eq!(answer(&early).0, 200);
}

#[test]
fn a_full_gateway_admits_gates_that_have_riders_in_place_of_the_idlest() {
    let _sockets = take_the_sockets();
    let rig = start(1, 0);
    let tokens = gateway::Tokens::edit(&rig.shell.path("network/tokens.json"), |tokens| {
        Vec::from_iter((0..280).map(|gate| tokens.add(&format!("gate-{gate}"), vec![gateway::Scope::Pay]).unwrap()))
    });
    // It has places for 256, and 228 of them for tokens.
    let (tokens, (_service, gate)) = (tokens.unwrap(), logging_gateway(&rig, 512));
    let connect = |token| {
        let socket =
            dial(&gate, format!("GET /v1/genesis HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n").as_bytes());
        assert_eq!(answer(&socket).0, 200);
        socket
    };
    let idle = Vec::from_iter(tokens[..260].iter().map(connect));

    // Over a slow link, all of them connect before the first fare arrives.
    let mut newcomers = Vec::from_iter((0..20).map(|_| dial(&gate, b"")));
    for ((newcomer, token), fare) in newcomers.iter_mut().zip(&tokens[260..]).zip(rig.fares(20)) {
        newcomer.write_all(&submission(token, &fare)).unwrap();
        assert_eq!(answer(newcomer).0, 200);
    }
    eventually("the idlest have gone", || waiting(&idle[..52]) == 0);
    assert_eq!((waiting(&idle[52..]), waiting(&newcomers)), (208, 20));
    assert!(monitored(&rig, "/metrics").contains("ridgeline_gateway_evictions_total{of=\"device\"} 52\n"));
    let log = rig.shell.read("gateway.log");
    assert!((1..20).contains(&log.matches("it is full").count()), "{log}");
}

#[test]
fn a_gateway_too_many_for_its_access_key_says_so_and_takes_the_place_of_an_idle_client() {
    let _sockets = take_the_sockets();
    let rig = start(1, 0);
    let others = Vec::from_iter((0..68).map(|_| rig.another_client()).inspect(client::Client::connect_all));
    eventually("the key is full everywhere", || {
        others.iter().map(|it| rig.block_on(it.refused_links())).sum::<usize>() >= 4 * 14
    });
    let (_service, _) = logging_gateway(&rig, 1024);
    eventually("it says why", || rig.shell.read("gateway.log").contains("its access key has too many"));
    assert!(!monitored(&rig, "/metrics").contains("ridgeline_gateway_refused_links 0\n"));
    eventually("it is ready beside them", || monitored(&rig, "/ready").starts_with("HTTP/1.1 200"));
    rig.shell.json("pay --from w0 --to m0 --amount 1 --timeout 100", 0);

    drop(others);
    eventually("it is let in", || monitored(&rig, "/metrics").contains("ridgeline_gateway_refused_links 0\n"));
    eventually("it is ready", || monitored(&rig, "/ready").starts_with("HTTP/1.1 200"));
}

#[test]
fn a_restarted_gateway_pays_in_a_shard_where_its_access_key_is_full() {
    let _sockets = take_the_sockets();
    let (rig, full) = (start(2, 0), protocol::ShardId(1));
    let others = Vec::from_iter((0..68).map(|_| rig.another_client()).inspect(|it| it.connect(full)));
    eventually("that shard and governance are full", || {
        others.iter().map(|it| rig.block_on(it.refused_links())).sum::<usize>() >= 4 * 14
    });
    let (_service, api) = crate::service::gateway(&rig, "--anonymous pay");
    for payer in (0..).map(fleet::Derived::Wallet).filter(|&it| rig.shard_of(it) == full).take(5) {
        assert_eq!(api.pay(&rig.fare(payer, fleet::Derived::Merchant(0), 1)).status, 200);
    }
}

#[test]
fn few_unfinished_long_requests_are_kept() {
    let _sockets = take_the_sockets();
    let rig = Rig::stopped(1, |_| ());
    fleet::allow_all_open_files().unwrap();
    let (_service, stranger) = gateway(&rig, "");
    let head = format!("GET /v1/genesis HTTP/1.1\r\nX: {}", "x".repeat(20_000));
    let unfinished: Vec<_> = (0..1500).map(|_| dial(&stranger, head.as_bytes())).collect();
    eventually("all but 1,024 are turned out", || waiting(&unfinished) == 1024);
}

#[test]
fn thousands_of_gates_that_connect_at_once_under_one_token_are_all_served() {
    let _sockets = take_the_sockets();
    let rig = start(1, 0);
    let token = add_token(&rig, "gates", "pay");
    let (_service, gate) = gateway(&rig, "");
    let mut gates: Vec<_> = (0..2500).map(|_| dial(&gate, b"")).collect();
    let fares = rig.fares(2500);
    gates.iter_mut().zip(&fares).for_each(|(gate, fare)| gate.write_all(&submission(&token, fare)).unwrap());
    for (mut gate, fare) in gates.iter().zip(&fares) {
        // On the same connection, for as long as the shard is busy.
        let mut answered = answer(gate);
        while answered.0 == 504 {
            gate.write_all(&submission(&token, fare)).unwrap();
            answered = answer(gate);
        }
        assert_eq!(answered.0, 200, "{}", answered.1);
    }
}

#[test]
fn a_stolen_gate_has_few_copies_under_way_even_if_it_hangs_up() {
    let rig = start(1, 0);
    let [stolen, honest] = ["stolen", "honest"].map(|name| add_token(&rig, name, "pay"));
    let (_service, gate) = logging_gateway(&rig, 1024);
    // Every validator refuses it, and so it stays for its 30 s.
    let expiry = now() + Duration::from_secs(86_400);
    let refused = Transfer { expiry, ..rig.transfer(Wallet(1), Merchant(0), 1) }.sign(&Wallet(1).key());
    let request = submission(&stolen, &refused);

    let copies: Vec<_> = (0..100).map(|_| dial(&gate, &request)).collect();
    eventually("all but 32 are refused", || waiting(&copies) == 32);
    drop(copies);
    assert!(answer(&dial(&gate, &request)).1.contains("\"reason\":\"busy\""));
    assert_eq!(answer(&dial(&gate, &submission(&honest, &rig.fare(Wallet(0), Merchant(0), 1)))).0, 200);
    eventually("the log names it", || rig.shell.read("gateway.log").contains("the token \"stolen\""));
    let log = rig.shell.read("gateway.log");
    assert!(!log.contains("honest"), "{log}");
}

/// The file is first unusable, and is then mended in a way that leaves its time as it was, as `chown` would.
#[test]
fn a_removed_token_stops_working_though_the_first_read_of_the_new_file_failed() {
    let rig = Rig::stopped(1, |_| ());
    let token = add_token(&rig, "gate", "pay");
    let (_service, gate) = logging_gateway(&rig, 1024);
    let request = format!("GET /v1/overview HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n\r\n");
    let status = || answer(&dial(&gate, request.as_bytes())).0;
    assert_eq!(status(), 403);

    let put = |text| {
        rig.shell.write("next.json", text);
        std::fs::File::open(rig.shell.path("next.json")).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        std::fs::rename(rig.shell.path("next.json"), rig.shell.path("network/tokens.json")).unwrap();
    };
    put("{");
    eventually("the read has failed", || rig.shell.read("gateway.log").contains("earlier tokens still hold"));
    put("{}");
    eventually("the token is refused", || status() == 401);
}

/// Some tools give every file that they install the same time, and some disks keep only whole seconds.
#[test]
fn a_removed_token_stops_working_though_the_new_file_has_the_old_time() {
    let rig = Rig::stopped(1, |_| ());
    let (_service, gate) = logging_gateway(&rig, 1024);
    let status = |token: &str| {
        let request = format!("GET /v1/overview HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n\r\n");
        answer(&dial(&gate, request.as_bytes())).0
    };
    let issue = || {
        let added = rig.shell.json("token add gate --scope pay --tokens next.json", 0);
        std::fs::File::open(rig.shell.path("next.json")).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        std::fs::rename(rig.shell.path("next.json"), rig.shell.path("network/tokens.json")).unwrap();
        added["token"].as_str().unwrap().to_owned()
    };
    let stolen = issue();
    eventually("the token is known", || status(&stolen) == 403);
    issue();
    eventually("the token is refused", || status(&stolen) == 401);
}
