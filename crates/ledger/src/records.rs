//! P15: the authorizations that hang from one page of accounts.

use borsh::BorshSerialize;
use protocol::{Address, Amount, Authorization, Hash};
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

impl Attached {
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
            (Ok(at), Some(row)) => Some(std::mem::replace(&mut rows[at], row)),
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
