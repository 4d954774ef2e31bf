use super::*;
use protocol::wire::{CatchUp, PeerMessage, Refusal, Reply, Request};
use protocol::{Amount, Hash, Height, Opening, Time, fixtures};
use std::time::Duration;
use validator::{ClientId, WriteId};

const NEAR: PublicKey = PublicKey([1; 32]);
const FAR: PublicKey = PublicKey([2; 32]);

/// Answers every request, passes every message on to both peers, and writes whenever a write is synced.
#[derive(Default)]
struct Echo {
    outputs: Vec<Output>,
    links_lost: usize,
    fares: usize,
}

impl Core for Echo {
    fn handle(&mut self, input: Input, _: Now) {
        match input {
            Input::Request(client, Request::Status { ticket }) => {
                self.outputs.push(Output::Reply(client, Reply::Refused { ticket, why: Refusal::Busy }));
            }
            Input::Request(_, Request::Pay(_)) => self.fares += 1,
            Input::Message(_, message) => self.outputs.push(Output::Send(vec![NEAR, FAR], message)),
            Input::Synced(id) => self.outputs.push(Output::Write(id, Vec::new())),
            Input::LinkDown(_) => self.links_lost += 1,
            _ => {}
        }
    }

    fn poll(&mut self, _: Now) -> Vec<Output> {
        std::mem::take(&mut self.outputs)
    }

    fn deadline(&self) -> Moment {
        Moment::NEVER
    }
}

fn impaired(impairments: Impairments) -> Impaired<Echo> {
    let mut core = Impaired::new(Echo::default(), Distances::default());
    core.set(impairments);
    core
}

fn at(ms: u64) -> Now {
    Now { moment: Moment(ms * 1000), time: Time(0) }
}

fn message(from: PublicKey, number: u64) -> Input {
    Input::Message(from, PeerMessage::CatchUp(CatchUp::WantFinal { from: Height(number) }))
}

fn request() -> Input {
    Input::Request(ClientId(0), Request::Status { ticket: 0 })
}

#[test]
fn a_client_pays_the_whole_round_trip_and_the_disk_none_of_it() {
    let mut core = Impaired::new(Echo::default(), Distances::uniform(Duration::from_millis(10)));
    core.handle(request(), at(0));
    core.handle(Input::Synced(WriteId(1)), at(0));

    assert!(matches!(core.poll(at(0))[..], [Output::Write(..)]));
    assert_eq!(core.deadline(), at(10).moment);
    assert!(core.poll(at(10)).is_empty() && core.poll(at(19)).is_empty());
    assert!(matches!(core.poll(at(20))[..], [Output::Reply(..)]));
}

#[test]
fn a_fare_that_wakes_nobody_gets_its_whole_delay_and_holds_up_no_other_request() {
    let mut core = Impaired::new(Echo::default(), Distances::uniform(Duration::from_millis(10)));
    let fare = fixtures::transfer(0, 1, 1, 0);
    core.handle(Input::Request(ClientId(0), Request::Pay(fare)), at(0));
    assert_eq!((core.deadline(), core.deadline_but_for_fares()), (at(10).moment, Moment::NEVER));

    core.handle(request(), at(3));
    assert_eq!(core.deadline_but_for_fares(), at(13).moment);
    let fares_taken_by = [9, 13].map(|ms| {
        core.poll(at(ms));
        core.inner().fares
    });
    assert_eq!((fares_taken_by, core.deadline()), ([0, 1], at(23).moment));
}

#[test]
fn a_validator_that_was_made_after_the_genesis_is_as_far_as_the_others() {
    let genesis = fixtures::genesis(vec![Opening { accounts: 0, total: Amount::ZERO, root: Hash::ZERO }]);
    let distances = Distances::new(&Sites::uniform(Duration::from_millis(20)), &genesis.directory, NEAR);

    assert_eq!([request(), message(FAR, 1)].map(|it| distances.of_sender(&it)), [Duration::from_millis(10); 2]);
}

#[test]
fn a_delay_that_is_removed_ends_at_once_and_nothing_overtakes() {
    let mut core = impaired(Impairments { delay: Duration::from_millis(50), ..Impairments::default() });
    core.handle(message(NEAR, 1), at(0));
    core.poll(at(0));
    core.set(Impairments::default());
    core.handle(request(), at(1));

    assert!(matches!(core.poll(at(1))[..], [Output::Send(..), Output::Reply(..)]));
}

#[test]
fn a_split_cuts_both_ways_but_spares_clients() {
    let mut core = impaired(Impairments { cut_from: vec![FAR], ..Impairments::default() });
    for input in [message(FAR, 1), message(NEAR, 2), request()] {
        core.handle(input, at(0));
    }

    assert!(matches!(&core.poll(at(0))[..], [Output::Send(to, _), Output::Reply(..)] if *to == [NEAR]));
}

#[test]
fn an_isolated_validator_loses_messages_for_good_and_learns_of_closed_links_once_healed() {
    let mut core = impaired(Impairments { isolated: true, ..Impairments::default() });
    for input in [message(NEAR, 1), request(), Input::LinkDown(FAR)] {
        core.handle(input, at(0));
    }
    assert!(core.poll(at(0)).is_empty());
    assert_eq!(core.inner_mut().links_lost, 0);

    core.set(Impairments::default());

    assert!(core.poll(at(1)).is_empty());
    assert_eq!(core.inner_mut().links_lost, 1);
}

#[test]
fn a_throttle_counts_each_copy_and_lets_its_queue_go_when_it_is_removed() {
    let Input::Message(_, sent) = message(NEAR, 1) else { unreachable!() };
    let a_copy_in_10_ms = protocol::codec::encode(&sent).len() as u64 * 8 / 10;
    let mut core = impaired(Impairments { kbit_per_s: a_copy_in_10_ms, ..Impairments::default() });
    (1..=3).for_each(|number| core.handle(message(NEAR, number), at(0)));

    assert_eq!([0, 9, 10, 19, 35].map(|ms| core.poll(at(ms)).len()), [0, 0, 1, 0, 2]);

    core.set(Impairments::default());

    assert_eq!(core.poll(at(36)).len(), 3);
}
