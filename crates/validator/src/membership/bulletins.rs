//! G1: asking for the directory, for a validator that no stream brings it to; and answering those who ask.

use crate::outbox::Outbox;
use crate::{Acquaintances, Config};
use chain::{Chain, KeyChanges};
use protocol::wire::{Membership, PeerMessage};
use protocol::{
    AlreadyChecked, Bulletin, Charter, Committee, Committees, Directory, Epoch, Introduction, Member, Moment,
    PublicKey, QUORUM, SEATS, Seat, ShardId, Verified, Verifier, WEAK_QUORUM, Warrant, is_full_page, take_page,
};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

const ASK_INTERVAL: Duration = Duration::from_millis(500);
/// The validator that we report to is asked as a rule, since there is a link to it. But it may be keeping quiet.
const ANOTHER_ONE_IN: u64 = 3;
const MAX_AWAITED: usize = 4;
/// Between two answers to retired keys. Eight may be connected, so each is answered before it asks again.
const LINE_INTERVAL: Duration = Duration::from_micros(62_500);
/// Pages are taken from so many at once, so that two liars cannot keep an honest sender out.
const MAX_PAGING: usize = WEAK_QUORUM;
const PAGE_PATIENCE: Duration = Duration::from_secs(10);

/// What one sender's pages have shown. It counts for nothing until its bulletin comes.
struct Paging {
    shard: ShardId,
    committees: Committees,
    version: u64,
    until: Moment,
    is_awaited: bool,
}

#[derive(Default)]
pub struct Bulletins {
    /// Governance's, as of its latest bulletin. Most validators never ask for one.
    committees: Option<Committees>,
    /// Governance's. A ledger shard's is **hearsay**, since its keys may have left.
    latest: Option<Verified<Bulletin>>,
    /// All that is taken from hearsay: who sits in governance, if we did not know them.
    leads: Vec<Member>,
    /// Our directory's version when we took them. They lapse with it, or one that has left since would still be let in.
    leads_version: u64,
    /// A charter in `latest` that we are to act on, and its **witnesses**: those of governance whose own bulletins list it.
    wanted: Option<(Charter, BTreeSet<PublicKey>)>,
    due: Moment,
    asked: u64,
    /// Each with the version that it was asked for.
    awaited: VecDeque<(PublicKey, u64)>,
    paging: BTreeMap<PublicKey, Paging>,
    answered_at: BTreeMap<PublicKey, Moment>,
    /// The retired keys that are connected and wait for an answer, each once, with what it last asked.
    line: VecDeque<(PublicKey, (u64, [Epoch; 2]))>,
    line_due: Moment,
    pub rights: super::RightsTally,
}

impl Bulletins {
    /// The newest that is known.
    pub fn directory<'a>(&'a self, chain: &'a Chain) -> &'a Directory {
        let told = self.latest.as_ref().map(|bulletin| &bulletin.directory);
        told.filter(|told| told.version > chain.directory().version).unwrap_or(chain.directory())
    }

    /// It has heard nothing of governance's, by its log or by a bulletin.
    fn is_lost(&self, chain: &Chain) -> bool {
        chain.final_header().is_none() && self.latest.is_none()
    }

    /// Whom to ask for governance's word, beside those whom the directory lists there.
    pub fn leads<'a>(&'a self, chain: &'a Chain) -> impl Iterator<Item = &'a Member> {
        let directory = self.directory(chain);
        let (governance, hold) =
            (&directory.committees[ShardId::GOVERNANCE.slot()], directory.version == self.leads_version);
        self.leads.iter().filter(move |lead| hold && governance.seat_of(&lead.key).is_none())
    }

    /// G1: only once five of governance are its witnesses. Three keys can complete the certificate of a dropped block, and
    /// a charter cannot be taken back. An honest validator's bulletin is of its own final log, so four keys do not help a thief.
    pub fn warrant(
        &mut self,
        is_wanted: impl Fn(&Charter) -> bool,
        verifier: &dyn Verifier,
    ) -> Option<Verified<Warrant>> {
        let earlier = self.wanted.take();
        let warrant = self.latest.as_ref()?.warrant(is_wanted)?;
        let witnesses = earlier.filter(|(charter, _)| *charter == warrant.charter).map(|(_, witnesses)| witnesses);
        self.wanted = Some((warrant.charter.clone(), witnesses.unwrap_or_default()));
        if SEATS - self.missing_witnesses().count() < QUORUM {
            return None;
        }
        self.wanted = None;
        self.committees.as_mut()?.verify_warrant(warrant, verifier).ok()
    }

    /// M5: a stranger's snapshot, with our own warrants or those of governance's bulletin. Any other counts only if it needs no
    /// succession that we do not know from those.
    pub fn vet_warrants(&self, offered: Chain, ours: &Chain, kept: &Acquaintances) -> Option<Chain> {
        if offered.lineage().warrants().any(|shown| self.is_by_keys_that_had_left(shown, ours, kept)) {
            return None;
        }
        let mut known = self.committees.clone().unwrap_or_else(|| {
            let mut known = Committees::new(ours.genesis());
            ours.lineage().warrants().for_each(|own| drop(known.verify_warrant(own.clone(), &AlreadyChecked)));
            known
        });
        // Whoever shows a warrant that contradicts those is lying, and the next peer is asked.
        for shown in offered.lineage().warrants() {
            known.clone().verify_warrant(shown.clone(), &AlreadyChecked).ok()?;
        }
        offered.with_warrants(ours, |shown| {
            let listed = self.latest.as_ref().and_then(|latest| latest.warrant(|it| *it == shown.charter));
            known.verify_warrant(listed.unwrap_or_else(|| shown.bare()), &AlreadyChecked).ok()
        })
    }

    /// M5: its disk may know no more than the genesis. But a charter that is later than the directory which it remembers
    /// must be by that directory's governance, or by a later one. X5: nor is any of an added shard's by keys from before its founding.
    fn is_by_keys_that_had_left(&self, shown: &Warrant, ours: &Chain, kept: &Acquaintances) -> bool {
        let directory = self.directory(ours);
        if ours.governance_beyond(directory).is_some_and(|author| !shown.is_signed_since(author)) {
            return true;
        }
        let Some(remembered) = kept.beyond(directory).first_chunk::<SEATS>() else { return false };
        let known = kept.committee(ours, directory).into_iter().chain([ours.lineage().latest()]);
        let is_later = known.map(|it| it.epoch).max() < Some(shown.charter.committee.epoch);
        let first = ours.genesis().directory.committee(ShardId::GOVERNANCE);
        let mut signers = shown.successions.iter().map(|it| &it.next).chain(first);
        is_later && !signers.any(|it| it.keys() == remembered.each_ref().map(|member| member.key))
    }

    /// Nobody, unless a charter is wanted.
    fn missing_witnesses(&self) -> impl Iterator<Item = PublicKey> {
        self.latest.iter().zip(&self.wanted).flat_map(|(latest, (_, witnesses))| {
            let governance = &latest.directory.committees[ShardId::GOVERNANCE.slot()];
            governance.keys().into_iter().filter(|key| !witnesses.contains(key))
        })
    }

    /// For any version, since the true directory may have a lower one than a dropped block's.
    pub fn ask_for_witnesses(&self, out: &mut Outbox) {
        self.missing_witnesses().for_each(|to| out.send(to, self.question(0)));
    }

    /// Says whether the sender is a new witness. The link shows whose word it is, so nothing need be verified.
    pub fn note_witness(&mut self, from: PublicKey, bulletin: &Bulletin) -> bool {
        self.missing_witnesses().any(|key| key == from)
            && self.wanted.as_mut().is_some_and(|(charter, witnesses)| {
                bulletin.directory.notices.charters.contains(charter) && witnesses.insert(from)
            })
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
        let is_lost = self.is_lost(chain);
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
        let leads: Vec<_> = self.leads(chain).collect();
        whom.extend(self.asked.checked_rem(leads.len() as u64).map(|at| leads[at as usize].key));
        let version = directory.version + u64::from(!is_lost);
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

    /// Of those who have begun to send pages.
    pub fn ask_for_pages(&mut self, now: Moment, out: &mut Outbox) {
        self.paging.retain(|_, paging| now < paging.until);
        for (&to, Paging { shard, committees, version, is_awaited, .. }) in &mut self.paging {
            let known = [*shard, ShardId::GOVERNANCE].map(|shard| committees.latest_epoch(shard));
            out.send(to, PeerMessage::Membership(Membership::WantBulletin { version: *version, known }));
            *is_awaited = true;
        }
    }

    fn send_question(&mut self, to: PublicKey, version: u64, out: &mut Outbox) {
        if !self.paging.contains_key(&to) {
            self.awaited.push_front((to, version));
            self.awaited.truncate(MAX_AWAITED);
            out.send(to, self.question(version));
        }
    }

    fn question(&self, version: u64) -> PeerMessage {
        let governance = self.committees.as_ref().map_or(Epoch(0), |it| it.latest_epoch(ShardId::GOVERNANCE));
        PeerMessage::Membership(Membership::WantBulletin { version, known: [Epoch(0), governance] })
    }

    /// If it owes an answer: the version that it was asked for, and the committees from which the answer goes on. They are
    /// a copy, so that successions which old keys have forged do not stay behind.
    fn take_question(&mut self, from: PublicKey, chain: &Chain) -> Option<(u64, Committees)> {
        if self.paging.get(&from).is_some_and(|paging| paging.is_awaited) {
            return self.paging.remove(&from).map(|paging| (paging.version, paging.committees));
        }
        let at = self.awaited.iter().position(|&(key, _)| key == from && !self.paging.contains_key(&key))?;
        let (_, version) = self.awaited.remove(at)?;
        Some((version, self.committees.clone().unwrap_or_else(|| Committees::new(chain.genesis()))))
    }

    pub fn on_page(
        &mut self,
        from: PublicKey,
        (shard, page): (ShardId, &[Introduction]),
        chain: &Chain,
        verifier: &dyn Verifier,
        now: Moment,
    ) {
        // A slow sender answers twice when it is asked twice.
        if self.paging.get(&from).is_some_and(|paging| page.first().is_some_and(|it| paging.committees.knows(it))) {
            return;
        }
        let Some((version, mut committees)) = self.take_question(from, chain) else { return };
        if self.paging.len() < MAX_PAGING
            && is_full_page(page)
            && committees.admit_page(shard, page, Some(self.directory(chain)), verifier).is_ok()
        {
            self.paging
                .insert(from, Paging { shard, committees, version, until: now + PAGE_PATIENCE, is_awaited: false });
        }
    }

    /// Says whether it was news.
    pub fn on_bulletin(
        &mut self,
        from: PublicKey,
        bulletin: Bulletin,
        (chain, kept): (&Chain, &Acquaintances),
        verifier: &dyn Verifier,
    ) -> bool {
        let rank = |bulletin @ Bulletin { directory, .. }: &Bulletin| {
            let governance = directory.committee(ShardId::GOVERNANCE).map(|committee| committee.epoch);
            (governance, bulletin.is_from_governance(), directory.version)
        };
        let Some((_, mut committees)) = self.take_question(from, chain) else { return false };
        if self.latest.as_deref().is_some_and(|latest| rank(latest) >= rank(&bulletin)) {
            return false;
        }
        let Ok(bulletin) = bulletin.verify(&mut committees, verifier) else { return false };
        let header = &bulletin.at.header;
        let lineage = committees.lineage(header.shard).expect("it has just vouched for the header");
        if lineage.require_present_keys(header, self.directory(chain)).is_err() {
            return false;
        }
        if bulletin.is_from_governance() {
            // M5: keys that have left can sign other successions that lead to the same keys, and a warrant would keep those.
            if KeyChanges::of(lineage, header.id()).bookkeeping(bulletin.other_books) != bulletin.roots.bookkeeping {
                return false;
            }
            // X5: an added shard counts the keys that leave from its charter, so it must believe none from before.
            if chain.governance_beyond(self.directory(chain)).is_some_and(|it| !lineage.is_signed_since(header, it)) {
                return false;
            }
            // M5: its disk may know no more than the genesis, but the keys that it has seen leave are no better for that.
            if let Some(remembered) = kept.beyond(chain.directory()).first_chunk::<SEATS>() {
                let earlier = lineage.path_to(header.epoch).iter().map(Introduction::committee);
                let mut signers = earlier.chain(chain.genesis().directory.committee(ShardId::GOVERNANCE));
                if !signers.any(|it| it.keys() == remembered.each_ref().map(|member| member.key)) {
                    return false;
                }
            }
            // Its pages may have told of another shard too, for which it does not vouch.
            self.committees.insert(Committees::new(chain.genesis())).replace(lineage.clone());
            self.paging.clear();
            self.leads.clear();
            self.wanted.take_if(|(charter, _)| !bulletin.directory.notices.charters.contains(charter));
            self.latest = Some(bulletin);
        } else {
            // Those whom we ask all the time could otherwise push out every true lead before it is followed.
            let governance = &self.directory(chain).committees[ShardId::GOVERNANCE.slot()];
            if governance.members.iter().chain(self.leads(chain)).any(|member| member.key == from) {
                return false;
            }
            self.leads_version = self.directory(chain).version;
            let listed = bulletin.directory.committee(ShardId::GOVERNANCE);
            self.leads = listed.into_iter().flat_map(|it| it.members.clone()).collect();
        }
        true
    }

    /// Retired keys are answered in turn, so one gains nothing by asking more often.
    pub fn join_line(&mut self, key: PublicKey, asked: (u64, [Epoch; 2])) {
        match self.line.iter_mut().find(|(waiting, _)| *waiting == key) {
            Some(place) => place.1 = asked,
            None => self.line.push_back((key, asked)),
        }
    }

    pub fn leave_line(&mut self, key: &PublicKey) {
        self.line.retain(|(waiting, _)| waiting != key);
    }

    pub fn move_line(&mut self, chain: &Chain, now: Moment, out: &mut Outbox) {
        if now >= self.line_due
            && let Some((to, asked)) = self.line.pop_front()
        {
            self.line_due = now + LINE_INTERVAL;
            self.answer(to, asked, chain, now, out);
        }
    }

    pub fn line_deadline(&self) -> Moment {
        if self.line.is_empty() { Moment::NEVER } else { self.line_due }
    }

    pub fn answer(
        &mut self,
        to: PublicKey,
        (version, known): (u64, [Epoch; 2]),
        chain: &Chain,
        now: Moment,
        out: &mut Outbox,
    ) {
        if chain.directory().version < version || chain.final_header().is_none() {
            return;
        }
        self.answered_at.retain(|_, &mut at| now.since(at) < ASK_INTERVAL / 2);
        if self.answered_at.contains_key(&to) {
            return;
        }
        self.answered_at.insert(to, now);
        let page = take_page(&mut chain.lineage().unfold(known[0], known[1]));
        let answer = if is_full_page(&page) {
            Membership::Page(chain.shard(), page)
        } else {
            Membership::Bulletin(Box::new(chain.bulletin_with(page).expect("it has a final header")))
        };
        out.send(to, PeerMessage::Membership(answer));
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
            let (zero, bookkeeping) = (Hash::ZERO, KeyChanges::NONE.bookkeeping(Hash::ZERO));
            let roots = StateRoots { machine: zero, counts: zero, directory: directory.hash(), bookkeeping };
            let mut header = first.block().unwrap().header.clone();
            (header.shard, header.signers, header.state) =
                (signer, fixtures::committee(signer).signers(), roots.hash());
            let (at, from) = (fixtures::finalize(&header), fixtures::committee(signer).key(Seat::new(0)));
            bulletins.send_question(from, 0, &mut Outbox::default());
            let bulletin =
                Bulletin { introductions: Vec::new(), at, roots, other_books: zero, directory: directory.clone() };
            bulletins.on_bulletin(from, bulletin, (&chain, &Acquaintances::default()), &Zip215)
        };

        let mut directory = genesis.directory.clone();
        directory.apply(&Change::Retire(retired, HistoryRoot::default()));
        assert!(is_believed(ShardId::GOVERNANCE, &directory));
        // It would take leads from this one.
        directory.committees[ShardId::GOVERNANCE.slot()].epoch = Epoch(1);
        directory.apply(&Change::Retire(chain.shard(), HistoryRoot::default()));
        assert!(!is_believed(retired, &directory));
        assert!(is_believed(serving, &directory));
    }
}
