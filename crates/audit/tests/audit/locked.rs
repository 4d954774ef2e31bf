//! P14: deposits and holds stay in the balance, and never exceed it.

use super::*;
use protocol::merkle::{Log, Proof};
use protocol::{Authorize, Parcel, StreamEntry};

fn holding_all(world: &World) -> Chain {
    let (mut a, owner) = (world.shard(A), fixtures::wallet(wallet_in(A).0));
    let hold = Authorize { reserve: true, ..fixtures::card(owner.public(), 995) };
    let signed = fixtures::operation(wallet_in(A).1, owner.public(), hold, 0).sign(&owner);
    grow(&mut a, 0, Some(Entry::Operation(Arc::new(signed))));
    a
}

#[tokio::test]
async fn held_money_is_counted_once() {
    let world = World::new();
    let report = world.audit(world.network(&[cut(&holding_all(&world))], &[cut(&world.shard(B))])).await.unwrap();
    assert!(report.is_balanced() && report.balances == 2000, "{report:?}");
}

/// The first shard's committee attests parcels with the hold, and a unit too little.
#[tokio::test]
async fn a_hold_of_money_that_is_not_there_is_reported() {
    let world = World::new();
    let (a, mut b) = (holding_all(&world), world.shard(B));
    let records = a.ledger().unwrap().authorized().map(|(account, _, records)| (account, records.to_vec())).collect();
    let mut slice = a.slice(B, 0, Epoch(0)).unwrap();
    let parcels = [Parcel::Accounts(vec![(wallet_in(A).1, Amount(999))]), Parcel::Authorizations(records)];
    slice.entries = parcels.map(|parcel| StreamEntry::Parcel(Box::new(parcel))).to_vec();
    let stream: Log = slice.entries.iter().map(StreamEntry::hash).collect();
    (slice.link.counts.sent, slice.link.stream, slice.entries_proof) = (2, stream.root(), stream.prove(0..2, 2));
    (slice.source.header.links, slice.link_proof) =
        (slice.link.hash(), Proof { len: 1, start: 0, outside: Vec::new() });
    grow(&mut b, 0, Some(Entry::Slice(Box::new(fixtures::attested(slice)))));

    let report = world.audit(world.network(&[cut(&a)], &[cut(&b)])).await.unwrap();
    assert!(report.discrepancies.contains(&Discrepancy::Locked { shard: B, accounts: 1 }), "{report:?}");
}
