//! The accounts that some entries name, each with its place worked out once.

use ledger::Account;
use protocol::{AccountOperation, Address, Entry, StreamEntry, Transaction, Transfer};

/// How many slots an address may try. One that finds them all taken is left out, so ground keys slow nothing down.
const PROBES: usize = 4;
const VACANT: u32 = u32::MAX;

/// It saves time and never changes an answer. The default knows no account.
#[derive(Default)]
pub(crate) struct Places {
    accounts: Vec<Account>,
    /// A hash table of indices into `accounts`. Its length is a power of two.
    slots: Vec<u32>,
}

impl Places {
    pub fn of(entries: &[Entry]) -> Self {
        let named = |entry: &Entry| if let Entry::Slice(it) = entry { it.entries.len() } else { 1 + entry.weight() };
        let mut named = Named::at_most(entries.iter().map(named).sum());
        for entry in entries {
            match entry {
                Entry::Transfer(signed) => named.add_transfer(&signed.transfer),
                Entry::Operation(signed) => named.add_operation(&signed.operation),
                Entry::Slice(slice) => slice.entries.iter().filter_map(payee).for_each(|payee| named.add(payee)),
                _ => {}
            }
        }
        named.places()
    }

    pub fn of_transactions<'a>(transactions: impl Iterator<Item = &'a Transaction> + Clone) -> Self {
        let mut named = Named::at_most(transactions.clone().map(|it| 1 + it.weight()).sum());
        for transaction in transactions {
            match transaction {
                Transaction::Transfer(signed) => named.add_transfer(&signed.transfer),
                Transaction::Operation(signed) => named.add_operation(&signed.operation),
            }
        }
        named.places()
    }

    pub fn accounts(&self) -> &[Account] {
        &self.accounts
    }

    /// As [`Account::new`].
    pub fn account(&self, address: Address) -> Account {
        let mut known =
            probes(&address, self.slots.len()).map_while(|slot| self.accounts.get(self.slots[slot] as usize));
        known.find(|account| *account.address() == address).copied().unwrap_or_else(|| Account::new(address))
    }
}

/// [`Places`] in the making.
struct Named {
    addresses: Vec<Address>,
    slots: Vec<u32>,
}

impl Named {
    fn at_most(count: usize) -> Self {
        Self { addresses: Vec::with_capacity(count), slots: vec![VACANT; (4 * count).next_power_of_two()] }
    }

    fn add(&mut self, address: Address) {
        let Self { addresses, slots } = self;
        let fits = |&slot: &usize| addresses.get(slots[slot] as usize).is_none_or(|there| *there == address);
        if let Some(slot) = probes(&address, slots.len()).find(fits).filter(|&slot| slots[slot] == VACANT) {
            slots[slot] = addresses.len() as u32;
            addresses.push(address);
        }
    }

    fn add_transfer(&mut self, transfer: &Transfer) {
        self.add(transfer.payer);
        self.add(transfer.payee);
    }

    fn add_operation(&mut self, operation: &AccountOperation) {
        self.add(operation.account);
        operation.paying_legs().for_each(|leg| self.add(leg.payee));
    }

    fn places(self) -> Places {
        Places { accounts: Account::each(&self.addresses).collect(), slots: self.slots }
    }
}

fn payee(entry: &StreamEntry) -> Option<Address> {
    if let StreamEntry::Credit(credit) = entry { Some(credit.payee) } else { None }
}

/// Keys are evenly spread already.
fn probes(address: &Address, slots: usize) -> impl Iterator<Item = usize> + use<> {
    let [a, b, c, ..] = address.0.0;
    let first = u32::from_le_bytes([a, b, c, 0]) as usize;
    (first..first + PROBES.min(slots)).map(move |slot| slot & (slots - 1))
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::{PublicKey, fixtures};

    #[test]
    fn keys_that_are_ground_into_one_slot_still_get_their_own_places() {
        let address = |last| Address(PublicKey(std::array::from_fn(|at| if at == 31 { last } else { 5 })));
        let fare = |number| {
            let mut fare = fixtures::transfer(0, 1, 1, 0);
            (fare.transfer.payer, fare.transfer.payee) = (address(number), address(0));
            Entry::Transfer(fare)
        };
        let places = Places::of(&Vec::from_iter((0..10).map(fare)));
        assert_eq!(places.accounts().len(), PROBES);
        assert!((0..12).map(address).all(|address| places.account(address) == Account::new(address)));
    }
}
