//! The index: all that questions need, in one embedded tree. It is derived from the record, so it may be thrown away.

mod answering;
mod ending;
mod folder;
mod journal;
pub(crate) mod keys;
#[cfg(test)]
mod moments;
mod pairs;
pub(crate) mod rows;
mod run;
mod tree;
mod turns;
mod view;
mod walk;

pub(crate) use answering::Index;
pub(crate) use folder::{FILES, Folder};
pub(crate) use pairs::Pairs;
pub use turns::give_way;
pub(crate) use view::{Request, Source, View, next_page, under};

use crate::catalog::Contents;
use crate::follow::Stop;
use crate::link::Server;
use crate::progress::ShardState;
use crate::{Error, Listening, Location, lock};
use keys::{Table, key};
use protocol::{NetworkId, ShardId};
use std::collections::HashMap;
use std::sync::{Arc, Mutex, RwLock};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

const LOOK_INTERVAL: Duration = Duration::from_millis(50);
/// So much at most is indexed again after a power cut.
const FLUSH_INTERVAL: Duration = Duration::from_secs(600);

/// The index, as its one writer has it. Readers on this machine are answered for as long as this lives.
///
/// After a write has failed, or damage was found, every call fails. Drop it then, and open it again.
pub struct Database {
    pub(crate) index: Arc<Index>,
    shards: Mutex<HashMap<ShardId, Arc<Mutex<()>>>>,
    /// The newest partition. Shards' writers share it, and whoever changes the catalog has it alone.
    partition: RwLock<u64>,
    server: Server,
    stop: Arc<Stop>,
    threads: Vec<JoinHandle<()>>,
}

/// A change of one shard, which is written whole or not at all.
pub(crate) struct Transaction {
    /// It does not show the batch.
    pub view: View,
    pub batch: Pairs,
    pub state: ShardState,
    pub partition: u64,
}

impl Transaction {
    /// Unless the key has a value.
    pub fn put_new(&mut self, key: keys::Key, value: &impl borsh::BorshSerialize) -> Result<(), Error> {
        if self.view.get_all(vec![key.clone()])?.first().is_none() {
            self.batch.put(&key, value);
        }
        Ok(())
    }

    /// Those of the range for which `is_due` holds.
    pub fn delete(
        &mut self,
        range: std::ops::Range<keys::Key>,
        mut is_due: impl FnMut(&[u8], &[u8]) -> Result<bool, Error>,
    ) -> Result<(), Error> {
        for (key, value) in self.view.all(range)?.iter() {
            if is_due(key, value)? {
                self.batch.push(key, None);
            }
        }
        Ok(())
    }
}

impl Database {
    pub fn for_writing(location: Location, network: NetworkId) -> Result<Self, Error> {
        Self::open(Folder::take_for_writing(&location.index()?)?, network, |_| Ok(()))
    }

    /// One that is missing or damaged is begun again. No reader sees it until `fill` is done with it.
    pub(crate) fn open(
        folder: Folder,
        network: NetworkId,
        fill: impl FnOnce(&Self) -> Result<(), Error>,
    ) -> Result<Self, Error> {
        let opened = folder.open_tree(network, true);
        let is_new = matches!(opened, Err(Error::Corrupt(_)));
        if let Err(why @ Error::Corrupt(_)) = &opened
            && folder.path.join(tree::TREE).exists()
        {
            tracing::warn!("{why}");
        }
        let index = Index::new(if is_new { folder.clear() } else { opened }?, folder);
        let mut this = Self {
            server: Server::new(index.clone(), network),
            index,
            shards: Mutex::default(),
            partition: RwLock::default(),
            stop: Arc::default(),
            threads: Vec::new(),
        };
        this.start_upkeep();
        if is_new {
            fill(&this)?;
            this.flush()?;
            this.index.folder.declare_whole(network)?;
        }
        this.partition = Contents::load(&this.view())?.newest().into();
        this.server.listen_locally()?;
        Ok(this)
    }

    fn start_upkeep(&mut self) {
        for (name, chore) in [("index-flush", keep_flushing as fn(&Index, &Stop) -> _), ("index-merge", keep_merging)] {
            let (index, stop) = (self.index.clone(), self.stop.clone());
            let work = move || {
                give_way();
                drop(chore(&index, &stop).map_err(|why| index.fail(why)))
            };
            self.threads
                .push(std::thread::Builder::new().name(name.into()).spawn(work).expect("a thread can be started"));
        }
    }

    /// Readers on other machines are answered too from now on.
    pub fn listen(&self, listening: &Listening) -> Result<(), Error> {
        self.server.listen(listening)
    }

    pub(crate) fn view(&self) -> View {
        self.index.view()
    }

    pub(crate) fn take_turn(&self) -> impl Sized {
        self.index.tree.turns.take()
    }

    /// Fails once it must be opened again.
    pub fn require_sound(&self) -> Result<(), Error> {
        self.index.require_sound()?;
        let found = if self.index.folder.is_whole() {
            self.index.tree.require_files()
        } else {
            Err(Error::Corrupt("it is lost".into()))
        };
        found.map_err(|why| self.index.fail(why))
    }

    /// All that is written outlasts a power cut when this returns.
    pub fn flush(&self) -> Result<(), Error> {
        self.index.require_sound()?;
        self.index.tree.flush().map_err(|why| self.index.fail(why))
    }

    /// It waits while the engine is behind with its own work.
    pub(crate) fn write(&self, batch: &Pairs) -> Result<(), Error> {
        while self.index.require_sound().map(|()| self.index.tree.is_crowded())? {
            std::thread::sleep(LOOK_INTERVAL / 5);
        }
        if batch.0.is_empty() { Ok(()) } else { self.index.tree.write(batch).map_err(|why| self.index.fail(why)) }
    }

    /// Waits for any other writer of the shard. Nothing is written if `work` fails.
    pub(crate) fn change<T>(
        &self,
        shard: ShardId,
        work: impl FnOnce(&mut Transaction) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let turn = lock(&self.shards).entry(shard).or_default().clone();
        let (_turn, partition) = (lock(&turn), self.partition.read().expect("nothing panics under this lock"));
        let view = self.view();
        let before = ShardState::load(&view, shard)?;
        let mut transaction =
            Transaction { view, batch: Pairs::default(), state: before.clone(), partition: *partition };
        let result = work(&mut transaction)?;
        let Transaction { mut batch, state, .. } = transaction;
        if state != before {
            batch.put(&key![Table::Shards, shard], &state);
        }
        self.write(&batch).map(|()| result)
    }

    /// No shard is written meanwhile.
    pub(crate) fn change_catalog<T>(
        &self,
        work: impl FnOnce(&View, &mut Contents, &mut Pairs) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let mut partition = self.partition.write().expect("nothing panics under this lock");
        let (view, mut batch) = (self.view(), Pairs::default());
        let mut contents = Contents::load(&view)?;
        let result = work(&view, &mut contents, &mut batch)?;
        contents.write(&view, &mut batch)?;
        self.write(&batch)?;
        *partition = contents.newest();
        Ok(result)
    }

    /// As if its process had been killed.
    #[cfg(feature = "fixtures")]
    pub fn abandon(&self) {
        self.server.close();
        self.index.fail(Error::Database("it was abandoned".into()));
        // A process that is killed writes no more files.
        while !self.threads.iter().all(JoinHandle::is_finished) {
            std::thread::sleep(LOOK_INTERVAL / 5);
        }
        self.index.folder.unlock();
    }

    /// Frees the room of the partitions before this one, which the catalog must no longer list.
    pub(crate) fn drop_partitions(&self, before: u64) -> Result<(), Error> {
        self.flush()?;
        self.index.tree.drop_before(before).map_err(|why| self.index.fail(why))
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        self.server.close();
        // If this fails, the journal has it all.
        let _ = self.flush();
        self.index.fail(Error::Database("it is closed".into()));
        self.stop.ask();
        self.threads.drain(..).for_each(|thread| thread.join().expect("upkeep does not panic"));
    }
}

/// Until the index has failed, or is closed.
fn keep_flushing(index: &Index, stop: &Stop) -> Result<(), Error> {
    loop {
        let began = Instant::now();
        while index.require_sound().map(|()| !index.tree.is_flush_due() && began.elapsed() < FLUSH_INTERVAL)? {
            stop.sleep(LOOK_INTERVAL);
        }
        index.tree.flush()?;
    }
}

/// Each merge has a thread, so that a long one holds up no other.
fn keep_merging(index: &Index, stop: &Stop) -> Result<(), Error> {
    let go_on = || index.require_sound();
    std::thread::scope(|scope| {
        loop {
            match go_on().and_then(|()| index.tree.next_merge()).map_err(|why| index.fail(why))? {
                Some(merge) => _ = scope.spawn(move || index.tree.merge(merge, go_on).map_err(|why| index.fail(why))),
                None => stop.sleep(LOOK_INTERVAL),
            }
        }
    })
}

/// An index that no archive has open, for one who holds its folder.
pub(crate) fn open_stopped(folder: &Folder, network: NetworkId) -> Result<Arc<Index>, Error> {
    let unlocked = Folder::open(&folder.path).map_err(folder::failed(&folder.path))?;
    let tree = folder.open_tree(network, false)?;
    folder.require_rebuilt().map(|()| Index::new(tree, unlocked))
}
