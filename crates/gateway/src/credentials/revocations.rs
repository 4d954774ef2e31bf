//! P21: one issuer's revocation list, as a gateway fetches and keeps it.
//!
//! What any list of the issuer's has revoked stays so until it expires, whatever later lists leave out: an issuer
//! that was put back from a backup has forgotten some.

use super::jwt::{MAX_LIST_BYTES, RevocationList, Verifier};
use super::now_s;
use crate::listing::replace;
use crate::tokens::digest;
use protocol::Hash;
use std::error::Error;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{LazyLock, Mutex, RwLock};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, io};

/// A revocation holds within 15 s, if its list takes no more than 5 s to arrive.
pub(super) const FETCH_INTERVAL: Duration = Duration::from_secs(10);
/// For the answer to begin, and then for each piece of it.
const FETCH_PATIENCE: Duration = Duration::from_secs(4);
/// The largest list takes this at under 1 Mbit/s. A server that drips must not hold up the next fetch for ever.
const LONGEST_DOWNLOAD: Duration = Duration::from_secs(300);

/// It follows no redirect, so a gateway asks only the hosts that its operator has named.
static HTTP: LazyLock<ureq::Agent> = LazyLock::new(|| {
    let config = ureq::Agent::config_builder().tls_config(crate::outgoing_tls()).timeout_global(Some(LONGEST_DOWNLOAD));
    let config = config.timeout_resolve(Some(FETCH_PATIENCE)).timeout_connect(Some(FETCH_PATIENCE));
    let config = config.timeout_recv_response(Some(FETCH_PATIENCE)).timeout_per_read(Some(FETCH_PATIENCE));
    config.proxy(None).max_redirects(0).max_idle_connections(0).http_status_as_error(false).build().into()
});

pub(super) struct Revocations {
    pub verifier: Verifier,
    /// Of the highest list. Those with ids that it lacks lie beside it, with their hashes in their names.
    file: PathBuf,
    /// All the lists that it has had, merged.
    revoked: RwLock<Option<RevocationList>>,
    /// Of the last list that was fetched, or else of the highest that was on disk.
    checksum: AtomicU32,
    /// The hash of the last list that was fetched and found whole. The lock is held through a refresh.
    whole: Mutex<Option<Hash>>,
    /// When a whole list was last fetched and on disk, or else when the gateway began to try. The file's time keeps it
    /// through a restart.
    refreshed: Mutex<Instant>,
}

impl Revocations {
    pub fn load(verifier: Verifier, file: PathBuf) -> Self {
        let (revoked, checksum, whole) = Default::default();
        let age = fs::metadata(&file).and_then(|it| it.modified()).ok().and_then(|it| it.elapsed().ok());
        let refreshed = age.and_then(|it| Instant::now().checked_sub(it)).unwrap_or_else(Instant::now).into();
        let this = Self { verifier, file, revoked, checksum, whole, refreshed };
        let is_ours = |path: &PathBuf| {
            let stem = path.with_extension("");
            *path == this.file || path.extension() == this.file.extension() && stem.with_extension("jwt") == this.file
        };
        let files = fs::read_dir(this.file.with_file_name("")).into_iter().flatten().flatten().map(|it| it.path());
        let mut kept = Vec::from_iter(files.filter(is_ours).filter_map(|file| Some(this.kept_in(&file)?.1)));
        kept.sort_by_key(|list| list.number);
        kept.iter().for_each(|list| this.take_latest(list));
        this
    }

    /// None if only a list that it lacks, or a later one than has expired, could tell.
    pub fn lists(&self, id: &str, device: &str, issued_s: u64) -> Option<bool> {
        self.held(|all| {
            let is_listed = all.revoked.contains_key(id) || issued_s < all.allows_from_s(device);
            (is_listed || !all.has_expired()).then_some(is_listed)
        })?
    }

    /// One that has not expired.
    pub fn has_list(&self) -> bool {
        self.held(|all| !all.has_expired()) == Some(true)
    }

    pub fn expiry_s(&self) -> Option<u64> {
        self.held(|all| all.exp)?
    }

    pub fn checksum(&self) -> u32 {
        self.checksum.load(Ordering::Acquire)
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
        let (jwt, mut whole) = (jwt.trim(), self.whole.lock().expect("nothing panics under this lock"));
        let hash = Some(digest(jwt.as_bytes()));
        if whole.take() != hash || !input::read_text(&self.file).is_ok_and(|kept| kept.trim() == jwt) {
            let list = self.verifier.open(jwt.as_bytes())?;
            self.take_latest(&list);
            let highest =
                self.keep(jwt, &list).map_err(|why| format!("cannot write {}: {why}", self.file.display()))?;
            if highest > list.number {
                return Err(format!(
                    "it has the number {}, and the gateway has had a list numbered {highest}",
                    list.number
                )
                .into());
            }
            if self.held(|all| list.lacks_any_of(all)) == Some(true) {
                return Err("it leaves out credentials that an earlier list has revoked".into());
            }
        }
        *whole = hash;
        if !self.has_list() {
            return Err("it has expired. Run `ridgeline credential renew`, and publish the new list".into());
        }
        *self.refreshed.lock().expect("nothing panics under this lock") = Instant::now();
        // If this fails, the list seems older after a restart, until it has been fetched again.
        let _ = fs::File::open(&self.file).and_then(|it| it.set_modified(SystemTime::now()));
        Ok(())
    }

    fn held<T>(&self, look: impl FnOnce(&RevocationList) -> T) -> Option<T> {
        self.revoked.read().expect("nothing panics under this lock").as_ref().map(look)
    }

    fn take_latest(&self, list: &RevocationList) {
        self.take(list);
        self.checksum.store(list.checksum(), Ordering::Release);
    }

    fn take(&self, list: &RevocationList) {
        let (mut all, now_s) = (self.held(RevocationList::clone).unwrap_or_default(), now_s());
        all.revoked.retain(|_, expiry_s| *expiry_s > now_s);
        all.merge(list.clone());
        let old = self.revoked.write().expect("nothing panics under this lock").replace(all);
        // Only now, so that no fare waits while it is freed.
        drop(old);
    }

    fn kept_in(&self, file: &Path) -> Option<(String, RevocationList)> {
        let jwt = input::read_text(file).ok()?.trim().to_owned();
        self.verifier.open(jwt.as_bytes()).ok().map(|list| (jwt, list))
    }

    /// Returns the highest number on disk. Gateways may share the folder, and another may have put a list there.
    fn keep(&self, jwt: &str, list: &RevocationList) -> io::Result<u64> {
        let folder = self.file.with_file_name("");
        let lock = fs::create_dir_all(&folder).and_then(|()| client::lock_folder(&folder, FETCH_PATIENCE))?;
        let write = |file: &Path, jwt: &str| match input::read_text(file) {
            Ok(kept) if kept.trim() == jwt => Ok(()),
            _ => replace(file, jwt).and_then(|()| lock.sync_all()),
        };
        let Some((kept_jwt, kept)) = self.kept_in(&self.file) else {
            return write(&self.file, jwt).map(|()| list.number);
        };
        // A list that this one replaces must not bring its expiry back, whatever its date.
        let undated = (kept.number < list.number).then(|| kept.clone().lasting(None));
        self.take(undated.as_ref().unwrap_or(&kept));
        let mut both = [(&*kept_jwt, &kept), (jwt, list)];
        both.sort_by_key(|(_, list)| list.number);
        let [(lower_jwt, lower), (higher_jwt, higher)] = both;
        if higher.lacks_any_of(lower) {
            write(&self.file.with_extension(format!("{:.16}.jwt", digest(lower_jwt.as_bytes()))), lower_jwt)?;
        }
        write(&self.file, higher_jwt).map(|()| higher.number)
    }
}
