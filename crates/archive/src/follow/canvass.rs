//! L4: a bulky question for several seats at once. A seat whose answer has come late gets longer for the next. One that is only
//! silent does not, since each round waits for the slowest.

use super::Stop;
use super::source::{PATIENCE, unless_stopping};
use crate::lock;
use client::{Client, Unknown};
use flow::Patience;
use flow::tuning::MAX_PATIENCE;
use protocol::wire::{FinalRun, MAX_RUN_BYTES};
use protocol::{Height, SEATS, Seat, ShardId};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::time::{Instant, timeout_at};

pub(super) struct Canvass<'a> {
    runtime: Handle,
    stop: &'a Stop,
    patience: Arc<Mutex<[Patience; SEATS]>>,
}

impl<'a> Canvass<'a> {
    pub fn new(runtime: Handle, stop: &'a Stop) -> Self {
        Self { runtime, stop, patience: Arc::default() }
    }

    pub fn ask_for_blocks(
        &self,
        client: &Client,
        shard: ShardId,
        seats: impl IntoIterator<Item = Seat>,
        from: Height,
    ) -> Vec<(Seat, Result<FinalRun, Unknown>)> {
        self.ask(seats, |seat, patience| {
            let client = client.clone();
            async move { client.blocks(shard, seat, from, patience).await }
        })
    }

    /// `question` is given the seat, and for how long to listen.
    pub fn ask<T: Send + 'static, F: Future<Output = Result<T, Unknown>> + Send + 'static>(
        &self,
        seats: impl IntoIterator<Item = Seat>,
        question: impl Fn(Seat, Duration) -> F,
    ) -> Vec<(Seat, Result<T, Unknown>)> {
        let began = Instant::now();
        let asked = Vec::from_iter(seats.into_iter().map(|seat| {
            let (patience, asking) = (self.patience.clone(), question(seat, MAX_PATIENCE));
            let wait = lock(&patience)[seat.index()].wait(PATIENCE, MAX_RUN_BYTES);
            let listening = async move {
                let answer = asking.await;
                if answer.is_ok() && began.elapsed() > wait {
                    lock(&patience)[seat.index()].ran_out();
                }
                answer
            };
            (seat, wait, self.runtime.spawn(listening))
        }));
        let answers = asked.into_iter().map(|(seat, wait, answer)| {
            let due = began + if self.stop.is_asked() { PATIENCE } else { wait };
            let in_time =
                async { timeout_at(due, answer).await.ok().and_then(Result::ok).unwrap_or(Err(Unknown::TimedOut)) };
            (seat, self.runtime.block_on(unless_stopping(self.stop, in_time)))
        });
        answers.collect()
    }
}
