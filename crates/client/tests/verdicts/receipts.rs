//! Receipts, their certificates, and the introductions of the committees that sign them.

use crate::forge::*;
use protocol::merkle::Log;
use protocol::*;
use serde_json::{Value, json};

const NEW: ShardId = ShardId(2);
const RESCUED_AT: u64 = 40;

pub fn paid(shard: ShardId, height: u64) -> Settlement {
    let transfer = fixtures::transfer(0, 1, 250, 1).transfer;
    Settlement {
        id: transfer.id(),
        expiry: transfer.expiry,
        position: Position { shard, height: Height(height), index: 3 },
        outcome: Outcome::Paid(CreditRoute { shard: PEER, position: Some(4), generation: Generation(1) }),
        balance: Amount(u64::MAX - 10_250).into(),
        bucket: transfer.payer.bucket(),
        generation: Generation(1),
    }
}

/// The third of five records of a block with that header.
pub fn prove(settlement: Settlement, header: Header) -> Receipt {
    let leaf = |index| if index == 2 { Record::Settlement(settlement).hash() } else { Hash([index; 32]) };
    let records: Log = (0..5).map(leaf).collect();
    let anchor = Anchor { certified: finalize(&Header { records: records.root(), ..header }), ancestor: None };
    Receipt { transfer: fixtures::transfer(0, 1, 250, 1).transfer, settlement, proof: records.prove(2..3, 5), anchor }
}

fn receipt(shard: ShardId, epoch: u64, height: u64) -> Receipt {
    prove(paid(shard, height), header(shard, epoch, height))
}

/// Under the certificate of block 11, of that epoch.
fn late(epoch: u64) -> Receipt {
    with(&receipt(SHARD, 0, 5), |it| {
        let own = it.anchor.certified.header.clone();
        let history: Log = (0..11).map(|height| if height == 5 { own.hash() } else { Hash([height; 32]) }).collect();
        let certified = finalize(&Header { history: history.root(), ..header(SHARD, epoch, 11) });
        it.anchor = Anchor { certified, ancestor: Some((own, history.prove(5..6, 11))) };
    })
}

/// Ends the epoch before, at ten times `epoch`.
fn succession(shard: ShardId, epoch: u64) -> Succession {
    introduce(committee(shard, epoch), header(shard, epoch - 1, 10 * epoch))
}

fn introduce(next: Committee, end: Header) -> Succession {
    Succession { end: finalize(&Header { successor: Some(next.hash()), ..end }), next }
}

/// A header of `epoch`, which names and is signed by the keys that were seated in `seated`.
fn by_keys_of(seated: u64, epoch: u64, header: Header) -> FinalHeader {
    let keys = committee(SHARD, seated);
    certify_by(&keys, &Header { epoch: Epoch(epoch), signers: keys.signers(), ..header }, Kind::Vote, ALL)
}

/// The genesis's keys end the epoch before `next`'s, whichever that is, at ten times `next`'s.
fn after_rejoins(next: Committee) -> Succession {
    let end = Header { successor: Some(next.hash()), ..header(SHARD, 0, 10 * next.epoch.0) };
    Succession { end: by_keys_of(0, next.epoch.0 - 1, end), next }
}

/// X5: the keys of epoch 1, as one branch has seated them.
fn seated_by(block: u8) -> Committee {
    Committee { seated_by: Some(Hash([block; 32])), ..committee(SHARD, 1) }
}

pub fn charter(shard: ShardId, epoch: u64, start: Option<u64>) -> Charter {
    let start = start.map(|height| BlockId { height: Height(height), hash: Hash([0xee; 32]) });
    Charter { number: 3, committee: committee(shard, epoch), start, author: committee(ShardId::GOVERNANCE, 0) }
}

/// By governance's second committee.
fn warrant(charter: Charter) -> Warrant {
    let charters: Log = [Hash([1; 32]), charter.hash(), Hash([2; 32])].into_iter().collect();
    let directory = [Hash([3; 32]), charters.root()];
    let roots = StateRoots { directory: Hash::node(&directory[0], &directory[1]), ..roots() };
    let at = finalize(&Header { state: roots.hash(), ..header(GOVERNANCE, 1, 15) });
    let (successions, proof) = (vec![succession(GOVERNANCE, 1)], charters.prove(1..2, 3));
    Warrant { charter, successions, at, roots, directory, proof }
}

pub fn introductions() -> Value {
    let (first, founding) = (succession(SHARD, 1), warrant(charter(NEW, 1, None)));
    let end = &first.end.header;
    let successions = [
        ("epoch 1", first.clone()),
        ("epoch 2", succession(SHARD, 2)),
        ("the same keys in epoch 5", after_rejoins(Committee { epoch: Epoch(5), ..committee(SHARD, 0) })),
        ("new keys in epoch 9", after_rejoins(committee(SHARD, 9))),
        ("seated by a block", after_rejoins(seated_by(1))),
        ("another member", with(&first, |it| it.next.members[3].key = fixtures::wallet(9).public())),
        ("no successor", with(&first, |it| it.end = finalize(&header(SHARD, 0, 10)))),
        ("a mere lock", with(&first, |it| it.end = certify(end, Kind::Vote, &ALL[1..]))),
        ("self-made", with(&first, |it| it.end = certify_by(&it.next, end, Kind::Vote, ALL))),
        ("a leap", introduce(committee(SHARD, 2), header(SHARD, 0, 10))),
        ("a peer's choice", introduce(committee(SHARD, 1), header(PEER, 0, 10))),
        ("an unknown shard's", succession(NEW, 1)),
    ];
    let by_a_shard = finalize(&Header { state: founding.roots.hash(), ..header(PEER, 0, 15) });
    let warrants = [
        ("founding", founding.clone()),
        ("rescue", warrant(charter(SHARD, 2, Some(RESCUED_AT)))),
        ("a rescue that skips too much", warrant(charter(SHARD, 3, Some(RESCUED_AT)))),
        ("a rescue of no shard", warrant(charter(NEW, 2, Some(RESCUED_AT)))),
        ("another network's rescue", {
            warrant(with(&charter(SHARD, 2, Some(RESCUED_AT)), |it| it.committee.scope.network.0[0] ^= 1))
        }),
        ("a second founding", warrant(charter(SHARD, 1, None))),
        ("governance's own charter", warrant(charter(GOVERNANCE, 2, Some(RESCUED_AT)))),
        ("a shard's warrant", with(&founding, |it| it.at = by_a_shard)),
        ("another charter", with(&founding, |it| it.charter.committee.members.swap(0, 1))),
        ("another directory", with(&founding, |it| it.directory[0] = Hash::ZERO)),
        ("other roots", with(&founding, |it| it.roots.machine = Hash::ZERO)),
        ("no way to its signers", with(&founding, |it| it.successions.clear())),
        ("a forged warrant", with(&founding, |it| it.at.certificate.signatures[6].1.0[40] ^= 1)),
    ];
    let successions = successions.map(|(name, it)| (name, hex(&Introduction::from(it))));
    let warrants = warrants.map(|(name, it)| (name, hex(&Introduction::Warrant(Box::new(it)))));
    successions.into_iter().chain(warrants).collect()
}

fn case(name: &str, verdict: &str, after: &[&str], bytes: String) -> Value {
    json!({ "name": name, "verdict": verdict, "after": after, "bytes": bytes })
}

pub fn receipts() -> Vec<Value> {
    let first_epoch = certificates().into_iter().chain(proofs());
    first_epoch.map(|(name, verdict, bytes)| case(name, verdict, &[], bytes)).chain(later_committees()).collect()
}

fn certificates() -> Vec<(&'static str, &'static str, String)> {
    let good = receipt(SHARD, 0, 5);
    let own = &good.anchor.certified.header;
    let under = |certified| hex(&with(&good, |it| it.anchor.certified = certified));
    let signed = |kind, seats: &[usize]| under(certify(own, kind, seats));
    let altered = |change: &dyn Fn(&mut FinalHeader)| under(with(&good.anchor.certified, change));
    let elsewhere = with(&committee(SHARD, 0), |it| it.scope.network.0[0] ^= 1);
    let one_bad = with(&certify(own, Kind::Commit, &ALL[1..]), |it| it.certificate.signatures[5].1.0[0] ^= 1);
    let seat_7 = with(&codec::encode(&good), |bytes| *bytes.iter_mut().nth_back(65).unwrap() = 7);
    vec![
        ("7 votes", "ok", hex(&good)),
        ("5 commits", "ok", signed(Kind::Commit, &[0, 2, 3, 5, 6])),
        ("7 commits", "ok", signed(Kind::Commit, ALL)),
        ("6 votes", "NotFinal", signed(Kind::Vote, &ALL[1..])),
        ("7 opens", "NotFinal", signed(Kind::Open, ALL)),
        ("7 proposals", "NoQuorum", signed(Kind::Propose, ALL)),
        ("4 commits", "NoQuorum", signed(Kind::Commit, &ALL[3..])),
        ("no signatures", "NoQuorum", signed(Kind::Vote, &[])),
        ("one commit twice", "RepeatedSigner", signed(Kind::Commit, &[0, 1, 2, 3, 3])),
        ("seats out of order", "RepeatedSigner", signed(Kind::Commit, &[1, 0, 2, 3, 4])),
        ("a seat 7", "Malformed", hex::encode(seat_7)),
        ("5 good commits and a bad one", "BadSignature", under(one_bad)),
        ("votes passed off as commits", "BadSignature", altered(&|it| it.certificate.statement.kind = Kind::Commit)),
        ("another view", "BadSignature", altered(&|it| it.certificate.statement.view.0 += 1)),
        ("another shard's signers", "BadSignature", under(certify_by(&committee(PEER, 0), own, Kind::Vote, ALL))),
        ("signed for another network", "BadSignature", under(certify_by(&elsewhere, own, Kind::Vote, ALL))),
        ("a statement of another epoch", "WrongCommittee", altered(&|it| it.certificate.statement.epoch.0 += 1)),
        ("a statement of another height", "WrongBlock", altered(&|it| it.certificate.statement.block.height.0 += 1)),
        ("the header's time changed", "WrongBlock", altered(&|it| it.header.time.0 += 1)),
    ]
}

fn proofs() -> Vec<(&'static str, &'static str, String)> {
    let (good, late) = (receipt(SHARD, 0, 5), late(0));
    let ended = |outcome| prove(Settlement { outcome, ..paid(SHARD, 5) }, header(SHARD, 0, 5));
    let altered = |change: &dyn Fn(&mut Receipt)| hex(&with(&good, change));
    let ancestor = |change: &dyn Fn(&mut (Header, merkle::Proof))| {
        hex(&with(&late, |it| change(it.anchor.ancestor.as_mut().unwrap())))
    };
    let rewritten = altered(&|it| {
        it.transfer.amount.0 += 1;
        it.settlement.id = it.transfer.id();
    });
    let passed_off = with(&ended(Outcome::Declined), |it| it.settlement.outcome = good.settlement.outcome);
    vec![
        ("declined", "ok", hex(&ended(Outcome::Declined))),
        ("expired", "ok", hex(&ended(Outcome::Expired))),
        ("under a later block's certificate", "ok", hex(&late)),
        ("proven by the bucket's next owner", "ok", hex(&prove(paid(SHARD, 5), header(PEER, 0, 77)))),
        ("another network's transfer", "WrongNetwork", altered(&|it| it.transfer.network.0[0] ^= 1)),
        ("another amount", "WrongSubject", altered(&|it| it.transfer.amount.0 += 1)),
        ("another amount, and its id", "BadProof", rewritten),
        ("declined, passed off as paid", "BadProof", hex(&passed_off)),
        ("another balance", "BadProof", altered(&|it| it.settlement.balance = Amount(u64::MAX - 10_249).into())),
        ("a hash left over", "BadProof", altered(&|it| it.proof.outside.push(Hash::ZERO))),
        ("a hash missing", "BadProof", altered(&|it| it.proof.outside.truncate(2))),
        ("hashes in another order", "BadProof", altered(&|it| it.proof.outside.swap(0, 1))),
        ("a start that overflows", "BadProof", altered(&|it| (it.proof.start, it.proof.len) = (u64::MAX, u64::MAX))),
        ("a start beyond the log, and the root itself outside", "BadProof", {
            altered(&|it| (it.proof.start, it.proof.outside) = (5, vec![it.anchor.certified.header.records]))
        }),
        ("an ancestor that is not in the history", "BadProof", ancestor(&|(header, _)| header.time.0 += 1)),
        ("an ancestor at another place", "BadProof", ancestor(&|(_, proof)| proof.start = 4)),
        ("a later certificate without the ancestor", "BadProof", hex(&with(&late, |it| it.anchor.ancestor = None))),
        ("an option that is 2", "Malformed", with(&hex(&good), |it| it.replace_range(it.len() - 1.., "2"))),
        ("a byte too many", "Malformed", hex(&(&good, 0_u8))),
        ("more hashes promised than there are bytes", "Malformed", {
            hex(&(&good.transfer, good.settlement, 5_u64, 2_u64, u32::MAX))
        }),
    ]
}

fn later_committees() -> Vec<Value> {
    let at = |epoch, height| hex(&receipt(SHARD, epoch, height));
    let founded = || hex(&receipt(NEW, 1, 5));
    let by_old_keys = with(&receipt(SHARD, 1, 11), |it| {
        it.anchor.certified = certify_by(&committee(SHARD, 0), &it.anchor.certified.header, Kind::Vote, ALL);
    });
    let by_keys = |seated, epoch, height| {
        let mut receipt = receipt(SHARD, 0, height);
        receipt.anchor.certified = by_keys_of(seated, epoch, receipt.anchor.certified.header);
        hex(&receipt)
    };
    let (same_keys, new_keys) = ("the same keys in epoch 5", "new keys in epoch 9");
    let naming_others = with(&receipt(SHARD, 1, 11), |it| {
        it.anchor.certified = certify_by(&committee(SHARD, 0), &it.anchor.certified.header, Kind::Commit, &ALL[2..]);
    });
    let on_branch = |block| {
        let mut receipt = receipt(SHARD, 1, 11);
        let header = Header { signers: seated_by(block).signers(), ..receipt.anchor.certified.header };
        receipt.anchor.certified = finalize(&header);
        hex(&receipt)
    };
    let mut cases = vec![
        case("keys that name the block which seated them", "ok", &["seated by a block"], on_branch(1)),
        case("the same keys, seated by another block", "UnknownCommittee", &["seated by a block"], on_branch(2)),
        case("the same keys in a later epoch", "ok", &[], by_keys(0, 7, 71)),
        case("the known keys, on a header that names others", "UnknownCommittee", &[], hex(&naming_others)),
        case("the same keys before the latest rejoin", "ok", &[same_keys], by_keys(0, 3, 31)),
        case("the same keys above the block of a rejoin", "ok", &[same_keys], by_keys(0, 3, 51)),
        case("keys that left after a rejoin, at their last block", "ok", &[same_keys, new_keys], by_keys(0, 3, 90)),
        case("keys that left after a rejoin, above it", "OutsideEpoch", &[same_keys, new_keys], by_keys(0, 3, 91)),
        case("new keys after epochs that were left out", "ok", &[new_keys], at(9, 91)),
        case("new keys after a rejoin that was shown", "ok", &[same_keys, new_keys], by_keys(9, 12, 121)),
        case("the old keys' last block", "ok", &[new_keys], by_keys(0, 8, 90)),
        case("the old keys above their last block", "OutsideEpoch", &[new_keys], by_keys(0, 8, 91)),
        case("the old keys, named in the new keys' epoch", "UnknownCommittee", &[new_keys], by_keys(0, 9, 5)),
        case("the new keys before their epoch", "UnknownCommittee", &[new_keys], by_keys(9, 8, 5)),
        case("a committee not yet introduced", "UnknownCommittee", &[], at(1, 11)),
        case("the next committee", "ok", &["epoch 1"], at(1, 11)),
        case("the third committee", "ok", &["epoch 1", "epoch 2"], at(2, 21)),
        case("an introduction left out", "WrongCommittee", &["epoch 2"], at(2, 21)),
        case("a forgery of what is already known", "ok", &["epoch 1", "another member"], at(1, 11)),
        case("an old block under the next committee's certificate", "ok", &["epoch 1"], hex(&late(1))),
        case("the last block of an epoch", "ok", &["epoch 1", "epoch 2"], at(0, 10)),
        case("a block after its epoch's end", "OutsideEpoch", &["epoch 1", "epoch 2"], at(0, 11)),
        case("the old keys in the new epoch", "BadSignature", &["epoch 1"], hex(&by_old_keys)),
        case("a shard not yet founded", "UnknownCommittee", &[], founded()),
        case("a new shard", "ok", &["founding"], founded()),
        case("a rescued shard", "ok", &["rescue"], at(2, RESCUED_AT + 1)),
        case("the block from which a rescue starts", "ok", &["rescue"], at(0, RESCUED_AT)),
        case("the old committee after a rescue", "OutsideEpoch", &["rescue"], at(0, RESCUED_AT + 1)),
        case("the epoch that a rescue skipped", "UnknownCommittee", &["rescue"], at(1, RESCUED_AT + 1)),
        case("a rescue after all that came before it", "ok", &["epoch 1", "a rescue that skips too much"], at(3, 41)),
    ];
    let refused = [
        ("another member", "WrongSubject"),
        ("no successor", "WrongSubject"),
        ("a mere lock", "NotFinal"),
        ("self-made", "BadSignature"),
        ("a leap", "WrongCommittee"),
        ("a peer's choice", "WrongCommittee"),
        ("an unknown shard's", "UnknownCommittee"),
        ("a rescue that skips too much", "UnknownCommittee"),
        ("a rescue of no shard", "UnknownCommittee"),
        ("another network's rescue", "WrongCommittee"),
        ("a second founding", "UnknownCommittee"),
        ("governance's own charter", "WrongSubject"),
        ("a shard's warrant", "WrongSubject"),
        ("another charter", "BadProof"),
        ("another directory", "BadProof"),
        ("other roots", "BadProof"),
        ("no way to its signers", "UnknownCommittee"),
        ("a forged warrant", "BadSignature"),
    ];
    // The receipt is good, so only the introduction can fail.
    cases.extend(refused.map(|(name, verdict)| case(&format!("introduced by: {name}"), verdict, &[name], at(0, 5))));
    cases
}
