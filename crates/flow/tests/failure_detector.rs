//! L3, on lists of timestamps. All times are in milliseconds.

use protocol::{Height, Moment};
use ridgeline_flow::{Duty, FailureDetector, PeerTimes, Pressure, RoundTrip};
use std::time::Duration;

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

struct Follower {
    detector: FailureDetector,
    now: Moment,
    height: Height,
}

impl Follower {
    /// It has followed a good leader for six seconds.
    fn new(round_trip: u64, block_interval: u64) -> Self {
        let mut follower =
            Self { detector: FailureDetector::new(ms(60), Moment(0)), now: Moment(0), height: Height(0) };
        follower.detector.set_round_trip(RoundTrip { usual: ms(round_trip), least: ms(round_trip) });
        follower.follow(6_000, block_interval);
        follower
    }

    fn follow(&mut self, span: u64, block_interval: u64) {
        for _ in 0..span / block_interval {
            self.now += ms(block_interval);
            self.vote(0);
            self.detector.finalized(self.height, self.now);
        }
    }

    fn meet_delays(&mut self, delay: u64, span: u64) {
        for _ in 0..span / 100 {
            self.vote(delay);
            self.follow(100 - delay, 10);
        }
    }

    fn vote(&mut self, takes: u64) {
        self.height = self.height.next();
        self.detector.heard_leader(self.now);
        self.detector.signed(self.height, self.now);
        self.now += ms(takes);
        self.detector.released(self.now);
    }

    /// Waits for the verdict, and says how long that took.
    fn wait(&mut self, hears_leader: bool) -> (Duty, u64) {
        for waited in 0.. {
            if let Some(duty) = self.detector.verdict(false, self.now) {
                assert!(self.detector.deadline(false) <= self.now);
                return (duty, waited);
            }
            self.now += ms(1);
            if hears_leader {
                self.detector.heard_leader(self.now);
            }
        }
        unreachable!()
    }

    /// The timeouts after each of some views, which last as long as `length` makes of the timeout.
    fn fail_views<const N: usize>(&mut self, failed: Option<Duty>, length: impl Fn(Duration) -> Duration) -> [u128; N] {
        self.detector.view_changed(None, self.now, self.now);
        [(); N].map(|()| {
            self.now += length(self.detector.timeout());
            self.detector.view_changed(failed, self.now, self.now);
            self.detector.timeout().as_millis()
        })
    }
}

#[test]
fn silence_is_borne_for_three_quarters_of_the_timeout_however_blocks_are_spaced() {
    for block_interval in [5, 15, 60] {
        let borne = [0, 2, 20, 60].map(|round_trip| Follower::new(round_trip, block_interval).wait(false));
        assert_eq!(borne, [45, 45, 45, 135].map(|waited| (Duty::Heartbeat, waited)));
    }
}

#[test]
fn a_leaders_margin_grows_with_the_delays_that_all_meet() {
    let borne_and_margin = |pressure, delay| {
        let mut follower = Follower::new(20, 10);
        follower.vote(delay);
        follower.follow(100, 10);
        let borne = follower.wait(false).1;
        follower.vote(0);
        (borne, borne - follower.detector.max_silence(pressure).as_millis() as u64)
    };
    assert_eq!([0, 10, 30].map(|delay| borne_and_margin(Pressure::Low, delay)), [(45, 30), (70, 55), (150, 135)]);
    assert_eq!([0, 10, 30].map(|delay| borne_and_margin(Pressure::High, delay)), [(45, 10), (70, 20), (150, 60)]);
}

#[test]
fn a_leader_with_no_block_in_flight_counts_on_no_delay_that_its_followers_may_have_forgotten() {
    let mut just_started = Follower::new(0, 10);
    just_started.detector = FailureDetector::new(ms(60), just_started.now);
    just_started.follow(2_000, 10);
    let mut delayed = Follower::new(0, 10);
    delayed.vote(30);
    delayed.follow(100, 10);
    let borne = ms(Follower::new(0, 10).wait(false).1);
    let mut calm = Follower::new(0, 10);
    calm.vote(0);
    let finality_borne = ms(calm.wait(true).1);
    for leader in [just_started, delayed] {
        assert!(leader.detector.max_unannounced() <= finality_borne / 2);
        for pressure in [Pressure::Low, Pressure::Moderate, Pressure::High] {
            let silence = leader.detector.max_silence(pressure);
            assert!(silence + ms(10) <= borne, "{pressure:?}: silent for {silence:?}, and borne for {borne:?}");
        }
    }
}

#[test]
fn slow_followers_give_the_leader_longer_to_finish_a_block_but_not_to_be_silent() {
    let waits = [true, false].map(|hears_leader| {
        let mut follower = Follower::new(20, 15);
        follower.detector.set_followers_delay(ms(100));
        follower.vote(0);
        follower.wait(hears_leader)
    });
    assert_eq!(waits, [(Duty::Finality, 480), (Duty::Heartbeat, 45)]);
}

#[test]
fn clients_may_go_round_a_leader_for_longer_while_two_followers_are_slow_but_not_for_ever() {
    let seconds = [0, 100, 250].map(|delay| {
        let mut follower = Follower::new(20, 10);
        follower.detector.set_followers_delay(ms(delay));
        let is_suspected = |_: &u32| {
            follower.detector.count_detour(follower.now);
            follower.follow(100, 10);
            follower.detector.verdict(false, follower.now) == Some(Duty::Service)
        };
        (1..600).find(is_suspected).map(|steps| steps / 10)
    });
    assert_eq!(seconds, [Some(2), Some(6), Some(40)]);
}

#[test]
fn a_long_stall_is_soon_forgotten() {
    let borne = [100, 700].map(|later| {
        let mut follower = Follower::new(20, 5);
        follower.vote(86);
        follower.follow(later, 5);
        follower.wait(false).1
    });
    assert_eq!(borne, [30 + 86, 45]);
}

#[test]
fn a_full_machines_far_apart_blocks_do_not_make_its_shard_a_quiet_one() {
    let borne = [30, 100].map(|delay| {
        let mut follower = Follower::new(20, 60);
        follower.vote(delay);
        follower.follow(60, 60);
        follower.wait(false).1
    });
    assert_eq!(borne, [30 + 4 * 30, 30 + 4 * 100]);
}

#[test]
fn a_large_block_earns_its_leader_time_but_no_more_than_the_long_timeout() {
    let borne = [10, 100, 100_000].map(|entries| {
        let mut follower = Follower::new(20, 5);
        follower.detector.heard_of_block(entries, follower.now);
        follower.wait(false).1
    });
    assert_eq!(borne, [45, 30 + 70, 30 + 200]);
}

#[test]
fn a_new_leader_on_a_full_machine_gets_time_for_its_backlog_once_it_has_made_a_block_final() {
    let borne = |leads_for| {
        let mut follower = Follower::new(20, 10);
        follower.meet_delays(30, 1_200);
        follower.detector.view_changed(Some(Duty::Heartbeat), follower.now, follower.now);
        follower.follow(leads_for, 40);
        follower.wait(false).1
    };
    assert_eq!([0, 1_000, 2_000].map(borne), [150, 390, 150]);
}

#[test]
fn a_quiet_shard_and_a_new_process_are_in_no_hurry() {
    assert_eq!(Follower::new(20, 1_000).wait(false), (Duty::Heartbeat, 280));
    assert_eq!(FailureDetector::new(ms(60), Moment(0)).timeout(), ms(200));
}

#[test]
fn a_new_process_soon_goes_by_its_own_delays() {
    let timeouts = [1_000, 2_400].map(|span| {
        let mut follower = Follower::new(20, 1_000);
        follower.detector = FailureDetector::new(ms(60), follower.now);
        follower.follow(span, 5);
        follower.detector.timeout()
    });
    assert_eq!(timeouts, [ms(200), ms(60)]);
}

#[test]
fn a_leaders_own_silences_teach_nothing() {
    let mut follower = Follower::new(20, 5);
    for silence in [59, 100, 200, 400] {
        follower.now += ms(silence);
        follower.follow(500, 5);
        assert_eq!(follower.detector.timeout(), ms(60));
    }
}

#[test]
fn our_own_recurring_delays_make_us_patient_for_a_few_seconds() {
    let disturbances: [fn(&mut Follower); 2] = [|it| it.vote(30), |it| it.detector.woke(ms(30), it.now)];
    for disturb in disturbances {
        let mut follower = Follower::new(20, 5);
        for _ in 0..3 {
            follower.follow(400, 5);
            disturb(&mut follower);
        }
        follower.follow(2_400, 5);
        assert_eq!(follower.detector.timeout(), ms(160));
        follower.follow(2_700, 5);
        assert_eq!(follower.detector.timeout(), ms(60));
    }
}

#[test]
fn a_pause_of_our_own_excuses_the_leader_but_not_for_ever() {
    let mut follower = Follower::new(20, 5);
    follower.now += ms(10_000);
    follower.detector.woke(ms(9_940), follower.now);
    assert_eq!(follower.wait(false), (Duty::Heartbeat, 30));
    follower.now += ms(500);
    follower.detector.woke(ms(500), follower.now);
    assert_eq!(follower.wait(false), (Duty::Heartbeat, 0));
}

#[test]
fn a_leader_gains_no_time_by_finishing_its_blocks_one_by_one() {
    let mut follower = Follower::new(20, 5);
    let first = follower.height.next();
    (0..8).for_each(|_| follower.vote(0));
    follower.now += ms(100);
    follower.detector.heard_leader(follower.now);
    follower.detector.finalized(first, follower.now);
    assert_eq!(follower.wait(true), (Duty::Finality, 20));
}

#[test]
fn heartbeats_alone_keep_no_leader() {
    assert_eq!(Follower::new(20, 5).wait(true), (Duty::Finality, 1_560));
    let mut follower = Follower::new(20, 5);
    follower.detector.view_changed(None, follower.now, follower.now);
    assert_eq!(follower.wait(true), (Duty::Finality, 180));
}

#[test]
fn a_next_leader_that_has_long_been_silent_has_a_round_trip_and_a_half_to_answer() {
    let mut follower = Follower::new(20, 5);
    follower.detector.view_changed(Some(Duty::Heartbeat), follower.now - ms(900), follower.now);
    assert_eq!(follower.wait(false), (Duty::Heartbeat, 30));
}

#[test]
fn the_timeout_doubles_from_the_third_view_that_outlasted_it_and_comes_down_again() {
    let mut follower = Follower::new(20, 5);
    assert_eq!(follower.fail_views(Some(Duty::Finality), |timeout| timeout / 2), [60; 9]);
    assert_eq!(follower.fail_views(None, |timeout| timeout), [60; 9]);
    let doubled = follower.fail_views(Some(Duty::Finality), |timeout| timeout);
    assert_eq!(doubled, [60, 60, 120, 240, 480, 960, 1_920, 3_840, 3_840]);
    follower.follow(12_000, 5);
    assert_eq!(follower.detector.timeout(), ms(60));
    assert_eq!(Follower::new(20, 5).fail_views(Some(Duty::Finality), |_| ms(180)), [60, 60, 120, 240, 240, 240, 240]);
}

#[test]
fn what_clients_cause_never_lengthens_the_timeout_for_silence() {
    let mut follower = Follower::new(20, 5);
    assert_eq!(follower.detector.fare_deadline(follower.now), follower.now + ms(120));
    assert_eq!(follower.fail_views(Some(Duty::Service), |timeout| timeout), [60; 4]);
    assert_eq!(follower.fail_views(Some(Duty::Inclusion), |timeout| timeout), [60; 4]);
    assert_eq!(follower.detector.fare_deadline(follower.now), follower.now + ms(480));
}

#[test]
fn a_leader_that_leaves_most_fares_to_its_followers_goes_at_once_but_only_twice_in_a_row() {
    let mut follower = Follower::new(20, 5);
    let mut blocks_borne = |brought, others| {
        follower.detector.leader_changed(follower.now);
        (1..100).find(|_| {
            follower.follow(10, 10);
            follower.detector.count_paid(brought, others, follower.now);
            follower.detector.verdict(false, follower.now) == Some(Duty::Service)
        })
    };
    let borne = [(3, 3), (0, 0), (3, 2), (3, 0), (3, 0)].map(|(brought, others)| blocks_borne(brought, others));
    assert_eq!(borne, [None, None, Some(8), Some(8), None]);
}

#[test]
fn a_leader_sends_quick_heartbeats_only_while_its_followers_may_expect_them() {
    let cases = [(5, Pressure::Low), (45, Pressure::Moderate), (70, Pressure::High), (1_000, Pressure::Low)];
    let silences = cases.map(|(interval, it)| Follower::new(20, interval).detector.max_silence(it).as_millis());
    assert_eq!(silences, [15, 35, 35, 66]);
}

#[test]
fn a_leader_that_serves_only_its_followers_soon_goes_on_a_full_machine_too() {
    let verdict = |interval_ms: u64| {
        let mut detector = FailureDetector::new(Duration::from_millis(60), Moment(0));
        let at = |block: u64| Moment(1_000 * interval_ms * block);
        for block in 1..=40 {
            detector.heard_leader(at(block));
            detector.signed(Height(block), at(block));
            detector.finalized(Height(block), at(block));
            detector.count_paid(if block > 30 { 4 } else { 0 }, 0, at(block));
        }
        detector.verdict(false, at(40))
    };
    assert_eq!([60, 200].map(verdict), [Some(Duty::Service), None]);
}

/// How long a block may take that we sign now.
fn borne_for_a_block(follower: &mut Follower) -> u64 {
    follower.vote(0);
    let borne = follower.wait(true).1;
    follower.detector.finalized(follower.height, follower.now);
    borne
}

/// They are 20 ms away, and the leader says that its own disk is as slow as can be.
fn peer_disks(syncs: [u64; 3], followers_gone: usize) -> PeerTimes {
    let mut times = PeerTimes { leaders_sync: ms(6_400), followers_gone, ..PeerTimes::default() };
    syncs.into_iter().rev().for_each(|sync| times.add_follower(ms(20), ms(sync)));
    times
}

#[test]
fn a_block_gets_two_rounds_of_the_slowest_disk_that_the_leader_cannot_spare() {
    let borne = [0, 1, 2].map(|gone| {
        let mut follower = Follower::new(20, 5);
        follower.detector.set_peer_times(peer_disks([6_400, 400, 1], gone));
        borne_for_a_block(&mut follower)
    });
    assert_eq!(borne, [120, 2 * (25 + 3 * 400), 2 * (25 + 3 * 6_400)]);
}

#[test]
fn a_leaders_word_for_its_own_disk_buys_it_no_silence() {
    let mut follower = Follower::new(20, 5);
    follower.detector.set_peer_times(peer_disks([6_400, 1, 1], 0));
    assert_eq!(follower.wait(false), (Duty::Heartbeat, 45));
}

#[test]
fn after_two_failed_views_a_leader_gets_the_slowest_disks_time_until_a_quorum_has_been_quicker() {
    let mut follower = Follower::new(20, 5);
    follower.detector.set_peer_times(peer_disks([800, 1, 1], 0));
    let rounds = [(); 2].map(|()| {
        follower.detector.view_changed(Some(Duty::Finality), follower.now, follower.now);
        follower.detector.round()
    });
    assert_eq!(rounds, [ms(28), ms(2_425)]);
    follower.follow(80, 10);
    assert_eq!(follower.detector.round(), ms(28));
}

#[test]
fn two_leaders_get_that_for_only_a_minute_each_since_they_may_be_the_liars() {
    let mut follower = Follower::new(20, 5);
    follower.detector.set_peer_times(peer_disks([800, 1, 1], 0));
    follower.detector.view_changed(Some(Duty::Finality), follower.now, follower.now);
    let seconds_borne = [(); 3].map(|()| {
        follower.detector.view_changed(Some(Duty::Finality), follower.now, follower.now);
        (1..600).find(|_| {
            follower.vote(0);
            follower.now += ms(1_000);
            follower.detector.finalized(follower.height, follower.now);
            follower.detector.round() < ms(800)
        })
    });
    assert_eq!(seconds_borne, [Some(60), Some(60), None]);
}

#[test]
fn a_new_leader_earns_the_rounds_of_its_opening_step_by_step() {
    let borne = [(false, false), (true, false), (true, true)].map(|(has_start, is_open)| {
        let mut follower = Follower::new(20, 5);
        follower.detector.set_peer_times(peer_disks([800; 3], 0));
        follower.detector.view_changed(None, follower.now, follower.now);
        follower.detector.view_advanced(has_start, is_open);
        follower.wait(true).1
    });
    assert_eq!(borne, [1, 2, 4].map(|rounds| rounds * (25 + 3 * 800)));
}

#[test]
fn a_new_leaders_backlog_excuses_its_silence_and_lengthens_no_timeout() {
    let mut follower = Follower::new(20, 5);
    follower.detector.view_changed(None, follower.now, follower.now);
    follower.detector.heard_of_block(1_000, follower.now);
    assert_eq!((follower.detector.timeout(), follower.wait(false)), (ms(60), (Duty::Heartbeat, 145)));
}
