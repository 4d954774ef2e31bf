//! How validators and keys are named on the command line. A command holds only whole keys.

use anyhow::{Context, Result, bail, ensure};
use fleet::Network;
use governance::Governance;
use protocol::{Address, Member, PublicKey, Seat, ShardId};

/// Fewer digits would too easily be a typo that names another.
const MIN_PREFIX: usize = 6;

pub struct Names<'a> {
    pub network: &'a Network,
    pub state: &'a Governance,
}

impl Names<'_> {
    /// By seat (`3/5`), endpoint, folder name, or the start of its key.
    pub fn validator(&self, name: &str) -> Result<PublicKey> {
        let (name, directory) = (name.trim(), self.state.directory());
        if let Some((shard, seat)) = name.split_once('/') {
            return self.seated(shard.parse().map_err(anyhow::Error::msg)?, seat);
        }
        let by_folder = self.network.validators().into_iter().find(|id| id.to_string() == name);
        let by_folder = by_folder.map(|id| self.network.member(id).key);
        let is_meant = |it: &&Member| it.endpoint == name || Some(it.key) == by_folder || begins(&it.key, name);
        only(directory.validators().filter(is_meant).map(|member| member.key), name).with_context(|| {
            format!("`{name}` does not name one validator. `ridgeline status --shard N` and `--standbys` list them")
        })
    }

    /// As [`Self::validator`], or by the bare number of its seat in `shard`.
    pub fn validator_of(&self, shard: ShardId, name: &str) -> Result<PublicKey> {
        if name.trim().len() == 1 { self.seated(shard, name.trim()) } else { self.validator(name) }
    }

    pub fn access_key(&self, name: &str) -> Result<PublicKey> {
        let keys = self.state.directory().access_keys.iter().copied();
        only(keys.filter(|key| begins(key, name) || name.trim().parse() == Ok(Address(*key))), name)
            .with_context(|| format!("`{name}` does not name one access key. `ridgeline admin settings` lists them"))
    }

    fn seated(&self, shard: ShardId, seat: &str) -> Result<PublicKey> {
        let committee = self.state.directory().sitting().find(|committee| committee.shard() == shard);
        let committee = committee.with_context(|| format!("there is no shard {shard}, or it is retired"))?;
        let seat = seat.parse::<usize>().ok().and_then(|seat| Seat::try_from(seat).ok());
        Ok(committee.key(seat.context("seats are numbered from 0 to 6")?))
    }
}

fn begins(key: &PublicKey, name: &str) -> bool {
    let digits = name.trim_end_matches('…');
    digits.len() >= MIN_PREFIX && key.to_string().starts_with(&digits.to_ascii_lowercase())
}

fn only(mut found: impl Iterator<Item = PublicKey>, name: &str) -> Result<PublicKey> {
    let Some(key) = found.next() else { bail!("the directory lists none as `{name}`") };
    ensure!(found.next().is_none(), "it fits several: give the whole key");
    Ok(key)
}
