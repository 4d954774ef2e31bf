//! `issuers.json`: whose credentials a gateway takes. It holds no secret, and nothing of any device.

use super::MAX_NAME_BYTES;
use crate::Grant;
use crate::listing::{Entry, Listing};
use axum::http::Uri;
use protocol::PublicKey;
use serde::{Deserialize, Serialize};

/// By the names that their credentials have in `iss`.
pub type Issuers = Listing<Issuer>;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Issuer {
    pub key: PublicKey,
    pub may_grant: Grant,
    /// The URL of its revocation list.
    pub revocations: String,
}

impl Entry for Issuer {
    const PLURAL: &str = "issuers";

    fn check(&self, name: &str) -> Result<(), String> {
        // It becomes part of a file's name, and follows the last `@` of a holder's.
        let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
        if !is_plain || !(1..=MAX_NAME_BYTES).contains(&name.len()) {
            return Err(format!("an issuer's name has 1 to {MAX_NAME_BYTES} of A-Z, a-z, 0-9, `-`, `_` and `.`"));
        }
        if !self.key.is_usable() {
            return Err("its key is weak or off the curve. Make one with `ridgeline credential new-issuer`".into());
        }
        let is_web = |url: Uri| matches!(url.scheme_str(), Some("http" | "https"));
        if !self.revocations.parse().is_ok_and(is_web) {
            return Err("the URL of its revocations must begin with https:// or http://".into());
        }
        Ok(())
    }
}

impl Issuers {
    pub fn add(&mut self, name: &str, issuer: Issuer) -> Result<(), String> {
        issuer.check(name)?;
        if self.0.contains_key(name) {
            return Err(format!("there is an issuer named {name} already: take another name"));
        }
        self.0.insert(name.into(), issuer);
        Ok(())
    }

    /// None unless it lists exactly one.
    pub fn into_only(mut self) -> Option<(String, Issuer)> {
        self.0.pop_first().filter(|_| self.0.is_empty())
    }
}
