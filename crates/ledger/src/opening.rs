//! The file of a shard's opening balances, of which the genesis holds only a summary (N4).
//!
//! It is the 16 bytes of [`MAGIC`], the format's version in two, and then 40 bytes for each account: its key and its
//! balance. Numbers are little-endian. Accounts are in order of place, so that the tree is built in one pass.
//! That is version 4. One with authorizations (D6) has version 5: the number of accounts comes before them, in 8 bytes, and
//! the encoded list of each account's records after them. One that is [carried over](Carried) has version 8, and ends with that.

pub use crate::carried::{Carried, Remembered, RememberedRoots};

use crate::accounts::{by_place, with_places};
use crate::edits::Edit;
use crate::packed::Records;
use crate::{Account, Accounts, Authorized, Holding, Ledger, Patch, Pipeline};
use borsh::BorshDeserialize;
use protocol::version::{self, FIRST_LAYOUT, OPENING_LAYOUT};
use protocol::{Address, Amount, Authorization, Bucket, Opening, Owners, Placement, PublicKey, ShardId, codec};
use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;
use triomphe::Arc;

pub const MAGIC: &[u8; 16] = b"ridgeline-opens\n";
const LAYOUT_WITH_RECORDS: u16 = 5;
const HEAD_BYTES: usize = MAGIC.len() + 2;
const COUNT_BYTES: usize = 8;
const ACCOUNT_BYTES: usize = 40;
const READ_ACCOUNTS: usize = 1024;
const READ_BYTES: usize = READ_ACCOUNTS * ACCOUNT_BYTES;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpeningError {
    #[error("it is not a file of opening balances, or it is cut short; copy it again from the network's folder")]
    Format,
    #[error("it {}", version::mismatch(.0, OPENING_LAYOUT))]
    Version(u16),
    #[error("the account {0} is listed twice, or out of order")]
    Repeated(Address),
    #[error("the account {0} opens with nothing; leave it out, since a zero balance is no account")]
    Empty(Address),
    #[error("the account {0} has a key for which anyone could sign; leave it out")]
    WeakKey(Address),
    #[error("the account {0} belongs to another shard; check that this is the right shard's file")]
    Foreign(Address),
    #[error("the authorizations of {0} lock more than it has")]
    Unfunded(Address),
    #[error("its balances add up to more than 64 bits hold")]
    Supply,
    #[error("its balances are not the ones in the genesis; copy it again from the network's folder")]
    Mismatch,
}

/// The file for a shard's accounts, which may come in any order, and its summary for the genesis.
pub fn write(
    placement: &Placement,
    shard: ShardId,
    balances: &[(Address, Amount)],
) -> Result<(Vec<u8>, Opening), OpeningError> {
    write_with(placement, shard, balances, &Vec::new())
}

/// The same, with the authorizations that some of them have.
pub fn write_with(
    placement: &Placement,
    shard: ShardId,
    balances: &[(Address, Amount)],
    authorized: &Authorized,
) -> Result<(Vec<u8>, Opening), OpeningError> {
    write_carrying(placement, shard, balances, authorized, &Carried::default())
}

/// The same, with what belongs to this shard of all that is `carried`.
pub fn write_carrying(
    placement: &Placement,
    shard: ShardId,
    balances: &[(Address, Amount)],
    authorized: &Authorized,
    carried: &Carried,
) -> Result<(Vec<u8>, Opening), OpeningError> {
    let (sorted, remembered) = (by_place(balances), carried.open(placement, shard));
    let (mut ledger, total) = build(placement, shard, fill(placement, shard, &sorted))?;
    for (address, records) in authorized {
        let account = Account::new(*address);
        let available = ledger.balance(&account).and_then(|balance| Authorization::available(balance, records));
        available.ok_or(OpeningError::Unfunded(*address))?;
        let accounts = ledger.buckets.accounts_mut(account.bucket(), |_, _| ());
        accounts.put(&account, None, Some(Records::of(records).packed()));
    }
    let summary = summarize(&mut ledger, total, &remembered);
    let (layout, tail) = match remembered.carried() {
        carried if carried != Carried::default() => (OPENING_LAYOUT, codec::encode(&(authorized, carried))),
        _ if authorized.is_empty() => (FIRST_LAYOUT, Vec::new()),
        _ => (LAYOUT_WITH_RECORDS, codec::encode(authorized)),
    };
    let mut file = Vec::with_capacity(HEAD_BYTES + ACCOUNT_BYTES * sorted.len());
    file.extend(MAGIC);
    file.extend(layout.to_le_bytes());
    if layout != FIRST_LAYOUT {
        file.extend((sorted.len() as u64).to_le_bytes());
    }
    for (account, balance) in sorted {
        file.extend(account.address.0.0);
        file.extend(balance.0.to_le_bytes());
    }
    file.extend(tail);
    Ok((file, summary))
}

/// The ledger with which a shard begins, if the file matches the genesis's `summary` of it.
pub fn read(
    placement: &Placement,
    shard: ShardId,
    file: &[u8],
    summary: &Opening,
    pipeline: impl Pipeline,
) -> Result<Ledger, OpeningError> {
    read_from(placement, shard, file, summary, pipeline).expect("reading memory cannot fail")
}

/// The same, a piece at a time: the whole file beside its ledger would be the peak of a validator's memory.
pub fn read_from(
    placement: &Placement,
    shard: ShardId,
    file: impl Read,
    summary: &Opening,
    pipeline: impl Pipeline,
) -> io::Result<Result<Ledger, OpeningError>> {
    Ok(read_whole(placement, shard, file, summary, pipeline)?.map(|(ledger, _)| ledger))
}

/// The same, with what is carried over.
pub fn read_whole(
    placement: &Placement,
    shard: ShardId,
    mut file: impl Read,
    summary: &Opening,
    pipeline: impl Pipeline,
) -> io::Result<Result<(Ledger, Remembered), OpeningError>> {
    let mut head = Vec::new();
    file.by_ref().take((HEAD_BYTES + COUNT_BYTES) as u64).read_to_end(&mut head)?;
    let mut file = match place_of_accounts(&head, u64::MAX) {
        Ok(place) => head[place.start as usize..].chain(file).take(place.end - place.start),
        Err(why) => return Ok(Err(why)),
    };
    let prepare = |piece: Vec<u8>| match accounts_in(&piece) {
        Ok(accounts) => fill(placement, shard, &with_places(accounts)),
        Err(why) => vec![Err(why)],
    };
    let (bytes, mut filled) = (summary.accounts.saturating_mul(ACCOUNT_BYTES as u64), Vec::new());
    pipeline.run(bytes, |give| cut_between_buckets(&mut file, give), prepare, |some| filled.extend(some))?;
    let (records, carried) = match read_tail(&head, BufReader::new(file.into_inner()), bytes, &pipeline) {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => return Ok(Err(OpeningError::Format)),
        tail => tail?,
    };
    Ok(build(placement, shard, filled).and_then(|(ledger, total)| {
        let (mut ledger, remembered) =
            (records.apply(ledger, &pipeline).ok_or(OpeningError::Format)?, carried.open(placement, shard));
        let matches = summarize(&mut ledger, total, &remembered) == *summary;
        if matches { Ok((ledger, remembered)) } else { Err(OpeningError::Mismatch) }
    }))
}

/// What follows the accounts in a file that begins with `head`.
fn read_tail(
    head: &[u8],
    mut tail: impl BufRead,
    bytes: u64,
    pipeline: &impl Pipeline,
) -> io::Result<(Patch, Carried)> {
    let (has_layout, mut patch) = (|it: u16| head[MAGIC.len()..].starts_with(&it.to_le_bytes()), Patch::default());
    let count = if has_layout(FIRST_LAYOUT) { 0 } else { u32::deserialize_reader(&mut tail)? as usize };
    let read = |give: &mut dyn FnMut(Authorized)| {
        (0..count).step_by(READ_ACCOUNTS).try_for_each(|first| {
            let some =
                (first..count.min(first + READ_ACCOUNTS)).map(|_| BorshDeserialize::deserialize_reader(&mut tail));
            some.collect::<io::Result<_>>().map(&mut *give)
        })
    };
    let edit = |(address, records): (Address, Vec<_>)| {
        (address.bucket(), Edit::Account(address, None, Some(Records::of(&records))))
    };
    let pack = |some: Authorized| Vec::from_iter(some.into_iter().map(edit));
    pipeline.run(bytes, read, pack, |some| some.iter().for_each(|(bucket, edit)| patch.push(*bucket, edit)))?;
    let carried = if has_layout(OPENING_LAYOUT) { Carried::deserialize_reader(&mut tail)? } else { Carried::default() };
    if tail.fill_buf()?.is_empty() { Ok((patch, carried)) } else { Err(io::ErrorKind::InvalidData.into()) }
}

fn cut_between_buckets(mut file: impl Read, give: &mut dyn FnMut(Vec<u8>)) -> io::Result<()> {
    let (mut piece, bucket) = (Vec::with_capacity(2 * READ_BYTES), |entry: &_| decode(entry).0.bucket());
    while file.by_ref().take(READ_BYTES as u64).read_to_end(&mut piece)? == READ_BYTES {
        let entries = piece.as_chunks().0;
        let last = entries.last().map(bucket);
        let whole = entries.partition_point(|entry| Some(bucket(entry)) != last) * ACCOUNT_BYTES;
        if whole > 0 {
            give(piece[..whole].to_vec());
            piece.drain(..whole);
        }
    }
    give(piece);
    Ok(())
}

/// What a file lists, unchecked.
pub fn balances(file: &[u8]) -> Result<impl ExactSizeIterator<Item = (Address, Amount)>, OpeningError> {
    let place = place_of_accounts(file, file.len() as u64)?;
    accounts_in(&file[place.start as usize..place.end as usize])
}

/// Where they are in a file of at most so many `bytes` that begins with `head`.
fn place_of_accounts(head: &[u8], bytes: u64) -> Result<Range<u64>, OpeningError> {
    let (version, rest) = head.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk).ok_or(OpeningError::Format)?;
    match u16::from_le_bytes(*version) {
        FIRST_LAYOUT => Ok(HEAD_BYTES as u64..bytes),
        LAYOUT_WITH_RECORDS | OPENING_LAYOUT => {
            let (start, count) =
                ((HEAD_BYTES + COUNT_BYTES) as u64, rest.first_chunk().copied().map(u64::from_le_bytes));
            let end = count.and_then(|count| count.checked_mul(ACCOUNT_BYTES as u64)?.checked_add(start));
            Ok(start..end.filter(|&end| end <= bytes).ok_or(OpeningError::Format)?)
        }
        other => Err(OpeningError::Version(other)),
    }
}

fn accounts_in(bytes: &[u8]) -> Result<impl ExactSizeIterator<Item = (Address, Amount)>, OpeningError> {
    let (accounts, []) = bytes.as_chunks::<ACCOUNT_BYTES>() else { return Err(OpeningError::Format) };
    Ok(accounts.iter().map(decode))
}

/// The balance that a file of so many `bytes` lists for an account, unchecked. `read` fills a buffer from an offset, and is
/// asked for a few accounts only.
pub fn search<E>(address: Address, bytes: u64, read: impl Fn(&mut [u8], u64) -> Result<(), E>) -> Result<Amount, E> {
    let (wanted, mut head) = (Account::new(address), vec![0; (HEAD_BYTES + COUNT_BYTES).min(bytes as usize)]);
    read(&mut head, 0)?;
    let Range { start, end } = place_of_accounts(&head, bytes).unwrap_or_default();
    let mut left = 0..(end - start) / ACCOUNT_BYTES as u64;
    while !left.is_empty() {
        let (middle, mut entry) = (left.start.midpoint(left.end), [0; ACCOUNT_BYTES]);
        read(&mut entry, start + middle * ACCOUNT_BYTES as u64)?;
        let (found, balance) = decode(&entry);
        match Account::new(found).cmp(&wanted) {
            Ordering::Less => left.start = middle + 1,
            Ordering::Equal => return Ok(balance),
            Ordering::Greater => left.end = middle,
        }
    }
    Ok(Amount::ZERO)
}

fn decode(&[key @ .., a, b, c, d, e, f, g, h]: &[u8; ACCOUNT_BYTES]) -> (Address, Amount) {
    (Address(PublicKey(key)), Amount(u64::from_le_bytes([a, b, c, d, e, f, g, h])))
}

/// A bucket that has accounts.
struct Filled {
    first: Account,
    total: Amount,
    accounts: Accounts,
}

/// Each bucket of these accounts.
fn fill(placement: &Placement, shard: ShardId, sorted: &[(Account, Amount)]) -> Vec<Result<Filled, OpeningError>> {
    let fill_one = |members: &[(Account, Amount)]| {
        let (first, mut total, mut last_place) = (members[0].0, Amount::ZERO, None);
        if placement.route(first.bucket()).shard != shard {
            return Err(OpeningError::Foreign(first.address));
        }
        for &(account, balance) in members {
            if last_place.replace(account.place) >= Some(account.place) {
                return Err(OpeningError::Repeated(account.address));
            } else if balance == Amount::ZERO {
                return Err(OpeningError::Empty(account.address));
            } else if account.address.0.is_weak() {
                return Err(OpeningError::WeakKey(account.address));
            }
            total = total.checked_add(balance).ok_or(OpeningError::Supply)?;
        }
        let mut accounts = Accounts::of(members, Bucket::BITS);
        // Now, while the pages are still in the cache.
        accounts.seal();
        Ok(Filled { first, total, accounts })
    };
    sorted.chunk_by(|a, b| a.0.bucket() == b.0.bucket()).map(fill_one).collect()
}

/// The ledger without records, and the sum of its balances.
fn build(
    placement: &Placement,
    shard: ShardId,
    filled: Vec<Result<Filled, OpeningError>>,
) -> Result<(Ledger, Amount), OpeningError> {
    let (mut buckets, mut sum) = (BTreeMap::new(), Amount::ZERO);
    for next in filled {
        let Filled { first, total, accounts } = next?;
        if buckets.range(first.bucket()..).next().is_some() {
            return Err(OpeningError::Repeated(first.address));
        }
        sum = sum.checked_add(total).ok_or(OpeningError::Supply)?;
        buckets.insert(first.bucket(), accounts);
    }
    let owners = Arc::new(Owners::of(&[shard]));
    let holding =
        |bucket| (bucket, Holding { owners: owners.clone(), accounts: buckets.remove(&bucket).unwrap_or_default() });
    Ok((Ledger::of(placement.buckets_of(shard).map(holding).collect()), sum))
}

fn summarize(ledger: &mut Ledger, total: Amount, remembered: &Remembered) -> Opening {
    Opening { accounts: ledger.accounts(), total, root: remembered.roots().opening_root(ledger.seal()) }
}
