//! The accounts that some entries name, each with its place worked out once.

use ledger::Account;
use protocol::{Address, Entry, StreamEntry};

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
        let named =
            entries.iter().map(|entry| if let Entry::Slice(slice) = entry { slice.entries.len() } else { 2 }).sum();
        let addresses = entries.iter().flat_map(|entry| {
            let (parties, credits) = match entry {
                Entry::Transfer(signed) => (Some([signed.transfer.payer, signed.transfer.payee]), &[][..]),
                Entry::Slice(slice) => (None, &slice.entries[..]),
                _ => (None, &[][..]),
            };
            parties.into_iter().flatten().chain(credits.iter().filter_map(payee))
        });
        Self::of_addresses(named, addresses)
    }

    /// There are at most `named` of them.
    pub fn of_addresses(named: usize, all: impl Iterator<Item = Address>) -> Self {
        let (mut addresses, mut slots) = (Vec::with_capacity(named), vec![VACANT; (4 * named).next_power_of_two()]);
        all.for_each(|address| {
            let fits = |&slot: &usize| addresses.get(slots[slot] as usize).is_none_or(|there| *there == address);
            if let Some(slot) = probes(&address, slots.len()).find(fits).filter(|&slot| slots[slot] == VACANT) {
                slots[slot] = addresses.len() as u32;
                addresses.push(address);
            }
        });
        Self { accounts: Account::each(&addresses).collect(), slots }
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
