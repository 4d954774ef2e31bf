//! Making a network's folder.

use crate::balances::Balances;
use crate::endpoints::Place;
use crate::export::{BALANCES_FILE, copy_cuts};
use crate::network::{
    ACCESS_KEY_FILE, ARCHIVES_ACCESS_KEY_FILE, GENESIS_FILE, MEMBER_FILE, OPENINGS_FOLDER, OPERATORS_ACCESS_KEY_FILE,
    VALIDATORS_FOLDER, lineage, opening_file,
};
use crate::progress::Meter;
use crate::{Cut, Endpoints, Export, Government, Network, OnProgress, Size, Step, ValidatorId};
use anyhow::{Context, Result, anyhow, bail, ensure};
use node::contacts::is_endpoint;
use node::{NodeConfig, StoreConfig, ValidatorConfig};
use protocol::version::Rules;
use protocol::{
    Bucket, Committee, Constitution, Directory, Epoch, Genesis, Member, NetworkId, Opening, Placement, Policy,
    PublicKey, Roles, SEATS, Scope, Seat, ShardId, Time,
};
use rayon::prelude::*;
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

/// No line of a balances file is shorter: an address, a comma, a digit and a newline.
const MIN_ROW_BYTES: u64 = 66;
/// Writing an opening takes about 250 bytes for each of its accounts, so this is 6.5 GB.
const ACCOUNTS_AT_ONCE: usize = 26_000_000;

#[derive(Clone, Debug)]
pub struct Plan {
    /// Ledger shards. Governance comes on top.
    pub shards: usize,
    pub standbys: usize,
    pub accounts: Accounts,
    pub endpoints: Endpoints,
    pub config: Tuning,
    pub government: Government,
}

#[derive(Clone, Debug)]
pub enum Accounts {
    /// See [`Derived`](crate::Derived). The genesis says that its keys are public.
    Derived { wallets: u64, merchants: u64 },
    /// The same, each with a [`DerivedCard`](crate::DerivedCard).
    WithCards { wallets: u64, merchants: u64 },
    /// A file with `address,balance` on each line, or the folder of an [`Export`]; and the sum that it must have.
    Csv(PathBuf, Option<u64>),
}

/// What every validator's config starts with.
#[derive(Clone, Debug)]
pub struct Tuning {
    pub verify_threads: usize,
    pub store: StoreConfig,
    pub validator: ValidatorConfig,
}

impl Default for Tuning {
    /// For validators that share one disk: each keeps a short log.
    fn default() -> Self {
        let store = StoreConfig { retain_bytes: 8 << 20, ..StoreConfig::default() };
        let validator = ValidatorConfig { snapshot_every_bytes: 64 << 20, ..ValidatorConfig::default() };
        Self { verify_threads: 0, store, validator }
    }
}

impl Tuning {
    /// For validators on separate machines. Their rounds vary with the network, which is no reason for fewer blocks (L1).
    /// See `journal/decisions/national-rates.md`.
    pub fn for_fleet() -> Self {
        let validator = ValidatorConfig { block_spacing_factor: 2, ..ValidatorConfig::default() };
        Self { verify_threads: 0, store: StoreConfig::default(), validator }
    }

    /// N2: with few shards on many cores, each leader gets help with its signatures. The threads sleep until then.
    pub fn for_machine(machine: &crate::Machine, shards: usize) -> Self {
        Self { verify_threads: (machine.cores / shards.max(1) / 4).saturating_sub(1).min(7), ..Self::default() }
    }

    /// M8: a shard takes a fifth more than the policy's capacity, so that governance can see it overloaded (G4). Up to
    /// the rate that a config has by default, that one stays: a leader must have no higher one than its followers.
    pub fn rated_for(mut self, policy: &Policy) -> Self {
        if policy.capacity_per_s > ValidatorConfig::default().shard_rate {
            self.validator.shard_rate = policy.capacity_per_s.saturating_add(policy.capacity_per_s / 5);
        }
        self
    }
}

impl Plan {
    /// For a file of balances, the most accounts that its length allows.
    pub fn size(&self) -> Size {
        let accounts = match &self.accounts {
            Accounts::Derived { wallets, merchants } | Accounts::WithCards { wallets, merchants } => {
                wallets.saturating_add(*merchants)
            }
            Accounts::Csv(path, _) => {
                let table = Export::folder_of(path).map_or(path.clone(), |folder| folder.join(BALANCES_FILE));
                fs::metadata(table).map_or(0, |file| file.len().div_ceil(MIN_ROW_BYTES))
            }
        };
        Size { shards: self.shards, standbys: self.standbys, accounts }
    }
}

impl Network {
    /// `dir` must be absent or empty, and is left so if anything goes wrong.
    pub fn create(dir: impl AsRef<Path>, plan: &Plan, progress: OnProgress) -> Result<Self> {
        let dir = dir.as_ref();
        ensure!((1..=Bucket::COUNT).contains(&plan.shards), "a network has from 1 to {} shards", Bucket::COUNT);
        plan.government.check()?;
        let places = plan.endpoints.assign(plan.size().validators())?;
        in_new_folder(dir, plan.shards, &plan.accounts, progress, || make_all_keys(dir, plan, &places, progress))
    }

    /// N1: makes a standby's folder, disk and key here, on the host that will run it. `listen` is for a host that cannot
    /// listen at the endpoint that others dial. Governance does not know of it until operators say so.
    pub fn add_standby(&mut self, endpoint: &str, listen: Option<&str>, tuning: &Tuning) -> Result<ValidatorId> {
        ensure!(is_endpoint(endpoint), "`{endpoint}` is not `host:port`");
        let is_there = |&id: &ValidatorId| self.member(id).endpoint == endpoint && self.can_run(id);
        if let Some(other) = self.validators().into_iter().find(is_there) {
            bail!("{other} is at {endpoint} already; give another port");
        }
        let mut ids = (self.genesis().directory.standbys.len()..).map(ValidatorId::Standby);
        let id = ids.find(|&id| !self.folder(id).exists()).expect("there are numbers enough");
        let key = make_validator(self.dir(), id, listen.unwrap_or(endpoint), tuning)?;
        let member = Member { key, endpoint: endpoint.into() };
        write_synced(&self.folder(id).join(MEMBER_FILE), &serde_json::to_vec_pretty(&member)?)?;
        self.refresh();
        Ok(id)
    }
}

/// Who a new network begins with.
pub(crate) struct Founding {
    /// Governance's seats, then each shard's, then the standbys.
    pub members: Vec<Member>,
    pub standbys: usize,
    pub access_keys: Vec<(PublicKey, Roles)>,
    pub archives: Vec<PublicKey>,
    pub constitution: Constitution,
}

/// Writes the openings and the genesis. `found` is called in between, and may write in the folder too.
pub(crate) fn in_new_folder(
    dir: &Path,
    shards: usize,
    accounts: &Accounts,
    progress: OnProgress,
    found: impl FnOnce() -> Result<Founding>,
) -> Result<Network> {
    let existed = dir.exists();
    ensure!(
        !existed || fs::read_dir(dir).is_ok_and(|mut entries| entries.next().is_none()),
        "{} is not an empty folder, and a network is never made over anything. Name another, or delete it",
        dir.display()
    );
    let balances = match accounts {
        Accounts::Derived { wallets, merchants } => Balances::derive(*wallets, *merchants, shards, progress)?,
        Accounts::WithCards { wallets, merchants } => {
            Balances::derive(*wallets, *merchants, shards, progress)?.with_cards()
        }
        Accounts::Csv(path, total) => Balances::read(path, *total, shards, progress)?,
    };

    // Of two that race for one folder, only one can make this.
    let claim = fs::create_dir_all(dir).and_then(|()| fs::create_dir(dir.join(OPENINGS_FOLDER)));
    claim.with_context(|| format!("cannot make a network in {}", dir.display()))?;
    let fill = || {
        let openings = write_openings(dir, shards, &balances, progress)?;
        let genesis = genesis(accounts, openings, found()?, balances.cut.as_ref())?;
        if let Accounts::Csv(path, _) = accounts {
            Export::folder_of(path).iter().try_for_each(|export| copy_cuts(export, dir))?;
        }
        write_synced(&dir.join(GENESIS_FILE), &serde_json::to_vec_pretty(&genesis)?)?;
        Network::open(dir)
    };
    fill().inspect_err(|_| {
        let _ = fs::remove_dir_all(dir);
        if existed {
            let _ = fs::create_dir(dir);
        }
    })
}

fn make_all_keys(dir: &Path, plan: &Plan, places: &[Place], progress: OnProgress) -> Result<Founding> {
    let members = make_validators(dir, plan, places, progress)?;
    let mut access_keys = Vec::new();
    let client_roles = plan.government.client_roles;
    for (file, roles) in [
        (ACCESS_KEY_FILE, client_roles),
        (OPERATORS_ACCESS_KEY_FILE, Roles::ALL),
        (ARCHIVES_ACCESS_KEY_FILE, Roles::ALL),
    ] {
        let key = node::key_file::generate();
        node::key_file::write(&dir.join(file), &key)?;
        access_keys.push((key.public(), roles));
    }
    access_keys.extend(plan.government.access_keys.iter().map(|&key| (key, client_roles)));

    let site = |(member, place): (&Member, &Place)| Some((member.key, place.site.clone()?));
    let constitution = Constitution {
        operators: plan.government.appoint(dir)?,
        policy: plan.government.policy.clone(),
        sites: members.iter().zip(places).filter_map(site).collect(),
    };
    Ok(Founding {
        members,
        standbys: plan.standbys,
        access_keys,
        archives: plan.government.archives.clone(),
        constitution,
    })
}

fn write_openings(dir: &Path, shards: usize, balances: &Balances, progress: OnProgress) -> Result<Vec<Opening>> {
    let meter = Meter::start(Step::WritingOpenings, shards as u64, progress);
    let placement = Placement::even(shards);
    let write = |index| {
        let shard = ShardId(index as u16);
        let (bytes, opening) = ledger::opening::write_carrying(
            &placement,
            shard,
            &balances.of_shard(index),
            &balances.authorized[index],
            &balances.carried,
        )?;
        write_synced(&dir.join(opening_file(shard)), &bytes)?;
        meter.add(1);
        Ok(opening)
    };
    let mut openings = Vec::new();
    for wave in waves(shards, balances.count()) {
        openings.extend(wave.into_par_iter().map(write).collect::<Result<Vec<_>>>()?);
    }
    Ok(openings)
}

/// The shards whose openings are written side by side.
fn waves(shards: usize, accounts: usize) -> impl Iterator<Item = Range<usize>> {
    let at_once = (shards * ACCOUNTS_AT_ONCE / accounts.max(1)).max(1);
    (0..shards).step_by(at_once).map(move |first| first..shards.min(first + at_once))
}

fn make_validators(dir: &Path, plan: &Plan, places: &[Place], progress: OnProgress) -> Result<Vec<Member>> {
    let meter = Meter::start(Step::MakingValidators, places.len() as u64, progress);
    let make = |(id, Place { endpoint, .. }): (ValidatorId, &Place)| {
        let key = make_validator(dir, id, endpoint, &plan.config)?;
        meter.add(1);
        Ok(Member { key, endpoint: endpoint.clone() })
    };
    ValidatorId::all(plan.shards, plan.standbys).into_par_iter().zip(places).map(make).collect()
}

fn make_validator(dir: &Path, id: ValidatorId, listen: &str, tuning: &Tuning) -> Result<PublicKey> {
    Ok(node::create(&dir.join(VALIDATORS_FOLDER).join(id.to_string()), &config_of(id, listen, tuning))?)
}

pub(crate) fn config_of(id: ValidatorId, listen: &str, tuning: &Tuning) -> NodeConfig {
    let shard = if let ValidatorId::Seated(shard, _) = id { Some(shard) } else { None };
    // Relative paths, so that the network's folder can be moved or copied.
    let root = Path::new("../..");
    let opening = shard.filter(|&shard| shard != ShardId::GOVERNANCE).map(|shard| root.join(opening_file(shard)));
    let Tuning { verify_threads, store, validator } = tuning.clone();
    let defaults = NodeConfig::new(listen, shard, root.join(GENESIS_FILE), opening);
    NodeConfig { verify_threads, store, validator, ..defaults }
}

pub(crate) fn now() -> Result<Time> {
    Ok(Time(0) + UNIX_EPOCH.elapsed().context("this machine's clock is set before 1970")?)
}

fn genesis(accounts: &Accounts, openings: Vec<Opening>, founding: Founding, cut: Option<&Cut>) -> Result<Genesis> {
    let Founding { members, standbys, access_keys, archives, constitution } = founding;
    let time = now()?;
    let mut network = NetworkId([0; 16]);
    match cut {
        None => {
            aws_lc_rs::rand::fill(&mut network.0).map_err(|_| anyhow!("the system has no random numbers to give"))?
        }
        Some(cut) => {
            let old = cut.genesis.directory.validators().find(|old| members.iter().any(|it| it.key == old.key));
            ensure!(old.is_none(), "the validators of the old network are named; make new keys on every host");
            network = cut.network_id(time, members[0].key);
        }
    }
    let (seated, standbys) = members.split_at(members.len() - standbys);
    let committee = |(slot, members): (usize, &[Member; SEATS])| Committee {
        scope: Scope { network, shard: ShardId::from_slot(slot) },
        epoch: Epoch(0),
        members: members.clone(),
        first_leader: Seat::new(0),
        seated_by: None,
    };
    let directory = Directory {
        version: 0,
        placement: Placement::even(openings.len()),
        committees: seated.as_chunks().0.iter().enumerate().map(committee).collect(),
        standbys: standbys.to_vec(),
        access_keys: access_keys.iter().map(|&(key, _)| key).collect(),
        archives,
        notices: Default::default(),
    };
    let derived_keys = !matches!(accounts, Accounts::Csv(..)) || cut.is_some_and(|cut| cut.genesis.derived_keys);
    Ok(Genesis {
        version: Rules::NEWEST.0,
        network,
        derived_keys,
        time,
        openings,
        directory,
        constitution,
        roles: access_keys,
        continues: cut.map(|cut| lineage(&cut.genesis)).unwrap_or_default(),
    })
}

pub(crate) fn write_synced(path: &Path, bytes: &[u8]) -> Result<()> {
    let write = || -> io::Result<()> {
        let mut file = File::create_new(path)?;
        file.write_all(bytes)?;
        file.sync_all()?;
        path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_openings_are_written_a_few_at_a_time_and_in_order() {
        let bounds = |shards, accounts| Vec::from_iter(waves(shards, accounts).map(|wave| (wave.start, wave.end)));
        assert_eq!(bounds(48, 1), [(0, 48)]);
        assert_eq!(bounds(10, 62_509_000), [(0, 4), (4, 8), (8, 10)]);
        assert_eq!(bounds(2, 100_000_000), [(0, 1), (1, 2)]);
    }
}
