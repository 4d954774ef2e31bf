//! U2: a shard's rules, and all its state that came after rules 4.

use crate::departure::Departures;
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{Genesis, Operators, RoleTable};

/// The bookkeeping root covers it, and it ends a snapshot's head.
pub(crate) type Extension = protocol::Extension<Added>;

/// A switch begins with the default, and an added shard as at the genesis. Every block hashes all of it, so keep it small.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Added {
    /// R9: a transfer has run, and no stream has grown in its block or since.
    pub owes_mark: bool,
    /// V4. At height 0, those of the genesis.
    pub roles: RoleTable,
    /// D1.
    pub is_suspended: bool,
    /// R8. None while they are those of the genesis.
    pub operators: Option<Operators>,
    /// G2, from rules 6 on.
    pub departures: Departures,
}

pub(crate) fn at_genesis(genesis: &Genesis) -> Extension {
    Extension::opening(genesis.rules(), Added { roles: genesis.role_table(), ..Added::default() })
}
