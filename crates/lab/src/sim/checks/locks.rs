//! An honest validator always holds the block that it is locked on, and those that it has voted for above it. The next
//! view may have to start there (S5), and nobody else need have them.
//!
//! It takes a lock only on a block that it holds or has made final (S2). It may let go of the block once its final log
//! has decided that height, or has ruled the block out.

use super::{Checker, Seen, Truth, Verdict, ensure};
use crate::sim::machine::Role;
use protocol::wire::{ConsensusMessage, PeerMessage};
use protocol::{BlockId, Hash, Height, Statement};
use std::collections::BTreeMap;
use validator::{Event, Input, Output, Validator};

#[derive(Default)]
pub struct Locks(BTreeMap<usize, Holder>);

#[derive(Default)]
struct Holder {
    /// After the last poll.
    lock: Option<Statement>,
    tip: Height,
    holds: bool,
    /// The height of a snapshot that it has installed, until that is saved.
    unsaved: Option<Height>,
    /// Its disk was harmed, or it stopped before such a snapshot was saved. So it may lack the state below those blocks,
    /// until it has fetched that again, and has shown by a ballot that it is on disk (S7).
    may_lack_state: bool,
    /// The parent of each block that it voted for before anyone was sent it. A leader's first proposals of a view wait
    /// for its disk (R2), and [`Truth`] knows only blocks that were sent.
    unsent: BTreeMap<Hash, BlockId>,
}

impl Holder {
    fn note_unsent(&mut self, validator: &Validator, truth: &Truth) {
        let unsent = validator.replica().voting().tail().iter().filter(|hash| truth.block(hash).is_none());
        let held = unsent.filter_map(|hash| validator.chain().get(hash)?.block());
        self.unsent.extend(held.map(|block| (block.header.hash(), block.header.parent_id())));
    }

    /// The ancestor of `block` at the tip's height, or else the lowest that the known headers lead to.
    fn trace_back(&self, mut block: BlockId, truth: &Truth) -> BlockId {
        let parent = |hash| truth.block(&hash).map(|it| it.header.parent_id()).or(self.unsent.get(&hash).copied());
        while block.height > self.tip
            && let Some(parent) = parent(block.hash)
        {
            block = parent;
        }
        block
    }
}

impl Checker for Locks {
    fn observe(&mut self, seen: Seen, truth: &mut Truth) -> Verdict {
        match seen {
            Seen::DiskHarmed(who) => self.of(who.machine).may_lack_state = true,
            Seen::Output(who, Output::Event(Event::InstalledSnapshot(height))) => {
                self.of(who.machine).unsaved = Some(*height);
            }
            Seen::Input(who, Input::SnapshotSaved(height)) => {
                self.of(who.machine).unsaved.take_if(|unsaved| *unsaved <= *height);
            }
            Seen::Output(who, Output::Send(_, PeerMessage::Consensus(ConsensusMessage::SignedStatement(_)))) => {
                let holder = self.of(who.machine);
                holder.may_lack_state &= !holder.holds;
            }
            Seen::Started(who, validator) => {
                let holder = self.of(who.machine);
                holder.may_lack_state |= holder.unsaved.take().is_some();
                holder.lock = validator.replica().voting().lock().map(|lock| lock.statement);
                holder.tip = validator.chain().tip().id().height;
            }
            Seen::Polled { who, validator, .. } if who.role == Role::Honest => {
                let (holder, chain, voting) = (self.of(who.machine), validator.chain(), validator.replica().voting());
                let (lock, tip) = (voting.lock().map(|lock| lock.statement), chain.tip().id().height);
                let (old_lock, old_tip) = (std::mem::replace(&mut holder.lock, lock), holder.tip);
                holder.tip = tip;
                if let Some(new) = lock.filter(|_| lock != old_lock)
                    && let Some(why) = truth.conflict(who.shard, old_tip, new.block)
                {
                    return Err(format!("{who:?} took a lock on a block that it cannot hold, {new:?}: {why}"));
                }
                holder.note_unsent(validator, truth);
                let is_missing = |block: &BlockId| {
                    block.height > tip
                        && chain.get(&block.hash).is_none()
                        && truth.conflict(who.shard, tip, holder.trace_back(*block, truth)).is_none()
                };
                let head = Some(voting.head()).filter(|_| !voting.tail().is_empty());
                let missing = lock.map(|lock| lock.block).into_iter().chain(head).find(is_missing);
                holder.holds = missing.is_none();
                return ensure(holder.holds || holder.may_lack_state, || {
                    format!("{who:?}, final at height {tip} and locked on {lock:?}, does not hold {missing:?}")
                });
            }
            _ => {}
        }
        Ok(())
    }
}

impl Locks {
    fn of(&mut self, machine: usize) -> &mut Holder {
        self.0.entry(machine).or_default()
    }
}
