//! What a fare costs a gateway, and what the gateway adds to its wait. Fares arrive at random. A few more go straight to
//! the validators at the same time, for the difference. Every receipt is verified once its round is over.

use crate::Args;
use crate::gates::{self, Gates};
use crate::stage::{Gateway, MERCHANTS, Stage, cpu_seconds};
use anyhow::Result;
use archive::calendar;
use client::{Client, Options, Payment};
use fleet::Derived;
use protocol::{AccountOperation, Amount, Committees, Debit, Leg, MAX_LIFETIME, Transaction, Transfer};
use std::ops::Range;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};
use tokio::runtime::Runtime;
use tokio::task::JoinSet;

const DIRECT_PER_S: f64 = 200.0;
/// A second. For each so many there is a thread, with [`GATES`] gates.
const FARES_PER_THREAD: u64 = 15_000;
const GATES: usize = 2000;
const PATIENCE: Duration = Duration::from_secs(10);

/// A thread's worth of gates, or the client that goes straight to the validators.
pub struct Riders {
    runtime: Runtime,
    way: Way,
}

#[derive(Clone)]
enum Way {
    Through(Arc<Gates>),
    Direct(Client),
}

pub struct Ride {
    pub fare: Transaction,
    /// From the fare's moment. None if it was not paid.
    wait: Option<Duration>,
    /// A gateway's.
    answer: Vec<u8>,
}

pub fn runtime() -> Result<Runtime> {
    Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?)
}

/// Each with its moment.
pub fn fares(stage: &Stage, count: usize, rate: f64, are_debits: bool) -> Vec<(Duration, Transaction)> {
    let mut at = 0.0;
    let fare = |_| {
        at -= (1.0 - fastrand::f64()).ln() / rate;
        let (payer, zipf) =
            (Derived::Wallet(fastrand::u64(..stage.wallets)).key(), (MERCHANTS as f64).powf(fastrand::f64()));
        let transfer = Transfer {
            network: stage.network.genesis().network,
            payer: protocol::Address(payer.public()),
            payee: Derived::Merchant(zipf as u64 - 1).address(),
            amount: Amount(1),
            nonce: fastrand::u128(..).to_le_bytes(),
            reference: format!("gate-{}", fastrand::u8(..)).parse().unwrap(),
            expiry: calendar::now() + MAX_LIFETIME,
        };
        let signed = if are_debits { as_debit(transfer).sign(&payer).into() } else { transfer.sign(&payer).into() };
        (Duration::from_secs_f64(at), signed)
    };
    (0..count).map(fare).collect()
}

fn as_debit(Transfer { network, payer, payee, amount, nonce, reference, expiry }: Transfer) -> AccountOperation {
    let debit =
        Debit { authorization: None, expected: None, close: false, legs: vec![Leg { payee, amount, reference }] };
    AccountOperation { network, account: payer, signer: payer.0, nonce, expiry, action: debit.into() }
}

impl Riders {
    pub fn through(stage: &Stage, gateway: &Gateway, numbers: Range<usize>) -> Result<Self> {
        let runtime = runtime()?;
        let gates = runtime.block_on(Gates::connect(&gateway.address, &stage.tls()?, stage.credentials(numbers)))?;
        Ok(Self { runtime, way: Way::Through(Arc::new(gates)) })
    }

    pub fn ride(&self, fares: Vec<(Duration, Transaction)>) -> Result<Vec<Ride>> {
        self.runtime.block_on(offer(&self.way, fares))
    }
}

/// Returns how many blocks they name.
pub fn check<'a>(stage: &Stage, rides: impl IntoIterator<Item = &'a Ride>) -> Result<usize> {
    gates::check(rides.into_iter().map(|it| (&it.fare, &it.answer[..])), &Committees::new(stage.network.genesis()))
}

async fn offer(way: &Way, fares: Vec<(Duration, Transaction)>) -> Result<Vec<Ride>> {
    let (started, mut riders) = (Instant::now(), JoinSet::new());
    let (tap, mut taps) = tokio::sync::mpsc::unbounded_channel();
    // A thread's sleep is finer than tokio's, which would bunch the fares of each millisecond.
    thread::spawn(move || {
        for fare in fares {
            thread::sleep(fare.0.saturating_sub(started.elapsed()));
            let _ = tap.send(fare);
        }
    });
    while let Some((at, fare)) = taps.recv().await {
        let way = way.clone();
        riders.spawn(async move {
            let answer = match way {
                Way::Through(gates) => gates.pay(&fare).await?,
                Way::Direct(client) => {
                    let Transaction::Transfer(signed) = &fare else { unreachable!("only gateways get debits") };
                    let is_paid = matches!(client.pay(signed.clone(), PATIENCE).await, Payment::Paid(_));
                    return Ok(Ride { fare, wait: is_paid.then(|| started.elapsed() - at), answer: Vec::new() });
                }
            };
            Ok(Ride { fare, wait: (!gates::is_unknown(&answer)).then(|| started.elapsed() - at), answer })
        });
    }
    riders.join_all().await.into_iter().collect()
}

/// Gives each item a thread.
pub fn side_by_side<T: Send, U: Send>(items: impl IntoIterator<Item = T>, work: impl Fn(T) -> U + Sync) -> Vec<U> {
    thread::scope(|scope| {
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(|| work(item))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

fn count_paid(rides: &[Vec<Ride>]) -> usize {
    rides.iter().flatten().filter(|ride| ride.wait.is_some()).count()
}

/// The median and the 99th percentile.
pub fn waits_ms<'a>(rides: impl IntoIterator<Item = &'a Ride>) -> [f64; 2] {
    let mut waits = Vec::from_iter(rides.into_iter().map(|it| it.wait.map_or(f64::INFINITY, |it| it.as_secs_f64())));
    waits.sort_by(f64::total_cmp);
    [50, 99].map(|percent| waits[waits.len() * percent / 100] * 1e3)
}

/// Returns how many fares were paid.
pub fn measure(stage: &Stage, validators: &[u32], args: &Args) -> Result<usize> {
    let groups = args.rate.iter().max().map_or(0, |most| most.div_ceil(FARES_PER_THREAD)) as usize;
    let gateways = args.gateway.iter().map(|command| stage.start_gateway(command)).collect::<Result<Vec<_>>>()?;
    let mut riders = Vec::new();
    for nth in 0..gateways.len() * groups {
        riders.push(Riders::through(stage, &gateways[nth / groups], nth * GATES..(nth + 1) * GATES)?);
    }
    let runtime = runtime()?;
    let client = runtime.block_on(async {
        let client = Client::new(stage.network.genesis(), stage.network.access_key()?, Options::default());
        client.connect_all();
        tokio::time::sleep(Duration::from_secs(1)).await;
        anyhow::Ok(client)
    })?;
    riders.push(Riders { runtime, way: Way::Direct(client) });

    let mut paid = 0;
    println!(" paid/s   p50 / p99 ms   added p50 / p99   fares a block   µs a fare   cores   gateway");
    for &rate in &args.rate {
        let fares = side_by_side(riders.iter().enumerate(), |(nth, riders)| {
            let rate = if let Way::Through(_) = riders.way { rate as f64 / groups as f64 } else { DIRECT_PER_S };
            fares(stage, (rate * args.seconds as f64) as usize, rate, args.debits && nth / groups + 1 == gateways.len())
        });
        let pids = gateways.iter().map(|gateway| gateway.process.0.id()).chain(validators.iter().copied());
        let cpu_seconds = || pids.clone().map(cpu_seconds).collect::<Result<Vec<_>>>();
        let (before, started) = (cpu_seconds()?, Instant::now());
        let rides = side_by_side(riders.iter().zip(fares), |(it, fares)| it.ride(fares));
        let (after, wall) = (cpu_seconds()?, started.elapsed().as_secs_f64());
        let rides = rides.into_iter().collect::<Result<Vec<_>>>()?;
        let [direct_p50, direct_p99] = waits_ms(&rides[rides.len() - 1]);
        for (nth, rides) in rides.chunks(groups).take(gateways.len()).enumerate() {
            let blocks = check(stage, rides.iter().flatten())?;
            let (count, cpu) = (count_paid(rides) as f64, after[nth] - before[nth]);
            let [p50, p99] = waits_ms(rides.iter().flatten());
            println!(
                "{:7.0} {p50:6.1} / {p99:5.1} {:9.1} / {:5.1} {:15.1} {:11.1} {:7.2}   {}",
                count / wall,
                p50 - direct_p50,
                p99 - direct_p99,
                count / blocks as f64,
                cpu * 1e6 / count,
                cpu / wall,
                args.gateway[nth]
            );
        }
        let cpu: f64 = (gateways.len()..after.len()).map(|nth| after[nth] - before[nth]).sum();
        println!("{:>62.1} {:7.2}   the validators", cpu * 1e6 / count_paid(&rides) as f64, cpu / wall);
        paid += count_paid(&rides);
    }
    Ok(paid)
}
