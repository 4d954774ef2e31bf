//! A fare gate, in full. It trusts the genesis and nothing else: not the gateway, and not any one validator.
//!
//! ```text
//! echo "0 250" | RIDGELINE_TOKEN=rlt_… cargo run --example gate -- http://127.0.0.1:8080 network/genesis.json gate-state toll1…
//! ```
//!
//! Each line of input is a tap: a demo wallet's number, and the fare. Each line of output is what the gate does. Three
//! rules keep a rider from paying twice, or riding free:
//!
//! 1. A signed fare is on disk before it is sent, and stays there until its outcome is final.
//! 2. While a card has such a fare, its next tap sends those same bytes again. It never signs anew.
//! 3. Only a receipt that the gate has verified itself opens the barrier.

use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use protocol::{
    Address, Amount, Committees, DEFAULT_LIFETIME, Epoch, GRACE, Genesis, Invalid, Receipt, SecretKey, SignedTransfer,
    Time, Transfer, Verified, Zip215, codec,
};
use serde_json::{Value, json};
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, UNIX_EPOCH};

/// How long the gateway may keep a rider waiting.
const WAIT_MS: u64 = 1000;
/// With no rider for this long, the gate turns to the fares whose outcome it does not know.
const LULL: Duration = Duration::from_secs(1);

struct Gate {
    http: ureq::Agent,
    url: String,
    token: String,
    genesis: Genesis,
    /// Grows as the shards change committees.
    committees: Committees,
    merchant: Address,
    unsettled: PathBuf,
    receipts: PathBuf,
}

fn main() -> Result<()> {
    let Ok([url, genesis, state, merchant]) = <[String; 4]>::try_from(Vec::from_iter(std::env::args().skip(1))) else {
        bail!("usage: gate GATEWAY_URL GENESIS_FILE STATE_FOLDER MERCHANT_ADDRESS");
    };
    let genesis: Genesis = serde_json::from_slice(&fs::read(genesis)?)?;
    let limit = Some(Duration::from_millis(2 * WAIT_MS));
    let mut gate = Gate {
        http: ureq::Agent::config_builder().http_status_as_error(false).timeout_global(limit).build().into(),
        url,
        token: std::env::var("RIDGELINE_TOKEN").context("set RIDGELINE_TOKEN")?,
        committees: Committees::new(&genesis),
        genesis,
        merchant: merchant.parse()?,
        unsettled: Path::new(&state).join("unsettled"),
        receipts: Path::new(&state).join("receipts"),
    };
    fs::create_dir_all(&gate.unsettled).and_then(|()| fs::create_dir_all(&gate.receipts))?;

    // A restart needs no code of its own: what was in mid-fare is in `unsettled`, like any unknown outcome.
    let (reader, taps) = mpsc::sync_channel(0);
    std::thread::spawn(move || std::io::stdin().lines().map_while(Result::ok).try_for_each(|tap| reader.send(tap)));
    loop {
        match taps.recv_timeout(LULL) {
            Ok(tap) => {
                let (wallet, fare) = tap.split_once(' ').context("a tap is a wallet's number and a fare")?;
                gate.tap(&SecretKey::derived("wallet", wallet.parse()?), Amount(fare.parse()?))?;
            }
            Err(RecvTimeoutError::Timeout) => gate.settle_old_fares()?,
            Err(RecvTimeoutError::Disconnected) => return gate.settle_old_fares(),
        }
    }
}

impl Gate {
    /// A real card signs for itself, and the gate never sees its key.
    fn tap(&mut self, card: &SecretKey, amount: Amount) -> Result<()> {
        let (payer, payee) = (Address(card.public()), self.merchant);
        let file = self.unsettled.join(payer.to_string());
        if !file.exists() {
            let mut nonce = [0; 16];
            aws_lc_rs::rand::fill(&mut nonce).ok().context("no randomness")?;
            let (reference, expiry) = ("gate-17".parse().map_err(anyhow::Error::msg)?, now() + DEFAULT_LIFETIME);
            let transfer = Transfer { network: self.genesis.network, payer, payee, amount, nonce, reference, expiry };
            save(&file, &codec::encode(&transfer.sign(card)))?;
        }
        match self.settle(&file)? {
            Some("paid") => println!("open"),
            Some(outcome) => println!("closed: {outcome}"),
            // To let the rider through all the same is a business decision. The fare may yet be paid either way.
            None => println!("closed: unknown, tap again"),
        }
        Ok(())
    }

    /// The rider has gone. A fare that turns out paid is owed a ride or a refund.
    fn settle_old_fares(&mut self) -> Result<()> {
        let files = fs::read_dir(&self.unsettled)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
        for file in files.iter().filter(|file| file.extension().is_none()) {
            match self.settle(file)? {
                Some(outcome) => println!("late: {outcome}"),
                // The next would fare no better, and a rider may be waiting.
                None => break,
            }
        }
        Ok(())
    }

    /// M4's word for the fare in `file`, or None while it is unknown.
    fn settle(&mut self, file: &Path) -> Result<Option<&'static str>> {
        let fare: SignedTransfer = codec::decode(&fs::read(file)?)?;
        // A gateway's "invalid" proves nothing, but the gate can see that for itself.
        let outcome = match fare.clone().verify(self.genesis.network, &Zip215).map(|_| self.ask(&fare)) {
            Err(_) => "invalid",
            Ok(Ok(Some(receipt))) => {
                save(&self.receipts.join(fare.transfer.id().to_string()), &codec::encode(&*receipt))?;
                receipt.settlement.outcome.word()
            }
            Ok(Ok(None)) => "never executed",
            Ok(Err(why)) => {
                eprintln!("{why:#}");
                return Ok(None);
            }
        };
        fs::remove_file(file)?;
        File::open(&self.unsettled)?.sync_all()?;
        Ok(Some(outcome))
    }

    /// None if the archive says that it never was executed. Any error leaves the outcome unknown.
    fn ask(&mut self, fare: &SignedTransfer) -> Result<Option<Verified<Receipt>>> {
        let Transfer { expiry, .. } = fare.transfer;
        let answer = if now() <= expiry + GRACE {
            let body = json!({ "bytes": BASE64.encode(codec::encode(fare)) });
            let request = self.http.post(format!("{}/v1/transfers?wait_ms={WAIT_MS}", self.url));
            read(request.header("Authorization", format!("Bearer {}", self.token)).send(body.to_string())?)?
        } else {
            // M3: the shard has forgotten it, and can no longer execute it.
            let (id, expiry) = (fare.transfer.id(), archive::calendar::show(expiry));
            let answer = self.get(&format!("/v1/transfers/{id}?expiry={expiry}&wait_ms={WAIT_MS}"))?;
            if answer["type"] == "urn:ridgeline:problem:not-found" {
                return Ok(None);
            }
            answer
        };
        ensure!(answer["receipt"].is_object(), "no receipt: {}", answer["detail"]);
        let receipt: Receipt = decode(&answer["receipt"])?;
        ensure!(receipt.transfer == fare.transfer, "the receipt is another transfer's");
        self.verify(receipt).map(Some)
    }

    /// M5: learns the shard's later committees as it needs them, each proven by an earlier one.
    fn verify(&mut self, receipt: Receipt) -> Result<Verified<Receipt>> {
        loop {
            let shard = match receipt.clone().verify(&self.committees, &Zip215) {
                Err(Invalid::UnknownCommittee(shard, _)) => shard,
                verdict => return verdict.context("the receipt is forged"),
            };
            let latest = |all: &Committees| all.lineage(shard).map_or(Epoch(0), |lineage| lineage.latest().epoch);
            let known = latest(&self.committees);
            let answer = self.get(&format!("/v1/shards/{shard}/committees?after={known}"))?;
            for introduction in answer["introductions"].as_array().into_iter().flatten() {
                self.committees.admit(&decode(introduction)?, &Zip215)?;
            }
            ensure!(latest(&self.committees) > known, "nobody vouches for the receipt's committee");
        }
    }

    fn get(&self, path: &str) -> Result<Value> {
        read(
            self.http
                .get(format!("{}{path}", self.url))
                .header("Authorization", format!("Bearer {}", self.token))
                .call()?,
        )
    }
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
    Ok(File::open(path.with_file_name(""))?.sync_all()?)
}

fn now() -> Time {
    Time(0) + UNIX_EPOCH.elapsed().unwrap_or_default()
}
