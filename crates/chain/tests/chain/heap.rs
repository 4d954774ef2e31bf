//! Counts what each test's thread has allocated.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

thread_local!(static HELD: Cell<isize> = const { Cell::new(0) });

/// What this thread has allocated, less what it has freed.
pub fn held_bytes() -> isize {
    HELD.get()
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: every call goes to the system's allocator as it came.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        HELD.set(HELD.get() + layout.size() as isize);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        HELD.set(HELD.get() - layout.size() as isize);
        unsafe { System.dealloc(block, layout) }
    }
}

#[test]
fn a_card_adds_at_most_140_bytes_to_its_account() {
    use protocol::*;
    let (placement, shard) = (Placement::even(512), ShardId(0));
    let addresses = (0u64..).map(|number| Address(PublicKey(Hash::of(Domain::Derived, &number).0)));
    let ours = Vec::from_iter(addresses.filter(|it| placement.route(it.bucket()).shard == shard).take(2_000));
    let card = |&address: &Address| {
        let (id, key, limit, until) = (TransferId(address.0.0), address.0, Amount(50_000), Time::NEVER);
        let (payees, card, total, used) = (None, None, Amount(9_000_000), Amount(9_000));
        let (period_s, period, reserve) = (86_400, 21_000, false);
        (address, vec![Authorization { id, key, payees, limit, period_s, until, reserve, card, total, period, used }])
    };
    let bytes_with = |cards: Vec<_>| {
        let balances = Vec::from_iter(ours.iter().map(|&it| (it, Amount(100))));
        let (file, summary) = ledger::opening::write_with(&placement, shard, &balances, &cards).unwrap();
        let before = held_bytes();
        let _ledger = ledger::opening::read(&placement, shard, &file, &summary, || ()).unwrap();
        held_bytes() - before
    };
    let added = (bytes_with(ours.iter().map(card).collect()) - bytes_with(Vec::new())) / ours.len() as isize;
    assert!((100..=140).contains(&added), "a card adds {added} bytes");
}
