//! What a block does, and every reason for which one is refused.

use crate::network::*;
use protocol::fixtures::START;
use protocol::wire::Refusal;
use protocol::*;
use ridgeline_chain::{BadBlock, BadOpening, Chain, Rejected};
use std::sync::{Arc, Mutex};

#[test]
fn transfers_settle_in_order_and_show_the_payers_balance() {
    let mut a = open(A);
    let fares = [
        transfer((A, 0), (A, 4), 600, 0),
        transfer((A, 0), (A, 4), 600, 1),
        transfer((A, 4), (B, 0), 600, 2),
        transfer((A, 1), (A, 1), 700, 3),
        transfer((A, 5), (A, 0), 1, 4),
    ];
    let settled = a.commit(fares.iter().map(signed));

    let paid = |shard, position| Outcome::Paid(CreditRoute { shard, position, generation: Generation(1) });
    let results: Vec<_> = settled.iter().zip(&fares).map(|(it, fare)| (it.outcome, opened(it, fare))).collect();
    let declined = Outcome::Declined;
    assert_eq!(
        results,
        [(paid(A, None), 400), (declined, 400), (paid(B, Some(0)), 0), (paid(A, None), 1000), (declined, 0)]
    );
    assert_eq!(settled[2].position, Position { shard: A, height: Height(1), index: 2 });
    assert_eq!((settled[2].bucket, settled[2].generation), (address((A, 4)).bucket(), Generation(1)));
    assert_eq!(a.ledger().unwrap().accounts(), FUNDED as u64);
}

#[test]
fn reads_prove_presence_and_absence_at_the_tip_only() {
    let mut a = open(A);
    assert_eq!(a.read(None), Err(Refusal::NotReady));
    a.commit([pay((A, 0), (B, 0), 250, 0)]);
    a.insert(a.child(a.tip(), START, [pay((A, 0), (A, 4), 1, 1)]));

    for (wallet, balance) in [((A, 0), 750), ((A, 4), 0)] {
        let reading = a.read(Some(&address(wallet))).unwrap().verify(&a.committees(), &Zip215).unwrap();
        assert_eq!(reading.account.as_ref().unwrap().balance(), Amount(balance));
        assert_eq!(reading.counts[B.slot()], StreamCounts { sent: 1, received: 0 });
    }
    assert_eq!(a.read(Some(&address((B, 0)))), Err(Refusal::Moved(B)));
}

#[test]
fn a_transfer_that_may_not_execute_here_and_now_spoils_its_block() {
    let (a, good) = (open(A), transfer((A, 0), (B, 0), 1, 0));
    let off_the_curve = Address(PublicKey(std::array::from_fn(|at| if at == 0 { 2 } else { 0 })));
    let cases = [
        (Transfer { payee: off_the_curve, ..good.clone() }, Refusal::Invalid(Invalid::WeakKey)),
        (Transfer { network: NetworkId([0; 16]), ..good.clone() }, Refusal::Invalid(Invalid::WrongNetwork)),
        (Transfer { amount: Amount::ZERO, ..good.clone() }, Refusal::Invalid(Invalid::ZeroAmount)),
        (Transfer { payee: Address(PublicKey([0; 32])), ..good.clone() }, Refusal::Invalid(Invalid::WeakKey)),
        (Transfer { payer: address((B, 0)), ..good.clone() }, Refusal::Moved(B)),
        (Transfer { expiry: START + MAX_LIFETIME + TICK, ..good.clone() }, Refusal::TooEarly),
        (Transfer { expiry: Time::NEVER, ..good.clone() }, Refusal::TooEarly),
        (Transfer { expiry: START - GRACE - TICK, ..good.clone() }, Refusal::PastGrace),
    ];
    for (transfer, refusal) in cases {
        assert_eq!(a.admit(&transfer, START), Err(refusal));
        assert_eq!(a.rejection(signed(&transfer)), refusal.into());
    }
    assert_eq!(a.admit(&good, START), Ok(()));
    assert_eq!(a.rejection(unsigned(good)), Rejected::Invalid(Invalid::BadSignature));
}

#[test]
fn every_field_of_the_header_is_checked() {
    let mut a = open(A);
    a.commit_at(seconds(1), []);
    let honest = block(&a.child(a.tip(), seconds(1), [pay((A, 0), (B, 0), 1, 0)]));
    let refusal = |lie: fn(&mut Header)| {
        let mut block = Block::clone(&honest);
        lie(&mut block.header);
        a.execute(a.tip(), Arc::new(block), &Zip215).unwrap_err()
    };
    assert_eq!(refusal(|header| header.shard = B), BadBlock::Header("shard"));
    assert_eq!(refusal(|header| header.epoch.0 += 1), BadBlock::Header("epoch"));
    assert_eq!(refusal(|header| header.height.0 = u64::MAX), BadBlock::Header("height"));
    assert_eq!(refusal(|header| header.parent.0[0] ^= 1), BadBlock::Header("parent"));
    assert_eq!(refusal(|header| header.time.0 -= 1), BadBlock::TimeGoesBack);
    assert_eq!(refusal(|header| header.body.0[0] ^= 1), BadBlock::Header("body"));
    assert_eq!(refusal(|header| header.records.0[0] ^= 1), BadBlock::Header("records"));
    assert_eq!(refusal(|header| header.state.0[0] ^= 1), BadBlock::Header("state"));
    assert_eq!(refusal(|header| header.links.0[0] ^= 1), BadBlock::Header("links"));
    assert_eq!(refusal(|header| header.history.0[0] ^= 1), BadBlock::Header("history"));
    assert_eq!(refusal(|header| header.directory_version += 1), BadBlock::Header("directory_version"));
    assert_eq!(refusal(|header| header.dependencies.push((B, Height(1)))), BadBlock::Header("dependencies"));
    assert_eq!(refusal(|header| header.successor = Some(Hash::ZERO)), BadBlock::Header("successor"));
    let too_late = BadBlock::Entry { index: 0, why: Rejected::Refused(Refusal::PastGrace) };
    assert_eq!(refusal(|header| header.time = Time::NEVER), too_late);
}

#[test]
fn a_draft_goes_back_in_time_only_if_its_parent_is_far_ahead() {
    let mut a = open(A);
    a.commit_at(seconds(20), []);
    let drafted_at = |clock| a.child(a.tip(), clock, []).time();
    assert_eq!(drafted_at(seconds(20) - MIN_SETBACK), seconds(20));
    assert_eq!(drafted_at(seconds(20) - MIN_SETBACK - TICK), seconds(10) - TICK);
}

#[test]
fn a_block_is_full_at_its_limit_of_entries() {
    let (a, fare) = (open(A), |nonce| unsigned(transfer((A, 0), (A, 0), 1, nonce)));
    let mut draft = a.draft(a.tip(), START, Seat::new(0));
    (1..=MAX_BLOCK_ENTRIES as u64).for_each(|nonce| draft.add(fare(nonce), &AlreadyChecked).unwrap());
    assert_eq!(draft.add(fare(0), &AlreadyChecked), Err(Rejected::Full));

    let full = draft.finish();
    a.execute(a.tip(), block(&full), &AlreadyChecked).unwrap();
    assert_eq!(a.execute(a.tip(), stuffed(&full, [fare(0)]), &AlreadyChecked).unwrap_err(), BadBlock::TooLarge);
}

#[test]
fn a_block_is_full_at_its_limit_of_bytes() {
    let (mut a, b) = (open(A), open(B));
    let fares = |nonces: std::ops::Range<u64>| nonces.map(|nonce| transfer((A, 0), (B, 0), 1, nonce));
    a.commit_unsigned(fares(0..1000));
    // Slices that overlap all but one entry: each is large, and each is news.
    let whole = a.slice_for(&b);
    let log: merkle::Log = whole.entries.iter().map(StreamEntry::hash).collect();
    let mut prefixes = (900..).map(|len| {
        let (entries, entries_proof) = (whole.entries[..len].to_vec(), log.prove(0..len as u64, 1000));
        entry(&Slice { entries, entries_proof, ..whole.clone() })
    });

    let mut draft = b.draft(b.tip(), START, Seat::new(0));
    let excess = prefixes.find(|slice| draft.add(slice.clone(), &Zip215) == Err(Rejected::Full)).unwrap();
    let full = draft.finish();
    let (used, more) = (codec::encoded_len(&block(&full).body), codec::encoded_len(&excess));
    assert!(used <= MAX_BLOCK_BYTES && used + more > MAX_BLOCK_BYTES);
    b.execute(b.tip(), block(&full), &Zip215).unwrap();
    assert_eq!(b.execute(b.tip(), stuffed(&full, [excess]), &Zip215).unwrap_err(), BadBlock::TooLarge);
}

#[test]
fn all_signatures_of_a_block_go_in_one_batch() {
    struct Batches(Mutex<Vec<usize>>);
    impl Verifier for Batches {
        fn all_valid(&self, checks: &[Check]) -> bool {
            self.0.lock().unwrap().push(checks.len());
            Zip215.all_valid(checks)
        }
    }
    let (a, mut b) = (open(A), open(B));
    b.commit([pay((B, 0), (A, 0), 1, 0)]);
    let entries = [pay((A, 0), (B, 0), 1, 0), entry(&b.slice_for(&a)), rejoin(&a, 2), pay((A, 1), (B, 0), 1, 0)];

    let batches = Batches(Mutex::default());
    let executed = a.execute(a.tip(), block(&a.child(a.tip(), START, entries)), &batches).unwrap();
    assert_eq!(*batches.0.lock().unwrap(), [1 + QUORUM + 1 + 1]);
    assert!(executed.settlements().map(|settled| settled.position.index).eq([0, 3]));
}

#[test]
fn governance_takes_no_transfer_and_certifies_the_directory() {
    let mut governance = open(ShardId::GOVERNANCE);
    assert_eq!(governance.rejection(pay((B, 0), (A, 0), 1, 0)), Rejected::Refused(Refusal::Moved(B)));
    governance.commit([]);
    let reading = governance.read(None).unwrap().verify(&governance.committees(), &Zip215).unwrap();
    assert_eq!(reading.roots.directory, genesis().directory.hash());
    assert_eq!(governance.balance(&address((A, 0))), None);
}

#[test]
fn a_stateless_chain_executes_nothing() {
    let (a, stateless) = (open(A), Chain::stateless(genesis(), A));
    let first = block(&a.child(a.tip(), START, []));
    assert_eq!((stateless.origin(), stateless.committee()), (genesis().origin(A), a.committee()));
    assert_eq!(stateless.execute(stateless.tip(), first, &Zip215).unwrap_err(), BadBlock::NoState);
    assert_eq!(stateless.admit(&transfer((A, 0), (B, 0), 1, 0), START), Err(Refusal::NotReady));
    assert_eq!(stateless.balance(&address((A, 0))), None);
}

#[test]
fn a_shard_opens_only_with_its_own_balances() {
    let refusal = |shard, file| Chain::from_genesis(genesis(), shard, file).unwrap_err();
    assert!(matches!(refusal(A, opening_file(B)), BadOpening::File(_)));
    assert_eq!(refusal(ShardId(2), opening_file(B)), BadOpening::NoSuchShard(ShardId(2)));
    assert_eq!(refusal(ShardId::GOVERNANCE, opening_file(B)), BadOpening::Governance);
}
