//! G2: a retirement notice holds the root of the shard's true history, up to the last block that touched money. Archives
//! stop at that block, and clients refuse every receipt that is not under that root.

use super::{Checker, Seen, Truth, Verdict, ensure};
use protocol::merkle::Frontier;
use protocol::{Committee, Hash, Height, Retirement, ShardId};

#[derive(Default)]
pub struct Retirements {
    /// Of the governance that was checked last.
    height: Height,
}

impl Checker for Retirements {
    fn observe(&mut self, _: Seen, truth: &mut Truth) -> Verdict {
        let height = truth.height(ShardId::GOVERNANCE);
        if std::mem::replace(&mut self.height, height) == height {
            return Ok(());
        }
        truth.governance.directory().notices.retired.iter().try_for_each(|notice| check_notice(notice, truth))
    }
}

pub fn check_notice(&Retirement { shard, history, .. }: &Retirement, truth: &Truth) -> Verdict {
    let peers = truth
        .governance
        .directory()
        .committees
        .iter()
        .map(Committee::shard)
        .filter(|&peer| peer != ShardId::GOVERNANCE);
    let last_moves = peers.flat_map(|peer| {
        let sent = truth.books.stream(shard, peer).sent.last().map(|&(height, _)| height);
        [sent, truth.books.stream(peer, shard).landed.last().copied()]
    });
    let last = last_moves.flatten().max();
    let root =
        last.map_or(Hash::ZERO, |last| Frontier::from_iter(truth.log(shard)[..=last.0 as usize].to_vec()).root());
    ensure((history.height, history.root) == (last.unwrap_or_default(), root), || {
        format!("{shard:?} retired with {history:?}, and last touched money at {last:?}, under the root {root:?}")
    })
}
