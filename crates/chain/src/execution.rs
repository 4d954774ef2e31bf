//! Executing a block. The leader that drafts it and the followers that check it take each entry through the same three
//! steps: `vet` checks its proofs and lists its signatures, `screen` asks whether the state allows it, and `apply`
//! changes the state and cannot fail.

use crate::executed::{Trace, TransferIds};
use crate::ids::Ids;
use crate::machine::{Admitted, Machine};
use crate::memory::BlockResults;
use crate::places::Places;
use crate::state::{Occasion, State};
use crate::streams::{Sent, introduced};
use crate::vetting::{Checked, Signatures, Vetted};
use crate::{BadBlock, Chain, Effect, Executed, Rejected, epoch};
use governance::Governance;
use ledger::Version;
use protocol::{
    AccountOperation, AlreadyChecked, BlockId, Body, Check, Committee, Confirmation, Entry, FAULTS, Hash, Header,
    Height, Invalid, MAX_BLOCK_BYTES, MAX_BLOCK_ENTRIES, Member, PayerBalance, Position, Previewed, QUORUM, Record,
    Rules, Seat, ShardId, Signature, Slice, StateRoots, Succession, Swap, Time, Timing, Transfer, TransferId,
};
use std::sync::Arc;

type Screened<'e> = Checked<'e, Admitted<'e>>;

pub(crate) fn transfers(entries: &[Entry]) -> impl Iterator<Item = &Transfer> + Clone {
    entries.iter().filter_map(|entry| if let Entry::Transfer(signed) = entry { Some(&signed.transfer) } else { None })
}

fn operations(entries: &[Entry]) -> impl Iterator<Item = &AccountOperation> + Clone {
    entries.iter().filter_map(|entry| if let Entry::Operation(it) = entry { Some(&it.operation) } else { None })
}

pub(crate) struct Execution<'a> {
    pub chain: &'a Chain,
    parent: BlockId,
    parent_log_bytes: usize,
    parent_rules: Rules,
    /// G2: its parent's accounts, while any bucket is leaving.
    pub parent_ledger: Option<Version>,
    pub time: Time,
    /// The ancestors that are not final, oldest first.
    pub branch: Vec<Arc<Trace>>,
    pub state: State,
    pub places: Places,
    pub transfers: TransferIds,
    /// M10: they enter the state when the block is closed.
    pub changed_fingerprints: std::collections::BTreeMap<protocol::Bucket, protocol::Fingerprints>,
    pub records: Vec<Record>,
    /// Empty until the block is closed.
    sent: Sent,
    /// V1: the records whose balances are yet to be sealed, each with its transfer's signature.
    pub unsealed: Vec<(usize, Signature)>,
    /// None unless they were asked for.
    pub effects: Option<Vec<Effect>>,
    /// G5: it is the first block after a rescue's start.
    follows_start: bool,
    ends_epoch: bool,
    /// G3: the seat that changes hands with this block, which ends the epoch too.
    pub seating: Option<(Seat, Member)>,
    /// R6: the nonce with which that counts as a rejoin.
    pub newcomers_rejoin: Option<(Seat, [u8; 16])>,
    /// The peers that this block's directory has changed. Their slices wait for the next, since a whole block is
    /// vetted against the state before it.
    pub reintroduced: Vec<ShardId>,
}

impl<'a> Execution<'a> {
    pub fn begin(chain: &'a Chain, parent: &Executed, time: Time) -> Result<Self, BadBlock> {
        if !chain.has_state() {
            return Err(BadBlock::NoState);
        }
        let branch = parent.branch_above(chain.tip().id).ok_or(BadBlock::Detached)?;
        let warrant = chain.warrant_after(parent.id);
        let charter = warrant.map(|it| &it.charter);
        if parent.ends_epoch() && !branch.is_empty() && charter.is_none() {
            return Err(BadBlock::EpochEnded);
        }
        if !time.may_follow(parent.time) {
            return Err(BadBlock::TimeGoesBack);
        }
        let mut execution = Self {
            chain,
            parent: parent.id,
            parent_log_bytes: parent.log_bytes,
            parent_rules: parent.rules(),
            parent_ledger: parent
                .state
                .machine
                .ledger()
                .filter(|_| !parent.state.extension.departures.is_empty())
                .cloned(),
            time,
            branch: branch.to_vec(),
            state: parent.state.clone(),
            places: Places::default(),
            transfers: TransferIds::default(),
            changed_fingerprints: Default::default(),
            records: Vec::new(),
            sent: Sent::default(),
            unsealed: Vec::new(),
            effects: None,
            follows_start: charter.is_some(),
            ends_epoch: false,
            seating: None,
            newcomers_rejoin: None,
            reintroduced: Vec::new(),
        };
        execution.advance_horizon(parent.time);
        execution.open_duties();
        if let Some(charter) = charter {
            execution.state.seat(charter.committee.clone(), time);
            execution.confirm_committee();
        } else if parent.changes_keys() {
            execution.state.key_changes.push(parent.id);
        }
        // X5: governance may have changed a seat without waiting for the halted shard.
        if let Some(governance) = charter.map(|it| &it.author)
            && execution.state.streams.peer(ShardId::GOVERNANCE).is_some_and(|it| it.committee.epoch < governance.epoch)
        {
            execution.state.streams.introduce(governance);
        }
        execution.notice_standstill(parent.time, charter.is_some());
        Ok(execution)
    }

    /// L4: a rescue's first block gets votes however much is not final below it. So it is empty, or its run might fit no frame.
    pub fn fits(&self, entries: usize, bytes: usize) -> bool {
        entries <= if self.follows_start { 0 } else { MAX_BLOCK_ENTRIES } && bytes <= MAX_BLOCK_BYTES
    }

    pub fn height(&self) -> Height {
        self.parent.height.next()
    }

    pub fn vet<'e>(&self, body: &'e Body) -> Result<(Vec<Vetted<'e>>, Vec<Check>), BadBlock> {
        let ids = Ids::of(transfers(&body.entries), operations(&body.entries));
        let mut signatures = Signatures::for_block(body.entries.len(), ids);
        let mut vetted = Vec::with_capacity(body.entries.len());
        for (index, entry) in body.entries.iter().enumerate() {
            vetted.push(signatures.vet(entry, &self.state).map_err(|why| BadBlock::Entry { index, why })?);
        }
        Ok((vetted, signatures.checks))
    }

    pub fn has_overflowed(&self) -> bool {
        self.state.machine.ledger().is_some_and(Version::has_overflowed)
    }

    /// Works out the places of the accounts that some entries name, and fetches what they will read into the processor's cache.
    pub fn warm(&mut self, entries: &[Entry]) {
        self.warm_at(entries, Places::of(entries));
    }

    fn warm_at(&mut self, entries: &[Entry], places: Places) {
        let Machine::Ledger(ledger) = &mut self.state.machine else { return };
        Transfer::warm(transfers(entries));
        AccountOperation::warm(operations(entries));
        self.state.streams.reserve(entries.len());
        self.records.reserve(entries.len());
        self.transfers.reserve(entries.len());
        self.unsealed.reserve(entries.len());
        self.places = places;
        ledger.warm(self.places.accounts());
    }

    /// Screens and applies all the `entries` of a block, which fails with the first that is refused.
    pub fn take_all(&mut self, entries: &[Entry], places: Places, vetted: Vec<Vetted>) -> Result<(), BadBlock> {
        self.warm_at(entries, places);
        self.chain.memory.warm(vetted.iter().filter_map(Checked::transfer_id));
        for (index, entry) in vetted.into_iter().enumerate() {
            let screened = self.screen(entry).map_err(|why| BadBlock::Entry { index, why })?;
            self.apply(index, screened);
        }
        Ok(())
    }

    pub fn screen<'e>(&self, entry: Vetted<'e>) -> Result<Screened<'e>, Rejected> {
        let block = Occasion { time: self.time, rules: self.parent_rules };
        match entry {
            // M3: a validator with an older tip remembers more, but only of what `admit` refuses as closed.
            Checked::Transfer(id, ..) | Checked::Operation(id, _) if self.has_executed(&id) => Err(Rejected::Duplicate),
            Checked::Transfer(id, transfer, signature) => {
                Ok(Checked::Transfer(id, self.state.admit(transfer, block, &self.places)?, signature))
            }
            Checked::Operation(id, signed) => {
                self.state.admit_operation(&signed.operation, block, &self.places)?;
                Ok(Checked::Operation(id, signed))
            }
            Checked::Slice(slice) if self.waits_for_governance_to_vouch_for(slice.sender()) => {
                Err(Rejected::AwaitsGovernance)
            }
            Checked::Slice(slice) if self.doubts_committee_of(slice.sender()) => Err(Rejected::Gap),
            Checked::Slice(slice) if self.needs_key_set_aside(slice) => Err(Rejected::AwaitsGovernance),
            Checked::Slice(slice) if self.is_unforeseen(slice.sender(), &slice.successions) => {
                Err(Rejected::AwaitsGovernance)
            }
            Checked::Slice(slice) => {
                self.state.streams.admit(slice)?;
                self.state.is_ready_for(slice).map(|()| Checked::Slice(slice))
            }
            Checked::Rejoin(rejoin) => {
                self.state.rejoins.admit(rejoin.seat, self.time).map(|()| Checked::Rejoin(rejoin))
            }
            Checked::Command(signed) => {
                self.governance()?.authorize(signed, self.time, &AlreadyChecked)?;
                Ok(Checked::Command(signed))
            }
            Checked::Health(health) if self.governance()?.would_hear(health, self.time, &self.state.horizon.closed) => {
                Ok(Checked::Health(health))
            }
            Checked::Health(_) => Err(Rejected::Stale),
            Checked::Committee(next, _) if self.waits_for_governance_to_vouch_for(next.shard()) => {
                Err(Rejected::AwaitsGovernance)
            }
            Checked::Committee(next, _) if self.doubts_committee_of(next.shard()) => Err(Rejected::Gap),
            Checked::Committee(next, page) if self.is_unforeseen(next.shard(), page) => Err(Rejected::AwaitsGovernance),
            Checked::Committee(next, page) => Ok(Checked::Committee(next, page)),
            Checked::Preview(..) if self.doubts_committee_of(ShardId::GOVERNANCE) => Err(Rejected::Gap),
            Checked::Preview(it, path) if !self.heeds(it.0, &it.1, self.missed_swap(path)) => Err(Rejected::Stale),
            Checked::Preview(it, path) => Ok(Checked::Preview(it, path)),
        }
    }

    /// X5: an entry was vetted against the committee from before this block, which may have left. An added shard knows
    /// only the committees of the genesis until governance has sent it the directory.
    fn doubts_committee_of(&self, peer: ShardId) -> bool {
        let lacks_directory = self.state.directory.committee(self.chain.shard()).is_none();
        self.reintroduced.contains(&peer) || (lacks_directory && peer != ShardId::GOVERNANCE)
    }

    /// X5: the keys of `peer` that are set aside, in the order in which they leave.
    fn swaps(&self, peer: ShardId) -> impl Iterator<Item = Swap> + Clone {
        let previewed = if peer == ShardId::GOVERNANCE { &self.state.duties.previewed[..] } else { &[] };
        self.state.set_aside(peer).into_iter().chain(previewed.iter().copied())
    }

    /// X5: a key that is set aside still counts in a certificate. So its committee must change no other key first, and this
    /// one only for its standby. Otherwise it could help to seat a thief, who would attest in its place.
    fn is_unforeseen(&self, peer: ShardId, successions: &[Succession]) -> bool {
        let Some(known) = self.state.streams.peer(peer).map(|it| it.committee) else { return false };
        let mut sitting = known.keys();
        successions.iter().filter(|it| it.next.epoch > known.epoch).any(|succession| {
            let before = std::mem::replace(&mut sitting, succession.next.keys());
            self.swaps(peer).find(|it| before.contains(&it.leaving)).is_some_and(|due| {
                sitting != before && sitting != before.map(|key| if key == due.leaving { due.standby } else { key })
            })
        })
    }

    /// X5: whether a vetted slice has its five attestations only with a key that may have left. With that key's standby,
    /// five have attested both of the committee before the change and of the one after it. One of the two sits.
    fn needs_key_set_aside(&self, slice: &Slice) -> bool {
        let Some(peer) = self.state.streams.peer(slice.sender()) else { return false };
        let swaps = self.swaps(slice.sender());
        if swaps.clone().next().is_none() {
            return false;
        }
        let swaps_of = |key| swaps.clone().filter(move |it| it.leaving == key);
        let standby = slice.source.standby.map(|(key, _)| key).filter(|&key| swaps_of(key).next().is_none());
        let attesters = introduced(&slice.successions, peer.committee).unwrap_or(peer.committee);
        let counts = |seat| swaps_of(attesters.key(seat)).all(|it| Some(it.standby) == standby);
        slice.source.signatures.iter().filter(|&&(seat, _)| counts(seat)).count() < QUORUM
    }

    /// X5: whether a vetted preview is news, and can be believed. It cannot if a key of its `attesters` may have left, since that
    /// key and two liars can mislead two more. And no shard may fall three keys behind, which with two liars could sign a succession.
    /// Nor may it skip a change of keys, or the true succession would be unforeseen. So one that was `missed` is set aside first.
    ///
    /// A change counts until the directory shows it, even if a slice has, and even if no key was set aside for it. Bulletins and
    /// warrants are judged by the directory, or by the charter of an added shard that has none yet.
    fn heeds(&self, Previewed { position, keys, .. }: Previewed, attesters: &Committee, missed: Option<Swap>) -> bool {
        let Some(governance) = self.state.streams.peer(ShardId::GOVERNANCE) else { return false };
        let directory = &self.state.directory;
        let listed =
            self.chain.governance_beyond(directory).unwrap_or(&directory.committees[ShardId::GOVERNANCE.slot()]);
        let ordered = self.state.set_aside(ShardId::GOVERNANCE).filter(|it| listed.seat_of(&it.standby).is_none());
        let unheard = || ordered.iter().chain(&self.state.duties.previewed).chain(&missed);
        let is_known = |key| governance.committee.seat_of(key).is_some() || unheard().any(|it| it.standby == *key);
        position >= governance.link.counts.received
            && attesters.members.iter().all(|it| is_known(&it.key))
            && attesters.seat_of(&keys.leaving).is_some()
            && unheard().all(|it| attesters.seat_of(&it.leaving).is_none())
            && unheard().count() < FAULTS
            && listed.members.iter().filter(|it| attesters.seat_of(&it.key).is_none()).count() < FAULTS
    }

    /// X5: the change of keys that governance's `successions` show, if it is the only one and its key is not set aside.
    fn missed_swap(&self, successions: &[Succession]) -> Option<Swap> {
        let known = self.state.streams.peer(ShardId::GOVERNANCE)?.committee;
        let mut sitting = known.keys();
        let mut swaps = successions.iter().filter(|it| it.next.epoch > known.epoch).flat_map(|succession| {
            let seats = std::mem::replace(&mut sitting, succession.next.keys()).into_iter().zip(succession.next.keys());
            seats.filter(|(before, after)| before != after).map(|(leaving, standby)| Swap { leaving, standby })
        });
        swaps.next().filter(|only| swaps.next().is_none() && self.swaps(ShardId::GOVERNANCE).all(|it| it != *only))
    }

    fn governance(&self) -> Result<&Governance, Invalid> {
        self.state.machine.governance().map(Arc::as_ref).ok_or(Invalid::WrongSubject)
    }

    fn has_executed(&self, id: &TransferId) -> bool {
        self.transfers.contains(id)
            || self.branch.iter().any(|trace| trace.transfers.contains(id))
            || self.chain.recall(id).is_some()
    }

    pub fn apply(&mut self, index: usize, entry: Screened) {
        let position = Position { shard: self.chain.shard(), height: self.height(), index: index as u32 };
        match entry {
            Checked::Operation(id, signed) => self.operate(id, signed, position),
            Checked::Transfer(id, admitted, signature) => {
                let (payer, payee) = (admitted.payer, admitted.transfer.payee);
                let once = self.heeded(admitted.transfer.once());
                let (once, veto) = match once {
                    None => (None, None),
                    Some(_) if self.state.extension.rules() >= Rules::KEYS => {
                        (None, self.claim_key(&payer, admitted.transfer, admitted.timing == Timing::Live))
                    }
                    Some(it) => (once, self.denial_of_order(payer.bucket(), it).map(|_| PayerBalance::Withheld)),
                };
                let (machine, mut outbox) = self.state.machine_and_outbox();
                let settlement = machine.settle(id, admitted, veto, position, &mut outbox);
                if let Some(once) = once.filter(|_| settlement.outcome.is_success()) {
                    self.keep_fingerprint(payer.bucket(), once);
                }
                self.records.push(Record::Settlement(settlement));
                self.transfers.insert(id);
                if settlement.balance.plain().is_some() {
                    self.seal_later(signature);
                }
                self.note_settled(&payer, payee);
            }
            Checked::Slice(slice) => {
                let cursor = self.state.streams.counts(slice.sender()).received;
                let source = &slice.source.header;
                source.dependencies.iter().for_each(|&(shard, height)| self.state.depend_on(shard, height));
                for (position, entry) in (cursor..).zip(self.state.streams.receive(slice)) {
                    self.receive(slice.sender(), source.height, entry);
                    self.note_received(slice.sender(), position, entry);
                }
                self.resume_after(slice);
                if let Machine::Governance(governance) = &mut self.state.machine {
                    Arc::make_mut(governance).note_version(slice.sender(), source.directory_version);
                }
            }
            Checked::Rejoin(rejoin) => {
                self.state.rejoins.record(rejoin, self.time);
                self.ends_epoch = true;
                self.report_rejoins(rejoin.seat);
            }
            Checked::Command(signed) => self.state.machine.governance_mut().obey(signed),
            Checked::Health(health) => self.state.machine.governance_mut().hear(health),
            Checked::Committee(next, _) => self.state.streams.introduce(next),
            Checked::Preview(it, path) => {
                let (Previewed { keys, decision, attempt, .. }, missed) = (it.0, self.missed_swap(path));
                Arc::make_mut(&mut self.state.duties).previewed.extend(missed.into_iter().chain([keys]));
                self.confirm(Confirmation::SetAside { keys, decision, attempt });
            }
        }
    }

    /// Returns the header apart, for the caller to make or to check the block.
    pub fn finish(mut self, proposer: Seat, body: Hash) -> (Header, Executed, Vec<Effect>) {
        if let Machine::Governance(governance) = &mut self.state.machine {
            Arc::make_mut(governance).set_leader(proposer);
        }
        self.close();
        let (height, state) = (self.height(), &mut self.state);
        let (epoch, signers) = (state.committee.epoch, state.committee.signers());
        let ends_epoch = self.ends_epoch || self.seating.is_some();
        if ends_epoch {
            let block = (self.parent.hash, self.time, body);
            state.seat(epoch::renewed(&state.committee, proposer, self.seating.take(), block), self.time);
        }
        if let Some((seat, nonce)) = self.newcomers_rejoin {
            state.rejoins.record_seating(seat, epoch, nonce, self.time);
        }
        let roots = state.seal();
        let minutes = BlockResults::new(std::mem::take(&mut self.records), |records| Header {
            shard: self.chain.shard(),
            epoch,
            signers,
            height,
            parent: self.parent.hash,
            time: self.time,
            body,
            records,
            state: roots.hash(),
            links: state.streams.links_root(),
            history: state.history.root(),
            directory_version: state.directory.version,
            dependencies: state.duties.dependencies.iter().map(|(&shard, &height)| (shard, height)).collect(),
            successor: ends_epoch.then(|| state.committee.hash()),
        });
        let effects = self.effects.take().unwrap_or_default();
        (minutes.header.clone(), self.into_executed(minutes, Some(roots)), effects)
    }

    /// After the last entry.
    pub fn close(&mut self) {
        self.seal_balances();
        self.sweep();
        self.advance_departures();
        self.close_duties();
        self.close_fingerprints();
        self.mark();
        self.forget();
        self.sent = self.state.streams.take_sent();
    }

    pub fn into_executed(self, minutes: BlockResults, roots: Option<StateRoots>) -> Executed {
        let Self { time, parent_log_bytes: log_bytes, mut branch, mut state, transfers, sent, .. } = self;
        let (id, minutes) = (minutes.header.id(), Arc::new(minutes));
        state.history.push(id.hash);
        let edits = if let Machine::Ledger(it) = &mut state.machine { it.take_edits() } else { Default::default() };
        branch.push(Arc::new(Trace { minutes: minutes.clone(), transfers }));
        Executed {
            id,
            time,
            block: None,
            block_bytes: 0,
            log_bytes,
            minutes: Some(minutes),
            state,
            roots,
            sent,
            edits: Arc::new(edits),
            branch,
        }
    }
}
