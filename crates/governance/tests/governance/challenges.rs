//! G4: the policy acts only on reports that were made after it asked, and liars gain nothing by not answering.

use crate::bench::*;
use protocol::*;
use ridgeline_governance::{Cause, Role};
use std::time::Duration;

type Trouble = fn(&mut Observations);

fn bench() -> Bench {
    Bench::new(4, |genesis| genesis.directory.standbys = vec![standby(0, "x"), standby(1, "y")])
}

fn in_a(trouble: Trouble) -> impl Fn(&Directory, Seat, &mut Observations) {
    move |_, _, observed| {
        if observed.shard == A {
            trouble(observed)
        }
    }
}

fn words(bench: &Bench) -> Vec<&'static str> {
    bench.causes().iter().map(Cause::word).collect()
}

const DEAD: Trouble = |it| it.absent_ms = vec![(key(A, 6), u32::MAX)];
const SLOW: Trouble = |it| it.delay_ms = 400;
const STALLED: Trouble = |it| it.stalled_ms = Some(u32::MAX);
const OVERLOADED: Trouble = |it| it.transfers_per_s = 20_000;

/// For two minutes the reports are those of an outage, which name the directory of its beginning. Then they are new.
fn waits_for_answers(mut bench: Bench, trouble: Trouble, word: &str) {
    let (before, old) = (words(&bench), bench.state.directory().version);
    bench.names = Box::new(move |_, _| old);
    bench.run(120, in_a(trouble));
    assert_eq!(words(&bench), before, "it has acted on old reports");

    bench.names = Box::new(|directory, _| directory.version);
    bench.run(2, in_a(trouble));
    assert_eq!(words(&bench)[before.len()..], [word]);
}

#[test]
fn old_reports_replace_nobody() {
    waits_for_answers(bench(), DEAD, "dead");
}

#[test]
fn old_reports_move_nothing() {
    waits_for_answers(bench(), SLOW, "slow");
    waits_for_answers(bench(), OVERLOADED, "overloaded");
}

#[test]
fn old_reports_mark_no_shard_as_stalled() {
    waits_for_answers(bench(), STALLED, "stalled");
}

#[test]
fn old_reports_drain_no_shard_that_was_marked_before_the_outage() {
    let mut bench = bench();
    bench.run(1, in_a(STALLED));
    assert_eq!(words(&bench), ["stalled"]);
    // Reports that name the mark are answers too, for as long as its challenge is open. These say nothing that counts.
    bench.run(35, in_a(|it| it.shard = B));
    waits_for_answers(bench, STALLED, "stays-stalled");
}

#[test]
fn old_reports_refill_no_shard() {
    let mut bench = bench();
    bench.run(6, in_a(SLOW));
    assert_eq!(bench.state.role(A), Some(Role::Resting));
    waits_for_answers(bench, |_| (), "well");
}

#[test]
fn old_reports_take_no_mark_off() {
    let mut bench = bench();
    bench.run(1, in_a(STALLED));
    waits_for_answers(bench, |_| (), "resumed");
}

/// The reports of the outage name the earlier challenge, which nobody had answered.
#[test]
fn a_challenge_vouches_for_no_other_decision() {
    let other_death: Trouble = |it| it.absent_ms = vec![(key(A, 5), u32::MAX)];
    for earlier in [other_death, STALLED] {
        for (trouble, word) in [(DEAD, "dead"), (SLOW, "slow"), (OVERLOADED, "overloaded")] {
            let mut bench = bench();
            bench.names = Box::new(|_, _| 0);
            bench.run(1, in_a(earlier));
            assert_eq!((bench.state.directory().version, words(&bench)), (1, vec![]));
            waits_for_answers(bench, trouble, word);
        }
    }
}

#[test]
fn a_challenge_serves_its_decision_once() {
    let mut bench = bench();
    bench.run(1, in_a(STALLED));
    bench.run(1, |_, _, _| ());
    assert_eq!(words(&bench), ["stalled", "resumed"]);
    waits_for_answers(bench, STALLED, "stalled");
}

/// The standby that is to sit in `shard` is silent. Returns the second in which it is dismissed.
fn dismissal(mut bench: Bench, shard: ShardId, heard_in: impl Fn(u32) -> ShardId) -> Option<u32> {
    bench.command(Action::Replace { validator: key(shard, 6), standby: None });
    (1..400).find(|&second| {
        bench.state.begin_block(bench.state.time() + Duration::from_secs(1));
        bench.hear_only(heard_in(second));
        bench.state.end_block();
        words(&bench).contains(&"never-caught-up")
    })
}

#[test]
fn a_standby_is_missed_only_while_governance_hears_others_than_itself() {
    for shard in [A, ShardId::GOVERNANCE] {
        let hears_after = |deaf_s| move |second| if second > deaf_s { A } else { ShardId::GOVERNANCE };
        assert_eq!(dismissal(bench(), shard, hears_after(0)), Some(20));
        assert_eq!(dismissal(bench(), shard, hears_after(200)), Some(220));
    }
}

#[test]
fn old_reports_of_the_others_dismiss_no_standby() {
    for shard in [A, ShardId::GOVERNANCE] {
        let mut bench = bench();
        bench.names = Box::new(|_, _| 0);
        assert_eq!(dismissal(bench, shard, |_| A), None);
    }
}

/// Governance's clocks stay behind. Liars keep every report, the answers too, until its date has come.
#[test]
fn answers_that_were_kept_for_longer_than_a_challenge_is_open_count_for_nothing() {
    for (behind_s, is_replaced) in [(30, true), (35, false), (36, false), (70, false), (100, false)] {
        let (mut bench, mut versions) = (bench(), vec![0; behind_s]);
        for second in 0..400 {
            let named = versions[second];
            bench.names = Box::new(move |_, _| named);
            bench.run(1, in_a(DEAD));
            versions.push(bench.state.directory().version);
        }
        assert_eq!(words(&bench).contains(&"dead"), is_replaced, "{behind_s} s behind");
    }
}

/// Seats 0 and 1 of every shard lie, and never answer.
fn with_liars() -> Bench {
    let mut bench = bench();
    bench.names = Box::new(|directory, seat| if seat.index() < 2 { 0 } else { directory.version });
    bench
}

#[test]
fn liars_cause_no_challenge_alone_and_one_in_35_s_with_an_honest_witness() {
    for (witnesses, challenges) in [(2, 0), (3, 10)] {
        let mut bench = with_liars();
        bench.run(350, |_, seat, observed| {
            if [A, B].contains(&observed.shard) && seat.index() < witnesses {
                [DEAD, SLOW].iter().for_each(|trouble| trouble(observed));
            }
        });
        assert_eq!((bench.state.directory().version, words(&bench)), (challenges, vec![]));
    }
}

/// The liars and two honest validators miss seat 6. Later, whatever the age of the challenge, four honest ones miss seat 5.
#[test]
fn liars_who_never_answer_do_not_delay_the_replacement_of_the_dead() {
    let slander = |seat: Seat, observed: &mut Observations| {
        if observed.shard == A && seat.index() < 4 {
            DEAD(observed);
        }
    };
    for seconds in 0..80 {
        let mut bench = with_liars();
        bench.run(seconds, |_, seat, observed| slander(seat, observed));
        bench.run(2, |_, seat, observed| {
            slander(seat, observed);
            if observed.shard == A && [2, 3, 4, 6].contains(&seat.index()) {
                observed.absent_ms.push((key(A, 5), u32::MAX));
            }
        });
        let causes = bench.causes();
        assert!(
            matches!(causes[..], [Cause::Dead { validator, .. }] if validator == key(A, 5)),
            "{seconds}: {causes:?}"
        );
    }
}

#[test]
fn the_dead_go_before_a_liar_but_a_death_that_nobody_confirms_keeps_it_for_only_15_s() {
    for (missers, seconds, word) in [(6, 2, "dead"), (4, 16, "forged")] {
        let mut bench = with_liars();
        bench.run(seconds, |_, seat, observed| {
            if observed.shard == A {
                observed.forgers = vec![key(A, 0)];
                observed.absent_ms = Vec::from_iter((seat.index() < missers).then_some((key(A, 6), u32::MAX)));
            }
        });
        assert_eq!(words(&bench), [word]);
    }
}

/// Two honest validators are cut off, so the liars can have any other asked about.
#[test]
fn a_liar_does_not_keep_its_seat_by_reporting_one_death_after_another() {
    let mut bench = with_liars();
    for missed in [4, 5, 6, 6] {
        bench.run(4, |_, seat, observed| {
            if observed.shard == A {
                observed.forgers = vec![key(A, 0)];
                observed.absent_ms = Vec::from_iter((seat.index() < 4).then_some((key(A, missed), u32::MAX)));
            }
        });
    }
    assert_eq!(words(&bench), ["forged"]);
}

#[test]
fn liars_who_never_answer_keep_no_mark_on_and_no_dead_standby_in_line() {
    assert_eq!(dismissal(with_liars(), A, |_| A), Some(21));

    let mut bench = with_liars();
    bench.run(2, in_a(STALLED));
    bench.run(2, |_, seat, observed| {
        if observed.shard == A && [0, 1, 5, 6].contains(&seat.index()) {
            STALLED(observed);
        }
    });
    assert_eq!(words(&bench), ["stalled", "resumed"]);
}

/// Two liars and one that lags say that it is still stalled. The other four see it finalize, and have yet to answer.
#[test]
fn a_shard_is_not_drained_while_its_mark_waits_to_come_off() {
    let mut bench = bench();
    bench.run(25, in_a(STALLED));
    bench.names = Box::new(|directory, seat| if seat.index() < 3 { directory.version } else { 0 });
    bench.run(20, |_, seat, observed| {
        if observed.shard == A && seat.index() < 3 {
            STALLED(observed);
        }
    });
    assert_eq!(words(&bench), ["stalled"]);
}

/// So many of governance say that the first `seats` of A are that far ahead.
fn with_ahead(sayers: usize, seats: usize, lead_s: u8) -> impl Fn(&Directory, Seat, &mut Observations) {
    move |_, seat, observed| match observed.shard {
        A => DEAD(observed),
        ShardId::GOVERNANCE if seat.index() < sayers => {
            observed.ahead_s = vec![(A, std::array::from_fn(|it| if it < seats { lead_s } else { 0 }))]
        }
        _ => (),
    }
}

#[test]
fn an_answer_counts_unless_three_of_governance_find_its_author_over_10_s_ahead() {
    for (sayers, seats, lead_s, is_replaced) in
        [(3, 7, 11, false), (2, 7, 255, true), (7, 7, 10, true), (7, 2, 255, true)]
    {
        let mut bench = bench();
        bench.run(2, with_ahead(sayers, seats, lead_s));
        assert_eq!(words(&bench) == ["dead"], is_replaced, "{sayers} say that {seats} are {lead_s} s ahead");
        bench.run(1, in_a(DEAD));
        assert_eq!(words(&bench), ["dead"]);
    }
}

#[test]
fn a_leader_that_holds_back_the_word_of_governances_validators_frees_no_kept_answer() {
    let mut bench = bench();
    bench.run(1, with_ahead(7, 7, 30));
    let seconds = (1..60).find(|_| {
        bench.state.begin_block(bench.state.time() + Duration::from_secs(1));
        let (time, directory_version) = (bench.state.time(), bench.state.directory().version);
        let mut observed = fixtures::all_well(A);
        DEAD(&mut observed);
        let (process, condition) = (fixtures::PROCESS, Condition::Seated(observed));
        let health =
            Health { validator: key(A, 0), process, time, directory_version, condition, testimony: None, rejoin: None };
        (0..6).for_each(|seat| bench.state.hear(&Health { validator: key(A, seat), ..health.clone() }));
        let standby = Health { validator: standby(0, "x").key, condition: Condition::Spare, ..health };
        bench.state.hear(&standby);
        bench.state.end_block();
        !words(&bench).is_empty()
    });
    assert_eq!(seconds, Some(15));
}
