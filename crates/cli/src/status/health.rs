//! One word for a shard. Two of its validators may lie, so no word rests on fewer than three of them.

use super::survey::Shard;
use protocol::wire::Status;
use protocol::{QUORUM, SEATS, Seat, Time, WEAK_QUORUM};
use serde::Serialize;
use std::fmt;

/// Q4: clients refuse a header that is dated further than this from their clocks.
const MAX_OFFSET_S: i64 = 10;

/// The worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Health {
    RolledBack,
    NoQuorum,
    WrongTime,
    Stalled,
    Refusing,
    Slow,
    Overloaded,
    TwoRounds,
    Well,
}

impl Health {
    pub fn of(shard: &Shard) -> Self {
        let verdict = shard.assessed.as_ref().map_or("", |it| it.verdict.as_str());
        let (offset_s, makes_blocks) = (shard.time_offset_s.unwrap_or_default(), shard.fast_share.is_some());
        match verdict {
            _ if shard.is_rolled_back() => Self::RolledBack,
            _ if shard.taking_part() < QUORUM => Self::NoQuorum,
            _ if offset_s > MAX_OFFSET_S || (offset_s < -MAX_OFFSET_S && makes_blocks) => Self::WrongTime,
            _ if offset_s < -MAX_OFFSET_S || verdict == "stalled" => Self::Stalled,
            _ if shard.is_refusing() => Self::Refusing,
            "slow" => Self::Slow,
            "overloaded" => Self::Overloaded,
            _ if shard.taking_part() < SEATS || !shard.not_voting().is_empty() => Self::TwoRounds,
            _ => Self::Well,
        }
    }
}

impl Shard {
    /// By its validators' word alone. Governance's verdict lags, and is missing while governance is down.
    pub fn takes_transfers(&self) -> bool {
        self.finalizes() && !self.is_refusing()
    }

    pub fn finalizes(&self) -> bool {
        self.taking_part() >= QUORUM && self.time_offset_s.is_some_and(|offset_s| offset_s.abs() <= MAX_OFFSET_S)
    }

    /// One that backfills is not ready, but it votes.
    fn taking_part(&self) -> usize {
        self.validators.iter().flatten().filter(|it| it.takes_part() && !it.is_left_behind(&self.validators)).count()
    }

    /// G4: those that call themselves ready, while their peers miss them and no block has all seven votes.
    pub fn not_voting(&self) -> Vec<Seat> {
        let absent_ms = self.assessed.iter().filter(|_| self.fast_share == Some(0.0)).flat_map(|it| &it.absent_ms);
        let missed = Seat::all().zip(absent_ms).filter(|&(_, &ms)| ms > 0).map(|(seat, _)| seat);
        missed.filter(|&seat| not_ready(&self.validators).all(|other| other != seat)).collect()
    }

    fn is_refusing(&self) -> bool {
        self.validators.iter().flatten().filter(|status| status.refuses_transfers).count() >= QUORUM
    }
}

pub fn not_ready(validators: &[Option<Status>]) -> impl Iterator<Item = Seat> {
    let is_ready = |it: &Status| it.is_ready() && !it.is_left_behind(validators);
    Seat::all().filter(move |seat| !validators[seat.index()].as_ref().is_some_and(is_ready))
}

/// Of the third-latest time that the ready validators give. Five or more are ready, so it lies between two honest ones.
pub fn time_offset_s(validators: &[Option<Status>], now: Time) -> Option<i64> {
    let mut times: Vec<_> = validators.iter().flatten().filter(|it| it.takes_part()).map(|it| it.final_time).collect();
    times.sort_unstable();
    let time = times.into_iter().nth_back(WEAK_QUORUM - 1)?;
    Some(time.since(now).as_secs() as i64 - now.since(time).as_secs() as i64)
}

/// Capitals are for what holds riders up.
impl fmt::Display for Health {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(match self {
            Self::RolledBack => "ROLLED BACK",
            Self::NoQuorum => "NO QUORUM",
            Self::WrongTime => "WRONG TIME",
            Self::Stalled => "STALLED",
            Self::Refusing => "REFUSING",
            Self::Slow => "SLOW",
            Self::Overloaded => "OVERLOADED",
            Self::TwoRounds => "two rounds",
            Self::Well => "well",
        })
    }
}

#[cfg(test)]
mod tests {
    use super::super::survey::Assessed;
    use super::super::tables::without_governance;
    use super::*;
    use protocol::wire::{Leadership, Outsider, ValidatorState};
    use protocol::{Epoch, Height, ShardId, View};

    const NOW: Time = Time(1_800_000_000_000_000);
    const YEAR_US: u64 = 365 * 86_400 * 1_000_000;

    /// Of a shard that makes blocks, and whose first `count` validators answer as `amend` has it.
    fn judge(verdict: &str, count: usize, amend: impl Fn(&mut Status)) -> (Health, bool) {
        let shard = shard(verdict, count, amend);
        (Health::of(&shard), shard.takes_transfers())
    }

    fn shard(verdict: &str, count: usize, amend: impl Fn(&mut Status)) -> Shard {
        let status = Status {
            shard: ShardId(0),
            seat: None,
            standing: ValidatorState::Active,
            leadership: Leadership { epoch: Epoch(0), view: View(0), leader: Seat::new(0) },
            final_height: Height(9),
            final_time: NOW,
            fast_certificates: 9,
            commit_certificates: 0,
            view_changes: 0,
            pool: 0,
            backlog: 0,
            process: protocol::Process { build: protocol::BuildId::UNKNOWN, id: protocol::ProcessId([1; 8]) },
            key: protocol::PublicKey([1; 32]),
            signed_height: Default::default(),
            refuses_transfers: false,
            waits_for: Vec::new(),
            is_backfilling: false,
            may_leave_out_peers: false,
            floor: Default::default(),
        };
        let mut validators = vec![Some(status); SEATS];
        validators.iter_mut().flatten().take(count).for_each(amend);
        Shard {
            shard: ShardId(0),
            ready: SEATS - not_ready(&validators).count(),
            health: Health::Well,
            time_offset_s: time_offset_s(&validators, NOW),
            buckets: 1,
            fast_share: Some(1.0),
            assessed: Some(Assessed { verdict: verdict.into(), ..Assessed::default() }),
            members: Vec::new(),
            validators,
        }
    }

    /// Four cannot leave a view, so they wait for each other. Trusting their disks would not help.
    #[test]
    fn three_lost_disks_are_named_although_the_other_four_muster() {
        let mut shard =
            Shard { health: Health::NoQuorum, ..shard("stalled", 3, |it| it.standing = ValidatorState::Recovering) };
        for it in shard.validators.iter_mut().flatten().skip(3) {
            (it.standing, it.waits_for) = (ValidatorState::InDoubt, vec![Seat::new(6)]);
        }
        assert!(shard.restart_trouble().unwrap().contains("3 disks are lost"));
        shard.validators.iter_mut().flatten().for_each(|it| it.waits_for = vec![Seat::new(6)]);
        assert!(shard.restart_trouble().unwrap().contains("waits for seat 6"), "the operators have spoken");
    }

    #[test]
    fn no_seat_is_said_to_be_waited_for_on_the_word_of_two() {
        let blame =
            |it: &mut Status| (it.standing, it.waits_for) = (ValidatorState::InDoubt, vec![Seat::new(5); WEAK_QUORUM]);
        let mut shard = Shard { health: Health::NoQuorum, ..shard("stalled", 2, blame) };
        let told = shard.restart_trouble().unwrap();
        assert!(told.contains("by the word of seat 0, 1 alone") && !told.contains('5'), "{told}");

        blame(shard.validators[5].as_mut().unwrap());
        assert!(shard.restart_trouble().unwrap().contains("alone"), "one that names itself is no third witness");

        for it in shard.validators.iter_mut().flatten().skip(2).take(WEAK_QUORUM) {
            (it.standing, it.waits_for) = (ValidatorState::InDoubt, vec![Seat::new(6)]);
        }
        assert!(shard.restart_trouble().unwrap().contains("a muster waits for seat 6:"));
    }

    fn told(count: usize, amend: impl Fn(&mut Status)) -> (Health, String) {
        let shard = shard("stalled", count, amend);
        let shard = Shard { health: Health::of(&shard), ..shard };
        (shard.health, shard.restart_trouble().unwrap_or_default())
    }

    #[test]
    fn a_muster_is_not_suggested_for_more_lost_disks_than_it_can_clear() {
        for lost in 3..=SEATS {
            let (_, told) = told(lost, |it| it.standing = ValidatorState::Recovering);
            assert_eq!((told.contains("ridgeline muster"), told.contains("newest disks")), (lost < 5, lost >= 5));
        }
    }

    #[test]
    fn a_shard_is_rolled_back_on_the_word_of_three_and_no_disk_is_then_to_be_trusted() {
        let behind = |it: &mut Status| {
            (it.standing, it.waits_for) = (ValidatorState::InDoubt, vec![Seat::new(6)]);
            it.floor.seen_more = vec![Outsider::Shard(ShardId(1))];
        };
        let rolled_back = |it: &mut Status| {
            behind(it);
            it.floor.is_rolled_back = true;
        };
        assert_eq!(told(2, rolled_back), (Health::Stalled, String::new()));
        for ((health, told), expected) in
            [(told(3, rolled_back), Health::RolledBack), (told(3, behind), Health::NoQuorum)]
        {
            assert!(health == expected && told.contains("seen by shard 1") && !told.contains("trust-disk"), "{told}");
        }
    }

    #[test]
    fn a_short_muster_is_suggested_where_it_can_help_and_then_what_holds_it_up_is_named() {
        let told = |running: usize, amend: fn(&mut Status)| {
            let mut shard = shard("stalled", SEATS, |it| {
                (it.standing, it.waits_for) = (ValidatorState::InDoubt, vec![Seat::new(6)]);
                amend(it);
                it.may_leave_out_peers = it.floor != Default::default();
            });
            shard.validators[running..].fill(None);
            Shard { health: Health::NoQuorum, ..shard }.restart_trouble().unwrap()
        };
        assert!(told(5, |_| ()).contains("`ridgeline admin short-muster`") && !told(4, |_| ()).contains("short"));
        assert!(told(5, |it| it.floor.awaited = vec![Outsider::Shard(ShardId(1))]).contains("or start shard 1"));
        let held_up = told(5, |it| it.floor.seen_more = vec![Outsider::Validator(ShardId(1), Seat::new(2))]);
        assert!(held_up.contains("seen by seat 2 of shard 1") && !held_up.contains("`"), "{held_up}");
    }

    #[test]
    fn the_outsiders_that_a_muster_waits_for_are_named() {
        let (_, told) = told(SEATS, |it| {
            it.standing = ValidatorState::InDoubt;
            it.floor.awaited = (1..7).map(|shard| Outsider::Shard(ShardId(shard))).collect();
        });
        assert!(told.contains("shard 1, shard 2, shard 3, shard 4, and 2 more"), "{told}");
    }

    #[test]
    fn fares_are_said_to_flow_without_governance_only_where_they_do() {
        let with = |lost: [usize; 2]| {
            without_governance(&lost.map(|lost| shard("", lost, |it| it.standing = ValidatorState::Recovering)))
        };
        assert!(with([0, 2]).contains("Fares flow without it"));
        assert!(with([0, 3]).contains("only 1 of 2 shards"));
        assert!(with([7, 3]).contains("No shard above takes fares"));
    }

    #[test]
    fn validators_that_backfill_are_not_ready_and_still_make_a_quorum() {
        let shard = shard("well", 3, |it| it.is_backfilling = true);
        assert_eq!((shard.ready, Health::of(&shard), shard.takes_transfers()), (4, Health::Well, true));
    }

    #[test]
    fn a_missing_quorum_is_shown_whatever_governance_last_believed() {
        for verdict in ["well", "slow", "overloaded", "stalled"] {
            assert_eq!(judge(verdict, 3, |it| it.standing = ValidatorState::Recovering), (Health::NoQuorum, false));
        }
        assert_eq!(judge("slow", 2, |it| it.standing = ValidatorState::Recovering), (Health::Slow, true));
    }

    #[test]
    fn a_shard_that_cannot_take_transfers_is_not_well_and_two_liars_change_nothing() {
        let troubles: [(fn(&mut Status), _); 3] = [
            (|it| it.final_time.0 += YEAR_US, Health::WrongTime),
            (|it| it.final_time.0 -= YEAR_US, Health::WrongTime),
            (|it| it.refuses_transfers = true, Health::Refusing),
        ];
        // Two that say they are behind count as missing, as they could by being silent.
        for ((amend, health), of_two) in troubles.into_iter().zip([Health::Well, Health::TwoRounds, Health::Well]) {
            assert_eq!(judge("well", 5, amend), (health, false));
            assert_eq!(judge("well", 2, amend), (of_two, true));
        }
    }

    #[test]
    fn a_validator_that_calls_itself_ready_and_does_not_vote_is_named() {
        let mut shard = shard("well", 0, |_| ());
        shard.assessed.as_mut().unwrap().absent_ms = vec![0, 0, 0, 0, 1, 0, 0];
        assert_eq!(Health::of(&shard), Health::Well, "it is back, and governance has not heard yet");
        shard.fast_share = Some(0.0);
        assert_eq!((Health::of(&shard), shard.not_voting()), (Health::TwoRounds, vec![Seat::new(4)]));
    }

    #[test]
    fn validators_that_are_cut_off_from_their_peers_are_not_ready() {
        let shard = shard("well", 2, |it| it.final_time.0 -= 5_000_000);
        assert_eq!((shard.ready, Health::of(&shard)), (5, Health::TwoRounds));
    }
}
