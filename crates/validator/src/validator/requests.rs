//! Where each request from a client goes.

use super::Validator;
use crate::clients::{Read, Work, attest_balance, show_state};
use crate::io::Origin;
use crate::mempool::Payer;
use crate::server::{Asker, Want};
use crate::{ClientId, Output};
use chain::Candidate;
use protocol::wire::{
    Archived, CallerId, CatchUp, PartId, PeerMessage, Refusal, Reply, Request, SignedArchiveReport, ValidatorState,
};
use protocol::{AbsenceClaim, BalanceProof, Entry, Height, Moment, Now, SignedCommand, Transaction, codec};
use std::time::Duration;

const MAX_SUCCESSIONS: usize = 64;
const MAX_HASHES: usize = 4096;
/// What is fetched ahead for so many transfers still fits the processor's cache.
const ADMITTED_TOGETHER: usize = 64;

/// A fare that waits to be admitted with the next few.
pub(super) struct Arrival {
    from: Origin,
    signed: Transaction,
    /// For how long its client has been seeing to it, if that is known.
    age: Option<Duration>,
}

impl Arrival {
    fn plain(client: ClientId, signed: Transaction) -> Self {
        Self { from: Origin { client, caller: CallerId::default() }, signed, age: None }
    }
}

impl Validator {
    pub(super) fn on_request(&mut self, client: ClientId, request: Request, now: Now) {
        if let Some(refusal) = self.clients.access.turn_away(client, &request, self.chain()) {
            return self.out.reply(client, refusal);
        }
        let (ticket, served) = match request {
            Request::Pay(signed) => return self.on_pay(Arrival::plain(client, signed.into()), now),
            Request::Submit(signed) => return self.on_pay(Arrival::plain(client, Transaction::Operation(signed)), now),
            Request::PayFor { caller, age_ms, signed } => {
                let age = Some(Duration::from_millis(age_ms.into()));
                return self.on_pay(Arrival { from: Origin { client, caller }, signed, age }, now);
            }
            _ if request == Request::GREETING => {
                self.clients.access.note_greeting(client);
                return self.out.reply(client, Reply::Greeting);
            }
            Request::Subscribe { name } => return self.clients.subscribers.subscribe(client, name),
            Request::Read { ticket, account, floor } => {
                (ticket, self.on_read(Read { client, ticket, account, floor }, now.moment))
            }
            Request::Blocks { ticket, from } => {
                return self.server.ask(Asker::Client(client, ticket), Want::Final(from), &mut self.out);
            }
            Request::Snapshot { ticket, part } => {
                return self.server.ask(Asker::Client(client, ticket), Want::Part(part), &mut self.out);
            }
            Request::SavedSnapshot { ticket, part } => (ticket, self.on_saved_snapshot(client, ticket, part)),
            Request::Governance { ticket, command } => (ticket, self.on_governance(client, ticket, command, now)),
            Request::Archived { ticket, word } => (ticket, self.on_archived(client, ticket, &word, now.moment)),
            Request::ArchiveReports { ticket, own } => (ticket, self.on_archive_reports(client, ticket, own, now)),
            Request::AttestBalance { ticket, proof } => {
                (ticket, self.on_attest_balance(client, ticket, &proof, now.moment))
            }
            Request::Witnessed { ticket, word } => (ticket, self.on_witnessed(client, ticket, &word, now.moment)),
            Request::ShortMuster { ticket, command } => (ticket, self.on_short_muster(client, ticket, &command, now)),
            Request::AttestAbsence { ticket, claim } => {
                (ticket, self.on_attest_absence(client, ticket, &claim, now.moment))
            }
            Request::Status { ticket } => {
                return self.out.reply(client, Reply::Status { ticket, status: self.status() });
            }
            Request::Successions { ticket, known } => {
                let listing = |this: &Self| {
                    let successions = this.chain().introductions(known, MAX_SUCCESSIONS);
                    Ok(Reply::Successions { ticket, successions })
                };
                (ticket, self.list(client, listing, now.moment))
            }
            Request::Directory { ticket } => {
                let listing = |this: &Self| {
                    let (reading, directory) = (this.chain().read(None)?, (**this.chain().directory()).clone());
                    Ok(Reply::Directory { ticket, reading: Box::new(reading), directory: Box::new(directory) })
                };
                (ticket, self.list(client, listing, now.moment))
            }
            Request::Hashes { ticket, from } => {
                let listing = |this: &Self| {
                    let from = from.max(this.chain().first_remembered());
                    let hashes = (from.0..u64::MAX).map_while(|height| this.chain().final_hash(Height(height)));
                    Ok(Reply::Hashes { ticket, from, hashes: hashes.take(MAX_HASHES).collect() })
                };
                (ticket, self.list(client, listing, now.moment))
            }
        };
        if let Err(why) = served {
            self.out.reply(client, Reply::Refused { ticket, why });
        }
    }

    /// V4: the only way out of the outbox.
    pub(super) fn take_outputs(&mut self) -> Vec<Output> {
        let mut outputs = self.out.take();
        self.clients.access.screen(&mut outputs, self.chain());
        outputs
    }

    fn on_pay(&mut self, arrival: Arrival, now: Now) {
        self.arrived.push(arrival);
        if self.arrived.len() == ADMITTED_TOGETHER {
            self.admit_arrived(now);
        }
    }

    /// Before any other input or a poll, so nothing overtakes a transfer.
    pub(super) fn admit_arrived(&mut self, now: Now) {
        if self.arrived.is_empty() {
            return;
        }
        let (ready, chain) = (self.ready(now.moment), self.blocks.chain());
        let (admission, candidates) = chain.admission(self.arrived.iter().map(|it| &it.signed));
        for (Arrival { from, signed, age }, candidate) in self.arrived.drain(..).zip(candidates) {
            let (Candidate { id, .. }, payer) = (candidate, Payer::of(&signed, candidate.has_turn));
            let taken =
                ready.and_then(|()| self.clients.pay(from, candidate, signed, &admission, &*self.verifier, now));
            if let Err(why) = taken {
                self.out.reply(from.client, Reply::NotTaken { id, why });
            }
            if self.replica.is_leader() {
                continue;
            }
            let (served, now) = (&mut self.clients.served, now.moment);
            served.begin_counting(now);
            match (taken, chain.recall(&id)) {
                (Ok(()), Some(at)) if !served.explains_answer(payer, at.height, age, now) => {
                    self.forwarder.answered_for_leader(id, &mut self.replica, now);
                }
                // L3: a leader gains no time by filling its blocks.
                (Err(Refusal::Busy), _)
                    if self.clients.pool.saturation.is_reached(now) && !served.is_ample(payer, now) =>
                {
                    self.replica.detector_mut().count_detour(now);
                }
                _ => {}
            }
        }
    }

    fn on_governance(
        &mut self,
        client: ClientId,
        ticket: u64,
        command: Option<Box<SignedCommand>>,
        now: Now,
    ) -> Result<(), Refusal> {
        self.ready(now.moment)?;
        self.clients.afford(client, Work::Listing, now.moment)?;
        self.clients.listings.charge(self.chain().governance().map_or(0, codec::encoded_len), now.moment);
        match command.map(|signed| (signed.command.sequence, self.on_command(signed, now))) {
            Some((sequence, true)) => self.clients.docket.wait(client, ticket, sequence, now.moment),
            _ => self.out.reply(client, show_state(ticket, self.blocks.chain())?),
        }
        Ok(())
    }

    /// Says whether it is authorized, and so on its way into a block.
    pub(super) fn on_command(&mut self, signed: Box<SignedCommand>, now: Now) -> bool {
        let state = self.blocks.chain().governance();
        let authorized = state.is_some_and(|state| state.authorize(&signed, now.time, &*self.verifier).is_ok());
        if authorized && self.replica.is_leader() {
            self.clients.docket.offer_command(*signed, now.moment);
        } else if authorized {
            self.pass_on(Entry::Command(signed), now);
        }
        authorized
    }

    fn on_read(&mut self, read: Read, now: Moment) -> Result<(), Refusal> {
        self.ready(now)?;
        // M7: a leader that is turning riders away leaves reads to its followers.
        if self.clients.pool.limit.is_overloaded(now) {
            return Err(Refusal::Busy);
        }
        self.clients.afford(read.client, Work::Read, now)?;
        self.clients.access.note_floor(read.client, &read.floor);
        self.clients.reads.ask(read, self.blocks.chain(), now, &mut self.out);
        Ok(())
    }

    fn on_attest_balance(
        &mut self,
        client: ClientId,
        ticket: u64,
        proof: &BalanceProof,
        now: Moment,
    ) -> Result<(), Refusal> {
        self.ready(now)?;
        self.clients.afford(client, Work::Attestation, now)?;
        let signature = attest_balance(proof, self.chain(), &self.setup.key)?;
        self.out.reply(client, Reply::BalanceAttested { ticket, signature });
        Ok(())
    }

    fn on_attest_absence(
        &mut self,
        client: ClientId,
        ticket: u64,
        claim: &AbsenceClaim,
        now: Moment,
    ) -> Result<(), Refusal> {
        self.ready(now)?;
        self.clients.afford(client, Work::Attestation, now)?;
        let fate = self.chain().fate(claim)?;
        let signature = self.setup.key.sign(&claim.digest(fate, &self.chain().committee().scope));
        self.out.reply(client, Reply::AbsenceAttested { ticket, signature });
        Ok(())
    }

    fn on_saved_snapshot(&mut self, client: ClientId, ticket: u64, part: PartId) -> Result<(), Refusal> {
        let part = self.retention.saved_part(part).ok_or(Refusal::Gone)?;
        self.server.ask(Asker::Client(client, ticket), Want::SavedPart(part), &mut self.out);
        Ok(())
    }

    fn on_archive_reports(
        &mut self,
        client: ClientId,
        ticket: u64,
        own: Option<Box<SignedArchiveReport>>,
        now: Now,
    ) -> Result<(), Refusal> {
        self.clients.afford(client, Work::Listing, now.moment)?;
        let chain = self.blocks.chain();
        let known = (chain.genesis().network, &chain.directory().archives[..]);
        own.map_or(Ok(()), |own| self.archive_reports.add(*own, known, &*self.verifier, now.time))?;
        self.out.reply(client, Reply::ArchiveReports { ticket, reports: self.archive_reports.all() });
        Ok(())
    }

    fn on_archived(&mut self, client: ClientId, ticket: u64, word: &Archived, now: Moment) -> Result<(), Refusal> {
        self.clients.afford(client, Work::Listing, now)?;
        let known = self.retention.words();
        self.retention.on_archived(word, &self.blocks.chain().committee().scope, &*self.verifier, &mut self.out)?;
        if self.retention.words() != known {
            self.tell_standbys(*word);
        }
        self.out.reply(client, Reply::Archived { ticket });
        if self.bulletins.directory(self.blocks.chain()).is_retired(self.chain().shard()) {
            self.heed_directory();
        }
        Ok(())
    }

    /// N3: an archive tells only the seats, and a reserve (G3) must drop its log too.
    fn tell_standbys(&mut self, word: Archived) {
        let (shard, directory) = (self.chain().shard(), self.bulletins.directory(self.blocks.chain()));
        for standby in directory.standbys.iter().filter(|it| directory.assignment(&it.key) == Some(shard)) {
            self.out.send(standby.key, PeerMessage::CatchUp(CatchUp::Archived(vec![word])));
        }
    }

    fn list(
        &mut self,
        client: ClientId,
        listing: impl FnOnce(&Self) -> Result<Reply, Refusal>,
        now: Moment,
    ) -> Result<(), Refusal> {
        self.clients.afford(client, Work::Listing, now)?;
        let reply = listing(self)?;
        self.clients.listings.charge(codec::encoded_len(&reply), now);
        self.out.reply(client, reply);
        Ok(())
    }

    /// R1: a validator that comes back catches up before it answers for a transfer or a balance.
    fn ready(&self, now: Moment) -> Result<(), Refusal> {
        let is_behind = !self.chain().has_state() || self.catch_up.straggling.is_behind(now);
        if self.replica.standing() == ValidatorState::Active && !is_behind { Ok(()) } else { Err(Refusal::NotReady) }
    }
}
