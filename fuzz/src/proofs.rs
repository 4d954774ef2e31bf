//! M5, X2, Q1: whatever verifies is true. Each claim is also checked with every signature taken for good, which reaches
//! the code behind the signatures; there it only must not panic.

use crate::samples::{SAMPLES, tagged};
use crate::shard::{NEIGHBOUR, Remembering, SHARD, genesis, key, secret};
use client::{Checkpoint, Done, Operation, Options, Output, ReadToken, Session, Subject};
use protocol::merkle::{Frontier, Log, Proof};
use protocol::wire::Reply;
use protocol::{
    AbsenceClaim, AlreadyChecked, AttestedAbsence, Bulletin, Committees, Epoch, Hash, Moment, Now, QUORUM, Reading,
    Receipt, SEATS, Seat, ShardId, Slice, SuccessionPage, TransferId, Verifier, codec, fixtures,
};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

const LEAVES: u8 = 21;

pub fn assert_true(receipt: &Receipt) {
    let same = |truth: &Receipt| (&truth.transfer, truth.settlement) == (&receipt.transfer, receipt.settlement);
    assert!(SAMPLES.receipts.iter().any(same), "a false receipt: {receipt:?}");
}

fn assert_true_reading(reading: &Reading) {
    if reading.at.header.height == SAMPLES.chain.tip().id().height {
        assert_eq!(reading.counts, SAMPLES.chain.counts());
        if let Some(account) = &reading.account {
            assert_eq!(Some(account.balance()), SAMPLES.chain.balance(&account.account));
        }
    }
}

pub fn proofs(input: &[u8]) {
    let Some((tag, bytes)) = input.split_first() else { return };
    let committees = &SAMPLES.committees;
    match tag {
        0 if let Ok(receipt) = codec::decode::<Receipt>(bytes) => {
            receipt.clone().verify(committees, &Remembering).iter().for_each(|receipt| assert_true(receipt));
            let _ = receipt.verify(committees, &AlreadyChecked);
        }
        1 if let Ok(reading) = codec::decode::<Reading>(bytes) => {
            reading.clone().verify(committees, &Remembering).iter().for_each(|reading| assert_true_reading(reading));
            reading.account.inspect(|account| _ = account.verify(&reading.roots.machine));
        }
        2 if let Ok(slice) = codec::decode::<Slice>(bytes) => {
            let sender = fixtures::committee(NEIGHBOUR);
            if slice.checks(SHARD, &sender).is_ok_and(|(checks, _)| Remembering.all_valid(&checks)) {
                let span = slice.span().start as usize..slice.span().end as usize;
                assert_eq!((&slice.link, &slice.entries[..]), (&SAMPLES.slice.link, &SAMPLES.slice.entries[span]));
            }
        }
        3 if let Ok((proof, leaves)) = codec::decode::<(Proof, Vec<u8>)>(bytes) => {
            let hashes: Vec<_> = leaves.iter().copied().map(leaf).collect();
            let holds = proof.verify(&hashes, &(0..LEAVES).map(leaf).collect::<Frontier>().root()).is_ok();
            if holds && proof.len == u64::from(LEAVES) {
                assert!(leaves.iter().zip(proof.start..).all(|(&leaf, position)| position == u64::from(leaf)));
            }
        }
        4 if let Ok(bulletin) = codec::decode::<Bulletin>(bytes) => {
            if let Ok(bulletin) = bulletin.clone().verify(&mut Committees::new(genesis()), &Remembering) {
                assert!([&genesis().directory, &SAMPLES.bulletin.directory].contains(&&bulletin.directory));
            }
            let _ = bulletin.verify(&mut Committees::new(genesis()), &AlreadyChecked);
        }
        5 if let Ok(page) = codec::decode::<SuccessionPage>(bytes) => {
            let checks = page.checks(SHARD, &fixtures::committee(NEIGHBOUR));
            let mut news = page.successions.iter().filter(|it| it.next.epoch > Epoch(0));
            let is_true = news.all(|it| it.next == SAMPLES.page.successions[0].next);
            assert!(is_true || !checks.is_ok_and(|checks| Remembering.all_valid(&checks)), "a false committee");
        }
        6 if let Ok(checkpoint) = codec::decode::<Checkpoint>(bytes) => {
            let restored = |verifier| {
                let mut session = Session::new(genesis(), Options::default(), verifier);
                let _ = session.restore(checkpoint.clone(), Moment(0));
                session
            };
            let session = restored(Arc::new(Remembering));
            assert_eq!(**session.directory(), genesis().directory);
            let committee = session.committees().lineage(SHARD).unwrap().latest();
            assert!([&fixtures::committee(SHARD), SAMPLES.chain.committee()].contains(&committee), "a false committee");
            restored(Arc::new(AlreadyChecked));
        }
        7 if let Ok(slice) = codec::decode::<Slice>(bytes) => {
            let sender = fixtures::committee(ShardId::GOVERNANCE);
            let holds = |(checks, _): (Vec<_>, _)| Remembering.all_valid(&checks);
            if slice.checks_as_preview(SHARD, &sender).is_ok_and(holds) {
                let span = slice.span().start as usize..slice.span().end as usize;
                assert_eq!((&slice.link, &slice.entries[..]), (&SAMPLES.orders.link, &SAMPLES.orders.entries[span]));
            }
            assert!(!slice.checks(SHARD, &sender).is_ok_and(holds), "a preview is taken for a slice");
        }
        8 if let Ok(absence) = codec::decode::<AttestedAbsence>(bytes) => {
            assert_eq!(codec::encode(&absence), bytes);
            if let Ok(absence) = absence.clone().verify(&genesis().directory, &Remembering) {
                assert_eq!(*absence, *TRUE_ABSENCE);
            }
            let _ = absence.verify(&genesis().directory, &AlreadyChecked);
        }
        _ => {}
    }
}

/// M9: with no signature to spare.
static TRUE_ABSENCE: LazyLock<AttestedAbsence> = LazyLock::new(|| {
    let claim = AbsenceClaim { id: TransferId([1; 32]), ..AbsenceClaim::of(&SAMPLES.fares[0].clone().into()) };
    let digest = claim.digest(protocol::Fate::NeverRan, &fixtures::committee(SHARD).scope);
    let signatures = (0..QUORUM).map(|seat| (Seat::new(seat), secret(seat).sign(&digest))).collect();
    let absence = AttestedAbsence { claim, signatures };
    assert!(absence.clone().verify(&genesis().directory, &Remembering).is_ok());
    absence
});

pub fn true_checkpoint() -> Checkpoint {
    let directory = Some((genesis().directory.clone(), SAMPLES.chain.read(None).unwrap()));
    Checkpoint { introductions: SAMPLES.chain.lineage().since(Epoch(0)).to_vec(), directory, copy: None }
}

fn leaf(number: u8) -> Hash {
    Hash([number; 32])
}

pub fn proof_seeds() -> Vec<Vec<u8>> {
    let log: Log = (0..LEAVES).map(leaf).collect();
    let runs = [0..1, 3..9, 20..21, 5..5]
        .map(|run| (log.prove(run.clone(), LEAVES.into()), run.map(|position| position as u8).collect::<Vec<_>>()));
    [
        tagged(0, &SAMPLES.receipts),
        tagged(1, &SAMPLES.readings),
        tagged(2, [&SAMPLES.slice]),
        tagged(3, &runs),
        tagged(4, [&SAMPLES.chain.bulletin().unwrap(), &SAMPLES.bulletin]),
        tagged(5, [&SAMPLES.page]),
        tagged(6, [&true_checkpoint()]),
        tagged(7, [&SAMPLES.preview]),
        tagged(8, [&*TRUE_ABSENCE]),
    ]
    .concat()
}

/// A client with fares and a read under way, and validators that reply what they like.
pub fn session(input: &[u8]) {
    let Ok(replies) = codec::decode::<Vec<(u8, Reply)>>(input) else { return };
    let mut now = Now { moment: Moment(1_000_000), time: SAMPLES.chain.tip().time() };
    let options = Options { check_signatures: false, trust_genesis: true, ..Options::default() };
    let mut session = Session::new(genesis(), options, Arc::new(Remembering));
    let read = Operation::Read(Subject::Account(SAMPLES.fares[0].transfer.payer), ReadToken::default());
    for operation in [read].into_iter().chain(SAMPLES.fares.iter().cloned().map(Operation::Pay)) {
        session.start(operation, Duration::from_secs(2), now);
    }
    (0..SEATS).for_each(|seat| session.handle_link_up(key(seat), now));
    for (whim, reply) in replies {
        now.moment += Duration::from_millis((whim & 0xf8).into());
        session.handle_reply(key(usize::from(whim & 7) % SEATS), reply, now);
        for output in session.poll(now) {
            match output {
                Output::Done(_, Done::Pay(payment)) => {
                    payment.receipt().iter().for_each(|receipt| assert_true(receipt))
                }
                Output::Done(_, Done::Read(Ok(read))) => assert_true_reading(&read.reading),
                _ => {}
            }
        }
    }
}

pub fn session_seeds() -> Vec<Vec<u8>> {
    let successions = SAMPLES.replies.iter().find(|reply| matches!(reply, Reply::Successions { .. })).unwrap();
    SAMPLES.replies.iter().map(|reply| codec::encode(&vec![(0u8, reply), (0, successions)])).collect()
}
