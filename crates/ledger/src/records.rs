//! P15: the authorizations that hang from one page of accounts.

use borsh::BorshSerialize;
use protocol::{Address, Amount, Authorization, Hash, prefetch};
use triomphe::Arc;

/// A copy of one account's. A card and a mandate need no allocation, which would be cold by the time that it is freed.
pub(crate) type Records = smallvec::SmallVec<[Authorization; 2]>;

/// A page without records, which a plain fare meets, has only a null pointer.
#[derive(Clone, Default)]
pub(crate) struct Attached(Option<Arc<Table>>);

#[derive(Clone, Default)]
struct Table {
    /// In order of address.
    rows: Vec<Row>,
    /// In all rows.
    records: usize,
}

/// It is encoded as its page's hash covers it.
#[derive(Clone, BorshSerialize)]
pub(crate) struct Row {
    pub address: Address,
    pub digest: Hash,
    #[borsh(skip)]
    pub locked: Amount,
    /// Never empty.
    #[borsh(skip)]
    pub records: Arc<[Authorization]>,
}

/// D9: with a lien, it may be more than the balance.
pub(crate) fn locked_by(records: &[Authorization]) -> Amount {
    Amount(Authorization::locked(records).try_into().unwrap_or(u64::MAX))
}

impl Attached {
    /// Fetches some accounts' records into the processor's cache. All follow a pointer at a time, so that their misses overlap.
    pub fn prefetch<'a>(all: impl Iterator<Item = (&'a Self, &'a Address)> + Clone) {
        all.clone().filter_map(|(it, _)| it.0.as_deref()).for_each(prefetch::counted);
        all.clone().for_each(|(it, _)| prefetch::value(it.rows()));
        all.filter_map(|(it, address)| it.get(address)).for_each(|row| prefetch::counted(&*row.records));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    pub fn record_count(&self) -> usize {
        self.0.as_ref().map_or(0, |table| table.records)
    }

    pub fn rows(&self) -> &[Row] {
        self.0.as_ref().map_or(&[], |table| &table.rows)
    }

    pub fn get(&self, address: &Address) -> Option<&Row> {
        self.rows().iter().find(|row| row.address == *address)
    }

    /// Returns those that the account had.
    pub fn replace(&mut self, address: Address, records: &[Authorization]) -> Records {
        let table = Arc::make_mut(self.0.get_or_insert_default());
        let place = table.rows.binary_search_by(|it| it.address.cmp(&address));
        let old = Records::from_slice(place.map_or(&[], |at| &table.rows[at].records));
        let locked = locked_by(records);
        match place {
            Err(_) if records.is_empty() => {}
            Ok(at) if records.is_empty() => drop(table.rows.remove(at)),
            Err(at) => {
                table.rows.reserve_exact(1);
                table.rows.insert(
                    at,
                    Row { address, digest: Authorization::digest(records), locked, records: records.into() },
                );
            }
            Ok(at) => {
                let row = &mut table.rows[at];
                (row.digest, row.locked) = (Authorization::digest(records), locked);
                match Arc::get_mut(&mut row.records) {
                    Some(unshared) if unshared.len() == records.len() => unshared.copy_from_slice(records),
                    _ => row.records = records.into(),
                }
            }
        }
        table.records = table.records + records.len() - old.len();
        self.0.take_if(|table| table.rows.is_empty());
        old
    }
}
