//! U2: a shard's rules, and all its state that came after rules 4.

use crate::departure::Departures;
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::codec::refuse;
use protocol::{Genesis, Hash, Operators, RoleTable, Second};
use std::io::{self, Read};

/// The bookkeeping root covers it, and it ends a snapshot's head.
pub(crate) type Extension = protocol::Extension<Added>;

/// A switch begins with the default, and an added shard as at the genesis. Every block hashes all of it, so keep it small.
#[derive(Clone, Default)]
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
    /// M10, from rules 6 on: their root, if there are any.
    pub fingerprints: Option<Hash>,
    /// M10, from rules 7 on, in a network that began before them: what ran earlier may have left no fingerprint.
    pub fingerprints_since: Option<Second>,
}

impl Added {
    fn needs_rules_6(&self) -> bool {
        !self.departures.is_empty() || self.fingerprints.is_some() || self.fingerprints_since.is_some()
    }
}

/// U2: what rules 6 have added takes no bytes while there is none of it, as under rules 5.
impl BorshSerialize for Added {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { owes_mark, roles, is_suspended, operators, departures, fingerprints, fingerprints_since } = self;
        (owes_mark, roles, is_suspended, operators).serialize(writer)?;
        if self.needs_rules_6() {
            (departures, fingerprints).serialize(writer)?;
        }
        fingerprints_since.map_or(Ok(()), |since| since.serialize(writer))
    }
}

impl BorshDeserialize for Added {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (owes_mark, roles, is_suspended, operators) = BorshDeserialize::deserialize_reader(reader)?;
        let (mut added, mut first) = (Self { owes_mark, roles, is_suspended, operators, ..Self::default() }, [0]);
        if reader.read(&mut first)? == 0 {
            return Ok(added);
        }
        (added.departures, added.fingerprints) = BorshDeserialize::deserialize_reader(&mut first.chain(&mut *reader))?;
        if reader.read(&mut first)? > 0 {
            added.fingerprints_since = Some(Second::deserialize_reader(&mut first.chain(reader))?);
        }
        if added.needs_rules_6() { Ok(added) } else { refuse("what rules 6 have added has no bytes while it is empty") }
    }
}

pub(crate) fn at_genesis(genesis: &Genesis) -> Extension {
    Extension::opening(genesis.rules(), Added { roles: genesis.role_table(), ..Added::default() })
}
