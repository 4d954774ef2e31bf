//! Readings, directories, and what they do to a read token.

use crate::forge::*;
use crate::receipts::{charter, paid, prove};
use protocol::fixtures::address;
use protocol::*;
use ridgeline_client::ReadToken;
use serde_json::{Value, json};

const LARGE: u64 = (1 << 53) + 1;

pub fn account(page: &[(u64, u64)], depth: usize, owners: &[ShardId]) -> AccountProof {
    AccountProof {
        account: address(0),
        page: page.iter().map(|&(wallet, balance)| (address(wallet), Amount(balance))).collect(),
        within_bucket: (0..depth).map(|depth| Hash([0xd0 ^ depth as u8; 32])).collect(),
        records: PageRecords::default(),
        owners: Owners::of(owners),
        above_bucket: std::array::from_fn(|depth| Hash([depth as u8; 32])),
    }
}

/// From the top down, unlike the verifier.
fn root(proof: &AccountProof, depth: usize) -> Hash {
    let hash = match proof.above_bucket.iter().chain(&proof.within_bucket).nth(depth) {
        None if proof.records.digests.is_empty() => page_hash(&proof.page),
        None => Hash::of(Domain::PageWithRecords, &(&proof.page, &proof.records.digests)),
        Some(sibling) if proof.account.place().goes_right(depth) => Hash::node(sibling, &root(proof, depth + 1)),
        Some(sibling) => Hash::node(&root(proof, depth + 1), sibling),
    };
    if depth == Bucket::BITS { BucketHead { owners: proof.owners.clone(), accounts: hash }.hash() } else { hash }
}

/// `counts` are sent and received, by slot.
pub fn reading(header: Header, counts: &[(u64, u64)], account: Option<AccountProof>, directory: &Directory) -> Reading {
    let counts: Vec<_> = counts.iter().map(|&(sent, received)| StreamCounts { sent, received }).collect();
    let machine = account.as_ref().map_or(Hash::ZERO, |proof| root(proof, 0));
    let roots =
        StateRoots { machine, counts: StreamCounts::hash_table(&counts), directory: directory.hash(), ..roots() };
    Reading { at: finalize(&Header { state: roots.hash(), ..header }), roots, counts, account }
}

pub fn readings() -> Vec<Value> {
    let of = |header, account| reading(header, &[(0, 1), (0, 0), (5, 3)], account, &genesis().directory);
    let shown = |account| of(header(SHARD, 0, 5), Some(account));
    let proof = account(&[(2, 7), (0, LARGE)], 2, &[PEER, SHARD]);
    let good = shown(proof.clone());
    let altered = |change: &dyn Fn(&mut AccountProof)| with(&good, |it| change(it.account.as_mut().unwrap()));
    let case = |name: &str, verdict: &str, after: &[&str], reading: Reading, balance: Option<u64>| {
        let balance = balance.map(|units| units.to_string());
        json!({ "name": name, "verdict": verdict, "after": after, "bytes": hex(&reading), "balance": balance })
    };
    let forged = |name, verdict, reading| case(name, verdict, &[], reading, None);
    vec![
        case("a balance that a double cannot hold", "ok", &[], good.clone(), Some(LARGE)),
        case("an account that is not in its page", "ok", &[], shown(account(&[(2, 7)], 1, &[SHARD])), Some(0)),
        case("an empty bucket", "ok", &[], shown(account(&[], 0, &[SHARD])), Some(0)),
        case("the deepest page", "ok", &[], shown(account(&[(0, 1)], 242, &[SHARD])), Some(1)),
        case("counts alone", "ok", &[], of(header(GOVERNANCE, 0, 5), None), None),
        case("the next committee's", "ok", &["epoch 1"], of(header(SHARD, 1, 11), Some(proof.clone())), Some(LARGE)),
        case("after its epoch's end", "OutsideEpoch", &["epoch 1"], of(header(SHARD, 0, 11), Some(proof)), None),
        forged("another balance", "BadProof", altered(&|it| it.page[1].1.0 += 1)),
        forged("the account left out of its page", "BadProof", altered(&|it| it.page.truncate(1))),
        forged("another account's page, to show a zero", "BadProof", altered(&|it| it.account = address(1))),
        forged("an earlier owner left out", "BadProof", altered(&|it| it.owners.settle())),
        forged("a later generation", "BadProof", altered(&|it| it.owners.generation = Generation(3))),
        forged("siblings from the bottom up", "BadProof", altered(&|it| it.within_bucket.reverse())),
        forged("a page too deep", "TooLong", altered(&|it| it.within_bucket.resize(243, Hash::ZERO))),
        forged("a bucket that is still arriving", "WrongSubject", shown(account(&[], 0, &[]))),
        forged("counts raised", "BadProof", with(&good, |it| it.counts[2].received += 1)),
        forged("roots that are not the header's", "BadProof", with(&good, |it| it.roots.bookkeeping = Hash::ZERO)),
        forged("a mere lock", "NotFinal", with(&good, |it| it.at = certify(&it.at.header, Kind::Vote, &ALL[2..]))),
    ]
}

pub fn directories() -> Vec<Value> {
    let mut directory = genesis().directory;
    let standby = |number| Member { key: fixtures::wallet(number).public(), endpoint: "standby.invalid:7000".into() };
    let moved = (Run { first: Bucket::new(9_000), len: 1_000 }, Route { shard: SHARD, generation: Generation(2) });
    let changes = [
        Change::Routes(vec![moved]),
        Change::Standby(standby(8)),
        Change::Assign(standby(8).key, SHARD),
        Change::Charter(Box::new(charter(ShardId(2), 1, None))),
        Change::Charter(Box::new(charter(ShardId(3), 1, None))),
        Change::Charter(Box::new(charter(PEER, 2, Some(40)))),
        Change::Stalled(SHARD, true),
        Change::Halt(Halt { number: 8, shard: SHARD, survivors: committee(SHARD, 0).keys()[..3].into() }),
        Change::Flushed { heights: [0, 20, 30].map(Height).into(), settled: Vec::new() },
        Change::Flushed { heights: [0, 25, 35].map(Height).into(), settled: vec![moved.0] },
        Change::Retire(ShardId(2), HistoryRoot { height: Height(70), root: Hash([0xb0; 32]) }),
    ];
    changes.iter().for_each(|change| directory.apply(change));
    let proof = hex(&reading(header(GOVERNANCE, 0, 5), &[], None, &directory));
    // The first run's bucket follows the version and the count of runs.
    let from_bucket_1 = with(&codec::encode(&directory), |bytes| bytes[12] = 1);
    let cases = [
        ("one with every kind of notice", "ok", hex(&directory)),
        ("a retirement left out", "BadProof", hex(&with(&directory, |it| it.notices.retired.clear()))),
        ("a placement that does not start at bucket 0", "Malformed", hex::encode(from_bucket_1)),
    ];
    let case = |(name, verdict, bytes)| json!({ "name": name, "verdict": verdict, "bytes": bytes, "reading": proof });
    cases.map(case).into()
}

pub fn tokens() -> Vec<Value> {
    let (committees, mut token, mut steps) = (Committees::new(&genesis()), ReadToken::default(), Vec::new());
    let route = CreditRoute { shard: SHARD, position: None, generation: Generation(3) };
    let moved = Settlement { outcome: Outcome::Paid(route), generation: Generation(2), ..paid(SHARD, 4) };
    let dependencies = vec![(SHARD, Height(6)), (ShardId(2), Height(30))];
    let receipts = [
        ("a fare to another shard", prove(paid(SHARD, 5), header(SHARD, 0, 5))),
        (
            "one between moved buckets",
            prove(moved, Header { directory_version: 6, dependencies, ..header(PEER, 0, 77) }),
        ),
    ];
    for (name, receipt) in receipts {
        token.observe_receipt(&receipt.clone().verify(&committees, &Zip215).unwrap());
        steps.push(json!({ "name": name, "receipt": hex(&receipt), "token": token }));
    }
    let (directory, proof) = (genesis().directory, account(&[], 0, &[SHARD, PEER, SHARD, PEER]));
    let later = Header { directory_version: 9, dependencies: vec![(SHARD, Height(12))], ..header(PEER, 0, 81) };
    let readings = [
        ("the credit has not landed", reading(header(PEER, 0, 80), &[(2, 0), (7, 4)], None, &directory)),
        ("it has", reading(later, &[(2, 1), (8, 5)], Some(proof), &directory)),
        ("governance", reading(header(GOVERNANCE, 0, 3), &[(0, 0), (1, 0), (1, 1)], None, &directory)),
    ];
    for (name, reading) in readings {
        token.observe_reading(&reading.clone().verify(&committees, &Zip215).unwrap());
        steps.push(json!({ "name": name, "reading": hex(&reading), "token": token }));
    }
    steps
}
