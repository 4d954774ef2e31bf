//! One validator's dealings with governance that go by no stream. No fare waits for any of it.

mod bulletins;
mod leaps;
mod load;
mod lookout;
mod reporter;
mod rights;
pub mod roster;

pub use bulletins::Bulletins;
pub use leaps::Leaps;
pub use lookout::Lookout;
pub use reporter::Reporter;
pub use rights::RightsTally;

use protocol::Moment;

fn millis_since(earlier: Moment, now: Moment) -> u32 {
    now.since(earlier).as_millis().try_into().unwrap_or(u32::MAX)
}
