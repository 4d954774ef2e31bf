//! L4: loading a disk takes seconds of a processor, and no fare waits for it. So it rests whenever it has had to queue for
//! one, since other validators then queue too. See `journal/decisions/catching-up.md`.

use crate::run_queue::RunQueue;
use std::time::{Duration, Instant};

const WORK_BETWEEN_RESTS: Duration = Duration::from_millis(15);
/// Enough for a small disk.
const FIRST_WORK: Duration = Duration::from_millis(30);
const REST_PER_WAIT: u32 = 12;
/// So it keeps a quarter of its speed, however full the machine is.
const MAX_REST: Duration = Duration::from_millis(45);
/// G4: our shard may need us, and takes a long absence for death.
const ALL_RESTS: Duration = Duration::from_secs(1);

pub(crate) struct Breather {
    rest_due: Instant,
    queue: RunQueue,
    waits: flow::Ewma<4>,
    rest_left: Duration,
}

impl Breather {
    pub fn new() -> Self {
        Self {
            rest_due: Instant::now() + FIRST_WORK,
            queue: RunQueue::of_this_thread(),
            waits: Default::default(),
            rest_left: ALL_RESTS,
        }
    }

    /// To be called between small pieces of work.
    pub fn breathe(&mut self) {
        if Instant::now() >= self.rest_due {
            let waited = self.queue.take().total;
            std::thread::sleep(self.rest_after(waited));
            self.rest_due = Instant::now() + WORK_BETWEEN_RESTS;
        }
    }

    fn rest_after(&mut self, wait: Duration) -> Duration {
        self.waits.record(wait);
        let rest = MAX_REST.min(self.waits.get() * REST_PER_WAIT).min(self.rest_left);
        self.rest_left -= rest;
        rest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_rests_only_after_queueing_and_for_one_second_in_all() {
        let all_rests = [0, 10].map(|wait_ms| {
            let mut breather = Breather::new();
            (0..1_000).map(|_| breather.rest_after(Duration::from_millis(wait_ms))).sum::<Duration>()
        });
        assert_eq!(all_rests, [0, 1].map(Duration::from_secs));
    }
}
