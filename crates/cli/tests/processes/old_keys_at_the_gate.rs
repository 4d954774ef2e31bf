//! M5: `examples/gate.rs` before a gateway that has five keys of a committee which has left.

use crate::{rig, service, shell};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use protocol::merkle::Proof;
use protocol::*;
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::path::Path;
use std::process::{Command, Stdio};

const SHARD: ShardId = ShardId(0);

pub fn header(committee: &Committee, height: u64) -> Header {
    let zero = Hash::ZERO;
    Header {
        shard: SHARD,
        epoch: committee.epoch,
        signers: committee.signers(),
        height: Height(height),
        parent: zero,
        time: fixtures::START,
        body: zero,
        records: zero,
        state: zero,
        links: zero,
        history: zero,
        directory_version: 0,
        dependencies: Vec::new(),
        successor: None,
    }
}

fn commit(header: Header) -> FinalHeader {
    let statement = Statement { kind: Kind::Commit, epoch: header.epoch, view: View(0), block: header.id() };
    FinalHeader { header, certificate: fixtures::certify(SHARD, statement, 0..QUORUM) }
}

pub fn receipt(transfer: Transfer, outcome: Outcome, header: Header) -> Receipt {
    let settlement = Settlement {
        id: transfer.id(),
        expiry: transfer.expiry,
        position: Position { shard: SHARD, height: header.height, index: 0 },
        outcome,
        balance: Amount::ZERO.into(),
        bucket: transfer.payer.bucket(),
        generation: Generation(1),
    };
    let certified = commit(Header { records: Record::Settlement(settlement).hash(), ..header });
    let proof = Proof { len: 1, start: 0, outside: Vec::new() };
    Receipt { transfer, settlement, proof, anchor: Anchor { certified, ancestor: None } }
}

fn shown(value: &impl borsh::BorshSerialize) -> Value {
    json!({ "bytes": BASE64.encode(codec::encode(value)) })
}

/// With a header of governance of this moment.
fn proven(directory: &Directory) -> Value {
    let (zero, governance) = (Hash::ZERO, fixtures::committee(ShardId::GOVERNANCE));
    let counts = StreamCounts::hash_table(&[]);
    let roots = StateRoots { machine: zero, counts, directory: directory.hash(), bookkeeping: zero };
    let header = Header { shard: governance.shard(), time: rig::now(), state: roots.hash(), ..header(&governance, 9) };
    let reading = Reading { at: fixtures::finalize(&header), roots, counts: Vec::new(), account: None };
    json!({ "bytes": shown(directory)["bytes"], "reading": shown(&reading) })
}

pub fn genesis() -> Genesis {
    fixtures::genesis(vec![Opening { accounts: 0, total: Amount::ZERO, root: Hash::ZERO }])
}

/// It declines wallet 0's fares under the present keys, and says that all others are paid, under the first keys.
fn serve(listener: TcpListener, has_governance_heard: bool) {
    let first = fixtures::committee(SHARD);
    let mut next = Committee { epoch: Epoch(1), ..first.clone() };
    next.members[6].key = SecretKey::derived("standby", 0).public();
    let end = commit(Header { successor: Some(next.hash()), ..header(&first, 50) });
    let introduction = Introduction::from(Succession { end, next: next.clone() });
    let paid = Outcome::Paid(CreditRoute { shard: SHARD, position: None, generation: Generation(1) });
    let mut directory = genesis().directory;
    if has_governance_heard {
        directory.apply(&Change::Committee(next.clone()));
    }

    for stream in listener.incoming() {
        let mut stream = BufReader::new(stream.unwrap());
        let head: Vec<_> = stream.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()).collect();
        let length = head.iter().find_map(|line| line.to_lowercase().strip_prefix("content-length: ")?.parse().ok());
        let mut body = vec![0; length.unwrap_or(0)];
        stream.read_exact(&mut body).unwrap();
        let answer = match serde_json::from_slice(&body).map(|it| service::decode::<SignedTransfer>(&it).transfer) {
            Ok(fare) if fare.payer == fixtures::address(0) => {
                json!({ "receipt": shown(&receipt(fare, Outcome::Declined, header(&next, 60))) })
            }
            Ok(fare) => json!({ "receipt": shown(&receipt(fare, paid, header(&first, 1))) }),
            Err(_) if head[0].contains("/v1/directory") => proven(&directory),
            Err(_) => json!({ "introductions": [shown(&introduction)] }),
        };
        let answer = answer.to_string();
        let head = format!("HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {}", answer.len());
        let _ = write!(stream.get_mut(), "{head}\r\n\r\n{answer}");
    }
}

fn start_gate(folder: &Path, url: &str) -> service::Service {
    let program = Path::new(shell::BINARY).with_file_name("examples/gate");
    assert!(program.exists(), "run `cargo test` without --test, so that it builds the examples");
    std::fs::write(folder.join("genesis.json"), serde_json::to_vec(&genesis()).unwrap()).unwrap();
    let mut command = Command::new(program);
    command.args([url, "genesis.json", "gate", &fixtures::address(9).to_string()]);
    command.current_dir(folder).env_clear().env("RIDGELINE_TOKEN", "any").stdin(Stdio::piped());
    command.env("RIDGELINE_REFUNDS", crate::example_gate::NOWHERE).env("RIDGELINE_REFUNDS_TOKEN", "another");
    service::Service::spawn(&mut command)
}

/// What the gate does at each wallet's tap.
fn taps<const N: usize>(has_governance_heard: bool, wallets: [u64; N]) -> [String; N] {
    let folder = tempfile::TempDir::new().unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || serve(listener, has_governance_heard));

    let gate = start_gate(folder.path(), &url);
    wallets.map(|wallet| {
        writeln!(gate.child.stdin.as_ref().unwrap(), "{wallet} 250").unwrap();
        gate.line()
    })
}

/// It could believe no receipt, so the rider would be charged at a closed barrier.
#[test]
fn a_new_gate_charges_nobody_until_it_has_heard_governance() {
    let folder = tempfile::TempDir::new().unwrap();
    let gate = start_gate(folder.path(), "http://127.0.0.1:1");
    writeln!(gate.child.stdin.as_ref().unwrap(), "0 250").unwrap();
    assert_eq!(gate.line(), "closed: unknown, tap again");
    assert_eq!(crate::example_gate::fares_in(&folder.path().join("gate/unsettled")).len(), 0);
}

/// The first receipt teaches it the present keys.
#[test]
fn the_gate_does_not_open_for_keys_that_it_has_seen_leave() {
    assert_eq!(taps(false, [0, 1]), ["closed: declined", "closed: unknown, tap again"]);
}

#[test]
fn a_new_gate_does_not_open_for_keys_that_governance_has_seen_leave() {
    assert_eq!(taps(true, [1, 0]), ["closed: unknown, tap again", "closed: declined"]);
}

/// The receipt leaves out a succession, and the checkpoint has another in its place, which old keys have forged.
#[test]
fn a_false_succession_in_the_checkpoint_does_not_make_a_short_receipt_invalid() {
    let (shell, first) = (shell::Shell::new(), fixtures::committee(SHARD));
    let [real, forged] = [98, 99].map(|newcomer| {
        let mut next = Committee { epoch: Epoch(1), ..first.clone() };
        next.members[6].key = fixtures::wallet(newcomer).public();
        Succession { end: commit(Header { successor: Some(next.hash()), ..header(&first, 3) }), next }
    });
    let mut committees = Committees::new(&genesis());
    committees.extend(&real, &Zip215).unwrap();
    let declined = receipt(fixtures::transfer(0, 1, 5, 0).transfer, Outcome::Declined, header(&real.next, 5));
    let short = client::SavedReceipt::within(0, &declined.verify(&committees, &Zip215).unwrap(), &committees);
    let short = serde_json::to_string(&short).unwrap();
    std::fs::create_dir_all(shell.path("network")).unwrap();
    shell.write("network/genesis.json", &serde_json::to_string(&genesis()).unwrap());
    shell.write("short.json", &short);
    shell.write("altered.json", &short.replace("declined", "paid"));

    let path = fleet::Network::open(shell.path("network")).unwrap().checkpoint_file();
    std::fs::create_dir_all(path.parent().unwrap()).unwrap();
    let know = |succession: Succession| {
        let checkpoint = client::Checkpoint { introductions: vec![succession.into()], directory: None, copy: None };
        std::fs::write(&path, codec::encode(&checkpoint)).unwrap();
    };
    know(real);
    shell.json("verify short.json", 3);
    shell.json("verify altered.json", 5);
    know(forged);
    shell.says("verify short.json", 6, "get a whole receipt");
}

/// The same, where the receipt carries a later succession, which does not follow from the forged one.
#[test]
fn nor_one_that_carries_the_succession_after_it() {
    let (shell, first) = (shell::Shell::new(), fixtures::committee(SHARD));
    let succeed = |last: &Committee, seat: usize, newcomer, height| {
        let mut next = Committee { epoch: last.epoch.next(), ..last.clone() };
        next.members[seat].key = fixtures::wallet(newcomer).public();
        Succession { end: commit(Header { successor: Some(next.hash()), ..header(last, height) }), next }
    };
    let real = succeed(&first, 6, 98, 3);
    let later = succeed(&real.next, 5, 97, 4);
    let mut committees = Committees::new(&genesis());
    [&real, &later].into_iter().for_each(|it| committees.extend(it, &Zip215).unwrap());
    let declined = receipt(fixtures::transfer(0, 1, 5, 0).transfer, Outcome::Declined, header(&later.next, 5));
    let room = codec::encoded_len(&Introduction::from(later));
    let short = client::SavedReceipt::within(room, &declined.verify(&committees, &Zip215).unwrap(), &committees);
    assert_eq!(short.needs_epoch, Some(Epoch(1)));
    std::fs::create_dir_all(shell.path("network")).unwrap();
    shell.write("network/genesis.json", &serde_json::to_string(&genesis()).unwrap());
    shell.write("short.json", &serde_json::to_string(&short).unwrap());

    let path = fleet::Network::open(shell.path("network")).unwrap().checkpoint_file();
    std::fs::create_dir_all(path.parent().unwrap()).unwrap();
    for (succession, code) in [(real, 3), (succeed(&first, 6, 99, 3), 6)] {
        let checkpoint = client::Checkpoint { introductions: vec![succession.into()], directory: None, copy: None };
        std::fs::write(&path, codec::encode(&checkpoint)).unwrap();
        shell.json("verify short.json", code);
    }
}
