//! M7: connections are cheap, so those of one access key that send forged signatures share one allowance for them.

use super::allowance::{ClientRateLimit, Work};
use crate::ClientId;
use protocol::Moment;
use std::collections::{BTreeMap, BTreeSet};

/// By access key.
#[derive(Default)]
pub struct Forgers(BTreeMap<u64, OfOneKey>);

#[derive(Default)]
struct OfOneKey {
    allowance: ClientRateLimit,
    /// Those that have forged since the allowance was last whole.
    connections: BTreeSet<ClientId>,
}

impl Forgers {
    pub fn charge(&mut self, client: ClientId, now: Moment) {
        let OfOneKey { allowance, connections } = self.0.entry(client.key()).or_default();
        if allowance.is_untouched(now) {
            connections.clear();
        }
        allowance.charge(Work::Forgery, now);
        connections.insert(client);
    }

    /// Its transfers are checked as they arrive, so that they spoil no batch.
    pub fn suspects(&self, client: ClientId, now: Moment) -> bool {
        self.allowance_of(client).is_some_and(|allowance| !allowance.is_untouched(now))
    }

    /// Its transfers are turned away unchecked.
    pub fn bars(&self, client: ClientId, now: Moment) -> bool {
        self.allowance_of(client).is_some_and(|allowance| allowance.is_spent(now))
    }

    fn allowance_of(&self, client: ClientId) -> Option<&ClientRateLimit> {
        self.0.get(&client.key()).filter(|it| it.connections.contains(&client)).map(|it| &it.allowance)
    }

    pub fn sweep(&mut self, is_connected: impl Fn(&ClientId) -> bool, now: Moment) {
        self.0.retain(|_, it| !it.allowance.is_untouched(now));
        self.0.values_mut().for_each(|it| it.connections.retain(&is_connected));
    }
}
