//! V4: who may see what. Roles are those of the last final block, unless governance has told of newer ones. So a validator
//! that lags has nothing to show from after a role was taken away.

use crate::{ClientId, Output};
use chain::Chain;
use protocol::wire::{Moving, Refusal, Reply, Request, Rights};
use protocol::{AccessRole, Floor, PublicKey, Reading};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Access {
    /// The access key of each connection.
    keys: BTreeMap<ClientId, PublicKey>,
    /// The connections that can be told of a bucket's earlier owners.
    follow_moves: BTreeSet<ClientId>,
    /// U6: those that can be told whose limit a fare has met.
    greeted: BTreeSet<ClientId>,
    /// By governance's own word, beside the stream.
    told: Option<Rights>,
}

impl Access {
    pub fn connect(&mut self, client: ClientId, key: PublicKey) {
        self.keys.insert(client, key);
    }

    pub fn forget(&mut self, client: ClientId) {
        self.keys.remove(&client);
        self.follow_moves.remove(&client);
        self.greeted.remove(&client);
    }

    pub fn note_greeting(&mut self, client: ClientId) {
        self.greeted.extend(self.keys.contains_key(&client).then_some(client));
    }

    pub fn note_floor(&mut self, client: ClientId, floor: &Floor) {
        if floor.counts.last() == Some(&Floor::ASKS_FOR_OWNERS) && self.keys.contains_key(&client) {
            self.follow_moves.insert(client);
        }
    }

    pub fn learn(&mut self, rights: Rights) {
        if self.told.as_ref().is_none_or(|told| told.directory_version < rights.directory_version) {
            self.told = Some(rights);
        }
    }

    pub fn newer_than(&self, chain: &Chain) -> Option<&Rights> {
        self.told.as_ref().filter(|told| told.directory_version > chain.directory().version)
    }

    pub fn require(&self, client: ClientId, role: AccessRole, chain: &Chain) -> Result<(), Refusal> {
        let (listed, table) = match self.newer_than(chain) {
            Some(told) => (&told.access_keys, &told.roles),
            None => (&chain.directory().access_keys, chain.tip().roles()),
        };
        // A bulletin can let a new key in before the stream has brought its roles.
        let key = self.keys.get(&client).filter(|key| listed.contains(key));
        let roles = table.of(key.ok_or(Refusal::NotReady)?);
        if roles.has(role) { Ok(()) } else { Err(Refusal::Lacks(role)) }
    }

    /// The refusal of a request that is not worth working on.
    pub fn turn_away(&self, client: ClientId, request: &Request, chain: &Chain) -> Option<Reply> {
        let (ticket, role) = needed_to_ask(request)?;
        self.require(client, role, chain).err().map(|why| Reply::Refused { ticket, why })
    }

    /// Every reply passes here as it leaves, since a request may have waited while its role was taken away.
    pub fn screen(&self, outputs: &mut [Output], chain: &Chain) {
        for output in outputs {
            if let Output::Reply(client, Reply::NotTaken { why: why @ Refusal::Limited(_), .. }) = output
                && !self.greeted.contains(client)
            {
                *why = Refusal::Busy;
            }
            if let Output::Reply(client, reply) = output
                && let Some((ticket, role)) = needed_to_see(reply)
                && let Err(why) = self.require(*client, role, chain)
            {
                *reply = match (&*reply, why) {
                    (Reply::Reading { reading, .. }, Refusal::Lacks(_)) => {
                        in_place_of(reading, ticket, self.follow_moves.contains(client))
                    }
                    _ => Reply::Refused { ticket, why },
                };
            }
        }
    }
}

/// Q6: a withheld answer releases a fare. Until a move settles, its top-up may still be passing through an earlier owner.
fn in_place_of(reading: &Reading, ticket: u64, follows_moves: bool) -> Reply {
    let (directory_version, height) = (reading.at.header.directory_version, reading.at.header.height);
    match reading.account.as_ref().map(|proof| &proof.owners).filter(|owners| owners.earlier().next().is_some()) {
        None => Reply::Refused { ticket, why: Refusal::Withheld { directory_version } },
        Some(_) if !follows_moves => Reply::Refused { ticket, why: Refusal::Behind },
        Some(owners) => {
            let moving = Moving { owners: owners.clone(), directory_version, height, counts: reading.counts.clone() };
            Reply::Moving { ticket, moving: Box::new(moving) }
        }
    }
}

/// With the ticket. Neither match has a catch-all arm, so that no new message goes unjudged.
fn needed_to_ask(request: &Request) -> Option<(u64, AccessRole)> {
    match *request {
        Request::Blocks { ticket, .. } | Request::Snapshot { ticket, .. } | Request::SavedSnapshot { ticket, .. } => {
            Some((ticket, AccessRole::Follow))
        }
        Request::AttestBalance { ticket, .. } => Some((ticket, AccessRole::Read)),
        // Only its answer is withheld. A payer must still learn that a bucket has moved (G2), or a credit has come (Q6).
        Request::Read { .. } => None,
        Request::Pay(_)
        | Request::Submit(_)
        | Request::PayFor { .. }
        | Request::Subscribe { .. }
        | Request::Successions { .. }
        | Request::Directory { .. }
        | Request::Status { .. }
        | Request::Hashes { .. }
        | Request::Governance { .. }
        | Request::Archived { .. }
        | Request::ArchiveReports { .. }
        | Request::ShortMuster { .. }
        | Request::AttestAbsence { .. }
        | Request::Witnessed { .. } => None,
    }
}

fn needed_to_see(reply: &Reply) -> Option<(u64, AccessRole)> {
    match reply {
        Reply::Blocks { ticket, .. } | Reply::Snapshot { ticket, .. } => Some((*ticket, AccessRole::Follow)),
        Reply::Reading { ticket, reading } => reading.account.is_some().then_some((*ticket, AccessRole::Read)),
        Reply::BalanceAttested { ticket, .. } => Some((*ticket, AccessRole::Read)),
        Reply::Settled { .. }
        | Reply::Proposed { .. }
        | Reply::Ballot(_)
        | Reply::NotTaken { .. }
        | Reply::Leadership(_)
        | Reply::Successions { .. }
        | Reply::Directory { .. }
        | Reply::Status { .. }
        | Reply::Hashes { .. }
        | Reply::Governance { .. }
        | Reply::Archived { .. }
        | Reply::ArchiveReports { .. }
        | Reply::AbsenceAttested { .. }
        | Reply::Moving { .. }
        | Reply::Greeting
        | Reply::Refused { .. } => None,
    }
}
