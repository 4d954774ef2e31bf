//! X3: slices wait in a queue, which moves just often enough that every stream keeps being acknowledged.

use super::{Stage, Tactic};
use protocol::wire::{PeerMessage, Relay};
use protocol::{Moment, PublicKey, Slice};
use std::collections::VecDeque;
use std::time::Duration;
use validator::{Core, Input, Output};

#[derive(Default)]
pub struct Trickle {
    incoming: VecDeque<(PublicKey, Box<Slice>)>,
    outgoing: VecDeque<(Vec<PublicKey>, Box<Slice>)>,
    due: Moment,
}

impl Tactic for Trickle {
    fn hear(&mut self, input: Input, stage: &mut Stage) -> Option<Input> {
        match input {
            Input::Message(from, PeerMessage::Relay(Relay::Slice(slice))) if is_held_back(&slice, stage) => {
                self.incoming.push_back((from, slice));
                None
            }
            _ => Some(input),
        }
    }

    fn say(&mut self, output: Output, stage: &mut Stage) -> Option<Output> {
        match output {
            Output::Send(to, PeerMessage::Relay(Relay::Slice(slice))) if is_held_back(&slice, stage) => {
                self.outgoing.push_back((to, slice));
                None
            }
            _ => Some(output),
        }
    }

    fn scheme(&mut self, stage: &mut Stage) {
        if !stage.every(Duration::from_millis(700), &mut self.due) {
            return;
        }
        let chain = stage.chain();
        self.incoming.retain(|(_, slice)| slice.span().end > chain.tip().counts(slice.sender()).received);
        self.outgoing.retain(|(_, slice)| slice.span().end > chain.acknowledged(slice.link.peer).entries);
        if let Some((from, slice)) = self.incoming.pop_front() {
            stage.validator.handle(Input::Message(from, PeerMessage::Relay(Relay::Slice(slice))), stage.now);
        }
        if let Some((to, slice)) = self.outgoing.pop_front() {
            stage.send(to, PeerMessage::Relay(Relay::Slice(slice)));
        }
    }
}

fn is_held_back(slice: &Slice, stage: &Stage) -> bool {
    stage.validator.replica().is_leader() && !slice.entries.is_empty()
}
