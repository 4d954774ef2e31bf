//! N3: where an archive's copy of the history lies, as far as its process can see.

use super::Settings;
use crate::Error;
use crate::record::{Writer, place};
use protocol::wire::Storage;
use protocol::{Directory, Hash, PublicKey};
use sha2::{Digest, Sha256};
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// All containers of a host share it, and no two hosts do, even if one is the other's clone.
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// The key in a file of the record's folder. A copy of a record is another record, so the file counts only where it was written.
pub(super) fn noted(folder: &Path, name: &str) -> Result<Option<PublicKey>, Error> {
    let (text, place) = (crate::record::read_note(folder, name)?, place(folder)?);
    Ok(text.split_once('\n').filter(|(_, rest)| *rest == place).and_then(|(key, _)| key.parse().ok()))
}

pub(super) fn note(writer: &Writer, name: &str, key: Option<PublicKey>) -> Result<(), Error> {
    if noted(writer.folder(), name)? == key {
        return Ok(());
    }
    let place = place(writer.folder())?;
    writer.write_note(name, &key.map(|key| format!("{key}\n{place}")).unwrap_or_default())
}

/// A machine or a disk that holds every validator too is left out: it would take their blocks with it, had they kept them.
/// None until its bucket has said which it is.
pub(super) fn locate(writer: &Writer, settings: &Settings, directory: &Directory) -> Result<Option<Storage>, Error> {
    let (boot, record) = (std::fs::read_to_string(BOOT_ID).ok(), writer.record());
    let device = |path: &Path| path.metadata().ok().map(|it| it.dev());
    let is_local_network = is_on_one_host(directory);
    let of_validators = settings.validators_device.filter(|_| is_local_network);
    let disk = |path: &Path| {
        let number = device(path).filter(|&number| Some(number) != of_validators)?;
        Some(format!("device {number} of {}", boot.as_ref()?))
    };
    let [machine, holder] = match record.bucket().map(|it| it.names()) {
        Some(Some(names)) => names,
        Some(None) => return Ok(None),
        None => [boot.clone().filter(|_| !is_local_network), disk(record.store().map_or(writer.folder(), Path::new))],
    };
    let hash = |name: String| Hash(Sha256::digest(name).into());
    let failure_domains = [machine, holder, settings.keeping.files.as_deref().and_then(disk)].map(|it| it.map(hash));
    Ok(Some(Storage { database: hash(format!("{} on {boot:?}", place(writer.folder())?)), failure_domains }))
}

fn is_on_one_host(directory: &Directory) -> bool {
    let endpoints = directory.sitting().flat_map(|it| &it.members).map(|it| it.endpoint.as_str());
    let hosts = endpoints.map(|endpoint| match endpoint.parse::<SocketAddr>() {
        Ok(address) if address.ip().is_loopback() => "localhost",
        _ => endpoint.rsplit_once(':').map_or(endpoint, |(host, _)| host),
    });
    BTreeSet::from_iter(hosts).len() == 1
}
