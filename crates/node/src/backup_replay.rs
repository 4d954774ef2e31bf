//! D4: going through a backup's final blocks with no validator's folder, and trusting nothing in it.

use crate::Error;
use crate::backup::copy_of;
use crate::backup_votes::Votes;
use crate::recovery::newest_snapshot;
use chain::{Chain, Effect};
use consensus::VotingState;
use protocol::{
    AlreadyChecked, Block, BlockId, Certificate, Committees, Genesis, Hash, Height, Kind, Seat, ShardId, Signature,
    Statement, View, Zip215, codec,
};
use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use validator::{Replay, Stored};

/// The state on which a backup's blocks are executed.
pub enum ReplayStart {
    /// Its newest snapshot.
    Newest,
    /// Its newest snapshot of at most this height, or else the shard's first state.
    AtMost(ShardId, Height),
    /// One that was verified elsewhere.
    State(Box<Chain>),
}

/// Visits each final block after `start`, in order, until the log lacks one, and then those up to `voted`.
/// Returns the state after the last, and the votes above it, unless it has no state.
/// Opening a log writes to it, so it is copied to `scratch` first. `opening` names a shard's file.
pub fn replay_backup(
    from: &Path,
    scratch: &Path,
    genesis: &Arc<Genesis>,
    opening: impl Fn(ShardId) -> PathBuf,
    start: ReplayStart,
    voted: Option<BlockId>,
    visit: impl FnMut(&Block, Vec<Effect>),
) -> Result<Option<(Chain, Votes)>, Error> {
    let (backup, disk) = copy_of(from, scratch)?;
    let begin = |shard: Option<ShardId>, top| -> Result<Replay, Error> {
        Ok(match (newest_snapshot(&disk, genesis, None, ..=top, &|| (), &mut Vec::new())?, shard) {
            (Some(snapshot), _) => Replay::new(snapshot),
            (None, None) => Replay::standby(genesis.clone()),
            (None, Some(shard)) => Replay::new(at_genesis(genesis, shard, &opening(shard))?),
        })
    };
    let first_seat = genesis.directory.committees.iter().find(|it| it.keys().contains(&backup.validator));
    let is_newest = matches!(start, ReplayStart::Newest);
    let replay = match start {
        ReplayStart::Newest => begin(first_seat.map(|it| it.shard()), Height(u64::MAX))?,
        ReplayStart::AtMost(shard, top) => begin(Some(shard).filter(|&it| opening(it).exists()), top)?,
        ReplayStart::State(chain) => Replay::new(*chain),
    };
    let mut walk =
        Walk { replay, executed: Executed::new(), backfilled: BTreeMap::new(), voting: None, is_sound: true, visit };
    if !is_newest {
        store::Log::open(disk.clone(), store::Config::default(), |_, record| walk.set_aside(record))?;
    }
    walk.take_backfilled();
    let (_, damage) = store::Log::open(disk, store::Config::default(), |_, record| {
        walk.take(record);
        walk.take_backfilled();
    })?;
    voted.into_iter().for_each(|block| walk.take_as_final(block));
    let (chain, find) =
        (walk.replay.into_chain(), |it: BlockId| Some(walk.executed.get(&(it.height, it.hash))?.0.clone()));
    // R3: a start mends a log that has lost its end, and from then on only the voting state shows the loss.
    let lacks_end =
        damage.is_some_and(|it| !it.spares_the_newest) || walk.voting.as_ref().is_some_and(|it| it.is_recovering());
    let has_seat = walk.voting.is_some() && chain.committee().keys().contains(&backup.validator);
    let votes = walk.voting.map(|it| Votes::of(&it, &chain, find)).unwrap_or_default();
    let votes = Votes { validator: Some(backup.validator), has_seat, lacks_end, ..votes };
    if is_newest {
        backup.require_height(chain.tip().id().height, from)?;
    }
    Ok(chain.has_state().then_some((chain, votes)))
}

struct Walk<V> {
    replay: Replay,
    executed: Executed,
    /// N3: by their first height, the runs that were fetched into a hole. The log has them after later blocks.
    backfilled: BTreeMap<Height, (Vec<Arc<Block>>, Certificate)>,
    voting: Option<Box<VotingState>>,
    is_sound: bool,
    visit: V,
}

impl<V: FnMut(&Block, Vec<Effect>)> Walk<V> {
    fn set_aside(&mut self, record: &[u8]) {
        if let Ok(Stored::Backfilled(piece)) = codec::decode(record)
            && piece.last() > self.replay.chain().tip().id().height
        {
            self.backfilled.insert(piece.first(), (piece.blocks, piece.certificate));
        }
    }

    /// Those whose turn has come.
    fn take_backfilled(&mut self) {
        while let Some(next) = self.backfilled.first_entry()
            && let chain = self.replay.chain()
            && (*next.key() <= chain.tip().id().height || chain.get(&next.get().0[0].header.parent).is_some())
        {
            let (blocks, certificate) = next.remove();
            let records = blocks.into_iter().map(Stored::Block).chain([Stored::Final(certificate)]);
            records.for_each(|it| self.take(&codec::encode(&it)));
        }
    }

    fn take(&mut self, record: &[u8]) {
        let is_true = |stored| match stored {
            Stored::Voting(voting) => {
                self.voting = Some(voting);
                true
            }
            other => check(other, self.replay.chain(), &mut self.executed),
        };
        self.is_sound = self.is_sound && codec::decode(record).is_ok_and(is_true);
        if self.is_sound {
            self.apply(record);
        }
    }

    /// A chain advances only by a certificate, so it is given a blank one. That never leaves the process.
    fn take_as_final(&mut self, block: BlockId) {
        let statement =
            Statement { kind: Kind::Vote, epoch: self.replay.chain().committee().epoch, view: View(0), block };
        let signatures = Seat::all().map(|seat| (seat, Signature([0; 64]))).collect();
        self.apply(&codec::encode(&Stored::Final(Certificate { statement, signatures })));
    }

    fn apply(&mut self, record: &[u8]) {
        self.replay.record(record);
        let chain = self.replay.chain();
        let later = self.executed.split_off(&(chain.tip().id().height.next(), Hash::ZERO));
        let mut due = std::mem::replace(&mut self.executed, later);
        // By their parents, since one certificate may finalize more blocks than the chain remembers.
        let (mut newest_first, mut next) = (Vec::new(), chain.tip().id());
        while let Some((block, effects)) = due.remove(&(next.height, next.hash)) {
            next = block.header.parent_id();
            newest_first.push((block, effects));
        }
        newest_first.into_iter().rev().for_each(|(block, effects)| (self.visit)(&block, effects));
    }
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
