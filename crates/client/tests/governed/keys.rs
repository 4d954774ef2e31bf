//! I2: a key outlasts whatever befalls the validators that hold it.

use crate::cards::{sign, submit};
use crate::gate::{MERCHANTS, RIDERS, address};
use crate::moves::{held_by, move_account};
use crate::network::{A, B, Network, Setting, millis};
use crate::rescue::{hide_certificates, rescue};
use protocol::{Idempotency, IdempotencyKey, Pay, TransferId, fixtures};

#[test]
fn a_key_whose_receipt_only_its_client_saw_is_a_repeat_after_a_rescue_a_power_cut_and_a_move() {
    let mut network = Network::start(Setting::paused(2, 4));
    let (rider, shop) = (held_by(&network, A, RIDERS), held_by(&network, A, MERCHANTS));
    let pay = |network: &mut Network| -> (TransferId, &str, Option<TransferId>) {
        let idempotency = Idempotency::new(IdempotencyKey::of_text("invoice 17"));
        let pay = Pay { idempotency, all: false, debit: fixtures::debit(None, &[(address(shop), 1200)]) };
        let submission = submit(network, &sign(network, rider, rider, pay));
        let settlement = *submission.receipt().unwrap().settlement();
        (settlement.id, settlement.outcome.word(), settlement.first())
    };
    network.read(rider);
    let survivors = network.committee(A).keys()[4..].to_vec();
    hide_certificates(&mut network);
    let (first, word, _) = pay(&mut network);
    assert_eq!(word, "paid");

    let decision = rescue(&mut network, &survivors);
    network.see_through(decision);
    assert_eq!(pay(&mut network).2, Some(first));

    let keys = network.committee(A).keys();
    network.crash(keys, true);
    network.boot(keys);
    assert_eq!(pay(&mut network).2, Some(first));

    network.wait(millis(3000));
    network.order(move_account(rider, B));
    network.wait_until_settled();
    assert_eq!((pay(&mut network).2, network.balance(shop)), (Some(first), 1200));
}
