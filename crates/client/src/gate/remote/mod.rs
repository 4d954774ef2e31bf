//! A gate's way to the network through gateways. It trusts the genesis and nothing else: not a gateway, and not any one
//! validator. It adds `directory` to the gate's folder, so that the gate can start while governance is down.

mod failover;
mod gateway;
mod trust;

use super::{Gate, GateOptions, Ledger, Verdict, is_past_grace, is_refusal, save_whole};
use crate::{AnyReceipt, SavedReceipt};
use anyhow::{Result, anyhow, ensure};
use failover::{Failure, Gateways, Next, Schedule};
use gateway::{Answer, Gateway, PATIENCE, decode, expiry_of};
use protocol::{AttestedAbsence, AttestedPayment, Genesis, Transaction, Verified, Zip215, codec};
use serde_json::Value;
use sha2::{Digest, Sha256};
use std::io::{self, ErrorKind::InvalidInput};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;
use std::{fs, thread};
use tokio::task::spawn_blocking;
use trust::{Heard, OwnFault, Trust};

/// How long a gate that knows the directory waits for a newer one when it starts.
const START_PATIENCE: Duration = Duration::from_millis(200);
/// A new gate can charge nobody without one, so it tries harder, and again at each tap.
const START_TRIES: usize = 10;

/// The [`Ledger`] of [`Gate::connect`]. It has a thread for each gateway, until it is dropped.
pub struct Remote(Arc<Shared>);

struct Shared {
    gateways: Gateways,
    trust: Trust,
    directory_file: PathBuf,
    /// Of the directory in that file.
    saved_version: Mutex<Option<u64>>,
    /// Whether the last attempt to hear governance failed by the gate's own clock or token.
    is_refused: AtomicBool,
}

impl Gate<Remote> {
    /// As [`Self::open`], for a gate that pays through these gateways: its own first, and then a spare in another site. It
    /// keeps a connection to each. `bearer` is a token or a credential with the scope `pay`.
    ///
    /// It waits a moment for the directory, and succeeds without it.
    pub fn connect(
        folder: &Path,
        genesis: &Genesis,
        gateways: &[impl AsRef<str>],
        bearer: &str,
        options: GateOptions,
    ) -> io::Result<Self> {
        if gateways.is_empty() {
            return Err(io::Error::new(InvalidInput, "give the URL of at least one gateway"));
        }
        let gateways = gateways.iter().map(|url| Gateway::new(url.as_ref(), bearer).map(Arc::new));
        let (gateways, directory_file) = (Gateways::new(gateways.collect::<Result<_, _>>()?), folder.join("directory"));
        let trust = Trust::new(genesis, fs::read(&directory_file).ok().and_then(|bytes| unseal(&bytes)));
        let version = trust.heard().map(|(_, directory)| directory.version);
        let shared = Arc::new(Shared {
            gateways,
            trust,
            directory_file,
            saved_version: version.into(),
            is_refused: false.into(),
        });
        let gate = Self::open(folder, Remote(shared.clone()), options)?;
        let (tries, patience) = if version.is_some() { (1, START_PATIENCE) } else { (START_TRIES, PATIENCE) };
        let _ = (0..tries).any(|_| shared.hear_governance(patience));
        shared.save_directory();
        for nth in 0..shared.gateways.listed.len() {
            let shared = Arc::downgrade(&shared);
            thread::Builder::new().name("gateway".into()).spawn(move || stay_connected(&shared, nth))?;
        }
        Ok(gate)
    }
}

/// With a checksum, since a damaged directory could outrank governance's word for good.
fn seal(heard: &Heard) -> Vec<u8> {
    let bytes = codec::encode(heard);
    [&bytes[..], &Sha256::digest(&bytes)].concat()
}

/// Up to format 8, the file had no checksum.
fn unseal(file: &[u8]) -> Option<Heard> {
    let checked = file.split_last_chunk::<32>().filter(|(bytes, sum)| Sha256::digest(bytes)[..] == sum[..]);
    codec::decode(checked.map_or(file, |(bytes, _)| bytes)).ok()
}

fn stay_connected(shared: &Weak<Shared>, nth: usize) {
    let mut schedule = Schedule::new(shared.upgrade().is_none_or(|it| !it.gateways.is_passed_over(nth)));
    while let Some(shared) = shared.upgrade() {
        let (gateways, gateway) = (&shared.gateways, &shared.gateways.listed[nth]);
        if schedule.is_due(!gateways.is_passed_over(nth)) {
            gateway.doubt_addresses();
            let heard = shared.trust.hear_governance(gateway, PATIENCE);
            let failure = heard.inspect_err(|why| tracing::warn!("{}: {why:#}", gateway.url)).err();
            gateways.record_news(nth, failure.is_none());
            let is_passed_over = gateways.is_passed_over(nth);
            let asks_soon = failure.map_or(is_passed_over, |why| why.is::<ureq::Error>());
            schedule = Schedule::after_asking(!is_passed_over, asks_soon);
        }
        shared.save_directory();
        drop(shared);
        thread::sleep(Duration::from_secs(1));
    }
}

impl Remote {
    async fn blocking<T: Send + 'static>(&self, work: impl FnOnce(Arc<Shared>) -> T + Send + 'static) -> T {
        let shared = self.0.clone();
        spawn_blocking(move || work(shared)).await.expect("a request does not panic")
    }
}

impl Ledger for Remote {
    async fn ask(&self, fare: &Transaction) -> Option<Verdict> {
        let asked = fare.clone();
        let ask = move |it: Arc<Shared>| if is_past_grace(&asked) { it.look_up(&asked) } else { it.send(asked) };
        let mut failures = match self.blocking(ask).await {
            Ok(verdict) => return Some(verdict),
            Err(failures) => failures,
        };
        if let Some(refusal) = failures.iter().find(|it| it.next == Next::Refused) {
            tracing::warn!("this gate is refused: {:#}", refusal.why);
            return Some(Verdict::Refused);
        }
        let why = failures.pop().map_or(anyhow!("no gateway answers"), |it| it.why);
        // With what the operator needs to look it up.
        tracing::warn!("no proof of {} (expiry {}): {why:#}", fare.id(), expiry_of(fare));
        None
    }

    async fn can_verify(&self) -> bool {
        self.0.trust.heard().is_some() || self.blocking(|shared| shared.hear_governance(PATIENCE)).await
    }

    async fn is_refused(&self) -> bool {
        self.0.is_refused.load(Relaxed)
    }

    async fn prove_paid(&self, fare: &Transaction) -> Option<Verified<AttestedPayment>> {
        let fare = fare.clone();
        let prove = move |shared: &Shared, gateway: &Gateway| {
            let payment: AttestedPayment = decode(&gateway.attested("payments", &fare).ok()?.json).ok()?;
            payment.verify(&fare, &*shared.trust.recent_directory(gateway).ok()?, &Zip215).ok()
        };
        self.blocking(move |shared| shared.gateways.in_turn().iter().find_map(|it| prove(&shared, it))).await
    }
}

impl Shared {
    fn hear_governance(self: &Arc<Self>, patience: Duration) -> bool {
        let shared = self.clone();
        let heard = self.gateways.race(patience, move |gateway, wait, _| {
            shared.trust.hear_governance(gateway, wait).map_err(|why| Failure { why, next: Next::Others })
        });
        let is_own_fault = heard.as_ref().is_err_and(|failures| failures.iter().any(|it| it.why.is::<OwnFault>()));
        self.is_refused.store(is_own_fault, Relaxed);
        heard.inspect_err(|failures| failures.iter().for_each(|it| tracing::warn!("{:#}", it.why))).is_ok()
    }

    /// Apart from the taps, so that none waits for the disk between its receipt and the barrier.
    fn save_directory(&self) {
        let mut saved = self.saved_version.lock().expect("nothing panics under this lock");
        if let Some(heard) = self.trust.heard().filter(|(_, directory)| *saved != Some(directory.version)) {
            *saved = Some(heard.1.version);
            let kept = save_whole(&self.directory_file, &seal(&heard));
            kept.unwrap_or_else(|why| tracing::warn!("the directory cannot be kept: {why}"));
        }
    }

    fn send(self: Arc<Self>, fare: Transaction) -> Result<Verdict, Vec<Failure>> {
        let shared = self.clone();
        self.gateways.race(PATIENCE, move |gateway, wait, hedged_after| {
            let answer = gateway.send(&fare, wait, hedged_after)?;
            let next = match (answer.hedge_after, answer.retry_after) {
                _ if is_refusal(&fare, answer.status, &answer.json) => Next::Refused,
                (Some(after), _) => Next::HedgeAfter(after),
                (_, Some(_)) if answer.json["code"] == "busy" => Next::Stop,
                (_, asked) => Next::Retry(asked.unwrap_or_default()),
            };
            shared.judge(&fare, &answer, gateway).map_err(|why| Failure { why, next })
        })
    }

    /// M3: the shard has forgotten it, and can no longer execute it. No rider waits for this.
    fn look_up(&self, fare: &Transaction) -> Result<Verdict, Vec<Failure>> {
        let ask = |gateway: &Gateway| {
            if let Ok(absence) = self.prove_absence(fare, gateway) {
                return Ok(Verdict::NeverExecuted(absence));
            }
            let answer = gateway.look_up(fare)?;
            let next = if matches!(answer.status, 401 | 403) { Next::Refused } else { Next::Others };
            self.judge(fare, &answer, gateway).map_err(|why| Failure { why, next })
        };
        let mut failures = Vec::new();
        self.gateways.in_turn().iter().find_map(|it| ask(it).map_err(|it| failures.push(it)).ok()).ok_or(failures)
    }

    /// M9: it counts only by the keys that sit now.
    fn prove_absence(&self, fare: &Transaction, gateway: &Gateway) -> Result<Verified<AttestedAbsence>> {
        let absence: AttestedAbsence = decode(&gateway.attested("absences", fare)?.json)?;
        ensure!(absence.claim == protocol::AbsenceClaim::of(fare), "the absence is another fare's");
        Ok(absence.verify(&*self.trust.recent_directory(gateway)?, &Zip215)?)
    }

    fn judge(&self, fare: &Transaction, Answer { status, json, .. }: &Answer, gateway: &Gateway) -> Result<Verdict> {
        ensure!(!json["receipt"].is_null(), "no receipt: the gateway says {status}, and {}", json["detail"]);
        match fare {
            Transaction::Transfer(_) => self.prove(fare, &json["receipt"], gateway).map(Verdict::Receipt),
            Transaction::Operation(_) => self.prove(fare, &json["receipt"], gateway).map(Verdict::OperationReceipt),
        }
    }

    fn prove<R: AnyReceipt>(
        &self,
        fare: &Transaction,
        receipt: &Value,
        gateway: &Gateway,
    ) -> Result<Box<(Verified<R>, SavedReceipt<R>)>> {
        let proven = self.trust.verify(decode(receipt)?, gateway)?;
        ensure!(R::settled(&proven.0).id == fare.id(), "the receipt is another fare's");
        Ok(proven.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::{Amount, Hash, Opening, Time, fixtures};

    /// f8-clients-15.
    #[test]
    fn a_directory_with_any_damaged_byte_is_dropped_and_one_of_format_8_is_read() {
        let genesis = fixtures::genesis(vec![Opening { accounts: 0, total: Amount::ZERO, root: Hash::ZERO }]);
        let heard = (Time(7), Arc::new(genesis.directory));
        let file = seal(&heard);
        assert!(unseal(&file) == Some(heard.clone()) && unseal(&codec::encode(&heard)) == Some(heard));
        for at in (0..file.len()).step_by(7) {
            let mut damaged = file.clone();
            damaged[at] ^= 1;
            assert!(unseal(&damaged).is_none(), "byte {at}");
        }
    }
}
