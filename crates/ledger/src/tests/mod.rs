//! Shard 0 of 4,096 holds four buckets, so that a few hundred accounts ground into them make deep trees.

mod handover;
mod model;
mod opening;
mod pieces;
mod records;
mod rows;

use crate::Ledger;
use protocol::{Address, Amount, Bucket, Domain, Hash, Placement, PublicKey, ShardId};
use std::sync::LazyLock;

const SHARD: ShardId = ShardId(0);
static PLACEMENT: LazyLock<Placement> = LazyLock::new(|| Placement::even(Bucket::COUNT / 4));
static HELD: LazyLock<Vec<Address>> = LazyLock::new(|| addresses().filter(is_held).take(300).collect());

fn addresses() -> impl Iterator<Item = Address> {
    (0u64..).map(|number| Address(PublicKey(Hash::of(Domain::Derived, &number).0)))
}

fn is_held(address: &Address) -> bool {
    PLACEMENT.route(address.bucket()).shard == SHARD
}

fn foreign() -> Address {
    addresses().find(|address| !is_held(address)).unwrap()
}

fn funded(accounts: usize) -> Vec<(Address, Amount)> {
    HELD[..accounts].iter().copied().zip((1..).map(Amount)).collect()
}

fn open(balances: &[(Address, Amount)]) -> Ledger {
    let (file, summary) = crate::opening::write(&PLACEMENT, SHARD, balances).unwrap();
    crate::opening::read(&PLACEMENT, SHARD, &file, &summary, || ()).unwrap()
}
