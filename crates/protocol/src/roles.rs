//! V4: what an access key may see. Every key may pay, and get counts, committees, the directory and governance's state.

use crate::PublicKey;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AccessRole {
    /// Accounts.
    Read,
    /// Blocks and snapshots.
    Follow,
}

impl fmt::Display for AccessRole {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::Read => "read",
            Self::Follow => "follow",
        })
    }
}

/// Those of one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Roles {
    pub read: bool,
    pub follow: bool,
}

impl Roles {
    pub const NONE: Self = Self { read: false, follow: false };
    pub const READ: Self = Self { read: true, follow: false };
    pub const ALL: Self = Self { read: true, follow: true };

    pub fn has(self, role: AccessRole) -> bool {
        match role {
            AccessRole::Read => self.read,
            AccessRole::Follow => self.follow,
        }
    }
}

impl fmt::Display for Roles {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match (self.read, self.follow) {
            (false, false) => "none",
            (true, false) => "read",
            (false, true) => "follow",
            (true, true) => "read,follow",
        })
    }
}

impl FromStr for Roles {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.trim().to_ascii_lowercase().as_str() {
            "none" => Ok(Self::NONE),
            list => list.split(',').try_fold(Self::NONE, |roles, word| match word.trim() {
                "read" => Ok(Self { read: true, ..roles }),
                "follow" => Ok(Self { follow: true, ..roles }),
                _ => Err("write `read`, `follow` or `read,follow`, or `none` for a key that only pays"),
            }),
        }
    }
}

/// The roles of all keys. Until it is first set, every key has them all. From then on, a key without a row has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RoleTable(Option<Arc<Vec<(PublicKey, Roles)>>>);

impl RoleTable {
    pub fn is_set(&self) -> bool {
        self.0.is_some()
    }

    pub fn of(&self, key: &PublicKey) -> Roles {
        let Some(rows) = &self.0 else { return Roles::ALL };
        rows.iter().find(|(listed, _)| listed == key).map_or(Roles::NONE, |&(_, roles)| roles)
    }
}

impl FromIterator<(PublicKey, Roles)> for RoleTable {
    /// Every block hashes the table, so keys that only pay are left out.
    fn from_iter<I: IntoIterator<Item = (PublicKey, Roles)>>(rows: I) -> Self {
        Self(Some(Arc::new(rows.into_iter().filter(|&(_, roles)| roles != Roles::NONE).collect())))
    }
}
