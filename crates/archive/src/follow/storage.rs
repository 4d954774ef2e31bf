//! N3: where an archive's copy of the history lies, as far as its process can see.

use super::Settings;
use crate::sql::Connection;
use crate::{Error, Location};
use protocol::wire::Storage;
use protocol::{Directory, Hash};
use sha2::{Digest, Sha256};
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

/// All containers of a host share it, and no two hosts do, even if one is the other's clone.
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// What is the same under every name of a database, and differs in a copy of it.
pub(super) fn place(sql: &mut dyn Connection, at: &Location) -> Result<String, Error> {
    match at {
        Location::Sqlite(path) => {
            let file = std::fs::metadata(path).map_err(|why| Error::Database(format!("{}: {why}", path.display())))?;
            // Another machine may use the same inode. The device's number can change with a reboot.
            let born = file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
            Ok(format!("inode {}, made at {}", file.ino(), born.as_nanos()))
        }
        Location::Postgres(_) => {
            let query = "SELECT system_identifier, oid::bigint FROM pg_control_system(), pg_database
                         WHERE datname = current_database()";
            let row = sql.query(query, &[])?.pop();
            let mut row = row.ok_or_else(|| Error::Database("PostgreSQL does not list it".into()))?;
            Ok(format!("cluster {}, database {}", row.number()?, row.number()?))
        }
    }
}

/// A machine or a disk that holds every validator too is left out: it would take their blocks with it, had they kept them.
pub(super) fn locate(sql: &mut dyn Connection, settings: &Settings, directory: &Directory) -> Result<Storage, Error> {
    let (boot, place) = (std::fs::read_to_string(BOOT_ID).ok(), place(sql, &settings.database)?);
    let device = |path: &Path| path.metadata().ok().map(|it| it.dev());
    let is_local_network = is_on_one_host(directory);
    let of_validators = settings.validators_device.filter(|_| is_local_network);
    let disk = |path: &Path| {
        let number = device(path).filter(|&number| Some(number) != of_validators)?;
        Some(format!("device {number} of {}", boot.as_ref()?))
    };
    let (database, holder, is_here) = match &settings.database {
        Location::Sqlite(path) => (format!("{place} on {boot:?}"), disk(path), true),
        at @ Location::Postgres(_) => {
            // A clone of a cluster has its identifier. A pooler or a tunnel on this machine may lead to another.
            let query = "SELECT system_identifier, (extract(epoch FROM pg_postmaster_start_time()) * 1e6)::bigint,
                                coalesce(inet_server_addr() <<= '127.0.0.0/8' OR inet_server_addr() = '::1', true)::int::bigint
                         FROM pg_control_system()";
            let mut row = sql.query(query, &[])?.remove(0);
            let server = format!("cluster {}, started at {}", row.number()?, row.number()?);
            (format!("{place} of {server}"), Some(server), row.number()? == 1 && at.is_on_this_machine())
        }
    };
    let machine = boot.clone().filter(|_| is_here && !is_local_network);
    let hash = |name: String| Hash(Sha256::digest(name).into());
    let failure_domains = [machine, holder, settings.keeping.files.as_deref().and_then(disk)].map(|it| it.map(hash));
    Ok(Storage { database: hash(database), failure_domains })
}

fn is_on_one_host(directory: &Directory) -> bool {
    let endpoints = directory.sitting().flat_map(|it| &it.members).map(|it| it.endpoint.as_str());
    let hosts = endpoints.map(|endpoint| match endpoint.parse::<SocketAddr>() {
        Ok(address) if address.ip().is_loopback() => "localhost",
        _ => endpoint.rsplit_once(':').map_or(endpoint, |(host, _)| host),
    });
    BTreeSet::from_iter(hosts).len() == 1
}
