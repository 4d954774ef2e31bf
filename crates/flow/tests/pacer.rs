//! L1, on lists of timestamps. All times are in milliseconds.

use protocol::{Height, Moment, Seat};
use ridgeline_flow::{Pacer, Pressure, Spacing};
use std::time::Duration;

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

struct Leader {
    pacer: Pacer,
    now: Moment,
    height: Height,
}

impl Leader {
    fn new(round_trip: u64) -> Self {
        let mut pacer = Pacer::new(Spacing { factor: 6, shortest: ms(0), longest: ms(30) });
        pacer.set_round_trip(ms(round_trip));
        Self { pacer, now: Moment(0), height: Height(0) }
    }

    /// One block, for which each follower's vote takes so long.
    fn round(&mut self, entries: usize, votes: [u64; 6]) {
        self.height = self.height.next();
        self.pacer.tried(self.now);
        self.pacer.proposed(self.height, entries, self.now);
        (1..).zip(votes).for_each(|(seat, took)| self.pacer.voted(Seat::new(seat), self.height, self.now + ms(took)));
        let mut sorted = votes;
        sorted.sort_unstable();
        self.now += ms(sorted[3]);
        self.pacer.answered(self.height, self.now);
    }

    /// Every second vote is `late`, and every second ballot of our own.
    fn after(round_trip: u64, entries: usize, late: [u64; 6], own_late: u64) -> Self {
        let mut leader = Self::new(round_trip);
        for odd in (0..400).map(|it| it % 2) {
            leader.round(entries, late.map(|it| round_trip + 2 + it * odd));
            leader.pacer.released(ms(1 + own_late * odd), leader.now);
        }
        leader
    }

    /// The interval, and how many clients get ballots if none has lately.
    fn decisions(&self) -> (u128, usize) {
        (self.pacer.interval().as_millis(), self.pacer.max_subscribers(self.now))
    }

    /// The window after so many blocks that are as full as it allows.
    fn fill(&mut self, blocks: usize, round: impl Fn(usize) -> u64) -> usize {
        for _ in 0..blocks {
            let entries = self.pacer.room();
            self.round(entries, [round(entries); 6]);
        }
        self.pacer.window()
    }
}

#[test]
fn a_busier_disk_gets_fewer_blocks_and_fewer_packets() {
    let decisions = [1, 6, 12, 24].map(|late| Leader::after(20, 10, [late; 6], late).decisions());
    assert_eq!(decisions, [(5, 48), (13, 12), (31, 6), (60, 6)]);
}

#[test]
fn so_do_busier_processors_however_quick_the_disk() {
    let decisions = [90, 310, 1_120, 3_000].map(|queued_us| {
        let mut leader = Leader::after(20, 10, [0; 6], 0);
        (0..100).for_each(|_| leader.pacer.queued(Duration::from_micros(queued_us)));
        (leader.decisions(), leader.pacer.pressure(), (leader.pacer.restraint() * 100.0) as u32)
    });
    let (low, moderate) = (((10, 44), Pressure::Low, 0), ((20, 12), Pressure::Moderate, 54));
    assert_eq!(decisions, [low, moderate, ((44, 6), Pressure::High, 100), ((60, 6), Pressure::High, 100)]);
}

#[test]
fn a_short_wait_for_a_processor_spaces_blocks_by_up_to_a_round_trip() {
    let intervals = [1, 14, 20, 60].map(|round_trip| {
        let mut pacer = Leader::after(round_trip, 10, [0; 6], 0).pacer;
        (0..200).for_each(|_| pacer.queued(Duration::from_micros(190)));
        pacer.interval().as_millis()
    });
    assert_eq!(intervals, [7, 14, 20, 20]);
}

#[test]
fn one_long_wait_for_a_processor_is_no_pressure_and_five_in_a_row_are_high() {
    let mut pacer = Leader::new(20).pacer;
    let pressures = [(); 5].map(|()| {
        pacer.queued(ms(200));
        pacer.pressure()
    });
    assert_eq!((pressures[0], pressures[4]), (Pressure::Low, Pressure::High));
}

#[test]
fn queues_on_our_own_machine_space_blocks_further_than_the_networks_jitter() {
    assert_eq!([0, 24].map(|own| Leader::after(20, 10, [24; 6], own).decisions().0), [18, 60]);
}

#[test]
fn only_on_a_full_machine_does_a_block_wait_for_overdue_votes_and_a_lock_for_a_block() {
    let waits = [(20, 1), (20, 24), (80, 24)].map(|(round_trip, late)| {
        let Leader { mut pacer, now, height } = Leader::after(round_trip, 10, [late; 6], late);
        pacer.tried(now);
        pacer.proposed(height.next(), 10, now);
        (pacer.pressure(), pacer.next_turn(1) == Moment::NEVER, pacer.lock_waits_until().is_some())
    });
    assert_eq!(waits, [(Pressure::Low, false, false), (Pressure::High, true, true), (Pressure::High, false, true)]);
}

#[test]
fn two_liars_can_neither_fake_a_queue_nor_hide_one() {
    let interval = |late| Leader::after(20, 10, late, 0).decisions().0;
    assert_eq!([[0, 0, 0, 0, 90, 90], [24, 24, 24, 24, 0, 0]].map(interval), [5, 18]);
}

#[test]
fn a_steady_sync_a_large_block_and_one_slow_round_are_no_congestion() {
    let (mut steady, mut once_slow) = (Leader::new(20), Leader::after(20, 10, [0; 6], 0));
    (0..400).for_each(|_| steady.round(10, [70; 6]));
    once_slow.round(10, [90; 6]);
    assert_eq!([steady, Leader::after(20, 200, [4; 6], 0), once_slow].map(|it| it.decisions()), [(5, 48); 3]);
}

#[test]
fn a_window_of_blocks_lasts_two_round_trips_and_a_near_network_needs_no_direct_ballots() {
    assert_eq!([60, 1].map(|it| Leader::after(it, 10, [0; 6], 0).decisions()), [(15, 48), (4, 0)]);
}

#[test]
fn ballots_keep_to_their_budget_however_many_clients_wait() {
    let named_in_a_second = [0, 24].map(|late| {
        let Leader { mut pacer, now, .. } = Leader::after(20, 10, [late; 6], 0);
        let turns = (0..).map(|nth| pacer.interval() * nth).take_while(|&it| it < ms(1_000));
        let named = Vec::from_iter(turns).into_iter().map(|turn| {
            let most = pacer.max_subscribers(now + turn);
            pacer.named(most, now + turn);
            most
        });
        named.sum::<usize>()
    });
    assert!(matches!(named_in_a_second, [1_200..=1_260, 330..=350]), "{named_in_a_second:?}");
}

#[test]
fn rounds_that_others_make_slow_leave_room_for_a_share_of_rush_hour() {
    let windows = [200, 1_000, 5_000].map(|round| Leader::new(20).fill(6, |_| round));
    assert!(windows[0] >= 512 && windows[1] >= 1_600 && windows[2] >= 2_048, "{windows:?}");
}

#[test]
fn rounds_that_our_load_makes_slow_shrink_the_window() {
    let window = Leader::new(20).fill(6, |entries| 20 + entries as u64 / 2);
    assert!(window <= 256, "{window}");
}

#[test]
fn a_cut_stands_if_light_rounds_are_slow_only_while_a_queue_drains() {
    let [draining, longer_path] = [[170, 55, 25], [170, 160, 160]].map(|light_rounds| {
        let mut leader = Leader::new(20);
        leader.round(1_024, [220; 6]);
        light_rounds.into_iter().for_each(|took| leader.round(32, [took; 6]));
        leader.pacer.window()
    });
    assert!(draining <= 300 && longer_path > 1_024, "{draining}, {longer_path}");
}

#[test]
fn rounds_that_are_slow_only_for_some_followers_shrink_the_window_only_after_a_second() {
    let mut leader = Leader::new(20);
    let windows = [4, 2].map(|rounds| {
        (0..rounds).for_each(|_| leader.round(512, [22, 22, 22, 200, 200, 200]));
        leader.pacer.window()
    });
    assert!(windows[0] == 1_024 && windows[1] <= 256, "{windows:?}");
}

#[test]
fn a_busy_disk_counts_twice_on_a_full_machine() {
    let intervals = [500, 800].map(|queued_us| {
        let mut leader = Leader::after(20, 10, [10; 6], 10);
        (0..100).for_each(|_| leader.pacer.queued(Duration::from_micros(queued_us)));
        leader.decisions().0
    });
    assert_eq!(intervals, [25, 51]);
}
