use super::*;
use crate::Listener;
use axum::response::IntoResponse;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};

/// It answers with the path and the body, except that `/deaf` reads no body.
struct Echo;

impl Service for Echo {
    async fn answer(&self, request: Request, _: &Place) -> Response {
        let (head, body) = request.into_parts();
        let body = if head.uri == "/deaf" { Bytes::new() } else { axum::body::to_bytes(body, 1 << 20).await.unwrap() };
        format!("<{} {}>", head.uri, str::from_utf8(&body).unwrap()).into_response()
    }
}

/// So many bytes fit between the two ends.
fn connect(room: usize, idle_timeout: Duration) -> DuplexStream {
    let listener = Listener::bind("127.0.0.1:0".parse().unwrap(), false, None, None).unwrap();
    let server = Arc::new(listener.with_idle_timeout(idle_timeout).server);
    let ((near, mut far), (open, stopping)) = (duplex(room), watch::channel(()));
    let connection = Connection { place: server.places.take(), server, stopping };
    tokio::spawn(async move {
        connection.serve(&mut far, &Echo).await;
        drop(open);
    });
    near
}

/// The server has its turns between the pieces.
async fn answers_to(pieces: &[&str], room: usize) -> Vec<String> {
    let (mut reader, mut writer) = tokio::io::split(connect(room, Duration::from_secs(3600)));
    let (mut text, last) = (String::new(), "GET /last HTTP/1.1\r\nconnection: close\r\n\r\n");
    let writing = async {
        for piece in pieces.iter().chain([&last]) {
            let _ = writer.write_all(piece.as_bytes()).await;
            for _ in 0..10 {
                tokio::task::yield_now().await;
            }
        }
    };
    tokio::join!(writing, reader.read_to_string(&mut text)).1.unwrap();
    text.split('<').skip(1).map(|it| it.split_once('>').unwrap().0.into()).collect()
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
    for lengths in ["+3", "", "3\r\ncontent-length: 0"] {
        let requests = format!("GET /a HTTP/1.1\r\n\r\nPOST /b HTTP/1.1\r\ncontent-length: {lengths}\r\n\r\none");
        for cut in 0..requests.len() {
            assert_eq!(answers_to(&[&requests[..cut], &requests[cut..]], 4096).await, ["/a "], "{lengths}, {cut}");
        }
    }
}

#[tokio::test]
async fn a_body_that_was_not_read_is_never_taken_for_a_request() {
    let body = "GET /smuggled HTTP/1.1\r\n\r\n";
    let request = format!("POST /deaf HTTP/1.1\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    for cut in 0..request.len() {
        let answers = answers_to(&[&request[..cut], &request[cut..]], 4096).await;
        assert!(answers == ["/deaf ", "/last "] || answers == ["/deaf "], "{cut}: {answers:?}");
    }
}

#[tokio::test]
async fn a_head_that_never_ends_does_not_keep_the_connection() {
    let mut near = connect(4096, Duration::from_millis(100));
    near.write_all(b"GET /a HTTP/1.1\r\n\r\nGET /").await.unwrap();
    while near.write_all(b"b").await.is_ok() {
        sleep(Duration::from_millis(10)).await;
    }
    let mut text = String::new();
    near.read_to_string(&mut text).await.unwrap();
    assert!(text.ends_with("</a >"), "{text}");
}
