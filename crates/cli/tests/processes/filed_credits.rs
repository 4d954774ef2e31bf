//! D5: a credit whose debit is in a gap counts once, also from a history file.

use crate::archives::short_log;
use crate::indexes::reader;
use crate::lost_tails::{await_gone, balances, export, share, wallets};
use crate::recipes::run;
use crate::recovery::{ARCHIVE, await_archive};
use crate::rig::{Rig, WALLETS, eventually, seats_of};
use crate::service::Service;
use archive::fixtures::Peek;
use fleet::Derived;
use protocol::ShardId;

const DATABASE: &str = "network/archive.sqlite";

/// Until only files have the movements of more than 1.
fn await_files(rig: &Rig) {
    let (database, [a, b]) = (Peek(reader(rig, DATABASE)), wallets(rig, 2, 500));
    eventually("they have left the database", || {
        rig.pay(&[rig.fare(a, b, 1), rig.fare(b, a, 1)]);
        database.movements().iter().all(|&(amount, _)| amount <= 1)
    });
}

/// Two riders pay a shop 700 and 5, each in a gap of its own shard, and the credits land after both. `second.sqlite` has the
/// first fare. Returns the riders and the shop.
fn after_two_gaps(while_on_their_way: impl FnOnce(&Rig)) -> (Rig, [Derived; 3]) {
    let rig = Rig::tuned(3, short_log);
    let shards @ [_, _, stalled] = [0, 1, 2].map(ShardId);
    let ([counted], [lost], [shop]) = (wallets(&rig, 0, 0), wallets(&rig, 1, 0), wallets(&rig, 2, WALLETS));
    [0, 1, 2].into_iter().for_each(|shard| share(&rig, DATABASE, shard, 3).stop());
    let second = share(&rig, "second.sqlite", 0, 3);
    rig.kill(seats_of(stalled));
    let heights = [(counted, 700), (lost, 5)].map(|(payer, amount)| {
        rig.pay(&[rig.fare(payer, shop, amount)])[0].receipt().unwrap().settlement.position.height
    });
    await_archive(&rig, "second.sqlite", &shards[..1]);
    second.stop();
    while_on_their_way(&rig);
    for (shard, height) in shards.into_iter().zip(heights) {
        await_gone(&rig, shard, height);
        let line = format!("archive --accept-gaps --share {}/3 --record {shard}.record", shard.0 + 1);
        let archive = Service::start(&rig, &line);
        await_archive(&rig, DATABASE, &[shard]);
        archive.stop();
    }
    rig.restart(seats_of(stalled));
    let archive = Service::start(&rig, "archive --accept-gaps --files old --keep 0s --partition-size 100");
    eventually("they have landed", || run(&rig, &format!("balance {shop}"), 0)["balance"] == 705);
    await_archive(&rig, DATABASE, &shards);
    share(&rig, "second.sqlite", 2, 3).stop();
    await_files(&rig);
    archive.stop();
    (rig, [counted, lost, shop])
}

#[test]
fn a_fare_that_another_archive_has_counts_once_though_its_credit_landed_after_a_later_gap() {
    let (rig, [counted, lost, shop]) = after_two_gaps(|_| ());
    export(&rig, &format!("last {ARCHIVE} --archive second.sqlite --accept-gaps"));
    assert_eq!([counted, lost, shop].map(balances(&rig, "last")), [9_300, 10_000, 705]);

    // The same, where the base has counted that fare, and seen it land.
    rig.shell.run("export base --archive second.sqlite", 0);
    export(&rig, &format!("chained --from base {ARCHIVE} --accept-gaps"));
    assert_eq!([counted, lost, shop].map(balances(&rig, "chained")), [9_300, 10_000, 705]);
}

#[test]
fn a_credit_that_was_on_its_way_at_the_base_counts_once_though_it_landed_after_a_later_gap() {
    let (rig, accounts) = after_two_gaps(|rig| drop(rig.shell.run("export base --archive second.sqlite", 0)));
    export(&rig, &format!("chained --from base {ARCHIVE} --accept-gaps"));
    assert_eq!(accounts.map(balances(&rig, "chained")), [9_300, 10_000, 705]);
}

#[test]
fn a_fare_in_a_gap_is_kept_though_another_shards_gap_of_that_time_is_filled() {
    let rig = Rig::tuned(3, short_log);
    let shards = [0, 1, 2].map(ShardId);
    let ([near], [lost], [shop]) = (wallets(&rig, 0, 0), wallets(&rig, 1, 0), wallets(&rig, 2, WALLETS));
    [0, 1].into_iter().for_each(|shard| share(&rig, DATABASE, shard, 3).stop());
    let [second, own] = [share(&rig, "second.sqlite", 0, 3), share(&rig, DATABASE, 2, 3)];
    let pay = |from, to| rig.pay(&[rig.fare(from, to, 5)])[0].receipt().unwrap().settlement.position.height;
    let height = pay(lost, shop);
    eventually("it has landed", || run(&rig, &format!("balance {shop}"), 0)["balance"] == 5);
    let filled = pay(near, near);
    await_archive(&rig, "second.sqlite", &shards[..1]);
    second.stop();
    await_gone(&rig, shards[1], height);
    await_gone(&rig, shards[0], filled);
    own.stop();
    let archive = Service::start(&rig, "archive --accept-gaps --files old --keep 0s --partition-size 100");
    await_archive(&rig, DATABASE, &shards);
    await_files(&rig);
    archive.stop();

    export(&rig, &format!("alone {ARCHIVE} --accept-gaps"));
    assert_eq!(balances(&rig, "alone")(shop), 5);
    export(&rig, &format!("both {ARCHIVE} --archive second.sqlite --accept-gaps"));
    assert_eq!(balances(&rig, "both")(shop), 5);
}
