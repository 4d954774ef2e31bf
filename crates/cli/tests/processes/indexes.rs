//! N3: an archive's index, as readers reach it and as it is made again. And ways to hold back, slow down or harm one.

use crate::archive_damage::{await_archived, pay};
use crate::archives::assert_archived;
use crate::history::{DATABASE, key};
use crate::recipes::{id_of, keygen};
use crate::rig::{Rig, eventually, now};
use crate::service::{Service, gateway};
use crate::shell::private_host;
use archive::fixtures::Harm;
use archive::{Archive, Database, Location, calendar};
use fleet::Derived::Merchant;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{Read, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::PathBuf;
use std::process::Command;
use std::sync::{Arc, Mutex, Weak};
use std::{fs, thread};

pub fn reader(rig: &Rig, database: &str) -> Archive {
    Archive::new(Location::Local(rig.shell.path(database)), rig.network.genesis().clone())
}

pub fn index_of(rig: &Rig, database: &str) -> PathBuf {
    rig.shell.path(database).with_extension("index")
}

/// Its archive must have stopped.
pub fn harm(rig: &Rig, database: &str, change: impl FnOnce(Harm)) {
    let network = rig.network.genesis().network;
    change(Harm(&Database::for_writing(Location::Local(rig.shell.path(database)), network).unwrap(), network));
}

/// The socket of an archive of this name, which says nothing.
pub fn silent(rig: &Rig, database: &str) -> UnixListener {
    fs::create_dir(index_of(rig, database)).unwrap();
    UnixListener::bind(index_of(rig, database).join("socket")).unwrap()
}

/// Another name for a running archive. `hold_up` sees all that passes, in either direction.
pub fn relay(rig: &Rig, name: &str, to: &str, hold_up: impl Fn(&[u8]) + Send + Sync + 'static) {
    let (listener, socket, hold_up) = (silent(rig, name), index_of(rig, to).join("socket"), Arc::new(hold_up));
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = UnixStream::connect(&socket) else { continue };
            for (mut from, mut to) in [(near.try_clone().unwrap(), far.try_clone().unwrap()), (far, near)] {
                let (hold_up, mut buffer) = (hold_up.clone(), vec![0; 1 << 20]);
                thread::spawn(move || {
                    while let Ok(length @ 1..) = from.read(&mut buffer) {
                        hold_up(&buffer[..length]);
                        let _ = to.write_all(&buffer[..length]);
                    }
                    to.shutdown(std::net::Shutdown::Both)
                });
            }
        }
    });
}

/// One shard of an archive, whose index stands still once this is dropped. The process is killed then, and started again
/// with the shards that are left.
pub struct Part(Arc<Mutex<Parts>>, usize);

struct Parts {
    model: Command,
    of: usize,
    shards: BTreeSet<usize>,
    process: Option<Service>,
}

impl Parts {
    fn restart(&mut self) {
        self.process = None;
        let folder = self.model.get_current_dir().unwrap();
        if self.shards.is_empty() || thread::panicking() || !folder.exists() {
            return;
        }
        let mut command = Command::new(self.model.get_program());
        for (name, value) in self.model.get_envs() {
            _ = if let Some(value) = value { command.env(name, value) } else { command.env_remove(name) };
        }
        let numbers = Vec::from_iter(self.shards.iter().map(|it| (it + 1).to_string())).join(",");
        command.current_dir(folder).args(self.model.get_args()).arg(format!("--share={numbers}/{}", self.of));
        self.process.insert(Service::spawn(&mut command)).line();
    }
}

impl Part {
    /// Parts with the same options are of one process.
    pub fn start(rig: &Rig, options: &str, shard: usize, of: usize) -> Self {
        static RUNNING: Mutex<BTreeMap<PathBuf, Weak<Mutex<Parts>>>> = Mutex::new(BTreeMap::new());
        let (model, mut running) = (rig.shell.command(&format!("archive --json {options}")), RUNNING.lock().unwrap());
        let known = running.entry(rig.shell.path(options)).or_default();
        let parts =
            known.upgrade().unwrap_or_else(|| Mutex::new(Parts { model, of, shards: [].into(), process: None }).into());
        *known = Arc::downgrade(&parts);
        drop(running);
        parts.lock().map(|mut it| it.shards.insert(shard).then(|| it.restart())).unwrap();
        Self(parts, shard)
    }

    pub fn both(rig: &Rig, options: &str) -> [Self; 2] {
        [0, 1].map(|shard| Self::start(rig, options, shard, 2))
    }

    pub fn stop(self) {
        self.0.lock().unwrap().process.take().unwrap().stop();
    }
}

impl Drop for Part {
    fn drop(&mut self) {
        let _ = self.0.lock().map(|mut it| it.shards.remove(&self.1).then(|| it.restart()));
    }
}

#[test]
fn an_index_that_is_lost_or_damaged_is_made_again_with_the_same_answers_under_a_running_gateway() {
    let rig = Rig::start(2);
    let mut archive = Service::start(&rig, "archive");
    let (_gateway, api) = gateway(&rig, &format!("--anonymous history:all --archive {DATABASE}"));
    let payments = rig.pay(&rig.fares(400));
    assert_archived(&rig, DATABASE, &payments);
    let (shop, index) = (Merchant(0).address(), index_of(&rig, DATABASE));
    let history = || api.get_patiently(&format!("/v1/accounts/{shop}/history?limit=100")).json["items"].clone();
    let truth = history();
    let flip_every_table = || {
        for file in index.join("tree/tables").read_dir().unwrap().map(|it| it.unwrap().path()) {
            let mut bytes = fs::read(&file).unwrap();
            let at = 100.min(bytes.len() - 1);
            bytes[at] ^= 1;
            fs::write(file, bytes).unwrap();
        }
    };
    let raise_format = || fs::write(index.join("format"), "index 99").unwrap();
    let (lose, reindex) = (|| fs::remove_dir_all(&index).unwrap(), || drop(rig.shell.json("archive --reindex", 0)));
    for harm in [&lose as &dyn Fn(), &flip_every_table, &raise_format, &reindex] {
        archive.stop();
        harm();
        archive = Service::start(&rig, "archive");
        assert_eq!(history(), truth, "its first answer is whole");
        assert_archived(&rig, DATABASE, &payments);
    }

    rig.shell.says("archive --reindex", 1, "Stop it first");
    fs::rename(&index, rig.shell.path("lost")).unwrap();
    eventually("the archive has noticed", || index.exists());
    assert_archived(&rig, DATABASE, &payments);
    assert_eq!(history(), truth);
}

#[test]
fn a_reader_on_another_machine_needs_a_listed_key_and_goes_on_with_the_second_archive() {
    let (rig, host) = (Rig::start(1), private_host());
    let listed = keygen(&rig, "reader.key");
    keygen(&rig, "stranger.key");
    let [first, _second] = [0, 1].map(|number| {
        node::key_file::write(&rig.shell.path(&format!("{number}.key")), &key(number)).unwrap();
        let line = format!("archive --database {number} --key {number}.key --listen {host}:760{number}");
        Service::start(&rig, &format!("{line} --reader {listed}"))
    });
    let both = [0, 1].map(|number| format!("{}@{host}:760{number}", protocol::Address(key(number).public()))).join(",");
    let url = format!("ridgeline://{both}?key=reader.key");
    let fare = id_of(&rig, &format!("pay --from w0 --to {listed} --amount 250"));
    pay(&rig, 7, "first");
    await_archived(&rig, &url);
    assert_eq!(rig.shell.json(&format!("lookup {fare} --timeout 100 --database {url}"), 0)["outcome"], "paid");
    let statement = format!("statement m0 {:.10} --so-far --timeout 100 --database {url}", calendar::show(now()));
    assert!(rig.shell.run(&statement, 0)[0].contains("first"));

    let history = |url: &str| format!("history m0 --database {url}");
    rig.shell.says(&history(&url.replace("reader.key", "stranger.key")), 1, "has not listed the key");
    let impostor = format!("ridgeline://{}@{host}:7600?key=reader.key", key(1).public());
    rig.shell.says(&history(&impostor), 1, "and not");

    let (_gateway, api) = gateway(&rig, &format!("--anonymous history:all --archive {url}"));
    let fares = || api.get_patiently(&format!("/v1/accounts/{}/history", Merchant(0).address())).json["items"].clone();
    assert_eq!(fares().as_array().unwrap().len(), 1);
    drop(first);
    pay(&rig, 8, "second");
    eventually("the gateway has both", || fares().as_array().unwrap().len() == 2);
}
