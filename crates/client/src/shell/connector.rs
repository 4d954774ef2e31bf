//! How a client finds a network whose validators have changed since the genesis: by the checkpoint that an earlier client
//! saved, and by asking contacts. Neither is trusted. All of this runs beside the session, never on a fare's path.

use super::driver::Command;
use super::{Client, contact};
use crate::{Checkpoint, Options, Session};
use net::Links;
use protocol::{Genesis, Member, Moment, SecretKey, ShardId, Zip215, codec};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use std::{fs, io};
use tokio::sync::mpsc::WeakSender;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

const SAVE_INTERVAL: Duration = Duration::from_secs(1);
const GOVERNANCE_INTERVAL: Duration = Duration::from_secs(5);
const CONTACT_TIMEOUT: Duration = Duration::from_secs(30);
/// The least time between two questions to one contact.
const CONTACT_INTERVAL: Duration = Duration::from_secs(5);

/// All that it takes to make clients of one network.
#[derive(Clone)]
pub struct Connector {
    pub genesis: Arc<Genesis>,
    pub access_key: SecretKey,
    /// Where clients keep what they have verified. Any number of processes may share it. It is verified again when it is
    /// read, so one that is damaged or lost costs only fetching it again.
    pub checkpoint_file: Option<PathBuf>,
    /// Validators to ask for the directory: at the start, and whenever those that the client knows seem to be gone.
    pub contacts: Vec<Member>,
}

impl Connector {
    /// Must be called within a tokio runtime.
    pub fn connect(&self, options: Options) -> Client {
        let mut session = Session::new(&self.genesis, options, Arc::new(Zip215));
        if let Some(path) = &self.checkpoint_file
            && let Some(Err(why)) = read(path).map(|checkpoint| session.restore(checkpoint, Moment(0)))
        {
            tracing::warn!("part of the checkpoint in {} does not verify, and is ignored: {why}", path.display());
        }
        let saved = session.checkpoint_version();
        let client = Client::drive(session, self.links());
        // The tasks hold no handle, so they end with the client.
        tokio::spawn(Self::keep_following(client.commands.downgrade()));
        if self.checkpoint_file.is_some() {
            tokio::spawn(self.clone().keep_saving(client.commands.downgrade(), saved));
        }
        for contact in &self.contacts {
            tokio::spawn(self.clone().keep_asking(client.commands.downgrade(), contact.clone()));
        }
        client
    }

    /// Adds what the client has verified to the checkpoint's file. A client does so by itself every second, so this is for
    /// a program that is about to exit.
    pub async fn save(&self, client: &Client) -> io::Result<()> {
        let Some(path) = self.checkpoint_file.clone() else { return Ok(()) };
        let source = path.clone();
        let found = spawn_blocking(move || read(&source)).await?;
        // Another process may have saved more than this client knows.
        let merge = move |driver: &mut super::Driver| {
            let _ = found.clone().map(|found| driver.session.restore(found, driver.now().moment));
            let ours = driver.session.checkpoint();
            let has_news = !ours.introductions.is_empty() || ours.directory.is_some() || ours.copy.is_some();
            Some(ours).filter(|ours| has_news && found.as_ref() != Some(ours))
        };
        match client.visit(merge).await {
            Ok(Some(checkpoint)) => spawn_blocking(move || write(&path, &checkpoint)).await?,
            _ => Ok(()),
        }
    }

    fn links(&self) -> Links {
        Links::client(&self.access_key, self.genesis.network)
    }

    /// A session asks only when it is used. An idle one must not come to know only validators that have left.
    async fn keep_following(client: WeakSender<Command>) -> Option<()> {
        loop {
            sleep(GOVERNANCE_INTERVAL).await;
            Client::over(client.upgrade()?).connect(ShardId::GOVERNANCE);
        }
    }

    async fn keep_saving(self, client: WeakSender<Command>, mut saved: u64) -> Option<()> {
        loop {
            sleep(SAVE_INTERVAL).await;
            let client = Client::over(client.upgrade()?);
            let version = client.visit(|driver| driver.session.checkpoint_version()).await.ok()?;
            if std::mem::replace(&mut saved, version) != version
                && let Err(why) = self.save(&client).await
            {
                tracing::warn!("cannot save the checkpoint, so the next start may need contacts: {why}");
            }
        }
    }

    async fn keep_asking(self, client: WeakSender<Command>, contact: Member) -> Option<()> {
        let handle = || client.upgrade().map(Client::over);
        let mut asked_at = None;
        loop {
            let doubts = handle()?.visit(|driver| driver.session.doubts()).await.ok()?;
            if asked_at.replace(doubts) != Some(doubts) {
                let known = handle()?.committees().await.ok()?;
                let answer = timeout(CONTACT_TIMEOUT, contact::ask(self.links(), &contact, known)).await;
                let restored = match answer.unwrap_or_else(|_| Err("no answer came in time".into())) {
                    Ok(it) => {
                        let restore = |driver: &mut super::Driver| driver.session.restore(it, driver.now().moment);
                        handle()?.visit(restore).await.ok()?.map_err(|why| why.to_string())
                    }
                    Err(why) => Err(why),
                };
                if let Err(why) = restored {
                    tracing::debug!("the contact at {} is of no help: {why}", contact.endpoint);
                }
            }
            sleep(CONTACT_INTERVAL).await;
        }
    }
}

fn read(path: &Path) -> Option<Checkpoint> {
    let decoded = codec::decode(&fs::read(path).ok()?);
    decoded
        .inspect_err(|why| tracing::warn!("the checkpoint in {} is damaged, and is ignored: {why}", path.display()))
        .ok()
}

/// Synced before it takes the old one's place: a gate that loses power must not lose the last one that it had.
fn write(path: &Path, checkpoint: &Checkpoint) -> io::Result<()> {
    static WRITES: AtomicU64 = AtomicU64::new(0);
    let next = path.with_extension(format!("{}-{}", std::process::id(), WRITES.fetch_add(1, Ordering::Relaxed)));
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    let written = fs::write(&next, codec::encode(checkpoint)).and_then(|()| fs::File::open(&next)?.sync_all());
    written.and_then(|()| fs::rename(&next, path)).inspect_err(|_| drop(fs::remove_file(&next)))
}
