//! Traffic to look at: gates on threads, which pay over HTTP and take the gateway's word. For load, see the lab.

use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use fleet::Derived::{self, Merchant, Wallet};
use protocol::{Amount, DEFAULT_LIFETIME, Genesis, ShardId, Transfer, codec};
use serde_json::json;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

/// Up to this, a gate has one rider a second and waits no longer, so a stalled shard takes no riders from the others.
const MAX_GATES: u32 = 1024;
const FARE: u64 = 250;
/// The first wallets are left to people.
const RESERVED: u64 = 10;
const WAIT_MS: u64 = 1000;

#[derive(Default)]
pub struct Tally {
    pub paid: u64,
    pub unknown: u64,
    pub slowest: Duration,
}

#[derive(Clone)]
pub struct Riders(Arc<Crowd>);

struct Crowd {
    genesis: Arc<Genesis>,
    url: String,
    http: ureq::Agent,
    wallets: u64,
    merchants: u64,
    tally: Mutex<Tally>,
    stopped: AtomicBool,
}

impl Riders {
    pub fn start(genesis: &Arc<Genesis>, url: &str, rate: u32) -> Result<Self> {
        // A genesis tells only how many accounts there are, and their sum.
        let accounts: u64 = genesis.openings.iter().map(|opening| opening.accounts).sum();
        let [wallet, merchant] = [Wallet(0), Merchant(0)].map(|account| account.opening_balance().0);
        let merchants = genesis.supply().0.saturating_sub(accounts.saturating_mul(wallet)) / (merchant - wallet);
        let wallets = accounts.saturating_sub(merchants);
        ensure!(wallets > RESERVED && merchants > 0, "the demo needs a merchant, and more than {RESERVED} wallets");

        let gates = rate.min(MAX_GATES);
        let http = ureq::Agent::config_builder()
            .http_status_as_error(false)
            .proxy(None)
            .timeout_global(Some(Duration::from_secs(30)))
            .max_idle_connections(gates as usize)
            .max_idle_connections_per_host(gates as usize);
        let (http, (tally, stopped)) = (http.build().into(), Default::default());
        let crowd =
            Arc::new(Crowd { genesis: genesis.clone(), url: url.into(), http, wallets, merchants, tally, stopped });
        let gap = Duration::from_secs(gates.into()) / rate;
        for gate in 0..gates {
            let crowd = crowd.clone();
            thread::Builder::new().spawn(move || crowd.keep_gate(gate, gap)).context("cannot start the riders")?;
        }
        // So that the console has a past and an audit to show, whenever it is opened.
        let early = crowd.clone();
        thread::spawn(move || {
            let _ = early.http.get(format!("{}/v1/overview", early.url)).call();
            let _ = early.http.post(format!("{}/v1/audit", early.url)).send_empty();
        });
        Ok(Self(crowd))
    }

    /// All since the last time.
    pub fn take_tally(&self) -> Tally {
        std::mem::take(&mut self.0.tally.lock().expect("counting does not panic"))
    }

    /// Fails unless a rider of that very shard can pay.
    pub async fn pay_on(&self, shard: ShardId) -> Result<()> {
        let crowd = self.0.clone();
        let mut wallets = (RESERVED..crowd.wallets).map(Wallet);
        let rider = wallets.find(|it| crowd.genesis.directory.shard_of(&it.address()) == shard);
        let rider = rider.with_context(|| format!("shard {shard} has no rider"))?;
        match tokio::task::spawn_blocking(move || crowd.pay(rider, Merchant(0), 1, "last call", 30)).await? {
            Some(_) => Ok(()),
            None => bail!("shard {shard} has not settled a fare since its leader was killed"),
        }
    }

    pub fn stop(&self) {
        self.0.stopped.store(true, Relaxed);
    }
}

impl Crowd {
    fn keep_gate(&self, gate: u32, gap: Duration) {
        let mut due = Instant::now();
        while !self.stopped.load(Relaxed) {
            due = (due + gap.mul_f64(2.0 * fastrand::f64())).max(Instant::now() - gap);
            thread::sleep(due.saturating_duration_since(Instant::now()));
            let (rider, merchant) = (fastrand::u64(RESERVED..self.wallets), fastrand::u64(..self.merchants));
            let (rider, merchant) = (Wallet(rider), Merchant(merchant));
            if self.pay(rider, merchant, FARE, &format!("gate-{gate}"), 1) == Some(false) {
                self.pay(merchant, rider, rider.opening_balance().0, "top-up", 1);
            }
        }
    }

    /// Whether it was paid. None if that is still unknown after sending it `tries` times.
    fn pay(&self, from: Derived, to: Derived, amount: u64, reference: &str, tries: u32) -> Option<bool> {
        let transfer = Transfer {
            network: self.genesis.network,
            payer: from.address(),
            payee: to.address(),
            amount: Amount(amount),
            nonce: fastrand::u128(..).to_le_bytes(),
            reference: reference.parse().expect("it is short and printable"),
            expiry: archive::calendar::now() + DEFAULT_LIFETIME,
        };
        let body = json!({ "bytes": BASE64.encode(codec::encode(&transfer.sign(&from.key()))) }).to_string();
        let tapped = Instant::now();
        let is_paid = (0..tries).find_map(|_| {
            let request = self.http.post(format!("{}/v1/transfers?wait_ms={WAIT_MS}", self.url));
            let mut answer = request.header("Read-Token", "none").send(&body).ok()?;
            // Or the connection could not be used again.
            answer.body_mut().read_to_vec().ok()?;
            matches!(answer.status().as_u16(), 200 | 402 | 410).then(|| answer.status().is_success())
        });
        let mut tally = self.tally.lock().expect("counting does not panic");
        tally.paid += u64::from(is_paid == Some(true));
        tally.unknown += u64::from(is_paid.is_none());
        tally.slowest = tally.slowest.max(tapped.elapsed());
        is_paid
    }
}
