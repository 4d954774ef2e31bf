//! N3: what the archives say of themselves, as governance's validators have it.

use super::Client;
use crate::Question;
use futures_util::future::join_all;
use protocol::wire::{ArchiveReport, Reply, SignedArchiveReport};
use protocol::{Directory, NetworkId, QUORUM, Seat, ShardId, Verifier, Zip215};
use std::time::Duration;

impl Client {
    /// Hands in `ours`, and returns all whose signatures are good. None unless five validators answer.
    pub async fn archive_reports(
        &self,
        network: NetworkId,
        ours: Option<SignedArchiveReport>,
        patience: Duration,
    ) -> Option<Vec<ArchiveReport>> {
        let ask = |seat| self.ask(ShardId::GOVERNANCE, seat, Question::ArchiveReports(ours.map(Box::new)), patience);
        let (mut answers, mut good) = (0, Vec::new());
        for answer in join_all(Seat::all().map(ask)).await {
            let Ok(Reply::ArchiveReports { reports, .. }) = answer else { continue };
            answers += 1;
            for signed in reports.iter().take(Directory::MAX_ARCHIVES * SignedArchiveReport::MAX_PER_ARCHIVE) {
                if !good.contains(&signed.report) && Zip215.all_valid(&[signed.check(network)]) {
                    good.push(signed.report);
                }
            }
        }
        (answers >= QUORUM).then_some(good)
    }
}
