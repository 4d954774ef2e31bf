//! R2: a large state is decoded and hashed on several threads, which end with the load. See
//! `journal/decisions/quick-restarts.md`.

use crate::breather::Breather;
use chain::Pipeline;
use rayon::ThreadPoolBuilder;
use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::mpsc;
use std::thread;

/// Less takes a third of a second on one thread, and dozens of such validators may be starting on this machine.
const MIN_SHARED_BYTES: u64 = 48 << 20;
/// With more, they would only wait for the disk.
const MAX_THREADS: usize = 8;
const ITEMS_AHEAD: usize = 4 * MAX_THREADS;

pub struct Loader(RefCell<Breather>);

impl Default for Loader {
    fn default() -> Self {
        Self(RefCell::new(Breather::new()))
    }
}

impl Pipeline for &Loader {
    fn run<T: Send, U: Send, R>(
        &self,
        bytes: u64,
        feed: impl FnOnce(&mut dyn FnMut(T)) -> R,
        prepare: impl Fn(T) -> U + Sync,
        mut take: impl FnMut(U),
    ) -> R {
        let breathe = || self.0.borrow_mut().breathe();
        let threads = thread::available_parallelism().map_or(0, |cores| MAX_THREADS.min(cores.get() - 1));
        let builder = ThreadPoolBuilder::new().num_threads(threads).thread_name(|it| format!("load-{it}"));
        let pool = || builder.start_handler(|_| give_way()).build();
        let Some(Ok(pool)) = (bytes >= MIN_SHARED_BYTES && threads > 0).then(pool) else {
            return breathe.run(bytes, feed, prepare, take);
        };
        pool.in_place_scope_fifo(|scope| {
            let (mut ahead, prepare) = (VecDeque::new(), &prepare);
            let mut take_from = |prepared: mpsc::Receiver<U>| {
                take(prepared.recv().expect("a loading thread has panicked"));
            };
            let fed = feed(&mut |item| {
                let (done, prepared) = mpsc::sync_channel(1);
                scope.spawn_fifo(move |_| drop(done.send(prepare(item))));
                ahead.push_back(prepared);
                ahead.drain(..ahead.len().saturating_sub(ITEMS_AHEAD)).for_each(&mut take_from);
            });
            ahead.into_iter().for_each(take_from);
            fed
        })
    }
}

/// In place of rests: a load on several threads would take its queueing behind itself for a crowded machine.
fn give_way() {
    // On Linux this is the thread's own priority. Three such threads weigh as much as one other.
    #[cfg(target_os = "linux")]
    let _ = rustix::process::nice(5);
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn all_items_are_taken_in_their_turn_though_they_are_prepared_out_of_it() {
        let slowly = |item: u64| {
            thread::sleep(Duration::from_micros(item % 3 * 500));
            2 * item
        };
        for bytes in [0, MIN_SHARED_BYTES] {
            let mut taken = Vec::new();
            (&Loader::default()).run(bytes, |give| (0..100).for_each(give), slowly, |it| taken.push(it));
            assert_eq!(taken, Vec::from_iter((0..200).step_by(2)));
        }
    }
}
