//! Gates that pay through a gateway, over TLS and with a token.

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use protocol::{Anchor, Committees, OperationReceipt, Outcome, Receipt, Transaction, Verified, Zip215, codec};
use std::collections::{HashMap, VecDeque};
use std::sync::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio_rustls::{TlsConnector, client::TlsStream};

/// Each has one fare at a time. A fare that finds none idle waits, and that counts.
pub const GATES: usize = 2000;

pub struct Gates {
    token: String,
    turns: Semaphore,
    idle: Mutex<VecDeque<TlsStream<TcpStream>>>,
}

impl Gates {
    pub async fn connect(address: &str, tls: &TlsConnector, token: String) -> Result<Self> {
        let mut idle = VecDeque::new();
        for _ in 0..GATES {
            let stream = TcpStream::connect(address).await?;
            stream.set_nodelay(true)?;
            idle.push_back(tls.connect("localhost".try_into()?, stream).await?);
        }
        Ok(Self { token, turns: Semaphore::new(GATES), idle: Mutex::new(idle) })
    }

    /// Returns the whole answer, for [`check`].
    pub async fn pay(&self, fare: &Transaction) -> Result<Vec<u8>> {
        let _turn = self.turns.acquire().await?;
        let mut stream = self.idle.lock().unwrap().pop_front().context("a connection was lost")?;
        let body = format!(r#"{{"bytes":"{}"}}"#, BASE64.encode(fare.to_bytes()));
        let path = if let Transaction::Transfer(_) = fare { "transfers" } else { "operations" };
        let head = format!(
            "host: localhost\r\nread-token: none\r\nauthorization: Bearer {}\r\ncontent-length: {}",
            self.token,
            body.len()
        );
        stream.write_all(format!("POST /v1/{path}?wait_ms=10000 HTTP/1.1\r\n{head}\r\n\r\n{body}").as_bytes()).await?;
        let mut answer = Vec::with_capacity(3000);
        while !is_whole(&answer) {
            ensure!(stream.read_buf(&mut answer).await? > 0, "the gateway hung up");
        }
        self.idle.lock().unwrap().push_back(stream);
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
