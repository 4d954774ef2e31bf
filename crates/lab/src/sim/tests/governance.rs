//! What governance promises, one story each, under load and with every checker watching. The policy is the default one.

use super::story::{GOV, governed, holds, play};
use crate::sim::Mark;
use crate::sim::checks::Seen;
use crate::sim::faults::{Fault, OrderAmbush, Part, Step};
use crate::sim::machine::Fate;
use crate::sim::mix::{Mix, Traitor, ms};
use crate::sim::network::Parties;
use crate::sim::riders::{FAVOURITE, Wish};
use crate::sim::world::World;
use crate::workload::Lie;
use governance::Cause;
use protocol::{Action, Header, Height, Seat, ShardId, Zip215, fixtures};
use std::time::Duration;

/// Many rounds in fair weather, and less than one of a slow shard.
const USUAL_WAIT: Duration = ms(100);
const A: ShardId = ShardId(0);

fn first_keys(shard: ShardId) -> [protocol::PublicKey; 7] {
    fixtures::committee(shard).keys()
}

#[test]
fn a_dead_validator_and_an_equivocator_are_replaced_and_certificates_of_all_seven_return() {
    holds(governed(1, 2, ms(30_000)).with_liars(0, &[0], Lie::Equivocate), |world| {
        world.agenda.after(ms(3000), |world| {
            world.destroy(world.seat(4));
            world.checks.observe(Seen::Struck(A));
        });
        world.agenda.after(ms(29_000), |world| {
            assert!([0, 4].iter().all(|&seat| world.directory().is_leaving(&first_keys(A)[seat])));
            assert!(world.checks.truth.last_fast(A).0 + 10 > world.checks.truth.height(A).0);
        });
    });
}

#[test]
fn three_slow_validators_get_their_shard_drained_and_waits_are_usual_within_30_s() {
    holds(governed(2, 0, ms(34_000)), |world| {
        world.agenda.after(ms(3000), |world| world.lag(A, ms(200)));
        world.agenda.after(ms(30_000), |world| {
            assert_eq!(world.directory().placement.count_of(A), 0);
            world.expect_waits_under(USUAL_WAIT, ms(3000));
        });
    });
}

#[test]
fn a_shard_without_a_quorum_is_marked_slows_no_other_and_obeys_when_it_is_back() {
    let arrange = |world: &mut World| {
        let (cast, travelling) = (&world.cast, &mut world.riders.travelling);
        travelling.retain(|&rider| cast.genesis.directory.shard_of(&cast.address(rider)) != A);
        world.agenda.after(ms(1000), |world| {
            (4..7).for_each(|seat| world.stop(world.seat(seat), false));
            world.expect_waits_under(USUAL_WAIT, ms(12_000));
        });
        world.agenda.after(ms(1500), |world| {
            let (height, held) = (world.checks.truth.height(A), world.directory().placement.count_of(A));
            world.command(Action::Move { from: A, to: None, buckets: 100 });
            world.agenda.after(ms(8000), move |world| {
                assert!(world.directory().is_stalled(A) && world.checks.truth.height(A) == height);
                assert_eq!(world.directory().placement.count_of(A), held);
                (4..7).for_each(|seat| world.start(world.seat(seat)));
            });
            world
                .agenda
                .after(ms(12_400), move |world| assert_eq!(world.directory().placement.count_of(A), held - 100));
        });
    };
    let mix = Mix { between_taps: ms(100), ..governed(2, 0, ms(14_000)) };
    holds(mix.clone(), arrange);
    holds(mix.without_reboots(), arrange);
}

#[test]
fn two_slanderers_in_every_shard_bring_about_no_decision() {
    let pair =
        |slot| [0, 1].map(|seat| Traitor { shard: ShardId::from_slot(slot), seat: Seat::new(seat), twins: false });
    let traitors = (0..3).flat_map(pair).collect();
    holds(Mix { traitors, lies: vec![Some(Lie::Slander)], ..governed(2, 2, ms(16_000)) }, |world| {
        world.agenda.after(ms(15_900), |world| assert_eq!(world.checks.truth.governance.totals().decisions, 0));
    });
}

#[test]
fn two_slanderers_and_an_honest_validator_that_is_cut_off_get_no_other_evicted() {
    holds(governed(1, 3, ms(25_000)).with_liars(0, &[1, 2], Lie::Slander), |world| {
        let (one, all) = (Parties::machines([world.seat(6)]), Parties::machines((0..7).map(|it| world.seat(it))));
        world.cut(all, one, None);
        world.cut(one, all, None);
        world.checks.observe(Seen::Struck(A));
        world.agenda.after(ms(24_000), |world| {
            let leaving: Vec<_> = world.directory().notices.leaving.iter().map(|member| member.key).collect();
            assert_eq!(leaving, [first_keys(A)[6]]);
        });
    });
}

#[test]
fn one_very_busy_account_does_not_make_buckets_bounce() {
    let mut mix = governed(2, 0, ms(20_000));
    (mix.government.policy.capacity_per_s, mix.government.policy.relieve_after_ms) = (5, 2000);
    holds(mix, |world| {
        world.riders.travelling = vec![FAVOURITE];
        world.agenda.after(ms(19_000), |world| {
            let (state, owner) =
                (&world.checks.truth.governance, world.directory().shard_of(&world.cast.address(FAVOURITE)));
            assert_eq!(state.verdict(owner).unwrap().0, governance::Verdict::Overloaded);
            assert_eq!(state.totals().buckets_moved, 0);
        });
    });
}

#[test]
fn a_move_survives_the_death_of_each_leader_and_a_power_cut_of_each_shard_at_each_step() {
    hit_a_move_at_each_step(governed(2, 0, ms(2500)));
}

#[test]
fn a_move_survives_the_death_of_each_leader_and_a_crash_of_each_shard_at_each_step() {
    hit_a_move_at_each_step(governed(2, 0, ms(2500)).without_reboots());
}

fn hit_a_move_at_each_step(mix: Mix) {
    let moments = Step::ALL.into_iter().flat_map(|step| [(step, false), (step, true)]);
    for ((step, in_block), part) in moments.flat_map(|moment| Part::ALL.map(|part| (moment, part))) {
        for fault in ["kill", "black_out_shard"].map(Fault::named) {
            let arrange = |world: &mut World| {
                world.storm.order_ambushes.push(OrderAmbush { step, in_block, part, fault });
                world.in_turn(1, |world, _| world.move_favourite_to(ShardId(1 - world.favourites_owner().0)));
            };
            for run in play(&mix, 2, arrange) {
                let story = format!("{} at {step:?}, {in_block}, in {part:?}", fault.name);
                assert_eq!((run.violation, run.faults), (None, 1), "{story}");
            }
        }
    }
}

#[test]
fn credits_resends_and_reads_follow_an_account_through_many_moves() {
    let mix = Mix { between_taps: ms(4), ..governed(3, 0, ms(3000)) };
    let arrange = |world: &mut World| {
        world.riders.favour_one_payee = true;
        let fare = Wish::Pay(Box::new(fixtures::transfer(FAVOURITE as u64, 0, 5, 0)));
        for (turn, fare) in (0..).zip(vec![fare; 60]) {
            world.agenda.after(ms(50 * turn), |world| world.begin_errand(FAVOURITE, fare));
        }
        world.in_turn(12, |world, _| world.move_favourite_to(ShardId((world.favourites_owner().0 + 1) % 3)));
    };
    let runs: Vec<_> = play(&mix, 3, arrange).inspect(|run| assert_eq!(run.violation, None)).collect();
    for mark in [Mark::MovedBack, Mark::CreditForwarded, Mark::ResendAnsweredByNewOwner, Mark::ReadAtNewOwner] {
        assert!(runs.iter().all(|run| run.marks.contains(&mark)), "{mark:?}");
    }
}

#[test]
fn a_network_grows_from_four_shards_to_six_and_shrinks_to_three() {
    holds(Mix { between_taps: ms(100), ..governed(4, 14, ms(20_000)) }, |world| {
        world.in_turn(5, |world, turn| {
            assert_eq!(world.shards().count() - 1, [4, 5, 6, 5, 4][turn]);
            match turn {
                0 | 1 => Action::AddShard { standbys: Vec::new() },
                _ => Action::Retire { shard: ShardId([0, 4, 2][turn - 2]) },
            }
        });
        world.agenda.after(ms(19_900), |world| assert_eq!(world.shards().count() - 1, 3));
    });
}

#[test]
fn all_seven_seats_are_replaced_and_the_old_keys_certify_only_the_past() {
    holds(governed(1, 7, ms(12_000)), |world| {
        world.agenda.after(ms(300), |world| {
            let old = world.machines[world.seat(0)].validator().unwrap().chain().final_header().unwrap().clone();
            world.in_turn(7, |_, turn| Action::Replace { validator: first_keys(A)[turn], standby: None });
            world.agenda.after(ms(11_500), move |world| {
                assert!(first_keys(A).iter().all(|key| world.machines[world.holders[key][0]].fate == Fate::Retired));
                let committees = world.gates[0].session.committees();
                let at = |height| fixtures::finalize(&Header { height, ..old.header.clone() });
                assert!(committees.verify(at(Height(world.checks.truth.height(A).0)), &Zip215).is_err());
                assert!(committees.verify(old, &Zip215).is_ok());
            });
        });
    });
}

#[test]
fn fares_flow_while_governance_is_down() {
    let arrange = |world: &mut World| {
        world.agenda.after(ms(1000), |world| {
            let governors: Vec<_> = world.members(GOV).map(|machine| machine.who.machine).collect();
            governors.into_iter().for_each(|machine| world.stop(machine, false));
            world.expect_waits_under(USUAL_WAIT, ms(13_000));
        });
    };
    holds(governed(2, 0, ms(15_000)), arrange);
    holds(governed(2, 0, ms(15_000)).without_reboots(), arrange);
}

#[test]
fn counterfeit_commands_change_nothing() {
    holds(governed(2, 0, ms(6000)), |world| {
        world.in_turn(1, |_, _| Action::Pause);
        for turn in 0..60 {
            world.agenda.after(ms(1500 + 50 * turn), |world| world.counterfeit(Action::Resume));
        }
        world.agenda.after(ms(5900), |world| {
            let causes: Vec<_> = world.checks.truth.governance.decisions().map(|it| &it.cause).collect();
            assert!(matches!(causes[..], [Cause::Command { command, .. }] if command.action == Action::Pause));
        });
    });
}

#[test]
fn a_rescue_keeps_a_fare_whose_fast_certificate_only_its_client_saw() {
    let mut mix = governed(2, 2, ms(1500));
    mix.government.disaster = Some(ms(1000));
    let runs: Vec<_> = play(&mix, 6, |_| ()).inspect(|run| assert_eq!(run.violation, None)).collect();
    assert!(runs.iter().all(|run| run.marks.contains(&Mark::Rescued)));
    assert!(runs.iter().any(|run| run.marks.contains(&Mark::RescueKeptUnseenFare)));
}
