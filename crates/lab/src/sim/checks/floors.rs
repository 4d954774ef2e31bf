//! R7: while liars and old or lost disks are together at most four (R4), a muster finds every final block. So it never
//! takes its shard for rolled back, whatever two liars in each other shard say.

use super::{Checker, Seen, Truth, Verdict, ensure};
use crate::sim::machine::Role;
use protocol::ShardId;
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Floors {
    restored: BTreeSet<ShardId>,
}

impl Checker for Floors {
    fn observe(&mut self, seen: Seen, _: &mut Truth) -> Verdict {
        match seen {
            Seen::ShardRestored(shard) => drop(self.restored.insert(shard)),
            Seen::Polled { who, validator, .. }
                if who.role == Role::Honest
                    && validator.replica().is_held_up_by_floors()
                    && !self.restored.contains(&who.shard) =>
            {
                let floor = validator.status().floor;
                ensure(!floor.is_rolled_back, || format!("{who:?} takes its shard for rolled back: {floor:?}"))?;
            }
            _ => {}
        }
        Ok(())
    }
}
