//! G2, Q3: a true move passes, and each wrong that a move could hide does not.

use super::story::{Deed, Story};
use super::{EAST, WEST, assert_breaks, assert_passes};
use crate::check::Promise::{Agreement, Finality, Money, Reads};
use crate::record::Attempt;
use protocol::*;

const NORTH: ShardId = ShardId(2);
const GOVERNANCE: ShardId = ShardId::GOVERNANCE;

/// Ann has paid, and her bucket is on its way from east to west. Cat, in the north, has paid her since.
struct Move {
    story: Story,
    ann: u64,
    cat: u64,
    anns_fare: usize,
    /// What the east showed of her balance before the bucket left.
    before: Reading,
}

impl Move {
    fn begin() -> Self {
        let mut story = Story::new(3);
        let ([ann], [cat]) = (story.wallets(EAST), story.wallets(NORTH));
        let anns_fare = story.pay(ann, cat, 100);
        let before = story.chain(EAST).read(Some(&fixtures::address(ann))).unwrap();
        story.command(Action::MoveRun { run: Run::of(fixtures::address(ann).bucket()), to: WEST });
        story.relay(GOVERNANCE, EAST, 0);
        story.pay(cat, ann, 7);
        Self { story, ann, cat, anns_fare, before }
    }

    /// The west holds the bucket, and the directory says so. Cat's credit has not even reached the east.
    fn arrive(mut self) -> Self {
        self.story.relay(EAST, WEST, 0);
        self.story.relay(WEST, GOVERNANCE, 0);
        self
    }

    fn close(mut self) -> Self {
        self.story.relay(NORTH, EAST, 0);
        self.story.close();
        self
    }

    fn done() -> Self {
        let done = Self::begin().arrive().close();
        assert_passes(&done.story);
        done
    }

    /// As the west's log shows them: accounts, memory, title.
    fn parcels(&mut self) -> Vec<&mut Parcel> {
        let west = self.story.blocks.iter_mut().filter(|it| it.block.header.shard == WEST);
        let entries = west.flat_map(|it| &mut it.block.body.entries).flat_map(|entry| match entry {
            Entry::Slice(slice) => &mut slice.entries[..],
            _ => &mut [],
        });
        entries.filter_map(|it| if let StreamEntry::Parcel(parcel) = it { Some(&mut **parcel) } else { None }).collect()
    }

    fn accounts(&mut self) -> &mut Vec<(Address, Amount)> {
        let Parcel::Accounts(accounts) = self.parcels().remove(0) else { panic!("accounts come first") };
        accounts
    }
}

#[test]
fn a_true_move_passes_with_a_late_credit_a_resend_and_reads() {
    let mut it = Move::begin().arrive().close();
    it.story.resend(it.anns_fare);
    let read = it.story.read(it.cat, it.ann);
    assert_eq!(it.story.reading(read).account.as_ref().unwrap().balance(), Amount(907));

    let tally = assert_passes(&it.story).tally;

    assert_eq!((tally.buckets_moved, tally.credits_forwarded, tally.receipts_inherited), (1, 1, 1));
    it.story.collude();
    assert_passes(&it.story);
}

#[test]
fn a_bucket_may_move_back() {
    let mut it = Move::done();
    it.story.command(Action::MoveRun { run: Run::of(fixtures::address(it.ann).bucket()), to: EAST });
    [(GOVERNANCE, WEST), (WEST, EAST), (EAST, GOVERNANCE)]
        .into_iter()
        .for_each(|(from, to)| it.story.relay(from, to, 0));
    it.story.resend(it.anns_fare);
    it.story.pay(it.ann, it.cat, 907);
    it.story.close();
    assert_eq!(assert_passes(&it.story).tally.buckets_moved, 2);
}

#[test]
fn a_lost_account() {
    let mut it = Move::done();
    it.accounts().clear();
    it.story.adjust_closing(it.ann, -900);
    it.story.collude();
    assert_breaks(&it.story, &[(Money, "which holds 900"), (Money, "the supply")]);
}

#[test]
fn an_account_that_arrives_and_is_then_lost() {
    let mut it = Move::done();
    it.story.adjust_closing(it.ann, -907);
    assert_breaks(&it.story, &[(Money, "the replay has 907")]);
}

#[test]
fn a_doubled_parcel() {
    let mut it = Move::done();
    // In the place of the memory, so that every later entry keeps its position.
    let doubled = Parcel::Accounts(it.accounts().clone());
    *it.parcels()[1] = doubled;
    it.story.blocks.iter_mut().filter(|it| it.block.header.shard == WEST).for_each(|it| it.settlements.clear());
    it.story.adjust_closing(it.ann, 900);
    it.story.collude();
    assert_breaks(&it.story, &[(Money, "with 900 twice"), (Money, "the supply")]);
}

#[test]
fn a_balance_that_changes_on_the_way() {
    let mut it = Move::done();
    it.accounts()[0].1 = Amount(1000);
    it.story.adjust_closing(it.ann, 100);
    it.story.collude();
    assert_breaks(&it.story, &[(Money, "1000, and the replay has 900")]);
}

#[test]
fn a_result_that_is_left_behind() {
    let mut it = Move::done();
    *it.parcels()[1] = Parcel::Memory(Vec::new());
    it.story.blocks.iter_mut().filter(|it| it.block.header.shard == WEST).for_each(|it| it.settlements.clear());
    it.story.collude();
    assert_breaks(&it.story, &[(Money, "could now run again")]);
}

#[test]
fn a_title_that_does_not_close_the_expiry_of_a_forgotten_transfer() {
    let mut it = Move::done();
    let Parcel::Memory(forgotten) = std::mem::replace(it.parcels()[1], Parcel::Memory(Vec::new())) else {
        panic!("the memory comes second")
    };
    it.story.blocks.iter_mut().filter(|it| it.block.header.shard == WEST).for_each(|it| it.settlements.clear());
    let expiry = forgotten[0].expiry;
    for (last_closed, is_safe) in [(Time(expiry.0 - 1), false), (expiry, true)] {
        let Parcel::Title { closed, .. } = it.parcels().remove(2) else { panic!("the title comes last") };
        closed.close(Time(0)..=last_closed, expiry);
        it.story.collude();
        match is_safe {
            true => drop(assert_passes(&it.story)),
            false => assert_breaks(&it.story, &[(Money, "could now run again")]),
        }
    }
}

#[test]
fn a_handover_that_never_arrives() {
    let mut it = Move::begin();
    it.story.relay(NORTH, EAST, 0);
    it.story.relay(EAST, NORTH, 0);
    let at = it.story.chain(NORTH).final_header().unwrap().clone();
    it.story.closing = vec![(at, fixtures::address(it.cat), Amount(1093))];
    assert_breaks(&it.story, &[(Money, "its title never arrived"), (Money, "never credited")]);
}

#[test]
fn a_late_credit_that_is_not_sent_on() {
    let mut it = Move::done();
    let is_forwarded = |entry: &StreamEntry| matches!(entry, StreamEntry::Credit(credit) if credit.amount == Amount(7));
    for block in it.story.blocks.iter_mut().filter(|it| it.block.header.shard == WEST) {
        block
            .block
            .body
            .entries
            .retain(|entry| !matches!(entry, Entry::Slice(it) if it.entries.iter().any(is_forwarded)));
    }
    it.story.adjust_closing(it.ann, -7);
    it.story.collude();
    assert_breaks(&it.story, &[(Money, "7 was debited")]);
}

#[test]
fn an_order_that_governance_never_gave() {
    let mut it = Move::done();
    let entries =
        it.story.blocks.iter_mut().filter(|it| it.block.header.shard == EAST).flat_map(|it| &mut it.block.body.entries);
    for entry in entries {
        if let Entry::Slice(slice) = entry
            && let Some(StreamEntry::Order(order)) = slice.entries.first_mut()
            && let Order::HandOverInBatches { run, .. } = &mut **order
        {
            run.len += 1;
        }
    }
    it.story.collude();
    assert_breaks(&it.story, &[(Money, "not in the stream that its sender certifies")]);
}

#[test]
fn a_read_at_the_new_owner_before_the_readers_credit_has_caught_up() {
    let mut it = Move::begin().arrive();
    let row = it.story.read(it.cat, it.ann);
    assert_breaks(&it.close().story, &[(Reads, &format!("request {row}: client"))]);
}

#[test]
fn a_read_at_the_new_owner_without_a_credit_whose_debit_was_read() {
    let (mut it, stranger) = (Move::begin().arrive(), 99);
    it.story.read(stranger, it.cat);
    let row = it.story.read(stranger, it.ann);
    assert_breaks(&it.close().story, &[(Reads, &format!("request {row}: client 99 read bucket"))]);
}

#[test]
fn a_read_at_the_old_owner_after_a_fare_at_the_new() {
    let mut it = Move::done();
    it.story.pay(it.ann, it.ann, 1);
    it.story.request(it.ann, Deed::Read(fixtures::address(it.ann), Some(Box::new(it.before.clone()))));
    it.story.close();
    assert_breaks(&it.story, &[(Reads, "of its owner number 1")]);
}

#[test]
fn a_receipt_under_a_block_of_the_new_owner_that_does_not_attest_it() {
    let mut it = Move::done();
    let row = it.story.send(it.ann, Attempt::Resend, it.story.sent(it.anns_fare));
    it.story.receipt(row).anchor.ancestor = None;
    assert_breaks(&it.story, &[(Finality, "not the one it names")]);
}

#[test]
fn a_committee_that_governance_never_chartered() {
    let mut story = Move::done().story;
    let Reading { at, roots, .. } = story.chain(GOVERNANCE).read(None).unwrap();
    let committee = Committee { epoch: Epoch(2), ..story.chain(EAST).committee().clone() };
    let author = fixtures::committee(ShardId::GOVERNANCE);
    let charter = Charter { number: 1, committee, start: Some(story.chain(EAST).tip().id()), author };
    let proof = merkle::Log::from_iter([charter.hash()]).prove(0..1, 1);
    let directory = [Hash::ZERO, charter.hash()];
    story.warrants.push(Warrant { charter, successions: Vec::new(), at, roots, directory, proof });
    assert_breaks(&story, &[(Agreement, "governance did not charter")]);
}
