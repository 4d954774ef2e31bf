//! V1: receipts whose balances are sealed.

use crate::forge::*;
use crate::receipts::{paid, prove};
use protocol::*;
use serde_json::{Value, json};

const BALANCE: u64 = u64::MAX - 10_250;

pub fn receipts() -> Value {
    let (ours, other) = (fixtures::transfer(0, 1, 250, 1).signature, fixtures::transfer(0, 1, 250, 2).signature);
    let seal = |balance, signature| PayerBalance::sealed(Amount(balance), &Pad::of(signature));
    let plain = paid(SHARD, 5);
    let receipt = |outcome, balance| prove(Settlement { outcome, balance, ..plain }, header(SHARD, 0, 5));
    let good = receipt(plain.outcome, seal(BALANCE, &ours));
    let altered = |balance| hex(&with(&good, |it| it.settlement.balance = balance));
    let mut unknown = codec::encode(&receipt(Outcome::Expired, seal(1, &ours)));
    unknown[codec::encoded_len(&(&good.transfer, plain.id, plain.expiry, plain.position))] = 200;
    let cases = [
        ("paid", "ok", hex(&good), ours, Some(BALANCE)),
        ("declined", "ok", hex(&receipt(Outcome::Declined, seal(0, &ours))), ours, Some(0)),
        ("expired", "ok", hex(&receipt(Outcome::Expired, seal(77, &ours))), ours, Some(77)),
        ("with another signature", "ok", hex(&good), other, None),
        ("one of rules 4 needs none", "ok", hex(&receipt(plain.outcome, plain.balance)), other, Some(BALANCE)),
        ("another balance", "BadProof", altered(seal(BALANCE + 1, &ours)), ours, None),
        ("sealed anew", "BadProof", altered(seal(BALANCE, &other)), other, None),
        ("with its seal taken off", "BadProof", altered(plain.balance), ours, None),
        ("an unknown outcome", "Malformed", hex::encode(unknown), ours, None),
    ];
    let case = |(name, verdict, bytes, signature, balance): (&str, &str, String, Signature, Option<u64>)| {
        let balance = balance.map(|balance| balance.to_string());
        json!({ "name": name, "verdict": verdict, "bytes": bytes, "signature": signature, "balance": balance })
    };
    cases.into_iter().map(case).collect()
}
