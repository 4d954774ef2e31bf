//! Q7: attested balances, each with the reading that it came with.

use crate::forge::*;
use crate::readings::{account, reading};
use protocol::fixtures::address;
use protocol::*;
use serde_json::{Value, json};

pub const FIVE: &[usize] = &[0, 2, 3, 5, 6];

pub fn sign(claim: &BalanceClaim, digest: Hash, epoch: u64, seats: &[usize]) -> AttestedBalance {
    let signature = |seat| (seat, key(SHARD, Epoch(epoch), seat).sign(&digest));
    AttestedBalance { claim: claim.clone(), signatures: seats.iter().copied().map(Seat::new).map(signature).collect() }
}

/// The reading has no account any more.
fn read(header: Header, page: &[(u64, u64)]) -> (Reading, BalanceClaim) {
    let whole =
        reading(header, &[(0, 1), (0, 0), (5, 3)], Some(account(page, 2, &[PEER, SHARD])), &genesis().directory);
    let claim = BalanceProof::of(&whole).unwrap().claim().unwrap();
    (Reading { account: None, ..whole }, claim)
}

pub fn attested_balances() -> Vec<Value> {
    let (scope, page) = (committee(SHARD, 0).scope, [(2, 7), (0, (1 << 53) + 1)]);
    let attest = |claim: &BalanceClaim, epoch, seats| sign(claim, claim.digest(&scope), epoch, seats);
    let (shown, claim) = read(header(SHARD, 0, 5), &page);
    let (empty, zero) = read(header(SHARD, 0, 5), &page[..1]);
    let (later, later_claim) = read(header(SHARD, 1, 11), &page);
    let (good, inflated) = (attest(&claim, 0, FIVE), with(&claim, |it| it.balance.0 += 1));
    let two_liars = with(&attest(&inflated, 0, FIVE), |it| it.signatures[2..].copy_from_slice(&good.signatures[2..]));
    let elsewhere = sign(&claim, claim.digest(&committee(PEER, 0).scope), 0, FIVE);
    let other_domain = sign(&claim, Hash::of(Domain::Attestation, &(scope, &claim)), 0, FIVE);
    let lock = with(&shown, |it| it.at = certify(&it.at.header, Kind::Vote, FIVE));

    let case = |name: &str, verdict: &str, after: &[&str], reading: &Reading, attested: AttestedBalance| {
        let balance = (verdict == "ok").then(|| attested.claim.balance.0.to_string());
        let (reading, bytes) = (hex(reading), hex(&attested));
        json!({ "name": name, "verdict": verdict, "after": after, "reading": reading, "bytes": bytes, "balance": balance })
    };
    let forged = |name, verdict, attested| case(name, verdict, &[], &shown, attested);
    let altered =
        |name, change: fn(&mut BalanceClaim)| forged(name, "BadSignature", with(&good, |it| change(&mut it.claim)));
    vec![
        case("five signatures", "ok", &[], &shown, good.clone()),
        case("all seven", "ok", &[], &shown, attest(&claim, 0, ALL)),
        case("a zero balance", "ok", &[], &empty, attest(&zero, 0, FIVE)),
        case("the next committee's", "ok", &["epoch 1"], &later, attest(&later_claim, 1, FIVE)),
        case("by the keys before the header's", "BadSignature", &["epoch 1"], &later, attest(&later_claim, 0, FIVE)),
        case("an old balance beside a later reading", "WrongBlock", &["epoch 1"], &later, good.clone()),
        case("another block of that height", "WrongBlock", &[], &empty, good.clone()),
        case("beside a reading that is not final", "NotFinal", &[], &lock, good.clone()),
        forged("four signatures", "NoQuorum", attest(&claim, 0, &FIVE[1..])),
        forged("two liars alone", "NoQuorum", attest(&inflated, 0, &[0, 2])),
        forged("two liars, repeated", "RepeatedSigner", attest(&inflated, 0, &[0, 0, 0, 2, 2])),
        forged("two liars, and three who signed the truth", "BadSignature", two_liars),
        forged("signed for another shard", "BadSignature", elsewhere),
        forged("signed in another domain", "BadSignature", other_domain),
        altered("another balance", |it| it.balance.0 -= 1),
        altered("another account", |it| it.account = address(1)),
        altered("an earlier owner left out", |it| it.owners.settle()),
        altered("a later generation", |it| it.owners.generation = Generation(3)),
    ]
}
