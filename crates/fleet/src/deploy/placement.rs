//! Which validator runs where. G3's rule holds from the genesis on: a shard has one seat on a host, and two in a site.
//! Within that, hosts get equal numbers of validators, of first leaders, and if asked of their successors.

use super::topology::{Host, Service, Topology};
use crate::ValidatorId;
use anyhow::{Context, Result, ensure};
use protocol::{FAULTS, SEATS};
use std::cmp::Reverse;
use std::net::Ipv4Addr;

/// One validator's place.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Post {
    pub id: ValidatorId,
    /// Under Kubernetes only the site is binding, and the scheduler chooses the host.
    pub host: String,
    pub site: String,
    /// What others dial, and where its metrics are.
    pub endpoint: String,
    pub monitor: String,
    /// The same two, as it listens for them.
    pub(super) listen: String,
    pub(super) listen_for_monitor: String,
}

/// The most seats that any one shard has...
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Crowding {
    pub on_a_host: usize,
    pub in_a_site: usize,
}

impl Crowding {
    pub(super) fn of(posts: &[Post]) -> Self {
        let seated: Vec<_> = posts.iter().filter(|post| matches!(post.id, ValidatorId::Seated(..))).collect();
        let most = |place: fn(&Post) -> &str| {
            let most_in = |shard: &[&Post]| {
                shard.iter().map(|post| shard.iter().filter(|other| place(other) == place(post)).count()).max()
            };
            seated.chunks(SEATS).filter_map(most_in).max().unwrap_or(0)
        };
        Self { on_a_host: most(|post| &post.host), in_a_site: most(|post| &post.site) }
    }
}

/// The hosts, by their places in the file, with what each has been given so far.
struct Dealer<'a> {
    hosts: Vec<&'a Host>,
    validators: Vec<usize>,
    leaders: Vec<usize>,
}

pub(super) fn place(topology: &Topology) -> Result<Vec<Post>> {
    let hosts = topology.running(Service::Validators);
    let mut dealer = Dealer { validators: vec![0; hosts.len()], leaders: vec![0; hosts.len()], hosts };
    let mut chosen: Vec<_> = (0..=topology.shards).flat_map(|_| dealer.committee()).collect();
    if topology.spread_successors {
        dealer.spread_successors(chosen.as_chunks_mut().0);
    }
    chosen.extend(dealer.standbys(topology.standbys.into()));

    let mut taken = vec![0; dealer.hosts.len()];
    let ids = ValidatorId::all(topology.shards.into(), topology.standbys.into());
    let post = |(id, host): (_, usize)| {
        taken[host] += 1;
        post(topology, id, dealer.hosts[host], taken[host] - 1)
    };
    ids.into_iter().zip(chosen).map(post).collect()
}

impl Dealer<'_> {
    fn committee(&mut self) -> Vec<usize> {
        let mut chosen = Vec::new();
        for _ in 0..SEATS {
            let cost = |&host: &usize| {
                let (on_it, in_its_site) =
                    (chosen.iter().filter(|&&it| it == host).count(), self.in_site(host, &chosen));
                (on_it, in_its_site.saturating_sub(FAULTS - 1), self.validators[host], in_its_site)
            };
            let host = (0..self.hosts.len()).min_by_key(cost).expect("there is a host");
            self.validators[host] += 1;
            chosen.push(host);
        }
        self.in_leading_order(chosen)
    }

    /// L1: leadership goes from seat to seat. If a site is lost with the leader, the next seat should be elsewhere.
    fn in_leading_order(&mut self, mut left: Vec<usize>) -> Vec<usize> {
        let first = (0..left.len()).min_by_key(|&index| self.leaders[left[index]]).expect("there are seats");
        let mut seats = vec![left.remove(first)];
        self.leaders[seats[0]] += 1;
        while let Some(&last) = seats.last().filter(|_| !left.is_empty()) {
            let cost = |&index: &usize| {
                let host = left[index];
                (self.in_site(host, &[last]), Reverse(self.in_site(host, &left) + self.in_site(host, &seats[..1])))
            };
            let next = (0..left.len()).min_by_key(cost).expect("one is left");
            seats.push(left.remove(next));
        }
        seats
    }

    /// A view change makes the next seat lead, so a host should have each seat about equally often. Seats of one shard
    /// change places for as long as that evens the counts, and puts no more neighbours into one site.
    fn spread_successors(&self, committees: &mut [[usize; SEATS]]) {
        let mut held = vec![[0; SEATS]; self.hosts.len()];
        committees.iter().flat_map(|seats| seats.iter().enumerate()).for_each(|(seat, &host)| held[host][seat] += 1);
        let pairs = || (0..SEATS).flat_map(|a| (0..=a).map(move |b| (a, b)));
        let mut is_settled = false;
        while !std::mem::replace(&mut is_settled, true) {
            for seats in committees.iter_mut() {
                (0..SEATS).for_each(|seat| held[seats[seat]][seat] -= 1);
                let cost = |order: &[usize; SEATS]| -> (usize, usize) {
                    let neighbours = (0..SEATS).map(|seat| self.in_site(order[seat], &[order[(seat + 1) % SEATS]]));
                    (neighbours.sum(), (0..SEATS).map(|seat| held[order[seat]][seat]).sum())
                };
                let changed = |turn, (a, b)| {
                    let mut order = *seats;
                    order.swap(a, b);
                    order.rotate_left(turn);
                    order
                };
                // The first is the order as it is, which wins a tie.
                let orders = (0..SEATS).flat_map(|turn| pairs().map(move |pair| changed(turn, pair)));
                let best = orders.min_by_key(cost).expect("there are seats");
                is_settled &= std::mem::replace(seats, best) == best;
                (0..SEATS).for_each(|seat| held[seats[seat]][seat] += 1);
            }
        }
    }

    /// Evenly over the sites, since a standby suits best the shards that have lost a seat in its own.
    fn standbys(&mut self, count: usize) -> Vec<usize> {
        let mut chosen = Vec::new();
        for _ in 0..count {
            let cost = |&host: &usize| (self.in_site(host, &chosen), self.validators[host]);
            let host = (0..self.hosts.len()).min_by_key(cost).expect("there is a host");
            self.validators[host] += 1;
            chosen.push(host);
        }
        chosen
    }

    fn in_site(&self, of: usize, among: &[usize]) -> usize {
        among.iter().filter(|&&host| self.hosts[host].site == self.hosts[of].site).count()
    }
}

/// `number` counts the validators of that host.
fn post(topology: &Topology, id: ValidatorId, host: &Host, number: usize) -> Result<Post> {
    let (address, listen, number) = match &topology.kubernetes {
        Some(kubernetes) => (format!("{id}.{}.svc", kubernetes.namespace), "0.0.0.0", 0),
        // On its own host, a name often stands for a loopback address.
        None if host.name.parse::<Ipv4Addr>().is_err() && !host.name.starts_with('[') => {
            (host.name.clone(), host.listen.as_deref().unwrap_or("0.0.0.0"), number)
        }
        None => (host.name.clone(), host.listen.as_deref().unwrap_or(&host.name), number),
    };
    let room = topology.first_port.abs_diff(topology.first_monitor_port);
    ensure!(number < room.into(), "{} needs more ports than lie between first_port and first_monitor_port", host.name);
    let port = |first: u16| {
        let port = first.checked_add(number as u16).filter(|_| first > 0);
        port.with_context(|| format!("the ports of {}, from {first} up, are not all within 1 to 65535", host.name))
    };
    let (port, monitor_port) = (port(topology.first_port)?, port(topology.first_monitor_port)?);
    Ok(Post {
        id,
        host: host.name.clone(),
        site: host.site.clone(),
        endpoint: format!("{address}:{port}"),
        monitor: format!("{address}:{monitor_port}"),
        listen: format!("{listen}:{port}"),
        listen_for_monitor: format!("{listen}:{monitor_port}"),
    })
}
