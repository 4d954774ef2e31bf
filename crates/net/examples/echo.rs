//! What a link costs: the figures of `journal/decisions/links.md`. One thread sends bursts of frames, and another echoes them.
//!
//!     cargo run --release -p ridgeline-net --example echo -- FRAME_BYTES FRAMES_PER_BURST BURSTS

use protocol::fixtures::{NETWORK, access_key, wallet};
use protocol::{Member, PublicKey};
use ridgeline_net::{Event, Links, Remote, listen};
use std::net::TcpListener;
use std::time::Instant;

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let numbers: Vec<usize> = std::env::args().skip(1).map(|text| text.parse().expect("a number")).collect();
    let [frame_bytes, burst, bursts] = numbers[..] else { panic!("see the top of echo.rs") };
    let listener = listen("127.0.0.1:0").unwrap();
    let member = Member { key: wallet(0).public(), endpoint: listener.local_addr().unwrap().to_string() };
    std::thread::spawn(|| echo(listener));

    let mut links = Links::client(&access_key(), NETWORK);
    links.set_roster([&member], &[]);
    let (frame, mut waits) = (vec![7; frame_bytes], Vec::new());
    for _ in 0..=bursts {
        let began = Instant::now();
        round_trip(&mut links, member.key, &frame, burst).await;
        waits.push(began.elapsed());
    }
    let first = waits.remove(0);
    waits.sort();
    println!("first {first:.1?}, then p50 {:.1?}, p99 {:.1?}", waits[bursts / 2], waits[bursts * 99 / 100]);
}

async fn round_trip(links: &mut Links, key: PublicKey, frame: &[u8], burst: usize) {
    let mut awaited = (0..burst).filter(|_| links.send(Remote::Validator(key), frame)).count();
    while awaited > 0 {
        links.ready().await;
        links.receive(|event| {
            match event {
                Event::Up(..) => {}
                Event::Frame(..) => awaited -= 1,
                Event::Down(_, why) => panic!("{why}"),
            }
            Ok(())
        });
    }
}

#[tokio::main(flavor = "current_thread")]
async fn echo(listener: TcpListener) {
    let mut links = Links::validator(&wallet(0), NETWORK, listener).unwrap();
    links.set_roster([], &[access_key().public()]);
    loop {
        links.ready().await;
        let mut frames = Vec::new();
        links.receive(|event| {
            if let Event::Frame(from, bytes) = event {
                frames.push((from, bytes.to_vec()));
            }
            Ok(())
        });
        for (to, bytes) in frames {
            links.send(to, &bytes);
        }
    }
}
