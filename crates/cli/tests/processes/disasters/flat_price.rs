//! D5, D7, C6, by seed: every payment has one price, so no amount tells them apart. The export gets a random set of the record,
//! the index, nightly exports and backups. After `reconcile`, every job is run again, and each shop has exactly what it is owed.

use super::{OFFICE, OFFSITE, first_seed};
use crate::lost_tails::{open_anew, rows, share, wallets};
use crate::recipes::{id_of, run};
use crate::recovery::{TREASURY, await_archive, back_up};
use crate::rig::{Rig, WALLETS};
use fleet::Derived::{self, Wallet};
use protocol::ShardId;

const PRICE: usize = 250;
const STEPS: usize = 24;

#[derive(Debug)]
struct Step {
    /// The account whose shard executes it.
    account: Derived,
    line: String,
    /// None for a change of key.
    shop: Option<Derived>,
    id: String,
}

fn survive(seed: u64) {
    let (random, rig) = (&mut fastrand::Rng::with_seed(seed), &Rig::start(2));
    let payers = [0, 1].map(|shard| wallets::<2>(rig, shard, 0)).concat();
    // A mandate could have paid any credit of the first two, so theirs are undone. Those of the others are kept.
    let shops = [0, 1].map(|n| [0, 1].map(|shard| wallets::<2>(rig, shard, WALLETS)[n])).concat();
    let mut archives = [0, 1].map(|shard| Some(share(rig, OFFSITE, shard, 2)));
    let mandate = |(payer, shop): (&Derived, &Derived)| {
        let id = id_of(rig, &format!("mandate --owner {payer} --key {} --to {shop} --limit 9000", OFFICE.address()));
        (*payer, *shop, id, 0)
    };
    let mut mandates = Vec::from_iter([&payers[0], &payers[2]].into_iter().zip([&shops[1], &shops[0]]).map(mandate));

    // By shard, the step before which each source ends.
    let (archived, night) = ([(); 2].map(|()| random.usize(..STEPS * 2 / 3)), random.usize(..STEPS));
    let backed_up = [(); 2].map(|()| (random.u8(..4) > 0).then(|| random.usize(STEPS / 3..STEPS)));
    let (mut steps, mut backups, mut from) = (Vec::<Step>::new(), String::new(), "");
    for at in 0..STEPS {
        for shard in 0..2 {
            if archived[shard] == at {
                await_archive(rig, OFFSITE, &[ShardId(shard as u16)]);
                archives[shard] = None;
            }
            if backed_up[shard] == Some(at) {
                back_up(rig, shard, &format!("backup-{shard}"));
                backups += &format!(" --backups backup-{shard}");
            }
        }
        if at == night && archives.iter().all(Option::is_none) && random.bool() {
            rig.shell.run(&format!("export night --archive {OFFSITE}{backups}"), 0);
            from = "--from night";
        }
        let (payer, shop) = (payers[random.usize(..4)], shops[random.usize(1..4) + random.usize(..2) - 1]);
        let (account, shop, line) = match random.u8(..8) {
            0 => {
                let account = Wallet(100 + at as u64);
                (account, None, format!("account set-key {account} {} --signer {account}", OFFICE.address()))
            }
            1 => {
                let (payer, shop, id, owed) = &mut mandates[random.usize(..2)];
                *owed += PRICE;
                let line = format!("collect {id} --account {payer} --signer {OFFICE} --to {shop} --owed {owed}");
                (*payer, Some(*shop), line)
            }
            _ => (payer, Some(shop), format!("pay --from {payer} --to {shop} --amount {PRICE} --idempotency-key {at}")),
        };
        let saving = if line.starts_with("pay") { format!("--save-transfer {at}.json") } else { String::new() };
        let id = run(rig, &format!("{line} {saving}"), 0)["id"].as_str().unwrap_or_default().to_owned();
        // A read waits for the credit.
        shop.inspect(|it| drop(run(rig, &format!("balance {it}"), 0)));
        steps.push(Step { account, line, shop, id });
    }
    let (record, index) = (format!("--record {OFFSITE}-shares.record"), format!("--archive {OFFSITE}"));
    let archive = [record.clone(), index.clone(), format!("{record} {index}")][random.usize(..3)].clone();
    let line = format!("export last {from} {archive}{backups} --shortfalls-from {}", TREASURY.address());
    println!("seed {seed}: {line}\n{}\n{steps:#?}", rig.shell.json(&line, 0));
    rows(rig, "last/debts.csv").iter().for_each(|it| println!("{it:?}"));
    let _new = open_anew(rig, "last", "new");
    rig.shell.run(&format!("archive --reindex --database {OFFSITE} {record}"), 0);

    let old = format!("--dir new --old-database {OFFSITE}");
    payers.iter().for_each(|it| drop(run(rig, &format!("reconcile --owner {it} {old} --nothing-else"), 0)));
    let is_counted = |at: usize| {
        let shard = usize::from(rig.shard_of(steps[at].account).0);
        at < archived[shard].max(backed_up[shard].unwrap_or(0))
    };
    for (at, Step { account, line, shop, .. }) in steps.iter().enumerate() {
        if line.starts_with("pay") {
            run(
                rig,
                &format!("pay --resend {at}.json --dir new --database {OFFSITE}"),
                if is_counted(at) { 0 } else { 10 },
            );
        }
        match shop {
            Some(_) => (0..2).for_each(|_| drop(run(rig, &format!("{line} --dir new"), 0))),
            None if is_counted(at) => {
                run(rig, &format!("pay --from {account} --to {TREASURY} --amount 1 --dir new"), 3);
            }
            None => {}
        }
    }
    let balance = |account| run(rig, &format!("balance {account} --dir new"), 0)["balance"].as_u64().unwrap() as usize;
    for &shop in &shops {
        assert_eq!(
            balance(shop),
            PRICE * steps.iter().filter(|it| it.shop == Some(shop)).count(),
            "seed {seed}, {shop}"
        );
    }
    // Whoever has paid less has a row for it.
    let kept = rows(rig, "last/debts.csv").iter().filter(|it| it["kind"] == "credit-without-debit").count();
    let paid: usize = payers.iter().map(|&it| 10_000 - balance(it)).sum();
    assert_eq!(paid + PRICE * kept, PRICE * steps.iter().filter(|it| it.shop.is_some()).count(), "seed {seed}");

    let fares = steps.iter().enumerate().filter(|(at, it)| it.line.starts_with("pay") && is_counted(*at));
    for (_, Step { account, shop, id, .. }) in fares.rev().take(3) {
        let (shop, before) = (shop.unwrap(), balance(*account));
        run(rig, &format!("reconcile --owner {shop} {old} --nothing-else"), 0);
        let refund = format!("refund {id} --signer {shop} --amount {PRICE} --idempotency-key case {old}");
        (0..2).for_each(|_| drop(run(rig, &refund, 0)));
        assert_eq!(balance(*account), before + PRICE, "seed {seed}");
    }
    rig.shell.run("audit --dir new", 0);
}

#[test]
fn each_shop_gets_exactly_what_it_is_owed_in_the_first_seeds() {
    (0..2).for_each(|it| survive(first_seed() + it));
}

#[test]
fn each_shop_gets_exactly_what_it_is_owed_in_the_next_seeds() {
    (2..4).for_each(|it| survive(first_seed() + it));
}
