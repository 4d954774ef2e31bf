//! G1: asking for the directory, for a validator that no stream brings it to; and answering those who ask.

use crate::Config;
use crate::outbox::Outbox;
use chain::Chain;
use protocol::wire::{Oversight, PeerMessage};
use protocol::{
    Bulletin, Charter, Committee, Committees, Directory, Member, Moment, PublicKey, Seat, ShardId, Verified, Verifier,
    Warrant,
};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

const ASK_INTERVAL: Duration = Duration::from_millis(500);
/// The validator that we report to is asked as a rule, since there is a link to it. But it may be keeping quiet.
const ANOTHER_ONE_IN: u64 = 3;
const MOST_AWAITED: usize = 4;
/// A retired key is answered only while fewer than this many others have just been.
const MOST_WITH_DEPARTED: usize = 4;

#[derive(Default)]
pub struct Bulletins {
    /// Governance's, as of its latest bulletin. Most validators never ask for one.
    committees: Option<Committees>,
    latest: Option<Verified<Bulletin>>,
    due: Moment,
    asked: u64,
    awaited: VecDeque<PublicKey>,
    answered_at: BTreeMap<PublicKey, Moment>,
}

impl Bulletins {
    /// The newest that is known.
    pub fn directory<'a>(&'a self, chain: &'a Chain) -> &'a Directory {
        let told = self.latest.as_ref().map(|bulletin| &bulletin.directory);
        told.filter(|told| told.version > chain.directory().version).unwrap_or(chain.directory())
    }

    pub fn warrant(
        &mut self,
        is_wanted: impl Fn(&Charter) -> bool,
        verifier: &dyn Verifier,
    ) -> Option<Verified<Warrant>> {
        let warrant = self.latest.as_ref()?.warrant(is_wanted)?;
        self.committees.as_mut()?.verify_warrant(warrant, verifier).ok()
    }

    pub fn is_due(&mut self, now: Moment) -> bool {
        let due = now >= self.due;
        if due {
            self.due = now + ASK_INTERVAL;
        }
        due
    }

    /// Until governance has answered, a validator without a final block asks its acquaintances and contacts too: all
    /// whom the genesis lists may have been replaced. So does one whose disk is older than what it remembers.
    pub fn ask(&mut self, chain: &Chain, (governance, target): (&Committee, Seat), config: &Config, out: &mut Outbox) {
        let directory = self.directory(chain);
        let is_lost = chain.final_header().is_none() && !self.latest.as_ref().is_some_and(|it| it.is_from_governance());
        let acquaintances = config.acquaintances.beyond(directory);
        let (turn, by_turns) = (self.asked / ANOTHER_ONE_IN, self.asked % ANOTHER_ONE_IN);
        let mut whom = vec![governance.key(if by_turns == 0 { target.after(turn) } else { target })];
        if (is_lost || !acquaintances.is_empty()) && self.asked > 1 {
            let contacts: Vec<_> = config.contacts.iter().chain(acquaintances).collect();
            let other = if contacts.is_empty() || by_turns == 0 {
                let others: Vec<_> = directory.validators().collect();
                // A stride of one more than a committee reaches another shard each time.
                others[(self.asked * (Seat::COUNT as u64 + 1) % others.len() as u64) as usize]
            } else {
                contacts[((self.asked - turn) % contacts.len() as u64) as usize]
            };
            whom.push(other.key);
        }
        let has_only_hearsay = self.latest.as_ref().is_some_and(|it| !it.is_from_governance());
        let version = directory.version + u64::from(!is_lost && !has_only_hearsay);
        self.asked += 1;
        whom.into_iter().for_each(|key| self.send_question(key, version, out));
    }

    /// All of governance that we know may have been replaced while our shard stood still. Other shards would know, and so
    /// would the standbys that took those seats, and `contacts`.
    pub fn ask_another_shard(&mut self, chain: &Chain, contacts: &[Member], dice: u64, out: &mut Outbox) {
        let directory = self.directory(chain);
        let others = directory.sitting().filter(|it| ![chain.shard(), ShardId::GOVERNANCE].contains(&it.shard()));
        let unseated = directory.standbys.iter().chain(contacts).map(|member| member.key);
        let others: Vec<_> = others.flat_map(Committee::keys).chain(unseated).collect();
        if let Some(at) = dice.checked_rem(others.len() as u64) {
            self.send_question(others[at as usize], directory.version + 1, out);
        }
    }

    fn send_question(&mut self, to: PublicKey, version: u64, out: &mut Outbox) {
        self.awaited.push_front(to);
        self.awaited.truncate(MOST_AWAITED);
        out.send(to, PeerMessage::Oversight(Oversight::WantBulletin { version }));
    }

    /// Says whether it was news.
    pub fn on_bulletin(&mut self, from: PublicKey, bulletin: Bulletin, chain: &Chain, verifier: &dyn Verifier) -> bool {
        let rank = |bulletin @ Bulletin { directory, .. }: &Bulletin| {
            let governance = directory.committee(ShardId::GOVERNANCE).map(|committee| committee.epoch);
            (governance, bulletin.is_from_governance(), directory.version)
        };
        let was_asked = self.awaited.iter().position(|key| *key == from).and_then(|at| self.awaited.remove(at));
        if was_asked.is_none() || self.latest.as_deref().is_some_and(|latest| rank(latest) >= rank(&bulletin)) {
            return false;
        }
        // On a copy, so that successions which old keys have forged do not stay behind.
        let mut committees = self.committees.clone().unwrap_or_else(|| Committees::new(chain.genesis()));
        let Ok(bulletin) = bulletin.verify(&mut committees, verifier) else { return false };
        let header = &bulletin.at.header;
        let lineage = committees.lineage(header.shard).expect("it has just vouched for the header");
        if lineage.require_present_keys(header, self.directory(chain)).is_err() {
            return false;
        }
        if bulletin.is_from_governance() {
            self.committees = Some(committees);
        }
        self.latest = Some(bulletin);
        true
    }

    pub fn has_time_to_spare(&self, now: Moment) -> bool {
        self.answered_at.values().filter(|&&at| now.since(at) < ASK_INTERVAL / 2).count() < MOST_WITH_DEPARTED
    }

    pub fn answer(&mut self, to: PublicKey, version: u64, chain: &Chain, now: Moment, out: &mut Outbox) {
        if chain.directory().version < version {
            return;
        }
        self.answered_at.retain(|_, &mut at| now.since(at) < ASK_INTERVAL / 2);
        if !self.answered_at.contains_key(&to)
            && let Some(bulletin) = chain.bulletin()
        {
            self.answered_at.insert(to, now);
            out.send(to, PeerMessage::Oversight(Oversight::Bulletin(Box::new(bulletin))));
        }
    }

    pub fn deadline(&self) -> Moment {
        self.due
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::{Amount, Change, Hash, HistoryRoot, Opening, StateRoots, Zip215, fixtures};
    use std::sync::Arc;

    #[test]
    fn the_keys_of_a_shard_that_is_known_to_have_retired_prove_no_directory() {
        let (retired, serving) = (ShardId(1), ShardId(2));
        let opening = Opening { accounts: 0, total: Amount::ZERO, root: Hash::ZERO };
        let genesis = Arc::new(fixtures::genesis(vec![opening; 3]));
        let governance = Chain::from_genesis(genesis.clone(), ShardId::GOVERNANCE, &[]).unwrap();
        let first = governance.draft(governance.tip(), genesis.time, Seat::new(0)).finish();
        let (chain, mut bulletins) = (Chain::stateless(genesis.clone(), ShardId(0)), Bulletins::default());
        let mut is_believed = |signer: ShardId, directory: &Directory| {
            let zero = Hash::ZERO;
            let roots = StateRoots { machine: zero, counts: zero, directory: directory.hash(), bookkeeping: zero };
            let mut header = first.block().unwrap().header.clone();
            (header.shard, header.signers, header.state) =
                (signer, fixtures::committee(signer).signers(), roots.hash());
            let (at, from) = (fixtures::finalize(&header), fixtures::committee(signer).key(Seat::new(0)));
            bulletins.send_question(from, 0, &mut Outbox::default());
            let bulletin = Bulletin { introductions: Vec::new(), at, roots, directory: directory.clone() };
            bulletins.on_bulletin(from, bulletin, &chain, &Zip215)
        };

        let mut directory = genesis.directory.clone();
        directory.apply(&Change::Retire(retired, HistoryRoot::default()));
        assert!(is_believed(serving, &directory));
        // A validator that believed this one would erase its key.
        directory.apply(&Change::Retire(chain.shard(), HistoryRoot::default()));
        assert!(!is_believed(retired, &directory));
        assert!(is_believed(serving, &directory));
    }
}
