//! The programs' allocator: mimalloc, behind a short stack of the blocks that each thread has freed last.
//!
//! A validator wakes with cold caches. mimalloc hands out a page's other blocks before one that was just freed, and reads
//! each to find the next, so most allocations wait for memory. The block that was freed last is the likeliest to be warm.
//! journal/decisions/warm-blocks.md has the costs.
//!
//! SAFETY, for all of this file: a layout that has a [`Class`] always gets a block that `mi_malloc` made for that class's
//! size, and any other goes to [`MiMalloc`]. A block on a stack is of that stack's class, and nobody else has it.

use libmimalloc_sys::{mi_free, mi_malloc};
use mimalloc::MiMalloc;
use protocol::prefetch;
use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::mem::MaybeUninit;
use std::{ptr, slice};

/// As any `malloc` gives.
const ALIGN: usize = 16;
const MAX_BYTES: usize = 64 << 10;
const CLASSES: usize = Class::of_size(MAX_BYTES).0 + 1;
/// With its length, a stack fills two cache lines. A thread whose stacks are all full keeps 6 MB.
const DEPTH: usize = 15;
/// Of a block that is handed out again.
const PREFETCHED_BYTES: usize = 1024;

/// For `#[global_allocator]`.
pub struct Allocator;

/// The sizes are 16, 32, 48 and 64, and then four to each doubling, as mimalloc's own are.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Class(usize);

impl Class {
    #[inline]
    fn of(layout: Layout) -> Option<Self> {
        (layout.size() <= MAX_BYTES && layout.align() <= ALIGN).then(|| Self::of_size(layout.size()))
    }

    #[inline]
    const fn of_size(size: usize) -> Self {
        let last = size.saturating_sub(1);
        let doublings = (last | 64).ilog2() as usize - 6;
        Self(4 * doublings + (last >> (4 + doublings)))
    }

    #[inline]
    fn size(self) -> usize {
        let doublings = (self.0 / 4).saturating_sub(1);
        (self.0 - 4 * doublings + 1) << (4 + doublings)
    }

    /// Asked for an alignment, mimalloc would add room for it, and so take a block of the next size.
    #[inline]
    fn new_block(self) -> *mut u8 {
        unsafe { mi_malloc(self.size()).cast() }
    }
}

#[repr(C, align(64))]
struct Stack {
    len: Cell<usize>,
    blocks: [Cell<*mut u8>; DEPTH],
}

impl Stack {
    #[inline]
    fn pop(&self) -> Option<*mut u8> {
        self.len.set(self.len.get().checked_sub(1)?);
        self.blocks.get(self.len.get()).map(Cell::get)
    }

    /// None if it is full.
    #[inline]
    fn push(&self, block: *mut u8) -> Option<()> {
        self.blocks.get(self.len.get())?.set(block);
        self.len.update(|len| len + 1);
        Some(())
    }
}

/// By class.
struct Freed([Stack; CLASSES]);

impl Drop for Freed {
    fn drop(&mut self) {
        for stack in &self.0 {
            while let Some(block) = stack.pop() {
                unsafe { mi_free(block.cast()) }
            }
        }
    }
}

thread_local! {
    static FREED: Freed =
        const { Freed([const { Stack { len: Cell::new(0), blocks: [const { Cell::new(ptr::null_mut()) }; _] } }; _]) };
}

/// None also while the thread is ending.
#[inline]
fn with_stack<T>(class: Class, work: impl FnOnce(&Stack) -> Option<T>) -> Option<T> {
    FREED.try_with(|freed| work(freed.0.get(class.0)?)).ok().flatten()
}

unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class) = Class::of(layout) else { return unsafe { MiMalloc.alloc(layout) } };
        let Some(block) = with_stack(class, Stack::pop) else { return class.new_block() };
        let soon_written = layout.size().min(PREFETCHED_BYTES);
        prefetch::value(unsafe { slice::from_raw_parts(block.cast::<MaybeUninit<u8>>(), soon_written) });
        block
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some(class) = Class::of(layout) else { return unsafe { MiMalloc.dealloc(block, layout) } };
        if with_stack(class, |stack| stack.push(block)).is_none() {
            unsafe { mi_free(block.cast()) }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if Class::of(layout).is_none() {
            return unsafe { MiMalloc.alloc_zeroed(layout) };
        }
        let block = unsafe { self.alloc(layout) };
        if !block.is_null() {
            unsafe { block.write_bytes(0, layout.size()) }
        }
        block
    }

    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        let new = unsafe { Layout::from_size_align_unchecked(size, old.align()) };
        match (Class::of(old), Class::of(new)) {
            (None, None) => unsafe { MiMalloc.realloc(block, old, size) },
            (from, to) if from == to => block,
            _ => unsafe {
                let moved = self.alloc(new);
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, size.min(old.size()));
                    self.dealloc(block, old);
                }
                moved
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::HashSet;
    use std::thread;

    fn bytes(size: usize) -> Layout {
        Layout::array::<u8>(size).unwrap()
    }

    #[test]
    fn each_size_gets_the_smallest_class_that_holds_it() {
        for size in 1..=MAX_BYTES {
            let smallest = (0..CLASSES).find(|&class| Class(class).size() >= size);
            assert_eq!(Some(Class::of(bytes(size)).unwrap().0), smallest, "{size}");
        }
    }

    #[test]
    fn new_blocks_are_aligned_and_no_larger_than_their_class() {
        for size in (0..CLASSES).map(|class| Class(class).size()) {
            let blocks = HashSet::<usize>::from_iter((0..200).map(|_| unsafe { Allocator.alloc(bytes(size)).addr() }));
            assert!(blocks.iter().all(|block| block.is_multiple_of(ALIGN)), "{size}");
            assert!(blocks.iter().any(|block| blocks.contains(&(block + size))), "{size}");
        }
    }

    #[test]
    fn the_block_that_was_freed_last_comes_back_first() {
        unsafe {
            let [first, second] = [200, 210].map(|size| Allocator.alloc(bytes(size)));
            Allocator.dealloc(first, bytes(200));
            Allocator.dealloc(second, bytes(210));
            assert_eq!([220, 193].map(|size| Allocator.alloc(bytes(size))), [second, first]);
        }
    }

    /// Each block is filled with a byte of its own. Every thread goes on with what the last one left.
    #[test]
    fn blocks_are_aligned_apart_and_keep_their_bytes_whichever_thread_resizes_or_frees_them() {
        let (mut rng, mut held) = (fastrand::Rng::with_seed(1), Vec::<(usize, Layout, u8)>::new());
        let mut step = || unsafe {
            let is_filled = |block, len, fill| slice::from_raw_parts::<u8>(block, len).iter().all(|&it| it == fill);
            let (most, fill) = (1 << rng.u8(..19), rng.u8(1..));
            let mut layout = Layout::from_size_align(rng.usize(1..=most), 1 << rng.u8(..7)).unwrap();
            let block = if rng.usize(..2000) < held.len() {
                let (block, old, old_fill) = held.swap_remove(rng.usize(..held.len()));
                assert!(is_filled(block as *const u8, old.size(), old_fill));
                if rng.bool() {
                    return Allocator.dealloc(block as *mut u8, old);
                }
                layout = Layout::from_size_align(layout.size(), old.align()).unwrap();
                let moved = Allocator.realloc(block as *mut u8, old, layout.size());
                assert!(is_filled(moved, old.size().min(layout.size()), old_fill));
                moved
            } else {
                let block = Allocator.alloc_zeroed(layout);
                assert!(is_filled(block, layout.size(), 0));
                block
            };
            assert!(block.addr().is_multiple_of(layout.align()));
            block.write_bytes(fill, layout.size());
            held.push((block as usize, layout, fill));
        };
        for _ in 0..5 {
            thread::scope(|scope| drop(scope.spawn(|| (0..10_000).for_each(|_| step()))));
        }
    }

    #[test]
    fn a_thread_that_ends_gives_its_blocks_back() {
        let freed_elsewhere = |_| {
            let block = unsafe { Allocator.alloc(bytes(MAX_BYTES)) } as usize;
            thread::spawn(move || unsafe { Allocator.dealloc(block as *mut u8, bytes(MAX_BYTES)) }).join().unwrap();
            block
        };
        assert!(HashSet::<usize>::from_iter((0..300).map(freed_elsewhere)).len() < 150);
    }
}
