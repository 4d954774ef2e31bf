//! M7, N1: floods from strangers, from clients with an access key and from validators with their own keys, as fast as
//! the sockets take them. Riders are served all the while, and memory stays bounded.

use crate::siege::{Load, Siege, seat};
use fleet::{Derived, ValidatorId};
use net::{Event, Links, Remote};
use protocol::wire::{CatchUp, ConsensusMessage, PartId, PeerMessage, Relay, Reply, Request};
use protocol::*;
use std::collections::VecDeque;
use std::io::Write;
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, thread};

/// A validator of this small network needs about a tenth of it.
const MAX_MEMORY_MB: u64 = 400;
const FIRST_PART: PartId = PartId { height: Height(0), index: 0 };

/// The leader at the start, and a follower.
fn victims(siege: &Siege) -> [&Member; 2] {
    [0, 3].map(|index| siege.network.member(seat(index)))
}

/// Sends `frames` round and round while the load lasts, and with them whatever `learn` makes of the answers. Returns
/// how many frames were sent and how many came back.
fn pour(
    siege: &Siege,
    load: &Load,
    links: impl FnOnce(NetworkId) -> Links,
    mut frames: Vec<Vec<u8>>,
    learn: impl Fn(&[u8]) -> Vec<Vec<u8>>,
) -> (u64, u64) {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let (mut links, mut sent, mut answers) = (links(siege.network.genesis().network), 0, 0);
        links.set_roster(victims(siege), &[]);
        while load.goes_on() {
            for victim in victims(siege) {
                let round = frames.iter().cycle().skip(sent as usize % frames.len()).take(2000);
                sent += round.take_while(|frame| links.send(Remote::Validator(victim.key), frame)).count() as u64;
            }
            let _ = tokio::time::timeout(Duration::from_millis(5), links.ready()).await;
            links.receive(|event| {
                if let Event::Frame(_, bytes) = event {
                    answers += 1;
                    frames.extend(if frames.len() < 500 { learn(bytes) } else { Vec::new() });
                }
                Ok(())
            });
        }
        (sent, answers)
    })
}

/// Each under a true signature of something else, which takes as long to refuse as a true one takes to accept.
fn forged_fares(network: NetworkId) -> Vec<SignedTransfer> {
    let signature = Derived::Wallet(0).key().sign(&Hash::ZERO);
    let expiry = Time(0) + UNIX_EPOCH.elapsed().unwrap() + MAX_LIFETIME / 2;
    let forge = |number: u64| {
        let (payer, payee) = (Derived::Wallet(number % 1000).address(), Derived::Merchant(0).address());
        let (nonce, reference) = (u128::from(number).to_le_bytes(), Reference::default());
        let transfer = Transfer { network, payer, payee, amount: Amount(1), nonce, reference, expiry };
        SignedTransfer { transfer, signature }
    };
    (0..5000).map(forge).collect()
}

/// Other people's fares, out of the shard's own blocks.
fn resends(answer: &[u8]) -> Vec<Vec<u8>> {
    let Ok(Reply::Blocks { run, .. }) = codec::decode(answer) else { return Vec::new() };
    let resend = |entry: &Entry| match entry {
        Entry::Transfer(signed) => Some(codec::encode(&Request::Pay(signed.clone()))),
        _ => None,
    };
    run.blocks.iter().flat_map(|block| &block.body.entries).filter_map(resend).collect()
}

fn hold_half_open(siege: &Siege, load: &Load) -> u64 {
    let (mut held, mut opened) = (VecDeque::new(), 0);
    for victim in victims(siege).into_iter().cycle().take_while(|_| load.goes_on()) {
        let Ok(mut socket) = TcpStream::connect_timeout(&victim.endpoint.parse().unwrap(), Duration::from_secs(1))
        else {
            continue;
        };
        // The beginning of a TLS record that never ends.
        let _ = socket.write_all(&[22, 3, 1, 0x3f, 0xff]);
        held.push_back(socket);
        held.drain(..held.len().saturating_sub(1500));
        opened += 1;
        thread::sleep(Duration::from_micros(500));
    }
    opened
}

fn assert_memory_stayed_bounded(siege: &Siege) {
    for id in siege.validators.running() {
        let status = fs::read_to_string(format!("/proc/{}/status", siege.validators.pid(id).unwrap())).unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        let megabytes = peak.trim().trim_end_matches(" kB").parse::<u64>().unwrap() / 1024;
        println!("{id} took at most {megabytes} MB");
        assert!(megabytes < MAX_MEMORY_MB, "{id} took {megabytes} MB");
    }
}

/// With every log at its most talkative, and after all that went wrong on the links.
fn assert_secrets_are_kept(siege: &Siege) {
    let ids = siege.network.validators();
    let mut files: Vec<_> = ids.iter().map(|&id| siege.network.folder(id).join(node::KEY_FILE)).collect();
    files.push(siege.network.dir().join("access.key"));
    let logs: String = ids.iter().map(|&id| siege.log(id)).collect();
    for file in files {
        assert_eq!(fs::metadata(&file).unwrap().permissions().mode() & 0o077, 0, "{}", file.display());
        let seed = *node::key_file::read(&file).unwrap().seed().first_chunk::<8>().unwrap();
        let spellings = [seed.map(|byte| format!("{byte:02x}")).concat(), format!("{seed:?}").replace(['[', ']'], "")];
        assert!(!spellings.iter().any(|spelling| logs.contains(spelling)), "{} is in a log", file.display());
    }
}

#[test]
fn riders_are_served_through_floods_from_clients_and_strangers() {
    let mut limit = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    limit.current = limit.maximum;
    rustix::process::setrlimit(rustix::process::Resource::Nofile, limit).unwrap();
    let siege = Siege::prepare(|_| ()).start();
    let (access, ticket, from) = (siege.network.access_key().unwrap(), 0, Height(1));
    let read = |wallet, floor| Request::Read { ticket, account: Some(Derived::Wallet(wallet).address()), floor };
    let never = Floor { height: from, counts: vec![(ShardId(1), StreamCounts { sent: 0, received: u64::MAX })] };
    let listings = [Request::Directory { ticket }, Request::Hashes { ticket, from }];
    let floods = [
        ("forged fares", forged_fares(siege.network.genesis().network).into_iter().map(Request::Pay).collect()),
        ("reads", (0..1000).flat_map(|wallet| [read(wallet, Floor::default()), read(wallet, never.clone())]).collect()),
        ("resends", vec![Request::Blocks { ticket, from }]),
        ("listings and snapshots", [&listings[..], &[Request::Snapshot { ticket, part: FIRST_PART }]].concat()),
    ];

    siege.under_load(10, |load| {
        thread::scope(|scope| {
            let (siege, load, access) = (&siege, &load, &access);
            for (name, requests) in &floods {
                scope.spawn(move || {
                    let frames = requests.iter().map(codec::encode).collect();
                    let (sent, answers) = pour(siege, load, |network| Links::client(access, network), frames, resends);
                    println!("{name}: {sent} sent, {answers} answers");
                    assert!(answers > 1000, "the flood of {name} did not get through");
                });
            }
            scope.spawn(move || {
                let (stranger, frames) = (node::key_file::generate(), vec![codec::encode(&Request::Status { ticket })]);
                assert_eq!(pour(siege, load, |network| Links::client(&stranger, network), frames, resends).1, 0);
            });
            println!("half-open connections: {}", hold_half_open(siege, load));
        });
    });

    assert_memory_stayed_bounded(&siege);
    assert_secrets_are_kept(&siege);
}

#[test]
fn riders_are_served_while_two_members_and_a_neighbour_flood_their_shard() {
    let siege = Siege::prepare(|_| ()).start();
    let fares = forged_fares(siege.network.genesis().network);
    let (signature, epoch, from) = (fares[0].signature, Epoch(0), Height(1));
    let signatures: Vec<_> = Seat::all().map(|seat| (seat, signature)).collect();
    let block = BlockId { height: Height(u64::MAX), hash: Hash::ZERO };
    let lies = (1..).zip(fares.chunks(32)).flat_map(|(number, fares)| {
        let (view, signatures) = (View(u64::MAX - number), signatures.clone());
        let statement = Statement { kind: Kind::Vote, epoch, view, block };
        let agreement = [
            ConsensusMessage::ViewProof(ViewProof::Suspected { epoch, left: view, signatures: signatures.clone() }),
            ConsensusMessage::Certificate(Certificate { statement, signatures }),
            ConsensusMessage::SignedStatement(SignedStatement { statement, signature }),
            ConsensusMessage::Suspect(Suspect { epoch, view, signature }),
            ConsensusMessage::Suspect(Suspect { epoch, view: View(0), signature }),
            ConsensusMessage::RollCall { nonce: [0; 16] },
        ];
        let part = PartId { height: Height(number), index: 1 };
        let catch_up = [CatchUp::WantPart(FIRST_PART), CatchUp::WantPart(part), CatchUp::WantFinal { from }];
        let others = [
            PeerMessage::Forward(fares.iter().cloned().map(Entry::Transfer).collect()),
            PeerMessage::Relay(Relay::WantSlice { from: u64::MAX, known: epoch }),
        ];
        agreement.map(PeerMessage::Consensus).into_iter().chain(catch_up.map(PeerMessage::CatchUp)).chain(others)
    });
    let frames: Vec<_> = lies.map(|lie| codec::encode(&lie)).collect();
    let liars = [seat(5), seat(6), ValidatorId::Seated(ShardId(1), Seat::new(6))];
    liars.iter().for_each(|&id| siege.validators.kill(id).unwrap());

    siege.under_load(10, |load| {
        thread::scope(|scope| {
            for id in liars {
                let (siege, load, frames) = (&siege, &load, frames.clone());
                scope.spawn(move || {
                    let key = node::key_file::read(&siege.network.folder(id).join(node::KEY_FILE)).unwrap();
                    let links = |network| Links::validator(&key, network, net::listen("127.0.0.1:0").unwrap()).unwrap();
                    let (sent, answers) = pour(siege, load, links, frames, |_| Vec::new());
                    println!("{id}: {sent} sent, {answers} answers");
                    assert!(answers > 100, "the flood of {id} did not get through");
                });
            }
        });
    });

    assert_memory_stayed_bounded(&siege);
}
