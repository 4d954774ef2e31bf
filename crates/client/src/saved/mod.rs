//! M5: a receipt as a file, which anyone can verify offline.
//!
//! It carries the introductions that lead from the genesis to the keys that signed it, one for each change of keys in its
//! shard. When those become too many, it carries only the newest. The rest are the same for every receipt of the shard,
//! and any client's [`Checkpoint`](crate::Checkpoint) has them.

mod operations;
mod transfers;

pub use operations::{LegSummary, OperationSummary, TermsSummary};
pub use transfers::Summary;

use crate::ReadToken;
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::codec;
use protocol::version::{self, RECEIPT_LAYOUT};
use protocol::{
    Address, Anchor, Committees, Epoch, Genesis, Introduction, Invalid, NetworkId, Receipt, Rules, Settlement, ShardId,
    Strength, Verified, Zip215,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::fmt::Debug;

/// Enough for about twelve changes of keys.
pub const MAX_INTRODUCTION_BYTES: usize = 16 << 10;

/// Nothing in it is to be believed until [`verify`](Self::verify) has passed. Unknown fields are refused, since a
/// reader might take them for proven.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, bound = "")]
pub struct SavedReceipt<R: AnyReceipt = Receipt> {
    pub version: u16,
    pub summary: R::Summary,
    /// Base64 of the canonical bytes of the receipt, followed by the introductions that lead to its committee.
    pub proof: String,
    /// If older introductions are left out, the epoch of the last of them. A verifier must know that one already.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub needs_epoch: Option<Epoch>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct ReceiptProof<R> {
    receipt: R,
    introductions: Vec<Introduction>,
}

/// The receipt of a transfer, or of an operation.
pub trait AnyReceipt: Clone + Debug + Eq + BorshSerialize + BorshDeserialize + Send + Sync + 'static {
    /// What it says, for people.
    type Summary: Clone + Debug + Eq + Serialize + DeserializeOwned + Send;

    fn summary(&self) -> Self::Summary;
    /// Whether a file may say this of it.
    fn is_summed_up_by(&self, said: &Self::Summary) -> bool {
        self.summary() == *said
    }
    /// Where a summary says that it ran.
    fn origin(summary: &Self::Summary) -> (NetworkId, ShardId);
    fn network(&self) -> NetworkId;
    /// The one in whose shard it ran.
    fn account(&self) -> Address;
    fn anchor(&self) -> &Anchor;
    /// The oldest whose readers can read it.
    fn rules(&self) -> Rules;
    fn verified(self, committees: &Committees) -> Result<Verified<Self>, Invalid>;
    /// The settlement that has the id of what was signed.
    fn settled(receipt: &Verified<Self>) -> &Settlement;
    /// Q2.
    fn add_to(receipt: &Verified<Self>, token: &mut ReadToken);
}

fn strength_of(anchor: &Anchor) -> String {
    let word = match anchor.certified.certificate.strength() {
        Some(Strength::Fast) => "fast",
        Some(Strength::Commit) => "commit",
        Some(Strength::Lock) | None => "none",
    };
    word.into()
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadReceipt<R: AnyReceipt = Receipt> {
    #[error("the receipt {}", version::mismatch(.0, RECEIPT_LAYOUT))]
    Version(u16),
    #[error("the receipt's proof is damaged: {0}")]
    Malformed(String),
    #[error("the receipt does not verify: {0}")]
    Invalid(#[from] Invalid),
    #[error("the receipt's summary has been altered: it is not what its proof shows")]
    Altered,
    /// It may be good or forged.
    #[error("the receipt leaves out the committees of shard {0} up to epoch {1}, which are not known here")]
    NeedsCheckpoint(ShardId, Epoch),
    /// It may be good or forged. Its signatures hold, so it counts once its block is shown to be in its shard's history.
    #[error("the receipt is signed by keys that are known to have left shard {}", .0.anchor().certified.header.shard)]
    RetiredKeys(Box<Verified<R>>),
}

impl<R: AnyReceipt> SavedReceipt<R> {
    /// `committees` must be those by which it was verified, or a later state of them.
    pub fn new(receipt: &Verified<R>, committees: &Committees) -> Self {
        Self::within(MAX_INTRODUCTION_BYTES, receipt, committees)
    }

    /// One that verifies from the genesis alone, however large that makes it.
    pub fn whole(receipt: &Verified<R>, committees: &Committees) -> Self {
        Self::within(usize::MAX, receipt, committees)
    }

    /// With as many of the newest introductions as fit in `room` bytes.
    pub fn within(mut room: usize, receipt: &Verified<R>, committees: &Committees) -> Self {
        let header = &receipt.anchor().certified.header;
        let needed = committees.lineage(header.shard).map_or(&[][..], |lineage| lineage.path_to(header.epoch));
        let overflows =
            |introduction| room.checked_sub(codec::encoded_len(introduction)).map(|rest| room = rest).is_none();
        let (left_out, carried) = needed.split_at(needed.iter().rposition(overflows).map_or(0, |last| last + 1));
        let needs_epoch = left_out.last().map(|introduction| introduction.committee().epoch);
        let proof = ReceiptProof { receipt: (**receipt).clone(), introductions: carried.to_vec() };
        let proof = BASE64.encode(codec::encode(&proof));
        Self { version: receipt.rules().0, summary: receipt.summary(), proof, needs_epoch }
    }

    /// From a receipt's bare bytes, which carry no introductions. If `committees` ends before its keys, it says so and is
    /// not taken for a forgery.
    pub fn of_bare(receipt: R, committees: &Committees) -> Self {
        let header = &receipt.anchor().certified.header;
        let latest = committees.lineage(header.shard).map(|lineage| lineage.latest());
        let is_later = latest.is_none_or(|latest| latest.epoch < header.epoch && latest.signers() != header.signers);
        let version = receipt.rules().0;
        let (summary, needs_epoch) = (receipt.summary(), is_later.then_some(header.epoch));
        let proof = BASE64.encode(codec::encode(&ReceiptProof { receipt, introductions: Vec::new() }));
        Self { version, summary, proof, needs_epoch }
    }

    fn decode(&self) -> Result<ReceiptProof<R>, BadReceipt<R>> {
        let bytes = BASE64.decode(&self.proof).map_err(|error| BadReceipt::Malformed(error.to_string()))?;
        codec::decode(&bytes).map_err(|error| BadReceipt::Malformed(error.to_string()))
    }

    pub fn unverified(&self) -> Result<R, BadReceipt<R>> {
        Ok(self.decode()?.receipt)
    }

    /// Checks the proof, and that the summary says exactly what is proven.
    pub fn verify(&self, genesis: &Genesis) -> Result<Verified<R>, BadReceipt<R>> {
        self.verify_knowing(genesis.network, &mut Committees::new(genesis))
    }

    /// As [`verify`](Self::verify), for someone who knows more than the genesis: keys that are known to have
    /// been replaced prove nothing by themselves. `committees` learns the receipt's successions.
    pub fn verify_knowing(
        &self,
        network: NetworkId,
        committees: &mut Committees,
    ) -> Result<Verified<R>, BadReceipt<R>> {
        if !version::reads(self.version, RECEIPT_LAYOUT) {
            return Err(BadReceipt::Version(self.version));
        }
        let ReceiptProof { receipt, introductions } = self.decode()?;
        if receipt.network() != network {
            return Err(Invalid::WrongNetwork.into());
        }
        let shard = receipt.anchor().certified.header.shard;
        let known = committees.lineage(shard).map(|lineage| lineage.latest().epoch);
        if let Some(needed) = self.needs_epoch.filter(|&needed| Some(needed) > known) {
            return Err(BadReceipt::NeedsCheckpoint(shard, needed));
        }
        for introduction in &introductions {
            committees.admit(introduction, &Zip215)?;
        }
        let receipt = receipt.verified(committees)?;
        if !receipt.is_summed_up_by(&self.summary) {
            return Err(BadReceipt::Altered);
        }
        if committees.lineage(shard).is_some_and(|lineage| lineage.has_superseded(&receipt.anchor().certified.header)) {
            return Err(BadReceipt::RetiredKeys(Box::new(receipt)));
        }
        Ok(receipt)
    }
}
