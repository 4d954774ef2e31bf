//! A top-up's receipt comes from the payer's shard, before the rider's shard has the credit.

use crate::gate::{MERCHANTS, RIDERS, address};
use crate::network::{A, B, Network, Setting, secs};
use protocol::wire::PeerMessage;
use protocol::{Outcome, Transfer, fixtures};
use ridgeline_client::{Done, Operation, Subject};

fn pay(network: &mut Network, payer: u64, payee: u64, amount: u64) -> Outcome {
    let expiry = network.now().time + secs(30);
    let transfer = Transfer { expiry, ..fixtures::transfer(payer, payee, amount, 0).transfer };
    let Done::Pay(payment) = network.perform(Operation::Pay(transfer.sign(&fixtures::wallet(payer)))) else { panic!() };
    let receipt = payment.receipt().unwrap();
    network.gate.token.observe_receipt(receipt);
    receipt.settlement.outcome
}

/// An empty wallet is topped up from another shard, whose credits are lost on the way for now. Returns its number.
fn top_up(network: &mut Network) -> u64 {
    let home = |account: u64| network.genesis.directory.shard_of(&address(account));
    let treasury = RIDERS.clone().find(|&it| home(it) == A).unwrap();
    let rider = MERCHANTS.clone().find(|&it| home(it) == B).unwrap();
    network.meddle(|_, _, message| !matches!(message, PeerMessage::Relay(_)));
    assert!(matches!(pay(network, treasury, rider, 1000), Outcome::Paid(_)));
    network.wait(secs(3));
    rider
}

#[test]
fn a_rider_who_holds_the_receipt_of_a_top_up_is_not_declined_for_want_of_it() {
    let mut network = Network::start(Setting::paused(2, 0));
    let rider = top_up(&mut network);
    let awaited = network.gate.token.awaited_by(address(rider)).unwrap();
    let wait = Operation::Read(Subject::Account(address(rider)), awaited);
    assert!(matches!(network.perform(wait.clone()), Done::Read(Err(_))));
    network.meddle(|_, _, _| true);
    assert!(matches!(network.perform(wait), Done::Read(Ok(_))));
    assert!(matches!(pay(&mut network, rider, RIDERS.start, 250), Outcome::Paid(_)));
}

/// A card carries no read token, so this is when its app may call the top-up usable.
#[test]
fn a_top_up_can_be_spent_once_a_balance_shows_it() {
    let mut network = Network::start(Setting::paused(2, 0));
    let rider = top_up(&mut network);
    network.meddle(|_, _, _| true);
    assert_eq!(network.balance(rider), 1000);
    assert!(matches!(pay(&mut network, rider, RIDERS.start, 250), Outcome::Paid(_)));
}
