//! N2: links through a proxy that loses them, and goes on acknowledging what it is sent.

use crate::shard::{PATIENCE, Shard};
use net::{Event, Links};
use protocol::wire::{Membership, PeerMessage};
use protocol::{Seat, ShardId, codec, fixtures};
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

/// Returns its own address. Once it `has_failed`, it passes on nothing of the connections that were open then.
fn proxy_to(target: String, has_failed: Arc<AtomicBool>) -> String {
    let door = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = door.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for near in door.incoming().flatten() {
            let (Ok(far), is_new) = (TcpStream::connect(&target), has_failed.load(Relaxed)) else { continue };
            for (mut from, mut to) in [(near.try_clone().unwrap(), far.try_clone().unwrap()), (far, near)] {
                let (has_failed, mut buffer) = (has_failed.clone(), [0; 4096]);
                thread::spawn(move || {
                    while let Ok(count @ 1..) = from.read(&mut buffer) {
                        if is_new || !has_failed.load(Relaxed) {
                            to.write_all(&buffer[..count]).ok();
                        }
                    }
                    to.shutdown(Shutdown::Both).ok();
                });
            }
        }
    });
    address
}

#[tokio::test]
async fn validators_and_clients_give_up_links_that_carry_nothing_and_make_new_ones() {
    let has_failed = Arc::<AtomicBool>::default();
    let mut shard = Shard::reached_through(|address| proxy_to(address, has_failed.clone()));
    (0..protocol::SEATS).for_each(|seat| shard.start(seat));
    let client = shard.client();
    shard.pay_with(&client, 1).await;
    for seat in 0..protocol::SEATS {
        shard.epoch_when_active(seat).await;
    }
    has_failed.store(true, Relaxed);
    shard.pay_with(&client, 1).await;
}

/// G4: reports are all that a standby sends.
#[tokio::test]
async fn a_validator_gives_up_a_link_to_governance_on_which_no_report_is_answered() {
    let mut shard = Shard::create();
    let door =
        net::listen(&shard.genesis.directory.committee(ShardId::GOVERNANCE).unwrap().members[0].endpoint).unwrap();
    let key = fixtures::validator_key(ShardId::GOVERNANCE, Seat::new(0));
    let mut links = Links::validator(&key, shard.genesis.network, door).unwrap();
    links.set_roster([shard.member(0)], &[]);
    (0..protocol::SEATS).for_each(|seat| shard.start(seat));
    let (mut reports, mut is_given_up, deadline) = (0, false, tokio::time::Instant::now() + PATIENCE * 3);
    while !is_given_up {
        tokio::time::timeout_at(deadline, links.ready()).await.expect("the link is kept");
        links.receive(|event| {
            match event {
                Event::Frame(_, bytes) => {
                    reports +=
                        usize::from(matches!(codec::decode(bytes)?, PeerMessage::Membership(Membership::Health(_))));
                }
                Event::Down(..) => is_given_up |= std::mem::take(&mut reports) >= 2,
                Event::Up(..) => {}
            }
            Ok(())
        });
    }
}
