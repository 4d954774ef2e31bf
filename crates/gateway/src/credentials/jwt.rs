//! The two things that an issuer signs, as JWTs with EdDSA (RFC 7519, 8037): credentials and revocation lists.

use crate::{Grant, Scope};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use jsonwebtoken::crypto::{CryptoProvider, JwtVerifier, aws_lc};
use jsonwebtoken::errors::{Error, ErrorKind};
use jsonwebtoken::{Algorithm, DecodingKey, Header, Validation, signature};
use protocol::{Address, Amount, NetworkId, PublicKey, SecretKey, Signature, Zip215};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

/// It has room for 20 payees, and leaves a fare under the 8 KB that make a connection heavy.
pub const MAX_CREDENTIAL_BYTES: usize = 3072;
/// Of `iss`, `sub` and `jti`. The cache keeps the last two.
pub const MAX_NAME_BYTES: usize = 128;
/// About 300,000 devices with an id each. Every gateway fetches it whole.
pub const MAX_LIST_BYTES: usize = 32 << 20;

/// P20, without `iss` and `aud`. Times are seconds since 1970.
#[derive(Clone, Serialize, Deserialize)]
pub struct Claims {
    pub(super) sub: String,
    pub(super) jti: String,
    #[serde(deserialize_with = "whole_seconds")]
    pub(super) exp: u64,
    /// One that does not say is older than every revocation of its device.
    #[serde(default, deserialize_with = "whole_seconds")]
    pub(super) iat: u64,
    /// Separated by spaces (RFC 8693).
    scope: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    payees: Option<BTreeSet<Address>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    max_amount: Option<Amount>,
}

impl Claims {
    pub fn new(device: &str, id: &str, exp: u64, Grant { scopes, payees, max_amount }: Grant) -> Self {
        let scope = Vec::from_iter(scopes.iter().map(Scope::to_string)).join(" ");
        Self { sub: device.into(), jti: id.into(), exp, iat: super::now_s(), scope, payees, max_amount }
    }

    /// Dates it after its device's revocation, whatever the clock says.
    pub fn after(self, list: &RevocationList) -> Self {
        Self { iat: self.iat.max(list.allows_from_s(&self.sub)), ..self }
    }

    pub(super) fn grant(&self) -> Result<Grant, String> {
        let scopes = self.scope.split_whitespace().map(str::parse).collect::<Result<_, _>>()?;
        Ok(Grant { scopes, payees: self.payees.clone(), max_amount: self.max_amount })
    }
}

/// P21, without `iss` and `aud`.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevocationList {
    /// A gateway never goes back to a lower one.
    pub number: u64,
    /// Each `jti`, with its credential's `exp`.
    #[serde(deserialize_with = "times")]
    pub revoked: BTreeMap<String, u64>,
    /// Each `sub`, with the last `iat` that is revoked. That reaches credentials of which the issuer has lost its record.
    #[serde(default, deserialize_with = "times")]
    pub devices: BTreeMap<String, u64>,
    /// No gateway believes it from then on. Nothing else could show a new gateway that it is served an old list.
    #[serde(default, deserialize_with = "optional_time", skip_serializing_if = "Option::is_none")]
    pub exp: Option<u64>,
    /// With `exp`, it says for how long the issuer signs its lists.
    #[serde(default, deserialize_with = "optional_time", skip_serializing_if = "Option::is_none")]
    pub iat: Option<u64>,
}

impl RevocationList {
    /// The first `iat` of this device's that is not revoked.
    pub fn allows_from_s(&self, device: &str) -> u64 {
        self.devices.get(device).map_or(0, |revoked_s| revoked_s.saturating_add(1))
    }

    /// Its number does not tell it from others, since an issuer that was put back from a backup uses numbers again.
    pub fn checksum(&self) -> u32 {
        // Without its dates, which gateways of the last release pass over.
        crate::tokens::checksum(&Self { exp: None, iat: None, ..self.clone() })
    }

    /// It is believed for so long from now, or with none for ever.
    pub fn lasting(self, lifetime_s: Option<u64>) -> Self {
        let now_s = super::now_s();
        Self { iat: lifetime_s.map(|_| now_s), exp: lifetime_s.map(|it| now_s.saturating_add(it)), ..self }
    }

    pub fn lifetime_s(&self) -> Option<u64> {
        Some(self.exp?.saturating_sub(self.iat?))
    }

    pub fn has_expired(&self) -> bool {
        self.exp.is_some_and(|it| super::now_s() >= it)
    }

    pub fn merge(&mut self, other: Self) {
        // The dates are the later list's, even if it ends sooner. An issuer that was put back from a backup signs later
        // lists with lower numbers.
        let dates = self.iat.zip(other.iat).or(self.exp.zip(other.exp));
        let is_later =
            other.number > self.number || dates.map_or(other.number == self.number, |(ours, theirs)| theirs > ours);
        if is_later {
            (self.exp, self.iat) = (other.exp, other.iat);
        }
        self.number = self.number.max(other.number);
        self.revoked.extend(other.revoked);
        for (device, revoked_s) in other.devices {
            self.devices.entry(device).and_modify(|it| *it = revoked_s.max(*it)).or_insert(revoked_s);
        }
    }

    /// Whether it lets a credential work that `other` revokes.
    pub fn lacks_any_of(&self, other: &Self) -> bool {
        let now_s = super::now_s();
        other.revoked.iter().any(|(id, &expiry_s)| expiry_s > now_s && !self.revoked.contains_key(id))
            || other.devices.iter().any(|(device, revoked_s)| self.devices.get(device) < Some(revoked_s))
    }
}

/// A time may have a fraction (RFC 7519), which is dropped.
pub(crate) fn whole_seconds<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    f64::deserialize(deserializer).map(|seconds| seconds as u64)
}

#[derive(Deserialize)]
struct Seconds(#[serde(deserialize_with = "whole_seconds")] u64);

fn optional_time<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<u64>, D::Error> {
    Ok(Option::<Seconds>::deserialize(deserializer)?.map(|time| time.0))
}

fn times<'de, D: Deserializer<'de>>(deserializer: D) -> Result<BTreeMap<String, u64>, D::Error> {
    Ok(BTreeMap::<String, Seconds>::deserialize(deserializer)?.into_iter().map(|(name, time)| (name, time.0)).collect())
}

#[derive(Serialize)]
struct Addressed<'a, T> {
    iss: &'a str,
    aud: &'a str,
    #[serde(flatten)]
    claims: &'a T,
}

pub struct Signer {
    issuer: String,
    network: String,
    key: SecretKey,
}

impl Signer {
    pub fn new(issuer: &str, key: &SecretKey, network: NetworkId) -> Self {
        Self { issuer: issuer.into(), network: network.to_string(), key: key.clone() }
    }

    pub fn sign(&self, claims: &impl Serialize) -> String {
        let addressed = Addressed { iss: &self.issuer, aud: &self.network, claims };
        // The library signs only with a key that is in memory.
        let parts = [serde_json::to_vec(&Header::new(Algorithm::EdDSA)), serde_json::to_vec(&addressed)];
        let text = parts.map(|json| BASE64_URL_SAFE_NO_PAD.encode(json.expect("both are JSON objects"))).join(".");
        format!("{text}.{}", BASE64_URL_SAFE_NO_PAD.encode(self.key.sign_message(text.as_bytes()).0))
    }
}

/// M6. An issuer's key gets a table, with which a credential takes a quarter of the library's time.
static PROVIDER: LazyLock<CryptoProvider> = LazyLock::new(|| CryptoProvider {
    verifier_factory: |_, key| {
        let key = key.try_get_as_bytes()?.try_into().map_err(|_| ErrorKind::InvalidKeyFormat)?;
        Ok(Box::new(Ed25519(PublicKey(key))))
    },
    ..aws_lc::DEFAULT_PROVIDER.clone()
});

struct Ed25519(PublicKey);

impl signature::Verifier<Vec<u8>> for Ed25519 {
    fn verify(&self, message: &[u8], signature: &Vec<u8>) -> Result<(), signature::Error> {
        let holds = signature[..].try_into().is_ok_and(|it| Zip215::has_signed(&self.0, message, &Signature(it)));
        holds.then_some(()).ok_or_else(signature::Error::new)
    }
}

impl JwtVerifier for Ed25519 {
    fn algorithm(&self) -> Algorithm {
        Algorithm::EdDSA
    }
}

/// It leaves `exp` to its caller, who must look at that on every use.
pub struct Verifier {
    key: DecodingKey,
    rules: Validation,
}

impl Verifier {
    pub fn new(issuer: &str, key: PublicKey, network: NetworkId) -> Self {
        // It fails only if it has been done.
        let _ = PROVIDER.install_default();
        let mut rules = Validation { validate_exp: false, validate_nbf: true, ..Validation::new(Algorithm::EdDSA) };
        rules.set_required_spec_claims(&["iss", "aud"]);
        rules.set_issuer(&[issuer]);
        rules.set_audience(&[network]);
        Self { key: DecodingKey::from_ed_der(&key.0), rules }
    }

    pub fn open<T: DeserializeOwned>(&self, jwt: &[u8]) -> Result<T, String> {
        jsonwebtoken::decode(jwt.trim_ascii(), &self.key, &self.rules).map(|it| it.claims).map_err(explain)
    }
}

/// Whom it names, which says only with which key to verify it.
pub(crate) fn alleged_issuer(jwt: &[u8]) -> Result<String, String> {
    #[derive(Deserialize)]
    struct Alleged {
        iss: String,
    }
    jsonwebtoken::dangerous::insecure_decode_claims(jwt).map(|Alleged { iss }| iss).map_err(explain)
}

fn explain(error: Error) -> String {
    match error.kind() {
        ErrorKind::InvalidSignature => "its signature is not its issuer's".into(),
        ErrorKind::InvalidAlgorithm => "it is not signed with EdDSA".into(),
        ErrorKind::InvalidAudience => "it is for another network".into(),
        ErrorKind::InvalidIssuer => "it is another issuer's".into(),
        ErrorKind::ImmatureSignature => "it is not valid yet".into(),
        ErrorKind::InvalidToken => "it is not a whole JWT".into(),
        _ => format!("it is malformed ({})", protocol::gist(error)),
    }
}
