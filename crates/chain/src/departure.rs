//! G2: a bucket's payers may have millions of rows and remembered settlements. So these go ahead, a bounded batch in each block, while
//! the old owner still serves the bucket. The block whose batch reaches its own last record hands the bucket over.
//!
//! A bucket with more accounts than a step first sends copies of them likewise. Every block sends anew those that it has changed.

use crate::execution::Execution;
use crate::state::State;
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{Bucket, Height, MAX_BLOCK_ENTRIES, Place, Record, Row, Rules, Run, Settlement, ShardId, TransferId};
use std::collections::BTreeSet;
use std::io;

/// Passing over a record of another bucket costs about this many times less than sending one.
pub const READ_PER_SENT: usize = 128;
/// Small batches go on until about so many rows or settlements are unacknowledged, which is some 100 KB.
const LEAST_WINDOW: u64 = 1024;
/// A step may weigh this much for each settlement of its batch, which makes it twice the policy's `step_bytes`.
const STEP_BYTES_PER_SETTLEMENT: usize = 180;
const ACCOUNT_BYTES: usize = 40;
const RECORD_BYTES: usize = 200;
const FINGERPRINT_BYTES: usize = 20;

/// Buckets that are ordered away, and still served.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Departure {
    run: Run,
    to: ShardId,
    pace: Pace,
    ordered_at: Height,
    /// The block and the record with which the next batch begins. Before the first it is height 0, and the number of rows that
    /// are still to go ahead of all settlements.
    next: (Height, u32),
    /// The length of the stream after each of the last two batches. The next waits until the earlier one is acknowledged,
    /// so that credits to the same shard never queue behind more.
    sent_until: [u64; 2],
}

#[derive(Clone, Copy)]
struct Pace {
    /// A batch ends with the transfer or debit that brings it to this many settlements.
    batch: u32,
    /// If the run is one crowded bucket: its accounts below this rank have been copied.
    copied: Option<u64>,
}

/// U2: a bit of `batch` says that `copied` follows, so that it takes no bytes while there is none.
const HAS_COPIES: u32 = 1 << 31;

impl BorshSerialize for Pace {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self.copied {
            None => self.batch.serialize(writer),
            Some(rank) => (self.batch | HAS_COPIES, rank).serialize(writer),
        }
    }
}

impl BorshDeserialize for Pace {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let batch = u32::deserialize_reader(reader)?;
        let copied = (batch & HAS_COPIES != 0).then(|| u64::deserialize_reader(reader)).transpose()?;
        Ok(Self { batch: batch & !HAS_COPIES, copied })
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Departures(Vec<Departure>);

impl Departures {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contain(&self, bucket: Bucket) -> bool {
        self.0.iter().any(|it| it.run.contains(bucket))
    }

    /// Once all that was settled before the order has gone, the bucket's payers wait. They could otherwise keep it here for ever.
    /// They do not wait for a new owner that is stalled.
    pub fn hold_back(&self, bucket: Bucket, directory: &protocol::Directory) -> bool {
        self.0.iter().any(|it| it.run.contains(bucket) && it.next.0 > it.ordered_at && !directory.is_stalled(it.to))
    }
}

impl State {
    fn may_send(&self, departure: &Departure) -> bool {
        let ([earlier, last], batch) = (departure.sent_until, u64::from(departure.pace.batch));
        // Each batch is an entry or more, so there are no more of them on their way than entries.
        let window = if self.extension.rules() >= Rules::SMALL_BATCHES { LEAST_WINDOW / batch } else { 0 };
        let has_room = |acknowledged| acknowledged >= earlier || acknowledged + window > last;
        self.streams.peer(departure.to).is_some_and(|peer| has_room(peer.acknowledged.entries))
    }

    /// Whether even an empty child would take a departure further.
    pub(crate) fn has_batch_due(&self) -> bool {
        self.extension.departures.0.iter().any(|it| self.may_send(it))
    }
}

impl Execution<'_> {
    pub(crate) fn begin_departure(&mut self, run: Run, to: ShardId, batch: u32) {
        let (batch, ordered_at) = (batch.clamp(1, MAX_BLOCK_ENTRIES as u32), self.height());
        let run =
            if self.state.extension.rules() >= Rules::SHORTENED_STEPS { self.start_that_fits(run, batch) } else { run };
        let rows = run.buckets().map(|bucket| self.state.rows.count(bucket)).sum::<u64>();
        let next = (Height(0), rows.try_into().unwrap_or(u32::MAX));
        let (accounts, records) = self.state.machine.ledger_mut().size_of(run.first);
        let is_crowded = accounts * ACCOUNT_BYTES + records * RECORD_BYTES > batch as usize * STEP_BYTES_PER_SETTLEMENT;
        let pace = Pace { batch, copied: (is_crowded && self.state.extension.rules() >= Rules::COPIES).then_some(0) };
        let departure = Departure { run, to, pace, ordered_at, next, sent_until: [0; 2] };
        self.state.extension.departures.0.push(departure);
    }

    /// Governance sizes a step as if all buckets were alike, and knows nothing of fingerprints. It orders the rest anew.
    fn start_that_fits(&mut self, run: Run, batch: u32) -> Run {
        let ledger = self.state.machine.ledger_mut();
        let sizes = Vec::from_iter(run.buckets().map(|bucket| ledger.size_of(bucket)));
        let mut bytes = 0;
        let fitting = run.buckets().zip(sizes).take_while(|&(bucket, (accounts, records))| {
            let fingerprints = self.fingerprints_of(bucket).map_or(0, |it| it.weight());
            bytes += accounts * ACCOUNT_BYTES + records * RECORD_BYTES + fingerprints * FINGERPRINT_BYTES;
            bytes += self.state.rows.count(bucket) as usize * Row::BYTES;
            bytes <= batch as usize * STEP_BYTES_PER_SETTLEMENT
        });
        Run { len: fitting.count().max(1) as u16, ..run }
    }

    /// After the last entry, once the balances are sealed, and before the block forgets anything.
    pub(crate) fn advance_departures(&mut self) {
        for Departure { run, to, pace, .. } in self.state.extension.departures.0.clone() {
            if let Some((below, parent)) = pace.copied.zip(self.parent_ledger.as_ref()) {
                let changed = self.state.machine.ledger_mut().changed_copies(parent, run.first, below);
                self.send_copies(to, &changed);
            }
        }
        if self.state.has_batch_due() {
            let mut all = std::mem::take(&mut self.state.extension.departures);
            all.0.retain_mut(|departure| !(self.state.may_send(departure) && self.send_batch(departure)));
            self.state.extension.departures = all;
        }
    }

    /// Says whether it was the last.
    fn send_batch(&mut self, departure: &mut Departure) -> bool {
        if let Some(from) = departure.pace.copied.filter(|&it| it < Place::RANKS) {
            let bytes = departure.pace.batch as usize * STEP_BYTES_PER_SETTLEMENT / 2;
            let (copies, next) = self.state.machine.ledger_mut().next_copies(departure.run.first, from, bytes);
            departure.pace.copied = Some(next);
            if !copies.is_empty() {
                self.send_copies(departure.to, &copies);
                departure.sent_until = [departure.sent_until[1], self.state.streams.counts(departure.to).sent];
            }
            return false;
        }
        let rows = self.send_rows(departure.run, departure.to, departure.pace.batch as usize) as u32;
        let mut batch = match departure.next {
            (Height(0), ahead) if ahead > rows => {
                departure.next.1 -= rows;
                Vec::new()
            }
            _ => self.read_batch(departure),
        };
        batch.retain(|settlement| !self.state.horizon.release(settlement, self.time));
        let is_last = departure.next.0 > self.height() && rows < departure.pace.batch;
        if is_last {
            self.hand_over(departure.run, departure.to, &batch, departure.pace.copied.is_some());
        } else if !batch.is_empty() || rows > 0 {
            self.send_memory(departure.to, &batch);
            departure.sent_until = [departure.sent_until[1], self.state.streams.counts(departure.to).sent];
        }
        is_last
    }

    /// M3: whatever was forgotten before its turn came has a closed expiry, or is among the records of a later block.
    fn read_batch(&self, departure: &mut Departure) -> Vec<Settlement> {
        let (mut batch, mut seen, mut read, most) = (Vec::new(), BTreeSet::new(), 0, departure.pace.batch as usize);
        let (height, record) = departure.next.max((self.state.horizon.first_remembered, 0));
        departure.next = (height, record);
        for height in (height.0..=self.height().0).map(Height) {
            let records = self.remembered_block(height).map_or(&self.records[..], |minutes| &minutes.records);
            let unread = &records[departure.next.1 as usize..];
            for legs in unread.chunk_by(|Record::Settlement(a), Record::Settlement(b)| a.position == b.position) {
                if batch.len() >= most || read >= most * READ_PER_SENT {
                    return batch;
                }
                let Record::Settlement(first) = &legs[0];
                if departure.run.contains(first.bucket) && !self.is_attested_after(height, &first.id) {
                    batch.extend(legs.iter().map(|Record::Settlement(it)| *it).filter(|it| seen.insert(it.id)));
                }
                read += legs.len();
                departure.next.1 += legs.len() as u32;
            }
            departure.next = (height.next(), 0);
        }
        batch
    }

    /// A bucket that has been here before has brought some settlements a second time. Only the last copy goes, since every
    /// validator remembers that one, whatever its tip.
    fn is_attested_after(&self, height: Height, id: &TransferId) -> bool {
        height < self.height() && self.transfers.contains(id)
            || self.branch.iter().any(|trace| trace.height() > height && trace.transfers.contains(id))
            || self.chain.recall(id).is_some_and(|latest| latest.height > height)
    }
}
