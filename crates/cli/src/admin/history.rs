//! N3: what a command that changes the archives, or sends a shard away, does to the history.

use governance::{Governance, Role};
use protocol::archives::{self, MIN_ARCHIVES, WAIVER};
use protocol::{Action, Genesis, ShardId};

/// A warning for its plan, or why it is refused.
pub fn judge(action: &Action, genesis: &Genesis, state: &Governance) -> Result<Option<&'static str>, &'static str> {
    let listed = &state.directory().archives;
    let lacks_some = archives::missing(genesis, listed) > 0;
    let is_off = |shard: ShardId| {
        state.role(shard).is_some_and(Role::is_draining) && state.is_unneeded(shard) && !state.is_beating(shard)
    };
    let removed = match action {
        // Before rules 6, governance would take such a shard for archived.
        &Action::Retire { shard } if lacks_some && is_off(shard) => {
            return Err(
                "that shard is down, and its validators have blocks that two archives do not hold, since fewer are \
                 listed. Start them, and add archives with `ridgeline admin add-archive`. If their disks are lost, \
                 `--lose-history` gives those blocks up",
            );
        }
        Action::Drain { .. } | Action::Retire { .. } if lacks_some => {
            return Ok(Some(
                "fewer than two archives are listed, so that shard's history is safe only with its validators. Keep \
                 them running, and keep their folders, until two archives have it",
            ));
        }
        Action::AddArchive { key } if *key == *WAIVER && listed.contains(key) => {
            return Err("the operators have said so already");
        }
        Action::AddArchive { key } if *key == *WAIVER && listed.len() > 1 => {
            return Ok(Some(
                "validators still keep blocks for each archive that has ever signed, or was added later. Remove each that \
                 will not run, with `ridgeline admin remove-archive`",
            ));
        }
        Action::RemoveArchive { key } if listed.contains(key) => key,
        _ => return Ok(None),
    };
    let rest: Vec<_> = listed.iter().copied().filter(|key| key != removed).collect();
    let is_short = archives::missing(genesis, &rest) > 0;
    match archives::without_waiver(&rest).len() {
        _ if *removed == *WAIVER => Ok(is_short.then_some(archives::TOO_FEW)),
        _ if is_short => {
            Err("that would leave fewer than two archives, so validators would keep every block until their \
             disks are full. First add another with `ridgeline admin add-archive`, or accept that history can be lost \
             with `ridgeline admin lose-history`")
        }
        0 => Ok(Some("this is the last archive. From now on, old blocks and their receipts are kept nowhere")),
        1..MIN_ARCHIVES => Ok(Some("one archive is left, and its record will be the only copy of the history")),
        _ => Ok(None),
    }
}
