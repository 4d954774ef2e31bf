//! Hands out the blocks that a thread has freed last.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

const ALIGN: usize = 16;
const MAX_BYTES: usize = 64 << 10;
const CLASSES: usize = 44;
const DEPTH: usize = 127;

#[repr(align(64))]
struct Stack {
    len: Cell<usize>,
    blocks: [Cell<*mut u8>; DEPTH],
}

thread_local! {
    static FREED: [Stack; CLASSES] = const { [const { Stack { len: Cell::new(0), blocks: [const { Cell::new(ptr::null_mut()) }; _] } }; _] };
}

#[inline(always)]
fn class_of(layout: Layout) -> Option<(usize, usize)> {
    let last = layout.size() - 1;
    let shift = (last | 64).ilog2() as usize - 2;
    (layout.size() <= MAX_BYTES && layout.align() <= ALIGN).then(|| (4 * (shift - 4) + (last >> shift), ((last >> shift) + 1) << shift)).map(|(class, bytes)| if bytes > 1024 { (if protocol::trial(12) { class | 3 } else { class }, bytes.next_power_of_two()) } else { (class, bytes) })
}

static mut MODE: u8 = 0;
unsafe extern "C" {
    fn getenv(name: *const i8) -> *const u8;
    fn mi_malloc(size: usize) -> *mut u8;
    fn mi_free(block: *mut u8);
}
#[inline(always)]
fn mode() -> u8 {
    unsafe {
        if MODE == 0 {
            MODE = getenv(c"ALLOC".as_ptr()).as_ref().copied().unwrap_or(b'm');
        }
        MODE
    }
}
pub struct Trial;
use mimalloc::MiMalloc;
use std::alloc::System;
unsafe impl GlobalAlloc for Trial {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe {
            match (mode(), class_of(layout)) {
                (b'g', _) => System.alloc(layout),
                (b'l', Some((_, bytes))) if !protocol::trial(0) => MiMalloc.alloc(Layout::from_size_align_unchecked(bytes, layout.align())),
(b'l', Some((class, bytes))) => FREED.with(|freed| {
                    let stack = &freed[class];
                    match stack.len.get().checked_sub(1) {
                        Some(top) => { stack.len.set(top); let it = stack.blocks[top].get(); if protocol::trial(8) { protocol::prefetch::value(std::slice::from_raw_parts(it, bytes.min(if protocol::trial(10) { 4096 } else { 1024 }))); } it }
                        None => { let it = mi_malloc(bytes); if protocol::trial(11) { protocol::prefetch::value(std::slice::from_raw_parts(it, bytes.min(1024) + 64)); } it }
                    }
                }),
                _ => MiMalloc.alloc(layout),
            }
        }
    }
    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe {
            match (mode(), class_of(layout)) {
                (b'g', _) => System.dealloc(block, layout),
                (b'l', Some((class, _))) if protocol::trial(0) => FREED.with(|freed| {
                    let stack = &freed[class];
                    match stack.blocks[..if class < 20 && protocol::trial(9) { 127 } else { 15 }].get(stack.len.get()) {
                        Some(top) => { top.set(block); stack.len.set(stack.len.get() + 1) }
                        None => mi_free(block),
                    }
                }),
                _ => MiMalloc.dealloc(block, layout),
            }
        }
    }
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe {
            match (mode(), class_of(layout)) {
                (b'g', _) => System.alloc_zeroed(layout),
                (b'l', Some(_)) => { let it = self.alloc(layout); it.write_bytes(0, layout.size()); it }
                _ => MiMalloc.alloc_zeroed(layout),
            }
        }
    }
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        unsafe {
            let new = Layout::from_size_align_unchecked(size, layout.align());
            match (mode(), class_of(layout), class_of(new)) {
                (b'g', ..) => System.realloc(block, layout, size),
                (b'l', Some(a), Some(b)) if a == b => block,
                (b'l', Some(_), _) | (b'l', _, Some(_)) => {
                    let it = self.alloc(new);
                    it.copy_from_nonoverlapping(block, size.min(layout.size()));
                    self.dealloc(block, layout);
                    it
                }
                _ => MiMalloc.realloc(block, layout, size),
            }
        }
    }
}

pub fn map_switches() {
    unsafe extern "C" { fn mmap(at: usize, len: usize, prot: i32, flags: i32, fd: i32, offset: i64) -> *const u32; }
    if let Some(file) = std::env::var_os("SWITCHES").and_then(|it| std::fs::File::open(it).ok()) {
        unsafe { protocol::TRIAL = mmap(0, 4, 1, 1, std::os::fd::AsRawFd::as_raw_fd(&file), 0) }
    }
}
