//! R2: the segments that a start needs nothing of. It reads one page of each, so that it takes no longer however long the
//! log is. A [survey](super::survey) reads them later.

use super::MAX_CLAIMED_BYTES;
use super::segment::{self, Segment};
use crate::error::Doing;
use crate::page::{Label, Scan};
use crate::{Disk, DiskFile, Error, PAGE_BYTES};
use protocol::wire::MAX_RUN_BLOCKS;
use protocol::{Height, WINDOW};
use std::ops::Range;

/// No record is this much higher than a later one: a validator logs no more above its tip than a run and its votes.
const MAX_DESCENT: u64 = (MAX_RUN_BLOCKS + 4 * WINDOW) as u64;
/// Hardly any is this much higher. A read that misses one comes up short, and its asker turns to another peer.
const USUAL_DESCENT: u64 = WINDOW as u64;
const SEARCHED_DOWN_TO_PAGES: u64 = 64;

/// What the first page of a segment says.
#[derive(Clone, Copy)]
struct Head {
    label: Label,
    /// That of its first record, if it tells how far the chain was.
    height: Option<Height>,
}

/// The oldest of these segments, as far as they hold nothing above `covered` and no batch claims them, or hold nothing
/// above `vouched` and are far from the end. With them comes the number of the first batch after them.
pub(super) fn find(
    disk: &impl Disk,
    numbers: &[u64],
    [covered, vouched]: [Option<Height>; 2],
) -> Result<(Vec<Segment>, u64), Error> {
    let found: Vec<_> = numbers.iter().map(|&number| glance_at(disk, number)).collect::<Result<_, _>>()?;
    // The newest may be of a torn batch, whose claim counts for nothing.
    let claim = found.iter().filter_map(|(_, head)| *head).nth_back(1).map_or(0, |head| head.label.claim);
    let mut bytes = 0;
    let count = found.iter().rposition(|&(pages, head)| {
        bytes += pages * PAGE_BYTES as u64;
        let Some(Head { label, height: Some(height) }) = head else { return false };
        let top = Some(Height(height.0 + MAX_DESCENT));
        label.batch <= claim && top <= covered || bytes >= MAX_CLAIMED_BYTES && top <= vouched
    });
    let Some(count @ 1..) = count else { return Ok((Vec::new(), 0)) };
    let unread = |at: usize| {
        let next = found[at + 1..].iter().find_map(|(_, head)| head.as_ref()?.height).expect("one ends them");
        Segment::unread(numbers[at], found[at].0, Height(next.0 + USUAL_DESCENT), Height(next.0 + MAX_DESCENT))
    };
    Ok(((0..count).map(unread).collect(), found[count].1.map_or(0, |head| head.label.batch)))
}

/// With the segment's length.
fn glance_at(disk: &impl Disk, number: u64) -> Result<(u64, Option<Head>), Error> {
    let name = segment::name(number);
    let file = disk.open(&name).doing("open", &name)?;
    let length = file.pages().doing("read", &name)?;
    let mut scan = Scan::new(file, name, segment::home(number), 0..length.min(1));
    let head = scan.next()?.map(|found| {
        let height = segment::first_height(found.whole.as_deref().unwrap_or(scan.gathered()));
        Head { label: found.label, height: height.filter(tells_of_the_chain) }
    });
    Ok((length, head))
}

fn tells_of_the_chain(height: &Height) -> bool {
    *height > Height(0) && !height.is_apart()
}

/// Which of the `pages` of an unread segment to read, for its records from this height on.
pub(super) fn search(disk: &impl Disk, number: u64, pages: &Range<u64>, from: Height) -> Result<Range<u64>, Error> {
    let (mut low, mut high) = (pages.start, pages.end);
    while high - low > SEARCHED_DOWN_TO_PAGES {
        let (middle, mut height) = (low.midpoint(high), None);
        let mut scan = segment::scan(disk, number, middle..high)?;
        while height.is_none()
            && let Some(found) = scan.next()?
        {
            height = found.whole.and_then(|it| segment::split_records(&it).map(|it| it.0).find(tells_of_the_chain));
        }
        let is_before = height.is_some_and(|it| it.0 + USUAL_DESCENT < from.0);
        (low, high) = if is_before { (middle, high) } else { (low, middle) };
    }
    Ok(low..pages.end)
}
