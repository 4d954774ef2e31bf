//! Asking many validators how they are.

use crate::{Network, ValidatorId, machine};
use anyhow::{Context, Result};
use client::{Client, Options};
use protocol::Directory;
use protocol::wire::Status;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

const DIRECTORY_INTERVAL: Duration = Duration::from_secs(1);

/// Each validator's own account of itself, or none if it gives none within `patience`. Those without a seat are not asked.
pub fn survey(network: &Network, ids: &[ValidatorId], patience: Duration) -> Result<Vec<Option<Status>>> {
    machine::allow_all_open_files()?;
    Ok(Surveyor::new(network)?.ask(ids, patience))
}

/// A client on a thread of its own, which keeps its links between rounds of questions.
pub(crate) struct Surveyor {
    network: Network,
    client: Client,
    runtime: Handle,
    _stops_when_dropped: oneshot::Sender<()>,
}

impl Surveyor {
    pub fn new(network: &Network) -> Result<Self> {
        let connector = network.connector()?;
        let runtime = Builder::new_current_thread().enable_all().build().context("cannot start a client")?;
        let (stop, stopped) = oneshot::channel();
        let client = {
            let _entered = runtime.enter();
            connector.connect(Options::default())
        };
        let (handle, follower) = (runtime.handle().clone(), client.clone());
        // Seats may have changed hands since the genesis. Asking governance teaches the client who holds them.
        runtime.spawn(async move {
            loop {
                let _ = tokio::join!(follower.governance(DIRECTORY_INTERVAL), tokio::time::sleep(DIRECTORY_INTERVAL));
            }
        });
        thread::spawn(move || runtime.block_on(stopped));
        Ok(Self { network: network.clone(), client, runtime: handle, _stops_when_dropped: stop })
    }

    /// The latest that it has come by.
    pub fn directory(&self) -> Arc<Directory> {
        self.wait_for(|client| async move { client.directory().await }).expect("the client runs until this is dropped")
    }

    pub fn ask(&self, ids: &[ValidatorId], patience: Duration) -> Vec<Option<Status>> {
        let directory = self.directory();
        let seats: Vec<_> = ids.iter().map(|&id| directory.seat_of(&self.network.member(id).key)).collect();
        let seated: Vec<_> = seats.iter().copied().flatten().collect();
        let mut statuses = self.wait_for(|client| async move { client.statuses(seated, patience).await }).into_iter();
        seats.into_iter().map(|seat| seat.and_then(|_| statuses.next().flatten())).collect()
    }

    /// Unlike `block_on`, this may be called inside another runtime.
    fn wait_for<F: Future<Output: Send> + Send + 'static>(&self, work: impl FnOnce(Client) -> F) -> F::Output {
        let ((answer, answered), work) = (mpsc::channel(), work(self.client.clone()));
        self.runtime.spawn(async move { answer.send(work.await) });
        answered.recv().expect("the runtime runs until this is dropped")
    }
}
