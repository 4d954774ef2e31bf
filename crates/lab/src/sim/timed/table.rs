//! The table of waits in `docs/guarantees.md`, each row on 30 seeds. Times are in ms, and faults begin at 3 s.

use super::Figures;
use super::tests::figures;

const SEEDS: std::ops::RangeInclusive<u64> = 1..=30;
const SHARD: &str = "--shards 1 --wallets 10000 --merchants 500 --rtt-ms 20";

/// Names every seed that is over the bound.
#[track_caller]
fn assert_row(bound: f64, options: &str, faults: impl Fn(u64) -> String, wait: fn(&Figures) -> f64) {
    let play = |seed| (seed, faults(seed), wait(&figures(&format!("{SHARD} {options} --seed {seed}"), &faults(seed))));
    let over = Vec::from_iter(SEEDS.map(play).filter(|&(.., wait)| wait > bound));
    assert!(over.is_empty(), "over {bound} ms with {SHARD} {options}: {over:#?}");
}

/// No leader may be deposed.
fn p99(figures: &Figures) -> f64 {
    if figures.view_changes == 0 { figures.wait_ms.p99.ms().unwrap() } else { f64::INFINITY }
}

fn longest(figures: &Figures) -> f64 {
    figures.wait_ms.max.ms().unwrap()
}

macro_rules! rows {
    ($options:literal, $wait:ident; $($name:ident: $bound:literal, $faults:expr;)*) => {$(
        #[test]
        fn $name() {
            assert_row($bound.into(), $options, $faults, $wait);
        }
    )*};
}

/// The seeds take these in turn.
fn one_of<T: Copy, const N: usize>(choices: [T; N], seed: u64) -> T {
    choices[seed as usize % N]
}

/// Any follower but the next in turn.
fn later_seat(seed: u64) -> u8 {
    one_of([2, 3, 4, 5, 6], seed)
}

rows! { "--seconds 4 --from-ms 2000", p99;
    all_is_well: 45, |_| String::new();
}

rows! { "--seconds 4 --from-ms 2000 --as-gateways --gateways 48", p99;
    all_is_well_through_many_gateways: 55, |_| String::new();
}

rows! { "--seconds 5 --from-ms 3500", p99;
    two_followers_are_silent: 58, |_| "3000,pause,0,4+5,".into();
    two_followers_are_slow: 58, |seed| one_of(["3000,delay,0,4+5,100", "3000,slow-disk,0,4+5,30"], seed).into();
    two_followers_vote_wrongly: 58, |_| "3000,lie,0,4+5,bad-state".into();
}

rows! { "--seconds 4 --from-ms 2500", longest;
    the_leader_is_killed: 110, |_| "3000,kill,0,leader,".into();
    the_leader_is_paused: 170, |_| "3000,pause,0,leader,".into();
    the_leader_is_cut_off: 170, |_| "3000,isolate,0,leader,".into();
    the_leader_is_slow: 170, |seed| format!("3000,delay,0,leader,{}", one_of([30, 50, 70, 180], seed));
    the_leader_has_a_slow_disk: 170, |seed| format!("3000,slow-disk,0,leader,{}", one_of([30, 50, 100, 2000], seed));
    the_leader_has_a_wrong_clock: 170,
        |seed| format!("3000,clock,0,leader,{}", one_of([5_200, 8_000, 12_000, 60_000, -12_000, -60_000], seed));
    the_leader_and_its_successor_are_paused: 220, |_| "3000,pause,0,0+1,".into();

    the_leader_and_its_successor_equivocate: 550, |_| "3000,lie,0,0+1,equivocate".into();
    the_leader_and_its_successor_withhold: 550, |_| "3000,lie,0,0+1,withhold".into();
    the_leader_and_its_successor_censor: 550, |_| "3000,lie,0,0+1,censor".into();
    the_leader_and_its_successor_fill_blocks_with_junk: 550, |_| "3000,lie,0,0+1,junk".into();
    the_leader_and_its_successor_serve_only_followers: 550, |seed| format!("3000,lie,0,0+1,{}", one_of(["starve", "busy"], seed));
    the_leader_and_its_successor_tell_other_lies: 550, |seed| format!("3000,lie,0,0+1,{}", one_of(OTHER_LIES, seed));
    the_leader_and_a_later_follower_withhold: 550, |seed| format!("3000,lie,0,0+{},withhold", later_seat(seed));
    the_leader_and_a_later_follower_keep_fares_waiting: 550,
        |seed| format!("3000,lie,0,0+{},{}", later_seat(seed), one_of(STALLING_LIES, seed));
    the_leader_lies_and_its_successor_is_mute: 550,
        |seed| format!("3000,lie,0,0,{} 3000,lie,0,1,mute", one_of(STALLING_LIES, seed));
    the_leader_is_slow_and_its_successor_is_mute: 550, |_| "3000,delay,0,0,70 3000,lie,0,1,mute".into();
}

// Its blocks repeat their parent's time, which passes for 5 s.
rows! { "--seconds 9 --from-ms 2500", longest;
    the_leader_has_a_clock_that_is_a_little_behind: 170, |seed| format!("3000,clock,0,leader,{}", one_of([-5_200, -8_000], seed));
}

// The manual says "about 225".
rows! { "--seconds 4 --from-ms 3450", longest;
    the_leader_is_paused_just_after_a_slow_sync: 230, |seed| {
        let (disks, at) = ("slow-disk,0,0+1+2+3+4+5+6", one_of([3_100, 3_200, 3_300], seed));
        format!("{at},{disks},86 {},{disks},0 3500,pause,0,leader,", at + 50)
    };
}

const STALLING_LIES: [&str; 6] = ["equivocate", "censor", "starve", "busy", "junk", "random"];
const OTHER_LIES: [&str; 8] =
    ["mute", "random", "bad-state", "forge-credit", "forge-payment", "stale-read", "slander", "hold-slices"];
