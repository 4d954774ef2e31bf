//! Q2: an answer that says that something was paid, but not where its credit went, adds all that the payer's shard has sent.

use crate::{AnyReceipt, Client, ReadToken, Subject, Submission, Unknown, fresh, new_operation};
use protocol::wire::Refusal;
use protocol::{
    AccountAction, Address, Generation, NO_AUTHORIZATION, NetworkId, Outcome, Route, SecretKey, Settlement, ShardId,
    Transaction, Verified,
};
use std::time::{Duration, Instant, SystemTime};

impl Client {
    /// Adds to the token all that a receipt shows. That takes a read only if it tells of an earlier payment.
    /// Nobody may be shown the receipt if this fails.
    pub async fn observe<R: AnyReceipt>(
        &self,
        receipt: &Verified<R>,
        token: &mut ReadToken,
        patience: Duration,
    ) -> Result<(), Unknown> {
        R::add_to(receipt, token);
        let &Settlement { outcome, position, generation, .. } = R::settled(receipt);
        match outcome {
            Outcome::Denied(why) if why.shows_a_payment() => {
                // Boxed, since every fare would carry its state.
                Box::pin(self.observe_sent(Route { shard: position.shard, generation }, token, patience)).await
            }
            _ => Ok(()),
        }
    }

    /// The same for what [`Self::attested_payment`] has just proven, which names no block.
    pub async fn observe_attested(
        &self,
        signed: &Transaction,
        token: &mut ReadToken,
        patience: Duration,
    ) -> Result<(), Unknown> {
        let (began, paid_by) = (Instant::now(), signed.expiry().min(SystemTime::now().into()));
        let owner = self.governances_directory().await?.placement.route(signed.account().bucket());
        let header = fresh::header_after(paid_by, self, owner.shard, patience).await?;
        token.observe_dependencies(&[(header.shard, header.height)], header.directory_version);
        self.observe_sent(owner, token, fresh::time_left(began, patience)).await
    }

    /// Adds all that was final in the account's shard when this call began, whatever any clock says and however far a validator
    /// lags. An operation that can only be denied gets it a block that is younger than the call.
    pub async fn observe_present(
        &self,
        network: NetworkId,
        account: Address,
        token: &mut ReadToken,
        patience: Duration,
    ) -> Result<(), Unknown> {
        let key = SecretKey::from_seed(crate::signing::random());
        let nothing = new_operation(network, account, key.public(), AccountAction::Close(NO_AUTHORIZATION));
        match self.submit_after(nothing.sign(&key), token, patience).await {
            Submission::Unknown(why) => Err(why),
            ended => ended.receipt().map(drop).ok_or(Unknown::Stale),
        }
    }

    /// The same as [`Self::observe`] for all of an account's payments, up to what the token has seen of its shard.
    pub async fn observe_payments_of(
        &self,
        payer: Address,
        token: &mut ReadToken,
        patience: Duration,
    ) -> Result<(), Unknown> {
        let began = Instant::now();
        match self.balance(payer, token, patience).await {
            // V4: any key may read counts.
            Err(Unknown::Refused(Refusal::Lacks(_))) => {
                let owner = self.directory().await?.placement.route(payer.bucket());
                self.observe_sent(owner, token, fresh::time_left(began, patience)).await
            }
            read => read.map(drop),
        }
    }

    /// It waits for no credit, so a stalled shard holds it up only if the payer may have been there.
    async fn observe_sent(&self, owner: Route, token: &mut ReadToken, patience: Duration) -> Result<(), Unknown> {
        let (began, floor, directory) = (Instant::now(), token.without_counts(), self.governances_directory().await?);
        let (mut shards, mut has_moved) = (vec![owner.shard], owner.generation > Generation(0));
        while let Some(shard) = shards.pop() {
            if shard == ShardId::GOVERNANCE || directory.is_retired(shard) {
                continue;
            }
            let read = self.read(Subject::Counts(shard), &mut floor.clone(), fresh::time_left(began, patience)).await?;
            token.merge(&read.token);
            // Q5: until a move has settled, the earlier owners are among those that the new one's header depends on.
            if std::mem::take(&mut has_moved) {
                shards.extend(read.reading.at.header.dependencies.iter().map(|&(earlier, _)| earlier));
            }
        }
        token.forget_retired(&directory);
        Ok(())
    }
}
