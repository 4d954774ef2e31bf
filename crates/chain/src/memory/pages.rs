//! Consecutively numbered items that never move. A vector would copy megabytes in one step as it grew.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};

const PAGE: u64 = 512;

#[derive(Clone, Default)]
pub(super) struct Pages<T> {
    pages: VecDeque<Box<[T; PAGE as usize]>>,
    pages_dropped: u64,
    end: u64,
}

impl<T: Copy> Pages<T> {
    /// The number that the next item will get.
    pub fn end(&self) -> u64 {
        self.end
    }

    pub fn push(&mut self, item: T) {
        let number = self.end;
        if number.is_multiple_of(PAGE) {
            self.pages.push_back(Box::new([item; _]));
        }
        self[number] = item;
        self.end += 1;
    }

    pub fn drop_before(&mut self, number: u64) {
        self.pages.drain(..(number / PAGE - self.pages_dropped) as usize);
        self.pages_dropped = number / PAGE;
    }
}

impl<T> Index<u64> for Pages<T> {
    type Output = T;

    fn index(&self, number: u64) -> &T {
        &self.pages[(number / PAGE - self.pages_dropped) as usize][(number % PAGE) as usize]
    }
}

impl<T> IndexMut<u64> for Pages<T> {
    fn index_mut(&mut self, number: u64) -> &mut T {
        &mut self.pages[(number / PAGE - self.pages_dropped) as usize][(number % PAGE) as usize]
    }
}
