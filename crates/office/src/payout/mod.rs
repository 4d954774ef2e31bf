//! P17: paying a file of lines, each once. The lines are divided among holds, and each hold's total says which is next.

mod lines;
mod prepare;
mod run;

pub use lines::{Line, Payout};
pub use prepare::Funding;

use protocol::{Address, Hash, OperationId};

/// What [`prepare_payout`](crate::Office::prepare_payout) gives, to be saved. It holds no secret, and no progress.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    pub account: Address,
    pub name: String,
    /// Of the name and the lines.
    pub hash: Hash,
    pub holds: Vec<OperationId>,
    /// Of all the above, since holds that changed places would pay some lines twice.
    checksum: Hash,
}

impl Plan {
    fn new(account: Address, name: &str, hash: Hash, holds: Vec<OperationId>) -> Self {
        let checksum = lines::hash_of([protocol::codec::encode(&(account, hash, &holds))]);
        Self { account, name: name.into(), hash, holds, checksum }
    }

    /// Whether it is whole, and was made for these lines.
    pub fn is_for(&self, payout: &Payout) -> bool {
        *self == Self::new(self.account, &self.name, payout.hash(&self.name), self.holds.clone())
    }
}
