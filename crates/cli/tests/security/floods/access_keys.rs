//! M7: a stolen access key may spoil things for its own holders. It must not stop others, nor its own revocation.

use super::{PATIENCE, assert_served, grant_access, time_fares};
use crate::rig::{Rig, SHARD, WALLETS, eventually, seats_of};
use crate::tools::*;
use fleet::Derived;
use net::{Event, Links, Remote};
use protocol::wire::Request;
use protocol::*;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::thread;
use std::time::{Duration, Instant};

const THREADS: usize = 2;

#[derive(Default)]
struct Flood {
    up: AtomicUsize,
    answers: AtomicUsize,
    has_begun: AtomicBool,
    is_over: AtomicBool,
}

/// A transfer gets another nonce and another payer.
fn afresh(request: &Request) -> Vec<u8> {
    static PAYERS: LazyLock<Vec<Address>> =
        LazyLock::new(|| (0..WALLETS).map(|it| Derived::Wallet(it).address()).collect());
    let mut request = request.clone();
    if let Request::Pay(signed) = &mut request {
        fastrand::fill(&mut signed.transfer.nonce);
        signed.transfer.payer = PAYERS[fastrand::usize(..PAYERS.len())];
    }
    codec::encode(&request)
}

/// One connection to each of `victims`, each with `window` requests unanswered. It is not dialled again once it is lost.
async fn pester(mut links: Links, victims: Vec<Member>, request: Request, window: usize, flood: Arc<Flood>) {
    links.set_roster(&victims, &[]);
    victims.iter().for_each(|victim| links.dial(victim.key));
    let (mut open, mut was_up) = (vec![0; victims.len()], vec![false; victims.len()]);
    let place = |remote| victims.iter().position(|victim| Remote::Validator(victim.key) == remote).unwrap();
    loop {
        for (at, victim) in victims.iter().enumerate().filter(|(_, it)| links.is_up(it.key)).collect::<Vec<_>>() {
            while flood.has_begun.load(Relaxed) && open[at] < window {
                open[at] += 1;
                links.send(Remote::Validator(victim.key), &afresh(&request));
            }
        }
        let _ = tokio::time::timeout(Duration::from_secs(1), links.ready()).await;
        let mut failed = Vec::new();
        links.receive(|event| {
            match event {
                Event::Up(remote, _) => {
                    was_up[place(remote)] = true;
                    flood.up.fetch_add(1, Relaxed);
                }
                Event::Down(remote, _) if was_up[place(remote)] => drop(flood.up.fetch_sub(1, Relaxed)),
                Event::Down(remote, _) => failed.push(victims[place(remote)].key),
                Event::Frame(remote, _) => {
                    open[place(remote)] = open[place(remote)].saturating_sub(1);
                    flood.answers.fetch_add(1, Relaxed);
                }
            }
            Ok(())
        });
        failed.into_iter().for_each(|key| links.dial(key));
    }
}

/// Runs `meanwhile` while `key` tries to hold `connections` to each victim. The flood ends after 100 s at the latest.
fn flooding<T>(
    (key, network, victims): (&SecretKey, NetworkId, &[Member]),
    (connections, request, window): (usize, Request, usize),
    meanwhile: impl FnOnce(&Flood) -> T,
) -> T {
    let (flood, began) = (Arc::new(Flood::default()), Instant::now());
    let goes_on = || !flood.is_over.load(Relaxed) && began.elapsed() < Duration::from_secs(100);
    let dialled = AtomicUsize::new(0);
    thread::scope(|scope| {
        for _ in 0..THREADS {
            scope.spawn(|| {
                run(async {
                    while goes_on() {
                        // Not so many at once that they crowd each other out.
                        while dialled.load(Relaxed) < connections.min(flood.up.load(Relaxed) / victims.len() + 100) {
                            dialled.fetch_add(1, Relaxed);
                            let links = Links::client(key, network);
                            tokio::spawn(pester(links, victims.to_vec(), request.clone(), window, flood.clone()));
                        }
                        tokio::time::sleep(Duration::from_millis(10)).await;
                    }
                })
            });
        }
        // Until it has them all, or is given no more.
        let mut before = usize::MAX;
        while flood.up.load(Relaxed) < connections * victims.len() && flood.up.load(Relaxed) != before {
            before = flood.up.load(Relaxed);
            thread::sleep(Duration::from_secs(2));
        }
        println!("the thief has {} connections to {} validators", flood.up.load(Relaxed), victims.len());
        flood.has_begun.store(true, Relaxed);
        thread::sleep(Duration::from_secs(2));
        let result = meanwhile(&flood);
        flood.is_over.store(true, Relaxed);
        println!("it got {} answers in {:.0?}", flood.answers.load(Relaxed), began.elapsed());
        result
    })
}

fn members(rig: &Rig, shard: ShardId) -> Vec<Member> {
    seats_of(shard).map(|id| rig.network.member(id).clone()).collect()
}

/// With the command's own patience.
fn admin(rig: &Rig, line: &str) -> Result<(), String> {
    let (began, output) = (Instant::now(), rig.shell.command(&format!("admin {line} --no-wait")).output().unwrap());
    let said = [output.stdout, output.stderr].concat();
    let said = format!("{} after {:.0?}: {}", output.status, began.elapsed(), String::from_utf8_lossy(&said).trim());
    println!("{said}");
    if output.status.success() { Ok(()) } else { Err(said) }
}

#[test]
fn revoking_a_key_closes_its_connections() {
    let _alone = take_the_sockets();
    let rig = start(1, 0);
    let (key, victims) = (grant_access(&rig), [members(&rig, SHARD), members(&rig, ShardId::GOVERNANCE)].concat());
    flooding((&key, rig.network.genesis().network, &victims), (4, Request::Status { ticket: 0 }, 0), |flood| {
        assert_eq!(flood.up.load(Relaxed), 4 * 14);
        admin(&rig, &format!("revoke-access {}", key.public())).unwrap();
        let revoked = Instant::now();
        eventually("they are closed", || flood.up.load(Relaxed) == 0);
        println!("all were closed after {:.1?}", revoked.elapsed());
    });
}

/// Each connection has an allowance of its own, and a turn of its own in the leader's pool.
#[test]
fn forgeries_on_many_connections_do_not_stop_a_shard_for_the_holders_of_another_key() {
    let _alone = take_the_sockets();
    let rig = start(1, 0);
    let (key, victims) = (grant_access(&rig), members(&rig, SHARD));
    // What a shard gets in 0.4 s of rush hour, as a gateway would bring it.
    let crowd = |_: &SignedTransfer| {
        let payments = rig.send(&rig.further_fares(500), PATIENCE).finish();
        payments.iter().all(|payment| payment.receipt().is_some())
    };
    assert_served(time_fares(&rig, 6, crowd), "in the control");
    let forgery = Request::Pay(rig.fare(Derived::Wallet(0), Derived::Merchant(0), 1));
    let served = flooding((&key, rig.network.genesis().network, &victims), (2048, forgery, 100), |_| {
        time_fares(&rig, 15, crowd)
    });
    assert_served(served, "while another key sent forgeries");
}

#[test]
fn a_stolen_key_does_not_block_operators_who_have_another() {
    let _alone = take_the_sockets();
    let rig = start(1, 0);
    let (key, victims) = (grant_access(&rig), members(&rig, ShardId::GOVERNANCE));
    let listing = Request::Governance { ticket: 0, command: None };
    let revoked = flooding((&key, rig.network.genesis().network, &victims), (256, listing, 4), |_| {
        admin(&rig, &format!("revoke-access {}", key.public()))
    });
    assert_eq!(revoked, Ok(()));
}

/// The thief has the folder's `access.key`, as a gateway's would. Operators use that same folder.
#[test]
fn the_thief_of_the_gateways_key_does_not_block_its_replacement() {
    let _alone = take_the_sockets();
    let rig = start(1, 0);
    std::fs::create_dir(rig.shell.path("apart")).unwrap();
    std::fs::copy(rig.shell.path("network/genesis.json"), rig.shell.path("apart/genesis.json")).unwrap();
    node::key_file::write(&rig.shell.path("apart/access.key"), &grant_access(&rig)).unwrap();
    // A process has too few files for the connections to all seven.
    let thief = |seat: usize| {
        let mut command = std::process::Command::new(std::env::current_exe().unwrap());
        command.args(["--exact", "floods::access_keys::thief", "--ignored", "--nocapture"]);
        crate::service::Service::spawn(command.env("THIEF", format!("{seat} {}", rig.network.dir().display())))
    };
    let thieves: Vec<_> = (0..SEATS).map(thief).collect();
    for thief in &thieves {
        println!("{}", std::iter::repeat_with(|| thief.line()).find(|line| line.contains("the thief has")).unwrap());
    }
    let grant = format!("grant-access {}", node::key_file::generate().public());
    let with_the_same_key = admin(&rig, &grant);
    let another = format!("grant-access {} --dry-run --dir apart", node::key_file::generate().public());
    assert_eq!(admin(&rig, &another), Ok(()), "the control failed: operators with a key of their own get in");
    assert_eq!(with_the_same_key, Ok(()));
}

#[test]
#[ignore = "a part of the test above"]
fn thief() {
    let Ok(orders) = std::env::var("THIEF") else { return };
    let (seat, dir) = orders.split_once(' ').unwrap();
    let network = fleet::Network::open(dir).unwrap();
    let victim = network.member(seats_of(ShardId::GOVERNANCE).nth(seat.parse().unwrap()).unwrap()).clone();
    let target = (&network.access_key().unwrap(), network.genesis().network, &[victim][..]);
    flooding(target, (8192, Request::Status { ticket: 0 }, 0), |_| thread::sleep(Duration::from_secs(90)));
}
