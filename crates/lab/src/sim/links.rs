//! What `net` does for a validator's process: links to the peers on its roster, and connections from gates.

use super::machine::{Machine, Role};
use super::mix::ms;
use super::network::{Packet, Party};
use super::world::World;
use protocol::wire::{ConsensusMessage, MAX_FRAME_BYTES, PeerMessage, Reply};
use protocol::{Moment, PublicKey};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use validator::{ClientId, Input, Roster};

/// A refused dial is tried again no sooner than this.
const REDIAL_PAUSE: Duration = ms(50);

#[derive(Default)]
pub struct Links {
    /// N1: a link needs each end to be on the other's. It never lists the validator itself.
    roster: BTreeSet<PublicKey>,
    /// The life of each machine to which it has a link.
    peers: BTreeMap<usize, u32>,
    refused_at: BTreeMap<usize, Moment>,
    /// The gate behind each connection.
    clients: BTreeMap<ClientId, usize>,
    past_clients: BTreeSet<ClientId>,
}

impl Links {
    fn lists(&self, key: &PublicKey) -> bool {
        self.roster.contains(key)
    }
}

impl World {
    /// Links of keys that are no longer listed are closed.
    pub fn set_roster(&mut self, index: usize, roster: &Roster) {
        let Some(mut links) = self.machines[index].process.as_mut().map(|it| std::mem::take(&mut it.links)) else {
            return;
        };
        let key = |machine: usize| self.machines[machine].who.key;
        let listed = roster.validators.iter().map(|member| member.key).chain(roster.departed.iter().copied());
        links.roster = listed.filter(|&it| it != key(index)).collect();
        let peers = links.peers.extract_if(.., |&peer, _| !links.roster.contains(&key(peer))).collect();
        self.machines[index].process.as_mut().expect("it is running").links = links;
        self.close_links(index, Links { peers, ..Links::default() });
    }

    /// Closes every connection of a running process.
    pub fn reset_links(&mut self, index: usize) {
        let Some(process) = &mut self.machines[index].process else { return };
        let (peers, clients) = (std::mem::take(&mut process.links.peers), std::mem::take(&mut process.links.clients));
        self.close_links(index, Links { peers, clients, ..Links::default() });
    }

    /// Both ends notice, if they are running.
    pub fn close_links(&mut self, index: usize, Links { peers, clients, .. }: Links) {
        let (from, life) = (Party::Machine(index), self.machines[index].life);
        for peer in peers.into_keys() {
            self.give(index, Input::LinkDown(self.machines[peer].who.key));
            self.transmit(from, Party::Machine(peer), Packet::Closed { life });
        }
        for (client, gate) in clients {
            self.give(index, Input::Disconnected(client));
            self.transmit(from, Party::Gate(gate), Packet::HangUp(client));
        }
    }

    pub fn send_to_peers(&mut self, index: usize, keys: Vec<PublicKey>, message: &PeerMessage) {
        let Machine { who, life, process: Some(process), .. } = &self.machines[index] else { return };
        let holders = keys.iter().filter(|key| process.links.lists(key)).filter_map(|key| self.holders.get(key));
        let peers: Vec<_> = holders.flatten().map(|&peer| (peer, process.links.peers.get(&peer).copied())).collect();
        let life = *life;
        let Some(message) = self.frame(who.role, message, MAX_FRAME_BYTES) else { return };
        for (peer, to_life) in peers {
            let packet = Packet::Peer { life, to_life, message: message.clone() };
            self.transmit(Party::Machine(index), Party::Machine(peer), packet);
        }
    }

    pub fn send_to_client(&mut self, index: usize, client: ClientId, reply: &Reply) {
        let Machine { who, process: Some(process), .. } = &self.machines[index] else { return };
        if let Some(&gate) = process.links.clients.get(&client)
            && let Some(reply) = self.frame(who.role, reply, MAX_FRAME_BYTES)
        {
            self.transmit(Party::Machine(index), Party::Gate(gate), Packet::Reply(client, reply));
        }
    }

    pub fn reach_machine(&mut self, index: usize, from: Party, packet: Packet) {
        let Machine { has_power, life, ref process, .. } = self.machines[index];
        let lists = |peer: usize| process.as_ref().is_some_and(|it| it.links.lists(&self.machines[peer].who.key));
        let refusal = match (from, packet) {
            // Its link led to an earlier process, and the new one never sees it.
            (_, Packet::Peer { to_life: Some(old), .. }) if old != life => Packet::Closed { life: old },
            (Party::Machine(peer), packet) if lists(peer) => return self.hear_peer(index, peer, packet),
            (Party::Gate(gate), packet) if process.is_some() => return self.hear_gate(index, gate, packet),
            (_, Packet::Peer { .. }) => Packet::Closed { life },
            (_, Packet::Dial(client) | Packet::Request(client, _)) => Packet::HangUp(client),
            _ => return,
        };
        if has_power {
            self.transmit(Party::Machine(index), from, refusal);
        }
    }

    fn hear_peer(&mut self, index: usize, peer: usize, packet: Packet) {
        let (key, now, Machine { who, life: ours, .. }) =
            (self.machines[peer].who.key, self.now(), &self.machines[index]);
        let (role, ours) = (who.role, *ours);
        let process = self.machines[index].process.as_mut().expect("it is running");
        let linked = process.links.peers.get(&peer).copied();
        match packet {
            Packet::Closed { life } if linked <= Some(life) => {
                let is_news = process.links.refused_at.get(&peer).is_none_or(|&at| now.since(at) >= REDIAL_PAUSE);
                if process.links.peers.remove(&peer).is_some() || is_news {
                    process.links.refused_at.insert(peer, now);
                    self.give(index, Input::LinkDown(key));
                }
            }
            Packet::Peer { life, .. } | Packet::Accepted { life } if linked < Some(life) => {
                process.links.peers.insert(peer, life);
                linked.inspect(|_| self.give(index, Input::LinkDown(key)));
                self.give(index, Input::LinkUp(key));
                self.transmit(Party::Machine(index), Party::Machine(peer), Packet::Accepted { life: ours });
            }
            _ => {}
        }
        if let Packet::Peer { mut message, .. } = packet {
            // Or the roll call would expose each twin as an old disk, and they would stop being twins.
            if let PeerMessage::Consensus(ConsensusMessage::RollAnswer(answer)) = &mut message
                && (role == Role::Twin || self.mix.has_many_old_disks)
            {
                (answer.ballots, answer.report) = Default::default();
            }
            self.give(index, Input::Message(key, message));
        }
    }

    fn hear_gate(&mut self, index: usize, gate: usize, packet: Packet) {
        let process = self.machines[index].process.as_mut().expect("it is running");
        match packet {
            Packet::Dial(client) if process.links.past_clients.insert(client) => {
                process.links.clients.insert(client, gate);
                self.give(index, Input::Connected(client, protocol::fixtures::access_key().public()));
            }
            Packet::Request(client, request) if process.links.clients.contains_key(&client) => {
                self.give(index, Input::Request(client, request));
            }
            Packet::Request(client, _) => {
                self.transmit(Party::Machine(index), Party::Gate(gate), Packet::HangUp(client))
            }
            Packet::HangUp(client) if process.links.clients.remove(&client).is_some() => {
                self.give(index, Input::Disconnected(client));
            }
            _ => {}
        }
    }
}
