//! How a gate reaches the network, and what it can learn there.

use super::is_past_grace;
use crate::{AnyReceipt, Client, Payment, SavedReceipt, Submission, Unknown, now};
use protocol::wire::Refusal;
use protocol::{AbsenceClaim, AttestedAbsence, AttestedPayment, OperationReceipt, Receipt, Transaction, Verified};
use serde_json::Value;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// How long a [`Client`] keeps a rider waiting.
const PATIENCE: Duration = Duration::from_secs(1);
const POLL_PAUSE: Duration = Duration::from_millis(5);

type Proven<R> = Box<(Verified<R>, SavedReceipt<R>)>;

/// A [`Client`], or a gateway as in `examples/gate.rs`.
pub trait Ledger {
    /// Sends the fare. If it [`is_past_grace`], looks for its receipt or its absence. None leaves it unsettled.
    fn ask(&self, fare: &Transaction) -> impl Future<Output = Option<Verdict>>;

    /// G1: a rider is not charged by a gate that could believe no receipt.
    fn can_verify(&self) -> impl Future<Output = bool>;

    /// M9: for a fare that is past its grace, and of which [`Self::ask`] has found nothing.
    fn prove_paid(&self, _fare: &Transaction) -> impl Future<Output = Option<Verified<AttestedPayment>>> {
        async { None }
    }
}

/// Rule 4: what settles a fare.
pub enum Verdict {
    Receipt(Proven<Receipt>),
    OperationReceipt(Proven<OperationReceipt>),
    /// M9.
    NeverExecuted(Verified<AttestedAbsence>),
    /// Rule 6: the fault is the gate's own, such as its token, its merchant or its clock. It settles nothing.
    Refused,
}

impl Verdict {
    pub(super) fn is_receipt(&self) -> bool {
        matches!(self, Self::Receipt(_) | Self::OperationReceipt(_))
    }
}

/// Rule 6: whether this answer to `fare`, by a gateway or a proxy, lays the fault with the gate. `body` is null unless it is JSON.
pub fn is_refusal(fare: &Transaction, status: u16, body: &Value) -> bool {
    let is_clock_wrong = matches!(body["reason"].as_str(), Some("too-early" | "past-grace")) && now() <= fare.expiry();
    let is_turned_away =
        matches!(status, 400 | 401 | 403..=405 | 413 | 422) && body["type"] != "urn:ridgeline:problem:not-found";
    is_turned_away || is_clock_wrong || matches!(body["code"].as_str(), Some("needs-upgrade" | "other-network"))
}

/// It has no archive, so it finds no receipt that the shard has forgotten.
impl Ledger for Client {
    async fn ask(&self, fare: &Transaction) -> Option<Verdict> {
        if is_past_grace(fare)
            && let Ok(absence) = self.absence(AbsenceClaim::of(fare), PATIENCE).await
        {
            return Some(Verdict::NeverExecuted(absence));
        }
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
        let shard = self.directory().await.ok()?.shard_of(&fare.account());
        (blames_gate(why, fare) || self.is_key_refused(shard).await).then_some(Verdict::Refused)
    }

    async fn can_verify(&self) -> bool {
        let heard = async {
            while !self.prepare().await {
                sleep(POLL_PAUSE).await;
            }
        };
        timeout(PATIENCE, heard).await.is_ok()
    }

    async fn prove_paid(&self, fare: &Transaction) -> Option<Verified<AttestedPayment>> {
        self.attested_payment(fare, PATIENCE).await.ok()
    }
}

/// As [`is_refusal`], for a validator's answer.
pub fn blames_gate(why: Unknown, fare: &Transaction) -> bool {
    match why {
        Unknown::Refused(Refusal::TooEarly | Refusal::PastGrace) => now() <= fare.expiry(),
        why => matches!(why, Unknown::Refused(Refusal::NeedsUpgrade) | Unknown::OtherNetwork),
    }
}

async fn proven<R: AnyReceipt>(client: &Client, receipt: &Verified<R>) -> Option<Proven<R>> {
    Some(Box::new((receipt.clone(), client.save(receipt).await.ok()?)))
}
