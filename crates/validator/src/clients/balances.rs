//! Q7: a validator signs a balance whose proof it has checked.

use chain::Chain;
use protocol::wire::Refusal;
use protocol::{BalanceProof, Invalid, SecretKey, Signature};

/// Only for a block that is final here. One that is not yet is refused at once, and the client asks again.
pub fn attest_balance(proof: &BalanceProof, chain: &Chain, key: &SecretKey) -> Result<Signature, Refusal> {
    if proof.header.height > chain.tip().id().height {
        return Err(Refusal::Behind);
    }
    let claim = proof.claim().map_err(Refusal::Invalid)?;
    match chain.final_hash(claim.block.height) {
        Some(hash) if hash == claim.block.hash => Ok(key.sign(&claim.digest(&chain.committee().scope))),
        Some(_) => Err(Refusal::Invalid(Invalid::WrongBlock)),
        None => Err(Refusal::Gone),
    }
}
