//! Who may do what: bearer tokens, each with its scopes.

use crate::Gateway;
use crate::problem::{Kind, Problem};
use crate::tokens::{BadTokens, Token, Tokens, digest};
use axum::extract::FromRequestParts;
use axum::http::{HeaderMap, header, request::Parts};
use protocol::{Address, Hash};
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, RwLock};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Scope {
    Pay,
    /// Of one account, or of all.
    Balance(Option<Address>),
    History(Option<Address>),
    Operate,
}

impl Scope {
    fn grants(self, wanted: Self) -> bool {
        let is_wider =
            matches!((self, wanted), (Self::Balance(None), Self::Balance(_)) | (Self::History(None), Self::History(_)));
        is_wider || self == wanted
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let whose = |account: &Option<Address>| account.map_or("all".into(), |account| account.to_string());
        match self {
            Self::Pay => f.write_str("pay"),
            Self::Balance(account) => write!(f, "balance:{}", whose(account)),
            Self::History(account) => write!(f, "history:{}", whose(account)),
            Self::Operate => f.write_str("operate"),
        }
    }
}

impl std::str::FromStr for Scope {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let whose =
            |text: &str| (text != "all").then(|| text.parse::<Address>()).transpose().map_err(|why| why.to_string());
        let text = text.trim().to_ascii_lowercase();
        match text.split_once(':') {
            None if text == "pay" => Ok(Self::Pay),
            None if text == "operate" => Ok(Self::Operate),
            Some(("balance", account)) => whose(account.trim()).map(Self::Balance),
            Some(("history", account)) => whose(account.trim()).map(Self::History),
            _ => {
                Err("the scopes are pay, balance:ADDRESS, balance:all, history:ADDRESS, history:all and operate".into())
            }
        }
    }
}

impl TryFrom<String> for Scope {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Scope> for String {
    fn from(scope: Scope) -> Self {
        scope.to_string()
    }
}

pub struct Access {
    file: PathBuf,
    anonymous: Arc<[Scope]>,
    tokens: RwLock<HashMap<Hash, Granted>>,
    /// Why the file could not be read last time. A token that it no longer lists may then still work.
    pub(crate) flaw: Arc<Mutex<Option<String>>>,
}

/// The name of a token.
pub(crate) type Holder = Arc<str>;
type Granted = (Holder, Arc<[Scope]>);

impl Access {
    /// Everybody has the `anonymous` scopes, with a token or without.
    pub fn new(file: PathBuf, anonymous: Vec<Scope>) -> Result<Self, BadTokens> {
        let access = Self { file, anonymous: anonymous.into(), tokens: RwLock::default(), flaw: Arc::default() };
        access.reload().map(|()| access)
    }

    pub fn admits_nobody(&self) -> bool {
        self.anonymous.is_empty() && self.tokens.read().expect("nothing panics under this lock").is_empty()
    }

    /// A file that cannot be used changes no token.
    pub(crate) fn reload(&self) -> Result<(), BadTokens> {
        let granted = |(name, token): (String, Token)| {
            (token.sha256, (name.into(), [&token.scopes[..], &self.anonymous].concat().into()))
        };
        let loaded = Tokens::load(&self.file);
        *self.flaw.lock().expect("nothing panics under this lock") = loaded.as_ref().err().map(BadTokens::to_string);
        let tokens = loaded?.0.into_iter().map(granted).collect();
        let old = std::mem::replace(&mut *self.tokens.write().expect("nothing panics under this lock"), tokens);
        // Only now, so that no request waits for it.
        drop(old);
        Ok(())
    }

    /// The holder and the scopes of a request's token, if that is known here.
    pub(crate) fn identify(&self, headers: &HeaderMap) -> Option<Granted> {
        self.granted(bearer(headers)?)
    }

    /// Whoever sends this `Authorization`, or none. None if they could do nothing.
    pub(crate) fn caller(&self, authorization: Option<&[u8]>) -> Option<Caller> {
        let Some(authorization) = authorization else {
            return (!self.anonymous.is_empty()).then(|| Caller { scopes: self.anonymous.clone(), holder: None });
        };
        self.granted(secret_in(authorization)?).map(|(holder, scopes)| Caller { scopes, holder: Some(holder) })
    }

    fn granted(&self, secret: &[u8]) -> Option<Granted> {
        self.tokens.read().expect("nothing panics under this lock").get(&digest(secret)).cloned()
    }

    pub(crate) fn file(&self) -> &Path {
        &self.file
    }
}

/// None unless there is one `Authorization`, with that scheme.
fn bearer(headers: &HeaderMap) -> Option<&[u8]> {
    let mut values = headers.get_all(header::AUTHORIZATION).iter();
    secret_in(values.next()?.as_bytes()).filter(|_| values.next().is_none())
}

fn secret_in(authorization: &[u8]) -> Option<&[u8]> {
    let (scheme, rest) = authorization.split_at_checked("bearer".len())?;
    let is_bearer = scheme.eq_ignore_ascii_case(b"bearer") && rest.first()?.is_ascii_whitespace();
    is_bearer.then(|| rest.trim_ascii())
}

/// Whoever sent the request. One who could do nothing is refused before the rest of it is looked at.
pub(crate) struct Caller {
    scopes: Arc<[Scope]>,
    pub holder: Option<Holder>,
}

impl Caller {
    pub fn may(&self, wanted: Scope) -> bool {
        self.scopes.iter().any(|scope| scope.grants(wanted))
    }

    pub fn require(&self, wanted: Scope) -> Result<(), Problem> {
        if self.may(wanted) { Ok(()) } else { Err(self.lacks(&wanted.to_string())) }
    }

    /// Whether it may see some account's history.
    pub fn require_any_history(&self) -> Result<(), Problem> {
        let has_any = self.scopes.iter().any(|scope| matches!(scope, Scope::History(_)));
        if has_any { Ok(()) } else { Err(self.lacks("pay, or history of the payer or the payee")) }
    }

    pub fn lacks(&self, scope: &str) -> Problem {
        let kind = if self.holder.is_some() { Kind::Forbidden } else { Kind::Unauthorized };
        Problem::new(kind, format!("this needs a token with the scope {scope}; ask the gateway's operator for one"))
    }
}

impl FromRequestParts<Arc<Gateway>> for Caller {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, gateway: &Arc<Gateway>) -> Result<Self, Problem> {
        let access = &gateway.access;
        if !parts.headers.contains_key(header::AUTHORIZATION) {
            let hint = "send a token in the header `Authorization: Bearer …`";
            return access.caller(None).ok_or_else(|| Problem::new(Kind::Unauthorized, hint));
        }
        match access.identify(&parts.headers) {
            Some((holder, scopes)) => Ok(Self { scopes, holder: Some(holder) }),
            None if bearer(&parts.headers).is_none() => Err(Problem::new(
                Kind::Unauthorized,
                "send one header `Authorization`, with `Bearer` and then the token",
            )),
            None => Err(Problem::new(Kind::Unauthorized, "the bearer token is not known here, or was removed")),
        }
    }
}
