//! An open index, and what it answers to each request.

use super::folder::Folder;
use super::keys::{Table, key};
use super::tree::{Snapshot, Tree};
use super::{Pairs, Request, Source, View};
use crate::Error;
use crate::catalog::Contents;
use crate::files::{self, FileName};
use protocol::codec;
use std::sync::{Arc, OnceLock};

pub(crate) struct Index {
    pub(super) tree: Tree,
    /// After the tree, so that a writer's locks outlast it.
    pub folder: Folder,
    /// The first, after which it is of no use.
    failure: OnceLock<Error>,
}

impl Index {
    pub(super) fn new(tree: Tree, folder: Folder) -> Arc<Self> {
        Arc::new(Self { tree, folder, failure: OnceLock::new() })
    }

    pub fn require_sound(&self) -> Result<(), Error> {
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    pub fn fail(&self, why: Error) -> Error {
        // Only the first: after its folder is lost, another index may lie at that path.
        if self.failure.set(why.clone()).is_ok() && matches!(why, Error::Corrupt(_)) {
            self.folder.give_up();
        }
        why
    }

    pub fn moment(self: &Arc<Self>) -> Moment {
        Moment { snapshot: self.tree.snapshot(), index: self.clone(), files: OnceLock::new() }
    }

    pub fn view(self: &Arc<Self>) -> View {
        View(Arc::new(self.moment()))
    }

    /// Each request sees a moment of its own. It is for work that takes hours, on rows that do not change.
    pub fn live_view(self: &Arc<Self>) -> View {
        View(Arc::new(self.clone()))
    }
}

impl Source for Arc<Index> {
    fn ask(&self, request: &Request) -> Result<Pairs, Error> {
        self.moment().ask(request)
    }
}

pub(crate) struct Moment {
    snapshot: Snapshot,
    index: Arc<Index>,
    /// Their folder.
    files: OnceLock<std::path::PathBuf>,
}

impl Moment {
    /// `take` is shown the pairs after each one, and may take them away.
    pub fn answer(&self, request: &Request, take: impl FnMut(&mut Pairs) -> Result<(), Error>) -> Result<Pairs, Error> {
        self.index.require_sound()?;
        self.gather(request, take).map_err(|why| if let Error::Corrupt(_) = why { self.index.fail(why) } else { why })
    }

    fn gather(&self, request: &Request, mut take: impl FnMut(&mut Pairs) -> Result<(), Error>) -> Result<Pairs, Error> {
        let mut pairs = Pairs::default();
        match *request {
            Request::Firsts(ref ranges) => {
                for keys in ranges {
                    match self.snapshot.range(&keys.start[..]..&keys.end[..]).next().transpose()? {
                        Some(entry) => pairs.push(&entry.key.user_key, Some(&entry.value)),
                        None => pairs.push(&[], None),
                    }
                    take(&mut pairs)?;
                }
            }
            Request::Scan { ref ranges, is_backward, limit } => {
                let entries = ranges.iter().flat_map(|keys| {
                    let mut entries = self.snapshot.range(&keys.start[..]..&keys.end[..]);
                    std::iter::from_fn(move || if is_backward { entries.next_back() } else { entries.next() })
                });
                for entry in entries.take(limit as usize) {
                    let entry = entry?;
                    pairs.push(&entry.key.user_key, Some(&entry.value));
                    take(&mut pairs)?;
                }
            }
            Request::Read { file, start, length } => pairs.push(&[], Some(&self.read(file, start, length)?)),
        }
        Ok(pairs)
    }

    fn read(&self, file: FileName, start: u64, length: u64) -> Result<bytes::Bytes, Error> {
        let get = |key: Vec<u8>| self.snapshot.get(&key);
        if self.files.get().is_none() {
            let contents = get(key![Table::Catalog])?.map(|it| codec::decode::<Contents>(&it)).transpose()?;
            let _ = self.files.set(contents.unwrap_or_default().folder(&self.index.folder.path));
        }
        let path = file.volume.path(self.files.get().expect("it is set"), file.kind);
        files::read_listed(&path, file, start, length as usize, |key| Ok(get(key)?.map(|it| it.to_vec())))
    }
}

impl Source for Moment {
    fn ask(&self, request: &Request) -> Result<Pairs, Error> {
        self.answer(request, |_| Ok(()))
    }
}
