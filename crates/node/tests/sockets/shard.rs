//! One ledger shard's folders, its running nodes, and a client.

use client::{Client, Payment, ReadToken};
use protocol::fixtures::{self, access_key, address, wallet};
use protocol::wire::{Status, ValidatorState};
use protocol::{Amount, Genesis, Member, Placement, SEATS, Seat, ShardId, Time};
use ridgeline_node::{DATA_FOLDER, Error, NodeConfig, Options, Waker};
use std::net::{Ipv4Addr, TcpListener};
use std::path::PathBuf;
use std::sync::mpsc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};
use tempfile::TempDir;

pub const PATIENCE: Duration = Duration::from_secs(60);
pub const SHARD: ShardId = ShardId(0);
const OPENING_BALANCE: u64 = 1_000_000;

type Running = (Waker, JoinHandle<Result<(), Error>>);

pub struct Shard {
    pub genesis: Genesis,
    running: [Option<Running>; SEATS],
    fares_paid: u64,
    home: TempDir,
}

fn now() -> Time {
    Time(0) + SystemTime::now().duration_since(UNIX_EPOCH).unwrap()
}

impl Shard {
    /// Its segments and the gaps between its snapshots are small, so that a few fares go through many of each.
    pub fn create() -> Self {
        Self::reached_through(|address| address)
    }

    /// Others dial the address that `proxy` gives for the one on which a validator listens.
    pub fn reached_through(proxy: impl Fn(String) -> String) -> Self {
        let home = tempfile::tempdir().unwrap();
        let balances = [(address(0), Amount(OPENING_BALANCE))];
        let (accounts, opening) = ledger::opening::write(&Placement::even(1), SHARD, &balances).unwrap();
        let mut genesis = Genesis { time: now(), ..fixtures::genesis(vec![opening]) };

        let [a, b, c, ..] = ridgeline_node::key_file::generate().public().0;
        let host = Ipv4Addr::new(127, a | 1, b, c % 254 + 1);
        let ports: Vec<_> = (0..2 * SEATS).map(|_| TcpListener::bind((host, 0)).unwrap()).collect();
        let members = genesis.directory.committees.iter_mut().flat_map(|committee| &mut committee.members);
        members.zip(ports).for_each(|(member, port)| member.endpoint = port.local_addr().unwrap().to_string());

        for (seat, member) in genesis.directory.committees[SHARD.slot()].members.iter_mut().enumerate() {
            let mut config = NodeConfig::new(&member.endpoint, SHARD, "../genesis.json", Some("../opening".into()));
            (config.store.segment_bytes, config.store.retain_bytes, config.store.min_free_bytes) = (64 << 10, 0, 0);
            config.validator.snapshot_every_bytes = 50_000;
            member.key = ridgeline_node::create(&home.path().join(seat.to_string()), &config).unwrap();
            member.endpoint = proxy(member.endpoint.clone());
        }
        std::fs::write(home.path().join("opening"), accounts).unwrap();
        std::fs::write(home.path().join("genesis.json"), serde_json::to_vec(&genesis).unwrap()).unwrap();
        Self { genesis, running: Default::default(), fares_paid: 0, home }
    }

    pub fn running() -> Self {
        let mut shard = Self::create();
        (0..SEATS).for_each(|seat| shard.start(seat));
        shard
    }

    pub fn folder(&self, seat: usize) -> PathBuf {
        self.home.path().join(seat.to_string())
    }

    pub fn member(&self, seat: usize) -> &Member {
        &self.genesis.directory.committees[SHARD.slot()].members[seat]
    }

    /// In the order of their names.
    pub fn files(&self, seat: usize, prefix: &str) -> Vec<PathBuf> {
        let entries = std::fs::read_dir(self.folder(seat).join(DATA_FOLDER)).unwrap().map(Result::unwrap);
        let named = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(prefix));
        let mut paths: Vec<_> = named.map(|entry| entry.path()).collect();
        paths.sort();
        paths
    }

    pub fn try_start(&mut self, seat: usize, options: Options) -> Result<(), Error> {
        let (folder, (started, waker)) = (self.folder(seat), mpsc::channel());
        let thread = thread::spawn(move || {
            ridgeline_node::run_with(&folder, options, move |validator, waker| {
                started.send(waker).unwrap();
                validator
            })
        });
        let Ok(waker) = waker.recv() else { return thread.join().unwrap() };
        self.running[seat] = Some((waker, thread));
        Ok(())
    }

    pub fn start(&mut self, seat: usize) {
        self.try_start(seat, Options::default()).unwrap();
    }

    pub fn stop(&mut self, seat: usize) {
        if let Some((waker, node)) = self.running[seat].take() {
            thread::spawn(move || waker.stop());
            node.join().unwrap().unwrap();
        }
    }

    pub fn client(&self) -> Client {
        // Governance does not run here.
        Client::new(&self.genesis, access_key(), client::Options { trust_genesis: true, ..Default::default() })
    }

    /// One after another, so each is in a block of its own.
    pub async fn pay(&mut self, fares: u64) {
        self.pay_with(&self.client(), fares).await;
    }

    pub async fn pay_with(&mut self, client: &Client, fares: u64) {
        for _ in 0..fares {
            let mut transfer = fixtures::transfer(0, 1, 1, self.fares_paid).transfer;
            transfer.expiry = now() + PATIENCE;
            let payment = client.pay(transfer.sign(&wallet(0)), PATIENCE).await;
            assert!(matches!(payment, Payment::Paid(_)), "{payment:?}");
            self.fares_paid += 1;
        }
    }

    pub async fn assert_nothing_is_lost(&mut self) {
        self.pay(1).await;
        let (client, deadline) = (self.client(), Instant::now() + PATIENCE);
        // Without a token, a read may be a block behind.
        loop {
            let balance = client.balance(address(1), &mut ReadToken::default(), PATIENCE).await.unwrap().balance();
            if balance == Amount(self.fares_paid) {
                return;
            }
            assert!(Instant::now() < deadline, "{balance} of {} fares", self.fares_paid);
        }
    }

    pub async fn status_when(&self, seat: usize, wanted: impl Fn(&Status) -> bool) -> Status {
        let (client, deadline) = (self.client(), Instant::now() + PATIENCE);
        loop {
            match client.status(SHARD, Seat::new(seat), PATIENCE).await {
                Ok(status) if wanted(&status) => return status,
                other => assert!(Instant::now() < deadline, "seat {seat}: {other:?}"),
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }

    /// How many rejoins there have been, once this seat takes part.
    pub async fn epoch_when_active(&self, seat: usize) -> u64 {
        self.status_when(seat, |status| status.standing == ValidatorState::Active).await.leadership.epoch.0
    }
}

impl Drop for Shard {
    fn drop(&mut self) {
        for seat in 0..SEATS {
            self.stop(seat);
            let _ = std::fs::remove_file(ridgeline_node::bookmark_path(self.member(seat).key));
        }
    }
}
