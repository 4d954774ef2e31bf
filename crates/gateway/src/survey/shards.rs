//! What seven validators' own words amount to. Two of them may lie, so a figure is one that three of them reach.

use crate::json::{self, Number};
use archive::calendar;
use protocol::wire::{Leadership, Status, ValidatorState};
use protocol::{Committee, Directory, Height, QUORUM, Seat, Time, WEAK_QUORUM};
use serde::Serialize;
use std::time::{Duration, Instant};
use utoipa::ToSchema;

/// An idle shard makes a block a second.
const STALLED_AFTER: Duration = Duration::from_secs(3);
/// Q4: clients refuse a header that is dated further than this from their clocks.
const MAX_OFFSET: Duration = Duration::from_secs(10);

#[derive(Serialize, ToSchema)]
#[schema(as = ShardOverview)]
pub(super) struct Shard {
    shard: json::Shard,
    pace: Pace,
    fault: Option<Fault>,
    /// Of the certificates that its leader made in the last few seconds.
    fast_share: Option<f64>,
    /// Of 16,384.
    buckets: usize,
    height: Number,
    epoch: Number,
    view: Number,
    /// This and the next two are governance's certified figures, and null while it does not answer.
    pub transfers_per_s: Option<u32>,
    #[schema(example = "serving")]
    role: Option<String>,
    #[schema(example = "well")]
    verdict: Option<String>,
    seats: Vec<Seated>,
}

/// `fast`: most blocks are final in one round. `slow`: most take two. `stalled`: none has been for three seconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum Pace {
    Fast,
    Slow,
    Stalled,
}

/// Why a shard takes no fares, although it may finalize blocks. `wrong-time`: they are dated more than ten seconds from
/// this gateway's clock. `refusing`: five of its validators would turn a fresh transfer away.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
enum Fault {
    WrongTime,
    Refusing,
}

#[derive(Serialize, ToSchema)]
struct Seated {
    state: SeatState,
    key: String,
    endpoint: String,
    /// Its own word.
    height: Option<Number>,
}

/// `down`: it does not answer this gateway. `halted`: it has stopped signing, for a rescue.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
enum SeatState {
    Leader,
    Following,
    CatchingUp,
    Halted,
    Down,
}

/// One shard, from round to round.
pub(super) struct Track {
    /// By seat.
    statuses: Vec<Option<Status>>,
    height: Height,
    rose_at: Instant,
    is_stalled: bool,
    /// The leader's fast and commit certificates. Each round halves the weight of the earlier ones.
    certificates: [f64; 2],
}

impl Track {
    pub fn new(now: Instant) -> Self {
        Self { statuses: Vec::new(), height: Height(0), rose_at: now, is_stalled: false, certificates: [0.0; 2] }
    }

    pub fn update(&mut self, statuses: Vec<Option<Status>>, now: Instant) {
        let before = std::mem::replace(&mut self.statuses, statuses);
        if let Some(height) = self.believed(|status| status.final_height).filter(|&height| height > self.height) {
            (self.height, self.rose_at) = (height, now);
        }
        self.is_stalled = now - self.rose_at >= STALLED_AFTER;

        // The counters start with a validator's process, so only their rise says how things are now.
        let counters = |statuses: &[Option<Status>]| {
            let status = statuses.get(self.leadership()?.leader.index())?.as_ref()?;
            Some([status.fast_certificates, status.commit_certificates])
        };
        if let Some((before, after)) = counters(&before).zip(counters(&self.statuses)) {
            let rise = |kind: usize| after[kind].saturating_sub(before[kind]) as f64;
            self.certificates = [0, 1].map(|kind| self.certificates[kind] / 2.0 + rise(kind));
        }
    }

    fn believed<T: Ord>(&self, figure: impl Fn(&Status) -> T) -> Option<T> {
        let mut figures: Vec<_> = self.statuses.iter().flatten().map(figure).collect();
        figures.sort_unstable();
        figures.into_iter().nth_back(WEAK_QUORUM - 1)
    }

    fn leadership(&self) -> Option<Leadership> {
        self.believed(|status| status.leadership)
    }

    fn fast_share(&self) -> Option<f64> {
        let [fast, commit] = self.certificates;
        (fast + commit > 0.0 && !self.is_stalled).then(|| fast / (fast + commit))
    }

    fn pace(&self) -> Pace {
        let is_short = Seat::all().any(|seat| !matches!(self.state(seat), SeatState::Leader | SeatState::Following));
        match self.fast_share() {
            _ if self.is_stalled => Pace::Stalled,
            Some(share) if share < 0.5 => Pace::Slow,
            None if is_short => Pace::Slow,
            _ => Pace::Fast,
        }
    }

    fn fault(&self, clock: Time) -> Option<Fault> {
        let time = self.believed(|status| status.final_time)?;
        let refusing = self.statuses.iter().flatten().filter(|status| status.refuses_transfers).count();
        match time.distance(clock) > MAX_OFFSET {
            // A stalled shard's last block grows old by itself.
            _ if self.is_stalled && time <= clock => None,
            true => Some(Fault::WrongTime),
            false => (refusing >= QUORUM).then_some(Fault::Refusing),
        }
    }

    fn state(&self, seat: Seat) -> SeatState {
        let Some(status) = &self.statuses[seat.index()] else { return SeatState::Down };
        match status.standing {
            ValidatorState::Halted => SeatState::Halted,
            ValidatorState::Active if status.is_left_behind(&self.statuses) => SeatState::CatchingUp,
            ValidatorState::Active if self.leadership().is_some_and(|it| it.leader == seat) => SeatState::Leader,
            ValidatorState::Active => SeatState::Following,
            _ => SeatState::CatchingUp,
        }
    }

    pub fn show(&self, committee: &Committee, directory: &Directory, state: Option<&governance::Governance>) -> Shard {
        let (shard, leadership) = (committee.shard(), self.leadership());
        let seated = |seat: Seat| Seated {
            state: self.state(seat),
            key: committee.key(seat).to_string(),
            endpoint: committee.member(seat).endpoint.clone(),
            height: self.statuses[seat.index()].as_ref().map(|status| status.final_height.0.into()),
        };
        Shard {
            shard: json::Shard(shard),
            pace: self.pace(),
            fault: self.fault(calendar::now()),
            fast_share: self.fast_share(),
            buckets: directory.placement.count_of(shard),
            height: self.height.0.into(),
            epoch: leadership.map_or(committee.epoch, |it| it.epoch).0.into(),
            view: leadership.map_or(0, |it| it.view.0).into(),
            transfers_per_s: state.map(|state| state.assess(shard).transfers_per_s),
            role: state.and_then(|state| state.role_in_words(shard)),
            verdict: state.and_then(|state| state.verdict(shard)).map(|(it, _)| it.to_string()),
            seats: Seat::all().map(seated).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::SeatState::*;
    use super::*;
    use protocol::{Epoch, ShardId, View};

    /// Ten blocks a second, `fast` of them in one round.
    fn round(second: u64, fast: u64) -> Vec<Option<Status>> {
        let status = Status {
            key: protocol::PublicKey([1; 32]),
            process: protocol::Process { build: protocol::BuildId::UNKNOWN, id: protocol::ProcessId([1; 8]) },
            shard: ShardId(0),
            seat: None,
            standing: ValidatorState::Active,
            leadership: Leadership { epoch: Epoch(0), view: View(1), leader: Seat::new(1) },
            final_height: Height(10 * second),
            final_time: Time(0) + Duration::from_secs(second),
            fast_certificates: fast * second,
            commit_certificates: (10 - fast) * second,
            view_changes: 0,
            pool: 0,
            backlog: 0,
            signed_height: Default::default(),
            refuses_transfers: false,
            waits_for: Vec::new(),
            is_backfilling: false,
            may_leave_out_peers: false,
            floor: Default::default(),
        };
        vec![Some(status); Seat::COUNT]
    }

    fn watch(rounds: impl Fn(u64) -> Vec<Option<Status>>) -> (Pace, Vec<SeatState>) {
        let start = Instant::now();
        let mut track = Track::new(start);
        (1..10).for_each(|second| track.update(rounds(second), start + Duration::from_secs(second)));
        (track.pace(), Seat::all().map(|seat| track.state(seat)).collect())
    }

    #[test]
    fn each_seat_and_each_pace_is_told_apart() {
        assert_eq!(watch(|second| round(second, 9)).0, Pace::Fast);
        assert_eq!(watch(|second| round(second, 1)).0, Pace::Slow);
        assert_eq!(watch(|second| round(second.min(5), 9)).0, Pace::Stalled);
        let (_, seats) = watch(|second| {
            let mut statuses = round(second, 0);
            statuses[0] = None;
            statuses[2] = round(1, 0).remove(0);
            statuses[3].as_mut().unwrap().standing = ValidatorState::Recovering;
            statuses[4].as_mut().unwrap().standing = ValidatorState::Halted;
            statuses
        });
        assert_eq!(seats, [Down, Leader, CatchingUp, CatchingUp, Halted, Following, Following]);
    }

    #[test]
    fn a_wrong_time_and_refusals_are_shown_but_not_on_the_word_of_two_liars() {
        let (start, clock) = (Instant::now(), Time(0) + Duration::from_secs(100));
        let fault = |seats: usize, quiet_s: u64, amend: fn(&mut Status)| {
            let (mut track, mut statuses) = (Track::new(start), round(100, 9));
            statuses.iter_mut().flatten().take(seats).for_each(amend);
            track.update(statuses.clone(), start);
            track.update(statuses, start + Duration::from_secs(quiet_s));
            track.fault(clock)
        };
        let ahead: fn(&mut Status) = |it| it.final_time += Duration::from_secs(11);
        let behind: fn(&mut Status) = |it| it.final_time = Time(0);
        let refusing: fn(&mut Status) = |it| it.refuses_transfers = true;
        for (amend, shown) in [(ahead, Fault::WrongTime), (behind, Fault::WrongTime), (refusing, Fault::Refusing)] {
            assert_eq!([2, 5].map(|seats| fault(seats, 1, amend)), [None, Some(shown)]);
        }
        assert_eq!([ahead, behind].map(|amend| fault(7, 60, amend)), [Some(Fault::WrongTime), None]);
    }

    #[test]
    fn two_liars_can_neither_hide_a_stall_nor_take_the_lead() {
        let (pace, seats) = watch(|second| {
            let mut lie = round(1000 * second, 10).remove(0).unwrap();
            lie.leadership = Leadership { epoch: Epoch(9), view: View(6), leader: Seat::new(6) };
            [&round(1, 10)[..5], &[Some(lie.clone()), Some(lie)]].concat()
        });
        assert_eq!(pace, Pace::Stalled);
        assert_eq!(seats, [Following, Leader, Following, Following, Following, Following, Following]);
    }
}
