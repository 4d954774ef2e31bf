//! A network of real processes, and a real client to drive it.

use crate::shell::{BINARY, Shell};
use client::{Client, Done, Operation, Options, Payment, Question, Unknown};
use fleet::{Accounts, Derived, Endpoints, Government, Network, Plan, Supervisor, Tuning, ValidatorId};
use protocol::wire::{Reply, Status};
use protocol::{
    AccountAction, AccountOperation, Amount, MAX_LIFETIME, Policy, Seat, SecretKey, ShardId, SignedOperation,
    SignedTransfer, Time, Transfer,
};
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, UNIX_EPOCH};
use std::{fs, thread};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};

pub const DEADLINE: Duration = Duration::from_secs(100);
pub const WALLETS: u64 = 1000;
pub const MERCHANTS: u64 = 20;
pub const SHARD: ShardId = ShardId(0);

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let started = Instant::now();
    while !holds() {
        let waited = started.elapsed();
        assert!(waited < DEADLINE, "waited in vain for {waited:.0?} until {what}");
        thread::sleep(Duration::from_millis(20));
    }
}

pub fn now() -> Time {
    Time(0) + UNIX_EPOCH.elapsed().unwrap()
}

/// A seat of [`SHARD`].
pub fn seat(index: usize) -> ValidatorId {
    ValidatorId::Seated(SHARD, Seat::new(index))
}

pub fn seats_of(shard: ShardId) -> impl Iterator<Item = ValidatorId> {
    Seat::all().map(move |seat| ValidatorId::Seated(shard, seat))
}

/// Even a paused governance marks shards as stalled if this machine stands still for seconds, and forgets their reports.
/// That is for tests which count every decision, or every stream that has carried something.
pub fn overlook_standstills(plan: &mut Plan) {
    let policy = &mut plan.government.policy;
    (policy.stalled_after_ms, policy.report_life_ms) = (u32::MAX, 1000 * DEADLINE.as_secs() as u32);
}

pub fn supervise(network: Network) -> Supervisor {
    Supervisor::new(network, |_, folder| fleet::node_command(Path::new(BINARY), folder)).unwrap()
}

pub struct Rig {
    pub validators: Supervisor,
    pub network: Network,
    pub client: Client,
    runtime: Handle,
    nonces: AtomicU64,
    _stops_client: oneshot::Sender<()>,
    /// Owns the folder, so it is dropped last.
    pub shell: Shell,
}

impl Rig {
    pub fn start(shards: usize) -> Self {
        Self::tuned(shards, |_| ())
    }

    pub fn tuned(shards: usize, tune: impl FnOnce(&mut Tuning)) -> Self {
        let rig = Self::stopped(shards, tune);
        rig.validators.start_all(&|_| ()).unwrap();
        rig.wait_ready();
        rig
    }

    pub fn stopped(shards: usize, tune: impl FnOnce(&mut Tuning)) -> Self {
        Self::planned(|plan| {
            plan.shards = shards;
            tune(&mut plan.config);
        })
    }

    /// Stopped.
    pub fn planned(change: impl FnOnce(&mut Plan)) -> Self {
        Self::opening_with(protocol::Rules::NEWEST, change)
    }

    /// Stopped.
    pub fn opening_with(rules: protocol::Rules, change: impl FnOnce(&mut Plan)) -> Self {
        let shell = Shell::new();
        let (accounts, endpoints) =
            (Accounts::Derived { wallets: WALLETS, merchants: MERCHANTS }, Endpoints::private_loopback());
        // These tests say where accounts are and who sits where, so governance acts only when it is told to.
        // Nor does it refuse their moves because this machine's disk has made a shard seem slow.
        let policy = Policy { paused: true, slow_ms: u32::MAX, ..Policy::default() };
        // They pay and fetch blocks with one key.
        let government = Government { policy, client_roles: protocol::Roles::ALL, ..Government::default() };
        let config = Tuning::default();
        let mut plan = Plan { shards: 1, standbys: 0, accounts, endpoints, config, government };
        change(&mut plan);
        let mut network = Network::create(shell.path("network"), &plan, &|_| ()).unwrap();
        if rules != network.genesis().rules() {
            let genesis = protocol::Genesis { version: rules.0, roles: Vec::new(), ..(**network.genesis()).clone() };
            shell.write("network/genesis.json", &serde_json::to_string(&genesis).unwrap());
            network = Network::open(shell.path("network")).unwrap();
        }
        let validators = supervise(network.clone());

        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let handle = runtime.handle().clone();
        let (stop, stopped) = oneshot::channel();
        thread::spawn(move || runtime.block_on(stopped));
        let client = connect(&handle, &network);
        let nonces = AtomicU64::new(0);
        Self { validators, network, client, runtime: handle, nonces, _stops_client: stop, shell }
    }

    /// The client forgets all that it has learnt, and stops resending.
    pub fn replace_client(&mut self) {
        self.client = self.another_client();
    }

    pub fn another_client(&self) -> Client {
        connect(&self.runtime, &self.network)
    }

    pub fn client_with(&self, options: Options) -> Client {
        let _entered = self.runtime.enter();
        Client::new(self.network.genesis(), self.network.access_key().unwrap(), options)
    }

    #[allow(dead_code, reason = "for the tests of `security`")]
    pub fn operators_client(&self) -> Client {
        connect(&self.runtime, &Network::open_as_operator(self.network.dir()).unwrap())
    }

    pub fn wait_ready(&self) {
        self.validators.wait_ready(DEADLINE, &|_| ()).unwrap();
    }

    pub fn kill(&self, ids: impl IntoIterator<Item = ValidatorId>) {
        // Frozen first, so that none of them outlives another and reacts to its death.
        let ids: Vec<_> = ids.into_iter().collect();
        ids.iter().for_each(|&id| self.validators.pause(id).unwrap());
        ids.iter().for_each(|&id| self.validators.kill(id).unwrap());
    }

    pub fn restart(&self, ids: impl IntoIterator<Item = ValidatorId>) {
        ids.into_iter().for_each(|id| self.validators.start(id).unwrap());
    }

    pub fn block_on<T>(&self, work: impl Future<Output = T>) -> T {
        self.runtime.block_on(work)
    }

    pub fn ask(&self, id: ValidatorId, question: Question) -> Result<Reply, Unknown> {
        let ValidatorId::Seated(shard, seat) = id else { panic!("{id} has no seat") };
        self.block_on(self.client.ask(shard, seat, question, DEADLINE))
    }

    pub fn status(&self, id: ValidatorId) -> Status {
        let mut status = None;
        eventually(&format!("{id} answers"), || {
            if let Ok(Reply::Status { status: answer, .. }) = self.ask(id, Question::Status) {
                status = Some(answer);
            }
            status.is_some()
        });
        status.unwrap()
    }

    /// A follower hears of finality a little late, and a new client may ask any of them.
    pub fn wait_until_all_are_current(&self, shard: ShardId) {
        let since = now();
        eventually("all have a new block", || seats_of(shard).all(|id| self.status(id).final_time >= since));
    }

    /// The leader of `shard` as its running validators see it, and then the other seats in turn.
    pub fn leader_first(&self, shard: ShardId) -> Vec<ValidatorId> {
        let running = seats_of(shard).filter(|&id| self.validators.pid(id).is_some());
        let leader = running.map(|id| self.status(id).leadership).max().unwrap().leader;
        (0..7).map(|steps| ValidatorId::Seated(shard, leader.after(steps))).collect()
    }

    pub fn shard_of(&self, account: Derived) -> ShardId {
        self.network.genesis().directory.shard_of(&account.address())
    }

    pub fn transfer(&self, from: Derived, to: Derived, amount: u64) -> Transfer {
        Transfer {
            network: self.network.genesis().network,
            payer: from.address(),
            payee: to.address(),
            amount: Amount(amount),
            nonce: u128::from(self.nonces.fetch_add(1, Ordering::Relaxed)).to_le_bytes(),
            reference: Default::default(),
            expiry: now() + MAX_LIFETIME - Duration::from_secs(10),
        }
    }

    pub fn fare(&self, from: Derived, to: Derived, amount: u64) -> SignedTransfer {
        self.transfer(from, to, amount).sign(&from.key())
    }

    pub fn operation(&self, of: Derived, key: &SecretKey, action: impl Into<AccountAction>) -> SignedOperation {
        let Transfer { network, payer: account, nonce, expiry, .. } = self.transfer(of, of, 1);
        AccountOperation { network, account, signer: key.public(), nonce, expiry, action: action.into() }.sign(key)
    }

    /// Small fares, from every wallet in turn to every merchant in turn.
    pub fn fares(&self, count: u64) -> Vec<SignedTransfer> {
        self.fares_from(0, count)
    }

    /// For a load that lasts as long as something else does: it goes on round the wallets, or the first would run dry.
    pub fn further_fares(&self, count: u64) -> Vec<SignedTransfer> {
        self.fares_from(self.nonces.load(Ordering::Relaxed), count)
    }

    fn fares_from(&self, first: u64, count: u64) -> Vec<SignedTransfer> {
        let fare = |n| self.fare(Derived::Wallet(n % WALLETS), Derived::Merchant(n % MERCHANTS), 1 + n % 7);
        (first..first + count).map(fare).collect()
    }

    /// Sends them all at once. The client resends each until it is final, or `patience` is over.
    pub fn send(&self, transfers: &[SignedTransfer], patience: Duration) -> InFlight {
        InFlight::start(&self.client, transfers, patience)
    }

    pub fn pay(&self, transfers: &[SignedTransfer]) -> Vec<Payment> {
        self.send(transfers, DEADLINE).finish()
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        if !thread::panicking() {
            let exits = self.validators.exits();
            return assert!(exits.is_empty(), "validators crashed: {exits:#?}");
        }
        for id in self.network.validators() {
            let log = fs::read_to_string(self.network.log(id)).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            println!("--- {id}\n{}", lines[lines.len().saturating_sub(20)..].join("\n"));
        }
    }
}

fn connect(runtime: &Handle, network: &Network) -> Client {
    let _entered = runtime.enter();
    let options = Options { busy_patience: DEADLINE, stalled_patience: DEADLINE, ..Options::default() };
    Client::new(network.genesis(), network.access_key().unwrap(), options)
}

pub struct InFlight {
    ended: mpsc::UnboundedReceiver<(u64, Done)>,
    count: usize,
    payments: BTreeMap<u64, Payment>,
}

impl InFlight {
    pub fn start(client: &Client, transfers: &[SignedTransfer], patience: Duration) -> Self {
        let (lane, ended) = client.lane();
        for (tag, transfer) in (0..).zip(transfers) {
            lane.start(tag, Operation::Pay(transfer.clone()), patience);
        }
        Self { ended, count: transfers.len(), payments: BTreeMap::new() }
    }

    pub fn wait_for(&mut self, count: usize) {
        while self.payments.len() < count {
            let done = self.ended.blocking_recv().unwrap();
            self.note(done);
        }
    }

    /// How many have not ended yet.
    pub fn open(&mut self) -> usize {
        while let Ok(done) = self.ended.try_recv() {
            self.note(done);
        }
        self.count - self.payments.len()
    }

    /// In the order in which they were sent.
    pub fn finish(mut self) -> Vec<Payment> {
        self.wait_for(self.count);
        self.payments.into_values().collect()
    }

    fn note(&mut self, (tag, done): (u64, Done)) {
        let Done::Pay(payment) = done else { panic!("a payment ended as {done:?}") };
        assert!(self.payments.insert(tag, payment).is_none(), "a payment ended twice");
    }
}
