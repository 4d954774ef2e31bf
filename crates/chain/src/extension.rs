//! U2: a shard's rules, and all its state that came after rules 4.

use crate::departure::Departures;
use borsh::{BorshDeserialize, BorshSerialize};
use ledger::opening::RememberedRoots;
use protocol::codec::refuse;
use protocol::{Day, Genesis, Hash, Operators, RoleTable, Second};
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
    /// I2, from rules 8 on: their root, if there are any.
    pub rows: Option<Hash>,
    /// I4, from rules 8 on: the last day of the latest refund that is swept, here or by an earlier owner of a bucket.
    pub swept: Day,
}

impl Added {
    fn needs_rules_6(&self) -> bool {
        !self.departures.is_empty()
            || self.fingerprints.is_some()
            || self.fingerprints_since.is_some()
            || self.needs_rules_8()
    }

    fn needs_rules_8(&self) -> bool {
        self.rows.is_some() || self.swept != Day::default()
    }

    pub fn remembered(&self) -> RememberedRoots {
        let Self { rows, swept, fingerprints, fingerprints_since, .. } = *self;
        RememberedRoots { rows, swept, fingerprints, fingerprints_since }
    }
}

/// U2: what later rules have added takes no bytes while there is none of it. Its length tells the last part of rules 8 from
/// that of rules 7.
impl BorshSerialize for Added {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            owes_mark,
            roles,
            is_suspended,
            operators,
            departures,
            fingerprints,
            fingerprints_since,
            rows,
            swept,
        } = self;
        (owes_mark, roles, is_suspended, operators).serialize(writer)?;
        if self.needs_rules_6() {
            (departures, fingerprints).serialize(writer)?;
        }
        if self.needs_rules_8() {
            return (fingerprints_since, rows, swept).serialize(writer);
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
        let mut last = Vec::new();
        match reader.read_to_end(&mut last)? {
            0 => {}
            bytes if bytes == size_of::<Second>() => added.fingerprints_since = Some(borsh::from_slice(&last)?),
            _ => {
                (added.fingerprints_since, added.rows, added.swept) = borsh::from_slice(&last)?;
                if !added.needs_rules_8() {
                    return refuse("what rules 8 have added has no bytes while it is empty");
                }
            }
        }
        if added.needs_rules_6() { Ok(added) } else { refuse("what rules 6 have added has no bytes while it is empty") }
    }
}

pub(crate) fn at_genesis(genesis: &Genesis, carried: RememberedRoots) -> Extension {
    let (RememberedRoots { rows, swept, fingerprints, fingerprints_since }, roles) = (carried, genesis.role_table());
    Extension::opening(
        genesis.rules(),
        Added { roles, rows, swept, fingerprints, fingerprints_since, ..Added::default() },
    )
}
