//! D2 to D7, by seed: traffic of every kind, moves and retirements, and a different lost tail of each shard and source.
//! After the runbook every job is run again, and each order is paid once, or is listed with who owes it.

mod flat_price;
mod keys;

use crate::admin::{self, admin};
use crate::lost_tails::{Row, balances, open_anew, reconcile, rows, share};
use crate::recipes::run;
use crate::recovery::{TREASURY, await_archive, back_up};
use crate::rig::{Rig, WALLETS, eventually};
use crate::service::Service;
use fleet::Derived::{self, Wallet};
use protocol::ShardId;
use serde_json::Value;
use std::collections::BTreeMap;

const SHARDS: usize = 3;
const ORDERS: u64 = 24;
const OFFSITE: &str = "offsite.sqlite";
/// It signs under every authorization.
const OFFICE: Derived = Wallet(2 * WALLETS);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Transfer,
    Card,
    Mandate,
    Hold,
    Payout,
    Keyed,
    KeyedCard,
    Referenced,
    Refunded,
}

const KINDS: &[Kind] = &[Kind::Transfer, Kind::Card, Kind::Mandate, Kind::Hold, Kind::Payout];

/// No other order touches its accounts, and only its payer opens with money.
#[derive(Debug)]
struct Order {
    kind: Kind,
    payer: Derived,
    /// In order of address. The first may pass all that it gets on to the third.
    payees: [Derived; 3],
    /// Of its authorization, for which `ID` stands in a command.
    id: String,
    steps: Vec<Step>,
    taken: usize,
}

#[derive(Debug, Default)]
struct Step {
    command: String,
    legs: Vec<Leg>,
    /// Once it is taken: its number among all steps, and the shard of its account and of each leg's payee.
    at: usize,
    shard: usize,
    landed_in: Vec<usize>,
}

/// From, to, and how much.
type Leg = (Derived, Derived, i64);

impl Order {
    fn draw(number: u64, kinds: &[Kind], random: &mut fastrand::Rng) -> Self {
        let kind = kinds[number as usize % kinds.len()];
        let (payer, mut payees) = (Wallet(number), [0, 1, 2].map(|it| Wallet(WALLETS + 3 * number + it)));
        payees.sort_by_key(|it| it.address());
        let ([a, b, c], [x, y]) = (payees, [(); 2].map(|()| random.i64(1..100)));
        let (grant, office) = (format!("--key {}", OFFICE.address()), format!("--account {payer} --signer {OFFICE}"));
        let payout = format!("{payer}.csv --signer {payer} --plan {payer}.plan");
        let mut steps = match kind {
            Kind::Transfer => vec![(format!("pay --from {payer} --to {a} --amount {x} RECEIPT"), vec![(payer, a, x)])],
            Kind::Card => vec![
                (format!("card issue --owner {payer} {grant} --limit 500 --per 1day"), vec![]),
                (
                    format!("debit --under ID {office} --to {a}={x} --to {b}={y} RECEIPT"),
                    vec![(payer, a, x), (payer, b, y)],
                ),
                (format!("close ID --signer {payer}"), vec![]),
            ],
            Kind::Mandate => vec![
                (format!("mandate --owner {payer} {grant} --to {a} --limit 500 --per 1day"), vec![]),
                (format!("collect ID {office} --to {a} --owed {x}"), vec![(payer, a, x)]),
                (format!("collect ID {office} --to {a} --owed {}", x + y), vec![(payer, a, y)]),
            ],
            Kind::Hold => vec![
                (format!("hold --signer {payer} {grant} --to {a},{b} --amount 500 --valid-for 4h"), vec![]),
                (format!("capture ID {office} --to {a}={x} --to {b}={y}"), vec![(payer, a, x), (payer, b, y)]),
            ],
            Kind::Payout => vec![
                (format!("payout prepare {payout}"), vec![]),
                // As a run that is killed after its first debit.
                (
                    format!(
                        "debit --under ID --account {payer} --signer {payer} --expected 0 {}RECEIPT",
                        format!("--to {a}={x} ").repeat(8)
                    ),
                    vec![(payer, a, x); 8],
                ),
                (format!("payout run {payout}"), vec![(payer, b, 64 * y)]),
            ],
            _ => keys::steps(kind, payer, a, x),
        };
        if KINDS.contains(&kind) && random.bool() {
            let all = steps.iter().flat_map(|it| &it.1).filter(|leg| leg.1 == a).map(|leg| leg.2).sum();
            steps.push((format!("pay --from {a} --to {c} --amount {all} RECEIPT"), vec![(a, c, all)]));
        }
        let steps = steps.into_iter().map(|(command, legs)| Step { command, legs, ..Step::default() }).collect();
        Self { kind, payer, payees, id: String::new(), steps, taken: 0 }
    }

    fn due_to(&self, payee: Derived) -> i64 {
        self.steps.iter().flat_map(|it| &it.legs).filter(|leg| leg.1 == payee).map(|leg| leg.2).sum()
    }

    fn take_step(&mut self, at: usize, rig: &Rig) {
        let (payer, [a, b, _]) = (self.payer, self.payees);
        if (self.kind, self.taken) == (Kind::Payout, 0) {
            let lines = [(a, 8), (b, 64)].map(|(to, n)| format!("{to},{},\n", self.due_to(to) / n).repeat(n as usize));
            rig.shell.write(&format!("{payer}.csv"), &lines.concat());
        }
        let step = &mut self.steps[self.taken];
        let command = step.command.replace("ID", &self.id).replace("RECEIPT", &format!("--receipt {at}.json"));
        let said = run(rig, &command, 0);
        // A read waits for the credit.
        let shard_of = |account| number(&run(rig, &format!("balance {account}"), 0)["shard"]);
        (step.at, step.shard) = (at, shard_of(step.legs.first().map_or(payer, |leg| leg.0)));
        step.landed_in = step.legs.iter().map(|leg| shard_of(leg.1)).collect();
        println!("{at}: {command}, from shard {} to {:?}", step.shard, step.landed_in);
        if self.taken == 0 {
            let plan = || serde_json::from_str::<Value>(&rig.shell.read(&format!("{payer}.plan"))).unwrap();
            let id = if self.kind == Kind::Payout { plan()["holds"][0].clone() } else { said["id"].clone() };
            self.id = id.as_str().unwrap().into();
        }
        self.taken += 1;
    }
}

fn number(value: &Value) -> usize {
    value.to_string().trim_matches('"').parse().unwrap()
}

/// What will be left. Each array says of each shard how many of all steps had been taken when that source ended.
struct Remains {
    archives: [Option<crate::indexes::Part>; SHARDS],
    archived: [usize; SHARDS],
    backed_up: [usize; SHARDS],
    exported: [usize; SHARDS],
    nightly: Option<usize>,
    serving: Vec<usize>,
}

impl Remains {
    fn catch_up(&mut self, at: usize, rig: &Rig) {
        for shard in (0..SHARDS).filter(|&it| self.archives[it].is_some()) {
            if self.serving.contains(&shard) {
                await_archive(rig, OFFSITE, &[ShardId(shard as u16)]);
            } else {
                let location = rig.shell.path(OFFSITE).to_str().unwrap().parse().unwrap();
                let archive = archive::Archive::new(location, rig.network.genesis().clone());
                eventually("the archive has ended it", || archive.progress().is_ok_and(|all| all[shard].retired));
            }
            self.archived[shard] = at;
        }
    }

    fn suffer(&mut self, event: Event, at: usize, rig: &Rig, random: &mut fastrand::Rng) {
        println!("{at}: {event:?}");
        self.catch_up(at, rig);
        match event {
            Event::LoseArchive(shard) => self.archives[shard] = None,
            Event::BackUp(shard) if self.serving.contains(&shard) => {
                back_up(rig, shard, &format!("backup-{shard}"));
                self.backed_up[shard] = at;
            }
            Event::BackUp(_) => {}
            Event::Night => {
                let from = self.nightly.map(|it| format!("--from night-{it}")).unwrap_or_default();
                let done =
                    rig.shell.command(&format!("export night-{at} {from} --archive {OFFSITE}")).output().unwrap();
                match done.status.success() {
                    true => (self.nightly, self.exported) = (Some(at), self.archived),
                    false => assert!(String::from_utf8_lossy(&done.stderr).contains("handed accounts"), "{done:?}"),
                }
            }
            Event::Move => {
                random.shuffle(&mut self.serving);
                admin(rig, &format!("move --from {} --to {} --percent 70", self.serving[0], self.serving[1]));
            }
            Event::Retire => _ = admin(rig, &format!("retire {}", self.serving.swap_remove(random.usize(..SHARDS)))),
        }
    }
}

#[derive(Clone, Copy, Debug)]
enum Event {
    LoseArchive(usize),
    BackUp(usize),
    Night,
    Move,
    Retire,
}

/// Until every process is dead.
fn live(rig: &Rig, orders: &mut [Order], random: &mut fastrand::Rng) -> Remains {
    let _live = Service::start(rig, "archive");
    let (archives, none) = (std::array::from_fn(|it| Some(share(rig, OFFSITE, it, SHARDS))), [0; SHARDS]);
    let serving = Vec::from_iter(0..SHARDS);
    let mut remains = Remains { archives, archived: none, backed_up: none, exported: none, nightly: None, serving };
    await_archive(rig, "network/archive.sqlite", &[0, 1, 2].map(ShardId));

    let mut turns = Vec::from_iter(orders.iter().enumerate().flat_map(|(n, it)| vec![n; it.steps.len()]));
    random.shuffle(&mut turns);
    let (all, lost) = (turns.len(), random.usize(..SHARDS));
    let mut events = vec![(random.usize(1..all / 2), Event::Night), (random.usize(all / 2..=all), Event::Night)];
    events.extend([Event::Move; 3].map(|it| (random.usize(all / 4..all), it)));
    events.extend(random.bool().then(|| (random.usize(all / 4..all), Event::Retire)));
    for shard in 0..SHARDS {
        events.push((random.usize(all / 4..=all), Event::LoseArchive(shard)));
        events.extend((shard != lost).then(|| (random.usize(all / 2..2 * all).min(all), Event::BackUp(shard))));
    }
    for at in 0..=all {
        events.iter().filter(|it| it.0 == at).for_each(|&(_, event)| remains.suffer(event, at, rig, random));
        turns.get(at).into_iter().for_each(|&turn| orders[turn].take_step(at, rig));
    }
    rig.kill(rig.network.validators().into_iter().filter(|&it| rig.validators.pid(it).is_some()));
    remains
}

fn sum(debts: &[Row], kinds: &[&str], party: &str, account: Derived) -> i64 {
    let named = debts.iter().filter(|it| kinds.contains(&&*it["kind"]) && it[party] == account.address().to_string());
    named.map(|it| it["amount"].parse::<i64>().unwrap()).sum()
}

fn survive(seed: u64, kinds: &[Kind]) {
    let random = &mut fastrand::Rng::with_seed(seed);
    let rig = &admin::start_tuned(SHARDS, 0, |tuning| tuning.validator.snapshot_every_bytes = 50_000);
    let mut orders = Vec::from_iter((0..ORDERS).map(|number| Order::draw(number, kinds, random)));
    let remains = live(rig, &mut orders, random);

    let has_archive = remains.nightly.is_none() || random.u8(..4) > 0;
    let mut line = format!("export last --shortfalls-from {}", TREASURY.address());
    line.extend(remains.nightly.map(|it| format!(" --from night-{it}")));
    line.extend(has_archive.then(|| format!(" --archive {OFFSITE}")));
    line.extend((0..SHARDS).filter(|&it| remains.backed_up[it] > 0).map(|it| format!(" --backups backup-{it}")));
    // Only a retired shard's notice can name blocks that nobody has.
    line.extend((remains.serving.len() < SHARDS).then_some(" --accept-gaps"));
    let said = rig.shell.json(&line, 0);
    let (debts, cut) =
        (rows(rig, "last/debts.csv"), serde_json::from_str::<Value>(&rig.shell.read("last/cut.json")).unwrap());
    println!("{line}\n{said}");
    debts.iter().for_each(|it| println!("{it:?}"));
    let archived = if has_archive { remains.archived } else { remains.exported };
    let has_block = |shard: usize, at| at < archived[shard].max(remains.backed_up[shard]);
    let is_proven = |shard: usize, at| has_block(shard, at) || cut["shards"][shard]["retired"] == true;

    // Every balance is what the sources show, but for the rows.
    let mut due = BTreeMap::new();
    for step in orders.iter().flat_map(|it| &it.steps) {
        for (&(payer, payee, amount), &shard) in step.legs.iter().zip(&step.landed_in) {
            let (is_debited, has_landed) = (is_proven(step.shard, step.at), is_proven(shard, step.at));
            due.entry(payer.address()).or_insert((payer, 0)).1 -= amount * i64::from(is_debited);
            due.entry(payee.address()).or_insert((payee, 0)).1 += amount * i64::from(is_debited || has_landed);
            assert!(is_debited || !has_landed || said["completeness"] != "whole", "{step:?}");
        }
    }
    let opened = balances(rig, "last");
    for (account, change) in due.into_values() {
        let first = if matches!(account, Wallet(..WALLETS)) { 10_000 } else { 0 };
        let listed = sum(&debts, &["credit-undone", "credit-spent"], "payer", account)
            + sum(&debts, &["overdrawn"], "payee", account)
            - sum(&debts, &["credit-undone"], "payee", account);
        assert_eq!(opened(account) as i64, first + change + listed, "{account}");
    }

    let _new = open_anew(rig, "last", "new");
    for step in orders.iter().flat_map(|it| &it.steps).filter(|it| it.command.ends_with("RECEIPT")) {
        let database = (has_archive && has_block(step.shard, step.at)).then(|| format!("--database {OFFSITE}"));
        let line = format!("verify {}.json --dir new {}", step.at, database.unwrap_or_default());
        let receipt = rig.shell.read(&format!("{}.json", step.at));
        let is_undone = debts.iter().any(|it| !it["transfer"].is_empty() && receipt.contains(&it["transfer"]));
        rig.shell.says(&line, if is_proven(step.shard, step.at) && !is_undone { 0 } else { 10 }, "carried over");
    }
    for order in &orders {
        if keys::KINDS.contains(&order.kind) {
            keys::send_again(rig, order, is_proven);
            continue;
        }
        let is_open = run(rig, &format!("authorizations {} --dir new", order.payer), 0).to_string().contains(&order.id);
        let own = Vec::from_iter(order.steps.iter().filter(|it| it.legs.iter().all(|leg| leg.0 == order.payer)));
        let [is_made, is_ended] = [own[0], own[own.len() - 1]].map(|it| is_proven(it.shard, it.at));
        let is_job = !matches!(order.kind, Kind::Transfer | Kind::Card);
        assert!(order.kind != Kind::Card || !(is_open && is_ended), "{order:?}");
        if is_job {
            reconcile(rig, order.payer);
            let job = format!(
                "{} --dir new --state elsewhere --timeout 100",
                own[own.len() - 1].command.replace("ID", &order.id)
            );
            (0..2).for_each(|_| println!("{job}: {:?}", rig.shell.command(&job).output().unwrap()));
        }
        check_order(rig, order, &debts, if is_job { is_made } else { own.iter().all(|it| is_proven(it.shard, it.at)) });
    }
    rig.shell.run("audit --dir new", 0);
}

/// Nobody has paid twice, and whoever has got more than was due is listed as owing that.
fn check_order(rig: &Rig, order: &Order, debts: &[Row], must_be_paid: bool) {
    let balance =
        |account| run(rig, &format!("balance {account} --dir new --state elsewhere"), 0)["balance"].as_i64().unwrap();
    let [a, b, c] = order.payees;
    let (paid, due) = (10_000 - balance(order.payer), order.due_to(a) + order.due_to(b));
    assert!(paid == due || paid < due && !must_be_paid, "{paid} was paid for {order:?}");
    // Its payer is known by its receipt.
    let passed_on_unpaid = sum(debts, &["credit-without-debit"], "payee", c);
    for (payee, got) in [(a, balance(a) + balance(c) - passed_on_unpaid), (b, balance(b))] {
        let (due, owed) = (order.due_to(payee), sum(debts, &["credit-spent", "overdrawn"], "payee", payee));
        assert!(got <= due + owed && (got >= due || !must_be_paid), "{payee} got {got} and owes {owed}, of {order:?}");
    }
}

/// `RIDGELINE_DISASTERS=100` goes on from that seed instead.
fn first_seed() -> u64 {
    std::env::var("RIDGELINE_DISASTERS").map_or(0, |it| it.parse().unwrap())
}

#[test]
fn each_order_is_paid_once_or_listed_in_the_first_seeds() {
    (0..3).for_each(|it| survive(first_seed() + it, KINDS));
}

#[test]
fn each_order_is_paid_once_or_listed_in_the_next_seeds() {
    (3..6).for_each(|it| survive(first_seed() + it, KINDS));
}
