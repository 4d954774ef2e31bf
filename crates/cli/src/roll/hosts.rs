//! How many validators of one host restart together. Each takes half a core to load its state, and fares wait once
//! the host has none to spare. See `journal/decisions/deploying.md`.

use protocol::Member;
use std::collections::BTreeMap;
use std::sync::{Condvar, Mutex, MutexGuard};

/// At rush hour's density, so many leave about half a core idle.
const VALIDATORS_PER_RESTART: usize = 32;

#[derive(Default)]
pub struct Hosts {
    restarting: Mutex<BTreeMap<String, usize>>,
    turn_ended: Condvar,
}

/// Leave to restart one validator of a host.
pub struct Turn<'a> {
    hosts: &'a Hosts,
    host: String,
}

impl Hosts {
    /// Waits until the host of `member` has room. Says too whether it has had to wait.
    pub fn take_turn<'a>(&self, member: &Member, all: impl Iterator<Item = &'a Member>) -> (Turn<'_>, bool) {
        let host = host_and_port(member).0;
        let most = (all.filter(|other| host_and_port(other).0 == host).count() / VALIDATORS_PER_RESTART).max(1);
        let is_full = |restarting: &mut BTreeMap<String, usize>| restarting.get(host).is_some_and(|&it| it >= most);
        let mut restarting = self.restarting();
        let was_full = is_full(&mut restarting);
        let mut restarting = self.turn_ended.wait_while(restarting, is_full).expect("counting does not panic");
        *restarting.entry(host.into()).or_default() += 1;
        (Turn { hosts: self, host: host.into() }, was_full)
    }

    fn restarting(&self) -> MutexGuard<'_, BTreeMap<String, usize>> {
        self.restarting.lock().expect("counting does not panic")
    }
}

impl Turn<'_> {
    pub fn covers(&self, member: &Member) -> bool {
        self.host == host_and_port(member).0
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        *self.hosts.restarting().get_mut(&self.host).expect("it was counted") -= 1;
        self.hosts.turn_ended.notify_all();
    }
}

pub fn host_and_port(Member { endpoint, .. }: &Member) -> (&str, &str) {
    endpoint.rsplit_once(':').unwrap_or((endpoint, ""))
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::SecretKey;
    use std::thread;
    use std::time::Duration;

    #[test]
    fn a_host_restarts_one_validator_in_32_and_at_least_one() {
        let key = SecretKey::derived("validator", 0).public();
        let on = |host, count| (0..count).map(move |port| Member { key, endpoint: format!("{host}:{port}") });
        let (all, hosts) = (Vec::from_iter(on("small", 7).chain(on("[::1]", 70))), Hosts::default());
        let mut turns = Vec::new();
        for (member, room) in [(&all[0], 1), (&all[7], 2)] {
            turns.extend((0..room).map(|_| hosts.take_turn(member, all.iter())));
            thread::scope(|scope| {
                let one_more = scope.spawn(|| hosts.take_turn(member, all.iter()));
                thread::sleep(Duration::from_millis(100));
                assert!(!one_more.is_finished());
                turns.pop();
                turns.push(one_more.join().unwrap());
            });
        }
    }
}
