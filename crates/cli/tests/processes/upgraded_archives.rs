//! I6: in an upgraded network, an archive that lies, lags, hangs or has a gap gets nothing paid again.

use crate::archives::{has_first_block, short_log};
use crate::back_office::{PREPARE, books, till};
use crate::forgotten::{
    APART, archive_apart, at, by_m0, flood_with_refunds, old_hold, old_order, old_refund, paid_by_w0, spend, started,
    upgrade,
};
use crate::indexes::{Part, silent};
use crate::recipes::{id_of, run};
use crate::recovery::await_archive;
use crate::rig::{Rig, SHARD, eventually, seats_of};
use crate::service::Service;
use fleet::Derived::{Merchant, Wallet};
use protocol::{Amount, Denial, EarlierRefunds, Fare, IdempotencyKey, Refund, Rules, ShardId};
use std::time::Instant;

/// K13.
#[test]
fn an_archive_that_hides_a_forgotten_refund_gets_it_not_paid_again() {
    let rig = at(Rules::V7);
    let _archive = archive_apart(&rig);
    let (refund, fare) = (till(&rig, "till.key"), rig.transfer(Wallet(0), Merchant(0), 250));
    assert_eq!(rig.pay(&[fare.clone().sign(&Wallet(0).key())])[0].word(), "paid");
    let id = fare.id().to_string();
    old_refund(&rig, &id, 100, "a");
    flood_with_refunds(&rig);
    upgrade(&rig);

    // All that any archive can make a program send is a list, and the worst is the empty one.
    let again = Refund::new(Fare::Transfer(fare), Amount(250), IdempotencyKey::of_text("b"), None);
    let again = Refund { earlier: Some(EarlierRefunds { count: 0, sum: Amount::ZERO }), ..again };
    let denial = || match by_m0(&rig, client::random_nonce(), again.clone()) {
        client::Submission::Denied(why, _) => why,
        ended => panic!("it is {}", ended.word()),
    };
    assert_eq!(denial(), Denial::Gap);
    let rest = format!("{} {APART}", refund(&id, 150, "b"));
    rig.shell.says(&format!("{rest} --timeout 100"), 6, "reconcile");
    run(&rig, &format!("reconcile --owner m0 {APART}"), 0);
    assert_eq!(denial(), Denial::ExceedsFare(Amount(100)));
    run(&rig, &rest, 0);
    assert_eq!(paid_by_w0(&rig), 0);
}

#[test]
fn an_archive_with_a_gap_lets_no_older_payout_or_refund_be_paid_again() {
    let rig = started(Rig::opening_with(Rules::V5, |plan| short_log(&mut plan.config)));
    rig.shell.write("pay.csv", "w1,30,\n");
    let (refund, fare) = (till(&rig, "till.key"), old_order(&rig, "fare"));
    old_refund(&rig, &fare, 250, "a");
    spend(&rig, old_hold(&rig, 30), 30);
    eventually("the first block is gone", || {
        drop(rig.pay(&rig.fares(200)));
        seats_of(SHARD).all(|id| !has_first_block(&rig, id))
    });
    let _archive = Service::start(&rig, "archive --accept-gaps");
    upgrade(&rig);
    await_archive(&rig, "network/archive.sqlite", &[SHARD]);
    let before = books(&rig, "m0");
    for job in [PREPARE.into(), refund(&fare, 250, "b"), "reconcile --owner m0".into()] {
        assert_eq!(run(&rig, &job, 6)["code"], "gap", "{job}");
    }
    assert!(!rig.shell.path("plan").exists());
    assert_eq!(books(&rig, "m0"), before);
}

#[test]
fn an_order_that_needs_an_archive_that_hangs_ends_unpaid_and_in_time() {
    let rig = at(Rules::V5);
    upgrade(&rig);
    let _frozen = silent(&rig, "frozen");
    let mut references = 0..;
    // A shard that is starved for ten seconds rightly leaves an order unknown.
    eventually("the shard has answered", || {
        let (began, reference) = (Instant::now(), references.next().unwrap());
        let pay =
            format!("pay --from w0 --to m0 --amount 250 --reference {reference} --timeout 10 --database frozen --json");
        let ended = rig.shell.command(&pay).output().unwrap();
        assert!(began.elapsed().as_secs() < 25, "it took {:?}", began.elapsed());
        let answer: serde_json::Value = serde_json::from_slice(&ended.stdout).unwrap();
        match (ended.status.code(), answer["code"].as_str()) {
            (Some(1), Some("gap")) => true,
            (Some(6), Some("timed-out" | "stalled")) => false,
            _ => panic!("{answer}"),
        }
    });
    assert_eq!(paid_by_w0(&rig), 0);
}

/// A till of format 5 could be any account, of any shard.
#[test]
fn a_refund_counts_the_return_of_a_till_whose_shard_the_archive_lacks() {
    let rig = started(Rig::opening_with(Rules::V7, |plan| plan.shards = 2));
    let mut archives = Vec::from(Part::both(&rig, ""));
    let ours = rig.shard_of(Merchant(0));
    let in_ours = |is: bool| (0..).find(|&it| (rig.shard_of(Wallet(it)) == ours) == is).unwrap();
    let (rider, gate) = (in_ours(true), in_ours(false));
    let (refund, fare) = (till(&rig, "till.key"), id_of(&rig, &format!("pay --from w{rider} --to m0 --amount 250")));
    await_archive(&rig, "network/archive.sqlite", &[0, 1].map(ShardId));
    archives.remove(1 - usize::from(ours.0)).stop();
    run(&rig, &format!("pay --from w{gate} --to w{rider} --amount 250 --reference unused/{fare:.32}"), 0);
    upgrade(&rig);
    eventually("the rider has the return", || books(&rig, &format!("w{rider}"))[0] == 10_000);
    assert_eq!(rig.shell.json(&format!("{} --timeout 20", refund(&fare, 250, "a")), 6)["code"], "behind");
    let _restarted = Part::start(&rig, "", 1 - usize::from(ours.0), 2);
    rig.shell.says(&format!("{} --timeout 100", refund(&fare, 250, "a")), 1, "250 was refunded already");
    assert_eq!(books(&rig, &format!("w{rider}"))[0], 10_000);
}
