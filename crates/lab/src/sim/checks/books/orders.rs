//! M10: the transfers that were paid with a nonce that runs once. Riders sign too few for a bucket to forget any, and date
//! them to 1970 or not at all. No seed stops at rules 6.

use super::Item;
use crate::check::departures::parcels;
use protocol::{Address, Amount, Parcel, Rules, Run, Transfer};
use std::collections::BTreeSet;

/// Each payer's payees and amounts, in the order of the payers' first.
#[derive(Default)]
pub struct Orders(Vec<(Address, BTreeSet<(Address, Amount)>)>);

fn runs_once(transfer: &Transfer, rules: Rules) -> bool {
    rules >= Rules::V7 && transfer.nonce.starts_with(b"once:")
}

impl Orders {
    pub fn refuse(&self, transfer: &Transfer, rules: Rules, at_genesis: Rules) -> bool {
        let &Transfer { payer, payee, amount, nonce, .. } = transfer;
        let is_paid = || self.0.iter().any(|(of, paid)| *of == payer && paid.contains(&(payee, amount)));
        runs_once(transfer, rules) && (is_paid() || at_genesis < Rules::V6 && nonce.starts_with(b"once:since"))
    }

    pub fn note(&mut self, paid: &Transfer, rules: Rules) {
        if runs_once(paid, rules) {
            let order = [(paid.payee, paid.amount)];
            match self.0.iter_mut().find(|(payer, _)| *payer == paid.payer) {
                Some((_, earlier)) => earlier.extend(order),
                None => self.0.push((paid.payer, order.into())),
            }
        }
    }

    /// A list weighs two more than it has.
    pub fn weight_of(&self, payer: &Address) -> usize {
        self.0.iter().find(|(of, _)| of == payer).map_or(0, |(_, paid)| paid.len() + 2)
    }

    /// What a handover carries of them.
    pub fn items(&self, run: Run, rules: Rules) -> Vec<Item> {
        let lists = self.0.iter().map(|(payer, paid)| (payer.bucket(), paid.len()));
        let mut lists = Vec::from_iter(lists.filter(|&(bucket, _)| run.contains(bucket)));
        lists.sort_by_key(|&(bucket, _)| bucket);
        let most = Parcel::capacity(Parcel::MAX_FINGERPRINTS, rules);
        parcels(lists, |(_, count)| count + 2, most).into_iter().map(Item::Fingerprints).collect()
    }
}
