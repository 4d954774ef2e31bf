//! Reads several runs as one. Of the entries of a key, the newest run's counts.

use super::keys::Ranked;
use super::run::{Block, Files, Pointer, Run};
use crate::Error;
use protocol::codec;
use std::ops::Range;
use std::sync::Arc;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Way {
    Forward,
    Backward,
    /// Forward, and past the cache, since nobody will want these blocks again.
    Once,
}

/// A place in one run.
struct Cursor<'a> {
    run: &'a Run,
    /// An entry of each block, from the root down. It is empty beyond the run's ends.
    path: Vec<(Arc<Block>, usize)>,
}

impl Cursor<'_> {
    #[inline]
    fn entry(&self) -> Option<(&[u8], Option<&[u8]>)> {
        self.path.last().map(|(block, index)| block.entry(*index))
    }

    /// Of the next block on its way down, unless it has arrived.
    fn pointer(&self) -> Option<Pointer> {
        let (_, pointer) = (self.path.len() <= self.run.head.depth).then(|| self.entry())??;
        Some(codec::decode(pointer?).expect("its block has the right checksum"))
    }

    fn enter(&mut self, block: Arc<Block>, keys: &Range<&[u8]>, way: Way) {
        let index = match way {
            Way::Forward | Way::Once => block.count_before(keys.start),
            Way::Backward if self.path.len() == self.run.head.depth => block.count_before(keys.end).wrapping_sub(1),
            Way::Backward => block.count_before(keys.end).min(block.len() - 1),
        };
        self.path.push((block, index));
        self.leave_ended_blocks(way);
    }

    fn step(&mut self, way: Way) {
        if let Some((_, index)) = self.path.last_mut() {
            *index = index.wrapping_add_signed(if way == Way::Backward { -1 } else { 1 });
            self.leave_ended_blocks(way);
        }
    }

    fn leave_ended_blocks(&mut self, way: Way) {
        if self.path.pop_if(|(block, index)| *index >= block.len()).is_some() {
            self.step(way);
        }
    }

    /// Goes down one level, and says whether there was one.
    fn descend(&mut self, files: &Files, keys: &Range<&[u8]>, way: Way) -> Result<bool, Error> {
        let Some(pointer) = self.pointer() else { return Ok(false) };
        self.enter(files.read(self.run.head.number, pointer, way != Way::Once)?, keys, way);
        Ok(true)
    }
}

pub(super) struct Walk<'a> {
    files: &'a Files,
    keys: Range<&'a [u8]>,
    way: Way,
    /// The oldest run's first.
    cursors: Vec<Cursor<'a>>,
}

impl<'a> Walk<'a> {
    /// `runs` come oldest first. Nothing is read yet.
    pub fn new(
        files: &'a Files,
        runs: impl IntoIterator<Item = &'a Arc<Run>>,
        keys: Range<&'a [u8]>,
        way: Way,
    ) -> Self {
        let cursors = runs.into_iter().filter(|run| run.may_have(&keys)).map(|run| {
            let mut cursor = Cursor { run, path: Vec::new() };
            cursor.enter(run.root.clone(), &keys, way);
            cursor
        });
        Self { files, cursors: cursors.collect(), keys, way }
    }

    /// Finds where they begin. The disk is asked for all blocks of a level at once, so more runs make no longer wait.
    pub fn seek(walks: &mut [Self]) -> Result<(), Error> {
        let mut is_on_its_way = true;
        while std::mem::take(&mut is_on_its_way) {
            for Walk { files, cursors, .. } in &*walks {
                let wanted = cursors.iter().filter_map(|it| Some((it.run.head.number, it.pointer()?)));
                wanted.for_each(|(number, pointer)| files.announce(number, pointer));
            }
            for Walk { files, keys, way, cursors } in &mut *walks {
                for cursor in cursors {
                    is_on_its_way |= cursor.descend(files, keys, *way)?;
                }
            }
        }
        Ok(())
    }

    /// Shows each key's entry, also if that deletes it, for as long as `visit` says to go on.
    pub fn visit(mut self, mut visit: impl FnMut(&[u8], Option<&[u8]>) -> Result<bool, Error>) -> Result<(), Error> {
        Self::seek(std::slice::from_mut(&mut self))?;
        let (Self { files, keys, way, mut cursors }, mut shown) = (self, Vec::new());
        // The cursors that have not ended, with the next to be shown last. For so few, this is quicker than a heap.
        let mut queue = Vec::with_capacity(cursors.len());
        let bounds = Ranked::of(keys.start)..Ranked::of(keys.end);
        let enqueue = |queue: &mut Vec<(u128, usize)>, cursors: &[Cursor], one: usize| {
            let next = cursors[one].entry().map(|(key, _)| Ranked::of(key));
            let Some(Ranked(start, key)) = next.filter(|it| bounds.contains(it)) else { return };
            let goes_before = |&(others_start, other): &(u128, usize)| {
                let whole = || key.cmp(cursors[other].entry().expect("it has not ended").0);
                let order = start.cmp(&others_start).then_with(whole);
                if way == Way::Backward { order.reverse() } else { order }.then(other.cmp(&one)).is_lt()
            };
            let stays_next = queue.last().is_none_or(goes_before);
            queue.insert(if stays_next { queue.len() } else { queue.partition_point(goes_before) }, (start, one));
        };
        (0..cursors.len()).for_each(|one| enqueue(&mut queue, &cursors, one));
        while let Some((_, one)) = queue.pop() {
            let (key, value) = cursors[one].entry().expect("it has not ended");
            if key != shown {
                if !visit(key, value)? {
                    break;
                }
                key.clone_into(&mut shown);
            }
            cursors[one].step(way);
            while cursors[one].descend(files, &keys, way)? {}
            enqueue(&mut queue, &cursors, one);
        }
        Ok(())
    }
}
