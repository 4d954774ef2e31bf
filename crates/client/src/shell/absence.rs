//! M9: has a shard's validators sign that a transaction never ran, or that it was paid.

use super::OF_ITS_KIND;
use crate::{Client, Question, Unknown};
use futures_util::stream::{FuturesUnordered, StreamExt};
use protocol::wire::{Refusal, Reply};
use protocol::{
    AbsenceClaim, AttestedAbsence, AttestedPayment, Check, Directory, FAULTS, Fate, QUORUM, Seat, Signature,
    Transaction, Verified, Verifier, Zip215,
};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, timeout};

/// Every gate asks once a second, and governance's state is large.
const REREAD_AFTER: Duration = Duration::from_secs(5);

/// What governance has last said.
pub(super) struct Heard {
    at: Instant,
    directory: Arc<Directory>,
}

impl Client {
    /// Proves that it never ran and never will, so that it is safe to sign anew. It needs governance, and five validators
    /// of the account's shard that have followed it since the grace ended. An error says nothing of whether it ran.
    pub async fn absence(&self, claim: AbsenceClaim, patience: Duration) -> Result<Verified<AttestedAbsence>, Unknown> {
        let (signatures, directory) = self.attest_fate(claim, Fate::NeverRan, patience).await?;
        AttestedAbsence { claim, signatures }.verify(&directory, &Zip215).map_err(Unknown::BadAnswer)
    }

    /// Proves that it was paid, where no receipt can be had. It needs the same, and an error says as little.
    pub async fn attested_payment(
        &self,
        signed: &Transaction,
        patience: Duration,
    ) -> Result<Verified<AttestedPayment>, Unknown> {
        let claim = AbsenceClaim::of(signed);
        let (signatures, directory) = self.attest_fate(claim, Fate::Paid, patience).await?;
        AttestedPayment { claim, signatures }.verify(signed, &directory, &Zip215).map_err(Unknown::BadAnswer)
    }

    async fn attest_fate(
        &self,
        claim: AbsenceClaim,
        fate: Fate,
        patience: Duration,
    ) -> Result<(Vec<(Seat, Signature)>, Arc<Directory>), Unknown> {
        let asking = async {
            let directory = self.attesters(patience).await?;
            Ok((self.gather_fate(claim, fate, &directory, patience).await?, directory))
        };
        timeout(patience, asking).await.unwrap_or(Err(Unknown::TimedOut))
    }

    async fn attesters(&self, patience: Duration) -> Result<Arc<Directory>, Unknown> {
        let mut latest = self.heard.lock().await;
        let heard = match &*latest {
            Some(heard) if heard.at.elapsed() < REREAD_AFTER => heard,
            _ => {
                let state = self.governance(patience).await?.state;
                latest.insert(Heard { at: Instant::now(), directory: state.directory().clone() })
            }
        };
        Ok(heard.directory.clone())
    }

    /// Asks all seven at once, so that two which are silent or lie cost no time.
    async fn gather_fate(
        &self,
        claim: AbsenceClaim,
        fate: Fate,
        directory: &Directory,
        patience: Duration,
    ) -> Result<Vec<(Seat, Signature)>, Unknown> {
        let shard = directory.shard_of(&claim.account);
        let committee = directory.committee(shard).ok_or(Unknown::NoSuchShard(shard))?;
        let digest = claim.digest(fate, &committee.scope);
        let signature_of = |seat| async move {
            let reply = self.ask(shard, seat, Question::AttestAbsence(claim), patience).await?;
            let Reply::AbsenceAttested { signature, .. } = reply else { unreachable!("{OF_ITS_KIND}") };
            let holds = Zip215.all_valid(&[Check { key: committee.key(seat), digest, signature }]);
            // It may have signed the other fate.
            holds.then_some((seat, signature)).ok_or(Unknown::Refused(Refusal::Gone))
        };
        let mut answers: FuturesUnordered<_> = Seat::all().map(signature_of).collect();
        let (mut signatures, mut failures) = (Vec::new(), 0);
        while signatures.len() < QUORUM {
            match answers.next().await.expect("five sign, or three fail") {
                Ok(signature) => signatures.push(signature),
                Err(why) if failures == FAULTS => return Err(why),
                Err(_) => failures += 1,
            }
        }
        signatures.sort_unstable_by_key(|&(seat, _)| seat);
        Ok(signatures)
    }
}
