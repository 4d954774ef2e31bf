//! V4, R8: roles and operators, for a validator whose shard is stalled or retired, or that is cut off from it.

use crate::Output;
use crate::outbox::Outbox;
use chain::Chain;
use protocol::wire::{Membership, PeerMessage, Rights};
use protocol::{Committee, Directory, Domain, Hash, PublicKey, QUORUM, Rules};
use std::collections::BTreeMap;

/// No proof covers them, so five of governance must say the same. The link shows whose word it is.
#[derive(Default)]
pub struct RightsTally(BTreeMap<PublicKey, Hash>);

impl RightsTally {
    /// If a bulletin has shown a newer directory than the one whose rights are in force. An added shard without a
    /// final block has nothing to show, and its stream begins with its rights.
    pub fn ask(in_force: u64, (chain, newest): (&Chain, &Directory), governance: &Committee, out: &mut Outbox) {
        let has_begun = chain.final_header().is_some() || chain.directory().committee(chain.shard()).is_some();
        if has_begun
            && newest.version > in_force
            && chain.governance().is_none()
            && chain.tip().rules() >= Rules::DATED_RIGHTS
        {
            out.push(Output::Send(governance.keys().into(), PeerMessage::Membership(Membership::WantRights)));
        }
    }

    /// Says whether they are now believed.
    pub fn add(&mut self, from: PublicKey, rights: &Rights, governance: &Committee) -> bool {
        let said = Hash::of(Domain::Governance, rights);
        self.0.insert(from, said);
        self.0.retain(|key, _| governance.seat_of(key).is_some());
        self.0.values().filter(|&&other| other == said).count() >= QUORUM
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::{Operators, ShardId, fixtures};

    #[test]
    fn it_takes_the_same_word_from_five_of_governance() {
        let governance = fixtures::committee(ShardId::GOVERNANCE);
        let (keys, mut tally) = (governance.keys(), RightsTally::default());
        let mut add = |from, directory_version| {
            let operators = Operators { keys: Vec::new(), threshold: 1 };
            let rights = Rights { directory_version, access_keys: Vec::new(), roles: Default::default(), operators };
            tally.add(from, &rights, &governance)
        };
        let strangers = fixtures::committee(ShardId(0)).keys();
        assert!(![&keys[..4], &keys[..4], &strangers].concat().into_iter().any(|key| add(key, 1)));
        assert!(!add(keys[4], 2));
        assert!(add(keys[5], 1));
    }
}
