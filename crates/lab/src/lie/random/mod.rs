//! A liar without a script. It sends seeded random sequences of well-formed messages under genuine signatures.
//!
//! It keeps all that it hears and says in a [`Memory`]. A `mood`, drawn anew from time to time, decides who gets the
//! messages of the validator inside, how late, and which of them are replaced. Besides those it makes `moves`: messages
//! that are put together from its memory, at random times or in answer to a peer.
//!
//! Two of these liars collude. They hold nothing back from each other, pass on the honest signatures that they get,
//! and mostly share one mood.

mod memory;
mod mood;
mod moves;

pub use memory::Memory;

use super::{Stage, Tactic};
use fastrand::Rng;
use mood::{Mood, Topic};
use moves::{Drafts, Turn};
use protocol::wire::{ConsensusMessage, PeerMessage};
use protocol::{FAULTS, Moment, PublicKey, QUORUM, Statement};
use std::collections::BTreeMap;
use validator::{Input, Output};

/// Between two moves of its own. An answer may be answered, so without a limit the messages would multiply.
const MAX_REACTIONS: u32 = 8;
const MAX_DELAYED: usize = 1024;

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
        if let Some(seed) = shared_mood(&input, stage) {
            self.take_on_mood(seed, stage);
            return None;
        }
        match &input {
            Input::Request(..) if let Some((_, signed)) = super::submitted(&input) => {
                stage.memory.entries.push(signed.into())
            }
            Input::Message(from, message) => {
                let seat = stage.committee().seat_of(from);
                let ballot = match (message, seat) {
                    (PeerMessage::Consensus(ConsensusMessage::SignedStatement(it)), Some(seat)) => {
                        Some((it.statement, seat))
                    }
                    _ => None,
                };
                let news = ballot.filter(|(statement, seat)| stage.memory.signature(statement, *seat).is_none());
                stage.memory.hear(*from, seat, message);
                collude(*from, message, stage);
                news.into_iter().for_each(|(statement, _)| self.carry_round_on(statement, stage));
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
        let replaces = habit.replaces && self.mood.allows(topic, stage);
        let (misled, rest): (Vec<_>, Vec<_>) =
            others.into_iter().partition(|key| replaces || habit.misleads && habit.shuns.contains(key));
        let turn = |&peer| {
            Turn { stage, mood: &self.mood, drafts: &mut self.drafts, peer, cue: Some(&message) }.compose(topic)
        };
        match misled.first().and_then(turn) {
            Some(substitute) => self.send_move(misled, substitute, stage),
            None => self.deliver(misled, message.clone(), stage),
        }
        self.deliver(rest, message.clone(), stage);
        (!ours.is_empty()).then_some(Output::Send(ours, message))
    }

    fn scheme(&mut self, stage: &mut Stage) {
        if stage.now.moment >= self.mood_due {
            let seed = stage.rng.u64(..);
            self.take_on_mood(seed, stage);
            // If both told the other at once, they would only swap.
            let may_tell =
                stage.now.moment > Moment(0) || stage.accomplices.iter().all(|&key| key > stage.key.public());
            if may_tell && !stage.one_in(4) {
                stage.tell(
                    stage.accomplices.clone(),
                    ConsensusMessage::RollCall { nonce: u128::from(seed).to_le_bytes() },
                );
            }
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
    fn take_on_mood(&mut self, seed: u64, stage: &mut Stage) {
        let own = std::mem::replace(&mut stage.rng, Rng::with_seed(seed));
        self.mood = Mood::draw(stage);
        stage.rng = own;
        self.mood_due = stage.now.moment + self.mood.length.mul_f64(0.5 + stage.rng.f64());
        stage.chain().snapshot().into_iter().for_each(|snapshot| stage.memory.snapshots.push(snapshot));
    }

    /// Says whether the validator inside is kept from hearing the message.
    fn react(&mut self, peer: PublicKey, message: &PeerMessage, stage: &mut Stage) -> bool {
        let topic = Topic::of(message);
        let answer = stage.rng.choice(topic.answers()).copied().filter(|&it| self.mood.habit(it).replaces);
        let is_free = answer.is_some() && topic.is_question();
        if !is_free && (self.reactions >= MAX_REACTIONS || answer.is_none() && !stage.one_in(self.mood.calm.max(1))) {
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
        let mut turn = Turn { stage, mood: &self.mood, drafts: &mut self.drafts, peer, cue };
        if topic == Topic::Other {
            return turn.replay().map(|(to, message)| stage.send(to, message)).is_some();
        }
        let Some(message) = turn.compose(topic) else { return false };
        let count = if stage.rng.bool() { 0 } else { stage.rng.usize(..=QUORUM) };
        let mut to = stage.some_honest(count);
        to.retain(|key| *key != peer);
        to.push(peer);
        self.send_move(to, message, stage);
        true
    }

    /// A move is kept from nobody, unless it would give away a secret that is still fresh.
    fn send_move(&mut self, mut to: Vec<PublicKey>, message: PeerMessage, stage: &mut Stage) {
        stage.memory.say(&to, &message);
        let topic = Topic::of(&message);
        // So that an accomplice signs it too.
        if matches!(topic, Topic::Proposal | Topic::Lock | Topic::NewView) {
            to.extend(&stage.accomplices);
        }
        if self.mood.keeps_secrets && stage.is_ours(&stage.leader()) {
            self.deliver(to, message, stage);
        } else {
            stage.send(to, message);
        }
    }

    /// The validator inside gathers no ballots for a block that only a move has proposed. So its signers, and perhaps
    /// some others, are told here what their ballots add up to.
    fn carry_round_on(&mut self, statement: Statement, stage: &mut Stage) {
        if stage.validator.replica().is_leader() && stage.chain().get(&statement.block.hash).is_none() {
            let signers = stage.memory.certificate(statement).signatures;
            let mut to: Vec<_> = signers.iter().map(|&(seat, _)| stage.committee().key(seat)).collect();
            to.retain(|key| !stage.is_ours(key) && !stage.one_in(8));
            if let Some(certificate) = moves::complete(statement, stage).filter(|it| it.signatures.len() == QUORUM) {
                self.send_move(to, PeerMessage::Consensus(ConsensusMessage::Certificate(certificate)), stage);
            }
        }
    }

    fn deliver(&mut self, to: Vec<PublicKey>, message: PeerMessage, stage: &mut Stage) {
        let habit = self.mood.habit(Topic::of(&message));
        let (shunned, favoured): (Vec<_>, Vec<_>) = to.into_iter().partition(|key| habit.shuns.contains(key));
        if let Some(delay) = habit.delay.filter(|_| !shunned.is_empty() && self.delayed.len() < MAX_DELAYED) {
            self.delayed.insert(stage.now.moment + delay.mul_f64(stage.rng.f64()), (shunned, message.clone()));
        }
        stage.send(favoured, message);
    }
}

/// Accomplices are mostly in the same mood. Its seed passes between them as a roll call with a short nonce.
fn shared_mood(input: &Input, stage: &Stage) -> Option<u64> {
    let Input::Message(from, PeerMessage::Consensus(ConsensusMessage::RollCall { nonce })) = input else { return None };
    u64::try_from(u128::from_le_bytes(*nonce)).ok().filter(|_| stage.is_ours(from))
}

/// Signatures pass between accomplices as certificates that may be short of a quorum, and come back with one more.
fn collude(from: PublicKey, message: &PeerMessage, stage: &mut Stage) {
    match message {
        PeerMessage::Consensus(ConsensusMessage::SignedStatement(ballot)) if !stage.is_ours(&from) => {
            let gathered = stage.memory.certificate(ballot.statement);
            if gathered.signatures.len() >= FAULTS {
                stage.tell(stage.accomplices.clone(), ConsensusMessage::Certificate(gathered));
            }
        }
        PeerMessage::Consensus(ConsensusMessage::Certificate(it)) if stage.is_ours(&from) && !it.is_final() => {
            stage.tell(vec![from], ConsensusMessage::SignedStatement(stage.sign(it.statement)));
        }
        _ => {}
    }
}
