//! In governance: the commands and health reports that wait for a block, and the operators who wait for a decision.

use crate::ClientId;
use crate::outbox::Outbox;
use chain::{Chain, Draft};
use protocol::wire::{Refusal, Reply};
use protocol::{Entry, Moment, PublicKey, SignedCommand, SignedHealth, Verifier, codec};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

const MAX_COMMANDS: usize = 8;
const MAX_WAITING: usize = 64;
const MAX_WAIT: Duration = Duration::from_secs(5);

pub struct Docket {
    commands: Vec<SignedCommand>,
    /// Each validator's latest.
    reports: BTreeMap<PublicKey, Box<SignedHealth>>,
    ready_at: Moment,
    waiting: VecDeque<Waiting>,
}

struct Waiting {
    client: ClientId,
    ticket: u64,
    sequence: u64,
    until: Moment,
}

impl Docket {
    pub fn new() -> Self {
        Self { commands: Vec::new(), reports: BTreeMap::new(), ready_at: Moment::NEVER, waiting: VecDeque::new() }
    }

    /// It must have been authorized.
    pub fn offer_command(&mut self, command: SignedCommand, now: Moment) {
        if self.commands.len() < MAX_COMMANDS && self.commands.iter().all(|held| held.command != command.command) {
            self.commands.push(command);
            self.ready_at = self.ready_at.min(now);
        }
    }

    /// It must have been verified. Reports wait for each other, to share a block.
    pub fn offer_report(&mut self, report: Box<SignedHealth>, by: Moment) {
        let validator = report.health.validator;
        if self.reports.get(&validator).is_none_or(|held| held.health.time < report.health.time) {
            self.reports.insert(validator, report);
            self.ready_at = self.ready_at.min(by);
        }
    }

    pub fn ready_at(&self) -> Moment {
        self.ready_at
    }

    /// What cannot go in now is sent again, or superseded.
    pub fn add_to(&mut self, draft: &mut Draft, verifier: &dyn Verifier) {
        let reports = std::mem::take(&mut self.reports).into_values().map(Entry::Health);
        for entry in reports.chain(self.commands.drain(..).map(Box::new).map(Entry::Command)) {
            draft.add(entry, verifier).ok();
        }
        self.ready_at = Moment::NEVER;
    }

    pub fn wait(&mut self, client: ClientId, ticket: u64, sequence: u64, now: Moment) {
        self.waiting.retain(|it| it.until > now && (it.client, it.ticket) != (client, ticket));
        self.waiting.push_front(Waiting { client, ticket, sequence, until: now + MAX_WAIT });
        self.waiting.truncate(MAX_WAITING);
    }

    /// The tip has moved.
    pub fn answer_decided(&mut self, chain: &Chain, out: &mut Outbox) {
        let Some(next) = chain.governance().map(|state| state.next_sequence()) else { return };
        self.waiting.retain(|it| {
            let decided = (it.sequence < next).then(|| show_state(it.ticket, chain).ok()).flatten();
            decided.map(|reply| out.reply(it.client, reply)).is_none()
        });
    }
}

pub fn show_state(ticket: u64, chain: &Chain) -> Result<Reply, Refusal> {
    let state = chain.governance().ok_or(Refusal::Gone)?;
    Ok(Reply::Governance { ticket, reading: Box::new(chain.read(None)?), state: codec::encode(state) })
}
