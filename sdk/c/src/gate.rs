//! An open gate: the Rust one, and the thread that asks after its unsettled fares.

use crate::boundary::contained;
use crate::options::{Listener, Settings};
use crate::status::{Answer, Status};
use crate::tap::Rider;
use client::gate::{Gate, Remote};
use futures_util::future::select;
use parking_lot::{FairMutex, FairMutexGuard};
use std::io::{self, ErrorKind::InvalidInput, ErrorKind::TimedOut};
use std::pin::pin;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;

/// Between two rounds of asking.
const PAUSE: Duration = Duration::from_secs(1);
/// How long a call waits for other taps, whose callbacks may hang.
const TURN_PATIENCE: Duration = Duration::from_secs(5);

/// It is empty once the gate is closed.
pub struct OpenGate(FairMutex<Option<Running>>);

struct Running {
    gate: Arc<Gate<Remote>>,
    runtime: Runtime,
    asker: JoinHandle<()>,
    /// Dropping it stops the asker.
    asking: oneshot::Sender<()>,
    /// Why the gate takes no more taps.
    stopped: Option<Answer>,
}

impl OpenGate {
    pub fn open(Settings { genesis, folder, gateways, bearer, options, listener }: Settings) -> Result<Self, Answer> {
        let gate = Gate::connect(&folder, &genesis, &gateways, &bearer, options).map_err(|why| match why.kind() {
            InvalidInput => Answer::new(Status::RL_BAD_CALL, why.to_string()),
            TimedOut => Answer::new(Status::RL_DISK_FAILED, format!("another gate keeps {} locked", folder.display())),
            _ => Answer::new(Status::RL_DISK_FAILED, format!("{} cannot be used: {why}", folder.display())),
        })?;
        let running = Running::start(gate.into(), listener)
            .map_err(|why| Answer::new(Status::RL_STOPPED, format!("the gate cannot start its thread: {why}")))?;
        Ok(Self(FairMutex::new(Some(running))))
    }

    pub fn tap(&self, rider: &Rider) -> Answer {
        self.in_turn(|mut turn| Some(turn.as_mut()?.tap(rider)))
    }

    pub fn close(&self) -> Answer {
        self.in_turn(|mut turn| {
            let Running { runtime, asker, asking, .. } = turn.take()?;
            // `settled` may be waiting for a thread that taps.
            drop((turn, asking));
            // A panic of its is in the log.
            let _ = asker.join();
            runtime.shutdown_background();
            Some(Answer::OK)
        })
    }

    /// `work` gives nothing if the gate has been closed meanwhile.
    fn in_turn(&self, work: impl FnOnce(FairMutexGuard<Option<Running>>) -> Option<Answer>) -> Answer {
        let Some(turn) = self.0.try_lock_for(TURN_PATIENCE) else {
            let why = format!("other taps have kept the gate for {TURN_PATIENCE:?}: a callback or the network is slow");
            return Answer::new(Status::RL_BUSY, why);
        };
        work(turn).unwrap_or(Answer::new(Status::RL_BAD_CALL, "`gate` is not open"))
    }
}

impl Running {
    fn start(gate: Arc<Gate<Remote>>, listener: Listener) -> io::Result<Self> {
        let runtime = || Builder::new_current_thread().enable_time().build();
        let ((asking, closed), asked, beside, runtime) = (oneshot::channel(), gate.clone(), runtime()?, runtime()?);
        let asker = thread::Builder::new().name("refunds".into()).spawn(move || {
            // To be cut short in mid-round is as safe as to be killed.
            drop(beside.block_on(select(closed, pin!(keep_asking(&asked, &listener)))));
            beside.shutdown_background();
        })?;
        Ok(Self { gate, runtime, asker, asking, stopped: None })
    }

    fn tap(&mut self, rider: &Rider) -> Answer {
        if self.asker.is_finished() {
            return Answer::new(Status::RL_STOPPED, "the library has a fault, and refunds nothing: see its log");
        }
        if let Some(stopped) = &self.stopped {
            return stopped.clone();
        }
        let answer = contained(|| self.runtime.block_on(rider.ride(&self.gate)));
        self.stopped = (answer.status == Status::RL_STOPPED).then(|| answer.clone());
        answer
    }
}

async fn keep_asking(gate: &Gate<Remote>, listener: &Listener) {
    loop {
        tokio::time::sleep(PAUSE).await;
        let asked = gate.ask_after_unsettled(|fare, charge| listener.tell(fare, charge)).await;
        asked.unwrap_or_else(|why| tracing::warn!("the gate's folder has failed: {why}"));
    }
}
