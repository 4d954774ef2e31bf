//! The topology file. It holds nothing secret.

use super::placement::{Crowding, Post, place};
use crate::{Derived, Government, OperatorKeys};
use anyhow::{Context, Result, ensure};
use node::contacts::is_endpoint;
use protocol::archives::{MIN_ARCHIVES, WAIVER};
use protocol::{Address, Bucket, FAULTS, Policy, PublicKey, Roles, Rules, SEATS};
use serde::Deserialize;
use std::collections::BTreeSet;
use std::path::Path;

const EXAMPLE: &str = include_str!("../../../../deploy/topology.toml");

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Topology {
    pub shards: u16,
    #[serde(default)]
    pub standbys: u16,
    pub(super) operators: Vec<Address>,
    pub(super) threshold: u32,
    /// V4: these have all roles...
    access_keys: Vec<Address>,
    /// ...these may read accounts...
    #[serde(default)]
    gateway_access_keys: Vec<Address>,
    /// ...and these only pay.
    #[serde(default)]
    paying_access_keys: Vec<Address>,
    /// N3: validators keep their logs for these.
    #[serde(default)]
    pub(super) archive_keys: Vec<Address>,
    /// Let validators drop blocks that fewer than two archives hold.
    #[serde(default)]
    lose_history: bool,
    /// Only those that the file names.
    #[serde(default, rename = "policy")]
    policy_settings: toml::Table,
    #[serde(skip)]
    pub(super) policy: Policy,
    /// A host's validators take the ports from here up...
    #[serde(default = "first_port")]
    pub(super) first_port: u16,
    /// ...and their metrics those from here up.
    #[serde(default = "first_monitor_port")]
    pub(super) first_monitor_port: u16,
    /// Accept a placement in which the loss of one host or site can stop a shard.
    #[serde(default)]
    allow_crowding: bool,
    /// Share the lead evenly after view changes too. Set it for every new network. It is off unless given, because it
    /// reorders the seats of one that has its keys already. See `journal/measurements/national-fleet.md`.
    #[serde(default)]
    pub(super) spread_successors: bool,
    pub(super) hosts: Vec<Host>,
    pub(super) kubernetes: Option<Kubernetes>,
    #[serde(skip)]
    pub(super) text: String,
    #[serde(skip)]
    posts: Vec<Post>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Host {
    /// What others dial: a host name or an IP address.
    pub name: String,
    pub site: String,
    /// The address to listen at, behind NAT or with IPv6.
    pub listen: Option<String>,
    #[serde(default)]
    pub runs: Option<Vec<Service>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Service {
    Validators,
    Gateway,
    Archive,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Kubernetes {
    pub namespace: String,
    pub image: String,
    pub storage_class: String,
    /// Of each validator's volume.
    pub storage_gib: u32,
    pub memory_mib: u32,
    pub millicores: u32,
}

fn first_port() -> u16 {
    7000
}

fn first_monitor_port() -> u16 {
    7500
}

impl Host {
    pub fn runs(&self, service: Service) -> bool {
        self.runs.as_deref().unwrap_or(&[Service::Validators]).contains(&service)
    }
}

impl Topology {
    pub fn read(path: &Path) -> Result<Self> {
        let read = || Self::parse(input::read_text(path)?);
        read().with_context(|| format!("cannot use the topology in {}", path.display()))
    }

    pub fn parse(text: String) -> Result<Self> {
        let mut topology: Self = toml::from_str(&text)?;
        topology.check_form()?;
        topology.policy = topology.policy_under(Rules::NEWEST)?;
        (topology.posts, topology.text) = (place(&topology)?, text);
        let Crowding { on_a_host, in_a_site } = topology.crowding();
        ensure!(
            on_a_host == 1 || topology.allow_crowding && topology.kubernetes.is_none(),
            "a shard would have {on_a_host} seats on one host. Give it {SEATS} hosts, or on plain machines set allow_crowding"
        );
        ensure!(
            in_a_site <= FAULTS || topology.allow_crowding,
            "a shard would have {in_a_site} seats in one site, and would stop with it. That takes four sites or more, \
             which have {SEATS} hosts when at most {FAULTS} of each are counted; or set allow_crowding"
        );
        Ok(topology)
    }

    /// Of a genesis with these rules. One of rules 4 was made with other defaults, and must still pass the check.
    pub(super) fn policy_under(&self, rules: Rules) -> Result<Policy> {
        let of_rules_4 = Policy { capacity_per_s: Policy::FORMAT_4_CAPACITY_PER_S, ..Policy::default() };
        let mut settings =
            toml::Table::try_from(if rules == Rules::V4 { of_rules_4 } else { Policy::for_new_networks() })?;
        settings.extend(self.policy_settings.clone());
        // Hosts are started one after another, and the late ones must not lose their seats meanwhile.
        Ok(Policy { paused: true, ..settings.try_into().context("`policy` is wrong")? })
    }

    /// Every access key, with its roles.
    pub(super) fn roles(&self) -> Vec<(PublicKey, Roles)> {
        let lists = [
            (&self.access_keys, Roles::ALL),
            (&self.gateway_access_keys, Roles::READ),
            (&self.paying_access_keys, Roles::NONE),
        ];
        lists.into_iter().flat_map(|(list, roles)| list.iter().map(move |address| (address.0, roles))).collect()
    }

    /// Refuses keys that cannot be the operators' own. With the example's, nobody could ever command the network or
    /// connect to it, and its validators would fill their disks for an archive that cannot exist.
    pub fn check_keys(&self) -> Result<()> {
        let lists = [
            ("operators", &self.operators),
            ("access_keys", &self.access_keys),
            ("gateway_access_keys", &self.gateway_access_keys),
            ("paying_access_keys", &self.paying_access_keys),
            ("archive_keys", &self.archive_keys),
        ];
        let mut flaws = Vec::new();
        for (list, addresses) in lists {
            for &address in addresses {
                if EXAMPLE.contains(&address.to_string()) {
                    flaws.push(format!("`{list}` has {address:.16}… from the example, whose secret you do not have"));
                } else if let Some(account) = Derived::of(address) {
                    flaws.push(format!("`{list}` has the demo account {account}, whose secret anyone can work out"));
                }
            }
        }
        ensure!(
            flaws.is_empty(),
            "the topology has keys that are not yours. Replace each with an address that `ridgeline keygen` prints:\n  {}",
            flaws.join("\n  ")
        );
        Ok(())
    }

    /// Governance's seats, then each shard's, then the standbys.
    pub fn posts(&self) -> &[Post] {
        &self.posts
    }

    pub fn crowding(&self) -> Crowding {
        Crowding::of(&self.posts)
    }

    pub(super) fn running(&self, service: Service) -> Vec<&Host> {
        self.hosts.iter().filter(|host| host.runs(service)).collect()
    }

    /// N3: the host of each archive, in the order of their keys.
    pub(super) fn archives(&self) -> Vec<&Host> {
        self.running(Service::Archive).into_iter().take(self.archive_keys.len().max(1)).collect()
    }

    /// As the genesis lists them.
    pub(super) fn listed_archives(&self) -> Vec<PublicKey> {
        keys(&self.archive_keys).into_iter().chain(self.lose_history.then_some(*WAIVER)).collect()
    }

    /// What could lose history, or fill the validators' disks.
    pub fn archive_warning(&self) -> Option<&'static str> {
        match (self.archive_keys.len(), self.archives().len()) {
            (..MIN_ARCHIVES, _) if !self.lose_history => Some(
                "`archive_keys` has fewer than two keys, so the validators of a real network will keep every block, and \
                 refuse transfers once their disks fill. List two, each for a host of its own, or accept that \
                 history can be lost with `lose_history = true`",
            ),
            (keys, run) if run < keys => Some(
                "fewer hosts run an archive than `archive_keys` has keys. Run the others yourself, or the validators' disks \
                 will fill",
            ),
            (_, run) if run < self.running(Service::Archive).len() => Some(
                "more hosts run an archive than `archive_keys` has keys. Each archive takes one, so the last get none",
            ),
            _ => None,
        }
    }

    pub(super) fn government(&self) -> Government {
        let operators = OperatorKeys::Given(keys(&self.operators));
        Government {
            operators,
            threshold: self.threshold,
            policy: self.policy.clone(),
            archives: self.listed_archives(),
            ..Government::default()
        }
    }

    /// Names end up in file names, units and manifests, so only plain ones pass.
    fn check_form(&self) -> Result<()> {
        ensure!((1..=Bucket::COUNT).contains(&self.shards.into()), "a network has from 1 to {} shards", Bucket::COUNT);
        self.government().check()?;
        ensure!(!self.access_keys.is_empty(), "without an access key no client can connect; see `ridgeline keygen`");
        ensure!(!self.running(Service::Validators).is_empty(), "no host runs validators");
        let mut names = BTreeSet::new();
        for Host { name, site, listen, .. } in &self.hosts {
            for address in [name].into_iter().chain(listen) {
                let is_address = is_endpoint(&format!("{address}:1")) && !address.starts_with(['.', '-']);
                ensure!(is_address, "`{address}` is neither a host name nor an IP address");
            }
            ensure!(names.insert(name), "the host {name} is listed twice");
            ensure!(is_label(site), "the site `{site}` is not up to 63 small letters, digits and hyphens");
        }
        if let Some(Kubernetes { namespace, image, storage_class, .. }) = &self.kubernetes {
            ensure!(
                is_label(namespace),
                "the namespace `{namespace}` is not up to 63 small letters, digits and hyphens"
            );
            for name in [image, storage_class] {
                let is_plain = name.chars().all(|c| c.is_ascii_alphanumeric() || "-._/:@".contains(c));
                ensure!(is_plain && !name.is_empty(), "`{name}` is no name of an image or a storage class");
            }
        }
        Ok(())
    }
}

pub(super) fn keys(addresses: &[Address]) -> Vec<PublicKey> {
    addresses.iter().map(|address| address.0).collect()
}

fn is_label(text: &str) -> bool {
    let is_plain = text.chars().all(|c| c.is_ascii_lowercase() || c.is_ascii_digit() || c == '-');
    is_plain && (1..64).contains(&text.len()) && !text.starts_with('-') && !text.ends_with('-')
}
