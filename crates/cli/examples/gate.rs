//! A fare gate, in full. It trusts the genesis and nothing else: not the gateway, and not any one validator.
//!
//! ```text
//! export RIDGELINE_TOKEN=rlt_… RIDGELINE_REFUNDS=http://127.0.0.1:8090 RIDGELINE_REFUNDS_TOKEN=rlt_…
//! echo "0 250" | cargo run --example gate -- http://127.0.0.1:8080 network/genesis.json gate-state toll1…
//! ```
//!
//! Each line of input is a tap: a demo wallet's number, and the fare. Each line of output is what the gate does. The
//! rules of docs/gates.md are in `client::gate`. This file reaches a gateway for it, and verifies the answers. It adds
//! `directory` to the gate's folder, so that it can start while governance is down.
//!
//! `RIDGELINE_REFUNDS` is the merchant's `ridgeline refund-service`, with a token of its own. In their place, `RIDGELINE_TILL`
//! has the gate sign refunds itself. That is a demo wallet's number, a colon, and the id of the merchant's card for that key.

use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use client::gate::{
    Charge, Gate, GateOptions, Ledger, RefundService, Till, Verdict, is_past_grace, is_refusal, save_whole,
};
use client::{AnyReceipt, SavedReceipt};
use protocol::{
    Address, Amount, AttestedAbsence, AttestedPayment, Committees, Directory, Epoch, Genesis, Header, Height,
    HistoryRoot, Reading, SecretKey, ShardId, Time, Transaction, Transfer, Verified, Zip215, codec,
};
use serde_json::{Value, json};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, thread};

/// How long the gateway may keep a rider waiting.
const WAIT_MS: u64 = 1000;
/// Between two rounds of asking after the unsettled fares.
const PAUSE: Duration = Duration::from_secs(1);
/// An older header of governance may hide a change of keys.
const RECENT: Duration = Duration::from_secs(10);
/// The gate asks governance this often, since a thief would tell it no news.
const REFRESH: Duration = Duration::from_secs(60);
/// How long a gate that knows the directory waits for a newer one when it starts.
const START_WAIT_MS: u64 = 200;

struct Remote {
    gateways: Gateways,
    trust: Mutex<Trust>,
    directory_file: PathBuf,
}

/// What the gate has verified of who sits where.
struct Trust {
    gateways: Gateways,
    /// Grows as the shards change committees.
    committees: Committees,
    /// With the time at which governance proved it.
    directory: Option<(Time, Directory)>,
    is_saved: bool,
    /// When governance was last asked, whether or not it answered.
    asked_at: Time,
}

#[derive(Clone)]
struct Gateways {
    http: ureq::Agent,
    url: String,
    token: String,
}

fn main() -> Result<()> {
    let Ok([url, genesis, state, merchant]) = <[String; 4]>::try_from(Vec::from_iter(std::env::args().skip(1))) else {
        bail!("usage: gate GATEWAY_URL GENESIS_FILE STATE_FOLDER MERCHANT_ADDRESS");
    };
    monitor::log_to_stderr();
    let genesis: Genesis = serde_json::from_str(&input::read_text(genesis)?)?;
    let limit = Some(Duration::from_millis(2 * WAIT_MS));
    let directory_file = Path::new(&state).join("directory");
    let gateways = Gateways {
        http: ureq::Agent::config_builder().http_status_as_error(false).timeout_global(limit).build().into(),
        url,
        token: setting("RIDGELINE_TOKEN").context("set RIDGELINE_TOKEN")?,
    };
    // After a recovery, the folder has the directory of the network before.
    let is_ours =
        |(_, kept): &(Time, Directory)| kept.committees.first().is_some_and(|it| it.scope.network == genesis.network);
    let trust = Trust {
        gateways: gateways.clone(),
        committees: Committees::new(&genesis),
        directory: fs::read(&directory_file).ok().and_then(|bytes| codec::decode(&bytes).ok()).filter(is_ours),
        is_saved: true,
        asked_at: Time(0),
    };
    let mut options = GateOptions::new(genesis.network, merchant.parse()?);
    options.reference = "gate-17".parse().map_err(anyhow::Error::msg)?;
    if let Some(url) = setting("RIDGELINE_REFUNDS") {
        let token = setting("RIDGELINE_REFUNDS_TOKEN").filter(|it| it.trim() != gateways.token.trim());
        let token = token.context("set RIDGELINE_REFUNDS_TOKEN to a token for the refund service alone")?;
        options.refunds = Some(RefundService::new(&url, &token)?);
    }
    if let Some(till) = setting("RIDGELINE_TILL") {
        let (wallet, card) = till.split_once(':').context("RIDGELINE_TILL must be WALLET:CARD")?;
        let under = Some(card.parse().map_err(anyhow::Error::msg)?);
        options.till = Some(Till { key: SecretKey::derived("wallet", wallet.parse()?), under });
    }
    let has_refunds = options.refunds.is_some() || options.till.is_some();
    ensure!(has_refunds, "set RIDGELINE_REFUNDS to the URL of the merchant's `ridgeline refund-service`");
    // Ahead of the first rider. A new gate can charge nobody before that, so it tries harder, and again at each tap.
    let (tries, wait_ms) = if trust.directory.is_some() { (1, START_WAIT_MS) } else { (10, WAIT_MS) };
    let gate = Arc::new(Gate::open(state.as_ref(), Remote { gateways, trust: trust.into(), directory_file }, options)?);
    let _ = (0..tries).any(|_| gate.ledger.trust().try_governance(wait_ms));
    gate.ledger.save_directory();

    // On a thread of its own, so that no rider waits for another's fare.
    let runtime = Arc::new(tokio::runtime::Builder::new_current_thread().build()?);
    let (asker, beside) = (gate.clone(), runtime.clone());
    thread::spawn(move || {
        loop {
            thread::sleep(PAUSE);
            let asked = beside.block_on(asker.ask_after_unsettled(|_, charge| println!("late: {charge}")));
            asked.unwrap_or_else(log);
            asker.ledger.follow_governance().unwrap_or_else(|why| log(format_args!("{why:#}")));
            asker.ledger.save_directory();
        }
    });
    for tap in io::stdin().lines().map_while(Result::ok) {
        let (wallet, fare) = tap.split_once(' ').context("a tap is a wallet's number and a fare")?;
        // A real card signs for itself, and the gate never sees its key.
        let (card, mut barrier) = (SecretKey::derived("wallet", wallet.parse()?), io::stdout().lock());
        let (address, mut is_open) = (Address(card.public()), false);
        let (sign, open) =
            (|fare: Transfer| Ok(fare.sign(&card)), || writeln!(barrier, "open").map(|()| is_open = true));
        let tapped = runtime.block_on(gate.tap(address, Amount(fare.parse()?), sign, open));
        if is_open {
            // A fare that cannot be forgotten would open the barrier again, and then be refunded.
            tapped?;
        } else {
            // As on a full disk. The gate goes on, since it may have fares to report.
            let charge = tapped.inspect_err(|why| log(why)).unwrap_or(Charge::Refused);
            writeln!(barrier, "closed: {}", gate.advice(address, charge))?;
        }
    }
    Ok(())
}

/// Unlike `eprintln!`, it does not panic if the log's disk is full.
fn log(line: impl std::fmt::Display) {
    let _ = writeln!(io::stderr(), "{line}");
}

fn setting(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}

impl Ledger for Remote {
    async fn ask(&self, fare: &Transaction) -> Option<Verdict> {
        // With what the operator needs to look it up.
        let (id, expiry) = (fare.id(), archive::calendar::show(fare.expiry()));
        self.verdict(fare)
            .await
            .inspect_err(|why| log(format_args!("no proof of {id} (expiry {expiry}): {why:#}")))
            .ok()
    }

    async fn can_verify(&self) -> bool {
        let mut trust = self.trust();
        trust.directory.is_some() || trust.try_governance(WAIT_MS)
    }

    async fn prove_paid(&self, fare: &Transaction) -> Option<Verified<AttestedPayment>> {
        let payment: AttestedPayment = decode(&self.gateways.attested("payments", fare).ok()?).ok()?;
        payment.verify(fare, self.trust().recent_directory().ok()?, &Zip215).ok()
    }
}

impl Remote {
    /// No tap waits for the answer.
    fn follow_governance(&self) -> Result<()> {
        if now().distance(self.trust().asked_at) <= REFRESH {
            return Ok(());
        }
        self.trust().asked_at = now();
        let answer = self.gateways.get(&format!("/v1/directory?wait_ms={WAIT_MS}"))?;
        self.trust().admit_directory(&answer)
    }

    /// Apart from the taps, so that none waits for the disk between its receipt and the barrier.
    fn save_directory(&self) {
        let mut trust = self.trust();
        let is_saved = std::mem::replace(&mut trust.is_saved, true);
        let bytes = trust.directory.as_ref().filter(|_| !is_saved).map(codec::encode);
        drop(trust);
        if let Some(Err(why)) = bytes.map(|it| save_whole(&self.directory_file, &it)) {
            log(format_args!("the directory cannot be kept: {why}"));
        }
    }

    /// Any error leaves the fare unsettled.
    async fn verdict(&self, fare: &Transaction) -> Result<Verdict> {
        if !is_past_grace(fare) {
            // The gate asks after several at once, so this must not block.
            let (gateways, sent) = (self.gateways.clone(), fare.clone());
            let (status, answer) = tokio::task::spawn_blocking(move || gateways.send(&sent)).await??;
            return self.judge(fare, status, &answer, is_refusal(fare, status, &answer));
        }
        // M3: the shard has forgotten it, and can no longer execute it.
        if let Ok(absence) = self.prove_absence(fare) {
            return Ok(Verdict::NeverExecuted(absence));
        }
        let (status, answer) = self.gateways.look_up(fare)?;
        self.judge(fare, status, &answer, matches!(status, 401 | 403))
    }

    /// M9: it counts only by the keys that sit now.
    fn prove_absence(&self, fare: &Transaction) -> Result<Verified<AttestedAbsence>> {
        let absence: AttestedAbsence = decode(&self.gateways.attested("absences", fare)?)?;
        Ok(absence.verify(self.trust().recent_directory()?, &Zip215)?)
    }

    fn judge(&self, fare: &Transaction, status: u16, answer: &Value, is_refused: bool) -> Result<Verdict> {
        if is_refused {
            log(format_args!("this gate is refused: the gateway says {status}, and {}", answer["detail"]));
            return Ok(Verdict::Refused);
        }
        ensure!(!answer["receipt"].is_null(), "no receipt: the gateway says {status}, and {}", answer["detail"]);
        match fare {
            Transaction::Transfer(_) => self.prove(fare, &answer["receipt"]).map(Verdict::Receipt),
            Transaction::Operation(_) => self.prove(fare, &answer["receipt"]).map(Verdict::OperationReceipt),
        }
    }

    fn prove<R: AnyReceipt>(&self, fare: &Transaction, receipt: &Value) -> Result<Box<(Verified<R>, SavedReceipt<R>)>> {
        let mut trust = self.trust();
        let receipt = trust.verify(decode(receipt)?)?;
        ensure!(R::settled(&receipt).id == fare.id(), "the receipt is another fare's");
        let saved = SavedReceipt::new(&receipt, &trust.committees);
        Ok(Box::new((receipt, saved)))
    }

    fn trust(&self) -> MutexGuard<'_, Trust> {
        self.trust.lock().expect("nothing panics under this lock")
    }
}

impl Trust {
    fn try_governance(&mut self, wait_ms: u64) -> bool {
        self.hear_governance(wait_ms).inspect_err(|why| log(format_args!("{why:#}"))).is_ok()
    }

    /// M5: a receipt counts if the keys that sit have signed it, or vouch for its block.
    fn verify<R: AnyReceipt>(&mut self, receipt: R) -> Result<Verified<R>> {
        let signed = receipt.anchor().certified.header.clone();
        // One shard's old keys must not answer for another's accounts. But the account may have moved.
        let is_enough = |(time, known): &(Time, Directory)| {
            known.shard_of(&receipt.account()) == signed.shard || now().distance(*time) <= RECENT
        };
        if !self.directory.as_ref().is_some_and(is_enough) {
            self.try_governance(WAIT_MS);
            ensure!(self.directory.as_ref().is_some_and(is_enough), "nothing shows that its shard has the account");
        }
        self.meet_signers(&signed)?;
        let receipt = receipt.verified(&self.committees).context("the receipt is forged")?;
        if self.has_left(&signed) {
            let (history, block) = (self.history_of(signed.shard)?, receipt.anchor().header());
            let span = format!("height={}&until={}&wait_ms={WAIT_MS}", block.height, history.height);
            let proof = decode(&self.get(&format!("/v1/shards/{}/history-proof?{span}", signed.shard))?);
            let is_included = proof.is_ok_and(|proof| history.includes(block, &proof).is_ok());
            ensure!(is_included, "its keys have left, and nothing shows that its block is in the shard's history");
        }
        Ok(receipt)
    }

    fn recent_directory(&mut self) -> Result<&Directory> {
        let is_recent = |(time, _): &&(Time, Directory)| now().distance(*time) <= RECENT;
        if self.directory.as_ref().filter(is_recent).is_none() {
            self.hear_governance(WAIT_MS)?;
        }
        Ok(&self.directory.as_ref().filter(is_recent).context("no recent word of governance")?.1)
    }

    fn hear_governance(&mut self, wait_ms: u64) -> Result<()> {
        self.asked_at = now();
        self.admit_directory(&self.get(&format!("/v1/directory?wait_ms={wait_ms}"))?)
    }

    fn admit_directory(&mut self, answer: &Value) -> Result<()> {
        let (directory, reading): (Directory, _) = (decode(answer)?, self.reading(&answer["reading"])?);
        let Header { shard, time, .. } = reading.at.header;
        ensure!(shard == ShardId::GOVERNANCE, "no word of governance");
        ensure!(directory.hash() == reading.roots.directory, "the directory is forged");
        let is_older = self.directory.as_ref().is_some_and(|(_, known)| known.version > directory.version);
        ensure!(!is_older && !directory.committees.is_empty(), "the directory is out of date");
        // A gate whose clock has gone wrong must still follow moves. Such a word does not count as recent.
        let time = if now().distance(time) <= RECENT { Some(time) } else { self.directory.as_ref().map(|it| it.0) };
        let time = time.context("no recent word of governance; check this machine's clock")?;
        self.is_saved &= self.directory.as_ref().is_some_and(|(_, known)| *known == directory);
        self.directory = Some((time, directory));
        Ok(())
    }

    fn reading(&mut self, json: &Value) -> Result<Verified<Reading>> {
        let reading: Reading = decode(json)?;
        self.meet_signers(&reading.at.header)?;
        let reading = reading.verify(&self.committees, &Zip215)?;
        ensure!(!self.has_left(&reading.at.header), "it is signed by keys that have left");
        Ok(reading)
    }

    /// As governance recorded it when the shard retired, or else as the shard's present keys sign it.
    fn history_of(&mut self, shard: ShardId) -> Result<HistoryRoot> {
        if let Some(notice) = self.directory.as_ref().and_then(|(_, known)| known.retirement(shard)) {
            return Ok(notice.history);
        }
        let answer = self.get(&format!("/v1/shards/{shard}/reading?wait_ms={WAIT_MS}"))?;
        let present = self.reading(&answer["reading"])?.into_inner().at.header;
        ensure!(present.shard == shard, "the reading is another shard's");
        Ok(HistoryRoot { height: Height(present.height.0.saturating_sub(1)), root: present.history })
    }

    /// Of a verified header.
    fn has_left(&self, header: &Header) -> bool {
        let lineage = self.committees.lineage(header.shard).expect("it has vouched for the header");
        let is_gone = |(_, known): &(_, Directory)| lineage.require_present_keys(header, known).is_err();
        lineage.has_superseded(header) || self.directory.as_ref().is_some_and(is_gone)
    }

    /// Learns the shard's later committees as it needs them, each proven by an earlier one.
    fn meet_signers(&mut self, header: &Header) -> Result<()> {
        let shard = header.shard;
        let latest = |all: &Committees| all.lineage(shard).map_or(Epoch(0), |lineage| lineage.latest().epoch);
        let knows = |all: &Committees| all.lineage(shard).is_some_and(|lineage| lineage.signers_of(header).is_some());
        // Keys that have left can name successors of their own, from which no true committee follows.
        let listed = self.directory.as_ref().and_then(|(_, known)| known.committee(shard));
        let is_astray = self.committees.lineage(shard).zip(listed).is_some_and(|(it, listed)| !it.reaches(listed));
        if is_astray {
            self.committees.forget(shard);
        }
        while !knows(&self.committees) {
            let known = latest(&self.committees);
            let answer = self.get(&format!("/v1/shards/{shard}/committees?after={known}"))?;
            for introduction in answer["introductions"].as_array().into_iter().flatten() {
                self.committees.admit(&decode(introduction)?, &Zip215)?;
            }
            ensure!(latest(&self.committees) > known, "nobody vouches for the committee that signed it");
        }
        Ok(())
    }

    fn get(&self, path: &str) -> Result<Value> {
        self.gateways.get(path)
    }
}

impl Gateways {
    fn send(&self, fare: &Transaction) -> Result<(u16, Value)> {
        let request = self.http.post(format!("{}{}?wait_ms={WAIT_MS}", self.url, path_of(fare)));
        read(self.with_headers(request).send(json!({ "bytes": BASE64.encode(fare.to_bytes()) }).to_string())?)
    }

    fn look_up(&self, fare: &Transaction) -> Result<(u16, Value)> {
        let (path, id, expiry) = (path_of(fare), fare.id(), archive::calendar::show(fare.expiry()));
        let (url, network) = (&self.url, fare.network());
        let request = self.http.get(format!("{url}{path}/{id}?expiry={expiry}&network={network}&wait_ms={WAIT_MS}"));
        // A receipt shows the rider's balance, so it is only for whoever has the signed fare.
        read(self.with_headers(request).header("Transfer-Signature", fare.signature().to_string()).call()?)
    }

    fn attested(&self, kind: &str, fare: &Transaction) -> Result<Value> {
        let (account, id, expiry) = (fare.account(), fare.id(), archive::calendar::show(fare.expiry()));
        let url = format!("{}/v1/accounts/{account}/{kind}/{id}?expiry={expiry}&wait_ms={WAIT_MS}", self.url);
        let mut request = self.with_headers(self.http.get(url));
        if kind == "payments" {
            request = request.header("Signed-Bytes", BASE64.encode(fare.to_bytes()));
        }
        Ok(read(request.call()?)?.1)
    }

    fn get(&self, path: &str) -> Result<Value> {
        Ok(read(self.with_headers(self.http.get(format!("{}{path}", self.url))).call()?)?.1)
    }

    /// A gate reads no balance, so it keeps no read token.
    fn with_headers<B>(&self, request: ureq::RequestBuilder<B>) -> ureq::RequestBuilder<B> {
        request.header("Authorization", format!("Bearer {}", self.token)).header("Read-Token", "none")
    }
}

fn path_of(fare: &Transaction) -> &'static str {
    if let Transaction::Transfer(_) = fare { "/v1/transfers" } else { "/v1/operations" }
}

/// The status, and the body. That is null if it is a proxy's own page.
fn read(response: ureq::http::Response<ureq::Body>) -> Result<(u16, Value)> {
    let status = response.status().as_u16();
    Ok((status, serde_json::from_slice(&response.into_body().read_to_vec()?).unwrap_or_default()))
}

/// The look-up of an operation gives its receipt's bytes with no object around them.
fn decode<T: borsh::BorshDeserialize>(json: &Value) -> Result<T> {
    Ok(codec::decode(&BASE64.decode(json["bytes"].as_str().or(json.as_str()).context("no bytes")?)?)?)
}

fn now() -> Time {
    Time(0) + UNIX_EPOCH.elapsed().unwrap_or_default()
}
