use protocol::Time;
use std::fmt;

/// A place in a list: a block time, and a position in the ledger. It comes from the ledger and not from the index, so
/// it is as good in any other archive of the network, or after a restore. Block time can go back (L6), so an account's
/// movements are ordered by their positions alone.
///
/// In a search by reference, it also says how far the next page's archive must be: see [`Self::needs`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cursor([u64; 4], Option<Time>);

/// Those of history files are signed.
const LARGEST: u64 = i64::MAX as u64;

impl Cursor {
    pub const START: Self = Self([0; 4], None);
    pub const END: Self = Self([LARGEST; 4], None);

    /// After everything of an earlier time, and before everything of this one: no block has height 0.
    pub fn before(time: Time) -> Self {
        Self([time.0.min(LARGEST), 0, 0, 0], None)
    }

    pub(crate) fn at(time: Time, [first, second, third]: [u64; 3]) -> Self {
        Self([time.0, first, second, third], None)
    }

    pub fn time(&self) -> Time {
        Time(self.0[0])
    }

    /// As the end of a page that goes back in time, and is complete up to `as_of`.
    pub(crate) fn ending_page(self, as_of: Time) -> Self {
        Self(self.0, (as_of <= self.time()).then_some(as_of))
    }

    /// The least `as_of` with which an archive may go back from here: past this time, or as far as the page before was, if
    /// that is less. So a stalled shard stops no list.
    pub(crate) fn needs(&self) -> Time {
        let is_of_a_page = self.position() != [0; 3] && *self != Self::END;
        self.1.unwrap_or(Time(if is_of_a_page { self.time().0 + 1 } else { 0 }))
    }

    /// Without what it needs, so that it compares as a row's does.
    pub(crate) fn place(self) -> Self {
        Self(self.0, None)
    }

    /// False for one that names only a time.
    pub(crate) fn has_position(&self) -> bool {
        self.position() != [0; 3] || *self == Self::START
    }

    /// Of a movement: its generation, height and step.
    pub(crate) fn position(&self) -> [u64; 3] {
        let [_, position @ ..] = self.0;
        position
    }

    /// Just after this movement.
    pub(crate) fn next(self) -> Self {
        let [time, generation, height, step] = self.0;
        Self([time, generation, height, step.saturating_add(1).min(LARGEST)], None)
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let numbers = self.0.into_iter().chain(self.1.map(|as_of| as_of.0));
        f.pad(&Vec::from_iter(numbers.map(|number| number.to_string())).join("-"))
    }
}

impl std::str::FromStr for Cursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let number = |part: &str| part.bytes().all(|byte| byte.is_ascii_digit()).then(|| part.parse::<u64>().ok())?;
        let numbers: Option<Vec<_>> = text.split('-').map(|part| Some(number(part)?.min(LARGEST))).collect();
        match numbers.unwrap_or_default().split_first_chunk() {
            Some((&place, as_of @ ([] | [_]))) => Ok(Self(place, as_of.first().copied().map(Time))),
            _ => Err("not a cursor: copy it from an answer"),
        }
    }
}
