//! G2: a handover holds all of its buckets, once: every account with its balance and authorizations, every row, every result whose expiry is
//! not closed (M3), and the title.
//!
//! How a handover is cut into parcels is the sender's business. So the checker takes the parcels as their receiver's log
//! shows them, and holds their contents against the sender's replay.

use super::holdings::Released;
use super::keys::Place;
use protocol::{Bucket, ClosedExpiries, Day, Parcel, Row, Settlement, ShardId, Slice, StreamEntry, TransferId};
use std::collections::{BTreeMap, HashMap, HashSet};

/// The parcels in one shard's final blocks, by their sender and their position in its stream.
#[derive(Default)]
pub struct Arrivals(HashMap<(ShardId, u64), Parcel>);

impl Arrivals {
    /// X2: of slices that overlap, the first is the one that counts.
    pub fn note(&mut self, slice: &Slice) {
        for (position, entry) in slice.span().zip(&slice.entries) {
            if let StreamEntry::Parcel(parcel) = entry {
                self.0.entry((slice.sender(), position)).or_insert_with(|| Parcel::clone(parcel));
            }
        }
    }

    /// The rows, settlements and copies that went ahead of their buckets, at these positions.
    pub fn ahead<'a>(&'a self, from: ShardId, positions: &[u64]) -> impl Iterator<Item = &'a Parcel> {
        positions
            .iter()
            .filter_map(move |&at| self.0.get(&(from, at)))
            .filter(|it| matches!(it, Parcel::Memory(_) | Parcel::Rows { .. } | Parcel::Copies(_)))
    }

    /// The parcels from a position on, up to the first title, or up to whatever is no parcel.
    pub fn handover(&self, from: ShardId, position: u64) -> Vec<&Parcel> {
        let mut parcels = Vec::new();
        while let Some(parcel) = self.0.get(&(from, position + parcels.len() as u64)) {
            parcels.push(parcel);
            if matches!(parcel, Parcel::Title { .. }) {
                break;
            }
        }
        parcels
    }
}

/// What the sender's replay says that a handover must hold.
pub struct Owed {
    pub buckets: BTreeMap<Bucket, Released>,
    /// Every result that the sender ever knew of those buckets' payers.
    pub settlements: HashMap<TransferId, Settlement>,
    pub rows: Vec<Row>,
    pub swept: Day,
}

/// The same parcels, with the accounts that a claim stands for in its place. They must hold the money that it names.
fn claimed(parcels: &[&Parcel], faults: &mut Vec<String>) -> Vec<Parcel> {
    let (mut copies, mut plain) = (BTreeMap::new(), Vec::new());
    for &parcel in parcels {
        match parcel {
            Parcel::Copies(some) => copies.extend(some.iter().map(|it| (it.address, it))),
            Parcel::Claim(bucket, value) => {
                let funded = || copies.values().filter(|it| it.balance.0 > 0 && it.address.bucket() == *bucket);
                let accounts = Parcel::Accounts(funded().map(|it| (it.address, it.balance)).collect());
                faults
                    .extend((accounts.value() != *value).then(|| format!("it claims {value}, and its copies differ")));
                let records = funded().filter(|it| !it.records.is_empty()).map(|it| (it.address, it.records.clone()));
                plain.extend([accounts, Parcel::Authorizations(records.collect())]);
            }
            other => plain.push(other.clone()),
        }
    }
    plain
}

impl Owed {
    /// All that is wrong with `parcels`.
    pub fn faults(self, parcels: &[&Parcel]) -> Vec<String> {
        let title: Vec<_> = self.buckets.iter().map(|(&bucket, released)| (bucket, released.owners.clone())).collect();
        let mut records: BTreeMap<_, _> = self.buckets.values().flat_map(|it| it.records.clone()).collect();
        let mut accounts: BTreeMap<_, _> = self.buckets.into_values().flat_map(|released| released.accounts).collect();
        let (mut faults, mut carried) = (Vec::new(), HashSet::new());
        let (mut rows, mut swept) = (BTreeMap::from_iter(self.rows.iter().map(|it| (Place::of_row(it), it))), Day(0));
        let mut refused = &ClosedExpiries::default();
        let plain = claimed(parcels, &mut faults);
        for parcel in &plain {
            match parcel {
                Parcel::Copies(_) | Parcel::Claim(..) => unreachable!("they have been turned into accounts"),
                Parcel::Accounts(shown) => {
                    faults.extend(shown.iter().filter_map(|(account, shown)| match accounts.remove(account) {
                        Some(held) if held == *shown => None,
                        Some(held) => Some(format!("it gives {account:?} {shown}, and the replay has {held}")),
                        None => Some(format!("it carries {account:?} with {shown} twice, or without owning it")),
                    }))
                }
                Parcel::Authorizations(shown) => {
                    let false_ones =
                        shown.iter().filter(|(account, shown)| records.remove(account).as_ref() != Some(shown));
                    faults.extend(false_ones.map(|it| format!("it gives {:?} other authorizations than it has", it.0)));
                }
                Parcel::Rows { rows: shown, swept: its } => {
                    let false_ones = shown.iter().filter(|&it| rows.remove(&Place::of_row(it)) != Some(it));
                    faults.extend(
                        false_ones.map(|it| format!("it carries a row for {:?} that it does not have", it.first)),
                    );
                    swept = swept.max(*its);
                }
                Parcel::Fingerprints(_) => {
                    faults.push("it has fingerprints, and the lab's clients ask for none".into())
                }
                Parcel::Memory(settlements) => {
                    carried.extend(settlements.iter().map(|settlement| settlement.id));
                    let false_ones = settlements.iter().filter(|it| self.settlements.get(&it.id) != Some(it));
                    faults.extend(false_ones.map(|it| format!("it carries a result of {:?} that never was", it.id)));
                }
                Parcel::Title { closed, buckets, .. } if *buckets == title => refused = closed,
                Parcel::Title { .. } => faults.push("its title has other buckets or owners than the replay".into()),
            }
        }
        if !matches!(parcels.last(), Some(Parcel::Title { .. })) {
            faults.push("its title never arrived".into());
        }
        faults.extend(accounts.iter().map(|(account, held)| format!("it loses {account:?}, which holds {held}")));
        faults.extend(records.keys().map(|account| format!("it loses the authorizations of {account:?}")));
        faults.extend(
            rows.values().map(|row| format!("it loses the row of {:?}, which could now be paid again", row.first)),
        );
        faults.extend((swept != self.swept).then(|| "it does not say how far it has swept refunds".into()));
        let forgotten =
            self.settlements.values().filter(|it| !refused.contains(it.expiry) && !carried.contains(&it.id));
        faults.extend(forgotten.map(|it| format!("it forgets {:?}, which could now run again", it.id)));
        faults
    }
}
