//! The links' end of the loop: frames become the core's inputs, and its outputs become frames.

mod thread;

use crate::clock::Clock;
use crate::floor_links::FloorLinks;
use net::{Event, LinkError, Links, Remote};
use protocol::wire::{CatchUp, ConsensusMessage, Membership, PeerMessage, Relay};
use protocol::{Moment, PublicKey, codec};
use std::collections::HashSet;
use std::time::Duration;
use validator::{ClientId, Input, Output};

pub(crate) use thread::SocketThread;

/// The sockets as the loop sees them, whichever thread serves them.
pub(crate) trait Network {
    /// Takes a `Send`, a `Reply` or a `Roster`.
    fn send(&mut self, output: Output);

    fn flush(&mut self, now: Moment);

    /// Lets inputs gather for at most so long, or until the committee speaks. Says whether it has.
    fn rest(&mut self, longest: Duration) -> bool;

    /// Waits until there may be something to receive. It is safe to cancel.
    async fn ready(&mut self);

    /// Hands over one turn's inputs.
    async fn receive(&mut self, now: Moment, take: impl FnMut(Input));
}

pub(crate) struct Sockets {
    links: Links,
    floor_links: FloorLinks,
    /// Validators whose refusal is in the operator's log already.
    refusing: HashSet<PublicKey>,
    /// Those of governance that have not answered a report. The next goes to another, and counts against these too.
    reported_to: HashSet<PublicKey>,
    /// Those who have spoken of agreement on their present links. Every seat does as soon as it has one.
    colleagues: Vec<PublicKey>,
    clock: Clock,
}

impl Sockets {
    pub fn new(links: Links, clock: Clock) -> Self {
        let (floor_links, refusing, reported_to, colleagues) = Default::default();
        Self { links, floor_links, refusing, reported_to, colleagues, clock }
    }

    /// Each input comes with the size of its frame.
    fn read(&mut self, mut take: impl FnMut(Input, usize)) {
        self.links.receive(|event| {
            let bytes = if let Event::Frame(_, frame) = event { frame.len() } else { 0 };
            let input = match event {
                Event::Frame(Remote::Validator(key), bytes) => {
                    let message = codec::decode(bytes)?;
                    self.floor_links.carried(key, &message);
                    if matches!(message, PeerMessage::Consensus(_)) && !self.colleagues.contains(&key) {
                        self.colleagues.push(key);
                    }
                    Input::Message(key, message)
                }
                Event::Frame(Remote::Client(id), bytes) => Input::Request(ClientId(id), codec::decode(bytes)?),
                Event::Up(Remote::Client(id), key) => Input::Connected(ClientId(id), key),
                Event::Down(Remote::Client(id), why) => {
                    tracing::debug!("client {id} is gone: {why}");
                    Input::Disconnected(ClientId(id))
                }
                Event::Up(Remote::Validator(key), _) => {
                    self.refusing.remove(&key);
                    Input::LinkUp(key)
                }
                Event::Down(Remote::Validator(key), why) => {
                    let misbehaved = matches!(why, LinkError::Malformed(_) | LinkError::FrameTooLarge { .. });
                    if (why.is_refusal() || misbehaved) && self.refusing.insert(key) {
                        tracing::warn!("no link to the validator {key:?}: {why}");
                    } else {
                        tracing::debug!("no link to the validator {key:?}: {why}");
                    }
                    self.colleagues.retain(|&other| other != key);
                    Input::LinkDown(key)
                }
            };
            take(input, bytes);
            Ok(())
        });
    }
}

/// Whether its receiver soon sends something too, if it runs: its own heartbeat, an acknowledgement, or what was asked for.
fn expects_word(message: &PeerMessage) -> bool {
    match message {
        PeerMessage::Consensus(message) => matches!(message, ConsensusMessage::Heartbeat(_)),
        PeerMessage::Relay(Relay::Slice(slice)) => !slice.entries.is_empty(),
        PeerMessage::CatchUp(CatchUp::WantFinal { .. } | CatchUp::WantPart(_) | CatchUp::WantPast { .. }) => true,
        _ => false,
    }
}

impl Network for Sockets {
    /// L4: a frame that the links drop is sent again by whoever still needs it.
    fn send(&mut self, output: Output) {
        match output {
            Output::Send(validators, message) => {
                if let PeerMessage::Membership(Membership::Health(_)) = message {
                    self.reported_to.retain(|&key| self.links.awaits_word(key));
                    self.reported_to.extend(&validators);
                    self.reported_to.iter().for_each(|&key| self.links.expect_word(key));
                }
                for &key in &validators {
                    if expects_word(&message) {
                        self.links.expect_word(key);
                    }
                    if let PeerMessage::Relay(Relay::Slice(_)) = message {
                        self.links.bear_with_slowness(key);
                    }
                    self.floor_links.sending(key, &message, || self.links.is_up(key), || self.clock.moment());
                }
                let to = validators.into_iter().map(Remote::Validator);
                self.links.send_to_each(to, |frame| codec::encode_onto(frame, &message));
            }
            Output::Reply(ClientId(id), reply) => {
                self.links.send_to_each([Remote::Client(id)], |frame| codec::encode_onto(frame, &reply));
            }
            Output::Roster(roster) => {
                self.links.set_roster(&roster.validators, &roster.access_keys);
                self.links.set_departed(&roster.departed);
            }
            other => unreachable!("{other:?} is not for the sockets"),
        }
    }

    fn flush(&mut self, now: Moment) {
        self.links.flush();
        self.floor_links.take_unneeded(now).into_iter().for_each(|key| self.links.hang_up(key));
    }

    fn rest(&mut self, longest: Duration) -> bool {
        // A flood would not be read as fast as it comes.
        !self.links.has_unread() && self.links.sleep_but_for(&self.colleagues, longest).is_ok()
    }

    async fn ready(&mut self) {
        self.links.ready().await;
    }

    async fn receive(&mut self, _: Moment, mut take: impl FnMut(Input)) {
        self.read(|input, _| take(input));
    }
}
