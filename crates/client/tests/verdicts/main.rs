//! `verdicts.json`: good and forged inputs, each with the verdict that `docs/formats.md` gives it. Every verifier, in
//! any language, must reach the same. The verdicts are stated by hand, and judged here from the file's bytes alone.
//!
//! To write the file anew, run these tests with `UPDATE_VECTORS=1`.

mod balances;
mod deadlines;
mod forge;
mod keyed;
mod keys;
mod operations;
mod readings;
mod receipts;
mod sealed;

use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use borsh::BorshDeserialize;
use protocol::*;
use ridgeline_client::{BadReceipt, ReadToken, SavedReceipt, Summary};
use serde_json::{Value, json};
use std::sync::LazyLock;

static PINNED: LazyLock<Value> = LazyLock::new(|| {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/verdicts.json");
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(path, format!("{:#}\n", cases())).unwrap();
    }
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
});

fn cases() -> Value {
    json!({
        "about": [
            "docs/formats.md gives the rules. Bytes are hexadecimal. Every case begins anew from `genesis`.",
            "A `verdict` is `ok`, `Malformed` for bytes or text that do not decode, or the first step that fails.",
            "signatures: whether `signature` is good for `key` and `message`.",
            "addresses: whether `text` is an address, and if so of `key`.",
            "transfers: `bytes` are a SignedTransfer.",
            "receipts, readings: admit the `introductions` that `after` names, in order, and then verify `bytes`.",
            "The verdict is that of the first of these to fail. A true reading of an account shows `balance`.",
            "sealed_receipts: as receipts. In a good one, `signature` opens `balance`, or nothing if that is null.",
            "attested_balances: as readings, for the Reading `reading` and then its AttestedBalance `bytes`.",
            "directories: whether the Reading `reading` proves the Directory `bytes`.",
            "tokens: one story. Add each `receipt` or `reading` to a token that begins empty, and its text is `token`.",
            "operations: `bytes` are a SignedOperation. A good one has this `id`.",
            "operation_receipts: `bytes` are an OperationReceipt. A good one `shows` an outcome, the balance that",
            "`signature` opens, and the text of a token that has seen nothing else. Its `file` is the text that it is saved as.",
            "deadlines: `bytes` are a SignedTransfer. At `now_ms` it `shows` whether it can be paid, whether its shard may",
            "have forgotten it, and how long a gate may still open for it.",
            "readings_with_records, attested_balances_with_records: as without. A good one `shows` these of its account.",
        ],
        "genesis": forge::hex(&forge::genesis()),
        "signatures": keys::signatures(),
        "addresses": keys::addresses(),
        "transfers": keys::transfers(),
        "introductions": receipts::introductions(),
        "receipts": receipts::receipts(),
        "sealed_receipts": sealed::receipts(),
        "readings": readings::readings(),
        "attested_balances": balances::attested_balances(),
        "directories": readings::directories(),
        "tokens": readings::tokens(),
        "operations": operations::operations(),
        "operation_receipts": operations::receipts(),
        "deadlines": deadlines::deadlines(),
        "readings_with_records": operations::readings(),
        "attested_balances_with_records": operations::attested_balances(),
    })
}

/// The verdict's name.
struct Refused(String);

impl From<Invalid> for Refused {
    fn from(why: Invalid) -> Self {
        Self(format!("{why:?}").split('(').next().unwrap().into())
    }
}

fn malformed<E>(_: E) -> Refused {
    Refused("Malformed".into())
}

fn decode<T: BorshDeserialize>(bytes: &Value) -> Result<T, Refused> {
    codec::decode(&hex::decode(bytes.as_str().unwrap()).unwrap()).map_err(malformed)
}

fn genesis() -> Genesis {
    decode(&PINNED["genesis"]).ok().unwrap()
}

fn committees(case: &Value) -> Result<Committees, Refused> {
    let mut committees = Committees::new(&genesis());
    for name in case["after"].as_array().into_iter().flatten() {
        committees.admit(&decode(&PINNED["introductions"][name.as_str().unwrap()])?, &Zip215)?;
    }
    Ok(committees)
}

fn judge(section: &str, verify: impl Fn(&Value) -> Result<(), Refused>) {
    for case in PINNED[section].as_array().unwrap() {
        let verdict = verify(case).map_or_else(|Refused(name)| name, |()| "ok".into());
        assert_eq!(verdict, case["verdict"], "{section}: {}", case["name"]);
    }
}

#[test]
fn the_file_holds_these_cases() {
    assert!(*PINNED == cases(), "the cases have changed. If that is meant, see the top of verdicts/main.rs");
}

#[test]
fn signatures_get_their_verdicts() {
    for verifier in [&Zip215 as &dyn Verifier, &Portable] {
        judge("signatures", |case| {
            let (key, digest) = (decode(&case["key"])?, decode(&case["message"])?);
            Ok(verifier.require(&[Check { key, digest, signature: decode(&case["signature"])? }])?)
        });
    }
}

#[test]
fn addresses_get_their_verdicts() {
    judge("addresses", |case| {
        let address: Address = case["text"].as_str().unwrap().parse().map_err(malformed)?;
        assert_eq!(address.0.to_string(), case["key"]);
        Ok(())
    });
}

#[test]
fn transfers_get_their_verdicts() {
    judge("transfers", |case| {
        decode::<SignedTransfer>(&case["bytes"])?.verify(genesis().network, &Zip215)?;
        Ok(())
    });
}

#[test]
fn receipts_get_their_verdicts() {
    judge("receipts", |case| {
        let (mut committees, receipt) = (committees(case)?, decode::<Receipt>(&case["bytes"])?);
        let proof = BASE64.encode(codec::encode(&(&receipt, Vec::<Introduction>::new())));
        let saved: SavedReceipt = SavedReceipt {
            version: protocol::version::RECEIPT_LAYOUT,
            summary: Summary::of(&receipt),
            proof,
            needs_epoch: None,
        };
        match saved.verify_knowing(genesis().network, &mut committees) {
            Err(BadReceipt::Invalid(why)) => Err(why.into()),
            Err(BadReceipt::RetiredKeys(_)) => Ok(()),
            verified => verified.map(drop).map_err(malformed),
        }
    });
}

#[test]
fn sealed_receipts_get_their_verdicts_and_open_only_to_their_signature() {
    judge("sealed_receipts", |case| {
        let receipt = decode::<Receipt>(&case["bytes"])?.verify(&committees(case)?, &Zip215)?;
        let balance = receipt.settlement.balance.open(&decode(&case["signature"])?);
        assert_eq!(json!(balance.map(|balance| balance.to_string())), case["balance"]);
        Ok(())
    });
}

#[test]
fn readings_get_their_verdicts() {
    judge("readings", |case| {
        let committees = committees(case)?;
        let reading = decode::<Reading>(&case["bytes"])?.verify(&committees, &Zip215)?;
        assert_eq!(json!(reading.account.as_ref().map(|proof| proof.balance().to_string())), case["balance"]);
        Ok(())
    });
}

#[test]
fn attested_balances_get_their_verdicts() {
    judge("attested_balances", |case| {
        let committees = committees(case)?;
        let reading = decode::<Reading>(&case["reading"])?.verify(&committees, &Zip215)?;
        let attested = decode::<AttestedBalance>(&case["bytes"])?.verify(&reading, &committees, &Zip215)?;
        assert_eq!(attested.claim.balance.0.to_string(), case["balance"]);
        Ok(())
    });
}

#[test]
fn operations_and_their_receipts_get_their_verdicts() {
    judge("operations", |case| {
        let signed = decode::<SignedOperation>(&case["bytes"])?.verify(genesis().network, &Zip215)?;
        assert_eq!(json!(signed.operation.id()), case["id"]);
        Ok(())
    });
    judge("operation_receipts", |case| {
        let receipt = decode::<OperationReceipt>(&case["bytes"])?.verify(&committees(case)?, &Zip215)?;
        assert_eq!(operations::shown_by(&receipt, &decode(&case["signature"])?), case["shows"]);
        let file: SavedReceipt<OperationReceipt> = serde_json::from_str(case["file"].as_str().unwrap()).unwrap();
        assert_eq!(*file.verify_knowing(genesis().network, &mut committees(case)?).unwrap(), *receipt);
        Ok(())
    });
}

#[test]
fn deadlines_fall_where_they_are_said_to() {
    judge("deadlines", |case| {
        let (fare, now) =
            (decode::<SignedTransfer>(&case["bytes"])?.transfer, Time(case["now_ms"].as_u64().unwrap() * 1000));
        assert_eq!(deadlines::shown_by(fare, now), case["shows"], "{}", case["name"]);
        Ok(())
    });
}

#[test]
fn balances_with_records_get_their_verdicts() {
    judge("readings_with_records", |case| {
        let proof =
            decode::<Reading>(&case["bytes"])?.verify(&committees(case)?, &Zip215)?.into_inner().account.unwrap();
        assert_eq!(operations::holdings(proof.balance(), proof.available(), &proof.records.own), case["shows"]);
        Ok(())
    });
    judge("attested_balances_with_records", |case| {
        let committees = committees(case)?;
        let reading = decode::<Reading>(&case["reading"])?.verify(&committees, &Zip215)?;
        let claim = &decode::<AttestedBalance>(&case["bytes"])?.verify(&reading, &committees, &Zip215)?.claim;
        assert_eq!(operations::holdings(claim.balance, claim.available(), &claim.authorizations), case["shows"]);
        Ok(())
    });
}

#[test]
fn directories_get_their_verdicts() {
    judge("directories", |case| {
        let (directory, reading) = (decode::<Directory>(&case["bytes"])?, decode::<Reading>(&case["reading"])?);
        let reading = reading.verify(&committees(case)?, &Zip215)?;
        if directory.hash() == reading.roots.directory { Ok(()) } else { Err(Invalid::BadProof.into()) }
    });
}

#[test]
fn a_token_grows_as_told() {
    let (committees, mut token) = (Committees::new(&genesis()), ReadToken::default());
    for step in PINNED["tokens"].as_array().unwrap() {
        if step["receipt"].is_string() {
            let receipt: Receipt = decode(&step["receipt"]).ok().unwrap();
            token.observe_receipt(&receipt.verify(&committees, &Zip215).unwrap());
        } else {
            let reading: Reading = decode(&step["reading"]).ok().unwrap();
            token.observe_reading(&reading.verify(&committees, &Zip215).unwrap());
        }
        assert_eq!(token.to_string(), step["token"], "{}", step["name"]);
    }
}
