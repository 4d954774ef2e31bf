//! G2: ownership is handed over, never assumed. The old owner stops serving some buckets and sends them in one block.
//! The new owner serves them from the block that applies their title.

use crate::Effect;
use crate::execution::Execution;
use ledger::Account;
use protocol::{
    AccountCopy, Bucket, Confirmation, Day, Height, Owners, Parcel, Record, Route, Rules, Run, Settlement, ShardId,
    StreamEntry,
};
use std::collections::BTreeSet;
use std::sync::Arc;

impl Execution<'_> {
    /// `memory` is all that the new owner must remember, and has not been sent yet. If `is_copied`, it has the accounts already.
    pub(crate) fn hand_over(&mut self, run: Run, to: ShardId, memory: &[Settlement], is_copied: bool) {
        let (mut accounts, mut records, mut buckets) = (Vec::new(), Vec::new(), Vec::new());
        for bucket in run.buckets() {
            let (mut owners, mut balances, authorized) = if is_copied {
                let (owners, value) = self.state.machine.ledger_mut().give_up_copied(bucket);
                self.send_parcel(to, Parcel::Claim(bucket, value));
                (owners, Vec::new(), Vec::new())
            } else {
                self.state.machine.ledger_mut().give_up(bucket)
            };
            owners.hand_to(to);
            let route = Route { shard: to, generation: owners.generation };
            Arc::make_mut(&mut self.state.duties).departed.insert(bucket, route);
            self.effects.iter_mut().for_each(|effects| effects.push(Effect::HandedOver { bucket, route }));
            // So that a checker can tell what each parcel holds without the ledger's pages.
            if self.state.extension.rules() >= Rules::BATCHED_MOVES {
                balances.sort_unstable();
            }
            accounts.extend(balances);
            records.extend(authorized);
            buckets.push((bucket, owners));
        }
        Arc::make_mut(&mut self.state.duties).is_passing_on = true;
        let (closed, steady_time) = (self.state.horizon.closed.clone(), self.state.horizon.elapsed_until(self.time));
        let accounts = accounts.chunks(self.capacity(Parcel::MAX_ACCOUNTS)).map(|some| Parcel::Accounts(some.to_vec()));
        let records = pack(records.chunks(1), |it| it[0].1.len(), self.capacity(Parcel::MAX_AUTHORIZATIONS))
            .map(Parcel::Authorizations);
        accounts.chain(records).for_each(|parcel| self.send_parcel(to, parcel));
        self.send_fingerprints(run, to);
        self.send_rows(run, to, usize::MAX);
        run.buckets().for_each(|bucket| self.state.rows.give_up(bucket));
        let swept = self.state.extension.swept;
        if swept != Day::default() {
            self.send_parcel(to, Parcel::Rows { rows: Vec::new(), swept });
        }
        self.send_memory(to, memory);
        let fingerprints_since = self.state.extension.fingerprints_since;
        let rules = Some(self.state.extension.rules()).filter(|&it| it >= Rules::OWED_KEYS);
        self.send_parcel(to, Parcel::Title { closed, steady_time, buckets, fingerprints_since, rules });
    }

    pub(crate) fn send_copies(&mut self, to: ShardId, copies: &[AccountCopy]) {
        for some in pack(copies.chunks(1), |it| it[0].bytes(), self.capacity(Parcel::MAX_COPY_BYTES)) {
            self.send_parcel(to, Parcel::Copies(some));
        }
    }

    fn send_fingerprints(&mut self, run: Run, to: ShardId) {
        let (most, mut pieces) = (self.capacity(Parcel::MAX_FINGERPRINTS), Vec::new());
        for bucket in run.buckets() {
            let kept = self.give_up_fingerprints(bucket).unwrap_or_default();
            pieces.extend(kept.pieces(most).map(|piece| (bucket, piece)));
        }
        for some in pack(pieces.chunks(1), |it| it[0].1.weight(), most) {
            self.send_parcel(to, Parcel::Fingerprints(some));
        }
    }

    /// Up to `most` of those that have not been sent. Returns how many.
    pub(crate) fn send_rows(&mut self, run: Run, to: ShardId, most: usize) -> usize {
        let (rows, swept) = (self.state.rows.send(run, most), self.state.extension.swept);
        for some in rows.chunks(self.capacity(Parcel::MAX_ROWS)) {
            self.send_parcel(to, Parcel::Rows { rows: some.to_vec(), swept });
        }
        rows.len()
    }

    /// P10: one block must attest all the legs of a debit, since a receipt has one anchor.
    pub(crate) fn send_memory(&mut self, to: ShardId, memory: &[Settlement]) {
        for some in pack(memory.chunk_by(Settlement::is_sibling_of), <[_]>::len, self.capacity(Parcel::MAX_SETTLEMENTS))
        {
            self.send_parcel(to, Parcel::Memory(some));
        }
    }

    fn capacity(&self, most: usize) -> usize {
        Parcel::capacity(most, self.state.extension.rules())
    }

    fn send_parcel(&mut self, to: ShardId, parcel: Parcel) {
        self.state.streams.send(to, StreamEntry::Parcel(Box::new(parcel)));
    }

    /// M3: the buckets' remembered settlements that are within their grace, oldest first. The expiries of the rest are
    /// closed. A bucket that has been here before has brought some of them a second time.
    pub(crate) fn remembered(&mut self, run: Run) -> Vec<Settlement> {
        self.seal_balances();
        let blocks =
            (self.state.horizon.first_remembered.0..).map_while(|height| self.remembered_block(Height(height)));
        let records = blocks.flat_map(|minutes| &minutes.records).chain(&self.records);
        let mut seen = BTreeSet::new();
        let mut settlements: Vec<_> = records
            .map(|Record::Settlement(settlement)| *settlement)
            .filter(|settlement| run.contains(settlement.bucket) && seen.insert(settlement.id))
            .collect();
        settlements.retain(|settlement| !self.state.horizon.release(settlement, self.time));
        settlements
    }

    pub(crate) fn take_in(&mut self, parcel: &Parcel) {
        let version = self.state.machine.ledger_mut();
        match parcel {
            Parcel::Accounts(accounts) => {
                accounts.iter().for_each(|&(address, balance)| version.stow(&Account::new(address), balance));
            }
            Parcel::Authorizations(accounts) => {
                accounts.iter().for_each(|(address, records)| version.stow_records(&Account::new(*address), records));
            }
            Parcel::Copies(copies) => copies.iter().for_each(|copy| version.keep_copy(copy)),
            Parcel::Claim(bucket, _) => version.claim(*bucket),
            Parcel::Fingerprints(of) => {
                of.iter().for_each(|(bucket, some)| self.fingerprints_mut(*bucket).append(some))
            }
            Parcel::Rows { rows, swept } => {
                rows.iter().for_each(|&row| self.state.rows.insert(row));
                self.state.extension.swept = self.state.extension.swept.max(*swept);
            }
            // Attested anew, with their original positions, so that a resend gets the same result with a proof.
            Parcel::Memory(settlements) => {
                self.transfers.extend(settlements.iter().map(|settlement| settlement.id));
                self.records.extend(settlements.iter().copied().map(Record::Settlement));
            }
            Parcel::Title { closed, steady_time, buckets, fingerprints_since, .. } => {
                let horizon = &mut self.state.horizon;
                horizon.clock.catch_up(*steady_time, self.time);
                let now = horizon.elapsed_until(self.time);
                closed.ranges().for_each(|expiries| horizon.closed.close(expiries, now));
                for (bucket, owners) in buckets {
                    version.take_title(*bucket, owners);
                    Arc::make_mut(&mut self.state.duties).departed.remove(bucket);
                }
                self.date_fingerprints(*fingerprints_since);
                let held = |(bucket, owners): &(Bucket, Owners)| (*bucket, owners.generation);
                self.confirm(Confirmation::Holds(buckets.iter().map(held).collect()));
            }
        }
    }

    /// Q3: only the owner that our directory names forgets the earlier ones. If we hold such a bucket otherwise, it has
    /// moved again since, and its title has overtaken governance's stream.
    pub(crate) fn settle(&mut self, runs: &[Run]) {
        let (shard, placement) = (self.chain.shard(), &self.state.directory.placement);
        let buckets = runs.iter().flat_map(|run| run.buckets());
        let ours: Vec<_> = buckets.filter(|&bucket| placement.route(bucket).shard == shard).collect();
        ours.into_iter().for_each(|bucket| self.state.machine.ledger_mut().settle(bucket));
    }
}

/// Joins groups into as few lists as keep their order, of which none weighs more than `most`.
fn pack<'a, T: Clone + 'a>(
    groups: impl Iterator<Item = &'a [T]>,
    weight: impl Fn(&[T]) -> usize,
    most: usize,
) -> impl Iterator<Item = Vec<T>> {
    let (mut lists, mut room) = (Vec::<Vec<T>>::new(), 0);
    for group in groups {
        match lists.last_mut() {
            Some(last) if weight(group) <= room => last.extend_from_slice(group),
            _ => {
                lists.push(group.to_vec());
                room = most;
            }
        }
        room = room.saturating_sub(weight(group));
    }
    lists.into_iter()
}
