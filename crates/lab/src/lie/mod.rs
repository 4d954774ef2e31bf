//! Validators that lie, with their real keys. The simulator and real processes use the same ones.
//!
//! A [`Liar`] keeps an honest validator inside, which follows the shard and knows what the truth would be. A [`Tactic`]
//! stands between that validator and the world, and drops, changes and adds messages both ways. Two liars of a shard
//! share no memory: they collude by signing whatever the other asks for.

mod bad_state;
mod censor;
mod collusion;
mod equivocate;
mod false_floor;
mod false_start;
mod forge_credit;
mod forge_payment;
mod forgery;
mod idle;
mod junk;
mod random;
mod rounds;
mod slander;
mod stage;
mod stale_read;
mod tricks;
mod withhold;

pub use junk::is_junk_payer;
pub use random::Memory;
pub use tricks::Trick;

use crate::workload::Lie;
use collusion::Collusion;
use false_floor::FalseFloor;
use false_start::FalseStart;
use fastrand::Rng;
use protocol::{Moment, Now, PublicKey, SecretKey, Transaction};
use stage::Stage;
use std::time::Duration;
use validator::{ClientId, Core, Input, Output, Validator};

/// One way of lying. Whatever a method returns goes on to the validator inside, or out to the world.
trait Tactic: Send {
    fn hear(&mut self, input: Input, _: &mut Stage) -> Option<Input> {
        Some(input)
    }

    fn say(&mut self, output: Output, _: &mut Stage) -> Option<Output> {
        Some(output)
    }

    /// Runs at every poll, of which heartbeats bring several a second.
    fn scheme(&mut self, _: &mut Stage) {}

    /// For schemes that cannot wait for the next heartbeat.
    fn deadline(&self) -> Moment {
        Moment::NEVER
    }
}

fn tactics(lie: Lie) -> Vec<Box<dyn Tactic>> {
    let own: Box<dyn Tactic> = match lie {
        Lie::Equivocate => Box::<equivocate::Equivocate>::default(),
        Lie::Withhold => Box::<withhold::Withhold>::default(),
        Lie::Censor => Box::<censor::Censor>::default(),
        Lie::BadState => Box::new(bad_state::BadState),
        Lie::ForgeCredit => Box::<forge_credit::ForgeCredit>::default(),
        Lie::ForgePayment => Box::<forge_payment::ForgePayment>::default(),
        Lie::Random => Box::<random::Random>::default(),
        Lie::Slander => Box::new(slander::Slander),
        Lie::StaleRead => Box::<stale_read::StaleRead>::default(),
        Lie::Starve => Box::new(idle::ServeOnlyFollowers { says_busy: false }),
        Lie::Junk => Box::<junk::Junk>::default(),
        Lie::HoldSlices => Box::new(idle::HoldSlices),
        Lie::Busy => Box::new(idle::ServeOnlyFollowers { says_busy: true }),
        Lie::Limited => Box::new(idle::BlameTheFare),
        Lie::Mute => Box::new(idle::Mute),
    };
    match lie {
        Lie::Equivocate | Lie::Withhold | Lie::ForgeCredit | Lie::ForgePayment => {
            vec![own, Box::<FalseStart>::default(), Box::new(Collusion)]
        }
        // It sends most messages by itself, so they must have passed the collusion by then.
        Lie::Random => vec![Box::new(Collusion), own],
        Lie::Busy => vec![own, Box::new(idle::RefuseReads), Box::new(Collusion)],
        Lie::BadState | Lie::Slander => vec![own, Box::new(FalseFloor(u64::MAX)), Box::new(Collusion)],
        Lie::StaleRead => vec![own, Box::new(FalseFloor(0)), Box::new(Collusion)],
        // To collude would be to vote.
        Lie::Mute => vec![own],
        _ => vec![own, Box::new(Collusion)],
    }
}

pub struct Liar {
    stage: Stage,
    lie: Option<Lie>,
    /// From the validator outwards. Empty while it is honest.
    tactics: Vec<Box<dyn Tactic>>,
}

impl Liar {
    /// It is honest until it is [`set`](Self::set) to lie. All its choices follow from `seed`.
    pub fn new(validator: Validator, key: SecretKey, seed: u64) -> Self {
        Self { stage: Stage::new(validator, key, Rng::with_seed(seed)), lie: None, tactics: Vec::new() }
    }

    /// `accomplices` are the other liars of its shard.
    pub fn set(&mut self, lie: Option<Lie>, accomplices: Vec<PublicKey>) {
        self.stage.accomplices = accomplices;
        if std::mem::replace(&mut self.lie, lie) != lie {
            self.tactics = lie.map_or(Vec::new(), tactics);
        }
    }

    /// In place of a lie. With none, it is honest again.
    pub fn set_tricks(&mut self, tricks: &[Trick]) {
        let collusion = (!tricks.is_empty()).then(|| Box::new(Collusion) as Box<dyn Tactic>);
        self.tactics = tricks.iter().map(|trick| trick.tactic()).chain(collusion).collect();
    }

    /// What it has seen as a [`Lie::Random`]. An attacker need not forget that when its process is restarted.
    pub fn memory(&mut self) -> &mut Memory {
        &mut self.stage.memory
    }

    pub fn validator(&self) -> &Validator {
        &self.stage.validator
    }
}

impl Core for Liar {
    fn handle(&mut self, input: Input, now: Now) {
        let stage = &mut self.stage;
        stage.now = now;
        if let Some(input) = self.tactics.iter_mut().rev().try_fold(input, |input, tactic| tactic.hear(input, stage)) {
            stage.validator.handle(input, now);
        }
    }

    fn poll(&mut self, now: Now) -> Vec<Output> {
        let stage = &mut self.stage;
        stage.now = now;
        if self.tactics.is_empty() {
            stage.outputs.clear();
            return stage.validator.poll(now);
        }
        self.tactics.iter_mut().for_each(|tactic| tactic.scheme(stage));
        for output in stage.validator.poll(now) {
            let said = self.tactics.iter_mut().try_fold(output, |output, tactic| tactic.say(output, stage));
            stage.outputs.extend(said);
        }
        std::mem::take(&mut stage.outputs)
    }

    fn deadline(&self) -> Moment {
        self.tactics.iter().map(|tactic| tactic.deadline()).fold(self.stage.validator.deadline(), Moment::min)
    }

    fn longest_rest(&self) -> Duration {
        if self.tactics.is_empty() { self.stage.validator.longest_rest() } else { Duration::ZERO }
    }
}

/// The transfer or operation that a client has sent, if this is one.
fn submitted(input: &Input) -> Option<(ClientId, Transaction)> {
    let Input::Request(client, request) = input else { return None };
    Some((*client, request.fare()?))
}
