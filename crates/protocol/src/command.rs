//! G1: what operators tell governance to do. A command needs a threshold of their keys, and counts only once.

use crate::archives::WAIVER;
use crate::error::require;
use crate::quoting::quoted;
use crate::{
    Check, Domain, Hash, Invalid, Member, NetworkId, Operators, Policy, ProcessId, PublicKey, Roles, Rules, Run, Seat,
    SecretKey, ShardId, Signature, Time,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fmt;

/// Validators are named by key and not by seat, since a seat may change hands while signatures are being collected.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
pub enum Action {
    /// Without `to`, they go to the healthy shards that have the fewest.
    Move {
        from: ShardId,
        to: Option<ShardId>,
        buckets: u32,
    },
    MoveRun {
        run: Run,
        to: ShardId,
    },
    Rebalance,
    CancelMoves,
    /// Seven standbys, or none for governance to choose them.
    AddShard {
        standbys: Vec<PublicKey>,
    },
    Drain {
        shard: ShardId,
    },
    Refill {
        shard: ShardId,
    },
    Retire {
        shard: ShardId,
    },
    AddStandby {
        member: Member,
        site: Option<String>,
    },
    RemoveStandby {
        key: PublicKey,
    },
    /// Also how a validator's key is changed: the standby may be on the same host.
    Replace {
        validator: PublicKey,
        standby: Option<PublicKey>,
    },
    SetEndpoint {
        validator: PublicKey,
        endpoint: String,
    },
    SetSite {
        validator: PublicKey,
        site: String,
    },
    GrantAccess {
        key: PublicKey,
    },
    RevokeAccess {
        key: PublicKey,
    },
    Pause,
    Resume,
    SetPolicy {
        policy: Policy,
    },
    SetOperators {
        operators: Operators,
    },
    /// G5.
    Rescue {
        shard: ShardId,
        survivors: Vec<PublicKey>,
    },
    /// N3.
    AddArchive {
        key: PublicKey,
    },
    RemoveArchive {
        key: PublicKey,
    },
    /// Retires an emptied shard that is down, though the archives lack its last blocks.
    Abandon {
        shard: ShardId,
    },
    /// X5: lets seats change though this shard has not heard of the last changes, until it is back.
    GoOnWithout {
        shard: ShardId,
    },
    /// U4.
    Upgrade {
        rules: Rules,
    },
    /// V4. The other keys keep theirs.
    SetRoles {
        key: PublicKey,
        roles: Roles,
    },
    /// `GrantAccess` and `SetRoles`, in one round of signing.
    GrantAccessWith {
        key: PublicKey,
        roles: Roles,
    },
    /// D1.
    Suspend,
    Reopen,
    /// R8. It goes to these validators themselves, and never to governance, so its command's number means nothing. A process
    /// waits at most once and draws its id at random, which keeps the command from serving a later wait.
    ShortMuster {
        waiting: Vec<(ShardId, Seat, ProcessId)>,
    },
    /// `AddStandby` for each, with its site, in one round of signing. All are listed, or none.
    AddStandbys {
        standbys: Vec<(Member, Option<String>)>,
    },
}

impl Action {
    /// The listed validators that it names by key alone.
    pub fn validators(&self) -> Vec<PublicKey> {
        match self {
            Self::AddShard { standbys: keys } | Self::Rescue { survivors: keys, .. } => keys.clone(),
            Self::RemoveStandby { key }
            | Self::SetEndpoint { validator: key, .. }
            | Self::SetSite { validator: key, .. } => vec![*key],
            Self::Replace { validator, standby } => [*validator].into_iter().chain(*standby).collect(),
            _ => Vec::new(),
        }
    }

    /// U4: the first that have it. Variants are only appended, so its number tells.
    pub fn rules(&self) -> Rules {
        const ACTIONS_OF_RULES_4: u8 = 24;
        if crate::codec::encode(self)[0] < ACTIONS_OF_RULES_4 { Rules::OLDEST } else { Rules::EXTENSION }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Command {
    pub network: NetworkId,
    /// How many commands governance has decided before this one, so that it cannot be replayed.
    pub sequence: u64,
    /// So that one that was signed and never sent does not lie in wait.
    pub expiry: Time,
    pub action: Action,
}

impl Command {
    /// Also the digest that operators sign.
    pub fn id(&self) -> Hash {
        Hash::of(Domain::Command, self)
    }
}

/// Copies may be signed on separate machines, and merged.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedCommand {
    pub command: Command,
    /// In ascending order of key.
    pub signatures: Vec<(PublicKey, Signature)>,
}

impl SignedCommand {
    pub fn unsigned(command: Command) -> Self {
        Self { command, signatures: Vec::new() }
    }

    pub fn sign(&mut self, operator: &SecretKey) {
        self.add(operator.public(), operator.sign(&self.command.id()));
    }

    /// Takes over the signatures of another copy of the same command.
    pub fn merge(&mut self, other: &Self) -> Result<(), Invalid> {
        require(self.command == other.command, Invalid::WrongSubject)?;
        other.signatures.iter().for_each(|&(key, signature)| self.add(key, signature));
        Ok(())
    }

    fn add(&mut self, key: PublicKey, signature: Signature) {
        self.signatures.retain(|(other, _)| *other != key);
        self.signatures.push((key, signature));
        self.signatures.sort_unstable();
    }

    /// Those who are claimed to have signed it.
    pub fn signers(&self) -> impl Iterator<Item = PublicKey> {
        self.signatures.iter().map(|&(key, _)| key)
    }

    /// Its signatures, for the caller's batch. Whether the signers are operators is for governance to say.
    pub fn checks(&self) -> Result<Vec<Check>, Invalid> {
        require(self.signatures.len() <= Operators::MOST, Invalid::TooLong)?;
        require(self.signatures.is_sorted_by(|a, b| a.0 < b.0), Invalid::RepeatedSigner)?;
        let digest = self.command.id();
        Ok(self.signatures.iter().map(|&(key, signature)| Check { key, digest, signature }).collect())
    }
}

/// What an operator reads before signing. Whoever drafted it chose its names, so they are quoted and escaped.
impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Move { from, to: Some(to), buckets } => write!(f, "move {buckets} buckets from {from:?} to {to:?}"),
            Self::Move { from, to: None, buckets } => write!(f, "move {buckets} buckets away from {from:?}"),
            Self::MoveRun { run, to } => write!(f, "move {run} to {to:?}"),
            Self::Rebalance => f.write_str("give every serving shard the same number of buckets"),
            Self::CancelMoves => f.write_str("cancel the moves of all buckets that are not on their way yet"),
            Self::AddShard { standbys } if standbys.is_empty() => f.write_str("add a shard made of seven standbys"),
            Self::AddShard { standbys } => write!(f, "add a shard made of the standbys {}", listed(standbys)),
            Self::Drain { shard } => write!(f, "move all buckets off {shard:?}, and keep it empty"),
            Self::Refill { shard } => write!(f, "give {shard:?} its share of the buckets again"),
            Self::Retire { shard } => write!(f, "drain {shard:?}, then retire it and its validators' keys for good"),
            Self::AddStandby { member, site } => write!(f, "add the standby {}", located(member, site)),
            Self::AddStandbys { standbys } => {
                let each = Vec::from_iter(standbys.iter().map(|(member, site)| located(member, site)));
                write!(f, "add the standbys {}", each.join("; "))
            }
            Self::RemoveStandby { key } => write!(f, "remove the standby {key}, and retire its key"),
            Self::Replace { validator, standby: None } => write!(f, "replace the validator {validator} with a standby"),
            Self::Replace { validator, standby: Some(standby) } => {
                write!(f, "replace the validator {validator} with the standby {standby}")
            }
            Self::SetEndpoint { validator, endpoint } => {
                write!(f, "reach the validator {validator} at {}", quoted(endpoint))
            }
            Self::SetSite { validator, site } => {
                write!(f, "count the validator {validator} as being in site {}", quoted(site))
            }
            Self::GrantAccess { key } => write!(f, "let clients connect with the access key {key}"),
            Self::GrantAccessWith { key, roles } => {
                write!(f, "let clients connect with the access key {key}, and set its roles to {roles}")
            }
            Self::SetRoles { key, roles } => write!(f, "set the roles of the access key {key} to {roles}"),
            Self::Suspend => f.write_str("suspend the network: nobody can pay until it is reopened"),
            Self::Reopen => f.write_str("reopen the network for payments"),
            Self::RevokeAccess { key } => write!(f, "revoke the access key {key}"),
            Self::AddArchive { key } if *key == *WAIVER => f.write_str(
                "let validators drop blocks that fewer than two archives hold. Receipts and statements may be lost for good",
            ),
            Self::RemoveArchive { key } if *key == *WAIVER => f.write_str("keep every block until two archives have it"),
            Self::AddArchive { key } => write!(f, "keep every block until the archive {key} has it"),
            Self::RemoveArchive { key } => {
                write!(f, "keep no more blocks for the archive {key}. What it lacks may be lost to it for good")
            }
            Self::GoOnWithout { shard } => write!(
                f,
                "let keys leave without waiting for {shard:?} to hear of it. By signing I vouch that it is out of touch, \
                 and that the keys that leave will be destroyed before it is back. If that is not so, they can make money"
            ),
            Self::Abandon { shard } => {
                write!(f, "retire {shard:?} for good, and give up those of its blocks that the archives lack")
            }
            Self::Upgrade { rules } => write!(
                f,
                "switch every shard to rules {rules}, for good. Validators, archives, gateways and gates that do not \
                 know those rules will stop working"
            ),
            Self::ShortMuster { waiting } => write!(
                f,
                "let {} validators that are waiting now, in {:?}, go on without up to two silent peers. If disks of one of \
                 those shards were put back from copies, its last fares may be lost",
                waiting.len(),
                Vec::from_iter(BTreeSet::from_iter(waiting.iter().map(|(shard, ..)| shard)))
            ),
            Self::Pause => f.write_str("stop governance from acting unprompted"),
            Self::Resume => f.write_str("let governance act unprompted"),
            Self::SetPolicy { policy } => write!(f, "set the policy to {policy}"),
            Self::SetOperators { operators: Operators { keys, threshold } } => {
                write!(f, "from now on, obey any {threshold} of the keys {}", listed(keys))
            }
            Self::Rescue { shard, survivors } => write!(
                f,
                "rescue {shard:?}. By signing I vouch that the survivors {} are honest and that their disks are intact, \
                 and that all its other validators are destroyed for good. If that is not so, final fares may be lost",
                listed(survivors)
            ),
        }
    }
}

fn located(Member { key, endpoint }: &Member, site: &Option<String>) -> String {
    let site = site.as_ref().map(|site| format!(", in site {}", quoted(site)));
    format!("{key} at {}{}", quoted(endpoint), site.unwrap_or_default())
}

fn listed(keys: &[PublicKey]) -> String {
    keys.iter().map(PublicKey::to_string).collect::<Vec<_>>().join(", ")
}
