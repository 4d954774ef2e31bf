//! M5: a receipt as a file, which anyone can verify offline.
//!
//! It carries the introductions that lead from the genesis to the keys that signed it, one for each change of keys in its
//! shard. When those become too many, it carries only the newest. The rest are the same for every receipt of the shard,
//! and any client's [`Checkpoint`](crate::Checkpoint) has them.

use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use protocol::codec;
use protocol::version::{self, RECEIPT_LAYOUT};
use protocol::{
    Address, Amount, Committees, Epoch, Genesis, Hash, Height, Introduction, Invalid, NetworkId, Receipt, ShardId,
    Strength, Time, TransferId, Verified, View, Zip215,
};
use serde::{Deserialize, Serialize};

/// Enough for about twelve changes of keys.
pub const MAX_INTRODUCTION_BYTES: usize = 16 << 10;

/// Nothing in it is to be believed until [`verify`](Self::verify) has passed. Unknown fields are refused, since a
/// reader might take them for proven.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SavedReceipt {
    pub version: u16,
    pub summary: Summary,
    /// Base64 of the canonical bytes of the receipt, followed by the introductions that lead to its committee.
    pub proof: String,
    /// If older introductions are left out, the epoch of the last of them. A verifier must know that one already.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub needs_epoch: Option<Epoch>,
}

#[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
struct ReceiptProof {
    receipt: Receipt,
    introductions: Vec<Introduction>,
}

/// What a receipt says, for people.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Summary {
    /// `paid`, `declined` or `expired`.
    pub outcome: String,
    pub id: TransferId,
    pub network: NetworkId,
    pub payer: Address,
    pub payee: Address,
    pub amount: Amount,
    pub reference: String,
    /// The payer's, after it. A file leaves a sealed one out (V1), so that it can be handed on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub balance: Option<Amount>,
    /// Of its block.
    pub time: Time,
    pub shard: ShardId,
    pub height: Height,
    pub index: u32,
    pub block: Hash,
    /// `fast` or `commit`.
    pub certificate: String,
    /// Of the certificate.
    pub epoch: Epoch,
    pub view: View,
}

impl Summary {
    pub fn of(receipt: &Receipt) -> Self {
        let Receipt { transfer, settlement, anchor, .. } = receipt;
        let certificate = &anchor.certified.certificate;
        let strength = match certificate.strength() {
            Some(Strength::Fast) => "fast",
            Some(Strength::Commit) => "commit",
            Some(Strength::Lock) | None => "none",
        };
        Self {
            outcome: settlement.outcome.word().into(),
            id: settlement.id,
            network: transfer.network,
            payer: transfer.payer,
            payee: transfer.payee,
            amount: transfer.amount,
            reference: transfer.reference.as_str().into(),
            balance: settlement.balance.plain(),
            time: anchor.header().time,
            shard: settlement.position.shard,
            height: settlement.position.height,
            index: settlement.position.index,
            block: anchor.header().hash(),
            certificate: strength.into(),
            epoch: certificate.statement.epoch,
            view: certificate.statement.view,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadReceipt {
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
    #[error("the receipt is signed by keys that are known to have left shard {}", .0.anchor.certified.header.shard)]
    RetiredKeys(Box<Verified<Receipt>>),
}

impl SavedReceipt {
    /// `committees` must be those by which it was verified, or a later state of them.
    pub fn new(receipt: &Verified<Receipt>, committees: &Committees) -> Self {
        Self::within(MAX_INTRODUCTION_BYTES, receipt, committees)
    }

    /// One that verifies from the genesis alone, however large that makes it.
    pub fn whole(receipt: &Verified<Receipt>, committees: &Committees) -> Self {
        Self::within(usize::MAX, receipt, committees)
    }

    /// With as many of the newest introductions as fit in `room` bytes.
    pub fn within(mut room: usize, receipt: &Verified<Receipt>, committees: &Committees) -> Self {
        let header = &receipt.anchor.certified.header;
        let needed = committees.lineage(header.shard).map_or(&[][..], |lineage| lineage.path_to(header.epoch));
        let overflows =
            |introduction| room.checked_sub(codec::encoded_len(introduction)).map(|rest| room = rest).is_none();
        let (left_out, carried) = needed.split_at(needed.iter().rposition(overflows).map_or(0, |last| last + 1));
        let needs_epoch = left_out.last().map(|introduction| introduction.committee().epoch);
        let proof = ReceiptProof { receipt: (**receipt).clone(), introductions: carried.to_vec() };
        let proof = BASE64.encode(codec::encode(&proof));
        Self { version: receipt.settlement.rules().0, summary: Summary::of(receipt), proof, needs_epoch }
    }

    /// From a receipt's bare bytes, which carry no introductions. If `committees` ends before its keys, it says so and is
    /// not taken for a forgery.
    pub fn of_bare(receipt: Receipt, committees: &Committees) -> Self {
        let header = &receipt.anchor.certified.header;
        let latest = committees.lineage(header.shard).map(|lineage| lineage.latest());
        let is_later = latest.is_none_or(|latest| latest.epoch < header.epoch && latest.signers() != header.signers);
        let version = receipt.settlement.rules().0;
        let (summary, needs_epoch) = (Summary::of(&receipt), is_later.then_some(header.epoch));
        let proof = BASE64.encode(codec::encode(&ReceiptProof { receipt, introductions: Vec::new() }));
        Self { version, summary, proof, needs_epoch }
    }

    /// Checks the proof, and that the summary says exactly what is proven.
    pub fn verify(&self, genesis: &Genesis) -> Result<Verified<Receipt>, BadReceipt> {
        self.verify_knowing(genesis.network, &mut Committees::new(genesis))
    }

    /// As [`verify`](Self::verify), for someone who knows more than the genesis: keys that are known to have
    /// been replaced prove nothing by themselves. `committees` learns the receipt's successions.
    pub fn verify_knowing(
        &self,
        network: NetworkId,
        committees: &mut Committees,
    ) -> Result<Verified<Receipt>, BadReceipt> {
        if !version::reads(self.version, RECEIPT_LAYOUT) {
            return Err(BadReceipt::Version(self.version));
        }
        let bytes = BASE64.decode(&self.proof).map_err(|error| BadReceipt::Malformed(error.to_string()))?;
        let ReceiptProof { receipt, introductions } =
            codec::decode(&bytes).map_err(|error| BadReceipt::Malformed(error.to_string()))?;
        if receipt.transfer.network != network {
            return Err(Invalid::WrongNetwork.into());
        }
        let shard = receipt.anchor.certified.header.shard;
        let known = committees.lineage(shard).map(|lineage| lineage.latest().epoch);
        if let Some(needed) = self.needs_epoch.filter(|&needed| Some(needed) > known) {
            return Err(BadReceipt::NeedsCheckpoint(shard, needed));
        }
        for introduction in &introductions {
            committees.admit(introduction, &Zip215)?;
        }
        let receipt = receipt.verify(committees, &Zip215)?;
        if Summary::of(&receipt) != self.summary {
            return Err(BadReceipt::Altered);
        }
        if committees.lineage(shard).is_some_and(|lineage| lineage.has_superseded(&receipt.anchor.certified.header)) {
            return Err(BadReceipt::RetiredKeys(Box::new(receipt)));
        }
        Ok(receipt)
    }
}
