//! What a validator does with bad bytes from the network: it says why, hangs up, and changes nothing.

use crate::books::Books;
use crate::rig::{DEADLINE, Rig, SHARD, eventually, seat, seats_of};
use fleet::{Derived, ValidatorId};
use net::{Event, LinkError, Links, Remote};
use protocol::wire::{MAX_REQUEST_BYTES, Refusal, Reply, Request};
use protocol::{Invalid, NetworkId, SecretKey, SignedTransfer, Transfer, codec};
use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;

/// Sends one frame on a link of its own. Returns the answer, or why the link closed.
fn exchange(rig: &Rig, to: ValidatorId, key: &SecretKey, network: NetworkId, frame: &[u8]) -> Result<Reply, String> {
    let member = rig.network.member(to);
    let talk = async {
        let mut links = Links::client(key, network);
        links.set_roster([member], &[]);
        assert!(links.send(Remote::Validator(member.key), frame));
        let mut ending = None;
        while ending.is_none() {
            links.ready().await;
            links.receive(|event| {
                match event {
                    Event::Frame(_, bytes) => match codec::decode(bytes)? {
                        Reply::Leadership(_) => (),
                        reply => ending = Some(Ok(reply)),
                    },
                    Event::Down(_, why) => ending = Some(Err(why.to_string())),
                    Event::Up(..) => (),
                }
                Ok(())
            });
        }
        ending.unwrap()
    };
    rig.block_on(async { tokio::time::timeout(DEADLINE, talk).await }).expect("neither an answer nor a hang-up")
}

fn as_client(rig: &Rig, to: ValidatorId, frame: &[u8]) -> Result<Reply, String> {
    exchange(rig, to, &rig.network.access_key().unwrap(), rig.network.genesis().network, frame)
}

fn pay(signed: &SignedTransfer) -> Vec<u8> {
    codec::encode(&Request::Pay(signed.clone()))
}

/// L4: a validator that a crowded machine has kept waiting looks at no transfer for a moment, and says so.
fn verdict(rig: &Rig, of: ValidatorId, signed: &SignedTransfer) -> Result<Reply, String> {
    let mut answer = None;
    eventually(&format!("{of} is ready"), || {
        !matches!(answer.insert(as_client(rig, of, &pay(signed))), Ok(Reply::NotTaken { why: Refusal::NotReady, .. }))
    });
    answer.unwrap()
}

fn assert_unharmed(rig: &Rig, mut books: Books) {
    books.pay_until_all_seven_sign(rig);
    books.check(rig);
}

#[test]
fn every_validator_refuses_invalid_transfers_and_says_why() {
    let rig = Rig::start(1);
    let (wallet, merchant) = (Derived::Wallet(7), Derived::Merchant(7));
    let honest = rig.fare(wallet, merchant, 250);
    let foreign = Transfer { network: NetworkId([9; 16]), ..rig.transfer(wallet, merchant, 250) };
    let cases = [
        (honest.transfer.clone().sign(&merchant.key()), Invalid::BadSignature),
        (rig.fare(wallet, merchant, 0), Invalid::ZeroAmount),
        (foreign.sign(&wallet.key()), Invalid::WrongNetwork),
    ];

    for id in seats_of(SHARD) {
        for (signed, why) in &cases {
            let refusal = Reply::NotTaken { id: signed.transfer.id(), why: Refusal::Invalid(*why) };
            assert_eq!(verdict(&rig, id, signed), Ok(refusal), "{id}");
        }
    }

    let mut books = Books::open();
    books.check(&rig);
    // The forgery has the id of this one, and must not have spoilt it.
    books.pay(&rig, &[honest]);
    assert_unharmed(&rig, books);
}

#[test]
fn garbage_and_huge_frames_close_the_link() {
    let rig = Rig::start(1);
    let fare = pay(&rig.fare(Derived::Wallet(7), Derived::Merchant(7), 250));
    let frames = [
        vec![0xff; 100],
        fare[..fare.len() - 1].to_vec(),
        [&fare[..], &[0]].concat(),
        vec![0; MAX_REQUEST_BYTES + 1],
        vec![0; 1 << 20],
    ];

    for id in [seat(0), seat(3)] {
        for frame in &frames {
            assert!(as_client(&rig, id, frame).is_err());
        }
        for bytes in [&b"GET / HTTP/1.1\r\n\r\n"[..], &[0xff; 100_000]] {
            let mut socket = TcpStream::connect(&rig.network.member(id).endpoint).unwrap();
            socket.set_read_timeout(Some(DEADLINE)).unwrap();
            let _ = socket.write_all(bytes);
            let ending = socket.read_to_end(&mut Vec::new()).map_err(|error| error.kind());
            assert!(matches!(ending, Ok(_) | Err(ErrorKind::ConnectionReset)), "{ending:?}");
        }
    }

    assert_unharmed(&rig, Books::open());
}

#[test]
fn strangers_are_told_why_they_are_turned_away() {
    let rig = Rig::start(1);
    let (ours, theirs) = (rig.network.genesis().network, NetworkId([9; 16]));
    let fare = pay(&rig.fare(Derived::Wallet(7), Derived::Merchant(7), 250));
    let stranger = node::key_file::generate();

    assert_eq!(
        exchange(&rig, seat(0), &stranger, ours, &fare),
        Err(LinkError::NotListed(stranger.public()).to_string())
    );
    let mismatch = LinkError::Network { ours: theirs, theirs: ours };
    assert_eq!(exchange(&rig, seat(0), &rig.network.access_key().unwrap(), theirs, &fare), Err(mismatch.to_string()));

    std::fs::remove_file(rig.shell.path("network/access.key")).unwrap();
    rig.shell.json("keygen network/access.key", 0);
    rig.shell.says("pay --from w7 --to m7 --amount 250 --timeout 3", 6, "is not in the validator's directory");
    assert_unharmed(&rig, Books::open());
}
