//! M5: a validator that has heard of its shard's later keys, while its own log has not reached them.

use super::Validator;
use crate::catch_up::{self, Doubted};
use crate::{Handover, Output};
use consensus::Blocks;
use protocol::wire::{CatchUp, PeerMessage, Word};
use protocol::{BlockId, Certificate, Directory, Domain, Epoch, Hash, Introduction, Moment, Now, PublicKey};

impl Validator {
    /// By the newest directory that we have known, also before a restart.
    pub(super) fn heed_successors(&mut self) {
        let (chain, directory) = (self.chain(), self.bulletins.directory(self.chain()));
        let listed = self.setup.config.acquaintances.committee(chain, directory).or(directory.committee(chain.shard()));
        self.blocks.successors = listed.cloned();
    }

    /// X5: then it attests nothing. Two liars and a member that has missed the change can confirm a false branch to it, and
    /// rejoins can take that to any epoch.
    pub(super) fn is_behind_its_keys(&self) -> bool {
        self.blocks.successors.as_ref().is_some_and(|later| !self.chain().lineage().reaches(later))
            || self.lacks_handover()
    }

    /// Whether it remembers a change of a seat that its log does not have.
    fn lacks_handover(&self) -> bool {
        let (chain, kept) = (self.chain(), self.setup.config.acquaintances.handover);
        let mut ends = chain.lineage().since(Epoch(0)).iter().rev().filter_map(Introduction::origin);
        kept.is_some_and(|kept| kept.shard == chain.shard() && !ends.any(|end| end.hash == kept.block))
    }

    /// X5: before anything is attested for the new keys. Panics if another block has seated the keys that it remembers: it
    /// would be the fifth of them to sign for a false branch.
    pub(super) fn remember_handover(&mut self) {
        let (chain, kept) = (self.chain(), self.setup.config.acquaintances.handover);
        let successions = chain.lineage().since(Epoch(0)).iter().filter_map(Introduction::succession);
        let mut handovers = successions.filter(|it| it.changes_keys()).map(|it| Handover {
            shard: chain.shard(),
            block: it.end.certificate.block().hash,
            keys: Hash::of(Domain::Signers, &it.next.keys()),
        });
        if let Some(kept) = kept.filter(|_| self.lacks_handover()) {
            if let Some(Handover { block, .. }) = handovers.find(|it| it.keys == kept.keys) {
                panic!("the shard has forked: {} and {block} have both seated the same keys", kept.block);
            }
        } else if let Some(last) = handovers.next_back().filter(|&last| Some(last) != kept) {
            self.setup.config.acquaintances.handover = Some(last);
            self.out.push(Output::Remember(Box::new(self.setup.config.acquaintances.clone())));
        }
    }

    /// G5: in a rescue too few may be left to confirm a block. The word of one survivor is enough, unless we remember a
    /// newer directory than the one that names it. It may have left since.
    pub(super) fn trust_survivor(&mut self, from: &PublicKey, certificate: &Certificate) {
        let (chain, directory) = (self.chain(), self.bulletins.directory(self.chain()));
        if certificate.is_final()
            && catch_up::is_survivor(from, chain.shard(), directory)
            && self.setup.config.acquaintances.committee(chain, directory).is_none()
        {
            self.blocks.confirm(certificate.block());
        }
    }

    /// What a snapshot is held to.
    pub(super) fn directory_as_remembered(&self) -> Option<Directory> {
        let (chain, directory) = (self.chain(), self.bulletins.directory(self.chain()));
        let remembered = self.setup.config.acquaintances.committee(chain, directory)?;
        let mut directory = directory.clone();
        *directory.committees.get_mut(chain.shard().slot())? = remembered.clone();
        directory.notices.halts.clear();
        Some(directory)
    }

    pub(super) fn give_word(&mut self, to: PublicKey, block: BlockId) {
        if let Some(word) = catch_up::word_on(block, self.chain()) {
            self.out.send(to, PeerMessage::CatchUp(CatchUp::Word { block, word }));
        }
    }

    pub(super) fn on_word(&mut self, from: PublicKey, block: BlockId, word: Word, now: Now) {
        let Some(successors) = self.blocks.successors.as_ref().filter(|_| self.catch_up.inquiry.is_about(block)) else {
            return;
        };
        let Some(seat) = successors.seat_of(&from) else { return };
        if word == Word::Forgotten {
            return self.catch_up.note_gone(seat, now.moment);
        }
        for doubted in self.catch_up.inquiry.on_final(from, block, successors) {
            let certificate = match doubted {
                Doubted::Certificate(certificate) => Some(certificate),
                Doubted::Run(from, run) => {
                    self.catch_up.adopt(from, &run, &mut self.blocks, &*self.verifier, now).then_some(run.certificate)
                }
            };
            if let Some(certificate) = certificate {
                self.blocks.confirm(certificate.block());
                self.replica.on_certificate(certificate, &self.blocks, now.moment);
            }
        }
    }

    pub(super) fn inquire(&mut self, now: Moment) {
        self.catch_up.inquiry.ask(self.blocks.successors.as_ref(), self.key, self.blocks.tip(), now, &mut self.out);
    }
}
