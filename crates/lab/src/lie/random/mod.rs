//! A liar without a script. It sends seeded random sequences of well-formed messages under genuine signatures.
//!
//! It keeps all that it hears and says in a [`Memory`]. A `mood`, drawn anew from time to time, decides who gets the
//! messages of the validator inside, how late, and which of them are replaced. Besides those it makes `moves`: messages
//! that are put together from its memory, at random times or in answer to a peer.
//!
//! Two of these liars collude. They hold nothing back from each other, and pass on every honest signature that they get.

mod memory;
mod mood;
mod moves;

pub use memory::Memory;

use super::{Stage, Tactic};
use mood::{Mood, Topic};
use moves::{Drafts, Turn};
use protocol::wire::{Agreement, PeerMessage, Request};
use protocol::{BACKING, Entry, Moment, PublicKey, QUORUM};
use std::collections::BTreeMap;
use validator::{Input, Output};

/// Between two moves of its own. An answer may be answered, so without a limit the messages would multiply.
const MOST_REACTIONS: u32 = 8;
const MOST_DELAYED: usize = 1024;

#[derive(Default)]
pub struct Random {
    mood: Mood,
    mood_due: Moment,
    move_due: Moment,
    reactions: u32,
    drafts: Drafts,
    /// By when each is released.
    delayed: BTreeMap<Moment, (Vec<PublicKey>, PeerMessage)>,
}

impl Tactic for Random {
    fn hear(&mut self, input: Input, stage: &mut Stage) -> Option<Input> {
        match &input {
            Input::Request(_, Request::Pay(signed)) => stage.memory.entries.push(Entry::Transfer(signed.clone())),
            Input::Message(from, message) => {
                let seat = stage.committee().seat_of(from);
                stage.memory.hear(*from, seat, message);
                collude(*from, message, stage);
                if seat.is_some() && !stage.is_ours(from) && self.react(*from, message, stage) {
                    return None;
                }
            }
            _ => {}
        }
        Some(input)
    }

    fn say(&mut self, output: Output, stage: &mut Stage) -> Option<Output> {
        let Output::Send(to, message) = output else { return Some(output) };
        stage.memory.say(&to, &message);
        let (ours, others): (Vec<_>, Vec<_>) = to.into_iter().partition(|key| stage.is_ours(key));
        let (topic, habit) = (Topic::of(&message), self.mood.habit(Topic::of(&message)));
        let substitute = others
            .first()
            .filter(|_| habit.replaces && self.mood.allows(topic, stage))
            .and_then(|&peer| Turn { stage, drafts: &mut self.drafts, peer, cue: Some(&message) }.compose(topic));
        self.deliver(others, substitute.unwrap_or_else(|| message.clone()), stage);
        (!ours.is_empty()).then_some(Output::Send(ours, message))
    }

    fn scheme(&mut self, stage: &mut Stage) {
        if stage.every(self.mood.length, &mut self.mood_due) {
            self.mood = Mood::draw(stage);
            stage.chain().snapshot().into_iter().for_each(|snapshot| stage.memory.snapshots.push(snapshot));
        }
        while let Some(entry) = self.delayed.first_entry().filter(|it| *it.key() <= stage.now.moment) {
            let (to, message) = entry.remove();
            stage.send(to, message);
        }
        if stage.every(self.mood.pace, &mut self.move_due) {
            self.reactions = 0;
            if let (Some(topic), Some(peer)) = (self.mood.any_move(stage), stage.some_honest(1).pop()) {
                self.make_move(topic, peer, None, stage);
            }
        }
    }

    fn deadline(&self) -> Moment {
        self.delayed.keys().next().map_or(self.move_due, |&due| due.min(self.move_due))
    }
}

impl Random {
    /// Says whether the validator inside is kept from hearing the message.
    fn react(&mut self, peer: PublicKey, message: &PeerMessage, stage: &mut Stage) -> bool {
        let topic = Topic::of(message);
        let answer = stage.rng.choice(topic.answers()).copied().filter(|&it| self.mood.habit(it).replaces);
        let is_free = answer.is_some() && topic.is_question();
        if !is_free && (self.reactions >= MOST_REACTIONS || answer.is_none() && !stage.one_in(self.mood.calm)) {
            return false;
        }
        self.reactions += u32::from(!is_free);
        let topic = answer.or_else(|| self.mood.any_move(stage));
        topic.is_some_and(|topic| self.make_move(topic, peer, Some(message), stage)) && is_free
    }

    /// Says whether its memory had the makings of one.
    fn make_move(&mut self, topic: Topic, peer: PublicKey, cue: Option<&PeerMessage>, stage: &mut Stage) -> bool {
        if !self.mood.allows(topic, stage) {
            return false;
        }
        let mut turn = Turn { stage, drafts: &mut self.drafts, peer, cue };
        if topic == Topic::Other {
            return turn.replay().map(|(to, message)| stage.send(to, message)).is_some();
        }
        let Some(message) = turn.compose(topic) else { return false };
        let count = if stage.rng.bool() { 0 } else { stage.rng.usize(..=QUORUM) };
        let mut to = stage.some_honest(count);
        to.retain(|key| *key != peer);
        to.push(peer);
        stage.memory.say(&to, &message);
        // So that an accomplice signs it too.
        if matches!(topic, Topic::Proposal | Topic::Lock | Topic::NewView) {
            to.extend(&stage.accomplices);
        }
        // What is prompted by a ballot would give away what the mood keeps secret.
        if cue.is_some_and(|cue| Topic::of(cue) == Topic::Ballot) {
            self.deliver(to, message, stage);
        } else {
            stage.send(to, message);
        }
        true
    }

    fn deliver(&mut self, to: Vec<PublicKey>, message: PeerMessage, stage: &mut Stage) {
        let habit = self.mood.habit(Topic::of(&message));
        let (shunned, favoured): (Vec<_>, Vec<_>) = to.into_iter().partition(|key| habit.shuns.contains(key));
        if let Some(delay) = habit.delay.filter(|_| !shunned.is_empty() && self.delayed.len() < MOST_DELAYED) {
            self.delayed.insert(stage.now.moment + delay.mul_f64(stage.rng.f64()), (shunned, message.clone()));
        }
        stage.send(favoured, message);
    }
}

/// Signatures pass between accomplices as certificates that may be short of a quorum, and come back with one more.
fn collude(from: PublicKey, message: &PeerMessage, stage: &mut Stage) {
    match message {
        PeerMessage::Agreement(Agreement::Ballot(ballot)) if !stage.is_ours(&from) => {
            let gathered = stage.memory.certificate(ballot.statement);
            if gathered.signatures.len() >= BACKING {
                stage.tell(stage.accomplices.clone(), Agreement::Certificate(gathered));
            }
        }
        PeerMessage::Agreement(Agreement::Certificate(it)) if stage.is_ours(&from) && !it.is_final() => {
            stage.tell(vec![from], Agreement::Ballot(stage.sign(it.statement)));
        }
        _ => {}
    }
}
