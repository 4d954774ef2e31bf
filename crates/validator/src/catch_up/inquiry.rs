//! M5: a certificate by keys that have left may be of a block that was dropped. So a validator that has heard of later
//! keys asks those who hold them, before it takes such a block as final.

use crate::outbox::Outbox;
use chain::Chain;
use protocol::wire::{CatchUp, FinalRun, PeerMessage, Word};
use protocol::{BlockId, Certificate, Committee, Moment, PublicKey, WEAK_QUORUM};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const ASK_INTERVAL: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(10);
/// Agreement's certificates come many a second, and each must be given the time to be answered.
const KEPT_AT_LEAST: Duration = Duration::from_secs(1);

pub enum Doubted {
    Run(PublicKey, FinalRun),
    Certificate(Certificate),
}

impl Doubted {
    fn block(&self) -> BlockId {
        match self {
            Self::Run(_, FinalRun { certificate, .. }) | Self::Certificate(certificate) => certificate.block(),
        }
    }
}

struct Question {
    doubted: Doubted,
    since: Moment,
    due: Moment,
    holders: BTreeSet<PublicKey>,
}

/// A question for each peer that has sent a run, so that no liar's displaces another's, and one for agreement.
#[derive(Default)]
pub struct Inquiry(BTreeMap<Option<PublicKey>, Question>);

impl Inquiry {
    pub fn open(&mut self, doubted: Doubted, now: Moment) {
        let source = if let Doubted::Run(from, _) = doubted { Some(from) } else { None };
        match self.0.get_mut(&source) {
            Some(open) if open.doubted.block() == doubted.block() => open.doubted = doubted,
            Some(open) if source.is_none() && now.since(open.since) < KEPT_AT_LEAST => {}
            _ => drop(self.0.insert(source, Question { doubted, since: now, due: now, holders: BTreeSet::new() })),
        }
    }

    pub fn is_about(&self, block: BlockId) -> bool {
        self.0.values().any(|question| question.doubted.block() == block)
    }

    pub fn is_open(&self) -> bool {
        !self.0.is_empty()
    }

    /// A member holds the block as final. Gives what three have confirmed, since one of three is honest.
    pub fn on_final(&mut self, from: PublicKey, block: BlockId, successors: &Committee) -> Vec<Doubted> {
        let is_confirmed = |_: &_, question: &mut Question| {
            if question.doubted.block() == block {
                question.holders.insert(from);
            }
            successors.keys().iter().filter(|key| question.holders.contains(key)).count() >= WEAK_QUORUM
        };
        self.0.extract_if(.., is_confirmed).map(|(_, question)| question.doubted).collect()
    }

    pub fn ask(&mut self, successors: Option<&Committee>, us: PublicKey, tip: BlockId, now: Moment, out: &mut Outbox) {
        let Some(successors) = successors else { return self.0.clear() };
        self.0.retain(|_, it| it.doubted.block().height > tip.height && now.since(it.since) < PATIENCE);
        for question in self.0.values_mut().filter(|question| question.due <= now) {
            question.due = now + ASK_INTERVAL;
            let asked = CatchUp::WantWord(question.doubted.block());
            for key in successors.keys().into_iter().filter(|&key| key != us) {
                out.send(key, PeerMessage::CatchUp(asked.clone()));
            }
        }
    }

    pub fn deadline(&self) -> Moment {
        self.0.values().map(|question| question.due).fold(Moment::NEVER, Moment::min)
    }
}

pub fn word_on(block: BlockId, chain: &Chain) -> Option<Word> {
    match chain.final_hash(block.height) {
        Some(hash) => (hash == block.hash).then_some(Word::Final),
        None => (block.height <= chain.tip().id().height).then_some(Word::Forgotten),
    }
}
