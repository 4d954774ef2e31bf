//! L4: a follower sends a fare to the leader again for as long as its pool holds it, and no longer.

use crate::gate::{MERCHANTS, RIDERS, address};
use crate::network::{A, Network, Setting, millis, secs};
use protocol::wire::{PeerMessage, Request};
use protocol::*;
use ridgeline_client::{Done, Operation};
use std::sync::mpsc;
use validator::{ClientId, Input};

#[test]
fn a_follower_stops_forwarding_a_fare_that_it_has_given_up_and_takes_it_again() {
    let mut network = Network::quiet(Setting::paused(1, 0));
    let (members, (overhear, overheard)) = (network.committee(A).keys(), mpsc::channel());
    network.meddle(move |_, _, message| {
        if matches!(message, PeerMessage::Forward(entries) if entries.iter().any(|it| matches!(it, Entry::Transfer(_))))
        {
            overhear.send(()).unwrap();
        }
        true
    });
    let is_forwarded_within = |network: &mut Network, span| {
        network.wait(span);
        overheard.try_iter().count() > 0
    };
    network.kill(members[4..].to_vec());
    network.wait(secs(5));
    let (fare, client) = (network.sign(RIDERS.start, MERCHANTS.start), ClientId(7));
    let follower = members.into_iter().find(|&key| key != network.leader(A)).unwrap();
    let pay = |network: &mut Network| {
        network.give(follower, Input::Request(client, Request::Pay(fare.clone())), millis(1));
    };
    network.give(follower, Input::Connected(client, protocol::fixtures::access_key().public()), millis(0));
    pay(&mut network);
    assert!(is_forwarded_within(&mut network, secs(8)));
    assert!(is_forwarded_within(&mut network, secs(4)), "it has let the fare go before its pool has");
    assert!(!is_forwarded_within(&mut network, secs(10)), "it forwards a fare that it has given up");
    pay(&mut network);
    assert!(is_forwarded_within(&mut network, secs(1)), "it does not take the fare again");

    network.boot(members[4..].to_vec());
    let balance = |network: &Network| network.foremost(A).chain().balance(&address(MERCHANTS.start));
    network.until("it is paid, though nobody sends it again", |network| balance(network) == Some(Amount(1)));
    assert!(matches!(network.perform(Operation::Pay(fare)), Done::Pay(payment) if payment.receipt().is_some()));
    assert_eq!(balance(&network), Some(Amount(1)));
}
