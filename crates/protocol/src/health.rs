//! G4: what validators tell governance. Each signs for itself, so a report needs no quorum and no leader.

use crate::error::require;
use crate::{
    BlockId, Bucket, Certificate, Check, Committee, Domain, Epoch, FAULTS, FinalHeader, Hash, Height, Invalid, Member,
    NetworkId, Process, PublicKey, SEATS, Scope, Seat, SecretKey, ShardId, Signature, SignedStatement, Swap, Time,
    View, codec,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// How many of its busiest buckets a shard names.
pub const HOT_BUCKETS: usize = 8;
const MAX_HEALTH_BYTES: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Health {
    pub validator: PublicKey,
    pub process: Process,
    /// By its own clock. Only a later report replaces an earlier one.
    pub time: Time,
    /// Of the newest directory that it has verified. Unlike its time, that shows what the report was made after.
    pub directory_version: u64,
    pub condition: Condition,
    /// G5: once it has halted for a rescue.
    pub testimony: Option<Testimony>,
    /// R6: from a standby that is in doubt. Its seating is to count as a rejoin with this nonce.
    pub rejoin: Option<[u8; 16]>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Condition {
    /// A standby without a shard, on the disk that was made with its key.
    Spare,
    /// G3: it follows the shard to which it was assigned.
    Following {
        caught_up: bool,
    },
    Seated(Observations),
    /// N3: it has caught up with that shard, and is still fetching the earlier blocks that the archives lack.
    Backfilling,
    /// R3: a standby without a shard, whose disk is lost. It can take a seat, but must rejoin before it votes.
    Wiped,
}

/// Spans of time are by the validator's own stopwatch, so that holding a report back cannot lengthen them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Observations {
    pub shard: ShardId,
    /// For how long it has seen no block become final. None if it has seen one just now.
    pub stalled_ms: Option<u32>,
    /// The longer of its round trip to a quorum and its own disk's syncs. Two liars can raise neither.
    pub delay_ms: u32,
    /// Who is silent or takes no part, and for how long.
    pub absent_ms: Vec<(PublicKey, u32)>,
    pub caught: Vec<Caught>,
    /// The members of whom it has seen a signed proposal with a forged signature in its block. That proof is too large
    /// to send along, so governance needs three witnesses.
    pub forgers: Vec<PublicKey>,
    /// P15: each authorization counts as five more, so that the steps of a move keep their size in bytes.
    pub accounts: u64,
    pub transfers_per_s: u32,
    /// The buckets whose payers make the most of those, if they stand out.
    pub hot: Vec<(Bucket, u32)>,
    /// From governance's own validators: the shards that they have asked in vain for a sign of life, and for how long.
    pub silent_ms: Vec<(ShardId, u32)>,
    /// From those too, by seat: how many seconds ahead of their clocks a validator's last report was dated when it
    /// reached them. Zero if it was within what clocks may differ by (L6).
    pub ahead_s: Vec<(ShardId, [u8; SEATS])>,
    /// N3: up to here, enough archives have signed for the shard's blocks.
    pub archived: Height,
    /// N3: whether it votes, and its log has every final block above that height that is still to be had.
    pub holds_unarchived: bool,
    /// G3: the key of its committee that its shard has set aside.
    pub set_aside: Option<Box<Swap>>,
    /// G3: its committee, if a seat has changed hands and the directory does not show that yet.
    pub seated: Option<Box<Seated>>,
}

/// G3: what a shard would confirm in a slice, had it five who attest.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seated {
    /// Its hash, since a report has no room for seven endpoints.
    pub committee: Hash,
    pub members: [PublicKey; SEATS],
    pub seated_by: Option<Hash>,
    /// X5: a block that five of them have signed. So at most two have missed the change.
    pub proof: FinalHeader,
}

/// As much of a committee as it takes to check its signatures.
fn signers(scope: Scope, epoch: Epoch, keys: [PublicKey; SEATS]) -> Committee {
    let members = keys.map(|key| Member { key, endpoint: String::new() });
    Committee { scope, epoch, members, first_leader: Seat::new(0), seated_by: None }
}

/// An [`Equivocation`](crate::Equivocation) that names its author by key, so that it outlasts the epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Caught {
    pub liar: PublicKey,
    pub ballots: [SignedStatement; 2],
}

/// G5: what a survivor holds, having stopped signing for good in the shard's old committees.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Testimony {
    /// The number of the [`Halt`](crate::Halt) that it answers.
    pub halt: u64,
    pub epoch: Epoch,
    /// Who sits in that epoch.
    pub members: [PublicKey; SEATS],
    pub lock_view: View,
    pub lock: BlockId,
    pub tail: Vec<Hash>,
    /// The last of those blocks, if it ends the epoch, and who sits in the next.
    pub ending: Option<(BlockId, [PublicKey; SEATS])>,
    /// The shard, and its certificate of the lock. None while the lock is the epoch's origin.
    pub proof: Option<(ShardId, Certificate)>,
}

impl Testimony {
    /// That `members` have certified the lock. Whether they ever sat is for governance to judge.
    fn checks(&self, network: NetworkId) -> Result<Vec<Check>, Invalid> {
        let Some((shard, certificate)) = &self.proof else { return Ok(Vec::new()) };
        let is_of_the_lock = (certificate.statement.view, certificate.block()) == (self.lock_view, self.lock);
        require(is_of_the_lock, Invalid::BadProof)?;
        certificate.checks(&signers(Scope { network, shard: *shard }, self.epoch, self.members))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedHealth {
    pub health: Health,
    pub signature: Signature,
}

impl Health {
    fn digest(&self, network: NetworkId) -> Hash {
        Hash::of(Domain::Health, &(network, self))
    }

    pub fn sign(self, network: NetworkId, key: &SecretKey) -> SignedHealth {
        SignedHealth { signature: key.sign(&self.digest(network)), health: self }
    }

    pub fn observations(&self) -> Option<&Observations> {
        match &self.condition {
            Condition::Seated(observations) => Some(observations),
            Condition::Spare | Condition::Wiped | Condition::Following { .. } | Condition::Backfilling => None,
        }
    }
}

impl SignedHealth {
    /// Checks all but the signatures, and returns those for the caller's batch: its own, and those of its proofs.
    pub fn checks(&self, network: NetworkId) -> Result<Vec<Check>, Invalid> {
        let Self { health, signature } = self;
        require(codec::encoded_len(health) <= MAX_HEALTH_BYTES, Invalid::TooLong)?;
        let mut checks = vec![Check { key: health.validator, digest: health.digest(network), signature: *signature }];
        if let Some(Observations { shard, caught, forgers, hot, seated, .. }) = health.observations() {
            require(caught.len().max(forgers.len()) <= FAULTS && hot.len() <= HOT_BUCKETS, Invalid::TooLong)?;
            for Caught { liar, ballots } in caught {
                require(ballots[0].statement.contradicts(&ballots[1].statement), Invalid::NoConflict)?;
                checks.extend(ballots.map(|ballot| ballot.check(&Scope { network, shard: *shard }, *liar)));
            }
            if let Some(Seated { members, seated_by, proof, .. }) = seated.as_deref() {
                let keys = signers(Scope { network, shard: *shard }, proof.header.epoch, *members);
                checks.extend(proof.checks(&Committee { seated_by: *seated_by, ..keys })?);
            }
        }
        if let Some(testimony) = &health.testimony {
            checks.extend(testimony.checks(network)?);
        }
        Ok(checks)
    }
}
