//! What a decision consists of. A dry run shows these, and governance then carries out the very same.

use crate::{Governance, Role};
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::archives;
use protocol::{BlockId, Change, Epoch, Member, Operators, Policy, PublicKey, Roles, Rules, Run, SEATS, Seat, ShardId};
use std::fmt;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Act {
    Move {
        from: ShardId,
        to: ShardId,
        runs: Vec<Run>,
    },
    CancelMoves,
    /// It also cancels the shard's moves, in or out, that are not on their way yet.
    SetRole(ShardId, Role),
    Found(ShardId, Box<[Member; SEATS]>),
    Retire(ShardId),
    MarkStalled(ShardId, bool),
    /// With a standby, or with the same key at another endpoint.
    Seat {
        shard: ShardId,
        seat: Seat,
        incoming: Member,
    },
    ListStandby(Member),
    Dismiss(PublicKey),
    SetSite(PublicKey, String),
    SetAccessKeys(Vec<PublicKey>),
    SetPolicy(Policy),
    SetOperators(Operators),
    Halt {
        shard: ShardId,
        survivors: Vec<PublicKey>,
        members: Box<[Member; SEATS]>,
    },
    Charter {
        shard: ShardId,
        epoch: Epoch,
        start: BlockId,
    },
    SetArchives(Vec<PublicKey>),
    GoOnWithout(ShardId),
    /// Closes a shard that nothing needs. It then retires without waiting for the archives.
    GiveUp(ShardId),
    Upgrade(Rules),
    SetRoles(PublicKey, Roles),
    SetSuspended(bool),
    /// Its standby goes on following the shard, as a reserve.
    CallOffSeating(ShardId),
}

impl Governance {
    pub(crate) fn carry_out(&mut self, act: &Act, decision: u64) {
        match act.clone() {
            Act::Move { from, to, runs } => self.queue_move(from, to, runs, decision),
            Act::CancelMoves => self.cancel_moves(|_| true),
            Act::SetRole(shard, role) => self.set_role(shard, role, decision),
            Act::Found(shard, members) => self.found(shard, *members, decision),
            Act::Retire(shard) => self.retire(shard),
            Act::GiveUp(shard) => self.give_up(shard, decision),
            Act::Upgrade(rules) => self.upgrade(rules, decision),
            Act::MarkStalled(shard, stalled) => self.mark_stalled(shard, stalled),
            Act::Seat { shard, seat, incoming } => self.begin_seating(shard, seat, incoming, decision),
            Act::ListStandby(member) => self.change(Change::Standby(member)),
            Act::Dismiss(key) => {
                self.call_off_seatings(|seating| seating.incoming.key == key);
                self.change(Change::Dismiss(key));
            }
            Act::CallOffSeating(shard) => self.call_off_seatings(|seating| seating.shard == shard),
            Act::SetSite(key, site) => drop(self.sites.insert(key, site)),
            Act::SetAccessKeys(keys) => self.set_access_keys(keys),
            Act::SetRoles(key, roles) => self.set_roles(key, roles),
            Act::SetSuspended(is_suspended) => self.set_suspended(is_suspended, decision),
            Act::SetArchives(keys) => self.set_archives(keys),
            Act::GoOnWithout(shard) => {
                // X5: the word lapses once the shard shows a later directory, so there must be one.
                self.shard_mut(shard).excused_in = Some(self.directory.version);
                self.change(Change::Challenge);
            }
            Act::SetPolicy(policy) => {
                if self.policy.paused && !policy.paused {
                    self.unpaused_at = self.time;
                }
                self.policy = policy;
            }
            Act::SetOperators(operators) => {
                self.operators = operators;
                self.publish_operators();
            }
            Act::Halt { shard, survivors, members } => self.halt(shard, survivors, *members, decision),
            Act::Charter { shard, epoch, start } => self.charter(shard, epoch, start),
        }
    }
}

impl fmt::Display for Act {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Move { from, to, runs } => match runs.as_slice() {
                [run] => write!(f, "move {run} from {from:?} to {to:?}"),
                _ => write!(f, "move {} buckets from {from:?} to {to:?}", crate::moves::count(runs)),
            },
            Self::CancelMoves => f.write_str("cancel the moves of all buckets that are not on their way yet"),
            Self::SetRole(shard, role) => write!(f, "mark {shard:?} as {role}"),
            Self::Found(shard, members) => write!(f, "found {shard:?} with {}", listed(&**members)),
            Self::Retire(shard) => write!(f, "retire {shard:?} and its validators' keys"),
            Self::GiveUp(shard) => write!(f, "retire {shard:?} and its validators' keys, whatever the archives lack"),
            Self::Upgrade(rules) => write!(f, "switch every shard to rules {rules}"),
            Self::SetSuspended(true) => f.write_str("have every shard refuse new payments"),
            Self::SetSuspended(false) => f.write_str("have every shard take payments again"),
            Self::MarkStalled(shard, true) => write!(f, "mark {shard:?} as stalled"),
            Self::MarkStalled(shard, false) => write!(f, "mark {shard:?} as no longer stalled"),
            Self::Seat { shard, seat, incoming } => {
                write!(f, "give seat {seat} of {shard:?} to {}", listed([incoming]))
            }
            Self::ListStandby(member) => write!(f, "list the standby {}", listed([member])),
            Self::Dismiss(key) => write!(f, "dismiss the standby {key:?}, and retire its key"),
            Self::CallOffSeating(shard) => {
                write!(f, "call off the replacement in {shard:?}, and keep its standby in reserve there")
            }
            Self::SetSite(key, site) => write!(f, "put {key:?} in site {site}"),
            Self::SetRoles(key, roles) => write!(f, "set the roles of the access key {key:?} to {roles}"),
            Self::SetAccessKeys(keys) => write!(f, "let clients connect with the access keys {keys:?}, and no others"),
            Self::SetArchives(keys) if keys.contains(&archives::WAIVER) => {
                write!(
                    f,
                    "keep blocks only for the archives {:?}, however few they are",
                    archives::without_waiver(keys)
                )
            }
            Self::SetArchives(keys) => write!(f, "keep every block for the archives {keys:?}, and no others"),
            Self::GoOnWithout(shard) => {
                write!(f, "let keys leave without waiting for {shard:?}, which may then go on believing them")
            }
            Self::SetPolicy(policy) => write!(f, "set the policy to {policy}"),
            Self::SetOperators(Operators { keys, threshold }) => write!(f, "obey any {threshold} of {keys:?}"),
            Self::Halt { shard, survivors, members } => {
                write!(f, "halt {survivors:?}, and restart {shard:?} from what they hold, with {}", listed(&**members))
            }
            Self::Charter { shard, epoch, start } => {
                write!(f, "start epoch {epoch} of {shard:?} from block {:?} at height {}", start.hash, start.height)
            }
        }
    }
}

fn listed<'a>(members: impl IntoIterator<Item = &'a Member>) -> String {
    members.into_iter().map(|Member { key, endpoint }| format!("{key:?} at {endpoint}")).collect::<Vec<_>>().join(", ")
}
