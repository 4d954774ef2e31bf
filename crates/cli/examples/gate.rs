//! A fare gate, in full. It trusts the genesis and nothing else: not the gateway, and not any one validator.
//!
//! ```text
//! echo "0 250" | RIDGELINE_TOKEN=rlt_… cargo run --example gate -- http://127.0.0.1:8080 network/genesis.json gate-state toll1…
//! ```
//!
//! Each line of input is a tap: a demo wallet's number, and the fare. Each line of output is what the gate does. It
//! follows the rules of "One ride, one charge" in docs/gateway.md, which the comments cite by number. Its folder has:
//!
//! ```text
//! unsettled/CARD        the card's signed fare, from before it is sent until it is settled
//! owed/CARD-PRICE-ID    a paid fare, until the barrier has opened for it
//! receipts/ID           every receipt, as `ridgeline verify` and the SDK read it
//! directory             who sits where, as governance last proved it, so that the gate can start while that is down
//! ```
//!
//! `RIDGELINE_TRUSTED_GATEWAY` is the URL of a gateway whose "never executed" settles a fare. By default there is none.

use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use protocol::{
    Address, Amount, Committees, DEFAULT_LIFETIME, Directory, Epoch, GRACE, Genesis, Header, Height, HistoryRoot,
    Reading, Receipt, SecretKey, ShardId, SignedTransfer, Time, Transfer, Verified, Zip215, codec,
};
use serde_json::{Value, json};
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, SyncSender};
use std::thread;
use std::time::{Duration, UNIX_EPOCH};

/// How long the gateway may keep a rider waiting.
const WAIT_MS: u64 = 1000;
/// Between two rounds of asking after the unsettled fares.
const PAUSE: Duration = Duration::from_secs(1);
/// An older header of governance may hide a change of keys.
const RECENT: Duration = Duration::from_secs(10);
/// The gate asks governance this often, since a thief would tell it no news. A rider waits this little for that.
const REFRESH: Duration = Duration::from_secs(60);
const REFRESH_WAIT_MS: u64 = 200;

struct Gate {
    gateways: Gateways,
    genesis: Genesis,
    /// Grows as the shards change committees.
    committees: Committees,
    /// With the time at which governance proved it.
    directory: Option<(Time, Directory)>,
    directory_file: PathBuf,
    /// When governance was last asked, whether or not it answered.
    asked_at: Time,
    merchant: Address,
    unsettled: PathBuf,
    owed: PathBuf,
    receipts: PathBuf,
}

#[derive(Clone)]
struct Gateways {
    http: ureq::Agent,
    url: String,
    /// Rule 4.
    trusted: Option<String>,
    token: String,
}

/// What has been said of a fare.
enum Answer {
    /// It is not verified yet.
    Receipt(Box<Receipt>),
    /// By the trusted gateway.
    NeverExecuted,
}

enum Event {
    Tap(String),
    /// Of the fare in that file, whose rider is not at the gate.
    Late(PathBuf, Box<SignedTransfer>, Answer),
    End,
}

fn main() -> Result<()> {
    let Ok([url, genesis, state, merchant]) = <[String; 4]>::try_from(Vec::from_iter(std::env::args().skip(1))) else {
        bail!("usage: gate GATEWAY_URL GENESIS_FILE STATE_FOLDER MERCHANT_ADDRESS");
    };
    let genesis: Genesis = serde_json::from_str(&input::read_text(genesis)?)?;
    let limit = Some(Duration::from_millis(2 * WAIT_MS));
    let directory_file = Path::new(&state).join("directory");
    let mut gate = Gate {
        gateways: Gateways {
            http: ureq::Agent::config_builder().http_status_as_error(false).timeout_global(limit).build().into(),
            url,
            trusted: std::env::var("RIDGELINE_TRUSTED_GATEWAY").ok().filter(|url| !url.is_empty()),
            token: std::env::var("RIDGELINE_TOKEN").context("set RIDGELINE_TOKEN")?,
        },
        committees: Committees::new(&genesis),
        directory: fs::read(&directory_file).ok().and_then(|bytes| codec::decode(&bytes).ok()),
        directory_file,
        asked_at: Time(0),
        genesis,
        merchant: merchant.parse()?,
        unsettled: Path::new(&state).join("unsettled"),
        owed: Path::new(&state).join("owed"),
        receipts: Path::new(&state).join("receipts"),
    };
    [&gate.unsettled, &gate.owed, &gate.receipts].into_iter().try_for_each(fs::create_dir_all)?;
    // Ahead of the first rider. A new gate can charge nobody before that, so it tries harder, and again at each tap.
    let (tries, wait_ms) = if gate.directory.is_some() { (1, REFRESH_WAIT_MS) } else { (10, WAIT_MS) };
    let _ = (0..tries).any(|_| gate.hear_governance(wait_ms).inspect_err(|why| eprintln!("{why:#}")).is_ok());

    // A restart needs no code of its own: what was in mid-fare is in `unsettled` or in `owed`.
    let (reader, events) = mpsc::sync_channel(0);
    let (gateways, unsettled, asker) = (gate.gateways.clone(), gate.unsettled.clone(), reader.clone());
    thread::spawn(move || {
        for round in 0.. {
            thread::sleep(PAUSE);
            ask_after_unsettled(&gateways, &unsettled, round, &asker).unwrap_or_else(|why| eprintln!("{why:#}"));
        }
    });
    thread::spawn(move || {
        let taps = std::io::stdin().lines().map_while(Result::ok).map(Event::Tap);
        taps.chain([Event::End]).try_for_each(|event| reader.send(event)).is_ok()
    });
    loop {
        match events.recv()? {
            Event::Tap(tap) => {
                let (wallet, fare) = tap.split_once(' ').context("a tap is a wallet's number and a fare")?;
                gate.tap(&SecretKey::derived("wallet", wallet.parse()?), Amount(fare.parse()?))?;
            }
            Event::Late(file, fare, answer) => {
                if let Some(outcome) = gate.settle(&file, &fare, Ok(answer))? {
                    println!("late: {outcome}");
                }
            }
            Event::End => return Ok(()),
        }
    }
}

/// Rule 5. It runs on a thread of its own, so that no rider waits for another's fare. Those past their grace take
/// turns, one in each round, since the others must be asked after while their shards still remember them.
fn ask_after_unsettled(gateways: &Gateways, folder: &Path, round: usize, gate: &SyncSender<Event>) -> Result<()> {
    let fares = files_in(folder)?.into_iter().filter_map(|file| Some((load(&file).ok()?, file)));
    let (old, young): (Vec<_>, Vec<_>) = fares.partition(|(fare, _)| is_past_grace(fare));
    // Rule 1: one of them may have been saved this instant.
    sync(folder)?;
    for (fare, file) in young.iter().chain(old.get(round % old.len().max(1))) {
        match gateways.ask(fare) {
            Ok(answer) => gate.send(Event::Late(file.clone(), Box::new(fare.clone()), answer))?,
            Err(why) => complain(file, fare, &why),
        }
    }
    Ok(())
}

impl Gate {
    fn tap(&mut self, card: &SecretKey, amount: Amount) -> Result<()> {
        let payer = Address(card.public());
        let outcome = if self.owed_ride(payer, amount)?.is_some() { "paid" } else { self.charge(card, amount)? };
        match self.owed_ride(payer, amount)? {
            // Rule 2: in this order, a kill may give a ride away, and never charges twice.
            Some(ride) => {
                println!("open");
                fs::remove_file(ride)?;
                sync(&self.owed)?;
            }
            None => println!("closed: {outcome}"),
        }
        Ok(())
    }

    fn owed_ride(&self, payer: Address, amount: Amount) -> Result<Option<PathBuf>> {
        let start = format!("{payer}-{}-", amount.0);
        let is_theirs = |file: &PathBuf| file.file_name().is_some_and(|it| it.to_string_lossy().starts_with(&start));
        Ok(files_in(&self.owed)?.into_iter().find(is_theirs))
    }

    /// Returns what the rider is told. A real card signs for itself, and the gate never sees its key.
    fn charge(&mut self, card: &SecretKey, amount: Amount) -> Result<&'static str> {
        const UNKNOWN: &str = "unknown, tap again";
        const BARRED: &str = "barred until an earlier fare is settled, see staff";
        let (payer, payee, network) = (Address(card.public()), self.merchant, self.genesis.network);
        let file = self.unsettled.join(payer.to_string());

        // Rule 3: nothing new is signed until the card's earlier fare is settled.
        if file.try_exists()? {
            // What is in a damaged file, or is another network's, may have been paid all the same.
            let Some(earlier) = load(&file).ok().filter(|fare| fare.clone().verify(network, &Zip215).is_ok()) else {
                eprintln!("{} is damaged, or of another network", file.display());
                return Ok(BARRED);
            };
            match self.settle(&file, &earlier, self.gateways.ask(&earlier))? {
                None => return Ok(if is_past_grace(&earlier) { BARRED } else { UNKNOWN }),
                Some(outcome) if earlier.transfer.amount == amount => return Ok(outcome),
                Some(outcome) => println!("late: {outcome}"),
            }
        }

        // G1: a rider is not charged by a gate that could believe no receipt.
        if self.directory.is_none() && self.hear_governance(WAIT_MS).inspect_err(|why| eprintln!("{why:#}")).is_err() {
            return Ok(UNKNOWN);
        }
        let mut nonce = [0; 16];
        aws_lc_rs::rand::fill(&mut nonce).ok().context("no randomness")?;
        let (reference, expiry) = ("gate-17".parse().map_err(anyhow::Error::msg)?, now() + DEFAULT_LIFETIME);
        let fare = Transfer { network, payer, payee, amount, nonce, reference, expiry }.sign(card);
        // A gateway's "invalid" proves nothing, but the gate can see that for itself.
        if fare.clone().verify(network, &Zip215).is_err() {
            return Ok("invalid");
        }
        save(&file, &codec::encode(&fare))?;
        Ok(self.settle(&file, &fare, self.gateways.ask(&fare))?.unwrap_or(UNKNOWN))
    }

    /// Rule 4: returns the outcome, if `answer` settles the fare in `file`.
    fn settle(&mut self, file: &Path, fare: &SignedTransfer, answer: Result<Answer>) -> Result<Option<&'static str>> {
        let (Transfer { payer, amount, .. }, id) = (&fare.transfer, fare.transfer.id());
        let verified = answer.and_then(|answer| match answer {
            Answer::Receipt(receipt) => self.verify(*receipt).map(Some),
            // Of a damaged fare, it would be the answer to another question.
            Answer::NeverExecuted => Ok(fare.clone().verify(self.genesis.network, &Zip215).map(|_| None)?),
        });
        let Ok(receipt) = verified.inspect_err(|why| complain(file, fare, why)) else { return Ok(None) };
        if let Some(receipt) = &receipt {
            let file = serde_json::to_vec_pretty(&client::SavedReceipt::new(receipt, &self.committees))?;
            save(&self.receipts.join(id.to_string()), &file)?;
        }
        // A tap or the operator may have settled it while the answer was on its way.
        if load(file).ok().as_ref() != Some(fare) {
            return Ok(None);
        }
        let outcome = receipt.map_or("never executed", |receipt| receipt.settlement.outcome.word());
        if outcome == "paid" {
            fs::rename(file, self.owed.join(format!("{payer}-{}-{id}", amount.0)))?;
            sync(&self.owed)?;
        } else {
            fs::remove_file(file)?;
        }
        sync(&self.unsettled)?;
        Ok(Some(outcome))
    }

    /// M5: a receipt counts if the keys that sit have signed it, or vouch for its block.
    fn verify(&mut self, receipt: Receipt) -> Result<Verified<Receipt>> {
        let signed = receipt.anchor.certified.header.clone();
        // One shard's old keys must not answer for another's accounts. But the account may have moved.
        let is_enough = |(time, known): &(Time, Directory)| {
            known.shard_of(&receipt.transfer.payer) == signed.shard || now().distance(*time) <= RECENT
        };
        if !self.directory.as_ref().is_some_and(is_enough) {
            self.hear_governance(WAIT_MS)?;
        } else if now().distance(self.asked_at) > REFRESH {
            // Fares flow while governance is down.
            self.hear_governance(REFRESH_WAIT_MS).unwrap_or_else(|why| eprintln!("{why:#}"));
        }
        self.meet_signers(&signed)?;
        let receipt = receipt.verify(&self.committees, &Zip215).context("the receipt is forged")?;
        if self.has_left(&signed) {
            let (history, block) = (self.history_of(signed.shard)?, receipt.anchor.header());
            let span = format!("height={}&until={}&wait_ms={WAIT_MS}", block.height, history.height);
            let proof = decode(&self.get(&format!("/v1/shards/{}/history-proof?{span}", signed.shard))?);
            let is_included = proof.is_ok_and(|proof| history.includes(block, &proof).is_ok());
            ensure!(is_included, "its keys have left, and nothing shows that its block is in the shard's history");
        }
        Ok(receipt)
    }

    fn hear_governance(&mut self, wait_ms: u64) -> Result<()> {
        self.asked_at = now();
        let answer = self.get(&format!("/v1/directory?wait_ms={wait_ms}"))?;
        let (directory, reading): (Directory, _) = (decode(&answer)?, self.reading(&answer["reading"])?);
        let Header { shard, time, .. } = reading.at.header;
        ensure!(shard == ShardId::GOVERNANCE && now().distance(time) <= RECENT, "no recent word of governance");
        ensure!(directory.hash() == reading.roots.directory, "the directory is forged");
        let is_older = self.directory.as_ref().is_some_and(|(_, known)| known.version > directory.version);
        ensure!(!is_older && !directory.committees.is_empty(), "the directory is out of date");
        save(&self.directory_file, &codec::encode(self.directory.insert((time, directory))))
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
        self.gateways.get(&self.gateways.url, path)
    }
}

impl Gateways {
    /// Any error leaves the fare unsettled.
    fn ask(&self, fare: &SignedTransfer) -> Result<Answer> {
        if !is_past_grace(fare) {
            let body = json!({ "bytes": BASE64.encode(codec::encode(fare)) });
            let request = self.http.post(format!("{}/v1/transfers?wait_ms={WAIT_MS}", self.url));
            return receipt_of(fare, &read(self.with_headers(request).send(body.to_string())?)?);
        }
        // M3: the shard has forgotten it, and can no longer execute it.
        let (id, expiry) = (fare.transfer.id(), archive::calendar::show(fare.transfer.expiry));
        let look_up = |url: &String| {
            let request = self.http.get(format!("{url}/v1/transfers/{id}?expiry={expiry}&wait_ms={WAIT_MS}"));
            // A receipt shows the rider's balance, so it is only for whoever has the signed fare.
            let request = self.with_headers(request).header("Transfer-Signature", fare.signature.to_string());
            let answer = read(request.call()?)?;
            let is_denied = answer["type"] == "urn:ridgeline:problem:not-found";
            if is_denied && self.trusted.as_ref() == Some(url) {
                Ok(Answer::NeverExecuted)
            } else {
                receipt_of(fare, &answer)
            }
        };
        match &self.trusted {
            Some(trusted) if *trusted != self.url => look_up(trusted).or_else(|_| look_up(&self.url)),
            _ => look_up(&self.url),
        }
    }

    fn get(&self, url: &str, path: &str) -> Result<Value> {
        read(self.with_headers(self.http.get(format!("{url}{path}"))).call()?)
    }

    /// A gate reads no balance, so it keeps no read token.
    fn with_headers<B>(&self, request: ureq::RequestBuilder<B>) -> ureq::RequestBuilder<B> {
        request.header("Authorization", format!("Bearer {}", self.token)).header("Read-Token", "none")
    }
}

fn receipt_of(fare: &SignedTransfer, answer: &Value) -> Result<Answer> {
    ensure!(answer["receipt"].is_object(), "no receipt: the gateway says {}", answer["detail"]);
    let receipt: Receipt = decode(&answer["receipt"])?;
    ensure!(receipt.transfer == fare.transfer, "the receipt is another transfer's");
    Ok(Answer::Receipt(Box::new(receipt)))
}

/// With what the operator needs to look it up.
fn complain(file: &Path, fare: &SignedTransfer, why: &anyhow::Error) {
    let (id, expiry) = (fare.transfer.id(), archive::calendar::show(fare.transfer.expiry));
    eprintln!("{} is unsettled (id {id}, expiry {expiry}): {why:#}", file.display());
}

fn is_past_grace(fare: &SignedTransfer) -> bool {
    now() > fare.transfer.expiry + GRACE
}

fn read(response: ureq::http::Response<ureq::Body>) -> Result<Value> {
    Ok(serde_json::from_slice(&response.into_body().read_to_vec()?)?)
}

fn decode<T: borsh::BorshDeserialize>(json: &Value) -> Result<T> {
    Ok(codec::decode(&BASE64.decode(json["bytes"].as_str().context("no bytes")?)?)?)
}

/// Whole or not at all, and safe from a power cut when it returns.
fn save(path: &Path, bytes: &[u8]) -> Result<()> {
    let draft = path.with_extension("new");
    File::create(&draft).and_then(|mut file| file.write_all(bytes).and_then(|()| file.sync_all()))?;
    fs::rename(draft, path)?;
    sync(&path.with_file_name(""))
}

fn sync(folder: &Path) -> Result<()> {
    Ok(File::open(folder)?.sync_all()?)
}

fn load(file: &Path) -> Result<SignedTransfer> {
    Ok(codec::decode(&fs::read(file)?)?)
}

/// Without the drafts that `save` was cut short in.
fn files_in(folder: &Path) -> Result<Vec<PathBuf>> {
    let files = fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    Ok(files.into_iter().filter(|file| file.extension().is_none()).collect())
}

fn now() -> Time {
    Time(0) + UNIX_EPOCH.elapsed().unwrap_or_default()
}
