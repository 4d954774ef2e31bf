//! G2: what a handover must send, and in which blocks.

use super::{Books, Item};
use crate::check::copies::{Contents, contents};
use crate::check::departures::{leaving, parcels};
use crate::sim::checks::Verdict;
use protocol::{AccountCopy, Amount, Bucket, Day, Generation, Header, Parcel, Route, Row, Run, ShardId, TransferId};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

impl Books {
    pub(super) fn begin_departure(&mut self, run: Run, to: ShardId, batch: u32, header: &Header) {
        let mut sizes = BTreeMap::<_, (usize, usize, usize)>::new();
        for account in self.accounts().filter(|it| run.contains(it.bucket())) {
            let is_funded = self.holding(account, header.shard, header.height).is_some_and(|it| it.1 > Amount::ZERO);
            let size = sizes.entry(account.bucket()).or_default();
            *size = (
                size.0 + usize::from(is_funded),
                size.1 + self.records(account, usize::MAX).len(),
                size.2 + self.orders.weight_of(account),
            );
        }
        let (rules, table) = (self.rules(header.shard), &self.shelves.entry(header.shard).or_default().table);
        let run = leaving(run, batch, rules, table, |it| sizes.get(&it).copied().unwrap_or_default());
        let first = sizes.get(&run.first).map_or((0, 0), |it| (it.0, it.1));
        self.departures.entry(header.shard).or_default().begin(run, to, batch, table, rules, first);
    }

    /// After a block's last entry.
    pub(super) fn advance_departures(&mut self, header: &Header) -> Verdict {
        let Some(mut departures) = self.departures.remove(&header.shard) else { return Ok(()) };
        for departure in &mut departures.pending {
            let copies = departure.copied.as_mut().map(|it| it.refresh(&self.contents(departure.run.first, header)));
            copies.into_iter().flatten().for_each(|some| _ = self.send(Item::Copies(some), header, departure.to));
        }
        for mut departure in std::mem::take(&mut departures.pending) {
            let (bucket, may_send) = (departure.run.first, !departures.must_wait(&departure, self.rules(header.shard)));
            if may_send && let Some(copies) = departure.next_copies(|| self.contents(bucket, header)) {
                departure
                    .sent_at(copies.into_iter().map(|it| self.send(Item::Copies(it), header, departure.to)).collect());
            } else if may_send {
                let describe = |id| (id, self.fates[&id].payer.bucket(), self.fates[&id].position);
                let table = &mut self.shelves.entry(header.shard).or_default().table;
                let batch = departure.next_batch(&self.memories[&header.shard], table, describe);
                let mut positions = self.send_rows(batch.rows, header, departure.to);
                let items =
                    batch.parcels.into_iter().map(|it| Item::Memory(it.len(), Arc::new(BTreeSet::from_iter(it))));
                if batch.is_last {
                    let is_copied = departure.copied.is_some();
                    self.hand_over(
                        departure.run,
                        departure.to,
                        items.collect(),
                        &departure.carried,
                        is_copied,
                        header,
                    )?;
                    continue;
                }
                positions.extend(items.map(|item| self.send(item, header, departure.to)));
                departure.sent_at(positions);
            }
            departures.pending.push(departure);
        }
        self.departures.insert(header.shard, departures);
        Ok(())
    }

    fn contents(&self, bucket: Bucket, at: &Header) -> Contents {
        contents(self.accounts().filter(|it| it.bucket() == bucket).filter_map(|&address| {
            let balance = self.holding(&address, at.shard, at.height)?.1;
            Some(AccountCopy { address, balance, records: self.records(&address, usize::MAX).to_vec() })
        }))
    }

    fn send_rows(&mut self, parcels: Vec<Vec<Row>>, from: &Header, to: ShardId) -> Vec<u64> {
        let swept = self.shelf(from.shard).table.swept;
        parcels.into_iter().map(|rows| self.send(Item::Rows(rows, swept), from, to)).collect()
    }

    /// As rules 4 and 5 order it.
    pub(super) fn hand_over_at_once(&mut self, run: Run, to: ShardId, header: &Header) -> Verdict {
        let moves = |id: &TransferId| run.contains(self.fates[id].payer.bucket());
        let mut memory = BTreeSet::new();
        let in_order =
            Vec::from_iter(self.memories[&header.shard].needed().filter(|id| moves(id) && memory.insert(*id)));
        let memory = Arc::new(memory);
        let entries = in_order.chunk_by(|a, b| self.fates[a].position == self.fates[b].position);
        let memories =
            parcels(entries, |legs| legs.len(), Parcel::capacity(Parcel::MAX_SETTLEMENTS, self.rules(header.shard)));
        let memories = memories.into_iter().map(|some| Item::Memory(some.concat().len(), memory.clone()));
        self.hand_over(run, to, memories.collect(), &memory, false, header)
    }

    /// `memories` go with the buckets. `carried` is all that they hold, and all that went ahead.
    fn hand_over(
        &mut self,
        run: Run,
        to: ShardId,
        memories: Vec<Item>,
        carried: &BTreeSet<TransferId>,
        is_copied: bool,
        header: &Header,
    ) -> Verdict {
        let (&Header { shard, height, .. }, mut balances) = (header, BTreeMap::new());
        for account in self.accounts().copied().filter(|it| run.contains(it.bucket())).collect::<Vec<_>>() {
            let held = self.holding(&account, shard, height).ok_or(format!("{run} is handed over, and is not held"))?;
            balances.insert(account, held.1);
            self.set(&account, shard, height, None);
            let owners = &mut self.accounts.get_mut(&account).expect("it was listed").owners;
            owners.push(to);
            self.hearsay.insert((shard, account), Route { shard: to, generation: Generation(owners.len() as u32) });
        }
        let mut funded = Vec::from_iter(balances.clone().into_iter().filter(|it| it.1 > Amount::ZERO));
        funded.sort_by_cached_key(|(account, _)| account.bucket());
        let rules = self.rules(shard);
        let capacity = |most| Parcel::capacity(most, rules);
        let moves = |id: &TransferId| balances.contains_key(&self.fates[id].payer);
        let left_out = self.fates.iter().filter(|(id, _)| moves(id) && !carried.contains(id));
        let forgotten = left_out.map(|(_, fate)| fate.expiry).collect();
        let mut records = Vec::from_iter(balances.keys().map(|it| (*it, self.records(it, usize::MAX).to_vec())));
        records.retain(|(_, records)| !records.is_empty());
        records.sort_by_cached_key(|(account, _)| account.place());
        let records = parcels(records, |it| it.1.len(), capacity(Parcel::MAX_AUTHORIZATIONS))
            .into_iter()
            .map(Item::Authorizations);
        let accounts =
            funded.chunks(capacity(Parcel::MAX_ACCOUNTS)).map(|some| Item::Accounts(some.iter().copied().collect()));
        let claim = Item::Claim(run.first, Amount(funded.iter().map(|it| it.1.0).sum()));
        let accounts = if is_copied { vec![claim] } else { accounts.chain(records).collect() };
        let title = Item::Title(run, forgotten, self.memories[&shard].steady_time(), balances);
        let shelf = self.shelf(shard);
        let (rows, swept) = (shelf.table.send(run, usize::MAX), shelf.table.swept);
        shelf.table.give_up(run);
        shelf.buckets -= usize::from(run.len);
        let rows = rows.into_iter().chain((swept > Day(0)).then(Vec::new)).map(|rows| Item::Rows(rows, swept));
        for item in accounts.into_iter().chain(self.orders.items(run, rules)).chain(rows).chain(memories).chain([title])
        {
            self.send(item, header, to);
        }
        Ok(())
    }
}
