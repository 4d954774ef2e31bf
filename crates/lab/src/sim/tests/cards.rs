//! P8 to P15: operations under faults, and that the invariants see what goes wrong with them.

use super::planted::{is_refused_after_a_move_in, with_parcel};
use super::play_seeds;
use super::story::{fair_weather, governed, play};
use crate::sim::mix::{FIRST_WITH_CONTROL, FIRST_WITH_OPERATIONS, Mix, ms};
use crate::sim::riders::FAVOURITE;
use crate::sim::{Disks, Mark};
use clap::ValueEnum;
use protocol::{Entry, Parcel, ShardId};

#[test]
fn seeds_with_operations_pass_and_reach_their_marks() {
    let campaign = play_seeds(FIRST_WITH_OPERATIONS..FIRST_WITH_OPERATIONS + 300, Disks::Usual);
    let mut due = Mark::value_variants().iter().filter(|&&mark| (Mark::SplitPaid..Mark::KeyRepeated).contains(&mark));
    assert!(due.all(|mark| campaign.marks.contains_key(mark)), "{campaign}");
}

#[test]
fn seeds_with_changes_of_control_pass_and_reach_their_marks() {
    let campaign = play_seeds(FIRST_WITH_CONTROL..FIRST_WITH_CONTROL + 150, Disks::Usual);
    let due = [Mark::FrozenDenied, Mark::OldKeyDeclined, Mark::NewKeyPaid, Mark::OwnerOverruled];
    assert!(due.iter().all(|mark| campaign.marks.contains_key(mark)), "{campaign}");
}

#[test]
fn a_ledger_that_counts_less_against_a_limit_than_the_books_is_caught() {
    let mix = Mix { has_operations: true, ..fair_weather(1, ms(1500)) };
    let arrange = |world: &mut super::World| {
        world.riders.travelling = vec![FAVOURITE];
        world.agenda.after(ms(1000), |world| {
            let (account, truth) = (world.cast.address(FAVOURITE), &mut world.checks.truth);
            let tip = truth.block(truth.log(ShardId(0)).last().unwrap()).unwrap().header.clone();
            let mut records = truth.books.records(&account, usize::MAX).to_vec();
            records.iter_mut().for_each(|record| record.used.0 += 1);
            truth.books.set_records(&account, &tip, records);
        });
    };
    assert!(play(&mix, 20, arrange).filter_map(|run| run.violation).any(|it| it.invariant == "money"));
}

fn busy_and_governed() -> Mix {
    Mix { has_operations: true, between_taps: ms(3), ..governed(2, 0, ms(2000)) }
}

#[test]
fn an_operation_that_a_new_owner_executes_again_is_caught() {
    let forge = |entry| matches!(entry, Entry::Operation(_)).then_some(entry);
    is_refused_after_a_move_in(busy_and_governed(), "executes again", forge);
}

#[test]
fn a_parcel_that_loses_an_authorization_is_caught() {
    is_refused_after_a_move_in(busy_and_governed(), "where the books have", |entry| {
        with_parcel(entry, |it| if let Parcel::Authorizations(of) = it { of[0].1.pop().is_some() } else { false })
    });
}
