//! P21: one issuer's revocation list, as a gateway fetches and keeps it.

use super::jwt::{MAX_LIST_BYTES, RevocationList, Verifier};
use crate::listing::replace;
use crate::tokens::digest;
use protocol::Hash;
use std::collections::HashSet;
use std::error::Error;
use std::path::PathBuf;
use std::sync::{LazyLock, Mutex, RwLock};
use std::time::{Duration, Instant};
use std::{fs, io};

/// With [`FETCH_PATIENCE`], a revocation holds within 15 s.
pub(super) const FETCH_INTERVAL: Duration = Duration::from_secs(10);
const FETCH_PATIENCE: Duration = Duration::from_secs(4);

/// It follows no redirect, so a gateway asks only the hosts that its operator has named.
static HTTP: LazyLock<ureq::Agent> = LazyLock::new(|| {
    let config = ureq::Agent::config_builder().tls_config(crate::outgoing_tls()).timeout_global(Some(FETCH_PATIENCE));
    config.proxy(None).max_redirects(0).max_idle_connections(0).http_status_as_error(false).build().into()
});

pub(super) struct Revocations {
    pub verifier: Verifier,
    file: PathBuf,
    highest: RwLock<Option<Held>>,
    /// When the list was last fetched and on disk, or else when the gateway began to try.
    refreshed: Mutex<Instant>,
}

struct Held {
    number: u64,
    /// Of its JWT.
    hash: Hash,
    revoked: HashSet<String>,
}

impl Revocations {
    pub fn load(verifier: Verifier, file: PathBuf) -> Self {
        let this = Self { verifier, file, highest: RwLock::default(), refreshed: Mutex::new(Instant::now()) };
        this.take_kept();
        this
    }

    /// None if it has never had a list.
    pub fn lists(&self, id: &str) -> Option<bool> {
        self.held(|held| held.revoked.contains(id))
    }

    pub fn has_list(&self) -> bool {
        self.held(|_| ()).is_some()
    }

    pub fn age(&self) -> Duration {
        self.refreshed.lock().expect("nothing panics under this lock").elapsed()
    }

    /// A list that cannot be written to disk holds all the same.
    pub fn refresh(&self, url: &str) -> Result<(), Box<dyn Error>> {
        let mut response = HTTP.get(url).header("Cache-Control", "no-cache").call()?;
        if response.status() != 200 {
            return Err(format!("its server answers {}", response.status()).into());
        }
        let jwt = input::text(response.body_mut().with_config().limit(MAX_LIST_BYTES as u64 + 16).reader())?;
        self.take(jwt.trim())?;
        self.keep(jwt.trim()).map_err(|why| format!("cannot write {}: {why}", self.file.display()))?;
        *self.refreshed.lock().expect("nothing panics under this lock") = Instant::now();
        Ok(())
    }

    fn held<T>(&self, look: impl FnOnce(&Held) -> T) -> Option<T> {
        self.highest.read().expect("nothing panics under this lock").as_ref().map(look)
    }

    fn holds(&self, jwt: &str) -> bool {
        Some(digest(jwt.as_bytes())) == self.held(|held| held.hash)
    }

    fn take(&self, jwt: &str) -> Result<(), String> {
        if self.holds(jwt) {
            return Ok(());
        }
        let RevocationList { number, revoked } = self.verifier.open(jwt.as_bytes())?;
        let new = Held { number, hash: digest(jwt.as_bytes()), revoked: revoked.into_keys().collect() };
        let mut highest = self.highest.write().expect("nothing panics under this lock");
        if let Some(held) = highest.as_ref()
            && (held.number > number || held.number == number && held.revoked != new.revoked)
        {
            return Err(format!("it has the number {number}, and the gateway has had a list numbered {}", held.number));
        }
        let old = highest.replace(new);
        // In this order, so that no fare waits while the old one is freed.
        drop((highest, old));
        Ok(())
    }

    /// Whether the disk has the highest.
    fn take_kept(&self) -> bool {
        input::read_text(&self.file).is_ok_and(|jwt| self.take(jwt.trim()).is_ok())
    }

    /// Gateways may share the folder, and another may have put a higher list there.
    fn keep(&self, jwt: &str) -> io::Result<()> {
        let folder = self.file.with_file_name("");
        let lock = fs::create_dir_all(&folder).and_then(|()| client::lock_folder(&folder, FETCH_PATIENCE))?;
        if self.take_kept() { Ok(()) } else { replace(&self.file, jwt).and_then(|()| lock.sync_all()) }
    }
}
