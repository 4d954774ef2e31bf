use super::*;
use crate::Listener;
use axum::body::Body;
use axum::response::IntoResponse;
use tokio::io::{AsyncReadExt, DuplexStream, duplex};

/// It answers with the path and the body. `/stream` comes in pieces, and `/broken` fails after those.
struct Echo;

impl Service for Echo {
    fn max_body_bytes(&self, _: &Request) -> usize {
        0x10000
    }

    async fn answer(&self, request: Request, _: &Place) -> Response {
        let pieces = ["<a", "", "b>"].map(Ok).into_iter().chain([Err(std::fmt::Error)]);
        let body = request.body.map_or_else(|why| format!("{why:?}"), |it| String::from_utf8_lossy(&it).into());
        match request.uri.path() {
            "/stream" => Body::from_stream(futures_util::stream::iter(pieces.take(3))).into_response(),
            "/broken" => Body::from_stream(futures_util::stream::iter(pieces)).into_response(),
            path => format!("<{path} {body}>").into_response(),
        }
    }

    fn refuse(&self, status: StatusCode, why: &'static str) -> Response {
        (status, why).into_response()
    }

    fn last_answer(&self) -> Response {
        unreachable!("it never waits")
    }
}

/// So many bytes fit between the two ends.
pub fn connect(service: impl Service, room: usize, idle_timeout: Duration) -> DuplexStream {
    let listener = Listener::bind("127.0.0.1:0".parse().unwrap(), false, None, None).unwrap();
    let server = Arc::new(listener.with_idle_timeout(idle_timeout).server);
    let ((near, mut far), (open, stopping)) = (duplex(room), watch::channel(()));
    let connection = Connection { place: server.places.take(), server, stopping };
    tokio::spawn(async move {
        connection.serve(&mut far, &service).await;
        drop(open);
    });
    near
}

/// The server has its turns between the pieces.
async fn said_to(pieces: &[&str], room: usize) -> String {
    let (mut reader, mut writer) = tokio::io::split(connect(Echo, room, Duration::from_secs(3600)));
    let (mut text, last) = (String::new(), "GET /last HTTP/1.1\r\nconnection: close\r\n\r\n");
    let writing = async {
        for piece in pieces.iter().chain([&last]) {
            let _ = writer.write_all(piece.as_bytes()).await;
            for _ in 0..10 {
                tokio::task::yield_now().await;
            }
        }
        let _ = writer.shutdown().await;
    };
    tokio::join!(writing, reader.read_to_string(&mut text)).1.unwrap();
    text
}

async fn answers_to(pieces: &[&str], room: usize) -> Vec<String> {
    said_to(pieces, room).await.split('<').skip(1).map(|it| it.split_once('>').unwrap().0.into()).collect()
}

#[tokio::test]
async fn requests_end_where_they_say_wherever_their_bytes_are_cut() {
    let requests = "POST /a HTTP/1.1\r\ncontent-length: 3\r\n\r\none\
                    GET /b HTTP/1.1\r\n\r\n\
                    POST /c HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n2\r\ntw\r\n1\r\no\r\n0\r\n\r\n\
                    HEAD /d HTTP/1.1\r\n\r\n";
    for cut in 0..requests.len() {
        for room in [7, 4096] {
            let answers = answers_to(&[&requests[..cut], &requests[cut..]], room).await;
            assert_eq!(answers, ["/a one", "/b ", "/c two", "/last "], "{cut}, {room}");
        }
    }
    assert_eq!(answers_to(&[&requests.repeat(100)], 1 << 20).await.len(), 301);
}

#[tokio::test]
async fn so_do_unusual_requests() {
    let requests = "GET /a HTTP/1.1\r\ncontent-length: 0\r\n\r\n\
                    GET /b HTTP/1.1\r\ncontent-length: 3\r\n\r\none\r\n\
                    POST /c HTTP/1.1\r\nexpect: 100-continue\r\ncontent-length: 3\r\n\r\ntwo\
                    GET /d HTTP/1.1\r\nconnection: upgrade\r\nupgrade: h2c\r\n\r\n\
                    POST /e HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n1\r\n3\r\n0\r\ntrailer: x\r\n\r\n\
                    GET /f HTTP/1.0\r\nconnection: keep-alive\r\n\r\n";
    for cut in 0..requests.len() {
        let answers = answers_to(&[&requests[..cut], &requests[cut..]], 4096).await;
        assert_eq!(answers, ["/a ", "/b one", "/c two", "/d ", "/e 3", "/f ", "/last "], "{cut}");
    }
}

#[tokio::test]
async fn nothing_is_served_behind_a_request_whose_length_is_in_doubt() {
    for lengths in
        ["+3", "", "3, 4", "3\r\ncontent-length: 0", "3\r\ntransfer-encoding: chunked", "99999999999999999999"]
    {
        let requests = format!("GET /a HTTP/1.1\r\n\r\nPOST /b HTTP/1.1\r\ncontent-length: {lengths}\r\n\r\none");
        for cut in 0..requests.len() {
            assert_eq!(answers_to(&[&requests[..cut], &requests[cut..]], 4096).await, ["/a "], "{lengths}, {cut}");
        }
    }
}

#[tokio::test]
async fn a_body_that_was_not_read_is_never_taken_for_a_request() {
    let chunked = "transfer-encoding: chunked\r\n\r\n";
    let cases = [
        ("expect: 100-continue\r\ncontent-length: 65537\r\n\r\n", "", "/a TooLarge(65536)"),
        (chunked, "10001\r\n", "/a TooLarge(65536)"),
        (chunked, "\r\n\r\n", "/a Malformed"),
        (chunked, "1;a\nb\r\n1\r\n0\r\n\r\n", "/a Malformed"),
        (chunked, "1\r\n1..0\r\n\r\n", "/a Malformed"),
        (chunked, "0\r\n\n", "/a Malformed"),
        (chunked, "0\r\n", "/a Malformed"),
        ("transfer-encoding: gzip, chunked\r\n\r\n", "0\r\n\r\n", ""),
        ("transfer-encoding : chunked\r\n\r\n", "0\r\n\r\n", ""),
    ];
    for (head, body, answer) in cases {
        let request = format!("POST /a HTTP/1.1\r\n{head}{body}GET /smuggled HTTP/1.1\r\n\r\n");
        for cut in 0..request.len() {
            assert_eq!(
                answers_to(&[&request[..cut], &request[cut..]], 4096).await.concat(),
                answer,
                "{request}, {cut}"
            );
        }
        assert!(!said_to(&[&request], 4096).await.contains("100 Continue"));
    }
}

#[tokio::test]
async fn a_stream_shows_whether_it_is_whole() {
    let chunks = "\r\n\r\n2\r\n<a\r\n2\r\nb>\r\n";
    assert!(said_to(&["GET /stream HTTP/1.1\r\n\r\n"], 7).await.contains(&format!("{chunks}0\r\n\r\nHTTP/1.1 200")));
    assert!(said_to(&["GET /broken HTTP/1.1\r\n\r\n"], 7).await.ends_with(chunks));
    let old = said_to(&["GET /stream HTTP/1.0\r\nconnection: keep-alive\r\n\r\n"], 7).await;
    assert!(old.ends_with("connection: close\r\n\r\n<ab>"), "{old}");
}

#[tokio::test]
async fn a_head_past_its_limits_is_refused() {
    assert!(said_to(&["HEAD /\0 HTTP/1.1\r\n\r\n"], 4096).await.ends_with("close\r\n\r\n"));
    let (long, blank) = (format!("GET /{}", "a".repeat(MAX_HEAD_BYTES)), "\r\n".repeat(MAX_HEAD_BYTES));
    for head in [long, blank, format!("GET / HTTP/1.1\r\n{}\r\n", "a: b\r\n".repeat(MAX_FIELDS + 1))] {
        for room in [7, 1 << 20] {
            assert!(said_to(&[&head], room).await.starts_with("HTTP/1.1 431"), "{head:.20}, {room}");
        }
    }
}

#[tokio::test]
async fn a_head_that_never_ends_does_not_keep_the_connection() {
    let mut near = connect(Echo, 4096, Duration::from_millis(100));
    near.write_all(b"GET /a HTTP/1.1\r\n\r\nGET /").await.unwrap();
    while near.write_all(b"b").await.is_ok() {
        sleep(Duration::from_millis(10)).await;
    }
    let mut text = String::new();
    near.read_to_string(&mut text).await.unwrap();
    assert!(text.ends_with("</a >"), "{text}");
}

#[tokio::test(start_paused = true)]
async fn an_answer_may_be_read_slowly_but_is_not_kept_for_a_caller_that_has_stopped() {
    let request =
        format!("POST /a HTTP/1.1\r\nconnection: close\r\ncontent-length: 65536\r\n\r\n{}", "b".repeat(65536));
    for (pause_s, is_whole) in [(59, true), (61, false)] {
        let (mut near, mut start, mut rest) =
            (connect(Echo, 7, Duration::from_secs(60)), [0; WRITE_BYTES], String::new());
        near.write_all(request.as_bytes()).await.unwrap();
        sleep(Duration::from_secs(59)).await;
        near.read_exact(&mut start).await.unwrap();
        sleep(Duration::from_secs(pause_s)).await;
        near.read_to_string(&mut rest).await.unwrap();
        assert_eq!(rest.ends_with("b>"), is_whole);
    }
}
