//! N2: the sockets on a thread of their own. A busy leader sends six copies of each block and a receipt for each fare, and
//! none of that needs the core's thread. See `journal/decisions/lone-shard.md`.

use super::{Network, Sockets};
use protocol::Moment;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{io, mem};
use tokio::sync::{Notify, oneshot};
use validator::{Input, Output};

/// M7: with this much waiting for the core, the rest stays in the kernel, where validators' links are read first.
const MAX_WAITING_BYTES: usize = 256 << 10;
/// L3: the core takes no turn on an older look at the sockets. Or a stall of their thread would pass for a silent leader.
/// That also bounds the outputs that wait, since the thread sends them all before it looks.
const FRESH_FOR: Duration = Duration::from_millis(10);

pub(crate) struct SocketThread {
    shared: Arc<Shared>,
    /// Those of this turn.
    outputs: Vec<Output>,
    thread: Option<JoinHandle<()>>,
}

#[derive(Default)]
struct Shared {
    mailbox: Mutex<Mailbox>,
    for_core: Notify,
    for_sockets: Notify,
}

#[derive(Default)]
struct Mailbox {
    inputs: Vec<Input>,
    input_bytes: usize,
    /// When the newest read of the sockets began.
    looked_at: Moment,
    /// The core waits for the next one, even if it finds nothing.
    look_wanted: bool,
    outputs: Vec<Output>,
    is_closed: bool,
}

impl SocketThread {
    /// `open` runs in the new thread's runtime.
    pub async fn start(open: impl FnOnce() -> io::Result<Sockets> + Send + 'static) -> io::Result<Self> {
        let (shared, (report, started)) = (Arc::<Shared>::default(), oneshot::channel());
        let theirs = shared.clone();
        let thread = thread::Builder::new().name("sockets".into()).spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            match runtime.and_then(|runtime| Ok((runtime.block_on(async { open() })?, runtime))) {
                Ok((sockets, runtime)) => {
                    let _ = report.send(Ok(()));
                    runtime.block_on(theirs.serve(sockets));
                }
                Err(error) => drop(report.send(Err(error))),
            }
        })?;
        started.await.map_err(io::Error::other)??;
        Ok(Self { shared, outputs: Vec::new(), thread: Some(thread) })
    }
}

impl Shared {
    fn mailbox(&self) -> MutexGuard<'_, Mailbox> {
        self.mailbox.lock().expect("nothing panics under this lock")
    }

    async fn serve(&self, mut sockets: Sockets) {
        let mut inputs = Vec::new();
        loop {
            let (outputs, has_room) = match &mut *self.mailbox() {
                mailbox if mailbox.is_closed && mailbox.outputs.is_empty() => return,
                mailbox => (mem::take(&mut mailbox.outputs), mailbox.input_bytes < MAX_WAITING_BYTES),
            };
            outputs.into_iter().for_each(|output| sockets.send(output));
            sockets.flush(sockets.clock.moment());
            if has_room {
                self.look(&mut sockets, &mut inputs).await;
            }
            if !self.mailbox().is_closed {
                tokio::select! {
                    biased;
                    () = self.for_sockets.notified() => {}
                    () = sockets.ready(), if has_room => {}
                }
            }
        }
    }

    async fn look(&self, sockets: &mut Sockets, inputs: &mut Vec<Input>) {
        let (began, mut total) = (sockets.clock.moment(), 0);
        // The runtime asks the kernel which sockets have news.
        tokio::task::yield_now().await;
        sockets.read(|input, bytes| {
            inputs.push(input);
            total += bytes;
        });
        let mut mailbox = self.mailbox();
        mailbox.inputs.append(inputs);
        mailbox.input_bytes += total;
        mailbox.looked_at = began;
        let has_news = mem::take(&mut mailbox.look_wanted) || !mailbox.inputs.is_empty();
        drop(mailbox);
        if has_news {
            self.for_core.notify_one();
        }
    }

    /// Also says whether the last look is fresh. If not, it asks for another.
    fn take_inputs(&self, now: Moment) -> (Vec<Input>, bool) {
        let mut mailbox = self.mailbox();
        let is_fresh = now.since(mailbox.looked_at) <= FRESH_FOR;
        mailbox.look_wanted = !is_fresh;
        if mem::take(&mut mailbox.input_bytes) >= MAX_WAITING_BYTES || !is_fresh {
            self.for_sockets.notify_one();
        }
        (mem::take(&mut mailbox.inputs), is_fresh)
    }
}

impl Network for SocketThread {
    fn send(&mut self, output: Output) {
        self.outputs.push(output);
    }

    fn flush(&mut self, _: Moment) {
        if !self.outputs.is_empty() {
            self.shared.mailbox().outputs.append(&mut self.outputs);
            self.shared.for_sockets.notify_one();
        }
    }

    /// With cores to spare, fares are better admitted and verified before their block is due.
    fn rest(&mut self, _: Duration) -> bool {
        false
    }

    async fn ready(&mut self) {
        self.shared.for_core.notified().await;
    }

    async fn receive(&mut self, now: Moment, mut take: impl FnMut(Input)) {
        loop {
            let (inputs, is_fresh) = self.shared.take_inputs(now);
            inputs.into_iter().for_each(&mut take);
            if is_fresh {
                return;
            }
            self.ready().await;
        }
    }
}

impl Drop for SocketThread {
    /// Returns once the port is free.
    fn drop(&mut self) {
        self.shared.mailbox().is_closed = true;
        self.shared.for_sockets.notify_one();
        // If it has panicked, it has said so.
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::PublicKey;
    use std::pin::pin;
    use std::task::{Context, Waker};

    #[test]
    fn the_core_takes_no_turn_until_a_stalled_thread_has_looked_at_the_sockets() {
        let (shared, now, mut heard) = (Arc::<Shared>::default(), Moment(1_000_000), 0);
        let mut network = SocketThread { shared: shared.clone(), outputs: Vec::new(), thread: None };
        {
            let mut receiving = pin!(network.receive(now, |_| heard += 1));
            let context = &mut Context::from_waker(Waker::noop());
            assert!(receiving.as_mut().poll(context).is_pending() && shared.mailbox().look_wanted);

            let inputs = vec![Input::LinkUp(PublicKey([1; 32]))];
            *shared.mailbox() = Mailbox { inputs, looked_at: now, ..Mailbox::default() };
            shared.for_core.notify_one();
            assert!(receiving.poll(context).is_ready());
        }
        assert_eq!(heard, 1);
    }
}
