//! Why governance will not do what operators ask, and what they should know if it will.

use crate::{Role, WrongRules};
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{PublicKey, ShardId};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Refused {
    #[error("there is no ledger shard {0}, or it is retired")]
    NoSuchShard(ShardId),
    #[error("shard {0} is {1}")]
    WrongRole(ShardId, Role),
    #[error("shard {0} is stalled, slow, not reporting or not serving, so nothing is moved onto it or off it")]
    Unfit(ShardId),
    #[error("no other shard is healthy and serving, so the buckets have nowhere to go; add or refill one first")]
    NoRecipient,
    #[error("shard {shard} has only {free} buckets that are not being moved already")]
    TooFewBuckets { shard: ShardId, free: u32 },
    #[error("those buckets do not all exist and belong to one other shard, or some are being moved already")]
    BadRun,
    #[error("that would change nothing")]
    NothingToDo,
    #[error("there is no validator with the key {0}")]
    NoSuchValidator(PublicKey),
    #[error("{0} is not a standby that is free and reporting, or is named twice")]
    NotSpare(PublicKey),
    #[error("it takes {needed} standbys that are free and reporting, and there are {spare}; add and start more")]
    TooFewSpares { needed: u32, spare: u32 },
    #[error("{chosen} would share a host or crowd a site in that shard, and the standby {better} would not")]
    Crowded { chosen: PublicKey, better: PublicKey },
    #[error("shard {0} is having a seat changed or is being rescued; wait until that is done")]
    SeatsBusy(ShardId),
    #[error(
        "two other validators of shard {0} are absent, so its quorum would hang on this change; replace them first"
    )]
    QuorumAtRisk(ShardId),
    #[error("the key {0} is unusable, is in use, or has been; make a new one")]
    KeyTaken(PublicKey),
    #[error("an endpoint is `host:port`, and it and a site's name have at most 255 bytes")]
    BadName,
    #[error("the directory holds no more of those")]
    Full,
    #[error("that is the last access key, and nobody could connect to grant another")]
    LastAccessKey,
    #[error("the operators' keys must be distinct and usable, and the threshold between one and their number")]
    BadOperators,
    #[error("reports must count for a second at least, or governance would find no shard healthy")]
    BadPolicy,
    #[error("shard {0} is not marked stalled: a shard with a quorum has its seats replaced one by one")]
    NotStalled(ShardId),
    #[error("a rescue takes three or four distinct survivors, each of that shard")]
    BadSurvivors,
    #[error(
        "shard {0} is down, and the archives have not signed for its last blocks. Start its validators and the archives. \
         If its disks are lost, `ridgeline admin retire {0} --lose-history` gives those blocks up"
    )]
    Unarchived(ShardId),
    #[error("shard {0} is not drained, or its buckets have not settled")]
    StillNeeded(ShardId),
    #[error("shard {0} is still being drained; `ridgeline admin watch` follows that")]
    StillDraining(ShardId),
    #[error("shard {0} is closed, so its retirement cannot be called off; `ridgeline status` says what that waits for")]
    Closed(ShardId),
    /// Only of a dry run.
    #[error(transparent)]
    Rules(#[from] WrongRules),
    #[error("{0} is not an access key; `ridgeline admin settings` lists them")]
    NoSuchAccessKey(PublicKey),
    #[error("those are too many for one command; list half of them at a time")]
    TooManyAtOnce,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Warning {
    #[error("shard {0} is stalled: its orders will wait until it has a quorum again")]
    Waits(ShardId),
    #[error("{0} will share a host with another seat, or a site with two; no standby would do better")]
    Crowded(PublicKey),
    #[error("shard {0} will go on being drained; refill it to stop that")]
    StillDraining(ShardId),
    #[error("the survivor {0} is not reporting: the rescue will wait for it")]
    Silent(PublicKey),
    #[error(
        "shard {0} is not seen to run, and the rescue will wait until it has heard of the halt. Bring it back, rescue it \
         too, or see `ridgeline admin go-on-without --help`"
    )]
    MustHearOfHalt(ShardId),
    #[error("{0} is not named as a survivor, but it still reports: be sure that its disk is lost")]
    StillAlive(PublicKey),
    #[error(
        "the validators of shard {0} go on until the archives have its last blocks, and then stop by themselves. \
         Until then, keep them running and keep their folders"
    )]
    ServesArchives(ShardId),
}
