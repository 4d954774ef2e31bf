//! How a gate reaches the network, and what it can learn there.

use super::{Charge, Setback, is_past_grace};
use crate::{AnyReceipt, Client, Payment, ReadToken, SavedReceipt, Submission, Unknown, now};
use protocol::wire::Refusal;
use protocol::{
    AbsenceClaim, Address, AttestedAbsence, AttestedPayment, EarlierRefunds, Fare, OperationReceipt, Outcome, Receipt,
    Settlement, ShardId, Transaction, Verified,
};
use serde_json::Value;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// How long a [`Client`] keeps a rider waiting.
const PATIENCE: Duration = Duration::from_secs(1);
const POLL_PAUSE: Duration = Duration::from_millis(5);

type Proven<R> = Box<(Verified<R>, SavedReceipt<R>)>;

/// A [`Client`], or gateways, as [`Remote`](super::Remote) reaches them.
pub trait Ledger {
    /// Sends the fare. If it [`is_past_grace`], looks for its receipt or its absence. None leaves it unsettled.
    fn ask(&self, fare: &Transaction) -> impl Future<Output = Option<Verdict>>;

    /// G1: a rider is not charged by a gate that could believe no receipt.
    fn can_verify(&self) -> impl Future<Output = bool>;

    /// Whether the gate itself is turned away, if it cannot verify.
    fn is_refused(&self) -> impl Future<Output = bool> {
        async { false }
    }

    /// M9: for a fare that is past its grace, and of which [`Self::ask`] has found nothing.
    fn prove_paid(&self, _fare: &Transaction) -> impl Future<Output = Option<Verified<AttestedPayment>>> {
        async { None }
    }

    /// Whether the merchant's own archive is sure that it never ran. Validators that have restarted cannot sign that of an old fare.
    fn is_absent(&self, _fare: &Transaction) -> impl Future<Output = bool> {
        async { false }
    }

    /// I6: what plain payments have paid back of a fare, which the ledger does not count. None without an archive.
    fn earlier_refunds(
        &self,
        _merchant: Address,
        _fare: &Fare,
    ) -> impl Future<Output = Result<Option<EarlierRefunds>, Setback>> {
        async { Ok(None) }
    }

    /// What was captured of a hold that `seen` has shown not to be open. None without an archive.
    fn captures(
        &self,
        _hold: &Transaction,
        _seen: ReadToken,
    ) -> impl Future<Output = Result<Option<Vec<Fare>>, Setback>> {
        async { Ok(None) }
    }

    /// D7: whether a fare of the network before a recovery has cost its rider anything here. It takes that network's archive.
    fn was_carried_over(&self, _merchant: Address, _fare: &Fare) -> impl Future<Output = Result<bool, Setback>> {
        async { Err(Setback::OtherNetwork) }
    }
}

/// What the network has shown of a fare.
pub enum Verdict {
    Receipt(Proven<Receipt>),
    OperationReceipt(Proven<OperationReceipt>),
    /// M9.
    NeverExecuted(Verified<AttestedAbsence>),
    /// The fault is the gate's own, such as its token, its merchant or its clock. It settles nothing.
    Refused,
}

impl Verdict {
    /// It is `Unknown` if the proof is of something else.
    pub fn charge_of(&self, fare: &Transaction) -> Charge {
        match (self, self.settlement_of(fare).map(Settlement::verdict)) {
            (_, Some(Outcome::Paid(_) | Outcome::Done)) => Charge::Paid,
            (_, Some(Outcome::Expired)) => Charge::Expired,
            (_, Some(Outcome::Declined)) => Charge::Declined,
            (_, Some(Outcome::Denied(_))) => Charge::Denied,
            (Self::NeverExecuted(it), _) if it.claim == AbsenceClaim::of(fare) => Charge::NeverExecuted,
            (Self::Refused, _) => Charge::Refused,
            _ => Charge::Unknown,
        }
    }

    pub(super) fn settlement_of(&self, signed: &Transaction) -> Option<&Settlement> {
        let settlement = match self {
            Self::Receipt(proven) => AnyReceipt::settled(&proven.0),
            Self::OperationReceipt(proven) => AnyReceipt::settled(&proven.0),
            Self::NeverExecuted(_) | Self::Refused => return None,
        };
        (settlement.id == signed.id()).then_some(settlement)
    }

    /// As `ridgeline verify` reads it.
    pub(super) fn receipt_file(&self) -> Option<Value> {
        match self {
            Self::Receipt(proven) => serde_json::to_value(&proven.1).ok(),
            Self::OperationReceipt(proven) => serde_json::to_value(&proven.1).ok(),
            Self::NeverExecuted(_) | Self::Refused => None,
        }
    }
}

/// Whether this answer to `fare`, by a gateway or a proxy, lays the fault with the gate. `body` is null unless it is JSON.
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

    async fn is_refused(&self) -> bool {
        self.is_key_refused(ShardId::GOVERNANCE).await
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
