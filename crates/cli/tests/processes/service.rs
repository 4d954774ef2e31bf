//! Commands that run until they are stopped, and HTTP calls to a gateway among them.

use crate::rig::{DEADLINE, Rig};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use protocol::{SignedTransfer, codec};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::thread;

/// It is killed when dropped.
pub struct Service {
    pub child: Child,
    lines: mpsc::Receiver<String>,
}

impl Service {
    pub fn spawn(command: &mut Command) -> Self {
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let (out, err) = (BufReader::new(child.stdout.take().unwrap()), BufReader::new(child.stderr.take().unwrap()));
        let (sender, lines) = mpsc::channel();
        thread::spawn(move || out.lines().map_while(Result::ok).try_for_each(|line| sender.send(line)));
        thread::spawn(move || err.lines().map_while(Result::ok).for_each(|line| println!("{line}")));
        Self { child, lines }
    }

    pub fn start(rig: &Rig, line: &str) -> Self {
        Self::spawn(rig.shell.command(line).arg("--json"))
    }

    #[track_caller]
    pub fn line(&self) -> String {
        self.lines.recv_timeout(DEADLINE).expect("another line of output")
    }

    #[track_caller]
    pub fn json(&self) -> Value {
        serde_json::from_str(&self.line()).unwrap()
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    pub fn stop(mut self) {
        self.signal(Signal::TERM);
        assert!(self.child.wait().unwrap().success());
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        // With `--json`, its last words are on standard output.
        if let (true, Ok(Some(status))) = (thread::panicking(), self.child.try_wait()) {
            eprintln!("A service had ended ({status}): {}", self.lines.try_iter().last().unwrap_or_default());
        }
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

#[derive(Clone)]
pub struct Caller {
    pub url: String,
    pub agent: ureq::Agent,
    pub headers: Vec<(&'static str, String)>,
}

#[derive(Debug)]
pub struct Answer {
    pub status: u16,
    pub text: String,
    pub json: Value,
    /// From its body, or a statement's header.
    pub read_token: Option<String>,
}

/// Starts a gateway with those options, and returns a caller that has no bearer token, and has seen nothing.
pub fn gateway(rig: &Rig, options: &str) -> (Service, Caller) {
    let service = Service::start(rig, &format!("gateway --listen 127.0.0.1:0 {options}"));
    let caller = Caller::of(&service);
    (service, caller)
}

/// The query parameters without which that path is refused.
pub fn needs_of(path: &str) -> &'static str {
    if path.ends_with("transfers") { "&reference=a" } else { "" }
}

pub fn add_token(rig: &Rig, name: &str, scopes: &str) -> String {
    rig.shell.json(&format!("token add {name} --scope {scopes}"), 0)["token"].as_str().unwrap().into()
}

pub fn decode<T: borsh::BorshDeserialize>(json: &Value) -> T {
    codec::decode(&BASE64.decode(json["bytes"].as_str().unwrap()).unwrap()).unwrap()
}

impl Caller {
    /// Of a gateway that has just been started with `--json`.
    pub fn of(gateway: &Service) -> Self {
        let url = gateway.json()["url"].as_str().unwrap().into();
        let agent = ureq::Agent::config_builder().http_status_as_error(false).proxy(None).build().into();
        Self { url, agent, headers: vec![("Read-Token", "none".into())] }
    }

    pub fn with(&self, header: &'static str, value: impl ToString) -> Self {
        let others = self.headers.iter().filter(|(name, _)| *name != header).cloned();
        Self { headers: others.chain([(header, value.to_string())]).collect(), ..self.clone() }
    }

    pub fn bearing(&self, token: &str) -> Self {
        self.with("Authorization", format!("Bearer {token}"))
    }

    pub fn having_seen(&self, answer: &Answer) -> Self {
        self.with("Read-Token", answer.read_token.as_ref().expect("the answer has a read token"))
    }

    pub fn get(&self, path: &str) -> Answer {
        self.call("GET", path, "")
    }

    /// Until it succeeds or is refused, since a loaded machine may take longer than a gateway waits.
    #[track_caller]
    pub fn get_patiently(&self, path: &str) -> Answer {
        patiently(|| self.get(path))
    }

    pub fn submit(&self, transfer: &SignedTransfer, wait_ms: u32) -> Answer {
        let body = json!({ "bytes": BASE64.encode(codec::encode(transfer)) });
        self.call("POST", &format!("/v1/transfers?wait_ms={wait_ms}"), &body.to_string())
    }

    pub fn pay(&self, transfer: &SignedTransfer) -> Answer {
        patiently(|| self.submit(transfer, 30_000))
    }

    pub fn operate(&self, signed: &protocol::SignedOperation) -> Answer {
        let body = json!({ "bytes": BASE64.encode(codec::encode(signed)) }).to_string();
        patiently(|| self.call("POST", "/v1/operations?wait_ms=30000", &body))
    }

    /// Checks that whatever is not a success is a problem.
    pub fn call(&self, method: &str, path: &str, body: &str) -> Answer {
        let request = ureq::http::Request::builder().method(method).uri(format!("{}{path}", self.url));
        let request = self.headers.iter().fold(request, |request, (name, value)| request.header(*name, value));
        let (head, mut body) = self.agent.run(request.body(body).unwrap()).unwrap().into_parts();
        let (status, text) = (head.status.as_u16(), body.read_to_string().unwrap());
        let json: Value = serde_json::from_str(&text).unwrap_or_default();
        if status >= 300 {
            assert_eq!(
                (&json["status"], head.headers["content-type"].to_str().unwrap()),
                (&status.into(), "application/problem+json")
            );
        }
        let in_header = head.headers.get("read-token").map(|it| it.to_str().unwrap());
        let read_token = json["read_token"].as_str().or(in_header).map(String::from);
        Answer { status, text, json, read_token }
    }
}

fn patiently(mut call: impl FnMut() -> Answer) -> Answer {
    let mut answer = None;
    crate::rig::eventually("the gateway has an answer", || {
        let Answer { status, text, .. } = answer.insert(call());
        matches!(status, 503 | 504).then(|| println!("{text}")).is_none()
    });
    answer.unwrap()
}

impl Answer {
    /// Its status, and its problem's name or else nothing.
    pub fn kind(&self) -> (u16, &str) {
        (self.status, self.json["type"].as_str().map_or("", |name| name.trim_start_matches("urn:ridgeline:problem:")))
    }
}
