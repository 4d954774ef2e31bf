//! Q2: every kind of answer that shows a payment, followed by every kind of read, while the payment's credit is held back.

use crate::history::DATABASE;
use crate::rig::{DEADLINE, Rig, SHARD, eventually, now, seats_of};
use crate::service::{Answer, Caller, Service, gateway};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use client::{ReadToken, Unknown};
use fleet::Derived::{self, Merchant, Wallet};
use protocol::{
    AccountAction, Amount, ChangeControl, ControlChange, Fare, Idempotency, IdempotencyKey, Pay, Refund, ShardId,
    SignedOperation, codec, fixtures,
};
use serde_json::json;
use std::thread;
use std::time::Duration;

const FAR: ShardId = ShardId(1);
const EVERYTHING: &str = "--anonymous pay,balance:all,history:all";

/// One keyed debit, of which only the second leg leaves the payer's shard.
struct Split {
    payer: Derived,
    near: Derived,
    far: Derived,
}

impl Split {
    fn signed(&self, rig: &Rig) -> SignedOperation {
        let mut debit = fixtures::debit(None, &[(self.near.address(), 1), (self.far.address(), 250)]);
        debit.legs.iter_mut().for_each(|leg| leg.reference = "order".parse().unwrap());
        let idempotency = Idempotency::new(IdempotencyKey::of_text("order"));
        rig.operation(self.payer, &self.payer.key(), Pay { idempotency, all: false, debit })
    }
}

/// From yesterday, in case midnight passes.
fn days(kind: &str) -> String {
    let [first, last] = [now() - Duration::from_secs(600), now()].map(archive::calendar::show);
    format!("{kind}/{}?last_day={}", &first[..10], &last[..10])
}

fn tokens_over_http(rig: &Rig, api: &Caller, split: &Split, first: &SignedOperation) -> Vec<(String, String)> {
    let paid = api.operate(first);
    let has_the_payment = |answer: &Answer| answer.text.contains(&first.operation.id().to_string());
    let archived = api.having_seen(&paid).get_patiently("/v1/events");
    assert!(has_the_payment(&archived), "{archived:?}");
    let again = split.signed(rig);
    let repeated = api.operate(&again);
    assert_eq!(repeated.json["receipt"]["denial"], "repeated");
    let after_first = format!("/v1/events?cursor={}", archived.json["next"].as_str().unwrap());
    assert_eq!(api.having_seen(&repeated).get_patiently(&after_first).json["items"].as_array().unwrap().len(), 1);

    let (account, id) = (format!("/v1/accounts/{}", split.payer.address()), first.operation.id());
    let expiry = archive::calendar::show(first.operation.expiry);
    let of_payer = [
        "balance",
        "history",
        "feed",
        "operations?reference=order",
        "transfers?reference=order&outgoing=true",
        &days("statements"),
        &days("totals"),
        &format!("payments/{id}?expiry={expiry}"),
    ]
    .map(|path| format!("{account}/{path}"));
    let others = [format!("/v1/operations/{id}"), format!("/v1/operations/{}", again.operation.id()), after_first];
    let reader = api.with("Signed-Bytes", BASE64.encode(codec::encode(first)));
    let read = |path: String| {
        let mut answer = None;
        eventually(&path, || answer.insert(reader.get_patiently(&path)).status == 200);
        (path, answer.unwrap())
    };
    let mut answers = Vec::from_iter(of_payer.into_iter().chain(others).map(read));
    answers.extend([("paid".into(), paid), ("repeated".into(), repeated), ("events".into(), archived)]);
    answers.into_iter().map(|(name, it)| (name, it.read_token.unwrap_or("none".into()))).collect()
}

/// Each runs in a folder of its own, which is returned.
fn folders_of_commands(rig: &Rig, api: &Caller, split: &Split, first: &SignedOperation) -> Vec<(String, String)> {
    let Split { payer, near, far } = split;
    let again = split.signed(rig);
    assert_eq!(api.having_seen(&api.operate(&again)).get_patiently("/v1/events").status, 200);
    let mut lines = vec![
        format!("debit --signer {payer} --to {near}=1 --to {far}=250 --idempotency-key order"),
        format!("lookup {}", first.operation.id()),
        format!("lookup {} --receipt repeat.json", again.operation.id()),
        "verify repeat.json --online".into(),
        format!("balance {payer}"),
    ];
    for source in [String::new(), format!("--gateway {}", api.url)] {
        let lists = [format!("history {payer}"), format!("feed {payer} --count 2"), "events --catch-up".into()];
        lines.extend(lists.map(|line| format!("{line} {source}")));
    }
    let run = |(nth, line): (usize, String)| {
        let folder = format!("state-{nth}");
        std::fs::create_dir(rig.shell.path(&folder)).unwrap();
        let ended = rig.shell.command(&format!("{line} --state {folder} --timeout 100")).output().unwrap();
        // A repeat's receipt exits with 3, and `events` with 6 once the dead shard is ten seconds behind.
        assert!(matches!(ended.status.code(), Some(0 | 3 | 6)) && !ended.stdout.is_empty(), "{line}: {ended:?}");
        (line, folder)
    };
    lines.into_iter().enumerate().map(run).collect()
}

/// The two shards are never up together until the end, so the far one cannot learn of the credit.
#[test]
fn no_read_lacks_a_payment_that_any_answer_has_shown() {
    let rig = Rig::start(2);
    let of = |shard, kind: fn(u64) -> Derived| (0..).map(kind).find(|&it| rig.shard_of(it) == shard).unwrap();
    let split = Split { payer: of(SHARD, Wallet), near: of(SHARD, Merchant), far: of(FAR, Wallet) };
    let _archive = Service::start(&rig, "archive");
    let (_gateway, api) = gateway(&rig, &format!("{EVERYTHING} --archive {DATABASE}"));
    let (far, first) = (split.far, split.signed(&rig));
    let reads = ["balance?", "history?", "feed?", &(days("statements") + "&"), &(days("totals") + "&")]
        .map(|path| format!("/v1/accounts/{}/{path}wait_ms=100", far.address()));
    let all_answer = || reads.iter().for_each(|path| assert_eq!(api.get_patiently(path).status, 200, "{path}"));
    all_answer();

    rig.kill(seats_of(FAR));
    let mut tokens = tokens_over_http(&rig, &api, &split, &first);
    let folders = folders_of_commands(&rig, &api, &split, &first);
    let mut own = ReadToken::default();
    assert!(rig.block_on(rig.client.submit_after(split.signed(&rig), &mut own, DEADLINE)).first().is_some());
    tokens.push(("the Rust client's repeat".into(), own.to_string()));
    rig.kill(seats_of(SHARD));
    rig.restart(seats_of(FAR));
    rig.wait_ready();
    all_answer();

    let remote = format!("history {far} --gateway {}", api.url);
    let commands = [format!("balance {far}"), format!("history {far}"), remote];
    let mut wrong = Vec::new();
    for (answer, token) in &tokens {
        let lacking = reads.iter().filter(|path| api.with("Read-Token", token).get(path).status < 500);
        wrong.extend(lacking.map(|path| format!("{answer}, then {path}")));
    }
    thread::scope(|scope| {
        let reading = Vec::from_iter(folders.iter().map(|(answer, folder)| {
            let shell = &rig.shell;
            let code = move |line| shell.command(&format!("{line} --state {folder} --timeout 1")).output().unwrap();
            let lacking = commands.iter().filter(move |&line| code(line).status.code() != Some(6));
            scope.spawn(move || Vec::from_iter(lacking.map(|line| format!("{answer}, then {line}"))))
        }));
        wrong.extend(reading.into_iter().flat_map(|it| it.join().unwrap()));
    });
    assert!(wrong.is_empty(), "these answered without the credit: {wrong:#?}");

    // Q6: whatever needs money waits for it.
    let change = ControlChange::SetController(Some(split.payer.address().0));
    let change = AccountAction::Control(ChangeControl { change, reference: Default::default() });
    let (change, (_, paid)) =
        (rig.operation(far, &far.key(), change), tokens.iter().find(|it| it.0 == "paid").unwrap());
    let body = json!({ "bytes": BASE64.encode(codec::encode(&change)) }).to_string();
    let answer = api.with("Read-Token", paid).call("POST", "/v1/operations?wait_ms=1000", &body);
    assert_eq!(answer.json["code"], "awaiting-credit", "{answer:?}");
    let ended = rig.block_on(rig.client.submit_after(change, &mut paid.parse().unwrap(), Duration::from_secs(1)));
    assert_eq!(ended, client::Submission::Unknown(Unknown::AwaitingCredit));

    rig.restart(seats_of(SHARD));
    for (answer, token) in &tokens {
        for path in &reads {
            let read = api.with("Read-Token", token).get_patiently(path);
            assert!(read.text.contains("10250"), "{answer}, then {path}: {read:?}");
        }
    }
    for (answer, folder) in &folders {
        let [read, _] = rig.shell.run(&format!("balance {far} --state {folder} --timeout 100 --json"), 0);
        assert!(read.contains("10250"), "{answer}: {read}");
    }
}

#[test]
fn no_read_lacks_the_refund_for_which_another_was_denied() {
    let rig = Rig::start(2);
    let of = |shard, kind: fn(u64) -> Derived| (0..).map(kind).find(|&it| rig.shard_of(it) == shard).unwrap();
    let (shop, rider) = (of(SHARD, Merchant), of(FAR, Wallet));
    let _archive = Service::start(&rig, "archive");
    let (_gateway, api) = gateway(&rig, &format!("{EVERYTHING} --archive {DATABASE}"));
    let (fare, balance) = (rig.fare(rider, shop, 250), format!("/v1/accounts/{}/balance", rider.address()));
    let funded = api.having_seen(&api.pay(&fare)).get_patiently(&format!("/v1/accounts/{}/history", shop.address()));
    assert_eq!(funded.status, 200);
    let refund = |key, amount| {
        let refund =
            Refund::new(Fare::Transfer(fare.transfer.clone()), Amount(amount), IdempotencyKey::of_text(key), None);
        rig.operation(shop, &shop.key(), refund)
    };

    rig.kill(seats_of(FAR));
    assert_eq!(api.operate(&refund("first", 250)).json["outcome"], "paid");
    let denied = [("exceeds-fare", refund("second", 250)), ("key-reused", refund("first", 1))].map(|(word, signed)| {
        let answer = api.operate(&signed);
        assert_eq!(answer.json["receipt"]["denial"], word);
        let (path, mut found) = (format!("/v1/operations/{}", signed.operation.id()), None);
        let reader = api.with("Signed-Bytes", BASE64.encode(codec::encode(&signed)));
        eventually(&path, || found.insert(reader.get_patiently(&path)).status == 200);
        [answer, found.unwrap()]
    });
    rig.kill(seats_of(SHARD));
    rig.restart(seats_of(FAR));
    rig.wait_ready();
    assert_eq!(api.get_patiently(&balance).json["balance"], "9750");
    for answer in denied.as_flattened() {
        assert!(api.having_seen(answer).get(&format!("{balance}?wait_ms=300")).status >= 500, "{answer:?}");
    }
    rig.restart(seats_of(SHARD));
    for answer in denied.as_flattened() {
        assert_eq!(api.having_seen(answer).get_patiently(&balance).json["balance"], "10000");
    }
}

/// An archive writes four times a second, so it nearly always lacks a payment that has just been made.
#[test]
fn a_feed_that_reaches_its_end_has_the_payment_that_its_token_has_seen() {
    let rig = Rig::start(2);
    let _archive = Service::start(&rig, "archive");
    let (_gateway, api) = gateway(&rig, &format!("{EVERYTHING} --archive {DATABASE}"));
    let feed = format!("/v1/accounts/{}/feed", Merchant(0).address());
    for (round, path) in (0..).zip([&feed, "/v1/events"].repeat(6)) {
        let fare = rig.fare(Wallet(round), Merchant(0), 1);
        let page = api.having_seen(&api.pay(&fare)).get_patiently(&format!("{path}?wait_ms=0"));
        assert!(page.json["more"] == true || page.text.contains(&fare.transfer.id().to_string()), "{path}: {page:?}");
    }
    for (round, source) in [String::new(), format!("--gateway {}", api.url)].iter().cycle().take(6).enumerate() {
        let paid = rig.shell.json(&format!("pay --from w{round} --to m1 --amount 1 --state own --timeout 100"), 0);
        let ended = rig.shell.command(&format!("events --catch-up {source} --state own --timeout 100")).output();
        assert!(String::from_utf8(ended.unwrap().stdout).unwrap().contains(paid["id"].as_str().unwrap()), "{source}");
    }
}
