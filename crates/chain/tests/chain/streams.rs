//! X1, X2, X5: exactly one credit for each debit.

use crate::network::*;
use protocol::fixtures::{self, START};
use protocol::*;
use ridgeline_chain::{Acknowledged, Chain, Rejected};

/// Pays `amount` to a wallet of B that opened with nothing, and returns the whole stream so far.
fn pay_b(a: &mut Chain, amount: u64) -> Slice {
    a.commit([pay((A, 0), (B, 4), amount, amount)]);
    a.slice(B, 0, Epoch(0)).map(fixtures::attested).unwrap()
}

#[test]
fn replays_overlaps_and_gaps_credit_nothing_twice() {
    let (mut a, mut b) = (open(A), open(B));
    let (one, two, three) = (pay_b(&mut a, 1), pay_b(&mut a, 10), pay_b(&mut a, 100));

    assert_eq!(b.rejection(entry(&a.slice(B, 1, Epoch(0)).map(fixtures::attested).unwrap())), Rejected::Gap);
    b.commit([entry(&one), entry(&two)]);
    assert_eq!(b.holds((B, 4)), 11);
    assert_eq!((b.rejection(entry(&one)), b.rejection(entry(&two))), (Rejected::Stale, Rejected::Stale));

    let pending = b.child(b.tip(), START, [entry(&three)]);
    assert_eq!(b.rejection_on(&pending, START, entry(&three)), Rejected::Stale);
    b.adopt(pending);
    assert_eq!((b.holds((B, 4)), b.tip().counts(A).received), (111, 3));
}

#[test]
fn entries_are_kept_until_they_are_acknowledged() {
    let (mut a, mut b) = (open(A), open(B));
    b.commit([entry(&pay_b(&mut a, 1))]);
    pay_b(&mut a, 10);
    assert_eq!((a.backlog(), a.stream_value(B, 0)), (2, Some(11)));

    let acknowledgement = b.slice_for(&a);
    assert!(acknowledgement.entries.is_empty());
    a.commit([entry(&acknowledgement)]);
    assert_eq!(a.acknowledged(B), Acknowledged { entries: 1, epoch: Epoch(0), sent_by: Height(0) });
    assert_eq!([0, 1, 2, 3].map(|from| a.stream_value(B, from)), [None, Some(10), Some(0), None]);
    assert_eq!((a.backlog(), a.slice(B, 0, Epoch(0)).unwrap().span()), (1, 1..2));
    assert_eq!(a.slice(B, u64::MAX, Epoch(0)).unwrap().span(), 2..2);
    assert_eq!(a.rejection(entry(&acknowledgement)), Rejected::Stale);
    assert!(a.slice(A, 0, Epoch(0)).is_none() && a.slice(ShardId(9), 0, Epoch(0)).is_none());
}

#[test]
fn an_older_header_may_bring_entries_but_lowers_no_acknowledgement() {
    let (mut a, mut b) = (open(A), open(B));
    let older = pay_b(&mut a, 1);
    b.commit([pay((B, 0), (A, 0), 1, 0)]);
    a.commit([entry(&b.slice_for(&a))]);
    let newer = a.slice_for(&b);
    let log: merkle::Log = newer.entries.iter().map(StreamEntry::hash).collect();
    b.commit([entry(&Slice { entries: Vec::new(), entries_proof: log.prove(0..0, 1), ..newer })]);

    b.commit([entry(&older)]);
    assert_eq!((b.holds((B, 4)), b.acknowledged(A).entries), (1, 1));
}

#[test]
fn forged_slices_are_refused() {
    let (mut a, b) = (open(A), open(B));
    pay_b(&mut a, 1);
    let honest = pay_b(&mut a, 10);
    let refusal = |lie: &dyn Fn(&mut Slice)| {
        let mut slice = honest.clone();
        lie(&mut slice);
        let Rejected::Invalid(why) = b.rejection(entry(&slice)) else { panic!("it should be invalid") };
        why
    };
    let fortune = StreamEntry::Credit(Credit { payee: address((B, 0)), amount: Amount(u64::MAX) });
    assert_eq!(refusal(&|slice| slice.entries[0] = fortune.clone()), Invalid::BadProof);
    assert_eq!(refusal(&|slice| slice.entries.swap(0, 1)), Invalid::BadProof);
    assert_eq!(refusal(&|slice| slice.entries_proof.start = u64::MAX), Invalid::BadProof);
    assert_eq!(refusal(&|slice| slice.link.counts.received = 1), Invalid::BadProof);
    assert_eq!(refusal(&|slice| slice.source.signatures.truncate(4)), Invalid::NoQuorum);
    assert_eq!(refusal(&|slice| slice.source.header.shard = B), Invalid::WrongSubject);
    assert_eq!(
        refusal(&|slice| slice.source.header.shard = ShardId(7)),
        Invalid::UnknownCommittee(ShardId(7), Epoch(0))
    );
    assert_eq!(
        refusal(&|slice| *slice = a.slice(ShardId::GOVERNANCE, 0, Epoch(0)).map(fixtures::attested).unwrap()),
        Invalid::WrongSubject
    );

    // Right in all but its signatures. Were it applied before they are checked, the overflow would stop the process.
    let unsigned_fortune = |slice: &mut Slice| {
        *slice = invented(&honest, fortune.clone(), 0);
        slice.source.signatures = honest.source.signatures.clone();
    };
    assert_eq!(refusal(&unsigned_fortune), Invalid::BadSignature);
    let credit = StreamEntry::Credit(Credit { payee: address((B, 0)), amount: Amount(1) });
    assert_eq!(refusal(&|slice| *slice = invented(&honest, credit.clone(), 1)), Invalid::WrongSubject);
}

/// A stream of one entry that acknowledges `received`, attested by the sender's committee.
fn invented(like: &Slice, only: StreamEntry, received: u64) -> Slice {
    let link = Link { counts: StreamCounts { sent: 1, received }, stream: only.hash(), ..like.link.clone() };
    let alone = merkle::Proof { len: 1, start: 0, outside: Vec::new() };
    let source = fixtures::attest(&Header { links: link.hash(), ..like.source.header.clone() });
    Slice { successions: vec![], source, link, link_proof: alone.clone(), entries: vec![only], entries_proof: alone }
}

#[test]
fn a_credit_for_a_bucket_that_is_not_held_is_sent_on() {
    let (mut a, mut b, mut governance) = (open(A), open(B), open(ShardId::GOVERNANCE));
    a.commit([]);
    let misrouted = StreamEntry::Credit(Credit { payee: address((A, 4)), amount: Amount(7) });
    for via in [&mut b, &mut governance] {
        via.commit([entry(&invented(&a.slice_for(via), misrouted.clone(), 0))]);
        assert_eq!(via.slice_for(&a).entries, std::slice::from_ref(&misrouted));
        let link = via.links().nth(A.slot()).unwrap();
        assert_eq!((link.received_value, link.sent_value), (7, 7));
    }
}

#[test]
fn committees_travel_with_slices_and_are_never_taken_back() {
    let (mut a, mut b) = (open(A), open(B));
    let of_epoch_0 = pay_b(&mut a, 1);
    a.commit([rejoin(&a, 0)]);
    let at_its_end = a.slice_for(&b);
    let of_epoch_1 = pay_b(&mut a, 10);
    a.commit([rejoin(&a, 1)]);
    pay_b(&mut a, 100);

    let without_successions = |slice| entry(&Slice { successions: Vec::new(), ..slice });
    assert_eq!(b.rejection(without_successions(of_epoch_1.clone())), Rejected::Invalid(Invalid::WrongCommittee));
    // The second is verified by the committee that the first introduces, in the same block.
    b.commit([entry(&at_its_end), without_successions(of_epoch_1)]);
    assert_eq!((b.holds((B, 4)), b.tip().peer_committee(A).unwrap().epoch), (11, Epoch(1)));
    assert_eq!(b.rejection(entry(&of_epoch_0)), Rejected::Stale);

    b.commit([entry(&a.slice(B, 0, Epoch(0)).map(fixtures::attested).unwrap())]);
    assert_eq!((b.holds((B, 4)), b.tip().peer_committee(A)), (111, Some(a.committee())));
    a.commit([entry(&b.slice_for(&a))]);
    assert_eq!(a.acknowledged(B), Acknowledged { entries: 3, epoch: Epoch(2), sent_by: Height(0) });
}

#[test]
fn a_superseded_committee_cannot_credit_anything() {
    let (mut a, mut b) = (open(A), open(B));
    a.commit([]);
    let old = a.slice_for(&b);
    a.commit([rejoin(&a, 0)]);
    b.commit([entry(&a.slice_for(&b))]);

    let credit = StreamEntry::Credit(Credit { payee: address((B, 4)), amount: Amount(7) });
    assert_eq!(b.rejection(entry(&invented(&old, credit, 0))), Rejected::Stale);
}

#[test]
fn a_page_of_successions_counts_only_if_it_is_short_new_and_signed() {
    let (mut a, mut b) = (open(A), open(B));
    (0..3).for_each(|seat| drop(a.commit([rejoin(&a, seat)])));
    let honest = fixtures::page_to(a.committee(), &a.final_header().unwrap().header);
    let altered = |alter: &dyn Fn(&mut SuccessionPage)| {
        let mut page = honest.clone();
        alter(&mut page);
        Entry::Successions(page)
    };
    let refusal = |alter: &dyn Fn(&mut SuccessionPage)| b.rejection(altered(alter));
    let too_many = vec![honest.successions[0].clone(); MAX_SUCCESSIONS + 1];
    assert_eq!(refusal(&|page| page.successions.clone_from(&too_many)), Invalid::TooLong.into());
    assert_eq!(refusal(&|page| page.successions.clear()), Rejected::Stale);
    // X5: fewer than three changes of keys come only in a slice, where they are attested.
    assert_eq!(refusal(&|page| page.successions.truncate(2)), Rejected::Stale);
    assert_eq!(refusal(&|page| *page = a.succession_page(Epoch(0))), Rejected::Stale);
    assert_eq!(refusal(&|page| page.sender = B), Invalid::WrongSubject.into());
    assert_eq!(refusal(&|page| page.sender = ShardId(7)), Invalid::WrongSubject.into());
    assert_eq!(refusal(&|page| page.sender = ShardId::GOVERNANCE), Invalid::WrongCommittee.into());
    assert_eq!(refusal(&|page| page.successions[0].next.members.swap(0, 1)), Invalid::WrongSubject.into());
    let unsigned = |page: &mut SuccessionPage| page.successions[0].end.certificate.signatures[0].1 = Signature([0; 64]);
    assert_eq!(refusal(&unsigned), Invalid::BadSignature.into());

    // The slice is verified by the committee that the page introduces, in the same block.
    let slice = Slice { successions: Vec::new(), ..pay_b(&mut a, 10) };
    b.commit([altered(&|_| ()), entry(&slice)]);
    assert_eq!((b.holds((B, 4)), b.tip().peer_committee(A)), (10, Some(a.committee())));
    assert_eq!(b.rejection(altered(&|_| ())), Rejected::Stale);
}
