//! Two liars in each of some shards keep a gateway busy with certificates that do not verify. The riders are in shard 0,
//! which has no fault at all.

use crate::rig::{Rig, SHARD};
use crate::service;
use crate::tools::take_the_sockets;
use fleet::Derived::{Merchant, Wallet};
use fleet::ValidatorId;
use net::{Event, Links};
use protocol::wire::{Leadership, Reply};
use protocol::*;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// "I am in a later epoch", and then a succession whose signatures are of something else.
fn tale(committee: &Committee, key: &SecretKey) -> [Vec<u8>; 2] {
    let members = committee.members.clone().map(|member| Member { endpoint: String::new(), ..member });
    let (next, zero) = (Committee { epoch: Epoch(100), members, ..committee.clone() }, Hash::ZERO);
    let header = Header {
        shard: committee.shard(),
        epoch: Epoch(99),
        signers: committee.signers(),
        height: Height(1),
        parent: zero,
        time: Time(0),
        body: zero,
        records: zero,
        state: zero,
        links: zero,
        history: zero,
        directory_version: 0,
        dependencies: Vec::new(),
        successor: Some(next.hash()),
    };
    let statement = Statement { kind: Kind::Commit, epoch: header.epoch, view: View(0), block: header.id() };
    let signatures = Seat::all().take(QUORUM).map(|seat| (seat, key.sign(&zero))).collect();
    let end = FinalHeader { header, certificate: Certificate { statement, signatures } };
    [
        Reply::Leadership(Leadership { epoch: next.epoch, view: View(0), leader: Seat::new(0) }),
        Reply::Successions { ticket: 0, successions: vec![Succession { end, next }.into()] },
    ]
    .map(|reply| codec::encode(&reply))
}

/// Takes the validator's place, with its own key, and tells its tale to every client while `is_noisy`.
fn lie(rig: &Rig, shard: ShardId, seat: usize, is_noisy: Arc<AtomicBool>) {
    let id = ValidatorId::Seated(shard, Seat::new(seat));
    rig.kill([id]);
    let key = node::key_file::read(&rig.network.folder(id).join(node::KEY_FILE)).unwrap();
    let listener = std::net::TcpListener::bind(&rig.network.member(id).endpoint).unwrap();
    listener.set_nonblocking(true).unwrap();
    let genesis = rig.network.genesis().clone();
    let tale = tale(genesis.directory.committee(shard).unwrap(), &key);
    let talk = async move {
        let (mut links, mut clients) = (Links::validator(&key, genesis.network, listener).unwrap(), Vec::new());
        links.set_roster([], &genesis.directory.access_keys);
        while Arc::strong_count(&is_noisy) > 1 {
            links.receive(|event| {
                if let Event::Up(client, _) = event {
                    clients.push(client);
                }
                Ok(())
            });
            for &client in clients.iter().filter(|_| is_noisy.load(Relaxed)) {
                let _ = (0..512).all(|_| tale.iter().all(|frame| links.send(client, frame)));
            }
            links.flush();
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    std::thread::spawn(move || {
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(talk)
    });
}

#[test]
fn liars_in_other_shards_cannot_take_a_gateways_thread() {
    let _alone = take_the_sockets();
    let shards: u16 = std::env::var("LYING_SHARDS").map_or(2, |count| count.parse().unwrap());
    let rig = Rig::start(1 + usize::from(shards));
    let flags: Vec<_> = (0..2 * (shards + 1)).map(|_| Arc::new(AtomicBool::new(false))).collect();
    let seats = (1..=shards).map(ShardId).chain([ShardId::GOVERNANCE]).flat_map(|shard| [(shard, 5), (shard, 6)]);
    seats.zip(&flags).for_each(|((shard, seat), flag)| lie(&rig, shard, seat, flag.clone()));

    let (_gateway, gate) = service::gateway(&rig, "--anonymous pay");
    let mut riders = (0..).map(Wallet).filter(|&rider| rig.shard_of(rider) == SHARD);
    let mut median_wait = || {
        let wait = |rider| {
            let (fare, began) = (rig.fare(rider, Merchant(0), 1), Instant::now());
            assert_eq!(gate.pay(&fare).status, 200);
            began.elapsed()
        };
        let mut waits: Vec<_> = riders.by_ref().take(21).map(wait).collect();
        waits.sort_unstable();
        waits[10]
    };
    let quiet = median_wait();
    flags.iter().for_each(|flag| flag.store(true, Relaxed));
    std::thread::sleep(Duration::from_secs(2));
    let noisy = median_wait();
    let liars = flags.len();
    assert!(
        noisy < 5 * quiet + Duration::from_millis(100),
        "a fare took {quiet:?}, and takes {noisy:?} with {liars} liars"
    );
}
