//! Gates that pay through a gateway, over TLS and with a credential.

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use protocol::{Anchor, Committees, OperationReceipt, Outcome, Receipt, Transaction, Verified, Zip215, codec};
use std::collections::{HashMap, VecDeque};
use std::sync::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio_rustls::{TlsConnector, client::TlsStream};

pub struct Gate {
    stream: TlsStream<TcpStream>,
    credential: String,
}

impl Gate {
    pub async fn connect(address: &str, tls: &TlsConnector, credential: String) -> Result<Self> {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        Ok(Self { stream: tls.connect("127.0.0.1".try_into()?, stream).await?, credential })
    }

    /// Returns the whole answer, for [`check`].
    pub async fn pay(&mut self, fare: &Transaction) -> Result<Vec<u8>> {
        let body = format!(r#"{{"bytes":"{}"}}"#, BASE64.encode(fare.to_bytes()));
        let path = if let Transaction::Transfer(_) = fare { "transfers" } else { "operations" };
        self.ask(&format!("POST /v1/{path}?wait_ms=10000"), &body).await
    }

    async fn ask(&mut self, line: &str, body: &str) -> Result<Vec<u8>> {
        let (credential, length) = (&self.credential, body.len());
        let head = format!(
            "host: gateway\r\nprefer: return=minimal\r\nread-token: none\r\nauthorization: Bearer {credential}"
        );
        let request = format!("{line} HTTP/1.1\r\n{head}\r\ncontent-length: {length}\r\n\r\n{body}");
        self.stream.write_all(request.as_bytes()).await?;
        let mut answer = Vec::with_capacity(3000);
        while !is_whole(&answer) {
            ensure!(self.stream.read_buf(&mut answer).await? > 0, "the gateway hung up");
        }
        Ok(answer)
    }
}

/// Each has one fare at a time. A fare that finds none idle waits, and that counts.
pub struct Gates {
    turns: Semaphore,
    idle: Mutex<VecDeque<Gate>>,
}

impl Gates {
    pub async fn connect(address: &str, tls: &TlsConnector, credentials: Vec<String>) -> Result<Self> {
        let mut idle = VecDeque::new();
        for credential in credentials {
            let mut gate = Gate::connect(address, tls, credential).await?;
            // Any request has the credential verified, which is once in a gate's life.
            gate.ask("GET /v1/transfers", "").await?;
            idle.push_back(gate);
        }
        Ok(Self { turns: Semaphore::new(idle.len()), idle: Mutex::new(idle) })
    }

    pub async fn pay(&self, fare: &Transaction) -> Result<Vec<u8>> {
        let _turn = self.turns.acquire().await?;
        let mut gate = self.idle.lock().unwrap().pop_front().context("a connection was lost")?;
        let answer = gate.pay(fare).await?;
        self.idle.lock().unwrap().push_back(gate);
        Ok(answer)
    }
}

/// By its length: a read may end just where an inner object of the JSON does.
fn is_whole(answer: &[u8]) -> bool {
    let Some((head, body)) = str::from_utf8(answer).ok().and_then(|it| it.split_once("\r\n\r\n")) else { return false };
    head.lines().any(|line| line.strip_prefix("content-length: ").is_some_and(|it| it.parse() == Ok(body.len())))
}

/// As when the network is overloaded.
pub fn is_unknown(answer: &[u8]) -> bool {
    answer.starts_with(b"HTTP/1.1 504")
}

/// Every other answer must be a 200 with a valid receipt of its own fare. Returns how many blocks they name.
pub fn check<'a>(
    answers: impl IntoIterator<Item = (&'a Transaction, &'a [u8])>,
    committees: &Committees,
) -> Result<usize> {
    let mut anchors = HashMap::<Vec<u8>, Verified<Anchor>>::new();
    for (fare, answer) in answers.into_iter().filter(|(_, answer)| !is_unknown(answer)) {
        let answer = str::from_utf8(answer)?;
        ensure!(answer.starts_with("HTTP/1.1 200"), "{answer}");
        let json: serde_json::Value = serde_json::from_str(answer.split_once("\r\n\r\n").context("no body")?.1)?;
        let bytes = BASE64.decode(json["receipt"]["bytes"].as_str().context("no receipt")?)?;
        let mut verified = |anchor: Anchor| -> Result<Verified<Anchor>> {
            let key = codec::encode(&anchor);
            if !anchors.contains_key(&key) {
                anchors.insert(key.clone(), anchor.verify(committees, &Zip215)?);
            }
            Ok(anchors[&key].clone())
        };
        let settlement = if let Transaction::Transfer(_) = fare {
            let Receipt { transfer, settlement, proof, anchor } = codec::decode(&bytes)?;
            Receipt::under(&verified(anchor)?, transfer, settlement, proof)?.settlement
        } else {
            let OperationReceipt { operation, settlements, anchor } = codec::decode(&bytes)?;
            *OperationReceipt::under(&verified(anchor)?, operation, settlements)?.settlement()
        };
        ensure!(settlement.id == fare.id() && matches!(settlement.outcome, Outcome::Paid(_)), "{answer}");
    }
    Ok(anchors.len())
}
