//! Leads blocks with a transfer or an operation that nobody signed. Every root in their headers is correct, so only a check
//! of that one signature tells them from good blocks. If they get votes, it runs their rounds to the end.

use super::rounds::Rounds;
use super::{Stage, Tactic, forgery};
use protocol::wire::{ConsensusMessage, PeerMessage, Proposal};
use protocol::{AccountAction, Address, AlreadyChecked, Entry, Kind, Moment, Statement, Transaction, fixtures};
use std::sync::Arc;
use std::time::Duration;
use validator::{Input, Output};

#[derive(Default)]
pub struct ForgePayment {
    rounds: Rounds,
    suspect_due: Moment,
}

impl Tactic for ForgePayment {
    fn hear(&mut self, input: Input, stage: &mut Stage) -> Option<Input> {
        self.rounds.hear(&input, stage);
        Some(input)
    }

    fn say(&mut self, mut output: Output, stage: &mut Stage) -> Option<Output> {
        if let Output::Send(_, PeerMessage::Consensus(ConsensusMessage::Proposal(proposal))) = &mut output
            && let Some(forged) = with_theft(proposal, stage)
        {
            self.rounds.begin(Statement { kind: Kind::Vote, ..forged.ballot.statement }, stage);
            *proposal = forged;
        }
        Some(output)
    }

    /// It can steal only while it leads.
    fn scheme(&mut self, stage: &mut Stage) {
        if stage.every(Duration::from_millis(200), &mut self.suspect_due) {
            forgery::suspect_honest_leader(stage);
        }
    }
}

/// The same block, in which one of the payers also pays us or gives us a card, under the signature of its true entry.
fn with_theft(honest: &Proposal, stage: &mut Stage) -> Option<Proposal> {
    let (header, mut entries) = (&honest.block.header, honest.block.body.entries.clone());
    let mut theft = stage.rng.choice(Vec::from_iter(entries.iter().filter_map(Entry::transaction)))?;
    let thief = Address(stage.key.public());
    match &mut theft {
        Transaction::Transfer(signed) => signed.transfer.payee = thief,
        Transaction::Operation(signed) => match &mut Arc::make_mut(signed).operation.action {
            AccountAction::Debit(debit) => debit.legs.iter_mut().for_each(|leg| leg.payee = thief),
            action => *action = fixtures::card(thief.0, u64::MAX).into(),
        },
    }
    entries.insert(stage.rng.usize(..=entries.len()), theft.into());

    let chain = stage.chain();
    let mut draft = chain.draft(chain.get(&header.parent)?, header.time, honest.block.body.proposer);
    entries.into_iter().try_for_each(|entry| draft.add(entry, &AlreadyChecked)).ok()?;
    Some(stage.propose_instead(honest, draft.finish().block()?.clone()))
}
