//! A gateway among load balancers, certificate managers and readers of its log.

use crate::monitoring::Monitored;
use crate::rig::{DEADLINE, Rig, eventually, seat};
use crate::service::{Caller, gateway};
use crate::shell::private_host;
use fleet::Derived::{Merchant, Wallet};
use rustix::process::Signal;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Child, Stdio};
use tokio_rustls::rustls::pki_types::{CertificateDer, pem::PemObject};
use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned, crypto::aws_lc_rs};
use ureq::tls::{Certificate, RootCerts, TlsConfig};

/// One for each of the gateway's two ways to serve HTTP.
const REQUESTS: [&str; 2] =
    ["GET /v1/genesis HTTP/1.1\r\nHost: x\r\n\r\n", "GET /v1/nothing HTTP/1.1\r\nHost: x\r\n\r\n"];

/// Writes `cert.pem` and `key.pem`, and returns a client that trusts that certificate alone.
pub fn certify(rig: &Rig, last_year: i32) -> ureq::Agent {
    certify_from(rig, 2000, last_year)
}

fn certify_from(rig: &Rig, first_year: i32, last_year: i32) -> ureq::Agent {
    let (key, mut params) =
        (rcgen::KeyPair::generate().unwrap(), rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap());
    params.not_before = rcgen::date_time_ymd(first_year, 1, 1);
    params.not_after = rcgen::date_time_ymd(last_year, 1, 1);
    let certificate = params.self_signed(&key).unwrap();
    rig.shell.write("cert.pem", &certificate.pem());
    rig.shell.write("key.pem", &key.serialize_pem());
    let roots = RootCerts::new_with_certs(&[Certificate::from_der(certificate.der()).to_owned()]);
    let config = ureq::Agent::config_builder().proxy(None).max_idle_age(DEADLINE);
    config.tls_config(TlsConfig::builder().root_certs(roots).build()).build().into()
}

fn dial(api: &Caller) -> TcpStream {
    let socket = TcpStream::connect(api.url.split_once("://").unwrap().1).unwrap();
    socket.set_read_timeout(Some(DEADLINE)).unwrap();
    socket
}

/// The head of the next answer, whose body it skips.
fn head(socket: &TcpStream) -> Vec<String> {
    let mut reader = BufReader::new(socket);
    let head: Vec<_> = reader.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect();
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")).expect("an answer");
    reader.read_exact(&mut vec![0; length.parse().unwrap()]).unwrap();
    head
}

fn ask(mut socket: &TcpStream, request: &str) -> Vec<String> {
    socket.write_all(request.as_bytes()).unwrap();
    head(socket)
}

#[test]
fn a_renewed_certificate_is_served_without_a_restart_and_an_expired_one_is_not_ready() {
    let (rig, front) = (Rig::start(1), Monitored::anywhere());
    certify(&rig, 2001);
    let (_service, api) = gateway(&rig, &format!("--tls-cert cert.pem --tls-key key.pem --monitor {}", front.0));
    front.says("/ready", 503, "its certificate has expired");
    let is_served = |agent: &ureq::Agent| {
        agent.get(format!("{}/v1/genesis", api.url)).call().is_ok_and(|mut it| it.body_mut().read_to_vec().is_ok())
    };

    let first = certify(&rig, 3000);
    eventually("the first renewal is served", || is_served(&first));
    front.says("/ready", 200, "ready");
    assert_eq!(front.figure("ridgeline_gateway_certificate_expiry_seconds"), 32_503_680_000.0);

    // The files are replaced one at a time.
    let failures = || front.figure("ridgeline_gateway_certificate_failures_total");
    let before = failures();
    rig.shell.write("key.pem", &rcgen::KeyPair::generate().unwrap().serialize_pem());
    eventually("the odd pair is seen", || failures() > before + 1.0);
    assert!(is_served(&ureq::Agent::new_with_config(first.config().clone())));
    certify_from(&rig, 2999, 3002);
    let before = failures();
    eventually("one whose time has not come is seen", || failures() > before + 1.0);
    assert!(is_served(&ureq::Agent::new_with_config(first.config().clone())));
    let second = certify(&rig, 3001);
    eventually("the second renewal is served", || is_served(&second));
    assert!(is_served(&first), "an open connection goes on");
}

#[test]
fn a_read_of_the_certificate_that_hangs_stops_no_handshake() {
    let rig = Rig::stopped(1, |_| ());
    let agent = certify(&rig, 3000);
    let (_service, api) = gateway(&rig, "--tls-cert cert.pem --tls-key key.pem --cores 1");
    let (path, pipe) = (rig.shell.path("cert.pem"), rig.shell.path("pipe"));
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    std::fs::rename(pipe, &path).unwrap();
    // This returns once the gateway has opened the other end.
    let _silent = std::fs::File::create(path).unwrap();
    let request = agent.get(format!("{}/v1/genesis", api.url)).config().timeout_global(Some(DEADLINE)).build();
    request.call().unwrap();
}

#[test]
fn totals_do_not_add_their_waits_up_while_the_archive_hangs() {
    let rig = Rig::start(1);
    let archive = crate::service::Service::start(&rig, "archive");
    crate::history::wait_for_archive(&rig, crate::history::DATABASE);
    let (_service, api) = gateway(&rig, &format!("--anonymous history:all --archive {}", crate::history::DATABASE));
    archive.signal(rustix::process::Signal::STOP);
    let (account, day) = (fleet::Derived::Wallet(0).address(), archive::calendar::show(crate::rig::now()));
    let request = format!(
        "GET /v1/accounts/{account}/totals/{day:.10}?delimiter=/&wait_ms=1000 HTTP/1.1\r\nHost: a\r\nRead-Token: none\r\n\r\n"
    );
    // One after another they would take twice the deadline.
    let (sockets, began) = (Vec::from_iter((0..2 * DEADLINE.as_secs()).map(|_| dial(&api))), std::time::Instant::now());
    sockets.iter().for_each(|mut it| it.write_all(request.as_bytes()).unwrap());
    for socket in &sockets {
        let status = head(socket).remove(0);
        assert!(status.contains("503") && began.elapsed() < DEADLINE, "{status} after {:?}", began.elapsed());
    }
}

#[test]
fn a_caller_that_offers_only_http_1_0_is_served_over_tls() {
    let (rig, mut roots) = (Rig::stopped(1, |_| ()), RootCertStore::empty());
    certify(&rig, 3000);
    let (_service, api) = gateway(&rig, "--tls-cert cert.pem --tls-key key.pem");
    roots.add(CertificateDer::from_pem_file(rig.shell.path("cert.pem")).unwrap()).unwrap();
    let config = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
    let (config, name) = (config.with_no_client_auth().into(), "127.0.0.1".try_into().unwrap());
    let session = ClientConnection::new_with_alpn(config, name, vec![b"http/1.0".into()]).unwrap();
    let (mut stream, mut answer) = (StreamOwned::new(session, dial(&api)), String::new());
    stream.write_all(b"GET /v1/genesis HTTP/1.0\r\n\r\n").unwrap();
    stream.read_to_string(&mut answer).unwrap();
    assert!(answer.starts_with("HTTP/1.1 200"), "{answer}");
}

#[test]
fn a_new_gateway_is_ready_only_with_its_revocation_lists_and_a_later_issuer_cannot_undo_that() {
    let (rig, front, lists) = (Rig::start(1), Monitored::anywhere(), format!("{}:7600", private_host()));
    rig.shell.run(&format!("credential new-issuer metro --payees m0 --revocations http://{lists}/revoked.jwt"), 0);
    let _gateway = gateway(&rig, &format!("--monitor {}", front.0));
    front.says("/ready", 503, "no revocation list of the issuer metro");
    crate::credentials::serve_list(TcpListener::bind(&lists).unwrap(), &rig.shell);
    front.says("/ready", 200, "ready");

    let mut issuers: serde_json::Value = serde_json::from_str(&rig.shell.read("network/issuers.json")).unwrap();
    issuers["tram"] = issuers["metro"].clone();
    rig.shell.write("network/issuers.json", &issuers.to_string());
    front.says("/metrics", 200, "issuer=\"tram\"");
    front.says("/ready", 200, "ready");
}

#[test]
fn a_stopping_gateway_is_not_ready_and_takes_fares_until_its_balancer_has_noticed() {
    let (rig, front) = (Rig::start(1), Monitored::anywhere());
    let (service, api) = gateway(&rig, &format!("--anonymous pay --stop-delay 1000 --monitor {}", front.0));
    front.says("/ready", 200, "ready");
    service.signal(Signal::TERM);
    front.says("/ready", 503, "it is stopping");
    front.says("/health", 200, "healthy");
    assert_eq!(api.pay(&rig.fare(Wallet(0), Merchant(0), 1)).status, 200);

    // Nobody has been told that this one is ready.
    gateway(&rig, &format!("--stop-delay 1000 --monitor {}", Monitored::anywhere().0)).0.stop();
}

#[test]
fn requests_that_are_on_their_way_when_a_gateway_stops_are_answered() {
    let rig = Rig::stopped(1, |_| ());
    let (service, api) = gateway(&rig, "");
    let idle = REQUESTS.map(|request| (dial(&api), request));
    idle.iter().for_each(|(socket, request)| drop(ask(socket, request)));

    // These wait in the kernel, and the signal with them.
    service.signal(Signal::STOP);
    let new = Vec::from_iter(REQUESTS.repeat(200).into_iter().map(|request| (dial(&api), request)));
    new.iter().chain(&idle).for_each(|(socket, request)| (&*socket).write_all(request.as_bytes()).unwrap());
    service.signal(Signal::TERM);
    service.signal(Signal::CONT);
    new.iter().chain(&idle).for_each(|(socket, _)| drop(head(socket)));
    assert_eq!(service.json()["event"], "stopped");
}

#[test]
fn every_answer_says_how_long_its_connection_may_be_idle() {
    let rig = Rig::stopped(1, |_| ());
    for (options, hint_s) in [("", 120), ("--plain-http", 120), ("--idle-timeout 5", 5)] {
        let (_service, api) = gateway(&rig, options);
        let sockets = REQUESTS.map(|request| {
            let socket = dial(&api);
            assert!(ask(&socket, request).contains(&format!("keep-alive: timeout={hint_s}")), "{options} {request}");
            socket
        });
        if hint_s == 5 {
            sockets.iter().for_each(|mut socket| assert_eq!(socket.read(&mut [0]).unwrap(), 0));
        }
    }
}

/// A process whose log is a socket, as under journald, that is full and not read.
struct Unread {
    child: Child,
    log: UnixStream,
}

impl Unread {
    fn start(rig: &Rig, line: &str) -> Self {
        let (log, mut theirs) = UnixStream::pair().unwrap();
        theirs.set_nonblocking(true).unwrap();
        while theirs.write(&[b'\n'; 1024]).is_ok() {}
        theirs.set_nonblocking(false).unwrap();
        Self {
            child: rig.shell.command(line).stdout(Stdio::null()).stderr(OwnedFd::from(theirs)).spawn().unwrap(),
            log,
        }
    }

    fn says(&self, phrase: &str) {
        self.log.set_read_timeout(Some(DEADLINE)).unwrap();
        assert!(BufReader::new(&self.log).lines().any(|line| line.unwrap().contains(phrase)));
    }
}

impl Drop for Unread {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

#[test]
fn a_log_that_nobody_reads_stops_neither_a_validator_nor_a_gateway() {
    let (rig, host) = (Rig::start(1), private_host());
    rig.kill([seat(0)]);
    let validator = Unread::start(&rig, &format!("node network/validators/{}", seat(0)));
    rig.wait_until_all_are_current(crate::rig::SHARD);
    validator.says("this is build");

    let options = "--anonymous pay,history:all --cores 1 --archive none";
    let front = Unread::start(&rig, &format!("gateway --listen {host}:7600 {options}"));
    eventually("it listens", || TcpStream::connect((&*host, 7600)).is_ok());
    let agent = ureq::Agent::config_builder().http_status_as_error(false).proxy(None).timeout_global(Some(DEADLINE));
    let api = Caller { url: format!("http://{host}:7600"), agent: agent.build().into(), headers: Vec::new() };
    let api = api.with("Read-Token", "none");
    let history = format!("/v1/accounts/{}/history?wait_ms=0", Merchant(0).address());
    eventually("it has something to log", || api.get(&history).kind() == (503, "archive-down"));
    assert_eq!(api.pay(&rig.fare(Wallet(0), Merchant(0), 1)).status, 200);
    front.says("WARN");
}
