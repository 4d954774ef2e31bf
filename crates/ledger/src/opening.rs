//! The file of a shard's opening balances, of which the genesis holds only a summary (N4).
//!
//! It is the 16 bytes of [`MAGIC`], the format's version in two, and then 40 bytes for each account: its key and its
//! balance. Numbers are little-endian. Accounts are in order of place, so that the tree is built in one pass.

use crate::accounts::{by_place, with_places};
use crate::{Account, Accounts, Holding, Ledger};
use protocol::version::OPENING_LAYOUT;
use protocol::{Address, Amount, Bucket, Opening, Owners, Placement, PublicKey, ShardId};
use std::cmp::Ordering;
use std::io::{self, Read};
use triomphe::Arc;

pub const MAGIC: &[u8; 16] = b"ridgeline-opens\n";
const HEAD_BYTES: usize = MAGIC.len() + 2;
const ACCOUNT_BYTES: usize = 40;
const ACCOUNTS_AT_ONCE: usize = 512;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpeningError {
    #[error("it is not a file of opening balances, or it is cut short; copy it again from the network's folder")]
    Format,
    #[error("it has format version {0}, and this build reads version {OPENING_LAYOUT}")]
    Version(u16),
    #[error("the account {0} is listed twice, or out of order")]
    Repeated(Address),
    #[error("the account {0} opens with nothing; leave it out, since a zero balance is no account")]
    Empty(Address),
    #[error("the account {0} has a key for which anyone could sign; leave it out")]
    WeakKey(Address),
    #[error("the account {0} belongs to another shard; check that this is the right shard's file")]
    Foreign(Address),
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
    let sorted = by_place(balances);
    let (_, summary) = build(placement, shard, sorted.iter().copied(), || ())?;
    let mut file = Vec::with_capacity(HEAD_BYTES + ACCOUNT_BYTES * sorted.len());
    file.extend(MAGIC);
    file.extend(OPENING_LAYOUT.to_le_bytes());
    for (account, balance) in sorted {
        file.extend(account.address.0.0);
        file.extend(balance.0.to_le_bytes());
    }
    Ok((file, summary))
}

/// The ledger with which a shard begins, if the file matches the genesis's `summary` of it. A large one takes a
/// while, so `between` is called after each bucket.
pub fn read(
    placement: &Placement,
    shard: ShardId,
    file: &[u8],
    summary: &Opening,
    between: impl Fn(),
) -> Result<Ledger, OpeningError> {
    read_from(placement, shard, file, summary, between).expect("reading memory cannot fail")
}

/// The same, a piece at a time: the whole file beside its ledger would be the peak of a validator's memory.
pub fn read_from(
    placement: &Placement,
    shard: ShardId,
    mut file: impl Read,
    summary: &Opening,
    between: impl Fn(),
) -> io::Result<Result<Ledger, OpeningError>> {
    let (mut piece, mut failure) = (Vec::with_capacity(ACCOUNTS_AT_ONCE * ACCOUNT_BYTES), None);
    file.by_ref().take(HEAD_BYTES as u64).read_to_end(&mut piece)?;
    if let Err(why) = after_head(&piece) {
        return Ok(Err(why));
    }
    let pieces = std::iter::from_fn(|| {
        piece.clear();
        let read = file.by_ref().take((ACCOUNTS_AT_ONCE * ACCOUNT_BYTES) as u64).read_to_end(&mut piece);
        match read.map(|_| accounts_in(&piece)) {
            Ok(Ok(accounts)) => return (accounts.len() > 0).then(|| with_places(accounts)),
            Ok(Err(why)) => failure = Some(Ok(why)),
            Err(cause) => failure = Some(Err(cause)),
        }
        None
    });
    let built = build(placement, shard, pieces.fuse().flatten(), between);
    match failure {
        Some(failure) => failure.map(Err),
        None => {
            Ok(built.and_then(|(ledger, found)| (found == *summary).then_some(ledger).ok_or(OpeningError::Mismatch)))
        }
    }
}

/// What a file lists, unchecked.
pub fn balances(file: &[u8]) -> Result<impl ExactSizeIterator<Item = (Address, Amount)>, OpeningError> {
    accounts_in(after_head(file)?)
}

fn after_head(file: &[u8]) -> Result<&[u8], OpeningError> {
    let (version, rest) = file.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk).ok_or(OpeningError::Format)?;
    match u16::from_le_bytes(*version) {
        OPENING_LAYOUT => Ok(rest),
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
    let (wanted, start) = (Account::new(address), HEAD_BYTES as u64);
    let mut left = 0..bytes.saturating_sub(start) / ACCOUNT_BYTES as u64;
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

fn build(
    placement: &Placement,
    shard: ShardId,
    sorted: impl Iterator<Item = (Account, Amount)>,
    between: impl Fn(),
) -> Result<(Ledger, Opening), OpeningError> {
    let owners = Arc::new(Owners::of(&[shard]));
    let (mut sorted, mut total) = (sorted.peekable(), Amount::ZERO);
    let (mut holdings, mut members) = (Vec::new(), Vec::<(Account, Amount)>::new());
    for bucket in placement.buckets_of(shard) {
        members.clear();
        while let Some((account, balance)) = sorted.next_if(|(account, _)| account.bucket() == bucket) {
            if members.last().is_some_and(|(last, _)| last.place >= account.place) {
                return Err(OpeningError::Repeated(account.address));
            } else if balance == Amount::ZERO {
                return Err(OpeningError::Empty(account.address));
            } else if account.address.0.is_weak() {
                return Err(OpeningError::WeakKey(account.address));
            }
            total = total.checked_add(balance).ok_or(OpeningError::Supply)?;
            members.push((account, balance));
        }
        let mut accounts = Accounts::of(&members, Bucket::BITS);
        // Now, while the pages are still in the cache.
        accounts.seal();
        holdings.push((bucket, Holding { owners: owners.clone(), accounts }));
        between();
    }
    match sorted.next() {
        Some((stray, _)) if placement.route(stray.bucket()).shard == shard => {
            Err(OpeningError::Repeated(stray.address))
        }
        Some((stray, _)) => Err(OpeningError::Foreign(stray.address)),
        None => {
            let mut ledger = Ledger::of(holdings);
            let summary = Opening { accounts: ledger.accounts(), total, root: ledger.seal() };
            Ok((ledger, summary))
        }
    }
}
