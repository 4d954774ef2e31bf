//! Device credentials (P20 to P22). `docs/credentials.md` is the manual.
//!
//! A credential's signature is checked once, on one thread behind a bounded queue, so forgeries can fill one core and
//! delay only devices that are not in the cache. Its expiry and its revocation are checked on every use.

mod issuers;
mod jwt;
mod revocations;
#[cfg(test)]
mod tests;

pub use issuers::{Issuer, Issuers};
pub use jsonwebtoken::get_current_timestamp as now_s;
pub use jwt::{Claims, MAX_CREDENTIAL_BYTES, MAX_LIST_BYTES, MAX_NAME_BYTES, RevocationList, Signer, Verifier};
pub(crate) use jwt::{alleged_issuer, whole_seconds};

use crate::access::{Caller, Refusal};
use crate::listing::BadListing;
use crate::threads::Checker;
use crate::tokens::digest;
use crate::{Grant, Scope};
use monitor::Sheet;
use protocol::{Hash, NetworkId};
use quick_cache::sync::Cache;
use revocations::{FETCH_INTERVAL, Revocations};
use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, RwLock, RwLockReadGuard, Weak, mpsc};
use std::thread;
use std::time::{Duration, Instant};

const MAX_CACHED: u64 = 2_000_000;
/// Fares wait while a shard of the cache grows, so each is small.
const CACHE_SHARDS: usize = 1024;
/// Devices with equal grants share one copy.
const MAX_SHARED_GRANTS: usize = 1 << 16;
/// About a tenth of a second's work.
const MAX_QUEUED: usize = 4096;
/// While an issuer is refused for want of its list.
const FIRST_FETCH_INTERVAL: Duration = Duration::from_secs(1);
/// A server that is down fails sooner. One that is slow must not keep the gateway from the other issuers' devices.
const START_PATIENCE: Duration = Duration::from_secs(20);

pub(crate) struct Credentials {
    pub file: PathBuf,
    lists: PathBuf,
    network: NetworkId,
    anonymous: Vec<Scope>,
    issuers: RwLock<HashMap<String, Arc<Listed>>>,
    cache: Cache<Hash, Device>,
    grants: Cache<Grant, Arc<Grant>>,
    checker: Checker,
    accepted: AtomicU64,
    refused: AtomicU64,
    busy: AtomicU64,
}

struct Listed {
    name: String,
    issuer: Issuer,
    revocations: Arc<Revocations>,
    /// Its entry has changed or gone, so what was verified under it must be verified anew.
    is_superseded: AtomicBool,
}

/// A credential whose signature and grant have been checked.
#[derive(Clone)]
struct Device {
    caller: Caller,
    issuer: Arc<Listed>,
    name: Arc<str>,
    id: Arc<str>,
    issued_s: u64,
    expiry_s: u64,
}

impl Device {
    fn admit(self) -> Result<Caller, Refusal> {
        match self.issuer.revocations.lists(&self.id, &self.name, self.issued_s) {
            _ if now_s() >= self.expiry_s => Err(refusal("it has expired. Ask its issuer for a new one".into())),
            Some(false) => Ok(self.caller),
            Some(true) => Err(refusal("it has been revoked".into())),
            None => Err(Refusal::NoRevocations),
        }
    }
}

fn refusal(why: String) -> Refusal {
    Refusal::because(format!("the credential is refused: {why}"))
}

impl Credentials {
    pub fn start(
        file: PathBuf,
        lists: PathBuf,
        network: NetworkId,
        anonymous: Vec<Scope>,
    ) -> Result<Arc<Self>, BadListing> {
        let size = quick_cache::OptionsBuilder::new().shards(CACHE_SHARDS).weight_capacity(MAX_CACHED).build();
        let this = Arc::new(Self {
            file,
            lists,
            network,
            anonymous,
            issuers: RwLock::default(),
            cache: Cache::with_options(
                size.expect("it has a size"),
                quick_cache::UnitWeighter,
                Default::default(),
                Default::default(),
            ),
            grants: Cache::new(MAX_SHARED_GRANTS),
            checker: Checker::start("credentials", MAX_QUEUED),
            accepted: AtomicU64::new(0),
            refused: AtomicU64::new(0),
            busy: AtomicU64::new(0),
        });
        let _ = this.reload(false)?.recv_timeout(START_PATIENCE);
        Ok(this)
    }

    pub fn has_issuers(&self) -> bool {
        !self.issuers().is_empty()
    }

    /// All that some issuer may grant.
    pub fn scopes(&self) -> Vec<Scope> {
        self.issuers().values().flat_map(|it| it.issuer.may_grant.scopes.clone()).collect()
    }

    /// One of them, if it has no issuer's list.
    pub fn issuer_if_all_lack_lists(&self) -> Option<String> {
        let issuers = self.issuers();
        issuers.keys().min().filter(|_| !issuers.values().any(|it| it.revocations.has_list())).cloned()
    }

    pub fn knows(&self, issuer: &str) -> bool {
        self.issuers().contains_key(issuer)
    }

    /// The channel closes once the list of each new or changed issuer has been asked for.
    pub fn reload(&self, must_exist: bool) -> Result<mpsc::Receiver<()>, BadListing> {
        let (old, (asking, asked)) = (self.issuers().clone(), mpsc::channel());
        let list = |(name, issuer): (String, Issuer)| match old.get(&name) {
            Some(same) if same.issuer == issuer => (name, same.clone()),
            earlier => (name.clone(), self.list(name, issuer, earlier.map(Arc::as_ref), &asking)),
        };
        let new: HashMap<_, _> =
            Issuers::reload(&self.file, must_exist || !old.is_empty())?.0.into_iter().map(list).collect();
        self.issuers.write().expect("nothing panics under this lock").clone_from(&new);
        for (name, earlier) in &old {
            earlier.is_superseded.store(!new.get(name).is_some_and(|it| Arc::ptr_eq(it, earlier)), Relaxed);
        }
        Ok(asked)
    }

    /// Each issuer has a thread, so that one's slow server delays no other's revocations.
    fn list(&self, name: String, issuer: Issuer, earlier: Option<&Listed>, asking: &mpsc::Sender<()>) -> Arc<Listed> {
        let revocations = earlier.filter(|it| it.issuer.key == issuer.key).map(|it| it.revocations.clone());
        let revocations = revocations.unwrap_or_else(|| {
            let file = self.lists.join(format!("{name}-{:.16}.jwt", issuer.key));
            Revocations::load(Verifier::new(&name, issuer.key, self.network), file).into()
        });
        let asking = Some(asking.clone());
        let listed = Arc::new(Listed { name, issuer, revocations, is_superseded: false.into() });
        let weak = Arc::downgrade(&listed);
        let following =
            thread::Builder::new().name("revocations".into()).spawn(move || follow_revocations(&weak, asking));
        following.expect("the system starts a thread");
        listed
    }

    /// None if it must be verified first.
    pub fn cached(&self, hash: &Hash) -> Option<Result<Caller, Refusal>> {
        let device = self.cache.get(hash).filter(|it| !it.issuer.is_superseded.load(Relaxed))?;
        Some(device.admit())
    }

    pub async fn verify(self: &Arc<Self>, jwt: Box<[u8]>) -> Result<Caller, Refusal> {
        let (this, hash) = (self.clone(), digest(&jwt));
        // A copy may have been ahead of it in the queue.
        let check = move || this.cached(&hash).unwrap_or_else(|| this.verify_now(&jwt, hash).map_err(refusal)?.admit());
        let verdict = self.checker.run(check).await.unwrap_or(Err(Refusal::Busy));
        let counter = match verdict {
            Ok(_) => &self.accepted,
            Err(Refusal::Unauthorized(_) | Refusal::NoRevocations) => &self.refused,
            Err(_) => &self.busy,
        };
        counter.fetch_add(1, Relaxed);
        verdict
    }

    fn verify_now(&self, jwt: &[u8], hash: Hash) -> Result<Device, String> {
        let issuer = self.issuers().get(&jwt::alleged_issuer(jwt)?).cloned().ok_or("its issuer is not known here")?;
        let claims: Claims = issuer.revocations.verifier.open(jwt)?;
        if [&claims.sub, &claims.jti].iter().any(|name| !(1..=MAX_NAME_BYTES).contains(&name.len())) {
            return Err(format!("`sub` and `jti` must have 1 to {MAX_NAME_BYTES} bytes"));
        }
        let mut grant = claims.grant()?;
        issuer.issuer.may_grant.covers(&grant).map_err(|what| format!("its issuer may not grant {what}"))?;
        grant.scopes.extend(&self.anonymous);
        let grant = self.grants.get_or_insert_with(&grant, || Ok::<_, String>(grant.clone().into()))?;
        let caller = Caller {
            grant,
            holder: Some(format!("{}@{}", claims.sub, issuer.name).into()),
            rider: None,
            reserved: Default::default(),
        };
        let (name, id) = (claims.sub.into(), claims.jti.into());
        let device = Device { caller, issuer, name, id, issued_s: claims.iat, expiry_s: claims.exp };
        self.cache.insert(hash, device.clone());
        Ok(device)
    }

    pub fn metrics(&self, sheet: &mut Sheet) {
        let age = self.issuers().values().map(|it| it.revocations.age()).max().unwrap_or_default();
        let help = "The longest time since an issuer's revocation list was fetched and kept";
        sheet.gauge("ridgeline_gateway_revocations_age_seconds", help, age.as_secs_f64());
        let checksums =
            Vec::from_iter(self.issuers().values().map(|it| (it.name.clone(), f64::from(it.revocations.checksum()))));
        sheet.gauges(
            "ridgeline_gateway_revocations_checksum",
            "The checksum of the latest revocation list that it has had",
            "issuer",
            checksums,
        );
        let expiry = |it: &Arc<Listed>| Some((it.name.clone(), it.revocations.expiry_s()? as f64));
        let (expiries, help) = (Vec::from_iter(self.issuers().values().filter_map(expiry)), "When that list expires");
        sheet.gauges("ridgeline_gateway_revocations_expiry_seconds", help, "issuer", expiries);
        let verdicts = [("accepted", &self.accepted), ("refused", &self.refused), ("busy", &self.busy)];
        let verdicts = verdicts.map(|(verdict, count)| (verdict, count.load(Relaxed)));
        let help = "Credentials that were not in the cache";
        sheet.counters("ridgeline_gateway_credentials_total", help, "verdict", verdicts);
    }

    fn issuers(&self) -> RwLockReadGuard<'_, HashMap<String, Arc<Listed>>> {
        self.issuers.read().expect("nothing panics under this lock")
    }
}

fn follow_revocations(listed: &Weak<Listed>, mut asking: Option<mpsc::Sender<()>>) {
    let mut last_failure = None;
    while let Some(listed) = listed.upgrade().filter(|it| !it.is_superseded.load(Relaxed)) {
        let (Listed { name, issuer, revocations, .. }, began) = (&*listed, Instant::now());
        let failure = revocations.refresh(&issuer.revocations).err().map(|why| why.to_string());
        let (interval, meanwhile) = if revocations.has_list() {
            (FETCH_INTERVAL, "All that the gateway has seen revoked stays so")
        } else {
            (FIRST_FETCH_INTERVAL, "Its credentials are refused until the gateway has a valid one")
        };
        if let Some(why) = failure.as_ref().filter(|_| failure != last_failure) {
            tracing::warn!("cannot refresh the revocation list of the issuer {name}: {why}. {meanwhile}");
        }
        last_failure = failure;
        drop((asking.take(), listed));
        thread::sleep(interval.saturating_sub(began.elapsed()));
    }
}
