//! How transfers and movements lie in a partition.

use super::Pairs;
use super::keys::{Key, Parts, Rows, key};
use crate::query::{Change, Listing, StreamPlace};
use crate::{ArchivedTransfer, Cursor, Direction, Error};
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{Address, Amount, Height, NetworkId, Position, Reference, Settlement, ShardId, Time, Transfer, codec};
use sha2::{Digest, Sha256};

/// Of a block's entries, in one value.
const ENTRIES_PER_VALUE: u32 = 16;
/// Whoever finds a row by one of these checks it, so two that are alike do no harm.
pub(crate) const ID_BYTES: usize = 8;
pub(crate) const NAME_BYTES: usize = 12;

/// So much of a transfer's id is kept with it. Earlier releases kept zeros there.
const CHECK_BYTES: usize = 4;

/// An [`ArchivedTransfer`] without most of its id, which is its hash.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Stored {
    settlement: Settlement,
    time: Time,
    signed: Signed,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Signed {
    Transfer { payer: Address, payee: Address, amount: Amount, nonce: [u8; 16], reference: Reference },
    Operation(Vec<u8>),
}

impl Stored {
    pub fn of(archived: &ArchivedTransfer) -> Self {
        let Transfer { payer, payee, amount, nonce, ref reference, .. } = archived.transfer;
        let signed = match archived.part_of {
            None => Signed::Transfer { payer, payee, amount, nonce, reference: reference.clone() },
            Some(_) => Signed::Operation(archived.encoded_operation()),
        };
        let mut settlement = archived.settlement;
        settlement.id.0[CHECK_BYTES..].fill(0);
        Self { settlement, time: archived.time, signed }
    }

    pub fn restore(self, network: NetworkId) -> Result<ArchivedTransfer, Error> {
        let Self { settlement, time, signed } = self;
        let restored = match signed {
            Signed::Transfer { payer, payee, amount, nonce, reference } => {
                let transfer = Transfer { network, payer, payee, amount, nonce, reference, expiry: settlement.expiry };
                let settlement = Settlement { id: transfer.id(), ..settlement };
                ArchivedTransfer { transfer, settlement, time, part_of: None }
            }
            Signed::Operation(bytes) => ArchivedTransfer::decode_operation(&bytes, settlement, time)?,
        };
        let kept = &settlement.id.0[..CHECK_BYTES];
        if kept == [0; CHECK_BYTES] || restored.settlement.id.0.starts_with(kept) {
            return Ok(restored);
        }
        let Position { shard, height, .. } = settlement.position;
        Err(Error::Damaged(format!("a transfer in block {height} of shard {shard} differs from its id")))
    }
}

/// Where a movement's transfer is.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) enum Cause {
    /// At this entry of the same block. A copy of it follows.
    Entry(u64),
    /// Its credit came from this sender, at this position.
    Stream(ShardId, u64),
}

/// What a movement's value begins with.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Entry {
    time: Time,
    is_credit: bool,
    amount: Amount,
    balance: Amount,
    cause: Cause,
}

/// A movement, as it is read.
pub(crate) struct Moved<'a> {
    pub account: Address,
    pub change: Change,
    /// Of a credit from another block.
    pub place: Option<StreamPlace>,
    /// Otherwise, its [`Stored`] transfer.
    pub transfer: &'a [u8],
}

impl<'a> Moved<'a> {
    pub fn read((key, mut value): (&[u8], &'a [u8])) -> Result<Self, Error> {
        let mut parts = Parts::of_rows(key)?;
        let (account, position, shard) = (parts.address()?, parts.numbers()?, parts.shard()?);
        let Entry { time, is_credit, amount, balance, cause } =
            Entry::deserialize(&mut value).map_err(|why| Error::Damaged(why.to_string()))?;
        let (entry, place) = match cause {
            Cause::Entry(entry) => (Some(entry), None),
            Cause::Stream(sender, position) => (None, Some(StreamPlace { sender, receiver: shard, position })),
        };
        let (cursor, direction) = (Cursor::at(time, position), Direction::of(is_credit));
        let change = Change { cursor, direction, amount, balance, shard, entry };
        Ok(Self { account, change, place, transfer: value })
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct OwnerAfterGap {
    pub shard: ShardId,
    pub directory_version: u64,
    /// What the shard with the gap had passed before it.
    pub steady_time: Time,
}

pub(crate) fn key_of_sent(partition: u64, payee: Address, place: StreamPlace) -> Key {
    key![partition, Rows::Sent, payee, place.sender, place.receiver, place.position]
}

pub(crate) fn key_of_anchor(partition: u64, shard: ShardId, height: Height) -> Key {
    key![partition, Rows::Anchors, shard, height]
}

pub(crate) fn key_of_records(partition: u64, shard: ShardId, height: Height) -> Key {
    key![partition, Rows::Records, shard, height]
}

/// Of the value that has the transfer at this entry.
pub(crate) fn key_of_transfers(partition: u64, shard: ShardId, height: Height, entry: u64) -> Key {
    key![partition, Rows::Transfers, shard, height, u64::from(entry as u32 / ENTRIES_PER_VALUE)]
}

/// What the keys of a listing begin with.
pub(crate) fn key_of_listing(partition: u64, listing: Listing) -> Key {
    let name = match listing {
        Listing::Reference(account, side, text) => {
            Sha256::new().chain_update([side as u8]).chain_update(account.0.0).chain_update(text.as_str()).finalize()
        }
        Listing::Authorization(id) => id.0.into(),
    };
    key![partition, Rows::Listed, &name[..NAME_BYTES]]
}

/// A batch, as it adds to one partition.
pub(crate) struct PartitionWriter<'a> {
    pub batch: &'a mut Pairs,
    pub partition: u64,
}

impl PartitionWriter<'_> {
    /// All the transfers of one block, in their order. There must be one.
    pub fn add_transfers(&mut self, transfers: &[ArchivedTransfer]) {
        let (Position { shard, height, .. }, partition) = (transfers[0].settlement.position, self.partition);
        let number = |it: &ArchivedTransfer| it.settlement.position.index / ENTRIES_PER_VALUE;
        for few in transfers.chunk_by(|a, b| number(a) == number(b)) {
            let stored = Vec::from_iter(few.iter().map(Stored::of));
            self.batch.put(&key_of_transfers(partition, shard, height, few[0].entry()), &stored);
            for (archived, stored) in few.iter().zip(&stored) {
                let id = &archived.settlement.id.0[..ID_BYTES];
                self.batch.put(&key![partition, Rows::Ids, id, shard, height, archived.entry()], &());
                for listing in Listing::all_of(archived) {
                    let (name, cursor) = (key_of_listing(partition, listing), listing.cursor_of(archived));
                    self.batch.put(&key![&name[..], cursor.time(), cursor.position(), shard], &());
                }
                if let Some(place) = StreamPlace::of(archived) {
                    self.batch.put(&key_of_sent(partition, archived.transfer.payee, place), stored);
                }
            }
        }
    }

    /// `transfer` is that of a [`Cause::Entry`].
    pub fn add_movement(
        &mut self,
        account: Address,
        change: Change,
        cause: Cause,
        transfer: Option<&ArchivedTransfer>,
    ) {
        let Change { cursor, direction, amount, balance, shard, .. } = change;
        let key = key![self.partition, Rows::Movements, account, cursor.position(), shard];
        let entry = Entry { time: cursor.time(), is_credit: direction == Direction::Credit, amount, balance, cause };
        match transfer {
            Some(archived) => self.batch.put(&key, &(entry, Stored::of(archived))),
            None => self.batch.put(&key, &entry),
        }
    }
}

pub(crate) fn decode_transfer(bytes: &[u8], network: NetworkId) -> Result<ArchivedTransfer, Error> {
    codec::decode::<Stored>(bytes)?.restore(network)
}

pub(crate) fn decode_transfers(bytes: &[u8], network: NetworkId) -> Result<Vec<ArchivedTransfer>, Error> {
    codec::decode::<Vec<Stored>>(bytes)?.into_iter().map(|it| it.restore(network)).collect()
}
