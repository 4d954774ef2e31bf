//! One gateway, and the connection that a gate keeps to it. Nothing that comes back is believed here.

use crate::gate::hedge::{HEDGE_AFTER, HEDGED_AFTER, STALLED};
use crate::outgoing::{agent_config, base_url};
use anyhow::{Context, Result};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use protocol::{Transaction, codec};
use serde_json::{Value, json};
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};
use ureq::http::{Response, Uri, header::RETRY_AFTER};
use ureq::unversioned::resolver::{DefaultResolver, ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::{DefaultConnector, NextTimeout};
use ureq::{Agent, Body, RequestBuilder};

/// How long a gateway may keep a rider waiting.
pub(super) const PATIENCE: Duration = Duration::from_secs(1);
/// For its answer to reach us, beyond that.
pub(super) const SLACK: Duration = Duration::from_secs(1);
/// A gateway closes a connection after 120 s.
const LONGEST_IDLE: Duration = Duration::from_secs(110);

pub(super) struct Gateway {
    pub url: String,
    agent: Agent,
    authorization: String,
    addresses: Addresses,
    /// By its latest answer.
    pub stalled_percent: AtomicU8,
}

pub(super) struct Answer {
    pub status: u16,
    /// Null if it is a proxy's own page.
    pub json: Value,
    pub retry_after: Option<Duration>,
    pub hedge_after: Option<Duration>,
}

/// ureq resolves the name for every request, even on an open connection. That would add a round trip to each tap.
#[derive(Clone, Debug, Default)]
struct Addresses(Arc<(Mutex<Option<ResolvedSocketAddrs>>, AtomicBool)>);

impl Addresses {
    fn doubt(&self) {
        self.0.1.store(true, Relaxed);
    }
}

impl Resolver for Addresses {
    fn resolve(
        &self,
        uri: &Uri,
        config: &ureq::config::Config,
        timeout: NextTimeout,
    ) -> Result<ResolvedSocketAddrs, ureq::Error> {
        let (known, is_in_doubt) = &*self.0;
        let known = || known.lock().expect("nothing panics under this lock");
        let earlier = known().clone();
        if let Some(earlier) = earlier.as_ref().filter(|_| !is_in_doubt.swap(false, Relaxed)) {
            return Ok(earlier.clone());
        }
        let found = DefaultResolver::default().resolve(uri, config, timeout).or_else(|why| earlier.ok_or(why))?;
        Ok(known().insert(found).clone())
    }
}

impl Gateway {
    pub fn new(url: &str, bearer: &str) -> io::Result<Self> {
        // A redirect would take the fare to an address that the name does not have.
        let config = agent_config(url, PATIENCE + SLACK).max_redirects(0);
        let config = config.max_idle_age(LONGEST_IDLE).max_idle_connections_per_host(2).build();
        let (addresses, authorization) = (Addresses::default(), format!("Bearer {}", bearer.trim()));
        let agent = Agent::with_parts(config, DefaultConnector::default(), addresses.clone());
        let url = base_url("a gateway", url)?;
        Ok(Self { url, agent, authorization, addresses, stalled_percent: 0.into() })
    }

    /// The next request looks its name up again.
    pub fn doubt_addresses(&self) {
        self.addresses.doubt();
    }

    pub fn send(&self, fare: &Transaction, wait: Duration, hedged_after: Option<Duration>) -> Result<Answer> {
        let request = self.agent.post(self.url_of(path_of(fare), wait)).header("Prefer", "return=minimal");
        let request =
            hedged_after.into_iter().fold(request, |it, after| it.header(HEDGED_AFTER, after.as_millis().to_string()));
        self.read(self.with_headers(request).send(json!({ "bytes": BASE64.encode(fare.to_bytes()) }).to_string()))
    }

    pub fn look_up(&self, fare: &Transaction) -> Result<Answer> {
        let path = format!("{}/{}?expiry={}&network={}", path_of(fare), fare.id(), expiry_of(fare), fare.network());
        // A receipt shows the rider's balance, so it is only for whoever has the signed fare.
        self.ask(&path, Some(("Transfer-Signature", fare.signature().to_string())), PATIENCE)
    }

    /// M9. `fate` is `absences` or `payments`.
    pub fn attested(&self, fate: &str, fare: &Transaction) -> Result<Answer> {
        let path = format!("/v1/accounts/{}/{fate}/{}?expiry={}", fare.account(), fare.id(), expiry_of(fare));
        self.ask(&path, (fate == "payments").then(|| ("Signed-Bytes", BASE64.encode(fare.to_bytes()))), PATIENCE)
    }

    pub fn get(&self, path: &str) -> Result<Value> {
        Ok(self.ask(path, None, PATIENCE)?.json)
    }

    pub fn ask(&self, path: &str, header: Option<(&str, String)>, wait: Duration) -> Result<Answer> {
        let request = self.with_headers(self.agent.get(self.url_of(path, wait)));
        self.read(header.into_iter().fold(request, |it, (name, value)| it.header(name, value)).call())
    }

    fn url_of(&self, path: &str, wait: Duration) -> String {
        format!("{}{path}{}wait_ms={}", self.url, if path.contains('?') { '&' } else { '?' }, wait.as_millis())
    }

    /// A gate reads no balance, so it keeps no read token.
    fn with_headers<B>(&self, request: RequestBuilder<B>) -> RequestBuilder<B> {
        request.header("Authorization", &self.authorization).header("Read-Token", "none")
    }

    fn read(&self, response: Result<Response<Body>, ureq::Error>) -> Result<Answer> {
        let (head, mut body) = response.inspect_err(|_| self.doubt_addresses())?.into_parts();
        let retry_after = head.headers.get(RETRY_AFTER).and_then(|it| it.to_str().ok()).and_then(|text| {
            let by_date = || httpdate::parse_http_date(text).ok()?.duration_since(SystemTime::now()).ok();
            text.trim().parse().ok().map(Duration::from_secs).or_else(by_date)
        });
        let number = |name| head.headers.get(name)?.to_str().ok()?.parse::<u64>().ok();
        self.stalled_percent.store(number(STALLED).unwrap_or(0).min(100) as u8, Relaxed);
        let hedge_after = number(HEDGE_AFTER).map(Duration::from_millis);
        let json = serde_json::from_slice(&body.read_to_vec()?).unwrap_or_default();
        Ok(Answer { status: head.status.as_u16(), json, retry_after, hedge_after })
    }
}

fn path_of(fare: &Transaction) -> &'static str {
    if let Transaction::Transfer(_) = fare { "/v1/transfers" } else { "/v1/operations" }
}

/// RFC 3339.
pub(super) fn expiry_of(fare: &Transaction) -> String {
    let stamp = i64::try_from(fare.expiry().0).ok().and_then(|micros| jiff::Timestamp::from_microsecond(micros).ok());
    format!("{:.6}", stamp.unwrap_or(jiff::Timestamp::MAX))
}

/// The look-up of an operation gives its receipt's bytes with no object around them.
pub(super) fn decode<T: borsh::BorshDeserialize>(json: &Value) -> Result<T> {
    Ok(codec::decode(&BASE64.decode(json["bytes"].as_str().or(json.as_str()).context("no bytes")?)?)?)
}
