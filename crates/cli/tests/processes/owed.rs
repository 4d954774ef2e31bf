//! I9, C3, C5: what the commands say when a rider or a thief uses its keys against an operator, or against the next key.

use crate::lost_tails::{export, open_anew, share, wallets};
use crate::recipes::{id_of, keygen, run};
use crate::recovery::{ARCHIVE, await_archive};
use crate::rig::{DEADLINE, Rig, SHARD, seats_of};
use crate::service::Service;
use fleet::Derived::Wallet;
use protocol::{IdempotencyKey, Import, Imported, Row, RowSubject, ShardId, Terms, TransferId};

const DATABASE: &str = "network/archive.sqlite";
const BOTH: [ShardId; 2] = [ShardId(0), ShardId(1)];

fn balance(rig: &Rig, line: &str) -> u64 {
    run(rig, &format!("balance {line}"), 0)["balance"].as_u64().unwrap()
}

/// f8-rules-1.
#[test]
fn a_capture_is_paid_once_though_the_rider_has_reconciled_its_key() {
    let rig = Rig::start(1);
    let (_archive, office) = (Service::start(&rig, "archive"), keygen(&rig, "office.key"));
    let before = balance(&rig, "m0");
    let hold = id_of(&rig, &format!("hold --signer w0 --key {office} --to m0 --amount 900"));
    run(&rig, &format!("reconcile --owner w0 --paid {hold} m0 300 --nothing-else"), 0);

    let capture = format!("capture {hold} --account w0 --signer office.key --to m0=300 --idempotency-key {hold}");
    let [paid, again] = ["one", "two"].map(|folder| run(&rig, &format!("{capture} --state {folder}"), 0));
    assert_eq!(
        [&paid["outcome"], &again["outcome"], &again["first"]],
        [&"paid".into(), &"repeated".into(), &paid["id"]]
    );
    assert_eq!(balance(&rig, "m0 --state one"), before + 300);
}

#[test]
fn after_a_recovery_a_key_that_the_rider_says_was_paid_is_in_doubt_and_the_operator_can_still_collect() {
    let rig = Rig::start(2);
    let ([rider], [shop], office) = (wallets(&rig, 0, 0), wallets(&rig, 1, 0), keygen(&rig, "office.key"));
    let [lagging, _other] = [0, 1].map(|shard| share(&rig, DATABASE, shard, 2));
    let mandate = id_of(&rig, &format!("mandate --owner {rider} --key {office} --to {shop} --limit 900"));
    await_archive(&rig, DATABASE, &BOTH);
    drop(lagging);
    run(&rig, &format!("pay --from {rider} --to {shop} --amount 32"), 0);
    run(&rig, &format!("balance {shop}"), 0);
    await_archive(&rig, DATABASE, &BOTH[1..]);
    assert_eq!(export(&rig, &format!("last {ARCHIVE}"))["credits_undone"], 1);
    let _new = open_anew(&rig, "last", "new");
    let (there, under) = ("--dir new --state blank", format!("--account {rider} --signer office.key"));
    let before = balance(&rig, &format!("{shop} {there}"));
    run(&rig, &format!("reconcile --owner {rider} --paid ride-1 {shop} 300 --nothing-else {there}"), 0);

    let debit = |key| format!("debit {under} --under {mandate} --to {shop}=300 --idempotency-key {key} {there}");
    assert_eq!(run(&rig, &debit("ride-1"), 1)["code"], "gap");
    assert_eq!(run(&rig, &format!("collect {mandate} {under} --to {shop} --owed 300 {there}"), 0)["debited"], 300);
    assert_eq!(run(&rig, &debit("ride-2"), 0)["outcome"], "paid");
    assert_eq!(balance(&rig, &format!("{shop} {there}")), before + 600);
}

/// f8-rules-10.
#[test]
fn collect_counts_what_an_earlier_key_has_collected_and_not_an_invoice_that_the_rider_paid_under_the_mandate() {
    let rig = Rig::start(1);
    let _archive = Service::start(&rig, "archive");
    let ([old, own, new], before) = (["old.key", "own.key", "new.key"].map(|it| keygen(&rig, it)), balance(&rig, "m0"));
    let mandate = id_of(&rig, &format!("mandate --owner w0 --key {old} --to m0 --limit 3000"));
    let hand_to =
        |key| run(&rig, &format!("account set-mandate-key w0 {mandate} {key} --signer w0 --allow-duplicate"), 0);
    let collect = |signer, more: &str, code| {
        run(&rig, &format!("collect {mandate} --account w0 --signer {signer}.key --to m0 {more}"), code)
    };
    collect("old", "--owed 100 --reference bus", 0);
    hand_to(&new);
    assert_eq!(collect("new", "--owed 300 --reference bus", 0)["debited"], 200);

    hand_to(&own);
    collect("own", &format!("--owed 1050 --reference invoice-7 --own-key {old} --own-key {new}"), 0);
    hand_to(&new);
    let doubt = collect("new", "--owed 1050 --reference bus", 6);
    assert!(doubt["reason"].as_str().unwrap().contains(&own), "{doubt}");
    let told = format!("--owed 1050 --reference tram --own-key {old}");
    assert_eq!([(); 2].map(|()| collect("new", &told, 0)["debited"].clone()), [750, 0]);
    assert_eq!(balance(&rig, "m0"), before + 1050 + 750);
}

/// f8-porters-1.
#[test]
fn collect_counts_nothing_that_another_payee_got() {
    let rig = Rig::start(1);
    let _archive = Service::start(&rig, "archive");
    let ([own, office], before) = (["own.key", "office.key"].map(|it| keygen(&rig, it)), balance(&rig, "m0"));
    let mandate_of = |rider| {
        let id = id_of(&rig, &format!("mandate --owner {rider} --key {own} --to m0,w2 --limit 3000"));
        run(
            &rig,
            &format!("debit --account {rider} --under {id} --signer own.key --to m0=0 --to w2=750 --expected 0"),
            0,
        );
        id
    };
    let collect = |rider, id, code| {
        run(&rig, &format!("collect {id} --account {rider} --signer office.key --to m0 --owed 750"), code)
    };
    let handed = mandate_of("w0");
    run(&rig, &format!("account set-mandate-key w0 {handed} {office} --signer w0"), 0);
    assert_eq!(collect("w0", &handed, 3)["denial"], "wrong-payees");
    run(&rig, &format!("debit --account w0 --under {handed} --signer office.key --to m0=750 --to w2=0"), 0);
    assert_eq!((&collect("w0", &handed, 0)["debited"], balance(&rig, "m0")), (&0.into(), before + 750));

    let closed = mandate_of("w1");
    run(&rig, &format!("close {closed} --signer w1"), 0);
    assert_eq!(collect("w1", &closed, 3)["outstanding"], 750);
}

/// f8-clerks-1.
#[test]
fn collect_counts_nothing_that_the_accounts_earlier_key_paid_another_payee() {
    let rig = Rig::start(1);
    let _archive = Service::start(&rig, "archive");
    let office = keygen(&rig, "office.key");
    for (number, make) in [(0, "hold --amount 900 --signer"), (1, "mandate --limit 900 --owner")] {
        let (rider, own) = (format!("w{number}"), fleet::Derived::Wallet(number).address());
        let id = id_of(&rig, &format!("{make} {rider} --key {own} --to m0,w2"));
        run(&rig, &format!("debit --account {rider} --under {id} --signer {rider} --to m0=0 --to w2=750"), 0);
        run(&rig, &format!("account set-key {rider} {office} --signer {rider} --keep-authorizations"), 0);
        let collect = format!("collect {id} --account {rider} --signer office.key --to m0 --owed 750");
        assert_eq!(run(&rig, &collect, 3)["denial"], "wrong-payees");
    }
}

/// f8-auditors-3, f8-auditors-4. An office that is cut off sees what a shard without a quorum shows: a true reading, and no new block.
#[test]
fn a_job_takes_no_old_reading_for_the_present() {
    let (_archive, rig) = crate::back_office::with_archive(1);
    let collect = format!("collect {} --account w0 --signer m0 --to m0 --owed 250", TransferId([7; 32]));
    run(&rig, &collect, 3);
    seats_of(SHARD).skip(4).for_each(|id| rig.validators.pause(id).unwrap());
    rig.shell.run(&format!("{collect} --timeout 8"), 6);
}

/// U16.
#[test]
fn a_cash_out_leaves_only_a_deposit_when_there_is_no_free_row_at_all() {
    let (rig, rider) = (Rig::start(1), Wallet(0));
    run(&rig, &format!("pay --from w0 --to m0 --amount {}", balance(&rig, "w0") - 1), 0);
    let entries = Vec::from_iter((0..=Row::FREE_OF_BUCKET).map(|number| {
        let subject = RowSubject::payment(IdempotencyKey::of_text(&number.to_string()), Terms([0; 16]));
        Imported { subject, first: TransferId([0; 32]), days: 1 }
    }));
    for some in entries.chunks(Import::MAX_ENTRIES) {
        let import = rig.operation(rider, &rider.key(), Import { entries: some.to_vec(), is_complete: false });
        let ended = rig.block_on(rig.client.submit(import, DEADLINE));
        assert!(ended.receipt().unwrap().settlement().outcome.is_success());
    }
    run(&rig, "pay --from w1 --to w0 --amount 99", 0);

    let outcomes =
        [(); 2].map(|()| run(&rig, "cash-out --from w0 --to m0 --idempotency-key bank-1", 0)["outcome"].clone());
    assert_eq!((outcomes, balance(&rig, "w0")), (["paid".into(), "repeated".into()], 5));
}
