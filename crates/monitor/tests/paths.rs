//! The three paths, over real sockets.

use ridgeline_monitor::{Monitor, Sheet, Subject};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::{Mutex, mpsc};

/// It is asked whether it is ready, and does not say until the sender is dropped.
struct Pondering(Mutex<mpsc::Receiver<()>>);

impl Subject for Pondering {
    fn health(&self) -> Result<(), String> {
        Ok(())
    }

    fn readiness(&self) -> Result<(), String> {
        self.0.lock().unwrap().recv().map_err(|_| "it has thought it over".into())
    }

    fn metrics(&self, _: &mut Sheet) -> Result<(), String> {
        Ok(())
    }
}

#[test]
fn health_and_metrics_wait_for_nobody_who_asks_about_readiness() {
    let (decide, pondering) = mpsc::channel();
    let monitor = Monitor::start("127.0.0.1:0", Pondering(pondering.into())).unwrap();
    let ask = |path: &str| {
        let mut socket = TcpStream::connect(monitor.url().trim_start_matches("http://")).unwrap();
        socket.set_read_timeout(Some(std::time::Duration::from_secs(100))).unwrap();
        socket.write_all(format!("GET {path} HTTP/1.1\r\n\r\n").as_bytes()).unwrap();
        socket
    };
    let answer = |path| {
        let mut text = String::new();
        ask(path).read_to_string(&mut text).unwrap();
        text
    };
    let _balancers = Vec::from_iter((0..100).map(|_| ask("/ready")));
    assert!(answer("/health").ends_with("healthy\n"));
    assert!(answer("/metrics").contains("ridgeline_log_dropped_lines_total 0"));
    drop(decide);
    assert!(answer("/ready").ends_with("it has thought it over\n"));
}
