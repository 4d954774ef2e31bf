//! What a new transfer or operation takes from the machine that signs it.

use protocol::{AccountAction, AccountOperation, Address, DEFAULT_LIFETIME, NetworkId, PublicKey, Time};
use std::time::SystemTime;

pub fn now() -> Time {
    SystemTime::now().into()
}

pub fn random_nonce() -> [u8; 16] {
    random()
}

pub(crate) fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    aws_lc_rs::rand::fill(&mut bytes).expect("the system has randomness");
    bytes
}

/// With a random nonce and the usual lifetime.
pub fn new_operation(
    network: NetworkId,
    account: Address,
    signer: PublicKey,
    action: AccountAction,
) -> AccountOperation {
    AccountOperation { network, account, signer, nonce: random_nonce(), expiry: now() + DEFAULT_LIFETIME, action }
}
