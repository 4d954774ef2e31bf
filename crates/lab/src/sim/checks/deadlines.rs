//! A validator never spins: without input, it does not keep asking to be polled again at once. A poll that shrinks its
//! pool is work and not spinning, and there can be only so many of those.

use super::{Checker, Seen, Truth, Verdict, ensure};
use std::collections::BTreeMap;
use std::time::Duration;
use validator::Core;

const AT_ONCE: Duration = Duration::from_micros(100);
/// Other work may take a few polls: each block of a full window takes one.
const MAX_IN_A_ROW: u32 = 20;

#[derive(Default)]
pub struct Deadlines(BTreeMap<usize, Streak>);

#[derive(Clone, Copy)]
struct Streak {
    polls: u32,
    smallest_pool: u64,
}

impl Checker for Deadlines {
    fn observe(&mut self, seen: Seen, _: &mut Truth) -> Verdict {
        let Seen::Polled { who, validator, now, had_input } = seen else { return Ok(()) };
        if had_input || validator.deadline() > now + AT_ONCE {
            self.0.remove(&who.machine);
            return Ok(());
        }
        let pool = validator.status().pool;
        let streak = self.0.entry(who.machine).or_insert(Streak { polls: 0, smallest_pool: pool });
        streak.polls += u32::from(pool >= streak.smallest_pool);
        streak.smallest_pool = streak.smallest_pool.min(pool);
        ensure(streak.polls <= MAX_IN_A_ROW, || format!("{who:?} spins: at {now:?}, due at {:?}", validator.deadline()))
    }
}
