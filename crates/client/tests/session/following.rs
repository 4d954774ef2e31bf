//! M5, G1: new committees and new directories.

use crate::forge::*;
use crate::stage::{PATIENCE_MS, Stage, standby};
use protocol::wire::{Refusal, Reply, Request};
use protocol::*;
use ridgeline_client::*;

/// Expects the one request that is out to be for successions after `known`, and answers it.
#[track_caller]
pub fn show_successions(stage: &mut Stage, known: u64, successions: &[Succession]) {
    let sent = stage.only_request();
    assert!(matches!(sent.request, Request::Successions { known: asked, .. } if asked == Epoch(known)), "{sent:?}");
    let successions = successions.iter().cloned().map(Into::into).collect();
    stage.reply(A, sent.seat, Reply::Successions { ticket: sent.ticket(), successions });
}

#[test]
fn a_receipt_of_a_later_epoch_waits_for_its_successions_in_several_goes() {
    let mut stage = Stage::new();
    let op = stage.pay(&fare(0));
    stage.sent();
    stage.reply(A, 0, Settled::paying(&[fare(0)]).in_epoch(2).fast());

    show_successions(&mut stage, 0, &[succession(&committee_in(1), 2)]);
    assert_eq!(stage.done(op), None);
    show_successions(&mut stage, 1, &[succession(&committee_in(2), 3)]);
    assert_eq!(stage.payment(op).word(), "paid");
}

#[test]
fn a_receipt_waits_for_nothing_after_epochs_that_changed_no_key() {
    let mut stage = Stage::new();
    let op = stage.pay(&fare(0));
    let mut settled = Settled::paying(&[fare(0)]);
    settled.header.epoch = Epoch(5000);
    stage.reply(A, 0, settled.fast());
    assert_eq!(stage.payment(op).word(), "paid");
}

#[test]
fn a_committee_that_its_predecessor_did_not_introduce_is_not_believed() {
    let honest = succession(&committee_in(1), 2);
    let swapped = Succession { next: Committee { first_leader: Seat::new(3), ..committee_in(1) }, ..honest.clone() };
    let mut only_locked = honest.clone();
    only_locked.end.certificate.signatures.pop();

    for forged in [vec![], vec![swapped], vec![only_locked], vec![succession(&committee_in(2), 2)]] {
        let mut stage = Stage::new();
        let op = stage.pay(&fare(0));
        stage.sent();
        stage.reply(A, 0, Settled::paying(&[fare(0)]).in_epoch(1).fast());
        show_successions(&mut stage, 0, &forged);
        assert_eq!((stage.sent().len(), stage.done(op)), (0, None));
    }
}

#[test]
fn a_liars_flood_from_the_future_holds_up_no_honest_receipt() {
    let mut stage = Stage::new();
    let op = stage.pay(&fare(0));
    stage.sent();
    let tale = Settled::paying(&[fare(0)]).in_epoch(99).fast();
    (0..3000).for_each(|_| stage.reply(A, 6, tale.clone()));
    assert_eq!(stage.only_request().seat, 6);

    stage.reply(A, 0, Settled::paying(&[fare(0)]).in_epoch(1).fast());
    show_successions(&mut stage, 0, &[succession(&committee_in(1), 2)]);
    assert_eq!(stage.payment(op).word(), "paid");
}

#[test]
fn retired_keys_settle_no_fare_either_side_of_the_end_of_their_epoch() {
    let mut stage = Stage::new();
    stage.connect(A);
    stage.reply(A, 0, leadership(1, 0));
    show_successions(&mut stage, 0, &[succession(&committee_in(1), 5)]);

    let (within, above) = (stage.pay(&fare(0)), stage.pay(&fare(1)));
    stage.reply(A, 0, Settled::paying(&[fare(0)]).fast());
    stage.reply(A, 0, Settled::new(header(A, 6), &[fare(1)], |_| Outcome::Declined).fast());
    stage.wait_ms(PATIENCE_MS);
    assert_eq!(stage.payment(within), &Payment::Unknown(Unknown::BadAnswer(Invalid::RetiredKeys(A))));
    assert_eq!(stage.payment(above), &Payment::Unknown(Unknown::BadAnswer(Invalid::OutsideEpoch(Height(5)))));
}

fn committee_led_by_the_standby() -> Committee {
    let mut next = Committee { first_leader: Seat::new(6), ..committee_in(1) };
    next.members[6] = Member { key: standby().public(), endpoint: "standby.invalid:7000".into() };
    next.members[2].endpoint = "elsewhere.invalid:7000".into();
    next
}

fn assert_dials(stage: &Stage, committee: &Committee) {
    assert!(committee.members.iter().all(|member| stage.connected.get(&member.key) == Some(member)));
    assert!(!stage.connected.contains_key(&fixtures::committee(A).key(Seat::new(6))));
}

#[test]
fn links_and_fares_follow_a_succession() {
    let mut stage = Stage::new();
    stage.pay(&fare(0));
    stage.sent();
    stage.reply(A, 3, leadership(1, 0));
    show_successions(&mut stage, 0, &[succession(&committee_led_by_the_standby(), 2)]);
    (0..3).for_each(|seat| stage.reply(A, seat, leadership(1, 0)));

    assert_dials(&stage, &committee_led_by_the_standby());
    assert_eq!(stage.paid_to(), [6]);
}

#[test]
fn a_shard_that_stays_silent_is_looked_up_in_governance() {
    let mut directory = Directory { version: 1, ..genesis().directory };
    directory.committees[A.slot()] = committee_led_by_the_standby();
    let mut stage = Stage::new();
    stage.pay(&fare(0));
    while stage.connected.len() == SEATS && stage.session.pending() > 0 {
        stage.wait_ms(10);
    }

    assert_eq!(stage.show_directory(&directory, &directory).shard, ShardId::GOVERNANCE);
    assert_dials(&stage, &committee_led_by_the_standby());
}

#[test]
fn moved_sends_a_fare_elsewhere_only_by_a_certified_directory() {
    let (true_one, false_one) = (directory_moving(account_in(A), C, 2), directory_moving(account_in(A), B, 2));
    let mut stage = Stage::new();
    let op = stage.pay(&fare(0));
    stage.refuse_fare(0, &fare(0), Refusal::Moved(B));

    stage.show_directory(&true_one, &false_one);
    assert_eq!(stage.session.directory().version, 0);
    stage.show_directory(&true_one, &true_one);
    let elsewhere: Vec<_> = stage.sent().into_iter().filter(|sent| sent.shard != A).collect();
    assert!(matches!(&elsewhere[..], [sent] if sent.shard == C && sent.request == Request::Pay(fare(0))));

    stage.reply(C, 0, Settled::new(header(C, 5), &[fare(0)], |_| Outcome::Declined).fast());
    assert_eq!(stage.payment(op).word(), "declined");
}

#[test]
fn a_header_that_shows_a_newer_directory_fetches_it_and_an_older_one_is_never_taken() {
    let directory = directory_moving(account_in(B), C, 2);
    let mut stage = Stage::new();
    for (version, shown) in [(1, &directory), (2, &genesis().directory)] {
        stage.pay(&fare(version));
        let header = Header { directory_version: version, ..header(A, 5) };
        stage.reply(A, 0, Settled::new(header, &[fare(version)], |_| Outcome::Declined).fast());
        stage.show_directory(shown, shown);
        assert_eq!(**stage.session.directory(), directory);
        stage.wait_ms(1000);
    }
}
