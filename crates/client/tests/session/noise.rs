//! M7: a liar cannot keep a client busy with certificates that do not verify.

use crate::forge::*;
use crate::stage::Stage;
use protocol::wire::Reply;
use ridgeline_client::Payment;

/// Tells `tale` a hundred times in each of a hundred steps, over a second. Says how often it was checked.
fn checks_of(stage: &mut Stage, tale: &[Reply]) -> u64 {
    for _ in 0..100 {
        (0..100).for_each(|_| tale.iter().for_each(|reply| stage.reply(A, 6, reply.clone())));
        stage.wait_ms(10);
    }
    stage.session.counters().bad_replies
}

#[test]
fn false_successions_are_checked_a_few_times_a_second() {
    let mut stage = Stage::new();
    stage.connect(A);
    let mut forged = succession(&committee_in(1), 10);
    forged.end.certificate.signatures[0].1 = fare(0).signature;
    let tale = [leadership(1, 0), Reply::Successions { ticket: 0, successions: vec![forged.into()] }];
    let checks = checks_of(&mut stage, &tale);
    assert!((10..=16).contains(&checks), "{checks} checks");
}

#[test]
fn false_receipts_are_checked_a_few_times_a_second_and_others_are_still_heard() {
    let (mut stage, fare) = (Stage::new(), fare(0));
    let (op, block) = (stage.pay(&fare), Settled::paying(std::slice::from_ref(&fare)));
    let mut forged = block.fast();
    let Reply::Settled { anchor, .. } = &mut forged else { unreachable!() };
    anchor.certified.certificate.signatures[0].1 = fare.signature;
    let checks = checks_of(&mut stage, &[forged]);
    assert!((10..=16).contains(&checks), "{checks} checks");

    stage.reply(A, 0, block.fast());
    assert!(matches!(stage.payment(op), Payment::Paid(_)));
}

#[test]
fn a_liar_does_not_shed_its_debt_by_closing_its_link() {
    let (mut stage, fare) = (Stage::new(), fare(0));
    stage.pay(&fare);
    let mut forged = Settled::paying(std::slice::from_ref(&fare)).fast();
    let Reply::Settled { anchor, .. } = &mut forged else { unreachable!() };
    anchor.certified.certificate.signatures[0].1 = fare.signature;
    for _ in 0..100 {
        stage.link_down(A, 6);
        stage.link_up(A, 6);
        (0..20).for_each(|_| stage.reply(A, 6, forged.clone()));
        stage.wait_ms(10);
    }
    let checks = stage.session.counters().bad_replies;
    assert!((10..=16).contains(&checks), "{checks} checks");
}

/// money-x62: the liar's receipts are dropped, and it then shows the one true succession, again and again.
#[test]
fn a_liar_has_a_fare_sent_again_only_once_for_each_true_change_of_committee() {
    let mut stage = Stage::new();
    stage.pay(&fare(0));
    assert_eq!(stage.paid_to(), [0]);
    let receipt = Settled::paying(&[fare(0)]).in_epoch(99).fast();
    let show = |successions| Reply::Successions { ticket: 0, successions };
    for _ in 0..100 {
        for reply in [show(Vec::new()), show(vec![succession(&committee_in(1), 10).into()])] {
            stage.reply(A, 6, receipt.clone());
            stage.reply(A, 6, reply);
        }
    }
    assert_eq!(stage.paid_to(), [0]);
}
