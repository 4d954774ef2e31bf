//! An open index, and what it answers to each request.

use super::folder::Folder;
use super::keys::{Key, Table, key};
use super::tree::{Snapshot, Tree};
use super::walk::{Walk, Way};
use super::{Pairs, Request, Source, View};
use crate::Error;
use crate::catalog::Contents;
use crate::files::{self, FileName};
use protocol::codec;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

/// Of one request, so many are sought at once.
const RANGES_AT_ONCE: usize = 64;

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
            Request::Firsts(ref ranges) => self.each_walk(ranges, Way::Forward, |walk| {
                let before = pairs.0.len();
                walk.visit(|key, value| Ok(value.inspect(|_| pairs.push(key, value)).is_none()))?;
                if pairs.0.len() == before {
                    pairs.push(&[], None);
                }
                take(&mut pairs)
            })?,
            Request::Scan { ref ranges, is_backward, mut limit } => {
                self.each_walk(ranges, if is_backward { Way::Backward } else { Way::Forward }, |walk| {
                    walk.visit(|key, value| {
                        if limit > 0 && value.is_some() {
                            limit -= 1;
                            pairs.push(key, value);
                        }
                        take(&mut pairs).map(|()| limit > 0)
                    })
                })?
            }
            Request::Read { file, start, length } => pairs.push(&[], Some(&self.read(file, start, length)?)),
        }
        Ok(pairs)
    }

    fn each_walk(
        &self,
        ranges: &[Range<Key>],
        way: Way,
        mut take: impl FnMut(Walk) -> Result<(), Error>,
    ) -> Result<(), Error> {
        ranges.chunks(RANGES_AT_ONCE).try_for_each(|some| {
            let walks = some.iter().map(|keys| self.index.tree.walk(&self.snapshot, &keys.start..&keys.end, way));
            let mut walks = Vec::from_iter(walks);
            Walk::seek(&mut walks).and_then(|()| walks.into_iter().try_for_each(&mut take))
        })
    }

    fn read(&self, file: FileName, start: u64, length: u64) -> Result<bytes::Bytes, Error> {
        let get = |key: Key| {
            let pairs = self.ask(&Request::Firsts(vec![key.clone()..[key, vec![0]].concat()]))?;
            Ok::<_, Error>(pairs.first().map(|(_, value)| value.to_vec()))
        };
        if self.files.get().is_none() {
            let contents = get(key![Table::Catalog])?.map(|it| codec::decode::<Contents>(&it)).transpose()?;
            let _ = self.files.set(contents.unwrap_or_default().folder(&self.index.folder.path));
        }
        let path = file.volume.path(self.files.get().expect("it is set"), file.kind);
        files::read_listed(&path, file, start, length as usize, get)
    }
}

impl Source for Moment {
    fn ask(&self, request: &Request) -> Result<Pairs, Error> {
        self.answer(request, |_| Ok(()))
    }
}
