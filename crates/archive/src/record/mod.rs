//! N3: the record, which is an archive's lasting copy of the history. All else is derived from it.
//!
//! It is one log of [`Frame`]s for all shards, cut into numbered segments. One [`Writer`] appends to the open segment,
//! and seals it. A sealed segment never changes. Beside the segments lie snapshots, from which execution can begin.

mod bases;
mod custody;
mod ending;
mod entry;
mod files;
mod fitting;
mod frame;
mod mending;
mod moving;
mod reader;
mod restoring;
mod scrubbing;
mod snapshots;
mod spares;
mod store;
mod writer;

pub use bases::{Base, Start};
pub use custody::Custody;
pub use entry::{Entry, Tip, Tips, certify, execute};
pub(crate) use files::{place, read_note, why_of};
pub use frame::{Frame, Position};
pub use mending::{Lack, Patch};
pub use reader::Reader;
pub use scrubbing::Need;
pub(crate) use writer::SEGMENT_BYTES;
pub use writer::Writer;

use crate::Error;
use protocol::NetworkId;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use store::Store;

/// In the folder. It has the address of the store, if there is one.
const STORE_FILE: &str = "store";

/// For any number of readers, in any process.
#[derive(Clone)]
pub struct Record {
    network: NetworkId,
    /// It has the open segment, and all that is not in a store. None for one who reads only the store.
    folder: Option<PathBuf>,
    store: Option<Arc<Store>>,
}

impl Record {
    /// A record's folder, or the address of its store. It need not exist yet.
    pub fn open(place: &Path, network: NetworkId) -> Result<Self, Error> {
        let connect = |address: &str, folder| Store::connect(address, folder).map(Arc::new);
        if let Some(address) = place.to_str().filter(|it| store::is_remote(it)) {
            return Ok(Self { network, folder: None, store: Some(connect(address, None)?) });
        }
        let address = Some(read_note(place, STORE_FILE)?).filter(|it| !it.is_empty());
        let store = address.map(|it| connect(it.trim(), Some(place))).transpose()?;
        Ok(Self { network, folder: Some(place.into()), store })
    }

    /// A record's folder, whose sealed files go to this `store` from now on.
    pub fn with_store(folder: &Path, store: Option<&str>, network: NetworkId) -> Result<Self, Error> {
        let Some(address) = store.map(store::normalize).transpose()? else { return Self::open(folder, network) };
        Ok(Self {
            network,
            folder: Some(folder.into()),
            store: Some(Arc::new(Store::connect(&address, Some(folder))?)),
        })
    }

    /// The address of its store, if its sealed files leave the folder.
    pub fn store(&self) -> Option<&str> {
        self.store.as_deref().map(Store::address)
    }

    /// Learns which bucket its store is in, if it is in one.
    pub(crate) fn identify_bucket(&self) -> Result<(), Error> {
        self.store.as_ref().map_or(Ok(()), |store| store.identify())
    }

    /// What would take the store with it, if that is on other machines.
    pub(crate) fn bucket(&self) -> Option<&store::Bucket> {
        self.store.as_deref()?.bucket()
    }
}
