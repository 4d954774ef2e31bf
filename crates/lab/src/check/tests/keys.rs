//! I1 to I4: true keys and refunds pass, and each wrong that a ledger could do with them does not.

use super::cards::{CARD, Journey};
use super::{assert_breaks, assert_passes};
use crate::check::Promise::{Finality, Money};
use protocol::fixtures::{address, debit};
use protocol::*;

fn keyed(debit: Debit) -> Pay {
    Pay { idempotency: Idempotency::new(IdempotencyKey([7; 16])), all: false, debit }
}

/// Ann's card has paid Bob 100 under a key, and she has refunded 60 of a fare of 100 that he has paid her.
fn journey() -> (Journey, TransferId) {
    let mut it = Journey::begin();
    let first = it.submit(CARD, keyed(it.fare(100))).id;
    assert_eq!(refund(&mut it, 60, 1).outcome.word(), "paid");
    (it, first)
}

fn pay_again(it: &mut Journey, amount: u64) -> Settlement {
    it.submit(it.ann, keyed(debit(None, &[(address(it.bob), amount)])))
}

fn refund(it: &mut Journey, amount: u64, key: u8) -> Settlement {
    let fare = fixtures::operation(address(it.bob), address(it.bob).0, debit(None, &[(address(it.ann), 100)]), 0);
    it.submit(it.ann, Refund::new(Fare::Operation(fare), Amount(amount), IdempotencyKey([key; 16]), None))
}

#[test]
fn true_keys_and_refunds_pass_through_a_move() {
    let (mut it, first) = journey();
    it.move_west();
    assert_eq!(pay_again(&mut it, 100).first(), Some(first));
    assert_eq!(refund(&mut it, 41, 2).outcome, Outcome::Denied(Denial::ExceedsFare(Amount(60))));
    assert_eq!(refund(&mut it, 40, 2).outcome.word(), "paid");
    it.story.close();

    let tally = assert_passes(&it.story).tally;
    assert_eq!((tally.keys, tally.repeats, tally.refunds), (1, 1, 2));
}

#[test]
fn a_payment_that_should_have_been_denied_and_is_certified_as_done() {
    type Attempt = fn(&mut Journey) -> Settlement;
    let attempts: [(&str, Attempt); 4] = [
        ("repeated", |it| pay_again(it, 100)),
        ("key-reused", |it| pay_again(it, 101)),
        ("repeated", |it| refund(it, 60, 1)),
        ("exceeds-fare", |it| refund(it, 41, 2)),
    ];
    for (word, attempt) in attempts {
        let (mut it, _) = journey();
        assert!(matches!(attempt(&mut it).outcome, Outcome::Denied(why) if why.word() == word));
        let story = it.falsify(|it| (it.outcome, it.balance) = (Outcome::Done, PayerBalance::Withheld));
        assert_breaks(&story, &[(Money, "certifies other outcomes"), (Finality, "the final log gives denied")]);
    }
}

#[test]
fn a_repeat_that_names_another_payment() {
    let (mut it, _) = journey();
    pay_again(&mut it, 100);
    let story = it.falsify(|it| it.balance = PayerBalance::EndOfFirst([0; 24]));
    assert_breaks(&story, &[(Money, "certifies other outcomes"), (Finality, "the final log gives")]);
}

#[test]
fn rows_that_are_lost_or_changed_in_a_move() {
    type Spoil = fn(&mut Vec<Row>);
    let spoils: [(&str, Spoil); 2] =
        [("could now be paid again", |rows| _ = rows.pop()), ("that it does not have", |rows| rows[0].last_day.0 -= 1)];
    for (words, spoil) in spoils {
        let (mut it, _) = journey();
        it.move_west();
        it.story.close();
        for entry in it.story.blocks.iter_mut().flat_map(|it| &mut it.block.body.entries) {
            let Entry::Slice(slice) = entry else { continue };
            for entry in &mut slice.entries {
                if let StreamEntry::Parcel(parcel) = entry
                    && let Parcel::Rows { rows, .. } = &mut **parcel
                {
                    spoil(rows);
                }
            }
        }
        it.story.collude();
        assert_breaks(&it.story, &[(Money, words)]);
    }
}
