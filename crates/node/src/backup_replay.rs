//! D4: going through a backup's final blocks with no validator's folder, and trusting nothing in it.

use crate::Error;
use crate::backup::copy_of;
use crate::recovery::newest_snapshot;
use chain::{Chain, Effect};
use protocol::{AlreadyChecked, Block, Committees, Genesis, Hash, Height, ShardId, Zip215, codec};
use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use validator::{Replay, Stored};

/// Visits each final block after the backup's snapshot, in order, and returns the state after the last. Opening a log
/// writes to it, so it is copied to `scratch` first. `opening` names a shard's file, for a backup with no snapshot.
pub fn replay_backup(
    from: &Path,
    scratch: &Path,
    genesis: &Arc<Genesis>,
    opening: impl Fn(ShardId) -> PathBuf,
    mut visit: impl FnMut(&Block, Vec<Effect>),
) -> Result<Chain, Error> {
    let (backup, disk) = copy_of(from, scratch)?;
    let first_shard = genesis.directory.committees.iter().find(|it| it.keys().contains(&backup.validator));
    let mut replay = match (newest_snapshot(&disk, genesis, None, &|| ())?, first_shard.map(|it| it.shard())) {
        (Some(snapshot), _) => Replay::new(snapshot),
        (None, None) => Replay::standby(genesis.clone()),
        (None, Some(shard)) => Replay::new(at_genesis(genesis, shard, &opening(shard))?),
    };
    let (mut executed, mut is_sound) = (Executed::new(), true);
    store::Log::open(disk, store::Config::default(), |_, record| {
        is_sound = is_sound && codec::decode(record).is_ok_and(|it| check(it, replay.chain(), &mut executed));
        if !is_sound {
            return;
        }
        replay.record(record);
        let chain = replay.chain();
        let later = executed.split_off(&(chain.tip().id().height.next(), Hash::ZERO));
        for ((height, hash), (block, effects)) in std::mem::replace(&mut executed, later) {
            if chain.final_hash(height) == Some(hash) {
                visit(&block, effects);
            }
        }
    })?;
    let chain = replay.into_chain();
    backup.require_height(chain.tip().id().height, from).map(|()| chain)
}

type Executed = BTreeMap<(Height, Hash), (Arc<Block>, Vec<Effect>)>;

/// A validator believes its own log, so the certificates are checked here.
fn check(stored: Stored, chain: &Chain, executed: &mut Executed) -> bool {
    match stored {
        Stored::Block(block) => {
            if let Some(parent) = chain.get(&block.header.parent)
                && let Ok((_, effects)) = chain.execute_with_effects(parent, block.clone(), &AlreadyChecked)
            {
                executed.insert((block.header.height, block.header.hash()), (block, effects));
            }
            true
        }
        Stored::Final(it) if chain.get(&it.block().hash).is_some() && it.block().height > chain.tip().id().height => {
            it.verify(chain.committee(), &Zip215).is_ok()
        }
        Stored::Warrant(warrant) => Committees::new(chain.genesis()).verify_warrant(*warrant, &Zip215).is_ok(),
        _ => true,
    }
}

fn at_genesis(genesis: &Arc<Genesis>, shard: ShardId, path: &Path) -> Result<Chain, Error> {
    if shard == ShardId::GOVERNANCE {
        return Ok(Chain::from_genesis(genesis.clone(), shard, &[]).expect("governance needs no opening"));
    }
    let read = File::open(path).and_then(|file| Chain::from_genesis_in_steps(genesis.clone(), shard, file, || ()));
    read.map_err(Error::file("read the opening balances", path))?.map_err(|why| Error::invalid("opening", path, why))
}
