//! Answers that reach their callers whole and with a code, however a connection ends.

use crate::rig::{DEADLINE, Rig, eventually};
use crate::service::{Caller, gateway};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use fleet::Derived::{Merchant, Wallet};
use protocol::codec;
use rustix::process::Signal;
use serde_json::json;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};

fn dial(api: &Caller) -> TcpStream {
    let socket = TcpStream::connect(api.url.split_once("://").unwrap().1).unwrap();
    socket.set_read_timeout(Some(DEADLINE)).unwrap();
    socket
}

/// It fails at a reset.
fn rest_of(mut socket: &TcpStream) -> String {
    let mut text = String::new();
    socket.read_to_string(&mut text).unwrap();
    text
}

#[test]
fn a_caller_that_shuts_its_sending_half_after_its_last_request_gets_the_answer() {
    let rig = Rig::start(1);
    let (_gateway, api) = gateway(&rig, "--anonymous pay");
    let body = json!({ "bytes": BASE64.encode(codec::encode(&rig.fare(Wallet(0), Merchant(0), 250))) }).to_string();
    let mut socket = dial(&api);
    let head = "POST /v1/transfers HTTP/1.1\r\nHost: x\r\nRead-Token: none\r\nConnection: close";
    socket.write_all(format!("{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len()).as_bytes()).unwrap();
    socket.shutdown(Shutdown::Write).unwrap();
    let answer = rest_of(&socket);
    assert!(answer.contains(r#""outcome":"#), "{answer:?}");
}

#[test]
fn requests_that_wait_behind_the_last_answer_of_a_stop_do_not_reset_it() {
    const REQUEST: &str = "GET /openapi.json HTTP/1.1\r\nHost: x\r\n\r\n";
    let rig = Rig::stopped(1, |_| ());
    let (mut service, api) = gateway(&rig, "--stop-delay 0");
    let mut socket = dial(&api);
    // More answers than the sockets' buffers hold, so some requests are unread when the stop begins.
    socket.write_all(REQUEST.repeat(1_000).as_bytes()).unwrap();
    socket.peek(&mut [0]).unwrap();
    service.signal(Signal::TERM);
    eventually("its port is closed", || TcpStream::connect(api.url.split_once("://").unwrap().1).is_err());
    let answers = rest_of(&socket);
    let (head, body) = answers.rsplit_once("HTTP/1.1 200").unwrap().1.split_once("\r\n\r\n").unwrap();
    assert!(
        head.contains("connection: close") && head.contains(&format!("content-length: {}\r", body.len())),
        "{head}"
    );
    assert!(service.child.wait().unwrap().success());
    assert!(socket.take_error().unwrap().is_none(), "the connection was reset");
}

#[test]
fn a_head_that_cannot_be_read_is_refused_with_a_code_that_a_page_may_read() {
    let rig = Rig::stopped(1, |_| ());
    let (_gateway, api) = gateway(&rig, "--allow-origin https://app.example");
    let long = format!("Read-Token: seen1.{}", "A".repeat(100_000));
    for (field, status, code) in [(&*long, "431", "too-large"), ("Content-Length: many", "400", "malformed")] {
        let mut socket = dial(&api);
        socket.write_all(format!("POST /v1/transfers HTTP/1.1\r\nHost: x\r\n{field}\r\n\r\n").as_bytes()).unwrap();
        let (answer, code) = (rest_of(&socket), format!(r#""code":"{code}""#));
        for part in [status, &code, "cache-control: no-store", "access-control-allow-origin: https://app.example"] {
            assert!(answer.contains(part), "{part}: {answer}");
        }
    }
}
