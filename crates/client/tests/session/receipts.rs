//! M4, M5: only a receipt that verifies ends a payment.

use crate::forge::*;
use crate::stage::{PATIENCE_MS, Stage};
use protocol::fixtures::{self, certify};
use protocol::merkle::Log;
use protocol::wire::{Refusal, Reply};
use protocol::*;
use ridgeline_client::*;

/// The forgery ends nothing, is named if nothing better comes, and does not spoil the true receipt.
#[track_caller]
fn assert_refused(why: Invalid, forge: impl Fn(&Settled) -> Reply) {
    let block = Settled::paying(&[fare(0), fare(1)]);
    let mut stage = Stage::new();
    let lied_to = stage.pay(&fare(0));
    stage.reply(A, 0, forge(&block));
    assert_eq!(stage.done(lied_to), None);
    stage.wait_ms(PATIENCE_MS);
    assert_eq!(stage.payment(lied_to), &Payment::Unknown(Unknown::BadAnswer(why)));

    let op = stage.pay(&fare(0));
    stage.reply(A, 0, forge(&block));
    assert_eq!(stage.done(op), None);
    stage.reply(A, 3, block.fast());
    assert_eq!(stage.payment(op).word(), "paid");
}

fn tampered(mut reply: Reply, change: impl FnOnce(&mut Anchor, &mut Settlement)) -> Reply {
    let Reply::Settled { anchor, settlements } = &mut reply else { unreachable!() };
    change(anchor, &mut settlements[0].0);
    reply
}

#[test]
fn seven_votes_or_five_commits_are_final() {
    for (kind, seats) in [(Kind::Vote, 0..7), (Kind::Commit, 2..7), (Kind::Commit, 0..7)] {
        let mut stage = Stage::new();
        let op = stage.pay(&fare(0));
        stage.reply(A, 0, Settled::paying(&[fare(0)]).signed(kind, 0, seats));
        let Payment::Paid(receipt) = stage.payment(op) else { panic!("not paid") };
        assert_eq!((&receipt.transfer, receipt.settlement.balance), (&fare(0).transfer, Amount(9750).into()));
        assert_eq!((stage.session.pending(), stage.session.deadline()), (0, Moment::NEVER));
    }
}

#[test]
fn declined_and_expired_are_never_taken_for_paid() {
    let mut stage = Stage::new();
    let ops = [stage.pay(&fare(0)), stage.pay(&fare(1))];
    let outcome = |index| if index == 0 { Outcome::Declined } else { Outcome::Expired };
    stage.reply(A, 0, Settled::new(header(A, 5), &[fare(0), fare(1)], outcome).fast());
    assert!(matches!(ops.map(|op| stage.payment(op)), [Payment::Declined(_), Payment::Expired(_)]));
}

#[test]
fn refuses_a_repeated_signer() {
    assert_refused(Invalid::RepeatedSigner, |block| block.signed(Kind::Vote, 0, [0, 1, 2, 3, 4, 5, 5]));
    assert_refused(Invalid::RepeatedSigner, |block| block.signed(Kind::Commit, 0, [0, 1, 2, 3, 0]));
}

#[test]
fn refuses_five_or_six_first_round_votes() {
    assert_refused(Invalid::NotFinal, |block| block.signed(Kind::Vote, 0, 0..5));
    assert_refused(Invalid::NotFinal, |block| block.signed(Kind::Vote, 0, 0..6));
}

#[test]
fn refuses_four_commits() {
    assert_refused(Invalid::NoQuorum, |block| block.signed(Kind::Commit, 0, 0..4));
}

#[test]
fn refuses_opens_and_proposals_even_from_all_seven() {
    assert_refused(Invalid::NotFinal, |block| block.signed(Kind::Open, 1, 0..7));
    assert_refused(Invalid::NoQuorum, |block| block.signed(Kind::Propose, 0, 0..7));
}

#[test]
fn refuses_signatures_of_mixed_views_or_kinds() {
    for (kind, view) in [(Kind::Vote, 1), (Kind::Open, 0), (Kind::Commit, 0)] {
        assert_refused(Invalid::BadSignature, |block| {
            let mut certificate = certify(A, statement(Kind::Vote, 0, &block.header), 0..6);
            certificate.signatures.extend(certify(A, statement(kind, view, &block.header), [6]).signatures);
            block.under(certificate)
        });
    }
}

#[test]
fn refuses_another_committee() {
    assert_refused(Invalid::BadSignature, |block| {
        block.under(certify(B, statement(Kind::Vote, 0, &block.header), 0..7))
    });
    assert_refused(Invalid::WrongCommittee, |_| Settled::new(header(B, 5), &[fare(0)], |_| Outcome::Declined).fast());
}

#[test]
fn refuses_the_certificate_of_another_block() {
    assert_refused(Invalid::WrongBlock, |block| block.under(fixtures::finalize(&header(A, 5)).certificate));
}

#[test]
fn refuses_another_transfers_settlement() {
    let id = fare(0).transfer.id();
    assert_refused(Invalid::BadProof, |_| {
        tampered(Settled::paying(&[fare(7)]).fast(), |_, settlement| settlement.id = id)
    });

    let mut stage = Stage::new();
    let op = stage.pay(&fare(0));
    stage.reply(A, 0, Settled::paying(&[fare(7)]).fast());
    assert_eq!(stage.done(op), None);
}

#[test]
fn refuses_an_altered_result() {
    assert_refused(Invalid::BadProof, |block| {
        tampered(block.fast(), |_, settlement| settlement.outcome = Outcome::Declined)
    });
    assert_refused(Invalid::BadProof, |block| {
        tampered(block.fast(), |_, settlement| settlement.balance = Amount(1).into())
    });
}

#[test]
fn a_later_certificate_vouches_only_for_blocks_in_its_history() {
    let through_history = |block: &Settled, in_history: Hash| {
        let history: Log = [Hash::ZERO, in_history, Hash::ZERO].into_iter().collect();
        let certified = fixtures::finalize(&Header { history: history.root(), ..header(A, 9) });
        let ancestor = Some((block.header.clone(), history.prove(1..2, 3)));
        tampered(block.fast(), |anchor, _| *anchor = Anchor { certified, ancestor })
    };
    assert_refused(Invalid::BadProof, |block| through_history(block, header(A, 5).hash()));

    let (mut stage, block) = (Stage::new(), Settled::paying(&[fare(0)]));
    let op = stage.pay(&fare(0));
    stage.reply(A, 0, through_history(&block, block.header.hash()));
    assert_eq!(stage.payment(op).word(), "paid");
}

#[test]
fn a_remembered_certificate_vouches_for_no_other_signatures() {
    let (mut stage, block) = (Stage::new(), Settled::paying(&[fare(0), fare(1)]));
    stage.pay(&fare(0));
    stage.reply(A, 0, block.fast());

    let op = stage.pay(&fare(1));
    stage.reply(
        A,
        0,
        tampered(block.fast(), |anchor, _| anchor.certified.certificate.signatures[6].1 = Signature([0; 64])),
    );
    assert_eq!(stage.done(op), None);
}

#[test]
fn a_certificate_is_verified_once_unless_each_is_asked_for() {
    for (verify_each, expected) in [(false, 1), (true, 3)] {
        let mut stage = Stage::with(Options { verify_each, ..Options::default() });
        let block = Settled::paying(&[fare(0), fare(1), fare(2)]);
        let early = [stage.pay(&fare(0)), stage.pay(&fare(1))];
        stage.reply(A, 0, block.fast());
        stage.reply(A, 1, block.signed(Kind::Commit, 0, 0..5));
        let late = stage.pay(&fare(2));
        stage.reply(A, 0, block.fast());

        assert_eq!([early[0], early[1], late].map(|op| stage.payment(op).word()), ["paid"; 3]);
        assert_eq!(stage.session.counters().certificates_verified, expected);
    }
}

#[test]
fn the_same_bytes_paid_twice_at_once_get_the_same_receipt() {
    let mut stage = Stage::new();
    let ops = [stage.pay(&fare(0)), stage.pay(&fare(0))];
    stage.reply(A, 0, Settled::paying(&[fare(0)]).fast());
    assert_eq!(stage.payment(ops[0]).word(), "paid");
    assert_eq!(stage.payment(ops[0]), stage.payment(ops[1]));
}

#[test]
fn an_invalid_transfer_is_found_without_asking_anyone() {
    let altered = |change: fn(&mut Transfer)| {
        let mut transfer = fare(0).transfer;
        change(&mut transfer);
        transfer.sign(&fixtures::wallet(wallet_in(A)))
    };
    for (signed, why) in [
        (SignedTransfer { signature: fare(1).signature, ..fare(0) }, Invalid::BadSignature),
        (altered(|transfer| transfer.amount = Amount::ZERO), Invalid::ZeroAmount),
        (
            SignedTransfer {
                signature: fare(0).signature,
                ..altered(|transfer| transfer.network = NetworkId([1; 16]))
            },
            Invalid::WrongNetwork,
        ),
        (altered(|transfer| transfer.payee = Address(PublicKey([0; 32]))), Invalid::WeakKey),
    ] {
        let mut stage = Stage::new();
        let op = stage.pay(&signed);
        assert_eq!(stage.payment(op), &Payment::Invalid(why));
        assert!(stage.connected.is_empty());
    }
}

#[test]
fn a_sound_transfer_of_another_network_is_neither_sent_nor_called_invalid() {
    let signed = Transfer { network: NetworkId([1; 16]), ..fare(0).transfer }.sign(&fixtures::wallet(wallet_in(A)));
    let mut stage = Stage::new();
    let op = stage.pay(&signed);
    assert_eq!(stage.payment(op), &Payment::Unknown(Unknown::OtherNetwork));
    assert!(stage.connected.is_empty());
}

#[test]
fn an_unchecked_signature_is_checked_when_it_seems_to_fail() {
    let mut stage = Stage::with(Options { check_signatures: false, ..Options::default() });
    let forged = |nonce| SignedTransfer { signature: fare(9).signature, ..fare(nonce) };
    let (good, accused, ignored) = (stage.pay(&fare(0)), stage.pay(&forged(0)), stage.pay(&forged(1)));

    stage.refuse_fare(0, &fare(0), Refusal::Invalid(Invalid::ZeroAmount));
    assert_eq!((stage.done(good), stage.done(ignored)), (None, None));
    assert_eq!(stage.payment(accused), &Payment::Invalid(Invalid::BadSignature));

    stage.wait_ms(PATIENCE_MS);
    assert_eq!(stage.payment(good), &Payment::Unknown(Unknown::TimedOut));
    assert_eq!(stage.payment(ignored), &Payment::Invalid(Invalid::BadSignature));
}

#[test]
fn a_fare_turned_away_as_busy_costs_no_check_of_its_signature() {
    let mut stage = Stage::with(Options { check_signatures: false, ..Options::default() });
    let forged = SignedTransfer { signature: fare(9).signature, ..fare(0) };
    let op = stage.pay(&forged);
    for _ in 0..=100 {
        for seat in stage.paid_to() {
            stage.refuse_fare(seat, &forged, Refusal::Busy);
        }
        stage.wait_ms(10);
    }
    assert_eq!(stage.payment(op), &Payment::Unknown(Unknown::Refused(Refusal::Busy)));
}

#[test]
fn no_refusal_is_final() {
    use Refusal::*;
    for why in [NotReady, Moved(B), TooEarly, PastGrace, Invalid(protocol::Invalid::BadSignature)] {
        let mut stage = Stage::new();
        let op = stage.pay(&fare(0));
        stage.refuse_fare(0, &fare(0), why);
        assert_eq!(stage.paid_to(), [0, 1, 2, 3, 4, 5, 6], "after {why:?}");
        stage.reply(A, 4, Settled::paying(&[fare(0)]).fast());
        assert_eq!(stage.payment(op).word(), "paid");
    }
}

#[test]
fn a_full_session_turns_new_work_away() {
    let mut stage = Stage::with(Options { max_pending: 1, ..Options::default() });
    let ops = [stage.pay(&fare(0)), stage.pay(&fare(1))];
    assert_eq!(ops.map(|op| stage.done(op).cloned()), [None, Some(Done::Pay(Payment::Unknown(Unknown::Overloaded)))]);
}
