//! N3: what a command that changes the archives does to the history.

use protocol::archives::{self, MIN_ARCHIVES, WAIVER};
use protocol::{Action, Genesis, PublicKey};

/// A warning for its plan, or why it is refused. `listed` is the directory's list now.
pub fn judge(action: &Action, genesis: &Genesis, listed: &[PublicKey]) -> Result<Option<&'static str>, &'static str> {
    let removed = match action {
        Action::AddArchive { key } if *key == *WAIVER && listed.contains(key) => {
            return Err("the operators have said so already");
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
        1..MIN_ARCHIVES => Ok(Some("one archive is left, and its database will be the only copy of the history")),
        _ => Ok(None),
    }
}
