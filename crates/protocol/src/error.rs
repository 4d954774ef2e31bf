use crate::{Epoch, Height, ShardId};
use borsh::{BorshDeserialize, BorshSerialize};

/// Why something signed or proven was refused. Whoever holds the bytes can see it for themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Invalid {
    #[error("a signature does not match")]
    BadSignature,
    #[error("it belongs to another network")]
    WrongNetwork,
    #[error("the amount is zero")]
    ZeroAmount,
    #[error("an account's key is non-canonical, of small order, or off the curve")]
    WeakKey,
    #[error("the certificate repeats a signer, or lists its signers out of order")]
    RepeatedSigner,
    #[error("the certificate has too few signatures of a kind that counts")]
    NoQuorum,
    #[error("the certificate is only a lock: finality takes 7 votes or 5 commits")]
    NotFinal,
    #[error("it was signed for another shard or epoch")]
    WrongCommittee,
    #[error("the certificate is for another block")]
    WrongBlock,
    #[error("the committee of shard {0} in epoch {1} is not known: fetch its successions first")]
    UnknownCommittee(ShardId, Epoch),
    #[error("it is signed by a committee whose epoch ended at height {0}, for a block outside that epoch")]
    OutsideEpoch(Height),
    #[error("a Merkle proof does not lead to the certified root")]
    BadProof,
    #[error("the proof is about something else")]
    WrongSubject,
    #[error("it is longer than the protocol allows")]
    TooLong,
    #[error("the report's lock is not from an earlier view")]
    BadReport,
    #[error("the two statements do not contradict each other")]
    NoConflict,
    #[error("it is signed with keys of shard {0} that have been retired")]
    RetiredKeys(ShardId),
    #[error("the legs add up to more than any amount")]
    Overflow,
    #[error("a hold has no period, and `expected` and `close` need an authorization")]
    BadTerms,
}

pub(crate) fn require(holds: bool, otherwise: Invalid) -> Result<(), Invalid> {
    if holds { Ok(()) } else { Err(otherwise) }
}
