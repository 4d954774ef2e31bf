//! All that a seed decides before it starts. Each seed leaves most kinds of fault out and leans on a few, which reaches
//! deeper than a little of everything would.

use super::faults::{FAULTS, Fault, HOST_FAULTS, Milestone, SLOW_FAULTS};
use super::government::{BRISK_REPORTS_MS, Government, Origin};
use crate::workload::Lie;
use clap::ValueEnum;
use fastrand::Rng;
use protocol::{Rules, Seat, ShardId};
use std::fmt;
use std::time::Duration;

pub const FIRST_TO_KEEP_ACQUAINTANCES: u64 = 5_810_000;
/// Lower seeds play as they did when bugs were found by them.
pub const FIRST_WITH_OPERATIONS: u64 = 7_000_000;
/// From this seed on, moves take several batches, links are narrow and disks crawl.
const FIRST_WITH_SLOW_WORK: u64 = 200_000_000;
/// From this seed on, validators move to other hosts and fall back.
const FIRST_WITH_OLD_HOSTS: u64 = 210_000_000;
/// From this seed on, riders sign orders again (M10).
pub const FIRST_WITH_ORDERS: u64 = 250_000_000;
/// From this seed on, riders send keys and refunds (I1 to I8). Those before it that sign orders again stay under rules 7.
pub const FIRST_WITH_KEYS: u64 = 300_000_000;
/// From this seed on, keys change and accounts are frozen too (C1 to C5).
pub const FIRST_WITH_CONTROL: u64 = 400_000_000;
/// From this seed on, networks open with rules 9 or are upgraded from rules 8. Those before it that have keys open with rules 8.
pub const FIRST_WITH_RULES_9: u64 = 410_000_000;

#[derive(Clone)]
pub struct Mix {
    pub seed: u64,
    pub shards: usize,
    pub gates: usize,
    pub storm: Duration,
    pub between_faults: Duration,
    /// One may be listed several times, and is then drawn more often.
    pub faults: Vec<&'static Fault>,
    /// Whether one validator of shard 0 is down for most of the storm, and back only for moments.
    pub has_straggler: bool,
    /// R5: whether a power cut erases the bookmark. If not, it is only a crash that drops what is not synced, and a harmed
    /// disk comes with a bookmark that vouches for it, as when a machine is put back with its memory.
    pub has_reboots: bool,
    /// R4: whether liars and old disks are together up to four a shard, of which no roll call exposes any.
    pub has_many_old_disks: bool,
    /// R8: whether operators allow short musters in the lull.
    pub has_short_musters: bool,
    /// Validators often crash just after these.
    pub fatal_milestones: Vec<Milestone>,
    /// At most two a shard.
    pub traitors: Vec<Traitor>,
    /// Whether messages to and from liars take almost no time, so that theirs is the first answer that anyone hears.
    pub liars_rush: bool,
    /// What a liar may turn to. None is a spell of honesty.
    pub lies: Vec<Option<Lie>>,
    /// P8: whether most taps are of cards, holds and mandates.
    pub has_operations: bool,
    /// I1, I4: whether half of the taps have keys, or are refunds.
    pub has_keys: bool,
    /// C1: whether some taps change an account's control.
    pub has_control: bool,
    /// I3: whether one account uses up its free rows at the start.
    pub has_many_rows: bool,
    /// I5: when days pass, and how many.
    pub days_pass: Option<(Duration, u32)>,
    pub between_taps: Duration,
    pub largest_burst: usize,
    pub one_way: Duration,
    pub disk_sync: Duration,
    /// Whether a process does nothing else while it waits for a sync, as the node does on a fast disk.
    pub syncs_block: bool,
    /// The longest that saving a snapshot takes, beyond its syncs.
    pub snapshot_time: Duration,
    /// Whether validators catch up gently, as on a crowded machine.
    pub has_crowds: bool,
    /// The longest that a process takes to wake.
    pub wake_up: Duration,
    pub government: Government,
    pub validator: validator::Config,
    pub store: store::Config,
}

#[derive(Clone, Copy, Debug)]
pub struct Traitor {
    pub shard: ShardId,
    pub seat: Seat,
    /// Two honest processes with one key, in place of one process that lies.
    pub twins: bool,
}

pub fn pick<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())]
}

/// Up to `longest`, with each order of magnitude above `shortest` equally likely.
pub fn span(rng: &mut Rng, shortest: Duration, longest: Duration) -> Duration {
    let doublings = (longest.as_micros() / shortest.as_micros().max(1)).max(1).ilog2();
    let least = shortest.as_micros() as u64 * (1 << rng.u32(..=doublings));
    Duration::from_micros(rng.u64(least..=2 * least)).min(longest)
}

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

impl Mix {
    /// Nothing goes wrong, and nothing is drawn.
    pub fn fair_weather(shards: usize, storm: Duration) -> Self {
        Self {
            seed: 0,
            shards,
            gates: 1,
            storm,
            between_faults: storm,
            faults: Vec::new(),
            has_straggler: false,
            has_reboots: true,
            has_many_old_disks: false,
            has_short_musters: false,
            fatal_milestones: Vec::new(),
            traitors: Vec::new(),
            liars_rush: false,
            lies: vec![None],
            has_operations: false,
            has_keys: false,
            has_control: false,
            has_many_rows: false,
            days_pass: None,
            between_taps: ms(40),
            largest_burst: 1,
            one_way: ms(1),
            disk_sync: ms(1),
            syncs_block: true,
            snapshot_time: ms(1),
            has_crowds: false,
            wake_up: Duration::from_micros(50),
            government: Government::idle(),
            validator: Default::default(),
            store: Default::default(),
        }
    }

    pub fn draw(seed: u64) -> Self {
        let mix = Self { has_short_musters: seed % 3 == 1, ..Self::ungoverned(seed) };
        match Self::chance_of_government(seed) {
            Some(mut rng) => mix.governed(&mut rng),
            None => mix,
        }
        .with_drawn_rules()
        .with_slow_work()
        .with_keys()
    }

    /// L1, L3: a storm's load is too light to make a shard brisk. So one seed in 32 plays its faults and liars once more,
    /// on one busy shard of quick machines.
    pub fn brisk(seed: u64) -> Option<Self> {
        let (mix, rng) = (Self::ungoverned(seed), &mut Rng::with_seed(seed ^ u64::from_le_bytes(*b"briskest")).fork());
        let leader_timeout_ms = validator::Config::default().leader_timeout_ms;
        (seed % 32 == 18).then(|| Self {
            shards: 1,
            traitors: mix.traitors.iter().copied().filter(|it| it.shard == ShardId(0)).collect(),
            storm: ms(4000),
            between_faults: span(rng, ms(300), ms(1200)),
            between_taps: ms(2),
            largest_burst: 1,
            one_way: ms(rng.u64(1..=10)),
            disk_sync: mix.disk_sync.min(Duration::from_micros(500)),
            wake_up: mix.wake_up.min(Duration::from_micros(100)),
            validator: validator::Config { leader_timeout_ms, longest_block_interval_ms: 4, ..mix.validator.clone() },
            ..mix
        })
    }

    /// U3, U4: one seed in four opens with rules 4, and most of those upgrade in the storm. It is drawn apart from all else.
    fn with_drawn_rules(mut self) -> Self {
        let mut rng = Rng::with_seed(self.seed ^ u64::from_le_bytes(*b"upgrades")).fork();
        if rng.u8(..4) == 0 {
            self.government.rules = Rules::V4;
            self.government.upgrade = (rng.u8(..5) > 0).then(|| self.storm * rng.u32(..90) / 100);
        }
        self
    }

    fn with_slow_work(mut self) -> Self {
        let mut rng = Rng::with_seed(self.seed ^ u64::from_le_bytes(*b"slowwork")).fork();
        if self.seed >= FIRST_WITH_SLOW_WORK {
            // G2: a storm has few settlements, so only small steps take several batches.
            let least = 100 * self.largest_burst as u32;
            self.government.policy.step_bytes = pick(&mut rng, &[700, 700, 3_000, 400_000]).max(least);
            self.faults.extend(SLOW_FAULTS.iter().filter(|_| rng.u8(..3) == 0).take(self.faults.len()));
        }
        if self.seed >= FIRST_WITH_OLD_HOSTS && rng.u8(..3) == 0 {
            self.faults.extend(HOST_FAULTS.iter().take(self.faults.len()));
        }
        self
    }

    fn with_keys(mut self) -> Self {
        let (rng, government) =
            (&mut Rng::with_seed(self.seed ^ u64::from_le_bytes(*b"withkeys")).fork(), &mut self.government);
        let is_newest = government.rules == Rules::NEWEST;
        if self.seed < FIRST_WITH_KEYS {
            government.rules = if is_newest && self.seed >= FIRST_WITH_ORDERS { Rules::V7 } else { government.rules };
            return self;
        }
        government.origin = Origin::Late;
        match rng.u8(..3) {
            0 if is_newest => {
                (government.rules, government.upgrade) = (Rules::V7, Some(self.storm * rng.u32(10..70) / 100))
            }
            1 if is_newest => government.origin = Origin::Recovered,
            _ => {}
        }
        let mut of_rules = Rng::with_seed(self.seed ^ u64::from_le_bytes(*b"rulesof9")).fork();
        if government.rules == Rules::NEWEST && self.seed < FIRST_WITH_RULES_9 {
            government.rules = Rules::V8;
        } else if government.rules == Rules::NEWEST && of_rules.bool() {
            (government.rules, government.upgrade) = (Rules::V8, Some(self.storm * of_rules.u32(10..70) / 100));
        }
        // A shard needs some fifty blocks to believe a new date.
        if self.one_way < ms(10) && rng.u8(..3) == 0 {
            self.days_pass = Some((self.storm * rng.u32(30..90) / 100, pick(rng, &[2, 3, 3, 9, 92, 402])));
            self.storm += ms(3000);
        }
        let between_taps = self.between_taps.min(span(rng, ms(25), ms(100)));
        Self {
            has_keys: true,
            has_control: self.seed >= FIRST_WITH_CONTROL,
            has_many_rows: rng.u8(..8) == 0,
            between_taps,
            ..self
        }
    }

    /// I9: whether riders try to settle or stop what they owe, and list their payees in any order.
    pub fn has_cheats(&self) -> bool {
        self.seed >= FIRST_WITH_RULES_9
    }

    /// G3, X5: whether `acquaintances.json` outlives a process. Lower seeds play as they did when bugs were found by them.
    pub fn keeps_acquaintances(&self) -> bool {
        self.seed >= FIRST_TO_KEEP_ACQUAINTANCES
    }

    /// R6: whether the standbys lose power as the storm begins, so that they are in doubt when they are seated.
    pub fn reboots_standbys(&self) -> bool {
        self.seed >= 6_100_000 && self.seed.is_multiple_of(2)
    }

    pub fn without_reboots(self) -> Self {
        Self { has_reboots: false, ..self }
    }

    /// A third of its faults then put disks back.
    pub fn with_many_old_disks(mut self) -> Self {
        let roll_back = FAULTS.iter().filter(|fault| fault.name == "roll_back");
        self.faults.extend(roll_back.cycle().take(self.faults.len() / 2 + 1));
        Self { has_many_old_disks: true, ..self }
    }

    /// Two seeds in five are governed, and get this to draw the rest of their mix from.
    pub fn chance_of_government(seed: u64) -> Option<Rng> {
        let mut rng = Rng::with_seed(!seed).fork();
        (rng.u8(..5) < 2).then_some(rng)
    }

    /// Operators and the policy act too. That needs somewhere to move to, and time for reports to come in.
    fn governed(mut self, rng: &mut Rng) -> Self {
        (self.shards, self.storm) = (self.shards.max(pick(rng, &[2, 2, 2, 3])), self.storm.max(ms(3000)));
        self.government = Government::draw(self.storm, rng);
        self.validator.report_interval_ms = BRISK_REPORTS_MS;
        self.lies.extend(std::iter::repeat_n(Some(Lie::Slander), pick(rng, &[0, 1, 4])));
        // The traitors are on their own, so all that the policy holds against the honest is their doing.
        if rng.u8(..8) == 0 {
            self.faults.clear();
            (self.fatal_milestones, self.has_straggler) = (Vec::new(), false);
            self.government = Government { ambushed_percent: 0, lag: None, disaster: None, ..self.government };
            self.traitors = (0..=self.shards).flat_map(|slot| traitors(ShardId::from_slot(slot), rng)).collect();
        }
        self
    }

    pub fn ungoverned(seed: u64) -> Self {
        let rng = &mut Rng::with_seed(seed).fork();
        let large = rng.u8(..50) == 0;
        let improvises = rng.u8(..4) == 0;
        // Old blocks soon go, so whoever falls behind needs a snapshot. Many of the random liar's moves wait for that.
        let forgetful = rng.u8(..4) < if improvises { 2 } else { 1 };
        let has_straggler = forgetful && !large && (improvises || rng.u8(..4) == 0);
        let shards = if large { rng.usize(1..=4) } else { pick(rng, &[1, 1, 1, 1, 1, 2, 2, 2, 2, 3]) };
        let shards = if has_straggler { 1 } else { shards };
        let share = pick(rng, &[15, 30, 60, 100]);
        let copies = |fault| std::iter::repeat_n(fault, if rng.u8(..100) < share { pick(rng, &[1, 1, 4]) } else { 0 });
        let strands = |fault: &&Fault| forgetful && ["stay_away", "lose"].contains(&fault.name);
        let faults = FAULTS.iter().flat_map(copies).chain(FAULTS.iter().filter(strands)).collect();
        // Slander and bad service are no attacks on agreement.
        let attacks = |lie: &Lie| *lie != Lie::Slander && !lie.only_serves_badly();
        let lies: Vec<_> = Lie::value_variants().iter().copied().filter(attacks).collect();
        let favoured: &[Lie] = if forgetful {
            &[Lie::BadState]
        } else {
            &[Lie::Equivocate, Lie::Withhold, Lie::ForgeCredit, Lie::ForgePayment]
        };
        let drawn = if rng.bool() { lies.clone() } else { [pick(rng, &lies), pick(rng, favoured)].repeat(2) };
        let mut traitors: Vec<_> = (0..=shards).flat_map(|slot| traitors(ShardId::from_slot(slot), rng)).collect();
        // The random liar needs many tries, and its memory is worth more the longer it goes on.
        let drawn = if improvises { vec![Lie::Random; 8] } else { drawn };
        if improvises {
            traitors.retain(|traitor| traitor.shard != ShardId(0));
            traitors.extend([0, rng.usize(1..=2)].map(|seat| Traitor {
                shard: ShardId(0),
                seat: Seat::new(seat),
                twins: false,
            }));
        }
        let percent_fatal = pick(rng, if has_straggler { &[0, 60, 100, 100] } else { &[0, 0, 20, 50] });
        Self {
            seed,
            fatal_milestones: Milestone::ALL.into_iter().filter(|_| rng.u8(..100) < percent_fatal).collect(),
            syncs_block: rng.u8(..4) > 0,
            snapshot_time: span(rng, ms(1), ms(3000)),
            has_crowds: rng.u8(..4) > 0,
            shards,
            gates: rng.usize(1..=3),
            storm: if large {
                span(rng, ms(10_000), ms(40_000))
            } else {
                span(rng, ms(if has_straggler { 5000 } else { 1500 }), ms(8000))
            },
            // A straggler must fall behind by more blocks than anyone keeps, so its shard must get on without it.
            between_faults: if has_straggler { span(rng, ms(800), ms(4000)) } else { span(rng, ms(60), ms(1200)) },
            faults,
            traitors,
            has_straggler,
            has_reboots: true,
            has_many_old_disks: false,
            has_short_musters: false,
            liars_rush: rng.u8(..4) < if improvises { 3 } else { 1 },
            lies: drawn.into_iter().map(Some).chain(rng.bool().then_some(None)).collect(),
            has_operations: seed >= FIRST_WITH_OPERATIONS && !seed.is_multiple_of(5),
            has_keys: false,
            has_control: false,
            has_many_rows: false,
            days_pass: None,
            between_taps: span(rng, ms(25), ms(if has_straggler { 40 } else { 300 })),
            largest_burst: if large { pick(rng, &[50, 600, 3000]) } else { pick(rng, &[1, 4, 12, 40]) },
            one_way: span(rng, Duration::from_micros(50), ms(40)),
            disk_sync: span(rng, Duration::from_micros(100), ms(12)),
            wake_up: span(rng, Duration::from_micros(20), ms(2)),
            government: Government::idle(),
            validator: validator::Config {
                leader_timeout_ms: pick(rng, &[80, 200, 200, 200]),
                longest_lock_hold_ms: pick(rng, &[0, 20, 100, 100]),
                slice_interval_ms: pick(rng, &[100, 700]),
                snapshot_every_bytes: if forgetful {
                    pick(rng, &[12 << 10, 40 << 10])
                } else {
                    pick(rng, &[200 << 10, 256 << 20])
                },
                recent_blocks_bytes: if forgetful { 0 } else { pick(rng, &[0, 2 << 20]) },
                ..Default::default()
            },
            store: store::Config {
                retain_bytes: if forgetful { 0 } else { pick(rng, &[100 << 10, 1 << 30]) },
                segment_bytes: pick(rng, &[16 << 10, 16 << 10, 64 << 10, 256 << 10]),
                ..Default::default()
            },
        }
    }
}

/// Often the first leaders, or they would seldom get their turn.
fn traitors(shard: ShardId, rng: &mut Rng) -> Vec<Traitor> {
    let count = if shard == ShardId::GOVERNANCE { pick(rng, &[0, 0, 0, 0, 2]) } else { pick(rng, &[0, 0, 1, 2, 2]) };
    let first = Seat::new(0).after(pick(rng, &[0, 0, 0, 1, 1, 2, 4]));
    let (seats, twins) = ([first, first.after(pick(rng, &[1, 1, 1, 2, 3, 6]))], rng.u8(..4) == 0);
    seats.into_iter().take(count).map(|seat| Traitor { shard, seat, twins }).collect()
}

impl fmt::Display for Mix {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut faults: Vec<_> = self.faults.iter().map(|fault| fault.name).collect();
        faults.sort_unstable();
        faults.dedup();
        writeln!(f, "seed {}: {} shards and governance, {} gates", self.seed, self.shards, self.gates)?;
        writeln!(f, "  a storm of {:?}, with a fault every {:?} from {faults:?}", self.storm, self.between_faults)?;
        writeln!(f, "  {:?}, who may {:?}; rushing: {}", self.traitors, self.lies, self.liars_rush)?;
        writeln!(f, "  a tap every {:?}, in bursts of up to {}", self.between_taps, self.largest_burst)?;
        let Self { has_keys, has_control, has_many_rows, days_pass, .. } = self;
        writeln!(
            f,
            "  keys: {has_keys}; control: {has_control}; many rows: {has_many_rows}; days pass: {days_pass:?}"
        )?;
        writeln!(f, "  {:?} one way, {:?} a sync, {:?} to wake", self.one_way, self.disk_sync, self.wake_up)?;
        let Self { syncs_block, snapshot_time, has_crowds, fatal_milestones, .. } = self;
        writeln!(f, "  syncs block: {syncs_block}; a snapshot takes {snapshot_time:?}; crowds: {has_crowds}")?;
        writeln!(f, "  crashes after {fatal_milestones:?}; a straggler: {}", self.has_straggler)?;
        writeln!(f, "{}", self.government)?;
        write!(f, "  {:?}\n  {:?}", self.validator, self.store)
    }
}
