//! A rush: a real shard's load, a good network, and leaders that serve badly. Faults are within the limit throughout, so
//! the invariant `share` asks for more than that something gets through: nearly every fare, and every credit.
//!
//! It is a second run, which some seeds play after their first. So it changes nothing in what any seed's first run draws.

use super::government::Government;
use super::machine::Role;
use super::mix::{Mix, Traitor, ms, pick, span};
use super::riders::Wish;
use super::trace::Detail;
use super::world::World;
use crate::lie::Trick;
use client::Done;
use fastrand::Rng;
use governance::Refused;
use protocol::{Action, Amount, DEFAULT_LIFETIME, FAULTS, Moment, Policy, Reference, Seat, ShardId, Transfer};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// One seed in so many has a rush.
const ONE_IN: u64 = 64;
/// And one in so many of the rest has a rush of mixed tricks.
const MIXED_ONE_IN: u64 = 512;
/// A shard's share of rush hour.
const FULL_RATE: u32 = 1250;
const PAYERS: ShardId = ShardId(0);
const PAYEES: ShardId = ShardId(1);
/// L3: two liars in a row are borne for 2.5 and 5 s. Only the fares after this are judged.
const GRACE: Duration = ms(10_000);
/// So many of those, in percent, must have a receipt within a second.
const MIN_SERVED: usize = 95;
/// X3: for a credit to land.
const MAX_CREDIT: Duration = ms(25_000);

#[derive(Clone, Debug)]
pub struct Plan {
    pub fares_per_second: u32,
    pub length: Duration,
    /// The first so many leaders of a shard, and what they do. A later item overrides an earlier one.
    pub liars: Vec<(ShardId, usize, Vec<Trick>)>,
    /// Whether the liars' dates leap to and fro, within what voters allow (L6).
    pub skews_dates: bool,
}

#[derive(Default)]
pub struct Rush {
    /// When each of its fares that has no answer yet was tapped, by the number of its errand.
    waiting: BTreeMap<u64, Moment>,
    judged: usize,
    served: usize,
}

impl Plan {
    pub fn of_seed(seed: u64) -> Option<Self> {
        let rng = &mut Rng::with_seed(seed.rotate_left(32)).fork();
        if seed % ONE_IN != ONE_IN - 1 {
            return (seed % MIXED_ONE_IN == 1).then(|| Self::mixed(rng));
        }
        let mut tricks = vec![match rng.u8(..3) {
            0 => Trick::ServeOnlyFollowers { says_busy: rng.bool() },
            1 => Trick::Trickle,
            _ => Trick::Bury { blocks_a_turn: rng.usize(9..=12) },
        }];
        let trickles = tricks == [Trick::Trickle];
        tricks.extend((rng.u8(..4) == 0).then_some(Trick::EndEpochs));
        let mut liars = vec![(if trickles { pick(rng, &[PAYERS, PAYEES]) } else { PAYERS }, rng.usize(1..=2), tricks)];
        liars.extend(rng.bool().then(|| (ShardId::GOVERNANCE, rng.usize(1..=2), vec![Trick::HideReports])));
        // Credits take long to be late. At the full rate that costs much processor time, so it is rare.
        let is_full = rng.u8(..8) < if trickles { 1 } else { 5 };
        let skews_dates = rng.u8(..3) == 0;
        liars.extend((!trickles && rng.u8(..3) == 0).then(|| (PAYEES, 1, vec![Trick::RepeatCredits])));
        Some(Self {
            fares_per_second: if is_full { FULL_RATE } else { 100 },
            length: if trickles { MAX_CREDIT + ms(5000) } else { GRACE + ms(3000) },
            liars,
            skews_dates,
        })
    }

    /// The first two leaders of every shard lie, governance's too, and each draws several tricks of its own.
    pub fn mixed(rng: &mut Rng) -> Self {
        let mut liars = Vec::new();
        for shard in [PAYERS, PAYEES, ShardId::GOVERNANCE] {
            for count in [2, 1] {
                let starves = match rng.u8(..4) {
                    _ if shard == ShardId::GOVERNANCE => Trick::HideReports,
                    0 => Trick::ServeOnlyFollowers { says_busy: rng.bool() },
                    1 => Trick::Bury { blocks_a_turn: rng.usize(9..=12) },
                    _ => Trick::KeepReceipts,
                };
                let others =
                    [Trick::Trickle, Trick::EndEpochs, Trick::HandOver].into_iter().filter(|_| rng.u8(..3) > 0);
                liars.push((shard, count, [starves].into_iter().chain(others).collect()));
            }
        }
        Self {
            fares_per_second: pick(rng, &[100, FULL_RATE]),
            length: GRACE + ms(3000),
            liars,
            skews_dates: rng.bool(),
        }
    }

    pub fn world(self, seed: u64, detail: Detail) -> World {
        let rng = &mut Rng::with_seed(seed).fork();
        let seats = |&(shard, count, _): &(_, usize, _)| (0..count).map(move |seat| (shard, Seat::new(seat)));
        let mut traitors: Vec<_> = self.liars.iter().flat_map(seats).collect();
        let mut seen = BTreeSet::new();
        traitors.retain(|&it| seen.insert(it));
        let mix = Mix {
            shards: 2,
            storm: self.length + ms(1000),
            faults: Vec::new(),
            has_straggler: false,
            fatal_milestones: Vec::new(),
            traitors: traitors.into_iter().map(|(shard, seat)| Traitor { shard, seat, twins: false }).collect(),
            lies: vec![None],
            between_taps: ms(3_600_000),
            largest_burst: 1,
            one_way: span(rng, Duration::from_micros(250), ms(10)),
            disk_sync: span(rng, Duration::from_micros(100), ms(3)),
            government: Government { standbys: 3, policy: Policy::default(), ..Government::idle() },
            validator: Default::default(),
            store: Default::default(),
            ..Mix::ungoverned(seed)
        };
        let mut world = World::new(mix, detail);
        world.trace.fault(world.now(), format_args!("=== a rush: {self:?}"));
        world.agenda.after(Duration::ZERO, move |world| world.begin_rush(self));
        world
    }
}

impl World {
    fn begin_rush(&mut self, plan: Plan) {
        let end = self.now() + plan.length;
        for (shard, count, tricks) in plan.liars {
            let is_liar = |seat: Seat| seat.index() < count;
            let liars = self.members(shard).filter(|it| it.who.seat.is_some_and(is_liar)).map(|it| it.who.machine);
            for liar in liars.collect::<Vec<_>>() {
                self.set_tricks(liar, &tricks);
                self.agenda.after(self.mix.storm, move |world| world.set_tricks(liar, &[]));
                if plan.skews_dates {
                    self.keep_skewing(liar, end);
                }
            }
        }
        self.keep_rushing(ms(1000) / plan.fares_per_second, end);
        self.keep_expecting_credits(end);
        self.agenda.after(self.mix.storm, Self::judge_rush);
    }

    fn set_tricks(&mut self, liar: usize, tricks: &[Trick]) {
        self.machines[liar].process.iter_mut().for_each(|process| process.core.set_tricks(tricks));
    }

    fn keep_skewing(&mut self, liar: usize, end: Moment) {
        self.machines[liar].skew = if self.now() < end { self.rng.i64(-4_500_000..=4_500_000) } else { 0 };
        if self.now() < end {
            self.agenda.after(span(&mut self.rng, ms(200), ms(4000)), move |world| world.keep_skewing(liar, end));
        }
    }

    fn keep_rushing(&mut self, between_taps: Duration, end: Moment) {
        let (cast, directory) = (self.cast.clone(), &self.cast.genesis.directory);
        let can_pay =
            |&it: &usize| cast.accounts[it].1 >= Amount(10_000) && directory.shard_of(&cast.address(it)) == PAYERS;
        let payers: Vec<_> = (0..cast.accounts.len()).filter(can_pay).collect();
        let payer = pick(&mut self.rng, &payers);
        let transfer = Transfer {
            network: cast.genesis.network,
            payer: cast.address(payer),
            payee: cast.address(self.rng.usize(..cast.accounts.len())),
            amount: Amount(1),
            nonce: self.rng.u128(..).to_le_bytes(),
            reference: Reference::default(),
            expiry: self.time() + DEFAULT_LIFETIME,
        };
        self.begin_errand(payer, Wish::Pay(Box::new(transfer.sign(&cast.accounts[payer].0))));
        self.rush.waiting.insert(self.riders.errands_begun, self.now());
        self.rush.judged += usize::from(self.now() >= Moment(0) + GRACE);
        if self.now() < end {
            self.agenda.after(between_taps, move |world| world.keep_rushing(between_taps, end));
        }
    }

    fn keep_expecting_credits(&mut self, end: Moment) {
        let counts = |world: &Self, shard, peer| {
            let all = world.members(shard).filter_map(|it| it.validator()).map(|it| it.chain().tip().counts(peer));
            all.max_by_key(|counts| counts.sent + counts.received).unwrap_or_default()
        };
        if self.now() + MAX_CREDIT <= end {
            let sent = counts(self, PAYERS, PAYEES).sent;
            self.agenda.after(MAX_CREDIT, move |world| {
                let landed = counts(world, PAYEES, PAYERS).received;
                if landed < sent {
                    world
                        .checks
                        .fail("share", format!("{landed} credits have landed of {sent} that are {MAX_CREDIT:?} old"));
                }
            });
            self.agenda.after(ms(1000), move |world| world.keep_expecting_credits(end));
        }
    }

    fn judge_rush(&mut self) {
        let Rush { judged, served, .. } = self.rush;
        if served * 100 < judged * MIN_SERVED {
            self.checks.fail("share", format!("{served} of the last {judged} fares had a receipt within a second"));
        }
        // G4: a dry run, which needs a standby that governance has heard from.
        let committee = self.directory().committee(PAYEES).expect("nobody retires it");
        let replace = |validator| self.checks.truth.governance.plan(&Action::Replace { validator, standby: None });
        let Err(why) = replace(committee.key(Seat::new(6))) else { return };
        // Two liars can make themselves absent, as by needless rejoins. Then they, and only they, must be replaceable.
        let liars_go_first = matches!(why, Refused::QuorumAtRisk(_))
            && self.members(PAYEES).filter(|it| it.who.role == Role::Liar).count() == FAULTS
            && self.members(PAYEES).all(|it| replace(it.who.key).is_ok() == (it.who.role == Role::Liar));
        if !liars_go_first {
            self.checks.fail("share", format!("three standbys report, and no validator could be replaced: {why:?}"));
        }
    }
}

impl Rush {
    /// Says whether it was a fare of the rush. Its rider neither tries again nor reads, since a read would fetch the credit.
    pub fn hear(&mut self, errand: u64, done: &Done, now: Moment) -> bool {
        let Some(tapped) = self.waiting.remove(&errand) else { return false };
        let has_receipt = matches!(done, Done::Pay(payment) if payment.receipt().is_some());
        self.served += usize::from(has_receipt && tapped >= Moment(0) + GRACE && now.since(tapped) <= ms(1000));
        true
    }
}
