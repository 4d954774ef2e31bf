//! Promise 1: a transfer is final once its client holds 7 votes or 5 commits, and is then never lost, reversed or
//! reordered.

use super::anchors::Anchors;
use super::executions::{Execution, Executions, describe};
use super::replay::Replay;
use super::{About, Findings, Promise};
use crate::record::AnchorId;
use protocol::{Height, Settlement, ShardId, TransferId};

/// The receipt's certificate is really final, and the final log has the transfer at that position with that result.
/// `execution` is the log's, of the transfer `sent`.
pub fn check_receipt(
    row: u64,
    sent: &TransferId,
    (receipt, anchor): (&Settlement, AnchorId),
    execution: Option<&Execution>,
    anchors: &Anchors,
    replays: &[Replay],
    findings: &Findings,
) {
    let about = About::Request { row };
    // G2: a bucket's new owner attests its results again, in the block that receives them.
    let repeats_it = |&(shard, height): &(ShardId, Height)| {
        replays.get(shard.slot()).is_some_and(|replay| replay.inherited.contains(&(receipt.id, height)))
    };
    let block = anchors.block(anchor).filter(repeats_it).unwrap_or((receipt.position.shard, receipt.position.height));
    if !anchors.vouch(anchor, block, Promise::Finality, about, findings) {
        return;
    }
    let seen = match execution.map(|execution| &execution.settlement) {
        Some(logged) if logged == receipt => return,
        _ if receipt.id != *sent => format!("it sent {sent:?}, and took the receipt of {:?}", receipt.id),
        None => format!("transfer {sent:?} is lost: its receipt says {}, and no final log has it", describe(receipt)),
        Some(logged) => format!("its receipt says {}, and the final log gives {}", describe(receipt), describe(logged)),
    };
    findings.violation(Promise::Finality, about, seen);
}

/// P10: the receipt of an operation, which has so many settlements, leaves no leg out.
pub fn check_legs(row: u64, sent: &TransferId, shown: usize, executions: &Executions, findings: &Findings) {
    if let Some(missing) = executions.find(&sent.of_leg(shown as u8)) {
        let seen = format!("its receipt lacks the leg that was {}", describe(&missing.settlement));
        findings.violation(Promise::Finality, About::Request { row }, seen);
    }
}
