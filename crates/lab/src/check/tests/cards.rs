//! P8 to P15: true operations pass, and each wrong that a ledger could do with them does not.

use super::story::{Deed, Story};
use super::{EAST, WEST, assert_breaks, assert_passes};
use crate::check::Promise::{Finality, Money, OneOutcome, Reads};
use protocol::fixtures::{address, card, debit, wallet};
use protocol::*;
use std::sync::Arc;
use std::time::Duration;

/// Keys that own no account.
pub const CARD: u64 = 100;
const OFFICE: u64 = 101;

/// Ann, in the east, has 1,000 and a card with a limit of 700. It has made a hold of 400 for Cat, in the west.
pub struct Journey {
    pub story: Story,
    pub ann: u64,
    pub bob: u64,
    cat: u64,
    card: OperationId,
    hold: OperationId,
}

impl Journey {
    pub fn begin() -> Self {
        let story = Story::new(2);
        let ([ann, bob], [cat], none) = (story.wallets(EAST), story.wallets(WEST), TransferId([0; 32]));
        let mut it = Self { story, ann, bob, cat, card: none, hold: none };
        it.card = it.submit(ann, card(address(CARD).0, 700)).id;
        it.hold = it.submit(CARD, it.hold_of(400)).id;
        it
    }

    fn hold_of(&self, limit: u64) -> Authorize {
        let (payees, until) = (vec![address(self.cat)], self.story.time + Duration::from_secs(3600));
        Authorize { card: Some(self.card), payees, until, reserve: true, ..card(address(OFFICE).0, limit) }
    }

    fn capture(&self, amount: u64) -> Debit {
        Debit { expected: Some(Amount::ZERO), ..debit(Some(self.hold), &[(address(self.cat), amount)]) }
    }

    pub fn fare(&self, amount: u64) -> Debit {
        debit(Some(self.card), &[(address(self.bob), amount)])
    }

    fn split(&mut self) {
        let legs = [(self.bob, 20), (self.ann, 0), (self.cat, 10)].map(|(payee, amount)| (address(payee), amount));
        self.submit(CARD, debit(Some(self.card), &legs));
    }

    fn sign(&self, signer: u64, action: impl Into<AccountAction>) -> Arc<SignedOperation> {
        let nonce = self.story.requests.len() as u64;
        Arc::new(fixtures::operation(address(self.ann), address(signer).0, action, nonce).sign(&wallet(signer)))
    }

    pub fn submit(&mut self, signer: u64, action: impl Into<AccountAction>) -> Settlement {
        let (signed, shard) = (self.sign(signer, action), self.story.shard_of(self.ann));
        self.story.block(shard, [Entry::Operation(signed.clone())]);
        let chain = self.story.chain(shard);
        let height = chain.tip().id().height;
        let (settlements, anchor) = (chain.prove(height, &chain.with_legs(height, &[0])), chain.anchor(height));
        let first = settlements[0].0;
        let receipt = OperationReceipt { operation: signed.operation.clone(), settlements, anchor };
        self.story.request(self.ann, Deed::Submit(signed, Some(Box::new(receipt))));
        first
    }

    fn last_receipt(&mut self) -> &mut OperationReceipt {
        let Some((_, Deed::Submit(_, Some(receipt)))) = self.story.requests.last_mut() else { panic!("no receipt") };
        receipt
    }

    /// All validators certify another result of the last operation, and its client is told that.
    pub fn falsify(mut self, change: impl Fn(&mut Settlement)) -> Story {
        self.story.close();
        assert_passes(&self.story);
        let told = &mut self.last_receipt().settlements[0].0;
        change(told);
        let Position { shard, height, .. } = told.position;
        change(&mut self.story.block_at(shard, height).settlements[0]);
        self.story.collude();
        self.story
    }

    pub fn move_west(&mut self) {
        self.story.command(Action::MoveRun { run: Run::of(address(self.ann).bucket()), to: WEST });
        for (from, to) in [(ShardId::GOVERNANCE, EAST), (EAST, WEST), (WEST, ShardId::GOVERNANCE)] {
            self.story.relay(from, to, 0);
        }
    }
}

#[test]
fn a_true_journey_passes_while_its_crowded_bucket_is_copied() {
    let mut it = Journey::begin();
    (0..10).for_each(|limit| _ = it.submit(it.ann, card(address(CARD).0, 1 + limit)));
    it.story.command(Action::SetPolicy { policy: Policy { step_bytes: 720, ..Policy::default() } });
    it.story.command(Action::MoveRun { run: Run::of(address(it.ann).bucket()), to: WEST });
    it.story.relay(ShardId::GOVERNANCE, EAST, 0);
    it.story.relay(EAST, WEST, 0);
    assert_eq!(it.story.chain(WEST).ledger().unwrap().copies().count(), 1);
    it.split();
    while it.story.chain(EAST).tip().has_batch_due() {
        it.story.block(EAST, []);
    }
    it.story.relay(EAST, WEST, 0);
    it.story.relay(WEST, ShardId::GOVERNANCE, 0);
    assert_eq!(it.submit(OFFICE, it.capture(250)).outcome.word(), "paid");
    it.story.close();
    assert_passes(&it.story);

    let blocks = it.story.blocks.iter_mut().flat_map(|it| &mut it.block.body.entries);
    let slices = blocks.filter_map(|it| if let Entry::Slice(slice) = it { Some(&mut slice.entries) } else { None });
    let copies = slices.flatten().filter_map(|entry| match entry {
        StreamEntry::Parcel(parcel) => {
            if let Parcel::Copies(copies) = &mut **parcel {
                Some(copies)
            } else {
                None
            }
        }
        _ => None,
    });
    copies.last().unwrap()[0].records.pop();
    it.story.collude();
    assert_breaks(&it.story, &[(Money, "other authorizations")]);
}

#[test]
fn a_true_journey_passes_with_a_split_a_move_and_a_lost_card() {
    let mut it = Journey::begin();
    it.split();
    let against_the_hold = it.story.pay(it.ann, it.bob, 561);
    assert_eq!(it.story.receipt(against_the_hold).settlement.outcome, Outcome::Declined);
    it.story.read(it.ann, it.ann);
    it.move_west();
    assert_eq!(it.submit(it.ann, AccountAction::Close(it.card)).outcome, Outcome::Done);
    assert_eq!(it.submit(OFFICE, it.capture(250)).outcome.word(), "paid");
    it.story.request(it.ann, Deed::Submit(it.sign(CARD, it.fare(0)), None));
    it.story.close();

    assert_eq!(assert_passes(&it.story).tally.operations, 5);
    it.story.collude();
    assert_passes(&it.story);
}

#[test]
fn an_operation_that_should_have_failed_and_is_certified_as_done() {
    type Attempt = fn(&mut Journey) -> Settlement;
    let attempts: [(&str, Attempt); 11] = [
        ("not-authorized", |it| it.submit(OFFICE, it.fare(1))),
        ("not-authorized", |it| it.submit(it.ann, it.capture(1))),
        ("not-authorized", |it| {
            it.submit(it.ann, AccountAction::Close(it.card));
            it.submit(CARD, it.fare(1))
        }),
        ("not-permitted", |it| it.submit(CARD, Authorize { reserve: false, ..it.hold_of(1) })),
        ("lapsed", |it| it.submit(CARD, Authorize { until: fixtures::START, ..it.hold_of(1) })),
        ("wrong-payees", |it| it.submit(OFFICE, Debit { authorization: Some(it.hold), ..it.fare(1) })),
        ("unexpected-total", |it| [1, 1].map(|amount| it.submit(OFFICE, it.capture(amount)))[1]),
        ("over-limit", |it| it.submit(CARD, it.fare(301))),
        ("too-many", |it| [1; 8].map(|limit| it.submit(CARD, it.hold_of(limit)))[7]),
        ("not-overdue", |it| it.submit(it.ann, AccountAction::Close(it.hold))),
        ("declined", |it| it.submit(it.ann, Debit { authorization: None, ..it.fare(591) })),
    ];
    for (word, attempt) in attempts {
        let mut it = Journey::begin();
        let outcome = attempt(&mut it).outcome;
        assert_eq!(if let Outcome::Denied(why) = outcome { why.word() } else { outcome.word() }, word);
        let story = it.falsify(|settlement| settlement.outcome = Outcome::Done);
        let truth = format!("the final log gives {}", outcome.word());
        assert_breaks(&story, &[(Money, "certifies other outcomes"), (Finality, &truth)]);
    }
}

#[test]
fn a_balance_that_is_shown_to_a_back_office() {
    let mut it = Journey::begin();
    let pad = Pad::of(&it.sign(OFFICE, it.capture(250)).signature);
    it.submit(OFFICE, it.capture(250));
    let story = it.falsify(|settlement| settlement.balance = PayerBalance::sealed(Amount(750), &pad));
    assert_breaks(&story, &[(Money, "certifies other outcomes"), (Finality, "balance withheld")]);
}

#[test]
fn a_receipt_without_its_second_leg() {
    let mut it = Journey::begin();
    it.split();
    it.last_receipt().settlements.pop();
    it.story.close();
    assert_breaks(&it.story, &[(Finality, "lacks the leg")]);
}

#[test]
fn a_read_that_misses_a_second_leg() {
    let mut it = Journey::begin();
    it.split();
    it.story.read(it.ann, it.cat);
    it.story.close();
    assert_breaks(&it.story, &[(Reads, "without the credit of")]);
}

#[test]
fn a_split_that_pays_one_operator_and_not_the_other() {
    let mut it = Journey::begin();
    it.split();
    it.story.audit();
    assert_breaks(&it.story, &[(Money, "10 was debited in block 4, and never credited")]);
}

#[test]
fn an_operation_that_its_signer_never_signed() {
    let mut it = Journey::begin();
    it.story.close();
    let Entry::Operation(signed) = &mut it.story.tip(EAST).block.body.entries[0] else { panic!("no operation") };
    Arc::make_mut(signed).signature.0[7] ^= 1;
    it.story.collude();
    assert_breaks(&it.story, &[(Money, "is not signed")]);
}

#[test]
fn a_valid_operation_that_is_called_invalid() {
    let mut it = Journey::begin();
    it.story.request(it.ann, Deed::Submit(it.sign(CARD, it.fare(1)), None));
    it.story.close();
    assert_breaks(&it.story, &[(OneOutcome, "was called invalid")]);
}

#[test]
fn a_read_that_hides_a_hold_and_a_state_that_forgets_what_a_card_has_used() {
    let mut it = Journey::begin();
    let read = it.story.read(it.ann, it.ann);
    it.story.close();
    it.story.reading(read).account.as_mut().unwrap().records.own.pop();
    it.story.closing_records.get_mut(&address(it.ann)).unwrap()[0].used = Amount::ZERO;
    assert_breaks(&it.story, &[(Reads, "other authorizations"), (Money, "other authorizations")]);
}

#[test]
fn authorizations_that_are_lost_or_changed_in_a_move() {
    type Spoil = fn(&mut ledger::Authorized);
    let spoils: [(&str, Spoil); 2] =
        [("loses the authorizations", Vec::clear), ("other authorizations than it has", |of| of[0].1[0].limit.0 += 1)];
    for (words, spoil) in spoils {
        let mut it = Journey::begin();
        it.move_west();
        it.story.close();
        for entry in it.story.blocks.iter_mut().flat_map(|it| &mut it.block.body.entries) {
            let Entry::Slice(slice) = entry else { continue };
            for entry in &mut slice.entries {
                if let StreamEntry::Parcel(parcel) = entry
                    && let Parcel::Authorizations(of) = &mut **parcel
                {
                    spoil(of);
                }
            }
        }
        it.story.collude();
        assert_breaks(&it.story, &[(Money, words)]);
    }
}
