//! The loop: wait, hand the core all that has arrived, poll it once, and carry out what it says.

use crate::acquaintances::Keeper;
use crate::clock::{Alarm, Clock};
use crate::rereader::Rereader;
use crate::run_queue::RunQueue;
use crate::sockets::Network;
use crate::syncer::Syncer;
use crate::writer::Job;
use flow::tuning::QUEUE_SAMPLE_INTERVAL;
use protocol::Moment;
use protocol::wire::{ConsensusMessage, PeerMessage};
use std::io;
use std::path::Path;
use std::time::Duration;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;
use validator::{Core, Input, Output, WriteId};

const MAX_NEWS: usize = 64;
const MIN_REST: Duration = Duration::from_millis(1);

/// From other threads to the loop.
pub(crate) enum News {
    Input(Box<Input>),
    Wake,
    /// A file that the start could not read.
    Readable(String),
    Stop,
}

#[derive(PartialEq, Eq)]
pub(crate) enum Ending {
    Stopped,
    Retired,
    /// To start anew with this file.
    Readable(String),
}

/// Reaches the loop from another thread.
#[derive(Clone)]
pub struct Waker(mpsc::Sender<News>);

pub(crate) fn news_channel() -> (Waker, mpsc::Receiver<News>) {
    let (sender, receiver) = mpsc::channel(MAX_NEWS);
    (Waker(sender), receiver)
}

impl Waker {
    /// Has the core polled soon. Never waits.
    pub fn wake(&self) {
        // If the channel is full, the loop is awake anyway.
        let _ = self.0.try_send(News::Wake);
    }

    /// Does what SIGTERM does. Not for use inside a tokio runtime.
    pub fn stop(&self) {
        self.tell(News::Stop);
    }

    pub(crate) fn input(&self, input: Input) {
        self.tell(News::Input(Box::new(input)));
    }

    pub(crate) fn tell(&self, news: News) {
        // Once the loop has ended, nothing is news.
        let _ = self.0.blocking_send(news);
    }

    pub(crate) fn stop_on_signals(&self) -> io::Result<()> {
        for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
            let (mut signal, sender) = (signal(kind)?, self.0.clone());
            tokio::spawn(async move {
                signal.recv().await;
                let _ = sender.send(News::Stop).await;
            });
        }
        Ok(())
    }
}

pub(crate) struct Shell<'a, C, N> {
    /// L3: it is dropped first. Closed links tell peers that we have gone, and a large state takes long to free.
    network: N,
    core: C,
    acquaintances: Keeper<'a>,
    /// X5: the last sync, until the core is told. It lets votes go, so it waits for the acquaintances.
    synced: Option<WriteId>,
    syncer: &'a mut Syncer,
    news: mpsc::Receiver<News>,
    clock: Clock,
    alarm: Alarm,
    run_queue: RunQueue,
    run_queue_due: Moment,
    retired: bool,
    /// Until the validator votes.
    rereader: Option<Rereader>,
}

impl<'a, C: Core, N: Network> Shell<'a, C, N> {
    pub fn new(
        core: C,
        folder: &'a Path,
        network: N,
        syncer: &'a mut Syncer,
        news: mpsc::Receiver<News>,
        clock: Clock,
    ) -> io::Result<Self> {
        let (alarm, acquaintances) = (Alarm::new()?, Keeper::new(folder));
        Ok(Self {
            network,
            core,
            acquaintances,
            synced: None,
            syncer,
            news,
            clock,
            alarm,
            run_queue: RunQueue::of_this_thread(),
            run_queue_due: Moment(0),
            retired: false,
            rereader: None,
        })
    }

    pub async fn run(mut self, rereader: Option<Rereader>) -> Result<Ending, store::Error> {
        self.rereader = rereader;
        loop {
            self.acquaintances.try_again()?;
            let ended = self.syncer.collect()?;
            self.hear_from_disk(ended);
            self.poll_core()?;
            if let Some(ended) = self.syncer.work()? {
                self.hear_from_disk(ended);
                self.poll_core()?;
            }
            if self.retired {
                return Ok(Ending::Retired);
            }

            let mut first = self.wait().await;
            let now = self.clock.now();
            if now.moment >= self.run_queue_due {
                self.run_queue_due = now.moment + QUEUE_SAMPLE_INTERVAL;
                self.core.handle(Input::Queued(self.run_queue.take().mean()), now);
            }
            while let Some(news) = first.take().or_else(|| self.news.try_recv().ok()) {
                match news {
                    News::Input(input) => self.core.handle(*input, now),
                    News::Readable(file) if self.rereader.is_some() => return Ok(Ending::Readable(file)),
                    News::Wake | News::Readable(_) => {}
                    News::Stop => return Ok(Ending::Stopped),
                }
            }
            self.network.receive(now.moment, |input| self.core.handle(input, now)).await;
        }
    }

    fn hear_from_disk(&mut self, inputs: Vec<Input>) {
        for input in inputs {
            match input {
                Input::Synced(write) => self.synced = Some(write),
                other => self.core.handle(other, self.clock.now()),
            }
        }
        if let Some(write) = self.synced.take_if(|_| !self.acquaintances.waits()) {
            self.core.handle(Input::Synced(write), self.clock.now());
        }
    }

    fn poll_core(&mut self) -> Result<(), store::Error> {
        let now = self.clock.now();
        for output in self.core.poll(now) {
            self.carry_out(output)?;
        }
        self.network.flush(now.moment);
        Ok(())
    }

    async fn wait(&mut self) -> Option<News> {
        let (deadline, now) = (self.core.deadline(), self.clock.moment());
        let busy = deadline <= now || !self.news.is_empty() || self.syncer.has_work();
        if busy || self.rest(deadline.since(now)) {
            // Look at the sockets even so: after a long turn, the leader must be heard before it is found silent (L3).
            tokio::task::yield_now().await;
            return None;
        }
        tokio::select! {
            biased;
            () = self.alarm.ring(deadline, now) => None,
            news = self.news.recv() => news,
            () = self.network.ready() => None,
        }
    }

    /// At rush hour a fare arrives every millisecond, and waking for it costs more than taking it in.
    fn rest(&mut self, until_deadline: Duration) -> bool {
        let longest = self.core.longest_rest().min(until_deadline);
        longest > MIN_REST && !self.syncer.is_lent() && self.network.rest(longest)
    }

    fn carry_out(&mut self, output: Output) -> Result<(), store::Error> {
        use ConsensusMessage::{Proposal, SignedStatement};
        self.rereader
            .take_if(|_| matches!(output, Output::Send(_, PeerMessage::Consensus(Proposal(_) | SignedStatement(_)))));
        match output {
            // X5: attestations wait for no sync.
            Output::Send(_, PeerMessage::Relay(_)) if self.acquaintances.waits() => {}
            Output::Send(..) | Output::Reply(..) | Output::Roster(_) => self.network.send(output),
            Output::Write(id, records) => self.syncer.give(Job::Write(id, records)),
            Output::SaveSnapshot(snapshot) => self.syncer.give(Job::Snapshot(snapshot)),
            Output::SaveChanges(changes) => self.syncer.give(Job::Changes(changes)),
            Output::SurveyLog => self.syncer.give(Job::Survey),
            Output::Prune(height) => self.syncer.give(Job::Prune(height)),
            Output::ReadLog { id, from, max_bytes } => self.syncer.give(Job::Read { id, from, max_bytes }),
            Output::ReadSnapshot(id, part) => self.syncer.give(Job::ReadSnapshot(id, part)),
            Output::Remember(acquaintances) => self.acquaintances.keep(*acquaintances)?,
            Output::Retire => self.retired = true,
            Output::Event(event) => crate::events::log(&event),
        }
        Ok(())
    }
}
