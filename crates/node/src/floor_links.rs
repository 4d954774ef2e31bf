//! R7: after a general power cut every validator dials every other for its floor. N2 allows links only as they are needed,
//! so those that have carried nothing else are closed again.

use protocol::wire::{FloorMessage, PeerMessage};
use protocol::{Moment, PublicKey};
use std::collections::HashSet;
use std::time::Duration;

/// After our last call. A validator that is still in doubt calls more often than this.
const LINGER: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(crate) struct FloorLinks {
    /// Empty at all other times, so that a fare pays nothing for this.
    dialled: HashSet<PublicKey>,
    called_at: Moment,
}

impl FloorLinks {
    pub fn sending(
        &mut self,
        to: PublicKey,
        message: &PeerMessage,
        is_up: impl FnOnce() -> bool,
        now: impl FnOnce() -> Moment,
    ) {
        if let PeerMessage::Floor(FloorMessage::Call { .. }) = message {
            self.called_at = now();
            self.dialled.extend((!is_up()).then_some(to));
        }
        self.carried(to, message);
    }

    pub fn carried(&mut self, peer: PublicKey, message: &PeerMessage) {
        if !self.dialled.is_empty() && !matches!(message, PeerMessage::Floor(_)) {
            self.dialled.remove(&peer);
        }
    }

    pub fn take_unneeded(&mut self, now: Moment) -> Vec<PublicKey> {
        let is_over = !self.dialled.is_empty() && now.since(self.called_at) > LINGER;
        if is_over { self.dialled.drain().collect() } else { Vec::new() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::ShardId;

    #[test]
    fn only_a_link_that_was_dialled_for_a_floor_and_has_carried_nothing_else_is_closed() {
        let [idle, older, used] = [1, 2, 3].map(|byte| PublicKey([byte; 32]));
        let call = PeerMessage::Floor(FloorMessage::Call { shard: ShardId(0), nonce: [0; 16] });
        let mut links = FloorLinks::default();
        [idle, older, used].into_iter().for_each(|key| links.sending(key, &call, || key == older, || Moment(0)));
        links.carried(idle, &call);
        links.carried(used, &PeerMessage::Forward(Vec::new()));
        assert_eq!(links.take_unneeded(Moment(0) + LINGER), []);
        assert_eq!(links.take_unneeded(Moment(0) + 2 * LINGER), [idle]);
    }
}
