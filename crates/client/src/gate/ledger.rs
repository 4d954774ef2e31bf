//! How a gate reaches the network, and what it can learn there.

use crate::{AnyReceipt, Client, Payment, SavedReceipt, Submission, Unknown, now};
use protocol::wire::Refusal;
use protocol::{OperationReceipt, Receipt, Transaction, Verified};
use std::time::Duration;

/// How long a [`Client`] keeps a rider waiting.
const PATIENCE: Duration = Duration::from_secs(1);

type Proven<R> = Box<(Verified<R>, SavedReceipt<R>)>;

/// A [`Client`], or a gateway as in `examples/gate.rs`.
pub trait Ledger {
    /// Sends the fare, or looks it up if it [`is_past_grace`](super::is_past_grace). None leaves it unsettled.
    fn ask(&self, fare: &Transaction) -> impl Future<Output = Option<Verdict>>;

    /// G1: a rider is not charged by a gate that could believe no receipt.
    fn can_verify(&self) -> impl Future<Output = bool>;
}

/// Rule 4: what settles a fare.
pub enum Verdict {
    Receipt(Proven<Receipt>),
    OperationReceipt(Proven<OperationReceipt>),
    /// Only from somebody whom the operator trusts for that. If it is a lie, the rider pays twice.
    NeverExecuted,
    /// Rule 6: the fault is the gate's own, such as its token, its merchant or its clock. It settles nothing.
    Refused,
}

/// It has no archive, so it settles no fare that is past its grace.
impl Ledger for Client {
    async fn ask(&self, fare: &Transaction) -> Option<Verdict> {
        let why = match fare {
            Transaction::Transfer(signed) => match self.pay(signed.clone(), PATIENCE).await {
                Payment::Unknown(why) => why,
                ended => return proven(self, ended.receipt()?).await.map(Verdict::Receipt),
            },
            Transaction::Operation(signed) => match self.submit((**signed).clone(), PATIENCE).await {
                Submission::Unknown(why) => why,
                ended => return proven(self, ended.receipt()?).await.map(Verdict::OperationReceipt),
            },
        };
        tracing::info!("the fare {} is unsettled: {why}", fare.id());
        let is_refused = match why {
            Unknown::Refused(Refusal::TooEarly | Refusal::PastGrace) => now() <= fare.expiry(),
            Unknown::Refused(Refusal::NeedsUpgrade) => true,
            _ => self.is_key_refused().await || !self.has_heard_governance().await,
        };
        is_refused.then_some(Verdict::Refused)
    }

    /// Its session hears governance by itself.
    async fn can_verify(&self) -> bool {
        true
    }
}

async fn proven<R: AnyReceipt>(client: &Client, receipt: &Verified<R>) -> Option<Proven<R>> {
    Some(Box::new((receipt.clone(), client.save(receipt).await.ok()?)))
}
