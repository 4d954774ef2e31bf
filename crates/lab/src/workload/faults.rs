//! `faults.csv`: what breaks, and when.

use super::table::{self, parse};
use anyhow::{Result, anyhow, bail, ensure};
use clap::ValueEnum;
use protocol::{SEATS, Seat, ShardId, WEAK_QUORUM};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::path::Path;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fault {
    /// From the start of the load.
    pub at_ms: u64,
    pub action: Action,
    pub shards: Shards,
    pub targets: Targets,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Kill,
    Restart(Disk),
    SaveDisk,
    Pause,
    Resume,
    Isolate,
    Split,
    Heal,
    /// Added to all that it sends. Zero removes it.
    Delay {
        ms: u64,
    },
    /// Added to its calendar clock. Zero removes it.
    Clock {
        ms: i64,
    },
    /// Added to each of its syncs. Zero removes it.
    SlowDisk {
        ms: u64,
    },
    /// Caps what it sends, to validators and clients together. Zero removes it.
    Throttle {
        kbit_per_s: u64,
    },
    /// None is `honest`.
    Lie(Option<Lie>),
    Replace,
    Move {
        percent: u8,
        to: Option<ShardId>,
    },
    /// Killed, with its disk, for good.
    Destroy,
    /// Its next fast certificate reaches a client, and from then on nothing of its reaches another validator.
    Gag,
    AddShard,
    Drain,
    Refill,
    Retire,
    /// Those named are the survivors.
    Rescue,
    /// A command that governance must not obey.
    Forge(Forgery),
    /// The rows after it are put off by as long as it takes.
    Await(Cue),
    /// No more load is offered.
    Stop,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Forgery {
    /// The last signature that it needs is in an operator's name, and made with another key.
    Forged,
    UnderSigned,
    /// The latest command again.
    Replayed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Cue {
    /// Governance has decided on every command so far.
    Decided,
    /// And nothing that any decision began is left to do.
    Done,
    Stalled,
    /// It finalizes, and governance would move buckets onto it.
    Well,
    /// None of its seats is faulted, and all seven have signed a new certificate.
    Whole,
    /// It holds no bucket.
    Empty,
    /// It holds some.
    Full,
    // G2: the steps of the latest `move`, for its old owner, that again, its new owner, and governance.
    Ordered,
    HandedOver,
    TakenOver,
    Named,
    /// Since that move began, a credit has reached it for a bucket that it had handed over.
    Forwarded,
}

impl Action {
    /// Whether governance carries it out.
    pub fn is_command(self) -> bool {
        use Action::*;
        matches!(self, Replace | Move { .. } | AddShard | Drain | Refill | Retire | Rescue | Forge(_))
    }

    fn names_validators(self) -> bool {
        use Action::*;
        !matches!(self, Move { .. } | AddShard | Drain | Refill | Retire | Forge(_) | Await(_) | Stop)
    }
}

/// What a restarted validator finds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    Intact,
    /// Intact, but its machine has lost power, and with that the bookmark (R5).
    Rebooted,
    Empty,
    /// As it was at the last `save-disk`.
    Old,
    Corrupt,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Lie {
    Equivocate,
    Withhold,
    Censor,
    BadState,
    ForgeCredit,
    ForgePayment,
    StaleRead,
    Slander,
    Random,
    /// Serves only what followers forward.
    Starve,
    /// Fills blocks with transfers that cannot pay.
    Junk,
    /// Sends no slices.
    HoldSlices,
    /// Tells every client `busy`.
    Busy,
    /// Sends heartbeats, and never votes.
    Mute,
    /// Tells every client that its fare has met a limit of its own.
    Limited,
}

impl Lie {
    /// Whether it signs nothing false, and can cost only time.
    pub fn only_serves_badly(self) -> bool {
        matches!(self, Self::Starve | Self::Junk | Self::HoldSlices | Self::Busy | Self::Mute | Self::Limited)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shards {
    One(ShardId),
    /// Governance too.
    All,
    /// The row hits no validator.
    Gateways(GatewaySet),
}

/// A bit for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GatewaySet(u64);

impl GatewaySet {
    pub fn contains(self, number: usize) -> bool {
        self.numbers().any(|it| it == number)
    }

    pub fn numbers(self) -> impl Iterator<Item = usize> {
        (0..u64::BITS as usize).filter(move |number| self.0 >> number & 1 == 1)
    }

    fn parse(text: &str, action: Action) -> Result<Self> {
        use Action::*;
        let is_possible = matches!(action, Kill | Restart(Disk::Intact) | Pause | Resume | Isolate | Heal);
        ensure!(is_possible, "gateways take kill, restart, pause, resume, isolate or heal, and not {action}");
        let set = text.split('+').try_fold(0, |set, number| Some(set | 1u64.checked_shl(number.parse().ok()?)?));
        set.map(Self).ok_or_else(|| anyhow!("validators is `{text}`: give gateways from 0 to 63, such as 0+4"))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Targets {
    /// At that moment.
    Leader,
    /// A healthy one.
    Follower,
    /// Those hit earlier in the shard and not yet restored.
    Faulted,
    /// None for a row that concerns a whole shard.
    Seats(Vec<Seat>),
}

impl Fault {
    /// How many standbys it may take, in a network of `count` ledger shards.
    pub fn standbys(&self, count: u16) -> usize {
        let named = if let Targets::Seats(seats) = &self.targets { seats.len() } else { 1 };
        match self.action {
            Action::Replace => named * self.shards.list(count).len(),
            Action::AddShard => SEATS,
            Action::Rescue => SEATS - WEAK_QUORUM,
            _ => 0,
        }
    }
}

impl Shards {
    /// In a network of `count` ledger shards.
    pub fn list(self, count: u16) -> Vec<ShardId> {
        match self {
            Self::One(shard) => vec![shard],
            Self::All => (0..=count.into()).map(ShardId::from_slot).collect(),
            Self::Gateways(_) => Vec::new(),
        }
    }
}

/// Sorted by time; rows of one time keep their order.
pub fn read_faults(path: &Path, mut shard_count: u16) -> Result<Vec<Fault>> {
    let mut faults = Vec::new();
    table::read(path, ["at_ms", "action", "shard", "validators", "arg"], |[at_ms, action, shard, validators, arg]| {
        let action = parse_action(action, arg)?;
        shard_count = shard_count.saturating_add((action == Action::AddShard).into());
        let (shards, targets) = match shard {
            "gateways" => (Shards::Gateways(GatewaySet::parse(validators, action)?), Targets::Seats(Vec::new())),
            "all" => (Shards::All, parse_targets(validators, action)?),
            _ => (Shards::One(parse("shard", shard)?), parse_targets(validators, action)?),
        };
        if let Shards::One(shard) = shards {
            ensure!(shard.slot() <= shard_count.into(), "there is no shard {shard}: the network has {shard_count}");
        }
        faults.push(Fault { at_ms: parse("at_ms", at_ms)?, action, shards, targets });
        Ok(())
    })?;
    faults.sort_by_key(|fault| fault.at_ms);
    Ok(faults)
}

fn parse_action(action: &str, arg: &str) -> Result<Action> {
    Ok(match (action, arg) {
        ("kill", "") => Action::Kill,
        ("restart", "") => Action::Restart(Disk::Intact),
        ("restart", "reboot") => Action::Restart(Disk::Rebooted),
        ("restart", "empty-disk") => Action::Restart(Disk::Empty),
        ("restart", "old-disk") => Action::Restart(Disk::Old),
        ("restart", "corrupt-disk") => Action::Restart(Disk::Corrupt),
        ("restart", _) => bail!("arg is `{arg}`: restart takes nothing, reboot, empty-disk, old-disk or corrupt-disk"),
        ("save-disk", "") => Action::SaveDisk,
        ("pause", "") => Action::Pause,
        ("resume", "") => Action::Resume,
        ("isolate", "") => Action::Isolate,
        ("split", "") => Action::Split,
        ("heal", "") => Action::Heal,
        ("replace", "") => Action::Replace,
        ("destroy", "") => Action::Destroy,
        ("gag", "") => Action::Gag,
        ("add-shard", "") => Action::AddShard,
        ("drain", "") => Action::Drain,
        ("refill", "") => Action::Refill,
        ("retire", "") => Action::Retire,
        ("rescue", "") => Action::Rescue,
        ("stop", "") => Action::Stop,
        ("forge", _) => Action::Forge(parse_word(action, arg)?),
        ("await", _) => Action::Await(parse_word(action, arg)?),
        ("delay", _) => Action::Delay { ms: parse("arg", arg)? },
        ("clock", _) => Action::Clock { ms: parse("arg", arg)? },
        ("slow-disk", _) => Action::SlowDisk { ms: parse("arg", arg)? },
        ("throttle", _) => match parse::<f64>("arg", arg)? {
            mbit_per_s @ (0.0 | 0.001..=1e6) => Action::Throttle { kbit_per_s: (mbit_per_s * 1e3).round() as u64 },
            _ => bail!("arg is `{arg}`: throttle takes Mbit/s from 0.001 to 1000000, or 0 to remove it"),
        },
        ("lie", "honest") => Action::Lie(None),
        ("lie", _) => match Lie::from_str(arg, false) {
            Ok(lie) => Action::Lie(Some(lie)),
            Err(_) => {
                let lies: Vec<_> = Lie::value_variants().iter().map(Lie::to_string).collect();
                bail!("arg is `{arg}`: lie takes {} or honest", lies.join(", "))
            }
        },
        ("move", _) => {
            let (percent, to) = arg.split_once('>').map_or((arg, None), |(percent, to)| (percent, Some(to)));
            match parse("arg", percent)? {
                percent @ 1..=100 => Action::Move { percent, to: to.map(|to| parse("arg", to)).transpose()? },
                _ => bail!("arg is `{arg}`: move takes a percentage from 1 to 100, or that and a shard, such as 25>3"),
            }
        }
        _ if !arg.is_empty() && parse_action(action, "").is_ok() => bail!("arg is `{arg}`, but {action} takes none"),
        _ => bail!(
            "action is `{action}`: give kill, restart, destroy, save-disk, pause, resume, isolate, split, gag, heal, \
             delay, clock, slow-disk, throttle, lie, replace, move, add-shard, drain, refill, retire, rescue, forge, \
             await or stop"
        ),
    })
}

fn parse_word<T: ValueEnum>(action: &str, arg: &str) -> Result<T> {
    let words: Vec<_> = T::value_variants().iter().map(word).collect();
    T::from_str(arg, false).map_err(|_| anyhow!("arg is `{arg}`: {action} takes one of {}", words.join(", ")))
}

fn word(value: &impl ValueEnum) -> String {
    value.to_possible_value().expect("no word is hidden").get_name().into()
}

fn parse_targets(text: &str, action: Action) -> Result<Targets> {
    if !action.names_validators() || (action == Action::Rescue && text.is_empty()) {
        ensure!(text.is_empty(), "validators is `{text}`, but {action} concerns a whole shard: leave it empty");
        return Ok(Targets::Seats(Vec::new()));
    }
    Ok(match text {
        "leader" => Targets::Leader,
        "follower" => Targets::Follower,
        "faulted" => Targets::Faulted,
        _ => {
            let seat = |text: &str| Seat::try_from(text.parse::<usize>().ok()?).ok();
            let Some(mut seats) = text.split('+').map(seat).collect::<Option<Vec<_>>>() else {
                bail!("validators is `{text}`: give leader, follower, faulted, or seats from 0 to 6 such as 0+3")
            };
            seats.sort();
            seats.dedup();
            Targets::Seats(seats)
        }
    })
}

impl fmt::Display for Lie {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(&word(self))
    }
}

impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::Kill => "kill",
            Self::Restart(Disk::Intact) => "restart",
            Self::Restart(Disk::Rebooted) => "restart reboot",
            Self::Restart(Disk::Empty) => "restart empty-disk",
            Self::Restart(Disk::Old) => "restart old-disk",
            Self::Restart(Disk::Corrupt) => "restart corrupt-disk",
            Self::SaveDisk => "save-disk",
            Self::Pause => "pause",
            Self::Resume => "resume",
            Self::Isolate => "isolate",
            Self::Split => "split",
            Self::Heal => "heal",
            Self::Replace => "replace",
            Self::Lie(None) => "lie honest",
            Self::Lie(Some(lie)) => return write!(f, "lie {lie}"),
            Self::Delay { ms } => return write!(f, "delay {ms} ms"),
            Self::Clock { ms } => return write!(f, "clock {ms:+} ms"),
            Self::SlowDisk { ms } => return write!(f, "slow-disk {ms} ms"),
            Self::Throttle { kbit_per_s } => return write!(f, "throttle {} Mbit/s", *kbit_per_s as f64 / 1e3),
            Self::Move { percent, to: None } => return write!(f, "move {percent}%"),
            Self::Move { percent, to: Some(to) } => return write!(f, "move {percent}% to shard {to}"),
            Self::Destroy => "destroy",
            Self::Gag => "gag",
            Self::AddShard => "add-shard",
            Self::Drain => "drain",
            Self::Refill => "refill",
            Self::Retire => "retire",
            Self::Rescue => "rescue",
            Self::Forge(forgery) => return write!(f, "forge {}", word(forgery)),
            Self::Await(cue) => return write!(f, "await {}", word(cue)),
            Self::Stop => "stop",
        })
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let targets = match &self.targets {
            Targets::Leader => "the leader".into(),
            Targets::Follower => "a follower".into(),
            Targets::Faulted => "the faulted".into(),
            Targets::Seats(seats) if seats.is_empty() => "all".into(),
            Targets::Seats(seats) => {
                format!("seat {}", seats.iter().map(Seat::to_string).collect::<Vec<_>>().join("+"))
            }
        };
        match self.shards {
            Shards::One(shard) => write!(f, "{}: {targets} of shard {shard}", self.action),
            Shards::All => write!(f, "{}: {targets} of every shard", self.action),
            Shards::Gateways(set) => {
                write!(
                    f,
                    "{}: gateway {}",
                    self.action,
                    Vec::from_iter(set.numbers().map(|it| it.to_string())).join("+")
                )
            }
        }
    }
}
