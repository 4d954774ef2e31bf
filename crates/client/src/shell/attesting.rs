//! Q7: has a shard's validators sign a balance, so that it can be passed on without its neighbours.

use super::OF_ITS_KIND;
use crate::{Client, Question, ReadToken, Unknown};
use futures_util::stream::{FuturesUnordered, StreamExt};
use protocol::wire::{Refusal, Reply};
use protocol::{
    Address, AttestedBalance, BalanceProof, Check, Invalid, QUORUM, Reading, Seat, Signature, Verified, Verifier,
    Zip215,
};
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};

/// After this the balance is read anew: its block may be the last of keys of which too few are left to sign.
const ROUND: Duration = Duration::from_secs(1);
/// A follower learns that a block is final a moment after its leader. The pause doubles.
const FIRST_PAUSE: Duration = Duration::from_millis(2);
/// So that a shard which refuses at once is not asked in a tight loop.
const MIN_ROUND: Duration = Duration::from_millis(100);

/// All that the holder of one account needs to verify its balance, and nothing of any other account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AttestedRead {
    /// It has no account.
    pub reading: Verified<Reading>,
    pub balance: AttestedBalance,
}

impl Client {
    /// As [`Self::balance`], for passing on to someone who may see no other account. It needs five of the shard's validators.
    pub async fn attested_balance(
        &self,
        account: Address,
        token: &mut ReadToken,
        patience: Duration,
    ) -> Result<AttestedRead, Unknown> {
        let deadline = Instant::now() + patience;
        loop {
            let reading = self.balance(account, token, left_until(deadline)).await?.reading;
            let began = Instant::now();
            match self.gather(&reading, deadline.min(began + ROUND)).await {
                Ok(balance) => return Ok(AttestedRead { reading: reading.without_account(), balance }),
                Err(why) if Instant::now().max(began + MIN_ROUND) >= deadline => return Err(why),
                Err(_) => sleep_until(began + MIN_ROUND).await,
            }
        }
    }

    /// Asks all seven at once, so that two which are silent or lie cost no time.
    async fn gather(&self, reading: &Verified<Reading>, deadline: Instant) -> Result<AttestedBalance, Unknown> {
        let proof = BalanceProof::of(reading).expect("the reading of a balance has an account");
        let (claim, header) = (proof.claim().map_err(Unknown::BadAnswer)?, proof.header.clone());
        let committee = self.visit(move |driver| driver.session.committees().signers_of(&header).cloned());
        let committee = committee.await?.map_err(Unknown::BadAnswer)?;
        let digest = claim.digest(&committee.scope);

        let mut answers: FuturesUnordered<_> =
            Seat::all().map(|seat| self.signature_of(seat, &proof, deadline)).collect();
        let (mut signatures, mut why) = (Vec::new(), Unknown::TimedOut);
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(signature) => signatures.push(signature),
                Err(unknown) => why = unknown,
            }
            if signatures.len() == QUORUM {
                let check = |&(seat, signature)| Check { key: committee.key(seat), digest, signature };
                let verdicts = Zip215.each_valid(&Vec::from_iter(signatures.iter().map(check)));
                signatures =
                    signatures.into_iter().zip(verdicts).filter_map(|(it, holds)| holds.then_some(it)).collect();
                if signatures.len() == QUORUM {
                    signatures.sort_unstable_by_key(|&(seat, _)| seat);
                    return Ok(AttestedBalance { claim, signatures });
                }
                why = Unknown::BadAnswer(Invalid::BadSignature);
            }
        }
        Err(why)
    }

    /// Not verified yet.
    async fn signature_of(
        &self,
        seat: Seat,
        proof: &BalanceProof,
        deadline: Instant,
    ) -> Result<(Seat, Signature), Unknown> {
        let mut pause = FIRST_PAUSE;
        loop {
            let question = Question::AttestBalance(Box::new(proof.clone()));
            match self.ask(proof.header.shard, seat, question, left_until(deadline)).await {
                Ok(Reply::BalanceAttested { signature, .. }) => return Ok((seat, signature)),
                Ok(_) => unreachable!("{OF_ITS_KIND}"),
                Err(Unknown::Refused(Refusal::Behind)) if pause < left_until(deadline) => sleep(pause).await,
                Err(why) => return Err(why),
            }
            pause *= 2;
        }
    }
}

fn left_until(deadline: Instant) -> Duration {
    deadline.saturating_duration_since(Instant::now())
}
