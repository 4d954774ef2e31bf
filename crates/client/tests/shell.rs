//! The client over real links, to one validator that is played by hand.

use net::{Event, Links, Remote};
use protocol::wire::{Refusal, Reply, Request};
use protocol::*;
use ridgeline_client::*;
use std::net::TcpListener;
use std::time::Duration;

const PATIENCE: Duration = Duration::from_secs(60);
const SHARD: ShardId = ShardId(0);
const SEAT: Seat = Seat::new(0);

/// One shard, of which only seat 0 has an address at which anyone listens.
fn network() -> (Genesis, TcpListener) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let mut genesis = fixtures::genesis(vec![Opening { accounts: 0, total: Amount::ZERO, root: Hash::ZERO }]);
    let members = &mut genesis.directory.committees[SHARD.slot()].members;
    members.iter_mut().for_each(|member| member.endpoint = "127.0.0.1:1".into());
    members[SEAT.index()].endpoint = listener.local_addr().unwrap().to_string();
    (genesis, listener)
}

/// Governance does not run here.
fn options() -> Options {
    Options { trust_genesis: true, ..Options::default() }
}

/// Nothing but its patience ends a fare.
fn as_a_gateway() -> Options {
    Options { trust_genesis: true, stalled_patience: PATIENCE, ..Options::of_gateway() }
}

fn decline(transfer: &Transfer) -> Reply {
    let settlement = Settlement {
        id: transfer.id(),
        expiry: transfer.expiry,
        position: Position { shard: SHARD, height: Height(1), index: 0 },
        outcome: Outcome::Declined,
        balance: Amount::ZERO.into(),
        bucket: transfer.payer.bucket(),
        generation: Generation(1),
    };
    let header = Header {
        shard: SHARD,
        epoch: Epoch(0),
        signers: fixtures::committee(SHARD).signers(),
        height: Height(1),
        parent: Hash::ZERO,
        time: fixtures::START,
        body: Hash::ZERO,
        records: Record::Settlement(settlement).hash(),
        state: Hash::ZERO,
        links: Hash::ZERO,
        history: Hash::ZERO,
        directory_version: 0,
        dependencies: Vec::new(),
        successor: None,
    };
    let anchor = Box::new(Anchor { certified: fixtures::finalize(&header), ancestor: None });
    Reply::Settled { anchor, settlements: vec![(settlement, merkle::Proof { len: 1, start: 0, outside: Vec::new() })] }
}

/// Declines every transfer and refuses every question, but answers the first `garbled` requests with garbage.
async fn serve(listener: TcpListener, mut garbled: usize) {
    let mut links = Links::validator(&fixtures::validator_key(SHARD, SEAT), fixtures::NETWORK, listener).unwrap();
    links.set_roster([], &[fixtures::access_key().public()]);
    loop {
        links.ready().await;
        let mut requests: Vec<(Remote, Request)> = Vec::new();
        links.receive(|event| {
            if let Event::Frame(from, bytes) = event {
                requests.push((from, codec::decode(bytes)?));
            }
            Ok(())
        });
        for (from, request) in requests {
            let reply = match request {
                Request::Subscribe { .. } => continue,
                _ if request == Request::GREETING => continue,
                _ if garbled > 0 => vec![0xff; 9],
                Request::Pay(signed) => codec::encode(&decline(&signed.transfer)),
                // A client whose fare has waited for seconds asks for the directory.
                Request::Status { ticket } | Request::Directory { ticket } => {
                    codec::encode(&Reply::Refused { ticket, why: Refusal::NotReady })
                }
                other => panic!("unexpected {other:?}"),
            };
            garbled = garbled.saturating_sub(1);
            links.send(from, &reply);
        }
    }
}

#[tokio::test]
async fn a_link_that_is_closed_for_garbage_is_dialled_again_and_the_fare_resent() {
    let (genesis, listener) = network();
    tokio::spawn(serve(listener, 2));
    let client = Client::new(&genesis, fixtures::access_key(), options());

    let Payment::Declined(receipt) = client.pay(fixtures::transfer(0, 1, 250, 0), PATIENCE).await else { panic!() };
    assert_eq!(client.save(&receipt).await.unwrap().verify(&genesis), Ok(*receipt));
    assert_eq!(client.status(SHARD, SEAT, PATIENCE).await, Err(Unknown::Refused(Refusal::NotReady)));
    assert_eq!(client.status(SHARD, Seat::new(3), PATIENCE).await, Err(Unknown::Unreachable(SHARD)));
}

#[tokio::test]
async fn a_lane_ends_every_operation_under_its_own_tag() {
    let (genesis, listener) = network();
    tokio::spawn(serve(listener, 0));
    let (lane, mut done) = Client::new(&genesis, fixtures::access_key(), options()).lane();

    (1..=500).for_each(|tag| lane.start(tag, Operation::Pay(fixtures::transfer(0, 1, tag, 0)), PATIENCE));
    let mut tags = Vec::new();
    while tags.len() < 500 {
        let Some((tag, Done::Pay(Payment::Declined(receipt)))) = done.recv().await else { panic!() };
        assert_eq!(receipt.transfer.amount, Amount(tag));
        tags.push(tag);
    }
    tags.sort_unstable();
    assert!(tags.into_iter().eq(1..=500));
}

#[tokio::test]
async fn patience_runs_out_when_nobody_lets_the_client_in() {
    let (genesis, listener) = network();
    tokio::spawn(serve(listener, 0));
    let client = Client::new(&genesis, SecretKey::derived("stranger", 0), options());

    let payment = client.pay(fixtures::transfer(0, 1, 250, 0), Duration::from_millis(300)).await;
    assert_eq!(payment, Payment::Unknown(Unknown::Unreachable(SHARD)));
}

/// M7: a stranger can have a gateway start a read that nobody will answer, and hang up.
#[tokio::test]
async fn reads_whose_callers_have_gone_do_not_fill_the_session() {
    let (genesis, listener) = network();
    tokio::spawn(serve(listener, 0));
    let client = Client::new(&genesis, fixtures::access_key(), Options { max_pending: 1000, ..Options::default() });
    for _ in 0..5000 {
        let mut token = ReadToken::default();
        let read = client.read(Subject::Counts(ShardId::GOVERNANCE), &mut token, PATIENCE);
        // It is started, and dropped at once.
        tokio::select! { biased; _ = read => {}, () = std::future::ready(()) => {} }
        client.counters().await.unwrap();
    }
    assert_eq!(client.status(SHARD, SEAT, PATIENCE).await, Err(Unknown::Refused(Refusal::NotReady)));
}

#[tokio::test]
async fn the_time_in_the_queue_counts_towards_the_patience() {
    let ((genesis, _silent), patience) = (network(), Duration::from_secs(4));
    let client = Client::new(&genesis, fixtures::access_key(), as_a_gateway());
    let (lane, mut done) = client.lane();
    lane.start(1, Operation::Pay(fixtures::transfer(0, 1, 5, 0)), patience);
    // A gateway's fares come this way.
    let mut paying = Box::pin(client.pay_with_permit(
        fixtures::transfer(2, 1, 5, 0).into(),
        Default::default(),
        Box::new(()),
        patience,
    ));
    assert!(futures_util::FutureExt::now_or_never(&mut paying).is_none());
    // The client's task shares this thread.
    std::thread::sleep(patience);

    let taken_at = std::time::Instant::now();
    assert!(matches!(done.recv().await, Some((1, Done::Pay(Payment::Unknown(_))))));
    assert!(matches!(paying.await, Ok(Done::Pay(Payment::Unknown(_)))));
    assert!(taken_at.elapsed() < patience * 3 / 4, "it has waited {:?} more", taken_at.elapsed());
}

/// On a gateway's busy core, each of this task's turns stands for one of thousands of connections.
#[tokio::test]
async fn a_long_queue_is_served_in_a_few_turns_of_the_other_tasks() {
    let (genesis, _silent) = network();
    let (lane, done) = Client::new(&genesis, fixtures::access_key(), as_a_gateway()).lane();
    let fare = fixtures::transfer(0, 1, 5, 0);
    (0..4096).for_each(|tag| lane.start(tag, Operation::Pay(fare.clone()), Duration::ZERO));

    let mut turns = 0;
    while done.len() < 4096 {
        tokio::task::yield_now().await;
        turns += 1;
    }
    assert!(turns <= 4, "{turns} turns");
}

#[tokio::test]
async fn a_fare_keeps_its_permit_after_its_caller_has_left() {
    let (genesis, listener) = network();
    let (client, (permit, mut released)) =
        (Client::new(&genesis, fixtures::access_key(), options()), tokio::sync::oneshot::channel::<()>());
    let paying =
        client.pay_with_permit(fixtures::transfer(0, 1, 5, 0).into(), Default::default(), Box::new(permit), PATIENCE);
    assert!(tokio::time::timeout(Duration::from_millis(50), paying).await.is_err());
    assert_eq!(released.try_recv(), Err(tokio::sync::oneshot::error::TryRecvError::Empty));

    tokio::spawn(serve(listener, 0));
    assert!(released.await.is_err());
}
