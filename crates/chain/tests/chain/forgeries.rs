//! Forged slices: each is proof against the leader who proposes it, and harmless even if its certificate were true.

use crate::network::*;
use protocol::fixtures::START;
use protocol::*;
use ridgeline_chain::{BadBlock, Chain};

/// From A to B. Its proofs hold, and it has true signatures of another header.
fn forged_slice(credits: &[(Wallet, u64)], change: impl FnOnce(&mut Link)) -> Entry {
    let mut a = open(A);
    a.commit([pay((A, 0), (B, 4), 1, 0)]);
    let mut slice = a.slice(B, 0, Epoch(0)).map(fixtures::attested).unwrap();
    let credit = |&(payee, amount)| StreamEntry::Credit(Credit { payee: address(payee), amount: Amount(amount) });
    slice.entries = credits.iter().map(credit).collect();
    let (stream, len) = (slice.entries.iter().map(StreamEntry::hash).collect::<merkle::Log>(), credits.len() as u64);
    (slice.entries_proof, slice.link.stream, slice.link.counts.sent) = (stream.prove(0..len, len), stream.root(), len);
    change(&mut slice.link);
    let links = merkle::Log::from_iter([slice.link.hash()]);
    (slice.link_proof, slice.source.header.links) = (links.prove(0..1, 1), links.root());
    entry(&slice)
}

/// What a follower would make of these entries if the sending shard had really signed them.
fn verdict(b: &Chain, entries: impl IntoIterator<Item = Entry>) -> BadBlock {
    b.execute(b.tip(), stuffed(&b.child(b.tip(), START, []), entries), &AlreadyChecked).unwrap_err()
}

#[test]
fn a_forged_credit_that_overflows_a_balance_is_a_bad_block_and_stops_nobody() {
    let b = open(B);
    let half = u64::MAX / 2 + 1;
    assert_eq!(verdict(&b, [forged_slice(&[((B, 0), u64::MAX)], |_| ())]), BadBlock::Overflow);
    assert_eq!(verdict(&b, [forged_slice(&[((B, 4), half), ((B, 4), half)], |_| ())]), BadBlock::Overflow);
    // Here it is a true transfer that overflows.
    let brimful = forged_slice(&[((B, 4), u64::MAX)], |_| ());
    assert_eq!(verdict(&b, [brimful, pay((B, 0), (B, 4), 1, 0)]), BadBlock::Overflow);
    assert_eq!((b.holds((B, 0)), b.holds((B, 4))), (OPENING, 0));
}

#[test]
fn a_forged_slice_cannot_acknowledge_what_was_never_sent() {
    let slice = forged_slice(&[], |link| link.counts.received = 1);
    assert!(matches!(verdict(&open(B), [slice]), BadBlock::Entry { index: 0, .. }));
}

#[test]
fn only_a_false_signature_under_the_proposed_header_is_a_forgery() {
    let b = open(B);
    let block_of = |parent, entry| {
        let mut draft = b.draft(parent, START, Seat::new(3));
        draft.add(entry, &AlreadyChecked).unwrap();
        block(&draft.finish())
    };
    let (fare, slice) = (pay((B, 0), (B, 1), 900, 0), forged_slice(&[((B, 4), 900)], |_| ()));
    let mut theft = fare.clone();
    let Entry::Transfer(signed) = &mut theft else { unreachable!() };
    signed.signature.0[0] ^= 1;

    let verdicts = |parent| [&fare, &theft, &slice].map(|it| b.holds_forgery(&block_of(parent, it.clone()), &Zip215));
    assert_eq!(verdicts(b.tip()), [false, true, true]);
    let not_held = std::sync::Arc::new(b.draft(b.tip(), START, Seat::new(3)).finish());
    assert_eq!(verdicts(&not_held), [false, true, false], "a slice is judged only on the state before it");

    let framed = Block { body: block_of(b.tip(), theft).body.clone(), header: block_of(b.tip(), fare).header.clone() };
    assert!(!b.holds_forgery(&framed, &Zip215));
}
