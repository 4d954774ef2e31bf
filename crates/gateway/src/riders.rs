//! P23: riders, who sign a short JWT with the key of their account or of one of its cards.
//!
//! Keys are free, so all riders have the strangers' share, and their signatures are checked one at a time on another thread.

use crate::access::{Caller, Refusal};
use crate::credentials::{Verifier, now_s};
use crate::extract::{Patience, Seen};
use crate::grant::Scope;
use crate::server::Request;
use crate::threads::Checker;
use client::{Client, ReadToken};
use protocol::{Address, Authorization, AuthorizationKind, Control, NetworkId, PublicKey, ShardId, Transaction};
use serde::Deserialize;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::{Mutex, Semaphore};

const MAX_LIFETIME_S: u64 = 300;
/// Requests whose signature is being checked; and for each shard, those whose account is being read.
const MAX_CHECKS: usize = 1024;
/// A request that is not to wait at all, or has used up its time, still needs its account read.
const LEAST_PATIENCE: Duration = Duration::from_millis(500);
/// A quarter of `wait_ms`, and at most this, is kept for judging the rider again after the route.
const MAX_RESERVE: Duration = Duration::from_secs(2);

pub(crate) struct Riders {
    network: NetworkId,
    checker: Checker,
    /// Apart, so that a stalled shard's riders take nobody else's places.
    reads: Mutex<HashMap<ShardId, Arc<Semaphore>>>,
}

/// Whoever has proved to hold `key`. That says nothing yet of its right to the account.
#[derive(Debug)]
pub(crate) struct Rider {
    account: Address,
    key: PublicKey,
}

#[derive(Deserialize)]
struct Claims {
    sub: Address,
    #[serde(deserialize_with = "crate::credentials::whole_seconds")]
    exp: u64,
}

impl Rider {
    /// The ledger judges the key's right (P8), so no fare waits for a read.
    pub fn has_signed(&self, signed: &Transaction) -> bool {
        (signed.account(), signed.signer().0) == (self.account, self.key)
    }

    async fn may_read(&self, reader: &Client, mut seen: ReadToken, deadline: Instant) -> Result<bool, Refusal> {
        let patience = deadline.saturating_duration_since(Instant::now());
        let read = reader.balance(self.account, &mut seen, patience).await.map_err(Refusal::Unread)?;
        let (now, control) = (read.reading.at.header.time, Control::of(self.account, read.authorizations()));
        let is_its_card = |it: &Authorization| {
            control.signer_of(self.account, it) == self.key && it.kind() == AuthorizationKind::Card && now <= it.until
        };
        Ok(control.key == self.key || read.authorizations().iter().any(is_its_card))
    }

    fn of(jwt: &[u8], key: PublicKey, network: NetworkId) -> Result<Self, String> {
        if !key.is_usable() {
            return Err("its key is weak or off the curve".into());
        }
        let Claims { sub, exp } = Verifier::new(&key.to_string(), key, network).open(jwt)?;
        match exp.saturating_sub(now_s()) {
            0 => Err("it has expired. Sign a new one".into()),
            1..=MAX_LIFETIME_S => Ok(Self { account: sub, key }),
            _ => Err("it must expire within 5 minutes, by the gateway's clock".into()),
        }
    }
}

fn refusal(why: &str) -> Refusal {
    Refusal::because(format!("the rider's JWT is refused: {why}"))
}

impl Riders {
    pub fn new(network: NetworkId) -> Self {
        Self { network, checker: Checker::start("riders", MAX_CHECKS), reads: Mutex::default() }
    }

    pub async fn verify(&self, jwt: Box<[u8]>, key: PublicKey) -> Result<Rider, Refusal> {
        let network = self.network;
        self.checker.run(move || Rider::of(&jwt, key, network)).await.ok_or(Refusal::Busy)?.map_err(|why| refusal(&why))
    }

    /// Lets a rider read its account, if its key is the owner's present one (C3) or an open card's. Any other caller stays as it is.
    /// The request has had `waited` of its `wait_ms`.
    pub async fn let_read(
        &self,
        mut caller: Caller,
        reader: &Client,
        request: &Request,
        waited: Duration,
    ) -> Result<Caller, Refusal> {
        let Some(rider @ &Rider { account, .. }) = caller.rider.as_deref() else { return Ok(caller) };
        let shard = reader.directory().await.map_err(Refusal::Unread)?.shard_of(&account);
        let places = self.reads.lock().await.entry(shard).or_insert_with(|| Semaphore::new(MAX_CHECKS).into()).clone();
        let _place = places.try_acquire().map_err(|_| Refusal::Busy)?;
        // If `wait_ms` or the token is malformed, the route says so.
        let (began, left) =
            (Instant::now(), Patience::in_query(&request.uri).map_or(Duration::ZERO, |it| it.0.saturating_sub(waited)));
        let deadline = began + left.max(LEAST_PATIENCE);
        let mut may_read = rider.may_read(reader, ReadToken::default(), deadline).await?;
        // Q2: that validator may lag. The token comes only now, since it can make a read wait for other shards.
        if !may_read
            && let Ok(Seen(seen)) = Seen::of(request)
            && seen != ReadToken::default()
        {
            may_read = rider.may_read(reader, seen, deadline).await?;
        }
        if !may_read {
            return Err(refusal("its key is neither the account's present key nor an open card's"));
        }
        Arc::make_mut(&mut caller.grant).scopes.extend([Scope::Balance(Some(account)), Scope::History(Some(account))]);
        caller.reserved = began.elapsed() + (left / 4).min(MAX_RESERVE);
        Ok(caller)
    }
}
