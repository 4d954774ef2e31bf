//! The operators, and those who would pass for them. Their commands go through a gate's client, one at a time, and are
//! sent again until they have an answer. They draft them from the newest state that governance has made final.

mod repairs;
mod short_musters;
mod vouching;
mod wishes;

pub use short_musters::SHORT_MUSTER_TIME;
pub use wishes::{WISHES, Wish};

use super::checks::Seen;
use super::mix::{ms, pick, span};
use super::network::Party;
use super::recovery::Phase;
use super::world::World;
use client::{CommandError, Governed, Operation, Unknown};
use governance::BadCommand;
use protocol::{Action, Command, NetworkId, Rules, SecretKey, SignedCommand, Time, fixtures};
use std::time::Duration;

const COMMAND_LIFE: Duration = ms(60_000);

#[derive(Default)]
pub struct Operators {
    /// The one that has no answer yet.
    pub awaited: Option<SignedCommand>,
    /// All that they have signed, which anyone may have overheard.
    signed: Vec<SignedCommand>,
    /// If they were told that their last command's expiry is closed: up to when. The next one expires later.
    closed_until: Option<Time>,
}

impl World {
    pub fn keep_commanding(&mut self) {
        if self.mix.government.wishes.is_empty() || self.phase != Phase::Storm {
            return;
        }
        if self.operators.awaited.is_none() {
            let wish = pick(&mut self.rng, &self.mix.government.wishes);
            // One in eight goes out although its dry run is refused.
            let is_worthwhile = |world: &mut Self, action: &Action| {
                world.checks.truth.governance.plan(action).is_ok() || world.rng.u8(..8) == 0
            };
            if let Some(action) = (wish.make)(self).filter(|action| is_worthwhile(self, action)) {
                self.lay_ambush();
                self.command(action);
            }
        }
        let pause = self.rng.u64(..=2 * self.mix.government.between_commands.as_micros() as u64);
        self.agenda.after(Duration::from_micros(pause), Self::keep_commanding);
    }

    /// U4: the command waits for its turn, and is given anew if it expires.
    pub fn keep_upgrading(&mut self) {
        if self.phase != Phase::Storm || self.checks.truth.governance.rules() == Rules::NEWEST {
            return;
        }
        if self.operators.awaited.is_none() {
            self.lay_ambush();
            self.command(Action::Upgrade { rules: Rules::NEWEST });
        }
        self.agenda.after(ms(50), Self::keep_upgrading);
    }

    fn draft(&self, action: Action) -> Command {
        let state = &self.checks.truth.governance;
        let from = self.time().max(state.time()).max(self.operators.closed_until.unwrap_or(Time(0)));
        state.draft(action, from + COMMAND_LIFE)
    }

    pub fn command(&mut self, action: Action) {
        let signed = fixtures::endorse(self.draft(action));
        let Command { sequence, action, .. } = &signed.command;
        self.trace.fault(self.now(), format_args!("command {sequence}: {action}"));
        self.checks.observe(Seen::Endorsed(&signed.command));
        self.operators.signed.push(signed.clone());
        self.operators.awaited = Some(signed.clone());
        self.submit(signed);
    }

    /// G1: sends a command that must change nothing.
    pub fn counterfeit(&mut self, action: Action) {
        let (command, stranger) = (self.draft(action), SecretKey::derived("stranger", 0));
        let mut signed = fixtures::endorse(command.clone());
        match self.rng.u8(..8) {
            0 => signed.signatures[1].1.0[0] ^= 1,
            1 => signed.signatures.truncate(self.rng.usize(..2)),
            2 => signed.signatures[1] = signed.signatures[0],
            3 => {
                signed.signatures.pop();
                signed.sign(&stranger);
            }
            4 => signed = fixtures::endorse(Command { network: NetworkId(*b"another network."), ..command }),
            5 => signed.signatures = fixtures::endorse(Command { action: Action::Pause, ..command }).signatures,
            replay => {
                let Some(old) = self.rng.choice(&self.operators.signed) else { return };
                signed = old.clone();
                signed.command.sequence = if replay == 6 { old.command.sequence } else { command.sequence + 1 };
            }
        }
        self.trace.fault(self.now(), format_args!("a counterfeit: {signed:?}"));
        self.submit(signed);
    }

    pub fn submit(&mut self, signed: SignedCommand) {
        let (gate, patience) = (self.rng.usize(..self.gates.len()), span(&mut self.rng, ms(1000), ms(8000)));
        let op = self.operate(gate, Operation::Govern(Some(Box::new(signed.clone()))), patience);
        self.gates[gate].commands.insert(op, signed);
    }

    pub fn hear_of_command(&mut self, gate: usize, signed: SignedCommand, answer: Result<Box<Governed>, Unknown>) {
        let (sequence, is_awaited) = (signed.command.sequence, self.operators.awaited.as_ref() == Some(&signed));
        match answer {
            Ok(governed) => {
                let decided =
                    std::fmt::from_fn(|f| write!(f, "{:?}", governed.decision_on(&signed).map(|it| it.number)));
                self.trace.note(self.now(), Party::Gate(gate), format_args!("command {sequence}: {decided}"));
                self.checks.observe(Seen::Governed(&signed, &governed));
                if self.operators.awaited.take_if(|_| is_awaited).is_some() {
                    self.operators.closed_until = match governed.decision_on(&signed) {
                        Err(CommandError::Bad(BadCommand::ExpiryClosed { until })) => Some(until),
                        _ => None,
                    };
                }
            }
            Err(why) if is_awaited => {
                self.trace.note(self.now(), Party::Gate(gate), format_args!("command {sequence}: unknown: {why}"));
                self.agenda.after(ms(50), move |world| world.submit(signed));
            }
            Err(_) => {}
        }
    }
}
