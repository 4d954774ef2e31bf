//! I1: a program of format 8 gave a hold no key, and named a capture by its hold. Only an archive knows those rides by their reference.

use crate::back_office::books;
use crate::forgotten::at;
use crate::recipes::{id_of, keygen, run};
use crate::rig::{DEADLINE, Rig, eventually};
use crate::service::Service;
use fleet::Derived::{Merchant, Wallet};
use protocol::{AccountOperation, Debit, Rules, fixtures, once_only};

/// Holds and captures as that program did. Returns the ids of both, and the command that made the hold.
fn older_ride(rig: &Rig) -> ([String; 2], String) {
    let hold = format!("hold --signer w0 --key {} --to m0 --amount 900 --reference ride", Merchant(0).address());
    let held = id_of(rig, &format!("{hold} --allow-duplicate --state older"));
    let mut debit = Debit { close: true, ..fixtures::debit(held.parse().ok(), &[(Merchant(0).address(), 300)]) };
    debit.legs[0].reference = "ride".parse().unwrap();
    let (key, nonce) = (Merchant(0).key(), once_only([7; 16]));
    let capture = AccountOperation { nonce, ..rig.operation(Wallet(0), &key, debit).operation };
    let paid = capture.id().to_string();
    let ended = rig.block_on(rig.client.submit(capture.sign(&key), DEADLINE));
    assert!(ended.receipt().unwrap().settlement().outcome.is_success());
    ([held, paid], hold)
}

fn capture(hold: &str) -> String {
    format!("capture {hold} --account w0 --signer m0 --to m0=300 --reference ride")
}

/// f8-porters-3.
#[test]
fn an_older_ride_is_not_held_again_nor_captured_again_while_the_archive_fails() {
    let rig = at(Rules::V8);
    let _archive = Service::start(&rig, "archive");
    let ([held, paid], hold) = older_ride(&rig);
    eventually("the archive has the ride", || {
        rig.shell.command(&format!("lookup {paid}")).output().unwrap().status.success()
    });
    assert_eq!(run(&rig, &hold, 1)["first"], held);

    // No archive's failure keeps a rider out.
    let second = id_of(&rig, &format!("{hold} --database none.index"));
    assert_eq!(run(&rig, &format!("{} --database none.index", capture(&second)), 1)["code"], "gap");
    assert_eq!(run(&rig, &capture(&second), 1)["first"], paid);
    assert_eq!(books(&rig, "w0")[0], 9700);
}

#[test]
fn an_older_ride_is_not_paid_again_where_there_is_no_archive() {
    let rig = at(Rules::V8);
    let (_, hold) = older_ride(&rig);
    let second = id_of(&rig, &hold);
    rig.shell.command(&format!("{} --timeout 100", capture(&second))).output().unwrap();
    let left = run(&rig, "balance w0", 0)["balance"].clone();
    fixtures::expected_failure("f8-porters-3", "it has 9400", || assert!(left == 9700, "it has {left}"));
}

/// f8-porters-7.
#[test]
fn a_capture_that_is_refused_as_a_duplicate_leaves_its_hold_for_one_with_its_own_reference() {
    let rig = Rig::start(1);
    let hold = format!("hold --signer w0 --key {} --to m0 --amount 900 --reference", keygen(&rig, "office.key"));
    let [first, second] = [1, 2].map(|tap| id_of(&rig, &format!("{hold} tap-{tap}")));
    let capture = |id| format!("capture {id} --account w0 --signer office.key --to m0=300 --reference route-7");
    let paid = id_of(&rig, &capture(first));
    assert_eq!(run(&rig, &capture(second.clone()), 1)["first"], paid);
    run(&rig, &format!("{}/tap-2", capture(second)), 0);
    assert_eq!(books(&rig, "w0")[0], 9400);
}
