//! A validator that has a `monitor` address. It is wrapped, so one that has none runs none of this.
//!
//! The monitor's thread never touches the validator: it asks the loop for a copy of its vitals, and waits.

mod counters;
mod metrics;

use crate::Waker;
use counters::Counters;
use metrics::Vitals;
use monitor::{Sheet, Subject};
use protocol::wire::ValidatorState;
use protocol::{Moment, Now, Time};
use std::path::PathBuf;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};
use validator::{Core, Input, Output, Validator};

const MAX_QUESTIONS: usize = 16;
const PATIENCE: Duration = Duration::from_secs(3);
/// Q4: as old as a header that a client refuses.
const STALE_AFTER: Duration = Duration::from_secs(10);

type Question = SyncSender<Vitals>;

/// The monitor's end. It is there from the start of the process, since replaying a long log takes a while.
#[derive(Clone)]
pub(crate) struct Watch {
    data: PathBuf,
    asking: Arc<OnceLock<(SyncSender<Question>, Waker)>>,
}

/// The loop's end.
pub(crate) struct Watched {
    validator: Validator,
    counters: Counters,
    questions: Receiver<Question>,
}

impl Watch {
    pub fn new(data: PathBuf) -> Self {
        Self { data, asking: Arc::default() }
    }

    pub fn attach(&self, validator: Validator, waker: Waker) -> Watched {
        let (ask, questions) = sync_channel(MAX_QUESTIONS);
        assert!(self.asking.set((ask, waker)).is_ok(), "a process has one validator");
        Watched { validator, counters: Counters::new(), questions }
    }

    /// None while it is starting.
    fn vitals(&self) -> Result<Option<Vitals>, String> {
        let Some((ask, waker)) = self.asking.get() else { return Ok(None) };
        let (question, answer) = sync_channel(1);
        // A question that does not fit is dropped, and so is not answered.
        let _ = ask.try_send(question);
        waker.wake();
        answer
            .recv_timeout(PATIENCE)
            .map(Some)
            .map_err(|_| "the validator does not answer; its disk may be stuck".into())
    }
}

impl Subject for Watch {
    fn health(&self) -> Result<(), String> {
        self.vitals().map(drop)
    }

    fn readiness(&self) -> Result<(), String> {
        let status = self.vitals()?.ok_or("starting: it is reading its snapshot and its log")?.status;
        let now = Time::from(SystemTime::now());
        let age = now.since(status.final_time);
        match status.standing {
            ValidatorState::Standby => Ok(()),
            ValidatorState::Active | ValidatorState::Unseated if status.final_height.0 == 0 => {
                Err("no block is final yet".into())
            }
            ValidatorState::Active | ValidatorState::Unseated if age > STALE_AFTER => {
                Err(format!("its last final block is {} s old", age.as_secs()))
            }
            ValidatorState::Active | ValidatorState::Unseated if status.final_time.is_in_future(now) => Err(format!(
                "its last final block is dated {} s ahead of its clock",
                status.final_time.since(now).as_secs()
            )),
            ValidatorState::Active | ValidatorState::Unseated if status.is_backfilling => {
                Err("it is backfilling: it lacks, or has yet to read, older blocks that the archives still need".into())
            }
            ValidatorState::Active | ValidatorState::Unseated => Ok(()),
            other => Err(format!("it is {}", other.word())),
        }
    }

    fn metrics(&self, sheet: &mut Sheet) -> Result<(), String> {
        self.vitals()?.inspect(|vitals| vitals.write(sheet));
        if let Ok(space) = rustix::fs::statvfs(&self.data) {
            let free = space.f_bavail as f64 * space.f_frsize as f64;
            sheet.gauge("ridgeline_disk_free_bytes", "Free space on the disk that holds the log", free);
        }
        Ok(())
    }
}

impl Core for Watched {
    fn handle(&mut self, input: Input, now: Now) {
        self.counters.input(&input);
        self.validator.handle(input, now);
    }

    fn poll(&mut self, now: Now) -> Vec<Output> {
        let outputs = self.validator.poll(now);
        outputs.iter().for_each(|output| self.counters.output(output));
        for question in self.questions.try_iter() {
            let _ = question.try_send(Vitals::take(&self.validator, &self.counters));
        }
        outputs
    }

    fn deadline(&self) -> Moment {
        self.validator.deadline()
    }

    fn longest_rest(&self) -> Duration {
        self.validator.longest_rest()
    }
}
