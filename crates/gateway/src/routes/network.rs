//! M5, G1: the genesis, and all that leads from it to today's committees. None of it needs a token.

use super::asking::{Queue, ask_archive};
use crate::Gateway;
use crate::extract::{Path, Patience, Query, Wait};
use crate::json::{Bytes, Number, Reading, Shard};
use crate::problem::{Kind, Problem};
use axum::Json;
use axum::extract::State;
use axum::http::HeaderMap;
use client::{Client, Question, Read, ReadToken, Subject, Unknown};
use protocol::wire::Reply;
use protocol::{Committee, Epoch, Hash, Seat, ShardId, Verified};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, timeout};
use utoipa::{IntoParams, ToSchema};

const MAX_INTRODUCTIONS: usize = 64;
/// Before another shard is asked for its copy of the directory.
const TURN: Duration = Duration::from_millis(500);
const FETCH_PAUSE: Duration = Duration::from_millis(25);

#[derive(Serialize, ToSchema)]
pub struct Genesis {
    bytes: Bytes,
    network: String,
    /// The SHA-256 of the bytes, in hexadecimal.
    hash: String,
    /// Whether it is a demo, whose accounts' keys anyone can work out.
    derived_keys: bool,
    /// The networks whose money this one has taken over in a recovery, newest first.
    continues: Vec<String>,
}

/// Get the genesis
///
/// It is the one thing that a verifier takes on trust, so check its hash against one that you got elsewhere.
#[utoipa::path(get, path = "/v1/genesis", tag = "network",
    responses((status = 200, description = "The genesis", body = Genesis)))]
pub async fn genesis(State(gateway): State<Arc<Gateway>>) -> Json<Genesis> {
    let genesis = &*gateway.genesis;
    let (network, hash) = (genesis.network.to_string(), crate::genesis_hash(genesis).to_string());
    let continues = genesis.continues.iter().map(ToString::to_string).collect();
    Json(Genesis { bytes: Bytes::of(genesis), network, hash, derived_keys: genesis.derived_keys, continues })
}

#[derive(Serialize, ToSchema)]
pub struct Directory {
    /// Left out if it is the one that `Known-Directory` names.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    bytes: Option<Bytes>,
    version: Number,
    /// Governance first. Left out with the `bytes`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    shards: Option<Vec<Listing>>,
    /// The proof: its roots hold the directory's hash.
    reading: Reading,
}

#[derive(Serialize, ToSchema)]
struct Listing {
    shard: Shard,
    /// When its members last changed.
    epoch: Number,
    /// Of 16,384.
    buckets: u32,
    stalled: bool,
    retired: bool,
    /// By seat.
    members: Vec<Member>,
}

#[derive(Serialize, ToSchema)]
struct Member {
    key: String,
    endpoint: String,
}

/// The hash of the directory that the caller has. It is no parameter of the URL, since an earlier gateway would refuse that.
#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
#[expect(dead_code)]
pub struct KnownDirectory {
    /// The hash of the directory that the caller has, in hexadecimal. If that is the current one, only its proof is sent.
    #[param(rename = "Known-Directory", nullable = false, pattern = "^[0-9a-fA-F]{64}$")]
    hash: Option<String>,
}

type Proven = (Arc<protocol::Directory>, Verified<protocol::Reading>);

/// Callers who ask at the same time share one proof, so a million gates cost governance one reading at a time.
#[derive(Default)]
pub(crate) struct DirectoryProofs {
    /// Whoever has it asks the validators.
    turn: Mutex<()>,
    latest: watch::Sender<Option<Proven>>,
}

impl DirectoryProofs {
    async fn next(&self, client: &Client, patience: Duration) -> Result<Proven, Unknown> {
        let (deadline, mut latest) = (Instant::now() + patience, self.latest.subscribe());
        let _turn = tokio::select! {
            biased;
            _ = latest.changed() => return Ok(latest.borrow().clone().expect("only proofs are sent")),
            turn = timeout(patience, self.turn.lock()) => turn.map_err(|_| Unknown::TimedOut)?,
        };
        let proven = proven_directory(client, deadline).await?;
        self.latest.send_replace(Some(proven.clone()));
        Ok(proven)
    }
}

/// Get the directory, with its proof
///
/// It is governance's own, or another shard's copy while governance does not answer.
#[utoipa::path(get, path = "/v1/directory", tag = "network", params(Wait, KnownDirectory),
    responses(
        (status = 200, description = "Proven, and at most ten seconds old", body = Directory),
        (status = 504, description = "`unknown`: no validator gave a proof"),
    ))]
pub async fn directory(
    State(gateway): State<Arc<Gateway>>,
    Patience(patience): Patience,
    headers: HeaderMap,
) -> Result<Json<Directory>, Problem> {
    let known = headers.get("known-directory").map(|it| it.to_str().unwrap_or_default().parse::<Hash>());
    let known = known.transpose().map_err(|why| Problem::malformed("Known-Directory", why))?;
    let (directory, reading) = gateway.directory_proofs.next(&gateway.reader, patience).await?;
    let is_news = known != Some(reading.roots.directory);
    let member = |it: &protocol::Member| Member { key: it.key.to_string(), endpoint: it.endpoint.clone() };
    let listing = |committee: &Committee| Listing {
        shard: Shard(committee.shard()),
        epoch: committee.epoch.0.into(),
        buckets: directory.placement.count_of(committee.shard()) as u32,
        stalled: directory.is_stalled(committee.shard()),
        retired: directory.is_retired(committee.shard()),
        members: committee.members.iter().map(member).collect(),
    };
    let shards = is_news.then(|| directory.committees.iter().map(listing).collect());
    let (bytes, version) = (is_news.then(|| Bytes::of(&*directory)), directory.version.into());
    Ok(Json(Directory { bytes, version, shards, reading: (&reading).into() }))
}

/// A reading that shows a newer directory makes the client fetch it, so the two soon match. One that shows an older may
/// never match: governance can fall silent before its last change has reached any shard. So once each shard has had its
/// turn, a shard's older copy will do.
async fn proven_directory(client: &Client, deadline: Instant) -> Result<Proven, Unknown> {
    let shards: Vec<_> = client.directory().await?.shards().collect();
    let patience = || TURN.min(deadline.saturating_duration_since(Instant::now()));
    let (mut turn, mut seat) = (0, Seat::new(0));
    loop {
        let shard = shards[turn % shards.len()];
        let read = client.read(Subject::Counts(shard), &mut ReadToken::default(), patience()).await;
        let directory = client.directory().await?;
        match read {
            Ok(read) if read.reading.roots.directory == directory.hash() => return Ok((directory, read.reading)),
            _ if Instant::now() >= deadline => return Err(read.err().unwrap_or(Unknown::TimedOut)),
            Ok(read) if read.reading.at.header.directory_version > directory.version => {}
            Ok(read) if turn >= shards.len() && shard != ShardId::GOVERNANCE => {
                let answer = client.ask(shard, seat, Question::Directory, patience()).await;
                if let Ok(Reply::Directory { directory: copy, .. }) = answer
                    && copy.hash() == read.reading.roots.directory
                {
                    return Ok((Arc::new(*copy), read.reading));
                }
                // Any two seats of each shard may be silent, but not the first three of one.
                seat = seat.after(1);
                turn += usize::from(seat == Seat::new(0));
            }
            _ => turn += 1,
        }
        sleep(FETCH_PAUSE).await;
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Known {
    /// The latest epoch whose committee the caller knows.
    #[serde(default)]
    #[param(required = false, value_type = Number)]
    after: u64,
}

#[derive(Serialize, ToSchema)]
pub struct Introductions {
    /// Oldest first.
    introductions: Vec<Introduction>,
}

/// The proof of a committee: by its predecessor, or by governance for a shard that is new or was rescued.
#[derive(Serialize, ToSchema)]
struct Introduction {
    bytes: Bytes,
    epoch: Number,
    /// Their keys, by seat.
    members: Vec<String>,
}

/// Get a shard's later committees
///
/// Ask when a receipt or a reading names signers that you do not know, and again from the last one until you do.
/// Epochs in which no key changed may be left out.
#[utoipa::path(get, path = "/v1/shards/{shard}/committees", tag = "network",
    params(("shard" = Shard, Path), Known, Wait),
    responses(
        (status = 200, description = "Some of those that follow, or none if no more are known", body = Introductions),
        (status = 404, description = "`not-found`: the network has no such shard"),
        (status = 504, description = "`unknown`: the shard did not answer, and no later committee is known here"),
    ))]
pub async fn committees(
    State(gateway): State<Arc<Gateway>>,
    Path(Shard(shard)): Path<Shard>,
    Query(Known { after }): Query<Known>,
    Patience(patience): Patience,
) -> Result<Json<Introductions>, Problem> {
    let show = |introduction: &protocol::Introduction| Introduction {
        bytes: Bytes::of(introduction),
        epoch: introduction.committee().epoch.0.into(),
        members: introduction.committee().keys().iter().map(ToString::to_string).collect(),
    };
    let found = introductions(&gateway, shard, Epoch(after), patience).await.map_err(shard_problem)?;
    Ok(Json(Introductions { introductions: found.iter().take(MAX_INTRODUCTIONS).map(show).collect() }))
}

/// From the cheapest source that has any. Only the archive can have those of a shard that has retired.
async fn introductions(
    gateway: &Gateway,
    shard: ShardId,
    known: Epoch,
    patience: Duration,
) -> Result<Vec<protocol::Introduction>, Unknown> {
    for client in [gateway.payers.client(shard), &gateway.reader] {
        let found = client.introductions(shard, known).await?;
        if !found.is_empty() {
            return Ok(found);
        }
    }
    // A database that does not answer must leave time to ask the shard.
    let (started, is_retired) = (Instant::now(), gateway.reader.directory().await?.is_retired(shard));
    let share = if is_retired { patience } else { Duration::ZERO };
    let archived = ask_archive(gateway, Queue::LookUps, share, move |it| it.introductions(shard, known)).await;
    match archived {
        Ok(found) if !found.is_empty() => return Ok(found),
        Err(_) if is_retired && gateway.archive.is_some() => return Err(Unknown::TimedOut),
        _ if is_retired => {}
        _ => {
            let left = patience.saturating_sub(started.elapsed()).max(patience / 2);
            read_shard(&gateway.reader, shard, &mut ReadToken::default(), left).await?;
        }
    }
    gateway.reader.introductions(shard, known).await
}

/// The caller may have heard of a new shard through another gateway, before this one has. Only governance can say that
/// there is none: a shard's copy of the directory may lack it.
pub(super) async fn read_shard(
    client: &Client,
    shard: ShardId,
    token: &mut ReadToken,
    patience: Duration,
) -> Result<Read, Unknown> {
    let deadline = Instant::now() + patience;
    while client.directory().await?.committee(shard).is_none() {
        if proven_directory(client, deadline).await?.1.at.header.shard == ShardId::GOVERNANCE {
            break;
        }
    }
    client.read(Subject::Counts(shard), token, deadline.saturating_duration_since(Instant::now())).await
}

pub(super) fn shard_problem(unknown: Unknown) -> Problem {
    if let Unknown::NoSuchShard(_) = unknown { Problem::new(Kind::NotFound, unknown) } else { unknown.into() }
}
