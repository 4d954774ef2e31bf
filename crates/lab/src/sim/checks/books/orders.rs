//! M10: the transfers and refunds that were paid under rules 7 with a nonce that runs once. Riders sign too few for a bucket
//! to forget any. They date transfers to the start of 1970 or not at all, and give them no reference. No seed stops at rules 6.

use super::Item;
use crate::check::departures::parcels;
use crate::check::keys::{Fingerprints, number_of, old_refund_of};
use protocol::{AccountOperation, Address, Amount, Debit, Denial, Parcel, Rules, Run, Second, Time, Transfer};
use std::collections::BTreeMap;

/// In the order in which they were begun. Each has the highest number of each of its series.
#[derive(Default)]
pub struct Orders {
    lists: Vec<(Address, BTreeMap<Series, u16>)>,
    /// When each account paid its latest order.
    latest: BTreeMap<Address, Second>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Series {
    Order(Address, Amount),
    Refunds([u8; 16]),
}

impl Fingerprints for Orders {
    fn has_order(&self, account: Address, debit: &Debit) -> bool {
        let is_paid = |leg: &protocol::Leg| self.has(account, Series::Order(leg.payee, leg.amount), 0);
        matches!(&debit.legs[..], [leg] if !debit.close && debit.expected.is_none() && leg.reference.as_str().is_empty() && is_paid(leg))
    }

    fn has_any_order(&self, account: Address, since: Second) -> bool {
        self.latest.get(&account) >= Some(&since)
    }

    fn has_refund(&self, account: Address, fare: [u8; 16], number: u16) -> bool {
        self.has(account, Series::Refunds(fare), number)
    }
}

fn series_of(refund: &AccountOperation) -> Option<(Series, u16)> {
    old_refund_of(refund)
        .map(|(fare, number, _)| (Series::Refunds(*fare.0.first_chunk().expect("an id is longer")), number))
}

impl Orders {
    fn has(&self, account: Address, series: Series, number: u16) -> bool {
        self.lists.iter().any(|(of, list)| *of == account && list.get(&series) >= Some(&number))
    }

    fn keep(&mut self, account: Address, series: Series, number: u16) {
        let is_alike = |other: &Series| std::mem::discriminant(other) == std::mem::discriminant(&series);
        match self.lists.iter_mut().find(|(of, list)| *of == account && list.keys().all(is_alike)) {
            Some((_, list)) => _ = list.insert(series, number),
            None => self.lists.push((account, [(series, number)].into())),
        }
    }

    pub fn refuse(&self, order: &Transfer, at_genesis: Rules) -> bool {
        self.has(order.payer, Series::Order(order.payee, order.amount), 0)
            || at_genesis < Rules::V6 && order.nonce.starts_with(b"once:since")
    }

    pub fn note(&mut self, paid: &Transfer, at: Time) {
        let latest = self.latest.entry(paid.payer).or_default();
        *latest = Second::of(at).max(*latest);
        self.keep(paid.payer, Series::Order(paid.payee, paid.amount), 0);
    }

    /// It comes before every other denial. A stranger hears only the answer to a probe.
    pub fn deny(&self, operation: &AccountOperation, is_stranger: bool) -> Option<Denial> {
        let has_run = series_of(operation).is_some_and(|(series, number)| self.has(operation.account, series, number));
        (number_of(operation) == Some(u16::MAX) || has_run && !is_stranger).then_some(Denial::Repeated)
    }

    pub fn note_operation(&mut self, paid: &AccountOperation) {
        series_of(paid).into_iter().for_each(|(series, number)| self.keep(paid.account, series, number));
    }

    /// A list weighs two more than it has.
    pub fn weight_of(&self, payer: &Address) -> usize {
        self.lists.iter().filter(|(of, _)| of == payer).map(|(_, list)| list.len() + 2).sum()
    }

    /// What a handover carries of them.
    pub fn items(&self, run: Run, rules: Rules) -> Vec<Item> {
        let lists = self.lists.iter().map(|(payer, paid)| (payer.bucket(), paid.len()));
        let mut lists = Vec::from_iter(lists.filter(|&(bucket, _)| run.contains(bucket)));
        lists.sort_by_key(|&(bucket, _)| bucket);
        let most = Parcel::capacity(Parcel::MAX_FINGERPRINTS, rules);
        parcels(lists, |(_, count)| count + 2, most).into_iter().map(Item::Fingerprints).collect()
    }
}
