//! I8: a recovery lets no key pay again, and no fare be refunded beyond its price. A [`Caller`] has no folder and no archive
//! to ask, so its answers are the ledger's.

use crate::admin::{self, admin};
use crate::indexes::Part;
use crate::lost_tails::{export, open_anew, rows, share, wallets};
use crate::recipes::run;
use crate::recovery::{ARCHIVE, await_archive, back_up, exported};
use crate::rig::{DEADLINE, Rig, eventually, now};
use crate::service::Service;
use crate::shell::{Shell, private_host};
use crate::stored::Stored;
use client::Client;
use fleet::Derived::{self, Merchant, Wallet};
use fleet::Network;
use protocol::*;
use tokio::runtime::{Builder, Runtime};

const DATABASE: &str = "network/archive.sqlite";
const BOTH: [ShardId; 2] = [ShardId(0), ShardId(1)];

/// A client of one of a test's networks.
struct Caller {
    client: Client,
    runtime: Runtime,
    network: Network,
    _up: Option<Service>,
}

impl Caller {
    fn of(shell: &Shell, dir: &str, up: Option<Service>) -> Self {
        let (network, runtime) =
            (Network::open(shell.path(dir)).unwrap(), Builder::new_current_thread().enable_all().build().unwrap());
        let connect = async { Client::new(network.genesis(), network.access_key().unwrap(), Default::default()) };
        Self { client: runtime.block_on(connect), runtime, network, _up: up }
    }

    fn recovered(shell: &Shell, export: &str, dir: &str, shards: usize) -> Self {
        shell.run(
            &format!("init --dir {dir} --balances {export} --shards {shards} --lose-history --host {}", private_host()),
            0,
        );
        let up = Service::spawn(&mut shell.command(&format!("up --dir {dir} --json")));
        shell.run(&format!("status --dir {dir} --wait {}", DEADLINE.as_secs()), 0);
        Self::of(shell, dir, Some(up))
    }

    fn sign(&self, owner: Derived, action: impl Into<AccountAction>) -> AccountOperation {
        let operation = fixtures::operation(owner.address(), owner.address().0, action, fastrand::u64(..));
        AccountOperation { network: self.network.genesis().network, expiry: now() + DEADLINE, ..operation }
    }

    fn submit(&self, owner: Derived, operation: &AccountOperation) -> Settlement {
        let submission = self.runtime.block_on(self.client.submit(operation.clone().sign(&owner.key()), DEADLINE));
        *submission.receipt().unwrap().settlement()
    }

    fn send(&self, owner: Derived, action: impl Into<AccountAction>) -> Settlement {
        self.submit(owner, &self.sign(owner, action))
    }

    #[track_caller]
    fn succeeds(&self, owner: Derived, action: impl Into<AccountAction>) -> TransferId {
        let settlement = self.send(owner, action);
        assert!(settlement.outcome.is_success(), "{settlement:?}");
        settlement.id
    }

    #[track_caller]
    fn denies(&self, owner: Derived, action: impl Into<AccountAction>, why: Denial) {
        assert_eq!(self.send(owner, action).outcome, Outcome::Denied(why));
    }

    /// Of 250.
    fn fare(&self, rider: Derived, shop: Derived) -> Fare {
        let fare = self.sign(rider, fixtures::debit(None, &[(shop.address(), 250)]));
        assert!(self.submit(rider, &fare).outcome.is_success());
        Fare::Operation(fare)
    }
}

fn pay(key: &str, payee: Derived, amount: u64) -> Pay {
    let debit = fixtures::debit(None, &[(payee.address(), amount)]);
    Pay { idempotency: Idempotency::new(IdempotencyKey::of_text(key)), all: false, debit }
}

fn refund(fare: &Fare, key: &str, amount: u64) -> Refund {
    Refund::new(fare.clone(), Amount(amount), IdempotencyKey::of_text(key), None)
}

fn reconciled(entries: Vec<Imported>) -> Import {
    Import { entries, is_complete: true }
}

#[test]
fn every_source_gives_the_same_keys_and_two_recoveries_forget_none() {
    let rig = admin::start(2, 0);
    let (shell, _archive, first) =
        (&rig.shell, Service::start(&rig, "archive"), Caller::of(&rig.shell, "network", None));
    let ([payer, shop], [rider, payee]) = (wallets(&rig, 0, 0), wallets(&rig, 1, 0));
    let (fare, mut paid) = (first.fare(rider, shop), vec![("early", first.succeeds(payer, pay("early", payee, 5)))]);
    let refunded = first.succeeds(shop, refund(&fare, "part", 100));
    await_archive(&rig, DATABASE, &BOTH);
    shell.run(&format!("export monday {ARCHIVE}"), 0);
    admin(&rig, "move --from 0 --to 1 --percent 100");
    paid.push(("moved", first.succeeds(payer, pay("moved", payee, 5))));
    admin(&rig, "suspend");
    await_archive(&rig, DATABASE, &BOTH);
    (0..2).for_each(|shard| back_up(&rig, shard, &format!("backup-{shard}")));

    let backups = "--backups backup-0 backup-1";
    let sources = ["", ARCHIVE, backups, &format!("--from monday {backups}"), &format!("--from monday {ARCHIVE}")];
    let all_give = |prefix: &str, sources: &[&str], count: usize| {
        let keys = |(number, source)| {
            assert_eq!(shell.json(&format!("export {prefix}{number} {source}"), 0)["completeness"], "whole");
            let rows = exported(&rig, &format!("{prefix}{number}")).keys.rows.into_iter();
            Vec::from_iter(rows.map(|it| Row { backing: Backing::Carried, ..it }))
        };
        let all = Vec::from_iter(sources.iter().enumerate().map(keys));
        assert!(all.iter().all(|it| *it == all[0] && it.len() == count), "{all:?}");
    };
    all_give("first-", &sources, 3);
    let forgets_nothing = |network: &Caller, paid: &[(&str, TransferId)], so_far| {
        for &(key, id) in paid {
            assert_eq!(network.send(payer, pay(key, payee, 5)).first(), Some(id), "{key}");
            network.denies(payer, pay(key, payee, 6), Denial::KeyReused);
        }
        assert_eq!(network.send(shop, refund(&fare, "part", 100)).first(), Some(refunded));
        network.denies(shop, refund(&fare, "rest", 251 - so_far), Denial::ExceedsFare(Amount(so_far)));
    };

    let second = Caller::recovered(shell, "first-4", "second", 3);
    forgets_nothing(&second, &paid, 100);
    paid.push(("new", second.succeeds(payer, pay("new", payee, 5))));
    second.succeeds(shop, refund(&fare, "more", 50));
    shell.run("admin suspend --dir second", 0);
    let _archive = Service::start(&rig, "archive --dir second");
    eventually("its archive has the last refund", || {
        drop(std::fs::remove_dir_all(shell.path("probe")));
        let made = shell.command("export probe --dir second --archive second/archive.sqlite").output().unwrap();
        made.status.success()
            && exported(&rig, "probe").keys.rows.len() == 5
            && rows(&rig, "probe/debts.csv").is_empty()
    });
    all_give("second-", &["--dir second", "--dir second --archive second/archive.sqlite"], 5);

    let third = Caller::recovered(shell, "second-1", "third", 1);
    forgets_nothing(&third, &paid, 150);
    third.succeeds(shop, refund(&fare, "rest", 100));
    third.denies(shop, refund(&fare, "one more", 1), Denial::ExceedsFare(Amount(250)));
}

#[test]
fn the_payers_of_a_lost_tail_get_gap_until_they_have_reconciled_also_after_a_second_recovery() {
    let rig = Rig::start(2);
    let (shell, first) = (&rig.shell, Caller::of(&rig.shell, "network", None));
    let ([payer, shop, emptied], [rider, payee]) = (wallets(&rig, 0, 0), wallets(&rig, 1, 0));
    let [lagging, _other] = [0, 1].map(|shard| share(&rig, DATABASE, shard, 2));
    let (fare, counted) = (first.fare(rider, shop), first.succeeds(payer, pay("counted", payee, 5)));
    first.succeeds(emptied, fixtures::debit(None, &[(payee.address(), 10_000)]));
    await_archive(&rig, DATABASE, &BOTH);
    drop(lagging);
    first.succeeds(payer, fixtures::debit(None, &[(emptied.address(), 9)]));
    first.succeeds(emptied, pay("lost", payee, 9));
    first.succeeds(shop, refund(&fare, "lost", 250));
    let lost = first.succeeds(payer, pay("lost", payee, 700));
    eventually("it has landed", || shell.json(&format!("balance {payee}"), 0)["balance"] == 20_714);
    await_archive(&rig, DATABASE, &BOTH[1..]);
    let said = export(&rig, &format!("last {ARCHIVE}"));
    assert_eq!([&said["shortfall"], &said["keys"], &said["buckets_in_doubt"]], [959, 1, Bucket::COUNT / 2]);

    let second = Caller::recovered(shell, "last", "second", 1);
    second.succeeds(payer, fixtures::debit(None, &[(emptied.address(), 9)]));
    let doubts_the_rest = |network: &Caller| {
        assert_eq!(network.send(payer, pay("counted", payee, 5)).first(), Some(counted));
        network.denies(emptied, pay("lost", payee, 9), Denial::Gap);
        network.denies(shop, refund(&fare, "lost", 250), Denial::Gap);
        network.succeeds(rider, pay(&format!("in {}", network.network.genesis().network), payee, 1));
    };
    doubts_the_rest(&second);
    second.denies(payer, pay("lost", payee, 700), Denial::Gap);
    let (subject, days) = Unsigned::from(&first.sign(payer, pay("lost", payee, 700))).subject().unwrap();
    second.succeeds(payer, reconciled(vec![Imported { subject, first: lost, days }]));
    shell.run("admin suspend --dir second", 0);
    shell.run("export whole --dir second", 0);
    drop(second);

    let third = Caller::recovered(shell, "whole", "third", 2);
    doubts_the_rest(&third);
    assert_eq!(third.send(payer, pay("lost", payee, 700)).first(), Some(lost));

    // Its reconciling was of the first loss, and does not cover another.
    let [lagging, _other] = Part::both(&rig, "--dir third");
    let has = |account: Derived, amount: u64| {
        let listed = shell.command(&format!("history {account} --dir third --json")).output().unwrap().stdout;
        String::from_utf8_lossy(&listed).contains(&format!("\"amount\":{amount},"))
    };
    third.succeeds(payer, pay("counted later", shop, 31));
    eventually("the archive has it", || has(shop, 31));
    drop(lagging);
    third.succeeds(payer, pay("lost later", payee, 32));
    eventually("the archive has its credit", || {
        drop(std::fs::remove_dir_all(shell.path("again")));
        export(&rig, "again --dir third --archive third/archive.sqlite")["shortfall"] == 32
    });
    drop(third);
    let fourth = Caller::recovered(shell, "again", "fourth", 1);
    fourth.denies(payer, pay("lost later", payee, 32), Denial::Gap);
    assert_eq!(fourth.send(payer, pay("lost", payee, 700)).first(), Some(lost));
}

#[test]
fn only_a_fare_that_was_carried_over_is_refunded() {
    let rig = Rig::start(2);
    let (shell, [rider], [shop]) = (&rig.shell, wallets(&rig, 0, 0), wallets(&rig, 1, 0));
    let _whole = Service::start(&rig, "archive --database whole.sqlite");
    let [lagging, _other] = [0, 1].map(|shard| share(&rig, DATABASE, shard, 2));
    let fare = || {
        run(&rig, &format!("pay --from {rider} --to {shop} --amount 250 --allow-duplicate"), 0)["id"]
            .as_str()
            .unwrap()
            .to_owned()
    };
    let carried = fare();
    await_archive(&rig, DATABASE, &BOTH);
    drop(lagging);
    let lost = fare();
    // A read waits for the credit.
    run(&rig, &format!("balance {shop}"), 0);
    await_archive(&rig, DATABASE, &BOTH[1..]);
    await_archive(&rig, "whole.sqlite", &BOTH);
    export(&rig, &format!("last {ARCHIVE}"));

    let _new = open_anew(&rig, "last", "new");
    let old = "--dir new --old-database whole.sqlite --timeout 100";
    let refund = |fare| format!("refund {fare} --signer {shop} --amount 250 --idempotency-key case {old}");
    shell.says(&refund(&lost), 1, "not carried over");
    (0..2).for_each(|_| drop(shell.run(&refund(&carried), 0)));
    assert_eq!(run(&rig, &format!("balance {rider} --dir new"), 0)["balance"], 10_000);
}

/// As the command sends it, with no key of the caller's.
fn order(payee: Derived, amount: u64, reference: &str) -> Pay {
    let legs = vec![Leg { payee: payee.address(), amount: Amount(amount), reference: reference.parse().unwrap() }];
    let debit = Debit { authorization: None, expected: None, close: false, legs };
    let idempotency = Idempotency { past: Past::Ask, ..Idempotency::new(IdempotencyKey::of_order(&debit)) };
    Pay { idempotency, all: false, debit }
}

/// Its exports are read as they are, and its networks run by the true clock.
fn stored(format: u16) -> Shell {
    let stored = Stored::unpack(format);
    stored.migrate(&format!("{DATABASE} --files history"));
    let mut shell = stored.shell;
    shell.env.clear();
    shell
}

#[test]
fn the_orders_of_a_stored_export_of_format_7_stay_paid_through_two_recoveries() {
    let shell = stored(7);
    shell.run(&format!("export rolled --from export --archive {DATABASE}"), 0);
    shell.run("export states --backups backups/shard-0-seat-0 backups/shard-1-seat-0", 0);
    for (export, dir, orders) in
        [("export", "second", 4), ("of-second", "third", 4), ("rolled", "a", 8), ("states", "b", 8)]
    {
        let network = Caller::recovered(&shell, export, dir, 1);
        for number in 0..orders {
            let outcome = network.send(Wallet(number), order(Merchant(0), 250, &format!("order-{number}"))).outcome;
            assert!(matches!(outcome, Outcome::Denied(why) if why.is_repeat()), "{dir}, {number}: {outcome:?}");
        }
        network.succeeds(Wallet(0), order(Merchant(0), 250, dir));
        shell.run(&format!("admin suspend --dir {dir}"), 0);
        shell.run(&format!("export of-{dir} --dir {dir}"), 0);
    }
}

#[test]
fn a_network_from_before_fingerprints_vouches_for_no_order_through_two_recoveries() {
    let shell = stored(5);
    shell.run(&format!("export rolled --archive {DATABASE}"), 0);
    for (export, dir) in [("export", "second"), ("of-second", "third"), ("rolled", "a")] {
        let network = Caller::recovered(&shell, export, dir, 1);
        network.denies(Wallet(0), order(Merchant(0), 1, "invoice"), Denial::Forgotten);
        let line = format!("pay --from w0 --to m0 --amount 1 --reference invoice --dir {dir} --state blank");
        assert_eq!(shell.json(&format!("{line} --timeout {}", DEADLINE.as_secs()), 1)["code"], "gap");
        network.succeeds(Wallet(0), pay(dir, Merchant(0), 1));
        shell.run(&format!("admin suspend --dir {dir}"), 0);
        shell.run(&format!("export of-{dir} --dir {dir}"), 0);
    }
}
