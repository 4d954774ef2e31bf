//! Who may do what: bearer tokens, each with its scopes. The file holds only their hashes, so it is no secret.

use crate::Gateway;
use crate::problem::{Kind, Problem};
use axum::extract::FromRequestParts;
use axum::http::{HeaderMap, header, request::Parts};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use protocol::{Address, Hash};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};
use std::sync::{Arc, RwLock};
use std::time::Duration;
use std::{fmt, fs, io};

const LOCK_PATIENCE: Duration = Duration::from_secs(10);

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
        match text.split_once(':') {
            None if text == "pay" => Ok(Self::Pay),
            None if text == "operate" => Ok(Self::Operate),
            Some(("balance", account)) => whose(account).map(Self::Balance),
            Some(("history", account)) => whose(account).map(Self::History),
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

/// The file of tokens, by their holders' names.
#[derive(Default, Serialize, Deserialize)]
pub struct Tokens(BTreeMap<String, Token>);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Token {
    sha256: Hash,
    scopes: Vec<Scope>,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot use the tokens in {}: {why}", path.display())]
pub struct BadTokens {
    path: PathBuf,
    why: io::Error,
}

impl Tokens {
    /// A file that does not exist holds none.
    pub fn load(path: &Path) -> Result<Self, BadTokens> {
        let loaded = match input::read_text(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self::default()),
            text => text.and_then(|text| Ok(serde_json::from_str(&text)?)),
        };
        loaded.map_err(|why| BadTokens { path: path.into(), why })
    }

    /// Changes the file whole or not at all, and one writer at a time.
    pub fn edit<T>(path: &Path, change: impl FnOnce(&mut Self) -> T) -> Result<T, BadTokens> {
        let failed = |why| BadTokens { path: path.into(), why };
        let folder = std::path::absolute(path).map_err(failed)?.with_file_name("");
        let folder = client::lock_folder(&folder, LOCK_PATIENCE).map_err(failed)?;
        let mut tokens = Self::load(path)?;
        let changed = change(&mut tokens);
        let (next, text) =
            (path.with_extension("new"), serde_json::to_string_pretty(&tokens).expect("tokens are JSON"));
        let written = fs::write(&next, text + "\n").and_then(|()| fs::File::open(&next)?.sync_all());
        written.and_then(|()| fs::rename(&next, path)).and_then(|()| folder.sync_all()).map_err(failed)?;
        Ok(changed)
    }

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

    pub fn remove(&mut self, name: &str) -> bool {
        self.0.remove(name).is_some()
    }

    pub fn list(&self) -> impl Iterator<Item = (&str, &[Scope])> {
        self.0.iter().map(|(name, token)| (name.as_str(), token.scopes.as_slice()))
    }
}

fn digest(secret: &[u8]) -> Hash {
    Hash(Sha256::digest(secret).into())
}

pub struct Access {
    file: PathBuf,
    anonymous: Arc<[Scope]>,
    tokens: RwLock<HashMap<Hash, Granted>>,
}

/// The name of a token.
pub(crate) type Holder = Arc<str>;
type Granted = (Holder, Arc<[Scope]>);

impl Access {
    /// Everybody has the `anonymous` scopes, with a token or without.
    pub fn new(file: PathBuf, anonymous: Vec<Scope>) -> Result<Self, BadTokens> {
        let access = Self { file, anonymous: anonymous.into(), tokens: RwLock::default() };
        access.reload().map(|()| access)
    }

    pub fn admits_nobody(&self) -> bool {
        self.anonymous.is_empty() && self.tokens.read().expect("nothing panics under this lock").is_empty()
    }

    /// A file that cannot be used changes nothing.
    pub(crate) fn reload(&self) -> Result<(), BadTokens> {
        let granted = |(name, token): (String, Token)| {
            (token.sha256, (name.into(), [&token.scopes[..], &self.anonymous].concat().into()))
        };
        let tokens = Tokens::load(&self.file)?.0.into_iter().map(granted).collect();
        let old = std::mem::replace(&mut *self.tokens.write().expect("nothing panics under this lock"), tokens);
        // Only now, so that no request waits for it.
        drop(old);
        Ok(())
    }

    /// The holder and the scopes of a request's token, if that is known here.
    pub(crate) fn identify(&self, headers: &HeaderMap) -> Option<Granted> {
        let bearer = headers.get(header::AUTHORIZATION)?.as_bytes().split_at_checked(7);
        let (_, secret) = bearer.filter(|(scheme, _)| scheme.eq_ignore_ascii_case(b"bearer "))?;
        self.tokens.read().expect("nothing panics under this lock").get(&digest(secret)).cloned()
    }

    pub(crate) fn file(&self) -> &Path {
        &self.file
    }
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
            if access.anonymous.is_empty() {
                return Err(Problem::new(Kind::Unauthorized, "send a token in the header `Authorization: Bearer …`"));
            }
            return Ok(Self { scopes: access.anonymous.clone(), holder: None });
        }
        match access.identify(&parts.headers) {
            Some((holder, scopes)) => Ok(Self { scopes, holder: Some(holder) }),
            None => Err(Problem::new(Kind::Unauthorized, "the bearer token is not known here, or was removed")),
        }
    }
}
