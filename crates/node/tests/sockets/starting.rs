//! A start that cannot work says why, and changes nothing.

use crate::shard::{PATIENCE, Shard};
use protocol::{Moment, Now};
use ridgeline_node::{CONFIG_FILE, DATA_FOLDER, Error, KEY_FILE, NodeConfig, Options, key_file};
use std::fs::{self, Permissions};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;
use validator::{Core, Input, Output, WriteId};

fn refusal(shard: &mut Shard, seat: usize) -> String {
    shard.try_start(seat, Options::default()).unwrap_err().to_string()
}

#[test]
fn a_bad_config_is_explained() {
    let mut shard = Shard::create();
    let path = shard.folder(0).join(CONFIG_FILE);
    let good = fs::read_to_string(&path).unwrap();
    for (from, to, explanation) in [
        ("verify_threads", "verify_treads", "unknown field `verify_treads`"),
        ("verify_threads = 0", "verify_threads = -1", "at line 5"),
        ("leader_timeout_ms", "timeout", "unknown field `timeout`"),
        ("listen = ", "# ", "missing field `listen`"),
        (&shard.member(0).endpoint.clone(), "7000", "`listen` must be host:port"),
        ("shard = \"0\"", "shard = \"9\"", "the genesis has no shard 9"),
        ("shard = \"0\"", "shard = \"nine\"", "`nine` is no shard"),
        ("segment_bytes = 65536", "segment_bytes = 1", "`store.segment_bytes` must be at least"),
        ("../genesis.json", "../nowhere", "cannot read the genesis"),
        ("../genesis.json", "../opening", "is not a valid genesis"),
        ("../opening", "../genesis.json", "is not a valid opening"),
    ] {
        fs::write(&path, good.replace(from, to)).unwrap();
        let message = refusal(&mut shard, 0);
        assert!(message.contains(explanation) && message.contains(shard.folder(0).to_str().unwrap()), "{message}");
    }
}

#[test]
fn a_port_in_use_leaves_the_folder_untouched() {
    let mut shard = Shard::create();
    let data = shard.folder(0).join(DATA_FOLDER);
    fs::remove_dir_all(&data).unwrap();
    let _squatter = TcpListener::bind(&shard.member(0).endpoint).unwrap();

    assert!(refusal(&mut shard, 0).starts_with(&format!("{} is already in use", shard.member(0).endpoint)));
    assert!(!data.exists());
}

#[test]
fn a_folder_runs_only_once_whatever_the_port() {
    let mut shard = Shard::create();
    let folder = shard.folder(0);
    shard.start(0);
    assert!(ridgeline_node::is_running(&folder));

    assert!(refusal(&mut shard, 0).starts_with("another process is using"));
    NodeConfig { listen: "127.0.0.1:0".into(), ..NodeConfig::load(&folder).unwrap() }.save(&folder).unwrap();
    assert!(refusal(&mut shard, 0).starts_with("another process is using"));

    shard.stop(0);
    assert!(!ridgeline_node::is_running(&folder));
}

#[test]
fn another_validators_data_is_refused() {
    let mut shard = Shard::create();
    fs::remove_dir_all(shard.folder(0).join(DATA_FOLDER)).unwrap();
    fs::rename(shard.folder(1).join(DATA_FOLDER), shard.folder(0).join(DATA_FOLDER)).unwrap();

    assert!(refusal(&mut shard, 0).contains(&format!("under another key, {}", shard.member(1).key)));
}

#[test]
fn a_lost_disk_cannot_be_made_new_again() {
    let shard = Shard::create();
    let folder = shard.folder(0);
    fs::remove_dir_all(folder.join(DATA_FOLDER)).unwrap();

    let again = ridgeline_node::create(&folder, &NodeConfig::load(&folder).unwrap());

    assert!(matches!(again, Err(Error::Exists(path)) if path == folder.join(KEY_FILE)));
    assert!(!folder.join(DATA_FOLDER).exists());
}

#[test]
fn an_erasure_of_the_key_that_was_cut_short_is_finished_by_the_next_start() {
    let shard = Shard::create();
    let folder = shard.folder(0);
    fs::write(folder.join(ridgeline_node::RETIRED_FILE), "").unwrap();

    for _ in 0..2 {
        ridgeline_node::run(&folder, Options::default()).unwrap();
        assert!(!folder.join(KEY_FILE).exists());
    }
}

#[test]
fn a_key_file_is_private_checked_and_never_overwritten() {
    let home = tempfile::tempdir().unwrap();
    let (path, key) = (home.path().join("wallet.key"), key_file::generate());
    key_file::write(&path, &key).unwrap();
    assert!(matches!(key_file::write(&path, &key_file::generate()), Err(Error::Exists(_))));
    assert_eq!(key_file::read(&path).unwrap().seed(), key.seed());
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);

    fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
    assert!(matches!(key_file::read(&path), Err(Error::KeyNotPrivate(_))));

    let (good, secret) = (fs::read_to_string(&path).unwrap(), hex::encode(key.seed()));
    for damaged in [good.replace(&secret, &"7".repeat(64)), format!("\"{secret}\"")] {
        fs::write(&path, damaged).unwrap();
        let message = key_file::read(&path).unwrap_err().to_string();
        assert!(message.contains("is not a valid key file") && !message.contains(&secret), "{message}");
    }
}

/// Asks to be polled after each of its pauses, then never again, and reports each time that a pause is over.
struct Sleeper {
    pauses: Vec<Duration>,
    deadline: Moment,
    polled: mpsc::Sender<usize>,
}

impl Core for Sleeper {
    fn handle(&mut self, _: Input, _: Now) {}

    fn poll(&mut self, now: Now) -> Vec<Output> {
        if now.moment >= self.deadline || self.deadline == Moment::NEVER {
            self.deadline = self.pauses.pop().map_or(Moment::NEVER, |pause| now.moment + pause);
            let _ = self.polled.send(self.pauses.len());
        }
        Vec::new()
    }

    fn deadline(&self) -> Moment {
        self.deadline
    }
}

#[test]
fn a_core_is_polled_at_its_deadlines_and_when_woken() {
    let shard = Shard::create();
    let (folder, (polled, polls), (started, waker)) = (shard.folder(0), mpsc::channel(), mpsc::channel());
    let pauses = [0, 1, 0, 300, 150_000, 50, 2000].map(Duration::from_micros).to_vec();
    let node = thread::spawn(move || {
        ridgeline_node::run_with(&folder, Options::default(), |_, waker| {
            started.send(waker).unwrap();
            Sleeper { pauses, deadline: Moment(0), polled }
        })
    });
    let waker = waker.recv().unwrap();

    for pauses_left in [6, 5, 4, 3, 2, 1, 0, 0] {
        assert_eq!(polls.recv_timeout(PATIENCE), Ok(pauses_left));
    }
    for _ in 0..10 {
        waker.wake();
        polls.recv_timeout(PATIENCE).unwrap();
    }
    waker.stop();
    node.join().unwrap().unwrap();
}

/// Writes once, and passes on what it is told of its disk.
struct Surveyor(Vec<Output>, mpsc::Sender<u64>);

impl Core for Surveyor {
    fn handle(&mut self, input: Input, _: Now) {
        if let Input::DiskRoom(bytes) = input {
            let _ = self.1.send(bytes);
        }
    }

    fn poll(&mut self, _: Now) -> Vec<Output> {
        std::mem::take(&mut self.0)
    }

    fn deadline(&self) -> Moment {
        Moment::NEVER
    }
}

#[test]
fn a_core_is_told_the_room_on_its_disk_with_its_first_write() {
    let shard = Shard::create();
    let (folder, (told, rooms), (started, waker)) = (shard.folder(0), mpsc::channel(), mpsc::channel());
    let node = thread::spawn(move || {
        ridgeline_node::run_with(&folder, Options::default(), |_, waker| {
            started.send(waker).unwrap();
            Surveyor(vec![Output::Write(WriteId(1), vec![validator::first_record()])], told)
        })
    });
    let (waker, room) = (waker.recv().unwrap(), rooms.recv_timeout(PATIENCE));
    waker.stop();
    node.join().unwrap().unwrap();
    assert!(room.is_ok_and(|bytes| bytes > 0), "{room:?}");
}

/// When it is freed, it says whether its validator's port is still open.
struct Leaver(String, mpsc::Sender<bool>);

impl Core for Leaver {
    fn handle(&mut self, _: Input, _: Now) {}

    fn poll(&mut self, _: Now) -> Vec<Output> {
        Vec::new()
    }

    fn deadline(&self) -> Moment {
        Moment::NEVER
    }
}

impl Drop for Leaver {
    fn drop(&mut self) {
        let _ = self.1.send(TcpStream::connect(&self.0).is_ok());
    }
}

#[test]
fn a_validator_that_is_stopped_closes_its_sockets_before_it_frees_its_state() {
    let (shard, (told, was_open)) = (Shard::create(), mpsc::channel());
    let stopped = ridgeline_node::run_with(&shard.folder(0), Options::default(), |_, waker| {
        waker.stop();
        Leaver(shard.member(0).endpoint.clone(), told)
    });
    stopped.unwrap();
    assert_eq!(was_open.recv(), Ok(false));
}
