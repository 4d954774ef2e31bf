//! The subcommands that become an [`Action`].

use super::names::Names;
use super::send::How;
use crate::keys::public_key;
use anyhow::{Result, bail, ensure};
use protocol::archives::WAIVER;
use protocol::{Action, Address, Bucket, Member, Operators, PublicKey, Roles, Rules, Run, SEATS, ShardId};

#[derive(clap::Subcommand)]
pub enum Wish {
    /// Move some of a shard's buckets to other shards
    ///
    /// They go a few at a time, while fares flow. Only the accounts of the buckets on their way wait.
    #[command(
        after_help = "Examples:\n  ridgeline admin move --from 3 --percent 25\n  ridgeline admin move --from 3 --to 7 --buckets 10"
    )]
    Move {
        /// The shard that holds them
        #[arg(long, value_name = "SHARD")]
        from: ShardId,
        /// Where they go [default: the healthy shards that have the fewest]
        #[arg(long, value_name = "SHARD")]
        to: Option<ShardId>,
        /// How many
        #[arg(long, value_name = "N", required_unless_present = "percent")]
        buckets: Option<u32>,
        /// Or what share of those that it holds
        #[arg(long, conflicts_with = "buckets", value_parser = clap::value_parser!(u32).range(1..=100))]
        percent: Option<u32>,
        #[command(flatten)]
        how: How,
    },
    /// Move one bucket, or a run of them, to a shard
    #[command(after_help = "Examples:\n  ridgeline admin place toll1… --to 7\n  ridgeline admin place 100-163 --to 7")]
    Place {
        /// A bucket, FIRST-LAST, or the address of an account whose bucket is meant
        #[arg(value_parser = run)]
        buckets: Run,
        /// Where they go
        #[arg(long, value_name = "SHARD")]
        to: ShardId,
        #[command(flatten)]
        how: How,
    },
    /// Give every serving shard the same number of buckets
    Rebalance(How),
    /// Cancel the moves of all buckets that are not on their way yet
    CancelMoves(How),
    /// Make a new shard out of seven standbys, and give it its share of the buckets
    AddShard {
        /// The seven [default: those that share the fewest hosts and sites]
        #[arg(value_name = "STANDBY")]
        standbys: Vec<String>,
        #[command(flatten)]
        how: How,
    },
    /// Move all buckets off a shard, and keep it empty
    Drain {
        /// Its number
        shard: ShardId,
        #[command(flatten)]
        how: How,
    },
    /// Replace validators, and rescue or retire shards, without waiting for a shard that is out of touch, until it is back
    ///
    /// No key leaves, by a replacement, a rescue or a retirement, until every shard has heard that it must not count that key.
    /// The keys that have left could otherwise make money through that shard. This takes that risk, so it needs --vouch.
    /// Destroy those keys before the shard comes back.
    GoOnWithout {
        /// Its number
        shard: ShardId,
        #[command(flatten)]
        how: How,
    },
    /// Give a drained or retiring shard its share of the buckets again
    Refill {
        /// Its number
        shard: ShardId,
        #[command(flatten)]
        how: How,
    },
    /// Drain a shard, wait for every credit that was routed to it, and retire it for good
    ///
    /// It waits until the moves out of it have settled, and then until every other shard has heard that it is closed. Its
    /// validators erase their keys and stop once the archives have its last blocks.
    Retire {
        /// Its number
        shard: ShardId,
        /// For a drained shard whose disks are lost: give up those of its blocks that the archives lack
        #[arg(long)]
        lose_history: bool,
        #[command(flatten)]
        how: How,
    },
    /// List a spare validator that `ridgeline standby` has made
    AddStandby {
        /// As `ridgeline standby` printed it
        #[arg(value_parser = public_key)]
        key: PublicKey,
        /// Its `host:port`
        endpoint: String,
        /// No shard gets three seats in one site, where the standbys allow it
        #[arg(long)]
        site: Option<String>,
        #[command(flatten)]
        how: How,
    },
    /// List many spare validators in one round of signing
    #[command(
        after_help = "Example:\n  ridgeline admin add-standbys KEY,ledger-8.example:7000,north KEY,ledger-9.example:7000,east"
    )]
    AddStandbys {
        /// Each as for `add-standby`. The site may be left out
        #[arg(value_name = "KEY,HOST:PORT,SITE", required = true, value_parser = standby)]
        standbys: Vec<(Member, Option<String>)>,
        #[command(flatten)]
        how: How,
    },
    /// Take a standby off the list, and retire its key
    RemoveStandby {
        /// Its endpoint, its folder's name, or the start of its key
        standby: String,
        #[command(flatten)]
        how: How,
    },
    /// Give a validator's seat to a standby; this is also how a key is changed
    ///
    /// The standby catches up first. The old validator then erases its key and stops.
    #[command(
        after_help = "Examples:\n  ridgeline admin replace 3/5\n  ridgeline admin replace gov/0 --with ledger-9.example:7000"
    )]
    Replace {
        /// SHARD/SEAT, its endpoint, its folder's name, or the start of its key
        validator: String,
        /// [default: the one that shares the fewest hosts and sites with the other six]
        #[arg(long, value_name = "STANDBY")]
        with: Option<String>,
        #[command(flatten)]
        how: How,
    },
    /// Change the address at which a validator is dialled
    SetEndpoint {
        /// SHARD/SEAT, its present endpoint, its folder's name, or the start of its key
        validator: String,
        /// The new `host:port`
        endpoint: String,
        #[command(flatten)]
        how: How,
    },
    /// Say which site a validator is in
    SetSite {
        /// SHARD/SEAT, its endpoint, its folder's name, or the start of its key
        validator: String,
        /// Any name, such as that of a data centre
        site: String,
        #[command(flatten)]
        how: How,
    },
    /// Say what the holders of an access key may see
    ///
    /// Every key may pay. `read` adds all balances, which a gateway needs. `follow` adds blocks and snapshots, and so all
    /// riders' travel, which archives and audits need. It holds for open connections too, once their shard has heard.
    #[command(
        after_help = "Examples:\n  ridgeline admin set-roles 8c41f2 read\n  ridgeline admin set-roles 8c41f2 none"
    )]
    SetRoles {
        /// Its address, or the start of its public key
        key: String,
        /// All that it is to have: `none`, `read`, `follow` or `read,follow`
        roles: Roles,
        #[command(flatten)]
        how: How,
    },
    /// Let clients connect with another access key
    GrantAccess {
        /// Its public key, or the address that `ridgeline keygen` printed
        #[arg(value_parser = public_key)]
        key: PublicKey,
        /// As in `set-roles`. Without this it only pays, unless the network has never set a role: then it has all
        #[arg(long)]
        roles: Option<Roles>,
        #[command(flatten)]
        how: How,
    },
    /// Stop clients from connecting with an access key
    RevokeAccess {
        /// Its address, or the start of its public key
        key: String,
        #[command(flatten)]
        how: How,
    },
    /// Have every validator keep its blocks until another archive has them
    AddArchive {
        /// Its public key, or the address that `ridgeline keygen` printed
        #[arg(value_parser = public_key)]
        key: PublicKey,
        #[command(flatten)]
        how: How,
    },
    /// Keep no more blocks for an archive. What it lacks may be lost to it for good
    ///
    /// A real network must be left with two, unless the operators have said `lose-history`.
    RemoveArchive {
        /// As `ridgeline admin settings` lists it
        #[arg(value_parser = public_key)]
        key: PublicKey,
        #[command(flatten)]
        how: How,
    },
    /// Let validators drop blocks that fewer than two archives hold. Receipts and statements may be lost for good
    ///
    /// They still wait for each listed archive, unless it is the genesis's and has never signed while another has. Without
    /// this, a real network in which fewer than two run keeps every block, until its disks are full.
    LoseHistory(How),
    /// Undo `lose-history`: from now on, keep every block until two archives have it
    KeepHistory(How),
    /// Stop governance from replacing validators and moving load unprompted
    ///
    /// It still marks shards as stalled, obeys commands, and finishes what is under way.
    Pause(How),
    /// Let governance act unprompted again
    Resume(How),
    /// Have every shard refuse new payments, as before the last `ridgeline export`
    ///
    /// Credits still land, balances can be read, and a payment that was final keeps its receipt.
    Suspend(How),
    /// Undo `suspend`
    Reopen(How),
    /// Change settings of the policy; `ridgeline admin settings` shows them all
    #[command(after_help = "Example:\n  ridgeline admin set-policy dead_after_ms=60000 capacity_per_s=5000")]
    SetPolicy {
        #[arg(value_name = "NAME=VALUE", required = true)]
        settings: Vec<String>,
        #[command(flatten)]
        how: How,
    },
    /// Replace the operators. Nothing else can, so keep enough of the new keys safe
    SetOperators {
        /// All of them, as public keys or addresses
        #[arg(value_name = "OPERATOR", required = true, value_parser = public_key)]
        operators: Vec<PublicKey>,
        /// How many must sign a command
        #[arg(long, value_name = "N")]
        threshold: u32,
        #[command(flatten)]
        how: How,
    },
    /// Switch the network to the newest rules that this build knows, for good
    ///
    /// Fares flow meanwhile. First run this build on every archive, gateway, gate, validator and standby: the last release
    /// cannot read what follows. It refuses while a validator or standby is too old, and lists those that are silent. It
    /// cannot see archives, gateways or gates.
    #[command(after_help = "Example:\n  ridgeline admin upgrade --dry-run")]
    Upgrade(How),
    /// Restart a shard that has lost three or more validators for good, from what the survivors hold
    ///
    /// This is the one step that rests on your word and not on a certificate. Whoever signs vouches that the survivors
    /// are honest, that their disks are intact, and that the shard's other validators are destroyed and will never run
    /// again. If that is not so, final fares may be lost. If the others can be brought back, do that instead.
    ///
    /// It waits until every other shard has heard of it, or has halted for a rescue of its own. See `go-on-without`.
    #[command(after_help = "Example:\n  ridgeline admin rescue 3 --survivors 0,2,5,6 --dry-run")]
    Rescue {
        /// Its number
        shard: ShardId,
        /// Three or four, by seat or as for `replace`
        #[arg(long, value_name = "SEATS", required = true, value_delimiter = ',')]
        survivors: Vec<String>,
        #[command(flatten)]
        how: How,
    },
}

impl Wish {
    pub fn resolve(self, names: &Names) -> Result<(Action, How)> {
        Ok(match self {
            Self::Move { from, to, buckets, percent, how } => {
                let held = names.state.directory().placement.count_of(from) as u32;
                let buckets = buckets.unwrap_or_else(|| (held * percent.unwrap_or_default()).div_ceil(100));
                (Action::Move { from, to, buckets }, how)
            }
            Self::Place { buckets, to, how } => (Action::MoveRun { run: buckets, to }, how),
            Self::Rebalance(how) => (Action::Rebalance, how),
            Self::CancelMoves(how) => (Action::CancelMoves, how),
            Self::AddShard { standbys, how } => {
                ensure!([0, SEATS].contains(&standbys.len()), "name seven standbys, or none for governance to choose");
                let standbys = standbys.iter().map(|name| names.validator(name)).collect::<Result<_>>()?;
                (Action::AddShard { standbys }, how)
            }
            Self::Drain { shard, how } => (Action::Drain { shard }, how),
            Self::GoOnWithout { shard, how } => (Action::GoOnWithout { shard }, how),
            Self::Refill { shard, how } => (Action::Refill { shard }, how),
            Self::Retire { shard, lose_history: false, how } => (Action::Retire { shard }, how),
            Self::Retire { shard, lose_history: true, how } => (Action::Abandon { shard }, how),
            Self::AddArchive { key, how } => (Action::AddArchive { key }, how),
            Self::RemoveArchive { key, how } => (Action::RemoveArchive { key }, how),
            Self::LoseHistory(how) => (Action::AddArchive { key: *WAIVER }, how),
            Self::KeepHistory(how) => (Action::RemoveArchive { key: *WAIVER }, how),
            Self::AddStandby { key, endpoint, site, how } => {
                (Action::AddStandby { member: Member { key, endpoint }, site }, how)
            }
            Self::AddStandbys { standbys, how } => (Action::AddStandbys { standbys }, how),
            Self::RemoveStandby { standby, how } => (Action::RemoveStandby { key: names.validator(&standby)? }, how),
            Self::Replace { validator, with, how } => {
                let standby = with.map(|name| names.validator(&name)).transpose()?;
                (Action::Replace { validator: names.validator(&validator)?, standby }, how)
            }
            Self::SetEndpoint { validator, endpoint, how } => {
                (Action::SetEndpoint { validator: names.validator(&validator)?, endpoint }, how)
            }
            Self::SetSite { validator, site, how } => {
                (Action::SetSite { validator: names.validator(&validator)?, site }, how)
            }
            Self::GrantAccess { key, roles: None, how } => (Action::GrantAccess { key }, how),
            Self::GrantAccess { key, roles: Some(roles), how } => (Action::GrantAccessWith { key, roles }, how),
            Self::SetRoles { key, roles, how } => (Action::SetRoles { key: names.access_key(&key)?, roles }, how),
            Self::RevokeAccess { key, how } => {
                let key = names.access_key(&key)?;
                ensure!(
                    key != names.network.access_key()?.public(),
                    "that is the key with which this command connects. Grant another, put it in place of this one's file, \
                     and then revoke this one"
                );
                (Action::RevokeAccess { key }, how)
            }
            Self::Upgrade(how) => (Action::Upgrade { rules: Rules::NEWEST }, how),
            Self::Suspend(how) => (Action::Suspend, how),
            Self::Reopen(how) => (Action::Reopen, how),
            Self::Pause(how) => (Action::Pause, how),
            Self::Resume(how) => (Action::Resume, how),
            Self::SetPolicy { settings, how } => {
                let mut policy = names.state.policy().clone();
                settings.iter().try_for_each(|setting| fleet::set_policy(&mut policy, setting))?;
                (Action::SetPolicy { policy }, how)
            }
            Self::SetOperators { operators, threshold, how } => {
                (Action::SetOperators { operators: Operators { keys: operators, threshold } }, how)
            }
            Self::Rescue { shard, survivors, how } => {
                let survivors = survivors.iter().map(|name| names.validator_of(shard, name)).collect::<Result<_>>()?;
                (Action::Rescue { shard, survivors }, how)
            }
        })
    }
}

fn standby(text: &str) -> Result<(Member, Option<String>)> {
    let mut fields = text.splitn(3, ',').map(str::trim);
    let (Some(key), Some(endpoint)) = (fields.next(), fields.next()) else {
        bail!("expected KEY,HOST:PORT, and perhaps ,SITE")
    };
    let member = Member { key: public_key(key).map_err(anyhow::Error::msg)?, endpoint: endpoint.into() };
    Ok((member, fields.next().filter(|site| !site.is_empty()).map(String::from)))
}

fn run(text: &str) -> Result<Run, String> {
    if let Ok(account) = text.parse::<Address>() {
        return Ok(Run::of(account.bucket()));
    }
    let bucket = |text: &str| Bucket::try_from(text.parse::<usize>().ok()?).ok();
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    match (bucket(first), bucket(last)) {
        (Some(first), Some(last)) if first <= last => Ok(Run { first, len: (last.index() - first.index() + 1) as u16 }),
        _ => Err(format!("expected an address, a bucket from 0 to {}, or FIRST-LAST", Bucket::COUNT - 1)),
    }
}
