//! P17: paying a file of lines, each once. The lines are divided among holds, and each hold's total says which is next.

mod lines;
mod loss;
mod prepare;
mod run;

pub use lines::{Line, Payout};
pub use loss::Loss;

use protocol::{Address, Hash, Height, IdempotencyKey, NetworkId, OperationId, Reference, ShardId};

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
    /// The TypeScript SDK's plans lack it, as do those of format 5, and those that were written again with no archive.
    #[serde(skip_serializing_if = "Option::is_none")]
    origin: Option<Origin>,
}

/// Where the holds were made. After a recovery, that tells one that was lost from one that was closed.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Origin {
    network: NetworkId,
    blocks: Vec<(ShardId, Height)>,
    checksum: Hash,
}

impl Origin {
    fn new(network: NetworkId, blocks: Vec<(ShardId, Height)>, holds: &[OperationId]) -> Self {
        Self { checksum: lines::hash_of([protocol::codec::encode(&(network, &blocks, holds))]), network, blocks }
    }
}

impl Plan {
    fn new(account: Address, name: &str, hash: Hash, holds: Vec<OperationId>, origin: Option<Origin>) -> Self {
        let checksum = lines::hash_of([protocol::codec::encode(&(account, hash, &holds))]);
        Self { account, name: name.into(), hash, holds, checksum, origin }
    }

    /// Whether it is whole, and was made for these lines.
    pub fn is_for(&self, payout: &Payout) -> bool {
        let origin = self.origin.as_ref().map(|it| Origin::new(it.network, it.blocks.clone(), &self.holds));
        *self == Self::new(self.account, &self.name, payout.hash(&self.name), self.holds.clone(), origin)
    }

    /// I7: the idempotency key of each hold, with its id.
    pub fn keys(&self) -> impl Iterator<Item = (IdempotencyKey, OperationId)> {
        self.holds.iter().enumerate().map(|(part, &id)| (key_of_hold(self.hash, part), id))
    }

    /// That of each hold, if that network is known to have made them.
    fn blocks_in(&self, network: NetworkId) -> &[(ShardId, Height)] {
        self.origin.as_ref().filter(|it| it.network == network).map_or(&[], |it| &it.blocks)
    }
}

/// What the hold of that part bears.
fn reference_of(hash: Hash, part: usize) -> Reference {
    format!("payout {hash:.48}/{part}").parse().expect("it is short enough")
}

/// So it can be told from an archived hold.
fn key_of_hold(hash: Hash, part: usize) -> IdempotencyKey {
    IdempotencyKey::of_text(reference_of(hash, part).as_str())
}

/// `number` counts the part's debits from 0.
fn key_of_debit(hash: Hash, part: usize, number: usize) -> IdempotencyKey {
    IdempotencyKey::of_text(&format!("payout {hash}/{part}/{number}"))
}
