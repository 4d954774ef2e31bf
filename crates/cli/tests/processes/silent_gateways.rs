//! Downloads from a gateway that falls silent, as when its host is lost (f8-public-1).

use crate::rig::{Rig, eventually};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use fleet::Derived::Merchant;
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Stdio;
use std::thread;
use std::time::Duration;

/// Gives the genesis, and then leaves the download to `serve`. It gives the genesis again only if it `lives`.
/// Returns the command's exit code.
fn download(lives: bool, serve: fn(&mut TcpStream)) -> Option<i32> {
    let (rig, listener) = (Rig::stopped(1, |_| ()), TcpListener::bind("127.0.0.1:0").unwrap());
    let line = format!("statement {} 2027-01-01 --timeout 1", Merchant(0).address());
    let mut command = rig.shell.command(&format!("{line} --gateway http://{}", listener.local_addr().unwrap()));
    let genesis = format!(r#"{{"bytes":"{}"}}"#, BASE64.encode(protocol::codec::encode(&**rig.network.genesis())));
    thread::spawn(move || {
        for (nth, stream) in listener.incoming().enumerate() {
            let (mut stream, genesis) = (stream.unwrap(), genesis.clone());
            thread::spawn(move || {
                BufReader::new(&stream).lines().map_while(Result::ok).take_while(|it| !it.is_empty()).for_each(drop);
                let head = format!("HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {}", genesis.len());
                match nth {
                    1 => serve(&mut stream),
                    _ if nth == 0 || lives => write!(stream, "{head}\r\n\r\n{genesis}").unwrap(),
                    _ => {}
                }
                // It stays open until the command closes it.
                BufReader::new(&stream).lines().map_while(Result::ok).for_each(drop);
            });
        }
    });
    let mut asking = command.stdout(Stdio::null()).spawn().unwrap();
    eventually("the command has ended", || asking.try_wait().unwrap().is_some());
    asking.wait().unwrap().code()
}

fn begin(stream: &mut TcpStream) {
    let token = client::ReadToken::default();
    write!(stream, "HTTP/1.1 200 OK\r\nread-token: {token}\r\nunchecked: false\r\n\r\ntime,kind\n").unwrap();
}

#[test]
fn a_download_ends_when_its_gateway_falls_silent_before_it_or_in_it() {
    assert_eq!([download(false, |_| ()), download(true, begin)], [Some(1); 2]);
}

#[test]
fn one_that_is_slow_to_begin_and_to_arrive_outlasts_the_timeout() {
    let slowly = |stream: &mut TcpStream| {
        thread::sleep(Duration::from_secs(4));
        begin(stream);
        for _ in 0..40 {
            thread::sleep(Duration::from_millis(100));
            stream.write_all(b"x").unwrap();
        }
        stream.write_all(b",closing,0\n").unwrap();
        stream.shutdown(std::net::Shutdown::Write).unwrap();
    };
    assert_eq!(download(true, slowly), Some(0));
}
