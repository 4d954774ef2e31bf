//! P9: `card` and `mandate`, when the same terms are given again.

use crate::rig::{Rig, now};
use fleet::Derived::Wallet;
use protocol::{AccountAction, AccountOperation, GRACE, codec};
use serde_json::json;

fn printed(rig: &Rig, line: &str) -> String {
    rig.shell.run(line, 0)[0].trim().into()
}

fn open_ids(rig: &Rig, account: &str) -> Vec<String> {
    let listed = rig.shell.json(&format!("authorizations {account} --timeout 100"), 0);
    listed["authorizations"].as_array().unwrap().iter().map(|it| it["id"].as_str().unwrap().into()).collect()
}

#[test]
fn a_card_that_is_found_again_replaces_its_stand_in() {
    let rig = Rig::start(1);
    let [first, second] = ["first", "second"].map(|name| printed(&rig, &format!("keygen {name}.key")));
    for (rider, more) in [("w1", ""), ("w2", "--reference rider-77")] {
        let terms = format!("-q --owner {rider} --limit 2000 --timeout 100 {more}");
        let lost = printed(&rig, &format!("card issue --key {first} {terms}"));
        let replace = format!("card replace {lost} --key {second} {terms}");
        let stand_in = printed(&rig, &replace);
        let found = printed(&rig, &format!("card replace {stand_in} --key {first} {terms}"));
        // The first replacement, run again, must not bring the stand-in back.
        rig.shell.command(&replace).output().unwrap();
        assert_eq!(open_ids(&rig, rider), [found]);
    }
}

#[test]
fn a_replacement_is_finished_after_its_shard_has_forgotten_the_close() {
    let rig = Rig::start(1);
    let [old, new] = ["old", "new"].map(|name| printed(&rig, &format!("keygen {name}.key")));
    for (number, has_run) in [(1, false), (2, true)] {
        let (rider, terms) = (Wallet(number), format!("-q --owner w{number} --limit 2000 --timeout 100"));
        let lost = printed(&rig, &format!("card issue --key {old} {terms}"));
        if has_run {
            printed(&rig, &format!("close {lost} --signer w{number} --timeout 100"));
            std::fs::remove_dir_all(rig.shell.path("network/client/paid")).unwrap();
        }
        let close = rig.operation(rider, &rider.key(), AccountAction::Close(lost.parse().unwrap())).operation;
        let close = AccountOperation { expiry: now() - 2 * GRACE, ..close }.sign(&rider.key());
        let (id, signed) = (close.operation.id(), hex::encode(codec::encode(&close)));
        let saved = json!({ "id": id, "account": rider.address(), "action": "close", "signed": signed });
        rig.shell.write(&format!("network/client/unsettled/{id:.16}.json"), &saved.to_string());

        let card = printed(&rig, &format!("card replace {lost} --key {new} {terms}"));
        assert_eq!(open_ids(&rig, &format!("w{number}")), [card]);
    }
}

#[test]
fn a_mandate_is_not_passed_off_as_one_that_lasts_longer() {
    let rig = Rig::start(1);
    let key = printed(&rig, "keygen office.key");
    let mandate =
        format!("mandate -q --owner w0 --key {key} --to m0 --limit 9 --reference a --timeout 100 --valid-for");
    let [first, again] = [(); 2].map(|()| printed(&rig, &format!("{mandate} 1h")));
    assert_eq!(first, again);
    rig.shell.says(&format!("{mandate} 2h"), 1, "another --valid-for");
}

/// Format 5 read the clock once for each of the two times.
#[test]
fn a_stored_order_whose_times_are_a_moment_apart_has_the_same_validity() {
    let rig = Rig::start(1);
    let key = printed(&rig, "keygen office.key");
    let hold = format!("hold -q --signer w0 --key {key} --to m0 --amount 9 --reference a --valid-for 4h --timeout 100");
    printed(&rig, &format!("{hold} --state other --allow-duplicate --save-operation hold.json"));
    let saved: serde_json::Value = serde_json::from_str(&rig.shell.read("hold.json")).unwrap();
    let bytes = hex::decode(saved["signed"].as_str().unwrap()).unwrap();
    let mut old = codec::decode::<protocol::SignedOperation>(&bytes).unwrap().operation;
    old.expiry.0 += 300;
    std::fs::write(rig.shell.path("old.bin"), codec::encode(&old.clone().sign(&Wallet(0).key()))).unwrap();
    printed(&rig, "pay --resend old.bin --timeout 100");
    assert_eq!(printed(&rig, &hold), old.id().to_string());
}
