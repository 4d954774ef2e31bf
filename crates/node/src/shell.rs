//! The loop: wait, hand the core all that has arrived, poll it once, and carry out what it says.

use crate::acquaintances::Keeper;
use crate::clock::{Alarm, Clock};
use crate::crowding::CrowdingMeter;
use crate::floor_links::FloorLinks;
use crate::writer::{Job, Writer};
use net::{Event, LinkError, Links, Remote};
use protocol::wire::PeerMessage;
use protocol::{Now, PublicKey, codec};
use std::collections::HashSet;
use std::io;
use std::path::Path;
use std::time::Duration;
use store::Folder;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;
use validator::{ClientId, Core, Input, Output, WriteId};

const MAX_NEWS: usize = 64;
const MIN_REST: Duration = Duration::from_millis(1);
/// A read may have to wait this long.
const MAX_REST: Duration = Duration::from_millis(12);

/// From other threads to the loop.
pub(crate) enum News {
    Input(Box<Input>),
    Wake,
    Stop,
}

#[derive(PartialEq, Eq)]
pub(crate) enum Ending {
    Stopped,
    Retired,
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

    fn tell(&self, news: News) {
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

pub(crate) struct Shell<'a, C> {
    core: C,
    acquaintances: Keeper<'a>,
    /// X5: the last sync, until the core is told. It lets votes go, so it waits for the acquaintances.
    synced: Option<WriteId>,
    links: Links,
    floor_links: FloorLinks,
    writer: &'a mut Writer<Folder>,
    news: mpsc::Receiver<News>,
    clock: Clock,
    alarm: Alarm,
    crowding: CrowdingMeter,
    /// Validators whose refusal is in the operator's log already.
    refusing: HashSet<PublicKey>,
    retired: bool,
}

impl<'a, C: Core> Shell<'a, C> {
    pub fn new(
        core: C,
        folder: &'a Path,
        links: Links,
        writer: &'a mut Writer<Folder>,
        news: mpsc::Receiver<News>,
        clock: Clock,
    ) -> io::Result<Self> {
        let (alarm, crowding) = (Alarm::new()?, CrowdingMeter::start(clock.moment()));
        let (acquaintances, refusing) = (Keeper::new(folder), HashSet::new());
        Ok(Self {
            core,
            acquaintances,
            synced: None,
            links,
            floor_links: FloorLinks::default(),
            writer,
            news,
            clock,
            alarm,
            crowding,
            refusing,
            retired: false,
        })
    }

    pub async fn run(mut self) -> Result<Ending, store::Error> {
        loop {
            self.acquaintances.try_again()?;
            self.report_sync();
            self.poll_core()?;
            if !self.writer.is_idle() {
                let news = self.writer.work()?;
                let now = self.clock.now();
                for input in news.chain(self.writer.room.take().map(Input::DiskRoom)) {
                    if let Input::Synced(write) = input {
                        self.synced = Some(write);
                        self.report_sync();
                    } else {
                        self.core.handle(input, now);
                    }
                }
                self.poll_core()?;
            }
            if self.retired {
                return Ok(Ending::Retired);
            }

            let now = self.clock.now();
            if let Some(crowding) = self.crowding.read_if_due(now.moment) {
                self.core.handle(Input::Crowding(crowding), now);
            }

            self.floor_links.take_unneeded(now.moment).into_iter().for_each(|key| self.links.hang_up(key));

            let mut first = self.wait().await;
            let now = self.clock.now();
            while let Some(news) = first.take().or_else(|| self.news.try_recv().ok()) {
                match news {
                    News::Input(input) => self.core.handle(*input, now),
                    News::Wake => {}
                    News::Stop => return Ok(Ending::Stopped),
                }
            }
            self.receive(now);
        }
    }

    fn report_sync(&mut self) {
        if let Some(write) = self.synced.take_if(|_| !self.acquaintances.waits()) {
            self.core.handle(Input::Synced(write), self.clock.now());
        }
    }

    fn poll_core(&mut self) -> Result<(), store::Error> {
        for output in self.core.poll(self.clock.now()) {
            self.carry_out(output)?;
        }
        self.links.flush();
        Ok(())
    }

    async fn wait(&mut self) -> Option<News> {
        let (deadline, now) = (self.core.deadline(), self.clock.moment());
        let busy = deadline <= now || !self.news.is_empty() || !self.writer.is_idle();
        if busy || self.rest(deadline.since(now)) {
            // Look at the sockets even so: after a long turn, the leader must be heard before it is found silent (L3).
            tokio::task::yield_now().await;
            return None;
        }
        tokio::select! {
            biased;
            () = self.alarm.ring(deadline, now) => None,
            news = self.news.recv() => news,
            () = self.links.ready() => None,
        }
    }

    /// At rush hour a fare arrives every millisecond, and waking for it costs more than taking it in.
    fn rest(&mut self, until_deadline: Duration) -> bool {
        // A flood would not be read as fast as it comes.
        let rests = until_deadline > MIN_REST && self.core.can_rest() && !self.links.has_unread();
        if rests {
            std::thread::sleep(until_deadline.min(MAX_REST));
        }
        rests
    }

    fn receive(&mut self, now: Now) {
        self.links.receive(|event| {
            let input = match event {
                Event::Frame(Remote::Validator(key), bytes) => {
                    let message = codec::decode(bytes)?;
                    self.floor_links.carried(key, &message);
                    Input::Message(key, message)
                }
                Event::Frame(Remote::Client(id), bytes) => Input::Request(ClientId(id), codec::decode(bytes)?),
                Event::Up(Remote::Client(id)) => Input::Connected(ClientId(id)),
                Event::Down(Remote::Client(id), why) => {
                    tracing::debug!("client {id} is gone: {why}");
                    Input::Disconnected(ClientId(id))
                }
                Event::Up(Remote::Validator(key)) => {
                    self.refusing.remove(&key);
                    Input::LinkUp(key)
                }
                Event::Down(Remote::Validator(key), why) => {
                    let misbehaved = matches!(why, LinkError::Malformed(_) | LinkError::FrameTooLarge { .. });
                    if (why.is_refusal() || misbehaved) && self.refusing.insert(key) {
                        tracing::warn!("no link to the validator {key:?}: {why}");
                    } else {
                        tracing::debug!("no link to the validator {key:?}: {why}");
                    }
                    Input::LinkDown(key)
                }
            };
            self.core.handle(input, now);
            Ok(())
        });
    }

    /// L4: a frame that the links drop is sent again by whoever still needs it.
    fn carry_out(&mut self, output: Output) -> Result<(), store::Error> {
        match output {
            // X5: attestations wait for no sync.
            Output::Send(_, PeerMessage::Relay(_)) if self.acquaintances.waits() => {}
            Output::Send(validators, message) => {
                let frame = codec::encode(&message);
                for key in validators {
                    self.floor_links.sending(key, &message, || self.links.is_up(key), || self.clock.moment());
                    self.links.send(Remote::Validator(key), &frame);
                }
            }
            Output::Reply(ClientId(id), reply) => drop(self.links.send(Remote::Client(id), &codec::encode(&reply))),
            Output::Write(id, records) => self.writer.give(Job::Write(id, records)),
            Output::SaveSnapshot(snapshot) => self.writer.give(Job::Snapshot(snapshot)),
            Output::Prune(height) => self.writer.give(Job::Prune(height)),
            Output::ReadLog { id, from, max_bytes } => self.writer.give(Job::Read { id, from, max_bytes }),
            Output::ReadSnapshot(id, part) => self.writer.give(Job::ReadSnapshot(id, part)),
            Output::Roster(roster) => {
                self.links.set_roster(&roster.validators, &roster.access_keys);
                self.links.set_departed(&roster.departed);
            }
            Output::Remember(acquaintances) => self.acquaintances.keep(*acquaintances)?,
            Output::Retire => self.retired = true,
            Output::Event(event) => crate::events::log(&event),
        }
        Ok(())
    }
}
