//! One story for each bug that the simulator has found. `journal/bugs/bugs.md` tells them in full.

use super::story::{GOV, fair_weather, governed, holds, play, recovers_within};
use crate::sim::checks::Seen;
use crate::sim::faults::Fault;
use crate::sim::government::BRISK_REPORTS_MS;
use crate::sim::mix::{Mix, ms};
use crate::sim::network::{Class, Effect, Obstacle, Parties};
use crate::sim::world::World;
use crate::sim::{Detail, Mark};
use crate::workload::Lie;
use consensus::VotingState;
use protocol::wire::ValidatorState;
use protocol::{Action, Epoch, Height, Moment, Seat, ShardId, View};
use std::time::Duration;
use store::MemoryDisk;
use validator::Validator;

/// The first leader censors, and is so far away that its followers' patience outlasts the pause between its rejoins.
fn distant_censor() -> Mix {
    Mix { one_way: ms(90), between_taps: ms(200), ..fair_weather(1, ms(3000)) }.with_liars(0, &[0], Lie::Censor)
}

#[test]
fn a_censor_cannot_reset_its_followers_clocks_by_ending_epochs() {
    recovers_within(ms(15_000), distant_censor(), |_| ());
}

#[test]
fn a_deposed_leader_does_not_get_the_lead_back_when_its_successor_finishes_its_epoch() {
    let mix = Mix { storm: ms(12_000), between_taps: ms(300), one_way: ms(40), ..distant_censor() };
    recovers_within(ms(5000), mix, |_| ());
}

/// A follower loses its disk. No rider and no slice comes in the storm, so its rejoin is all that there is to censor.
fn rejoins_within_the_storm(mix: Mix, lost_at: Duration, active_at: Duration) {
    recovers_within(ms(15_000), mix, |world| {
        let victim = world.seat(5);
        world.agenda.after(lost_at, move |world| {
            world.stop(victim, true);
            world.machines[victim].disk = MemoryDisk::default();
            world.checks.observe(Seen::DiskHarmed(&world.machines[victim].who));
            world.start(victim);
        });
        world.riders.last_tap = Moment(0);
        world.cut(Parties::ALL, Parties::ALL, Some(Class::Relay));
        world.agenda.after(active_at, move |world| {
            assert_eq!(world.machines[victim].validator().unwrap().status().standing, ValidatorState::Active);
        });
    });
}

#[test]
fn a_censor_cannot_keep_a_rejoin_out_by_ending_each_epoch_first() {
    let mut mix = Mix { storm: ms(15_000), one_way: ms(1), ..distant_censor() };
    mix.validator.leader_timeout_ms = 1000;
    rejoins_within_the_storm(mix, ms(2000), ms(14_000));
}

#[test]
fn a_snapshot_is_fetched_from_those_whose_blocks_are_gone_when_the_other_followers_do_not_answer() {
    recovers_within(ms(5000), fair_weather(1, ms(4000)).forgetful(), |world| {
        let (behind, mute) = (Parties::machines([world.seat(1)]), Parties::machines([world.seat(3), world.seat(4)]));
        world.agenda.after(ms(100), move |world| world.cut(Parties::ALL, behind, None));
        world.agenda.after(ms(4001), move |world| world.cut(mute, behind, Some(Class::CatchUp)));
    });
}

#[test]
fn a_peer_that_hands_out_one_block_at_a_time_cannot_keep_a_validator_behind() {
    let mix = fair_weather(1, ms(6000)).with_liars(0, &[1, 2], Lie::Withhold);
    recovers_within(ms(8000), mix, |world| {
        world.agenda.after(ms(100), |world| world.stop(world.seat(6), true));
        world.agenda.after(ms(5900), |world| world.start(world.seat(6)));
    });
}

#[test]
fn a_liar_that_asks_for_slices_without_end_does_not_keep_them_from_its_shard() {
    recovers_within(ms(2500), fair_weather(2, ms(1000)).with_liars(0, &[5], Lie::Withhold), |_| ());
}

#[test]
fn two_censors_cannot_send_another_shard_back_and_forth_between_them() {
    let mix = Mix { between_taps: ms(1500), ..fair_weather(2, ms(11_000)) };
    recovers_within(ms(20_000), mix.with_liars(1, &[1, 2], Lie::Censor), |world| {
        world.only_shard_0_taps();
        // The senders turn from the leader, whom they cannot reach, to the seat after it.
        let leader = world.members(ShardId(1)).next().unwrap().who.machine;
        world.cut(Parties::ALL, Parties::machines([leader]), Some(Class::Relay));
    });
}

#[test]
fn a_validator_that_loses_its_disk_catches_up_from_those_who_have_replaced_its_first_peers() {
    recovers_within(ms(10_000), governed(1, 5, ms(10_000)).forgetful(), |world| {
        let first = protocol::fixtures::committee(ShardId(0)).keys();
        world.in_turn(5, move |_, turn| Action::Replace { validator: first[turn + 2], standby: None });
        world.agenda.after(ms(9900), |world| {
            assert_eq!(world.checks.truth.governance.totals().seats_replaced, 5);
            world.strike(Fault::named("lose"), world.seat(1));
        });
    });
}

#[test]
fn a_leader_of_governance_that_neither_sends_nor_takes_slices_does_not_make_a_drain_crawl() {
    let mix = Mix { between_taps: ms(500), ..governed(2, 0, ms(1000)) };
    recovers_within(ms(35_000), mix, |world| {
        let leader = Parties::machines([0]);
        world.agenda.after(ms(999), |world| world.command(Action::Drain { shard: ShardId(0) }));
        world.agenda.after(ms(1001), move |world| {
            world.cut(leader, Parties::ALL, Some(Class::Relay));
            world.cut(Parties::ALL, leader, Some(Class::Relay));
        });
    });
}

#[test]
fn a_validator_that_loses_its_disk_finds_governance_when_all_of_its_first_members_are_gone() {
    let mix = Mix { between_taps: ms(100), ..governed(1, 12, ms(16_000)).forgetful() };
    let first = [GOV, ShardId(0)].map(|shard| protocol::fixtures::committee(shard).keys()).concat();
    holds(mix, |world| {
        let first = first.clone();
        world.in_turn(12, move |_, turn| Action::Replace { validator: first[turn], standby: None });
        world.agenda.after(ms(15_900), |world| {
            assert_eq!(world.checks.truth.governance.totals().seats_replaced, 12);
            world.strike(Fault::named("lose"), world.seat(6));
        });
    });
}

#[test]
fn a_follower_that_is_behind_survives_the_return_of_a_bucket_that_it_has_not_seen_leave() {
    holds(governed(3, 0, ms(3000)), |world| {
        // So the follower lacks nothing else of the streams between its shard and the last owner.
        world.riders.last_tap = Moment(0);
        let home = world.favourites_owner();
        assert_eq!(home, ShardId(1));
        let members: Vec<_> = world.members(home).map(|machine| machine.who.machine).collect();
        let (behind, peers) = (members[1], Parties::machines(members));
        world.checks.observe(Seen::Struck(home));
        world.agenda.after(ms(500), move |world| {
            world.cut(peers, Parties::machines([behind]), None);
            world.in_turn(2, |world, turn| world.move_favourite_to(ShardId([2, 0][turn])));
        });
        // The last owner cannot reach the leader, and turns to the next seat.
        world.agenda.after(ms(1200), move |world| {
            let last = Parties::machines(world.members(world.favourites_owner()).map(|it| it.who.machine));
            world.cut(last, Parties::machines([behind - 1]), Some(Class::Relay));
            world.command(world.move_favourite_to(home));
        });
    });
}

#[test]
fn a_survivor_whose_last_votes_were_overtaken_by_final_blocks_still_testifies() {
    holds(Mix { between_taps: ms(10), ..governed(1, 3, ms(8000)) }, |world| {
        let (old_leader, shard) = (Parties::machines([world.seat(0)]), Parties::machines(7..14));
        world.checks.observe(Seen::Struck(ShardId(0)));
        // The leader goes on proposing alone, while the others finalize a block or two in view 1.
        world.agenda.after(ms(500), move |world| {
            world.cut(old_leader, shard, None);
            world.cut(shard, old_leader, None);
            world.riders.last_tap = world.now() + ms(100);
        });
        // View 2 begins and never opens, so the old leader learns of those blocks and keeps its old lock and tail.
        world.agenda.after(ms(1200), move |world| {
            world.cut(shard, shard, Some(Class::Open));
            world.destroy(world.seat(1));
        });
        world.agenda.after(ms(1600), |world| {
            let seats = [0, 2, 3, 4, 5, 6].map(|seat| world.seat(seat));
            seats[1..3].iter().for_each(|&victim| world.destroy(victim));
            world.network.heal();
            let survivors = [0, 3, 4, 5].map(|it| world.machines[seats[it]].who.key);
            world.keep_repairing(ShardId(0), survivors.into());
        });
    });
}

#[test]
fn two_censors_cannot_reset_their_followers_clocks_by_ending_epochs() {
    let mix = Mix { one_way: ms(40), ..fair_weather(1, ms(3000)) };
    recovers_within(ms(15_000), mix.with_liars(0, &[0, 3], Lie::Censor), |_| ());
}

#[test]
fn a_distant_censor_cannot_keep_a_rejoin_out_either() {
    // By then the followers have measured the network.
    rejoins_within_the_storm(Mix { storm: ms(25_000), ..distant_censor() }, ms(10_000), ms(24_000));
}

#[test]
fn a_survivor_that_is_far_behind_gets_a_snapshot_though_only_two_can_say_that_the_blocks_are_gone() {
    holds(Mix { between_taps: ms(20), ..governed(1, 4, ms(5000)).forgetful() }, |world| {
        world.checks.observe(Seen::Struck(ShardId(0)));
        // The newcomers ask seat 1 for their snapshots before any other survivor.
        world.agenda.after(ms(200), |world| world.stop(world.seat(1), true));
        world.agenda.after(ms(4000), |world| {
            let seats: Vec<_> = (0..7).map(|seat| world.seat(seat)).collect();
            [0, 2, 3, 4].iter().for_each(|&it| world.destroy(seats[it]));
            world.start(seats[1]);
            world.keep_repairing(ShardId(0), [1, 5, 6].map(|it| world.machines[seats[it]].who.key).into());
        });
    });
}

#[test]
fn a_leader_that_alone_saw_its_own_replacement_become_final_tells_the_four_who_are_left() {
    /// Nobody hears of the certificate that will make the epoch's last block final.
    fn lose_the_last_certificate(world: &mut World, leader: usize) {
        let validator = world.machines[leader].validator().unwrap();
        let lock = validator.replica().voting().lock().and_then(|lock| validator.chain().get(&lock.block().hash));
        if !lock.is_some_and(|block| block.ends_epoch()) {
            assert!(
                world.now() < Moment(0) + world.mix.storm - ms(4000),
                "the epoch's last block was not caught in time"
            );
            return world.agenda.after(ms(1), move |world| lose_the_last_certificate(world, leader));
        }
        let (from, to, effect) = (Parties::machines([leader]), Parties::ALL, Effect::Lose { percent: 100 });
        let obstacle = Obstacle { from, to, class: Some(Class::Finality), effect, until: world.now() + ms(200) };
        world.network.obstruct(obstacle, world.now());
        [5, 6].map(|seat| world.seat(seat)).into_iter().for_each(|victim| world.stop(victim, true));
        let height = world.checks.truth.height(ShardId(0));
        world.agenda.after(ms(4000), move |world| assert!(world.checks.truth.height(ShardId(0)).0 > height.0 + 8));
        world.agenda.after(ms(150), move |world| {
            let epoch = |machine: usize| world.machines[machine].validator().map(|it| it.chain().committee().epoch);
            let left = [1, 2, 3, 4].map(|seat| epoch(world.seat(seat)));
            assert_eq!((epoch(leader), left), (Some(Epoch(1)), [Some(Epoch(0)); 4]), "it did not see it alone");
        });
    }

    let mut mix = Mix { one_way: ms(3), ..governed(1, 1, ms(8000)) };
    mix.government.policy.paused = true;
    holds(mix, |world| {
        let leader = world.seat(0);
        let validator = world.machines[leader].who.key;
        world.checks.observe(Seen::Struck(ShardId(0)));
        world.cut(Parties::machines([5, 6].map(|seat| world.seat(seat))), Parties::ALL, Some(Class::Vote));
        world.in_turn(1, move |_, _| Action::Replace { validator, standby: None });
        world.agenda.after(ms(100), move |world| lose_the_last_certificate(world, leader));
    });
}

#[test]
fn a_shard_that_stood_still_while_all_of_governance_was_replaced_finds_it_again() {
    let mut mix = Mix { between_taps: ms(500), ..governed(2, 7, ms(14_000)) };
    mix.government.policy.paused = true;
    let first = protocol::fixtures::committee(GOV).keys();
    holds(mix, |world| {
        world.checks.observe(Seen::Struck(ShardId(0)));
        world.agenda.after(ms(500), |world| (0..7).for_each(|seat| world.stop(world.seat(seat), true)));
        world.in_turn(8, move |_, turn| match turn {
            0 => Action::GoOnWithout { shard: ShardId(0) },
            _ => Action::Replace { validator: first[turn - 1], standby: None },
        });
        world.agenda.after(ms(13_900), |world| {
            assert_eq!(world.checks.truth.governance.totals().seats_replaced, 7);
            (0..7).for_each(|machine| world.stop(machine, true));
        });
    });
}

#[test]
fn a_new_owner_whose_leader_takes_no_slices_is_gone_round_for_the_whole_of_a_drain() {
    let mix = Mix { between_taps: ms(500), ..governed(2, 0, ms(1000)) };
    recovers_within(ms(7000), mix, |world| {
        let (others, leader) = (Parties::machines(0..14), Parties::machines([14]));
        world.agenda.after(ms(999), |world| world.command(Action::Drain { shard: ShardId(0) }));
        world.agenda.after(ms(1001), move |world| world.cut(others, leader, Some(Class::Relay)));
        world.agenda.after(ms(1800), |world| {
            let (truth, new_owner) = (&world.checks.truth, world.machines[14].validator().unwrap());
            assert!(truth.governance.decisions().next().is_some_and(|it| it.outcome.is_ok()), "no drain was accepted");
            assert!(new_owner.replica().is_leader() && new_owner.chain().shard() == ShardId(1));
            assert_eq!(truth.books.in_flight(), Some((ShardId(0), ShardId(1))), "its first step was not held up");
        });
    });
}

#[test]
fn a_command_that_is_sent_again_after_its_decision_is_forgotten_is_not_said_to_need_signing_anew() {
    holds(Mix { between_taps: ms(500), ..governed(2, 0, ms(30_000)) }, |world| {
        world.in_turn(260, |world, _| world.move_favourite_to(ShardId(1 - world.favourites_owner().0)));
        world.agenda.after(ms(29_000), |world| {
            assert!(world.checks.truth.governance.totals().decisions >= 260);
            let blocks = world.checks.truth.log(GOV)[1..].iter().filter_map(|it| world.checks.truth.block(it));
            let first = blocks.flat_map(|block| &block.body.entries).find_map(|entry| match entry {
                protocol::Entry::Command(signed) => Some((**signed).clone()),
                _ => None,
            });
            assert_eq!(world.operators.awaited, None);
            assert_eq!(world.checks.truth.governance.decision_on(&first.as_ref().unwrap().command), None);
            world.operators.awaited.clone_from(&first);
            world.submit(first.unwrap());
            world.agenda.after(ms(900), |world| assert_eq!(world.operators.awaited, None, "it has had no answer"));
        });
    });
}

/// Takes the next step of a story as soon as `is_due`, which must come about in the storm.
fn once(world: &mut World, is_due: impl Fn(&World) -> bool + 'static, step: impl FnOnce(&mut World) + 'static) {
    if is_due(world) {
        return step(world);
    }
    assert!(world.now() + ms(2) < Moment(0) + world.mix.storm, "the story did not get to its next step");
    world.agenda.after(ms(1), move |world| once(world, is_due, step));
}

#[test]
fn a_leader_may_drop_blocks_that_never_left_it_once_a_rival_of_the_first_is_final() {
    fn validator(world: &World, seat: usize) -> &Validator {
        world.machines[world.seat(seat)].validator().unwrap()
    }
    fn voting(world: &World, seat: usize) -> &VotingState {
        validator(world, seat).replica().voting()
    }

    /// Seat 1 leads view 1. Its proposals wait for a sync that takes ten seconds.
    fn propose_unheard(world: &mut World) {
        let slow = world.seat(1);
        world.machines[slow].process.iter_mut().for_each(|process| process.storage.slowness = 10_000);
        world.stop(world.seat(0), true);
        once(world, |world| voting(world, 1).lock_view() == View(1) && voting(world, 1).tail().len() >= 6, overtake);
    }

    /// The others finalize the first blocks of view 2, and then enter a view that never opens.
    fn overtake(world: &mut World) {
        let lock = voting(world, 1).lock_block().height;
        world.cut(Parties::ALL, Parties::machines([world.seat(1)]), None);
        let has_voted = move |world: &World| (2..7).all(|seat| voting(world, seat).head().height > lock);
        once(world, has_voted, move |world| {
            world.cut(Parties::ALL, Parties::ALL, Some(Class::Proposal));
            world.cut(Parties::ALL, Parties::ALL, Some(Class::Open));
            once(world, |world| voting(world, 3).view() > View(2), move |world| catch_up(world, lock));
        });
    }

    /// Seat 1 learns of that block too late to take its lock, so it keeps its tail.
    fn catch_up(world: &mut World, lock: Height) {
        world.network.heal();
        world.cut(Parties::ALL, Parties::ALL, Some(Class::Open));
        let is_overtaken = move |world: &World| validator(world, 1).chain().tip().id().height > lock;
        once(world, is_overtaken, |world| {
            let (head, chain) = (voting(world, 1).head(), validator(world, 1).chain());
            assert!(head.height > chain.tip().id().height && chain.get(&head.hash).is_none());
            assert!(world.checks.truth.block(&head.hash).is_none(), "its last block was sent");
            let slow = world.seat(1);
            world.machines[slow].process.iter_mut().for_each(|process| process.storage.slowness = 1);
        });
    }

    let mix = Mix { syncs_block: false, between_taps: ms(10), ..fair_weather(1, ms(8000)) };
    holds(mix, |world| world.agenda.after(ms(300), propose_unheard));
}

/// leaders-x15. Timeouts are short, and two standbys report between the others. A third dies as it is called to a seat.
#[test]
fn no_leader_is_blamed_for_a_report_that_is_final_so_a_dead_standby_is_given_up() {
    const SEED: u64 = 6_315_336;
    // That seed, and its mix under other timings. Every eighth seed has the same desertion.
    super::play_until_four_get_there((SEED..).step_by(8).take(90), |seed| {
        let run = crate::sim::play(Mix { seed, ..Mix::draw(SEED) }, Detail::Silent);
        assert_eq!(run.violation, None, "with the timing of seed {seed}");
        run.marks.contains(&Mark::StandbyGivenUp)
    });
}

/// Under two seeds: whether anyone blames governance's first leader, when the standbys' reports reach it so much later
/// than its followers. They report between each other, so that a review does not fall just when a report is due.
fn blamed_for_reports_that_come_late_by(delay: Duration) -> Vec<bool> {
    let mut mix = Mix { between_taps: ms(500), ..governed(1, 3, ms(10_000)) };
    mix.validator.report_interval_ms = BRISK_REPORTS_MS;
    let arrange = |world: &mut World| {
        let leader = world.members(GOV).find(|it| it.who.seat == Some(Seat::new(0))).unwrap().who.machine;
        let (to, effect, until) = (Parties::machines([leader]), Effect::Delay(delay), Moment::NEVER);
        world.cut(Parties::ALL, to, Some(Class::Forward));
        let obstacle = Obstacle { from: Parties::machines(14..17), to, class: None, effect, until };
        world.network.obstruct(obstacle, world.now());
    };
    let runs = play(&mix, 2, arrange).inspect(|run| assert_eq!(run.violation, None));
    runs.map(|run| run.marks.contains(&Mark::CensorSuspected)).collect()
}

/// leaders-x15. The leader gathers for 200 ms more, and the followers wait for a little over 600 ms in all.
#[test]
fn a_leader_is_blamed_for_a_late_report_but_not_for_one_that_is_final_just_in_time() {
    for delay in (220..=340).step_by(20).map(ms) {
        assert_eq!(blamed_for_reports_that_come_late_by(delay), [false; 2], "{delay:?}");
    }
    assert_eq!(blamed_for_reports_that_come_late_by(ms(500)), [true; 2]);
}

/// leaders-x16. Nothing goes wrong. A standby sends each report to all of governance, so the followers watch it.
#[test]
fn governance_keeps_an_honest_leader_however_short_the_timeout() {
    for leader_timeout_ms in [10, 60] {
        let mut mix = Mix { between_taps: ms(500), ..governed(1, 2, ms(10_000)) };
        mix.validator.leader_timeout_ms = leader_timeout_ms;
        for run in play(&mix, 2, |_| ()) {
            assert_eq!(run.violation, None);
            assert!(!run.marks.contains(&Mark::ViewChange), "with a timeout of {leader_timeout_ms} ms");
        }
    }
}

/// leaders-x20. Nothing goes wrong. The longest interval applies where the factor and the disks make the spacing wide.
#[test]
fn an_honest_leader_is_kept_however_far_apart_its_blocks_are_set() {
    for (timeout, shortest, longest) in [(20, 1_000, 40), (200, 1_000, 40), (200, 0, 2_000), (5_000, 1_000, 40)] {
        let mut mix = Mix { disk_sync: ms(5), ..governed(1, 2, ms(if timeout > 200 { 60_000 } else { 10_000 })) };
        let config = &mut mix.validator;
        (config.leader_timeout_ms, config.block_spacing_factor) = (timeout, 1_000);
        (config.shortest_block_interval_ms, config.longest_block_interval_ms) = (shortest, longest);
        for run in play(&mix, 1, |_| ()) {
            assert_eq!(run.violation, None);
            assert!(!run.marks.contains(&Mark::ViewChange), "{shortest} to {longest} ms, with a timeout of {timeout}");
        }
    }
}
