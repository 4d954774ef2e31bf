//! A command names validators by key. Whoever signs it is also shown their shards, seats and hosts.

use protocol::{Action, Directory, PublicKey, Seat, ShardId, quoted};
use serde::{Deserialize, Serialize};
use std::fmt;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Whereabouts {
    pub key: PublicKey,
    /// None for a standby.
    seat: Option<(ShardId, Seat)>,
    endpoint: String,
}

impl Whereabouts {
    /// Of those that it names and the directory lists.
    pub fn of_all(action: &Action, directory: &Directory) -> Vec<Self> {
        let find = |key| {
            let member = directory.validators().find(|member| member.key == key)?;
            Some(Self { key, seat: directory.seat_of(&key), endpoint: member.endpoint.clone() })
        };
        action.validators().into_iter().filter_map(find).collect()
    }
}

/// The endpoint may come from a stranger's file, so it is quoted and escaped.
impl fmt::Display for Whereabouts {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let place = self.seat.map_or("a standby".into(), |(shard, seat)| format!("seat {seat} of {shard:?}"));
        write!(f, "{:?} is {place}, at {}", self.key, quoted(&self.endpoint))
    }
}
