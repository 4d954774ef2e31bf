//! What a validator keeps in huge pages: its accounts and its code. It wakes with nothing in the TLB, and on a virtual machine
//! each miss there costs several in the cache. Both requests are hints, which a kernel may refuse.
//! journal/decisions/cold-pages.md has the costs.

use std::ops::Range;

const HUGE_PAGE: usize = 2 << 20;
/// Since Linux 6.1. Not every C library names it.
const MADV_COLLAPSE: i32 = 25;

/// The accounts are loaded by now, and keep theirs. From here on, a buffer of a few kilobytes that lands on a new huge
/// page would have two megabytes cleared while a fare waits: on a virtual machine, for ten milliseconds.
pub(crate) fn take_the_last() {
    put_code_in_huge_pages();
    let _ = rustix::thread::disable_transparent_huge_pages(true);
}

/// A gateway gains by this too.
pub fn put_code_in_huge_pages() {
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    if let Some(code) = whole_pages_around(take_the_last as *const () as usize, &maps) {
        // All validators of a machine share these pages. The program's build script aligns its code for them.
        // SAFETY: this advice changes how memory is mapped, and never what it holds.
        #[allow(unsafe_code)]
        let _ = unsafe { libc::madvise(code.start as *mut _, code.len(), MADV_COLLAPSE) };
    }
}

/// The huge pages that fit in the mapping that has `address`.
fn whole_pages_around(address: usize, maps: &str) -> Option<Range<usize>> {
    let mapping = |line: &str| {
        let (start, end) = line.split(' ').next()?.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    let Range { start, end } = maps.lines().filter_map(mapping).find(|it| it.contains(&address))?;
    Some(start.next_multiple_of(HUGE_PAGE)..end - end % HUGE_PAGE).filter(|pages| !pages.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_huge_pages_of_the_one_mapping_are_advised() {
        let maps = "100000-2ee000 r--p 00000000 fe:00 1 /a-b\n2ee000-a4f000 r-xp 002ee000 fe:00 1 /a-b\n";
        assert_eq!(whole_pages_around(0x30_0000, maps), Some(0x40_0000..0xa0_0000));
        assert_eq!(whole_pages_around(0x20_0000, maps), None);
        assert_eq!(whole_pages_around(0xb0_0000, maps), None);
    }
}
