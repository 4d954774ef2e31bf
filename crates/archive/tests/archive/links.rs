//! How readers reach the index: by its socket, by its files while no archive runs, and over TLS.

use crate::files::{answers, export, live};
use crate::world::*;
use protocol::{NetworkId, SecretKey};
use ridgeline_archive::{Archive, Database, Error, Listening, Location, within};
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tempfile::TempDir;

fn key(name: &str) -> SecretKey {
    SecretKey::derived(name, 0)
}

/// On a loopback address that no other test has.
fn free_address() -> SocketAddr {
    let host = [127, fastrand::u8(100..200), fastrand::u8(..), fastrand::u8(1..255)];
    TcpListener::bind(SocketAddr::from((host, 0))).unwrap().local_addr().unwrap()
}

fn listen(books: &Books, name: &str) -> (SecretKey, SocketAddr) {
    let listening = Listening { address: free_address(), key: key(name), readers: vec![key("reader").public()].into() };
    books.database.listen(&listening).unwrap();
    (listening.key, listening.address)
}

fn remote(folder: &TempDir, reader: &str, archives: &[(SecretKey, SocketAddr)]) -> Location {
    let file = folder.path().join(reader);
    let _ = node::key_file::write(&file, &key(reader));
    let archives = Vec::from_iter(archives.iter().map(|(key, address)| format!("{}@{address}", key.public())));
    format!("ridgeline://{}?key={}", archives.join(","), file.display()).parse().unwrap()
}

fn refusal(location: Location, world: &World) -> String {
    Archive::new(location, world.genesis.clone()).progress().unwrap_err().to_string()
}

#[test]
fn a_reader_on_another_machine_gets_the_same_answers_from_the_index_and_its_files() {
    let (mut world, [files, keys]) = (World::new(), [(); 2].map(|()| TempDir::new().unwrap()));
    let mut books = Books::new(&world);
    let mut ids = live(&mut world, &mut books);
    export(&books, files.path(), 9).unwrap();
    ids.extend(live(&mut world, &mut books));
    world.deliver();
    world.pass(3 * DAY);
    books.catch_up(&world, SHARDS);
    let here = answers(&world, &mut books, &ids).unwrap();
    books.location = remote(&keys, "reader", &[listen(&books, "archive")]);
    assert_eq!(answers(&world, &mut books, &ids).unwrap(), here);
}

#[test]
fn each_side_must_have_the_key_that_the_other_expects_and_be_of_its_network() {
    let (world, keys) = (World::new(), TempDir::new().unwrap());
    let books = Books::new(&world);
    let archive = listen(&books, "archive");
    let stranger = refusal(remote(&keys, "stranger", std::slice::from_ref(&archive)), &world);
    assert!(stranger.contains(&format!("has not listed the key {}", key("stranger").public())), "{stranger}");
    let impostor = refusal(remote(&keys, "reader", &[(key("other"), archive.1)]), &world);
    assert!(impostor.contains(&format!("and not {}", key("other").public())), "{impostor}");
    let other = World::founded(|genesis| genesis.network = NetworkId([9; _]));
    for location in [remote(&keys, "reader", &[archive]), books.location.clone()] {
        assert!(refusal(location, &other).contains("the archive of network"));
    }
    for address in ["ridgeline://host:1?key=k", "ridgeline://", "postgres://archive:secret@db/tollway"] {
        let refusal = address.parse::<Location>().unwrap().check().unwrap_err().to_string();
        assert!(!refusal.contains("secret") && (refusal.contains("expected") || refusal.contains("migrate-archive")));
    }
}

#[test]
fn strangers_who_say_nothing_keep_no_reader_out() {
    let (world, keys) = (World::new(), TempDir::new().unwrap());
    let books = Books::new(&world);
    let archive = listen(&books, "archive");
    let _silent = Vec::from_iter((0..200).map(|_| TcpStream::connect(archive.1).unwrap()));
    Archive::new(remote(&keys, "reader", &[archive]), world.genesis.clone()).progress().unwrap();
}

#[test]
fn a_reader_turns_to_the_next_archive_when_one_stops_or_is_silent() {
    let (world, keys) = (World::new(), TempDir::new().unwrap());
    let ([first, second], silent) = ([(); 2].map(|()| Books::new(&world)), TcpListener::bind(free_address()).unwrap());
    let all = [listen(&first, "first"), (key("silent"), silent.local_addr().unwrap()), listen(&second, "second")];
    let reader = Archive::new(remote(&keys, "reader", &all), world.genesis.clone());
    reader.progress().unwrap();
    drop(first);
    reader.progress().unwrap();
    drop(second);
    assert!(matches!(within(Duration::ZERO, || reader.progress()), Err(Error::Database(_))));
}

/// Passes bytes on both ways, until it hangs.
fn relay(to: SocketAddr, hangs: &'static AtomicBool) -> SocketAddr {
    let listener = TcpListener::bind(free_address()).unwrap();
    let address = listener.local_addr().unwrap();
    let pass = move |mut from: TcpStream, mut to: TcpStream| {
        std::thread::spawn(move || {
            let mut bytes = [0; 4096];
            while let Ok(count @ 1..) = from.read(&mut bytes) {
                drop((!hangs.load(Relaxed)).then(|| to.write_all(&bytes[..count])));
            }
        })
    };
    std::thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let far = TcpStream::connect(to).unwrap();
            drop([pass(near.try_clone().unwrap(), far.try_clone().unwrap()), pass(far, near)]);
        }
    });
    address
}

#[test]
fn an_archive_that_hangs_takes_only_its_share_of_a_questions_time() {
    for is_warm in [false, true] {
        let (world, keys, hangs) = (World::new(), TempDir::new().unwrap(), &*Box::leak(Box::default()));
        let [first, second] = [(); 2].map(|()| Books::new(&world));
        let (key, address) = listen(&first, "first");
        let all = [(key, relay(address, hangs)), listen(&second, "second")];
        let reader = Archive::new(remote(&keys, "reader", &all), world.genesis.clone());
        is_warm.then(|| reader.progress().unwrap());
        hangs.store(true, Relaxed);
        // A link that was open may not use up even a long patience.
        let patience = Duration::from_secs(if is_warm { 60 } else { 2 });
        (0..3).for_each(|_| drop(within(patience, || reader.progress()).unwrap()));
    }
}

#[test]
fn a_reader_turns_from_an_archive_that_is_stale_but_not_for_a_shard_that_has_stopped() {
    let (mut world, keys) = (World::new(), TempDir::new().unwrap());
    let [mut stale, mut fresh, mut alike] = [(); 3].map(|()| Books::new(&world));
    world.pass(DAY);
    stale.catch_up(&world, SHARDS);
    world.pass(DAY);
    fresh.catch_up(&world, SHARDS);
    world.block(SHARDS[0], []);
    alike.catch_up(&world, SHARDS);
    let [stale_at, fresh_at, alike_at] =
        [(&stale, "a"), (&fresh, "b"), (&alike, "c")].map(|(it, name)| listen(it, name));
    for all in [[stale_at.clone(), fresh_at.clone()], [fresh_at.clone(), stale_at], [fresh_at, alike_at]] {
        let reader = Archive::new(remote(&keys, "reader", &all), world.genesis.clone());
        assert_eq!(reader.progress().unwrap(), fresh.archive.progress().unwrap());
    }
}

#[test]
fn readers_never_fail_or_go_back_while_the_archive_stops_and_starts_and_keep_it_from_neither() {
    let (mut world, folder) = (World::new(), TempDir::new().unwrap());
    // Longer than a socket's path may be.
    let location = Location::Local(folder.path().join("a".repeat(120)));
    drop(Books::at(location.clone(), &world));
    let (reader, is_done) = (Archive::new(location.clone(), world.genesis.clone()), AtomicBool::new(false));
    std::thread::scope(|scope| {
        let read = || {
            let heights = std::iter::repeat_with(|| reader.progress().unwrap()[0].height);
            assert!(heights.take_while(|_| !is_done.load(Relaxed)).is_sorted());
        };
        let _readers = [(); 4].map(|()| scope.spawn(read));
        for round in 0..20 {
            let mut books = Books::at(location.clone(), &world);
            world.block(SHARDS[0], []);
            books.catch_up(&world, SHARDS);
            if round % 2 == 0 {
                books.database.abandon();
            }
            drop(books);
            assert_eq!(reader.progress().unwrap()[0].height.0, round + 1);
        }
        is_done.store(true, Relaxed);
    });
}

#[test]
fn an_index_has_one_writer_and_is_its_owners_alone() {
    use std::os::unix::fs::MetadataExt;
    let books = Books::new(&World::new());
    let second = Database::for_writing(books.location.clone(), books.genesis.network).map(drop);
    assert!(matches!(second, Err(Error::Database(why)) if why.contains("another archive")));
    assert_eq!(books.location.index().unwrap().metadata().unwrap().mode() & 0o777, 0o700);
}
