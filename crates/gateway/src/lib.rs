//! Ridgeline over HTTP and JSON. `docs/gateway.md` is the manual.
//!
//! A gateway keeps nothing of its callers, and holds no wallet's key. Every answer that matters comes with its proof, so it need not
//! be trusted either: at worst it can withhold.

mod access;
#[cfg(test)]
mod cases;
pub mod credentials;
mod desk;
mod extract;
mod fares;
mod grant;
mod hedges;
mod json;
mod listing;
mod origin;
mod pages;
mod payers;
mod problem;
mod riders;
mod routes;
mod server;
mod stalls;
mod survey;
mod threads;
mod tokens;
mod watch;

pub use access::Access;
pub use client::outgoing_tls;
pub use grant::{Grant, Scope};
pub use listing::BadListing;
pub use origin::Origin;
pub use pages::{BadPages, Pages};
pub use routes::events::EventPage;
pub use routes::openapi;
pub use routes::unused_fares::Refunds;
pub use server::{BadTls, DEFAULT_IDLE_TIMEOUT, DEFAULT_STOP_DELAY, Listener, Tls};
pub use threads::default_cores;
pub use tokens::{Token, Tokens};

use archive::{Archive, Witnesses};
use client::{Client, Connector, Options};
use payers::Payers;
use protocol::{Genesis, Hash, ShardId, codec};
use sha2::{Digest, Sha256};
use std::io;
use std::num::NonZeroUsize;
use std::sync::Arc;
use survey::{Audits, Survey};
use threads::Threads;

/// Beyond this, a caller is told at once that the gateway is busy.
const MAX_PENDING: usize = 1 << 16;

pub struct Gateway {
    genesis: Arc<Genesis>,
    access: Access,
    threads: Threads,
    stalls: stalls::Stalls,
    fares: Arc<fares::Fares>,
    waits: hedges::Waits,
    /// For fares alone. Validators ration work by connection (M7), so no flood of reads may share their links.
    payers: Payers,
    reader: Client,
    shortener: client::TokenShortener,
    archive: Option<Archive>,
    waiting_feeds: routes::waiting_feeds::WaitingFeeds,
    directory_proofs: routes::network::DirectoryProofs,
    witnesses: Witnesses,
    counters: Arc<watch::Counters>,
    survey: Survey,
    audits: Audits,
    pages: Pages,
    stop: Arc<server::Stop>,
    refunds: Option<Arc<Refunds>>,
}

/// What a verifier pins, if it does not hold the genesis itself.
pub fn genesis_hash(genesis: &Genesis) -> Hash {
    Hash(Sha256::digest(codec::encode(genesis)).into())
}

impl Gateway {
    /// It starts threads of its own, enough to fill that many cores.
    pub fn new(
        connector: Connector,
        access: Access,
        archive: Option<Archive>,
        cores: NonZeroUsize,
    ) -> io::Result<Self> {
        let options = Options { max_pending: MAX_PENDING, ..Options::of_gateway() };
        let fares = Arc::default();
        let threads = Threads::start(cores, &fares)?;
        let payers = Payers::start(&connector, &options, &threads.paying);
        let first = threads.http[0].clone();
        let _on_it = first.enter();
        let reader = connector.connect(options);
        reader.connect(ShardId::GOVERNANCE);
        let (counters, pages) = (Arc::<watch::Counters>::default(), Pages::default());
        let survey = Survey::new(connector.clone(), counters.latest_waits.clone());
        let (genesis, audits) = (connector.genesis.clone(), Audits::new(connector));
        let witnesses = Witnesses::new(reader.clone());
        Ok(Self {
            genesis,
            access,
            stalls: stalls::Stalls::watch(threads.http.iter().chain(&threads.paying)),
            threads,
            fares,
            waits: Default::default(),
            payers,
            reader,
            shortener: Default::default(),
            archive,
            waiting_feeds: Default::default(),
            directory_proofs: Default::default(),
            witnesses,
            counters,
            survey,
            audits,
            pages,
            stop: Arc::default(),
            refunds: None,
        })
    }

    /// V4: audits need an access key that may follow, which the gateway's own need not.
    pub fn auditing_with(self, connector: Connector) -> Self {
        Self { audits: Audits::new(connector), ..self }
    }

    pub fn with_pages(self, pages: Pages) -> Self {
        Self { pages, ..self }
    }

    /// Its sessions that stay connected to validators: the payers, and then the reader.
    fn clients(&self) -> Vec<Client> {
        self.payers.clients().chain([&self.reader]).cloned().collect()
    }

    /// Makes it a merchant's refund service as well.
    pub fn with_refunds(self, refunds: Refunds) -> Self {
        Self { refunds: Some(refunds.into()), ..self }
    }

    /// Q8: what the answer to a read carries. No fare waits for this.
    async fn token_text(&self, mut token: client::ReadToken) -> String {
        Box::pin(self.shortener.shorten(&mut token, &self.reader)).await;
        token.to_string()
    }
}
