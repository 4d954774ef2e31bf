//! I1: when a second use of a key asks for the same as the first, from rules 9 on.

use crate::{
    AccountAction, AccountOperation, Address, Amount, Authorize, Debit, IdempotencyKey, Past, Pay, RowSubject, Terms,
    Time, Unsigned,
};
use std::slice::from_ref;
use std::time::Duration;

/// By so much a hold may be shorter than its retry asks, since the first may have waited for its block.
const LIFE_SLACK: Duration = Duration::from_secs(60);
/// Rules 8 hashed legs as they were listed. Every order of up to so many is tried.
const MOST_REORDERED: usize = 4;

type Share = (Address, Amount);

fn shares_of(debit: &Debit) -> Vec<Share> {
    debit.paying_legs().map(|leg| (leg.payee, leg.amount)).collect()
}

/// Every order of the items, if they are few enough. Otherwise none.
fn orders_of<T: Clone>(items: &[T]) -> Vec<Vec<T>> {
    let Some((last, rest)) = items.split_last() else { return vec![Vec::new()] };
    let shorter = if items.len() <= MOST_REORDERED { orders_of(rest) } else { Vec::new() };
    let insert = |order: Vec<T>| (0..items.len()).map(move |at| [&order[..at], from_ref(last), &order[at..]].concat());
    shorter.into_iter().flat_map(insert).collect()
}

impl Terms {
    fn of_shares(shares: &[Share]) -> Self {
        Self::of(&(0u8, shares))
    }

    /// A hold for another key is a promise to that key. Its terms end with the seconds that it lasts.
    fn of_promise(hold: &Authorize, time: Time) -> Self {
        let mut terms = Self::of(&(3u8, hold.key, &hold.payees, hold.limit));
        let seconds = u32::try_from(hold.until.since(time).as_secs()).unwrap_or(u32::MAX);
        *terms.0.last_chunk_mut().expect("terms are longer") = seconds.to_le_bytes();
        terms
    }

    fn promise_and_life(&self) -> (&[u8], Duration) {
        let (promise, seconds) = self.0.split_last_chunk().expect("terms are longer");
        (promise, Duration::from_secs(u32::from_le_bytes(*seconds).into()))
    }
}

impl AccountOperation {
    /// The hold that it makes for a key other than the account's or its signer's.
    pub fn promised_hold(&self) -> Option<&Authorize> {
        self.action.terms().filter(|it| it.reserve && it.key != self.signer && it.key != self.account.0)
    }

    /// What it pays, unless that is all there is.
    fn stated_debit(&self) -> Option<&Debit> {
        self.action.debit().filter(|_| !matches!(self.action, AccountAction::Pay(Pay { all: true, .. })))
    }
}

impl Unsigned<'_> {
    /// The keys under which it may have been paid, given the one that it asks for. The first is the one that it writes.
    /// They differ only if that key is derived from the order: by its legs as they were listed, or with its hold.
    pub fn keys(self, asked: IdempotencyKey) -> Vec<IdempotencyKey> {
        let Self::Operation(AccountOperation { action, .. }) = self else { return vec![asked] };
        let is_chosen = action.idempotency().is_some_and(|it| it.past == Past::None);
        let Some(debit) = action.debit().filter(|it| !is_chosen && (it.legs.len() > 1 || it.close)) else {
            return vec![asked];
        };
        let mut forms = [debit.close, false].into_iter().map(|close| Debit { close, ..debit.clone() });
        let Some(mut order) = forms.find(|it| IdempotencyKey::of_order(it) == asked) else { return vec![asked] };
        order.legs.sort_by_cached_key(crate::codec::encode);
        let mut keys = vec![IdempotencyKey::of_order(&order), asked, IdempotencyKey::of_order(debit)];
        keys.extend(orders_of(&order.legs).into_iter().map(|legs| IdempotencyKey::of_order(&Debit { legs, ..order })));
        keys
    }

    /// What its row has if it succeeds at `time`, given what that would have had under rules 8.
    pub(crate) fn terms_at(self, time: Time, as_listed: Terms) -> Terms {
        let Self::Operation(operation) = self else { return as_listed };
        match (operation.stated_debit(), operation.promised_hold(), operation.action.terms()) {
            (Some(debit), ..) => {
                let mut shares = shares_of(debit);
                shares.sort();
                Terms::of_shares(&shares)
            }
            (_, Some(hold), _) => Terms::of_promise(hold, time),
            // Not as under rules 8, or a payer's hold for itself could pass for an older promise.
            (.., Some(hold)) if hold.reserve => Terms::of(&(4u8, &hold.payees, hold.limit)),
            _ => as_listed,
        }
    }

    /// Whether a row with these terms, of any rules, is of the same as it asks for at `time`.
    pub fn repeats(self, first: Terms, time: Time) -> bool {
        let Some((RowSubject::Payment { terms: as_listed, .. }, _)) = self.subject() else { return false };
        let own = self.terms_at(time, as_listed);
        match self {
            _ if first == own || first == as_listed => true,
            Self::Operation(it) if it.promised_hold().is_some() => {
                let ((made, life), (asked, asked_life)) = (first.promise_and_life(), own.promise_and_life());
                made == asked && life + LIFE_SLACK >= asked_life
            }
            Self::Operation(it) => {
                let orders = it.stated_debit().map(|debit| orders_of(&shares_of(debit)));
                orders.iter().flatten().any(|shares| first == Terms::of_shares(shares))
            }
            Self::Transfer(_) => false,
        }
    }
}
