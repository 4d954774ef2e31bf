//! How far everyone is from one validator. It knows a validator's site by the genesis, and a gate's by its access key.

use crate::workload::{Party, Sites};
use protocol::wire::CONNECTION_BITS;
use protocol::{Directory, PublicKey, Seat, SecretKey};
use std::collections::BTreeMap;
use std::time::Duration;
use validator::{ClientId, Input, Output};

/// The access key of the gates in any site but the first, which has the network's own. Like the wallets' keys, it is public.
pub fn access_key_of_site(site: usize) -> SecretKey {
    SecretKey::derived("site", site as u64)
}

/// One way.
#[derive(Clone, Debug, Default)]
pub struct Distances {
    /// To the first site, and so to whoever is not listed.
    usual: Duration,
    validators: BTreeMap<PublicKey, Duration>,
    /// By the start of the access key.
    clients: BTreeMap<u64, Duration>,
}

impl Distances {
    /// A validator that `genesis` does not list is in the first site, with the first gate.
    pub fn new(sites: &Sites, genesis: &Directory, own: PublicKey) -> Self {
        let seated = genesis.committees.iter().flat_map(|it| Seat::all().map(|seat| (it.key(seat), Party::Seat(seat))));
        let standbys = genesis.standbys.iter().enumerate().map(|(number, it)| (it.key, Party::Standby(number)));
        let parties: BTreeMap<_, _> = seated.chain(standbys).collect();
        let us = parties.get(&own).copied().unwrap_or(Party::Gate(0));
        let to = |party| sites.one_way(us, party);
        let start_of = |key: PublicKey| {
            u64::from_le_bytes(*key.0.first_chunk().expect("a key has 32 bytes")) << CONNECTION_BITS >> CONNECTION_BITS
        };
        let gates = |site| (start_of(access_key_of_site(site).public()), to(Party::Gate(site)));
        let usual = to(Party::Gate(0));
        Self {
            usual,
            validators: parties.iter().map(|(&key, &party)| (key, to(party))).filter(|it| it.1 != usual).collect(),
            clients: (1..sites.count()).map(gates).collect(),
        }
    }

    #[cfg(test)]
    pub fn uniform(one_way: Duration) -> Self {
        Self { usual: one_way, ..Self::default() }
    }

    pub fn are_all_zero(&self) -> bool {
        self.usual.is_zero() && self.validators.is_empty() && self.clients.values().all(Duration::is_zero)
    }

    pub fn of_sender(&self, input: &Input) -> Duration {
        match input {
            Input::Message(peer, _) | Input::LinkUp(peer) | Input::LinkDown(peer) => self.of_validator(peer),
            Input::Connected(client, _) | Input::Request(client, _) | Input::Disconnected(client) => {
                self.of_client(client)
            }
            _ => Duration::ZERO,
        }
    }

    /// One output for each distance that it has to go.
    pub fn split(&self, output: Output) -> Vec<(Duration, Output)> {
        match output {
            Output::Send(peers, message) if !self.validators.is_empty() => {
                let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
                peers.into_iter().for_each(|peer| groups.entry(self.of_validator(&peer)).or_default().push(peer));
                groups.into_iter().map(|(one_way, peers)| (one_way, Output::Send(peers, message.clone()))).collect()
            }
            Output::Reply(client, _) => vec![(self.of_client(&client), output)],
            _ => vec![(self.usual, output)],
        }
    }

    fn of_validator(&self, key: &PublicKey) -> Duration {
        self.validators.get(key).copied().unwrap_or(self.usual)
    }

    fn of_client(&self, client: &ClientId) -> Duration {
        self.clients.get(&(client.0 >> CONNECTION_BITS)).copied().unwrap_or(self.usual)
    }
}
