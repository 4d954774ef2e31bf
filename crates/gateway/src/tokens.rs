//! The file of bearer tokens. It holds only their hashes, so it is no secret.

use crate::Scope;
use crate::listing::{Entry, Listing};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use protocol::Hash;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// By their holders' names.
pub type Tokens = Listing<Token>;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Token {
    pub(crate) sha256: Hash,
    pub(crate) scopes: Vec<Scope>,
}

impl Entry for Token {
    const PLURAL: &str = "tokens";
}

impl Tokens {
    /// Returns the token itself, which is kept nowhere. None if the name is taken.
    pub fn add(&mut self, name: &str, scopes: Vec<Scope>) -> Option<String> {
        if self.0.contains_key(name) {
            return None;
        }
        let mut random = [0; 32];
        aws_lc_rs::rand::fill(&mut random).expect("the system has randomness");
        let secret = format!("rlt_{}", BASE64_URL_SAFE_NO_PAD.encode(random));
        self.0.insert(name.into(), Token { sha256: digest(secret.as_bytes()), scopes });
        Some(secret)
    }

    pub fn remove(&mut self, name: &str) -> Option<Token> {
        self.0.remove(name)
    }

    /// Under any name.
    pub fn has(&self, token: &Token) -> bool {
        self.0.values().any(|it| it.sha256 == token.sha256)
    }

    /// The same for two files only if they allow the same.
    pub fn checksum(&self) -> u32 {
        checksum(self)
    }

    pub fn list(&self) -> impl Iterator<Item = (&str, &[Scope])> {
        self.0.iter().map(|(name, token)| (name.as_str(), token.scopes.as_slice()))
    }
}

/// A metric holds its 32 bits exactly.
pub(crate) fn checksum(entries: &impl Serialize) -> u32 {
    let hash = digest(&serde_json::to_vec(entries).expect("entries are JSON"));
    u32::from_le_bytes(*hash.0.first_chunk().expect("a hash is longer"))
}

pub(crate) fn digest(secret: &[u8]) -> Hash {
    Hash(Sha256::digest(secret).into())
}
