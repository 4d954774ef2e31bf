//! N1: each host makes its own keys; anyone assembles the genesis from their public halves; each host checks it.

use super::topology::keys;
use super::{Post, Topology};
use crate::create::{self, Founding, config_of};
use crate::network::VALIDATORS_FOLDER;
use crate::{Accounts, Network, OnProgress, Tuning, ValidatorId};
use anyhow::{Context, Result, bail, ensure};
use node::NodeConfig;
use protocol::{Constitution, Genesis, Member, Operators, Placement, PublicKey, ShardId, gist};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::SystemTime;

/// The validators that share one network folder.
#[derive(Clone, Debug)]
pub enum Part {
    Host(String),
    /// By name. Under Kubernetes each has a volume of its own.
    Validator(String),
}

/// All that leaves a host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Introduced {
    pub validator: String,
    pub endpoint: String,
    pub key: PublicKey,
}

impl Part {
    fn posts<'a>(&self, topology: &'a Topology) -> Result<Vec<&'a Post>> {
        let (name, is_ours): (_, fn(&Post, &str) -> bool) = match self {
            Self::Host(host) => (host, |post, host| post.host == host),
            Self::Validator(name) => (name, |post, name| post.id.to_string() == name),
        };
        let posts: Vec<_> = topology.posts().iter().filter(|post| is_ours(post, name)).collect();
        ensure!(!posts.is_empty(), "the topology has no validator for `{name}`; `ridgeline deploy plan` lists them");
        Ok(posts)
    }
}

/// Makes the folders and keys that are missing, so it can be run again. No key is ever replaced.
pub fn make_keys(topology: &Topology, part: &Part, dir: &Path) -> Result<Vec<Introduced>> {
    let tuning = Tuning::for_fleet().rated_for(&topology.policy);
    let introduce = |post: &Post| {
        let folder = dir.join(VALIDATORS_FOLDER).join(post.id.to_string());
        let key = if folder.join(node::KEY_FILE).exists() {
            let listen = NodeConfig::load(&folder)?.listen;
            ensure!(listen == post.listen, "{} was made for {listen}, from another topology", folder.display());
            node::key_file::read(&folder.join(node::KEY_FILE))?.public()
        } else if Network::open(dir).is_ok() {
            bail!("{} has no key, and the genesis is made: a new validator comes in by `ridgeline standby`", post.id)
        } else {
            let monitor = Some(post.listen_for_monitor.clone());
            node::create(&folder, &NodeConfig { monitor, ..config_of(post.id, &post.listen, &tuning) })?
        };
        Ok(Introduced { validator: post.id.to_string(), endpoint: post.endpoint.clone(), key })
    };
    part.posts(topology)?.into_iter().map(introduce).collect()
}

/// Makes a folder with the genesis and the opening balances, and no secret.
pub fn assemble(
    topology: &Topology,
    introduced: &[Introduced],
    accounts: &Accounts,
    dir: &Path,
    progress: OnProgress,
) -> Result<Network> {
    let members = members(topology, introduced)?;
    let constitution = constitution(topology, &members);
    let founding = Founding {
        standbys: topology.standbys.into(),
        members,
        access_keys: topology.roles(),
        archives: topology.listed_archives(),
        constitution,
    };
    create::in_new_folder(dir, topology.shards.into(), accounts, progress, || Ok(founding))
}

fn members(topology: &Topology, introduced: &[Introduced]) -> Result<Vec<Member>> {
    let mut by_name = BTreeMap::new();
    for one in introduced {
        let earlier = by_name.insert(one.validator.as_str(), one);
        ensure!(
            earlier.is_none_or(|earlier| earlier == one),
            "{} has been given two different keys",
            gist(&one.validator)
        );
    }
    let member = |Post { id, host, endpoint, .. }: &Post| {
        let one = by_name.remove(id.to_string().as_str());
        let one = one.with_context(|| format!("no key is given for {id}; run `ridgeline deploy keys` on {host}"))?;
        ensure!(
            one.endpoint == *endpoint,
            "the key of {id} was made for {}, from another topology",
            gist(&one.endpoint)
        );
        Ok(Member { key: one.key, endpoint: endpoint.clone() })
    };
    let members = topology.posts().iter().map(member).collect::<Result<_>>()?;
    match by_name.into_keys().next() {
        Some(stranger) => bail!("a key is given for {}, which this topology does not have", gist(stranger)),
        None => Ok(members),
    }
}

fn constitution(topology: &Topology, members: &[Member]) -> Constitution {
    Constitution {
        operators: Operators { keys: keys(&topology.operators), threshold: topology.threshold },
        policy: topology.policy.clone(),
        sites: members.iter().zip(topology.posts()).map(|(member, post)| (member.key, post.site.clone())).collect(),
    }
}

/// Whether the genesis in `dir` is that of the topology, seats this part's own keys, and has its opening balances there.
/// If every host finds it so of one genesis, whoever assembled it has slipped in no key.
pub fn check(topology: &Topology, part: &Part, dir: &Path) -> Result<Network> {
    let network = Network::open(dir)?;
    let Genesis { directory, openings, constitution: found, time, .. } = &**network.genesis();
    let same_size = (openings.len(), directory.standbys.len()) == (topology.shards.into(), topology.standbys.into());
    ensure!(same_size, "the genesis has other numbers of shards or standbys than the topology");
    ensure!(
        directory.placement == Placement::even(openings.len()),
        "the genesis does not share out the buckets evenly"
    );
    // M3: every expiry before its time is closed, so no fare or command would run until then.
    ensure!(!time.is_in_future(SystemTime::now().into()), "the genesis is dated ahead of this machine's clock");
    let members: Vec<_> = topology.posts().iter().map(|post| network.member(post.id).clone()).collect();
    for (post, Member { endpoint, .. }) in topology.posts().iter().zip(&members) {
        ensure!(
            *endpoint == post.endpoint,
            "the genesis has {} at {}, and the topology at {}",
            post.id,
            gist(endpoint),
            post.endpoint
        );
    }
    ensure!(
        *found
            == Constitution {
                policy: topology.policy_under(network.genesis().rules())?,
                ..constitution(topology, &members)
            },
        "the genesis has other operators, policy or sites than the topology"
    );
    let roles = network.genesis().role_table();
    ensure!(
        directory.access_keys.iter().map(|key| (*key, roles.of(key))).eq(topology.roles()),
        "the genesis has other access keys than the topology, or gives them other roles"
    );
    ensure!(
        directory.archives == topology.listed_archives(),
        "the genesis has other archives or another `lose_history` than the topology"
    );

    for &Post { id, .. } in part.posts(topology)? {
        let ours = node::key_file::read(&network.folder(id).join(node::KEY_FILE))?.public();
        ensure!(
            network.member(id).key == ours,
            "the genesis gives {id} another key than the one made here. Do not start it"
        );
        node::require_network(&network.folder(id), network.genesis().network)?;
        if let ValidatorId::Seated(shard, _) = id
            && shard != ShardId::GOVERNANCE
        {
            let path = network.opening(shard);
            let read = || {
                let opening = &openings[usize::from(shard.0)];
                anyhow::Ok(ledger::opening::read(&directory.placement, shard, &fs::read(&path)?, opening, || ())?)
            };
            read().with_context(|| format!("{id} cannot start from {}", path.display()))?;
        }
    }
    Ok(network)
}
