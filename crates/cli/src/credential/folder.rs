//! An issuer's folder.
//!
//! ```text
//! issuer.key           its secret key
//! issuer.json          its entry of the gateways' issuers.json
//! genesis.json         of the network that it issues for
//! issued/*.csv         each credential's device, id and expiry, so that a device can be revoked by its name
//! lapsed.jwt           the revoked ids that have left the list. They return if the clock proves to have been ahead
//! public/revoked.jwt   its latest revocation list, in a folder of its own so that a web server is given nothing else
//! ```

use super::devices::Device;
use crate::saving::{parse, save_new, write_whole};
use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use gateway::Grant;
use gateway::credentials::{Claims, Issuer, Issuers, MAX_LIST_BYTES, RevocationList, Signer, Verifier, now_s};
use protocol::{Genesis, SecretKey};
use rayon::prelude::*;
use std::collections::{BTreeSet, HashSet};
use std::fs::{self};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// `RevocationsExpire` fires two weeks before its end.
pub const LIST_LIFETIME_S: u64 = 90 * 86_400;
const LOCK_PATIENCE: Duration = Duration::from_secs(30);
/// So many fit in the longest credential that a gateway takes.
const MAX_SCOPES_AND_PAYEES: usize = 20;
const SIGNED_AT_ONCE: usize = 16_384;
/// A credential stays on the list for this long after its expiry, for gateways whose clocks are behind.
const CLOCK_SLACK_S: u64 = 86_400;
/// A list that is no longer keeps its expired ids, and so owes nothing to this machine's clock.
const SHORT_LIST: usize = 1000;

pub struct Folder {
    path: PathBuf,
    pub name: String,
    pub issuer: Issuer,
    pub genesis: Genesis,
    signer: Signer,
    verifier: Verifier,
}

impl Folder {
    /// Without a `key`, the signer command has it.
    pub fn create(
        path: PathBuf,
        name: &str,
        issuer: &Issuer,
        key: Option<&SecretKey>,
        genesis: &Genesis,
        list_lifetime_s: u64,
    ) -> Result<Self> {
        let is_used = fs::read_dir(&path).is_ok_and(|mut files| files.next().is_some());
        ensure!(!is_used, "{} is not empty. Name a new folder with --issuer", path.display());
        for folder in ["issued", "public"] {
            fs::create_dir_all(path.join(folder)).with_context(|| format!("cannot make {}", path.display()))?;
        }
        key.map(|key| node::key_file::write(&path.join("issuer.key"), key)).transpose()?;
        save_new(&path.join("genesis.json"), genesis)?;
        Issuers::edit(&path.join("issuer.json"), |own| own.add(name, issuer.clone()))?.map_err(Error::msg)?;
        let folder = Self::open(path)?;
        folder.publish(&RevocationList::default().lasting(Some(list_lifetime_s))).map(|()| folder)
    }

    pub fn open(path: PathBuf) -> Result<Self> {
        let (name, issuer) = Issuers::load(&path.join("issuer.json"))?.into_only().with_context(|| {
            format!(
                "{} is not an issuer's folder. Name one with --issuer, or make one with `new-issuer`",
                path.display()
            )
        })?;
        let (file, external) = (path.join("issuer.key"), crate::signer_command::external(issuer.key));
        let key = external.filter(|_| !file.exists()).map_or_else(|| node::key_file::read(&file), Ok)?;
        ensure!(key.public() == issuer.key, "in {}, issuer.key is not the key of issuer.json", path.display());
        let genesis = fs::read(path.join("genesis.json")).map_err(Error::from).and_then(|json| parse::<Genesis>(&json));
        let genesis = genesis.with_context(|| format!("cannot use genesis.json in {}", path.display()))?;
        let signer = Signer::new(&name, &key, genesis.network);
        Ok(Self { verifier: Verifier::new(&name, issuer.key, genesis.network), signer, path, name, issuer, genesis })
    }

    pub fn list_file(&self) -> PathBuf {
        self.path.join("public/revoked.jwt")
    }

    /// Whether gateways would take a credential with this grant, whatever its device's name.
    pub fn check(&self, grant: &Grant) -> Result<()> {
        self.issuer.may_grant.covers(grant).map_err(|what| anyhow!("this issuer may not grant {what}"))?;
        let count = grant.scopes.len() + grant.payees.as_ref().map_or(0, BTreeSet::len);
        ensure!(
            count <= MAX_SCOPES_AND_PAYEES,
            "a credential has at most {MAX_SCOPES_AND_PAYEES} scopes and payees in all"
        );
        Ok(())
    }

    /// All or none appear in `out`. They are recorded before they are signed, so none exists that cannot be revoked.
    pub fn issue(&self, devices: &[Device], expiry_s: u64, out: &Path, progress: impl Fn(u64)) -> Result<()> {
        let list = self.latest_list()?;
        let named = Vec::from_iter(devices.iter().map(|device| (device, random_id())));
        let sign = |(Device { name, grant }, id): &(&Device, String)| {
            self.signer.sign(&Claims::new(name, id, expiry_s, Grant::clone(grant)).after(&list))
        };
        write_whole(out, 0o600, |out| {
            let record = self.path.join(format!("issued/{}-{:.8}.csv", now_s(), random_id()));
            write_whole(&record, 0o600, |file| {
                let mut rows = csv::Writer::from_writer(file);
                rows.write_record(["device", "id", "exp"])?;
                named.iter().try_for_each(|(device, id)| rows.serialize((&device.name, id, expiry_s)))?;
                Ok(rows.flush()?)
            })?;
            let mut rows = csv::Writer::from_writer(out);
            rows.write_record(["device", "id", "credential"])?;
            for (nth, batch) in named.chunks(SIGNED_AT_ONCE).enumerate() {
                let signed: Vec<_> = batch.par_iter().map(sign).collect();
                batch
                    .iter()
                    .zip(&signed)
                    .try_for_each(|((device, id), jwt)| rows.write_record([&device.name, id, jwt]))?;
                progress((nth * SIGNED_AT_ONCE + batch.len()) as u64);
            }
            Ok(rows.flush()?)
        })
    }

    fn open_list(&self, file: &Path) -> Result<RevocationList> {
        self.verifier.open(input::read_text(file)?.trim().as_bytes()).map_err(Error::msg)
    }

    pub fn latest_list(&self) -> Result<RevocationList> {
        self.open_list(&self.list_file()).with_context(|| {
            format!("cannot use {}. Put back the latest, of which each gateway has a copy", self.list_file().display())
        })
    }

    fn set_expired_aside(&self, list: &mut RevocationList) -> Result<()> {
        let (file, oldest_s) = (self.path.join("lapsed.jwt"), now_s() - CLOCK_SLACK_S);
        let kept = file.try_exists()?.then(|| self.open_list(&file)).transpose();
        let mut lapsed = kept.with_context(|| format!("cannot use {}", file.display()))?.unwrap_or_default();
        list.revoked.extend(lapsed.revoked.clone().into_iter().filter(|&(_, expiry_s)| expiry_s > oldest_s));
        if list.revoked.len() <= SHORT_LIST {
            return Ok(());
        }
        lapsed.revoked.extend(list.revoked.extract_if(.., |_, expiry_s| *expiry_s <= oldest_s));
        write_whole(&file, 0o600, |mut file| Ok(writeln!(file, "{}", self.signer.sign(&lapsed))?))
    }

    /// One of these devices that has a credential among `ids`, and also a working one that is not.
    pub fn renewed(&self, devices: &[String], ids: &HashSet<&str>) -> Result<Option<String>> {
        let (mut listed, mut others, revoked, now_s) =
            (HashSet::new(), HashSet::new(), self.latest_list()?.revoked, now_s());
        self.each_issued(|device, id, expiry_s| {
            if ids.contains(&*id) {
                listed.insert(device);
            } else if expiry_s > now_s && !revoked.contains_key(&id) {
                others.insert(device);
            }
        })?;
        Ok(devices.iter().find(|&device| listed.contains(device) && others.contains(device)).cloned())
    }

    /// Returns how many more are revoked, and the new list's number. With `unrecorded_s`, it takes names that are not
    /// known here, and lists such an id until then.
    pub fn revoke(&self, names: &BTreeSet<String>, lists: &[PathBuf], unrecorded_s: Option<u64>) -> Result<(u64, u64)> {
        let _lock = client::lock_folder(&self.path, LOCK_PATIENCE)?;
        let mut list = self.latest_list()?;
        self.set_expired_aside(&mut list)?;
        let (before, lifetime_s) = (list.revoked.len(), list.lifetime_s());
        for file in lists {
            list.merge(self.open_list(file).with_context(|| format!("cannot use {}", file.display()))?);
        }
        let strangers = self.add_to(&mut list, names, unrecorded_s)?;
        list.number += 1;
        let list = list.lasting(lifetime_s);
        self.publish(&list)?;
        Ok(((list.revoked.len() - before + strangers) as u64, list.number))
    }

    /// Signs the list anew, for as long as the last unless a lifetime is given.
    pub fn renew(&self, lifetime_s: Option<u64>) -> Result<RevocationList> {
        let _lock = client::lock_folder(&self.path, LOCK_PATIENCE)?;
        let last = self.latest_list()?;
        let lifetime_s = lifetime_s.or(last.lifetime_s()).unwrap_or(LIST_LIFETIME_S);
        let list = RevocationList { number: last.number + 1, ..last }.lasting(Some(lifetime_s));
        self.publish(&list).map(|()| list)
    }

    /// Hands `take` the device, id and expiry of each credential that was issued.
    fn each_issued(&self, mut take: impl FnMut(String, String, u64)) -> Result<()> {
        let files =
            fs::read_dir(self.path.join("issued"))?.map(|file| Ok(file?.path())).collect::<io::Result<Vec<_>>>()?;
        for file in files.iter().filter(|file| file.extension().is_some_and(|it| it == "csv")) {
            for row in csv::Reader::from_path(file)?.into_deserialize() {
                let (device, id, expiry_s) = row.with_context(|| format!("{} is damaged", file.display()))?;
                take(device, id, expiry_s);
            }
        }
        Ok(())
    }

    /// Of all its devices, and the ids of their credentials.
    pub fn names(&self) -> Result<HashSet<String>> {
        let mut names = HashSet::new();
        self.each_issued(|device, id, _| names.extend([device, id])).map(|()| names)
    }

    /// Lists each credential that is named, by itself or by its device. Returns how many of the devices are not known here.
    fn add_to(&self, list: &mut RevocationList, names: &BTreeSet<String>, unrecorded_s: Option<u64>) -> Result<usize> {
        let (mut devices, mut unknown) = (BTreeSet::new(), names.clone());
        self.each_issued(|device, id, expiry_s| {
            if names.contains(&device) || names.contains(&id) {
                unknown.remove(&device);
                unknown.remove(&id);
                devices.extend(names.get(&device).cloned());
                list.revoked.insert(id, expiry_s);
            }
        })?;
        let strangers = unknown.iter().filter(|name| !is_id(name)).count();
        for name in unknown {
            let Some(expiry_s) = unrecorded_s else {
                bail!(
                    "this issuer has no device or credential named {name}. If its folder is from a backup, add --unrecorded"
                );
            };
            if is_id(&name) {
                list.revoked.insert(name.to_ascii_lowercase(), expiry_s);
            }
            // A device's name may look like an id.
            devices.insert(name);
        }
        for device in devices {
            let revoked_s = now_s().max(list.allows_from_s(&device));
            list.devices.insert(device, revoked_s);
        }
        Ok(strangers)
    }

    fn publish(&self, list: &RevocationList) -> Result<()> {
        let jwt = self.signer.sign(list);
        ensure!(
            jwt.len() <= MAX_LIST_BYTES,
            "gateways take no list of over {} MiB. Give the other devices credentials of a new issuer, and take this one \
             out of issuers.json",
            MAX_LIST_BYTES >> 20
        );
        write_whole(&self.list_file(), 0o644, |mut file| Ok(writeln!(file, "{jwt}")?))
    }
}

fn random_id() -> String {
    hex::encode(client::random_nonce())
}

/// Whether it has the form of a credential's id, though this folder may not know it.
pub fn is_id(text: &str) -> bool {
    hex::decode_to_slice(text, &mut [0; 16]).is_ok()
}
