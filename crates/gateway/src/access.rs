//! Who is calling: the holder of a token, a device with a credential, a rider, or nobody known.

use crate::Gateway;
use crate::credentials::{Credentials, MAX_CREDENTIAL_BYTES, alleged_issuer};
use crate::grant::{Grant, Scope};
use crate::json::Outcome;
use crate::listing::BadListing;
use crate::problem::{Kind, Problem};
use crate::riders::{Rider, Riders};
use crate::server::Request;
use crate::tokens::{Token, Tokens, digest};
use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use client::Unknown;
use foldhash::HashMap;
use protocol::{Address, Amount, Hash, NetworkId, PublicKey, Transaction};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Release};
use std::sync::{Arc, Mutex, RwLock};
use std::time::Duration;

pub struct Access {
    file: PathBuf,
    /// Whether the file of tokens must exist, and that of issuers.
    required: [bool; 2],
    anonymous: Arc<Grant>,
    tokens: RwLock<HashMap<Hash, Caller>>,
    pub(crate) tokens_checksum: Arc<AtomicU32>,
    /// Whether some gate needs no credential to pay, or to report a fare.
    pub(crate) has_other_gates: Arc<AtomicBool>,
    /// The scopes of tokens, and of everybody, for reporting fares.
    pub(crate) refund_scopes: Arc<Mutex<Vec<Scope>>>,
    pub(crate) credentials: Option<Arc<Credentials>>,
    pub(crate) riders: Option<Riders>,
    /// Why a file could not be read last time. A token or an issuer that it no longer lists may then still work.
    pub(crate) flaw: Arc<Mutex<Option<String>>>,
}

/// The name of a token, or a credential's `DEVICE@ISSUER`.
pub(crate) type Holder = Arc<str>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Refusal {
    Unauthorized(String),
    /// P22: too many credentials wait to be verified.
    Busy,
    /// P21: another gateway may have the list, so the device is not told that its credential is bad.
    NoRevocations,
    /// P23: it could not be read whether a rider's card is open.
    Unread(Unknown),
}

impl Refusal {
    pub fn because(why: impl Into<String>) -> Self {
        Self::Unauthorized(why.into())
    }
}

impl From<Refusal> for Problem {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Unauthorized(why) => Self::new(Kind::Unauthorized, why),
            Refusal::Unread(why) => why.into(),
            Refusal::NoRevocations => {
                let why = "this gateway has no valid revocation list of the credential's issuer. Its log says why";
                Self::new(Kind::Unknown, why).with_outcome(Outcome::Unknown)
            }
            Refusal::Busy => Self::unknown_outcome(Unknown::Overloaded),
        }
    }
}

impl Access {
    /// Everybody has the `anonymous` scopes, with a token or without.
    pub fn new(file: PathBuf, anonymous: Vec<Scope>) -> Result<Self, BadListing> {
        let anonymous = Grant::of(anonymous).into();
        let access = Self {
            file,
            required: [false; 2],
            anonymous,
            tokens: RwLock::default(),
            tokens_checksum: Arc::default(),
            has_other_gates: Arc::default(),
            refund_scopes: Arc::default(),
            credentials: None,
            riders: None,
            flaw: Arc::default(),
        };
        access.reload().map(|()| access)
    }

    /// Also admits the devices of the issuers in `file`, and keeps their revocation lists in the folder `lists`. It
    /// waits for one attempt to fetch each list, since the one that it has kept may be old.
    pub fn with_issuers(self, file: PathBuf, lists: PathBuf, network: NetworkId) -> Result<Self, BadListing> {
        let credentials = Credentials::start(file, lists, network, self.anonymous.scopes.clone())?;
        Ok(Self { credentials: Some(credentials), ..self })
    }

    /// It is then not ready while such a file is missing, as after a restart without its mount.
    pub fn requiring(self, tokens: bool, issuers: bool) -> Self {
        let access = Self { required: [tokens, issuers], ..self };
        // A failure is kept as the flaw.
        let _ = access.reload();
        access
    }

    /// Also admits riders.
    pub fn with_riders(self, network: NetworkId) -> Self {
        Self { riders: Some(Riders::new(network)), ..self }
    }

    pub(crate) fn lets_anyone(&self, scope: Scope) -> bool {
        self.anonymous.has(scope)
    }

    pub fn admits_nobody(&self) -> bool {
        self.riders.is_none()
            && self.anonymous.scopes.is_empty()
            && self.tokens.read().expect("nothing panics under this lock").is_empty()
            && !self.credentials.as_ref().is_some_and(|it| it.has_issuers())
    }

    /// A file that cannot be used changes nothing, and does not hold up the other.
    pub(crate) fn reload(&self) -> Result<(), BadListing> {
        let loaded = self
            .reload_tokens()
            .and(self.credentials.as_ref().map_or(Ok(()), |it| it.reload(self.required[1]).map(drop)));
        *self.flaw.lock().expect("nothing panics under this lock") = loaded.as_ref().err().map(BadListing::to_string);
        loaded
    }

    fn reload_tokens(&self) -> Result<(), BadListing> {
        let granted = |(name, token): (String, Token)| {
            let grant = Grant::of([&token.scopes[..], &self.anonymous.scopes].concat()).into();
            (token.sha256, Caller { grant, holder: Some(name.into()), rider: None, reserved: Duration::ZERO })
        };
        let had_tokens = !self.tokens.read().expect("nothing panics under this lock").is_empty();
        let tokens = Tokens::reload(&self.file, had_tokens || self.required[0])?;
        let mut scopes = tokens.0.values().flat_map(|it| &it.scopes).chain(&self.anonymous.scopes);
        *self.refund_scopes.lock().expect("nothing panics under this lock") =
            scopes.clone().copied().filter(|it| matches!(it, Scope::Refund(_))).collect();
        self.has_other_gates.store(scopes.any(|it| matches!(it, Scope::Pay | Scope::Refund(_))), Release);
        let (checksum, tokens) = (tokens.checksum(), tokens.0.into_iter().map(granted).collect());
        let old = std::mem::replace(&mut *self.tokens.write().expect("nothing panics under this lock"), tokens);
        self.tokens_checksum.store(checksum, Release);
        // Only now, so that no request waits for it.
        drop(old);
        Ok(())
    }

    /// Whoever sends this `Authorization`, or none. It waits only if a signature must be checked.
    pub(crate) async fn admit(&self, authorization: Option<&[u8]>) -> Result<Caller, Refusal> {
        let anonymous = |rider| Caller { grant: self.anonymous.clone(), holder: None, rider, reserved: Duration::ZERO };
        let Some(authorization) = authorization else {
            if self.anonymous.scopes.is_empty() {
                return Err(Refusal::because("send a token in the header `Authorization: Bearer …`"));
            }
            return Ok(anonymous(None));
        };
        let secret = secret_in(authorization).ok_or_else(not_one_bearer)?;
        let hash = digest(secret);
        if let Some(caller) = self.tokens.read().expect("nothing panics under this lock").get(&hash) {
            return Ok(caller.clone());
        }
        let unknown = || Refusal::because("the bearer token is not known here, or was removed");
        // A JWT has dots, and a token has none.
        if !secret.contains(&b'.') {
            return Err(unknown());
        }
        if secret.len() > MAX_CREDENTIAL_BYTES {
            return Err(Refusal::because(format!("a credential has at most {MAX_CREDENTIAL_BYTES} bytes")));
        }
        let credentials = self.credentials.as_ref();
        if let Some(cached) = credentials.and_then(|it| it.cached(&hash)) {
            return cached;
        }
        let is_listed = |name: &str| credentials.is_some_and(|it| it.knows(name));
        let rider = |name: String| name.parse::<PublicKey>().ok().filter(|_| !is_listed(&name));
        // Boxed, since every fare would carry their state.
        match (alleged_issuer(secret).ok().and_then(rider), &self.riders) {
            (Some(key), Some(riders)) => Ok(anonymous(Some(Box::pin(riders.verify(secret.into(), key)).await?.into()))),
            (Some(_), None) => Err(Refusal::because("this gateway takes no rider's JWT: it runs without --riders")),
            (None, _) => Box::pin(credentials.ok_or_else(unknown)?.verify(secret.into())).await,
        }
    }

    pub(crate) async fn identify(&self, request: &Request) -> Result<Caller, Refusal> {
        let mut shown = request.values("authorization");
        let (authorization, None) = (shown.next(), shown.next()) else { return Err(not_one_bearer()) };
        self.admit(authorization).await
    }

    pub(crate) fn files(&self) -> [Option<&Path>; 2] {
        [Some(&self.file), self.credentials.as_ref().map(|it| it.file.as_path())]
    }
}

fn not_one_bearer() -> Refusal {
    Refusal::because("send one header `Authorization`, with `Bearer` and then the token")
}

fn secret_in(authorization: &[u8]) -> Option<&[u8]> {
    let (scheme, rest) = authorization.split_at_checked("bearer".len())?;
    let is_bearer = scheme.eq_ignore_ascii_case(b"bearer") && rest.first()?.is_ascii_whitespace();
    is_bearer.then(|| rest.trim_ascii())
}

/// Whoever sent the request. One who could do nothing is refused before the rest of it is looked at.
#[derive(Clone, Debug)]
pub(crate) struct Caller {
    pub grant: Arc<Grant>,
    pub holder: Option<Holder>,
    pub rider: Option<Arc<Rider>>,
    /// So much of the request's `wait_ms` goes into judging it, before and after its route.
    pub reserved: Duration,
}

impl Caller {
    pub fn may(&self, wanted: Scope) -> bool {
        self.grant.has(wanted)
    }

    pub fn require(&self, wanted: Scope) -> Result<(), Problem> {
        if self.may(wanted) { Ok(()) } else { Err(self.lacks(&wanted.to_string())) }
    }

    /// P20, P23.
    pub fn require_may_submit(&self, signed: &Transaction) -> Result<(), Problem> {
        if self.rider.as_ref().is_some_and(|rider| rider.has_signed(signed)) {
            return Ok(());
        }
        self.require(Scope::Pay)?;
        self.grant.permits_submitting(signed).map_err(beyond_credential)
    }

    /// P20: a credential's bounds hold for the fares that it reports, as for those that it pays.
    pub fn require_refunding(&self, merchant: Address, amount: Amount) -> Result<(), Problem> {
        self.grant.permits(&[(Some(merchant), amount)]).map_err(beyond_credential)
    }

    /// Whether it may see some account's history.
    pub fn require_any_history(&self) -> Result<(), Problem> {
        let has_any = self.grant.scopes.iter().any(|scope| matches!(scope, Scope::History(_)));
        if has_any { Ok(()) } else { Err(self.lacks("pay, or history of the payer or the payee")) }
    }

    pub fn lacks(&self, scope: &str) -> Problem {
        let kind = if self.holder.is_some() || self.rider.is_some() { Kind::Forbidden } else { Kind::Unauthorized };
        Problem::new(kind, format!("this needs a token with the scope {scope}; ask the gateway's operator for one"))
    }
}

impl FromRequestParts<Arc<Gateway>> for Caller {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &Arc<Gateway>) -> Result<Self, Problem> {
        Ok(parts.extensions.get::<Result<Self, Refusal>>().expect("`Desk::answer` has identified it").clone()?)
    }
}

fn beyond_credential(what: String) -> Problem {
    Problem::new(Kind::Forbidden, format!("this credential does not allow {what}"))
}
