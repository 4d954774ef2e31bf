//! A network that the test runs and harms itself, while the lab offers it load and checks the record.

use crate::rig::{LAB, Rig, assert_all_paid, expect_exit};
use client::{Client, ReadToken, Subject};
use fleet::{Accounts, Endpoints, Exit, Network, Plan, Supervisor, Tuning, ValidatorId};
use protocol::wire::{Status, ValidatorState};
use protocol::{Seat, ShardId};
use rustix::process::Signal;
use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, Stdio};
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

pub const DEADLINE: Duration = Duration::from_secs(120);
pub const SHARD: ShardId = ShardId(0);

pub fn seat(index: usize) -> ValidatorId {
    ValidatorId::Seated(SHARD, Seat::new(index % Seat::COUNT))
}

pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let started = Instant::now();
    while !holds() {
        assert!(started.elapsed() < DEADLINE, "waited in vain until {what}");
        thread::sleep(Duration::from_millis(50));
    }
}

pub struct Siege {
    pub validators: Supervisor,
    pub network: Network,
    pub rig: Rig,
}

/// Whether the lab is still at work.
pub struct Load<'a>(&'a ScopedJoinHandle<'a, std::process::Output>);

impl Load<'_> {
    pub fn goes_on(&self) -> bool {
        !self.0.is_finished()
    }
}

impl Siege {
    /// Two ledger shards, none of whose validators runs yet. They log all that they can.
    pub fn prepare(tune: impl FnOnce(&mut Tuning)) -> Self {
        let rig = Rig::new();
        let (shim, source) = (rig.path("mishaps.so"), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/runs/mishaps.c"));
        assert!(Command::new("cc").args(["-shared", "-fPIC", "-o"]).arg(&shim).arg(source).status().unwrap().success());

        let (accounts, mut config) = (Accounts::Derived { wallets: 1000, merchants: 20 }, Tuning::default());
        tune(&mut config);
        let plan = Plan {
            shards: 2,
            standbys: 0,
            accounts,
            endpoints: Endpoints::private_loopback(),
            config,
            government: fleet::Government { client_roles: protocol::Roles::ALL, ..Default::default() },
        };
        let network = Network::create(rig.path("besieged"), &plan, &|_| ()).unwrap();
        let validators = Supervisor::new(network.clone(), move |_, folder| {
            let mut command = fleet::node_command(LAB.as_ref(), folder);
            command.env("LD_PRELOAD", &shim).env("MISHAPS", folder.join("mishaps")).env("RIDGELINE_LOG", "debug");
            command
        });
        Self { validators: validators.unwrap(), network, rig }
    }

    /// See mishaps.c.
    pub fn without_rings(self) -> Self {
        (0..Seat::COUNT).for_each(|it| fs::write(self.network.folder(seat(it)).join("mishaps.no-rings"), "").unwrap());
        self
    }

    pub fn start(self) -> Self {
        self.validators.start_all(&|_| ()).and_then(|()| self.validators.wait_ready(DEADLINE, &|_| ())).unwrap();
        self
    }

    /// See mishaps.c.
    pub fn afflict(&self, id: ValidatorId, skew_seconds: i64, disk_error: i32) {
        fs::write(self.network.folder(id).join("mishaps"), format!("{skew_seconds} {disk_error}\n")).unwrap();
    }

    /// See mishaps.c. It returns once the validator is dead.
    pub fn kill_at_a_rollover(&self, id: ValidatorId, writes: u32) {
        fs::write(self.network.folder(id).join("mishaps"), format!("0 0 {writes}\n")).unwrap();
        let exit = self.next_exit(id);
        assert_eq!(exit.status.signal(), Some(Signal::KILL.as_raw()), "{exit}");
        self.afflict(id, 0, 0);
    }

    /// Waits for that one to end, and no other may.
    pub fn next_exit(&self, id: ValidatorId) -> Exit {
        let mut exits = Vec::new();
        eventually(&format!("{id} stops"), || {
            exits = self.validators.exits();
            !exits.is_empty()
        });
        assert!(exits.len() == 1 && exits[0].id == id, "{exits:#?}");
        exits.remove(0)
    }

    pub fn status(&self, id: ValidatorId) -> Option<Status> {
        fleet::survey(&self.network, &[id], Duration::from_secs(5)).unwrap().remove(0)
    }

    pub fn leader(&self) -> usize {
        let running: Vec<_> = (0..Seat::COUNT).map(seat).filter(|&id| self.validators.pid(id).is_some()).collect();
        running.into_iter().filter_map(|id| Some(self.status(id)?.leadership)).max().unwrap().leader.index()
    }

    pub fn wait_until_active(&self, id: ValidatorId) {
        eventually(&format!("{id} takes part"), || {
            self.status(id).is_some_and(|it| it.standing == ValidatorState::Active)
        });
    }

    pub fn log(&self, id: ValidatorId) -> String {
        fs::read_to_string(self.network.log(id)).unwrap()
    }

    /// By the stream's length, which only grows. A backlog may be acknowledged before anyone has looked.
    fn has_sent_credits(&self) -> bool {
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let client = Client::new(self.network.genesis(), self.network.access_key().unwrap(), Default::default());
            let read = client.read(Subject::Counts(SHARD), &mut ReadToken::default(), DEADLINE).await.unwrap();
            read.reading.counts[ShardId(1).slot()].sent > 0
        })
    }

    /// Runs `harm` once fares are flowing. Every fare must be paid, no promise broken, and no validator may have
    /// ended but those whose end `harm` saw to.
    pub fn under_load(&self, seconds: u32, harm: impl FnOnce(Load)) {
        let load =
            format!("run --out out --network besieged --wallets 1000 --merchants 20 --rate 500 --seconds {seconds}");
        let lab = self.rig.command(&load).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let output = thread::scope(|scope| {
            let lab = scope.spawn(|| lab.wait_with_output().unwrap());
            eventually("fares flow", || lab.is_finished() || self.has_sent_credits());
            harm(Load(&lab));
            lab.join().unwrap()
        });
        println!("{}", expect_exit(&output, 0));
        assert_all_paid(&self.rig.report());
        let exits = self.validators.exits();
        assert!(exits.is_empty(), "{exits:#?}");
    }
}
