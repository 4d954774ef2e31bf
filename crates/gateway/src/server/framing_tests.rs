//! Seeded streams of requests, sound and damaged. hyper stands for a proxy, which must find the same requests in them.
//! `FRAMING_SEEDS=1000000` plays more.

use super::tests::connect;
use super::*;
use axum::response::IntoResponse;
use fastrand::Rng;
use std::sync::Mutex;
use tokio::io::{AsyncReadExt, DuplexStream, duplex};

const MAX_BODY_BYTES: usize = 300;
/// What has set two parsers at odds before.
#[rustfmt::skip]
const SPLINTERS: [&[u8]; 27] = [
    b"\r", b"\n", b"\r\n", b"\r\n\r\n", b"\r\n ", b" ", b"\t", b"\0", b"\x0b", b"\x0c", b"\x85", b",", b";", b":", b"\"", b"+", b"-",
    b"0", b"1", b"0x", b"ffffffffffffffff", b"0\r\n\r\n", b"content-length: 3\r\n", b"transfer-encoding: chunked\r\n",
    b"transfer-encoding: identity\r\n", b", chunked", b"GET /smuggled HTTP/1.1\r\n\r\n",
];

/// A method, a target and a body.
type Served = (Method, String, Bytes);

/// It notes each request that came whole.
#[derive(Clone, Default)]
struct Notes(Arc<Mutex<Vec<Served>>>);

impl Service for Notes {
    fn max_body_bytes(&self, _: &Request) -> usize {
        MAX_BODY_BYTES
    }

    async fn answer(&self, request: Request, _: &Place) -> Response {
        let Ok(body) = request.body else { return StatusCode::BAD_REQUEST.into_response() };
        self.0.lock().unwrap().push((request.method, request.uri.to_string(), body));
        StatusCode::OK.into_response()
    }

    fn refuse(&self, status: StatusCode, why: &'static str) -> Response {
        (status, why).into_response()
    }

    fn last_answer(&self) -> Response {
        unreachable!("it never waits")
    }
}

fn pick<T: Copy>(dice: &mut Rng, all: &[T]) -> T {
    all[dice.usize(..all.len())]
}

fn sound_request(dice: &mut Rng, nth: usize, stream: &mut Vec<u8>) -> Served {
    let (method, target) = (pick(dice, &["GET", "HEAD", "POST", "POST", "OPTIONS"]), format!("/{nth}?a=b"));
    let (is_1_0, before) = (dice.u8(..8) == 0, pick(dice, &["", "", "", "\r\n"]));
    let version = if is_1_0 { "1.0\r\nconnection: keep-alive" } else { "1.1" };
    let field = pick(dice, &["", "host: a\r\n", "expect: 100-continue\r\n", "empty:\r\n", "a: content-length: 1\r\n"]);
    stream.extend(format!("{before}{method} {target} HTTP/{version}\r\n{field}").bytes());
    let body = Vec::from_iter((0..dice.usize(..5)).map(|_| pick(dice, &SPLINTERS))).concat();
    if is_1_0 || dice.bool() {
        let name = pick(dice, &["content-length:", "Content-Length: ", "CONTENT-LENGTH:\t00"]);
        let length = format!("{name}{}\r\n", body.len()).repeat(dice.usize(usize::from(!body.is_empty())..3));
        stream.extend([length.as_bytes(), b"\r\n", &body].concat());
    } else {
        stream
            .extend(pick(dice, &["transfer-encoding: chunked\r\n\r\n", "Transfer-Encoding:CHUNKED \r\n\r\n"]).bytes());
        for chunk in body.chunks(dice.usize(1..40)) {
            let (digits, extension) = (dice.usize(..4), pick(dice, &["", "", ";a", " ;a=\"b;c\""]));
            stream.extend([format!("{:0digits$X}{extension}\r\n", chunk.len()).as_bytes(), chunk, b"\r\n"].concat());
        }
        stream.extend(pick(dice, &["0\r\n\r\n", "00;a\r\n\r\n", "0\r\ncontent-length: 1\r\n\r\n"]).bytes());
    }
    (method.parse().unwrap(), target, body.into())
}

fn damage(dice: &mut Rng, stream: &mut Vec<u8>) {
    // Most harm is done beside a delimiter.
    let from = dice.usize(..=stream.len());
    let delimiter = stream[from..].iter().position(|it| b"\r\n:; ".contains(it)).filter(|_| dice.bool());
    let at = delimiter.map_or(from, |it| from + it + dice.usize(..2));
    let (end, any) = (stream.len().min(at + dice.usize(..3)), [dice.u8(..)]);
    let splinter = pick(dice, &SPLINTERS);
    stream.splice(at..end, pick(dice, &[splinter, splinter, &any, b""]).iter().copied());
}

async fn say(near: DuplexStream, stream: &[u8]) -> String {
    let ((mut reader, mut writer), mut said) = (tokio::io::split(near), String::new());
    let writing = async {
        let _ = writer.write_all(stream).await;
        let _ = writer.shutdown().await;
    };
    tokio::join!(writing, reader.read_to_string(&mut said)).1.unwrap();
    said
}

/// The stream comes in pieces of at most `room` bytes.
async fn served_by_us(stream: &[u8], room: usize) -> Vec<Served> {
    let notes = Notes::default();
    let said = say(connect(notes.clone(), room, Duration::from_secs(3600)), stream).await;
    let statuses = Vec::from_iter(said.split("HTTP/1.1 ").filter_map(|it| it.get(..3)?.parse::<u16>().ok()));
    let answers = Vec::from_iter(statuses.into_iter().filter(|&it| it != 100));
    let served = notes.0.lock().unwrap().clone();
    let (good, rest) = answers.split_at(served.len());
    assert!(good.iter().all(|&it| it == 200) && matches!(rest, [] | [400]), "{answers:?}: {}", stream.escape_ascii());
    served
}

async fn served_by_hyper(stream: &[u8]) -> Vec<Served> {
    let ((near, far), served) = (duplex(1 << 16), Mutex::new(Vec::new()));
    let note = |request: hyper::Request<hyper::body::Incoming>| async {
        let (head, body) = request.into_parts();
        let body = axum::body::to_bytes(axum::body::Body::new(body), MAX_BODY_BYTES).await?;
        served.lock().unwrap().push((head.method, head.uri.to_string(), body));
        Ok::<_, axum::Error>(StatusCode::OK.into_response())
    };
    let mut server = hyper::server::conn::http1::Builder::new();
    let (far, service) = (hyper_util::rt::TokioIo::new(far), hyper::service::service_fn(note));
    let serving = server.half_close(true).serve_connection(far, service);
    let _ = tokio::join!(serving, say(near, stream));
    served.into_inner().unwrap()
}

#[tokio::test]
async fn it_serves_only_what_another_parser_finds_however_the_bytes_are_cut() {
    let (seeds, mut served_past_damage) = (std::env::var("FRAMING_SEEDS").map_or(5000, |it| it.parse().unwrap()), 0);
    for seed in 0..seeds {
        let (dice, mut stream) = (&mut Rng::with_seed(seed), Vec::new());
        let meant = Vec::from_iter((0..dice.usize(1..5)).map(|nth| sound_request(dice, nth, &mut stream)));
        assert_eq!(served_by_us(&stream, dice.usize(1..100)).await, meant, "{}", stream.escape_ascii());

        (0..dice.usize(1..4)).for_each(|_| damage(dice, &mut stream));
        let (ours, theirs) = (served_by_us(&stream, 1 << 16).await, served_by_hyper(&stream).await);
        assert_eq!(served_by_us(&stream, dice.usize(1..100)).await, ours, "{}", stream.escape_ascii());
        assert!(theirs.starts_with(&ours), "{ours:?} against {theirs:?}: {}", stream.escape_ascii());
        served_past_damage += u64::from(!meant.starts_with(&ours));
    }
    assert!(served_past_damage > seeds / 20, "{served_past_damage}");
}
