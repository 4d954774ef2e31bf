//! D3: of all the bases that the sources offer, the one from which they prove most.

use crate::archived::Archived;
use crate::books::{Base, Books};
use crate::rolling::Source;
use crate::sources::Sources;
use crate::{Remains, histories, recorded};
use anyhow::{Context, Result};
use fleet::{Network, OnProgress, ShardEnd};
use std::path::Path;

/// A base, and where each shard ends if it is counted from there.
struct Choice {
    base: Base,
    ends: Vec<ShardEnd>,
}

impl Choice {
    fn of(base: Base, sources: &mut Sources) -> Result<Self> {
        sources.bridge(&base.ends)?;
        Ok(Self { ends: sources.plan(&base.ends)?.0, base })
    }

    fn counts_all(&self, sources: &Sources) -> bool {
        sources.gaps(&self.ends).is_empty() && sources.later_snapshots(&self.ends).next().is_none()
    }

    fn blocks(&self) -> u64 {
        self.ends.iter().map(|it| it.height.0).sum()
    }
}

/// Each is a whole network in memory, so another is tried only while some source shows more than is counted.
pub(crate) fn choose(
    sources: &mut Sources,
    network: &Network,
    remains: &Remains,
    scratch: &Path,
    progress: OnProgress,
) -> Result<Base> {
    let earlier = |path: &Path| {
        Books::of_export(path, network, remains, progress)
            .with_context(|| format!("cannot begin from {}", path.display()))
    };
    let mut best = remains.from.as_deref().map(|path| Choice::of(earlier(path)?, sources)).transpose()?;
    let proven = best.as_ref().map(|it| it.base.ends.clone()).unwrap_or_default();
    let mut misfit = None;
    let own = sources.archives.iter().filter(|it| it.lacks_beginning()).filter_map(|it| it.own_record().ok()?);
    let own = Vec::from_iter(own);
    for record in [None].into_iter().chain(remains.records.iter().chain(&own).map(Some)) {
        if best.as_ref().is_some_and(|it| it.counts_all(sources)) {
            break;
        }
        let states = match record {
            None => sources.fitted(),
            Some(record) => tempfile::tempdir_in(scratch).map_err(Into::into).and_then(|folder| {
                recorded::write_base(record, network.genesis(), folder.path(), progress)?;
                earlier(folder.path())
            }),
        };
        let Ok(states) = states.map_err(|why| misfit = Some(why)) else { continue };
        let mut other = Choice::of(states, sources)?;
        // An earlier export is no source, so nothing would list what it alone has counted.
        let is_behind = other.ends.iter().zip(&proven).any(|(end, proven)| end.height < proven.height && !end.retired);
        if is_behind || best.as_ref().is_some_and(|it| other.blocks() <= it.blocks() && !other.counts_all(sources)) {
            continue;
        }
        histories::inherit(&mut other.base, best.take().map(|it| it.base).unwrap_or_default(), sources.archives)?;
        // D7: only for the blocks that no archive has.
        sources.read_from(&Vec::from_iter(sources.archives.iter().flat_map(Archived::last_blocks)))?;
        best = Some(other);
    }
    match (best, misfit) {
        (Some(best), _) => Ok(best.base),
        (None, Some(why)) if sources.archives.is_empty() && remains.bearer.is_none() => {
            Err(why.context("the backups alone make no export; give an archive too"))
        }
        (None, _) => sources.bridge(&[]).and_then(|()| Books::at_genesis(network)),
    }
}
