//! The invariant `frames`. Messages cross the simulated network as they would a link: encoded, within the limit on a
//! frame, and decoded again. A link drops what is too large and closes on what is malformed, however often it is resent.

use super::machine::Role;
use super::world::World;
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::codec;

impl World {
    /// The message as its receiver gets it. Only a traitor may send one that nobody can receive.
    pub fn frame<T: BorshSerialize + BorshDeserialize>(
        &mut self,
        sender: Role,
        message: &T,
        limit: usize,
    ) -> Option<T> {
        let bytes = codec::encode(message);
        let received = match codec::decode(&bytes) {
            Ok(_) if bytes.len() > limit => Err(format!("a frame of {} bytes, where {limit} may pass", bytes.len())),
            decoded => decoded.map_err(|why| why.to_string()),
        };
        if let (Role::Honest, Err(why)) = (sender, &received) {
            self.checks.fail("frames", format!("someone honest has sent {why}"));
        }
        received.ok()
    }
}
