//! How far a long step has come.

use std::fmt;
use std::sync::Mutex;

/// Called from any thread, but never twice at once.
pub type OnProgress<'a> = &'a (dyn Fn(Progress) + Sync);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    pub step: Step,
    pub done: u64,
    pub total: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    DerivingKeys,
    /// Counted in bytes.
    ReadingBalances,
    /// Reported once, with their number, if there are any.
    LeavingOutEmptyAccounts,
    WritingOpenings,
    MakingValidators,
    Starting,
    AwaitingReadiness,
    VerifyingShards,
    VerifyingBackups,
    /// Counted in blocks.
    RollingForward,
    WritingBalances,
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(match self {
            Self::DerivingKeys => "deriving demo keys",
            Self::ReadingBalances => "reading balances",
            Self::LeavingOutEmptyAccounts => "accounts left out, since their balance is 0",
            Self::WritingOpenings => "writing openings",
            Self::MakingValidators => "making validators",
            Self::Starting => "starting processes",
            Self::AwaitingReadiness => "waiting until ready",
            Self::VerifyingShards => "verifying shards",
            Self::VerifyingBackups => "verifying backups",
            Self::RollingForward => "adding later blocks",
            Self::WritingBalances => "writing balances",
        })
    }
}

/// Counts one step's work across threads.
pub struct Meter<'a> {
    progress: Mutex<Progress>,
    report: OnProgress<'a>,
}

impl<'a> Meter<'a> {
    pub fn start(step: Step, total: u64, report: OnProgress<'a>) -> Self {
        let progress = Progress { step, done: 0, total };
        report(progress);
        Self { progress: Mutex::new(progress), report }
    }

    pub fn add(&self, more: u64) {
        let mut progress = self.progress.lock().expect("no callback has panicked");
        progress.done = progress.total.min(progress.done + more);
        (self.report)(*progress);
    }
}
