//! Links over real sockets.

use protocol::fixtures::{NETWORK, access_key, wallet};
use protocol::wire::{MAX_FRAME_BYTES, MAX_REQUEST_BYTES};
use protocol::{Member, NetworkId, SecretKey, codec};
use ridgeline_net::{Event, LinkError, Links, Remote, listen};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

const PATIENCE: Duration = Duration::from_secs(60);
/// The one frame that an `End` cannot decode.
const MALFORMED: &[u8] = b"malformed";

/// One process, and all that it has heard.
struct End {
    links: Links,
    member: Member,
    ups: Vec<Remote>,
    downs: Vec<(Remote, LinkError)>,
    frames: Vec<(Remote, Vec<u8>)>,
}

impl End {
    fn new(links: Links, key: &SecretKey, endpoint: String) -> Self {
        let member = Member { key: key.public(), endpoint };
        Self { links, member, ups: Vec::new(), downs: Vec::new(), frames: Vec::new() }
    }

    fn validator_at(number: u64, address: &str) -> Self {
        let (key, listener) = (wallet(number), listen(address).unwrap());
        let endpoint = listener.local_addr().unwrap().to_string();
        let mut links = Links::validator(&key, NETWORK, listener).unwrap();
        links.set_roster([], &[access_key().public()]);
        Self::new(links, &key, endpoint)
    }

    fn validator(number: u64) -> Self {
        Self::validator_at(number, "127.0.0.1:0")
    }

    fn client_as(key: &SecretKey, network: NetworkId, of: &Member) -> Self {
        let mut links = Links::client(key, network);
        links.set_roster([of], &[]);
        Self::new(links, key, String::new())
    }

    fn client(of: &End) -> Self {
        Self::client_as(&access_key(), NETWORK, &of.member)
    }

    fn remote(&self) -> Remote {
        Remote::Validator(self.member.key)
    }

    fn know(&mut self, other: &End) {
        self.links.set_roster([&self.member, &other.member], &[access_key().public()]);
    }

    async fn turn(&mut self) {
        let _ = timeout(Duration::from_millis(1), self.links.ready()).await;
        self.links.receive(|event| {
            match event {
                Event::Up(remote, _) => self.ups.push(remote),
                Event::Down(remote, why) => self.downs.push((remote, why)),
                Event::Frame(_, MALFORMED) => codec::decode::<()>(MALFORMED)?,
                Event::Frame(remote, bytes) => self.frames.push((remote, bytes.to_vec())),
            }
            Ok(())
        });
    }
}

async fn until<const N: usize>(mut ends: [&mut End; N], mut done: impl FnMut(&mut [&mut End; N]) -> bool) {
    let turns = async {
        while !done(&mut ends) {
            for end in &mut ends {
                end.turn().await;
            }
        }
    };
    timeout(PATIENCE, turns).await.expect("it never happened");
}

fn two_validators() -> (End, End) {
    let (mut a, mut b) = (End::validator(0), End::validator(1));
    a.know(&b);
    b.know(&a);
    (a, b)
}

async fn connected_client(validator: &mut End) -> End {
    let mut client = End::client(validator);
    client.links.dial(validator.member.key);
    until([&mut client, validator], |[client, _]| client.ups.len() == 1).await;
    client
}

/// Why `validator` will not talk to `stranger`. It hears nothing of it.
async fn refusal(mut stranger: End, key: Remote, validator: &mut End) -> LinkError {
    stranger.links.send(key, b"let me in");
    until([&mut stranger, validator], |[stranger, _]| !stranger.downs.is_empty()).await;
    assert!(stranger.ups.is_empty() && validator.ups.is_empty() && validator.frames.is_empty());
    stranger.downs.remove(0).1
}

#[tokio::test]
async fn frames_of_every_size_arrive_in_order_and_the_answer_takes_the_same_link() {
    let (mut a, mut b) = two_validators();
    b.links.set_roster([&Member { key: a.member.key, endpoint: "cannot be dialled".into() }], &[]);
    let sizes = [0, 1, 16_380, 16_384, 70_000, 3, MAX_FRAME_BYTES];
    let frames: Vec<_> = sizes.map(|size| (a.remote(), (0..size).map(|i| (i % 251) as u8).collect::<Vec<_>>())).into();

    assert!(frames.iter().all(|(_, frame)| a.links.send(b.remote(), frame)));
    until([&mut a, &mut b], |[_, b]| b.frames.len() == sizes.len()).await;
    b.links.send(a.remote(), b"thanks");
    until([&mut a, &mut b], |[a, _]| !a.frames.is_empty()).await;

    assert!(b.frames == frames);
    assert_eq!(a.frames, [(b.remote(), b"thanks".to_vec())]);
}

#[tokio::test]
async fn only_the_named_validators_end_a_sleep() {
    let (mut a, mut b) = two_validators();
    let mut client = connected_client(&mut a).await;
    b.links.send(a.remote(), b"hello");
    until([&mut a, &mut b], |[a, _]| !a.frames.is_empty()).await;
    let slept = |longest| {
        let began = std::time::Instant::now();
        a.links.sleep_but_for(&[b.member.key], longest).unwrap();
        began.elapsed()
    };

    client.links.send(a.remote(), b"fare");
    client.links.flush();
    assert!(slept(Duration::from_millis(50)) >= Duration::from_millis(50));
    b.links.send(a.remote(), b"vote");
    b.links.flush();
    assert!(slept(PATIENCE) < PATIENCE);
}

#[tokio::test]
async fn waiting_alone_is_enough_to_be_woken() {
    let (mut a, mut b) = two_validators();
    let (to_b, mut heard) = (b.remote(), 0);
    let sender = tokio::spawn(async move {
        a.links.send(to_b, &vec![7; MAX_FRAME_BYTES]);
        loop {
            a.links.ready().await;
            a.links.receive(|_| Ok(()));
        }
    });
    while heard == 0 {
        timeout(PATIENCE, b.links.ready()).await.unwrap();
        b.links.receive(|event| {
            if let Event::Frame(_, bytes) = event {
                heard = bytes.len();
            }
            Ok(())
        });
    }
    sender.abort();
    assert_eq!(heard, MAX_FRAME_BYTES);
}

#[tokio::test]
async fn dialling_each_other_at_once_is_one_up_and_later_one_down() {
    let (mut a, mut b) = two_validators();
    a.links.send(b.remote(), b"from a");
    b.links.send(a.remote(), b"from b");
    until([&mut a, &mut b], |[a, b]| a.frames.len() == 1 && b.frames.len() == 1).await;

    let gone = b.remote();
    drop(b);
    until([&mut a], |[a]| !a.downs.is_empty()).await;

    assert_eq!((a.ups, a.downs.len(), a.downs[0].0), (vec![gone], 1, gone));
}

#[tokio::test]
async fn a_restarted_peer_is_reached_again_and_gets_no_stale_frames() {
    // An address of its own, so that no other socket takes the port meanwhile.
    let (mut a, b) = (End::validator(0), End::validator_at(1, "127.77.0.1:0"));
    a.know(&b);
    let (to_b, endpoint) = (b.remote(), b.member.endpoint.clone());
    drop(b);
    for failures in 1..=5 {
        a.links.send(to_b, b"stale");
        until([&mut a], |[a]| a.downs.len() == failures).await;
    }

    let mut b = End::validator_at(1, &endpoint);
    b.know(&a);
    a.links.send(to_b, b"fresh");
    until([&mut a, &mut b], |[_, b]| !b.frames.is_empty()).await;

    assert_eq!(b.frames, [(a.remote(), b"fresh".to_vec())]);
}

#[tokio::test]
async fn an_endpoint_may_be_a_host_name() {
    let mut validator = End::validator(0);
    validator.member.endpoint = validator.member.endpoint.replace("127.0.0.1", "localhost");
    connected_client(&mut validator).await;
}

#[tokio::test]
async fn strangers_are_refused_and_told_why() {
    let mut validator = End::validator(0);
    let (member, remote) = (validator.member.clone(), validator.remote());

    let unknown = End::client_as(&wallet(9), NETWORK, &member);
    let why = refusal(unknown, remote, &mut validator).await;
    assert!(matches!(why, LinkError::NotListed(key) if key == wallet(9).public()), "{why}");

    let foreign = End::client_as(&access_key(), NetworkId([9; 16]), &member);
    let why = refusal(foreign, remote, &mut validator).await;
    assert!(matches!(why, LinkError::Network { theirs: NETWORK, .. }), "{why}");

    let mut posing = Links::validator(&access_key(), NETWORK, listen("127.0.0.1:0").unwrap()).unwrap();
    posing.set_roster([&member], &[]);
    let why = refusal(End::new(posing, &access_key(), String::new()), remote, &mut validator).await;
    assert!(matches!(why, LinkError::NotListed(_)), "{why}");
}

#[tokio::test]
async fn a_dialler_refuses_another_key_at_the_address() {
    let mut validator = End::validator(0);
    let expected = Member { key: wallet(1).public(), ..validator.member.clone() };
    let client = End::client_as(&access_key(), NETWORK, &expected);

    let why = refusal(client, Remote::Validator(expected.key), &mut validator).await;

    assert!(matches!(why, LinkError::WrongKey(key) if key == validator.member.key), "{why}");
}

#[tokio::test]
async fn keys_that_leave_the_roster_lose_their_links() {
    let (mut a, mut b) = two_validators();
    let mut client = connected_client(&mut a).await;
    b.links.dial(a.member.key);
    until([&mut a, &mut b], |[_, b]| b.ups.len() == 1).await;

    a.links.set_roster([], &[]);

    until([&mut a, &mut b, &mut client], |[a, b, c]| (a.downs.len(), b.downs.len(), c.downs.len()) == (2, 1, 1)).await;
    assert!(!a.links.send(b.remote(), b"to nobody"));
}

#[tokio::test]
async fn departed_keys_get_a_few_links_for_small_frames_and_are_never_dialled() {
    let mut host = End::validator(0);
    let mut guests: Vec<_> = (1..=9).map(End::validator).collect();
    host.links.set_departed(&Vec::from_iter(guests.iter().map(|guest| guest.member.key)));
    assert!(!host.links.send(guests[0].remote(), b"to nobody"));
    for guest in &mut guests {
        guest.know(&host);
        guest.links.send(host.remote(), b"have I left?");
        until([&mut host, guest], |[host, guest]| host.frames.last().is_some_and(|it| it.0 == guest.remote())).await;
        assert!(host.links.send(guest.remote(), &vec![0; 1 << 20]));
        until([&mut host, guest], |[_, guest]| guest.frames.len() == 1).await;
    }
    assert!(matches!(host.downs[..], [(eighth, LinkError::Full)] if eighth == guests[7].remote()));
    assert!(!host.links.send(guests[7].remote(), b"to nobody"));

    guests[8].links.send(host.remote(), &vec![0; MAX_REQUEST_BYTES + 1]);
    until([&mut host, &mut guests[8]], |[host, _]| host.downs.len() == 2).await;
    assert!(matches!(host.downs[1].1, LinkError::FrameTooLarge { .. }));
    host.links.set_roster([], &[]);
    until([&mut host], |[host]| host.downs.len() == 9).await;
}

/// A departed validator connects, and then a thief connects sixteen times, with so many keys in turn.
async fn keeps_its_link_beside_a_thief(stolen_keys: usize) -> bool {
    let mut host = End::validator(0);
    let numbers = [1].into_iter().chain((2..).take(stolen_keys).cycle().take(16));
    let mut guests: Vec<_> = numbers.map(End::validator).collect();
    host.links.set_departed(&Vec::from_iter(guests.iter().map(|guest| guest.member.key)));
    for (earlier, guest) in guests.iter_mut().enumerate() {
        guest.know(&host);
        guest.links.send(host.remote(), b"have I left?");
        until([&mut host, guest], |[host, _]| host.frames.len() > earlier).await;
    }
    host.links.send(guests[0].remote(), b"you have")
}

#[tokio::test]
async fn a_thief_with_seven_departed_keys_cannot_close_the_link_of_another() {
    assert!(keeps_its_link_beside_a_thief(4).await);
    assert!(keeps_its_link_beside_a_thief(7).await);
}

#[tokio::test]
async fn nor_can_one_with_eight() {
    assert!(keeps_its_link_beside_a_thief(8).await);
    assert!(keeps_its_link_beside_a_thief(16).await);
}

/// A validator of governance, to which the keys numbered 1 to 99 have departed.
fn host_of_departed() -> End {
    let mut host = End::validator(0);
    host.links.set_departed(&Vec::from_iter((1..100).map(|number| wallet(number).public())));
    host
}

/// Connects with each of these keys in turn. The links stay open for as long as the result is kept.
async fn visit(host: &mut End, numbers: impl IntoIterator<Item = u64>) -> Vec<End> {
    let mut guests = Vec::new();
    for number in numbers {
        let (mut guest, earlier) = (End::validator(number), host.frames.len());
        guest.know(host);
        guest.links.send(host.remote(), b"have I left?");
        until([host, &mut guest], |[host, _]| host.frames.len() > earlier).await;
        assert!(host.ups.len() - host.downs.len() <= 8);
        guests.push(guest);
    }
    guests
}

async fn leap(seconds: u64) {
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(seconds)).await;
    tokio::time::resume();
}

/// The validator tries once a minute. Each time the thief is there first, with 20 old keys and 7 that it has saved up,
/// and then connects with 8 more.
#[tokio::test]
async fn a_departed_key_that_keeps_trying_gets_a_link_that_no_thief_can_close() {
    let (mut host, mut saved, mut _open) = (host_of_departed(), 22.., Vec::new());
    for tries in 1..=5 {
        let before: Vec<_> = (2..22).chain(saved.by_ref().take(7)).collect();
        _open = visit(&mut host, before.into_iter().chain([1]).chain(saved.by_ref().take(8))).await;
        if host.links.is_up(wallet(1).public()) {
            return assert!(tries > 1, "the thief's keys were ahead of it");
        }
        leap(60).await;
    }
    panic!("its link is closed every time");
}

/// The worst that we know of. Before the minute of seven keys is over, the thief has them cut short by seven with lower
/// numbers, so that they keep theirs. Only the lowest seven of each pass are used up.
#[tokio::test]
async fn a_thief_that_cuts_its_own_keys_short_runs_out_of_places_too() {
    const SEVENS: u64 = 5;
    let (mut host, seven) = (host_of_departed(), |group: u64| 2 + 7 * group..9 + 7 * group);
    let mut open = visit(&mut host, (0..SEVENS).flat_map(seven).chain([1, 99])).await;
    for lowest in 1..SEVENS {
        leap(60).await;
        for group in (lowest..SEVENS).rev() {
            open.extend(visit(&mut host, seven(group).chain([1, 99])).await);
            assert!(!host.links.is_up(wallet(1).public()), "the thief's keys were ahead of it");
            // A thief would wait longer. The rest is for a busy machine.
            leap(20).await;
        }
    }
    leap(60).await;
    open.extend(visit(&mut host, (0..SEVENS).flat_map(seven).chain([1, 99]).chain((0..SEVENS).flat_map(seven))).await);
    assert!(host.links.is_up(wallet(1).public()));
}

#[tokio::test]
async fn departed_keys_that_stay_connected_are_ahead_of_a_later_one_for_a_minute() {
    let mut host = host_of_departed();
    let _idle = visit(&mut host, 2..9).await;
    let _early = visit(&mut host, [1, 9]).await;
    assert!(!host.links.is_up(wallet(1).public()));

    leap(60).await;
    let _later = visit(&mut host, [1].into_iter().chain(10..20).chain(2..9).chain([20])).await;
    assert!(host.links.is_up(wallet(1).public()));
}

#[tokio::test]
async fn a_huge_or_malformed_frame_closes_that_link_alone() {
    let mut validator = End::validator(0);
    let mut bystander = connected_client(&mut validator).await;
    for frame in [&vec![0; MAX_REQUEST_BYTES + 1], MALFORMED] {
        let mut client = End::client(&validator);
        client.links.send(validator.remote(), frame);
        client.links.send(validator.remote(), b"too late");
        until([&mut client, &mut validator], |[client, _]| !client.downs.is_empty()).await;
    }
    bystander.links.send(validator.remote(), &[0; MAX_REQUEST_BYTES]);
    until([&mut bystander, &mut validator], |[_, validator]| !validator.frames.is_empty()).await;

    assert_eq!(validator.frames, [(validator.ups[0], vec![0; MAX_REQUEST_BYTES])]);
    assert!(matches!(validator.downs[..], [(_, LinkError::FrameTooLarge { .. }), (_, LinkError::Malformed(_))]));
}

/// Runs `validator` until it has closed `socket`.
async fn closed_by(validator: &mut End, socket: &mut TcpStream) {
    let mut heard = Vec::new();
    tokio::select! {
        _ = socket.read_to_end(&mut heard) => {}
        () = until([validator], |_| false) => {}
    }
}

#[tokio::test]
async fn garbage_and_silence_are_hung_up_on() {
    let mut validator = End::validator(0);
    for opening in [&b"GET / HTTP/1.1\r\n\r\n"[..], &[0xff; 1000], &[]] {
        let mut socket = TcpStream::connect(&validator.member.endpoint).await.unwrap();
        socket.write_all(opening).await.unwrap();
        closed_by(&mut validator, &mut socket).await;
    }
    assert!(validator.ups.is_empty());
}

#[tokio::test]
async fn idle_sockets_make_way_for_a_real_client() {
    let mut validator = End::validator(0);
    let mut idle = Vec::new();
    for _ in 0..400 {
        idle.push(TcpStream::connect(&validator.member.endpoint).await.unwrap());
        validator.links.receive(|_| Ok(()));
    }

    connected_client(&mut validator).await;

    assert!(matches!(idle[0].try_read(&mut [0]), Ok(0)), "the oldest is closed");
}

#[tokio::test]
async fn clients_that_do_not_read_cannot_fill_the_memory() {
    let mut validator = End::validator(0);
    let mut deaf = Vec::new();
    for _ in 0..10 {
        deaf.push(connected_client(&mut validator).await);
    }

    let reply = vec![0; 1 << 20];
    for &client in validator.ups.iter().cycle().take(300) {
        validator.links.send(client, &reply);
        validator.links.flush();
    }
    validator.turn().await;

    assert!(validator.downs.iter().any(|(_, why)| matches!(why, LinkError::NotReading)), "{:?}", validator.downs);
}

#[tokio::test]
async fn a_peer_that_does_not_read_gets_a_bounded_queue() {
    let (mut a, mut b) = two_validators();
    a.links.dial(b.member.key);
    until([&mut a, &mut b], |[a, _]| a.ups.len() == 1).await;

    let frame = vec![0; 1 << 20];
    let queued = (0..200).take_while(|_| {
        a.links.flush();
        a.links.send(b.remote(), &frame)
    });
    let queued = queued.count();

    assert!((8..64).contains(&queued), "{queued} MiB");
    until([&mut a, &mut b], |[_, b]| b.frames.len() == queued).await;
}

#[tokio::test]
async fn a_flooding_client_starves_neither_peers_nor_other_clients() {
    const FLOOD: usize = 7000;
    let (mut a, mut b) = two_validators();
    let (mut flooder, mut rider) = (connected_client(&mut a).await, connected_client(&mut a).await);
    b.links.dial(a.member.key);
    until([&mut a, &mut b], |[_, b]| b.ups.len() == 1).await;
    assert!((0..FLOOD).all(|_| flooder.links.send(a.remote(), &[0; 1000])));
    until([&mut flooder, &mut a], |[_, a]| a.frames.len() > 100).await;

    let before = a.frames.len();
    for honest in [&mut b, &mut rider] {
        honest.links.send(a.remote(), b"honest");
        honest.links.flush();
    }
    until([&mut flooder, &mut a], |[_, a]| a.frames.iter().filter(|(_, frame)| frame == b"honest").count() == 2).await;

    assert!(a.frames.len() - before < FLOOD / 10, "{} frames went first", a.frames.len() - before);
    until([&mut flooder, &mut a], |[_, a]| a.frames.len() == FLOOD + 2).await;
}

#[test]
fn a_port_in_use_is_an_error() {
    let first = listen("127.0.0.1:0").unwrap();
    let second = listen(&first.local_addr().unwrap().to_string());
    assert_eq!(second.unwrap_err().kind(), std::io::ErrorKind::AddrInUse);
}

/// It takes 12 s, and a silent link is given up after 8.
#[tokio::test]
async fn a_link_is_kept_while_one_frame_crosses_it_slowly() {
    let (mut a, mut b) = two_validators();
    let door = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let behind = std::mem::replace(&mut b.member.endpoint, door.local_addr().unwrap().to_string());
    a.know(&b);
    tokio::spawn(async move {
        let (mut from_a, mut to_a) = door.accept().await.unwrap().0.into_split();
        let (mut from_b, mut to_b) = TcpStream::connect(behind).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_b, &mut to_a).await });
        let mut buffer = [0; 2_000];
        while let Ok(count @ 1..) = from_a.read(&mut buffer).await {
            to_b.write_all(&buffer[..count]).await.unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    });
    a.links.bear_with_slowness(b.member.key);
    a.links.send(b.remote(), &[7; 240_000]);
    until([&mut a, &mut b], |[a, b]| {
        a.links.expect_word(b.member.key);
        assert!(a.downs.is_empty(), "{:?}", a.downs);
        !b.frames.is_empty()
    })
    .await;
    b.links.send(a.remote(), b"thanks");
    until([&mut a, &mut b], |[a, _]| !a.frames.is_empty()).await;
    assert_eq!((a.ups.len(), &a.frames[0].1[..]), (1, &b"thanks"[..]));
}

/// Gives each end turns, and redials as a gateway does, until `done` or for that long.
async fn redial(validator: &mut End, clients: &mut [End], at_most: Duration, done: impl Fn(&[End]) -> bool) {
    let began = tokio::time::Instant::now();
    while !done(clients) && began.elapsed() < at_most {
        for client in &mut *clients {
            client.links.dial(validator.member.key);
            client.turn().await;
            validator.turn().await;
        }
    }
}

#[tokio::test]
async fn the_links_of_a_full_key_stay_and_newcomers_are_told_why_ever_more_seldom() {
    let mut validator = End::validator(0);
    let mut clients = Vec::from_iter((0..70).map(|_| End::client(&validator)));
    let refusals = |clients: &[End]| Vec::from_iter(clients.iter().map(|it| it.downs.len()).filter(|&it| it > 0));
    let began = std::time::Instant::now();
    redial(&mut validator, &mut clients, PATIENCE, |clients| refusals(clients).iter().any(|&it| it >= 5)).await;

    assert_eq!((validator.ups.len(), validator.downs.len(), refusals(&clients).len()), (64, 0, 6));
    assert!(clients.iter().flat_map(|it| &it.downs).all(|(_, why)| why.to_string().contains("this access key")));
    assert!(began.elapsed() >= Duration::from_secs(1 + 2 + 4 + 8));
}

/// As behind a tunnel, which keeps the sockets of a process that is gone.
#[tokio::test]
async fn a_restarted_client_gets_past_its_dead_links_and_takes_no_live_one() {
    let mut validator = End::validator(0);
    let mut live = Vec::new();
    for _ in 0..64 {
        live.push(connected_client(&mut validator).await);
    }
    let _dead = live.split_off(59);
    live.extend((0..5).map(|_| End::client(&validator)));
    let are_up = |clients: &[End]| clients.iter().all(|it| !it.ups.is_empty());
    redial(&mut validator, &mut live, PATIENCE, are_up).await;

    assert!(are_up(&live) && live[..59].iter().all(|it| it.downs.is_empty()));
}

#[tokio::test]
async fn a_client_that_insists_takes_one_place_of_a_full_key_and_the_loser_takes_none() {
    let mut validator = End::validator(1);
    let mut clients = Vec::from_iter((0..65).map(|_| End::client(&validator)));
    let is_refused = |end: &End| end.downs.iter().any(|(_, why)| matches!(why, LinkError::Full));
    let patience = Duration::from_secs(100);
    redial(&mut validator, &mut clients, patience, |all| all.iter().any(is_refused)).await;
    let newcomer = clients.iter().position(is_refused).unwrap();

    (0..9).for_each(|_| clients[newcomer].links.insist(validator.member.key));
    let is_another_refused = |all: &[End]| all.iter().filter(|it| is_refused(it)).count() == 2;
    redial(&mut validator, &mut clients, patience, |all| !all[newcomer].ups.is_empty() && is_another_refused(all))
        .await;

    assert!(clients[newcomer].links.is_up(validator.member.key));
    assert_eq!((validator.ups.len(), validator.downs.len()), (65, 1));
}
