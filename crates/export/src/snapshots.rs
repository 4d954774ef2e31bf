//! D3: a base from one verified state of each shard. They fit if each stream's cursor lies among what its sender keeps.

use crate::books::{Base, Books};
use crate::histories;
use anyhow::{Context, Result, ensure};
use chain::Chain;
use fleet::{Carried, ExportKeys, KeptHistory, ShardEnd, StreamPlace};
use protocol::{
    AccountCopy, Address, Bucket, Directory, Fingerprints, Height, Parcel, Rules, ShardId, StreamCounts, StreamEntry,
};
use std::collections::BTreeMap;
use std::sync::Arc;

/// All that is kept of a shard's state, once its accounts are in the books.
pub(crate) struct Remainder {
    pub shard: ShardId,
    pub end: ShardEnd,
    pub history: KeptHistory,
    counts: Vec<StreamCounts>,
    /// By slot, the last entries of each stream.
    kept: Vec<Vec<StreamEntry>>,
    /// G2: of the buckets that are coming to it. They are money only if their claim is on its way.
    copies: BTreeMap<Address, AccountCopy>,
    pub directory: Arc<Directory>,
    fingerprints: Vec<(Bucket, Fingerprints)>,
    keys: ExportKeys,
}

impl Remainder {
    pub fn of(chain: &Chain) -> Self {
        let counts = chain.counts();
        let kept = (0..counts.len()).map(|slot| chain.unacknowledged(ShardId::from_slot(slot)).cloned().collect());
        Self {
            shard: chain.shard(),
            end: end_of(chain),
            history: histories::of_state(chain),
            kept: kept.collect(),
            copies: chain.ledger().iter().flat_map(|it| it.copies()).map(|it| (it.address, it)).collect(),
            counts,
            directory: chain.directory().clone(),
            fingerprints: chain.fingerprints().map(|(bucket, it)| (bucket, it.clone())).collect(),
            keys: keys_of(chain),
        }
    }

    /// Its cursor in each stream, by slot.
    pub fn received(&self) -> Vec<u64> {
        self.counts.iter().map(|it| it.received).collect()
    }

    fn counts(&self, peer: ShardId) -> StreamCounts {
        self.counts.get(peer.slot()).copied().unwrap_or_default()
    }

    /// What it has sent and the receiver has not applied. None if they do not fit.
    fn undelivered(&self, receiver: &Self) -> Option<&[StreamEntry]> {
        let kept = self.kept.get(receiver.shard.slot()).map_or(&[][..], Vec::as_slice);
        let count = self.counts(receiver.shard).sent.checked_sub(receiver.counts(self.shard).received)?;
        kept.get(kept.len().checked_sub(count as usize)?..)
    }
}

fn keys_of(chain: &Chain) -> ExportKeys {
    let (genesis, since) = (chain.genesis(), chain.fingerprints_since());
    let is_dated = genesis.rules() < Rules::V6 && chain.tip().rules() >= Rules::V7;
    let fingerprints_since = if is_dated { since } else { since.max(ExportKeys::at(genesis).fingerprints_since) };
    ExportKeys { rows: chain.rows().copied().collect(), swept: chain.swept(), fingerprints_since }
}

fn end_of(chain: &Chain) -> ShardEnd {
    let (tip, directory) = (chain.tip(), chain.directory());
    let dependencies = chain.final_header().into_iter().flat_map(|it| it.header.dependencies.iter().copied());
    ShardEnd {
        height: tip.id().height,
        history: (tip.id().height > Height(0)).then(|| chain.history().root()),
        time: tip.time(),
        retired: false,
        sent: chain.counts().iter().map(|it| it.sent).collect(),
        follows: archive::follows(dependencies, &directory.notices.flushed),
    }
}

/// Adds the money on its way to `books`, which hold the accounts of these states.
pub(crate) fn fit<'a>(books: Books, states: impl IntoIterator<Item = &'a Remainder>) -> Result<Base> {
    let states: BTreeMap<_, _> = states.into_iter().map(|it| (it.shard, it)).collect();
    let directory = states.values().map(|it| &it.directory).max_by_key(|it| it.version);
    let directory = directory.context("there is no state of any ledger shard")?;
    let end = |shard| match (states.get(&shard), directory.retirement(shard)) {
        (Some(state), _) => Ok(state.end.clone()),
        (None, Some(notice)) => {
            // Q3: whoever holds that version has all that the shard sent.
            let have_all = states.values().all(|it| it.directory.version >= notice.version);
            ensure!(have_all, "some are from before shard {shard} retired, and there is no state of it");
            let (height, history) = (notice.history.height, notice.history.root);
            let history = (height > Height(0)).then_some(history);
            Ok(ShardEnd { height, history, retired: true, ..ShardEnd::default() })
        }
        (None, None) => anyhow::bail!("there is no state of shard {shard}"),
    };
    let shards = (1..directory.committees.len()).map(ShardId::from_slot);
    let (ends, mut in_flight) = (shards.clone().map(end).collect::<Result<_>>()?, Vec::new());
    states.values().flat_map(|it| &it.fingerprints).for_each(|(bucket, it)| books.add_fingerprints(*bucket, it));
    states.values().for_each(|it| books.add_keys(it.keys.clone()));
    for (sender, receiver) in states.values().flat_map(|sender| states.values().map(move |it| (sender, it))) {
        let apart =
            || format!("the states of shards {} and {} are from different moments", sender.shard, receiver.shard);
        let mut newer_copies = BTreeMap::new();
        let positions = receiver.counts(sender.shard).received..;
        for (position, entry) in positions.zip(sender.undelivered(receiver).with_context(apart)?) {
            match entry {
                StreamEntry::Credit(credit) => {
                    books.credit(credit.payee, credit.amount);
                    in_flight.push((StreamPlace { sender: sender.shard, receiver: receiver.shard, position }, *credit));
                }
                StreamEntry::Parcel(parcel) => match &**parcel {
                    Parcel::Accounts(all) => all.iter().for_each(|&(address, balance)| books.credit(address, balance)),
                    Parcel::Authorizations(all) => all.iter().for_each(|it| books.authorize(it.0, it.1.clone())),
                    Parcel::Fingerprints(all) => {
                        all.iter().for_each(|(bucket, it)| books.add_fingerprints(*bucket, it))
                    }
                    Parcel::Rows { rows, swept } => {
                        books.add_keys(ExportKeys { rows: rows.clone(), swept: *swept, fingerprints_since: None })
                    }
                    Parcel::Copies(all) => newer_copies.extend(all.iter().map(|it| (it.address, it))),
                    Parcel::Claim(bucket, value) => {
                        let older = receiver.copies.values().filter(|it| !newer_copies.contains_key(&it.address));
                        let all = older.chain(newer_copies.values().copied());
                        let mut sum = 0;
                        for copy in all.filter(|it| it.address.bucket() == *bucket && it.balance.0 > 0) {
                            books.credit(copy.address, copy.balance);
                            books.authorize(copy.address, copy.records.clone());
                            sum += u128::from(copy.balance.0);
                        }
                        ensure!(sum == value.0.into(), "shard {} lacks accounts of bucket {bucket}", receiver.shard);
                    }
                    Parcel::Memory(_) | Parcel::Title { .. } => {}
                },
                StreamEntry::Change(_) | StreamEntry::Order(_) | StreamEntry::Confirmation(_) => {}
            }
        }
    }
    let rest = |shard| states.get(&shard).map(|it| (it.history.clone(), it.received())).unwrap_or_default();
    let (histories, received) = shards.map(rest).unzip();
    let owners = Bucket::all().map(|it| directory.placement.route(it)).collect();
    let carried = Carried { in_flight, received, owners, ..Carried::default() };
    Ok(Base { books, ends, histories, carried, ..Base::default() })
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::{Amount, Hash, Opening, fixtures};

    #[test]
    fn copies_count_only_with_their_claim_and_the_last_of_each_counts() {
        let genesis =
            Arc::new(fixtures::genesis(vec![Opening { accounts: 0, total: Amount::ZERO, root: Hash::ZERO }; 2]));
        let (address, shards) = (fixtures::address(0), [ShardId(0), ShardId(1)]);
        let copy = |balance| AccountCopy { address, balance: Amount(balance), records: Vec::new() };
        let claim = |value| Parcel::Claim(address.bucket(), Amount(value));
        let counted = |parcels: Vec<Parcel>| {
            let [mut old, mut new] = shards.map(|it| Remainder::of(&Chain::stateless(genesis.clone(), it)));
            new.copies.insert(address, copy(5));
            old.counts[new.shard.slot()].sent = parcels.len() as u64;
            old.kept[new.shard.slot()] = parcels.into_iter().map(|it| StreamEntry::Parcel(Box::new(it))).collect();
            fit(Books::default(), [&old, &new])
                .ok()
                .map(|base| base.books.sums.finish().iter().map(|it| it.1).sum::<i128>())
        };
        let newer = || Parcel::Copies(vec![copy(7)]);
        let cases = [vec![newer()], vec![claim(5)], vec![newer(), claim(7)], vec![claim(7)]];
        assert_eq!(cases.map(counted), [Some(0), Some(5), Some(7), None]);
    }
}
