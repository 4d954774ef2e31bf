//! N3: what the archive signs for, and when. Its word lets validators drop blocks and cannot be taken back. So it waits
//! until the database has held those blocks for a while, and a restore or a failover that goes back by less loses nothing.
//! And only one key signs for a database, or validators would count one copy as two.

use super::storage::place;
use crate::sql::{Durability, values};
use crate::{Database, Error, Location};
use protocol::{Height, PublicKey};
use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A validator that has restarted, or was down, must hear it again.
const REMINDER_INTERVAL: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_secs(3);
pub(super) const UPSERT: &str = "INSERT INTO signers VALUES ($1, $2) ON CONFLICT (place) DO UPDATE SET signer = $2";

/// It starts afresh whenever the database may have gone back.
#[derive(Default)]
pub(super) struct Signing {
    /// Heights that the database will not need again, each with since when. Oldest first.
    fresh: VecDeque<(Height, Instant)>,
    settled: Height,
    due_at: Option<Instant>,
}

impl Signing {
    pub fn note(&mut self, height: Height) {
        if height > self.fresh.back().map_or(self.settled, |&(last, _)| last) {
            self.fresh.push_back((height, Instant::now()));
        }
    }

    /// The height to tell the validators now, if any.
    pub fn due(&mut self, sign_after: Duration) -> Option<Height> {
        while let Some((height, _)) = self.fresh.pop_front_if(|(_, since)| since.elapsed() >= sign_after) {
            (self.settled, self.due_at) = (height, None);
        }
        self.due_at.is_none_or(|at| at < Instant::now()).then(|| {
            self.due_at = Some(Instant::now() + REMINDER_INTERVAL);
            self.settled
        })
    }

    /// The height that was due has not been told.
    pub fn put_off(&mut self) {
        self.due_at = Some(Instant::now() + RETRY_INTERVAL);
    }
}

/// Makes `key` the one that signs for this database, unless another does. A key that governance lists takes over from one
/// that it does not, which is how an archive's key is changed.
///
/// A copy of a database is another database, and brings the original's claim along. So a claim is for a [`place`].
///
/// It writes every time. A commit that gave up waiting for a synchronous standby shows all the same, and only a later one
/// that succeeds proves that the standby has it.
pub(super) fn claim(database: &Database, at: &Location, key: PublicKey, listed: &[PublicKey]) -> Result<(), Error> {
    database.transaction(Durability::Synced, |sql| {
        if let Location::Postgres(_) = at {
            sql.query("SELECT 1::bigint FROM pg_advisory_xact_lock(hashtext('ridgeline signers'))", &[])?;
        }
        let place = place(sql, at)?.into_bytes();
        let claimed = sql.query("SELECT signer FROM signers WHERE place = $1", &values![place.clone()])?.pop();
        match claimed.map(|mut row| row.array().map(PublicKey)).transpose()? {
            Some(signer) if signer != key && (listed.contains(&signer) || !listed.contains(&key)) => Err(Error::Unfit(format!(
                "the archive {signer} signs for it, and two keys on one database are only one copy of the history. Give \
                 the archive {key} a database of its own, which may begin as a copy of this one. To change this \
                 archive's key instead, first `ridgeline admin add-archive` the new key and `remove-archive` the old"
            ))),
            _ => sql.query(UPSERT, &values![place, key.0]).map(drop),
        }
    })
}
