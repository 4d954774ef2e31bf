//! U2: a shard's rules, and all its state that came after rules 4.

use borsh::{BorshDeserialize, BorshSerialize};

/// The bookkeeping root covers it, and it ends a snapshot's head.
pub(crate) type Extension = protocol::Extension<Added>;

/// A switch begins with the default, and so does an added shard. Every block hashes all of it, so keep it small.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Added {
    /// R9: a transfer has run, and no stream has grown in its block or since.
    pub owes_mark: bool,
}
