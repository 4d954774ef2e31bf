//! D7: the hashes by which every counted block can be tied to the cut, though the archives end before it.

use crate::archived::Archived;
use crate::backed_up::BackedUp;
use crate::books::Base;
use crate::rolling::Source;
use anyhow::Result;
use chain::Chain;
use fleet::KeptHistory;
use protocol::{Epoch, Height, ShardId};
use std::cmp::Reverse;

/// Of the blocks that a state remembers.
pub(crate) fn of_state(chain: &Chain) -> KeptHistory {
    let (first, tip) = (chain.first_remembered(), chain.tip().id().height);
    let before =
        (Height(1) < first && first <= tip).then(|| (Height(first.0 - 1), chain.anchor(first).header().history));
    KeptHistory {
        roots: before.into_iter().chain([(tip, chain.history().root())]).collect(),
        blocks: (first.0..=tip.0).filter_map(|it| Some((Height(it), chain.final_hash(Height(it))?))).collect(),
        introductions: chain.lineage().since(Epoch(0)).to_vec(),
    }
}

/// For a base of states, which takes the place of an `earlier` one. Of a retired shard those have only the notice, which no archive may reach.
pub(crate) fn inherit(base: &mut Base, earlier: Base, archives: &[Archived]) -> Result<()> {
    base.carried.payee_lists.extend(earlier.carried.payee_lists);
    base.tail = earlier.tail;
    for (kept, earlier) in base.histories.iter_mut().zip(earlier.histories) {
        kept.roots.extend(earlier.roots);
        kept.blocks.extend(earlier.blocks);
        if kept.introductions.is_empty() {
            kept.introductions = earlier.introductions;
        }
    }
    for ((shard, kept), end) in (0..).map(ShardId).zip(&mut base.histories).zip(&base.ends) {
        for archive in archives.iter().filter(|_| end.retired) {
            let short = archive.reach(shard, Height(0))?.filter(|it| it.height < end.height);
            kept.roots.extend(short.and_then(|it| Some((it.height, it.history?))));
        }
    }
    Ok(())
}

/// Adds the blocks of each backup as far as the roots in `kept` vouch for them, and leaves out those that an archive proves.
pub(crate) fn link(kept: &mut KeptHistory, shard: ShardId, backups: &[BackedUp], archives: &[Archived]) -> Result<()> {
    let mut backups = Vec::from_iter(backups.iter().filter(|it| it.state.shard == shard));
    backups.sort_by_key(|it| Reverse(it.state.end.height));
    let mut roots = kept.roots.clone();
    for shown in backups.iter().flat_map(|it| [&it.replayed, &it.state.history]) {
        let Some((&top, _)) = shown.roots.iter().rfind(|(height, root)| roots.get(height) == Some(root)) else {
            continue;
        };
        roots.extend(shown.roots.range(..=top));
        kept.roots.extend(shown.roots.first_key_value());
        kept.blocks.extend(shown.blocks.range(..=top));
        if shown.introductions.len() > kept.introductions.len() {
            kept.introductions.clone_from(&shown.introductions);
        }
    }
    for archive in archives {
        let Some((&first, _)) = kept.blocks.first_key_value() else { break };
        if let Some(reach) = archive.reach(shard, Height(first.0 - 1))?
            && let Some(&root) = roots.get(&reach.height).filter(|&&root| reach.history == Some(root))
        {
            kept.roots.insert(reach.height, root);
            kept.blocks = kept.blocks.split_off(&reach.height.next());
        }
    }
    Ok(())
}
