//! A bad network around one validator. Its sockets stay open throughout, so nobody is told that
//! anything is wrong.

use super::distances::Distances;
use super::wires::{Uplink, Wires};
use protocol::wire::Reply;
use protocol::{Moment, Now, PublicKey, Strength};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use validator::{Core, Input, Output};

/// An input's delay runs from when it is read, so a rest lengthens it as no real network would.
const MAX_DISTANT_REST: Duration = Duration::from_millis(3);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Impairments {
    /// Added to all that it sends.
    pub delay: Duration,
    /// Added to each sync, on the thread of the node that makes it.
    pub slow_disk: Duration,
    /// The most that it sends, to all together. Zero is no limit.
    pub kbit_per_s: u64,
    /// Nothing passes, either way.
    pub isolated: bool,
    /// Nothing passes between it and these.
    pub cut_from: Vec<PublicKey>,
    /// From the moment at which it shows a client a fast certificate, no validator hears from it.
    pub gagged: bool,
}

impl Impairments {
    /// Delays stay.
    pub fn heal(&mut self) {
        (self.isolated, self.cut_from, self.gagged) = (false, Vec::new(), false);
    }

    fn reaches(&self, validator: &PublicKey) -> bool {
        !self.isolated && !self.cut_from.contains(validator)
    }
}

pub struct Impaired<C> {
    core: C,
    impairments: Impairments,
    /// Each validator delays what it sends. Clients are not wrapped, so it delays what it hears from them as well.
    distances: Distances,
    arriving: Wires<Input>,
    uplink: Uplink,
    leaving: Wires<Output>,
    /// Links that opened or closed behind a cut. The validator learns of them when it heals.
    unnoticed: Vec<Input>,
    /// Gagged, and that moment has come.
    is_mute: bool,
}

impl<C: Core> Impaired<C> {
    pub fn new(core: C, distances: Distances) -> Self {
        let (impairments, arriving, uplink, leaving, unnoticed) = Default::default();
        Self { core, impairments, distances, arriving, uplink, leaving, unnoticed, is_mute: false }
    }

    pub fn set(&mut self, impairments: Impairments) {
        self.is_mute &= impairments.gagged;
        // Or what a long delay holds back would go on blocking the link after the delay was removed.
        self.leaving.hasten(self.impairments.delay.saturating_sub(impairments.delay));
        self.uplink.kbit_per_s = impairments.kbit_per_s;
        self.impairments = impairments;
        for input in std::mem::take(&mut self.unnoticed) {
            if self.is_cut(&input) {
                self.unnoticed.push(input);
            } else {
                self.arriving.put(self.distances.of_sender(&input), Moment(0), input);
            }
        }
    }

    pub fn inner_mut(&mut self) -> &mut C {
        &mut self.core
    }

    pub fn inner(&self) -> &C {
        &self.core
    }

    /// For a core that will not use a fare before its own deadline. Each poll begins with all that has arrived by then,
    /// so a fare gets its whole delay and still makes the same block, without a wake-up that no real network would cause.
    pub fn deadline_but_for_fares(&self) -> Moment {
        let arrival =
            self.arriving.next_due_of(|input| !matches!(input, Input::Request(_, request) if request.is_fare()));
        self.core.deadline().min(arrival).min(self.uplink.next_due()).min(self.leaving.next_due())
    }

    fn is_cut(&self, input: &Input) -> bool {
        match input {
            Input::Message(peer, _) | Input::LinkUp(peer) | Input::LinkDown(peer) => !self.impairments.reaches(peer),
            Input::Connected(..) | Input::Request(..) | Input::Disconnected(_) => self.impairments.isolated,
            _ => false,
        }
    }

    fn deliver_arrivals(&mut self, now: Now) {
        while let Some(input) = self.arriving.take(now.moment) {
            self.core.handle(input, now);
        }
    }

    fn put_on_wires(&mut self, output: Output, sent: Moment) {
        for (one_way, output) in self.distances.split(output) {
            self.leaving.put(one_way, sent + self.impairments.delay, output);
        }
    }
}

impl<C: Core> Core for Impaired<C> {
    fn handle(&mut self, input: Input, now: Now) {
        match input {
            Input::Message(..) | Input::Request(..) if self.is_cut(&input) => {}
            _ if self.is_cut(&input) => self.unnoticed.push(input),
            Input::LinkUp(_)
            | Input::LinkDown(_)
            | Input::Connected(..)
            | Input::Request(..)
            | Input::Disconnected(_) => {
                self.arriving.put(self.distances.of_sender(&input), now.moment, input);
                self.deliver_arrivals(now);
            }
            _ => self.core.handle(input, now),
        }
    }

    fn poll(&mut self, now: Now) -> Vec<Output> {
        self.deliver_arrivals(now);
        let mut outputs = Vec::new();
        let said = self.core.poll(now);
        self.is_mute |= self.impairments.gagged && said.iter().any(is_fast_receipt);
        for output in said {
            match output {
                Output::Send(..) if self.is_mute => {}
                Output::Send(mut peers, message) => {
                    peers.retain(|peer| self.impairments.reaches(peer));
                    if !peers.is_empty() {
                        self.uplink.put(Output::Send(peers, message), now.moment);
                    }
                }
                Output::Reply(..) if self.impairments.isolated => {}
                Output::Reply(..) => self.uplink.put(output, now.moment),
                _ => outputs.push(output),
            }
        }
        while let Some(output) = self.uplink.take(now.moment) {
            self.put_on_wires(output, now.moment);
        }
        outputs.extend(std::iter::from_fn(|| self.leaving.take(now.moment)));
        outputs
    }

    fn deadline(&self) -> Moment {
        self.deadline_but_for_fares().min(self.arriving.next_due())
    }

    fn longest_rest(&self) -> Duration {
        self.core.longest_rest().min(if self.distances.are_all_zero() { Duration::MAX } else { MAX_DISTANT_REST })
    }
}

pub fn is_fast_receipt(output: &Output) -> bool {
    let Output::Reply(_, Reply::Settled { anchor, .. }) = output else { return false };
    anchor.ancestor.is_none() && anchor.certified.certificate.strength() == Some(Strength::Fast)
}
