//! P15: the authorizations that hang from one page of accounts.

use borsh::BorshSerialize;
use protocol::{Address, Amount, Authorization, Hash, prefetch};
use triomphe::Arc;

/// One account's. None if it has none, so never empty.
pub(crate) type Records = Option<Arc<[Authorization]>>;

pub(crate) fn records_of(list: &[Authorization]) -> Records {
    (!list.is_empty()).then(|| list.into())
}

/// In order of address. A page without records, which a plain fare meets, has only a null pointer.
#[derive(Clone, Default)]
pub(crate) struct Attached(Option<Arc<Vec<Row>>>);

/// It is encoded as its page's hash covers it.
#[derive(Clone, BorshSerialize)]
pub(crate) struct Row {
    pub address: Address,
    pub digest: Hash,
    #[borsh(skip)]
    pub locked: Amount,
    #[borsh(skip)]
    pub records: Arc<[Authorization]>,
}

impl Row {
    /// The records stay where they are if they can. Otherwise each debit would free old memory, which the processor's cache
    /// lacks, and the next allocations would wait for it.
    fn replace(&mut self, mut new: Self) -> Self {
        if let (Some(here), Some(there)) = (Arc::get_mut(&mut self.records), Arc::get_mut(&mut new.records))
            && here.len() == there.len()
        {
            here.swap_with_slice(there);
            std::mem::swap(&mut self.records, &mut new.records);
        }
        std::mem::replace(self, new)
    }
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

    pub fn rows(&self) -> &[Row] {
        self.0.as_deref().map_or(&[], Vec::as_slice)
    }

    pub fn get(&self, address: &Address) -> Option<&Row> {
        self.rows().iter().find(|row| row.address == *address)
    }

    /// Returns those that the account had.
    pub fn replace(&mut self, address: Address, records: Records) -> Records {
        let rows = Arc::make_mut(self.0.get_or_insert_default());
        let row = records.map(|records| {
            let locked = Amount(Authorization::locked(&records).try_into().unwrap_or(u64::MAX));
            Row { address, digest: Authorization::digest(&records), locked, records }
        });
        let old = match (rows.binary_search_by(|it| it.address.cmp(&address)), row) {
            (Ok(at), Some(row)) => Some(rows[at].replace(row)),
            (Ok(at), None) => Some(rows.remove(at)),
            (Err(at), row) => {
                rows.reserve_exact(1);
                rows.splice(at..at, row);
                None
            }
        };
        self.0.take_if(|rows| rows.is_empty());
        old.map(|row| row.records)
    }
}
