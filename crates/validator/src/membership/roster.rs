//! N1: which validators and clients this one knows, by the certified state.

use crate::membership::Bulletins;
use crate::{Config, Roster};
use chain::{Chain, Executed};
use protocol::{Entry, Member, PublicKey, Seat, ShardId};
use std::collections::BTreeMap;

pub struct Known {
    pub roster: Roster,
    seats: BTreeMap<PublicKey, (ShardId, Seat)>,
    directory_version: u64,
}

impl Known {
    /// By the newest directory that is known. A shard's own word on its committee may be newer still (X5).
    pub fn at_tip(chain: &Chain, bulletins: &Bulletins, config: &Config) -> Self {
        let (directory, contacts) = (bulletins.directory(chain), &config.contacts);
        let listed =
            bulletins.leads(chain).chain(contacts).chain(&directory.notices.leaving).chain(directory.validators());
        let mut members: BTreeMap<PublicKey, &Member> = listed.map(|member| (member.key, member)).collect();
        let mut seats = BTreeMap::new();
        for listed in directory.sitting() {
            let shard = listed.shard();
            let known =
                if shard == chain.shard() { Some(chain.committee()) } else { chain.tip().peer_committee(shard) };
            for committee in [listed].into_iter().chain(known.filter(|known| known.epoch > listed.epoch)) {
                for (seat, member) in Seat::all().zip(&committee.members) {
                    members.insert(member.key, member);
                    seats.insert(member.key, (shard, seat));
                }
            }
        }
        // G3: the endpoints in an old directory may have changed since.
        let newer = contacts.iter().filter(|_| directory.version == 0).chain(config.acquaintances.beyond(directory));
        members.extend(newer.map(|member| (member.key, member)));
        let retired = chain.governance().into_iter().flat_map(|state| state.retired_keys());
        let departed = retired.filter(|key| !members.contains_key(key)).collect();
        let validators = members.into_values().cloned().collect();
        Self {
            roster: Roster { validators, departed, access_keys: directory.access_keys.clone() },
            seats,
            directory_version: chain.directory().version,
        }
    }

    pub fn may_change_with(&self, executed: &Executed) -> bool {
        let brings_committee = |entry: &Entry| match entry {
            Entry::Slice(slice) => !slice.successions.is_empty(),
            _ => matches!(entry, Entry::Successions(_)),
        };
        executed.block().is_some_and(|block| {
            executed.ends_epoch()
                || block.header.directory_version != self.directory_version
                || block.body.entries.iter().any(brings_committee)
        })
    }

    pub fn has_departed(&self, key: &PublicKey) -> bool {
        self.roster.departed.binary_search(key).is_ok()
    }

    pub fn seat_of(&self, key: &PublicKey) -> Option<(ShardId, Seat)> {
        self.seats.get(key).copied()
    }
}
